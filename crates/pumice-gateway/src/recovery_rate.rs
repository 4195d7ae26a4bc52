//! Measures how fast a worker drains its backlog, and derives the horizon from that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use pumice_wire::{Horizon, Instant};

use crate::input_backlog::STORM_SLOWDOWN;

/// Flows a second for each worker, until a backlog shows less. It is a fifth of what one core
/// recovers through sockets, since a horizon that is too short is the harmful error.
const ASSUMED_RATE: u32 = 12_500;
/// A backlog lowers the horizon's rate once for each time that it has lasted this long.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// One worker's recoveries a second. Workers lower it, and the controller lets it return.
pub(crate) struct RecoveryRate(AtomicU32);

impl Default for RecoveryRate {
    fn default() -> Self {
        Self(AtomicU32::new(ASSUMED_RATE))
    }
}

impl RecoveryRate {
    /// The horizon of `flow_count` flows on `worker_count` workers. Each call raises the rate by
    /// 1/256, so a sample from a pause of the process is forgotten after some minutes.
    pub fn update_horizon(&self, flow_count: u64, worker_count: u64) -> Horizon {
        let rate = self.0.load(Relaxed);
        self.store(rate + rate.div_ceil(256));
        let millis = flow_count.saturating_mul(1000) / (worker_count.max(1) * u64::from(rate));
        Horizon::from_duration(Duration::from_millis(millis))
    }

    fn store(&self, rate: u32) {
        self.0.store(rate.clamp(1, ASSUMED_RATE), Relaxed);
    }
}

/// Counts the requests that leave a worker's queue while it or its link is the bottleneck.
pub(crate) struct RateMeter {
    shared_rate: Arc<RecoveryRate>,
    /// The current backlog's duration, less what has decayed.
    span: Option<std::ops::Range<Instant>>,
    request_count: u32,
    /// The requests that would have started in `span`, had the worker not preferred to read a storm.
    possible_count: u32,
}

impl RateMeter {
    pub fn new(shared_rate: Arc<RecoveryRate>) -> Self {
        Self {
            shared_rate,
            span: None,
            request_count: 0,
            possible_count: 0,
        }
    }

    /// The requests a second in the current backlog, which is infinite without one.
    pub fn get_rate(&self) -> f32 {
        self.compute_rate(self.request_count)
    }

    /// The same, once the worker has read its input.
    pub fn get_drain_rate(&self) -> f32 {
        self.compute_rate(self.possible_count)
    }

    fn compute_rate(&self, count: u32) -> f32 {
        let duration = (self.span.as_ref()).map_or(Duration::ZERO, |span| span.end - span.start);
        count.max(1) as f32 / duration.as_secs_f32()
    }

    /// `request_count` is `None` for a turn that has left no backlog. A turn that has read a storm `is_throttled`.
    pub fn record_turn(&mut self, now: Instant, request_count: Option<u32>, is_throttled: bool) {
        let start = self.span.as_ref().map_or(now, |span| span.start);
        self.span = request_count.map(|_| start..now);
        self.request_count = request_count.map_or(0, |count| self.request_count + count);
        let weight = if is_throttled { STORM_SLOWDOWN } else { 1 };
        self.possible_count = request_count.map_or(0, |count| self.possible_count + count * weight);
        if self.span.is_some() && now - start >= SAMPLE_INTERVAL {
            // One pause of the process lowers the rate by at most three quarters.
            let min_rate = self.shared_rate.0.load(Relaxed) / 4;
            (self.shared_rate).store(min_rate.max(self.get_rate() as u32));
            self.span = Some(start + (now - start) / 2..now);
            self.request_count /= 2;
            self.possible_count /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_backlog_lengthens_the_horizon_and_only_for_a_while() {
        let rate = Arc::<RecoveryRate>::default();
        let mut meter = RateMeter::new(Arc::clone(&rate));
        let get_seconds = || rate.update_horizon(50_000, 4).as_duration().as_secs();
        let get_instant = |turn_index: u64| Instant::from_micros(turn_index * 10_000);
        for index in 0..100 {
            meter.record_turn(get_instant(index), (index % 20 > 0).then_some(40), false);
        }
        assert_eq!(get_seconds(), 1);
        (100..200).for_each(|index| meter.record_turn(get_instant(index), Some(40), false));
        assert_eq!((meter.get_rate() / 100.0).round(), 40.0);
        assert_eq!(get_seconds(), 4);
        assert_eq!((0..600).map(|_| get_seconds()).min(), Some(1));
    }

    #[test]
    fn reading_a_storm_lowers_the_rate_of_the_horizon_but_not_that_of_the_estimate() {
        let rate = Arc::<RecoveryRate>::default();
        let mut meter = RateMeter::new(Arc::clone(&rate));
        for index in 0..100 {
            meter.record_turn(Instant::from_micros(index * 10_000), Some(40), true);
        }
        assert_eq!((meter.get_drain_rate() / 1000.0).round(), 16.0);
        assert_eq!(rate.update_horizon(50_000, 4).as_duration().as_secs(), 4);
    }
}
