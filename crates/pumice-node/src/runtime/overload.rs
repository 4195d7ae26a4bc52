//! Decides when a worker sheds new connections.

use std::time::Duration;

use pumice_wire::Instant;

/// A quarter of P4's 2 s leaves time for shedding to take effect.
const BACKLOG_TOLERANCE: Duration = Duration::from_millis(500);
/// A failover storm is a backlog that ends by itself, so it only delays connections. One that lasts
/// this long is a lack of capacity, and openers are better served by a refusal.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// The backed-off flows are still waiting when a backlog ends, and would all resend at once.
const BACKOFF_HOLD_TIME: Duration = Duration::from_secs(1);

/// What a worker does with new connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Admission {
    #[default]
    Accept,
    Defer,
    Refuse,
}

/// A worker sheds from the time that it has had a backlog for [`BACKLOG_TOLERANCE`] and a receive
/// queue is half full, until it has emptied its sockets.
#[derive(Default)]
pub(super) struct OverloadDetector {
    backlog_start: Option<Instant>,
    pub(super) admission: Admission,
    /// Until then, endpoints are told to back off.
    pub(super) backoff_end: Instant,
}

impl OverloadDetector {
    /// Records one turn. `is_queue_half_full` makes system calls, so it runs only when it matters.
    pub(super) fn record_turn(
        &mut self,
        now: Instant,
        has_backlog: bool,
        is_queue_half_full: impl FnOnce() -> bool,
    ) {
        if !has_backlog {
            (self.backlog_start, self.admission) = (None, Admission::Accept);
            return;
        }
        let backlog_time = now - *self.backlog_start.get_or_insert(now);
        if self.admission != Admission::Accept
            || backlog_time >= BACKLOG_TOLERANCE && is_queue_half_full()
        {
            self.backoff_end = now + BACKOFF_HOLD_TIME;
            self.admission = if backlog_time < REFUSAL_DELAY {
                Admission::Defer
            } else {
                Admission::Refuse
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::{Accept, Defer, Refuse};
    use super::*;

    #[test]
    fn shedding_needs_a_long_and_deep_backlog_and_ends_with_it() {
        let mut detector = OverloadDetector::default();
        for (millis, has_backlog, is_half_full, expected) in [
            (0, true, true, Accept),
            (499, true, true, Accept),
            (500, true, false, Accept),
            (501, true, true, Defer),
            (2999, true, false, Defer),
            (3000, true, false, Refuse),
            (3001, false, false, Accept),
            (3002, true, true, Accept),
        ] {
            detector.record_turn(Instant::from_micros(millis * 1000), has_backlog, || {
                is_half_full
            });
            assert_eq!(detector.admission, expected, "at {millis} ms");
        }
        assert_eq!(detector.backoff_end, Instant::from_micros(4_000_000));
    }
}
