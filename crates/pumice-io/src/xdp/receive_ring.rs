//! A ring in which the program passes datagrams to one worker.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use aya::maps::Map;
use memmap2::{MmapOptions, MmapRaw};
use pumice_memory::prefetch::prefetch_address;
use pumice_xdp::{RefusalReport, RingClass, RingHeader};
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

/// When it is full, the sockets get the datagrams.
///
/// The loader's reader publishes its position after each record, which takes a cache line from the producer
/// and waits for all earlier stores. This one publishes it once for a batch.
///
/// The producer raises an interrupt, which takes 5 µs or more in a virtual machine, for each record that starts at the
/// published position. So that position is one byte behind, unless the reader is about to block.
pub struct ReceiveRing {
    descriptor: OwnedFd,
    consumer_page: MmapRaw,
    /// The producer's page, and then the records twice, so that none wraps.
    producer_pages: MmapRaw,
    capacity_bytes: usize,
    /// The start of the first unread record.
    position: usize,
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
        Self::insert_all(rings_map, (0..).zip(rings.as_flattened()))?;
        Ok(rings)
    }

    /// Sets the `rings` at their indexes of `rings_map`.
    pub(super) fn insert_all<'a>(
        rings_map: &Map,
        rings: impl Iterator<Item = (u32, &'a Self)>,
    ) -> io::Result<()> {
        let Map::ArrayOfMaps(data) = rings_map else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        let descriptors = rings.map(|(index, ring)| (index, ring.descriptor.as_fd()));
        update_map_of_maps(data.fd().as_fd(), descriptors)
    }

    pub(super) fn create(capacity_bytes: u32, is_ipv4: bool) -> io::Result<Self> {
        let descriptor = create_map(MAP_TYPE_RINGBUF, [0, 0], capacity_bytes, 0)?;
        let (page_bytes, capacity_bytes) = (rustix::param::page_size(), capacity_bytes as usize);
        Ok(Self {
            consumer_page: (MmapOptions::new().len(page_bytes)).map_raw(descriptor.as_raw_fd())?,
            producer_pages: (MmapOptions::new().offset(page_bytes as u64))
                .len(page_bytes + 2 * capacity_bytes)
                .map_raw_read_only(descriptor.as_raw_fd())?,
            descriptor,
            capacity_bytes,
            position: 0,
            is_ipv4,
        })
    }

    /// Whether it has a record, which may still be incomplete.
    #[inline]
    pub fn has_records(&self) -> bool {
        get_position(&self.producer_pages).load(Relaxed) != self.position
    }

    /// Returns a descriptor that is readable while the ring has a record, until the next removal of records.
    #[inline]
    pub fn enable_wakeups(&self) -> BorrowedFd<'_> {
        // Either the producer sees this store, or the `poll` that follows it sees the record.
        get_position(&self.consumer_page).store(self.position, SeqCst);
        self.descriptor.as_fd()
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

    /// Removes the oldest record, and returns it with its source if it is a [`RefusalReport`].
    #[inline]
    pub(super) fn take_report(&mut self) -> Option<(SocketAddr, RefusalReport)> {
        let report =
            self.consume_records(|records| RefusalReport::read_from_bytes(records.next()?).ok())?;
        Some((report.source.get_source(self.is_ipv4), report))
    }

    /// Removes the records that `read_records` takes from its argument.
    #[inline]
    fn consume_records<T>(&mut self, read_records: impl FnOnce(&mut Records<'_>) -> T) -> T {
        let mut records = Records {
            ring: self,
            position: self.position,
            end: get_position(&self.producer_pages).load(Acquire),
        };
        let result = read_records(&mut records);
        self.position = records.position;
        let (consumer_position, lagging_position) = (
            get_position(&self.consumer_page),
            self.position.saturating_sub(1),
        );
        if consumer_position.load(Relaxed) != lagging_position {
            consumer_position.store(lagging_position, Release);
        }
        result
    }
}

/// The consumer's or the producer's position.
#[inline]
fn get_position(pages: &MmapRaw) -> &AtomicUsize {
    // SAFETY: each mapping starts with its position, which the kernel accesses atomically.
    unsafe { &*pages.as_ptr().cast() }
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

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_BYTES: usize = 4096;

    fn create_ring() -> ReceiveRing {
        let map_pages = |length| MmapOptions::new().len(length).map_anon().unwrap().into();
        ReceiveRing {
            descriptor: std::fs::File::open("/dev/null").unwrap().into(),
            consumer_page: map_pages(4096),
            producer_pages: map_pages(4096 + 2 * CAPACITY_BYTES),
            capacity_bytes: CAPACITY_BYTES,
            position: 0,
            is_ipv4: true,
        }
    }

    /// Appends an empty record, and returns whether the kernel would raise its interrupt.
    fn push_record(ring: &ReceiveRing) -> bool {
        let start = get_position(&ring.producer_pages).fetch_add(RECORD_HEADER_LENGTH, Relaxed);
        let consumer_position = get_position(&ring.consumer_page).load(Relaxed);
        consumer_position % CAPACITY_BYTES == start % CAPACITY_BYTES
    }

    #[test]
    fn only_the_first_record_for_a_blocked_reader_raises_an_interrupt() {
        let mut ring = create_ring();
        for _ in 0..CAPACITY_BYTES {
            assert!(!ring.has_records());
            ring.enable_wakeups();
            assert!(push_record(&ring) && !push_record(&ring) && ring.has_records());
            assert_eq!(ring.consume_records(|records| records.count()), 2);
            assert!(!push_record(&ring));
            assert_eq!(ring.consume_records(|records| records.count()), 1);

            // Another source ends this wait.
            ring.enable_wakeups();
            assert_eq!(ring.consume_records(|records| records.count()), 0);
            assert!(!push_record(&ring));
            ring.discard_records();
        }
    }
}
