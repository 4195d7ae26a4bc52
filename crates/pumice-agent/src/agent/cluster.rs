//! Connects registration to the flows: heartbeats, their answers, the configuration copy, and leaving.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    Credential, Frame, Heartbeat, HeartbeatAck, InnerAddress, Instant, ParseError, ServiceId,
    ServiceRow, Verdict,
};

use super::{Agent, Arrival};
use crate::cluster::DropReason;
use crate::cluster::host::LOCAL_HOST;
use crate::flow::Flow;
use crate::flow_view::FlowView;
use crate::{AgentState, FlowError, FlowId};

/// Lets the resets of a leaving endpoint's flows pass before its goodbye stops their recovery.
const GOODBYE_DELAY: Duration = Duration::from_millis(30);
/// The longest wait for peers to confirm those resets is this plus the horizon. Some may be offline.
const RESET_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait between [`Agent::reset_flows`] and [`Agent::leave`].
#[derive(Debug)]
pub(super) struct ResetWait {
    deadline: Instant,
    /// No flow with a lower index awaits a confirmation.
    next_index: u32,
}

impl Agent {
    /// The number of seeds and known gateways that have failed or have not answered yet.
    pub fn count_silent_gateways(&self) -> usize {
        self.cluster.count_silent_gateways()
    }

    /// Reports the result of a listener's health check. Gateways pick an unhealthy backend only
    /// while its service has no healthy one.
    pub fn set_healthy(&mut self, now: Instant, address: InnerAddress, is_healthy: bool) {
        self.listeners.set_healthy(address, is_healthy);
        if let Some(registration) = &mut self.cluster.registration {
            registration.expedite_all_heartbeats(now);
        }
    }

    /// Changes to the keys of `credential`, if it has this endpoint's claims. Each gateway follows
    /// at the next heartbeat, and frames that it signs before then count as lost. Plain peers' segments still arrive,
    /// since such a peer may take seconds to retransmit.
    pub fn replace_keys(&mut self, now: Instant, credential: &Credential) {
        if let (Some(own), Some(registration)) =
            (&mut self.config.credential, &mut self.cluster.registration)
            && own.claims == credential.claims
        {
            if own != credential {
                self.resealer = Default::default();
            }
            *own = credential.clone();
            self.cluster.link.set_signing_key(credential.endpoint_key);
            (self.plain).replace_token(now, credential.compute_link_token(self.incarnation));
            registration.expedite_all_heartbeats(now);
        }
    }

    /// The known gateways, if none of them accepts this inside endpoint.
    pub fn list_gateways_if_cut_off(&self) -> Option<Vec<std::net::SocketAddr>> {
        // A gateway stays listed while it answers anything else, such as a probe.
        let is_unanswered = (self.cluster.registration.as_ref())
            .is_some_and(|state| state.count_answering_gateways() == 0);
        (is_unanswered || self.get_status().accepted_gateway_count == 0)
            .then(|| self.iter_gateways().collect())
    }

    /// Whether gateways have accepted this endpoint, and none of them has an address for `service`.
    pub fn is_service_unknown(&self, service: ServiceId) -> bool {
        self.cluster.is_service_unknown(service)
    }

    /// Fails every active flow and takes no new one, but stays registered. The resets that the transport
    /// then sends are repeated, and their sessions can be recovered, until [`Self::leave`].
    pub fn reset_flows(&mut self, now: Instant) {
        if self.cluster.final_state.is_some() {
            return;
        }
        let horizon = self.cluster.hosts[LOCAL_HOST as usize].get_horizon();
        // An RST is withheld until a repeated copy of its flow's first bytes has expired.
        let last_reset_time = (self.flows.iter_ids())
            .filter_map(|id| self.find_replay_deadline(now, id.index))
            .fold(now, Instant::max);
        self.reset_wait = Some(ResetWait {
            deadline: last_reset_time + RESET_CONFIRMATION_TIMEOUT + horizon,
            next_index: 0,
        });
        self.cluster.final_state = Some(AgentState::Departed);
        for id in Vec::from_iter(self.flows.iter_ids()) {
            let is_peer_connected = self.flows[id.index].is_peer_connected;
            self.fail_flow(id.index, FlowError::Aborted);
            self.flows[id.index].is_peer_connected = is_peer_connected;
        }
    }

    /// While a peer may lack its reset from [`Self::reset_flows`]: the latest time for [`Self::leave`].
    /// Call it only once the transport has sent those resets.
    pub fn poll_reset_deadline(&mut self, now: Instant) -> Option<Instant> {
        let is_silenced = self.cluster.is_silenced();
        let wait = (self.reset_wait.as_mut()).filter(|wait| now < wait.deadline && !is_silenced)?;
        wait.next_index = (wait.next_index..self.flows.index_limit)
            .find(|&index| self.flows.get(index).is_some_and(Flow::can_resend))?;
        Some(wait.deadline)
    }

    /// Fails every active flow and says goodbye. A reset that the transport then sends is not repeated.
    pub fn leave(&mut self, now: Instant) {
        let was_resetting = self.reset_wait.take().is_some() && !self.cluster.is_silenced();
        if self.cluster.final_state.is_some() && !was_resetting {
            return;
        }
        let delay = if self.flows.len() > 0 {
            GOODBYE_DELAY
        } else {
            Duration::ZERO
        };
        if let Some(registration) = &mut self.cluster.registration {
            registration.start_leaving(now + delay);
        }
        self.stop_agent(AgentState::Departed);
    }

    fn stop_agent(&mut self, state: AgentState) {
        self.cluster.final_state = Some(state);
        let ids: Vec<FlowId> = self.flows.iter_ids().collect();
        if let Some(error) = state.get_error() {
            ids.into_iter()
                .for_each(|id| self.fail_flow(id.index, error));
        }
    }

    pub(super) fn handle_heartbeat_ack(
        &mut self,
        arrival: &Arrival,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let (now, ack) = (arrival.now, HeartbeatAck::read(&mut body)?);
        if ack.verdict == Verdict::Challenge {
            self.random_mask = ack.nonce.tag;
        }
        let effects = (self.cluster).handle_heartbeat_ack(arrival, &ack, &mut self.rng)?;
        if effects.has_new_failure {
            self.plain.failover_scan.start_pass(now);
        }
        if let Some(state) = effects.final_state {
            self.stop_agent(state);
        } else if effects.is_accepted {
            self.resealer.handle_ack(now, &ack, &self.key_usages);
        }
        self.usage_meter
            .handle_heartbeat_ack(now, ack.logs_flow_ends);
        self.pass_ack_to_datagrams(now, &ack);
        self.update_inside_list(now);
        Ok(())
    }

    pub(super) fn send_heartbeats(&mut self, now: Instant) {
        self.count_retired_flows(now);
        let Some(base_heartbeat) = self.cluster.build_heartbeat(now) else {
            return;
        };
        let mut heartbeat = Heartbeat {
            member: self.config.credential.as_ref().and_then(|own| own.member),
            flow_count: self.flows.active_count as u32,
            mapping_count: (self.datagrams.as_ref()).map_or(0, |own| own.count_mappings() as u32),
            key_usages: self.key_usages.get_report(),
            key_counts: self.key_usages.list_key_counts(),
            egress_uses: crate::plain::merge_egress_reports(
                self.plain.egress_usage.build_report(now),
                (self.datagrams.as_mut())
                    .map_or_else(Default::default, |own| own.build_egress_report(now)),
            ),
            socket_identity: self.config.socket_identity,
            handover_mark: pumice_wire::HANDOVER_MARK,
            ..base_heartbeat
        };
        self.report_services(now, &mut heartbeat);
        self.cluster.send_heartbeats(now, heartbeat);
        self.update_inside_list(now);
    }

    fn report_services(&mut self, now: Instant, heartbeat: &mut Heartbeat) {
        let Some(credential) = &self.config.credential else {
            return;
        };
        let mut changed_ids = take(&mut self.listeners.changed_ids);
        changed_ids.append(&mut self.plain.thresholds.raised_ids);
        if let Some(table) = &mut self.datagrams {
            changed_ids.append(&mut table.listeners.changed_ids);
            changed_ids.append(&mut table.get_thresholds_mut().raised_ids);
        }
        let build_row = |service_id| {
            let count_flows = |port| self.flows.count_accepted_flows(port);
            let mut offer = self.listeners.build_offer(service_id, count_flows);
            if let Some(offer) = &mut offer {
                (self.statistics).complete_offer(now, &credential.claims, offer);
            }
            let mut draws = self.plain.thresholds.build_report(now, service_id);
            let mut is_udp = false;
            if let Some(table) = &mut self.datagrams {
                // A service may have changed its protocol, and still have flows of the former one.
                let udp_offer = table.build_offer(service_id);
                if !self.listeners.has_open_service(service_id) {
                    (offer, is_udp) = (udp_offer.or(offer), udp_offer.is_some());
                }
                let udp_draws = table.get_thresholds_mut().build_report(now, service_id);
                draws = [0, 1].map(|index| draws[index].max(udp_draws[index]));
            }
            ServiceRow {
                service_id,
                offer,
                max_draws: draws.into(),
                is_udp,
            }
        };
        (self.cluster.service_report).fill_heartbeat(now, heartbeat, changed_ids, build_row);
    }

    pub(super) fn update_inside_list(&mut self, now: Instant) {
        let has_flows = self.flows.active_count > 0;
        if let Some(age) = (self.cluster).update_inside_list(now, has_flows, &mut self.rng) {
            self.replacement_scan.start(now, age);
        }
    }

    /// The copy of the cluster configuration, which a successor with this agent's flows needs.
    pub fn get_config_copy(&self) -> Option<&Arc<[u8]>> {
        self.cluster.config_copy.get_bytes()
    }

    /// Takes a gateway's copy, or a predecessor's [`Self::get_config_copy`].
    pub fn replace_config_copy(&mut self, now: Instant, bytes: &[u8]) -> Result<(), ParseError> {
        let flows = FlowView::new(&self.flows, &self.plain, &self.datagrams);
        for id in self.cluster.config_copy.replace_copy(now, bytes, &flows)? {
            self.fail_flow(id.index, FlowError::Aborted);
        }
        Ok(())
    }

    /// Call it before a heartbeat is built.
    fn count_retired_flows(&mut self, now: Instant) {
        let flows = FlowView::new(&self.flows, &self.plain, &self.datagrams);
        for id in self.cluster.config_copy.count_flows(now, &flows) {
            self.fail_flow(id.index, FlowError::Aborted);
        }
    }

    pub(super) fn handle_config_frame(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        if let Frame::CurrentRoute {
            session_id,
            entry_ids,
        } = *frame
        {
            let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
            (self.cluster.config_copy).exclude_flow(self.flows[index].get_id(index), entry_ids);
            return Ok(());
        }
        let credential = self.config.credential.as_ref();
        if let Some(copy) = self.cluster.handle_config_frame(now, frame, credential)? {
            self.replace_config_copy(now, &copy)?;
        }
        (self.cluster).request_config_pages(now, self.config.credential.as_ref());
        Ok(())
    }
}
