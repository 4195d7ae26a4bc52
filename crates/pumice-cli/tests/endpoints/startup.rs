//! An endpoint that starts before the things that it depends on.

use std::process::Command;

use pumice_testbed::{Namespace, Process, check_requirements};

use crate::fixture::*;

#[test]
fn proxy_waits_for_its_gateway_name_to_resolve() {
    if !check_requirements(&["unshare", "mount"]) {
        return;
    }
    // No name server is reachable from here.
    let namespace = Namespace::create("late-name");
    let _guard = namespace.enter();
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let gateway = fixture.cluster.get_data_addresses()[0];
    let hosts = tempfile::NamedTempFile::new().unwrap();
    let script = format!(
        "mount --bind {} /etc/hosts && \
         exec {PROGRAM} connect --listen 0 --to {SERVICE_ADDRESS} --gateway gateways.test:{}",
        hosts.path().display(),
        gateway.port()
    );
    let connect = Process::spawn(Command::new("unshare").args(["--mount", "sh", "-c", &script]));
    connect.wait_for_line("cannot resolve a gateway name");
    std::fs::write(&hosts, format!("{} gateways.test\n", gateway.ip())).unwrap();
    let (client, accepted) = server.open_connection(read_listen_address(&connect));
    assert_connected(&client, &accepted);
}

#[test]
fn outside_proxy_is_ready_only_once_a_gateway_answers() {
    let mut fixture = Fixture::start(1);
    let gateway = fixture.cluster.get_data_addresses()[0];
    fixture.cluster.kill_gateway(0).unwrap();
    let arguments = format!("connect --listen 0 --to {SERVICE_ADDRESS} --gateway {gateway}");
    let connect = Process::spawn(
        Command::new(PROGRAM)
            .args(arguments.split(' '))
            .env("PUMICE_LOG", "info"),
    );
    connect.wait_for_line("no gateway has answered yet");
    assert!(!connect.read_output().contains("is ready"));
    fixture.cluster.restart_gateway(0).unwrap();
    connect.wait_for_line("the endpoint is ready");
}
