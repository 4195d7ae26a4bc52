//! Packets from the kernel.

use arrayvec::ArrayVec;
use pumice_agent::{ConnectError, FlowId};
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{Instant, Packet, SegmentHeader, TcpFlags, Timestamps};

use super::Bridge;
use crate::added_timestamps::AddedTimestamps;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, SocketHistory, Stage, skip_bytes};
use crate::records::{Handshake, SynFields};

/// The kernel's MSS may be up to this whatever the path takes. An IPv6 SYN cookie raises it to 1,220.
const MAX_RAISED_SEGMENT_SIZE: usize = super::accept::COOKIE_SEGMENT_SIZE as usize;
/// A batch of this many packets shows a backlog, which single datagrams would prolong.
const MIN_BACKLOG_COUNT: usize = 32;
const EMPTY: [&[u8]; 2] = [&[], &[]];

impl Bridge {
    /// Handles IP packets from queue `queue_index`. Each may stand for many segments.
    pub fn handle_packets<'a>(
        &mut self,
        now: Instant,
        queue_index: u8,
        mut packets: impl ExactSizeIterator<Item = &'a [u8]>,
        output: &mut Coalescer,
    ) {
        if packets.len() >= MIN_BACKLOG_COUNT {
            self.agent.set_bundling_forced(true);
        }
        while let count @ 1.. = packets.len().min(BATCH_LENGTH) {
            let mut parsed = Vec::with_capacity(count);
            for bytes in packets.by_ref().take(count) {
                let result = (Packet::parse(bytes).map(|packet| parsed.push(packet)))
                    .or_else(|_| self.agent.send_ip_packet(now, bytes));
                self.counters.unsupported_packets += u64::from(result.is_err());
            }
            if self.connections.needs_prefetch() {
                let tuples: ArrayVec<_, BATCH_LENGTH> =
                    parsed.iter().map(|packet| packet.tuple).collect();
                self.agent
                    .prefetch_tuples(&tuples, |index| self.connections.prefetch_connection(index));
            }
            for packet in &parsed {
                self.handle_packet(now, queue_index, packet, output);
            }
        }
    }

    #[inline]
    fn handle_packet(
        &mut self,
        now: Instant,
        queue_index: u8,
        packet: &Packet<'_>,
        output: &mut Coalescer,
    ) {
        let Ok(mut header) = packet.parse_header() else {
            self.counters.unsupported_packets += 1;
            return;
        };
        let id = self.agent.find_flow_by_tuple(&packet.tuple);
        let mut connection = id.and_then(|id| self.connections.get_mut(id));
        if let Some(connection) = &mut connection {
            self.agent.set_dscp(connection.id, packet.get_dscp());
            connection.queue_index = queue_index;
            let previous_time = std::mem::replace(&mut connection.last_send_time, now);
            self.moderator
                .record_packet(now, now - previous_time.min(now));
        }
        // A SYN with another sequence number comes from a new socket. One with the same number can come from
        // a socket that was taken for abandoned.
        let is_new = header.flags == TcpFlags::SYN
            && connection.as_ref().is_none_or(|connection| {
                let handshake = &connection.handshake;
                connection.stage == Stage::Released
                    || !handshake.is_opener
                    || handshake.syn.sequence != header.sequence.0
            });
        let flow = (connection.as_ref()).map(|connection| (connection.id, connection.stage));
        if let Some(connection) = connection.filter(|_| !is_new) {
            connection.convert_options(&mut header);
        }
        let is_handled = match flow {
            _ if is_new => self.open_connection(now, packet, header.clone(), id, queue_index),
            // A packet from another address is misrouted or untranslated, and its socket may be healthy.
            None => !self.device_addresses.contains(&packet.tuple.source.ip),
            Some((_, Stage::Aborting | Stage::Released)) => false,
            Some((id, Stage::Failed)) => {
                self.correct_reset(now, id, &header);
                false
            }
            Some((id, stage)) if stage.is_accepting() => {
                self.handle_acceptor_segment(now, id, &header, packet.payload, output)
            }
            Some((id, Stage::Unconfirmed | Stage::Established | Stage::Closed))
                if !header.flags.contains(TcpFlags::SYN) =>
            {
                if packet.payload.is_empty() {
                    self.answer_window_probe(id, &header, output);
                }
                self.send_segments(now, id, header, packet.payload);
                return;
            }
            Some((id, Stage::Established)) if self.is_listeners_answer(id, &header) => {
                self.abort_connection(now, id);
                false
            }
            Some((id, _)) => {
                self.handle_repeated_syn(now, id, &header, output);
                true
            }
        };
        if let Some(reset) = header.build_reset_reply().filter(|_| !is_handled) {
            output.push_segment(queue_index.into(), packet.tuple.reverse(), &reset, &[]);
        }
    }

    /// Splits a packet into segments that fit the path and the peer.
    #[inline]
    pub(super) fn send_segments(
        &mut self,
        now: Instant,
        id: FlowId,
        mut header: SegmentHeader,
        payload: &[u8],
    ) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let limit = self.segment_limits.get(&connection.tuple);
        header.sequence += connection.handshake.sequence_offset;
        connection.hide_repeated_byte(&mut header);
        if header.flags.contains(TcpFlags::RST) {
            if connection.stage == Stage::Closed {
                // After a complete close, a reset only answers a duplicate.
            } else if header.flags.contains(TcpFlags::ACK) {
                self.handle_socket_reset(now, id, &header);
            } else {
                // No socket has sent this. The flow may still have one behind the host's NAT, which
                // leaves a segment outside the window untranslated.
                connection.pending_reset = Some(header.sequence);
                self.schedule_check(id, now);
            }
            return;
        }
        // The socket dump has no sequence numbers behind the host's NAT or in TIME_WAIT.
        let mut may_be_probe = false;
        if connection.get_receive_next().is_none() {
            let end = header.get_end_sequence(payload.len());
            let (is_empty, is_requested) = (end == header.sequence, connection.check_count > 0);
            // The sequence number of a pure ACK is `SND.NXT`, and that of a probe is one less.
            let in_flight = header.sequence..end + u32::from(is_empty);
            (self.agent).restore_sequence_window(id, in_flight, header.acknowledgment);
            if is_empty && is_requested && connection.stage == Stage::Closed {
                // The peer may have another connection on the tuple.
                (self.agent).restore_sequences(id, header.sequence, header.acknowledgment);
                return connection.record_sent(&header, &[]);
            }
            may_be_probe = is_empty && !is_requested && connection.history != SocketHistory::Known;
        }
        let segment_size = connection.get_segment_size(limit, &header);
        // The kernel ignores an ACK or a SACK for a part of its segment, so all of its last one is kept.
        // The MSS of the handshake exceeds `limit` after a restart with a lower `path_mtu`.
        let kept_length = (MAX_RAISED_SEGMENT_SIZE.min(2 * segment_size))
            .max(connection.handshake.get_peer_segment_size().into());
        let (leading_bytes, kept_bytes) =
            payload.split_at(payload.len().saturating_sub(kept_length));
        let mut kept_header = header.clone();
        let (last_flags, mut rest) = (header.flags & (TcpFlags::FIN | TcpFlags::PSH), payload);
        header.flags -= last_flags;
        if !leading_bytes.is_empty() {
            connection.record_leading_segments(&header, leading_bytes);
            skip_bytes(&mut kept_header, leading_bytes.len());
        }
        while rest.len() > segment_size {
            let segment;
            (segment, rest) = rest.split_at(segment_size);
            self.agent.send_segment(now, id, &header, [segment, &[]]);
            skip_bytes(&mut header, segment_size);
        }
        header.flags |= last_flags;
        self.agent.send_segment(now, id, &header, [rest, &[]]);
        let is_save_due = connection.advance_added_timestamp(&header, rest.len());
        connection.record_sent(&kept_header, kept_bytes);
        let has_fin = connection.has_fin();
        if is_save_due {
            self.write_flow(id);
        }
        if may_be_probe {
            // A keepalive or a window probe needs an answer, and looks like an ACK until then.
            self.agent.probe_flow(now, id);
        }
        if has_fin {
            self.check_close(now, id);
        }
    }

    /// Repeats one of the kernel's segments.
    pub(super) fn resend_segment(&mut self, now: Instant, id: FlowId) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        connection.record_resend();
        let limit = self.segment_limits.get(&connection.tuple);
        if let Some((header, payload)) = connection.build_resend(limit) {
            self.agent.send_segment(now, id, &header, [payload, &[]]);
        }
        if connection.is_retransmission_expected(now) {
            self.agent.await_retransmission(id);
        }
    }

    /// Opens a flow for `syn`, in place of `old_id`. Returns `false` if the SYN is refused.
    fn open_connection(
        &mut self,
        now: Instant,
        packet: &Packet<'_>,
        mut syn: SegmentHeader,
        old_id: Option<FlowId>,
        queue_index: u8,
    ) -> bool {
        let tuple = packet.tuple;
        if let Some(old_id) = old_id {
            if (self.connections.get_mut(old_id))
                .is_some_and(|old| old.is_stream_incomplete() || old.stage == Stage::Aborting)
            {
                self.abort_connection(now, old_id);
            }
            self.release_connection(now, old_id);
            let old = self.connections.get_mut(old_id);
            // The agent lets only an opener's flow linger without its tuple.
            if old.is_some_and(|connection| !connection.handshake.is_opener) {
                self.remove_connection(old_id);
            }
        }
        // Masquerade may choose a former inner address, which gateways forbid only to an inside endpoint.
        let sources = match self.agent.get_config().credential {
            Some(_) => &self.inner_addresses,
            None => &self.device_addresses,
        };
        if !sources.contains(&tuple.source.ip) {
            return false;
        }
        let id = match self.agent.open_flow(now, tuple, 0) {
            Ok(id) => id,
            // Under overload the SYN is dropped, and the kernel repeats it with backoff.
            Err(error) => return matches!(error, ConnectError::Overloaded),
        };
        self.agent.set_dscp(id, packet.get_dscp());
        let added_timestamps = (syn.timestamps.is_none())
            .then(|| AddedTimestamps::new(Timestamps::compute_initial_value(now), 0));
        syn.timestamps = (syn.timestamps).or(added_timestamps.map(|added| added.option));
        let handshake = Handshake {
            is_opener: true,
            syn: SynFields::from_header(&syn),
            ..Handshake::default()
        };
        let connection = Connection::new(id, tuple, Stage::Opening, handshake);
        let connection = self.connections.insert(connection);
        (connection.queue_index, connection.added_timestamps) = (queue_index, added_timestamps);
        connection.last_send_time = now;
        self.locate_socket(id);
        self.agent.send_segment(now, id, &syn, EMPTY);
        true
    }

    /// Whether a listener has answered the SYN that asks the restored socket of `id` for its sequence
    /// numbers, so that the socket is gone.
    fn is_listeners_answer(&mut self, id: FlowId, header: &SegmentHeader) -> bool {
        self.connections.get_mut(id).is_some_and(|connection| {
            header.flags.contains(TcpFlags::SYN | TcpFlags::ACK)
                && header.acknowledgment == connection.handshake.syn.get_end()
                && connection.get_receive_next().is_none()
        })
    }

    /// Passes on an opener's retransmitted SYN, or answers it if the SYN-ACK has arrived.
    fn handle_repeated_syn(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) {
        match self
            .connections
            .get_mut(id)
            .filter(|_| header.flags == TcpFlags::SYN)
        {
            Some(connection) if connection.stage == Stage::Opening => {
                connection.handshake.syn = SynFields::from_header(header);
                connection.check_count = connection.check_count.saturating_add(1);
                self.agent.send_segment(now, id, header, EMPTY);
            }
            Some(connection) => {
                connection.write_to_kernel(&connection.handshake.build_syn_ack(), &[], output)
            }
            None => {}
        }
    }

    /// Repeats the reset of a restored flow, whose sequence number `header` is the first to show.
    fn correct_reset(&mut self, now: Instant, id: FlowId, header: &SegmentHeader) {
        if let Some(connection) = self.connections.get_mut(id)
            && connection.get_receive_next().is_none()
            && header.flags == TcpFlags::ACK
        {
            let sequence = header.sequence + connection.handshake.sequence_offset;
            connection.record_sent(
                &SegmentHeader {
                    sequence,
                    ..header.clone()
                },
                &[],
            );
            self.agent
                .send_segment(now, id, &connection.build_reset_for_peer(), EMPTY);
        }
    }
}
