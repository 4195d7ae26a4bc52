//! Measures the costs of tuple affinity, for tests and for the benchmark `udp`.

use std::collections::BTreeMap;

use pumice_gateway::Event;
use pumice_sim::{FilterAction, Micros, Processor, SECOND};
use pumice_wire::Frame;

use crate::affinity_site::*;

/// The delays of the first datagrams of new flows beyond that of a cached one, in inside round trips, and the
/// queries for each.
pub fn measure_openings(
    site: &mut AffinitySite,
    flow_indexes: std::ops::Range<u32>,
) -> (Vec<f64>, f64) {
    let cluster = &mut site.site.cluster;
    let (address, latency) = (
        cluster.get_address(cluster.list_gateways()[0]),
        cluster.network.latency,
    );
    let count_queries =
        |site: &AffinitySite| site.site.cluster.sum_counters().get_event(Event::QuerySent);
    let (old_count, mut delays) = (count_queries(site), Vec::new());
    let is_forwarded = std::rc::Rc::new(std::cell::Cell::new(false));
    let is_sent = is_forwarded.clone();
    site.site.cluster.network.add_rule(move |datagram| {
        if (datagram.iter_frames()).any(|frame| matches!(frame, Frame::DatagramHeld { .. })) {
            is_sent.set(true);
        }
        FilterAction::Pass
    });
    for index in flow_indexes {
        let [first, cached] = [(); 2].map(|()| {
            is_forwarded.set(false);
            site.send_request(address, index, 8);
            let delay = site.site.cluster.wait_until(|_| is_forwarded.get());
            site.site.cluster.run_for(10 * latency);
            delay
        });
        delays.push((first - cached) as f64 / (2 * latency) as f64);
    }
    delays.sort_by(f64::total_cmp);
    let query_count = (count_queries(site) - old_count) as f64 / delays.len() as f64;
    (delays, query_count)
}

/// The time in which a gateway with a finite CPU delivers a datagram of each flow of its dead peer, which are sent
/// within 250 ms and repeated after each second, and the queries for each flow. After `added_count` backends have
/// joined, `new_flow_count` flows replace the oldest. The newest send first, unless `is_shuffled`.
pub fn measure_storm(
    flow_count: u32,
    backend_count: usize,
    (added_count, new_flow_count): (usize, u32),
    is_shuffled: bool,
) -> (Micros, f64) {
    let mut site = AffinitySite::new(0);
    site.site.cluster.gateway_config.worker_count = 1;
    let (mut site, [first, second]) = site.start(backend_count);
    let mut holders = BTreeMap::new();
    for start in (0..flow_count).step_by(50_000) {
        holders.extend(site.exchange(first, start..flow_count.min(start + 50_000)));
    }
    assert_eq!(holders.len(), flow_count as usize);
    site.add_backends(added_count);
    site.run_for(5 * SECOND);
    let end_index = flow_count + new_flow_count;
    for start in (flow_count..end_index).step_by(50_000) {
        holders.extend(site.exchange(first, start..end_index.min(start + 50_000)));
    }
    holders.retain(|&index, _| index >= new_flow_count);
    let cluster = &mut site.site.cluster;
    cluster.kill(first);
    cluster.set_processor(second, Processor::new(1, 1 << 20));
    let (address, start) = (cluster.get_address(second), cluster.now());
    let mut indexes = Vec::new();
    while !holders.is_empty() {
        let elapsed = site.site.cluster.now() - start;
        assert!(elapsed < 10 * SECOND, "{} flows remain", holders.len());
        if elapsed % SECOND == 0 {
            indexes = holders.keys().copied().collect();
            if is_shuffled {
                indexes.sort_by_key(|&index| pumice_wire::mix_bits(index.into()));
            }
        }
        for index in indexes.split_off(indexes.len().saturating_sub(flow_count as usize / 25)) {
            site.send_request(address, index, 8);
        }
        site.site.cluster.run_for(TICK);
        for backend in site.backends.clone() {
            for bytes in site.site.receive_packets(Some(backend)) {
                let client = pumice_wire::DatagramPacket::parse(&bytes)
                    .unwrap()
                    .flow
                    .tuple
                    .source;
                let index = get_flow_index(client);
                assert_eq!(
                    holders.remove(&index).unwrap_or(backend),
                    backend,
                    "flow {index}"
                );
            }
        }
    }
    let query_count = site.site.cluster.sum_counters().get_event(Event::QuerySent);
    (
        site.site.cluster.now() - start,
        query_count as f64 / f64::from(flow_count),
    )
}
