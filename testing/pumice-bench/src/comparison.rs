//! What the comparisons share: their common arguments, and runs in which the cases take turns.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::{Args, ValueEnum};

use crate::{Bundling, Contender, CpuMeter, Load, LoadOptions, Topology, Workload};

const WARM_UP_DURATION: Duration = Duration::from_millis(500);

#[derive(Args)]
pub(crate) struct CommonArguments {
    /// The backends
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..))]
    pub backends: u16,
    /// The runs of each case. The cases take turns
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub rounds: u8,
    /// The first core to use
    #[arg(long, default_value_t = 0)]
    pub first_core: usize,
    /// Another `pumice` binary to measure
    #[arg(long)]
    program: Option<PathBuf>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// The option of the comparisons whose runs have a fixed length.
#[derive(Args)]
pub(crate) struct DurationArgument {
    /// The measured time of one run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=600))]
    pub seconds: u64,
}

/// The option of the comparisons with one flow count.
#[derive(Args)]
pub(crate) struct FlowCountArgument {
    /// The open flows
    #[arg(long, default_value_t = 300_000, value_parser = clap::value_parser!(u32).range(1..=4_000_000))]
    pub flows: u32,
}

/// The options of the comparisons that exchange packets on open flows.
#[derive(Args)]
pub(crate) struct ExchangeArguments {
    /// Make all flows equally busy
    #[arg(long)]
    uniform: bool,
    /// The requests in flight for each worker. A veth's ring holds 256 frames, of which heartbeats take 32
    #[arg(long, default_value_t = 208)]
    window: u64,
    #[command(flatten)]
    duration: DurationArgument,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl ExchangeArguments {
    pub fn create_load_options(&self, cores: &[usize]) -> LoadOptions {
        LoadOptions {
            is_uniform: self.uniform,
            ..(self.common).create_load_options(Workload::Exchanges, self.window, cores)
        }
    }

    /// Warms up, and then measures `load` and the gateway's threads.
    pub fn measure_exchanges(
        &self,
        topology: &Topology,
        contender: &Contender,
        load: &Load,
    ) -> ExchangeCost {
        load.send_requests(WARM_UP_DURATION);
        let read_kernel_count = || contender.fetch_metric("xdp.forwarded").unwrap_or(0);
        let old_kernel_count = read_kernel_count();
        let meter =
            CpuMeter::start([topology.list_gateway_threads(), contender.list_threads()].concat());
        let start = Instant::now();
        let totals = load.send_requests(Duration::from_secs(self.duration.seconds));
        ExchangeCost {
            cpu_seconds: meter.read_seconds(),
            wall_seconds: start.elapsed().as_secs_f64(),
            packet_count: 2.0 * totals.reply_count as f64,
            datagram_count: totals.datagram_count as f64,
            kernel_count: (read_kernel_count() - old_kernel_count) as f64,
        }
    }
}

/// The totals of one run.
pub(crate) struct ExchangeCost {
    pub cpu_seconds: f64,
    pub wall_seconds: f64,
    pub packet_count: f64,
    pub datagram_count: f64,
    /// The packets that the XDP program forwarded.
    pub kernel_count: f64,
}

impl CommonArguments {
    /// The binary of `--program`, or else `default`.
    pub fn select_program<'a>(&'a self, default: &'a Path) -> &'a Path {
        self.program.as_deref().unwrap_or(default)
    }

    /// An uneven load of one lane, with one packet a datagram and a new seed.
    pub fn create_load_options(
        &self,
        workload: Workload,
        window: u64,
        cores: &[usize],
    ) -> LoadOptions {
        LoadOptions {
            workload,
            lane_count: 1,
            backend_count: self.backends,
            window,
            is_uniform: false,
            bundling: Bundling::None,
            has_plain_devices: false,
            seed: rand::random(),
            cores: cores.into(),
            flows: None,
        }
    }

    /// Calls [`compare_cases`] with `--rounds`.
    pub fn compare_cases<C, const N: usize>(
        &self,
        cases: &[(String, C)],
        columns: [&str; N],
        measure_case: impl FnMut(&C) -> [f64; N],
    ) -> Vec<[f64; N]> {
        compare_cases(self.rounds.into(), cases, columns, measure_case)
    }
}

/// Measures each of `cases` once a round, and prints a table of `columns`. A cell has the
/// median, the minimum and the maximum. Returns the medians.
pub fn compare_cases<C, const N: usize>(
    round_count: u32,
    cases: &[(String, C)],
    columns: [&str; N],
    mut measure_case: impl FnMut(&C) -> [f64; N],
) -> Vec<[f64; N]> {
    let mut runs = vec![Vec::new(); cases.len()];
    for _ in 0..round_count {
        for ((name, case), runs) in cases.iter().zip(&mut runs) {
            let values = measure_case(case);
            let load_averages = fs::read_to_string("/proc/loadavg").unwrap();
            eprintln!(
                "{name:<32}{values:.2?}, load average {}",
                load_averages.split(' ').next().unwrap()
            );
            runs.push(values);
        }
    }
    println!(
        "\n| case | {} |\n|---|{}",
        columns.join(" | "),
        "---|".repeat(N)
    );
    let print_row = |((name, _), runs): (&(String, C), Vec<[f64; N]>)| {
        print!("| {name} |");
        let medians = std::array::from_fn(|column| {
            let mut values: Vec<_> = runs.iter().map(|run| run[column]).collect();
            values.sort_by(f64::total_cmp);
            let median = values[values.len() / 2];
            let digits = usize::from(median < 100.0);
            print!(
                " {median:.digits$} ({:.digits$} to {:.digits$}) |",
                values[0],
                values[values.len() - 1]
            );
            median
        });
        println!();
        medians
    };
    cases.iter().zip(runs).map(print_row).collect()
}

/// `cases` with their names on the command line, or all cases if there is none.
pub(crate) fn name_cases<C: ValueEnum>(cases: &[C]) -> Vec<(String, C)> {
    let cases = if cases.is_empty() {
        C::value_variants()
    } else {
        cases
    };
    (cases.iter().cloned())
        .map(|case| (case.to_possible_value().unwrap().get_name().into(), case))
        .collect()
}
