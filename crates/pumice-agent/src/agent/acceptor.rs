//! The acceptor's side of the handshake, where public tuples are arbitrated.

use pumice_wire::{
    DeviceBinding, Frame, InnerAddress, Instant, KeyCommitment, PacketBuilder, RejectReason,
    SegmentHeader, SessionId, SessionOption, TcpFlags, Tuple,
};

use super::input::{Deliver, Segment};
use super::{Agent, Arrival};
use crate::backup_store::check_backup;
use crate::cluster::DropReason;
use crate::cluster::link::Target;
use crate::flow::{Flow, Phase};
use crate::port_finder::Suggestion;
use crate::{FlowId, ListenError, Listener};

/// About 64 MB. Beyond it SYNs are rejected: a handshake is never evicted, because its opener may
/// be established.
const MAX_HANDSHAKES: usize = 1 << 17;

impl Agent {
    /// Accepts flows on `listener.address`, and offers its service to the gateways.
    pub fn listen(&mut self, now: Instant, listener: Listener) -> Result<(), ListenError> {
        let claims = self
            .config
            .credential
            .as_ref()
            .map(|credential| &credential.claims);
        self.listeners.insert(listener, claims)?;
        // Reserves the service's entry in `statistics`, which heartbeats report, before outbound flows fill
        // that table.
        let own_ips = claims
            .into_iter()
            .flat_map(|claims| claims.iter_addresses());
        for ip in own_ips.filter(|_| listener.service.is_some()) {
            let port = listener.address.port;
            let counts = self.statistics.get_service_mut(InnerAddress { ip, port });
            counts.response_sampler.get_or_insert_default();
        }
        self.announce_offers(now);
        // An outside acceptor answers only through listed gateways.
        self.refresh_gateways(now);
        Ok(())
    }

    /// Changes a listener's share of new flows. At 0 it takes none, and keeps its old ones.
    pub fn set_weight(&mut self, now: Instant, address: InnerAddress, weight: u16) {
        self.listeners.set_weight(address, weight);
        self.announce_offers(now);
    }

    /// Removes a listener. Its flows continue, and its pending handshakes may still complete.
    pub fn stop_listening(&mut self, now: Instant, address: InnerAddress) {
        self.listeners.remove(address);
        self.announce_offers(now);
    }

    /// Resets the flows that the local `port` has now, at even intervals over `period`. `None` cancels the remaining
    /// resets.
    pub fn schedule_resets(&mut self, port: u16, period: Option<std::time::Duration>) {
        self.reset_schedule.set_period(port, period);
    }

    pub(super) fn reset_due_flows(&mut self, now: Instant) {
        let flows = self.flows.iter_ids().filter_map(|id| {
            let flow = &self.flows[id.index];
            (!flow.is_opener && flow.is_active()).then_some((flow.tuple.source.port, id))
        });
        for id in self.reset_schedule.take_due(now, flows) {
            if self.flows.get_by_id(id).is_some() {
                self.fail_flow(id.index, crate::FlowError::Aborted);
            }
        }
    }

    pub(super) fn announce_offers(&mut self, now: Instant) {
        if let Some(registration) = &mut self.cluster.registration {
            registration.expedite_all_heartbeats(now);
        }
    }

    pub(super) fn handle_syn(
        &mut self,
        arrival: &Arrival,
        frame: &Frame<'_>,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let &Frame::Syn {
            attempt,
            is_validated,
            port_range,
            ref origin,
            quota,
            backup,
            packet,
        } = frame
        else {
            return Err(DropReason::Unexpected);
        };
        let segment = Segment::parse(packet, true)?;
        let session_id = segment.session.session_id;
        let binding = self.device_bindings.take_announced(session_id);
        let key = check_backup(backup, session_id).ok_or(DropReason::Malformed)?;
        if segment
            .header
            .flags
            .intersects(TcpFlags::ACK | TcpFlags::RST | TcpFlags::FIN)
        {
            return Err(DropReason::Malformed);
        }
        if let Some(index) = self.find_segment_flow(&segment) {
            if !matches!(self.flows[index].phase, Phase::Accepting { .. }) {
                self.send_syn_receipt(arrival.sender, session_id);
                return Err(DropReason::Unexpected);
            }
            let flow = &mut self.flows[index];
            // The stored backup's key may have retired, and no gateway could then verify an `Accept` with it.
            self.key_usages.store(&mut flow.backup, backup, Some(key));
            flow.resend_timer.restart(arrival.now);
            // Only the first SYN's slot may wait for the SYN-ACK. That of a later one would measure too short
            // a delay, or get no answer if the final ACK follows at once.
            let is_answered = flow.sequences.is_waiting();
            let waiting_target = self.get_syn_ack_target(index).filter(|_| !is_answered);
            if waiting_target != Some(arrival.sender) {
                for target in waiting_target.into_iter().chain([arrival.sender]) {
                    self.send_syn_receipt(target, session_id);
                }
            }
            self.deliver_segment(arrival, index, &segment, None, deliver);
            return Ok(());
        }
        if self.tombstones.contains(session_id) {
            self.send_syn_receipt(arrival.sender, session_id);
            return Err(DropReason::Unexpected);
        }

        let tuple = segment.packet.tuple.reverse();
        let has_other_service =
            (self.listeners).has_other_tag(tuple.source.port, segment.header.acknowledgment);
        if let Some(reason) = self
            .quotas
            .check_quota(arrival.now, quota, is_validated)
            .or(has_other_service.then_some(RejectReason::Overloaded))
            .or_else(|| self.check_admission(arrival, &segment, is_validated))
        {
            let mut free_port = None;
            if reason == RejectReason::Conflict {
                self.counters.conflict_count += 1;
                let make_tuple = |port| Tuple {
                    destination: InnerAddress {
                        port,
                        ..tuple.destination
                    },
                    ..tuple
                };
                let ports = port_range.0.max(1)..=port_range.1;
                let suggestion = Some(Suggestion {
                    now: arrival.now,
                    requester: segment.header.sequence.0,
                });
                free_port = self
                    .flows
                    .find_free_port(&mut self.rng, ports, suggestion, make_tuple);
            } else {
                self.counters.rejection_count += 1;
            }
            // The gateway may be about to fail open or to learn the port, so the opener repeats its SYN if no other
            // backend takes it.
            if reason == RejectReason::Overloaded
                && (has_other_service || self.is_health_outdated(arrival, tuple.source.port))
            {
                let receipt = Frame::SynReceipt {
                    session_id,
                    is_dropped: true,
                };
                self.cluster.link.push_frame(arrival.sender, &receipt);
            }
            let free_port = free_port.unwrap_or(0);
            let (buffer, tuple) = (&mut self.handshake_packet, segment.packet.tuple);
            let packet =
                write_rejected_syn(buffer, tuple, segment.session, &segment.header, binding);
            let rejection = Frame::Reject {
                reason,
                attempt,
                is_validated,
                free_port,
                backup,
                packet,
            };
            self.cluster.link.push_frame(arrival.sender, &rejection);
            return Ok(());
        }

        let phase = Phase::Accepting {
            is_validated,
            attempt,
            reply_target: None,
        };
        let mut flow = Flow::new(arrival.now, phase, tuple, session_id);
        flow.peer_id = segment.session.endpoint_id;
        flow.flow_key = segment.header.sequence.0;
        // Makes this SYN new data, whatever its sequence number.
        flow.sequences
            .set_last_acknowledgment(segment.header.sequence);
        self.key_usages.store(&mut flow.backup, backup, Some(key));
        let index = self.insert_flow(arrival.now, flow).index;
        self.device_bindings.set(index, binding);
        self.quotas
            .add_flow(arrival.now, index, quota, is_validated);
        // Anyone can send a SYN to an outside acceptor, so its origin would prove nothing.
        let origin = origin.as_ref().filter(|_| self.endpoint_id.is_inside());
        self.deliver_segment(arrival, index, &segment, Some(origin), deliver);
        Ok(())
    }

    /// The worker that awaits the SYN-ACK of the flow at `index`, unless routers choose it or no slot is held.
    pub(super) fn get_syn_ack_target(&self, index: u32) -> Option<Target> {
        let flow = &self.flows[index];
        match &flow.phase {
            _ if self.config.anycast.is_some() || self.plain.get(index).is_some() => None,
            Phase::Accepting { reply_target, .. } => {
                reply_target.as_deref().copied().or_else(|| {
                    (self.cluster.hosts[flow.host_index as usize].gateways)
                        .get_target(flow.gateway, flow.flow_key)
                })
            }
            _ => None,
        }
    }

    /// Frees the slot of a SYN that gets no SYN-ACK through `target`. Its timeout would count as overload.
    pub(super) fn send_syn_receipt(&mut self, target: Target, session_id: SessionId) {
        if self.endpoint_id.is_inside() {
            (self.cluster.link).push_frame(
                target,
                &Frame::SynReceipt {
                    session_id,
                    is_dropped: false,
                },
            );
        }
    }

    /// Reports that the transport has dropped the latest SYN of `id`. The opener repeats it, and other
    /// backends are preferred meanwhile.
    pub fn report_dropped_syn(&mut self, id: FlowId) {
        if let Some(flow) = self.flows.get_by_id(id)
            && let Some(target) = self.get_syn_ack_target(id.index)
            && self.endpoint_id.is_inside()
        {
            let receipt = Frame::SynReceipt {
                session_id: flow.session_id,
                is_dropped: true,
            };
            self.cluster.link.push_frame(target, &receipt);
        }
    }

    /// A plain SYN's rejection bypasses the routers, so that one gateway sees each rejection of its search.
    fn route_rejection(&mut self, now: Instant, index: u32) -> Option<Target> {
        let handshake = (self.plain.get(index)).and_then(|flow| flow.handshake.as_ref());
        match &self.flows[index].phase {
            Phase::Accepting {
                reply_target: Some(target),
                ..
            } if handshake.is_some_and(|state| state.syn_ack.is_none()) => Some(**target),
            _ => self.route_segment(now, index, false),
        }
    }

    /// Removes a flow whose `syn` the server has left unanswered, so that the gateway tries another
    /// backend. If there is none, the opener is not refused.
    pub(crate) fn reject_dropped_syn(&mut self, now: Instant, id: FlowId, syn: &SegmentHeader) {
        let Some(session_id) = self.flows.get_by_id(id).map(|flow| flow.session_id) else {
            return;
        };
        // No other server could take the SYN, which the opener repeats.
        if !self.endpoint_id.is_inside() {
            return self.remove_flow(id);
        }
        // A plain client that has returned a cookie is established, and repeats no SYN.
        if self.get_pending_cookie(id).is_some() {
            if !self.try_hand_over(now, id, RejectReason::Overloaded) {
                self.reject_flow(now, id, syn, RejectReason::NotListening);
            }
            return;
        }
        if let Some(target) = self.route_rejection(now, id.index) {
            let receipt = Frame::SynReceipt {
                session_id,
                is_dropped: true,
            };
            self.cluster.link.push_frame(target, &receipt);
        }
        self.reject_flow(now, id, syn, RejectReason::Overloaded);
    }

    /// Removes a flow whose `syn` the transport has refused, so that the gateway tries another
    /// backend or refuses the opener.
    pub fn reject_flow(
        &mut self,
        now: Instant,
        id: FlowId,
        syn: &SegmentHeader,
        mut reason: RejectReason,
    ) {
        if self.get_pending_cookie(id).is_some()
            && (reason != RejectReason::Overloaded || !self.has_own_cookie(now, id.index))
        {
            if self.try_hand_over(now, id, reason) {
                return;
            }
            // Only this reason resets the client, which no backend would hold.
            reason = RejectReason::NotListening;
        }
        if let Some(&Phase::Accepting {
            is_validated,
            attempt,
            ..
        }) = self.flows.get_by_id(id).map(|flow| &flow.phase)
            && let Some(target) = self.route_rejection(now, id.index)
        {
            if self.plain.get(id.index).is_some() {
                self.reject_plain_flow(id.index, target, reason, attempt);
                self.counters.rejection_count += 1;
                return self.remove_flow(id);
            }
            let flow = &self.flows[id.index];
            let session = SessionOption {
                endpoint_id: flow.peer_id,
                session_id: flow.session_id,
            };
            let (buffer, binding) = (
                &mut self.handshake_packet,
                self.device_bindings.get(id.index),
            );
            let packet = write_rejected_syn(buffer, flow.tuple.reverse(), session, syn, binding);
            let rejection = Frame::Reject {
                reason,
                attempt,
                is_validated,
                free_port: 0,
                backup: flow.backup.as_backup(),
                packet,
            };
            self.cluster.link.push_frame(target, &rejection);
            self.counters.rejection_count += 1;
        }
        self.remove_flow(id);
    }

    /// Why no new flow is accepted on `address`, whoever opens it.
    pub(super) fn check_listener(
        &self,
        arrival: &Arrival,
        address: InnerAddress,
    ) -> Option<RejectReason> {
        let now = arrival.now;
        // The flows of a process that is being fenced would fail within seconds.
        let has_incarnation_conflict = (self.cluster.registration.as_ref())
            .is_some_and(|state| state.has_incarnation_conflict(now));
        if self.cluster.final_state.is_some()
            || has_incarnation_conflict
            || !self.listeners.is_accepting(address)
        {
            return Some(RejectReason::NotListening);
        }
        (self.flows.count_limited_flows(now) >= self.config.max_flow_count
            || self.flows.handshake_count >= MAX_HANDSHAKES
            || self.is_health_outdated(arrival, address.port))
        .then_some(RejectReason::Overloaded)
    }

    /// Whether the gateway of `arrival` has taken the unhealthy service on `port` for healthy. A flow that it places
    /// would escape the resets of that failure.
    fn is_health_outdated(&self, arrival: &Arrival, port: u16) -> bool {
        !self.listeners.is_healthy(port)
            && !arrival.may_ignore_health(self.cluster.registration.as_ref())
    }

    /// Whether an opener must prove its address, while `handshake_count` others have not.
    pub(super) fn is_cookie_required(&self, handshake_count: usize) -> bool {
        handshake_count >= self.config.max_unvalidated_count
            || self.flows.len() >= self.config.max_flow_count
    }

    fn check_admission(
        &self,
        arrival: &Arrival,
        syn: &Segment<'_>,
        is_validated: bool,
    ) -> Option<RejectReason> {
        let flows = &self.flows;
        if let Some(reason) = self.check_listener(arrival, syn.packet.tuple.destination) {
            Some(reason)
        } else if !is_validated && self.is_cookie_required(flows.unvalidated_count) {
            Some(RejectReason::CookieRequired)
        } else if flows.find_by_tuple(&syn.packet.tuple.reverse()).is_some()
            || flows.find_by_session(syn.session.session_id).is_some()
        {
            Some(RejectReason::Conflict)
        } else {
            None
        }
    }
}

/// Writes the SYN of a `Reject`. The gateway keeps no state, so the SYN returns the commitment for the next acceptor.
fn write_rejected_syn<'a>(
    buffer: &'a mut Vec<u8>,
    tuple: Tuple,
    session: SessionOption,
    header: &SegmentHeader,
    binding: Option<DeviceBinding>,
) -> &'a [u8] {
    let commitment = binding.as_ref().map(|binding| &binding.commitment);
    let builder = PacketBuilder {
        tuple,
        session: Some(session),
        header,
        payload: [KeyCommitment::get_payload(commitment), &[]],
    };
    buffer.resize(builder.get_length(), 0);
    builder.write(buffer);
    buffer
}
