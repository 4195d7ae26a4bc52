//! One module for each command group.

mod completions;
mod config;
mod credential;
mod gateway;
mod init;

use std::process::ExitCode;

/// The command groups.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Write new cluster keys and a gateway configuration
    Init(init::Arguments),
    /// Run a gateway
    Gateway(gateway::Arguments),
    /// Manage the credentials of inside endpoints
    #[command(subcommand)]
    Credential(credential::Command),
    /// Work with a gateway's configuration
    #[command(subcommand)]
    Config(config::Command),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. An error exits with 2 if a `ConfigError` caused it, and with 1 otherwise.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(arguments) => init::run(arguments),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Credential(command) => credential::run(command),
            Self::Config(command) => config::run(command),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
