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

/// Builds an lwIP client on the peer, whose boots all have one port and one initial sequence number.
/// Returns `None` if the test is skipped.
fn start_lwip_site(extra_config: &str) -> Option<Site> {
    let site = Site::start_with(&["cc", "nft"], extra_config)?;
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
    Some(site)
}

/// Boots the client, and kills it `uptime` after its greeting, which it acknowledges after up to 250 ms.
fn boot_and_kill_lwip(site: &Site, uptime: Duration) {
    let (mut first_boot, _input) = start_interactive(site, "./lwip_client");
    first_boot.wait_for_output("\n");
    std::thread::sleep(uptime);
    first_boot.kill();
    fs::remove_file(site.get_path("input")).unwrap();
}

/// Makes the router drop the client's segments that match `condition`, until its rules are flushed.
fn drop_lwip_segments(site: &Site, condition: &str) {
    site.router.run("nft add table ip lwip");
    (site.router).run("nft add chain ip lwip losses { type filter hook forward priority 0 ; }");
    (site.router).run(&format!(
        "nft add rule ip lwip losses ip saddr 10.9.2.2 {condition} drop"
    ));
}

/// Like [`boot_and_kill_lwip`], but the server is certain to resend its greeting.
fn kill_lwip_before_its_ack(site: &Site) {
    // Only the final ACK of the handshake passes.
    drop_lwip_segments(site, "tcp flags == ack numgen inc mod 1000 != 0");
    boot_and_kill_lwip(site, Duration::ZERO);
    site.router.run("nft flush ruleset");
}

#[test]
fn lwip_connection_survives() {
    if let Some(mut site) = start_lwip_site("") {
        let _backend = site.add_echo_backend(1, HostKind::Proxy);
        boot_and_kill_lwip(&site, Duration::from_secs(1));
        assert_session_survives(&mut site, "./lwip_client", str::to_owned);
    }
}

#[test]
fn lwip_client_that_reboots_before_its_delayed_ack_is_served() {
    if let Some(mut site) = start_lwip_site("") {
        let _backend = site.add_echo_backend(1, HostKind::Proxy);
        kill_lwip_before_its_ack(&site);
        // The next test has the RSTs after the first.
        drop_lwip_segments(&site, "tcp flags & rst == rst numgen inc mod 1000 != 0");
        assert_session_survives(&mut site, "./lwip_client", str::to_owned);
    }
}

/// The next boot answers each segment of the old connection with an RST and its SYN. All those RSTs have the
/// sequence number that its own handshake expects, so the second ends the handshake that the first allowed.
#[test]
fn second_reset_of_a_rebooted_lwip_client_ends_its_own_connection_as_on_linux() {
    for has_gateways in [false, true] {
        let Some(site) = start_lwip_site("holder_timeout = '5s'") else {
            return;
        };
        let _backend = has_gateways.then(|| site.add_echo_backend(1, HostKind::Proxy));
        let linux_server = site.router.add_host("server", 30);
        if !has_gateways {
            start_echo_server(&linux_server, 1);
            for command_line in [
                "ip address add 192.0.2.1 dev lo",
                "nft add table ip nat",
                "nft add chain ip nat ports { type filter hook prerouting priority raw ; }",
                "nft add rule ip nat ports tcp dport 80 tcp dport set 8000",
                "nft add chain ip nat replies { type filter hook output priority raw ; }",
                "nft add rule ip nat replies tcp sport 8000 tcp sport set 80",
            ] {
                linux_server.run(command_line);
            }
            site.router.run("ip route add 192.0.2.1 via 10.9.30.2");
        }
        kill_lwip_before_its_ack(&site);
        let (mut client, _input) = start_interactive(&site, "./lwip_client --delay");
        assert_eq!(client.wait_for_exit().code(), Some(1));
        // A failed `netconn_connect` or a greeting would have printed a line.
        assert_eq!(client.read_output(), "", "has_gateways={has_gateways}");
    }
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
