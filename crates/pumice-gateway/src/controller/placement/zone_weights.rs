//! Keeps new flows in the gateway's zone, and spills them over when that zone has too few backends.
//!
//! A zone's share of the gateways is taken for its share of the new flows. Each gateway scales the weights
//! in its own balancer, so the other zones' backends still follow the local ones in every order.

use std::collections::BTreeMap;

use pumice_wire::ZoneId;

use crate::balancer::Backend;

/// A zone keeps all its flows while that gives its backends at most this multiple of the mean load.
const MAX_LOAD_RATIO: f64 = 1.25;
/// The highest scaled weight. A backend of weight 1 then gets no flow in practice, unless the others are unusable.
const MAX_WEIGHT: f64 = (1 << 30) as f64;

/// The ready gateways of each zone, as one gateway sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ZoneShares {
    own_zone: ZoneId,
    gateway_counts: BTreeMap<ZoneId, u32>,
}

impl ZoneShares {
    pub fn new(own_zone: ZoneId, peer_zones: impl Iterator<Item = ZoneId>) -> Self {
        let mut gateway_counts = BTreeMap::new();
        if own_zone != ZoneId::NONE {
            for zone in peer_zones.chain([own_zone]) {
                *gateway_counts.entry(zone).or_default() += 1;
            }
        }
        Self {
            own_zone,
            gateway_counts,
        }
    }

    /// Scales the weights of `backends`, which are in the parallel `zones`.
    pub fn scale_weights(&self, backends: &mut [Backend], zones: &[ZoneId]) {
        if self.own_zone == ZoneId::NONE || zones.iter().all(|&zone| zone == zones[0]) {
            return;
        }
        let mut weights = BTreeMap::<_, f64>::new();
        for (backend, &zone) in backends.iter().zip(zones) {
            *weights.entry(zone).or_default() += f64::from(backend.weight);
        }
        let shares = self.compute_flow_shares(&weights);
        let compute_share =
            |backend: &Backend, zone| f64::from(backend.weight) / weights[zone] * shares[zone];
        let max_share = (backends.iter().zip(zones))
            .map(|(backend, zone)| compute_share(backend, zone))
            .fold(0.0, f64::max);
        for (backend, zone) in backends.iter_mut().zip(zones) {
            backend.weight =
                ((compute_share(backend, zone) / max_share * MAX_WEIGHT) as u32).max(1);
        }
    }

    /// The share of this gateway's flows for each zone of `weights`. What its own zone cannot take goes to
    /// the others in proportion to the weight that their own gateways leave unused.
    fn compute_flow_shares(&self, weights: &BTreeMap<ZoneId, f64>) -> BTreeMap<ZoneId, f64> {
        let total_weight: f64 = weights.values().sum();
        let total_count: u32 = self.gateway_counts.values().sum();
        let get_supply = |zone| {
            weights
                .get(&zone)
                .map_or(0.0, |weight| weight / total_weight)
        };
        let get_demand = |zone| {
            (self.gateway_counts.get(&zone))
                .map_or(0.0, |&count| f64::from(count) / f64::from(total_count))
        };
        let get_surplus = |zone| (get_supply(zone) - get_demand(zone)).max(0.0);
        let local_share =
            (get_supply(self.own_zone) * MAX_LOAD_RATIO / get_demand(self.own_zone)).min(1.0);
        let total_surplus: f64 = weights.keys().map(|&zone| get_surplus(zone)).sum();
        let compute_share = |zone| match zone == self.own_zone {
            true => local_share,
            false if local_share == 1.0 => 0.0,
            false => (1.0 - local_share) * get_surplus(zone) / total_surplus,
        };
        (weights.keys().map(|&zone| (zone, compute_share(zone)))).collect()
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::EndpointId;

    use super::*;

    /// The percentage of the flows of a gateway in `own_zone` for the zones 0 to 3, given their counts of
    /// other gateways and of equal backends.
    fn compute_percentages(own_zone: u32, peer_counts: [usize; 4], counts: [usize; 4]) -> [u32; 4] {
        let iter_zones = |counts: [usize; 4]| {
            (0..4).flat_map(move |zone| std::iter::repeat_n(ZoneId(zone), counts[zone as usize]))
        };
        let zones = Vec::from_iter(iter_zones(counts));
        let mut backends = Vec::from_iter((0..zones.len() as u32).map(|id| Backend {
            endpoint_id: EndpointId(id),
            port: 80,
            weight: 256,
            unscaled_weight: 256,
        }));
        ZoneShares::new(ZoneId(own_zone), iter_zones(peer_counts))
            .scale_weights(&mut backends, &zones);
        let mut sums = [0.0; 4];
        for (backend, zone) in backends.iter().zip(zones) {
            assert!(backend.weight > 0);
            sums[zone.0 as usize] += f64::from(backend.weight);
        }
        sums.map(|sum| (100.0 * sum / sums.iter().sum::<f64>()).round() as u32)
    }

    #[test]
    fn nearly_balanced_zones_keep_all_their_flows() {
        for counts in [[0, 1000, 1000, 1000], [0, 9, 10, 11], [0, 20, 1, 1]] {
            assert_eq!(
                compute_percentages(1, [0, 13, 13, 13], counts),
                [0, 100, 0, 0]
            );
        }
    }

    #[test]
    fn short_zone_spills_over_to_the_zones_with_a_surplus() {
        let peer_counts = [0, 0, 1, 1];
        assert_eq!(
            compute_percentages(1, peer_counts, [0, 4, 10, 16]),
            [0, 50, 0, 50]
        );
        assert_eq!(
            compute_percentages(1, peer_counts, [0, 0, 11, 19]),
            [0, 0, 10, 90]
        );
    }

    #[test]
    fn backends_without_a_gateway_in_their_zone_take_the_excess() {
        assert_eq!(
            compute_percentages(1, [0, 0, 1, 0], [0, 1, 1, 1]),
            [0, 83, 0, 17]
        );
        assert_eq!(compute_percentages(1, [0; 4], [4, 1, 0, 0]), [75, 25, 0, 0]);
    }

    #[test]
    fn gateway_without_a_zone_follows_the_weights() {
        assert_eq!(
            compute_percentages(0, [0, 1, 1, 1], [1, 2, 3, 4]),
            [10, 20, 30, 40]
        );
    }
}
