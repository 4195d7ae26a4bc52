//! The scripted cluster carries each kind of flow, and its rules take effect.

use pumice_sim::{ANYCAST, FilterAction, SECOND, SERVER, SERVICE, SERVICE_V6, TestCluster};

#[test]
fn every_kind_of_flow_survives_its_gateway() {
    let mut cluster = TestCluster::new();
    let [first] = cluster.add_gateways();
    let (device, client) = (cluster.add_device(), cluster.add_client(1));
    cluster.add_backend(2);
    cluster.add_server();
    cluster.wait_until_ready();
    let connections = [
        (device, SERVICE),
        (device, SERVICE_V6),
        (client, SERVICE),
        (client, SERVER),
    ]
    .map(|(opener, destination)| cluster.connect(opener, destination));
    cluster.restart_gateway(first);
    for connection in connections {
        cluster.exchange(connection.acceptor, connection.opener);
        cluster.transfer(connection.opener, connection.acceptor, &[7; 100_000]);
        cluster.close(connection);
    }
}

#[test]
fn held_datagrams_arrive_only_when_released() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let gateway = cluster.get_address(gateway);
    cluster.agent_config.anycast = Some(ANYCAST);
    cluster
        .network
        .add_filter(FilterAction::Redirect(gateway), |datagram| {
            datagram.destination == ANYCAST
        });
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);

    cluster
        .network
        .add_filter(FilterAction::Hold, move |datagram| {
            datagram.source == gateway
                && datagram
                    .iter_packets()
                    .any(|packet| packet.payload == b"late")
        });
    cluster.send(connection.opener, b"late");
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_flow(connection.acceptor).received, b"");
    cluster.release_held();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_flow(connection.acceptor).received, b"late");
}
