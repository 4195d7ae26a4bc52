//! A ring in which the program passes datagrams to one worker.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use aya::maps::{Map, MapData, RingBuf};
use pumice_xdp::{RingClass, RingHeader};
use zerocopy::FromBytes;

use super::map_commands::{create_map, update_map_of_maps};
use super::{XdpOptions, convert_map};
use crate::ReceiveBatch;

const MAP_TYPE_RINGBUF: u32 = 27;

/// It is readable while it has a datagram. When it is full, the sockets get the datagrams.
pub struct ReceiveRing {
    ring: RingBuf<MapData>,
    capacity_bytes: u32,
    is_ipv4: bool,
}

impl ReceiveRing {
    /// Creates the rings of all workers, by lane and [`RingClass`], and enters them in `rings_map`.
    pub(super) fn create_all(
        rings_map: &Map,
        options: &XdpOptions<'_>,
    ) -> io::Result<Vec<[Self; 3]>> {
        let is_ipv4 = options.data_address.is_ipv4();
        let create_ring = |class: RingClass| {
            let capacity_bytes = class.get_capacity_bytes();
            let descriptor = create_map(MAP_TYPE_RINGBUF, [0, 0], capacity_bytes, 0)?;
            let data = MapData::from_fd(descriptor).map_err(io::Error::other)?;
            let ring = convert_map(Map::RingBuf(data))?;
            io::Result::Ok(Self {
                ring,
                capacity_bytes,
                is_ipv4,
            })
        };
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

    /// Removes at least the records that the ring holds now.
    pub fn discard_records(&mut self) {
        let max_count = self.capacity_bytes as usize / size_of::<RingHeader>();
        (0..max_count).find(|_| self.ring.next().is_none());
    }

    /// Like [`ReceiveBatch::receive`], without a system call.
    #[inline]
    pub fn receive(&mut self, batch: &mut ReceiveBatch) -> usize {
        batch.fill_with(|buffer| {
            let record = self.ring.next()?;
            let (header, datagram) = RingHeader::ref_from_prefix(&record).ok()?;
            buffer.get_mut(..datagram.len())?.copy_from_slice(datagram);
            Some((header.get_source(self.is_ipv4), datagram.len()))
        })
    }
}

impl AsFd for ReceiveRing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ring.as_fd()
    }
}
