//! Detects a queue in the network from the delay and the loss of heartbeats, which share the links
//! with flow traffic. `journal/congestion-control.md` has the measurements.

use std::time::Duration;

use pumice_wire::Instant;

/// A heartbeat is late if it took this much longer than the fastest recent one. A new connection
/// resends and moves from about 200 ms on, which multiplies its datagrams.
const MAX_QUEUE_DELAY_MICROS: i64 = 150_000;
/// The fastest heartbeat is that of the last one or two windows, so a longer route or a drifting
/// clock counts as a queue for a bounded time.
const BASELINE_WINDOW: Duration = Duration::from_secs(30);
/// A timely heartbeat subtracts 1 from the score, so the score rises when more than half of them are
/// late, or more than a quarter follow a loss.
const LATE_WEIGHT: i32 = 1;
const LOSS_WEIGHT: i32 = 3;
/// A longer run of losses is no sample, or every endpoint would report congestion after a partition.
const MAX_LOST_COUNT: u8 = 2;
/// Fewer endpoints send too few heartbeats to notice a queue, or its end, within a second.
const MIN_ENDPOINT_COUNT: u32 = 16;
/// After a pause of this process, the heartbeats in its socket are late. It reads them within this time.
const PAUSE_RECOVERY_TIME: Duration = Duration::from_millis(100);
/// The score that means congestion is the heartbeats of a tenth of a period, and at least this.
const MIN_THRESHOLD: i32 = 8;
const THRESHOLD_DIVISOR: u32 = 10;
/// A storm passes within this time, so new connections only wait for it. Later they are refused, because
/// an opener that is deferred several times sends as many datagrams as its connection would.
const DEFERRAL_TIME: Duration = Duration::from_secs(3);

/// The path of one incarnation's heartbeats to this gateway.
#[derive(Clone, Copy, Debug)]
pub(super) struct HeartbeatPath {
    uptime_millis: u64,
    sequence: u8,
    /// The lowest difference of the two clocks, in the previous and in the current window.
    min_offsets_micros: [i64; 2],
    window_end: Instant,
}

/// What one heartbeat says about its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sample {
    Timely,
    Late,
    AfterLoss,
}

impl HeartbeatPath {
    pub const UNMEASURED: Self = Self {
        uptime_millis: 0,
        sequence: 0,
        min_offsets_micros: [i64::MAX; 2],
        window_end: Instant::ZERO,
    };

    /// Returns `None` for the first heartbeat, for one after an outage, and for a replayed or reordered one.
    pub fn take_sample(
        &mut self,
        now: Instant,
        uptime_millis: u64,
        sequence: u8,
    ) -> Option<Sample> {
        if uptime_millis <= self.uptime_millis {
            return None;
        }
        let is_first = std::mem::replace(&mut self.uptime_millis, uptime_millis) == 0;
        let lost_count = sequence.wrapping_sub(self.sequence).wrapping_sub(1);
        self.sequence = sequence;
        if now >= self.window_end {
            self.window_end = now + BASELINE_WINDOW;
            self.min_offsets_micros = [self.min_offsets_micros[1], i64::MAX];
        }
        let offset = (now.as_micros()).wrapping_sub(uptime_millis.wrapping_mul(1000)) as i64;
        let [previous, current] = &mut self.min_offsets_micros;
        *current = offset.min(*current);
        let sample = if lost_count > 0 {
            Sample::AfterLoss
        } else if offset.saturating_sub(*previous.min(current)) > MAX_QUEUE_DELAY_MICROS {
            Sample::Late
        } else {
            Sample::Timely
        };
        (!is_first && lost_count <= MAX_LOST_COUNT).then_some(sample)
    }
}

/// Combines the samples of all endpoints, so that a few slow ones do not count as congestion.
#[derive(Debug, Default)]
pub(super) struct CongestionDetector {
    score: i32,
    /// From the time that the score reaches the threshold until it is 0 again.
    pub is_congested: bool,
    ignored_until: Instant,
    last_congested_at: Option<Instant>,
    /// [`DEFERRAL_TIME`] after the start of the congestion, whose shorter pauses do not count.
    pub deferral_end: Instant,
}

impl CongestionDetector {
    /// Ignores the next samples if the controller's `deadline` passed long ago.
    pub fn detect_pause(&mut self, now: Instant, deadline: Instant) {
        if (now - deadline).as_micros() > MAX_QUEUE_DELAY_MICROS as u128 {
            self.ignored_until = now + PAUSE_RECOVERY_TIME;
        }
    }

    pub fn add_sample(&mut self, now: Instant, sample: Sample, endpoint_count: u32) {
        if now < self.ignored_until {
            return;
        }
        let threshold = MIN_THRESHOLD.max((endpoint_count / THRESHOLD_DIVISOR) as i32);
        let weight = match sample {
            _ if endpoint_count < MIN_ENDPOINT_COUNT => -threshold,
            Sample::Timely => -1,
            Sample::Late => LATE_WEIGHT,
            Sample::AfterLoss => LOSS_WEIGHT,
        };
        self.score = (self.score + weight).clamp(0, threshold);
        self.is_congested = self.score == threshold || self.is_congested && self.score > 0;
        if self.is_congested {
            let previous = self.last_congested_at.replace(now);
            if previous.is_none_or(|instant| now - instant >= DEFERRAL_TIME) {
                self.deferral_end = now + DEFERRAL_TIME;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Sample::{AfterLoss, Late, Timely};
    use super::*;

    fn get_instant(millis: u64) -> Instant {
        Instant::from_micros(millis * 1000)
    }

    #[test]
    fn path_compares_each_new_heartbeat_with_the_fastest_recent_one() {
        let mut path = HeartbeatPath::UNMEASURED;
        for (arrival_millis, uptime_millis, sequence, expected) in [
            (5_010, 1_000, 255, None),
            (6_160, 2_000, 0, Some(Timely)),
            (7_161, 3_000, 1, Some(Late)),
            (7_500, 3_000, 1, None),
            (9_010, 5_000, 3, Some(AfterLoss)),
            (12_010, 8_000, 7, None),
            // The route is now 300 ms longer.
            (40_310, 36_000, 8, Some(Late)),
            (70_310, 66_000, 9, Some(Timely)),
        ] {
            let sample = path.take_sample(get_instant(arrival_millis), uptime_millis, sequence);
            assert_eq!(sample, expected, "at {arrival_millis} ms");
        }
    }

    #[test]
    fn congestion_needs_most_heartbeats_late_or_a_quarter_lost() {
        for (pattern, expected) in [
            (&[Late, Timely][..], false),
            (&[Late, Late, Timely], true),
            (&[AfterLoss, Timely, Timely, Timely], false),
            (&[AfterLoss, Timely, Timely], true),
        ] {
            let mut detector = CongestionDetector::default();
            for &sample in pattern.iter().cycle().take(3000) {
                detector.add_sample(Instant::ZERO, sample, 3000);
            }
            assert_eq!(detector.is_congested, expected, "{pattern:?}");
        }
    }

    #[test]
    fn short_pause_of_the_congestion_earns_no_further_deferral() {
        let mut detector = CongestionDetector::default();
        for (millis, expected_end_millis) in [(1000, 4000), (3900, 4000), (6900, 9900)] {
            for sample in [[Late; 8], [Timely; 8]].into_iter().flatten() {
                detector.add_sample(get_instant(millis), sample, MIN_ENDPOINT_COUNT);
            }
            assert!(!detector.is_congested);
            assert_eq!(detector.deferral_end, get_instant(expected_end_millis));
        }
    }
}
