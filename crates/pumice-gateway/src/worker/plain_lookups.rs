//! Asks the candidates for a plain peer's segment which of them holds its connection.

use std::cmp::Reverse;

use pumice_wire::{Claim, EndpointId, Frame, GatewayState, Packet, SegmentSummary, Tuple};

use super::Turn;
use super::input::{Input, Sender};
use crate::directory::Endpoint;
use crate::plain::{Evidence, HeldInput, Lookup, Step};
use crate::{DropReason, Event};

impl<'a> Turn<'a> {
    /// Holds `input` and queries `holder_id`, or else the best candidate.
    pub(super) fn start_lookup(
        &mut self,
        segment: SegmentSummary,
        input: HeldInput,
        holder_id: Option<EndpointId>,
    ) -> Result<(), DropReason> {
        self.count_event(Event::CacheMiss);
        let mut lookup = Lookup::new(self.now, segment, input, holder_id);
        lookup.has_holder_ended = holder_id.is_some_and(|id| {
            let entry = self.state.plain.holders.find_entry(&segment.tuple);
            entry.is_some_and(|entry| entry.is_confirmed() && entry.get_holder_id() == id)
                && !self
                    .snapshot
                    .directory
                    .get_former_incarnations(id)
                    .is_empty()
        });
        let id = self
            .state
            .plain
            .lookups
            .insert(lookup)
            .ok_or(DropReason::HoldFull)?;
        let first_id = holder_id.or_else(|| Some(self.iter_candidates(&segment.tuple).min()?.1));
        match first_id.and_then(|first_id| self.snapshot.directory.get_leased(self.now, first_id)) {
            Some(endpoint) => self.send_plain_query(id, endpoint),
            None => self.take_step(id, Step::Widen(1)),
        }
        Ok(())
    }

    pub(super) fn handle_plain_answer(
        &mut self,
        input: &Input<'a>,
        id: u64,
        claim: Claim,
    ) -> Result<(), DropReason> {
        let Sender::Inside(endpoint) = input.sender else {
            return Err(DropReason::Unauthenticated);
        };
        let lookups = &mut self.state.plain.lookups;
        // The other candidates of a finished lookup still answer.
        let Some(lookup) = lookups
            .get_mut(id)
            .filter(|lookup| lookup.pending_ids.contains(&endpoint.get_id()))
        else {
            return Ok(());
        };
        if claim != Claim::Held {
            let step = lookup.handle_denial(endpoint.get_id(), claim);
            self.take_step(id, step);
            return Ok(());
        }
        let lookup = lookups.remove(id).ok_or(DropReason::StaleAnswer)?;
        self.state
            .plain
            .holders
            .insert(&lookup.segment.tuple, endpoint.get_id(), true);
        self.count_event(Event::SessionRecovered);
        self.state
            .recovery_latency
            .saturating_record((self.now - lookup.arrived_at).as_micros() as u64);
        match lookup.input {
            HeldInput::Packet(bytes) => self.forward_to_holder(endpoint, &Packet::parse(&bytes)?),
            HeldInput::Error(error) => self.send_frame(
                &self.get_inside_route(endpoint),
                &Frame::PlainError { error: *error },
            ),
        }
        Ok(())
    }

    /// Handles up to `max_count` timers of lookups.
    pub(super) fn handle_lookup_ticks(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let Some(id) = self.state.plain.lookups.poll_tick(self.now) else {
                return;
            };
            let evidence = self.assess_evidence(id);
            let step = self.state.plain.lookups.handle_tick(id, evidence);
            self.take_step(id, step);
        }
    }

    fn take_step(&mut self, id: u64, step: Step) {
        let (directory, lookups) = (&self.snapshot.directory, &mut self.state.plain.lookups);
        match (step, lookups.get_mut(id)) {
            (Step::Wait, _) | (_, None) => {}
            (Step::Widen(count), _) => self.widen_lookup(id, count),
            (Step::Repeat, Some(lookup)) => {
                let pending_ids = lookup.pending_ids.clone();
                let now = self.now;
                for endpoint in pending_ids
                    .iter()
                    .filter_map(|&pending_id| directory.get_leased(now, pending_id))
                {
                    self.count_event(Event::QueryRetried);
                    self.send_plain_query(id, endpoint);
                }
                self.widen_lookup(id, pending_ids.len() + 1);
            }
            (Step::Reset | Step::Drop, _) => {
                self.state.counters.count_drop(DropReason::RecoveryFailed);
                if let Some(Lookup {
                    input: HeldInput::Packet(bytes),
                    ..
                }) = lookups.remove(id)
                    && step == Step::Reset
                    && let Ok(packet) = Packet::parse(&bytes)
                    && let Some(reset) = packet
                        .parse_header()
                        .ok()
                        .and_then(|header| header.build_reset_reply())
                {
                    self.count_event(Event::UnclaimedSegmentReset);
                    self.send_to_peer(packet.tuple.reverse(), &reset);
                }
            }
        }
    }

    /// Queries up to `count` more candidates, and ends the round if no answer is then outstanding.
    fn widen_lookup(&mut self, id: u64, mut count: usize) {
        if let Some(&mut Lookup {
            remaining_ids: None,
            segment,
            former_holder_id,
            ..
        }) = self.state.plain.lookups.get_mut(id)
        {
            let candidate_ids = self.list_candidates(&segment.tuple, former_holder_id);
            if let Some(lookup) = self.state.plain.lookups.get_mut(id) {
                lookup.set_candidates(candidate_ids);
            }
        }
        while let Some(lookup) = self.state.plain.lookups.get_mut(id).filter(|_| count > 0) {
            let Some(candidate_id) = lookup.remaining_ids.as_mut().and_then(Vec::pop) else {
                if lookup.pending_ids.is_empty() {
                    let evidence = self.assess_evidence(id);
                    let step = self.state.plain.lookups.finish_round(id, evidence);
                    self.take_step(id, step);
                }
                return;
            };
            let holder_timeout = self.state.config.holder_timeout.unwrap_or_default();
            match self
                .snapshot
                .directory
                .get(candidate_id)
                .filter(|endpoint| !endpoint.is_departed)
            {
                Some(endpoint) if endpoint.is_leased(self.now) => {
                    self.send_plain_query(id, endpoint);
                    count -= 1;
                }
                Some(silent) => {
                    lookup.is_vetoed |= self.now < silent.lease_end.load() + holder_timeout
                }
                None => {}
            }
        }
    }

    fn send_plain_query(&mut self, lookup_id: u64, endpoint: &'a Endpoint) {
        if let Some(lookup) = self.state.plain.lookups.get_mut(lookup_id) {
            lookup.record_query(endpoint.get_id());
            let query = Frame::PlainQuery {
                lookup_id,
                segment: lookup.segment,
            };
            self.send_frame(&self.get_inside_route(endpoint), &query);
            self.count_event(Event::QuerySent);
        }
    }

    fn iter_candidates(&self, tuple: &Tuple) -> impl Iterator<Item = (u32, EndpointId)> + use<'a> {
        let (snapshot, hashes) = (self.snapshot, self.compute_flow_hashes(tuple));
        let service = snapshot.policy.find_service(tuple.destination);
        service.into_iter().flat_map(move |service| {
            snapshot
                .plain
                .holders
                .iter_candidates(service.service_id, hashes)
        })
    }

    /// Every possible holder of `tuple`, the most likely one last.
    fn list_candidates(
        &self,
        tuple: &Tuple,
        former_holder_id: Option<EndpointId>,
    ) -> Vec<EndpointId> {
        let mut candidates = Vec::from_iter(self.iter_candidates(tuple));
        candidates.sort_unstable_by_key(|&candidate| Reverse(candidate));
        let mut ids = Vec::from_iter(candidates.into_iter().map(|(_, id)| id));
        // A new flow's backend may not have reported its threshold yet.
        let expected = (self.find_port_owner(tuple.destination))
            .or_else(|| Some(self.place_plain_flow(tuple, None)?.0))
            .map(Endpoint::get_id);
        for id in [expected, former_holder_id].into_iter().flatten() {
            if !ids.contains(&id) {
                ids.insert(0, id);
            }
        }
        ids
    }

    /// An endpoint that is silent, or that a cold gateway has not heard, may hold any flow. That is
    /// ruled out only if this gateway has carried the flow for a holder that has since ended.
    fn assess_evidence(&mut self, id: u64) -> Evidence {
        let (snapshot, index) = (self.snapshot, &self.snapshot.plain.holders);
        let Some(lookup) = self
            .state
            .plain
            .lookups
            .get_mut(id)
            .filter(|lookup| lookup.can_draw_reset())
        else {
            return Evidence::Unavailable;
        };
        let destination = lookup.segment.tuple.destination;
        let has_conflict = (snapshot.policy.find_egress_rule(destination.ip))
            .is_some_and(|rule| snapshot.plain.conflicts.contains(self.now, rule));
        let has_silent_backend = (snapshot.policy.find_service(destination))
            .is_some_and(|service| index.silent_services.contains(&service.service_id));
        let knows_all_holders = index.is_warm && !has_silent_backend || lookup.has_holder_ended;
        if has_conflict || snapshot.state == GatewayState::Starting || !knows_all_holders {
            Evidence::Unavailable
        } else if lookup.arrived_at <= index.complete_at {
            Evidence::Complete
        } else {
            Evidence::Pending
        }
    }
}
