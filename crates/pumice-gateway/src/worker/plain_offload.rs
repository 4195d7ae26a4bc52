//! A worker's part in the XDP program's handling of plain flows.

use std::time::Duration;

use pumice_wire::{
    CandidateClass, EndpointId, GrantScope, Instant, Packet, SegmentSummary, Tuple, ZoneCursor,
};

use super::{Turn, Worker};
use crate::config::Owner;
use crate::directory::Endpoint;
use crate::plain::{Arrival, Lookup, ProgramTable, Step};
use crate::policy::Policy;
use crate::{DropReason, Event};

/// A query about a plain peer's packet that a forwarder outside the worker has sent.
#[derive(Clone, Copy, Debug)]
pub struct OffloadedQuery<'a> {
    /// The id that the answer repeats. It has [`pumice_wire::OFFLOADED_LOOKUP_BIT`].
    pub lookup_id: u64,
    /// The receiver.
    pub candidate_id: EndpointId,
    /// When the packet arrived and the query left.
    pub sent_at: Instant,
    /// The IP packet.
    pub packet: &'a [u8],
}

impl Worker {
    /// Makes the worker record in `table` what it authorizes.
    pub fn set_program_table(&mut self, table: ProgramTable) {
        self.state.plain.program_table = Some(table);
    }

    /// Whether a forwarder may query or guess the holders of plain flows. It may not while most recent lookups
    /// have found none, so that a flood of stray segments reaches backends only through the scheduler. Nor may
    /// it during a trace, which would miss its recoveries.
    pub fn permits_plain_recovery(&self) -> bool {
        !self.state.plain.lookups.has_stray_majority() && !self.state.tracer.is_active()
    }

    /// The backends that a forwarder is to ask first.
    pub fn get_candidate_class(&self) -> CandidateClass {
        self.state.plain.preference.class
    }

    /// The cursor with which a forwarder's queries begin in that class.
    pub fn get_zone_cursor(&self) -> ZoneCursor {
        let plain = &self.state.plain;
        (plain.program_table.as_ref()).map_or_else(ZoneCursor::default, |table| {
            table.get_zones().find_cursor(plain.preference.class.zone)
        })
    }

    /// Continues the lookup that `query` has begun. Its answer still counts.
    pub fn adopt_plain_query(&mut self, now: Instant, query: OffloadedQuery<'_>) {
        let (mut turn, packet) = (self.start_turn(now), query.packet);
        if let Err(reason) = turn.adopt_query(query) {
            turn.drop_packet(reason, packet, None);
        }
    }

    /// Counts `count` plain flows that a forwarder has recovered in `mean_latency`. `later_counts` has those that were
    /// claimed after a denial, by the index of their [`ZoneCursor`].
    pub fn count_plain_recoveries(
        &mut self,
        count: u64,
        mean_latency: Duration,
        later_counts: &[u64],
    ) {
        let state = &mut self.state;
        let first_count = count.saturating_sub(later_counts.iter().sum());
        state.plain.preference.record_first_claims(first_count);
        if let Some(table) = &state.plain.program_table {
            let preference = &mut state.plain.preference;
            for (index, &later_count) in later_counts.iter().enumerate() {
                let class = CandidateClass {
                    zone: table.get_zones().get_zone(index),
                    ..preference.class
                };
                (0..later_count).for_each(|_| preference.record_later_claim(class));
            }
        }
        for index in 0..count {
            state.plain.lookups.record_claim(index < first_count);
            state.counters.count_event(Event::CacheMiss);
            state.counters.count_event(Event::SessionRecovered);
        }
        (state.recovery_latency).saturating_record_n(mean_latency.as_micros() as u64, count);
    }
}

impl Turn<'_> {
    fn adopt_query(&mut self, query: OffloadedQuery<'_>) -> Result<(), DropReason> {
        let packet = Packet::parse(query.packet)?;
        packet.verify_checksums()?;
        let segment = SegmentSummary::new(packet.tuple, &packet.parse_header()?);
        self.count_event(Event::CacheMiss);
        let arrival = Arrival::new(query.sent_at, false);
        let lookup = Lookup::new(query.sent_at, segment, query.packet, None, arrival);
        let lookups = &mut self.state.plain.lookups;
        let (id, is_overdue) = lookups
            .adopt(self.now, lookup, query.lookup_id, query.candidate_id)
            .ok_or(DropReason::HoldFull)?;
        if is_overdue {
            self.handle_lookup_tick(id);
            if self.state.plain.lookups.is_misranking() {
                self.take_step(id, Step::Widen(2));
            }
        }
        Ok(())
    }

    /// Lets the XDP program forward the TCP flows of `endpoint` that are like that of a peer's `tuple`, if the
    /// endpoint may hold that one.
    #[inline]
    pub(super) fn record_grant(&mut self, endpoint: &Endpoint, tuple: &Tuple) {
        if let Some(table) = &mut self.state.plain.program_table {
            let policy = &self.snapshot.policy;
            // A new gateway may have only its file's rule so far, which may name another host.
            let is_exclusive =
                policy.retired.is_empty() && self.now >= self.snapshot.first_lease_end;
            table.record_grant(
                policy.revision,
                tuple,
                endpoint.link_token,
                is_exclusive,
                || find_grant_extent(policy, endpoint, tuple),
            );
        }
    }
}

/// The peers and the local ports of the flows that `endpoint` may hold for the same reason as that of `tuple`.
#[cold]
fn find_grant_extent(
    policy: &Policy,
    endpoint: &Endpoint,
    tuple: &Tuple,
) -> Option<(GrantScope, [u16; 2])> {
    let (address, peer) = (tuple.destination, tuple.source);
    let owner = (policy.iter_owners(address, peer))
        .find(|owner| owner.is_claimed(&endpoint.credential.claims))?;
    let Owner::Host(inner_ip) = owner else {
        return Some((GrantScope::Service, [address.port; 2]));
    };
    let (ports, is_any_server) = match policy.egress.find_owner(address, peer) == Some(inner_ip) {
        true => (policy.egress.find_block(address, inner_ip))
            .map(|(block, is_any)| (block.ports, is_any))?,
        false => (
            policy.retired.find_host_ports(address, peer, inner_ip)?,
            false,
        ),
    };
    let scope = match is_any_server {
        true => GrantScope::AnyServer,
        false => GrantScope::OneServer,
    };
    Some((scope, [*ports.start(), *ports.end()]))
}
