//! Public ports are never shared, and nothing passes between two flows on one tuple.

use std::collections::BTreeSet;

use pumice_agent::FlowError;
use pumice_gateway::Event;
use pumice_sim::{Connection, FilterAction, ProcessId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{Frame, RefuseReason, ResetCause, TcpFlags};

use crate::fixtures::*;

/// Opens one flow from each client at the same instant, in many rounds, on a pool of two ports.
/// Returns the rounds in which different workers or gateways first chose the same port.
fn race_for_two_ports(cluster: &mut TestCluster, clients: [ProcessId; 2]) -> usize {
    cluster.add_server();
    cluster.wait_until_ready();
    let mut collision_count = 0;
    for _ in 0..32 {
        cluster.network.sent.clear();
        let ends = clients.map(|client| cluster.start_connect(client, 0, SERVER));
        let connections = ends.map(|end| cluster.finish_connect(end));
        let ports = connections.map(|connection| get_public_address(cluster, connection).port);
        assert_ne!(ports[0], ports[1]);
        assert_eq!(count_opens(cluster), 2, "a SYN was retransmitted");
        let workers: BTreeSet<_> = (cluster.network.sent.iter())
            .filter(|(_, datagram)| {
                (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Syn { attempt: 0, .. }))
            })
            .map(|(_, datagram)| (datagram.source, datagram.bytes[2]))
            .collect();
        let reject_count = count_frames(cluster, |_, frame| matches!(frame, Frame::Reject { .. }));
        collision_count += usize::from(workers.len() == 2 && reject_count > 0);
        exchange_all(cluster, &connections);
        for connection in connections {
            cluster.close(connection);
        }
        cluster.run_for(LINGER);
    }
    collision_count
}

#[test]
fn simultaneous_syns_through_different_workers_get_distinct_ports() {
    let mut cluster = TestCluster::new();
    cluster.settings.public_ports = 5000..=5001;
    cluster.gateway_config.worker_count = 2;
    cluster.add_gateways::<1>();
    let clients = [1, 2].map(|id| cluster.add_client(id));
    assert!(race_for_two_ports(&mut cluster, clients) > 0);
}

#[test]
fn simultaneous_syns_through_different_gateways_get_distinct_ports() {
    let mut cluster = TestCluster::new();
    cluster.settings.public_ports = 5000..=5001;
    let gateways = cluster.add_gateways::<2>();
    let router = Router::install(&mut cluster, gateways[0]);
    let clients = [1, 2].map(|id| cluster.add_client(id));
    let addresses = gateways.map(|gateway| cluster.get_address(gateway));
    let second_client = cluster.get_address(clients[1]);
    router.set_routing(move |datagram| addresses[usize::from(datagram.source == second_client)]);
    assert!(race_for_two_ports(&mut cluster, clients) > 0);
}

#[test]
fn idle_flow_keeps_its_port_while_new_flows_cycle_through_the_pool() {
    for is_opener_first in [true, false] {
        let mut cluster = TestCluster::new();
        cluster.settings.public_ports = 5000..=5007;
        cluster.add_gateways::<2>();
        let [idle_client, busy_client] = [1, 2].map(|id| cluster.add_client(id));
        cluster.add_server();
        cluster.wait_until_ready();
        let idle = cluster.connect(idle_client, SERVER);
        exchange_all(&mut cluster, &[idle]);
        let gateway = cluster.find_gateway(idle.opener).unwrap();
        cluster.kill(gateway);

        for _ in 0..3 {
            let connections = open_flows(&mut cluster, busy_client, SERVER, 7);
            let addresses: BTreeSet<_> = (connections.iter().chain([&idle]))
                .map(|&connection| get_public_address(&cluster, connection))
                .collect();
            assert_eq!(addresses.len(), 8);
            let excess = cluster.start_connect(busy_client, 0, SERVER);
            let expected_error = FlowError::Refused(RefuseReason::PortsExhausted);
            assert_eq!(cluster.wait_for_error(excess), expected_error);
            for connection in connections {
                cluster.close(connection);
            }
            cluster.run_for(EVERY_TIMEOUT);
        }
        match is_opener_first {
            true => cluster.exchange(idle.opener, idle.acceptor),
            false => cluster.exchange(idle.acceptor, idle.opener),
        }
    }
}

/// Injects segments of the session of `old` that fit the tuple and the windows of `new`, at the
/// gateway and at both ends, and checks that `new` is unaffected.
fn inject_late_segments(cluster: &mut TestCluster, old: Connection, new: Connection) {
    exchange_all(cluster, &[new]);
    let session_id = cluster.get_flow(old.opener).session_id.unwrap();
    let ends = [new.opener, new.acceptor];
    let get_streams =
        |cluster: &TestCluster| ends.map(|end| cluster.get_flow(end).received.clone());
    let expected_streams = get_streams(cluster);
    let segments = ends.map(|end| {
        [
            cluster.craft_next_sent(end),
            cluster.craft_next_delivered(end),
        ]
    });
    for mut segment in segments.into_iter().flatten() {
        segment.option.session_id = session_id;
        cluster.inject(0, segment.build_datagram(b"late"));
        segment.header.flags = TcpFlags::RST;
        cluster.inject(SECOND, segment.build_datagram(b""));
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(get_streams(cluster), expected_streams);
    exchange_all(cluster, &[new]);
}

#[test]
fn reconnect_from_the_same_port_reaches_the_new_backend_and_ignores_late_packets() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let (first_backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    let opener = cluster.start_connect(device, 4000, SERVICE);
    let old = cluster.finish_connect(opener);
    let second_backend = cluster.add_backend(2);
    cluster.wait_until_ready();
    exchange_all(&mut cluster, &[old]);
    cluster.close(old);
    cluster.update_stack(first_backend, |stack, now| stack.leave(now));

    let old_datagrams = std::mem::take(&mut cluster.network.sent);
    let opener = cluster.start_connect(device, 4000, SERVICE);
    let new = cluster.finish_connect(opener);
    assert_eq!(new.acceptor.process, second_backend);
    assert_eq!(count_opens(&cluster), 1, "the SYN was retransmitted");
    for (_, datagram) in old_datagrams {
        if (datagram.iter_frames()).all(|frame| matches!(frame, Frame::Packet { .. })) {
            cluster.inject(0, datagram);
        }
    }
    inject_late_segments(&mut cluster, old, new);
}

#[test]
fn second_flow_on_a_tuple_outlives_every_timer_of_the_first() {
    // With one port the public tuple is reused too, which needs the linger to pass.
    for (last_port, delay) in [(5000, LINGER), (6000, 0)] {
        let mut cluster = TestCluster::new();
        cluster.settings.public_ports = 5000..=last_port;
        let [gateway] = cluster.add_gateways();
        cluster.add_backend(1);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let opener = cluster.start_connect(device, 4000, SERVICE);
        let old = cluster.finish_connect(opener);
        cluster.close(old);
        cluster.run_for(delay);
        let opener = cluster.start_connect(device, 4000, SERVICE);
        let new = cluster.finish_connect(opener);
        inject_late_segments(&mut cluster, old, new);

        cluster.run_for(EVERY_TIMEOUT);
        for end in [new.opener, new.acceptor] {
            assert!(cluster.update_flow(end, |stack, flow, _| !stack.get_backup(flow).is_empty()));
        }
        cluster.restart_gateway(gateway);
        exchange_all(&mut cluster, &[new]);
        assert!(cluster.sum_counters().get_event(Event::SessionRecovered) > 0);
    }
}

#[test]
fn client_of_a_dropped_flow_is_reset_and_the_next_user_of_its_port_sees_nothing() {
    for is_cached in [true, false] {
        let mut cluster = TestCluster::new();
        cluster.settings.public_ports = 5000..=5000;
        let [gateway] = cluster.add_gateways();
        let [old_client, new_client] = [1, 2].map(|id| cluster.add_client(id));
        let server = cluster.add_server();
        cluster.wait_until_ready();
        let old = cluster.connect(old_client, SERVER);
        exchange_all(&mut cluster, &[old]);
        let server = cluster.get_address(server);
        let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source == server
        });
        cluster.update_flow(old.acceptor, |stack, flow, now| stack.abort(now, flow));
        cluster.run_for(LINGER);
        cluster.network.remove_rule(loss);
        assert_eq!(cluster.get_flow(old.opener).error, None);

        let new = cluster.connect(new_client, SERVER);
        assert_eq!(
            cluster.get_flow(new.acceptor).tuple,
            cluster.get_flow(old.acceptor).tuple
        );
        if !is_cached {
            clear_caches(&mut cluster, gateway);
        }
        cluster.send(old.opener, b"stale");
        assert_eq!(
            cluster.wait_for_error(old.opener),
            FlowError::Reset(ResetCause::Denied)
        );
        assert_eq!(cluster.get_flow(new.acceptor).received, b"");
        inject_late_segments(&mut cluster, old, new);
    }
}

#[test]
fn clients_of_a_full_destination_do_not_race_for_each_freed_port() {
    const PORT_COUNT: usize = 20_000;
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.settings.public_ports = 5000..=4999 + PORT_COUNT as u16;
    cluster.add_gateways::<1>();
    let clients = Vec::from_iter((1..=200).map(|id| cluster.add_client(id)));
    cluster.add_server();
    cluster.wait_until_ready();
    let start_connects = |cluster: &mut TestCluster| {
        let ends = Vec::from_iter(
            clients
                .iter()
                .map(|&client| cluster.start_connect(client, 0, SERVER)),
        );
        cluster.run_for(SECOND / 20);
        ends
    };
    let ends = Vec::from_iter(
        (0..PORT_COUNT / clients.len() + 3).flat_map(|_| start_connects(&mut cluster)),
    );
    for &end in &ends[..100] {
        let connection = cluster.finish_connect(end);
        cluster.close(connection);
    }
    cluster.run_for(LINGER);

    let old_count = cluster.sum_counters().get_event(Event::ConflictRetried);
    let ends = start_connects(&mut cluster);
    let retry_count = cluster.sum_counters().get_event(Event::ConflictRetried) - old_count;
    let refusal_count = (ends.iter())
        .filter(|&&end| {
            cluster.get_flow(end).error == Some(FlowError::Refused(RefuseReason::PortsExhausted))
        })
        .count();
    assert_eq!(refusal_count, 100);
    assert!(retry_count <= 105, "retry_count = {retry_count}");
}
