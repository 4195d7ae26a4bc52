//! A calendar queue of datagrams in flight.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{HEADER_LENGTH, Instant};

/// 1 GiB is 10 ms of 800 Gbit/s, or 1 s of 8 Gbit/s. Past it, datagrams are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// Emptied buckets kept for reuse. Further ones are freed.
const MAX_SPARE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug)]
struct Entry {
    address: SocketAddr,
    /// Entries with different ranks leave in the order of their ranks.
    rank: u32,
    start: u32,
    length: u16,
    is_bundled: bool,
}

/// The datagrams that are due at one instant.
#[derive(Debug, Default)]
pub(super) struct Bucket {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
}

impl Bucket {
    /// Yields each datagram's address, its bytes, and whether it is bundled.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddr, &[u8], bool)> {
        self.entries.iter().map(|entry| {
            let bytes = &self.bytes[entry.start as usize..][..entry.length.into()];
            (entry.address, bytes, entry.is_bundled)
        })
    }

    /// Makes the datagrams that segmentation offload can merge adjacent.
    pub fn sort_for_offload(&mut self) {
        self.entries.sort_unstable_by_key(|entry| {
            let header = self.bytes[entry.start as usize..].first_chunk::<HEADER_LENGTH>();
            let header = header.map_or(0, |&header| u32::from_ne_bytes(header));
            (entry.rank, entry.address, header, !entry.length)
        });
    }
}

/// Datagrams by the time at which they are due. It allocates nothing in the steady state.
#[derive(Debug, Default)]
pub(super) struct DelayQueue {
    buckets: BTreeMap<Instant, Bucket>,
    spares: Vec<Bucket>,
    queued_bytes: usize,
    /// The datagrams dropped at [`MAX_QUEUED_BYTES`].
    pub overflow_count: u64,
}

impl DelayQueue {
    pub fn push_datagram(
        &mut self,
        due: Instant,
        address: SocketAddr,
        bytes: &[u8],
        is_bundled: bool,
        rank: u32,
    ) {
        if self.queued_bytes + bytes.len() > MAX_QUEUED_BYTES {
            self.overflow_count += 1;
            return;
        }
        self.queued_bytes += bytes.len();
        let bucket =
            (self.buckets.entry(due)).or_insert_with(|| self.spares.pop().unwrap_or_default());
        bucket.entries.push(Entry {
            address,
            rank,
            start: bucket.bytes.len() as u32,
            length: bytes.len() as u16,
            is_bundled,
        });
        bucket.bytes.extend_from_slice(bytes);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.buckets.first_key_value().map(|(&due, _)| due)
    }

    /// Removes the earliest bucket if it is due. Pass it to [`Self::recycle_bucket`] after use.
    pub fn pop_due_bucket(&mut self, now: Instant) -> Option<Bucket> {
        let entry = self.buckets.first_entry();
        let bucket = entry.filter(|entry| *entry.key() <= now)?.remove();
        self.queued_bytes -= bucket.bytes.len();
        Some(bucket)
    }

    pub fn recycle_bucket(&mut self, mut bucket: Bucket) {
        if self.spares.len() < MAX_SPARE_COUNT {
            bucket.entries.clear();
            bucket.bytes.clear();
            self.spares.push(bucket);
        }
    }
}
