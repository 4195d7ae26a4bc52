//! Finding, inserting, ending and removing flows.

use std::time::Duration;

use pumice_wire::{EndCause, Instant, SessionId, Tuple};

use super::{Agent, Notice, NoticeKind};
use crate::cluster::discovery::RefreshTimer;
use crate::cluster::host::LOCAL_HOST;
use crate::flow::{Flow, Phase};
use crate::{Ending, FlowError, FlowId, FlowInfo};

/// How long an ended flow keeps its tuple and backup, so that its last segments can be recovered.
const LINGER: Duration = Duration::from_secs(1);

impl Agent {
    /// The flow with this session id or, while it is opening, this nonce.
    pub fn find_flow(&self, session_id: SessionId) -> Option<FlowId> {
        let index = self.flows.find_by_session(session_id)?;
        Some(self.flows[index].get_id(index))
    }

    /// The flow that holds `tuple`, whose source is the local end.
    pub fn find_flow_by_tuple(&self, tuple: &Tuple) -> Option<FlowId> {
        let index = self.flows.find_by_tuple(tuple)?;
        Some(self.flows[index].get_id(index))
    }

    /// Whether a flow with a plain peer exists whose packets that peer receives with `outer_tuple`.
    pub fn has_plain_flow(&self, outer_tuple: &Tuple) -> bool {
        self.plain.find(outer_tuple).is_some()
    }

    /// The addresses and identifiers of a flow.
    pub fn get_flow_info(&self, id: FlowId) -> Option<FlowInfo> {
        let flow = self.flows.get_by_id(id)?;
        let gateway = self.cluster.hosts[flow.host_index as usize]
            .gateways
            .get_list()
            .find(flow.gateway);
        Some(FlowInfo {
            tuple: flow.tuple,
            session_id: flow.has_session.then_some(flow.session_id),
            peer_id: flow.peer_id,
            last_receive_time: flow.sequences.last_receive_time,
            plain_tuple: self
                .plain
                .get(id.index)
                .map(|plain| plain.record.outer_tuple),
            gateway: self
                .config
                .anycast
                .or(gateway.map(|gateway| gateway.address)),
        })
    }

    /// The application's token for a flow.
    #[inline]
    pub fn get_token(&self, id: FlowId) -> Option<u64> {
        self.flows.get_by_id(id).map(|flow| flow.token)
    }

    /// Sets the value that the flow's events and traces carry.
    pub fn set_token(&mut self, id: FlowId, token: u64) {
        if self.flows.get_by_id(id).is_some() {
            self.flows[id.index].token = token;
        }
    }

    /// Reports that the application has closed the flow. Once its FIN is acknowledged, it waits at
    /// most `user_timeout` for the peer's.
    pub fn orphan_flow(&mut self, id: FlowId) {
        if self.flows.get_by_id(id).is_some() {
            self.flows[id.index].sequences.mark_orphan();
            self.schedule_flow(id.index);
        }
    }

    /// Whether the flow has sent something that its peer has not answered.
    pub fn is_awaiting_answer(&self, id: FlowId) -> bool {
        (self.flows.get_by_id(id)).is_some_and(|flow| flow.sequences.is_answer_required())
    }

    /// Whether the RST of a flow may take seconds to reach its plain peer: it waits for a copy of the first
    /// bytes to expire, or the flow was restored and may lack the exact sequence number.
    pub fn has_slow_plain_reset(&self, id: FlowId) -> bool {
        (self.flows.get_by_id(id).zip(self.plain.get(id.index))).is_some_and(|(flow, plain)| {
            flow.sequences.is_reset_unconfirmed()
                && (plain.window.is_restored || plain.first_bytes.is_reset_withheld)
        })
    }

    /// Reports that the connection is gone. [`NoticeKind::Expired`] follows after the linger.
    pub fn end_flow(&mut self, now: Instant, id: FlowId, ending: Ending) {
        let start = self.find_replay_deadline(now, id.index).unwrap_or(now);
        self.set_ending(now, id, ending, start + LINGER);
    }

    /// Reports that the connection has ended but still occupies its tuple, until [`Self::end_flow`].
    pub fn hold_flow(&mut self, now: Instant, id: FlowId, ending: Ending) {
        self.set_ending(now, id, ending, Instant::MAX);
    }

    fn set_ending(&mut self, now: Instant, id: FlowId, ending: Ending, deadline: Instant) {
        let ending = match self.flows.get_by_id(id).map(|flow| &flow.phase) {
            None | Some(Phase::Expired) => return,
            Some(Phase::Ended { ending, .. }) => *ending,
            Some(_) if ending == Ending::Aborted => ending,
            Some(_) => {
                self.handle_close(now, id.index);
                ending
            }
        };
        match ending {
            Ending::Aborted => self.report_end(id.index, EndCause::Reset),
            Ending::Closed | Ending::TimeWait => self.report_end(id.index, EndCause::Closed),
        }
        if let Some(time) = self.find_replay_deadline(now, id.index) {
            self.plain.schedule_resend(time, id);
        }
        self.set_phase(id.index, Phase::Ended { ending, deadline });
        self.schedule_flow(id.index);
    }

    /// Drops a flow in any phase, with its tuple and backup, and sends nothing.
    pub fn remove_flow(&mut self, id: FlowId) {
        if let Some(host_index) = self.flows.get_by_id(id).map(|flow| flow.host_index) {
            let flow = &self.flows[id.index];
            if host_index == LOCAL_HOST && flow.has_session && !self.endpoint_id.is_inside() {
                self.former_sessions.insert(flow.session_id);
            }
            self.expire_flow(id.index);
            self.schedule_flow(id.index);
            self.flows.remove(id.index);
            self.return_routes.remove(&id.index);
            self.device_bindings.set(id.index, None);
            if host_index != LOCAL_HOST {
                self.cluster.remove_device_host(host_index);
            }
        }
    }

    pub(super) fn insert_flow(&mut self, now: Instant, mut flow: Flow) -> FlowId {
        if let Phase::Accepting { is_validated, .. } = flow.phase {
            // The handshake times out even if the transport never answers its SYN.
            flow.resend_timer.wait_start = now;
            if !is_validated {
                self.flows.record_unvalidated_syn(now);
            }
        }
        self.keepalive_scan.start(now, self.flows.index_limit);
        self.statistics
            .get_service_mut(flow.get_service_address())
            .connection_count += 1;
        self.has_accepted_flow |= !flow.is_opener;
        let id = self.flows.insert(flow);
        self.usage_meter.start_flow(now, id.index);
        id
    }

    pub(super) fn set_phase(&mut self, index: u32, phase: Phase) {
        let flow = &mut self.flows[index];
        let host = &mut self.cluster.hosts[flow.host_index as usize];
        host.connect_limiter.handshake_count -= u32::from(flow.is_opening());
        match phase {
            Phase::Established => flow.is_peer_connected = true,
            // An emulated device is a process that leaves when its connection ends.
            _ if flow.host_index != LOCAL_HOST => host.refresh_timer = RefreshTimer::STOPPED,
            _ => {}
        }
        match phase {
            Phase::Established => self.quotas.validate_flow(index),
            _ => self.quotas.remove_flow(index),
        }
        if matches!(phase, Phase::Ended { .. }) && !self.config.is_plain_peer {
            self.plain.release_port(index);
        }
        self.flows.set_phase(index, phase);
    }

    pub(super) fn expire_flow(&mut self, index: u32) {
        if !matches!(self.flows[index].phase, Phase::Expired) {
            self.expire_plain_flow(index);
            self.key_usages.delete(&mut self.flows[index].backup);
            self.set_phase(index, Phase::Expired);
        }
    }

    /// Fails an active flow. It keeps its tuple until the transport ends it.
    pub(super) fn fail_flow(&mut self, index: u32, error: FlowError) {
        if self.flows[index].is_active() {
            let cause = match error {
                FlowError::TimedOut => EndCause::TimedOut,
                FlowError::Reset(_) => EndCause::PeerLost,
                FlowError::Aborted => EndCause::Ordered,
                _ => EndCause::Reset,
            };
            self.report_end(index, cause);
            let phase = Phase::Ended {
                ending: Ending::Aborted,
                deadline: Instant::MAX,
            };
            self.set_phase(index, phase);
            self.flows[index].is_peer_connected = false;
            (self
                .statistics
                .get_service_mut(self.flows[index].get_service_address()))
            .count_failure(error);
            self.notify(index, NoticeKind::Failed(error));
        }
    }

    pub(super) fn notify(&mut self, index: u32, kind: NoticeKind) {
        let flow = self.flows[index].get_id(index);
        self.notices.push_back(Notice { flow, kind });
    }
}
