//! The parts of a route message.

use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteNextHopAttribute, RouteType, RouteVia,
};

use super::settings::get_family;

/// One path of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoutePath {
    /// The index of the output interface.
    pub interface_index: u32,
    /// The next router, unless the destination is on the link.
    pub router: Option<IpAddr>,
}

/// A unicast route without a path.
pub(super) fn build_route(prefix: IpNet, table: u32, metric: u32) -> RouteMessage {
    let mut route = RouteMessage::default();
    route.header.address_family = get_family(prefix.addr());
    route.header.destination_prefix_length = prefix.prefix_len();
    route.header.kind = RouteType::Unicast;
    route.attributes = vec![
        RouteAttribute::Table(table),
        RouteAttribute::Destination(prefix.network().into()),
        RouteAttribute::Priority(metric),
    ];
    route
}

/// The paths that the `attributes` of a route name.
pub(super) fn list_paths(attributes: &[RouteAttribute]) -> Vec<RoutePath> {
    let (mut interface_index, mut router) = (None, None);
    for attribute in attributes {
        match attribute {
            RouteAttribute::Oif(index) => interface_index = Some(*index),
            RouteAttribute::Gateway(address) => router = convert_address(address),
            RouteAttribute::Via(via) => router = convert_via(via),
            RouteAttribute::MultiPath(hops) => {
                return Vec::from_iter(hops.iter().map(|hop| RoutePath {
                    interface_index: hop.interface_index,
                    router: hop.attributes.iter().find_map(|attribute| match attribute {
                        RouteNextHopAttribute::Gateway(address) => convert_address(address),
                        RouteNextHopAttribute::Via(via) => convert_via(via),
                        _ => None,
                    }),
                }));
            }
            _ => {}
        }
    }
    Vec::from_iter(interface_index.map(|interface_index| RoutePath {
        interface_index,
        router,
    }))
}

fn convert_address(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(ip) => Some(ip.into()),
        RouteAddress::Inet6(ip) => Some(ip.into()),
        _ => None,
    }
}

fn convert_via(via: &RouteVia) -> Option<IpAddr> {
    match *via {
        RouteVia::Inet(ip) => Some(ip.into()),
        RouteVia::Inet6(ip) => Some(ip.into()),
        _ => None,
    }
}
