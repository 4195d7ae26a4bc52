//! What a flow does when its answer is overdue or its gateway cannot serve it: resend, move or search.

use std::time::Duration;

use pumice_wire::{Instant, SessionId};

use super::input::DropReason;
use super::{Agent, Arrival, NoticeKind};
use crate::flow::Phase;
use crate::steering::{Candidates, Evidence};

/// From this resend on, every second one may try a suspected or draining gateway.
const UNRESTRICTED_RESEND_COUNT: u8 = 5;
/// A peer that seems slow may be cut off from most gateways, so its few resends seldom repeat one.
const SLOW_PEER_UNRESTRICTED_PERIOD: u8 = 8;
/// In a large cluster a SYN, which any gateway answers, takes the place of probes until this resend.
/// A device with one flow never searches for it.
const OPENING_SEARCH_RESEND_COUNT: u8 = 4;
/// For a flow that has backed off, a gateway is silent if nothing has come from it for this long.
pub(super) const BACKOFF_SILENCE_TIME: Duration = Duration::from_millis(500);
/// Under overload a move costs a cache miss, so a flow leaves a responsive gateway only at every
/// resend of this period. That still gets it around a partition.
const OVERLOAD_MOVE_PERIOD: u8 = 7;
/// The same in a large cluster, whose flows have fewer resends.
const CONGESTED_MOVE_PERIOD: u8 = 5;
/// After this many resends, `Unreachable` no longer expedites the next one.
const MAX_EXPEDITED_RESEND_COUNT: u8 = 8;

impl Agent {
    /// Handles a flow whose answer is overdue. Its first two resends include at most one move, and
    /// none while its gateway is heard: a slow recovery must not cause further misses.
    pub(super) fn handle_silence(&mut self, now: Instant, index: u32) {
        if let Phase::Opening {
            is_deferred: true, ..
        } = self.flows[index].phase
        {
            return self.retry_deferred_syn(now, index);
        }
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
        let (is_large, is_cautious) = (scope.is_some(), self.is_cautious());
        self.count_delivery(now, index);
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
        // Devices whose SYNs an overloaded cluster drops would fill it with probes.
        let may_search = !(is_cautious && is_opening && is_sole_flow);
        let has_search_begun = resend_count >= first_search_count
            && may_search
            && (!is_large || !is_overloaded || is_final)
            && view.start_search(&mut prober, key, flow_key, round_trip, scope);
        // A gateway that answers probes but cannot serve the flow must not hide the seeds.
        // Nor must the rare searches of a large cluster, since the list may be stale.
        let is_seed_probe_due = match has_search_begun {
            true => resend_count >= UNRESTRICTED_RESEND_COUNT,
            false => {
                is_cautious && (!is_overloaded || is_final) && resend_count > first_search_count
            }
        };
        if is_seed_probe_due {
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
        let view = flow.view.as_ref().unwrap_or(&self.view);
        // A backed-off flow of a large cluster has no retransmissions of TCP to rely on.
        let skipped_count = 2 - u8::from(self.is_network_congested(now, view));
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
        let period = if self.is_peer_slow(index) {
            SLOW_PEER_UNRESTRICTED_PERIOD
        } else {
            2
        };
        let flow = &mut self.flows[index];
        let view = flow.view.as_ref().unwrap_or(&self.view);
        let resend_count = flow.liveness.resend_count;
        let (rank, candidates) = match resend_count.checked_sub(UNRESTRICTED_RESEND_COUNT) {
            None => (resend_count, Candidates::Preferred),
            Some(excess) if excess.is_multiple_of(period) => (excess / period, Candidates::All),
            Some(excess) => (resend_count - excess / period - 1, Candidates::Preferred),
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
    pub(super) fn resend_segment(&mut self, now: Instant, index: u32) {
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
        self.flows[index].liveness.delivered_count = 0;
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
}
