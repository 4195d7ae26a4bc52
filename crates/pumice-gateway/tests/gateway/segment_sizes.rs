//! Segments and datagrams that must fit a path that no ICMP error can report.

use pumice_gateway::EgressRule;
use pumice_wire::*;

use crate::fixture::*;

fn create_plain_gateway() -> (Gateway, Peer) {
    Gateway::with_backend(|config| config.holder_timeout = Some(SECOND * 120))
}

/// The packets that `backend` gets for a plain peer's segment.
fn forward_segment(
    gateway: &mut Gateway,
    backend: &Peer,
    segment: PacketBuilder<'_>,
) -> Vec<Vec<u8>> {
    (gateway.worker).handle_plain_packet(gateway.now, &segment.to_vec());
    let output = Output::take(gateway.worker.flush(gateway.now));
    let limit = get_datagram_limit(DEFAULT_PATH_MTU);
    assert!(output.0.iter().all(|(_, bytes)| bytes.len() <= limit));
    let frames = output.get_frames(backend).into_iter();
    Vec::from_iter(frames.filter_map(|frame| match frame {
        Frame::Plain { packet, .. } => Some(packet.to_vec()),
        _ => None,
    }))
}

#[test]
fn oversized_segment_of_a_plain_peer_is_split() {
    for (source, destination, payload_length) in [
        ("[2001:db8:9::1]:5000", SERVICE_IPV6, 1208),
        ("100.64.0.1:5000", SERVICE, 4000),
    ] {
        let (mut gateway, backend) = create_plain_gateway();
        let tuple = Tuple {
            source: parse_inner(source),
            destination: parse_inner(destination),
        };
        let mut header = SegmentHeader {
            flags: TcpFlags::SYN,
            sequence: SequenceNumber(u32::MAX - 100),
            timestamps: Some(Timestamps { value: 1, echo: 2 }),
            ..SegmentHeader::default()
        };
        forward_segment(
            &mut gateway,
            &backend,
            PacketBuilder::for_plain_header(tuple, &header),
        );
        header.flags = TcpFlags::SYN | TcpFlags::ACK;
        let syn_ack = Frame::Plain {
            token: (backend.credential.as_ref().unwrap()).compute_link_token(backend.incarnation),
            packet: &PacketBuilder::for_plain_header(tuple.reverse(), &header).to_vec(),
        };
        gateway.send_frame(&backend, syn_ack);
        (header.flags, header.acknowledgment) =
            (TcpFlags::ACK | TcpFlags::FIN, header.sequence + 1);
        let payload = Vec::from_iter((0..payload_length).map(|index| (index % 251) as u8));
        let segment = PacketBuilder {
            payload: [&payload, &[]],
            ..PacketBuilder::for_plain_header(tuple, &header)
        };
        let mut received = Vec::<u8>::new();
        for bytes in forward_segment(&mut gateway, &backend, segment) {
            let packet = Packet::parse(&bytes).unwrap();
            packet.verify_checksums().unwrap();
            let part = packet.parse_header().unwrap();
            assert_eq!(part.sequence, header.sequence + received.len() as u32);
            assert_eq!(part.timestamps, header.timestamps);
            received.extend(packet.payload);
            assert_eq!(
                part.flags.contains(TcpFlags::FIN),
                received.len() == payload_length
            );
        }
        assert!(received == payload, "{} bytes arrived", received.len());
    }
}

#[test]
fn syn_ack_of_a_plain_server_is_limited_to_the_path_mtu_of_the_gateway() {
    let (mut gateway, mut client) = create_plain_gateway();
    gateway.advance(SECOND * 4);
    gateway.register(&mut client);
    let inner_ip = client.credential.as_ref().unwrap().claims.ipv4.unwrap();
    gateway.replace_settings(|settings| {
        settings.egress_rules = vec![EgressRule::new(
            std::net::IpAddr::from(inner_ip).into(),
            "198.51.100.2/32".parse().unwrap(),
            1024..=2047,
        )];
    });
    let tuple = Tuple {
        source: parse_inner("100.64.0.1:443"),
        destination: parse_inner("198.51.100.2:1024"),
    };
    let limit = get_max_segment_size(DEFAULT_PATH_MTU, true);
    for (size, expected_size) in [(1460, limit), (536, 536)] {
        let header = SegmentHeader {
            flags: TcpFlags::SYN | TcpFlags::ACK,
            max_segment_size: Some(size),
            ..SegmentHeader::default()
        };
        let packets = forward_segment(
            &mut gateway,
            &client,
            PacketBuilder::for_plain_header(tuple, &header),
        );
        let header = Packet::parse(&packets[0]).unwrap().parse_header().unwrap();
        assert_eq!(header.max_segment_size, Some(expected_size));
    }
}

/// Routers send an ICMP error about the anycast address to any gateway (RFC 7690).
#[test]
fn datagrams_from_the_anycast_address_fit_the_minimum_mtu() {
    for (flags, path_mtu) in [
        (DatagramFlags::ANYCAST, DEFAULT_PATH_MTU),
        (DatagramFlags::empty(), 1500),
    ] {
        let (mut gateway, backend) = Gateway::with_backend(|config| config.path_mtu = 1500);
        let device = Peer {
            flags,
            ..Peer::create_device()
        };
        let output = gateway.send_open(&device, 4000, SERVICE);
        let syn = Offer::parse(output.get_only_frame(&backend)).packet;
        let header = Packet::parse(&syn).unwrap().parse_header().unwrap();
        assert_eq!(
            header.max_segment_size,
            Some(get_max_segment_size(path_mtu, true))
        );

        let flow = gateway.open_flow(&device, 5000, SERVICE, &backend);
        let frames = vec![
            Frame::Packet {
                packet: &flow.response[0]
            };
            7
        ];
        for _ in 0..2 {
            (gateway.worker).handle_datagram(
                gateway.now,
                backend.address,
                &backend.encode(&frames),
            );
        }
        let output = Output::take(gateway.worker.flush(gateway.now));
        let max_length = output.0.iter().map(|(_, bytes)| bytes.len()).max().unwrap();
        let limit = get_datagram_limit(path_mtu);
        assert!((limit - 160..=limit).contains(&max_length), "{max_length}");
    }
}
