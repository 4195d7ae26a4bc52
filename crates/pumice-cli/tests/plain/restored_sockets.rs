//! Plain flows whose restarted TUN agent needs more than their slots: reused tuples and silent sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::time::Duration;

use pumice_testbed::{TIMEOUT, retry_on_interrupt, set_timeouts, wait_until};
use pumice_wire::{Packet, PacketBuilder, SegmentHeader, TcpFlags};
use socket2::{Domain, Protocol, SockRef, Socket, Type};

use crate::fixture::*;
use crate::inbound::{connect_from_port, flood_with_syns};
use crate::outbound::add_tun_client;
use crate::restarts::{add_first_backend, connect_pair};
use crate::streams::{assert_reset, defer_accept, exchange_messages};

const PORTS: Range<u16> = 5000..5020;
const SLOT_LENGTH: usize = 512;
/// The identity and the cluster record precede the flows.
const FIRST_FLOW_OFFSET: usize = 2 * SLOT_LENGTH;

/// The client's and the server's socket of a connection from each of `PORTS`.
fn open_pairs(site: &Site, listener: &TcpListener) -> Vec<[TcpStream; 2]> {
    let open_pair = |port| {
        let create_socket = || Socket::new(Domain::IPV4, Type::STREAM, None);
        let socket = site.peer.call(create_socket).unwrap();
        socket.set_reuse_address(true).unwrap();
        (socket.bind(&SocketAddr::from(([0; 4], port)).into())).unwrap();
        (socket.connect(&SERVICES[0].parse::<SocketAddr>().unwrap().into())).unwrap();
        let pair = [socket.into(), listener.accept().unwrap().0].map(set_timeouts);
        exchange_messages(&pair[0], &pair[1]);
        pair
    };
    PORTS.map(open_pair).collect()
}

/// Leaves the server's sockets in TIME_WAIT, and the client's ports free.
fn close_from_server(site: &Site, pairs: Vec<[TcpStream; 2]>) {
    for [mut client, server] in pairs {
        drop(server);
        assert_eq!(
            pumice_testbed::retry_on_interrupt(|| client.read(&mut [0])).unwrap(),
            0
        );
    }
    wait_until("the client has no socket", || {
        site.peer.run("ss -Htan").is_empty()
    });
}

fn listen(backend: &InsideHost) -> TcpListener {
    let bind = || TcpListener::bind(("0.0.0.0", SERVER_PORT));
    backend.namespace.call(bind).unwrap()
}

/// The flows' slots of backend 1 that are in use.
fn read_slots(site: &Site) -> Vec<u8> {
    let contents = std::fs::read(site.get_path("1.state")).unwrap();
    let slots = contents[FIRST_FLOW_OFFSET..].chunks(SLOT_LENGTH);
    Vec::from_iter(slots.filter(|slot| slot[0] != 0)).concat()
}

#[test]
fn reused_port_leaves_no_slot_behind() {
    let Some(site) = Site::start(&["ss"]) else {
        return;
    };
    let backend = add_first_backend(&site, false);
    let listener = listen(&backend);
    close_from_server(&site, open_pairs(&site, &listener));
    let _pairs = open_pairs(&site, &listener);
    assert_eq!(read_slots(&site).len() / SLOT_LENGTH, PORTS.len());
}

#[test]
fn live_flow_is_restored_from_among_stale_slots_of_its_tuple() {
    for (is_redirected, has_timestamps) in [(false, "0"), (true, "0"), (true, "1")] {
        let Some(site) = Site::start(&["nft", "ss"]) else {
            return;
        };
        (site.peer).set_sysctl("net/ipv4/tcp_timestamps", has_timestamps);
        let mut backend = add_first_backend(&site, is_redirected);
        let listener = listen(&backend);
        let [first_slots, second_slots] = [(); 2].map(|()| {
            let pairs = open_pairs(&site, &listener);
            let slots = read_slots(&site);
            close_from_server(&site, pairs);
            slots
        });
        let pairs = open_pairs(&site, &listener);
        backend.process.kill();
        let path = site.get_path("1.state");
        let prefix = std::fs::read(&path).unwrap()[..FIRST_FLOW_OFFSET].to_vec();
        let contents = [prefix, first_slots, read_slots(&site), second_slots].concat();
        std::fs::write(path, contents).unwrap();
        site.restart_endpoint(&mut backend);
        for [client, server] in &pairs {
            exchange_messages(client, server);
        }
        assert_eq!(read_slots(&site).len() / SLOT_LENGTH, PORTS.len());
    }
}

#[test]
fn restored_time_wait_behind_a_firewall_claims_no_connection_of_another_backend() {
    let Some(mut site) = Site::start(&["nft", "ss"]) else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    for command in [
        "add table ip filter",
        "add chain ip filter input { type filter hook input priority 0 ; }",
        "add rule ip filter input ct state invalid drop",
    ] {
        backend.namespace.run(&format!("nft {command}"));
    }
    close_from_server(&site, open_pairs(&site, &listen(&backend)));
    backend.process.kill();
    let _second_backend = site.add_echo_backend(2, HostKind::Tun);
    site.replace_gateways();
    let connections = Vec::from_iter(PORTS.map(|port| connect_from_port(&site, port, SERVICES[0])));
    site.restart_endpoint(&mut backend);
    backend.process.wait_for_output("the agent is ready");
    site.replace_gateways();
    assert_echoes(&connections);
    // A claim would have lasted as long as these sockets.
    assert!(backend.namespace.run("ss -Htan").contains("TIME-WAIT"));
}

#[test]
fn restarted_agent_learns_of_a_window_that_opened_while_none_ran() {
    let Some(site) = Site::start(&["ss"]) else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    wait_until("the device has its rule", || {
        backend.namespace.run("ip rule").contains("10.0.0.1")
    });
    // The kernel would not probe the window within the sockets' timeout.
    (backend.namespace).run("ip route add default dev pumice0 rto_min 100s table 100");
    (backend.namespace).run("ip rule add priority 100 from 10.0.0.1 to 10.9.1.2 lookup 100");
    let [mut client, mut server] = connect_pair(&site, &backend);
    SockRef::from(&client)
        .set_recv_buffer_size(1 << 16)
        .unwrap();
    SockRef::from(&server)
        .set_send_buffer_size(1 << 20)
        .unwrap();
    const LENGTH: usize = 200_000;
    server.write_all(&[0; LENGTH]).unwrap();
    wait_until("the server waits for the window", || {
        backend.namespace.run("ss -Htno").contains("persist")
    });
    backend.process.kill();
    let mut buffer = vec![0; LENGTH];
    let first_length = pumice_testbed::retry_on_interrupt(|| client.read(&mut buffer)).unwrap();
    site.restart_endpoint(&mut backend);
    client.read_exact(&mut buffer[first_length..]).unwrap();
}

#[test]
fn restarted_agent_delivers_a_request_to_a_server_that_defers_accept() {
    check_deferred_accept_after_restart("1", true);
}

#[test]
fn added_timestamps_echo_the_syn_ack_of_a_server_that_defers_accept() {
    check_deferred_accept_after_restart("0", true);
}

#[test]
fn restarted_agent_delivers_a_request_without_a_keepalive_to_a_server_that_defers_accept() {
    for tcp_timestamps in ["1", "0"] {
        check_deferred_accept_after_restart(tcp_timestamps, false);
    }
}

/// `tcp_timestamps` is the setting of the client's host. A keepalive draws an ACK from the server before the request.
fn check_deferred_accept_after_restart(tcp_timestamps: &str, has_keepalive: bool) {
    let Some(site) = Site::start(&["nstat"]) else {
        return;
    };
    let bind = || TcpListener::bind((PEER_IPS[0], SERVER_PORT));
    let listener = site.peer.call(bind).unwrap();
    defer_accept(&listener);
    let mut host = add_tun_client(&site, 1);
    host.process.wait_for_output("the agent is ready");
    (host.namespace).set_sysctl("net/ipv4/tcp_timestamps", tcp_timestamps);
    let connect = || TcpStream::connect((PEER_IPS[0], SERVER_PORT));
    let mut client = host.namespace.call(connect).unwrap();
    let count_answers = || site.peer.run("nstat -asz TcpOutSegs");
    let answer_count = count_answers();
    site.restart_endpoint(&mut host);
    if has_keepalive {
        // The agent sends no probe of its own before it has heard the server.
        let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(1));
        SockRef::from(&client)
            .set_tcp_keepalive(&keepalive)
            .unwrap();
        wait_until("the server has answered", || {
            count_answers() != answer_count
        });
    }
    // Any answer reaches the socket.
    std::thread::sleep(Duration::from_millis(300));
    client.write_all(b"request").unwrap();
    SockRef::from(&listener)
        .set_read_timeout(Some(TIMEOUT))
        .unwrap();
    let mut server = set_timeouts(retry_on_interrupt(|| listener.accept()).unwrap().0);
    server.read_exact(&mut [0; 7]).unwrap();
}

#[test]
fn cookies_outlive_a_restart_and_stay_spent() {
    let Some(site) = Site::start(&["nft", "ss"]) else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    let listener = listen(&backend);
    SockRef::from(&listener)
        .set_read_timeout(Some(TIMEOUT))
        .unwrap();
    let accept = || retry_on_interrupt(|| listener.accept()).unwrap();
    flood_with_syns(&site);
    let open_raw_socket = || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP));
    let socket = site.peer.call(open_raw_socket).unwrap();
    socket.set_header_included_v4(true).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();

    // The first connection spends its cookie, and is gone before the restart.
    let first_client = site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap();
    let (mut buffer, destination) = ([0; 1500], first_client.peer_addr().unwrap());
    let length = retry_on_interrupt(|| (&socket).read(&mut buffer)).unwrap();
    let packet = Packet::parse(&buffer[..length]).unwrap();
    let syn_ack = packet.parse_header().unwrap();
    assert_eq!(syn_ack.window, 0, "a cookie's SYN-ACK has no window");
    let final_ack = SegmentHeader {
        sequence: syn_ack.acknowledgment,
        acknowledgment: syn_ack.sequence + 1,
        flags: TcpFlags::ACK,
        window: 1000,
        ..SegmentHeader::default()
    };
    let final_ack = PacketBuilder::for_plain_header(packet.tuple.reverse(), &final_ack).to_vec();
    let first_server = set_timeouts(accept().0);
    exchange_messages(
        &set_timeouts(first_client.try_clone().unwrap()),
        &first_server,
    );
    SockRef::from(&first_client)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    let first_port = first_client.local_addr().unwrap().port();
    drop(first_client);
    assert_reset(&first_server);

    // The second one's final ACK is lost, and the peer's TCP resets nothing that a replay draws.
    for command in [
        "add table ip loss",
        "add chain ip loss output { type filter hook output priority 0 ; }",
        "add rule ip loss output tcp flags ack drop",
    ] {
        site.peer.run(&format!("nft {command}"));
    }
    let client = set_timeouts(site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap());
    wait_until("the first flow's slot is free", || {
        let (slots, port) = (read_slots(&site), first_port.to_be_bytes());
        let address = [&[10, 9, 1, 2][..], &port].concat();
        !slots.windows(address.len()).any(|bytes| bytes == address)
    });
    site.restart_endpoint(&mut backend);
    site.peer.run("nft flush chain ip loss output");
    site.peer
        .run("nft add rule ip loss output tcp flags rst drop");
    (&client).write_all(b"x").unwrap();
    let (mut server, address) = accept();
    assert_eq!(address, client.local_addr().unwrap());
    server.read_exact(&mut [0]).unwrap();
    for _ in 0..10 {
        socket.send_to(&final_ack, &destination.into()).unwrap();
        exchange_messages(&client, &server);
        std::thread::sleep(Duration::from_millis(50));
    }
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn restart_without_a_service_resets_its_plain_flows() {
    let Some(site) = Site::start_with(&[], "holder_timeout = '3s'") else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    let [mut client, server] = connect_pair(&site, &backend);
    exchange_messages(&client, &server);
    site.run_pumice(
        "credential issue --id 1 --address 10.0.0.1 --address fd00::1 --service api --output 1.credential --force",
    );
    backend.arguments = backend.arguments.replace("web=", "api=");
    site.restart_endpoint(&mut backend);
    assert_reset(&server);
    client.write_all(b"request").unwrap();
    assert_reset(&client);
}

#[test]
fn peer_of_an_aborted_socket_is_reset_after_a_second_restart() {
    let Some(site) = Site::start_with(&["nft", "ss"], "holder_timeout = '5s'") else {
        return;
    };
    let mut backend = add_first_backend(&site, false);
    let [client, server] = connect_pair(&site, &backend);
    for (mut sender, mut receiver) in [(&client, &server), (&server, &client)] {
        sender.write_all(&[7; 100]).unwrap();
        receiver.read_exact(&mut [0; 100]).unwrap();
    }
    // A client with unacknowledged bytes would draw an RST by itself.
    wait_until("the client is idle", || {
        !site.peer.run("ss -Htno").contains("timer:")
    });
    backend.process.kill();
    (SockRef::from(&server).set_linger(Some(Duration::ZERO))).unwrap();
    drop(server);
    // The loss stands for new gateways, which send no RST before `holder_timeout`.
    for command in [
        "add table ip loss",
        "add chain ip loss input { type filter hook input priority 0 ; }",
        "add rule ip loss input ip protocol tcp counter drop",
    ] {
        site.peer.run(&format!("nft {command}"));
    }
    site.restart_endpoint(&mut backend);
    wait_until("the agent has sent its RST", || {
        !site.peer.run("nft list ruleset").contains("packets 0")
    });
    // The agent's next check of the socket releases the flow.
    std::thread::sleep(Duration::from_secs(1));
    backend.process.kill();
    site.peer.run("nft delete table ip loss");
    site.restart_endpoint(&mut backend);
    assert_reset(&client);
    wait_until("the flow's slot is free", || read_slots(&site).is_empty());
}

/// The host's socket has the tuple to which the container's is translated, and is itself translated to another.
#[test]
fn containers_flow_takes_no_numbers_from_a_host_socket_at_a_restart() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let mut host = add_tun_client(&site, 1);
    host.process.wait_for_output("the agent is ready");
    let container = crate::udp_fixture::add_masqueraded_container(&host.namespace);
    let address: SocketAddr = crate::outbound::SERVERS[0].parse().unwrap();
    let listener = site.peer.call(|| TcpListener::bind(address)).unwrap();
    let pairs = [(&container, 1), (&host.namespace, 100)].map(|(namespace, exchange_count)| {
        let socket = (namespace.call(|| Socket::new(Domain::IPV4, Type::STREAM, None))).unwrap();
        (socket.bind(&SocketAddr::from(([0; 4], PORTS.start)).into())).unwrap();
        socket.connect_timeout(&address.into(), TIMEOUT).unwrap();
        let server = retry_on_interrupt(|| listener.accept()).unwrap().0;
        let [client, server] = [socket.into(), server].map(set_timeouts);
        (0..exchange_count).for_each(|_| exchange_messages(&client, &server));
        (client, server)
    });
    // A delayed ACK would show the new agent the socket's numbers.
    std::thread::sleep(Duration::from_secs(1));
    site.restart_endpoint(&mut host);
    host.process.wait_for_output("the agent is ready");
    for (client, server) in &pairs {
        exchange_messages(server, client);
    }
}
