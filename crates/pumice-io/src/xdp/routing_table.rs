//! Reads the kernel's links, neighbours and routes over netlink.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_core::{
    Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::link::{LinkAttribute, LinkMessage};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteMetric,
    RouteMetricLock, RouteNextHopAttribute, RouteNextHopFlags, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;

/// The kernel fills at most this much of a buffer with one part of a dump.
const DUMP_BUFFER_BYTES: usize = 32 << 10;
/// The default of `gc_thresh1`, below which the kernel collects no neighbour entry.
const MAX_SMALL_TABLE_LENGTH: usize = 128;

pub(super) type MacAddress = [u8; 6];

/// What decides the link-layer header of a datagram of one IP version.
#[derive(Debug, Default)]
pub(super) struct RoutingTable {
    /// The address and the MTU of each of the program's interfaces, by index.
    pub interfaces: HashMap<u32, (MacAddress, u32)>,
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
    /// Fails if one table has more than `max_count` entries.
    pub fn read(interface_names: &[String], is_ipv4: bool, max_count: usize) -> io::Result<Self> {
        let (mut neighbour, mut route) = (NeighbourMessage::default(), RouteMessage::default());
        neighbour.header.family = match is_ipv4 {
            true => AddressFamily::Inet,
            false => AddressFamily::Inet6,
        };
        route.header.address_family = neighbour.header.family;
        let requests = [
            RouteNetlinkMessage::GetLink(LinkMessage::default()),
            RouteNetlinkMessage::GetNeighbour(neighbour),
            RouteNetlinkMessage::GetRoute(route),
        ];
        let (socket, mut table) = (Socket::new(libc::NETLINK_ROUTE)?, Self::default());
        for request in requests {
            dump_table(&socket, request, max_count, |message| match message {
                RouteNetlinkMessage::NewLink(link) => {
                    table.interfaces.extend(parse_link(&link, interface_names));
                }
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
        if table.neighbours.len() > MAX_SMALL_TABLE_LENGTH {
            table.remove_stale_hosts();
        }
        Ok(table)
    }

    /// Leaves the stale neighbours that are not routers to the kernel, which verifies those in use and
    /// collects the others. It cannot collect one that [`Self::verify_stale_neighbours`] keeps fresh.
    fn remove_stale_hosts(&mut self) {
        let paths = self.routes.iter().flat_map(|route| &route.paths);
        let routers: HashSet<_> = (paths.filter_map(|&(index, ip)| Some((index, ip?)))).collect();
        for key in (self.stale_neighbours).extract_if(.., |key| !routers.contains(key)) {
            self.neighbours.remove(&key);
        }
    }

    /// Makes the kernel verify the stale neighbours on the program's interfaces. It does not see the
    /// frames that are sent to them.
    pub fn verify_stale_neighbours(&self) -> io::Result<()> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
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

fn send_request(socket: &Socket, request: RouteNetlinkMessage, flags: u16) -> io::Result<()> {
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_REQUEST | flags;
    let mut buffer = Vec::new();
    (NetlinkMessage::new(header, request.into()).emit(&mut buffer)).map_err(io::Error::other)?;
    socket.send(&buffer, 0).map(drop)
}

fn dump_table(
    socket: &Socket,
    request: RouteNetlinkMessage,
    max_count: usize,
    mut handle_message: impl FnMut(RouteNetlinkMessage),
) -> io::Result<()> {
    send_request(socket, request, NLM_F_DUMP)?;
    let (mut buffer, mut unread) = (vec![0; DUMP_BUFFER_BYTES], 0..0);
    for _ in 0..=max_count {
        if unread.is_empty() {
            unread = 0..socket.recv(&mut buffer, 0)?.min(buffer.len());
        }
        let message = NetlinkMessage::deserialize(&buffer[unread.clone()]);
        let (header, payload) = message.map_err(io::Error::other)?.into_parts();
        unread.start += (header.length as usize).next_multiple_of(4);
        match payload {
            NetlinkPayload::InnerMessage(message) => handle_message(message),
            NetlinkPayload::Error(error) => return Err(error.to_io()),
            NetlinkPayload::Done(_) => return Ok(()),
            _ => {}
        }
    }
    let message = format!("more than {max_count} links, neighbours or routes");
    Err(io::Error::other(message))
}

fn parse_link(link: &LinkMessage, interface_names: &[String]) -> Option<(u32, (MacAddress, u32))> {
    let (mut is_listed, mut mac, mut mtu) = (false, None, None);
    for attribute in &link.attributes {
        match attribute {
            LinkAttribute::IfName(name) => is_listed = interface_names.contains(name),
            LinkAttribute::Mtu(value) => mtu = Some(*value),
            LinkAttribute::Address(bytes) => mac = bytes.as_slice().try_into().ok(),
            _ => {}
        }
    }
    is_listed.then_some((link.header.index, (mac?, mtu?)))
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
            RouteAttribute::Via(_) | RouteAttribute::Encap(_) => is_plain = false,
            RouteAttribute::MultiPath(hops) => {
                let unusable = RouteNextHopFlags::Dead | RouteNextHopFlags::LinkDown;
                let live_hops = hops.iter().filter(|hop| !hop.flags.intersects(unusable));
                paths.extend(live_hops.filter_map(|hop| match &hop.attributes[..] {
                    [RouteNextHopAttribute::Gateway(address)] => {
                        Some((hop.interface_index, Some(convert_address(address)?)))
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
