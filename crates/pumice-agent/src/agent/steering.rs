//! Which gateway a flow's segments go to, and when it follows its peer to another.

use pumice_wire::{DatagramFlags, Instant};

use super::{Agent, Arrival};
use crate::cluster::discovery::GatewayKey;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::link::Target;
use crate::failover::{Evidence, MIN_RESEND_INTERVAL, RECOVERY_BOUND, WaitReason};
use crate::flow::Phase;
use crate::sequence_tracker::{DUPLICATE_BURST_GAP, Observation};

/// A queue causes fewer consecutive duplicates than this.
pub(super) const MIN_LOST_ANSWER_COUNT: u8 = 6;
/// A plain flow's move costs no recovery, and its peer doubles the interval between duplicates.
const MIN_PLAIN_LOST_ANSWER_COUNT: u8 = 2;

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
                let lane_count = self.cluster.hosts[flow.host_index as usize].anycast_lane_count;
                Some(Target::for_flow(address, lane_count, flow.flow_key))
            }
            (
                None,
                Phase::Accepting {
                    reply_target: Some(target),
                    ..
                },
            ) => Some(**target),
            (None, _) => self.steer_segment(now, index, expects_reply).or_else(|| {
                let gateway = self
                    .cluster
                    .registration
                    .as_ref()?
                    .find_last_heard_gateway()?;
                let (address, flow_key) = (gateway.data_address, self.flows[index].flow_key);
                Some(Target::for_flow(address, gateway.lane_count, flow_key))
            }),
        };
        self.counters.unroutable_count += u64::from(target.is_none());
        target
    }

    #[inline]
    fn steer_segment(&mut self, now: Instant, index: u32, expects_reply: bool) -> Option<Target> {
        let flow = &mut self.flows[index];
        let host_index = flow.host_index;
        let gateways = &mut self.cluster.hosts[host_index as usize].gateways;
        let is_resend = flow.resend_timer.timeout_count > 0;
        // After a timeout, only further timeouts move the flow.
        // An ACK returns through the gateway that delivered the segment, which is known to work.
        if flow.gateway_epoch != gateways.epoch
            && !is_resend
            && (expects_reply || flow.gateway_epoch != 0 && gateways.is_failed(flow.gateway))
        {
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
            self.expect_gateway_answer(now, index);
        }
        Some(target)
    }

    /// Makes the host probe the gateway of the flow at `index`, and then suspect it, unless it is heard soon.
    #[inline]
    fn expect_gateway_answer(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        let gateways = &mut self.cluster.hosts[flow.host_index as usize].gateways;
        let old_deadline = gateways.deadline;
        gateways.handle_sent(now, flow.gateway);
        if gateways.deadline < old_deadline {
            self.cluster.schedule_host(flow.host_index);
        }
    }

    /// More duplicates than a queue causes show that the answers of the flow at `index` are lost. So after
    /// every second one this gives another worker, and in turn one of each gateway, whatever its health.
    #[inline]
    pub(super) fn route_alternative(&self, index: u32) -> Option<Target> {
        let flow = &self.flows[index];
        let count = flow.sequences.duplicate_count;
        if count < MIN_LOST_ANSWER_COUNT || count % 2 == 1 || self.config.anycast.is_some() {
            return None;
        }
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        // A SYN-ACK is not copied but diverted, so its turns include the gateway that delivered the SYN.
        // Otherwise an opener that alternates in step would never get one through that gateway.
        let skipped_key = match flow.phase {
            Phase::Accepting { .. } => GatewayKey::NONE,
            _ => flow.gateway,
        };
        let key = gateways.select_any(flow.flow_key, skipped_key, count / 2);
        (gateways.get_target(key, flow.flow_key)).filter(|_| key != flow.gateway)
    }

    /// Whether the flow at `index` is an outside acceptor's, and a forged SYN could have created it.
    #[inline]
    pub(super) fn is_peer_unproven(&self, index: u32) -> bool {
        !self.endpoint_id.is_inside() && self.flows[index].may_be_forged()
    }

    /// Records a valid frame about the flow at `index`.
    #[inline]
    pub(super) fn record_gateway_heard(
        &mut self,
        arrival: &Arrival,
        index: u32,
        evidence: Evidence,
    ) {
        let host_index = self.flows[index].host_index;
        let old_horizon = self.cluster.hosts[host_index as usize].horizon;
        self.cluster
            .record_gateway_heard(arrival, host_index, evidence, &mut self.rng);
        // Anyone can send a SYN to an outside acceptor, so its flags must not slow the other flows.
        if self.is_peer_unproven(index) {
            self.cluster.hosts[host_index as usize].horizon = old_horizon;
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
        self.record_gateway_heard(arrival, index, evidence);
        let is_arrival_avoided = self.update_return_route(arrival, index, observation);
        let flow = &mut self.flows[index];
        let mut is_payload_due = observation.is_loss_proven;
        let is_late = observation.has_progress
            && arrival.now - flow.resend_timer.wait_start > RECOVERY_BOUND
            && self.is_flight_repeated;
        (flow.sequences).update_late_flight(is_late, observation.has_gap);
        if observation.has_progress {
            let (host_index, timer) = (flow.host_index, &flow.resend_timer);
            let (was_late, duration) = (timer.timeout_count > 0, arrival.now - timer.wait_start);
            if host_index == LOCAL_HOST {
                match was_late || duration > timer.get_base_timeout() + MIN_RESEND_INTERVAL {
                    true => (self.resend_budget).handle_late_answer(
                        arrival.now,
                        duration,
                        timer.reason == WaitReason::Budget,
                    ),
                    false => self.resend_budget.handle_timely_answer(),
                }
            }
            let host = &mut self.cluster.hosts[host_index as usize];
            (host.queue_delay).handle_answer(duration);
            flow.handle_answer(arrival.now);
            if was_late {
                // The last resend may have gone to a dead gateway while this one held an earlier copy.
                let gateways = &self.cluster.hosts[host_index as usize].gateways;
                if gateways.is_usable(arrival.key) && !is_arrival_avoided {
                    flow.gateway = arrival.key;
                }
                flow.gateway_epoch = gateways.epoch;
                self.cluster
                    .open_refresher(arrival.now, host_index)
                    .expedite(&mut self.rng);
            }
            self.resume_deferred_flows(arrival.now);
        } else if observation.is_redundant_ack && !self.config.is_plain_peer {
            is_payload_due |= flow.handle_redundant_ack(arrival.now, self.config.user_timeout);
        } else if observation.has_gap {
            flow.resend_timer.handle_gap();
        }
        let flow = &mut self.flows[index];
        let may_have_gap = observation.has_gap
            || observation.is_redundant_ack && !flow.sequences.is_sack_permitted();
        if may_have_gap
            && !observation.has_progress
            && self.is_flight_repeated
            && flow.sequences.is_content_awaited()
        {
            (flow.resend_timer).handle_unfilled_gap(
                arrival.now,
                observation.idle_time,
                self.config.user_timeout,
            );
        }
        let timer = &mut flow.resend_timer;
        if !observation.has_progress {
            timer.handle_peer_segment(arrival.now, observation.idle_time);
        }
        // On a slow path the built-in TCP's timeouts are needless too, and each would repeat a whole flight. A gap shows
        // a real loss. A peer that cannot store what follows one reports none, so the suppression also expires.
        // A late answer may be that to a resend, and the loss probes that follow it show whether more is lost.
        flow.is_suppressing_retransmissions |= timer.is_path_slow()
            && self.is_flight_repeated
            && !observation.has_gap
            && !(is_late && flow.sequences.is_content_awaited())
            && arrival.now - timer.wait_start < self.config.user_timeout / 2;
        let is_ready = !arrival.header.flags.contains(DatagramFlags::NOT_READY);
        let is_unchanged = flow.gateway == arrival.key && is_ready && !observation.is_duplicate;
        if !is_unchanged && self.config.anycast.is_none() && !is_arrival_avoided {
            self.select_reply_gateway(arrival, index, observation, is_ready);
        }
        // No answer follows an ACK, so only a duplicate shows that its gateway may be dead.
        if observation.is_duplicate
            && observation.has_content
            && self.config.anycast.is_none()
            && self.flows[index].gateway != arrival.key
        {
            self.expect_gateway_answer(arrival.now, index);
        }
        if is_payload_due && self.flows[index].can_resend() {
            self.resend_lost_content(arrival.now, index, observation.is_loss_proven);
        }
    }

    /// Moves a flow whose ACKs are lost and whose peer cannot choose a gateway. Returns whether the flow at
    /// `index` keeps its gateway, because the one of `arrival` has recently lost its segments.
    #[inline]
    fn update_return_route(
        &mut self,
        arrival: &Arrival,
        index: u32,
        observation: Observation,
    ) -> bool {
        let min_count = match self.plain.get(index) {
            _ if self.config.anycast.is_some() => return false,
            Some(plain) => {
                if !self.config.is_plain_peer {
                    let old_gateway = plain.return_route.arrival_gateway;
                    (self.plain.failover_scan).record_arrival(
                        arrival.now,
                        old_gateway,
                        arrival.key,
                    );
                }
                MIN_PLAIN_LOST_ANSWER_COUNT
            }
            None if (self.flows[index].return_path.get_anycast_gateway()).is_some() => {
                MIN_LOST_ANSWER_COUNT
            }
            None => return false,
        };
        let is_avoided = |agent: &mut Self| {
            let plain_route = (agent.plain.get_mut(index)).map(|plain| &mut plain.return_route);
            (plain_route.or_else(|| agent.return_routes.get_mut(&index))).is_some_and(|route| {
                route.record_arrival(arrival.key);
                route.is_arrival_avoided(arrival.now)
            })
        };
        let was_avoided = is_avoided(self);
        let flow = &self.flows[index];
        // The resend timer moves a flow that awaits an answer itself.
        if observation.has_content
            && observation.is_duplicate
            && observation.idle_time >= DUPLICATE_BURST_GAP
            && flow.sequences.duplicate_count >= min_count
            && flow.resend_timer.timeout_count == 0
            && (flow.gateway == arrival.key || was_avoided)
        {
            self.move_after_loss(arrival.now, index);
        }
        let flow = &self.flows[index];
        let (gateway, host_index) = (flow.gateway, flow.host_index);
        gateway != arrival.key
            && is_avoided(self)
            && self.cluster.hosts[host_index as usize]
                .gateways
                .is_usable(gateway)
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
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        let is_listed = gateways.get_list().find(arrival.key).is_some();
        let follows_silence = observation.idle_time >= flow.resend_timer.get_base_timeout();
        let is_resending = flow.resend_timer.timeout_count > 0 && flow.can_resend();
        let is_follower = !flow.is_opener || self.plain.get(index).is_some();
        let old_gateway = flow.gateway;
        // Late copies must not pin a flow that is resending, so it follows only the first duplicate.
        let is_followed = match observation.is_duplicate {
            // Nor must those of a dead gateway take a flow from one that is heard.
            true if gateways.is_failed(arrival.key)
                && gateways.is_usable(flow.gateway)
                && gateways.is_heard_after(flow.gateway, arrival.now - MIN_RESEND_INTERVAL) =>
            {
                false
            }
            true => !is_resending || flow.sequences.duplicate_count == 1,
            false => observation.has_content || is_follower && is_ready && !is_resending,
        };
        if is_followed && is_listed {
            flow.gateway = arrival.key;
            // Two ends that both followed for good would swap gateways forever. So only the ACKs of an
            // opener follow, unless a silence or a duplicate suggests that its own gateway has failed.
            let is_lasting = observation.is_duplicate
                || follows_silence && (is_follower || !observation.has_progress && is_ready)
                || is_follower && is_ready;
            flow.gateway_epoch = if is_lasting { gateways.epoch } else { 0 };
        }

        let alternative = self.route_alternative(index);
        let flow = &mut self.flows[index];
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        match &mut flow.phase {
            // Anyone can send a SYN to an outside acceptor. Only a peer behind a listed gateway may
            // see the SYN-ACK, and so complete the handshake.
            Phase::Accepting { reply_target, .. } => {
                let sender = (!is_listed && !is_sender_unproven).then_some(arrival.sender);
                *reply_target = alternative.or(sender).map(Box::new);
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
            && flow.resend_timer.reason == WaitReason::Peer
            && flow.can_resend();
        if !is_listed || !is_ready && !gateways.has_usable_gateway() {
            let host_index = flow.host_index;
            self.handle_stale_list(arrival, host_index, !is_listed && !is_sender_unproven);
        }
        // Every listed gateway may be dead, and a new list may take longer than P4 allows. The ACK is no
        // longer than the duplicate, whose sender already knows the session. A first SYN-ACK can look like
        // a duplicate, and has no ACK to repeat.
        let is_ack_lost = observation.is_duplicate && !observation.is_syn;
        if is_ack_lost && !is_listed && !is_sender_unproven && !self.endpoint_id.is_inside() {
            let header = self.flows[index].sequences.build_ack();
            self.push_packet(index, arrival.sender, &header, [&[], &[]], false);
        }
        if is_reply_lost {
            self.request_resend(index);
        }
    }
}
