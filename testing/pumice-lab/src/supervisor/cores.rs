//! The cores that `gateway_cores` reserves for each gateway of a machine.

use std::collections::BTreeMap;

use anyhow::ensure;
use pumice_testbed::cpu::{get_affinity, set_affinity};

/// Restricts the calling thread, and so the threads and processes that it starts, until it is dropped.
pub(super) struct AffinityGuard {
    previous_cores: Vec<usize>,
}

impl AffinityGuard {
    pub fn new(cores: &[usize]) -> std::io::Result<Self> {
        let previous_cores = get_affinity()?;
        set_affinity(0, cores)?;
        Ok(Self { previous_cores })
    }
}

impl Drop for AffinityGuard {
    fn drop(&mut self) {
        // It fails only if all of those cores have gone offline.
        let _ = set_affinity(0, &self.previous_cores);
    }
}

/// Removes `core_count` cores from `cores` for each of `gateways`, and returns them by gateway.
pub(super) fn reserve_cores(
    cores: &mut Vec<usize>,
    gateways: &[u32],
    core_count: usize,
) -> anyhow::Result<BTreeMap<u32, Vec<usize>>> {
    ensure!(
        cores.len() > gateways.len() * core_count,
        "cluster.gateway_cores = {core_count} needs {} cores for {} gateways and one for the \
         endpoints, but {} are available",
        gateways.len() * core_count,
        gateways.len(),
        cores.len()
    );
    let take_cores = |&index| (index, cores.split_off(cores.len() - core_count));
    Ok(gateways.iter().map(take_cores).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_get_disjoint_cores_and_leave_at_least_one() {
        let mut cores = vec![1, 2, 4, 5, 7];
        let reserved = reserve_cores(&mut cores, &[0, 3], 2).unwrap();
        assert_eq!(reserved, [(0, vec![5, 7]), (3, vec![2, 4])].into());
        assert_eq!(cores, [1]);
        let error = reserve_cores(&mut cores, &[0], 1).unwrap_err();
        assert!(error.to_string().contains("gateway_cores"), "{error}");
    }
}
