//! The routes and policy rules that pass plain peers' packets to a gateway's device.
//!
//! The main table has no route to the device, so a host at a service's IP address still exchanges
//! datagrams with the gateway, also under reverse-path filtering.
//!
//! | priority | packets | action |
//! |---|---|---|
//! | 32760 | from the device | skip to 32763, so that egress flows reach the other ports of a service's IP address |
//! | 32761 | TCP and ICMP | look up [`TRANSIT_TABLE`] |
//! | 32762 | forwarded ones | look up [`DISCARD_TABLE`]; the main table would return them to the router |
//!
//! For a prefix that carries UDP, that table has a route to the device instead of a black hole. No rule could
//! select its ports, which fragments lack.

use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::RouteNetlinkMessage::{
    self, DelRoute, DelRule, GetLink, GetRule, NewLink, NewRoute, NewRule,
};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteType};
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage};
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::{Device, QUEUE_LENGTH, filter_routes, get_destination, is_in_table};
use crate::tun::netlink::Netlink;
use crate::tun::settings::{FIRST_TABLE, get_family};

/// The gateways of a host share both tables. No agent's device has the index 0 or 1.
const TRANSIT_TABLE: u32 = FIRST_TABLE;
pub(in crate::tun) const DISCARD_TABLE: u32 = FIRST_TABLE + 1;
const FIRST_PRIORITY: u32 = 32_760;
const LAST_PRIORITY: u32 = FIRST_PRIORITY + 3;

/// The addresses that plain peers send to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransitPrefixes {
    /// Each gets TCP and ICMP.
    pub all: Vec<IpNet>,
    /// Those of `all` that get UDP too.
    pub with_udp: BTreeSet<IpNet>,
}

impl Device {
    /// Brings up a device without addresses, which is called `name`, and routes exactly `transit` to it.
    pub fn set_transit_routes(&mut self, name: &str, transit: &TransitPrefixes) -> io::Result<()> {
        let prefixes = &transit.all;
        let mut link = self.build_link();
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        link.attributes = vec![
            // With a lower MTU, the kernel would fragment the long segments that a worker splits.
            LinkAttribute::Mtu(u16::MAX.into()),
            LinkAttribute::TxQueueLen(QUEUE_LENGTH),
        ];
        self.remove_default_qdisc()?;
        self.netlink.apply_change(NewLink(link), 0, libc::EEXIST)?;
        // A host without IPv6 must still get the IPv4 routes.
        let mut result = Ok(());
        for &prefix in prefixes {
            for (table, has_device) in [
                (TRANSIT_TABLE, true),
                (DISCARD_TABLE, transit.with_udp.contains(&prefix)),
            ] {
                let route = NewRoute(build_route(
                    prefix,
                    table,
                    has_device.then_some(self.get_index()),
                ));
                let flags = NLM_F_CREATE | NLM_F_REPLACE;
                result = result.and(self.netlink.apply_change(route, flags, 0).map(drop));
            }
        }
        result = result.and(self.add_transit_rules(name, prefixes).map(drop));
        let device_index = Some(self.get_index());
        delete_other_routes(&mut self.netlink, device_index, prefixes)?;
        // Version 0.3.1 gave the device's packets a table of their own.
        delete_input_rules(&mut self.netlink, name, RuleAction::ToTable)?;
        result
    }

    /// Restores what [`Self::set_transit_routes`] has set, and returns whether something was missing. A
    /// prefix may remain with another running gateway, since the two would displace each other for ever.
    pub fn repair_transit_routes(
        &mut self,
        name: &str,
        transit: &TransitPrefixes,
    ) -> io::Result<bool> {
        let prefixes = &transit.all;
        let routes = filter_routes(&mut self.netlink, is_transit_route)?;
        // A starting gateway's device is up before it has routes, so the links are read second.
        let mut devices = vec![RouteAttribute::Oif(self.get_index())];
        let request = GetLink(LinkMessage::default());
        (self.netlink).send_requests([request], NLM_F_DUMP, |reply| {
            if let Ok(NewLink(link)) = reply
                && link.header.link_layer_type == LinkLayerType::None
                && link.header.flags.contains(LinkFlags::LowerUp)
            {
                devices.push(RouteAttribute::Oif(link.header.index));
            }
        })?;
        let routed = collect_prefixes(&routes, |route| {
            is_in_table(route, TRANSIT_TABLE)
                && (devices.iter()).any(|device| route.attributes.contains(device))
        });
        let discarded = collect_prefixes(&routes, |route| is_in_table(route, DISCARD_TABLE));
        if self.link.header.flags.contains(LinkFlags::Up)
            && (prefixes.iter()).all(|prefix| routed.contains(prefix) && discarded.contains(prefix))
        {
            return self.add_transit_rules(name, prefixes);
        }
        self.set_transit_routes(name, transit).map(|()| true)
    }

    /// Deletes the device `name` if it exists, and the routes and rules that no other gateway uses.
    pub fn delete_transit_device(name: &str) -> io::Result<()> {
        if let Some(device) = Self::find(name)? {
            if device.link.header.link_layer_type != LinkLayerType::None
                || !(device.link.attributes).contains(&LinkAttribute::Mtu(u16::MAX.into()))
            {
                return Err(io::Error::other(format!("`{name}` is no gateway's device")));
            } else if device.has_carrier() {
                return Err(io::Error::other(format!("a running gateway uses `{name}`")));
            }
            device.delete()?;
        }
        let netlink = &mut Netlink::open()?;
        delete_other_routes(netlink, None, &[])?;
        delete_input_rules(netlink, name, RuleAction::Goto)?;
        if filter_routes(netlink, is_transit_route)?.is_empty() {
            let families = [AddressFamily::Inet, AddressFamily::Inet6];
            for rule in families.into_iter().flat_map(build_shared_rules).rev() {
                // A host without IPv6 has none of its rules.
                let _ = netlink.apply_change(DelRule(rule), 0, libc::ENOENT);
            }
        }
        Ok(())
    }

    /// Returns whether a rule was missing.
    fn add_transit_rules(&mut self, name: &str, prefixes: &[IpNet]) -> io::Result<bool> {
        let mut is_changed = false;
        for family in [AddressFamily::Inet, AddressFamily::Inet6] {
            if (prefixes.iter()).all(|prefix| get_family(prefix.addr()) != family) {
                continue;
            }
            let [end, lookups @ ..] = build_shared_rules(family);
            let selectors = [
                RuleAttribute::IifName(name.to_owned()),
                RuleAttribute::Goto(LAST_PRIORITY),
            ];
            let skip = build_rule(family, FIRST_PRIORITY, RuleAction::Goto, selectors);
            for rule in [end, skip].into_iter().chain(lookups) {
                let flags = NLM_F_CREATE | NLM_F_EXCL;
                is_changed |= (self.netlink).apply_change(NewRule(rule), flags, libc::EEXIST)?;
            }
        }
        Ok(is_changed)
    }
}

/// Deletes the routes to `device_index` except those of [`TRANSIT_TABLE`] for `prefixes`, and the
/// routes of [`DISCARD_TABLE`] that no gateway has.
fn delete_other_routes(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    device_index: Option<u32>,
    prefixes: &[IpNet],
) -> io::Result<()> {
    let output_device = device_index.map(RouteAttribute::Oif);
    let is_own = |route: &RouteMessage| {
        output_device
            .iter()
            .any(|oif| route.attributes.contains(oif))
    };
    let routes = filter_routes(netlink, |route| {
        route.header.protocol == RouteProtocol::Static && (is_own(route) || is_transit_route(route))
    })?;
    let mut kept_prefixes = collect_prefixes(&routes, |route| {
        is_in_table(route, TRANSIT_TABLE) && !is_own(route)
    });
    kept_prefixes.extend(prefixes);
    for route in routes {
        if !is_transit_route(&route)
            || get_destination(&route).is_some_and(|prefix| !kept_prefixes.contains(&prefix))
        {
            netlink.apply_change(DelRoute(route), 0, libc::ESRCH)?;
        }
    }
    Ok(())
}

/// Deletes the gateway's rules with `action` for packets from the device `name`.
fn delete_input_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    name: &str,
    action: RuleAction,
) -> io::Result<()> {
    let request = GetRule(RuleMessage::default());
    for reply in netlink.send_request(request, NLM_F_DUMP)? {
        if let NewRule(rule) = reply
            && rule.header.action == action
            && (rule.attributes).contains(&RuleAttribute::IifName(name.to_owned()))
            && (rule.attributes).contains(&RuleAttribute::Protocol(RouteProtocol::Kernel))
        {
            netlink.apply_change(DelRule(rule), 0, libc::ENOENT)?;
        }
    }
    Ok(())
}

fn is_transit_route(route: &RouteMessage) -> bool {
    is_in_table(route, TRANSIT_TABLE) || is_in_table(route, DISCARD_TABLE)
}

fn collect_prefixes(
    routes: &[RouteMessage],
    predicate: impl Fn(&RouteMessage) -> bool,
) -> BTreeSet<IpNet> {
    let routes = routes.iter().filter(|route| predicate(route));
    routes.filter_map(get_destination).collect()
}

/// A route of `table` to the device `output_index`, or else a black hole.
fn build_route(prefix: IpNet, table: u32, output_index: Option<u32>) -> RouteMessage {
    let kind = output_index.map_or(RouteType::BlackHole, |_| RouteType::Unicast);
    let mut route = RouteMessage::default();
    route.header.address_family = get_family(prefix.addr());
    route.header.destination_prefix_length = prefix.prefix_len();
    (route.header.protocol, route.header.kind) = (RouteProtocol::Static, kind);
    route.attributes = vec![
        RouteAttribute::Table(table),
        RouteAttribute::Destination(prefix.network().into()),
    ];
    (route.attributes).extend(output_index.map(RouteAttribute::Oif));
    route
}

/// The rules that name no device, each after those that it relies on.
fn build_shared_rules(family: AddressFamily) -> [RuleMessage; 4] {
    let build_lookup = |offset, table, selector| {
        let attributes = [RuleAttribute::Table(table), selector];
        build_rule(
            family,
            FIRST_PRIORITY + offset,
            RuleAction::ToTable,
            attributes,
        )
    };
    let icmp = match family {
        AddressFamily::Inet => IpProtocol::Icmp,
        _ => IpProtocol::from(libc::IPPROTO_ICMPV6 as u8),
    };
    // The host's own packets, and the reverse path of packets for the host, count as from `lo`.
    let mut discard = build_lookup(2, DISCARD_TABLE, RuleAttribute::IifName("lo".into()));
    discard.header.flags = RuleFlags::Invert;
    [
        build_rule(family, LAST_PRIORITY, RuleAction::Nop, []),
        build_lookup(1, TRANSIT_TABLE, RuleAttribute::IpProtocol(IpProtocol::Tcp)),
        build_lookup(1, TRANSIT_TABLE, RuleAttribute::IpProtocol(icmp)),
        discard,
    ]
}

fn build_rule(
    family: AddressFamily,
    priority: u32,
    action: RuleAction,
    attributes: impl IntoIterator<Item = RuleAttribute>,
) -> RuleMessage {
    let mut rule = RuleMessage::default();
    (rule.header.family, rule.header.action) = (family, action);
    rule.attributes = vec![
        RuleAttribute::Priority(priority),
        // systemd-networkd deletes a rule with another protocol.
        RuleAttribute::Protocol(RouteProtocol::Kernel),
    ];
    rule.attributes.extend(attributes);
    rule
}
