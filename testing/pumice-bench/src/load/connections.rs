//! Devices and backends that open connections, as plain TCP or inside Pumice's datagrams.
//!
//! Neither end keeps state. A device's initial sequence number is the number of its connection,
//! and a backend's is a hash of the tuple. So each acknowledgment proves that the segment reached
//! the right end, under the tuple of the handshake.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::atomic::Ordering::Relaxed;

use pumice_testbed::scripted::{create_segment_header, encode_open, encode_packet};
use pumice_wire::codec::Field;
use pumice_wire::{
    Datagram, DatagramHeader, Frame, Nonce, Packet, PacketBuilder, SegmentHeader, SequenceNumber,
    SessionOption, TcpFlags, Tuple,
};

use super::Workload;
use super::frames::Arrival;
use super::generator::{Endpoints, PAYLOAD_LENGTH, create_route};
use crate::Side;
use crate::topology::get_device_address;

/// The sequence numbers that each end has used before its FIN.
const STREAM_LENGTH: u32 = 1 + PAYLOAD_LENGTH as u32;
pub(super) const WINDOW_BYTES: u16 = 60_000;

/// How a segment is encapsulated for Pumice: its underlay source and its datagram's header.
type Underlay = Option<(SocketAddrV4, DatagramHeader)>;

impl Endpoints<'_> {
    pub(super) fn open_connection(&mut self, number: u64) {
        let (underlay, tuple) = self.describe_opener(number);
        if let Some((address, header)) = underlay {
            let open = encode_open(header, tuple, number as u32);
            for frame in Datagram::parse(&open).unwrap().iter_frames() {
                self.outboxes[Side::Outside as usize]
                    .push_frame(&create_route(address, header), &frame.unwrap());
            }
        } else {
            let header = SegmentHeader {
                window: WINDOW_BYTES,
                ..create_segment_header(TcpFlags::SYN, number as u32)
            };
            self.queues[Side::Outside as usize].push_plain(&PacketBuilder {
                tuple,
                session: None,
                header: &header,
                payload: [&[], &[]],
            });
        }
    }

    /// A busy device opens many connections, and each has its own port.
    fn describe_opener(&self, number: u64) -> (Underlay, Tuple) {
        let device = match self.load.options.workload {
            Workload::IdleConnections => number as u32,
            _ => self.derive_request(number).0,
        };
        let (address, header, mut tuple) = self.describe_device(device);
        let source = SocketAddr::from((
            *get_device_address(device).ip(),
            1024 + (number % 64_000) as u16,
        ));
        tuple.source = source.into();
        if self.load.options.has_plain_devices {
            tuple.destination = self.get_plain_destination().into();
            return (None, tuple);
        }
        (Some((address, header)), tuple)
    }

    pub(super) fn handle_connection_frame(
        &mut self,
        side: Side,
        arrival: &Arrival<'_>,
        frame: &Frame<'_>,
    ) {
        let (Frame::Packet { packet } | Frame::Syn { packet, .. } | Frame::Accept { packet, .. }) =
            *frame
        else {
            panic!("{} received {frame:?}", arrival.destination);
        };
        let packet = Packet::parse(packet).unwrap();
        packet.verify_checksums().unwrap();
        if side == Side::Outside {
            return self.answer_as_device(Some(arrival.destination), &packet);
        }
        let Frame::Syn { backup, .. } = *frame else {
            return self.answer_as_backend(
                Some((arrival.destination, self.create_backend_header())),
                &packet,
            );
        };
        let backend = self.load.get_backend(arrival.destination);
        let option = SessionOption {
            endpoint_id: backend.signer.endpoint_id,
            ..packet.get_session_option().unwrap()
        };
        let header = create_syn_ack(Some(arrival.destination), &packet);
        let packet = &encode_packet(packet.tuple.reverse(), option, &header, &[]);
        let accept = backend.encode_signed(
            self.lane_index as u8,
            Frame::Accept {
                nonce: Nonce(0),
                address_hash: 0,
                backup,
                packet,
            },
        );
        self.queues[side as usize].push(arrival.destination, arrival.source, &accept);
    }

    pub(super) fn answer_as_device(
        &mut self,
        underlay_address: Option<SocketAddrV4>,
        packet: &Packet<'_>,
    ) {
        let header = packet.parse_header().unwrap();
        let offset = match (
            header.flags - TcpFlags::ACK - TcpFlags::PSH,
            packet.payload.len(),
        ) {
            (TcpFlags::SYN, 0) => 1,
            (TcpFlags::FIN, 0) => STREAM_LENGTH + 1,
            (flags, 0) if flags.is_empty() && self.load.is_proxied => return,
            (flags, PAYLOAD_LENGTH) if flags.is_empty() => STREAM_LENGTH,
            _ => panic!("a device received {header:?}"),
        };
        let number = u64::from(header.acknowledgment.0 - offset);
        let (underlay, tuple) = self.describe_opener(number);
        assert_eq!(
            (underlay_address, packet.tuple),
            (underlay.map(|(address, _)| address), tuple.reverse())
        );
        let payload = self.derive_request(number).1;
        let mut push = |flags, payload| {
            self.push_answer(
                Side::Outside,
                underlay,
                packet,
                &create_answer(&header, packet, flags),
                payload,
            )
        };
        if offset == 1 {
            push(TcpFlags::empty(), &[]);
            return push(TcpFlags::PSH, &payload);
        }
        if offset == STREAM_LENGTH {
            assert_eq!(packet.payload, payload);
        }
        if offset == STREAM_LENGTH && self.load.options.workload == Workload::ShortConnections {
            return self.push_answer(
                Side::Outside,
                underlay,
                packet,
                &create_answer(&header, packet, TcpFlags::FIN),
                &[],
            );
        }
        self.push_answer(
            Side::Outside,
            underlay,
            packet,
            &create_answer(&header, packet, TcpFlags::empty()),
            &[],
        );
        self.count_reply(number);
    }

    pub(super) fn answer_as_backend(&mut self, underlay: Underlay, packet: &Packet<'_>) {
        let header = packet.parse_header().unwrap();
        let underlay_address = underlay.map(|(address, _)| address);
        if header.flags == TcpFlags::SYN {
            return self.push_answer(
                Side::Inside,
                underlay,
                packet,
                &create_syn_ack(underlay_address, packet),
                &[],
            );
        }
        let offset = (header.acknowledgment.0)
            .wrapping_sub(derive_initial_sequence(underlay_address, packet));
        let flags = match (
            header.flags - TcpFlags::ACK - TcpFlags::PSH,
            packet.payload.len(),
            offset,
        ) {
            (flags, 0, 1 | STREAM_LENGTH) if flags.is_empty() => return,
            (flags, PAYLOAD_LENGTH, 1) if flags.is_empty() => {
                let number = u64::read(&mut &*packet.payload).unwrap();
                assert_eq!(packet.payload, self.derive_request(number).1);
                TcpFlags::PSH
            }
            (TcpFlags::FIN, 0, STREAM_LENGTH) => TcpFlags::FIN,
            (flags, 0, _) if flags.is_empty() && offset == STREAM_LENGTH + 1 => {
                self.load.lanes[self.lane_index]
                    .finished_count
                    .fetch_add(1, Relaxed);
                return;
            }
            _ => panic!("a backend received {header:?} at offset {offset}"),
        };
        self.push_answer(
            Side::Inside,
            underlay,
            packet,
            &create_answer(&header, packet, flags),
            packet.payload,
        );
    }

    pub(super) fn push_answer(
        &mut self,
        side: Side,
        underlay: Underlay,
        received: &Packet<'_>,
        header: &SegmentHeader,
        payload: &[u8],
    ) {
        let packet = PacketBuilder {
            tuple: received.tuple.reverse(),
            session: received.get_session_option().ok(),
            header,
            payload: [payload, &[]],
        };
        match underlay {
            Some((source, _)) if self.load.options.has_plain_devices => {
                self.push_plain_frame(source, &packet)
            }
            Some((source, header)) => {
                self.push_packet(side, (source, self.load.data_address), header, &packet)
            }
            None => self.queues[side as usize].push_plain(&packet),
        }
    }
}

/// The header of a segment with `flags` that acknowledges all of `packet`, which has `header`.
pub(super) fn create_answer(
    header: &SegmentHeader,
    packet: &Packet<'_>,
    flags: TcpFlags,
) -> SegmentHeader {
    SegmentHeader {
        acknowledgment: header.get_end_sequence(packet.payload.len()),
        window: WINDOW_BYTES,
        ..create_segment_header(flags | TcpFlags::ACK, header.acknowledgment.0)
    }
}

fn create_syn_ack(underlay_address: Option<SocketAddrV4>, syn: &Packet<'_>) -> SegmentHeader {
    SegmentHeader {
        sequence: SequenceNumber(derive_initial_sequence(underlay_address, syn)),
        ..create_answer(&syn.parse_header().unwrap(), syn, TcpFlags::SYN)
    }
}

fn derive_initial_sequence(underlay_address: Option<SocketAddrV4>, packet: &Packet<'_>) -> u32 {
    let session_id = packet
        .get_session_option()
        .ok()
        .map(|option| option.session_id);
    BuildHasherDefault::<DefaultHasher>::new().hash_one((
        underlay_address,
        packet.tuple,
        session_id,
    )) as u32
}
