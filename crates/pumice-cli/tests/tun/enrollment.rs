//! An agent with a group credential.

use std::process::Command;

use pumice_testbed::Process;

use crate::fixture::{Network, PROGRAM, SERVER_PORT, SERVICE_IPV4};
use crate::streams::{assert_reset, exchange_messages};

/// Issues a credential for the hosts of the backend's subnet, and returns its option.
pub fn issue_group_credential(network: &Network) -> String {
    let arguments = "credential issue --hosts 10.9.2.0/24 --id 1000 --address 100.64.0.0 \
                     --service web --output group.credential";
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace());
    Process::spawn(command.current_dir(network.get_path(""))).wait_for_success();
    network.get_credential_option("group")
}

#[test]
fn agent_restarts_after_its_configured_gateways_have_gone() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let credential = issue_group_credential(&network);
    let options = format!("{credential} --service web={SERVER_PORT}");
    let mut agents = [
        network.start_client_agent(""),
        network.start_agent(&network.backend, "backend0", &options),
    ];
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    network.replace_gateways(&agents);
    // The agent saves its list of gateways at its next tick.
    let port = network.cluster.get_data_addresses()[0].port();
    let saved_address = [&[10, 9, 3, 2][..], &port.to_be_bytes()].concat();
    pumice_testbed::wait_until("the state file has a new gateway", || {
        let bytes = std::fs::read(agents[1].instance.get_state_path()).unwrap();
        bytes.windows(6).any(|window| window == saved_address)
    });
    agents[1].restart(&network.backend);
    exchange_messages(&client, &server);
}

#[test]
fn agent_that_restarts_after_its_groups_revocation_removes_its_device_and_sockets() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let credential = issue_group_credential(&network);
    let options = format!("{credential} --service web={SERVER_PORT}");
    let _client_agent = network.start_client_agent("");
    let mut agent = network.start_agent(&network.backend, "backend0", &options);
    let (_client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    agent.process.kill();
    (network
        .cluster
        .edit_configs(|config| config.revoked_endpoints = vec![1000]))
    .unwrap();
    network.restart_gateways();
    let mut process = (network.backend).spawn(Command::new(PROGRAM).args(&agent.arguments));
    assert_eq!(process.wait_for_exit().code(), Some(3));
    assert!(!network.backend.run("ip link").contains("backend0"));
    assert_reset(&server);
}

#[test]
fn host_of_a_group_outlasts_an_outage_and_exits_after_a_change_of_its_address() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let path = network.get_path("endpoint.toml");
    let config = std::fs::read_to_string(&path).unwrap() + "user_timeout = '4s'";
    std::fs::write(&path, config).unwrap();
    let credential = issue_group_credential(&network);
    let options = format!("{credential} --service web={SERVER_PORT}");
    let agent = network.start_agent(&network.backend, "backend0", &options);
    let other_host = network.router.add_host("other", 4);
    network.router.run("ip route add 10.9.2.50 dev other");
    other_host.run("ip address add 10.9.2.50/32 dev eth0");
    other_host.run("ip route replace default via 10.9.4.1 src 10.9.2.50");
    let gateway = network.cluster.get_data_addresses()[0];
    let serve = other_host.start(&format!(
        "{PROGRAM} serve --config {} --gateway {gateway} {credential} --service web --to 127.0.0.1:1",
        path.display()
    ));
    serve.wait_for_line("the endpoint is ready");
    let mut processes = [agent.process, serve];

    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    std::thread::sleep(std::time::Duration::from_secs(10));
    network.router.enable_forwarding();
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(processes.iter_mut().all(Process::is_running));

    network.router.run("ip route add 10.9.2.51 dev other");
    other_host.run("ip address add 10.9.2.51/32 dev eth0");
    other_host.run("ip route replace default via 10.9.4.1 src 10.9.2.51");
    other_host.run("ip address delete 10.9.2.50/32 dev eth0");
    for command in [
        "address delete 10.9.2.2/24 dev eth0",
        "address add 10.9.2.3/24 dev eth0",
        "route add default via 10.9.2.1",
    ] {
        network.backend.run(&format!("ip {command}"));
    }
    for mut process in processes {
        assert_eq!(process.wait_for_exit().code(), Some(1));
    }
}
