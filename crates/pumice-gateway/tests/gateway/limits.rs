//! Small caches, full queues, slow holders and reply sizes.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use pumice_gateway::{DropReason, Event, SynRefuser};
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

/// Returns whether a live device's uncached segment, which it repeats every second, reaches its backend within 20 s.
/// In each round trip of 50 ms, the backend answers all queries, and resends to `resend_count` vanished devices.
fn recover_live_flow_among_resends(resend_count: usize) -> bool {
    const ROUND_TRIPS_PER_SECOND: usize = 20;
    let (mut gateway, mut backend) = Gateway::with_backend(|config| {
        (config.max_recovery_count, config.cache_capacity) = (3, 4);
    });
    let (device, vanished) = (Peer::create_device(), Peer::create_outside(501));
    let vanished_flows =
        Vec::from_iter((2..=271).map(|port| gateway.open_flow(&vanished, port, SERVICE, &backend)));
    let live_flow = open_uncached_flows(&mut gateway, &backend, 1).remove(0);
    let mut resent_flows = vanished_flows.iter().cycle();
    for round_index in 0..20 * ROUND_TRIPS_PER_SECOND {
        let mut output = Output::default();
        for flow in resent_flows.by_ref().take(resend_count) {
            (output.0).extend(gateway.send_packet(&backend, &flow.response[0]).0);
        }
        output.0.extend(gateway.advance(MILLISECOND * 25).0);
        if round_index % ROUND_TRIPS_PER_SECOND == 0 {
            gateway.send_heartbeat(&mut backend);
            (output.0).extend(gateway.send_packet(&device, &live_flow.request[0]).0);
        }
        output.0.extend(gateway.advance(MILLISECOND * 25).0);
        let frames = output.get_frames(&backend);
        let is_queried = |flow: &Flow| {
            let session_id = flow.session_id;
            frames.contains(&Frame::Query { session_id })
        };
        for flow in vanished_flows.iter().filter(|flow| is_queried(flow)) {
            let output = gateway.send_backup(&backend, &flow.backup);
            assert_eq!(output.get_frames(&vanished).len(), 1);
        }
        if is_queried(&live_flow) {
            let output = gateway.send_backup(&backend, &live_flow.backup);
            let packet = &live_flow.request[1];
            return output.get_frames(&backend) == [Frame::Packet { packet }];
        }
    }
    assert_eq!(gateway.get_drop(DropReason::RecoveryFull), 20);
    false
}

#[test]
#[should_panic(expected = "the resends have kept the live flow out of the recovery table")]
fn known_issue_resends_to_vanished_devices_leave_a_live_flow_a_recovery_entry() {
    assert!(recover_live_flow_among_resends(2));
    assert!(
        recover_live_flow_among_resends(3),
        "the resends have kept the live flow out of the recovery table"
    );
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
    assert_eq!((output.0.len(), output.get_frames(&backend).len()), (1, 64));
    for batch in flows.chunks(400) {
        let output = gateway.advance(MILLISECOND * 450);
        let frames = output.get_frames(&Peer::create_device());
        assert!(
            frames
                .iter()
                .all(|frame| matches!(frame, Frame::Queued { .. }))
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
    let create = |template: &[u8], peer: &Peer, byte: u8| {
        create_packet(
            Packet::parse(template).unwrap().tuple,
            TcpFlags::ACK,
            peer.get_id(),
            flow.session_id,
            &vec![byte; 1000 + usize::from(byte)],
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
    assert!((gateway.worker.iter_sessions()).any(|session| session.session_id == flow.session_id));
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
    assert_eq!(gateway.get_event(Event::QueryQueued), 4000 - 64);

    let output = gateway.send_packet(&device, &cached_flow.request[0]);
    let expected = Frame::Packet {
        packet: &cached_flow.request[1],
    };
    assert_eq!(output.get_only_frame(&backend), expected);
    let gauges = gateway.worker.get_gauges();
    assert_eq!(
        (gauges.recovery_count, gauges.held_packet_count),
        (4000, 4000)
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
    assert_eq!(gateway.worker.get_gauges().recovery_count, 0);
}

#[test]
fn long_queued_miss_draws_a_notice_and_its_repetition_is_not_forwarded() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let (flows, _) = start_storm(&mut gateway, &backend, 1500);
    let flow = &flows[1499];
    let is_notice = |frame: &Frame<'_>| matches!(*frame, Frame::Queued { session_id, wait_millis: 30.. } if session_id == flow.session_id);
    gateway.advance(MILLISECOND * 30);
    gateway.send_backup(&backend, &flows[0].backup);
    assert_eq!(
        gateway.send_packet(&device, &flow.request[0]),
        Output::default()
    );
    assert_eq!(gateway.advance(MILLISECOND * 169).get_frames(&device), []);
    assert!(
        gateway
            .advance(2 * MILLISECOND)
            .get_frames(&device)
            .iter()
            .any(is_notice)
    );
    gateway.advance(MILLISECOND * 200);
    let output = gateway.send_packet(&device, &flow.request[0]);
    assert!(is_notice(&output.get_only_frame(&device)));

    for flow in &flows[1..] {
        gateway.send_backup(&backend, &flow.backup);
    }
    assert_eq!(gateway.get_event(Event::PacketForwarded), 1500);
    assert_eq!(gateway.get_drop(DropReason::SpuriousRetransmission), 2);
}

#[test]
fn announced_wait_uses_the_rate_of_every_class_of_misses() {
    // A turn starts 8 requests and takes 2 ms, so the worker needs 500 ms for 2,000 misses.
    let (mut gateway, backend) = Gateway::with_backend(|config| config.initial_query_window = 32);
    let device = Peer::create_device();
    let flows = open_uncached_flows(&mut gateway, &backend, 3000);
    // The shorter class is served first, so no queued inward miss starts before the notices at 200 ms.
    let (outward_flows, inward_flows) = flows.split_at(1000);
    let deliver_frame = |gateway: &mut Gateway, frame: Frame<'_>| {
        (gateway.worker).handle_datagram(gateway.now, backend.address, &backend.encode(&[frame]));
    };
    for packet in outward_flows.iter().map(|flow| &flow.response[0]) {
        deliver_frame(&mut gateway, Frame::Packet { packet });
    }
    let mut output = send_requests(&mut gateway, inward_flows);
    let mut max_wait_millis = 0;
    for _ in 0..110 {
        gateway.now += 2 * MILLISECOND;
        for frame in output.get_frames(&backend) {
            if let Frame::Query { session_id } = frame {
                let flow = flows.iter().find(|flow| flow.session_id == session_id);
                let backup = Backup(&flow.unwrap().backup);
                deliver_frame(&mut gateway, Frame::Backup { backup });
            }
        }
        gateway.worker.handle_timeout(gateway.now);
        output = Output::take(gateway.worker.flush(gateway.now));
        for frame in output.get_frames(&device) {
            if let Frame::Queued { wait_millis, .. } = frame {
                max_wait_millis = max_wait_millis.max(wait_millis);
            }
        }
    }
    assert!((400..600).contains(&max_wait_millis), "{max_wait_millis}");
}

#[test]
fn one_flow_device_without_a_third_gateway_gets_a_notice_only_for_a_repetition() {
    for (peer_ports, expected_count) in [(&[20][..], 0), (&[20, 30], 1)] {
        let (mut gateway, backend) = Gateway::with_backend(|_| {});
        let (flows, _) = start_storm(&mut gateway, &backend, 1500);
        let peers =
            (peer_ports.iter()).map(|&port| Gateway::new(port, |_| {}).controller.get_info());
        gateway.controller.set_peers(gateway.now, peers);
        gateway.advance(MILLISECOND);
        let device = Peer {
            flags: DatagramFlags::UNBUNDLED,
            ..Peer::create_outside(501)
        };
        gateway.send_packet(&device, &flows[1400].request[0]);
        gateway.send_backup(&backend, &flows[0].backup);
        let output = gateway.advance(MILLISECOND * 250);
        assert_eq!(output.get_frames(&device).len(), expected_count);
        let output = gateway.send_packet(&device, &flows[1400].request[0]);
        assert!(matches!(
            output.get_only_frame(&device),
            Frame::Queued { .. }
        ));
    }
}

#[test]
fn full_backlog_drops_further_misses_and_admits_their_retransmissions() {
    let (mut gateway, backend) = Gateway::with_backend(|config| config.max_held_bytes = 500_000);
    let (flows, _) = start_storm(&mut gateway, &backend, 5000);
    let dropped_count = gateway.get_drop(DropReason::HoldFull);
    assert!((1..4000).contains(&dropped_count), "{dropped_count}");
    let (last_flow, flows) = flows.split_last().unwrap();
    for flow in flows {
        gateway.send_backup(&backend, &flow.backup);
    }
    gateway.send_packet(&Peer::create_device(), &last_flow.request[0]);
    let output = gateway.send_backup(&backend, &last_flow.backup);
    let expected = Frame::Packet {
        packet: &last_flow.request[1],
    };
    assert_eq!(output.get_only_frame(&backend), expected);
}

#[test]
fn syn_waits_behind_its_backends_misses_and_a_probe_does_not() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let (flows, _) = start_storm(&mut gateway, &backend, 65);
    let probe = Frame::Probe {
        token: 1,
        padding: Padding(64),
    };
    let output = gateway.send_frame(&device, probe);
    assert!(matches!(
        output.get_only_frame(&device),
        Frame::ProbeReply { .. }
    ));
    for _ in 0..2 {
        assert_eq!(gateway.send_open(&device, 7000, SERVICE), Output::default());
    }
    let output = gateway.send_backup(&backend, &flows[0].backup);
    assert!(matches!(
        output.get_frames(&backend)[..],
        [Frame::Packet { .. }, Frame::Query { .. }, Frame::Syn { .. }]
    ));
}

#[test]
fn backend_that_answers_no_syn_gets_one_window_and_the_rest_are_refused_after_four_seconds() {
    let ((mut gateway, _), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    (1..=200).for_each(|port| _ = gateway.send_open(&device, port, SERVICE));
    let output = gateway.advance(SECOND);
    let notices = output.get_frames(&device);
    assert!(
        notices.len() == 136
            && notices
                .iter()
                .all(|frame| matches!(frame, Frame::Queued { .. }))
    );
    assert_eq!(gateway.get_event(Event::SynForwarded), 64);
    // The first window times out, and a second one goes.
    assert_eq!(
        gateway
            .advance(SECOND * 3 - MILLISECOND)
            .get_frames(&device),
        []
    );
    let output = gateway.advance(MILLISECOND);
    let expected: Vec<_> = (129..=200)
        .map(|nonce| Frame::Refuse {
            nonce: Nonce(nonce),
            reason: RefuseReason::Overloaded,
        })
        .collect();
    assert_eq!(output.get_frames(&device), expected);
}

#[derive(Default)]
struct RefuserState {
    limit: Option<(u32, Instant)>,
    refusals: Vec<(SocketAddr, Tuple)>,
}

struct ScriptedRefuser(Arc<Mutex<RefuserState>>);

impl SynRefuser for ScriptedRefuser {
    fn set_limit(&mut self, count: u32, end: Instant) {
        self.0.lock().unwrap().limit = Some((count, end));
    }

    fn take_refusal(&mut self) -> Option<(SocketAddr, Tuple)> {
        self.0.lock().unwrap().refusals.pop()
    }
}

#[test]
fn refuser_has_a_limit_only_while_the_worker_sheds_and_its_refusals_count_as_the_workers() {
    const SYNS_PER_TURN: u32 = 256;
    let mut gateway = Gateway::new(10, |config| config.shedding_syn_count = 4);
    (1..=16).for_each(|id| _ = gateway.register(&mut Peer::create_inside(id)));
    let (state, device) = (Arc::<Mutex<RefuserState>>::default(), Peer::create_device());
    (gateway.worker).set_syn_refuser(Box::new(ScriptedRefuser(state.clone())));
    // Ends a turn after `duration`, and returns the limit that is then in force.
    let run_turn = |gateway: &mut Gateway, duration| {
        gateway.now += duration;
        gateway.worker.flush(gateway.now).clear();
        let (count, end) = state.lock().unwrap().limit.unwrap();
        (gateway.now < end).then_some(count)
    };
    assert_eq!(run_turn(&mut gateway, MILLISECOND), None);
    for port in 1..=SYNS_PER_TURN as u16 + 10 {
        let open = device.encode_open(port, SERVICE, 0);
        (gateway.worker).handle_datagram(gateway.now, device.address, &open);
    }
    // The queued SYNs go first.
    assert_eq!(run_turn(&mut gateway, 200 * MILLISECOND), Some(0));
    assert_eq!(run_turn(&mut gateway, MILLISECOND), Some(SYNS_PER_TURN));
    assert!(state.lock().unwrap().limit.unwrap().1 < gateway.now + SECOND / 10);

    let tuple = Tuple {
        source: parse_inner("198.51.100.7:5000"),
        destination: parse_inner(SERVICE),
    };
    for _ in 0..3 {
        state.lock().unwrap().refusals.push((device.address, tuple));
        assert_eq!(
            run_turn(&mut gateway, 900 * MILLISECOND),
            Some(SYNS_PER_TURN)
        );
    }
    let name = ("refusal", "overloaded");
    let statistics = gateway.worker.take_statistics();
    assert_eq!(
        statistics.result_counts[&(Some(tuple.destination), name)],
        3
    );
    assert_eq!(statistics.failures[&name].underlay, device.address);
    assert!((gateway.worker.get_counters().iter()).any(|item| item == (name.0, name.1, 3)));
    assert_eq!(run_turn(&mut gateway, SECOND), None);
}

#[test]
fn holder_table_that_cannot_be_allocated_is_an_error() {
    use pumice_gateway::{Controller, GatewayConfig, SettingsError};
    let config = GatewayConfig {
        cache_capacity: 1 << 56,
        holder_timeout: Some(SECOND),
        ..GatewayConfig::new(get_underlay(10), get_underlay(11))
    };
    let result = Controller::new(config, create_settings(), [0; 32], Instant::ZERO);
    assert_eq!(
        result.err(),
        Some(SettingsError::HolderTableTooLarge(1 << 56))
    );
}
