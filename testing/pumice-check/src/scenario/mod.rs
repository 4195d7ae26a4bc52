//! The scenario file. `docs/development/lab.md` is the reference for every key.

mod event;
mod network;
mod validation;

use std::path::Path;
use std::time::Duration;

use pumice_config::{ConfigDuration, ConfigError, PortRange, deserialize_ignoring_case};
use serde::{Deserialize, Serialize};

pub use event::*;
pub use network::*;
pub use validation::*;

use crate::{Micros, Schedule, to_micros};

/// A cluster, its load and its faults. Build one in code with `..Default::default()`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Determines every random choice.
    #[serde(default)]
    pub seed: u64,
    /// When the load stops and the sweep starts.
    pub duration: ConfigDuration,
    /// The processes.
    pub cluster: Cluster,
    /// The emulated links.
    #[serde(default)]
    pub network: Networks,
    /// The flow classes.
    #[serde(default)]
    pub flows: Vec<FlowClass>,
    /// The faults and bursts.
    #[serde(default)]
    pub events: Vec<Event>,
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        pumice_config::load_toml::<Self>(path)?.into_validated(path)
    }

    /// Parses and validates `text`. `path` only names the source in errors.
    pub fn parse(text: &str, path: &Path) -> Result<Self, ConfigError> {
        pumice_config::parse_toml::<Self>(text, path)?.into_validated(path)
    }

    fn into_validated(self, path: &Path) -> Result<Self, ConfigError> {
        Schedule::new(self.clone())
            .map_err(|error| ConfigError::for_key(path, error.key, error.cause))?;
        Ok(self)
    }

    /// Whether any class is UDP.
    pub fn has_udp(&self) -> bool {
        self.flows.iter().any(FlowClass::is_udp)
    }

    /// Returns the outside link of `class`: `[network.outside]` with the class's overrides.
    pub fn get_outside_link(&self, class: &FlowClass) -> LinkConditions {
        LinkConditions {
            is_plain: class.peer == PeerKind::Plain || class.is_udp(),
            min_rto: class.min_rto.map_or(DEFAULT_MIN_RTO, Duration::from),
            ..class.network.apply_to(self.get_default_outside_link())
        }
    }

    /// Returns `[network.outside]`, with defaults filled in.
    pub fn get_default_outside_link(&self) -> LinkConditions {
        self.network.outside.apply_to(LinkConditions::default())
    }

    /// Returns `[network.inside]`, with defaults filled in.
    pub fn get_inside_link(&self) -> LinkConditions {
        self.network.inside.apply_to(LinkConditions::default())
    }

    /// Returns the emulated round trip between the two ends of a flow of `class`.
    pub fn get_round_trip(&self, class: &FlowClass) -> Micros {
        let inside = self.get_inside_link();
        let other = match class.direction {
            Direction::Internal => inside,
            Direction::Inbound | Direction::Outbound => self.get_outside_link(class),
        };
        to_micros(inside.rtt) + to_micros(other.rtt)
    }

    /// Returns the endpoints' `user_timeout`: the override, or the product's 120 s.
    pub fn get_user_timeout(&self) -> Duration {
        (self.cluster.user_timeout).map_or(Duration::from_secs(120), Duration::from)
    }
}

/// The `[cluster]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    /// Gateway processes at the start.
    pub gateways: u32,
    /// Worker threads in each gateway.
    pub workers: u32,
    /// Confines each gateway to this many cores, which the rest of the run does not use.
    pub gateway_cores: Option<u32>,
    /// Who chooses a packet's gateway.
    #[serde(deserialize_with = "deserialize_ignoring_case")]
    pub steering: Steering,
    /// How long emulated routers keep using a failed gateway.
    pub detection_delay: ConfigDuration,
    /// The number of zones; see [`Self::find_zone`].
    pub zones: u32,
    /// Inside acceptors at the start; see [`Self::find_service`].
    pub backends: u32,
    /// Service addresses.
    pub services: u32,
    /// If it is above 0, this many backends serve service 0, and the rest share the other services.
    pub large_service_backends: u32,
    /// Backend `i` has the weight at `i` modulo the length.
    pub weights: Vec<u16>,
    /// Inside openers.
    pub clients: u32,
    /// Outside acceptors.
    pub servers: u32,
    /// Inside endpoints that share a process.
    pub endpoints_per_process: u32,
    /// Whether inner addresses are IPv6.
    pub ipv6: bool,
    /// Addresses in the translation pool.
    pub public_addresses: u32,
    /// Ports in the translation pool.
    pub public_ports: PortRange,
    /// Overrides the gateway's default.
    pub cache_idle_timeout: Option<ConfigDuration>,
    /// Overrides the gateway's default.
    pub cache_capacity: Option<u64>,
    /// Overrides the gateway's default.
    pub max_batch_delay: Option<ConfigDuration>,
    /// The endpoints' setting of this name.
    pub attach_backup: bool,
    /// Whether the backends enroll from one group credential, each at an IP address of its own.
    pub group_credential: bool,
    /// Overrides the endpoints' default.
    pub user_timeout: Option<ConfigDuration>,
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            gateways: 1,
            workers: 1,
            gateway_cores: None,
            steering: Steering::Endpoint,
            detection_delay: Duration::from_secs(1).into(),
            zones: 1,
            backends: 0,
            large_service_backends: 0,
            services: 1,
            weights: vec![100],
            clients: 0,
            servers: 0,
            endpoints_per_process: 1,
            ipv6: false,
            public_addresses: 8,
            public_ports: PortRange(1024..=65535),
            cache_idle_timeout: None,
            cache_capacity: None,
            max_batch_delay: None,
            attach_backup: false,
            group_credential: false,
            user_timeout: None,
        }
    }
}

impl Cluster {
    /// Returns the zone of `target`, unless it is outside.
    pub fn find_zone(&self, target: Target) -> Option<u32> {
        target.role.is_in_zone().then(|| target.index % self.zones)
    }

    /// Returns the zone that the product is given for `target`. It has none if there is only one.
    pub fn find_zone_name(&self, target: Target) -> Option<String> {
        let zone = self.find_zone(target).filter(|_| self.zones > 1)?;
        Some(format!("zone-{zone}"))
    }

    /// Returns the index of the service that `target` serves, if it is a backend.
    pub fn find_service(&self, target: Target) -> Option<u32> {
        (target.role == Role::Backend).then(|| {
            match (self.large_service_backends, target.index) {
                (0, index) => index.checked_rem(self.services),
                (count, index) if index < count => Some(0),
                (count, index) => Some(1 + (index - count) % (self.services - 1)),
            }
        })?
    }

    /// Returns the weight of the backend with `index`.
    pub fn get_weight(&self, index: u32) -> u16 {
        self.weights[index as usize % self.weights.len()]
    }
}

/// Who chooses a packet's gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Steering {
    /// The sending agent.
    Endpoint,
    /// Routers that move only a departed gateway's flows.
    Ecmp,
    /// Routers that move nearly all flows on any change.
    EcmpModulo,
}

/// One `[[flows]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowClass {
    /// Names the class in events and in the report.
    pub name: String,
    /// Which kinds of endpoint open and accept.
    #[serde(deserialize_with = "deserialize_ignoring_case")]
    pub direction: Direction,
    /// What the outside end runs.
    #[serde(default, deserialize_with = "deserialize_ignoring_case")]
    pub peer: PeerKind,
    /// The transport. The outside end of a UDP flow is plain, whatever `peer` says.
    #[serde(default, deserialize_with = "deserialize_ignoring_case")]
    pub protocol: FlowProtocol,
    /// A plain peer's shortest retransmission timeout. It has timestamps only with the default.
    pub min_rto: Option<ConfigDuration>,
    /// Long flows, opened evenly. Excludes `rate`.
    pub count: Option<u64>,
    /// Short flows a second. Excludes `count`.
    pub rate: Option<f64>,
    /// When the first flow opens.
    #[serde(default)]
    pub start: ConfigDuration,
    /// When flows stop opening. The default is the scenario's `duration`.
    pub stop: Option<ConfigDuration>,
    /// The size of a request.
    #[serde(default = "get_default_message_bytes")]
    pub request_bytes: u64,
    /// The size of a response.
    #[serde(default = "get_default_message_bytes")]
    pub response_bytes: u64,
    /// The responder's delay between request and response.
    #[serde(default)]
    pub think_time: ConfigDuration,
    /// The period of exchanges after the opening one.
    pub interval: Option<ConfigDuration>,
    /// Who sends requests.
    #[serde(default, deserialize_with = "deserialize_ignoring_case")]
    pub initiator: Initiator,
    /// The Zipf exponent over destinations.
    #[serde(default)]
    pub skew: f64,
    /// The index of the only service or server used.
    pub destination: Option<u32>,
    /// Overrides `[network.outside]`.
    #[serde(default)]
    pub network: Network,
    /// Whether refusals leave the run valid.
    #[serde(default)]
    pub allow_refused: bool,
}

fn get_default_message_bytes() -> u64 {
    64
}

impl FlowClass {
    /// A class with every default. Set `count` or `rate` before use.
    pub fn new(name: impl Into<String>, direction: Direction) -> Self {
        Self {
            peer: PeerKind::Agent,
            protocol: FlowProtocol::Tcp,
            min_rto: None,
            name: name.into(),
            direction,
            count: None,
            rate: None,
            start: ConfigDuration::default(),
            stop: None,
            request_bytes: get_default_message_bytes(),
            response_bytes: get_default_message_bytes(),
            think_time: ConfigDuration::default(),
            interval: None,
            initiator: Initiator::Opener,
            skew: 0.0,
            destination: None,
            network: Network::default(),
            allow_refused: false,
        }
    }

    /// Whether its flows are UDP.
    pub fn is_udp(&self) -> bool {
        self.protocol == FlowProtocol::Udp
    }

    /// Whether each flow closes after its opening exchange.
    pub fn is_short(&self) -> bool {
        self.rate.is_some()
    }
}

/// Which kinds of endpoint open and accept a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// A device to a service.
    Inbound,
    /// A client to a server.
    Outbound,
    /// A client to a service.
    Internal,
}

/// What the outside end of a flow runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerKind {
    /// An agent.
    #[default]
    Agent,
    /// Ordinary TCP in IP.
    Plain,
}

/// The transport of a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FlowProtocol {
    /// TCP.
    #[default]
    Tcp,
    /// UDP, to a service with tuple affinity or through an egress rule.
    Udp,
}

/// Who sends the request of an exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Initiator {
    /// The opener.
    #[default]
    Opener,
    /// The acceptor.
    Acceptor,
    /// The opener on even flow indices, the acceptor on odd ones.
    Alternate,
}
