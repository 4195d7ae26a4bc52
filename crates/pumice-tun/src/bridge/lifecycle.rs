//! The agent's notices, and ending a flow once its socket is gone.

use std::net::IpAddr;
use std::time::Duration;

use pumice_agent::{Ending, FlowError, FlowId, NoticeKind, SavedFlow};
use pumice_io::tun::SocketState;
use pumice_wire::{Backup, Instant, Tuple};

use super::Bridge;
use super::accept::refresh_deferred_entry;
use super::orphans::end_unlisted_backoff;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, SocketHistory, SocketLocation, Stage};

/// Finds the sockets that time out without sending a segment.
pub(super) const OPEN_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The first interval between checks that await a socket's answer or end. It doubles up to 6.4 s.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DOUBLING_COUNT: u8 = 6;
/// A tracking entry can outlive its socket by days, so it holds a failed flow for only this many checks.
const MAX_TRANSLATED_RESET_COUNT: u8 = 12;

/// The checks, within two minutes, that await the peer of a restored socket behind the host's NAT.
const MAX_BACKOFF_CHECK_COUNT: u8 = 24;
/// The checks, within 0.7 s, during which TIME_WAIT always answers a retransmitted FIN.
const MIN_TIME_WAIT_CHECK_COUNT: u8 = 3;
/// The requests for sequence numbers, within 3.1 s, that a live socket may leave unanswered by its rate limit.
const MIN_UNANSWERED_REQUEST_COUNT: u8 = 5;
/// The interval between attempts to replace a flow's slot.
const REWRITE_INTERVAL: Duration = Duration::from_secs(2);

/// Twice Linux's first SYN timeout, which at most doubles with each repeated SYN.
const SYN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// From a segment of a half-closed, translated flow to the check that extends its tracking entry again.
const ENTRY_EXTENSION_DELAY: Duration = Duration::from_secs(1);

/// A request to find the socket of a flow.
pub(crate) struct SocketCheck {
    pub id: FlowId,
    pub tuple: Tuple,
    pub location: SocketLocation,
    /// Whether the lack of a socket would end a connection that the host's NAT may translate.
    pub needs_nat_lookup: bool,
    /// Whether the socket has been reset, so that its absence is expected.
    pub has_failed: bool,
    /// Whether either end may still send data.
    pub is_open: bool,
    /// Whether the flow awaits an answer, so that its socket may time out.
    pub is_unanswered: bool,
}

/// Counts a check of `connection`, and returns the interval until the next one.
fn advance_backoff(connection: &mut Connection) -> Duration {
    let factor = 1 << connection.check_count.min(MAX_DOUBLING_COUNT);
    connection.check_count = connection.check_count.wrapping_add(1);
    FIRST_RETRY_INTERVAL * factor
}

/// Whether the program has closed the connecting socket of `connection`, which sends nothing then. Its
/// tracking entry remains, so behind the host's NAT only the lack of a repeated SYN shows it.
fn is_connect_abandoned(now: Instant, connection: &Connection, state: SocketState) -> bool {
    match connection.location {
        SocketLocation::Direct => state == SocketState::Absent,
        SocketLocation::Translated => {
            let factor = 1 << connection.check_count.min(MAX_DOUBLING_COUNT);
            connection.last_send_time + SYN_SILENCE_TIMEOUT * factor <= now
        }
    }
}

impl Bridge {
    pub fn handle_notices(&mut self, now: Instant, output: &mut Coalescer) {
        if let Err(error) = (self.saved_cookies).save_offers(&mut self.state_file, &mut self.agent)
        {
            self.count_state_file_error(&error);
        }
        self.save_gateways();
        self.handle_datagram_notices(output);
        while let Some(notice) = self.agent.poll_notice() {
            let id = notice.flow;
            let Some(connection) = self.connections.get_mut(id) else {
                continue;
            };
            match notice.kind {
                NoticeKind::Resend if connection.stage == Stage::Opening => {
                    (self.agent).send_segment(
                        now,
                        id,
                        &connection.handshake.build_syn(),
                        [&[], &[]],
                    );
                    self.advance_check(id, now);
                }
                NoticeKind::Resend => {
                    let is_stream_incomplete = connection.is_stream_incomplete();
                    self.resend_segment(now, id);
                    if is_stream_incomplete {
                        self.schedule_orphan_check(now, id);
                    }
                }
                NoticeKind::Failed(_) if connection.stage == Stage::Released => {}
                NoticeKind::Failed(error) => {
                    tracing::debug!(tuple = %connection.tuple, %error, "a flow has failed");
                    connection.check_count = 0;
                    connection.reset_kernel(output);
                    // Only the peer of a local failure does not know of it yet. The opener of a
                    // half-open flow may be a spoofed address, which gets nothing but the SYN-ACK.
                    let is_half_open =
                        matches!(connection.stage, Stage::Offered | Stage::Accepting);
                    match error {
                        FlowError::TimedOut | FlowError::Aborted if !is_half_open => {
                            self.abort_connection(now, id)
                        }
                        _ => self.fail_connection(now, id),
                    }
                }
                NoticeKind::BackupReplaced if connection.slot.is_none() => {}
                NoticeKind::BackupReplaced if connection.stage.is_accepting() => {
                    self.save_flow(now, id);
                }
                NoticeKind::BackupReplaced => self.rewrite_flow(now, id),
                NoticeKind::Expired => {
                    // A later flow has taken the public port. TIME_WAIT would use up the local ports instead.
                    if connection.stage == Stage::Closed && connection.handshake.is_opener {
                        connection.try_end_time_wait(output);
                    }
                    self.remove_connection(id)
                }
            }
        }
    }

    /// Saves a flow whose slot is out of date. The flow needs its slot only after a restart, so it
    /// outlives a failure, and its checks repeat the write.
    pub(super) fn rewrite_flow(&mut self, now: Instant, id: FlowId) {
        if !self.write_flow(id)
            && let Some(connection) = self.connections.get_mut(id)
        {
            connection.set_slot_stale(&mut self.agent, true);
            self.advance_check(id, now + REWRITE_INTERVAL);
        }
    }

    /// When the earliest socket check is due.
    pub fn get_check_deadline(&self) -> Option<Instant> {
        self.checks.first().map(|(time, _)| *time)
    }

    /// Removes and returns up to `limit` due checks.
    pub fn take_due_checks(&mut self, now: Instant, limit: usize) -> Vec<SocketCheck> {
        let mut checks = Vec::new();
        while let Some(&(_, id)) = self
            .checks
            .first()
            .filter(|(time, _)| *time <= now && checks.len() < limit)
        {
            self.checks.pop_first();
            if let Some(connection) = self.connections.get_mut(id) {
                connection.check_time = Instant::MAX;
                checks.push(SocketCheck {
                    id,
                    tuple: connection.tuple,
                    location: connection.location,
                    is_open: !connection.is_last_ack_due(),
                    has_failed: connection.stage == Stage::Failed,
                    is_unanswered: connection.is_stream_incomplete()
                        && (self.agent.is_awaiting_answer(id) || connection.has_pinned_bytes),
                    needs_nat_lookup: match connection.stage {
                        Stage::Unconfirmed | Stage::Established => true,
                        Stage::Failed => connection.check_count < MAX_TRANSLATED_RESET_COUNT,
                        _ => false,
                    },
                });
            }
        }
        checks
    }

    /// Whether a failed flow may still have a socket.
    pub fn has_pending_resets(&self) -> bool {
        self.connections
            .0
            .iter()
            .flatten()
            .any(|connection| connection.stage == Stage::Failed)
    }

    /// Records that the host's NAT translates `id`. The slot of an earlier release may not say so.
    pub fn record_translation(&mut self, id: FlowId) {
        if let Some(connection) = self.connections.get_mut(id)
            && connection.location == SocketLocation::Direct
        {
            connection.location = SocketLocation::Translated;
            connection.set_slot_stale(&mut self.agent, connection.slot.is_some());
        }
    }

    /// Takes the result of a check that [`Self::take_due_checks`] has returned.
    pub fn handle_check_result(
        &mut self,
        now: Instant,
        id: FlowId,
        state: SocketState,
        output: &mut Coalescer,
    ) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let deadline = match connection.stage {
            // The public ports of a flow to a plain server belong to its inner address, which a
            // restart has replaced. Gateways drop its segments without an answer.
            Stage::Unconfirmed | Stage::Established
                if connection.handshake.is_opener
                    && !self.inner_addresses.contains(&connection.tuple.source.ip)
                    && SavedFlow::get_plain_tuple(Backup(self.agent.get_backup(id))).is_some() =>
            {
                now
            }
            Stage::Unconfirmed | Stage::Established => {
                self.inherited_timeouts.get_deadline(&self.agent, id)
            }
            _ => Instant::MAX,
        };
        // Without an entry the host would answer with an RST, and each RST makes a check due.
        let may_refresh_entry = state == SocketState::Open && connection.pending_reset.is_none();
        let is_untracked = state == SocketState::Absent && connection.may_have_untracked_socket();
        let state = match state {
            SocketState::Absent if is_untracked => SocketState::Open,
            SocketState::TranslatedReset => SocketState::Absent,
            state => state,
        };
        let stage = connection.stage;
        let interval = match stage {
            // The connection has changed since the lookup, and has another check.
            _ if connection.check_time != Instant::MAX => return,
            Stage::Opening if is_connect_abandoned(now, connection, state) => {
                self.abort_connection(now, id);
                return self.release_connection(now, id);
            }
            Stage::Aborting => return self.abort_connection(now, id),
            Stage::Completing | Stage::Replaying => return self.retry_handshake(now, id, output),
            // Resends complete the stream without a socket, or end at `user_timeout`.
            Stage::Unconfirmed | Stage::Established
                if state == SocketState::Absent
                    && connection.pending_reset.is_none()
                    && connection.has_final_segment()
                    && self.agent.is_awaiting_answer(id)
                    && now < deadline =>
            {
                OPEN_CHECK_INTERVAL
            }
            // A socket that times out sends no reset, and that of one that was aborted while no agent ran
            // is lost. Either way the peer would wait for the rest of the stream.
            Stage::Unconfirmed | Stage::Established
                if state == SocketState::Absent
                    && (connection.pending_reset.is_some()
                        || connection.is_stream_incomplete()) =>
            {
                return self.abort_connection(now, id);
            }
            Stage::Unconfirmed | Stage::Established | Stage::Closed | Stage::Failed
                if state == SocketState::Absent =>
            {
                return self.release_connection(now, id);
            }
            // An earlier process saw the close, or a part of it.
            Stage::Established if state == SocketState::TimeWait => {
                return self.hold_connection(now, id, Stage::Closed, Ending::TimeWait);
            }
            _ if deadline <= now => {
                connection.check_count = 0;
                connection.reset_kernel(output);
                return self.abort_connection(now, id);
            }
            // The host would answer a request for the sequence numbers with an RST.
            Stage::Established if is_untracked => {
                connection.pending_reset = None;
                OPEN_CHECK_INTERVAL
            }
            Stage::Established if connection.get_receive_next().is_none() => {
                // A reset makes a check due at once, so answering it with a request could loop.
                if connection.pending_reset.take().is_none() {
                    connection.request_sequences(state, output);
                }
                // The host's NAT discards the RST with which a container answers for a socket that is gone,
                // unless the request has the peer's current acknowledgment. The peer's own ACK has it.
                if connection.location == SocketLocation::Translated
                    && connection.check_count >= MIN_UNANSWERED_REQUEST_COUNT
                    && connection.get_peer_acknowledgment().is_none()
                {
                    (self.agent).send_untracked_probe(now, id, &connection.build_initial_probe());
                }
                advance_backoff(connection)
            }
            Stage::Established if connection.history == SocketHistory::MayHaveBackoff => {
                connection.pending_reset = None;
                end_unlisted_backoff(&mut self.agent, now, connection, output);
                match connection.history == SocketHistory::MayHaveBackoff
                    && connection.check_count < MAX_BACKOFF_CHECK_COUNT
                {
                    true => advance_backoff(connection),
                    false => OPEN_CHECK_INTERVAL,
                }
            }
            Stage::Unconfirmed | Stage::Established => {
                connection.pending_reset = None;
                OPEN_CHECK_INTERVAL
            }
            // Once the pool is busy enough for a conflict, a tuple must not be held for 60 s. The
            // session id keeps old segments from the next socket, and a tombstone answers a late FIN.
            Stage::Closed
                if state == SocketState::TimeWait
                    && connection.check_count >= MIN_TIME_WAIT_CHECK_COUNT
                    && !connection.handshake.is_opener
                    && self.agent.get_status().counters.conflict_count > 0
                    && (self.agent.get_flow_info(id))
                        .is_some_and(|info| info.plain_tuple.is_none())
                    && connection.try_end_time_wait(output) =>
            {
                FIRST_RETRY_INTERVAL
            }
            Stage::Closed | Stage::Failed => {
                connection.request_sequences(state, output);
                let interval = advance_backoff(connection);
                if connection.stage == Stage::Failed {
                    connection.reset_kernel(output);
                }
                interval
            }
            // The agent's own timeout ends a handshake.
            _ => return,
        };
        if stage == Stage::Established && may_refresh_entry {
            refresh_deferred_entry(connection, output);
        }
        let is_slot_stale = connection.is_slot_stale;
        self.schedule_check(id, deadline.min(now + interval));
        if is_slot_stale {
            self.rewrite_flow(now, id);
        }
    }

    /// Makes every check due, so that a drain does not wait for a flow whose socket has
    /// timed out silently.
    pub fn expedite_checks(&mut self, now: Instant) {
        for (time, id) in std::mem::take(&mut self.checks) {
            let connection = self.connections.get_mut(id);
            let is_aborting = connection.is_some_and(|open| open.stage == Stage::Aborting);
            self.schedule_check(id, if is_aborting { time } else { now });
        }
    }

    /// Whether a flow from `ip` may still have a socket that is not in TIME_WAIT.
    pub fn is_address_in_use(&self, ip: IpAddr) -> bool {
        self.connections.0.iter().flatten().any(|connection| {
            connection.tuple.source.ip == ip
                && !matches!(connection.stage, Stage::Closed | Stage::Released)
        })
    }

    pub(super) fn schedule_check(&mut self, id: FlowId, time: Instant) {
        if let Some(connection) = self.connections.get_mut(id) {
            self.checks.remove(&(connection.check_time, id));
            connection.check_time = time;
            if time != Instant::MAX {
                self.checks.insert((time, id));
            }
        }
    }

    /// Makes the check of `id` due at `time`, unless it is due earlier.
    pub fn advance_check(&mut self, id: FlowId, time: Instant) {
        if (self.connections.get_mut(id)).is_some_and(|connection| time < connection.check_time) {
            self.schedule_check(id, time);
        }
    }

    /// Follows each segment of a flow with a FIN.
    pub(super) fn check_close(&mut self, now: Instant, id: FlowId) {
        match self.connections.get_mut(id) {
            Some(connection) if connection.stage != Stage::Established => {}
            Some(connection) if connection.is_closed() => {
                self.hold_connection(now, id, Stage::Closed, Ending::TimeWait)
            }
            Some(connection)
                if connection.location == SocketLocation::Translated && connection.has_fin() =>
            {
                self.advance_check(id, now + ENTRY_EXTENSION_DELAY)
            }
            _ => {}
        }
    }

    /// Resets the peer, and fails the connection.
    pub(super) fn abort_connection(&mut self, now: Instant, id: FlowId) {
        if let Some(connection) = self.connections.get_mut(id) {
            // The probe that follows an inexact reset needs numbers. The peer's answer to it is denied.
            let (send_next, receive_next) = connection.get_sequences();
            self.agent.restore_sequences(id, send_next, receive_next);
            (self.agent).send_segment(now, id, &connection.build_reset_for_peer(), [&[], &[]]);
        }
        self.fail_connection(now, id);
    }

    /// From now on the peer's segments are denied, and the kernel's are answered with resets.
    pub(super) fn fail_connection(&mut self, now: Instant, id: FlowId) {
        self.hold_connection(now, id, Stage::Failed, Ending::Aborted);
    }

    fn hold_connection(&mut self, now: Instant, id: FlowId, stage: Stage, ending: Ending) {
        if let Some(connection) = self.connections.get_mut(id) {
            if std::mem::replace(&mut connection.stage, stage).is_accepting() {
                connection.check_count = 0;
                self.held_segments.take(id);
            }
            self.agent.hold_flow(now, id, ending);
            self.schedule_check(id, now);
        }
    }

    /// Ends a flow whose socket is gone. Its slot is cleared first, so that a restarted agent
    /// cannot give its session to the next socket on the tuple. It stays until the flow expires if that
    /// agent may have to reset a plain peer, whose flow has no session.
    pub(super) fn release_connection(&mut self, now: Instant, id: FlowId) {
        let kept_slot = (self.connections.get_mut(id))
            .filter(|_| self.agent.has_slow_plain_reset(id))
            .and_then(|connection| connection.slot.take());
        self.free_resources(id);
        if let Some(connection) = self.connections.get_mut(id) {
            connection.slot = kept_slot;
        }
        // `end_flow` does not replace the ending of a flow that has already closed.
        self.agent.end_flow(now, id, Ending::Aborted);
    }

    /// Frees the slot, the check and the held segments of a connection.
    fn free_resources(&mut self, id: FlowId) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        if std::mem::replace(&mut connection.stage, Stage::Released).is_accepting() {
            self.held_segments.take(id);
        }
        connection.set_slot_stale(&mut self.agent, false);
        if let Some(slot) = connection.slot.take() {
            self.clear_slot(slot);
        }
        self.schedule_check(id, Instant::MAX);
    }

    pub(super) fn clear_slot(&mut self, slot: u32) {
        if let Err(error) = self.state_file.clear_flow(slot) {
            self.count_state_file_error(&error);
        }
    }

    /// Removes a connection in any stage. A plain client's new SYN ends one that is still held.
    pub(super) fn remove_connection(&mut self, id: FlowId) {
        self.free_resources(id);
        self.connections.remove(id);
        self.inherited_timeouts.remove_flow(id);
        self.agent.remove_flow(id);
    }
}
