//! The routes from gateways to plain peers, whose addresses are real.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use crate::Placement;

/// Each prefix, as an address and a length, with the socket of its peers. They are sorted and disjoint.
#[derive(Clone)]
pub(crate) struct PlainRoutes(pub Vec<((Ipv4Addr, u8), SocketAddrV4)>);

impl PlainRoutes {
    pub fn new(placement: &Placement) -> Self {
        let mut routes = Vec::from_iter(placement.sockets.iter().filter_map(
            |(&socket, &address)| match address {
                SocketAddr::V4(address) => {
                    Some((placement.plan.find_plain_prefix(socket)?, address))
                }
                SocketAddr::V6(_) => None,
            },
        ));
        routes.sort_unstable();
        Self(routes)
    }

    pub fn find_socket(&self, ip: Ipv4Addr) -> Option<SocketAddrV4> {
        let end = self.0.partition_point(|&((first_ip, _), _)| first_ip <= ip);
        let ((first_ip, length), socket) = self.0[end.checked_sub(1)?];
        (ip.to_bits() - first_ip.to_bits() < 1 << (32 - length)).then_some(socket)
    }
}
