//! The table in which workers and the XDP program cache the holders of plain flows.

use crate::{
    EndpointId, Packet, SequenceNumber, SequenceTag, TaggedEntry, TcpFlags, Tuple, hash_tuple,
};

/// The slots of a [`HolderBucket`].
pub const HOLDER_BUCKET_LENGTH: usize = 4;
/// A bucket allows one guess in this time. A repeated segment follows sooner than that.
const GUESS_INTERVAL_NANOS: u64 = 2_400_000_000;

/// The bits of a TCP entry's fingerprint. A payload of another tuple must match the entry's numbers too.
pub const TCP_KEY_LENGTH: u32 = 22;
/// The bits of a UDP entry's fingerprint.
pub const UDP_KEY_LENGTH: u32 = 32;
/// The base-2 logarithm of a region of sequence numbers: 4 MiB, which is Linux's default limit of a send buffer.
const REGION_SHIFT: u32 = TCP_KEY_LENGTH;
const REGION_MASK: u32 = u32::MAX >> REGION_SHIFT;

/// An atomic integer with relaxed access. BPF cannot compile those of the standard library.
pub trait SharedInteger<T> {
    /// The value.
    fn get(&self) -> T;
    /// Replaces the value.
    fn set(&self, value: T);
}

#[cfg(feature = "std")]
macro_rules! implement_shared_integer {
    ($atomic:ident, $integer:ty) => {
        impl SharedInteger<$integer> for core::sync::atomic::$atomic {
            #[inline(always)]
            fn get(&self) -> $integer {
                self.load(core::sync::atomic::Ordering::Relaxed)
            }

            #[inline(always)]
            fn set(&self, value: $integer) {
                self.store(value, core::sync::atomic::Ordering::Relaxed);
            }
        }
    };
}
#[cfg(feature = "std")]
implement_shared_integer!(AtomicU32, u32);
#[cfg(feature = "std")]
implement_shared_integer!(AtomicU64, u64);

/// One cache line of the table. Any of its slots may hold a tuple.
#[derive(Default)]
#[repr(C, align(64))]
pub struct HolderBucket<Word> {
    /// Each is a [`HolderEntry`]. At most one has no holder, and records a guess.
    pub entries: [Word; HOLDER_BUCKET_LENGTH],
    /// The [`SequenceTag`] of each entry, or the time of the guess in nanoseconds.
    pub tags: [Word; HOLDER_BUCKET_LENGTH],
}

impl<Word: SharedInteger<u64>> HolderBucket<Word> {
    /// The index of the entry that has `key`.
    #[inline(always)]
    pub fn find_index<const N: u32>(&self, key: HolderEntry<N>) -> Option<usize> {
        (self.entries.iter()).position(|slot| HolderEntry(slot.get()).has_key(key))
    }

    /// The index of the entry that has the key and the holder of `entry`.
    #[inline(always)]
    pub fn find_holder_index(&self, entry: HolderEntry) -> Option<usize> {
        (self.entries.iter()).position(|slot| HolderEntry(slot.get()).has_key_and_holder(entry))
    }

    /// Stores what `update` returns for the entry at `index`. It writes no unchanged word, since cores share the
    /// cache line.
    #[inline(always)]
    pub fn update_entry(
        &self,
        index: usize,
        update: impl FnOnce(TaggedEntry) -> Option<TaggedEntry>,
    ) -> Option<()> {
        let (entry_slot, tag_slot) = (self.entries.get(index)?, self.tags.get(index)?);
        let old = TaggedEntry {
            entry: HolderEntry(entry_slot.get()),
            tag: SequenceTag(tag_slot.get()),
        };
        let new = update(old)?;
        if new.entry != old.entry {
            entry_slot.set(new.entry.0);
        }
        if new.tag != old.tag {
            tag_slot.set(new.tag.0);
        }
        Some(())
    }

    /// The index for an entry with `key`: its own, a vacant one, or else one that `rotation` selects.
    #[inline(always)]
    pub fn select_index<const N: u32>(&self, key: HolderEntry<N>, rotation: usize) -> usize {
        (self.find_index(key))
            .or_else(|| self.entries.iter().position(|slot| slot.get() == 0))
            .unwrap_or(rotation % HOLDER_BUCKET_LENGTH)
    }

    /// Stores `entry` at `index`. Another tuple or holder loses the tag.
    #[inline(always)]
    pub fn store_entry<const N: u32>(&self, index: usize, entry: HolderEntry<N>) {
        if let (Some(slot), Some(tag)) = (self.entries.get(index), self.tags.get(index))
            && !HolderEntry(slot.get()).has_key_and_holder(entry)
        {
            tag.set(0);
            slot.set(entry.0);
        }
    }

    /// The index for [`Self::store_guess`], if a segment that [allows it](allows_guess), and whose `key` has no
    /// holder, may go to its best candidate without a query.
    ///
    /// A flow gets one guess, since that candidate may have crashed: its next miss is a query, whose answer is
    /// cached.
    #[inline(always)]
    pub fn select_guess_index(&self, key: HolderEntry, now_nanos: u64) -> Option<usize> {
        for (index, (slot, time)) in self.entries.iter().zip(&self.tags).enumerate() {
            let entry: HolderEntry = HolderEntry(slot.get());
            if entry.0 != 0 && !entry.get_holder_id().is_inside() {
                let is_due = now_nanos.saturating_sub(time.get()) >= GUESS_INTERVAL_NANOS;
                return (is_due && !entry.has_key(key)).then_some(index);
            }
        }
        Some(self.select_index(key, (now_nanos >> 10) as usize))
    }

    /// Records a guess for `key` at `index`. It names no holder, so no payload follows it.
    #[inline(always)]
    pub fn store_guess(&self, index: usize, key: HolderEntry, now_nanos: u64) {
        if let (Some(slot), Some(time)) = (self.entries.get(index), self.tags.get(index)) {
            slot.set(key.with_holder(EndpointId::OUTSIDE).0);
            time.set(now_nanos);
        }
    }
}

/// Whether `packet` is a bare ACK, from which a wrong candidate learns no more than from a query.
#[inline(always)]
pub fn allows_guess(packet: &Packet<'_>) -> bool {
    let control_flags = TcpFlags::ACK | TcpFlags::SYN | TcpFlags::FIN | TcpFlags::RST;
    packet.payload.is_empty() && packet.get_flags() & control_flags == TcpFlags::ACK
}

/// The holder of a plain peer's tuple, or 0 for none.
///
/// | bits | field |
/// |---|---|
/// | 0 to 31 | the identifier of the holder |
/// | 32 to 41, for TCP | the region of the peer's latest sequence number |
/// | the highest `KEY_LENGTH` | a fingerprint of the tuple |
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderEntry<const KEY_LENGTH: u32 = TCP_KEY_LENGTH>(pub u64);

impl HolderEntry {
    /// The distance from the entry's region to that of `sequence`.
    #[inline(always)]
    pub(crate) fn count_regions_to(self, sequence: SequenceNumber) -> i32 {
        let start = ((self.0 >> 32) as u32) << REGION_SHIFT;
        sequence.0.wrapping_sub(start).cast_signed() >> REGION_SHIFT
    }

    /// The entry with the region of `sequence`.
    #[inline(always)]
    pub(crate) fn with_region(self, sequence: SequenceNumber) -> Self {
        Self(self.0 & !(u64::from(REGION_MASK) << 32) | u64::from(sequence.0 >> REGION_SHIFT) << 32)
    }
}

impl<const KEY_LENGTH: u32> HolderEntry<KEY_LENGTH> {
    const KEY_MASK: u64 = u64::MAX << (64 - KEY_LENGTH);

    /// The index of the bucket of `tuple`, and its key, which is an entry without a holder.
    #[inline(always)]
    pub fn locate(seed: u64, bucket_count: u32, tuple: &Tuple) -> (u32, Self) {
        Self::split_hash(hash_tuple(seed, tuple), bucket_count)
    }

    /// Like [`Self::locate`], from the result of [`hash_tuple`].
    #[inline(always)]
    pub fn split_hash(hash: u64, bucket_count: u32) -> (u32, Self) {
        let index = (u64::from(hash as u32) * u64::from(bucket_count)) >> 32;
        (index as u32, Self(hash & Self::KEY_MASK))
    }

    /// Whether this is an entry for the tuple of `key`, whichever holder either names.
    #[inline(always)]
    pub fn has_key(self, key: Self) -> bool {
        (self.0 ^ key.0) & Self::KEY_MASK == 0 && self.0 != 0
    }

    /// Whether the entries differ at most in their regions.
    #[inline(always)]
    pub fn has_key_and_holder(self, other: Self) -> bool {
        (self.0 ^ other.0) & (Self::KEY_MASK | u64::from(u32::MAX)) == 0
    }

    /// The entry with this one's key and another holder.
    #[inline(always)]
    #[must_use]
    pub fn with_holder(self, holder_id: EndpointId) -> Self {
        Self(self.0 & Self::KEY_MASK | u64::from(holder_id.0))
    }

    /// The holder.
    #[inline(always)]
    pub fn get_holder_id(self) -> EndpointId {
        EndpointId(self.0 as u32)
    }
}

#[cfg(test)]
mod tests {
    use core::sync::atomic::AtomicU64;

    use super::*;

    #[test]
    fn entry_replaces_that_of_its_tuple_and_no_other() {
        let bucket = HolderBucket::<AtomicU64>::default();
        let create_entry =
            |key: u64, id| <HolderEntry>::with_holder(HolderEntry(key << 48), EndpointId(id));
        for (rotation, (key, id)) in [(1, 1), (2, 1), (2, 1), (1, 2)].into_iter().enumerate() {
            let entry = create_entry(key, id);
            bucket.store_entry(bucket.select_index(entry, rotation), entry);
        }
        assert_eq!(
            bucket.entries.map(|slot| slot.get()),
            [create_entry(1, 2).0, create_entry(2, 1).0, 0, 0]
        );
    }

    #[test]
    fn flow_gets_one_guess_and_its_bucket_one_in_two_seconds() {
        let bucket = HolderBucket::<AtomicU64>::default();
        let admit_guess = |fingerprint: u64, now_millis: u64| {
            let (key, now_nanos) = (HolderEntry(fingerprint << 48), now_millis * 1_000_000);
            (bucket.select_guess_index(key, now_nanos))
                .map(|index| bucket.store_guess(index, key, now_nanos))
                .is_some()
        };
        assert!(admit_guess(1, 260));
        assert!(!admit_guess(1, 261) && !admit_guess(2, 2260));
        assert!(!admit_guess(1, 60_000));
        assert!(admit_guess(2, 60_000));
    }
}
