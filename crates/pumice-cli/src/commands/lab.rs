//! `pumice lab` and `pumice demo`.

mod progress;

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use pumice_check::{
    History, Report, Scenario, Schedule, Summary, check_history, merge_summaries, render_html,
    summarize_history,
};
use pumice_config::ConfigError;
use pumice_lab::{
    HostList, HostShare, RunOptions, run_endpoint_process, run_external_gateways, run_scenario,
    write_gateway_configs,
};
use signal_hook::consts::TERM_SIGNALS;

use self::progress::ProgressDisplay;

const DEMO_SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

/// The arguments of `pumice lab`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a scenario on real processes, and check every promise
    #[command(
        after_help = "Exits with 0 if the run passed and is valid, 1 if not, and 2 for a \
        bad scenario.\n\nExample:\n  pumice lab run scenarios/smoke.toml --report report.json"
    )]
    Run {
        /// The scenario file
        scenario: PathBuf,
        /// Run each gateway with the XDP program, in a network namespace of its own (needs root)
        #[arg(long)]
        xdp: bool,
        #[command(flatten)]
        binaries: Binaries,
        #[command(flatten)]
        outputs: RunOutputs,
    },
    /// Judge a recorded run again
    #[command(after_help = "Example:\n  pumice lab check history --html report.html")]
    Check {
        /// The directory that `lab run --history` wrote
        history: PathBuf,
        #[command(flatten)]
        outputs: ReportOutputs,
    },
    /// Run this host's share of a scenario that spans several hosts, and write its summary
    #[command(
        after_help = "Exits with 0 once the summary is written; `lab merge` gives the verdict.\n\n\
        Example:\n  pumice lab host scenario.toml --hosts hosts.toml --index 0 --keys keys.toml \\\n    \
        --start-time 2030-01-31T12:00:00Z --summary host-0.json"
    )]
    Host {
        #[command(flatten)]
        host: HostArguments,
        #[command(flatten)]
        binaries: Binaries,
        /// When the load starts, in UTC (RFC 3339); the same on every host
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
        start_time: SystemTime,
        /// Write this host's summary, for `lab merge`
        #[arg(long, value_name = "FILE")]
        summary: PathBuf,
        /// Keep the per-flow records and the processes' logs in this directory
        #[arg(long, value_name = "DIR")]
        history: Option<PathBuf>,
    },
    /// Write the configuration of each gateway of an external host, and print the files' paths
    #[command(
        after_help = "Example:\n  pumice lab configure scenario.toml --hosts hosts.toml --index 3 \
        --keys keys.toml --output gateways"
    )]
    Configure {
        #[command(flatten)]
        host: HostArguments,
        /// The directory for the configuration files and the admin sockets
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        /// Also run the gateways until they exit; required if the host list has a trunk
        #[arg(long)]
        run: bool,
    },
    /// Merge the summaries of all hosts into the report
    #[command(after_help = "Example:\n  pumice lab merge host-*.json --report report.json")]
    Merge {
        /// The files that `lab host --summary` wrote
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        #[command(flatten)]
        outputs: ReportOutputs,
    },
    /// One endpoint process of a run
    #[command(hide = true)]
    Endpoint {
        run_directory: PathBuf,
        group: usize,
        generation: u32,
    },
}

#[derive(clap::Args)]
struct HostArguments {
    /// The scenario file
    scenario: PathBuf,
    /// The host list
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This host's index in the host list, from 0
    #[arg(long)]
    index: usize,
    /// The key file that all hosts share, as written by `pumice init`
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
}

impl HostArguments {
    /// Reads the files, and checks that this host's `external` equals `is_external`.
    fn load_files(&self, is_external: bool) -> Result<(Scenario, HostList), ConfigError> {
        let (scenario, hosts) = (
            Scenario::load(&self.scenario)?,
            HostList::load(&self.hosts)?,
        );
        let cause = match hosts.machines.get(self.index) {
            Some(machine) if machine.is_external == is_external => return Ok((scenario, hosts)),
            Some(_) if is_external => "the host is not external; use `lab host`".into(),
            Some(_) => "the host is external; use `lab configure`".into(),
            None => format!("--index must be below {}", hosts.machines.len()),
        };
        Err(ConfigError::for_key(
            &self.hosts,
            format!("hosts[{}]", self.index),
            cause,
        ))
    }
}

#[derive(clap::Args, Default)]
struct Binaries {
    /// Start the initial gateways from this binary, so that each `restart` upgrades one
    #[arg(long, value_name = "FILE")]
    upgrade_from: Option<PathBuf>,
}

/// What a run writes besides its summary.
#[derive(clap::Args)]
pub struct RunOutputs {
    #[command(flatten)]
    reports: ReportOutputs,
    /// Keep the per-flow records and the processes' logs in this directory
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ReportOutputs {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report as a self-contained web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

/// Runs a `pumice lab` command.
pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Run {
            scenario,
            xdp,
            binaries,
            outputs,
        } => {
            ensure!(
                !xdp || cfg!(feature = "xdp"),
                "--xdp needs a build with the cargo feature `xdp`"
            );
            run_and_check(Scenario::load(&scenario)?, xdp, &binaries, &outputs)
        }
        Command::Check { history, outputs } => {
            write_report(&check_history(&mut History::load(&history)?)?, &outputs)
        }
        Command::Host {
            host,
            binaries,
            start_time,
            summary,
            history,
        } => {
            let (scenario, hosts) = host.load_files(false)?;
            let share = HostShare {
                hosts: &hosts,
                index: host.index,
                key_file: &host.keys,
                start_time,
            };
            let mut history =
                record_history(scenario, Some(share), false, &binaries, history.as_deref())?;
            write_file(
                &summary,
                serde_json::to_string(&summarize_history(&mut history)?)?,
            )?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Configure { host, output, run } => {
            let (scenario, hosts) = host.load_files(true)?;
            ensure!(
                run || hosts.trunk.is_none(),
                "a gateway behind the trunk needs --run"
            );
            let paths =
                write_gateway_configs(&scenario, (&hosts, host.index), &host.keys, &output)?;
            paths.iter().for_each(|path| println!("{}", path.display()));
            if run {
                run_external_gateways(
                    &scenario,
                    (&hosts, host.index),
                    &std::env::current_exe()?,
                    &paths,
                )?;
            }
            Ok(ExitCode::SUCCESS)
        }
        Command::Merge { summaries, outputs } => {
            let summaries = summaries.iter().map(|path| load_summary(path));
            write_report(
                &merge_summaries(summaries.collect::<Result<_, _>>()?)?,
                &outputs,
            )
        }
        Command::Endpoint {
            run_directory,
            group,
            generation,
        } => run_endpoint_process(&run_directory, group, generation).map(|()| ExitCode::SUCCESS),
    }
}

/// Runs `pumice demo`.
pub fn run_demo(outputs: RunOutputs) -> anyhow::Result<ExitCode> {
    let comments = DEMO_SCENARIO
        .lines()
        .map_while(|line| line.strip_prefix("# "));
    comments.for_each(|line| eprintln!("{line}"));
    eprintln!();
    run_and_check(
        Scenario::parse(DEMO_SCENARIO, Path::new("demo.toml"))?,
        false,
        &Binaries::default(),
        &outputs,
    )
}

fn run_and_check(
    scenario: Scenario,
    is_xdp: bool,
    binaries: &Binaries,
    outputs: &RunOutputs,
) -> anyhow::Result<ExitCode> {
    let mut history = record_history(scenario, None, is_xdp, binaries, outputs.history.as_deref())?;
    write_report(&check_history(&mut history)?, &outputs.reports)
}

/// Runs `scenario`, or this host's `share` of it, and reads back its records.
fn record_history(
    scenario: Scenario,
    share: Option<HostShare<'_>>,
    is_xdp: bool,
    binaries: &Binaries,
    history_directory: Option<&Path>,
) -> anyhow::Result<History> {
    let temporary_directory = tempfile::Builder::new()
        .prefix("pumice-history-")
        .tempdir()?;
    let history_directory = history_directory.unwrap_or(temporary_directory.path());
    // The first signal stops the run in order. A second one, or one during the check, is fatal.
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for &signal in TERM_SIGNALS {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(&is_interrupted))?;
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    let options = RunOptions {
        executable: &std::env::current_exe()?,
        initial_gateway_executable: binaries.upgrade_from.as_deref(),
        history_directory,
        is_interrupted: &is_interrupted,
        share,
        is_xdp,
    };
    let mut display = ProgressDisplay::new(Schedule::new(scenario.clone())?)?;
    let result = run_scenario(&scenario, &options, |progress| {
        display.show_progress(progress)
    });
    display.clear_bar();
    result?;
    is_interrupted.store(true, Ordering::Relaxed);
    eprintln!("checking the records\n");
    Ok(History::load(history_directory)?)
}

fn load_summary(path: &Path) -> Result<Summary, ConfigError> {
    let bytes = fs::read(path).map_err(|error| ConfigError::for_file(path, error))?;
    serde_json::from_slice(&bytes).map_err(|error| ConfigError::for_file(path, error))
}

fn write_report(report: &Report, outputs: &ReportOutputs) -> anyhow::Result<ExitCode> {
    // Neither a closed pipe nor an unwritable file may lose the other outputs of a long run.
    let print_result = writeln!(io::stdout(), "{report}");
    if let Some(path) = &outputs.report {
        write_file(path, serde_json::to_string_pretty(report)? + "\n")?;
    }
    if let Some(path) = &outputs.html {
        write_file(path, render_html(report))?;
    }
    print_result?;
    Ok(ExitCode::from(u8::from(!(report.passed && report.valid))))
}

fn write_file(path: &Path, text: String) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
