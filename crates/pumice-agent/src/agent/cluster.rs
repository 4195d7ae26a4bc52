//! Registering with the gateways, and leaving them.

use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    Credential, Frame, Heartbeat, HeartbeatAck, InnerAddress, Instant, ServiceId, Verdict,
};

use super::input::DropReason;
use super::{Agent, Arrival};
use crate::flow::Flow;
use crate::host::LOCAL_HOST;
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
        let gateways = &self.hosts[LOCAL_HOST as usize].gateways;
        let seed_keys = self.io.seeds.iter().map(|seed| seed.key);
        match &self.registration {
            Some(registration) => {
                let answering_count = usize::from(registration.count_answering_gateways());
                let is_unknown = |&key: &_| registration.find_gateway_address(key).is_none();
                registration.get_gateway_count() - answering_count
                    + seed_keys.filter(is_unknown).count()
            }
            None => {
                let list = gateways.get_list();
                let unlisted_keys = seed_keys.filter(|&key| list.find(key).is_none());
                let keys = list.iter().map(|gateway| gateway.key).chain(unlisted_keys);
                keys.filter(|&key| gateways.is_failed(key)).count()
            }
        }
    }

    /// Reports the result of a listener's health check. Gateways pick an unhealthy backend only
    /// while its service has no healthy one.
    pub fn set_healthy(&mut self, now: Instant, address: InnerAddress, is_healthy: bool) {
        self.listeners.set_healthy(address, is_healthy);
        if let Some(registration) = &mut self.registration {
            registration.expedite_all_heartbeats(now);
        }
    }

    /// Changes to the keys of `credential`, if it has this endpoint's claims. Each gateway follows
    /// at the next heartbeat, and frames that it signs before then count as lost.
    pub fn replace_keys(&mut self, now: Instant, credential: &Credential) {
        if let (Some(own), Some(registration)) =
            (&mut self.config.credential, &mut self.registration)
            && own.claims == credential.claims
        {
            if own != credential {
                self.reseal = Default::default();
            }
            *own = credential.clone();
            self.io.link.set_signing_key(credential.endpoint_key);
            self.plain.token = Some(credential.compute_link_token(self.incarnation));
            registration.expedite_all_heartbeats(now);
        }
    }

    /// The known gateways, if none of them accepts this inside endpoint.
    pub fn list_gateways_if_cut_off(&self) -> Option<Vec<std::net::SocketAddr>> {
        // A gateway stays listed while it answers anything else, such as a probe.
        let is_unanswered =
            (self.registration.as_ref()).is_some_and(|state| state.count_answering_gateways() == 0);
        (is_unanswered || self.get_status().accepted_gateway_count == 0)
            .then(|| self.iter_gateways().collect())
    }

    /// Whether gateways have accepted this endpoint, and none of them has an address for `service`.
    pub fn is_service_unknown(&self, service: ServiceId) -> bool {
        (self.registration.as_ref()).is_some_and(|state| state.is_service_unknown(service))
    }

    /// Fails every active flow and takes no new one, but stays registered. The resets that the transport
    /// then sends are repeated, and their sessions can be recovered, until [`Self::leave`].
    pub fn reset_flows(&mut self, now: Instant) {
        if self.final_state.is_some() {
            return;
        }
        let horizon = self.hosts[LOCAL_HOST as usize].get_horizon();
        self.reset_wait = Some(ResetWait {
            deadline: now + RESET_CONFIRMATION_TIMEOUT + horizon,
            next_index: 0,
        });
        self.final_state = Some(AgentState::Departed);
        for id in Vec::from_iter(self.flows.iter_ids()) {
            let is_peer_connected = self.flows[id.index].is_peer_connected;
            self.fail_flow(id.index, FlowError::Aborted);
            self.flows[id.index].is_peer_connected = is_peer_connected;
        }
    }

    /// While a peer may lack its reset from [`Self::reset_flows`]: the latest time for [`Self::leave`].
    /// Call it only once the transport has sent those resets.
    pub fn poll_reset_deadline(&mut self, now: Instant) -> Option<Instant> {
        let is_silenced = self.is_silenced();
        let wait = (self.reset_wait.as_mut()).filter(|wait| now < wait.deadline && !is_silenced)?;
        wait.next_index = (wait.next_index..self.flows.index_limit)
            .find(|&index| self.flows.get(index).is_some_and(Flow::can_resend))?;
        Some(wait.deadline)
    }

    /// Fails every active flow and says goodbye. A reset that the transport then sends is not repeated.
    pub fn leave(&mut self, now: Instant) {
        let was_resetting = self.reset_wait.take().is_some() && !self.is_silenced();
        if self.final_state.is_some() && !was_resetting {
            return;
        }
        let delay = if self.flows.len() > 0 {
            GOODBYE_DELAY
        } else {
            Duration::ZERO
        };
        if let Some(registration) = &mut self.registration {
            registration.start_leaving(now + delay);
        }
        self.stop_agent(AgentState::Departed);
    }

    /// Whether another process, or none, speaks for this identity.
    #[inline]
    pub(super) fn is_silenced(&self) -> bool {
        matches!(
            self.final_state,
            Some(AgentState::Fenced | AgentState::Revoked)
        )
    }

    fn stop_agent(&mut self, state: AgentState) {
        self.final_state = Some(state);
        let ids: Vec<FlowId> = self.flows.iter_ids().collect();
        if let Some(error) = state.get_error() {
            ids.into_iter()
                .for_each(|id| self.fail_flow(id.index, error));
        }
    }

    /// Tells a gateway that addresses an earlier incarnation about this one.
    pub(super) fn handle_stale_frame(
        &mut self,
        arrival: &Arrival,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        if let (Some(registration), None) = (&mut self.registration, self.final_state) {
            match *frame {
                Frame::HeartbeatAck { mut body } => {
                    registration.add_gateway(arrival.now, HeartbeatAck::read(&mut body)?.gateway)
                }
                _ => registration.expedite_heartbeat(arrival.now, arrival.key),
            }
        }
        Err(DropReason::Unexpected)
    }

    pub(super) fn handle_heartbeat_ack(
        &mut self,
        arrival: &Arrival,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let now = arrival.now;
        let ack = HeartbeatAck::read(&mut body)?;
        if ack.verdict == Verdict::Challenge {
            self.random_mask = ack.nonce.tag;
        }
        let is_silenced = self.is_silenced();
        let registration = self
            .registration
            .as_mut()
            .filter(|_| !is_silenced)
            .ok_or(DropReason::Unexpected)?;
        self.io.link.priority_token = arrival.header.token;
        if let Some(round_trip) = registration.get_round_trip_time(now, &ack) {
            let gateways = &mut self.hosts[LOCAL_HOST as usize].gateways;
            gateways.add_round_trip_sample(now, round_trip);
            gateways.clear_suspicion(arrival.key, now - round_trip);
        }
        let final_state = registration.handle_ack(now, &mut self.rng, &ack);
        if std::mem::take(&mut registration.has_new_failure) {
            self.plain.failover_scan.start_pass(now);
        }
        if let Some(state) = final_state {
            self.stop_agent(state);
        } else if ack.verdict == Verdict::Accepted && self.final_state.is_none() {
            let mut prober = self.io.get_prober(now, LOCAL_HOST);
            self.hosts[LOCAL_HOST as usize].handle_list_version(
                &mut prober,
                ack.gateway.data_address,
                ack.list_version,
            );
            self.start_reseal(now, &ack);
            (self.config_copy).record_period(Duration::from_millis(ack.period_millis.into()));
        }
        self.update_inside_list(now);
        Ok(())
    }

    pub(super) fn send_heartbeats(&mut self, now: Instant) {
        self.count_retired_flows(now);
        let Some(registration) = &mut self.registration else {
            return;
        };
        let mut offers = (self.listeners).get_offers(|port| self.flows.count_accepted_flows(port));
        if let Some(credential) = &self.config.credential {
            for offer in &mut offers {
                self.statistics
                    .complete_offer(now, &credential.claims, offer);
            }
        }
        let heartbeat = Heartbeat {
            member: self.config.credential.as_ref().and_then(|own| own.member),
            flow_count: self.flows.active_count as u32,
            offers,
            key_usages: self.key_usages.get_report(),
            key_counts: self.key_usages.list_key_counts(),
            thresholds: self.plain.thresholds.build_report(now),
            socket_identity: self.config.socket_identity,
            answering_gateway_count: registration.count_answering_gateways(),
            max_leased_count: registration.get_max_leased_count(),
            handover_mark: pumice_wire::HANDOVER_MARK,
            config: Some(self.config_copy.get_report().clone()),
            ..registration.build_heartbeat(now)
        };
        let horizon = self.hosts[LOCAL_HOST as usize].get_horizon();
        registration.send_heartbeats(
            now,
            &mut self.io.link,
            heartbeat,
            horizon,
            self.config.user_timeout,
        );
        self.update_inside_list(now);
    }

    pub(super) fn update_inside_list(&mut self, now: Instant) {
        if let Some(registration) = self
            .registration
            .as_mut()
            .filter(|state| state.is_list_stale)
        {
            let host = &mut self.hosts[LOCAL_HOST as usize];
            host.set_list(now, Arc::new(registration.build_list()));
            self.expedite_refresh(now, LOCAL_HOST);
            self.detect_turnover(now);
        }
    }
}
