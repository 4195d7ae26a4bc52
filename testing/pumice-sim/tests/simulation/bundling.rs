//! An endpoint bundles its packets unless the gateway asks it not to.

use pumice_sim::{SECOND, SERVICE, TestCluster};

#[test]
fn backend_sends_one_packet_a_datagram_on_request() {
    for requests_unbundled in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.requests_unbundled = requests_unbundled;
        let [_] = cluster.add_gateways();
        let (backend, device) = (cluster.add_backend(1), cluster.add_device());
        cluster.wait_until_ready();
        let connections = [(); 4].map(|()| cluster.connect(device, SERVICE));
        cluster.network.is_recording = true;
        cluster.network.sent.clear();
        for connection in connections {
            cluster.send(connection.acceptor, b"reply");
        }
        cluster.run_for(SECOND);
        let source = cluster.get_address(backend);
        let packet_counts = (cluster.network.sent.iter())
            .filter(|(_, datagram)| datagram.source == source)
            .map(|(_, datagram)| datagram.iter_packets().count());
        let expected_count = if requests_unbundled { 1 } else { 4 };
        assert_eq!(packet_counts.max(), Some(expected_count));
    }
}
