//! The sessions of one layout on the heap: dense entries, and a sharded index of their positions.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use pumice_memory::hash_index::HashIndex;
use pumice_memory::prefetch::prefetch_value;
use pumice_wire::SessionId;

use super::chunked_vec::ChunkedVec;
use super::packing::Layout;
use super::store::{Position, Region, SessionStore};
use crate::Session;

/// The most entries of an index shard at full capacity. It bounds the time of one rehash.
const SHARD_LENGTH: usize = 1 << 15;

#[derive(Clone, Copy)]
struct Entry<L> {
    session_id: SessionId,
    last_use_millis: u32,
    layout: L,
}

type Regions<L> = [ChunkedVec<Entry<L>>; 2];

pub(super) struct HeapStore<L> {
    regions: Regions<L>,
    index: HashIndex,
    hasher: FixedState,
}

impl<L: Layout> HeapStore<L> {
    pub fn new(capacity: usize, seed: u64) -> Self {
        Self {
            regions: Region::ALL.map(|_| ChunkedVec::new()),
            index: HashIndex::new(capacity.div_ceil(SHARD_LENGTH)),
            hasher: FixedState::with_seed(seed),
        }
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
        (self.index).replace(self.hasher.hash_one(session_id), old.0, new.0);
    }
}

impl<L: Layout> SessionStore for HeapStore<L> {
    fn get_length(&self, region: Region) -> usize {
        self.regions[region as usize].len()
    }

    fn get_allocated_bytes(&self) -> usize {
        let region_bytes = self.regions.iter().map(ChunkedVec::get_allocated_bytes);
        region_bytes.sum::<usize>() + self.index.get_allocated_bytes()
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
        for position in self
            .index
            .iter_values(self.hasher.hash_one(session_id))
            .map(Position)
        {
            let entry = get_entry(&self.regions, position);
            if entry.session_id == session_id && is_match(entry.layout.unpack(session_id)) {
                return Some(position);
            }
        }
        None
    }

    fn prefetch_entries(&self, session_ids: &[SessionId]) {
        // Each loop prefetches one level of indirection for all `session_ids`, so their cache misses overlap.
        if self.regions.iter().all(|entries| entries.len() == 0) {
            return;
        }
        let hashes = session_ids.iter().map(|id| self.hasher.hash_one(id));
        hashes.clone().for_each(|hash| self.index.prefetch(hash));
        for value in hashes.filter_map(|hash| self.index.iter_values(hash).next()) {
            prefetch_value(get_entry(&self.regions, Position(value)));
        }
    }

    fn insert(&mut self, session: &Session, now_millis: u32) -> bool {
        let Some(layout) = L::pack(session) else {
            return false;
        };
        let entry = Entry {
            session_id: session.session_id,
            last_use_millis: now_millis,
            layout,
        };
        let position = self.push_entry(Region::Open, entry);
        (self.index).insert(self.hasher.hash_one(session.session_id), position.0);
        true
    }

    fn mark_closing(&mut self, position: Position) {
        let entry = *get_entry(&self.regions, position);
        let new_position = self.push_entry(Region::Closing, entry);
        self.update_index(entry.session_id, position, new_position);
        self.fill_vacancy(position);
    }

    fn remove(&mut self, position: Position) {
        let session_id = get_entry(&self.regions, position).session_id;
        (self.index).remove(self.hasher.hash_one(session_id), position.0);
        self.fill_vacancy(position);
    }

    fn release_memory(&mut self) {
        (self.regions.iter_mut()).for_each(ChunkedVec::release_empty_chunks);
    }
}

#[inline]
fn get_entry<L>(regions: &Regions<L>, position: Position) -> &Entry<L> {
    let (region, index) = position.split();
    &regions[region as usize][index]
}
