//! A lossy map from a plain peer's tuple to the endpoint that probably holds its flow.
//!
//! An entry is only a hint, because an endpoint returns a segment that is not its own. So an entry
//! is one atomic word, a [`HolderEntry`], with no tuple, timer or lock. All workers and the XDP
//! program share the table. A closed flow's entry stays until it is overwritten.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pumice_wire::{
    EndpointId, HOLDER_BUCKET_LENGTH, HolderBucket, HolderEntry, Incarnation, Instant, Packet,
    SegmentSummary, SequenceNumber, SequenceTag, TCP_KEY_LENGTH, TagContext, TaggedEntry, Tuple,
    UDP_KEY_LENGTH,
};

use crate::directory::Endpoint;

type Bucket = HolderBucket<AtomicU64>;

/// The memory of a [`HolderCache`]: at least one bucket, all zeroed.
pub type HolderSlots = Arc<dyn AsRef<[Bucket]> + Send + Sync>;

/// The table of UDP flows, whose entries have no tags.
pub(crate) type UdpHolderCache = HolderCache<UDP_KEY_LENGTH>;

/// A handle of the table. Clones share its entries.
#[derive(Clone)]
pub struct HolderCache<const KEY_LENGTH: u32 = TCP_KEY_LENGTH> {
    slots: HolderSlots,
    seed: u64,
    /// Selects the entry that a full bucket loses, so that two live flows of one bucket do not keep evicting each other.
    rotation: usize,
}

impl<const KEY_LENGTH: u32> HolderCache<KEY_LENGTH> {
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

    pub(crate) fn insert(&mut self, tuple: &Tuple, holder_id: EndpointId) {
        self.rotation = self.rotation.wrapping_add(1);
        let (bucket, key) = self.locate_bucket(tuple);
        bucket.store_entry(
            bucket.select_index(key, self.rotation),
            key.with_holder(holder_id),
        );
    }

    /// Starts to load the bucket of `tuple`.
    #[inline]
    pub(crate) fn prefetch_bucket(&self, tuple: &Tuple) {
        pumice_memory::prefetch::prefetch_value(self.locate_bucket(tuple).0);
    }

    #[cfg(feature = "fault-injection")]
    pub(crate) fn clear(&self) {
        let buckets = (*self.slots).as_ref().iter();
        (buckets.flat_map(|bucket| &bucket.entries)).for_each(|slot| slot.store(0, Relaxed));
    }

    /// The holder of `tuple`, and the slot of its [`SequenceTag`].
    #[inline]
    fn find_slot(&self, tuple: &Tuple) -> Option<(EndpointId, &AtomicU64)> {
        let (bucket, key) = self.locate_bucket(tuple);
        let entries = (bucket.entries.iter()).map(|slot| HolderEntry(slot.load(Relaxed)));
        let (entry, slot) = entries
            .zip(&bucket.tags)
            .find(|(entry, _)| entry.has_key(key))?;
        Some((entry.get_holder_id(), slot)).filter(|(id, _)| id.is_inside())
    }

    #[inline]
    fn locate_bucket(&self, tuple: &Tuple) -> (&Bucket, HolderEntry<KEY_LENGTH>) {
        let buckets = (*self.slots).as_ref();
        let (index, key) = HolderEntry::locate(self.seed, buckets.len() as u32, tuple);
        (&buckets[index as usize], key)
    }
}

impl HolderCache {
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

    /// Caches the `holder` that has claimed `segment`.
    pub(crate) fn record_claim(
        &mut self,
        now: Instant,
        segment: &SegmentSummary,
        holder: &Endpoint,
    ) {
        self.insert(&segment.tuple, holder.get_id());
        if let Some(number) = segment.acknowledgment {
            self.update_tag(now, &segment.tuple, holder, |entry, context| {
                Some(entry.record_claim(context, [segment.sequence, number].map(SequenceNumber)))
            });
        }
    }

    /// Records a peer's `packet`, and returns whether its entry names `holder` and covers it.
    #[inline]
    pub(crate) fn record_received(
        &self,
        now: Instant,
        packet: &Packet<'_>,
        holder: &Endpoint,
    ) -> bool {
        self.update_tag(now, &packet.tuple, holder, |entry, context| {
            entry.record_received(context, packet.into())
        })
    }

    /// Records a client's SYN with `tuple`.
    pub(crate) fn record_syn(&self, tuple: &Tuple) {
        if let Some((_, slot)) = self.find_slot(tuple) {
            slot.store(SequenceTag(slot.load(Relaxed)).clear_range().0, Relaxed);
        }
    }

    /// Removes the entry of `tuple` if it names `holder_id`.
    pub(crate) fn remove_entry(&self, tuple: &Tuple, holder_id: EndpointId) {
        let (bucket, key) = self.locate_bucket(tuple);
        for slot in &bucket.entries {
            let entry = HolderEntry(slot.load(Relaxed));
            if entry.has_key_and_holder(key.with_holder(holder_id)) {
                _ = slot.compare_exchange(entry.0, 0, Relaxed, Relaxed);
            }
        }
    }

    /// Records a guess for `tuple` and returns true, if [`HolderBucket::select_guess_index`] allows one.
    pub(crate) fn admit_guess(&self, now: Instant, tuple: &Tuple) -> bool {
        let ((bucket, key), now_nanos) = (self.locate_bucket(tuple), convert_to_nanos(now));
        (bucket.select_guess_index(key, now_nanos))
            .map(|index| bucket.store_guess(index, key, now_nanos))
            .is_some()
    }

    /// Records `packet`, which goes to a plain peer, if its `sender` is the cached holder.
    #[inline]
    pub(crate) fn record_sent(&self, now: Instant, packet: &Packet<'_>, sender: &Endpoint) {
        self.update_tag(now, &packet.tuple.reverse(), sender, |entry, context| {
            Some(entry.record_sent(context, packet.into()))
        });
    }

    /// Stores what `update` returns, if `holder` is the cached one of `tuple`. Returns whether there is such a tag.
    #[inline]
    fn update_tag(
        &self,
        now: Instant,
        tuple: &Tuple,
        holder: &Endpoint,
        update: impl FnOnce(TaggedEntry, TagContext) -> Option<TaggedEntry>,
    ) -> bool {
        let (bucket, key) = self.locate_bucket(tuple);
        let Some(index) = bucket.find_holder_index(key.with_holder(holder.get_id())) else {
            return false;
        };
        let context = TagContext {
            now_nanos: convert_to_nanos(now),
            incarnation: holder.get_incarnation(),
        };
        (bucket.update_entry(index, |entry| update(entry, context))).is_some()
    }
}

#[inline]
fn convert_to_nanos(time: Instant) -> u64 {
    time.as_micros().wrapping_mul(1000)
}
