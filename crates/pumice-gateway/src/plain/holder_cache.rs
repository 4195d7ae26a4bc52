//! A lossy map from a plain peer's tuple to the endpoint that probably holds its flow.
//!
//! An entry is only a hint, because an endpoint returns a segment that is not its own. So an entry
//! is one atomic word, a [`HolderEntry`], with no tuple, timer or lock. All
//! workers and the XDP program share the table. A closed flow's entry stays until it is overwritten.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pumice_wire::{EndpointId, HolderEntry, Tuple};

const BUCKET_LENGTH: usize = HolderEntry::BUCKET_LENGTH;

/// The memory of a [`HolderCache`]: zeroed words, a positive multiple of 8 in number.
pub type HolderSlots = Arc<dyn AsRef<[AtomicU64]> + Send + Sync>;

/// A handle of the table. Clones share its entries.
#[derive(Clone)]
pub struct HolderCache {
    slots: HolderSlots,
    seed: u64,
    /// Rotates, so that two live flows of one bucket do not keep evicting each other.
    next_victim: usize,
}

impl HolderCache {
    /// A table on the heap with at least `capacity` entries. `seed` is secret.
    pub fn new(capacity: usize, seed: u64) -> Self {
        let slot_count = capacity.max(1).next_multiple_of(BUCKET_LENGTH);
        let slots = Vec::from_iter((0..slot_count).map(|_| AtomicU64::new(0)));
        Self::from_slots(Arc::new(slots), seed)
    }

    /// A table in `slots`, which another reader may share.
    pub fn from_slots(slots: HolderSlots, seed: u64) -> Self {
        Self {
            slots,
            seed,
            next_victim: 0,
        }
    }

    #[inline]
    pub(crate) fn find_entry(&self, tuple: &Tuple) -> Option<HolderEntry> {
        let (bucket, key) = self.locate_bucket(tuple);
        bucket
            .iter()
            .map(|slot| HolderEntry(slot.load(Relaxed)))
            .find(|entry| entry.has_key(key))
    }

    pub(crate) fn insert(&mut self, tuple: &Tuple, holder_id: EndpointId, is_confirmed: bool) {
        self.next_victim = (self.next_victim + 1) % BUCKET_LENGTH;
        let (bucket, key) = self.locate_bucket(tuple);
        // Slots fill in order, so an entry with the key precedes every empty one.
        let is_usable = |bits| bits == 0 || HolderEntry(bits).has_key(key);
        let slot = bucket.iter().find(|slot| is_usable(slot.load(Relaxed)));
        (slot.unwrap_or(&bucket[self.next_victim]))
            .store(key.with_holder(holder_id, is_confirmed).0, Relaxed);
    }

    pub(crate) fn clear(&self) {
        (*self.slots)
            .as_ref()
            .iter()
            .for_each(|slot| slot.store(0, Relaxed));
    }

    #[inline]
    fn locate_bucket(&self, tuple: &Tuple) -> (&[AtomicU64; BUCKET_LENGTH], HolderEntry) {
        let (buckets, _) = (*self.slots).as_ref().as_chunks();
        let (index, key) = HolderEntry::locate(self.seed, buckets.len() as u32, tuple);
        (&buckets[index as usize], key)
    }
}
