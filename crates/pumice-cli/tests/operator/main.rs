//! Runs the operator's commands as real processes.

mod admin;
mod closed_stdout;
mod gateway;
mod golden;
mod lab;
mod lab_hosts;
mod links;
mod reload;
mod setup;
mod stale_keys;

use std::path::Path;
use std::process::Command;

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pumice"));
    command.current_dir(directory).args(arguments.split(' '));
    command.env("PUMICE_LOG", "error");
    pumice_io::kill_on_parent_exit(&mut command);
    command
}

/// Checks the exit status, and that the output contains `expected_text`.
#[track_caller]
fn expect_exit(directory: &Path, arguments: &str, expected_code: i32, expected_text: &str) {
    let output = build_command(directory, arguments).output().unwrap();
    let stream = if expected_code == 0 {
        &output.stdout
    } else {
        &output.stderr
    };
    assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    assert!(
        String::from_utf8_lossy(stream).contains(expected_text),
        "{output:?}"
    );
}

fn create_cluster_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    expect_exit(directory.path(), "init", 0, "keys.toml");
    directory
}
