//! One worker's cache of verified sessions. Losing any entry is safe and costs one recovery.

mod chunked_vec;
mod heap_store;
mod packing;
mod store;
mod table;
#[cfg(test)]
mod tests;

use std::time::Duration;

use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{Instant, SessionId};

use self::heap_store::HeapStore;
use self::packing::Ipv4Session;
pub use self::store::{Position, Region, SessionStore};
use self::table::Table;
use crate::{FinSource, Session};

/// A position in a table is 31 bits.
const MAX_CAPACITY: usize = 1 << 30;
/// The time between two readings of a [`FinSource`], if the last one found any.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The same, if it found none.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a use of a session says about its future.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    Open,
    /// Like `Open`, but a session that has been idle for a second is not found.
    Active,
    /// A FIN, an RST or a reset: from now on the entry has the short timeout.
    Closing,
}

/// A cached session, as the operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CachedFlow {
    /// The session.
    pub session: Session,
    /// The time since one of its packets was last forwarded.
    pub idle_time: Duration,
    /// Whether a FIN or a reset has passed.
    pub is_closing: bool,
}

/// A position in a scan of the cache. Any value is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanCursor {
    /// Counts the regions of all tables.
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
///
/// A session is in the first of these tables that accepts it.
pub(crate) struct SessionCache {
    offload_tables: Vec<Box<AnyTable>>,
    ipv4_table: Table<HeapStore<Ipv4Session>>,
    ipv6_table: Table<HeapStore<Session>>,
    capacity: usize,
    idle_timeout: Duration,
    /// The reports, and when to read them next.
    fin_source: Option<(Box<dyn FinSource>, Instant)>,
}

type AnyTable = Table<dyn SessionStore>;

impl SessionCache {
    pub fn new(capacity: usize, idle_timeout: Duration, seed: u64) -> Self {
        let capacity = capacity.min(MAX_CAPACITY);
        Self {
            offload_tables: Vec::new(),
            ipv4_table: Table::new(HeapStore::new(capacity, seed), idle_timeout),
            ipv6_table: Table::new(HeapStore::new(capacity, seed), idle_timeout),
            capacity,
            idle_timeout,
            fin_source: None,
        }
    }

    pub fn add_store(&mut self, store: impl SessionStore + 'static) {
        (self.offload_tables).push(Box::new(Table::new(store, self.idle_timeout)));
    }

    pub fn set_fin_source(&mut self, source: Box<dyn FinSource>) {
        self.fin_source = Some((source, Instant::ZERO));
    }

    #[cfg(feature = "fault-injection")]
    pub fn clear(&mut self) {
        self.iter_tables_mut().for_each(Table::clear);
    }

    pub fn len(&self) -> usize {
        self.iter_tables().map(Table::len).sum()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        (self
            .iter_tables()
            .map(|table| table.store.get_allocated_bytes()))
        .sum()
    }

    #[cfg(feature = "fault-injection")]
    pub fn iter(&self) -> impl Iterator<Item = Session> {
        self.iter_tables().flat_map(Table::iter)
    }

    /// Scans downward and open before closing, which are the only directions in which entries move.
    pub fn scan(
        &self,
        now: Instant,
        cursor: ScanCursor,
        max_count: usize,
    ) -> (Vec<CachedFlow>, Option<ScanCursor>) {
        let mut regions =
            (self.iter_tables()).flat_map(|table| Region::ALL.map(|region| (table, region)));
        let Some((table, region)) = regions.nth(cursor.region.into()) else {
            return (Vec::new(), None);
        };
        let (flows, start_index) = table.scan(now, region, cursor.end_index as usize, max_count);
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
        (self.iter_tables()).for_each(|table| table.store.prefetch_entries(session_ids));
    }

    /// The first result of `select` among the sessions with `session_id`.
    pub fn find<T>(
        &self,
        session_id: SessionId,
        select: impl Fn(Session) -> Option<T>,
    ) -> Option<T> {
        // As in `touch`, the heap's tables are called directly, so that their lookups are inlined.
        (self.offload_tables.iter())
            .find_map(|table| table.find(session_id, &select))
            .or_else(|| self.ipv4_table.find(session_id, &select))
            .or_else(|| self.ipv6_table.find(session_id, &select))
            .map(|(_, result)| result)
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
        // `ipv4_table` is called directly, so that the lookup for each packet has no dynamic dispatch.
        (self.ipv4_table.touch(now, session_id, usage, &select)).or_else(|| {
            let mut offload_tables = self.offload_tables.iter_mut();
            (offload_tables.find_map(|table| table.touch(now, session_id, usage, &select)))
                .or_else(|| self.ipv6_table.touch(now, session_id, usage, &select))
        })
    }

    /// Makes [`Usage::Active`] miss `session_id` until its next use.
    pub fn mark_idle(&mut self, now: Instant, session_id: SessionId) {
        (self.offload_tables.iter_mut()).for_each(|table| table.mark_idle(now, session_id));
        self.ipv4_table.mark_idle(now, session_id);
        self.ipv6_table.mark_idle(now, session_id);
    }

    /// Adds `session` in place of an earlier version, unless it or a later one is cached. Returns
    /// whether another session was evicted for it.
    pub fn insert(&mut self, now: Instant, session: &Session) -> bool {
        let select = |cached: Session| cached.is_same_flow(session).then_some(cached);
        if let Some(cached) = self.touch(now, session.session_id, Usage::Open, select) {
            if !session.address_counter.is_after(cached.address_counter) {
                return false;
            }
            self.remove(session);
        }
        let is_full = self.len() >= self.capacity;
        if is_full && let Some(table) = self.iter_tables_mut().max_by_key(|table| table.len()) {
            table.evict(now);
        }
        // The last table accepts every session.
        (self.iter_tables_mut()).any(|table| table.store.insert(session, now.as_millis() as u32));
        is_full
    }

    /// Removes the cached version of `session`, if there is one.
    pub fn remove(&mut self, session: &Session) {
        let select = |cached: Session| cached.is_same_flow(session).then_some(());
        for table in self.iter_tables_mut() {
            if let Some((position, ())) = table.find(session.session_id, &select) {
                table.store.remove(position);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let poll_at = (self.fin_source.as_ref())
            .filter(|_| self.len() > 0)
            .map(|&(_, poll_at)| poll_at);
        (self
            .iter_tables()
            .filter_map(Table::get_deadline)
            .chain(poll_at))
        .min()
    }

    /// Removes a bounded number of expired entries, and returns that number.
    pub fn sweep(&mut self, now: Instant) -> usize {
        self.poll_fin_source(now);
        let old_length = self.len();
        self.iter_tables_mut().for_each(|table| table.sweep(now));
        old_length - self.len()
    }

    /// A report has no tuple. If it hits another session with that id, it costs that one a recovery at most.
    fn poll_fin_source(&mut self, now: Instant) {
        let Some((mut source, _)) = self.fin_source.take_if(|(_, poll_at)| *poll_at <= now) else {
            return;
        };
        let session_ids = source.take_sessions();
        for batch in session_ids.chunks(BATCH_LENGTH) {
            self.prefetch_entries(batch);
            for &session_id in batch {
                self.touch(now, session_id, Usage::Closing, |_| Some(()));
            }
        }
        let interval = match session_ids.is_empty() {
            true => IDLE_POLL_INTERVAL,
            false => BUSY_POLL_INTERVAL,
        };
        self.fin_source = Some((source, now + interval));
    }

    fn iter_tables(&self) -> impl Iterator<Item = &AnyTable> {
        let heap_tables: [&AnyTable; 2] = [&self.ipv4_table, &self.ipv6_table];
        (self.offload_tables.iter().map(Box::as_ref)).chain(heap_tables)
    }

    fn iter_tables_mut(&mut self) -> impl Iterator<Item = &mut AnyTable> {
        let heap_tables: [&mut AnyTable; 2] = [&mut self.ipv4_table, &mut self.ipv6_table];
        (self.offload_tables.iter_mut().map(Box::as_mut)).chain(heap_tables)
    }
}
