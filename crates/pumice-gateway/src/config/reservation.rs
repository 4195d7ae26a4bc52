//! The public tuples of outbound flows, and who arbitrates each.
//!
//! One endpoint keeps the tuples that it arbitrates unique. So two flows can share a tuple only if two
//! reservations give it different arbiters.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use pumice_wire::Protocol;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet, StepLite};
use serde::{Deserialize, Serialize};

use super::protocols::ProtocolSet;
use crate::plain::intersect_ports;
use crate::{BlockRange, Destination, SharedConfig};

/// All IPv6 addresses follow all IPv4 addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Address(pub IpAddr);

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

pub(crate) type AddressSet = RangeInclusiveSet<Address>;

pub(crate) fn get_address_range(prefix: IpNet) -> RangeInclusive<Address> {
    Address(prefix.network())..=Address(prefix.broadcast())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Arbiter {
    /// The host that owns the source port in this range.
    Egress(BlockRange),
    /// The outside agent at this address.
    Via(SocketAddr),
}

/// The tuples from `sources` and `ports` to the keys of `arbiters` and `peer_ports`. It is of one range of an
/// egress rule's blocks, or of the routes of one IP version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Reservation {
    pub sources: AddressSet,
    pub ports: RangeInclusive<u16>,
    pub arbiters: RangeInclusiveMap<Address, Arbiter>,
    #[serde(default = "list_all_ports", skip_serializing_if = "has_all_ports")]
    pub peer_ports: PortSet,
    /// Version 0.4.0 refuses any new field, so a copy has this one in its selectors.
    #[serde(skip)]
    pub protocols: ProtocolSet,
}

type PortSet = RangeInclusiveSet<u16>;

fn list_all_ports() -> PortSet {
    PortSet::from([Destination::ALL_PORTS])
}

pub(super) fn has_all_ports(ports: &PortSet) -> bool {
    ports.first() == Some(&Destination::ALL_PORTS)
}

impl Reservation {
    fn for_blocks(
        blocks: BlockRange,
        destinations: impl Iterator<Item = RangeInclusive<Address>>,
        peer_ports: PortSet,
        protocols: ProtocolSet,
    ) -> Self {
        let arbiter = Arbiter::Egress(blocks.clone());
        Self {
            sources: AddressSet::from([get_address_range(blocks.public)]),
            ports: blocks.ports,
            arbiters: destinations.map(|range| (range, arbiter.clone())).collect(),
            peer_ports,
            protocols,
        }
    }

    /// Its blocks, unless it is of routes.
    pub fn get_blocks(&self) -> Option<&BlockRange> {
        match self.arbiters.first_range_value()? {
            (_, Arbiter::Egress(blocks)) => Some(blocks),
            (_, Arbiter::Via(_)) => None,
        }
    }

    pub fn iter_destinations(&self) -> impl Iterator<Item = RangeInclusive<Address>> {
        self.arbiters.iter().map(|(range, _)| range.clone())
    }

    /// What remains without the tuples that have the same arbiter in `other`, unless that is all of it.
    pub fn subtract(&self, other: &Self) -> Option<Vec<Self>> {
        let has_tcp = |own: &Self| own.protocols.contains(Protocol::Tcp);
        if !self.may_share_tuple(other) || has_tcp(self) && !has_tcp(other) {
            return None;
        }
        let (Some(blocks), Some(other_blocks)) = (self.get_blocks(), other.get_blocks()) else {
            return self.subtract_routes(other);
        };
        let (same_blocks, rest_blocks) = blocks.partition(other_blocks);
        if same_blocks.is_empty() || self.iter_intersections(other).next().is_none() {
            return None;
        }
        let destinations = AddressSet::from_iter(self.iter_destinations());
        let (mut rest_destinations, mut rest_ports) =
            (destinations.clone(), self.peer_ports.clone());
        (self.iter_intersections(other)).for_each(|(range, _)| rest_destinations.remove(range));
        (other.peer_ports.iter()).for_each(|range| rest_ports.remove(range.clone()));
        let same_ports = PortSet::from_iter(self.peer_ports.intersection(&other.peer_ports));
        let parts = [
            (&rest_blocks, &destinations, &self.peer_ports),
            (&same_blocks, &destinations, &rest_ports),
            (&same_blocks, &rest_destinations, &same_ports),
        ];
        let parts = (parts.into_iter())
            .filter(|(_, destinations, ports)| !destinations.is_empty() && !ports.is_empty());
        Some(Vec::from_iter(parts.flat_map(
            |(ranges, destinations, ports)| {
                (ranges.iter()).map(|blocks| {
                    let destinations = destinations.iter().cloned();
                    Self::for_blocks(blocks.clone(), destinations, ports.clone(), self.protocols)
                })
            },
        )))
    }

    /// Removes the destinations for which `other` has the same `via` and all the sources.
    fn subtract_routes(&self, other: &Self) -> Option<Vec<Self>> {
        let is_covered = intersect_ports(&self.ports, &other.ports) == self.ports
            && (self.sources.iter()).all(|range| other.sources.gaps(range).next().is_none());
        let ranges = self.iter_intersections(other);
        let mut ranges = ranges
            .filter(|&(_, is_same)| is_covered && is_same)
            .peekable();
        ranges.peek()?;
        let mut rest = self.clone();
        ranges.for_each(|(range, _)| rest.arbiters.remove(range));
        Some(Vec::from_iter((!rest.arbiters.is_empty()).then_some(rest)))
    }

    /// The destinations for which a flow of `other` could have the tuple of a flow of this reservation.
    pub fn find_shared_destinations(&self, other: &Self) -> AddressSet {
        let has_other_owner = |(own, other): (&BlockRange, &BlockRange)| {
            (own.partition(other).1.iter()).any(|rest| rest.shares_port(other))
        };
        let may_conflict = self.may_share_tuple(other)
            && self.protocols.intersects(other.protocols)
            && (self.get_blocks().zip(other.get_blocks())).is_none_or(has_other_owner);
        let ranges = may_conflict.then(|| self.iter_intersections(other));
        (ranges.into_iter().flatten())
            .filter_map(|(range, is_same)| (!is_same).then_some(range))
            .collect()
    }

    /// Whether both have a source and a peer port in common.
    fn may_share_tuple(&self, other: &Self) -> bool {
        !intersect_ports(&self.ports, &other.ports).is_empty()
            && (self.sources.iter()).any(|range| other.sources.overlaps(range))
            && (self.peer_ports.iter()).any(|range| other.peer_ports.overlaps(range))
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

/// The reservations under which `shared` has opened or may open flows. Their order determines the ids of retired
/// entries, which must equal those of version 0.4.0. So the ones that it lacks come last.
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
                .map(|route| {
                    (
                        get_address_range(route.prefix),
                        Arbiter::Via(route.underlay),
                    )
                })
                .collect(),
            peer_ports: list_all_ports(),
            protocols: ProtocolSet::TCP,
        }
    }));
    let routed = AddressSet::from_iter(routes.iter().map(|route| get_address_range(route.prefix)));
    let mut datagram_reservations = Vec::new();
    for (rule, ranges) in shared.egress_rules.iter().zip(shared.list_block_ranges()) {
        let datagram_protocols = ProtocolSet::from_rule(rule).difference(ProtocolSet::TCP);
        for (ports, prefixes) in rule.list_destinations() {
            let destinations = AddressSet::from_iter(prefixes.into_iter().map(get_address_range));
            let add_reservations = |list: &mut Vec<_>, parts: Vec<_>, protocols| {
                let ranges = ranges.iter().take_while(|_| !parts.is_empty());
                list.extend(ranges.map(|blocks| {
                    let peer_ports = PortSet::from([ports.clone()]);
                    Reservation::for_blocks(
                        blocks.clone(),
                        parts.iter().cloned(),
                        peer_ports,
                        protocols,
                    )
                }));
            };
            // Routes take precedence over egress rules, but carry only TCP.
            let unrouted = destinations.iter().flat_map(|range| routed.gaps(range));
            add_reservations(
                &mut reservations,
                unrouted.collect(),
                ProtocolSet::from_rule(rule),
            );
            if !datagram_protocols.is_empty() {
                let parts = destinations.intersection(&routed).collect();
                add_reservations(&mut datagram_reservations, parts, datagram_protocols);
            }
        }
    }
    reservations.append(&mut datagram_reservations);
    reservations.retain(|reservation| !reservation.arbiters.is_empty());
    reservations
}
