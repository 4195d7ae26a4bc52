//! A cluster for tests that script each step.

mod crafting;
mod endpoint;
mod flows;
mod network;
mod rotation;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::{Deref, DerefMut};

use pumice_agent::{AgentConfig, Listener, Stack};
use pumice_check::{Micros, SECOND};
use pumice_gateway::{
    ClusterKeys, Counters, GatewayConfig, OutsideRoute, Service, Settings, issue_credential,
};
use pumice_wire::{Claims, Credential, EndpointId, GatewayState, InnerAddress, Instant, ServiceId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use crafting::CraftedSegment;
pub use endpoint::{FlowLog, ScriptedEndpoint};
pub use flows::{Connection, End};
pub use network::{FilterAction, RuleId, ScriptedNetwork};
pub(crate) use rotation::renew_credential;

use crate::cluster::PLAIN_PEER_PORT;
use crate::{Cluster, Gateway, ProcessId, Program};

/// The IPv4 address of the service that every backend offers.
pub const SERVICE: InnerAddress = InnerAddress {
    ip: IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)),
    port: 80,
};
/// The IPv6 address of that service.
pub const SERVICE_V6: InnerAddress = InnerAddress {
    ip: IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 1, 0, 0, 0, 0, 1)),
    port: 80,
};
/// The inner address of the outside server.
pub const SERVER: InnerAddress = InnerAddress {
    ip: IpAddr::V4(Ipv4Addr::new(198, 51, 100, 1)),
    port: 443,
};
/// An address to which no process is bound. Route it with [`FilterAction::Redirect`].
pub const ANYCAST: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 255, 1)), 7000);

const SERVICE_NAME: &str = "web";
const SERVER_UNDERLAY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 3, 0, 1)), 7000);
/// Keeps the inner addresses of outside endpoints apart from those of inside ones.
const FIRST_DEVICE_NUMBER: u32 = 1 << 19;
/// The port on which backends listen.
pub const BACKEND_PORT: u16 = 8080;
/// Longer than the default `user_timeout`, so that any flow has had its result.
const WAIT_TIMEOUT: Micros = 300 * SECOND;

/// A [`Cluster`] with keys, one service, one outside server and helpers for connections.
///
/// Each `*_config` field applies to the processes that start afterwards. With `PUMICE_TRACE=1` in
/// the environment, every datagram is printed.
///
/// ```
/// use pumice_sim::{SERVICE, TestCluster};
///
/// let mut cluster = TestCluster::new();
/// let [first, _] = cluster.add_gateways();
/// cluster.add_backend(1);
/// let device = cluster.add_device();
/// cluster.wait_until_ready();
/// let connection = cluster.connect(device, SERVICE);
/// cluster.kill(first);
/// cluster.exchange(connection.opener, connection.acceptor);
/// ```
pub struct TestCluster {
    cluster: Cluster<ScriptedEndpoint, ScriptedNetwork>,
    /// The gateways' keys, services, routes and pool, which has one address of each IP version.
    pub settings: Settings,
    /// Its addresses are replaced for each gateway.
    pub gateway_config: GatewayConfig,
    /// Its credential is replaced for each endpoint. Without seeds, the running gateways are used.
    pub agent_config: AgentConfig,
    /// Whether each connection of an outside opener comes from a device of its own.
    pub is_emulating_devices: bool,
    /// Whether gateways, backends, clients and devices get IPv6 underlay addresses.
    pub is_underlay_ipv6: bool,
    /// Whether a gateway that starts has the running ones as its peers.
    pub has_membership: bool,
    /// The endpoints' TCP.
    pub tcp_config: pumice_tcp::Config,
    /// The wall clock at time 0, from which an endpoint's epoch starts.
    pub wall_clock_millis: u64,
    /// The same for the gateways that start next.
    pub gateway_wall_clock_millis: u64,
    gateways: Vec<(ProcessId, SocketAddr)>,
    endpoints: Vec<ProcessId>,
    random: ChaCha8Rng,
}

impl Default for TestCluster {
    fn default() -> Self {
        Self::new()
    }
}

impl Deref for TestCluster {
    type Target = Cluster<ScriptedEndpoint, ScriptedNetwork>;

    fn deref(&self) -> &Self::Target {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.cluster
    }
}

impl TestCluster {
    /// A cluster without processes and with the product's defaults.
    pub fn new() -> Self {
        Self::with_seed(0)
    }

    /// Like [`Self::new`], with other random values in every process.
    pub fn with_seed(seed: u64) -> Self {
        let mut settings = Settings::new(ClusterKeys::from_seed([1; 32]));
        let service_id = ServiceId::from_name(SERVICE_NAME);
        settings.services = [SERVICE, SERVICE_V6]
            .map(|address| Service::new_public(service_id, address))
            .into();
        settings.public_addresses = vec![
            [203, 0, 113, 1].into(),
            [0x2001, 0xdb8, 2, 0, 0, 0, 0, 1].into(),
        ];
        settings.routes = vec![OutsideRoute {
            prefix: SERVER.ip.into(),
            underlay: SERVER_UNDERLAY,
        }];
        let mut cluster = Cluster::new(ScriptedNetwork::default());
        cluster.is_tracing = std::env::var_os("PUMICE_TRACE").is_some();
        Self {
            cluster,
            settings,
            gateway_config: GatewayConfig::new(ANYCAST, ANYCAST),
            agent_config: AgentConfig::default(),
            is_emulating_devices: false,
            is_underlay_ipv6: false,
            has_membership: true,
            tcp_config: pumice_tcp::Config::default(),
            wall_clock_millis: 1_800_000_000_000,
            gateway_wall_clock_millis: 1_800_000_000_000,
            gateways: Vec::new(),
            endpoints: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Returns `10.network.x.y:7000` for the 16-bit `index`, or that behind an IPv6 prefix.
    pub fn create_address(&self, network: u8, index: usize) -> SocketAddr {
        let ip = Ipv4Addr::new(10, network, (index >> 8) as u8, index as u8);
        let ip = match self.is_underlay_ipv6 {
            true => Ipv6Addr::from_bits((0xfd01 << 112) + u128::from(ip.to_bits())).into(),
            false => IpAddr::V4(ip),
        };
        SocketAddr::new(ip, 7000)
    }

    /// Starts `COUNT` gateways at new addresses.
    pub fn add_gateways<const COUNT: usize>(&mut self) -> [ProcessId; COUNT] {
        std::array::from_fn(|_| self.start_gateway(self.create_address(0, self.gateways.len() + 1)))
    }

    /// Kills `gateway` if it runs, and starts an empty one at its address.
    pub fn restart_gateway(&mut self, gateway: ProcessId) -> ProcessId {
        self.kill(gateway);
        self.start_gateway(self.get_address(gateway))
    }

    fn start_gateway(&mut self, data_address: SocketAddr) -> ProcessId {
        let mut config = self.gateway_config.clone();
        config.data_address = data_address;
        config.control_address = SocketAddr::new(data_address.ip(), data_address.port() + 1);
        config.expects_peers |= self.has_membership && self.iter_gateways().next().is_some();
        // The cluster is new until an endpoint has had a copy of its configuration.
        let mut agents = self
            .endpoints
            .iter()
            .filter_map(|&id| self.get_endpoint(id));
        if agents.any(|endpoint| endpoint.stack.get_agent().get_config_copy().is_some()) {
            config.discovery_timeout = pumice_gateway::DISCOVERY_TIMEOUT;
        }
        let clock = self.draw_clock();
        config.wall_clock_offset_micros =
            (self.gateway_wall_clock_millis * 1000 + self.now()).wrapping_sub(clock.as_micros());
        let mut gateway = Gateway::new(config, self.settings.clone(), self.random.random(), clock)
            .expect("the settings are valid");
        gateway.anycast_address = ANYCAST;
        let addresses = gateway.get_addresses();
        let id = self.spawn(Program::Gateway(gateway.into()), &addresses, clock);
        self.gateways.push((id, data_address));
        if self.has_membership {
            self.update_membership();
        }
        id
    }

    /// Tells each gateway which gateways run, as SWIM would. Starting a gateway does so too, but
    /// killing one does not.
    pub fn update_membership(&mut self) {
        let peers: Vec<_> = self
            .iter_gateways()
            .map(|gateway| gateway.controller.get_info())
            .collect();
        for &(id, _) in &self.gateways {
            self.cluster.update_gateway(id, |gateway, now| {
                gateway.controller.set_peers(now, peers.clone())
            });
        }
    }

    /// Orders the eviction of `target` at `gateway`.
    pub fn evict(&mut self, gateway: ProcessId, target: pumice_wire::EvictionTarget) {
        self.update_gateway(gateway, |gateway, now| {
            gateway.controller.evict(now, target)
        })
        .expect("the gateway runs");
    }

    /// The running gateways.
    pub fn iter_gateways(&self) -> impl Iterator<Item = &Gateway> {
        self.gateways
            .iter()
            .filter_map(|&(id, _)| self.get_gateway(id))
    }

    /// The processes of the running gateways.
    pub fn list_gateways(&self) -> Vec<ProcessId> {
        let ids = self.gateways.iter().map(|&(id, _)| id);
        ids.filter(|&id| self.get_gateway(id).is_some()).collect()
    }

    /// Sums the counters of the running gateways.
    pub fn sum_counters(&self) -> Counters {
        let mut counters = Counters::default();
        self.iter_gateways()
            .for_each(|gateway| counters += &gateway.sum_counters());
        counters
    }

    /// The data address of a gateway, or the address of a running endpoint.
    pub fn get_address(&self, id: ProcessId) -> SocketAddr {
        match self.gateways.iter().find(|gateway| gateway.0 == id) {
            Some(&(_, address)) => address,
            None => self.get_endpoint(id).expect("the endpoint runs").address,
        }
    }

    /// Starts a backend with the identifier `endpoint_id` at a new address.
    pub fn add_backend(&mut self, endpoint_id: u32) -> ProcessId {
        self.add_backend_at(
            endpoint_id,
            self.create_address(1, self.endpoints.len() + 1),
        )
    }

    /// Starts a backend at `address`. To restart or replace a process, kill it first.
    pub fn add_backend_at(&mut self, endpoint_id: u32, address: SocketAddr) -> ProcessId {
        let id = self.start_endpoint(endpoint_id, address);
        self.listen(id, BACKEND_PORT, Some(ServiceId::from_name(SERVICE_NAME)));
        id
    }

    /// Starts an inside opener with the identifier `endpoint_id`.
    pub fn add_client(&mut self, endpoint_id: u32) -> ProcessId {
        self.start_endpoint(
            endpoint_id,
            self.create_address(1, self.endpoints.len() + 1),
        )
    }

    /// Starts an outside opener.
    pub fn add_device(&mut self) -> ProcessId {
        self.start_endpoint(0, self.create_address(2, self.endpoints.len() + 1))
    }

    /// Starts the outside acceptor of [`SERVER`].
    pub fn add_server(&mut self) -> ProcessId {
        let id = self.start_endpoint(0, SERVER_UNDERLAY);
        self.listen(id, SERVER.port, None);
        id
    }

    /// Starts the host `number` without an agent, which listens on the port of [`SERVER`] and sends
    /// to [`ANYCAST`].
    pub fn add_plain_peer(&mut self, number: u32) -> ProcessId {
        let claims = Self::create_claims(FIRST_DEVICE_NUMBER / 2 + number);
        let addresses = Vec::from_iter(
            claims
                .iter_addresses()
                .map(|ip| SocketAddr::new(ip, PLAIN_PEER_PORT)),
        );
        let config = AgentConfig {
            anycast: Some(ANYCAST),
            is_plain_peer: true,
            ..AgentConfig::default()
        };
        let id = self.spawn_endpoint(config, claims, &addresses);
        self.listen(id, SERVER.port, None);
        id
    }

    /// The claims of the inside endpoint `endpoint_id`.
    pub fn create_claims(endpoint_id: u32) -> Claims {
        Claims {
            endpoint_id: EndpointId(endpoint_id),
            ipv4: Some(Ipv4Addr::from_bits(0xac10_0000 + endpoint_id)),
            ipv6: Some(Ipv6Addr::from_bits(
                (0xfd00 << 112) + u128::from(endpoint_id),
            )),
            services: [ServiceId::from_name(SERVICE_NAME)].into_iter().collect(),
        }
    }

    /// Starts an endpoint that does not listen. It is outside if `endpoint_id` is 0.
    pub fn start_endpoint(&mut self, endpoint_id: u32, address: SocketAddr) -> ProcessId {
        let mut config = self.create_agent_config();
        let claims = Self::create_claims(match endpoint_id {
            0 => FIRST_DEVICE_NUMBER + self.endpoints.len() as u32,
            _ => endpoint_id,
        });
        config.credential = (endpoint_id != 0)
            .then(|| issue_credential(&self.settings.keys.cluster_secret, claims.clone()));
        self.spawn_endpoint(config, claims, &[address])
    }

    /// Starts an inside endpoint with `credential` that does not listen.
    pub fn start_with_credential(
        &mut self,
        credential: Credential,
        address: SocketAddr,
    ) -> ProcessId {
        let (mut config, claims) = (self.create_agent_config(), credential.claims.clone());
        config.credential = Some(credential);
        self.spawn_endpoint(config, claims, &[address])
    }

    fn create_agent_config(&self) -> AgentConfig {
        let mut config = self.agent_config.clone();
        if config.seeds.is_empty() {
            config.seeds = self
                .iter_gateways()
                .map(|gateway| gateway.get_addresses()[0])
                .collect();
        }
        config
    }

    fn spawn_endpoint(
        &mut self,
        config: AgentConfig,
        claims: Claims,
        addresses: &[SocketAddr],
    ) -> ProcessId {
        let (clock, address) = (self.draw_clock(), addresses[0]);
        let is_outside = config.credential.is_none();
        let wall_clock_millis = self.wall_clock_millis + self.now() / 1000;
        let endpoint = ScriptedEndpoint {
            stack: Stack::new(
                config,
                self.tcp_config.clone(),
                self.random.random(),
                wall_clock_millis,
                clock,
            ),
            address,
            claims,
            flows: Vec::new(),
            is_echoing: false,
            is_emulating_devices: self.is_emulating_devices && is_outside,
            changed_flows: Vec::new(),
        };
        self.resume_endpoint(endpoint.into(), addresses, clock)
    }

    /// Runs `endpoint`, which may be a killed process of any cluster, with its clock at `clock`.
    pub fn resume_endpoint(
        &mut self,
        endpoint: Box<ScriptedEndpoint>,
        addresses: &[SocketAddr],
        clock: Instant,
    ) -> ProcessId {
        let id = self.spawn(Program::Endpoint(endpoint), addresses, clock);
        self.endpoints.push(id);
        id
    }

    /// Makes the endpoint `id` accept on `port`, and offer `service` if there is one.
    pub fn listen(&mut self, id: ProcessId, port: u16, service: Option<ServiceId>) {
        let address = InnerAddress {
            ip: Ipv4Addr::UNSPECIFIED.into(),
            port,
        };
        self.update_stack(id, |stack, now| {
            stack.listen(
                now,
                Listener {
                    address,
                    service,
                    weight: 1,
                },
            )
        })
        .expect("the port is free");
    }

    fn draw_clock(&mut self) -> Instant {
        Instant::from_micros(self.random.random_range(0..1000 * SECOND))
    }

    /// Calls `update` with the stack of a running endpoint and its clock.
    pub fn update_stack<R>(
        &mut self,
        id: ProcessId,
        update: impl FnOnce(&mut Stack, Instant) -> R,
    ) -> R {
        self.update_endpoint(id, |endpoint, now| update(&mut endpoint.stack, now))
            .expect("the endpoint runs")
    }

    /// Runs for `duration`.
    pub fn run_for(&mut self, duration: Micros) {
        let time = self.now() + duration;
        self.run_to(time);
    }

    /// Runs until `condition` holds, and returns the time that took. Panics after 300 s.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&Self) -> bool) -> Micros {
        let start = self.now();
        while !condition(self) {
            assert!(
                self.run_step(start + WAIT_TIMEOUT),
                "the condition is false after {WAIT_TIMEOUT} µs"
            );
        }
        self.now() - start
    }

    /// Runs until every gateway is ready, and then for two heartbeat periods.
    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        self.wait_until(|cluster| {
            (cluster.iter_gateways())
                .all(|gateway| gateway.controller.get_state() != GatewayState::Starting)
        });
        self.run_for(2 * pumice_check::to_micros(self.gateway_config.heartbeat_period));
    }

    /// Delivers the held datagrams now, in order.
    pub fn release_held(&mut self) {
        for datagram in std::mem::take(&mut self.network.held) {
            self.inject(0, datagram);
        }
    }

    /// Drops everything that `sender` sends to `receiver`.
    pub fn cut_link(&mut self, sender: ProcessId, receiver: ProcessId) -> RuleId {
        let link = (
            self.get_address(sender).ip(),
            self.get_address(receiver).ip(),
        );
        self.network
            .add_filter(FilterAction::Drop, move |datagram| {
                (datagram.source.ip(), datagram.destination.ip()) == link
            })
    }
}
