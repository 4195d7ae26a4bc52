//! Tells a recovery storm from the recoveries that idle flows always cause.

use super::Status;

/// The minimum recoveries a second that count as a storm.
const MIN_STORM_RATE: f64 = 100.0;
/// The minimum ratio of a storm's recovery rate to the baseline rate.
const MIN_STORM_FACTOR: f64 = 4.0;
/// The weight of one sample in the baseline rate. A sustained rise stops counting as a storm after about 30
/// s.
const SAMPLE_WEIGHT: f64 = 0.01;

#[derive(Default)]
pub(super) struct StormDetector {
    usual_rate: f64,
    /// The sample before the current storm.
    start: Option<Status>,
}

impl StormDetector {
    pub(super) fn log_transition(&mut self, old: &Status, new: &Status) {
        let recovery_rate = new.get_rate(old, "event.session_recovered");
        let pending_count = new.get_gauge("recovery.sessions");
        match (
            self.is_storm_rate(recovery_rate + pending_count as f64),
            &self.start,
        ) {
            (true, None) => {
                tracing::warn!(
                    recoveries_per_s = recovery_rate.round(),
                    pending_count,
                    "recovery storm began"
                );
                self.start = Some(old.clone());
            }
            (false, Some(start)) => {
                tracing::info!(
                    duration_s = (old.uptime_s - start.uptime_s).round(),
                    recovered_count = new.get_increase(start, "event.session_recovered"),
                    timed_out_count = new.get_increase(start, "event.query_timed_out"),
                    "recovery storm ended"
                );
                self.start = None;
            }
            _ => {}
        }
    }

    fn is_storm_rate(&mut self, rate: f64) -> bool {
        let threshold = MIN_STORM_RATE.max(self.usual_rate * MIN_STORM_FACTOR);
        self.usual_rate += (rate - self.usual_rate) * SAMPLE_WEIGHT;
        rate >= threshold
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_rate_is_not_a_storm_and_a_burst_above_it_is() {
        let mut detector = StormDetector::default();
        assert!(!detector.is_storm_rate(99.0));
        let sample_count = (0..600).filter(|_| detector.is_storm_rate(5000.0)).count();
        assert!((1..40).contains(&sample_count), "{sample_count}");
        assert!(!detector.is_storm_rate(10_000.0));
        assert!(detector.is_storm_rate(100_000.0));
    }
}
