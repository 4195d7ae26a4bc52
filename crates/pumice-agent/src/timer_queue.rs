//! Flow timers in one-millisecond buckets, cancelled lazily.

use std::collections::BTreeMap;

use pumice_wire::Instant;

const TICK_MICROS: u64 = 1000;
/// The most entries of one `handle_timeout`. The deadline stays due while more remain, so a late
/// host reads the answers that would cancel them instead of resending for all of its flows.
const TURN_BUDGET: usize = 512;

/// The bucket in which a flow has its live entry. Its entries in other buckets are stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Timer(u64);

impl Timer {
    pub const STOPPED: Self = Self(u64::MAX);

    /// Stops the timer and returns true if `entry` is its live entry.
    pub fn take_if_live(&mut self, entry: Self) -> bool {
        let is_live = *self == entry;
        if is_live {
            *self = Self::STOPPED;
        }
        is_live
    }
}

/// A deadline that moves later costs nothing: the flow is visited early and schedules itself again.
/// A flow that has no deadline left is not visited, which saves its cache misses.
#[derive(Debug, Default)]
pub(crate) struct TimerQueue {
    buckets: BTreeMap<u64, Vec<u32>>,
    /// One bit for each flow index: whether its latest deadline was finite.
    armed_words: Vec<u64>,
    /// Entries up to this tick may have been discarded while their [`Timer`] still names them.
    expired_tick: u64,
}

impl TimerQueue {
    /// Ensures that the flow at `index` is visited within a tick after `deadline`, or earlier.
    /// `deadline` replaces the flow's previous one, and [`Instant::MAX`] stops its timer.
    #[inline]
    pub fn schedule(&mut self, timer: &mut Timer, index: u32, deadline: Instant) {
        let (word_index, mask) = locate_bit(index);
        if self.armed_words.len() <= word_index {
            self.armed_words.resize(word_index + 1, 0);
        }
        if deadline == Instant::MAX {
            self.armed_words[word_index] &= !mask;
            return;
        }
        self.armed_words[word_index] |= mask;
        let tick = deadline.as_micros().div_ceil(TICK_MICROS);
        if tick < timer.0 || timer.0 <= self.expired_tick {
            timer.0 = tick;
            self.buckets.entry(tick).or_default().push(index);
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.buckets
            .first_key_value()
            .map_or(Instant::MAX, |(tick, _)| {
                Instant::from_micros(tick.saturating_mul(TICK_MICROS))
            })
    }

    /// Removes entries of the earliest bucket if it is due, and adds the number of armed ones to
    /// `spent_count`, which starts at 0 in each turn.
    /// Returns `None` once that reaches [`TURN_BUDGET`].
    pub fn pop_due(&mut self, now: Instant, spent_count: &mut usize) -> Option<(Timer, Vec<u32>)> {
        let mut bucket = self.buckets.first_entry()?;
        let (tick, budget) = (*bucket.key(), TURN_BUDGET - *spent_count);
        if tick > now.as_micros() / TICK_MICROS || budget == 0 {
            return None;
        }
        let mut indexes = match bucket.get().len().saturating_sub(budget) {
            0 => bucket.remove(),
            remaining_count => bucket.get_mut().split_off(remaining_count),
        };
        self.expired_tick = self.expired_tick.max(tick);
        indexes.retain(|&index| {
            let (word_index, mask) = locate_bit(index);
            self.armed_words[word_index] & mask != 0
        });
        *spent_count += indexes.len();
        Some((Timer(tick), indexes))
    }

    /// The entries due before `limit`, stale ones included.
    pub fn iter_until(&self, limit: Instant) -> impl Iterator<Item = (Timer, u32)> {
        self.buckets
            .range(..=limit.as_micros() / TICK_MICROS)
            .flat_map(|(tick, indexes)| indexes.iter().map(|index| (Timer(*tick), *index)))
    }
}

/// The index of the word, and the mask within it, of the flow at `index`.
#[inline]
fn locate_bit(index: u32) -> (usize, u64) {
    ((index / u64::BITS) as usize, 1 << (index % u64::BITS))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_indexes(queue: &mut TimerQueue, millis: u64) -> Vec<u32> {
        let now = Instant::from_micros(millis * 1000);
        let batches = std::iter::from_fn(|| queue.pop_due(now, &mut 0));
        batches.flat_map(|(_, indexes)| indexes).collect()
    }

    #[test]
    fn a_stopped_timer_is_skipped_and_can_start_again() {
        let (mut queue, mut timers) = (TimerQueue::default(), [Timer::STOPPED; 2]);
        for (index, timer) in (0..).zip(&mut timers) {
            queue.schedule(timer, index, Instant::from_micros(5000));
            queue.schedule(timer, index, Instant::MAX);
        }
        queue.schedule(&mut timers[1], 1, Instant::from_micros(7000));
        assert_eq!(pop_indexes(&mut queue, 5), [1]);
        queue.schedule(&mut timers[0], 0, Instant::from_micros(9000));
        assert_eq!(pop_indexes(&mut queue, 8), [0; 0]);
        assert_eq!(pop_indexes(&mut queue, 9), [0]);
    }
}
