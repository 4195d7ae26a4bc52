//! The backends that may hold a plain client's flow, computed from its tuple alone.
//!
//! A backend wins a flow with a low draw, and reports a threshold that none of its flows' draws
//! exceeds. So the holder is among the backends whose draw is within their threshold, however
//! weights and membership have changed since the flow opened.

use hashbrown::HashMap;
use pumice_wire::{
    Candidate, CandidateClass, DrawSeed, EndpointId, FlowHashKind, Incarnation, Instant, ServiceId,
    Threshold, ZoneId, compute_draw,
};

use super::ServiceCandidates;
use crate::balancer::{Balancer, compute_exponential_draw};
use crate::directory::Endpoint;
use crate::draw_scan::{MaxDraws, find_low_draw};

/// The hashes of one flow, indexed by [`FlowHashKind`].
pub(crate) type FlowHashes = [u64; 2];

/// How the scores of candidates are computed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Precision {
    /// As the XDP program does. With unequal weights, a small service's holder is sometimes second.
    Approximate,
    /// As placement does, with a logarithm for each candidate.
    Exact,
}

/// The thresholds of one service and kind, in parallel arrays.
#[derive(Default)]
struct HolderList {
    endpoint_ids: Vec<EndpointId>,
    seeds: Vec<DrawSeed>,
    max_draws: Vec<u32>,
}

impl HolderList {
    /// Each backend whose draw for `flow_hash` is within its threshold, with that draw.
    fn iter_low_draws(&self, flow_hash: u64) -> impl Iterator<Item = (EndpointId, u32)> {
        let mut start = 0;
        let indexes = std::iter::from_fn(move || {
            let max_draws = MaxDraws::Each(&self.max_draws[start..]);
            start += find_low_draw(&self.seeds[start..], flow_hash, max_draws)? + 1;
            Some(start - 1)
        });
        indexes.filter_map(move |index| {
            let (id, max_draw) = (self.endpoint_ids[index], self.max_draws[index]);
            Some((id, compute_draw(flow_hash, id))).filter(|&(_, draw)| draw <= max_draw)
        })
    }
}

/// The thresholds of all endpoints, and how far they can be trusted.
#[derive(Default)]
pub(crate) struct HolderIndex {
    /// Each value is indexed by [`FlowHashKind`].
    holders: HashMap<ServiceId, [HolderList; 2]>,
    /// The incarnations that have been out of lease for less than `holder_timeout`.
    silent_incarnations: HashMap<EndpointId, Vec<Incarnation>>,
    /// The index covers every flow that existed at this time at an endpoint that some gateway in
    /// contact has heard.
    pub complete_at: Instant,
    /// Replaces `complete_at` for the flows of each service that is configured or has a backend.
    service_complete_at: HashMap<ServiceId, Instant>,
    /// For how long gateways in contact have listened and lost no peer. Once that is a flow's `holder_timeout`,
    /// an endpoint that none has heard counts as gone.
    pub history_length: std::time::Duration,
    /// Whether a live peer has other endpoints or leases, so that it may reach a holder that this
    /// gateway cannot.
    pub has_disagreeing_peer: bool,
}

impl HolderIndex {
    pub fn insert(&mut self, endpoint_id: EndpointId, threshold: Threshold) {
        let list =
            &mut self.holders.entry(threshold.service_id).or_default()[threshold.kind as usize];
        list.endpoint_ids.push(endpoint_id);
        list.seeds.push(DrawSeed::new(endpoint_id));
        list.max_draws.push(threshold.max_draw);
    }

    pub fn insert_silent(&mut self, endpoint_id: EndpointId, incarnation: Incarnation) {
        (self.silent_incarnations.entry(endpoint_id).or_default()).push(incarnation);
    }

    pub fn get_silent_incarnations(&self, endpoint_id: EndpointId) -> &[Incarnation] {
        (self.silent_incarnations.get(&endpoint_id)).map_or(&[], Vec::as_slice)
    }

    pub fn set_complete_at(&mut self, service_id: ServiceId, time: Instant) {
        self.service_complete_at.insert(service_id, time);
    }

    /// Whether the index covers every flow that existed at `time`. Outbound flows have no `service_id`.
    pub fn is_complete(&self, service_id: Option<ServiceId>, time: Instant) -> bool {
        let limit = service_id.and_then(|id| self.service_complete_at.get(&id));
        time <= *limit.unwrap_or(&self.complete_at)
    }

    /// The endpoints that have a threshold for `service_id`, whatever it covers.
    pub fn iter_service_holders(&self, service_id: ServiceId) -> impl Iterator<Item = EndpointId> {
        let lists = self.holders.get(&service_id).into_iter().flatten();
        lists.flat_map(|list| list.endpoint_ids.iter().copied())
    }

    /// The candidates with their scores under the weights of `balancer`. The lowest is the most likely holder's.
    pub fn iter_candidates(
        &self,
        service_id: ServiceId,
        hashes: FlowHashes,
        balancer: Option<&Balancer>,
        precision: Precision,
    ) -> impl Iterator<Item = (u64, EndpointId)> {
        let lists = self.holders.get(&service_id).into_iter().flatten();
        (lists
            .zip(hashes)
            .flat_map(|(list, hash)| list.iter_low_draws(hash)))
        .map(move |(id, draw)| match precision {
            Precision::Approximate => {
                (create_candidate(id, draw, balancer).compute_score(draw), id)
            }
            Precision::Exact => {
                let score =
                    compute_exponential_draw(draw) * f64::from(get_inverse_weight(id, balancer));
                // The bits of non-negative floats have their order.
                (score.to_bits(), id)
            }
        })
    }

    /// The backends among which the XDP program selects a miss's first candidate. `find_leased` returns those that
    /// have a lease.
    pub fn list_first_candidates<'a>(
        &self,
        (service_id, own_zone): (ServiceId, ZoneId),
        balancer: Option<&Balancer>,
        find_leased: impl Fn(EndpointId) -> Option<&'a Endpoint>,
    ) -> ServiceCandidates<'a> {
        let kind = balancer.map_or(FlowHashKind::Tuple, Balancer::get_hash_kind);
        let list = (self.holders.get(&service_id)).map(|lists| &lists[kind as usize]);
        let candidates = (list.into_iter())
            .flat_map(|list| list.endpoint_ids.iter().zip(&list.max_draws))
            .filter_map(|(&id, &max_draw)| {
                let backend = find_leased(id)?;
                let class = classify_backend(backend, own_zone, balancer);
                Some((class, create_candidate(id, max_draw, balancer), backend))
            });
        (candidates.collect(), kind)
    }
}

/// The class of `backend` at a gateway in `own_zone`. Source affinity ignores zones.
pub(crate) fn classify_backend(
    backend: &Endpoint,
    own_zone: ZoneId,
    balancer: Option<&Balancer>,
) -> CandidateClass {
    let has_zones = own_zone != ZoneId::NONE
        && balancer.is_none_or(|own| own.get_hash_kind() == FlowHashKind::Tuple);
    CandidateClass {
        zone: if has_zones { backend.zone } else { own_zone },
        is_established: balancer.is_none_or(|own| own.is_established(backend.get_id())),
    }
}

fn create_candidate(id: EndpointId, max_draw: u32, balancer: Option<&Balancer>) -> Candidate {
    Candidate::new(id, max_draw, get_inverse_weight(id, balancer))
}

fn get_inverse_weight(id: EndpointId, balancer: Option<&Balancer>) -> u16 {
    balancer.map_or(Candidate::MIN_INVERSE_WEIGHT, |own| {
        own.get_inverse_weight(id)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exact_scores_rank_the_backend_of_placement_first() {
        use crate::balancer::Backend;

        let backends = Vec::from_iter((0..17).map(|index| {
            let weight = [100, 200, 100, 50][index % 4];
            Backend {
                endpoint_id: EndpointId(index as u32 + 1),
                port: 1,
                weight,
                unscaled_weight: weight,
            }
        }));
        let (mut index, service_id) = (HolderIndex::default(), ServiceId::from_name("web"));
        for backend in &backends {
            let (kind, max_draw) = (FlowHashKind::Tuple, u32::MAX);
            index.insert(
                backend.endpoint_id,
                Threshold {
                    service_id,
                    kind,
                    max_draw,
                },
            );
        }
        let balancer = Balancer::new(backends, Default::default());
        let count_misranked = |precision| {
            let hashes = (0..20_000).map(pumice_wire::mix_bits);
            hashes
                .filter(|&hash| {
                    let candidates =
                        index.iter_candidates(service_id, [hash; 2], Some(&balancer), precision);
                    candidates.min().map(|(_, id)| id)
                        != balancer.pick_next(hash, None, |own| Some(own.endpoint_id))
                })
                .count()
        };
        assert_eq!(count_misranked(Precision::Exact), 0);
        let approximate_count = count_misranked(Precision::Approximate);
        assert!(
            approximate_count < 200,
            "approximate_count = {approximate_count}"
        );
    }
}
