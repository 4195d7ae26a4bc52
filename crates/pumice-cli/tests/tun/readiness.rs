//! What an endpoint has set up when it tells the service manager that it is ready.

use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::process::Command;

use pumice_testbed::{Process, TIMEOUT, retry_on_interrupt};

use crate::fixture::{Network, PROGRAM, SERVICE_IPV4};

/// Starts the endpoint of `arguments` with a seed that never answers, and waits for its `READY=1`.
fn start_until_ready(network: &Network, arguments: &str) -> Process {
    let path = network.get_path("notify.sock");
    let manager = UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(TIMEOUT)).unwrap();
    let process = network.backend.spawn(
        Command::new(PROGRAM)
            .args(arguments.split_whitespace())
            .args(["--gateway", "10.9.3.2:1"])
            .env("NOTIFY_SOCKET", &path),
    );
    let mut message = [0; 64];
    let length = retry_on_interrupt(|| manager.recv(&mut message)).unwrap();
    assert_eq!(message[..length].trim_ascii(), b"READY=1");
    process
}

#[test]
fn agent_is_ready_once_its_address_exists() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let arguments = format!(
        "agent --route 192.0.2.1 --inner-address 192.0.0.9 --state-file {}",
        network.get_path("agent.state").display()
    );
    let _agent = start_until_ready(&network, &arguments);
    (network.backend.call(|| TcpListener::bind("192.0.0.9:80"))).unwrap();
}

#[test]
fn connect_is_ready_once_it_listens() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let arguments = format!("connect --listen 8080 --to {SERVICE_IPV4}");
    let _proxy = start_until_ready(&network, &arguments);
    (network
        .backend
        .call(|| TcpStream::connect("127.0.0.1:8080")))
    .unwrap();
}

#[test]
fn serve_is_ready_before_a_gateway_answers() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let credential = network.get_credential_option("backend");
    let arguments = format!("serve {credential} --service web --to 127.0.0.1:8000");
    assert!(start_until_ready(&network, &arguments).is_running());
}
