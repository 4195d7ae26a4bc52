//! Deterministic source NAT toward plain servers (RFC 7422): a public port names its inside host.

mod allocation;
mod block_range;
mod status;
mod table;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use pumice_wire::{InnerAddress, Protocol, is_routable};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use allocation::BlockAllocation;
pub(crate) use block_range::intersect_ports;
pub use block_range::{BlockRange, PortBlock};
pub(crate) use status::summarize_egress;
pub use status::{BlockUse, EgressStatus};
pub(crate) use table::EgressTable;

use crate::SharedConfig;
use crate::prefix_map::PrefixMap;

/// A SYN scans the rules.
const MAX_RULE_COUNT: usize = 256;
/// A block bounds a host's simultaneous connections to one server.
const MIN_PORTS_PER_HOST: u16 = 16;
/// A change compares each pair of ranges.
const MAX_RANGE_COUNT: usize = 4096;
/// The allocation of a rule with lists visits each of its public addresses.
const MAX_LISTED_ADDRESS_COUNT: usize = 1 << 16;
/// A change copies a rule's destinations for each of its ranges.
const MAX_RANGE_DESTINATION_COUNT: usize = 1 << 20;
/// A change compares each pair of a rule's port ranges.
const MAX_DESTINATION_PORT_RANGE_COUNT: usize = 64;

/// Gives each address of `inner` its own block of `ports` on one address of `public`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EgressRule {
    /// The inner addresses of the hosts.
    #[serde(with = "prefix_list")]
    pub inner: Vec<IpNet>,
    /// The public addresses.
    #[serde(with = "prefix_list")]
    pub public: Vec<IpNet>,
    /// The ports of each public address.
    pub ports: RangeInclusive<u16>,
    /// If present, the rule carries flows only to these servers.
    pub destinations: Option<Vec<Destination>>,
    /// Whether the rule only carries its existing flows.
    pub is_draining: bool,
    /// Whether it refuses its flows while it drains, instead of leaving them to later rules.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_exclusive: bool,
    /// The number of ports in a block.
    #[serde(default, skip_serializing_if = "BlockSize::is_equal_share")]
    pub block_size: BlockSize,
    /// The protocols of its flows. A host's block serves each of them.
    #[serde(
        default = "EgressRule::get_default_protocols",
        skip_serializing_if = "EgressRule::is_tcp_only"
    )]
    pub protocols: BTreeSet<Protocol>,
}

/// How many ports an [`EgressRule`] gives a host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockSize {
    /// The hosts of one prefix divide all ports of one public prefix.
    #[default]
    EqualShare,
    /// A new host gets at most 1,024 ports, and leaves ports free for later hosts.
    Automatic,
    /// Every host has this many.
    Fixed(u16),
}

impl BlockSize {
    fn is_equal_share(&self) -> bool {
        *self == Self::EqualShare
    }
}

/// Servers that an [`EgressRule`] reaches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDestination", into = "StoredDestination")]
pub struct Destination {
    /// Their addresses.
    pub prefix: IpNet,
    /// Their ports.
    pub ports: RangeInclusive<u16>,
}

impl Destination {
    /// The `ports` of a destination that names none.
    pub const ALL_PORTS: RangeInclusive<u16> = 0..=u16::MAX;
}

impl From<IpNet> for Destination {
    fn from(prefix: IpNet) -> Self {
        StoredDestination::Prefix(prefix).into()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredDestination {
    Prefix(IpNet),
    WithPorts(IpNet, u16, u16),
}

impl From<StoredDestination> for Destination {
    fn from(stored: StoredDestination) -> Self {
        let (prefix, ports) = match stored {
            StoredDestination::Prefix(prefix) => (prefix, Self::ALL_PORTS),
            StoredDestination::WithPorts(prefix, first, last) => (prefix, first..=last),
        };
        Self { prefix, ports }
    }
}

impl From<Destination> for StoredDestination {
    fn from(Destination { prefix, ports }: Destination) -> Self {
        match ports == Destination::ALL_PORTS {
            true => Self::Prefix(prefix),
            false => Self::WithPorts(prefix, *ports.start(), *ports.end()),
        }
    }
}

/// Stores a list of one prefix as that prefix, which keeps the digests of such rules.
mod prefix_list {
    use super::*;

    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        One(IpNet),
        List(Vec<IpNet>),
    }

    pub fn serialize<S: Serializer>(prefixes: &[IpNet], serializer: S) -> Result<S::Ok, S::Error> {
        match prefixes {
            [prefix] => prefix.serialize(serializer),
            _ => prefixes.serialize(serializer),
        }
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
        Ok(match Stored::deserialize(deserializer)? {
            Stored::One(prefix) => vec![prefix],
            Stored::List(prefixes) => prefixes,
        })
    }
}

/// Why egress rules cannot be used. A prefix names the rule whose first public prefix it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum EgressError {
    #[error("expected at most {MAX_RULE_COUNT} rules")]
    TooManyRules,
    #[error("`protocols` needs at least one of `tcp`, `udp` and `icmp`")]
    NoProtocol,
    #[error("`inner` and `public` each need at least one prefix")]
    EmptyList,
    #[error(
        "public prefix {0} must have the IP version of its inner prefix, and no more addresses"
    )]
    MismatchedPrefixes(IpNet),
    #[error("the rule for {0} has prefixes of both IP versions in `inner` and `public`")]
    MixedVersions(IpNet),
    #[error("public prefix {0} gives each host fewer than {MIN_PORTS_PER_HOST} ports")]
    TooFewPorts(IpNet),
    #[error(
        "the rule for {0} has no free block for each new host; add a public address or ports, or first apply a lower `ports_per_host` to the present hosts"
    )]
    NoFreeBlock(IpNet),
    #[error(
        "the rule for {0} is too large for lists: expected at most {MAX_LISTED_ADDRESS_COUNT} public addresses, and {MAX_RANGE_COUNT} ranges of blocks in all rules; give a large subnet a rule of one prefix each"
    )]
    TooManyRanges(IpNet),
    #[error(
        "the rule for {0} has too many destinations: expected at most {MAX_DESTINATION_PORT_RANGE_COUNT} different port ranges, and {MAX_RANGE_DESTINATION_COUNT} pairs of a destination and a range of blocks"
    )]
    TooManyDestinations(IpNet),
    #[error("public prefixes {0} and {1} overlap")]
    OverlappingRules(IpNet, IpNet),
    #[error("service address {0} is in a rule's public prefix and ports")]
    OverlappingService(InnerAddress),
}

impl EgressRule {
    /// A rule for every destination, whose hosts divide `ports` of `public` equally.
    pub fn new(inner: IpNet, public: IpNet, ports: RangeInclusive<u16>) -> Self {
        Self {
            inner: vec![inner],
            public: vec![public],
            ports,
            destinations: None,
            is_draining: false,
            is_exclusive: false,
            block_size: BlockSize::EqualShare,
            protocols: Self::get_default_protocols(),
        }
    }

    /// The `protocols` of a rule that names none.
    pub fn get_default_protocols() -> BTreeSet<Protocol> {
        [Protocol::Tcp].into()
    }

    fn is_tcp_only(protocols: &BTreeSet<Protocol>) -> bool {
        *protocols == Self::get_default_protocols()
    }

    /// Whether a new flow that it matches goes no further, to a later rule.
    pub fn takes_new_flows(&self) -> bool {
        !self.is_draining || self.is_exclusive
    }

    /// Its destinations by port range, each list sorted and merged. Only those of the rule's IP version count.
    pub fn list_destinations(&self) -> Vec<(RangeInclusive<u16>, Vec<IpNet>)> {
        let Some(public) = self.public.first() else {
            return Vec::new();
        };
        let any_prefix = IpNet::new_assert(public.addr(), 0).trunc();
        let mut destinations = (self.destinations.clone()).unwrap_or(vec![any_prefix.into()]);
        destinations.retain(|destination| any_prefix.contains(&destination.prefix));
        destinations.sort_by_key(|destination| destination.ports.clone().into_inner());
        let groups = destinations.chunk_by(|left, right| left.ports == right.ports);
        Vec::from_iter(groups.map(|group| {
            let prefixes = Vec::from_iter(group.iter().map(|destination| destination.prefix));
            (group[0].ports.clone(), IpNet::aggregate(&prefixes))
        }))
    }

    fn validate_prefixes(&self) -> Result<(), EgressError> {
        let ([inner, ..], &[public, ..]) = (&self.inner[..], &self.public[..]) else {
            return Err(EgressError::EmptyList);
        };
        let mut prefixes = self.inner.iter().chain(&self.public);
        let is_mixed = prefixes.any(|prefix| prefix.addr().is_ipv4() != public.addr().is_ipv4());
        let is_pair = self.inner.len() + self.public.len() == 2;
        match self.block_size {
            BlockSize::EqualShare
                if is_mixed || !is_pair || public.prefix_len() < inner.prefix_len() =>
            {
                Err(EgressError::MismatchedPrefixes(public))
            }
            _ if is_mixed => Err(EgressError::MixedVersions(public)),
            BlockSize::Fixed(..MIN_PORTS_PER_HOST) => Err(EgressError::TooFewPorts(public)),
            _ => Ok(()),
        }
    }
}

/// Checks what does not depend on the blocks.
pub(crate) fn validate_egress_rules(rules: &[EgressRule]) -> Result<(), EgressError> {
    if rules.len() > MAX_RULE_COUNT {
        return Err(EgressError::TooManyRules);
    }
    if rules.iter().any(|rule| rule.protocols.is_empty()) {
        return Err(EgressError::NoProtocol);
    }
    rules.iter().try_for_each(EgressRule::validate_prefixes)?;
    let mut prefixes = Vec::from_iter(rules.iter().flat_map(|rule| rule.public.iter().copied()));
    prefixes.sort_by_key(|prefix| (prefix.network(), prefix.prefix_len()));
    match prefixes.windows(2).find(|pair| pair[0].contains(&pair[1])) {
        Some(pair) => Err(EgressError::OverlappingRules(pair[0], pair[1])),
        None => Ok(()),
    }
}

/// Checks the rules of `shared` with their blocks.
pub(crate) fn validate_egress(shared: &SharedConfig) -> Result<(), EgressError> {
    validate_egress_rules(&shared.egress_rules)?;
    if shared.egress_blocks.is_none() {
        BlockAllocation::new(&shared.egress_rules, &[])?;
    }
    let table = EgressTable::new(shared);
    for (rule, ranges) in shared.egress_rules.iter().zip(shared.list_block_ranges()) {
        if rule.destinations.as_ref().map_or(0, Vec::len) * ranges.len()
            > MAX_RANGE_DESTINATION_COUNT
            || rule.list_destinations().len() > MAX_DESTINATION_PORT_RANGE_COUNT
        {
            return Err(EgressError::TooManyDestinations(rule.public[0]));
        }
    }
    // A rule with lists may later give any of its ports to a host.
    let list_rules = (shared.egress_rules.iter()).filter(|rule| !rule.block_size.is_equal_share());
    let list_ports = PrefixMap::from_iter(
        list_rules.flat_map(|rule| rule.public.iter().map(|&prefix| (prefix, &rule.ports))),
    );
    let mut addresses = shared.iter_all_services().map(|service| service.address);
    let overlapping_address = addresses.find(|&address| {
        table.find_port_owner(address).is_some()
            || (list_ports.find_longest_match(address.ip))
                .is_some_and(|ports| ports.contains(&address.port))
    });
    overlapping_address.map_or(Ok(()), |own| Err(EgressError::OverlappingService(own)))
}

fn has_overlap(left: IpNet, right: IpNet) -> bool {
    left.contains(&right) || right.contains(&left)
}

/// The two halves of `prefix`, unless it is one address.
fn split_prefix(prefix: IpNet) -> Option<[IpNet; 2]> {
    let mut halves = prefix.subnets(prefix.prefix_len() + 1).ok()?;
    Some([halves.next()?, halves.next()?])
}

/// The number of addresses in `prefix`, or `u64::MAX` if that is lower.
fn count_addresses(prefix: IpNet) -> u64 {
    let host_bits = prefix.max_prefix_len() - prefix.prefix_len();
    1u64.checked_shl(host_bits.into()).unwrap_or(u64::MAX)
}
