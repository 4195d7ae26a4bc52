//! A child process that cannot outlive its supervisor.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use anyhow::Context;
use pumice_io::{Signal, kill_on_parent_exit, send_signal};

use crate::message::{Instruction, write_message};

const LOG_EXCERPT_LINE_COUNT: usize = 6;

/// Dropping it kills the process.
#[derive(Debug)]
pub(super) struct ChildProcess {
    child: Child,
    name: String,
    log_path: PathBuf,
}

impl ChildProcess {
    /// Starts `command` with its standard error in `name.log` in `log_directory`. It gets its own
    /// process group, so that Ctrl-C reaches only the supervisor, which would otherwise see crashes.
    pub fn spawn(
        command: &mut Command,
        name: String,
        log_directory: &Path,
    ) -> anyhow::Result<Self> {
        let log_path = log_directory.join(format!("{name}.log"));
        let log = File::create(&log_path)
            .with_context(|| format!("cannot create {}", log_path.display()))?;
        let child = (kill_on_parent_exit(command)
            .process_group(0)
            .stderr(log)
            .spawn())
        .with_context(|| format!("cannot start {name}"))?;
        Ok(Self {
            child,
            name,
            log_path,
        })
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        send_signal(&mut self.child, signal)
    }

    /// A process that has exited misses the instruction, and [`Self::poll_exit`] reports that.
    pub fn send_instruction(&mut self, instruction: Instruction) {
        if let Some(input) = &mut self.child.stdin {
            let _ = write_message(input, &instruction);
        }
    }

    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.try_wait()
    }

    /// Returns an error that names the process and `cause`, and quotes the end of its log.
    pub fn create_error(&self, cause: impl std::fmt::Display) -> anyhow::Error {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let excerpt = lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].join("\n  ");
        anyhow::anyhow!(
            "process {} {cause}; its log ends with:\n  {excerpt}",
            self.name
        )
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // Both fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
