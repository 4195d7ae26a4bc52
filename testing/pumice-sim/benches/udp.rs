//! `cargo bench -p pumice-sim --bench udp` prints the costs of tuple affinity, in simulated time.
#![allow(dead_code, reason = "the tests use the rest of their sites")]

#[path = "../tests/simulation/affinity_costs.rs"]
mod affinity_costs;
#[path = "../tests/simulation/affinity_site.rs"]
mod affinity_site;
#[path = "../tests/simulation/datagram_site.rs"]
mod datagram_site;

use pumice_sim::SECOND;

use self::affinity_costs::{measure_openings, measure_storm};
use self::affinity_site::AffinitySite;

fn main() {
    measure_first_datagram_with_3000_backends();
    measure_storm_of_300_000_flows();
}

fn measure_first_datagram_with_3000_backends() {
    for latency in [250, 1000] {
        let mut site = AffinitySite::new(0);
        site.site.cluster.network.latency = latency;
        let (mut site, [gateway, _, _]) = site.start(3000);
        for first_index in [0, 150_000] {
            let address = site.site.cluster.get_address(gateway);
            for index in 1000..first_index {
                site.send_request(address, index, 8);
                site.site.cluster.run_for(20);
            }
            site.site.cluster.run_for(2 * SECOND);
            let (delays, query_count) =
                measure_openings(&mut site, first_index..first_index + 1000);
            println!(
                "one-way {latency} µs, {first_index} flows: median {}, p99 {}, max {} round trips; {query_count} queries",
                delays[500], delays[990], delays[999]
            );
        }
    }
}

fn measure_storm_of_300_000_flows() {
    for (added_count, new_flow_count) in [
        (0, 0),
        (100, 10_000),
        (100, 75_000),
        (100, 150_000),
        (100, 225_000),
    ] {
        let (duration, query_count) =
            measure_storm(300_000, 100, (added_count, new_flow_count), true);
        println!(
            "{added_count} added backends, {new_flow_count} new flows: {duration} µs, {query_count} queries for each flow"
        );
    }
}
