//! Decides when a worker sheds new connections.

use std::time::Duration;

use pumice_wire::Instant;

/// A failover storm is a backlog of a few hundred milliseconds that ends by itself, and must not
/// refuse connections. A quarter of P4's 2 s leaves time for shedding to take effect.
const BACKLOG_TOLERANCE: Duration = Duration::from_millis(500);

/// A worker is overloaded from the time that it has had a backlog for [`BACKLOG_TOLERANCE`] and a
/// receive queue is half full, until it has emptied its sockets.
#[derive(Default)]
pub(super) struct OverloadDetector {
    backlog_start: Option<Instant>,
    is_overloaded: bool,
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
            *self = Self::default();
        } else if !self.is_overloaded {
            let backlog_start = *self.backlog_start.get_or_insert(now);
            self.is_overloaded = now - backlog_start >= BACKLOG_TOLERANCE && is_queue_half_full();
        }
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_needs_a_long_and_deep_backlog_and_ends_with_it() {
        let mut detector = OverloadDetector::default();
        for (millis, has_backlog, is_half_full, expected) in [
            (0, true, true, false),
            (499, true, true, false),
            (500, true, false, false),
            (501, true, true, true),
            (502, true, false, true),
            (503, false, false, false),
            (504, true, true, false),
        ] {
            detector.record_turn(Instant::from_micros(millis * 1000), has_backlog, || {
                is_half_full
            });
            assert_eq!(detector.is_overloaded(), expected, "at {millis} ms");
        }
    }
}
