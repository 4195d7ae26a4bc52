//! A network device's addresses and routes (`rtnetlink(7)`).

use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::RouteNetlinkMessage::{
    self, DelLink, DelRoute, GetAddress, GetLink, GetRoute, NewAddress, NewLink, NewQdisc, NewRoute,
};
use netlink_packet_route::address::{AddressAttribute, AddressHeaderFlags, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteMetric, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage};

use super::netlink::Netlink;
use super::policy_rules::{delete_rules, update_rules};
use super::settings::{DeviceSettings, FIRST_TABLE, MAIN_TABLE, get_family};
use crate::socket::check_result;

/// Packets that wait for the agent: the most that every kernel accepts. The agent cannot resend a
/// packet that it never read, so each one dropped here costs a retransmission timeout.
const QUEUE_LENGTH: u32 = 32_767;

const MIN_IPV6_MTU: u16 = 1280;

/// A network device, as it was when it was found. Every change outlives this value.
pub struct Device {
    netlink: Netlink<RouteNetlinkMessage>,
    link: LinkMessage,
}

impl Device {
    /// The device called `name`, if there is one.
    pub fn find(name: &str) -> io::Result<Option<Self>> {
        let (mut netlink, mut request) = (Netlink::open()?, LinkMessage::default());
        request
            .attributes
            .push(LinkAttribute::IfName(name.to_owned()));
        match netlink
            .send_request(GetLink(request), 0)
            .map(|mut replies| replies.pop())
        {
            Ok(Some(NewLink(link))) => Ok(Some(Self { netlink, link })),
            Err(error) if error.raw_os_error() != Some(libc::ENODEV) => Err(error),
            _ => Ok(None),
        }
    }

    /// The interface index.
    pub fn get_index(&self) -> u32 {
        self.link.header.index
    }

    /// Whether the device has carrier. A TUN device has while it is up and open.
    pub fn has_carrier(&self) -> bool {
        self.link.header.flags.contains(LinkFlags::LowerUp)
    }

    /// Brings the device up, and adds the addresses, routes and policy rules that it lacks. Returns
    /// the number of changes.
    pub fn apply_settings(&mut self, settings: &DeviceSettings) -> io::Result<usize> {
        let mut requests = Vec::new();
        let mut link = self.build_link();
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        link.attributes = vec![
            LinkAttribute::Mtu(settings.mtu.into()),
            LinkAttribute::TxQueueLen(QUEUE_LENGTH),
        ];
        if !self.link.header.flags.contains(LinkFlags::Up)
            || link
                .attributes
                .iter()
                .any(|attribute| !self.link.attributes.contains(attribute))
        {
            self.remove_default_qdisc()?;
            requests.push(("link".to_owned(), NewLink(link)));
        }
        for &ip in &settings.addresses {
            requests.push((format!("address {ip}"), NewAddress(self.build_address(ip))));
            let route = self.build_route(settings, IpNet::new_assert(ip, 0), self.get_table());
            requests.push((format!("route from {ip}"), NewRoute(route)));
            for &prefix in settings
                .routes
                .iter()
                .filter(|prefix| prefix.addr().is_ipv4() == ip.is_ipv4())
                // A default route consists of policy rules.
                .filter(|prefix| prefix.prefix_len() > 0)
            {
                let mut route = self.build_route(settings, prefix, MAIN_TABLE);
                route.attributes.push(RouteAttribute::PrefSource(ip.into()));
                requests.push((format!("route {prefix}"), NewRoute(route)));
            }
        }
        let add_context =
            |name: &str, error: io::Error| io::Error::new(error.kind(), format!("{name}: {error}"));
        let mut change_count = 0;
        for (name, request) in requests {
            let result = self
                .netlink
                .apply_change(request, NLM_F_CREATE, libc::EEXIST);
            change_count += usize::from(result.map_err(|error| add_context(&name, error))?);
        }
        let table = self.get_table();
        let rule_count = update_rules(&mut self.netlink, settings, table);
        Ok(change_count + rule_count.map_err(|error| add_context("policy rule", error))?)
    }

    /// Brings up a device without addresses, and routes exactly `prefixes` to it, for packets of up to
    /// `mtu` bytes. The kernel answers longer ones with an ICMP error.
    pub fn set_transit_routes(&mut self, prefixes: &[IpNet], mtu: u16) -> io::Result<()> {
        let settings = DeviceSettings {
            mtu: mtu.max(MIN_IPV6_MTU),
            ipv4_mtu: mtu,
            addresses: Vec::new(),
            routes: Vec::new(),
        };
        let mut link = self.build_link();
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        link.attributes = vec![
            LinkAttribute::Mtu(settings.mtu.into()),
            LinkAttribute::TxQueueLen(QUEUE_LENGTH),
        ];
        self.remove_default_qdisc()?;
        self.netlink.apply_change(NewLink(link), 0, libc::EEXIST)?;
        for prefix in self
            .list_routes()?
            .into_iter()
            .filter(|prefix| !prefixes.contains(prefix))
        {
            let mut route = self.build_route(&settings, prefix, MAIN_TABLE);
            route
                .attributes
                .retain(|attribute| !matches!(attribute, RouteAttribute::Metrics(_)));
            self.netlink.apply_change(DelRoute(route), 0, libc::ESRCH)?;
        }
        for &prefix in prefixes {
            let route = NewRoute(self.build_route(&settings, prefix, MAIN_TABLE));
            self.netlink
                .apply_change(route, NLM_F_CREATE | NLM_F_REPLACE, libc::EEXIST)?;
        }
        Ok(())
    }

    /// Whether the device is up and has a route for each of `prefixes`.
    pub fn has_transit_routes(&mut self, prefixes: &[IpNet]) -> io::Result<bool> {
        let routes = std::collections::BTreeSet::from_iter(self.list_routes()?);
        Ok(self.link.header.flags.contains(LinkFlags::Up)
            && prefixes.iter().all(|prefix| routes.contains(prefix)))
    }

    /// Deletes the device with its addresses, routes and policy rules.
    pub fn delete(mut self) -> io::Result<()> {
        let (table, routes) = (self.get_table(), self.list_routes()?);
        delete_rules(&mut self.netlink, table, &routes)?;
        self.netlink
            .apply_change(DelLink(self.build_link()), 0, libc::ENODEV)
            .map(drop)
    }

    /// A TUN device never queues in its qdisc, but `pfifo_fast` would allocate three rings of
    /// [`QUEUE_LENGTH`] for each of the 256 possible queues: 200 MB.
    fn remove_default_qdisc(&mut self) -> io::Result<bool> {
        let mut qdisc = TcMessage::default();
        (qdisc.header.index, qdisc.header.parent) = (self.get_index() as _, TcHandle::ROOT);
        qdisc.attributes.push(TcAttribute::Kind("noqueue".into()));
        self.netlink
            .apply_change(NewQdisc(qdisc), NLM_F_CREATE | NLM_F_EXCL, libc::EEXIST)
    }

    fn get_table(&self) -> u32 {
        FIRST_TABLE + self.get_index()
    }

    fn list_routes(&mut self) -> io::Result<Vec<IpNet>> {
        let (output_device, mut prefixes) = (RouteAttribute::Oif(self.get_index()), Vec::new());
        self.netlink
            .send_requests([GetRoute(RouteMessage::default())], NLM_F_DUMP, |reply| {
                if let Ok(NewRoute(route)) = reply
                    && route.attributes.contains(&output_device)
                {
                    prefixes.extend(route.attributes.iter().filter_map(|attribute| {
                        let ip: IpAddr = match *attribute {
                            RouteAttribute::Destination(RouteAddress::Inet(ip)) => ip.into(),
                            RouteAttribute::Destination(RouteAddress::Inet6(ip)) => ip.into(),
                            _ => return None,
                        };
                        IpNet::new(ip, route.header.destination_prefix_length).ok()
                    }));
                }
            })?;
        Ok(prefixes)
    }

    fn build_link(&self) -> LinkMessage {
        let mut link = LinkMessage::default();
        link.header.index = self.get_index();
        link
    }

    fn build_address(&self, ip: IpAddr) -> AddressMessage {
        let mut address = AddressMessage::default();
        address.header.family = get_family(ip);
        address.header.prefix_len = IpNet::from(ip).prefix_len();
        address.header.flags = AddressHeaderFlags::NoDad;
        address.header.index = self.get_index();
        address.attributes.push(AddressAttribute::Local(ip));
        address
    }

    fn build_route(&self, settings: &DeviceSettings, prefix: IpNet, table: u32) -> RouteMessage {
        let mut route = RouteMessage::default();
        route.header.address_family = get_family(prefix.addr());
        route.header.destination_prefix_length = prefix.prefix_len();
        route.header.protocol = RouteProtocol::Static;
        route.header.scope = RouteScope::Link;
        route.header.kind = RouteType::Unicast;
        route.attributes = vec![
            RouteAttribute::Table(table),
            RouteAttribute::Destination(prefix.network().into()),
            RouteAttribute::Oif(self.get_index()),
        ];
        if prefix.addr().is_ipv4() {
            route
                .attributes
                .push(RouteAttribute::Metrics(vec![RouteMetric::Mtu(
                    settings.ipv4_mtu.into(),
                )]));
        }
        route
    }
}

/// An address of one of the host's devices.
#[derive(Clone, Copy, Debug)]
pub struct HostAddress {
    /// The interface index.
    pub device_index: u32,
    /// The address, with the prefix length of its subnet.
    pub prefix: IpNet,
}

/// The IP addresses of all devices.
pub fn list_host_addresses() -> io::Result<Vec<HostAddress>> {
    let replies =
        Netlink::open()?.send_request(GetAddress(AddressMessage::default()), NLM_F_DUMP)?;
    let addresses = replies.into_iter().filter_map(|reply| {
        let NewAddress(message) = reply else {
            return None;
        };
        let mut address = None;
        for attribute in message.attributes {
            match attribute {
                AddressAttribute::Local(ip) => address = Some(ip),
                // Beside `Local`, it is the peer of a point-to-point link.
                AddressAttribute::Address(ip) => address = address.or(Some(ip)),
                _ => {}
            }
        }
        Some(HostAddress {
            device_index: message.header.index,
            prefix: IpNet::new(address?, message.header.prefix_len).ok()?,
        })
    });
    Ok(addresses.collect())
}

/// Detects changes to the links, addresses, routes and rules of this thread's network namespace.
pub struct RoutingMonitor(netlink_sys::Socket);

impl std::os::fd::AsFd for RoutingMonitor {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl RoutingMonitor {
    /// Subscribes to the kernel's notifications.
    pub fn open() -> io::Result<Self> {
        let groups = [
            libc::RTNLGRP_LINK,
            libc::RTNLGRP_IPV4_IFADDR,
            libc::RTNLGRP_IPV4_ROUTE,
            libc::RTNLGRP_IPV4_RULE,
            libc::RTNLGRP_IPV6_IFADDR,
            libc::RTNLGRP_IPV6_ROUTE,
            libc::RTNLGRP_IPV6_RULE,
        ];
        let group_mask = groups.iter().map(|group| 1 << (group - 1)).sum();
        let socket = netlink_sys::Socket::new(libc::NETLINK_ROUTE)?;
        socket.bind(&netlink_sys::SocketAddr::new(0, group_mask))?;
        Ok(Self(socket))
    }

    /// Discards the pending notifications, and returns whether there were any or some were lost.
    pub fn take_changes(&self) -> bool {
        let is_pending = |_: &usize| {
            let result = self.0.recv(&mut [0], libc::MSG_DONTWAIT);
            !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        // More than the socket's buffer holds, so that a flood of notifications cannot block.
        (0..1024).take_while(is_pending).count() > 0
    }
}

/// The number of this thread's network namespace, which no other has until a reboot (Linux 5.14).
pub fn get_namespace_cookie() -> io::Result<u64> {
    let socket = std::os::unix::net::UnixDatagram::unbound()?;
    let mut cookie = 0u64;
    let mut length = size_of_val(&cookie) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `cookie`.
    check_result(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_NETNS_COOKIE,
            (&raw mut cookie).cast(),
            &mut length,
        )
    })?;
    Ok(cookie)
}
