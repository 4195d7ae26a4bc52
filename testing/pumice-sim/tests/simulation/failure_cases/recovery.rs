//! Flows continue through small caches, small queues, rehashing and the loss of every gateway.

use std::net::SocketAddr;

use pumice_agent::FlowError;
use pumice_gateway::{DropReason, Event};
use pumice_sim::{Connection, FilterAction, SECOND, SERVICE, SERVICE_V6, TestCluster};
use pumice_wire::{
    DEFAULT_PATH_MTU, Frame, RefuseReason, get_datagram_limit, get_max_segment_size,
};

use crate::fixtures::*;

/// Opens `count` flows from one device to three backends.
fn open_balanced_flows(cluster: &mut TestCluster, count: usize) -> Vec<Connection> {
    for endpoint_id in 1..=3 {
        cluster.add_backend(endpoint_id);
    }
    let device = cluster.add_device();
    cluster.wait_until_ready();
    open_flows(cluster, device, SERVICE, count)
}

#[test]
fn nine_flows_work_through_a_cache_of_four_and_keep_their_ports() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.cache_capacity = 4;
    cluster.add_gateways::<1>();
    let connections = open_balanced_flows(&mut cluster, 9);
    for _ in 0..10 {
        exchange_all(&mut cluster, &connections);
        assert!(count_cached_flows(&cluster) <= 4);
        for &connection in &connections {
            let source = cluster
                .craft_next_delivered(connection.acceptor)
                .tuple
                .source;
            assert_eq!(source, get_public_address(&cluster, connection));
        }
    }
    assert!(cluster.sum_counters().get_event(Event::CapacityEviction) >= 50);
    assert_no_reset(&cluster);
}

#[test]
fn both_directions_and_a_duplicated_backup_make_one_cache_entry() {
    let mut cluster = TestCluster::new();
    let [first, survivor] = cluster.add_gateways();
    let router = Router::install(&mut cluster, first);
    let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
    cluster.kill(first);
    let [first, survivor] = [first, survivor].map(|id| cluster.get_address(id));
    router.route_all(survivor);
    // Both directions miss at once only if the backend's first segment reaches the survivor too.
    (cluster.network).add_filter(FilterAction::Redirect(survivor), move |datagram| {
        datagram.destination == first && datagram.iter_packets().next().is_some()
    });
    cluster
        .network
        .add_filter(FilterAction::Duplicate, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Backup { .. }))
        });
    transfer_all(&mut cluster, vec![(opener, acceptor), (acceptor, opener)]);
    exchange_all(&mut cluster, &[Connection { opener, acceptor }]);
    let counters = cluster.sum_counters();
    assert_eq!(counters.get_event(Event::CacheMiss), 2);
    assert!(counters.get_drop(DropReason::StaleAnswer) > 0);
    assert_eq!(count_cached_flows(&cluster), 1);
    assert_no_reset(&cluster);
}

#[test]
fn flows_outlive_alternating_kills_and_a_wholly_new_cluster() {
    let mut cluster = TestCluster::new();
    let [first, second] = cluster.add_gateways();
    let connections = open_balanced_flows(&mut cluster, 30);
    cluster.kill(first);
    exchange_all(&mut cluster, &connections);
    let first = cluster.restart_gateway(first);
    cluster.wait_until_ready();
    cluster.kill(second);
    exchange_all(&mut cluster, &connections);
    cluster.kill(first);
    cluster.run_for(10 * SECOND);
    // Only one of the new gateways has an address that the endpoints know.
    cluster.add_gateways::<2>();
    let seed = cluster.restart_gateway(second);
    exchange_all(&mut cluster, &connections);
    cluster.wait_until_ready();
    exchange_all(&mut cluster, &connections);
    cluster.kill(seed);
    exchange_all(&mut cluster, &connections);
    assert_no_reset(&cluster);
}

#[test]
fn recovered_flows_keep_their_backends_when_the_balancer_would_now_choose_others() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connections = open_balanced_flows(&mut cluster, 30);
    let new_backends: Vec<_> = (4..=12).map(|id| cluster.add_backend(id)).collect();
    cluster.restart_gateway(gateway);
    cluster.wait_until_ready();
    exchange_all(&mut cluster, &connections);
    for backend in new_backends {
        let address = cluster.get_address(backend);
        let packet_count = count_frames(&cluster, |datagram, frame| {
            datagram.destination == address && matches!(frame, Frame::Packet { .. })
        });
        assert_eq!(packet_count, 0);
    }
}

#[test]
fn rehashing_from_three_gateways_to_four_and_back_resets_nothing() {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<3>();
    let router = Router::install(&mut cluster, gateways[0]);
    let hash_over = |addresses: Vec<SocketAddr>| {
        router.set_routing(move |datagram| {
            let port = (datagram.iter_packets().next()).map_or(0, |packet| {
                packet.tuple.source.port ^ packet.tuple.destination.port
            });
            addresses[usize::from(port) % addresses.len()]
        });
    };
    let addresses = gateways
        .map(|gateway| cluster.get_address(gateway))
        .to_vec();
    hash_over(addresses.clone());
    // Each flow then has its own datagrams, which routers hash separately.
    cluster.is_emulating_devices = true;
    let connections = open_balanced_flows(&mut cluster, 60);
    exchange_all(&mut cluster, &connections);

    // The routers use the new gateway at once, before it is ready.
    let [fourth] = cluster.add_gateways();
    hash_over([addresses.clone(), vec![cluster.get_address(fourth)]].concat());
    exchange_all(&mut cluster, &connections);
    exchange_all(&mut cluster, &connections);
    assert!(cluster.get_gateway(fourth).unwrap().count_cached_flows() > 5);
    cluster.kill(fourth);
    hash_over(addresses);
    exchange_all(&mut cluster, &connections);
    assert_no_reset(&cluster);
}

#[test]
fn asymmetric_flow_works_and_frees_both_cache_entries() {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<2>();
    Router::install(&mut cluster, gateways[0]);
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    let addresses = gateways.map(|gateway| cluster.get_address(gateway));
    let backend = cluster.get_address(backend);
    cluster.wait_until_ready();
    // Routers do this to a backend of version 0.3 with `anycast`.
    (cluster.network).add_filter(FilterAction::Redirect(addresses[1]), move |datagram| {
        datagram.source == backend && datagram.iter_packets().next().is_some()
    });
    let connection = cluster.connect(device, SERVICE);
    exchange_all(&mut cluster, &[connection]);
    assert_eq!(count_cached_flows(&cluster), 2);
    cluster.close(connection);
    let duration = cluster.wait_until(|cluster| count_cached_flows(cluster) == 0);
    let idle_timeout = cluster.gateway_config.cache_idle_timeout;
    assert!(
        u128::from(duration) < idle_timeout.as_micros() / 2,
        "{duration}"
    );
    assert_no_reset(&cluster);
}

#[test]
fn full_recovery_queue_sheds_new_connections_and_resets_no_flow() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.max_recovery_count = 10;
    let [first, survivor] = cluster.add_gateways();
    let router = Router::install(&mut cluster, first);
    let connections = open_balanced_flows(&mut cluster, 100);
    let new_device = cluster.add_device();
    exchange_all(&mut cluster, &connections);
    cluster.kill(first);
    router.route_all(cluster.get_address(survivor));

    for connection in &connections {
        cluster.send(connection.opener, b"storm");
    }
    let refused = cluster.start_connect(new_device, 0, SERVICE);
    assert_eq!(
        cluster.wait_for_error(refused),
        FlowError::Refused(RefuseReason::Overloaded)
    );
    cluster.wait_until(|cluster| {
        let worker = &cluster.get_gateway(survivor).unwrap().workers[0];
        assert!(worker.get_gauges().recovery_count <= 10);
        (connections.iter())
            .all(|flow| cluster.get_flow(flow.acceptor).received.ends_with(b"storm"))
    });
    exchange_all(&mut cluster, &connections);
    assert!(cluster.sum_counters().get_drop(DropReason::RecoveryFull) > 0);
    assert_no_reset(&cluster);
    cluster.connect(new_device, SERVICE);
}

#[test]
fn full_size_segments_fit_the_minimum_mtu_during_recovery() {
    for (service, is_ipv4) in [(SERVICE, true), (SERVICE_V6, false)] {
        let mut cluster = TestCluster::new();
        cluster.add_gateways::<3>();
        cluster.add_backend(1);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let Connection { opener, acceptor } = cluster.connect(device, service);
        let bytes: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
        // Both directions are busy, so full segments carry SACK blocks after each kill.
        cluster.send(opener, &bytes);
        cluster.send(acceptor, &bytes);
        for length in [50_000, 400_000] {
            cluster.wait_until(|cluster| cluster.get_flow(acceptor).received.len() >= length);
            let gateway = cluster.find_gateway(opener).unwrap();
            cluster.kill(gateway);
        }
        let duration = cluster.wait_until(|cluster| {
            [opener, acceptor].map(|end| cluster.get_flow(end).received.len()) == [bytes.len(); 2]
        });
        assert!(
            duration < 2 * SECOND,
            "the transfer stalled for {duration} µs"
        );
        assert!(
            [opener, acceptor]
                .iter()
                .all(|&end| cluster.get_flow(end).received == bytes)
        );
        let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
        let max_length = datagrams.clone().map(|datagram| datagram.bytes.len()).max();
        assert_eq!(max_length, Some(get_datagram_limit(DEFAULT_PATH_MTU)));
        let packets = datagrams.flat_map(|datagram| datagram.iter_packets());
        let segment_size = get_max_segment_size(DEFAULT_PATH_MTU, is_ipv4);
        assert_eq!(
            packets.map(|packet| packet.payload.len()).max(),
            Some(usize::from(segment_size) - pumice_wire::TIMESTAMPS_OPTION_LENGTH)
        );
    }
}

#[test]
fn holder_that_is_paused_past_every_query_timeout_is_not_reset() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    clear_caches(&mut cluster, gateway);
    cluster.set_paused(connection.acceptor.process, true);
    cluster.send(connection.opener, b"early");
    cluster.run_for(60 * SECOND);
    let counters = cluster.sum_counters();
    assert!(counters.get_event(Event::QueryTimedOut) > 0);
    assert!(counters.get_event(Event::LeaseLapsed) > 0);
    cluster.set_paused(connection.acceptor.process, false);
    assert_no_reset(&cluster);
    cluster.wait_until(|cluster| {
        cluster
            .get_flow(connection.acceptor)
            .received
            .ends_with(b"early")
    });
    exchange_all(&mut cluster, &[connection]);
}
