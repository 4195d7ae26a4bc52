//! Detects a queue in the host's own network interface, as Linux's TCP Small Queues do.
//!
//! A congestion controller needs many round trips to learn that the uplink has slowed down. Until
//! then its data would queue ahead of the heartbeats and of every other flow.

use std::time::Duration;

use pumice_wire::Instant;

/// The kernel memory that may always be queued. It is about 40 ms at 4 Mbit/s.
const MIN_QUEUE_LIMIT_BYTES: usize = 32 << 10;
/// The queue may also hold half of what was sent in about this time.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(4);
/// The heartbeats and probes of 3 s, which stay charged to the socket while a gateway on the host's own
/// link answers no neighbour solicitation. They are ahead of no other datagram.
const SILENT_GATEWAY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct UplinkMonitor {
    /// The bytes sent since the last check.
    unchecked_bytes: usize,
    /// The bytes sent before it, each weighted less with its age.
    recent_bytes: f32,
    check_time: Instant,
    is_congested: bool,
}

impl UplinkMonitor {
    pub fn record_sent(&mut self, byte_count: usize) {
        self.unchecked_bytes += byte_count;
    }

    /// Returns whether bulk data must wait. It rarely calls `get_queued_bytes` under a light load.
    pub fn check_congestion(
        &mut self,
        now: Instant,
        get_queued_bytes: impl FnOnce() -> usize,
        count_silent_gateways: impl FnOnce() -> usize,
    ) -> bool {
        if self.is_congested || self.unchecked_bytes >= MIN_QUEUE_LIMIT_BYTES / 4 {
            let elapsed = now - std::mem::replace(&mut self.check_time, now);
            self.recent_bytes += std::mem::take(&mut self.unchecked_bytes) as f32;
            self.recent_bytes *= RATE_TIME_CONSTANT.div_duration_f32(RATE_TIME_CONSTANT + elapsed);
            let limit_bytes = MIN_QUEUE_LIMIT_BYTES + self.recent_bytes as usize / 2;
            self.is_congested = (get_queued_bytes().checked_sub(limit_bytes))
                .is_some_and(|excess| excess > SILENT_GATEWAY_BYTES * count_silent_gateways());
        }
        self.is_congested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_limit_follows_the_send_rate() {
        let (mut monitor, mut now) = (UplinkMonitor::default(), Instant::ZERO);
        for (bytes_per_milli, queued_bytes, expected) in [
            (1_000_000, 1_000_000, false),
            (500, 100_000, true),
            (0, 10_000, false),
        ] {
            for _ in 0..100 {
                now += Duration::from_millis(1);
                monitor.record_sent(bytes_per_milli);
                monitor.check_congestion(now, || queued_bytes, || 0);
            }
            assert_eq!(monitor.is_congested, expected, "{bytes_per_milli} bytes/ms");
        }
    }
}
