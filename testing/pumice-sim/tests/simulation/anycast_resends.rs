//! Behind routers a flow cannot move, so its early resends must not lengthen a gateway's queue.

use pumice_sim::{Connection, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};

use crate::fixtures::{Router, exchange_all};

/// One gateway behind a router, and one backend with a flow from each of two devices.
fn create_flows() -> (TestCluster, [Connection; 2]) {
    let mut cluster = TestCluster::new();
    cluster.network.latency = SECOND / 200;
    let [gateway] = cluster.add_gateways();
    Router::install(&mut cluster, gateway);
    cluster.add_backend(1);
    let devices = [cluster.add_device(), cluster.add_device()];
    cluster.wait_until_ready();
    let connections = devices.map(|device| cluster.connect(device, SERVICE));
    exchange_all(&mut cluster, &connections);
    cluster.run_for(SECOND);
    (cluster, connections)
}

fn drop_datagrams_from(cluster: &mut TestCluster, process: ProcessId) {
    let address = cluster.get_address(process);
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == address
    });
}

fn get_resend_count(cluster: &mut TestCluster, process: ProcessId) -> u64 {
    cluster.update_stack(process, |stack, _| stack.get_status().counters.resend_count)
}

#[test]
fn backend_resends_early_only_if_none_of_its_flows_is_answered() {
    for (is_busy, expected_count) in [(false, 1), (true, 0)] {
        let (mut cluster, [silent, other]) = create_flows();
        drop_datagrams_from(&mut cluster, silent.opener.process);
        cluster.send(silent.acceptor, b"unanswered");
        for _ in 0..15 {
            if is_busy {
                cluster.send(other.acceptor, &[0; 3000]);
            }
            cluster.run_for(SECOND / 100);
        }
        let resend_count = get_resend_count(&mut cluster, silent.acceptor.process);
        assert_eq!(resend_count, expected_count, "is_busy = {is_busy}");
    }
}

#[test]
fn second_resend_waits_for_the_answer_to_the_first_retransmission() {
    let (mut cluster, [Connection { opener, .. }, _]) = create_flows();
    drop_datagrams_from(&mut cluster, opener.process);
    cluster.send(opener, b"unanswered");
    let resend_counts = [SECOND / 2, SECOND / 10].map(|duration| {
        cluster.run_for(duration);
        get_resend_count(&mut cluster, opener.process)
    });
    assert_eq!(resend_counts, [1, 2]);
}
