//! What the metrics and `pumice key` say of dead backends' keys, and of a gateway without peers.

use std::process::Command;

use pumice_io::PortReservation;
use pumice_node::keys::{KeyNames, load_keys};
use pumice_testbed::{Process, wait_until};

use crate::echo::*;
use crate::fixture::{Fixture, PROGRAM, SERVICE_ADDRESS, Server};
use crate::monitoring::{fetch_metrics, run_command, wait_for_metric};

#[track_caller]
fn run_commands(fixture: &Fixture, commands: &[&str]) {
    for arguments in commands {
        let output = run_command(fixture, 0, arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
}

#[track_caller]
fn assert_output_contains(fixture: &Fixture, arguments: &str, expected: &str) {
    let output = run_command(fixture, 0, arguments);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && text.contains(expected),
        "{arguments}: {output:?}"
    );
}

fn format_series(key_id: &str) -> String {
    format!(r#"pumice_key_backups{{key_id="{key_id}"}}"#)
}

#[test]
fn retired_key_of_a_dead_backend_is_not_missing() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let _sockets = server.open_connection(proxy);
    wait_for_metric(&fixture, 0, &format_series("0"), 1.0);
    serve.kill();
    let retire = "key retire --endpoint-count 0 --wait 80s";
    run_commands(
        &fixture,
        &[
            "key add --cluster-secret",
            "reload",
            "key activate",
            "reload",
            retire,
            "reload",
        ],
    );
    wait_until("the metrics to lack key 1", || {
        !fetch_metrics(&fixture, 0).contains_key(&format_series("1"))
    });
    let metrics = fetch_metrics(&fixture, 0);
    assert_eq!(
        ["0", "unknown"].map(|id| metrics[&format_series(id)]),
        [0.0; 2]
    );
}

#[test]
fn gateway_without_running_peers_completes_a_rotation() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    run_commands(
        &fixture,
        &["key add --cluster-secret", "reload", "key activate"],
    );
    let (peer_ports, path) = (
        PortReservation::acquire().unwrap(),
        fixture.cluster.get_config_path(0),
    );
    let credential = fixture.issue_credential();
    let endpoint_configs =
        [Some(credential.as_path()), None].map(|path| fixture.create_config(path));
    fixture.cluster.kill_gateway(0).unwrap();
    let peer_address = peer_ports.get_address([127, 0, 0, 1]);
    (fixture
        .cluster
        .edit_configs(|config| config.peers = vec![peer_address]))
    .unwrap();
    let _gateway = Process::spawn(
        Command::new(PROGRAM)
            .args(["gateway", "--config"])
            .arg(&path),
    );
    let [backend_config, client_config] = endpoint_configs;
    let _backend = start_echo_backend(&runtime, backend_config);
    let client = start_endpoint(&runtime, client_config);
    let mut streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 5);

    let key_path = path.with_file_name("keys.toml");
    let [current, previous] = KeyNames::new(&load_keys(&key_path).unwrap())
        .secrets
        .try_into()
        .unwrap();
    wait_for_metric(&fixture, 0, &format_series("0"), 5.0);
    assert_eq!(fetch_metrics(&fixture, 0)[&format_series("unknown")], 0.0);
    let expected = format!("uses secret {current} and accepts {previous}; 5 backups under older");
    assert_output_contains(&fixture, "key status", &expected);
    assert_output_contains(&fixture, "status", &format!(" {current}*,{previous},1 "));

    let mut command = Command::new(PROGRAM);
    command
        .args(["credential", "renew", "--keys"])
        .args([key_path, credential]);
    Process::spawn(&mut command).wait_for_success();
    run_commands(&fixture, &["key retire --endpoint-count 1 --wait 80s"]);
    assert_output_contains(&fixture, "reload", &format!("Keys: {current}*."));
    let metrics = fetch_metrics(&fixture, 0);
    assert_eq!(
        ["0", "unknown"].map(|id| metrics[&format_series(id)]),
        [5.0, 0.0]
    );
    assert_echoes(&runtime, &mut streams);
}
