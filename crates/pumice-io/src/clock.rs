//! The monotonic clock.

use pumice_wire::Instant;
use rustix::time::{ClockId, clock_gettime};

/// Reads `CLOCK_MONOTONIC`, which has the same origin in all processes of a machine.
#[inline]
pub fn read_clock() -> Instant {
    let time = clock_gettime(ClockId::Monotonic);
    Instant::from_micros(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}
