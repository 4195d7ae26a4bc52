//! A network that duplicates datagrams between two agents.

use std::time::Duration;

use pumice_testbed::wait_until;

use crate::fixture::{Network, SERVICE_IPV4};
use crate::streams::exchange_messages;

#[test]
fn duplicated_acks_start_no_ack_storm() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let _agents = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    for command in [
        "add table ip faults",
        "add chain ip faults forward { type filter hook forward priority 0 ; }",
        "add rule ip faults forward ip protocol udp dup to ip daddr",
    ] {
        network.router.run(&format!("nft {command}"));
    }
    exchange_messages(&client, &server);
    let read_statistics = || network.client.run("ip -s link show client0");
    wait_until("the idle flow has no packets", || {
        let statistics = read_statistics();
        std::thread::sleep(Duration::from_millis(500));
        read_statistics() == statistics
    });
    exchange_messages(&client, &server);
}
