//! The work of a gateway for each endpoint's copy of the configuration. This is its own binary because `allocation_counter` replaces the allocator.

use std::net::{IpAddr, Ipv4Addr};

use pumice_gateway::Service;
use pumice_sim::{SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{InnerAddress, ServiceId};

const POOL_LENGTH: u32 = 1 << 16;

/// Returns the bytes allocated while a lone gateway with an added service registers `host_count` hosts that
/// each have a flow to a routed server.
fn measure_restart_bytes(host_count: u32) -> u64 {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.settings.public_addresses.extend(
        (0..POOL_LENGTH).map(|index| IpAddr::from(Ipv4Addr::from_bits(0x6440_0000 + index))),
    );
    // A larger pool is invalid.
    (cluster.settings.public_addresses).truncate(POOL_LENGTH as usize);
    let [gateway] = cluster.add_gateways();
    cluster.add_server();
    let hosts = Vec::from_iter((1..=host_count).map(|id| cluster.add_client(id)));
    cluster.wait_until_ready();
    for host in hosts {
        cluster.start_connect(host, 0, SERVER);
    }
    cluster.run_for(5 * SECOND);
    let address = InnerAddress { port: 1, ..SERVICE };
    (cluster.settings.services).push(Service::new_public(ServiceId::from_name("db"), address));
    let gateway = cluster.restart_gateway(gateway);
    let bytes = allocation_counter::measure(|| cluster.run_for(3 * SECOND)).bytes_total;
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    assert_eq!(controller.get_leased_count(), host_count);
    bytes
}

#[test]
fn equal_copies_do_not_expand_the_pool_for_each_host() {
    let host_bytes = (measure_restart_bytes(21) - measure_restart_bytes(1)) / 20;
    let pool_bytes = u64::from(POOL_LENGTH) * size_of::<IpAddr>() as u64;
    println!("host_bytes = {host_bytes}, pool_bytes = {pool_bytes}");
    assert!(host_bytes < pool_bytes / 4, "host_bytes = {host_bytes}");
}
