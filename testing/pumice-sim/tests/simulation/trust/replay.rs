//! Captured datagrams have valid tags, but sending them again gains nothing.

use pumice_sim::{SECOND, SERVER, SERVICE};

use super::*;
use crate::fixtures::*;

/// The recorded heartbeats that have the source `address`.
fn capture_heartbeats(cluster: &TestCluster, address: SocketAddr) -> Vec<Datagram> {
    let datagrams = cluster
        .network
        .sent
        .iter()
        .map(|(_, datagram)| datagram.clone());
    let heartbeats: Vec<_> = datagrams
        .filter(|datagram| datagram.source == address)
        .filter(|datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
        })
        .collect();
    assert!(!heartbeats.is_empty());
    heartbeats
}

#[test]
fn replayed_heartbeats_neither_move_nor_revive_an_endpoint() {
    let mut cluster = TestCluster::new();
    let [mut gateway] = cluster.add_gateways();
    let backend = cluster.add_backend(1);
    let address = cluster.get_address(backend);
    cluster.wait_until_ready();
    let heartbeats = capture_heartbeats(&cluster, address);
    let lookup_backend = |cluster: &TestCluster, gateway| {
        let worker = &cluster.get_gateway(gateway).unwrap().workers[0];
        worker.lookup_endpoint(cluster.read_clock(gateway), EndpointId(1))
    };
    for heartbeat in &heartbeats {
        cluster.inject(
            0,
            Datagram {
                source: UNKNOWN_ADDRESS,
                ..heartbeat.clone()
            },
        );
    }
    cluster.run_for(1000);
    assert_eq!(lookup_backend(&cluster, gateway), Some(address));
    let replayed_length = heartbeats
        .iter()
        .map(|heartbeat| heartbeat.bytes.len())
        .sum();
    assert!(count_bytes_to(&cluster, UNKNOWN_ADDRESS) <= replayed_length);

    cluster.kill(backend);
    for second in 1..=10 {
        if second == 6 {
            gateway = cluster.restart_gateway(gateway);
        }
        for heartbeat in &heartbeats {
            cluster.inject(0, heartbeat.clone());
        }
        cluster.run_for(SECOND);
        if second >= 3 {
            assert_eq!(lookup_backend(&cluster, gateway), None);
        }
    }
}

#[test]
fn replay_of_all_traffic_opens_no_connection_and_breaks_none() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<2>();
    // An earlier incarnation of the backend leaves resets, denials and a goodbye in the capture.
    let old = open_inbound_flow(&mut cluster);
    let (device, address) = (
        old.opener.process,
        cluster.get_address(old.acceptor.process),
    );
    cluster.update_stack(old.acceptor.process, |stack, now| stack.leave(now));
    cluster.run_for(SECOND);
    cluster.kill(old.acceptor.process);
    let (backend, client, server) = (
        cluster.add_backend_at(1, address),
        cluster.add_client(2),
        cluster.add_server(),
    );
    cluster.wait_until_ready();
    let directions = [(device, SERVICE), (client, SERVICE), (client, SERVER)];
    for (opener, destination) in directions {
        let connection = cluster.connect(opener, destination);
        exchange_all(&mut cluster, &[connection]);
        cluster.close(connection);
    }
    let connections = directions.map(|(opener, destination)| cluster.connect(opener, destination));
    exchange_all(&mut cluster, &connections);

    let capture = cluster.network.sent.clone();
    cluster.network.is_recording = false;
    let list_streams = |cluster: &TestCluster| {
        [device, backend, client, server].map(|process| {
            let flows = cluster.get_endpoint(process).unwrap().flows.iter();
            flows.map(|flow| flow.received.clone()).collect::<Vec<_>>()
        })
    };
    for delay in [0, 2 * LINGER, EVERY_TIMEOUT] {
        cluster.run_for(delay);
        let expected_streams = list_streams(&cluster);
        for (time, datagram) in &capture {
            cluster.inject(*time, datagram.clone());
        }
        cluster.run_for(20 * SECOND);
        assert_eq!(list_streams(&cluster), expected_streams);
        exchange_all(&mut cluster, &connections);
    }
}
