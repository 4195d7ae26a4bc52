//! Paces the queries to one holder, and measures its round trip.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

use super::RecoveryId;

/// The most unanswered queries of one worker to one holder: five datagrams, and about forty of
/// answers. Further queries wait in the queue.
const WINDOW_SIZE: usize = 512;
const INITIAL_TIMEOUT: Duration = Duration::from_millis(20);
/// Below this, a holder that merely waits for a core would get every query twice.
const MIN_TIMEOUT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct QueryWindow {
    pub(super) in_flight_count: usize,
    /// May name recoveries that have ended since. Its live part is bounded by the table.
    pub(super) queue: VecDeque<RecoveryId>,
    /// Whether the holder is among those whose queue the next flush serves.
    pub(super) is_scheduled: bool,
    smoothed_round_trip: Option<Duration>,
    pub last_answer_at: Instant,
}

impl QueryWindow {
    pub(super) fn has_capacity(&self) -> bool {
        self.in_flight_count < WINDOW_SIZE
    }

    /// How long to wait for the answer to a first query.
    pub fn get_timeout(&self) -> Duration {
        (self.smoothed_round_trip).map_or(INITIAL_TIMEOUT, |time| (time * 3).max(MIN_TIMEOUT))
    }

    /// `first_sent_at` is used even after a retry: a sample that is too long is harmless, while
    /// discarding it would never measure a holder that is slower than the timeout.
    pub(super) fn record_answer(&mut self, now: Instant, first_sent_at: Instant) {
        let sample = now - first_sent_at;
        let smoothed = self.smoothed_round_trip.unwrap_or(sample);
        self.smoothed_round_trip = Some((smoothed * 7 + sample) / 8);
        self.last_answer_at = now;
    }
}
