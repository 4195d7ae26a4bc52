//! Runs in which a seed picks the cluster, the load and the faults.

mod addresses;
mod answers;
mod endpoints;
mod epochs;
mod evictions;
mod exemptions;
mod faults;
mod gateways;
mod network;
mod run;
mod script;
mod stale_nodes;
mod storm;
mod superseded;
mod updates;
mod vanish;
mod verdict;
mod windows;

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use pumice_check::Waiver;
use pumice_workload::MemoryTally;
use rayon::prelude::*;

use run::{Run, create_plan};
use script::Script;
pub use script::{
    NAT_OFFSET, OFFLOAD_OFFSET, OTHER_SIZE_OFFSET, UPDATE_OFFSET, VANISH_OFFSET, ZONE_OFFSET,
};
pub use storm::STORM_SEEDS;

use crate::plain::{FIRST_PLAIN_SEED, execute_plain_seed};

/// How often each branch ran, by family and label. These show coverage and are never evidence.
pub type Marks = BTreeMap<(&'static str, &'static str), u64>;

/// The result of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeedResult {
    /// Each violated promise, leak or panic.
    pub failures: Vec<String>,
    /// The gateways' counters, and counts of flows.
    pub marks: Marks,
    /// How many waits above the bound of P4 each waiver excused.
    pub waivers: BTreeMap<Waiver, u64>,
    /// A hash of every datagram and of the time at which it was sent.
    pub digest: u32,
}

/// The result of many seeds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SweepResult {
    /// The failures of each seed that had any.
    pub failures: BTreeMap<u64, Vec<String>>,
    /// The sums of the seeds' marks.
    pub marks: Marks,
    /// The sums of the seeds' waivers.
    pub waivers: BTreeMap<Waiver, u64>,
}

/// Runs `seed`.
pub fn run_seed(seed: u64) -> SeedResult {
    execute_seed(seed, false)
}

/// Runs `seed`, and prints its script, every event, every datagram and the endpoints' records.
pub fn trace_seed(seed: u64) -> SeedResult {
    execute_seed(seed, true)
}

fn execute_seed(seed: u64, is_tracing: bool) -> SeedResult {
    let result = catch_unwind(|| {
        if seed >= FIRST_PLAIN_SEED {
            return execute_plain_seed(seed, is_tracing);
        }
        let script = Script::generate(seed);
        if is_tracing {
            script.print();
        }
        let (plan, tally) = (create_plan(&script), MemoryTally::default());
        Run::new(&script, &plan, &tally, is_tracing).run_to_end()
    });
    result.unwrap_or_else(|payload| {
        let message = (payload.downcast_ref::<String>().map(String::as_str))
            .or(payload.downcast_ref().copied());
        SeedResult {
            failures: vec![format!("panic: {}", message.unwrap_or_default())],
            ..SeedResult::default()
        }
    })
}

/// Runs `seeds` on the current `rayon` pool, and calls `on_result` as each one ends.
pub fn run_seeds(
    seeds: impl IntoParallelIterator<Item = u64>,
    on_result: impl Fn(u64, &SeedResult) + Sync,
) -> SweepResult {
    let results = seeds.into_par_iter().map(|seed| {
        let result = run_seed(seed);
        on_result(seed, &result);
        let failures = (!result.failures.is_empty()).then_some((seed, result.failures));
        SweepResult {
            failures: failures.into_iter().collect(),
            marks: result.marks,
            waivers: result.waivers,
        }
    });
    results.reduce(SweepResult::default, |mut total, other| {
        total.failures.extend(other.failures);
        for (name, count) in other.marks {
            *total.marks.entry(name).or_default() += count;
        }
        for (waiver, count) in other.waivers {
            *total.waivers.entry(waiver).or_default() += count;
        }
        total
    })
}
