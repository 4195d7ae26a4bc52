//! Converts between an emulated plain peer's datagrams and the IP packets that it stands for.
//!
//! Such a peer is a stack with [`is_plain_peer`](pumice_agent::AgentConfig::is_plain_peer) set.

use std::borrow::Cow;

use pumice_wire::codec::Field;
use pumice_wire::{
    Datagram, DatagramFlags, DatagramHeader, FRAME_HEADER_LENGTH, FlowHashKind, Frame,
    HEADER_LENGTH, LinkToken, Packet, PacketBuilder, PacketInfo, PlainOffer, ServiceId, SessionId,
    TcpFlags, Threshold, Tuple, hash_tuple,
};

/// The packets that the peer puts on its link for `datagram`. What it returns or rejects becomes an RST.
pub fn unwrap_plain_packets(datagram: &[u8]) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let frames = Datagram::parse(datagram)
        .into_iter()
        .flat_map(|datagram| datagram.iter_frames());
    frames.filter_map(|frame| match frame.ok()? {
        Frame::Plain { packet, .. } | Frame::DatagramForward { packet, .. } => Some(packet.into()),
        Frame::PlainReturn { packet, .. } | Frame::PlainReject { packet, .. } => {
            let packet = Packet::parse(packet).ok()?;
            let reset = packet.parse_header().ok()?.build_reset_reply()?;
            Some(
                PacketBuilder::for_plain_header(packet.tuple.reverse(), &reset)
                    .to_vec()
                    .into(),
            )
        }
        _ => None,
    })
}

/// Replaces `datagram` with the one that gives the peer `packet`.
pub fn wrap_plain_packet(packet: &Packet<'_>, datagram: &mut Vec<u8>) {
    let threshold = Threshold {
        service_id: ServiceId(0),
        kind: FlowHashKind::Tuple,
        max_draw: 0,
    };
    let offer = PlainOffer {
        attempt: 0,
        quota: None,
        port: packet.tuple.destination.port,
        threshold,
    };
    let frame = match (packet.get_flags(), packet.as_bytes()) {
        (TcpFlags::SYN, packet) => Frame::PlainSyn { offer, packet },
        (_, packet) => Frame::Plain {
            token: LinkToken::default(),
            packet,
        },
    };
    write_datagram(&frame, datagram);
}

/// The datagram that stands for a UDP `packet`, to or from the peer.
pub fn wrap_udp_packet(packet: &[u8]) -> Vec<u8> {
    let frame = Frame::DatagramForward {
        token: LinkToken::default(),
        info: PacketInfo::default(),
        packet,
    };
    let mut datagram = Vec::new();
    write_datagram(&frame, &mut datagram);
    datagram
}

fn write_datagram(frame: &Frame<'_>, datagram: &mut Vec<u8>) {
    let header = DatagramHeader {
        flags: DatagramFlags::UNBUNDLED,
        ..DatagramHeader::default()
    };
    datagram.resize(
        HEADER_LENGTH + FRAME_HEADER_LENGTH + frame.get_body_length(),
        0,
    );
    let mut output = &mut datagram[..];
    (
        header.to_bytes(),
        (frame.get_type(), frame.get_body_length() as u16),
    )
        .write(&mut output);
    frame.write_body(output);
}

/// What stands for the session id of a plain flow in the records: a hash of its tuple in either direction.
pub fn compute_plain_session_id(tuple: Tuple) -> SessionId {
    SessionId(hash_tuple(0, &tuple.min(tuple.reverse())))
}

/// Whether `datagram` is an emulated plain peer's.
pub fn is_plain_peer_datagram(datagram: &[u8]) -> bool {
    Datagram::parse(datagram).is_ok_and(|datagram| {
        !datagram.header.flags.contains(DatagramFlags::PRIORITY)
            && matches!(
                datagram.iter_frames().next(),
                Some(Ok(Frame::Plain { .. }
                    | Frame::DatagramForward { .. }
                    | Frame::PlainReturn { .. }
                    | Frame::PlainReject { .. }))
            )
    })
}
