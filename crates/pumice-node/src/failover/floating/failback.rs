//! Delays the return of addresses to a gateway that has failed, since each move costs recoveries and
//! some switches freeze an address that moves often.

use std::time::Duration;

use pumice_wire::Instant;

use super::heartbeat::FailbackPhase;

/// The delay after a start, and after the first and every further failure.
const DELAYS: [Duration; 7] = [
    Duration::from_secs(1),
    Duration::from_secs(5),
    Duration::from_secs(10),
    Duration::from_secs(20),
    Duration::from_secs(40),
    Duration::from_secs(80),
    Duration::from_secs(160),
];
/// Failures are forgotten after this long without one.
const RESET_TIME: Duration = Duration::from_secs(600);
/// Gateways that return within this time of each other share the addresses at once. Otherwise the
/// first to return from a common fault would carry all traffic.
const STABLE_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Failback {
    /// When the standby ends or has ended.
    active_time: Instant,
    return_count: usize,
}

impl Failback {
    /// Begins or extends the standby, after the gateway's rank has improved or its peers have missed it.
    pub fn record_return(&mut self, now: Instant) {
        if now - self.active_time >= RESET_TIME {
            self.return_count = self.return_count.min(1);
        }
        self.return_count += usize::from(self.active_time <= now);
        self.active_time = now + DELAYS[(self.return_count - 1).min(DELAYS.len() - 1)];
    }

    /// Ends the standby, because no stable gateway can carry the addresses.
    pub fn end_standby(&mut self, now: Instant) {
        self.active_time = self.active_time.min(now);
    }

    pub fn get_phase(&self, now: Instant) -> FailbackPhase {
        if now < self.active_time {
            FailbackPhase::Standby
        } else if now < self.active_time + STABLE_TIME {
            FailbackPhase::Active
        } else {
            FailbackPhase::Stable
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_with_each_failure_until_a_stable_period() {
        let (mut failback, mut now) = (Failback::default(), Instant::ZERO);
        let delays = [0, 0, 0, 0, 0, 0, 0, 599, 600].map(|stable_seconds| {
            now += Duration::from_secs(stable_seconds);
            failback.record_return(now);
            // A failure during the standby restarts it, and is not counted.
            now += Duration::from_millis(500);
            failback.record_return(now);
            let start = now;
            while failback.get_phase(now) == FailbackPhase::Standby {
                now += Duration::from_secs(1);
            }
            (now - start).as_secs()
        });
        assert_eq!(delays, [1, 5, 10, 20, 40, 80, 160, 160, 5]);
    }
}
