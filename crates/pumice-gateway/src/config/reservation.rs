//! The public tuples of outbound flows, and who arbitrates each.
//!
//! One endpoint keeps the tuples that it arbitrates unique. So two flows can share a tuple only if two
//! reservations give it different arbiters.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet, StepLite};
use serde::{Deserialize, Serialize};

use crate::{EgressRule, SharedConfig};

/// All IPv6 addresses follow all IPv4 addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Address(pub IpAddr);

impl StepLite for Address {
    fn add_one(&self) -> Self {
        Self(match self.0 {
            IpAddr::V4(Ipv4Addr::BROADCAST) => Ipv6Addr::UNSPECIFIED.into(),
            IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() + 1).into(),
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits().saturating_add(1)).into(),
        })
    }

    fn sub_one(&self) -> Self {
        Self(match self.0 {
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv4Addr::BROADCAST.into(),
            IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits().saturating_sub(1)).into(),
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() - 1).into(),
        })
    }
}

pub(super) type AddressSet = RangeInclusiveSet<Address>;

fn get_range(prefix: IpNet) -> RangeInclusive<Address> {
    Address(prefix.network())..=Address(prefix.broadcast())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Arbiter {
    /// The host that owns the source port in this rule, which has no `destinations` and does not drain.
    Egress(EgressRule),
    /// The outside agent at this address.
    Via(SocketAddr),
}

/// The tuples from `sources` and `ports` to the keys of `arbiters`. It is of one egress rule, or of the
/// routes of one IP version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Reservation {
    pub sources: AddressSet,
    pub ports: RangeInclusive<u16>,
    pub arbiters: RangeInclusiveMap<Address, Arbiter>,
}

impl Reservation {
    /// The layout of its egress rule, unless it is of routes.
    pub fn get_rule(&self) -> Option<&EgressRule> {
        match self.arbiters.first_range_value()? {
            (_, Arbiter::Egress(rule)) => Some(rule),
            (_, Arbiter::Via(_)) => None,
        }
    }

    /// Removes the destinations for which `other` has the same arbiter and all the sources.
    pub fn subtract(&mut self, other: &Self) {
        let is_covered = other.ports.contains(self.ports.start())
            && other.ports.contains(self.ports.end())
            && (self.sources.iter()).all(|range| other.sources.gaps(range).next().is_none());
        if is_covered {
            let ranges = self.iter_intersections(other);
            for (range, _) in Vec::from_iter(ranges.filter(|&(_, is_same)| is_same)) {
                self.arbiters.remove(range);
            }
        }
    }

    /// The destinations for which a flow of `other` could have the tuple of a flow of this reservation.
    pub fn find_shared_destinations(&self, other: &Self) -> AddressSet {
        let has_shared_source = self.ports.start().max(other.ports.start())
            <= self.ports.end().min(other.ports.end())
            && (self.sources.iter()).any(|range| other.sources.overlaps(range));
        let ranges = has_shared_source.then(|| self.iter_intersections(other));
        (ranges.into_iter().flatten())
            .filter_map(|(range, is_same)| (!is_same).then_some(range))
            .collect()
    }

    /// The destinations of both, and whether their arbiter is the same.
    pub fn iter_intersections<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (RangeInclusive<Address>, bool)> {
        self.arbiters.iter().flat_map(|(own, own_arbiter)| {
            (other.arbiters.overlapping(own.clone())).map(move |(range, arbiter)| {
                let range = *own.start().max(range.start())..=*own.end().min(range.end());
                (range, arbiter == own_arbiter)
            })
        })
    }
}

/// The reservations under which `shared` has opened or may open flows.
pub(super) fn list_reservations(shared: &SharedConfig) -> Vec<Reservation> {
    let mut routes = shared.routes.clone();
    routes.sort_by_key(|route| route.prefix.prefix_len());
    let mut reservations = Vec::from_iter([true, false].map(|is_ipv4| {
        let pool = (shared.public_addresses.iter()).filter(|ip| ip.is_ipv4() == is_ipv4);
        let routes = (routes.iter()).filter(|route| route.prefix.addr().is_ipv4() == is_ipv4);
        Reservation {
            sources: pool.map(|&ip| Address(ip)..=Address(ip)).collect(),
            ports: shared.public_ports.clone(),
            // A longer prefix is inserted later, and so wins.
            arbiters: routes
                .map(|route| (get_range(route.prefix), Arbiter::Via(route.underlay)))
                .collect(),
        }
    }));
    let routed = AddressSet::from_iter(routes.iter().map(|route| get_range(route.prefix)));
    reservations.extend(shared.egress_rules.iter().map(|rule| {
        let arbiter = Arbiter::Egress(rule.get_normalized_layout());
        let destinations = Vec::from_iter(rule.list_destinations().into_iter().map(get_range));
        // Routes take precedence over egress rules.
        let unrouted = destinations.iter().flat_map(|range| routed.gaps(range));
        Reservation {
            sources: AddressSet::from([get_range(rule.public)]),
            ports: rule.ports.clone(),
            arbiters: unrouted.map(|range| (range, arbiter.clone())).collect(),
        }
    }));
    reservations.retain(|reservation| !reservation.arbiters.is_empty());
    reservations
}
