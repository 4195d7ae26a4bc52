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
    index: usize,
    destination: SocketAddr,
    header: DatagramHeader,
    is_bundled: bool,
    /// Present until the trailer is written.
    signer: Option<Signer>,
    start: usize,
    length: usize,
}

impl Slot {
    #[inline]
    fn accepts(&self, signer: Option<&Signer>, frame_length: usize, datagram_limit: usize) -> bool {
        let trailer_length = match (self.signer.as_ref(), signer) {
            (None, None) => 0,
            (Some(current), Some(new)) if current != new => return false,
            _ => TRAILER_LENGTH,
        };
        self.length + frame_length + trailer_length <= datagram_limit
    }
}

type RouteKey = (SocketAddr, DatagramHeader);

/// The index of the newest slot of each bundled route. A run of frames of one route, as a bulk
/// transfer gives, is served without hashing.
#[derive(Debug, Default)]
struct OpenSlots {
    /// Indices into `slot_indices`.
    route_indices: HashMap<RouteKey, usize>,
    last_route: Option<(RouteKey, usize)>,
    slot_indices: Vec<usize>,
}

impl OpenSlots {
    #[inline]
    fn get_or_insert(&mut self, key: RouteKey, slot_index: usize) -> &mut usize {
        let route_index = match &self.last_route {
            Some((last_key, route_index)) if *last_key == key => *route_index,
            _ => {
                let route_index = *self.route_indices.entry(key).or_insert_with(|| {
                    self.slot_indices.push(slot_index);
                    self.slot_indices.len() - 1
                });
                self.last_route = Some((key, route_index));
                route_index
            }
        };
        &mut self.slot_indices[route_index]
    }

    fn clear(&mut self) {
        self.route_indices.clear();
        self.last_route = None;
        self.slot_indices.clear();
    }
}

/// Pending datagrams in one reused buffer: push frames, [`finish`](Self::finish), send, and
/// [`clear`](Self::clear). Frames of one bundled route keep their order. The caller bounds the
/// size by flushing after each bounded batch of input.
#[derive(Debug)]
pub struct Outbox {
    datagram_limit: usize,
    /// Replaces `datagram_limit` on a route with [`DatagramFlags::ANYCAST`].
    anycast_limit: usize,
    buffer: Vec<u8>,
    used_length: usize,
    slots: Vec<Slot>,
    open_slots: OpenSlots,
    last_slot_index: usize,
}

impl Outbox {
    /// An outbox that bundles frames up to `datagram_limit` bytes. A longer frame goes alone.
    pub fn new(datagram_limit: usize) -> Self {
        Self {
            datagram_limit,
            anycast_limit: datagram_limit,
            buffer: Vec::new(),
            used_length: 0,
            slots: Vec::new(),
            open_slots: OpenSlots::default(),
            last_slot_index: 0,
        }
    }

    /// Bundles frames only up to `anycast_limit` bytes on the routes with [`DatagramFlags::ANYCAST`].
    #[must_use]
    pub fn with_anycast_limit(self, anycast_limit: usize) -> Self {
        Self {
            anycast_limit,
            ..self
        }
    }

    /// The longest datagram on `route`.
    #[inline]
    pub fn get_limit(&self, route: &Route<'_>) -> usize {
        match route.header.flags.contains(DatagramFlags::ANYCAST) {
            true => self.anycast_limit,
            false => self.datagram_limit,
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

    /// The index, in the order of their first frames, of the datagram that took the latest frame.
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

    /// Gives `frame` a datagram of its own, which on a bundled route may still use segmentation offload.
    pub fn push_single_frame(&mut self, route: &Route<'_>, frame: &Frame<'_>) {
        self.push_frame(
            &Route {
                is_bundled: false,
                ..*route
            },
            frame,
        );
        self.slots[self.last_slot_index].is_bundled = route.is_bundled;
    }

    /// Appends `frames` to one datagram, whatever their length.
    pub fn push_frames(&mut self, route: &Route<'_>, frames: &[Frame<'_>]) {
        let signer = (route.signer).filter(|_| frames.iter().any(Frame::requires_authentication));
        let lengths = frames.iter().map(Frame::get_body_length);
        let length = frames.len() * FRAME_HEADER_LENGTH + lengths.sum::<usize>();
        let mut output = self.allocate_bytes(route, signer, length);
        for frame in frames {
            (frame.get_type(), frame.get_body_length() as u16).write(&mut output);
            let (body, rest) = output.split_at_mut(frame.get_body_length());
            frame.write_body(body);
            output = rest;
        }
    }

    /// Appends a [`Frame::Packet`], and returns its `packet_length` bytes for the caller to fill.
    #[inline]
    pub fn allocate_packet(&mut self, route: &Route<'_>, packet_length: usize) -> &mut [u8] {
        self.allocate_frame(route, None, PACKET_FRAME_TYPE, packet_length)
    }

    /// Appends an unsigned frame of `frame_type`, and returns its `body_length` bytes for the caller
    /// to fill. If `is_single`, it gets a datagram of its own, which on a bundled route may still use
    /// segmentation offload.
    #[inline]
    pub fn allocate_body(
        &mut self,
        route: &Route<'_>,
        is_single: bool,
        frame_type: u8,
        body_length: usize,
    ) -> &mut [u8] {
        let frame_route = Route {
            is_bundled: route.is_bundled && !is_single,
            ..*route
        };
        self.allocate_frame(&frame_route, None, frame_type, body_length);
        let slot = &mut self.slots[self.last_slot_index];
        slot.is_bundled = route.is_bundled;
        &mut self.buffer[slot.start + slot.length - body_length..][..body_length]
    }

    /// Appends `frame` and then a [`Frame::Packet`], as [`Self::allocate_packet`] does. The two share
    /// a datagram on any route, unless they exceed `datagram_limit` together.
    pub fn allocate_packet_after(
        &mut self,
        route: &Route<'_>,
        frame: &Frame<'_>,
        packet_length: usize,
    ) -> &mut [u8] {
        self.allocate_body_after(route, frame, PACKET_FRAME_TYPE, packet_length)
    }

    /// Like [`Self::allocate_packet_after`], with a second frame of `frame_type`.
    pub fn allocate_body_after(
        &mut self,
        route: &Route<'_>,
        frame: &Frame<'_>,
        frame_type: u8,
        packet_length: usize,
    ) -> &mut [u8] {
        let signer = route.signer.filter(|_| frame.requires_authentication());
        let body_length = frame.get_body_length();
        let length = 2 * FRAME_HEADER_LENGTH + body_length + packet_length;
        if HEADER_LENGTH + length + signer.map_or(0, |_| TRAILER_LENGTH) > self.get_limit(route) {
            self.push_frame(route, frame);
            return self.allocate_frame(route, None, frame_type, packet_length);
        }
        let mut output = self.allocate_bytes(route, signer, length);
        (frame.get_type(), body_length as u16).write(&mut output);
        let (body, mut output) = output.split_at_mut(body_length);
        frame.write_body(body);
        (frame_type, packet_length as u16).write(&mut output);
        output
    }

    fn allocate_frame(
        &mut self,
        route: &Route<'_>,
        signer: Option<&Signer>,
        frame_type: u8,
        body_length: usize,
    ) -> &mut [u8] {
        let mut output = self.allocate_bytes(route, signer, FRAME_HEADER_LENGTH + body_length);
        (frame_type, body_length as u16).write(&mut output);
        output
    }

    #[inline]
    fn allocate_bytes(
        &mut self,
        route: &Route<'_>,
        signer: Option<&Signer>,
        length: usize,
    ) -> &mut [u8] {
        self.last_slot_index = self.select_slot(route, signer, length);
        let slot = &mut self.slots[self.last_slot_index];
        if signer.is_some() {
            slot.signer = signer.copied();
        }
        let output = &mut self.buffer[slot.start + slot.length..][..length];
        slot.length += length;
        output
    }

    #[inline]
    fn select_slot(
        &mut self,
        route: &Route<'_>,
        signer: Option<&Signer>,
        frame_length: usize,
    ) -> usize {
        let trailer_length = signer.map_or(0, |_| TRAILER_LENGTH);
        let length = HEADER_LENGTH + frame_length + trailer_length;
        if !route.is_bundled {
            return self.open_slot(route, length);
        }
        let (new_index, limit) = (self.slots.len(), self.get_limit(route));
        let newest_index = self
            .open_slots
            .get_or_insert((route.address, route.header), new_index);
        let slot = self.slots.get(*newest_index);
        if slot.is_some_and(|slot| slot.accepts(signer, frame_length, limit)) {
            return *newest_index;
        }
        *newest_index = new_index;
        // Full datagrams are then adjacent in the buffer, and the kernel copies a run in one piece.
        self.open_slot(route, length.max(limit))
    }

    fn open_slot(&mut self, route: &Route<'_>, capacity: usize) -> usize {
        let index = self.slots.len();
        let start = self.used_length;
        self.used_length += capacity;
        if self.buffer.len() < self.used_length {
            self.buffer.resize(self.used_length, 0);
        }
        self.buffer[start..][..HEADER_LENGTH].copy_from_slice(&route.header.to_bytes());
        self.slots.push(Slot {
            index,
            destination: route.address,
            header: route.header,
            is_bundled: route.is_bundled,
            signer: None,
            start,
            length: HEADER_LENGTH,
        });
        index
    }

    /// Makes the pending datagrams of each destination and lane adjacent, and keeps their order. Segmentation offload
    /// takes only such a run.
    pub fn group_by_worker(&mut self) {
        self.open_slots.clear();
        (self.slots).sort_unstable_by_key(|slot| (slot.header.lane, slot.destination, slot.index));
    }

    /// Signs the pending datagrams and returns them in the order of their first frames, or in that of
    /// [`Self::group_by_worker`].
    pub fn finish(&mut self) -> impl ExactSizeIterator<Item = Transmit<'_>> + Clone {
        self.finish_with_indexes().map(|(_, transmit)| transmit)
    }

    /// Like [`Self::finish`], with the [`Self::get_last_index`] of each datagram.
    pub fn finish_with_indexes(
        &mut self,
    ) -> impl ExactSizeIterator<Item = (usize, Transmit<'_>)> + Clone {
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
        self.slots.iter().map(|slot| {
            (
                slot.index,
                Transmit {
                    destination: slot.destination,
                    bytes: &self.buffer[slot.start..][..slot.length],
                    is_bundled: slot.is_bundled,
                },
            )
        })
    }

    /// Discards the pending datagrams and keeps the buffer.
    pub fn clear(&mut self) {
        self.open_slots.clear();
        self.slots.clear();
        self.used_length = 0;
    }
}
