//! Congestion control for heartbeats: lengthens their period while many arrive late.
//!
//! Only heartbeats that arrive are evidence, so dead endpoints change nothing.
//! `journal/bugs/cpu-shortage-sustains-itself.md` has the measurements.

use std::time::Duration;

use pumice_wire::Instant;

use crate::controller::context::Context;

/// The period grows until heartbeats have their configured rate divided by this. A gateway that gets fewer anyway
/// is not overloaded by them, and keeps its period.
const MAX_RATE_DIVISOR: u32 = 8;
/// The longest period that endpoints follow.
const MAX_PERIOD: Duration = Duration::from_secs(60);
/// The period shrinks by the elapsed time divided by this, so it changes little within one lease.
const DECAY_DIVISOR: u32 = 16;
/// One late or lapsed heartbeat in this many shows congestion.
const CONGESTED_SHARE_DIVISOR: u32 = 3;
/// One lapsed heartbeat in this many shows that the congestion stalls established flows.
const LAPSED_SHARE_DIVISOR: u32 = 8;
/// New connections are refused after this many such samples in a row. The end of a pause or a partition gives two.
const MIN_LAPSED_SAMPLE_COUNT: u32 = 3;
/// A sample lasts a configured period, and until it has this many heartbeats.
const MIN_SAMPLE_SIZE: u32 = 16;

/// The longest period under congestion, if `rate_period` gives heartbeats their configured rate.
pub(crate) fn compute_max_period(rate_period: Duration) -> Duration {
    (rate_period * MAX_RATE_DIVISOR).min(MAX_PERIOD)
}

/// How a registered endpoint's heartbeat has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timeliness {
    OnTime,
    /// It took too long, or it or an answer had to be repeated.
    Late,
    /// The lease had ended, or the nonce is too old to renew it.
    Lapsed,
}

/// Doubles the period for each sample that shows congestion, and then shrinks it linearly.
#[derive(Default)]
pub(super) struct HeartbeatPacer {
    /// The current sample, by [`Timeliness`].
    counts: [u32; 3],
    sample_start: Instant,
    lapsed_sample_count: u32,
    min_period: Duration,
    congested_until: Instant,
    refusing_until: Instant,
}

impl HeartbeatPacer {
    pub fn record_heartbeat(&mut self, timeliness: Timeliness) {
        let count = &mut self.counts[timeliness as usize];
        *count = count.saturating_add(1);
    }

    /// Whether an endpoint's silence is more likely a queue's doing than its failure.
    pub fn is_congested(&self, now: Instant) -> bool {
        now < self.congested_until
    }

    /// Until then, new connections are refused.
    pub fn get_refusal_end(&self) -> Instant {
        self.refusing_until
    }

    /// Returns the period to announce. `rate_period` gives heartbeats their configured rate.
    pub fn update_period(&mut self, context: &Context<'_>, rate_period: Duration) -> Duration {
        let (now, period) = (context.now, context.leases.heartbeat_period);
        let configured_period = context.config.heartbeat_period;
        if now - self.sample_start >= configured_period
            && self.counts.iter().copied().fold(0, u32::saturating_add) >= MIN_SAMPLE_SIZE
        {
            self.finish_sample(context, compute_max_period(rate_period));
        }
        if !self.is_congested(now) {
            // A pause of this process is no evidence of spare capacity.
            let elapsed = (now - context.leases.checked_at).min(period);
            self.min_period = self.min_period.saturating_sub(elapsed / DECAY_DIVISOR);
        }
        rate_period.max(configured_period).max(self.min_period)
    }

    fn finish_sample(&mut self, context: &Context<'_>, max_period: Duration) {
        let (now, period) = (context.now, context.leases.heartbeat_period);
        let configured_period = context.config.heartbeat_period;
        let [timely_count, late_count, lapsed_count] =
            std::mem::take(&mut self.counts).map(u64::from);
        let total_count = timely_count + late_count + lapsed_count;
        let has_share = |count: u64, divisor: u32| {
            max_period > configured_period && count * u64::from(divisor) >= total_count
        };
        self.sample_start = now;
        if has_share(late_count + lapsed_count, CONGESTED_SHARE_DIVISOR) {
            self.min_period = (period * 2).min(max_period).max(period);
            self.congested_until = now + self.min_period + configured_period;
        }
        self.lapsed_sample_count =
            match self.is_congested(now) && has_share(lapsed_count, LAPSED_SHARE_DIVISOR) {
                true => self.lapsed_sample_count.saturating_add(1),
                false => 0,
            };
        self.refusing_until = match self.lapsed_sample_count >= MIN_LAPSED_SAMPLE_COUNT {
            true => now + configured_period * 2,
            false => Instant::ZERO,
        };
    }
}
