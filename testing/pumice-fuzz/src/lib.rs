//! Fuzz targets. Each takes any bytes, and panics only if the product has a bug.
//!
//! `fuzz/run` drives them with libFuzzer, and this crate's tests with seeded random input.

mod cluster;
mod cluster_state;
mod datagrams;
mod files;
mod floating;
mod operations;
mod pages;
mod plain;
mod state_file;
mod tampering;
mod tcp;
mod text;
mod wire;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A function under test and its first inputs.
#[derive(Clone, Copy)]
pub struct Target {
    /// The name on the command line of `fuzz/run`.
    pub name: &'static str,
    /// Runs one input.
    pub run_input: fn(&[u8]),
    /// Inputs that reach deep into the code, for a fuzzer to mutate.
    pub create_corpus: fn() -> Vec<Vec<u8>>,
}

macro_rules! targets {
    ($($name:literal: $run_input:expr, $create_corpus:expr;)*) => {
        /// Every target.
        pub const TARGETS: &[Target] = &[
            $(Target { name: $name, run_input: $run_input, create_corpus: $create_corpus },)*
        ];
    };
}

targets! {
    "wire": wire::parse_datagram, wire::create_datagram_corpus;
    "gossip": wire::parse_gossip, wire::create_gossip_corpus;
    "history": files::parse_history, files::create_history_corpus;
    "config": files::parse_config, files::create_config_corpus;
    "state": state_file::restore_flows, state_file::create_corpus;
    "tcp": tcp::run_connection_pair, create_random_corpus;
    "record": cluster::run_with_edited_records, create_random_corpus;
    "gateway": cluster::run_against_gateways, create_random_corpus;
    "agent": cluster::run_against_endpoints, create_random_corpus;
    "plain": plain::run_as_plain_client, create_random_corpus;
    "datagram": datagrams::run_packets, datagrams::create_corpus;
    "outsider": cluster::run_as_outsider, create_random_corpus;
    "operations": operations::run_operations, create_random_corpus;
    "pages": pages::assemble_pages, create_random_corpus;
    "cluster-config": cluster_state::restore_config, cluster_state::create_config_corpus;
    "evictions": cluster_state::restore_evictions, cluster_state::create_eviction_corpus;
    "admin": cluster_state::apply_request_body, cluster_state::create_request_corpus;
    "udp-state": state_file::restore_udp_flows, state_file::create_udp_corpus;
    "floating": floating::run_link_frames, floating::create_corpus;
    "flow-log": files::query_flow_log, files::create_flow_log_corpus;
    "text": text::parse_text, text::create_corpus;
}

/// The target named `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}

/// For the targets that decode their input as a list of steps.
fn create_random_corpus() -> Vec<Vec<u8>> {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut corpus = vec![vec![0; 300]; 64];
    corpus.iter_mut().for_each(|input| random.fill_bytes(input));
    corpus
}

/// Decodes values until `input` is used up.
fn decode_steps<'a, T: arbitrary::Arbitrary<'a>>(input: &'a [u8]) -> impl Iterator<Item = T> {
    let mut input = arbitrary::Unstructured::new(input);
    std::iter::from_fn(move || (!input.is_empty()).then(|| input.arbitrary().ok())?)
}
