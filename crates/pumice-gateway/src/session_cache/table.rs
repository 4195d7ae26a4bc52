//! The timeouts and the eviction policy of one store.

use std::time::Duration;

use arrayvec::ArrayVec;
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{Instant, SessionId};

use super::store::{Position, Region, SessionStore};
use super::{CachedFlow, Usage};
use crate::Session;

/// The most entries that one step of a sweep examines.
const SWEEP_STEP_LENGTH: usize = 1024;
/// A region is swept this often in each timeout.
const SWEEPS_PER_TIMEOUT: u32 = 4;
/// A capacity eviction takes the least recently used of this many entries.
const EVICTION_SAMPLE_COUNT: usize = 8;
/// How long a closing session stays unused. The last ACK comes within a round trip.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long, a segment begins a new exchange.
const IDLE_MILLIS: u32 = 1000;
/// A use is at most this long after `now`. One that seems later is weeks old, from before a pause.
const MAX_LEAD_MILLIS: u32 = 10_000;
/// Ages are differences of 32-bit millisecond counts, which overflow after 49 days.
const MAX_TIMEOUT: Duration = Duration::from_secs(14 * 24 * 3600);

/// The progress of the sweep of one region.
struct Sweep {
    timeout: Duration,
    /// Moves downward, so that the entry that fills a removed one's index was already examined.
    cursor: usize,
    /// The entry count when the cursor last wrapped. Pacing by the current count would slow a
    /// sweep down as it removes entries.
    pass_length: usize,
    last_step_at: Instant,
}

pub(super) struct Table<S: ?Sized> {
    /// By [`Region`].
    sweeps: [Sweep; 2],
    pub store: S,
}

impl<S: SessionStore> Table<S> {
    pub fn new(store: S, idle_timeout: Duration) -> Self {
        let sweeps = [MAX_TIMEOUT, CLOSING_TIMEOUT].map(|limit| Sweep {
            timeout: idle_timeout.min(limit),
            cursor: 0,
            pass_length: 0,
            last_step_at: Instant::ZERO,
        });
        Self { sweeps, store }
    }
}

impl<S: SessionStore + ?Sized> Table<S> {
    pub fn len(&self) -> usize {
        self.store.get_length(Region::Open) + self.store.get_length(Region::Closing)
    }

    #[cfg(feature = "fault-injection")]
    pub fn iter(&self) -> impl Iterator<Item = Session> {
        Region::ALL.into_iter().flat_map(move |region| {
            (0..self.store.get_length(region))
                .map(move |index| self.store.get_session(Position::new(region, index)))
        })
    }

    #[cfg(feature = "fault-injection")]
    pub fn clear(&mut self) {
        for region in Region::ALL {
            for index in (0..self.store.get_length(region)).rev() {
                self.store.remove(Position::new(region, index));
            }
        }
        self.store.release_memory();
    }

    /// Up to `max_count` entries of `region` below `end_index`, and the index of the lowest.
    pub fn scan(
        &self,
        now: Instant,
        region: Region,
        end_index: usize,
        max_count: usize,
    ) -> (Vec<CachedFlow>, usize) {
        let end_index = end_index.min(self.store.get_length(region));
        let start_index = end_index.saturating_sub(max_count);
        let flows = (start_index..end_index).rev().map(|index| {
            let position = Position::new(region, index);
            CachedFlow {
                session: self.store.get_session(position),
                idle_time: Duration::from_millis(self.get_age_millis(now, position).into()),
                is_closing: region == Region::Closing,
            }
        });
        (flows.collect(), start_index)
    }

    /// The first result of `select` among the sessions with `session_id`, and that one's position.
    #[inline]
    pub fn find<T>(
        &self,
        session_id: SessionId,
        select: &impl Fn(Session) -> Option<T>,
    ) -> Option<(Position, T)> {
        let mut result = None;
        let position = self.store.find_position(session_id, &mut |session| {
            result = select(session);
            result.is_some()
        });
        position.zip(result)
    }

    /// Like [`Self::find`], and records the use of that session.
    #[inline]
    pub fn touch<T>(
        &mut self,
        now: Instant,
        session_id: SessionId,
        usage: Usage,
        select: &impl Fn(Session) -> Option<T>,
    ) -> Option<T> {
        let (position, result) = self.find(session_id, select)?;
        if usage == Usage::Active && self.get_age_millis(now, position) >= IDLE_MILLIS {
            return None;
        }
        self.store.record_use(position, now.as_millis() as u32);
        if usage == Usage::Closing && position.split().0 == Region::Open {
            self.store.mark_closing(position);
        }
        Some(result)
    }

    pub fn mark_idle(&mut self, now: Instant, session_id: SessionId) {
        if let Some((position, ())) = self.find(session_id, &|_| Some(())) {
            (self.store).record_use(position, (now.as_millis() as u32).wrapping_sub(IDLE_MILLIS));
        }
    }

    /// Removes a closing session if there is one, and otherwise one that was not used recently.
    pub fn evict(&mut self, now: Instant) {
        let region = match self.store.get_length(Region::Closing) {
            0 => Region::Open,
            _ => Region::Closing,
        };
        let oldest = (0..EVICTION_SAMPLE_COUNT)
            .filter_map(|_| {
                let position = self.advance_cursor(region)?;
                Some((self.get_age_millis(now, position), position))
            })
            .max_by_key(|&(age_millis, _)| age_millis);
        if let Some((_, position)) = oldest {
            self.store.remove(position);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (Region::ALL.into_iter())
            .filter_map(|region| self.get_step_deadline(region))
            .min()
    }

    /// Runs one step of each sweep that is due.
    pub fn sweep(&mut self, now: Instant) {
        for region in Region::ALL {
            if (self.get_step_deadline(region)).is_some_and(|deadline| deadline <= now) {
                self.sweep_region(now, region);
            }
        }
        self.store.release_memory();
    }

    fn sweep_region(&mut self, now: Instant, region: Region) {
        let sweep = &mut self.sweeps[region as usize];
        sweep.last_step_at = now;
        let timeout_millis = sweep.timeout.as_millis() as u32;
        for index in 0..self.store.get_length(region).min(SWEEP_STEP_LENGTH) {
            if index % BATCH_LENGTH == 0 {
                self.prefetch_expired(now, region, timeout_millis);
            }
            if let Some(position) = self.advance_cursor(region)
                && self.get_age_millis(now, position) >= timeout_millis
            {
                self.store.remove(position);
            }
        }
    }

    /// Starts to load the index entries of the expired sessions among the next ones under the cursor.
    fn prefetch_expired(&self, now: Instant, region: Region, timeout_millis: u32) {
        let end_index = (self.sweeps[region as usize].cursor).min(self.store.get_length(region));
        let session_ids: ArrayVec<_, BATCH_LENGTH> = (end_index.saturating_sub(BATCH_LENGTH)
            ..end_index)
            .map(|index| Position::new(region, index))
            .filter(|&position| self.get_age_millis(now, position) >= timeout_millis)
            .map(|position| self.store.get_session(position).session_id)
            .collect();
        self.store.prefetch_entries(&session_ids);
    }

    fn get_step_deadline(&self, region: Region) -> Option<Instant> {
        let length = Some(self.store.get_length(region)).filter(|&length| length > 0)?;
        let sweep = &self.sweeps[region as usize];
        let step_count = length.max(sweep.pass_length).div_ceil(SWEEP_STEP_LENGTH) as u32;
        let interval = sweep.timeout / (SWEEPS_PER_TIMEOUT * step_count);
        Some(sweep.last_step_at + interval.max(Duration::from_micros(100)))
    }

    /// The next position under the cursor, or `None` if `region` is empty.
    fn advance_cursor(&mut self, region: Region) -> Option<Position> {
        let length = self.store.get_length(region);
        let last_index = length.checked_sub(1)?;
        let sweep = &mut self.sweeps[region as usize];
        if sweep.cursor == 0 {
            sweep.pass_length = length;
        }
        sweep.cursor = sweep.cursor.wrapping_sub(1).min(last_index);
        Some(Position::new(region, sweep.cursor))
    }

    /// It is 0 if another forwarder has used the entry after `now`.
    fn get_age_millis(&self, now: Instant, position: Position) -> u32 {
        let age_millis = (now.as_millis() as u32).wrapping_sub(self.store.get_last_use(position));
        match age_millis.wrapping_neg() {
            ..=MAX_LEAD_MILLIS => 0,
            _ => age_millis,
        }
    }
}
