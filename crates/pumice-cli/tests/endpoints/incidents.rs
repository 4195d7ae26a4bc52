//! Five incidents, in each of which `pumice status` names the culprit and nothing else.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use pumice::Endpoint;
use pumice_config::{ExistingFile, PortRange};
use pumice_node::admin::ClusterStatus;
use pumice_node::keys::{generate_keys, save_keys};
use pumice_testbed::{FilterAction, LinkFilter, wait_for_value, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use crate::addresses::{Family, Network};
use crate::echo::*;
use crate::fixture::*;
use crate::monitoring::{fetch_metrics, run_command, wait_for_log, wait_for_metric};

const MAX_DIAGNOSIS_TIME: Duration = Duration::from_secs(30);

/// Opens 20 connections a second for at most two minutes, writes a byte to each, and keeps them.
fn start_load(runtime: &Runtime, client: Endpoint) {
    runtime.spawn(async move {
        let mut tasks = tokio::task::JoinSet::new();
        for client in std::iter::repeat_n(client, 2400) {
            tasks.spawn(async move {
                let mut stream = client.connect(SERVICE_ADDRESS).await?;
                stream.write_u8(1).await.map(|()| stream)
            });
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
}

fn fetch_status(fixture: &Fixture) -> ClusterStatus {
    serde_json::from_slice(&run_command(fixture, 0, "status --json").stdout).unwrap()
}

#[track_caller]
fn assert_diagnosis(fixture: &Fixture, kind: &str, subject: impl ToString) {
    let (start_time, subject) = (Instant::now(), subject.to_string());
    let problems = wait_for_value(kind, || {
        std::thread::sleep(Duration::from_millis(200));
        let status = fetch_status(fixture);
        (status
            .problems
            .iter()
            .any(|problem| problem.kind.to_string() == kind))
        .then_some(status.problems)
    });
    assert!(start_time.elapsed() < MAX_DIAGNOSIS_TIME);
    assert!(
        problems.iter().all(|problem| problem.subject == subject),
        "{problems:?}"
    );
    let text = String::from_utf8(run_command(fixture, 0, "status").stdout).unwrap();
    assert!(
        text.contains(&format!("problem: {kind} {subject}: ")),
        "{text}"
    );
    wait_for_metric(
        fixture,
        0,
        &format!(r#"pumice_problem{{kind="{kind}",subject="{subject}"}}"#),
        1.0,
    );
    assert!(include_str!("../../../../docs/runbook.md").contains(&format!("### `{kind}`")));
    println!("{kind} after {:?}", start_time.elapsed());
}

#[test]
fn exhausted_port_pool() {
    let mut fixture = Fixture::start_with(1, |config| config.public.ports = PortRange(1..=5));
    let (runtime, credential) = (create_runtime(), fixture.issue_credential());
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    start_load(
        &runtime,
        start_endpoint(&runtime, fixture.create_config(None)),
    );
    assert_diagnosis(&fixture, "ports_exhausted", SERVICE_ADDRESS);
    let output = run_command(
        &fixture,
        0,
        &format!("explain --from 192.0.0.8:1 --to {SERVICE_ADDRESS}"),
    );
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    wait_for_log(&fixture, 0, "cause=refusal.ports_exhausted flow=192.0.0.8:");
    let metrics = fetch_metrics(&fixture, 0);
    assert!(
        metrics[r#"pumice_service_refusals_total{service="web",reason="ports_exhausted"}"#] > 0.0
    );
    assert!(metrics[r#"pumice_service_connections_total{service="web"}"#] >= 5.0);
}

#[test]
fn closed_server_port() {
    let (mut fixture, runtime) = (Fixture::start(2), create_runtime());
    let (server, ports) = (
        Server::bind(),
        pumice_io::PortReservation::acquire().unwrap(),
    );
    let _proxies = [server.address, ports.get_address([127, 0, 0, 1])]
        .map(|address| fixture.spawn_serve(address, ""));
    start_load(
        &runtime,
        start_endpoint(&runtime, fixture.create_config(None)),
    );
    assert_diagnosis(&fixture, "not_listening", "endpoint 2");
}

#[test]
fn slow_backend() {
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    let _backends =
        [&network.cluster, &network.host].map(|site| site.start_backend(&mut network.fixture));
    let _filter = LinkFilter::start(&network.router, "10.9.1.2", |_| {
        FilterAction::Delay(Duration::from_millis(150))
    });
    start_load(
        &network.cluster.runtime,
        network
            .cluster
            .start_endpoint(network.fixture.create_config(None)),
    );
    assert_diagnosis(&network.fixture, "slow_backend", "endpoint 2");
    wait_for_metric(
        &network.fixture,
        0,
        r#"pumice_backend_handshake_seconds{endpoint_id="2"}"#,
        0.256,
    );
}

#[test]
fn backend_that_accepts_quickly_and_answers_slowly() {
    let (mut fixture, runtime) = (Fixture::start(2), create_runtime());
    let _backends = [0, 1100].map(|delay_millis| {
        let credential = fixture.issue_credential();
        let backend = start_endpoint(&runtime, fixture.create_config(Some(&credential)));
        let mut listener = backend.listen_service(SERVICE_NAME, 1).unwrap();
        runtime.spawn(async move {
            while let Ok(mut stream) = listener.accept().await {
                tokio::spawn(async move {
                    let request = stream.read_u8().await?;
                    tokio::time::sleep(Duration::from_millis(delay_millis)).await;
                    stream.write_u8(request).await
                });
            }
        });
        backend
    });
    start_load(
        &runtime,
        start_endpoint(&runtime, fixture.create_config(None)),
    );
    assert_diagnosis(&fixture, "slow_backend", "endpoint 2");
}

#[test]
fn loss_toward_one_gateway() {
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    let _backends = [(); 3].map(|()| network.host.start_backend(&mut network.fixture));
    let address: SocketAddr = network.fixture.cluster.get_data_addresses()[1];
    network.router.run(&format!(
        "nft table ip loss {{ chain drops {{ type filter hook forward priority 0 ; \
           ip daddr {} numgen random mod 10 < 3 drop ; }} ; }}",
        address.ip()
    ));
    assert_diagnosis(&network.fixture, "packet_loss", address);
}

#[test]
fn wrong_key_file() {
    for has_other_secret in [false, true] {
        let (mut fixture, runtime) = (Fixture::start(3), create_runtime());
        let credential = fixture.issue_credential();
        let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
        let (path, mut keys) = (fixture.cluster.get_config_path(2), generate_keys());
        if !has_other_secret {
            keys = pumice_gateway::ClusterKeys {
                numbered_keys: keys.numbered_keys,
                ..fixture.cluster.get_keys().clone()
            };
        }
        wait_for_metric(
            &fixture,
            0,
            r#"pumice_service_backends{service="web",state="active"}"#,
            1.0,
        );
        fixture.cluster.kill_gateway(2).unwrap();
        if has_other_secret {
            // Until it leaves the membership, the killed process is reported as silent, by its data address.
            wait_until("the killed gateway has left the cluster", || {
                fetch_status(&fixture).gateways.len() == 2
            });
        }
        let config = fixture.cluster.get_gateway_config_mut(2);
        config.key_file = path.with_file_name("other-keys.toml");
        save_keys(&config.key_file, &keys, ExistingFile::Refuse).unwrap();
        config.save(&path).unwrap();
        let faulty_gateway = if has_other_secret {
            config.get_control_address()
        } else {
            config.listen
        };
        if has_other_secret {
            // Only a configured peer is trusted to say that it has another secret.
            let path = fixture.cluster.get_config_path(0);
            let config = fixture.cluster.get_gateway_config_mut(0);
            config.peers = vec![faulty_gateway];
            config.save(&path).unwrap();
            assert!(run_command(&fixture, 0, "reload").status.success());
        }
        let mut command = std::process::Command::new(PROGRAM);
        let _gateway =
            pumice_testbed::Process::spawn(command.args(["gateway", "--config"]).arg(path));
        if has_other_secret {
            assert_diagnosis(&fixture, "wrong_key_file", faulty_gateway);
        } else {
            // Its numbered key seals nothing, so it serves.
            assert_diagnosis(&fixture, "settings_differ", "key_file");
        }
    }
}

fn scrape_endpoint(path: &std::path::Path) -> Option<String> {
    let (mut socket, mut text) = (UnixStream::connect(path).ok()?, String::new());
    socket
        .write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")
        .ok()?;
    socket.read_to_string(&mut text).ok().map(|_| text)
}

#[test]
fn proxies_export_totals_for_each_service() {
    let mut fixture = Fixture::start(1);
    let [serve_path, connect_path] = ["serve.sock", "connect.sock"]
        .map(|name| fixture.cluster.get_config_path(0).with_file_name(name));
    let options = format!(
        "connect --listen 0 --to {SERVICE_ADDRESS} --metrics unix:{}",
        connect_path.display()
    );
    let connect = fixture.spawn_endpoint(&options, None);
    let (proxy, server) = (read_listen_address(&connect), Server::bind());
    assert_refused(proxy);
    let _serve = fixture.spawn_serve(
        server.address,
        &format!("--metrics unix:{}", serve_path.display()),
    );
    let (client, accepted) = server.open_connection(proxy);
    assert_connected(&client, &accepted);
    let service = format!(r#"service="{SERVICE_ADDRESS}""#);
    for (path, expected) in [
        (
            &connect_path,
            format!(r#"pumice_agent_refusals_total{{{service},reason="no_backend"}} "#),
        ),
        (
            &connect_path,
            format!("pumice_agent_sent_bytes_total{{{service}}} "),
        ),
        (
            &serve_path,
            r#"pumice_agent_connections_total{service="10.0.0.1:1"} 1"#.into(),
        ),
        (&serve_path, "pumice_agent_ready 1".into()),
    ] {
        let text = wait_for_value("a scrape", || scrape_endpoint(path));
        assert!(text.contains(&expected), "{expected} is not in {text}");
    }
}

#[test]
fn every_gateway_exports_the_bytes_of_a_service() {
    let (mut fixture, server) = (Fixture::start(2), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let series = |name| format!(r#"pumice_service_{name}{{service="{SERVICE_NAME}"}}"#);
    for index in 0..2 {
        let backends =
            format!(r#"pumice_service_backends{{service="{SERVICE_NAME}",state="active"}}"#);
        crate::monitoring::wait_for_metric(&fixture, index, &backends, 1.0);
    }
    let (client, accepted) = server.open_connection(proxy);
    // The counts are in KiB, so a few repeated segments of this size change nothing.
    for (mut sender, mut receiver, write_count) in
        [(&client, &accepted, 32), (&accepted, &client, 96)]
    {
        for _ in 0..write_count {
            sender.write_all(&[7; 32]).unwrap();
            receiver.read_exact(&mut [0; 32]).unwrap();
        }
    }
    for index in 0..2 {
        for (name, expected) in [
            ("received_bytes_total", 1024.0),
            ("sent_bytes_total", 3072.0),
        ] {
            crate::monitoring::wait_for_metric(&fixture, index, &series(name), expected);
        }
    }
}

#[test]
fn address_of_an_ip_version_that_no_backend_has() {
    let address: std::net::SocketAddr = "[2001:db8:2::1]:80".parse().unwrap();
    let fixture = Fixture::start_with(1, |config| {
        config.services.truncate(1);
        config.services.push(config.services[0].clone());
        config.services[1].address = address;
        config.public.addresses.push(address.ip().into());
    });
    let path = fixture
        .cluster
        .get_config_path(0)
        .with_file_name("ipv4.toml");
    let status = std::process::Command::new(PROGRAM)
        .args(
            "credential issue --id 9 --address 10.0.0.9 --service web --output ipv4.toml"
                .split(' '),
        )
        .current_dir(path.parent().unwrap())
        .status();
    assert!(status.unwrap().success());
    let runtime = create_runtime();
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&path)));
    assert_diagnosis(&fixture, "address_refuses_clients", address);
}
