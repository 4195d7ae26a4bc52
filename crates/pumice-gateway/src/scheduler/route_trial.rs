//! Tells a longer route from a queue, by whether the round trip grows with the load.

use std::time::Duration;

/// Round trips are steady if they differ from the first of them by less than it divided by this.
pub(super) const STEADY_DIVISOR: u32 = 32;
/// The consecutive steady round trips that may be a route's.
const MIN_STEADY_COUNT: u8 = 16;
/// A late answer cancels this many timely ones. A queue that overflows has a steady delay, but loses queries.
const LATE_ANSWER_COST: u8 = 8;
/// A trial survives a run of four late answers.
const MAX_CREDIT: u8 = 4 * LATE_ANSWER_COST;

/// The latest run of steady round trips.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SteadyRun {
    first_round_trip: Duration,
    sample_count: u8,
}

impl SteadyRun {
    /// Returns whether `round_trip` is the last of at least [`MIN_STEADY_COUNT`] steady ones.
    pub fn record_round_trip(&mut self, round_trip: Duration) -> bool {
        if round_trip.abs_diff(self.first_round_trip) >= self.first_round_trip / STEADY_DIVISOR {
            (self.first_round_trip, self.sample_count) = (round_trip, 0);
        }
        self.sample_count = self.sample_count.saturating_add(1);
        self.sample_count >= MIN_STEADY_COUNT
    }
}

/// A baseline that was raised on the assumption that the route has become longer.
#[derive(Clone, Copy, Debug)]
pub(super) struct RouteTrial {
    pub former_round_trip: Duration,
    credit: u8,
}

impl RouteTrial {
    pub fn new(former_round_trip: Duration) -> Self {
        Self {
            former_round_trip,
            credit: MAX_CREDIT,
        }
    }

    /// Records an answer under the raised baseline. Returns whether the late ones show a queue.
    pub fn record_answer(&mut self, is_late: bool) -> bool {
        let has_failed = is_late && self.credit < LATE_ANSWER_COST;
        self.credit = match is_late {
            true => self.credit.saturating_sub(LATE_ANSWER_COST),
            false => (self.credit + 1).min(MAX_CREDIT),
        };
        has_failed
    }
}
