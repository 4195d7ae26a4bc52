//! What the endpoints' reports show of the flows on retired entries.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use pumice_wire::{Claims, ConfigReport, ConfigVersion, EndpointId, ServiceId, ServiceOffer};

use super::cluster_config::ClusterConfig;
use super::retired::{Resource, RetiredEntry};
use super::{PartialReports, RetiredStatus};

const MAX_AWAITED_COUNT: usize = 16;

/// An inside endpoint that has neither departed nor been revoked, as of its latest heartbeat.
#[derive(Clone, Copy)]
pub(crate) struct Holder<'a> {
    pub claims: &'a Claims,
    /// The identifier of its group credential, if it has one.
    pub group_id: Option<EndpointId>,
    pub is_leased: bool,
    /// Its TCP flows.
    pub flow_count: u32,
    /// Its outbound flows of UDP and ping.
    pub mapping_count: u32,
    /// Sorted by service.
    pub offers: &'a [ServiceOffer],
    /// The services of those `offers` that are of UDP.
    pub udp_service_ids: &'a BTreeSet<ServiceId>,
    /// Absent for an endpoint of version 0.3.1 or earlier.
    pub report: Option<&'a ConfigReport>,
    /// The counts of the ids that `report` does not cover.
    pub partial_reports: &'a PartialReports,
}

impl Holder<'_> {
    /// Whether it has flows, and a copy that precedes `generation`.
    pub fn has_flows_before(&self, generation: u64) -> bool {
        self.flow_count > 0
            && (self.report).is_some_and(|own| (1..generation).contains(&own.version.generation))
    }

    /// Its flows of all protocols.
    pub fn count_all_flows(&self) -> u64 {
        let udp_offers =
            (self.offers.iter()).filter(|offer| self.udp_service_ids.contains(&offer.service_id));
        let counts = udp_offers.map(|offer| offer.flow_count);
        (counts.chain([self.flow_count, self.mapping_count]))
            .map(u64::from)
            .sum()
    }

    fn find_offer(&self, service_id: ServiceId, is_udp: bool) -> Option<&ServiceOffer> {
        let index = (self.offers).binary_search_by_key(&service_id, |offer| offer.service_id);
        (self.offers.get(index.ok()?))
            .filter(|_| self.udp_service_ids.contains(&service_id) == is_udp)
    }

    /// An offer counts only the flows on its current port, so the TCP flows that no offer counts may be any.
    fn compute_max_flow_count(&self, resource: &Resource) -> u64 {
        let own_offer = (resource.get_service_id()).and_then(|id| self.find_offer(id, false));
        let other_offers = (self.offers.iter())
            .filter(|offer| !self.udp_service_ids.contains(&offer.service_id))
            .filter(|offer| Some(offer.port) != own_offer.map(|own| own.port));
        let port_counts =
            HashMap::<_, _>::from_iter(other_offers.map(|offer| (offer.port, offer.flow_count)));
        let other_count = port_counts.into_values().map(u64::from).sum();
        let is_egress = matches!(resource, Resource::Outbound(own) if own.get_blocks().is_some());
        u64::from(self.flow_count).saturating_sub(other_count)
            + u64::from(self.mapping_count) * u64::from(is_egress)
    }
}

/// The holders, indexed for the entries of one configuration.
pub(super) struct HolderSet<'a> {
    holders: &'a [Holder<'a>],
    /// For each holder, the generation up to which its copy has the entries of the configuration.
    generations: Vec<u64>,
    /// By the family of each claim.
    backend_indexes: HashMap<u64, Vec<usize>>,
}

impl<'a> HolderSet<'a> {
    pub fn new(config: &ClusterConfig, holders: &'a [Holder<'a>]) -> Self {
        let (own_version, mut generations) = (config.get_version(), HashMap::new());
        let mut find_generation = |version: ConfigVersion| {
            *generations.entry(version).or_insert_with(|| {
                let is_known =
                    version == own_version || !config.is_forked() && config.includes(version);
                if is_known { version.generation } else { 0 }
            })
        };
        let mut backend_indexes = HashMap::<_, Vec<_>>::new();
        for (index, holder) in holders.iter().enumerate() {
            let allows_any = holder.claims.allows_service(ServiceId::ANY);
            let claims =
                (holder.claims.services.iter()).filter(|&&id| id == ServiceId::ANY || !allows_any);
            for &service_id in claims {
                backend_indexes
                    .entry(service_id.get_family())
                    .or_default()
                    .push(index);
            }
        }
        Self {
            holders,
            generations: (holders.iter())
                .map(|holder| {
                    holder
                        .report
                        .map_or(0, |report| find_generation(report.version))
                })
                .collect(),
            backend_indexes,
        }
    }

    /// The possible holders of flows on `entry`, each with its count if that is final. A reset order
    /// declares the flows of the silent ones lost.
    pub fn iter_counts(
        &self,
        entry: &RetiredEntry,
    ) -> impl Iterator<Item = (&Holder<'a>, Option<u32>)> {
        (self.iter_all_counts(entry))
            .filter(|(holder, _)| holder.is_leased || entry.reset.is_none())
    }

    /// Whether a silent endpoint may have flows on `entry`.
    pub fn has_uninformed_holder(&self, entry: &RetiredEntry) -> bool {
        (self.iter_all_counts(entry)).any(|(holder, count)| !holder.is_leased && count != Some(0))
    }

    fn iter_all_counts(
        &self,
        entry: &RetiredEntry,
    ) -> impl Iterator<Item = (&Holder<'a>, Option<u32>)> {
        let (backend_indexes, other_count, blocks) = match &entry.resource {
            Resource::Service { service_id, .. } => {
                let claims = [*service_id, ServiceId::ANY];
                (
                    claims.map(|claim| self.backend_indexes.get(&claim.get_family())),
                    0,
                    None,
                )
            }
            Resource::Outbound(reservation) => {
                ([None; 2], self.holders.len(), reservation.get_blocks())
            }
        };
        let indexes =
            (backend_indexes.into_iter().flatten().flatten().copied()).chain(0..other_count);
        (indexes.map(|index| (&self.holders[index], self.generations[index])))
            .filter(move |(holder, _)| {
                blocks.is_none_or(|blocks| {
                    (holder.claims.iter_addresses()).any(|ip| blocks.inner.contains(&ip))
                })
            })
            .map(|(holder, generation)| {
                let count = match holder.report {
                    Some(report) if generation >= entry.generation => report
                        .find_flow_count(entry.id)
                        .or_else(|| holder.partial_reports.find_flow_count(entry.id)),
                    Some(_) => None,
                    None => (holder.is_leased
                        && holder.compute_max_flow_count(&entry.resource) == 0)
                        .then_some(0),
                };
                (holder, count)
            })
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder<'a>> {
        self.holders.iter()
    }

    /// The flows on all addresses of the UDP service `service_id`.
    pub fn count_udp_flows(&self, service_id: ServiceId) -> u64 {
        let claims = [service_id, ServiceId::ANY];
        let indexes = claims.map(|claim| self.backend_indexes.get(&claim.get_family()));
        (BTreeSet::from_iter(indexes.into_iter().flatten().flatten()).into_iter())
            .filter_map(|&index| self.holders[index].find_offer(service_id, true))
            .map(|offer| u64::from(offer.flow_count))
            .sum()
    }

    /// With `is_estimate`, a holder without a count contributes the most flows that it can have, and a reset entry
    /// has those of the silent holders too, which reset them when they return.
    pub fn describe_entry(&self, entry: &RetiredEntry, is_estimate: bool) -> RetiredStatus {
        let (mut flow_count, mut awaited_endpoints) = (0, Vec::new());
        let is_counted =
            |holder: &Holder<'_>| holder.is_leased || entry.reset.is_none() || is_estimate;
        for (holder, count) in self
            .iter_all_counts(entry)
            .filter(|(own, _)| is_counted(own))
        {
            match count {
                Some(count) => flow_count += u64::from(count),
                None if is_estimate => flow_count += holder.compute_max_flow_count(&entry.resource),
                None if awaited_endpoints.len() < MAX_AWAITED_COUNT => {
                    awaited_endpoints.push(holder.claims.endpoint_id.0)
                }
                None => {}
            }
        }
        RetiredStatus {
            description: entry.resource.to_string(),
            generation: entry.generation,
            flow_count,
            awaited_endpoints,
            is_reset: entry.reset.is_some(),
            is_reserved: entry.is_reserved,
        }
    }
}
