//! Handshakes with Linux that are repeated, or that use SYN cookies.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{
    Namespace, TIMEOUT, expect_failure, retry_on_interrupt, wait_for_value, wait_until,
};
use socket2::{Domain, Protocol, SockRef, Socket, Type};

use crate::fixture::*;
use crate::gateway_hosts::poll_condition;
use crate::inbound::flood_with_syns;
use crate::outbound::add_tun_client;

fn start_connect(host: &Namespace, address: SocketAddr) -> TcpStream {
    let socket = (host.call(|| Socket::new(Domain::IPV4, Type::STREAM, None))).unwrap();
    socket.set_nonblocking(true).unwrap();
    let error = socket.connect(&address.into()).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EINPROGRESS));
    socket.into()
}

fn wait_for_connect(stream: &TcpStream) {
    wait_until("the client has connected", || stream.peer_addr().is_ok());
}

/// The client takes the timestamp that the SYN-ACK echoes for its first sample of the round trip.
#[test]
fn known_issue_wait_for_a_full_accept_queue_is_no_round_trip_sample() {
    const MESSAGE: &str = "the round trip includes the wait";
    const WAIT_TIME: Duration = Duration::from_millis(3500);
    let Some(site) = Site::start(&["ss"]) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Tun);
    let host = &backend.namespace;
    let listener = (host.call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)))).unwrap();
    SockRef::from(&listener).listen(0).unwrap();
    let _queued = (host.call(|| TcpStream::connect(("127.0.0.1", SERVER_PORT)))).unwrap();
    let client = start_connect(&site.peer, SERVICES[0].parse().unwrap());
    wait_until("the listener has dropped a SYN", || {
        host.run("nstat --ignore --noupdate TcpExtListenOverflows")
            .contains("ListenOverflows")
    });
    std::thread::sleep(WAIT_TIME);
    listener.accept().unwrap();
    wait_for_connect(&client);
    let sockets = site.peer.run(&format!("ss -Htni dst {}", SERVICES[0]));
    let rtt_millis = (sockets.split_whitespace())
        .find_map(|word| word.strip_prefix("rtt:")?.split_once('/'))
        .map_or(0.0, |(mean, _)| mean.parse::<f32>().unwrap());
    expect_failure(MESSAGE, || {
        assert!(
            rtt_millis < WAIT_TIME.as_millis() as f32,
            "{MESSAGE}: {sockets}"
        )
    });
}

/// Linux's own cookie stores SACK in the timestamp. A sender that has agreed SACK ignores duplicate ACKs
/// without blocks, so each loss costs it a timeout.
#[test]
fn known_issue_cookie_permits_sack_only_if_the_servers_socket_has_it() {
    const MESSAGE: &str = "only one end has SACK";
    let Some(site) = Site::start(&["ss"]) else {
        return;
    };
    let backend = site.add_echo_backend(1, HostKind::Tun);
    backend.namespace.set_sysctl("net/ipv4/tcp_syncookies", "2");
    site.peer.set_sysctl("net/ipv4/tcp_timestamps", "0");
    let is_sack_agreed = || {
        let connection = site.connect(SERVICES[0]);
        let port = connection.observed_source.port();
        let has_sack = |host: &Namespace, side: &str| {
            let sockets = host.run(&format!("ss -Htnio state established {side} = {port}"));
            assert!(sockets.contains("rto:"), "no socket has {side} {port}");
            sockets.contains(" sack ")
        };
        has_sack(&site.peer, "sport") == has_sack(&backend.namespace, "dport")
    };
    assert!(is_sack_agreed(), "the control has failed");
    // The agent stops using cookies once the flood's handshakes have expired.
    let is_agreed = (0..5).all(|_| {
        flood_with_syns(&site);
        site.router.run("ip route delete blackhole 100.64.0.0/10");
        is_sack_agreed()
    });
    expect_failure(MESSAGE, || assert!(is_agreed, "{MESSAGE}"));
}

/// Delays a server's cookie until it has answered the repeated SYN, with `tcp_syncookies` at `second_mode`.
/// Returns the server's listener on `port`, and the client, which has sent a request.
fn connect_with_late_cookie(
    site: &Site,
    host: &InsideHost,
    port: u16,
    second_mode: &str,
) -> (TcpListener, TcpStream) {
    let peer = &site.peer;
    peer.set_sysctl("net/ipv4/tcp_syncookies", "2");
    let listener = (peer.call(|| TcpListener::bind(("0.0.0.0", port)))).unwrap();
    listener.set_nonblocking(true).unwrap();
    let all_protocols = Protocol::from(i32::from((libc::ETH_P_ALL as u16).to_be()));
    let open_capture = || Socket::new(Domain::PACKET, Type::DGRAM, Some(all_protocols));
    let capture = peer.call(open_capture).unwrap();
    capture.set_read_timeout(Some(TIMEOUT)).unwrap();
    let read_syn_ack = || {
        wait_for_value("the server sends a SYN-ACK", || {
            let mut bytes = [0; 128];
            let length = retry_on_interrupt(|| (&capture).read(&mut bytes)).unwrap();
            // An IPv4 header without options, TCP, and the flags SYN and ACK.
            ([bytes[0], bytes[9], bytes[33]] == [0x45, 6, 0x12]).then(|| bytes[..length].to_vec())
        })
    };
    site.router.run("nft add table ip loss ; add chain ip loss forward { type filter hook forward priority 0 ; } ; add rule ip loss forward tcp flags & (syn | ack) == syn | ack drop");
    let server = SocketAddr::new(PEER_IPS[0].parse().unwrap(), port);
    let mut client = start_connect(&host.namespace, server);
    let cookie = read_syn_ack();
    peer.set_sysctl("net/ipv4/tcp_syncookies", second_mode);
    read_syn_ack();
    if second_mode != "2" {
        wait_until("the server has a request socket", || {
            !peer.run("ss -Htn state syn-recv").is_empty()
        });
    }
    let open_raw_socket = || Socket::new(Domain::IPV4, Type::RAW, Some(libc::IPPROTO_RAW.into()));
    let destination = Ipv4Addr::from(<[u8; 4]>::try_from(&cookie[16..20]).unwrap());
    (site.router.call(open_raw_socket).unwrap())
        .send_to(&cookie, &SocketAddr::from((destination, 0)).into())
        .unwrap();
    wait_for_connect(&client);
    site.router.run("nft delete table ip loss");
    client.write_all(b"request").unwrap();
    (listener, client)
}

/// The request socket of the second SYN blocks the ACK of the first one's cookie.
#[test]
fn known_issue_handshake_of_over_1_s_completes_at_a_server_that_stops_using_cookies() {
    const MESSAGE: &str = "the server has no connection";
    let Some(site) = Site::start(&["ethtool", "nft", "ss"]) else {
        return;
    };
    let host = add_tun_client(&site, 1);
    // The captured SYN-ACK needs its checksum.
    site.peer.run("ethtool --offload eth0 tx off");
    let (listener, _client) = connect_with_late_cookie(&site, &host, SERVER_PORT, "2");
    wait_until("the control is accepted", || listener.accept().is_ok());
    let (listener, client) = connect_with_late_cookie(&site, &host, SERVER_PORT + 1, "1");
    let is_accepted = poll_condition(Duration::from_secs(4), || listener.accept().is_ok());
    expect_failure(MESSAGE, || {
        assert!(is_accepted, "{MESSAGE}: {:?}", client.take_error())
    });
}
