//! `pumice config`.

mod check;
mod output;
mod update;

use std::io::{self, Write};
use std::process::ExitCode;

use pumice_gateway::{ConfigStatus, GenerationSummary};
use pumice_node::config::SharedKeys;

pub(super) use output::{warn_of_save_failure, write_retired_entries};

use super::admin_arguments::AdminArguments;

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  pumice config show > site.toml
  pumice config apply site.toml
  pumice config check --config gateway.toml")]
pub enum Command {
    /// Make a file's shared keys the configuration of the whole cluster
    Apply(update::ApplyArguments),
    /// Print the shared keys in force, as a file that `apply` takes
    Show(ShowArguments),
    /// List the generations, oldest first
    History(HistoryArguments),
    /// Apply the shared keys of an earlier generation, as a new one
    Rollback(update::RollbackArguments),
    /// List the retired entries, or end their flows
    Release(update::ReleaseArguments),
    /// Validate files, and the files that they name
    Check(check::CheckArguments),
}

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  pumice config show --admin 10.1.0.5:7402 --token-file admin.token > site.toml"
)]
pub struct ShowArguments {
    /// Print how each other side of a conflict differs from the keys in force
    #[arg(long)]
    conflict: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(clap::Args)]
#[command(after_help = "\
A line has the generation, its version, its time, what made it, and the entries that it changed.

Example:
  pumice config history --config gateway.toml")]
pub struct HistoryArguments {
    /// Print one JSON object for each generation
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Apply(arguments) => update::apply_file(arguments),
        Command::Show(arguments) => show_config(arguments),
        Command::History(arguments) => list_history(arguments),
        Command::Rollback(arguments) => update::roll_back(arguments),
        Command::Release(arguments) => update::release_entries(arguments),
        Command::Check(arguments) => check::run(arguments),
    }
}

fn show_config(arguments: ShowArguments) -> anyhow::Result<ExitCode> {
    let (client, mut stdout) = (arguments.admin.create_client()?, io::stdout().lock());
    let status: ConfigStatus = client.fetch_json("/config/status")?;
    match (arguments.conflict, &status.conflict) {
        (true, Some(conflict)) => output::write_conflict(&mut stdout, conflict)?,
        (true, None) => writeln!(stdout, "There is no conflict.")?,
        (false, conflict) => {
            let keys: SharedKeys = client.fetch_json("/config")?;
            stdout.write_all(keys.format_toml()?.as_bytes())?;
            if conflict.is_some() {
                eprintln!("warning: this is one side of a conflict; --conflict prints the others");
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn list_history(arguments: HistoryArguments) -> anyhow::Result<ExitCode> {
    let client = arguments.admin.create_client()?;
    let history: Vec<GenerationSummary> = client.fetch_json("/config/history")?;
    let mut stdout = io::stdout().lock();
    if arguments.json {
        for generation in &history {
            writeln!(stdout, "{}", serde_json::to_string(generation)?)?;
        }
    } else {
        output::write_history(&mut stdout, &history)?;
    }
    Ok(ExitCode::SUCCESS)
}
