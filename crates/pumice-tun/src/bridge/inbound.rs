//! Segments from peers. The agent has matched each to its flow by session id and tuple.

use std::net::SocketAddr;

use pumice_agent::FlowId;
use pumice_wire::{Instant, Origin, SegmentHeader, TcpFlags, Tuple};

use super::Bridge;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, Stage};
use crate::records::{Handshake, SynFields};

#[derive(Debug)]
pub(super) struct DeferredSegment {
    id: FlowId,
    /// From the local end to the remote one.
    tuple: Tuple,
    header: SegmentHeader,
    payload: Vec<u8>,
    is_new: bool,
    origin: Option<Box<Origin>>,
}

impl Bridge {
    /// Handles one UDP payload.
    #[inline]
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        bytes: &[u8],
        output: &mut Coalescer,
    ) {
        let (connections, deferred) = (&mut self.connections, &mut self.deferred_segments);
        self.agent
            .handle_datagram(now, source, bytes, &mut |delivery| {
                let is_plain =
                    delivery.header.flags - TcpFlags::PSH == TcpFlags::ACK && deferred.is_empty();
                match connections.get_mut(delivery.flow) {
                    Some(connection)
                        if is_plain
                            && connection.stage == Stage::Established
                            && !connection.is_closing() =>
                    {
                        connection.deliver_segment(delivery.header, delivery.payload, output);
                        self.ack_timers.start_timer(now, connection);
                    }
                    _ => deferred.push(DeferredSegment {
                        id: delivery.flow,
                        tuple: delivery.tuple.reverse(),
                        header: delivery.header.clone(),
                        payload: delivery.payload.to_vec(),
                        is_new: delivery.is_new,
                        origin: delivery.origin.copied().map(Box::new),
                    }),
                }
            });
        if !self.deferred_segments.is_empty() {
            let mut segments = std::mem::take(&mut self.deferred_segments);
            for segment in segments.drain(..) {
                self.handle_peer_segment(now, segment, output);
            }
            self.deferred_segments = segments;
        }
    }

    fn handle_peer_segment(
        &mut self,
        now: Instant,
        mut segment: DeferredSegment,
        output: &mut Coalescer,
    ) {
        let (id, limit) = (segment.id, self.get_segment_limit(&segment.tuple));
        let header = &mut segment.header;
        header.max_segment_size = header.max_segment_size.map(|size| size.min(limit));
        if segment.is_new {
            // The kernel would answer for its other addresses, or forward, outside the device.
            if !self.inner_addresses.contains(&segment.tuple.source.ip) {
                return self.agent.reject_flow(now, id, header);
            }
            let handshake = Handshake {
                syn: SynFields::from_header(header),
                ..Handshake::default()
            };
            let connection = Connection::new(id, segment.tuple, Stage::Offered, handshake);
            self.connections.insert(connection).origin = segment.origin;
        }
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        match (
            connection.stage,
            header.flags & (TcpFlags::SYN | TcpFlags::RST | TcpFlags::ACK),
        ) {
            (Stage::Failed | Stage::Released, _) => {}
            (Stage::Closed, flags) if flags.contains(TcpFlags::RST) => {}
            (_, flags) if flags.contains(TcpFlags::RST) => {
                connection.write_to_kernel(header, &[], output);
                self.fail_connection(now, id);
            }
            (_, flags) if flags.contains(TcpFlags::SYN) => {
                self.handle_peer_syn(now, id, header, output)
            }
            (Stage::Accepting { .. } | Stage::Replaying, TcpFlags::ACK)
                if header.acknowledgment == connection.handshake.syn_ack.get_end() =>
            {
                let is_established = self.handle_final_ack(now, id, header, output);
                if is_established {
                    self.deliver_segment(now, id, header, &segment.payload, output);
                }
            }
            (Stage::Unconfirmed, TcpFlags::ACK) => {
                connection.stage = Stage::Established;
                if self.save_flow(now, id) {
                    self.deliver_segment(now, id, header, &segment.payload, output);
                }
            }
            (Stage::Established | Stage::Closed, TcpFlags::ACK) => {
                self.deliver_segment(now, id, header, &segment.payload, output);
            }
            _ => {}
        }
    }

    fn deliver_segment(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        payload: &[u8],
        output: &mut Coalescer,
    ) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.deliver_segment(header, payload, output);
            self.ack_timers.start_timer(now, connection);
            self.check_close(now, id);
        }
    }

    fn handle_peer_syn(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let handshake = &mut connection.handshake;
        match connection.stage {
            Stage::Offered => {
                connection.write_to_kernel(&connection.handshake.build_syn(), &[], output)
            }
            // One SYN-ACK for each SYN, whatever the kernel remembers.
            Stage::Accepting { .. } => {
                (self.agent).send_segment(now, id, &handshake.build_syn_ack(), [&[], &[]]);
            }
            Stage::Opening => {
                handshake.syn_ack = SynFields::from_header(header);
                connection.stage = Stage::Unconfirmed;
                self.start_socket_checks(now, id);
                if self.save_flow(now, id)
                    && let Some(connection) = self.connections.get_mut(id)
                {
                    connection.write_to_kernel(&connection.handshake.build_syn_ack(), &[], output);
                }
            }
            // The agent repeats the final ACK itself.
            _ => {}
        }
    }

    /// Handles a segment that acknowledges the SYN-ACK. Returns whether the kernel can take it.
    fn handle_final_ack(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) -> bool {
        let Some(connection) = self.connections.get_mut(id) else {
            return false;
        };
        let Handshake { syn, syn_ack, .. } = connection.handshake;
        if matches!(connection.stage, Stage::Accepting { replay_time } if now < replay_time) {
            return self.complete_accept(now, id, header.sequence != syn.get_end(), output);
        }
        // A kernel that has forgotten the SYN would answer this segment with a reset.
        self.counters.replayed_handshakes += u64::from(connection.stage != Stage::Replaying);
        connection.stage = Stage::Replaying;
        let agreed_syn = SegmentHeader {
            window_scale: syn_ack.window_scale.and(syn.window_scale),
            sack_permitted: syn_ack.sack_permitted,
            ..connection.handshake.build_syn()
        };
        connection.write_to_kernel(&agreed_syn, &[], output);
        false
    }

    /// Saves that the kernel may have a connection, after which the SYN is never replayed. Then
    /// passes the exact final ACK if `needs_final_ack`. Returns whether the flow was saved.
    pub(super) fn complete_accept(
        &mut self,
        now: Instant,
        id: FlowId,
        needs_final_ack: bool,
        output: &mut Coalescer,
    ) -> bool {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.stage = Stage::Established;
        }
        self.start_socket_checks(now, id);
        let is_saved = self.save_flow(now, id);
        if let Some(connection) = self
            .connections
            .get_mut(id)
            .filter(|_| is_saved && needs_final_ack)
        {
            connection.write_to_kernel(&connection.handshake.build_final_ack(), &[], output);
        }
        is_saved
    }
}
