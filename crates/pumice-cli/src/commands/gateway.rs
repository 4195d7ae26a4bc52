//! `pumice gateway`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use pumice_node::config::PlainConfig;

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "\
SIGHUP reloads the configuration. SIGTERM or Ctrl-C drains the gateway, and a second
signal stops it at once.

Example:
  pumice init cluster && pumice gateway --config cluster/gateway.toml"
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The configuration file
    #[arg(long, short, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    /// Where to save the cluster configuration if the file has no `state_directory`, instead of `FILE.state`
    #[arg(long, value_name = "DIRECTORY")]
    default_state_directory: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Remove the XDP programs, the plain device and the routes that a stopped gateway has left
    #[command(after_help = "Example:\n  pumice gateway cleanup")]
    Cleanup {
        /// The value of `plain.device`
        #[arg(long, value_name = "NAME", default_value_t = PlainConfig::default().device)]
        device: String,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(Command::Cleanup { device }) = &arguments.command {
        pumice_node::clean_up_host(device).context("cannot clean up after the gateway")?;
    }
    if let Some(path) = &arguments.config {
        // Each worker has up to a dozen descriptors, and systemd's soft limit is 1,024.
        pumice_io::raise_open_file_limit()?;
        let directory =
            (arguments.default_state_directory).unwrap_or(path.with_added_extension("state"));
        pumice_node::run_gateway(path, Some(&directory))?;
    }
    Ok(ExitCode::SUCCESS)
}

pub fn run_watchdog() -> anyhow::Result<ExitCode> {
    pumice_node::run_watchdog()?;
    Ok(ExitCode::SUCCESS)
}
