//! What the current entries of a configuration account for, and the check of a transition.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use pumice_wire::{InnerAddress, ServiceId};

use super::compute_digest;
use super::reservation::{AddressSet, Reservation, list_reservations};
use super::retired::{Resource, RetiredEntry};
use crate::{BlockRange, SettingsError, SharedConfig};

/// The resources of the current entries of a configuration.
pub(super) struct Coverage {
    services: BTreeMap<SocketAddr, ServiceId>,
    balancing: BTreeMap<ServiceId, crate::Balancing>,
    /// Those of both protocols. A UDP service is never retired: its flows end with it.
    service_addresses: BTreeSet<SocketAddr>,
    reservations: Vec<Reservation>,
    source_index: SourceIndex,
}

/// The current entries whose new flows could get the tuple of a flow on a retired entry.
#[derive(Default)]
pub(super) struct Overlap {
    pub service_addresses: Vec<InnerAddress>,
    pub block_ranges: Vec<BlockRange>,
    pub routed_destinations: AddressSet,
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
        let (services, reservations) = (shared.services.iter(), list_reservations(shared));
        Self {
            services: (services.map(|service| (service.address.into(), service.service_id)))
                .collect(),
            balancing: shared.balancing.clone(),
            service_addresses: (shared.iter_all_services().map(|own| own.address.into())).collect(),
            source_index: SourceIndex::new(&reservations),
            reservations,
        }
    }

    /// The reservations that may have a source in common with `reservation`, in their order.
    fn list_candidates(&self, reservation: &Reservation) -> Vec<&Reservation> {
        match reservation.get_blocks() {
            Some(blocks) => (self
                .source_index
                .list_indexes(blocks.public, &blocks.ports)
                .into_iter())
            .map(|index| &self.reservations[index])
            .collect(),
            None => self.reservations.iter().collect(),
        }
    }

    /// The destinations of `reservation` that have a route.
    pub fn find_routed_destinations(&self, reservation: &Reservation) -> AddressSet {
        (self.source_index.route_indexes.iter())
            .flat_map(|&index| reservation.iter_intersections(&self.reservations[index]))
            .map(|(range, _)| range)
            .collect()
    }

    /// Whether it has every outbound tuple of `shared`, with the same arbiter.
    pub fn has_reservations_of(&self, shared: &SharedConfig) -> bool {
        (list_reservations(shared).iter()).all(|own| self.list_uncovered_parts(own).is_empty())
    }

    /// The parts of `reservation` that no current one has with the same arbiter.
    fn list_uncovered_parts(&self, reservation: &Reservation) -> Vec<Reservation> {
        let candidates = self.list_candidates(reservation);
        if candidates.contains(&reservation) {
            return Vec::new();
        }
        let mut parts = vec![reservation.clone()];
        for current in candidates {
            for index in (0..parts.len()).rev() {
                if let Some(rest) = parts[index].subtract(current) {
                    parts.splice(index..=index, rest);
                }
            }
        }
        parts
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
        let parts = self.list_uncovered_parts(reservation);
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
    pub fn find_overlap(&self, entry: &RetiredEntry) -> Overlap {
        let mut overlap = Overlap::default();
        match &entry.resource {
            _ if !entry.is_reserved => {}
            &Resource::Service { address, .. } => {
                let ports = address.port()..=address.port();
                let indexes = self.source_index.list_indexes(address.ip().into(), &ports);
                let ranges =
                    (indexes.into_iter()).filter_map(|index| self.reservations[index].get_blocks());
                let ranges = ranges.filter(|range| range.find_owner(address.into()).is_some());
                overlap.block_ranges.extend(ranges.cloned());
            }
            Resource::Outbound(retired) => {
                for current in self.list_candidates(retired) {
                    let destinations = retired.find_shared_destinations(current);
                    match current.get_blocks() {
                        _ if destinations.is_empty() => {}
                        Some(blocks) => overlap.block_ranges.push(blocks.clone()),
                        None => overlap.routed_destinations.extend(destinations),
                    }
                }
                if let Some(blocks) = retired.get_blocks() {
                    let first = SocketAddr::new(blocks.public.network(), *blocks.ports.start());
                    let last = SocketAddr::new(blocks.public.broadcast(), *blocks.ports.end());
                    let addresses = (self.service_addresses.range(first..))
                        .map_while(|&address| (address <= last).then(|| address.into()));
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

/// Finds the reservations that have a public address and port in common with a range of blocks.
#[derive(Default)]
struct SourceIndex {
    /// By public prefix.
    blocks: BTreeMap<IpNet, PortIndex>,
    prefix_lengths: BTreeSet<u8>,
    /// There is at most one for each IP version.
    route_indexes: Vec<usize>,
}

#[derive(Default)]
struct PortIndex {
    /// The largest distance between the first and the last port of an item.
    max_span: u16,
    /// The ports and the index of each reservation, by first port.
    items: Vec<(RangeInclusive<u16>, usize)>,
}

impl SourceIndex {
    fn new(reservations: &[Reservation]) -> Self {
        let mut source_index = Self::default();
        for (index, reservation) in reservations.iter().enumerate() {
            let Some(BlockRange { public, ports, .. }) = reservation.get_blocks() else {
                source_index.route_indexes.push(index);
                continue;
            };
            let PortIndex { max_span, items } =
                source_index.blocks.entry(public.trunc()).or_default();
            *max_span = (*max_span).max(ports.end().saturating_sub(*ports.start()));
            items.push((ports.clone(), index));
            source_index.prefix_lengths.insert(public.prefix_len());
        }
        for PortIndex { items, .. } in source_index.blocks.values_mut() {
            items.sort_by_key(|(ports, _)| *ports.start());
        }
        source_index
    }

    /// The sorted indexes of the routes' reservations, and of the others that have some of `public` and `ports`.
    fn list_indexes(&self, public: IpNet, ports: &RangeInclusive<u16>) -> Vec<usize> {
        let public = public.trunc();
        let shorter = (self.prefix_lengths.range(..public.prefix_len())).filter_map(|&length| {
            self.blocks
                .get(&IpNet::new_assert(public.addr(), length).trunc())
        });
        let contained = (self.blocks.range(public..)).take_while(|(own, _)| public.contains(*own));
        let mut indexes = self.route_indexes.clone();
        for PortIndex { max_span, items } in shorter.chain(contained.map(|(_, value)| value)) {
            let min_port = ports.start().saturating_sub(*max_span);
            let items = &items[items.partition_point(|(own, _)| *own.start() < min_port)..];
            let items = items
                .iter()
                .take_while(|(own, _)| own.start() <= ports.end());
            indexes.extend(
                items.filter_map(|(own, index)| (own.end() >= ports.start()).then_some(index)),
            );
        }
        indexes.sort_unstable();
        indexes
    }
}

#[cfg(test)]
pub(super) mod tests;
