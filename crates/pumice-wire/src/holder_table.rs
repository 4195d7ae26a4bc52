//! The table in which workers and the XDP program cache the holders of plain flows.

use crate::{EndpointId, Incarnation, Packet, SequenceNumber, TcpFlags, Tuple, hash_tuple};

/// The slots of a [`HolderBucket`].
pub const HOLDER_BUCKET_LENGTH: usize = 5;
/// The base-2 logarithm of the unit of a guess's time, in nanoseconds: 268 ms.
const GUESS_TIME_SHIFT: u32 = 28;
/// A bucket allows one guess in this many units. A repeated segment follows sooner than that.
const GUESS_INTERVAL: u16 = 9;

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
#[repr(C)]
pub struct HolderBucket<Word, HalfWord> {
    /// Each is a [`HolderEntry`].
    pub entries: [Word; HOLDER_BUCKET_LENGTH],
    /// The [`SequenceTag`] of each entry.
    pub tags: [HalfWord; HOLDER_BUCKET_LENGTH],
    /// 16 bits each of the key and of the time of the latest guess, or 0.
    guess: HalfWord,
}

impl<Word: SharedInteger<u64>, HalfWord: SharedInteger<u32>> HolderBucket<Word, HalfWord> {
    /// The index of the entry that has `key`.
    #[inline(always)]
    pub fn find_index(&self, key: HolderEntry) -> Option<usize> {
        (self.entries.iter()).position(|slot| HolderEntry(slot.get()).has_key(key))
    }

    /// The index for an entry with `key`: its own, a vacant one, or else one that `rotation` selects.
    #[inline(always)]
    pub fn select_index(&self, key: HolderEntry, rotation: usize) -> usize {
        (self.find_index(key))
            .or_else(|| self.entries.iter().position(|slot| slot.get() == 0))
            .unwrap_or(rotation % HOLDER_BUCKET_LENGTH)
    }

    /// Stores `entry` at `index`. A changed entry loses its tag.
    #[inline(always)]
    pub fn store_entry(&self, index: usize, entry: HolderEntry) {
        if let (Some(slot), Some(tag)) = (self.entries.get(index), self.tags.get(index))
            && slot.get() != entry.0
        {
            tag.set(0);
            slot.set(entry.0);
        }
    }

    /// Returns whether a segment that [allows it](allows_guess), and whose `key` has no entry, may go to its best
    /// candidate without a query.
    ///
    /// A flow gets one guess, since that candidate may have crashed: its next miss is a query, whose answer is
    /// cached. No guess creates an entry, so no payload follows one.
    #[inline(always)]
    pub fn admit_guess(&self, key: HolderEntry, now_nanos: u64) -> bool {
        let (fingerprint, time) = ((key.0 >> 48) as u16, (now_nanos >> GUESS_TIME_SHIFT) as u16);
        let previous = self.guess.get();
        let is_admitted = previous == 0
            || (previous >> 16) as u16 != fingerprint
                && time.wrapping_sub(previous as u16) >= GUESS_INTERVAL;
        if is_admitted {
            (self.guess).set((u32::from(fingerprint) << 16 | u32::from(time)).max(1));
        }
        is_admitted
    }
}

/// Whether `packet` is a bare ACK, from which a wrong candidate learns no more than from a query.
#[inline(always)]
pub fn allows_guess(packet: &Packet<'_>) -> bool {
    let control_flags = TcpFlags::ACK | TcpFlags::SYN | TcpFlags::FIN | TcpFlags::RST;
    packet.payload.is_empty() && packet.get_flags() & control_flags == TcpFlags::ACK
}

/// A 32-bit fingerprint of a plain peer's tuple, and the identifier of its holder. 0 is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderEntry(pub u64);

impl HolderEntry {
    const KEY_MASK: u64 = u64::MAX << 32;

    /// The index of the bucket of `tuple`, and its key, which is an entry without a holder.
    #[inline(always)]
    pub fn locate(seed: u64, bucket_count: u32, tuple: &Tuple) -> (u32, Self) {
        let hash = hash_tuple(seed, tuple);
        let index = (u64::from(hash as u32) * u64::from(bucket_count)) >> 32;
        (index as u32, Self(hash & Self::KEY_MASK))
    }

    /// Whether this is an entry for the tuple of `key`.
    #[inline(always)]
    pub fn has_key(self, key: Self) -> bool {
        self.0 & Self::KEY_MASK == key.0 && self.0 != 0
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

/// The `SND.NXT` of a connection's inside end plus that end's incarnation, or 0 if it is unknown.
/// It tells that connection from any other on the same tuple. After a claim it has an earlier `SND.NXT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceTag(pub u32);

impl SequenceTag {
    /// A segment that ends at most this far before `SND.NXT` is a retransmission.
    const MAX_FLIGHT: u32 = 1 << 24;

    /// How far an acknowledgment may be behind the tag, and ahead of it, for [`Self::covers`]. The first is
    /// Linux's default limit of a send buffer. Beyond either, a query renews the tag.
    const COVERED_DISTANCES: [u32; 2] = [1 << 22, 1 << 18];

    /// Whether a segment with `acknowledgment` is of the connection that the tag has seen at `incarnation`. An entry
    /// outlives its connection and its holder's process, so a payload follows it only then.
    #[inline(always)]
    pub fn covers(self, incarnation: Incarnation, acknowledgment: SequenceNumber) -> bool {
        let [behind, ahead] = Self::COVERED_DISTANCES;
        let offset = (acknowledgment.0.wrapping_add(incarnation.0)).wrapping_sub(self.0);
        self.0 != 0 && offset.wrapping_add(behind) <= behind + ahead
    }

    /// The tag after `incarnation` has claimed a segment with `acknowledgment`, if it changes.
    #[inline(always)]
    pub fn renew(self, incarnation: Incarnation, acknowledgment: SequenceNumber) -> Option<Self> {
        (!self.covers(incarnation, acknowledgment))
            .then_some(Self(acknowledgment.0.wrapping_add(incarnation.0)))
    }

    /// The tag after `incarnation` has sent a segment with `flags` that ends at `end`, if it changes.
    #[inline(always)]
    pub fn advance(
        self,
        incarnation: Incarnation,
        flags: TcpFlags,
        end: SequenceNumber,
    ) -> Option<Self> {
        let tag = end.0.wrapping_add(incarnation.0);
        let is_new = self.0 == 0
            || flags.contains(TcpFlags::SYN)
            || self.0.wrapping_sub(tag) > Self::MAX_FLIGHT;
        // An RST takes its sequence number from the segment that it answers.
        (is_new && !flags.contains(TcpFlags::RST)).then_some(Self(tag))
    }

    /// The incarnation whose `SND.NXT` is `acknowledgment`. For another connection's, it is random.
    pub fn derive_incarnation(self, acknowledgment: u32) -> Option<Incarnation> {
        (self.0 != 0).then_some(Incarnation(self.0.wrapping_sub(acknowledgment)))
    }
}

#[cfg(test)]
mod tests {
    use core::sync::atomic::{AtomicU32, AtomicU64};

    use super::*;

    #[test]
    fn tag_covers_one_in_a_thousand_acknowledgments() {
        let (incarnation, number) = (Incarnation(77), SequenceNumber(5));
        let tag = SequenceTag(0).renew(incarnation, number).unwrap();
        let numbers = (0..=u32::MAX).step_by(1 << 12).map(SequenceNumber);
        let covered_count = numbers.filter(|&own| tag.covers(incarnation, own)).count();
        assert_eq!((1 << 20) / covered_count, 963);
        assert!(tag.covers(incarnation, number) && !tag.covers(Incarnation(1 << 30), number));
        assert!(!SequenceTag(0).covers(Incarnation(0), SequenceNumber(0)));
    }

    #[test]
    fn flow_gets_one_guess_and_its_bucket_one_in_two_seconds() {
        let bucket = HolderBucket::<AtomicU64, AtomicU32>::default();
        let admit_guess = |fingerprint: u64, now_millis: u64| {
            bucket.admit_guess(HolderEntry(fingerprint << 48), now_millis * 1_000_000)
        };
        assert!(admit_guess(1, 260));
        assert!(!admit_guess(1, 261) && !admit_guess(2, 2260));
        assert!(!admit_guess(1, 60_000));
        assert!(admit_guess(2, 60_000));
    }
}
