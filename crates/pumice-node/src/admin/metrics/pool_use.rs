//! How much of the public pool the busiest destinations use. Each destination has the whole pool.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pumice_gateway::{EgressStatus, OfferCounts};
use pumice_wire::InnerAddress;

use super::Scrape;
use crate::admin::ClusterStatus;
use crate::config::PublicPoolConfig;

/// The most series of each metric.
const MAX_SERIES_COUNT: usize = 10;
/// From this many offers on, the standard error of an estimate is at most 0.07.
const MIN_OFFER_COUNT: u64 = 50;

impl Scrape {
    /// An upper bound, since a heartbeat counts the flows of all of an endpoint's addresses.
    pub(super) fn add_backend_pool_use(
        &mut self,
        cluster: &ClusterStatus,
        pool: &PublicPoolConfig,
    ) {
        let [ipv4_size, ipv6_size] =
            [[0; 4].into(), [0_u16; 8].into()].map(|ip| pool.count_tuples(ip));
        self.add_gauge("pool_tuples", [("family", "ipv4".into())], ipv4_size as f64);
        self.add_gauge("pool_tuples", [("family", "ipv6".into())], ipv6_size as f64);
        let backends = (cluster.endpoints.iter())
            .filter(|entry| !entry.weights.is_empty() && entry.get_live_flow_count() > 0);
        let mut ratios = Vec::from_iter(backends.filter_map(|entry| {
            let sizes = (entry.inner_addresses.iter())
                .map(|ip| if ip.is_ipv4() { ipv4_size } else { ipv6_size });
            let size = sizes.filter(|&size| size > 0).min()?;
            let tcp_flow_count = entry.flow_count - entry.udp_flow_count;
            Some((entry.endpoint_id, f64::from(tcp_flow_count) / size as f64))
        }));
        ratios.sort_by(|left, right| right.1.total_cmp(&left.1));
        for (endpoint_id, ratio) in ratios.into_iter().take(MAX_SERIES_COUNT) {
            self.add_gauge(
                "backend_pool_use_bound_ratio",
                [("endpoint_id", endpoint_id.to_string())],
                ratio.min(1.0),
            );
        }
    }

    pub(super) fn add_egress_use(&mut self, rules: &[EgressStatus]) {
        for rule in rules {
            let ratio = rule.fullest_block.map_or(0.0, |block| block.get_ratio());
            for (name, value) in [
                ("egress_ports_in_use", rule.flow_count as f64),
                ("egress_block_use_ratio", ratio),
                ("egress_recent_refusals", rule.refusal_count as f64),
            ] {
                self.add_gauge(name, [("rule", rule.public[0].to_string())], value);
            }
        }
    }

    pub(super) fn add_destination_pool_use(
        &mut self,
        offer_counts: impl Iterator<Item = (InnerAddress, OfferCounts)>,
    ) {
        let mut totals = BTreeMap::<_, OfferCounts>::new();
        for (destination, counts) in offer_counts {
            let total = totals.entry(destination).or_default();
            total.offer_count += counts.offer_count;
            total.conflict_count += counts.conflict_count;
        }
        let mut totals = Vec::from_iter(
            totals
                .into_iter()
                .filter(|(_, total)| total.offer_count >= MIN_OFFER_COUNT),
        );
        totals.sort_by_key(|(_, total)| Reverse(total.conflict_count * 1000 / total.offer_count));
        for (destination, total) in totals.into_iter().take(MAX_SERIES_COUNT) {
            let labels = [("destination", destination.to_string())];
            let ratio = total.conflict_count as f64 / total.offer_count as f64;
            self.add_gauge("destination_pool_use_estimate_ratio", labels.clone(), ratio);
            self.add_gauge(
                "destination_pool_use_samples",
                labels,
                total.offer_count as f64,
            );
        }
    }
}
