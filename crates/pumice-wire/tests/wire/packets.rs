//! Inner packets, compared with an independent parser.

use std::net::IpAddr;

use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use proptest::collection::vec;
use proptest::prelude::*;
use pumice_wire::{
    EndpointId, InnerAddress, Packet, PacketBuilder, ParseError, SackBlock, SegmentHeader,
    SequenceNumber, SessionId, SessionOption, TcpFlags, Timestamps, Tuple, get_datagram_limit,
    get_max_segment_size, translate_packet,
};

fn generate_tuple(is_ipv4: bool) -> impl Strategy<Value = Tuple> {
    let address =
        any::<([u8; 4], [u8; 16], u16)>().prop_map(move |(ipv4, ipv6, port)| InnerAddress {
            ip: if is_ipv4 {
                IpAddr::from(ipv4)
            } else {
                IpAddr::from(ipv6)
            },
            port,
        });
    (address.clone(), address).prop_map(|(source, destination)| Tuple {
        source,
        destination,
    })
}

fn generate_tuple_pair() -> impl Strategy<Value = (Tuple, Tuple)> {
    any::<bool>().prop_flat_map(|is_ipv4| (generate_tuple(is_ipv4), generate_tuple(is_ipv4)))
}

fn generate_session() -> impl Strategy<Value = SessionOption> {
    any::<(u32, u64)>().prop_map(|(endpoint_id, session_id)| SessionOption {
        endpoint_id: EndpointId(endpoint_id),
        session_id: SessionId(session_id),
    })
}

fn generate_header() -> impl Strategy<Value = SegmentHeader> {
    let fields = any::<(u32, u32, u8, u16, Option<u16>, Option<u8>, bool)>();
    let blocks = vec(any::<(u32, u32)>(), 0..=2);
    let extras = any::<(u16, Option<(u32, u32)>)>();
    (fields, blocks, extras).prop_map(|(fields, blocks, (urgent_pointer, timestamps))| {
        let (sequence, acknowledgment, flags, window, segment_size, scale, sack_permitted) = fields;
        let flags = TcpFlags::from_bits_truncate(flags);
        let is_syn = flags.contains(TcpFlags::SYN);
        SegmentHeader {
            sequence: SequenceNumber(sequence),
            acknowledgment: SequenceNumber(acknowledgment),
            flags,
            window,
            urgent_pointer: urgent_pointer * u16::from(flags.contains(TcpFlags::URG)),
            timestamps: timestamps.map(|(value, echo)| Timestamps { value, echo }),
            max_segment_size: segment_size.filter(|_| is_syn),
            window_scale: scale.filter(|_| is_syn),
            sack_permitted: sack_permitted && is_syn,
            sack_blocks: blocks
                .into_iter()
                .filter(|_| !is_syn)
                .map(|(start, end)| SackBlock {
                    start: SequenceNumber(start),
                    end: SequenceNumber(end),
                })
                .collect(),
        }
    })
}

fn build_packet(
    tuple: Tuple,
    session: Option<SessionOption>,
    header: &SegmentHeader,
    payload: &[u8],
) -> Vec<u8> {
    let payload = payload.split_at(payload.len() / 3).into();
    let builder = PacketBuilder {
        tuple,
        session,
        header,
        payload,
    };
    let mut bytes = vec![0xee; builder.get_length()];
    builder.write(&mut bytes);
    bytes
}

/// Asserts that `etherparse` finds `tuple`, `payload` and correct checksums in `bytes`.
fn assert_independently_valid(bytes: &[u8], tuple: Tuple, payload: &[u8]) {
    let packet = SlicedPacket::from_ip(bytes).unwrap();
    let Some(TransportSlice::Tcp(tcp)) = packet.transport else {
        panic!("the packet is not TCP");
    };
    let (source, destination, checksum): (IpAddr, IpAddr, _) = match packet.net.unwrap() {
        NetSlice::Ipv4(ip) => {
            let ip = ip.header();
            assert_eq!(ip.header_checksum(), ip.to_header().calc_header_checksum());
            let checksum = tcp.calc_checksum_ipv4(ip.source(), ip.destination());
            (ip.source().into(), ip.destination().into(), checksum)
        }
        NetSlice::Ipv6(ip) => {
            let ip = ip.header();
            let checksum = tcp.calc_checksum_ipv6(ip.source(), ip.destination());
            (ip.source().into(), ip.destination().into(), checksum)
        }
        NetSlice::Arp(_) => panic!("the packet is not IP"),
    };
    assert_eq!(tcp.checksum(), checksum.unwrap());
    assert_eq!(
        (source, tcp.source_port()),
        (tuple.source.ip, tuple.source.port)
    );
    assert_eq!(
        (destination, tcp.destination_port()),
        (tuple.destination.ip, tuple.destination.port)
    );
    assert_eq!(tcp.payload(), payload);
}

proptest! {
    #![proptest_config(crate::get_property_config())]

    #[test]
    fn built_packet_parses_to_its_parts(
        (tuple, _) in generate_tuple_pair(),
        session in proptest::option::of(generate_session()),
        header in generate_header(),
        payload in vec(any::<u8>(), 0..200),
    ) {
        let bytes = build_packet(tuple, session, &header, &payload);
        assert_independently_valid(&bytes, tuple, &payload);
        let packet = Packet::parse(&bytes).unwrap();
        prop_assert_eq!(packet.verify_checksums(), Ok(()));
        prop_assert_eq!((packet.tuple, packet.payload), (tuple, payload.as_slice()));
        let mut expected_header = header;
        if session.is_some() && expected_header.timestamps.is_some() {
            expected_header.sack_blocks.truncate(1);
        }
        prop_assert_eq!(packet.parse_header(), Ok(expected_header));
        prop_assert_eq!(packet.get_session_option(), session.ok_or(ParseError::MissingSessionOption));
    }

    #[test]
    fn translation_keeps_checksums_valid(
        (old_tuple, new_tuple) in generate_tuple_pair(),
        (old_session, new_session) in (generate_session(), generate_session()),
        header in generate_header(),
        payload in vec(any::<u8>(), 0..200),
    ) {
        let mut bytes = build_packet(old_tuple, Some(old_session), &header, &payload);
        translate_packet(&mut bytes, &new_tuple, new_session);
        assert_independently_valid(&bytes, new_tuple, &payload);
        prop_assert_eq!(Packet::parse(&bytes).unwrap().get_session_option(), Ok(new_session));
    }

    #[test]
    fn translation_keeps_a_corrupt_packet_corrupt(
        (old_tuple, new_tuple) in generate_tuple_pair(),
        session in generate_session(),
        payload in vec(any::<u8>(), 1..200),
        bit in 0u8..8,
    ) {
        let mut bytes = build_packet(old_tuple, Some(session), &SegmentHeader::default(), &payload);
        *bytes.last_mut().unwrap() ^= 1 << bit;
        translate_packet(&mut bytes, &new_tuple, session);
        prop_assert_eq!(Packet::parse(&bytes).unwrap().verify_checksums(), Err(ParseError::BadChecksum));
    }

    #[test]
    fn truncated_packet_is_an_error(
        (tuple, _) in generate_tuple_pair(),
        session in generate_session(),
        header in generate_header(),
        cut in any::<prop::sample::Index>(),
    ) {
        let bytes = build_packet(tuple, Some(session), &header, b"payload");
        prop_assert!(Packet::parse(&bytes[..cut.index(bytes.len())]).is_err());
    }

    #[test]
    fn full_segment_fills_the_datagram((tuple, _) in generate_tuple_pair(), session in generate_session(), mtu in 1280u16..1600) {
        let payload = vec![0; get_max_segment_size(mtu, tuple.source.ip.is_ipv4()).into()];
        let bytes = build_packet(tuple, Some(session), &SegmentHeader::default(), &payload);
        let overhead = pumice_wire::HEADER_LENGTH + pumice_wire::FRAME_HEADER_LENGTH;
        prop_assert_eq!(overhead + bytes.len(), get_datagram_limit(mtu));
    }
}
