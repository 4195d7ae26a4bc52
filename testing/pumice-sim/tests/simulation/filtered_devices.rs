//! Devices behind a firewall or a NAT that have many flows, or are idle for long.

use std::collections::HashMap;
use std::time::Duration;

use pumice_sim::{FilterAction, NatKind, SECOND, SERVICE, TestCluster};

use crate::fixtures::exchange_all;
use crate::migration::{create_cluster, measure_push, open_translated_flows};

#[test]
#[should_panic(expected = "a keepalive has ended an idle flow")]
fn known_issue_keepalive_spares_an_idle_device_behind_a_firewall() {
    let mut cluster = TestCluster::new();
    cluster.agent_config.keepalive_interval = Duration::from_secs(1600);
    cluster.agent_config.list_refresh_interval = Some(Duration::from_secs(86_400));
    let [_] = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    // The devices' scans then have different phases.
    let connections = Vec::from_iter((0..4).map(|_| {
        let device = cluster.add_device();
        cluster.run_for(50 * SECOND);
        cluster.connect(device, SERVICE)
    }));
    exchange_all(&mut cluster, &connections);
    cluster.run_for(60 * SECOND);
    // The firewall passes datagrams to a device only once that has sent again.
    let mut has_sent = HashMap::<_, _>::from_iter(
        (connections.iter()).map(|flow| (cluster.get_address(flow.opener.process), false)),
    );
    cluster.network.add_rule(move |datagram| {
        (has_sent.entry(datagram.source)).and_modify(|value| *value = true);
        match has_sent.get(&datagram.destination) {
            Some(false) => FilterAction::Drop,
            _ => FilterAction::Pass,
        }
    });
    cluster.network.is_recording = false;
    cluster.run_for(2200 * SECOND);
    for connection in connections {
        let error = cluster.get_flow(connection.acceptor).error;
        assert_eq!(error, None, "a keepalive has ended an idle flow");
    }
}

#[test]
#[should_panic(expected = "a push is late")]
fn known_issue_drain_delays_no_push_on_any_flow_of_a_device() {
    for drained_index in 0..3 {
        let (mut cluster, gateways) = create_cluster::<3>();
        let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 12);
        cluster.run_for(SECOND / 5);
        let gateway = gateways[drained_index];
        cluster.update_gateway(gateway, |gateway, now| gateway.controller.start_drain(now));
        cluster.run_for(2 * SECOND);
        cluster.kill(gateway);
        cluster.update_membership();
        let delay = measure_push(&mut cluster, &connections);
        assert!(delay < 2 * SECOND, "a push is late: {delay} us");
    }
}

#[test]
#[should_panic(expected = "the move is late")]
fn known_issue_thousands_of_flows_follow_a_move_within_2_s() {
    let (mut cluster, [_]) = create_cluster();
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 4000);
    cluster.run_for(SECOND);
    cluster.nats[0].public_ip = cluster.create_address(8, 1).ip();
    cluster.nats[0].clear_mappings();
    let delay = exchange_all(&mut cluster, &connections);
    assert!(delay < 2 * SECOND, "the move is late: {delay} us");
}
