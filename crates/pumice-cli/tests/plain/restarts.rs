//! Plain flows whose TUN agent restarts from its state file.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;

use pumice_testbed::{set_timeouts, wait_for_value, wait_until};
use pumice_wire::{Packet, PacketBuilder, SegmentHeader, TcpFlags, Tuple};
use socket2::{Domain, Protocol, Socket, Type};

use crate::fixture::*;
use crate::inbound::{connect_from_port, flood_with_syns, open_connections};
use crate::streams::{Transfer, build_payload};

/// Starts backend 1. If `is_redirected`, its host's NAT hides the sockets from the agent.
pub fn add_first_backend(site: &Site, is_redirected: bool) -> InsideHost {
    if !is_redirected {
        return site.add_backend(1, HostKind::Tun);
    }
    let backend = site.add_inside_host(1, "agent --state-file 1.state --service web=7000");
    for command in [
        "add table ip nat",
        "add chain ip nat input { type nat hook prerouting priority 0 ; }",
        &format!("add rule ip nat input tcp dport 7000 redirect to {SERVER_PORT}"),
    ] {
        backend.namespace.run(&format!("nft {command}"));
    }
    backend
}

/// Connects the peer to `backend`, and returns the client's and the server's socket.
pub fn connect_pair(site: &Site, backend: &InsideHost) -> [TcpStream; 2] {
    let listener = (backend.namespace).call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)));
    let client = site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap();
    [client, listener.unwrap().accept().unwrap().0].map(set_timeouts)
}

fn send_and_close(mut stream: &TcpStream, payload: &[u8]) {
    stream.write_all(payload).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
}

#[track_caller]
fn assert_received(mut stream: &TcpStream, expected: &[u8]) {
    let mut received = Vec::new();
    stream.read_to_end(&mut received).unwrap();
    assert!(received == expected, "got {} bytes", received.len());
}

#[test]
fn restarted_tun_agent_keeps_its_flows() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let mut backend = site.add_echo_backend(1, HostKind::Tun);
    let connections = open_connections(&site, 20);
    let _other_backend = site.add_echo_backend(2, HostKind::Tun);
    site.restart_endpoint(&mut backend);
    site.replace_gateways();
    assert_echoes(&connections);
    assert!(
        connections
            .iter()
            .all(|connection| connection.server_id == backend.id)
    );
}

#[test]
fn restored_handshake_does_not_claim_the_connection_of_another_backend() {
    const COUNT: usize = 20;
    let Some(mut site) = Site::start(&["nft", "ss"]) else {
        return;
    };
    let mut first_backend = site.add_echo_backend(1, HostKind::Tun);
    site.peer.run("nft add table ip loss");
    (site.peer)
        .run("nft add chain ip loss input { type filter hook input priority 0 ; policy drop ; }");
    // The first backend answers every SYN, and the second one their retransmissions.
    let (connections, _second_backend) = std::thread::scope(|scope| {
        let threads = [(); COUNT].map(|()| scope.spawn(|| site.connect(SERVICES[0])));
        wait_until("the first backend has every SYN", || {
            let sockets = first_backend.namespace.run("ss -Htn state syn-recv");
            sockets.lines().count() == COUNT
        });
        first_backend.process.kill();
        let second_backend = site.add_echo_backend(2, HostKind::Tun);
        site.peer.run("nft delete table ip loss");
        (threads.map(|thread| thread.join().unwrap()), second_backend)
    });
    site.restart_endpoint(&mut first_backend);
    site.replace_gateways();
    assert_echoes(&connections);
}

#[test]
fn transfer_in_both_directions_outlives_restarts_with_data_in_flight() {
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft", "ss"]) else {
            return;
        };
        let mut backend = add_first_backend(&site, is_redirected);
        let transfer = Transfer::start(connect_pair(&site, &backend).into());
        for _ in 0..3 {
            transfer.wait_for_progress();
            site.route_through(&[]);
            wait_until("the server has unacknowledged data", || {
                backend.namespace.run("ss -Htni").contains("backoff:")
            });
            site.restart_endpoint(&mut backend);
            site.replace_gateways();
        }
        transfer.finish();
    }
}

#[test]
fn restored_flow_does_not_claim_the_connection_of_another_backend() {
    // A claim of 2^26 acknowledgment numbers would break about five of these.
    const PORTS: Range<u16> = 5000..5600;
    pumice_io::raise_open_file_limit().unwrap();
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft"]) else {
            return;
        };
        let connect_all = |site: &Site| {
            Vec::from_iter(PORTS.map(|port| connect_from_port(site, port, SERVICES[0])))
        };
        let mut first_backend = add_first_backend(&site, is_redirected);
        start_echo_server(&first_backend.namespace, 1);
        let forgotten = connect_all(&site);
        site.route_through(&[]);
        drop(forgotten);
        first_backend.process.kill();
        let _second_backend = site.add_echo_backend(2, HostKind::Tun);
        site.replace_gateways();
        let connections = connect_all(&site);
        site.restart_endpoint(&mut first_backend);
        site.replace_gateways();
        assert_echoes(&connections);
        assert_echoes(&connections);
    }
}

#[test]
fn flows_that_began_with_a_cookie_outlive_a_restart() {
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft"]) else {
            return;
        };
        let mut backend = add_first_backend(&site, is_redirected);
        start_echo_server(&backend.namespace, 1);
        flood_with_syns(&site);
        let connections = [(); 10].map(|()| site.connect(SERVICES[0]));
        assert_echoes(&connections);
        site.restart_endpoint(&mut backend);
        site.replace_gateways();
        assert_echoes(&connections);
    }
}

#[test]
fn half_closed_flow_outlives_a_restart_with_its_fin_in_flight() {
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft", "ss"]) else {
            return;
        };
        let mut backend = add_first_backend(&site, is_redirected);
        let ([client, server], payload) = (connect_pair(&site, &backend), build_payload(5000));
        // Only the client's segments are lost, so it receives the FIN and the server gets no ACK.
        for command in [
            "add table ip loss",
            "add chain ip loss forward { type filter hook forward priority 0 ; }",
            "add rule ip loss forward tcp dport 80 drop",
        ] {
            site.router.run(&format!("nft {command}"));
        }
        send_and_close(&server, &payload);
        assert_received(&client, &payload);
        send_and_close(&client, &payload);
        // A retransmitted FIN and then retransmitted data put connection tracking in TIME_WAIT.
        wait_until("the server has retransmitted", || {
            backend.namespace.run("ss -Htni").contains("backoff:")
        });
        site.restart_endpoint(&mut backend);
        site.replace_gateways();
        site.router.run("nft delete table ip loss");
        assert_received(&server, &payload);
    }
}

#[test]
fn flow_outlives_a_restart_with_both_windows_closed() {
    // More than the socket buffers of one direction take.
    let payload = &build_payload(8 << 20);
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft", "ss"]) else {
            return;
        };
        let mut backend = add_first_backend(&site, is_redirected);
        let streams = connect_pair(&site, &backend);
        std::thread::scope(|scope| {
            for stream in &streams {
                scope.spawn(move || send_and_close(stream, payload));
            }
            wait_until("both ends probe a zero window", || {
                [&site.peer, &backend.namespace]
                    .iter()
                    .all(|namespace| namespace.run("ss -Htno").contains("persist"))
            });
            site.restart_endpoint(&mut backend);
            site.replace_gateways();
            for stream in &streams {
                assert_received(stream, payload);
            }
        });
    }
}

#[test]
fn restored_time_wait_claims_only_its_own_sequence_numbers() {
    let Some(site) = Site::start_with(&["nft", "ss"], "holder_timeout = '5s'") else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    let [client, server] = connect_pair(&site, &backend);
    let destination = client.peer_addr().unwrap();
    let tuple = Tuple {
        source: client.local_addr().unwrap().into(),
        destination: destination.into(),
    };
    let open_raw_socket = || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP));
    let socket = site.peer.call(open_raw_socket).unwrap();
    socket.set_header_included_v4(true).unwrap();
    socket.set_nonblocking(true).unwrap();
    let find_segment = |flags| {
        let mut buffer = [0; 1500];
        std::iter::from_fn(|| {
            let length = (&socket).read(&mut buffer).ok()?;
            Packet::parse(&buffer[..length]).ok()?.parse_header().ok()
        })
        .find(|header| header.flags.contains(flags))
    };
    send_and_close(&server, b"");
    let fin = wait_for_value("the server's FIN arrives", || find_segment(TcpFlags::FIN));
    assert_received(&client, b"");
    send_and_close(&client, b"");
    wait_until("the server is in TIME_WAIT", || {
        backend.namespace.run("ss -Htan").contains("TIME-WAIT")
    });
    // The peer's TCP has no socket for the segments below, and its RST would end TIME_WAIT.
    for command in [
        "add table ip loss",
        "add chain ip loss output { type filter hook output priority 0 ; }",
        "add rule ip loss output tcp flags rst drop",
    ] {
        site.peer.run(&format!("nft {command}"));
    }
    site.restart_endpoint(&mut backend);

    // A later connection with these numbers is within a guessed range. The socket answers its first
    // segment, and the gateway resets a later one, since no backend has that connection.
    let header = SegmentHeader {
        sequence: fin.acknowledgment + (1 << 20),
        acknowledgment: fin.sequence + (1 << 20),
        flags: TcpFlags::ACK,
        ..SegmentHeader::default()
    };
    let packet = PacketBuilder::for_plain_header(tuple, &header).to_vec();
    wait_until("the later connection is reset", || {
        socket.send_to(&packet, &destination.into()).unwrap();
        find_segment(TcpFlags::RST).is_some_and(|reset| reset.sequence == header.acknowledgment)
    });
}

/// The reset also is the socket's first segment if it is aborted while the agent starts.
#[test]
fn reset_is_repeated_if_it_is_the_first_segment_of_a_restored_socket() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let mut backend = add_first_backend(&site, true);
    let [client, server] = connect_pair(&site, &backend);
    (&client).write_all(b"request").unwrap();
    (&server).read_exact(&mut [0; 7]).unwrap();
    wait_until("the client has the ACK", || {
        pumice_io::get_send_queue_length(&client).unwrap() == 0
    });
    // The socket answers none of the agent's requests for its sequence numbers.
    for (namespace, rule) in [
        (&backend.namespace, "iifname pumice0 drop"),
        (&site.peer, "tcp flags & rst == rst counter drop"),
    ] {
        namespace.run("nft add table ip loss");
        namespace.run("nft add chain ip loss input { type filter hook input priority 0 ; }");
        namespace.run(&format!("nft add rule ip loss input {rule}"));
    }
    site.restart_endpoint(&mut backend);
    backend.process.wait_for_output("the agent is ready");
    (socket2::SockRef::from(&server).set_linger(Some(std::time::Duration::ZERO))).unwrap();
    drop(server);
    wait_until("the first reset is lost", || {
        !site
            .peer
            .run("nft list table ip loss")
            .contains("packets 0")
    });
    site.peer.run("nft delete table ip loss");
    crate::streams::assert_reset(&client);
}

/// The restored flow has only the handshake's numbers, so a gateway must send the exact RST.
#[test]
fn peer_of_a_socket_that_was_aborted_during_a_restart_is_reset() {
    let Some(site) = Site::start_with(&[], "holder_timeout = '5s'") else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    let [client, server] = connect_pair(&site, &backend);
    for (mut sender, mut receiver) in [(&client, &server), (&server, &client)] {
        sender.write_all(&[7; 100]).unwrap();
        receiver.read_exact(&mut [0; 100]).unwrap();
    }
    backend.process.kill();
    (socket2::SockRef::from(&server).set_linger(Some(std::time::Duration::ZERO))).unwrap();
    drop(server);
    site.restart_endpoint(&mut backend);
    crate::streams::assert_reset(&client);
}
