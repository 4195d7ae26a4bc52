//! Finding gateways, registering with them and leaving them.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, Frame, Heartbeat, HeartbeatAck, InnerAddress, Instant, ServiceId, Verdict,
};
use rand::Rng;

use super::input::DropReason;
use super::{Agent, Arrival, build_seed_list};
use crate::registration::Load;
use crate::steering::{Evidence, ListPage, Prober, RequestKind, SHARED_VIEW, View};
use crate::{AgentState, FlowId};

/// An inside endpoint probes the seeds that have not accepted it at intervals that double from
/// the first of these to the second or, once a gateway is usable, to the third.
const FIRST_DISCOVERY_INTERVAL: Duration = Duration::from_millis(25);
const URGENT_DISCOVERY_INTERVAL: Duration = Duration::from_millis(400);
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
/// Lets the resets of a leaving endpoint's flows pass before its goodbye stops their recovery.
const GOODBYE_DELAY: Duration = Duration::from_millis(30);

#[derive(Debug, Default)]
pub(super) struct Discovery {
    pub deadline: Option<Instant>,
    interval: Duration,
    has_swept: bool,
}

impl Agent {
    /// Replaces the seed addresses, for example after resolving their names again.
    pub fn set_seeds(&mut self, now: Instant, seeds: &[SocketAddr]) {
        let list = build_seed_list(seeds);
        if list != self.io.seeds {
            self.config.seeds = seeds.to_vec();
            self.io.seeds = list;
            self.restart_discovery(now);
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

    /// Whether gateways have accepted this endpoint, and none of them has an address for `service`.
    pub fn is_service_unknown(&self, service: ServiceId) -> bool {
        (self.registration.as_ref()).is_some_and(|state| state.is_service_unknown(service))
    }

    /// Fails every active flow and says goodbye. The transport sends its resets before this call.
    pub fn leave(&mut self, now: Instant) {
        if self.final_state.is_some() {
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
        self.discovery.deadline = None;
        let ids: Vec<FlowId> = self.flows.iter_ids().collect();
        if let Some(error) = state.get_error() {
            ids.into_iter()
                .for_each(|id| self.fail_flow(id.index, error));
        }
    }

    pub(super) fn restart_discovery(&mut self, now: Instant) {
        let is_steering = self.config.anycast.is_none() && !self.config.is_device_per_flow;
        if self.final_state.is_none() && (self.registration.is_some() || is_steering) {
            self.discovery = Discovery {
                deadline: Some(now),
                interval: FIRST_DISCOVERY_INTERVAL,
                has_swept: false,
            };
        }
    }

    pub(super) fn discover_gateways(&mut self, now: Instant) {
        let mut prober = self.io.get_prober(now, None);
        if self.registration.is_none() {
            let refresh_interval = self.config.list_refresh_interval;
            self.discovery.deadline = refresh_interval.map(|interval| now + interval);
            if std::mem::replace(&mut self.discovery.has_swept, true)
                && self.view.has_usable_gateway()
            {
                prober.probe_seed(self.rng.random::<u32>() as usize);
                let key = self.view.select_best(self.rng.random());
                return self.view.start_probing(now, key);
            }
            self.view.probe_seeds(&mut prober);
            return self
                .view
                .sweep_gateways(&mut prober, Duration::from_millis(250));
        }
        self.view.probe_seeds(&mut prober);
        let limit = if self.view.has_usable_gateway() || self.is_network_congested(now, &self.view)
        {
            DISCOVERY_INTERVAL
        } else {
            URGENT_DISCOVERY_INTERVAL
        };
        self.discovery.interval = (self.discovery.interval * 2).min(limit);
        self.discovery.deadline = Some(now + self.discovery.interval);
    }

    /// Handles an answer to a request of the view that `token` names.
    fn handle_view_answer(
        &mut self,
        arrival: &Arrival,
        kind: RequestKind,
        token: u64,
        handle: impl FnOnce(&mut View, &mut Prober<'_>, Duration) -> bool,
    ) -> Result<(), DropReason> {
        let now = arrival.now;
        // The gateway that routers chose for the anycast address answers from its own.
        let (address, (owner, age)) = (std::iter::once(arrival.sender.address)
            .chain(self.config.anycast))
        .filter_map(|address| Some((address, self.io.codec.decode(now, kind, address, token)?)))
        .find(|(_, (owner, _))| *owner == SHARED_VIEW || self.config.is_device_per_flow)
        .ok_or(DropReason::Unauthenticated)?;
        let (view, mut prober) = if owner == SHARED_VIEW {
            (&mut self.view, self.io.get_prober(now, None))
        } else {
            let flow = self.flows.get_mut(owner).filter(|flow| flow.view.is_some());
            self.io.get_view(
                now,
                &mut self.view,
                flow.ok_or(DropReason::Unauthenticated)?,
                owner,
            )
        };
        let was_suspected = view.is_suspected(arrival.key);
        let has_new_list = handle(view, &mut prober, age);
        view.handle_heard(now, arrival.key, arrival.header, Evidence::Answer(age));
        self.note_cluster_size(arrival);
        self.note_gateway_answered(arrival, owner, age);
        if owner != SHARED_VIEW {
            self.fail_over_flow(now, owner);
            return Ok(());
        }
        self.note_probe_answered(now, address, age);
        if has_new_list || was_suspected || self.view.has_search_just_ended(now) {
            self.queue_stranded_flows(now);
        }
        Ok(())
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        arrival: &Arrival,
        token: u64,
        list_version: u64,
    ) -> Result<(), DropReason> {
        let is_ready = !arrival.header.flags.contains(DatagramFlags::NOT_READY);
        let is_inside = self.registration.is_some();
        self.handle_view_answer(
            arrival,
            RequestKind::Probe,
            token,
            |view, prober, round_trip| {
                if is_ready {
                    view.handle_search_answer(prober.now, round_trip, arrival.is_congested());
                }
                view.add_round_trip_sample(round_trip);
                // A list request is a full datagram, and can wait until the congestion has passed.
                if (arrival.is_congested() || view.is_congested(prober.now))
                    && view.get_list().find(arrival.key).is_some()
                {
                    return false;
                }
                // A starting gateway's list is incomplete, so it is worth a fetch only for news.
                let is_unlisted = view.get_list().find(arrival.key).is_none();
                let has_news = is_ready || is_unlisted || !view.has_usable_gateway();
                if is_inside || has_news && view.is_list_source(prober, arrival.key) {
                    view.handle_list_version(prober, arrival.sender.address, list_version);
                }
                false
            },
        )?;
        if let Some(registration) = &mut self.registration
            && self.view.get_list().find(arrival.key).is_none()
        {
            registration.expedite_heartbeat(arrival.now, arrival.key);
        }
        Ok(())
    }

    pub(super) fn handle_list_page(
        &mut self,
        arrival: &Arrival,
        token: u64,
        page: ListPage<'_>,
    ) -> Result<(), DropReason> {
        let is_outside = self.registration.is_none();
        let is_complete = !arrival.header.flags.contains(DatagramFlags::NOT_READY);
        let mut complete_list = None;
        self.handle_view_answer(arrival, RequestKind::List, token, |view, prober, _| {
            if is_outside && !view.is_list_source(prober, arrival.key) {
                return false;
            }
            complete_list = view.handle_list_page(prober, arrival.sender.address, page);
            let gateways = complete_list.as_ref().filter(|_| is_outside);
            gateways
                .map(|gateways| view.merge_list(prober, arrival.key, is_complete, gateways))
                .is_some()
        })?;
        if let (Some(registration), Some(gateways), None) =
            (&mut self.registration, complete_list, self.final_state)
        {
            registration.set_listed_gateways(arrival.now, &gateways);
        }
        Ok(())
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
        let is_silenced = self.is_silenced();
        let registration = self
            .registration
            .as_mut()
            .filter(|_| !is_silenced)
            .ok_or(DropReason::Unexpected)?;
        if let Some(round_trip) = registration.get_round_trip_time(now, &ack) {
            (self.monitor).add_round_trip(now, ack.gateway.data_address, round_trip);
            self.view
                .add_round_trip_sample(round_trip.min(URGENT_DISCOVERY_INTERVAL));
        }
        if let Some(state) = registration.handle_ack(now, &mut self.rng, &ack) {
            self.stop_agent(state);
        } else if ack.verdict == Verdict::Accepted && self.final_state.is_none() {
            let mut prober = self.io.get_prober(now, None);
            self.view
                .handle_list_version(&mut prober, ack.gateway.data_address, ack.list_version);
            self.start_reseal(now, &ack);
        }
        self.update_inside_list(now);
        Ok(())
    }

    pub(super) fn send_heartbeats(&mut self, now: Instant) {
        let shed_share = self.get_shed_share(now);
        let Some(registration) = &mut self.registration else {
            return;
        };
        let heartbeat = Heartbeat {
            shed_share,
            flow_count: self.flows.active_count as u32,
            offers: (self.listeners).get_offers(|port| self.flows.count_accepted_flows(port)),
            key_usages: self.key_usages.get_report(),
            ..registration.build_heartbeat(now)
        };
        let load = match (self.monitor.is_congested(now), self.io.probe_limit) {
            (true, _) => Load::Congested,
            (_, Some(_)) => Load::LargeCluster,
            _ => Load::Light,
        };
        registration.send_heartbeats(now, &mut self.io.link, heartbeat, load);
        self.update_inside_list(now);
    }

    fn update_inside_list(&mut self, now: Instant) {
        if let Some(registration) = self
            .registration
            .as_mut()
            .filter(|state| state.is_list_stale)
        {
            self.view.set_list(registration.build_list());
            self.queue_stranded_flows(now);
            self.expedite_discovery(now);
        }
    }

    /// Looks for other gateways at once if an inside endpoint has no usable one.
    pub(super) fn expedite_discovery(&mut self, now: Instant) {
        if self.discovery.interval > URGENT_DISCOVERY_INTERVAL
            && !self.view.has_usable_gateway()
            && !self.is_network_congested(now, &self.view)
        {
            self.restart_discovery(now);
        }
    }
}
