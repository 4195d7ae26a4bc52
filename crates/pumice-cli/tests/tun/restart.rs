//! Killing and restarting the agent.

use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use pumice_testbed::{Namespace, TIMEOUT, expect_failure, wait_until};

use crate::fixture::{Agent, CLIENT_IP, Network, SERVICE_IPV4, SERVICE_IPV6};
use crate::host::open_translated_flows;
use crate::streams::{Transfer, assert_reset, exchange_messages};

#[test]
fn busy_and_idle_flows_survive_restarts_of_agents_and_gateways() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let mut agents = [
        network.start_client_agent("--queues 4"),
        network.start_backend_agent(""),
    ];
    let incarnation = agents[1].get_status().incarnation;
    let listener = network.listen();
    let addresses = [SERVICE_IPV4, SERVICE_IPV6];
    let idle_pairs = addresses.map(|address| network.open_pair(&listener, address));
    let transfers = addresses.map(|address| Transfer::start(network.open_pair(&listener, address)));
    for round in 0..3 {
        transfers.iter().for_each(Transfer::wait_for_progress);
        agents[0].restart(&network.client);
        transfers.iter().for_each(Transfer::wait_for_progress);
        agents[1].restart(&network.backend);
        if round == 0 {
            // The later restarts find none of the configured gateways.
            network.replace_gateways(&agents);
        }
    }
    transfers.into_iter().for_each(Transfer::finish);
    exchange_messages(&idle_pairs[0].0, &idle_pairs[0].1);
    exchange_messages(&idle_pairs[1].1, &idle_pairs[1].0);
    let status = agents[1].get_status();
    assert_eq!(
        (status.incarnation, status.counters.restored_flows),
        (incarnation, 4)
    );
    let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
    exchange_messages(&client, &server);
}

#[test]
fn sockets_see_no_error_while_no_agent_runs() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let mut agents = network.start_agents();
    let listener = network.listen();
    let pairs = [SERVICE_IPV4, SERVICE_IPV6].map(|address| network.open_pair(&listener, address));
    agents.iter_mut().for_each(|agent| agent.process.kill());
    for (client, server) in &pairs {
        for mut stream in [client, server] {
            stream.write_all(b"queued").unwrap();
        }
    }
    // Longer than a lease, and several retransmission timeouts.
    std::thread::sleep(Duration::from_secs(4));
    agents[0].restart(&network.client);
    agents[1].restart(&network.backend);
    for (client, server) in &pairs {
        for mut stream in [client, server] {
            let mut message = [0; 6];
            std::io::Read::read_exact(&mut stream, &mut message).unwrap();
            assert_eq!(&message, b"queued");
        }
        exchange_messages(client, server);
    }
}

/// The sockets of `host` whose retransmission timeout has doubled at least five times.
fn count_backoffs(host: &Namespace) -> usize {
    let sockets = host.run("ss -Htni");
    let exponents = (sockets.split_whitespace()).filter_map(|field| field.strip_prefix("backoff:"));
    exponents
        .filter(|text| text.parse::<u8>().unwrap() >= 5)
        .count()
}

#[test]
fn restarted_agent_ends_the_backoff_of_a_container_with_strict_reverse_path_filtering() {
    let Some(network) = Network::start(&["ss", "nstat", "nft"]) else {
        return;
    };
    let (container, mut agents, pairs) = open_translated_flows(&network);
    network
        .client
        .set_sysctl("net/ipv4/conf/all/rp_filter", "1");
    agents[0].process.kill();
    (&pairs[1].0).write_all(b"queued").unwrap();
    wait_until("the socket has backed off", || {
        count_backoffs(&container) == 1
    });
    agents[0].restart(&network.client);
    std::io::Read::read_exact(&mut &pairs[1].1, &mut [0; 6]).unwrap();
    // Linux counts each ICMP error that has reached the container.
    let counters = container.run("nstat --ignore --noupdate IcmpInDestUnreachs");
    assert!(counters.contains("IcmpInDestUnreachs"), "{counters}");
}

#[test]
fn restarted_agent_ends_the_backoff_of_its_sockets() {
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    let mut agents = network.start_agents();
    let listener = network.listen();
    let pairs = [SERVICE_IPV4, SERVICE_IPV6].map(|address| network.open_pair(&listener, address));
    agents.iter_mut().for_each(|agent| agent.process.kill());
    for (_, server) in &pairs {
        (&*server).write_all(b"queued").unwrap();
    }
    wait_until("both sockets have backed off", || {
        count_backoffs(&network.backend) == 2
    });
    // Nothing acknowledges the data, so only the agent can lower the exponent.
    agents[1].restart(&network.backend);
    assert_eq!(count_backoffs(&network.backend), 0);
    agents[0].restart(&network.client);
    for (client, server) in &pairs {
        std::io::Read::read_exact(&mut &*client, &mut [0; 6]).unwrap();
        exchange_messages(client, server);
    }
}

#[test]
fn restarted_agent_continues_the_user_timeout_of_unanswered_flows() {
    const USER_TIMEOUT: Duration = Duration::from_secs(12);
    let Some(network) = Network::start(&["ss"]) else {
        return;
    };
    let config = std::fs::File::options()
        .append(true)
        .open(network.get_path("endpoint.toml"));
    write!(config.unwrap(), "user_timeout = '{USER_TIMEOUT:?}'").unwrap();
    let mut agents = network.start_agents();
    let listener = network.listen();
    let [(client, _server), (idle_client, idle_server)] =
        [(); 2].map(|()| network.open_pair(&listener, SERVICE_IPV4));
    exchange_messages(&idle_client, &idle_server);
    wait_until("the idle flow's data is acknowledged", || {
        !(network.client.run("ss -Htni") + &network.backend.run("ss -Htni")).contains("unacked:")
    });
    agents[1].process.kill();
    let write_time = Instant::now();
    (&client).write_all(b"unanswered").unwrap();
    std::thread::sleep(USER_TIMEOUT / 2);
    agents[0].restart(&network.client);
    assert_reset(&client);
    let elapsed = write_time.elapsed();
    assert!(
        (USER_TIMEOUT..USER_TIMEOUT * 3 / 2).contains(&elapsed),
        "{elapsed:?}"
    );

    // A flow that is answered after the restart outlives its inherited deadline.
    (&idle_server).write_all(b"queued").unwrap();
    std::thread::sleep(USER_TIMEOUT / 2);
    agents[1].restart(&network.backend);
    std::io::Read::read_exact(&mut &idle_client, &mut [0; 6]).unwrap();
    std::thread::sleep(USER_TIMEOUT * 3 / 4);
    exchange_messages(&idle_client, &idle_server);
}

/// Waits until no ACK is outstanding, since an agent that has lost the flow would deny it.
fn wait_until_idle(client: &TcpStream, server: &TcpStream) {
    wait_until("both sockets are idle", || {
        [client, server].map(|stream| pumice_io::get_send_queue_length(stream).unwrap()) == [0, 0]
    });
}

#[test]
fn torn_slot_resets_only_its_own_flow() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let [lost, kept] = [(); 2].map(|()| network.open_pair(&listener, SERVICE_IPV4));
    exchange_messages(&lost.0, &lost.1);
    wait_until_idle(&lost.0, &lost.1);
    agent.process.kill();
    let file = std::fs::File::options()
        .write(true)
        .open(agent.instance.get_state_path());
    file.unwrap().write_all_at(&[0; 400], 2 * 512 + 64).unwrap();
    agent.restart(&network.backend);
    let counters = agent.get_status().counters;
    assert_eq!(
        (
            counters.restored_flows,
            counters.lost_slots,
            counters.orphaned_sockets
        ),
        (1, 1, 1)
    );
    assert_reset(&lost.1);
    (&lost.0).write_all(b"late").unwrap();
    assert_reset(&lost.0);
    exchange_messages(&kept.0, &kept.1);
}

#[test]
fn gateway_reset_reaches_an_idle_socket_after_a_restart() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [mut client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
    exchange_messages(&client, &server);
    wait_until_idle(&client, &server);
    client_agent.restart(&network.client);
    // The next backend would deny a probe of the restarted agent.
    std::thread::sleep(Duration::from_secs(2));
    agent.process.kill();
    std::fs::remove_file(agent.instance.get_state_path()).unwrap();
    agent.restart(&network.backend);
    assert_reset(&server);
    (&client).write_all(b"late").unwrap();
    assert_reset(&client);
    wait_until("both tuples are free", || {
        agent.get_status().flows + client_agent.get_status().flows == 0
    });
}

/// Restarts a device without its state, with the state file `name`. Its backend's next write must draw a reset.
fn check_reset_after_state_loss(network: &Network, name: &str, timeout: Duration) {
    let mut agent = network.start_client_agent(&format!("--bind {CLIENT_IP}:7500"));
    let _backend_agent = network.start_backend_agent("");
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    wait_until_idle(&client, &server);
    agent.process.kill();
    std::fs::remove_file(agent.instance.get_state_path()).unwrap();
    for argument in &mut agent.arguments {
        *argument = argument.replace("client0.state", name);
    }
    agent.restart(&network.client);
    assert_reset(&client);
    server.set_read_timeout(Some(timeout)).unwrap();
    (&server).write_all(b"late").unwrap();
    assert_reset(&server);
}

#[test]
fn device_that_has_lost_its_state_file_resets_its_former_flows() {
    if let Some(network) = Network::start(&[]) {
        check_reset_after_state_loss(&network, "client0.state", TIMEOUT);
    }
}

#[test]
fn known_issue_device_with_another_state_file_resets_its_former_flows() {
    if let Some(network) = Network::start(&[]) {
        expect_failure("WouldBlock", || {
            check_reset_after_state_loss(&network, "other.state", Duration::from_secs(4));
        });
    }
}

#[test]
fn state_file_of_another_namespace_starts_a_new_incarnation() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let _pair = network.open_pair(&network.listen(), SERVICE_IPV4);
    let incarnation = agent.get_status().incarnation;
    let other_namespace = Namespace::create("other");
    agent.restart(&other_namespace);
    let status = agent.get_status();
    assert_ne!(status.incarnation, incarnation);
    assert_eq!(status.flows, 0);
}

#[test]
fn keepalives_of_restored_flows_are_answered() {
    if let Some(network) = Network::start(&[]) {
        keep_direct_flows_idle(&network);
    }
}

#[test]
fn keepalives_of_restored_flows_pass_stateful_firewalls() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    add_stateful_firewalls(&network);
    keep_direct_flows_idle(&network);
}

#[test]
fn keepalives_of_restored_flows_behind_the_hosts_nat_pass_stateful_firewalls() {
    // One end sends the keepalives, so that it cannot learn its numbers from those of the other.
    std::thread::scope(|scope| {
        for index in 0..2 {
            scope.spawn(move || {
                let Some(network) = Network::start(&["nft"]) else {
                    return;
                };
                add_stateful_firewalls(&network);
                let (_container, mut agents, pairs) = open_translated_flows(&network);
                restart_and_keep_idle(&network, &mut agents, &[index], &pairs);
            });
        }
    });
}

pub fn add_stateful_firewalls(network: &Network) {
    for host in [&network.client, &network.backend] {
        host.run("nft add table inet filter");
        host.run("nft add chain inet filter input { type filter hook input priority 0 ; }");
        host.run("nft add rule inet filter input ct state invalid drop");
    }
}

fn keep_direct_flows_idle(network: &Network) {
    let mut agents = network.start_agents();
    let listener = network.listen();
    // Enough flows that some have sequence numbers on each side of any arbitrary one.
    let pairs = [SERVICE_IPV4; 32].map(|address| network.open_pair(&listener, address));
    pairs
        .iter()
        .for_each(|(client, server)| exchange_messages(client, server));
    restart_and_keep_idle(network, &mut agents, &[0, 1], &pairs);
}

/// Restarts the agents at `indexes` with a short keepalive interval, and checks that `pairs`
/// outlive the user timeout.
pub fn restart_and_keep_idle(
    network: &Network,
    agents: &mut [Agent; 2],
    indexes: &[usize],
    pairs: &[(TcpStream, TcpStream)],
) {
    let config = std::fs::File::options()
        .append(true)
        .open(network.get_path("endpoint.toml"));
    write!(
        config.unwrap(),
        "\nkeepalive_interval = '1s'\nuser_timeout = '5s'"
    )
    .unwrap();
    for &index in indexes {
        agents[index].restart([&network.client, &network.backend][index]);
    }
    // A restarted agent has seen no segment, and an unanswered keepalive would end its flow.
    std::thread::sleep(Duration::from_secs(7));
    pairs
        .iter()
        .for_each(|(client, server)| exchange_messages(server, client));
}

#[test]
fn restored_flow_without_a_socket_frees_its_tuple_and_delays_no_drain() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let _client_agent = network.start_client_agent("");
    let mut agent = network.start_backend_agent("--drain-timeout 10m");
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    agent.process.kill();
    socket2::SockRef::from(&server)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(server);
    agent.restart(&network.backend);
    assert_eq!(agent.get_status().counters.restored_flows, 1);
    wait_until("the tuple is free", || agent.get_status().flows == 0);
    agent.stop();
}

#[test]
fn peer_is_reset_if_a_closed_socket_has_timed_out_with_its_data() {
    let Some(network) = Network::start(&["nft", "ss"]) else {
        return;
    };
    add_stateful_firewalls(&network);
    (network.backend).set_sysctl("net/ipv4/tcp_orphan_retries", "1");
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let pairs = [SERVICE_IPV4; 8].map(|address| network.open_pair(&listener, address));
    for (client, server) in &pairs {
        exchange_messages(client, server);
    }
    agent.process.kill();
    let clients = pairs.map(|(client, mut server)| {
        server.write_all(b"response").unwrap();
        client
    });
    wait_until("the sockets have timed out", || {
        network.backend.run("ss -Htn").is_empty()
    });
    agent.restart(&network.backend);
    clients.iter().for_each(assert_reset);
}

#[test]
fn agent_starts_a_new_incarnation_if_that_of_its_state_file_is_evicted() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let (listener, incarnation) = (network.listen(), agent.get_status().incarnation);
    let (client, _server) = network.open_pair(&listener, SERVICE_IPV4);
    agent.process.kill();
    let request = pumice_node::admin::EvictionRequest::Endpoint(1);
    let admin = network.cluster.gateways()[0].create_admin_client();
    assert!(client.take_error().unwrap().is_none());
    let outcome = network
        .gateways
        .call(|| admin.evict(&request, false))
        .unwrap();
    assert_eq!(outcome.processes.endpoints.len(), 1);
    // The reset of a flow that has just opened needs no write, so it may precede this one.
    match (&client).write_all(b"request") {
        Ok(()) => assert_reset(&client),
        Err(error) => assert_eq!(error.kind(), ErrorKind::ConnectionReset),
    }
    agent.restart(&network.backend);
    agent.process.wait_for_nth_line("the agent has started", 2);
    agent.wait_for_gateways(&network.cluster.get_data_addresses());
    assert_ne!(agent.get_status().incarnation, incarnation);
    let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
    exchange_messages(&client, &server);
}

/// The error of a socket with `option`, which reports ICMP errors, after it has backed off without an agent.
fn take_error_after_restart(
    network: &Network,
    address: &str,
    (level, option): (i32, i32),
) -> std::io::Result<()> {
    use std::io::{Read, Write};
    let [mut agent, _backend_agent] = network.start_agents();
    let (mut client, mut server) = network.open_pair(&network.listen(), address);
    crate::streams::set_socket_option(&client, (level, option), 1);
    agent.process.kill();
    // Until the kernel has deactivated the device's queue, a write may stay unsent.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    client.write_all(b"request").unwrap();
    wait_until("the socket has backed off", || {
        network.client.run("ss -Htni").contains("backoff:")
    });
    agent.restart(&network.client);
    server.read_exact(&mut [0; 7]).unwrap();
    // An ACK clears the error of a socket without the option.
    wait_until("the request is acknowledged", || {
        pumice_io::get_send_queue_length(&client).unwrap() == 0
    });
    client.take_error().unwrap().map_or(Ok(()), Err)
}

#[test]
fn restart_gives_no_error_to_an_ipv4_socket_with_an_error_queue() {
    if let Some(network) = Network::start(&["ss"]) {
        take_error_after_restart(&network, SERVICE_IPV4, (libc::IPPROTO_IP, libc::IP_RECVERR))
            .unwrap();
    }
}

#[test]
fn known_issue_restart_gives_no_error_to_an_ipv6_socket_with_an_error_queue() {
    if let Some(network) = Network::start(&["ss"]) {
        let option = (libc::IPPROTO_IPV6, libc::IPV6_RECVERR);
        let result = take_error_after_restart(&network, SERVICE_IPV6, option);
        pumice_testbed::expect_failure("NetworkUnreachable", || result.unwrap());
    }
}
