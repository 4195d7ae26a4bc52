//! The gateway's configuration file.
//!
//! The fields' doc comments become `docs/reference/configuration.md`.

mod addresses;
mod admin_token;
mod common;
mod egress;
mod failover;
mod plain;
mod settings;
mod shadowing;
mod shared;
#[cfg(test)]
mod tests;
mod validate;
mod xdp;

use std::mem::take;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use pumice_config::{
    ConfigDuration, ConfigError, ConfigSize, PortRange, deserialize_option_ignoring_case,
    load_text, load_toml, parse_toml, resolve_path,
};
use pumice_gateway::{Access, Algorithm, Limits};
use serde::{Deserialize, Serialize};

pub use addresses::{AdminAddress, Prefix};
pub use admin_token::{AdminToken, AdminTokens};
pub use common::{CommonSettings, SettingDifference};
pub use egress::{DestinationConfig, EgressConfig, PrefixList, ProtocolName};
pub(crate) use failover::check_floating_prefixes;
pub use failover::{AnnounceConfig, FloatingConfig, check_routing_table};
pub use plain::PlainConfig;
pub(crate) use settings::convert_settings_error;
pub(crate) use shadowing::{check_new_shadowing, iter_shadowed_rules};
pub use shared::{SharedKeys, SiteFile};
pub use xdp::XdpConfig;

/// The file that `pumice init` writes.
pub const CONFIG_TEMPLATE: &str = include_str!("template.toml");

/// The configuration of one gateway. Every key has a default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The UDP data address, which identifies the gateway: one specific IP address that inside endpoints
    /// reach without translation. Port 0 picks a free port.
    pub listen: SocketAddr,
    /// The UDP address for gossip. Only other gateways need to reach it.
    ///
    /// Default: the port after `listen`
    pub control: Option<SocketAddr>,
    /// The address at which outside endpoints reach `listen` through a one-to-one NAT.
    ///
    /// Default: `listen`
    pub advertise: Option<SocketAddr>,
    /// A UDP address of this host that routers spread over all gateways. Outside endpoints that send to it
    /// are answered from it.
    pub anycast: Option<SocketAddr>,
    /// Whether to wake an idle device behind a NAT by sending from the address of its dead gateway. Needs
    /// `CAP_NET_RAW`.
    pub wake_from_peer_address: bool,
    /// The zone whose backends this gateway prefers.
    pub zone: Option<String>,
    /// Where the admin API listens: `IP:PORT`, or `unix:PATH` for a socket with mode 0600. `pumice init`
    /// writes `"127.0.0.1:7402"`.
    pub admin: Option<AdminAddress>,
    /// A file (mode 0600 or 0640) with the bearer token of the admin API. Required unless `admin` is a
    /// loopback address or a Unix socket.
    pub admin_token_file: Option<PathBuf>,
    /// A file with a second token that allows only `GET` requests, for monitoring. Needs
    /// `admin_token_file`.
    pub admin_read_token_file: Option<PathBuf>,
    /// Control addresses of up to 4,096 gateways to join through. One running peer is enough, and the
    /// gateway's own address is ignored.
    pub peers: Vec<SocketAddr>,
    /// The number of forwarding threads, from 1 to 255. Control traffic has one more thread.
    pub workers: usize,
    /// The cluster's key file.
    pub key_file: PathBuf,
    /// Where the gateway saves the cluster configuration and the evictions. Each gateway needs its own
    /// directory.
    ///
    /// Default: the value of `--default-state-directory`, or else the file's path followed by `.state`
    pub state_directory: Option<PathBuf>,
    /// The largest underlay IP packet that reaches every endpoint unfragmented, from 1,280 to 9,000 bytes.
    pub path_mtu: u16,
    /// How long a worker polls for the next datagram before it sleeps. Polling lowers latency and keeps a
    /// core busy.
    ///
    /// A worker polls only while it has fewer than 8 active peers, and never with `xdp.raw_receive`.
    // A worker with many peers does not poll, so that its CPU time shows its load. See `journal/adaptive-
    // polling.md`.
    pub busy_poll: ConfigDuration,
    /// The longest time for which a worker with 8 or more active inside endpoints lets datagrams collect.
    /// `"0s"` turns the delay off.
    ///
    /// The delay saves about a third of the CPU time under load, and lengthens an exchange between inside
    /// endpoints.
    pub max_batch_delay: ConfigDuration,
    /// The longest time from SIGTERM to exit, up to 24 h.
    pub drain_timeout: ConfigDuration,
    /// A drain ends early when no flow has sent through the gateway for this long, up to 24 h.
    ///
    /// Default: `"1500ms"`
    // The default exceeds the usual heartbeat period, so that idle inside endpoints have also learnt of
    // the drain.
    pub drain_quiet_period: ConfigDuration,
    /// Identifiers of endpoints whose credentials are refused.
    pub revoked_endpoints: Vec<u32>,
    /// Identifiers of backends, or of groups, that keep their flows but get no new ones.
    pub drained_endpoints: Vec<u32>,
    /// The cache of flows. Eviction never ends a flow, because the next packet recovers it.
    pub cache: CacheConfig,
    /// With this table, the gateway records who held each public address and port.
    pub flow_log: Option<FlowLogConfig>,
    /// With this table, even an empty one, the gateway serves peers without an agent. UDP services and
    /// egress rules need it.
    pub plain: Option<PlainConfig>,
    /// With this table, the gateway keeps its prefixes in a kernel routing table, which a BGP daemon
    /// exports.
    pub announce: Option<AnnounceConfig>,
    /// With this table, the gateways of one link share addresses through ARP and IPv6 neighbour discovery.
    pub floating: Option<FloatingConfig>,
    /// Forwarding in the network driver. The program must be built with the cargo feature `xdp`, as the
    /// Debian package is.
    pub xdp: XdpConfig,
    /// The source addresses and ports that gateways give to flows between agents.
    pub public: PublicPoolConfig,
    /// Each entry is a load-balanced address. Backends are not listed, because each registers itself with
    /// its credential.
    pub services: Vec<ServiceConfig>,
    /// Each entry names an outside server that runs an agent. The longest matching prefix wins.
    pub routes: Vec<RouteConfig>,
    /// Each entry gives inside hosts public addresses toward plain servers. A new flow uses the first rule
    /// that matches and is not draining.
    pub egress: Vec<EgressConfig>,
    /// Limits on the flows of `routes` and `egress`.
    pub outbound_limits: Limits,
}

/// The `[cache]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CacheConfig {
    /// The most cached flows over all workers, up to 1,000,000,000.
    pub capacity: usize,
    /// How long a flow stays cached without a packet, from 1 ms to 24 h.
    pub idle_timeout: ConfigDuration,
}

/// The `[flow_log]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowLogConfig {
    /// Where the files are written.
    pub directory: PathBuf,
    /// Whether each record reaches the disk before its connection is established, so that the record
    /// survives a power loss.
    ///
    /// The worker's other packets then wait for the disk too. Turn it on where the log is a legal duty.
    // `journal/flow-log.md` has the cost.
    #[serde(default)]
    pub sync: bool,
    /// A file is deleted this long after its last record. At least `"1d"`.
    ///
    /// Write months as `months`. An ambiguous unit, as in `"1y 6M"`, is read as months with a warning.
    ///
    /// Default: `"90d"`
    #[serde(
        default = "FlowLogConfig::get_default_max_age",
        deserialize_with = "pumice_config::deserialize_long_duration"
    )]
    pub max_age: ConfigDuration,
    /// The oldest files are deleted to keep the directory below this size. At least `"1MiB"`.
    #[serde(default = "FlowLogConfig::get_default_max_size")]
    pub max_size: ConfigSize,
}

impl FlowLogConfig {
    /// A log in `directory` with the default settings.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            sync: false,
            max_age: Self::get_default_max_age(),
            max_size: Self::get_default_max_size(),
        }
    }

    fn get_default_max_age() -> ConfigDuration {
        Duration::from_hours(90 * 24).into()
    }

    /// About 10 million flows, and a small part of a server's disk.
    fn get_default_max_size() -> ConfigSize {
        ConfigSize(10 << 30)
    }
}

/// The `[public]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicPoolConfig {
    /// The inner source addresses, at most 65,536. Every address of a prefix is used.
    ///
    /// Each IP version of a service or route needs an address. A public service with `[plain]` works
    /// without one, but then refuses agents. All outbound flows of a host use one address until it has no
    /// port left for a destination.
    pub addresses: Vec<Prefix>,
    /// The source ports used on each address.
    pub ports: PortRange,
}

/// One `[[services]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceConfig {
    /// 1 to 63 ASCII letters, digits, `-`, `_` or `.`, in any letter case. Entries with the same name share
    /// their backends.
    ///
    /// Entries with the same name must not contradict each other in `algorithm`, `slow_start`, `fail_open`
    /// or `holder_timeout`.
    pub name: String,
    /// The address and port that clients connect to.
    ///
    /// Default: required without `ports`
    #[serde(
        default = "get_absent_address",
        skip_serializing_if = "is_absent_address"
    )]
    pub address: SocketAddr,
    /// Several addresses. Together with `ports`, this key replaces `address` and `protocol`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub addresses: Vec<std::net::IpAddr>,
    /// Ports and ranges, such as `[443, "8883-8885", "udp/443"]`. Each port is a separate service on all of
    /// `addresses`.
    ///
    /// These services are named `NAME:443` or `NAME:udp/443`, and each has its own backends, health and
    /// limits. A credential for `NAME` allows them all.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ports: Vec<pumice_config::ServicePorts>,
    /// `"tcp"` or `"udp"`. One address and port can have a service of each protocol, under two names.
    ///
    /// Default: `"tcp"`
    #[serde(
        default,
        deserialize_with = "pumice_config::deserialize_ignoring_case",
        skip_serializing_if = "is_default"
    )]
    pub protocol: pumice_wire::Protocol,
    /// What keeps a UDP client at its backend: `"tuple"` (address and port), `"dtls"` or `"quic"` (also the
    /// connection id), or `"none"`.
    ///
    /// Default: `"tuple"`
    #[serde(
        default,
        deserialize_with = "deserialize_option_ignoring_case",
        skip_serializing_if = "is_default"
    )]
    pub affinity: Option<pumice_gateway::Affinity>,
    /// How long a UDP flow with affinity lasts without a datagram, in whole seconds up to 7 days. A change
    /// applies to new flows.
    ///
    /// Default: `"5m"`
    #[serde(default, skip_serializing_if = "is_default")]
    pub idle_timeout: Option<ConfigDuration>,
    /// Required with `"dtls"` or `"quic"`: the 4 to 16 leading bytes that distinguish connection ids.
    /// A change makes backends learn ids again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection_id_length: Option<u8>,
    /// Avoids searches. `{ offset = 1, length = 2 }` names the 1 to 4 big-endian bytes
    /// that are the backend's endpoint identifier.
    #[serde(default, skip_serializing_if = "is_default")]
    pub server_id: Option<pumice_gateway::ServerIdField>,
    /// Who may open a connection: `"inside"` (endpoints with a credential) or `"public"` (anyone). Pumice
    /// warns if the key is missing.
    ///
    /// Default: `"inside"`
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub access: Option<Access>,
    /// Only clients in these prefixes may open a connection.
    ///
    /// An outside client is matched by the source of its packets, and an inside endpoint by its inner
    /// address. An IPv4-mapped prefix stands for its IPv4 form.
    ///
    /// Default: any
    pub allowed_sources: Option<Vec<Prefix>>,
    /// Limits on the connections to this service.
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    /// How a backend is picked: `"consistent-hash"`, `"least-connections"` or `"source-affinity"`.
    ///
    /// Default: `"consistent-hash"`
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub algorithm: Option<Algorithm>,
    /// The time in which the weight of a new or recovered backend rises from 0, up to 24 h.
    ///
    /// Default: `"0s"`
    pub slow_start: Option<ConfigDuration>,
    /// Whether unhealthy backends get connections while no backend is healthy. Turn it off where the health
    /// check selects a role, such as a database primary.
    ///
    /// Default: `true`
    pub fail_open: Option<bool>,
    /// Replaces `plain.holder_timeout` for this service.
    ///
    /// A short timeout resets the clients of a dead backend sooner, but also the clients of a backend that
    /// is paused or cut off for that long.
    ///
    /// Default: `plain.holder_timeout`
    pub holder_timeout: Option<ConfigDuration>,
}

fn get_absent_address() -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, 0).into()
}

fn is_absent_address(address: &SocketAddr) -> bool {
    *address == get_absent_address()
}

impl ServiceConfig {
    /// The tables with one `address` each that this one stands for.
    pub fn expand_ports(&self) -> Vec<Self> {
        let mut template = self.clone();
        let (addresses, lists) = (take(&mut template.addresses), take(&mut template.ports));
        let has_udp = lists.iter().any(|list| !list.protocol.is_tcp());
        let mut entries = Vec::new();
        for list in &lists {
            let mut entry = Self {
                protocol: list.protocol,
                ..template.clone()
            };
            // The keys of UDP are an error only if no port uses them.
            if list.protocol.is_tcp() && has_udp {
                (entry.affinity, entry.idle_timeout) = (None, None);
                (entry.connection_id_length, entry.server_id) = (None, None);
            }
            for (name, port) in list.iter_services(&self.name) {
                entries.extend(addresses.iter().map(|&ip| Self {
                    name: name.clone(),
                    address: (ip, port).into(),
                    ..entry.clone()
                }));
            }
        }
        entries.extend(lists.is_empty().then_some(template));
        entries
    }

    /// The affinity of a UDP service.
    pub fn get_affinity(&self) -> Option<pumice_gateway::Affinity> {
        (!self.protocol.is_tcp()).then(|| self.affinity.unwrap_or(pumice_gateway::Affinity::Tuple))
    }

    /// A public service with consistent hashing and no slow start.
    pub fn new(name: impl Into<String>, address: SocketAddr) -> Self {
        Self {
            name: name.into(),
            address,
            addresses: Vec::new(),
            ports: Vec::new(),
            protocol: Default::default(),
            affinity: None,
            idle_timeout: None,
            connection_id_length: None,
            server_id: None,
            access: Some(Access::Public),
            allowed_sources: None,
            limits: Limits::default(),
            algorithm: None,
            slow_start: None,
            fail_open: None,
            holder_timeout: None,
        }
    }
}

/// One `[[routes]]` table. The longest matching prefix wins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouteConfig {
    /// Inner addresses of outside servers.
    pub prefix: Prefix,
    /// The UDP address of the outside endpoint that serves the prefix.
    pub via: SocketAddr,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7400).into(),
            control: None,
            advertise: None,
            anycast: None,
            wake_from_peer_address: false,
            zone: None,
            admin: None,
            admin_token_file: None,
            admin_read_token_file: None,
            peers: Vec::new(),
            workers: 1,
            key_file: "keys.toml".into(),
            state_directory: None,
            path_mtu: 1280,
            busy_poll: pumice_io::BusyPoll::DEFAULT_TIMEOUT.into(),
            max_batch_delay: Duration::from_millis(3).into(),
            drain_timeout: Duration::from_secs(30).into(),
            drain_quiet_period: Duration::from_millis(1500).into(),
            revoked_endpoints: Vec::new(),
            drained_endpoints: Vec::new(),
            cache: CacheConfig::default(),
            flow_log: None,
            announce: None,
            floating: None,
            xdp: XdpConfig::default(),
            public: PublicPoolConfig::default(),
            services: Vec::new(),
            routes: Vec::new(),
            plain: None,
            egress: Vec::new(),
            outbound_limits: Limits::default(),
        }
    }
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            capacity: 4_000_000,
            idle_timeout: Duration::from_secs(300).into(),
        }
    }
}

impl Default for PublicPoolConfig {
    fn default() -> Self {
        Self {
            addresses: Vec::new(),
            ports: PortRange(1024..=65535),
        }
    }
}

impl PublicPoolConfig {
    /// The public addresses with the IP version of `ip`, times the ports.
    pub(crate) fn count_tuples(&self, ip: IpAddr) -> usize {
        let addresses = self.addresses.iter().flat_map(Prefix::iter_addresses);
        addresses
            .filter(|address| address.is_ipv4() == ip.is_ipv4())
            .count()
            * self.ports.0.len()
    }
}

impl NodeConfig {
    /// Reads and validates the file at `path`, and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = load_toml(path)?;
        config.validate(path)?;
        Ok(Self::resolve_paths(config, path))
    }

    /// The defaults with the `admin` and `admin_token_file` of a file that [`Self::load`] refuses.
    pub fn load_admin_keys(path: &Path) -> Result<Self, ConfigError> {
        let (text, mut config) = (load_text(path)?, Self::default());
        // Each line is parsed alone, since another one may have a syntax error.
        for line_config in text
            .lines()
            .filter_map(|line| parse_toml::<Self>(line, path).ok())
        {
            config.admin = config.admin.or(line_config.admin);
            config.admin_token_file = config.admin_token_file.or(line_config.admin_token_file);
        }
        Ok(Self::resolve_paths(config, path))
    }

    fn resolve_paths(mut config: Self, path: &Path) -> Self {
        config.key_file = resolve_path(path, &config.key_file);
        let flow_log_directory = (config.flow_log.as_mut()).map(|flow_log| &mut flow_log.directory);
        for directory in flow_log_directory
            .into_iter()
            .chain(&mut config.state_directory)
        {
            *directory = resolve_path(path, directory);
            // An empty path can be joined with a name, but neither listed nor synchronized.
            if directory.as_os_str().is_empty() {
                directory.push(".");
            }
        }
        for token_path in
            (config.admin_token_file.iter_mut()).chain(&mut config.admin_read_token_file)
        {
            *token_path = resolve_path(path, token_path);
        }
        if let Some(AdminAddress::Unix(socket_path)) = &mut config.admin {
            *socket_path = resolve_path(path, socket_path);
        }
        config
    }

    /// Reads the token files, if there are any.
    pub fn load_admin_tokens(&self) -> Result<Option<AdminTokens>, ConfigError> {
        let Some(path) = &self.admin_token_file else {
            return Ok(None);
        };
        let (full, mut read_only) = (AdminToken::load(path)?, None);
        if let Some(path) = &self.admin_read_token_file {
            let token = read_only.insert(AdminToken::load(path)?);
            if full.is_presented_by(&token.format_authorization()) {
                let cause = "expected another token than that of `admin_token_file`";
                return Err(ConfigError::for_file(path, cause));
            }
        }
        Ok(Some(AdminTokens { full, read_only }))
    }

    /// Writes this configuration to `path`, without comments.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let text = toml::to_string(self).map_err(|error| ConfigError::for_file(path, error))?;
        std::fs::write(path, text).map_err(|error| ConfigError::for_file(path, error))
    }

    /// `control`, or else the port after `listen`. If `listen` has port 0, so has the result.
    pub fn get_control_address(&self) -> SocketAddr {
        let port = match self.listen.port() {
            0 => 0,
            data_port => data_port.saturating_add(1),
        };
        self.control.unwrap_or((self.listen.ip(), port).into())
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
