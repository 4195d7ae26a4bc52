//! Limits the lookups that go beyond their best candidates, so that lost flows do not delay live ones.
//!
//! A live flow's holder is almost always among the first candidates. A lost flow must ask all of them, which
//! is about 30 with three zones, and the scheduler counts only its first query.

use std::collections::VecDeque;

use crate::load_meter::Load;

/// A lookup asks this many candidates without a slot: the best two of each of three zones, and one more.
const SHALLOW_CANDIDATE_COUNT: u8 = 7;
/// The same at a saturated worker: the best of each zone.
const BEST_CANDIDATE_COUNT: u8 = 3;
/// These have about 2,000 queries outstanding, which a slow worker handles within the scheduler's target delay.
const MAX_ACTIVE_COUNT: usize = 128;
/// The same while other work waits for the worker. The answers to deep searches would take all of its time, and
/// even those to one take most of a saturated worker's.
const MAX_BUSY_ACTIVE_COUNT: usize = 4;
/// A slot is free again after 200 ms at most, so an idle worker serves this many within a lookup's 3 s.
const MAX_QUEUED_COUNT: usize = 1024;

/// The number of candidates that a lookup asks under any load: [`BEST_CANDIDATE_COUNT`] established backends, and
/// the others that precede them. `are_established` has the best candidate first.
pub(crate) fn count_best_candidates(are_established: impl Iterator<Item = bool>) -> usize {
    let mut established_count = 0;
    (are_established.take(SHALLOW_CANDIDATE_COUNT.into()))
        .take_while(|&is_established| {
            let is_best = established_count < BEST_CANDIDATE_COUNT;
            established_count += u8::from(is_established);
            is_best
        })
        .count()
}

/// Where a lookup stands with [`DeepSearches`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Depth {
    /// It has not asked for a slot.
    Shallow,
    /// It has found the queue full.
    Postponed,
    Queued,
    /// It has a slot, and has had this many ticks with it.
    Active(u8),
    /// It waits for a late candidate, and so has returned its slot.
    Overdue,
}

/// One worker's slots for deep searches, and the lookups that wait for one.
#[derive(Default)]
pub(super) struct DeepSearches {
    active_count: usize,
    queued_ids: VecDeque<u64>,
    /// The recent deep searches that found a holder, less the others. After scaling most do, and none is limited.
    claim_balance: i8,
    /// The same for the lookups that have gone beyond [`BEST_CANDIDATE_COUNT`]. While most find a holder, a
    /// saturated worker is treated as only busy.
    shallow_claim_balance: i8,
}

impl DeepSearches {
    /// Whether a slot is free and no lookup waits for it.
    pub fn has_free_slot(&self, load: Load) -> bool {
        self.active_count < self.get_slot_count(load) && self.queued_ids.is_empty()
    }

    /// The candidates that a lookup asks without a slot.
    pub fn get_shallow_count(&self, load: Load) -> u8 {
        match load == Load::Saturated && self.shallow_claim_balance < 0 {
            true => BEST_CANDIDATE_COUNT,
            false => SHALLOW_CANDIDATE_COUNT,
        }
    }

    fn get_slot_count(&self, load: Load) -> usize {
        match load {
            Load::Idle => MAX_ACTIVE_COUNT,
            Load::Saturated if self.shallow_claim_balance < 0 => 0,
            Load::Busy | Load::Saturated => MAX_BUSY_ACTIVE_COUNT,
        }
    }

    /// Records that a lookup without a slot needs another candidate after `asked_count`.
    pub fn record_widening(&mut self, asked_count: u8) {
        let is_counted = asked_count == BEST_CANDIDATE_COUNT;
        self.shallow_claim_balance = self.shallow_claim_balance.saturating_sub(is_counted.into());
    }

    fn can_start(&self, load: Load) -> bool {
        self.active_count < self.get_slot_count(load) || self.claim_balance > 0
    }

    /// Takes a slot for the lookup `id`, or queues it. The length of the queue limits only one that `can_postpone`.
    pub fn request_slot(&mut self, id: u64, load: Load, can_postpone: bool) -> Depth {
        if self.can_start(load) && self.queued_ids.is_empty() {
            self.acquire_slot()
        } else if can_postpone && self.queued_ids.len() >= MAX_QUEUED_COUNT {
            Depth::Postponed
        } else {
            self.queued_ids.push_back(id);
            Depth::Queued
        }
    }

    pub fn acquire_slot(&mut self) -> Depth {
        self.active_count += 1;
        Depth::Active(0)
    }

    /// Replaces `depth` with `new_depth`. If that frees a slot, its search counts as having found no holder.
    pub fn release_slot(&mut self, depth: &mut Depth, new_depth: Depth) {
        if let Depth::Active(_) = std::mem::replace(depth, new_depth) {
            self.active_count -= 1;
            self.claim_balance = self.claim_balance.saturating_sub(1);
        }
    }

    /// Records that a lookup at `depth` has found its holder after `asked_count` queries. That outweighs its
    /// widening and the release of its slot.
    pub fn record_claim(&mut self, depth: Depth, asked_count: u8) {
        if asked_count > BEST_CANDIDATE_COUNT {
            self.shallow_claim_balance = self.shallow_claim_balance.saturating_add(3);
        }
        if matches!(depth, Depth::Active(_) | Depth::Overdue) {
            self.claim_balance = self.claim_balance.saturating_add(3);
        }
    }

    /// Removes the oldest queued id, if it can have a slot. Its lookup may have ended.
    pub fn poll_queued_id(&mut self, load: Load) -> Option<u64> {
        (self.can_start(load)).then(|| self.queued_ids.pop_front())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_beyond_the_slots_wait_in_order_or_are_postponed() {
        let mut searches = DeepSearches::default();
        let mut depths =
            Vec::from_iter((0..2000).map(|id| searches.request_slot(id, Load::Idle, true)));
        let counts = [Depth::Active(0), Depth::Queued]
            .map(|expected| depths.iter().filter(|&&depth| depth == expected).count());
        assert_eq!(counts, [MAX_ACTIVE_COUNT, MAX_QUEUED_COUNT]);
        assert_eq!(
            searches.request_slot(2000, Load::Idle, false),
            Depth::Queued
        );
        assert_eq!(searches.poll_queued_id(Load::Idle), None);
        searches.release_slot(&mut depths[0], Depth::Overdue);
        assert!(!searches.has_free_slot(Load::Idle));
        assert_eq!(searches.poll_queued_id(Load::Busy), None);
        assert_eq!(
            searches.poll_queued_id(Load::Idle),
            Some(MAX_ACTIVE_COUNT as u64)
        );
    }

    #[test]
    fn searches_that_find_holders_are_not_limited() {
        let mut searches = DeepSearches::default();
        let mut depth = searches.request_slot(0, Load::Busy, true);
        searches.record_claim(depth, 8);
        searches.release_slot(&mut depth, Depth::Shallow);
        assert!(
            (1..2000).all(|id| searches.request_slot(id, Load::Busy, true) == Depth::Active(0))
        );
    }

    #[test]
    fn saturation_shortens_lookups_only_if_most_long_ones_fail() {
        for (claim_spacing, expected) in [(2, SHALLOW_CANDIDATE_COUNT), (4, BEST_CANDIDATE_COUNT)] {
            let mut searches = DeepSearches::default();
            for index in 0..100 {
                searches.record_widening(BEST_CANDIDATE_COUNT);
                if index % claim_spacing == 0 {
                    searches.record_claim(Depth::Shallow, SHALLOW_CANDIDATE_COUNT);
                }
            }
            let counts = [Load::Busy, Load::Saturated].map(|load| searches.get_shallow_count(load));
            assert_eq!(counts, [SHALLOW_CANDIDATE_COUNT, expected]);
        }
    }
}
