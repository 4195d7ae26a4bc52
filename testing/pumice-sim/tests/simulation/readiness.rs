//! When a gateway without peers withdraws its readiness, and with it its route.

use pumice_sim::{ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::GatewayState;

/// Kills the only peer of a gateway, and all but `survivor_count` of its five backends.
fn create_last_gateway(survivor_count: usize) -> (TestCluster, ProcessId) {
    let mut cluster = TestCluster::new();
    let [last, peer] = cluster.add_gateways();
    let backends = [1, 2, 3, 4, 5].map(|endpoint_id| cluster.add_backend(endpoint_id));
    cluster.wait_until_ready();
    for &process in backends[survivor_count..].iter().chain([&peer]) {
        cluster.kill(process);
    }
    cluster.update_membership();
    (cluster, last)
}

fn get_state(cluster: &TestCluster, gateway: ProcessId) -> GatewayState {
    cluster.get_gateway(gateway).unwrap().controller.get_state()
}

#[test]
fn last_gateway_stays_ready_while_it_has_one_endpoint() {
    let (mut cluster, last) = create_last_gateway(1);
    for _ in 0..400 {
        cluster.run_for(SECOND / 10);
        assert_eq!(get_state(&cluster, last), GatewayState::Ready);
    }
}

#[test]
fn gateway_that_hears_nothing_is_starting_until_an_endpoint_returns() {
    let (mut cluster, last) = create_last_gateway(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_state(&cluster, last), GatewayState::Starting);
    cluster.add_backend(1);
    let elapsed = cluster.wait_until(|cluster| get_state(cluster, last) == GatewayState::Ready);
    assert!(elapsed < SECOND, "elapsed = {elapsed} µs");
}

#[test]
fn gateway_that_was_cut_off_refuses_nothing_while_its_backends_return() {
    let (mut cluster, last) = create_last_gateway(0);
    cluster.run_for(8 * SECOND);
    let client = cluster.add_client(6);
    cluster.wait_until(|cluster| get_state(cluster, last) == GatewayState::Ready);
    let opener = cluster.start_connect(client, 0, SERVICE);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.add_backend(1);
    cluster.wait_until(|cluster| cluster.get_flow(opener).session_id.is_some());
}
