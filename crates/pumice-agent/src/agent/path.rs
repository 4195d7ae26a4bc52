//! When a flow changes its gateway.

use std::time::Duration;

use pumice_wire::{DatagramFlags, Instant, SessionId};

use super::input::DropReason;
use super::{Agent, Arrival, NoticeKind};
use crate::flow::Phase;
use crate::link::Target;
use crate::liveness::Observation;
use crate::steering::{Candidates, Evidence, get_lane};

/// From this resend on, every second one may try a suspected or draining gateway.
const UNRESTRICTED_RESEND_COUNT: u8 = 5;
/// In a large cluster a SYN, which any gateway answers, takes the place of probes until this resend.
const OPENING_SEARCH_RESEND_COUNT: u8 = 4;
/// For a flow that has backed off, a gateway is silent if nothing has come from it for this long.
const BACKOFF_SILENCE_TIME: Duration = Duration::from_millis(500);
/// Under overload a move costs a cache miss, so a flow leaves a responsive gateway only at every
/// resend of this period. That still gets it around a partition.
const OVERLOAD_MOVE_PERIOD: u8 = 7;
/// The same in a large cluster, whose flows have fewer resends.
const CONGESTED_MOVE_PERIOD: u8 = 5;
/// After this many resends, `Unreachable` no longer expedites the next one.
const MAX_EXPEDITED_RESEND_COUNT: u8 = 8;
/// The flows of a dead gateway move in batches of this size, one a millisecond.
const MOVE_BATCH_LENGTH: usize = 256;
const MOVE_INTERVAL: Duration = Duration::from_millis(1);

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
        let is_unproven =
            |index| !self.endpoint_id.is_inside() && self.flows[index].may_be_forged();
        let mut arrival = *arrival;
        if index.is_some_and(is_unproven) {
            arrival.header.flags.remove(DatagramFlags::CONGESTED);
        } else {
            self.note_cluster_size(&arrival);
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
        if observation.has_progress {
            self.last_progress_time = Some(arrival.now);
        }
        let flow = &mut self.flows[index];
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
        let is_sender_unproven = !self.endpoint_id.is_inside() && flow.may_be_forged();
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

    /// Handles a flow whose answer is overdue. Its first two resends include at most one move, and
    /// none while its gateway is heard: a slow recovery must not cause further misses.
    pub(super) fn handle_silence(&mut self, now: Instant, index: u32) {
        if self.config.anycast.is_some() {
            let flow = &self.flows[index];
            let recent = flow.liveness.get_silence_timeout() / 2;
            let is_path_working = flow.view.is_none()
                && self
                    .last_progress_time
                    .is_some_and(|time| now - time < recent);
            return match is_path_working {
                true => self.resend_on_same_path(now, index),
                false => self.resend_segment(now, index),
            };
        }
        let waited = self.flows[index].liveness.get_waiting_time(now);
        let (scope, is_final) = (self.get_search_scope(waited), self.is_final_search(waited));
        let is_large = scope.is_some();
        let flow = &mut self.flows[index];
        let (key, has_moved, flow_key) = (flow.gateway, flow.has_moved, flow.flow_key);
        let resend_count = flow.liveness.resend_count;
        let round_trip = flow.liveness.get_round_trip_time();
        let recent = flow.liveness.get_silence_timeout() / 2;
        let (is_opening, is_deferred) = (flow.is_opening(), flow.liveness.is_deferred());
        let is_sole_flow = flow.view.is_some() || self.flows.active_count == 1;
        let (view, mut prober) =
            self.io
                .get_view(now, &mut self.view, &mut self.flows[index], index);

        let is_gateway_silent = !view.was_heard_within(now, key, recent);
        let is_overloaded = view.is_overloaded(now);
        match resend_count {
            _ if is_overloaded => {}
            0 if is_gateway_silent && is_sole_flow => view.suspect_gateway(now, key),
            0 | 1 if is_gateway_silent && !is_sole_flow => view.start_probing(now, key),
            _ => {}
        }
        let first_search_count = match is_large && is_opening {
            true => OPENING_SEARCH_RESEND_COUNT,
            false => 1 + u8::from(!is_gateway_silent),
        };
        let has_search_begun = resend_count >= first_search_count
            && (!is_large || !is_overloaded || is_final)
            && view.start_search(&mut prober, key, flow_key, round_trip, scope);
        // A gateway that answers probes but cannot serve the flow must not hide the seeds.
        if has_search_begun && resend_count >= UNRESTRICTED_RESEND_COUNT {
            view.probe_seeds(&mut prober);
        }
        let should_move = match resend_count {
            _ if is_overloaded && is_large => {
                let is_heard = is_deferred || view.was_heard_within(now, key, BACKOFF_SILENCE_TIME);
                is_opening
                    || resend_count > 0 && !is_heard
                    || resend_count % CONGESTED_MOVE_PERIOD == CONGESTED_MOVE_PERIOD - 1
            }
            _ if is_overloaded => {
                !view.is_usable(key) && view.has_usable_gateway()
                    || resend_count % OVERLOAD_MOVE_PERIOD == OVERLOAD_MOVE_PERIOD - 1
            }
            0 => is_gateway_silent,
            1 => is_gateway_silent && (!has_moved || is_large && is_opening),
            _ => true,
        };
        if should_move {
            self.move_flow(now, index);
            self.resend_segment(now, index);
        } else {
            self.resend_on_same_path(now, index);
        }
    }

    /// Leaves the first resends on an unchanged path to TCP's own retransmission. The likely cause
    /// of the silence is a queue, which further copies would lengthen.
    fn resend_on_same_path(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        let is_overloaded = flow.view.as_ref().unwrap_or(&self.view).is_overloaded(now);
        // A backed-off flow of a large cluster has no retransmissions of TCP to rely on.
        let skipped_count = 2 - u8::from(self.is_cluster_large() && is_overloaded);
        // On a slow path both timers are so long that a skipped resend would use up the 2 s of a
        // recovery.
        let is_skipped = flow.liveness.resend_count < skipped_count
            && !flow.liveness.is_path_slow()
            && flow.liveness.has_unacknowledged_content()
            && !flow.is_opening();
        if !is_skipped {
            return self.resend_segment(now, index);
        }
        let backoff = self.draw_backoff(now, index);
        self.flows[index].liveness.handle_resend(now, backoff);
        self.schedule_flow(index);
    }

    fn move_flow(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        let view = flow.view.as_ref().unwrap_or(&self.view);
        let resend_count = flow.liveness.resend_count;
        let (rank, candidates) = match resend_count.checked_sub(UNRESTRICTED_RESEND_COUNT) {
            None => (resend_count, Candidates::Preferred),
            Some(excess) if excess.is_multiple_of(2) => (excess / 2, Candidates::All),
            Some(excess) => (
                UNRESTRICTED_RESEND_COUNT + excess / 2,
                Candidates::Preferred,
            ),
        };
        // Later resends go through every gateway in turn, since one that answers probes may still
        // be cut off from the peer.
        flow.gateway = (view.select_responder(now, flow.flow_key, flow.gateway))
            .filter(|_| resend_count < 2)
            .or_else(|| {
                view.find_congested_gateway(now)
                    .filter(|key| *key != flow.gateway)
            })
            .unwrap_or_else(|| {
                view.select_other(flow.flow_key, flow.gateway, rank.into(), candidates)
            });
        flow.view_epoch = view.epoch;
        flow.has_moved = true;
        self.counters.move_count += 1;
    }

    /// Makes the peer of the flow at `index` answer.
    fn resend_segment(&mut self, now: Instant, index: u32) {
        self.counters.resend_count += 1;
        let backoff = self.draw_backoff(now, index);
        let flow = &mut self.flows[index];
        flow.liveness.handle_resend(now, backoff);
        if flow.liveness.has_unacknowledged_content() {
            self.request_resend(index);
        } else {
            let (ack, probe) = (flow.liveness.build_ack(), flow.liveness.build_probe());
            // Linux completes a handshake only on the exact ACK, and answers only the probe.
            if flow.is_unconfirmed {
                self.send_packet(now, index, &ack, [&[], &[]]);
            }
            self.send_packet(now, index, &probe, [&[], &[]]);
        }
        self.schedule_flow(index);
    }

    /// Asks the transport to repeat one segment of the flow at `index`.
    pub(super) fn request_resend(&mut self, index: u32) {
        self.flows[index].liveness.permit_retransmission();
        self.notify(index, NoticeKind::Resend);
    }

    pub(super) fn handle_unreachable(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
    ) -> Result<(), DropReason> {
        let index = self
            .flows
            .find_by_session(session_id)
            .ok_or(DropReason::Unexpected)?;
        self.note_gateway_heard(arrival, Some(index), Evidence::Repeatable);
        if let Some(registration) = &mut self.registration {
            // The gateway may have restarted, and not know this endpoint.
            registration.expedite_heartbeat(arrival.now, arrival.key);
        }
        if arrival.is_congested() {
            // Another gateway is no better, and a move would cost a cache miss.
            let backoff = self.draw_backoff(arrival.now, index);
            (self.flows[index].liveness).defer_resend(arrival.now, backoff);
            self.schedule_flow(index);
            return Ok(());
        }
        self.note_flow_reached_gateway(arrival, index);
        let flow = &self.flows[index];
        if flow.gateway != arrival.key || self.config.anycast.is_some() {
            return Ok(());
        }
        if !flow.can_resend() {
            self.move_flow(arrival.now, index);
        } else if flow.liveness.resend_count < MAX_EXPEDITED_RESEND_COUNT {
            self.move_flow(arrival.now, index);
            if self.flows[index].gateway != arrival.key {
                self.resend_segment(arrival.now, index);
            }
        }
        Ok(())
    }

    /// Queues the waiting flows of the shared view whose gateway is suspected or unlisted.
    pub(super) fn queue_stranded_flows(&mut self, now: Instant) {
        self.move_queue.clear();
        for (entry, index) in self.timers.iter_until(now + self.get_max_backoff()) {
            let is_live =
                |flow: &&mut crate::flow::Flow| flow.timer == entry && flow.view.is_none();
            if let Some(id) = self
                .flows
                .get_mut(index)
                .filter(is_live)
                .map(|flow| flow.get_id(index))
                && self.is_stranded(now, index)
            {
                self.move_queue.push_back(id);
            }
        }
    }

    /// Whether the flow at `index` waits on a lost gateway although a better one is known. Under
    /// congestion its own gateway may only be slower, so it waits for its next resend.
    fn is_stranded(&self, now: Instant, index: u32) -> bool {
        let flow = &self.flows[index];
        let view = flow.view.as_ref().unwrap_or(&self.view);
        let is_lost = |key| view.is_suspected(key) || view.get_list().find(key).is_none();
        // The search may have ended before it reached the gateway of a flow that has backed off.
        let has_better_gateway = || {
            flow.liveness.is_backed_off(now)
                && !view.was_heard_within(now, flow.gateway, BACKOFF_SILENCE_TIME)
                && (view.select_responder(now, flow.flow_key, flow.gateway)).is_some()
        };
        flow.can_resend()
            && self.config.anycast.is_none()
            && !view.is_congested(now)
            && !view.is_search_pending(now)
            && (is_lost(flow.gateway) || has_better_gateway())
            && !is_lost(view.select_best(flow.flow_key))
    }

    /// Moves the flow at `index` to the best gateway and resends, if it is stranded.
    pub(super) fn fail_over_flow(&mut self, now: Instant, index: u32) {
        if self.is_stranded(now, index) {
            let flow = &mut self.flows[index];
            let view = flow.view.as_ref().unwrap_or(&self.view);
            flow.gateway = (view.select_responder(now, flow.flow_key, flow.gateway))
                .unwrap_or_else(|| view.select_best(flow.flow_key));
            flow.view_epoch = view.epoch;
            flow.has_moved = true;
            self.counters.move_count += 1;
            self.resend_segment(now, index);
        }
    }

    pub(super) fn move_queued_flows(&mut self, now: Instant) {
        self.next_move_time = now + MOVE_INTERVAL;
        for _ in 0..MOVE_BATCH_LENGTH {
            let Some(id) = self.move_queue.pop_front() else {
                return;
            };
            if self.flows.get_by_id(id).is_some() {
                self.fail_over_flow(now, id.index);
            }
        }
    }
}
