//! Decides when a thread waits between turns, so that it wakes less often and fills its bundles.
//!
//! The wait adds to each round trip, which would slow a flow that sends again as soon as it is
//! answered. So it applies only while many flows resume from idleness, as in a storm or on a server
//! with many keep-alive connections. `journal/tun-speed.md` has the figures.

use std::time::Duration;

use pumice_wire::Instant;

/// A flow that has sent nothing for this long loses at most a few percent of its rate to the wait.
const MIN_IDLE_TIME: Duration = Duration::from_millis(50);
/// The period over which packets are counted.
const WINDOW: Duration = Duration::from_millis(10);
/// The resumed flows in one window, 5,000 a second, below which a turn would gather too few packets.
const MIN_RESUMED_COUNT: u32 = 50;
/// With more packets than this for each resumed flow, busy flows carry most of the traffic.
const MAX_PACKETS_PER_RESUMED_FLOW: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct Moderator {
    window_end: Instant,
    packet_count: u32,
    resumed_count: u32,
    active_until: Instant,
}

impl Moderator {
    /// Records a packet from the kernel, whose flow had sent none for `idle_time`.
    #[inline]
    pub fn record_packet(&mut self, now: Instant, idle_time: Duration) {
        if now >= self.window_end {
            (self.window_end, self.packet_count, self.resumed_count) = (now + WINDOW, 0, 0);
        }
        self.packet_count += 1;
        self.resumed_count += u32::from(idle_time >= MIN_IDLE_TIME);
        if self.resumed_count >= MIN_RESUMED_COUNT
            && self.packet_count <= self.resumed_count * MAX_PACKETS_PER_RESUMED_FLOW
        {
            self.active_until = now + WINDOW;
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        now < self.active_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether moderation is active after 10,000 packets, of which one in `period` resumes a flow.
    fn run_traffic(gap_micros: u64, period: u64) -> bool {
        let (mut moderator, mut now) = (Moderator::default(), Instant::ZERO);
        for index in 0..10_000 {
            now += Duration::from_micros(gap_micros);
            moderator.record_packet(now, MIN_IDLE_TIME * u32::from(index % period == 0));
        }
        assert!(!moderator.is_active(now + WINDOW));
        moderator.is_active(now)
    }

    #[test]
    fn only_many_resuming_flows_start_moderation() {
        assert!(run_traffic(20, 2));
        assert!(!run_traffic(1000, 1), "sparse traffic");
        assert!(!run_traffic(2, 20), "mostly busy flows");
    }
}
