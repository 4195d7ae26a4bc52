//! Measures how fast a worker recovers flows, and derives the horizon from that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use pumice_wire::{Horizon, Instant};

/// Flows a second for each worker, until a backlog shows less. It is a fifth of what one core
/// recovers through sockets, since a horizon that is too short is the harmful error.
const ASSUMED_RATE: u32 = 12_500;
/// A backlog must last this long to give a sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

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
        let rate = self.0.load(Ordering::Relaxed);
        self.store(rate + rate.div_ceil(256));
        let millis = flow_count.saturating_mul(1000) / (worker_count.max(1) * u64::from(rate));
        Horizon::from_duration(Duration::from_millis(millis))
    }

    fn store(&self, rate: u32) {
        self.0.store(rate.clamp(1, ASSUMED_RATE), Ordering::Relaxed);
    }
}

/// Counts a worker's requests while it or its link is the bottleneck.
pub(crate) struct RateMeter {
    rate: Arc<RecoveryRate>,
    started_at: Option<Instant>,
    request_count: u32,
}

impl RateMeter {
    pub fn new(rate: Arc<RecoveryRate>) -> Self {
        Self {
            rate,
            started_at: None,
            request_count: 0,
        }
    }

    /// `request_count` is `None` for a turn that has left no backlog.
    pub fn record_turn(&mut self, now: Instant, request_count: Option<u16>) {
        let Some(request_count) = request_count else {
            return (self.started_at, self.request_count) = (None, 0);
        };
        self.request_count += u32::from(request_count);
        let elapsed = now - *self.started_at.get_or_insert(now);
        if elapsed >= SAMPLE_INTERVAL {
            let sample = (self.request_count as f32 / elapsed.as_secs_f32()) as u32;
            // One pause of the process lowers the rate by at most three quarters.
            self.rate
                .store(sample.max(self.rate.0.load(Ordering::Relaxed) / 4));
            (self.started_at, self.request_count) = (None, 0);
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
            meter.record_turn(get_instant(index), (index % 20 > 0).then_some(40));
        }
        assert_eq!(get_seconds(), 1);
        (100..200).for_each(|index| meter.record_turn(get_instant(index), Some(40)));
        assert_eq!(get_seconds(), 4);
        assert_eq!((0..600).map(|_| get_seconds()).min(), Some(1));
    }
}
