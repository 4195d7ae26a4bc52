//! The policy routing rules of a device, kept ahead of other tunnels' rules.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP};
use netlink_packet_route::RouteNetlinkMessage::{self, DelRule, GetRule, NewRule};
use netlink_packet_route::route::RouteProtocol;
use netlink_packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange,
};
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::netlink::Netlink;
use super::settings::{DeviceSettings, FIRST_TABLE, MAIN_TABLE, get_family};

/// Directly before the main table's rule. A rule that is added without a priority, as `wg-quick`
/// does, takes the one below the lowest in use, so a fixed low priority would leave it no room.
const DEFAULT_PRIORITY: u32 = 32_765;

/// The source ports that a rule can select.
const SOURCE_PORTS: RulePortRange = RulePortRange::new(1, u16::MAX - 1);

/// No gateway forwards to these prefixes (RFC 3927, RFC 4291), so a default route leaves them to the host.
const LINK_LOCAL_IPV4: IpNet = IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(169, 254, 0, 0)), 16);
const LINK_LOCAL_IPV6: IpNet =
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::from_bits(0xfe80 << 112)), 10);

/// The rules of a default route, at four consecutive priorities that end with the address rule's. A
/// route in the main table would also take the agent's datagrams, other UDP, and the replies of the
/// host's own servers. Only `connect` routes without a source address, and the device's address that
/// it then gets selects the address rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DefaultRouteStep {
    /// Skips the next two steps for a packet with a source port or a link-local destination. IPv6 rules
    /// cannot select the lack of a source address, so there it also skips them for a packet with one.
    Skip,
    /// Uses the table of a later rule for TCP, without its default route.
    UseSpecificRoutes,
    /// Uses the device's table for TCP.
    UseDevice,
    /// The target of the first step, which Linux would ignore without one.
    End,
}

/// The fields of a rule that the agent sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Rule {
    priority: u32,
    source: Option<IpNet>,
    destination: Option<IpNet>,
    table: u32,
    /// systemd-networkd deletes every rule that it did not add, unless its protocol is `kernel`.
    has_kernel_protocol: bool,
    default_route_step: Option<DefaultRouteStep>,
}

impl Rule {
    fn from_message(message: &RuleMessage) -> Self {
        let (mut rule, header) = (Self::default(), &message.header);
        for attribute in &message.attributes {
            match *attribute {
                RuleAttribute::Priority(priority) => rule.priority = priority,
                RuleAttribute::Source(ip) => rule.source = IpNet::new(ip, header.src_len).ok(),
                RuleAttribute::Destination(ip) => {
                    rule.destination = IpNet::new(ip, header.dst_len).ok()
                }
                RuleAttribute::Table(table) => rule.table = table,
                RuleAttribute::Protocol(RouteProtocol::Kernel) => rule.has_kernel_protocol = true,
                _ => {}
            }
        }
        let is_tcp = (message.attributes).contains(&RuleAttribute::IpProtocol(IpProtocol::Tcp));
        let skips_two_steps =
            (message.attributes).contains(&RuleAttribute::Goto(rule.priority.saturating_add(3)));
        rule.default_route_step = match rule.table {
            _ if !rule.has_kernel_protocol => None,
            _ if header.action == RuleAction::Nop => Some(DefaultRouteStep::End),
            FIRST_TABLE.. if is_tcp => Some(DefaultRouteStep::UseDevice),
            _ if is_tcp => Some(DefaultRouteStep::UseSpecificRoutes),
            _ => skips_two_steps.then_some(DefaultRouteStep::Skip),
        };
        rule
    }

    fn build_message(self, family: AddressFamily) -> RuleMessage {
        let mut message = RuleMessage::default();
        (message.header.family, message.header.action) = (family, RuleAction::ToTable);
        message.attributes = vec![
            RuleAttribute::Priority(self.priority),
            RuleAttribute::Table(self.table),
            RuleAttribute::Protocol(RouteProtocol::Kernel),
        ];
        let tcp = RuleAttribute::IpProtocol(IpProtocol::Tcp);
        message.attributes.extend(match self.default_route_step {
            Some(DefaultRouteStep::Skip) => {
                message.header.action = RuleAction::Goto;
                let ports = (self.destination.is_none()
                    && self.source.is_none_or(|prefix| prefix.addr().is_ipv4()))
                .then_some(RuleAttribute::SourcePortRange(SOURCE_PORTS));
                Vec::from_iter(
                    ports
                        .into_iter()
                        .chain([RuleAttribute::Goto(self.priority + 3)]),
                )
            }
            Some(DefaultRouteStep::UseSpecificRoutes) if self.destination.is_none() => {
                vec![tcp, RuleAttribute::SuppressPrefixLen(0)]
            }
            Some(DefaultRouteStep::UseSpecificRoutes | DefaultRouteStep::UseDevice) => vec![tcp],
            Some(DefaultRouteStep::End) => {
                message.header.action = RuleAction::Nop;
                Vec::new()
            }
            None => Vec::new(),
        });
        if let Some(prefix) = self.source {
            message.header.src_len = prefix.prefix_len();
            message
                .attributes
                .push(RuleAttribute::Source(prefix.addr()));
        }
        if let Some(prefix) = self.destination {
            message.header.dst_len = prefix.prefix_len();
            message
                .attributes
                .push(RuleAttribute::Destination(prefix.addr()));
        }
        message
    }

    /// Whether some agent has added this rule for an inner address.
    fn is_address_rule(&self) -> bool {
        self.table >= FIRST_TABLE && self.source.is_some() && self.default_route_step.is_none()
    }

    /// Whether this rule is part of the default route through `table`, in a list of `rules`.
    fn is_default_route_rule(&self, rules: &[(Self, RuleMessage)], table: u32) -> bool {
        self.default_route_step.is_some_and(|step| {
            rules.iter().any(|(last, _)| {
                (last.table, last.default_route_step) == (table, Some(DefaultRouteStep::UseDevice))
                    && last.priority.checked_add(step as u32)
                        == self
                            .priority
                            .checked_add(DefaultRouteStep::UseDevice as u32)
            })
        })
    }

    /// The prefix for which some agent has added this rule, if one has.
    fn get_routed_prefix(&self) -> Option<IpNet> {
        self.destination
            .filter(|_| self.table == MAIN_TABLE && self.has_kernel_protocol)
            .filter(|_| self.default_route_step.is_none())
    }
}

fn list_rules(netlink: &mut Netlink<RouteNetlinkMessage>) -> io::Result<Vec<(Rule, RuleMessage)>> {
    let replies = netlink.send_request(GetRule(RuleMessage::default()), NLM_F_DUMP)?;
    let rules = replies.into_iter().filter_map(|reply| match reply {
        NewRule(message) => Some((Rule::from_message(&message), message)),
        _ => None,
    });
    Ok(rules.collect())
}

/// The index of the device that last had one of `addresses`. Its rules outlive its deletion.
pub fn find_former_device_index(addresses: &[IpAddr]) -> Option<u32> {
    let rules = list_rules(&mut Netlink::open().ok()?).ok()?;
    let (rule, _) = rules.iter().find(|(rule, _)| {
        rule.is_address_rule() && addresses.iter().any(|&ip| rule.source == Some(ip.into()))
    })?;
    Some(rule.table - FIRST_TABLE)
}

/// The highest priority value that precedes every other program's rule that matches all unmarked
/// packets from one of the device's addresses, and follows the rule of the local table.
fn choose_priority(rules: &[(Rule, RuleMessage)], settings: &DeviceSettings) -> u32 {
    let local_rules = rules
        .iter()
        .filter(|(rule, _)| rule.table == u32::from(libc::RT_TABLE_LOCAL));
    let min_priority = local_rules
        .map(|(rule, _)| rule.priority)
        .max()
        .unwrap_or(0);
    let can_match = |(rule, message): &&(Rule, RuleMessage)| {
        use RuleAttribute::{Destination, FwMark, IifName, L3MDev, OifName};
        let has_other_selector = (message.attributes.iter()).any(|attribute| {
            matches!(
                attribute,
                Destination(_) | FwMark(1..) | IifName(_) | OifName(_) | L3MDev
            )
        });
        let is_source_matched = (rule.source)
            .is_none_or(|prefix| settings.addresses.iter().any(|ip| prefix.contains(ip)));
        message.header.flags.contains(RuleFlags::Invert) || is_source_matched && !has_other_selector
    };
    (rules.iter().filter(can_match))
        .filter(|(rule, _)| !rule.is_address_rule() && rule.default_route_step.is_none())
        .map(|(rule, _)| rule.priority.saturating_sub(1))
        .filter(|priority| *priority > min_priority)
        .fold(DEFAULT_PRIORITY, u32::min)
}

/// The destination and the table of each rule from `priority` on that can route a `connect`, in order.
fn list_later_lookups(rules: &[(Rule, RuleMessage)], priority: u32) -> Vec<(Option<IpNet>, u32)> {
    let get_lookup = |(rule, message): &(Rule, RuleMessage)| {
        use RuleAttribute::{Destination, Priority, Protocol, SuppressPrefixLen, Table};
        if message.header.flags.contains(RuleFlags::Invert) {
            return Some((None, rule.table));
        }
        let has_no_other_selector = message.attributes.iter().all(|attribute| {
            matches!(
                attribute,
                Destination(_) | Priority(_) | Protocol(_) | SuppressPrefixLen(_) | Table(_)
            )
        });
        has_no_other_selector.then_some((rule.destination, rule.table))
    };
    (rules.iter())
        .filter(|(rule, _)| (priority..=DEFAULT_PRIORITY).contains(&rule.priority))
        .filter(|(_, message)| message.header.action == RuleAction::ToTable)
        // A gateway on this host has a table for the packets that it forwards.
        .filter(|(rule, _)| rule.table < FIRST_TABLE)
        .filter_map(get_lookup)
        .chain([(None, MAIN_TABLE)])
        .collect()
}

/// The rules of a default route for `address_rule`, each after those that it relies on. They leave
/// the more specific routes of `lookups` their connections.
fn build_default_route_rules(
    address_rule: Rule,
    is_ipv4: bool,
    lookups: impl Iterator<Item = (Option<IpNet>, u32)>,
) -> Vec<Rule> {
    use DefaultRouteStep::{End, Skip, UseDevice, UseSpecificRoutes};
    let no_source = is_ipv4.then(|| IpNet::from(IpAddr::from(Ipv4Addr::UNSPECIFIED)));
    let build_rule = |step, source, (destination, table)| Rule {
        priority: address_rule.priority.saturating_sub(3) + step as u32,
        source,
        destination,
        table,
        has_kernel_protocol: true,
        default_route_step: Some(step),
    };
    let link_local = if is_ipv4 {
        LINK_LOCAL_IPV4
    } else {
        LINK_LOCAL_IPV6
    };
    let mut rules = vec![
        build_rule(End, None, (None, 0)),
        build_rule(Skip, no_source, (None, 0)),
        build_rule(Skip, no_source, (Some(link_local), 0)),
    ];
    if !is_ipv4 {
        // A rule for `::/0` would also match the lack of an address.
        rules.extend([0, 1 << 127].map(|bits| {
            let half = IpNet::new_assert(Ipv6Addr::from_bits(bits).into(), 1);
            build_rule(Skip, Some(half), (None, 0))
        }));
    }
    for lookup in lookups {
        let rule = build_rule(UseSpecificRoutes, no_source, lookup);
        if !rules.contains(&rule) {
            rules.push(rule);
        }
    }
    rules.push(build_rule(UseDevice, no_source, (None, address_rule.table)));
    rules
}

/// Deletes `rules`, which are in the order of their priorities. A default route's `UseDevice` must not
/// outlast the steps that limit it, nor these their target.
fn delete_in_safe_order<'a>(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    rules: impl Iterator<Item = &'a (Rule, RuleMessage)>,
) -> io::Result<()> {
    let mut rules = Vec::from_iter(rules);
    rules.sort_by_key(|(rule, _)| rule.default_route_step != Some(DefaultRouteStep::UseDevice));
    for (_, message) in rules {
        netlink.apply_change(DelRule(message.clone()), 0, libc::ENOENT)?;
    }
    Ok(())
}

/// Sends packets from the device's addresses to `table`. Where another program's rule precedes the
/// main table, it also sends the device's routed prefixes to the main table. Returns the number of
/// rules added.
pub(super) fn update_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    settings: &DeviceSettings,
    table: u32,
) -> io::Result<usize> {
    let (all_rules, mut added_count) = (list_rules(netlink)?, 0);
    for &ip in &settings.addresses {
        let (family, source) = (get_family(ip), Some(IpNet::from(ip)));
        let mut rules = all_rules.clone();
        rules.retain(|(_, message)| message.header.family == family);
        let priority = choose_priority(&rules, settings);
        let base = Rule {
            priority,
            table: MAIN_TABLE,
            has_kernel_protocol: true,
            ..Rule::default()
        };
        let address_rule = Rule {
            source,
            table,
            ..base
        };
        let has_default_route = settings.routes.contains(&IpNet::new_assert(ip, 0).trunc());
        // Priorities end at 0, so the first step of a default route could jump over the address rule.
        let is_skipped = has_default_route && ip.is_ipv6() && priority <= 3;
        let mut expected_rules: Vec<_> = (settings.routes.iter())
            .filter(|prefix| get_family(prefix.addr()) == family && prefix.prefix_len() > 0)
            .filter(|_| priority < DEFAULT_PRIORITY)
            .map(|prefix| Rule {
                destination: Some(*prefix),
                ..base
            })
            .chain([Rule {
                priority: if is_skipped { 0 } else { priority },
                ..address_rule
            }])
            .collect();
        if has_default_route {
            let lookups = (expected_rules.iter().filter_map(Rule::get_routed_prefix))
                .map(|prefix| (Some(prefix), MAIN_TABLE))
                .chain(list_later_lookups(&rules, priority.saturating_sub(1)));
            let default_route_rules =
                build_default_route_rules(address_rule, ip.is_ipv4(), lookups);
            expected_rules.extend(default_route_rules);
        }
        let mut has_added_lookup = false;
        for expected in &expected_rules {
            let is_missing = rules.iter().all(|(rule, _)| rule != expected);
            let is_lookup =
                expected.default_route_step == Some(DefaultRouteStep::UseSpecificRoutes);
            // A new rule is the last of its priority, so the later lookups are added again.
            if is_missing || is_lookup && has_added_lookup {
                let message = expected.build_message(family);
                netlink.apply_change(NewRule(message.clone()), NLM_F_CREATE, libc::EEXIST)?;
                if !is_missing {
                    netlink.apply_change(DelRule(message), 0, libc::ENOENT)?;
                }
                added_count += 1;
                has_added_lookup |= is_lookup;
            }
        }
        let obsolete_rules = rules.iter().filter(|(rule, _)| {
            let is_own = rule.is_address_rule() && rule.source == source
                || rule.is_default_route_rule(&rules, table)
                || rule
                    .get_routed_prefix()
                    .is_some_and(|prefix| settings.routes.contains(&prefix));
            is_own && !expected_rules.contains(rule)
        });
        delete_in_safe_order(netlink, obsolete_rules)?;
    }
    Ok(added_count)
}

/// Deletes the rules that [`update_rules`] has added for `table` and `routes`.
pub(super) fn delete_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    table: Option<u32>,
    routes: &[IpNet],
) -> io::Result<()> {
    let rules = list_rules(netlink)?;
    let own_rules = rules.iter().filter(|(rule, _)| {
        table.is_some_and(|table| rule.table == table || rule.is_default_route_rule(&rules, table))
            || rule
                .get_routed_prefix()
                .is_some_and(|prefix| routes.contains(&prefix))
    });
    delete_in_safe_order(netlink, own_rules)
}
