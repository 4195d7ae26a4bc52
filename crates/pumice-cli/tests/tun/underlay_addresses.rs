//! Hosts with several underlay addresses, and changes of the address that an agent uses.

use std::io::{Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_node::config::RouteConfig;
use pumice_testbed::{TIMEOUT, expect_failure, retry_on_interrupt, set_timeouts, wait_until};

use crate::enrollment::issue_group_credential;
use crate::fixture::{
    Agent, CLIENT_IP, Network, OUTSIDE_SERVER_IP, PROGRAM, SERVER_PORT, SERVICE_IPV4, accept_stream,
};
use crate::streams::exchange_messages;

/// Several times the bound of a recovery.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a byte of `sender` reaches `receiver` within [`DELIVERY_TIMEOUT`].
fn is_delivered(mut sender: &TcpStream, mut receiver: &TcpStream) -> bool {
    receiver.set_read_timeout(Some(DELIVERY_TIMEOUT)).unwrap();
    sender.write_all(&[7]).is_ok()
        && retry_on_interrupt(|| receiver.read(&mut [0])).is_ok_and(|length| length == 1)
}

/// A group's keys count only from the address at which the host has enrolled.
#[test]
fn known_issue_host_of_a_group_with_a_second_address_outlives_a_restart_of_all_gateways() {
    const MESSAGE: &str = "the flow has stalled";
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let credential = issue_group_credential(&network);
    let options = format!("{credential} --service web={SERVER_PORT}");
    let _agents = [
        network.start_agent(&network.backend, "backend0", &options),
        network.start_client_agent(""),
    ];
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    network.backend.run("ip address add 10.9.2.3/24 dev eth0");
    (network.backend).run("ip route replace default via 10.9.2.1 src 10.9.2.3");
    exchange_messages(&client, &server);
    for index in 0..2 {
        network.cluster.kill_gateway(index).unwrap();
    }
    std::thread::sleep(Duration::from_secs(4));
    let guard = network.gateways.enter();
    for index in 0..2 {
        network.cluster.restart_gateway(index).unwrap();
    }
    drop(guard);
    let is_delivered = is_delivered(&client, &server);
    expect_failure(MESSAGE, || assert!(is_delivered, "{MESSAGE}"));
}

/// Starts an outside server at the wildcard address, and an inside client with a route to it.
fn start_outside_server(network: &Network) -> ([Agent; 2], TcpListener) {
    let server_options =
        format!("--bind 0.0.0.0:7500 --inner-address {OUTSIDE_SERVER_IP} --accept 443");
    let credential = network.get_credential_option("backend");
    let client_options = format!("{credential} --route {OUTSIDE_SERVER_IP}");
    let agents = [
        network.start_agent(&network.client, "server0", &server_options),
        network.start_agent(&network.backend, "client0", &client_options),
    ];
    let listener = network.client.call(|| TcpListener::bind(("0.0.0.0", 443)));
    (agents, listener.unwrap())
}

fn connect_to_server(network: &Network, timeout: Duration) -> std::io::Result<TcpStream> {
    let address = format!("{OUTSIDE_SERVER_IP}:443").parse().unwrap();
    let connect = || TcpStream::connect_timeout(&address, timeout);
    network.backend.call(connect).map(set_timeouts)
}

#[test]
fn known_issue_server_keeps_its_flows_when_it_restarts_at_the_address_of_its_route() {
    const MESSAGE: &str = "the flow has ended";
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let ([mut agent, _client_agent], listener) = start_outside_server(&network);
    let client = connect_to_server(&network, TIMEOUT).unwrap();
    let server = accept_stream(&listener);
    exchange_messages(&client, &server);
    agent.restart(&network.client);
    exchange_messages(&client, &server);
    for argument in &mut agent.arguments {
        *argument = argument.replace("0.0.0.0:7500", &format!("{CLIENT_IP}:7500"));
    }
    agent.restart(&network.client);
    let is_delivered = is_delivered(&client, &server);
    expect_failure(MESSAGE, || assert!(is_delivered, "{MESSAGE}"));
}

#[test]
fn known_issue_server_accepts_at_its_new_via_while_a_former_flow_lasts() {
    const MESSAGE: &str = "the connection has failed";
    for has_former_flow in [false, true] {
        let Some(mut network) = Network::start(&[]) else {
            return;
        };
        network.client.run("ip address add 10.9.1.3/24 dev eth0");
        let (_agents, listener) = start_outside_server(&network);
        let _former_flow = has_former_flow.then(|| {
            let client = connect_to_server(&network, TIMEOUT).unwrap();
            let server = accept_stream(&listener);
            exchange_messages(&client, &server);
            (client, server)
        });
        (network.cluster)
            .edit_configs(|config| {
                // The former route's flows keep their public address.
                config.public.addresses[0] = IpAddr::from([203, 0, 113, 2]).into();
                config.routes = vec![RouteConfig {
                    prefix: OUTSIDE_SERVER_IP.to_owned().try_into().unwrap(),
                    via: "10.9.1.3:7500".parse().unwrap(),
                }];
            })
            .unwrap();
        let path = network.cluster.get_config_path(0);
        let reload = format!("{PROGRAM} reload --config {}", path.display());
        network.gateways.run(&reload);
        for gateway in network.cluster.gateways() {
            wait_until("the gateway has the new route", || {
                let config = gateway.create_admin_client().fetch_text("/config");
                config.unwrap().contains("10.9.1.3:7500")
            });
        }
        // The agent checks periodically whether flows depend on its address.
        std::thread::sleep(Duration::from_secs(2));
        if has_former_flow {
            let result = connect_to_server(&network, DELIVERY_TIMEOUT);
            expect_failure(MESSAGE, || assert!(result.is_ok(), "{MESSAGE}"));
        } else {
            connect_to_server(&network, TIMEOUT).unwrap();
        }
    }
}
