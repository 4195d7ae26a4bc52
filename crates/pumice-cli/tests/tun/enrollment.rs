//! An agent with a group credential.

use std::process::Command;

use pumice_testbed::Process;

use crate::fixture::{Network, PROGRAM, SERVER_PORT, SERVICE_IPV4};
use crate::streams::exchange_messages;

#[test]
fn agent_restarts_after_its_configured_gateways_have_gone() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let arguments = "credential issue --hosts 10.9.2.0/24 --id 1000 --address 100.64.0.0 \
                     --service web --output group.credential";
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace());
    Process::spawn(command.current_dir(network.get_path(""))).wait_for_success();
    let credential = network.get_credential_option("group");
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
