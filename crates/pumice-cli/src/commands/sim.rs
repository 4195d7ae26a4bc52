//! `pumice sim`: seeded simulation of whole clusters.

use std::process::ExitCode;
use std::time::Instant;

use pumice_sim::{FIRST_PLAIN_SEED, SeedResult, run_seeds, trace_seed};

/// Runs whole clusters on a virtual clock, with the faults that each seed picks.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  pumice sim --count 100000      # run the seeds 0 to 99999 on every core
  pumice sim --seed 42 --trace   # replay one seed, and print every datagram")]
pub struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    count: u64,
    /// Start at the first of the seeds whose peers have no agent
    #[arg(long, conflicts_with = "seed")]
    plain: bool,
    /// Print the script, every event, every datagram and the endpoints' records
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Print how often each branch of the gateway ran
    #[arg(long, conflicts_with = "trace")]
    marks: bool,
    /// The number of threads; 0 uses every core
    #[arg(long, default_value_t = 0)]
    threads: usize,
}

/// Exits with 1 if any seed fails.
pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let seed = if arguments.plain {
        FIRST_PLAIN_SEED
    } else {
        arguments.seed
    };
    let count = arguments.count;
    if arguments.trace {
        let result = trace_seed(seed);
        print_failures(seed, &result);
        return Ok(ExitCode::from(u8::from(!result.failures.is_empty())));
    }
    let Some(last_seed) = seed.checked_add(count - 1) else {
        anyhow::bail!("--seed {seed} plus --count {count} exceeds 64 bits");
    };
    let start = Instant::now();
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads)
        .build()?;
    let result = pool.install(|| run_seeds(seed..=last_seed, print_failures));
    if arguments.marks {
        for ((family, label), count) in &result.marks {
            println!("{count:>14}  {family} {label}");
        }
    }
    let recovery_count = result.marks.get(&("flow", "recoveries")).unwrap_or(&0);
    let waived_count: u64 = result.waivers.values().sum();
    println!("{recovery_count} recoveries; {waived_count} waits above 2 s were excused");
    for (waiver, count) in &result.waivers {
        println!("{count:>14}  {waiver}");
    }
    let (failure_count, elapsed) = (result.failures.len(), start.elapsed());
    println!("{failure_count} of {count} seeds failed, in {elapsed:.1?}");
    if let Some(seed) = result.failures.keys().next() {
        println!("Replay the first with: pumice sim --seed {seed} --trace");
    }
    Ok(ExitCode::from(u8::from(failure_count > 0)))
}

fn print_failures(seed: u64, result: &SeedResult) {
    for failure in &result.failures {
        println!("seed {seed}: {failure}");
    }
}
