//! `pumice status`.

use std::io::Write;
use std::process::ExitCode;

use pumice_node::admin::Status;

use super::admin_arguments::AdminArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let status: Status = arguments.admin.create_client()?.fetch_json("/status")?;
    writeln!(
        std::io::stdout(),
        "{}",
        serde_json::to_string_pretty(&status)?
    )?;
    Ok(ExitCode::SUCCESS)
}
