//! A bounded map whose entries are visited in turn, for the segments that wait on a silent holder.

use std::hash::Hash;
use std::time::Duration;

use indexmap::IndexMap;
use pumice_wire::Instant;

/// A sender that still waits has retransmitted within this time, since Linux backs off to 120 s at most.
const LIFETIME: Duration = Duration::from_secs(130);
/// Nothing wakes a worker for a new snapshot, so it visits every entry again after this pause.
const PASS_INTERVAL: Duration = Duration::from_millis(200);
/// A pass is split, so that it delays the worker's packets by about 0.1 ms at a time.
const BATCH_LENGTH: usize = 1024;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// The result of visiting one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Visit {
    Keep,
    Remove,
    /// The entry is due, and the worker is busy. The next batch starts with it.
    Repeat,
}

/// Losing an entry costs only time: its sender's next retransmission gets the answer.
pub(crate) struct WaitingSet<K, V> {
    /// Each value follows the time of its latest segment.
    entries: IndexMap<K, (Instant, V)>,
    capacity: usize,
    next_index: usize,
    next_batch_at: Instant,
}

impl<K: Eq + Hash, V> WaitingSet<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self {
            entries: IndexMap::new(),
            capacity,
            next_index: 0,
            next_batch_at: Instant::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= self.capacity
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries.get(key)?.1)
    }

    /// Stores `value` for a segment that has arrived at `time`. A full set ignores a new key.
    pub fn insert(&mut self, time: Instant, key: K, value: V) {
        if !self.is_full() || self.entries.contains_key(&key) {
            self.entries.insert(key, (time, value));
        }
    }

    /// The entry that takes its index may be skipped until the next pass.
    pub fn remove(&mut self, key: &K) {
        self.entries.swap_remove(key);
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.entries.is_empty()).then_some(self.next_batch_at)
    }

    /// Passes the next batch to `visit` if it is due, and removes the expired entries in it.
    pub fn visit_batch(&mut self, now: Instant, mut visit: impl FnMut(&K, &mut V) -> Visit) {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.next_batch_at = now + BATCH_INTERVAL;
        for _ in 0..BATCH_LENGTH {
            let Some((key, (time, value))) = self.entries.get_index_mut(self.next_index) else {
                (self.next_index, self.next_batch_at) = (0, now + PASS_INTERVAL);
                break;
            };
            match (now - *time < LIFETIME).then(|| visit(key, value)) {
                Some(Visit::Keep) => self.next_index += 1,
                Some(Visit::Repeat) => break,
                Some(Visit::Remove) | None => _ = self.entries.swap_remove_index(self.next_index),
            }
        }
        if self.entries.is_empty() {
            self.entries = IndexMap::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(count: u32) -> WaitingSet<u32, u32> {
        let mut set = WaitingSet::new(3000);
        (0..count).for_each(|key| set.insert(Instant::ZERO, key, 0));
        set
    }

    #[test]
    fn full_set_updates_its_entries_and_takes_no_other() {
        let mut set = create_set(4000);
        set.insert(Instant::ZERO, 7, 1);
        assert_eq!(
            (set.len(), set.get(&7), set.get(&3000)),
            (3000, Some(&1), None)
        );
    }

    #[test]
    fn pass_visits_each_entry_once_despite_removals_and_repeats() {
        let (mut set, mut keys, mut now) = (create_set(3000), Vec::new(), Instant::ZERO);
        while now < Instant::ZERO + PASS_INTERVAL {
            set.visit_batch(now, |&key, visit_count| {
                *visit_count += 1;
                if (key, *visit_count) == (5, 1) {
                    return Visit::Repeat;
                }
                keys.push(key);
                [Visit::Keep, Visit::Remove][key as usize % 2]
            });
            now = set.get_deadline().unwrap();
        }
        keys.sort_unstable();
        assert!(keys.into_iter().eq(0..3000));
        assert_eq!(set.len(), 1500);
    }

    #[test]
    fn entry_expires_unless_its_sender_retransmits() {
        let mut set = create_set(2);
        set.insert(Instant::ZERO + PASS_INTERVAL, 1, 0);
        set.visit_batch(Instant::ZERO + LIFETIME, |_, _| Visit::Keep);
        assert_eq!((set.get(&0), set.get(&1)), (None, Some(&0)));
        set.visit_batch(Instant::ZERO + 2 * LIFETIME, |_, _| Visit::Keep);
        assert_eq!(set.get_deadline(), None);
    }
}
