//! Stalls relative to the floor: the shortest span over which the same burst builds no queue.

use pumice_check::Initiator;
use pumice_sim::{Micros, SECOND};
use rayon::prelude::*;

use super::model::{Bottleneck, Storm};
use super::{SHALLOW_QUEUE_DELAY, SINGLE_LOSS};

/// Detection and the round trips, which no capacity shortens.
const STALL_ALLOWANCE: Micros = 300_000;
/// Without a queue, nearly every flow has found a survivor by then, even if most gateways are dead.
const MAX_CALM_STALL: Micros = 3 * SECOND;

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
        // Stalls do not grow in a very short span either, because its first flows wait as long as its last.
        let has_queue =
            outcome.stall_growth >= STALL_ALLOWANCE / 2 || outcome.p99_stall >= MAX_CALM_STALL;
        match outcome.broken_count == 0 && !has_queue {
            true => high = span,
            false => low = span,
        }
    }
    high
}

/// The four cases of each row, in the order of its floors.
const VARIANTS: [(&str, bool, Initiator); 4] = [
    ("endpoint opener", false, Initiator::Opener),
    ("endpoint acceptor", false, Initiator::Acceptor),
    ("routed opener", true, Initiator::Opener),
    ("routed acceptor", true, Initiator::Acceptor),
];

/// The cases whose name contains one of the comma-separated words of `PUMICE_CASE`, with the floors that
/// `print_floors` measured. `PUMICE_HORIZON_MILLIS` replaces the horizon of the full size.
fn list_cases() -> Vec<(String, Storm, Micros)> {
    use Bottleneck::*;
    let deep_links = Storm {
        max_queue_delay: 10 * SECOND,
        ..create_storm(Links, (1, 4))
    };
    let rows = [
        (
            "cpu-13/40",
            create_storm(Gateways(40), (13, 40)),
            [44_600, 47_300, 63_100, 47_300],
        ),
        (
            "link-4/6",
            create_storm(Links, (4, 6)),
            [33_400, 31_600, 39_800, 26_600],
        ),
        (
            "cpu-1/4",
            create_storm(Gateways(4), (1, 4)),
            [23_700, 31_600, 29_800, 21_100],
        ),
        (
            "backends-1/4",
            create_storm(Backends(30), (1, 4)),
            [16_700, 7500, 18_800, 8900],
        ),
        (
            "cpu-1/40",
            create_storm(Gateways(40), (1, 40)),
            [2200, 2600, 2800, 1700],
        ),
        (
            "link-1/4",
            create_storm(Links, (1, 4)),
            [5300, 4400, 5600, 3700],
        ),
        ("deep-1/4", deep_links, [5600, 4400, 5600, 3700]),
        (
            "host-1/4",
            create_storm(Host, (1, 4)),
            [8900, 7100, 7500, 5900],
        ),
        (
            "hostnet-1/4",
            create_storm(HostLink, (1, 4)),
            [14_900, 7900, 12_600, 7500],
        ),
    ];
    let filter = std::env::var("PUMICE_CASE").unwrap_or_default();
    let horizon_millis = std::env::var("PUMICE_HORIZON_MILLIS").ok();
    let horizon = horizon_millis.map(|millis| 1000 * millis.parse::<u64>().unwrap());
    let mut cases = Vec::new();
    for (row, base, floors) in rows {
        for ((variant, is_routed, initiator), floor_millis) in VARIANTS.into_iter().zip(floors) {
            let storm = Storm {
                is_routed,
                initiator,
                min_horizon: horizon.unwrap_or(base.min_horizon),
                ..base
            };
            cases.push((format!("{row} {variant}"), storm, 1000 * floor_millis));
        }
    }
    cases.retain(|(name, ..)| filter.split(',').any(|word| name.contains(word)));
    cases
}

#[test]
fn lapsed_leases_do_not_sustain_a_storm_behind_deep_queues() {
    let storm = Storm {
        max_queue_delay: 10 * SECOND,
        ..create_storm(Bottleneck::Links, (1, 4))
    };
    let outcome = spread_burst(storm, 230_000, 9_200_000).run_to_end();
    assert!(
        outcome.broken_count == 0 && outcome.max_stall < 60 * SECOND,
        "{outcome:?}"
    );
}

#[test]
#[ignore = "measures the floors of `list_cases`, in about 30 CPU-minutes"]
fn print_floors() {
    let cases = list_cases().into_par_iter().with_max_len(1);
    cases.for_each(|(name, storm, _)| println!("| {name} | {} |", measure_floor(storm) / 1000));
}

#[test]
#[ignore = "prints the runs of \"Simulated storms\" in journal/earlier-measurements.md, in about 5 CPU-minutes"]
fn print_stalls_over_floor() {
    let runs =
        (list_cases().into_iter()).flat_map(|case| [2, 20].map(|factor| (case.clone(), factor)));
    let runs = Vec::from_iter(runs).into_par_iter().with_max_len(1);
    runs.for_each(|((name, storm, floor), factor)| {
        let outcome = spread_burst(storm, floor / factor, 2 * floor).run_to_end();
        let [p99, max, connect] = [
            outcome.p99_stall,
            outcome.max_stall,
            outcome.max_connect_time,
        ]
        .map(|time| time.saturating_sub(STALL_ALLOWANCE) as f32 / floor as f32);
        println!(
            "| {name} | {:.1} | {factor} | {} | {p99:.2} | {max:.2} | {:.1} | {connect:.2} |",
            floor as f32 / SECOND as f32,
            outcome.broken_count,
            outcome.packets_per_flow
        );
    });
}
