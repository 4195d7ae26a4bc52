//! The IP header of the packets that a plain peer receives.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};

use pumice_testbed::set_timeouts;
use pumice_wire::Packet;
use socket2::{Domain, Protocol, Socket, Type};

use crate::fixture::*;
use crate::outbound::add_tun_client;

/// Expedited forwarding.
const DSCP: u8 = 46;

#[test]
fn packets_of_a_flow_have_distinct_identifications() {
    for kind in [HostKind::Tun, HostKind::Proxy] {
        let Some(site) = Site::start(&["ethtool"]) else {
            return;
        };
        // The capture must see single packets.
        site.router.run("ethtool --offload link1 gso off tso off");
        let _backend = site.add_echo_backend(1, kind);
        let open_raw_socket = || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP));
        let mut capture = site.peer.call(open_raw_socket).unwrap();
        capture.set_nonblocking(true).unwrap();
        assert_echoes(&[site.connect(SERVICES[0])]);
        let (mut identifications, mut bytes) = (BTreeSet::new(), vec![0; 1 << 16]);
        while let Ok(length) = pumice_testbed::retry_on_interrupt(|| capture.read(&mut bytes)) {
            if !Packet::parse(&bytes[..length]).unwrap().payload.is_empty() {
                let identification = u16::from_be_bytes([bytes[4], bytes[5]]);
                assert!(
                    identifications.insert(identification),
                    "{kind:?} repeats the identification {identification}"
                );
            }
        }
        assert!(identifications.len() >= 2, "{identifications:?}");
    }
}

/// The server's firewall drops every TCP packet without the codepoint, the SYN included.
#[test]
fn plain_server_receives_the_dscp_of_the_programs_socket() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let host = add_tun_client(&site, 1);
    for command in [
        "add table inet filter",
        "add chain inet filter input { type filter hook input priority 0 ; }",
        &format!("add rule inet filter input ip protocol tcp ip dscp != {DSCP} drop"),
        &format!("add rule inet filter input ip6 nexthdr tcp ip6 dscp != {DSCP} drop"),
    ] {
        site.peer.run(&format!("nft {command}"));
    }
    let listener = (site.peer.call(|| TcpListener::bind(("::", SERVER_PORT)))).unwrap();
    for ip in PEER_IPS {
        let address = SocketAddr::new(ip.parse().unwrap(), SERVER_PORT);
        let create_socket = || Socket::new(Domain::for_address(address), Type::STREAM, None);
        let socket = host.namespace.call(create_socket).unwrap();
        match address {
            SocketAddr::V4(_) => socket.set_tos_v4(u32::from(DSCP) << 2).unwrap(),
            SocketAddr::V6(_) => socket.set_tclass_v6(u32::from(DSCP) << 2).unwrap(),
        }
        (socket.connect_timeout(&address.into(), pumice_testbed::TIMEOUT)).unwrap();
        (&socket).write_all(&[7; 5000]).unwrap();
        let mut server = set_timeouts(listener.accept().unwrap().0);
        server.read_exact(&mut [0; 5000]).unwrap();
    }
}
