//! The data of closed sockets in an outage that lasts longer than Linux retransmits it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use pumice_testbed::{expect_failure, wait_until};

use crate::fixture::{Network, SERVER_PORT, SERVICE_IPV4, SERVICE_IPV6};
use crate::host::open_translated_flows;
use crate::restart::add_stateful_firewalls;
use crate::streams::{build_payload, exchange_messages};

/// With `tcp_orphan_retries` of 4, the first timeout after 6.2 s ends a closed socket.
const ORPHAN_RETRY_COUNT: &str = "4";
/// It includes the next timeout too.
const OUTAGE_DURATION: Duration = Duration::from_secs(15);

fn start_network() -> Option<Network> {
    start_network_with(ORPHAN_RETRY_COUNT)
}

fn start_network_with(orphan_retry_count: &str) -> Option<Network> {
    let network = Network::start(&["nft", "ss"])?;
    add_stateful_firewalls(&network);
    for host in [&network.client, &network.backend] {
        host.set_sysctl("net/ipv4/tcp_orphan_retries", orphan_retry_count);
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
fn agent_delivers_the_last_segment_of_a_socket_that_has_timed_out() {
    let Some(network) = start_network_with("1") else {
        return;
    };
    let _agents = network.start_agents();
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    wait_until("the client has acknowledged everything", || {
        pumice_io::get_send_queue_length(&server).unwrap() == 0
    });
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    // Too short for early ACKs to keep the socket.
    server.write_all(b"1").unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    drop(server);
    wait_until("the socket has timed out", || {
        network.backend.run("ss -Htn").is_empty()
    });
    // The agent checks the socket meanwhile.
    std::thread::sleep(Duration::from_secs(4));
    network.router.enable_forwarding();
    assert_eq!(read_message(&client), Ok(b"1".to_vec()));
}

/// Writes from both ends' translated sockets in an outage, and calls `end_writer` for each.
fn check_translated_writers(end_writer: fn(TcpStream) -> Option<TcpStream>, has_restart: bool) {
    /// The first timeout after 12.6 s ends a closed socket, 3 s after the agent's first ACK.
    const RETRY_COUNT: &str = "5";
    let Some(network) = start_network_with(RETRY_COUNT) else {
        return;
    };
    let (container, mut agents, pairs) = open_translated_flows(&network);
    container.set_sysctl("net/ipv4/tcp_orphan_retries", RETRY_COUNT);
    for host in [&network.client, &network.backend] {
        // Shorter than the late intervals between retransmissions, like the default.
        host.set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_last_ack", "3");
    }
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let start_transfer = |(index, (client, server)): (usize, (TcpStream, TcpStream))| {
        // The clients alternate between the host and the container.
        let (mut writer, reader) = match index & 2 {
            0 => (client, server),
            _ => (server, client),
        };
        let message = build_payload(if index & 4 == 0 { 8 } else { 20_000 });
        writer.write_all(&message).unwrap();
        (end_writer(writer), reader, message)
    };
    let transfers: Vec<_> = pairs.into_iter().enumerate().map(start_transfer).collect();
    std::thread::sleep(OUTAGE_DURATION);
    if has_restart {
        agents[0].restart(&network.client);
        agents[1].restart(&network.backend);
    }
    network.router.enable_forwarding();
    for (index, (_writer, reader, message)) in transfers.iter().enumerate() {
        let result = read_message(reader).map(|received| received == *message);
        assert_eq!(result, Ok(true), "flow {index} of {} bytes", message.len());
    }
}

#[test]
fn closed_socket_behind_the_hosts_nat_keeps_its_data() {
    check_translated_writers(|_| None, false);
}

/// The agent cannot tell that these sockets are open, and acknowledges bytes to them too.
#[test]
fn open_socket_behind_the_hosts_nat_keeps_its_data_through_a_restart_late_in_an_outage() {
    let shut_down = |writer: TcpStream| {
        writer.shutdown(Shutdown::Write).unwrap();
        Some(writer)
    };
    check_translated_writers(shut_down, true);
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

#[test]
fn known_issue_closed_socket_behind_the_hosts_nat_keeps_its_data_through_a_late_restart() {
    const MESSAGE: &str = "the response was lost";
    let Some(network) = start_network_with("5") else {
        return;
    };
    let (_container, [_client_agent, mut agent], mut pairs) = open_translated_flows(&network);
    let (client, mut server) = pairs.remove(0);
    agent.process.kill();
    server.write_all(b"response").unwrap();
    // A process that another test is spawning can hold the descriptor, and delay the FIN of a close.
    server.shutdown(Shutdown::Write).unwrap();
    drop(server);
    let list_closed_sockets = || network.backend.run("ss -Htno state fin-wait-1");
    wait_until("the socket's next timeout will end it", || {
        let text = list_closed_sockets();
        text.is_empty() || text.contains(",5)") || text.contains(",6)")
    });
    agent.restart(&network.backend);
    wait_until("the socket has ended", || list_closed_sockets().is_empty());
    // The reset that answers it ends the read at once.
    let _ = (&client).write_all(b"request");
    let result = read_message(&client);
    expect_failure(MESSAGE, || {
        assert_eq!(result, Ok(b"response".to_vec()), "{MESSAGE}")
    });
}
