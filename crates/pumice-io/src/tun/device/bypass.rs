//! Routes for the packets that a gateway writes to its device and that the main table would return to it.
//!
//! A route covers every port of a service's IP address. So a policy rule gives packets from the device
//! a table with a copy of the route that such an address would have without the device.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE};
use netlink_packet_route::AddressFamily;
use netlink_packet_route::RouteNetlinkMessage::{DelRoute, DelRule, GetRule, NewRoute, NewRule};
use netlink_packet_route::route::{
    RouteAttribute, RouteFlags, RouteMessage, RouteNextHopFlags, RouteProtocol, RouteType,
};
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleMessage};

use super::{Device, filter_routes, get_destination, get_metric, is_in_table};
use crate::tun::settings::{FIRST_TABLE, MAIN_TABLE, get_family};

/// Directly before the main table's rule.
const RULE_PRIORITY: u32 = 32_765;

impl Device {
    /// Makes packets from the device, which is called `name`, to exactly `destinations` avoid the device.
    /// It reads all of the host's routes, unless there is nothing to set or to delete.
    pub fn set_bypass_routes(
        &mut self,
        name: &str,
        destinations: &BTreeSet<IpAddr>,
    ) -> io::Result<()> {
        let (table, rules) = (self.get_table(), self.list_bypass_rules(name)?);
        if destinations.is_empty() && rules.is_empty() {
            return Ok(());
        }
        let output_device = RouteAttribute::Oif(self.get_index());
        let routes = filter_routes(&mut self.netlink, |route| {
            match is_in_table(route, MAIN_TABLE) {
                true => {
                    !route.attributes.contains(&output_device)
                        && iter_covered_ips(route, destinations).next().is_some()
                }
                false => {
                    is_in_table(route, table)
                        || rules.iter().any(|(table, _)| is_in_table(route, *table))
                }
            }
        })?;
        let (mut main_routes, old_routes): (Vec<_>, _) =
            (routes.into_iter()).partition(|route| is_in_table(route, MAIN_TABLE));
        // The best route of each address is sorted first, and so inserted last.
        main_routes
            .sort_by_key(|route| (!route.header.destination_prefix_length, get_metric(route)));
        let mut missing_routes = BTreeMap::new();
        for route in main_routes.iter().rev() {
            for &ip in iter_covered_ips(route, destinations) {
                missing_routes.insert(ip, copy_route(route, ip, table));
            }
        }
        missing_routes.retain(|_, route| route.header.kind == RouteType::Unicast);
        for route in old_routes {
            let Some(ip) = get_destination(&route).map(|prefix| prefix.addr()) else {
                continue;
            };
            match missing_routes
                .get(&ip)
                .filter(|_| is_in_table(&route, table))
            {
                Some(expected) if *expected == copy_route(&route, ip, table) => {
                    missing_routes.remove(&ip);
                }
                Some(_) => {}
                None => _ = self.netlink.apply_change(DelRoute(route), 0, libc::ESRCH)?,
            }
        }
        let mut missing_families = Vec::from_iter(destinations.iter().copied().map(get_family));
        missing_families.dedup();
        for (rule_table, rule) in rules {
            let family = rule.header.family;
            if rule_table == table && missing_families.contains(&family) {
                missing_families.retain(|&other| other != family);
            } else {
                self.netlink.apply_change(DelRule(rule), 0, libc::ENOENT)?;
            }
        }
        for family in missing_families {
            let rule = NewRule(build_rule(family, name, table));
            self.netlink
                .apply_change(rule, NLM_F_CREATE, libc::EEXIST)?;
        }
        for route in missing_routes.into_values() {
            (self.netlink).apply_change(
                NewRoute(route),
                NLM_F_CREATE | NLM_F_REPLACE,
                libc::EEXIST,
            )?;
        }
        Ok(())
    }

    /// The rules for packets from `name`, with their tables. Those of a deleted device have another table.
    fn list_bypass_rules(&mut self, name: &str) -> io::Result<Vec<(u32, RuleMessage)>> {
        let input_device = RuleAttribute::IifName(name.to_owned());
        let replies = self
            .netlink
            .send_request(GetRule(RuleMessage::default()), NLM_F_DUMP)?;
        let rules = replies.into_iter().filter_map(|reply| {
            let NewRule(rule) = reply else { return None };
            let table = rule
                .attributes
                .iter()
                .find_map(|attribute| match *attribute {
                    RuleAttribute::Table(table @ FIRST_TABLE..) => Some(table),
                    _ => None,
                })?;
            let is_own = rule.attributes.contains(&input_device)
                && (rule.attributes).contains(&RuleAttribute::Protocol(RouteProtocol::Kernel));
            is_own.then_some((table, rule))
        });
        Ok(rules.collect())
    }
}

fn build_rule(family: AddressFamily, device_name: &str, table: u32) -> RuleMessage {
    let mut rule = RuleMessage::default();
    (rule.header.family, rule.header.action) = (family, RuleAction::ToTable);
    rule.attributes = vec![
        RuleAttribute::Priority(RULE_PRIORITY),
        RuleAttribute::Table(table),
        RuleAttribute::IifName(device_name.to_owned()),
        // systemd-networkd deletes a rule with another protocol.
        RuleAttribute::Protocol(RouteProtocol::Kernel),
    ];
    rule
}

/// Those of `ips` that `route` matches for every packet.
fn iter_covered_ips<'a>(
    route: &RouteMessage,
    ips: &'a BTreeSet<IpAddr>,
) -> impl Iterator<Item = &'a IpAddr> + use<'a> {
    let header = &route.header;
    let default_prefix = match header.address_family {
        AddressFamily::Inet => Some(IpNet::V4(Default::default())),
        AddressFamily::Inet6 => Some(IpNet::V6(Default::default())),
        _ => None,
    };
    let is_general = header.tos == 0
        && header.source_prefix_length == 0
        && !header
            .flags
            .intersects(RouteFlags::Cloned | RouteFlags::Dead);
    let prefix = get_destination(route)
        .or(default_prefix)
        .filter(|_| is_general);
    (prefix.into_iter()).flat_map(|prefix| ips.range(prefix.network()..=prefix.broadcast()))
}

/// A route to `ip` in `table` with the next hops of `route`. The kernel refuses the flags of their state.
fn copy_route(route: &RouteMessage, ip: IpAddr, table: u32) -> RouteMessage {
    let mut copy = RouteMessage::default();
    copy.header.address_family = get_family(ip);
    copy.header.destination_prefix_length = IpNet::from(ip).prefix_len();
    copy.header.protocol = RouteProtocol::Static;
    (copy.header.scope, copy.header.kind) = (route.header.scope, route.header.kind);
    copy.header.flags = route.header.flags & RouteFlags::OnLink;
    copy.attributes = vec![
        RouteAttribute::Table(table),
        RouteAttribute::Destination(ip.into()),
    ];
    for attribute in &route.attributes {
        use RouteAttribute::{Encap, EncapType, Gateway, Metrics, MultiPath, Oif, Via};
        match attribute.clone() {
            MultiPath(mut hops) => {
                hops.retain(|hop| !hop.flags.contains(RouteNextHopFlags::Dead));
                hops.iter_mut()
                    .for_each(|hop| hop.flags &= RouteNextHopFlags::OnLink);
                copy.attributes.push(MultiPath(hops));
            }
            kept @ (Encap(_) | EncapType(_) | Gateway(_) | Metrics(_) | Oif(_) | Via(_)) => {
                copy.attributes.push(kept)
            }
            _ => {}
        }
    }
    copy
}
