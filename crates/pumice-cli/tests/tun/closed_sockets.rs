//! The data of closed sockets in an outage that lasts longer than Linux retransmits it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use pumice_testbed::{expect_failure, wait_until};

use crate::fixture::{Network, SERVER_PORT, SERVICE_IPV4, SERVICE_IPV6};
use crate::restart::add_stateful_firewalls;
use crate::streams::{build_payload, exchange_messages};

/// With `tcp_orphan_retries` of 4, the first timeout after 6.2 s ends a closed socket.
const ORPHAN_RETRY_COUNT: &str = "4";
/// It includes the next timeout too.
const OUTAGE_DURATION: Duration = Duration::from_secs(15);

fn start_network() -> Option<Network> {
    let network = Network::start(&["nft", "ss"])?;
    add_stateful_firewalls(&network);
    for host in [&network.client, &network.backend] {
        host.set_sysctl("net/ipv4/tcp_orphan_retries", ORPHAN_RETRY_COUNT);
    }
    Some(network)
}

fn read_message(mut reader: &TcpStream) -> Result<Vec<u8>, std::io::ErrorKind> {
    let mut message = Vec::new();
    let result = reader.read_to_end(&mut message);
    result.map(|_| message).map_err(|error| error.kind())
}

#[test]
fn closed_socket_keeps_its_data_for_longer_than_linux_would() {
    let Some(network) = start_network() else {
        return;
    };
    let (_agents, listener) = (network.start_agents(), network.listen());
    let mut transfers = Vec::new();
    for (address, length) in [(SERVICE_IPV4, 8), (SERVICE_IPV6, 20_000)] {
        let [(client, server), other] = [(); 2].map(|()| network.open_pair(&listener, address));
        for (writer, reader) in [(server, client), other] {
            exchange_messages(&writer, &reader);
            transfers.push((writer, reader, build_payload(length)));
        }
    }
    let (_plain_client, mut plain_server) =
        network.open_pair(&listener, &format!("10.9.2.2:{SERVER_PORT}"));
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let write_and_close = |(mut writer, reader, message): (TcpStream, TcpStream, Vec<u8>)| {
        writer.write_all(&message).unwrap();
        (reader, message)
    };
    let readers: Vec<_> = transfers.into_iter().map(write_and_close).collect();
    plain_server.write_all(b"response").unwrap();
    drop(plain_server);
    std::thread::sleep(OUTAGE_DURATION);
    wait_until("Linux has dropped the socket without an agent", || {
        network.backend.run("ss -Htn dst 10.9.1.2").is_empty()
    });
    network.router.enable_forwarding();
    for (reader, message) in readers {
        let result = read_message(&reader).map(|received| received == message);
        assert_eq!(result, Ok(true), "{} bytes", message.len());
    }
}

#[test]
fn known_issue_closed_socket_keeps_its_data_while_no_agent_runs() {
    const MESSAGE: &str = "the response was lost";
    let Some(network) = start_network() else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    agent.process.kill();
    server.write_all(b"response").unwrap();
    drop(server);
    let _ = (0..60).any(|_| {
        std::thread::sleep(Duration::from_millis(500));
        network.backend.run("ss -Htn").is_empty()
    });
    agent.restart(&network.backend);
    let result = read_message(&client);
    expect_failure(MESSAGE, || {
        assert_eq!(result, Ok(b"response".to_vec()), "{MESSAGE}")
    });
}
