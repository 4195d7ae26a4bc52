//! Outbound traffic beside a gateway that routers have left because its host cannot forward.

use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use pumice_testbed::{expect_failure, wait_until};

use crate::failover_fixture::format_drop_policy;
use crate::fixture::{EchoConnection, Site, start_echo_server};
use crate::udp_fixture::*;

/// So many flows that some hash to each of the two gateways.
const FLOW_COUNT: usize = 40;
/// A host on a busy machine can suspect a live gateway briefly, which would hide the bug in one round.
const ROUND_COUNT: usize = 4;
/// Exceeds the 2 s after which datagrams must pass.
const SETTLING_DURATION: Duration = Duration::from_secs(3);
const SERVER_ADDRESS: &str = "10.9.1.2:8000";
/// Only a gateway with a table for failover tests its host's forwarding.
const ANNOUNCE_TABLE: &str = "[announce]";
const ROUTE: &str = "--route 10.9.1.2 --route-protocols tcp,udp";

/// Makes the host of gateway 0 drop what it should forward, and the router leave it.
fn demote_gateway(site: &Site) {
    site.gateway_hosts[0].run(&format_drop_policy("ip"));
    wait_until("the gateway reports its fault", || {
        let mut stream = UnixStream::connect(site.get_path("0.sock")).unwrap();
        let request = b"GET /ready HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        let mut response = String::new();
        stream.write_all(request).unwrap();
        stream.read_to_string(&mut response).unwrap();
        response.contains("does not forward")
    });
    // XDP bypasses the host's firewall.
    (site.router).run("ip rule add iif link10 from 198.51.100.0/24 blackhole");
    site.route_through(&[1]);
    std::thread::sleep(SETTLING_DURATION);
}

#[test]
fn known_issue_outbound_udp_leaves_a_gateway_that_cannot_forward() {
    const MESSAGE: &str = "outbound UDP flows are silent";
    let Some(site) = Site::start_edited(&["nft"], ANNOUNCE_TABLE, add_udp_entries) else {
        return;
    };
    let host = add_agent(&site, 3, ROUTE);
    let _server = EchoServer::start(&site.peer, &[SERVER_ADDRESS.into()]);
    let open_socket = |_| connect_socket(&host.namespace, SERVER_ADDRESS);
    let sockets = Vec::from_iter((0..FLOW_COUNT).map(open_socket));
    sockets.iter().for_each(|socket| assert_echo(socket, 10));
    demote_gateway(&site);
    let has_echo = |socket: &UdpSocket, message: [u8; 1]| {
        (0..5).any(|_| {
            socket.send(&message).unwrap();
            std::iter::from_fn(|| receive_datagram(socket).ok()).any(|(echo, _)| echo == message)
        })
    };
    let has_silent_flow =
        (0..ROUND_COUNT).any(|round| !sockets.iter().all(|socket| has_echo(socket, [round as u8])));
    expect_failure(MESSAGE, || assert!(!has_silent_flow, "{MESSAGE}"));
}

#[test]
fn known_issue_outbound_connections_avoid_a_gateway_that_cannot_forward() {
    const MESSAGE: &str = "a SYN went to the demoted gateway";
    let Some(site) = Site::start_edited(&["nft"], ANNOUNCE_TABLE, add_udp_entries) else {
        return;
    };
    let host = add_agent(&site, 3, ROUTE);
    start_echo_server(&site.peer, 1);
    demote_gateway(&site);
    let has_sent_syn = (0..ROUND_COUNT).any(|_| {
        for _ in 0..FLOW_COUNT {
            EchoConnection::open(&host.namespace, SERVER_ADDRESS).unwrap();
        }
        std::thread::sleep(Duration::from_secs(1));
        site.fetch_status(0).counters["event.syn_forwarded"] > 0
    });
    expect_failure(MESSAGE, || assert!(!has_sent_syn, "{MESSAGE}"));
}
