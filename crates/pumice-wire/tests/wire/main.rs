//! Tests of the wire formats.

mod datagram_packets;
mod datagrams;
mod packets;

use proptest::test_runner::{Config, RngSeed};

fn get_property_config() -> Config {
    Config {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
