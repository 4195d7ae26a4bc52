//! A worker's part in the recoveries of the XDP program's table.
//!
//! It permits the program to query, adopts its entries, and takes over the recoveries that do not
//! complete. The misses that the program passes on wait in a [`MissQueue`], from which the worker
//! parks them in the same table, and sends their queries. The program handles the answers of both.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::fence;
use std::time::Duration;

use pumice_gateway::{Session, Worker};
use pumice_io::xdp::RecoveryTables;
use pumice_memory::prefetch::{BATCH_LENGTH, prefetch_bytes};
use pumice_wire::{Datagram, Frame, Instant, SessionId};
use pumice_xdp::{
    MAX_PARKED_LENGTH, Phase, RecoverySlot, RecoveryTable, SlotLock, UnderlayAddress,
};

use super::flow_store::read_session;
use super::miss_queue::{Miss, MissQueue, ReceiveRing};
use super::slot_window::SlotWindow;

/// The program recovers flows for this long after the worker has last seen a backup or an entry.
const PERMIT_DURATION: Duration = Duration::from_millis(100);
/// The table is polled for this long after the permit, since the program may have just read it.
const PERMIT_GRACE_PERIOD: Duration = Duration::from_millis(10);
/// At one core's rate, a fifth of the table fills in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(3);
/// A parked packet has one query. After this long, the worker takes the packet and queries again.
/// It exceeds the delay of a saturated receive queue, since the second query would add to that load.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// With this many recoveries of its own the worker withholds the permit.
const MAX_WORKER_RECOVERY_COUNT: usize = 4096;
/// A search for timeouts reads every parked slot, which the program may be writing on another core.
const TIMEOUT_SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// A holder with this many parked packets gets further queries through the worker's scheduler.
const MAX_HOLDER_QUERY_COUNT: u64 = 1024;
/// About 0.5 ms of sending, in one turn.
const MAX_NOTICE_COUNT: usize = 256;
/// The start of a slot, with the parked datagram of a short request.
const PREFETCHED_SLOT_BYTES: usize = 320;
/// The start of a slot, with the entry of an IPv4 flow and its latency.
const PREFETCHED_ENTRY_BYTES: usize = 72;

/// One worker's access to its [`RecoveryTable`].
pub(in crate::runtime) struct ProgramRecoveries {
    table: LaneTable,
    permit_end: Instant,
    poll_at: Option<Instant>,
    has_activity: bool,
    window: SlotWindow,
    timeout_scan_at: Instant,
    /// The parked sessions whose backups are in the current datagram.
    answered: Vec<SessionId>,
}

struct LaneTable {
    tables: Arc<RecoveryTables>,
    lane: u8,
    is_underlay_ipv4: bool,
}

impl ProgramRecoveries {
    pub(super) fn new(tables: Arc<RecoveryTables>, lane: u8, is_underlay_ipv4: bool) -> Self {
        Self {
            table: LaneTable {
                tables,
                lane,
                is_underlay_ipv4,
            },
            permit_end: Instant::ZERO,
            poll_at: None,
            has_activity: false,
            window: SlotWindow::default(),
            timeout_scan_at: Instant::ZERO,
            answered: Vec::new(),
        }
    }

    /// When [`Self::poll_table`] next has work.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.poll_at
    }

    /// Like [`Worker::handle_datagram`], and gives `worker` what the table has of the same sessions.
    pub fn handle_datagram(
        &mut self,
        worker: &mut Worker,
        now: Instant,
        source: SocketAddr,
        bytes: &[u8],
    ) {
        let table = self.table.get();
        for frame in Datagram::parse(bytes)
            .iter()
            .flat_map(Datagram::iter_frames)
            .flatten()
        {
            let is_backup = matches!(frame, Frame::Backup { .. });
            self.has_activity |= is_backup;
            let Some(session_id) = self.poll_at.and_then(|_| frame.peek_session_id()) else {
                continue;
            };
            // A parked packet goes after its backup, but before its flow's other frames.
            if is_backup && let Some(index) = table.find_index(session_id.0, Phase::Parked) {
                prefetch_bytes(table.get_slot(index), PREFETCHED_SLOT_BYTES);
                self.answered.push(session_id);
            } else {
                self.table.take_session(worker, now, session_id);
            }
        }
        worker.handle_datagram(now, source, bytes);
        for session_id in self.answered.drain(..) {
            if let Some(lock) = table.lock_slot(session_id.0, Phase::Parked) {
                self.table
                    .release_datagram(lock, |source, datagram, missed_at| {
                        worker.handle_answered_datagram(now, source, datagram, now - missed_at)
                    });
            }
        }
    }

    /// Call it once in each turn, after the input and before [`Worker::flush`].
    pub fn poll_table(&mut self, worker: &mut Worker, rings: &mut [ReceiveRing], now: Instant) {
        let has_misses = |rings: &[ReceiveRing]| rings.iter().any(|ring| ring.get_miss_count() > 0);
        let is_due = match self.poll_at {
            Some(poll_at) => poll_at <= now,
            None => self.has_activity || has_misses(rings),
        };
        if is_due {
            if now >= self.timeout_scan_at {
                self.timeout_scan_at = now + TIMEOUT_SCAN_INTERVAL;
                self.table.take_expired_packets(worker, now);
            }
            let (used_count, adopted_count) = self.table.take_entries(worker, now);
            self.has_activity |= adopted_count > 0;
            let arrival_count = (rings.iter_mut())
                .map(|ring| ring.misses.take_arrival_count())
                .sum();
            self.window.record_poll(now, used_count, arrival_count);
        }
        // Behind routers, the priority ring has the replies to packets that have already waited at another gateway.
        for ring in rings.iter_mut() {
            self.serve_misses(worker, &mut ring.misses, now);
        }
        if !is_due {
            return;
        }
        let (has_activity, has_misses) =
            (std::mem::take(&mut self.has_activity), has_misses(rings));
        // The program's queries would overtake the queue.
        if has_misses || worker.get_recovery_count() >= MAX_WORKER_RECOVERY_COUNT {
            self.permit_end = self.permit_end.min(now);
        } else if has_activity {
            self.permit_end = now + PERMIT_DURATION;
        }
        (self.table.get().permit_end_nanos).store(self.permit_end.as_micros() * 1000, Relaxed);
        let is_in_use = self.window.has_used_slots() || has_misses;
        self.poll_at = (is_in_use || now < self.permit_end + PERMIT_GRACE_PERIOD)
            .then_some(now + POLL_INTERVAL);
        if self.poll_at.is_none() {
            (rings.iter_mut()).for_each(|ring| ring.misses.release_memory());
        }
    }

    /// Starts the recoveries of the oldest misses, and tells the senders of those that are left to wait.
    fn serve_misses(&mut self, worker: &mut Worker, queue: &mut MissQueue, now: Instant) {
        let (mut start, refill_count) = (0, self.window.reserve_slots(queue.len()));
        for offset in (0..refill_count).step_by(BATCH_LENGTH) {
            let length = BATCH_LENGTH.min(refill_count - offset);
            let range = start..start + length;
            worker.prefetch_sessions(queue.iter_misses(range.clone()).map(|miss| &*miss.datagram));
            let serve_miss = |miss: &Miss| self.table.serve_miss(worker, now, miss);
            start += length - queue.serve_misses(range, serve_miss);
        }
        for _ in 0..MAX_NOTICE_COUNT {
            let Some((miss, wait)) = queue.poll_notice(now) else {
                break;
            };
            worker.send_queued(now, miss.source, &miss.datagram, wait);
        }
    }
}

impl LaneTable {
    #[inline]
    fn get(&self) -> &RecoveryTable {
        self.tables.get_table(self.lane)
    }

    /// Parks and queries `miss`, or gives it to `worker`. Returns false if its bucket is full.
    fn serve_miss(&self, worker: &mut Worker, now: Instant, miss: &Miss) -> bool {
        let (table, length) = (self.get(), miss.datagram.len());
        if let Some((session_id, holder_id)) = worker.find_holder(now, miss.source, &miss.datagram)
            && !self.take_session(worker, now, session_id)
            && length <= MAX_PARKED_LENGTH
            && let query_count = table.get_query_count(holder_id.0)
            && query_count.load(Relaxed) < MAX_HOLDER_QUERY_COUNT
        {
            let Some(mut lock) = table.lock_slot(session_id.0, Phase::Vacant) else {
                return false;
            };
            query_count.fetch_add(1, Relaxed);
            (lock.slot.time_nanos).store(now.as_micros() * 1000, Relaxed);
            let parked = lock.get_datagram();
            parked.source = UnderlayAddress::from(miss.source).into();
            (parked.holder_id, parked.length) = (holder_id.0, length as u32);
            parked.queue_micros = (now - miss.arrived_at).as_micros() as u32;
            parked.bytes[..length].copy_from_slice(&miss.datagram);
            lock.unlock(Phase::Parked);
            worker.send_query(now, session_id, holder_id);
        } else {
            worker.handle_datagram(now, miss.source, &miss.datagram);
        }
        true
    }

    /// Gives `worker` the parked packet or the entry of `session_id`, and returns whether there was one.
    fn take_session(&self, worker: &mut Worker, now: Instant, session_id: SessionId) -> bool {
        let table = self.get();
        if let Some(lock) = table.lock_slot(session_id.0, Phase::Parked) {
            self.release_datagram(lock, |source, datagram, _| {
                worker.handle_datagram(now, source, datagram)
            });
        } else if let Some(index) = table.find_index(session_id.0, Phase::Recovered) {
            self.adopt_entries(worker, now, &[(index, session_id.0)]);
        } else {
            return false;
        }
        true
    }

    /// Gives `worker` each parked packet that has timed out.
    fn take_expired_packets(&self, worker: &mut Worker, now: Instant) {
        let table = self.get();
        for (index, phase, session_bits) in table.iter_used_slots() {
            if phase == Phase::Parked
                && now - read_query_time(table.get_slot(index)) >= ANSWER_TIMEOUT
                && let Some(lock) = table.lock_index(index, session_bits, Phase::Parked)
            {
                self.release_datagram(lock, |source, datagram, _| {
                    worker.handle_datagram(now, source, datagram)
                });
            }
        }
    }

    /// Gives `worker` every entry. Returns the number of slots that stay in use, and that of the entries.
    fn take_entries(&self, worker: &mut Worker, now: Instant) -> (usize, usize) {
        let (table, mut used_count, mut recovered) = (self.get(), 0, Vec::new());
        for (index, phase, session_bits) in table.iter_used_slots() {
            if phase == Phase::Recovered {
                prefetch_bytes(table.get_slot(index), PREFETCHED_ENTRY_BYTES);
                recovered.push((index, session_bits));
            } else {
                used_count += 1;
            }
        }
        self.adopt_entries(worker, now, &recovered);
        (used_count, recovered.len())
    }

    /// Moves the entries of recovered `slots`, each an index and a session id, to the worker's cache.
    /// The program forwards by a slot until the cache has its entry.
    fn adopt_entries(&self, worker: &mut Worker, now: Instant, slots: &[(usize, u64)]) {
        fence(Acquire);
        let read_entry = |&(index, _): &(usize, u64)| -> (Session, Duration) {
            let slot = self.get().get_slot(index);
            let session = match slot.ipv4_entry.get_key() {
                0 => read_session(&slot.wide_entry, self.is_underlay_ipv4),
                _ => read_session(&slot.ipv4_entry, self.is_underlay_ipv4),
            };
            (session, Duration::from_nanos(slot.time_nanos.load(Relaxed)))
        };
        worker.adopt_sessions(now, &Vec::from_iter(slots.iter().map(read_entry)));
        for &(index, session_bits) in slots {
            if let Some(lock) = self.get().lock_index(index, session_bits, Phase::Recovered) {
                match lock.slot.ipv4_entry.get_key() {
                    0 => lock.slot.wide_entry.clear(),
                    _ => lock.slot.ipv4_entry.clear(),
                }
                lock.unlock(Phase::Vacant);
            }
        }
    }

    /// Passes the source, the datagram and the time of a parked miss to `handle_datagram`, and vacates its slot.
    fn release_datagram(
        &self,
        mut lock: SlotLock<'_>,
        handle_datagram: impl FnOnce(SocketAddr, &[u8], Instant),
    ) {
        let queried_at = read_query_time(lock.slot);
        let parked = lock.get_datagram();
        (self.get().get_query_count(parked.holder_id)).fetch_sub(1, Relaxed);
        handle_datagram(
            parked.source.get_source(self.is_underlay_ipv4),
            &parked.bytes[..parked.length as usize],
            Instant::from_micros(
                queried_at
                    .as_micros()
                    .saturating_sub(parked.queue_micros.into()),
            ),
        );
        // The program writes an entry before it finds that the frame is too small for the packet.
        lock.slot.ipv4_entry.clear();
        lock.unlock(Phase::Vacant);
    }
}

fn read_query_time(slot: &RecoverySlot) -> Instant {
    Instant::from_micros(slot.time_nanos.load(Relaxed) / 1000)
}
