//! Decides whether a thread that has run out of work polls or sleeps.

use std::time::Duration;

use pumice_wire::Instant;

/// The consecutive short gaps that start polling. Sparse traffic rarely has that many.
const MIN_BACKOFF: f32 = 8.0;
/// After a long period of failed polls, polling resumes within this many short gaps.
const MAX_BACKOFF: f32 = 4096.0;
/// A successful poll multiplies the backoff by this, and a failed one by 2. So polling continues
/// while fewer than about 1 in 45 fail.
const BACKOFF_DECAY: f32 = 63.0 / 64.0;
/// While the processes of an exchange sleep, its gaps include their wake-ups, which polling would
/// remove. So the timeout is multiplied by this until polling has lasted [`WARM_UP_GAP_COUNT`] gaps.
const WARM_UP_FACTOR: u32 = 3;
/// Enough for the other processes, which see the same gaps, to start polling too.
const WARM_UP_GAP_COUNT: u32 = 8;

/// Polls for up to a timeout after each activity, but only while the next activity nearly always
/// comes within that timeout. Sparse traffic therefore costs no CPU time, and neither does a
/// shared core, where polling would delay the peer. `journal/adaptive-polling.md` has the figures.
#[derive(Clone, Debug)]
pub struct BusyPoll {
    timeout: Duration,
    last_activity_time: Instant,
    /// The short gaps that must pass before the warm-up ends. Polling resumes when it begins.
    remaining_gap_count: u32,
    /// The short gaps between the next failed poll and the warm-up.
    backoff: f32,
}

impl BusyPoll {
    /// Above nearly all gaps of a local exchange whose relaying processes poll.
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_micros(500);

    /// A `timeout` of 0 never polls.
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            last_activity_time: Instant::ZERO,
            remaining_gap_count: MIN_BACKOFF as u32 + WARM_UP_GAP_COUNT,
            backoff: MIN_BACKOFF,
        }
    }

    /// Call this once for each turn that has received or sent something.
    pub fn record_activity(&mut self, now: Instant) {
        let is_gap_short = now < self.get_deadline();
        self.last_activity_time = now;
        match (self.remaining_gap_count, is_gap_short) {
            (0, true) => self.backoff = (self.backoff * BACKOFF_DECAY).max(MIN_BACKOFF),
            (..=WARM_UP_GAP_COUNT, false) => {
                self.remaining_gap_count = self.backoff as u32 + WARM_UP_GAP_COUNT;
                self.backoff = (self.backoff * 2.0).min(MAX_BACKOFF);
            }
            (count, true) => self.remaining_gap_count = count - 1,
            (count, false) => {
                self.remaining_gap_count = count.max(MIN_BACKOFF as u32 + WARM_UP_GAP_COUNT)
            }
        }
    }

    /// Returns whether to look for input again without sleeping. If so, it first yields the core to
    /// any runnable thread, which may be the one that produces the input.
    pub fn begin_poll(&self, now: Instant) -> bool {
        let is_polling = self.remaining_gap_count <= WARM_UP_GAP_COUNT && now < self.get_deadline();
        if is_polling {
            std::thread::yield_now();
        }
        is_polling
    }

    /// The time from which the current gap is no longer short.
    fn get_deadline(&self) -> Instant {
        match self.remaining_gap_count {
            0 => self.last_activity_time + self.timeout,
            _ => self.last_activity_time + self.timeout.saturating_mul(WARM_UP_FACTOR),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_micros(500);

    /// Returns how many of the gaps, each in microseconds, began with polling.
    fn count_polls(poll: &mut BusyPoll, gaps: impl IntoIterator<Item = u64>) -> usize {
        let is_polled = |gap: &u64| {
            let is_polling = poll.begin_poll(poll.last_activity_time);
            poll.record_activity(poll.last_activity_time + Duration::from_micros(*gap));
            is_polling
        };
        gaps.into_iter().filter(is_polled).count()
    }

    #[test]
    fn polling_starts_after_short_gaps_and_ends_at_the_timeout() {
        let mut poll = BusyPoll::new(TIMEOUT);
        assert_eq!(count_polls(&mut poll, [100; 20]), 12);
        assert!(!poll.begin_poll(poll.last_activity_time + TIMEOUT));
        assert_eq!(count_polls(&mut BusyPoll::new(Duration::ZERO), [0; 20]), 0);
    }

    #[test]
    fn gaps_above_the_timeout_keep_polling_only_if_it_shortens_them() {
        let mut poll = BusyPoll::new(TIMEOUT);
        assert_eq!(count_polls(&mut poll, [700; 10]), 2);
        assert_eq!(count_polls(&mut poll, [200; 100]), 100);
        assert!(count_polls(&mut poll, vec![700; 100_000]) < 400);
    }

    #[test]
    fn sparse_requests_with_fast_responses_are_never_polled() {
        let gaps = [100, 100, 100, 5000].repeat(1000);
        assert_eq!(count_polls(&mut BusyPoll::new(TIMEOUT), gaps), 0);
    }

    #[test]
    fn frequent_failures_stop_polling_and_rare_ones_do_not() {
        let build_gaps =
            |period| (1..=100_000).map(move |index| if index % period == 0 { 5000 } else { 100 });
        let mut poll = BusyPoll::new(TIMEOUT);
        assert!(count_polls(&mut poll, build_gaps(20)) < 1000);
        assert!(count_polls(&mut poll, build_gaps(500)) > 90_000);
    }
}
