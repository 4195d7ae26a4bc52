//! What an operator does: stopping, cleaning up, health checks and lookups.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::process::Command;

use pumice_io::Signal;
use pumice_testbed::{Namespace, wait_until};
use pumice_tun::ClientInfo;

use crate::fixture::{
    Agent, CLIENT_IP, Network, PROGRAM, SERVER_PORT, SERVICE_IPV4, SERVICE_IPV6,
    format_instance_options,
};
use crate::streams::{assert_reset, exchange_messages};

fn describe_routing(namespace: &Namespace) -> String {
    let commands = [
        "ip -brief link",
        "ip rule",
        "ip -6 rule",
        "ip -4 route show table all",
    ];
    commands.map(|command| namespace.run(command)).concat()
}

fn assert_no_files(agent: &Agent) {
    assert!(!agent.instance.get_state_path().exists());
    assert!(!agent.instance.get_socket_path().exists());
}

fn wait_for_refusal(network: &Network) {
    wait_until("new connections are refused", || {
        (network.connect(SERVICE_IPV4))
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    });
}

#[test]
fn stop_drains_then_resets_and_removes_everything() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let routing = [&network.client, &network.backend].map(describe_routing);
    let [mut client_agent, mut agent] = [
        network.start_client_agent(""),
        network.start_backend_agent("--drain-timeout 10m"),
    ];
    let listener = network.listen();
    let [busy, idle] = [(); 2].map(|()| network.open_pair(&listener, SERVICE_IPV4));
    exchange_messages(&idle.0, &idle.1);
    agent.restart(&network.backend);
    agent.process.send_signal(Signal::TERM);
    wait_for_refusal(&network);
    exchange_messages(&busy.0, &busy.1);
    agent.stop();
    [&busy.0, &busy.1, &idle.0, &idle.1]
        .into_iter()
        .for_each(assert_reset);
    assert_no_files(&agent);

    client_agent.process.kill();
    let options = format_instance_options(&client_agent.instance);
    network
        .client
        .run(&format!("{PROGRAM} agent cleanup {options}"));
    assert_no_files(&client_agent);
    assert_eq!(
        [&network.client, &network.backend].map(describe_routing),
        routing
    );
}

#[test]
fn stop_repeats_the_resets_that_a_dead_gateway_has_lost() {
    for index in 0..2 {
        let Some(mut network) = Network::start(&[]) else {
            return;
        };
        let mut agents = [
            network.start_client_agent("--drain-timeout 1ms"),
            network.start_backend_agent("--drain-timeout 1ms"),
        ];
        let listener = network.listen();
        let pairs = [(); 24].map(|()| network.open_pair(&listener, SERVICE_IPV4));
        for (client, server) in &pairs {
            exchange_messages(client, server);
        }
        network.cluster.kill_gateway(0).unwrap();
        agents[index].stop();
        for (client, server) in &pairs {
            assert_reset(client);
            assert_reset(server);
        }
    }
}

#[test]
fn cleanup_resets_both_ends_of_each_connection() {
    for index in 0..2 {
        let Some(network) = Network::start(&[]) else {
            return;
        };
        let mut agents = network.start_agents();
        let listener = network.listen();
        let pairs =
            [SERVICE_IPV4, SERVICE_IPV6].map(|address| network.open_pair(&listener, address));
        for (client, server) in &pairs {
            exchange_messages(client, server);
        }
        agents[index].process.kill();
        let options = format_instance_options(&agents[index].instance);
        [&network.client, &network.backend][index]
            .run(&format!("{PROGRAM} agent cleanup {options}"));
        for (client, server) in &pairs {
            assert_reset(client);
            assert_reset(server);
        }
    }
}

#[test]
fn running_agent_and_foreign_device_are_left_alone() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [client_agent, _agent] = network.start_agents();
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    network.client.run("ip link add spare type bridge");
    let routing = describe_routing(&network.client);
    let own_options = format_instance_options(&client_agent.instance);
    let other_file = format!("--state-file {}", network.get_path("other.state").display());
    let run = "--gateway 10.9.3.2:1 --route 192.0.2.0/24 --inner-address 192.0.0.9";
    for (arguments, expected) in [
        (
            format!("{run} --inner-address fd09:1::2 {other_file}"),
            "assigned to another device",
        ),
        (
            format!("--gateway 10.9.3.2:1 --route 192.0.2.1 {other_file}"),
            "assigned to another device",
        ),
        (format!("{run} {own_options}"), "another agent is running"),
        (format!("cleanup {own_options}"), "another agent is running"),
        (format!("{run} --device client0 {other_file}"), "is in use"),
        (format!("cleanup --device eth0 {other_file}"), "is in use"),
        (
            format!("cleanup --device spare {other_file}"),
            "cannot open spare",
        ),
        (
            format!("{run} --device spare {other_file}"),
            "cannot open the TUN device",
        ),
        (
            format!("{run} --route 10.9.0.0/16 {other_file}"),
            "contains the gateway",
        ),
        (
            format!("{run} --route 10.9.1.0/24 {other_file}"),
            "overlaps the subnet of this host's address 10.9.1.2/24",
        ),
        (
            format!("{run} --service web=80 {other_file}"),
            "needs a credential",
        ),
    ] {
        let mut process = network
            .client
            .start(&format!("{PROGRAM} agent {arguments}"));
        // The other conflicts may end without a change of the arguments.
        let expected_code = if expected == "needs a credential" {
            2
        } else {
            1
        };
        assert_eq!(
            process.wait_for_exit().code(),
            Some(expected_code),
            "{arguments}"
        );
        assert!(process.read_output().contains(expected), "{arguments}");
    }
    assert_eq!(describe_routing(&network.client), routing);
    exchange_messages(&client, &server);
}

#[test]
fn unhealthy_backend_keeps_its_flows_and_gets_no_new_ones() {
    let Some(network) =
        Network::start_with(&[], |config| config.services[0].fail_open = Some(false))
    else {
        return;
    };
    let listener = network.listen();
    let start_health_server = || {
        network
            .backend
            .call(|| TcpListener::bind("127.0.0.1:9000"))
            .unwrap()
    };
    let health_server = start_health_server();
    let options = "--health-check tcp --health-address 127.0.0.1:9000 --health-interval 300ms";
    let _agents = [
        network.start_client_agent(""),
        network.start_backend_agent(options),
    ];
    let mut client = None;
    wait_until("the backend is healthy", || {
        client = network.connect(SERVICE_IPV4).ok();
        client.is_some()
    });
    let server = crate::fixture::accept_stream(&listener);
    drop(health_server);
    wait_for_refusal(&network);
    exchange_messages(&client.unwrap(), &server);
    let _health_server = start_health_server();
    wait_until("the backend is healthy again", || {
        network.connect(SERVICE_IPV4).is_ok()
    });
}

#[test]
fn backend_without_a_listening_socket_is_passed_over() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let _agents = network.start_agents();
    let credential = network.get_credential_option("second");
    let options = format!(
        "{credential} --service web={} --weight 1000",
        SERVER_PORT + 1
    );
    let _second_agent = network.start_agent(&network.backend, "second0", &options);
    let listener = network.listen();
    for _ in 0..20 {
        let (client, server) = network.open_pair(&listener, SERVICE_IPV4);
        exchange_messages(&client, &server);
    }
}

#[test]
fn lookup_gives_the_original_client_after_a_restart() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [_client_agent, mut agent] = network.start_agents();
    let listener = network.listen();
    let pairs = [SERVICE_IPV4, SERVICE_IPV6].map(|address| network.open_pair(&listener, address));
    agent.restart(&network.backend);
    let command_line = format!("agent lookup {}", format_instance_options(&agent.instance));
    let look_up = |peer: &str| {
        let mut command = Command::new(PROGRAM);
        command
            .args(command_line.split_whitespace())
            .arg(peer)
            .output()
            .unwrap()
    };
    for (client, server) in pairs {
        let output = look_up(&server.peer_addr().unwrap().to_string());
        let info: ClientInfo = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(info.client, client.local_addr().unwrap());
        assert_eq!(info.service, client.peer_addr().unwrap());
        assert_eq!(info.underlay.ip().to_string(), CLIENT_IP);
    }
    assert_eq!(look_up("203.0.113.99:1").status.code(), Some(1));
}

#[test]
fn agent_exports_metrics() {
    let Some(network) = Network::start(&["curl"]) else {
        return;
    };
    let _agents = [
        network.start_client_agent("--metrics 127.0.0.1:7403"),
        network.start_backend_agent(""),
    ];
    let _pair = network.open_pair(&network.listen(), SERVICE_IPV4);
    let text = (network.client).run("curl -sS --noproxy 127.0.0.1 http://127.0.0.1:7403/metrics");
    assert!(
        text.contains("pumice_agent_connections_total{service="),
        "{text}"
    );
}
