//! The agent beside the host's other network configuration.

use std::io::{ErrorKind, Read};
use std::net::{TcpListener, TcpStream, UdpSocket};

use pumice_testbed::{
    Namespace, TIMEOUT, retry_on_interrupt, set_timeouts, wait_for_value, wait_until,
};

use crate::fixture::{Agent, Network, SERVICE_IPV4, SERVICE_IPV6, accept_stream};
use crate::streams::exchange_messages;

#[test]
fn device_addresses_routes_and_rules_are_restored() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let agents = [
        network.start_client_agent("--queues 2"),
        network.start_backend_agent(""),
    ];
    let listener = network.listen();
    let mut pairs = vec![];
    for command in [
        "ip rule delete priority 32765",
        "ip -6 rule delete priority 32765",
        "ip route flush dev DEVICE table all type unicast",
        "ip address flush dev DEVICE",
        "ip link set DEVICE down",
        "ip link delete DEVICE",
    ] {
        pairs.extend(
            [SERVICE_IPV4, SERVICE_IPV6].map(|address| network.open_pair(&listener, address)),
        );
        for (host, agent) in [&network.client, &network.backend].into_iter().zip(&agents) {
            let repair_count = agent.get_status().counters.host_repairs;
            host.run(&command.replace("DEVICE", &agent.instance.device));
            wait_until(command, || {
                agent.get_status().counters.host_repairs > repair_count
                    && host
                        .run("ip route show table all default")
                        .matches(&agent.instance.device)
                        .count()
                        == 2
            });
        }
        for (client, server) in &pairs {
            exchange_messages(client, server);
        }
    }
    let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
    exchange_messages(&client, &server);
    assert!(
        network
            .backend
            .run("ip link show backend0")
            .contains("qdisc noqueue")
    );
    assert!(
        network
            .backend
            .run("ip -details link show backend0")
            .contains("user root")
    );
    let rules = network.backend.run("ip -details rule show priority 32765");
    assert_eq!(
        (rules.lines().count(), rules.contains("proto kernel")),
        (1, true),
        "{rules}"
    );
}

#[test]
fn backend_takes_no_new_flows_while_it_cannot_restore_its_device() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, agent] = network.start_agents();
    let _listener = network.listen();
    let key = "net/ipv6/conf/backend0/disable_ipv6";
    network.backend.set_sysctl(key, "1");
    let error = wait_for_value("the repair fails", || agent.get_status().host_error);
    assert!(error.starts_with("address "), "{error}");
    wait_until("new connections are refused", || {
        (network.connect(SERVICE_IPV4))
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    });
    network.backend.set_sysctl(key, "0");
    wait_until("the backend is available", || {
        network.connect(SERVICE_IPV6).is_ok()
    });
    assert_eq!(agent.get_status().host_error, None);
}

#[test]
fn rules_move_ahead_of_another_tunnels_default_route() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let mut agents = network.start_agents();
    for host in [&network.client, &network.backend] {
        host.run("ip route add throw 10.9.0.0/16 table 52");
        host.run("ip route add blackhole default table 52");
        host.run("ip rule add priority 5270 not fwmark 1 lookup 52");
        wait_until("the rule has moved", || {
            !host.run("ip rule").contains("32765")
        });
    }
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    drop((client, server));
    agents[0].stop();
    assert!(!network.client.run("ip rule").contains("5269"));
}

/// Opens flows through DNAT and from a masqueraded container, all redirected at the backend.
/// Returns the container, the agents, and each flow's client and server socket.
pub fn open_translated_flows(
    network: &Network,
) -> (Namespace, [Agent; 2], Vec<(TcpStream, TcpStream)>) {
    let container = Namespace::create("container");
    (network.client).connect(
        "bridge0",
        &["172.17.0.1/16"],
        &container,
        "eth0",
        &["172.17.0.2/16"],
    );
    container.run("ip route add default via 172.17.0.1");
    network.client.enable_forwarding();
    let add_rule = |host: &Namespace, hook: &str, rule: &str| {
        host.run("nft add table ip nat");
        host.run(&format!(
            "nft add chain ip nat {hook} {{ type nat hook {hook} priority 0 ; }}"
        ));
        host.run(&format!("nft add rule ip nat {hook} {rule}"));
    };
    add_rule(
        &network.client,
        "output",
        &format!("ip daddr 10.96.0.10 tcp dport 80 dnat to {SERVICE_IPV4}"),
    );
    add_rule(&network.client, "postrouting", "oifname client0 masquerade");
    add_rule(
        &network.backend,
        "prerouting",
        "tcp dport 8000 redirect to 9000",
    );
    let agents = network.start_agents();
    let listener = network
        .backend
        .call(|| TcpListener::bind("0.0.0.0:9000"))
        .unwrap();
    let routes = [
        (&network.client, "10.96.0.10:80"),
        (&container, SERVICE_IPV4),
    ];
    let open_pair = |(host, address): (&Namespace, &str)| {
        let client = host.call(|| TcpStream::connect_timeout(&address.parse().unwrap(), TIMEOUT));
        let (client, server) = (set_timeouts(client.unwrap()), accept_stream(&listener));
        exchange_messages(&client, &server);
        (client, server)
    };
    let pairs = routes.repeat(8).into_iter().map(open_pair).collect();
    (container, agents, pairs)
}

#[test]
fn flows_through_the_hosts_nat_outlive_socket_checks() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (_container, mut agents, pairs) = open_translated_flows(&network);
    // A restart checks every socket within 50 ms, and a running agent once a minute.
    agents[0].restart(&network.client);
    agents[1].restart(&network.backend);
    std::thread::sleep(std::time::Duration::from_millis(500));
    for (client, mut server) in pairs {
        exchange_messages(&server, &client);
        drop(client);
        assert_eq!(retry_on_interrupt(|| server.read(&mut [0])).unwrap(), 0);
    }
    for agent in &agents {
        assert_eq!(agent.get_status().counters.orphaned_sockets, 0);
        wait_until("the tuples are free", || agent.get_status().flows == 0);
    }
}

#[test]
fn public_address_of_the_backends_own_host_is_passed_over() {
    let Some(network) = Network::start_with(&[], |config| {
        config.public.addresses = ["203.0.113.1", "203.0.113.2", "2001:db8:3::1"]
            .map(|ip| ip.to_owned().try_into().unwrap())
            .into();
    }) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    for _ in 0..2 {
        let (_, server) = network.open_pair(&listener, SERVICE_IPV4);
        let ip = server.peer_addr().unwrap().ip().to_canonical();
        network
            .backend
            .run(&format!("ip address add {ip} dev eth0"));
        agent.restart(&network.backend);
        agent.wait_for_gateways(&network.cluster.get_data_addresses());
    }
    assert_eq!(
        network.connect(SERVICE_IPV4).unwrap_err().kind(),
        ErrorKind::ConnectionRefused
    );
    agent.process.wait_for_output("also assigned to this host");
}

#[test]
fn backend_continues_on_another_port_if_its_own_is_taken() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    let line = agent.process.wait_for_line("underlay=");
    agent.process.kill();
    let _socket = network
        .backend
        .call(|| UdpSocket::bind(line.split(' ').next().unwrap()))
        .unwrap();
    agent.restart(&network.backend);
    exchange_messages(&client, &server);
}

#[test]
fn full_state_file_disk_refuses_new_flows_and_keeps_old_ones() {
    for file_name in ["client0.state", "backend0.state"] {
        let Some(network) = Network::start(&["mount"]) else {
            return;
        };
        let directory = network.get_path("small");
        std::fs::create_dir(&directory).unwrap();
        network.backend.run(&format!(
            "mount -t tmpfs -o size=4k none {}",
            directory.display()
        ));
        std::os::unix::fs::symlink(directory.join(file_name), network.get_path(file_name)).unwrap();
        let _agents = network.start_agents();
        network
            .backend
            .run(&format!("umount --lazy {}", directory.display()));
        let (listener, mut pairs) = (network.listen(), Vec::new());
        let error = (0..200).find_map(|_| {
            let result = network.connect(SERVICE_IPV4);
            result
                .map(|client| pairs.push((client, accept_stream(&listener))))
                .err()
        });
        assert_eq!(
            error.unwrap().kind(),
            ErrorKind::ConnectionRefused,
            "{file_name}"
        );
        assert!(!pairs.is_empty());
        for (client, server) in &pairs {
            exchange_messages(client, server);
        }
    }
}
