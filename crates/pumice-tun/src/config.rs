//! The settings of a TUN agent.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;
use pumice_agent::AgentConfig;
use pumice_wire::Protocol;

use super::TunError;
use super::state_file::StateFile;
use pumice::EndpointConfig;
use pumice::offer::OfferSource;
use pumice::underlay::{CREDENTIAL_TIMEOUT, DEFAULT_INNER_IPV4, DEFAULT_INNER_IPV6};

/// The device's name and the files that belong to it.
#[derive(Clone, Debug)]
pub struct TunInstance {
    /// The name of the TUN device.
    pub device: String,
    /// The state file. The default is `/run/pumice/DEVICE.state`.
    pub state_file: Option<PathBuf>,
}

impl TunInstance {
    /// The configured or default state file.
    pub fn get_state_path(&self) -> PathBuf {
        let build_default = || format!("/run/pumice/{}.state", self.device).into();
        self.state_file.clone().unwrap_or_else(build_default)
    }

    /// The Unix socket for queries: the state file's path with `.sock` appended.
    pub fn get_socket_path(&self) -> PathBuf {
        self.get_state_path().with_added_extension("sock")
    }

    pub(super) fn validate_device_name(&self) -> Result<(), TunError> {
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if (1..=15).contains(&self.device.len()) && self.device.bytes().all(is_name_byte) {
            return Ok(());
        }
        Err(TunError::InvalidSetting(format!(
            "device {:?}: expected 1 to 15 letters, digits, `-` or `_`",
            self.device
        )))
    }
}

/// A local port that takes flows from the cluster.
#[derive(Clone, Debug)]
pub struct TunListener {
    /// The port on which a program listens, at an inner address or a wildcard.
    pub port: u16,
    /// TCP, or UDP for a service.
    pub protocol: Protocol,
    /// The service that it is a backend of. An outside server has none.
    pub service: Option<String>,
    /// Its weight and its health check.
    pub offer: OfferSource,
}

/// The settings of [`TunAgent`](super::TunAgent). `docs/agent.md` describes them.
#[derive(Clone, Debug)]
pub struct TunConfig {
    /// The cluster and the identity.
    pub endpoint: EndpointConfig,
    /// The device and its files.
    pub instance: TunInstance,
    /// Destinations whose connections go through the cluster.
    pub routes: Vec<IpNet>,
    /// The protocols that `routes` take. Only an inside endpoint carries others than TCP.
    pub route_protocols: Vec<Protocol>,
    /// The ports that accept flows.
    pub listeners: Vec<TunListener>,
    /// Sets the device up for UDP although no listener needs that yet, so that
    /// [`TunServices`](super::TunServices) can add UDP services.
    pub accepts_udp: bool,
    /// The device's queues, from 1 to 64. Four about double the throughput of several flows and
    /// the cores used, so the command defaults to one. See `journal/tun-agent.md`.
    pub queue_count: u8,
    /// The longest that a packet waits for its batch, while thousands of idle flows resume each second.
    pub max_batch_delay: Duration,
    /// How long flows may continue after a request to stop.
    pub drain_timeout: Duration,
}

impl TunConfig {
    /// The addresses of the device. An outside endpoint gets a default one for each IP version of
    /// `routes` that it has none for.
    pub fn get_inner_addresses(&self) -> Result<Vec<IpAddr>, TunError> {
        let saved_gateways = StateFile::read_gateways(&self.instance.get_state_path());
        let endpoint = self.endpoint.with_gateways(&saved_gateways);
        if let Some(credential) = endpoint.load_credential(CREDENTIAL_TIMEOUT)? {
            return Ok(credential.claims.iter_addresses().collect());
        }
        let mut addresses = self.endpoint.inner_addresses.clone();
        for default in [IpAddr::from(DEFAULT_INNER_IPV4), DEFAULT_INNER_IPV6.into()] {
            let is_needed = self
                .routes
                .iter()
                .any(|route| find_source(&[default], route).is_some());
            if is_needed && addresses.iter().all(|ip| ip.is_ipv4() != default.is_ipv4()) {
                addresses.push(default);
            }
        }
        Ok(addresses)
    }

    /// Whether the agent carries any UDP or ICMP.
    pub(super) fn has_datagrams(&self) -> bool {
        let protocols = self.listeners.iter().map(|listener| &listener.protocol);
        self.accepts_udp || !protocols.chain(&self.route_protocols).all(Protocol::is_tcp)
    }

    /// A seed within a route is allowed if `is_restart`: it may be a gateway that was added since the first start.
    pub(super) fn validate_settings(
        &self,
        agent: &AgentConfig,
        addresses: &[IpAddr],
        is_restart: bool,
    ) -> Result<(), TunError> {
        let fail = |cause: String| Err(TunError::InvalidSetting(cause));
        if !(1..=64).contains(&self.queue_count) {
            return fail(format!(
                "queues: expected 1 to 64, found {}",
                self.queue_count
            ));
        }
        if agent.credential.is_none() && !self.route_protocols.iter().all(Protocol::is_tcp) {
            return fail("route protocols: UDP and ICMP need a credential, since only an inside endpoint carries them".into());
        }
        if agent.credential.is_none() && !self.listeners.is_empty() {
            let has_port = self
                .endpoint
                .bind
                .is_some_and(|address| address.port() != 0);
            if self
                .listeners
                .iter()
                .any(|listener| listener.service.is_some())
            {
                return fail("a backend of a service needs a credential".into());
            } else if !has_port || self.endpoint.inner_addresses.is_empty() {
                return fail(
                    "an outside server needs an inner address, and the bind address that the \
                     gateways' route names"
                        .into(),
                );
            }
        }
        for route in &self.routes {
            let seeds = agent.seeds.iter().filter(|_| !is_restart);
            let mut gateways = seeds.chain(&agent.anycast);
            // The agent's datagrams keep their path, but connections to the gateway's host would not.
            if route.prefix_len() > 0
                && let Some(gateway) = gateways.find(|gateway| route.contains(&gateway.ip()))
            {
                let cause = format!("route {route} contains the gateway {gateway}");
                return Err(TunError::AddressConflict(cause));
            } else if find_source(addresses, route).is_none() {
                return fail(format!(
                    "route {route}: the credential has no address of that IP version"
                ));
            }
        }
        Ok(())
    }
}

/// The one of `addresses` that has the IP version of `route`.
pub(super) fn find_source(addresses: &[IpAddr], route: &IpNet) -> Option<IpAddr> {
    let is_ipv4 = route.addr().is_ipv4();
    addresses.iter().copied().find(|ip| ip.is_ipv4() == is_ipv4)
}
