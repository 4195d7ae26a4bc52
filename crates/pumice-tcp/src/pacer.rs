//! A token bucket that spreads segments over time.

use core::time::Duration;

use pumice_wire::Instant;

/// The resolution of the caller's timers. A blocked sender waits for this much transmission time.
pub(crate) const TIMER_GRANULARITY_SECONDS: f64 = 0.001;
/// A sender that had nothing to send saves up at most this much transmission time.
const MAX_BURST_SECONDS: f64 = 3.0 * TIMER_GRANULARITY_SECONDS;
/// Two segments draw an ACK without delay.
const MIN_BURST_SEGMENTS: f64 = 2.0;

#[derive(Debug, Default)]
pub(crate) struct Pacer {
    token_count: f64,
    refill_time: Instant,
    /// Whether the last request was refused. The tokens of a late timer are then all kept.
    is_blocked: bool,
}

impl Pacer {
    /// Takes the token for one segment, or returns when to ask again.
    #[inline]
    pub fn take_token(&mut self, now: Instant, segments_per_second: f64) -> Result<(), Instant> {
        if now > self.refill_time {
            self.token_count += (now - self.refill_time).as_secs_f64() * segments_per_second;
            self.refill_time = now;
            if !self.is_blocked {
                let capacity = (MAX_BURST_SECONDS * segments_per_second).max(MIN_BURST_SEGMENTS);
                self.token_count = self.token_count.min(capacity);
            }
        }
        self.is_blocked = self.token_count < 1.0;
        if self.is_blocked {
            let delay = (1.0 - self.token_count) / segments_per_second;
            return Err(now + Duration::from_secs_f64(delay.clamp(TIMER_GRANULARITY_SECONDS, 1.0)));
        }
        self.token_count -= 1.0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_tokens(pacer: &mut Pacer, millis: u64, max_count: usize) -> usize {
        let now = Instant::from_micros(1000 * millis + 1);
        (0..max_count)
            .take_while(|_| pacer.take_token(now, 10_000.0).is_ok())
            .count()
    }

    #[test]
    fn late_timer_loses_no_tokens_but_an_idle_sender_saves_few() {
        let pacer = &mut Pacer::default();
        assert_eq!(count_tokens(pacer, 1, 1000), 10);
        assert_eq!(count_tokens(pacer, 21, 1000), 200);
        assert_eq!(count_tokens(pacer, 22, 1), 1);
        assert_eq!(count_tokens(pacer, 500, 1000), 30);
    }
}
