//! Starts recoveries, sends and repeats their queries, and decides when to stop waiting.

use std::time::Duration;

use pumice_wire::{
    DatagramFlags, EndpointId, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, Horizon, Packet, Route,
    TcpFlags,
};

use super::Turn;
use super::scheduling::Request;
use crate::directory::Endpoint;
use crate::recovery::{Phase, Purpose, Recovery, RecoveryId, Source};
use crate::scheduler::{Class, QUEUED_NOTICE_DELAY};
use crate::{DropReason, Event};

/// How long a holder in lease may answer nothing. `Unreachable` moves flows and so causes more
/// misses, which must not happen to a holder that merely waits for a core.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// How long a recovery waits for a holder that is answering others.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A silent holder gets at least this many queries, since the worker itself may have been paused.
const MIN_QUERY_COUNT: u8 = 3;
/// Below this, a holder that merely waits for a core would get every query twice.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(40);
/// The first retry interval toward a sender, whose round trip is not measured.
const SENDER_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a recovery waits for the directory, and how often it looks.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The datagrams of one `Query` and of one `Reset`, the longest final answer.
const QUERY_LENGTH: u32 = (HEADER_LENGTH + FRAME_HEADER_LENGTH + 8) as u32;
const FINAL_ANSWER_LENGTH: u32 = QUERY_LENGTH + 1;
const QUEUED_NOTICE_LENGTH: u32 = QUERY_LENGTH + 2;

impl<'a> Turn<'a> {
    /// Starts or joins the recovery for `purpose` and `source`, and holds `packet` for it.
    pub(super) fn start_recovery(
        &mut self,
        purpose: Purpose,
        source: &Source,
        packet: Option<&Packet<'_>>,
    ) -> Result<(), DropReason> {
        let holder_id =
            (self.find_holder(&purpose, source)).map_or(EndpointId::OUTSIDE, Endpoint::get_id);
        let recoveries = &mut self.state.recoveries;
        let (mut existing_id, mut is_query_pending) = (None, false);
        for id in recoveries.find(purpose.get_session_id()) {
            let Some(other) = recoveries.get_mut(id) else {
                continue;
            };
            if other.purpose == purpose && other.source.address == source.address {
                existing_id = Some(id);
            }
            is_query_pending |= other.phase == Phase::AskingHolder(holder_id);
        }
        let id = match existing_id {
            Some(id) => id,
            None => recoveries.insert(self.now, purpose, *source, holder_id)?,
        };
        let mut result = Ok(());
        if let (Some(packet), Some(recovery)) = (packet, recoveries.get_mut(id)) {
            let frame_length = (FRAME_HEADER_LENGTH + packet.as_bytes().len()) as u32;
            // A relayed packet pays at two gateways, of which only one sends a final answer. The
            // shortest packet pays for a query and an answer.
            let credit =
                (frame_length + FINAL_ANSWER_LENGTH * u32::from(existing_id.is_none())) / 2;
            recovery.reply_budget = recovery.reply_budget.saturating_add(credit);
            recovery.expects_answer |= !packet.get_flags().contains(TcpFlags::RST);
            result = recoveries.hold_packet(id, packet);
        }
        match existing_id {
            Some(_) if self.try_send_challenge(id) => {}
            Some(_) if result == Err(DropReason::SpuriousRetransmission) => {
                self.send_queued_notice(id)
            }
            Some(_) => {}
            None if is_query_pending => self
                .state
                .recoveries
                .set_timer(id, self.now + POLL_INTERVAL),
            None => self.advance_recovery(id),
        }
        result
    }

    /// The endpoint that the frame names, or its sender if it names none. It may be out of lease.
    pub(super) fn find_holder(&self, purpose: &Purpose, source: &Source) -> Option<&'a Endpoint> {
        let directory = &self.snapshot.directory;
        match purpose.get_peer_id() {
            EndpointId::OUTSIDE => directory.find_by_address(source.address),
            peer_id => directory.get(peer_id),
        }
    }

    /// Queues, sends or repeats the query to `holder`, or gives up.
    pub(super) fn ask_holder(&mut self, id: RecoveryId, recovery: &Recovery, holder: &'a Endpoint) {
        let (now, holder_id) = (self.now, holder.get_id());
        let timing = self.state.scheduler.get_timing(holder_id);
        let start = recovery.phase_started_at;
        if recovery.phase == Phase::Queued(holder_id) {
            return match timing.cancelled_at >= Some(start) {
                true => self.fail_recovery(id, Event::QueryTimedOut),
                false => self.send_queued_notice(id),
            };
        }
        let is_asking =
            recovery.phase == Phase::AskingHolder(holder_id) && recovery.query_count > 0;
        if !is_asking
            && let Some(slot) =
                (self.state.recoveries.get_mut(id)).and_then(|state| state.slot.take())
        {
            self.state.scheduler.release_slot(slot);
        }
        if recovery.phase != Phase::AskingHolder(holder_id)
            && !self
                .state
                .scheduler
                .can_send(holder_id, self.get_query_class(recovery))
        {
            return self.enqueue_query(id, recovery, holder_id);
        }
        let interval = (timing.smoothed_round_trip * 3).max(MIN_RETRY_INTERVAL);
        if is_asking {
            // A queue in the network may be as long as the storm.
            let horizon = Horizon::from_flags(self.get_datagram_flags()).as_duration();
            let is_silent = now - timing.last_answer_at.max(start) >= SILENCE_TIMEOUT.max(horizon);
            if recovery.query_count >= MIN_QUERY_COUNT
                && (is_silent || now - start >= MAX_WAIT.max(2 * horizon))
            {
                if is_silent {
                    self.cancel_queries(holder_id);
                }
                return self.fail_recovery(id, Event::QueryTimedOut);
            }
            self.state.scheduler.record_timeout(now, holder_id, start);
            if recovery.notified_at.is_none() && timing.last_answer_at > start {
                self.send_queued_notice(id);
            }
            if !(self.state.scheduler).try_retry(now, holder_id, start, interval) {
                return self.send_query(id, recovery.phase, None, interval);
            }
        } else if let Some(recovery) = self.state.recoveries.get_mut(id) {
            recovery.slot = Some(holder_id);
            self.state.scheduler.acquire_slot(now, holder_id);
        }
        let route = self.get_inside_route(holder);
        self.send_query(id, Phase::AskingHolder(holder_id), Some(&route), interval);
    }

    /// Takes a round-trip sample if the recovery was waiting for its holder.
    pub(super) fn record_holder_answer(&mut self, id: RecoveryId) {
        let state = &mut *self.state;
        if let Some(recovery) = state.recoveries.get_mut(id)
            && let Phase::AskingHolder(holder_id) = recovery.phase
        {
            (state.scheduler).record_answer(self.now, holder_id, recovery.phase_started_at);
            if let Some(holder_id) = recovery.slot.take() {
                state.scheduler.release_slot(holder_id);
            }
        }
    }

    fn get_query_class(&self, recovery: &Recovery) -> Class {
        match self
            .state
            .recoveries
            .is_minority_direction(&recovery.purpose)
        {
            true => Class::ReplyQuery,
            false => Class::Query,
        }
    }

    fn enqueue_query(&mut self, id: RecoveryId, recovery: &Recovery, holder_id: EndpointId) {
        let class = self.get_query_class(recovery);
        let (now, state) = (self.now, &mut *self.state);
        // A flood can repeat the ids of ended sessions, so those get only a window that is idle.
        if (state.recoveries).was_denied(holder_id, recovery.purpose.get_session_id()) {
            return self.abandon_recovery(id, DropReason::RecoveryFull);
        }
        if let Some(recovery) = state.recoveries.get_mut(id) {
            recovery.set_phase(now, Phase::Queued(holder_id));
        }
        state.recoveries.set_timer(id, now + QUEUED_NOTICE_DELAY);
        (state.scheduler).enqueue(now, holder_id, class, Request::Query(id));
        self.count_event(Event::QueryQueued);
    }

    /// Makes the recoveries that are queued for a silent holder fail, a bounded number in each turn.
    fn cancel_queries(&mut self, holder_id: EndpointId) {
        for request in self.state.scheduler.cancel_queries(self.now, holder_id) {
            if let Request::Query(id) = request {
                self.state.recoveries.set_timer(id, self.now);
            }
        }
    }

    /// Tells the source of a recovery that has long been queued to wait, instead of resending.
    fn send_queued_notice(&mut self, id: RecoveryId) {
        let Some(recovery) = self.state.recoveries.get_mut(id) else {
            return;
        };
        if let Phase::Queued(holder_id) | Phase::AskingHolder(holder_id) = recovery.phase
            && self.now - recovery.notified_at.unwrap_or(recovery.started_at) >= QUEUED_NOTICE_DELAY
            && recovery.expects_answer
            && recovery.reply_budget >= QUEUED_NOTICE_LENGTH + FINAL_ANSWER_LENGTH
        {
            recovery.notified_at = Some(self.now);
            recovery.reply_budget -= QUEUED_NOTICE_LENGTH;
            let wait = self.state.scheduler.estimate_wait(holder_id);
            let frame = Frame::Queued {
                session_id: recovery.purpose.get_session_id(),
                wait_millis: wait.as_millis().try_into().unwrap_or(u16::MAX),
            };
            let source = recovery.source;
            self.send_frame(&self.get_source_route(&source), &frame);
            self.count_event(Event::MissDeferred);
        }
    }

    /// Sends or repeats the query to the sender, or gives up.
    pub(super) fn ask_sender(&mut self, id: RecoveryId, recovery: &Recovery) {
        if recovery.phase == Phase::AskingSender
            && self.now - recovery.phase_started_at >= SILENCE_TIMEOUT
        {
            return self.fail_recovery(id, Event::QueryTimedOut);
        }
        if recovery.phase != Phase::AskingSender
            && let Some(oldest_id) = self.state.recoveries.enqueue_sender_wait(id)
        {
            self.abandon_recovery(oldest_id, DropReason::RecoveryFull);
        }
        let mut route = self.get_source_route(&recovery.source);
        // An answer to the anycast address would reach the gateway that has relayed the packet.
        if recovery.source.is_relayed {
            route.header.flags.remove(DatagramFlags::ANYCAST);
        }
        // An outside source may be spoofed, so it never gets more bytes than it sent.
        let is_within_budget = recovery.reply_budget >= QUERY_LENGTH + FINAL_ANSWER_LENGTH;
        if is_within_budget && let Some(recovery) = self.state.recoveries.get_mut(id) {
            recovery.reply_budget -= QUERY_LENGTH;
        }
        let route = (is_within_budget || route.signer.is_some()).then_some(&route);
        self.send_query(id, Phase::AskingSender, route, SENDER_RETRY_INTERVAL);
    }

    /// Waits briefly for the directory or the keys to change, and then gives up with `event`.
    /// The last capacity of the table is left to recoveries that can proceed, and a packet that
    /// a ready peer can take does not wait at all.
    pub(super) fn block_recovery(&mut self, id: RecoveryId, event: Event) {
        let source = self
            .state
            .recoveries
            .get_mut(id)
            .map(|recovery| recovery.source);
        if self.state.recoveries.is_nearly_full()
            || source.is_some_and(|source| self.find_relay(&source).is_some())
        {
            return self.fail_recovery(id, event);
        }
        let recoveries = &mut self.state.recoveries;
        let Some(recovery) = recoveries.get_mut(id) else {
            return;
        };
        recovery.set_phase(self.now, Phase::Blocked);
        match self.now - recovery.blocked_at < BLOCKED_TIMEOUT {
            true => recoveries.set_timer(id, self.now + POLL_INTERVAL),
            false => self.fail_recovery(id, event),
        }
    }

    /// Enters `phase`, sends a query if there is a `route`, and sets the timer with backoff.
    fn send_query(
        &mut self,
        id: RecoveryId,
        phase: Phase,
        route: Option<&Route<'_>>,
        first_interval: Duration,
    ) {
        let Some(recovery) = self.state.recoveries.get_mut(id) else {
            return;
        };
        recovery.set_phase(self.now, phase);
        let (session_id, retry_count) = (recovery.purpose.get_session_id(), recovery.query_count);
        recovery.query_count = retry_count.saturating_add(1);
        let max_interval = first_interval.clamp(
            SILENCE_TIMEOUT / MIN_QUERY_COUNT.into(),
            MAX_WAIT / MIN_QUERY_COUNT.into(),
        );
        let interval = (first_interval * (1 << retry_count.min(4))).min(max_interval);
        self.state.recoveries.set_timer(id, self.now + interval);
        if let Some(route) = route {
            self.send_frame(route, &Frame::Query { session_id });
            self.count_event(Event::QuerySent);
            self.state
                .counters
                .add_events(Event::QueryRetried, (retry_count > 0).into());
        }
    }
}
