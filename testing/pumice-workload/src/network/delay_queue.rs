//! A calendar queue of datagrams in flight.

use std::collections::VecDeque;
use std::net::SocketAddr;

use pumice_wire::Instant;

use super::OutgoingDatagram;

/// 1 GiB is 10 ms of 800 Gbit/s, or 1 s of 8 Gbit/s. Past it, datagrams are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// A bucket of this size takes no further datagram. The flows of one bucket are then loaded
/// together and fit the processor's second-level cache, bundled or not.
const BUCKET_BYTES: usize = 16 << 10;
/// Emptied buckets kept for reuse. Further ones are freed.
const MAX_SPARE_COUNT: usize = 256;

/// What is known of a datagram besides its bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Envelope {
    /// The gateway's address.
    pub address: SocketAddr,
    /// The gateway's index, in a sent datagram.
    pub gateway: u16,
    /// Tells the devices of a shard apart.
    pub device: u32,
    pub is_bundled: bool,
}

impl Envelope {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            gateway: 0,
            device: 0,
            is_bundled: false,
        }
    }

    pub fn to_outgoing(self, bytes: &[u8]) -> OutgoingDatagram<'_> {
        OutgoingDatagram {
            destination: self.address,
            bytes,
            is_bundled: self.is_bundled,
            device: self.device,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    envelope: Envelope,
    start: u32,
    length: u16,
}

/// Datagrams that are due at one instant.
#[derive(Debug, Default)]
pub(super) struct Bucket {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
}

impl Bucket {
    pub fn get_datagram_count(&self) -> usize {
        self.entries.len()
    }

    /// Yields the datagrams in the order in which they were queued.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (&Envelope, &[u8])> {
        self.entries.iter().map(|entry| {
            let bytes = &self.bytes[entry.start as usize..][..entry.length.into()];
            (&entry.envelope, bytes)
        })
    }
}

/// Datagrams by the time at which they are due. It allocates nothing in the steady state.
#[derive(Debug, Default)]
pub(super) struct DelayQueue {
    /// In the order of their due times.
    buckets: VecDeque<(Instant, Bucket)>,
    spares: Vec<Bucket>,
    queued_bytes: usize,
    /// The datagrams dropped at [`MAX_QUEUED_BYTES`].
    pub overflow_count: u64,
}

impl DelayQueue {
    pub fn push_datagram(&mut self, due: Instant, envelope: Envelope, bytes: &[u8]) {
        if self.queued_bytes + bytes.len() > MAX_QUEUED_BYTES {
            self.overflow_count += 1;
            return;
        }
        self.queued_bytes += bytes.len();
        let mut end = self.buckets.partition_point(|&(other, _)| other <= due);
        let last = end.checked_sub(1).map(|position| &self.buckets[position]);
        if !last.is_some_and(|(other, bucket)| *other == due && bucket.bytes.len() < BUCKET_BYTES) {
            self.buckets
                .insert(end, (due, self.spares.pop().unwrap_or_default()));
            end += 1;
        }
        let (_, bucket) = &mut self.buckets[end - 1];
        bucket.entries.push(Entry {
            envelope,
            start: bucket.bytes.len() as u32,
            length: bytes.len() as u16,
        });
        bucket.bytes.extend_from_slice(bytes);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.buckets.front().map(|&(due, _)| due)
    }

    /// Removes the earliest bucket if it is due. Pass it to [`Self::recycle_bucket`] after use.
    pub fn pop_due_bucket(&mut self, now: Instant) -> Option<Bucket> {
        let (_, bucket) = self.buckets.pop_front_if(|(due, _)| *due <= now)?;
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
