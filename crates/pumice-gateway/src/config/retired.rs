//! Retired entries, which serve their established flows and open none.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use hashbrown::{HashMap, HashSet};
use ipnet::IpNet;
use pumice_wire::codec::{List, Suffix, encode};
use pumice_wire::{Claims, FlowKey, FlowKind, FlowSelector, InnerAddress, Protocol, ServiceId};
use serde::{Deserialize, Serialize};

use super::coverage::Coverage;
use super::protocols::ProtocolSet;
use super::reservation::{Address, AddressSet, Arbiter, Reservation, has_all_ports};
use crate::{BlockRange, SharedConfig};

/// Bounds a `CurrentRoute` frame. A new flow counts for the entries beyond it, which only delays their release.
const MAX_ROUTE_IDS_LENGTH: usize = 256;

/// The part of a configuration on which flows depend, or whose tuples they occupy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Resource {
    Service {
        address: SocketAddr,
        service_id: ServiceId,
    },
    Outbound(Reservation),
}

impl Resource {
    pub fn get_service_id(&self) -> Option<ServiceId> {
        match self {
            Self::Service { service_id, .. } => Some(*service_id),
            Self::Outbound(_) => None,
        }
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Reservation {
            arbiters,
            peer_ports,
            ..
        } = match self {
            Self::Service { address, .. } => return write!(formatter, "service address {address}"),
            Self::Outbound(reservation) => reservation,
        };
        if let Some((range, arbiter)) = arbiters.first_range_value() {
            match arbiter {
                Arbiter::Egress(BlockRange {
                    inner,
                    public,
                    ports,
                }) => {
                    let (first, last) = (ports.start(), ports.end());
                    write!(
                        formatter,
                        "egress rule for {public}, ports {first}-{last} of {inner},"
                    )?
                }
                Arbiter::Via(via) => write!(formatter, "route via {via}")?,
            }
            write!(formatter, " to {}-{}", range.start().0, range.end().0)?;
        }
        if let range_count @ 2.. = arbiters.len() {
            write!(formatter, " and {} more ranges", range_count - 1)?;
        }
        if !has_all_ports(peer_ports) {
            formatter.write_str(" on ports")?;
            (peer_ports.iter())
                .try_for_each(|own| write!(formatter, " {}-{}", own.start(), own.end()))?;
        }
        Ok(())
    }
}

/// An operator's order to end the flows of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ResetOrder {
    generation: u64,
    /// The destinations that still had a route. An opener cannot tell their old flows from their new ones.
    exempt_destinations: AddressSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RetiredEntry {
    /// Changes with `resource`, so that a count under one id is always of the same flows.
    pub id: u64,
    /// The copies of this generation and of all its descendants have `id`, until it is released.
    pub generation: u64,
    pub resource: Resource,
    pub reset: Option<ResetOrder>,
    /// Whether an overlapping update is refused. Otherwise a reset entry only makes gateways answer with an RST,
    /// and any other is kept for an endpoint that the gateway may not know yet.
    pub is_reserved: bool,
    /// Whether it is kept for such an endpoint, and none has reported a flow. It then has no effect.
    pub is_dormant: bool,
    /// The last `services[].holder_timeout` of a service address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder_timeout_millis: Option<u64>,
}

impl RetiredEntry {
    /// Whether gateways forward its flows only while they have it. A routed flow needs only its record.
    pub fn has_plain_flows(&self) -> bool {
        !matches!(&self.resource, Resource::Outbound(own) if own.get_blocks().is_none())
    }

    pub fn order_reset(&mut self, generation: u64, coverage: &Coverage) {
        let exempt_destinations = match &self.resource {
            Resource::Outbound(own) if own.get_blocks().is_none() => {
                coverage.find_routed_destinations(own)
            }
            _ => AddressSet::new(),
        };
        self.reset = Some(ResetOrder {
            generation,
            exempt_destinations,
        });
    }

    /// Its reservation, if that is of an egress rule.
    pub fn get_egress_reservation(&mut self) -> Option<&mut Reservation> {
        match &mut self.resource {
            Resource::Outbound(own) if own.get_blocks().is_some() => Some(own),
            _ => None,
        }
    }

    /// Takes the protocols from `selector`, which is the entry's own.
    pub fn restore_protocols(&mut self, selector: &FlowSelector) {
        if let Resource::Outbound(own) = &mut self.resource {
            let (_, Suffix(excluded_bits)) = selector.suffix.0;
            own.protocols = match own.get_blocks() {
                Some(_) => ProtocolSet::from_excluded_bits(excluded_bits),
                None => ProtocolSet::TCP,
            };
        }
    }

    pub fn build_selector(&self) -> FlowSelector {
        let list_ranges = |ranges: &AddressSet| {
            List(Vec::from_iter(
                (ranges.iter()).map(|range| (range.start().0, range.end().0)),
            ))
        };
        let mut selector = FlowSelector {
            kind: FlowKind::Inbound,
            id: self.id,
            service_id: None,
            sources: List(Vec::new()),
            ports: (0, 0),
            destinations: List(Vec::new()),
            reset_generation: 0,
            exempt_destinations: List(Vec::new()),
            is_reserved: self.is_reserved,
            suffix: Suffix::default(),
        };
        match &self.resource {
            Resource::Service {
                address,
                service_id,
            } => {
                selector.service_id = Some(*service_id);
                selector.sources.0.push((address.ip(), address.ip()));
                selector.ports = (address.port(), address.port());
            }
            Resource::Outbound(reservation) => {
                selector.kind =
                    (reservation.get_blocks()).map_or(FlowKind::Routed, |_| FlowKind::Egress);
                selector.sources = list_ranges(&reservation.sources);
                selector.ports = reservation.ports.clone().into_inner();
                selector.destinations = list_ranges(&reservation.iter_destinations().collect());
                let (peer_ports, Suffix(excluded_bits)) = &mut selector.suffix.0;
                if !has_all_ports(&reservation.peer_ports) {
                    let ranges = reservation.peer_ports.iter().cloned();
                    *peer_ports = List(ranges.map(|own| own.into_inner()).collect());
                }
                if selector.kind == FlowKind::Egress {
                    *excluded_bits = reservation.protocols.get_excluded_bits();
                }
            }
        }
        if let Some(order) = &self.reset {
            selector.reset_generation = order.generation;
            selector.exempt_destinations = list_ranges(&order.exempt_destinations);
        }
        selector
    }
}

/// Who may hold the flows of a plain address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Owner {
    /// The backends of a service.
    Service(ServiceId),
    /// The host with this inner address.
    Host(IpAddr),
}

impl Owner {
    pub fn get_service_id(self) -> Option<ServiceId> {
        match self {
            Self::Service(service_id) => Some(service_id),
            Self::Host(_) => None,
        }
    }

    /// Whether the endpoint with `claims` is this owner, or one of its backends.
    #[inline]
    pub fn is_claimed(self, claims: &Claims) -> bool {
        match self {
            Self::Service(service_id) => claims.allows_service(service_id),
            Self::Host(ip) => claims.get_address_for(ip) == Some(ip),
        }
    }
}

/// Retired entries in the form that packet handling reads. Each has a flag that says whether it is reset.
#[derive(Default)]
pub(crate) struct RetiredIndex {
    services: HashMap<InnerAddress, Vec<(ServiceId, bool)>>,
    egress: Vec<(Reservation, bool)>,
    /// The current entries that open no flow. An update that would cause any is refused, so only a fork does.
    blocked_addresses: HashSet<InnerAddress>,
    blocked_ranges: HashSet<BlockRange>,
    blocked_destinations: AddressSet,
    /// The encoded ids of the first entries of routes.
    pub route_ids: Vec<u8>,
}

impl RetiredIndex {
    pub(super) fn new(shared: &SharedConfig, retired: &[RetiredEntry]) -> Self {
        let mut index = Self::default();
        let coverage = std::cell::LazyCell::new(|| Coverage::new(shared));
        for entry in retired.iter().filter(|entry| !entry.is_dormant) {
            let is_reset = entry.reset.is_some();
            match &entry.resource {
                &Resource::Service {
                    address,
                    service_id,
                } => {
                    (index.services.entry(address.into()).or_default()).push((service_id, is_reset))
                }
                Resource::Outbound(reservation) if entry.has_plain_flows() => {
                    index.egress.push((reservation.clone(), is_reset))
                }
                Resource::Outbound(_) if index.route_ids.len() < MAX_ROUTE_IDS_LENGTH => {
                    index.route_ids.extend(encode(&entry.id))
                }
                Resource::Outbound(_) => {}
            }
            let overlap = coverage.find_overlap(entry);
            index.blocked_addresses.extend(overlap.service_addresses);
            index.blocked_ranges.extend(overlap.block_ranges);
            (index.blocked_destinations).extend(overlap.routed_destinations);
        }
        index
    }

    /// Whether no retired entry has plain flows.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.services.is_empty() && self.egress.is_empty()
    }

    /// The retired services whose flows may go on. Some may repeat.
    pub fn iter_live_service_ids(&self) -> impl Iterator<Item = ServiceId> {
        (self.services.values().flatten()).filter_map(|&(id, is_reset)| (!is_reset).then_some(id))
    }

    /// The owners of the plain TCP flows between `address` and `peer`, each with whether they are reset.
    pub fn iter_owners(
        &self,
        address: InnerAddress,
        peer: InnerAddress,
    ) -> impl Iterator<Item = (Owner, bool)> {
        let services = self.services.get(&address).into_iter().flatten();
        let hosts = (self.iter_hosts(Protocol::Tcp, address, peer))
            .map(|(inner_ip, _, is_reset)| (Owner::Host(inner_ip), is_reset));
        (services.map(|&(id, is_reset)| (Owner::Service(id), is_reset))).chain(hosts)
    }

    /// The inner addresses of the hosts that may still send the connectionless `flow` from its public address.
    pub fn iter_mapping_owners(&self, flow: &FlowKey) -> impl Iterator<Item = IpAddr> + use<'_> {
        (self.iter_hosts(flow.protocol, flow.tuple.source, flow.tuple.destination))
            .filter_map(|(inner_ip, _, is_reset)| (!is_reset).then_some(inner_ip))
    }

    /// The addresses of the retired TCP services.
    pub fn iter_services(&self) -> impl Iterator<Item = (InnerAddress, ServiceId)> {
        (self.services.iter())
            .flat_map(|(&address, owners)| owners.iter().map(move |&(id, _)| (address, id)))
    }

    /// The ports around `address` from which one entry lets the host `inner_ip` hold flows with `peer`.
    pub fn find_host_ports(
        &self,
        address: InnerAddress,
        peer: InnerAddress,
        inner_ip: IpAddr,
    ) -> Option<std::ops::RangeInclusive<u16>> {
        let (_, reservation, _) = (self.iter_hosts(Protocol::Tcp, address, peer))
            .find(|&(own_ip, _, is_reset)| own_ip == inner_ip && !is_reset)?;
        let (block, ports) = (
            reservation.get_blocks()?.find_block(inner_ip)?.ports,
            &reservation.ports,
        );
        Some(*block.start().max(ports.start())..=*block.end().min(ports.end()))
    }

    fn iter_hosts(
        &self,
        protocol: Protocol,
        address: InnerAddress,
        peer: InnerAddress,
    ) -> impl Iterator<Item = (IpAddr, &Reservation, bool)> {
        (self.egress.iter()).filter_map(move |(reservation, is_reset)| {
            let reservation = Some(reservation).filter(|own| own.ports.contains(&address.port))?;
            let inner_ip = reservation.get_blocks()?.find_owner(address)?;
            (reservation.arbiters.contains_key(&Address(peer.ip))
                && reservation.peer_ports.contains(&peer.port)
                && reservation.protocols.contains(protocol))
            .then_some((inner_ip, reservation, *is_reset))
        })
    }

    /// The blocks of the egress rules, each with whether it is reset.
    pub fn iter_ranges(&self) -> impl Iterator<Item = (&BlockRange, bool)> + Clone {
        (self.egress.iter()).filter_map(|(own, is_reset)| Some((own.get_blocks()?, *is_reset)))
    }

    /// The addresses that plain peers still send to. Some may repeat.
    pub fn iter_plain_prefixes(&self) -> impl Iterator<Item = IpNet> + Clone {
        let services = self.services.keys().map(|address| address.ip.into());
        services.chain(self.iter_ranges().map(|(range, _)| range.public))
    }

    pub fn is_service_blocked(&self, address: InnerAddress) -> bool {
        self.blocked_addresses.contains(&address)
    }

    pub fn is_range_blocked(&self, range: &BlockRange) -> bool {
        self.blocked_ranges.contains(range)
    }

    pub fn is_route_blocked(&self, destination: IpAddr) -> bool {
        self.blocked_destinations.contains(&Address(destination))
    }
}
