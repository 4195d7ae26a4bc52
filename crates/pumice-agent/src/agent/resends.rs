//! What a flow does when its answer is overdue, or a gateway reports on it.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{DatagramFlags, Instant, SessionId};
use rand::Rng;

use super::{Agent, Arrival, NoticeKind};
use crate::FlowId;
use crate::cluster::DropReason;
use crate::cluster::discovery::GatewayKey;
use crate::cluster::host::LOCAL_HOST;
use crate::failover::{
    BackoffInput, Evidence, MIN_RESEND_INTERVAL, PathState, RECOVERY_BOUND, ReturnRoute, Silence,
    TimeoutAction, WaitReason,
};
use crate::plain::find_copy_deadline;

impl Agent {
    /// Handles the expired resend timer of the flow at `index`.
    pub(super) fn handle_resend_timeout(&mut self, now: Instant, index: u32) {
        if let Some(deadline) = (self.plain.get(index)).and_then(|plain| {
            let sequence = plain.window.send_unacknowledged - plain.get_sequence_offset();
            match &self.flows[index] {
                flow if flow.sequences.is_reset_unconfirmed() => {
                    plain.first_bytes.find_replay_deadline(now)
                }
                flow => find_copy_deadline(now, (flow, plain), sequence),
            }
        }) {
            // The timer rounds down to milliseconds.
            return (self.flows[index].resend_timer)
                .set_deadline(deadline + Duration::from_millis(1));
        }
        let flow = &mut self.flows[index];
        flow.proof_time = None;
        flow.resend_timer.allow_redirect();
        if self.config.is_plain_peer {
            flow.sequences.cancel_confirmation();
            let deadline = now + self.config.user_timeout;
            return flow.resend_timer.set_deadline(deadline);
        }
        if !flow.sequences.is_answer_required() {
            return self.repeat_segment(now, index);
        }
        let (is_first, reason) = (
            flow.resend_timer.timeout_count == 0,
            flow.resend_timer.reason,
        );
        let (action, path) = self.select_timeout_action(now, index);
        if action == TimeoutAction::Wait {
            return;
        }
        let flow = &self.flows[index];
        let (id, host_index) = (flow.get_id(index), flow.host_index);
        let gateways = &mut self.cluster.hosts[host_index as usize].gateways;
        if let Some(address) = self.config.anycast.or(gateways.get_address(flow.gateway)) {
            self.statistics.get_gateway_mut(address).timeout_count += 1;
        }
        let is_steered = self.config.anycast.is_none();
        let should_move = is_steered && action == TimeoutAction::Move;
        if should_move && path == PathState::Silent && reason != WaitReason::Sweep {
            gateways.suspect_gateway(now, flow.gateway);
        }
        let wait_start = flow.resend_timer.wait_start;
        let is_heard = gateways.heard_time > wait_start;
        let is_answered = matches!(reason, WaitReason::Queued | WaitReason::Sweep);
        let horizon = self.cluster.hosts[host_index as usize].get_horizon();
        if is_steered && reason != WaitReason::Queued && now - wait_start >= horizon {
            self.cluster
                .open_refresher(now, host_index)
                .probe_fallback();
        }
        if is_steered && !is_first && !is_answered && self.try_search(now, index) {
            self.back_off(now, index);
            return self.flows[index].resend_timer.reason = WaitReason::Gateway;
        }
        if reason == WaitReason::Gateway && is_heard && !self.flows[index].is_opening() {
            self.flows[index].resend_timer.handle_search_result(now);
        }
        let is_free = is_first
            || matches!(reason, WaitReason::Budget | WaitReason::Sweep)
            || host_index != LOCAL_HOST;
        if !is_free && !(self.resend_budget).try_spend(now, id, self.flows.active_count) {
            let input = self.build_backoff_input(now, index);
            self.flows[index].is_suppressing_retransmissions = true;
            return self.flows[index].resend_timer.defer(now, input);
        }
        if should_move {
            self.move_after_loss(now, index);
        }
        self.resend_segment(now, index);
        if should_move && reason != WaitReason::Sweep && now - wait_start >= horizon {
            self.skip_backoff_after_silent_gateway(now, index);
        }
    }

    /// Skips the backoff if the flow at `index` has just tried a silent gateway, although another answers.
    /// Such an attempt seldom succeeds, and must not delay the one through the other.
    fn skip_backoff_after_silent_gateway(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        let (timer, heard_time) = (&mut flow.resend_timer, gateways.heard_time);
        // A gateway that answered early in a long wait may have died since.
        let recent_time = timer.wait_start + (heard_time - timer.wait_start) / 2;
        if heard_time > timer.wait_start && !gateways.is_heard_after(flow.gateway, recent_time) {
            timer.limit_interval(now);
        }
    }

    fn select_timeout_action(&mut self, now: Instant, index: u32) -> (TimeoutAction, PathState) {
        let (flow, is_plain) = (&mut self.flows[index], self.plain.get(index).is_some());
        let is_tcp_prompt = is_plain || flow.has_prompt_retransmission();
        let (timer, host) = (
            &mut flow.resend_timer,
            &self.cluster.hosts[flow.host_index as usize],
        );
        let (gateways, wait_start) = (&host.gateways, timer.wait_start);
        let recent_time = now - timer.get_base_timeout().max(now - wait_start) / 2;
        let path = match self.config.anycast {
            None if gateways.is_failed(flow.gateway) => PathState::Failed,
            None if gateways.is_heard_after(flow.gateway, recent_time) => PathState::Heard,
            Some(_) if gateways.heard_time > recent_time => PathState::Heard,
            _ => PathState::Silent,
        };
        // While gateways are heard, no flow times out before its answer can have passed the host's queue.
        // One delayed probe must still leave it the time for several resends.
        let earliest_answer =
            wait_start + (host.queue_delay.get_timeout()).min(self.config.user_timeout / 2);
        if now < earliest_answer && gateways.heard_time > wait_start {
            timer.set_deadline(earliest_answer + Duration::from_millis(1));
            return (TimeoutAction::Wait, path);
        }
        // A plain peer's delayed ACK can exceed the base timeout, so its flow waits longer.
        if is_plain && timer.reason == WaitReason::Answer {
            timer.reason = WaitReason::Peer;
        }
        // A move from the only gateway that has answered a search is a guess among those that may be dead.
        if timer.take_search_result()
            && (path, timer.reason) == (PathState::Heard, WaitReason::Answer)
            && (gateways.get_list().iter()).all(|other| {
                other.key == flow.gateway || !gateways.is_heard_after(other.key, wait_start)
            })
        {
            return (TimeoutAction::Resend, path);
        }
        (timer.select_action(now, path, is_tcp_prompt), path)
    }

    /// Starts a search for the flow at `index`, if one is due. Returns whether the flow should await a
    /// result, which is cheaper than a guess.
    fn try_search(&mut self, now: Instant, index: u32) -> bool {
        let flow = &self.flows[index];
        let host_index = flow.host_index;
        let (host, mut prober) = self.cluster.get_host_and_prober(now, host_index);
        host.try_probe_unlisted_seeds(&mut prober);
        let silence = Silence {
            wait_start: flow.resend_timer.wait_start,
            heard_time: host.gateways.heard_time,
            horizon: host.get_horizon(),
            queue_delay: host.queue_delay,
            is_host_new: host.connect_limiter.is_first_handshake_pending(),
            user_timeout: self.config.user_timeout,
        };
        let list = host.gateways.get_list();
        let first_index = list.partition_point(|other| other.key < flow.gateway) as u16;
        if !host.search.try_start(now, first_index, silence) && !host.search.has_early_round() {
            return false;
        }
        self.cluster.schedule_host(host_index);
        true
    }

    /// Makes the deferred flows time out that the budget now lets resend.
    #[inline]
    pub(super) fn resume_deferred_flows(&mut self, now: Instant) {
        while let Some(id) = self.resend_budget.poll_resumed_flow(now, |&id| {
            (self.flows.get_by_id(id))
                .is_some_and(|flow| flow.resend_timer.reason == WaitReason::Budget)
        }) {
            self.flows[id.index].resend_timer.set_deadline(now);
            self.schedule_flow(id.index);
        }
    }

    /// Moves the flow at `index`, whose peer has not received what it sent.
    pub(super) fn move_after_loss(&mut self, now: Instant, index: u32) {
        if let Some(plain) = self.plain.get_mut(index) {
            (plain.return_route).record_loss(now, self.flows[index].gateway);
        } else if let flow = &self.flows[index]
            && flow.return_path.get_anycast_gateway() == Some(flow.gateway)
        {
            let route = (self.return_routes.entry(index)).or_insert(ReturnRoute::UNKNOWN);
            route.record_arrival(flow.gateway);
            route.record_loss(now, flow.gateway);
        }
        self.move_flow(index);
    }

    pub(super) fn move_flow(&mut self, index: u32) {
        let flow = &mut self.flows[index];
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        let (timer, old_key) = (&flow.resend_timer, flow.gateway);
        let key = match timer.reason {
            WaitReason::Sweep => gateways.select_successor(flow.flow_key, old_key),
            _ => gateways.select_next(
                flow.flow_key,
                old_key,
                timer.timeout_count,
                timer.wait_start,
            ),
        };
        if let Some(address) = gateways.get_address(old_key) {
            self.statistics.get_gateway_mut(address).move_count += u64::from(key != old_key);
        }
        self.counters.move_count += u64::from(key != old_key);
        (flow.gateway, flow.gateway_epoch) = (key, gateways.epoch);
    }

    fn build_backoff_input(&mut self, now: Instant, index: u32) -> BackoffInput {
        let flow = &self.flows[index];
        let host = &self.cluster.hosts[flow.host_index as usize];
        BackoffInput {
            horizon: host.get_horizon(),
            queue_timeout: host.queue_delay.get_timeout(),
            user_timeout: self.config.user_timeout,
            idle_time: flow.sequences.get_idle_time(now),
            is_syn: flow.is_opening(),
            is_inside: self.endpoint_id.is_inside(),
            jitter: self.rng.random(),
        }
    }

    fn back_off(&mut self, now: Instant, index: u32) {
        let input = self.build_backoff_input(now, index);
        self.flows[index].resend_timer.back_off(now, input);
    }

    /// Lets a retransmission by TCP replace the next timeout, if that would repeat it on the same path.
    pub(super) fn yield_to_retransmission(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        let (timer, base_timeout) = (&flow.resend_timer, flow.resend_timer.get_base_timeout());
        if timer.timeout_count <= u8::from(self.config.anycast.is_some())
            && now - timer.wait_start > base_timeout
            && (self.config.anycast.is_some()
                || gateways.is_heard_after(flow.gateway, now - base_timeout))
        {
            self.back_off(now, index);
        }
    }

    fn resend_segment(&mut self, now: Instant, index: u32) {
        self.counters.resend_count += 1;
        let flow = &mut self.flows[index];
        flow.gateway_epoch = self.cluster.hosts[flow.host_index as usize].gateways.epoch;
        // Routers need longer than the first timeout to drop a gateway, so TCP's first one is useful.
        // A resend may repeat what the peer has behind a gap, and only TCP can then fill that.
        flow.is_suppressing_retransmissions = (self.config.anycast.is_none()
            || flow.resend_timer.timeout_count > 0)
            && !flow.sequences.has_recent_gap(now, RECOVERY_BOUND);
        self.back_off(now, index);
        self.repeat_segment(now, index);
        let flow = &mut self.flows[index];
        // A plain server that uses SYN cookies and lacks the final ACK resets any segment but the first.
        let may_lack_connection =
            (self.plain.get(index)).is_some_and(|plain| plain.build_final_ack().is_some());
        if !flow.resend_timer.take_payload_turn() && !may_lack_connection {
            flow.sequences.request_loss_probe();
        }
    }

    /// Repeats the content that the answer to a loss probe suggests is lost. The backoff restarts only if
    /// that `is_proven`, since an overflowing queue would otherwise never be left to drain.
    #[cold]
    pub(super) fn resend_lost_content(&mut self, now: Instant, index: u32, is_proven: bool) {
        let timer = &mut self.flows[index].resend_timer;
        // A full queue loses segments too, so the built-in TCP's slow path ends only if the proof is prompt.
        if !self.is_flight_repeated || now - timer.wait_start < MIN_RESEND_INTERVAL {
            timer.end_slow_path(now);
        }
        if is_proven {
            timer.handle_proven_loss(now);
        }
        self.resend_segment(now, index);
    }

    /// Passes the timeout of the flow `id` to `set_timeout`, or zero unless its path is slow. If that returns
    /// false, the transport has measured a shorter round trip, and the slow path ends.
    #[inline]
    pub(crate) fn update_slow_path(
        &mut self,
        now: Instant,
        id: FlowId,
        set_timeout: impl FnOnce(Duration) -> bool,
    ) {
        let timer = self.flows.get_by_id(id).map(|flow| &flow.resend_timer);
        let timeout =
            (timer.filter(|timer| timer.is_path_slow())).map(|timer| timer.get_base_timeout());
        if !set_timeout(timeout.unwrap_or_default()) && timeout.is_some() {
            self.flows[id.index].resend_timer.end_slow_path(now);
            self.schedule_flow(id.index);
        }
    }

    /// Sends something that the peer of the flow at `index` must answer.
    pub(super) fn repeat_segment(&mut self, now: Instant, index: u32) {
        let sequences = &self.flows[index].sequences;
        if sequences.is_content_awaited() {
            return self.request_resend(index);
        }
        // Both segments are needed: the peer's TCP answers the out-of-window probe but ignores its fields,
        // and processes the empty in-window segment but does not answer it.
        let headers = [
            sequences.build_unconfirmed_segment(),
            Some(sequences.build_probe()),
        ];
        for header in headers.iter().flatten() {
            self.send_packet(now, index, header, [&[], &[]]);
        }
    }

    /// Asks the transport to repeat one segment of the flow at `index`.
    pub(super) fn request_resend(&mut self, index: u32) {
        self.flows[index].sequences.request_retransmission();
        self.notify(index, NoticeKind::Resend);
    }

    /// Makes each flow of a host time out now, if it waits on a failed gateway and a better one is known.
    pub(super) fn expedite_waiting_flows(&mut self, now: Instant, host_index: u32) {
        let host = &self.cluster.hosts[host_index as usize];
        let is_best_unready = host.gateways.has_only_unready_gateways();
        if self.config.anycast.is_some() || !is_best_unready && !host.gateways.has_usable_gateway()
        {
            return;
        }
        for index in Vec::from_iter(self.timers.iter_running(host.flow_indexes.clone())) {
            let gateways = &self.cluster.hosts[host_index as usize].gateways;
            if let Some(flow) = self.flows.get_mut(index)
                && flow.host_index == host_index
                && flow.can_resend()
                && let timer = &mut flow.resend_timer
                && timer.may_expedite()
                && (timer.timeout_count == 0
                    || is_best_unready
                    || gateways.heard_time > timer.wait_start)
                && (gateways.is_failed(flow.gateway)
                    || timer.reason == WaitReason::Gateway
                    || timer.timeout_count > 1
                        && !gateways.is_heard_after(flow.gateway, timer.wait_start))
            {
                timer.set_deadline(now);
                self.schedule_flow(index);
            }
        }
    }

    pub(super) fn handle_queued(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
        queue_delay: Duration,
    ) -> Result<(), DropReason> {
        let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
        let input = self.build_backoff_input(arrival.now, index);
        let (now, flow) = (arrival.now, &mut self.flows[index]);
        if !flow.can_resend() || !(flow.resend_timer).handle_queued(now, queue_delay, input) {
            return Ok(());
        }
        flow.is_suppressing_retransmissions = true;
        if flow.host_index == LOCAL_HOST {
            let silence = now - flow.resend_timer.wait_start;
            (self.resend_budget).handle_queue(now, queue_delay.max(silence));
        }
        self.record_gateway_heard(arrival, index, Evidence::AliveSince(now));
        self.schedule_flow(index);
        Ok(())
    }

    /// Resends through the gateway at `address`, which the flow's own knows to reach its peer.
    pub(super) fn handle_redirect(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
        address: SocketAddr,
    ) -> Result<(), DropReason> {
        let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
        let (flow, key) = (&mut self.flows[index], GatewayKey::from_address(address));
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        if self.config.anycast.is_none()
            && flow.gateway == arrival.key
            && flow.can_resend()
            && !gateways.is_failed(key)
            && flow.resend_timer.try_redirect()
        {
            flow.gateway = key;
            self.counters.move_count += 1;
            self.resend_segment(arrival.now, index);
            self.schedule_flow(index);
        }
        Ok(())
    }

    pub(super) fn handle_unreachable(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
    ) -> Result<(), DropReason> {
        let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
        self.record_gateway_heard(arrival, index, Evidence::None);
        if let Some(registration) = &mut self.cluster.registration {
            // The gateway may have restarted, and not know this endpoint.
            registration.expedite_heartbeat(arrival.now, arrival.key);
        }
        let flow = &mut self.flows[index];
        let (host, timer) = (
            &self.cluster.hosts[flow.host_index as usize],
            &flow.resend_timer,
        );
        let is_starting = arrival.header.flags.contains(DatagramFlags::NOT_READY);
        // A storm's queue can outlast the peer's lease at every gateway. Their reports then come
        // late, and a resend would only lengthen that queue.
        let is_late = flow.gateway != arrival.key || timer.reason == WaitReason::Queued;
        let may_be_storm = arrival.now - timer.wait_start < host.get_horizon();
        if flow.can_resend() && is_late && may_be_storm && !is_starting {
            return Ok(());
        }
        (flow.resend_timer).limit_queued_wait(arrival.now, host.get_horizon());
        let (timer, gateway_count) = (&flow.resend_timer, host.gateways.get_list().len());
        // The report may be a late duplicate. A probe's answer shows that the gateway runs, so that
        // resends return to it instead of trying only dead ones.
        if flow.can_resend()
            && !host.gateways.is_heard_after(arrival.key, timer.wait_start)
            && let Some(address) = host.gateways.get_address(arrival.key)
            && self.config.anycast.is_none()
        {
            self.cluster
                .send_probe(arrival.now, flow.host_index, address);
        }
        // Under overload every gateway may send `Unreachable`, so only the first moves the flow at once.
        // After that the resend timer moves it.
        let is_first =
            !flow.can_resend() || (flow.resend_timer).handle_unreachable(arrival.now, is_starting);
        let is_current = flow.gateway == arrival.key && self.config.anycast.is_none();
        if is_current && is_first {
            self.move_flow(index);
            if self.flows[index].can_resend() && self.flows[index].gateway != arrival.key {
                self.resend_segment(arrival.now, index);
            }
        } else if is_current && !may_be_storm && !is_starting {
            (flow.resend_timer).schedule_sweep_step(
                arrival.now,
                gateway_count,
                self.config.user_timeout,
            );
        }
        self.schedule_flow(index);
        Ok(())
    }
}
