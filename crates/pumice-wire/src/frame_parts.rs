//! Carries a frame that exceeds a datagram as several [`Frame::Part`]s.

use std::net::SocketAddr;

use crate::codec::Field;
use crate::{
    FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, Instant, Outbox, PartHeader, Piece,
    REASSEMBLY_TIMEOUT, Reassembler, Route, TRAILER_LENGTH,
};

/// Splits the frames of one sender, and joins those of its peers.
#[derive(Debug)]
pub struct FrameParts {
    next_frame_id: u64,
    /// By sender, frame id and frame type.
    pub incomplete_frames: Reassembler<(SocketAddr, u64, u8)>,
}

impl FrameParts {
    /// `first_frame_id` is random, so that no receiver joins the parts of two workers or processes.
    pub fn new(first_frame_id: u64) -> Self {
        Self {
            next_frame_id: first_frame_id,
            incomplete_frames: Reassembler::new(REASSEMBLY_TIMEOUT),
        }
    }

    /// Appends `frame` to `outbox`, in parts if it does not fit a datagram. `route` has a signer.
    pub fn push_frame(&mut self, outbox: &mut Outbox, route: &Route<'_>, frame: &Frame<'_>) {
        if Self::fits_datagram(outbox, route, frame) {
            return outbox.push_frame(route, frame);
        }
        let max_body_length = outbox.get_limit(route) - HEADER_LENGTH - FRAME_HEADER_LENGTH;
        let mut body = vec![0; frame.get_body_length()];
        frame.write_body(&mut body);
        self.next_frame_id = self.next_frame_id.wrapping_add(1);
        let mut header = PartHeader {
            frame_id: self.next_frame_id,
            frame_type: frame.get_type(),
            offset: 0,
            is_last: false,
        };
        // Parts of equal length suit segmentation offload, and leave less room for a later frame to pass them.
        let part_count =
            (body.len()).div_ceil(max_body_length - TRAILER_LENGTH - header.get_length());
        for bytes in body.chunks(body.len().div_ceil(part_count)) {
            header.is_last = header.offset as usize + bytes.len() == body.len();
            outbox.push_frame(route, &Frame::Part { header, bytes });
            header.offset += bytes.len() as u32;
        }
    }

    /// Whether [`Self::push_frame`] sends `frame` whole.
    pub fn fits_datagram(outbox: &Outbox, route: &Route<'_>, frame: &Frame<'_>) -> bool {
        let trailer_length = usize::from(frame.requires_authentication()) * TRAILER_LENGTH;
        HEADER_LENGTH + FRAME_HEADER_LENGTH + frame.get_body_length() + trailer_length
            <= outbox.get_limit(route)
    }

    /// Adds a part from the authenticated `sender`, and returns the body of the frame that it completes.
    pub fn insert_part(
        &mut self,
        now: Instant,
        sender: SocketAddr,
        header: PartHeader,
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let piece = Piece {
            // A greater offset exceeds every message too, and would overflow on a 32-bit host.
            offset: header.offset.min(1 << 24) as usize,
            is_last: header.is_last,
            header_length: 0,
            bytes: bytes.to_vec(),
        };
        self.incomplete_frames.drop_expired(now);
        let key = (sender, header.frame_id, header.frame_type);
        let pieces = self.incomplete_frames.insert_piece(now, key, piece)?;
        Some(Vec::from_iter(pieces.iter().map(Piece::get_payload)).concat())
    }
}
