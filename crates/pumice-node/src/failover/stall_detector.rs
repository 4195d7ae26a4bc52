//! Tells a thread that makes no progress from one that is only late.

use std::time::Duration;

/// The samples in which a blocked thread must not run. They are counted instead of timed, so that a
/// pause of the whole process is no stall.
const MAX_BLOCKED_SAMPLE_COUNT: u32 = 8;
/// A turn does a bounded amount of work, which takes milliseconds. This exceeds the resizing of a full cache.
const MAX_TURN_CPU_TIME: Duration = Duration::from_secs(5);

/// What a thread has done since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ProgressSample {
    pub turn_count: u64,
    pub cpu_time: Duration,
}

/// Judges the samples of one thread, which its observer wakes so that it never waits for input.
///
/// A thread that competes for a core still gets CPU time, however long its turn lasts.
#[derive(Default)]
pub(super) struct StallDetector {
    previous: ProgressSample,
    turn_start_cpu_time: Duration,
    blocked_count: u32,
}

impl StallDetector {
    /// Returns whether the thread is blocked or in an endless loop.
    pub fn handle_sample(&mut self, sample: ProgressSample) -> bool {
        if sample.turn_count != self.previous.turn_count {
            self.turn_start_cpu_time = sample.cpu_time;
        }
        self.blocked_count = match sample == self.previous {
            true => self.blocked_count.saturating_add(1),
            false => 0,
        };
        self.previous = sample;
        self.blocked_count >= MAX_BLOCKED_SAMPLE_COUNT
            || sample.cpu_time.saturating_sub(self.turn_start_cpu_time) >= MAX_TURN_CPU_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The index of the first stalled sample. `get_sample` returns a turn count and milliseconds of CPU time.
    fn find_stall(get_sample: impl Fn(u64) -> (u64, u64)) -> Option<u64> {
        let mut detector = StallDetector::default();
        (1..1000).find(|&index| {
            let (turn_count, cpu_millis) = get_sample(index);
            detector.handle_sample(ProgressSample {
                turn_count,
                cpu_time: Duration::from_millis(cpu_millis),
            })
        })
    }

    #[test]
    fn thread_whose_turns_last_seconds_on_a_busy_core_is_not_stalled() {
        assert_eq!(find_stall(|index| (index / 100, index / 4 * 10)), None);
    }

    #[test]
    fn blocked_thread_is_stalled_after_eight_samples() {
        assert_eq!(find_stall(|index| (index.min(20), index.min(20))), Some(28));
    }

    #[test]
    fn thread_in_an_endless_loop_is_stalled() {
        assert_eq!(find_stall(|index| (index.min(20), index * 100)), Some(70));
    }
}
