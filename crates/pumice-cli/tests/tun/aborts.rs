//! The reset of a socket that is closed with unread input, and the data that it has sent before.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::fixture::{Agent, Network, SERVICE_IPV4};
use crate::streams::{assert_reset, build_payload};

/// Three segments, which any congestion window admits.
const RESPONSE_LENGTH: usize = 3000;

/// Makes a server write a response and close with unread input, and returns its client. The router drops
/// those of the server's full datagrams that match `selector`.
fn abort_after_response(network: &Network, selector: &str) -> ([Agent; 2], TcpStream) {
    let agents = network.start_agents();
    let (mut client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    client.write_all(b"unread").unwrap();
    pumice_testbed::retry_on_interrupt(|| server.peek(&mut [0])).unwrap();
    for command in [
        "add table ip faults",
        "add chain ip faults forward { type filter hook forward priority 0 ; }",
        &format!("add rule ip faults forward ip saddr 10.9.2.2 ip length > 1000 {selector} drop"),
    ] {
        network.router.run(&format!("nft {command}"));
    }
    server.write_all(&build_payload(RESPONSE_LENGTH)).unwrap();
    (agents, client)
}

#[test]
fn reset_does_not_overtake_lost_data() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (_agents, mut client) = abort_after_response(&network, "numgen inc mod 1000 0");
    let mut response = vec![0; RESPONSE_LENGTH];
    (client.read_exact(&mut response)).expect("the response precedes the reset");
    assert_eq!(response, build_payload(RESPONSE_LENGTH));
    assert_reset(&client);
}

#[test]
fn reset_overtakes_data_that_makes_no_progress() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (_agents, client) = abort_after_response(&network, "");
    assert_reset(&client);
}
