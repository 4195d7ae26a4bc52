//! The policy routing rules of a device, kept ahead of other tunnels' rules.

use std::io;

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

/// The three consecutive rules of a default route, which precede the address rule. A route in the main
/// table would also take the agent's datagrams, other UDP, and the replies of the host's own servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DefaultRouteStep {
    /// Skips the other two for a packet with a source port. Only `connect` routes without one, and
    /// the device's address that it then gets selects the address rule.
    SkipBoundSockets,
    /// Uses the main table for TCP, without its default route.
    UseSpecificRoutes,
    /// Uses the device's table for TCP.
    UseDevice,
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
        let has_attribute = |attribute| message.attributes.contains(&attribute);
        let is_tcp = has_attribute(RuleAttribute::IpProtocol(IpProtocol::Tcp));
        rule.default_route_step = match rule.table {
            _ if !rule.has_kernel_protocol => None,
            MAIN_TABLE if is_tcp => Some(DefaultRouteStep::UseSpecificRoutes),
            FIRST_TABLE.. if is_tcp => Some(DefaultRouteStep::UseDevice),
            _ => has_attribute(RuleAttribute::SourcePortRange(SOURCE_PORTS))
                .then_some(DefaultRouteStep::SkipBoundSockets),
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
            Some(DefaultRouteStep::SkipBoundSockets) => {
                message.header.action = RuleAction::Goto;
                vec![
                    RuleAttribute::SourcePortRange(SOURCE_PORTS),
                    RuleAttribute::Goto(self.priority + 3),
                ]
            }
            Some(DefaultRouteStep::UseSpecificRoutes) => {
                vec![tcp, RuleAttribute::SuppressPrefixLen(0)]
            }
            Some(DefaultRouteStep::UseDevice) => vec![tcp],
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
        self.table >= FIRST_TABLE && self.source.is_some()
    }

    /// Whether this rule is part of the default route through `table`, in a list of `rules`.
    fn is_default_route_rule(&self, rules: &[(Self, RuleMessage)], table: u32) -> bool {
        self.default_route_step.is_some_and(|step| {
            rules.iter().any(|(last, _)| {
                (last.table, last.default_route_step) == (table, Some(DefaultRouteStep::UseDevice))
                    && last.priority
                        == self.priority + (DefaultRouteStep::UseDevice as u32 - step as u32)
            })
        })
    }

    /// The prefix for which some agent has added this rule, if one has.
    fn get_routed_prefix(&self) -> Option<IpNet> {
        self.destination
            .filter(|_| self.table == MAIN_TABLE && self.has_kernel_protocol)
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
        let mut expected_rules: Vec<_> = (settings.routes.iter())
            .filter(|prefix| get_family(prefix.addr()) == family && prefix.prefix_len() > 0)
            .filter(|_| priority < DEFAULT_PRIORITY)
            .map(|prefix| Rule {
                destination: Some(*prefix),
                ..base
            })
            .chain([Rule {
                source,
                table,
                ..base
            }])
            .collect();
        if settings.routes.contains(&IpNet::new_assert(ip, 0).trunc()) {
            use DefaultRouteStep::{SkipBoundSockets, UseDevice, UseSpecificRoutes};
            // The last rule is added last, so that it never takes the host's own subnets.
            let steps = [
                (SkipBoundSockets, 0),
                (UseSpecificRoutes, MAIN_TABLE),
                (UseDevice, table),
            ];
            expected_rules.extend(steps.map(|(step, table)| Rule {
                priority: priority.saturating_sub(3) + step as u32,
                table,
                default_route_step: Some(step),
                ..base
            }));
        }
        for expected in &expected_rules {
            if rules.iter().all(|(rule, _)| rule != expected) {
                netlink.apply_change(
                    NewRule(expected.build_message(family)),
                    NLM_F_CREATE,
                    libc::EEXIST,
                )?;
                added_count += 1;
            }
        }
        for (rule, message) in rules.iter().cloned() {
            let is_own = rule.is_address_rule() && rule.source == source
                || rule.is_default_route_rule(&rules, table)
                || rule
                    .get_routed_prefix()
                    .is_some_and(|prefix| settings.routes.contains(&prefix));
            if is_own && !expected_rules.contains(&rule) {
                netlink.apply_change(DelRule(message), 0, libc::ENOENT)?;
            }
        }
    }
    Ok(added_count)
}

/// Deletes the rules that [`update_rules`] has added for `table` and `routes`.
pub(super) fn delete_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    table: u32,
    routes: &[IpNet],
) -> io::Result<()> {
    let rules = list_rules(netlink)?;
    for (rule, message) in rules.iter().cloned() {
        if rule.table == table
            || rule.is_default_route_rule(&rules, table)
            || rule
                .get_routed_prefix()
                .is_some_and(|prefix| routes.contains(&prefix))
        {
            netlink.apply_change(DelRule(message), 0, libc::ENOENT)?;
        }
    }
    Ok(())
}
