//! Which of a host's UDP its routes take, and which packets of the device its kernel accepts.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use pumice_testbed::{Namespace, Process, RoutingMonitor, expect_failure};

use crate::fixture::{InsideHost, PROGRAM, Site};
use crate::udp_fixture::*;

const PEER_SERVER: &str = "10.9.1.2:7000";
const NAME_SERVER: &str = "10.9.1.2:53";
/// A packet that has not arrived after this long counts as dropped.
const LOSS_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts a wildcard server on `port` of host 3, and returns whether it answers from each address that was asked.
fn check_reply_sources(site: &Site, host: &Namespace, port: u16) -> [bool; 2] {
    let _server = EchoServer::start(host, &[format!("[::]:{port}")]);
    ["10.9.23.2", "[fd09:23::2]"].map(|ip| {
        let address = format!("{ip}:{port}");
        let socket = open_socket(&site.peer, &address);
        let source = transfer_message(&socket, b"request", |message| {
            socket.send_to(message, &address).unwrap();
        });
        source.to_string() == address
    })
}

#[test]
fn default_route_leaves_out_the_replies_of_servers_on_reserved_ports() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let mut host = add_agent(&site, 3, ALL_ROUTES);
    let reserved_ports = "5000,32768,51820,60001-61000";
    (host.namespace).set_sysctl("net/ipv4/ip_local_reserved_ports", reserved_ports);
    site.restart_endpoint(&mut host);
    host.process.wait_for_output("the agent is ready");
    for port in [32_768, 51_820, 60_001, 60_999] {
        let results = check_reply_sources(&site, &host.namespace, port);
        assert_eq!(results, [true; 2], "{port}");
    }
    for port in [32_769, 51_819, 51_821, 60_000] {
        let command = format!("ip route get 10.9.1.2 ipproto udp sport {port} dport 7000");
        assert!(host.namespace.run(&command).contains("pumice0"), "{port}");
    }
}

#[test]
fn default_route_follows_the_ephemeral_and_the_reserved_ports() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let host = add_agent(&site, 3, ALL_ROUTES);
    // The notifications of the start cause repairs, which read the settings too.
    std::thread::sleep(Duration::from_secs(3));
    for (setting, value, expected) in [
        ("port_range", "2000 60999", true),
        ("reserved_ports", "3000", false),
    ] {
        (host.namespace).set_sysctl(&format!("net/ipv4/ip_local_{setting}"), value);
        for ip in ["10.9.1.2", "fd09:1::2"] {
            let command = format!("ip route get {ip} ipproto udp sport 3000 dport 7000");
            pumice_testbed::wait_until(setting, || {
                host.namespace.run(&command).contains("pumice0") == expected
            });
        }
    }
}

#[test]
fn wildcard_server_on_an_ephemeral_port_replies_from_the_default_route_as_without_an_agent() {
    let Some(site) = start_site(&["nft"]) else {
        return;
    };
    let host = add_agent(&site, 3, ALL_ROUTES);
    let results = check_reply_sources(&site, &host.namespace, 51_820);
    assert_eq!(results, [false; 2]);
    // The same host without an agent, whose default route is a second link to a NAT.
    let InsideHost {
        mut process,
        namespace,
        ..
    } = host;
    process.send_signal(pumice_io::Signal::TERM);
    process.wait_for_success();
    let nat = site.router.add_host("nat", 91);
    let [near, far] = [
        ["172.31.0.1/24", "fd31::1/64"],
        ["172.31.0.2/24", "fd31::2/64"],
    ];
    nat.connect("inside", &near, &namespace, "eth1", &far);
    add_masquerade(&nat, "eth0", "");
    namespace.set_sysctl("net/ipv4/conf/all/rp_filter", "2");
    namespace.run("ip route replace default via 172.31.0.1");
    namespace.run("ip route replace default via fd31::1");
    assert_eq!(check_reply_sources(&site, &namespace, 51_821), results);
}

#[test]
fn container_gets_icmp_errors_with_strict_reverse_path_filtering() {
    let Some(site) = start_site(&["nft"]) else {
        return;
    };
    let host = add_agent(&site, 3, "--route 10.9.1.2 --route-protocols udp");
    let container = add_masqueraded_container(&host.namespace);
    host.namespace
        .set_sysctl("net/ipv4/conf/all/rp_filter", "1");
    // As udev does after the device has appeared.
    (host.namespace).set_sysctl("net/ipv4/conf/pumice0/rp_filter", "1");
    site.router.run("ip link set link1 mtu 1300");
    site.peer.run("ip link set eth0 mtu 1300");
    let _server = EchoServer::start(&site.peer, &[PEER_SERVER.into()]);
    assert_echo(&connect_socket(&container, PEER_SERVER), 1400);
    let error = read_refusal(&container, "10.9.1.2:7001");
    assert_eq!(error, ErrorKind::ConnectionRefused);
}

#[test]
fn known_issue_container_gets_icmp_errors_from_an_address_without_a_route() {
    const MESSAGE: &str = "the container's socket has an error";
    let Some(site) = start_site(&["nft"]) else {
        return;
    };
    let host = add_agent(&site, 3, "--route 10.9.1.2 --route-protocols udp");
    let container = add_masqueraded_container(&host.namespace);
    (host.namespace).set_sysctl("net/ipv4/conf/all/rp_filter", "0");
    (host.namespace).set_sysctl("net/ipv4/conf/pumice0/rp_filter", "0");
    host.namespace.run("ip route add 10.9.8.0/21 via 10.9.23.1");
    host.namespace.run("ip route delete default");
    let error = read_refusal(&container, "10.9.1.2:7001");
    assert_eq!(error, ErrorKind::ConnectionRefused);
    (host.namespace).set_sysctl("net/ipv4/conf/all/rp_filter", "2");
    let socket = connect_socket(&container, "10.9.1.2:7002");
    socket.set_read_timeout(Some(LOSS_TIMEOUT)).unwrap();
    socket.send(b"request").unwrap();
    let error = receive_datagram(&socket).unwrap_err().kind();
    expect_failure(MESSAGE, || {
        assert_eq!(error, ErrorKind::ConnectionRefused, "{MESSAGE}")
    });
}

/// Starts an agent with default routes and a seed that is a name, on a host whose resolver is on its loopback
/// address. Then it kills every gateway.
fn isolate_host_with_local_resolver(site: &mut Site) -> (Process, Namespace) {
    let mut host = add_agent(site, 3, ALL_ROUTES);
    host.process.kill();
    let mut script = String::new();
    for (name, text) in [
        ("hosts", "10.9.10.2 gateways.test\n"),
        ("nsswitch.conf", "hosts: files dns\n"),
        ("resolv.conf", "nameserver 127.0.0.1\n"),
    ] {
        std::fs::write(site.get_path(name), text).unwrap();
        script += &format!("mount --bind {name} /etc/{name} && ");
    }
    script += &format!(
        "exec {PROGRAM} agent --state-file 3.state --credential 3.credential --gateway gateways.test:7400 {ALL_ROUTES}"
    );
    let mut process = host.namespace.spawn(
        Command::new("unshare")
            .args(["--mount", "sh", "-c", &script])
            .current_dir(site.get_path("")),
    );
    process.wait_for_output("the agent is ready");
    (0..2).for_each(|index| site.kill_gateway(index));
    (process, host.namespace)
}

#[test]
fn local_resolver_can_look_up_a_seed_without_a_gateway() {
    let Some(mut site) = start_site(&["unshare", "mount"]) else {
        return;
    };
    let (_agent, host) = isolate_host_with_local_resolver(&mut site);
    let _server = EchoServer::start(&site.peer, &[NAME_SERVER.into()]);
    assert_echo(&connect_socket(&host, NAME_SERVER), 10);
    let route = host.run("ip route get 10.9.1.2 ipproto udp sport 40000 dport 7000");
    assert!(route.contains("pumice0"), "{route}");
}

#[test]
fn local_resolver_on_the_inner_address_needs_a_known_gateway() {
    let Some(mut site) = start_site(&["unshare", "mount"]) else {
        return;
    };
    let (_agent, host) = isolate_host_with_local_resolver(&mut site);
    let server = EchoServer::start(&site.peer, &[NAME_SERVER.into()]);
    let socket = host.call(|| UdpSocket::bind("10.0.0.3:0")).unwrap();
    socket.connect(NAME_SERVER).unwrap();
    socket.send(b"query").unwrap();
    assert!(server.sources.recv_timeout(LOSS_TIMEOUT).is_err());
    site.start_gateway(0);
    assert_echo(&socket, 10);
}

#[test]
fn anycast_host_serves_and_keeps_its_mappings_through_each_gateway() {
    const ANYCAST_KEY: &str = "anycast = '10.9.99.9:7400'\n";
    let Some(mut site) = start_site(&["ping"]) else {
        return;
    };
    for index in 0..2 {
        site.kill_gateway(index);
        site.gateway_hosts[index].run("ip address add 10.9.99.9/32 dev lo");
        site.start_edited_gateway(index, |own| ANYCAST_KEY.to_owned() + &add_udp_entries(own));
    }
    site.router.run("ip route add 10.9.99.9 via 10.9.10.2");
    std::fs::write(site.get_path("host.toml"), ANYCAST_KEY).unwrap();
    let (host, _server) = add_echo_backend(&site, 3, &format!("--config host.toml {ALL_ROUTES}"));
    let addresses = [PEER_SERVER, "[fd09:1::2]:7000"];
    let peer_server = EchoServer::start(&site.peer, &addresses.map(String::from));
    let outbound_sockets = addresses.map(|address| connect_socket(&host.namespace, address));
    let inbound_sockets = UDP_SERVICES.map(|address| connect_socket(&site.peer, address));
    let check_flows = || {
        for socket in outbound_sockets.iter().chain(&inbound_sockets) {
            for length in [10, 1452, 5000] {
                assert_echo(socket, length);
            }
        }
        host.namespace.run("ping -c 1 -w 20 10.9.1.2");
    };
    check_flows();
    site.kill_gateway(0);
    site.router.run("ip route replace 10.9.99.9 via 10.9.11.2");
    check_flows();
    let mut sources = Vec::<SocketAddr>::from_iter(peer_server.sources.try_iter());
    sources.sort();
    sources.dedup();
    let ips = Vec::from_iter(sources.iter().map(|source| source.ip().to_string()));
    assert_eq!(ips, ["198.51.100.0", "2001:db8:3::3"]);
}

/// Without a route, however briefly, segments would leave untranslated and draw the server's resets.
#[test]
fn restart_that_adds_or_removes_udp_replaces_routes_and_deletes_none() {
    const TCP_ROUTES: &str = "--route 10.9.1.0/24 --route fd09:1::/64";
    let Some(site) = start_site(&[]) else {
        return;
    };
    let mut host = add_agent(&site, 3, TCP_ROUTES);
    let tcp_arguments = host.arguments.clone();
    let udp_arguments = format!("{tcp_arguments} --route-protocols tcp,udp,icmp");
    for (arguments, expected_count) in [(udp_arguments, 4), (tcp_arguments, 0)] {
        let monitor = RoutingMonitor::start(&host.namespace);
        host.arguments = arguments;
        site.restart_endpoint(&mut host);
        host.process.wait_for_output("the agent is ready");
        let changes = monitor.stop(&host.namespace);
        let is_deletion = |line: &str| line.starts_with("Deleted") && line.contains("proto static");
        assert!(!changes.lines().any(is_deletion), "{changes}");
        let routes = host.namespace.run("ip route show table all");
        assert_eq!(routes.matches("advmss").count(), expected_count, "{routes}");
    }
}

/// Linux leaves the checksum of the innermost packet to the device.
#[test]
fn kernel_tunnel_carries_packets_with_valid_checksums() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let routes = "--route 10.9.1.2 --route fd09:1::2 --route-protocols udp";
    let host = add_agent(&site, 3, routes);
    let cases = [
        ("10.9.1.2", "noudpcsum"),
        ("10.9.1.2", "udpcsum"),
        ("fd09:1::2", "noudp6zerocsumtx"),
    ];
    for (id, (peer_ip, checksum_option)) in (1..).zip(cases) {
        let ends = [
            (&site.peer, 1, format!("local {peer_ip}")),
            (
                &host.namespace,
                2,
                format!("remote {peer_ip} {checksum_option}"),
            ),
        ];
        for (namespace, number, options) in ends {
            namespace.run(&format!(
                "ip link add vxlan{id} address 02:00:00:00:00:0{number} up type vxlan id {id} dstport 479{id} {options}"
            ));
            namespace.run(&format!(
                "ip address add 172.20.{id}.{number}/24 dev vxlan{id}"
            ));
        }
        (host.namespace).run(&format!(
            "ip neighbor add 172.20.{id}.1 lladdr 02:00:00:00:00:01 dev vxlan{id}"
        ));
        let address = format!("172.20.{id}.1:7000");
        let server = site.peer.call(|| UdpSocket::bind(&address)).unwrap();
        let client = connect_socket(&host.namespace, &address);
        transfer_message(&server, b"inner datagram", |message| {
            client.send(message).unwrap();
        });
    }
}
