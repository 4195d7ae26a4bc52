//! Finds the successions that the guarantees leave to the wall clocks, because no process has kept the cluster time.

use std::collections::{BTreeMap, BTreeSet};

use pumice_check::{Endpoint, Role};

use super::endpoints::WALL_CLOCK_ORIGIN_MILLIS;
use super::run::Run;
use super::script::MILLISECOND;

/// The epochs of the inside lifetimes that have ended, in milliseconds.
#[derive(Default)]
pub struct EpochLog {
    epochs: BTreeMap<Endpoint, u64>,
    /// The lifetimes after whose end every gateway and inside endpoint has been new.
    forgotten: BTreeSet<Endpoint>,
    /// Those of `forgotten` whose epoch was then ahead of a gateway's wall clock.
    unreachable: BTreeSet<Endpoint>,
}

impl EpochLog {
    pub fn record_epoch(&mut self, endpoint: Endpoint, epoch_millis: u64) {
        self.epochs.insert(endpoint, epoch_millis);
    }

    /// `has_survivor` says whether a running process may have the cluster time. `wall_clock_millis` is the
    /// earliest time of any running gateway.
    fn record_clocks(&mut self, has_survivor: bool, wall_clock_millis: u64) {
        if !has_survivor {
            self.forgotten.extend(self.epochs.keys());
        }
        let is_ahead = |endpoint: &&Endpoint| self.epochs[endpoint] > wall_clock_millis;
        (self.unreachable).extend(self.forgotten.iter().filter(is_ahead));
    }

    /// Each lifetime whose epoch no clock had to reach, with each successor that has a lower one.
    pub fn list_misordered_successors(&self) -> Vec<(Endpoint, Endpoint)> {
        let pairs = self.unreachable.iter().flat_map(|&predecessor| {
            let successors = (self.epochs.range(predecessor..)).filter(move |&(other, &epoch)| {
                other.target == predecessor.target && epoch < self.epochs[&predecessor]
            });
            successors.map(move |(&successor, _)| (predecessor, successor))
        });
        pairs.collect()
    }
}

impl Run<'_> {
    /// Call it whenever a process has started or stopped.
    pub fn record_clocks(&mut self) {
        let has_registered_endpoint = (self.list_hosts().into_iter().map(|(id, _)| id))
            .chain(self.iter_superseded_hosts().map(|(_, id)| id))
            .any(|id| self.has_fixed_epoch(id));
        let has_directory = self.iter_gateways().any(|(_, id, gateway)| {
            let mut endpoints = (gateway.controller).iter_endpoints(self.cluster.read_clock(id));
            endpoints.next().is_some()
        });
        let true_millis = WALL_CLOCK_ORIGIN_MILLIS + self.cluster.now() / MILLISECOND;
        let wall_clocks = (self.instances.iter())
            .filter(|(target, own)| target.role == Role::Gateway && !own.processes.is_empty())
            .map(|(_, own)| true_millis.saturating_add_signed(own.wall_clock_offset_millis));
        let wall_clock_millis = wall_clocks.min().unwrap_or(u64::MAX);
        (self.epoch_log).record_clocks(has_registered_endpoint || has_directory, wall_clock_millis);
    }
}

#[cfg(test)]
mod tests {
    use pumice_check::Target;

    use super::*;

    #[test]
    fn successor_is_misordered_only_without_a_survivor_and_with_both_clocks_behind() {
        let [first, second] = [0, 1].map(|generation| Endpoint {
            target: Target::new(Role::Backend, 0),
            generation,
        });
        for (has_survivor, gateway_millis, successor_millis, expected) in [
            (false, 99, 99, &[(first, second)][..]),
            (true, 99, 99, &[]),
            (false, 100, 99, &[]),
            (false, 99, 100, &[]),
        ] {
            let mut log = EpochLog::default();
            log.record_epoch(first, 100);
            log.record_clocks(has_survivor, gateway_millis);
            log.record_epoch(second, successor_millis);
            assert_eq!(log.list_misordered_successors(), expected);
        }
    }
}
