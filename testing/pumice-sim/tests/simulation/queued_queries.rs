//! Recoveries whose own datagrams all arrive, and which once waited for the losses of others.

use std::collections::HashSet;

use pumice_gateway::Event;
use pumice_sim::{Connection, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::Frame;

use crate::fixtures::*;

/// Opens `flow_count` flows through the first gateway, which then forgets them.
fn create_cluster<const COUNT: usize>(
    flow_count: usize,
) -> (TestCluster, ProcessId, Vec<Connection>) {
    fill_cluster::<COUNT>(TestCluster::new(), flow_count)
}

fn fill_cluster<const COUNT: usize>(
    mut cluster: TestCluster,
    flow_count: usize,
) -> (TestCluster, ProcessId, Vec<Connection>) {
    cluster.gateway_config.min_horizon = get_full_size_horizon();
    let gateway = cluster.add_gateways::<COUNT>()[0];
    Router::install(&mut cluster, gateway);
    let device = open_inbound_flow(&mut cluster).opener.process;
    let connections = open_flows(&mut cluster, device, SERVICE, flow_count);
    exchange_all(&mut cluster, &connections);
    cluster.run_for(SECOND);
    clear_caches(&mut cluster, gateway);
    (cluster, gateway, connections)
}

#[test]
fn lost_queries_of_other_flows_do_not_delay_a_recovery() {
    let (mut cluster, _, connections) = create_cluster::<1>(12);
    let (last, others) = connections.split_last().unwrap();
    let lost_ids: HashSet<_> = (others.iter())
        .filter_map(|connection| cluster.get_flow(connection.opener).session_id)
        .collect();
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.iter_frames().all(
            |frame| matches!(frame, Frame::Query { session_id } if lost_ids.contains(&session_id)),
        )
    });
    for connection in others {
        cluster.send(connection.opener, b"request");
        cluster.run_for(SECOND / 3);
    }
    let delay = transfer_all(&mut cluster, vec![(last.opener, last.acceptor)]);
    assert!(delay < SECOND / 2, "delay = {delay} µs");
}

#[test]
fn forwarder_sends_each_queued_miss_once_and_frees_its_slot() {
    let [socket_count, offloaded_count] = [false, true].map(|is_offloaded| {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.requests_unbundled = is_offloaded;
        let (mut cluster, gateway, connections) = fill_cluster::<1>(cluster, 400);
        let delay = exchange_all(&mut cluster, &connections);
        assert!(delay < SECOND / 10, "delay = {delay} µs");
        let state = cluster.get_gateway(gateway).unwrap();
        assert_eq!(state.count_forwarded_copies() > 300, is_offloaded);
        assert!(state.workers.iter().all(
                |worker| worker.get_gauges().held_bytes == 0 && worker.count_used_slots() == 0
            ));
        cluster.sum_counters().get_event(Event::PacketForwarded)
    });
    assert_eq!(socket_count, offloaded_count);
}

#[test]
fn forwarder_returns_a_miss_whose_query_is_lost() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.requests_unbundled = true;
    let (mut cluster, gateway, connections) = fill_cluster::<1>(cluster, 40);
    let mut queried_ids = HashSet::new();
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let is_first_query = |frame: &Frame<'_>| match *frame {
            Frame::Query { session_id } => queried_ids.insert(session_id),
            _ => false,
        };
        datagram.iter_frames().filter(is_first_query).count() > 0
    });
    let delay = exchange_all(&mut cluster, &connections);
    assert!(delay < SECOND / 2, "delay = {delay} µs");
    assert!(cluster.sum_counters().get_event(Event::QueryRetried) >= 40);
    let workers = &cluster.get_gateway(gateway).unwrap().workers;
    assert!(workers.iter().all(|worker| worker.count_used_slots() == 0));
}

#[test]
fn exchange_through_a_gateway_that_cannot_reach_the_holder_waits_for_one_relay() {
    let (mut cluster, gateway, connections) = create_cluster::<2>(1);
    let Connection { opener, acceptor } = connections[0];
    cluster.cut_link(gateway, acceptor.process);
    let delay = transfer_all(&mut cluster, vec![(opener, acceptor)])
        + transfer_all(&mut cluster, vec![(acceptor, opener)]);
    assert!(delay < 3 * SECOND / 2, "delay = {delay} µs");
}

#[test]
fn relays_for_a_silent_holder_end_after_its_return() {
    let (mut cluster, gateway, connections) = create_cluster::<2>(2);
    let outage = cluster.cut_link(gateway, connections[0].acceptor.process);
    exchange_all(&mut cluster, &connections[..1]);
    cluster.network.remove_rule(outage);
    cluster.run_for(2 * SECOND);
    cluster.network.sent.clear();
    exchange_all(&mut cluster, &connections);
    let is_relay = |_: &_, frame: &Frame<'_>| matches!(frame, Frame::Relay { .. });
    assert_eq!(count_frames(&cluster, is_relay), 0);
}

#[test]
fn syn_that_is_queued_behind_lost_ones_is_resent_before_its_refusal_is_due() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.min_horizon = get_full_size_horizon();
    cluster.gateway_config.initial_query_window = 4;
    cluster.add_gateways::<1>();
    cluster.add_backend(1);
    let devices = [(); 7].map(|()| cluster.add_device());
    cluster.wait_until_ready();
    (cluster.network).add_filter(FilterAction::Drop, |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Syn { .. }))
    });
    // Each device leaves one lost SYN in the window, until one is queued.
    let queued_device = devices.into_iter().find(|&device| {
        cluster.try_start_connect(device, 0, SERVICE).unwrap();
        cluster.run_for(SECOND * 24 / 100);
        let is_queued = cluster.network.sent.iter().any(|(_, datagram)| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Queued { .. }))
        });
        if !is_queued {
            cluster.kill(device);
        }
        is_queued
    });
    let address = cluster.get_address(queued_device.unwrap());
    cluster.network.sent.clear();
    let delay = cluster.wait_until(|cluster| {
        (cluster.network.sent.iter())
            .any(|(_, datagram)| datagram.source == address && datagram.iter_packets().count() > 0)
    });
    assert!(delay < SECOND, "delay = {delay} µs");
}
