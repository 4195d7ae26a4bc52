//! Runs each fuzz target on its corpus and on seeded mutations of it.

use pumice_fuzz::{TARGETS, find_target};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn run_mutations(name: &str, input_count: u64) {
    let target = find_target(name).unwrap();
    let corpus = (target.create_corpus)();
    corpus.iter().for_each(|input| (target.run_input)(input));
    for seed in 0..input_count {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut input = corpus.choose(&mut random).unwrap().clone();
        for _ in 0..1 << random.random_range(0..6) {
            let index = random.random_range(0..input.len());
            let copied_byte = *input.choose(&mut random).unwrap();
            match random.random_range(0..8) {
                0 => input.insert(index, copied_byte),
                1 if input.len() > 1 => drop(input.remove(index)),
                2..5 => input[index] = copied_byte,
                _ => input[index] = random.random(),
            }
        }
        let result = std::panic::catch_unwind(|| (target.run_input)(&input));
        assert!(result.is_ok(), "target {name} failed on seed {seed}");
    }
}

macro_rules! seeded_tests {
    ($($test:ident: $name:literal, $input_count:literal;)*) => {
        $(#[test]
        fn $test() {
            run_mutations($name, $input_count);
        })*

        #[test]
        fn every_target_has_a_seeded_test() {
            assert!(TARGETS.iter().map(|target| target.name).eq([$($name),*]));
        }
    };
}

seeded_tests! {
    datagrams_parse_and_round_trip: "wire", 100_000;
    gossip_never_panics: "gossip", 10_000;
    histories_parse_and_round_trip: "history", 20_000;
    configuration_files_load_or_name_their_error: "config", 3000;
    state_files_are_restored_or_refused: "state", 3000;
    tcp_delivers_every_byte_and_keeps_its_limits: "tcp", 500;
    edited_records_never_panic_a_gateway: "record", 200;
    authenticated_frames_never_panic_a_gateway: "gateway", 200;
    authenticated_frames_never_panic_an_endpoint: "agent", 200;
    plain_client_never_harms_the_flows_of_others: "plain", 300;
    udp_and_icmp_packets_never_panic_a_gateway_or_a_host: "datagram", 500;
    device_never_harms_the_flows_of_others: "outsider", 200;
    frames_of_operations_never_panic_a_process: "operations", 100;
    pages_assemble_to_what_was_sent: "pages", 3000;
    cluster_configurations_are_restored_or_refused: "cluster-config", 500;
    evictions_are_restored_and_saved: "evictions", 200;
    request_bodies_are_applied_or_refused: "admin", 500;
    udp_slots_and_configuration_copies_are_restored_or_cleared: "udp-state", 1000;
    link_frames_never_panic_an_election: "floating", 3000;
    flow_logs_load_or_name_their_error: "flow-log", 2000;
    arguments_and_responses_parse_and_round_trip: "text", 20_000;
}
