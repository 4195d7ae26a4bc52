//! The datagrams that workers send and receive past the kernel's IP and UDP layers.

use std::time::Duration;

use pumice_io::{SendBatch, Signal, Transmit, UdpSocket};
use pumice_testbed::scripted::{create_device_header, encode_open};
use pumice_testbed::wait_until;
use pumice_wire::{Frame, TcpFlags};

use crate::fixture::{End, Fixture, Options, select_packet};

/// Sends a packet with `payload` through a worker, and asserts that it arrives next.
fn forward_packet(fixture: &Fixture, sender: End, payload: &[u8]) {
    fixture.send_to_worker(sender, 0, &fixture.encode(sender, TcpFlags::ACK, payload));
    let (_, packet) = fixture.receive(sender.get_opposite(), select_packet);
    assert!(packet.ends_with(payload));
}

/// The receiving kernel verifies both checksums, since such a frame has no offload state.
#[test]
fn frames_of_any_length_arrive_while_the_ring_wraps() {
    for (is_underlay_ipv6, raw_send) in [(false, true), (true, true), (false, false)] {
        let options = Options {
            is_underlay_ipv6,
            ..Options::default()
        };
        let Some(fixture) = Fixture::start(options, |config| config.xdp.raw_send = raw_send) else {
            return;
        };
        for length in 0..600 {
            if length % 50 == 0 {
                fixture.renew_lease(0);
            }
            let payload: Vec<_> = (0..length)
                .map(|index| (index * 37 + length) as u8)
                .collect();
            for sender in End::ALL {
                forward_packet(&fixture, sender, &payload);
            }
        }
        let raw_count = fixture.get_metric("xdp.raw_sent");
        assert!(
            if raw_send {
                raw_count > 512
            } else {
                raw_count == 0
            },
            "{raw_count}"
        );
    }
}

#[test]
fn frame_that_the_device_refuses_is_never_sent_later() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let gateway = &fixture.gateway_namespace;
    // Without carrier the device drops a frame. While it is down, the kernel takes none.
    for namespace in [&fixture.endpoint_namespace, gateway] {
        // The kernel would otherwise queue a socket's datagrams while it resolves the router.
        gateway.run("ip neighbour change 10.1.2.2 dev outside nud permanent");
        let datagram = fixture.encode(End::Backend, TcpFlags::ACK, b"refused");
        let old_count = fixture.get_metric("event.packet_forwarded");
        let next_hop_count = fixture.get_metric("xdp.next_hops");
        fixture.renew_lease(0);
        namespace.run("ip link set outside down");
        (0..20).for_each(|_| fixture.send_to_worker(End::Backend, 0, &datagram));
        wait_until("the worker has handled the packets", || {
            fixture.get_metric("event.packet_forwarded") == old_count + 20
        });
        // A refresh that has read the link as down could otherwise take effect after `wait_for_offload`.
        wait_until("the next hops of the link are removed", || {
            fixture.get_metric("xdp.next_hops") < next_hop_count
        });
        namespace.run("ip link set outside up");
        gateway.run("ip route replace default via 10.1.2.2");
        wait_until("the link has carrier", || {
            gateway.run("ip link show outside").contains("state UP")
        });
        fixture.wait_for_offload();
        let old_count = fixture.get_metric("xdp.raw_sent");
        for index in 0..300 {
            if index % 50 == 0 {
                fixture.renew_lease(0);
            }
            forward_packet(&fixture, End::Backend, format!("packet {index}").as_bytes());
        }
        assert!(fixture.get_metric("xdp.raw_sent") > old_count + 150);
    }
}

#[test]
fn datagrams_take_the_ring_and_the_socket_when_it_is_full() {
    // More than the largest ring holds.
    const BURST_LENGTH: u64 = 18_000;
    for (is_underlay_ipv6, raw_receive) in [(false, true), (true, true), (false, false)] {
        let options = Options {
            is_underlay_ipv6,
            ..Options::default()
        };
        let Some(mut fixture) =
            Fixture::start(options, |config| config.xdp.raw_receive = raw_receive)
        else {
            return;
        };
        let names = ["event.packet_forwarded", "xdp.raw_received"];
        let [forwarded_count, ring_count] = names.map(|name| fixture.get_metric(name));
        assert_eq!(
            ring_count >= 2,
            raw_receive,
            "the handshake takes the rings"
        );
        assert!(fixture.get_metric("xdp.queued_handshakes") >= ring_count);
        let datagram = fixture.encode(End::Backend, TcpFlags::ACK, &[7; 1000]);
        // The records of the second burst cross the end of the ring.
        for burst_count in 1..=2 {
            let ring_count = fixture.get_metric(names[1]);
            fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
            std::thread::sleep(Duration::from_millis(100));
            (0..BURST_LENGTH).for_each(|_| fixture.send_to_worker(End::Backend, 0, &datagram));
            fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
            wait_until("the worker has forwarded the burst", || {
                fixture.get_metric(names[0]) == forwarded_count + burst_count * BURST_LENGTH
            });
            let expected_counts = if raw_receive {
                1000..BURST_LENGTH
            } else {
                0..1
            };
            assert!(expected_counts.contains(&(fixture.get_metric(names[1]) - ring_count)));
        }
    }
}

#[test]
fn syns_beyond_their_ring_are_dropped_and_counted() {
    const BURST_LENGTH: u64 = 5000;
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let old_count = fixture.get_metric("xdp.raw_received");
    let open = encode_open(create_device_header(0), fixture.flow.tuples[0], 2);
    fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_millis(100));
    (0..BURST_LENGTH).for_each(|_| fixture.send(End::Device, 0, &open));
    fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
    wait_until("every SYN is counted", || {
        fixture.get_metric("xdp.raw_received") + fixture.get_metric("xdp.dropped_syns")
            == old_count + BURST_LENGTH
    });
    assert!((1..BURST_LENGTH / 2).contains(&fixture.get_metric("xdp.dropped_syns")));
}

/// A virtual link passes the batch on as one packet, and generic mode runs before its segmentation.
#[test]
fn every_datagram_of_a_batch_arrives_in_generic_mode() {
    let options = Options {
        is_generic: true,
        ..Options::default()
    };
    let Some(fixture) = Fixture::start(options, |_| {}) else {
        return;
    };
    let bind_socket = || UdpSocket::bind(([10, 1, 3, 1], 0).into(), Default::default());
    let socket = fixture.endpoint_namespace.call(bind_socket).unwrap();
    let opens = [6001, 6002, 6003].map(|port| {
        let mut tuple = fixture.flow.tuples[0];
        tuple.source.port = port;
        encode_open(fixture.device_header, tuple, 1)
    });
    let transmits = opens.iter().map(|payload| Transmit {
        destination: fixture.cluster.gateways()[0].config.listen,
        payload,
        is_coalescible: true,
    });
    fixture.renew_lease(0);
    assert_eq!(SendBatch::new().send(&socket, transmits).sent_count, 3);
    let mut syn_count = 0;
    fixture.receive(End::Backend, |_, frame| {
        syn_count += usize::from(matches!(frame, Frame::Syn { .. }));
        (syn_count == opens.len()).then_some(())
    });
}
