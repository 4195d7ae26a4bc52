//! Detects a queue in the network from the delay and the loss of heartbeats, which share the links
//! with flow traffic. `journal/congestion-control.md` has the measurements.

use std::time::Duration;

use pumice_wire::Instant;

use crate::overload::Deferral;

/// A heartbeat is late if it took this much longer than the fastest recent one. A new connection
/// resends and moves from about 200 ms on, which multiplies its datagrams.
const MAX_QUEUE_DELAY_MICROS: i64 = 150_000;
/// A nonce is echoed within a period and a round trip. This much more shows a queue on the way to the
/// endpoint or in its socket, which delays no heartbeat.
const MAX_ECHO_DELAY: Duration = Duration::from_millis(500);
/// The fastest heartbeat is that of the last one or two windows, so a longer route or a drifting
/// clock counts as a queue for a bounded time.
const BASELINE_WINDOW: Duration = Duration::from_secs(30);
/// A timely heartbeat subtracts 1 from the score, so the score rises when more than half of them are
/// late, or more than a quarter follow a loss.
const LATE_WEIGHT: i32 = 1;
const LOSS_WEIGHT: i32 = 3;
/// A longer run of losses is no sample unless it is late, or every endpoint would report congestion after a partition.
const MAX_LOST_COUNT: u8 = 2;
/// An endpoint gives at most one sample in this time, so that no single one can fake congestion.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// A gateway without samples for this long is cut off, not congested.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
/// Fewer endpoints send too few heartbeats to notice a queue, or its end, within a second.
const MIN_ENDPOINT_COUNT: u32 = 16;
/// After a pause of this process, the heartbeats in its socket are late. It reads them within this time.
const PAUSE_RECOVERY_TIME: Duration = Duration::from_millis(100);
/// The score that means congestion is the heartbeats of a tenth of a period, and at least this.
const MIN_THRESHOLD: i32 = 8;
const THRESHOLD_DIVISOR: u32 = 10;

/// The path of one incarnation's heartbeats to this gateway.
#[derive(Clone, Copy, Debug)]
pub(super) struct HeartbeatPath {
    uptime_millis: u64,
    sequence: u8,
    /// The lowest difference of the two clocks, in the previous and in the current window.
    min_offsets_micros: [i64; 2],
    window_end: Instant,
    next_sample_at: Instant,
    nonce_issued_at: Instant,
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
        next_sample_at: Instant::ZERO,
        nonce_issued_at: Instant::ZERO,
    };

    pub fn is_newest(&self, uptime_millis: u64) -> bool {
        uptime_millis > self.uptime_millis
    }

    /// Returns `None` for the first heartbeat, for one after an outage, and for a replayed or reordered one.
    pub fn take_sample(
        &mut self,
        now: Instant,
        uptime_millis: u64,
        sequence: u8,
    ) -> Option<Sample> {
        if !self.is_newest(uptime_millis) {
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
        let is_late = offset.saturating_sub(*previous.min(current)) > MAX_QUEUE_DELAY_MICROS;
        let sample = match lost_count {
            _ if is_first || now < self.next_sample_at => return None,
            1..=MAX_LOST_COUNT => Sample::AfterLoss,
            _ if is_late => Sample::Late,
            0 => Sample::Timely,
            _ => return None,
        };
        self.next_sample_at = now + MIN_SAMPLE_INTERVAL;
        Some(sample)
    }

    /// Corrects `sample` by the age of the echoed nonce. An old nonce that does not advance is no sample,
    /// because the answers are then lost and not queued.
    pub fn check_echo(
        &mut self,
        now: Instant,
        sample: Option<Sample>,
        issued_at: Instant,
        period: Duration,
    ) -> Option<Sample> {
        let has_advanced = issued_at > std::mem::replace(&mut self.nonce_issued_at, issued_at);
        match sample {
            Some(Sample::Timely) if now - issued_at > period + MAX_ECHO_DELAY => {
                has_advanced.then_some(Sample::Late)
            }
            _ => sample,
        }
    }
}

/// Combines the samples of all endpoints, so that a few slow ones do not count as congestion.
#[derive(Debug, Default)]
pub(super) struct CongestionDetector {
    score: i32,
    /// From the time that the score reaches the threshold until it is 0 again.
    pub is_congested: bool,
    ignored_until: Instant,
    last_sample_at: Instant,
    /// Those in lease or recently lapsed. It does not fall under congestion.
    endpoint_count: u32,
    pub deferral: Deferral,
}

impl CongestionDetector {
    /// Ignores the next samples if the controller's `deadline` passed long ago.
    pub fn detect_pause(&mut self, now: Instant, deadline: Instant) {
        if (now - deadline).as_micros() > MAX_QUEUE_DELAY_MICROS as u128 {
            self.ignored_until = now + PAUSE_RECOVERY_TIME;
        }
    }

    /// Takes the result of a pass over the directory.
    pub fn update_directory(&mut self, now: Instant, endpoint_count: u32) {
        if !self.is_congested || endpoint_count > self.endpoint_count {
            self.endpoint_count = endpoint_count;
        }
        if now - self.last_sample_at > SAMPLE_LIFETIME {
            (self.score, self.is_congested) = (0, false);
        }
    }

    pub fn add_sample(&mut self, now: Instant, sample: Sample) {
        if self.endpoint_count < MIN_ENDPOINT_COUNT || now < self.ignored_until {
            return;
        }
        self.last_sample_at = now;
        let threshold = MIN_THRESHOLD.max((self.endpoint_count / THRESHOLD_DIVISOR) as i32);
        let weight = match sample {
            Sample::Timely => -1,
            Sample::Late => LATE_WEIGHT,
            Sample::AfterLoss => LOSS_WEIGHT,
        };
        self.score = (self.score + weight).clamp(0, threshold);
        self.is_congested = self.score == threshold || self.is_congested && self.score > 0;
        if self.is_congested {
            self.deferral.record_congestion(now, now);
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
            (9_020, 5_010, 5, None),
            (12_010, 8_000, 9, None),
            // The route is now 300 ms longer.
            (40_310, 36_000, 10, Some(Late)),
            (70_310, 66_000, 11, Some(Timely)),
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
            detector.update_directory(Instant::ZERO, 3000);
            for &sample in pattern.iter().cycle().take(3000) {
                detector.add_sample(Instant::ZERO, sample);
            }
            assert_eq!(detector.is_congested, expected, "{pattern:?}");
        }
    }

    #[test]
    fn congestion_needs_recent_samples_and_enough_endpoints() {
        for (millis, endpoint_count, expected) in
            [(2000, 16, true), (2001, 16, false), (0, 15, false)]
        {
            let mut detector = CongestionDetector::default();
            detector.update_directory(Instant::ZERO, endpoint_count);
            (0..8).for_each(|_| detector.add_sample(Instant::ZERO, Late));
            detector.update_directory(get_instant(millis), endpoint_count);
            assert_eq!(detector.is_congested, expected, "at {millis} ms");
        }
    }

    #[test]
    fn short_pause_of_the_congestion_earns_no_further_deferral() {
        let mut detector = CongestionDetector::default();
        detector.update_directory(Instant::ZERO, MIN_ENDPOINT_COUNT);
        for (millis, expected_end_millis) in [(1000, 4000), (3900, 4000), (6900, 9900)] {
            for sample in [[Late; 8], [Timely; 8]].into_iter().flatten() {
                detector.add_sample(get_instant(millis), sample);
            }
            assert!(!detector.is_congested);
            assert_eq!(detector.deferral.end, get_instant(expected_end_millis));
        }
    }
}
