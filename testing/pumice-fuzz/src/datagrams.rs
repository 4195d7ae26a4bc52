//! The parsers of UDP, ICMP, connection ids, fragments and frame parts, alone and in a gateway and its backend.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_agent::Listener;
use pumice_gateway::{Affinity, DatagramService, IdLayout, ServerIdField};
use pumice_sim::{Datagram, PLAIN_PEER_PORT, SECOND, SERVICE, SERVICE_V6, TestCluster};
use pumice_wire::checksum::{finish_checksum, sum_bytes};
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramPacket, FlowKey, Frame, FrameParts, InnerAddress, Instant, IpPacket, LinkToken,
    PacketKind, PartHeader, Protocol, Tuple, Unreachable, build_datagram_packet,
};

/// The packets of an input, each behind its length. An IPv4 header gets its checksum, which a fuzzer cannot guess.
pub fn list_packets(mut input: &[u8]) -> Vec<Vec<u8>> {
    Vec::from_iter(std::iter::from_fn(|| {
        let length = usize::from(u16::read(&mut input).ok()?).min(input.len());
        let mut packet = input.split_off(..length)?.to_vec();
        if let Some(header @ [0x45, ..]) = packet.first_chunk_mut::<20>() {
            header[10..12].fill(0);
            let checksum = finish_checksum(sum_bytes(header));
            header[10..12].copy_from_slice(&checksum);
        }
        Some(packet)
    }))
}

/// Whatever is built from a packet that parses must parse and verify.
fn check_packet(bytes: &[u8]) {
    for id in [
        pumice_wire::find_dtls_id(bytes),
        pumice_wire::find_quic_id(bytes),
    ] {
        assert!(id.is_none_or(|id| id.len() < bytes.len() && bytes.ends_with(id)));
    }
    if let Some(id) = pumice_wire::HandshakeId::parse(bytes) {
        assert!(pumice_wire::is_handshake_datagram(bytes), "{id:?}");
    }
    let Ok(packet) = DatagramPacket::parse(bytes) else {
        return;
    };
    let mut results = vec![packet.build_unreachable(Unreachable::Port)];
    match packet.kind {
        PacketKind::EchoRequest => results.push(packet.build_echo_reply()),
        PacketKind::Error => results = vec![packet.shorten_error().expect("the quotation parses")],
        PacketKind::EchoReply => results.clear(),
        PacketKind::Udp => {}
    }
    let mut tuple = packet.flow.tuple;
    (tuple.source.ip, tuple.destination.ip) = (tuple.destination.ip, tuple.source.ip);
    let translated = packet.translate(&tuple);
    assert_eq!(
        DatagramPacket::parse(&translated).map(|own| own.flow.tuple),
        Ok(tuple)
    );
    results.extend(packet.verify_checksum().is_ok().then_some(translated));
    for bytes in results {
        assert_eq!(
            DatagramPacket::parse(&bytes).and_then(|own| own.verify_checksum()),
            Ok(())
        );
    }
}

/// Each packet comes from a peer, from the backend's kernel, and as a part of a frame.
pub fn run_packets(input: &[u8]) {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.holder_timeout = Some(Duration::from_secs(1));
    cluster.gateway_config.cache_capacity = 8;
    let services = std::mem::take(&mut cluster.settings.services);
    let listener = Listener {
        address: SocketAddr::from(([0; 4], 53)).into(),
        service: Some(services[0].service_id),
        weight: 1,
    };
    (cluster.settings.datagram_services).extend(services.into_iter().map(|service| {
        let (affinity, id_layout) = match (service.address.ip.is_ipv4(), input.len() % 3) {
            (true, 0) => (Affinity::None, None),
            (false, 0) => (Affinity::Tuple, None),
            (is_ipv4, index) => {
                let field = ServerIdField {
                    offset: 1,
                    length: 1,
                };
                let layout = IdLayout {
                    length: 4,
                    server_id: (index == 1).then_some(field),
                };
                (
                    [Affinity::Dtls, Affinity::Quic][usize::from(is_ipv4)],
                    Some(layout),
                )
            }
        };
        DatagramService {
            id_layout,
            ..DatagramService::new(service, affinity)
        }
    }));
    let [gateway] = cluster.add_gateways();
    let (address, host) = (cluster.get_address(gateway), cluster.add_client(1));
    cluster.update_stack(host, |stack, now| {
        let agent = stack.get_agent_mut();
        agent.set_outbound_protocols(&[Protocol::Udp, Protocol::Icmp]);
        agent
            .listen_for_datagrams(now, listener)
            .expect("the port is free");
    });
    cluster.run_for(SECOND);
    let (source, mut parts) = (
        ([198, 18, 0, 1], PLAIN_PEER_PORT).into(),
        FrameParts::new(0),
    );
    for packet in list_packets(input).iter().filter(|own| own.len() < 60_000) {
        check_packet(packet);
        let mut bytes = &packet[..];
        if let Ok(header) = PartHeader::read(&mut bytes) {
            parts.insert_part(Instant::ZERO, source, header, bytes);
        }
        let token = LinkToken::default();
        cluster.inject(
            0,
            Datagram::from_frame(source, address, Frame::Plain { token, packet }),
        );
        cluster.update_stack(host, |stack, now| {
            _ = stack.get_agent_mut().send_ip_packet(now, packet)
        });
        cluster.run_for(5000);
    }
    cluster.run_for(3 * SECOND);
}

pub fn create_corpus() -> Vec<Vec<u8>> {
    let (claims, mut corpus) = (TestCluster::create_claims(1), Vec::new());
    for (destination, peer_ip) in [(SERVICE, "198.18.0.1"), (SERVICE_V6, "2001:db8:9::1")] {
        let source_ips = [peer_ip.parse().ok(), claims.get_address_for(destination.ip)];
        for (ip, protocol) in (source_ips.into_iter().flatten())
            .flat_map(|ip| [(ip, Protocol::Udp), (ip, Protocol::Icmp)])
        {
            let source = InnerAddress { ip, port: 5000 };
            let flow = FlowKey {
                protocol,
                tuple: Tuple {
                    source,
                    destination,
                },
            };
            let request = build_datagram_packet(&flow, b"request");
            let reply = build_datagram_packet(&flow.reverse(), b"reply");
            let error = (DatagramPacket::parse(&reply).expect("it is valid"))
                .build_unreachable(Unreachable::Port);
            let (long_request, mut fragments) =
                (build_datagram_packet(&flow, &[7; 1300]), Vec::new());
            (IpPacket::parse(&long_request).expect("it is valid"))
                .split_packet(1, 1, |bytes| fragments.push(bytes.to_vec()));
            // Both DTLS 1.3 and QUIC find an id in it. Its length selects the layout.
            let [first, second, third] = [0, 1, 2].map(|length| {
                let payload = [&b"\x3c\0\x01id"[..], &[0; 2][..length]].concat();
                let opening = build_datagram_packet(&flow, b"\xc0");
                vec![opening, build_datagram_packet(&flow, &payload)]
            });
            corpus.extend(
                [vec![request, error], fragments, first, second, third].map(|packets| {
                    Vec::from_iter(
                        packets
                            .iter()
                            .flat_map(|own| [&(own.len() as u16).to_be_bytes(), &own[..]].concat()),
                    )
                }),
            );
        }
    }
    corpus
}
