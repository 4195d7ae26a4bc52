//! `pumice demo`, `lab` and `sim` in a build without the feature `lab`.
//!
//! They need gateways and agents that can inject faults. The Debian package keeps that code out of
//! the program that carries traffic, and has a second program for these commands.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::Context;

/// From the directory of this program.
const RELATIVE_PATH: &str = "../lib/pumice/pumice";

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Arguments {
    /// The arguments that `--help` after the command describes
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

pub use {Arguments as RunOutputs, run as run_demo};

/// Replaces this process with the second program, which parses the whole command line again.
pub fn run(_: Arguments) -> anyhow::Result<ExitCode> {
    let path = std::env::current_exe()?.with_file_name(RELATIVE_PATH);
    let error = Command::new(&path).args(std::env::args_os().skip(1)).exec();
    Err(error).with_context(|| {
        format!(
            "this build lacks the cargo feature `lab`, and cannot run {}",
            path.display()
        )
    })
}
