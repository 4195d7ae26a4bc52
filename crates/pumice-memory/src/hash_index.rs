//! A hash index whose lookups can be prefetched.
//!
//! `hashbrown` reads two cache lines for a hit, offers no way to prefetch them, and reads every
//! indexed entry when it grows. `journal/deep-queue.md` has the profile.

use crate::prefetch::prefetch_bytes;

/// One cache line.
const MIN_SLOT_COUNT: usize = 8;

/// A multimap from hashes to 32-bit values, with linear probing. It compares 32 bits of a hash, so the
/// caller verifies the values that it finds. Each shard grows and shrinks alone, which bounds that pause.
#[derive(Debug)]
pub struct HashIndex {
    shards: Box<[Shard]>,
}

#[derive(Debug, Default)]
struct Shard {
    /// None, or a power of two of which between a quarter and three quarters are in use.
    slots: Vec<Slot>,
    length: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Slot {
    /// 0 in a vacant slot.
    tag: u32,
    value: u32,
}

impl HashIndex {
    /// An empty index with `shard_count` shards, or one.
    pub fn new(shard_count: usize) -> Self {
        Self {
            shards: (0..shard_count.max(1)).map(|_| Shard::default()).collect(),
        }
    }

    /// The memory of the slots.
    pub fn get_allocated_bytes(&self) -> usize {
        (self
            .shards
            .iter()
            .map(|shard| size_of_val(&shard.slots[..])))
        .sum()
    }

    /// Starts to load the slots of `hash`.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        let (shard_index, tag) = self.locate(hash);
        let slots = &self.shards[shard_index].slots;
        if let Some(slot) = slots.get(tag as usize & slots.len().wrapping_sub(1)) {
            prefetch_bytes(slot, size_of::<[Slot; MIN_SLOT_COUNT / 2]>());
        }
    }

    /// The values that may have `hash`.
    #[inline]
    pub fn iter_values(&self, hash: u64) -> impl Iterator<Item = u32> {
        let (shard_index, tag) = self.locate(hash);
        (self.shards[shard_index].iter_cluster(tag))
            .filter_map(move |(_, slot)| (slot.tag == tag).then_some(slot.value))
    }

    /// The first value that may have each of `hashes`. Their slots are loaded together.
    #[inline]
    pub fn guess_values(&self, hashes: &[u64]) -> impl Iterator<Item = u32> {
        hashes.iter().for_each(|&hash| self.prefetch(hash));
        (hashes.iter()).filter_map(|&hash| self.iter_values(hash).next())
    }

    /// Adds `value`, even if it is present.
    #[inline]
    pub fn insert(&mut self, hash: u64, value: u32) {
        let (shard_index, tag) = self.locate(hash);
        let shard = &mut self.shards[shard_index];
        shard.length += 1;
        if 4 * shard.length > 3 * shard.slots.len() {
            shard.resize((2 * shard.slots.len()).max(MIN_SLOT_COUNT));
        }
        shard.fill_vacancy(Slot { tag, value });
    }

    /// Replaces one `old_value` of `hash`, if there is one.
    pub fn replace(&mut self, hash: u64, old_value: u32, new_value: u32) {
        let (shard_index, tag) = self.locate(hash);
        let shard = &mut self.shards[shard_index];
        if let Some(index) = shard.find_slot(Slot {
            tag,
            value: old_value,
        }) {
            shard.slots[index].value = new_value;
        }
    }

    /// Removes one `value` of `hash`, and returns whether there was one.
    pub fn remove(&mut self, hash: u64, value: u32) -> bool {
        let (shard_index, tag) = self.locate(hash);
        let shard = &mut self.shards[shard_index];
        let Some(mut vacancy) = shard.find_slot(Slot { tag, value }) else {
            return false;
        };
        // Each later slot of the cluster moves into the vacancy, unless that is before its first index.
        let mask = shard.slots.len() - 1;
        let mut index = (vacancy + 1) & mask;
        while let slot @ Slot { tag: 1.., .. } = shard.slots[index] {
            if index.wrapping_sub(slot.tag as usize) & mask >= index.wrapping_sub(vacancy) & mask {
                shard.slots[std::mem::replace(&mut vacancy, index)] = slot;
            }
            index = (index + 1) & mask;
        }
        shard.slots[vacancy] = Slot::default();
        shard.length -= 1;
        if shard.length == 0 {
            shard.slots = Vec::new();
        } else if 4 * shard.length < shard.slots.len() && shard.slots.len() > MIN_SLOT_COUNT {
            shard.resize(shard.slots.len() / 2);
        }
        true
    }

    #[inline]
    fn locate(&self, hash: u64) -> (usize, u32) {
        let shard_index = ((hash >> 32) * self.shards.len() as u64) >> 32;
        (shard_index as usize, (hash as u32).max(1))
    }
}

impl Shard {
    /// The slots from the first index of `tag` up to the next vacant one, with their indexes.
    #[inline]
    fn iter_cluster(&self, tag: u32) -> impl Iterator<Item = (usize, Slot)> {
        let mask = self.slots.len().wrapping_sub(1);
        (tag as usize..).map_while(move |index| {
            let slot = self.slots.get(index & mask).filter(|slot| slot.tag != 0)?;
            Some((index & mask, *slot))
        })
    }

    #[inline]
    fn find_slot(&self, slot: Slot) -> Option<usize> {
        (self.iter_cluster(slot.tag)).find_map(|(index, other)| (other == slot).then_some(index))
    }

    #[inline]
    fn fill_vacancy(&mut self, slot: Slot) {
        let index =
            (slot.tag as usize + self.iter_cluster(slot.tag).count()) & (self.slots.len() - 1);
        self.slots[index] = slot;
    }

    #[cold]
    fn resize(&mut self, slot_count: usize) {
        let old_slots = std::mem::replace(&mut self.slots, vec![Slot::default(); slot_count]);
        (old_slots.into_iter().filter(|slot| slot.tag != 0))
            .for_each(|slot| self.fill_vacancy(slot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_values_survive_growth_removals_and_shrinking() {
        // Three values share each hash, and the first indexes are at the end of the slots, so clusters wrap.
        let get_hash = |value: u32| u64::from(value / 3 % 2) << 63 | u64::from(!(value / 3 * 5));
        let mut index = HashIndex::new(2);
        (0..600).for_each(|value| index.insert(get_hash(value), value));
        let mut present_values = Vec::from_iter(0..600);
        while !present_values.is_empty() {
            let removed = present_values.swap_remove(7919 % present_values.len());
            index.replace(get_hash(removed), removed, 1000);
            index.remove(get_hash(removed), 1000);
            for value in 0..600 {
                let count = index
                    .iter_values(get_hash(value))
                    .filter(|&other| other == value)
                    .count();
                assert_eq!(
                    count,
                    usize::from(present_values.contains(&value)),
                    "value = {value}"
                );
            }
            assert!(index.get_allocated_bytes() <= 32 * present_values.len() + 64);
        }
        assert_eq!(index.get_allocated_bytes(), 0);
    }
}
