//! The agent's fields, and the calls of the transport above it.

mod acceptor;
mod backups;
mod closing;
mod cluster;
mod datagrams;
mod discovery;
mod flows;
mod input;
mod listing;
mod migration;
mod nat;
mod opener;
mod output;
mod plain_handshake;
mod plain_segments;
mod prefetch;
mod resends;
mod restore;
mod steering;
mod timers;

use std::collections::VecDeque;

use pumice_wire::{
    DEFAULT_PATH_MTU, EndpointId, Incarnation, Instant, MacKey, Origin, SegmentHeader, Tuple,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::restore::{Identity, SavedFlow, SavedOrder, SavedPhase};
use crate::backup_store::KeyUsages;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::{Arrival, ClusterClient};
use crate::datagram::DatagramTable;
use crate::failover::{DestinationDelays, ResendBudget};
use crate::flow_table::FlowTable;
use crate::flow_view::FlowView;
use crate::former_sessions::FormerSessions;
use crate::listeners::Listeners;
use crate::plain::{PlainTable, RefreshAcks};
use crate::scans::{KeepaliveScan, ReplacementScan, Resealer};
use crate::source_quotas::SourceQuotas;
use crate::statistics::Statistics;
use crate::timer_queue::TimerQueue;
use crate::tombstones::Tombstones;
use crate::{AgentConfig, AgentState, Counters, FlowError, FlowId, Status, Transmit};

/// A segment for the transport.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    /// The flow.
    pub flow: FlowId,
    /// The application's token for the flow.
    pub token: u64,
    /// From the remote end to the local one.
    pub tuple: Tuple,
    /// The TCP header.
    pub header: &'a SegmentHeader,
    /// The TCP payload.
    pub payload: &'a [u8],
    /// Whether this is the SYN that created the flow.
    pub is_new: bool,
    /// The opener, on a SYN for an inside acceptor.
    pub origin: Option<&'a Origin>,
}

/// Something that the transport must act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The flow. It may have been removed since.
    pub flow: FlowId,
    /// What happened.
    pub kind: NoticeKind,
}

/// The kinds of [`Notice`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoticeKind {
    /// The path may have lost everything in flight. Send one unacknowledged segment again.
    Resend,
    /// The flow has failed. Reset the connection, and call [`Agent::end_flow`] when it is gone.
    Failed(FlowError),
    /// The linger has passed and the tuple is free. Call [`Agent::remove_flow`].
    Expired,
    /// The backup was repaired or resealed, or [`Agent::get_saved_first_bytes`] has changed. A transport that saves
    /// flows must save this one again before the next flush.
    BackupReplaced,
}

/// One endpoint of the Pumice protocol, below a TCP.
///
/// # Calling contract
///
/// - Pass received datagrams to [`handle_datagram`](Self::handle_datagram), and the transport's
///   segments to [`send_segment`](Self::send_segment).
/// - Call [`handle_timeout`](Self::handle_timeout) at [`get_deadline`](Self::get_deadline), after
///   reading the socket. An early call is harmless.
/// - Then take every [`poll_notice`](Self::poll_notice), and [`flush`](Self::flush).
/// - A flow starts with [`open_flow`](Self::open_flow) or with a new [`Delivery`]. When its
///   connection is gone, call [`end_flow`](Self::end_flow).
#[derive(Debug)]
pub struct Agent {
    config: AgentConfig,
    endpoint_id: EndpointId,
    incarnation: Incarnation,
    reset_wait: Option<cluster::ResetWait>,
    rng: ChaCha8Rng,
    /// The latest challenge's nonce, which masks sequence numbers and nonces. A VM that is restored or
    /// cloned repeats `rng`, and so would accept a replay of its original's flows.
    pub(crate) random_mask: u64,
    counters: Counters,
    statistics: Statistics,
    usage_meter: crate::flow_usage::UsageMeter,

    pub(crate) flows: FlowTable,
    pub(crate) plain: PlainTable,
    /// Present at an inside endpoint.
    datagrams: Option<Box<DatagramTable>>,
    /// By flow index, for the flows that have had a loss through the gateway of an outside peer with `anycast`.
    return_routes: std::collections::BTreeMap<u32, crate::failover::ReturnRoute>,
    quotas: SourceQuotas,
    listeners: Listeners,
    reset_schedule: crate::reset_schedule::ResetSchedule,
    tombstones: Tombstones,
    former_sessions: FormerSessions,
    has_accepted_flow: bool,
    key_usages: KeyUsages,
    resealer: Resealer,
    timers: TimerQueue,
    /// No flow times out earlier, because this process was paused.
    grace_end: Instant,
    keepalive_scan: KeepaliveScan,
    pub(crate) notices: VecDeque<Notice>,

    cluster: ClusterClient,
    /// Scratch space for the packet of a handshake frame.
    handshake_packet: Vec<u8>,
    /// That of [`LOCAL_HOST`]. An emulated device has one flow, which no budget would limit.
    resend_budget: ResendBudget<FlowId>,
    /// Those of [`LOCAL_HOST`], for the same reason.
    destination_delays: DestinationDelays,
    /// Whether the transport repeats its whole flight after a needless timeout, as the built-in TCP does.
    /// Linux detects such a timeout, and waits for another if a retransmission is withheld.
    pub(crate) is_flight_repeated: bool,
    device_bindings: crate::device_bindings::DeviceBindings,
    /// Present at an outside endpoint.
    device_key: Option<Box<pumice_wire::DeviceKey>>,
    replacement_scan: ReplacementScan,
    refresh_acks: RefreshAcks,
}

impl Agent {
    /// Starts an agent with a new incarnation. `random_seed` must be secret and never reused.
    pub fn new(
        config: AgentConfig,
        random_seed: [u8; 32],
        wall_clock_millis: u64,
        now: Instant,
    ) -> Self {
        let mut rng = ChaCha8Rng::from_seed(random_seed);
        let identity = Identity {
            incarnation: Incarnation(rng.random()),
            wall_clock_start_millis: wall_clock_millis,
            order: None,
            start_time: now,
        };
        Self::create(config, rng, identity, now)
    }

    fn create(
        mut config: AgentConfig,
        mut rng: ChaCha8Rng,
        identity: Identity,
        now: Instant,
    ) -> Self {
        config.path_mtu = config.path_mtu.max(DEFAULT_PATH_MTU);
        // An inside endpoint knows every gateway, and leaves a failed one sooner than routers do.
        config.anycast = config.anycast.filter(|_| config.credential.is_none());
        let incarnation = identity.incarnation;
        let credential = config.credential.as_ref();
        let mut key_rng = rng.clone();
        key_rng.set_stream(1);
        let plain_key = MacKey(key_rng.random());
        Self {
            endpoint_id: credential.map_or(EndpointId::OUTSIDE, |own| own.claims.endpoint_id),
            incarnation,
            reset_wait: None,
            counters: Counters::default(),
            statistics: Statistics::default(),
            usage_meter: Default::default(),
            flows: FlowTable::new(rng.random()),
            plain: PlainTable::new(
                credential
                    .map(|credential| credential.compute_link_token(incarnation))
                    .or(config.is_plain_peer.then(Default::default)),
                plain_key,
            ),
            return_routes: Default::default(),
            quotas: SourceQuotas::default(),
            listeners: Listeners::default(),
            reset_schedule: Default::default(),
            former_sessions: FormerSessions::default(),
            tombstones: Tombstones::new(config.user_timeout, rng.random()),
            key_usages: KeyUsages::default(),
            has_accepted_flow: false,
            resealer: Resealer::default(),
            timers: TimerQueue::default(),
            grace_end: now,
            keepalive_scan: KeepaliveScan::new(config.keepalive_interval),
            notices: VecDeque::new(),
            resend_budget: ResendBudget::new(),
            destination_delays: DestinationDelays::default(),
            is_flight_repeated: false,
            device_bindings: crate::device_bindings::DeviceBindings::new(key_rng.random()),
            device_key: (credential.is_none() && !config.is_plain_peer)
                .then(|| Box::new(pumice_wire::DeviceKey::from_seed(key_rng.random()))),
            replacement_scan: ReplacementScan::new(config.keepalive_interval),
            refresh_acks: RefreshAcks::new(!config.is_plain_peer),
            cluster: ClusterClient::new(now, &config, &identity, rng.random()),
            handshake_packet: Vec::new(),
            datagrams: credential.map(|_| Box::new(DatagramTable::new(key_rng.random()))),

            rng,
            random_mask: 0,
            config,
        }
    }

    /// An independent generator for the transport.
    pub(crate) fn fork_rng(&mut self) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut self.rng)
    }

    /// A random initial sequence number, which a copy of this process does not repeat.
    pub fn draw_initial_sequence(&mut self, now: Instant) -> u32 {
        compute_initial_sequence(now, self.rng.random::<u32>() ^ self.random_mask as u32)
    }

    /// The settings in force.
    pub fn get_config(&self) -> &AgentConfig {
        &self.config
    }

    /// The random value that tells this process from others with the same credential.
    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// The state, gauges and counters.
    pub fn get_status(&self) -> Status {
        let host = &self.cluster.hosts[LOCAL_HOST as usize];
        let listed_count = host.gateways.get_list().len();
        let (gateway_count, accepted_gateway_count) = match &self.cluster.registration {
            Some(registration) => (registration.get_gateway_count(), listed_count),
            None => (listed_count, 0),
        };
        let is_joining = self.cluster.registration.is_some() && accepted_gateway_count == 0;
        Status {
            state: self.cluster.final_state.unwrap_or(if is_joining {
                AgentState::Joining
            } else {
                AgentState::Ready
            }),
            flow_count: self.flows.len(),
            active_flow_count: self.flows.active_count,
            handshake_count: self.flows.handshake_count,
            tombstone_count: self.tombstones.len(),
            buffer_bytes: 0,
            gateway_count,
            has_heard_gateway: host.horizon.is_some() || accepted_gateway_count > 0,
            accepted_gateway_count,
            is_evicted_from_start: (self.cluster.registration.as_ref())
                .is_some_and(|state| state.is_evicted_from_start()),
            counters: self.counters,
            mapping_count: (self.datagrams.as_ref()).map_or(0, |table| table.count_mappings()),
            datagram_counters: (self.datagrams.as_ref())
                .map(|table| table.get_counters())
                .unwrap_or_default(),
        }
    }

    /// Whether the agent has ever been the acceptor of a flow.
    pub fn has_accepted_flow(&self) -> bool {
        self.has_accepted_flow
    }

    /// The totals for each service and gateway.
    pub fn get_statistics(&self) -> &Statistics {
        &self.statistics
    }

    /// The next notice.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    /// Passes the pending datagrams to `send`, unless there are none.
    pub fn flush(&mut self, send: impl FnOnce(&mut dyn Iterator<Item = Transmit<'_>>)) {
        self.cluster.link.flush(send);
    }

    fn view_flows(&self) -> FlowView<'_> {
        FlowView::new(&self.flows, &self.plain, &self.datagrams)
    }

    #[inline]
    fn schedule_flow(&mut self, index: u32) {
        let flow = &mut self.flows[index];
        let final_deadline = flow.get_final_deadline(self.config.user_timeout, self.grace_end);
        let deadline = final_deadline
            .min(flow.get_resend_deadline())
            .min(flow.get_linger_deadline());
        self.timers.schedule(&mut flow.timer, index, deadline);
    }
}

/// Adds the clock to `random_value`, as RFC 6528 does. A restored snapshot of the process repeats
/// its random values, and with an equal sequence number it would accept the replay of a connection.
pub(crate) fn compute_initial_sequence(now: Instant, random_value: u32) -> u32 {
    random_value.wrapping_add(now.as_micros() as u32)
}
