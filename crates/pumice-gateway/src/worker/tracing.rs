//! Passes a worker's decisions to its [`Tracer`](crate::trace::Tracer). Without a trace, each call is one branch.
//! Refusals and the ends of connections also go to the flow log.

use std::net::{IpAddr, SocketAddr};

use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramPacket, EndCause, FRAME_HEADER_LENGTH, FlowKey, FlowUsage, Frame, HeldFlow, Instant,
    Packet, Protocol, Tuple,
};

use super::input::{Input, Sender};
use super::{Turn, Worker};
use crate::{Decision, DropReason, FlowOutcome, Locator, Session, TraceBatch, TraceEvent};

impl Worker {
    /// Starts or continues the trace `id` of `ip`, and takes its events. It ends a few seconds after the latest call.
    /// Returns `None` while there are [`MAX_TRACE_COUNT`](crate::MAX_TRACE_COUNT) others.
    pub fn poll_trace(&mut self, now: Instant, id: u64, ip: IpAddr) -> Option<TraceBatch> {
        let batch = self.state.tracer.poll_trace(now, id, ip);
        self.start_turn(now).update_traces();
        batch
    }
}

impl Turn<'_> {
    /// Ends the expired traces, and makes the XDP program pass the datagrams of the others to the workers.
    pub(super) fn update_traces(&mut self) {
        if self.state.tracer.is_active() {
            self.state.tracer.remove_expired(self.now);
            if let (Some(offload), 0) = (&self.state.datagrams.offload, self.state.lane) {
                offload.set_traced_ips(self.state.tracer.iter_ips());
            }
        }
    }

    #[inline]
    fn trace(
        &mut self,
        describe: impl FnOnce() -> (Decision, Option<FlowKey>, Option<SocketAddr>),
    ) {
        if self.state.tracer.is_active() {
            let (decision, flow, underlay) = describe();
            // A plain peer has no other address than its inner one.
            let underlay = underlay
                .filter(|&address| flow.is_none_or(|flow| address != flow.tuple.source.into()));
            (self.state.tracer).record_event(
                self.now,
                TraceEvent {
                    decision,
                    flow,
                    underlay,
                },
            );
        }
    }

    #[inline]
    pub(super) fn trace_segment(
        &mut self,
        decision: Decision,
        tuple: Tuple,
        underlay: Option<SocketAddr>,
    ) {
        let protocol = Protocol::Tcp;
        self.trace(|| (decision, Some(FlowKey { protocol, tuple }), underlay));
    }

    #[inline]
    pub(super) fn trace_datagram(&mut self, decision: Decision, tuple: Tuple) {
        let protocol = Protocol::Udp;
        self.trace(|| (decision, Some(FlowKey { protocol, tuple }), None));
    }

    /// Traces that an egress rule gives an inside host public ports for a flow with the inner `tuple`.
    #[inline]
    pub(super) fn trace_grant(&mut self, protocol: Protocol, tuple: Tuple) {
        let flow = FlowKey { protocol, tuple };
        self.trace(|| (Decision::new("placed", "egress_rule"), Some(flow), None));
    }

    /// `reason` is the label of its counter.
    pub(super) fn report_refusal(
        &mut self,
        reason: &'static str,
        flow: FlowKey,
        underlay: Option<SocketAddr>,
    ) {
        let underlay = underlay.filter(|&address| address != flow.tuple.source.into());
        self.state
            .flow_events
            .push_refusal(self.now, flow, underlay, reason);
        self.trace(|| (Decision::new("refused", reason), Some(flow), underlay));
    }

    /// Handles a [`Frame::FlowEnded`].
    pub(super) fn report_end(
        &mut self,
        input: &Input<'_>,
        cause: EndCause,
        usage: Option<FlowUsage>,
        mut bytes: &[u8],
    ) -> Result<(), DropReason> {
        let Sender::Inside(holder) = input.sender else {
            return Err(DropReason::Unauthenticated);
        };
        let session =
            Session::from_held_flow(&self.snapshot.policy, holder, &HeldFlow::read(&mut bytes)?);
        if session.find_side(holder.get_locator()).is_none() {
            return Err(DropReason::RecordMismatch);
        } else if self.state.flow_events.is_enabled() {
            (self.state.flow_events.outcomes).push(FlowOutcome::Ended {
                session,
                cause,
                usage,
            });
        }
        Ok(())
    }

    /// Names the acceptor, or the opener if only that is inside.
    #[inline]
    pub(super) fn trace_session(&mut self, decision: Decision, session: &Session) {
        self.trace(|| {
            let (holder, underlay) = match (session.opener, session.acceptor) {
                (Locator::Outside(address), holder) | (holder, Locator::Outside(address)) => {
                    (holder, Some(address))
                }
                (_, holder) => (holder, None),
            };
            let flow = FlowKey {
                protocol: Protocol::Tcp,
                tuple: session.opener_tuple,
            };
            (
                decision.with_endpoint(holder.get_endpoint_id()),
                Some(flow),
                underlay,
            )
        });
    }

    /// Counts the drop of the IP `packet`, which has come from `underlay` unless its sender is plain.
    #[inline]
    pub(super) fn drop_packet(
        &mut self,
        reason: DropReason,
        packet: &[u8],
        underlay: Option<SocketAddr>,
    ) {
        self.state.counters.count_drop(reason);
        // Its refusal has been traced, with a more exact reason.
        if reason != DropReason::DatagramRefused {
            self.trace(|| {
                (
                    Decision::new("dropped", reason.get_name()),
                    parse_flow(packet),
                    underlay,
                )
            });
        }
    }

    /// The same for an encoded frame.
    #[inline]
    pub(super) fn drop_frame(&mut self, reason: DropReason, bytes: &[u8], underlay: SocketAddr) {
        let packet = self.state.tracer.is_active().then(|| find_packet(bytes));
        self.drop_packet(reason, packet.flatten().unwrap_or_default(), Some(underlay));
    }
}

fn parse_flow(bytes: &[u8]) -> Option<FlowKey> {
    match Packet::parse(bytes) {
        Ok(Packet { tuple, .. }) => Some(FlowKey {
            protocol: Protocol::Tcp,
            tuple,
        }),
        Err(_) => Some(DatagramPacket::parse(bytes).ok()?.flow),
    }
}

fn find_packet(frame_bytes: &[u8]) -> Option<&[u8]> {
    match Frame::parse(
        *frame_bytes.first()?,
        frame_bytes.get(FRAME_HEADER_LENGTH..)?,
    )
    .ok()?
    {
        Frame::PlainReturn { packet, .. }
        | Frame::PlainRelay { packet }
        | Frame::PlainReject { packet, .. }
        | Frame::DatagramForward { packet, .. }
        | Frame::DatagramRelay { packet, .. }
        | Frame::DatagramHeld { packet, .. }
        | Frame::DatagramIdentified { packet, .. } => Some(packet),
        frame => frame.get_packet(),
    }
}
