//! Asks the candidates for a plain peer's segment which of them holds its connection.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{
    EndpointId, FlowHashKind, Frame, IcmpError, Instant, Packet, SegmentClaim, SegmentSummary,
    Tuple, allows_guess,
};
use smallvec::SmallVec;

use super::Turn;
use super::input::{Input, Sender};
use super::scheduling::Request;
use crate::balancer::Balancer;
use crate::directory::Endpoint;
use crate::load_meter::Load;
use crate::plain::{
    Arrival, Evidence, Lookup, Pass, Precision, Step, classify_backend, count_best_candidates,
    interleave_zones,
};
use crate::scheduler::{Class, Entry};
use crate::snapshot::{BalancerKey, Snapshot};
use crate::{DropReason, Event};

/// The longest that the gateway's own queue delay postpones a retry. That measurement may be old.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Whether an incarnation of `endpoint_id` other than the directory's may hold flows.
fn has_silent_successor(snapshot: &Snapshot, endpoint_id: EndpointId) -> bool {
    let (directory, index) = (&snapshot.directory, &snapshot.plain.holders);
    (index.get_silent_incarnations(endpoint_id).iter()).any(|&incarnation| {
        (directory.get(endpoint_id)).is_some_and(|entry| entry.get_incarnation() != incarnation)
            && !directory.has_ended(endpoint_id, incarnation)
    })
}

impl<'a> Turn<'a> {
    /// Starts the lookup of a missed `packet`, or queues it in the scheduler under its first candidate.
    pub(super) fn submit_lookup(
        &mut self,
        packet: &Packet<'_>,
        holder_id: Option<EndpointId>,
        mut arrival: Arrival,
    ) -> Result<(), DropReason> {
        packet.verify_checksums()?;
        let (header, bytes) = (packet.parse_header()?, packet.as_bytes());
        let segment = SegmentSummary::new(packet.tuple, &header);
        if !packet.payload.is_empty()
            && self
                .state
                .plain
                .lookups
                .has_overdue_copy(segment, bytes.len())
        {
            return Err(DropReason::SpuriousRetransmission);
        }
        // Timestamps and the IP identifier differ between copies.
        let numbers = (header.sequence.0, header.acknowledgment.0, header.window);
        let content = (
            packet.tuple,
            numbers,
            header.flags.bits(),
            packet.payload.len(),
        );
        // Under a backlog it could only be queued, and finding its candidate is most of a copy's cost.
        if (self.state.scheduler.get_oldest_time(Class::Lookup)).is_some()
            && (self.state.plain.lookups)
                .renew_queued_segment(self.now, self.state.digests.hash_content(content))
        {
            return Err(DropReason::SpuriousRetransmission);
        }
        if self.check_denied_copy(&segment, holder_id)? {
            let id = self.insert_lookup(segment, bytes, holder_id, arrival)?;
            self.widen_lookup(id, 1);
            return Ok(());
        }
        let mut candidate_id = (self.find_first_candidate(&packet.tuple, holder_id, arrival))
            .unwrap_or(EndpointId::OUTSIDE);
        if let Some(prompt_id) = self.find_prompt_candidate(&packet.tuple, candidate_id, arrival) {
            (candidate_id, arrival.pass) = (prompt_id, Pass::Prompt);
        }
        if self.try_admit_request(candidate_id, Class::Lookup) {
            arrival.scheduled_id = Some(candidate_id);
            if self.try_guess(packet, holder_id, arrival) {
                return Ok(());
            }
            return self.start_lookup(segment, bytes, holder_id, arrival);
        }
        let digest = self.state.digests.hash_content(content);
        (self.state.plain.lookups).add_queued_segment(self.now, digest, bytes.len())?;
        let entry = Entry {
            arrived_at: self.now,
            digest: Default::default(),
            request: Request::Lookup {
                candidate_id,
                returner_id: arrival.returner_id,
                pass: arrival.pass,
                digest,
                packet: bytes.into(),
            },
        };
        self.state
            .scheduler
            .enqueue(candidate_id, Class::Lookup, entry);
        self.count_event(Event::QueryQueued);
        Ok(())
    }

    /// Forwards `packet`, which the scheduler has admitted, to its first candidate without a query if that is
    /// allowed. Returns whether it is.
    pub(super) fn try_guess(
        &mut self,
        packet: &Packet<'_>,
        holder_id: Option<EndpointId>,
        arrival: Arrival,
    ) -> bool {
        let (snapshot, state, tuple) = (self.snapshot, &self.state.plain, &packet.tuple);
        if let (None, None, Some(candidate_id)) =
            (holder_id, arrival.returner_id, arrival.scheduled_id)
            && arrival.pass == Pass::First
            && allows_guess(packet)
            && !state.lookups.has_stray_majority()
            && !state.lookups.is_silent(candidate_id)
            && let Some(candidate) = snapshot.directory.get_leased(self.now, candidate_id)
            && (snapshot.policy.iter_owners(tuple.destination, tuple.source))
                .any(|owner| owner.is_claimed(&candidate.credential.claims))
            && state.holders.admit_guess(self.now, tuple)
        {
            self.count_event(Event::HolderGuessed);
            let decision =
                crate::Decision::new("recovered", "guess").with_endpoint(candidate.get_id());
            self.trace_segment(decision, packet.tuple, None);
            self.forward_to_holder(candidate, packet);
            return true;
        }
        false
    }

    /// The likely `holder_id`, or else the best candidate. The endpoint that has returned the packet comes last.
    fn find_first_candidate(
        &self,
        tuple: &Tuple,
        holder_id: Option<EndpointId>,
        Arrival { returner_id, .. }: Arrival,
    ) -> Option<EndpointId> {
        let is_eligible = |id: &EndpointId| Some(*id) != returner_id;
        let find_best = || match returner_id {
            None => self.find_preferred_candidate(tuple),
            Some(_) => self
                .list_candidates(tuple, None)
                .into_iter()
                .rfind(is_eligible),
        };
        (holder_id.filter(is_eligible))
            .or_else(find_best)
            .or(returner_id)
    }

    /// The best candidate of the preferred class, or else of all.
    fn find_preferred_candidate(&self, tuple: &Tuple) -> Option<EndpointId> {
        let mut candidates = SmallVec::<[_; 32]>::new();
        // `next` would copy the state of the nested iterators for each candidate.
        (self.iter_candidates(tuple, Precision::Approximate))
            .for_each(|candidate| candidates.push(candidate));
        let (preferred, balancer) = (self.state.plain.preference.class, self.find_balancer(tuple));
        let is_preferred = |id| {
            (self.snapshot.directory.get_leased(self.now, id)).is_some_and(|backend| {
                let class = classify_backend(backend, self.state.config.zone, balancer);
                class.zone == preferred.zone && (class.is_established || !preferred.is_established)
            })
        };
        let best_id = candidates.iter().min()?.1;
        if is_preferred(best_id)
            || balancer.is_some_and(|own| own.get_hash_kind() == FlowHashKind::Source)
        {
            return Some(best_id);
        }
        candidates.sort_unstable();
        let preferred_id = candidates
            .iter()
            .map(|&(_, id)| id)
            .find(|&id| is_preferred(id));
        preferred_id.or(Some(best_id))
    }

    /// Records the claim of `holder` for a peer's `tuple`, and whether that `is_best` among the candidates.
    fn update_preference(&mut self, tuple: &Tuple, holder: &Endpoint, is_best: bool) {
        if is_best {
            self.state.plain.preference.record_first_claims(1);
        } else if let balancer @ Some(_) = self.find_balancer(tuple) {
            let class = classify_backend(holder, self.state.config.zone, balancer);
            self.state.plain.preference.record_later_claim(class);
        }
    }

    /// That of the service to which a client sends `tuple`.
    pub(super) fn find_balancer(&self, tuple: &Tuple) -> Option<&'a Balancer> {
        let key = BalancerKey {
            service_id: self
                .snapshot
                .policy
                .find_service(tuple.destination)?
                .service_id,
            is_ipv4: tuple.source.ip.is_ipv4(),
        };
        self.snapshot.balancers.get(&key).map(Arc::as_ref)
    }

    /// The best candidate that is not late, if the flow is not to wait for the late `first_id`.
    fn find_prompt_candidate(
        &self,
        tuple: &Tuple,
        first_id: EndpointId,
        arrival: Arrival,
    ) -> Option<EndpointId> {
        let lookups = &self.state.plain.lookups;
        if arrival.pass != Pass::First || !lookups.is_misranking() || !lookups.is_late(first_id) {
            return None;
        }
        let is_prompt = |id| Some(id) != arrival.returner_id && !lookups.is_late(id);
        Some(
            self.iter_candidates(tuple, Precision::Approximate)
                .filter(|&(_, id)| is_prompt(id))
                .min()?
                .1,
        )
    }

    fn insert_lookup(
        &mut self,
        segment: SegmentSummary,
        packet: &[u8],
        holder_id: Option<EndpointId>,
        arrival: Arrival,
    ) -> Result<u64, DropReason> {
        if arrival.pass != Pass::Second {
            self.count_event(Event::CacheMiss);
        }
        let lookup = Lookup::new(self.now, segment, packet, holder_id, arrival);
        (self.state.plain.lookups.insert(self.now, lookup)).ok_or(DropReason::HoldFull)
    }

    /// Holds `packet` and queries `holder_id`, or else the best candidate.
    pub(super) fn start_lookup(
        &mut self,
        segment: SegmentSummary,
        packet: &[u8],
        holder_id: Option<EndpointId>,
        arrival: Arrival,
    ) -> Result<(), DropReason> {
        let id = self.insert_lookup(segment, packet, holder_id, arrival)?;
        let first_id = (arrival.scheduled_id)
            .or_else(|| self.find_first_candidate(&segment.tuple, holder_id, arrival));
        match first_id.and_then(|first_id| self.snapshot.directory.get_leased(self.now, first_id)) {
            Some(endpoint) => self.send_plain_query(id, endpoint),
            None => self.take_step(id, Step::Widen(1)),
        }
        Ok(())
    }

    /// Queries every candidate of `lookup`.
    pub(super) fn start_confirmation(&mut self, lookup: Lookup) {
        if let Some(id) = self.state.plain.lookups.insert(self.now, lookup) {
            self.widen_lookup(id, usize::MAX);
        }
    }

    pub(super) fn handle_plain_answer(
        &mut self,
        input: &Input<'a>,
        id: u64,
        claim: SegmentClaim,
    ) -> Result<(), DropReason> {
        let Sender::Inside(endpoint) = input.sender else {
            return Err(DropReason::Unauthenticated);
        };
        let lookups = &mut self.state.plain.lookups;
        // The other candidates of a finished lookup still answer.
        let Some((id, lookup)) = lookups.record_answer(self.now, id, endpoint.get_id()) else {
            return Ok(());
        };
        if let Some((holder_id, sent_at)) = lookup.slot.take_if(|slot| slot.0 == endpoint.get_id())
        {
            (self.state.scheduler).record_answer(self.now, holder_id, sent_at);
            self.state.scheduler.release_slot(self.now, holder_id);
        }
        if claim != SegmentClaim::Held {
            let step = lookup.handle_denial(endpoint, claim);
            self.take_step(id, step);
            self.resume_deep_searches();
            return Ok(());
        }
        let (is_best, tuple) = (
            lookup.is_best_candidate(endpoint.get_id()),
            lookup.segment.tuple,
        );
        lookups.record_claim(is_best);
        lookups.record_claim_depth(id);
        self.update_preference(&tuple, endpoint, is_best);
        let lookup = (self.remove_lookup(id))
            .filter(|lookup| !lookup.is_expired(self.now))
            .ok_or(DropReason::StaleAnswer)?;
        // The summary of an ICMP error has the numbers of the holder's own segment, which are as good.
        (self.state.plain.holders).record_claim(self.now, &lookup.segment, endpoint);
        if lookup.is_remembered {
            return Ok(());
        }
        self.count_event(Event::SessionRecovered);
        let decision = crate::Decision::new("recovered", "claim").with_endpoint(endpoint.get_id());
        self.trace_segment(decision, lookup.segment.tuple, None);
        self.state
            .recovery_latency
            .saturating_record((self.now - lookup.arrived_at).as_micros() as u64);
        match Packet::parse(&lookup.packet) {
            Ok(packet) => self.forward_to_holder(endpoint, &packet),
            Err(_) => {
                let error = IcmpError::parse(&lookup.packet)?;
                self.send_frame(
                    &self.get_inside_route(endpoint),
                    &Frame::PlainError { error },
                );
            }
        }
        Ok(())
    }

    /// Handles up to `max_count` timers of lookups.
    pub(super) fn handle_lookup_ticks(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let Some(id) = self.state.plain.lookups.poll_tick(self.now) else {
                break;
            };
            self.handle_lookup_tick(id);
        }
        self.resume_deep_searches();
    }

    /// Continues the lookups for which a slot has become free. Each asks all of its remaining candidates.
    fn resume_deep_searches(&mut self) {
        let load = self.get_load();
        while let Some(id) = self.state.plain.lookups.poll_deep_search(load) {
            self.widen_lookup(id, usize::MAX);
        }
    }

    /// Whether input or the first queries of lookups wait for the worker or its link.
    fn is_busy(&self) -> bool {
        self.state.admission.has_unread_input()
            || (self.state.scheduler.get_oldest_time(Class::Lookup)).is_some()
    }

    /// Call it at the end of each turn.
    pub(super) fn record_load(&mut self) {
        let is_busy = self.is_busy();
        self.state.plain.load_meter.record_turn(self.now, is_busy);
    }

    pub(super) fn get_load(&self) -> Load {
        (self.state.plain.load_meter).get_load(self.now, self.is_busy())
    }

    pub(super) fn handle_lookup_tick(&mut self, id: u64) {
        let evidence = self.evaluate_evidence(id);
        let step = self.state.plain.lookups.handle_tick(self.now, id, evidence);
        self.take_step(id, step);
    }

    /// Frees the slot of the lookup `id`, if it has one.
    fn release_lookup_slot(&mut self, id: u64) {
        let lookup = self.state.plain.lookups.get_mut(id);
        if let Some((holder_id, _)) = lookup.and_then(|lookup| lookup.slot.take()) {
            self.state.scheduler.release_slot(self.now, holder_id);
        }
    }

    fn remove_lookup(&mut self, id: u64) -> Option<Lookup> {
        self.release_lookup_slot(id);
        self.state.plain.lookups.remove(id)
    }

    pub(super) fn take_step(&mut self, id: u64, step: Step) {
        let (directory, lookups) = (&self.snapshot.directory, &mut self.state.plain.lookups);
        match (step, lookups.get_mut(id)) {
            (Step::Wait, _) | (_, None) => {}
            (Step::Widen(count), _) => self.widen_lookup(id, count),
            // Nobody is left to answer. A new list shows whether those endpoints may hold the flow.
            (Step::Retry, Some(lookup))
                if !lookup.pending_ids.is_empty()
                    && (lookup.pending_ids.iter())
                        .all(|&id| directory.get_leased(self.now, id).is_none()) =>
            {
                lookup.is_resumed = true;
                lookup.restart_round();
                self.release_lookup_slot(id);
                self.widen_lookup(id, 2);
            }
            // Its queries are probably in the gateway's own queues, which a retry would lengthen. With thousands of
            // candidates each would also look silent.
            (Step::Retry, Some(lookup))
                if lookup.get_query_age()
                    < (2 * self.state.scheduler.get_shared_delay()).min(MAX_RETRY_DELAY) => {}
            (Step::Retry, _) => {
                let (now, (retry_ids, further_count)) =
                    (self.now, lookups.select_retries(self.now, id));
                for endpoint in
                    (retry_ids.into_iter()).filter_map(|id| directory.get_leased(now, id))
                {
                    self.count_event(Event::QueryRetried);
                    self.send_plain_query(id, endpoint);
                }
                if further_count > 0 {
                    self.release_lookup_slot(id);
                    self.widen_lookup(id, further_count);
                }
            }
            (Step::Resubmit, _) => {
                if let Some(lookup) = self.remove_lookup(id)
                    && let Err(reason) = self.resubmit_packet(&lookup)
                {
                    self.drop_packet(reason, &lookup.packet, None);
                }
            }
            (Step::Reset | Step::Drop, _) => {
                let Some(lookup) = self.remove_lookup(id) else {
                    return;
                };
                self.drop_packet(DropReason::RecoveryFailed, &lookup.packet, None);
                match (step, Packet::parse(&lookup.packet)) {
                    (Step::Reset, Ok(packet)) => self.reset_segment(&packet),
                    _ => self.keep_denied_segment(&lookup),
                }
            }
        }
    }

    fn resubmit_packet(&mut self, lookup: &Lookup) -> Result<(), DropReason> {
        let arrival = Arrival {
            returner_id: lookup.returner_id,
            pass: Pass::Second,
            ..Arrival::new(lookup.arrived_at, false)
        };
        self.handle_peer_packet(&lookup.packet, arrival)
    }

    /// Ends a round in which no candidate has claimed the segment.
    fn finish_round(&mut self, id: u64) {
        if (self.state.plain.lookups.get_mut(id)).is_some_and(|lookup| lookup.pass == Pass::Prompt)
        {
            return self.take_step(id, Step::Resubmit);
        }
        if let Some(lookup) = self.state.plain.lookups.get_mut(id)
            && self.snapshot.plain.holders.has_disagreeing_peer
            && std::mem::take(&mut lookup.is_relayable)
        {
            let (source, packet) = (lookup.segment.tuple.source, lookup.packet.clone());
            self.relay_plain_packet(source, &packet);
        }
        let evidence = self.evaluate_evidence(id);
        if evidence == Evidence::Pending
            && self.expects_lost_flows()
            && let Some(lookup) = self.state.plain.lookups.get_mut(id)
        {
            lookup.is_waiting |= lookup.is_denial_final();
        }
        let step = self.state.plain.lookups.finish_round(id, evidence);
        self.take_step(id, step);
    }

    /// Queries up to `count` more candidates, and ends the round if no answer is then outstanding.
    fn widen_lookup(&mut self, id: u64, mut count: usize) {
        if let Some(&mut Lookup {
            remaining_ids: None,
            segment,
            former_holder_id,
            returner_id,
            pass,
            ..
        }) = self.state.plain.lookups.get_mut(id)
        {
            let mut candidate_ids = self.list_candidates(&segment.tuple, former_holder_id);
            let lookups = &self.state.plain.lookups;
            // A late one stays among the best, or a busy worker would never ask it and learn that it has recovered.
            let best_index =
                candidate_ids.len() - self.count_best_ids(&segment.tuple, &candidate_ids);
            candidate_ids[..best_index].sort_by_key(|&id| !lookups.is_late(id));
            if pass == Pass::Prompt {
                candidate_ids.retain(|&id| Some(id) != returner_id && !lookups.is_late(id));
            } else if let Some(returner_id) = returner_id {
                candidate_ids.retain(|&id| id != returner_id);
                candidate_ids.insert(0, returner_id);
            }
            if !self.start_round(id, candidate_ids) {
                self.remove_lookup(id);
                return (self.state.counters).count_drop(DropReason::SpuriousRetransmission);
            }
        }
        while let Some(lookup) = self.state.plain.lookups.get_mut(id).filter(|_| count > 0) {
            let Some(&candidate_id) = lookup.remaining_ids.as_ref().and_then(|ids| ids.last())
            else {
                if lookup.pending_ids.is_empty() {
                    self.finish_round(id);
                }
                return;
            };
            let (tuple, is_best) = (lookup.segment.tuple, lookup.remaining_best_count > 0);
            let endpoint = self.snapshot.directory.get_leased(self.now, candidate_id);
            let load = self.get_load();
            if endpoint.is_some() && !self.state.plain.lookups.admit_query(id, load) {
                return;
            }
            let is_silent = self.is_silent_candidate(&tuple, candidate_id);
            if let Some(lookup) = self.state.plain.lookups.get_mut(id) {
                lookup.remaining_ids.as_mut().map(Vec::pop);
                lookup.remaining_best_count -= u8::from(is_best);
                lookup.silent_id = lookup.silent_id.or(is_silent.then_some(candidate_id));
            }
            if let Some(endpoint) = endpoint {
                self.send_plain_query(id, endpoint);
                // The next candidates do not wait for the denial of a late one among the best.
                count -= usize::from(!(is_best && self.state.plain.lookups.is_late(candidate_id)));
            }
        }
    }

    /// Whether an incarnation of `endpoint_id` has no lease, and may still hold the flow of `tuple`.
    pub(super) fn is_silent_candidate(&self, tuple: &Tuple, endpoint_id: EndpointId) -> bool {
        let (snapshot, config) = (self.snapshot, &self.state.config);
        (snapshot.directory.get(endpoint_id)).is_some_and(|own| {
            !own.is_departed
                && !own.is_leased(self.now)
                && self.now < own.lease_end.load() + snapshot.policy.get_flow_timeout(tuple, config)
        }) || has_silent_successor(snapshot, endpoint_id)
    }

    fn send_plain_query(&mut self, id: u64, endpoint: &'a Endpoint) {
        let lookups = &mut self.state.plain.lookups;
        // The queue of a silent candidate must drain, since others may hold its segments.
        if !lookups.is_silent(endpoint.get_id())
            && let Some(lookup) = lookups.get_mut(id).filter(|lookup| lookup.is_new())
        {
            lookup.slot = Some((endpoint.get_id(), self.now));
            (self.state.scheduler).acquire_slot(self.now, endpoint.get_id());
        }
        if let Some((lookup_id, segment)) = lookups.add_query(id, endpoint.get_id()) {
            let query = Frame::PlainQuery { lookup_id, segment };
            self.send_frame(&self.get_inside_route(endpoint), &query);
            self.count_event(Event::QuerySent);
        }
    }

    fn iter_candidates(
        &self,
        tuple: &Tuple,
        precision: Precision,
    ) -> impl Iterator<Item = (u64, EndpointId)> + use<'a> {
        let (snapshot, hashes) = (self.snapshot, self.compute_flow_hashes(tuple));
        let service_ids = (snapshot.policy).iter_service_ids(tuple.destination, tuple.source);
        let is_ipv4 = tuple.source.ip.is_ipv4();
        service_ids.flat_map(move |service_id| {
            let balancer = snapshot.balancers.get(&BalancerKey {
                service_id,
                is_ipv4,
            });
            (snapshot.plain.holders).iter_candidates(
                service_id,
                hashes,
                balancer.map(Arc::as_ref),
                precision,
            )
        })
    }

    /// Every possible holder of `tuple`, the most likely one last.
    pub(super) fn list_candidates(
        &self,
        tuple: &Tuple,
        former_holder_id: Option<EndpointId>,
    ) -> Vec<EndpointId> {
        let mut candidates = Vec::from_iter(self.iter_candidates(tuple, Precision::Exact));
        candidates.sort_unstable_by_key(|&candidate| Reverse(candidate));
        let mut ids = Vec::from_iter(candidates.into_iter().map(|(_, id)| id));
        // A backend may have both the current and a retired service of the address.
        ids.dedup();
        let (directory, own_zone) = (&self.snapshot.directory, self.state.config.zone);
        let get_zone = |id| directory.get(id).map_or(own_zone, |own| own.zone);
        let balancer = self.find_balancer(tuple);
        let is_established = |id| balancer.is_none_or(|own| own.is_established(id));
        interleave_zones(&mut ids, own_zone, get_zone, is_established);
        // A new flow's backend may not have reported its threshold yet.
        let placed = self
            .place_plain_flow(tuple, None)
            .map(|(backend, _)| backend);
        let expected = self.iter_port_owners(tuple).chain(placed);
        for id in expected.map(Endpoint::get_id).chain(former_holder_id) {
            if !ids.contains(&id) {
                ids.insert(0, id);
            }
        }
        ids
    }

    /// Applies [`count_best_candidates`] to `ids`, which have the most likely holder of `tuple` last.
    pub(super) fn count_best_ids(&self, tuple: &Tuple, ids: &[EndpointId]) -> usize {
        let balancer = self.find_balancer(tuple);
        let is_established = |&id| balancer.is_none_or(|own| own.is_established(id));
        count_best_candidates(ids.iter().rev().map(is_established))
    }

    fn evaluate_evidence(&mut self, id: u64) -> Evidence {
        // Evidence counts only after every answer. An RST or an ICMP error never draws an RST.
        let lookup = self.state.plain.lookups.get_mut(id).filter(|lookup| {
            lookup.pending_ids.is_empty()
                && lookup.segment.acknowledgment.is_some()
                && Packet::parse(&lookup.packet).is_ok()
        });
        match lookup.map(|own| (own.segment, own.arrived_at, own.is_closed)) {
            Some((segment, time, is_closed)) => self.evaluate_segment(&segment, time, is_closed),
            None => Evidence::Unavailable,
        }
    }

    /// Whether an endpoint that no gateway has heard counts as gone, for the flow of `tuple`.
    pub(super) fn has_full_history(&self, tuple: &Tuple) -> bool {
        let (snapshot, policy) = (self.snapshot, &self.snapshot.policy);
        let mut retired_owners = policy.retired.iter_owners(tuple.destination, tuple.source);
        snapshot.plain.holders.history_length >= policy.get_flow_timeout(tuple, &self.state.config)
            || snapshot.knows_all_holders && retired_owners.any(|(_, is_reset)| is_reset)
    }

    /// An endpoint that a cold gateway has not heard, or whose thresholds are older than `time`, may hold
    /// any flow. That is ruled out only by the sequence numbers of a connection that its holder has
    /// dropped, as `is_closed` says, or whose holder has ended.
    pub(super) fn evaluate_segment(
        &self,
        segment: &SegmentSummary,
        time: Instant,
        is_closed: bool,
    ) -> Evidence {
        let (snapshot, index) = (self.snapshot, &self.snapshot.plain.holders);
        let (policy, address, peer) = (
            &snapshot.policy,
            segment.tuple.destination,
            segment.tuple.source,
        );
        let has_holder_ended = is_closed
            || (self.state.plain.holders.identify_sender(segment))
                .is_some_and(|(id, incarnation)| snapshot.directory.has_ended(id, incarnation));
        // A peer with a later generation may have an entry for a tuple that has no owner here.
        if policy.iter_owners(address, peer).next().is_none() || !snapshot.has_current_config(time)
        {
            Evidence::Unavailable
        } else if has_holder_ended {
            Evidence::Conclusive
        } else if !self.has_full_history(&segment.tuple) {
            Evidence::Unavailable
        } else if (policy.iter_owners(address, peer))
            .all(|owner| index.is_complete(owner.get_service_id(), time))
        {
            Evidence::Complete
        } else {
            Evidence::Pending
        }
    }
}
