//! Finds the egress rules that can never match, because earlier ones take all of their flows.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::path::Path;

use ipnet::IpNet;
use pumice_config::ConfigError;

use super::EgressConfig;

/// An egress rule that does not drain, and yet gets no flow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShadowedRule<'a> {
    index: usize,
    rule: &'a EgressConfig,
}

impl ShadowedRule<'_> {
    pub(crate) fn format_key(&self) -> String {
        format!("egress[{}]", self.index)
    }
}

impl fmt::Display for ShadowedRule<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the rule for {} can never match, because earlier rules cover all of its hosts and destinations; move it before them, or remove it",
            self.rule.public
        )
    }
}

pub(crate) fn iter_shadowed_rules(
    rules: &[EgressConfig],
) -> impl Iterator<Item = ShadowedRule<'_>> {
    let scopes = Vec::from_iter(rules.iter().map(Scope::new));
    (rules.iter().enumerate()).filter_map(move |(index, rule)| {
        let scope = scopes[index].as_ref()?;
        let is_covered = |protocol| {
            let earlier_scopes = scopes[..index].iter().flatten();
            scope.is_covered(&Vec::from_iter(
                earlier_scopes.filter(|own| own.protocols.contains(protocol)),
            ))
        };
        // An empty list of destinations is a deliberate way to match nothing.
        (!scope.destinations.is_empty() && scope.protocols.iter().all(is_covered))
            .then_some(ShadowedRule { index, rule })
    })
}

/// Refuses `new_rules` if one can never match, unless that was so in `old_rules`.
pub(crate) fn check_new_shadowing(
    old_rules: &[EgressConfig],
    new_rules: &[EgressConfig],
    path: &Path,
) -> Result<(), ConfigError> {
    let known_prefixes = Vec::from_iter(iter_shadowed_rules(old_rules).map(|old| &old.rule.public));
    match iter_shadowed_rules(new_rules).find(|new| !known_prefixes.contains(&&new.rule.public)) {
        Some(rule) => Err(ConfigError::for_key(path, rule.format_key(), rule)),
        None => Ok(()),
    }
}

/// The flows that a rule matches.
struct Scope {
    hosts: Vec<IpNet>,
    protocols: BTreeSet<pumice_wire::Protocol>,
    destinations: Vec<(RangeInclusive<u16>, Vec<IpNet>)>,
}

impl Scope {
    /// `None` for a rule that new flows skip.
    fn new(config: &EgressConfig) -> Option<Self> {
        let rule = config.build_rule();
        rule.takes_new_flows().then(|| Self {
            hosts: IpNet::aggregate(&rule.inner),
            destinations: rule.list_destinations(),
            protocols: rule.protocols,
        })
    }

    /// Whether `scopes` together match every flow of this one.
    fn is_covered(&self, scopes: &[&Self]) -> bool {
        // Coverage can end only after the last port of a range.
        let ranges = scopes.iter().flat_map(|scope| &scope.destinations);
        let next_ports = ranges.filter_map(|(ports, _)| ports.end().checked_add(1));
        let next_ports = BTreeSet::from_iter(next_ports);
        self.destinations.iter().all(|(ports, prefixes)| {
            let mut ports = [ports.start()]
                .into_iter()
                .chain(next_ports.range(ports.clone()));
            ports.all(|&port| {
                (self.hosts.iter()).all(|&own| is_covered(own, port, prefixes, scopes))
            })
        })
    }
}

/// The first of the sorted and disjoint `prefixes` that overlaps `prefix`.
fn find_overlap(prefixes: &[IpNet], prefix: IpNet) -> Option<&IpNet> {
    let index = prefixes.partition_point(|own| own.broadcast() < prefix.network());
    (prefixes.get(index)).filter(|own| own.network() <= prefix.broadcast())
}

/// Whether `scopes` together match every flow from `hosts` to `port` of `destinations`.
fn is_covered(hosts: IpNet, port: u16, destinations: &[IpNet], scopes: &[&Scope]) -> bool {
    let has_prefix = |prefixes: &[IpNet], prefix| {
        find_overlap(prefixes, prefix).is_some_and(|own| own.contains(&prefix))
    };
    let (wider_scopes, narrower_scopes): (Vec<&Scope>, Vec<_>) = (scopes.iter().copied())
        .filter(|scope| find_overlap(&scope.hosts, hosts).is_some())
        .partition(|scope| has_prefix(&scope.hosts, hosts));
    let groups = wider_scopes.iter().flat_map(|scope| &scope.destinations);
    let groups = groups.filter(|(ports, _)| ports.contains(&port));
    let covered = IpNet::aggregate(&groups.flat_map(|(_, own)| own.iter().copied()).collect());
    destinations.iter().all(|&own| has_prefix(&covered, own))
        || !narrower_scopes.is_empty()
            && (hosts.subnets(hosts.prefix_len() + 1).into_iter().flatten())
                .all(|half| is_covered(half, port, destinations, scopes))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::config::{DestinationConfig, Prefix, PrefixList};

    /// A prefix within `first_octet`.0.0.0/29.
    fn draw_prefix(random: &mut impl Rng, first_octet: u8) -> Prefix {
        let ip = [first_octet, 0, 0, random.random_range(0..8)].into();
        Prefix(IpNet::new_assert(ip, random.random_range(29..=32)).trunc())
    }

    /// Its ports are all, or within 1 to 3.
    fn draw_destination(random: &mut impl Rng) -> DestinationConfig {
        let first_port = random.random_range(1..=3);
        let ports = pumice_config::PortRange(first_port..=random.random_range(first_port..=3));
        DestinationConfig {
            prefix: draw_prefix(random, 198),
            ports: random.random_bool(0.6).then_some(ports),
        }
    }

    #[test]
    fn rule_is_shadowed_exactly_if_no_flow_matches_it_first() {
        let mut shadowed_count = 0;
        for seed in 0..2000 {
            let random = &mut rand::rngs::StdRng::seed_from_u64(seed);
            let configs = [(); 6].map(|()| EgressConfig {
                inner: PrefixList::List([(); 2].map(|()| draw_prefix(random, 10)).into()),
                destinations: (random.random_bool(0.7))
                    .then(|| [(); 2].map(|()| draw_destination(random)).into()),
                exclusive: random.random_bool(0.3),
                draining: random.random_bool(0.1),
                ..EgressConfig::new(draw_prefix(random, 10), draw_prefix(random, 203))
            });
            let rules = configs.each_ref().map(EgressConfig::build_rule);
            let mut expected =
                Vec::from_iter((0..6).filter(|&index| rules[index].takes_new_flows()));
            // The ninth destination and the fourth port are in no list.
            for index in 0..8 * 9 * 4u16 {
                let host = std::net::IpAddr::from([10, 0, 0, (index % 8) as u8]);
                let server = std::net::IpAddr::from([198, 0, 0, (index / 8 % 9) as u8]);
                let is_match = |own: &pumice_gateway::Destination| {
                    own.prefix.contains(&server) && own.ports.contains(&(index / 72 + 1))
                };
                let matched_index = rules.iter().position(|rule| {
                    rule.inner.iter().any(|prefix| prefix.contains(&host))
                        && (rule.destinations.as_ref()).is_none_or(|own| own.iter().any(is_match))
                        && rule.takes_new_flows()
                });
                expected.retain(|&index| Some(index) != matched_index);
            }
            let actual = Vec::from_iter(iter_shadowed_rules(&configs).map(|rule| rule.index));
            assert_eq!(actual, expected, "seed {seed}: {configs:?}");
            shadowed_count += actual.len();
        }
        assert!(shadowed_count > 1000, "{shadowed_count}");
    }
}
