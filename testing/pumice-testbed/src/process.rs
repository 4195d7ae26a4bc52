//! A child process whose output is kept, and which is killed on drop.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use pumice_io::{Signal, kill_on_parent_exit, send_signal};
use tempfile::TempPath;

use crate::{TIMEOUT, wait_for_value, wait_until};

/// The end of the output that a failed test prints.
const PRINTED_LINE_COUNT: usize = 40;

/// A child process. A failing test prints the end of its output.
#[derive(Debug)]
pub struct Process {
    child: Child,
    description: String,
    output_path: PathBuf,
    /// Deletes the output on drop, unless the caller has named the file.
    temporary_output: Option<TempPath>,
}

impl Process {
    /// Starts `command`, which dies with the calling thread.
    pub fn spawn(command: &mut Command) -> Self {
        Self::spawn_without_fork(kill_on_parent_exit(command))
    }

    /// Starts a `command` that ends by itself. [`kill_on_parent_exit`] needs a `fork`, during which
    /// every page fault of this process waits, so frequent ones stall the endpoints that tests run in it.
    pub(crate) fn spawn_without_fork(command: &mut Command) -> Self {
        let output_file = tempfile::Builder::new().append(true).tempfile();
        let (file, path) = output_file.unwrap().into_parts();
        let description = format!("{command:?}");
        let mut process = Self::spawn_with_output(
            command.stdin(Stdio::null()).stdout(file),
            &description,
            &path,
        )
        .unwrap_or_else(|error| panic!("cannot start {description}: {error}"));
        process.temporary_output = Some(path);
        process
    }

    /// Like [`spawn`](Self::spawn), but redirects only standard error, to a new `output_path`.
    pub fn try_spawn(
        command: &mut Command,
        description: &str,
        output_path: &Path,
    ) -> io::Result<Self> {
        Self::spawn_with_output(kill_on_parent_exit(command), description, output_path)
    }

    fn spawn_with_output(
        command: &mut Command,
        description: &str,
        output_path: &Path,
    ) -> io::Result<Self> {
        let output_file = File::options()
            .create(true)
            .append(true)
            .open(output_path)?;
        output_file.set_len(0)?;
        Ok(Self {
            child: command.stderr(output_file).spawn()?,
            description: description.into(),
            output_path: output_path.into(),
            temporary_output: None,
        })
    }

    /// What messages call the process.
    pub fn get_description(&self) -> &str {
        &self.description
    }

    /// Standard input, if it is a pipe.
    pub fn get_input(&self) -> Option<&ChildStdin> {
        self.child.stdin.as_ref()
    }

    /// The process id.
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Standard output and standard error so far, interleaved.
    pub fn read_output(&self) -> String {
        let bytes = std::fs::read(&self.output_path).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// The last `line_count` lines of the output.
    pub fn read_last_lines(&self, line_count: usize) -> Vec<String> {
        let mut lines = Vec::from_iter(self.read_output().lines().map(String::from));
        lines.split_off(lines.len().saturating_sub(line_count))
    }

    /// The exit status, if the process has exited.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    /// Whether the process has not exited.
    pub fn is_running(&mut self) -> bool {
        self.poll_exit().is_none()
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&mut self, signal: Signal) {
        send_signal(&mut self.child, signal).unwrap();
        if signal == Signal::STOP {
            // The kernel wakes one thread, and the others keep running until that one gets a core.
            wait_until("every thread has stopped", || !self.has_runnable_thread());
        }
    }

    /// Whether a thread is running or in an interruptible sleep.
    fn has_runnable_thread(&self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.child.id()));
        (threads.into_iter().flatten().flatten())
            .filter_map(|thread| std::fs::read_to_string(thread.path().join("status")).ok())
            .any(|status| status.contains("State:\tR") || status.contains("State:\tS"))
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
            let last_lines = self.read_last_lines(PRINTED_LINE_COUNT);
            eprintln!("--- {}\n{}", self.description, last_lines.join("\n"));
        }
    }
}
