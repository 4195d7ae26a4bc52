//! `pumice lab` and `pumice demo`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use pumice_check::{History, Operation, Scenario, Schedule, check_history, render_html};
use pumice_lab::{Phase, RunOptions, RunProgress, run_endpoint_process, run_scenario};
use signal_hook::consts::TERM_SIGNALS;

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
    /// One endpoint process of a run
    #[command(hide = true)]
    Endpoint {
        run_directory: PathBuf,
        group: usize,
        generation: u32,
    },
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
        Command::Run { scenario, outputs } => run_and_check(Scenario::load(&scenario)?, &outputs),
        Command::Check { history, outputs } => check_directory(&history, &outputs),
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
        &outputs,
    )
}

fn run_and_check(scenario: Scenario, outputs: &RunOutputs) -> anyhow::Result<ExitCode> {
    let temporary_directory = tempfile::Builder::new()
        .prefix("pumice-history-")
        .tempdir()?;
    let history_directory = outputs
        .history
        .as_deref()
        .unwrap_or(temporary_directory.path());
    // The first signal stops the run in order. A second one, or one during the check, is fatal.
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for &signal in TERM_SIGNALS {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(&is_interrupted))?;
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    let options = RunOptions {
        executable: &std::env::current_exe()?,
        history_directory,
        is_interrupted: &is_interrupted,
    };
    let mut display = ProgressDisplay::new(Schedule::new(scenario.clone())?)?;
    let result = run_scenario(&scenario, &options, |progress| {
        display.show_progress(progress)
    });
    display.bar.finish_and_clear();
    result?;
    is_interrupted.store(true, Ordering::Relaxed);
    eprintln!("checking the records\n");
    check_directory(history_directory, &outputs.reports)
}

fn check_directory(history_directory: &Path, outputs: &ReportOutputs) -> anyhow::Result<ExitCode> {
    let report = check_history(&mut History::load(history_directory)?)?;
    println!("{report}");
    if let Some(path) = &outputs.report {
        write_file(path, serde_json::to_string_pretty(&report)? + "\n")?;
    }
    if let Some(path) = &outputs.html {
        write_file(path, render_html(&report))?;
    }
    Ok(ExitCode::from(u8::from(!(report.passed && report.valid))))
}

fn write_file(path: &Path, text: String) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// A line on standard error for each event and phase, above a bar if that is a terminal.
struct ProgressDisplay {
    schedule: Schedule,
    bar: ProgressBar,
    shown_event_count: usize,
    shown_phase: Option<Phase>,
}

impl ProgressDisplay {
    fn new(schedule: Schedule) -> anyhow::Result<Self> {
        let style = ProgressStyle::with_template("{prefix} {bar:24} {wide_msg}")?;
        Ok(Self {
            bar: ProgressBar::new(schedule.duration()).with_style(style),
            schedule,
            shown_event_count: 0,
            shown_phase: None,
        })
    }

    fn show_progress(&mut self, progress: &RunProgress) {
        let totals = &progress.totals;
        let live_count = totals.established_count - totals.ended_count;
        let load = format!(
            "{live_count} flows live, {} exchanges",
            totals.exchange_count
        );
        if self.shown_phase.replace(progress.phase) != Some(progress.phase) {
            let text = match progress.phase {
                Phase::Starting => "starting the gateways and endpoints",
                Phase::Load => "load starts",
                Phase::Sweep => "load stops; sweeping every live flow",
                Phase::Finishing => "collecting the records",
            };
            self.print_line(progress.time, text);
        }
        for event in &self.schedule.events()[self.shown_event_count..progress.applied_event_count] {
            let source = &self.schedule.scenario().events[event.source_index];
            let subject = match event.operation {
                Operation::Process { target, .. } => target.to_string(),
                _ => source
                    .flows
                    .clone()
                    .unwrap_or_default()
                    .escape_debug()
                    .to_string(),
            };
            self.print_line(
                event.at,
                &format!("{:<26}{load}", format!("{} {subject}", source.action)),
            );
        }
        self.shown_event_count = progress.applied_event_count;
        self.bar.set_position(progress.time);
        self.bar.set_prefix(format_time(progress.time));
        self.bar.set_message(load);
    }

    fn print_line(&self, time: u64, text: &str) {
        self.bar
            .suspend(|| eprintln!("{}  {text}", format_time(time)));
    }
}

fn format_time(micros: u64) -> String {
    format!("{:6.1} s", micros as f64 / 1e6)
}
