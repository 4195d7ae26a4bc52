//! The configuration that a device's routes and policy rules both derive from.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::AddressFamily;
use pumice_wire::Protocol;

/// A device's routing table has this number plus the device's index.
pub(super) const FIRST_TABLE: u32 = 0x5055_0000;
/// The routed prefixes of all agents of a host, so that the longest of them matches.
pub(super) const ROUTE_TABLE: u32 = FIRST_TABLE - 1;
pub(super) const MAIN_TABLE: u32 = libc::RT_TABLE_MAIN as u32;

/// The expected configuration of a device.
#[derive(Clone, Debug)]
pub struct DeviceSettings {
    /// The MTU of the device, which IPv6 needs to be at least 1,280.
    pub mtu: u16,
    /// The MTU of its IPv4 routes.
    pub ipv4_mtu: u16,
    /// At most one of each IP version. Every packet from one to another host uses the device.
    pub addresses: Vec<IpAddr>,
    /// The prefixes, without host bits, whose connections use the device.
    pub routes: Vec<IpNet>,
    /// The protocols that `routes` take.
    pub protocols: Vec<Protocol>,
    /// Whether the device carries any UDP or ICMP, so that it takes packets of `DATAGRAM_MTU`.
    pub has_datagrams: bool,
    /// The UDP destination ports that keep their former path, at one address or at all: those that the agent uses.
    pub exempt_ports: BTreeSet<(Option<IpAddr>, u16)>,
    /// The source ports for which a default route takes UDP: those of [`read_ephemeral_ports`](super::read_ephemeral_ports).
    pub ephemeral_ports: Vec<(u16, u16)>,
    /// Whether the packets that a [`ContainerTable`](super::ContainerTable) marks use the device.
    pub has_container_rules: bool,
}

/// That of Ethernet, which programs assume. QUIC needs at least 1,228 bytes without fragmentation.
pub(super) const DATAGRAM_MTU: u16 = 1500;

impl DeviceSettings {
    /// Whether `routes` has the default route for the IP version of `ip`.
    pub fn has_default_route(&self, ip: IpAddr) -> bool {
        self.routes.contains(&IpNet::new_assert(ip, 0).trunc())
    }

    /// The MTU of the device and its routes, if it is raised for datagrams. TCP then keeps its segment size.
    pub(super) fn get_raised_mtu(&self) -> Option<u16> {
        self.has_datagrams.then_some(self.mtu.max(DATAGRAM_MTU))
    }
}

pub(super) fn get_family(ip: IpAddr) -> AddressFamily {
    match ip {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    }
}
