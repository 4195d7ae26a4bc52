//! What the comparisons share: their common arguments, and runs in which the cases take turns.

use std::fs;
use std::path::PathBuf;

use clap::{Args, ValueEnum};

use crate::{Bundling, LoadOptions, Workload};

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
    pub program: Option<PathBuf>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

impl CommonArguments {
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
            seed: rand::random(),
            cores: cores.into(),
        }
    }

    /// Measures each of `cases` once a round, and prints a table of `columns`. A cell has the
    /// median, the minimum and the maximum. Returns the medians.
    pub fn compare_cases<C, const N: usize>(
        &self,
        cases: &[(String, C)],
        columns: [&str; N],
        mut measure_case: impl FnMut(&C) -> [f64; N],
    ) -> Vec<[f64; N]> {
        let mut runs = vec![Vec::new(); cases.len()];
        for _ in 0..self.rounds {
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
