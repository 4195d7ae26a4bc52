//! The protocols that a reservation carries, and those that a change of the egress rules takes from it.

use ipnet::IpNet;
use pumice_wire::Protocol;

use super::reservation::{AddressSet, Reservation, get_address_range};
use crate::EgressRule;

/// The default has every protocol, as a retired entry of version 0.4.0 does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ProtocolSet(u8);

impl Default for ProtocolSet {
    fn default() -> Self {
        Self::ALL
    }
}

impl ProtocolSet {
    pub const TCP: Self = Self(1);
    const ALL: Self = Self(7);
    const EMPTY: Self = Self(0);

    /// It always has TCP, whose flows continue when their rule stops listing it.
    pub fn from_rule(rule: &EgressRule) -> Self {
        (rule.protocols.iter()).fold(Self::TCP, |set, &protocol| set.union(protocol.into()))
    }

    /// Takes the value in a [`pumice_wire::FlowSelector`].
    pub fn from_excluded_bits(bits: u8) -> Self {
        Self::ALL.difference(Self(bits))
    }

    pub fn get_excluded_bits(self) -> u8 {
        Self::ALL.difference(self).0
    }

    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    pub fn contains(self, protocol: Protocol) -> bool {
        self.intersects(protocol.into())
    }

    pub fn intersects(self, other: Self) -> bool {
        !self.intersection(other).is_empty()
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl From<Protocol> for ProtocolSet {
    fn from(protocol: Protocol) -> Self {
        match protocol {
            Protocol::Tcp => Self::TCP,
            Protocol::Udp => Self(2),
            Protocol::Icmp => Self(4),
        }
    }
}

struct RuleAddresses {
    inner: AddressSet,
    public: AddressSet,
    protocols: ProtocolSet,
}

impl RuleAddresses {
    fn new(rule: &EgressRule) -> Self {
        let collect =
            |prefixes: &[IpNet]| prefixes.iter().copied().map(get_address_range).collect();
        Self {
            inner: collect(&rule.inner),
            public: collect(&rule.public),
            protocols: ProtocolSet::from_rule(rule),
        }
    }
}

fn has_common_address(left: &AddressSet, right: &AddressSet) -> bool {
    left.iter().any(|range| right.overlaps(range))
}

/// The protocols that each rule loses in one transition.
///
/// Rules have no names. A rule's successors are the rules with one of its public addresses, or else the rules that
/// have only new public addresses and one of its hosts. A rule without a successor is removed, and loses nothing.
pub(super) struct ProtocolLosses {
    /// The public addresses of all former rules.
    public: AddressSet,
    /// The former rules that lose a protocol, each with only those protocols.
    rules: Vec<RuleAddresses>,
}

impl ProtocolLosses {
    pub fn new(old_rules: &[EgressRule], new_rules: &[EgressRule]) -> Self {
        let [mut rules, new_rules] = [old_rules, new_rules]
            .map(|rules| Vec::from_iter(rules.iter().map(RuleAddresses::new)));
        let public = AddressSet::from_iter(rules.iter().flat_map(|own| own.public.iter().cloned()));
        let (kept_rules, added_rules): (Vec<_>, Vec<_>) =
            (new_rules.iter()).partition(|new| has_common_address(&new.public, &public));
        rules.retain_mut(|old| {
            let by_public =
                (kept_rules.iter()).filter(|new| has_common_address(&new.public, &old.public));
            let by_inner =
                (added_rules.iter()).filter(|new| has_common_address(&new.inner, &old.inner));
            let kept_protocols = (by_public
                .map(|new| new.protocols)
                .reduce(ProtocolSet::union))
            .or_else(|| by_inner.map(|new| new.protocols).reduce(ProtocolSet::union));
            old.protocols = old.protocols.difference(kept_protocols.unwrap_or_default());
            !old.protocols.is_empty()
        });
        Self { public, rules }
    }

    /// The inner addresses of the rules that lose a protocol, if any does.
    pub fn collect_hosts(&self) -> Option<AddressSet> {
        let ranges = self.rules.iter().flat_map(|own| own.inner.iter().cloned());
        (!self.rules.is_empty()).then(|| ranges.collect())
    }

    /// Takes from the retired `reservation` what its rule loses. If no rule had its public address any longer, every
    /// rule of its hosts may be its successor.
    pub fn remove_protocols(&self, reservation: &mut Reservation) {
        let Some(blocks) = reservation.get_blocks() else {
            return;
        };
        let [inner, public] = [blocks.inner, blocks.public].map(get_address_range);
        let has_rule = self.public.overlaps(&public);
        for rule in &self.rules {
            if rule.public.overlaps(&public) || !has_rule && rule.inner.overlaps(&inner) {
                reservation.protocols = reservation.protocols.difference(rule.protocols);
            }
        }
    }
}
