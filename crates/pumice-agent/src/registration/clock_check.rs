//! Compares a process's uptime with the gateways' clocks, to show that its VM has never been suspended.

use pumice_wire::{HeartbeatAck, compute_max_drift_millis};

/// The most that gateways' wall clocks may differ. It is below a default lease, and only a suspension for
/// longer than that can reverse the order of two processes that have ranks.
const MAX_SKEW_MILLIS: u64 = 1000;

/// The process's start on the gateways' clocks, which a suspension delays.
#[derive(Debug, Default)]
pub(super) struct ClockCheck {
    /// The latest lower bound that any answer has given, in milliseconds.
    min_start: Option<i64>,
    /// The earliest upper bound. Only the answer to a heartbeat gives one.
    max_start: Option<i64>,
    /// Whether the process may have been suspended. A gateway with a wrong clock has the same effect.
    pub has_failed: bool,
}

impl ClockCheck {
    /// Records `ack`, which arrives at `uptime_millis`.
    pub fn record_ack(&mut self, ack: &HeartbeatAck, uptime_millis: u64) {
        let get_start = |uptime_millis: u64| {
            ((ack.nonce.issued_micros / 1000) as i64).saturating_sub_unsigned(uptime_millis)
        };
        self.min_start = self.min_start.max(Some(get_start(uptime_millis)));
        if ack.echoed_uptime_millis != 0 {
            let start = get_start(ack.echoed_uptime_millis);
            self.max_start = Some(self.max_start.map_or(start, |old| old.min(start)));
        }
        let limit = MAX_SKEW_MILLIS + compute_max_drift_millis(uptime_millis);
        self.has_failed |= self.get_error_millis().is_some_and(|error| error > limit);
    }

    /// The most that the uptime omits, or `None` if that is unknown.
    pub fn get_error_millis(&self) -> Option<u64> {
        let error = self.min_start?.saturating_sub(self.max_start?);
        (!self.has_failed).then_some(error.max(0) as u64)
    }
}
