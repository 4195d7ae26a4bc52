//! The SYNs of plain clients that no backend can take.

use std::net::SocketAddr;

use pumice_wire::*;

use crate::fixture::*;

#[test]
fn client_on_the_host_of_every_backend_is_reset() {
    let mut gateway = Gateway::new(10, |config| config.holder_timeout = Some(SECOND * 120));
    gateway.advance(SECOND * 4);
    let tuple = Tuple {
        source: parse_inner("10.1.0.1:5000"),
        destination: parse_inner(SERVICE),
    };
    let header = SegmentHeader {
        flags: TcpFlags::SYN,
        ..SegmentHeader::default()
    };
    let syn = PacketBuilder::for_plain_header(tuple, &header).to_vec();
    for (id, host_number, expected_count) in [(1, 1, 1), (2, 1, 1), (3, 2, 0)] {
        gateway.register(&mut Peer {
            address: SocketAddr::from(([10, 1, 0, host_number], 7000 + id)),
            ..Peer::create_inside(id)
        });
        gateway.advance(SECOND / 2);
        gateway.worker.handle_plain_packet(gateway.now, &syn);
        let mut reset_count = 0;
        gateway.worker.drain_plain_packets(
            || gateway.now,
            |bytes| {
                reset_count += usize::from(
                    Packet::parse(bytes)
                        .unwrap()
                        .get_flags()
                        .contains(TcpFlags::RST),
                );
            },
        );
        assert_eq!(reset_count, expected_count, "backend {id}");
    }
}

#[test]
fn client_with_a_cookie_is_reset_if_its_only_backend_rejects_it() {
    let mut gateway = Gateway::new(10, |config| config.holder_timeout = Some(SECOND * 120));
    gateway.advance(SECOND * 4);
    let mut backend = Peer::create_inside(1);
    gateway.register(&mut backend);
    gateway.advance(SECOND / 2);
    let tuple = Tuple {
        source: parse_inner("198.51.100.1:5000"),
        destination: parse_inner(SERVICE),
    };
    let header = SegmentHeader {
        flags: TcpFlags::SYN,
        ..SegmentHeader::default()
    };
    let rejection = Frame::CookieReject {
        reason: RejectReason::NotListening,
        attempt: 0,
        cookie: 70,
        packet: &PacketBuilder::for_plain_header(tuple, &header).to_vec(),
    };
    gateway.send_frame(&backend, rejection);
    let mut replies = Vec::new();
    gateway.worker.drain_plain_packets(
        || gateway.now,
        |bytes| {
            let header = Packet::parse(bytes).unwrap().parse_header().unwrap();
            replies.push((header.flags, header.sequence.0));
        },
    );
    assert_eq!(replies, [(TcpFlags::RST, 71)]);
}

/// The cluster's configuration may allow the client that the file refuses.
#[test]
fn client_gets_no_reset_from_the_file_of_a_discovering_gateway() {
    let mut settings = create_settings();
    (settings.services.iter_mut())
        .for_each(|service| service.access = pumice_gateway::Access::Inside);
    let mut gateway = Gateway::with_settings(10, settings, |config| {
        (config.holder_timeout, config.discovery_timeout) = (Some(SECOND * 120), SECOND * 2);
    });
    let tuple = Tuple {
        source: parse_inner("198.51.100.1:5000"),
        destination: parse_inner(SERVICE),
    };
    let header = SegmentHeader {
        flags: TcpFlags::SYN,
        ..SegmentHeader::default()
    };
    let syn = PacketBuilder::for_plain_header(tuple, &header).to_vec();
    let reply_counts = [(); 2].map(|()| {
        gateway.advance(SECOND * 3 / 2);
        gateway.worker.handle_plain_packet(gateway.now, &syn);
        let mut reply_count = 0;
        (gateway.worker).drain_plain_packets(|| gateway.now, |_| reply_count += 1);
        reply_count
    });
    assert_eq!(reply_counts, [0, 1]);
}
