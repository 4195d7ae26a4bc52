//! Underlay addresses. Each target has one host, and a move changes only its port.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use pumice_check::Target;
use pumice_workload::SocketId;

use crate::Datagram;

pub const DATA_PORT: u16 = 7000;
pub const CONTROL_PORT: u16 = 6999;

/// Gateways are in 10.0/16, backends in 10.1/16, clients in 10.2/16, servers in 10.3/16 and
/// devices in 10.4/16, or in the same order under `fd00::/16`.
pub fn get_host_address(target: Target, is_ipv6: bool) -> IpAddr {
    let (role, index) = (target.role as u16, target.index as u16);
    match is_ipv6 {
        true => Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, role + 1, index).into(),
        false => Ipv4Addr::new(10, role as u8, (index >> 8) as u8, index as u8).into(),
    }
}

fn is_control_address(address: SocketAddr) -> bool {
    address.port() == CONTROL_PORT
}

pub fn is_control_datagram(datagram: &Datagram) -> bool {
    is_control_address(datagram.source)
        || is_control_address(datagram.destination)
        || datagram.is_lease_traffic()
}

pub fn get_socket_address(socket: SocketId, is_ipv6: bool) -> SocketAddr {
    let port = DATA_PORT + (100 * socket.profile + socket.address_index) as u16;
    SocketAddr::new(get_host_address(socket.target, is_ipv6), port)
}
