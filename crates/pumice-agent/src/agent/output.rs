//! Turning the transport's segments into frames.

use std::time::Duration;

use pumice_wire::codec::Padding;
use pumice_wire::{
    AddressCounter, Frame, Instant, KeyCommitment, MIN_OUTSIDE_OPEN_LENGTH, NatMark, Nonce,
    PacketBuilder, SegmentHeader, SessionOption, TcpFlags, get_max_segment_size,
};

use super::Agent;
use crate::FlowId;
use crate::cluster::link::Target;
use crate::flow::Phase;
use crate::plain::{Direction, find_copy_deadline};

/// After this long without a received segment, a flow's gateway may have changed or evicted it.
const ATTACHMENT_IDLE_TIME: Duration = Duration::from_secs(1);

impl Agent {
    /// Sends a segment of the flow `id`. The payload is the two slices in order, and fits the MSS.
    /// A segment that does not fit the flow's phase is dropped, and so is a retransmission that the
    /// agent did not request while the flow backs off.
    #[inline]
    pub fn send_segment(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        payload: [&[u8]; 2],
    ) {
        let Some(flow) = self
            .flows
            .get_by_id(id)
            .filter(|_| !self.cluster.is_silenced())
        else {
            return;
        };
        let is_syn = header.flags.contains(TcpFlags::SYN);
        let length = payload[0].len() + payload[1].len();
        if flow.is_suppressing_retransmissions
            && flow.sequences.is_unrequested_retransmission(header, length)
        {
            return;
        }
        if flow.sequences.is_probe_optional() && flow.sequences.is_probe(header, length) {
            // The transport's own probe has a whole `user_timeout`, and then ends the flow.
            self.flows[id.index].sequences.try_cancel_optional_probe();
        }
        let flow = &self.flows[id.index];
        match flow.phase {
            Phase::Opening { .. } | Phase::Accepting { .. } if is_syn => {
                self.send_syn(now, id.index, header)
            }
            Phase::Opening { .. } | Phase::Expired => {}
            Phase::Ended { .. } if !flow.has_session => {}
            _ if is_syn => {}
            _ => match self.flows[id.index].take_loss_probe_offset(header, length) {
                Some(offset) => self.send_loss_probe(now, id.index, header, payload, offset),
                None => {
                    self.send_packet(now, id.index, header, payload);
                    // Only now are the sequence numbers of a restored flow certain.
                    let flow = &mut self.flows[id.index];
                    if flow.sequences.is_probe(header, length) {
                        flow.resend_timer.record_transport_probe();
                    }
                }
            },
        }
    }

    /// Sends a retransmission from `offset` on. Its end is unchanged, so the peer counts it as a duplicate.
    #[cold]
    fn send_loss_probe(
        &mut self,
        now: Instant,
        index: u32,
        header: &SegmentHeader,
        payload: [&[u8]; 2],
        offset: usize,
    ) {
        let header = SegmentHeader {
            sequence: header.sequence + offset as u32,
            flags: header.flags - TcpFlags::URG,
            urgent_pointer: 0,
            ..header.clone()
        };
        let first_offset = offset.min(payload[0].len());
        let payload = [
            &payload[0][first_offset..],
            &payload[1][offset - first_offset..],
        ];
        self.send_packet(now, index, &header, payload);
    }

    #[inline]
    pub(super) fn send_packet(
        &mut self,
        now: Instant,
        index: u32,
        header: &SegmentHeader,
        payload: [&[u8]; 2],
    ) {
        let length = payload[0].len() + payload[1].len();
        if length > 0
            && let Some(plain) = self.plain.get(index)
            && find_copy_deadline(now, (&self.flows[index], plain), header.sequence).is_some()
        {
            return;
        }
        if header.get_end_sequence(length) != header.sequence {
            // Content carries the window, and has a whole `user_timeout`.
            self.flows[index].sequences.try_cancel_window_update();
        }
        let flow = &self.flows[index];
        let was_waiting = flow.sequences.is_waiting();
        self.usage_meter.record_sent(index, length);
        let counts = self.statistics.get_service_mut(flow.get_service_address());
        counts.sent_bytes += length as u64;
        if let Some(sampler) = &mut counts.response_sampler {
            let is_last = header.flags.intersects(TcpFlags::FIN | TcpFlags::RST);
            sampler.handle_sent_segment(now, (index, flow.session_id), length > 0, is_last);
        }
        if was_waiting && flow.sequences.is_unrequested_retransmission(header, length) {
            self.yield_to_retransmission(now, index);
        }
        let expects_reply = self.flows[index].handle_sent(now, header, length);
        if self.flows[index].sequences.is_waiting() {
            self.schedule_flow(index);
        }
        // A stateful firewall would drop a probe with arbitrary numbers. The resend timer sends it once
        // the transport has shown its own.
        if self.flows[index].sequences.has_unknown_sequences()
            && !header.flags.contains(TcpFlags::RST)
        {
            return;
        }
        let Some(target) = self.route_segment(now, index, expects_reply) else {
            return;
        };
        let alternative = self.route_alternative(index).filter(|_| length == 0);
        if self.plain.get(index).is_some() {
            for target in alternative.into_iter().chain([target]) {
                self.push_plain_segment(now, index, target, header, payload);
                let flow = (&mut self.plain, self.flows[index].get_id(index));
                (self.refresh_acks).record_segment(now, flow, Direction::Sent, (header, length));
            }
            return self
                .cluster
                .link
                .add_trace(self.flows[index].token, expects_reply);
        }
        if expects_reply && self.flows[index].resend_timer.timeout_count > 0 {
            self.search_return_path(now, index, header, payload);
        }
        let copy_target =
            self.route_copy(index, target, length == 0 || !was_waiting, expects_reply);
        let flow = &self.flows[index];
        // A migrated device attaches no backup: the gateway would skip its query, and not detect that the
        // holder lacks the new address. Nor does a flow that has backed off: a gateway can evict the session
        // before a segment's denial returns, but always passes on that of a query.
        let may_attach = !flow.is_opener || flow.address_counter == AddressCounter::INITIAL;
        let is_attached = self.config.attach_backup
            && expects_reply
            && (flow.resend_timer.is_early_resend(now)
                || !was_waiting && flow.sequences.get_idle_time(now) >= ATTACHMENT_IDLE_TIME);
        // An endpoint that has left may be gone before a gateway's query for the session arrives.
        let is_last_reset =
            self.cluster.final_state.is_some() && header.flags.contains(TcpFlags::RST);
        let is_attached = may_attach && (is_attached || is_last_reset);
        let is_reply_required = expects_reply && !flow.sequences.is_probe_optional();
        for target in (copy_target.or(alternative).into_iter()).chain([target]) {
            self.push_packet(index, target, header, payload, is_attached);
        }
        (self.cluster.link).add_trace(self.flows[index].token, is_reply_required);
    }

    /// Writes a segment of the flow at `index` to `target`, after the flow's backup if `is_attached`.
    #[inline]
    pub(super) fn push_packet(
        &mut self,
        index: u32,
        target: Target,
        header: &SegmentHeader,
        payload: [&[u8]; 2],
        is_attached: bool,
    ) {
        let proof = self.build_port_proof(index, header, payload[0].len() + payload[1].len());
        let (flow, may_have_nat) = (&self.flows[index], self.may_have_nat(index));
        let packet = PacketBuilder {
            tuple: flow.tuple,
            session: Some(SessionOption {
                endpoint_id: flow.peer_id,
                session_id: flow.session_id,
            }),
            header,
            payload,
        };
        let backup = is_attached.then(|| flow.backup.get_intact(flow.session_id));
        let (link, length) = (&mut self.cluster.link, packet.get_length());
        let bytes = match (backup.flatten().map(|backup| Frame::Backup { backup })).or(proof) {
            Some(frame) => link.allocate_packet_after(target, &frame, length),
            None => link.allocate_packet(target, length),
        };
        packet.write(bytes);
        let mark = match (may_have_nat, self.config.anycast) {
            (true, None) => Some(NatMark::Steered),
            (true, Some(_)) => Some(NatMark::Anycast),
            (false, Some(_)) => Some(NatMark::AnycastWithoutNat),
            (false, None) => None,
        };
        if let Some(mark) = mark {
            mark.write_to_packet(bytes, flow.tuple.source.ip.is_ipv4());
        }
        if flow.address_counter != AddressCounter::INITIAL {
            (flow.address_counter).write_to_packet(bytes, flow.tuple.source.ip.is_ipv4());
        }
    }

    /// Sends a SYN or a SYN-ACK, with its MSS clamped to the path.
    fn send_syn(&mut self, now: Instant, index: u32, header: &SegmentHeader) {
        let flow = &mut self.flows[index];
        if !flow.sequences.is_waiting() {
            flow.sequences.set_initial_sequence(header.sequence);
            if flow.is_opener {
                flow.flow_key = header.sequence.0;
            }
        }
        flow.handle_sent(now, header, 0);
        self.schedule_flow(index);
        let old_target = self.get_syn_ack_target(index);
        let Some(target) = self.route_segment(now, index, true) else {
            return;
        };
        if let Some(old_target) = old_target.filter(|&old| old != target) {
            self.send_syn_receipt(old_target, self.flows[index].session_id);
        }
        let limit = get_max_segment_size(
            self.config.path_mtu,
            self.flows[index].tuple.source.ip.is_ipv4(),
        );
        let header = SegmentHeader {
            max_segment_size: header.max_segment_size.map(|size| size.min(limit)),
            ..header.clone()
        };
        match self.plain.get(index) {
            Some(_) => self.push_plain_syn(now, index, target, &header),
            None => self.push_handshake_frame(index, target, &header),
        }
        self.cluster.link.add_trace(self.flows[index].token, true);
    }

    fn push_handshake_frame(&mut self, index: u32, target: Target, header: &SegmentHeader) {
        let flow = &mut self.flows[index];
        let commitment = (self.device_key.as_ref().filter(|_| flow.is_opening()))
            .map(|key| key.compute_commitment(Nonce(flow.session_id.0)));
        let builder = PacketBuilder {
            tuple: flow.tuple,
            session: Some(SessionOption {
                endpoint_id: self.endpoint_id,
                session_id: flow.session_id,
            }),
            header,
            payload: [KeyCommitment::get_payload(commitment.as_ref()), &[]],
        };
        let packet = &mut self.handshake_packet;
        packet.resize(builder.get_length(), 0);
        builder.write(packet);
        let frame = if let Phase::Opening {
            cookie, syn_count, ..
        } = &mut flow.phase
        {
            let min_length = if self.endpoint_id.is_inside() {
                0
            } else {
                MIN_OUTSIDE_OPEN_LENGTH
            };
            let retransmission_count = *syn_count;
            *syn_count = syn_count.saturating_add(1);
            Frame::Open {
                retransmission_count,
                cookie: *cookie,
                padding: Padding(min_length.saturating_sub(packet.len()) as u16),
                packet,
            }
        } else {
            Frame::Accept {
                nonce: Nonce(0),
                address_hash: 0,
                backup: flow.backup.as_backup(),
                packet,
            }
        };
        self.cluster.link.push_frame(target, &frame);
    }
}
