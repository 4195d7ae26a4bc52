//! The search for the holder of one segment.
//!
//! ```text
//! Searching --all deny--> AwaitingEvidence --index is newer--> Confirming --all deny--> RST
//! ```
//!
//! A claim ends any stage. So does a timeout, or a candidate that is silent or uncertain, and then
//! the segment is dropped. Each segment has its own lookup, so a stray one cannot block its tuple.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::{Claim, EndpointId, IcmpError, Instant, SegmentSummary};
use slab::Slab;

/// Every lookup is visited this often. Queries are repeated at visits 1, 2, 4, 8 and 16.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A round of queries ends after 3 s. By then the peer has retransmitted.
const MAX_QUERY_TICKS: u8 = 30;
/// Evidence takes two heartbeat periods, or a lease after a crash. The wait ends after 10 s.
const MAX_EVIDENCE_TICKS: u8 = 100;
/// Stray segments end up awaiting evidence. Beyond this many they get no RST, so that a flood
/// neither fills the table nor is reflected at its full rate.
const MAX_AWAITING_COUNT: usize = 16_384;

/// What a lookup delivers to the holder.
pub(crate) enum HeldInput {
    Packet(Box<[u8]>),
    Error(Box<IcmpError>),
}

/// What the unanimous denial of a segment would prove now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// Nothing yet, because some thresholds are older than the segment.
    Pending,
    /// That no endpoint holds its flow.
    Complete,
    /// Nothing, however long the lookup waits.
    Unavailable,
}

/// What the worker does next for a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Wait,
    /// Query this many more candidates.
    Widen(usize),
    /// Repeat the pending queries, and then widen by their number.
    Repeat,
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
    pub input: HeldInput,
    pub arrived_at: Instant,
    /// The endpoint that this gateway took for the holder.
    pub former_holder_id: Option<EndpointId>,
    /// Whether that endpoint had shown that it held the flow, and has restarted or left.
    pub has_holder_ended: bool,
    /// The candidate that was asked before the others were listed.
    first_id: Option<EndpointId>,
    /// The candidates whose answers are outstanding.
    pub pending_ids: Vec<EndpointId>,
    /// The candidates not asked yet, best last. Most lookups end before they need it.
    pub remaining_ids: Option<Vec<EndpointId>>,
    /// Whether a candidate cannot deny the segment.
    pub is_vetoed: bool,
    stage: Stage,
    tick_count: u8,
    serial: u32,
}

impl Lookup {
    pub fn new(
        now: Instant,
        segment: SegmentSummary,
        input: HeldInput,
        former_holder_id: Option<EndpointId>,
    ) -> Self {
        Self {
            segment,
            input,
            arrived_at: now,
            former_holder_id,
            has_holder_ended: false,
            first_id: None,
            pending_ids: Vec::new(),
            remaining_ids: None,
            is_vetoed: false,
            stage: Stage::Searching,
            tick_count: 0,
            serial: 0,
        }
    }

    /// An RST or an ICMP error is never answered.
    pub fn can_draw_reset(&self) -> bool {
        self.segment.acknowledgment.is_some() && matches!(self.input, HeldInput::Packet(_))
    }

    pub fn record_query(&mut self, endpoint_id: EndpointId) {
        if self.remaining_ids.is_none() {
            self.first_id = Some(endpoint_id);
        }
        if !self.pending_ids.contains(&endpoint_id) {
            self.pending_ids.push(endpoint_id);
        }
    }

    /// Starts a round with `candidate_ids`, the most likely holder last.
    pub fn set_candidates(&mut self, mut candidate_ids: Vec<EndpointId>) {
        let first_id = self.first_id.take();
        candidate_ids.retain(|&id| Some(id) != first_id);
        self.remaining_ids = Some(candidate_ids);
    }

    /// Records an answer other than [`Claim::Held`]. Each makes room for two more queries, so the
    /// candidate of rank `n` is reached in log2(`n`) round trips with fewer than 2`n` queries.
    pub fn handle_denial(&mut self, endpoint_id: EndpointId, claim: Claim) -> Step {
        self.pending_ids.retain(|&id| id != endpoint_id);
        self.is_vetoed |= claim != Claim::Denied;
        Step::Widen(2)
    }

    fn get_size(&self) -> usize {
        size_of::<Self>()
            + match &self.input {
                HeldInput::Packet(packet) => packet.len(),
                HeldInput::Error(_) => size_of::<IcmpError>(),
            }
    }
}

/// One worker's lookups, by an id that queries and answers carry.
pub(crate) struct LookupTable {
    lookups: Slab<Lookup>,
    /// One entry for each lookup, in order of time, and those of recently ended ones.
    ticks: VecDeque<(Instant, u64)>,
    next_serial: u32,
    awaiting_count: usize,
    used_bytes: usize,
    max_bytes: usize,
}

impl LookupTable {
    pub fn new(max_bytes: usize, seed: u64) -> Self {
        Self {
            lookups: Slab::new(),
            ticks: VecDeque::new(),
            // An answer to an earlier process must not match.
            next_serial: seed as u32,
            awaiting_count: 0,
            used_bytes: 0,
            max_bytes,
        }
    }

    pub fn len(&self) -> usize {
        self.lookups.len()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub fn is_half_full(&self) -> bool {
        self.used_bytes > self.max_bytes / 2
    }

    /// Returns the id of `lookup`, or `None` if the table is full.
    pub fn insert(&mut self, mut lookup: Lookup) -> Option<u64> {
        let used_bytes = self.used_bytes + lookup.get_size();
        self.used_bytes = Some(used_bytes).filter(|&bytes| bytes <= self.max_bytes)?;
        self.next_serial = self.next_serial.wrapping_add(1);
        lookup.serial = self.next_serial;
        let id = u64::from(lookup.serial) << 32 | self.lookups.vacant_key() as u64;
        self.ticks
            .push_back((lookup.arrived_at + TICK_INTERVAL, id));
        self.lookups.insert(lookup);
        Some(id)
    }

    pub fn get_mut(&mut self, id: u64) -> Option<&mut Lookup> {
        let lookup = self.lookups.get_mut(id as u32 as usize);
        lookup.filter(|lookup| u64::from(lookup.serial) == id >> 32)
    }

    pub fn remove(&mut self, id: u64) -> Option<Lookup> {
        self.get_mut(id)?;
        let lookup = self.lookups.remove(id as u32 as usize);
        self.used_bytes -= lookup.get_size();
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
            (self.lookups, self.ticks) = Default::default();
        }
        Some(id)
    }

    pub fn handle_tick(&mut self, id: u64, evidence: Evidence) -> Step {
        let Some(lookup) = self.get_mut(id) else {
            return Step::Wait;
        };
        lookup.tick_count += 1;
        match (lookup.stage, evidence) {
            (Stage::AwaitingEvidence, Evidence::Complete) => {
                // Thresholds and incarnations may have changed, so every candidate is asked anew.
                (lookup.stage, lookup.tick_count, lookup.remaining_ids) =
                    (Stage::Confirming, 0, None);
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
            _ if lookup.tick_count.is_power_of_two() => Step::Repeat,
            _ => Step::Wait,
        }
    }

    /// Ends a round in which no candidate is left to ask or to answer.
    pub fn finish_round(&mut self, id: u64, evidence: Evidence) -> Step {
        let has_room = self.awaiting_count < MAX_AWAITING_COUNT;
        let Some(lookup) = self.get_mut(id) else {
            return Step::Wait;
        };
        match lookup.stage {
            _ if lookup.is_vetoed || evidence == Evidence::Unavailable => Step::Drop,
            Stage::Confirming if evidence == Evidence::Complete => Step::Reset,
            Stage::Searching if has_room => {
                (lookup.stage, lookup.tick_count) = (Stage::AwaitingEvidence, 0);
                self.awaiting_count += 1;
                Step::Wait
            }
            _ => Step::Drop,
        }
    }
}
