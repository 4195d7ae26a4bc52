//! The emulated network between one host and the gateways.

mod delay_queue;
mod link;
mod offload;
mod routes;
mod stray;
#[cfg(test)]
mod tests;

use pumice_wire::{Datagram, Frame, Packet, SessionId};

pub use link::{Departure, Link};
pub use routes::Routes;
pub use stray::StrayDetector;

/// Yields the session of each segment, query, backup, denial or reset in `datagram`. A driver with
/// a network of its own writes a [`DropRecord`](pumice_check::DropRecord) for each when it drops one.
pub fn iter_sessions(datagram: &[u8]) -> impl Iterator<Item = SessionId> + '_ {
    iter_frames(datagram).filter_map(|frame| match frame {
        Frame::Query { session_id }
        | Frame::Deny { session_id, .. }
        | Frame::Reset { session_id, .. }
        | Frame::Unreachable { session_id } => Some(session_id),
        Frame::Backup { backup } | Frame::Repair { backup } => {
            Some(backup.parse().ok()?.session_id)
        }
        _ => Some(find_packet(&frame)?.get_session_option().ok()?.session_id),
    })
}

/// Yields the well-formed frames of `datagram`.
pub fn iter_frames(datagram: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    let parsed = Datagram::parse(datagram).into_iter();
    parsed.flat_map(|datagram| datagram.iter_frames().flatten())
}

/// Returns the inner packet of a frame that carries one between the two ends of a flow.
pub(crate) fn find_packet_bytes<'a>(frame: &Frame<'a>) -> Option<&'a [u8]> {
    match *frame {
        Frame::Packet { packet }
        | Frame::Open { packet, .. }
        | Frame::Syn { packet, .. }
        | Frame::Accept { packet, .. } => Some(packet),
        _ => None,
    }
}

fn find_packet<'a>(frame: &Frame<'a>) -> Option<Packet<'a>> {
    Packet::parse(find_packet_bytes(frame)?).ok()
}
