//! Which of a container's connections the agent's routes take, and what remains of an earlier configuration.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, TIMEOUT, set_timeouts, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::{
    Agent, CLIENT_IP, Network, PROGRAM, SERVICE_IPV4, SERVICE_IPV6, accept_stream,
    format_instance_options,
};
use crate::streams::exchange_messages;

const DEFAULT_ROUTES: &str = "--route 0.0.0.0/0 --route ::/0";

/// Adds a container that the client's host masquerades only to its uplink, and whose port 9000 it publishes.
fn add_container(network: &Network) -> Namespace {
    let container = network.client.add_host("container", 90);
    network.client.enable_forwarding();
    add_nat_table(&network.client, "oifname eth0");
    container
}

fn add_nat_table(host: &Namespace, selector: &str) {
    host.run(&format!(
        "nft add table inet nat ; \
         add chain inet nat output {{ type nat hook postrouting priority 100 ; }} ; \
         add rule inet nat output {selector} masquerade ; \
         add chain inet nat input {{ type nat hook prerouting priority -100 ; }} ; \
         add rule inet nat input iifname eth0 tcp dport 9000 dnat ip to 10.9.90.2:50051"
    ));
}

fn open_pair(host: &Namespace, listener: &TcpListener, address: &str) -> (TcpStream, TcpStream) {
    let client = host.call(|| TcpStream::connect_timeout(&address.parse().unwrap(), TIMEOUT));
    let (client, server) = (set_timeouts(client.unwrap()), accept_stream(listener));
    exchange_messages(&client, &server);
    (client, server)
}

/// The host's rules, nftables tables and static routes.
fn dump_routing(host: &Namespace) -> String {
    let commands = [
        "ip rule",
        "ip -6 rule",
        "nft list ruleset",
        "ip route show table all proto static",
    ];
    commands.map(|command| host.run(command)).concat()
}

fn restart_with_routes(network: &Network, agent: &mut Agent, routes: &str) {
    while let Some(index) = agent.arguments.iter().position(|word| word == "--route") {
        agent.arguments.drain(index..index + 2);
    }
    (agent.arguments).extend(routes.split_whitespace().map(String::from));
    agent.restart(&network.client);
}

#[test]
fn default_route_takes_only_the_new_connections_that_a_container_opens() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, container, listener) = (&network.client, add_container(&network), network.listen());
    let published_listener = container
        .call(|| TcpListener::bind("0.0.0.0:50051"))
        .unwrap();
    let open_incoming = || {
        open_pair(
            &network.backend,
            &published_listener,
            &format!("{CLIENT_IP}:9000"),
        )
    };
    let mut pairs = vec![
        open_pair(&container, &listener, "10.9.2.2:8000"),
        open_incoming(),
    ];
    let former_routing = dump_routing(host);
    let _backend_agent = network.start_backend_agent("");
    let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    // Only the cluster has these addresses.
    pairs.extend(
        [SERVICE_IPV4, SERVICE_IPV6].map(|address| open_pair(&container, &listener, address)),
    );
    pairs.push(open_incoming());
    host.run("ip route add 10.9.2.0/24 via 10.9.1.1");
    pairs.push(open_pair(&container, &listener, "10.9.2.2:8000"));
    for _ in 0..2 {
        for (client, server) in &pairs {
            exchange_messages(server, client);
        }
        agent.restart(host);
    }
    assert_eq!(agent.get_status().active_flows, 2);
    drop(pairs);
    agent.stop();
    assert_eq!(dump_routing(host), former_routing);
}

#[test]
fn default_route_takes_a_later_container_and_outlives_a_reload_of_the_firewall() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, listener) = (&network.client, network.listen());
    let _backend_agent = network.start_backend_agent("");
    let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    assert_eq!(host.run("nft list tables"), "");
    let container = add_container(&network);
    let wait_for_table = || {
        wait_until("the table exists", || {
            (host.run("nft list tables").lines()).any(|line| line == "table inet pumice_client0")
        })
    };
    wait_for_table();
    let (client, server) = open_pair(&container, &listener, SERVICE_IPV4);
    // The container sends before the agent can restore anything.
    agent.process.send_signal(Signal::STOP);
    host.run("nft flush ruleset ; add table inet nat ; add chain inet nat output { type nat hook postrouting priority 100 ; } ; add rule inet nat output oifname eth0 masquerade");
    (&client).write_all(b"x").unwrap();
    let new_client = container.call(|| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_nonblocking(true).unwrap();
        let address: SocketAddr = SERVICE_IPV4.parse().unwrap();
        socket.connect(&address.into()).unwrap_err();
        socket
    });
    agent.process.send_signal(Signal::CONT);
    (&server).read_exact(&mut [0]).unwrap();
    wait_until("the new socket has connected", || {
        new_client.peer_addr().is_ok()
    });
    accept_stream(&listener);
    wait_for_table();
    agent.restart(host);
    exchange_messages(&client, &server);
    open_pair(&container, &listener, SERVICE_IPV4);
}

#[test]
fn removed_route_lasts_only_as_long_as_a_containers_flow() {
    for removed_routes in [
        "--route 192.0.2.0/24 --route 2001:db8:2::/64",
        DEFAULT_ROUTES,
    ] {
        const KEPT_ROUTE: &str = "--route 203.0.113.77 --route 2001:db8:77::1";
        let Some(network) = Network::start(&["nft"]) else {
            return;
        };
        let (host, container, listener) =
            (&network.client, add_container(&network), network.listen());
        add_nat_table(host, "oifname client0");
        let _backend_agent = network.start_backend_agent("");
        let mut agent = network.start_agent(host, "client0", KEPT_ROUTE);
        let expected_routing = dump_routing(host);
        restart_with_routes(
            &network,
            &mut agent,
            &format!("{KEPT_ROUTE} {removed_routes}"),
        );
        let [container_pair, host_pair] =
            [&container, host].map(|host| open_pair(host, &listener, SERVICE_IPV4));
        restart_with_routes(&network, &mut agent, KEPT_ROUTE);
        std::thread::sleep(Duration::from_secs(2));
        exchange_messages(&container_pair.0, &container_pair.1);
        drop(container_pair);
        wait_until("the routing is that of a first start", || {
            dump_routing(host) == expected_routing
        });
        exchange_messages(&host_pair.0, &host_pair.1);
    }
}

#[test]
fn restart_without_any_ipv6_route_removes_the_rules_of_the_former_ones() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, _container) = (&network.client, add_container(&network));
    let mut agent = network.start_agent(
        host,
        "client0",
        &format!("{DEFAULT_ROUTES} --route 2001:db8:2::/64"),
    );
    restart_with_routes(&network, &mut agent, "--route 192.0.2.0/24");
    // Those of the tables `local` and `main`, and that of the former inner address.
    wait_until("three rules remain", || {
        host.run("ip -6 rule").lines().count() == 3
    });
}

#[test]
fn restart_with_another_path_mtu_replaces_the_routes() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let mut agent = network.start_client_agent("");
    let (path, expected_routing) = (
        network.get_path("endpoint.toml"),
        dump_routing(&network.client),
    );
    let config = std::fs::read_to_string(&path).unwrap();
    let (other_keys, _) = config.split_once("path_mtu").unwrap();
    for config in [format!("{other_keys}path_mtu = 1400"), config.clone()] {
        std::fs::write(&path, config).unwrap();
        agent.restart(&network.client);
    }
    assert_eq!(dump_routing(&network.client), expected_routing);
}

/// The uplink is a veth, as a container's link is. `wg-quick` sets `src_valid_mark`.
#[test]
fn default_route_admits_incoming_connections_if_the_reverse_path_filter_uses_marks() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, container) = (&network.client, add_container(&network));
    for name in ["rp_filter", "src_valid_mark"] {
        host.set_sysctl(&format!("net/ipv4/conf/all/{name}"), "1");
    }
    let listener = network.listen();
    // With a tracking entry, the agent writes its table before it reports its start.
    let _pair = open_pair(&container, &listener, "10.9.2.2:8000");
    let _backend_agent = network.start_backend_agent("");
    let _agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    open_pair(&container, &listener, SERVICE_IPV4);
    for (server_host, port, public_port) in [(host, 2222, 2222), (&container, 50051, 9000)] {
        let listener = server_host.call(|| TcpListener::bind(("0.0.0.0", port)));
        let address = format!("{CLIENT_IP}:{public_port}");
        open_pair(&network.backend, &listener.unwrap(), &address);
    }
}

/// The rule is that of firewalld, which follows the translation of a reply.
#[test]
fn containers_replies_pass_a_firewalls_reverse_path_filter() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, container, listener) = (&network.client, add_container(&network), network.listen());
    host.run(
        "nft add chain inet nat paths { type filter hook prerouting priority 10 ; } ; \
         add rule inet nat paths meta l4proto tcp fib saddr . mark . iif oif missing drop",
    );
    let _pair = open_pair(&container, &listener, "10.9.2.2:8000");
    let _backend_agent = network.start_backend_agent("");
    let _agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    for address in [SERVICE_IPV4, SERVICE_IPV6] {
        open_pair(&container, &listener, address);
    }
}

/// `ip rule add` gives each rule a priority just before that of the main table, where the agent's are too.
#[test]
fn default_route_leaves_a_container_the_hosts_own_policy_rules() {
    for selector in ["from 10.9.90.0/24", "iif container"] {
        let Some(network) = Network::start(&["nft"]) else {
            return;
        };
        let (host, container, listener) =
            (&network.client, add_container(&network), network.listen());
        host.run("ip route add 10.9.2.0/24 via 10.9.1.1 table 100");
        host.run(&format!("ip rule add {selector} lookup 100"));
        for prefix in ["192.0.2.77", "169.254.7.7"] {
            host.run(&format!("ip rule add {selector} to {prefix} prohibit"));
        }
        let _pair = open_pair(&container, &listener, "10.9.2.2:8000");
        let former_routing = dump_routing(host);
        let _backend_agent = network.start_backend_agent("");
        let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
        open_pair(&container, &listener, SERVICE_IPV4);
        let (_, server) = open_pair(&container, &listener, "10.9.2.2:8000");
        assert_eq!(
            server.peer_addr().unwrap().ip().to_canonical().to_string(),
            CLIENT_IP
        );
        drop(server);
        // The host's ICMP error tells a prohibited connection from one that a router or the cluster rejects.
        for address in ["192.0.2.77:80", "169.254.7.7:80"] {
            let result =
                container.call(|| TcpStream::connect_timeout(&address.parse().unwrap(), TIMEOUT));
            assert_eq!(
                result.unwrap_err().kind(),
                ErrorKind::HostUnreachable,
                "{address}"
            );
        }
        assert_eq!(agent.get_status().counters.host_repairs, 0);
        agent.stop();
        assert_eq!(dump_routing(host), former_routing);
    }
}

/// The table turns on connection tracking for IPv6, which takes the next segment for a connection's first.
#[test]
fn default_route_leaves_an_untracked_connection_its_path() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, listener) = (&network.client, network.listen());
    let guest = host.add_host("guest", 90);
    host.enable_forwarding();
    host.run("nft add table ip nat ; add chain ip nat output { type nat hook postrouting priority 100 ; } ; add rule ip nat output oifname eth0 masquerade");
    network
        .router
        .run("ip route add fd09:90::/64 via fd09:1::2");
    let [tracked_pair, (client, server)] =
        ["10.9.2.2:8000", "[fd09:2::2]:8000"].map(|address| open_pair(&guest, &listener, address));
    let guest_listener = guest.call(|| TcpListener::bind("[::]:9000")).unwrap();
    let (remote_client, guest_server) =
        open_pair(&network.backend, &guest_listener, "[fd09:90::2]:9000");
    wait_for_acknowledgments([&client, &server, &remote_client, &guest_server]);
    let _agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    exchange_messages(&tracked_pair.0, &tracked_pair.1);
    exchange_messages(&client, &server);
    exchange_messages(&guest_server, &remote_client);
}

/// A delayed ACK would create a tracking entry.
fn wait_for_acknowledgments<'a>(streams: impl IntoIterator<Item = &'a TcpStream>) {
    for stream in streams {
        wait_until("the peer has acknowledged everything", || {
            pumice_io::get_send_queue_length(stream).unwrap() == 0
        });
    }
}

/// Only the set elements of open connections have an expiration of days.
fn count_open_elements(host: &Namespace) -> usize {
    let table = host.run("nft list table inet pumice_client0");
    let expirations = table.split(" expires ").skip(1);
    expirations
        .filter(|text| text.trim_start_matches(char::is_numeric).starts_with('d'))
        .count()
}

#[test]
fn containers_connections_keep_their_paths_after_their_tracking_entries_are_deleted() {
    let Some(network) = Network::start(&["nft", "conntrack"]) else {
        return;
    };
    let (host, container, listener) = (&network.client, add_container(&network), network.listen());
    let mut pairs = vec![open_pair(&container, &listener, "10.9.2.2:8000")];
    let _backend_agent = network.start_backend_agent("");
    let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    pairs.extend(
        [SERVICE_IPV4, SERVICE_IPV6].map(|address| open_pair(&container, &listener, address)),
    );
    for is_restarted in [false, true] {
        wait_for_acknowledgments(pairs.iter().flat_map(|(client, server)| [client, server]));
        if is_restarted {
            agent.restart(host);
        }
        host.run("conntrack --flush");
        for (client, server) in &pairs {
            exchange_messages(client, server);
        }
    }
    assert_eq!(count_open_elements(host), 2);
    drop(pairs);
    wait_until("no element is open", || count_open_elements(host) == 0);
}

#[test]
fn data_after_a_fin_keeps_no_set_element_for_days() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, container, listener) = (&network.client, add_container(&network), network.listen());
    let _uplink_pair = open_pair(&container, &listener, "10.9.2.2:8000");
    let _backend_agent = network.start_backend_agent("");
    let _agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    let (mut client, mut server) = open_pair(&container, &listener, SERVICE_IPV4);
    client.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(server.read_to_end(&mut Vec::new()).unwrap(), 0);
    wait_for_acknowledgments([&client, &server]);
    server.write_all(b"response").unwrap();
    client.read_exact(&mut [0; 8]).unwrap();
    assert_eq!(count_open_elements(host), 0);
    // The next connection on the tuple is open again.
    let client_address = client.local_addr().unwrap();
    (socket2::SockRef::from(&client).set_linger(Some(std::time::Duration::ZERO))).unwrap();
    drop(client);
    wait_until("the server is reset", || server.peer_addr().is_err());
    let create_socket = || socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None);
    let socket = container.call(create_socket).unwrap();
    wait_until("the port is free", || {
        socket.bind(&client_address.into()).is_ok()
    });
    let service_address: std::net::SocketAddr = SERVICE_IPV4.parse().unwrap();
    socket.connect(&service_address.into()).unwrap();
    let (client, server) = (TcpStream::from(socket), listener.accept().unwrap().0);
    exchange_messages(&client, &server);
    assert_eq!(count_open_elements(host), 1);
}

#[test]
fn default_route_replaces_the_table_of_a_saved_ruleset() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, container, listener) = (&network.client, add_container(&network), network.listen());
    let _pair = open_pair(&container, &listener, "10.9.2.2:8000");
    let _backend_agent = network.start_backend_agent("");
    let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    let other_tables = "add table inet pumice_client0_owned ; add table inet pumice_client0 ; \
                        add set inet pumice_client0 ipv4_flows { type ipv4_addr ; }";
    for ruleset in [
        &host.run("nft list table inet pumice_client0"),
        other_tables,
    ] {
        agent.process.kill();
        let path = network.get_path("ruleset");
        std::fs::write(
            &path,
            format!("delete table inet pumice_client0\n{ruleset}\n"),
        )
        .unwrap();
        host.run(&format!("nft -f {}", path.display()));
        agent.restart(host);
        wait_until("the agent has written its tables", || {
            host.run("nft list ruleset").contains("flags owner")
        });
        open_pair(&container, &listener, SERVICE_IPV4);
    }
}

/// The pause stands for the 0.5 s between two readings of the kernel's settings.
#[test]
fn known_issue_default_route_takes_the_first_connection_after_forwarding_starts() {
    const MESSAGE: &str = "the container's connection enters the cluster";
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, listener) = (&network.client, network.listen());
    let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    agent.process.send_signal(Signal::STOP);
    let container = add_container(&network);
    let address = "10.9.2.2:8000".parse().unwrap();
    // A SYN that is routed to the paused agent gets no answer.
    let result = container.call(|| TcpStream::connect_timeout(&address, Duration::from_secs(10)));
    drop(listener);
    pumice_testbed::expect_failure(MESSAGE, || assert!(result.is_err(), "{MESSAGE}"));
}

#[test]
fn known_issue_cleanup_removes_the_rules_and_the_table_of_a_deleted_device() {
    const MESSAGE: &str = "the routing is that before the agent's start";
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (host, container, listener) = (&network.client, add_container(&network), network.listen());
    let _pair = open_pair(&container, &listener, "10.9.2.2:8000");
    let former_routing = dump_routing(host);
    let clean_up = |is_device_deleted: bool| {
        let mut agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
        agent.process.kill();
        if is_device_deleted {
            host.run("ip link delete client0");
        }
        let options = format_instance_options(&agent.instance);
        host.run(&format!("{PROGRAM} agent cleanup {options}"));
        dump_routing(host)
    };
    assert_eq!(clean_up(false), former_routing);
    let routing = clean_up(true);
    pumice_testbed::expect_failure(MESSAGE, || assert!(routing == former_routing, "{MESSAGE}"));
}
