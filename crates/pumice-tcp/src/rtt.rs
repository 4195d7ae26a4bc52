//! Round-trip estimation and the retransmission timeout (RFC 6298).

use core::time::Duration;

const INITIAL_TIMEOUT_MICROS: u64 = 1_000_000;
const MAX_TIMEOUT_MICROS: u64 = 60_000_000;
/// The `G` of RFC 6298. It covers a delayed ACK (40 ms in Linux) on a path without variance.
const MIN_VARIANCE_TERM_MICROS: u64 = 50_000;
/// The backed-off timeout that remains when the peer answers but Karn's rule voids the sample.
const MAX_RETAINED_TIMEOUT: Duration = Duration::from_millis(3200);
/// Enough doublings to take the minimum timeout to the maximum.
const MAX_BACKOFF_COUNT: u8 = 9;
const MAX_REORDERING_STEPS: u8 = 16;

#[derive(Debug)]
pub(crate) struct RttEstimator {
    /// Zero until the first sample.
    smoothed_micros: u32,
    variance_micros: u32,
    min_micros: u32,
    backoff_count: u8,
    /// How often the path has reordered segments. It widens the reordering window.
    reordering_steps: u8,
    min_timeout_millis: u16,
}

impl RttEstimator {
    pub fn new(min_timeout: Duration) -> Self {
        Self {
            smoothed_micros: 0,
            variance_micros: 0,
            min_micros: 0,
            backoff_count: 0,
            reordering_steps: 0,
            min_timeout_millis: u16::try_from(min_timeout.as_millis()).unwrap_or(u16::MAX),
        }
    }

    /// Adds the round-trip time of a segment that was transmitted once, and ends the backoff.
    pub fn add_sample(&mut self, rtt: Duration) {
        let sample = rtt.as_micros().clamp(1, MAX_TIMEOUT_MICROS.into()) as u32;
        if self.smoothed_micros == 0 {
            self.smoothed_micros = sample;
            self.variance_micros = sample / 2;
            self.min_micros = sample;
        } else {
            let deviation = self.smoothed_micros.abs_diff(sample);
            self.variance_micros = (3 * self.variance_micros + deviation) / 4;
            self.smoothed_micros = (7 * self.smoothed_micros + sample) / 8;
            self.min_micros = self.min_micros.min(sample);
        }
        self.end_backoff();
    }

    pub fn end_backoff(&mut self) {
        self.backoff_count = 0;
    }

    pub fn get_smoothed(&self) -> Duration {
        Duration::from_micros(self.smoothed_micros.into())
    }

    pub fn get_min(&self) -> Duration {
        Duration::from_micros(self.min_micros.into())
    }

    /// The retransmission timeout with the current backoff.
    pub fn get_timeout(&self) -> Duration {
        self.get_timeout_after(self.backoff_count)
    }

    /// The retransmission timeout doubled `backoff_count` times.
    pub fn get_timeout_after(&self, backoff_count: u8) -> Duration {
        let base = if self.smoothed_micros == 0 {
            INITIAL_TIMEOUT_MICROS
        } else {
            let variance_term = (4 * u64::from(self.variance_micros)).max(MIN_VARIANCE_TERM_MICROS);
            u64::from(self.smoothed_micros) + variance_term
        };
        let base = base.max(1000 * u64::from(self.min_timeout_millis));
        let micros = base << backoff_count.min(MAX_BACKOFF_COUNT);
        Duration::from_micros(micros.min(MAX_TIMEOUT_MICROS))
    }

    pub fn is_backed_off(&self) -> bool {
        self.backoff_count > 0
    }

    pub fn increase_backoff(&mut self) {
        self.backoff_count = (self.backoff_count + 1).min(MAX_BACKOFF_COUNT);
    }

    /// Drops the backoff of an outage. Some remains until the next sample, because a path whose
    /// round-trip time has grown past the base timeout would otherwise never yield one.
    pub fn limit_backoff(&mut self) {
        while self.is_backed_off() && self.get_timeout() > MAX_RETAINED_TIMEOUT {
            self.backoff_count -= 1;
        }
    }

    pub fn has_seen_reordering(&self) -> bool {
        self.reordering_steps > 0
    }

    pub fn record_reordering(&mut self) {
        self.reordering_steps = (self.reordering_steps + 1).min(MAX_REORDERING_STEPS);
    }

    /// How long an overtaken segment may be late before it counts as lost (RFC 8985, 6.2).
    /// The steps are shares of the smoothed RTT, because jitter can be far above the minimum RTT.
    pub fn get_reordering_window(&self) -> Duration {
        let widened = self.smoothed_micros / u32::from(MAX_REORDERING_STEPS)
            * u32::from(self.reordering_steps);
        Duration::from_micros(widened.max(self.min_micros / 4).into())
    }
}
