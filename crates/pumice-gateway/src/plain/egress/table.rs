//! The egress rules in the form that packet handling reads.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use hashbrown::HashMap;
use ipnet::IpNet;
use pumice_wire::{InnerAddress, Protocol};

use super::{BlockRange, EgressRule, is_routable};
use crate::SharedConfig;
use crate::prefix_map::PrefixMap;

pub(crate) struct EgressTable {
    rules: Vec<IndexedRule>,
    /// The index of the rule with each public prefix.
    rule_indexes: PrefixMap<usize>,
}

struct IndexedRule {
    rule: EgressRule,
    /// Sorted by host.
    ranges: Vec<BlockRange>,
    /// Each list is sorted by port. A range of several addresses may leave ports to a range of one of them.
    ranges_by_public: PrefixMap<Vec<BlockRange>>,
    /// Each list is sorted and disjoint.
    destinations: Vec<(RangeInclusive<u16>, Vec<IpNet>)>,
}

impl IndexedRule {
    fn new(rule: &EgressRule, ranges: Vec<BlockRange>) -> Self {
        let mut ranges_by_public = HashMap::<_, Vec<_>>::new();
        for range in &ranges {
            (ranges_by_public.entry(range.public).or_default()).push(range.clone());
        }
        (ranges_by_public.values_mut()).for_each(|own| own.sort_by_key(|own| *own.ports.start()));
        Self {
            rule: rule.clone(),
            ranges,
            ranges_by_public: ranges_by_public.into_iter().collect(),
            destinations: rule.list_destinations(),
        }
    }

    fn allows_destination(&self, peer: InnerAddress) -> bool {
        is_routable(peer.ip)
            && self.destinations.iter().any(|(ports, prefixes)| {
                ports.contains(&peer.port) && find_by_ip(prefixes, |&own| own, peer.ip).is_some()
            })
    }

    fn find_owner(&self, address: InnerAddress) -> Option<IpAddr> {
        self.ranges_by_public
            .iter_matches(address.ip)
            .find_map(|ranges| {
                let end = ranges.partition_point(|range| *range.ports.start() <= address.port);
                ranges[..end].last()?.find_owner(address)
            })
    }
}

/// The one of `items` whose prefix contains `ip`. Their prefixes are sorted and disjoint.
fn find_by_ip<T>(items: &[T], get_prefix: impl Fn(&T) -> IpNet, ip: IpAddr) -> Option<&T> {
    let end = items.partition_point(|item| get_prefix(item).addr() <= ip);
    items[..end]
        .last()
        .filter(|item| get_prefix(item).contains(&ip))
}

impl EgressTable {
    pub fn new(shared: &SharedConfig) -> Self {
        let rules = shared.egress_rules.iter();
        Self {
            rule_indexes: (rules.clone().enumerate())
                .flat_map(|(index, rule)| rule.public.iter().map(move |&prefix| (prefix, index)))
                .collect(),
            rules: (rules.zip(shared.list_block_ranges()))
                .map(|(rule, ranges)| IndexedRule::new(rule, ranges))
                .collect(),
        }
    }

    /// The first rule that takes a new flow from the host `inner_ip` to `peer`, with the range of that host.
    pub fn find_rule(
        &self,
        protocol: Protocol,
        inner_ip: IpAddr,
        peer: InnerAddress,
    ) -> Option<(&EgressRule, &BlockRange)> {
        let rules = self.rules.iter().filter(|own| own.rule.takes_new_flows());
        rules
            .filter(|own| own.rule.protocols.contains(&protocol) && own.allows_destination(peer))
            .find_map(|own| {
                Some((
                    &own.rule,
                    find_by_ip(&own.ranges, |range| range.inner, inner_ip)?,
                ))
            })
    }

    /// The host that may have a flow between the public `address` and `peer`.
    #[inline]
    pub fn find_owner(&self, address: InnerAddress, peer: InnerAddress) -> Option<IpAddr> {
        let rule = self.find_by_public_ip(address.ip)?;
        rule.allows_destination(peer)
            .then(|| rule.find_owner(address))?
    }

    /// The block of the host that [`Self::find_owner`] has returned for `address`, and whether its rule allows
    /// every routable destination.
    pub fn find_block(
        &self,
        address: InnerAddress,
        inner_ip: IpAddr,
    ) -> Option<(super::PortBlock, bool)> {
        let own = self.find_by_public_ip(address.ip)?;
        let range = find_by_ip(&own.ranges, |range| range.inner, inner_ip)?;
        Some((range.find_block(inner_ip)?, own.rule.destinations.is_none()))
    }

    /// The host whose block has `address`, toward any destination.
    pub fn find_port_owner(&self, address: InnerAddress) -> Option<IpAddr> {
        self.find_by_public_ip(address.ip)?.find_owner(address)
    }

    /// Whether the rule with the public address `ip` lists `protocol`.
    pub fn has_protocol(&self, ip: IpAddr, protocol: Protocol) -> bool {
        (self.find_by_public_ip(ip)).is_some_and(|own| own.rule.protocols.contains(&protocol))
    }

    /// The index of the rule that gives the host `inner_ip` a block on `public_ip`, with the range of that host.
    pub fn find_range(&self, inner_ip: IpAddr, public_ip: IpAddr) -> Option<(usize, &BlockRange)> {
        let index = *self.rule_indexes.find_longest_match(public_ip)?;
        let range = find_by_ip(&self.rules[index].ranges, |range| range.inner, inner_ip)?;
        (range.find_block(inner_ip)?.ip == public_ip).then_some((index, range))
    }

    pub fn iter_rules(&self) -> impl Iterator<Item = &EgressRule> {
        self.rules.iter().map(|own| &own.rule)
    }

    pub fn has_public_ip(&self, ip: IpAddr) -> bool {
        self.find_by_public_ip(ip).is_some()
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = (&EgressRule, &BlockRange)> + Clone {
        (self.rules.iter()).flat_map(|own| own.ranges.iter().map(|range| (&own.rule, range)))
    }

    fn find_by_public_ip(&self, ip: IpAddr) -> Option<&IndexedRule> {
        Some(&self.rules[*self.rule_indexes.find_longest_match(ip)?])
    }
}
