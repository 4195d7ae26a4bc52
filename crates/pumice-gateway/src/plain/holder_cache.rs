//! A lossy map from a plain peer's tuple to the endpoint that probably holds its flow.
//!
//! An entry is only a hint, because an endpoint returns a segment that is not its own. So an entry
//! is one atomic word, a [`HolderEntry`], with no tuple, timer or lock. All workers and the XDP
//! program share the table. A closed flow's entry stays until it is overwritten.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use pumice_wire::{
    EndpointId, HOLDER_BUCKET_LENGTH, HolderBucket, HolderEntry, Incarnation, Instant, Packet,
    SegmentSummary, SequenceNumber, SequenceTag, Tuple,
};

type Bucket = HolderBucket<AtomicU64, AtomicU32>;

/// The memory of a [`HolderCache`]: at least one bucket, all zeroed.
pub type HolderSlots = Arc<dyn AsRef<[Bucket]> + Send + Sync>;

/// A handle of the table. Clones share its entries.
#[derive(Clone)]
pub struct HolderCache {
    slots: HolderSlots,
    seed: u64,
    /// Selects the entry that a full bucket loses, so that two live flows of one bucket do not keep evicting each other.
    rotation: usize,
}

impl HolderCache {
    /// A table on the heap with at least `capacity` entries. It is `None` if the memory is refused. `seed`
    /// is secret.
    pub fn try_new(capacity: usize, seed: u64) -> Option<Self> {
        let bucket_count = capacity.max(1).div_ceil(HOLDER_BUCKET_LENGTH);
        let mut buckets = Vec::new();
        buckets.try_reserve_exact(bucket_count).ok()?;
        buckets.resize_with(bucket_count, Bucket::default);
        Some(Self::from_slots(Arc::new(buckets), seed))
    }

    /// A table in `slots`, which another reader may share.
    pub fn from_slots(slots: HolderSlots, seed: u64) -> Self {
        Self {
            slots,
            seed,
            rotation: 0,
        }
    }

    #[inline]
    pub(crate) fn find_holder(&self, tuple: &Tuple) -> Option<EndpointId> {
        Some(self.find_slot(tuple)?.0)
    }

    /// The cached holder of `segment`'s tuple, and the incarnation that has sent exactly what
    /// `segment` acknowledges. That incarnation is a random number if there is none.
    pub(crate) fn identify_sender(
        &self,
        segment: &SegmentSummary,
    ) -> Option<(EndpointId, Incarnation)> {
        let (holder_id, slot) = self.find_slot(&segment.tuple)?;
        let tag = SequenceTag(slot.load(Relaxed));
        Some((holder_id, tag.derive_incarnation(segment.acknowledgment?)?))
    }

    pub(crate) fn insert(&mut self, tuple: &Tuple, holder_id: EndpointId) {
        self.rotation = self.rotation.wrapping_add(1);
        let (bucket, key) = self.locate_bucket(tuple);
        bucket.store_entry(
            bucket.select_index(key, self.rotation),
            key.with_holder(holder_id),
        );
    }

    /// Caches the endpoint whose `incarnation` has claimed `segment`.
    pub(crate) fn record_claim(
        &mut self,
        segment: &SegmentSummary,
        holder_id: EndpointId,
        incarnation: Incarnation,
    ) {
        self.insert(&segment.tuple, holder_id);
        if let Some((_, slot)) = self.find_slot(&segment.tuple)
            && let Some(number) = segment.acknowledgment
            && let Some(tag) =
                SequenceTag(slot.load(Relaxed)).renew(incarnation, SequenceNumber(number))
        {
            slot.store(tag.0, Relaxed);
        }
    }

    /// Whether the tag of the entry for a peer's `packet` [covers](SequenceTag::covers) it.
    #[inline]
    pub(crate) fn covers_packet(&self, packet: &Packet<'_>, incarnation: Incarnation) -> bool {
        self.find_slot(&packet.tuple).is_some_and(|(_, slot)| {
            SequenceTag(slot.load(Relaxed)).covers(incarnation, packet.get_acknowledgment())
        })
    }

    /// Removes the entry of `tuple` if it names `holder_id`.
    pub(crate) fn remove_entry(&self, tuple: &Tuple, holder_id: EndpointId) {
        let (bucket, key) = self.locate_bucket(tuple);
        for slot in &bucket.entries {
            _ = slot.compare_exchange(key.with_holder(holder_id).0, 0, Relaxed, Relaxed);
        }
    }

    /// See [`HolderBucket::admit_guess`].
    pub(crate) fn admit_guess(&self, now: Instant, tuple: &Tuple) -> bool {
        let (bucket, key) = self.locate_bucket(tuple);
        bucket.admit_guess(key, now.as_micros().wrapping_mul(1000))
    }

    /// Records `packet`, which goes to a plain peer, if its sender is the cached holder.
    #[inline]
    pub(crate) fn record_sent(
        &self,
        packet: &Packet<'_>,
        sender_id: EndpointId,
        incarnation: Incarnation,
    ) {
        let (flags, end) = (packet.get_flags(), packet.get_end_sequence());
        if let Some((holder_id, slot)) = self.find_slot(&packet.tuple.reverse())
            && holder_id == sender_id
            && let Some(tag) = SequenceTag(slot.load(Relaxed)).advance(incarnation, flags, end)
        {
            slot.store(tag.0, Relaxed);
        }
    }

    #[cfg(feature = "fault-injection")]
    pub(crate) fn clear(&self) {
        let buckets = (*self.slots).as_ref().iter();
        (buckets.flat_map(|bucket| &bucket.entries)).for_each(|slot| slot.store(0, Relaxed));
    }

    /// The holder of `tuple`, and the slot of its [`SequenceTag`].
    #[inline]
    fn find_slot(&self, tuple: &Tuple) -> Option<(EndpointId, &AtomicU32)> {
        let (bucket, key) = self.locate_bucket(tuple);
        let entries = (bucket.entries.iter()).map(|slot| HolderEntry(slot.load(Relaxed)));
        let (entry, slot) = entries
            .zip(&bucket.tags)
            .find(|(entry, _)| entry.has_key(key))?;
        Some((entry.get_holder_id(), slot))
    }

    #[inline]
    fn locate_bucket(&self, tuple: &Tuple) -> (&Bucket, HolderEntry) {
        let buckets = (*self.slots).as_ref();
        let (index, key) = HolderEntry::locate(self.seed, buckets.len() as u32, tuple);
        (&buckets[index as usize], key)
    }
}
