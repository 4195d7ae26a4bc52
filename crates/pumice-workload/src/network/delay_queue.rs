//! A calendar queue of datagrams in flight.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{DatagramHeader, HEADER_LENGTH, Instant};

/// 1 GiB is 10 ms of 800 Gbit/s, or 1 s of 8 Gbit/s. Past it, datagrams are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// Emptied buckets kept for reuse. Further ones are freed.
const MAX_SPARE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug)]
struct Entry {
    address: SocketAddr,
    /// Sixteen bits each: the rank and the gateway, and once sorted the header and the length.
    order: u64,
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

    /// Makes the datagrams that segmentation offload can merge adjacent, and their headers equal:
    /// each lane is reduced modulo `worker_count`, as the gateway would reduce it.
    pub fn sort_for_offload(&mut self, worker_count: u8) {
        for entry in &mut self.entries {
            let bytes = self.bytes[entry.start as usize..].first_chunk_mut::<HEADER_LENGTH>();
            if let Some(bytes) = bytes
                && let Ok(mut header) = DatagramHeader::from_bytes(*bytes)
            {
                header.lane %= worker_count;
                *bytes = header.to_bytes();
                let lane_and_flags = u16::from_be_bytes([header.lane, header.flags.bits()]);
                entry.order |= u64::from(lane_and_flags) << 16 | u64::from(!entry.length);
            }
        }
        self.entries.sort_unstable_by_key(|entry| entry.order);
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
    /// Datagrams of one bucket that have different ranks leave in the order of their ranks.
    pub fn push_datagram(
        &mut self,
        due: Instant,
        address: SocketAddr,
        bytes: &[u8],
        is_bundled: bool,
        (rank, gateway): (u16, u16),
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
            order: u64::from(rank) << 48 | u64::from(gateway) << 32,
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
