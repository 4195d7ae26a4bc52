//! A worker's part in the recoveries of the XDP program: it permits them, adopts their entries and
//! takes over those that do not complete.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pumice_gateway::{Session, Worker};
use pumice_io::xdp::RecoveryTables;
use pumice_wire::{Datagram, Frame, Instant, SessionId};
use pumice_xdp::{Phase, RecoveryTable, SlotLock};

use super::flow_store::read_session;

/// The program recovers flows for this long after the worker has last seen a backup or an entry.
const PERMIT_DURATION: Duration = Duration::from_millis(100);
/// The table is polled for this long after the permit, since the program may have just read it.
const PERMIT_GRACE_PERIOD: Duration = Duration::from_millis(10);
/// At one core's rate, a fifth of the table fills in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(3);
/// The program sends one query. After this long, the worker takes the packet and queries again.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(20);
/// With this many recoveries of its own the worker withholds the permit, so that in an overload
/// every miss waits in its queue and every query in its window.
const MAX_WORKER_RECOVERY_COUNT: usize = 4096;

/// One worker's access to its [`RecoveryTable`].
pub(in crate::runtime) struct ProgramRecoveries {
    tables: Arc<RecoveryTables>,
    lane: u8,
    permit_end: Instant,
    poll_at: Option<Instant>,
    has_activity: bool,
    /// The parked sessions whose backups are in the current datagram, each with its wait.
    answered: Vec<(SessionId, Duration)>,
    handover: Handover,
}

/// What has been taken from the table, and not yet given to the worker.
#[derive(Default)]
struct Handover {
    is_underlay_ipv4: bool,
    /// Each with the duration of its recovery.
    sessions: Vec<(Session, Duration)>,
    /// The source and the length of each datagram in `bytes`.
    datagrams: Vec<(SocketAddr, usize)>,
    bytes: Vec<u8>,
}

impl ProgramRecoveries {
    pub(super) fn new(tables: Arc<RecoveryTables>, lane: u8, is_underlay_ipv4: bool) -> Self {
        Self {
            tables,
            lane,
            permit_end: Instant::ZERO,
            poll_at: None,
            has_activity: false,
            answered: Vec::new(),
            handover: Handover {
                is_underlay_ipv4,
                ..Handover::default()
            },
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
        let (table, mut has_backup) = (self.tables.get_table(self.lane), false);
        for frame in Datagram::parse(bytes)
            .iter()
            .flat_map(Datagram::iter_frames)
            .flatten()
        {
            has_backup |= matches!(frame, Frame::Backup { .. });
            if self.poll_at.is_some()
                && let Some(session_id) = frame.peek_session_id()
            {
                for phase in [Phase::Parked, Phase::Recovered] {
                    if let Some(lock) = table.lock_slot(session_id.0, phase) {
                        if phase == Phase::Parked && matches!(frame, Frame::Backup { .. }) {
                            let missed_at =
                                Instant::from_micros(lock.slot.time_nanos.load(Relaxed) / 1000);
                            self.answered.push((session_id, now - missed_at));
                        }
                        self.handover.take_slot(table, lock, phase);
                    }
                }
            }
        }
        self.has_activity |= has_backup;
        // A parked packet goes after its backup, but before its flow's later packets.
        if !has_backup {
            self.handover.deliver_contents(worker, now);
        }
        worker.handle_datagram(now, source, bytes);
        // The worker has cached these without knowing of their misses, so it has not counted them.
        let find_session =
            |(session_id, latency)| Some((worker.find_session(session_id)?, latency));
        (self.handover.sessions).extend(self.answered.drain(..).filter_map(find_session));
        self.handover.deliver_contents(worker, now);
    }

    /// Call it once in each turn, after the input and before [`Worker::flush`].
    pub fn poll_table(&mut self, worker: &mut Worker, now: Instant) {
        if self
            .poll_at
            .map_or(!self.has_activity, |poll_at| now < poll_at)
        {
            return;
        }
        let table = self.tables.get_table(self.lane);
        let min_time_nanos =
            (now.as_micros() * 1000).saturating_sub(ANSWER_TIMEOUT.as_nanos() as u64);
        let is_in_use = table.lock_due_slots(min_time_nanos, |lock, phase| {
            self.has_activity |= phase == Phase::Recovered;
            self.handover.take_slot(table, lock, phase);
        });
        self.handover.deliver_contents(worker, now);
        let has_activity = std::mem::take(&mut self.has_activity);
        if worker.get_recovery_count() >= MAX_WORKER_RECOVERY_COUNT {
            self.permit_end = self.permit_end.min(now);
        } else if has_activity {
            self.permit_end = now + PERMIT_DURATION;
        }
        (table.permit_end_nanos).store(self.permit_end.as_micros() * 1000, Relaxed);
        self.poll_at = (is_in_use || now < self.permit_end + PERMIT_GRACE_PERIOD)
            .then_some(now + POLL_INTERVAL);
    }
}

impl Handover {
    /// Vacates the slot of `lock`, which had `phase`.
    fn take_slot(&mut self, table: &RecoveryTable, mut lock: SlotLock<'_>, phase: Phase) {
        let (slot, is_ipv4) = (lock.slot, self.is_underlay_ipv4);
        let latency = Duration::from_nanos(slot.time_nanos.load(Relaxed));
        if phase == Phase::Parked {
            let parked = lock.get_datagram();
            self.datagrams
                .push((parked.source.get_source(is_ipv4), parked.length as usize));
            self.bytes.extend(&parked.bytes[..parked.length as usize]);
            table
                .get_query_count(parked.holder_id)
                .fetch_sub(1, Relaxed);
            // The program writes an entry before it finds that the frame is too small for the packet.
            slot.ipv4_entry.clear();
        } else if slot.ipv4_entry.get_key() != 0 {
            self.sessions
                .push((read_session(&slot.ipv4_entry, is_ipv4), latency));
            slot.ipv4_entry.clear();
        } else {
            self.sessions
                .push((read_session(&slot.wide_entry, is_ipv4), latency));
            slot.wide_entry.clear();
        }
        lock.unlock(Phase::Vacant);
    }

    #[inline]
    fn deliver_contents(&mut self, worker: &mut Worker, now: Instant) {
        if !self.sessions.is_empty() {
            worker.adopt_sessions(now, &self.sessions);
            self.sessions.clear();
        }
        let mut offset = 0;
        for (source, length) in self.datagrams.drain(..) {
            worker.handle_datagram(now, source, &self.bytes[offset..][..length]);
            offset += length;
        }
        self.bytes.clear();
    }
}
