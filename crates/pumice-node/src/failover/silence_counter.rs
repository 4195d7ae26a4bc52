//! Decides when the watchdog takes its gateway for dead, without I/O.

use std::time::Duration;

use super::liveness::INTERVALS_PER_TIMEOUT;

/// Counts waits instead of timing them, so that a pause of the whole host uses up only one.
#[derive(Default)]
pub(super) struct SilenceCounter {
    wait_count: u32,
}

impl SilenceCounter {
    /// How long each wait for the gateway's next message lasts at most.
    pub fn get_wait_time(timeout: Duration) -> Duration {
        timeout / INTERVALS_PER_TIMEOUT
    }

    /// Takes the result of one wait, and returns whether the gateway has been silent for its timeout.
    pub fn handle_wait(&mut self, has_message: bool) -> bool {
        self.wait_count = match has_message {
            true => 0,
            false => self.wait_count.saturating_add(1),
        };
        self.wait_count >= INTERVALS_PER_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::config::AnnounceConfig;

    /// The millisecond of the first withdrawal at the default timeout, if the gateway and the watchdog
    /// do not run during their ranges of milliseconds.
    fn find_withdrawal(gateway_pause: Range<u64>, watchdog_pause: Range<u64>) -> Option<u64> {
        let wait_time = SilenceCounter::get_wait_time(AnnounceConfig::default().timeout.0);
        let interval = wait_time.as_millis() as u64;
        let (mut counter, mut has_message) = (SilenceCounter::default(), false);
        let (mut send_time, mut wake_time) = (0, interval);
        (0..10_000).find(|now| {
            // The watchdog wins the race after a common pause.
            let is_awake = !watchdog_pause.contains(now) && (has_message || *now >= wake_time);
            let is_silent = is_awake && counter.handle_wait(std::mem::take(&mut has_message));
            if is_awake {
                wake_time = now + interval;
            }
            if !gateway_pause.contains(now) && *now >= send_time {
                (has_message, send_time) = (true, now + interval);
            }
            is_silent
        })
    }

    #[test]
    fn stopped_gateway_is_withdrawn_within_100_ms() {
        for start in 1001..=1020 {
            assert_eq!(find_withdrawal(start..u64::MAX, 0..0), Some(1101));
        }
    }

    #[test]
    fn gateway_that_pauses_for_80_ms_is_not_withdrawn() {
        for start in 1001..=1020 {
            assert_eq!(find_withdrawal(start..start + 80, 0..0), None);
        }
    }

    #[test]
    fn pause_of_the_watchdog_or_of_the_whole_host_withdraws_nothing() {
        for start in 1001..=1020 {
            assert_eq!(find_withdrawal(0..0, start..5000), None);
            assert_eq!(find_withdrawal(start..5060, start..5000), None);
        }
    }
}
