//! How many queued misses a worker parks in the recovery table. `journal/miss-queue.md` has the figures.

use std::time::Duration;

use pumice_wire::Instant;

/// The worker parks misses until this many slots are in use. An eighth of the buckets are then full.
const MAX_USED_SLOT_COUNT: usize = 2560;
/// Misses that arrive at shorter intervals, and outnumber the slots, are a burst.
const BURST_ARRIVAL_INTERVAL: Duration = Duration::from_micros(5);
/// Replaces [`MAX_USED_SLOT_COUNT`] during a burst, which needs the core for receiving. A miss that the
/// interface drops returns after up to 1 s, and a queued one only waits for the burst's end.
const BURST_USED_SLOT_COUNT: usize = 256;
/// With a longer queue, the worker waits for this many free slots, so that more queries share a datagram.
const MIN_REFILL_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct SlotWindow {
    /// At the last poll, plus the slots reserved since.
    used_count: usize,
    /// Whether misses arrived at a burst's rate before the last poll.
    has_burst_rate: bool,
    polled_at: Instant,
}

impl SlotWindow {
    /// A poll has left `used_count` slots in use, and `arrival_count` misses were queued since the previous one.
    pub fn record_poll(&mut self, now: Instant, used_count: usize, arrival_count: usize) {
        self.has_burst_rate = BURST_ARRIVAL_INTERVAL * arrival_count as u32 > now - self.polled_at;
        (self.used_count, self.polled_at) = (used_count, now);
    }

    pub fn has_used_slots(&self) -> bool {
        self.used_count > 0
    }

    /// Returns how many of `miss_count` queued misses to park now.
    pub fn reserve_slots(&mut self, miss_count: usize) -> usize {
        let (limit, min_count) = match self.has_burst_rate && miss_count > MAX_USED_SLOT_COUNT {
            true => (BURST_USED_SLOT_COUNT, 0),
            false => (MAX_USED_SLOT_COUNT, MIN_REFILL_COUNT.min(miss_count)),
        };
        let count = miss_count.min(limit.saturating_sub(self.used_count));
        if count < min_count {
            return 0;
        }
        self.used_count += count;
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A window whose first poll, after 3 ms, has these counts.
    fn create_window(used_count: usize, arrival_count: usize) -> SlotWindow {
        let mut window = SlotWindow::default();
        window.record_poll(Instant::from_micros(3000), used_count, arrival_count);
        window
    }

    #[test]
    fn long_queue_waits_for_a_full_refill_and_a_short_one_does_not() {
        let mut window = create_window(2000, 0);
        assert_eq!([5000, 10].map(|count| window.reserve_slots(count)), [0, 10]);
        let mut window = create_window(1500, 0);
        assert_eq!(
            [5000, 10].map(|count| window.reserve_slots(count)),
            [1060, 0]
        );
    }

    #[test]
    fn burst_shrinks_the_window_only_for_a_long_queue_and_only_while_it_lasts() {
        assert_eq!(create_window(0, 2000).reserve_slots(2000), 2000);
        let mut window = create_window(56, 2000);
        assert_eq!(window.reserve_slots(5000), 200);
        window.record_poll(Instant::from_micros(6000), 56, 500);
        assert_eq!(window.reserve_slots(5000), 2504);
    }
}
