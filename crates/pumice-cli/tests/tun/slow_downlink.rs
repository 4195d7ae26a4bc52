//! Downloads from a TUN agent over a slow link with a deep queue.

use std::io::Write;
use std::time::Duration;

use crate::fixture::{Network, SERVICE_IPV4};
use crate::streams::{build_payload, exchange_messages};

const FLOW_COUNT: usize = 10;
const DOWNLOAD_LENGTH: usize = 10_000;

/// The link is given less than twice the payload, headers included.
#[test]
fn agent_repeats_little_on_a_slow_link_without_sack() {
    const MAX_BYTE_COUNT: u64 = (2 * FLOW_COUNT * DOWNLOAD_LENGTH) as u64;
    let Some(network) = Network::start(&["tc"]) else {
        return;
    };
    network.client.set_sysctl("net/ipv4/tcp_sack", "0");
    let (_agents, listener) = (network.start_agents(), network.listen());
    let pairs = [(); FLOW_COUNT].map(|()| network.open_pair(&listener, SERVICE_IPV4));
    for (client, server) in &pairs {
        exchange_messages(client, server);
    }
    for command in [
        "qdisc add dev client root handle 1: htb default 1",
        "class add dev client parent 1: classid 1:1 htb rate 64kbit",
        "qdisc add dev client parent 1:1 pfifo limit 1000",
    ] {
        network.router.run(&format!("tc {command}"));
    }
    for (_, server) in &pairs {
        (&*server)
            .write_all(&build_payload(DOWNLOAD_LENGTH))
            .unwrap();
    }
    let count_bytes = || -> u64 {
        let text = network.router.run("tc -s -j qdisc show dev client");
        let statistics: serde_json::Value = serde_json::from_str(&text).unwrap();
        let counts = ["bytes", "backlog"].map(|key| statistics[0][key].as_u64().unwrap());
        counts.iter().sum()
    };
    // The link carries `MAX_BYTE_COUNT` in 25 s.
    let is_exceeded = (0..50).any(|_| {
        std::thread::sleep(Duration::from_millis(500));
        count_bytes() > MAX_BYTE_COUNT
    });
    assert!(
        !is_exceeded,
        "the link was given over {MAX_BYTE_COUNT} bytes"
    );
}
