//! Flows that the backend's kernel has accepted with a SYN cookie.

use std::io::{Read, Write};

use crate::fixture::{Network, SERVICE_IPV6};
use crate::streams::{build_payload, exchange_messages};

#[test]
fn ipv6_segment_that_exceeds_the_path_is_resent_whole() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    network.backend.set_sysctl("net/ipv4/tcp_syncookies", "2");
    let _agents = network.start_agents();
    // The kernel would not retransmit within the sockets' timeout.
    network
        .backend
        .set_sysctl("net/ipv4/tcp_early_retrans", "0");
    (network.backend).run("ip -6 route add default dev backend0 rto_min 100s table 100");
    (network.backend).run("ip -6 rule add priority 100 to 2001:db8::/32 lookup 100");
    let (mut client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV6);
    exchange_messages(&client, &server);
    for index in 0..2 {
        network.cluster.kill_gateway(index).unwrap();
    }
    let (message, mut received) = (build_payload(1200), [0; 1200]);
    server.write_all(&message).unwrap();
    (network.gateways.call(|| network.cluster.restart_gateway(0))).unwrap();
    client.read_exact(&mut received).unwrap();
    assert_eq!(received[..], message);
}
