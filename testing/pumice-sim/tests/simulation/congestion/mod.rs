//! Storms that exceed the capacity of links or processors. Times are virtual, so they are exact.

mod distance;
mod endpoint_queues;
mod floor;
mod large_cluster;
mod lasting_overload;
mod model;
mod one_gateway;
mod slow_link;
mod slow_link_without_sack;

use pumice_check::Initiator;
use pumice_sim::{Micros, SECOND};
use rayon::prelude::*;

use model::{Bottleneck, Storm};

/// One gateway dies at 40% of the links' capacity, behind queues as deep as a tunnel's.
const SINGLE_LOSS: Storm = Storm {
    gateway_count: 40,
    victim_count: 1,
    initiator: Initiator::Alternate,
    min_horizon: 8 * SECOND,
    backend_jitter: 0,
    loss_permille: 0,
    burst_time: SECOND / 5,
    connection_rate: 2000,
    exchange_rate: 0,
    bottleneck: Bottleneck::Links,
    max_queue_delay: 10 * SECOND,
    duration: 20 * SECOND,
    is_routed: false,
    are_control_datagrams_spread: false,
    has_shared_hosts: false,
    shedding_divisor: 1,
    has_offload: false,
    user_timeout: 120 * SECOND,
};
/// 14 gateways die. The exchanges alone need several times `burst_time` on the remaining links.
const ZONE_LOSS: Storm = Storm {
    victim_count: 14,
    burst_time: 2 * SECOND,
    connection_rate: 200,
    duration: 60 * SECOND,
    ..SINGLE_LOSS
};

/// The queue of a switch or a network card.
const SHALLOW_QUEUE_DELAY: Micros = SECOND / 20;

#[test]
fn storm_on_busy_links_keeps_p4_and_refuses_no_connection() {
    let outcome = SINGLE_LOSS.run_to_end();
    assert_eq!((outcome.broken_count, outcome.refused_count), (0, 0));
    assert!(
        outcome.max_stall < 2 * SECOND && outcome.disturbed_time < 5 * SECOND,
        "{outcome:?}"
    );
    // The storm has about 3,000 flows.
    assert!(outcome.recovery_count < 12_000, "{outcome:?}");
    assert!(outcome.probe_count < 15_000, "{outcome:?}");
}

#[test]
fn storm_on_nearly_full_links_that_drop_datagrams_ends_under_the_same_load() {
    let storm = Storm {
        connection_rate: 3500,
        max_queue_delay: SHALLOW_QUEUE_DELAY,
        ..SINGLE_LOSS
    };
    let outcome = storm.run_to_end();
    assert!(
        outcome.broken_count == 0 && outcome.disturbed_time < 10 * SECOND,
        "{outcome:?}"
    );
}

#[test]
fn storm_whose_queue_outlasts_every_lease_breaks_no_flow() {
    let outcome = ZONE_LOSS.run_to_end();
    assert!(
        outcome.broken_count == 0 && outcome.max_stall < 90 * SECOND,
        "{outcome:?}"
    );
}

#[test]
fn zone_loss_without_overload_has_a_short_tail() {
    check_zone_loss_tail(0);
}

#[test]
fn zone_loss_on_a_lossy_network_has_a_short_tail() {
    check_zone_loss_tail(5);
}

#[test]
fn busy_hosts_keep_p4_although_a_tenth_of_the_round_trips_are_lost() {
    let storm = Storm {
        gateway_count: 4,
        bottleneck: Bottleneck::None,
        has_shared_hosts: true,
        loss_permille: 25,
        burst_time: 10 * SECOND,
        connection_rate: 0,
        duration: 11 * SECOND,
        ..SINGLE_LOSS
    };
    let outcome = storm.run_to_end();
    assert!(
        outcome.broken_count == 0 && outcome.max_stall < 2 * SECOND,
        "{outcome:?}"
    );
}

#[test]
fn devices_keep_p4_although_a_tenth_of_the_round_trips_are_lost() {
    let storm = Storm {
        gateway_count: 4,
        bottleneck: Bottleneck::None,
        min_horizon: SECOND,
        backend_jitter: SECOND / 20,
        loss_permille: 25,
        burst_time: 10 * SECOND,
        connection_rate: 0,
        exchange_rate: 6000,
        duration: 11 * SECOND,
        ..SINGLE_LOSS
    };
    let outcome = storm.run_to_end();
    assert!(
        outcome.broken_count == 0 && outcome.max_stall < 2 * SECOND,
        "{outcome:?}"
    );
}

fn check_zone_loss_tail(loss_permille: u32) {
    let storm = Storm {
        loss_permille,
        bottleneck: Bottleneck::None,
        // Two workers for 315,000 flows.
        min_horizon: 16 * SECOND,
        backend_jitter: SECOND / 10,
        connection_rate: 4000,
        duration: 5 * SECOND,
        ..ZONE_LOSS
    };
    let outcome = storm.run_to_end();
    println!("{outcome:?}");
    assert_eq!((outcome.broken_count, outcome.refused_count), (0, 0));
    assert!(outcome.max_recovery < 2 * SECOND);
    assert!(outcome.max_stall.max(outcome.max_connect_time) < 4 * SECOND);
}

#[test]
#[ignore = "prints the table of journal/congestion-control.md, in a few minutes"]
fn print_outcomes() {
    let loads = [
        (SINGLE_LOSS, 200),
        (SINGLE_LOSS, 2000),
        (SINGLE_LOSS, 3500),
        (SINGLE_LOSS, 6000),
        (ZONE_LOSS, 200),
        (ZONE_LOSS, 1500),
    ];
    let mut storms = Vec::new();
    for (is_routed, has_shared_hosts) in [(false, false), (true, false), (false, true)] {
        for max_queue_delay in [SHALLOW_QUEUE_DELAY, SINGLE_LOSS.max_queue_delay] {
            storms.extend(loads.map(|(base, connection_rate)| Storm {
                is_routed,
                has_shared_hosts,
                max_queue_delay,
                connection_rate,
                ..base
            }));
        }
    }
    print_storms(&storms);
}

fn print_storms(storms: &[Storm]) {
    let outcomes: Vec<_> = (storms.par_iter().with_max_len(1))
        .map(|storm| storm.run_to_end())
        .collect();
    for (storm, outcome) in storms.iter().zip(outcomes) {
        println!("{storm:?} {outcome:?}");
    }
}
