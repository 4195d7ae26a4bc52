//! The network of a seeded run.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use hashbrown::HashMap;
use pumice_check::Micros;
use pumice_wire::codec::Field;
use pumice_wire::{Frame, HeartbeatAck, Incarnation, RefuseReason, SessionId, Verdict};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::addresses::is_control_datagram;
use super::exemptions::LossLog;
use crate::{Datagram, Network};

/// The datagrams that a [`Disturbance`] applies to.
#[derive(Clone, Debug, PartialEq)]
pub enum Scope {
    /// All of them.
    All,
    /// Those that a controller sends or receives.
    Control,
    /// Those from or to this host.
    Host(IpAddr),
    /// Those from any of `sources` to any of `destinations`.
    Links {
        sources: Vec<IpAddr>,
        destinations: Vec<IpAddr>,
    },
}

/// What happens to a datagram.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// It is lost.
    Drop,
    /// A second copy arrives, up to this much later.
    Duplicate(Micros),
    /// A second copy arrives exactly this much later.
    Replay(Micros),
    /// It arrives up to this much later.
    Delay(Micros),
    /// It arrives exactly this much later.
    Latency(Micros),
    /// It arrives, but counts as lost, because its gateway has the wrong keys.
    Unserved,
}

/// A network fault. A partition is a [`Effect::Drop`] with probability 1.
#[derive(Clone, Debug, PartialEq)]
pub struct Disturbance {
    /// When it is active.
    pub span: Range<Micros>,
    pub scope: Scope,
    pub effect: Effect,
    pub probability: f64,
}

impl Disturbance {
    pub fn cut_links(span: Range<Micros>, sources: Vec<IpAddr>, destinations: Vec<IpAddr>) -> Self {
        Self {
            span,
            scope: Scope::Links {
                sources,
                destinations,
            },
            effect: Effect::Drop,
            probability: 1.0,
        }
    }

    fn applies_to(&self, now: Micros, datagram: &Datagram) -> bool {
        self.span.contains(&now)
            && match &self.scope {
                Scope::All => true,
                Scope::Host(host) => {
                    [datagram.source.ip(), datagram.destination.ip()].contains(host)
                }
                Scope::Control => is_control_datagram(datagram),
                Scope::Links {
                    sources,
                    destinations,
                } => {
                    sources.contains(&datagram.source.ip())
                        && destinations.contains(&datagram.destination.ip())
                }
            }
    }
}

/// A delay up to this is ordinary reordering, and exempts nothing.
const MAX_REORDERING_DELAY: Micros = 20_000;
/// No load needs nearly this many, so reaching it shows a loop of answers.
const MAX_DATAGRAM_COUNT: u64 = 100_000;

pub struct FaultyNetwork {
    pub latency: Micros,
    pub disturbances: Vec<Disturbance>,
    pub loss_log: LossLog,
    /// The datagrams with flow traffic that arrived where no process was bound, with the time.
    pub unbound: Vec<(Micros, Datagram)>,
    /// When a packet of each session last arrived at each address while its endpoint was paused.
    pub queued_times: HashMap<(SocketAddr, SessionId), Micros>,
    /// For each gateway host and endpoint address, the incarnation that it last accepted.
    pub acceptances: HashMap<(IpAddr, SocketAddr), Incarnation>,
    /// When gateways refused a SYN because no backend listened.
    pub not_listening_times: Vec<Micros>,
    /// A hash of every datagram sent, and of its time.
    pub digest: crc32fast::Hasher,
    pub datagram_count: u64,
    random: ChaCha8Rng,
    /// Draws for the transfers of the configuration, so that their number changes no other datagram's faults.
    transfer_random: ChaCha8Rng,
}

impl FaultyNetwork {
    pub fn new(seed: u64, latency: Micros, disturbances: Vec<Disturbance>) -> Self {
        Self {
            latency,
            disturbances,
            loss_log: LossLog::default(),
            unbound: Vec::new(),
            queued_times: HashMap::new(),
            acceptances: HashMap::new(),
            not_listening_times: Vec::new(),
            digest: crc32fast::Hasher::new(),
            datagram_count: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            transfer_random: ChaCha8Rng::seed_from_u64(!seed),
        }
    }

    /// Notes the frames that the driver or the verdict needs.
    fn record_frames(&mut self, now: Micros, datagram: &Datagram) {
        let Ok(parsed) = pumice_wire::Datagram::parse(&datagram.bytes) else {
            return;
        };
        for frame in parsed.iter_frames().flatten() {
            match frame {
                Frame::HeartbeatAck { mut body } => {
                    if HeartbeatAck::read(&mut body)
                        .is_ok_and(|ack| ack.verdict == Verdict::Accepted)
                        && let Some(trailer) = parsed.trailer
                    {
                        let link = (datagram.source.ip(), datagram.destination);
                        self.acceptances.insert(link, trailer.incarnation);
                    }
                }
                Frame::Refuse {
                    reason: RefuseReason::NotListening,
                    ..
                } => self.not_listening_times.push(now),
                _ => self.loss_log.record_redirection(now, datagram, &frame),
            }
        }
    }
}

impl Network for FaultyNetwork {
    fn route(
        &mut self,
        now: Micros,
        datagram: Datagram,
        mut deliver: impl FnMut(Micros, Datagram),
    ) {
        self.datagram_count += 1;
        assert!(
            self.datagram_count < MAX_DATAGRAM_COUNT,
            "the run sent {MAX_DATAGRAM_COUNT} datagrams"
        );
        self.digest.update(&now.to_be_bytes());
        self.digest.update(&datagram.bytes);
        self.record_frames(now, &datagram);
        let is_transfer = (datagram.iter_frames()).any(|frame| {
            matches!(
                frame,
                Frame::ConfigOffer { .. } | Frame::ConfigRequest { .. } | Frame::ConfigPage { .. }
            )
        });
        let random = if is_transfer {
            &mut self.transfer_random
        } else {
            &mut self.random
        };
        let mut extra_delay = 0;
        for index in 0..self.disturbances.len() {
            let disturbance = &self.disturbances[index];
            if !disturbance.applies_to(now, &datagram)
                || !random.random_bool(disturbance.probability)
            {
                continue;
            }
            match disturbance.effect {
                Effect::Drop => return self.loss_log.record_loss(now..now, &datagram),
                Effect::Delay(limit) => extra_delay = random.random_range(0..=limit),
                Effect::Latency(latency) => extra_delay = latency,
                Effect::Unserved => self.loss_log.record_loss(now..now, &datagram),
                Effect::Replay(delay) => deliver(self.latency + delay, datagram.clone()),
                Effect::Duplicate(limit) => {
                    let delay = random.random_range(0..=limit);
                    deliver(self.latency + delay, datagram.clone());
                }
            }
        }
        if extra_delay > MAX_REORDERING_DELAY {
            self.loss_log.record_loss(now..now + extra_delay, &datagram);
        }
        deliver(self.latency + extra_delay, datagram);
    }

    fn handle_queued(&mut self, now: Micros, datagram: &Datagram) {
        for option in datagram
            .iter_packets()
            .flat_map(|packet| packet.get_session_option())
        {
            self.queued_times
                .insert((datagram.destination, option.session_id), now);
        }
    }

    fn handle_queued_at_gateway(&mut self, now: Micros, datagram: &Datagram) {
        if datagram.iter_packets().next().is_some() {
            let send = (now, datagram.source.ip(), datagram.list_sessions());
            self.loss_log.undelivered_sends.push(send);
        }
    }

    fn handle_unbound(&mut self, now: Micros, datagram: Datagram) {
        if datagram.destination.port() > crate::Nat::PORT_BASE {
            self.loss_log.record_loss(now..now, &datagram);
        } else if datagram.iter_packets().next().is_some() {
            self.unbound.push((now, datagram));
        }
    }
}
