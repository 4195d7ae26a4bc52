//! A gateway dies while some resource is near its limit, or has twice the load that it can carry.

use pumice_sim::{Micros, SECOND};

use super::SINGLE_LOSS;
use super::model::{Bottleneck, CPU_CAPACITY, Storm};

const DEEP_QUEUE_DELAY: Micros = 5 * SECOND;
const SHALLOW_QUEUE_DELAY: Micros = SECOND / 4;

/// Short connections take `load_percent` of the bottleneck, and the long flows about a tenth more.
fn create_storm(bottleneck: Bottleneck, load_percent: u64) -> Storm {
    Storm {
        bottleneck,
        connection_rate: CPU_CAPACITY * load_percent / 100,
        exchange_rate: 200,
        max_queue_delay: DEEP_QUEUE_DELAY,
        duration: 50 * SECOND,
        has_shared_hosts: matches!(bottleneck, Bottleneck::Host | Bottleneck::HostLink),
        ..SINGLE_LOSS
    }
}

/// A stall that ends well before the load does would not grow with a longer overload.
#[track_caller]
fn check_overload(storm: Storm, max_stall: Micros, min_completed_count: usize) {
    let outcome = storm.run_to_end();
    assert!(
        outcome.broken_count == 0
            && outcome.max_stall < max_stall
            && outcome.completed_count > min_completed_count,
        "{outcome:?}"
    );
}

#[test]
fn overloaded_gateways_serve_established_flows_first() {
    check_overload(
        create_storm(Bottleneck::Gateways(40), 200),
        10 * SECOND,
        25_000,
    );
}

/// The burst alone needs 2.2 to 2.6 s of these gateways' CPUs: the floors of `cpu-1/40`.
fn create_burst(is_routed: bool, load_percent: u64) -> Storm {
    Storm {
        is_routed,
        shedding_divisor: 1024,
        duration: 12 * SECOND,
        ..create_storm(Bottleneck::Gateways(40), load_percent)
    }
}

#[test]
fn new_connections_give_way_to_the_recoveries_of_a_burst_at_shedding_gateways() {
    check_burst_with_new_connections(true);
}

#[test]
fn new_connections_give_way_to_the_recoveries_of_a_burst_of_steered_flows() {
    check_burst_with_new_connections(false);
}

fn check_burst_with_new_connections(is_routed: bool) {
    let [alone, overloaded] = [0, 200].map(|percent| create_burst(is_routed, percent).run_to_end());
    assert!(
        overloaded.broken_count == 0 && overloaded.max_stall < alone.max_stall * 4 / 3,
        "{alone:?} {overloaded:?}"
    );
}

#[test]
fn burst_beyond_the_gateways_capacity_takes_less_than_twice_its_cpu_time() {
    let outcome = create_burst(false, 0).run_to_end();
    assert!(
        outcome.max_stall < 2 * 2_600_000,
        "recovery was late: {outcome:?}"
    );
}

#[test]
fn burst_that_needs_a_quarter_of_a_short_user_timeout_breaks_no_flow() {
    for is_routed in [true, false] {
        let storm = Storm {
            user_timeout: 10 * SECOND,
            ..create_burst(is_routed, 0)
        };
        let outcome = storm.run_to_end();
        assert!(
            outcome.broken_count == 0,
            "flows have timed out: {outcome:?}"
        );
    }
}

/// The dead gateway's flows send within 10 s, so the overload is the only cause of a queue.
fn create_spread_storm(is_routed: bool) -> Storm {
    Storm {
        is_routed,
        burst_time: 10 * SECOND,
        duration: 25 * SECOND,
        ..create_storm(Bottleneck::Gateways(40), 200)
    }
}

#[test]
fn overloaded_gateways_keep_p4() {
    check_overload(create_spread_storm(false), 2 * SECOND, 18_000);
}

#[test]
fn overloaded_gateways_behind_routers_finish_the_handshakes_that_they_begin() {
    check_overload(create_spread_storm(true), 60 * SECOND, 12_000);
}

/// A model gateway has about a thousandth of a real worker's rate, and so sheds at a queue that much shorter.
fn create_shedding_storm(is_routed: bool) -> Storm {
    Storm {
        shedding_divisor: 1024,
        ..create_spread_storm(is_routed)
    }
}

#[test]
fn shedding_gateways_keep_p4_with_either_steering() {
    for is_routed in [false, true] {
        check_overload(create_shedding_storm(is_routed), 2 * SECOND, 16_000);
    }
}

#[test]
fn shedding_gateways_keep_p4_and_answer_every_syn_while_the_program_refuses_the_excess() {
    let storm = Storm {
        has_offload: true,
        ..create_shedding_storm(false)
    };
    let outcome = storm.run_to_end();
    assert!(
        outcome.broken_count == 0
            && outcome.max_stall < 2 * SECOND
            && outcome.completed_count > 16_000
            && outcome.timeout_count == 0
            && outcome.offloaded_refusal_count > outcome.refused_count / 4,
        "{outcome:?}"
    );
}

#[test]
fn probes_of_new_devices_displace_no_refusals_at_shedding_gateways_behind_routers() {
    let storm = Storm {
        are_control_datagrams_spread: true,
        ..create_shedding_storm(true)
    };
    check_overload(storm, 2 * SECOND, 16_000);
}

#[test]
fn probes_of_waiting_openers_do_not_prolong_a_storm_at_shedding_gateways() {
    let storm = Storm {
        burst_time: SINGLE_LOSS.burst_time,
        duration: 40 * SECOND,
        ..create_shedding_storm(false)
    };
    check_overload(storm, 20 * SECOND, 14_000);
}

#[test]
#[ignore = "prints the table of journal/earlier-measurements.md, in a few minutes"]
fn print_twice_the_capacity() {
    let base = Storm {
        duration: 120 * SECOND,
        ..create_shedding_storm(false)
    };
    let with_bottleneck = |bottleneck| Storm {
        burst_time: base.burst_time,
        duration: base.duration,
        ..create_storm(bottleneck, 200)
    };
    super::print_storms(&[
        base,
        Storm {
            is_routed: true,
            ..base
        },
        Storm {
            burst_time: SINGLE_LOSS.burst_time,
            ..base
        },
        Storm {
            max_queue_delay: SHALLOW_QUEUE_DELAY,
            ..with_bottleneck(Bottleneck::Backends(30))
        },
        // A link carries five times the connections of a processor.
        Storm {
            connection_rate: 10 * CPU_CAPACITY,
            shedding_divisor: 256,
            ..with_bottleneck(Bottleneck::Links)
        },
    ]);
}

#[test]
fn slow_gateways_behind_routers_shed_the_connections_that_others_admit() {
    let storm = Storm {
        is_routed: true,
        ..create_storm(Bottleneck::Gateways(4), 60)
    };
    check_overload(storm, 20 * SECOND, 28_000);
}

/// The return traffic of the connections that other gateways admit would fill the four slow ones.
#[test]
fn slow_gateways_behind_routers_serve_their_devices_at_twice_the_capacity() {
    let storm = Storm {
        is_routed: true,
        duration: 30 * SECOND,
        ..create_storm(Bottleneck::Gateways(4), 200)
    };
    check_overload(storm, 15 * SECOND, 50_000);
}

#[test]
fn overloaded_backends_shed_connections() {
    let storm = Storm {
        max_queue_delay: SHALLOW_QUEUE_DELAY,
        ..create_storm(Bottleneck::Backends(30), 200)
    };
    check_overload(storm, 20 * SECOND, 15_000);
}

#[test]
fn backends_whose_queue_outlasts_their_leases_return() {
    check_overload(
        create_storm(Bottleneck::Backends(3), 60),
        45 * SECOND,
        31_000,
    );
}

#[test]
fn overloaded_outside_host_sheds_its_own_connections() {
    check_overload(create_storm(Bottleneck::Host, 200), 25 * SECOND, 80_000);
}

#[test]
fn storm_does_not_leave_the_link_of_an_outside_host_saturated() {
    check_overload(create_storm(Bottleneck::HostLink, 60), 10 * SECOND, 27_000);
}

#[test]
#[ignore = "prints the table of journal/endpoint-overload.md, in a few minutes"]
fn print_overload_outcomes() {
    let mut storms = Vec::new();
    for bottleneck in [
        Bottleneck::Gateways(40),
        Bottleneck::Gateways(4),
        Bottleneck::Backends(30),
        Bottleneck::Backends(3),
        Bottleneck::Host,
        Bottleneck::HostLink,
    ] {
        for (is_routed, has_shared_hosts) in [(false, false), (true, false), (false, true)] {
            for max_queue_delay in [SHALLOW_QUEUE_DELAY, DEEP_QUEUE_DELAY] {
                let bases = [60, 200].map(|percent| create_storm(bottleneck, percent));
                let bases =
                    (bases.into_iter()).filter(|base| has_shared_hosts || !base.has_shared_hosts);
                storms.extend(bases.map(|base| Storm {
                    is_routed,
                    has_shared_hosts,
                    max_queue_delay,
                    duration: 140 * SECOND,
                    ..base
                }));
            }
        }
    }
    super::print_storms(&storms);
}
