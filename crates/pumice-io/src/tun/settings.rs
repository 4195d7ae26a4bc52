//! The configuration that a device's routes and policy rules both derive from.

use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::AddressFamily;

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
}

pub(super) fn get_family(ip: IpAddr) -> AddressFamily {
    match ip {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    }
}
