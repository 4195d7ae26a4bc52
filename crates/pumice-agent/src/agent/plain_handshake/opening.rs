//! The answers to a SYN for a plain TCP server: the gateway's grant, and the server's reply.

use std::net::IpAddr;

use pumice_wire::{InnerAddress, Instant, Nonce, RefuseReason, TcpFlags, Tuple};

use super::{
    Agent, Arrival, Deliver, DropReason, FIRST_RESEND_INTERVAL, FlowError, MAX_DOUBLING_COUNT,
    Phase, PlainSegment,
};
use crate::FlowId;

impl Agent {
    /// Turns an opening flow into a plain one, from a free port of this host's block.
    pub(in crate::agent) fn handle_plain_grant(
        &mut self,
        now: Instant,
        nonce: Nonce,
        ip: IpAddr,
        ports: (u16, u16),
    ) -> Result<(), DropReason> {
        let index = self.find_opening_flow(nonce)?;
        let tuple = Tuple {
            source: InnerAddress { ip, port: 0 },
            ..self.flows[index].tuple
        };
        if self.plain.token.is_none() || self.plain.get(index).is_some() || !tuple.has_one_family()
        {
            return Err(DropReason::Unexpected);
        }
        self.record_handshake_duration(now, index);
        match self.plain.allocate_port(tuple, ports.0..=ports.1) {
            Some(outer_tuple) => {
                self.open_plain_flow(index, outer_tuple);
                if let Phase::Opening { dscp, .. } = self.flows[index].phase {
                    self.set_dscp(self.flows[index].get_id(index), dscp);
                }
                self.request_resend(index);
            }
            None => self.fail_flow(index, FlowError::Refused(RefuseReason::PortsExhausted)),
        }
        Ok(())
    }

    /// Handles a server's segment in SYN-SENT (RFC 9293, 3.10.7.3).
    pub(in crate::agent) fn handle_plain_reply(
        &mut self,
        arrival: &Arrival,
        index: u32,
        segment: PlainSegment<'_>,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let header = &segment.header;
        let window = self
            .plain
            .get(index)
            .map(|flow| flow.window)
            .unwrap_or_default();
        if !window.is_known
            || !header.flags.contains(TcpFlags::ACK)
            || header.acknowledgment != window.send_next
        {
            // The server still has an earlier connection on this tuple, which only this host can have held.
            let reset = header.build_reset_reply().ok_or(DropReason::Unexpected)?;
            self.push_plain_reply(arrival.sender, segment.packet.tuple.reverse(), &reset);
        } else if header.flags.contains(TcpFlags::RST) {
            self.fail_flow(index, FlowError::Refused(RefuseReason::NotListening));
        } else if header.flags.contains(TcpFlags::SYN) {
            self.set_phase(index, Phase::Established);
            self.flows[index].has_session = true;
            self.store_plain_record(index);
            if let Some(plain) = self.plain.get_mut(index) {
                plain.final_ack_sequence = Some(window.send_next);
            }
            let id = self.flows[index].get_id(index);
            (self.plain).schedule_resend(arrival.now + FIRST_RESEND_INTERVAL, id);
            self.deliver_plain_segment(arrival, index, segment, None, deliver);
        }
        Ok(())
    }

    /// Repeats the final ACK of a silent flow through another gateway, until `user_timeout`. A server that
    /// uses SYN cookies does not repeat its SYN-ACK. No server answers this ACK, so no flow fails by it.
    pub(super) fn resend_final_ack(&mut self, now: Instant, id: FlowId) {
        let (Some(flow), Some(plain)) = (self.flows.get_by_id(id), self.plain.get(id.index)) else {
            return;
        };
        // Every resend of a waiting flow comes with the final ACK.
        let Some(mut final_ack) = plain
            .build_final_ack()
            .filter(|_| flow.is_active() && !flow.sequences.is_waiting())
        else {
            return;
        };
        let (outer_tuple, idle_time) =
            (plain.record.outer_tuple, flow.sequences.get_idle_time(now));
        if idle_time < self.config.user_timeout {
            let max_interval = FIRST_RESEND_INTERVAL * (1 << MAX_DOUBLING_COUNT);
            let interval = idle_time.clamp(FIRST_RESEND_INTERVAL, max_interval);
            self.plain.schedule_resend(now + interval, id);
        }
        // A firewall takes unanswered ACKs with one window for retransmissions, and expires its entry early.
        // No interval is a multiple of 3 s, so consecutive repeats differ.
        let reduction = (idle_time.as_secs() % 3) as u16;
        if final_ack.window > reduction {
            final_ack.window -= reduction;
        }
        self.move_flow(id.index);
        if let Some(target) = self.route_segment(now, id.index, false) {
            self.push_plain_reply(target, outer_tuple, &final_ack);
        }
    }
}
