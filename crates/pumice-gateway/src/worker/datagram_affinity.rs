//! Forwards the datagrams of services with tuple affinity to their holders, and runs the lookups of those.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexSet;
use pumice_wire::{
    ConnectionId, ConnectionOffer, DatagramPacket, EndpointId, FlowKey, FlowOffer, Frame,
    LinkToken, MIN_ABSENCE_TIMEOUT, PacketInfo, PacketKind, Protocol, RecordState, RefuseReason,
    ServiceId, Threshold, Tuple, compute_draw,
};

use super::Turn;
use super::input::Input;
use super::placement::Failure;
use super::scheduling::Request;
use crate::datagram::{DatagramServicePolicy, FlowLookup, HeldPacket, PacketOrigin, Step};
use crate::directory::Endpoint;
use crate::limits::Client;
use crate::plain::Precision;
use crate::plain::UdpHolderCache;
use crate::scheduler::{Class, Entry};
use crate::snapshot::BalancerKey;
use crate::{DropReason, Event};

/// Two gateways that keep cancelling each other's reservations both give up, and the client repeats its datagram.
const MAX_RETURN_COUNT: u8 = 3;
/// The backends that may reject one new flow.
const MAX_REJECTION_COUNT: u8 = 8;
/// A datagram that a queue or a pause has held this long is dropped.
const MAX_PACKET_AGE: Duration = Duration::from_secs(2);
/// The queued lookups that a worker starts in a second while TCP flows wait for their recovery.
const BACKLOG_LOOKUP_RATE: u32 = 2000;
/// The queries that a worker may spend in a second on backends that have no threshold for a connection id's tuple.
/// Anybody can forge an id, which then costs one for each backend.
const SEARCH_QUERY_RATE: usize = 200_000;
/// With this many lookups or with unread input, a worker asks one candidate and two more for each denial.
const BUSY_LOOKUP_COUNT: usize = 256;
/// Peers' lists of endpoints are this many periods old at most, while all agree.
const AGREEMENT_PERIOD_COUNT: u32 = 4;

impl<'a> Turn<'a> {
    /// Forwards `packet` to the cached holder of its flow, or holds it for a lookup.
    pub(super) fn forward_with_affinity(
        &mut self,
        service: &DatagramServicePolicy,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
    ) -> Result<(), DropReason> {
        let tuple = packet.flow.tuple;
        let cache = self.state.datagrams.holders.as_ref();
        let packet_id = service.read_packet_id(packet.ip.bytes);
        let server_id = packet_id.and_then(|id| id.server_id);
        let holder = (server_id.or_else(|| cache?.find_holder(&tuple)))
            .and_then(|id| self.snapshot.directory.get_leased(self.now, id))
            .filter(|holder| offers_service(holder, service.common.service_id));
        if let Some(holder) = holder {
            self.send_to_holder(holder, service, &tuple, packet.ip.bytes, origin, None);
            return Ok(());
        } else if server_id.is_some() {
            return self.relay_to_holder(packet, origin, server_id);
        }
        let packet = HeldPacket {
            bytes: packet.ip.bytes.into(),
            origin,
            arrived_at: self.now,
        };
        if !self.state.datagrams.lookups.insert(tuple, Some(packet))? {
            return Ok(());
        }
        if let Some(lookup) = self.get_flow_lookup(&tuple) {
            lookup.connection_id = packet_id.map(|id| id.connection_id);
        }
        self.count_event(Event::CacheMiss);
        let target = self.find_target(service, &tuple, origin, None).ok();
        let target_id = target.map_or(EndpointId::OUTSIDE, |(id, _)| id);
        if self.try_admit_request(target_id, Class::Lookup) {
            self.start_flow_lookup(&tuple, target);
            return Ok(());
        }
        let entry = Entry {
            arrived_at: self.now,
            digest: Default::default(),
            request: Request::FlowLookup(tuple),
        };
        (self.state.scheduler).enqueue(target_id, Class::Lookup, entry);
        self.count_event(Event::QueryQueued);
        Ok(())
    }

    /// Starts a lookup that leaves the scheduler. While TCP's wait, most are dropped so that those advance.
    pub(super) fn resume_flow_lookup(&mut self, tuple: &Tuple) {
        let state = &*self.state;
        let is_shed = (state.scheduler.has_backlog() || state.plain.lookups.has_queued_segments())
            && !state
                .datagrams
                .lookup_budget
                .try_acquire(self.now, BACKLOG_LOOKUP_RATE);
        let packet = self
            .get_flow_lookup(tuple)
            .and_then(|lookup| lookup.packets.last());
        let packet = packet.map(|packet| (packet.arrived_at, packet.origin));
        match (self.find_affine_service(tuple), packet) {
            _ if is_shed => {
                self.drop_flow_lookup(tuple, DropReason::DatagramShed);
            }
            (Some(service), Some((time, origin))) if self.now - time < MAX_PACKET_AGE => {
                let target = self.find_target(service, tuple, origin, None).ok();
                self.start_flow_lookup(tuple, target);
            }
            _ => self.drop_flow_lookup(tuple, DropReason::RecoveryFailed),
        }
    }

    /// Handles a packet that its likely holder has no record for.
    pub(super) fn handle_datagram_return(
        &mut self,
        input: &mut Input<'a>,
        token: LinkToken,
        (return_count, info): (u8, PacketInfo),
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let backend = self.find_token_sender(input, token)?;
        let packet = DatagramPacket::parse(bytes)?;
        let tuple = &packet.flow.tuple;
        (self.find_affine_service(tuple))
            .filter(|own| offers_service(backend, own.common.service_id))
            .filter(|_| packet.flow.protocol == Protocol::Udp)
            .ok_or(DropReason::ForbiddenSource)?;
        self.count_event(Event::PacketReturned);
        if let Some(cache) = &mut self.state.datagrams.holders
            && cache.find_holder(tuple) == Some(backend.get_id())
        {
            cache.insert(tuple, EndpointId::OUTSIDE);
        }
        if return_count >= MAX_RETURN_COUNT {
            return Err(DropReason::RecoveryFailed);
        }
        let origin = PacketOrigin {
            inside_ip: info.is_internal.then_some(tuple.source.ip),
            info,
            is_relayed: false,
            return_count: return_count + 1,
        };
        self.route_inward(&packet, origin)
    }

    /// Starts the lookup that confirms the provisional record of `backend`, if that could succeed and the worker
    /// is idle enough. The backend asks again otherwise.
    pub(super) fn handle_recheck(
        &mut self,
        backend: &'a Endpoint,
        tuple: Tuple,
        offer: FlowOffer,
    ) -> Result<(), DropReason> {
        let service_id = (self
            .find_affine_service(&tuple)
            .map(|own| own.common.service_id))
        .filter(|&id| id == offer.threshold.service_id && offers_service(backend, id))
        .ok_or(DropReason::ForbiddenSource)?;
        if self.has_evidence(service_id)
            && self.try_admit_request(backend.get_id(), Class::Lookup)
            && self.state.datagrams.lookups.insert(tuple, None)?
        {
            self.start_flow_lookup(&tuple, Some((backend.get_id(), offer)));
        }
        Ok(())
    }

    pub(super) fn handle_flow_answer(
        &mut self,
        sender_id: EndpointId,
        (query_id, tuple): (u64, Tuple),
        state: RecordState,
        reservation: u64,
    ) {
        (self.state.datagrams.lookups).record_answer(self.now, sender_id, query_id);
        // The other candidates of a finished lookup still answer.
        let Some(lookup) = self.state.datagrams.lookups.get_mut(&tuple) else {
            return;
        };
        let (is_first, slot) = (lookup.is_first_answer(sender_id, query_id), lookup.slot);
        // A target that a guess has passed over could otherwise never regain its score.
        let is_late_hit =
            state == RecordState::Confirmed && lookup.get_target_id() == Some(sender_id);
        let step = lookup.handle_answer(sender_id, query_id, state, reservation);
        if is_first || is_late_hit {
            (self.state.datagrams.lookups)
                .record_hit_score(sender_id, state == RecordState::Confirmed);
        }
        if let Some((holder_id, sent_at)) = slot.filter(|_| is_first) {
            (self.state.scheduler).record_answer(self.now, holder_id, sent_at);
        }
        self.take_flow_step(&tuple, step);
    }

    /// Handles up to `max_count` timers of lookups.
    pub(super) fn handle_flow_lookup_ticks(&mut self, max_count: usize) {
        for _ in 0..max_count {
            match self.state.datagrams.lookups.poll_tick(self.now) {
                None => break,
                Some((_, None)) => {}
                Some((tuple, Some(step))) => self.take_flow_step(&tuple, step),
            }
        }
    }

    pub(super) fn find_affine_service(&self, tuple: &Tuple) -> Option<&'a DatagramServicePolicy> {
        let flow = FlowKey {
            protocol: Protocol::Udp,
            tuple: *tuple,
        };
        (self.snapshot.policy.datagrams.find_service(&flow)).filter(|own| own.has_affinity())
    }

    pub(super) fn get_flow_lookup(&mut self, tuple: &Tuple) -> Option<&mut FlowLookup> {
        self.state.datagrams.lookups.get_mut(tuple)
    }

    /// The backend after `rejecter_id` that would get `tuple` as a new flow.
    fn find_target(
        &self,
        service: &DatagramServicePolicy,
        tuple: &Tuple,
        origin: PacketOrigin,
        rejecter_id: Option<EndpointId>,
    ) -> Result<(EndpointId, FlowOffer), Failure> {
        let client = Client::from_origin(tuple, origin);
        let (backend, port, kind) = self.place_datagram(service, tuple, client, rejecter_id)?;
        let offer = FlowOffer {
            port,
            idle_seconds: service.idle_seconds,
            threshold: Threshold {
                service_id: service.common.service_id,
                kind,
                max_draw: compute_draw(
                    self.compute_flow_hashes(tuple)[kind as usize],
                    backend.get_id(),
                ),
            },
            quota: service.common.limiter.find_quota(client),
        };
        Ok((backend.get_id(), offer))
    }

    /// The lookup keeps its slot through its first round, so the scheduler paces those queries too.
    pub(super) fn start_flow_lookup(
        &mut self,
        tuple: &Tuple,
        target: Option<(EndpointId, FlowOffer)>,
    ) {
        let (now, state) = (self.now, &mut *self.state);
        state.datagrams.lookups.start_lookup(now, tuple);
        if let (Some(lookup), Some((target_id, _))) =
            (state.datagrams.lookups.get_mut(tuple), target)
        {
            lookup.slot = Some((target_id, now));
            state.scheduler.acquire_slot(now, target_id);
        }
        match (
            target.and_then(|(id, _)| self.guess_holder(tuple, id)),
            self.get_flow_lookup(tuple),
        ) {
            (Some(guessed_id), Some(lookup)) => {
                (lookup.target, lookup.guessed_id) = (target, Some(guessed_id));
                let lookup_id = lookup.id;
                self.send_flow_query(guessed_id, lookup_id, tuple, None);
            }
            _ => self.ask_target(tuple, target),
        }
    }

    fn is_busy_with_lookups(&self) -> bool {
        self.state.admission.has_unread_input()
            || self.state.datagrams.lookups.len() >= BUSY_LOOKUP_COUNT
    }

    /// The candidate that a busy worker asks first if `target_id` has denied most recent tuples, as a backend does
    /// that is younger than the flows of a storm.
    fn guess_holder(&self, tuple: &Tuple, target_id: EndpointId) -> Option<EndpointId> {
        let lookups = &self.state.datagrams.lookups;
        if !self.is_busy_with_lookups() || !lookups.is_unlikely_holder(target_id) {
            return None;
        }
        let candidates =
            self.iter_tuple_candidates(self.find_affine_service(tuple)?.common.service_id, tuple);
        let (_, id) = candidates
            .filter(|&(_, id)| lookups.is_likely_holder(id))
            .min()?;
        Some(id)
    }

    /// The backends whose thresholds in the index cover `tuple`, with their scores. The lowest is the likeliest holder.
    fn iter_tuple_candidates(
        &self,
        service_id: ServiceId,
        tuple: &Tuple,
    ) -> impl Iterator<Item = (u64, EndpointId)> + use<'a> {
        let key = BalancerKey {
            service_id,
            is_ipv4: tuple.source.ip.is_ipv4(),
        };
        let balancer = self.snapshot.balancers.get(&key).map(Arc::as_ref);
        (self.snapshot.plain.holders).iter_candidates(
            service_id,
            self.compute_flow_hashes(tuple),
            balancer,
            Precision::Approximate,
        )
    }

    fn ask_target(&mut self, tuple: &Tuple, target: Option<(EndpointId, FlowOffer)>) {
        let Some(lookup) = self.get_flow_lookup(tuple) else {
            return;
        };
        lookup.set_target(target);
        let lookup_id = lookup.id;
        match target {
            Some((id, offer)) => self.send_flow_query(id, lookup_id, tuple, Some(offer)),
            None => self.start_flow_round(tuple),
        }
    }

    fn send_flow_query(
        &mut self,
        endpoint_id: EndpointId,
        lookup_id: u64,
        tuple: &Tuple,
        offer: Option<FlowOffer>,
    ) {
        let Some(service) = self.find_affine_service(tuple) else {
            return self.drop_flow_lookup(tuple, DropReason::UnknownDestination);
        };
        let service_id = service.common.service_id;
        let query = match (self.get_flow_lookup(tuple)).and_then(|own| own.connection_id) {
            Some(id) => Frame::ConnectionQuery {
                lookup_id,
                tuple: *tuple,
                service_id,
                id,
            },
            None => Frame::DatagramQuery {
                lookup_id,
                tuple: *tuple,
                service_id,
                offer,
            },
        };
        self.state.datagrams.lookups.record_query(tuple);
        match offer {
            Some(_) => self.send_flow_placement(endpoint_id, tuple, query),
            None => self.send_to_backend(endpoint_id, &query),
        }
        self.count_event(Event::QuerySent);
    }

    pub(super) fn send_to_backend(&mut self, endpoint_id: EndpointId, frame: &Frame<'_>) {
        if let Some(backend) = self.snapshot.directory.get_leased(self.now, endpoint_id) {
            self.send_frame(&self.get_inside_route(backend), frame);
        }
    }

    /// The same for a `frame` that may open the flow of `tuple`.
    fn send_flow_placement(&mut self, endpoint_id: EndpointId, tuple: &Tuple, frame: Frame<'_>) {
        let snapshot = self.snapshot;
        let balancer = self.find_affine_service(tuple).and_then(|service| {
            snapshot.balancers.get(&BalancerKey {
                service_id: service.common.service_id,
                is_ipv4: tuple.source.ip.is_ipv4(),
            })
        });
        if let Some(backend) = snapshot.directory.get_leased(self.now, endpoint_id) {
            let route = self.get_inside_route(backend);
            self.send_placement(&route, balancer.map(Arc::as_ref), None, frame);
        }
    }

    /// Lists and asks the candidates, except the target.
    fn start_flow_round(&mut self, tuple: &Tuple) {
        let Some(service) = self.find_affine_service(tuple) else {
            return self.drop_flow_lookup(tuple, DropReason::UnknownDestination);
        };
        let service_id = service.common.service_id;
        let (now, snapshot, hashes) = (self.now, self.snapshot, self.compute_flow_hashes(tuple));
        let holders = &snapshot.datagram_holders;
        let mut candidates = Vec::from_iter(self.iter_tuple_candidates(service_id, tuple));
        let lookups = &self.state.datagrams.lookups;
        candidates.sort_by_cached_key(|&(score, id)| (!lookups.is_likely_holder(id), score, id));
        let raised_ids = (holders.raised_thresholds.iter())
            .filter(|(id, own)| {
                own.service_id == service_id
                    && compute_draw(hashes[own.kind as usize], *id) <= own.max_draw
            })
            .map(|&(id, _)| id);
        let mut ids = IndexSet::<_, FixedState>::from_iter(
            candidates.into_iter().map(|(_, id)| id).chain(raised_ids),
        );
        let likely_count = ids.len();
        let is_search =
            (self.get_flow_lookup(tuple)).is_some_and(|own| own.connection_id.is_some());
        if is_search {
            ids.extend(snapshot.plain.holders.iter_service_holders(service_id));
            let raised = holders.raised_thresholds.iter();
            ids.extend(
                raised
                    .filter(|own| own.1.service_id == service_id)
                    .map(|own| own.0),
            );
        }
        let unlikely_count = ids.len() - likely_count;
        let mut candidate_ids = Vec::from_iter(ids.into_iter().rev());
        let idle_timeout = Duration::from_secs(service.idle_seconds.into());
        let mut is_complete = self.has_evidence(service_id)
            && !(is_search && holders.may_lack_claims(now, service_id, idle_timeout));
        let mut is_blocked = !self.is_warm() || holders.lacks_threshold(now, service_id);
        candidate_ids.retain(|&id| {
            let backend = snapshot.directory.get(id).filter(|own| !own.is_departed);
            let Some(silent) = backend.filter(|own| !own.is_leased(now)) else {
                return backend.is_some();
            };
            let lease_end = silent.lease_end.load();
            is_complete &= now >= lease_end + self.get_absence_timeout(service_id);
            is_blocked |= !holders.can_skip_backend(now, service_id, id, lease_end);
            false
        });
        let is_busy = is_search || self.is_busy_with_lookups();
        let round_id = self.state.datagrams.lookups.allocate_id();
        let Some(lookup) = self.get_flow_lookup(tuple) else {
            return;
        };
        candidate_ids.retain(|&id| Some(id) != lookup.get_target_id());
        (lookup.is_complete, lookup.is_blocked) = (is_complete, is_blocked);
        // A recheck has paid from its own budget.
        lookup.unlikely_count = unlikely_count * usize::from(lookup.claimant_id.is_none());
        let step = lookup.start_round(round_id, candidate_ids, is_busy);
        self.take_flow_step(tuple, step);
    }

    /// The silence after which a backend no longer prevents the confirmation of records.
    fn get_absence_timeout(&self, service_id: ServiceId) -> Duration {
        let default = self.state.config.holder_timeout.unwrap_or_default();
        (self.snapshot.policy.settings)
            .get_holder_timeout(Some(service_id), default)
            .max(MIN_ABSENCE_TIMEOUT)
    }

    /// Whether the gateway has listened for a lease, or agrees with a peer that has.
    fn is_warm(&self) -> bool {
        let (snapshot, holders) = (self.snapshot, &self.snapshot.datagram_holders);
        snapshot.has_current_config(self.now)
            && holders.is_current(self.now)
            && (holders.has_listened(self.now)
                || snapshot.plain.holders.history_length >= holders.get_lease_duration())
    }

    /// Whether every backend of `service_id` that may run is in lease here, as it must be for a TCP reset.
    fn has_evidence(&self, service_id: ServiceId) -> bool {
        let (index, holders) = (
            &self.snapshot.plain.holders,
            &self.snapshot.datagram_holders,
        );
        let agreed_at = self.now - holders.period * AGREEMENT_PERIOD_COUNT;
        self.is_warm()
            && index.history_length >= self.get_absence_timeout(service_id)
            && index.is_complete(Some(service_id), agreed_at)
            && (holders.gaps.get(&service_id))
                .is_some_and(|gaps| gaps.silent_since.is_none() && gaps.better_peers.is_empty())
    }

    /// The peers that reach the backends for `tuple` which they report and this gateway lacks.
    fn find_best_peers(&self, service_id: ServiceId, tuple: &Tuple) -> &'a [SocketAddr] {
        let key = BalancerKey {
            service_id,
            is_ipv4: tuple.source.ip.is_ipv4(),
        };
        (self.snapshot.missing_backends.get(&key)).map_or(&[], |pool| &pool.best_peers)
    }

    /// A peer that may reach a backend for `tuple` which this gateway cannot.
    fn find_better_peer(&self, tuple: &Tuple) -> Option<SocketAddr> {
        let service_id = self.find_affine_service(tuple)?.common.service_id;
        let addresses = match self.find_best_peers(service_id, tuple) {
            [] => &(self.snapshot.datagram_holders.gaps.get(&service_id)?).better_peers,
            addresses => addresses,
        };
        let hash = (self.snapshot.policy.placement_hasher).hash(&(*tuple, self.now.as_micros()));
        Some(addresses[(hash as usize).checked_rem(addresses.len())?])
    }

    /// Whether a backend that the lookup of `tuple` could not ask may hold that flow.
    ///
    /// Leases end at different times, so after each death all gateways briefly take each other for better peers. The
    /// lookup knows those backends itself. A relayed packet, which has no further hop, waits only for the others.
    fn is_lookup_blocked(&mut self, tuple: &Tuple) -> bool {
        let Some(service_id) = (self.find_affine_service(tuple)).map(|own| own.common.service_id)
        else {
            return true;
        };
        let has_reported_backend = !self.find_best_peers(service_id, tuple).is_empty();
        let gaps = (self.snapshot.datagram_holders.gaps.get(&service_id))
            .filter(|own| !own.better_peers.is_empty());
        self.get_flow_lookup(tuple).is_none_or(|lookup| {
            lookup.is_blocked
                || gaps.is_some_and(|gaps| {
                    has_reported_backend
                        || gaps.has_lasting_disagreement
                        || lookup.packets.iter().any(|own| !own.origin.is_relayed)
                })
        })
    }

    fn take_flow_step(&mut self, tuple: &Tuple, step: Step) {
        let Some(lookup) = self.state.datagrams.lookups.get_mut(tuple) else {
            return;
        };
        let (tuple, reservation) = (*tuple, lookup.reservation);
        let provisional_target_id = (lookup.get_target_id())
            .filter(|_| lookup.target_state == Some(RecordState::Provisional) && reservation != 0);
        match step {
            Step::Wait => {}
            Step::AskTarget => {
                let target = lookup.target;
                self.ask_target(&tuple, target);
            }
            Step::StartRound => self.start_flow_round(&tuple),
            Step::Widen(count) => {
                let round_id = lookup.round_id.unwrap_or_default();
                let unlikely_count = lookup.take_unlikely_count(count);
                let candidate_ids = lookup.take_candidates(count);
                if let Some(query_count) = unlikely_count {
                    let rate = SEARCH_QUERY_RATE.div_ceil(query_count) as u32;
                    if !(self.state.datagrams.search_budget).try_acquire(self.now, rate) {
                        return self.drop_flow_lookup(&tuple, DropReason::DatagramShed);
                    }
                    self.count_event(Event::ConnectionIdSearched);
                }
                for candidate_id in candidate_ids {
                    self.send_flow_query(candidate_id, round_id, &tuple, None);
                }
            }
            Step::ReplaceTarget => self.replace_target(&tuple),
            Step::Retry => self.repeat_flow_queries(&tuple),
            Step::UseConfirmed(holder_id) if lookup.claimant_id.is_some() => {
                self.end_recheck(&tuple, holder_id)
            }
            Step::UseConfirmed(holder_id) => {
                if let Some(target_id) = provisional_target_id.filter(|&id| id != holder_id) {
                    self.send_to_backend(target_id, &Frame::DatagramYield { tuple, reservation });
                }
                self.deliver_packets(&tuple, holder_id, Event::SessionRecovered);
            }
            Step::UseProvisional(holder_id) if lookup.connection_id.is_some() => {
                self.end_failed_search(&tuple, Some(holder_id));
            }
            Step::Place if lookup.connection_id.is_some() => self.end_failed_search(&tuple, None),
            Step::UseProvisional(holder_id) => {
                if lookup.is_complete && provisional_target_id == Some(holder_id) {
                    self.send_open(holder_id, tuple, reservation, true);
                }
                self.deliver_packets(&tuple, holder_id, Event::SessionRecovered);
            }
            Step::Place => self.open_datagram_flow(&tuple),
            Step::Drop => self.drop_flow_lookup(&tuple, DropReason::RecoveryFailed),
        }
    }

    fn repeat_flow_queries(&mut self, tuple: &Tuple) {
        let Some(lookup) = self.get_flow_lookup(tuple) else {
            return;
        };
        let (round_id, sent_after_id) = (lookup.round_id, lookup.sent_after_id);
        if let Some(id) = lookup.guessed_id.filter(|_| !lookup.has_asked_target) {
            let verdict = (self.state.datagrams.lookups).judge_timeout(self.now, id, sent_after_id);
            if verdict.should_repeat || verdict.is_silent {
                self.take_flow_step(tuple, Step::AskTarget);
            }
            return;
        }
        // A target that waits for a dead gateway's lease to end sends no second answer.
        let is_waiting = lookup.target_state.is_some();
        let target = (lookup.target)
            .filter(|_| lookup.reservation == 0 && (!is_waiting || lookup.pending_ids.is_empty()));
        let pending = (lookup.pending_ids.iter()).filter_map(|&id| Some((id, round_id?, None)));
        let queries =
            Vec::from_iter(pending.chain(target.map(|(id, offer)| (id, lookup.id, Some(offer)))));
        let mut has_silent_endpoint = false;
        for (id, query_id, offer) in queries {
            let verdict = (self.state.datagrams.lookups).judge_timeout(self.now, id, sent_after_id);
            has_silent_endpoint |= verdict.is_silent;
            if verdict.should_repeat || is_waiting && offer.is_some() {
                self.count_event(Event::QueryRetried);
                self.send_flow_query(id, query_id, tuple, offer);
            }
        }
        if has_silent_endpoint {
            self.release_flow_slot(tuple);
            self.take_flow_step(tuple, round_id.map_or(Step::StartRound, |_| Step::Widen(2)));
        }
    }

    fn replace_target(&mut self, tuple: &Tuple) {
        let service = self.find_affine_service(tuple);
        let Some(lookup) = self.get_flow_lookup(tuple) else {
            return;
        };
        lookup.rejection_count += 1;
        let origin = (lookup.packets.first().map(|packet| packet.origin))
            .filter(|_| lookup.rejection_count < MAX_REJECTION_COUNT);
        let rejecter_id = lookup.get_target_id();
        let target = (service.zip(origin))
            .and_then(|(own, origin)| self.find_target(own, tuple, origin, rejecter_id).ok());
        self.ask_target(tuple, target);
    }

    fn send_open(&mut self, id: EndpointId, tuple: Tuple, reservation: u64, is_complete: bool) {
        let frame = Frame::DatagramOpen {
            tuple,
            reservation,
            is_complete,
        };
        self.send_flow_placement(id, &tuple, frame);
    }

    /// Opens, relays or refuses a flow that no candidate holds. An ICMP error opens none.
    fn open_datagram_flow(&mut self, tuple: &Tuple) {
        self.release_flow_slot(tuple);
        let service = self.find_affine_service(tuple);
        let (better_peer, is_blocked) =
            (self.find_better_peer(tuple), self.is_lookup_blocked(tuple));
        let (Some(service), Some(lookup)) = (service, self.get_flow_lookup(tuple)) else {
            return self.drop_flow_lookup(tuple, DropReason::UnknownDestination);
        };
        let is_datagram = |own: &HeldPacket| {
            DatagramPacket::parse(&own.bytes).is_ok_and(|packet| packet.kind == PacketKind::Udp)
        };
        let (Some(last), true) = (
            lookup.packets.last(),
            lookup.packets.iter().any(is_datagram),
        ) else {
            return self.drop_flow_lookup(tuple, DropReason::UnknownDestination);
        };
        let (origin, reservation, is_complete) =
            (last.origin, lookup.reservation, lookup.is_complete);
        let client = Client::from_origin(tuple, origin);
        let failure = match (lookup.get_target_id(), lookup.target_state) {
            _ if is_blocked => Failure::Unreachable,
            (None, _) if lookup.rejection_count > 0 => Failure::Refused(RefuseReason::Overloaded),
            (None, _) => (self.find_target(service, tuple, origin, None).err())
                .unwrap_or(Failure::Unreachable),
            (_, Some(RecordState::OverQuota)) => Failure::Refused(RefuseReason::LimitReached),
            _ if reservation == 0 => return,
            _ if !service.common.limiter.try_admit(self.now, client) => {
                Failure::Refused(RefuseReason::LimitReached)
            }
            (Some(target_id), _) => {
                self.send_open(target_id, *tuple, reservation, is_complete);
                return self.deliver_packets(tuple, target_id, Event::DatagramFlowPlaced);
            }
        };
        self.fail_flow_lookup(tuple, failure, better_peer);
    }

    /// Ends a search for a connection id that no backend has claimed. The id then belongs to the idle flow of `tuple`
    /// at `holder_id`, unless a backend that this gateway could not ask may have it.
    fn end_failed_search(&mut self, tuple: &Tuple, holder_id: Option<EndpointId>) {
        let (better_peer, is_blocked) =
            (self.find_better_peer(tuple), self.is_lookup_blocked(tuple));
        match holder_id {
            _ if is_blocked => self.fail_flow_lookup(tuple, Failure::Unreachable, better_peer),
            Some(holder_id) => {
                let lookup = self.get_flow_lookup(tuple).filter(|own| own.is_complete);
                let denied_id = lookup.and_then(|own| own.connection_id);
                self.deliver_packets(tuple, holder_id, Event::SessionRecovered);
                if let Some((service, id)) = self.find_affine_service(tuple).zip(denied_id) {
                    self.send_verdict(holder_id, (service.common.service_id, id), true);
                }
            }
            None => self.drop_flow_lookup(tuple, DropReason::UnknownConnectionId),
        }
    }

    fn fail_flow_lookup(
        &mut self,
        tuple: &Tuple,
        failure: Failure,
        better_peer: Option<SocketAddr>,
    ) {
        for held in self.remove_flow_lookup(tuple) {
            let result = (DatagramPacket::parse(&held.bytes).map_err(DropReason::from))
                .and_then(|packet| self.fail_datagram(&packet, held.origin, failure, better_peer));
            if let Err(reason) = result {
                self.drop_packet(reason, &held.bytes, None);
            }
        }
    }

    /// Ends the lookup of `tuple`, caches `holder_id` and sends it the packets.
    fn deliver_packets(&mut self, tuple: &Tuple, holder_id: EndpointId, event: Event) {
        let Some(holder) = self.snapshot.directory.get_leased(self.now, holder_id) else {
            return self.drop_flow_lookup(tuple, DropReason::ReceiverUnreachable);
        };
        let Some(service) = self.find_affine_service(tuple) else {
            return self.drop_flow_lookup(tuple, DropReason::UnknownDestination);
        };
        let (config, state) = (&self.state.config, &mut self.state.datagrams);
        if state.holders.is_none() {
            let capacity = config.get_worker_share(config.cache_capacity);
            state.holders = UdpHolderCache::try_new(capacity, state.holder_seed);
        }
        if let Some(cache) = &mut state.holders {
            cache.insert(tuple, holder_id);
        }
        let searched_id = self
            .get_flow_lookup(tuple)
            .and_then(|own| own.connection_id);
        let packets = self.remove_flow_lookup(tuple);
        if let Some(first) = packets.first() {
            self.count_event(event);
            let decision = match event {
                Event::SessionRecovered => {
                    crate::Decision::new("recovered", "claim").with_endpoint(holder_id)
                }
                _ => crate::Decision::from_placement(holder_id, 0),
            };
            self.trace_datagram(decision, *tuple);
            if event == Event::SessionRecovered {
                let latency = (self.now - first.arrived_at).as_micros() as u64;
                self.state.recovery_latency.saturating_record(latency);
            }
        }
        for packet in packets {
            match self.now - packet.arrived_at < MAX_PACKET_AGE {
                true => self.send_to_holder(
                    holder,
                    service,
                    tuple,
                    &packet.bytes,
                    packet.origin,
                    searched_id,
                ),
                false => self.drop_packet(DropReason::RecoveryFailed, &packet.bytes, None),
            }
        }
    }

    fn send_to_holder(
        &mut self,
        holder: &'a Endpoint,
        service: &DatagramServicePolicy,
        tuple: &Tuple,
        packet: &[u8],
        origin: PacketOrigin,
        searched_id: Option<ConnectionId>,
    ) {
        if origin.return_count == 0 {
            self.count_datagram(tuple, "forwarded");
        }
        let (token, service_id) = (holder.link_token, service.common.service_id);
        let PacketOrigin {
            return_count, info, ..
        } = origin;
        let frame = match service.read_packet_id(packet) {
            None => Frame::DatagramHeld {
                token,
                return_count,
                service_id,
                info,
                packet,
            },
            Some(packet_id) => {
                let id = Some(packet_id.connection_id);
                let offer = ConnectionOffer {
                    service_id,
                    idle_seconds: service.idle_seconds,
                    id,
                    is_unclaimed: packet_id.server_id.is_some() || id == searched_id,
                };
                Frame::DatagramIdentified {
                    token,
                    return_count,
                    offer,
                    info,
                    packet,
                }
            }
        };
        self.record_udp_grant(holder, tuple);
        self.forward_to_endpoint(holder, &frame);
    }

    fn release_flow_slot(&mut self, tuple: &Tuple) {
        if let Some((id, _)) = (self.get_flow_lookup(tuple)).and_then(|lookup| lookup.slot.take()) {
            self.state.scheduler.release_slot(self.now, id);
        }
    }

    pub(super) fn remove_flow_lookup(&mut self, tuple: &Tuple) -> Vec<HeldPacket> {
        self.release_flow_slot(tuple);
        (self.state.datagrams.lookups.remove(tuple)).map_or(Vec::new(), |lookup| lookup.packets)
    }

    fn drop_flow_lookup(&mut self, tuple: &Tuple, reason: DropReason) {
        for held in self.remove_flow_lookup(tuple) {
            self.drop_packet(reason, &held.bytes, None);
        }
    }
}

pub(super) fn offers_service(endpoint: &Endpoint, service_id: ServiceId) -> bool {
    endpoint.credential.claims.allows_service(service_id)
}
