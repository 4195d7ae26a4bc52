//! `serve` connects again for a silent client whose handshake the server seems to have dropped.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{set_timeouts, wait_for_value};
use socket2::SockRef;

use crate::fixture::*;

/// The server resets the first keepalive after 30 s, as does one that has dropped the final ACK.
#[test]
fn server_behind_serve_whose_reset_is_lost_gets_a_second_connection_for_a_silent_client() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let host = &site.router;
    let listener = (host.call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)))).unwrap();
    listener.set_nonblocking(true).unwrap();
    let command = format!("serve --service web --to 10.9.21.1:{SERVER_PORT}");
    let _backend = site.add_inside_host(1, &command);
    let mut client = site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap();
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
    let (server, _) = wait_for_value("the second connection", || {
        assert!(client.take_error().unwrap().is_none(), "a reset");
        listener.accept().ok()
    });
    client.write_all(b"request").unwrap();
    client.shutdown(std::net::Shutdown::Write).unwrap();
    let mut bytes = Vec::new();
    set_timeouts(server).read_to_end(&mut bytes).unwrap();
    assert_eq!(bytes, b"request");
}
