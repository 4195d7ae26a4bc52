//! Keeps a closed socket and its data until `user_timeout`.
//!
//! Linux ends an orphan at its first retransmission timeout after about 102 s, unless a byte was
//! acknowledged since the previous one. So just before such a timeout, the bridge acknowledges one
//! byte of the segment that it holds for resends. No program can observe that.
//!
//! A socket behind the host's NAT may be in another network namespace, where it cannot be queried. Whether
//! closed or not, it gets such a *blind ACK* between any two late timeouts. The flow's slot keeps the bytes.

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
/// The byte is acknowledged at most this long before the timeout, so that a shorter outage needs none.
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

    /// A timeout that may end an orphan follows the previous one by at least twice this.
    /// Another network namespace may have the default setting.
    fn get_quarter_duration(self) -> Duration {
        self.get_duration().min(Self::DEFAULT.get_duration()) / 4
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
        let quarter_duration = self.orphan_limit.get_quarter_duration();
        if let Some(connection) = self.connections.get_mut(id) {
            connection.blind_ack_timer = connection.get_stalled_sequence().map(|sequence| {
                (connection
                    .blind_ack_timer
                    .filter(|timer| timer.0 == sequence))
                .unwrap_or((sequence, now + quarter_duration * 3))
            });
        }
        self.advance_check(id, now + quarter_duration);
    }

    /// Like [`Self::keep_orphan`], for a socket that the host's NAT translates.
    pub fn keep_translated_socket(&mut self, now: Instant, id: FlowId, output: &mut Coalescer) {
        let connection = self.connections.get_mut(id);
        let Some(connection) = connection.filter(|open| open.is_stream_incomplete()) else {
            return;
        };
        let Some((stalled_sequence, mut due_time)) = (connection.blind_ack_timer)
            .filter(|timer| connection.get_stalled_sequence() == Some(timer.0))
        else {
            return;
        };
        // Connection tracking takes a retransmitted FIN for the peer's, and then keeps its entry for only
        // 30 s unless an ACK follows.
        if connection.is_closing() {
            connection.write_ack(stalled_sequence, output);
        }
        if due_time <= now {
            let Some(sequence) = (connection.infer_send_unacknowledged())
                .filter(|sequence| connection.try_pin_byte(*sequence))
            else {
                return;
            };
            due_time = now + self.orphan_limit.get_quarter_duration() * 2;
            connection.blind_ack_timer = Some((stalled_sequence, due_time));
            connection.acknowledge_pinned_byte(sequence, output);
            self.rewrite_flow(now, id);
        }
        self.advance_check(id, due_time);
    }

    /// Removes the pinned bytes of `id` from its slot once the peer has them. After a wrap of the sequence
    /// numbers, a restarted agent would send them again.
    pub(super) fn release_pinned_bytes(&mut self, now: Instant, id: FlowId) {
        if let Some(connection) = self.connections.get_mut(id)
            && connection.has_pinned_bytes
            && connection.get_pinned_bytes().is_none()
        {
            connection.has_pinned_bytes = false;
            self.rewrite_flow(now, id);
        }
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
            self.rewrite_flow(now, id);
            remaining_duration
        } else {
            // The program may yet close it.
            remaining_duration / 2
        };
        self.advance_check(id, now + delay + TICK_INTERVAL);
    }
}
