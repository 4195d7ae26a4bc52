//! Gateways that start together place no flow by a directory that is still filling.

use pumice_gateway::Algorithm;
use pumice_sim::{ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::InnerAddress;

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
