//! Decides when a worker sheds new connections.

use std::time::Duration;

use pumice_wire::Instant;

/// A quarter of P4's 2 s leaves time for shedding to take effect.
const BACKLOG_TOLERANCE: Duration = Duration::from_millis(500);
/// A storm passes within this time, so new connections only wait for it. Later they are refused, because
/// an opener that is deferred several times sends as many datagrams as its connection would.
pub(crate) const DEFERRAL_TIME: Duration = Duration::from_secs(3);
/// The backed-off flows are still waiting when a backlog ends, and would all resend at once.
const BACKOFF_HOLD_TIME: Duration = Duration::from_secs(1);

/// The time at which a congestion has lasted for [`DEFERRAL_TIME`]. Shedding interrupts a congestion, so
/// a shorter pause does not count as its end.
#[derive(Debug, Default)]
pub(crate) struct Deferral {
    pub end: Instant,
    last_congested_at: Option<Instant>,
}

impl Deferral {
    /// Records a congestion that has lasted from `start` until `now`.
    pub fn record_congestion(&mut self, start: Instant, now: Instant) {
        let previous = self.last_congested_at.replace(now);
        if previous.is_none_or(|instant| start - instant >= DEFERRAL_TIME) {
            self.end = start + DEFERRAL_TIME;
        }
    }
}

/// What a worker does with new connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Admission {
    /// It serves them.
    #[default]
    Accept,
    /// It drops their SYNs, so that the openers try again later.
    Defer,
    /// It refuses them.
    Refuse,
}

/// A worker sheds from the time that it has had a backlog for [`BACKLOG_TOLERANCE`] and a receive
/// queue is half full, until it has emptied its sockets.
#[derive(Default)]
pub(crate) struct OverloadDetector {
    backlog_start: Option<Instant>,
    deferral: Deferral,
    pub admission: Admission,
    /// Until then, endpoints are told to back off.
    pub backoff_end: Instant,
}

impl OverloadDetector {
    /// Records one turn. `is_queue_half_full` makes system calls, so it runs only when it matters.
    pub fn record_turn(
        &mut self,
        now: Instant,
        has_backlog: bool,
        is_queue_half_full: impl FnOnce() -> bool,
    ) {
        if !has_backlog {
            (self.backlog_start, self.admission) = (None, Admission::Accept);
            return;
        }
        let backlog_start = *self.backlog_start.get_or_insert(now);
        if self.admission != Admission::Accept
            || now - backlog_start >= BACKLOG_TOLERANCE && is_queue_half_full()
        {
            self.backoff_end = now + BACKOFF_HOLD_TIME;
            self.deferral.record_congestion(backlog_start, now);
            self.admission = if now < self.deferral.end {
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
            (3502, true, true, Refuse),
            (3503, false, false, Accept),
            (6502, true, true, Accept),
            (7002, true, true, Defer),
        ] {
            detector.record_turn(Instant::from_micros(millis * 1000), has_backlog, || {
                is_half_full
            });
            assert_eq!(detector.admission, expected, "at {millis} ms");
        }
        assert_eq!(detector.backoff_end, Instant::from_micros(8_002_000));
    }
}
