//! Stalls relative to the floor: the shortest span over which the same burst builds no queue.

use pumice_check::Initiator;
use pumice_sim::{Micros, SECOND};
use rayon::prelude::*;

use super::model::{Bottleneck, Storm};
use super::{SHALLOW_QUEUE_DELAY, SINGLE_LOSS};

/// Detection and the round trips, which no capacity shortens.
const STALL_ALLOWANCE: Micros = 300_000;

fn create_storm(bottleneck: Bottleneck, (victim_count, gateway_count): (usize, usize)) -> Storm {
    Storm {
        gateway_count,
        victim_count,
        bottleneck,
        initiator: Initiator::Opener,
        backend_jitter: SECOND / 100,
        connection_rate: 100,
        max_queue_delay: SHALLOW_QUEUE_DELAY,
        has_shared_hosts: matches!(bottleneck, Bottleneck::Host | Bottleneck::HostLink),
        ..SINGLE_LOSS
    }
}

fn spread_burst(storm: Storm, burst_time: Micros, duration: Micros) -> Storm {
    Storm {
        burst_time,
        duration: duration + SECOND,
        ..storm
    }
}

/// Bisects the span, to within 6%.
fn measure_floor(storm: Storm) -> Micros {
    let (mut low, mut high) = (SECOND / 16, 100 * SECOND);
    for _ in 0..7 {
        let span = (low * high).isqrt();
        let outcome = spread_burst(storm, span, span).run_to_end();
        match outcome.broken_count == 0 && outcome.stall_growth < STALL_ALLOWANCE / 2 {
            true => high = span,
            false => low = span,
        }
    }
    high
}

#[test]
#[ignore = "prints the table of journal/failover.md, in about 20 CPU-minutes"]
fn print_stalls_over_floor() {
    let mut storms = Vec::new();
    for (name, base) in [
        ("cpu-1/4", create_storm(Bottleneck::Gateways(4), (1, 4))),
        ("cpu-1/40", create_storm(Bottleneck::Gateways(40), (1, 40))),
        (
            "cpu-13/40",
            create_storm(Bottleneck::Gateways(40), (13, 40)),
        ),
        ("link-1/4", create_storm(Bottleneck::Links, (1, 4))),
        ("link-4/6", create_storm(Bottleneck::Links, (4, 6))),
        (
            "deep-link-1/4",
            Storm {
                max_queue_delay: 10 * SECOND,
                ..create_storm(Bottleneck::Links, (1, 4))
            },
        ),
        (
            "backends-1/4",
            create_storm(Bottleneck::Backends(30), (1, 4)),
        ),
        ("host-cpu-1/4", create_storm(Bottleneck::Host, (1, 4))),
        ("host-link-1/4", create_storm(Bottleneck::HostLink, (1, 4))),
    ] {
        for (steering, is_routed) in [("endpoint", false), ("routed", true)] {
            storms.extend([Initiator::Opener, Initiator::Acceptor].map(|initiator| {
                (
                    format!("{name} {steering} {initiator:?}"),
                    Storm {
                        is_routed,
                        initiator,
                        ..base
                    },
                )
            }));
        }
    }
    let filter = std::env::var("PUMICE_CASE").unwrap_or_default();
    storms.retain(|(name, _)| name.contains(&filter));
    storms.into_par_iter().with_max_len(1).for_each(|(name, storm)| {
        let floor = measure_floor(storm);
        for factor in [2, 20] {
            let outcome = spread_burst(storm, floor / factor, 2 * floor).run_to_end();
            let [p99, max, connect] = [outcome.p99_stall, outcome.max_stall, outcome.max_connect_time]
                .map(|time| time.saturating_sub(STALL_ALLOWANCE) as f32 / floor as f32);
            println!(
                "| {name} | {:.2} | {factor} | {} | {p99:.2} | {max:.2} | {:.1} | {connect:.2} |",
                floor as f32 / SECOND as f32, outcome.broken_count, outcome.packets_per_flow
            );
        }
    });
}
