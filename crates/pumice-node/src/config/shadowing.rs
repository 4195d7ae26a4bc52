//! Finds the egress rules that can never match, because earlier ones take all of their flows.

use std::fmt;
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
            self.rule.public.0
        )
    }
}

pub(crate) fn iter_shadowed_rules(
    rules: &[EgressConfig],
) -> impl Iterator<Item = ShadowedRule<'_>> {
    let scopes = Vec::from_iter(rules.iter().map(Scope::new));
    (rules.iter().enumerate()).filter_map(move |(index, rule)| {
        let scope = scopes[index].as_ref()?;
        let earlier_scopes = Vec::from_iter(scopes[..index].iter().flatten());
        // An empty list of destinations is a deliberate way to match nothing.
        (!scope.destinations.is_empty()
            && is_covered(scope.hosts, &scope.destinations, &earlier_scopes))
        .then_some(ShadowedRule { index, rule })
    })
}

/// Refuses `new_rules` if one can never match, unless that was so in `old_rules`.
pub(crate) fn check_new_shadowing(
    old_rules: &[EgressConfig],
    new_rules: &[EgressConfig],
    path: &Path,
) -> Result<(), ConfigError> {
    let known_prefixes = Vec::from_iter(iter_shadowed_rules(old_rules).map(|old| old.rule.public));
    match iter_shadowed_rules(new_rules).find(|new| !known_prefixes.contains(&new.rule.public)) {
        Some(rule) => Err(ConfigError::for_key(path, rule.format_key(), rule)),
        None => Ok(()),
    }
}

/// The flows that a rule matches.
struct Scope {
    hosts: IpNet,
    destinations: Vec<IpNet>,
}

impl Scope {
    /// `None` for a draining rule, which is skipped.
    fn new(config: &EgressConfig) -> Option<Self> {
        let rule = config.build_rule();
        let any_prefix = IpNet::new_assert(rule.inner.addr(), 0).trunc();
        let mut destinations = rule.destinations.unwrap_or(vec![any_prefix]);
        destinations.retain(|prefix| any_prefix.contains(prefix));
        (!rule.is_draining).then_some(Self {
            hosts: rule.inner,
            destinations,
        })
    }
}

/// Whether `scopes` together match every flow from `hosts` to `destinations`.
fn is_covered(hosts: IpNet, destinations: &[IpNet], scopes: &[&Scope]) -> bool {
    let wider_scopes = scopes.iter().filter(|scope| scope.hosts.contains(&hosts));
    let covered = IpNet::aggregate(&Vec::from_iter(
        wider_scopes.flat_map(|scope| scope.destinations.iter().copied()),
    ));
    let is_destination_covered = |destination: &IpNet| {
        let index = covered.partition_point(|prefix| prefix.broadcast() < destination.network());
        (covered.get(index)).is_some_and(|prefix| prefix.contains(destination))
    };
    if destinations.iter().all(is_destination_covered) {
        return true;
    }
    let has_narrower_scope =
        (scopes.iter()).any(|scope| scope.hosts != hosts && hosts.contains(&scope.hosts));
    has_narrower_scope
        && (hosts.subnets(hosts.prefix_len() + 1).into_iter().flatten())
            .all(|half| is_covered(half, destinations, scopes))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::config::Prefix;

    /// A prefix within `first_octet`.0.0.0/29.
    fn draw_prefix(random: &mut impl Rng, first_octet: u8) -> Prefix {
        let ip = [first_octet, 0, 0, random.random_range(0..8)].into();
        Prefix(IpNet::new_assert(ip, random.random_range(29..=32)).trunc())
    }

    #[test]
    fn rule_is_shadowed_exactly_if_no_flow_matches_it_first() {
        let mut shadowed_count = 0;
        for seed in 0..2000 {
            let random = &mut rand::rngs::StdRng::seed_from_u64(seed);
            let configs = [(); 6].map(|()| EgressConfig {
                destinations: (random.random_bool(0.7))
                    .then(|| [(); 2].map(|()| draw_prefix(random, 198)).into()),
                draining: random.random_bool(0.1),
                ..EgressConfig::new(draw_prefix(random, 10), draw_prefix(random, 203))
            });
            let rules = configs.each_ref().map(EgressConfig::build_rule);
            let mut expected = Vec::from_iter((0..6).filter(|&index| !rules[index].is_draining));
            // The ninth destination is in no list.
            for (host, server) in (0..8).flat_map(|host| (0..9).map(move |server| (host, server))) {
                let matched_index = rules.iter().position(|rule| {
                    (rule.inner).contains(&std::net::IpAddr::from([10, 0, 0, host]))
                        && rule.allows_destination([198, 0, 0, server].into())
                        && !rule.is_draining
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
