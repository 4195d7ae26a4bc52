//! Seeded transfers. The durations are simulated time, so they do not depend on the machine.

use pumice_tcp::Config;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::link::{Outcome, Scenario, Simulation};

/// `PUMICE_TCP_SEED_COUNT` lengthens the seeded tests.
pub fn get_seed_count() -> u64 {
    std::env::var("PUMICE_TCP_SEED_COUNT").map_or(1000, |count| count.parse().unwrap())
}

pub fn draw_config(random: &mut ChaCha8Rng) -> Config {
    let buffer_sizes = [1, 100, 1500, 10_000, 65_535, 70_000, 4 << 20];
    Config {
        max_segment_size: *[48, 536, 1400, 9000].choose(random).unwrap(),
        send_buffer_bytes: *buffer_sizes.choose(random).unwrap(),
        receive_buffer_bytes: *buffer_sizes.choose(random).unwrap(),
        ..Config::default()
    }
}

fn draw_scenario(seed: u64) -> Scenario {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let configs = [draw_config(random), draw_config(random)];
    let stream_lengths = [0, 1].map(|index| {
        let window = configs[index]
            .send_buffer_bytes
            .min(configs[1 - index].receive_buffer_bytes) as usize;
        let max_length = *[0, 64, (window * 40).min(200_000)].choose(random).unwrap();
        random.random_range(0..=max_length)
    });
    Scenario {
        seed,
        configs,
        stream_lengths,
        delay_micros: *[20, 5000, 300_000].choose(random).unwrap(),
        jitter_micros: *[0, 0, 100, 30_000].choose(random).unwrap(),
        batch_micros: *[1, 1000].choose(random).unwrap(),
        loss_rate: *[0.0, 0.01, 0.1, 0.3].choose(random).unwrap(),
        duplication_rate: *[0.0, 0.1].choose(random).unwrap(),
        stall_rate: *[0.0, 0.05, 0.5].choose(random).unwrap(),
        resend_rate: *[0.0, 0.02].choose(random).unwrap(),
        has_no_sack: random.random_bool(0.15),
        ..Scenario::default()
    }
}

#[test]
fn streams_arrive_intact_over_faulty_links() {
    let outcomes: Vec<_> = (0..get_seed_count())
        .map(|seed| Simulation::run(&draw_scenario(seed)))
        .collect();
    assert!(
        outcomes
            .iter()
            .any(|outcome| outcome.zero_window_count > 0 && outcome.dropped_bytes > 0)
    );
}

const BULK_LENGTH: usize = 24_000_000;

/// 96 Mbit/s with a round trip of 20 ms and a queue of one bandwidth-delay product: 2 s at best.
fn build_bulk_scenario() -> Scenario {
    Scenario {
        stream_lengths: [BULK_LENGTH, 0],
        delay_micros: 10_000,
        segment_micros: 100,
        queue_length: 200,
        ..Scenario::default()
    }
}

/// Returns the outcome and the bytes that were retransmitted although they had arrived.
fn run_bulk_transfer(scenario: &Scenario) -> (Outcome, usize) {
    let outcome = Simulation::run(scenario);
    let spurious_bytes = outcome.sent_bytes - outcome.dropped_bytes - BULK_LENGTH;
    println!("{outcome:?}, spurious_bytes: {spurious_bytes}");
    (outcome, spurious_bytes)
}

#[test]
fn bulk_stream_fills_a_bottleneck() {
    let (outcome, spurious_bytes) = run_bulk_transfer(&build_bulk_scenario());
    assert!(outcome.dropped_bytes > 0 && outcome.duration.as_millis() < 2300);
    assert_eq!(spurious_bytes, 0);
}

#[test]
fn batched_input_causes_no_spurious_retransmissions() {
    let (outcome, spurious_bytes) = run_bulk_transfer(&Scenario {
        batch_micros: 4000,
        ..build_bulk_scenario()
    });
    assert!(outcome.dropped_bytes > 0 && outcome.duration.as_millis() < 2400);
    assert_eq!(spurious_bytes, 0);
}

#[test]
fn reordering_costs_little_throughput() {
    let (outcome, spurious_bytes) = run_bulk_transfer(&Scenario {
        jitter_micros: 3000,
        ..build_bulk_scenario()
    });
    assert!(outcome.duration.as_millis() < 3000 && spurious_bytes < BULK_LENGTH / 100);
}

#[test]
fn random_loss_costs_little_throughput() {
    for loss_rate in [0.001, 0.01, 0.02] {
        let (outcome, spurious_bytes) = run_bulk_transfer(&Scenario {
            loss_rate,
            ..build_bulk_scenario()
        });
        assert!(outcome.duration.as_millis() < 2500 && spurious_bytes < BULK_LENGTH / 1000);
    }
}

#[test]
fn deep_queue_is_not_filled() {
    let (outcome, _) = run_bulk_transfer(&Scenario {
        delay_micros: 100,
        segment_micros: 2400,
        queue_length: 2000,
        ..build_bulk_scenario()
    });
    assert!(outcome.duration.as_secs() < 50 && outcome.max_backlog_micros < 150_000);
}

#[test]
fn shallow_queue_drops_little() {
    let (outcome, _) = run_bulk_transfer(&Scenario {
        queue_length: 32,
        ..build_bulk_scenario()
    });
    assert!(outcome.duration.as_millis() < 2600 && outcome.dropped_bytes < BULK_LENGTH / 25);
}
