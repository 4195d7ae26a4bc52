//! One gateway reports congestion, because its own links are bad. Its peers are healthy.

use pumice_sim::{Connection, FilterAction, Micros, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::Frame;

use crate::fixtures::{get_full_size_horizon, open_inbound_flow, transfer_all};

/// Under congestion a flow leaves a gateway that answers only at its fifth resend, after about 10 s.
const MAX_STALL: Micros = 20 * SECOND;

/// Returns a flow, and its device's gateway, whose heartbeats are late from now on.
fn congest_gateway_of_flow() -> (TestCluster, Connection, ProcessId) {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.min_horizon = get_full_size_horizon();
    cluster.add_gateways::<3>();
    let connection = open_inbound_flow(&mut cluster);
    for endpoint_id in 2..=30 {
        cluster.add_backend(endpoint_id);
    }
    cluster.run_for(3 * SECOND);
    cluster.exchange(connection.opener, connection.acceptor);
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.network.is_recording = false;
    let host = cluster.get_address(gateway).ip();
    (cluster.network).add_filter(FilterAction::Delay(SECOND / 4), move |datagram| {
        datagram.destination.ip() == host
            && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
    });
    cluster.run_for(2 * SECOND);
    cluster.exchange(connection.opener, connection.acceptor);
    cluster.run_for(SECOND / 10);
    (cluster, connection, gateway)
}

/// Drops what `gateway` sends to the backend of `connection`.
fn cut_from_holder(cluster: &mut TestCluster, gateway: ProcessId, connection: Connection) {
    cluster.cut_link(gateway, connection.acceptor.process);
    cluster.run_for(5 * SECOND);
}

#[test]
fn flow_leaves_a_congested_gateway_that_cannot_reach_its_holder() {
    let (mut cluster, connection, gateway) = congest_gateway_of_flow();
    cut_from_holder(&mut cluster, gateway, connection);
    let stall = transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)]);
    assert!(stall < MAX_STALL, "stall = {stall} µs");
}

#[test]
fn flow_that_keeps_writing_leaves_a_congested_gateway() {
    let (mut cluster, connection, gateway) = congest_gateway_of_flow();
    cut_from_holder(&mut cluster, gateway, connection);
    let start = cluster.now();
    while !(cluster.get_flow(connection.acceptor).received).ends_with(b"xx") {
        let stall = cluster.now() - start;
        assert!(stall < 20 * SECOND, "stall = {stall} µs");
        cluster.send(connection.opener, b"x");
        cluster.run_for(SECOND / 5);
    }
}

#[test]
fn connections_open_beside_a_congested_gateway() {
    let (mut cluster, connection, _) = congest_gateway_of_flow();
    cluster.run_for(5 * SECOND);
    for _ in 0..20 {
        cluster.connect(connection.opener.process, SERVICE);
    }
}
