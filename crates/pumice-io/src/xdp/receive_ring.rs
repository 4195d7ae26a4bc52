//! A ring in which the program passes datagrams to one worker.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use aya::maps::Map;
use memmap2::{MmapOptions, MmapRaw};
use pumice_memory::prefetch::prefetch_address;
use pumice_xdp::{RingClass, RingHeader};
use zerocopy::FromBytes;

use super::XdpOptions;
use super::map_commands::{create_map, update_map_of_maps};
use crate::ReceiveBatch;

const MAP_TYPE_RINGBUF: u32 = 27;
/// The kernel's header of a record, which starts with the length and these two flags. Records are aligned to it.
const RECORD_HEADER_LENGTH: usize = 8;
const BUSY_FLAG: u32 = 1 << 31;
const DISCARD_FLAG: u32 = 1 << 30;
/// The records of a batch of small packets. A storm's records have left the caches when they are read.
const PREFETCH_DISTANCE: usize = 4096;

/// It is readable while it has a datagram. When it is full, the sockets get the datagrams.
///
/// The loader's reader publishes its position after each record, which takes a cache line from the producer
/// and waits for all earlier stores. This one publishes it once for a batch.
pub struct ReceiveRing {
    descriptor: OwnedFd,
    consumer_page: MmapRaw,
    /// The producer's page, and then the records twice, so that none wraps.
    producer_pages: MmapRaw,
    capacity_bytes: usize,
    is_ipv4: bool,
}

impl ReceiveRing {
    /// Creates the rings of all workers, by lane and [`RingClass`], and enters them in `rings_map`.
    pub(super) fn create_all(
        rings_map: &Map,
        options: &XdpOptions<'_>,
    ) -> io::Result<Vec<[Self; 3]>> {
        let is_ipv4 = options.data_address.is_ipv4();
        let create_ring = |class: RingClass| Self::create(class.get_capacity_bytes(), is_ipv4);
        let mut rings = Vec::new();
        for _ in 0..options.worker_count {
            let [priority, outside, opening] = RingClass::ALL.map(create_ring);
            rings.push([priority?, outside?, opening?]);
        }
        let Map::ArrayOfMaps(data) = rings_map else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        let descriptors = rings.as_flattened().iter().map(Self::as_fd);
        update_map_of_maps(data.fd().as_fd(), (0..).zip(descriptors))?;
        Ok(rings)
    }

    fn create(capacity_bytes: u32, is_ipv4: bool) -> io::Result<Self> {
        let descriptor = create_map(MAP_TYPE_RINGBUF, [0, 0], capacity_bytes, 0)?;
        let (page_bytes, capacity_bytes) = (rustix::param::page_size(), capacity_bytes as usize);
        Ok(Self {
            consumer_page: (MmapOptions::new().len(page_bytes)).map_raw(descriptor.as_raw_fd())?,
            producer_pages: (MmapOptions::new().offset(page_bytes as u64))
                .len(page_bytes + 2 * capacity_bytes)
                .map_raw_read_only(descriptor.as_raw_fd())?,
            descriptor,
            capacity_bytes,
            is_ipv4,
        })
    }

    /// Removes the complete records that the ring holds now.
    pub fn discard_records(&mut self) {
        self.consume_records(|records| records.for_each(drop));
    }

    /// Like [`ReceiveBatch::receive`], without a system call.
    #[inline]
    pub fn receive(&mut self, batch: &mut ReceiveBatch) -> usize {
        let is_ipv4 = self.is_ipv4;
        self.consume_records(|records| {
            batch.fill_with(|buffer| {
                let (header, datagram) = RingHeader::ref_from_prefix(records.next()?).ok()?;
                buffer.get_mut(..datagram.len())?.copy_from_slice(datagram);
                Some((header.get_source(is_ipv4), datagram.len()))
            })
        })
    }

    /// Removes the records that `read_records` takes from its argument.
    #[inline]
    fn consume_records<T>(&mut self, read_records: impl FnOnce(&mut Records<'_>) -> T) -> T {
        // SAFETY: each mapping starts with its position, which the kernel accesses atomically.
        let [consumer_position, producer_position] = [&self.consumer_page, &self.producer_pages]
            .map(|pages| unsafe { &*pages.as_ptr().cast::<AtomicUsize>() });
        let start = consumer_position.load(Relaxed);
        let mut records = Records {
            ring: self,
            position: start,
            end: producer_position.load(Acquire),
        };
        let result = read_records(&mut records);
        if records.position != start {
            // The producer wakes only a reader that has caught up, so the next `poll` must follow this store.
            consumer_position.store(records.position, SeqCst);
        }
        result
    }
}

/// The records between two positions, up to the first one that is still being written.
struct Records<'a> {
    ring: &'a ReceiveRing,
    position: usize,
    end: usize,
}

impl<'a> Iterator for Records<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let (pages, capacity_bytes) = (&self.ring.producer_pages, self.ring.capacity_bytes);
        while self.position != self.end {
            let offset = pages.len() - 2 * capacity_bytes + (self.position & (capacity_bytes - 1));
            // SAFETY: the kernel has written an aligned header at this offset of the mapping.
            let header = unsafe { &*pages.as_ptr().add(offset).cast::<AtomicU32>() }.load(Acquire);
            if header & BUSY_FLAG != 0 {
                break;
            }
            let length = (header & !DISCARD_FLAG) as usize;
            let stride = (RECORD_HEADER_LENGTH + length).next_multiple_of(RECORD_HEADER_LENGTH);
            // SAFETY: all of a record is shorter than `capacity_bytes`, and the kernel does not change a
            // complete one until the consumer's position has passed it.
            let record = unsafe {
                std::slice::from_raw_parts(
                    pages.as_ptr().add(offset + RECORD_HEADER_LENGTH),
                    length,
                )
            };
            if self.end.wrapping_sub(self.position) > PREFETCH_DISTANCE + stride {
                prefetch_address(record.as_ptr().wrapping_add(PREFETCH_DISTANCE), stride);
            }
            self.position = self.position.wrapping_add(stride);
            if header & DISCARD_FLAG == 0 {
                return Some(record);
            }
        }
        None
    }
}

impl AsFd for ReceiveRing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}
