//! The machines of a run, and the file that lists them.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::Path;
use std::time::Duration;

use pumice_check::Role;
use pumice_config::{ConfigDuration, ConfigError, PortRange, deserialize_ignoring_case};
use serde::{Deserialize, Serialize};

use crate::TrunkOptions;

/// Below Linux's ephemeral range, where other programs' wildcard sockets are.
const LAST_LOCAL_PORT: u16 = 32_767;
/// A sweep exchange costs about 80 µs over all processes, so this takes a quarter of each core.
const SWEEP_RATE_PER_CORE: u64 = 3000;
const MAX_UDP_PAYLOAD_BYTES: u16 = 65_507;
const ALL_ROLES: [Role; 5] = [
    Role::Gateway,
    Role::Backend,
    Role::Client,
    Role::Server,
    Role::Device,
];

/// One machine of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The supervisor's address. The machine's other sockets take the following ports, and on
    /// loopback the following addresses once the ports are used up.
    pub address: SocketAddr,
    /// The highest port that the run may bind.
    pub last_port: u16,
    /// The cores that the run may use.
    pub core_count: u32,
    /// What it runs.
    pub roles: Vec<Role>,
    /// Whether it has no supervisor: the operator starts and kills its gateways.
    pub is_external: bool,
    /// The `xdp.interfaces` of its gateway. An interface takes only one gateway's program.
    pub xdp_interfaces: Vec<String>,
}

impl Machine {
    /// A machine with every role.
    pub fn new(address: SocketAddr, core_count: u32) -> Self {
        Self {
            address,
            last_port: LAST_LOCAL_PORT,
            core_count,
            roles: ALL_ROLES.into(),
            is_external: false,
            xdp_interfaces: Vec::new(),
        }
    }

    /// Whether it may run an endpoint or a device.
    pub(crate) fn has_endpoints(&self) -> bool {
        self.roles.iter().any(|&role| role != Role::Gateway)
    }

    /// Returns the most threads that the processes of one endpoint role get together.
    pub(crate) fn get_thread_budget(&self) -> u32 {
        match self.roles.len() {
            1 => self.core_count,
            _ => (self.core_count * 3 / 8).max(1),
        }
    }
}

/// Where a run takes place. Every host of the run must have the same list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostList {
    /// The machines, by index.
    pub machines: Vec<Machine>,
    /// The largest difference between the clocks of two machines.
    pub clock_tolerance: Duration,
    /// Sweep exchanges a second, over all machines.
    pub sweep_rate: u64,
    /// Set if the run's traffic takes the trunk.
    pub trunk: Option<TrunkOptions>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct HostListFile {
    ports: PortRange,
    clock_tolerance: ConfigDuration,
    sweep_rate: Option<NonZeroU64>,
    trunk: Option<TrunkOptions>,
    hosts: Vec<HostEntry>,
}

impl Default for HostListFile {
    fn default() -> Self {
        Self {
            ports: PortRange(10_000..=16_383),
            clock_tolerance: ConfigDuration(Duration::from_millis(50)),
            sweep_rate: None,
            trunk: None,
            hosts: Vec::new(),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HostEntry {
    address: String,
    cores: NonZeroU32,
    roles: Option<Vec<RoleName>>,
    #[serde(default)]
    external: bool,
    #[serde(default)]
    xdp_interfaces: Vec<String>,
}

#[derive(Deserialize)]
struct RoleName(#[serde(deserialize_with = "deserialize_ignoring_case")] Role);

impl HostList {
    /// A list of `machines` that share one clock.
    pub fn new(machines: Vec<Machine>) -> Self {
        let core_counts = machines.iter().map(|machine| u64::from(machine.core_count));
        Self {
            sweep_rate: SWEEP_RATE_PER_CORE * core_counts.sum::<u64>().max(1),
            clock_tolerance: Duration::ZERO,
            trunk: None,
            machines,
        }
    }

    /// Reads and validates the file at `path`, and resolves its host names.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: HostListFile = pumice_config::load_toml(path)?;
        let mut machines: Vec<Machine> = Vec::new();
        for (index, entry) in file.hosts.into_iter().enumerate() {
            let create_error = |key: &str, cause: String| {
                ConfigError::for_key(path, format!("hosts[{index}].{key}"), cause)
            };
            let name = entry.address.as_str();
            let address = ((name, *file.ports.0.start()).to_socket_addrs())
                .map(Iterator::min)
                .map_err(|error| create_error("address", format!("{name:?}: {error}")))?
                .ok_or_else(|| create_error("address", format!("{name:?} has no address")))?;
            if let Some(other) = machines.iter().position(|other| other.address == address) {
                let cause = format!("{} is also the address of host {other}", address.ip());
                return Err(create_error("address", cause));
            }
            let roles: BTreeSet<_> = match entry.roles {
                Some(names) => names.into_iter().map(|name| name.0).collect(),
                None => ALL_ROLES.into(),
            };
            let machine = Machine {
                address,
                last_port: *file.ports.0.end(),
                core_count: entry.cores.get(),
                roles: roles.into_iter().collect(),
                is_external: entry.external,
                xdp_interfaces: entry.xdp_interfaces,
            };
            if machine.is_external && machine.has_endpoints() {
                let cause = "an external host must have roles = [\"gateway\"]";
                return Err(create_error("roles", cause.into()));
            }
            if file.trunk.is_some() && !machine.xdp_interfaces.is_empty() {
                let cause = "the trunk creates the gateways' interfaces; use trunk.xdp";
                return Err(create_error("xdp_interfaces", cause.into()));
            }
            machines.push(machine);
        }
        if !machines.iter().any(Machine::has_endpoints) {
            let cause = "no host has a role other than gateway";
            return Err(ConfigError::for_key(path, "hosts", cause));
        }
        if (file.trunk).is_some_and(|trunk| trunk.datagram_bytes > MAX_UDP_PAYLOAD_BYTES) {
            let cause = format!("a UDP datagram holds at most {MAX_UDP_PAYLOAD_BYTES} bytes");
            return Err(ConfigError::for_key(path, "trunk.datagram_bytes", cause));
        }
        let defaults = Self::new(machines);
        Ok(Self {
            clock_tolerance: file.clock_tolerance.0,
            sweep_rate: file.sweep_rate.map_or(defaults.sweep_rate, NonZeroU64::get),
            trunk: file.trunk,
            ..defaults
        })
    }

    /// Returns how many of the machines before `end_index` have a supervisor.
    pub(crate) fn count_supervisors(&self, end_index: usize) -> u32 {
        let machines = self.machines.iter().take(end_index);
        machines.filter(|machine| !machine.is_external).count() as u32
    }
}
