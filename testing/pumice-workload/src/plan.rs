//! What every party derives from a scenario: inner addresses, identities and link profiles.
//!
//! | inner prefix | holder |
//! |---|---|
//! | `10.0.0.0/9` | inside endpoints, by identifier |
//! | `10.128.0.0/9` | servers |
//! | `100.64.0.0/10` | devices |
//! | `172.16.0.0/12` | services |
//! | `198.18.0.0/15` | the public pool |
//!
//! With `ipv6`, each inner address is that IPv4 address in the last 32 bits of `fd00:1::/96`.

mod plain;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use pumice_agent::AgentConfig;
use pumice_check::{
    Direction, Endpoint, FlowId, LinkConditions, Micros, Role, SECOND, Schedule, Steering, Target,
    to_micros,
};
use pumice_wire::{Claims, Credential, EndpointId, InnerAddress, Protocol, ServiceId};

use crate::{Lifetime, Routes, Timeline};

const INSIDE_PREFIX: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const SERVER_PREFIX: Ipv4Addr = Ipv4Addr::new(10, 128, 0, 0);
const DEVICE_PREFIX: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 0);
const DEVICE_ADDRESS_BITS: u32 = 22;
const SERVICE_PREFIX: Ipv4Addr = Ipv4Addr::new(172, 16, 0, 0);
const PUBLIC_PREFIX: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const IPV6_PREFIX: Ipv6Addr = Ipv6Addr::new(0xfd00, 1, 0, 0, 0, 0, 0, 0);
/// The inner port of every backend and server.
pub const LISTEN_PORT: u16 = 443;

/// The underlay addresses of one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayAddresses {
    /// Where flow traffic goes.
    pub data: SocketAddr,
    /// Where heartbeats and gossip go.
    pub control: SocketAddr,
}

/// What a driver adds to the scenario. Every party of a run must use the same values.
#[derive(Clone, Debug)]
pub struct PlanOptions {
    /// The addresses of every gateway that ever runs, by index.
    pub gateways: BTreeMap<u32, GatewayAddresses>,
    /// What endpoints send to under ECMP. The emulated routers replace it, so nothing binds it.
    pub anycast: SocketAddr,
    /// The number of shards, at least 1, that inbound flows are dealt to.
    pub device_shard_count: u32,
    /// Sweep exchanges a second, over all hosts. At least 1.
    pub sweep_rate: u64,
}

/// One [`Host`](crate::Host).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId {
    /// The lifetime. For [`Role::Device`], the index is a shard and the generation is 0.
    pub endpoint: Endpoint,
    /// A device shard or a server has one host for each distinct outside link of its classes.
    /// This is the index of that link, and 0 for an inside endpoint.
    pub profile: u32,
}

/// One underlay address, which successive hosts may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId {
    /// The endpoint or device shard.
    pub target: Target,
    /// See [`Lifetime::address_index`].
    pub address_index: u32,
    /// See [`HostId::profile`].
    pub profile: u32,
}

/// A schedule with its addresses.
#[derive(Debug)]
pub struct Plan {
    /// The flows and events.
    pub schedule: Schedule,
    /// The state of each target over time.
    pub timeline: Timeline,
    /// The gateways that are up, and those that routers and DNS name.
    pub routes: Routes,
    /// The driver's choices.
    pub options: PlanOptions,
    gateway_indices: HashMap<SocketAddr, u16>,
    device_links: Vec<LinkConditions>,
    server_links: Vec<LinkConditions>,
    class_profiles: Vec<u32>,
    /// The number of flows in all earlier classes.
    class_offsets: Vec<u64>,
    server_addresses: BTreeMap<SocketId, IpAddr>,
    sweep_span: Micros,
}

impl Plan {
    /// Derives the plan.
    pub fn new(schedule: Schedule, options: PlanOptions) -> Self {
        let scenario = schedule.scenario();
        let timeline = Timeline::new(&schedule);
        let (mut device_links, mut server_links) = (Vec::new(), Vec::new());
        let (mut class_profiles, mut class_offsets) = (Vec::new(), Vec::new());
        let (mut flow_count, mut long_flow_count) = (0, 0);
        for (index, class) in scenario.flows.iter().enumerate() {
            let mut link = scenario.get_outside_link(class);
            class_profiles.push(match class.direction {
                Direction::Inbound => intern_link(&mut device_links, link),
                Direction::Outbound => {
                    link.shared_hosts = true;
                    intern_link(&mut server_links, link)
                }
                Direction::Internal => 0,
            });
            class_offsets.push(flow_count);
            flow_count += schedule.get_flow_count(index);
            long_flow_count += class.count.unwrap_or(0);
        }
        let gateway_indices = (options.gateways.iter())
            .flat_map(|(&index, gateway)| {
                [gateway.data, gateway.control].map(|address| (address, index as u16))
            })
            .collect();
        let mut plan = Self {
            routes: Routes::new(&timeline, &scenario.cluster),
            sweep_span: long_flow_count.saturating_mul(SECOND) / options.sweep_rate,
            schedule,
            timeline,
            options,
            gateway_indices,
            device_links,
            server_links,
            class_profiles,
            class_offsets,
            server_addresses: BTreeMap::new(),
        };
        let servers = (plan.timeline.iter_targets()).filter(|target| target.role == Role::Server);
        plan.server_addresses = (servers.flat_map(|target| plan.iter_sockets(target)))
            .zip(1..)
            .map(|(socket, offset)| {
                (
                    socket,
                    plan.convert_address(add_offset(SERVER_PREFIX, offset)),
                )
            })
            .collect();
        plan
    }

    /// Returns the number of hosts in one lifetime of an endpoint of `role`.
    pub fn get_profile_count(&self, role: Role) -> u32 {
        match role {
            Role::Gateway => 0,
            Role::Backend | Role::Client => 1,
            Role::Server => self.server_links.len() as u32,
            Role::Device => self.device_links.len() as u32,
        }
    }

    /// Yields every underlay address that the endpoint or device shard `target` ever holds.
    pub fn iter_sockets(&self, target: Target) -> impl Iterator<Item = SocketId> + use<> {
        let last_lifetime = self.timeline.get_lifetimes(target).last();
        let profile_count = self.get_profile_count(target.role);
        (0..=last_lifetime.map_or(0, |lifetime| lifetime.address_index)).flat_map(
            move |address_index| {
                (0..profile_count).map(move |profile| SocketId {
                    target,
                    address_index,
                    profile,
                })
            },
        )
    }

    /// Returns the lifetime of `endpoint`, or `None` for a device shard.
    pub fn find_lifetime(&self, endpoint: Endpoint) -> Option<&Lifetime> {
        (self.timeline.get_lifetimes(endpoint.target)).get(endpoint.generation as usize)
    }

    /// Returns the underlay address that `host` holds.
    pub fn get_socket(&self, host: HostId) -> SocketId {
        SocketId {
            target: host.endpoint.target,
            address_index: (self.find_lifetime(host.endpoint))
                .map_or(0, |lifetime| lifetime.address_index),
            profile: host.profile,
        }
    }

    /// Returns the link between `host` and the gateways.
    pub fn get_link(&self, host: HostId) -> LinkConditions {
        match host.endpoint.target.role {
            Role::Device => self.device_links[host.profile as usize],
            Role::Server => self.server_links[host.profile as usize],
            _ => self.schedule.scenario().get_inside_link(),
        }
    }

    /// Whether `socket` is a device's, behind a NAT.
    pub fn has_nat(&self, socket: SocketId) -> bool {
        socket.target.role == Role::Device
            && self.device_links[socket.profile as usize].symmetric_nat
    }

    /// Returns the index of the gateway that has `address` as its data or control address.
    #[inline]
    pub fn find_gateway(&self, address: SocketAddr) -> Option<u16> {
        self.gateway_indices.get(&address).copied()
    }

    /// Returns the data addresses that DNS gives at `time`.
    pub fn get_seeds(&self, time: Micros) -> Vec<SocketAddr> {
        let indices = self.routes.iter_announced_gateways(time);
        (indices.map(|index| self.options.gateways[&index.into()].data)).collect()
    }

    /// Returns what the credential of `endpoint` must claim, or `None` if it is outside.
    pub fn get_claims(&self, endpoint: Endpoint) -> Option<Claims> {
        let endpoint_id = self.find_lifetime(endpoint)?.endpoint_id;
        let (address, is_ipv6) = (
            get_inside_address(endpoint_id),
            self.schedule.scenario().cluster.ipv6,
        );
        endpoint_id.is_inside().then(|| Claims {
            endpoint_id,
            ipv4: Some(address).filter(|_| !is_ipv6),
            ipv6: is_ipv6.then(|| embed_address(address)),
            services: ([Protocol::Tcp, Protocol::Udp].into_iter())
                .filter_map(|protocol| self.find_service_id(endpoint.target, protocol))
                .collect(),
        })
    }

    /// Whether each flow of `host` comes from a device of its own.
    pub fn is_emulating_devices(&self, host: HostId) -> bool {
        host.endpoint.target.role == Role::Device
            && !self.get_link(host).shared_hosts
            && !self.get_link(host).is_plain
    }

    /// Returns the product's defaults with the scenario's overrides, for a host started at `time`.
    pub fn get_agent_config(&self, credential: Option<Credential>, time: Micros) -> AgentConfig {
        let scenario = self.schedule.scenario();
        let uses_anycast = scenario.cluster.steering != Steering::Endpoint;
        AgentConfig {
            credential,
            seeds: self.get_seeds(time),
            anycast: uses_anycast.then_some(self.options.anycast),
            is_tracing: true,
            attach_backup: scenario.cluster.attach_backup,
            user_timeout: scenario.get_user_timeout(),
            ..AgentConfig::default()
        }
    }

    /// Yields the name and the address of each service.
    pub fn iter_services(&self) -> impl Iterator<Item = (String, InnerAddress)> {
        (0..self.schedule.scenario().cluster.services).map(|index| {
            (
                format_service_name(index, Protocol::Tcp),
                self.get_service_address(index),
            )
        })
    }

    /// Likewise for the UDP services. Each service has one on its address, if the scenario has UDP.
    pub fn iter_udp_services(&self) -> impl Iterator<Item = (String, InnerAddress)> {
        let scenario = self.schedule.scenario();
        (0..scenario.cluster.services * u32::from(scenario.has_udp())).map(|index| {
            (
                format_service_name(index, Protocol::Udp),
                self.get_service_address(index),
            )
        })
    }

    /// Yields the addresses of the translation pool.
    pub fn iter_public_addresses(&self) -> impl Iterator<Item = IpAddr> {
        (0..self.schedule.scenario().cluster.public_addresses)
            .map(|index| self.convert_address(add_offset(PUBLIC_PREFIX, index)))
    }

    /// Yields the route table: each server socket with its inner address. A server that moves
    /// takes a new inner address too, so the table never changes.
    pub fn iter_server_routes(&self) -> impl Iterator<Item = (IpAddr, SocketId)> + '_ {
        (self.server_addresses.iter())
            .filter(|&(&socket, _)| !self.is_plain_socket(socket))
            .map(|(&socket, &address)| (address, socket))
    }

    /// Returns when the sweep exchange of the long flow `flow` is due.
    pub fn get_sweep_time(&self, flow: FlowId) -> Micros {
        let flow_count = self.schedule.get_flow_count(flow.class());
        let delay = u128::from(self.sweep_span) * u128::from(flow.index()) / u128::from(flow_count);
        self.schedule.duration() + delay as Micros
    }

    /// Returns when the last sweep exchange is due.
    pub fn get_sweep_end(&self) -> Micros {
        self.schedule.duration() + self.sweep_span
    }

    /// Returns when a run ends even if some host is not settled.
    pub fn get_time_limit(&self) -> Micros {
        let scenario = self.schedule.scenario();
        let think_times = scenario
            .flows
            .iter()
            .map(|class| to_micros(class.think_time));
        let last_event_end = (scenario.events.iter())
            .filter_map(|event| event.over.map(to_micros))
            .max()
            .map_or(0, |over| self.schedule.duration() + over);
        // The last second lets a timeout that falls on the bound itself be recorded.
        self.get_sweep_end().max(last_event_end)
            + think_times.max().unwrap_or(0)
            + to_micros(scenario.get_user_timeout())
            + 3 * SECOND
    }

    /// Returns a hash of `value` and the scenario's seed.
    pub fn hash_with_seed(&self, value: impl Hash) -> u64 {
        FixedState::default().hash_one((self.schedule.scenario().seed, value))
    }

    /// Returns the shard and the shard count of `host` if it opens flows of `class`.
    pub(crate) fn find_open_shard(&self, host: HostId, class: usize) -> Option<(u64, u64)> {
        let scenario = self.schedule.scenario();
        let Target { role, index } = host.endpoint.target;
        let shard_count = match (role, scenario.flows[class].direction) {
            (Role::Device, Direction::Inbound) if self.class_profiles[class] == host.profile => {
                self.options.device_shard_count
            }
            (Role::Client, Direction::Outbound | Direction::Internal) => scenario.cluster.clients,
            _ => return None,
        };
        Some((index.into(), shard_count.into()))
    }

    /// Whether `flow` connects to the server or the service of `acceptor`.
    pub fn is_destination(&self, acceptor: Target, flow: FlowId) -> bool {
        let is_outbound = self.schedule.get_class(flow).direction == Direction::Outbound;
        let destination = self.schedule.get_destination(flow);
        match acceptor.role {
            Role::Server => is_outbound && destination == acceptor.index,
            _ => !is_outbound && Some(destination) == self.find_service_index(acceptor),
        }
    }

    /// Returns the source address of `flow`. Port 0 lets the agent choose.
    pub(crate) fn get_source(&self, opener: Endpoint, flow: FlowId) -> InnerAddress {
        let (address, port) = match self.find_lifetime(opener) {
            Some(lifetime) => (get_inside_address(lifetime.endpoint_id), 0),
            None => {
                let number = self.class_offsets[flow.class()] + flow.index();
                let offset = (number % (1 << DEVICE_ADDRESS_BITS)) as u32;
                let port = 1024 + (number >> DEVICE_ADDRESS_BITS) % 64_000;
                let profile = self.class_profiles[flow.class()];
                match self.device_links[profile as usize].is_plain {
                    true => {
                        let number = self.get_number_in_shard(flow);
                        self.get_plain_source(opener.target.index, profile, number)
                    }
                    false => (add_offset(DEVICE_PREFIX, offset), port as u16),
                }
            }
        };
        SocketAddr::new(self.convert_address(address), port).into()
    }

    /// Returns the address that `flow` connects to at `time`.
    pub(crate) fn get_destination(&self, flow: FlowId, time: Micros) -> InnerAddress {
        let index = self.schedule.get_destination(flow);
        if self.schedule.get_class(flow).direction != Direction::Outbound {
            return self.get_service_address(index);
        }
        let target = Target::new(Role::Server, index);
        let lifetime = self.timeline.find_latest_lifetime(target, time);
        let socket = SocketId {
            target,
            address_index: lifetime.map_or(0, |lifetime| lifetime.address_index),
            profile: self.class_profiles[flow.class()],
        };
        SocketAddr::new(self.server_addresses[&socket], LISTEN_PORT).into()
    }

    /// Returns the address that `host` listens on, if it is an acceptor.
    pub(crate) fn find_listen_address(&self, host: HostId) -> Option<InnerAddress> {
        let address = match host.endpoint.target.role {
            Role::Backend => self.convert_address(get_inside_address(
                self.find_lifetime(host.endpoint)?.endpoint_id,
            )),
            _ => *self.server_addresses.get(&self.get_socket(host))?,
        };
        Some(SocketAddr::new(address, LISTEN_PORT).into())
    }

    /// Returns the service that `target` offers for `protocol`, if it is a backend.
    pub(crate) fn find_service_id(&self, target: Target, protocol: Protocol) -> Option<ServiceId> {
        let index = (self.find_service_index(target))
            .filter(|_| protocol.is_tcp() || self.schedule.scenario().has_udp())?;
        Some(ServiceId::from_name(&format_service_name(index, protocol)))
    }

    /// Returns the address of the service with `index`.
    pub fn get_service_address(&self, index: u32) -> InnerAddress {
        SocketAddr::new(
            self.convert_address(add_offset(SERVICE_PREFIX, index + 1)),
            LISTEN_PORT,
        )
        .into()
    }

    /// Returns `address` in the scenario's IP version.
    fn convert_address(&self, address: Ipv4Addr) -> IpAddr {
        match self.schedule.scenario().cluster.ipv6 {
            true => embed_address(address).into(),
            false => address.into(),
        }
    }

    fn find_service_index(&self, target: Target) -> Option<u32> {
        self.schedule.scenario().cluster.find_service(target)
    }
}

/// Returns the inner address in the credential of `endpoint_id`.
pub(crate) fn get_inside_address(endpoint_id: EndpointId) -> Ipv4Addr {
    add_offset(INSIDE_PREFIX, endpoint_id.0)
}

fn format_service_name(index: u32, protocol: Protocol) -> String {
    match protocol {
        Protocol::Tcp => format!("service-{index}"),
        _ => format!("{protocol}-service-{index}"),
    }
}

fn embed_address(address: Ipv4Addr) -> Ipv6Addr {
    Ipv6Addr::from_bits(IPV6_PREFIX.to_bits() | u128::from(address.to_bits()))
}

/// Returns the last 32 bits of an inner address, which identify it in either IP version.
pub(crate) fn shorten_address(address: IpAddr) -> Ipv4Addr {
    match address {
        IpAddr::V4(address) => address,
        IpAddr::V6(address) => Ipv4Addr::from_bits(address.to_bits() as u32),
    }
}

fn add_offset(prefix: Ipv4Addr, offset: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(prefix.to_bits() + offset)
}

fn intern_link(links: &mut Vec<LinkConditions>, link: LinkConditions) -> u32 {
    let index = links.iter().position(|known| *known == link);
    index.unwrap_or_else(|| {
        links.push(link);
        links.len() - 1
    }) as u32
}
