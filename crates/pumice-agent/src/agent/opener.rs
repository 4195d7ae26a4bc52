//! The opener's side of the handshake.

use std::ops::RangeInclusive;

use pumice_wire::{Backup, InnerAddress, Instant, Nonce, SessionId, Tuple};
use rand::Rng;

use super::input::{Deliver, DropReason, Segment};
use super::{Agent, Arrival};
use crate::backup_store::check_backup;
use crate::flow::{Flow, Phase};
use crate::steering::Evidence;
use crate::steering::View;
use crate::{AgentState, ConnectError, FlowId};

const EPHEMERAL_PORTS: RangeInclusive<u16> = 1024..=u16::MAX;

impl Agent {
    /// Creates a flow from `tuple.source`, on a free port if its port is 0. Its SYN comes next.
    pub fn open_flow(
        &mut self,
        now: Instant,
        mut tuple: Tuple,
        token: u64,
    ) -> Result<FlowId, ConnectError> {
        if let Some(error) = self.final_state.and_then(AgentState::get_error) {
            return Err(ConnectError::Stopped(error));
        }
        if !tuple.has_one_family() {
            return Err(ConnectError::MixedFamilies(tuple));
        }
        if self.flows.len() >= self.config.max_flow_count {
            return Err(ConnectError::TooManyFlows);
        }
        if tuple.source.port == 0 {
            let make_tuple = |port| Tuple {
                source: InnerAddress {
                    port,
                    ..tuple.source
                },
                ..tuple
            };
            tuple.source.port = self
                .flows
                .find_free_port(&mut self.rng, EPHEMERAL_PORTS, make_tuple)
                .ok_or(ConnectError::PortsExhausted(tuple.destination))?;
        } else if let Some(index) = self.flows.find_by_tuple(&tuple) {
            if self.flows[index].is_active() || !self.flows[index].is_opener {
                return Err(ConnectError::TupleInUse(tuple));
            }
            // The session id keeps the old flow's segments out of the new one.
            self.flows.free_tuple(index);
        }
        let nonce = SessionId(self.rng.random());
        if self.try_refuse_connection(now, nonce) {
            return Err(ConnectError::Overloaded);
        }
        let phase = Phase::Opening {
            cookie: 0,
            syn_count: 0,
            is_deferred: false,
        };
        let mut flow = Flow::new(now, phase, tuple, nonce);
        flow.token = token;
        if self.config.is_device_per_flow {
            flow.view = Some(View::new_device(self.io.seeds.clone()));
        }
        Ok(self.insert_flow(now, flow))
    }

    pub(super) fn find_opening_flow(&self, nonce: Nonce) -> Result<u32, DropReason> {
        self.flows
            .find_by_session(SessionId(nonce.0))
            .filter(|index| self.flows[*index].is_opening())
            .ok_or(DropReason::Unexpected)
    }

    pub(super) fn handle_cookie(
        &mut self,
        arrival: &Arrival,
        nonce: Nonce,
        new_cookie: u64,
    ) -> Result<(), DropReason> {
        let index = self.find_opening_flow(nonce)?;
        match &mut self.flows[index].phase {
            Phase::Opening { cookie, .. } if *cookie != new_cookie => *cookie = new_cookie,
            _ => return Err(DropReason::Unexpected),
        }
        self.note_gateway_heard(arrival, Some(index), Evidence::Repeatable);
        self.request_resend(index);
        Ok(())
    }

    pub(super) fn handle_accept(
        &mut self,
        arrival: &Arrival,
        nonce: Nonce,
        backup: Backup<'_>,
        packet: &[u8],
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let segment = Segment::parse(packet, true)?;
        let session_id = segment.session.session_id;
        if let Some(index) = self.find_segment_flow(&segment) {
            if !self.flows[index].is_active() {
                return self.deny_late_accept(arrival, index, &segment);
            }
            self.deliver_segment(arrival, index, &segment, None, deliver);
            return Ok(());
        }
        // Two gateways made different records for one SYN, or the flow is gone.
        let Ok(index) = self.find_opening_flow(nonce) else {
            return self.deny_segment(arrival, &segment);
        };
        let key_id = check_backup(backup, session_id).ok_or(DropReason::Malformed)?;
        let flow = &self.flows[index];
        if flow.tuple != segment.packet.tuple.reverse()
            || !flow.liveness.is_fully_acknowledged_by(&segment.header)
        {
            return Err(DropReason::Unexpected);
        }
        if self.flows.find_by_session(session_id).is_some() || self.tombstones.contains(session_id)
        {
            // Queries name only the session id. Another nonce gives another id.
            self.flows
                .set_session_id(index, SessionId(self.rng.random()));
            self.request_resend(index);
            return Ok(());
        }
        self.flows.set_session_id(index, session_id);
        self.flows.set_phase(index, Phase::Established);
        let flow = &mut self.flows[index];
        flow.peer_id = segment.session.endpoint_id;
        flow.has_session = true;
        flow.is_unconfirmed = true;
        self.key_usages
            .store(&mut flow.backup, backup, Some(key_id));
        self.deliver_segment(arrival, index, &segment, None, deliver);
        self.flows[index]
            .liveness
            .expect_confirmation(arrival.now, &segment.header);
        self.schedule_flow(index);
        Ok(())
    }

    /// The acceptor of an aborted flow still holds its handshake. That of a closed one does not.
    fn deny_late_accept(
        &mut self,
        arrival: &Arrival,
        index: u32,
        segment: &Segment<'_>,
    ) -> Result<(), DropReason> {
        match self.flows[index].phase {
            Phase::Ended {
                ending: crate::Ending::Aborted,
                ..
            } => self.deny_segment(arrival, segment),
            _ => Err(DropReason::Unexpected),
        }
    }
}
