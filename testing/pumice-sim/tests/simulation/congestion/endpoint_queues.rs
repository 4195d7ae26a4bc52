//! A busy host in a large cluster: its shedding ends, and queues of other causes do not start it.

use pumice_agent::FlowError;
use pumice_sim::{Connection, End, FilterAction, ProcessId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{Frame, RefuseReason};
use rand::{Rng, SeedableRng};

use crate::fixtures::{
    Router, count_frames, get_full_size_horizon, open_flows, open_inbound_flow, transfer_all,
};

fn create_cluster() -> (TestCluster, [ProcessId; 2]) {
    let mut cluster = TestCluster::new();
    cluster.network.latency = 5000;
    cluster.network.is_recording = false;
    cluster.gateway_config.min_horizon = get_full_size_horizon();
    let gateways = cluster.add_gateways();
    (cluster, gateways)
}

/// Starts 200 connections a second from `device`, for `second_count` seconds. A connection
/// that the device itself refuses is `None`.
fn start_connections(
    cluster: &mut TestCluster,
    device: ProcessId,
    second_count: u64,
) -> Vec<Option<End>> {
    (0..200 * second_count)
        .map(|_| {
            cluster.run_for(SECOND / 200);
            cluster.try_start_connect(device, 0, SERVICE).ok()
        })
        .collect()
}

/// Waits until each of `openers` is established or refused as overloaded, and counts the refusals.
#[track_caller]
fn count_refusals(cluster: &mut TestCluster, openers: &[Option<End>]) -> usize {
    let is_refused = |&&opener: &&Option<End>| {
        let Some(opener) = opener else {
            return true;
        };
        cluster.wait_until(|cluster| {
            let log = cluster.get_flow(opener);
            log.session_id.is_some() || log.error.is_some()
        });
        let error = cluster.get_flow(opener).error;
        let refusal = FlowError::Refused(RefuseReason::Overloaded);
        assert_eq!(error.unwrap_or(refusal), refusal);
        error.is_some()
    };
    openers.iter().filter(is_refused).count()
}

#[test]
fn shedding_and_probes_end_after_the_queue_at_either_end() {
    for is_backend in [false, true] {
        let (mut cluster, _) = create_cluster();
        let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
        let device = opener.process;
        let host = cluster.get_address(if is_backend { acceptor } else { opener }.process);
        start_connections(&mut cluster, device, 1);
        let rule = (cluster.network).add_filter(FilterAction::Delay(SECOND / 2), move |datagram| {
            datagram.destination == host
        });
        let openers = start_connections(&mut cluster, device, 8);
        let refusal_count = count_refusals(&mut cluster, &openers);
        assert!(refusal_count > 0, "is_backend = {is_backend}");

        cluster.network.remove_rule(rule);
        cluster.run_for(30 * SECOND);
        cluster.network.is_recording = true;
        cluster.run_for(10 * SECOND);
        let probe_count = count_frames(&cluster, |datagram, frame| {
            datagram.source == host && matches!(frame, Frame::Probe { .. })
        });
        // Discovery still probes the seeds.
        assert!(probe_count < 8, "probe_count = {probe_count}");
        let openers = start_connections(&mut cluster, device, 1);
        assert_eq!(count_refusals(&mut cluster, &openers), 0);
    }
}

#[test]
fn outside_server_refuses_connections_only_if_its_queue_outlasts_a_storm() {
    for (queue_seconds, expected) in [(2, false), (8, true)] {
        let (mut cluster, _) = create_cluster();
        let (client, server) = (cluster.add_client(1), cluster.add_server());
        cluster.wait_until_ready();
        let start_outbound = |cluster: &mut TestCluster, second_count| {
            Vec::from_iter((0..200 * second_count).map(|_| {
                cluster.run_for(SECOND / 200);
                cluster.try_start_connect(client, 0, SERVER).ok()
            }))
        };
        start_outbound(&mut cluster, 2);
        let host = cluster.get_address(server);
        let rule = (cluster.network).add_filter(FilterAction::Delay(SECOND / 5), move |datagram| {
            datagram.destination == host
        });
        let openers = start_outbound(&mut cluster, queue_seconds);
        cluster.network.remove_rule(rule);
        let refusal_count = count_refusals(&mut cluster, &openers);
        assert_eq!(
            refusal_count > 0,
            expected,
            "refusal_count = {refusal_count}"
        );
    }
}

#[test]
fn loss_of_five_percent_refuses_no_connection() {
    let (mut cluster, _) = create_cluster();
    let device = open_inbound_flow(&mut cluster).opener.process;
    let host = cluster.get_address(device);
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        [datagram.source, datagram.destination].contains(&host) && rng.random_bool(0.05)
    });
    let openers = start_connections(&mut cluster, device, 30);
    assert_eq!(count_refusals(&mut cluster, &openers), 0);
}

#[test]
fn routers_that_keep_a_dead_gateway_for_a_second_cause_no_refusal_or_late_recovery() {
    let (mut cluster, [victim, survivor]) = create_cluster();
    let router = Router::install(&mut cluster, victim);
    let device = open_inbound_flow(&mut cluster).opener.process;
    let connections = open_flows(&mut cluster, device, SERVICE, 100);
    let mut openers = start_connections(&mut cluster, device, 1);
    cluster.kill(victim);
    for connection in &connections {
        cluster.send(connection.opener, b"x");
    }
    openers.extend(start_connections(&mut cluster, device, 1));
    router.route_all(cluster.get_address(survivor));
    openers.extend(start_connections(&mut cluster, device, 1));
    for connection in &connections {
        assert_eq!(cluster.get_flow(connection.acceptor).received, b"x");
    }
    assert_eq!(count_refusals(&mut cluster, &openers), 0);
}

#[test]
fn distant_gateway_is_no_queue_at_either_end() {
    for is_backend in [false, true] {
        let (mut cluster, [distant, _]) = create_cluster();
        let distant = cluster.get_address(distant).ip();
        // The first endpoint is the backend, and only it has an address in 10.1.0.0/16.
        (cluster.network).add_filter(FilterAction::Delay(SECOND / 10), move |datagram| {
            let ips = [datagram.source.ip(), datagram.destination.ip()];
            ips.contains(&distant) && ips.contains(&[10, 1, 0, 1].into()) == is_backend
        });
        let device = open_inbound_flow(&mut cluster).opener.process;
        let openers = start_connections(&mut cluster, device, 30);
        assert_eq!(
            count_refusals(&mut cluster, &openers),
            0,
            "is_backend = {is_backend}"
        );
    }
}

#[test]
fn download_that_fills_the_link_refuses_no_connection() {
    let (mut cluster, _) = create_cluster();
    let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
    let host = cluster.get_address(opener.process).ip();
    cluster.network.limit_links(host, 4000, SECOND / 2);
    cluster.send(acceptor, &vec![0; 30 << 20]);
    let openers = Vec::from_iter((0..90).map(|_| {
        cluster.run_for(SECOND);
        cluster.try_start_connect(opener.process, 0, SERVICE).ok()
    }));
    assert_eq!(count_refusals(&mut cluster, &openers), 0);
}

/// The backend hears every gateway, so the device looks slow.
#[test]
fn backend_finds_the_gateways_that_reach_its_device() {
    for (cut_count, max_stall) in [(14, 4 * SECOND), (30, 120 * SECOND)] {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.gateway_config.min_horizon = get_full_size_horizon();
        let gateways = cluster.add_gateways::<40>();
        let device = open_inbound_flow(&mut cluster).opener.process;
        let connections = open_flows(&mut cluster, device, SERVICE, 400);
        for &gateway in &gateways[..cut_count] {
            cluster.cut_link(gateway, device);
        }
        let pairs = connections.iter().map(|flow| (flow.acceptor, flow.opener));
        let stall = transfer_all(&mut cluster, pairs.collect());
        assert!(
            stall < max_stall,
            "cut_count = {cut_count}, stall = {stall} µs"
        );
    }
}
