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
