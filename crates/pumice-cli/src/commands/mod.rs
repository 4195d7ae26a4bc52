//! One module for each command group.

mod completions;

use std::process::ExitCode;

/// The command groups.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. An error exits with 2 if a `ConfigError` caused it, and with 1 otherwise.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
