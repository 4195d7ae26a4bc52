//! A child process whose output is kept, and which is killed on drop.

use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use pumice_io::{Signal, kill_on_parent_exit, send_signal};
use tempfile::NamedTempFile;

use crate::{TIMEOUT, wait_for_value, wait_until};

/// The end of the output that a failed test prints.
const PRINTED_LINE_COUNT: usize = 40;

/// A child process. A failing test prints the end of its output.
#[derive(Debug)]
pub struct Process {
    child: Child,
    description: String,
    output_file: NamedTempFile,
}

impl Process {
    /// Starts `command`, which dies with the calling thread.
    pub fn spawn(command: &mut Command) -> Self {
        let output_file = NamedTempFile::new().unwrap();
        let description = format!("{command:?}");
        let clone_file = || output_file.as_file().try_clone().unwrap();
        command.stdin(Stdio::null());
        command.stdout(clone_file()).stderr(clone_file());
        let child = kill_on_parent_exit(command).spawn();
        Self {
            child: child.unwrap_or_else(|error| panic!("cannot start {description}: {error}")),
            description,
            output_file,
        }
    }

    /// The process id.
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Standard output and standard error so far, interleaved.
    pub fn read_output(&self) -> String {
        let bytes = std::fs::read(self.output_file.path()).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// Whether the process has not exited.
    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&mut self, signal: Signal) {
        send_signal(&mut self.child, signal).unwrap();
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&mut self) {
        // Both fail only if the process is gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    /// Waits until the output contains `text`. Panics if the process exits without printing it.
    #[track_caller]
    pub fn wait_for_output(&mut self, text: &str) {
        wait_until(&format!("{} prints {text:?}", self.description), || {
            let is_running = self.is_running();
            let is_printed = self.read_output().contains(text);
            assert!(is_running || is_printed, "exited before printing {text:?}");
            is_printed
        });
    }

    /// Waits for a complete line that contains `text`, and returns what follows `text` in it.
    #[track_caller]
    pub fn wait_for_line(&self, text: &str) -> String {
        self.wait_for_nth_line(text, 1)
    }

    /// Like [`wait_for_line`](Self::wait_for_line), for match number `count`, counted from 1.
    #[track_caller]
    pub fn wait_for_nth_line(&self, text: &str, count: usize) -> String {
        wait_for_value(&format!("{} prints {text:?}", self.description), || {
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

    /// Waits for the exit, at most for [`TIMEOUT`].
    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        let deadline = Instant::now() + TIMEOUT;
        while self.is_running() {
            assert!(Instant::now() < deadline, "{} hangs", self.description);
            std::thread::sleep(Duration::from_millis(1));
        }
        self.child.wait().unwrap()
    }

    /// Waits for the exit, asserts success, and returns the output.
    #[track_caller]
    pub fn wait_for_success(&mut self) -> String {
        let status = self.wait_for_exit();
        assert!(status.success(), "{}: {status}", self.description);
        self.read_output()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let output = self.read_output();
            let lines: Vec<_> = output.lines().collect();
            let last_lines = &lines[lines.len().saturating_sub(PRINTED_LINE_COUNT)..];
            eprintln!("--- {}\n{}", self.description, last_lines.join("\n"));
        }
    }
}
