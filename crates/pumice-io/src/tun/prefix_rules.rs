//! The policy rules of a device's routed prefixes, other than a default route.
//!
//! A route in the main table would also take the protocols that the agent does not carry, its own datagrams
//! among them. So the routes are in [`ROUTE_TABLE`], and each prefix has these rules behind the address rules:
//!
//! | packets to the prefix | action |
//! |---|---|
//! | those that the agent does not carry | skip to the next priority, and so keep their former path |
//! | all | use a longer prefix of the main table |
//! | all | look up [`ROUTE_TABLE`] |

use std::cmp::Reverse;

use ipnet::IpNet;
use netlink_packet_route::AddressFamily;
use pumice_wire::Protocol;

use super::policy_rules::{ALL_PORTS, Action, Rule};
use super::settings::{DeviceSettings, MAIN_TABLE, ROUTE_TABLE, get_family};

/// The other protocols of Linux's own tunnels and sockets: IP in IP for both versions, GRE, ESP, AH, L2TP and SCTP.
/// A lookup that selected the carried protocols instead would outlast a rollback to 0.4.0, ahead of its skips.
const KERNEL_PROTOCOLS: [u8; 7] = [4, 41, 47, 50, 51, 115, 132];

/// The rules for the prefixes of `family`, in their order.
pub(super) fn build_prefix_rules(
    settings: &DeviceSettings,
    family: AddressFamily,
    priority: u32,
) -> Vec<Rule> {
    let mut prefixes = settings.routes.clone();
    prefixes.retain(|prefix| get_family(prefix.addr()) == family && prefix.prefix_len() > 0);
    prefixes.sort_by_key(|&prefix| (Reverse(prefix.prefix_len()), prefix));
    prefixes.dedup();
    // `ip route get` asks for UDP without ports, and should show the path of a connection.
    let other_protocols = [
        (Protocol::Tcp, None),
        (Protocol::Udp, Some(ALL_PORTS)),
        (Protocol::Icmp, None),
    ]
    .into_iter()
    .filter(|(protocol, _)| !settings.protocols.contains(protocol));
    let mut rules = Vec::new();
    for prefix in prefixes {
        let base = Rule {
            priority,
            destination: Some(prefix),
            ..Rule::OWN
        };
        let skip = Rule {
            action: Action::Skip(1),
            ..base
        };
        rules.extend(
            other_protocols
                .clone()
                .map(|(protocol, destination_ports)| Rule {
                    protocol: Some(protocol),
                    destination_ports,
                    ..skip
                }),
        );
        rules.extend(KERNEL_PROTOCOLS.map(|number| Rule {
            other_protocol: Some(number.into()),
            ..skip
        }));
        // No rule can select the port 65,535 itself.
        rules.extend(
            (!settings.protocols.contains(&Protocol::Udp)).then_some(Rule {
                protocol: Some(Protocol::Udp),
                source_ports: Some(ALL_PORTS),
                ..skip
            }),
        );
        rules.extend(iter_exemptions(settings, prefix, skip));
        let lookups = [(MAIN_TABLE, prefix.prefix_len().into()), (ROUTE_TABLE, 0)];
        rules.extend(lookups.map(|(table, length)| Rule {
            table,
            suppressed_length: Some(length),
            ..base
        }));
    }
    rules
}

/// Copies of `skip` for the agent's own datagrams to `prefix`, if the routes take UDP.
pub(super) fn iter_exemptions(
    settings: &DeviceSettings,
    prefix: IpNet,
    skip: Rule,
) -> impl Iterator<Item = Rule> {
    let has_udp = settings.protocols.contains(&Protocol::Udp);
    (settings.exempt_ports.iter())
        .filter(move |(ip, _)| has_udp && ip.is_none_or(|ip| prefix.contains(&ip)))
        .map(move |&(ip, port)| Rule {
            // The rules of a prefix are recognized by their destination.
            destination: skip.destination.or(ip.map(IpNet::from)),
            protocol: Some(Protocol::Udp),
            destination_ports: Some((port.min(ALL_PORTS.1), port.min(ALL_PORTS.1))),
            ..skip
        })
}

/// The prefix for which some agent has added `rule`, if one has. Version 0.3.1 had only a lookup of the main table.
pub(super) fn find_routed_prefix(rule: &Rule) -> Option<IpNet> {
    let is_prefix_rule = match rule.action {
        Action::Skip(distance) => distance == 1,
        Action::Lookup => {
            rule.protocol.is_none() && [MAIN_TABLE, ROUTE_TABLE].contains(&rule.table)
        }
        _ => false,
    };
    (rule.destination).filter(|_| is_prefix_rule && rule.has_kernel_protocol && rule.mark.is_none())
}
