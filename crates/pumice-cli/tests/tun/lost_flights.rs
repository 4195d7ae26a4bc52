//! An outage that loses the ACK of a response's first bytes, and all of the later ones.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use pumice_testbed::{Namespace, wait_until};

use crate::fixture::{Network, SERVICE_IPV4};
use crate::streams::build_payload;

const HEAD_LENGTH: usize = 3000;
pub const UDP_OPTIONS: &str = "--route 203.0.113.77 --route-protocols tcp,udp";

/// Makes the router drop the backend's datagrams that match `selector`, instead of the former ones.
fn drop_datagrams(network: &Network, selector: &str) {
    network.router.run(&format!(
        "nft add table ip faults ; add chain ip faults forward {{ type filter hook forward priority 0 ; }} ; \
         flush chain ip faults forward ; add rule ip faults forward {selector} drop"
    ));
}

fn count_timeouts(host: &Namespace) -> String {
    let text = host.run("nstat -asz TcpExtTCPTimeouts");
    text.split_whitespace().nth(2).unwrap().to_owned()
}

fn assert_response(mut client: &TcpStream, length: usize) {
    let mut response = vec![0; length];
    client.read_exact(&mut response).unwrap();
    assert!(response == build_payload(length));
}

/// Returns whether the response has needed a timeout after the outage, or `None` if the test is skipped.
fn send_response_across_outage(
    tail_length: usize,
    has_sack: bool,
    backend_options: &str,
) -> Option<bool> {
    let network = Network::start(&["nft", "nstat", "ss"])?;
    let backend = &network.backend;
    backend.set_sysctl("net/ipv4/tcp_sack", if has_sack { "1" } else { "0" });
    backend.set_sysctl("net/ipv4/tcp_early_retrans", "0");
    backend.set_sysctl("net/ipv4/tcp_slow_start_after_idle", "0");
    backend.set_sysctl("net/ipv4/tcp_wmem", "4096 1000000 1000000");
    let _agents = [
        network.start_client_agent(""),
        network.start_backend_agent(backend_options),
    ];
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    // A short tail is part of the connection's first flight.
    if tail_length > 10_000 {
        server.write_all(&build_payload(300_000)).unwrap();
        assert_response(&client, 300_000);
    }
    wait_until("the client has acknowledged everything", || {
        pumice_io::get_send_queue_length(&server).unwrap() == 0
    });
    drop_datagrams(&network, "ip daddr 10.9.2.2");
    let response = build_payload(HEAD_LENGTH + tail_length);
    // The tail must precede the first timeout, so the router tells the two parts apart by a count.
    network.router.run(
        "nft add rule ip faults forward ip saddr 10.9.2.2 ip length > 500 quota over 4000 bytes drop",
    );
    for part in [&response[..HEAD_LENGTH], &response[HEAD_LENGTH..]] {
        server.write_all(part).unwrap();
        std::thread::sleep(Duration::from_millis(20));
    }
    // The next timeout is as far away as the outage has lasted.
    wait_until("the socket has timed out six times", || {
        let text = backend.run("ss -Htno state established");
        (6..10).any(|count| text.contains(&format!(",{count})")))
    });
    let timeout_count = count_timeouts(backend);
    network.router.run("nft flush chain ip faults forward");
    assert_response(&client, response.len());
    Some(count_timeouts(backend) != timeout_count)
}

/// The first ACK makes Linux undo its timeouts and take the outage for a round trip.
#[test]
fn lost_end_of_a_response_needs_no_timeout_after_an_outage() {
    for tail_length in [3000, 50_000] {
        let result = send_response_across_outage(tail_length, true, "");
        assert_ne!(result, Some(true), "{tail_length} bytes");
    }
}

/// The MTU of a device that carries UDP lets the kernel's segments exceed the agent's.
#[test]
fn lost_end_of_a_response_needs_no_timeout_if_the_agent_splits_each_segment() {
    let result = send_response_across_outage(50_000, true, UDP_OPTIONS);
    assert_ne!(result, Some(true));
}

#[test]
fn lost_end_of_a_response_arrives_without_sack() {
    send_response_across_outage(50_000, false, "");
}

#[test]
fn flow_with_an_answering_peer_waits_for_the_kernels_timeout_beyond_its_own() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let backend = &network.backend;
    // Linux 6.11 has added this setting.
    if !backend.call(|| std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_min_us").exists()) {
        return;
    }
    // No duplicate ACK makes the kernel retransmit.
    for (name, value) in [
        ("rto_min_us", "15000000"),
        ("sack", "0"),
        ("reordering", "300"),
    ] {
        backend.set_sysctl(&format!("net/ipv4/tcp_{name}"), value);
    }
    let _client_agent = network.start_client_agent("");
    let path = network.get_path("endpoint.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, config + "user_timeout = '10s'").unwrap();
    let _backend_agent = network.start_backend_agent("");
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    drop_datagrams(
        &network,
        "ip saddr 10.9.2.2 ip length > 1000 numgen inc mod 100000 0",
    );
    server.write_all(&build_payload(HEAD_LENGTH)).unwrap();
    assert_response(&client, HEAD_LENGTH);
}
