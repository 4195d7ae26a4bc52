//! Keeps a closed socket and its data until `user_timeout`.
//!
//! Linux ends an orphan at its first retransmission timeout after about 102 s, unless a byte was
//! acknowledged since the previous one. So just before such a timeout, the bridge acknowledges one
//! byte of the segment that it holds for resends. No program can observe that.

use std::time::Duration;

use pumice_agent::FlowId;
use pumice_io::tun::{RetransmissionTimer, SocketInfo};
use pumice_wire::Instant;

use super::Bridge;
use crate::coalescer::Coalescer;
use crate::socket_checks::TICK_INTERVAL;

/// Linux's choice if `tcp_orphan_retries` is 0.
const DEFAULT_RETRY_COUNT: u8 = 8;
/// `TCP_RTO_MIN`, from which Linux converts a count of retries to a time.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);
/// The byte is acknowledged at most this long before the timeout, since a restart would lose it.
const MAX_LEAD_DURATION: Duration = Duration::from_secs(5);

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
        let text = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_orphan_retries");
        match text.ok().and_then(|text| text.trim().parse().ok()) {
            // Linux stops doubling after 9 retries, so a higher count is underestimated.
            Some(count @ 1u8..) => Self {
                retry_count: count.min(9),
            },
            _ => Self::DEFAULT,
        }
    }

    fn get_duration(self) -> Duration {
        MIN_TIMEOUT * ((2 << self.retry_count) - 1)
    }

    /// Whether the expiry of `timer` may end an orphan. The earlier timeouts add up to about as
    /// much as this one, and each can be an eighth late.
    fn may_be_final(self, timer: RetransmissionTimer) -> bool {
        timer.timeout_count >= self.retry_count
            || timer.timeout_count > 0 && timer.timeout * 9 / 4 >= self.get_duration()
    }
}

impl Bridge {
    /// Makes a check of the unanswered flow `id` precede the last timeout of its socket.
    pub(super) fn schedule_orphan_check(&mut self, now: Instant, id: FlowId) {
        self.advance_check(id, now + self.orphan_limit.get_duration() / 4);
    }

    /// Takes the `socket` of the unanswered flow `id`, after [`Self::handle_check_result`].
    pub fn keep_orphan(
        &mut self,
        now: Instant,
        id: FlowId,
        socket: &SocketInfo,
        output: &mut Coalescer,
    ) {
        let connection = self.connections.get_mut(id);
        let (Some(connection), Some(timer), Some(byte_counts)) = (
            connection.filter(|connection| connection.is_stream_incomplete()),
            socket.retransmission_timer,
            socket.byte_counts,
        ) else {
            return;
        };
        let (send_unacknowledged, _) = connection.handshake.get_sequences(byte_counts);
        let is_at_risk =
            self.orphan_limit.may_be_final(timer) && connection.try_pin_byte(send_unacknowledged);
        let remaining_duration = timer.remaining_duration;
        let delay = if !is_at_risk {
            remaining_duration
        } else if remaining_duration > MAX_LEAD_DURATION {
            remaining_duration - MAX_LEAD_DURATION
        } else if socket.is_orphan {
            connection.acknowledge_pinned_byte(send_unacknowledged, output);
            remaining_duration
        } else {
            // The program may yet close it.
            remaining_duration / 2
        };
        self.advance_check(id, now + delay + TICK_INTERVAL);
    }
}
