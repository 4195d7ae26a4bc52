//! The network of a seeded run, which also records the evidence that exempts a flow from P4.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use hashbrown::HashMap;
use pumice_check::{DropRecord, Micros};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, HeartbeatAck, Incarnation, Verdict};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::addresses::is_control_address;
use crate::{Datagram, Network};

/// The datagrams that a [`Disturbance`] applies to.
#[derive(Clone, Debug, PartialEq)]
pub enum Scope {
    /// All of them.
    All,
    /// Those to or from a control address.
    Control,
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
    /// It arrives up to this much later.
    Delay(Micros),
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
                Scope::Control => is_control(datagram),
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

fn is_control(datagram: &Datagram) -> bool {
    is_control_address(datagram.source) || is_control_address(datagram.destination)
}

/// A delay up to this is ordinary reordering, and exempts nothing.
const MAX_HARMLESS_DELAY: Micros = 20_000;
/// The least time between two of an endpoint's searches for a gateway.
const SWEEP_INTERVAL: Micros = 500_000;
/// No load needs nearly this many, so reaching it shows a loop of answers.
const MAX_DATAGRAM_COUNT: u64 = 100_000;

pub struct FaultyNetwork {
    pub latency: Micros,
    pub disturbances: Vec<Disturbance>,
    /// How long the loss of a control datagram can keep a gateway from serving an endpoint.
    pub control_memory: Micros,
    /// The sessions whose datagrams were lost or much delayed, or whose holder was cut off.
    pub drops: Vec<DropRecord>,
    /// For each host, the last time at which its control traffic was lost or late.
    control_faults: HashMap<IpAddr, Micros>,
    /// The datagrams with flow traffic that arrived where no process was bound, with the time.
    pub unbound: Vec<(Micros, Datagram)>,
    /// For each gateway host and endpoint address, the incarnation that it last accepted.
    pub acceptances: HashMap<(IpAddr, SocketAddr), Incarnation>,
    /// A hash of every datagram sent, and of its time.
    pub digest: crc32fast::Hasher,
    pub datagram_count: u64,
    random: ChaCha8Rng,
}

impl FaultyNetwork {
    pub fn new(
        seed: u64,
        latency: Micros,
        disturbances: Vec<Disturbance>,
        control_memory: Micros,
    ) -> Self {
        Self {
            latency,
            disturbances,
            control_memory,
            drops: Vec::new(),
            control_faults: HashMap::new(),
            unbound: Vec::new(),
            acceptances: HashMap::new(),
            digest: crc32fast::Hasher::new(),
            datagram_count: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn record_fault(&mut self, span: Range<Micros>, datagram: &Datagram) {
        let is_discovery = |frame| {
            matches!(
                frame,
                Frame::Probe { .. }
                    | Frame::ProbeReply { .. }
                    | Frame::ListRequest { .. }
                    | Frame::List { .. }
            )
        };
        if is_control(datagram) || datagram.iter_frames().any(is_discovery) {
            for address in [datagram.source, datagram.destination] {
                let until = self.control_faults.entry(address.ip()).or_default();
                *until = (*until).max(span.end);
            }
        }
        for session in datagram.list_sessions() {
            let session = session.0;
            self.drops
                .extend([span.start, span.end].map(|at| DropRecord { session, at }));
        }
    }

    fn has_control_fault(&self, address: SocketAddr, now: Micros, memory: Micros) -> bool {
        (self.control_faults.get(&address.ip())).is_some_and(|&until| now < until + memory)
    }

    fn record_acceptance(&mut self, datagram: &Datagram) {
        if let Ok(parsed) = pumice_wire::Datagram::parse(&datagram.bytes)
            && let Some(Ok(Frame::HeartbeatAck { mut body })) = parsed.iter_frames().next()
            && HeartbeatAck::read(&mut body).is_ok_and(|ack| ack.verdict == Verdict::Accepted)
            && let Some(trailer) = parsed.trailer
        {
            let link = (datagram.source.ip(), datagram.destination);
            self.acceptances.insert(link, trailer.incarnation);
        }
    }

    /// `Unreachable` or `Relay` from a gateway whose control traffic was disturbed shows a holder
    /// that is cut off from it.
    fn record_unreachable_holders(&mut self, now: Micros, datagram: &Datagram) {
        if self.has_control_fault(datagram.source, now, self.control_memory) {
            for frame in datagram.iter_frames() {
                let sessions = match frame {
                    Frame::Unreachable { session_id } => vec![session_id],
                    Frame::Relay { .. } => datagram.list_sessions(),
                    _ => continue,
                };
                self.drops.extend(sessions.iter().map(|session| DropRecord {
                    session: session.0,
                    at: now,
                }));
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
        self.record_unreachable_holders(now, &datagram);
        if is_control_address(datagram.source) {
            self.record_acceptance(&datagram);
        }
        let mut extra_delay = 0;
        for index in 0..self.disturbances.len() {
            let disturbance = &self.disturbances[index];
            if !disturbance.applies_to(now, &datagram)
                || !self.random.random_bool(disturbance.probability)
            {
                continue;
            }
            match disturbance.effect {
                Effect::Drop => return self.record_fault(now..now, &datagram),
                Effect::Delay(limit) => extra_delay = self.random.random_range(0..=limit),
                Effect::Duplicate(limit) => {
                    let delay = self.random.random_range(0..=limit);
                    deliver(self.latency + delay, datagram.clone());
                }
            }
        }
        if extra_delay > MAX_HARMLESS_DELAY {
            self.record_fault(now..now + extra_delay, &datagram);
        }
        deliver(self.latency + extra_delay, datagram);
    }

    fn handle_unbound(&mut self, now: Micros, datagram: Datagram) {
        if datagram.iter_packets().next().is_some() {
            // A host whose probes are being lost cannot find a live gateway.
            if self.has_control_fault(datagram.source, now, SWEEP_INTERVAL) {
                self.record_fault(now..now, &datagram);
            }
            self.unbound.push((now, datagram));
        }
    }
}
