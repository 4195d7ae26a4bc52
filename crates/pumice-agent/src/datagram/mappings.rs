//! The source NAT of a host's UDP and ping (RFC 4787 and RFC 5508).
//!
//! A socket has one public port for all destinations of one grant, and receives from any port of the addresses
//! to which it has sent. A DNS or NTP query has a port only toward its server, and only briefly.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{
    FlowCursor, FlowKey, FlowSection, InnerAddress, Instant, PortGrant, Protocol, Tuple,
    wire_struct,
};
use rand::Rng;

use super::flow_records::decrement_count;
use super::listing::{ListedEntry, describe_flow};
use crate::plain::EgressUsage;

/// The least that RFC 4787 allows. A flow outlasts it while its socket is open.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Without a socket, as behind the host's own NAT, received packets prolong a flow only this far.
const MAX_RECEIVE_ONLY_DURATION: Duration = Duration::from_secs(300);
/// The least that RFC 5508 allows.
const ECHO_TIMEOUT: Duration = Duration::from_secs(60);
/// With [`IDLE_TIMEOUT`], 4,032 ports would carry only 33 queries a second.
const QUERY_PORTS: [u16; 2] = [DNS_PORT, 123];
const DNS_PORT: u16 = 53;
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// A query that has had all its answers for this long gives way to a new one that finds no room.
const ANSWERED_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// These take 40 MB, and 64 MB of a state file. Beyond it, new flows are refused.
const MAX_FLOW_COUNT: usize = 1 << 17;
/// An open socket keeps at most this many idle flows, so that one with ever new peers cannot fill the table.
const MAX_IDLE_FLOWS_PER_SOCKET: u32 = 1024;
/// After this many random ports that are taken, the search continues in order.
const RANDOM_ATTEMPT_COUNT: u32 = 16;
/// Bounds the cost of a packet while a large block is exhausted.
const MAX_ATTEMPT_COUNT: u32 = 4096;
pub(super) const ALL_IPS: RangeInclusive<IpAddr> =
    IpAddr::V4(Ipv4Addr::UNSPECIFIED)..=IpAddr::V6(Ipv6Addr::from_bits(u128::MAX));

wire_struct! {
    /// What a successor needs to continue an outbound flow.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SavedMapping {
        /// From the host's socket to the peer.
        pub flow: FlowKey,
        /// The source address that the peer sees.
        pub public: InnerAddress,
        /// The generation of the configuration that has granted it.
        pub generation: u64,
    }
}

impl SavedMapping {
    /// The flow as the peer sees it.
    pub fn get_outer_flow(&self) -> FlowKey {
        with_source(self.flow, self.public)
    }
}

#[derive(Debug)]
struct Entry {
    mapping: SavedMapping,
    sent_time: Instant,
    received_time: Instant,
    /// The queries sent, less the answers that have added a bit to `answer_mask`. It is unknown for a restored
    /// mapping.
    unanswered_count: Option<u32>,
    /// The results of [`compute_answer_bit`] so far. A collision only keeps the port for [`QUERY_TIMEOUT`].
    answer_mask: u64,
    /// Whether only its open socket keeps it. It then counts in `Mappings::kept_counts`.
    is_kept: bool,
    /// Its time in `Mappings::timers`, which is not after its deadline.
    timer: Instant,
}

impl Entry {
    fn get_deadline(&self) -> Instant {
        let (flow, latest_time) = (&self.mapping.flow, self.sent_time.max(self.received_time));
        match flow.protocol {
            _ if is_query(flow) => self.sent_time + QUERY_TIMEOUT,
            Protocol::Udp => {
                // Whole seconds let one list of the host's sockets serve many flows.
                let time =
                    (latest_time + IDLE_TIMEOUT).min(self.sent_time + MAX_RECEIVE_ONLY_DURATION);
                Instant::from_micros(time.as_micros().next_multiple_of(1_000_000))
            }
            _ => self.sent_time + ECHO_TIMEOUT,
        }
    }

    fn stop_keeping(&mut self, kept_counts: &mut HashMap<InnerAddress, u32>) {
        if std::mem::take(&mut self.is_kept) {
            decrement_count(kept_counts, self.mapping.flow.tuple.source);
        }
    }

    fn is_reclaimable(&self, now: Instant) -> bool {
        is_query(&self.mapping.flow)
            && self.unanswered_count == Some(0)
            && self.received_time + ANSWERED_QUERY_TIMEOUT <= now
    }
}

/// Queries are ordered apart from other flows, whose ports they do not occupy.
type Key = (bool, FlowKey);

#[derive(Debug)]
pub(super) struct Mappings {
    pub usage: EgressUsage,
    /// By inner flow.
    entries: BTreeMap<Key, Entry>,
    /// The socket of each outer flow.
    sockets: BTreeMap<Key, InnerAddress>,
    timers: BTreeSet<(Instant, FlowKey)>,
    /// The inner flows that end unless their socket is open.
    idle_flows: BTreeSet<FlowKey>,
    /// The idle flows that each open socket keeps.
    kept_counts: HashMap<InnerAddress, u32>,
}

impl Mappings {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            usage: EgressUsage::new(hash_seed),
            entries: BTreeMap::new(),
            sockets: BTreeMap::new(),
            timers: BTreeSet::new(),
            idle_flows: BTreeSet::new(),
            kept_counts: HashMap::new(),
        }
    }

    pub fn count_flows(&self) -> usize {
        self.entries.len()
    }

    pub fn iter_outer_tuples(&self) -> impl Iterator<Item = Tuple> {
        self.sockets.keys().map(|(_, flow)| flow.tuple)
    }

    pub fn iter_held_flows(
        &self,
        now: Instant,
        start: FlowCursor,
    ) -> impl Iterator<Item = ListedEntry> {
        let section = FlowSection::Mappings;
        let bound = (start.key.filter(|_| start.section == section))
            .map_or(Bound::Unbounded, |flow| Bound::Included(get_key(flow)));
        (self.entries.range((bound, Bound::Unbounded))).map(move |(&(_, flow), entry)| {
            let tuples = (flow.tuple, entry.mapping.get_outer_flow().tuple);
            let idle_time = now - entry.sent_time.max(entry.received_time);
            let cursor = FlowCursor {
                section,
                rank: 0,
                key: Some(flow),
            };
            (
                cursor,
                Some(describe_flow((section, flow), tuples, Some(idle_time))),
            )
        })
    }

    /// Records a packet of the inner `flow`, and returns its outer flow if it has a mapping.
    pub fn record_sent(&mut self, now: Instant, flow: &FlowKey) -> Option<FlowKey> {
        let entry = self.entries.get_mut(&get_key(*flow))?;
        entry.stop_keeping(&mut self.kept_counts);
        entry.sent_time = now;
        entry.unanswered_count = (entry.unanswered_count).and_then(|count| count.checked_add(1));
        Some(entry.mapping.get_outer_flow())
    }

    /// The public address from which the host may refuse a packet that a socket was sent in reverse of `flow`.
    pub fn find_public_address(&self, flow: &FlowKey) -> Option<InnerAddress> {
        let entry = (self.entries.get(&get_key(*flow)))
            .or_else(|| Some(self.entries.range(get_peer_range(*flow)).next()?.1));
        entry.map(|entry| entry.mapping.public)
    }

    /// The socket that may receive a packet in reverse of `outer_flow`.
    pub fn find_socket(&self, outer_flow: &FlowKey) -> Option<InnerAddress> {
        let mut sockets = self.sockets.range(get_peer_range(*outer_flow));
        sockets.next().map(|(_, &socket)| socket)
    }

    /// Records a packet with `payload` in reverse of the inner `flow`.
    pub fn record_received(&mut self, now: Instant, flow: &FlowKey, payload: &[u8]) {
        if let Some(entry) = self.entries.get_mut(&get_key(*flow)) {
            entry.stop_keeping(&mut self.kept_counts);
            entry.received_time = now;
            if let Some(count) = entry.unanswered_count.as_mut().filter(|_| is_query(flow)) {
                let bit = compute_answer_bit(flow, payload);
                *count = count.saturating_sub((entry.answer_mask & bit == 0).into());
                entry.answer_mask |= bit;
            }
        }
    }

    /// Whether the source of the inner `flow` has any mapping.
    pub fn has_source(&self, flow: FlowKey) -> bool {
        [false, true].into_iter().any(|is_query| {
            let (first, last) = get_flow_range(flow, ALL_IPS).into_inner();
            let mut entries = self.entries.range((is_query, first)..=(is_query, last));
            entries.next().is_some()
        })
    }

    /// Maps the new inner `flow` to a port of `grant`, unless none is free or the table is full. A query
    /// that gives way to it is passed to `handle_end`.
    pub fn open_flow(
        &mut self,
        now: Instant,
        flow: FlowKey,
        grant: &PortGrant,
        rng: &mut impl Rng,
        mut handle_end: impl FnMut(SavedMapping),
    ) -> Option<SavedMapping> {
        let ports = grant.port_range.0..=grant.port_range.1;
        let siblings = (!is_query(&flow)).then(|| self.entries.range(get_source_range(flow)));
        let public = (siblings.into_iter().flatten())
            .map(|(_, entry)| entry.mapping.public)
            .find(|public| public.ip == grant.public_ip && ports.contains(&public.port))
            .or_else(|| self.find_free_port(now, flow, grant, rng))?;
        let reclaimed_flow = (self.find_reclaimable_owner(now, with_source(flow, public)))
            .or_else(|| self.find_reclaimable_entry(now))
            .map(|entry| entry.mapping.flow);
        if let Some(mapping) = reclaimed_flow.and_then(|flow| self.remove_flow(flow)) {
            handle_end(mapping);
        }
        let mapping = SavedMapping {
            flow,
            public,
            generation: grant.generation,
        };
        (self.insert_mapping(now, mapping, Some(0))).then_some(mapping)
    }

    /// One of the queries that end first, if the table is full.
    fn find_reclaimable_entry(&self, now: Instant) -> Option<&Entry> {
        let timers = (self.entries.len() >= MAX_FLOW_COUNT).then_some(&self.timers)?;
        (timers.iter().take(MAX_ATTEMPT_COUNT as usize))
            .filter_map(|&(_, flow)| self.entries.get(&get_key(flow)))
            .find(|entry| entry.is_reclaimable(now))
    }

    fn find_reclaimable_owner(&self, now: Instant, outer_flow: FlowKey) -> Option<&Entry> {
        let socket = self.sockets.get(&(true, outer_flow))?;
        (self.entries.get(&(true, with_source(outer_flow, *socket))))
            .filter(|entry| entry.is_reclaimable(now))
    }

    /// A port without a mapping or, if no random one is free, the one with the oldest answered query among those.
    fn find_free_port(
        &self,
        now: Instant,
        flow: FlowKey,
        grant: &PortGrant,
        rng: &mut impl Rng,
    ) -> Option<InnerAddress> {
        let (first_port, last_port) = grant.port_range;
        let port_count = u32::from(last_port.checked_sub(first_port)?) + 1;
        let attempt_count = MAX_ATTEMPT_COUNT.min(RANDOM_ATTEMPT_COUNT + port_count);
        let (mut offset, mut oldest_query) = (0, None);
        for attempt in 0..attempt_count {
            let is_random = attempt < RANDOM_ATTEMPT_COUNT;
            if !is_random && oldest_query.is_some() {
                break;
            }
            offset = match is_random {
                true => rng.random_range(0..port_count),
                false => (offset + 1) % port_count,
            };
            let mut port = first_port + offset as u16;
            // RTP and RTCP rely on the parity of a port (RFC 4787, REQ-4).
            if is_random && flow.protocol == Protocol::Udp && !is_query(&flow) {
                port = (port & !1 | flow.tuple.source.port & 1).clamp(first_port, last_port);
            }
            let public = InnerAddress {
                ip: grant.public_ip,
                port,
            };
            let outer_flow = with_source(flow, public);
            if self.find_port_owner(outer_flow).is_none() {
                return Some(public);
            }
            let query = self.find_reclaimable_owner(now, outer_flow);
            oldest_query = (query.map(|entry| (entry.sent_time, public)).into_iter())
                .chain(oldest_query)
                .min();
        }
        oldest_query.map(|(_, public)| public)
    }

    fn find_port_owner(&self, outer_flow: FlowKey) -> Option<InnerAddress> {
        let mut owners = self.sockets.range(get_source_range(outer_flow));
        owners.next().map(|(_, &socket)| socket)
    }

    /// Adds a predecessor's `mapping`, and returns whether it is valid, conflicts with no other, and found room.
    pub fn restore_mapping(&mut self, now: Instant, mapping: SavedMapping) -> bool {
        self.insert_mapping(now, mapping, None)
    }

    fn insert_mapping(
        &mut self,
        now: Instant,
        mapping: SavedMapping,
        unanswered_count: Option<u32>,
    ) -> bool {
        let (flow, outer_flow) = (mapping.flow, mapping.get_outer_flow());
        let owner = self.find_port_owner(outer_flow);
        if self.entries.len() >= MAX_FLOW_COUNT
            || !(flow.tuple.has_one_family() && outer_flow.tuple.has_one_family())
            || self.entries.contains_key(&get_key(flow))
            || owner.is_some_and(|owner| owner != flow.tuple.source)
        {
            return false;
        }
        let entry = Entry {
            mapping,
            sent_time: now,
            received_time: now,
            unanswered_count,
            answer_mask: 0,
            is_kept: false,
            timer: Instant::ZERO,
        };
        self.entries.insert(get_key(flow), entry);
        self.sockets.insert(get_key(outer_flow), flow.tuple.source);
        self.usage.add_flow(outer_flow.tuple);
        if !is_query(&flow) && owner.is_none() {
            (self.usage).count_exclusive_port(mapping.public.ip, flow.protocol, 1);
        }
        self.schedule_flow(flow);
        true
    }

    /// Ends the mapping of `outer_flow`, if a generation before `generation` has granted it.
    pub fn revoke_flow(&mut self, outer_flow: FlowKey, generation: u64) -> Option<SavedMapping> {
        let flow = with_source(outer_flow, *self.sockets.get(&get_key(outer_flow))?);
        (self.entries.get(&get_key(flow))).filter(|entry| entry.mapping.generation < generation)?;
        self.remove_flow(flow)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    /// Ends a flow whose timeout has passed, unless it may have a socket. Those wait for [`Self::end_idle_flows`].
    pub fn poll_expired(&mut self, now: Instant) -> Option<SavedMapping> {
        while self.get_deadline()? <= now {
            let (_, flow) = self.timers.pop_first()?;
            if self.entries.get(&get_key(flow))?.get_deadline() > now {
                self.schedule_flow(flow);
            } else if flow.protocol == Protocol::Udp && !is_query(&flow) {
                self.idle_flows.insert(flow);
            } else {
                return self.remove_flow(flow);
            }
        }
        None
    }

    pub fn has_idle_flows(&self) -> bool {
        !self.idle_flows.is_empty()
    }

    /// Ends the idle flows whose socket is closed, and restarts the timers of the others.
    pub fn end_idle_flows(
        &mut self,
        now: Instant,
        is_socket_open: impl Fn(InnerAddress) -> bool,
    ) -> Vec<SavedMapping> {
        let mut ended_mappings = Vec::new();
        for flow in std::mem::take(&mut self.idle_flows) {
            let socket = flow.tuple.source;
            let has_room = self.kept_counts.get(&socket) < Some(&MAX_IDLE_FLOWS_PER_SOCKET);
            match self.entries.get_mut(&get_key(flow)) {
                Some(entry) if entry.get_deadline() > now => {}
                Some(entry) if is_socket_open(socket) && (entry.is_kept || has_room) => {
                    if !std::mem::replace(&mut entry.is_kept, true) {
                        *self.kept_counts.entry(socket).or_default() += 1;
                    }
                    entry.sent_time = now;
                }
                _ => ended_mappings.extend(self.remove_flow(flow)),
            }
            self.schedule_flow(flow);
        }
        ended_mappings
    }

    fn schedule_flow(&mut self, flow: FlowKey) {
        if let Some(entry) = self.entries.get_mut(&get_key(flow)) {
            self.timers.remove(&(entry.timer, flow));
            entry.timer = entry.get_deadline();
            self.timers.insert((entry.timer, flow));
        }
    }

    pub fn remove_flow(&mut self, flow: FlowKey) -> Option<SavedMapping> {
        let mut entry = self.entries.remove(&get_key(flow))?;
        entry.stop_keeping(&mut self.kept_counts);
        let Entry { mapping, timer, .. } = entry;
        let outer_flow = mapping.get_outer_flow();
        self.sockets.remove(&get_key(outer_flow));
        self.usage.remove_flow(outer_flow.tuple);
        if !is_query(&flow) && self.find_port_owner(outer_flow).is_none() {
            (self.usage).count_exclusive_port(mapping.public.ip, flow.protocol, -1);
        }
        self.timers.remove(&(timer, flow));
        self.idle_flows.remove(&flow);
        Some(mapping)
    }
}

fn is_query(flow: &FlowKey) -> bool {
    flow.protocol == Protocol::Udp && QUERY_PORTS.contains(&flow.tuple.destination.port)
}

/// One of 64 bits, which is the same for all answers to one query of `flow`. It depends on the id of DNS (RFC 1035,
/// 4.1.1), or on the origin timestamp of NTP (RFC 5905, 7.3), if `payload` has that.
fn compute_answer_bit(flow: &FlowKey, payload: &[u8]) -> u64 {
    let id_range = match flow.tuple.destination.port {
        DNS_PORT => 0..2,
        _ => 24..32,
    };
    let id_bytes = payload.get(id_range).unwrap_or_default();
    1 << (id_bytes.iter().copied().map(u32::from).sum::<u32>() % u64::BITS)
}

fn get_key(flow: FlowKey) -> Key {
    (is_query(&flow), flow)
}

fn with_source(flow: FlowKey, source: InnerAddress) -> FlowKey {
    flow.with_tuple(Tuple {
        source,
        ..flow.tuple
    })
}

/// The flows that share the source port of `flow`.
fn get_source_range(flow: FlowKey) -> RangeInclusive<Key> {
    get_range(flow, ALL_IPS)
}

/// Those of them that go to the IP address of its destination.
fn get_peer_range(flow: FlowKey) -> RangeInclusive<Key> {
    get_range(flow, flow.tuple.destination.ip..=flow.tuple.destination.ip)
}

/// A query shares its port with no other flow.
fn get_range(flow: FlowKey, ips: RangeInclusive<IpAddr>) -> RangeInclusive<Key> {
    let (first, last) = get_flow_range(flow, ips).into_inner();
    match is_query(&flow) {
        true => get_key(flow)..=get_key(flow),
        false => (false, first)..=(false, last),
    }
}

/// The flows from the source of `flow` to any port of `ips`.
pub(super) fn get_flow_range(
    flow: FlowKey,
    ips: RangeInclusive<IpAddr>,
) -> RangeInclusive<FlowKey> {
    let build_flow = |ip, port| {
        flow.with_tuple(Tuple {
            destination: InnerAddress { ip, port },
            ..flow.tuple
        })
    };
    build_flow(*ips.start(), 0)..=build_flow(*ips.end(), u16::MAX)
}

#[cfg(test)]
pub(super) mod tests;
