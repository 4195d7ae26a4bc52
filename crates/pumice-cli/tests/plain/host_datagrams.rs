//! UDP and ICMP that depend on the routes and the firewall of an agent's or a gateway's host.

use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, TIMEOUT, expect_failure, retry_on_interrupt, wait_until};
use socket2::{Domain, Protocol, Socket, Type};

use crate::udp_fixture::*;

const PEER_SERVER: &str = "10.9.1.2:7000";
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);
/// An exchange that has failed this often counts as impossible.
const ATTEMPT_COUNT: usize = 10;

/// Sends `length` bytes to the echo server at `address`, and returns whether an echo arrives.
fn try_echo(socket: &UdpSocket, address: &str, length: usize) -> bool {
    socket.set_read_timeout(Some(ATTEMPT_TIMEOUT)).unwrap();
    _ = socket.send_to(&vec![0; length], address);
    receive_datagram(socket).is_ok_and(|(echo, _)| echo.len() == length)
}

fn has_success(mut attempt: impl FnMut() -> bool) -> bool {
    (0..ATTEMPT_COUNT).any(|_| attempt())
}

#[test]
fn known_issue_unbound_socket_learns_the_path_mtu_of_a_routed_prefix() {
    const MESSAGE: &str = "the unbound socket gets no long datagram through";
    let Some(site) = start_site(&[]) else {
        return;
    };
    let host = add_agent(&site, 3, "--route 10.9.1.0/24 --route-protocols udp");
    site.router.run("ip link set link1 mtu 1300");
    site.peer.run("ip link set eth0 mtu 1300");
    let _server = EchoServer::start(&site.peer, &[PEER_SERVER.into()]);
    assert_echo(&connect_socket(&host.namespace, PEER_SERVER), 1400);
    let socket = open_socket(&host.namespace, PEER_SERVER);
    wait_until("a short echo", || try_echo(&socket, PEER_SERVER, 10));
    let has_echo = has_success(|| try_echo(&socket, PEER_SERVER, 1400));
    expect_failure(MESSAGE, || assert!(has_echo, "{MESSAGE}"));
}

/// Pumice is not on the path: the host only forwards from the peer to a link with a lower MTU.
#[test]
fn known_issue_host_with_a_default_route_for_ping_reports_its_narrow_link() {
    const MESSAGE: &str = "the peer has not learned the path MTU";
    const SERVER: &str = "10.9.90.2:7000";
    let Some(site) = start_site(&[]) else {
        return;
    };
    let mut host = add_agent(&site, 3, ALL_ROUTES);
    let _subnet_host = host.namespace.add_host("narrow", 90);
    host.namespace.run("ip link set narrow mtu 1300");
    host.namespace.enable_forwarding();
    site.router.run("ip route add 10.9.90.0/24 via 10.9.23.2");
    let socket = open_socket(&site.peer, SERVER);
    let learn_mtu = || {
        try_echo(&socket, SERVER, 1400);
        site.peer.run("ip route get 10.9.90.2").contains("mtu 1300")
    };
    let has_learned = has_success(learn_mtu);
    host.process.send_signal(Signal::TERM);
    host.process.wait_for_success();
    wait_until("the host reports the MTU without an agent", learn_mtu);
    expect_failure(MESSAGE, || assert!(has_learned, "{MESSAGE}"));
}

/// Pings the peer as mtr does: through an unbound raw socket, with the source address of a connected UDP socket.
/// Returns whether the reply arrives.
fn try_raw_ping(host: &Namespace) -> bool {
    const PEER_IP: Ipv4Addr = Ipv4Addr::new(10, 9, 1, 2);
    const IP_HEADER_START: [u8; 12] = [0x45, 0, 0, 28, 0, 0, 0, 0, 64, 1, 0, 0];
    const ECHO_REQUEST: [u8; 8] = [8, 0, 0xf7, 0xfe, 0, 1, 0, 0];
    const ECHO_REPLY: [u8; 8] = [0, 0, 0xff, 0xfe, 0, 1, 0, 0];
    let SocketAddr::V4(source) = connect_socket(host, PEER_SERVER).local_addr().unwrap() else {
        unreachable!("PEER_SERVER is an IPv4 address");
    };
    let [sender, receiver] = [libc::IPPROTO_RAW, libc::IPPROTO_ICMP].map(|number| {
        let protocol = Some(Protocol::from(number));
        (host.call(|| Socket::new(Domain::IPV4, Type::RAW, protocol))).unwrap()
    });
    receiver.set_read_timeout(Some(ATTEMPT_TIMEOUT)).unwrap();
    let ips = [source.ip().octets(), PEER_IP.octets()].concat();
    let packet = [&IP_HEADER_START[..], &ips, &ECHO_REQUEST].concat();
    (sender.send_to(&packet, &SocketAddr::from((PEER_IP, 0)).into())).unwrap();
    let mut reply = [0; 100];
    retry_on_interrupt(|| (&receiver).read(&mut reply))
        .is_ok_and(|length| reply[..length].ends_with(&ECHO_REPLY))
}

#[test]
fn known_issue_raw_ping_with_the_source_of_a_udp_socket_takes_the_default_route() {
    const MESSAGE: &str = "the raw echo request gets no reply";
    let Some(site) = start_site(&[]) else {
        return;
    };
    let control_host = add_agent(&site, 4, "--route 10.9.1.2 --route-protocols tcp,udp,icmp");
    let host = add_agent(&site, 3, ALL_ROUTES);
    wait_until("a reply with a routed prefix", || {
        try_raw_ping(&control_host.namespace)
    });
    let has_reply = has_success(|| try_raw_ping(&host.namespace));
    expect_failure(MESSAGE, || assert!(has_reply, "{MESSAGE}"));
}

/// Without a route at the router, the host is like the owner of a floating address, which only it can reach.
#[test]
fn known_issue_host_of_a_gateway_reaches_a_udp_service() {
    const MESSAGE: &str = "the gateway's host gets no reply";
    let Some(site) = start_site(&["ping"]) else {
        return;
    };
    let _backend = add_echo_backend(&site, 1, "");
    site.route_through(&[0]);
    assert_echo(&connect_socket(&site.peer, UDP_SERVICES[0]), 10);
    site.router
        .run("ip rule add iif link10 to 192.0.2.1 blackhole");
    let host = &site.gateway_hosts[0];
    host.run(&format!("ping -c 1 -w {} 192.0.2.1", TIMEOUT.as_secs()));
    let socket = open_socket(host, UDP_SERVICES[0]);
    let has_echo = has_success(|| try_echo(&socket, UDP_SERVICES[0], 10));
    expect_failure(MESSAGE, || assert!(has_echo, "{MESSAGE}"));
}

#[test]
fn documented_firewall_passes_fragments_that_routers_spread() {
    let Some(site) = start_site(&["nft"]) else {
        return;
    };
    let sections = include_str!("../../../../docs/ecmp.md").split("```nft\n");
    let blocks = Vec::from_iter(
        sections
            .skip(1)
            .map(|text| text.split("```").next().unwrap()),
    );
    let [accept_rules, untracked_table] =
        ["accept", "notrack"].map(|word| blocks.iter().find(|block| block.contains(word)).unwrap());
    let ruleset = format!(
        "{untracked_table}table inet host {{\nchain forward {{\ntype filter hook forward priority 0; policy drop;\n\
         {accept_rules}ct state established,related accept\n}}\n}}\n"
    );
    let path = site.get_path("firewall.nft");
    std::fs::write(&path, ruleset).unwrap();
    for host in &site.gateway_hosts {
        host.run(&format!("nft --file {}", path.display()));
    }
    let _backend = add_echo_backend(&site, 1, "");
    site.route_through(&[0]);
    for command in [
        "ip route add 192.0.2.0/24 via 10.9.11.2 table 7",
        "ip rule add fwmark 7 table 7",
        "nft add table ip spread",
        "nft add chain ip spread input { type filter hook prerouting priority 0 ; }",
        "nft add rule ip spread input ip frag-off & 0x1fff != 0 meta mark set 7",
    ] {
        site.router.run(command);
    }
    assert_echo(&connect_socket(&site.peer, UDP_SERVICES[0]), 4000);
}
