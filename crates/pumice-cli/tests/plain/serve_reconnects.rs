//! `serve` connects again for a silent client whose handshake the server seems to have dropped.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{expect_failure, wait_for_value};
use socket2::SockRef;

use crate::fixture::*;

/// The server resets the first keepalive after 30 s, as does one that has dropped the final ACK.
#[test]
fn known_issue_server_behind_serve_whose_reset_is_lost_accepts_a_silent_client_once() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let host = &site.router;
    let listener = (host.call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)))).unwrap();
    listener.set_nonblocking(true).unwrap();
    let command = format!("serve --service web --to 10.9.21.1:{SERVER_PORT}");
    let _backend = site.add_inside_host(1, &command);
    let client = site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap();
    // A reset without an ACK flag answers a keepalive, and passes.
    for command in [
        "add table ip loss",
        "add chain ip loss output { type filter hook output priority 0 ; }",
        "add rule ip loss output tcp flags & (rst | ack) == rst | ack drop",
    ] {
        host.run(&format!("nft {command}"));
    }
    let (server, _) = wait_for_value("the first connection", || listener.accept().ok());
    (SockRef::from(&server).set_linger(Some(Duration::ZERO))).unwrap();
    drop(server);
    let is_reset = wait_for_value("a connection or a reset", || match listener.accept() {
        Ok(_) => Some(false),
        Err(_) => client.take_error().unwrap().map(|_| true),
    });
    expect_failure("a second accept", || assert!(is_reset, "a second accept"));
}
