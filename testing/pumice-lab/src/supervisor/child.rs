//! Starts the supervisor's child processes, and describes their failures.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, anyhow};
use pumice_testbed::Process;

const LOG_EXCERPT_LINE_COUNT: usize = 6;

/// Starts `command` with its standard error in `name.log` in `log_directory`. It gets its own
/// process group, so that Ctrl-C reaches only the supervisor, which would otherwise see crashes.
pub(super) fn spawn_child(
    command: &mut Command,
    name: &str,
    log_directory: &Path,
) -> anyhow::Result<Process> {
    let log_path = log_directory.join(format!("{name}.log"));
    Process::try_spawn(command.process_group(0), name, &log_path)
        .with_context(|| format!("cannot start {name} with the log {}", log_path.display()))
}

/// Returns an error that names `process` and `cause`, and quotes the end of its log.
pub(super) fn create_error(process: &Process, cause: impl std::fmt::Display) -> anyhow::Error {
    let excerpt = process.read_last_lines(LOG_EXCERPT_LINE_COUNT).join("\n  ");
    let name = process.get_description();
    anyhow!("process {name} {cause}; its log ends with:\n  {excerpt}")
}
