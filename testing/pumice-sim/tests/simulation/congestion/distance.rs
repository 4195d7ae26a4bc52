//! Distance, a slow server and another destination's trouble are not overload.

use std::net::SocketAddr;

use pumice_sim::{
    BACKEND_PORT, Datagram, End, FilterAction, Micros, ProcessId, SECOND, SERVER, SERVICE,
    TestCluster,
};
use pumice_wire::{Frame, InnerAddress};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixtures::{clear_caches, exchange_all, open_flows};

fn delay_datagrams_from(cluster: &mut TestCluster, source: SocketAddr, delay: Micros) {
    (cluster.network).add_filter(FilterAction::Delay(delay), move |datagram| {
        datagram.source == source
    });
}

/// Starts 200 connections a second to each of `destinations` for 10 s, and returns how many of those
/// to the first one are not established.
fn count_failures(
    cluster: &mut TestCluster,
    opener: ProcessId,
    destinations: &[InnerAddress],
) -> usize {
    let openers: Vec<Option<End>> = Vec::from_iter((0..2000).map(|_| {
        cluster.run_for(SECOND / 200);
        let ends = destinations
            .iter()
            .map(|&destination| cluster.try_start_connect(opener, 0, destination).ok());
        Vec::from_iter(ends)[0]
    }));
    cluster.run_for(5 * SECOND);
    count_unestablished(cluster, &openers)
}

/// `None` stands for a connection that its own host has refused.
fn count_unestablished(cluster: &TestCluster, openers: &[Option<End>]) -> usize {
    let is_established = |end: End| cluster.get_flow(end).session_id.is_some();
    (openers
        .iter()
        .filter(|end| !end.is_some_and(is_established)))
    .count()
}

/// Returns a cluster with a backend, and its client and its outside server.
fn create_cluster() -> (TestCluster, ProcessId, SocketAddr) {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let (client, server) = (cluster.add_client(2), cluster.add_server());
    cluster.wait_until_ready();
    let address = cluster.get_address(server);
    (cluster, client, address)
}

#[test]
fn nearby_connection_causes_no_refusal_of_distant_ones() {
    let (mut cluster, client, server) = create_cluster();
    delay_datagrams_from(&mut cluster, server, SECOND / 5);
    cluster.connect(client, SERVICE);
    assert_eq!(count_failures(&mut cluster, client, &[SERVER]), 0);
}

#[test]
fn nearby_backend_causes_no_refusal_of_the_distant_ones_of_its_service() {
    let (mut cluster, client, _) = create_cluster();
    for endpoint_id in 3..9 {
        let backend = cluster.add_backend(endpoint_id);
        let address = cluster.get_address(backend);
        delay_datagrams_from(&mut cluster, address, SECOND / 5);
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(count_failures(&mut cluster, client, &[SERVICE]), 0);
}

#[test]
fn late_destination_causes_no_refusal_of_another() {
    let (mut cluster, client, server) = create_cluster();
    cluster.connect(client, SERVER);
    delay_datagrams_from(&mut cluster, server, SECOND);
    let destinations = [SERVICE, SERVER, SERVER, SERVER];
    assert_eq!(count_failures(&mut cluster, client, &destinations), 0);
}

#[test]
fn backend_that_accepts_slowly_draws_no_refusal() {
    for delay in [70_000, 300_000] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        cluster.add_backend(1);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let gateway_address = cluster.get_address(gateway);
        // A proxy answers a SYN when its server has, and a query at once.
        (cluster.network).add_filter(FilterAction::Delay(delay), move |datagram| {
            datagram.destination == gateway_address
                && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Accept { .. }))
        });
        let connections = open_flows(&mut cluster, device, SERVICE, 16);
        cluster.run_for(SECOND);
        clear_caches(&mut cluster, gateway);
        exchange_all(&mut cluster, &connections);
        let failure_count = count_failures(&mut cluster, device, &[SERVICE]);
        assert_eq!(failure_count, 0, "delay = {delay} µs");
    }
}

#[test]
fn longer_route_to_a_backend_does_not_throttle_recovery() {
    check_recovery_on_longer_route(80_000);
}

#[test]
fn route_that_grows_beyond_250_ms_does_not_throttle_recovery() {
    check_recovery_on_longer_route(260_000);
}

#[test]
fn route_of_any_new_length_costs_at_most_seven_round_trips() {
    for delay in [120_000, 200_000, 240_000, 400_000, 550_000] {
        let duration = time_recovery_on_longer_route(delay, 0);
        assert!(duration < 7 * delay + SECOND / 2, "{delay}: {duration} µs");
    }
}

#[test]
fn longer_route_with_jitter_does_not_throttle_recovery() {
    for jitter in [25_000, 80_000, 120_000] {
        let duration = time_recovery_on_longer_route(260_000, jitter);
        assert!(duration < 2 * SECOND, "jitter = {jitter}: {duration} µs");
    }
}

fn check_recovery_on_longer_route(added_delay: Micros) {
    let duration = time_recovery_on_longer_route(added_delay, 0);
    assert!(duration < 2 * SECOND, "recovery took {duration} µs");
}

/// Returns how long 3,000 recoveries take after their backend's route has become `added_delay` longer,
/// and up to `max_jitter` more for each datagram.
fn time_recovery_on_longer_route(added_delay: Micros, max_jitter: Micros) -> Micros {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    let [gateway] = cluster.add_gateways();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    let connections = open_flows(&mut cluster, device, SERVICE, 3000);
    clear_caches(&mut cluster, gateway);
    assert!(exchange_all(&mut cluster, &connections[..10]) < 2 * SECOND);
    let address = cluster.get_address(backend);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    cluster
        .network
        .add_rule(move |datagram| match datagram.source == address {
            true => FilterAction::Delay(added_delay + random.random_range(0..=max_jitter)),
            false => FilterAction::Pass,
        });
    clear_caches(&mut cluster, gateway);
    exchange_all(&mut cluster, &connections)
}

#[test]
fn widened_port_range_ends_the_refusals() {
    let mut cluster = TestCluster::new();
    cluster.settings.public_ports = 10_000..=10_015;
    let [gateway] = cluster.add_gateways();
    let (client, _) = (cluster.add_client(1), cluster.add_server());
    cluster.wait_until_ready();
    let open_flows_in_turn = |cluster: &mut TestCluster| {
        for _ in 0..16 {
            cluster.connect(client, SERVER);
        }
    };
    open_flows_in_turn(&mut cluster);
    let refused = cluster.start_connect(client, 0, SERVER);
    cluster.wait_for_error(refused);
    cluster.settings.public_ports = 10_000..=10_031;
    let settings = cluster.settings.clone();
    cluster.update_gateway(gateway, |gateway, now| {
        gateway.controller.replace_settings(now, settings).unwrap()
    });
    open_flows_in_turn(&mut cluster);
}

#[test]
fn one_pause_of_the_opener_causes_no_refusal_after_it() {
    let (mut cluster, client, _) = create_cluster();
    cluster.connect(client, SERVICE);
    let openers = [(); 100].map(|()| cluster.start_connect(client, 0, SERVICE));
    cluster.run_for(100);
    cluster.set_paused(client, true);
    cluster.run_for(4 * SECOND);
    cluster.set_paused(client, false);
    for opener in openers {
        cluster.finish_connect(opener);
    }
    open_flows(&mut cluster, client, SERVICE, 400);
}

/// Removes the recorded datagrams, and returns those with an `Open`.
fn take_opens(cluster: &mut TestCluster) -> Vec<Datagram> {
    (cluster.network.sent.drain(..))
        .map(|(_, datagram)| datagram)
        .filter(|datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Open { .. }))
        })
        .collect()
}

/// A SYN that waits at one gateway is also resent through another, so a copy can follow its handshake.
#[test]
fn copies_of_answered_syns_delay_no_connection() {
    for is_closed in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.add_gateways::<1>();
        cluster.add_backend(1);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let connections = [(); 20].map(|()| cluster.connect(device, SERVICE));
        for &connection in connections.iter().filter(|_| is_closed) {
            cluster.close(connection);
        }
        for datagram in take_opens(&mut cluster) {
            cluster.inject(0, datagram);
            cluster.run_for(SECOND / 2);
        }
        let start = cluster.now();
        cluster.connect(device, SERVICE);
        let duration = cluster.now() - start;
        assert!(duration < SECOND / 10, "connect took {duration} µs");
    }
}

/// Late answers shrink the window below one SYN, so that a pause follows each.
#[test]
fn copies_of_answered_syns_cause_no_pause() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    let (client, _) = (cluster.add_client(2), cluster.add_server());
    cluster.wait_until_ready();
    // Another holder's timely answer shows that the delay is the backend's own.
    let connections = open_flows(&mut cluster, client, SERVER, 1);
    cluster.run_for(SECOND);
    clear_caches(&mut cluster, gateway);
    exchange_all(&mut cluster, &connections);
    cluster.connect(device, SERVICE);
    let address = cluster.get_address(backend);
    delay_datagrams_from(&mut cluster, address, SECOND / 10);
    for _ in 0..20 {
        cluster.connect(device, SERVICE);
    }
    for datagram in take_opens(&mut cluster) {
        cluster.inject(0, datagram);
    }
    cluster.run_for(SECOND / 100);
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(5 * SECOND);
    assert_eq!(count_unestablished(&cluster, &[Some(opener)]), 0);
}

#[test]
fn syn_acks_that_avoid_a_draining_gateway_cause_no_refusal_there() {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    let [gateway, _] = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.update_gateway(gateway, |gateway, now| gateway.controller.start_drain(now));
    let address = cluster.get_address(gateway);
    (cluster.network).add_filter(FilterAction::Redirect(address), |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Open { .. }))
    });
    assert_eq!(count_failures(&mut cluster, device, &[SERVICE]), 0);
}

/// Opens 100 connections a second to a backend whose server answers each after `step_count` times 10 ms.
fn count_failures_at_slow_server(step_count: usize, device_count: usize) -> usize {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.add_gateways::<3>();
    let process = cluster.add_backend(1);
    let devices = Vec::from_iter((0..device_count).map(|_| cluster.add_device()));
    cluster.wait_until_ready();
    let acceptor = (process, BACKEND_PORT);
    count_failures_of_deferred_syns(&mut cluster, &devices, SERVICE, acceptor, step_count)
}

/// Opens 100 connections a second from `hosts` to `destination`, whose `process` defers each SYN on `port`
/// for `step_count` times 10 ms.
fn count_failures_of_deferred_syns(
    cluster: &mut TestCluster,
    hosts: &[ProcessId],
    destination: InnerAddress,
    (process, port): (ProcessId, u16),
    step_count: usize,
) -> usize {
    cluster.update_stack(process, |stack, _| stack.set_deferred_port(port, true));
    let (mut openers, mut flow_counts) = (Vec::new(), vec![0; step_count + 1]);
    for step in 0..3000 {
        if step < 2000 {
            let host = hosts[step % hosts.len()];
            openers.push(cluster.try_start_connect(host, 0, destination).ok());
        }
        cluster.run_for(SECOND / 100);
        flow_counts.push(cluster.get_endpoint(process).unwrap().flows.len());
        for index in flow_counts[step]..flow_counts[step + 1] {
            cluster.update_flow(End { process, index }, |stack, flow, _| stack.admit(flow));
        }
    }
    count_unestablished(cluster, &openers)
}

#[test]
fn outside_server_that_answers_syns_after_seconds_draws_no_refusal() {
    let failure_counts = [250, 400, 950].map(|step_count| {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.add_gateways::<3>();
        let (client, acceptor) = (cluster.add_client(1), (cluster.add_server(), SERVER.port));
        cluster.wait_until_ready();
        count_failures_of_deferred_syns(&mut cluster, &[client], SERVER, acceptor, step_count)
    });
    assert_eq!(failure_counts, [0; 3]);
}

#[test]
fn syns_that_are_resent_while_a_server_is_slow_cause_no_refusal() {
    for step_count in [30, 70, 120, 250] {
        let failure_counts = [1, 200].map(|count| count_failures_at_slow_server(step_count, count));
        assert_eq!(failure_counts, [0, 0], "step_count = {step_count}");
    }
}

#[test]
fn move_to_a_longer_route_causes_no_refusal() {
    let (mut cluster, _, _) = create_cluster();
    let device = cluster.add_device();
    assert_eq!(count_failures(&mut cluster, device, &[SERVICE]), 0);
    let address = cluster.get_address(device);
    delay_datagrams_from(&mut cluster, address, 3 * SECOND / 10);
    cluster.update_stack(device, |stack, now| stack.handle_route_change(now));
    assert_eq!(count_failures(&mut cluster, device, &[SERVICE]), 0);
}
