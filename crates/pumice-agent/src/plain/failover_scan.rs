//! Detects that a gateway may have lost plain peers' segments, and paces a pass over the flows.

use std::time::Duration;

use pumice_wire::Instant;

use crate::cluster::discovery::GatewayKey;

/// How long a gateway must stay silent. One lost heartbeat, or one peer that changes its path, is no failover.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(250);
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// 5,000 probes a second, since each may cost a lookup at a gateway that is busy with a storm.
const MAX_BATCH_PROBE_COUNT: usize = 50;
const MAX_BATCH_INDEX_COUNT: u32 = 4096;

#[derive(Debug, Default)]
pub(crate) struct FailoverScan {
    answering_count: usize,
    /// When a count below `answering_count` is confirmed.
    silence_deadline: Option<Instant>,
    /// The gateways that a flow has left and that have delivered no segment since, in order of their deadlines.
    vacated_gateways: Vec<(GatewayKey, Instant)>,
    batch_deadline: Option<Instant>,
    cursor: u32,
    /// The indexes visited since the latest failover. A pass wraps around, so that failovers starve no flow.
    visited_count: u32,
}

impl FailoverScan {
    pub fn get_deadline(&self) -> Option<Instant> {
        let vacancy_deadline = self.vacated_gateways.first().map(|entry| entry.1);
        let deadlines = [self.silence_deadline, vacancy_deadline, self.batch_deadline];
        deadlines.into_iter().flatten().min()
    }

    /// Takes the number of gateways that answer heartbeats. This detects a death.
    pub fn record_answering_count(&mut self, now: Instant, answering_count: usize) {
        if answering_count < self.answering_count {
            if now < *(self.silence_deadline).get_or_insert(now + CONFIRMATION_DELAY) {
                return;
            }
            self.start_pass(now);
        }
        (self.answering_count, self.silence_deadline) = (answering_count, None);
    }

    /// Takes a segment from `gateway`, of a flow whose previous one came from `old_gateway`. This detects that
    /// routers have left a gateway which still answers heartbeats.
    #[inline]
    pub fn record_arrival(&mut self, now: Instant, old_gateway: GatewayKey, gateway: GatewayKey) {
        self.vacated_gateways.retain(|entry| entry.0 != gateway);
        if old_gateway != gateway
            && old_gateway != GatewayKey::NONE
            && (self.vacated_gateways.iter()).all(|entry| entry.0 != old_gateway)
        {
            (self.vacated_gateways).push((old_gateway, now + CONFIRMATION_DELAY));
        }
    }

    pub fn start_pass(&mut self, now: Instant) {
        self.visited_count = 0;
        self.batch_deadline.get_or_insert(now);
    }

    /// The next indexes below `index_limit` for which `needs_probe` holds, if a batch is due.
    pub fn poll_batch(
        &mut self,
        now: Instant,
        index_limit: u32,
        needs_probe: impl Fn(u32) -> bool,
    ) -> Vec<u32> {
        let due_count = self
            .vacated_gateways
            .partition_point(|entry| entry.1 <= now);
        if self.vacated_gateways.drain(..due_count).len() > 0 {
            self.start_pass(now);
        }
        if self.batch_deadline.is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        let index_count =
            (index_limit.saturating_sub(self.visited_count)).min(MAX_BATCH_INDEX_COUNT);
        let indexes = (0..index_count).map(|_| {
            self.visited_count += 1;
            self.cursor = (self.cursor + 1) % index_limit;
            self.cursor
        });
        let batch = (indexes.filter(|&index| needs_probe(index)))
            .take(MAX_BATCH_PROBE_COUNT)
            .collect();
        self.batch_deadline = (self.visited_count < index_limit).then_some(now + BATCH_INTERVAL);
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [GatewayKey; 2] = [GatewayKey(1), GatewayKey(2)];

    /// Runs `scan` over 1,000 flows until it has no deadline, and returns the batches that are not empty.
    fn list_batches(scan: &mut FailoverScan) -> Vec<Vec<u32>> {
        std::iter::from_fn(|| {
            Some(scan.poll_batch(scan.get_deadline()?, 1000, |index| index % 2 == 0))
        })
        .filter(|batch| !batch.is_empty())
        .collect()
    }

    #[test]
    fn pass_visits_each_flow_once_in_bounded_batches() {
        let mut scan = FailoverScan::default();
        scan.record_answering_count(Instant::ZERO, 2);
        assert_eq!(scan.get_deadline(), None);
        scan.start_pass(Instant::ZERO);
        let batches = list_batches(&mut scan);
        assert_eq!(batches.len(), 500 / MAX_BATCH_PROBE_COUNT);
        let mut indexes = batches.concat();
        indexes.sort_unstable();
        assert_eq!(indexes, Vec::from_iter((0..1000).step_by(2)));
    }

    #[test]
    fn only_lasting_silence_starts_a_pass() {
        for (final_count, expected) in [(2, false), (1, true)] {
            let mut scan = FailoverScan::default();
            scan.record_answering_count(Instant::ZERO, 2);
            scan.record_answering_count(Instant::ZERO, 1);
            scan.record_answering_count(scan.get_deadline().unwrap(), final_count);
            assert_eq!(!list_batches(&mut scan).is_empty(), expected);
        }
    }

    #[test]
    fn moved_flow_starts_a_pass_only_if_its_former_gateway_delivers_nothing() {
        for (gateway, expected) in [(KEYS[0], false), (KEYS[1], true)] {
            let mut scan = FailoverScan::default();
            scan.record_arrival(Instant::ZERO, KEYS[0], KEYS[1]);
            scan.record_arrival(Instant::ZERO, GatewayKey::NONE, gateway);
            assert_eq!(!list_batches(&mut scan).is_empty(), expected);
        }
    }
}
