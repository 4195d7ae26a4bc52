//! The weight and the health of a restarted agent.

use std::io::Write;
use std::net::TcpListener;

use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::{Network, SERVICE_IPV4, accept_stream};
use crate::streams::exchange_messages;

#[test]
fn restarted_agent_keeps_its_health_until_its_first_check_ends() {
    let Some(network) =
        Network::start_with(&[], |config| config.services[0].fail_open = Some(false))
    else {
        return;
    };
    let listener = network.listen();
    let checked = (network.backend.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
    let answer_check = |status: u16| {
        let mut socket = accept_stream(&checked);
        write!(socket, "HTTP/1.0 {status} X\r\n\r\n").unwrap();
        socket
    };
    let _client_agent = network.start_client_agent("");
    let options = "--health-check /health --health-address 127.0.0.1:9000 --health-interval 1h --health-timeout 1h";
    let mut agent = network.start_backend_agent(options);
    let _first_check = answer_check(200);
    let client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
    let server = accept_stream(&listener);

    agent.restart(&network.backend);
    exchange_messages(&client, &server);
    network.open_pair(&listener, SERVICE_IPV4);
    let _second_check = answer_check(503);
    wait_until("a refusal", || network.connect(SERVICE_IPV4).is_err());

    agent.restart(&network.backend);
    exchange_messages(&client, &server);
    assert!(network.connect(SERVICE_IPV4).is_err());
}

#[test]
fn flows_continue_after_a_restart_while_the_weight_file_cannot_be_read() {
    let Some(network) = Network::start(&["mkfifo"]) else {
        return;
    };
    let path = network.get_path("weight");
    let _client_agent = network.start_client_agent("");
    let mut agent = network.start_backend_agent(&format!("--weight-file {}", path.display()));
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    // A read of a FIFO blocks like one on a hung file system.
    network.backend.run(&format!("mkfifo {}", path.display()));
    agent.restart(&network.backend);
    exchange_messages(&client, &server);
}
