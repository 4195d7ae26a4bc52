//! An address that has proved nothing never receives more bytes than were sent in its name.

use pumice_gateway::{Event, Service};
use pumice_sim::{Micros, SECOND, SERVER, SERVICE, SERVICE_V6};
use pumice_wire::{DatagramFlags, DatagramHeader, ServiceId};

use super::*;
use crate::fixtures::*;

/// Injects `datagrams`, which have one source, and returns the bytes that it gets in `duration`.
#[track_caller]
fn assert_no_amplification(
    cluster: &mut TestCluster,
    datagrams: &[Datagram],
    duration: Micros,
) -> usize {
    cluster.network.sent.clear();
    for datagram in datagrams {
        cluster.inject(0, datagram.clone());
    }
    cluster.run_for(duration);
    let sent_length: usize = datagrams.iter().map(|datagram| datagram.bytes.len()).sum();
    let reply_length = count_bytes_to(cluster, datagrams[0].source);
    assert!(
        reply_length <= sent_length,
        "{sent_length} bytes caused {reply_length}"
    );
    reply_length
}

fn bundle_frames(gateway: SocketAddr, flags: DatagramFlags, frames: &[Frame<'_>]) -> Datagram {
    let header = DatagramHeader {
        flags,
        ..DatagramHeader::default()
    };
    Datagram::from_frames((UNKNOWN_ADDRESS, gateway), header, None, frames)
}

#[test]
fn spoofed_open_is_not_amplified_during_the_whole_half_open_flow() {
    let ipv6_source = SocketAddr::from(([0xfd00, 9, 0, 0, 0, 0, 0, 1], 7000));
    for (service, source) in [(SERVICE, UNKNOWN_ADDRESS), (SERVICE_V6, ipv6_source)] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let (gateway, backend) = (cluster.get_address(gateway), cluster.add_backend(1));
        cluster.wait_until_ready();
        let mut syn = craft_syn(service, 1);
        (syn.header.window_scale, syn.header.sack_permitted) = (Some(7), true);
        let packet = syn.build_packet(&[]);
        let open = Datagram::from_frame(source, gateway, create_open(&packet, 0));
        assert!(assert_no_amplification(&mut cluster, &[open], EVERY_TIMEOUT) > 0);
        assert_eq!(count_flows(&cluster, backend), 0);

        let unpadded = Frame::Open {
            retransmission_count: 0,
            cookie: 0,
            padding: Padding(0),
            packet: &packet,
        };
        let open = Datagram::from_frame(source, gateway, unpadded);
        assert_eq!(assert_no_amplification(&mut cluster, &[open], SECOND), 0);
    }
}

#[test]
fn padding_of_one_frame_does_not_pay_for_the_reply_to_another() {
    let mut cluster = TestCluster::new();
    let gateway = cluster.add_gateways::<40>()[0];
    let gateway = cluster.get_address(gateway);
    cluster.add_backend(1);
    cluster.wait_until_ready();
    let packet = craft_syn(SERVICE_V6, 1).build_packet(&[]);
    let create_list_request = |padding| Frame::ListRequest {
        token: 1,
        offset: 0,
        padding: Padding(padding),
    };
    let create_probe = |padding| Frame::Probe {
        token: 1,
        padding: Padding(padding),
    };
    let mixtures = [
        vec![create_list_request(1100)],
        vec![create_list_request(0), create_open(&packet, 0)],
        vec![create_open(&packet, 0), create_list_request(0)],
        vec![create_list_request(30); 20],
        vec![create_probe(6); 50],
        vec![create_probe(0); 50],
    ];
    let mut reply_length = 0;
    for frames in mixtures {
        for flags in [DatagramFlags::empty(), DatagramFlags::UNBUNDLED] {
            let datagram = bundle_frames(gateway, flags, &frames);
            reply_length += assert_no_amplification(&mut cluster, &[datagram], SECOND);
        }
    }
    assert!(reply_length > 1000, "the list was never sent");
}

#[test]
fn relayed_datagram_is_not_answered_twice() {
    let mut cluster = TestCluster::new();
    let vacant = InnerAddress {
        port: 81,
        ..SERVICE
    };
    cluster
        .settings
        .services
        .push(Service::new_public(ServiceId::from_name("vacant"), vacant));
    let [first, _] = cluster.add_gateways();
    cluster.add_backend(1);
    // In its first lease, a gateway relays a SYN for a service without backends.
    cluster.wait_until_ready();
    let packets = [SERVICE_V6, SERVICE_V6, SERVICE_V6, vacant]
        .into_iter()
        .zip(1..);
    let packets: Vec<_> = packets
        .map(|(service, nonce)| craft_syn(service, nonce).build_packet(&[]))
        .collect();
    let frames: Vec<_> = packets
        .iter()
        .map(|packet| create_open(packet, 0))
        .collect();
    let datagram = bundle_frames(cluster.get_address(first), DatagramFlags::ANYCAST, &frames);
    assert_no_amplification(&mut cluster, &[datagram], SECOND);
    assert_eq!(cluster.sum_counters().get_event(Event::DatagramRelayed), 1);
}

#[test]
fn spoofed_segment_of_an_ended_session_is_not_amplified() {
    let mut cluster = TestCluster::new();
    let [gateway, _] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let mut segment = cluster.craft_next_sent(connection.opener);
    cluster.close(connection);
    cluster.run_for(EVERY_TIMEOUT);
    let backend = cluster.get_address(connection.acceptor.process);
    let packet = &segment.build_packet(&[]);
    for flags in [
        DatagramFlags::empty(),
        DatagramFlags::ANYCAST | DatagramFlags::UNBUNDLED,
    ] {
        let datagram = bundle_frames(
            cluster.get_address(gateway),
            flags,
            &[Frame::Packet { packet }],
        );
        assert!(assert_no_amplification(&mut cluster, &[datagram], 10 * SECOND) > 0);
    }
    // An inside endpoint denies a segment to any source, in fewer bytes.
    (segment.source, segment.destination) = (UNKNOWN_ADDRESS, backend);
    assert!(assert_no_amplification(&mut cluster, &[segment.build_datagram(&[])], SECOND) > 0);
}

#[test]
fn outside_acceptor_does_not_amplify_a_forged_syn_or_queries_about_it() {
    for (is_anycast, sealed_length) in [(false, 0), (false, 140), (true, 140)] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let _router = is_anycast.then(|| Router::install(&mut cluster, gateway));
        let server = cluster.add_server();
        let server = cluster.get_address(server);
        cluster.wait_until_ready();
        let mut syn = craft_syn(SERVER, 1);
        let forged_syn = forge_syn((UNKNOWN_ADDRESS, server), &syn, sealed_length);
        assert_no_amplification(
            &mut cluster,
            std::slice::from_ref(&forged_syn),
            EVERY_TIMEOUT,
        );

        let session_id = syn.option.session_id;
        let queries =
            vec![Datagram::from_frame(UNKNOWN_ADDRESS, server, Frame::Query { session_id }); 50];
        (syn.source, syn.destination) = (UNKNOWN_ADDRESS, server);
        (syn.header.flags, syn.header.sequence) = (TcpFlags::RST, syn.header.sequence + 1);
        let datagrams = [
            vec![forged_syn],
            queries.clone(),
            vec![syn.build_datagram(&[])],
            queries,
        ];
        assert_no_amplification(&mut cluster, &datagrams.concat(), SECOND);
    }
}

#[test]
fn outside_sender_cannot_reach_a_third_party_through_a_gateway() {
    let mut cluster = TestCluster::new();
    let [gateway, _] = cluster.add_gateways();
    let gateway = cluster.get_address(gateway);
    let server = cluster.add_server();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    cluster.network.sent.clear();
    let third_party = create_spoofed_address(1);
    let routed_syn = craft_syn(SERVER, 1).build_packet(&[]);
    let service_syn = craft_syn(SERVICE, 2).build_packet(&[]);
    let inner = Datagram::from_frame(third_party, gateway, create_open(&service_syn, 0));
    let frames = [
        create_open(&routed_syn, 0),
        Frame::Relay {
            source: third_party,
            datagram: &inner.bytes,
        },
    ];
    for flags in [DatagramFlags::empty(), DatagramFlags::ANYCAST] {
        let mut datagram = bundle_frames(gateway, flags, &frames);
        cluster.inject(0, datagram.clone());
        datagram.bytes[1] |= DatagramFlags::AUTHENTICATED.bits();
        datagram.bytes.extend([0; pumice_wire::TRAILER_LENGTH]);
        cluster.inject(0, datagram);
    }
    cluster.run_for(SECOND);
    assert_eq!(count_bytes_to(&cluster, third_party), 0);
    assert_eq!(count_bytes_to(&cluster, cluster.get_address(server)), 0);
    assert!(
        count_bytes_to(&cluster, UNKNOWN_ADDRESS) > 0,
        "the SYN was not refused"
    );
}

/// The replies to these requests have the requests' own types.
#[test]
fn request_in_the_name_of_a_gateway_is_answered_only_once() {
    let keepalive = Frame::NatKeepalive {
        address_hash: 0,
        lapse_counter: 0,
        holder_ids: &[],
    };
    let watch = Frame::ListWatch {
        token: 1,
        list_version: 0,
    };
    for frame in [keepalive, watch] {
        for source_index in 0..2 {
            let mut cluster = TestCluster::new();
            let gateways = cluster.add_gateways::<2>();
            cluster.wait_until_ready();
            // A draining gateway answers every watch.
            for id in gateways {
                cluster.update_gateway(id, |gateway, now| gateway.controller.start_drain(now));
            }
            let addresses = gateways.map(|id| cluster.get_address(id));
            let request =
                Datagram::from_frame(addresses[source_index], addresses[0], frame.clone());
            cluster.network.sent.clear();
            cluster.inject(0, request);
            cluster.run_for(2 * SECOND);
            let reply_count = count_frames(&cluster, |_, frame| {
                matches!(frame, Frame::NatKeepalive { .. } | Frame::ListWatch { .. })
            });
            assert_eq!(reply_count, 1, "{frame:?}, source_index = {source_index}");
        }
    }
}
