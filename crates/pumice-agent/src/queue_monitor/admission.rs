//! The share of new connections that a host takes on: it falls with each late probe of a congestion,
//! and rises with time afterwards.

use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

use super::floor::Floor;

/// A storm passes within this time, for which new connections are deferred and not refused.
pub(crate) const STORM_TIME: Duration = Duration::from_secs(3);
/// Each late probe at the highest score multiplies the admitted share by this.
const DECREASE_FACTOR: f32 = 0.7;
/// Below its floor it adds this instead, so that a queue of another cause does not refuse for ever.
const FLOOR_STEP: f32 = 0.002;
/// After a congestion, the admitted share rises from 0 to 1 within a time in this range. A single one
/// is a storm, and has passed. Each relapse shows a lack of capacity, and multiplies the time.
const RECOVERY_TIMES: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(27);
const RELAPSE_FACTOR: u32 = 3;
/// A congestion is a relapse if it begins within this time after the recovery from the last.
const RELAPSE_TIME: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Admission {
    pub(super) floor: Floor,
    /// Whether the last answer to a probe was so late that the floor does not apply.
    pub(super) is_queue_deep: bool,
    /// Whether the gateways shed connections for this host, as the last datagram said.
    pub is_shed_by_gateways: bool,
    /// [`STORM_TIME`] after the start of the last congestion that was no relapse.
    pub storm_end: Instant,
    /// The share at the last sample.
    share: f32,
    recovery_time: Duration,
    relapse_deadline: Instant,
}

impl Admission {
    pub(super) fn new() -> Self {
        Self {
            floor: Floor::default(),
            is_queue_deep: false,
            is_shed_by_gateways: false,
            storm_end: Instant::ZERO,
            share: 1.0,
            recovery_time: RECOVERY_TIMES.start,
            relapse_deadline: Instant::ZERO,
        }
    }

    /// Records a new connection that the host takes on.
    #[inline]
    pub fn count_connection(&mut self) {
        self.floor.connection_count = self.floor.connection_count.saturating_add(1);
    }

    /// The share after `quiet_time` without congestion since the last sample.
    #[inline]
    pub(super) fn get_share(&self, quiet_time: Duration) -> f32 {
        if self.share == 1.0 {
            return 1.0;
        }
        (self.share + quiet_time.div_duration_f32(self.recovery_time)).min(1.0)
    }

    /// Brings the share up to date before a sample.
    pub(super) fn advance(&mut self, now: Instant, quiet_time: Duration) {
        self.share = self.get_share(quiet_time);
        self.floor.update(now, self.share);
    }

    pub(super) fn start_congestion(&mut self, now: Instant) {
        if now < self.relapse_deadline {
            self.recovery_time = RECOVERY_TIMES.end.min(self.recovery_time * RELAPSE_FACTOR);
        } else {
            (self.recovery_time, self.storm_end) = (RECOVERY_TIMES.start, now + STORM_TIME);
        }
    }

    /// Handles a late probe. `is_confirmed` says whether the score is at its limit.
    pub(super) fn decrease_share(&mut self, now: Instant, is_confirmed: bool) {
        if is_confirmed {
            self.relapse_deadline = now + self.recovery_time + RELAPSE_TIME;
        }
        // Near the limit that a relapse has shown, a queue grows too fast to wait for the score. In a
        // storm, shedding after the gateways have done so would only prolong the refusals.
        let has_relapsed = self.recovery_time > RECOVERY_TIMES.start && now < self.relapse_deadline;
        let is_storm = self.is_shed_by_gateways && now < self.storm_end;
        if has_relapsed || is_confirmed && !is_storm {
            let min_share = match self.is_queue_deep && self.share < 1.0 {
                true => 0.0,
                false => self.floor.min_share.min(self.share + FLOOR_STEP),
            };
            self.share = min_share.clamp(self.share * DECREASE_FACTOR, 1.0);
        }
    }
}
