//! Tells a worker that is briefly busy from one whose backlog stands.

use std::time::Duration;

use pumice_wire::Instant;

/// A worker that has been busy for this long is saturated. The first retransmissions then add to its input.
const SATURATION_TIME: Duration = Duration::from_millis(200);
/// It counts as busy for this long afterwards, since the work that it has postponed would saturate it again at once.
const RECOVERY_TIME: Duration = Duration::from_secs(1);

/// How much work waits for a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    Idle,
    /// Input or the first queries of lookups wait, or the worker has just been saturated.
    Busy,
    /// Every turn for [`SATURATION_TIME`] has left them waiting.
    Saturated,
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    busy_since: Option<Instant>,
    recovered_at: Instant,
}

impl LoadMeter {
    /// Records the end of a turn, which has left work waiting if `is_busy`.
    pub fn record_turn(&mut self, now: Instant, is_busy: bool) {
        if self.get_load(now, is_busy) == Load::Saturated {
            self.recovered_at = now + RECOVERY_TIME;
        }
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
    }

    pub fn get_load(&self, now: Instant, is_busy: bool) -> Load {
        match self.busy_since {
            Some(time) if is_busy && now - time >= SATURATION_TIME => Load::Saturated,
            _ if is_busy || now < self.recovered_at => Load::Busy,
            _ => Load::Idle,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_backlog_saturates_a_worker() {
        let mut meter = LoadMeter::default();
        for (millis, is_busy, expected) in [
            (0, true, Load::Busy),
            (199, false, Load::Idle),
            (200, true, Load::Busy),
            (400, true, Load::Saturated),
            (401, false, Load::Busy),
            (1400, false, Load::Idle),
        ] {
            let now = Instant::ZERO + Duration::from_millis(millis);
            meter.record_turn(now, is_busy);
            assert_eq!(meter.get_load(now, is_busy), expected, "at {millis} ms");
        }
    }
}
