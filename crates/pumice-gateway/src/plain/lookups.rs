//! The search for the holder of one segment.
//!
//! ```text
//! Searching --all deny--> AwaitingEvidence --index is newer--> Confirming --all deny--> RST
//! ```
//!
//! Conclusive evidence needs only the first round. A claim ends any stage. So does a timeout, or a
//! candidate that is silent or uncertain, and then the segment is dropped. Each segment has its own
//! lookup, so a stray one cannot block its tuple.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use pumice_wire::{
    EndpointId, Instant, OFFLOADED_LOOKUP_BIT, Packet, SegmentClaim, SegmentSummary, ZoneCursor,
    mix_bits,
};
use slab::Slab;

use super::deep_searches::{DeepSearches, Depth};
use crate::DropReason;
use crate::directory::Endpoint;
use crate::load_meter::Load;

/// A segment that a pause or a queue has held this long is dropped: without timestamps, a flow at
/// 10 Gbit/s reuses a sequence number after 3.4 s.
const MAX_SEGMENT_AGE: Duration = Duration::from_secs(2);
/// The memory of a queued segment, beside its bytes.
const QUEUED_SEGMENT_OVERHEAD: usize = 96;
/// Every lookup is visited this often. Its timeouts are at visits 1, 2, 4, 8 and 16.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A timeout repeats at most one query to a candidate in this time, since a busy one has the others
/// in its queue. The answer to that probe shows which were lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A timeout bypasses a candidate that has answered nothing for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// A round of queries ends after 3 s. By then the peer has retransmitted.
const MAX_QUERY_TICKS: u8 = 30;
/// Evidence takes two heartbeat periods, or a lease after a crash. The wait ends after 10 s.
const MAX_EVIDENCE_TICKS: u8 = 100;
/// Stray segments end up awaiting evidence. Beyond this many they get no RST, so that a flood
/// neither fills the table nor is reflected at its full rate.
const MAX_AWAITING_COUNT: usize = 16_384;
/// SYNs are dropped while the oldest miss has waited longer. A shorter storm delays no connection.
const MAX_MISS_WAIT: Duration = Duration::from_millis(500);

/// Late candidates are skipped while the first candidate is wrong for more than one flow in this many.
const MISRANK_RATIO: i16 = 64;
/// The retransmissions of a segment join its lookup for this many ticks. A later one may find other candidates.
const MAX_JOIN_TICKS: u8 = 10;

/// Which candidates a lookup asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pass {
    /// All, and the segment has had no lookup yet.
    First,
    /// Those that are not late, since the best is. If none claims the segment, it is submitted again.
    Prompt,
    /// All, after such a pass.
    Second,
}

/// How a plain peer's packet has reached the gateway.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub time: Instant,
    /// Whether it came from another gateway.
    pub is_relayed: bool,
    /// The first candidate of its lookup, once the scheduler has admitted that.
    pub scheduled_id: Option<EndpointId>,
    /// The endpoint that has returned it. That is asked last, since a return is no evidence for an RST.
    pub returner_id: Option<EndpointId>,
    pub pass: Pass,
}

impl Arrival {
    pub fn new(time: Instant, is_relayed: bool) -> Self {
        Self {
            time,
            is_relayed,
            scheduled_id: None,
            returner_id: None,
            pass: Pass::First,
        }
    }
}

/// What the unanimous denial of a segment would prove now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// Nothing yet, because some thresholds are older than the segment.
    Pending,
    /// That no endpoint holds its flow.
    Complete,
    /// That its connection's inside end has ended, whatever silent endpoints hold.
    Conclusive,
    /// Nothing, however long the lookup waits.
    Unavailable,
}

/// What the worker does next for a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Wait,
    /// Query this many more candidates.
    Widen(usize),
    /// Send the queries of [`LookupTable::select_retries`].
    Retry,
    /// End the [`Pass::Prompt`], and start the next.
    Resubmit,
    Reset,
    Drop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Searching,
    AwaitingEvidence,
    Confirming,
}

pub(crate) struct Lookup {
    pub segment: SegmentSummary,
    /// The segment, or an ICMP error about its connection.
    pub packet: Box<[u8]>,
    pub arrived_at: Instant,
    visited_at: Instant,
    /// The candidate in whose window of the scheduler its first query has a slot, and when that was sent.
    pub slot: Option<(EndpointId, Instant)>,
    /// The endpoint that this gateway took for the holder.
    pub former_holder_id: Option<EndpointId>,
    /// See [`Arrival::returner_id`].
    pub returner_id: Option<EndpointId>,
    pub pass: Pass,
    /// The id of the query that the XDP program has sent for it, or 0.
    offloaded_id: u64,
    /// Whether a peer gateway may get the packet if no candidate claims it.
    pub is_relayable: bool,
    /// The candidate that was asked first in this round, before the others were listed.
    first_id: Option<EndpointId>,
    /// The candidates whose answers are outstanding.
    pub pending_ids: Vec<EndpointId>,
    /// The candidates not asked yet, best last. Most lookups end before they need it.
    pub remaining_ids: Option<Vec<EndpointId>>,
    /// Whether a candidate has answered that it cannot deny the segment.
    is_vetoed: bool,
    /// Whether a candidate has answered that it has dropped the connection.
    pub is_closed: bool,
    /// A candidate that has no lease, and may still hold flows.
    pub silent_id: Option<EndpointId>,
    /// The result of [`add_denier`] for the candidates that have answered in this round.
    pub denier_digest: u64,
    /// How many of `remaining_ids` are among [the best](super::count_best_candidates).
    pub remaining_best_count: u8,
    /// Whether `denier_digest` is still that of a round whose pending candidates have lost their lease.
    pub is_resumed: bool,
    /// Whether the segment is among the waiting ones, or joins them, and so needs no last round here.
    pub is_waiting: bool,
    /// See [`LookupTable::claim_search`].
    search_key: Option<NonZeroU32>,
    /// Whether `packet` only stands for a segment that has waited, and so must reach no endpoint.
    pub is_remembered: bool,
    stage: Stage,
    depth: Depth,
    /// The candidates that it has asked, in all rounds.
    pub asked_count: u8,
    /// The ticks since its latest query.
    query_age_ticks: u8,
    tick_count: u8,
    /// The serial numbers of the lookup itself and of its latest query.
    first_serial: u32,
    last_serial: u32,
}

impl Lookup {
    pub fn new(
        now: Instant,
        segment: SegmentSummary,
        packet: &[u8],
        former_holder_id: Option<EndpointId>,
        arrival: Arrival,
    ) -> Self {
        Self {
            segment,
            packet: packet.into(),
            arrived_at: arrival.time,
            visited_at: now,
            slot: None,
            former_holder_id,
            returner_id: arrival.returner_id,
            pass: arrival.pass,
            offloaded_id: 0,
            is_relayable: !arrival.is_relayed,
            first_id: None,
            pending_ids: Vec::new(),
            remaining_ids: None,
            is_vetoed: false,
            is_closed: false,
            silent_id: None,
            denier_digest: 0,
            remaining_best_count: 0,
            is_resumed: false,
            is_waiting: false,
            search_key: None,
            is_remembered: false,
            stage: Stage::Searching,
            depth: Depth::Shallow,
            asked_count: 0,
            query_age_ticks: 0,
            tick_count: 0,
            first_serial: 0,
            last_serial: 0,
        }
    }

    /// The last round for a segment that has waited, and that the evidence for `time` now covers.
    pub fn for_confirmation(
        now: Instant,
        segment: SegmentSummary,
        packet: &[u8],
        time: Instant,
    ) -> Self {
        Self {
            stage: Stage::Confirming,
            is_remembered: true,
            ..Self::new(now, segment, packet, None, Arrival::new(time, true))
        }
    }

    /// Whether a denial of the segment stays true. Only the handover of a SYN cookie gives an existing flow to
    /// another backend, and until that has ended, the client's window is too small for two bytes.
    pub fn is_denial_final(&self) -> bool {
        Packet::parse(&self.packet).is_ok_and(|packet| packet.payload.len() > 1)
    }

    /// The age of its latest query at a tick, rounded up to ticks.
    pub fn get_query_age(&self) -> Duration {
        TICK_INTERVAL * self.query_age_ticks.into()
    }

    /// Whether candidates remain that it may not ask yet.
    pub fn is_postponed(&self) -> bool {
        matches!(self.depth, Depth::Postponed | Depth::Queued)
    }

    /// The segment's acknowledgment number, if it may draw an RST, and every candidate in lease has denied it or the
    /// lookup [is postponed](Self::is_postponed).
    pub fn get_denied_acknowledgment(&self) -> Option<u32> {
        let is_denied =
            self.pending_ids.is_empty() && self.remaining_ids.as_ref().is_some_and(Vec::is_empty);
        let is_denied = (is_denied || self.is_postponed()) && !self.is_vetoed;
        (self.segment.acknowledgment).filter(|_| is_denied && Packet::parse(&self.packet).is_ok())
    }

    /// Whether the worker has been paused for too long to deliver the packet.
    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.visited_at >= MAX_SEGMENT_AGE
    }

    /// Starts a round with `candidate_ids`, the most likely holder last. No load postpones the last `best_count`.
    pub fn set_candidates(&mut self, mut candidate_ids: Vec<EndpointId>, best_count: usize) {
        let best_ids = candidate_ids.iter().rev().take(best_count);
        self.remaining_best_count = best_ids.filter(|&&id| Some(id) != self.first_id).count() as u8;
        candidate_ids.retain(|&id| Some(id) != self.first_id);
        self.remaining_ids = Some(candidate_ids);
    }

    /// Forgets the round's queries and candidates, so that all are listed and asked again.
    pub fn restart_round(&mut self) {
        self.pending_ids.clear();
        (self.first_id, self.remaining_ids) = (None, None);
    }

    /// Records an answer other than [`SegmentClaim::Held`]. Each makes room for two more queries, so the
    /// candidate of rank `n` is reached in log2(`n`) round trips with fewer than 2`n` queries.
    pub fn handle_denial(&mut self, endpoint: &Endpoint, claim: SegmentClaim) -> Step {
        self.pending_ids.retain(|&id| id != endpoint.get_id());
        self.denier_digest = add_denier(self.denier_digest, endpoint);
        self.is_vetoed |= claim == SegmentClaim::Uncertain;
        self.is_closed |= claim == SegmentClaim::Closed;
        Step::Widen(2)
    }

    /// Whether `endpoint_id` was asked first, as the best candidate.
    pub fn is_best_candidate(&self, endpoint_id: EndpointId) -> bool {
        self.first_id == Some(endpoint_id)
            && self.returner_id.is_none()
            && !ZoneCursor::from_lookup_id(self.offloaded_id).is_later()
            && self.pass != Pass::Prompt
    }

    /// Whether no candidate has been queried yet.
    pub fn is_new(&self) -> bool {
        self.first_serial == self.last_serial
    }

    /// Whether `id`, which has this lookup's index, is its own or that of one of its queries.
    fn has_query(&self, id: u64) -> bool {
        let get_offset = |serial: u32| serial.wrapping_sub(self.first_serial);
        get_offset((id >> 32) as u32) <= get_offset(self.last_serial)
    }

    fn get_size(&self) -> usize {
        size_of::<Self>() + self.packet.len()
    }
}

/// Adds `endpoint` to the digest of a set of incarnations. A silent successor that returns has not denied
/// what its predecessor has.
pub(crate) fn add_denier(digest: u64, endpoint: &Endpoint) -> u64 {
    let identity = u64::from(endpoint.get_id().0) << 32 | u64::from(endpoint.get_incarnation().0);
    digest.wrapping_add(mix_bits(identity))
}

/// What one candidate has answered. It answers in the order of the queries.
#[derive(Default)]
struct AnswerProgress {
    /// That of the query that it answered last.
    serial: Option<u32>,
    answered_at: Instant,
    probed_at: Instant,
    /// Whether a lookup has bypassed it since its last answer.
    is_silent: bool,
    /// Whether a lookup has timed out on it since it last answered one in time.
    is_late: bool,
}

/// One worker's lookups, by an id that queries and answers carry: a serial number and an index.
pub(crate) struct LookupTable {
    /// When the latest copy of each segment in the scheduler's queue arrived, by its digest.
    copy_times: HashMap<u64, Instant>,
    queued_bytes: usize,
    lookups: Slab<Lookup>,
    /// The ids of adopted lookups, by that of the XDP program's query.
    adopted_ids: HashMap<u64, u64>,
    search_keys: HashSet<NonZeroU32>,
    deep_searches: DeepSearches,
    /// One entry for each lookup, in order of time, and those of recently ended ones.
    ticks: VecDeque<(Instant, u64)>,
    progress: HashMap<EndpointId, AnswerProgress>,
    next_serial: u32,
    awaiting_count: usize,
    /// The recent lookups that found a holder, less the rounds that found none.
    claim_balance: i8,
    /// [`MISRANK_RATIO`] for each recent claim of another candidate than the best, less 1 for each of the best.
    misrank_balance: i16,
    /// The lookups that have timed out, by their segment and its length.
    overdue_ids: HashMap<(SegmentSummary, usize), u64>,
    used_bytes: usize,
    max_bytes: usize,
}

impl LookupTable {
    pub fn new(max_bytes: usize, seed: u64) -> Self {
        Self {
            copy_times: HashMap::new(),
            queued_bytes: 0,
            lookups: Slab::new(),
            search_keys: HashSet::new(),
            deep_searches: DeepSearches::default(),
            adopted_ids: HashMap::new(),
            ticks: VecDeque::new(),
            progress: HashMap::new(),
            // An answer to an earlier process must not match.
            next_serial: seed as u32,
            awaiting_count: 0,
            claim_balance: 0,
            misrank_balance: 0,
            overdue_ids: HashMap::new(),
            used_bytes: 0,
            max_bytes,
        }
    }

    pub fn len(&self) -> usize {
        self.lookups.len() + self.copy_times.len()
    }

    /// Whether a further lookup can ask all of its candidates at once.
    pub fn can_search_deeply(&self, load: Load) -> bool {
        self.deep_searches.has_free_slot(load)
    }

    /// Whether a lookup that was postponed after `asked_count` candidates would get no further under `load`.
    pub fn is_still_postponed(&self, asked_count: u8, load: Load) -> bool {
        load != Load::Idle && asked_count >= self.deep_searches.get_shallow_count(load)
    }

    /// Whether the lookup `id` may ask another candidate. If not, [`Self::poll_deep_search`] may return it later.
    pub fn admit_query(&mut self, id: u64, load: Load) -> bool {
        let Some(lookup) = self.lookups.get_mut(id as u32 as usize) else {
            return false;
        };
        let is_best = lookup.remaining_best_count > 0;
        if lookup.depth == Depth::Shallow {
            self.deep_searches.record_widening(lookup.asked_count);
        }
        if matches!(lookup.depth, Depth::Shallow | Depth::Postponed)
            && (lookup.is_remembered
                || !is_best && lookup.asked_count >= self.deep_searches.get_shallow_count(load))
        {
            lookup.depth =
                (self.deep_searches).request_slot(id, load, lookup.stage == Stage::Searching);
        }
        !lookup.is_postponed()
    }

    /// The next lookup that has waited in [`Self::admit_query`], and may now continue.
    pub fn poll_deep_search(&mut self, load: Load) -> Option<u64> {
        loop {
            let id = self.deep_searches.poll_queued_id(load)?;
            if (self.get_mut(id)).is_some_and(|lookup| lookup.depth == Depth::Queued) {
                self.lookups[id as u32 as usize].depth = self.deep_searches.acquire_slot();
                return Some(id);
            }
        }
    }

    /// Whether the scheduler has a segment.
    pub fn has_queued_segments(&self) -> bool {
        self.queued_bytes > 0
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes + self.queued_bytes
    }

    /// Accounts for a segment of `length` bytes that joins the scheduler's queue, unless that is full or has a
    /// copy. A peer retransmits after 200 ms whatever a gateway does, and each copy only renews the queued one.
    pub fn add_queued_segment(
        &mut self,
        now: Instant,
        digest: u64,
        length: usize,
    ) -> Result<(), DropReason> {
        if self.renew_queued_segment(now, digest) {
            return Err(DropReason::SpuriousRetransmission);
        }
        self.queued_bytes = Some(self.queued_bytes + length + QUEUED_SEGMENT_OVERHEAD)
            .filter(|&bytes| bytes <= self.max_bytes)
            .ok_or(DropReason::HoldFull)?;
        self.copy_times.insert(digest, now);
        Ok(())
    }

    /// Records a copy of the segment with `digest`, and returns whether that is in the scheduler's queue.
    pub fn renew_queued_segment(&mut self, now: Instant, digest: u64) -> bool {
        (self.copy_times.get_mut(&digest).map(|time| *time = now)).is_some()
    }

    /// Undoes [`Self::add_queued_segment`]. It is an error if the latest copy is older than [`MAX_SEGMENT_AGE`].
    pub fn remove_queued_segment(
        &mut self,
        now: Instant,
        digest: u64,
        length: usize,
    ) -> Result<(), DropReason> {
        self.queued_bytes -= length + QUEUED_SEGMENT_OVERHEAD;
        let copy_time = self.copy_times.remove(&digest);
        if self.copy_times.is_empty() {
            self.copy_times.shrink_to_fit();
        }
        match copy_time.is_some_and(|time| now - time < MAX_SEGMENT_AGE) {
            true => Ok(()),
            false => Err(DropReason::RecoveryFailed),
        }
    }

    /// Whether a lookup has bypassed `endpoint_id` since its last answer.
    pub fn is_silent(&self, endpoint_id: EndpointId) -> bool {
        (self.progress.get(&endpoint_id)).is_some_and(|progress| progress.is_silent)
    }

    /// Whether a lookup has timed out on `endpoint_id` since it last answered one in time.
    pub fn is_late(&self, endpoint_id: EndpointId) -> bool {
        (self.progress.get(&endpoint_id)).is_some_and(|progress| progress.is_late)
    }

    /// Whether the best candidate has often been wrong, as after scaling. Otherwise a late one is the holder,
    /// and queries to the others would only add load.
    pub fn is_misranking(&self) -> bool {
        self.misrank_balance > 0
    }

    /// Whether a lookup still awaits answers about a copy of `segment`, whose packet has `length` bytes.
    pub fn has_overdue_copy(&mut self, segment: SegmentSummary, length: usize) -> bool {
        let id = self.overdue_ids.get(&(segment, length)).copied();
        (id.and_then(|id| self.get_mut(id))).is_some_and(|lookup| {
            lookup.stage == Stage::Searching && lookup.tick_count < MAX_JOIN_TICKS
        })
    }

    /// Records that a lookup has found its holder, and whether that `is_best` among the candidates.
    pub fn record_claim(&mut self, is_best: bool) {
        self.claim_balance = self.claim_balance.saturating_add(1);
        let change = if is_best { -1 } else { MISRANK_RATIO };
        self.misrank_balance = (self.misrank_balance + change).clamp(0, 16 * MISRANK_RATIO);
    }

    /// Records that the lookup `id` has found its holder, however many candidates that took.
    pub fn record_claim_depth(&mut self, id: u64) {
        if let Some(&mut Lookup {
            depth, asked_count, ..
        }) = self.get_mut(id)
        {
            self.deep_searches.record_claim(depth, asked_count);
        }
    }

    /// Whether most recent lookups have found no holder.
    pub fn has_stray_majority(&self) -> bool {
        self.claim_balance < 0
    }

    /// Whether new connections must yield to the misses, of which the oldest has been queued for `queue_delay`.
    /// They do not wait for stray segments.
    pub fn is_overloaded(&self, queue_delay: Duration) -> bool {
        self.used_bytes > self.max_bytes / 2
            || self.claim_balance > 0 && queue_delay > MAX_MISS_WAIT
    }

    /// Returns the id of `lookup`, or `None` if the table is full.
    pub fn insert(&mut self, now: Instant, mut lookup: Lookup) -> Option<u64> {
        let used_bytes = self.used_bytes + lookup.get_size();
        self.used_bytes = Some(used_bytes).filter(|&bytes| bytes <= self.max_bytes)?;
        self.next_serial = self.next_serial.wrapping_add(1);
        (lookup.first_serial, lookup.last_serial) = (self.next_serial, self.next_serial);
        let id = u64::from(self.next_serial) << 32 | self.lookups.vacant_key() as u64;
        self.ticks.push_back((now + TICK_INTERVAL, id));
        self.lookups.insert(lookup);
        Some(id)
    }

    /// Inserts `lookup`, whose query `offloaded_id` to `candidate_id` is outstanding. Returns its id, and whether
    /// its first tick is due.
    pub fn adopt(
        &mut self,
        now: Instant,
        mut lookup: Lookup,
        offloaded_id: u64,
        candidate_id: EndpointId,
    ) -> Option<(u64, bool)> {
        let is_overdue = now - lookup.arrived_at >= TICK_INTERVAL;
        lookup.offloaded_id = offloaded_id;
        let id = self.insert(now, lookup)?;
        self.adopted_ids.insert(offloaded_id, id);
        self.add_query(id, candidate_id);
        Some((id, is_overdue))
    }

    pub fn has_active_lookups(&self) -> bool {
        !self.lookups.is_empty()
    }

    /// The lookup at the index of `id`, which may be a later one.
    pub fn peek_slot(&self, id: u64) -> Option<&Lookup> {
        self.lookups.get(id as u32 as usize)
    }

    pub fn get_mut(&mut self, id: u64) -> Option<&mut Lookup> {
        let lookup = self.lookups.get_mut(id as u32 as usize);
        lookup.filter(|lookup| lookup.has_query(id))
    }

    /// Records a query of the lookup `id` to `endpoint_id`, and returns the query's id and segment.
    pub fn add_query(&mut self, id: u64, endpoint_id: EndpointId) -> Option<(u64, SegmentSummary)> {
        self.next_serial = self.next_serial.wrapping_add(1);
        let (serial, lookup) = (self.next_serial, self.get_mut(id)?);
        (lookup.last_serial, lookup.query_age_ticks) = (serial, 0);
        if lookup.remaining_ids.is_none() {
            lookup.first_id = Some(endpoint_id);
        }
        if !lookup.pending_ids.contains(&endpoint_id) {
            lookup.pending_ids.push(endpoint_id);
            lookup.asked_count = lookup.asked_count.saturating_add(1);
        }
        Some((
            u64::from(serial) << 32 | u64::from(id as u32),
            lookup.segment,
        ))
    }

    /// Records an answer to the query `id`, and returns its lookup and that one's id if it awaits the answer.
    pub fn record_answer(
        &mut self,
        now: Instant,
        mut id: u64,
        endpoint_id: EndpointId,
    ) -> Option<(u64, &mut Lookup)> {
        let progress = self.progress.entry(endpoint_id).or_default();
        (progress.answered_at, progress.is_silent) = (now, false);
        match id & OFFLOADED_LOOKUP_BIT {
            0 => progress.serial = Some((id >> 32) as u32),
            _ => id = *self.adopted_ids.get(&id)?,
        }
        let lookup =
            (self.lookups.get_mut(id as u32 as usize)).filter(|lookup| lookup.has_query(id))?;
        progress.is_late &= lookup.tick_count > 0;
        (lookup.pending_ids.contains(&endpoint_id)).then_some((id, lookup))
    }

    /// The pending candidates of the lookup `id` to query again, and the number of further ones to query.
    pub fn select_retries(&mut self, now: Instant, id: u64) -> (Vec<EndpointId>, usize) {
        let (mut retry_ids, mut further_count) = (Vec::new(), 0);
        let Some(lookup) = self.lookups.get(id as u32 as usize) else {
            return (retry_ids, further_count);
        };
        let is_timeout = lookup.tick_count.is_power_of_two();
        for &endpoint_id in &lookup.pending_ids {
            let progress = self.progress.entry(endpoint_id).or_default();
            progress.is_late = true;
            let is_lost = (progress.serial)
                .is_some_and(|serial| serial.wrapping_sub(lookup.last_serial) as i32 > 0);
            if is_lost || is_timeout && now - progress.probed_at >= PROBE_INTERVAL {
                progress.probed_at = now;
                retry_ids.push(endpoint_id);
            }
            let silence = now - progress.answered_at.max(lookup.arrived_at);
            if is_timeout && silence >= SILENCE_TIMEOUT {
                progress.is_silent = true;
                further_count += 2;
            }
        }
        (retry_ids, further_count)
    }

    /// Returns whether no other lookup is in a round with `key`, a hash of the segment and its candidates.
    pub fn claim_search(&mut self, id: u64, key: u64) -> bool {
        self.release_search(id);
        let key = NonZeroU32::MIN | key as u32;
        let is_first = self.search_keys.insert(key);
        if let Some(lookup) = self.get_mut(id) {
            lookup.search_key = is_first.then_some(key);
        }
        is_first
    }

    fn release_search(&mut self, id: u64) {
        if let Some(key) = self.get_mut(id).and_then(|lookup| lookup.search_key.take()) {
            self.search_keys.remove(&key);
        }
    }

    pub fn remove(&mut self, id: u64) -> Option<Lookup> {
        self.release_search(id);
        self.get_mut(id)?;
        let mut lookup = self.lookups.remove(id as u32 as usize);
        if let Depth::Active(_) = lookup.depth {
            (self.deep_searches).release_slot(&mut lookup.depth, Depth::Shallow);
        }
        self.used_bytes -= lookup.get_size();
        if lookup.tick_count > 0 || lookup.stage != Stage::Searching {
            (self.overdue_ids).remove(&(lookup.segment, lookup.packet.len()));
        }
        if lookup.offloaded_id != 0 {
            self.adopted_ids.remove(&lookup.offloaded_id);
        }
        self.awaiting_count -= usize::from(lookup.stage == Stage::AwaitingEvidence);
        Some(lookup)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.ticks.front().map(|&(time, _)| time)
    }

    /// The next id whose tick is due. Its lookup may have ended.
    pub fn poll_tick(&mut self, now: Instant) -> Option<u64> {
        let (_, id) = self.ticks.pop_front_if(|(time, _)| *time <= now)?;
        if self.get_mut(id).is_some() {
            self.ticks.push_back((now + TICK_INTERVAL, id));
        } else if self.ticks.is_empty() {
            // Frees the memory of a storm.
            (self.lookups, self.ticks, self.progress) = Default::default();
            (self.adopted_ids, self.overdue_ids) = Default::default();
        }
        Some(id)
    }

    pub fn handle_tick(&mut self, now: Instant, id: u64, evidence: Evidence) -> Step {
        let Some(lookup) =
            (self.lookups.get_mut(id as u32 as usize)).filter(|own| own.has_query(id))
        else {
            return Step::Wait;
        };
        if lookup.is_expired(now) {
            return Step::Drop;
        }
        (lookup.visited_at, lookup.tick_count) = (now, lookup.tick_count + 1);
        lookup.query_age_ticks = lookup.query_age_ticks.saturating_add(1);
        match lookup.depth {
            Depth::Active(0) => lookup.depth = Depth::Active(1),
            Depth::Active(_) => {
                (self.deep_searches).release_slot(&mut lookup.depth, Depth::Overdue)
            }
            // A late candidate may still claim the segment. A prompt pass has not asked the best one yet.
            Depth::Postponed
                if lookup.pass != Pass::Prompt
                    && (lookup.pending_ids.is_empty() || lookup.tick_count >= MAX_JOIN_TICKS) =>
            {
                self.claim_balance = self.claim_balance.saturating_sub(1);
                return Step::Drop;
            }
            _ => {}
        }
        match (lookup.stage, evidence) {
            (Stage::AwaitingEvidence, Evidence::Complete | Evidence::Conclusive) => {
                // Thresholds and incarnations may have changed, so every candidate is asked anew.
                (lookup.stage, lookup.tick_count, lookup.denier_digest) = (Stage::Confirming, 0, 0);
                lookup.restart_round();
                self.awaiting_count -= 1;
                Step::Widen(usize::MAX)
            }
            (Stage::AwaitingEvidence, Evidence::Pending)
                if lookup.tick_count < MAX_EVIDENCE_TICKS =>
            {
                Step::Wait
            }
            (Stage::AwaitingEvidence, _) => Step::Drop,
            _ if lookup.tick_count >= MAX_QUERY_TICKS => Step::Drop,
            _ if lookup.pass == Pass::Prompt => Step::Resubmit,
            (stage, _) => {
                if (stage, lookup.tick_count) == (Stage::Searching, 1) {
                    let key = (lookup.segment, lookup.packet.len());
                    self.overdue_ids.insert(key, id);
                }
                Step::Retry
            }
        }
    }

    /// Ends a round in which no candidate is left to ask or to answer.
    pub fn finish_round(&mut self, id: u64, evidence: Evidence) -> Step {
        self.release_search(id);
        self.claim_balance = self.claim_balance.saturating_sub(1);
        let has_capacity = self.awaiting_count < MAX_AWAITING_COUNT;
        let Some(lookup) =
            (self.lookups.get_mut(id as u32 as usize)).filter(|own| own.has_query(id))
        else {
            return Step::Wait;
        };
        (self.deep_searches).release_slot(&mut lookup.depth, Depth::Shallow);
        match lookup.stage {
            _ if lookup.is_vetoed || evidence == Evidence::Unavailable => Step::Drop,
            _ if evidence == Evidence::Conclusive => Step::Reset,
            _ if lookup.silent_id.is_some() || lookup.is_waiting => Step::Drop,
            Stage::Confirming if evidence == Evidence::Complete => Step::Reset,
            Stage::Searching if has_capacity => {
                (lookup.stage, lookup.tick_count) = (Stage::AwaitingEvidence, 0);
                self.awaiting_count += 1;
                Step::Wait
            }
            _ => Step::Drop,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_delays_new_connections_only_if_its_segments_have_holders() {
        let mut table = LookupTable::new(1 << 20, 1);
        (0..1000).for_each(|_| table.record_claim(true));
        assert!(!table.is_overloaded(MAX_MISS_WAIT));
        assert!(table.is_overloaded(2 * MAX_MISS_WAIT));
        for id in 0..200 {
            table.finish_round(id, Evidence::Unavailable);
        }
        assert!(!table.is_overloaded(2 * MAX_MISS_WAIT));
    }

    #[test]
    fn postponed_lookup_is_dropped_only_after_it_has_asked_the_best_candidate() {
        let address = std::net::SocketAddr::from(([192, 0, 2, 1], 443)).into();
        let segment = SegmentSummary {
            tuple: pumice_wire::Tuple {
                source: address,
                destination: address,
            },
            sequence: 1,
            acknowledgment: Some(1),
        };
        for (pass, expected) in [(Pass::Prompt, Step::Resubmit), (Pass::Second, Step::Drop)] {
            let (mut table, now) = (LookupTable::new(1 << 20, 1), Instant::ZERO);
            let arrival = Arrival {
                pass,
                ..Arrival::new(now, false)
            };
            let mut lookup = Lookup::new(now, segment, &[], None, arrival);
            lookup.depth = Depth::Postponed;
            let id = table.insert(now, lookup).unwrap();
            let step = table.handle_tick(now + TICK_INTERVAL, id, Evidence::Unavailable);
            assert_eq!(step, expected, "pass = {pass:?}");
        }
    }

    #[test]
    fn retransmission_takes_no_memory_and_renews_its_segment() {
        let mut table = LookupTable::new(2 * (52 + QUEUED_SEGMENT_OVERHEAD), 1);
        let (start, later) = (Instant::ZERO, Instant::ZERO + MAX_SEGMENT_AGE);
        assert_eq!(
            [1, 2].map(|digest| table.add_queued_segment(start, digest, 52)),
            [Ok(()); 2]
        );
        assert_eq!(
            [3, 2].map(|digest| table.add_queued_segment(later, digest, 52)),
            [
                Err(DropReason::HoldFull),
                Err(DropReason::SpuriousRetransmission)
            ]
        );
        assert_eq!(
            [1, 2].map(|digest| table.remove_queued_segment(later, digest, 52)),
            [Err(DropReason::RecoveryFailed), Ok(())]
        );
        assert_eq!(table.add_queued_segment(later, 2, 52), Ok(()));
    }
}
