//! The agent's routes and policy rules, and the host's connections that do not use them.

use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket};

use pumice_testbed::{Namespace, TIMEOUT, set_timeouts, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::{
    Agent, CLIENT_IP, Network, PROGRAM, SERVICE_IPV4, SERVICE_IPV6, accept_stream,
    format_instance_options,
};
use crate::streams::{assert_reset, exchange_messages};

const CLIENT_IPS: [&str; 2] = [CLIENT_IP, "fd09:1::2"];
const SERVICES: [&str; 2] = [SERVICE_IPV4, SERVICE_IPV6];

fn start_default_route_agent(network: &Network) -> Agent {
    network.start_agent(&network.client, "client0", "--route 0.0.0.0/0 --route ::/0")
}

/// Connects from `client_host` to a new listener on `ip` in `server_host`.
fn open_direct_pair(
    client_host: &Namespace,
    server_host: &Namespace,
    ip: &str,
) -> (TcpStream, TcpStream) {
    let listener = server_host.call(|| TcpListener::bind((ip, 0))).unwrap();
    let address = listener.local_addr().unwrap();
    let client = client_host.call(|| TcpStream::connect_timeout(&address, TIMEOUT));
    (set_timeouts(client.unwrap()), accept_stream(&listener))
}

fn assert_services_work(network: &Network, listener: &TcpListener) {
    for address in SERVICES {
        let (client, server) = network.open_pair(listener, address);
        exchange_messages(&client, &server);
    }
}

#[test]
fn incoming_connections_outlive_misrouting_to_the_device() {
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    let _agent = start_default_route_agent(&network);
    for ip in CLIENT_IPS {
        let (client, server) = open_direct_pair(&network.backend, &network.client, ip);
        let route = format!("{} dev client0", client.local_addr().unwrap().ip());
        network.client.run(&format!("ip route add {route}"));
        std::io::Write::write_all(&mut &server, b"x").unwrap();
        wait_until("the server has retransmitted", || {
            assert!(server.take_error().unwrap().is_none(), "a reset arrived");
            network.client.run("ss -Htni").contains("backoff:")
        });
        network.client.run(&format!("ip route delete {route}"));
        std::io::Read::read_exact(&mut &client, &mut [0]).unwrap();
        exchange_messages(&client, &server);
    }
}

#[test]
fn incoming_connections_keep_their_route_without_the_address_rule() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let mut agent = start_default_route_agent(&network);
    agent.process.kill();
    for (version, inner_ip, ip, peer_ip) in [
        ("-4", "192.0.0.8", CLIENT_IPS[0], "10.9.2.2"),
        ("-6", "100::8", CLIENT_IPS[1], "fd09:2::2"),
    ] {
        (network.client).run(&format!("ip {version} rule delete from {inner_ip}"));
        let route = network.client.run(&format!(
            "ip route get {peer_ip} from {ip} ipproto tcp sport 22 dport 5000"
        ));
        assert!(route.contains("dev eth0"), "{route}");
    }
}

#[test]
fn default_route_keeps_its_flows_ahead_of_a_rule_with_a_low_priority_value() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    for priority in [4, 3, 2] {
        (network.client).run(&format!("ip -6 rule add priority {priority} lookup 52"));
        let _agent = start_default_route_agent(&network);
        let route = (network.client).run("ip route get 2001:db8:2::1 from 100::8 ipproto tcp");
        assert!(route.contains("dev client0"), "{priority}: {route}");
    }
}

#[test]
fn default_route_works_with_a_netfilter_reverse_path_filter() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    for command in [
        "add table inet host",
        "add chain inet host paths { type filter hook prerouting priority 10 ; }",
        "add rule inet host paths meta l4proto tcp fib saddr . mark . iif oif missing reject with tcp reset",
    ] {
        network.client.run(&format!("nft {command}"));
    }
    let _agents = [
        start_default_route_agent(&network),
        network.start_backend_agent(""),
    ];
    for ip in CLIENT_IPS {
        let (client, server) = open_direct_pair(&network.backend, &network.client, ip);
        exchange_messages(&client, &server);
    }
    assert_services_work(&network, &network.listen());
}

#[test]
fn default_route_leaves_another_tunnel_its_prefixes() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let mut agent = start_default_route_agent(&network);
    let _backend_agent = network.start_backend_agent("");
    let host = &network.client;
    for (version, prefix, router) in [
        ("-4", "10.9.2.0/24", "10.9.1.1"),
        ("-6", "fd09:2::/64", "fd09:1::1"),
    ] {
        for destination in [prefix, "default"] {
            host.run(&format!("ip route add {destination} via {router} table 52"));
        }
        host.run(&format!("ip {version} rule add priority 5270 lookup 52"));
        wait_until("the rules have moved", || {
            !host.run(&format!("ip {version} rule")).contains("32765")
        });
    }
    // A third tunnel's table precedes the main table, although no rule needs to move.
    host.run("ip route add 198.18.0.0/24 via 10.9.1.1");
    host.run("ip route add 198.18.0.0/16 via 10.9.1.3 table 53");
    host.run("ip rule add priority 5280 lookup 53");
    wait_until("the third table has precedence", || {
        (host.run("ip route get 198.18.0.1 ipproto tcp")).contains("via 10.9.1.3")
    });
    for ip in ["10.9.2.2", "fd09:2::2"] {
        let (client, server) = open_direct_pair(host, &network.backend, ip);
        exchange_messages(&client, &server);
    }
    assert_services_work(&network, &network.listen());
    agent.stop();
    for version in ["-4", "-6"] {
        let rules = host.run(&format!("ip {version} rule"));
        assert!(
            !rules.contains("526") && !rules.contains("32765"),
            "{rules}"
        );
    }
}

#[test]
fn default_route_leaves_out_link_local_servers() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let (host, router) = (&network.client, &network.router);
    // The host has no specific route for either address.
    router.run("ip address add 169.254.77.7/32 dev client");
    router.run("ip address add fe80:77::7/128 dev client nodad");
    let old_rules = host.run("ip rule") + &host.run("ip -6 rule");
    let mut agent = start_default_route_agent(&network);
    agent.restart(host);
    let (client, server) = open_direct_pair(host, router, "169.254.77.7");
    exchange_messages(&client, &server);
    let route = host.run("ip route get fe80:77::7 ipproto tcp");
    assert!(route.contains("dev eth0"), "{route}");
    drop((client, server));
    agent.stop();
    assert_eq!(host.run("ip rule") + &host.run("ip -6 rule"), old_rules);
}

#[test]
fn route_that_would_shadow_a_static_route_is_refused() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    (network.client).run("ip route add 198.18.0.0/24 via 10.9.1.1 metric 100");
    let options = format_instance_options(&pumice_tun::TunInstance {
        device: "client0".into(),
        state_file: Some(network.get_path("client0.state")),
    });
    let mut process = network.client.start(&format!(
        "{PROGRAM} agent --gateway 10.9.3.2:1 --route 198.18.0.0/24 {options}"
    ));
    wait_until("the agent has exited", || {
        assert!(!process.read_output().contains("the agent has started"));
        !process.is_running()
    });
    process.wait_for_line("route 198.18.0.0/24 would replace");
}

#[test]
fn later_route_for_the_same_prefix_takes_no_connection() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let _agents = network.start_agents();
    let listener = network.listen();
    for change in [
        "replace 192.0.2.0/24 via 10.9.1.1",
        "prepend 192.0.2.0/24 via 10.9.1.1 onlink dev eth0",
        "replace 2001:db8:2::1 via fd09:1::1 metric 1",
    ] {
        network.client.run(&format!("ip route {change}"));
        assert_services_work(&network, &listener);
    }
    (network.client).run("ip route replace 2001:db8:2::1 via fd09:1::1");
    assert_services_work(&network, &listener);
}

#[test]
fn new_connections_use_the_inner_addresses_of_the_last_start() {
    for routes in [
        "--route 192.0.2.0/24 --route 2001:db8:2::/64",
        "--route 0.0.0.0/0 --route ::/0",
    ] {
        let Some(network) = Network::start(&[]) else {
            return;
        };
        let (_backend_agent, listener) = (network.start_backend_agent(""), network.listen());
        for number in [7, 8, 7] {
            let ips = [format!("192.0.0.{number}"), format!("100::{number}")];
            let options = format!(
                "{routes} --inner-address {} --inner-address {}",
                ips[0], ips[1]
            );
            let _agent = network.start_agent(&network.client, "client0", &options);
            for (address, ip) in SERVICES.into_iter().zip(ips) {
                let (client, _server) = network.open_pair(&listener, address);
                let expected_ip: IpAddr = ip.parse().unwrap();
                assert_eq!(client.local_addr().unwrap().ip(), expected_ip);
            }
        }
    }
}

#[test]
fn socket_bound_to_the_device_outlives_its_deletion() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [mut agent, _backend_agent] = network.start_agents();
    let listener = network.listen();
    let socket = network.client.call(|| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind_device(Some(b"client0")).unwrap();
        socket
    });
    let address: SocketAddr = SERVICE_IPV4.parse().unwrap();
    socket.connect_timeout(&address.into(), TIMEOUT).unwrap();
    let (client, server) = (set_timeouts(socket.into()), accept_stream(&listener));
    network.client.run("ip link delete client0");
    wait_until("the device is restored", || {
        agent.get_status().counters.host_repairs > 0
    });
    let device = network
        .client
        .call(|| socket2::SockRef::from(&client).device());
    assert_eq!(device.ok().flatten().as_deref(), Some(&b"client0"[..]));
    exchange_messages(&client, &server);

    agent.process.kill();
    network.client.run("ip link delete client0");
    agent.restart(&network.client);
    exchange_messages(&client, &server);
}

#[test]
fn new_incarnation_resets_the_sockets_on_a_former_inner_address() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let pairs = SERVICES.map(|address| network.open_pair(&listener, address));
    for (client, server) in &pairs {
        exchange_messages(client, server);
    }
    agent.process.kill();
    let options = network.get_credential_option("second");
    let _agent = network.start_agent(
        &network.backend,
        "backend0",
        &format!("{options} --accept 1"),
    );
    for (_, server) in &pairs {
        assert_reset(server);
    }
}

#[test]
fn datagrams_reach_a_gateway_within_a_route() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    network.gateways.run("ip address add 10.8.0.2/32 dev eth0");
    network.router.run("ip route add 10.8.0.2 via 10.9.3.2");
    let mut agents = [
        network.start_client_agent("--route 10.8.0.0/24"),
        network.start_backend_agent(""),
    ];
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    let gateway_ip = "10.8.0.2".parse().unwrap();
    (network
        .gateways
        .call(|| network.cluster.add_gateway_at(gateway_ip)))
    .unwrap();
    for agent in &agents {
        agent.wait_for_gateways(&network.cluster.get_data_addresses());
    }
    for index in 0..2 {
        network.cluster.kill_gateway(index).unwrap();
    }
    exchange_messages(&client, &server);
    agents[0].restart(&network.client);
    exchange_messages(&client, &server);
    for ip in ["10.8.0.1", "10.8.0.3", "10.8.0.200"] {
        let route = network.client.run(&format!("ip route get {ip}"));
        assert!(route.contains("dev client0"), "{route}");
    }
}

#[test]
fn routed_prefix_takes_only_tcp_and_yields_to_a_longer_prefix() {
    let Some(network) = Network::start(&["ping"]) else {
        return;
    };
    let (client, router) = (&network.client, &network.router);
    for ip in ["198.18.0.1", "2001:db8:9::1"] {
        router.run(&format!("ip address add {ip} dev lo"));
    }
    client.run("ip route add 198.18.0.128/25 via 10.9.1.1");
    let options = "--route 198.18.0.0/24 --route 2001:db8:9::/64";
    let agent = network.start_client_agent(options);
    for ip in ["198.18.0.1", "2001:db8:9::1"] {
        let server = router.call(|| UdpSocket::bind((ip, 0))).unwrap();
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        let socket = client.call(|| UdpSocket::bind("[::]:0")).unwrap();
        socket
            .send_to(b"query", server.local_addr().unwrap())
            .unwrap();
        assert_eq!(server.recv(&mut [0; 8]).unwrap(), 5);
        client.run(&format!("ping -c 1 -w 20 {ip}"));
        let route = client.run(&format!("ip route get {ip} ipproto tcp dport 80"));
        assert!(route.contains("dev client0"), "{route}");
    }
    let route = client.run("ip route get 198.18.0.129 ipproto tcp dport 80");
    assert!(route.contains("dev eth0"), "{route}");
    assert_eq!(agent.get_status().counters.host_repairs, 0);
}

#[test]
fn routed_prefix_takes_precedence_over_a_shorter_reject_route() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let client = &network.client;
    client.run("ip route add unreachable 192.0.0.0/16");
    client.run("ip route add unreachable 2001:db8:2::/48");
    client.run("ip route add 192.0.2.128/25 via 10.9.1.1");
    // The host's default route is preferred to this one.
    client.run("ip route add unreachable default metric 4096");
    let _agents = network.start_agents();
    let listener = network.listen();
    assert_services_work(&network, &listener);
    let has_main_route = || client.run("ip route").contains("192.0.2.0/24");
    for route_type in ["blackhole", "prohibit"] {
        client.run("ip route delete 192.0.0.0/16");
        wait_until("UDP has its former path", || {
            (client.run("ip route get 192.0.2.1 ipproto udp dport 53")).contains("dev eth0")
        });
        client.run(&format!("ip route add {route_type} 192.0.0.0/16"));
        wait_until("the main table has a route for the prefix", has_main_route);
        assert_services_work(&network, &listener);
        let route = client.run("ip route get 192.0.2.129 ipproto tcp dport 80");
        assert!(route.contains("dev eth0"), "{route}");
    }
}

/// Whether a socket of `protocol` that connects to `address` gets the address that it would without an agent.
fn is_path_kept(host: &Namespace, (kind, protocol): (Type, i32), address: &str) -> bool {
    let address: SocketAddr = address.parse().unwrap();
    let socket =
        host.call(|| Socket::new(Domain::for_address(address), kind, Some(protocol.into())));
    let socket = socket.unwrap();
    socket.connect(&address.into()).unwrap();
    let ip = socket.local_addr().unwrap().as_socket().unwrap().ip();
    CLIENT_IPS.contains(&ip.to_string().as_str())
}

#[test]
fn routed_prefix_leaves_tunnels_sctp_and_the_highest_udp_port_their_path() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let _agent = network.start_client_agent("");
    let raw_kinds = [libc::IPPROTO_GRE, libc::IPPROTO_ESP, libc::IPPROTO_SCTP]
        .map(|number| (Type::RAW, number));
    for kind in raw_kinds
        .into_iter()
        .chain([(Type::DGRAM, libc::IPPROTO_UDP)])
    {
        for ip in ["192.0.2.1", "[2001:db8:2::1]"] {
            let port = if kind.0 == Type::RAW { 0 } else { u16::MAX };
            assert!(
                is_path_kept(&network.client, kind, &format!("{ip}:{port}")),
                "{kind:?} to {ip}"
            );
        }
    }
}

#[test]
fn known_issue_routed_prefix_leaves_every_other_ip_protocol_its_path() {
    const MESSAGE: &str = "VRRP keeps its path";
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let _agent = network.start_client_agent("");
    let is_kept = is_path_kept(&network.client, (Type::RAW, 112), "192.0.2.1:0");
    pumice_testbed::expect_failure(MESSAGE, || assert!(is_kept, "{MESSAGE}"));
}
