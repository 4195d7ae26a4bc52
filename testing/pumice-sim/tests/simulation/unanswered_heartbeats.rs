//! An inside endpoint whose heartbeats are dropped, as after a group's host has changed its address.

use pumice_sim::{FilterAction, SECOND, SERVICE, TestCluster};

#[test]
fn endpoint_is_cut_off_although_gateways_answer_its_other_datagrams() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<2>();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    let is_cut_off = |cluster: &TestCluster| {
        let agent = cluster.get_endpoint(backend).unwrap().stack.get_agent();
        agent.list_gateways_if_cut_off().is_some()
    };
    assert!(!is_cut_off(&cluster));
    (cluster.network).add_filter(FilterAction::Drop, |datagram| datagram.is_lease_traffic());
    cluster.run_for(2 * SECOND);
    cluster.send(connection.acceptor, b"response");
    cluster.run_for(3 * SECOND);
    for second in 5..35 {
        assert!(is_cut_off(&cluster), "not cut off after {second} s");
        cluster.run_for(SECOND);
    }
}
