//! The controller's timers, and the order in which they run.

use std::time::Duration;

use pumice_wire::Instant;

use super::LEASE_CHECKS_PER_PERIOD;

const CATCH_UP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    /// The pass over the directory, and all that is derived from it.
    LeaseCheck,
    /// The retries and the end of the catch-up. It wakes the controller only during a catch-up, but runs
    /// whenever the controller wakes, because a ready peer may have appeared.
    CatchUp,
    /// The reports to peers. It never wakes the controller, since lease checks are more frequent.
    Status,
}

impl Timer {
    /// The order of one timeout. The catch-up decides on the state with the results of the lease check.
    /// `Status` is last, so that peers learn that state. A change of state restarts it.
    pub const ORDER: [Self; 3] = [Self::LeaseCheck, Self::CatchUp, Self::Status];
}

pub(super) struct Timers {
    /// The configured heartbeat period.
    period: Duration,
    /// Indexed by [`Timer`].
    deadlines: [Instant; Timer::ORDER.len()],
}

impl Timers {
    /// All timers start expired.
    pub fn new(now: Instant, period: Duration) -> Self {
        Self {
            period,
            deadlines: Timer::ORDER.map(|_| now),
        }
    }

    /// Returns the time until the next expiry.
    pub fn restart(&mut self, timer: Timer, now: Instant) -> Duration {
        let interval = match timer {
            Timer::LeaseCheck => self.period / LEASE_CHECKS_PER_PERIOD,
            Timer::CatchUp => CATCH_UP_INTERVAL,
            Timer::Status => self.period,
        };
        self.deadlines[timer as usize] = now + interval;
        self.deadlines[timer as usize] - now
    }

    pub fn expire(&mut self, timer: Timer, now: Instant) {
        self.deadlines[timer as usize] = now;
    }

    /// Whether `timer` runs in a timeout at `now`.
    pub fn is_due(&self, timer: Timer, now: Instant) -> bool {
        timer == Timer::CatchUp || self.deadlines[timer as usize] <= now
    }

    /// When a timer next wakes the controller.
    pub fn get_deadline(&self, is_catching_up: bool) -> Instant {
        let deadline = self.deadlines[Timer::LeaseCheck as usize];
        match is_catching_up {
            true => deadline.min(self.deadlines[Timer::CatchUp as usize]),
            false => deadline,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::fixture::{PERIOD, create_instant};

    fn create_running_timers() -> Timers {
        let mut timers = Timers::new(Instant::ZERO, PERIOD);
        for timer in Timer::ORDER {
            timers.restart(timer, Instant::ZERO);
        }
        timers
    }

    #[test]
    fn only_the_lease_check_and_an_active_catch_up_set_the_deadline() {
        let mut timers = create_running_timers();
        timers.expire(Timer::Status, Instant::ZERO);
        assert!(timers.is_due(Timer::Status, Instant::ZERO));
        assert_eq!(timers.get_deadline(false), create_instant(250));
        assert_eq!(timers.get_deadline(true), create_instant(20));
    }

    #[test]
    fn catch_up_runs_in_every_timeout() {
        let timers = create_running_timers();
        let list_due =
            |millis| Timer::ORDER.map(|timer| timers.is_due(timer, create_instant(millis)));
        assert_eq!(list_due(1), [false, true, false]);
        assert_eq!(list_due(250), [true, true, false]);
        assert_eq!(list_due(1000), [true; 3]);
    }
}
