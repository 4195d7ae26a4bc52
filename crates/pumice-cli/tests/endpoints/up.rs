//! `pumice up`, used as its output says.

use std::path::Path;
use std::process::Command;

use pumice_io::Signal;
use pumice_testbed::Process;

use crate::fixture::*;

#[test]
fn printed_commands_carry_a_connection_through_killed_gateways() {
    let (directory, server) = (tempfile::tempdir().unwrap(), Server::bind());
    let mut up = Process::spawn(
        Command::new(PROGRAM)
            .args([
                "up",
                "--gateways",
                "2",
                "--restart-delay",
                "0s",
                "--directory",
            ])
            .arg(directory.path().join("with space")),
    );
    up.wait_for_line("Ctrl-C");
    let run_printed_command = |name: &str, printed: &str, replacement: &str| {
        let output = up.read_output();
        let line = output
            .lines()
            .find(|line| line.contains(&format!(" {name} --config")));
        let script = format!("exec {}", line.unwrap().replace(printed, replacement));
        Process::spawn(
            Command::new("sh")
                .args(["-c", &script])
                .env("PUMICE_LOG", "info"),
        )
    };
    let _serve = run_printed_command("serve", "127.0.0.1:8000", &server.address.to_string());
    let connect = run_printed_command("connect", "--listen 8080", "--listen 0");
    let (client, accepted) = server.open_connection(read_listen_address(&connect));

    for start_count in 1..=2 {
        let script = format!("kill -KILL {}", up.wait_for_nth_line(", pid ", start_count));
        assert!(
            Command::new("sh")
                .args(["-c", &script])
                .status()
                .unwrap()
                .success()
        );
        assert_connected(&client, &accepted);
        up.wait_for_nth_line(", pid ", start_count + 2);
    }
    assert_connected(&client, &accepted);

    up.send_signal(Signal::INT);
    assert!(up.wait_for_exit().success());
    let process_id = up.wait_for_nth_line(", pid ", 4);
    assert!(!Path::new("/proc").join(process_id).exists());
}

#[test]
fn directory_with_files_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("client.toml"), "").unwrap();
    let mut up = Process::spawn(
        Command::new(PROGRAM)
            .args(["up", "--directory"])
            .arg(directory.path()),
    );
    assert_eq!(up.wait_for_exit().code(), Some(2));
    up.wait_for_line("the directory is not empty");
}
