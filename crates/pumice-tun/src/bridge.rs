//! Joins the kernel's TCP to the [`Agent`]. After the start, its only I/O is the state file, and
//! one lookup of each new flow's socket.

mod aborts;
mod accept;
mod ack_prompts;
mod datagrams;
mod inbound;
mod inherited_timeouts;
mod lifecycle;
mod orphans;
mod outbound;
mod restore;
mod saved_cluster;

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::net::IpAddr;

use pumice_agent::{Agent, FlowId};
use pumice_io::tun::SocketDiagnostics;
use pumice_memory::prefetch::prefetch_value;
use pumice_wire::codec::Suffix;
use pumice_wire::{Backup, Instant, Origin, Tuple, get_max_segment_size};
use serde::{Deserialize, Serialize};

pub(super) use self::lifecycle::SocketCheck;
use super::connection::{Connection, SocketLocation, Stage};
use super::moderation::Moderator;
use super::orphan_limit::OrphanLimit;
use super::records::{FlowRecord, FlowTrailer};
use super::saved_cookies::SavedCookies;
use super::slot_conflicts::SavedSlot;
use super::state_file::StateFile;

/// Totals of the TUN side since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TunCounters {
    /// Flows continued from the state file.
    pub restored_flows: u64,
    /// Slots of the state file that were damaged, or had the tuple of a later flow.
    pub lost_slots: u64,
    /// Sockets that were reset at the start because the state file had no flow for them.
    pub orphaned_sockets: u64,
    /// Failed writes to the state file. Each refuses or resets its flow.
    pub state_file_errors: u64,
    /// Handshakes repeated toward the kernel because it had forgotten the SYN.
    pub replayed_handshakes: u64,
    /// SYNs rejected because their source address is one of this host's.
    pub local_source_rejections: u64,
    /// Times that the device, or its addresses, routes or rules, had to be restored.
    pub host_repairs: u64,
    /// Packets from the kernel that were dropped because they are malformed, have IP options, or are of a protocol that is not carried.
    pub unsupported_packets: u64,
    /// Datagrams and packets that the kernel did not take.
    pub write_errors: u64,
}

/// The connections, by the index of their flow. `max_flows` bounds them.
#[derive(Debug, Default)]
struct Connections(Vec<Option<Connection>>);

impl Connections {
    #[inline]
    fn get_mut(&mut self, id: FlowId) -> Option<&mut Connection> {
        let connection = self.0.get_mut(id.get_index())?.as_mut();
        connection.filter(|connection| connection.id == id)
    }

    #[inline]
    fn prefetch_connection(&self, index: usize) {
        self.0
            .get(index)
            .inspect(|connection| prefetch_value(*connection));
    }

    /// Whether the flows are too many to stay in the CPU's cache.
    fn needs_prefetch(&self) -> bool {
        self.0.len() > 256
    }

    fn insert(&mut self, connection: Connection) -> &mut Connection {
        let index = connection.id.get_index();
        if self.0.len() <= index {
            self.0.resize_with(index + 1, || None);
        }
        self.0[index].insert(connection)
    }

    fn remove(&mut self, id: FlowId) {
        if self.get_mut(id).is_some() {
            self.0[id.get_index()] = None;
        }
    }
}

/// The largest payload that fits the path, for each IP version.
#[derive(Clone, Copy, Debug)]
struct SegmentLimits {
    ipv4: u16,
    ipv6: u16,
}

impl SegmentLimits {
    #[inline]
    fn get(self, tuple: &Tuple) -> u16 {
        if tuple.source.ip.is_ipv4() {
            self.ipv4
        } else {
            self.ipv6
        }
    }
}

/// Each call that takes a `Coalescer` may add packets to it, and datagrams to `agent`.
#[derive(Debug)]
pub(super) struct Bridge {
    pub agent: Agent,
    pub state_file: StateFile,
    pub counters: TunCounters,
    pub moderator: Moderator,
    /// The kernel drops a packet whose source is one of these.
    pub host_addresses: HashSet<IpAddr>,
    /// Why the last repair of the device and its routing has failed.
    pub host_error: Option<String>,
    pub orphan_limit: OrphanLimit,
    /// Whether a socket has been given an early ACK since the host's last review.
    pub has_early_ack: bool,
    inner_addresses: Vec<IpAddr>,
    /// `inner_addresses`, and those that earlier processes have left on the device.
    pub device_addresses: Vec<IpAddr>,
    segment_limits: SegmentLimits,
    held_segments: accept::HeldSegments,
    saved_cookies: SavedCookies,
    /// The slot of each saved flow of UDP or ping.
    entry_slots: std::collections::HashMap<pumice_agent::EntryKey, u32>,
    saved_cluster: saved_cluster::SavedCluster,
    connections: Connections,
    /// The slots that share a tuple with another, until the sockets have shown which are live.
    pub conflicting_slots: Vec<SavedSlot>,
    /// Each connection's `check_time`, if it has one.
    checks: BTreeSet<(Instant, FlowId)>,
    /// Absent until the device is open.
    pub diagnostics: Option<SocketDiagnostics>,
    inherited_timeouts: inherited_timeouts::InheritedTimeouts,
    ack_timers: ack_prompts::AckTimers,
    /// When to see whether the kernel has answered each SYN, in order.
    syn_timers: VecDeque<(Instant, FlowId)>,
    /// The segments of the current datagram whose handling needs `agent`.
    deferred_segments: Vec<inbound::DeferredSegment>,
}

impl Bridge {
    pub fn new(agent: Agent, state_file: StateFile, inner_addresses: Vec<IpAddr>) -> Self {
        let [ipv4, ipv6] =
            [true, false].map(|is_ipv4| get_max_segment_size(agent.get_config().path_mtu, is_ipv4));
        Self {
            agent,
            host_addresses: HashSet::new(),
            host_error: None,
            orphan_limit: OrphanLimit::DEFAULT,
            has_early_ack: false,
            moderator: Moderator::default(),
            segment_limits: SegmentLimits { ipv4, ipv6 },
            held_segments: accept::HeldSegments::default(),
            saved_cluster: saved_cluster::SavedCluster::read(&state_file),
            state_file,
            counters: TunCounters::default(),
            device_addresses: inner_addresses.clone(),
            inner_addresses,
            saved_cookies: SavedCookies::default(),
            entry_slots: Default::default(),
            connections: Connections::default(),
            conflicting_slots: Vec::new(),
            checks: BTreeSet::new(),
            diagnostics: None,
            inherited_timeouts: Default::default(),
            ack_timers: ack_prompts::AckTimers::default(),
            syn_timers: VecDeque::new(),
            deferred_segments: Vec::new(),
        }
    }

    /// The opener of the accepted flow with this tuple, whose source is the local end.
    pub fn find_origin(&mut self, tuple: &Tuple) -> Option<Origin> {
        let id = self.agent.find_flow_by_tuple(tuple)?;
        self.connections.get_mut(id)?.origin.as_deref().copied()
    }

    /// The destinations of the flows that the host's NAT translates, and that this end has opened. Only a
    /// route for its destination brings a container's packet to the device.
    pub fn list_translated_peers(&self) -> BTreeSet<IpAddr> {
        (self.connections.0.iter().flatten())
            .filter(|connection| {
                connection.location == SocketLocation::Translated
                    && connection.handshake.is_opener
                    && !matches!(connection.stage, Stage::Closed | Stage::Released)
            })
            .map(|connection| connection.tuple.destination.ip)
            .collect()
    }

    /// Sets the location of the new socket of `id`. It precedes the write of the slot, so that a successor
    /// knows whether the lack of a socket on the tuple is evidence.
    fn locate_socket(&mut self, id: FlowId) {
        if let Some(connection) = self.connections.get_mut(id) {
            let (tuple, is_opener) = (&connection.tuple, connection.handshake.is_opener);
            let result = (self.diagnostics.as_mut())
                .map(|diagnostics| diagnostics.has_untranslated_socket(tuple, is_opener));
            connection.location = match result {
                Some(Ok(true)) => SocketLocation::Direct,
                // No check ends such a flow for the lack of a socket, so this is safe after a failure too.
                _ => SocketLocation::Translated,
            };
        }
    }

    /// Marks the handshake as complete, and saves that. Returns `false` if the flow has failed.
    fn confirm_connection(&mut self, now: Instant, id: FlowId) -> bool {
        if let Some(connection) = self.connections.get_mut(id) {
            (connection.stage, connection.check_count) = (Stage::Established, 0);
        }
        self.schedule_check(id, now + lifecycle::OPEN_CHECK_INTERVAL);
        self.save_flow(now, id)
    }

    /// Like [`Self::write_flow`], but a failure resets the flow.
    fn save_flow(&mut self, now: Instant, id: FlowId) -> bool {
        let is_written = self.write_flow(id);
        if !is_written {
            self.abort_connection(now, id);
        }
        is_written
    }

    /// Writes a flow to the state file, and returns whether that succeeded.
    fn write_flow(&mut self, id: FlowId) -> bool {
        let (Some(connection), Some(info)) =
            (self.connections.get_mut(id), self.agent.get_flow_info(id))
        else {
            return false;
        };
        let record = FlowRecord {
            tuple: info.tuple,
            session_id: info.session_id.unwrap_or_default(),
            peer_id: info.peer_id,
            handshake: connection.handshake,
            is_confirmed: matches!(
                connection.stage,
                Stage::Established | Stage::Aborting | Stage::Closed | Stage::Failed
            ),
            origin: connection.origin.as_deref().copied(),
        };
        let trailer = FlowTrailer {
            first_bytes: Suffix(self.agent.get_saved_first_bytes(id)),
            migration_key: self.agent.get_migration_key(id),
            device_seed: self.agent.get_device_seed(id),
            device_binding: self.agent.get_device_binding(id),
            syn_timestamp: connection.handshake.syn.timestamp,
            syn_ack_timestamp: connection.handshake.syn_ack.timestamp,
            has_delivered_data: connection.has_delivered_data,
            is_opener_answered: connection.is_opener_answered,
            is_translated: connection.location == SocketLocation::Translated,
            may_have_deferral_ack: connection.may_have_deferral_ack,
            replayed_window_scale: connection.replayed_window_scale,
            added_timestamps: (connection.added_timestamps)
                .map(|added| (added.option.value, added.option.echo)),
            ..connection.build_pinned_fields().unwrap_or_default()
        };
        let backup = Backup(self.agent.get_backup(id));
        let result = (self.state_file).write_flow(&mut connection.slot, record, backup, trailer);
        match &result {
            Ok(()) => {
                connection.set_slot_stale(&mut self.agent, false);
                connection.saved_key = self.agent.get_backup_key(id);
            }
            Err(error) => self.count_state_file_error(error),
        }
        result.is_ok()
    }

    pub fn count_state_file_error(&mut self, error: &std::io::Error) {
        self.counters.state_file_errors += 1;
        let count = self.counters.state_file_errors;
        if count.is_power_of_two() {
            tracing::error!(%error, count, "cannot write the state file");
        }
    }
}
