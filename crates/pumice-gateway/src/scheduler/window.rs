//! A limit on unanswered requests that follows the delay of the answers.

use std::time::Duration;

use pumice_wire::Instant;

/// The window shrinks only if every answer for this long was late, as in CoDel (RFC 8289). Jitter
/// and short pauses leave some answers timely, and a standing queue leaves none.
pub(super) const LATE_INTERVAL: Duration = Duration::from_millis(100);
/// Added in every round trip, so that workers that share a bottleneck converge on equal windows.
const ADDITIVE_INCREASE: f32 = 1.0 / 16.0;

/// Once a round trip, the size is multiplied by the best *timeliness* of that round: the expected
/// round trip divided by the measured one.
#[derive(Debug)]
pub(super) struct Window {
    size: f32,
    initial_size: f32,
    round_started_at: Instant,
    best_timeliness: f32,
    late_since: Option<Instant>,
    /// When the size was last at least one request.
    last_whole_at: Instant,
}

impl Window {
    pub fn new(initial_size: u16) -> Self {
        Self {
            size: initial_size.into(),
            initial_size: initial_size.into(),
            round_started_at: Instant::ZERO,
            best_timeliness: 0.0,
            late_since: None,
            last_whole_at: Instant::ZERO,
        }
    }

    /// The most unanswered requests.
    #[inline]
    pub fn get_size(&self) -> u32 {
        self.size.ceil() as u32
    }

    /// Undoes the shrinking that a longer route has caused.
    pub fn restore_initial_size(&mut self) {
        self.size = self.size.max(self.initial_size);
        self.late_since = None;
    }

    /// Undoes the growth under a baseline that was too long.
    pub fn cancel_growth(&mut self) {
        self.size = self.size.min(self.initial_size);
    }

    /// Whether the latest answer was late.
    pub fn is_late(&self) -> bool {
        self.late_since.is_some()
    }

    /// The pause after each request in a window below one. A passing queue causes no longer one than itself.
    pub fn get_pause(&self, now: Instant, round_trip: Duration) -> Duration {
        round_trip
            .mul_f32((self.size.recip() - 1.0).max(0.0))
            .min(now - self.last_whole_at)
    }

    /// Records the `timeliness` of a request that was sent at `sent_at`.
    pub fn record_sample(
        &mut self,
        now: Instant,
        sent_at: Instant,
        timeliness: f32,
        in_flight_count: u32,
    ) {
        self.best_timeliness = self.best_timeliness.max(timeliness);
        self.late_since = (timeliness < 1.0).then(|| self.late_since.unwrap_or(now));
        if sent_at < self.round_started_at {
            return;
        }
        self.round_started_at = now;
        if self.size >= 1.0 {
            self.last_whole_at = now;
        }
        let factor = std::mem::take(&mut self.best_timeliness).clamp(0.5, 2.0);
        let demand = 2.0 * in_flight_count as f32;
        let late_duration = now - self.late_since.unwrap_or(now);
        if factor >= 1.0 {
            self.size = (self.size * factor + ADDITIVE_INCREASE).min(demand.max(self.initial_size));
        } else if late_duration >= LATE_INTERVAL {
            let used_size = self.size.min(demand.max(2.0));
            self.size = used_size * factor + ADDITIVE_INCREASE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `round_count` round trips of 50 ms with a full window, each with all of `samples`.
    fn run_rounds(window: &mut Window, round_count: usize, samples: &[f32]) {
        for _ in 0..round_count {
            let sent_at = window.round_started_at;
            let count = window.size as u32;
            for &timeliness in samples {
                window.record_sample(
                    sent_at + Duration::from_millis(50),
                    sent_at,
                    timeliness,
                    count,
                );
            }
        }
    }

    #[test]
    fn one_timely_answer_in_each_round_prevents_shrinking() {
        let mut window = Window::new(64);
        run_rounds(&mut window, 20, &[0.1, 0.2, 1.0, 0.1]);
        assert!(window.size >= 64.0, "{window:?}");
    }

    #[test]
    fn standing_queue_halves_the_window_down_to_its_minimum_and_it_doubles_back() {
        let mut window = Window::new(64);
        run_rounds(&mut window, 2, &[0.1]);
        assert_eq!(window.size, 64.0);
        run_rounds(&mut window, 1, &[0.1]);
        assert_eq!(window.size.round(), 32.0);
        run_rounds(&mut window, 20, &[0.1]);
        assert_eq!(
            window
                .get_pause(Instant::MAX, Duration::from_secs(1))
                .as_secs_f32()
                .round(),
            7.0
        );
        run_rounds(&mut window, 9, &[9.0]);
        assert!(window.size >= 64.0, "{window:?}");
    }

    #[test]
    fn unused_window_does_not_grow() {
        let mut window = Window::new(64);
        window.record_sample(Instant::ZERO, Instant::ZERO, 9.0, 0);
        assert_eq!(window.size, 64.0);
    }
}
