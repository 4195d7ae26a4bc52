//! Deterministic source NAT toward plain servers (RFC 7422): a public port names its inside host.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use pumice_wire::InnerAddress;

use crate::SharedConfig;

/// A SYN scans the rules.
const MAX_RULE_COUNT: usize = 256;
/// A host with fewer ports would reuse each while the server is still in TIME-WAIT.
const MIN_PORTS_PER_HOST: usize = 16;

/// Gives each address of `inner` its own block of `ports` on one address of `public`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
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

    /// The rule with only what decides who owns a port.
    pub(crate) fn get_normalized_layout(&self) -> Self {
        Self {
            inner: self.inner.trunc(),
            public: self.public.trunc(),
            ports: self.ports.clone(),
            destinations: None,
            is_draining: false,
        }
    }

    /// The destinations, sorted and with adjacent prefixes merged. Only those of the rule's IP version count.
    pub(crate) fn list_destinations(&self) -> Vec<IpNet> {
        let any_prefix = IpNet::new_assert(self.public.addr(), 0).trunc();
        let mut prefixes = (self.destinations.as_ref()).map_or(vec![any_prefix], IpNet::aggregate);
        prefixes.retain(|prefix| any_prefix.contains(prefix));
        prefixes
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

pub(crate) fn validate_egress_rules(settings: &SharedConfig) -> Result<(), EgressError> {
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
    use std::collections::BTreeMap;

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
