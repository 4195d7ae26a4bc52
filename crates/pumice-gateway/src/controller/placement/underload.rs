//! Finds the backends that hold far fewer flows than their weights say, as after they were added.
//!
//! Placement would select such a backend for its full share of the tuples, but most existing flows are older.
//! Once it has half of its share, it holds most of the flows for which it has the best draw.

use pumice_wire::{EndpointId, ZoneId};

/// With a smaller share, chance alone leaves over one backend in 1,000 with half of it.
const MIN_EXPECTED_COUNT: f64 = 32.0;

#[derive(Clone, Copy)]
pub(super) struct BackendLoad {
    pub endpoint_id: EndpointId,
    pub zone: ZoneId,
    pub weight: f64,
    pub flow_count: u32,
}

impl BackendLoad {
    fn compute_density(&self) -> f64 {
        f64::from(self.flow_count) / self.weight
    }
}

/// The sorted identifiers of the backends with under half as many flows for their weight as the backend of their
/// zone's median flow.
pub(super) fn find_underloaded_ids(mut loads: Vec<BackendLoad>) -> Vec<EndpointId> {
    loads.retain(|load| load.weight > 0.0);
    loads.sort_unstable_by(|first, second| {
        (first.zone.cmp(&second.zone))
            .then(first.compute_density().total_cmp(&second.compute_density()))
    });
    let mut ids = Vec::new();
    for zone_loads in loads.chunk_by(|first, second| first.zone == second.zone) {
        let total_count: u64 = zone_loads
            .iter()
            .map(|load| u64::from(load.flow_count))
            .sum();
        let mut running_count = 0;
        let median = zone_loads.iter().find(|load| {
            running_count += u64::from(load.flow_count);
            2 * running_count >= total_count
        });
        let density = median.map_or(0.0, BackendLoad::compute_density);
        let underloaded = zone_loads.iter().filter(|load| {
            load.weight * density >= MIN_EXPECTED_COUNT && 2.0 * load.compute_density() < density
        });
        ids.extend(underloaded.map(|load| load.endpoint_id));
    }
    ids.sort_unstable();
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `loads` is a zone, a weight and a flow count. The result has their indexes.
    fn find_indexes(loads: &[(u32, f64, u32)]) -> Vec<u32> {
        let loads = (0..)
            .zip(loads)
            .map(|(index, &(zone, weight, flow_count))| BackendLoad {
                endpoint_id: EndpointId(index),
                zone: ZoneId(zone),
                weight,
                flow_count,
            });
        Vec::from_iter(find_underloaded_ids(loads.collect()).iter().map(|id| id.0))
    }

    #[test]
    fn added_backends_are_underloaded_even_as_a_majority() {
        let loads = [
            (0, 1.0, 9),
            (0, 1.0, 1000),
            (0, 1.0, 499),
            (0, 1.0, 0),
            (0, 4.0, 4000),
            (0, 1.0, 500),
        ];
        assert_eq!(find_indexes(&loads), [0, 2, 3]);
    }

    #[test]
    fn light_weight_quiet_zone_and_few_flows_are_no_underload() {
        assert_eq!(
            find_indexes(&[(0, 10.0, 1000), (0, 1.0, 100), (1, 10.0, 50)]),
            [0; 0]
        );
        assert_eq!(find_indexes(&[(0, 1.0, 31), (0, 1.0, 0)]), [0; 0]);
    }
}
