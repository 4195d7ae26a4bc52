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
#[derive(Debug, Default)]
pub(crate) struct TimerQueue {
    buckets: BTreeMap<u64, Vec<u32>>,
}

impl TimerQueue {
    /// Ensures that the flow at `index` is visited within a tick after `deadline`, or earlier.
    #[inline]
    pub fn schedule(&mut self, timer: &mut Timer, index: u32, deadline: Instant) {
        let tick = deadline.as_micros().div_ceil(TICK_MICROS);
        if tick < timer.0 && deadline != Instant::MAX {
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

    /// Removes entries of the earliest bucket if it is due, and adds their number to `spent_count`,
    /// which starts at 0 in each turn. Returns `None` once that reaches [`TURN_BUDGET`].
    pub fn pop_due(&mut self, now: Instant, spent_count: &mut usize) -> Option<(Timer, Vec<u32>)> {
        let mut bucket = self.buckets.first_entry()?;
        let (tick, budget) = (*bucket.key(), TURN_BUDGET - *spent_count);
        if tick > now.as_micros() / TICK_MICROS || budget == 0 {
            return None;
        }
        let indexes = match bucket.get().len().saturating_sub(budget) {
            0 => bucket.remove(),
            remaining_count => bucket.get_mut().split_off(remaining_count),
        };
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
