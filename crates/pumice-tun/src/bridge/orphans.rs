//! Keeps a closed socket and its data until `user_timeout`.
//!
//! Linux ends an orphan at its first retransmission timeout after about 102 s, unless a byte was
//! acknowledged since the previous one. So just before such a timeout, the bridge acknowledges one
//! byte of the segment that it holds for resends. No program can observe that.
//!
//! A socket behind the host's NAT may be in another network namespace, where it cannot be queried. Whether
//! closed or not, it gets such a *fallback ACK* between any two late timeouts, if its `SND.UNA` is certain.
//!
//! The flow's slot keeps the start of that segment, since a restarted agent may see no further retransmission.

use std::time::Duration;

use pumice_agent::{Agent, FlowId};
use pumice_io::tun::SocketInfo;
use pumice_wire::{Instant, SegmentHeader};

use super::Bridge;
use crate::backoff::Backoff;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, SocketHistory};
use crate::records::build_old_ack;
use crate::socket_checks::TICK_INTERVAL;

/// The byte is acknowledged at most this long before the timeout, so that a shorter outage needs none.
const MAX_LEAD_DURATION: Duration = Duration::from_secs(5);

/// Linux answers at most one old ACK in this time (`tcp_invalid_ratelimit`).
const OLD_ACK_INTERVAL: Duration = Duration::from_millis(500);
/// A timeout of 120 s has doubled at most this often, as long as `tcp_retries2` keeps its socket.
const MAX_DOUBLING_COUNT: u8 = 16;

/// Ends the backoff of a restored socket behind the host's NAT, whose next timeout may be its last.
/// The socket shows only `SND.NXT`, so the peer's ACK must show `SND.UNA`.
pub(super) fn end_unlisted_backoff(
    agent: &mut Agent,
    now: Instant,
    connection: &mut Connection,
    output: &mut Coalescer,
) {
    let Some((acknowledgment, window)) = connection.get_peer_acknowledgment() else {
        // The agent's own probe is within the window of a peer that lacks data, which ignores it.
        if agent.is_awaiting_answer(connection.id)
            && let Some(probe) = connection.build_old_probe()
        {
            agent.send_segment(now, connection.id, &probe, [&[], &[]]);
        }
        return;
    };
    connection.history = SocketHistory::Resumed;
    if acknowledgment.is_before(connection.get_sequences().0)
        && window > 0
        && !connection.has_discarded_bytes()
    {
        let backoff = Backoff {
            tuple: connection.tuple,
            sequence: acknowledgment - connection.handshake.sequence_offset,
            doubling_count: MAX_DOUBLING_COUNT,
        };
        backoff.revert(|packet| output.push_packet(connection.queue_index.into(), packet));
    }
}

impl Bridge {
    /// Makes a check of the unanswered flow `id` precede the last timeout of its socket.
    pub(super) fn schedule_orphan_check(&mut self, now: Instant, id: FlowId) {
        let quarter_duration = self.orphan_limit.get_quarter_duration();
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        // The wait of a restored flow may be older than this process.
        connection.needs_early_check &= connection.get_peer_acknowledgment().is_none();
        let fallback_ack_delay = match connection.needs_early_check {
            true => Duration::ZERO,
            false => quarter_duration * 3,
        };
        connection.fallback_ack_timer = connection.get_stalled_sequence().map(|sequence| {
            (connection
                .fallback_ack_timer
                .filter(|timer| timer.0 == sequence))
            .unwrap_or((sequence, now + fallback_ack_delay))
        });
        let is_check_due = (connection.history == SocketHistory::Known
            || connection.fallback_ack_timer.is_some())
            && std::mem::take(&mut connection.needs_early_check);
        let delay = if is_check_due {
            Duration::ZERO
        } else {
            quarter_duration / 2
        };
        self.advance_check(id, now + delay);
    }

    /// Repeats the peer's zero window, if the kernel's empty segment `header` probes it while an answer is
    /// outstanding. Linux ends an orphan after `tcp_orphan_retries` unanswered probes.
    #[inline]
    pub(super) fn answer_window_probe(
        &mut self,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) {
        if let Some(connection) = self.connections.get_mut(id)
            && let Some((acknowledgment, 0)) = connection.get_peer_acknowledgment()
            && header.sequence + connection.handshake.sequence_offset + 1 == acknowledgment
            && connection.is_stream_incomplete()
            && self.agent.is_awaiting_answer(id)
        {
            connection.write_ack(acknowledgment, output);
        }
    }

    /// Like [`Self::keep_orphan`], for a socket that the host's NAT translates.
    pub fn keep_translated_socket(&mut self, now: Instant, id: FlowId, output: &mut Coalescer) {
        let connection = self.connections.get_mut(id);
        let Some(connection) = connection
            .filter(|open| open.is_stream_incomplete() && open.get_receive_next().is_some())
        else {
            return;
        };
        let Some((stalled_sequence, mut due_time)) = (connection.fallback_ack_timer)
            .filter(|timer| connection.get_stalled_sequence() == Some(timer.0))
        else {
            return;
        };
        // Connection tracking takes a retransmitted FIN for the peer's, and then keeps its entry for only
        // 30 s unless an ACK follows.
        if connection.is_closing() {
            connection.write_ack(stalled_sequence, output);
        }
        let Some(sequence) = (connection.infer_send_unacknowledged())
            .filter(|sequence| connection.try_pin_byte(*sequence))
        else {
            return;
        };
        let is_due = due_time <= now;
        if is_due {
            due_time = now + self.orphan_limit.get_quarter_duration() * 2;
            connection.fallback_ack_timer = Some((stalled_sequence, due_time));
            connection.acknowledge_pinned_byte(sequence, output);
            self.has_early_ack = true;
        }
        if !std::mem::replace(&mut connection.has_pinned_bytes, true) || is_due {
            self.rewrite_flow(now, id);
        }
        self.advance_check(id, due_time);
    }

    /// Sends the restored bytes of `id`, without waiting for a retransmission that may be 120 s away.
    pub fn send_restored_bytes(&mut self, now: Instant, id: FlowId, output: &mut Coalescer) {
        let Some(connection) = (self.connections.get_mut(id)).filter(|connection| {
            connection.has_restored_bytes && connection.is_stream_incomplete()
        }) else {
            return;
        };
        if connection.last_send_time != Instant::MAX {
            connection.has_restored_bytes = false;
            self.resend_segment(now, id);
        } else if let Some((sequence, receive_next)) =
            (connection.get_stalled_sequence()).zip(connection.get_receive_next())
        {
            // The answer has the window and the timestamps that a resend needs.
            connection.write_to_kernel(&build_old_ack(sequence, receive_next), &[], output);
            self.advance_check(id, now + OLD_ACK_INTERVAL);
        }
    }

    /// Removes the pinned bytes of `id` from its slot once the peer has them. After a wrap of the sequence
    /// numbers, a restarted agent would send them again.
    pub(super) fn release_pinned_bytes(&mut self, now: Instant, id: FlowId) {
        if let Some(connection) = self.connections.get_mut(id)
            && connection.has_pinned_bytes
            && connection.build_pinned_fields().is_none()
        {
            (connection.has_pinned_bytes, connection.has_restored_bytes) = (false, false);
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
        // An ACK resets the count of timeouts, but not the time that Linux compares with the limit.
        let is_at_risk = (self.orphan_limit.may_be_final(timer)
            || connection.has_discarded_bytes())
            && connection.try_pin_byte(send_unacknowledged);
        let mut is_save_due =
            is_at_risk && !std::mem::replace(&mut connection.has_pinned_bytes, true);
        let remaining_duration = timer.remaining_duration;
        let delay = if !is_at_risk {
            remaining_duration
        } else if remaining_duration > MAX_LEAD_DURATION {
            remaining_duration - MAX_LEAD_DURATION
        } else if socket.is_orphan {
            connection.acknowledge_pinned_byte(send_unacknowledged, output);
            (is_save_due, self.has_early_ack) = (true, true);
            remaining_duration
        } else {
            // The program may yet close it.
            remaining_duration / 2
        };
        if is_save_due {
            self.rewrite_flow(now, id);
        }
        self.advance_check(id, now + delay + TICK_INTERVAL);
    }
}
