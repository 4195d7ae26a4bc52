//! Which gateway a flow's segments go to, and when it follows its peer to another.

use pumice_wire::{DatagramFlags, Horizon, Instant};
use rand::Rng;

use super::{Agent, Arrival};
use crate::failover::Evidence;
use crate::flow::Phase;
use crate::link::Target;
use crate::sequence_tracker::Observation;

impl Agent {
    /// Chooses the worker for the next segment of the flow at `index`.
    #[inline]
    pub(super) fn route_segment(
        &mut self,
        now: Instant,
        index: u32,
        expects_reply: bool,
    ) -> Option<Target> {
        let flow = &self.flows[index];
        let target = match (self.config.anycast, &flow.phase) {
            (Some(address), _) => {
                let lane_count = self.hosts[flow.host_index as usize].anycast_lane_count;
                Some(Target::for_flow(address, lane_count, flow.flow_key))
            }
            (
                None,
                Phase::Accepting {
                    reply_target: Some(target),
                    ..
                },
            ) => Some(**target),
            (None, _) => self.steer_segment(now, index, expects_reply),
        };
        self.counters.unroutable_count += u64::from(target.is_none());
        target
    }

    #[inline]
    fn steer_segment(&mut self, now: Instant, index: u32, expects_reply: bool) -> Option<Target> {
        let flow = &mut self.flows[index];
        let host_index = flow.host_index;
        let horizon = self.hosts[host_index as usize].get_horizon();
        let gateways = &mut self.hosts[host_index as usize].gateways;
        let is_resend = flow.resend_timer.timeout_count > 0;
        // After a timeout, only further timeouts move the flow.
        if flow.gateway_epoch != gateways.epoch && !is_resend {
            flow.gateway_epoch = gateways.epoch;
            // The opener rebalances and the acceptor follows it, so both directions use one gateway.
            if flow.is_opener || !gateways.is_usable(flow.gateway) {
                flow.gateway = gateways.select_best(flow.flow_key);
            }
        }
        let target = gateways
            .get_target(flow.gateway, flow.flow_key)
            .or_else(|| {
                flow.gateway = gateways.select_best(flow.flow_key);
                gateways.get_target(flow.gateway, flow.flow_key)
            })?;
        if expects_reply {
            if !is_resend {
                let mut prober = self.io.get_prober(now, host_index);
                gateways.recheck_suspects(now, horizon / 2, |address| prober.send_probe(address));
            }
            let old_deadline = gateways.deadline;
            gateways.handle_sent(now, flow.gateway);
            if gateways.deadline < old_deadline {
                self.schedule_host(host_index);
            }
        }
        Some(target)
    }

    /// Whether the flow at `index` is an outside acceptor's, and a forged SYN could have created it.
    #[inline]
    pub(super) fn is_peer_unproven(&self, index: u32) -> bool {
        !self.endpoint_id.is_inside() && self.flows[index].may_be_forged()
    }

    /// Records a valid frame about the flow at `index`.
    #[inline]
    pub(super) fn note_gateway_heard(&mut self, arrival: &Arrival, index: u32, evidence: Evidence) {
        let host_index = self.flows[index].host_index;
        let old_horizon = self.hosts[host_index as usize].horizon;
        self.note_gateway_heard_by_host(arrival, host_index, evidence);
        // Anyone can send a SYN to an outside acceptor, so its flags must not slow the other flows.
        if self.is_peer_unproven(index) {
            self.hosts[host_index as usize].horizon = old_horizon;
        }
    }

    #[inline]
    pub(super) fn note_gateway_heard_by_host(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        evidence: Evidence,
    ) {
        let (host, flags) = (&mut self.hosts[host_index as usize], arrival.header.flags);
        self.io.link.is_unbundled_requested = flags.contains(DatagramFlags::UNBUNDLED);
        host.horizon = Some(Horizon::from_flags(flags));
        if self.config.anycast.is_some() {
            host.anycast_lane_count = arrival.header.lane_count;
            if let Evidence::AliveSince(time) = evidence {
                host.gateways.heard_time = time;
            }
            return;
        }
        host.frame_count = host.frame_count.wrapping_add(1);
        let (old_epoch, old_heard_time) = (host.gateways.epoch, host.gateways.heard_time);
        (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
        let has_search_ended = host.gateways.heard_time > old_heard_time && host.search.stop();
        let has_class_changed = host.gateways.epoch != old_epoch;
        if has_search_ended || has_class_changed || host.frame_count == 0 {
            host.has_search_result |= has_search_ended;
            host.is_flow_scan_due |= has_search_ended || has_class_changed;
            if has_class_changed && flags.contains(DatagramFlags::NOT_READY) {
                host.list_fetch.forget_version();
            }
            match host.frame_count == 0 || has_class_changed {
                true => self.expedite_refresh(arrival.now, host_index),
                false => self.schedule_host(host_index),
            }
        }
    }

    /// Decides whether the flow at `index` answers through the gateway that delivered a segment.
    #[inline]
    pub(super) fn follow_arrival(
        &mut self,
        arrival: &Arrival,
        index: u32,
        observation: Observation,
    ) {
        // Behind routers, only an answer shows that the host's own route works.
        let is_new = observation.has_progress
            || observation.has_content
                && !observation.is_duplicate
                && self.config.anycast.is_none();
        let evidence = match is_new {
            true => Evidence::AliveSince(arrival.now),
            false => Evidence::None,
        };
        self.note_gateway_heard(arrival, index, evidence);
        let flow = &mut self.flows[index];
        if observation.has_progress {
            let (host_index, was_late) = (flow.host_index, flow.resend_timer.timeout_count > 0);
            let host = &mut self.hosts[host_index as usize];
            flow.handle_answer(arrival.now);
            if was_late {
                // This gateway works for this flow, whatever its health.
                flow.gateway_epoch = host.gateways.epoch;
                self.expedite_refresh(arrival.now, host_index);
            } else {
                host.measured_horizon = Horizon::MIN;
            }
        }
        let flow = &self.flows[index];
        let is_ready = !arrival.header.flags.contains(DatagramFlags::NOT_READY);
        let is_unchanged = flow.gateway == arrival.key && is_ready && !observation.is_duplicate;
        if !is_unchanged && self.config.anycast.is_none() {
            self.select_reply_gateway(arrival, index, observation, is_ready);
        }
    }

    fn select_reply_gateway(
        &mut self,
        arrival: &Arrival,
        index: u32,
        observation: Observation,
        is_ready: bool,
    ) {
        let is_sender_unproven = self.is_peer_unproven(index);
        let flow = &mut self.flows[index];
        let gateways = &self.hosts[flow.host_index as usize].gateways;
        let is_listed = gateways.get_list().find(arrival.key).is_some();
        let follows_silence = observation.idle_time >= flow.resend_timer.get_base_timeout();
        // Repeated duplicates show that the answers are lost, so every second answer takes another
        // gateway than the last. The sender may alternate too, so avoiding the gateway that delivered
        // the duplicate could select the same one every time.
        let duplicate_count = flow.sequences.duplicate_count;
        let is_alternating = duplicate_count >= 2 && duplicate_count.is_multiple_of(2);
        // Two ends that both followed every segment would swap gateways forever.
        let is_follower = !flow.is_opener
            || self.plain.get(index).is_some()
            || follows_silence && !observation.has_progress;
        // After a silence, a gateway that is not ready is still the only one known to work.
        let is_eligible =
            is_ready || follows_silence && (!flow.is_opener || !gateways.is_usable(flow.gateway));
        let is_followed = is_listed && (observation.is_duplicate || is_follower && is_eligible);
        let is_resending = flow.resend_timer.timeout_count > 0 && flow.can_resend();
        let old_gateway = flow.gateway;
        // A flow that is resending follows only one duplicate, since late copies must not pin it.
        let is_first_duplicate = observation.is_duplicate && duplicate_count == 1;
        if (!is_resending || is_first_duplicate) && (is_alternating || is_followed) {
            flow.gateway_epoch = gateways.epoch;
            flow.gateway = match duplicate_count / 2 {
                _ if !is_alternating => arrival.key,
                1 => gateways.select_next(flow.flow_key, flow.gateway, 0, arrival.now),
                step => gateways.select_any(flow.flow_key, flow.gateway, step),
            };
        }

        match &mut flow.phase {
            // Anyone can send a SYN to an outside acceptor. Only a peer behind a listed gateway may
            // see the SYN-ACK, and so complete the handshake.
            Phase::Accepting { reply_target, .. } => {
                let is_replied_to = !is_listed && !is_alternating && !is_sender_unproven;
                *reply_target = is_replied_to.then(|| Box::new(arrival.sender));
            }
            // The sender may have moved because this flow's gateway is dead.
            Phase::Established
                if !is_listed && observation.has_content && !flow.sequences.is_waiting() =>
            {
                flow.expect_confirmation(arrival.now)
            }
            _ => {}
        }
        let is_reply_lost = observation.is_duplicate
            && flow.gateway != old_gateway
            && flow.resend_timer.is_peer_waiting
            && flow.can_resend();
        if !is_listed || !is_ready && !gateways.has_usable_gateway() {
            self.handle_stale_list(arrival, index, !is_listed && !is_sender_unproven);
        }
        if is_reply_lost {
            self.request_resend(index);
        }
    }

    /// Looks for a newer list, because a gateway that the host would not choose has delivered a segment.
    #[cold]
    fn handle_stale_list(&mut self, arrival: &Arrival, index: u32, may_ask_sender: bool) {
        if let Some(registration) = &mut self.registration {
            return registration.expedite_heartbeat(arrival.now, arrival.key);
        }
        let flow = &self.flows[index];
        let host = &mut self.hosts[flow.host_index as usize];
        let mut prober = self.io.get_prober(arrival.now, flow.host_index);
        host.try_probe_unlisted_seeds(&mut prober);
        // A live gateway is delivering segments, so this silence is no storm.
        let (now, horizon) = (arrival.now, host.measured_horizon.as_duration());
        if host.search.unanswered_since == Instant::MAX {
            if now >= host.search.next_start || now - host.gateways.heard_time >= horizon {
                host.search.next_start = now + horizon;
                host.start_search(now, self.rng.random());
            }
        } else if may_ask_sender && now - host.search.unanswered_since >= horizon {
            // The sender has proved only that it knows the session, so it is asked last.
            host.search.unanswered_since = now;
            host.gateways.suspect_all_gateways(now);
            prober.send_probe(arrival.sender.address);
        }
        self.schedule_host(flow.host_index);
    }
}
