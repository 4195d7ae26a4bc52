//! Gateways whose inside endpoints are all late at once.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use pumice_gateway::Event;
use pumice_sim::{FilterAction, SECOND, TestCluster};
use pumice_wire::{Frame, mix_bits};

const GATEWAY_COUNT: u64 = 24;
const BACKEND_COUNT: u64 = 1500;

#[test]
fn late_endpoints_draw_few_challenges_and_relay_hints() {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    // The period is 1.5 s, as with 3,000 endpoints.
    cluster.gateway_config.max_heartbeat_rate = 1000;
    let gateways = cluster.add_gateways::<{ GATEWAY_COUNT as usize }>();
    let backends = Vec::from_iter((1..=BACKEND_COUNT).map(|id| cluster.add_backend(id as u32)));
    cluster.run_for(4 * SECOND);
    let addresses = BTreeSet::from_iter(backends.iter().map(|&id| cluster.get_address(id)));
    let (named_count, mut index) = (Rc::new(Cell::new(0)), 0);
    let count = named_count.clone();
    let rule = cluster.network.add_rule(move |datagram| {
        for frame in datagram.iter_frames() {
            if let Frame::PartiallyReachableEndpoints { endpoint_ids, .. } = frame {
                count.update(|old| old + endpoint_ids.len() as u64 / 4);
            }
        }
        index += 1;
        match addresses.contains(&datagram.destination) {
            true => FilterAction::Delay(3 * SECOND + mix_bits(index) % (SECOND / 5)),
            false => FilterAction::Pass,
        }
    });
    let old_count = cluster.sum_counters().get_event(Event::ChallengeSent);
    cluster.run_for(8 * SECOND);
    let challenge_count = cluster.sum_counters().get_event(Event::ChallengeSent) - old_count;
    assert!(
        challenge_count < 5 * GATEWAY_COUNT * BACKEND_COUNT,
        "challenge_count = {challenge_count}"
    );
    let ids_per_peer = named_count.get() / (GATEWAY_COUNT * (GATEWAY_COUNT - 1));
    assert!(
        ids_per_peer < BACKEND_COUNT * 3 / 2,
        "ids_per_peer = {ids_per_peer}"
    );
    cluster.network.remove_rule(rule);
    cluster.run_for(3 * SECOND);
    for gateway in gateways {
        let controller = &cluster.get_gateway(gateway).unwrap().controller;
        assert_eq!(controller.get_leased_count() as u64, BACKEND_COUNT);
    }
}
