//! The gateways' grants of public ports, and the packets that wait for one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pumice_wire::{FlowKey, InnerAddress, Instant, PortGrant, Protocol, RecentMap};

use super::mappings::{ALL_IPS, get_flow_range};

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// The packets of a flow are dropped after this many unanswered requests.
const MAX_REQUEST_COUNT: u8 = 30;
/// Beyond it, further packets of new flows are dropped.
const MAX_PENDING_BYTES: usize = 4 << 20;
/// An upper bound on the memory of a waiting flow, which counts for each of its packets.
const PACKET_OVERHEAD: usize = 512;
const CACHE_CAPACITY: usize = 16_384;

/// An IP packet of the host, and the length of its longest fragment.
pub(super) type PendingPacket = (Vec<u8>, u16);

#[derive(Debug)]
struct PendingFlow {
    packets: Vec<PendingPacket>,
    request_count: u8,
    deadline: Instant,
}

/// What is due for a waiting flow.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum RequestTimeout {
    Send(FlowKey),
    Abandoned,
}

#[derive(Debug)]
pub(super) struct Grants {
    cache: RecentMap<(Protocol, InnerAddress), PortGrant>,
    pending_flows: BTreeMap<FlowKey, PendingFlow>,
    deadlines: BTreeSet<(Instant, FlowKey)>,
    pending_bytes: usize,
}

impl Grants {
    pub fn new() -> Self {
        Self {
            cache: RecentMap::new(CACHE_CAPACITY),
            pending_flows: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            pending_bytes: 0,
        }
    }

    /// A grant for the destination of `flow` from `min_generation` or a later one, unless the flow is waiting.
    pub fn find_grant(
        &self,
        now: Instant,
        flow: &FlowKey,
        min_generation: u64,
    ) -> Option<PortGrant> {
        let grant = (self.cache).get(now, &(flow.protocol, flow.tuple.destination))?;
        (grant.generation >= min_generation && !self.pending_flows.contains_key(flow))
            .then_some(*grant)
    }

    /// Whether any flow from the source of `flow` is waiting.
    pub fn has_source(&self, flow: FlowKey) -> bool {
        (self
            .pending_flows
            .range(get_flow_range(flow, ALL_IPS))
            .next())
        .is_some()
    }

    /// Holds `packet` until `flow` is answered, and returns whether there was room. A new flow is due at once.
    pub fn hold_packet(&mut self, now: Instant, flow: FlowKey, packet: PendingPacket) -> bool {
        let used_bytes = self.pending_bytes + packet.0.len() + PACKET_OVERHEAD;
        if used_bytes > MAX_PENDING_BYTES {
            return false;
        }
        let pending = self.pending_flows.entry(flow).or_insert_with(|| {
            self.deadlines.insert((now, flow));
            PendingFlow {
                packets: Vec::new(),
                request_count: 0,
                deadline: now,
            }
        });
        pending.packets.push(packet);
        self.pending_bytes = used_bytes;
        true
    }

    /// Returns the packets of `flow` in order, if it is waiting.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        flow: &FlowKey,
        grant: Option<PortGrant>,
    ) -> Option<Vec<PendingPacket>> {
        let packets = self.remove_flow(flow)?;
        if let Some(grant) = grant {
            let lifetime = Duration::from_secs(grant.cache_seconds.into());
            (self.cache).insert(
                now,
                (flow.protocol, flow.tuple.destination),
                grant,
                lifetime,
            );
        }
        Some(packets)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub fn poll_timeout(&mut self, now: Instant) -> Option<RequestTimeout> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        let (_, flow) = self.deadlines.pop_first()?;
        let pending = self.pending_flows.get_mut(&flow)?;
        if pending.request_count == MAX_REQUEST_COUNT {
            self.remove_flow(&flow);
            return Some(RequestTimeout::Abandoned);
        }
        pending.request_count += 1;
        pending.deadline = now + REQUEST_INTERVAL;
        self.deadlines.insert((pending.deadline, flow));
        Some(RequestTimeout::Send(flow))
    }

    fn remove_flow(&mut self, flow: &FlowKey) -> Option<Vec<PendingPacket>> {
        let pending = self.pending_flows.remove(flow)?;
        self.deadlines.remove(&(pending.deadline, *flow));
        for (bytes, _) in &pending.packets {
            self.pending_bytes -= bytes.len() + PACKET_OVERHEAD;
        }
        Some(pending.packets)
    }
}

#[cfg(test)]
mod tests {
    use super::super::mappings::tests::{GRANT, create_flow};
    use super::*;

    #[test]
    fn unanswered_flows_are_bounded_and_abandoned() {
        let (mut grants, mut now) = (Grants::new(), Instant::ZERO);
        let held_count = (0..u16::MAX)
            .filter(|&port| grants.hold_packet(now, create_flow(port, 1, 9), (vec![0; 512], 0)))
            .count();
        assert_eq!(held_count, 4096);
        let mut timeouts = Vec::new();
        while let Some(deadline) = grants.get_deadline() {
            now = deadline;
            timeouts.extend(grants.poll_timeout(now));
        }
        assert_eq!(timeouts.len(), 31 * held_count);
        assert_eq!((now.as_millis(), grants.pending_bytes), (3000, 0));
    }

    #[test]
    fn cached_grant_serves_its_destination_until_a_later_generation() {
        let (mut grants, now) = (Grants::new(), Instant::ZERO);
        let flow = create_flow(1, 1, 9);
        assert_eq!(grants.handle_answer(now, &flow, Some(GRANT)), None);
        grants.hold_packet(now, flow, (vec![7], 0));
        let packets = grants.handle_answer(now, &flow, Some(GRANT));
        assert_eq!(packets, Some(vec![(vec![7], 0)]));
        assert_eq!(
            grants.find_grant(now, &create_flow(2, 1, 9), 1),
            Some(GRANT)
        );
        assert_eq!(grants.find_grant(now, &create_flow(2, 1, 10), 1), None);
        assert_eq!(grants.find_grant(now, &create_flow(2, 1, 9), 2), None);
    }
}
