//! One device in a cluster with the horizon of the full size.

use pumice_sim::{Connection, FilterAction, Micros, ProcessId, SECOND, TestCluster};

use crate::fixtures::{count_frames, get_full_size_horizon, open_inbound_flow, transfer_all};

fn create_flow<const COUNT: usize>() -> (TestCluster, [ProcessId; COUNT], Connection) {
    let mut cluster = TestCluster::new();
    cluster.network.latency = 5000;
    cluster.gateway_config.min_horizon = get_full_size_horizon();
    let gateways = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    (cluster, gateways, connection)
}

fn time_request(cluster: &mut TestCluster, connection: Connection) -> Micros {
    transfer_all(cluster, vec![(connection.opener, connection.acceptor)])
}

#[test]
fn device_finds_the_last_survivor_of_forty_within_one_and_a_half_horizons() {
    for survivor_index in (0..40).step_by(6) {
        let (mut cluster, gateways, connection) = create_flow::<40>();
        cluster.network.is_recording = false;
        for victim in gateways {
            if victim != gateways[survivor_index] {
                cluster.kill(victim);
            }
        }
        let stall = time_request(&mut cluster, connection);
        println!("survivor_index = {survivor_index}, stall = {stall} µs");
        assert!(stall < 12_300_000, "stall = {stall} µs");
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
fn device_of_two_gateways_keeps_p4_although_its_first_probes_are_lost() {
    let (mut cluster, _, connection) = create_flow::<2>();
    let victim = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(victim);
    let device = cluster.get_address(connection.opener.process);
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == device
    });
    let start = cluster.now();
    cluster.send(connection.opener, b"x");
    cluster.run_for(SECOND);
    cluster.network.sent.clear();
    cluster
        .wait_until(|cluster| count_frames(cluster, |datagram, _| datagram.source == device) > 0);
    cluster.run_for(SECOND / 10);
    cluster.network.remove_rule(rule);
    wait_for_byte(&mut cluster, connection);
    let stall = cluster.now() - start;
    assert!(stall < 2 * SECOND, "stall = {stall} µs");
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
