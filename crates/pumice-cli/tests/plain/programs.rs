//! Unmodified programs on a host with no agent, while every gateway is replaced.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use pumice_testbed::{Process, check_requirements, skip_test, wait_until};

use crate::fixture::*;

fn wait_for_listener(host: &InsideHost) {
    let command_line = format!("ss -Hltn sport = {SERVER_PORT}");
    wait_until("the server listens", || {
        !host.namespace.run(&command_line).is_empty()
    });
}

/// Starts `command_line` on the peer, and returns it with its standard input.
fn start_interactive(site: &Site, command_line: &str) -> (Process, fs::File) {
    site.start_program(&site.peer, "mkfifo input")
        .wait_for_success();
    fs::write(
        site.get_path("client.sh"),
        format!("exec {command_line} < input"),
    )
    .unwrap();
    let process = site.start_program(&site.peer, "sh client.sh");
    (process, fs::File::create(site.get_path("input")).unwrap())
}

/// Checks that each line comes back from the server, with new gateways before the later ones.
fn assert_session_survives(
    site: &mut Site,
    command_line: &str,
    format_request: fn(&str) -> String,
) {
    let (client, input) = start_interactive(site, command_line);
    assert_lines_echo(site, client, input, format_request);
}

/// Like [`assert_session_survives`], for a `client` that has been started.
fn assert_lines_echo(
    site: &mut Site,
    mut client: Process,
    mut input: fs::File,
    format_request: fn(&str) -> String,
) {
    for number in 0..3 {
        if number > 0 {
            site.replace_gateways();
        }
        let line = format!("line {number} {}", "x".repeat(3000));
        writeln!(input, "{}", format_request(&line)).unwrap();
        client.wait_for_output(&line);
    }
    drop(input);
    client.wait_for_success();
}

#[test]
fn demo_downloads_with_curl() {
    if check_requirements(&["curl", "python3", "unshare"]) {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/plain-demo");
        let output = Process::spawn(Command::new(script).arg(PROGRAM)).wait_for_success();
        assert!(
            output.contains("connections: 1") && output.contains("identical"),
            "{output}"
        );
    }
}

#[test]
fn ssh_session_survives() {
    let Some(mut site) = Site::start(&["ssh", "sshd", "ss"]) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Proxy);
    Process::spawn(
        Command::new("ssh-keygen")
            .args(["-t", "ed25519", "-N", "", "-f"])
            .arg(site.get_path("key")),
    )
    .wait_for_success();
    let key = site.get_path("key").display().to_string();
    let config = format!(
        "Port {SERVER_PORT}\nHostKey {key}\nAuthorizedKeysFile {key}.pub\nStrictModes no\nPidFile none\nForceCommand cat\n"
    );
    fs::write(site.get_path("sshd.conf"), config).unwrap();
    // The server insists on a directory under /run, so it gets a private one.
    let script = "mount -t tmpfs none /run && mkdir /run/sshd && exec \"$(command -v sshd)\" -d -f \"$PWD/sshd.conf\"";
    fs::write(site.get_path("server.sh"), script).unwrap();
    let _server = site.start_program(&backend.namespace, "unshare --mount sh server.sh");
    wait_for_listener(&backend);
    assert_session_survives(
        &mut site,
        "ssh -T -F none -i key -p 80 -o StrictHostKeyChecking=no -o UserKnownHostsFile=hosts 192.0.2.1",
        str::to_owned,
    );
}

#[test]
fn psql_session_survives() {
    let Some(mut site) = Site::start(&["psql", "pg_ctlcluster"]) else {
        return;
    };
    let (backend, data) = (
        site.add_backend(1, HostKind::Tun),
        tempfile::tempdir().unwrap(),
    );
    std::os::unix::fs::chown(&data, Some(65_534), None).unwrap();
    let script = format!(
        "PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -n 1):$PATH; initdb -U postgres --no-sync --locale C . \
         && echo host all all {}/32 trust > pg_hba.conf && exec postgres -D . -h '*' -p {SERVER_PORT} -k ''",
        PEER_IPS[0]
    );
    let mut server = backend.namespace.spawn(
        Command::new("sh")
            .args(["-c", &script])
            .current_dir(&data)
            .uid(65_534),
    );
    server.wait_for_output("ready to accept connections");
    assert_session_survives(
        &mut site,
        "psql -XAt postgresql://postgres@192.0.2.1:80",
        |text| format!("select '{text}';"),
    );
    server.send_signal(pumice_io::Signal::INT);
    server.wait_for_success();
}

/// Boots an lwIP client, and kills it `uptime` after its greeting. The next boot reuses its port and its
/// initial sequence number. Returns `None` if the test is skipped.
fn boot_and_kill_lwip(extra_config: &str, uptime: Duration) -> Option<(Site, InsideHost)> {
    let site = Site::start_with(&["cc"], extra_config)?;
    if !Path::new("/usr/include/lwip").exists() {
        skip_test("liblwip-dev is not installed");
        return None;
    }
    fs::write(
        site.get_path("lwip_client.c"),
        include_str!("lwip_client.c"),
    )
    .unwrap();
    let compile = "cc -Wall -Wextra -Werror -fanalyzer -isystem /usr/include/lwip lwip_client.c -llwip -o lwip_client";
    site.start_program(&site.peer, compile).wait_for_success();
    site.peer.enable_forwarding();
    for command_line in [
        "ip tuntap add lwip0 mode tun",
        "ip link set lwip0 up",
        "ip route add 10.9.2.2 dev lwip0",
    ] {
        site.peer.run(command_line);
    }
    site.router
        .run(&format!("ip route add 10.9.2.2 via {}", PEER_IPS[0]));
    let backend = site.add_echo_backend(1, HostKind::Proxy);
    let (mut first_boot, _input) = start_interactive(&site, "./lwip_client");
    first_boot.wait_for_output("1 127.0.0.1");
    std::thread::sleep(uptime);
    first_boot.kill();
    fs::remove_file(site.get_path("input")).unwrap();
    Some((site, backend))
}

#[test]
fn lwip_connection_survives() {
    // lwIP acknowledges the greeting after up to 250 ms.
    if let Some((mut site, _backend)) = boot_and_kill_lwip("", Duration::from_secs(1)) {
        assert_session_survives(&mut site, "./lwip_client", str::to_owned);
    }
}

/// A resent greeting can draw a second RST from the next boot, which matches that boot's own handshake.
#[test]
fn lwip_client_that_reboots_before_its_delayed_ack_is_served_or_reset() {
    let Some((mut site, _backend)) = boot_and_kill_lwip("holder_timeout = '5s'", Duration::ZERO)
    else {
        return;
    };
    let (mut client, mut input) = start_interactive(&site, "./lwip_client");
    // The write fails if the client has already exited at a reset.
    let _ = writeln!(input, "payload");
    wait_until("an echo or a reset", || {
        client.read_output().contains("payload") || !client.is_running()
    });
    if client.is_running() {
        return assert_lines_echo(&mut site, client, input, str::to_owned);
    }
    // Only an established connection may be reset, which fails a read or a write.
    assert_eq!(client.wait_for_exit().code(), Some(1));
    let output = client.read_output();
    assert!(
        !output
            .replace("failed: netconn_write", "")
            .contains("failed:"),
        "{output}"
    );
    fs::remove_file(site.get_path("input")).unwrap();
    assert_session_survives(&mut site, "./lwip_client", str::to_owned);
}

#[test]
fn mosquitto_broker_sends_first_to_an_idle_subscriber() {
    let Some(mut site) = Site::start(&["mosquitto", "mosquitto_sub", "mosquitto_pub"]) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Tun);
    fs::write(
        site.get_path("broker.conf"),
        format!("listener {SERVER_PORT}\nallow_anonymous true\nuser root\nlog_type all\n"),
    )
    .unwrap();
    let mut broker = site.start_program(&backend.namespace, "mosquitto -c broker.conf");
    broker.wait_for_output("running");
    let mut subscriber = site
        .peer
        .start("mosquitto_sub -h 192.0.2.1 -p 80 -i device -t news -k 3600 -C 1");
    broker.wait_for_output("Sending SUBACK to device");
    site.replace_gateways();
    backend.namespace.run(&format!(
        "mosquitto_pub -p {SERVER_PORT} -t news -m survived"
    ));
    assert_eq!(subscriber.wait_for_success(), "survived\n");
    assert_eq!(
        broker
            .read_output()
            .matches(&format!("New connection from {}", PEER_IPS[0]))
            .count(),
        1
    );
}

#[test]
fn iperf3_completes() {
    let Some(mut site) = Site::start(&["iperf3", "ss"]) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Tun);
    let mut server = backend.namespace.start(&format!(
        "iperf3 --server --one-off --port {SERVER_PORT} --forceflush"
    ));
    wait_for_listener(&backend);
    let mut client = site
        .peer
        .start("iperf3 --client 2001:db8:2::1 --port 80 --bitrate 50M --bytes 30M");
    server.wait_for_output("MBytes");
    site.replace_gateways();
    client.wait_for_success();
    server.wait_for_success();
}
