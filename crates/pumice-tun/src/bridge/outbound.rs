//! Packets from the kernel.

use pumice_agent::FlowId;
use pumice_wire::{Instant, Packet, SegmentHeader, TcpFlags, Tuple};

use super::Bridge;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, Stage, build_reset_reply};
use crate::records::{Handshake, SynFields};

/// With `tcp_synack_retries` at 0, Linux forgets a SYN after 1 s.
const SYN_LIFETIME: std::time::Duration = std::time::Duration::from_millis(900);
/// Linux's `TCP_MIN_SND_MSS` less the longest SACK option, rounded down.
const MIN_SEGMENT_SIZE: usize = 16;
const EMPTY: [&[u8]; 2] = [&[], &[]];

impl Bridge {
    /// Handles an IP packet from queue `queue_index`. It may stand for many segments.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        queue_index: u8,
        bytes: &[u8],
        output: &mut Coalescer,
    ) {
        let parsed = Packet::parse(bytes).and_then(|packet| Ok((packet, packet.parse_header()?)));
        let Ok((packet, header)) = parsed else {
            self.counters.unsupported_packets += 1;
            return;
        };
        let id = self.agent.find_flow_by_tuple(&packet.tuple);
        let mut connection = id.and_then(|id| self.connections.get_mut(id));
        if let Some(connection) = &mut connection {
            connection.queue_index = queue_index;
        }
        // A SYN with another sequence number comes from a new socket.
        let is_new = header.flags == TcpFlags::SYN
            && connection.as_ref().is_none_or(|connection| {
                let handshake = &connection.handshake;
                !handshake.is_opener || handshake.syn.sequence != header.sequence.0
            });
        let is_handled = match connection.map(|connection| (connection.id, connection.stage)) {
            _ if is_new => self.open_connection(now, packet.tuple, &header, id, queue_index),
            None | Some((_, Stage::Failed | Stage::Released)) => false,
            Some((id, Stage::Unconfirmed | Stage::Established | Stage::Closed))
                if !header.flags.contains(TcpFlags::SYN) =>
            {
                self.send_segments(now, id, header, packet.payload);
                return;
            }
            Some((id, _)) => self.handle_kernel_handshake(now, id, &header, output),
        };
        if let Some(reset) = build_reset_reply(&header).filter(|_| !is_handled) {
            output.push_segment(queue_index.into(), packet.tuple.reverse(), &reset, &[]);
        }
    }

    /// Splits a packet into segments that fit the path and the peer.
    #[inline]
    fn send_segments(
        &mut self,
        now: Instant,
        id: FlowId,
        mut header: SegmentHeader,
        payload: &[u8],
    ) {
        let Some(tuple) = self
            .connections
            .get_mut(id)
            .map(|connection| connection.tuple)
        else {
            return;
        };
        let limit = self.get_segment_limit(&tuple);
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        header.sequence += connection.handshake.sequence_offset;
        connection.hide_repeated_byte(&mut header);
        if header.flags.contains(TcpFlags::RST) {
            // After a complete close, a reset only answers a duplicate.
            if connection.stage != Stage::Closed {
                self.agent.send_segment(now, id, &header, EMPTY);
                self.fail_connection(now, id);
            }
            return;
        }
        let segment_size = usize::from(limit.min(connection.handshake.get_peer_segment_size()))
            .saturating_sub(header.get_sack_option_length())
            .max(MIN_SEGMENT_SIZE);
        let (last_flags, mut rest) = (header.flags, payload);
        header.flags -= TcpFlags::FIN | TcpFlags::PSH;
        while rest.len() > segment_size {
            let segment;
            (segment, rest) = rest.split_at(segment_size);
            self.agent.send_segment(now, id, &header, [segment, &[]]);
            header.sequence += segment_size as u32;
        }
        header.flags = last_flags;
        self.agent.send_segment(now, id, &header, [rest, &[]]);
        connection.record_sent(&header, rest);
        if connection.is_closing() {
            self.check_close(now, id);
        }
    }

    /// Opens a flow for `syn`, in place of `old_id`. Returns `false` if the SYN is refused.
    fn open_connection(
        &mut self,
        now: Instant,
        tuple: Tuple,
        syn: &SegmentHeader,
        old_id: Option<FlowId>,
        queue_index: u8,
    ) -> bool {
        if let Some(old_id) = old_id {
            self.release_connection(now, old_id);
            let old = self.connections.get_mut(old_id);
            // The agent lets only an opener's flow linger without its tuple.
            if old.is_some_and(|connection| !connection.handshake.is_opener) {
                self.remove_connection(old_id);
            }
        }
        if !self.inner_addresses.contains(&tuple.source.ip) {
            return false;
        }
        let Ok(id) = self.agent.open_flow(now, tuple, 0) else {
            return false;
        };
        let handshake = Handshake {
            is_opener: true,
            syn: SynFields::from_header(syn),
            ..Handshake::default()
        };
        let connection = Connection::new(id, tuple, Stage::Opening, handshake);
        self.connections.insert(connection).queue_index = queue_index;
        self.agent.send_segment(now, id, syn, EMPTY);
        true
    }

    /// Handles a segment with SYN, or any before the handshake is complete. Returns `false` if it
    /// comes from a socket that is not this flow's.
    fn handle_kernel_handshake(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) -> bool {
        let Some(connection) = self.connections.get_mut(id) else {
            return false;
        };
        let handshake = &mut connection.handshake;
        let control = header.flags & (TcpFlags::SYN | TcpFlags::RST);
        if handshake.is_opener {
            match connection.stage {
                _ if header.flags != TcpFlags::SYN => {}
                Stage::Opening => self.agent.send_segment(now, id, header, EMPTY),
                _ => connection.write_to_kernel(&connection.handshake.build_syn_ack(), &[], output),
            }
            return true;
        }
        if control.is_empty() || header.acknowledgment != handshake.syn.get_end() {
            return false;
        }
        match (connection.stage, control) {
            (Stage::Offered, TcpFlags::SYN) => {
                handshake.syn_ack = SynFields::from_header(header);
                let replay_time = now + SYN_LIFETIME;
                connection.stage = Stage::Accepting { replay_time };
                if self.save_flow(now, id) {
                    self.agent.send_segment(now, id, header, EMPTY);
                }
            }
            (Stage::Offered, _) => {
                self.agent.reject_flow(now, id, &handshake.build_syn());
                self.remove_connection(id);
            }
            (Stage::Replaying, TcpFlags::SYN)
                if header.window_scale == handshake.syn_ack.window_scale =>
            {
                handshake.sequence_offset =
                    (handshake.syn_ack.sequence).wrapping_sub(header.sequence.0);
                self.complete_accept(now, id, true, output);
            }
            (Stage::Replaying, _) => self.abort_connection(now, id),
            // The listener's queue was full when the final ACK came.
            (Stage::Established, TcpFlags::SYN) => {
                connection.write_to_kernel(&connection.handshake.build_final_ack(), &[], output);
            }
            // A SYN-ACK that the kernel's timer repeats would amplify a spoofed SYN.
            _ => {}
        }
        true
    }
}
