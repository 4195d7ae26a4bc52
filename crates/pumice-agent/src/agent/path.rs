//! Which gateway a flow's segments go to, and when it follows its peer to another.

use pumice_wire::{DatagramFlags, Instant};

use super::{Agent, Arrival};
use crate::flow::Phase;
use crate::link::Target;
use crate::liveness::Observation;
use crate::steering::{Candidates, Evidence, get_lane};

impl Agent {
    /// Chooses the worker for the next segment of the flow at `index`, and starts its timers.
    #[inline]
    pub(super) fn route_segment(
        &mut self,
        now: Instant,
        index: u32,
        expects_reply: bool,
    ) -> Option<Target> {
        let target = match (self.config.anycast, &self.flows[index].phase) {
            (Some(address), _) => Some(Target {
                address,
                lane: get_lane(self.flows[index].flow_key, self.anycast_lane_count),
            }),
            (
                None,
                Phase::Accepting {
                    reply_target: Some(target),
                    ..
                },
            ) => Some(**target),
            (None, _) => self.steer_segment(now, index, expects_reply),
        };
        if expects_reply {
            self.schedule_flow(index);
        }
        self.counters.unroutable_count += u64::from(target.is_none());
        target
    }

    #[inline]
    fn steer_segment(&mut self, now: Instant, index: u32, expects_reply: bool) -> Option<Target> {
        let flow = &mut self.flows[index];
        let view = flow.view.as_ref().unwrap_or(&self.view);
        if flow.view_epoch != view.epoch {
            flow.view_epoch = view.epoch;
            // The opener rebalances and the acceptor follows it, so the directions meet. A flow
            // that is searching for a path keeps its position in the search.
            let is_rebalanced = flow.is_opener && flow.liveness.resend_count == 0;
            if is_rebalanced || !view.is_usable(flow.gateway) {
                flow.gateway = view.select_best(flow.flow_key);
            }
        }
        let key = flow.gateway;
        let target = view.get_target(key, flow.flow_key)?;
        if expects_reply {
            let (view, mut prober) = self.io.get_view(now, &mut self.view, flow, index);
            view.handle_sent(&mut prober, key);
        }
        Some(target)
    }

    /// Whether the flow at `index` is an outside acceptor's, and a forged SYN could have created it.
    #[inline]
    pub(super) fn is_peer_unproven(&self, index: u32) -> bool {
        !self.endpoint_id.is_inside() && self.flows[index].may_be_forged()
    }

    /// Credits a valid frame to its gateway, in the view of the flow at `index` or the shared one.
    #[inline]
    pub(super) fn note_gateway_heard(
        &mut self,
        arrival: &Arrival,
        index: Option<u32>,
        evidence: Evidence,
    ) {
        self.anycast_lane_count = arrival.header.lane_count;
        self.io.link.is_unbundled_requested =
            arrival.header.flags.contains(DatagramFlags::UNBUNDLED);
        // Anyone can send a SYN to an outside acceptor, so its flags must not slow the other flows.
        let mut arrival = *arrival;
        if index.is_some_and(|index| self.is_peer_unproven(index)) {
            arrival.header.flags.remove(DatagramFlags::CONGESTED);
        } else {
            self.note_cluster_size(&arrival);
            if !self.config.is_device_per_flow {
                self.monitor_queue(&arrival, evidence);
            }
        }
        let own_view = index.and_then(|index| self.flows[index].view.as_mut());
        let view = own_view.unwrap_or(&mut self.view);
        if self.config.anycast.is_none() {
            view.handle_heard(arrival.now, arrival.key, arrival.header, evidence);
        } else if arrival.is_congested() {
            view.handle_congestion(arrival.now, arrival.key);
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
        let evidence =
            if observation.has_progress || observation.has_content && !observation.is_duplicate {
                Evidence::Fresh
            } else {
                Evidence::Repeatable
            };
        self.note_gateway_heard(arrival, Some(index), evidence);
        let is_sender_unproven = self.is_peer_unproven(index);
        if observation.has_progress {
            self.last_progress_time = Some(arrival.now);
        }
        let is_peer_back = self.is_peer_slow(index) && !arrival.is_congested();
        let flow = &mut self.flows[index];
        if is_peer_back {
            // It has not acknowledged what is awaited, which may therefore be lost.
            flow.liveness.expedite_resend(arrival.now);
        }
        if observation.is_timely && !arrival.is_congested() {
            flow.view
                .as_mut()
                .unwrap_or(&mut self.view)
                .clear_overload();
        }
        if observation.has_progress && std::mem::take(&mut flow.has_moved) {
            // The search has found a gateway that works for this flow, whatever the view says of it.
            flow.view_epoch = flow.view.as_ref().unwrap_or(&self.view).epoch;
        }
        let is_ready = !arrival.header.flags.contains(DatagramFlags::NOT_READY);
        let is_settled = flow.gateway == arrival.key && is_ready && !observation.is_duplicate;
        if is_settled || self.config.anycast.is_some() {
            return;
        }

        let view = flow.view.as_ref().unwrap_or(&self.view);
        let is_listed = view.get_list().find(arrival.key).is_some();
        let duplicate_count = flow.liveness.duplicate_count;
        // Repeated duplicates show that answers through their gateway are lost, so every second
        // answer avoids the previous answer's. The sender may alternate too, so avoiding the one
        // that delivered the duplicate could pick the same gateway every time.
        let is_alternating = duplicate_count >= 2 && duplicate_count.is_multiple_of(2);
        // Two ends that both followed each segment would swap gateways forever.
        let is_invited =
            !flow.is_opener || (observation.follows_silence && !observation.has_progress);
        let is_searching = flow.liveness.resend_count > 0 && flow.can_resend();
        // Anyone can send a SYN to an outside acceptor. Only a peer behind a listed gateway may see
        // the SYN-ACK, and so complete the handshake.
        if let Phase::Accepting { reply_target, .. } = &mut flow.phase {
            let is_replied_to = !is_listed && !is_alternating && !is_sender_unproven;
            *reply_target = is_replied_to.then(|| Box::new(arrival.sender));
        }
        // After a silence, a gateway that is not ready is still the only one known to work.
        let is_eligible = is_ready
            || observation.follows_silence && (!flow.is_opener || !view.is_usable(flow.gateway));
        let is_followed = is_listed && (observation.is_duplicate || (is_eligible && is_invited));
        if !is_searching && (is_alternating || is_followed) {
            flow.view_epoch = view.epoch;
            flow.gateway = if is_alternating {
                let rank = usize::from(duplicate_count / 2 - 1);
                let candidates = if rank == 0 {
                    Candidates::Preferred
                } else {
                    Candidates::All
                };
                view.select_other(flow.flow_key, flow.gateway, rank, candidates)
            } else {
                arrival.key
            };
        }

        // The sender may have moved because this flow's gateway is dead. An ACK alone would not
        // find that out, so it is repeated with a probe until something answers.
        if !is_listed
            && observation.has_content
            && matches!(flow.phase, Phase::Established)
            && !flow.liveness.is_waiting()
        {
            flow.is_unconfirmed = true;
            flow.liveness.expect_answer(arrival.now);
        }

        if !is_listed || (!is_ready && !view.has_usable_gateway()) {
            if let Some(registration) = &mut self.registration {
                registration.expedite_heartbeat(arrival.now, arrival.key);
            } else {
                // An unlisted sender has proved only that it knows the session, so it is asked
                // for a list only when no known gateway is left to ask.
                let round_trip = flow.liveness.get_round_trip_time();
                let (view, mut prober) = self.io.get_view(arrival.now, &mut self.view, flow, index);
                view.sweep_gateways(&mut prober, round_trip);
                if !is_listed && !is_sender_unproven {
                    view.probe_last_resort(&mut prober, arrival.sender.address);
                }
            }
        }
    }
}
