//! Leaves a shared core to the receive thread while a burst of misses arrives.
//!
//! The kernel gives a worker and a receive thread half of a core each. The excess of a burst then waits in the
//! interface, which drops what it cannot hold, although the worker's ring has room for several times as much. A dropped
//! miss returns after up to 1 s. `journal/worker-miss-cost.md` has the measurements.

use std::time::Duration;

use pumice_wire::Instant;

/// A receive thread that takes this share of a turn probably wants more than the half that it can get.
const MIN_PREEMPTED_PERCENT: u32 = 40;
/// It delays the worker's other input.
const MAX_PAUSE: Duration = Duration::from_millis(4);
/// A ring needs this much room for the 2 million small packets a second that may arrive in a pause.
pub(super) const MIN_FREE_RING_BYTES: usize = 3 << 19;

/// Measures the consecutive turns of a burst. Other turns cost no system call.
#[derive(Default)]
pub(super) struct BurstPacer {
    /// The clock and the thread's CPU time at the start of this turn, if the former one was of a burst.
    turn_start: Option<(Instant, Duration)>,
    is_burst: bool,
}

impl BurstPacer {
    pub fn begin_turn(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Duration) {
        self.turn_start = self.is_burst.then(|| (now, read_cpu_time()));
    }

    /// Whether the former turn was of a burst, so that this one should be short.
    pub fn is_burst(&self) -> bool {
        self.is_burst
    }

    /// Returns how long the worker should sleep. `is_burst` is whether the turn has queued many misses, and the rings have
    /// [`MIN_FREE_RING_BYTES`].
    pub fn finish_turn(
        &mut self,
        now: Instant,
        is_burst: bool,
        read_cpu_time: impl FnOnce() -> Duration,
    ) -> Duration {
        self.is_burst = is_burst;
        let Some((started_at, old_cpu_time)) = self.turn_start.take().filter(|_| is_burst) else {
            return Duration::ZERO;
        };
        let turn_time = now - started_at;
        let preempted_time = turn_time.saturating_sub(read_cpu_time().saturating_sub(old_cpu_time));
        match preempted_time * 100 >= turn_time * MIN_PREEMPTED_PERCENT {
            true => turn_time.min(MAX_PAUSE),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_preempted_turn_within_a_burst_is_followed_by_a_pause() {
        let mut pacer = BurstPacer::default();
        for (is_burst, turn_micros, cpu_micros, expected_micros) in [
            (true, 3000, 1500, 0),
            (true, 3000, 1500, 3000),
            (true, 3000, 2000, 0),
            (true, 90_000, 1500, 4000),
            (false, 3000, 1500, 0),
            (true, 3000, 1500, 0),
        ] {
            pacer.begin_turn(Instant::ZERO, || Duration::ZERO);
            let now = Instant::from_micros(turn_micros);
            let pause = pacer.finish_turn(now, is_burst, || Duration::from_micros(cpu_micros));
            assert_eq!(
                pause.as_micros(),
                expected_micros,
                "turn_micros = {turn_micros}"
            );
        }
    }
}
