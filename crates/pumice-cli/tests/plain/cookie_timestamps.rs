//! A client that connects by SYN cookie to a host without TCP timestamps.

use std::collections::BTreeSet;
use std::io::Read;

use pumice_testbed::wait_until;
use pumice_wire::Packet;
use socket2::{Domain, Protocol, Socket, Type};

use crate::fixture::*;
use crate::inbound::flood_with_syns;

#[test]
fn cookie_flow_echoes_the_clients_latest_timestamp() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let backend = site.add_echo_backend(1, HostKind::Tun);
    backend.namespace.set_sysctl("net/ipv4/tcp_timestamps", "0");
    flood_with_syns(&site);
    let connections = [site.connect(SERVICES[0])];
    let open_raw_socket = || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP));
    let mut capture = site.peer.call(open_raw_socket).unwrap();
    capture.set_nonblocking(true).unwrap();
    let (mut echoes, mut bytes) = (BTreeSet::new(), vec![0; 1 << 16]);
    wait_until("the server has echoed five timestamps", || {
        assert_echoes(&connections);
        while let Ok(length) = pumice_testbed::retry_on_interrupt(|| capture.read(&mut bytes)) {
            let header = Packet::parse(&bytes[..length])
                .unwrap()
                .parse_header()
                .unwrap();
            echoes.extend(header.timestamps.map(|timestamps| timestamps.echo));
        }
        echoes.len() >= 5
    });
}
