//! The search for the holder of one UDP tuple, which opens the flow if there is none.
//!
//! The **target** is asked first, and reserves the tuple. A **round** then asks the other candidates, and only
//! one that began after the reservation may open the flow. `journal/udp-tuple-affinity.md` has the reasons.
//!
//! A search for a connection id asks in the same order and then all other backends, and opens nothing. A backend
//! may have claimed another's id on a reused tuple, always later than its owner, so the oldest claim wins.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{ConnectionId, EndpointId, FlowOffer, Instant, PacketInfo, RecordState, Tuple};

use crate::DropReason;
use crate::token_bucket::TokenBucket;

/// The datagrams that wait for one lookup. Later ones are dropped.
const MAX_PACKET_COUNT: usize = 16;
/// The same for a search for a connection id, which can precede each burst of an established connection. A Linux
/// socket's default buffer holds about as many short datagrams.
const MAX_SEARCH_PACKET_COUNT: usize = 256;
/// A lookup may repeat its queries at ticks 1, 2, 4, 8 and 16.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_TICK_COUNT: u8 = 20;
/// A silent endpoint gets at most one repeated query in this time. Its answer shows which others were lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// An endpoint's hit score changes its sign after at most this many answers.
const MAX_HIT_SCORE: i8 = 8;
/// The memory of a lookup beside its own size: its key, its timer, its candidates and its entry in the scheduler.
const LOOKUP_OVERHEAD: usize = 256;

/// How a whole packet has reached this worker.
#[derive(Clone, Copy, Default)]
pub(crate) struct PacketOrigin {
    /// The inner address of the endpoint that has sent it, if one has.
    pub inside_ip: Option<std::net::IpAddr>,
    pub info: PacketInfo,
    pub is_relayed: bool,
    /// How often backends have returned it.
    pub return_count: u8,
}

pub(crate) struct HeldPacket {
    pub bytes: Box<[u8]>,
    pub origin: PacketOrigin,
    pub arrived_at: Instant,
}

/// What the worker does next for a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Wait,
    /// The guess has failed.
    AskTarget,
    /// List the candidates, and ask them.
    StartRound,
    /// Ask this many more of them.
    Widen(usize),
    /// Ask the next backend in the placement's order.
    ReplaceTarget,
    /// Repeat the lost queries, and bypass the silent endpoints.
    Retry,
    /// This endpoint has the confirmed record.
    UseConfirmed(EndpointId),
    /// This one has a provisional record, and no candidate has answered with a confirmed one.
    UseProvisional(EndpointId),
    /// No candidate has a record.
    Place,
    Drop,
}

#[derive(Default)]
pub(crate) struct FlowLookup {
    /// That of the queries to the target.
    pub id: u64,
    /// It has none if the holder of a provisional record has asked for it.
    pub packets: Vec<HeldPacket>,
    /// That of its first packet, which it then searches for instead of the tuple.
    pub connection_id: Option<ConnectionId>,
    /// The backend that has asked for this search, to verify its own claim.
    pub claimant_id: Option<EndpointId>,
    /// How many of the last candidates have no threshold for the tuple, until the search has paid for those.
    pub unlikely_count: usize,
    pub target: Option<(EndpointId, FlowOffer)>,
    /// A likelier holder than the target, which is asked before that.
    pub guessed_id: Option<EndpointId>,
    pub has_asked_target: bool,
    /// The target's latest answer.
    pub target_state: Option<RecordState>,
    /// The number of its reservation, or 0.
    pub reservation: u64,
    pub rejection_count: u8,
    /// That of the queries of the current round, once there is one.
    pub round_id: Option<u64>,
    pub pending_ids: Vec<EndpointId>,
    /// The candidates that the round has not asked yet, the most likely holder last.
    remaining_ids: Vec<EndpointId>,
    /// Whether no backend that the round does not ask can hold the tuple.
    pub is_complete: bool,
    /// Whether the round has omitted a backend that must be heard before the flow opens.
    pub is_blocked: bool,
    /// The endpoint in whose window of the scheduler it has a slot, and since when.
    pub slot: Option<(EndpointId, Instant)>,
    /// The latest id that had been allocated when its last query was sent.
    pub sent_after_id: u64,
    provisional_id: Option<EndpointId>,
    /// In a search, the backend whose flow of the tuple has the least idle time, and that time in microseconds.
    latest_holder: Option<(u64, EndpointId)>,
    /// In a search, the backend that has had the id for longest on other tuples, and that time in microseconds.
    oldest_claim: Option<(u64, EndpointId)>,
    tick_count: u8,
}

impl FlowLookup {
    pub fn get_target_id(&self) -> Option<EndpointId> {
        self.target.map(|(id, _)| id)
    }

    fn is_full(&self) -> bool {
        let max_count = match self.connection_id {
            Some(_) => MAX_SEARCH_PACKET_COUNT,
            None => MAX_PACKET_COUNT,
        };
        self.packets.len() >= max_count
    }

    pub fn set_target(&mut self, target: Option<(EndpointId, FlowOffer)>) {
        (self.target, self.target_state) = (target, None);
        (self.reservation, self.round_id, self.has_asked_target) = (0, None, true);
    }

    /// Whether an answer is to the lookup's first query, and the first.
    pub fn is_first_answer(&self, sender_id: EndpointId, query_id: u64) -> bool {
        let first_id = match self.guessed_id {
            Some(id) => (!self.has_asked_target).then_some(id),
            None => (self.get_target_id())
                .filter(|_| self.target_state.is_none() && self.rejection_count == 0),
        };
        (first_id, self.id) == (Some(sender_id), query_id)
    }

    /// `candidate_ids` has the most likely holder last. A busy worker saves queries, and any other round trips.
    pub fn start_round(
        &mut self,
        round_id: u64,
        candidate_ids: Vec<EndpointId>,
        is_busy: bool,
    ) -> Step {
        (self.round_id, self.remaining_ids) = (Some(round_id), candidate_ids);
        (self.provisional_id, self.pending_ids) = (None, Vec::new());
        self.evaluate_round(if is_busy { 1 } else { usize::MAX })
    }

    /// The number of unlikely candidates, if [`Self::take_candidates`] with `count` would return the first of them.
    pub fn take_unlikely_count(&mut self, count: usize) -> Option<usize> {
        (self.remaining_ids.len().saturating_sub(count) < self.unlikely_count)
            .then(|| std::mem::take(&mut self.unlikely_count))
    }

    /// Makes up to `count` more candidates pending, and returns them.
    pub fn take_candidates(&mut self, count: usize) -> Vec<EndpointId> {
        let ids = (self.remaining_ids).split_off(self.remaining_ids.len().saturating_sub(count));
        self.pending_ids.extend(&ids);
        ids
    }

    pub fn handle_answer(
        &mut self,
        sender_id: EndpointId,
        query_id: u64,
        mut state: RecordState,
        mut reservation: u64,
    ) -> Step {
        let is_target = query_id == self.id && self.get_target_id() == Some(sender_id);
        let is_pending = self.round_id == Some(query_id) && self.pending_ids.contains(&sender_id);
        let is_guess = query_id == self.id && self.guessed_id == Some(sender_id);
        if self.connection_id.is_some() {
            let holder = (std::mem::take(&mut reservation), sender_id);
            if state == RecordState::Provisional && (is_target || is_pending) {
                self.latest_holder = Some(self.latest_holder.unwrap_or(holder).min(holder));
            } else if state == RecordState::Confirmed && holder.0 != 0 {
                if is_target || is_pending || is_guess {
                    self.oldest_claim = self.oldest_claim.max(Some(holder));
                }
                state = RecordState::Absent;
            }
        }
        if state == RecordState::Confirmed && (is_target || is_pending || is_guess) {
            return Step::UseConfirmed(sender_id);
        } else if is_guess && !self.has_asked_target {
            return Step::AskTarget;
        } else if !is_target && !is_pending {
            return Step::Wait;
        } else if is_pending {
            self.pending_ids.retain(|&id| id != sender_id);
            if state == RecordState::Provisional {
                self.provisional_id.get_or_insert(sender_id);
            }
            return self.evaluate_round(2);
        }
        self.target_state = Some(state);
        if state == RecordState::Rejected {
            Step::ReplaceTarget
        } else if self.round_id.is_none() || ![0, self.reservation].contains(&reservation) {
            self.reservation = reservation;
            Step::StartRound
        } else {
            self.evaluate_round(0)
        }
    }

    fn find_provisional_holder(&self) -> Option<EndpointId> {
        if self.connection_id.is_some() {
            return self.latest_holder.map(|(_, id)| id);
        }
        (self.get_target_id())
            .filter(|_| self.target_state == Some(RecordState::Provisional))
            .or(self.provisional_id)
    }

    fn evaluate_round(&self, query_count: usize) -> Step {
        let awaits_target = self.target.is_some() && self.target_state.is_none();
        match self.find_provisional_holder() {
            _ if !self.remaining_ids.is_empty() => Step::Widen(query_count),
            _ if !self.pending_ids.is_empty() => Step::Wait,
            _ if self.connection_id.is_some() && awaits_target => Step::Wait,
            _ if let Some((_, holder_id)) = self.oldest_claim => Step::UseConfirmed(holder_id),
            Some(holder_id) => Step::UseProvisional(holder_id),
            None => Step::Place,
        }
    }

    /// A silent target or candidate delays only a new flow or a new connection id.
    pub fn handle_tick(&mut self) -> Step {
        self.tick_count += 1;
        if let Some((_, holder_id)) = self.oldest_claim
            && self.tick_count > 1
            && self.round_id.is_some()
            && self.remaining_ids.is_empty()
        {
            return Step::UseConfirmed(holder_id);
        }
        // A connection id may belong to any backend that has not answered.
        match (self.find_provisional_holder()).filter(|_| self.connection_id.is_none()) {
            Some(holder_id) if self.tick_count > 1 && !self.packets.is_empty() => {
                self.is_complete = false;
                Step::UseProvisional(holder_id)
            }
            _ if self.tick_count >= MAX_TICK_COUNT => Step::Drop,
            _ if self.tick_count.is_power_of_two() => Step::Retry,
            _ => Step::Wait,
        }
    }
}

/// What one endpoint has answered. It answers in the order of the queries.
#[derive(Default)]
struct AnswerProgress {
    latest_id: Option<u64>,
    answered_at: Instant,
    probed_at: Instant,
    /// Positive if it has held most of the recent tuples for which it was asked first.
    hit_score: i8,
}

/// What a timeout means for an unanswered query. Repeating one that is only late would lengthen its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TimeoutVerdict {
    pub should_repeat: bool,
    pub is_silent: bool,
}

/// One worker's lookups, including those that wait in the scheduler.
pub(crate) struct FlowLookups {
    lookups: HashMap<Tuple, Box<FlowLookup>>,
    /// One entry for each started lookup, with its id, and those of recently ended ones.
    ticks: VecDeque<(Instant, Tuple, u64)>,
    progress: HashMap<EndpointId, AnswerProgress>,
    next_id: u64,
    used_bytes: usize,
    max_bytes: usize,
    pub recheck_budget: TokenBucket,
}

impl FlowLookups {
    /// An answer to an earlier process matches no id that derives from `seed`.
    pub fn new(max_bytes: usize, seed: u64) -> Self {
        Self {
            lookups: HashMap::new(),
            ticks: VecDeque::new(),
            progress: HashMap::new(),
            next_id: seed,
            used_bytes: 0,
            max_bytes,
            recheck_budget: TokenBucket::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.lookups.len()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.next_id = self.next_id.wrapping_add(1);
        self.next_id
    }

    pub fn record_query(&mut self, tuple: &Tuple) {
        if let Some(lookup) = self.lookups.get_mut(tuple) {
            lookup.sent_after_id = self.next_id;
        }
    }

    pub fn record_answer(&mut self, now: Instant, endpoint_id: EndpointId, query_id: u64) {
        let progress = self.progress.entry(endpoint_id).or_default();
        (progress.latest_id, progress.answered_at) = (Some(query_id), now);
    }

    pub fn record_hit_score(&mut self, endpoint_id: EndpointId, is_holder: bool) {
        let score = &mut self.progress.entry(endpoint_id).or_default().hit_score;
        *score = (*score + if is_holder { 1 } else { -1 }).clamp(-MAX_HIT_SCORE, MAX_HIT_SCORE);
    }

    /// Whether `endpoint_id` has denied most of the recent tuples for which it was asked first.
    pub fn is_unlikely_holder(&self, endpoint_id: EndpointId) -> bool {
        self.get_hit_score(endpoint_id) < 0
    }

    /// Whether it has held clearly most of them.
    pub fn is_likely_holder(&self, endpoint_id: EndpointId) -> bool {
        self.get_hit_score(endpoint_id) > MAX_HIT_SCORE / 2
    }

    fn get_hit_score(&self, endpoint_id: EndpointId) -> i8 {
        (self.progress.get(&endpoint_id)).map_or(0, |own| own.hit_score)
    }

    /// Judges a query to `endpoint_id` that was sent before any with an id above `sent_after_id`.
    pub fn judge_timeout(
        &mut self,
        now: Instant,
        endpoint_id: EndpointId,
        sent_after_id: u64,
    ) -> TimeoutVerdict {
        let progress = self.progress.entry(endpoint_id).or_default();
        let is_lost =
            (progress.latest_id).is_some_and(|id| id.wrapping_sub(sent_after_id) as i64 > 0);
        let is_silent = now - progress.answered_at >= TICK_INTERVAL / 2;
        let is_probe = is_silent && now - progress.probed_at >= PROBE_INTERVAL;
        if is_probe {
            progress.probed_at = now;
        }
        TimeoutVerdict {
            should_repeat: is_lost || is_probe,
            is_silent,
        }
    }

    pub fn get_mut(&mut self, tuple: &Tuple) -> Option<&mut FlowLookup> {
        self.lookups.get_mut(tuple).map(Box::as_mut)
    }

    /// Adds `packet` to the lookup of `tuple`, and returns whether that lookup is new.
    pub fn insert(&mut self, tuple: Tuple, packet: Option<HeldPacket>) -> Result<bool, DropReason> {
        let is_full = self.lookups.get(&tuple).map(|own| own.is_full());
        let size = packet.as_ref().map_or(0, compute_packet_size)
            + is_full.map_or(size_of::<FlowLookup>() + LOOKUP_OVERHEAD, |_| 0);
        if is_full == Some(true) || self.used_bytes + size > self.max_bytes {
            return Err(DropReason::HoldFull);
        }
        self.used_bytes += size;
        let packets = &mut self.lookups.entry(tuple).or_default().packets;
        packets.reserve_exact(1);
        packets.extend(packet);
        Ok(is_full.is_none())
    }

    /// Adds a search for `id` that begins with `claim`, an age in microseconds and its backend.
    pub fn insert_recheck(
        &mut self,
        tuple: Tuple,
        id: ConnectionId,
        claim: (u64, EndpointId),
    ) -> Result<(), DropReason> {
        self.insert(tuple, None)?;
        if let Some(lookup) = self.get_mut(&tuple) {
            (lookup.connection_id, lookup.claimant_id) = (Some(id), Some(claim.1));
            lookup.oldest_claim = Some(claim);
        }
        Ok(())
    }

    /// Gives the lookup of `tuple` its id and its timer.
    pub fn start_lookup(&mut self, now: Instant, tuple: &Tuple) {
        let id = self.allocate_id();
        if let Some(lookup) = self.lookups.get_mut(tuple) {
            lookup.id = id;
            self.ticks.push_back((now + TICK_INTERVAL, *tuple, id));
        }
    }

    pub fn remove(&mut self, tuple: &Tuple) -> Option<Box<FlowLookup>> {
        let lookup = self.lookups.remove(tuple)?;
        self.used_bytes -= size_of::<FlowLookup>()
            + LOOKUP_OVERHEAD
            + (lookup.packets.iter().map(compute_packet_size)).sum::<usize>();
        Some(lookup)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.ticks.front().map(|&(time, ..)| time)
    }

    /// The tuple of the next tick that is due, and its step.
    pub fn poll_tick(&mut self, now: Instant) -> Option<(Tuple, Option<Step>)> {
        let (_, tuple, id) = self.ticks.pop_front_if(|(time, ..)| *time <= now)?;
        let lookup = self.get_mut(&tuple).filter(|lookup| lookup.id == id);
        let step = lookup.map(FlowLookup::handle_tick);
        if step.is_some() {
            self.ticks.push_back((now + TICK_INTERVAL, tuple, id));
        } else if self.ticks.is_empty() && self.lookups.is_empty() {
            // Frees the memory of a storm.
            (self.lookups, self.ticks, self.progress) = Default::default();
        }
        Some((tuple, step))
    }
}

fn compute_packet_size(packet: &HeldPacket) -> usize {
    size_of::<HeldPacket>() + packet.bytes.len()
}

#[cfg(test)]
mod tests {
    use pumice_wire::{FlowHashKind, ServiceId, Threshold};

    use super::*;

    const TARGET: EndpointId = EndpointId(1);
    const OTHER: EndpointId = EndpointId(2);

    fn create_lookup() -> FlowLookup {
        let offer = FlowOffer {
            port: 1,
            idle_seconds: 1,
            threshold: Threshold {
                service_id: ServiceId(1),
                kind: FlowHashKind::Tuple,
                max_draw: 1,
            },
            quota: None,
        };
        FlowLookup {
            id: 1,
            target: Some((TARGET, offer)),
            ..FlowLookup::default()
        }
    }

    #[test]
    fn denial_from_before_the_reservation_opens_nothing() {
        let (mut lookup, absent) = (create_lookup(), RecordState::Absent);
        assert_eq!(lookup.handle_answer(TARGET, 1, absent, 0), Step::StartRound);
        assert_eq!(
            lookup.start_round(2, vec![OTHER], false),
            Step::Widen(usize::MAX)
        );
        assert_eq!(lookup.take_candidates(2), [OTHER]);
        assert_eq!(lookup.handle_answer(TARGET, 1, absent, 7), Step::StartRound);
        assert_eq!(
            lookup.start_round(3, vec![OTHER], false),
            Step::Widen(usize::MAX)
        );
        assert_eq!(lookup.take_candidates(2), [OTHER]);
        assert_eq!(lookup.handle_answer(TARGET, 1, absent, 7), Step::Wait);
        assert_eq!(lookup.handle_answer(OTHER, 2, absent, 0), Step::Wait);
        assert_eq!(lookup.handle_answer(OTHER, 3, absent, 0), Step::Place);
    }

    #[test]
    fn only_lost_queries_and_probes_are_repeated() {
        let mut lookups = FlowLookups::new(0, 0);
        let create_instant = |millis: u64| Instant::from_micros(millis * 1000);
        lookups.record_answer(create_instant(1000), OTHER, 5);
        let verdicts = [(1001, 5), (1001, 4), (1100, 5), (1101, 6)].map(|(millis, id)| {
            let verdict = lookups.judge_timeout(create_instant(millis), OTHER, id);
            (verdict.should_repeat, verdict.is_silent)
        });
        assert_eq!(
            verdicts,
            [(false, false), (true, false), (true, true), (false, true)]
        );
    }

    #[test]
    fn provisional_record_ends_no_lookup_by_itself() {
        for (state, expected_step) in [
            (RecordState::Confirmed, Step::UseConfirmed(OTHER)),
            (RecordState::Provisional, Step::UseProvisional(TARGET)),
            (RecordState::Absent, Step::UseProvisional(TARGET)),
        ] {
            let mut lookup = create_lookup();
            let step = lookup.handle_answer(TARGET, 1, RecordState::Provisional, 7);
            assert_eq!(step, Step::StartRound);
            assert_eq!(
                lookup.start_round(2, vec![OTHER], false),
                Step::Widen(usize::MAX)
            );
            assert_eq!(lookup.take_candidates(2), [OTHER]);
            assert_eq!(lookup.handle_answer(OTHER, 2, state, 0), expected_step);
        }
    }
}
