//! The opener's side of the handshake.

use std::ops::RangeInclusive;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{Backup, InnerAddress, Instant, Nonce, SessionId, Tuple};
use rand::Rng;
use siphasher::sip::SipHasher24;

use super::input::{Deliver, Segment};
use super::{Agent, Arrival};
use crate::backup_store::check_backup;
use crate::cluster::DropReason;
use crate::cluster::host::LOCAL_HOST;
use crate::failover::{Evidence, WaitReason};
use crate::flow::{Flow, Phase, ReturnPath};
use crate::{AgentState, ConnectError, FlowId};

const EPHEMERAL_PORTS: RangeInclusive<u16> = 1024..=u16::MAX;

impl Agent {
    /// Creates a flow from `tuple.source`, on a free port if its port is 0. Its SYN comes next.
    pub fn open_flow(
        &mut self,
        now: Instant,
        tuple: Tuple,
        token: u64,
    ) -> Result<FlowId, ConnectError> {
        self.open_host_flow(now, LOCAL_HOST, tuple, token)
    }

    /// Like [`Self::open_flow`], from an emulated device: a new outside host that starts from the seeds,
    /// learns everything else by itself, and ends with the flow. Load generators use it.
    pub fn open_device_flow(
        &mut self,
        now: Instant,
        tuple: Tuple,
        token: u64,
    ) -> Result<FlowId, ConnectError> {
        debug_assert!(!self.endpoint_id.is_inside(), "a device has no credential");
        let host_index = self.cluster.add_device_host();
        let result = self.open_host_flow(now, host_index, tuple, token);
        match result {
            Ok(id) => {
                self.cluster.hosts[host_index as usize].flow_indexes = id.index..id.index + 1;
                self.cluster
                    .open_refresher(now, host_index)
                    .start_discovery();
            }
            Err(_) => self.cluster.remove_device_host(host_index),
        }
        result
    }

    fn open_host_flow(
        &mut self,
        now: Instant,
        host_index: u32,
        mut tuple: Tuple,
        token: u64,
    ) -> Result<FlowId, ConnectError> {
        if let Some(error) = self.cluster.final_state.and_then(AgentState::get_error) {
            return Err(ConnectError::Stopped(error));
        }
        if !tuple.has_one_family() {
            return Err(ConnectError::MixedFamilies(tuple));
        }
        if self.flows.count_limited_flows(now) >= self.config.max_flow_count {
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
                .find_free_port(&mut self.rng, EPHEMERAL_PORTS, None, make_tuple)
                .ok_or(ConnectError::PortsExhausted(tuple.destination))?;
        } else if let Some(index) = self.flows.find_by_tuple(&tuple) {
            if self.flows[index].is_active() || !self.flows[index].is_opener {
                return Err(ConnectError::TupleInUse(tuple));
            }
            // The session id keeps the old flow's segments out of the new one.
            self.flows.free_tuple(index);
        }
        let nonce = self.draw_nonce(tuple);
        let limiter = &mut self.cluster.hosts[host_index as usize].connect_limiter;
        if !limiter.is_admitting(now) && self.destination_delays.is_late(tuple.destination) {
            self.counters.shed_count += 1;
            return Err(ConnectError::Overloaded);
        }
        limiter.handshake_count += 1;
        let phase = Phase::Opening {
            cookie: 0,
            syn_count: 0,
            dscp: 0,
        };
        let mut flow = Flow::new(now, phase, tuple, nonce);
        flow.token = token;
        flow.host_index = host_index;
        let id = self.insert_flow(now, flow);
        if self.config.is_plain_peer {
            self.open_plain_flow(id.index, tuple);
        }
        Ok(id)
    }

    /// The value that names a flow with `tuple` until its handshake is complete.
    fn draw_nonce(&mut self, tuple: Tuple) -> SessionId {
        let nonce = Nonce(self.rng.random::<u64>() ^ self.random_mask);
        let tag = self.compute_nonce_tag(tuple);
        SessionId(tag.map_or(nonce, |tag| nonce.with_tag(tag)).0)
    }

    /// The tag of every nonce that a device on this socket draws for `tuple`, also after a restart.
    /// An inside endpoint needs none, and one without a `socket_identity` has none.
    pub(super) fn compute_nonce_tag(&self, tuple: Tuple) -> Option<u32> {
        let key = self.config.socket_identity;
        (key != 0 && !self.endpoint_id.is_inside()).then(|| {
            let mut buffer = [0; size_of::<Tuple>()];
            tuple.write(&mut buffer.as_mut_slice());
            SipHasher24::new_with_keys(key, 0).hash(&buffer[..tuple.get_length()]) as u32
        })
    }

    /// Whether the tag for `tuple` must stay secret, as half of the key of a live flow's address proofs.
    pub(super) fn is_tag_in_use(&self, tuple: &Tuple) -> bool {
        (self.flows.find_by_tuple(tuple))
            .is_some_and(|index| self.flows[index].is_opener && self.flows[index].is_active())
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
        self.record_gateway_heard(arrival, index, Evidence::None);
        self.request_resend(index);
        Ok(())
    }

    pub(super) fn handle_accept(
        &mut self,
        arrival: &Arrival,
        (nonce, address_hash): (Nonce, u32),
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
            let own_tag = self.compute_nonce_tag(segment.packet.tuple.reverse());
            return self.deny_segment(arrival, &segment, own_tag == Some(nonce.get_tag()));
        };
        let key = check_backup(backup, session_id).ok_or(DropReason::Malformed)?;
        let flow = &self.flows[index];
        if flow.tuple != segment.packet.tuple.reverse()
            || !flow.sequences.is_fully_acknowledged_by(&segment.header)
        {
            return Err(DropReason::Unexpected);
        }
        if self.flows.find_by_session(session_id).is_some() || self.tombstones.contains(session_id)
        {
            // Queries name only the session id. Another nonce gives another id.
            let nonce = self.draw_nonce(flow.tuple);
            self.flows.set_session_id(index, nonce);
            self.request_resend(index);
            return Ok(());
        }
        let is_first = self.cluster.hosts[self.flows[index].host_index as usize]
            .connect_limiter
            .is_first_handshake_pending();
        self.flows.set_session_id(index, session_id);
        self.set_phase(index, Phase::Established);
        let flow = &mut self.flows[index];
        flow.peer_id = segment.session.endpoint_id;
        flow.has_session = true;
        if !self.endpoint_id.is_inside() {
            flow.return_path = ReturnPath::from_nonce(nonce);
            let host_index = flow.host_index;
            self.cluster.record_handshake_address(
                arrival,
                host_index,
                address_hash,
                self.flows.active_count,
                &mut self.rng,
            );
        }
        let flow = &mut self.flows[index];
        // If the SYN timed out and its new gateway answered, the handshake's duration measures the failover
        // and not queueing.
        let timer = &flow.resend_timer;
        let is_duration_valid = timer.timeout_count == 0
            || timer.reason == WaitReason::Queued
            || arrival.key != flow.gateway;
        let host_index = flow.host_index;
        let duration = self.record_handshake_duration(arrival.now, index);
        if is_first {
            self.cluster
                .open_refresher(arrival.now, host_index)
                .schedule_first(duration);
        }
        self.key_usages
            .store(&mut self.flows[index].backup, backup, Some(key));
        self.deliver_segment(arrival, index, &segment, None, deliver);
        let flow = &mut self.flows[index];
        flow.sequences
            .set_last_acknowledgment(segment.header.sequence + 1);
        flow.expect_confirmation(arrival.now);
        (flow.resend_timer).handle_handshake(arrival.now, duration * is_duration_valid.into());
        self.schedule_flow(index);
        Ok(())
    }

    /// Passes the handshake that the flow at `index` has just completed to its host's limiter, and
    /// returns its duration.
    pub(super) fn record_handshake_duration(&mut self, now: Instant, index: u32) -> Duration {
        let flow = &self.flows[index];
        let duration = now - flow.resend_timer.wait_start;
        let limiter = &mut self.cluster.hosts[flow.host_index as usize].connect_limiter;
        limiter.has_completed_handshake = true;
        if flow.host_index == LOCAL_HOST
            && let Some(delay) = (self.destination_delays).record_handshake(
                now,
                flow.tuple.destination,
                flow.peer_id,
                duration,
            )
        {
            limiter.handle_completion(now, delay);
        }
        duration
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
            } => self.deny_segment(arrival, segment, true),
            _ => Err(DropReason::Unexpected),
        }
    }
}
