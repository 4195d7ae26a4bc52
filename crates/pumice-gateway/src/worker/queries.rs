//! Starts recoveries, sends and repeats their queries, and decides when to stop waiting.

use std::ops::Range;
use std::time::Duration;

use pumice_wire::{
    DatagramFlags, EndpointId, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, Instant, Packet, Route,
    TcpFlags,
};

use super::Turn;
use crate::directory::Endpoint;
use crate::recovery::{Phase, Purpose, Recovery, RecoveryId, Source};
use crate::{DropReason, Event};

/// How long a holder in lease may answer nothing. `Unreachable` moves flows and so causes more
/// misses, which must not happen to a holder that merely waits for a core.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// How long a recovery waits for a holder that is answering others.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A silent holder gets at least this many queries, since the worker itself may have been paused.
const MIN_QUERY_COUNT: u8 = 3;
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(160);
/// A storm in a large cluster builds a queue faster than the round trip is measured, and each repeated
/// query adds an answer to that queue. Under congestion the longest is the least.
const LARGE_CLUSTER_RETRY_INTERVALS: Range<Duration> =
    Duration::from_millis(100)..Duration::from_millis(500);
/// The first retry interval toward a sender, whose round trip is not measured.
const SENDER_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a recovery waits for the directory, and how often it looks.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The datagrams of one `Query` and of one `Reset`, the longest final answer.
const QUERY_LENGTH: u32 = (HEADER_LENGTH + FRAME_HEADER_LENGTH + 8) as u32;
const FINAL_ANSWER_LENGTH: u32 = QUERY_LENGTH + 1;

impl<'a> Turn<'a> {
    /// Starts or joins the recovery for `purpose` and `source`, and holds `packet` for it.
    pub(super) fn start_recovery(
        &mut self,
        purpose: Purpose,
        source: &Source,
        packet: Option<&Packet<'_>>,
        missed_at: Instant,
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
            // A relayed packet pays at two gateways. The shortest one pays for a query and an answer.
            let credit = frame_length.div_ceil(2) + 1;
            recovery.reply_budget = recovery.reply_budget.saturating_add(credit);
            recovery.missed_at = recovery.missed_at.min(missed_at);
            recovery.expects_answer |= !packet.get_flags().contains(TcpFlags::RST);
            result = recoveries.hold_packet(id, packet.as_bytes());
        }
        match existing_id {
            Some(_) => {}
            None if is_query_pending => recoveries.set_timer(id, self.now + POLL_INTERVAL),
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
        let recoveries = &mut self.state.recoveries;
        let is_queued = recovery.phase == Phase::Queued(holder_id);
        let is_asking = recovery.phase == Phase::AskingHolder(holder_id);
        let window = recoveries.get_window(holder_id);
        let first_interval = window.get_timeout();
        let silence = now - window.last_answer_at.max(recovery.started_at);
        let is_overdue = silence >= SILENCE_TIMEOUT || now - recovery.started_at >= MAX_WAIT;
        // A holder that sheds connections has a queue, in which a repeated query would only wait.
        let is_shedding = holder.is_shedding();
        let has_asked_enough =
            is_asking && (is_shedding || recovery.query_count >= MIN_QUERY_COUNT);
        if is_overdue && (is_queued || has_asked_enough) {
            return self.fail_recovery(id, Event::QueryTimedOut);
        }
        if is_asking || !is_queued && recoveries.can_query(holder_id) {
            let route = self.get_inside_route(holder);
            self.send_query(
                id,
                Phase::AskingHolder(holder_id),
                Some(&route),
                first_interval,
            );
            if is_shedding {
                self.state.recoveries.set_timer(id, now + MAX_WAIT);
            }
            return;
        }
        // A flood can repeat the ids of ended sessions, so those get only a window that is idle.
        if recoveries.was_denied(holder_id, recovery.purpose.get_session_id()) {
            return self.abandon_recovery(id, DropReason::RecoveryFull);
        }
        recoveries.set_phase(now, id, Phase::Queued(holder_id));
        recoveries.set_timer(id, now + MAX_RETRY_INTERVAL);
        if !is_queued {
            self.count_event(Event::QueryQueued);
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
        let route = self.get_source_route(&recovery.source);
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
    pub(super) fn wait_briefly(&mut self, id: RecoveryId, event: Event) {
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
        match recoveries.set_phase(self.now, id, Phase::Blocked) {
            Some(recovery) if self.now - recovery.blocked_at < BLOCKED_TIMEOUT => {
                recoveries.set_timer(id, self.now + POLL_INTERVAL);
            }
            _ => self.fail_recovery(id, event),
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
        let Some(recovery) = self.state.recoveries.set_phase(self.now, id, phase) else {
            return;
        };
        let (session_id, retry_count) = (recovery.purpose.get_session_id(), recovery.query_count);
        recovery.query_count = retry_count.saturating_add(1);
        let flags = self.snapshot.datagram_flags;
        let limits = match flags.contains(DatagramFlags::LARGE_CLUSTER) {
            true => LARGE_CLUSTER_RETRY_INTERVALS,
            false => Duration::ZERO..MAX_RETRY_INTERVAL,
        };
        let interval = match self.is_congested() {
            true => first_interval.clamp(limits.end, MAX_WAIT),
            false => (first_interval.max(limits.start) * (1 << retry_count.min(4))).min(limits.end),
        };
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
