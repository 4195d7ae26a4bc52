//! The cases of `docs/nat.md`, with Linux's NAT.

use std::time::Duration;

use pumice::Stream;
use pumice_io::{SocketOptions, UdpSocket};
use pumice_testbed::wait_until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::fixture::{SERVICE_ADDRESS, SERVICE_NAME};

const PORT_PRESERVING: &str = "oifname cluster masquerade";
const RANDOM_PORTS: &str = "oifname cluster masquerade fully-random";

impl Network {
    /// Replaces the router's rules. With another `zone`, it forgets its mappings.
    fn set_nat(&self, zone: u8, destination_rule: &str, source_rule: &str) {
        self.router.run(&format!(
            "nft flush ruleset ; table inet nat {{ \
               chain zones {{ type filter hook prerouting priority raw ; ct zone set {zone} ; }} ; \
               chain destinations {{ type nat hook prerouting priority dstnat ; {destination_rule} ; }} ; \
               chain sources {{ type nat hook postrouting priority srcnat ; {source_rule} ; }} ; \
             }}"
        ));
    }

    fn start_device(&self, configure: impl FnOnce(&mut EndpointConfig)) -> Endpoint {
        let mut config = self.fixture.create_config(None);
        configure(&mut config);
        self.host.start_endpoint(config)
    }

    /// Returns an echo backend, and flows from `device` to it.
    fn open_echo_flows(&mut self, device: &Endpoint) -> (Endpoint, Vec<Stream>) {
        let backend = self.cluster.start_backend(&mut self.fixture);
        let mut streams = open_streams(&self.host.runtime, device, SERVICE_ADDRESS, 20);
        assert_echoes(&self.host.runtime, &mut streams);
        (backend, streams)
    }

    /// Returns a backend, and the device's and the backend's end of several flows.
    fn open_pairs(&mut self, device: &Endpoint) -> (Endpoint, Vec<[Stream; 2]>) {
        let credential = self.fixture.issue_credential();
        let backend = (self.cluster).start_endpoint(self.fixture.create_config(Some(&credential)));
        let mut listener = backend.listen_service(SERVICE_NAME, 1).unwrap();
        let mut open_pair = async || {
            [
                connect_service(device, SERVICE_ADDRESS).await,
                listener.accept().await.unwrap(),
            ]
        };
        (
            backend,
            Vec::from_iter((0..8).map(|_| run(&self.host.runtime, open_pair()))),
        )
    }

    #[track_caller]
    fn assert_pushes(&self, pairs: &mut [[Stream; 2]]) {
        run(&self.host.runtime, async {
            for [device_end, backend_end] in pairs {
                backend_end.write_u8(7).await.unwrap();
                assert_eq!(device_end.read_u8().await.unwrap(), 7);
            }
        });
    }
}

#[test]
fn flows_survive_a_rebinding_and_a_failover_behind_a_masquerade() {
    for (family, rule) in [
        (Family::Ipv4, PORT_PRESERVING),
        (Family::Ipv4, RANDOM_PORTS),
        (Family::Ipv6, RANDOM_PORTS),
    ] {
        let Some(mut network) = Network::start(family, |_, _| {}) else {
            return;
        };
        network.set_nat(1, "", rule);
        let device = network.start_device(|_| {});
        let (_backend, mut streams) = network.open_echo_flows(&device);
        let index = network
            .fixture
            .find_gateway(streams[0].get_gateway().unwrap());
        network.fixture.cluster.kill_gateway(index).unwrap();
        assert_echoes(&network.host.runtime, &mut streams);
        let migration_count = device.get_status().counters.migration_count;
        assert_eq!(migration_count > 0, rule == RANDOM_PORTS);
        network.set_nat(2, "", RANDOM_PORTS);
        assert_echoes(&network.host.runtime, &mut streams);
        assert!(device.get_status().counters.migration_count >= migration_count + 20);
    }
}

#[test]
fn survivor_wakes_an_idle_device_behind_a_masquerade() {
    for (family, rule) in [
        (Family::Ipv4, PORT_PRESERVING),
        (Family::Ipv4, RANDOM_PORTS),
        (Family::Ipv6, RANDOM_PORTS),
    ] {
        let configure =
            |_: &Namespace, config: &mut NodeConfig| config.wake_from_peer_address = true;
        let Some(mut network) = Network::start(family, configure) else {
            return;
        };
        network.set_nat(1, "", rule);
        // Without keepalives, only a wake can make the device send.
        let device =
            network.start_device(|config| config.nat_keepalive_interval = Duration::ZERO.into());
        let (_backend, mut pairs) = network.open_pairs(&device);
        pairs.truncate(1);
        wait_until("the device has one flow and the list", || {
            let status = device.get_status();
            status.active_flow_count == 1 && status.gateway_count == 2
        });
        // The NAT forgets the mappings to the other gateway.
        network.set_nat(2, "", rule);
        run(&network.host.runtime, async {
            pairs[0][0].write_u8(7).await.unwrap();
            pairs[0][1].read_u8().await.unwrap();
        });
        network.assert_pushes(&mut pairs);
        std::thread::sleep(Duration::from_secs(1));
        let index = (network.fixture).find_gateway(pairs[0][0].get_gateway().unwrap());
        network.fixture.cluster.kill_gateway(index).unwrap();
        let start_time = std::time::Instant::now();
        network.assert_pushes(&mut pairs);
        println!("{family:?}, {rule}: {:?}", start_time.elapsed());
    }
}

#[test]
fn backend_closes_although_the_last_ack_is_lost_with_the_mapping() {
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    network.set_nat(1, "", RANDOM_PORTS);
    let device = network.start_device(|_| {});
    let (backend, mut pairs) = network.open_pairs(&device);
    run(&network.host.runtime, async {
        for [device_end, backend_end] in &mut pairs {
            device_end.shutdown().await.unwrap();
            assert_eq!(backend_end.read(&mut [0]).await.unwrap(), 0);
        }
    });
    // The FINs still reach the device, but its ACKs stop at the router.
    network.router.run(
        "nft table inet filter { chain outbound { type filter hook forward priority filter ; iifname host drop ; } ; }",
    );
    run(&network.host.runtime, async {
        for [mut device_end, backend_end] in pairs {
            drop(backend_end);
            assert_eq!(device_end.read(&mut [0]).await.unwrap(), 0);
        }
    });
    assert_eq!(backend.get_status().active_flow_count, 8);
    network.set_nat(2, "", RANDOM_PORTS);
    wait_until("the backend has closed every flow", || {
        backend.get_status().active_flow_count == 0
    });
}

#[test]
fn anycast_address_works_behind_a_masquerade() {
    let anycast: SocketAddr = "10.9.3.9:7400".parse().unwrap();
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    (network.cluster.namespace).run("ip address add 10.9.3.9/32 dev lo");
    network.set_nat(1, "", RANDOM_PORTS);
    let move_anycast_address = |network: &mut Network, index: usize| {
        let cluster = &mut network.fixture.cluster;
        cluster.get_gateway_config_mut(index).anycast = Some(anycast);
        (network.cluster.namespace).call(|| cluster.restart_gateway(index).unwrap());
    };
    move_anycast_address(&mut network, 0);
    let device = network
        .start_device(|config| (config.gateways, config.anycast) = (Vec::new(), Some(anycast)));
    let (_backend, mut streams) = network.open_echo_flows(&device);
    network.fixture.cluster.kill_gateway(0).unwrap();
    move_anycast_address(&mut network, 1);
    assert_echoes(&network.host.runtime, &mut streams);
    assert_eq!(device.get_status().counters.migration_count, 0);
    network.set_nat(2, "", RANDOM_PORTS);
    assert_echoes(&network.host.runtime, &mut streams);
}

#[test]
fn device_learns_the_advertised_addresses_of_gateways_behind_a_nat() {
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    let rules = "ip daddr 10.9.3.0/24 drop ; dnat ip to ip daddr map { 10.8.0.2 : 10.9.3.2, 10.8.0.3 : 10.9.3.3 }";
    network.set_nat(1, rules, "");
    let public_addresses = [0, 1].map(|index| {
        let cluster = &mut network.fixture.cluster;
        let config = cluster.get_gateway_config_mut(index);
        let address = SocketAddr::from(([10, 8, 0, 2 + index as u8], config.listen.port()));
        config.advertise = Some(address);
        (network.cluster.namespace).call(|| cluster.restart_gateway(index).unwrap());
        address
    });
    let device = network.start_device(|config| config.gateways = vec![public_addresses[1].into()]);
    let (_backend, mut streams) = network.open_echo_flows(&device);
    wait_until("the device has the list", || {
        device.get_status().gateway_count == 2
    });
    network.fixture.cluster.kill_gateway(1).unwrap();
    assert_echoes(&network.host.runtime, &mut streams);
}

#[test]
fn idle_device_receives_pushes_behind_a_nat_or_a_firewall() {
    for (family, is_firewall) in [
        (Family::Ipv4, false),
        (Family::Ipv4, true),
        (Family::Ipv6, false),
    ] {
        let Some(mut network) = Network::start(family, |_, _| {}) else {
            return;
        };
        // A NAT chain sees only the first datagram of each exchange.
        let rule = if is_firewall {
            "oifname host drop"
        } else {
            RANDOM_PORTS
        };
        let rule = format!("{rule} ; oifname unused masquerade");
        network.set_nat(1, "", &rule);
        for name in ["udp_timeout", "udp_timeout_stream"] {
            (network.router).set_sysctl(&format!("net/netfilter/nf_conntrack_{name}"), "1");
        }
        let device = network.start_device(|config| {
            config.nat_keepalive_interval = Duration::from_millis(400).into();
            config.assume_nat = is_firewall;
        });
        let (_backend, mut pairs) = network.open_pairs(&device);
        for step in 0..3 {
            std::thread::sleep(Duration::from_millis(if step == 0 { 2000 } else { 500 }));
            match step {
                0 => {}
                1 => network.set_nat(2, "", &rule),
                _ => {
                    let index = network
                        .fixture
                        .find_gateway(pairs[0][0].get_gateway().unwrap());
                    network.fixture.cluster.kill_gateway(index).unwrap();
                }
            }
            network.assert_pushes(&mut pairs);
        }
    }
}

#[test]
fn idle_device_moves_to_another_network() {
    for family in [Family::Ipv4, Family::Ipv6] {
        let Some(mut network) = Network::start(family, |_, _| {}) else {
            return;
        };
        let device =
            network.start_device(|config| config.nat_keepalive_interval = Duration::ZERO.into());
        let (_backend, mut pairs) = network.open_pairs(&device);
        network.assert_pushes(&mut pairs);
        let (host, [near, far]) = (
            &network.host.namespace,
            [1, 2].map(|number| family.format_address(2, number)),
        );
        (network.router).connect("cellular", &[&near], host, "eth1", &[&far]);
        host.run("ip link delete eth0");
        host.run(&format!("ip route add default via {}", family.get_ip(2, 1)));
        network.assert_pushes(&mut pairs);
    }
}

#[test]
fn idle_device_follows_a_route_through_another_router() {
    for family in [Family::Ipv4, Family::Ipv6] {
        let Some(mut network) = Network::start(family, |_, _| {}) else {
            return;
        };
        let device = network.start_device(|_| {});
        let (_backend, mut pairs) = network.open_pairs(&device);
        network.assert_pushes(&mut pairs);
        // The second router has a NAT, and the device keeps its source address.
        let address = family.format_address(HOST_SUBNET, 9);
        (network.router).run(&format!("ip address add {address} dev host nodad"));
        // An inbound datagram must not create the first tracking entry, since its replies would bypass the NAT.
        network.set_nat(1, "", &format!("{RANDOM_PORTS} ; oifname host drop"));
        let next_hop = family.get_ip(HOST_SUBNET, 9);
        (network.host.namespace).run(&format!("ip route replace default via {next_hop}"));
        wait_until("every flow has migrated", || {
            device.get_status().counters.migration_count >= pairs.len() as u64
        });
        network.assert_pushes(&mut pairs);
    }
}

#[test]
fn device_leaves_a_port_whose_nat_entry_is_broken() {
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    network.set_nat(1, "", PORT_PRESERVING);
    let device =
        network.start_device(|config| config.user_timeout = Duration::from_secs(24).into());
    let (_backend, mut streams) = network.open_echo_flows(&device);
    let port = device.underlay_address().port();
    network.router.run(&format!(
        "nft table inet filter {{ chain outbound {{ type filter hook forward priority filter ; iifname host udp sport {port} drop ; }} ; }}",
    ));
    assert_echoes(&network.host.runtime, &mut streams);
}

#[test]
fn dual_stack_socket_finds_its_ipv4_source_although_sockets_default_to_ipv6_only() {
    if !check_requirements(&[]) {
        return;
    }
    let namespace = Namespace::create("host");
    namespace.set_sysctl("net/ipv6/bindv6only", "1");
    namespace.call(|| {
        // A device whose `gateways` has a DNS name binds this address.
        let socket = UdpSocket::bind("[::]:0".parse().unwrap(), SocketOptions::default()).unwrap();
        let source = socket.find_routed_source(([127, 0, 0, 1], 7400).into());
        let expected = SocketAddr::from(([127, 0, 0, 1], socket.local_address().port()));
        assert_eq!(source.unwrap(), expected);
    });
}

/// The new host may be the device after a reboot, or another one that has inherited its address. The datagrams
/// are the same, and here the device still runs.
#[test]
fn denial_of_a_new_host_at_a_devices_address_resets_no_flow() {
    let Some(mut network) = Network::start(Family::Ipv4, |_, _| {}) else {
        return;
    };
    let bind = Some("0.0.0.0:7500".parse().unwrap());
    let device = network.start_device(|config| config.bind = bind);
    let (_backend, mut pairs) = network.open_pairs(&device);
    // Another network namespace changes the socket identity, as a reboot does.
    network.router.run("ip link delete host");
    let host = Site::create(&network.router, "rebooted", Family::Ipv4, HOST_SUBNET);
    let mut config = network.fixture.create_config(None);
    config.bind = bind;
    let successor = host.start_endpoint(config);
    let result = run(&network.host.runtime, async {
        let backend_end = &mut pairs[0][1];
        backend_end.write_u8(7).await.unwrap();
        tokio::time::timeout(Duration::from_secs(3), backend_end.read_u8()).await
    });
    wait_until("the successor has received the segment", || {
        successor.get_status().counters.denial_count > 0
    });
    assert!(result.is_err(), "the read returned {result:?}");
}
