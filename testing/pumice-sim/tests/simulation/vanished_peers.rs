//! A backend keeps pushing to devices that have lost power. Its other flows must not wait for them.

use pumice_sim::{Connection, FilterAction, Micros, ProcessId, SECOND, SERVICE, TestCluster};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixtures::{Router, exchange_all, open_flows, transfer_all};

const LIVE_COUNT: usize = 500;

struct Site {
    cluster: TestCluster,
    gateways: [ProcessId; 4],
    router: Option<Router>,
    live_flows: Vec<Connection>,
}

impl Site {
    /// One backend has pushed to `vanished_count` flows of a dead device, during 3 s that ended 2 s ago.
    fn new(vanished_count: usize, is_routed: bool) -> Self {
        let mut cluster = TestCluster::new();
        (cluster.network.is_recording, cluster.network.latency) = (false, 1000);
        let gateways = cluster.add_gateways();
        let router = is_routed.then(|| Router::install(&mut cluster, gateways[0]));
        cluster.add_backend(1);
        let [live, vanished] = [cluster.add_device(), cluster.add_device()];
        cluster.wait_until_ready();
        let [live_flows, vanished_flows] =
            [(live, LIVE_COUNT), (vanished, vanished_count)].map(|(device, count)| {
                let batches =
                    (0..count / 100).map(|_| open_flows(&mut cluster, device, SERVICE, 100));
                let flows = Vec::from_iter(batches.flatten());
                exchange_all(&mut cluster, &flows);
                flows
            });
        cluster.kill(vanished);
        for flow in &vanished_flows {
            cluster.send(flow.acceptor, b"push");
            cluster.run_for(3 * SECOND / vanished_count as u64);
        }
        cluster.run_for(2 * SECOND);
        Self {
            cluster,
            gateways,
            router,
            live_flows,
        }
    }

    /// Pushes on every live flow, and returns the time until all have arrived.
    fn push_to_live_flows(&mut self) -> Micros {
        let pairs = self
            .live_flows
            .iter()
            .map(|flow| (flow.acceptor, flow.opener));
        transfer_all(&mut self.cluster, pairs.collect())
    }

    /// Pushes on every live flow, and calls `end_fault` after `duration`. Returns the time until all have arrived.
    fn push_during_fault(&mut self, duration: Micros, end_fault: impl FnOnce(&mut Self)) -> Micros {
        let start = self.cluster.now();
        let old_lengths = Vec::from_iter(self.live_flows.iter().map(|flow| {
            self.cluster.send(flow.acceptor, b"push");
            self.cluster.get_flow(flow.opener).received.len()
        }));
        self.cluster.run_for(duration);
        end_fault(self);
        for (flow, old_length) in self.live_flows.iter().zip(old_lengths) {
            (self.cluster)
                .wait_until(|cluster| cluster.get_flow(flow.opener).received.len() > old_length);
        }
        self.cluster.now() - start
    }
}

/// Asserts that 3,000 vanished flows add at most a fifth to the delay that `measure_delay` returns.
#[track_caller]
fn assert_no_slowdown(is_routed: bool, measure_delay: impl Fn(&mut Site) -> Micros) -> Micros {
    let [alone, delay] = [0, 3000].map(|count| measure_delay(&mut Site::new(count, is_routed)));
    assert!(
        delay <= alone * 6 / 5,
        "is_routed = {is_routed}: {delay} µs, and {alone} µs without vanished peers"
    );
    delay
}

#[test]
fn vanished_peers_do_not_delay_a_failover_behind_routers() {
    let delay = assert_no_slowdown(true, |site| {
        site.cluster.kill(site.gateways[0]);
        site.push_during_fault(SECOND * 4 / 5, |site| {
            let survivor = site.cluster.get_address(site.gateways[1]);
            site.router.as_ref().unwrap().route_all(survivor);
        })
    });
    assert!(delay < 2 * SECOND, "delay = {delay} µs");
}

#[test]
fn vanished_peers_do_not_delay_a_steered_failover() {
    assert_no_slowdown(false, |site| {
        site.cluster.kill(site.gateways[0]);
        site.cluster.kill(site.gateways[1]);
        site.push_to_live_flows()
    });
}

#[test]
fn vanished_peers_do_not_delay_a_device_that_returns() {
    for (is_routed, outage) in [(false, SECOND), (false, 5 * SECOND), (true, 5 * SECOND)] {
        assert_no_slowdown(is_routed, |site| {
            let address = site.cluster.get_address(site.live_flows[0].opener.process);
            let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
                datagram.destination == address
            });
            site.push_during_fault(outage, |site| site.cluster.network.remove_rule(rule))
        });
    }
}

#[test]
fn vanished_peers_do_not_delay_the_repair_of_random_losses() {
    for is_routed in [false, true] {
        assert_no_slowdown(is_routed, |site| {
            let address = site.cluster.get_address(site.live_flows[0].opener.process);
            let mut random = ChaCha8Rng::seed_from_u64(0);
            (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
                datagram.destination == address && random.random_bool(0.1)
            });
            (0..100).map(|_| site.push_to_live_flows()).sum()
        });
    }
}
