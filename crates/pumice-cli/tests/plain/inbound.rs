//! Plain clients of a service.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{set_timeouts, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::*;
use crate::streams::{Transfer, assert_reset};

const HOST_KINDS: [HostKind; 2] = [HostKind::Tun, HostKind::Proxy];

pub fn open_connections(site: &Site, count: usize) -> Vec<EchoConnection> {
    (0..count)
        .map(|index| site.connect(SERVICES[index % 2]))
        .collect()
}

pub fn connect_from_port(site: &Site, port: u16, address: &str) -> EchoConnection {
    let socket = site
        .peer
        .call(|| Socket::new(Domain::IPV4, Type::STREAM, None))
        .unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.set_linger(Some(Duration::ZERO)).unwrap();
    socket
        .bind(&SocketAddr::from(([0; 4], port)).into())
        .unwrap();
    socket
        .connect(&address.parse::<SocketAddr>().unwrap().into())
        .unwrap();
    EchoConnection::from_stream(socket.into()).unwrap()
}

/// Fills the only backend's table of handshakes, so that it answers further SYNs with cookies.
pub fn flood_with_syns(site: &Site) {
    site.router.run("ip route add blackhole 100.64.0.0/10");
    let socket = site
        .peer
        .call(|| Socket::new(Domain::IPV4, Type::RAW, Some(255.into())))
        .unwrap();
    let destination: SocketAddr = SERVICES[0].parse().unwrap();
    let header = pumice_wire::SegmentHeader {
        flags: pumice_wire::TcpFlags::SYN,
        ..Default::default()
    };
    // A backend keeps 1,024 handshakes.
    wait_until("the backend has answered 3,000 SYNs", || {
        for _ in 0..100 {
            let source = SocketAddr::from(([100, 64, 0, 1], rand::random())).into();
            let tuple = pumice_wire::Tuple {
                source,
                destination: destination.into(),
            };
            socket
                .send_to(
                    &pumice_wire::PacketBuilder::for_plain_header(tuple, &header).to_vec(),
                    &destination.into(),
                )
                .unwrap();
        }
        site.sum_counter("event.syn_forwarded") >= 3000
    });
}

/// A child that another test forks keeps a dropped socket open until its `exec`.
pub fn wait_until_port_closed(site: &Site, port: u16) {
    wait_until("the client's sockets are closed", || {
        site.peer
            .run(&format!("ss -Htan sport = :{port}"))
            .trim()
            .is_empty()
    });
}

#[test]
fn flows_survive_scaling_and_the_death_of_every_gateway() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let (mut backends, mut connections) = (Vec::new(), Vec::new());
    for id in 1..=4 {
        site.peer
            .set_sysctl("net/ipv4/tcp_timestamps", if id > 2 { "0" } else { "1" });
        backends.push(site.add_echo_backend(id, HOST_KINDS[id % 2]));
        connections.extend(open_connections(&site, 60));
    }
    assert_eq!(
        BTreeSet::from_iter(connections.iter().map(|connection| connection.server_id)).len(),
        4
    );
    for connection in connections
        .iter()
        .filter(|connection| connection.server_id % 2 == 0)
    {
        assert_eq!(
            connection.observed_source,
            connection.stream.local_addr().unwrap()
        );
    }
    site.replace_gateways();
    assert_echoes(&connections);
    assert!(site.sum_counter("event.session_recovered") >= connections.len() as u64);

    if HAS_XDP {
        let ipv4_connections = Vec::from_iter((0..20).map(|_| site.connect(SERVICES[0])));
        let old_count = site.sum_counter("xdp.forwarded");
        assert_echoes(&ipv4_connections);
        // Each echo is five segments in each direction.
        assert!(site.sum_counter("xdp.forwarded") >= old_count + 200);
    }
    site.gateways.clear();
    site.start_gateway(1);
    assert_echoes(&connections);
}

#[test]
fn bulk_transfers_survive_kills_and_a_narrow_hop() {
    for kind in HOST_KINDS {
        let Some(mut site) = Site::start(&[]) else {
            return;
        };
        let backend = site.add_backend(1, kind);
        let listener = backend
            .namespace
            .call(|| TcpListener::bind(("::", SERVER_PORT)))
            .unwrap();
        let transfers = SERVICES.map(|address| {
            let client = site.peer.call(|| TcpStream::connect(address)).unwrap();
            Transfer::start((
                set_timeouts(client),
                set_timeouts(listener.accept().unwrap().0),
            ))
        });
        transfers.iter().for_each(Transfer::wait_for_progress);
        site.replace_gateways();
        transfers.iter().for_each(Transfer::wait_for_progress);
        site.router.run(&format!(
            "ip route add {} dev link1 mtu lock 900",
            PEER_IPS[0]
        ));
        transfers.iter().for_each(Transfer::wait_for_progress);
        transfers.into_iter().for_each(Transfer::finish);
    }
}

#[test]
fn paused_backend_keeps_its_flows_and_a_restarted_one_has_them_reset() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let mut backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Proxy));
    let (first, second): (Vec<_>, Vec<_>) = open_connections(&site, 40)
        .into_iter()
        .partition(|connection| connection.server_id == 1);

    // The new gateways never hear the paused backend, and the other one denies its segments.
    backends[0].process.send_signal(Signal::STOP);
    site.gateways.clear();
    site.start_gateway(0);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_echoes(&first));
        // A segment's fifth retransmission comes after 6 s, when an RST would long have been sent.
        wait_until("the segments are retransmitted", || {
            site.sum_counter("drop.recovery_failed") >= 10 * first.len() as u64
        });
        assert_echoes(&second);
        backends[0].process.send_signal(Signal::CONT);
    });

    site.restart_endpoint(&mut backends[0]);
    for connection in &first {
        (&connection.stream).write_all(b"?").unwrap();
    }
    first
        .iter()
        .for_each(|connection| assert_reset(&connection.stream));
    assert_echoes(&second);
}

#[test]
fn gateway_that_is_cut_off_from_the_backend_relays_its_flows() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let backend = site.add_echo_backend(1, HostKind::Tun);
    site.route_through(&[0]);
    let mut connections = open_connections(&site, 10);
    backend.namespace.run("ip route add blackhole 10.9.10.2");
    wait_until("the lease has lapsed at the first gateway", || {
        site.fetch_status(0).gauges["directory.leased_endpoints"] == 0
    });
    connections.extend(open_connections(&site, 10));
    assert_echoes(&connections);
}

#[test]
fn gateway_that_never_saw_a_lost_flow_resets_it() {
    let Some(mut site) = Site::start_with(&[], "holder_timeout = '3s'") else {
        return;
    };
    let mut backend = site.add_echo_backend(1, HostKind::Proxy);
    let connection = site.connect(SERVICES[0]);
    site.restart_endpoint(&mut backend);
    site.replace_gateways();
    (&connection.stream).write_all(b"?").unwrap();
    assert_reset(&connection.stream);
}

#[test]
fn client_may_reuse_its_port_after_a_reboot() {
    for kind in HOST_KINDS {
        let Some(site) = Site::start(&[]) else {
            return;
        };
        let _backend = site.add_echo_backend(1, kind);
        let forgotten = connect_from_port(&site, 5000, SERVICES[0]);
        site.route_through(&[]);
        drop(forgotten);
        wait_until_port_closed(&site, 5000);
        site.route_through(&[0, 1]);
        assert_echoes(&[connect_from_port(&site, 5000, SERVICES[0])]);
        wait_until_port_closed(&site, 5000);
        assert_echoes(&[connect_from_port(&site, 5000, SERVICES[0])]);
    }
}

#[test]
fn syn_finds_a_listening_backend_or_is_refused() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let _idle_backends = [1, 2].map(|id| site.add_backend(id, HostKind::Tun));
    let assert_refused = |address| {
        assert_eq!(
            EchoConnection::open(&site.peer, address)
                .unwrap_err()
                .kind(),
            ErrorKind::ConnectionRefused
        );
    };
    assert_refused(SERVICES[0]);
    let _backend = site.add_echo_backend(3, HostKind::Tun);
    assert_refused("192.0.2.1:81");
    let connections = open_connections(&site, 30);
    site.kill_gateway(0);
    assert_echoes(&connections);
}

#[test]
fn clients_connect_by_cookie_during_a_syn_flood() {
    for kind in HOST_KINDS {
        let Some(mut site) = Site::start(&[]) else {
            return;
        };
        let _backend = site.add_echo_backend(1, kind);
        flood_with_syns(&site);
        let mut connections = open_connections(&site, 10);
        for option in ["tcp_timestamps", "tcp_window_scaling", "tcp_sack"] {
            site.peer.set_sysctl(&format!("net/ipv4/{option}"), "0");
            connections.extend(open_connections(&site, 4));
        }
        site.replace_gateways();
        (0..30).for_each(|_| assert_echoes(&connections));
    }
}

/// The echo server sends first, so no retransmission of the client helps.
#[test]
fn client_with_a_cookie_moves_from_a_server_that_has_just_stopped() {
    for kind in HOST_KINDS {
        let Some(mut site) = Site::start(&["nft"]) else {
            return;
        };
        let backends = [1, 2].map(|id| site.add_echo_backend(id, kind));
        flood_with_syns(&site);
        for command in [
            "add table inet stop",
            "add chain inet stop input { type filter hook input priority 0 ; }",
            "add rule inet stop input tcp flags == syn reject with tcp reset",
        ] {
            backends[0].namespace.run(&format!("nft {command}"));
        }
        let connections = open_connections(&site, 20);
        assert!(connections.iter().all(|open| open.server_id == 2));
        site.replace_gateways();
        assert_echoes(&connections);
    }
}

#[test]
fn client_works_if_a_middlebox_removes_the_timestamps_of_the_syn_ack() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    for command in [
        "add table ip scrub",
        "add chain ip scrub forward { type filter hook forward priority 0 ; }",
        "add rule ip scrub forward tcp sport 80 reset tcp option timestamp",
    ] {
        site.router.run(&format!("nft {command}"));
    }
    assert_echoes(&[site.connect(SERVICES[0])]);
}
