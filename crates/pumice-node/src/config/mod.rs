//! The gateway's configuration file. `docs/configuration.md` describes each key.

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
    /// The data address, which identifies this gateway and is the source of all that it forwards.
    pub listen: SocketAddr,
    /// The control address. See [`get_control_address`](Self::get_control_address).
    pub control: Option<SocketAddr>,
    /// Where outside endpoints reach `listen`, if a one-to-one NAT translates it.
    pub advertise: Option<SocketAddr>,
    /// An address that all gateways share. Outside endpoints that send to it are answered from it.
    pub anycast: Option<SocketAddr>,
    /// Whether this gateway wakes an idle device behind a NAT from the address of its dead gateway.
    pub wake_from_peer_address: bool,
    /// The zone whose backends this gateway prefers.
    pub zone: Option<String>,
    /// Where the admin API listens. Without it there is no admin API.
    pub admin: Option<AdminAddress>,
    /// A file with the bearer token that admin requests must carry.
    pub admin_token_file: Option<PathBuf>,
    /// A file with a second token, which allows only requests that change nothing.
    pub admin_read_token_file: Option<PathBuf>,
    /// Control addresses of gateways to join through. This gateway's own is ignored.
    pub peers: Vec<SocketAddr>,
    /// The number of forwarding threads.
    pub workers: usize,
    /// The cluster's key file. In a file, it is relative to that file's directory.
    pub key_file: PathBuf,
    /// Where the cluster configuration is saved. Without it, a start relies on peers, endpoints and the file.
    pub state_directory: Option<PathBuf>,
    /// The largest underlay IP packet that reaches every endpoint unfragmented.
    pub path_mtu: u16,
    /// The longest time that a worker polls for the next datagram instead of sleeping, while nearly
    /// all gaps are shorter. It takes two wake-ups out of a round trip. A worker with many active
    /// peers never polls, so that its CPU time shows its load, and nor does one with `xdp.raw_receive`.
    /// See `journal/adaptive-polling.md`.
    pub busy_poll: ConfigDuration,
    /// The longest that a worker with many active peers lets datagrams collect.
    pub max_batch_delay: ConfigDuration,
    /// The longest time from SIGTERM to exit.
    pub drain_timeout: ConfigDuration,
    /// A drain ends after this long without flow traffic. The default exceeds the usual heartbeat
    /// period, so that idle inside endpoints have also learnt of the drain.
    pub drain_quiet_period: ConfigDuration,
    /// Endpoint identifiers whose credentials are refused.
    pub revoked_endpoints: Vec<u32>,
    /// Identifiers of backends that keep their flows but get no new ones.
    pub drained_endpoints: Vec<u32>,
    /// The session cache.
    pub cache: CacheConfig,
    /// The flow log. Without it there is none.
    pub flow_log: Option<FlowLogConfig>,
    /// Peers without an agent. Without it there are none.
    pub plain: Option<PlainConfig>,
    /// Failover through a routing daemon.
    pub announce: Option<AnnounceConfig>,
    /// Failover through ARP and neighbour discovery.
    pub floating: Option<FloatingConfig>,
    /// In-kernel forwarding.
    pub xdp: XdpConfig,
    /// The source addresses and ports of translated flows.
    pub public: PublicPoolConfig,
    /// The load-balanced addresses.
    pub services: Vec<ServiceConfig>,
    /// Where outside servers are.
    pub routes: Vec<RouteConfig>,
    /// The public addresses of flows to plain servers.
    pub egress: Vec<EgressConfig>,
    /// Limits on the flows of `routes` and `egress`.
    pub outbound_limits: Limits,
}

/// The `[cache]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CacheConfig {
    /// The most cached sessions, over all workers.
    pub capacity: usize,
    /// How long a session stays cached without a packet.
    pub idle_timeout: ConfigDuration,
}

/// The `[flow_log]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowLogConfig {
    /// Where the files go. In a file, it is relative to that file's directory.
    pub directory: PathBuf,
    /// Whether a record reaches the disk before its SYN-ACK is forwarded, so that it survives a
    /// power loss and not only a kill. It is off because the worker's other packets wait for the
    /// disk too. Turn it on where the log is a legal duty; `journal/flow-log.md` has the cost.
    #[serde(default)]
    pub sync: bool,
    /// A file is deleted this long after its last record.
    #[serde(
        default = "FlowLogConfig::get_default_max_age",
        deserialize_with = "pumice_config::deserialize_long_duration"
    )]
    pub max_age: ConfigDuration,
    /// The oldest files are deleted to keep the directory below this, whatever their age.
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
    /// Inner addresses. Every address of a prefix is used.
    pub addresses: Vec<Prefix>,
    /// The ports used on each address.
    pub ports: PortRange,
}

/// One `[[services]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceConfig {
    /// The name that credentials use. Entries with one name share their backends.
    pub name: String,
    /// The inner address (VIP) and port that clients connect to.
    #[serde(
        default = "get_absent_address",
        skip_serializing_if = "is_absent_address"
    )]
    pub address: SocketAddr,
    /// With `ports`, it replaces `address` and `protocol`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub addresses: Vec<std::net::IpAddr>,
    /// Each is a service of its own on all of `addresses`, named `NAME:PORT` or `NAME:udp/PORT`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ports: Vec<pumice_config::ServicePorts>,
    /// TCP or UDP. One address may have a service of each, under two names.
    #[serde(
        default,
        deserialize_with = "pumice_config::deserialize_ignoring_case",
        skip_serializing_if = "is_default"
    )]
    pub protocol: pumice_wire::Protocol,
    /// What keeps a UDP client's datagrams at one backend. The default is the tuple.
    #[serde(
        default,
        deserialize_with = "deserialize_option_ignoring_case",
        skip_serializing_if = "is_default"
    )]
    pub affinity: Option<pumice_gateway::Affinity>,
    /// How long a UDP flow with affinity lasts without a datagram.
    #[serde(default, skip_serializing_if = "is_default")]
    pub idle_timeout: Option<ConfigDuration>,
    /// With the affinity `dtls` or `quic`: how many leading bytes tell the servers' connection ids apart.
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection_id_length: Option<u8>,
    /// Instead of that: the bytes of those ids that are their backend's endpoint identifier.
    #[serde(default, skip_serializing_if = "is_default")]
    pub server_id: Option<pumice_gateway::ServerIdField>,
    /// Who may connect to `address`. Without it, only inside endpoints may, and loading warns.
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub access: Option<Access>,
    /// If present, only these may connect: outside clients by the address that their packets come
    /// from, and inside endpoints by their inner address.
    pub allowed_sources: Option<Vec<Prefix>>,
    /// Limits on the connections to `address`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    /// How backends are picked. It applies to every entry with this name.
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub algorithm: Option<Algorithm>,
    /// The time in which a new backend reaches its weight. It applies to every entry with this name.
    pub slow_start: Option<ConfigDuration>,
    /// Whether unhealthy backends get connections while none is healthy, which is the default. It
    /// applies to every entry with this name.
    pub fail_open: Option<bool>,
    /// Replaces `plain.holder_timeout` for this service. It applies to every entry with this name.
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
    /// The underlay address of the endpoint that serves them.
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
