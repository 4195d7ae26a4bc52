//! A worker's part of a flow table, which it writes while the program reads it.
//!
//! A slot is complete before a link leads to it, and cleared when its entry leaves it. So a reader
//! that follows an outdated link may miss its flow, but finds no removed entry.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use aya::maps::Map;
use pumice_memory::prefetch::prefetch_value;
use pumice_xdp::{
    CHUNK_BYTES, ChainLink, FlowTableLayout, FlowValue, Head, MAX_HEADROOM_CHUNK_COUNT,
    MAX_LOAD_FACTOR, Slot,
};

use super::chunks::ChunkDirectory;
use super::mapped_array::MappedArray;

/// What the workers' parts of one table share.
pub struct FlowTableRoot {
    layout: FlowTableLayout,
    heads: MappedArray<AtomicU32>,
    entry_count: AtomicUsize,
    /// The table's chunks, whose updates a thread other than the workers must publish.
    pub chunks: ChunkDirectory,
}

impl FlowTableRoot {
    /// The entries of all workers.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count.load(Relaxed)
    }

    /// The kernel memory that does not depend on the entry count: the heads and one empty chunk.
    pub fn get_fixed_bytes(&self) -> usize {
        size_of_val(&*self.heads) + CHUNK_BYTES
    }
}

/// The slots of a region, of which the first `length` are in use.
struct Region<V> {
    chunks: Vec<MappedArray<Slot<V>>>,
    length: u32,
}

/// Two dense regions of slots, chained by key. Every link passed leads to an entry.
pub struct FlowTable<V> {
    root: Arc<FlowTableRoot>,
    lane: u8,
    regions: [Region<V>; 2],
}

impl<V: FlowValue> FlowTable<V> {
    /// The parts of `worker_count` workers, each with one published chunk in each region.
    pub(super) fn create_parts(
        [heads, chunks]: [Map; 2],
        layout: FlowTableLayout,
        worker_count: u8,
    ) -> io::Result<(Arc<FlowTableRoot>, Vec<Self>)> {
        let root = Arc::new(FlowTableRoot {
            layout,
            heads: MappedArray::from_map(&heads, layout.bucket_count * u32::from(worker_count))?,
            entry_count: AtomicUsize::new(0),
            chunks: ChunkDirectory::new::<V>(chunks)?,
        });
        let create_part = |lane| {
            let mut part = Self {
                root: root.clone(),
                lane,
                regions: [(); 2].map(|()| Region {
                    chunks: Vec::new(),
                    length: 0,
                }),
            };
            (0..2).try_for_each(|region| part.reserve_headroom(region))?;
            Ok(part)
        };
        let parts = (0..worker_count)
            .map(create_part)
            .collect::<io::Result<_>>()?;
        root.chunks.publish_updates()?;
        Ok((root, parts))
    }

    /// The entries of `region`.
    pub fn get_length(&self, region: u32) -> u32 {
        self.regions[region as usize].length
    }

    /// The kernel memory of this part's chunks.
    pub fn get_allocated_bytes(&self) -> usize {
        (self.regions.iter().map(|region| region.chunks.len())).sum::<usize>() * CHUNK_BYTES
    }

    /// The slot that `link` leads to.
    #[inline]
    pub fn get_slot(&self, link: ChainLink) -> &Slot<V> {
        let (region, index) = link.split();
        let chunk = &self.regions[region as usize].chunks[(index / V::CHUNK_LENGTH) as usize];
        &chunk[(index % V::CHUNK_LENGTH) as usize]
    }

    /// The links of the chain that has the entries with `key`, and others.
    #[inline]
    pub fn iter_chain(&self, key: u64) -> impl Iterator<Item = ChainLink> {
        let skip_end = |link| Some(link).filter(|&link| link != ChainLink::END);
        // Most gateways use one of their two tables, and a head of the other would be a cache miss.
        let first_link = match self.is_empty() {
            true => None,
            false => skip_end(self.load_head(key).find_link(key)),
        };
        std::iter::successors(first_link, move |&link| {
            skip_end(self.get_slot(link).get_next())
        })
    }

    /// Starts to load the first slot of the chain of each of `keys`.
    pub fn prefetch_chains(&self, keys: impl Iterator<Item = u64> + Clone) {
        if self.is_empty() {
            return;
        }
        (keys.clone()).for_each(|key| prefetch_value(self.get_head(key)));
        let links = keys.map(|key| self.load_head(key).find_link(key));
        (links.filter(|&link| link != ChainLink::END))
            .for_each(|link| prefetch_value(self.get_slot(link)));
    }

    /// Appends an entry to `region`. Returns `false` if the part is full or has no memory.
    pub fn insert(&mut self, region: u32, key: u64, value: V, last_use_millis: u32) -> bool {
        let max_length = self.root.layout.bucket_count * MAX_LOAD_FACTOR;
        let is_inserted = self.get_length(0) + self.get_length(1) < max_length
            && self.push_slot(region, key, value, last_use_millis);
        (self.root.entry_count).fetch_add(is_inserted.into(), Relaxed);
        is_inserted
    }

    /// Moves the entry at `link` to the end of `region`, which is not its own, unless there is no memory.
    pub fn move_entry(&mut self, link: ChainLink, region: u32) {
        let slot = self.get_slot(link);
        let (key, value) = (slot.get_key(), slot.read_unverified());
        if self.push_slot(region, key, value, slot.get_last_use()) {
            self.swap_remove(link);
        }
    }

    /// Replaces the entry at `link` with the last one of its region.
    pub fn remove(&mut self, link: ChainLink) {
        self.swap_remove(link);
        self.root.entry_count.fetch_sub(1, Relaxed);
    }

    /// Frees chunks until each region has less than two vacant ones beyond its headroom.
    pub fn release_chunks(&mut self) {
        for (region_number, region) in (0..).zip(&mut self.regions) {
            let needed_length = region.length + get_headroom::<V>(region.length);
            while region.chunks.len() as u32
                >= (needed_length - V::CHUNK_LENGTH / 4).div_ceil(V::CHUNK_LENGTH) + 2
            {
                region.chunks.pop();
                let number = region.chunks.len() as u32;
                let index = (self.root.layout).get_chunk_index(self.lane, region_number, number);
                self.root.chunks.remove_chunk(index);
            }
        }
    }

    #[inline]
    fn is_empty(&self) -> bool {
        self.get_length(0) + self.get_length(1) == 0
    }

    #[inline]
    fn get_head(&self, key: u64) -> &AtomicU32 {
        &self.root.heads[self.root.layout.get_bucket_index(self.lane, key) as usize]
    }

    #[inline]
    fn load_head(&self, key: u64) -> Head {
        Head(self.get_head(key).load(Relaxed))
    }

    fn set_first_link(&self, key: u64, link: ChainLink) {
        (self.get_head(key)).store(self.load_head(key).replace_link(link, key).0, Release);
    }

    fn get_capacity(&self, region: u32) -> u32 {
        self.regions[region as usize].chunks.len() as u32 * V::CHUNK_LENGTH
    }

    fn reserve_headroom(&mut self, region: u32) -> io::Result<()> {
        if self.get_capacity(region)
            < self.get_length(region) + get_headroom::<V>(self.get_length(region))
        {
            let chunks = &mut self.regions[region as usize].chunks;
            let index = (self.root.layout).get_chunk_index(self.lane, region, chunks.len() as u32);
            chunks.push(self.root.chunks.add_chunk(index)?);
        }
        Ok(())
    }

    fn push_slot(&mut self, region: u32, key: u64, mut value: V, last_use_millis: u32) -> bool {
        let index = self.get_length(region);
        if self.reserve_headroom(region).is_err() && index == self.get_capacity(region) {
            return false;
        }
        self.regions[region as usize].length += 1;
        let link = ChainLink::new(region, index);
        value.get_header_mut().next = self.load_head(key).get_link();
        let slot = self.get_slot(link);
        slot.record_use(last_use_millis);
        slot.write(key, &value);
        self.set_first_link(key, link);
        true
    }

    fn swap_remove(&mut self, link: ChainLink) {
        let (slot, (region, _)) = (self.get_slot(link), link.split());
        self.redirect_link(link, slot.get_next());
        let last_link = ChainLink::new(region, self.get_length(region) - 1);
        if last_link != link {
            let last_slot = self.get_slot(last_link);
            slot.record_use(last_slot.get_last_use());
            slot.write(last_slot.get_key(), &last_slot.read_unverified());
            self.redirect_link(last_link, link);
        }
        self.get_slot(last_link).clear();
        self.regions[region as usize].length -= 1;
    }

    /// Replaces `old` with `new` in the head or the slot that precedes it.
    fn redirect_link(&self, old: ChainLink, new: ChainLink) {
        let key = self.get_slot(old).get_key();
        match self.iter_chain(key).take_while(|&link| link != old).last() {
            None => self.set_first_link(key, new),
            Some(link) => {
                let predecessor = self.get_slot(link);
                let mut value = predecessor.read_unverified();
                value.get_header_mut().next = new;
                predecessor.write(predecessor.get_key(), &value);
            }
        }
    }
}

/// The vacant slots that a region of `length` keeps, so that a chunk is published before it is used.
/// That takes up to 20 ms, in which a storm fills more than one.
fn get_headroom<V: FlowValue>(length: u32) -> u32 {
    (length / 8).clamp(
        V::CHUNK_LENGTH / 4,
        MAX_HEADROOM_CHUNK_COUNT * V::CHUNK_LENGTH,
    )
}
