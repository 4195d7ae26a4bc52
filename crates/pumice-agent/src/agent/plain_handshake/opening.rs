//! The answers to a SYN for a plain TCP server: the gateway's grant, and the server's reply.

use std::net::IpAddr;

use pumice_wire::{InnerAddress, Instant, Nonce, RefuseReason, SegmentHeader, TcpFlags, Tuple};

use super::{
    Agent, Arrival, Deliver, DropReason, FIRST_RESEND_INTERVAL, FlowError, MAX_DOUBLING_COUNT,
    Phase, PlainSegment,
};
use crate::plain::{FinalNumbers, PlainFlow};
use crate::{Ending, FlowId};

/// The least distance from a former connection's numbers. A late copy of its SYN leaves a request at the server,
/// and Linux refuses another SYN within that request's window, which is unscaled.
const MIN_GAP: u32 = 1 << u16::BITS;
/// The size of the further, secret distance from them. It is small, so that the sequence numbers of a busy
/// port take long to wrap.
const GAP_BITS: u32 = 16;
/// The same for numbers that a forger may have chosen, and must not be able to guess the result of.
const LEARNED_GAP_BITS: u32 = 30;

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
        // The SYN of a successor would end the server's connection.
        let has_ended = |index, plain: &PlainFlow| {
            !self.flows[index].is_active() && plain.first_bytes.find_replay_deadline(now).is_none()
        };
        match (self.plain).find_port(now, (tuple, ports.0..=ports.1), has_ended) {
            Some(outer_tuple) => {
                if let Some((old_index, _)) = self.plain.find(&outer_tuple) {
                    // Only a flow with a deadline leaves a tombstone.
                    self.end_flow(
                        now,
                        self.flows[old_index].get_id(old_index),
                        Ending::Aborted,
                    );
                }
                self.open_plain_flow(index, outer_tuple);
                if let Some(numbers) = self.plain.port_pools.take_port(outer_tuple) {
                    self.continue_numbers(index, numbers, GAP_BITS);
                }
                if let Phase::Opening { dscp, .. } = self.flows[index].phase {
                    self.set_dscp(self.flows[index].get_id(index), dscp);
                }
                self.request_resend(index);
            }
            None => {
                (self.plain.egress_usage).record_refusal(now, ip, tuple.destination);
                self.fail_flow(index, FlowError::Refused(RefuseReason::PortsExhausted));
            }
        }
        Ok(())
    }

    /// Starts the opening flow at `index` above the `numbers` of an earlier connection on its tuple.
    fn continue_numbers(&mut self, index: u32, numbers: FinalNumbers, gap_bits: u32) {
        let hash = (self.plain.cookies.key).compute_hash(&numbers.send_next.0.to_be_bytes());
        if let Some(flow) = self.plain.get_mut(index) {
            flow.continue_after(numbers, MIN_GAP + (hash >> (u64::BITS - gap_bits)) as u32);
        }
    }

    /// Repeats the SYN above the numbers of the forgotten connection that has answered it with `ack`. If that is
    /// in TIME-WAIT, it may ignore a reset (RFC 1337).
    fn learn_numbers(&mut self, index: u32, ack: &SegmentHeader) {
        let numbers = FinalNumbers {
            send_next: ack.acknowledgment,
            timestamp: ack.timestamps.map(|peer| peer.echo),
        };
        if let Some(flow) = self.plain.get_mut(index)
            && !(flow.syn_numbers.as_ref()).is_some_and(|own| own.is_after(&numbers))
            && !std::mem::replace(&mut flow.has_learned_numbers, true)
        {
            self.continue_numbers(index, numbers, LEARNED_GAP_BITS);
            self.request_resend(index);
        }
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
        if header.flags.contains(TcpFlags::FIN) && self.has_tombstone(&segment.get_summary()) {
            return self.handle_unclaimed_segment(arrival, segment, deliver);
        } else if !window.is_known
            || !header.flags.contains(TcpFlags::ACK)
            || header.acknowledgment != window.send_next
        {
            // The server still has an earlier connection on this tuple, which only this host can have held.
            let reset = header.build_reset_reply().ok_or(DropReason::Unexpected)?;
            self.push_plain_reply(arrival.sender, segment.packet.tuple.reverse(), &reset);
            if header.flags == TcpFlags::ACK && window.is_known && !self.config.is_plain_peer {
                self.learn_numbers(index, header);
            }
        } else if header.flags.contains(TcpFlags::RST) {
            self.fail_flow(index, FlowError::Refused(RefuseReason::NotListening));
        } else if header.flags.contains(TcpFlags::SYN) {
            self.set_phase(index, Phase::Established);
            self.flows[index].has_session = true;
            self.store_plain_record(index);
            if let Some(plain) = self.plain.get_mut(index) {
                let wait_start = self.flows[index].resend_timer.wait_start;
                plain.first_bytes.record_handshake(arrival.now - wait_start);
                (plain.final_ack_sequence, plain.syn_numbers) = (Some(window.send_next), None);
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
