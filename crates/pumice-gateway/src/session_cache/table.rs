//! The sessions of one layout: dense entries, and a sharded index of their positions.

use std::hash::BuildHasher;
use std::time::Duration;

use arrayvec::ArrayVec;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use pumice_wire::prefetch::{BATCH_LENGTH, prefetch_value};
use pumice_wire::{Instant, SessionId};

use super::chunked_vec::ChunkedVec;
use super::packing::Layout;
use super::{CachedFlow, Usage};
use crate::{Session, SessionOffload};

/// The most entries of an index shard at full capacity. It bounds the time of one rehash.
const SHARD_LENGTH: usize = 2048;
/// The most entries that one step of a sweep examines.
const SWEEP_STEP_LENGTH: usize = 1024;
/// A region is swept this often in each timeout.
const SWEEPS_PER_TIMEOUT: u32 = 4;
/// A capacity eviction takes the least recently used of this many entries.
const EVICTION_SAMPLE_COUNT: usize = 8;
/// How long a closing session stays unused. The last ACK comes within a round trip.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(1);
/// Ages are differences of 32-bit millisecond counts, which wrap after 49 days.
const MAX_TIMEOUT: Duration = Duration::from_secs(14 * 24 * 3600);

const OPEN: usize = 0;
const CLOSING: usize = 1;

#[derive(Clone, Copy)]
struct Entry<L> {
    session_id: SessionId,
    last_used_millis: u32,
    layout: L,
}

impl<L: Layout> Entry<L> {
    /// Takes the offload's latest use as this entry's if it is later, and returns the new age.
    fn refresh_age_millis(&mut self, now: Instant, offload: &dyn SessionOffload) -> u32 {
        if let Some(idle_time) = offload.get_idle_time(now, &self.layout.unpack(self.session_id))
            && idle_time.as_millis() < self.get_age_millis(now).into()
        {
            self.last_used_millis =
                (now.as_millis() as u32).wrapping_sub(idle_time.as_millis() as u32);
        }
        self.get_age_millis(now)
    }

    fn get_age_millis(&self, now: Instant) -> u32 {
        (now.as_millis() as u32).wrapping_sub(self.last_used_millis)
    }
}

/// The region in the lowest bit, and the index within it above.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Position(u32);

impl Position {
    fn new(region: usize, index: usize) -> Self {
        Self((index << 1 | region) as u32)
    }

    fn split(self) -> (usize, usize) {
        (self.0 as usize & 1, self.0 as usize >> 1)
    }
}

/// The entries with one timeout. Closing sessions have their own, so a fast sweep finds them
/// without passing over millions of open ones.
struct Region<L> {
    entries: ChunkedVec<Entry<L>>,
    timeout: Duration,
    /// Moves downward, so that the entry that fills a removed one's index was already examined.
    cursor: usize,
    /// The entry count when the cursor last wrapped. Pacing by the current count would slow a
    /// sweep down as it removes entries.
    pass_length: usize,
    last_sweep_at: Instant,
}

impl<L> Region<L> {
    fn get_deadline(&self) -> Option<Instant> {
        let length = Some(self.entries.len()).filter(|&length| length > 0)?;
        let step_count = length.max(self.pass_length).div_ceil(SWEEP_STEP_LENGTH) as u32;
        let interval = self.timeout / (SWEEPS_PER_TIMEOUT * step_count);
        Some(self.last_sweep_at + interval.max(Duration::from_micros(100)))
    }

    /// The next index under the cursor, or `None` if the region is empty.
    fn advance_cursor(&mut self) -> Option<usize> {
        let last_index = self.entries.len().checked_sub(1)?;
        if self.cursor == 0 {
            self.pass_length = self.entries.len();
        }
        self.cursor = self.cursor.wrapping_sub(1).min(last_index);
        Some(self.cursor)
    }
}

pub(super) struct Table<L> {
    regions: [Region<L>; 2],
    /// Empty while the table is, and otherwise `shard_count` long.
    shards: Vec<HashTable<Position>>,
    shard_count: usize,
    hasher: FixedState,
}

impl<L: Layout> Table<L> {
    pub fn new(capacity: usize, idle_timeout: Duration, seed: u64) -> Self {
        let timeouts = [MAX_TIMEOUT, CLOSING_TIMEOUT].map(|limit| idle_timeout.min(limit));
        Self {
            regions: timeouts.map(|timeout| Region {
                entries: ChunkedVec::new(),
                timeout,
                cursor: 0,
                pass_length: 0,
                last_sweep_at: Instant::ZERO,
            }),
            shards: Vec::new(),
            shard_count: capacity.div_ceil(SHARD_LENGTH).next_power_of_two(),
            hasher: FixedState::with_seed(seed),
        }
    }

    pub fn len(&self) -> usize {
        self.regions[OPEN].entries.len() + self.regions[CLOSING].entries.len()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let regions = self.regions.iter();
        regions
            .map(|region| region.entries.get_allocated_bytes())
            .sum::<usize>()
            + self
                .shards
                .iter()
                .map(HashTable::allocation_size)
                .sum::<usize>()
            + size_of_val(self.shards.as_slice())
    }

    pub fn iter(&self) -> impl Iterator<Item = Session> {
        (self.regions.iter())
            .flat_map(|region| region.entries.iter())
            .map(|entry| entry.layout.unpack(entry.session_id))
    }

    /// Up to `max_count` entries of `region` below `end_index`, and the index of the lowest.
    pub fn scan(
        &self,
        now: Instant,
        region: usize,
        end_index: usize,
        max_count: usize,
        offload: &dyn SessionOffload,
    ) -> (Vec<CachedFlow>, usize) {
        let entries = &self.regions[region].entries;
        let end_index = end_index.min(entries.len());
        let start_index = end_index.saturating_sub(max_count);
        let flows = (start_index..end_index).rev().map(|index| {
            let mut entry = entries[index];
            CachedFlow {
                session: entry.layout.unpack(entry.session_id),
                idle_time: Duration::from_millis(entry.refresh_age_millis(now, offload).into()),
                is_closing: region == CLOSING,
            }
        });
        (flows.collect(), start_index)
    }

    /// The hash of `session_id` and the index of its shard.
    #[inline]
    fn locate(&self, session_id: SessionId) -> (u64, usize) {
        let hash = self.hasher.hash_one(session_id);
        (hash, (hash >> 32) as usize & (self.shard_count - 1))
    }

    /// Starts to load the entries of `session_ids`.
    pub fn prefetch_entries(&self, session_ids: &[SessionId]) {
        // Each loop waits for one level of the table, for all sessions together.
        let mut positions = ArrayVec::<_, BATCH_LENGTH>::new();
        for &session_id in session_ids.iter().filter(|_| !self.shards.is_empty()) {
            let (hash, shard_index) = self.locate(session_id);
            positions.extend(
                self.shards[shard_index]
                    .iter_hash(hash)
                    .next()
                    .inspect(|position| prefetch_value(*position)),
            );
        }
        for &position in positions {
            prefetch_value(get_entry(&self.regions, position));
        }
    }

    /// The first result of `select` among the sessions with `session_id`.
    #[inline]
    pub fn find<T>(
        &self,
        session_id: SessionId,
        select: &impl Fn(Session) -> Option<T>,
    ) -> Option<T> {
        self.find_position(session_id, select)
            .map(|(_, result)| result)
    }

    #[inline]
    fn find_position<T>(
        &self,
        session_id: SessionId,
        select: &impl Fn(Session) -> Option<T>,
    ) -> Option<(Position, T)> {
        let (hash, shard_index) = self.locate(session_id);
        self.shards
            .get(shard_index)?
            .iter_hash(hash)
            .find_map(|&position| {
                let entry = get_entry(&self.regions, position);
                if entry.session_id != session_id {
                    return None;
                }
                Some((position, select(entry.layout.unpack(session_id))?))
            })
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
        let (position, result) = self.find_position(session_id, select)?;
        let (region, index) = position.split();
        let entry = &mut self.regions[region].entries[index];
        entry.last_used_millis = now.as_millis() as u32;
        if usage == Usage::Closing && region == OPEN {
            let entry = *entry;
            let new_position = Position::new(CLOSING, self.regions[CLOSING].entries.len());
            self.regions[CLOSING].entries.push(entry);
            self.update_index(session_id, position, new_position);
            self.fill_vacancy(position);
        }
        Some(result)
    }

    /// Adds a session that the table does not have.
    pub fn insert(&mut self, now: Instant, session_id: SessionId, layout: L) {
        if self.shards.is_empty() {
            self.shards.resize_with(self.shard_count, HashTable::new);
        }
        let position = Position::new(OPEN, self.regions[OPEN].entries.len());
        self.regions[OPEN].entries.push(Entry {
            session_id,
            last_used_millis: now.as_millis() as u32,
            layout,
        });
        let (hash, shard_index) = self.locate(session_id);
        let rehash = create_rehasher(&self.hasher, &self.regions);
        self.shards[shard_index].insert_unique(hash, position, rehash);
    }

    /// Removes a closing session if there is one, and otherwise one that was not used recently.
    pub fn evict(&mut self, now: Instant, offload: &mut dyn SessionOffload) {
        let has_closing = self.regions[CLOSING].entries.len() > 0;
        let region_index = if has_closing { CLOSING } else { OPEN };
        let region = &mut self.regions[region_index];
        let oldest = (0..EVICTION_SAMPLE_COUNT)
            .filter_map(|_| {
                let index = region.advance_cursor()?;
                Some((
                    region.entries[index].refresh_age_millis(now, offload),
                    index,
                ))
            })
            .max_by_key(|&(age_millis, _)| age_millis);
        if let Some((_, index)) = oldest {
            self.remove(Position::new(region_index, index), offload);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.regions.iter().filter_map(Region::get_deadline).min()
    }

    /// Runs one step of each sweep that is due.
    pub fn sweep(&mut self, now: Instant, offload: &mut dyn SessionOffload) {
        for region_index in [OPEN, CLOSING] {
            if (self.regions[region_index].get_deadline()).is_some_and(|deadline| deadline <= now) {
                self.sweep_region(now, region_index, offload);
            }
        }
        if self.len() == 0 {
            self.shards = Vec::new();
            self.release_empty_chunks();
        }
    }

    fn sweep_region(
        &mut self,
        now: Instant,
        region_index: usize,
        offload: &mut dyn SessionOffload,
    ) {
        self.regions[region_index].last_sweep_at = now;
        let timeout_millis = self.regions[region_index].timeout.as_millis() as u32;
        for _ in 0..self.regions[region_index]
            .entries
            .len()
            .min(SWEEP_STEP_LENGTH)
        {
            let region = &mut self.regions[region_index];
            if let Some(index) = region.advance_cursor()
                && region.entries[index].get_age_millis(now) >= timeout_millis
                && region.entries[index].refresh_age_millis(now, offload) >= timeout_millis
            {
                self.remove(Position::new(region_index, index), offload);
            }
        }
        self.release_empty_chunks();
    }

    fn release_empty_chunks(&mut self) {
        for region in &mut self.regions {
            region.entries.release_empty_chunks();
        }
    }

    fn remove(&mut self, position: Position, offload: &mut dyn SessionOffload) {
        let entry = get_entry(&self.regions, position);
        offload.remove(&entry.layout.unpack(entry.session_id));
        let (hash, shard_index) = self.locate(entry.session_id);
        let shard = &mut self.shards[shard_index];
        if let Ok(entry) = shard.find_entry(hash, |&other| other == position) {
            entry.remove();
        }
        if shard.len() * 5 < shard.num_buckets() {
            shard.shrink_to_fit(create_rehasher(&self.hasher, &self.regions));
        }
        self.fill_vacancy(position);
    }

    /// Moves the region's last entry to `position`, to which the index no longer refers.
    fn fill_vacancy(&mut self, position: Position) {
        let (region, index) = position.split();
        let entries = &mut self.regions[region].entries;
        if let Some(last_entry) = entries.pop()
            && index < entries.len()
        {
            entries[index] = last_entry;
            let old_position = Position::new(region, entries.len());
            self.update_index(last_entry.session_id, old_position, position);
        }
    }

    fn update_index(&mut self, session_id: SessionId, old: Position, new: Position) {
        let (hash, shard_index) = self.locate(session_id);
        if let Some(position) = self.shards[shard_index].find_mut(hash, |&other| other == old) {
            *position = new;
        }
    }
}

#[inline]
fn get_entry<L>(regions: &[Region<L>; 2], position: Position) -> &Entry<L> {
    let (region, index) = position.split();
    &regions[region].entries[index]
}

fn create_rehasher<L>(hasher: &FixedState, regions: &[Region<L>; 2]) -> impl Fn(&Position) -> u64 {
    |&position| hasher.hash_one(get_entry(regions, position).session_id)
}
