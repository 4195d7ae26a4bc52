//! Deterministic source NAT toward plain servers (RFC 7422): a public port names its inside host.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use pumice_wire::{Claims, InnerAddress, Instant, PlainAddresses, Tuple, hash_tuple};

use crate::Settings;

/// A SYN scans the rules, and each is reported to every peer once a heartbeat period.
const MAX_RULE_COUNT: usize = 256;
/// A host with fewer ports would reuse each while the server is still in TIME-WAIT.
const MIN_PORTS_PER_HOST: usize = 16;

/// Gives each address of `inner` its own block of `ports` on one address of `public`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EgressRule {
    /// The inner addresses of the hosts.
    pub inner: IpNet,
    /// The public addresses, which the hosts share equally and in order.
    pub public: IpNet,
    /// The ports of each public address.
    pub ports: RangeInclusive<u16>,
    /// If present, the rule carries flows only to these prefixes.
    pub destinations: Option<Vec<IpNet>>,
    /// Whether the rule only carries its existing flows.
    pub is_draining: bool,
}

/// The public ports of one host. It has all of them for each destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PortBlock {
    /// The public address.
    pub ip: IpAddr,
    /// The host's ports on it.
    pub ports: RangeInclusive<u16>,
}

/// Why egress rules cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum EgressError {
    #[error("expected at most {MAX_RULE_COUNT} rules")]
    TooManyRules,
    #[error(
        "public prefix {0} must have the IP version of its inner prefix, and no more addresses"
    )]
    MismatchedPrefixes(IpNet),
    #[error("public prefix {0} gives each host fewer than {MIN_PORTS_PER_HOST} ports")]
    TooFewPorts(IpNet),
    #[error("public prefixes {0} and {1} overlap")]
    OverlappingRules(IpNet, IpNet),
    #[error("service address {0} is in a rule's public prefix and ports")]
    OverlappingService(InnerAddress),
    #[error(
        "the rule for {0} would give the ports of live flows to other hosts; set `draining = true` on it, and add a rule with other public addresses"
    )]
    ChangedRule(IpNet),
    #[error(
        "the rule for {0} would lose destinations, and their live flows; set `draining = true` on it, add a rule with other public addresses, and remove the old one once those flows have ended"
    )]
    NarrowedDestinations(IpNet),
    #[error(
        "the rule for {0} may have plain flows, which its removal would stall; set `draining = true` on it, and remove it once they have ended or their hosts have restarted"
    )]
    RemovedRule(IpNet),
    #[error(
        "public prefix {0} shares addresses and ports with `public`, so its flows and those of the route to {1} could have one tuple if this reload added or removed that route; first give `public` other addresses or ports, and let the flows on the former ones end"
    )]
    OverlappingPool(IpNet, IpNet),
}

impl EgressRule {
    /// The block of the host with `inner_ip`, if the rule covers it.
    pub fn find_block(&self, inner_ip: IpAddr) -> Option<PortBlock> {
        let offset = find_offset(self.inner, inner_ip)?;
        let (share_bits, port_count) = self.get_layout()?;
        let block_index = (offset % (1 << share_bits)) as u16;
        let first_port = self.ports.start() + block_index * port_count;
        Some(PortBlock {
            ip: add_offset(self.public, offset >> share_bits),
            ports: first_port..=first_port + (port_count - 1),
        })
    }

    /// The inner address of the host whose block contains `address`.
    pub fn find_owner(&self, address: InnerAddress) -> Option<IpAddr> {
        let offset = find_offset(self.public, address.ip)?;
        let (share_bits, port_count) = self.get_layout()?;
        let block_index = u128::from(address.port.checked_sub(*self.ports.start())? / port_count);
        (block_index < 1 << share_bits)
            .then(|| add_offset(self.inner, offset << share_bits | block_index))
    }

    /// Whether the rule carries flows to `destination`.
    pub fn allows_destination(&self, destination: IpAddr) -> bool {
        is_routable(destination)
            && (self.destinations.as_ref())
                .is_none_or(|prefixes| prefixes.iter().any(|prefix| prefix.contains(&destination)))
    }

    /// Whether `filter`, of the host with `claims`, may have the public address of that host's block.
    pub(crate) fn may_be_used(&self, claims: &Claims, filter: &PlainAddresses) -> bool {
        (claims.iter_addresses().filter_map(|ip| self.find_block(ip)))
            .any(|PortBlock { ip, .. }| filter.may_contain(InnerAddress { ip, port: 0 }, None))
    }

    /// Whether none of `rules` has a public address of this one.
    pub(crate) fn is_absent_from(&self, rules: &[Self]) -> bool {
        !(rules.iter()).any(|rule| has_overlap(rule.public, self.public))
    }

    /// The destinations, sorted and with adjacent prefixes merged. Only those of the rule's IP version count.
    fn list_destinations(&self) -> Vec<IpNet> {
        let any_prefix = IpNet::new_assert(self.public.addr(), 0).trunc();
        let mut prefixes = (self.destinations.as_ref()).map_or(vec![any_prefix], IpNet::aggregate);
        prefixes.retain(|prefix| any_prefix.contains(prefix));
        prefixes
    }

    /// Checks that no flow of the rule, which is one of `own_settings`, can have the public tuple of one
    /// that `settings` routes to an agent. The two kinds are arbitrated at different hosts, and a flow
    /// outlasts a change of routes. A destination that both route has no flow of the rule.
    fn check_pool(&self, own_settings: &Settings, settings: &Settings) -> Result<(), EgressError> {
        let pool_ports = &settings.public_ports;
        if self.ports.start().max(pool_ports.start()) > self.ports.end().min(pool_ports.end())
            || !(settings.public_addresses.iter()).any(|ip| self.public.contains(ip))
        {
            return Ok(());
        }
        let destinations = self.list_destinations();
        let own_routes = IpNet::aggregate(
            &own_settings
                .routes
                .iter()
                .map(|route| route.prefix)
                .collect(),
        );
        (settings.routes.iter())
            .filter(|route| !is_covered(&own_routes, route.prefix))
            .find(|route| find_overlap(&destinations, route.prefix).is_some())
            .map_or(Ok(()), |route| {
                Err(EgressError::OverlappingPool(self.public, route.prefix))
            })
    }

    /// Checks that the rule carries every flow of those `old_rules` that it overlaps.
    fn check_succession(&self, old_rules: &[Self]) -> Result<(), EgressError> {
        let destinations = self.list_destinations();
        for old_rule in (old_rules.iter()).filter(|old| has_overlap(old.public, self.public)) {
            if old_rule.conflicts_with(self.public, self.compute_fingerprint()) {
                return Err(EgressError::ChangedRule(self.public));
            }
            if !old_rule
                .list_destinations()
                .iter()
                .all(|&old| is_covered(&destinations, old))
            {
                return Err(EgressError::NarrowedDestinations(self.public));
            }
        }
        Ok(())
    }

    /// A hash of everything that decides who owns a port.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let tuple = Tuple {
            source: InnerAddress {
                ip: self.inner.network(),
                port: *self.ports.start(),
            },
            destination: InnerAddress {
                ip: self.public.network(),
                port: *self.ports.end(),
            },
        };
        let lengths = [self.inner.prefix_len(), self.public.prefix_len()];
        hash_tuple(u64::from(u16::from_be_bytes(lengths)) << 32, &tuple)
    }

    /// Whether another rule, with the prefix `public` and `fingerprint`, may give a port another owner.
    pub(crate) fn conflicts_with(&self, public: IpNet, fingerprint: u64) -> bool {
        has_overlap(self.public, public) && self.compute_fingerprint() != fingerprint
    }

    /// The base-2 logarithm of the hosts on each public address, and the ports of each host.
    fn get_layout(&self) -> Option<(u32, u16)> {
        let share_bits = self
            .public
            .prefix_len()
            .checked_sub(self.inner.prefix_len())?
            .into();
        let port_count = self.ports.len().checked_shr(share_bits)?;
        (port_count >= MIN_PORTS_PER_HOST).then_some((share_bits, port_count.try_into().ok()?))
    }
}

/// Checks that the rules of `new` keep the flows of `old`, except for those of a removed rule.
pub(crate) fn check_egress_change(old: &Settings, new: &Settings) -> Result<(), EgressError> {
    for rule in &old.egress_rules {
        rule.check_pool(old, new)?;
    }
    for rule in &new.egress_rules {
        rule.check_pool(new, old)?;
        rule.check_succession(&old.egress_rules)?;
    }
    Ok(())
}

/// Replaces each of `rules` that would break flows of `old_rules` with the old rules that it overlaps.
/// Returns the error of one such rule.
pub(crate) fn revert_rule_changes(
    old_rules: &[EgressRule],
    rules: &mut Vec<EgressRule>,
) -> Option<EgressError> {
    let mut last_error = None;
    for rule in std::mem::take(rules) {
        let Err(error) = rule.check_succession(old_rules) else {
            rules.push(rule);
            continue;
        };
        last_error = Some(error);
        for old_rule in (old_rules.iter()).filter(|old| has_overlap(old.public, rule.public)) {
            if rules.iter().all(|kept| kept.public != old_rule.public) {
                rules.push(EgressRule {
                    is_draining: rule.is_draining,
                    ..old_rule.clone()
                });
            }
        }
    }
    last_error
}

pub(crate) fn validate_egress_rules(settings: &Settings) -> Result<(), EgressError> {
    let (rules, services) = (&settings.egress_rules, &settings.services);
    if rules.len() > MAX_RULE_COUNT {
        return Err(EgressError::TooManyRules);
    }
    for (index, rule) in rules.iter().enumerate() {
        let (inner, public) = (rule.inner, rule.public);
        if inner.addr().is_ipv4() != public.addr().is_ipv4()
            || public.prefix_len() < inner.prefix_len()
        {
            return Err(EgressError::MismatchedPrefixes(public));
        }
        rule.get_layout().ok_or(EgressError::TooFewPorts(public))?;
        if let Some(other) = rules[..index]
            .iter()
            .find(|other| has_overlap(other.public, public))
        {
            return Err(EgressError::OverlappingRules(other.public, public));
        }
        if let Some(service) = services
            .iter()
            .find(|service| rule.find_owner(service.address).is_some())
        {
            return Err(EgressError::OverlappingService(service.address));
        }
    }
    Ok(())
}

/// The rules, by public prefix, that some peer has recently contradicted. They open no flows,
/// since that peer would deliver the replies to another host.
#[derive(Clone, Default)]
pub(crate) struct EgressConflicts(BTreeMap<IpNet, Instant>);

impl EgressConflicts {
    pub fn insert(&mut self, rule: &EgressRule, expires_at: Instant) {
        self.0.insert(rule.public, expires_at);
    }

    pub fn contains(&self, now: Instant, rule: &EgressRule) -> bool {
        self.0
            .get(&rule.public)
            .is_some_and(|&expires_at| now < expires_at)
    }
}

/// Whether `ip` can be a remote peer's. A link-local address would reach the gateway's own link.
pub(crate) fn is_routable(ip: IpAddr) -> bool {
    let is_link_local = match ip {
        IpAddr::V4(ip) => ip.is_link_local() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    !(is_link_local || ip.is_loopback() || ip.is_multicast() || ip.is_unspecified())
        && ip == ip.to_canonical()
}

fn has_overlap(left: IpNet, right: IpNet) -> bool {
    left.contains(&right) || right.contains(&left)
}

/// The first of `prefixes`, which are sorted and disjoint, that overlaps `prefix`.
fn find_overlap(prefixes: &[IpNet], prefix: IpNet) -> Option<&IpNet> {
    let index = prefixes.partition_point(|other| other.broadcast() < prefix.network());
    (prefixes.get(index)).filter(|&&other| has_overlap(other, prefix))
}

fn is_covered(prefixes: &[IpNet], prefix: IpNet) -> bool {
    find_overlap(prefixes, prefix).is_some_and(|other| other.contains(&prefix))
}

fn get_bits(ip: IpAddr) -> u128 {
    match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

fn find_offset(prefix: IpNet, ip: IpAddr) -> Option<u128> {
    prefix
        .contains(&ip)
        .then(|| get_bits(ip) - get_bits(prefix.network()))
}

fn add_offset(prefix: IpNet, offset: u128) -> IpAddr {
    let bits = get_bits(prefix.network()) + offset;
    match prefix {
        IpNet::V4(_) => Ipv4Addr::from_bits(bits as u32).into(),
        IpNet::V6(_) => Ipv6Addr::from_bits(bits).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rule(inner: &str, public: &str, ports: RangeInclusive<u16>) -> EgressRule {
        EgressRule {
            inner: inner.parse().unwrap(),
            public: public.parse().unwrap(),
            ports,
            destinations: None,
            is_draining: false,
        }
    }

    #[test]
    fn every_port_of_a_block_and_no_other_maps_back_to_its_host() {
        for rule in [
            create_rule("10.0.0.0/26", "198.51.100.4/30", 1024..=65535),
            create_rule("10.0.0.7/32", "198.51.100.9/32", 1..=65535),
            create_rule("fd00::/123", "2001:db8::/127", 1000..=1999),
        ] {
            let host_count = 1 << (rule.inner.max_prefix_len() - rule.inner.prefix_len());
            let mut expected_owners = BTreeMap::new();
            for inner_ip in (0..host_count).map(|offset| add_offset(rule.inner, offset)) {
                let PortBlock { ip, ports } = rule.find_block(inner_ip).unwrap();
                for port in ports {
                    assert!(rule.public.contains(&ip) && rule.ports.contains(&port));
                    assert_eq!(
                        expected_owners.insert(InnerAddress { ip, port }, inner_ip),
                        None
                    );
                }
            }
            for ip in (0..5).map(|offset| add_offset(rule.public, offset)) {
                for address in (0..=u16::MAX).map(|port| InnerAddress { ip, port }) {
                    assert_eq!(
                        rule.find_owner(address),
                        expected_owners.get(&address).copied()
                    );
                }
            }
        }
    }
}
