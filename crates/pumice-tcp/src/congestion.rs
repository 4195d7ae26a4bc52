//! CUBIC congestion control (RFC 9438), counted in bytes.

use core::time::Duration;

use pumice_wire::Instant;

/// RFC 6928.
const INITIAL_WINDOW_SEGMENTS: u32 = 10;
const MAX_WINDOW_BYTES: u32 = 1 << 30;
const CUBIC_C: f64 = 0.4;
const CUBIC_BETA: f64 = 0.7;
const RENO_ALPHA: f64 = 3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA);

/// The part of the congestion state that an idle connection keeps.
#[derive(Clone, Debug)]
pub(crate) struct Congestion {
    window: u32,
    slow_start_threshold: u32,
    /// `W_max`: the window at which the last loss occurred.
    loss_window: u32,
}

/// One period of congestion avoidance. It ends with a loss or when the send buffer is empty.
#[derive(Debug)]
pub(crate) struct Epoch {
    start_time: Instant,
    /// `K`: the time from `start_time` until the window is back at `W_max`.
    plateau_seconds: f32,
    /// Growth of less than a byte, carried to the next ACK.
    remainder: f32,
    /// `W_est`: the window that Reno would have.
    reno_window: f64,
}

impl Congestion {
    pub fn new(segment_size: u32) -> Self {
        Self {
            window: INITIAL_WINDOW_SEGMENTS * segment_size,
            slow_start_threshold: u32::MAX,
            loss_window: 0,
        }
    }

    pub fn get_window(&self) -> u32 {
        self.window
    }

    pub fn is_in_slow_start(&self) -> bool {
        self.window < self.slow_start_threshold
    }

    pub fn grow_in_slow_start(&mut self, delivered_bytes: u32) {
        let limit = self.slow_start_threshold.min(MAX_WINDOW_BYTES);
        self.window = self.window.saturating_add(delivered_bytes).min(limit);
    }

    pub fn start_epoch(&mut self, now: Instant, segment_size: u32) -> Epoch {
        self.loss_window = self.loss_window.max(self.window);
        let missing_segments = f64::from(self.loss_window - self.window) / f64::from(segment_size);
        Epoch {
            start_time: now,
            plateau_seconds: (missing_segments / CUBIC_C).cbrt() as f32,
            remainder: 0.0,
            reno_window: self.window.into(),
        }
    }

    /// RFC 9438, 4.2 to 4.5. `target_time` is one round trip from now.
    pub fn grow_in_avoidance(
        &mut self,
        epoch: &mut Epoch,
        target_time: Instant,
        delivered_bytes: u32,
        segment_size: u32,
    ) {
        let (window, segment_size) = (f64::from(self.window), f64::from(segment_size));
        let loss_window = f64::from(self.loss_window);
        let delivered_share = (f64::from(delivered_bytes) / window).min(1.0);
        let alpha = if epoch.reno_window < loss_window {
            RENO_ALPHA
        } else {
            1.0
        };
        epoch.reno_window += alpha * segment_size * delivered_share;

        let offset =
            (target_time - epoch.start_time).as_secs_f64() - f64::from(epoch.plateau_seconds);
        let cubic_window = CUBIC_C * offset * offset * offset * segment_size + loss_window;
        let growth = (cubic_window.clamp(window, 1.5 * window) - window) * delivered_share;
        let grown = (window + growth + f64::from(epoch.remainder)).max(epoch.reno_window);
        epoch.remainder = grown.fract() as f32;
        self.window = (grown as u32).min(MAX_WINDOW_BYTES);
    }

    /// Multiplicative decrease with fast convergence (RFC 9438, 4.6 and 4.7).
    pub fn handle_loss(&mut self, segment_size: u32) {
        let window = f64::from(self.window);
        self.loss_window = if self.window < self.loss_window {
            (window * (1.0 + CUBIC_BETA) / 2.0) as u32
        } else {
            self.window
        };
        self.slow_start_threshold = ((window * CUBIC_BETA) as u32).max(2 * segment_size);
        self.window = self.slow_start_threshold;
    }

    /// RFC 9438, 4.8. Consecutive timeouts lower the threshold once (RFC 5681, 3.1).
    pub fn handle_timeout(&mut self, segment_size: u32) {
        if self.window > segment_size {
            self.handle_loss(segment_size);
        }
        self.window = segment_size;
        self.loss_window = 0;
    }

    /// Returns to the initial window after more than `timeout` without sending (RFC 5681, 4.1).
    pub fn restart_after_idle(
        &mut self,
        idle_time: Duration,
        timeout: Duration,
        segment_size: u32,
    ) {
        if idle_time > timeout {
            self.slow_start_threshold = self.slow_start_threshold.max(self.window / 4 * 3);
            self.window = self.window.min(INITIAL_WINDOW_SEGMENTS * segment_size);
        }
    }
}
