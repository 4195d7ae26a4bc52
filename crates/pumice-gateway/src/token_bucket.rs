//! A rate limit with a burst allowance.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pumice_wire::Instant;

/// A bucket holds the tokens of this period, so a burst of one period's rate passes at once.
const BURST_NANOS: u64 = Duration::from_secs(1).as_nanos() as u64;

/// A token bucket, stored as the time at which it is full again (the generic cell rate algorithm).
#[derive(Debug, Default)]
pub(crate) struct TokenBucket {
    full_at_nanos: AtomicU64,
}

impl TokenBucket {
    /// Takes one token if there is one. `rate_per_second` is above 0.
    pub fn try_acquire(&self, now: Instant, rate_per_second: u32) -> bool {
        let take_token = |full_at_nanos| add_deficit(full_at_nanos, now, rate_per_second);
        self.full_at_nanos
            .fetch_update(Relaxed, Relaxed, take_token)
            .is_ok()
    }

    /// Whether [`Self::try_acquire`] would succeed.
    pub fn has_token(&self, now: Instant, rate_per_second: u32) -> bool {
        add_deficit(self.full_at_nanos.load(Relaxed), now, rate_per_second).is_some()
    }
}

/// When a bucket is full again after one more token is taken, if it has one.
fn add_deficit(full_at_nanos: u64, now: Instant, rate_per_second: u32) -> Option<u64> {
    let now_nanos = now.as_micros().saturating_mul(1000);
    let deficit_nanos =
        full_at_nanos.saturating_sub(now_nanos) + BURST_NANOS / u64::from(rate_per_second);
    (deficit_nanos <= BURST_NANOS).then(|| now_nanos.saturating_add(deficit_nanos))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_one_second_of_the_rate_however_long_the_bucket_was_idle() {
        let bucket = TokenBucket::default();
        let count_tokens = |millis: u64| {
            let now = Instant::from_micros(millis * 1000);
            (0..1000).filter(|_| bucket.try_acquire(now, 100)).count()
        };
        assert_eq!([0, 0, 250, 60_000].map(count_tokens), [100, 0, 25, 100]);
    }
}
