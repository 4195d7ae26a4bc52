//! How fast, and how often, endpoints change their gateway. Times are virtual, so they are exact.

use std::time::Duration;

use pumice_agent::FlowError;
use pumice_check::Micros;
use pumice_gateway::Event;
use pumice_sim::{
    Connection, Datagram, FilterAction, ProcessId, SECOND, SERVER, SERVICE, TestCluster,
};
use pumice_wire::Frame;

use crate::fixtures::{count_frames, exchange_all, open_flows, transfer_all};

const MILLISECOND: Micros = 1000;

/// A cluster with a 20 ms round trip between endpoints, one backend and one device's flow.
fn create_flow<const GATEWAY_COUNT: usize>() -> (TestCluster, [ProcessId; GATEWAY_COUNT], Connection)
{
    let mut cluster = TestCluster::new();
    cluster.network.latency = 5 * MILLISECOND;
    let gateways = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    cluster.exchange(connection.opener, connection.acceptor);
    cluster.run_for(SECOND);
    (cluster, gateways, connection)
}

fn time_exchange(cluster: &mut TestCluster, connection: Connection) -> Micros {
    let start = cluster.now();
    cluster.exchange(connection.opener, connection.acceptor);
    cluster.now() - start
}

#[test]
fn device_leaves_a_dead_gateway_before_its_retransmission_timeout() {
    let (mut cluster, _, connection) = create_flow::<4>();
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    let stall = time_exchange(&mut cluster, connection);
    assert!(stall < 120 * MILLISECOND, "stall = {stall} µs");
    assert_eq!(cluster.sum_counters().get_event(Event::SessionRecovered), 1);
}

#[test]
fn device_finds_the_last_survivor_of_forty() {
    for survivor_index in [0, 13, 26, 39] {
        let (mut cluster, gateways, connection) = create_flow::<40>();
        for (index, gateway) in gateways.into_iter().enumerate() {
            if index != survivor_index {
                cluster.kill(gateway);
            }
        }
        let stall = time_exchange(&mut cluster, connection);
        assert!(stall < 500 * MILLISECOND, "stall = {stall} µs");
    }
}

#[test]
fn idle_device_finds_a_fully_replaced_cluster_through_its_seeds() {
    let (mut cluster, old_gateways, connection) = create_flow::<3>();
    let new_gateways: [_; 3] = cluster.add_gateways();
    cluster.wait_until_ready();
    for gateway in old_gateways {
        cluster.kill(gateway);
    }
    cluster.update_membership();
    cluster.run_for(60 * SECOND);
    let seeds = [cluster.get_address(new_gateways[1])];
    cluster.update_stack(connection.opener.process, |stack, now| {
        stack.set_seeds(now, &seeds)
    });
    assert!(time_exchange(&mut cluster, connection) < SECOND);
}

#[test]
fn slow_recovery_moves_a_flow_only_once() {
    let (mut cluster, _, connection) = create_flow::<4>();
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    let backend = cluster.get_address(connection.acceptor.process);
    cluster
        .network
        .add_filter(FilterAction::Delay(400 * MILLISECOND), move |datagram| {
            datagram.source == backend
                && datagram
                    .iter_frames()
                    .any(|frame| matches!(frame, Frame::Backup { .. }))
        });
    assert!(time_exchange(&mut cluster, connection) > 400 * MILLISECOND);
    let status = cluster.update_stack(connection.opener.process, |stack, _| stack.get_status());
    assert_eq!(status.counters.move_count, 1);
}

#[test]
fn busy_inside_host_leaves_a_dead_gateway_within_50_ms() {
    let mut cluster = TestCluster::new();
    let [victim, _, _] = cluster.add_gateways();
    let client = cluster.add_client(1);
    let server = cluster.add_server();
    let server = cluster.get_address(server);
    // The flows' own timers, which follow this 200 ms round trip, cannot be what moves them.
    cluster
        .network
        .add_filter(FilterAction::Delay(200 * MILLISECOND), move |datagram| {
            datagram.source == server
        });
    cluster.wait_until_ready();
    let connections: Vec<_> = (0..60).map(|_| cluster.connect(client, SERVER)).collect();
    cluster.run_for(SECOND);
    let affected_connections: Vec<_> = connections
        .iter()
        .filter(|connection| cluster.find_gateway(connection.opener) == Some(victim))
        .collect();
    assert!(affected_connections.len() > 10);

    cluster.kill(victim);
    for connection in &affected_connections {
        cluster.send(connection.opener, b"request");
    }
    let elapsed = cluster.wait_until(|cluster| {
        affected_connections
            .iter()
            .all(|connection| cluster.get_flow(connection.acceptor).received == b"request")
    });
    assert!(elapsed < 50 * MILLISECOND, "elapsed = {elapsed} µs");
}

#[test]
fn flow_uses_a_different_gateway_for_each_direction_if_it_must() {
    let (mut cluster, [first, second], connection) = create_flow::<2>();
    let device = connection.opener.process;
    cluster.cut_link(device, first);
    cluster.cut_link(second, device);
    cluster.transfer(connection.opener, connection.acceptor, &[1; 20_000]);
    cluster.transfer(connection.acceptor, connection.opener, &[2; 20_000]);
    cluster.close(connection);
}

#[test]
#[should_panic(expected = "the transfers took")]
fn known_issue_flow_with_a_different_gateway_for_each_direction_keeps_its_rate() {
    let (mut cluster, [first, second], connection) = create_flow::<2>();
    let device = connection.opener.process;
    cluster.cut_link(device, first);
    cluster.cut_link(second, device);
    let start = cluster.now();
    cluster.transfer(connection.opener, connection.acceptor, &[1; 20_000]);
    cluster.transfer(connection.acceptor, connection.opener, &[2; 20_000]);
    let duration = cluster.now() - start;
    assert!(duration < 15 * SECOND, "the transfers took {duration} µs");
}

/// Returns how many datagrams the opener of `connection` sends in `duration` after one request.
fn count_request_datagrams(
    cluster: &mut TestCluster,
    connection: Connection,
    duration: Micros,
) -> usize {
    let device = cluster.get_address(connection.opener.process);
    let first_index = cluster.network.sent.len();
    cluster.send(connection.opener, b"request");
    cluster.run_for(duration);
    let datagrams = cluster.network.sent[first_index..].iter();
    datagrams
        .filter(|(_, datagram)| datagram.source == device)
        .count()
}

#[test]
fn resends_back_off_in_a_long_outage() {
    let (mut cluster, [gateway], connection) = create_flow::<1>();
    cluster.kill(gateway);
    let datagram_count = count_request_datagrams(&mut cluster, connection, 60 * SECOND);
    assert!(
        (10..60).contains(&datagram_count),
        "datagram_count = {datagram_count}"
    );
}

#[test]
fn device_whose_first_two_gateways_are_dead_does_not_probe_all_forty() {
    let (mut cluster, _, connection) = create_flow::<40>();
    let first = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(first);
    cluster.send(connection.opener, b"request");
    cluster.wait_until(|cluster| cluster.find_gateway(connection.opener).is_some());
    let second = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(second);
    let datagram_count = count_request_datagrams(&mut cluster, connection, SECOND);
    assert!(datagram_count < 25, "datagram_count = {datagram_count}");
    let received = &cluster.get_flow(connection.acceptor).received;
    assert!(received.ends_with(b"requestrequest"));
}

#[test]
fn heartbeats_do_not_multiply_when_the_round_trip_exceeds_the_lease() {
    let (mut cluster, [_], _) = create_flow::<1>();
    cluster.network.latency = 2 * SECOND;
    cluster.run_for(40 * SECOND);
    let first_index = cluster.network.sent.len();
    cluster.run_for(10 * SECOND);
    let datagram_count = cluster.network.sent.len() - first_index;
    assert!(
        (20..200).contains(&datagram_count),
        "datagram_count = {datagram_count}"
    );
    cluster.network.latency = 5 * MILLISECOND;
    cluster.run_for(5 * SECOND);
    cluster.wait_until_ready();
}

#[test]
fn path_that_returns_just_within_user_timeout_is_found() {
    let (mut cluster, [gateway], connection) = create_flow::<1>();
    let rule = cluster.cut_link(connection.opener.process, gateway);
    cluster.send(connection.opener, b"late");
    cluster.run_for(117 * SECOND);
    cluster.network.remove_rule(rule);
    cluster.run_for(10 * SECOND);
    assert!(
        cluster
            .get_flow(connection.acceptor)
            .received
            .ends_with(b"late")
    );
    assert_eq!(cluster.get_flow(connection.opener).error, None);
}

#[test]
fn unanswered_flow_fails_at_user_timeout() {
    let (mut cluster, [gateway], connection) = create_flow::<1>();
    cluster.kill(gateway);
    cluster.send(connection.opener, b"lost");
    let start = cluster.now();
    assert_eq!(
        cluster.wait_for_error(connection.opener),
        FlowError::TimedOut
    );
    assert_eq!((cluster.now() - start) / SECOND, 120);
}

#[test]
fn answered_window_probes_outlast_user_timeout() {
    let mut cluster = TestCluster::new();
    cluster.agent_config.user_timeout = Duration::from_secs(5);
    cluster.tcp_config.receive_buffer_bytes = 2000;
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    cluster.set_reading(connection.acceptor, false);
    cluster.send(connection.opener, &[3; 10_000]);
    cluster.run_for(100 * SECOND);
    cluster.set_reading(connection.acceptor, true);
    cluster.wait_until(|cluster| cluster.get_flow(connection.acceptor).received.len() == 10_000);
}

#[test]
fn keepalive_keeps_a_live_flow_and_clears_one_whose_peer_vanished() {
    let mut cluster = TestCluster::new();
    cluster.agent_config.keepalive_interval = Duration::from_secs(20);
    cluster.agent_config.user_timeout = Duration::from_secs(5);
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let devices = [cluster.add_device(), cluster.add_device()];
    cluster.wait_until_ready();
    let [live, orphaned] = devices.map(|device| cluster.connect(device, SERVICE));
    cluster.kill(devices[1]);
    cluster.run_for(19 * SECOND);
    assert_eq!(cluster.get_flow(orphaned.acceptor).error, None);
    cluster.run_for(11 * SECOND);
    assert_eq!(
        cluster.get_flow(orphaned.acceptor).error,
        Some(FlowError::TimedOut)
    );
    cluster.run_for(100 * SECOND);
    cluster.exchange(live.acceptor, live.opener);
}

/// Kills the gateway of `connection`, and all the others but the one at `survivor_index` among them.
fn kill_all_but_one(
    cluster: &mut TestCluster,
    gateways: &[ProcessId],
    connection: Connection,
    survivor_index: usize,
) {
    let current = cluster.find_gateway(connection.opener).unwrap();
    let mut victims = gateways.to_vec();
    victims.retain(|&gateway| gateway != current);
    victims[survivor_index] = current;
    for victim in victims {
        cluster.kill(victim);
    }
}

#[test]
fn either_end_finds_the_last_survivor_of_six() {
    let stalls = [false, true].map(|is_backend_first| {
        [0, 1, 2, 3, 4].map(|survivor_index| {
            let (mut cluster, gateways, connection) = create_flow::<6>();
            kill_all_but_one(&mut cluster, &gateways, connection, survivor_index);
            let mut ends = [connection.opener, connection.acceptor];
            ends.rotate_left(is_backend_first.into());
            transfer_all(&mut cluster, vec![ends.into()])
        })
    });
    assert!(
        stalls
            .as_flattened()
            .iter()
            .all(|&stall| stall < 500 * MILLISECOND),
        "stalls = {stalls:?} µs"
    );
}

#[test]
fn backend_finds_the_last_survivor_after_two_waves_of_kills() {
    let stalls = [0, 1, 2, 3, 4, 5].map(|rotation| {
        let (mut cluster, mut gateways, first) = create_flow::<6>();
        let connections = open_flows(&mut cluster, first.opener.process, SERVICE, 6);
        exchange_all(&mut cluster, &connections);
        gateways.rotate_left(rotation);
        let mut max_stall = 0;
        for wave in gateways[1..].chunks(3) {
            for &victim in wave {
                cluster.kill(victim);
            }
            for connection in &connections {
                let ends = (connection.acceptor, connection.opener);
                max_stall = max_stall.max(transfer_all(&mut cluster, vec![ends]));
            }
        }
        max_stall
    });
    assert!(
        stalls.iter().all(|&stall| stall < 600 * MILLISECOND),
        "stalls = {stalls:?} µs"
    );
}

#[test]
fn device_whose_first_move_is_slow_sends_no_probe() {
    let (mut cluster, _, connection) = create_flow::<40>();
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    let device = cluster.get_address(connection.opener.process);
    cluster
        .network
        .add_filter(FilterAction::Delay(190 * MILLISECOND), move |datagram| {
            datagram.source == device
        });
    cluster.network.sent.clear();
    cluster.transfer(connection.opener, connection.acceptor, b"request");
    cluster.run_for(SECOND);
    let is_probe = |datagram: &Datagram, frame: &Frame<'_>| {
        datagram.source == device && matches!(frame, Frame::Probe { .. })
    };
    assert_eq!(count_frames(&cluster, is_probe), 0);
    let status = cluster.update_stack(connection.opener.process, |stack, _| stack.get_status());
    assert_eq!(
        (status.counters.move_count, status.counters.resend_count),
        (1, 1)
    );
}

#[test]
fn late_duplicates_from_dead_gateways_do_not_delay_a_failover() {
    let stalls = [0, 1, 2, 3, 4].map(|survivor_index| {
        let (mut cluster, gateways, connection) = create_flow::<6>();
        let device = cluster.get_address(connection.opener.process);
        let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
        let copies: Vec<_> = datagrams
            .filter(|datagram| datagram.destination == device)
            .cloned()
            .collect();
        kill_all_but_one(&mut cluster, &gateways, connection, survivor_index);
        for step in 0..100 {
            for copy in &copies {
                cluster.inject((70 + step * 20) * MILLISECOND, copy.clone());
            }
        }
        transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)])
    });
    assert!(
        stalls.iter().all(|&stall| stall < 500 * MILLISECOND),
        "stalls = {stalls:?} µs"
    );
}
