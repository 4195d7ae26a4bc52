//! The emulated network between one host and the gateways.

mod delay_queue;
mod link;
mod offload;
mod plain;
mod routes;
mod segment_key;
mod stray;
#[cfg(test)]
mod tests;

use pumice_wire::{Datagram, Frame, Packet, SessionId};

pub use link::{Departure, EmulatedLink, IncomingDatagram, OutgoingDatagram};
pub(crate) use plain::compute_plain_session_id;
pub use plain::{is_plain_peer_datagram, unwrap_plain_packets, wrap_plain_packet, wrap_udp_packet};
pub use routes::Routes;
pub(crate) use segment_key::SegmentKey;
pub use stray::StrayDetector;

/// Yields the session of each segment, query, backup, denial or reset in `datagram`. A driver with
/// a network of its own writes a [`DropRecord`](pumice_check::DropRecord) for each when it drops one.
pub fn iter_sessions(datagram: &[u8]) -> impl Iterator<Item = SessionId> + '_ {
    iter_frames(datagram).filter_map(|frame| match frame {
        pumice_wire::Frame::Plain { packet, .. } | pumice_wire::Frame::PlainSyn { packet, .. } => {
            Some(compute_plain_session_id(
                pumice_wire::Packet::parse(packet).ok()?.tuple,
            ))
        }
        Frame::DatagramForward { packet, .. } | Frame::DatagramHeld { packet, .. } => {
            Some(crate::transport::parse_udp_packet(packet)?.0.0.session_id)
        }
        _ => frame.peek_session_id(),
    })
}

/// Yields the well-formed frames of `datagram`.
pub fn iter_frames(datagram: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    let parsed = Datagram::parse(datagram).into_iter();
    parsed.flat_map(|datagram| datagram.iter_frames().flatten())
}

fn find_packet<'a>(frame: &Frame<'a>) -> Option<Packet<'a>> {
    Packet::parse(frame.get_packet()?).ok()
}
