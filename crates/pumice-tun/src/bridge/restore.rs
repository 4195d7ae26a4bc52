//! Continuing the flows of the state file, and matching them to the kernel's sockets.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use arrayvec::ArrayVec;
use pumice_agent::{Agent, FlowId, SavedFlow, SavedPhase};
use pumice_io::tun::{
    SocketDiagnostics, SocketInfo, SocketState, TunQueue, list_translated_tuples,
};
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{Backup, Instant, Tuple, hash_tuple};

use super::{Bridge, Connections};
use crate::added_timestamps::AddedTimestamps;
use crate::backoff::Backoff;
use crate::connection::{Connection, SocketHistory, SocketLocation, Stage};
use crate::records::{FlowRecord, FlowTrailer, Handshake};
use crate::saved_cookies::SavedCookies;
use crate::slot_conflicts::{SavedSlot, resolve_conflicts};

/// Adds the flow of `slot`, unless one of its tuples or its session id is taken.
fn restore_connection(
    (agent, connections): (&mut Agent, &mut Connections),
    now: Instant,
    slot: u32,
    (record, backup, trailer): (FlowRecord, Backup<'_>, FlowTrailer),
) -> Option<FlowId> {
    let mut handshake = record.handshake;
    handshake.syn.timestamp = trailer.syn_timestamp;
    handshake.syn_ack.timestamp = trailer.syn_ack_timestamp;
    let (syn_ack, final_ack) = (handshake.build_syn_ack(), handshake.build_final_ack());
    let (stage, phase) = match (record.is_confirmed, handshake.is_opener) {
        (true, _) => (Stage::Established, SavedPhase::Established),
        (false, true) => (Stage::Unconfirmed, SavedPhase::Unconfirmed(&final_ack)),
        (false, false) if trailer.is_opener_answered => {
            (Stage::Completing, SavedPhase::Established)
        }
        (false, false) => (Stage::Accepting, SavedPhase::Accepting(&syn_ack)),
    };
    let local_syn = match handshake.is_opener {
        true => handshake.syn,
        false => handshake.syn_ack,
    };
    let saved = SavedFlow {
        migration_key: trailer.migration_key,
        device_seed: trailer.device_seed,
        device_binding: trailer.device_binding,
        tuple: record.tuple,
        session_id: record.session_id,
        peer_id: record.peer_id,
        is_opener: handshake.is_opener,
        flow_key: handshake.syn.sequence,
        window_scale: local_syn.window_scale.unwrap_or(0),
        phase,
        backup,
    };
    let id = agent.restore_flow(now, saved)?;
    agent.restore_first_bytes(now, id, trailer.first_bytes.0);
    let connection = connections.insert(Connection::new(id, record.tuple, stage, handshake));
    (connection.slot, connection.origin) = (Some(slot), record.origin.map(Box::new));
    connection.saved_key = agent.get_backup_key(id);
    connection.has_delivered_data = trailer.has_delivered_data;
    connection.history = SocketHistory::MayHaveBackoff;
    (connection.may_have_wrapped, connection.needs_early_check) = (true, true);
    connection.added_timestamps = trailer.added_timestamps.map(AddedTimestamps::restore);
    connection.replayed_window_scale = trailer.replayed_window_scale;
    connection.is_opener_answered = trailer.is_opener_answered;
    if trailer.is_translated {
        connection.location = SocketLocation::Translated;
    }
    // The slot records that ACK only once the socket has answered.
    connection.may_have_deferral_ack = trailer.may_have_deferral_ack || stage.is_accepting();
    connection.restore_pinned_bytes(now, &trailer);
    if stage == Stage::Completing {
        let (send_next, receive_next) = connection.get_sequences();
        agent.restore_sequences(id, send_next, receive_next);
        agent.restore_sequence_window(id, send_next..send_next, receive_next);
    }
    Some(id)
}

impl Bridge {
    /// Continues the flows of the state file. Slots that share a tuple wait for
    /// [`Self::reconcile_sockets`].
    pub fn restore_flows(&mut self, now: Instant) -> io::Result<()> {
        // Two tuples with one hash only make their slots wait.
        let seed = rand::random();
        let list_hashes = |record: &FlowRecord, backup: Backup<'_>| {
            let tuples = [record.tuple]
                .into_iter()
                .chain(SavedFlow::get_plain_tuple(backup));
            tuples.map(move |tuple| hash_tuple(seed, &tuple))
        };
        let mut hashes = Vec::new();
        let mut lost_count = self.state_file.read_flows(|_, record, backup, _| {
            hashes.extend(list_hashes(&record, backup));
            true
        })?;
        hashes.sort_unstable();
        let pairs = hashes.windows(2).filter(|pair| pair[0] == pair[1]);
        let shared_hashes = BTreeSet::from_iter(pairs.map(|pair| pair[0]));
        drop(hashes);
        self.restore_mappings(now)?;
        self.saved_cookies =
            SavedCookies::restore(now, &mut self.state_file, &mut self.agent, lost_count > 0)?;
        let mut restored_ids = Vec::new();
        lost_count += self
            .state_file
            .read_flows(|slot, record, backup, trailer| {
                if !shared_hashes.is_empty()
                    && list_hashes(&record, backup).any(|hash| shared_hashes.contains(&hash))
                {
                    let backup = backup.0.into();
                    self.conflicting_slots.push(SavedSlot {
                        slot,
                        record,
                        backup,
                        trailer,
                    });
                    return true;
                }
                let tables = (&mut self.agent, &mut self.connections);
                let id = restore_connection(tables, now, slot, (record, backup, trailer));
                restored_ids.extend(id);
                id.is_some()
            })?;
        self.counters.lost_slots = lost_count as u64;
        self.counters.restored_flows = restored_ids.len() as u64;
        let has_tcp_flows = !(restored_ids.is_empty() && self.conflicting_slots.is_empty());
        if (has_tcp_flows || !self.entry_slots.is_empty())
            && let Some(copy) = self.state_file.read_config_copy()
            && let Err(error) = self.agent.replace_config_copy(now, &copy)
        {
            tracing::warn!(%error, "cannot read the saved copy of the cluster configuration");
        }
        // The same as `schedule_check` for each, without a search of the tree.
        for &id in &restored_ids {
            if let Some(connection) = self.connections.get_mut(id) {
                connection.check_time = now;
            }
        }
        (self.checks).append(&mut restored_ids.into_iter().map(|id| (now, id)).collect());
        Ok(())
    }

    /// A failure affects no flow, and any gateway sends a successor another copy.
    pub(super) fn save_config_copy(&mut self) {
        if let Some(copy) = self.agent.get_config_copy()
            && let Err(error) = self.state_file.write_config_copy(copy)
        {
            tracing::warn!(%error, "cannot save the cluster configuration beside the state file");
        }
    }

    /// Takes the restored flows' sequence numbers from their `sockets`. Resets each socket on an inner
    /// address that has no flow, unless its connection stays within the host. Returns the flows' sockets
    /// that have backed off. No other thread may read `queues` yet.
    pub fn reconcile_sockets(
        &mut self,
        now: Instant,
        sockets: &[SocketInfo],
        diagnostics: &mut SocketDiagnostics,
        queues: &[TunQueue],
    ) -> io::Result<Vec<Backoff>> {
        let (mut backoffs, mut other_tuples) = (Vec::new(), Vec::new());
        let slots = std::mem::take(&mut self.conflicting_slots);
        self.restore_ranked_slots(now, resolve_conflicts(slots, sockets, diagnostics, queues)?);
        // Version 0.4.0 saves a translated flow as direct if a socket has its tuple. That socket's own flow is
        // translated too.
        let may_have_wrong_slots = (self.connections.0.iter().flatten())
            .any(|connection| connection.location == SocketLocation::Translated);
        for batch in sockets.chunks(BATCH_LENGTH) {
            let tuples = ArrayVec::<_, BATCH_LENGTH>::from_iter(batch.iter().map(|own| own.tuple));
            (self.agent)
                .prefetch_tuples(&tuples, |index| self.connections.prefetch_connection(index));
            for socket in batch {
                match self.agent.find_flow_by_tuple(&socket.tuple) {
                    Some(id)
                        if may_have_wrong_slots
                            && diagnostics.find_translated_connection(&socket.tuple)
                                != SocketState::Absent =>
                    {
                        self.record_translation(id)
                    }
                    Some(id) => backoffs.extend(self.adopt_socket(now, id, socket)),
                    None if self.device_addresses.contains(&socket.tuple.source.ip) => {
                        other_tuples.push(socket.tuple)
                    }
                    None => {}
                }
            }
        }
        self.reset_orphans(now, &other_tuples, sockets, diagnostics);
        Ok(backoffs)
    }

    /// Resets the sockets on `tuples`, which have no flow, unless they are translated or have their peer among
    /// `sockets`. Also resets the translated connections without a flow.
    fn reset_orphans(
        &mut self,
        now: Instant,
        tuples: &[Tuple],
        sockets: &[SocketInfo],
        diagnostics: &mut SocketDiagnostics,
    ) {
        let mut lone_tuples = HashSet::<Tuple>::from_iter(tuples.iter().copied());
        for socket in sockets.iter().take_while(|_| !tuples.is_empty()) {
            lone_tuples.remove(&socket.tuple.reverse());
        }
        // Without its tracking entry, a translated socket shares only the opener's address with its flow.
        let translated_openers: HashSet<_> = (self.connections.0.iter().flatten())
            .take_while(|_| !lone_tuples.is_empty())
            .filter(|connection| connection.location == SocketLocation::Translated)
            .map(|connection| match connection.handshake.is_opener {
                true => connection.tuple.source,
                false => connection.tuple.destination,
            })
            .collect();
        for &tuple in tuples {
            if lone_tuples.remove(&tuple)
                && !translated_openers.contains(&tuple.source)
                && !translated_openers.contains(&tuple.destination)
                // The table has the tuple of a translated socket in its outbound direction.
                && diagnostics.find_translated_connection(&tuple.reverse()) == SocketState::Absent
            {
                self.reset_orphan(now, tuple, SocketLocation::Direct);
            }
        }
        // The table may be large, and has no orphan if every slot was restored.
        if self.counters.restored_flows == 0 || self.counters.lost_slots > 0 {
            for tuple in list_translated_tuples(&self.device_addresses) {
                if !self.host_addresses.contains(&tuple.destination.ip)
                    && self.agent.find_flow_by_tuple(&tuple).is_none()
                {
                    self.reset_orphan(now, tuple, SocketLocation::Translated);
                }
            }
        }
    }

    /// Restores the first of the `slots` that share a tuple. Of the others, it resets the outbound plain flows,
    /// whose servers may still have a connection from another public port, and frees the rest.
    pub fn restore_ranked_slots(&mut self, now: Instant, slots: Vec<SavedSlot>) {
        let get_plain_tuple = |saved: &SavedSlot| SavedFlow::get_plain_tuple(Backup(&saved.backup));
        let mut plain_tuple_counts = HashMap::<Tuple, usize>::new();
        for tuple in slots.iter().filter_map(get_plain_tuple) {
            *plain_tuple_counts.entry(tuple).or_default() += 1;
        }
        let mut inner_tuples = HashSet::new();
        let mut slots = Vec::from_iter(slots.into_iter().map(|saved| {
            let is_superseded = !inner_tuples.insert(saved.record.tuple)
                && saved.record.handshake.is_opener
                && get_plain_tuple(&saved).is_some_and(|tuple| plain_tuple_counts[&tuple] == 1);
            (is_superseded, saved)
        }));
        // Superseded flows come first, since each needs the tuple until it has ended.
        slots.sort_by_key(|(is_superseded, _)| !is_superseded);
        for (is_superseded, saved) in slots {
            let tables = (&mut self.agent, &mut self.connections);
            let contents = (saved.record, Backup(&saved.backup), saved.trailer);
            if let Some(id) = restore_connection(tables, now, saved.slot, contents) {
                self.counters.restored_flows += 1;
                if is_superseded {
                    self.abort_connection(now, id);
                    self.release_connection(now, id);
                    self.agent.free_tuple(id);
                } else {
                    self.schedule_check(id, now);
                }
            } else {
                self.counters.lost_slots += 1;
                self.clear_slot(saved.slot);
            }
        }
    }

    /// Gives the restored flow `id` the state of `socket`, and returns the socket's backoff. A socket with
    /// the tuple of a translated flow belongs to another connection.
    fn adopt_socket(&mut self, now: Instant, id: FlowId, socket: &SocketInfo) -> Option<Backoff> {
        let connection = (self.connections.get_mut(id))
            .filter(|connection| connection.location == SocketLocation::Direct)?;
        if let Some(duration) = socket.unanswered_duration {
            (self.inherited_timeouts).insert_flow(now, &self.agent, id, duration);
        }
        let send_unacknowledged = connection.restore_from_socket(socket)?;
        let (send_next, receive_next) = connection.get_sequences();
        let sequence = send_unacknowledged - connection.handshake.sequence_offset;
        (self.agent).restore_sequences(id, send_unacknowledged, receive_next);
        (self.agent).restore_sequence_window(id, send_unacknowledged..send_next, receive_next);
        // The peer may have opened its window while no agent ran, and ICMP errors do not end the
        // backoff of window probes.
        if socket.unsent_length > 0 && socket.in_flight_length == 0 {
            self.agent.probe_flow(now, id);
        }
        // The ICMP errors cause a timeout, which would precede the ACK that keeps the socket.
        let is_past_limit = socket.is_orphan
            && connection.has_pinned_bytes
            && (connection.has_discarded_bytes()
                || (socket.unanswered_duration)
                    .is_some_and(|duration| duration * 5 / 4 >= self.orphan_limit.get_duration()));
        // A program that has asked for ICMP errors would close its socket.
        (socket.backoff > 0 && !is_past_limit && !socket.has_error_queue).then_some(Backoff {
            tuple: socket.tuple,
            sequence,
            doubling_count: socket.backoff,
        })
    }

    /// Resets the socket on `tuple`, which has no flow, unless its peer is an inner address too.
    fn reset_orphan(&mut self, now: Instant, tuple: Tuple, location: SocketLocation) {
        if !self.device_addresses.contains(&tuple.destination.ip)
            && let Ok(id) = self.agent.open_flow(now, tuple, 0)
        {
            let connection = Connection::new(id, tuple, Stage::Opening, Handshake::default());
            self.connections.insert(connection).location = location;
            self.fail_connection(now, id);
            self.counters.orphaned_sockets += 1;
        }
    }
}
