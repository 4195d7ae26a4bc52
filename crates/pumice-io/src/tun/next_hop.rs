//! Which route the kernel uses for a UDP datagram. The lookup needs no privilege.

use std::io;
use std::net::IpAddr;

use netlink_packet_route::route::{RouteAttribute, RouteFlags, RouteMessage};
use netlink_packet_route::{IpProtocol, RouteNetlinkMessage};

use super::netlink::Netlink;
use super::routes::{RoutePath, list_paths};
use super::settings::get_family;

/// The devices and routers of one route. Values are equal while the path is the same.
#[derive(Debug, PartialEq, Eq)]
pub struct NextHops(Vec<RouteAttribute>);

impl NextHops {
    /// Looks up the route to `destination`. A multipath route counts as a whole.
    pub fn find(destination: IpAddr) -> io::Result<Self> {
        let mut request = RouteMessage::default();
        request.header.address_family = get_family(destination);
        request.header.destination_prefix_length = ipnet::IpNet::from(destination).prefix_len();
        request.header.flags = RouteFlags::FibMatch;
        request.attributes = vec![
            RouteAttribute::Destination(destination.into()),
            RouteAttribute::IpProtocol(IpProtocol::Udp),
        ];
        let replies = Netlink::open()?.send_request(RouteNetlinkMessage::GetRoute(request), 0)?;
        let attributes = replies.into_iter().flat_map(|reply| match reply {
            RouteNetlinkMessage::NewRoute(route) => route.attributes,
            _ => Vec::new(),
        });
        let is_next_hop = |attribute: &RouteAttribute| {
            use RouteAttribute::{Gateway, MultiPath, Oif, Via};
            matches!(attribute, Gateway(_) | MultiPath(_) | Oif(_) | Via(_))
        };
        Ok(Self(attributes.filter(is_next_hop).collect()))
    }

    /// The route's paths.
    pub fn list_paths(&self) -> Vec<RoutePath> {
        list_paths(&self.0)
    }
}
