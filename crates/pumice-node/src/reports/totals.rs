//! What the monitor has collected from the workers, for `/metrics`.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use pumice_gateway::{ResultName, TrafficStatistics};
use pumice_wire::{EndpointId, InnerAddress};

use crate::config::NodeConfig;

#[derive(Clone, Debug, Default)]
pub(crate) struct TrafficTotals {
    /// Since the start, by service name.
    pub(crate) service_counts: BTreeMap<(String, ResultName), u64>,
    /// The handshakes that each backend has accepted. A scrape forgets those that have left the directory.
    pub(crate) connection_counts: HashMap<EndpointId, u64>,
    /// The recent median handshake latency of each backend, the slowest first.
    pub(crate) latencies: Vec<(Duration, EndpointId)>,
}

impl TrafficTotals {
    pub(crate) fn add_statistics(&mut self, statistics: &TrafficStatistics, config: &NodeConfig) {
        for (&id, counts) in &statistics.backends {
            *self.connection_counts.entry(id).or_default() += u64::from(counts.accept_count);
        }
        let names = BTreeMap::from_iter((config.services.iter()).map(|service| {
            (
                (
                    Some(InnerAddress::from(service.address)),
                    service.protocol.is_tcp(),
                ),
                &service.name,
            )
        }));
        for ((destination, result), count) in &statistics.result_counts {
            if let Some(name) =
                names.get(&(*destination, result.0 != pumice_gateway::DATAGRAM_FAMILY))
            {
                *self
                    .service_counts
                    .entry((name.to_ascii_lowercase(), *result))
                    .or_default() += count;
            }
        }
    }
}
