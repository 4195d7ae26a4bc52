//! The hosts of a run: their endpoints, addresses and network namespaces.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, Mutex};

use pumice_testbed::Namespace;

use crate::record::Transport;

/// The router's address on each of its links.
const ROUTER_IP: &str = "10.3.0.1";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topology {
    /// Proxies and gateways share the loopback device of one namespace.
    Loopback,
    /// Each host is a namespace on its own link to a router, which does ECMP and NAT.
    Routed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Device,
    DeviceBehindNat,
    InternalOpener,
    OutboundOpener,
    OutsideServer,
    Backend,
}

impl Role {
    pub fn is_opener(self) -> bool {
        !matches!(self, Self::OutsideServer | Self::Backend)
    }

    pub fn is_inside(self) -> bool {
        matches!(
            self,
            Self::InternalOpener | Self::OutboundOpener | Self::Backend
        )
    }
}

impl Topology {
    /// The endpoint of each slot. Openers come first.
    pub fn get_slots(self) -> &'static [(Role, Transport)] {
        match self {
            Self::Loopback => &[
                (Role::Device, Transport::Proxy),
                (Role::Device, Transport::Proxy),
                (Role::InternalOpener, Transport::Proxy),
                (Role::OutboundOpener, Transport::Proxy),
                (Role::OutsideServer, Transport::Proxy),
                (Role::Backend, Transport::Proxy),
                (Role::Backend, Transport::Proxy),
                (Role::Backend, Transport::Proxy),
            ],
            Self::Routed => &[
                (Role::Device, Transport::Plain),
                (Role::Device, Transport::Tun),
                (Role::DeviceBehindNat, Transport::Tun),
                (Role::DeviceBehindNat, Transport::Proxy),
                (Role::InternalOpener, Transport::Tun),
                (Role::OutboundOpener, Transport::Tun),
                (Role::OutsideServer, Transport::Plain),
                (Role::Backend, Transport::Tun),
                (Role::Backend, Transport::Tun),
                (Role::Backend, Transport::Proxy),
            ],
        }
    }

    pub fn find_slots(self, matches_role: impl Fn(Role) -> bool) -> Vec<usize> {
        let slots = self.get_slots();
        Vec::from_iter((0..slots.len()).filter(|slot| matches_role(slots[*slot].0)))
    }

    fn get_first_octet(self) -> u8 {
        match self {
            Self::Loopback => 127,
            Self::Routed => 10,
        }
    }

    /// All gateways are in one /24.
    pub fn get_gateway_ip(self, number: u8) -> Ipv4Addr {
        Ipv4Addr::new(self.get_first_octet(), 1, 0, number)
    }

    /// The prefix of every underlay address of `slot`.
    pub fn format_slot_prefix(self, slot: usize) -> String {
        format!("{}.2.{slot}.0/24", self.get_first_octet())
    }

    pub fn get_underlay_address(self, slot: usize, move_count: u8) -> SocketAddrV4 {
        let ip = Ipv4Addr::new(self.get_first_octet(), 2, slot as u8, move_count + 1);
        SocketAddrV4::new(ip, 7500)
    }
}

pub struct Hosts {
    topology: Topology,
    /// The namespace that every packet crosses.
    pub router: Arc<Namespace>,
    namespaces: Mutex<BTreeMap<Ipv4Addr, Arc<Namespace>>>,
}

impl Hosts {
    pub fn new(topology: Topology) -> Self {
        Self {
            topology,
            router: Namespace::create("audit").into(),
            namespaces: Mutex::default(),
        }
    }

    /// The namespace that has `ip`. The first call creates it and links it to the router.
    pub fn get_namespace(&self, ip: Ipv4Addr) -> Arc<Namespace> {
        if self.topology == Topology::Loopback {
            return self.router.clone();
        }
        if let Some(namespace) = self.namespaces.lock().unwrap().get(&ip) {
            return namespace.clone();
        }
        let (namespace, link) = (Arc::new(Namespace::create("host")), format!("to{ip}"));
        let (near, far) = (
            format!("{ROUTER_IP} peer {ip}"),
            format!("{ip} peer {ROUTER_IP}"),
        );
        self.router
            .connect(&link, &[&near], &namespace, "eth0", &[&far]);
        namespace.run(&format!("ip route add default via {ROUTER_IP}"));
        if ip == self.topology.get_gateway_ip(ip.octets()[3]) {
            // XDP on a veth needs a receive ring at its peer, and finished checksums from it.
            self.router
                .run(&format!("ethtool --offload {link} gro on tx off"));
            namespace.enable_forwarding();
        }
        self.namespaces
            .lock()
            .unwrap()
            .insert(ip, namespace.clone());
        namespace
    }
}
