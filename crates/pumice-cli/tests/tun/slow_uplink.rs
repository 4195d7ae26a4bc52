//! Bulk transfers of the built-in TCP leave room on their host's uplink.

use std::io::{Read, Write};

use pumice_testbed::wait_for_value;

use crate::differential::start_proxy;
use crate::fixture::{Network, SERVER_PORT, SERVICE_IPV4, accept_stream};
use crate::streams::exchange_messages;

#[test]
fn downloads_queue_little_ahead_of_heartbeats_and_other_flows() {
    let Some(network) = Network::start(&["tc"]) else {
        return;
    };
    let (_agent, listener) = (network.start_client_agent(""), network.listen());
    let credential = network.get_credential_option("backend");
    let arguments = format!("serve {credential} --service web --to 127.0.0.1:{SERVER_PORT}");
    let _serve = start_proxy(&network, &network.backend, &arguments);
    let open_pair = || {
        let client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
        (client, accept_stream(&listener))
    };
    let downloads: [_; 16] = std::array::from_fn(|_| open_pair());
    network
        .backend
        .run("tc qdisc add dev eth0 root handle 1: htb default 1");
    network
        .backend
        .run("tc class add dev eth0 parent 1: classid 1:1 htb rate 8mbit");
    for (mut client, mut server) in downloads {
        // Both threads end when the endpoints stop.
        std::thread::spawn(move || while server.write_all(&[0; 1 << 16]).is_ok() {});
        std::thread::spawn(move || while client.read_exact(&mut [0; 1 << 12]).is_ok() {});
    }
    for _ in 0..10 {
        let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
        exchange_messages(&client, &server);
        let statistics: serde_json::Value =
            serde_json::from_str(&network.backend.run("tc -s -j qdisc show dev eth0")).unwrap();
        let queued_bytes = statistics[0]["backlog"].as_u64().unwrap();
        // The initial windows of all downloads together are 205 kB.
        assert!(queued_bytes < 250_000, "queued_bytes = {queued_bytes}");
    }
}

#[test]
fn datagrams_for_dead_gateways_on_the_link_throttle_no_flow() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    // Each unresolved neighbour keeps four datagrams for the whole test.
    for (key, value) in [("retrans_time_ms", "600000"), ("unres_qlen_bytes", "4096")] {
        (network.backend).set_sysctl(&format!("net/ipv4/neigh/eth0/{key}"), value);
    }
    let (_agent, listener) = (network.start_client_agent(""), network.listen());
    let credential = network.get_credential_option("backend");
    let dead_seeds = String::from_iter((100..160).map(|n| format!(" --gateway 10.9.2.{n}:7400")));
    let arguments =
        format!("serve {credential} --service web --to 127.0.0.1:{SERVER_PORT}{dead_seeds}");
    let _serve = start_proxy(&network, &network.backend, &arguments);
    let mut client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
    let mut server = accept_stream(&listener);
    // The endpoint reads its queue length only after it has sent 8 KiB.
    let mut buffer = [0; 20_000];
    server.write_all(&buffer).unwrap();
    client.read_exact(&mut buffer).unwrap();
    exchange_messages(&client, &server);

    // Without ACKs, a throttled flow stops after two segments.
    for command in [
        "add table ip filter",
        "add chain ip filter output { type filter hook output priority 0 ; }",
        "add rule ip filter output ip protocol udp drop",
    ] {
        network.client.run(&format!("nft {command}"));
    }
    server.write_all(&buffer).unwrap();
    (client.read_exact(&mut buffer[..3500])).expect("a third segment arrives");
}
