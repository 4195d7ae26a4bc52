//! Gives hosts their blocks, so that a change of the rules moves no block of a host that stays.
//!
//! The result depends only on the rules and the earlier allocations, so gateways that make one change at
//! once make one generation. Rules without a recorded allocation rely on the result for no earlier one.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::block_range::intersect_ports;
use super::{
    BlockRange, BlockSize, EgressError, EgressRule, MAX_LISTED_ADDRESS_COUNT, MAX_RANGE_COUNT,
    MIN_PORTS_PER_HOST, count_addresses, split_prefix,
};
use crate::SharedConfig;
use crate::config::{AddressSet, get_address_range, iter_addresses};

const MAX_AUTOMATIC_BLOCK_SIZE: u16 = 1024;
/// For each rule. A forgotten range costs only a refusal, if a new host gets it while it has flows.
const MAX_VACATED_COUNT: usize = 1024;

/// The blocks of all hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockAllocation {
    /// Those of each rule, by host.
    pub(crate) ranges: Vec<Vec<BlockRange>>,
    /// The blocks that hosts have lost, latest first. They may still have flows, so new hosts get them last.
    /// A host that returns gets its own.
    vacated: Vec<BlockRange>,
}

impl BlockAllocation {
    /// The blocks for valid `rules`. A host keeps its block of the first of `previous` that has a usable one.
    pub(crate) fn new(
        rules: &[EgressRule],
        previous: &[&SharedConfig],
    ) -> Result<Self, EgressError> {
        let mut old_ranges = Vec::new();
        for shared in previous {
            old_ranges.extend(shared.list_block_ranges().into_iter().flatten());
            old_ranges.extend(
                shared
                    .egress_blocks
                    .iter()
                    .flat_map(|own| own.vacated.clone()),
            );
        }
        let (mut allocation, mut range_count) = (Self::default(), 0);
        for rule in rules {
            let mut old_rules = previous.iter().flat_map(|shared| &shared.egress_rules);
            let has_same_ports =
                old_rules.any(|old| (&old.public, &old.ports) == (&rule.public, &rule.ports));
            let mut allocator = RuleAllocator::new(rule);
            if has_same_ports || rule.block_size != BlockSize::EqualShare {
                (old_ranges.iter()).try_for_each(|range| allocator.keep_blocks(range.clone()))?;
            }
            allocator.add_hosts()?;
            range_count += allocator.ranges.len();
            if range_count > MAX_RANGE_COUNT {
                return Err(EgressError::TooManyRanges(rule.public[0]));
            }
            let (mut ranges, mut vacated) = (allocator.ranges, allocator.vacated);
            ranges.sort_by_key(|range| range.inner.network());
            vacated.retain(|old| !ranges.iter().any(|range| range.shares_port(old)));
            allocation.ranges.push(ranges);
            allocation.vacated.extend(vacated);
        }
        Ok(allocation)
    }
}

/// The free ports of each public address.
type FreePorts = BTreeMap<IpAddr, RangeInclusiveSet<u16>>;

struct RuleAllocator<'a> {
    rule: &'a EgressRule,
    public: AddressSet,
    /// The hosts without a block.
    new_hosts: AddressSet,
    ranges: Vec<BlockRange>,
    vacated: Vec<BlockRange>,
}

impl<'a> RuleAllocator<'a> {
    fn new(rule: &'a EgressRule) -> Self {
        Self {
            rule,
            public: rule.public.iter().copied().map(get_address_range).collect(),
            new_hosts: rule.inner.iter().copied().map(get_address_range).collect(),
            ranges: Vec::new(),
            vacated: Vec::new(),
        }
    }

    /// Takes those blocks of `old` that still fit the rule, and records the others as vacated.
    fn keep_blocks(&mut self, old: BlockRange) -> Result<(), EgressError> {
        let (hosts, public) = (get_address_range(old.inner), get_address_range(old.public));
        let (ports, size) = (old.get_owned_ports(), old.get_block_size());
        let usable_ports = intersect_ports(&ports, &self.rule.ports);
        if !self.public.overlaps(&public) || usable_ports.is_empty() {
            return Ok(());
        }
        let expected_size = match self.rule.block_size {
            BlockSize::Fixed(size) => size,
            _ => size,
        };
        let is_usable = self.new_hosts.gaps(&hosts).next().is_none()
            && self.public.gaps(&public).next().is_none()
            && usable_ports == ports
            && !self.ranges.iter().any(|range| range.shares_port(&old));
        match old.split_hosts() {
            _ if size < expected_size || !self.new_hosts.overlaps(&hosts) => self.vacate_range(old),
            _ if is_usable && size == expected_size => self.add_range(old)?,
            Some(halves) => (halves.into_iter()).try_for_each(|half| self.keep_blocks(half))?,
            None if is_usable => {
                let first_lost_port = ports.start() + expected_size;
                self.add_range(old.with_ports(*ports.start()..=first_lost_port - 1))?;
                self.vacate_range(old.with_ports(first_lost_port..=*ports.end()));
            }
            None => self.vacate_range(old),
        }
        Ok(())
    }

    fn vacate_range(&mut self, range: BlockRange) {
        if self.vacated.len() < MAX_VACATED_COUNT && !self.vacated.contains(&range) {
            self.vacated.push(range);
        }
    }

    fn add_range(&mut self, range: BlockRange) -> Result<(), EgressError> {
        self.new_hosts.remove(get_address_range(range.inner));
        self.ranges.push(range);
        match self.ranges.len() > MAX_RANGE_COUNT {
            true => Err(EgressError::TooManyRanges(self.rule.public[0])),
            false => Ok(()),
        }
    }

    /// Gives a block to each host that has none.
    fn add_hosts(&mut self) -> Result<(), EgressError> {
        let name = self.rule.public[0];
        if self.new_hosts.is_empty() {
            return Ok(());
        }
        if self.rule.block_size == BlockSize::EqualShare {
            let range = BlockRange {
                inner: self.rule.inner[0].trunc(),
                public: name.trunc(),
                ports: self.rule.ports.clone(),
            };
            let is_valid = range.get_block_size() >= MIN_PORTS_PER_HOST;
            (self.ranges, self.vacated) = (vec![range], Vec::new());
            return is_valid.then_some(()).ok_or(EgressError::TooFewPorts(name));
        }
        if sum_addresses(&self.rule.public) > MAX_LISTED_ADDRESS_COUNT as u64 {
            return Err(EgressError::TooManyRanges(name));
        }
        let hosts = self.list_new_hosts();
        let host_count = sum_addresses(&hosts);
        let size = match self.rule.block_size {
            BlockSize::Fixed(size) => size,
            _ => select_block_size(&self.list_free_ports(0), host_count),
        };
        let vacated_counts = std::iter::successors(Some(self.vacated.len()), |&count| {
            (count > 0).then_some(count / 2)
        });
        let free_ports = (vacated_counts.map(|count| self.list_free_ports(count)))
            .find(|free_ports| count_blocks(free_ports, size) >= host_count)
            .ok_or(EgressError::NoFreeBlock(name))?;
        let mut hosts = Vec::from_iter(hosts.into_iter().rev());
        for (ip, gaps) in free_ports {
            for gap in gaps {
                let (mut first_port, end) = (u64::from(*gap.start()), u64::from(*gap.end()) + 1);
                while let Some(inner) = hosts.pop_if(|_| first_port + u64::from(size) <= end) {
                    let port_count = count_addresses(inner) * u64::from(size);
                    if first_port + port_count > end {
                        hosts.extend(split_prefix(inner).into_iter().flatten().rev());
                        continue;
                    }
                    let ports = first_port as u16..=(first_port + port_count - 1) as u16;
                    let public = ip.into();
                    self.add_range(BlockRange {
                        inner,
                        public,
                        ports,
                    })?;
                    first_port += port_count;
                }
            }
        }
        Ok(())
    }

    /// The hosts without a block, as the fewest prefixes in order.
    fn list_new_hosts(&self) -> Vec<IpNet> {
        let (mut hosts, mut pending) = (Vec::new(), IpNet::aggregate(&self.rule.inner));
        while let Some(prefix) = pending.pop() {
            let range = get_address_range(prefix);
            if self.new_hosts.gaps(&range).next().is_none() {
                hosts.push(prefix);
            } else if self.new_hosts.overlaps(&range) {
                pending.extend(split_prefix(prefix).into_iter().flatten());
            }
        }
        hosts.reverse();
        hosts
    }

    /// The ports that are in no block, nor in one of the latest `vacated_count` vacated ranges.
    fn list_free_ports(&self, vacated_count: usize) -> FreePorts {
        let all_ports = RangeInclusiveSet::from([self.rule.ports.clone()]);
        let addresses = self.rule.public.iter().flat_map(iter_addresses);
        let mut free_ports = FreePorts::from_iter(addresses.map(|ip| (ip, all_ports.clone())));
        for range in self.ranges.iter().chain(&self.vacated[..vacated_count]) {
            for (_, ports) in
                free_ports.range_mut(range.public.network()..=range.public.broadcast())
            {
                ports.remove(range.get_owned_ports());
            }
        }
        free_ports
    }
}

fn sum_addresses(prefixes: &[IpNet]) -> u64 {
    (prefixes.iter()).fold(0, |sum, &prefix| {
        sum.saturating_add(count_addresses(prefix))
    })
}

fn count_blocks(free_ports: &FreePorts, size: u16) -> u64 {
    let gaps = free_ports.values().flat_map(RangeInclusiveSet::iter);
    gaps.map(|gap| gap.len() as u64 / u64::from(size)).sum()
}

/// The largest power of two with which `host_count` new hosts take at most half of the free blocks.
fn select_block_size(free_ports: &FreePorts, host_count: u64) -> u16 {
    let mut size = MAX_AUTOMATIC_BLOCK_SIZE;
    while size > MIN_PORTS_PER_HOST && count_blocks(free_ports, size) / 2 < host_count {
        size /= 2;
    }
    size
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::PortBlock;

    fn create_rule(inner: &[&str], public: &[&str], block_size: BlockSize) -> EgressRule {
        let parse = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
        EgressRule {
            inner: parse(inner),
            public: parse(public),
            block_size,
            ..EgressRule::new(IpNet::default(), IpNet::default(), 1024..=u16::MAX)
        }
    }

    fn apply_rule(old: &SharedConfig, rule: EgressRule) -> Result<SharedConfig, EgressError> {
        let egress_rules = vec![rule];
        Ok(SharedConfig {
            egress_blocks: Some(BlockAllocation::new(&egress_rules, &[old])?),
            egress_rules,
            ..SharedConfig::default()
        })
    }

    fn find_block(shared: &SharedConfig, host: u8) -> Option<PortBlock> {
        (shared.list_block_ranges()[0].iter())
            .find_map(|own| own.find_block([10, 0, 0, host].into()))
    }

    fn describe_ranges(shared: &SharedConfig) -> Vec<String> {
        let ranges = shared.list_block_ranges().concat().into_iter();
        Vec::from_iter(ranges.map(|own| format!("{} {} {:?}", own.inner, own.public, own.ports)))
    }

    /// A configuration records no allocation that equals this one, so no release may change it.
    #[test]
    fn first_allocation_fills_the_addresses_in_order() {
        let rule = create_rule(
            &["10.0.9.0/27", "10.0.0.7/32", "10.0.8.0/27"],
            &["203.0.113.77/32", "203.0.113.32/32", "203.0.113.90/32"],
            BlockSize::Automatic,
        );
        assert_eq!(
            describe_ranges(&apply_rule(&SharedConfig::default(), rule).unwrap()),
            [
                "10.0.0.7/32 203.0.113.32/32 1024..=2047",
                "10.0.8.0/27 203.0.113.32/32 2048..=34815",
                "10.0.9.0/28 203.0.113.32/32 34816..=51199",
                "10.0.9.16/29 203.0.113.32/32 51200..=59391",
                "10.0.9.24/30 203.0.113.32/32 59392..=63487",
                "10.0.9.28/31 203.0.113.32/32 63488..=65535",
                "10.0.9.30/31 203.0.113.77/32 1024..=3071",
            ]
        );
    }

    #[test]
    fn host_with_a_whole_address_makes_room_by_a_smaller_block_in_place() {
        let public = ["203.0.113.32/32"];
        let [one, two] = [&["10.0.0.7/32"][..], &["10.0.0.7/32", "10.0.0.6/32"]];
        let rule = create_rule(one, &public, BlockSize::EqualShare);
        let shared = apply_rule(&SharedConfig::default(), rule).unwrap();
        assert_eq!(
            apply_rule(&shared, create_rule(two, &public, BlockSize::Automatic)),
            Err(EgressError::NoFreeBlock(public[0].parse().unwrap()))
        );
        let shared = apply_rule(&shared, create_rule(one, &public, BlockSize::Fixed(256))).unwrap();
        let shared = apply_rule(&shared, create_rule(two, &public, BlockSize::Fixed(256))).unwrap();
        let ports = [7, 6].map(|host| find_block(&shared, host).unwrap().ports);
        assert_eq!(ports, [1024..=1279, 1280..=1535]);
    }

    #[test]
    fn narrowed_prefix_keeps_its_blocks_and_a_huge_one_is_refused_at_once() {
        let mut shared = SharedConfig::default();
        for inner in ["10.0.0.0/24", "10.0.0.128/25", "10.0.0.0/24"] {
            let rule = create_rule(&[inner], &["203.0.113.16/28"], BlockSize::EqualShare);
            shared = apply_rule(&shared, rule).unwrap();
            assert_eq!(find_block(&shared, 130).unwrap().ports, 9088..=13119);
        }
        for (inner, public) in [("fd00::/8", "2001:db8::/120"), ("fd00::/120", "2001::/16")] {
            let rule = create_rule(&[inner], &[public], BlockSize::Automatic);
            assert!(apply_rule(&shared, rule).is_err());
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        /// The two addresses have 32 blocks for 32 possible hosts, so no host ever needs another's.
        #[test]
        fn edits_of_the_hosts_move_no_block_and_share_none(
            edits in prop::collection::vec(prop::collection::vec((0..32u8, 28..=32u8), 1..5), 1..8),
        ) {
            let (mut shared, mut blocks) = (SharedConfig::default(), BTreeMap::new());
            for prefixes in edits {
                let mut rule = create_rule(&[], &["203.0.113.0/31"], BlockSize::Fixed(4032));
                rule.inner = Vec::from_iter(prefixes.into_iter().map(|(host, length)| {
                    IpNet::new_assert([10, 0, 0, host].into(), length).trunc()
                }));
                shared = apply_rule(&shared, rule.clone()).unwrap();
                assert_eq!(apply_rule(&shared, rule.clone()).as_ref(), Ok(&shared));
                for host in 0..32 {
                    let ip = IpAddr::from([10, 0, 0, host]);
                    let block = find_block(&shared, host);
                    assert_eq!(block.is_some(), rule.inner.iter().any(|own| own.contains(&ip)));
                    if let Some(PortBlock { ip, ports }) = block {
                        let block = (ip, ports.into_inner());
                        assert_eq!(*blocks.entry(host).or_insert(block), block);
                    }
                }
                assert_eq!(BTreeSet::from_iter(blocks.values()).len(), blocks.len());
            }
        }
    }

    #[test]
    fn more_than_256_rules_are_refused() {
        let rules = Vec::from_iter((0..=256).map(|index| {
            let (high, low) = (index / 256, index % 256);
            let prefixes = [10, 100].map(|network| format!("{network}.64.{high}.{low}/32"));
            create_rule(&[&prefixes[0]], &[&prefixes[1]], BlockSize::Automatic)
        }));
        let validate_rules = crate::plain::egress::validate_egress_rules;
        assert_eq!(validate_rules(&rules[..256]), Ok(()));
        assert_eq!(validate_rules(&rules), Err(EgressError::TooManyRules));
    }
}
