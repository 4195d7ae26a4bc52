//! An independent check of the promises, from outside: ordinary TCP programs talk through real
//! gateways while processes and links fail, and a checker reads what they recorded. The programs
//! use proxies, TUN agents or no agent at all. With the feature `xdp`, routed gateways use XDP.
//! It shares no code with the lab, its checker or the wire formats.
//!
//! It needs root, `ethtool`, `nft` and `tc`. `cargo test` runs the short form. The long form is
//!
//! ```sh
//! PUMICE_AUDIT_SEEDS=0..60 cargo test --release -p pumice-cli --test audit -- --ignored --nocapture
//! ```
//!
//! `PUMICE_AUDIT_PROGRAM` is the absolute path of another `pumice` binary to check. The processes that
//! start before the load run `PUMICE_AUDIT_OLD_PROGRAM`, if that is set, so that each restart is an upgrade.

mod capture;
mod checker;
mod checker_tests;
mod endpoints;
mod gateways;
mod network;
mod programs;
mod record;
mod rotation;
mod router;
mod run;
mod script;
mod topology;

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::Path;

use rayon::prelude::*;

use crate::checker::check_record;
use crate::record::{Millis, Outcome, Record};
use crate::topology::Topology;

/// A run uses about a quarter of a core.
const PARALLEL_RUN_COUNT: usize = 20;

#[test]
fn promises_hold_in_short_runs() {
    // A busy machine may delay any message, so only the long form limits delays.
    check_seeds(Topology::Loopback, 2..5, 10_000, Millis::MAX);
}

#[test]
fn promises_hold_in_a_short_routed_run() {
    check_seeds(Topology::Routed, 3..4, 10_000, Millis::MAX);
}

#[test]
#[ignore = "takes minutes, and measures time"]
fn promises_hold_in_long_runs() {
    check_seeds(Topology::Loopback, read_seeds(), 30_000, 2000);
}

#[test]
#[ignore = "takes minutes, and measures time"]
fn promises_hold_in_long_routed_runs() {
    check_seeds(Topology::Routed, read_seeds(), 30_000, 2000);
}

fn read_seeds() -> Range<u64> {
    let text = std::env::var("PUMICE_AUDIT_SEEDS").unwrap_or("0..60".to_owned());
    let bounds = text
        .split_once("..")
        .map(|(start, end)| (start.parse(), end.parse()));
    let Some((Ok(start), Ok(end))) = bounds else {
        panic!("PUMICE_AUDIT_SEEDS: expected START..END, found {text:?}");
    };
    start..end
}

fn check_seeds(topology: Topology, seeds: Range<u64>, duration: Millis, delay_limit: Millis) {
    if !pumice_testbed::check_requirements(&["ethtool", "nft", "tc"]) {
        return;
    }
    pumice_io::raise_open_file_limit().unwrap();
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(PARALLEL_RUN_COUNT)
        .build()
        .unwrap();
    let is_failing = |seed: &u64| !check_seed(topology, *seed, duration, delay_limit);
    let failed_seeds: Vec<_> = pool.install(|| seeds.par_bridge().filter(is_failing).collect());
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
}

/// Whether a flow finished in every slot, and XDP forwarded packets if the build has it.
fn covers_routed_paths(record: &Record) -> bool {
    let ends = record.flows.iter().flat_map(|flow| &flow.ends);
    let closed_ends = ends.filter(|end| end.outcome == Outcome::Closed);
    let slots = BTreeSet::from_iter(
        closed_ends.map(|end| record.incarnations[end.incarnation_index].identity.0),
    );
    slots.len() == Topology::Routed.get_slots().len()
        && (record.xdp_packet_count > 0) == cfg!(feature = "xdp")
}

/// Prints the verdict, and keeps the record and the logs of a run that fails.
fn check_seed(topology: Topology, seed: u64, duration: Millis, delay_limit: Millis) -> bool {
    let name = format!(
        "audit-{}-{topology:?}-{duration}-{seed}",
        std::process::id()
    );
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let record = run::run_seed(topology, seed, duration, &directory);
    let verdict = check_record(&record, delay_limit);
    let (max_delay, counts) = (verdict.max_delay, &verdict.counts);
    let scheduling_delay = record.max_scheduling_delay;
    let (push_delay, xdp_packet_count) = (verdict.max_push_delay, record.xdp_packet_count);
    println!(
        "{topology:?} seed {seed}: max delay {max_delay} ms (through the NAT {push_delay} ms, \
         scheduler {scheduling_delay} ms), {xdp_packet_count} XDP packets, {counts:?}"
    );
    // A run without finished flows or captured segments would pass without checking anything.
    let is_valid = ["ends closed", "public tuples seen"]
        .iter()
        .all(|name| counts.contains_key(name))
        && (topology == Topology::Loopback || covers_routed_paths(&record));
    if is_valid && verdict.violations.is_empty() {
        fs::remove_dir_all(directory).unwrap();
        return true;
    }
    let violations = verdict
        .violations
        .iter()
        .map(|(rule, text)| format!("{rule:?} {text}\n"));
    let faults = record
        .faults
        .iter()
        .map(|(time, fault)| format!("{time} {fault}\n"));
    let incarnations = record
        .incarnations
        .iter()
        .enumerate()
        .map(|(index, incarnation)| format!("{index} {incarnation:?}\n"));
    fs::write(
        directory.join("violations.txt"),
        String::from_iter(violations),
    )
    .unwrap();
    fs::write(
        directory.join("faults.txt"),
        String::from_iter(faults.chain(incarnations)),
    )
    .unwrap();
    fs::write(directory.join("record.txt"), format!("{record:#?}")).unwrap();
    let mut rules = Vec::from_iter(verdict.violations.iter().map(|(rule, _)| rule));
    let violation_count = rules.len();
    rules.sort();
    rules.dedup();
    println!(
        "{topology:?} seed {seed} FAILED: {violation_count} violations {rules:?} in {}",
        directory.display()
    );
    false
}
