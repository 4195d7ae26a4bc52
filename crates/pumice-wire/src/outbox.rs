//! Collects the frames of one event-loop turn into datagrams.

use std::net::SocketAddr;

use hashbrown::HashMap;

use crate::codec::Field;
use crate::{
    DatagramFlags, DatagramHeader, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, PACKET_FRAME_TYPE,
    Signer, TRAILER_LENGTH,
};

/// Where a frame goes, and in what kind of datagram.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    /// The underlay destination.
    pub address: SocketAddr,
    /// The datagram's header. The outbox sets [`DatagramFlags::AUTHENTICATED`].
    pub header: DatagramHeader,
    /// Whether the frame may share its datagram with others of the same address and header.
    pub is_bundled: bool,
    /// Signs the datagram if a frame requires it. Absent to and from outside endpoints.
    pub signer: Option<&'a Signer>,
}

/// A finished datagram.
#[derive(Clone, Copy, Debug)]
pub struct Transmit<'a> {
    /// The underlay destination.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub bytes: &'a [u8],
    /// Whether the route was bundled, so that segmentation offload may be used too.
    pub is_bundled: bool,
}

#[derive(Debug)]
struct Slot {
    destination: SocketAddr,
    header: DatagramHeader,
    is_bundled: bool,
    /// Present until the trailer is written.
    signer: Option<Signer>,
    start: usize,
    length: usize,
}

/// Pending datagrams in one reused buffer: push frames, [`finish`](Self::finish), send, and
/// [`clear`](Self::clear). Frames of one bundled route keep their order. The caller bounds the
/// size by flushing after each bounded batch of input.
#[derive(Debug)]
pub struct Outbox {
    datagram_limit: usize,
    buffer: Vec<u8>,
    used_length: usize,
    slots: Vec<Slot>,
    /// The newest slot of each bundled route.
    open_slots: HashMap<(SocketAddr, DatagramHeader), usize>,
    last_slot_index: usize,
}

impl Outbox {
    /// An outbox that bundles frames up to `datagram_limit` bytes. A longer frame goes alone.
    pub fn new(datagram_limit: usize) -> Self {
        Self {
            datagram_limit,
            buffer: Vec::new(),
            used_length: 0,
            slots: Vec::new(),
            open_slots: HashMap::new(),
            last_slot_index: 0,
        }
    }

    /// The number of pending datagrams.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// Whether no datagram is pending.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// The index, in [`Self::finish`]'s order, of the datagram that took the latest frame.
    pub fn get_last_index(&self) -> usize {
        self.last_slot_index
    }

    /// Appends `frame`.
    pub fn push_frame(&mut self, route: &Route<'_>, frame: &Frame<'_>) {
        let signer = route.signer.filter(|_| frame.requires_authentication());
        frame.write_body(self.allocate_frame(
            route,
            signer,
            frame.get_type(),
            frame.get_body_length(),
        ));
    }

    /// Appends a [`Frame::Packet`], and returns its `packet_length` bytes for the caller to fill.
    #[inline]
    pub fn allocate_packet(&mut self, route: &Route<'_>, packet_length: usize) -> &mut [u8] {
        self.allocate_frame(route, None, PACKET_FRAME_TYPE, packet_length)
    }

    fn allocate_frame(
        &mut self,
        route: &Route<'_>,
        signer: Option<&Signer>,
        frame_type: u8,
        body_length: usize,
    ) -> &mut [u8] {
        let frame_length = FRAME_HEADER_LENGTH + body_length;
        self.last_slot_index = self
            .find_open_slot(route, signer, frame_length)
            .unwrap_or_else(|| self.open_slot(route, frame_length));
        let slot = &mut self.slots[self.last_slot_index];
        if signer.is_some() {
            slot.signer = signer.copied();
        }
        let mut output = &mut self.buffer[slot.start + slot.length..][..frame_length];
        slot.length += frame_length;
        (frame_type, body_length as u16).write(&mut output);
        output
    }

    fn find_open_slot(
        &self,
        route: &Route<'_>,
        signer: Option<&Signer>,
        frame_length: usize,
    ) -> Option<usize> {
        if !route.is_bundled {
            return None;
        }
        let index = *self.open_slots.get(&(route.address, route.header))?;
        let slot = &self.slots[index];
        let trailer_length = match (slot.signer.as_ref(), signer) {
            (None, None) => 0,
            (Some(current), Some(new)) if current != new => return None,
            _ => TRAILER_LENGTH,
        };
        (slot.length + frame_length + trailer_length <= self.datagram_limit).then_some(index)
    }

    fn open_slot(&mut self, route: &Route<'_>, frame_length: usize) -> usize {
        let index = self.slots.len();
        let mut capacity = HEADER_LENGTH + frame_length + TRAILER_LENGTH;
        if route.is_bundled {
            capacity = capacity.max(self.datagram_limit);
            self.open_slots.insert((route.address, route.header), index);
        }
        let start = self.used_length;
        self.used_length += capacity;
        if self.buffer.len() < self.used_length {
            self.buffer.resize(self.used_length, 0);
        }
        self.buffer[start..][..HEADER_LENGTH].copy_from_slice(&route.header.to_bytes());
        self.slots.push(Slot {
            destination: route.address,
            header: route.header,
            is_bundled: route.is_bundled,
            signer: None,
            start,
            length: HEADER_LENGTH,
        });
        index
    }

    /// Signs the pending datagrams and returns them in the order of their first frames.
    pub fn finish(&mut self) -> impl ExactSizeIterator<Item = Transmit<'_>> + Clone {
        self.open_slots.clear();
        for slot in &mut self.slots {
            if let Some(signer) = slot.signer.take() {
                slot.length += TRAILER_LENGTH;
                slot.header.flags |= DatagramFlags::AUTHENTICATED;
                let datagram = &mut self.buffer[slot.start..][..slot.length];
                datagram[..HEADER_LENGTH].copy_from_slice(&slot.header.to_bytes());
                signer.write_trailer(datagram);
            }
        }
        self.slots.iter().map(|slot| Transmit {
            destination: slot.destination,
            bytes: &self.buffer[slot.start..][..slot.length],
            is_bundled: slot.is_bundled,
        })
    }

    /// Discards the pending datagrams and keeps the buffer.
    pub fn clear(&mut self) {
        self.open_slots.clear();
        self.slots.clear();
        self.used_length = 0;
    }
}
