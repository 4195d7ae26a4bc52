//! Small caches, full queues, slow holders and reply sizes.

use pumice_gateway::{DropReason, Event};
use pumice_wire::codec::Padding;
use pumice_wire::*;

use crate::fixture::*;

fn open_uncached_flows(gateway: &mut Gateway, backend: &Peer, flow_count: u16) -> Vec<Flow> {
    let device = Peer::create_device();
    let flows = (1..=flow_count)
        .map(|port| gateway.open_flow(&device, port, SERVICE, backend))
        .collect();
    gateway.worker.clear_cache();
    flows
}

fn send_requests(gateway: &mut Gateway, flows: &[Flow]) -> Output {
    let device = Peer::create_device();
    for flow in flows {
        let datagram = device.encode(&[Frame::Packet {
            packet: &flow.request[0],
        }]);
        gateway
            .worker
            .handle_datagram(gateway.now, device.address, &datagram);
    }
    Output::take(gateway.worker.flush(gateway.now))
}

#[test]
fn nine_flows_work_through_a_cache_of_four() {
    let (mut gateway, backend) = Gateway::with_backend(|config| config.cache_capacity = 4);
    let flows = open_uncached_flows(&mut gateway, &backend, 9);
    for round in 1..=3 {
        send_requests(&mut gateway, &flows);
        let answers: Vec<_> = flows
            .iter()
            .map(|flow| Frame::Backup {
                backup: Backup(&flow.backup),
            })
            .collect();
        gateway.send_datagram(&backend, &backend.encode(&answers));
        assert_eq!(gateway.get_event(Event::PacketForwarded), 9 * round);
        assert_eq!(gateway.worker.get_gauges().cached_flow_count, 4);
    }
}

#[test]
fn full_recovery_table_sheds_new_connections_and_resets_nothing() {
    let ((mut gateway, backend), device) = (
        Gateway::with_backend(|config| config.max_recovery_count = 10),
        Peer::create_device(),
    );
    let flows = open_uncached_flows(&mut gateway, &backend, 100);
    for batch in flows.chunks(9).take(11) {
        assert_eq!(send_requests(&mut gateway, &flows).get_frames(&device), []);
        let expected = Frame::Refuse {
            nonce: Nonce(200),
            reason: RefuseReason::Overloaded,
        };
        assert_eq!(
            gateway
                .send_open(&device, 200, SERVICE)
                .get_only_frame(&device),
            expected
        );
        batch
            .iter()
            .for_each(|flow| _ = gateway.send_backup(&backend, &flow.backup));
    }
    assert_eq!(gateway.get_event(Event::SessionRecovered), 99);
    assert!(gateway.get_drop(DropReason::RecoveryFull) > 0);
}

#[test]
fn silent_holder_leaves_room_for_other_holders_and_new_connections() {
    let (mut gateway, silent) = Gateway::with_backend(|config| config.max_recovery_count = 900);
    let flows = open_uncached_flows(&mut gateway, &silent, 1000);
    send_requests(&mut gateway, &flows);
    assert_eq!(gateway.worker.get_gauges().recovery_count, 800);

    let (mut client, server) = (Peer::create_inside(2), Peer::create_server());
    gateway.register(&mut client);
    let flow = gateway.open_flow(&client, 1, SERVER, &server);
    gateway.worker.clear_cache();
    gateway.send_packet(&server, &flow.response[0]);
    let expected = Frame::Packet {
        packet: &flow.response[1],
    };
    assert_eq!(
        gateway
            .send_backup(&client, &flow.backup)
            .get_only_frame(&client),
        expected
    );
    gateway.advance(SECOND * 2);
    assert_eq!(gateway.get_event(Event::QueryTimedOut), 800);
}

#[test]
fn queries_are_bundled_and_windowed_and_a_slow_holder_loses_nothing() {
    let (mut gateway, backend) = Gateway::with_backend(|_| {});
    let flows = open_uncached_flows(&mut gateway, &backend, 1200);
    let output = send_requests(&mut gateway, &flows);
    assert_eq!(
        (output.0.len(), output.get_frames(&backend).len()),
        (5, 512)
    );
    for batch in flows.chunks(400) {
        assert_eq!(
            gateway
                .advance(MILLISECOND * 450)
                .get_frames(&Peer::create_device()),
            []
        );
        batch
            .iter()
            .for_each(|flow| _ = gateway.send_backup(&backend, &flow.backup));
    }
    assert_eq!(gateway.get_event(Event::PacketForwarded), 1200);
    assert_eq!(
        gateway.get_event(Event::QuerySent) - gateway.get_event(Event::QueryRetried),
        1200
    );
}

#[test]
fn held_packets_keep_their_order_up_to_the_memory_limit() {
    let ((mut gateway, backend), device) = (
        Gateway::with_backend(|config| config.max_held_bytes = 4096),
        Peer::create_device(),
    );
    let flow = &open_uncached_flows(&mut gateway, &backend, 1)[0];
    let create = |template: &[u8], peer: &Peer, byte| {
        create_packet(
            Packet::parse(template).unwrap().tuple,
            TcpFlags::ACK,
            peer.get_id(),
            flow.session_id,
            &[byte; 1000],
        )
    };
    (0..5).for_each(|byte| {
        _ = gateway.send_packet(&device, &create(&flow.request[0], &backend, byte))
    });
    let expected = [0, 1, 2].map(|byte| create(&flow.request[1], &device, byte));
    let output = gateway.send_backup(&backend, &flow.backup);
    assert_eq!(
        output.get_frames(&backend),
        expected.each_ref().map(|packet| Frame::Packet { packet })
    );
    assert_eq!(gateway.get_drop(DropReason::HoldFull), 2);
}

#[test]
fn entry_is_freed_when_only_one_direction_of_the_close_is_seen() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let flow = &open_uncached_flows(&mut gateway, &backend, 1)[0];
    let tuple = Packet::parse(&flow.request[0]).unwrap().tuple;
    gateway.send_packet(
        &device,
        &create_packet(
            tuple,
            TcpFlags::FIN | TcpFlags::ACK,
            backend.get_id(),
            flow.session_id,
            &[],
        ),
    );
    gateway.send_backup(&backend, &flow.backup);
    gateway.advance(MILLISECOND * 900);
    assert!(gateway.worker.find_session(flow.session_id).is_some());
    gateway.advance(SECOND * 10);
    assert_eq!(
        (gateway.worker.get_gauges(), gateway.worker.get_deadline()),
        (Default::default(), None)
    );
}

#[test]
fn guessed_session_ids_start_no_recovery() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let tuple = Tuple {
        source: parse_inner(SERVER),
        destination: parse_inner(SERVICE),
    };
    for guess in 0..1000 {
        let packet = create_packet(
            tuple,
            TcpFlags::ACK,
            backend.get_id(),
            SessionId(guess << 20),
            &[],
        );
        assert_eq!(gateway.send_packet(&device, &packet), Output::default());
    }
    assert_eq!(gateway.get_drop(DropReason::InvalidSessionId), 1000);
}

#[test]
fn outside_source_never_gets_more_bytes_than_it_sent() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    let device = Peer {
        flags: DatagramFlags::UNBUNDLED,
        address: "[::1]:500".parse().unwrap(),
        ..Peer::create_device()
    };
    let count_bytes = |output: &Output| -> usize {
        output
            .0
            .iter()
            .filter(|(address, _)| *address == device.address)
            .map(|(_, bytes)| bytes.len())
            .sum()
    };
    let open = device.encode_open(1, SERVICE_IPV6, 0);
    let offer = Offer::parse(
        gateway
            .send_datagram(&device, &open)
            .get_only_frame(&backend),
    );
    assert!((1..=open.len()).contains(&count_bytes(
        &gateway.send_datagram(&backend, &offer.encode_accept(&backend))
    )));

    for padding in (0..60).map(Padding) {
        for frame in [
            Frame::Probe { token: 1, padding },
            Frame::ListRequest {
                token: 1,
                offset: 0,
                padding,
            },
        ] {
            for frame_count in 1..4 {
                let request = device.encode(&vec![frame.clone(); frame_count]);
                let reply_length = count_bytes(&gateway.send_datagram(&device, &request));
                assert!(
                    reply_length <= request.len() && (reply_length > 0 || padding.0 < 8),
                    "{frame:?}"
                );
            }
        }
    }

    let flow = gateway.open_flow(&device, 2, SERVICE, &backend);
    gateway.worker.clear_cache();
    let tuple = Packet::parse(&flow.request[0]).unwrap().tuple;
    let packet = create_packet(tuple, TcpFlags::ACK, backend.get_id(), flow.session_id, &[]);
    backend.is_goodbye = true;
    gateway.send_heartbeat(&mut backend);
    let reply_length = count_bytes(&gateway.send_packet(&device, &packet))
        + count_bytes(&gateway.advance(SECOND * 2));
    assert!((1..=packet.len()).contains(&reply_length));
}

/// Sends requests on `flow_count` uncached flows in one turn. It returns one more flow, which is cached.
fn start_storm(gateway: &mut Gateway, backend: &Peer, flow_count: u16) -> (Vec<Flow>, Flow) {
    let flows = open_uncached_flows(gateway, backend, flow_count);
    let cached_flow = gateway.open_flow(&Peer::create_device(), flow_count + 1, SERVICE, backend);
    send_requests(gateway, &flows);
    (flows, cached_flow)
}

#[test]
fn hit_overtakes_the_backlog_of_misses_which_keeps_its_order() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let (flows, cached_flow) = start_storm(&mut gateway, &backend, 4000);
    assert_eq!(gateway.get_event(Event::MissDeferred), 4000 - 1024);
    assert!(gateway.worker.get_deadline() <= Some(gateway.now));

    let output = gateway.send_packet(&device, &cached_flow.request[0]);
    let expected = Frame::Packet {
        packet: &cached_flow.request[1],
    };
    assert_eq!(output.get_only_frame(&backend), expected);
    let gauges = gateway.worker.get_gauges();
    assert_eq!(
        (gauges.recovery_count, gauges.held_packet_count),
        (2048, 4000)
    );

    for flow in &flows {
        let output = gateway.send_backup(&backend, &flow.backup);
        assert_eq!(
            output.get_frames(&backend)[0],
            Frame::Packet {
                packet: &flow.request[1]
            }
        );
    }
    assert_eq!(gateway.get_event(Event::CacheMiss), 4000);
    assert!(!gateway.worker.record_turn(gateway.now, false, || false));
}

#[test]
fn retransmission_of_a_deferred_packet_is_dropped_until_a_reply_is_overdue() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let (flows, _) = start_storm(&mut gateway, &backend, 1500);
    let flow = &flows[1499];
    gateway.send_packet(&device, &flow.request[0]);
    let expected = Frame::Packet {
        packet: &flow.request[1],
    };
    assert_eq!(
        gateway
            .send_backup(&backend, &flow.backup)
            .get_only_frame(&backend),
        expected
    );
    assert_eq!(
        gateway.send_packet(&device, &flow.request[0]),
        Output::default()
    );
    assert_eq!(gateway.get_drop(DropReason::SpuriousRetransmission), 2);

    gateway.advance(MILLISECOND * 100);
    assert_eq!(
        gateway
            .send_packet(&device, &flow.request[0])
            .get_only_frame(&backend),
        expected
    );
}

#[test]
fn full_backlog_drops_further_misses_and_admits_their_retransmissions() {
    let (mut gateway, backend) = Gateway::with_backend(|config| config.max_held_bytes = 500_000);
    let (flows, _) = start_storm(&mut gateway, &backend, 5000);
    let dropped_count = gateway.get_drop(DropReason::HoldFull);
    assert!((1..3000).contains(&dropped_count), "{dropped_count}");
    let (last_flow, flows) = flows.split_last().unwrap();
    for flow in flows {
        gateway.send_backup(&backend, &flow.backup);
    }
    let output = gateway.send_packet(&Peer::create_device(), &last_flow.request[0]);
    let expected = Frame::Query {
        session_id: last_flow.session_id,
    };
    assert_eq!(output.get_only_frame(&backend), expected);
}

#[test]
fn outside_requests_wait_behind_the_backlog_within_their_share_and_inside_probes_do_not() {
    let (mut gateway, backend) = Gateway::with_backend(|config| config.max_held_bytes = 2 << 20);
    let device = Peer::create_device();
    start_storm(&mut gateway, &backend, 6000);
    let backend = Peer {
        flags: DatagramFlags::PRIORITY,
        ..backend
    };
    let probe = Frame::Probe {
        token: 1,
        padding: Padding(8),
    };
    let is_reply = |frame: &Frame<'_>| matches!(frame, Frame::ProbeReply { .. });
    assert!(is_reply(
        &gateway
            .send_frame(&backend, probe.clone())
            .get_only_frame(&backend)
    ));
    assert_eq!(
        gateway.send_frame(&device, probe.clone()),
        Output::default()
    );
    assert_eq!(gateway.send_open(&device, 7000, SERVICE), Output::default());

    let datagram = device.encode(&[probe]);
    for _ in 0..10_000 {
        gateway
            .worker
            .handle_datagram(gateway.now, device.address, &datagram);
    }
    let deferred_count = gateway.get_event(Event::RequestDeferred);
    assert!((1000..10_000).contains(&deferred_count), "{deferred_count}");
    let output = gateway.advance(MILLISECOND);
    assert_eq!(
        output
            .get_frames(&device)
            .into_iter()
            .filter(is_reply)
            .count(),
        10_001
    );
    assert!(matches!(
        output.get_frames(&backend)[..],
        [Frame::Syn { .. }]
    ));
}
