//! Refuses a host's own connections while they only lengthen a queue.

use std::time::Duration;

use pumice_wire::Instant;

/// A handshake is late if it takes this much longer than the fastest one with its acceptor. The limit
/// changes once in each period of this length.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(150);
/// The consecutive late periods that start the limit, each weighted by its delay in units of
/// [`TARGET_DELAY`]. A passing storm has fewer.
const LATE_PERIOD_LIMIT: u8 = 20;
/// The handshakes that one pause has delayed complete within two periods, which must not start the limit.
const MAX_PERIOD_WEIGHT: u8 = LATE_PERIOD_LIMIT / 2 - 1;
const MIN_HANDSHAKE_LIMIT: u32 = 16;

/// Limits the handshakes in flight. No gateway sees the queue in an opener's socket or on its link,
/// and established flows wait in that queue too. Only completed handshakes count, so that a dead
/// destination causes no limit.
#[derive(Debug)]
pub(crate) struct ConnectLimiter {
    period_end: Instant,
    pub has_completed_handshake: bool,
    /// The late handshakes of this period, less the timely ones.
    late_balance: i32,
    late_period_count: u8,
    /// `u32::MAX` while there is no limit.
    handshake_limit: u32,
    pub handshake_count: u32,
}

impl ConnectLimiter {
    pub const UNLIMITED: Self = Self {
        period_end: Instant::ZERO,
        has_completed_handshake: false,
        late_balance: 0,
        late_period_count: 0,
        handshake_limit: u32::MAX,
        handshake_count: 0,
    };

    /// Whether the host may start another handshake. A limit lapses when none completes.
    pub fn is_admitting(&self, now: Instant) -> bool {
        self.handshake_count < self.handshake_limit || self.is_stale(now)
    }

    pub fn is_first_handshake_pending(&self) -> bool {
        self.handshake_count > 0 && !self.has_completed_handshake
    }

    fn is_stale(&self, now: Instant) -> bool {
        now > self.period_end + 3 * TARGET_DELAY * LATE_PERIOD_LIMIT.into()
    }

    /// Records a handshake that took `delay` longer than the fastest one with its acceptor.
    pub fn handle_completion(&mut self, now: Instant, delay: Duration) {
        if self.is_stale(now) {
            (self.late_period_count, self.handshake_limit) = (0, u32::MAX);
        }
        let lateness = delay.div_duration_f32(TARGET_DELAY);
        self.late_balance += if lateness > 1.0 { 1 } else { -1 };
        if now < self.period_end {
            return;
        }
        self.period_end = now + TARGET_DELAY;
        if std::mem::take(&mut self.late_balance) <= 0 {
            self.late_period_count = 0;
            self.handshake_limit = (self.handshake_limit).saturating_add(self.handshake_limit / 8);
            return;
        }
        self.late_period_count = self
            .late_period_count
            .saturating_add((lateness as u8).clamp(1, MAX_PERIOD_WEIGHT));
        if self.late_period_count >= LATE_PERIOD_LIMIT {
            let limit = self.handshake_limit.min(self.handshake_count) / 2;
            self.handshake_limit = limit.max(MIN_HANDSHAKE_LIMIT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    /// Completes a handshake every 10 ms of `span_millis`, of which `late_percent` take 200 ms.
    fn complete_handshakes(
        limiter: &mut ConnectLimiter,
        span_millis: std::ops::Range<u64>,
        late_percent: u64,
    ) -> bool {
        for millis in span_millis.clone().step_by(10) {
            let duration_millis = if millis % 100 < late_percent { 200 } else { 20 };
            limiter.handle_completion(to_instant(millis), Duration::from_millis(duration_millis));
        }
        limiter.is_admitting(to_instant(span_millis.end))
    }

    #[test]
    fn only_a_lasting_queue_limits_handshakes() {
        let mut limiter = ConnectLimiter::UNLIMITED;
        limiter.handshake_count = 200;
        assert!(complete_handshakes(&mut limiter, 0..10_000, 30));
        assert!(complete_handshakes(&mut limiter, 10_000..12_500, 100));
        assert!(complete_handshakes(&mut limiter, 12_500..13_000, 0));
        assert!(!complete_handshakes(&mut limiter, 13_000..17_000, 100));
        assert!(limiter.is_admitting(to_instant(30_000)));
        assert!(complete_handshakes(&mut limiter, 17_000..25_000, 0));
    }
}
