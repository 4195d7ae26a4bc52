//! The monotonic clock, and the sleeps that it omits.

use std::time::Duration;

use pumice_wire::Instant;
use rustix::time::{ClockId, clock_gettime};

/// Linux may measure a sleep with a hardware clock that counts whole seconds.
const MAX_SLEEP_ERROR: Duration = Duration::from_secs(2);
/// A smaller growth of the difference between the two clocks is taken for the delay between their readings.
const MIN_SLEEP_MICROS: i64 = 100_000;

/// Reads `CLOCK_MONOTONIC`, which has the same origin in all processes of a machine.
#[inline]
pub fn read_clock() -> Instant {
    let time = clock_gettime(ClockId::Monotonic);
    Instant::from_micros(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

/// Detects the sleeps of the host, which `CLOCK_MONOTONIC` omits and `CLOCK_BOOTTIME` includes.
#[derive(Debug)]
pub struct SleepMonitor {
    /// An upper bound of `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` after the last sleep.
    offset_micros: i64,
}

impl Default for SleepMonitor {
    fn default() -> Self {
        Self {
            offset_micros: read_boot_offset(read_clock()),
        }
    }
}

impl SleepMonitor {
    /// Returns a lower bound of the time that the host has slept since the last call. `now` is a
    /// result of [`read_clock`].
    #[inline]
    pub fn poll_sleep(&mut self, now: Instant) -> Option<Duration> {
        if read_boot_offset(now) <= self.offset_micros + MIN_SLEEP_MICROS {
            return None;
        }
        self.measure_sleep()
    }

    /// A pause of the thread between two clock readings also changes their difference, so this reads
    /// them in the order that understates the sleep.
    #[cold]
    fn measure_sleep(&mut self) -> Option<Duration> {
        let min_offset_micros = read_boot_micros() - read_clock().as_micros() as i64;
        let sleep_micros = min_offset_micros - self.offset_micros;
        *self = Self::default();
        let duration = Duration::from_micros(sleep_micros.try_into().ok()?);
        duration.checked_sub(MAX_SLEEP_ERROR)
    }
}

/// An upper bound of `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, in microseconds, if `now` has passed.
#[inline]
fn read_boot_offset(now: Instant) -> i64 {
    read_boot_micros() - now.as_micros() as i64
}

#[inline]
fn read_boot_micros() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    (time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleep_is_reported_once_and_never_overstated() {
        let mut monitor = SleepMonitor::default();
        assert_eq!(monitor.poll_sleep(read_clock()), None);
        monitor.offset_micros -= 600_000_000;
        let duration = monitor.poll_sleep(read_clock()).unwrap();
        assert!((500..=598).contains(&duration.as_secs()), "{duration:?}");
        assert_eq!(monitor.poll_sleep(read_clock()), None);
    }

    #[test]
    fn pause_after_a_reading_of_the_monotonic_clock_is_no_sleep() {
        let mut monitor = SleepMonitor::default();
        assert_eq!(monitor.poll_sleep(Instant::ZERO), None);
    }
}
