//! The data of closed sockets in an outage that lasts longer than Linux retransmits it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use pumice_testbed::{Namespace, wait_until};

use crate::fixture::{Network, SERVER_PORT, SERVICE_IPV4, SERVICE_IPV6};
use crate::host::open_translated_flows;
use crate::lost_flights::UDP_OPTIONS;
use crate::restart::add_stateful_firewalls;
use crate::streams::{build_payload, exchange_messages};

/// With `tcp_orphan_retries` of 4, the first timeout after 6.2 s ends a closed socket.
const ORPHAN_RETRY_COUNT: &str = "4";
/// It includes the next timeout too.
const OUTAGE_DURATION: Duration = Duration::from_secs(15);

fn start_network() -> Option<Network> {
    start_network_with(ORPHAN_RETRY_COUNT)
}

fn start_network_with(orphan_retry_count: &str) -> Option<Network> {
    let network = Network::start(&["nft", "ss"])?;
    add_stateful_firewalls(&network);
    for host in [&network.client, &network.backend] {
        host.set_sysctl("net/ipv4/tcp_orphan_retries", orphan_retry_count);
    }
    Some(network)
}

fn read_message(mut reader: &TcpStream) -> Result<Vec<u8>, std::io::ErrorKind> {
    let mut message = Vec::new();
    let result = reader.read_to_end(&mut message);
    result.map(|_| message).map_err(|error| error.kind())
}

#[test]
fn closed_socket_keeps_its_data_for_longer_than_linux_would() {
    let Some(network) = start_network() else {
        return;
    };
    let (_agents, listener) = (network.start_agents(), network.listen());
    let mut transfers = Vec::new();
    for (address, length) in [(SERVICE_IPV4, 8), (SERVICE_IPV6, 20_000)] {
        let [(client, server), other] = [(); 2].map(|()| network.open_pair(&listener, address));
        for (writer, reader) in [(server, client), other] {
            exchange_messages(&writer, &reader);
            transfers.push((writer, reader, build_payload(length)));
        }
    }
    let (_plain_client, mut plain_server) =
        network.open_pair(&listener, &format!("10.9.2.2:{SERVER_PORT}"));
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let start_transfer = |(mut writer, reader, message): (TcpStream, TcpStream, Vec<u8>)| {
        writer.write_all(&message).unwrap();
        (reader, message)
    };
    let readers: Vec<_> = transfers.into_iter().map(start_transfer).collect();
    plain_server.write_all(b"response").unwrap();
    drop(plain_server);
    std::thread::sleep(OUTAGE_DURATION);
    wait_until("Linux has dropped the socket without an agent", || {
        network.backend.run("ss -Htn dst 10.9.1.2").is_empty()
    });
    network.router.enable_forwarding();
    for (reader, message) in readers {
        let result = read_message(&reader).map(|received| received == message);
        assert_eq!(result, Ok(true), "{} bytes", message.len());
    }
}

/// The MTU of a device that carries UDP lets the kernel's segments exceed the agent's.
#[test]
fn closed_socket_keeps_its_data_if_the_agent_splits_each_segment() {
    let Some(network) = start_network() else {
        return;
    };
    let _agents = [
        network.start_client_agent(""),
        network.start_backend_agent(UDP_OPTIONS),
    ];
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let message = build_payload(20_000);
    write_and_close(server, &message);
    std::thread::sleep(OUTAGE_DURATION);
    network.router.enable_forwarding();
    assert_eq!(
        read_message(&client).map(|received| received == message),
        Ok(true)
    );
}

#[test]
fn closed_socket_behind_a_zero_window_keeps_its_data() {
    let Some(network) = start_network() else {
        return;
    };
    let _agents = network.start_agents();
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    let message = build_payload(16 << 20);
    server.set_nonblocking(true).unwrap();
    let mut length = 0;
    wait_until("the client's window is closed", || {
        length += server.write(&message[length..]).unwrap_or(0);
        let text = network.backend.run("ss -Htnoi");
        text.contains("persist") && !text.contains("snd_wnd:")
    });
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    drop(server);
    std::thread::sleep(OUTAGE_DURATION);
    network.router.enable_forwarding();
    let result = read_message(&client).map(|received| received == message[..length]);
    assert_eq!(result, Ok(true));
}

#[test]
fn agent_delivers_the_last_segment_of_a_socket_that_has_timed_out() {
    let Some(network) = start_network_with("1") else {
        return;
    };
    let _agents = network.start_agents();
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    wait_until("the client has acknowledged everything", || {
        pumice_io::get_send_queue_length(&server).unwrap() == 0
    });
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    // Too short for early ACKs to keep the socket.
    server.write_all(b"1").unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    drop(server);
    wait_until("the socket has timed out", || {
        network.backend.run("ss -Htn").is_empty()
    });
    // The agent checks the socket meanwhile.
    std::thread::sleep(Duration::from_secs(4));
    network.router.enable_forwarding();
    assert_eq!(read_message(&client), Ok(b"1".to_vec()));
}

/// Writes from both ends' translated sockets in an outage, and calls `end_writer` for each.
fn check_translated_writers(end_writer: fn(TcpStream) -> Option<TcpStream>, has_restart: bool) {
    /// The first timeout after 12.6 s ends a closed socket, 3 s after the agent's first ACK.
    const RETRY_COUNT: &str = "5";
    let Some(network) = start_network_with(RETRY_COUNT) else {
        return;
    };
    let (container, mut agents, pairs) = open_translated_flows(&network);
    container.set_sysctl("net/ipv4/tcp_orphan_retries", RETRY_COUNT);
    for host in [&network.client, &network.backend] {
        // Shorter than the late intervals between retransmissions, like the default.
        host.set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_last_ack", "3");
    }
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let start_transfer = |(index, (client, server)): (usize, (TcpStream, TcpStream))| {
        // The clients alternate between the host and the container.
        let (mut writer, reader) = match index & 2 {
            0 => (client, server),
            _ => (server, client),
        };
        let message = build_payload(if index & 4 == 0 { 8 } else { 20_000 });
        writer.write_all(&message).unwrap();
        (end_writer(writer), reader, message)
    };
    let transfers: Vec<_> = pairs.into_iter().enumerate().map(start_transfer).collect();
    std::thread::sleep(OUTAGE_DURATION);
    if has_restart {
        agents[0].restart(&network.client);
        agents[1].restart(&network.backend);
    }
    network.router.enable_forwarding();
    for (index, (_writer, reader, message)) in transfers.iter().enumerate() {
        let result = read_message(reader).map(|received| received == *message);
        assert_eq!(result, Ok(true), "flow {index} of {} bytes", message.len());
    }
}

#[test]
fn closed_socket_behind_the_hosts_nat_keeps_its_data() {
    check_translated_writers(|_| None, false);
}

/// The agent cannot tell that these sockets are open, and acknowledges bytes to them too.
#[test]
fn open_socket_behind_the_hosts_nat_keeps_its_data_through_a_restart_late_in_an_outage() {
    let shut_down = |writer: TcpStream| {
        writer.shutdown(Shutdown::Write).unwrap();
        Some(writer)
    };
    check_translated_writers(shut_down, true);
}

#[test]
fn agents_raise_the_default_limits_of_closed_sockets_until_the_last_has_stopped() {
    const NAMES: [&str; 3] = [
        "net/ipv4/tcp_orphan_retries",
        "net/netfilter/nf_conntrack_tcp_timeout_last_ack",
        "net/netfilter/nf_conntrack_tcp_timeout_close_wait",
    ];
    let Some(network) = start_network_with("0") else {
        return;
    };
    let host = &network.client;
    let read_values = || {
        NAMES.map(|name| {
            let text = host.call(|| std::fs::read_to_string(format!("/proc/sys/{name}")));
            text.unwrap().trim().to_owned()
        })
    };
    let mut first = network.start_client_agent("");
    let options = "--inner-address 192.0.0.9 --route 198.51.100.7";
    let mut second = network.start_agent(host, "second0", options);
    first.restart(host);
    first.stop();
    second.process.kill();
    assert_eq!(read_values(), ["9", "150", "150"]);
    second.restart(host);
    second.stop();
    assert_eq!(read_values(), ["0", "30", "60"]);
    for values in [["3", "10", "20"], ["9", "300", "3600"]] {
        std::iter::zip(NAMES, values).for_each(|(name, value)| host.set_sysctl(name, value));
        let mut agent = network.start_client_agent("");
        assert_eq!(read_values(), values);
        agent.stop();
        assert_eq!(read_values(), values);
    }
}

fn read_orphan_retries(host: &Namespace) -> String {
    let text = host.call(|| std::fs::read_to_string("/proc/sys/net/ipv4/tcp_orphan_retries"));
    text.unwrap().trim().to_owned()
}

#[test]
fn agent_keeps_a_limit_that_the_administrator_sets_after_its_start() {
    let Some(network) = start_network_with("0") else {
        return;
    };
    let host = &network.client;
    let mut agent = network.start_client_agent("");
    host.set_sysctl("net/ipv4/tcp_orphan_retries", "2");
    agent.restart(host);
    assert_eq!(read_orphan_retries(host), "2");
    agent.stop();
    assert_eq!(read_orphan_retries(host), "2");
}

#[test]
fn agent_restores_the_default_limit_after_it_has_recreated_its_device() {
    let Some(network) = start_network_with("0") else {
        return;
    };
    let host = &network.client;
    let mut agent = network.start_agent(host, "deleted0", "--route 198.51.100.7");
    host.run("ip link delete deleted0");
    wait_until("the agent has recreated its device", || {
        host.run("ip route get 198.51.100.7").contains("deleted0")
    });
    agent.stop();
    assert_eq!(read_orphan_retries(host), "0");
}

/// An agent leaves the administrator's limit unchanged, and Linux then discards the only copy of the data.
#[test]
fn peer_is_reset_if_linux_ends_a_closed_socket_while_no_agent_runs() {
    let Some(network) = start_network() else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let (client, mut server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    agent.process.kill();
    server.write_all(b"response").unwrap();
    drop(server);
    wait_until("Linux has ended the socket", || {
        network.backend.run("ss -Htn").is_empty()
    });
    agent.restart(&network.backend);
    assert_eq!(
        read_message(&client),
        Err(std::io::ErrorKind::ConnectionReset)
    );
}

/// Waits until `timeout_count` timeouts have passed for the closed socket of `host`, or it has ended.
fn wait_for_timeouts(host: &Namespace, timeout_count: u8) {
    wait_until("the socket has timed out often enough", || {
        let text = host.run("ss -Htno state fin-wait-1");
        text.is_empty() || (timeout_count..20).any(|count| text.contains(&format!(",{count})")))
    });
}

fn write_and_close(mut writer: TcpStream, message: &[u8]) {
    writer.write_all(message).unwrap();
    // A process that another test is spawning can hold the descriptor, and delay the FIN of a close.
    writer.shutdown(Shutdown::Write).unwrap();
}

/// The driver also drops packets just after a kill, until the kernel has deactivated the device's queue.
#[test]
fn closed_socket_past_its_limit_outlives_a_retransmission_that_the_driver_drops() {
    let Some(network) = start_network_with("5") else {
        return;
    };
    let backend = &network.backend;
    let _client_agent = network.start_client_agent("");
    let mut agent = network.start_backend_agent("--queues 1");
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    let inner_ip = server.local_addr().unwrap().ip().to_canonical();
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    write_and_close(server, b"response");
    // The send queue includes the FIN.
    wait_until("the agent has acknowledged a byte", || {
        let text = backend.run("ss -Htn state fin-wait-1");
        text.split_whitespace()
            .nth(1)
            .is_some_and(|length| length != "9")
    });
    std::thread::sleep(Duration::from_secs(1));
    agent.process.send_signal(pumice_io::Signal::STOP);
    backend.run("ip link set backend0 txqueuelen 1");
    let socket = backend
        .call(|| std::net::UdpSocket::bind((inner_ip, 0)))
        .unwrap();
    for _ in 0..4 {
        socket.send_to(b"filler", "203.0.113.77:9").unwrap();
    }
    wait_for_timeouts(backend, 1);
    std::thread::sleep(Duration::from_millis(1500));
    assert_ne!(backend.run("ss -Htn state fin-wait-1"), "");
    agent.restart(backend);
    network.router.enable_forwarding();
    assert_eq!(read_message(&client), Ok(b"response".to_vec()));
}

#[test]
fn closed_socket_behind_the_hosts_nat_keeps_its_data_through_a_late_restart() {
    let Some(network) = start_network_with("5") else {
        return;
    };
    let (_container, [_client_agent, mut agent], mut pairs) = open_translated_flows(&network);
    let (client, server) = pairs.remove(0);
    agent.process.kill();
    write_and_close(server, b"response");
    // The socket's next timeout will end it.
    wait_for_timeouts(&network.backend, 5);
    agent.restart(&network.backend);
    wait_for_timeouts(&network.backend, u8::MAX);
    // The reset that answers it ends the read at once.
    let _ = (&client).write_all(b"request");
    assert_eq!(read_message(&client), Ok(b"response".to_vec()));
}

/// Restarts the backend's agent at each of `restart_seconds` of an outage. Linux alone would end the closed
/// socket after 13 s.
fn check_restarts_in_an_outage(is_translated: bool, length: usize, restart_seconds: &[u64]) {
    let Some(network) = start_network_with("5") else {
        return;
    };
    let (_container, [_client_agent, mut agent], (client, server)) = if is_translated {
        let (container, agents, mut pairs) = open_translated_flows(&network);
        (Some(container), agents, pairs.remove(0))
    } else {
        let agents = network.start_agents();
        let pair = network.open_pair(&network.listen(), SERVICE_IPV4);
        exchange_messages(&pair.0, &pair.1);
        (None, agents, pair)
    };
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let (message, start_time) = (build_payload(length), Instant::now());
    write_and_close(server, &message);
    let sleep_until = |seconds| {
        std::thread::sleep(Duration::from_secs(seconds).saturating_sub(start_time.elapsed()))
    };
    for &seconds in restart_seconds {
        sleep_until(seconds);
        agent.restart(&network.backend);
    }
    sleep_until(18);
    network.router.enable_forwarding();
    let result = read_message(&client).map(|received| received == message);
    assert_eq!(result, Ok(true));
}

#[test]
fn closed_socket_keeps_its_data_through_restarts_in_an_outage() {
    std::thread::scope(|scope| {
        for (is_translated, length, restart_seconds) in [
            (false, 20_000, &[8][..]),
            (false, 2, &[16]),
            (true, 20_000, &[7, 17]),
        ] {
            scope
                .spawn(move || check_restarts_in_an_outage(is_translated, length, restart_seconds));
        }
    });
}

/// The agent sends the reset of a timed-out flow only once, like Linux, and the outage drops it.
#[test]
fn keepalive_resets_the_idle_peer_of_a_closed_socket_that_has_timed_out() {
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    let path = network.get_path("endpoint.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, config.clone() + "keepalive_interval = '1s'").unwrap();
    let _client_agent = network.start_client_agent("");
    std::fs::write(&path, config + "user_timeout = '5s'").unwrap();
    let _backend_agent = network.start_backend_agent("");
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    write_and_close(server, b"response");
    wait_for_timeouts(&network.backend, u8::MAX);
    network.router.enable_forwarding();
    assert_eq!(
        read_message(&client),
        Err(std::io::ErrorKind::ConnectionReset)
    );
}
