//! The agent's own segments on hosts with a stateful firewall or a NAT.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::{
    Agent, CLIENT_IP, Network, PROGRAM, SERVICE_IPV4, accept_stream, format_instance_options,
};
use crate::host::open_translated_flows;
use crate::restart::{add_stateful_firewalls, restart_and_keep_idle};
use crate::streams::{assert_reset, defer_accept, exchange_messages};

/// Enough flows that some have sequence numbers on each side of any arbitrary one.
fn open_flows(network: &Network) -> [(TcpStream, TcpStream); 32] {
    let listener = network.listen();
    [SERVICE_IPV4; 32].map(|address| {
        let (client, server) = network.open_pair(&listener, address);
        exchange_messages(&client, &server);
        (client, server)
    })
}

#[test]
fn answers_to_keepalives_do_not_expire_the_hosts_nat_entries() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (_container, mut agents, pairs) = open_translated_flows(&network);
    // An entry that has seen three retransmissions then expires before the next keepalive.
    (network.client).set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_max_retrans", "1");
    restart_and_keep_idle(&network, &mut agents, &[0], &pairs);
}

#[test]
fn restarts_do_not_expire_the_firewall_entry_of_an_idle_flow() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    add_stateful_firewalls(&network);
    let host = &network.client;
    host.run("nft add rule inet filter input iifname client0 ct state new drop");
    let [mut agent, _backend_agent] = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    host.set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_max_retrans", "1");
    for _ in 0..5 {
        // The server answers one probe in 500 ms.
        std::thread::sleep(Duration::from_millis(700));
        agent.restart(host);
    }
    std::thread::sleep(Duration::from_secs(2));
    exchange_messages(&server, &client);
}

/// Linux removes the entries that are masqueraded to a device that goes down.
fn set_device_down(network: &Network, agent: &Agent) {
    network.client.run("ip link set client0 down");
    wait_until("the device is repaired", || {
        agent.get_status().counters.host_repairs > 0
    });
    std::thread::sleep(Duration::from_secs(1));
}

/// Opens a container's idle flow, calls `remove_entry` with the host's agent, and returns whether the flow
/// then carries a request.
fn try_request_without_entry(network: &Network, remove_entry: impl FnOnce(&mut Agent)) -> bool {
    let (container, [mut agent, _backend_agent], _pairs) = open_translated_flows(network);
    // A new entry has the same port only if no other flow has displaced it.
    container.set_sysctl("net/ipv4/ip_local_port_range", "20000 20100");
    // A process that another test is spawning can still hold the former listener.
    let listener = wait_for_value("the port is free", || {
        (network.backend.call(|| TcpListener::bind("0.0.0.0:9000"))).ok()
    });
    let mut client = container.call(|| TcpStream::connect(SERVICE_IPV4)).unwrap();
    let mut server = accept_stream(&listener);
    // After a full segment, the agent would probe the flow for a stall.
    client.write_all(b"1").unwrap();
    server.read_exact(&mut [0]).unwrap();
    wait_until("the server has acknowledged the byte", || {
        pumice_io::get_send_queue_length(&client).unwrap() == 0
    });
    std::thread::sleep(Duration::from_secs(1));
    remove_entry(&mut agent);
    std::thread::sleep(Duration::from_secs(1));
    client.write_all(b"request").is_ok() && server.read_exact(&mut [0; 7]).is_ok()
}

#[test]
fn idle_flow_outlives_its_nat_entry() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    // A drain checks every socket at once, and a running agent once a minute.
    let start_drain = |agent: &mut Agent| {
        set_device_down(&network, agent);
        agent.process.send_signal(Signal::TERM);
    };
    assert!(try_request_without_entry(&network, start_drain));
}

#[test]
fn idle_flow_without_its_nat_entry_outlives_a_restart() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    assert!(try_request_without_entry(&network, |agent| {
        set_device_down(&network, agent);
        for _ in 0..2 {
            agent.restart(&network.client);
            std::thread::sleep(Duration::from_secs(1));
        }
    }));
}

#[test]
fn idle_flow_outlives_a_loss_of_its_nat_entry_while_no_agent_runs() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let is_alive = try_request_without_entry(&network, |agent| {
        agent.process.kill();
        network.client.run("ip link set client0 down");
        std::thread::sleep(Duration::from_secs(1));
        agent.restart(&network.client);
        std::thread::sleep(Duration::from_secs(2));
    });
    assert!(is_alive);
}

/// These sockets have an inner address, but no flow on their own tuple.
#[test]
fn new_agent_keeps_the_hosts_own_translated_sockets_without_their_entries() {
    for index in [0, 1] {
        let Some(network) = Network::start(&["nft", "conntrack"]) else {
            return;
        };
        let (_container, mut agents, mut pairs) = open_translated_flows(&network);
        let (host, agent) = (
            [&network.client, &network.backend][index],
            &mut agents[index],
        );
        // The host's own client, whose port no other flow has displaced.
        let (client, server) = pairs.remove(0);
        // After a full segment, the agents probe the flow for a stall.
        std::thread::sleep(Duration::from_secs(2));
        agent.process.kill();
        host.run("conntrack --flush");
        agent.restart(host);
        assert_eq!(agent.get_status().counters.orphaned_sockets, 0);
        std::thread::sleep(Duration::from_secs(1));
        exchange_messages(&client, &server);
    }
}

#[test]
fn idle_flow_without_its_nat_entry_outlives_its_agents_keepalives() {
    for has_restart in [false, true] {
        let Some(network) = Network::start(&["nft"]) else {
            return;
        };
        let path = network.get_path("endpoint.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        assert!(try_request_without_entry(&network, |agent| {
            std::fs::write(&path, config + "keepalive_interval = '1s'").unwrap();
            agent.restart(&network.client);
            std::thread::sleep(Duration::from_secs(1));
            set_device_down(&network, agent);
            if has_restart {
                agent.restart(&network.client);
            }
            std::thread::sleep(Duration::from_secs(4));
        }));
    }
}

#[test]
fn peer_of_a_vanished_translated_socket_is_reset() {
    for has_entry in [true, false] {
        let Some(network) = Network::start(&["nft"]) else {
            return;
        };
        let (_container, [mut agent, _backend_agent], mut pairs) = open_translated_flows(&network);
        let (client, mut server) = pairs.remove(1);
        wait_until("the client has acknowledged everything", || {
            pumice_io::get_send_queue_length(&server).unwrap() == 0
        });
        agent.process.kill();
        socket2::SockRef::from(&client)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop(client);
        if !has_entry {
            network.client.run("ip link set client0 down");
            std::thread::sleep(Duration::from_secs(1));
        }
        agent.restart(&network.client);
        // Only an entry that has seen the RST is evidence, so the peer must send without one.
        if !has_entry {
            server.write_all(b"late").unwrap();
        }
        assert_reset(&server);
    }
}

/// Without agents, the client's next segment recreates the entry, and the server receives it.
#[test]
fn half_closed_socket_receives_data_after_its_nat_entry_expires() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let host = &network.backend;
    host.run("nft add table ip nat");
    host.run("nft add chain ip nat prerouting { type nat hook prerouting priority 0 ; }");
    host.run("nft add rule ip nat prerouting tcp dport 8000 redirect to 9000");
    host.set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_close_wait", "1");
    let [_client_agent, mut agent] = network.start_agents();
    let listener = host.call(|| TcpListener::bind("0.0.0.0:9000")).unwrap();
    // The second flow keeps the draining agent running. Neither carries a full segment, after which
    // the client's agent would send a probe that recreates the entry.
    let [(mut client, mut server), _open_pair] =
        [SERVICE_IPV4; 2].map(|address| network.open_pair(&listener, address));
    server.shutdown(Shutdown::Write).unwrap();
    assert_eq!(
        pumice_testbed::retry_on_interrupt(|| client.read(&mut [0])).unwrap(),
        0
    );
    wait_until("the client has acknowledged the FIN", || {
        pumice_io::get_send_queue_length(&server).unwrap() == 0
    });
    std::thread::sleep(Duration::from_secs(3));
    // A drain checks every socket at once, and a running agent once a minute.
    agent.process.send_signal(Signal::TERM);
    let _ = (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        agent.get_status().active_flows == 1
    });
    client.write_all(b"request").unwrap();
    server.read_exact(&mut [0; 7]).unwrap();
}

#[test]
fn short_request_to_a_server_that_defers_accept_keeps_its_nat_entry() {
    check_short_deferred_requests(false);
}

#[test]
fn short_deferred_request_keeps_its_nat_entry_after_a_restart() {
    check_short_deferred_requests(true);
}

fn check_short_deferred_requests(has_restart: bool) {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (_container, [_client_agent, mut agent], _pairs) = open_translated_flows(&network);
    let host = &network.backend;
    host.set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_unacknowledged", "8");
    let listener = wait_for_value("the port is free", || {
        host.call(|| TcpListener::bind("0.0.0.0:9000")).ok()
    });
    defer_accept(&listener);
    let pairs = [1, 3, 4, 7].map(|length| {
        let mut client = network.connect(SERVICE_IPV4).unwrap();
        client.write_all(&vec![1; length]).unwrap();
        let mut server = accept_stream(&listener);
        server.read_exact(&mut vec![0; length]).unwrap();
        (client, server)
    });
    if has_restart {
        agent.restart(host);
    }
    std::thread::sleep(Duration::from_secs(4));
    // A drain checks every socket at once, and a running agent once a minute.
    agent.process.send_signal(Signal::TERM);
    std::thread::sleep(Duration::from_millis(4500));
    for (client, server) in &pairs {
        exchange_messages(server, client);
    }
}

/// A Linux NAT in front of a plain client takes identical ACKs for retransmissions, and shortens its entry.
#[test]
fn short_request_to_an_ordinary_server_draws_no_idle_acks() {
    let Some(network) = Network::start(&["nstat"]) else {
        return;
    };
    let ([_client_agent, mut agent], listener) = (network.start_agents(), network.listen());
    let (mut client, mut server) = network.open_pair(&listener, SERVICE_IPV4);
    client.write_all(b"x").unwrap();
    server.read_exact(&mut [0]).unwrap();
    wait_until("the server has acknowledged the request", || {
        pumice_io::get_send_queue_length(&client).unwrap() == 0
    });
    std::thread::sleep(Duration::from_secs(2));
    let count_segments = || network.backend.run("nstat -asz TcpOutSegs");
    let segment_count = count_segments();
    // A drain checks every socket at once, and a running agent once a minute.
    agent.process.send_signal(Signal::TERM);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(count_segments(), segment_count);
    exchange_messages(&server, &client);
}

#[test]
fn resets_of_lost_flows_pass_a_stateful_firewall() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    add_stateful_firewalls(&network);
    // The next incarnation denies the flows at the same address.
    let mut client_agent = network.start_client_agent(&format!("--bind {CLIENT_IP}:7500"));
    let _backend_agent = network.start_backend_agent("");
    let pairs = open_flows(&network);
    client_agent.process.kill();
    std::fs::remove_file(client_agent.instance.get_state_path()).unwrap();
    client_agent.restart(&network.client);
    for (client, server) in &pairs {
        assert_reset(client);
        // A denial of the server's delayed ACK may have reset it already.
        match (&*server).write_all(b"late") {
            Ok(()) => assert_reset(server),
            Err(error) => assert_eq!(error.kind(), ErrorKind::ConnectionReset),
        }
    }
}

#[test]
fn resets_of_a_stopping_agent_pass_a_stateful_firewall() {
    for is_restored in [false, true] {
        let Some(network) = Network::start(&["nft"]) else {
            return;
        };
        add_stateful_firewalls(&network);
        let _client_agent = network.start_client_agent("");
        let mut agent = network.start_backend_agent("--drain-timeout 0s");
        let pairs = open_flows(&network);
        if is_restored {
            agent.restart(&network.backend);
        }
        agent.stop();
        pairs.iter().for_each(|(_, server)| assert_reset(server));
    }
}

#[test]
fn cleanup_and_a_new_incarnation_reset_sockets_behind_the_hosts_nat() {
    for (index, is_cleanup) in [(0, true), (1, true), (0, false), (1, false)] {
        let Some(network) = Network::start(&["nft"]) else {
            return;
        };
        add_stateful_firewalls(&network);
        let (_container, mut agents, pairs) = open_translated_flows(&network);
        let (host, agent) = (
            [&network.client, &network.backend][index],
            &mut agents[index],
        );
        agent.process.kill();
        if is_cleanup {
            let options = format_instance_options(&agent.instance);
            host.run(&format!("{PROGRAM} agent cleanup {options}"));
        } else {
            std::fs::remove_file(agent.instance.get_state_path()).unwrap();
            agent.restart(host);
        }
        for (client, server) in &pairs {
            assert_reset([client, server][index]);
        }
    }
}

/// Linux limits the rate of its challenge ACKs (RFC 5961, 7).
#[test]
fn cleanup_resets_sockets_behind_the_hosts_nat_whose_first_challenge_ack_is_missing() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (_container, [_client_agent, mut agent], pairs) = open_translated_flows(&network);
    // A retransmission would show the socket's sequence numbers too.
    std::thread::sleep(std::time::Duration::from_secs(1));
    agent.process.kill();
    let host = &network.backend;
    host.run("nft add chain ip nat limits { type filter hook output priority raw ; }");
    host.run("nft add rule ip nat limits tcp sport 9000 numgen inc mod 1000 0-7 drop");
    let options = format_instance_options(&agent.instance);
    host.run(&format!("{PROGRAM} agent cleanup {options}"));
    pairs.iter().for_each(|(_, server)| assert_reset(server));
}

#[test]
fn flows_through_the_hosts_nat_are_found_in_any_zone() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    for (host, zone) in [(&network.client, 7), (&network.backend, 300)] {
        host.run("nft add table ip zones");
        for hook in ["prerouting", "output"] {
            host.run(&format!(
                "nft add chain ip zones {hook} {{ type filter hook {hook} priority raw ; }}"
            ));
            host.run(&format!(
                "nft add rule ip zones {hook} ip protocol tcp ct zone set {zone}"
            ));
        }
    }
    let (_container, mut agents, pairs) = open_translated_flows(&network);
    // A restart checks every socket within 50 ms, and a running agent once a minute.
    agents[0].restart(&network.client);
    agents[1].restart(&network.backend);
    std::thread::sleep(std::time::Duration::from_millis(500));
    for (client, server) in &pairs {
        exchange_messages(server, client);
    }
}
