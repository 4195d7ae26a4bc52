//! Segments from peers. The agent has matched each to its flow by session id and tuple.

use std::net::SocketAddr;

use pumice_agent::FlowId;
use pumice_wire::{Instant, Origin, SegmentHeader, TcpFlags, Tuple};

use super::Bridge;
use super::lifecycle::OPEN_CHECK_INTERVAL;
use crate::added_timestamps::AddedTimestamps;
use crate::coalescer::Coalescer;
use crate::connection::Stage;
use crate::records::SynFields;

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
    /// Starts to load the flows and connections of `datagrams`.
    pub fn prefetch_datagrams<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        if self.connections.needs_prefetch() {
            self.agent.prefetch_datagrams(datagrams, |index| {
                self.connections.prefetch_connection(index)
            });
        }
    }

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
                            && !connection.has_fin()
                            && !connection.has_pinned_bytes
                            && connection.filled_gap.is_none() =>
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
        segment: DeferredSegment,
        output: &mut Coalescer,
    ) {
        let DeferredSegment {
            id,
            tuple,
            mut header,
            payload,
            ..
        } = segment;
        let limit = self.segment_limits.get(&tuple);
        header.max_segment_size = header.max_segment_size.map(|size| size.min(limit));
        if segment.is_new {
            self.offer_connection(now, id, tuple, &header, segment.origin);
        }
        match self
            .connections
            .get_mut(id)
            .map(|connection| connection.stage)
        {
            Some(stage) if stage.is_accepting() => {
                self.handle_opener_segment(now, id, (header, payload), output)
            }
            Some(Stage::Aborting) => {
                self.handle_segment_after_abort(now, id, (&header, &payload), output)
            }
            Some(Stage::Opening) if header.flags.contains(TcpFlags::SYN) => {
                self.handle_syn_ack(now, id, &header, output)
            }
            _ => self.handle_synchronized_segment(now, id, &header, &payload, output),
        }
    }

    fn handle_syn_ack(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.handshake.syn_ack = SynFields::from_header(header);
            (connection.stage, connection.check_count) = (Stage::Unconfirmed, 0);
            connection.added_timestamps = (connection.added_timestamps.zip(header.timestamps))
                .map(|(added, peer)| AddedTimestamps::new(added.option.value, peer.value));
        }
        self.schedule_check(id, now + OPEN_CHECK_INTERVAL);
        if self.save_flow(now, id)
            && let Some(connection) = self.connections.get_mut(id)
        {
            connection.write_to_kernel(&connection.handshake.build_syn_ack(), &[], output);
        }
    }

    /// Handles a segment for a connection whose socket has completed its handshake.
    pub(super) fn handle_synchronized_segment(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        payload: &[u8],
        output: &mut Coalescer,
    ) {
        let stage = self
            .connections
            .get_mut(id)
            .map(|connection| connection.stage);
        let control = header.flags & (TcpFlags::SYN | TcpFlags::RST | TcpFlags::ACK);
        let is_deliverable = match (stage, control) {
            (Some(Stage::Unconfirmed | Stage::Established), _)
                if control.contains(TcpFlags::RST) =>
            {
                return self.handle_peer_reset(now, id, header, output);
            }
            (Some(Stage::Unconfirmed), TcpFlags::ACK) => self.confirm_connection(now, id),
            (Some(Stage::Established | Stage::Closed), TcpFlags::ACK) => true,
            _ => false,
        };
        if let Some(connection) = self.connections.get_mut(id).filter(|_| is_deliverable) {
            connection.deliver_segment(header, payload, output);
            self.ack_timers.start_timer(now, connection);
            if connection.take_next_gap() {
                self.resend_segment(now, id);
            }
            self.release_pinned_bytes(now, id);
            self.check_close(now, id);
        }
    }

    /// Only the next expected sequence number ends a flow (RFC 5961, 3.2). For any other, the
    /// kernel decides, and the peer gets a challenge, which it denies or resets if it has aborted.
    fn handle_peer_reset(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        output: &mut Coalescer,
    ) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        connection.write_to_kernel(header, &[], output);
        if connection.get_receive_next() == Some(header.sequence) {
            self.fail_connection(now, id);
        } else {
            // Without a tracking entry, a restored socket can neither judge the reset nor show its numbers.
            if connection.get_receive_next().is_none() {
                connection.record_unverified_reset();
            }
            self.agent.probe_flow(now, id);
            self.schedule_check(id, now);
        }
    }
}
