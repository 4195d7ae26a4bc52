//! The sessions of one layout on the heap: dense entries, and a sharded index of their positions.

use std::hash::BuildHasher;

use arrayvec::ArrayVec;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use pumice_memory::prefetch::{BATCH_LENGTH, prefetch_value};
use pumice_wire::SessionId;

use super::chunked_vec::ChunkedVec;
use super::packing::Layout;
use super::store::{Position, Region, SessionStore};
use crate::Session;

/// The most entries of an index shard at full capacity. It bounds the time of one rehash.
const SHARD_LENGTH: usize = 2048;

#[derive(Clone, Copy)]
struct Entry<L> {
    session_id: SessionId,
    last_use_millis: u32,
    layout: L,
}

type Regions<L> = [ChunkedVec<Entry<L>>; 2];

pub(super) struct HeapStore<L> {
    regions: Regions<L>,
    /// Empty while the store is, and otherwise `shard_count` long.
    shards: Vec<HashTable<Position>>,
    shard_count: usize,
    hasher: FixedState,
}

impl<L: Layout> HeapStore<L> {
    pub fn new(capacity: usize, seed: u64) -> Self {
        Self {
            regions: Region::ALL.map(|_| ChunkedVec::new()),
            shards: Vec::new(),
            shard_count: capacity.div_ceil(SHARD_LENGTH).next_power_of_two(),
            hasher: FixedState::with_seed(seed),
        }
    }

    /// The hash of `session_id` and the index of its shard.
    #[inline]
    fn locate(&self, session_id: SessionId) -> (u64, usize) {
        let hash = self.hasher.hash_one(session_id);
        (hash, (hash >> 32) as usize & (self.shard_count - 1))
    }

    fn push_entry(&mut self, region: Region, entry: Entry<L>) -> Position {
        let entries = &mut self.regions[region as usize];
        entries.push(entry);
        Position::new(region, entries.len() - 1)
    }

    /// Moves the region's last entry to `position`, to which the index no longer refers.
    fn fill_vacancy(&mut self, position: Position) {
        let (region, index) = position.split();
        let entries = &mut self.regions[region as usize];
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

impl<L: Layout> SessionStore for HeapStore<L> {
    fn get_length(&self, region: Region) -> usize {
        self.regions[region as usize].len()
    }

    fn get_allocated_bytes(&self) -> usize {
        let region_bytes = self.regions.iter().map(ChunkedVec::get_allocated_bytes);
        let shard_bytes = self.shards.iter().map(HashTable::allocation_size);
        region_bytes.chain(shard_bytes).sum::<usize>() + size_of_val(self.shards.as_slice())
    }

    fn get_session(&self, position: Position) -> Session {
        let entry = get_entry(&self.regions, position);
        entry.layout.unpack(entry.session_id)
    }

    fn get_last_use(&self, position: Position) -> u32 {
        get_entry(&self.regions, position).last_use_millis
    }

    #[inline]
    fn record_use(&mut self, position: Position, now_millis: u32) {
        let (region, index) = position.split();
        self.regions[region as usize][index].last_use_millis = now_millis;
    }

    #[inline(always)]
    fn find_position(
        &self,
        session_id: SessionId,
        is_match: &mut dyn FnMut(Session) -> bool,
    ) -> Option<Position> {
        let (hash, shard_index) = self.locate(session_id);
        for &position in self.shards.get(shard_index)?.iter_hash(hash) {
            let entry = get_entry(&self.regions, position);
            if entry.session_id == session_id && is_match(entry.layout.unpack(session_id)) {
                return Some(position);
            }
        }
        None
    }

    fn prefetch_entries(&self, session_ids: &[SessionId]) {
        // Each loop waits for one level of the store, for all sessions together.
        let mut positions = ArrayVec::<_, BATCH_LENGTH>::new();
        for &session_id in session_ids.iter().filter(|_| !self.shards.is_empty()) {
            let (hash, shard_index) = self.locate(session_id);
            let first_position = self.shards[shard_index].iter_hash(hash).next();
            positions.extend(first_position.inspect(|position| prefetch_value(*position)));
        }
        for &position in positions {
            prefetch_value(get_entry(&self.regions, position));
        }
    }

    fn insert(&mut self, session: &Session, now_millis: u32) -> bool {
        let Some(layout) = L::pack(session) else {
            return false;
        };
        if self.shards.is_empty() {
            self.shards.resize_with(self.shard_count, HashTable::new);
        }
        let entry = Entry {
            session_id: session.session_id,
            last_use_millis: now_millis,
            layout,
        };
        let position = self.push_entry(Region::Open, entry);
        let (hash, shard_index) = self.locate(session.session_id);
        let rehash = create_rehasher(&self.hasher, &self.regions);
        self.shards[shard_index].insert_unique(hash, position, rehash);
        true
    }

    fn mark_closing(&mut self, position: Position) {
        let entry = *get_entry(&self.regions, position);
        let new_position = self.push_entry(Region::Closing, entry);
        self.update_index(entry.session_id, position, new_position);
        self.fill_vacancy(position);
    }

    fn remove(&mut self, position: Position) {
        let (hash, shard_index) = self.locate(get_entry(&self.regions, position).session_id);
        let shard = &mut self.shards[shard_index];
        if let Ok(entry) = shard.find_entry(hash, |&other| other == position) {
            entry.remove();
        }
        if shard.len() * 5 < shard.num_buckets() {
            shard.shrink_to_fit(create_rehasher(&self.hasher, &self.regions));
        }
        self.fill_vacancy(position);
    }

    fn release_memory(&mut self) {
        (self.regions.iter_mut()).for_each(ChunkedVec::release_empty_chunks);
        if self.regions.iter().all(|entries| entries.len() == 0) {
            self.shards = Vec::new();
        }
    }
}

#[inline]
fn get_entry<L>(regions: &Regions<L>, position: Position) -> &Entry<L> {
    let (region, index) = position.split();
    &regions[region as usize][index]
}

fn create_rehasher<L>(hasher: &FixedState, regions: &Regions<L>) -> impl Fn(&Position) -> u64 {
    |&position| hasher.hash_one(get_entry(regions, position).session_id)
}
