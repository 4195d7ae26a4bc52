//! The program sends what a worker would send, and nothing else.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};

use pumice_testbed::{TIMEOUT, retry_on_interrupt, wait_until};
use pumice_wire::{DatagramFlags, DatagramHeader, Packet, TcpFlags};
use socket2::{Domain, Protocol, Socket, Type};

use crate::fixture::{End, Fixture, Options, select_packet};

/// The receiving kernel verifies the underlay's checksums, since a redirected frame has no offload state.
fn compare_with_worker(options: Options) {
    let Some(fixture) = Fixture::start(options, |_| {}) else {
        return;
    };
    for payload_length in [0, 1, 2, 3, 100, 101, 1140] {
        fixture.renew_lease(0);
        let payload: Vec<_> = (0..payload_length)
            .map(|index| (index * 37 + 201) as u8)
            .collect();
        for sender in End::ALL {
            let datagram = fixture.encode(sender, TcpFlags::ACK, &payload);
            let get_counts =
                || ["xdp.forwarded", "event.packet_forwarded"].map(|name| fixture.get_metric(name));
            let [kernel_count, total_count] = get_counts();
            fixture.send_to_worker(sender, 0, &datagram);
            let expected = fixture.receive(sender.get_opposite(), select_packet);
            assert_eq!(get_counts(), [kernel_count, total_count + 1]);
            fixture.send(sender, 0, &datagram);
            assert_eq!(
                fixture.receive(sender.get_opposite(), select_packet),
                expected
            );
            assert_eq!(get_counts(), [kernel_count + 1, total_count + 2]);
            assert_eq!(
                Packet::parse(&expected.1).unwrap().verify_checksums(),
                Ok(())
            );
        }
    }
}

#[test]
fn output_equals_a_workers_for_each_pair_of_ip_versions() {
    for (is_underlay_ipv6, is_inner_ipv6) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        compare_with_worker(Options {
            is_underlay_ipv6,
            is_inner_ipv6,
            ..Options::default()
        });
    }
}

#[test]
fn output_equals_a_workers_on_one_interface() {
    compare_with_worker(Options {
        is_one_armed: true,
        ..Options::default()
    });
}

#[test]
fn output_equals_a_workers_in_generic_mode() {
    compare_with_worker(Options {
        is_generic: true,
        ..Options::default()
    });
}

/// The packets with valid checksums that gateway `index` delivers for `datagram`.
fn collect_deliveries(
    fixture: &Fixture,
    sender: End,
    index: usize,
    datagram: &[u8],
) -> Vec<(DatagramHeader, Vec<u8>)> {
    fixture.send(sender, index, datagram);
    fixture.send_to_worker(
        sender,
        index,
        &fixture.encode(sender, TcpFlags::ACK, b"last"),
    );
    let mut deliveries = Vec::new();
    fixture.receive(sender.get_opposite(), |header, frame| {
        let (header, packet) = select_packet(header, frame)?;
        if packet.ends_with(b"last") {
            return Some(());
        }
        let is_valid = Packet::parse(&packet).unwrap().verify_checksums().is_ok();
        deliveries.extend(is_valid.then_some((header, packet)));
        None
    });
    deliveries
}

#[test]
fn damaged_datagrams_have_the_same_result_as_without_the_program() {
    for is_inner_ipv6 in [false, true] {
        let options = Options {
            is_inner_ipv6,
            ..Options::default()
        };
        let Some(mut fixture) = Fixture::start(options, |config| {
            (config.workers, config.xdp.request_unbundled) = (1, false);
        }) else {
            return;
        };
        fixture.cluster.get_template_mut().xdp.interfaces.clear();
        (fixture
            .gateway_namespace
            .call(|| fixture.cluster.add_gateway()))
        .unwrap();
        fixture.renew_lease(1);
        fixture.send(End::Backend, 1, &fixture.flow.accept);
        for sender in End::ALL {
            let datagram = fixture.encode(sender, TcpFlags::ACK, b"data");
            for offset in 0..datagram.len() {
                let mut variants = vec![datagram[..offset].to_vec()];
                for mask in [0x01, 0x20] {
                    let mut variant = datagram.clone();
                    variant[offset] ^= mask;
                    // The opposite change in the payload keeps the TCP checksum valid.
                    let mut balanced = variant.clone();
                    let payload_offset = datagram.len() - 2 + (datagram.len() + offset) % 2;
                    let difference = datagram[offset].wrapping_sub(variant[offset]);
                    balanced[payload_offset] = balanced[payload_offset].wrapping_add(difference);
                    variants.extend([variant, balanced]);
                }
                (0..2).for_each(|index| fixture.renew_lease(index));
                for variant in variants {
                    let [actual, expected] =
                        [0, 1].map(|index| collect_deliveries(&fixture, sender, index, &variant));
                    assert_eq!(actual, expected, "{sender:?} sent {variant:02x?}");
                }
            }
        }
        assert!(fixture.get_metric("xdp.forwarded") > 100);
        assert!(fixture.get_metric("xdp.passed_flow_miss") > 100);
    }
}

#[test]
fn packet_from_another_address_or_port_is_not_forwarded() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let old_count = fixture.get_metric("event.packet_forwarded");
    for sender in End::ALL {
        let address = fixture.sockets[sender as usize].local_addr().unwrap();
        for (ip, port) in [(address.ip(), 0), ([10, 1, 2, 2].into(), address.port())] {
            let socket = (fixture.endpoint_namespace).call(|| UdpSocket::bind((ip, port)).unwrap());
            let datagram = fixture.encode(sender, TcpFlags::ACK, b"");
            socket
                .send_to(&datagram, fixture.cluster.gateways()[0].config.listen)
                .unwrap();
        }
    }
    wait_until("a worker drops all four", || {
        ["drop.record_mismatch", "drop.unproven_address"].map(|name| fixture.get_metric(name))
            == [2, 2]
    });
    assert_eq!(fixture.get_metric("event.packet_forwarded"), old_count);
}

#[test]
fn anycast_address_receives_and_the_data_address_sends() {
    let anycast = "10.1.2.1:7000".parse().unwrap();
    let Some(fixture) = Fixture::start(Options::default(), |config| config.anycast = Some(anycast))
    else {
        return;
    };
    let old_count = fixture.get_metric("xdp.forwarded");
    let datagram = fixture.encode(End::Device, TcpFlags::ACK, b"");
    fixture.sockets[0].send_to(&datagram, anycast).unwrap();
    fixture.receive(End::Backend, select_packet);
    assert_eq!(fixture.get_metric("xdp.forwarded"), old_count + 1);
}

#[test]
fn route_through_another_interface_goes_to_the_workers() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let (gateway, endpoints) = (&fixture.gateway_namespace, &fixture.endpoint_namespace);
    gateway.connect(
        "other",
        &["10.1.4.1/24"],
        endpoints,
        "other",
        &["10.1.4.2/24"],
    );
    gateway.run("ip route add 10.1.3.0/24 via 10.1.4.2");
    wait_until("only packets for the backend stay in the kernel", || {
        fixture.renew_lease(0);
        fixture.exchange_packets() == 1
    });
    gateway.run("ip route replace 10.1.3.0/24 nexthop via 10.1.2.2 nexthop via 10.1.1.2");
    fixture.wait_for_offload();
}

#[test]
fn device_that_opened_through_the_anycast_address_is_answered_from_it() {
    for (is_underlay_ipv6, anycast) in [(false, "10.1.2.1:7000"), (true, "[fd01:2::1]:7000")] {
        let (options, anycast) = (
            Options {
                is_underlay_ipv6,
                ..Options::default()
            },
            anycast.parse().unwrap(),
        );
        let Some(mut fixture) = Fixture::start(options, |config| config.anycast = Some(anycast))
        else {
            return;
        };
        fixture.device_header.flags |= DatagramFlags::ANYCAST;
        fixture.flow = fixture.open_flow(6000);
        fixture.wait_for_offload();
        let receive_datagram = || {
            let mut buffer = [0; 2048];
            let (length, source) =
                retry_on_interrupt(|| fixture.sockets[End::Device as usize].recv_from(&mut buffer))
                    .unwrap();
            (source, buffer[..length].to_vec())
        };
        let old_count = fixture.get_metric("xdp.forwarded");
        let datagram = fixture.encode(End::Backend, TcpFlags::ACK, b"data");
        fixture.send_to_worker(End::Backend, 0, &datagram);
        let (_, expected) = receive_datagram();
        fixture.send(End::Backend, 0, &datagram);
        assert_eq!(receive_datagram(), (anycast, expected));
        assert_eq!(fixture.get_metric("xdp.forwarded"), old_count + 1);
    }
}

#[test]
fn worker_sends_frames_from_the_anycast_address_that_routers_may_fragment() {
    const PACKET_COUNT: u64 = 200;
    let anycast: SocketAddr = "10.1.2.1:7000".parse().unwrap();
    let Some(mut fixture) =
        Fixture::start(Options::default(), |config| config.anycast = Some(anycast))
    else {
        return;
    };
    fixture.device_header.flags |= DatagramFlags::ANYCAST;
    fixture.flow = fixture.open_flow(6000);
    fixture.wait_for_offload();
    let create_socket = || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::UDP)).unwrap();
    let capture = fixture.endpoint_namespace.call(create_socket);
    let device_address = fixture.sockets[End::Device as usize].local_addr().unwrap();
    capture.bind(&device_address.into()).unwrap();
    let capture = UdpSocket::from(capture);
    capture.set_read_timeout(Some(TIMEOUT)).unwrap();
    let old_count = fixture.get_metric("xdp.raw_sent");
    let (datagram, mut buffer) = (
        fixture.encode(End::Backend, TcpFlags::ACK, b"data"),
        [0; 2048],
    );
    let mut identifications = BTreeSet::new();
    for index in 0..PACKET_COUNT {
        if index % 50 == 0 {
            fixture.renew_lease(0);
        }
        fixture.send_to_worker(End::Backend, 0, &datagram);
        fixture.receive(End::Device, select_packet);
        retry_on_interrupt(|| capture.recv(&mut buffer)).unwrap();
        assert_eq!(buffer[6..8], [0, 0], "DF is clear");
        assert_eq!(buffer[20..22], anycast.port().to_be_bytes());
        identifications.insert([buffer[4], buffer[5]]);
    }
    assert!(identifications.len() as u64 > PACKET_COUNT / 2);
    assert!(fixture.get_metric("xdp.raw_sent") > old_count + PACKET_COUNT / 2);
}
