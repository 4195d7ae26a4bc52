//! What a flow does when its answer is overdue, or a gateway reports on it.

use std::time::Duration;

use pumice_wire::{Instant, SessionId};
use rand::Rng;

use super::input::DropReason;
use super::{Agent, Arrival, NoticeKind};
use crate::failover::{BackoffInput, Evidence, ResendTimer, TimeoutAction};

/// `Unreachable` causes a resend at once for as many timeouts as the horizon fits into this time: eight
/// in a small cluster, and one in a large one.
const UNREACHABLE_BUDGET: Duration = Duration::from_secs(2);

/// The longest ACK delay of common TCP stacks. An agent's is 20 ms.
const PLAIN_PEER_ACK_DELAY: Duration = Duration::from_millis(250);

impl Agent {
    /// Handles the expired resend timer of the flow at `index`.
    pub(super) fn handle_resend_timeout(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        if self.config.is_plain_peer {
            flow.sequences.cancel_confirmation();
            return flow
                .resend_timer
                .set_deadline(now + self.config.user_timeout);
        }
        let (timer, host) = (
            &flow.resend_timer,
            &mut self.hosts[flow.host_index as usize],
        );
        if !flow.sequences.is_answer_required() {
            return self.repeat_segment(now, index);
        }
        // A queue that delays the host's own requests delays this flow's answer too.
        let earliest_answer =
            timer.wait_start + (2 * host.gateways.get_round_trip()).min(host.get_horizon());
        if now < earliest_answer {
            return flow
                .resend_timer
                .set_deadline(earliest_answer + Duration::from_millis(1));
        }
        let listed_address =
            (host.gateways.get_list().find(flow.gateway)).map(|gateway| gateway.address);
        if let Some(address) = self.config.anycast.or(listed_address) {
            self.statistics.get_gateway_mut(address).timeout_count += 1;
        }
        let is_steered = self.config.anycast.is_none();
        let ack_deadline = timer.wait_start + timer.get_base_timeout() + PLAIN_PEER_ACK_DELAY;
        if now < ack_deadline
            && self.plain.get(index).is_some()
            && !(is_steered && host.gateways.is_failed(flow.gateway))
        {
            return flow.resend_timer.set_deadline(ack_deadline);
        }
        let recent_time = now - timer.get_base_timeout().max(now - timer.wait_start) / 2;
        let is_gateway_heard = match is_steered {
            true => host.gateways.is_heard_after(flow.gateway, recent_time),
            false => host.gateways.heard_time > recent_time,
        };
        let action = match is_steered && host.gateways.is_failed(flow.gateway) {
            true => TimeoutAction::Move,
            false => timer.select_action(now, is_gateway_heard),
        };
        match action {
            TimeoutAction::Wait if flow.has_prompt_retransmission() => {
                let deadline = now + timer.get_base_timeout();
                return flow.resend_timer.set_deadline(deadline);
            }
            TimeoutAction::Move if is_steered => {
                if !is_gateway_heard {
                    host.gateways.suspect_gateway(now, flow.gateway);
                }
                if timer.timeout_count == 0 || !self.search_for_gateway(now, index) {
                    self.move_flow(index);
                }
            }
            _ => {}
        }
        self.resend_segment(now, index);
    }

    /// Starts a search for the flow at `index`, unless its host has had one recently. Returns whether the
    /// flow should await the result, which is cheaper than a guess.
    fn search_for_gateway(&mut self, now: Instant, index: u32) -> bool {
        let flow = &self.flows[index];
        let (host_index, wait_start) = (flow.host_index, flow.resend_timer.wait_start);
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.io.get_prober(now, host_index);
        host.try_probe_unlisted_seeds(&mut prober);
        let (age, horizon) = (now - wait_start, host.get_horizon());
        // An overloaded cluster drops the SYNs of new hosts unread, and their probes would be read. So a
        // new host searches only when too few SYNs are left to try every gateway.
        let min_age = match host.connect_limiter.is_first_handshake_pending() {
            true => self.config.user_timeout / 2,
            false => horizon,
        };
        if age < min_age || now < host.search.next_start {
            return false;
        }
        host.search.next_start = now
            + age
                .min(self.config.user_timeout.saturating_sub(age) / 2)
                .max(horizon);
        host.start_search(now, self.rng.random());
        if let Some(gateway) = host.gateways.get_list().find(flow.gateway) {
            prober.send_probe(gateway.address);
        }
        let is_host_unanswered = host.gateways.heard_time <= wait_start;
        self.schedule_host(host_index);
        is_host_unanswered
    }

    pub(super) fn move_flow(&mut self, index: u32) {
        let flow = &mut self.flows[index];
        let (timer, gateways) = (
            &flow.resend_timer,
            &self.hosts[flow.host_index as usize].gateways,
        );
        let key = gateways.select_next(
            flow.flow_key,
            flow.gateway,
            timer.timeout_count,
            timer.wait_start,
        );
        if let Some(gateway) = gateways.get_list().find(flow.gateway) {
            self.statistics.get_gateway_mut(gateway.address).move_count +=
                u64::from(key != flow.gateway);
        }
        self.counters.move_count += u64::from(key != flow.gateway);
        (flow.gateway, flow.gateway_epoch) = (key, gateways.epoch);
    }

    fn build_backoff_input(&mut self, now: Instant, index: u32) -> BackoffInput {
        let flow = &self.flows[index];
        BackoffInput {
            horizon: self.hosts[flow.host_index as usize].get_horizon(),
            user_timeout: self.config.user_timeout,
            is_syn: flow.is_opening(),
            idle_time: flow.sequences.get_idle_time(now),
            jitter: self.rng.random(),
        }
    }

    /// Lets a retransmission by TCP replace the next timeout, if that would repeat it on the same path.
    pub(super) fn yield_to_retransmission(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        let (timer, gateways) = (
            &flow.resend_timer,
            &self.hosts[flow.host_index as usize].gateways,
        );
        let base_timeout = timer.get_base_timeout();
        if timer.timeout_count <= u8::from(self.config.anycast.is_some())
            && now - timer.wait_start > base_timeout
            && (self.config.anycast.is_some()
                || gateways.is_heard_after(flow.gateway, now - base_timeout))
        {
            let input = self.build_backoff_input(now, index);
            self.flows[index].resend_timer.back_off(now, input);
        }
    }

    fn resend_segment(&mut self, now: Instant, index: u32) {
        self.counters.resend_count += 1;
        let flow = &mut self.flows[index];
        flow.gateway_epoch = self.hosts[flow.host_index as usize].gateways.epoch;
        // Routers need longer than the first timeout to drop a gateway, so TCP's first one is useful.
        flow.is_suppressing_retransmissions =
            self.config.anycast.is_none() || flow.resend_timer.timeout_count > 0;
        let input = self.build_backoff_input(now, index);
        self.flows[index].resend_timer.back_off(now, input);
        self.repeat_segment(now, index);
    }

    /// Sends something that the peer of the flow at `index` must answer.
    pub(super) fn repeat_segment(&mut self, now: Instant, index: u32) {
        let sequences = &self.flows[index].sequences;
        if sequences.is_content_awaited() {
            return self.request_resend(index);
        }
        // A TCP takes nothing from a probe, and answers nothing else that is empty.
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
        let host = &mut self.hosts[host_index as usize];
        let has_search_result = std::mem::take(&mut host.has_search_result);
        if self.config.anycast.is_some() || !host.gateways.has_usable_gateway() {
            return;
        }
        for index in Vec::from_iter(self.timers.iter_running(host.flow_indexes.clone())) {
            let gateways = &self.hosts[host_index as usize].gateways;
            if let Some(flow) = self.flows.get_mut(index)
                && flow.host_index == host_index
                && flow.can_resend()
                && !flow.resend_timer.is_queued
                && let ResendTimer {
                    timeout_count,
                    wait_start,
                    ..
                } = flow.resend_timer
                && (timeout_count == 0 || gateways.heard_time > wait_start)
                && (gateways.is_failed(flow.gateway)
                    || has_search_result
                        && timeout_count > 1
                        && !gateways.is_heard_after(flow.gateway, wait_start))
            {
                flow.resend_timer.set_deadline(now);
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
        self.note_gateway_heard(arrival, index, Evidence::AliveSince(now));
        let flow = &mut self.flows[index];
        let host = &mut self.hosts[flow.host_index as usize];
        // The resend after the announced wait draws another `Queued` if the gateway still lives.
        host.search.next_start = flow.resend_timer.get_deadline() + host.get_horizon();
        if !host.gateways.is_failed(arrival.key) {
            (flow.gateway, flow.gateway_epoch) = (arrival.key, host.gateways.epoch);
        }
        self.schedule_flow(index);
        Ok(())
    }

    /// Handles a gateway's `Query` or `Unreachable` for the flow at `index`.
    pub(super) fn note_gateway_contact(&mut self, arrival: &Arrival, index: u32) {
        self.note_gateway_heard(arrival, index, Evidence::None);
        let flow = &mut self.flows[index];
        if flow.can_resend() {
            flow.resend_timer.handle_gateway_contact(arrival.now);
            self.schedule_flow(index);
        }
    }

    pub(super) fn handle_unreachable(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
    ) -> Result<(), DropReason> {
        let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
        self.note_gateway_contact(arrival, index);
        if let Some(registration) = &mut self.registration {
            // The gateway may have restarted, and not know this endpoint.
            registration.expedite_heartbeat(arrival.now, arrival.key);
        }
        let flow = &self.flows[index];
        if flow.gateway != arrival.key || self.config.anycast.is_some() {
            return Ok(());
        }
        let can_resend = flow.can_resend();
        let horizon = self.hosts[flow.host_index as usize].get_horizon();
        if !can_resend || horizon * flow.resend_timer.timeout_count.into() < UNREACHABLE_BUDGET {
            self.move_flow(index);
        }
        if can_resend && self.flows[index].gateway != arrival.key {
            self.resend_segment(arrival.now, index);
            self.schedule_flow(index);
        }
        Ok(())
    }
}
