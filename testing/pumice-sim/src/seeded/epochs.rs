//! Finds the successions that the guarantees leave to the wall clocks, because no process has kept the cluster time.

use std::collections::BTreeMap;
use std::net::IpAddr;

use pumice_check::{Endpoint, Micros};

use super::endpoints::WALL_CLOCK_ORIGIN_MILLIS;
use super::run::Run;
use super::script::MILLISECOND;

/// The arrival time and the source of an answer to a heartbeat.
pub type EpochAnswer = (Micros, IpAddr);

/// The epochs of the inside lifetimes that have ended, in milliseconds.
#[derive(Default)]
pub struct EpochLog {
    /// Each with the answers up to the one that has fixed it.
    epochs: BTreeMap<Endpoint, (u64, Vec<EpochAnswer>)>,
    /// When every gateway and inside endpoint has first been new after the end of each lifetime.
    forgotten_times: BTreeMap<Endpoint, Micros>,
    /// The offset of each gateway's wall clock in milliseconds, by its host and its start time.
    gateway_offsets: BTreeMap<(IpAddr, Micros), i64>,
}

impl EpochLog {
    pub fn record_epoch(
        &mut self,
        endpoint: Endpoint,
        epoch_millis: u64,
        answers: Vec<EpochAnswer>,
    ) {
        self.epochs.insert(endpoint, (epoch_millis, answers));
    }

    pub fn record_gateway_start(&mut self, now: Micros, host: IpAddr, offset_millis: i64) {
        self.gateway_offsets.insert((host, now), offset_millis);
    }

    /// Records that no running process has the cluster time.
    fn record_time_loss(&mut self, now: Micros) {
        for &endpoint in self.epochs.keys() {
            self.forgotten_times.entry(endpoint).or_insert(now);
        }
    }

    /// Whether the wall clock of the sender of an answer was behind `epoch_millis`.
    fn is_sender_behind(&self, &(time, host): &EpochAnswer, epoch_millis: u64) -> bool {
        let true_millis = WALL_CLOCK_ORIGIN_MILLIS + time / MILLISECOND;
        (self
            .gateway_offsets
            .range((host, 0)..=(host, time))
            .next_back())
        .is_some_and(|(_, &offset)| true_millis.saturating_add_signed(offset) < epoch_millis)
    }

    /// Each forgotten lifetime, with each successor that has then fixed a lower epoch, and that only gateways
    /// with a wall clock behind the former's epoch had answered.
    pub fn list_misordered_successors(&self) -> Vec<(Endpoint, Endpoint)> {
        let mut pairs = Vec::new();
        for (&predecessor, &forgotten_at) in &self.forgotten_times {
            let former_epoch = self.epochs[&predecessor].0;
            for (&successor, (epoch, answers)) in self.epochs.range(predecessor..) {
                if successor.target == predecessor.target
                    && *epoch < former_epoch
                    && answers
                        .last()
                        .is_some_and(|&(time, _)| time >= forgotten_at)
                    && (answers.iter()).all(|answer| self.is_sender_behind(answer, former_epoch))
                {
                    pairs.push((predecessor, successor));
                }
            }
        }
        pairs
    }
}

impl Run<'_> {
    /// Call it whenever a process has started or stopped.
    pub fn record_clocks(&mut self) {
        let has_registered_endpoint = (self.list_hosts().into_iter().map(|(id, _)| id))
            .chain(self.iter_superseded_hosts().map(|(_, id)| id))
            .any(|id| self.has_fixed_epoch(id));
        let has_directory = self.iter_gateways().any(|(_, id, gateway)| {
            let mut endpoints = (gateway.controller)
                .inspect()
                .iter_endpoints(self.cluster.read_clock(id));
            endpoints.next().is_some()
        });
        if !has_registered_endpoint && !has_directory {
            self.epoch_log.record_time_loss(self.cluster.now());
        }
    }
}

#[cfg(test)]
mod tests {
    use pumice_check::{Role, Target};

    use super::*;

    #[test]
    fn successor_is_misordered_only_without_a_survivor_and_with_every_answering_clock_behind() {
        let [first, second] = [0, 1].map(|generation| Endpoint {
            target: Target::new(Role::Backend, 0),
            generation,
        });
        let [behind, correct] = [1, 2].map(|index| IpAddr::from([10, 0, 0, index]));
        let epoch = WALL_CLOCK_ORIGIN_MILLIS;
        for (loss_time, hosts, successor_epoch, expected) in [
            (Some(1), &[behind][..], epoch - 1, &[(first, second)][..]),
            (None, &[behind], epoch - 1, &[]),
            (Some(3), &[behind], epoch - 1, &[]),
            (Some(1), &[correct], epoch - 1, &[]),
            (Some(1), &[correct, behind], epoch - 1, &[]),
            (Some(1), &[behind], epoch, &[]),
        ] {
            let mut log = EpochLog::default();
            log.record_gateway_start(0, behind, -1);
            log.record_gateway_start(0, correct, 0);
            log.record_epoch(first, epoch, Vec::new());
            loss_time.inspect(|&time| log.record_time_loss(time));
            let answers = hosts.iter().map(|&host| (2, host));
            log.record_epoch(second, successor_epoch, answers.collect());
            assert_eq!(log.list_misordered_successors(), expected);
        }
    }
}
