//! UDP services and outbound UDP, on Linux's sockets.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};

use pumice_io::Signal;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::{PEER_IPS, PROGRAM, SERVICES, Site, assert_echoes, start_echo_server};
use crate::udp_fixture::*;

const PEER_SERVERS: [&str; 2] = ["10.9.1.2:7000", "[fd09:1::2]:7000"];

/// Empty, around each limit of the tunnel and of Ethernet, and the greatest.
fn list_lengths(address: &str) -> Vec<usize> {
    let max_length = if address.starts_with('[') {
        65_527
    } else {
        65_507
    };
    [0, 1, 1452, 1453, 1472, 1473, 9000, max_length]
        .into_iter()
        .chain(1120..1200)
        .collect()
}

fn start_peer_server(site: &Site) -> EchoServer {
    EchoServer::start(&site.peer, &PEER_SERVERS.map(String::from))
}

#[test]
fn service_carries_every_length_beside_tcp_through_gateway_replacements() {
    let Some(mut site) = start_site(&[]) else {
        return;
    };
    let (backend, server) = add_echo_backend(&site, 1, &format!("--service web={UDP_PORT}"));
    start_echo_server(&backend.namespace, 1);
    let connections = SERVICES.map(|address| site.connect(address));
    let sockets = UDP_SERVICES.map(|address| connect_socket(&site.peer, address));
    for round in 0..2 {
        for (socket, address) in sockets.iter().zip(UDP_SERVICES) {
            list_lengths(address)
                .into_iter()
                .for_each(|length| assert_echo(socket, length));
        }
        assert_echoes(&connections);
        if round == 0 {
            site.replace_gateways();
        }
    }
    let expected = BTreeSet::from(sockets.map(|socket| socket.local_addr().unwrap()));
    assert_eq!(BTreeSet::from_iter(server.sources.try_iter()), expected);
}

#[test]
fn full_packet_passes_without_fragments_and_a_narrow_hop_lowers_the_path_mtu() {
    let Some(site) = start_site(&["ping"]) else {
        return;
    };
    let (host, _server) = add_echo_backend(&site, 1, ALL_ROUTES);
    for (ip, length) in PEER_IPS.into_iter().zip([1472, 1452]) {
        host.namespace
            .run(&format!("ping -c 1 -w 20 -M do -s {length} {ip}"));
    }
    assert_eq!(site.sum_counter("event.packet_reassembled"), 0);
    site.router.run("ip link set link1 mtu 1300");
    site.peer.run("ip link set eth0 mtu 1300");
    let _peer_server = start_peer_server(&site);
    for (service, server) in UDP_SERVICES.into_iter().zip(PEER_SERVERS) {
        assert_echo(&connect_socket(&site.peer, service), 1400);
        assert_echo(&connect_socket(&host.namespace, server), 1400);
    }
}

#[test]
fn fragments_that_routers_spread_over_gateways_are_reassembled() {
    let Some(site) = start_site(&["nft"]) else {
        return;
    };
    let _backend = add_echo_backend(&site, 1, "");
    site.route_through(&[0]);
    site.router
        .run("ip route add 192.0.2.0/24 via 10.9.11.2 table 7");
    site.router.run("ip rule add fwmark 7 table 7");
    site.router.run("nft add table ip spread");
    site.router
        .run("nft add chain ip spread input { type filter hook prerouting priority 0 ; }");
    site.router
        .run("nft add rule ip spread input ip frag-off & 0x1fff != 0 meta mark set 7");
    // Each identification selects one of the four workers.
    let socket = connect_socket(&site.peer, UDP_SERVICES[0]);
    (0..40).for_each(|_| assert_echo(&socket, 4000));
    for index in 0..2 {
        let counters = site.fetch_status(index).counters;
        assert!(
            counters["event.packet_reassembled"] > 0
                && counters["event.connectionless_relayed"] > 0
        );
    }
}

#[test]
fn closed_ports_and_missing_rules_are_refused() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    // The rules cover only the hosts below 16.
    let uncovered_host = add_agent(&site, 17, ALL_ROUTES);
    assert_eq!(
        read_refusal(&site.peer, UDP_SERVICES[0]),
        ErrorKind::ConnectionRefused
    );
    let host = add_udp_backend(&site, 1, ALL_ROUTES);
    let other_ports = [
        "192.0.2.1:81",
        "192.0.2.1:82",
        "[2001:db8:2::1]:82",
        "198.51.100.1:82",
    ];
    for address in UDP_SERVICES.into_iter().chain(other_ports) {
        assert_eq!(
            read_refusal(&site.peer, address),
            ErrorKind::ConnectionRefused,
            "{address}"
        );
    }
    for address in PEER_SERVERS {
        assert_eq!(
            read_refusal(&host.namespace, address),
            ErrorKind::ConnectionRefused,
            "{address}"
        );
    }
    let errors = PEER_SERVERS.map(|address| read_refusal(&uncovered_host.namespace, address));
    assert_eq!(
        errors,
        [ErrorKind::HostUnreachable, ErrorKind::PermissionDenied]
    );
}

#[test]
fn drained_and_stopped_backends_leave_their_clients_to_the_others() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let mut backends =
        [1, 2, 3].map(|id| add_echo_backend(&site, id, &format!("--weight-file {id}.weight")));
    let sockets = Vec::from_iter((0..60).map(|_| connect_socket(&site.peer, UDP_SERVICES[0])));
    let find_used_backends = |backends: &[(_, EchoServer); 3]| {
        sockets.iter().for_each(|socket| assert_echo(socket, 10));
        backends
            .each_ref()
            .map(|(_, server)| server.sources.try_iter().count() > 0)
    };
    wait_until("all backends are used", || {
        find_used_backends(&backends) == [true; 3]
    });
    std::fs::write(site.get_path("1.weight"), "0").unwrap();
    wait_until("backend 1 is drained", || {
        find_used_backends(&backends) == [false, true, true]
    });
    backends[1].0.process.send_signal(Signal::TERM);
    wait_until("backend 2 has left", || {
        find_used_backends(&backends) == [false, false, true]
    });
    backends[1].0.process.wait_for_success();
}

#[test]
fn mapping_outlives_every_gateway_and_its_agent() {
    let Some(mut site) = start_site(&[]) else {
        return;
    };
    let mut host = add_agent(&site, 3, ALL_ROUTES);
    let flows = PEER_SERVERS.map(|address| {
        let server = site.peer.call(|| UdpSocket::bind(address)).unwrap();
        let client = open_socket(&host.namespace, address);
        let public = transfer_message(&server, b"first", |bytes| {
            _ = client.send_to(bytes, address)
        });
        (client, server, public)
    });
    let expected_ips = ["198.51.100.0", "2001:db8:3::3"];
    assert_eq!(
        flows.each_ref().map(|(.., public)| public.ip().to_string()),
        expected_ips
    );
    for round in 0..2u8 {
        site.replace_gateways();
        site.restart_endpoint(&mut host);
        for (client, server, public) in &flows {
            // The server sends first, so only the state file can have told the agent.
            let source =
                transfer_message(client, &[round], |bytes| _ = server.send_to(bytes, public));
            assert_eq!(
                transfer_message(server, &[round], |bytes| _ = client.send_to(bytes, source)),
                *public
            );
        }
    }
}

#[test]
fn outbound_flows_carry_every_length_from_one_port_and_filter_by_address() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let options = "--route 10.9.1.0/24 --route fd09:1::/64 --route-protocols udp";
    let (host, server) = (add_agent(&site, 3, options), start_peer_server(&site));
    for address in PEER_SERVERS {
        let socket = connect_socket(&host.namespace, address);
        list_lengths(address)
            .into_iter()
            .for_each(|length| assert_echo(&socket, length));
    }
    assert_eq!(BTreeSet::from_iter(server.sources.try_iter()).len(), 2);

    site.peer.run("ip address add 10.9.1.3/24 dev eth0");
    let [first, sibling, other] = ["10.9.1.2:7001", "10.9.1.2:7002", "10.9.1.3:7001"]
        .map(|address| site.peer.call(|| UdpSocket::bind(address)).unwrap());
    let client = open_socket(&host.namespace, PEER_SERVERS[0]);
    let send_to = |server: &UdpSocket| {
        transfer_message(server, b"request", |bytes| {
            _ = client.send_to(bytes, server.local_addr().unwrap())
        })
    };
    let public = send_to(&first);
    site.route_through(&[0]);
    (0..10).for_each(|_| _ = other.send_to(b"unsolicited", public));
    sibling.send_to(b"admitted", public).unwrap();
    assert_eq!(receive_datagram(&client).unwrap().0, b"admitted");
    assert_eq!(send_to(&other), public);
    transfer_message(&client, b"solicited", |bytes| {
        _ = other.send_to(bytes, public)
    });
}

#[test]
fn inside_hosts_reach_each_others_mappings_and_an_inside_service() {
    let Some(site) = start_site(&["ping"]) else {
        return;
    };
    let (_backend, server) = add_echo_backend(&site, 1, "");
    let hosts = [3, 4].map(|id| add_agent(&site, id, ALL_ROUTES));
    let peer_server = site.peer.call(|| UdpSocket::bind(PEER_SERVERS[0])).unwrap();
    let sockets = hosts
        .each_ref()
        .map(|host| open_socket(&host.namespace, PEER_SERVERS[0]));
    let publics = [0, 1].map(|index| {
        transfer_message(&peer_server, &[index as u8], |bytes| {
            _ = sockets[index].send_to(bytes, PEER_SERVERS[0])
        })
    });
    sockets[1].send_to(b"permission", publics[0]).unwrap();
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let send = |bytes: &[u8]| _ = sockets[sender].send_to(bytes, publics[receiver]);
        assert_eq!(
            transfer_message(&sockets[receiver], b"hairpin", send),
            publics[sender]
        );
    }
    // No egress rule covers this host.
    let client = add_agent(&site, 17, "--route 192.0.2.0/24 --route-protocols udp,icmp");
    assert_echo(&connect_socket(&client.namespace, "192.0.2.1:81"), 3000);
    assert_eq!(server.sources.recv().unwrap().ip().to_string(), "10.0.0.17");
    client.namespace.run("ping -c 1 -w 20 192.0.2.1");
}

#[test]
fn default_route_leaves_out_a_wildcard_servers_replies_and_unlisted_protocols() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let host = add_agent(&site, 3, ALL_ROUTES);
    let _server = EchoServer::start(&host.namespace, &["[::]:5000".into()]);
    for address in ["10.9.23.2:5000", "[fd09:23::2]:5000"] {
        assert_echo(&connect_socket(&site.peer, address), 10);
    }
    let tcp_host = add_agent(&site, 4, "--route 0.0.0.0/0 --route-protocols tcp,icmp");
    let server = start_peer_server(&site);
    assert_echo(&connect_socket(&tcp_host.namespace, PEER_SERVERS[0]), 10);
    assert_eq!(server.sources.recv().unwrap().ip().to_string(), "10.9.24.2");
}

#[test]
fn segmented_send_leaves_as_separate_datagrams() {
    let Some(site) = start_site(&["python3"]) else {
        return;
    };
    let host = add_agent(&site, 3, ALL_ROUTES);
    let server = site.peer.call(|| UdpSocket::bind(PEER_SERVERS[0])).unwrap();
    server
        .set_read_timeout(Some(pumice_testbed::TIMEOUT))
        .unwrap();
    // Option 103 is `UDP_SEGMENT`.
    let script = "import socket as s; u = s.socket(type=s.SOCK_DGRAM); u.setsockopt(17, 103, 1200); \
                  u.sendto(bytes(3000), ('10.9.1.2', 7000))";
    (host
        .namespace
        .spawn(std::process::Command::new("python3").args(["-c", script])))
    .wait_for_success();
    let lengths = [(); 3].map(|()| receive_datagram(&server).unwrap().0.len());
    assert_eq!(lengths, [1200, 1200, 600]);
}

#[test]
fn operator_sees_udp_in_explain_the_flow_log_and_the_metrics() {
    let Some(site) = Site::start_edited(&["curl"], "[flow_log]\ndirectory = 'log'", |config| {
        let name = config.split_once("admin = 'unix:").unwrap().1[..1].to_owned();
        add_udp_entries(config).replace("'log'", &format!("'log/{name}'"))
    }) else {
        return;
    };
    let (host, _server) = add_echo_backend(&site, 3, ALL_ROUTES);
    let peer_server = start_peer_server(&site);
    site.route_through(&[0]);
    assert_echo(&connect_socket(&site.peer, UDP_SERVICES[0]), 10);
    assert_echo(&connect_socket(&host.namespace, PEER_SERVERS[0]), 10);
    let public: SocketAddr = peer_server.sources.recv().unwrap();
    let query_log = |protocol| {
        let command = format!("{PROGRAM} flow-log --public {public} --protocol {protocol} log");
        let mut process = site.start_program(&site.router, &command);
        process
            .wait_for_exit()
            .success()
            .then(|| process.read_output())
    };
    let holder = wait_for_value("the flow is logged", || query_log("udp"));
    assert!(holder.contains("endpoint 3"), "{holder}");
    assert_eq!(query_log("tcp"), None);
    for (arguments, expected) in [
        (
            "--from 10.9.1.2:9 --to 192.0.2.1:80",
            "forwarded to 10.0.0.3:8000 (endpoint 3)",
        ),
        (
            "--from 10.0.0.3:9 --to 10.9.1.2:53 --endpoint 3",
            "udp ports 25216-33279 on 198.51.100.0",
        ),
    ] {
        let output = site.run_pumice(&format!(
            "explain --admin unix:0.sock --protocol udp {arguments}"
        ));
        assert!(output.contains(expected), "{output}");
    }
    wait_until("the datagram is counted", || {
        let mut process = site.start_program(
            &site.router,
            "curl --silent --unix-socket 0.sock http://localhost/metrics",
        );
        (process.wait_for_success().lines()).any(|line| {
            [
                "pumice_service_datagrams_total{",
                "service=\"udp\"",
                "reason=\"forwarded\"",
            ]
            .iter()
            .all(|part| line.contains(part))
        })
    });
    let output = site.start_program(
        &site.router,
        &format!("{PROGRAM} status --admin unix:0.sock"),
    );
    output.wait_for_line("udp/192.0.2.1:80");
    // The TCP service at that address has no backend.
    let command = format!(
        "{PROGRAM} explain --admin unix:0.sock --plain --from 10.9.1.2:9 --to 192.0.2.1:80"
    );
    site.start_program(&site.router, &command)
        .wait_for_line("web");
    let shown = site.run_pumice("config show --admin unix:0.sock");
    std::fs::write(site.get_path("shown.toml"), &shown).unwrap();
    site.run_pumice("config apply shown.toml --admin unix:0.sock");
    assert_eq!(
        site.run_pumice("config history --admin unix:0.sock")
            .matches("apply")
            .count(),
        0,
        "{shown}"
    );
}

#[test]
fn container_behind_the_hosts_masquerade_has_udp_and_ping() {
    let Some(site) = start_site(&["nft", "ping"]) else {
        return;
    };
    let options = "--route 10.9.1.0/24 --route fd09:1::/64 --route-protocols udp,icmp";
    let (host, server) = (add_agent(&site, 3, options), start_peer_server(&site));
    let container = add_masqueraded_container(&host.namespace);
    for (address, ip) in PEER_SERVERS.into_iter().zip(PEER_IPS) {
        let socket = connect_socket(&container, address);
        [10, 1452, 5000]
            .into_iter()
            .for_each(|length| assert_echo(&socket, length));
        container.run(&format!("ping -c 1 -w 20 {ip}"));
    }
    let ips = BTreeSet::from_iter(
        server
            .sources
            .try_iter()
            .map(|source| source.ip().to_string()),
    );
    assert_eq!(Vec::from_iter(ips), ["198.51.100.0", "2001:db8:3::3"]);
}

#[test]
fn draining_gateway_stays_while_routers_send_it_datagrams() {
    let Some(mut site) = Site::start_edited(&[], "", |config| {
        format!(
            "drain_quiet_period = '2s'\ndrain_timeout = '5m'\n{}",
            add_udp_entries(config)
        )
    }) else {
        return;
    };
    let _backend = add_echo_backend(&site, 1, "");
    let socket = connect_socket(&site.peer, UDP_SERVICES[0]);
    site.route_through(&[0]);
    assert_echo(&socket, 10);
    let mut gateway = site.gateways.remove(&0).unwrap();
    gateway.send_signal(Signal::TERM);
    for _ in 0..30 {
        assert!(gateway.is_running());
        assert_echo(&socket, 10);
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    site.route_through(&[1]);
    gateway.wait_for_success();
}
