//! The ring in which the program passes handshakes to one worker.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};

use aya::maps::{Map, MapData, RingBuf};
use pumice_xdp::{HANDSHAKE_RING_BYTES, Handshake};

use super::convert_map;
use super::map_commands::{create_map, update_map_of_maps};

const MAP_TYPE_RINGBUF: u32 = 27;

/// It is readable while it has a datagram. When it is full, the sockets get the datagrams.
pub struct HandshakeRing {
    ring: RingBuf<MapData>,
    is_ipv4: bool,
}

impl HandshakeRing {
    /// Creates a ring for each of `worker_count` workers, and enters them in `rings_map`.
    pub(super) fn create_all(
        rings_map: &Map,
        worker_count: u8,
        is_ipv4: bool,
    ) -> io::Result<Vec<Self>> {
        let create_ring = |_| {
            let descriptor = create_map(MAP_TYPE_RINGBUF, [0, 0], HANDSHAKE_RING_BYTES as u32, 0)?;
            let data = MapData::from_fd(descriptor).map_err(io::Error::other)?;
            let ring = convert_map(Map::RingBuf(data))?;
            Ok(Self { ring, is_ipv4 })
        };
        let rings: Vec<_> = (0..worker_count)
            .map(create_ring)
            .collect::<io::Result<_>>()?;
        let Map::ArrayOfMaps(data) = rings_map else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        update_map_of_maps(data.fd().as_fd(), (0..).zip(rings.iter().map(Self::as_fd)))?;
        Ok(rings)
    }

    /// Passes the next datagram and its source to `handle_datagram`, and returns whether there was one.
    #[inline]
    pub fn receive(&mut self, handle_datagram: impl FnOnce(SocketAddr, &[u8])) -> bool {
        let Some(item) = self.ring.next() else {
            return false;
        };
        // SAFETY: the program submits only `Handshake`s, which the kernel aligns to 8.
        let handshake = unsafe { &*item.as_ptr().cast::<Handshake>() };
        let source = SocketAddr::new(handshake.ip.unpack(self.is_ipv4), handshake.port);
        handle_datagram(source, &handshake.bytes[..handshake.length.into()]);
        true
    }
}

impl AsFd for HandshakeRing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ring.as_fd()
    }
}
