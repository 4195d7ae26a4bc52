//! A child process whose output a test can wait for.

use std::fs::{self, File};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use pumice_io::{Signal, kill_on_parent_exit, send_signal};
use tempfile::NamedTempFile;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pumice");
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Polls `get_value` until it returns one.
#[track_caller]
pub fn wait_until<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout while waiting for {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Killed on drop. A failing test prints its output.
pub struct Process {
    pub child: Child,
    output: NamedTempFile,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        let output = NamedTempFile::new().unwrap();
        let open_output = || File::options().append(true).open(output.path()).unwrap();
        command
            .stdin(Stdio::null())
            .stdout(open_output())
            .stderr(open_output());
        let child = kill_on_parent_exit(command.env_remove("PUMICE_LOG")).spawn();
        let child = child.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        Self { child, output }
    }

    pub fn read_output(&self) -> String {
        fs::read_to_string(self.output.path()).unwrap()
    }

    /// Waits until `count` complete lines contain `text`, and returns what follows it in the last.
    #[track_caller]
    pub fn wait_for_nth_output(&self, text: &str, count: usize) -> String {
        wait_until(text, || {
            let output = self.read_output();
            let lines = output
                .split_inclusive('\n')
                .filter(|line| line.ends_with('\n'));
            let (_, rest) = lines
                .filter_map(|line| line.split_once(text))
                .nth(count - 1)?;
            Some(rest.trim_end().to_owned())
        })
    }

    #[track_caller]
    pub fn wait_for_output(&self, text: &str) -> String {
        self.wait_for_nth_output(text, 1)
    }

    pub fn send_signal(&mut self, signal: Signal) {
        send_signal(&mut self.child, signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process to exit", || self.child.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!(
                "--- output of process {}\n{}",
                self.child.id(),
                self.read_output()
            );
        }
    }
}
