//! Delay, loss, duplication, reordering, the MTU, isolation and ECMP, applied at the endpoint to
//! both directions, so that gateways run unmodified.

use std::net::SocketAddr;
use std::ops::Range;

use pumice_check::{DropRecord, Micros, Record, Role, Target, Waiver, to_micros};
use pumice_wire::{Instant, SessionId, Transmit};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::delay_queue::{DelayQueue, Envelope};
use super::iter_sessions;
use super::offload::OffloadSorter;
use crate::timeline::contains_time;
use crate::{HostId, Plan};

/// The extra delay of a reordered datagram.
const REORDER_DELAY: Micros = 10_000;
/// Delays are rounded up to a tick of a tenth of the mean delay, within this range, so that
/// one wake-up and one system call serve many datagrams.
const TICK_RANGE: Range<Micros> = 50..1000;
/// One call of [`EmulatedLink::deliver_due`] starts no further batch once it has passed on this many bytes,
/// so that the host sends its answers while their flows are still in the cache.
const DELIVERY_BUDGET_BYTES: usize = 32 << 10;
/// A batch of [`EmulatedLink::send_due`] takes no further tick once it has this many datagrams.
const SEND_BATCH_LENGTH: usize = 2048;

/// What became of a datagram that the host sent.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    /// The gateway that it is routed to.
    pub gateway: u16,
    /// The address on that gateway.
    pub destination: SocketAddr,
    /// Whether the caller must send it now. Otherwise it is dropped, or [`EmulatedLink::send_due`] yields it.
    pub is_immediate: bool,
}

/// A datagram that leaves a host's socket.
#[derive(Clone, Copy, Debug)]
pub struct OutgoingDatagram<'a> {
    /// The gateway's address.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub bytes: &'a [u8],
    /// Whether several flows may share the datagram.
    pub is_bundled: bool,
    /// Tells the live devices of a shard apart, and is 0 for any other host.
    pub device: u32,
}

/// A datagram that arrives at a host's socket.
#[derive(Clone, Copy, Debug)]
pub struct IncomingDatagram<'a> {
    /// The gateway's address.
    pub source: SocketAddr,
    /// The UDP payload.
    pub bytes: &'a [u8],
    /// The [`OutgoingDatagram::device`] that has its destination address, or 0 if all share one.
    pub device: u32,
}

impl<'a> IncomingDatagram<'a> {
    /// A datagram for a host with one address.
    pub fn new(source: SocketAddr, bytes: &'a [u8]) -> Self {
        Self {
            source,
            bytes,
            device: 0,
        }
    }
}

/// The path between one host and the gateways.
#[derive(Debug)]
pub struct EmulatedLink<'a> {
    plan: &'a Plan,
    conditions: pumice_check::LinkConditions,
    delay: Micros,
    /// The host's zone, if it is inside.
    zone: Option<u32>,
    /// The bytes that an inside host has sent and received.
    pub(crate) inside_bytes: u64,
    /// Those of them whose gateway is in another zone.
    pub(crate) cross_zone_bytes: u64,
    jitter: Micros,
    tick: Micros,
    isolations: &'a [Range<Micros>],
    random: SmallRng,
    /// Stands for the host's address in the routers' hash.
    host_hash: u64,
    /// Routers hash a plain host's packets by their own ports.
    is_plain: bool,
    is_plain_server: bool,
    /// Present if each flow is a device of its own.
    sorter: Option<OffloadSorter>,
    outbound: DelayQueue,
    inbound: DelayQueue,
    /// If present, collects the time and the sessions of each datagram that is sent to an isolated gateway.
    pub isolated_sends: Option<Vec<(Micros, Vec<SessionId>)>>,
}

impl<'a> EmulatedLink<'a> {
    /// The link of `host`. The scenario's seed and `host` determine its random choices.
    pub fn new(plan: &'a Plan, host: HostId) -> Self {
        let conditions = plan.get_link(host);
        let (delay, jitter) = (to_micros(conditions.rtt) / 2, to_micros(conditions.jitter));
        Self {
            plan,
            conditions,
            delay,
            zone: plan
                .schedule
                .scenario()
                .cluster
                .find_zone(host.endpoint.target),
            inside_bytes: 0,
            cross_zone_bytes: 0,
            jitter,
            tick: ((delay + jitter / 2) / 10).clamp(TICK_RANGE.start, TICK_RANGE.end),
            isolations: plan.timeline.get_isolations(host.endpoint.target),
            random: SmallRng::seed_from_u64(plan.hash_with_seed(("link", host))),
            is_plain: plan.get_link(host).is_plain,
            is_plain_server: conditions.is_plain && host.endpoint.target.role == Role::Server,
            host_hash: plan.hash_with_seed(plan.get_socket(host)),
            sorter: plan.is_emulating_devices(host).then(OffloadSorter::default),
            outbound: DelayQueue::default(),
            inbound: DelayQueue::default(),
            isolated_sends: None,
        }
    }

    /// Returns the one-way delay to `gateway` without jitter.
    pub fn get_delay_to(&self, gateway: u16) -> Micros {
        (self
            .conditions
            .cross_zone_rtt
            .filter(|_| self.is_in_other_zone(gateway)))
        .map_or(self.delay, |rtt| to_micros(rtt) / 2)
    }

    /// Returns the one-way delay within a zone without jitter.
    pub fn get_delay(&self) -> Micros {
        self.delay
    }

    /// Takes a datagram from the host at `now`, which is `time` in the run, and returns where it
    /// is routed to, even if it is then dropped. `token` names the sending device, if any.
    pub fn send_datagram(
        &mut self,
        (now, time): (Instant, Micros),
        transmit: Transmit<'_>,
        token: u64,
        records: &mut Vec<Record>,
    ) -> Option<Departure> {
        let plan = self.plan;
        let token = if self.sorter.is_some() || self.is_plain {
            token
        } else {
            0
        };
        let (gateway, destination) = if transmit.destination == plan.options.anycast {
            // A server's SYN-ACK has no `token` yet, and routers hash it like the flow's later segments.
            let session_id = (self.is_plain_server)
                .then(|| iter_sessions(transmit.bytes).next())
                .flatten();
            let sender_hash = self.host_hash ^ session_id.map_or(token, |id| id.0);
            let gateway = (plan.routes).select_gateway(sender_hash, time + self.delay)?;
            (gateway, plan.options.gateways[&gateway.into()].data)
        } else {
            // An address of no gateway of this run is never sent to.
            (
                plan.find_gateway(transmit.destination)?,
                transmit.destination,
            )
        };
        let arrival_time = time + self.get_delay_to(gateway);
        self.count_bytes(gateway, transmit.bytes);
        let mut departure = Departure {
            gateway,
            destination,
            is_immediate: false,
        };
        if plan.routes.is_isolated(gateway, arrival_time) {
            if let Some(sends) = &mut self.isolated_sends {
                sends.push((time, iter_sessions(transmit.bytes).collect()));
            }
            return Some(departure);
        }
        let copy_count = self.draw_copy_count(time, destination, transmit.bytes);
        // A datagram that a failed gateway would have lost anyway exempts no flow.
        if copy_count == 0 && plan.routes.is_live(gateway, arrival_time) {
            record_drop(transmit.bytes, time, records);
        }
        let envelope = Envelope {
            address: destination,
            gateway,
            device: token as u32,
            is_bundled: transmit.is_bundled,
        };
        for _ in 0..copy_count {
            match self.draw_due_time(now, gateway) {
                due if due == now && !departure.is_immediate && self.sorter.is_none() => {
                    departure.is_immediate = true
                }
                due => self.outbound.push_datagram(due, envelope, transmit.bytes),
            }
        }
        Some(departure)
    }

    /// Takes a datagram from the socket. Returns whether the host gets it at once; otherwise it is
    /// dropped, or [`deliver_due`](Self::deliver_due) yields it later.
    pub fn receive_datagram(
        &mut self,
        (now, time): (Instant, Micros),
        IncomingDatagram {
            source,
            bytes,
            device,
        }: IncomingDatagram<'_>,
        records: &mut Vec<Record>,
    ) -> bool {
        let gateway = self.plan.find_gateway(source);
        let Some(gateway) = gateway.filter(|&gateway| !self.plan.routes.is_isolated(gateway, time))
        else {
            return false;
        };
        self.count_bytes(gateway, bytes);
        let copy_count = self.draw_copy_count(time, source, bytes);
        if copy_count == 0 {
            record_drop(bytes, time, records);
        }
        let mut is_immediate = false;
        for _ in 0..copy_count {
            match self.draw_due_time(now, gateway) {
                due if due == now && !is_immediate => is_immediate = true,
                due => self.inbound.push_datagram(
                    due,
                    Envelope {
                        device,
                        ..Envelope::new(source)
                    },
                    bytes,
                ),
            }
        }
        is_immediate
    }

    /// Passes a bounded number of the received datagrams that are due to `deliver`, in batches.
    pub fn deliver_due(&mut self, now: Instant, mut deliver: impl FnMut(&[IncomingDatagram<'_>])) {
        let mut delivered_bytes = 0;
        while delivered_bytes < DELIVERY_BUDGET_BYTES
            && let Some(bucket) = self.inbound.pop_due_bucket(now)
        {
            let datagrams: Vec<_> = bucket
                .iter_datagrams()
                .map(|(envelope, bytes)| IncomingDatagram {
                    source: envelope.address,
                    bytes,
                    device: envelope.device,
                })
                .collect();
            delivered_bytes += datagrams
                .iter()
                .map(|datagram| datagram.bytes.len())
                .sum::<usize>();
            deliver(&datagrams);
            self.inbound.recycle_bucket(bucket);
        }
    }

    /// Whether [`deliver_due`](Self::deliver_due) has work at `now`.
    pub fn has_due_input(&self, now: Instant) -> bool {
        self.inbound.get_deadline().is_some_and(|due| due <= now)
    }

    /// Passes the sent datagrams that are due to `send`, in batches.
    pub fn send_due(
        &mut self,
        now: Instant,
        mut send: impl FnMut(&mut dyn Iterator<Item = OutgoingDatagram<'_>>),
    ) {
        let worker_count = self.plan.schedule.scenario().cluster.workers as u8;
        while let Some(bucket) = self.outbound.pop_due_bucket(now) {
            let Some(sorter) = &mut self.sorter else {
                send(
                    &mut bucket
                        .iter_datagrams()
                        .map(|(envelope, bytes)| envelope.to_outgoing(bytes)),
                );
                self.outbound.recycle_bucket(bucket);
                continue;
            };
            // A late shard sends several ticks together, so its runs get longer.
            let mut datagram_count = bucket.get_datagram_count();
            let mut buckets = vec![bucket];
            while datagram_count < SEND_BATCH_LENGTH
                && let Some(bucket) = self.outbound.pop_due_bucket(now)
            {
                datagram_count += bucket.get_datagram_count();
                buckets.push(bucket);
            }
            send(&mut sorter.sort_datagrams(&buckets, worker_count));
            buckets
                .into_iter()
                .for_each(|bucket| self.outbound.recycle_bucket(bucket));
        }
    }

    /// Returns when the next datagram is due in either direction.
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [self.outbound.get_deadline(), self.inbound.get_deadline()];
        deadlines.into_iter().flatten().min()
    }

    /// Returns the number of datagrams dropped because too many were in flight.
    pub fn get_overflow_count(&self) -> u64 {
        self.outbound.overflow_count + self.inbound.overflow_count
    }

    fn is_in_other_zone(&self, gateway: u16) -> bool {
        let (cluster, target) = (
            &self.plan.schedule.scenario().cluster,
            Target::new(Role::Gateway, gateway.into()),
        );
        self.zone.is_some() && cluster.find_zone(target) != self.zone
    }

    fn count_bytes(&mut self, gateway: u16, datagram: &[u8]) {
        let length = datagram.len() as u64;
        self.inside_bytes += length * u64::from(self.zone.is_some());
        self.cross_zone_bytes += length * u64::from(self.is_in_other_zone(gateway));
    }

    fn draw_copy_count(&mut self, time: Micros, gateway: SocketAddr, bytes: &[u8]) -> u32 {
        let header_length = if gateway.is_ipv4() { 28 } else { 48 };
        let is_dropped = contains_time(self.isolations, time)
            || bytes.len() + header_length > self.conditions.mtu.into()
            || self.draw_event(self.conditions.loss);
        match is_dropped {
            true => 0,
            false => 1 + u32::from(self.draw_event(self.conditions.duplicate)),
        }
    }

    fn draw_due_time(&mut self, now: Instant, gateway: u16) -> Instant {
        let mut delay = self.get_delay_to(gateway);
        if self.jitter > 0 {
            delay += self.random.random_range(0..=self.jitter);
        }
        if self.draw_event(self.conditions.reorder) {
            delay += REORDER_DELAY;
        }
        match delay {
            0 => now,
            _ => Instant::from_micros((now.as_micros() + delay).next_multiple_of(self.tick)),
        }
    }

    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }
}

fn record_drop(datagram: &[u8], at: Micros, records: &mut Vec<Record>) {
    let sessions = iter_sessions(datagram).map(|session_id| session_id.0);
    records.extend(sessions.map(|session| {
        Record::Drop(DropRecord {
            session,
            at,
            waiver: Waiver::LostPacket,
        })
    }));
}
