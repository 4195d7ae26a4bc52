//! The data of a closed socket behind the host's NAT, whose agent is down for a part of a long outage.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener};
use std::time::{Duration, Instant};

use pumice_io::Signal;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::Network;
use crate::host::open_translated_flows;
use crate::streams::{assert_reset, build_payload};

/// Linux retransmits after 0.2, 0.6, 1.4, 3.0, 6.2 and 12.6 s, and ends a closed socket after 25.4 s.
const ORPHAN_RETRY_COUNT: &str = "6";

/// Returns what the client reads of a response in an outage of `outage_duration`, or `None` if the test is
/// skipped. The first agent saves no bytes, and the second sees only the retransmission after 12.6 s.
fn read_response_after_one_retransmission(
    outage_duration: Duration,
) -> Option<Result<usize, ErrorKind>> {
    let network = Network::start(&["nft", "ss"])?;
    let backend = &network.backend;
    backend.set_sysctl("net/ipv4/tcp_orphan_retries", ORPHAN_RETRY_COUNT);
    let (_container, [_client_agent, mut agent], mut pairs) = open_translated_flows(&network);
    let (mut client, mut server) = pairs.remove(0);
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    // Without a process on the device, Linux may take the drops for local ones and not back off.
    agent.process.send_signal(Signal::STOP);
    let (message, start_time) = (build_payload(20_000), Instant::now());
    server.write_all(&message).unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    drop(server);
    wait_until("the socket has timed out five times", || {
        let text = backend.run("ss -Htno state fin-wait-1");
        text.contains(",5)") || text.contains(",6)")
    });
    agent.restart(backend);
    std::thread::sleep(outage_duration.saturating_sub(start_time.elapsed()));
    network.router.enable_forwarding();
    let mut received = Vec::new();
    let result = client.read_to_end(&mut received);
    assert!(message.starts_with(&received));
    Some(result.map_err(|error| error.kind()))
}

#[test]
fn closed_socket_behind_the_hosts_nat_keeps_its_data_if_a_new_agent_sees_one_retransmission() {
    if let Some(result) = read_response_after_one_retransmission(Duration::from_secs(20)) {
        assert_eq!(result, Ok(20_000));
    }
}

/// One retransmission does not show `SND.UNA`, without which an early ACK could discard a live socket's data.
#[test]
fn peer_is_reset_if_linux_ends_a_closed_socket_of_which_a_new_agent_saw_one_retransmission() {
    if let Some(result) = read_response_after_one_retransmission(Duration::from_secs(30)) {
        assert_eq!(result, Err(ErrorKind::ConnectionReset));
    }
}

/// Linux retransmits after 2.5 and 7.5 s, and ends the socket at its first timeout after 8.7 s.
/// That is after 17.5 s with the backoff, and after 10 s without.
///
/// Writes `first_length` bytes of a response at the start of an outage, and the rest after the first timeout.
/// Returns whether it arrives, or `None` if the test is skipped.
fn try_response_near_the_limit(first_length: usize) -> Option<bool> {
    let network = Network::start(&["nft", "ss"])?;
    let backend = &network.backend;
    // Linux 6.11 has added this setting.
    if !backend.call(|| std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_min_us").exists()) {
        return None;
    }
    backend.set_sysctl("net/ipv4/tcp_rto_min_us", "2500000");
    backend.set_sysctl("net/ipv4/tcp_orphan_retries", "4");
    backend.set_sysctl("net/ipv4/tcp_early_retrans", "0");
    let (_container, [_client_agent, mut agent], mut pairs) = open_translated_flows(&network);
    let (mut client, mut server) = pairs.remove(0);
    wait_until("the client has acknowledged everything", || {
        pumice_io::get_send_queue_length(&server).unwrap() == 0
    });
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    agent.process.send_signal(Signal::STOP);
    let (message, start_time) = (build_payload(20_000), Instant::now());
    server.write_all(&message[..first_length]).unwrap();
    // The new agent misses the first transmission, and has over 4 s to start before the one after 7.5 s.
    std::thread::sleep(Duration::from_secs(3));
    server.write_all(&message[first_length..]).unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    drop(server);
    agent.restart(backend);
    std::thread::sleep(Duration::from_secs(14).saturating_sub(start_time.elapsed()));
    network.router.enable_forwarding();
    let mut received = Vec::new();
    Some(client.read_to_end(&mut received).is_ok() && received == message)
}

#[test]
fn closed_socket_keeps_its_data_if_a_new_agent_sees_a_retransmission_near_the_limit() {
    assert_ne!(try_response_near_the_limit(20_000), Some(false));
}

#[test]
fn closed_socket_with_one_segment_in_flight_keeps_its_data_near_the_limit() {
    assert_ne!(try_response_near_the_limit(100), Some(false));
}

/// The new agent asks for the socket's sequence numbers with the peer's SYN, which then reaches the listener.
#[test]
fn peer_is_reset_if_only_the_listener_of_a_translated_socket_is_left() {
    let Some(network) = Network::start(&["nft", "ss"]) else {
        return;
    };
    let backend = &network.backend;
    backend.set_sysctl("net/ipv4/tcp_orphan_retries", "1");
    let (_container, [_client_agent, mut agent], mut pairs) = open_translated_flows(&network);
    let _listener = wait_for_value("the port is free", || {
        backend.call(|| TcpListener::bind("0.0.0.0:9000")).ok()
    });
    let (client, mut server) = pairs.remove(0);
    agent.process.kill();
    // The FIN is never sent, so the tracking entry stays established.
    server.set_nonblocking(true).unwrap();
    assert!(server.write(&build_payload(1 << 20)).unwrap() > 20_000);
    server.shutdown(Shutdown::Write).unwrap();
    drop(server);
    wait_until("Linux has ended the socket", || {
        backend.run("ss -Htn state fin-wait-1").is_empty()
    });
    agent.restart(backend);
    assert_reset(&client);
}

/// The container answers the request for its sequence numbers with an RST that the host's NAT takes for invalid.
#[test]
fn peer_is_reset_if_linux_ends_a_containers_closed_socket_while_no_agent_runs() {
    let Some(network) = Network::start(&["nft", "ss"]) else {
        return;
    };
    let (container, [mut agent, _backend_agent], mut pairs) = open_translated_flows(&network);
    container.set_sysctl("net/ipv4/tcp_orphan_retries", "1");
    let (mut client, server) = pairs.remove(1);
    wait_until("the client has acknowledged everything", || {
        pumice_io::get_send_queue_length(&server).unwrap() == 0
    });
    // After a full segment, the agents probe the flow for a stall.
    std::thread::sleep(Duration::from_secs(2));
    agent.process.kill();
    // The FIN is never sent, so the tracking entry stays established.
    client.set_nonblocking(true).unwrap();
    assert!(client.write(&build_payload(1 << 20)).unwrap() > 20_000);
    client.shutdown(Shutdown::Write).unwrap();
    drop(client);
    wait_until("Linux has ended the socket", || {
        container.run("ss -Htn state fin-wait-1").is_empty()
    });
    agent.restart(&network.client);
    assert_reset(&server);
}
