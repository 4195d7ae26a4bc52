//! A network device's addresses and routes (`rtnetlink(7)`).

pub(super) mod transit;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::AddressFamily;
use netlink_packet_route::RouteNetlinkMessage::{
    self, DelAddress, DelLink, DelRoute, GetAddress, GetLink, GetRoute, NewAddress, NewLink,
    NewQdisc, NewRoute,
};
use netlink_packet_route::address::{AddressAttribute, AddressHeaderFlags, AddressMessage};
use netlink_packet_route::link::{
    AfSpecInet, AfSpecUnspec, InetDevConfRequest, LinkAttribute, LinkFlags, LinkMessage,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteMetric, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage};

use super::container_table::ContainerTable;
use super::kernel_settings::{LOOSE_RP_FILTER, is_rp_filter_strict};
use super::netlink::Netlink;
use super::next_hop::NextHops;
use super::policy_rules::{delete_rules, has_container_rules, update_rules};
use super::settings::{DeviceSettings, FIRST_TABLE, MAIN_TABLE, ROUTE_TABLE, get_family};
use crate::socket::check_result;

/// Packets that wait for the agent: the most that every kernel accepts. The agent cannot resend a
/// packet that it never read, so each one dropped here costs a retransmission timeout.
const QUEUE_LENGTH: u32 = 32_767;

/// The queueing discipline of [`Device::set_drops_hidden`]. An administrator is unlikely to choose it.
const HIDING_QDISC: &str = "pfifo_head_drop";
const NO_QDISC: &str = "noqueue";

/// The most preferred metric of an IPv6 route, since 0 stands for the default of 1,024.
const MIN_IPV6_METRIC: u32 = 1;
const REJECT_TYPES: [RouteType; 3] = [
    RouteType::Unreachable,
    RouteType::BlackHole,
    RouteType::Prohibit,
];

/// A network device, as it was when it was found. Every change outlives this value.
pub struct Device {
    netlink: Netlink<RouteNetlinkMessage>,
    link: LinkMessage,
}

fn find_alias(link: &LinkMessage) -> Option<&str> {
    link.attributes
        .iter()
        .find_map(|attribute| match attribute {
            LinkAttribute::IfAlias(alias) => Some(alias.as_str()),
            _ => None,
        })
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

    /// The device's description, which `ip link` shows.
    pub fn get_alias(&self) -> Option<&str> {
        find_alias(&self.link)
    }

    /// The descriptions of all devices of this network namespace.
    pub fn list_aliases() -> io::Result<Vec<String>> {
        let links = Netlink::open()?.send_request(GetLink(LinkMessage::default()), NLM_F_DUMP)?;
        let aliases = links.iter().filter_map(|reply| match reply {
            NewLink(link) => find_alias(link).map(str::to_owned),
            _ => None,
        });
        Ok(aliases.collect())
    }

    /// Sets the device's description.
    pub fn set_alias(&mut self, alias: &str) -> io::Result<()> {
        let mut link = self.build_link();
        link.attributes = vec![LinkAttribute::IfAlias(alias.to_owned())];
        (self.netlink.apply_change(NewLink(link), 0, libc::EEXIST)).map(drop)
    }

    /// Brings the device up, and adds the addresses, routes and policy rules that it lacks. Returns
    /// the number of changes. If `settings` may differ from the last ones, `is_changed` deletes their rules.
    pub fn apply_settings(
        &mut self,
        settings: &DeviceSettings,
        is_changed: bool,
    ) -> io::Result<usize> {
        let mut requests = Vec::new();
        let mut link = self.build_link();
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        link.attributes = vec![
            LinkAttribute::Mtu(settings.get_raised_mtu().unwrap_or(settings.mtu).into()),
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
        requests.extend(
            (self.build_rp_filter_change()).map(|link| ("rp_filter".to_owned(), NewLink(link))),
        );
        for &ip in &settings.addresses {
            requests.push((format!("address {ip}"), NewAddress(self.build_address(ip))));
            let default_prefix = IpNet::new_assert(ip, 0);
            let route = self.build_source_route(settings, default_prefix, self.get_table(), ip);
            requests.push((format!("route from {ip}"), NewRoute(route)));
            for &prefix in settings
                .routes
                .iter()
                .filter(|prefix| prefix.addr().is_ipv4() == ip.is_ipv4())
                // A default route consists of policy rules.
                .filter(|prefix| prefix.prefix_len() > 0)
            {
                let route = self.build_source_route(settings, prefix, ROUTE_TABLE, ip);
                requests.push((format!("route {prefix}"), NewRoute(route)));
            }
        }
        let add_context =
            |name: &str, error: io::Error| io::Error::new(error.kind(), format!("{name}: {error}"));
        let mut change_count = 0;
        for (name, request) in requests {
            let result = (self.netlink).apply_change(request, NLM_F_CREATE, libc::EEXIST);
            change_count += usize::from(result.map_err(|error| add_context(&name, error))?);
        }
        let table = self.get_table();
        let rule_count = update_rules(&mut self.netlink, settings, table, is_changed);
        Ok(change_count + rule_count.map_err(|error| add_context("policy rule", error))?)
    }

    /// Replaces the routes that would give new connections the address or the MTU of an earlier configuration.
    /// No prefix is ever without a route, since its segments would leave untranslated and draw resets.
    /// It reads all of the host's routes, and returns the device's prefixes that `settings` lacks.
    pub fn replace_stale_routes(&mut self, settings: &DeviceSettings) -> io::Result<Vec<IpNet>> {
        let (output_device, table) = (RouteAttribute::Oif(self.get_index()), self.get_table());
        let mut routes = filter_routes(&mut self.netlink, |route| {
            route.attributes.contains(&output_device)
                && (is_in_table(route, table) || is_in_table(route, ROUTE_TABLE))
        })?;
        let former_prefixes = BTreeSet::from_iter(
            (routes
                .iter()
                .filter(|route| is_in_table(route, ROUTE_TABLE)))
            .filter_map(get_destination)
            .filter(|prefix| !settings.routes.contains(prefix)),
        );
        let is_stale = |route: &RouteMessage| {
            let is_former_source = |attribute: &RouteAttribute| {
                matches!(attribute, RouteAttribute::PrefSource(source)
                    if settings.addresses.iter().all(|ip| *source != (*ip).into()))
            };
            let is_ipv4 = route.header.address_family == AddressFamily::Inet;
            (route.attributes.iter().any(is_former_source)
                || find_size_metric(route) != build_size_metric(settings, is_ipv4))
                && (is_in_table(route, table) || is_configured(route, settings))
        };
        routes.retain(is_stale);
        for route in routes {
            let source = (settings.addresses.iter())
                .find(|ip| get_family(**ip) == route.header.address_family);
            if let Some(&source) = source {
                let address = self.build_address(source);
                (self.netlink).apply_change(NewAddress(address), NLM_F_CREATE, libc::EEXIST)?;
                let (prefix, table) = match get_destination(&route) {
                    Some(prefix) if is_in_table(&route, ROUTE_TABLE) => (prefix, ROUTE_TABLE),
                    _ => (IpNet::new_assert(source, 0), table),
                };
                let successor = NewRoute(self.build_source_route(settings, prefix, table, source));
                (self.netlink).apply_change(
                    successor,
                    NLM_F_CREATE | NLM_F_REPLACE,
                    libc::EEXIST,
                )?;
                // A deletion compares only the metric of an IPv6 route, so it would hit the successor.
                let metric = RouteAttribute::Priority(MIN_IPV6_METRIC);
                if source.is_ipv6() && route.attributes.contains(&metric) {
                    continue;
                }
            }
            self.netlink.apply_change(DelRoute(route), 0, libc::ESRCH)?;
        }
        Ok(Vec::from_iter(former_prefixes))
    }

    /// Deletes the device's routes for `prefixes`, and the rules of each that no other agent routes. It reads
    /// all of the host's routes.
    pub fn delete_prefixes(&mut self, prefixes: &[IpNet]) -> io::Result<()> {
        let output_device = RouteAttribute::Oif(self.get_index());
        let routes = filter_routes(&mut self.netlink, |route| {
            resembles_agent_route(route)
                && get_destination(route).is_some_and(|prefix| prefixes.contains(&prefix))
        })?;
        let (own_routes, other_routes): (Vec<_>, Vec<_>) =
            (routes.into_iter()).partition(|route| route.attributes.contains(&output_device));
        let mut prefixes = prefixes.to_vec();
        prefixes.retain(|&prefix| {
            !(other_routes.iter()).any(|route| {
                is_in_table(route, ROUTE_TABLE) && get_destination(route) == Some(prefix)
            })
        });
        delete_rules(&mut self.netlink, None, &prefixes)?;
        for route in own_routes {
            self.netlink.apply_change(DelRoute(route), 0, libc::ESRCH)?;
        }
        Ok(())
    }

    /// Whether an agent has added the rules of [`DeviceSettings::has_container_rules`].
    pub fn has_container_rules(&mut self) -> io::Result<bool> {
        let table = self.get_table();
        has_container_rules(&mut self.netlink, table)
    }

    /// Whether [`Self::set_drops_hidden`] has added its queueing discipline.
    pub fn has_hidden_drops(&self) -> bool {
        self.link
            .attributes
            .contains(&LinkAttribute::Qdisc(HIDING_QDISC.into()))
    }

    /// Adds or removes a queueing discipline, which costs a lock for each packet. Without one, TCP learns that
    /// the driver has dropped a retransmission, and repeats its timeout after 0.5 s. An administrator's stays.
    pub fn set_drops_hidden(&mut self, is_hidden: bool) -> io::Result<()> {
        let (old_kind, new_kind) = match is_hidden {
            true => (NO_QDISC, HIDING_QDISC),
            false => (HIDING_QDISC, NO_QDISC),
        };
        if self
            .link
            .attributes
            .contains(&LinkAttribute::Qdisc(old_kind.into()))
        {
            self.set_qdisc(new_kind, NLM_F_REPLACE)?;
        }
        Ok(())
    }

    /// Makes masquerade prefer every other address to `ip`, and removes the tracking entries that are
    /// masqueraded to it. Linux takes the oldest IPv4 and the newest IPv6 address, so an IPv6 one is deleted.
    pub fn demote_address(&mut self, ip: IpAddr) -> io::Result<()> {
        let address = self.build_address(ip);
        (self.netlink).apply_change(DelAddress(address.clone()), 0, libc::EADDRNOTAVAIL)?;
        if ip.is_ipv4() {
            (self.netlink).apply_change(NewAddress(address), NLM_F_CREATE, libc::EEXIST)?;
        }
        Ok(())
    }

    /// Puts a route in the main table for each IPv4 prefix that an `unreachable`, `blackhole` or `prohibit` route
    /// would reject there, since a rule can suppress only a lookup that succeeds. Deletes the device's other routes
    /// for `settings` there, such as those of version 0.3.1. Returns whether any remain. It reads all of the host's routes.
    pub fn update_main_routes(&mut self, settings: &DeviceSettings) -> io::Result<bool> {
        let output_device = RouteAttribute::Oif(self.get_index());
        let is_own = |route: &RouteMessage| {
            route.attributes.contains(&output_device)
                && route.header.protocol == RouteProtocol::Static
                && is_configured(route, settings)
        };
        let routes = filter_routes(&mut self.netlink, |route| {
            is_in_table(route, MAIN_TABLE)
                && (is_own(route) || (settings.routes.iter()).any(|own| covers_prefix(route, own)))
        })?;
        let (own_routes, other_routes): (Vec<_>, Vec<_>) = routes.into_iter().partition(is_own);
        let source = settings.addresses.iter().find(|ip| ip.is_ipv4());
        let mut expected_prefixes = Vec::new();
        for prefix in iter_ipv4_prefixes(settings) {
            // Linux lists the routes of one prefix in its order of preference.
            let best_route = (other_routes.iter())
                .filter(|route| covers_prefix(route, &prefix))
                .min_by_key(|route| Reverse(route.header.destination_prefix_length));
            if let (Some(best_route), Some(&source)) = (best_route, source)
                && REJECT_TYPES.contains(&best_route.header.kind)
            {
                let route = self.build_source_route(settings, prefix, MAIN_TABLE, source);
                (self.netlink).apply_change(NewRoute(route), NLM_F_CREATE, libc::EEXIST)?;
                expected_prefixes.push(prefix);
            }
        }
        for route in own_routes {
            if get_destination(&route).is_none_or(|prefix| !expected_prefixes.contains(&prefix)) {
                self.netlink.apply_change(DelRoute(route), 0, libc::ESRCH)?;
            }
        }
        Ok(!expected_prefixes.is_empty())
    }

    /// Deletes the device with its addresses, routes, policy rules and [`ContainerTable`], which must not be open.
    pub fn delete(mut self) -> io::Result<()> {
        let name = self
            .link
            .attributes
            .iter()
            .find_map(|attribute| match attribute {
                LinkAttribute::IfName(name) => Some(name.clone()),
                _ => None,
            });
        if let (true, Some(name)) = (self.has_container_rules()?, name)
            && let Err(error) = ContainerTable::open(&name).and_then(ContainerTable::delete)
            // A kernel without nftables has no table.
            && !matches!(error.raw_os_error(), Some(libc::EOPNOTSUPP | libc::EPROTONOSUPPORT))
        {
            return Err(error);
        }
        let (table, routes) = (self.get_table(), self.list_routes()?);
        delete_rules(&mut self.netlink, Some(table), &routes)?;
        self.netlink
            .apply_change(DelLink(self.build_link()), 0, libc::ENODEV)
            .map(drop)
    }

    /// A TUN device never queues in its qdisc, but `pfifo_fast` would allocate three rings of
    /// [`QUEUE_LENGTH`] for each of the 256 possible queues: 200 MB.
    fn remove_default_qdisc(&mut self) -> io::Result<bool> {
        self.set_qdisc(NO_QDISC, NLM_F_EXCL)
    }

    fn set_qdisc(&mut self, kind: &str, flags: u16) -> io::Result<bool> {
        let mut qdisc = TcMessage::default();
        (qdisc.header.index, qdisc.header.parent) = (self.get_index() as _, TcHandle::ROOT);
        qdisc.attributes.push(TcAttribute::Kind(kind.into()));
        (self.netlink).apply_change(NewQdisc(qdisc), NLM_F_CREATE | flags, libc::EEXIST)
    }

    fn get_table(&self) -> u32 {
        FIRST_TABLE + self.get_index()
    }

    /// The prefixes that are routed to the device. It reads all of the host's routes.
    pub fn list_routes(&mut self) -> io::Result<Vec<IpNet>> {
        let output_device = RouteAttribute::Oif(self.get_index());
        let routes = filter_routes(&mut self.netlink, |route| {
            route.attributes.contains(&output_device)
        })?;
        let prefixes = BTreeSet::from_iter(routes.iter().filter_map(get_destination));
        Ok(Vec::from_iter(prefixes))
    }

    fn build_link(&self) -> LinkMessage {
        let mut link = LinkMessage::default();
        link.header.index = self.get_index();
        link
    }

    /// Makes a strict `rp_filter` loose on this device. After the host's NAT has translated an ICMP error, its
    /// reverse path is that of a container's ping to the error's source, which need not be the device.
    fn build_rp_filter_change(&self) -> Option<LinkMessage> {
        let is_strict = (self.link.attributes.iter())
            .any(|own| matches!(own, LinkAttribute::IfName(name) if is_rp_filter_strict(name)));
        let request =
            AfSpecInet::DevConfRequest(vec![InetDevConfRequest::RpFilter(LOOSE_RP_FILTER)]);
        let mut link = self.build_link();
        link.attributes = vec![LinkAttribute::AfSpecUnspec(vec![AfSpecUnspec::Inet(vec![
            request,
        ])])];
        is_strict.then_some(link)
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

    /// A route of the most preferred metric, whose connections get the address `source`.
    fn build_source_route(
        &self,
        settings: &DeviceSettings,
        prefix: IpNet,
        table: u32,
        source: IpAddr,
    ) -> RouteMessage {
        let mut route = self.build_route(settings, prefix, table);
        route
            .attributes
            .push(RouteAttribute::PrefSource(source.into()));
        (route.attributes).extend(
            source
                .is_ipv6()
                .then_some(RouteAttribute::Priority(MIN_IPV6_METRIC)),
        );
        route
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
        let metrics = build_size_metric(settings, prefix.addr().is_ipv4());
        (route.attributes).extend(metrics.map(|metric| RouteAttribute::Metrics(vec![metric])));
        route
    }
}

/// Whether the host rejects the first or the last address of an IPv4 prefix of `settings`. Unlike
/// [`Device::update_main_routes`], this takes no seconds on a router.
pub fn has_rejected_prefix(settings: &DeviceSettings) -> bool {
    iter_ipv4_prefixes(settings)
        .flat_map(|prefix| [prefix.network(), prefix.broadcast()])
        .any(|ip| NextHops::find(ip).is_err())
}

/// The routed IPv4 prefixes, other than a default route.
fn iter_ipv4_prefixes(settings: &DeviceSettings) -> impl Iterator<Item = IpNet> {
    (settings.routes.iter().copied())
        .filter(|prefix| prefix.addr().is_ipv4() && prefix.prefix_len() > 0)
}

fn covers_prefix(route: &RouteMessage, prefix: &IpNet) -> bool {
    route.header.address_family == get_family(prefix.addr())
        && get_destination(route).is_none_or(|destination| destination.contains(prefix))
}

/// The routes of all tables that satisfy `predicate`.
fn filter_routes(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    predicate: impl Fn(&RouteMessage) -> bool,
) -> io::Result<Vec<RouteMessage>> {
    let mut routes = Vec::new();
    netlink.send_requests([GetRoute(RouteMessage::default())], NLM_F_DUMP, |reply| {
        if let Ok(NewRoute(route)) = reply
            && predicate(&route)
        {
            routes.push(route);
        }
    })?;
    Ok(routes)
}

/// The prefix of `route`, unless it is a default route.
pub(super) fn get_destination(route: &RouteMessage) -> Option<IpNet> {
    route.attributes.iter().find_map(|attribute| {
        let ip: IpAddr = match *attribute {
            RouteAttribute::Destination(RouteAddress::Inet(ip)) => ip.into(),
            RouteAttribute::Destination(RouteAddress::Inet6(ip)) => ip.into(),
            _ => return None,
        };
        IpNet::new(ip, route.header.destination_prefix_length).ok()
    })
}

/// The metric that keeps TCP's segments within the path.
fn build_size_metric(settings: &DeviceSettings, is_ipv4: bool) -> Option<RouteMetric> {
    match (settings.get_raised_mtu(), is_ipv4) {
        (Some(_), true) => Some(RouteMetric::AdvMss(u32::from(settings.ipv4_mtu) - 40)),
        (Some(_), false) => Some(RouteMetric::AdvMss(u32::from(settings.mtu) - 60)),
        (None, true) => Some(RouteMetric::Mtu(settings.ipv4_mtu.into())),
        (None, false) => None,
    }
}

fn find_size_metric(route: &RouteMessage) -> Option<RouteMetric> {
    let is_size =
        |metric: &&RouteMetric| matches!(metric, RouteMetric::AdvMss(_) | RouteMetric::Mtu(_));
    route
        .attributes
        .iter()
        .find_map(|attribute| match attribute {
            RouteAttribute::Metrics(metrics) => metrics.iter().find(is_size).cloned(),
            _ => None,
        })
}

/// Whether the prefix of `route` is within one of `settings` other than a default route.
fn is_configured(route: &RouteMessage, settings: &DeviceSettings) -> bool {
    get_destination(route).is_some_and(|prefix| {
        (settings.routes.iter()).any(|own| own.prefix_len() > 0 && own.contains(&prefix))
    })
}

/// Whether `route` has the form of [`Device::build_source_route`]. Another agent's established flows
/// follow its address rule, so they do not depend on that route.
fn resembles_agent_route(route: &RouteMessage) -> bool {
    let mut has_source = false;
    for attribute in &route.attributes {
        match attribute {
            RouteAttribute::Gateway(_) | RouteAttribute::MultiPath(_) => return false,
            RouteAttribute::PrefSource(_) => has_source = true,
            _ => {}
        }
    }
    has_source && route.header.protocol == RouteProtocol::Static
}

fn is_in_table(route: &RouteMessage, table: u32) -> bool {
    route.attributes.contains(&RouteAttribute::Table(table))
}

/// One of `prefixes`, other than a default route, for which the main table has a unicast route that is
/// no agent's.
pub fn find_routed_prefix(prefixes: &[IpNet]) -> io::Result<Option<IpNet>> {
    let routes = filter_routes(&mut Netlink::open()?, |route| {
        route.header.kind == RouteType::Unicast
            && !resembles_agent_route(route)
            && is_in_table(route, MAIN_TABLE)
            && get_destination(route).is_some_and(|prefix| prefixes.contains(&prefix))
    })?;
    Ok(routes.first().and_then(get_destination))
}

/// An address of one of the host's devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
            libc::RTNLGRP_IPV4_NETCONF,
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
