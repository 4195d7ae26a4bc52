//! Flows of a host with `tcp_timestamps=0`, whose agent adds the option.

use std::io::{Read, Write};

use socket2::SockRef;

use crate::fixture::{Network, SERVICE_IPV4, SERVICE_IPV6};
use crate::streams::{build_payload, exchange_messages};

#[test]
fn accepting_kernel_leaves_room_for_added_timestamps() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    network.backend.set_sysctl("net/ipv4/tcp_timestamps", "0");
    let _agents = network.start_agents();
    // The kernel would not retransmit within the sockets' timeout.
    (network.backend).set_sysctl("net/ipv4/tcp_early_retrans", "0");
    (network.backend).run("ip route add default dev backend0 mtu 1205 rto_min 100s table 100");
    (network.backend).run("ip rule add priority 100 iif lo ipproto tcp lookup 100");
    let listener = network.listen();
    let pairs = [SERVICE_IPV4, SERVICE_IPV6].map(|address| network.open_pair(&listener, address));
    let (mut client, mut server) = (&pairs[0].0, &pairs[0].1);
    exchange_messages(client, server);
    for index in 0..2 {
        network.cluster.kill_gateway(index).unwrap();
    }
    // It fits one segment without the option, and not with it.
    let (message, mut received) = (build_payload(1160), [0; 1160]);
    server.write_all(&message).unwrap();
    (network.gateways.call(|| network.cluster.restart_gateway(0))).unwrap();
    client.read_exact(&mut received).unwrap();
    assert_eq!(received[..], message);
    for (client, server) in &pairs {
        let [client_size, server_size] =
            [client, server].map(|stream| SockRef::from(stream).tcp_mss().unwrap());
        assert_eq!(server_size, client_size);
    }
}
