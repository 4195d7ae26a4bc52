//! Linux servers that have answered with a SYN cookie, and whose accept queue is then full. They drop a
//! segment that directly follows the SYN, and reset any other.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, set_timeouts, wait_for_value, wait_until};
use socket2::{Domain, SockRef, Socket, Type};

use crate::fixture::*;
use crate::outbound::add_tun_client;
use crate::streams::assert_reset;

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

/// The server has sent nothing, so the successor withholds its RST for the predecessor's copies of the first bytes.
#[test]
fn restarted_tun_agent_resets_an_unanswered_flow_before_it_stops() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let address = (PEER_IPS[0], SERVER_PORT);
    let listener = site.peer.call(|| TcpListener::bind(address)).unwrap();
    let mut host = add_tun_client(&site, 1);
    let _client = host.namespace.call(|| TcpStream::connect(address)).unwrap();
    let server = set_timeouts(listener.accept().unwrap().0);
    host.arguments += " --drain-timeout 0s";
    site.restart_endpoint(&mut host);
    host.process.wait_for_output("the agent is ready");
    host.process.send_signal(Signal::TERM);
    assert_reset(&server);
    host.process.wait_for_success();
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

/// Returns the listener of a busy server behind `serve`, and a client that `serve` has answered.
fn connect_through_serve(site: &Site) -> (InsideHost, TcpListener, TcpStream) {
    let command = format!("serve --service web --to 10.9.21.1:{SERVER_PORT}");
    let backend = site.add_inside_host(1, &command);
    let (listener, client) = connect_to_busy_server(&site.router, || {
        site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap()
    });
    (backend, listener, client)
}

#[test]
fn serve_sends_one_segment_until_a_busy_server_has_acknowledged_it() {
    // The FIN is the second segment of the short request.
    for length in [7, 10_000] {
        let Some(site) = Site::start(&["nft"]) else {
            return;
        };
        let (_backend, listener, mut client) = connect_through_serve(&site);
        client.write_all(&vec![7; length]).unwrap();
        client.shutdown(std::net::Shutdown::Write).unwrap();
        let mut bytes = Vec::new();
        accept_late(&listener, &client)
            .read_to_end(&mut bytes)
            .unwrap();
        assert_eq!(bytes, vec![7; length]);
    }
}

/// The server never gets a segment that completes its handshake, and resets the proxy's first keepalive.
#[test]
fn silent_client_of_serve_outlives_a_full_accept_queue() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let (_backend, listener, mut client) = connect_through_serve(&site);
    let mut server = accept_late(&listener, &client);
    server.write_all(b"hello").unwrap();
    let mut greeting = [0; 5];
    client.read_exact(&mut greeting).unwrap();
    assert_eq!(&greeting, b"hello");
}

/// The host cannot tell a lost RST from a lost final ACK, and repeats that ACK.
#[test]
fn server_whose_reset_is_lost_accepts_a_silent_client_again() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let (host, peer) = (add_tun_client(&site, 1), &site.peer);
    peer.set_sysctl("net/ipv4/tcp_syncookies", "2");
    for command in [
        "add table ip loss",
        "add chain ip loss output { type filter hook output priority 0 ; }",
        "add rule ip loss output tcp flags & rst != 0 drop",
    ] {
        peer.run(&format!("nft {command}"));
    }
    let listener = (peer.call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)))).unwrap();
    // `SO_RCVTIMEO` limits `accept`. The repeats of the final ACK are at most 16 s apart.
    let timeout = Some(Duration::from_secs(20));
    SockRef::from(&listener).set_read_timeout(timeout).unwrap();
    let connect = || TcpStream::connect((PEER_IPS[0], SERVER_PORT));
    let mut client = host.namespace.call(connect).unwrap();
    let (server, _) = listener.accept().unwrap();
    abort_stream(server);
    let mut server = set_timeouts(listener.accept().unwrap().0);
    client.write_all(b"request").unwrap();
    let mut request = [0; 7];
    server.read_exact(&mut request).unwrap();
    assert_eq!(&request, b"request");
}

/// Completes one connection during a pause of its gateway, and passes its client and server to `end_connection`.
/// Returns whether the server then reads its request again.
fn check_request_replay(
    site: &mut Site,
    host: &InsideHost,
    port: u16,
    end_connection: fn(TcpStream, TcpStream),
) -> bool {
    let listener = (site.peer.call(|| TcpListener::bind(("0.0.0.0", port)))).unwrap();
    site.route_through(&[0]);
    let connect = || TcpStream::connect((PEER_IPS[0], port));
    let mut client = set_timeouts(host.namespace.call(connect).unwrap());
    let mut server = set_timeouts(listener.accept().unwrap().0);
    site.route_through(&[1]);
    let gateway = site.gateways.get_mut(&0).unwrap();
    gateway.send_signal(Signal::STOP);
    client.write_all(b"request").unwrap();
    server.read_exact(&mut [0; 7]).unwrap();
    end_connection(client, server);
    std::thread::sleep(Duration::from_millis(500));
    gateway.send_signal(Signal::CONT);
    let timeout = Some(Duration::from_secs(1));
    SockRef::from(&listener).set_read_timeout(timeout).unwrap();
    // An accepted socket inherits that timeout.
    pumice_testbed::retry_on_interrupt(|| listener.accept())
        .is_ok_and(|(mut server, _)| server.read_exact(&mut [0; 7]).is_ok())
}

/// Returns whether a server reads a request twice in up to `attempt_count` connections, or `None` if the test
/// is skipped. A gateway discards its queue after a pause of 2 s, which an attempt on a loaded machine can reach.
fn find_request_replay(
    attempt_count: u16,
    end_connection: fn(TcpStream, TcpStream),
) -> Option<bool> {
    let mut site = Site::start(&[])?;
    // An XDP program forwards the segments of cached flows during a pause.
    site.kill_gateway(0);
    site.start_edited_gateway(0, |config| config.replace(r#"["eth0"]"#, "[]"));
    let host = add_tun_client(&site, 1);
    site.peer.set_sysctl("net/ipv4/tcp_syncookies", "2");
    let mut ports = SERVER_PORT..SERVER_PORT + attempt_count;
    Some(ports.any(|port| check_request_replay(&mut site, &host, port, end_connection)))
}

fn abort_stream(stream: TcpStream) {
    (SockRef::from(&stream).set_linger(Some(Duration::ZERO))).unwrap();
}

/// The end that closes last has no TIME-WAIT.
#[test]
fn short_pause_of_a_gateway_replays_no_request() {
    let is_replayed = find_request_replay(6, |client, mut server| {
        drop(client);
        assert_eq!(
            pumice_testbed::retry_on_interrupt(|| server.read(&mut [0])).unwrap(),
            0
        );
    });
    assert_ne!(is_replayed, Some(true), "a request was read twice");
}

#[test]
fn short_pause_of_a_gateway_replays_no_request_of_a_client_that_aborts() {
    let is_replayed = find_request_replay(6, |client, server| {
        abort_stream(client);
        // A close before the RST arrives could leave the server in TIME-WAIT.
        std::thread::sleep(Duration::from_millis(300));
        drop(server);
    });
    assert_ne!(is_replayed, Some(true), "a request was read twice");
}

/// Restarts the TUN agent after a client has aborted. With `is_port_reused`, a new socket has the tuple by then.
fn check_reset_after_resend(is_port_reused: bool) {
    let Some(site) = Site::start_with(&["nft"], "holder_timeout = '5s'") else {
        return;
    };
    let mut host = add_tun_client(&site, 1);
    // The busy server makes the agent resend the request.
    let (listener, mut client) = connect_to_busy_server(&site.peer, || {
        let connect = || TcpStream::connect((PEER_IPS[0], SERVER_PORT));
        host.namespace.call(connect).unwrap()
    });
    client.write_all(b"request").unwrap();
    let mut server = accept_late(&listener, &client);
    server.read_exact(&mut [0; 7]).unwrap();
    server.write_all(&[7]).unwrap();
    client.read_exact(&mut [0]).unwrap();
    // A server that retransmits would draw an RST by itself, so the client's delayed ACK leaves first.
    std::thread::sleep(Duration::from_millis(300));
    let (client_address, server_address) =
        (client.local_addr().unwrap(), client.peer_addr().unwrap());
    abort_stream(client);
    let next_pair = is_port_reused.then(|| {
        let create_socket = || Socket::new(Domain::IPV4, Type::STREAM, None);
        let socket = host.namespace.call(create_socket).unwrap();
        // A child that another test has just forked keeps the former socket open until its `exec`.
        wait_until("the port is free", || {
            socket.bind(&client_address.into()).is_ok()
        });
        socket.connect(&server_address.into()).unwrap();
        let (server, _) = wait_for_value("a second accept", || listener.accept().ok());
        [socket.into(), server].map(set_timeouts)
    });
    // The agent's next check of the socket releases the flow.
    std::thread::sleep(Duration::from_millis(500));
    site.restart_endpoint(&mut host);
    assert_reset(&server);
    if let Some([client, server]) = &next_pair {
        for (mut sender, mut receiver) in [(client, server), (server, client)] {
            sender.write_all(&[7]).unwrap();
            receiver.read_exact(&mut [0]).unwrap();
        }
    }
}

#[test]
fn reset_after_a_resent_request_outlives_a_restart_of_the_tun_agent() {
    check_reset_after_resend(false);
}

#[test]
fn reset_after_a_resent_request_outlives_a_restart_after_its_port_is_reused() {
    check_reset_after_resend(true);
}

#[test]
fn short_pause_of_a_gateway_replays_no_request_that_the_server_aborts() {
    let is_replayed = find_request_replay(20, |_, server| abort_stream(server));
    assert_ne!(is_replayed, Some(true), "a request was read twice");
}
