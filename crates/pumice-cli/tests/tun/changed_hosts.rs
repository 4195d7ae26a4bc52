//! Restarts after a change to the host, to the gateways or to the agent's inner addresses.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{expect_failure, set_timeouts, wait_for_value};

use crate::fixture::{
    Agent, Network, PROGRAM, SERVICE_IPV4, SERVICE_IPV6, accept_stream, format_instance_options,
};
use crate::host::open_translated_flows;
use crate::streams::{assert_reset, exchange_messages};

#[test]
fn restart_keeps_a_route_that_has_come_to_contain_a_seed_and_to_lie_in_a_subnet() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    network.gateways.run("ip address add 10.8.0.2/32 dev eth0");
    network.router.run("ip route add 10.8.0.2 via 10.9.3.2");
    let start_agent = |network: &Network| network.start_client_agent("--route 10.8.0.0/24");
    let mut agent = start_agent(&network);
    let mut backend_agent = network.start_backend_agent("--route 10.8.0.0/24");
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    agent.process.kill();
    let gateway_ip = "10.8.0.2".parse().unwrap();
    (network.gateways)
        .call(|| network.cluster.add_gateway_at(gateway_ip))
        .unwrap();
    backend_agent.wait_for_gateways(&network.cluster.get_data_addresses());
    // Every gateway is a seed.
    agent = start_agent(&network);
    for index in 0..2 {
        network.cluster.kill_gateway(index).unwrap();
    }
    exchange_messages(&client, &server);
    // The only live gateway is within its route.
    backend_agent.restart(&network.backend);
    exchange_messages(&client, &server);

    // It contains 192.0.2.0/24.
    network.client.run("ip address add 192.0.3.1/23 dev eth0");
    agent.restart(&network.client);
    exchange_messages(&client, &server);
}

#[test]
fn restart_refuses_a_wider_route_within_a_subnet() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let mut agent = network.start_client_agent("--route 10.9.1.77 --route 10.9.1.177");
    agent.process.kill();
    let options = format_instance_options(&agent.instance);
    let command_line =
        format!("{PROGRAM} agent --gateway 10.9.3.2:1 --route 10.9.1.0/24 {options}");
    let mut process = network.client.start(&command_line);
    assert_eq!(process.wait_for_exit().code(), Some(1));
    assert!(process.read_output().contains("overlaps the subnet"));
}

/// Masquerade gives a connection the device's first IPv4 address.
#[test]
fn container_connects_after_a_restart_with_another_inner_address() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (container, [mut agent, _backend_agent], pairs) = open_translated_flows(&network);
    agent.process.kill();
    let _agent = network.start_client_agent("--inner-address 192.0.0.99");
    let listener = (network.backend).call(|| TcpListener::bind("0.0.0.0:9000"));
    let client = container.call(|| TcpStream::connect(SERVICE_IPV4));
    exchange_messages(&client.unwrap(), &listener.unwrap().accept().unwrap().0);
    for (client, server) in &pairs {
        exchange_messages(client, server);
    }
}

#[test]
fn container_connects_after_a_restart_with_a_credential_for_another_address() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (container, [mut agent, _backend_agent], pairs) = open_translated_flows(&network);
    agent.process.kill();
    let _agent = network.start_client_agent(&network.get_credential_option("second"));
    // The new incarnation needs the former address's tracking entries for these resets.
    pairs.iter().for_each(|(client, _)| assert_reset(client));
    let listener = listen_behind_the_redirect(&network);
    let client = wait_for_value("the container connects", || {
        container.call(|| TcpStream::connect(SERVICE_IPV4)).ok()
    });
    exchange_messages(&client, &accept_stream(&listener));
}

fn listen_behind_the_redirect(network: &Network) -> TcpListener {
    // A process that another test is spawning can still hold the former listener.
    wait_for_value("the port is free", || {
        (network.backend.call(|| TcpListener::bind("0.0.0.0:9000"))).ok()
    })
}

/// Starts the client's agent with a credential for one identifier, and the addresses that end in `number`.
fn start_renumbered_agent(network: &Network, number: u8) -> Agent {
    let path = network.get_path("renumbered.credential");
    network.client.run(&format!(
        "{PROGRAM} credential issue --keys {} --id 9 --address 10.0.9.{number} --address fd00::9:{number} \
         --output {} --force",
        (network.directory.path().join(&network.cluster.gateways()[0].config.key_file)).display(),
        path.display()
    ));
    network.start_client_agent(&network.get_credential_option("renumbered"))
}

#[test]
fn masquerade_takes_the_current_ipv6_address_after_a_rollback() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    for number in [1, 2] {
        start_renumbered_agent(&network, number).process.kill();
    }
    let _agents = [
        start_renumbered_agent(&network, 1),
        network.start_backend_agent(""),
    ];
    for command in [
        "add table ip6 nat",
        "add chain ip6 nat postrouting { type nat hook postrouting priority 0 ; }",
        "add rule ip6 nat postrouting oifname client0 masquerade",
    ] {
        network.client.run(&format!("nft {command}"));
    }
    let listener = network.listen();
    let client = wait_for_value("a connection", || network.connect(SERVICE_IPV6).ok());
    exchange_messages(&client, &accept_stream(&listener));
}

#[test]
fn known_issue_container_connects_while_a_flow_has_the_former_inner_address() {
    const MESSAGE: &str = "the container connects";
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (container, [mut agent, _backend_agent], pairs) = open_translated_flows(&network);
    drop(pairs);
    agent.stop();
    agent = start_renumbered_agent(&network, 1);
    let listener = listen_behind_the_redirect(&network);
    let connect = || container.call(|| TcpStream::connect(SERVICE_IPV4));
    let (client, server) = (set_timeouts(connect().unwrap()), accept_stream(&listener));
    exchange_messages(&client, &server);
    agent.process.kill();
    let _agent = start_renumbered_agent(&network, 2);
    std::thread::sleep(Duration::from_secs(2));
    let result = connect();
    exchange_messages(&server, &client);
    drop((client, server));
    wait_for_value("the container connects after that flow", || connect().ok());
    expect_failure(MESSAGE, || assert!(result.is_ok(), "{MESSAGE}"));
}
