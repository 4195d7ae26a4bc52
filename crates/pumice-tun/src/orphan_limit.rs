//! How long Linux retransmits the data of a closed socket (`tcp_orphan_retries`).

use std::time::Duration;

use pumice_io::tun::RetransmissionTimer;

use crate::sysctls::ORPHAN_RETRIES;

/// Linux's choice if `tcp_orphan_retries` is 0.
const DEFAULT_RETRY_COUNT: u8 = 8;
/// The default of `tcp_retries2`, which ends an open socket.
const MAX_RETRY_COUNT: u8 = 15;
/// `TCP_RTO_MIN` and `TCP_RTO_MAX`, from which Linux converts a count of retries to a time.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

/// When Linux gives up on the data of an orphan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OrphanLimit {
    retry_count: u8,
}

impl OrphanLimit {
    pub const DEFAULT: Self = Self {
        retry_count: DEFAULT_RETRY_COUNT,
    };

    /// Reads the setting of this thread's network namespace.
    pub fn read_setting() -> Self {
        match ORPHAN_RETRIES.read_value() {
            Ok(retry_count @ 1..) => Self { retry_count },
            _ => Self::DEFAULT,
        }
    }

    /// The lowest limit that outlasts `user_timeout`, and the quarter that a restart adds to it.
    fn from_user_timeout(user_timeout: Duration) -> Self {
        let duration = user_timeout.saturating_add(user_timeout / 4);
        (DEFAULT_RETRY_COUNT..MAX_RETRY_COUNT)
            .map(|retry_count| Self { retry_count })
            .find(|limit| limit.get_duration() >= duration)
            .unwrap_or(Self {
                retry_count: MAX_RETRY_COUNT,
            })
    }

    /// The value of the setting that `user_timeout` needs, unless the default suffices.
    pub fn compute_raised_setting(user_timeout: Duration) -> Option<u8> {
        Some(Self::from_user_timeout(user_timeout).retry_count)
            .filter(|count| *count > DEFAULT_RETRY_COUNT)
    }

    pub fn get_duration(self) -> Duration {
        (0..=u32::from(self.retry_count))
            .map(|count| (MIN_TIMEOUT * (1 << count.min(10))).min(MAX_TIMEOUT))
            .sum()
    }

    /// A timeout that may end an orphan follows the previous one by at least twice this.
    /// Another network namespace may have the default setting.
    pub fn get_quarter_duration(self) -> Duration {
        self.get_duration().min(Self::DEFAULT.get_duration()) / 4
    }

    /// Whether the expiry of `timer` may end an orphan. Until the timeouts stop doubling, the earlier
    /// ones add up to about as much as this one, and each can be an eighth late.
    pub fn may_be_final(self, timer: RetransmissionTimer) -> bool {
        timer.timeout_count >= self.retry_count
            || timer.timeout_count > 0
                && (timer.timeout * 9 / 4 >= self.get_duration() || timer.timeout >= MAX_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raised_limit_outlasts_the_user_timeout_up_to_that_of_open_sockets() {
        let durations = [30, 120, 300, 86_400].map(|seconds| {
            let limit = OrphanLimit::from_user_timeout(Duration::from_secs(seconds));
            (limit.retry_count, limit.get_duration().as_secs())
        });
        assert_eq!(durations, [(8, 102), (9, 204), (11, 444), (15, 924)]);
    }
}
