//! The parts of flows' idle times that the monotonic clock of this process omits.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

const MAX_SLEEP_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct IdleTimes {
    /// The time at which each sleep of the host was detected, and its duration, oldest first.
    sleeps: VecDeque<(Instant, Duration)>,
    /// By flow index: when the socket of a restored flow last received a segment, or `Instant::MAX`.
    restored_receive_times: Vec<Instant>,
    /// A flow with a later `last_receive_time` is new, or has received a segment in this process.
    restore_time: Instant,
}

impl IdleTimes {
    /// Beyond [`MAX_SLEEP_COUNT`], the two oldest sleeps merge at the earlier time, which overstates no sum.
    pub fn record_sleep(&mut self, now: Instant, duration: Duration) {
        if self.sleeps.len() == MAX_SLEEP_COUNT
            && let Some((_, merged_duration)) = self.sleeps.remove(1)
        {
            self.sleeps[0].1 += merged_duration;
        }
        self.sleeps.push_back((now, duration));
    }

    pub fn restore_receive_time(&mut self, now: Instant, index: u32, receive_time: Instant) {
        let times = &mut self.restored_receive_times;
        times.resize(times.len().max(index as usize + 1), Instant::MAX);
        (times[index as usize], self.restore_time) = (receive_time, now);
    }

    /// A lower bound of the real time since the flow at `index` last received a segment.
    pub fn compute_idle_time(
        &self,
        now: Instant,
        index: u32,
        last_receive_time: Instant,
    ) -> Duration {
        let receive_time = (self.restored_receive_times.get(index as usize))
            .filter(|_| last_receive_time <= self.restore_time)
            .map_or(last_receive_time, |&time| time.min(last_receive_time));
        let later_sleeps = (self.sleeps.iter()).filter(|(time, _)| *time > last_receive_time);
        now - receive_time + later_sleeps.map(|(_, duration)| duration).sum::<Duration>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_sleeps_keep_their_total_and_overstate_no_idle_time() {
        let mut times = IdleTimes::default();
        for micros in 1..=100 {
            times.record_sleep(Instant::from_micros(micros), Duration::from_secs(1));
        }
        assert_eq!(times.sleeps.len(), MAX_SLEEP_COUNT);
        let now = Instant::from_micros(100);
        for (micros, expected_seconds) in [(0, 100), (1, 63), (37, 63), (99, 1), (100, 0)] {
            let idle_time = times.compute_idle_time(now, 0, Instant::from_micros(micros));
            assert_eq!(idle_time.as_secs(), expected_seconds, "{micros}");
        }
    }

    #[test]
    fn restored_receive_time_applies_to_one_flow_until_its_next_segment() {
        let mut times = IdleTimes::default();
        let [receive_time, restore_time, later_time, now] =
            [10, 50, 51, 100].map(Instant::from_micros);
        times.restore_receive_time(restore_time, 1, receive_time);
        for (index, last_receive_time, expected_micros) in [
            (1, restore_time, 90),
            (1, later_time, 49),
            (0, restore_time, 50),
            (2, restore_time, 50),
        ] {
            let idle_time = times.compute_idle_time(now, index, last_receive_time);
            assert_eq!(idle_time.as_micros(), expected_micros, "{index}");
        }
    }
}
