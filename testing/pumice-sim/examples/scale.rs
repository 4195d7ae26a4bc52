//! Measures the directory of a large simulated cluster: convergence and control traffic.
//!
//! `cargo run --release -p pumice-sim --example scale -- GATEWAYS ENDPOINTS`

use std::cell::Cell;
use std::rc::Rc;

use pumice_sim::{FilterAction, Gateway, Micros, SECOND, TestCluster};
use pumice_wire::GatewayState;

const SEED_COUNT: usize = 3;
/// The endpoints start evenly over this time.
const START_SPAN: Micros = 10 * SECOND;
const POLL_INTERVAL: Micros = SECOND / 20;

fn is_complete(gateway: &Gateway, endpoint_count: usize) -> bool {
    // At time 0 no lease has lapsed, so this counts every endpoint that was ever accepted.
    let status = gateway
        .controller
        .inspect()
        .get_status(pumice_wire::Instant::ZERO);
    status.endpoint_count == endpoint_count && status.state == GatewayState::Ready
}

/// Runs until `condition` holds, and returns the seconds that took.
fn measure_wait(cluster: &mut TestCluster, condition: impl Fn(&TestCluster) -> bool) -> f64 {
    let start = cluster.now();
    while !condition(cluster) {
        assert!(
            cluster.now() < start + 600 * SECOND,
            "no convergence in 600 s"
        );
        cluster.run_for(POLL_INTERVAL);
    }
    (cluster.now() - start) as f64 / 1e6
}

fn main() {
    let arguments: Result<Vec<usize>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let Ok(&[gateway_count @ 1..=4096, endpoint_count @ 1..=60_000]) = arguments.as_deref() else {
        return eprintln!("expected 1 to 4096 gateways and 1 to 60000 endpoints");
    };
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.batch_delay = 1000;
    let totals = Rc::new(Cell::new((0, 0)));
    let counted = totals.clone();
    cluster.network.add_rule(move |datagram| {
        counted.update(|(count, bytes)| (count + 1, bytes + datagram.bytes.len()));
        FilterAction::Pass
    });
    let print_traffic = |phase: &str, seconds: f64| {
        let (count, bytes) = totals.take();
        let per_gateway = |total: usize| total as f64 / seconds / gateway_count as f64;
        println!(
            "{phase}: {seconds:.2} s, {count} datagrams; for each gateway {:.0} datagrams/s and {:.0} bytes/s",
            per_gateway(count),
            per_gateway(bytes)
        );
    };

    let gateways: Vec<_> = (0..gateway_count)
        .flat_map(|_| cluster.add_gateways::<1>())
        .collect();
    let seconds = measure_wait(&mut cluster, |cluster| {
        cluster
            .iter_gateways()
            .all(|gateway| is_complete(gateway, 0))
    });
    print_traffic("gateways start", seconds);

    let seeds = gateways
        .iter()
        .take(SEED_COUNT)
        .map(|&id| cluster.get_address(id));
    cluster.agent_config.seeds = seeds.collect();
    for endpoint_id in 1..=endpoint_count {
        cluster.add_backend(endpoint_id as u32);
        cluster.run_for(START_SPAN / endpoint_count as u64);
    }
    let seconds = measure_wait(&mut cluster, |cluster| {
        cluster
            .iter_gateways()
            .all(|gateway| is_complete(gateway, endpoint_count))
    });
    println!("every directory is complete {seconds:.2} s after the last endpoint starts");
    print_traffic("endpoints start", seconds + START_SPAN as f64 / 1e6);

    let get_status = |cluster: &TestCluster, id| {
        (cluster.get_gateway(id).expect("it runs").controller)
            .inspect()
            .get_status(cluster.read_clock(id))
    };
    let period = get_status(&cluster, gateways[0]).heartbeat_period;
    for phase in ["first period", "second period"] {
        cluster.run_for(period.as_micros() as Micros);
        print_traffic(phase, period.as_secs_f64());
    }
    let leased_counts = gateways
        .iter()
        .map(|&id| get_status(&cluster, id).leased_endpoint_count);
    println!(
        "the emptiest directory serves {:?} endpoints",
        leased_counts.min()
    );

    let [added] = cluster.add_gateways();
    let seconds = measure_wait(&mut cluster, |cluster| {
        get_status(cluster, added).state == GatewayState::Ready
    });
    println!("a cold gateway is ready: {:?}", get_status(&cluster, added));
    print_traffic("cold gateway", seconds);
}
