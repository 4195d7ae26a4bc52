//! A worker's part in the recoveries of the XDP program's table.
//!
//! It permits the program to query, adopts its entries, and takes over the recoveries that do not
//! complete. The misses that the program passes on wait in the worker's scheduler, and each is
//! parked when its query is sent. The program handles the answers of both.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::fence;
use std::time::Duration;

use pumice_gateway::{
    Forwarder, QueriedMiss, RecoveredSession, RecoveryOrigin, ScheduledQuery, Worker,
};
use pumice_io::xdp::RecoveryTables;
use pumice_memory::prefetch::prefetch_bytes;
use pumice_wire::{Datagram, Frame, Instant, OFFLOADED_LOOKUP_BIT, Packet, SessionId, TcpFlags};
use pumice_xdp::{
    MAX_PARKED_LENGTH, Phase, RECOVERY_SLOT_COUNT, RecoverySlot, RecoveryTable, UnderlayAddress,
};

use super::flow_store::read_session;
use super::plain_recoveries::PlainRecoveries;

/// The program recovers flows for this long after the worker has last seen a backup or an entry.
const PERMIT_DURATION: Duration = Duration::from_millis(100);
/// The table is polled for this long after the permit, since the program may have just read it.
const PERMIT_GRACE_PERIOD: Duration = Duration::from_millis(10);
/// At one core's rate, a fifth of the table fills in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(3);
/// A parked packet has one query. After this long, the worker takes the packet and queries again.
/// It exceeds the delay of a saturated receive queue, since the second query would add to that load.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// The scheduler keeps at most this many queries unanswered. An eighth of the buckets are then full.
const MAX_QUERY_COUNT: u32 = 2560;
/// A search for timeouts reads every parked slot, which the program may be writing on another core.
const TIMEOUT_SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// The start of a slot, with the parked datagram of a short request.
const PREFETCHED_SLOT_BYTES: usize = 320;
/// The start of a slot, with the entry of an IPv4 flow and its latency.
const PREFETCHED_ENTRY_BYTES: usize = 80;

/// One worker's access to its [`RecoveryTable`].
pub(in crate::runtime) struct ProgramRecoveries {
    table: LaneTable,
    plain: PlainRecoveries,
    /// Whether a permit has lasted beyond the last search for timeouts, or that search left a plain peer's segment.
    may_have_segments: bool,
    permit_end: Instant,
    poll_at: Option<Instant>,
    has_activity: bool,
    timeout_scan_at: Instant,
    /// The parked sessions whose backups are in the current datagram.
    answered: Vec<SessionId>,
}

struct LaneTable {
    tables: Arc<RecoveryTables>,
    lane: u8,
    is_underlay_ipv4: bool,
    /// By slot, if the worker has parked its packet.
    queries: Box<[Cell<Option<ScheduledQuery>>]>,
}

impl ProgramRecoveries {
    pub(super) fn new(
        worker: &mut Worker,
        tables: Arc<RecoveryTables>,
        lane: u8,
        is_underlay_ipv4: bool,
    ) -> Self {
        worker.enable_offload(MAX_QUERY_COUNT);
        Self {
            plain: PlainRecoveries::new(tables.clone(), lane),
            may_have_segments: false,
            table: LaneTable {
                tables,
                lane,
                is_underlay_ipv4,
                queries: vec![Cell::new(None); RECOVERY_SLOT_COUNT].into(),
            },
            permit_end: Instant::ZERO,
            poll_at: None,
            has_activity: false,
            timeout_scan_at: Instant::ZERO,
            answered: Vec::new(),
        }
    }

    /// When [`Self::poll_table`] next has work.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.poll_at
    }

    /// Call it for a plain peer's packet that the program has passed on. Returns whether that is probably a TCP miss.
    pub fn record_plain_packet(&mut self, packet: &[u8]) -> bool {
        let is_miss =
            Packet::parse(packet).is_ok_and(|packet| !packet.get_flags().contains(TcpFlags::SYN));
        self.has_activity |= is_miss;
        is_miss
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
        let Ok(datagram) = Datagram::parse(bytes) else {
            return worker.handle_datagram(now, source, bytes);
        };
        for frame in datagram.iter_frames() {
            let Ok(frame) = &frame else { continue };
            if let Frame::PlainAnswer { lookup_id, .. } = *frame
                && lookup_id & OFFLOADED_LOOKUP_BIT != 0
            {
                self.has_activity |= self.plain.take_segment(worker, now, lookup_id);
            }
            let is_backup = matches!(frame, Frame::Backup { .. });
            self.has_activity |= is_backup;
            let Some(session_id) = self.poll_at.and_then(|_| frame.peek_session_id()) else {
                continue;
            };
            if !table.has_session(session_id.0) {
                continue;
            }
            // A packet that the program has parked goes after its backup, but before its flow's other frames.
            if is_backup
                && let Some(index) = table.find_index(session_id.0, Phase::Parked)
                && self.table.queries[index].get().is_none()
            {
                prefetch_bytes(table.get_slot(index), PREFETCHED_SLOT_BYTES);
                self.answered.push(session_id);
            } else {
                self.table.take_session(worker, now, session_id);
            }
        }
        worker.handle_datagram(now, source, bytes);
        for session_id in self.answered.drain(..) {
            if let Some(index) = table.find_index(session_id.0, Phase::Parked) {
                (self.table).release_datagram(worker, now, (index, session_id.0), true);
            }
        }
    }

    /// Call it once in each turn, after the input and before [`Worker::flush_with_forwarder`].
    pub fn poll_table(&mut self, worker: &mut Worker, now: Instant) {
        if !self
            .poll_at
            .map_or(self.has_activity, |poll_at| poll_at <= now)
        {
            return;
        }
        let has_claims = self.plain.take_claims(worker, now);
        if now >= self.timeout_scan_at {
            self.timeout_scan_at = now + TIMEOUT_SCAN_INTERVAL;
            self.table.take_expired_packets(worker, now);
            self.may_have_segments = self.plain.take_expired_segments(worker, now);
        }
        let (used_count, adopted_count) = self.table.take_entries(worker, now);
        let has_activity =
            std::mem::take(&mut self.has_activity) || adopted_count > 0 || has_claims;
        if worker.get_queued_packet_count() > 0 {
            self.permit_end = self.permit_end.min(now);
        } else if has_activity {
            self.permit_end = now + PERMIT_DURATION;
        }
        (self.table.get().permit_end_nanos).store(self.permit_end.as_micros() * 1000, Relaxed);
        self.plain.set_permit(worker, self.permit_end);
        self.may_have_segments |= now < self.permit_end + PERMIT_GRACE_PERIOD;
        self.poll_at = (used_count > 0 || self.may_have_segments).then_some(now + POLL_INTERVAL);
    }
}

impl Forwarder for ProgramRecoveries {
    fn prefetch_slot(&self, session_id: SessionId) {
        let table = self.table.get();
        if let Some(index) = table.find_index(session_id.0, Phase::Vacant) {
            prefetch_bytes(table.get_slot(index), PREFETCHED_SLOT_BYTES);
        }
    }

    /// Takes a miss that fits a slot, if its bucket has one.
    fn park_miss(
        &mut self,
        worker: &mut Worker,
        now: Instant,
        miss: &QueriedMiss,
        datagram: &[u8],
    ) -> bool {
        let (table, length, key) = (self.table.get(), datagram.len(), miss.session_id.0);
        let has_session =
            table.has_session(key) && self.table.take_session(worker, now, miss.session_id);
        if !has_session
            && !miss.is_closing
            && length <= MAX_PARKED_LENGTH
            && let Some(index) = table.find_index(key, Phase::Vacant)
            && let Some(mut lock) = table.lock_index(index, key, Phase::Vacant)
        {
            let holder_id = miss.query.holder_id.0;
            table.get_query_count(holder_id).fetch_add(1, Relaxed);
            (lock.slot.time_nanos).store(now.as_micros() * 1000, Relaxed);
            self.table.queries[index].set(Some(miss.query));
            let parked = lock.get_datagram();
            parked.source = UnderlayAddress::from(miss.source).into();
            (parked.holder_id, parked.length) = (holder_id, length as u32);
            parked.bytes[..length].copy_from_slice(datagram);
            lock.unlock(Phase::Parked);
            self.poll_at.get_or_insert(now + POLL_INTERVAL);
            return true;
        }
        false
    }
}

impl LaneTable {
    #[inline]
    fn get(&self) -> &RecoveryTable {
        self.tables.get_table(self.lane)
    }

    /// Gives `worker` the parked packet or the entry of `session_id`. Returns whether there was one.
    fn take_session(&self, worker: &mut Worker, now: Instant, session_id: SessionId) -> bool {
        let (table, key) = (self.get(), session_id.0);
        (table.find_index(key, Phase::Parked))
            .is_some_and(|index| self.release_datagram(worker, now, (index, key), false))
            || (table.find_index(key, Phase::Recovered))
                .inspect(|&index| self.adopt_entries(worker, now, &[index]))
                .is_some()
    }

    /// Gives `worker` each parked packet that has timed out.
    fn take_expired_packets(&self, worker: &mut Worker, now: Instant) {
        let table = self.get();
        for (index, phase, session_bits) in table.iter_used_slots() {
            if phase == Phase::Parked
                && now - read_query_time(table.get_slot(index)) >= ANSWER_TIMEOUT
            {
                self.release_datagram(worker, now, (index, session_bits), false);
            }
        }
    }

    /// Gives `worker` every entry. Returns the number of slots that stay in use, and that of the entries.
    fn take_entries(&self, worker: &mut Worker, now: Instant) -> (usize, usize) {
        let (table, mut used_count, mut recovered) = (self.get(), 0, Vec::new());
        for (index, phase, _) in table.iter_used_slots() {
            if phase == Phase::Recovered {
                prefetch_bytes(table.get_slot(index), PREFETCHED_ENTRY_BYTES);
                recovered.push(index);
            } else {
                used_count += 1;
            }
        }
        self.adopt_entries(worker, now, &recovered);
        (used_count, recovered.len())
    }

    /// Moves the entries of the recovered slots at `indexes` to the worker's cache.
    /// The program forwards by a slot until the cache has its entry.
    fn adopt_entries(&self, worker: &mut Worker, now: Instant, indexes: &[usize]) {
        fence(Acquire);
        let read_entry = |&index: &usize| {
            let slot = self.get().get_slot(index);
            let session = match slot.ipv4_entry.get_key() {
                0 => read_session(&slot.wide_entry, self.is_underlay_ipv4),
                _ => read_session(&slot.ipv4_entry, self.is_underlay_ipv4),
            };
            let origin = match self.queries[index].take() {
                Some(query) => RecoveryOrigin::Scheduler(query),
                None => {
                    RecoveryOrigin::Forwarder(Duration::from_nanos(slot.time_nanos.load(Relaxed)))
                }
            };
            RecoveredSession { session, origin }
        };
        worker.adopt_sessions(now, &Vec::from_iter(indexes.iter().map(read_entry)));
        (indexes.iter()).for_each(|&index| self.get().clear_entry(index));
    }

    /// Gives `worker` the packet in the slot at `index`, whose backup it has just handled if `is_answered`. Returns
    /// `false` if the program has locked that slot first.
    fn release_datagram(
        &self,
        worker: &mut Worker,
        now: Instant,
        (index, session_bits): (usize, u64),
        is_answered: bool,
    ) -> bool {
        let Some(mut lock) = self.get().lock_index(index, session_bits, Phase::Parked) else {
            return false;
        };
        let (latency, parked) = (now - read_query_time(lock.slot), lock.get_datagram());
        (self.get().get_query_count(parked.holder_id)).fetch_sub(1, Relaxed);
        let source = parked.source.get_source(self.is_underlay_ipv4);
        let datagram = &parked.bytes[..parked.length as usize];
        match self.queries[index].take() {
            Some(query) => worker.resume_miss(now, query, source, datagram),
            None if is_answered => worker.handle_answered_datagram(now, source, datagram, latency),
            None => worker.handle_datagram(now, source, datagram),
        }
        // The program writes an entry before it finds that the frame is too small for the packet.
        lock.slot.ipv4_entry.clear();
        lock.unlock(Phase::Vacant);
        true
    }
}

pub(super) fn read_query_time(slot: &RecoverySlot) -> Instant {
    Instant::from_micros(slot.time_nanos.load(Relaxed) / 1000)
}
