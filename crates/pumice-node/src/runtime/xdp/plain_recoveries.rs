//! A worker's part in the XDP program's recoveries of plain flows: it takes those that do not complete.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pumice_gateway::{OffloadedQuery, Worker};
use pumice_io::xdp::RecoveryTables;
use pumice_wire::{EndpointId, Instant};
use pumice_xdp::{Phase, RecoveryTable, SlotLock, select_plain_shard};

use super::recoveries::read_query_time;

/// One worker's tables of parked segments. A gateway without plain peers has none.
pub(super) struct PlainRecoveries {
    pub tables: Arc<RecoveryTables>,
    pub lane: u8,
}

impl PlainRecoveries {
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

    /// Gives `worker` each segment that has waited for `timeout`. Returns whether any other is parked.
    pub fn take_expired_segments(
        &self,
        worker: &mut Worker,
        now: Instant,
        timeout: Duration,
    ) -> bool {
        let mut has_others = false;
        for table in self.iter_tables() {
            for (index, _, lookup_id) in table.iter_used_slots() {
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
    pub fn take_claims(&self, worker: &mut Worker) -> bool {
        let mut has_claims = false;
        for (count, latency_micros) in self.iter_tables().map(RecoveryTable::take_claims) {
            if let Some(mean_micros) = latency_micros.checked_div(count) {
                worker.count_plain_recoveries(count, Duration::from_micros(mean_micros));
                has_claims = true;
            }
        }
        has_claims
    }

    /// Lets the program guess and query until `end`, unless `worker` objects.
    pub fn set_permit(&self, worker: &Worker, end: Instant) {
        let end_nanos = end.as_micros() * 1000 * u64::from(worker.permits_plain_recovery());
        (self.iter_tables()).for_each(|table| table.permit_end_nanos.store(end_nanos, Relaxed));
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
