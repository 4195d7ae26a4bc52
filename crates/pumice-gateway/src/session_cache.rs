//! One worker's cache of verified sessions. Losing any entry is safe and costs one recovery.

mod chunked_vec;
mod packing;
mod table;
#[cfg(test)]
mod tests;

use std::time::Duration;

use pumice_wire::{Instant, SessionId};

use self::packing::Ipv4Session;
use self::table::Table;
use crate::offload::NoOffload;
use crate::{Session, SessionOffload};

/// A position in a table is 31 bits.
const MAX_CAPACITY: usize = 1 << 30;
/// The time between two readings of an offload's closing sessions, if the last one found any.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The same, if it found none.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a use of a session says about its future.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    Open,
    /// A FIN, an RST or a reset: from now on the entry has the short timeout.
    Closing,
}

/// A cached session, as the operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CachedFlow {
    /// The session.
    pub session: Session,
    /// The time since the worker last handled one of its packets.
    pub idle_time: Duration,
    /// Whether a FIN or a reset has passed.
    pub is_closing: bool,
}

/// A position in a scan of the cache. Any value is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanCursor {
    /// Counts the regions of both tables.
    pub region: u8,
    /// The entries below this index remain.
    pub end_index: u32,
}

impl ScanCursor {
    /// The start of a scan.
    pub const START: Self = Self {
        region: 0,
        end_index: u32::MAX,
    };
}

/// Sessions by id. Two may share an id, so each lookup has a `select` function that decides.
pub(crate) struct SessionCache {
    ipv4_table: Table<Ipv4Session>,
    ipv6_table: Table<Session>,
    capacity: usize,
    idle_timeout: Duration,
    seed: u64,
    pub offload: Box<dyn SessionOffload>,
    /// When to read the offload's closing sessions. Absent without an offload.
    offload_poll_at: Option<Instant>,
}

impl SessionCache {
    pub fn new(capacity: usize, idle_timeout: Duration, seed: u64) -> Self {
        let capacity = capacity.min(MAX_CAPACITY);
        Self {
            ipv4_table: Table::new(capacity, idle_timeout, seed),
            ipv6_table: Table::new(capacity, idle_timeout, seed),
            capacity,
            idle_timeout,
            seed,
            offload: Box::new(NoOffload),
            offload_poll_at: None,
        }
    }

    pub fn set_offload(&mut self, offload: Box<dyn SessionOffload>) {
        self.offload = offload;
        self.offload_poll_at = Some(Instant::ZERO);
    }

    pub fn clear(&mut self) {
        let mut offload = std::mem::replace(&mut self.offload, Box::new(NoOffload));
        self.iter().for_each(|session| offload.remove(&session));
        *self = Self {
            offload,
            offload_poll_at: self.offload_poll_at,
            ..Self::new(self.capacity, self.idle_timeout, self.seed)
        };
    }

    pub fn len(&self) -> usize {
        self.ipv4_table.len() + self.ipv6_table.len()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.ipv4_table.get_allocated_bytes() + self.ipv6_table.get_allocated_bytes()
    }

    pub fn iter(&self) -> impl Iterator<Item = Session> {
        self.ipv4_table.iter().chain(self.ipv6_table.iter())
    }

    /// Scans downward and open before closing, which are the only directions in which entries move.
    pub fn scan(
        &self,
        now: Instant,
        cursor: ScanCursor,
        max_count: usize,
    ) -> (Vec<CachedFlow>, Option<ScanCursor>) {
        let (region, end_index) = (usize::from(cursor.region), cursor.end_index as usize);
        let (flows, start_index) = match region {
            0..2 => self
                .ipv4_table
                .scan(now, region, end_index, max_count, &*self.offload),
            2..4 => self
                .ipv6_table
                .scan(now, region - 2, end_index, max_count, &*self.offload),
            _ => return (Vec::new(), None),
        };
        let next_cursor = match start_index {
            0 => ScanCursor {
                region: cursor.region + 1,
                ..ScanCursor::START
            },
            _ => ScanCursor {
                end_index: start_index as u32,
                ..cursor
            },
        };
        (flows, Some(next_cursor))
    }

    pub fn prefetch_entries(&self, session_ids: &[SessionId]) {
        self.ipv4_table.prefetch_entries(session_ids);
        self.ipv6_table.prefetch_entries(session_ids);
    }

    /// The first result of `select` among the sessions with `session_id`.
    pub fn find<T>(
        &self,
        session_id: SessionId,
        select: impl Fn(Session) -> Option<T>,
    ) -> Option<T> {
        (self.ipv4_table.find(session_id, &select))
            .or_else(|| self.ipv6_table.find(session_id, &select))
    }

    /// Like [`Self::find`], and restarts that session's timeout.
    #[inline]
    pub fn touch<T>(
        &mut self,
        now: Instant,
        session_id: SessionId,
        usage: Usage,
        select: impl Fn(Session) -> Option<T>,
    ) -> Option<T> {
        (self.ipv4_table.touch(now, session_id, usage, &select))
            .or_else(|| self.ipv6_table.touch(now, session_id, usage, &select))
    }

    /// Adds `session` unless it is cached. Returns whether another one was evicted for it.
    pub fn insert(&mut self, now: Instant, session: &Session) -> bool {
        self.offload.insert(now, session);
        let select_equal = |cached| (cached == *session).then_some(());
        if self
            .touch(now, session.session_id, Usage::Open, select_equal)
            .is_some()
        {
            return false;
        }
        let is_full = self.len() >= self.capacity;
        if is_full && self.ipv4_table.len() >= self.ipv6_table.len() {
            self.ipv4_table.evict(now, &mut *self.offload);
        } else if is_full {
            self.ipv6_table.evict(now, &mut *self.offload);
        }
        match Ipv4Session::pack(session) {
            Some(packed) => self.ipv4_table.insert(now, session.session_id, packed),
            None => self.ipv6_table.insert(now, session.session_id, *session),
        }
        is_full
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.ipv4_table.get_deadline(),
            self.ipv6_table.get_deadline(),
            self.offload_poll_at.filter(|_| self.len() > 0),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Removes a bounded number of expired entries, and returns that number.
    pub fn sweep(&mut self, now: Instant) -> usize {
        if self.offload_poll_at.is_some_and(|poll_at| poll_at <= now) {
            self.poll_offload(now);
        }
        let old_length = self.len();
        self.ipv4_table.sweep(now, &mut *self.offload);
        self.ipv6_table.sweep(now, &mut *self.offload);
        old_length - self.len()
    }

    /// A report has no tuple. If it hits another session with that id, it costs that one a recovery at most.
    fn poll_offload(&mut self, now: Instant) {
        let mut interval = IDLE_POLL_INTERVAL;
        self.offload.drain_closing_sessions(&mut |session_id| {
            interval = BUSY_POLL_INTERVAL;
            (self
                .ipv4_table
                .touch(now, session_id, Usage::Closing, &Some))
            .or_else(|| {
                self.ipv6_table
                    .touch(now, session_id, Usage::Closing, &Some)
            });
        });
        self.offload_poll_at = Some(now + interval);
    }
}
