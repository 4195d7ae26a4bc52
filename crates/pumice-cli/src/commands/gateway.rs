//! `pumice gateway`.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
#[command(after_help = "\
SIGHUP reloads the configuration. SIGTERM or Ctrl-C drains the gateway, and a second
signal stops it at once.

Example:
  pumice init cluster && pumice gateway --config cluster/gateway.toml")]
pub struct Arguments {
    /// The configuration file
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // Each worker has up to a dozen descriptors, and systemd's soft limit is 1,024.
    pumice_io::raise_open_file_limit()?;
    pumice_node::run_gateway(&arguments.config)?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_watchdog() -> anyhow::Result<ExitCode> {
    pumice_node::run_watchdog()?;
    Ok(ExitCode::SUCCESS)
}
