//! Starts recoveries, sends and repeats their queries, and decides when to stop waiting.

use std::time::Duration;

use pumice_wire::{
    DatagramFlags, EndpointId, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, Horizon, Instant, Packet,
    Route, TcpFlags,
};

use super::Turn;
use super::offload::ScheduledQuery;
use super::outcomes::PACKET_OFFSET;
use crate::directory::Endpoint;
use crate::recovery::{Phase, Purpose, Recovery, RecoveryId, Source};
use crate::scheduler::{Class, QUEUED_NOTICE_DELAY};
use crate::{DropReason, Event};

/// How long a holder in lease may answer nothing. `Unreachable` moves flows and so causes more
/// misses, which must not happen to a holder that merely waits for a core.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// Behind routers the sender cannot leave a gateway that has lost its path to the holder. So that
/// gateway relays after this much silence at most, which leaves a peer the rest of P4's 2 s.
const MAX_RELAY_DELAY: Duration = Duration::from_secs(1);
/// After that, it relays the holder's misses at once for this long, so that an exchange waits only once.
const DIRECT_RELAY_DURATION: Duration = Duration::from_secs(2);
/// Below this, a holder that merely waits for a core would get every query twice.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(40);
/// A silent holder gets at least this many queries, since the worker itself may have been paused.
const MIN_QUERY_COUNT: u8 = 3;
const MAX_RETRY_INTERVAL: Duration = SILENCE_TIMEOUT.checked_div(MIN_QUERY_COUNT as u32).unwrap();
/// How long a recovery waits for the directory, and how often it looks.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The datagrams of one `Query` and of one `Reset`, the longest final answer.
pub(super) const QUERY_LENGTH: u32 = (HEADER_LENGTH + FRAME_HEADER_LENGTH + 8) as u32;
pub(super) const FINAL_ANSWER_LENGTH: u32 = QUERY_LENGTH + 1;
const QUEUED_NOTICE_LENGTH: u32 = QUERY_LENGTH + 2;

impl<'a> Turn<'a> {
    /// Starts or joins the recovery for `purpose` and `source`, and holds `packet`, which has its time of arrival.
    pub(super) fn start_recovery(
        &mut self,
        purpose: Purpose,
        source: &Source,
        packet: Option<(&Packet<'_>, Instant)>,
    ) -> Result<(), DropReason> {
        let holder_id =
            (self.find_holder(&purpose, source)).map_or(EndpointId::OUTSIDE, Endpoint::get_id);
        let recoveries = &mut self.state.recoveries;
        let (mut existing_id, mut is_query_pending) = (None, false);
        let other_ids = recoveries.find(purpose.get_session_id());
        for &id in &other_ids {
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
            // The endpoint repeats its denial for each segment, so one that finds the window full is
            // dropped and not queued.
            None if packet.is_none()
                && !(self.state.scheduler).can_send(self.now, holder_id, Class::Inward) =>
            {
                return Err(DropReason::RecoveryFull);
            }
            None => recoveries.insert(
                packet.map_or(self.now, |(_, time)| time),
                purpose,
                *source,
                holder_id,
            )?,
        };
        let mut result = Ok(());
        if let (Some((packet, arrived_at)), Some(recovery)) = (packet, recoveries.get_mut(id)) {
            let mut credit = get_reply_credit(packet)
                - FINAL_ANSWER_LENGTH.div_ceil(2) * u32::from(existing_id.is_some());
            if self.now - arrived_at >= QUEUED_NOTICE_DELAY && can_send_notice(credit) {
                (credit, recovery.notified_at) = (credit - QUEUED_NOTICE_LENGTH, Some(arrived_at));
            }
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

    /// Inserts a recovery that has sent `query` and has its slot. [`Self::start_recovery`] then adds its packet.
    pub(super) fn insert_queried_recovery(
        &mut self,
        purpose: Purpose,
        source: &Source,
        query: ScheduledQuery,
    ) -> Result<(), DropReason> {
        let (holder_id, sent_at) = (query.holder_id, query.sent_at);
        let interval = self.get_retry_interval(holder_id).min(MAX_RETRY_INTERVAL);
        let recoveries = &mut self.state.recoveries;
        let id = recoveries.insert(query.missed_at, purpose, *source, holder_id)?;
        if let Some(recovery) = recoveries.get_mut(id) {
            recovery.set_phase(sent_at, Phase::AskingHolder(holder_id));
            (recovery.slot, recovery.query_count, recovery.queried_at) =
                (Some(holder_id), 1, sent_at);
            // Its first packet will be credited as a later one.
            recovery.reply_budget = FINAL_ANSWER_LENGTH.div_ceil(2);
        }
        recoveries.set_timer(id, sent_at + interval);
        Ok(())
    }

    fn get_retry_interval(&mut self, holder_id: EndpointId) -> Duration {
        let scheduler = &mut self.state.scheduler;
        let round_trip = scheduler.get_timing(holder_id).smoothed_round_trip;
        (round_trip.max(scheduler.get_shared_delay()) * 3).max(MIN_RETRY_INTERVAL)
    }

    /// Relays a missed `packet` if `holder_id` has just been silent. Returns whether it did.
    pub(super) fn try_relay_miss(
        &mut self,
        holder_id: EndpointId,
        source: &Source,
        packet: &Packet<'_>,
    ) -> bool {
        // The silence of its former process or address says nothing about it.
        let get_max_age = || {
            let holder = self.snapshot.directory.get(holder_id);
            let registered_at = holder.map_or(Instant::ZERO, |holder| holder.registered_at);
            DIRECT_RELAY_DURATION.min(self.now - registered_at)
        };
        source.is_relayable
            && (self.state.scheduler).is_silent(self.now, holder_id, get_max_age())
            && self.relay_miss(source, packet)
    }

    /// Passes a missed `packet` to a peer. Returns whether there is one for it.
    pub(super) fn relay_miss(&mut self, source: &Source, packet: &Packet<'_>) -> bool {
        source.is_relayable
            && self.relay_packet(
                source,
                &mut [&[0; PACKET_OFFSET], packet.as_bytes()].concat(),
            )
    }

    /// The endpoint that the frame names, or its sender if it names none. It may be out of lease.
    pub(super) fn find_holder(&self, purpose: &Purpose, source: &Source) -> Option<&'a Endpoint> {
        let directory = &self.snapshot.directory;
        match purpose.get_peer_id() {
            EndpointId::OUTSIDE => directory.find_by_address(source.address),
            peer_id => directory.get(peer_id),
        }
    }

    /// Sends or repeats the query to `holder`, or gives up.
    pub(super) fn query_holder(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        holder: &'a Endpoint,
    ) {
        let (now, holder_id, start) = (self.now, holder.get_id(), recovery.phase_started_at);
        let (phase, route) = (
            Phase::AskingHolder(holder_id),
            self.get_inside_route(holder),
        );
        // In a storm an answer can be queued for as long as the horizon, so `timeout` is at least that.
        let timeout = Horizon::from_flags(self.get_datagram_flags())
            .as_duration()
            .max(SILENCE_TIMEOUT);
        let silence_timeout = match self.find_relay(&recovery.source) {
            Some(_) => timeout.min(MAX_RELAY_DELAY),
            None => timeout,
        };
        let interval = self.get_retry_interval(holder_id);
        let timing = self.state.scheduler.get_timing(holder_id);
        let has_retried = recovery.phase == phase && recovery.query_count >= MIN_QUERY_COUNT;
        let heard_at = timing.last_answer_at.max(holder.registered_at);
        if has_retried && now - heard_at.max(start) >= silence_timeout {
            timing.silent_at = now;
        }
        if recovery.started_at < timing.silent_at || has_retried && now - start >= timeout * 5 / 2 {
            return self.fail_recovery(id, Event::QueryTimedOut);
        }
        if recovery.phase != phase {
            if self.state.scheduler.is_stalled(now, holder_id) {
                return self.fail_recovery(id, Event::QueryTimedOut);
            }
            if let Some(slot) =
                (self.state.recoveries.get_mut(id)).and_then(|state| state.slot.replace(holder_id))
            {
                self.state.scheduler.release_slot(now, slot);
            }
            self.state.scheduler.acquire_slot(now, holder_id);
            return self.send_query(id, phase, Some(&route), interval);
        }
        // An answer to a later query shows that this one was lost. Otherwise it may be queued, and the
        // holder gets one repeated query in each `probe_interval`.
        // That backs off, since the holder's queue may be as long as the horizon.
        let probe_interval =
            (interval.max((now - start) / 2)).min(timeout / MIN_QUERY_COUNT.into());
        let is_probe_due = now - timing.last_probe_at.max(recovery.queried_at) >= probe_interval;
        if is_probe_due {
            timing.last_probe_at = now;
        }
        let is_repeated = is_probe_due || timing.last_answered_query_at > recovery.queried_at;
        if recovery.notified_at.is_none() && timing.last_answer_at > start {
            self.send_queued_notice(id);
        }
        self.state.scheduler.record_timeout(now, holder_id, start);
        self.send_query(id, phase, is_repeated.then_some(&route), interval);
    }

    /// Takes a round-trip sample if the recovery was waiting for its holder.
    pub(super) fn record_holder_answer(&mut self, id: RecoveryId) {
        let state = &mut *self.state;
        if let Some(recovery) = state.recoveries.get_mut(id)
            && let Phase::AskingHolder(holder_id) = recovery.phase
        {
            let time = &mut state.scheduler.get_timing(holder_id).last_answered_query_at;
            *time = recovery.queried_at.max(*time);
            (state.scheduler).record_answer(self.now, holder_id, recovery.phase_started_at);
            if let Some(holder_id) = recovery.slot.take() {
                state.scheduler.release_slot(self.now, holder_id);
            }
        }
    }

    /// Sends `Queued` to the source of a recovery that has long waited for its holder.
    fn send_queued_notice(&mut self, id: RecoveryId) {
        if let Some(recovery) = self.state.recoveries.get_mut(id)
            && let Phase::AskingHolder(holder_id) = recovery.phase
            && self.now - recovery.notified_at.unwrap_or(recovery.started_at) >= QUEUED_NOTICE_DELAY
            && recovery.expects_answer
            && can_send_notice(recovery.reply_budget)
        {
            recovery.notified_at = Some(self.now);
            recovery.reply_budget -= QUEUED_NOTICE_LENGTH;
            let (source, session_id) = (recovery.source, recovery.purpose.get_session_id());
            let wait = self
                .state
                .scheduler
                .get_timing(holder_id)
                .smoothed_round_trip;
            self.report_queued(&source, session_id, wait);
        }
    }

    /// Sends or repeats the query to the sender, or gives up.
    pub(super) fn query_sender(&mut self, id: RecoveryId, recovery: &Recovery) {
        if recovery.phase != Phase::AskingSender {
            if let Some(oldest_id) = self.state.recoveries.enqueue_sender_wait(id) {
                self.abandon_recovery(oldest_id, DropReason::RecoveryFull);
            }
        } else if self.now - recovery.phase_started_at >= SILENCE_TIMEOUT {
            return self.fail_recovery(id, Event::QueryTimedOut);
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
        self.send_query(id, Phase::AskingSender, route, SILENCE_TIMEOUT / 6);
    }

    /// Polls for a change of the directory or the keys, and fails with `event` after [`BLOCKED_TIMEOUT`].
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
        if route.is_some() {
            recovery.queried_at = self.now;
        }
        let interval = (first_interval * (1 << retry_count.min(4))).min(MAX_RETRY_INTERVAL);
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

/// The bytes that may be sent back for a recovery's first `packet`. A relayed one pays at two gateways, of
/// which only one sends a final answer. The shortest one pays for a query and an answer.
pub(super) fn get_reply_credit(packet: &Packet<'_>) -> u32 {
    ((FRAME_HEADER_LENGTH + packet.as_bytes().len()) as u32 + FINAL_ANSWER_LENGTH) / 2
}

pub(super) fn can_send_notice(reply_budget: u32) -> bool {
    reply_budget >= QUEUED_NOTICE_LENGTH + FINAL_ANSWER_LENGTH
}
