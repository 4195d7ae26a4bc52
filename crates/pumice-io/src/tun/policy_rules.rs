//! The policy routing rules of a device, kept ahead of other tunnels' rules.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use arrayvec::ArrayString;
use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP};
use netlink_packet_route::RouteNetlinkMessage::{self, DelRule, GetRule, NewRule};
use netlink_packet_route::route::RouteProtocol;
use netlink_packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange,
};
use netlink_packet_route::{AddressFamily, IpProtocol};
use pumice_wire::Protocol;

use super::device::transit::DISCARD_TABLE;
use super::netlink::Netlink;
use super::prefix_rules::{build_prefix_rules, find_routed_prefix, iter_exemptions};
use super::settings::{DeviceSettings, FIRST_TABLE, MAIN_TABLE, get_family};

/// Directly before the main table's rule. A rule that is added without a priority, as `wg-quick`
/// does, takes the one below the lowest in use, so a fixed low priority would leave it no room.
const DEFAULT_PRIORITY: u32 = 32_765;

/// The lowest and the highest port that a rule can select.
pub(super) const ALL_PORTS: (u16, u16) = (1, u16::MAX - 1);

/// No gateway forwards to these prefixes (RFC 3927, RFC 4291), so a default route leaves them to the host.
const LINK_LOCAL_IPV4: IpNet = IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(169, 254, 0, 0)), 16);
const LINK_LOCAL_IPV6: IpNet =
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::from_bits(0xfe80 << 112)), 10);

/// With the broadcast address.
const MULTICAST_IPV4: IpNet = IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(224, 0, 0, 0)), 3);
const MULTICAST_IPV6: IpNet = IpNet::new_assert(IpAddr::V6(Ipv6Addr::from_bits(0xff << 120)), 8);

/// A group that no device has, so suppressing it changes no lookup. After a rollback, version 0.3.1 would
/// otherwise copy a prefix's lookups into its default route, without their `suppressed_length`.
const UNUSED_DEVICE_GROUP: u32 = FIRST_TABLE;

/// With the number of a device's table, the mark that gives a container's reply the device as its reverse path.
/// The containers' own mark cannot: an IPv6 lookup of nftables may ignore `suppressed_length`.
pub(super) const REPLY_MARK_BIT: u32 = 1 << 31;

/// The rules of a default route, at four consecutive priorities that end with the address rule's. A
/// route in the main table would also take the agent's datagrams, other UDP, and the replies of the
/// host's own servers. Only `connect` routes without a source address, and the device's address that
/// it then gets selects the address rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DefaultRouteStep {
    /// Skips the next two steps for a packet with a source port, or a link-local or routed destination. IPv6 rules
    /// cannot select the lack of a source address, so there it also skips them for a packet with one.
    Skip,
    /// Uses the table of a later rule for the carried protocols, without its default route.
    UseSpecificRoutes,
    /// Uses the device's table for them.
    UseDevice,
    /// The target of the first step, which Linux would ignore without one.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Lookup,
    /// Continues at the priority that is this much higher.
    Skip(u32),
    Nothing,
    /// One that an agent uses only in a copy of another program's rule.
    Other(RuleAction),
}

/// The fields of a rule that the agent sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Rule {
    pub priority: u32,
    pub source: Option<IpNet>,
    pub destination: Option<IpNet>,
    /// The capacity is `IFNAMSIZ`. A named constant here crashes rustc 1.95.
    pub input_device: Option<ArrayString<16>>,
    pub protocol: Option<Protocol>,
    /// The number of an IP protocol that is no [`Protocol`].
    pub other_protocol: Option<IpProtocol>,
    pub source_ports: Option<(u16, u16)>,
    pub destination_ports: Option<(u16, u16)>,
    /// Only the rules for a device's containers have one, which is the number of the device's table, with
    /// [`REPLY_MARK_BIT`] for their replies.
    pub mark: Option<u32>,
    pub action: Action,
    pub table: u32,
    /// The lookup ignores a route whose prefix is at most this long.
    pub suppressed_length: Option<u32>,
    /// systemd-networkd deletes every rule that it did not add, unless its protocol is `kernel`.
    pub has_kernel_protocol: bool,
}

pub(super) fn get_protocol_number(protocol: Protocol, family: AddressFamily) -> u8 {
    match (protocol, family) {
        (Protocol::Icmp, AddressFamily::Inet6) => libc::IPPROTO_ICMPV6 as u8,
        _ => protocol as u8,
    }
}

fn get_ip_protocol(protocol: Protocol, family: AddressFamily) -> IpProtocol {
    get_protocol_number(protocol, family).into()
}

impl Rule {
    /// An agent's rule without selectors.
    pub const OWN: Self = Self {
        priority: 0,
        source: None,
        destination: None,
        input_device: None,
        protocol: None,
        other_protocol: None,
        source_ports: None,
        destination_ports: None,
        mark: None,
        action: Action::Lookup,
        table: 0,
        suppressed_length: None,
        has_kernel_protocol: true,
    };

    fn from_message(message: &RuleMessage) -> Self {
        let (mut rule, header, mut target) = (Self::OWN, &message.header, 0);
        rule.has_kernel_protocol = false;
        for attribute in &message.attributes {
            match *attribute {
                RuleAttribute::Priority(priority) => rule.priority = priority,
                RuleAttribute::Source(ip) => rule.source = IpNet::new(ip, header.src_len).ok(),
                RuleAttribute::Destination(ip) => {
                    rule.destination = IpNet::new(ip, header.dst_len).ok()
                }
                RuleAttribute::IifName(ref name) => rule.input_device = name.parse().ok(),
                RuleAttribute::IpProtocol(number) => {
                    rule.protocol = ([Protocol::Tcp, Protocol::Udp, Protocol::Icmp].into_iter())
                        .find(|&protocol| get_ip_protocol(protocol, header.family) == number);
                    rule.other_protocol = rule.protocol.is_none().then_some(number);
                }
                RuleAttribute::SourcePortRange(ports) => {
                    rule.source_ports = Some((ports.start, ports.end))
                }
                RuleAttribute::DestinationPortRange(ports) => {
                    rule.destination_ports = Some((ports.start, ports.end))
                }
                RuleAttribute::FwMark(mark) => rule.mark = Some(mark),
                RuleAttribute::Table(table) => rule.table = table,
                RuleAttribute::Goto(priority) => target = priority,
                RuleAttribute::SuppressPrefixLen(length) if length != u32::MAX => {
                    rule.suppressed_length = Some(length)
                }
                RuleAttribute::Protocol(RouteProtocol::Kernel) => rule.has_kernel_protocol = true,
                _ => {}
            }
        }
        rule.action = match header.action {
            RuleAction::ToTable => Action::Lookup,
            RuleAction::Goto => Action::Skip(target.saturating_sub(rule.priority)),
            RuleAction::Nop => Action::Nothing,
            action => Action::Other(action),
        };
        rule
    }

    fn build_message(self, family: AddressFamily) -> RuleMessage {
        let mut message = RuleMessage::default();
        let (action, target) = match self.action {
            Action::Lookup => (RuleAction::ToTable, None),
            Action::Skip(distance) => (RuleAction::Goto, Some(self.priority + distance)),
            Action::Nothing => (RuleAction::Nop, None),
            Action::Other(action) => (action, None),
        };
        (message.header.family, message.header.action) = (family, action);
        message.header.src_len = self.source.map_or(0, |prefix| prefix.prefix_len());
        message.header.dst_len = self.destination.map_or(0, |prefix| prefix.prefix_len());
        let build_range = |(first, last)| RulePortRange::new(first, last);
        let attributes = [
            Some(RuleAttribute::Priority(self.priority)),
            Some(RuleAttribute::Table(self.table)),
            Some(RuleAttribute::Protocol(RouteProtocol::Kernel)),
            target.map(RuleAttribute::Goto),
            self.mark.map(RuleAttribute::FwMark),
            (self.source).map(|prefix| RuleAttribute::Source(prefix.addr())),
            (self.destination).map(|prefix| RuleAttribute::Destination(prefix.addr())),
            (self.input_device).map(|name| RuleAttribute::IifName(name.as_str().into())),
            (self.protocol).map(|own| RuleAttribute::IpProtocol(get_ip_protocol(own, family))),
            self.other_protocol.map(RuleAttribute::IpProtocol),
            (self.source_ports.map(build_range)).map(RuleAttribute::SourcePortRange),
            (self.destination_ports.map(build_range)).map(RuleAttribute::DestinationPortRange),
            self.suppressed_length.map(RuleAttribute::SuppressPrefixLen),
            (self.suppressed_length.filter(|&length| length > 0))
                .map(|_| RuleAttribute::SuppressIfGroup(UNUSED_DEVICE_GROUP)),
        ];
        message.attributes = attributes.into_iter().flatten().collect();
        message
    }

    /// The step of a default route for which some agent may have added this rule.
    fn find_default_route_step(&self) -> Option<DefaultRouteStep> {
        match self.action {
            _ if !self.has_kernel_protocol || self.mark.is_some() => None,
            Action::Nothing => Some(DefaultRouteStep::End),
            Action::Skip(3) => Some(DefaultRouteStep::Skip),
            Action::Lookup => self.protocol.map(|_| match self.table {
                FIRST_TABLE.. => DefaultRouteStep::UseDevice,
                _ => DefaultRouteStep::UseSpecificRoutes,
            }),
            _ => None,
        }
    }

    fn is_container_rule(&self, table: u32) -> bool {
        self.mark
            .is_some_and(|mark| mark & !REPLY_MARK_BIT == table)
    }

    /// Whether some agent has added this rule for an inner address.
    fn is_address_rule(&self) -> bool {
        self.table >= FIRST_TABLE
            && self.source.is_some()
            && self.find_default_route_step().is_none()
    }

    /// Whether this rule is part of the default route through `table`, in a list of `rules`.
    fn is_default_route_rule(&self, rules: &[(Self, RuleMessage)], table: u32) -> bool {
        self.find_default_route_step().is_some_and(|step| {
            rules.iter().any(|(last, _)| {
                (last.table, last.find_default_route_step())
                    == (table, Some(DefaultRouteStep::UseDevice))
                    && last.priority.checked_add(step as u32)
                        == self
                            .priority
                            .checked_add(DefaultRouteStep::UseDevice as u32)
            })
        })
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
        .filter(|(rule, _)| !rule.is_address_rule() && rule.find_default_route_step().is_none())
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
        .filter(|(rule, _)| rule.table < FIRST_TABLE && find_routed_prefix(rule).is_none())
        .filter_map(get_lookup)
        .chain([(None, MAIN_TABLE)])
        .collect()
}

/// The rules of a default route for `address_rule`, each after those that it relies on. They leave
/// `routed_prefixes` and the more specific routes of `lookups` their connections.
fn build_default_route_rules(
    settings: &DeviceSettings,
    address_rule: Rule,
    is_ipv4: bool,
    routed_prefixes: impl Iterator<Item = IpNet>,
    lookups: &[(Option<IpNet>, u32)],
) -> Vec<Rule> {
    use DefaultRouteStep::{End, Skip, UseDevice, UseSpecificRoutes};
    let build_rule = |step, action| Rule {
        priority: address_rule.priority.saturating_sub(3) + step as u32,
        source: (is_ipv4 && step != End).then(|| IpAddr::from(Ipv4Addr::UNSPECIFIED).into()),
        action,
        ..Rule::OWN
    };
    let has_udp = settings.protocols.contains(&Protocol::Udp);
    let skip = build_rule(Skip, Action::Skip(3));
    let mut rules = vec![
        build_rule(End, Action::Nothing),
        Rule {
            // A UDP socket has its port before it is routed.
            protocol: has_udp.then_some(Protocol::Tcp),
            source_ports: Some(ALL_PORTS),
            ..skip
        },
    ];
    let (any_prefix, multicast) = match is_ipv4 {
        true => (IpNet::V4(Default::default()), MULTICAST_IPV4),
        false => (IpNet::V6(Default::default()), MULTICAST_IPV6),
    };
    rules.extend(iter_exemptions(settings, any_prefix, skip));
    let link_local = match is_ipv4 {
        true => LINK_LOCAL_IPV4,
        false => LINK_LOCAL_IPV6,
    };
    // Priorities end at 0, so the first step could also jump over the rules of those prefixes.
    let routed_prefixes = routed_prefixes.filter(|_| address_rule.priority > 3);
    rules.extend(
        routed_prefixes
            .chain([link_local])
            .chain(settings.has_datagrams.then_some(multicast))
            .map(|prefix| Rule {
                destination: Some(prefix),
                ..skip
            }),
    );
    if !is_ipv4 {
        // A rule for `::/0` would also match the lack of an address.
        rules.extend([0, 1 << 127].map(|bits| Rule {
            source: Some(IpNet::new_assert(Ipv6Addr::from_bits(bits).into(), 1)),
            ..skip
        }));
    }
    let protocols = settings.protocols.iter().copied().map(Some);
    for (protocol, &(destination, table)) in protocols
        .clone()
        .flat_map(|own| lookups.iter().map(move |lookup| (own, lookup)))
    {
        let rule = Rule {
            destination,
            protocol,
            table,
            suppressed_length: destination.is_none().then_some(0),
            ..build_rule(UseSpecificRoutes, Action::Lookup)
        };
        if !rules.contains(&rule) {
            rules.push(rule);
        }
    }
    for protocol in protocols {
        // The replies of a server on a wildcard address have no source address either.
        let port_ranges = match protocol {
            Some(Protocol::Udp) => {
                Vec::from_iter(settings.ephemeral_ports.iter().copied().map(Some))
            }
            _ => vec![None],
        };
        rules.extend(port_ranges.into_iter().map(|source_ports| Rule {
            protocol,
            source_ports,
            table: address_rule.table,
            ..build_rule(UseDevice, Action::Lookup)
        }));
    }
    rules
}

/// What is left of another program's rule for a container's connection, with its original priority. A rule for
/// some sources, devices or destinations stays whole, and one for all traffic loses its default route.
fn copy_for_containers((rule, message): &(Rule, RuleMessage)) -> Option<Rule> {
    use RuleAttribute::{
        Destination, IifName, IpProtocol, Priority, Protocol, Source, SuppressPrefixLen, Table,
    };
    let is_gateway_rule = (FIRST_TABLE..=DISCARD_TABLE).contains(&rule.table);
    let is_agent_rule = rule.has_kernel_protocol && (rule.mark.is_some() || !is_gateway_rule);
    let has_known_selectors = message.header.tos == 0
        && message.attributes.iter().all(|attribute| {
            matches!(
                attribute,
                Destination(_)
                    | IifName(_)
                    | IpProtocol(_)
                    | Priority(_)
                    | Protocol(_)
                    | Source(_)
                    | SuppressPrefixLen(_)
                    | Table(_)
            )
        });
    let is_selective = rule.source.or(rule.destination).is_some() || rule.input_device.is_some();
    let copy = Rule {
        has_kernel_protocol: true,
        ..*rule
    };
    match rule.action {
        _ if is_agent_rule => None,
        Action::Lookup if message.header.flags.contains(RuleFlags::Invert) => Some(Rule {
            priority: rule.priority,
            table: rule.table,
            suppressed_length: Some(0),
            ..Rule::OWN
        }),
        _ if !has_known_selectors || message.header.flags.contains(RuleFlags::Invert) => None,
        Action::Lookup | Action::Other(_) if is_selective => Some(copy),
        Action::Lookup => Some(Rule {
            suppressed_length: rule.suppressed_length.or(Some(0)),
            ..copy
        }),
        _ => None,
    }
}

/// The rules, in order, that give containers the default route of `address_rule`. They precede its steps, and
/// resemble none, so version 0.4.0 leaves them in place after a rollback. They include copies of those among
/// `rules` that they overtake.
fn build_container_rules(
    settings: &DeviceSettings,
    address_rule: Rule,
    is_ipv4: bool,
    routed_prefixes: impl Iterator<Item = IpNet>,
    rules: &[(Rule, RuleMessage)],
) -> Vec<Rule> {
    let base = Rule {
        priority: address_rule.priority.saturating_sub(4),
        mark: Some(address_rule.table),
        ..Rule::OWN
    };
    let skip = Rule {
        action: Action::Skip(address_rule.priority - base.priority),
        ..base
    };
    let (any_prefix, link_local) = match is_ipv4 {
        true => (IpNet::V4(Default::default()), LINK_LOCAL_IPV4),
        false => (IpNet::V6(Default::default()), LINK_LOCAL_IPV6),
    };
    let skips = routed_prefixes.chain([link_local]).map(|prefix| Rule {
        destination: Some(prefix),
        ..skip
    });
    let list_copies = |priorities: std::ops::Range<u32>| {
        (rules.iter().filter_map(copy_for_containers))
            .filter(move |copy| priorities.contains(&copy.priority))
            .map(move |copy| Rule {
                priority: base.priority,
                mark: base.mark,
                ..copy
            })
    };
    let main_lookup = Rule {
        table: MAIN_TABLE,
        suppressed_length: Some(0),
        ..base
    };
    let device_lookup = Rule {
        table: address_rule.table,
        ..base
    };
    let reply_lookup = Rule {
        mark: Some(address_rule.table | REPLY_MARK_BIT),
        ..device_lookup
    };
    // A skip would jump over the rules that precede the address rule.
    list_copies(base.priority..address_rule.priority)
        .chain(iter_exemptions(settings, any_prefix, skip))
        .chain(skips)
        .chain(list_copies(address_rule.priority..DEFAULT_PRIORITY + 1))
        .chain([main_lookup, device_lookup, reply_lookup])
        .collect()
}

/// Replaces the container rules for `table` among `rules`, unless they are `expected_rules`. Returns the number added.
fn update_container_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    family: AddressFamily,
    (rules, table): (&[(Rule, RuleMessage)], u32),
    expected_rules: &[Rule],
) -> io::Result<usize> {
    let old_rules = Vec::from_iter(
        rules
            .iter()
            .filter(|(rule, _)| rule.is_container_rule(table)),
    );
    if old_rules.iter().map(|(rule, _)| rule).eq(expected_rules) {
        return Ok(0);
    }
    for rule in expected_rules {
        netlink.apply_change(
            NewRule(rule.build_message(family)),
            NLM_F_CREATE,
            libc::EEXIST,
        )?;
    }
    // The lookup of the device's table must not outlast the rules that limit it.
    // A deletion takes the first rule that has the given fields, so the others go in their order.
    let (device_lookups, other_rules): (Vec<_>, Vec<_>) =
        (old_rules.into_iter()).partition(|(rule, _)| rule.table == table);
    delete_in_safe_order(netlink, device_lookups.into_iter().chain(other_rules))?;
    Ok(expected_rules.len())
}

/// Whether there are container rules for `table`, so that its device may have a container table.
pub(super) fn has_container_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    table: u32,
) -> io::Result<bool> {
    Ok((list_rules(netlink)?.iter()).any(|(rule, _)| rule.is_container_rule(table)))
}

/// Deletes `rules`, which are in the order of their priorities. A default route's `UseDevice` must not
/// outlast the steps that limit it, nor these their target.
fn delete_in_safe_order<'a>(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    rules: impl Iterator<Item = &'a (Rule, RuleMessage)>,
) -> io::Result<()> {
    let mut rules = Vec::from_iter(rules);
    rules.sort_by_key(|(rule, _)| {
        rule.find_default_route_step() != Some(DefaultRouteStep::UseDevice)
    });
    for (_, message) in rules {
        netlink.apply_change(DelRule(message.clone()), 0, libc::ENOENT)?;
    }
    Ok(())
}

/// Sends packets from the device's addresses to `table`, and those for its routes to the device. Returns the
/// number of rules added.
pub(super) fn update_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    settings: &DeviceSettings,
    table: u32,
    is_changed: bool,
) -> io::Result<usize> {
    let (all_rules, mut added_count) = (list_rules(netlink)?, 0);
    for &ip in &settings.addresses {
        let (family, source) = (get_family(ip), Some(IpNet::from(ip)));
        let mut rules = all_rules.clone();
        rules.retain(|(_, message)| message.header.family == family);
        let priority = choose_priority(&rules, settings);
        let address_rule = Rule {
            priority,
            source,
            table,
            ..Rule::OWN
        };
        let has_default_route = settings.has_default_route(ip);
        // Priorities end at 0, so the first step of a default route could jump over the address rule.
        let is_skipped = has_default_route && ip.is_ipv6() && priority <= 3;
        let mut expected_rules = vec![Rule {
            priority: if is_skipped { 0 } else { priority },
            ..address_rule
        }];
        let prefix_rules = build_prefix_rules(settings, family, expected_rules[0].priority);
        let known_rules = rules.iter().map(|(rule, _)| rule).chain(&prefix_rules);
        let routed_prefixes = BTreeSet::from_iter(known_rules.filter_map(find_routed_prefix));
        let lookups = list_later_lookups(&rules, priority.saturating_sub(1));
        let prefixes = routed_prefixes.iter().copied();
        if has_default_route {
            expected_rules.extend(build_default_route_rules(
                settings,
                address_rule,
                ip.is_ipv4(),
                prefixes.clone(),
                &lookups,
            ));
        }
        let container_rules = match settings.has_container_rules {
            true => build_container_rules(settings, address_rule, ip.is_ipv4(), prefixes, &rules),
            false => Vec::new(),
        };
        let mut has_added_lookup = false;
        for expected in &expected_rules {
            let is_missing = rules.iter().all(|(rule, _)| rule != expected);
            let is_lookup =
                expected.find_default_route_step() == Some(DefaultRouteStep::UseSpecificRoutes);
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
                || rule.is_default_route_rule(&rules, table);
            is_own && !expected_rules.contains(rule)
        });
        delete_in_safe_order(netlink, obsolete_rules)?;
        added_count += update_prefix_rules(netlink, family, &prefix_rules, is_changed)?;
        added_count += update_container_rules(netlink, family, (&rules, table), &container_rules)?;
    }
    // An IP version that has lost its last route has no inner address either.
    for family in [AddressFamily::Inet, AddressFamily::Inet6] {
        if !(settings.addresses.iter()).any(|&ip| get_family(ip) == family) {
            let mut rules = all_rules.clone();
            rules.retain(|(_, message)| message.header.family == family);
            let is_obsolete =
                |(rule, _): &&(Rule, RuleMessage)| rule.is_default_route_rule(&rules, table);
            delete_in_safe_order(netlink, rules.iter().filter(is_obsolete))?;
            if !settings.has_container_rules {
                update_container_rules(netlink, family, (&rules, table), &[])?;
            }
        }
    }
    Ok(added_count)
}

/// Adds all of `expected_rules` anew, unless they follow the address rules of their priority in order. Other rules
/// for their prefixes count only if `is_changed`, since two agents would replace each other's for ever.
fn update_prefix_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    family: AddressFamily,
    expected_rules: &[Rule],
    is_changed: bool,
) -> io::Result<usize> {
    let Some(&Rule { priority, .. }) = expected_rules.first() else {
        return Ok(0);
    };
    let mut rules = list_rules(netlink)?;
    rules.retain(|(_, message)| message.header.family == family);
    let mut later_rules = (rules.iter().rev().map(|(rule, _)| rule))
        .take_while(|rule| !(rule.is_address_rule() && rule.priority == priority));
    let is_complete =
        (expected_rules.iter().rev()).all(|expected| later_rules.any(|rule| rule == expected));
    let prefixes = BTreeSet::from_iter(expected_rules.iter().filter_map(find_routed_prefix));
    rules.retain(|(rule, _)| find_routed_prefix(rule).is_some_and(|own| prefixes.contains(&own)));
    if is_complete && !(is_changed && rules.len() > expected_rules.len()) {
        return Ok(0);
    }
    for rule in expected_rules {
        netlink.apply_change(
            NewRule(rule.build_message(family)),
            NLM_F_CREATE,
            libc::EEXIST,
        )?;
    }
    delete_in_safe_order(netlink, rules.iter())?;
    Ok(expected_rules.len())
}

/// Deletes the rules that [`update_rules`] has added for `table` and `routes`.
pub(super) fn delete_rules(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    table: Option<u32>,
    routes: &[IpNet],
) -> io::Result<()> {
    let rules = list_rules(netlink)?;
    let own_rules = rules.iter().filter(|(rule, _)| {
        table.is_some_and(|table| {
            rule.table == table
                || rule.is_container_rule(table)
                || rule.is_default_route_rule(&rules, table)
        }) || find_routed_prefix(rule).is_some_and(|prefix| routes.contains(&prefix))
    });
    delete_in_safe_order(netlink, own_rules)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Version 0.3.1 copies each rule that has only these attributes.
    #[test]
    fn rollback_does_not_copy_the_main_table_lookup_of_a_prefix() {
        use RuleAttribute::{Destination, Priority, Protocol, SuppressPrefixLen, Table};
        let settings = DeviceSettings {
            mtu: 1280,
            ipv4_mtu: 1280,
            addresses: Vec::new(),
            routes: vec!["192.0.2.0/24".parse().unwrap()],
            protocols: vec![pumice_wire::Protocol::Tcp],
            has_datagrams: false,
            exempt_ports: BTreeSet::new(),
            ephemeral_ports: Vec::new(),
            has_container_rules: false,
        };
        let rules = build_prefix_rules(&settings, AddressFamily::Inet, DEFAULT_PRIORITY);
        let rule = rules.iter().find(|rule| rule.table == MAIN_TABLE).unwrap();
        let message = rule.build_message(AddressFamily::Inet);
        assert_eq!(Rule::from_message(&message), *rule);
        assert!(!message.attributes.iter().all(|attribute| matches!(
            attribute,
            Destination(_) | Priority(_) | Protocol(_) | SuppressPrefixLen(_) | Table(_)
        )));
    }
}
