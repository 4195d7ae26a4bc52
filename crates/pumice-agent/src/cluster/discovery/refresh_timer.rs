//! When a host next asks whether the gateway list has changed.

use std::time::Duration;

use pumice_wire::Instant;

#[derive(Debug)]
pub(crate) struct RefreshTimer {
    pub deadline: Instant,
    /// The refreshes since the last one that confirmed or replaced the list.
    attempt_count: u8,
}

impl RefreshTimer {
    pub const STOPPED: Self = Self::new(Instant::MAX);

    pub const fn new(deadline: Instant) -> Self {
        Self {
            deadline,
            attempt_count: 0,
        }
    }

    /// Counts an attempt, and schedules its retry after an interval that doubles within these bounds.
    pub fn start_attempt(&mut self, now: Instant, min_interval: Duration, max_interval: Duration) {
        self.deadline = now + max_interval.min(min_interval * (1 << self.attempt_count.min(16)));
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Schedules the next refresh, if an attempt awaits its answer.
    pub fn finish_attempt(&mut self, deadline: Instant) {
        if self.attempt_count > 0 {
            *self = Self::new(deadline);
        }
    }

    /// Whether an attempt awaits its answer.
    pub fn is_pending(&self) -> bool {
        self.attempt_count > 0
    }

    pub fn is_retrying(&self) -> bool {
        self.attempt_count > 1
    }

    pub fn postpone(&mut self, deadline: Instant) {
        self.deadline = self.deadline.max(deadline);
    }

    /// Brings a running timer forward to `deadline`.
    pub fn expedite(&mut self, deadline: Instant) {
        if self.deadline != Instant::MAX {
            self.deadline = self.deadline.min(deadline);
        }
    }
}
