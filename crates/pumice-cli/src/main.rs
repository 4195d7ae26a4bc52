//! The `pumice` command.
//!
//! The exit status is 0 on success, 1 on failure, and 2 for bad arguments or a bad input file.

mod commands;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use pumice_config::ConfigError;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// The status that clap uses for bad arguments.
const EXIT_BAD_INPUT: u8 = 2;

/// A layer-4 load balancer and source NAT whose flows survive the loss of any gateway.
#[derive(Parser)]
#[command(
    name = "pumice",
    version,
    after_help = "Logs go to standard error. Set PUMICE_LOG to error, warn, info (default) or debug."
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    init_logging();
    arguments.command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if error.chain().any(|cause| cause.is::<ConfigError>()) {
            ExitCode::from(EXIT_BAD_INPUT)
        } else {
            ExitCode::FAILURE
        }
    })
}

fn init_logging() {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("PUMICE_LOG")
        .from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        .init();
}
