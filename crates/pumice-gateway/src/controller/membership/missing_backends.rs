//! The backends of services with affinity that have no lease here, but may have one at a peer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use pumice_wire::{EndpointId, get_threshold_grace, wire_struct};

use super::peers::Peers;
use super::relay_hints::{RelayGroup, merge_groups};
use crate::Algorithm;
use crate::controller::context::Context;
use crate::controller::endpoint_directory::{Entry, Registry};
use crate::controller::placement::is_drained;
use crate::datagram::PeerSurplus;
use crate::snapshot::BalancerKey;

wire_struct! {
    /// One entry of a `PartiallyReachableOffers` frame.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub(crate) struct PartialOffer {
        pub key: BalancerKey,
        pub endpoint_id: EndpointId,
        /// It is 0 if the backend is unhealthy or drained.
        pub weight: u16,
    }
}

/// What this gateway lacks of one service.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct MissingPool {
    /// The weights of the backends that a peer reports, and of those whose leases here are about to end or have just
    /// ended, so that no report could have arrived yet.
    pub weights: BTreeMap<EndpointId, u16>,
    /// The data addresses of the peers that reach the most backends, and together all reported ones. It is empty if
    /// none is reported.
    pub best_peers: Vec<SocketAddr>,
}

pub(crate) type MissingBackends = Arc<BTreeMap<BalancerKey, MissingPool>>;

/// The offers of `entry` for the services whose flows or sources must keep their backends.
pub(super) fn iter_affine_offers<'a>(
    context: &'a Context<'_>,
    entry: &'a Entry,
) -> impl Iterator<Item = PartialOffer> + use<'a> {
    let (policy, endpoint_id) = (context.policy, entry.endpoint.get_id());
    let claims = &entry.endpoint.credential.claims;
    let offers = entry.report.offers.iter().filter(move |offer| {
        let id = offer.service_id;
        (policy.settings.get_balancing(id).algorithm == Algorithm::SourceAffinity
            || policy.datagrams.affine_service_ids.contains(&id))
            && claims.allows_service(id)
    });
    offers.flat_map(move |offer| {
        let drained_ids = &policy.settings.drained_endpoints;
        let takes_flows =
            offer.is_healthy && !is_drained(drained_ids, endpoint_id, entry.get_group_id());
        let ip_versions = [claims.ipv4.map(|_| true), claims.ipv6.map(|_| false)];
        (ip_versions.into_iter().flatten()).map(move |is_ipv4| PartialOffer {
            key: BalancerKey {
                service_id: offer.service_id,
                is_ipv4,
            },
            endpoint_id,
            weight: if takes_flows { offer.weight } else { 0 },
        })
    })
}

/// Call it after each pass over the directory, with the offers that each peer reports.
pub(super) fn list_missing_backends(
    context: &Context<'_>,
    (peers, groups): (&Peers, &[RelayGroup]),
    registry: &Registry,
    (reported_offers, surpluses): (
        impl Iterator<Item = (SocketAddr, PartialOffer)>,
        &BTreeMap<SocketAddr, PeerSurplus>,
    ),
) -> MissingBackends {
    let now = context.now;
    let (mut pools, mut offer_counts) =
        (BTreeMap::<_, MissingPool>::new(), BTreeMap::<_, u32>::new());
    for (address, offer) in reported_offers {
        *offer_counts.entry((offer.key, address)).or_default() += 1;
        if (registry.directory.get_leased(now, offer.endpoint_id)).is_none() {
            (pools.entry(offer.key).or_default().weights).insert(offer.endpoint_id, offer.weight);
        }
    }
    // A report may name an endpoint and omit its offers. Those of its last heartbeat here then count.
    let is_complete = |address| surpluses.contains_key(address);
    let ids = (groups.iter())
        .filter(|group| !group.peer_addresses.iter().any(is_complete))
        .flat_map(|group| &group.endpoint_ids);
    for entry in ids.filter_map(|id| registry.entries.get(id)) {
        for offer in iter_affine_offers(context, entry) {
            let weights = &mut pools.entry(offer.key).or_default().weights;
            weights.entry(offer.endpoint_id).or_insert(offer.weight);
        }
    }
    for (&key, pool) in &mut pools {
        let has_backend = |group: &&RelayGroup| {
            pool.weights
                .keys()
                .any(|id| group.endpoint_ids.contains(id))
        };
        for group in merge_groups(groups.iter().filter(has_backend)) {
            // A peer that lacks another backend can forward a flow, but cannot open one.
            let get_count = |address: &SocketAddr| offer_counts.get(&(key, *address));
            let max_count = group.peer_addresses.iter().filter_map(get_count).max();
            (pool.best_peers).extend(
                group
                    .peer_addresses
                    .iter()
                    .filter(|own| get_count(own) == max_count),
            );
        }
    }
    let has_peer = peers.iter_heard_ready().next().is_some();
    for entry in registry.entries.iter_present().take_while(|_| has_peer) {
        // The margin ahead of the lease's end covers the time until the next pass.
        let (lease_end, period) = (entry.get_lease_end(), entry.report.period);
        if lease_end <= now + period / 2 && now < lease_end + get_threshold_grace(period) {
            for offer in iter_affine_offers(context, entry) {
                let pool = pools.entry(offer.key).or_default();
                pool.weights
                    .entry(offer.endpoint_id)
                    .or_insert(offer.weight);
            }
        }
    }
    Arc::new(pools)
}
