//! Commands whose reader has closed their standard output, as `head` does, or has stalled.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;

use pumice_io::{Signal, send_signal};
use pumice_testbed::{wait_for_value, wait_until};

use crate::{build_command, create_cluster_directory};

#[track_caller]
pub fn expect_quiet_exit(directory: &Path, arguments: &str) {
    // A child of another test may briefly inherit the reader, so this shuts it down for all its holders.
    let (reader, writer) = UnixStream::pair().unwrap();
    reader.shutdown(Shutdown::Both).unwrap();
    let mut command = build_command(directory, arguments);
    command.env("TMPDIR", directory);
    let output = (command.stdout(OwnedFd::from(writer)).output()).unwrap();
    let result = (
        output.status.signal(),
        String::from_utf8_lossy(&output.stderr),
    );
    assert_eq!(
        result,
        (Some(Signal::PIPE.as_raw()), "".into()),
        "{arguments}"
    );
}

#[test]
fn commands_end_by_sigpipe_without_a_message() {
    let directory = create_cluster_directory();
    for arguments in [
        "sim",
        "sim --trace",
        "sim --count 4 --marks",
        "completions bash",
        "init other",
        "config check --config gateway.toml",
        "credential issue --id 7 --address 10.0.0.7 --output credential.toml",
    ] {
        expect_quiet_exit(directory.path(), arguments);
    }
}

#[test]
fn trace_ends_when_its_pipe_is_closed_after_one_line() {
    // This trace is much longer than the buffer of a pipe.
    let mut command = build_command(Path::new("."), "sim --seed 7 --trace");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next();
    assert!(!first_line.unwrap().unwrap().is_empty());
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.signal(), Some(Signal::PIPE.as_raw()));
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
}

#[test]
fn local_cluster_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    expect_quiet_exit(directory.path(), "up");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn stalled_log_reader_does_not_prevent_an_exit() {
    let directory = create_cluster_directory();
    let config = "listen = '127.0.0.1:0'\nadmin = 'unix:admin.sock'\ndrain_timeout = '1s'";
    fs::write(directory.path().join("gateway.toml"), config).unwrap();
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 1024]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    for (file_name, expected_code) in [("gateway.toml", 0), ("missing.toml", 2)] {
        let mut command = build_command(directory.path(), &format!("gateway --config {file_name}"));
        let [stdout, stderr] = [(); 2].map(|()| OwnedFd::from(writer.try_clone().unwrap()));
        let mut child = (command
            .env("PUMICE_LOG", "info")
            .stdout(stdout)
            .stderr(stderr)
            .spawn())
        .unwrap();
        if expected_code == 0 {
            wait_until("the gateway runs", || {
                directory.path().join("admin.sock").exists()
            });
            send_signal(&mut child, Signal::TERM).unwrap();
        }
        let status = wait_for_value("the gateway exits", || child.try_wait().unwrap());
        assert_eq!(status.code(), Some(expected_code));
    }
}
