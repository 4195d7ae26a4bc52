//! Restarts after a change to the host, to the gateways or to the agent's inner addresses.

use std::net::{TcpListener, TcpStream};

use pumice_testbed::expect_failure;

use crate::fixture::{Network, PROGRAM, SERVICE_IPV4, format_instance_options};
use crate::host::open_translated_flows;
use crate::streams::exchange_messages;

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
fn known_issue_container_connects_after_a_restart_with_a_credential_for_another_address() {
    const MESSAGE: &str = "the container connects";
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let (container, [mut agent, _backend_agent], _) = open_translated_flows(&network);
    agent.process.kill();
    let _agent = network.start_client_agent(&network.get_credential_option("second"));
    let _listener = (network.backend).call(|| TcpListener::bind("0.0.0.0:9000"));
    let connect = || container.call(|| TcpStream::connect(SERVICE_IPV4));
    let result = connect();
    (network.client).run("nft insert rule ip nat postrouting oifname client0 snat to 10.0.0.2");
    connect().unwrap();
    expect_failure(MESSAGE, || assert!(result.is_ok(), "{MESSAGE}"));
}
