//! Unmodified programs, each while every gateway is killed and replaced. None may reconnect.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{
    Namespace, Process, check_requirements, retry_on_interrupt, skip_test, wait_until,
};
use pumice_tun::TunStatus;

use crate::fixture::{CLIENT_IP, Network, OUTSIDE_SERVER_IP, PROGRAM, SERVER_PORT};
use crate::streams::build_payload;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

fn wait_for_listener(namespace: &Namespace) {
    let command_line = format!("ss -Hltn sport = {SERVER_PORT}");
    wait_until("the server listens", || {
        !namespace.run(&command_line).is_empty()
    });
}

/// Waits until the gateways, which are new, have forwarded `count` packets.
fn wait_for_packets(network: &Network, count: u64) {
    wait_until("packets are forwarded", || {
        network.sum_statuses(|status| status.packets_forwarded) >= count
    });
}

/// Debian keeps the server's programs out of `PATH`.
fn find_postgresql_directory() -> Option<PathBuf> {
    let versions = fs::read_dir("/usr/lib/postgresql")
        .into_iter()
        .flatten()
        .flatten();
    let directories = versions.map(|version| version.path().join("bin"));
    directories
        .filter(|path| path.join("initdb").exists())
        .max()
}

#[test]
fn pgbench_keeps_open_transactions_and_an_idle_pool() {
    let Some(mut network) = Network::start(&["pgbench", "psql", "ss"]) else {
        return;
    };
    let Some(programs) = find_postgresql_directory() else {
        return skip_test("the PostgreSQL server is not installed");
    };
    let data_directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::chown(&data_directory, Some(NOBODY), Some(NOBODY)).unwrap();
    let start_server_program = |name: &str, arguments: &str| {
        let mut command = Command::new(programs.join(name));
        command
            .args(arguments.split_whitespace())
            .env("PGDATA", data_directory.path());
        (network.backend).spawn(command.current_dir(&data_directory).uid(NOBODY).gid(NOBODY))
    };
    start_server_program("initdb", "--username postgres --no-sync --locale C").wait_for_success();
    fs::write(
        data_directory.path().join("pg_hba.conf"),
        "host all all all trust\n",
    )
    .unwrap();
    let settings =
        format!("-h * -p {SERVER_PORT} -F -c unix_socket_directories= -c log_connections=on");
    let mut server = start_server_program("postgres", &settings);
    server.wait_for_output("ready to accept connections");
    let agents = network.start_agents();
    let local = format!("-U postgres -h 127.0.0.1 -p {SERVER_PORT}");
    let remote = "postgresql://postgres@192.0.2.1:80/postgres";
    network
        .client
        .run(&format!("pgbench {remote} --initialize"));
    let run_query = |network: &Network, query: &str| {
        let mut command = Command::new("psql");
        command
            .args(local.split_whitespace())
            .args(["-XAtc", query]);
        network
            .backend
            .spawn(&mut command)
            .wait_for_success()
            .trim()
            .to_owned()
    };
    run_query(&network, "create table results (pid int)");

    // The first client of a script would block the others of its thread, so each has its own.
    let gate_path = network.get_path("gate");
    let wait_for_gate = format!("\\shell timeout 90 sh {}.sh\n", gate_path.display());
    fs::write(
        gate_path.with_extension("sh"),
        format!("until [ -e {} ]; do sleep 0.1; done", gate_path.display()),
    )
    .unwrap();
    let insert = "insert into results values (pg_backend_pid());\n";
    let start_clients = |name: &str, script: String| {
        let path = network.get_path(name);
        fs::write(&path, script).unwrap();
        (network.client).start(&format!(
            "pgbench {remote} -n -c 8 -j 8 -t 1 -f {}",
            path.display()
        ))
    };
    let waiting_clients = [
        start_clients("idle.sql", format!("{insert}{wait_for_gate}{insert}")),
        start_clients(
            "open.sql",
            format!("begin;\n{insert}{wait_for_gate}{insert}commit;\n"),
        ),
    ];
    let mut busy_clients = network
        .client
        .start(&format!("pgbench {remote} -n -c 4 -T 600 --rate 300"));
    let list_sessions = "select string_agg(pid || ':' || client_port, ' ' order by pid) \
                         from pg_stat_activity where application_name = 'pgbench'";
    let count_history = |network: &Network| -> u64 {
        run_query(network, "select count(*) from pgbench_history")
            .parse()
            .unwrap()
    };
    wait_until("all clients are connected", || {
        let query = "select count(*) from pg_stat_activity where query like 'insert into results%'";
        run_query(&network, query) == "16" && count_history(&network) > 50
    });
    let sessions = run_query(&network, list_sessions);
    assert_eq!(sessions.split(' ').count(), 20);

    network.replace_gateways(&agents);
    let history_count = count_history(&network);
    wait_until("transactions continue", || {
        count_history(&network) > history_count + 100
    });
    assert_eq!(run_query(&network, list_sessions), sessions);
    assert!(busy_clients.is_running() && !busy_clients.read_output().contains("abort"));
    fs::write(gate_path, "").unwrap();
    for mut clients in waiting_clients {
        assert!(clients.wait_for_success().contains("processed: 8/8"));
    }
    assert_eq!(
        run_query(
            &network,
            "select count(*), count(distinct pid) from results"
        ),
        "32|16"
    );
    server.send_signal(Signal::INT);
    server.wait_for_success();
}

#[test]
fn mosquitto_broker_sends_first_after_eviction() {
    let programs = ["mosquitto", "mosquitto_sub", "mosquitto_pub"];
    let Some(mut network) = Network::start_with(&programs, |config| {
        config.cache.idle_timeout = Duration::from_secs(1).into();
    }) else {
        return;
    };
    let config_path = network.get_path("mosquitto.conf");
    let config = format!("listener {SERVER_PORT}\nallow_anonymous true\nuser root\nlog_type all\n");
    fs::write(&config_path, config).unwrap();
    let mut broker = network
        .backend
        .start(&format!("mosquitto -c {}", config_path.display()));
    broker.wait_for_output("running");
    let agents = network.start_agents();
    let mut subscriber = (network.client)
        .start("mosquitto_sub -h 192.0.2.1 -p 80 -i device -q 1 -t news -k 3600 -C 4");
    broker.wait_for_output("Sending SUBACK to device");
    for number in 1..=4 {
        if number % 2 == 0 {
            network.replace_gateways(&agents);
        }
        wait_until("the caches are empty", || {
            network.sum_statuses(|status| status.gauges["cache.flows"]) == 0
        });
        (network.backend).run(&format!(
            "mosquitto_pub -p {SERVER_PORT} -q 1 -t news -m {number}"
        ));
        wait_until("the subscriber has acknowledged", || {
            broker
                .read_output()
                .matches("Received PUBACK from device")
                .count()
                == number
                || !subscriber.is_running()
        });
    }
    assert_eq!(subscriber.wait_for_success(), "1\n2\n3\n4\n");
    assert_eq!(broker.read_output().matches(" as device ").count(), 1);
}

#[test]
fn curl_completes_a_large_tls_download() {
    let Some(mut network) = Network::start(&["curl", "openssl", "ss"]) else {
        return;
    };
    let payload = build_payload(128 << 20);
    fs::write(network.get_path("payload"), &payload).unwrap();
    let start_here = |namespace: &Namespace, command_line: &str| {
        let mut words = command_line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        namespace.spawn(command.args(words).current_dir(&network.directory))
    };
    let request = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem \
                   -subj /CN=web -addext subjectAltName=IP:192.0.2.1";
    start_here(&network.backend, request).wait_for_success();
    let serve =
        format!("openssl s_server -WWW -accept {SERVER_PORT} -key key.pem -cert certificate.pem");
    let _server = start_here(&network.backend, &serve);
    wait_for_listener(&network.backend);
    let agents = network.start_agents();
    // The download cannot end while the test withholds reads from this pipe.
    let pipe_path = network.get_path("download");
    network
        .client
        .run(&format!("mkfifo {}", pipe_path.display()));
    let download = "curl --silent --show-error --noproxy * --cacert certificate.pem --output download \
                    --write-out %{num_connects} https://192.0.2.1:80/payload";
    let mut client = start_here(&network.client, download);
    let (finish_sender, finish_receiver) = std::sync::mpsc::channel::<()>();
    let reader = std::thread::spawn(move || {
        let (mut pipe, mut received) = (fs::File::open(pipe_path).unwrap(), Vec::new());
        while received.len() < 64 << 20
            && finish_receiver
                .recv_timeout(Duration::from_millis(5))
                .is_err()
        {
            (&mut pipe)
                .take(1 << 16)
                .read_to_end(&mut received)
                .unwrap();
        }
        let _ = finish_receiver.recv();
        pipe.read_to_end(&mut received).unwrap();
        received
    });
    wait_for_packets(&network, 2000);
    network.replace_gateways(&agents);
    finish_sender.send(()).unwrap();
    drop(finish_sender);
    assert_eq!(client.wait_for_success(), "1");
    assert!(reader.join().unwrap() == payload);
}

#[test]
fn iperf3_runs_in_both_directions() {
    run_iperf3("");
    run_iperf3("--reverse");
}

#[test]
fn iperf3_runs_in_both_directions_at_once() {
    run_iperf3("--bidir");
}

fn run_iperf3(direction: &str) {
    let is_bidirectional = direction == "--bidir";
    let Some(mut network) = Network::start(&["iperf3", "ss"]) else {
        return;
    };
    let mut server = network.backend.start(&format!(
        "iperf3 --server --one-off --port {SERVER_PORT} --forceflush"
    ));
    wait_for_listener(&network.backend);
    // `--bidir` pairs its data connections by the order of `accept`, which only one path preserves.
    if is_bidirectional {
        network.cluster.kill_gateway(1).unwrap();
    }
    let agents = network.start_agents();
    let options = "--port 80 --bitrate 100M --time 600 --interval 0.5 --forceflush";
    let mut client = network
        .client
        .start(&format!("iperf3 --client 192.0.2.1 {options} {direction}"));
    let wait_for_data = |receiver: &mut Process| {
        let start = receiver.read_output().len();
        wait_until("an interval has data", || {
            assert!(receiver.is_running());
            let output = receiver.read_output();
            (output[start..].lines()).any(|line| line.contains("MBytes") && !line.contains("[TX-"))
        });
    };
    wait_for_packets(&network, 2000);
    if is_bidirectional {
        (network.gateways.call(|| network.cluster.restart_gateway(1))).unwrap();
    }
    network.replace_gateways(&agents);
    for _ in 0..2 {
        if direction != "--reverse" {
            wait_for_data(&mut server);
        }
        if !direction.is_empty() {
            wait_for_data(&mut client);
        }
    }
    // The control connection and the data connections.
    let expected_count = if is_bidirectional { 3 } else { 2 };
    let TunStatus {
        flows,
        active_flows,
        ..
    } = agents[1].get_status();
    assert_eq!((flows, active_flows), (expected_count, expected_count));
    assert!(client.is_running() && server.is_running());
}

#[test]
fn outbound_connection_keeps_its_public_tuple() {
    let Some(mut network) = Network::start(&["curl"]) else {
        return;
    };
    let server_options =
        format!("--bind {CLIENT_IP}:7500 --inner-address {OUTSIDE_SERVER_IP} --accept 443");
    let client_options = format!(
        "{} --route {OUTSIDE_SERVER_IP}",
        network.get_credential_option("backend")
    );
    let agents = [
        network.start_agent(&network.client, "server0", &server_options),
        network.start_agent(&network.backend, "client0", &client_options),
    ];
    let listener = network
        .client
        .call(|| TcpListener::bind((OUTSIDE_SERVER_IP, 443)))
        .unwrap();
    let mut client = (network.backend).start(&format!(
        "curl --silent --no-buffer --noproxy * http://{OUTSIDE_SERVER_IP}:443/"
    ));
    let mut server = crate::fixture::accept_stream(&listener);
    let public_address = server.peer_addr().unwrap();
    assert_eq!(public_address.ip().to_string(), "203.0.113.1");
    let mut request = Vec::new();
    while !request.ends_with(b"\r\n\r\n") {
        assert_eq!((&server).take(1).read_to_end(&mut request).unwrap(), 1);
    }
    writeln!(server, "HTTP/1.0 200 OK\r\n\r\nbefore {public_address}").unwrap();
    client.wait_for_output("before");
    network.replace_gateways(&agents);
    // The kernel matches on the tuple, so this socket hears from no other public address.
    writeln!(server, "after {}", server.peer_addr().unwrap()).unwrap();
    server.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(retry_on_interrupt(|| server.read(&mut [0])).unwrap(), 0);
    assert_eq!(
        client.wait_for_success(),
        format!("before {public_address}\nafter {public_address}\n")
    );
    assert_eq!(agents[0].get_status().flows, 1);
}

#[test]
fn postgresql_guide_runs_as_written() {
    if !check_requirements(&["pgbench", "runuser", "unshare"]) {
        return;
    } else if find_postgresql_directory().is_none() {
        return skip_test("the PostgreSQL server is not installed");
    }
    let output = run_guide("postgresql.md");
    assert_eq!(
        output.matches("number of failed transactions: 0 ").count(),
        2
    );
    assert!(output.contains("restored_flows="), "{output}");
}

#[test]
fn cloud_guide_runs_as_written() {
    if check_requirements(&["curl", "python3", "unshare"]) {
        let output = run_guide("clouds.md");
        assert_eq!(
            output.matches("hello from the group").count(),
            2,
            "{output}"
        );
    }
}

#[test]
fn egress_guide_runs_as_written() {
    if check_requirements(&["curl", "python3", "unshare"]) {
        let output = run_guide("first-egress.md");
        assert!(output.contains("203.0.113.32 - -"), "{output}");
        assert_eq!(output.matches("200 1\n").count(), 1, "{output}");
        assert_eq!(output.matches("200 0\n").count(), 7, "{output}");
    }
}

/// Runs the shell blocks of a page under `docs/` in new namespaces, and returns their output.
fn run_guide(name: &str) -> String {
    let guide_path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../docs")
        .join(name);
    let guide = fs::read_to_string(guide_path).unwrap();
    let blocks = guide
        .split("```sh\n")
        .skip(1)
        .map(|rest| rest.split_once("```").unwrap().0);
    let script = format!(
        "mount -t tmpfs tmpfs /run; PATH=\"$1:$PATH\"\n{}",
        blocks.collect::<String>()
    );
    let mut command = Command::new("unshare");
    command.args([
        "--net",
        "--mount",
        "--pid",
        "--kill-child",
        "bash",
        "-ec",
        &script,
        "guide",
    ]);
    command
        .arg(Path::new(PROGRAM).parent().unwrap())
        .env_remove("PUMICE_LOG");
    let directory = tempfile::tempdir().unwrap();
    Process::spawn(command.current_dir(&directory)).wait_for_success()
}
