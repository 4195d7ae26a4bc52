//! IPv6, the path MTU and failover.

use std::io::{Read, Write};

use socket2::SockRef;

use crate::fixture::{Network, SERVICE_IPV4, SERVICE_IPV6};
use crate::streams::{Transfer, exchange_messages};

/// Carries both inner IP versions over a client link with an MTU of 1,280, before and after the
/// gateways that know the flows and the path are replaced. Returns the fragments received.
fn transfer_over_narrow_link(listen: &str, path_mtu: u16) -> Option<u64> {
    let mut network = Network::start_with(&["nstat"], |config| {
        (config.listen, config.path_mtu) = (listen.parse().unwrap(), path_mtu);
        config.routes.clear();
    })?;
    network.router.run("ip link set client mtu 1280");
    network.client.run("ip link set eth0 mtu 1280");
    let agents = network.start_agents();
    let listener = network.listen();
    let transfers = [(SERVICE_IPV4, 127), (SERVICE_IPV6, 147)].map(|(address, overhead)| {
        let (client, server) = network.open_pair(&listener, address);
        for stream in [&client, &server] {
            let segment_size = SockRef::from(stream).tcp_mss().unwrap();
            assert_eq!(segment_size, u32::from(path_mtu) - overhead);
        }
        Transfer::start((client, server))
    });
    transfers.iter().for_each(Transfer::wait_for_progress);
    network.gateways.run("ip route flush cache");
    network.gateways.run("ip -6 route flush cache");
    network.replace_gateways(&agents);
    transfers.into_iter().for_each(Transfer::finish);
    let counters = network.client.run("nstat -asz IpReasmReqds Ip6ReasmReqds");
    let values = counters
        .lines()
        .filter_map(|line| line.split_whitespace().nth(1));
    Some(values.map(|value| value.parse::<u64>().unwrap()).sum())
}

#[test]
fn default_path_mtu_needs_no_fragments_on_an_ipv6_underlay() {
    if let Some(fragment_count) = transfer_over_narrow_link("[fd09:3::2]:0", 1280) {
        assert_eq!(fragment_count, 0);
    }
}

#[test]
fn excessive_path_mtu_heals_on_an_ipv4_underlay() {
    assert_ne!(transfer_over_narrow_link("10.9.3.2:0", 1500), Some(0));
}

#[test]
fn excessive_path_mtu_heals_on_an_ipv6_underlay() {
    assert_ne!(transfer_over_narrow_link("[fd09:3::2]:0", 1500), Some(0));
}

#[test]
fn failover_does_not_wait_for_the_kernels_timer() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let agents = network.start_agents();
    // The kernel would not retransmit within the sockets' timeout.
    network.client.set_sysctl("net/ipv4/tcp_early_retrans", "0");
    network
        .client
        .run("ip route add default dev client0 src 192.0.0.8 rto_min 100s table 100");
    network
        .client
        .run("ip rule add priority 100 to 192.0.2.1 lookup 100");
    let (mut client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    network.replace_gateways(&agents);
    for index in 0..network.cluster.gateways().len() {
        network.cluster.kill_gateway(index).unwrap();
    }
    // Only the last of these segments is kept. Its SACK brings back the others.
    let (message, mut received) = ([7; 5000], [0; 5000]);
    client.write_all(&message).unwrap();
    (network.gateways.call(|| network.cluster.restart_gateway(3))).unwrap();
    server.read_exact(&mut received).unwrap();
    assert_eq!(received, message);
}
