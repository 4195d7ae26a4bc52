//! What an operator configures: [`Settings`] can be replaced at run time, [`GatewayConfig`] cannot.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::{Deref, DerefMut, RangeInclusive};
use std::time::Duration;

use ipnet::IpNet;
use pumice_wire::{
    ConfigVersion, DEFAULT_PATH_MTU, EndpointId, Horizon, InnerAddress, Instant, ServiceId, ZoneId,
};

use crate::plain::validate_egress;
use crate::{
    BlockAllocation, BlockRange, ClusterKeys, ConfigChange, EgressError, EgressRule, Limits,
};

pub(crate) const DEFAULT_HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// The [`GatewayConfig::discovery_timeout`] in which every running endpoint has sent two heartbeats.
pub const DISCOVERY_TIMEOUT: Duration = DEFAULT_HEARTBEAT_PERIOD.saturating_mul(2);

/// The contents of a key file, and the shared keys of a configuration. It dereferences to the latter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The secrets.
    pub keys: ClusterKeys,
    /// Everything else.
    pub shared: SharedConfig,
}

impl Deref for Settings {
    type Target = SharedConfig;

    fn deref(&self) -> &SharedConfig {
        &self.shared
    }
}

impl DerefMut for Settings {
    fn deref_mut(&mut self) -> &mut SharedConfig {
        &mut self.shared
    }
}

/// The values that all gateways of a cluster share. They apply to new flows only, except for
/// `revoked_endpoints`. A flow with a plain peer keeps its service address or egress rule as a retired entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SharedConfig {
    /// The service addresses. One service may have several.
    pub services: Vec<Service>,
    /// The addresses of UDP services, whose identifiers are not among those of `services`.
    pub datagram_services: Vec<crate::DatagramService>,
    /// The source addresses of translated flows, of either IP version.
    pub public_addresses: Vec<IpAddr>,
    /// The source ports of translated flows.
    pub public_ports: RangeInclusive<u16>,
    /// Where outbound flows go. The longest matching prefix wins.
    pub routes: Vec<OutsideRoute>,
    /// The public ports of flows to plain servers, which no route matches.
    pub egress_rules: Vec<EgressRule>,
    /// The blocks of their hosts, unless they are those of new rules. Only the cluster sets it: that of a file
    /// or an update is ignored.
    pub egress_blocks: Option<BlockAllocation>,
    /// The limits on each host's flows to outside servers. `connections` must be unset.
    pub outbound_limits: Limits,
    /// The identifiers whose credentials are no longer valid.
    pub revoked_endpoints: BTreeSet<EndpointId>,
    /// The backends that get no new flows.
    pub drained_endpoints: BTreeSet<EndpointId>,
    /// How each service picks its backends. A service without an entry has the default.
    pub balancing: BTreeMap<ServiceId, Balancing>,
    /// The names from which the services' identifiers derive, as far as they are known.
    pub service_names: BTreeMap<ServiceId, String>,
}

/// How a service's new flows are spread over its backends, and how long a silent one keeps its flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balancing {
    /// What the choice depends on, beside the weights.
    pub algorithm: Algorithm,
    /// The time in which a backend's weight rises from 0 after it starts to take flows.
    pub slow_start: Duration,
    /// Whether connections are refused while no backend is healthy, instead of going to any.
    pub fails_closed: bool,
    /// Replaces [`GatewayConfig::holder_timeout`] for the service's plain flows.
    pub holder_timeout: Option<Duration>,
}

/// What the choice of a backend depends on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Algorithm {
    /// The opener's address and port.
    #[default]
    ConsistentHash,
    /// The same, with more weight for the backends that report fewer flows than their share.
    LeastConnections,
    /// The opener's inner IP address and, if it is outside, its underlay IP address.
    SourceAffinity,
}

/// An address whose flows are balanced over the backends of a service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service {
    /// The service.
    pub service_id: ServiceId,
    /// What openers connect to.
    pub address: InnerAddress,
    /// The kinds of opener that may connect.
    pub access: Access,
    /// If present, an opener's address must be in one of these prefixes.
    pub allowed_sources: Option<Vec<IpNet>>,
    /// The limits on connections.
    pub limits: Limits,
}

/// The kinds of opener that may connect to a service address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    /// Only endpoints with a credential.
    #[default]
    Inside,
    /// Anyone who reaches a gateway.
    Public,
}

impl Service {
    /// A service address that every opener may connect to.
    pub fn new_public(service_id: ServiceId, address: InnerAddress) -> Self {
        Self {
            service_id,
            address,
            access: Access::Public,
            allowed_sources: None,
            limits: Limits::default(),
        }
    }
}

/// The outside endpoint that serves a range of inner addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutsideRoute {
    /// The inner addresses.
    pub prefix: IpNet,
    /// The endpoint's socket.
    pub underlay: SocketAddr,
}

/// Why [`Settings`] or a [`GatewayConfig`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum SettingsError {
    #[error("public_ports must be a non-empty range above 0")]
    InvalidPorts,
    #[error("service address {0} is listed twice")]
    DuplicateService(InnerAddress),
    #[error("the UDP service at {0} has the name of a TCP service; give it a name of its own")]
    MixedProtocols(InnerAddress),
    #[error(
        "the UDP service at {0} has no affinity, and so no connections to count; use `limits.rate` and `limits.rate_per_source`, which count datagrams"
    )]
    DatagramConnectionLimit(InnerAddress),
    #[error("route prefix {0} is listed twice")]
    DuplicateRoute(IpNet),
    #[error("public address {0} is listed twice")]
    DuplicatePublicAddress(IpAddr),
    #[error("public_addresses has no address of the IP version of {0}")]
    MissingPublicAddress(IpAddr),
    #[error(
        "the cluster secret cannot change while a gateway runs, except by the phases of `pumice key`"
    )]
    ChangedClusterSecret,
    #[error(
        "new flows of `{key}` could get the public tuples of established flows on the {retired}; use other public addresses or ports, or first apply a configuration with neither and wait for the release, which `pumice config release --reset-flows` forces"
    )]
    SharedTuples { key: &'static str, retired: String },
    #[error("the configuration has changed meanwhile, and is now at version {0}")]
    VersionMismatch(ConfigVersion),
    #[error(
        "two changes were made at once, and their versions {0}; choose the configuration with `pumice config apply --resolve`"
    )]
    Conflict(String),
    #[error(
        "the file changes {0}, which the cluster has changed otherwise since this gateway last read it; copy those values from `pumice config show`, or use `pumice config apply`"
    )]
    FileConflict(String),
    #[error(
        "the file differs from the cluster's latest file in {0}, which this gateway has not seen change; first reload a gateway that has read that file, or copy those values from `pumice config show` and change them in a second reload"
    )]
    OutdatedFile(String),
    #[error("this gateway is still fetching the cluster's configuration; try again")]
    CatchingUp,
    #[error("generation {0} is not in the history, or is too old to return to")]
    UnknownGeneration(u64),
    #[error("the configuration takes {0} bytes after compression, and the limit is 4 MiB")]
    ConfigTooLarge(usize),
    #[error("the copy of the cluster configuration cannot be used: {0}")]
    InvalidConfigCopy(String),
    #[error("the saved evictions are damaged, or are of another cluster or a later release")]
    InvalidEvictionFile,
    #[error("the record of the last run is damaged, or is of another cluster or a later release")]
    InvalidLastRunFile,
    #[error(
        "{0} is the address of another gateway or a route's `via`, which a gateway with `[plain]` would no longer reach; use an address that no host has"
    )]
    CapturedHost(IpAddr),
    #[error("cannot allocate 16 bytes for each of {0} flows, as `[plain]` needs at the start")]
    HolderTableTooLarge(usize),
    #[error("no gateway counts outbound connections; use `connections_per_source`")]
    OutboundConnectionLimit,
    #[error(transparent)]
    Egress(#[from] EgressError),
    #[error("{0} must be at least {1}")]
    BelowMinimum(&'static str, usize),
}

impl Settings {
    /// Settings with no service, public address or route, and all unprivileged ports.
    pub fn new(keys: ClusterKeys) -> Self {
        Self {
            keys,
            shared: SharedConfig::default(),
        }
    }
}

impl Default for SharedConfig {
    fn default() -> Self {
        Self {
            services: Vec::new(),
            datagram_services: Vec::new(),
            public_addresses: Vec::new(),
            public_ports: 1024..=u16::MAX,
            routes: Vec::new(),
            egress_rules: Vec::new(),
            egress_blocks: None,
            outbound_limits: Limits::default(),
            revoked_endpoints: BTreeSet::new(),
            drained_endpoints: BTreeSet::new(),
            balancing: BTreeMap::new(),
            service_names: BTreeMap::new(),
        }
    }
}

impl SharedConfig {
    /// How `service_id` picks its backends.
    pub fn get_balancing(&self, service_id: ServiceId) -> Balancing {
        self.balancing.get(&service_id).copied().unwrap_or_default()
    }

    /// How long an unheard endpoint may hold flows of `service_id`, or outbound ones. `default` is the gateway's.
    pub(crate) fn get_holder_timeout(
        &self,
        service_id: Option<ServiceId>,
        default: Duration,
    ) -> Duration {
        (service_id.and_then(|id| self.balancing.get(&id)?.holder_timeout)).unwrap_or(default)
    }

    /// The service addresses of both protocols.
    pub fn iter_all_services(&self) -> impl Iterator<Item = &Service> + Clone {
        (self.services.iter()).chain(self.datagram_services.iter().map(|own| &own.service))
    }

    /// The addresses that plain peers send to. Some may repeat.
    pub fn iter_plain_prefixes(&self) -> impl Iterator<Item = IpNet> + Clone {
        let services = self
            .iter_all_services()
            .map(|service| service.address.ip.into());
        services.chain(
            self.egress_rules
                .iter()
                .flat_map(|rule| rule.public.iter().copied()),
        )
    }

    /// The blocks of each of `egress_rules`, sorted by host. The rules must be valid.
    pub fn list_block_ranges(&self) -> Vec<Vec<BlockRange>> {
        let allocate = || BlockAllocation::new(&self.egress_rules, &[]).unwrap_or_default();
        self.egress_blocks.clone().unwrap_or_else(allocate).ranges
    }

    /// The entries in which `new` differs.
    pub fn list_changes(&self, new: &Self) -> Vec<ConfigChange> {
        crate::config::list_changes(self, new)
    }

    /// Checks that the values are consistent.
    pub fn validate(&self) -> Result<(), SettingsError> {
        if self.public_ports.is_empty() || self.public_ports.contains(&0) {
            return Err(SettingsError::InvalidPorts);
        }
        if self.outbound_limits.connections.is_some() {
            return Err(SettingsError::OutboundConnectionLimit);
        }
        validate_egress(self)?;
        let services = self.services.iter().map(|service| service.address);
        crate::datagram::validate_datagram_services(self)?;
        let prefixes = self.routes.iter().map(|route| route.prefix.trunc());
        let public_addresses = self.public_addresses.iter().copied();
        check_unique(services).map_err(SettingsError::DuplicateService)?;
        check_unique(prefixes.clone()).map_err(SettingsError::DuplicateRoute)?;
        check_unique(public_addresses.clone()).map_err(SettingsError::DuplicatePublicAddress)?;
        // Only a flow between agents needs the pool, and a public service may have no such client.
        (self
            .services
            .iter()
            .filter(|service| service.access != Access::Public))
        .map(|service| service.address.ip)
        .chain(prefixes.map(|prefix| prefix.addr()))
        .find(|ip| !(public_addresses.clone()).any(|public| public.is_ipv4() == ip.is_ipv4()))
        .map_or(Ok(()), |ip| Err(SettingsError::MissingPublicAddress(ip)))
    }
}

fn check_unique<T: Ord + Copy>(mut items: impl Iterator<Item = T>) -> Result<(), T> {
    let mut seen_items = BTreeSet::new();
    items
        .find(|&item| !seen_items.insert(item))
        .map_or(Ok(()), Err)
}

/// The addresses and limits of one gateway process. Workers share each limit equally.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayConfig {
    /// The address of the workers' sockets, as endpoints reach it.
    pub data_address: SocketAddr,
    /// The address of the controller's socket, as peers reach it.
    pub control_address: SocketAddr,
    /// Where outside endpoints reach the data address, if a one-to-one NAT translates it.
    pub advertised_address: Option<SocketAddr>,
    /// Whether workers make [`WakeDatagram`](crate::WakeDatagram)s. They cut a push to an idle device whose gateway
    /// has died from up to 36 s to under 2 s, but need a network that lets gateways use each other's
    /// addresses (`journal/waking-devices.md`).
    pub wakes_from_peer_address: bool,
    /// The zone whose backends the gateway prefers.
    pub zone: ZoneId,
    /// The number of workers.
    pub worker_count: u8,
    /// The smallest MTU of any underlay path.
    pub path_mtu: u16,
    /// The least time between an endpoint's heartbeats. It grows with the endpoint count.
    pub heartbeat_period: Duration,
    /// The most cached flows. Beyond it, a new entry replaces one that was not used recently.
    pub cache_capacity: usize,
    /// How long an unused entry stays in the cache.
    pub cache_idle_timeout: Duration,
    /// The most sessions in recovery. Near it new connections are refused, and at it misses are
    /// dropped.
    pub max_recovery_count: usize,
    /// The most memory for held packets. At it, a miss is still recovered but its packet is dropped.
    pub max_held_bytes: usize,
    /// The most directory entries. At it, departed and lapsed entries make room, and if there are
    /// none, heartbeats of new identifiers are dropped.
    pub max_endpoint_count: usize,
    /// The routine heartbeats a second. With more endpoints, the period exceeds `heartbeat_period`.
    pub max_heartbeat_rate: u32,
    /// The gateway advertises at least this horizon. A scaled-down model of a cluster raises it.
    pub min_horizon: Horizon,
    /// The queries and SYNs that a worker may have unanswered before it has measured any delay.
    pub initial_query_window: u16,
    /// More queued SYNs than a storm defers at one worker. Beyond it, the worker refuses SYNs on arrival.
    /// A scaled-down model of a cluster lowers it.
    pub shedding_syn_count: u32,
    /// The longest that a starting gateway waits for its peers' directory and those endpoints.
    pub catch_up_timeout: Duration,
    /// How long a starting gateway without an informed peer collects the endpoints' copies of the configuration, before
    /// it opens flows and registers new processes. Only a gateway that is known to be of a new cluster may omit that.
    pub discovery_timeout: Duration,
    /// Whether other gateways are configured, so that a starting gateway waits to hear of one.
    pub expects_peers: bool,
    /// Present if the gateway serves plain peers: how long an unheard endpoint may still hold flows.
    pub holder_timeout: Option<Duration>,
    /// Whether endpoints are asked to send one packet a datagram, as the XDP program needs.
    pub requests_unbundled: bool,
    /// Whether inside endpoints are asked to report the end of each connection, for the flow log.
    pub logs_flow_ends: bool,
    /// The wall clock minus the monotonic clock at the start, modulo 2^64. The cluster time starts there.
    pub wall_clock_offset_micros: u64,
}

impl GatewayConfig {
    /// One worker and the default limits.
    pub fn new(data_address: SocketAddr, control_address: SocketAddr) -> Self {
        Self {
            data_address,
            control_address,
            advertised_address: None,
            wakes_from_peer_address: false,
            zone: ZoneId::NONE,
            worker_count: 1,
            path_mtu: DEFAULT_PATH_MTU,
            heartbeat_period: DEFAULT_HEARTBEAT_PERIOD,
            cache_capacity: 4_000_000,
            cache_idle_timeout: Duration::from_secs(300),
            max_recovery_count: 1 << 20,
            max_held_bytes: 256 << 20,
            max_endpoint_count: 100_000,
            max_heartbeat_rate: crate::controller::MAX_HEARTBEAT_RATE,
            min_horizon: Horizon::MIN,
            initial_query_window: 1024,
            shedding_syn_count: 8192,
            catch_up_timeout: Duration::from_secs(2),
            discovery_timeout: Duration::ZERO,
            expects_peers: false,
            holder_timeout: None,
            requests_unbundled: false,
            logs_flow_ends: false,
            wall_clock_offset_micros: 0,
        }
    }

    pub(crate) fn get_unix_seconds(&self, now: Instant) -> u64 {
        now.as_micros().wrapping_add(self.wall_clock_offset_micros) / 1_000_000
    }

    /// One worker's part of `limit`, at least 1.
    pub(crate) fn get_worker_share(&self, limit: usize) -> usize {
        (limit / usize::from(self.worker_count)).max(1)
    }

    /// Checks the lower bound of each value.
    pub fn validate(&self) -> Result<(), SettingsError> {
        let period_millis = self.heartbeat_period.as_millis() as usize;
        [
            ("worker_count", self.worker_count.into(), 1),
            ("path_mtu", self.path_mtu.into(), DEFAULT_PATH_MTU.into()),
            ("heartbeat_period, in milliseconds,", period_millis, 10),
            ("cache_capacity", self.cache_capacity, 1),
            ("max_recovery_count", self.max_recovery_count, 1),
            ("max_endpoint_count", self.max_endpoint_count, 1),
            ("max_heartbeat_rate", self.max_heartbeat_rate as usize, 1),
        ]
        .into_iter()
        .find(|(_, value, minimum)| value < minimum)
        .map_or(Ok(()), |(name, _, minimum)| {
            Err(SettingsError::BelowMinimum(name, minimum))
        })
    }
}
