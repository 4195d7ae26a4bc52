//! UDP, ICMP and fragments, against an independent implementation.

use std::net::IpAddr;

use etherparse::{IpHeaders, PacketBuilder, PacketBuilderStep};
use proptest::prelude::*;
use pumice_wire::{
    DatagramPacket, EndpointId, InnerAddress, Instant, IpPacket, LinkToken, PacketKind,
    REASSEMBLY_TIMEOUT, Reassembler, Tuple, Unreachable, join_fragments,
};

fn create_tuple(is_ipv4: bool, bits: [u128; 2]) -> Tuple {
    let [source, destination] = bits.map(|bits| InnerAddress {
        ip: match is_ipv4 {
            true => IpAddr::from((bits as u32).to_be_bytes()),
            false => IpAddr::from(bits.to_be_bytes()),
        },
        port: (bits >> 64) as u16,
    });
    Tuple {
        source,
        destination,
    }
}

fn start_packet(tuple: &Tuple) -> PacketBuilderStep<IpHeaders> {
    match (tuple.source.ip, tuple.destination.ip) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            PacketBuilder::ipv4(source.octets(), destination.octets(), 9)
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            PacketBuilder::ipv6(source.octets(), destination.octets(), 9)
        }
        _ => unreachable!(),
    }
}

/// A UDP datagram, or an echo request whose identifier is the source port.
fn build_reference(tuple: &Tuple, is_udp: bool, payload: &[u8]) -> Vec<u8> {
    let (builder, port, mut packet) = (start_packet(tuple), tuple.source.port, Vec::new());
    match (is_udp, tuple.source.ip.is_ipv4()) {
        (true, _) => builder
            .udp(port, tuple.destination.port)
            .write(&mut packet, payload),
        (false, true) => builder
            .icmpv4_echo_request(port, 7)
            .write(&mut packet, payload),
        (false, false) => builder
            .icmpv6_echo_request(port, 7)
            .write(&mut packet, payload),
    }
    .unwrap();
    packet
}

proptest! {
    #![proptest_config(crate::get_property_config())]

    #[test]
    fn translation_equals_a_packet_built_with_the_new_tuple(
        (is_ipv4, is_udp, bits) in any::<(bool, bool, [[u128; 2]; 2])>(),
        payload in prop::collection::vec(any::<u8>(), 0..700),
    ) {
        let tuples = bits.map(|bits| create_tuple(is_ipv4, bits));
        let [old, new] = tuples.map(|tuple| build_reference(&tuple, is_udp, &payload));
        let packet = DatagramPacket::parse(&old).unwrap();
        prop_assert_eq!((packet.verify_checksum(), packet.get_payload()), (Ok(()), &payload[..]));
        prop_assert_eq!(&packet.translate(&tuples[1]), &new);

        let error = packet.build_unreachable(Unreachable::Port);
        let error = DatagramPacket::parse(&error).unwrap();
        prop_assert_eq!((error.kind, error.flow), (PacketKind::Error, packet.flow.reverse()));
        let translated = error.translate(&tuples[1].reverse());
        let translated = DatagramPacket::parse(&translated).unwrap();
        prop_assert_eq!((translated.verify_checksum(), translated.ip.source), (Ok(()), tuples[1].destination.ip));
        // The quoted transport checksum covers bytes that the quotation lacks.
        let header_length = packet.ip.header_length;
        prop_assert_eq!(&translated.get_payload()[..header_length + 2], &new[..header_length + 2]);
        prop_assert_eq!(translated.flow, DatagramPacket::parse(&new).unwrap().flow.reverse());
    }

    #[test]
    fn fragments_fit_their_limit_and_join_in_any_order(
        (is_ipv4, bits, rotation) in any::<(bool, [u128; 2], usize)>(),
        (length, limit) in (1500..20_000usize, 1280..1500u16),
    ) {
        let payload = Vec::from_iter((0..length).map(|index| (index / 7) as u8));
        let original = build_reference(&create_tuple(is_ipv4, bits), true, &payload);
        let mut fragments = Vec::new();
        IpPacket::parse(&original).unwrap().split_packet(limit, 1, |bytes| fragments.push(bytes.to_vec()));
        let rotation = rotation % fragments.len();
        fragments.rotate_left(rotation);
        let mut reassembler = Reassembler::new(REASSEMBLY_TIMEOUT);
        let results = Vec::from_iter(fragments.iter().filter_map(|bytes| {
            let reference = etherparse::SlicedPacket::from_ip(bytes).unwrap();
            assert!(bytes.len() <= limit.into() && reference.is_ip_payload_fragmented());
            let (key, piece) = IpPacket::parse(bytes).unwrap().build_piece().unwrap();
            reassembler.insert_piece(Instant::ZERO, key, piece)
        }));
        prop_assert_eq!(results.len(), 1);
        let (joined, _) = join_fragments(&results[0]).unwrap();
        let joined = DatagramPacket::parse(&joined).unwrap();
        prop_assert_eq!((joined.verify_checksum(), joined.get_payload()), (Ok(()), &payload[..]));
    }
}

#[test]
fn only_ipv4_may_omit_the_udp_checksum_and_translation_keeps_it_omitted() {
    for (is_ipv4, offset) in [(true, 26), (false, 46)] {
        let tuple = create_tuple(is_ipv4, [1, 2]);
        let mut bytes = build_reference(&tuple, true, b"payload");
        bytes[offset..][..2].fill(0);
        let packet = DatagramPacket::parse(&bytes).unwrap();
        assert_eq!(packet.verify_checksum().is_ok(), is_ipv4);
        assert_eq!(packet.translate(&tuple.reverse())[offset..][..2], [0; 2]);
    }
}

#[test]
fn service_tag_leaves_the_rest_of_a_token_checked() {
    let token = LinkToken {
        endpoint_id: EndpointId(7),
        secret: 0x0123_4567_89ab_cdef,
    };
    assert_eq!(token.find_service_tag(token), Some(0));
    for bit in 0..u64::BITS {
        let secret = token.secret ^ 1 << bit;
        let tag = LinkToken { secret, ..token }.find_service_tag(token);
        assert_eq!(tag, (bit < 24).then(|| 1 << bit));
    }
    let endpoint_id = EndpointId(8);
    assert_eq!(
        LinkToken {
            endpoint_id,
            ..token
        }
        .find_service_tag(token),
        None
    );
}
