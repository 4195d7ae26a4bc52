//! Retired entries, which serve their established flows and open none, and the check of a transition.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};

use hashbrown::{HashMap, HashSet};
use ipnet::IpNet;
use pumice_wire::codec::{List, Suffix, encode};
use pumice_wire::{Claims, FlowKind, FlowSelector, InnerAddress, ServiceId};
use serde::{Deserialize, Serialize};

use super::compute_digest;
use super::reservation::{
    Address, AddressSet, Arbiter, Reservation, has_all_ports, list_reservations,
};
use crate::{BlockRange, SettingsError, SharedConfig};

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
        let mut exempt_destinations = AddressSet::new();
        if let Resource::Outbound(own) = &self.resource
            && own.get_blocks().is_none()
        {
            for routes in
                (coverage.reservations.iter()).filter(|other| other.get_blocks().is_none())
            {
                exempt_destinations.extend(own.iter_intersections(routes).map(|(range, _)| range));
            }
        }
        self.reset = Some(ResetOrder {
            generation,
            exempt_destinations,
        });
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
            peer_ports: Suffix::default(),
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
                if !has_all_ports(&reservation.peer_ports) {
                    let ranges = reservation.peer_ports.iter().cloned();
                    selector.peer_ports.0 = List(ranges.map(|own| own.into_inner()).collect());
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

/// The resources of the current entries of a configuration.
pub(super) struct Coverage {
    services: BTreeMap<SocketAddr, ServiceId>,
    balancing: BTreeMap<ServiceId, crate::Balancing>,
    /// A UDP service is never retired: its flows end with it.
    datagram_addresses: Vec<InnerAddress>,
    reservations: Vec<Reservation>,
}

/// The current entries whose new flows could get the tuple of a flow on a retired entry.
#[derive(Default)]
pub(super) struct Overlap {
    service_addresses: Vec<InnerAddress>,
    block_ranges: Vec<BlockRange>,
    routed_destinations: AddressSet,
}

impl Overlap {
    /// The configuration key of one of them, unless there is none.
    fn find_key(&self) -> Option<&'static str> {
        [
            ("services", self.service_addresses.is_empty()),
            ("egress", self.block_ranges.is_empty()),
            ("routes", self.routed_destinations.is_empty()),
        ]
        .into_iter()
        .find_map(|(key, is_empty)| (!is_empty).then_some(key))
    }
}

impl Coverage {
    pub fn new(shared: &SharedConfig) -> Self {
        let services = shared.services.iter();
        Self {
            services: (services.map(|service| (service.address.into(), service.service_id)))
                .collect(),
            balancing: shared.balancing.clone(),
            datagram_addresses: Vec::from_iter(
                shared
                    .datagram_services
                    .iter()
                    .map(|own| own.service.address),
            ),
            reservations: list_reservations(shared),
        }
    }

    /// The resources as entries of `generation`. `digest` is that of the configuration that has them.
    pub fn into_entries(self, digest: u64, generation: u64) -> impl Iterator<Item = RetiredEntry> {
        let services = (self.services.into_iter()).map(|(address, service_id)| Resource::Service {
            address,
            service_id,
        });
        let resources = services.chain(self.reservations.into_iter().map(Resource::Outbound));
        (0..)
            .zip(resources)
            .map(move |(index, resource)| RetiredEntry {
                id: pumice_wire::mix_bits(digest.wrapping_add(index)),
                generation,
                holder_timeout_millis: (resource.get_service_id())
                    .and_then(|service_id| self.balancing.get(&service_id)?.holder_timeout)
                    .map(|timeout| timeout.as_millis() as u64),
                resource,
                reset: None,
                is_reserved: true,
                is_dormant: false,
            })
    }

    /// What remains of `entry` in `generation`, without the flows that a current entry accounts for.
    pub fn subtract_from(&self, entry: RetiredEntry, generation: u64) -> Vec<RetiredEntry> {
        let reservation = match &entry.resource {
            Resource::Service {
                address,
                service_id,
            } => {
                let is_retired = self.services.get(address) != Some(service_id);
                return Vec::from_iter(is_retired.then_some(entry));
            }
            Resource::Outbound(reservation) => reservation,
        };
        let mut parts = vec![reservation.clone()];
        for current in &self.reservations {
            for index in (0..parts.len()).rev() {
                if let Some(rest) = parts[index].subtract(current) {
                    parts.splice(index..=index, rest);
                }
            }
        }
        if parts == std::slice::from_ref(reservation) {
            return vec![entry];
        }
        Vec::from_iter(
            parts
                .into_iter()
                .map(Resource::Outbound)
                .map(|resource| RetiredEntry {
                    id: compute_digest(&(entry.id, &resource)),
                    generation,
                    resource,
                    reset: entry.reset.clone(),
                    ..entry
                }),
        )
    }

    /// The clients of one service address choose its tuples, so two names of it never share one.
    fn find_overlap(&self, entry: &RetiredEntry) -> Overlap {
        let mut overlap = Overlap::default();
        match &entry.resource {
            _ if !entry.is_reserved => {}
            &Resource::Service { address, .. } => {
                let ranges = self.reservations.iter().filter_map(Reservation::get_blocks);
                let ranges = ranges.filter(|range| range.find_owner(address.into()).is_some());
                overlap.block_ranges.extend(ranges.cloned());
            }
            Resource::Outbound(retired) => {
                for current in &self.reservations {
                    let destinations = retired.find_shared_destinations(current);
                    match current.get_blocks() {
                        _ if destinations.is_empty() => {}
                        Some(blocks) => overlap.block_ranges.push(blocks.clone()),
                        None => overlap.routed_destinations.extend(destinations),
                    }
                }
                if let Some(blocks) = retired.get_blocks() {
                    let addresses = (self.services.keys().map(|&address| address.into()))
                        .chain(self.datagram_addresses.iter().copied());
                    (overlap.service_addresses)
                        .extend(addresses.filter(|&address| blocks.find_owner(address).is_some()));
                }
            }
        }
        overlap
    }

    /// The ids of those `retired` entries with which a current one could share a tuple, each with a refusal.
    pub fn list_refusals(&self, retired: &[RetiredEntry]) -> Vec<(u64, SettingsError)> {
        Vec::from_iter(retired.iter().filter_map(|entry| {
            let refusal = SettingsError::SharedTuples {
                key: self.find_overlap(entry).find_key()?,
                retired: entry.resource.to_string(),
            };
            Some((entry.id, refusal))
        }))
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

    /// The owners of the plain flows between `address` and `peer`, each with whether they are reset.
    pub fn iter_owners(
        &self,
        address: InnerAddress,
        peer: InnerAddress,
    ) -> impl Iterator<Item = (Owner, bool)> {
        let services = self.services.get(&address).into_iter().flatten();
        let hosts = (self.iter_hosts(address, peer))
            .map(|(inner_ip, _, is_reset)| (Owner::Host(inner_ip), is_reset));
        (services.map(|&(id, is_reset)| (Owner::Service(id), is_reset))).chain(hosts)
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
        let (_, reservation, _) = (self.iter_hosts(address, peer))
            .find(|&(own_ip, _, is_reset)| own_ip == inner_ip && !is_reset)?;
        let (block, ports) = (
            reservation.get_blocks()?.find_block(inner_ip)?.ports,
            &reservation.ports,
        );
        Some(*block.start().max(ports.start())..=*block.end().min(ports.end()))
    }

    fn iter_hosts(
        &self,
        address: InnerAddress,
        peer: InnerAddress,
    ) -> impl Iterator<Item = (IpAddr, &Reservation, bool)> {
        (self.egress.iter()).filter_map(move |(reservation, is_reset)| {
            let reservation = Some(reservation).filter(|own| own.ports.contains(&address.port))?;
            let inner_ip = reservation.get_blocks()?.find_owner(address)?;
            (reservation.arbiters.contains_key(&Address(peer.ip))
                && reservation.peer_ports.contains(&peer.port))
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
