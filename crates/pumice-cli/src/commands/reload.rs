//! `pumice reload`.

use std::io::Write;
use std::process::ExitCode;

use pumice_node::ReloadOutcome;

use super::admin_arguments::AdminArguments;

/// The gateway's answer to an invalid file.
const UNPROCESSABLE_CONTENT: u16 = 422;

#[derive(clap::Args)]
#[command(after_help = "\
Like SIGHUP, but it reports the result. An invalid file changes nothing, and the exit status is 2.

Examples:
  pumice reload --config /etc/pumice/gateway.toml
  pumice reload --admin unix:/run/pumice/admin.sock")]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.admin.create_client()?;
    let outcome: ReloadOutcome = match client.post_json("/reload", &()) {
        Err(error) if error.get_status_code() == Some(UNPROCESSABLE_CONTENT) => {
            let error = anyhow::Error::new(error);
            eprintln!("error: nothing changed: {}", error.root_cause());
            return Ok(ExitCode::from(crate::EXIT_BAD_INPUT));
        }
        result => result?,
    };
    let mut output = std::io::stdout();
    write!(output, "Reloaded.")?;
    if !outcome.changed_keys.is_empty() {
        write!(output, " Changed: {}.", outcome.changed_keys.join(", "))?;
    }
    let key_ids = Vec::from_iter(outcome.key_ids.iter().map(ToString::to_string)).join(", ");
    let sealing_key_id = outcome.sealing_key_id;
    writeln!(output, " Keys: {key_ids}; key {sealing_key_id} seals.")?;
    if !outcome.restart_keys.is_empty() {
        let restart_keys = outcome.restart_keys.join(", ");
        eprintln!("warning: these keys take effect only at a restart: {restart_keys}");
    }
    Ok(ExitCode::SUCCESS)
}
