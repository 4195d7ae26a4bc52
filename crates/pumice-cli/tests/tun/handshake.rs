//! Handshakes and the lifetime of tuples, where Linux's TCP and the protocol differ.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use pumice_config::PortRange;
use pumice_io::Signal;
use pumice_testbed::{
    FilterAction, LinkFilter, TIMEOUT, retry_on_interrupt, set_timeouts, wait_for_value, wait_until,
};
use pumice_wire::{Datagram, Frame};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::differential::start_proxy;
use crate::fixture::{Agent, CLIENT_IP, Network, SERVICE_IPV4, SERVICE_IPV6, accept_stream};
use crate::streams::{Transfer, assert_reset, build_payload, defer_accept, exchange_messages};

/// Drops each datagram on the client's link that has a frame for which `should_drop` holds.
fn filter_frames(
    network: &Network,
    mut should_drop: impl FnMut(Frame<'_>) -> bool + Send + 'static,
) -> LinkFilter {
    LinkFilter::start(&network.router, CLIENT_IP, move |bytes| {
        let frames = Datagram::parse(bytes).unwrap().iter_frames();
        match frames.map(Result::unwrap).any(&mut should_drop) {
            true => FilterAction::Drop,
            false => FilterAction::Pass,
        }
    })
}

fn count_sockets(network: &Network, state: &str) -> usize {
    let output = network.backend.run(&format!("ss -Htn state {state}"));
    output.lines().count()
}

#[test]
fn one_syn_gets_one_syn_ack_and_survives_the_kernel_forgetting_it() {
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    network
        .backend
        .set_sysctl("net/ipv4/tcp_synack_retries", "1");
    let [_client_agent, mut agent] = network.start_agents();
    let (is_blocked, surplus_count) = (
        Arc::new(AtomicBool::new(true)),
        Arc::new(AtomicUsize::new(0)),
    );
    let (is_filtering, count) = (is_blocked.clone(), surplus_count.clone());
    let mut unanswered_count = 0usize;
    let _filter = filter_frames(&network, move |frame| {
        match frame {
            Frame::Open { .. } => unanswered_count += 1,
            Frame::Accept { .. } if unanswered_count == 0 => drop(count.fetch_add(1, Relaxed)),
            Frame::Accept { .. } => unanswered_count -= 1,
            _ => {}
        }
        matches!(frame, Frame::Packet { .. }) && is_filtering.load(Relaxed)
    });
    let listener = network.listen();
    for is_restarted in [false, true] {
        is_blocked.store(true, Relaxed);
        let client = network.connect(SERVICE_IPV4).unwrap();
        wait_until("the kernel gives up", || {
            count_sockets(&network, "syn-recv") == 0
        });
        assert_eq!(surplus_count.load(Relaxed), 0);
        if is_restarted {
            agent.restart(&network.backend);
        }
        is_blocked.store(false, Relaxed);
        let server = accept_stream(&listener);
        exchange_messages(&server, &client);
        assert_eq!(agent.get_status().counters.replayed_handshakes, 1);
        // The offset between the two initial sequence numbers is saved too.
        agent.restart(&network.backend);
        Transfer::start((client, server)).finish();
    }
}

#[test]
fn copies_of_a_syn_need_no_replay_on_a_host_without_timestamps() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    network.backend.set_sysctl("net/ipv4/tcp_timestamps", "0");
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let _first_pair = network.open_pair(&listener, SERVICE_IPV4);
    let is_blocked = Arc::new(AtomicBool::new(true));
    let is_filtering = is_blocked.clone();
    let (sender, syns) = mpsc::channel();
    let _filter = filter_frames(&network, move |frame| {
        if matches!(frame, Frame::Open { .. }) {
            let _ = sender.send(());
        }
        matches!(frame, Frame::Packet { .. }) && is_filtering.load(Relaxed)
    });
    // The agent then reads the SYN and its resends in one batch.
    agent.process.send_signal(Signal::STOP);
    let client = std::thread::scope(|scope| {
        let process = &mut agent.process;
        scope.spawn(move || {
            (0..3).for_each(|_| syns.recv_timeout(TIMEOUT).unwrap());
            process.send_signal(Signal::CONT);
        });
        network.connect(SERVICE_IPV4).unwrap()
    });
    // The agent reads the kernel's last SYN-ACK before the final ACK.
    std::thread::sleep(Duration::from_secs(1));
    is_blocked.store(false, Relaxed);
    exchange_messages(&client, &accept_stream(&listener));
    assert_eq!(agent.get_status().counters.replayed_handshakes, 0);
}

#[test]
fn syn_cookies_carry_a_flow() {
    let Some(mut network) = Network::start(&["ss"]) else {
        return;
    };
    network.backend.set_sysctl("net/ipv4/tcp_syncookies", "2");
    let agents = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    let [client_size, server_size] =
        [&client, &server].map(|stream| SockRef::from(stream).tcp_mss().unwrap());
    assert_eq!(server_size, client_size);
    let options = network.backend.run("ss -Htnio");
    assert!(
        ["ts ", "sack ", "wscale:"]
            .iter()
            .all(|option| options.contains(option)),
        "{options}"
    );
    let transfer = Transfer::start((client, server));
    network.replace_gateways(&agents);
    transfer.finish();
}

#[test]
fn cookie_connections_wait_for_room_in_the_accept_queue() {
    overflow_accept_queue(("tcp_syncookies", "2"), |network, agent| {
        agent.restart(&network.backend)
    });
}

#[test]
fn connections_wait_for_the_accept_queue_longer_than_the_kernel_remembers_them() {
    overflow_accept_queue(("tcp_synack_retries", "1"), |_, agent| {
        wait_until("a SYN with data is replayed", || {
            agent.get_status().counters.replayed_handshakes > 2
        });
    });
}

#[test]
fn connections_that_wait_for_the_accept_queue_outlive_a_restart() {
    overflow_accept_queue(("tcp_synack_retries", "1"), |network, agent| {
        let wait_for_replays = |agent: &Agent, expected_count| {
            wait_until("the SYNs of the waiting connections are replayed", || {
                agent.get_status().counters.replayed_handshakes >= expected_count
            })
        };
        wait_for_replays(agent, 6);
        agent.restart(&network.backend);
        // At least four of them have sent data, which they repeat.
        wait_for_replays(agent, 4);
    });
}

#[test]
fn kill_during_a_delivery_attempt_keeps_a_waiting_connection() {
    let Some(network) = Network::start(&["nft", "ss"]) else {
        return;
    };
    (network.backend).set_sysctl("net/ipv4/tcp_synack_retries", "1");
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let is_blocked = Arc::new(AtomicBool::new(true));
    let is_filtering = is_blocked.clone();
    let _filter = filter_frames(&network, move |frame| {
        matches!(frame, Frame::Packet { .. }) && is_filtering.load(Relaxed)
    });
    let mut client = network.connect(SERVICE_IPV4).unwrap();
    // The kernel ignores the attempts, as with a full accept queue. No answer arrives, as with a
    // process that dies before it reads one.
    for command in [
        "add table ip loss",
        "add chain ip loss input { type filter hook input priority 0 ; }",
        "add rule ip loss input tcp flags ack limit rate over 1/day burst 11 packets counter",
        "add rule ip loss input tcp flags ack drop",
    ] {
        network.backend.run(&format!("nft {command}"));
    }
    client.write_all(b"request").unwrap();
    is_blocked.store(false, Relaxed);
    wait_until("the agent has made several attempts", || {
        !(network.backend.run("nft list table ip loss")).contains("packets 0 ")
    });
    agent.process.kill();
    wait_until("the kernel gives up", || {
        count_sockets(&network, "syn-recv") == 0
    });
    network.backend.run("nft delete table ip loss");
    agent.restart(&network.backend);
    listener.set_nonblocking(true).unwrap();
    let (server, _) = wait_for_value("an accepted connection", || {
        assert!(client.take_error().unwrap().is_none(), "a reset");
        listener.accept().ok()
    });
    client.shutdown(Shutdown::Write).unwrap();
    let request = std::io::read_to_string(set_timeouts(server)).unwrap();
    assert_eq!(request, "request");
}

#[test]
fn connections_wait_for_the_accept_queue_longer_than_the_user_timeout() {
    const USER_TIMEOUT: Duration = Duration::from_secs(12);
    let config = format!("user_timeout = '{USER_TIMEOUT:?}'");
    overflow_accept_queue_with(&config, ("tcp_syncookies", "2"), |network, agent| {
        std::thread::sleep(USER_TIMEOUT + Duration::from_secs(2));
        agent.restart(&network.backend);
    });
}

#[test]
fn replayed_syn_may_get_other_options() {
    for settings in [
        &[("tcp_rmem", "4096 131072 1000000000")][..],
        &[("tcp_window_scaling", "0"), ("tcp_timestamps", "0")],
    ] {
        let Some(network) = Network::start(&["ss"]) else {
            return;
        };
        (network.backend).set_sysctl("net/ipv4/tcp_synack_retries", "1");
        let [_client_agent, mut agent] = network.start_agents();
        let is_blocked = Arc::new(AtomicBool::new(true));
        let is_filtering = is_blocked.clone();
        let _filter = filter_frames(&network, move |frame| {
            matches!(frame, Frame::Packet { .. }) && is_filtering.load(Relaxed)
        });
        let listener = network.listen();
        let client = network.connect(SERVICE_IPV4).unwrap();
        wait_until("the kernel gives up", || {
            count_sockets(&network, "syn-recv") == 0
        });
        for (key, value) in settings {
            (network.backend).set_sysctl(&format!("net/ipv4/{key}"), value);
        }
        is_blocked.store(false, Relaxed);
        let transfer = Transfer::start((client, accept_stream(&listener)));
        transfer.wait_for_progress();
        agent.restart(&network.backend);
        transfer.finish();
    }
}

/// Completes eight handshakes, six of them with data, on a listener that has room for two. Calls
/// `action` before the server accepts them.
fn overflow_accept_queue(setting: (&str, &str), action: impl FnOnce(&Network, &mut Agent)) {
    overflow_accept_queue_with("", setting, action);
}

/// `extra_config` continues the agents' configuration file.
fn overflow_accept_queue_with(
    extra_config: &str,
    (key, value): (&str, &str),
    action: impl FnOnce(&Network, &mut Agent),
) {
    let Some(network) = Network::start(&["nstat"]) else {
        return;
    };
    let path = network.get_path("endpoint.toml");
    std::fs::write(
        &path,
        std::fs::read_to_string(&path).unwrap() + extra_config,
    )
    .unwrap();
    network
        .backend
        .set_sysctl(&format!("net/ipv4/{key}"), value);
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    // The queue stays empty until every client has its SYN-ACK.
    let is_blocked = Arc::new(AtomicBool::new(true));
    let is_filtering = is_blocked.clone();
    let _filter = filter_frames(&network, move |frame| {
        matches!(frame, Frame::Packet { .. }) && is_filtering.load(Relaxed)
    });
    let clients = [SERVICE_IPV4, SERVICE_IPV6]
        .repeat(4)
        .into_iter()
        .map(|address| network.connect(address).unwrap());
    let (clients, request): (Vec<_>, _) = (clients.collect(), build_payload(3000));
    SockRef::from(&listener).listen(1).unwrap();
    is_blocked.store(false, Relaxed);
    let send_request = |mut client: &TcpStream| {
        // A SYN cookie also validates a segment that starts one byte late.
        client.write_all(&request[..1]).unwrap();
        client.write_all(&request[1..]).unwrap();
    };
    clients[..6].iter().for_each(send_request);
    wait_until("the accept queue overflows", || {
        network.backend.run("nstat -as").contains("ListenOverflows")
    });
    action(&network, &mut agent);
    let servers: Vec<_> = clients.iter().map(|_| accept_stream(&listener)).collect();
    clients[6..].iter().for_each(send_request);
    for mut server in servers {
        let mut received = [0; 3000];
        server.read_exact(&mut received).unwrap();
        assert_eq!(received[..], request);
    }
}

#[test]
fn listener_that_defers_accept_gets_the_first_request() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let _agents = network.start_agents();
    let listener = network.listen();
    defer_accept(&listener);
    let (mut client, mut received) = (network.connect(SERVICE_IPV4).unwrap(), [0; 7]);
    client.write_all(b"request").unwrap();
    accept_stream(&listener).read_exact(&mut received).unwrap();
    assert_eq!(&received, b"request");
}

#[test]
fn listener_that_defers_accept_gets_a_request_that_follows_a_probe() {
    let Some(network) = Network::start(&["nstat"]) else {
        return;
    };
    let (_agents, listener) = (network.start_agents(), network.listen());
    defer_accept(&listener);
    let (mut client, mut received) = (network.connect(SERVICE_IPV4).unwrap(), [0; 7]);
    wait_until("the retry interval has reached its maximum", || {
        let counters = network.backend.run("nstat -asz TcpExtTCPDeferAcceptDrop");
        let drop_count = counters.split_whitespace().nth(2).unwrap();
        drop_count.parse::<u32>().unwrap() >= 5
    });
    // The client's socket is reset unless the agent answers these probes.
    let interval = Duration::from_secs(1);
    let keepalive = (TcpKeepalive::new().with_time(interval))
        .with_interval(interval)
        .with_retries(4);
    (SockRef::from(&client).set_tcp_keepalive(&keepalive)).unwrap();
    std::thread::sleep(7 * interval);
    client.write_all(b"request").unwrap();
    accept_stream(&listener).read_exact(&mut received).unwrap();
    assert_eq!(&received, b"request");
}

/// Each restart begins the attempts anew, so frequent ones would starve a later attempt.
#[test]
fn second_attempt_ends_a_deferred_accept_behind_a_firewall() {
    let Some(network) = Network::start(&["nft", "nstat"]) else {
        return;
    };
    for command in [
        "add table ip filter",
        "add chain ip filter output { type filter hook output priority 0 ; }",
        "add rule ip filter output tcp flags rst drop",
    ] {
        network.backend.run(&format!("nft {command}"));
    }
    let (_agents, listener) = (network.start_agents(), network.listen());
    defer_accept(&listener);
    // The first segment that passes has the request.
    let _filter = filter_frames(
        &network,
        |frame| matches!(frame, Frame::Packet { packet } if !packet.ends_with(b"request")),
    );
    let mut client = network.connect(SERVICE_IPV4).unwrap();
    client.write_all(b"request").unwrap();
    accept_stream(&listener).read_exact(&mut [0; 7]).unwrap();
    let counters = network.backend.run("nstat -as TcpExtTCPDeferAcceptDrop");
    assert_eq!(counters.split_whitespace().nth(2), Some("2"), "{counters}");
}

#[test]
fn connect_under_overload_is_delayed_and_not_refused() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [client_agent, _agent] = network.start_agents();
    let listener = network.listen();
    let _fast_pair = network.open_pair(&listener, SERVICE_IPV4);
    let is_blocked = Arc::new(AtomicBool::new(true));
    let is_filtering = is_blocked.clone();
    let _filter = filter_frames(&network, move |frame| {
        matches!(frame, Frame::Accept { .. }) && is_filtering.load(Relaxed)
    });
    let start_connect = || {
        let create_socket = || Socket::new(Domain::IPV4, Type::STREAM, None);
        let socket = network.client.call(create_socket).unwrap();
        socket.set_nonblocking(true).unwrap();
        let result = socket.connect(&SERVICE_IPV4.parse::<SocketAddr>().unwrap().into());
        assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EINPROGRESS));
        socket
    };
    let finish_connect = |socket: &Socket| {
        wait_until("the socket is connected", || {
            assert_eq!(socket.take_error().unwrap().map(|error| error.kind()), None);
            socket.peer_addr().is_ok()
        });
    };
    // Three handshakes in a row that are 1.5 s slower than the fastest limit those in flight to 16.
    for _ in 0..3 {
        is_blocked.store(true, Relaxed);
        let slow_socket = start_connect();
        std::thread::sleep(Duration::from_millis(2500));
        is_blocked.store(false, Relaxed);
        finish_connect(&slow_socket);
    }

    is_blocked.store(true, Relaxed);
    let sockets = [(); 24].map(|()| start_connect());
    wait_until("the agent sheds connections", || {
        client_agent.get_status().shed_connections > 0
    });
    is_blocked.store(false, Relaxed);
    sockets.iter().for_each(finish_connect);
}

#[test]
fn refusals_and_resets_reach_the_kernel() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let agents = network.start_agents();
    for address in ["192.0.2.99:80", SERVICE_IPV4] {
        let error = network.connect(address).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused, "{address}");
    }
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    SockRef::from(&server)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(server);
    assert_reset(&client);
    wait_until("the tuples are free", || {
        agents.iter().all(|agent| agent.get_status().flows == 0)
    });
}

#[test]
fn tuple_is_held_until_the_kernel_has_no_socket_on_it() {
    let Some(network) = Network::start_with(&["ss"], |config| {
        config.public.ports = PortRange(5000..=5000)
    }) else {
        return;
    };
    network.backend.set_sysctl("net/ipv4/tcp_fin_timeout", "2");
    let [_client_agent, agent] = network.start_agents();
    let listener = network.listen();
    let close_pair = |first: TcpStream, mut second: TcpStream| {
        drop(first);
        assert_eq!(retry_on_interrupt(|| second.read(&mut [0])).unwrap(), 0);
    };
    // The client closes first, so the backend's socket is gone at once.
    let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
    close_pair(client, server);
    wait_until("the tuple is free", || agent.get_status().flows == 0);

    let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
    close_pair(server, client);
    wait_until("the flow has ended", || {
        agent.get_status().active_flows == 0
    });
    // Past the linger and several checks.
    std::thread::sleep(Duration::from_millis(2500));
    assert_eq!(count_sockets(&network, "time-wait"), 1);
    let error = network.connect(SERVICE_IPV4).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    assert!(agent.get_status().conflicts > 0);
}

#[test]
fn new_socket_on_an_old_tuple_gets_a_new_session() {
    const CLIENT_PORT: u16 = 7500;
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    let mut client_agent = network.start_client_agent(&format!("--bind {CLIENT_IP}:{CLIENT_PORT}"));
    let _agent = network.start_backend_agent("");
    let (sender, stale_datagrams) = mpsc::channel();
    let _filter = LinkFilter::start(&network.router, CLIENT_IP, move |bytes| {
        if !bytes.windows(5).any(|part| part == b"stale") {
            return FilterAction::Pass;
        }
        let _ = sender.send(bytes.to_vec());
        FilterAction::Drop
    });
    let listener = network.listen();
    let connect = || {
        let socket = network
            .client
            .call(|| Socket::new(Domain::IPV4, Type::STREAM, None))
            .unwrap();
        socket
            .bind(&SocketAddr::from(([192, 0, 0, 8], 4000)).into())
            .unwrap();
        socket.set_linger(Some(Duration::ZERO)).unwrap();
        socket
            .connect(&SERVICE_IPV4.parse::<SocketAddr>().unwrap().into())
            .unwrap();
        (set_timeouts(socket.into()), accept_stream(&listener))
    };
    let (old_client, mut old_server) = connect();
    exchange_messages(&old_client, &old_server);
    old_server.write_all(b"stale").unwrap();
    let stale_datagram = stale_datagrams.recv_timeout(TIMEOUT).unwrap();
    // Its reset is lost with the agent, so the state file still has the flow.
    client_agent.process.kill();
    drop(old_client);
    // A child of another test holds every socket of this process between `fork` and `exec`.
    wait_until("the old socket is gone", || {
        network.client.run("ss -Htn").is_empty()
    });
    client_agent.restart(&network.client);
    let (client, server) = connect();
    assert_reset(&old_server);
    client_agent.restart(&network.client);
    let bind = || UdpSocket::bind((CLIENT_IP, 0));
    let socket = network.client.call(bind).unwrap();
    (socket.send_to(&stale_datagram, (CLIENT_IP, CLIENT_PORT))).unwrap();
    exchange_messages(&server, &client);
}

#[test]
fn client_reuses_its_only_port_while_that_is_in_time_wait() {
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    let _agents = network.start_agents();
    let listener = network.listen();
    (network.client).set_sysctl("net/ipv4/tcp_tw_reuse", "1");
    (network.client).set_sysctl("net/ipv4/ip_local_port_range", "40000 40000");
    let (client, mut server) = network.open_pair(&listener, SERVICE_IPV4);
    drop(client);
    assert_eq!(retry_on_interrupt(|| server.read(&mut [0])).unwrap(), 0);
    drop(server);
    let is_in_time_wait = || !network.client.run("ss -Htn state time-wait").is_empty();
    wait_until("the client's socket is in TIME-WAIT", is_in_time_wait);
    // TIME-WAIT lasts 60 s. Linux reuses the port after 1 s only if the connection had timestamps.
    wait_until("the port is reused", || {
        assert!(is_in_time_wait());
        network.connect(SERVICE_IPV4).is_ok()
    });
}

/// A server's full accept queue makes handshakes as slow.
#[test]
fn connect_proxy_under_overload_delays_its_clients_and_resets_none() {
    const PROXY_ADDRESS: &str = "127.0.0.1:8080";
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let (_agent, listener) = (network.start_backend_agent(""), network.listen());
    let arguments = format!("connect --listen {PROXY_ADDRESS} --to {SERVICE_IPV4}");
    let _proxy = start_proxy(&network, &network.client, &arguments);
    let _fast_pair = network.open_pair(&listener, PROXY_ADDRESS);
    let is_blocked = Arc::new(AtomicBool::new(true));
    let is_filtering = is_blocked.clone();
    let _filter = filter_frames(&network, move |frame| {
        matches!(frame, Frame::Accept { .. }) && is_filtering.load(Relaxed)
    });
    // The first three rounds limit the handshakes in flight to 16.
    for client_count in [1, 1, 1, 24] {
        is_blocked.store(true, Relaxed);
        let connect = |_| network.connect(PROXY_ADDRESS).unwrap();
        let clients: Vec<_> = (0..client_count).map(connect).collect();
        std::thread::sleep(Duration::from_millis(2500));
        is_blocked.store(false, Relaxed);
        for client in &clients {
            assert!(client.take_error().unwrap().is_none(), "a reset");
        }
        for _ in &clients {
            accept_stream(&listener).write_all(&[7]).unwrap();
        }
        for mut client in clients {
            client.read_exact(&mut [0]).unwrap();
        }
    }
}

#[test]
fn syns_that_a_full_accept_queue_drops_cause_no_refusal() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    network.cluster.kill_gateway(1).unwrap();
    let (_agents, listener) = (network.start_agents(), network.listen());
    SockRef::from(&listener).listen(0).unwrap();
    let _queued = network.connect(SERVICE_IPV4).unwrap();
    std::thread::scope(|scope| {
        let clients = [(); 24].map(|()| {
            std::thread::sleep(Duration::from_millis(50));
            scope.spawn(|| network.connect(SERVICE_IPV4))
        });
        // A gateway refuses a SYN that has waited for 4 s.
        std::thread::sleep(Duration::from_secs(12));
        SockRef::from(&listener).listen(128).unwrap();
        let errors = clients.map(|client| client.join().unwrap().err().map(|error| error.kind()));
        assert_eq!(errors, [None; 24]);
    });
}
