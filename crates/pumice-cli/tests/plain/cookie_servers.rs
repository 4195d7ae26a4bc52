//! Linux servers that have answered with a SYN cookie, and whose accept queue is then full. They drop a
//! segment that directly follows the SYN, and reset any other.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{Namespace, set_timeouts, wait_for_value};
use socket2::SockRef;

use crate::fixture::*;
use crate::outbound::add_tun_client;

/// Longer than the first resends of a segment take.
const BUSY_DURATION: Duration = Duration::from_secs(2);

/// Returns a listener on `host` and the client of `connect`, whose handshake that listener has not completed.
fn connect_to_busy_server(
    host: &Namespace,
    connect: impl FnOnce() -> TcpStream,
) -> (TcpListener, TcpStream) {
    host.set_sysctl("net/ipv4/tcp_syncookies", "2");
    let listener = (host.call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)))).unwrap();
    SockRef::from(&listener).listen(0).unwrap();
    listener.set_nonblocking(true).unwrap();
    for command in [
        "add table ip loss",
        "add chain ip loss input { type filter hook input priority 0 ; }",
        "add rule ip loss input iifname != lo tcp flags & syn == 0 drop",
    ] {
        host.run(&format!("nft {command}"));
    }
    let client = set_timeouts(connect());
    (host.call(|| TcpStream::connect(("127.0.0.1", SERVER_PORT)))).unwrap();
    host.run("nft delete table ip loss");
    (listener, client)
}

/// Empties the accept queue after [`BUSY_DURATION`], and accepts the connection of `client`.
fn accept_late(listener: &TcpListener, client: &TcpStream) -> TcpStream {
    std::thread::sleep(BUSY_DURATION);
    listener.accept().unwrap();
    wait_for_value("the server accepts the connection", || {
        assert!(client.take_error().unwrap().is_none(), "a reset");
        listener.accept().ok().map(|pair| set_timeouts(pair.0))
    })
}

#[test]
fn restarted_tun_agent_repeats_only_the_final_ack_and_keeps_its_options() {
    let Some(site) = Site::start(&["nft", "ss"]) else {
        return;
    };
    let mut host = add_tun_client(&site, 1);
    let (listener, mut client) = connect_to_busy_server(&site.peer, || {
        let connect = || TcpStream::connect((PEER_IPS[0], SERVER_PORT));
        host.namespace.call(connect).unwrap()
    });
    site.restart_endpoint(&mut host);
    let mut server = accept_late(&listener, &client);
    server.write_all(&[7]).unwrap();
    client.read_exact(&mut [0]).unwrap();
    // The server decodes the window scale from the timestamp that the final ACK echoes.
    let sockets = site.peer.run("ss -Htni dst 198.51.100.0");
    assert!(sockets.contains("wscale:"), "{sockets}");
}

#[test]
fn request_does_not_follow_an_unacknowledged_proxy_header() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let command = format!("serve --service web --to 10.9.21.1:{SERVER_PORT} --proxy-protocol");
    let _backend = site.add_inside_host(1, &command);
    let (listener, mut client) = connect_to_busy_server(&site.router, || {
        site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap()
    });
    client.write_all(b"request").unwrap();
    let mut server = accept_late(&listener, &client);
    // The header of an IPv4 connection has 28 bytes.
    let mut bytes = [0; 28 + 7];
    server.read_exact(&mut bytes).unwrap();
    assert!(bytes.ends_with(b"request"), "{bytes:?}");
}
