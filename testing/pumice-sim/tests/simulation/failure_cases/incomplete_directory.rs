//! Gateways that have just started place no flow by a directory that is still filling.

use std::collections::BTreeSet;

use pumice_gateway::Algorithm;
use pumice_sim::{FilterAction, Micros, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::InnerAddress;

use crate::fixtures::Router;

/// Restarts both gateways of four backends while a device connects, and returns each flow's acceptor.
fn list_acceptors_across_restart(
    cluster: &mut TestCluster,
    healthy_count: usize,
) -> Vec<ProcessId> {
    cluster.gateway_config.expects_peers = true;
    let gateways = cluster.add_gateways::<2>();
    let backends = [1, 2, 3, 4].map(|endpoint_id| cluster.add_backend(endpoint_id));
    let address = InnerAddress {
        ip: [0; 4].into(),
        port: 8080,
    };
    for &backend in &backends[healthy_count..] {
        cluster.update_stack(backend, |stack, now| stack.set_healthy(now, address, false));
    }
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let mut openers = Vec::new();
    for step in 0..400 {
        match step {
            10 => gateways.into_iter().for_each(|id| drop(cluster.kill(id))),
            200 => gateways
                .into_iter()
                .for_each(|id| _ = cluster.restart_gateway(id)),
            _ => openers.push(cluster.start_connect(device, 0, SERVICE)),
        }
        cluster.run_for(SECOND / 100);
    }
    let get_acceptor = |opener| cluster.finish_connect(opener).acceptor.process;
    openers.into_iter().map(get_acceptor).collect()
}

#[test]
fn restarted_gateways_keep_source_affinity_and_use_no_unhealthy_backend() {
    for (algorithm, healthy_count) in [
        (Algorithm::SourceAffinity, 4),
        (Algorithm::ConsistentHash, 1),
    ] {
        for seed in 0..5 {
            let mut cluster = TestCluster::with_seed(seed);
            let service_id = cluster.settings.services[0].service_id;
            (cluster.settings.balancing.entry(service_id).or_default()).algorithm = algorithm;
            let mut acceptors = list_acceptors_across_restart(&mut cluster, healthy_count);
            acceptors.dedup();
            assert_eq!(acceptors.len(), 1, "{algorithm:?}, seed {seed}");
        }
    }
}

/// Replaces one of two gateways while a device connects through the new one, which hears the backend with
/// `late_index` after `delay`. Returns the number of backends that accept its flows.
fn count_acceptors_across_replacement(late_index: usize, delay: Micros) -> usize {
    let mut cluster = TestCluster::new();
    let service_id = cluster.settings.services[0].service_id;
    (cluster.settings.balancing.entry(service_id).or_default()).algorithm =
        Algorithm::SourceAffinity;
    cluster.gateway_config.expects_peers = true;
    let [_, replaced] = cluster.add_gateways();
    let router = Router::install(&mut cluster, replaced);
    let backends = [1, 2, 3].map(|endpoint_id| cluster.add_backend(endpoint_id));
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.run_for(5 * SECOND);
    let first = cluster.connect(device, SERVICE);
    cluster.kill(replaced);
    let [gateway] = cluster.add_gateways();
    let link = [backends[late_index], gateway].map(|id| cluster.get_address(id));
    router.route_all(link[1]);
    let filter = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        [datagram.source, datagram.destination] == link
    });
    let mut openers = vec![first.opener];
    for step in 0..300 {
        if step * SECOND / 100 == delay {
            cluster.network.remove_rule(filter);
        }
        openers.push(cluster.start_connect(device, 0, SERVICE));
        cluster.run_for(SECOND / 100);
    }
    let get_acceptor = |opener| cluster.finish_connect(opener).acceptor.process;
    BTreeSet::from_iter(openers.into_iter().map(get_acceptor)).len()
}

fn assert_replacement_keeps_source_affinity(delay: Micros) {
    for late_index in 0..3 {
        let acceptor_count = count_acceptors_across_replacement(late_index, delay);
        assert_eq!(
            acceptor_count, 1,
            "the source has changed its backend: late_index = {late_index}, delay = {delay}"
        );
    }
}

#[test]
fn new_gateway_keeps_source_affinity() {
    for delay in [0, SECOND / 10, 3 * SECOND / 10] {
        assert_replacement_keeps_source_affinity(delay);
    }
}

#[test]
fn new_gateway_keeps_source_affinity_if_it_hears_a_backend_late() {
    for delay in [SECOND, 3 * SECOND / 2, 2 * SECOND, 5 * SECOND / 2] {
        assert_replacement_keeps_source_affinity(delay);
    }
}
