//! An agent without work sleeps, and each kind of work wakes it.

use std::fs;
use std::io::Write;
use std::time::Duration;

use pumice_testbed::wait_until;

use crate::fixture::{Agent, Network, SERVICE_IPV4};
use crate::streams::{assert_reset, exchange_messages};

/// A periodic wake-up with a shorter period fails the test. A slow machine only delays the test.
const MIN_SLEEP_DURATION: Duration = Duration::from_millis(2500);

/// The voluntary context switches of all threads of `agent`.
fn count_context_switches(agent: &Agent) -> u64 {
    let threads = fs::read_dir(format!("/proc/{}/task", agent.process.get_id())).unwrap();
    threads
        .map(|thread| {
            let status = fs::read_to_string(thread.unwrap().path().join("status")).unwrap();
            let count =
                (status.lines()).find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
            count.unwrap().trim().parse::<u64>().unwrap()
        })
        .sum()
}

fn wait_until_asleep(agent: &Agent) {
    wait_until("the agent sleeps for MIN_SLEEP_DURATION", || {
        let switch_count = count_context_switches(agent);
        std::thread::sleep(MIN_SLEEP_DURATION);
        count_context_switches(agent) == switch_count
    });
}

/// A network whose agents have the default `refresh_interval`.
fn start_network() -> Option<Network> {
    let network = Network::start(&[])?;
    fs::write(
        network.get_path("endpoint.toml"),
        "gateways = ['10.9.3.2:1']\n",
    )
    .unwrap();
    Some(network)
}

#[test]
fn agent_without_flows_sleeps_until_a_routing_change_or_a_signal() {
    let Some(network) = start_network() else {
        return;
    };
    let mut agent = network.start_client_agent("--queues 2");
    wait_until_asleep(&agent);
    network.client.run("ip rule delete priority 32765");
    wait_until("the rule is restored", || {
        !network.client.run("ip rule show priority 32765").is_empty()
    });
    wait_until_asleep(&agent);
    agent.stop();
}

#[test]
fn agent_with_an_idle_flow_sleeps_until_the_flow_resumes() {
    let Some(network) = start_network() else {
        return;
    };
    let [agent, _backend_agent] = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    wait_until_asleep(&agent);
    exchange_messages(&client, &server);
    drop((server, client));
    wait_until("the flow ends", || agent.get_status().active_flows == 0);
}

/// No running gateway knows the backend's predecessor, so only the epoch in the restored backup shows the order.
#[test]
fn restored_flow_of_a_forgotten_backend_is_reset() {
    let Some(mut network) = Network::start(&[]) else {
        return;
    };
    let [mut client_agent, mut agent] = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);
    client_agent.process.kill();
    agent.process.kill();
    fs::remove_file(agent.instance.get_state_path()).unwrap();
    agent.restart(&network.backend);
    std::thread::sleep(Duration::from_secs(4));
    for index in 0..2 {
        network.cluster.kill_gateway(index).unwrap();
    }
    std::thread::sleep(Duration::from_secs(4));
    for index in 0..2 {
        let _guard = network.gateways.enter();
        network.cluster.restart_gateway(index).unwrap();
    }
    client_agent.restart(&network.client);
    // A denial of the restarted agent's probe may have reset it already.
    match (&client).write_all(b"late") {
        Ok(()) => assert_reset(&client),
        Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset),
    }
}
