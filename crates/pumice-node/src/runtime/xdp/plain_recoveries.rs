//! A worker's part in the XDP program's recoveries of plain flows: it takes those that do not complete.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pumice_gateway::{OffloadedQuery, Worker};
use pumice_io::xdp::RecoveryTables;
use pumice_wire::{EndpointId, Instant, ZONE_CYCLE_LENGTH, ZoneCursor};
use pumice_xdp::{Phase, RecoveryTable, SlotLock, select_plain_shard};

use super::recoveries::{ANSWER_TIMEOUT, read_query_time};

/// One worker's tables of parked segments. A gateway without plain peers has none.
pub(super) struct PlainRecoveries {
    tables: Arc<RecoveryTables>,
    lane: u8,
    timeout: AnswerTimeout,
}

/// How long a parked segment waits for its answer. An answer queues behind the storm, at the backend and in the
/// gateway's own receive queue, and a lookup for each late one would lengthen both.
#[derive(Default)]
struct AnswerTimeout {
    latency: Duration,
    measured_at: Instant,
}

impl AnswerTimeout {
    /// The program handles no claim for a segment that has waited 1 s.
    const MAX: Duration = Duration::from_millis(900);

    /// Records the mean latency of the latest claims.
    fn record_latency(&mut self, now: Instant, latency: Duration) {
        (self.latency, self.measured_at) = (latency.max(self.estimate_latency(now)), now);
    }

    /// One poll may see only a prompt backend's claims, so the highest latency decays with the time.
    fn estimate_latency(&self, now: Instant) -> Duration {
        self.latency.saturating_sub(now - self.measured_at)
    }

    fn compute_duration(&self, now: Instant) -> Duration {
        (ANSWER_TIMEOUT + 2 * self.estimate_latency(now)).min(Self::MAX)
    }
}

impl PlainRecoveries {
    pub fn new(tables: Arc<RecoveryTables>, lane: u8) -> Self {
        Self {
            tables,
            lane,
            timeout: AnswerTimeout::default(),
        }
    }

    fn iter_tables(&self) -> impl Iterator<Item = &RecoveryTable> {
        self.tables.iter_plain_tables(self.lane)
    }

    /// Gives `worker` the segment of `lookup_id`, and returns whether that was parked. Call it before the worker
    /// gets the answer.
    pub fn take_segment(&self, worker: &mut Worker, now: Instant, lookup_id: u64) -> bool {
        let table = self
            .iter_tables()
            .nth(select_plain_shard(lookup_id) as usize);
        let lock =
            table.and_then(|table| Some((table, table.lock_slot(lookup_id, Phase::Parked)?)));
        (lock.map(|(table, lock)| hand_over_segment(worker, now, table, lock, lookup_id))).is_some()
    }

    /// Gives `worker` each segment that has timed out. Returns whether any other is parked.
    pub fn take_expired_segments(&self, worker: &mut Worker, now: Instant) -> bool {
        let (timeout, mut has_others) = (self.timeout.compute_duration(now), false);
        for table in self.iter_tables() {
            for (index, _, lookup_id) in table.iter_used_slots() {
                // After a denial, a late backend is no likelier to be the holder than the next zone's.
                let cursor = ZoneCursor::from_lookup_id(lookup_id);
                let timeout = match cursor.is_later() && cursor.advance().is_some() {
                    true => ANSWER_TIMEOUT,
                    false => timeout,
                };
                if now - read_query_time(table.get_slot(index)) >= timeout
                    && let Some(lock) = table.lock_index(index, lookup_id, Phase::Parked)
                {
                    hand_over_segment(worker, now, table, lock, lookup_id);
                } else {
                    has_others = true;
                }
            }
        }
        has_others
    }

    /// Has `worker` count the flows that the program has recovered since the last call. Returns whether there are any.
    pub fn take_claims(&mut self, worker: &mut Worker, now: Instant) -> bool {
        let claims = self.iter_tables().map(RecoveryTable::take_claims);
        let (count, total_micros) = claims.fold((0, 0), |sum, own| (sum.0 + own.0, sum.1 + own.1));
        if let Some(latency) = total_micros.checked_div(count).map(Duration::from_micros) {
            let later_counts: [u64; ZONE_CYCLE_LENGTH] = std::array::from_fn(|index| {
                (self
                    .iter_tables()
                    .map(|table| table.later_claims[index].swap(0, Relaxed)))
                .sum()
            });
            worker.count_plain_recoveries(count, latency, &later_counts);
            self.timeout.record_latency(now, latency);
        }
        count > 0
    }

    /// Lets the program guess and query until `end`, unless `worker` objects, in the class that `worker` prefers.
    pub fn set_permit(&self, worker: &Worker, end: Instant) {
        let end_nanos = end.as_micros() * 1000 * u64::from(worker.permits_plain_recovery());
        let cursor = worker.get_zone_cursor();
        for table in self.iter_tables() {
            table.zone_cursor.store(cursor.0.into(), Relaxed);
            (table.class_bits).store(worker.get_candidate_class().to_bits(), Relaxed);
            table.permit_end_nanos.store(end_nanos, Relaxed);
        }
    }
}

fn hand_over_segment(
    worker: &mut Worker,
    now: Instant,
    table: &RecoveryTable,
    mut lock: SlotLock<'_>,
    lookup_id: u64,
) {
    let (sent_at, parked) = (read_query_time(lock.slot), lock.get_datagram());
    table
        .get_query_count(parked.holder_id)
        .fetch_sub(1, Relaxed);
    let query = OffloadedQuery {
        lookup_id,
        candidate_id: EndpointId(parked.holder_id),
        sent_at,
        packet: &parked.bytes[..parked.length as usize],
    };
    worker.adopt_plain_query(now, query);
    lock.unlock(Phase::Vacant);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_a_queue_and_returns_when_that_has_drained() {
        let get_time = |millis| Instant::ZERO + Duration::from_millis(millis);
        let mut timeout = AnswerTimeout::default();
        assert_eq!(timeout.compute_duration(get_time(0)), ANSWER_TIMEOUT);
        timeout.record_latency(get_time(1000), Duration::from_millis(150));
        timeout.record_latency(get_time(1010), Duration::from_millis(1));
        let durations = [1010, 1150].map(|millis| timeout.compute_duration(get_time(millis)));
        assert_eq!(durations, [Duration::from_millis(380), ANSWER_TIMEOUT]);
        timeout.record_latency(get_time(2000), Duration::from_millis(999));
        assert_eq!(timeout.compute_duration(get_time(2000)), AnswerTimeout::MAX);
    }
}
