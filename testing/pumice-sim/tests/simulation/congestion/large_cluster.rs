//! One device in a cluster that reports itself as large, and so limits the device's probes.

use pumice_agent::FlowError;
use pumice_sim::{Connection, FilterAction, Micros, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Frame, RefuseReason};

use crate::fixtures::{count_frames, open_inbound_flow, transfer_all};

fn create_flow<const COUNT: usize>() -> (TestCluster, [ProcessId; COUNT], Connection) {
    let mut cluster = TestCluster::new();
    cluster.network.latency = 5000;
    cluster.gateway_config.large_cluster_flow_count = 0;
    let gateways = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    (cluster, gateways, connection)
}

fn time_request(cluster: &mut TestCluster, connection: Connection) -> Micros {
    transfer_all(cluster, vec![(connection.opener, connection.acceptor)])
}

#[test]
fn device_finds_the_last_survivor_of_forty_well_within_user_timeout() {
    for survivor_index in (0..40).step_by(6) {
        let (mut cluster, gateways, connection) = create_flow::<40>();
        cluster.network.is_recording = false;
        for victim in gateways {
            if victim != gateways[survivor_index] {
                cluster.kill(victim);
            }
        }
        let stall = time_request(&mut cluster, connection);
        assert!(stall < 80 * SECOND, "stall = {stall} µs");
    }
}

#[test]
fn device_whose_first_two_gateways_are_dead_stalls_for_under_half_a_second() {
    let (mut cluster, _, connection) = create_flow::<40>();
    let start = cluster.now();
    cluster.send(connection.opener, b"x");
    for _ in 0..2 {
        cluster.wait_until(|cluster| cluster.find_gateway(connection.opener).is_some());
        let gateway = cluster.find_gateway(connection.opener).unwrap();
        cluster.kill(gateway);
    }
    wait_for_byte(&mut cluster, connection);
    let stall = cluster.now() - start;
    assert!(stall < SECOND / 2, "stall = {stall} µs");
}

#[test]
fn unanswered_device_sends_few_datagrams_and_finds_a_path_that_returns_just_in_time() {
    let (mut cluster, _, connection) = create_flow::<40>();
    let device = cluster.get_address(connection.opener.process);
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == device
    });
    cluster.network.sent.clear();
    cluster.send(connection.opener, b"x");
    cluster.run_for(10 * SECOND);
    let frame_count = count_frames(&cluster, |datagram, _| datagram.source == device);
    assert!(frame_count < 20, "frame_count = {frame_count}");
    cluster.network.is_recording = false;
    cluster.run_for(107 * SECOND);
    cluster.network.remove_rule(rule);
    assert!(wait_for_byte(&mut cluster, connection) < SECOND);
}

fn wait_for_byte(cluster: &mut TestCluster, connection: Connection) -> Micros {
    cluster.wait_until(|cluster| {
        cluster
            .get_flow(connection.acceptor)
            .received
            .ends_with(b"x")
    })
}

/// One gateway with enough backends to detect congestion.
fn create_monitored_flow() -> (TestCluster, ProcessId, Connection) {
    let (mut cluster, [gateway], connection) = create_flow::<1>();
    for endpoint_id in 2..=30 {
        cluster.add_backend(endpoint_id);
    }
    cluster.run_for(3 * SECOND);
    (cluster, gateway, connection)
}

#[test]
fn gateway_does_not_take_its_own_pause_for_congestion() {
    let (mut cluster, gateway, _) = create_monitored_flow();
    cluster.set_paused(gateway, true);
    cluster.run_for(2 * SECOND);
    cluster.set_paused(gateway, false);
    let end = cluster.now() + 3 * SECOND;
    while cluster.run_step(end) {
        assert!(
            !cluster
                .get_gateway(gateway)
                .unwrap()
                .controller
                .is_congested()
        );
    }
}

#[test]
fn queue_toward_the_backends_is_congestion_but_a_one_way_partition_is_not() {
    for (action, expected) in [
        (FilterAction::Delay(2 * SECOND), true),
        (FilterAction::Drop, false),
    ] {
        let (mut cluster, gateway, _) = create_monitored_flow();
        cluster.network.add_filter(action, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::HeartbeatAck { .. }))
        });
        cluster.run_for(8 * SECOND);
        let controller = &cluster.get_gateway(gateway).unwrap().controller;
        assert_eq!(controller.is_congested(), expected, "{action:?}");
    }
}

#[test]
fn late_heartbeats_defer_and_then_refuse_connections_while_established_flows_continue() {
    let (mut cluster, gateway, connection) = create_monitored_flow();
    let rule = (cluster.network).add_filter(FilterAction::Delay(SECOND / 4), |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
    });
    let is_congested = |cluster: &TestCluster| {
        cluster
            .get_gateway(gateway)
            .unwrap()
            .controller
            .is_congested()
    };
    cluster.wait_until(is_congested);
    let start = cluster.now();
    let opener = cluster.start_connect(connection.opener.process, 0, SERVICE);
    assert!(time_request(&mut cluster, connection) < SECOND / 10);
    let error = cluster.wait_for_error(opener);
    assert_eq!(error, FlowError::Refused(RefuseReason::Overloaded));
    assert!(cluster.now() - start >= 3 * SECOND);

    cluster.network.remove_rule(rule);
    assert!(cluster.wait_until(|cluster| !is_congested(cluster)) < 2 * SECOND);
    cluster.connect(connection.opener.process, SERVICE);
}

#[test]
fn backlogged_worker_makes_a_backend_back_off() {
    let [usual_count, backed_off_count] = [false, true].map(|is_backlogged| {
        let (mut cluster, [gateway], connection) = create_flow::<1>();
        for _ in 0..2 {
            cluster.run_for(SECOND);
            cluster.update_gateway(gateway, |gateway, now| {
                for worker in &mut gateway.workers {
                    worker.record_turn(now, is_backlogged, || true);
                }
            });
        }
        cluster.transfer(connection.opener, connection.acceptor, b"request");
        let [device, backend] =
            [connection.opener, connection.acceptor].map(|end| cluster.get_address(end.process));
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source == device
        });
        cluster.network.sent.clear();
        cluster.send(connection.acceptor, b"response");
        cluster.run_for(3 * SECOND);
        (cluster.network.sent.iter())
            .filter(|(_, datagram)| datagram.source == backend)
            .flat_map(|(_, datagram)| datagram.iter_packets())
            .count()
    });
    assert!(
        backed_off_count * 3 <= usual_count * 2,
        "backed_off_count = {backed_off_count}, usual_count = {usual_count}"
    );
}
