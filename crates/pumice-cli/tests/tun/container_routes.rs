//! Which of a container's connections the agent's routes take, and what remains of an earlier configuration.

use std::net::{TcpListener, TcpStream};

use pumice_testbed::{Namespace, TIMEOUT, set_timeouts, wait_until};

use crate::fixture::{Agent, CLIENT_IP, Network, SERVICE_IPV4, SERVICE_IPV6, accept_stream};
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
    let _agent = network.start_agent(host, "client0", DEFAULT_ROUTES);
    assert_eq!(host.run("nft list tables"), "");
    let container = add_container(&network);
    let wait_for_table = || {
        wait_until("the table exists", || {
            host.run("nft list tables").contains("pumice_client0")
        })
    };
    wait_for_table();
    let (client, server) = open_pair(&container, &listener, SERVICE_IPV4);
    host.run("nft flush ruleset ; add table inet nat ; add chain inet nat output { type nat hook postrouting priority 100 ; } ; add rule inet nat output oifname eth0 masquerade");
    wait_for_table();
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
        std::thread::sleep(std::time::Duration::from_secs(2));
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
