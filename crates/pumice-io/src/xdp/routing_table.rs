//! Reads the kernel's neighbours and routes over netlink.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteMetric,
    RouteMetricLock, RouteNextHopAttribute, RouteNextHopFlags, RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::link::MacAddress;
use super::netlink::{dump_table, open_socket, send_request};

/// The default of `gc_thresh1`, below which the kernel collects no neighbour entry.
const MAX_SMALL_TABLE_LENGTH: usize = 128;

/// What decides the link-layer header of a datagram of one IP version.
#[derive(Debug, Default)]
pub(super) struct RoutingTable {
    /// The address and the MTU of each of the program's interfaces, by index.
    pub interfaces: BTreeMap<u32, (MacAddress, u32)>,
    /// The resolved neighbours, by interface index and IP address.
    pub neighbours: HashMap<(u32, IpAddr), MacAddress>,
    /// The routes of the tables `local` and `main`, with the exceptions that ICMP has created.
    pub routes: Vec<Route>,
    /// Those of `neighbours` that the kernel verifies only when it next sends to them.
    pub stale_neighbours: Vec<(u32, IpAddr)>,
}

#[derive(Debug)]
pub(super) struct Route {
    pub prefix: IpNet,
    /// The lowest wins among the routes of one prefix. An exception has `None`.
    pub priority: Option<u32>,
    /// The configured or discovered MTU, or `u32::MAX`.
    pub mtu: u32,
    /// Each is an interface index and a router, which an on-link route lacks. There is no path
    /// if the route is not plain unicast, has lost its link, or has a locked MTU, which clears DF.
    pub paths: Vec<(u32, Option<IpAddr>)>,
}

impl RoutingTable {
    /// Reads the routes of one IP version through `interfaces`.
    pub fn read(interfaces: BTreeMap<u32, (MacAddress, u32)>, is_ipv4: bool) -> io::Result<Self> {
        let mut route = RouteMessage::default();
        route.header.address_family = match is_ipv4 {
            true => AddressFamily::Inet,
            false => AddressFamily::Inet6,
        };
        let requests = [
            // An IPv4 route may have an IPv6 router (RFC 8950), so this names no version.
            RouteNetlinkMessage::GetNeighbour(NeighbourMessage::default()),
            RouteNetlinkMessage::GetRoute(route),
        ];
        let mut table = Self {
            interfaces,
            ..Self::default()
        };
        for request in requests {
            dump_table(request, |message| match message {
                RouteNetlinkMessage::NewNeighbour(neighbour) => {
                    let entry = parse_neighbour(&neighbour);
                    // Another flag marks an entry that a daemon maintains, and a request would clear it.
                    let header = &neighbour.header;
                    let is_stale = header.state == NeighbourState::Stale
                        && NeighbourFlags::Router.contains(header.flags);
                    (table.stale_neighbours).extend(entry.filter(|_| is_stale).map(|(key, _)| key));
                    table.neighbours.extend(entry);
                }
                RouteNetlinkMessage::NewRoute(route) => table.routes.extend(parse_route(&route)),
                _ => {}
            })?;
        }
        table.remove_unused_hosts(is_ipv4);
        Ok(table)
    }

    /// Among the neighbours that are not routers, removes those of the other IP version. From a large table
    /// it also removes the stale ones, since the kernel cannot collect an entry that
    /// [`Self::verify_stale_neighbours`] keeps fresh.
    fn remove_unused_hosts(&mut self, is_ipv4: bool) {
        let paths = self.routes.iter().flat_map(|route| &route.paths);
        let routers: HashSet<_> = (paths.filter_map(|&(index, ip)| Some((index, ip?)))).collect();
        (self.neighbours).retain(|key, _| key.1.is_ipv4() == is_ipv4 || routers.contains(key));
        if self.neighbours.len() > MAX_SMALL_TABLE_LENGTH {
            for key in (self.stale_neighbours.iter()).filter(|key| !routers.contains(key)) {
                self.neighbours.remove(key);
            }
        }
        (self.stale_neighbours).retain(|key| self.neighbours.contains_key(key));
    }

    /// Makes the kernel verify the stale neighbours on the program's interfaces. It does not see the
    /// frames that are sent to them.
    pub fn verify_stale_neighbours(&self) -> io::Result<()> {
        let socket = open_socket()?;
        for &(interface_index, ip) in &self.stale_neighbours {
            if !self.interfaces.contains_key(&interface_index) {
                continue;
            }
            let (family, address) = match ip {
                IpAddr::V4(ip) => (AddressFamily::Inet, NeighbourAddress::Inet(ip)),
                IpAddr::V6(ip) => (AddressFamily::Inet6, NeighbourAddress::Inet6(ip)),
            };
            let mut request = NeighbourMessage::default();
            (request.header.family, request.header.ifindex) = (family, interface_index);
            request.header.flags = NeighbourFlags::Use;
            request
                .attributes
                .push(NeighbourAttribute::Destination(address));
            // The only expected error, for an entry that has gone meanwhile, needs no handling.
            send_request(&socket, RouteNetlinkMessage::NewNeighbour(request), 0)?;
        }
        Ok(())
    }
}

/// The kernel reports a link-layer address only while it would use it.
fn parse_neighbour(neighbour: &NeighbourMessage) -> Option<((u32, IpAddr), MacAddress)> {
    let (mut ip, mut mac) = (None, None);
    for attribute in &neighbour.attributes {
        match attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(v4)) => ip = Some((*v4).into()),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(v6)) => ip = Some((*v6).into()),
            NeighbourAttribute::LinkLayerAddress(bytes) => mac = bytes.as_slice().try_into().ok(),
            _ => {}
        }
    }
    Some(((neighbour.header.ifindex, ip?), mac?))
}

fn parse_route(route: &RouteMessage) -> Option<Route> {
    let header = &route.header;
    if ![RouteHeader::RT_TABLE_MAIN, libc::RT_TABLE_LOCAL].contains(&header.table) {
        return None;
    }
    let mut destination = match header.address_family {
        AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
        AddressFamily::Inet6 => Ipv6Addr::UNSPECIFIED.into(),
        _ => return None,
    };
    let mut is_plain = header.kind == RouteType::Unicast
        && header.tos == 0
        && header.source_prefix_length == 0
        && !header
            .flags
            .intersects(RouteFlags::Dead | RouteFlags::LinkDown);
    let (mut interface_index, mut router, mut priority, mut paths) = (None, None, 0, Vec::new());
    let mut mtu = u32::MAX;
    for attribute in &route.attributes {
        match attribute {
            RouteAttribute::Metrics(metrics) => {
                for metric in metrics {
                    match metric {
                        RouteMetric::Mtu(value @ 1..) => mtu = *value,
                        RouteMetric::Lock(locks) => {
                            is_plain &= !locks.contains(RouteMetricLock::Mtu)
                        }
                        _ => {}
                    }
                }
            }
            RouteAttribute::Destination(address) => destination = convert_address(address)?,
            RouteAttribute::Oif(index) => interface_index = Some(*index),
            RouteAttribute::Gateway(address) => router = convert_address(address),
            RouteAttribute::Priority(value) => priority = *value,
            RouteAttribute::Via(RouteVia::Inet6(ip)) => router = Some((*ip).into()),
            RouteAttribute::Via(_) | RouteAttribute::Encap(_) => is_plain = false,
            RouteAttribute::MultiPath(hops) => {
                let unusable = RouteNextHopFlags::Dead | RouteNextHopFlags::LinkDown;
                let live_hops = hops.iter().filter(|hop| !hop.flags.intersects(unusable));
                paths.extend(live_hops.filter_map(|hop| match &hop.attributes[..] {
                    [RouteNextHopAttribute::Gateway(address)] => {
                        Some((hop.interface_index, Some(convert_address(address)?)))
                    }
                    [RouteNextHopAttribute::Via(RouteVia::Inet6(ip))] => {
                        Some((hop.interface_index, Some((*ip).into())))
                    }
                    _ => None,
                }));
            }
            _ => {}
        }
    }
    paths.extend(interface_index.map(|index| (index, router)));
    paths.retain(|_| is_plain);
    Some(Route {
        prefix: IpNet::new(destination, header.destination_prefix_length).ok()?,
        priority: (!header.flags.contains(RouteFlags::Cloned)).then_some(priority),
        mtu,
        paths,
    })
}

fn convert_address(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(ip) => Some(ip.into()),
        RouteAddress::Inet6(ip) => Some(ip.into()),
        _ => None,
    }
}
