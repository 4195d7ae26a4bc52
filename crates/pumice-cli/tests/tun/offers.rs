//! The weight and the health of a restarted agent.

use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream};

use pumice_node::config::ServiceConfig;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::{Network, SERVICE_IPV4, accept_stream};
use crate::streams::{assert_reset, exchange_messages};

fn answer_check(mut socket: TcpStream, status: u16) -> TcpStream {
    write!(socket, "HTTP/1.0 {status} X\r\n\r\n").unwrap();
    socket
}

#[test]
fn restarted_agent_keeps_its_health_until_its_first_check_ends() {
    let Some(network) =
        Network::start_with(&[], |config| config.services[0].fail_open = Some(false))
    else {
        return;
    };
    let listener = network.listen();
    let checked = (network.backend.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
    let _client_agent = network.start_client_agent("");
    let options = "--health-check /health --health-address 127.0.0.1:9000 --health-interval 1h --health-timeout 1h \
                   --health-fall 1";
    let mut agent = network.start_backend_agent(options);
    let _first_check = answer_check(accept_stream(&checked), 200);
    let client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
    let server = accept_stream(&listener);

    agent.restart(&network.backend);
    exchange_messages(&client, &server);
    network.open_pair(&listener, SERVICE_IPV4);
    let _second_check = answer_check(accept_stream(&checked), 503);
    wait_until("a refusal", || network.connect(SERVICE_IPV4).is_err());

    agent.restart(&network.backend);
    exchange_messages(&client, &server);
    assert!(network.connect(SERVICE_IPV4).is_err());
}

#[test]
fn service_that_a_restart_adds_waits_for_its_first_check_while_the_others_continue() {
    const ADDED_ADDRESS: &str = "192.0.2.1:81";
    let Some(network) = Network::start_with(&[], |config| {
        (config.services).push(ServiceConfig::new("web:81", ADDED_ADDRESS.parse().unwrap()));
    }) else {
        return;
    };
    let [checked, added_checked, _added_listener] = [9000, 9001, 81]
        .map(|port| (network.backend.call(|| TcpListener::bind(("::", port)))).unwrap());
    let (listener, _client_agent) = (network.listen(), network.start_client_agent(""));
    let options = "--health-check /health --health-address 127.0.0.1:9000 --health-interval 1h --health-timeout 1h";
    let mut agent = network.start_backend_agent(options);
    let _first_check = answer_check(accept_stream(&checked), 200);
    let _client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
    let _server = accept_stream(&listener);

    agent.process.kill();
    let _agent = network.start_backend_agent(&format!(
        "{options} --service web:81 --health-address web:81=127.0.0.1:9001"
    ));
    network.open_pair(&listener, SERVICE_IPV4);
    assert!(network.connect(ADDED_ADDRESS).is_err());
    let _added_check = answer_check(accept_stream(&added_checked), 200);
    wait_until("a connection", || network.connect(ADDED_ADDRESS).is_ok());
}

#[test]
fn flows_continue_after_a_restart_while_the_weight_file_cannot_be_read() {
    let Some(network) = Network::start(&["mkfifo"]) else {
        return;
    };
    let path = network.get_path("weight");
    let _client_agent = network.start_client_agent("");
    let mut agent = network.start_backend_agent(&format!(
        "--service web:1000-1199 --weight-file {} --close-over 1ms",
        path.display()
    ));
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    // A read of a FIFO blocks like one on a hung file system.
    network.backend.run(&format!("mkfifo {}", path.display()));
    agent.restart(&network.backend);
    exchange_messages(&client, &server);
}

#[test]
fn health_and_drain_of_one_service_reset_only_its_own_connections() {
    const OTHER_ADDRESSES: [&str; 2] = ["192.0.2.1:81", "192.0.2.1:82"];
    let Some(network) = Network::start_with(&[], |config| {
        for (name, address) in ["web:81", "web:82"].into_iter().zip(OTHER_ADDRESSES) {
            (config.services).push(ServiceConfig::new(name, address.parse().unwrap()));
        }
    }) else {
        return;
    };
    let [checked, first, second] = [9000, 81, 82]
        .map(|port| (network.backend.call(|| TcpListener::bind(("::", port)))).unwrap());
    let (listener, path) = (network.listen(), network.get_path("weight"));
    let _client_agent = network.start_client_agent("");
    let mut agent = network.start_backend_agent(&format!(
        "--service web:81-82 --health-check web:81=tcp --health-address 127.0.0.1:9000 --health-interval 100ms \
         --on-unhealthy reset --weight-file web:82={} --close-over 1s",
        path.display()
    ));
    let pairs = [
        (&first, OTHER_ADDRESSES[0]),
        (&second, OTHER_ADDRESSES[1]),
        (&listener, SERVICE_IPV4),
    ]
    .map(|(listener, address)| {
        (
            wait_for_value("a connection", || network.connect(address).ok()),
            accept_stream(listener),
        )
    });
    let assert_pair_is_reset = |index: usize| {
        assert_reset(&pairs[index].0);
        assert_reset(&pairs[index].1);
        (pairs[index + 1..].iter()).for_each(|(client, server)| exchange_messages(client, server));
    };
    drop(checked);
    assert_pair_is_reset(0);
    std::fs::write(&path, "0").unwrap();
    assert_pair_is_reset(1);
    agent.stop();
    assert_pair_is_reset(2);
}

#[test]
fn restarted_agent_at_weight_0_resets_at_a_failed_first_check_and_over_a_drain() {
    for is_unhealthy in [true, false] {
        let Some(network) = Network::start(&[]) else {
            return;
        };
        let checked = (network.backend.call(|| TcpListener::bind(("::", 9000)))).unwrap();
        let (listener, path) = (network.listen(), network.get_path("weight"));
        let _client_agent = network.start_client_agent("");
        let period = if is_unhealthy { "1h" } else { "500ms" };
        let mut agent = network.start_backend_agent(&format!(
            "--health-check tcp --health-address 127.0.0.1:9000 --health-interval 100ms --on-unhealthy reset \
             --weight-file {} --close-over {period} --drain-timeout 1h",
            path.display()
        ));
        let client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
        let server = accept_stream(&listener);
        exchange_messages(&client, &server);
        agent.process.kill();
        std::fs::write(&path, "0").unwrap();
        let _checked = Some(checked).filter(|_| !is_unhealthy);
        agent.restart(&network.backend);
        if !is_unhealthy {
            exchange_messages(&client, &server);
            agent.stop();
        }
        assert_reset(&client);
    }
}

#[test]
fn restarted_agent_closes_over_the_period_at_weight_0() {
    for check_options in ["", "--health-check tcp --health-address 127.0.0.1:9000"] {
        let Some(network) = Network::start(&[]) else {
            return;
        };
        let _checked = (network.backend.call(|| TcpListener::bind(("::", 9000)))).unwrap();
        let (listener, path) = (network.listen(), network.get_path("weight"));
        let _client_agent = network.start_client_agent("");
        let mut agent = network.start_backend_agent(&format!(
            "{check_options} --weight-file {} --close-over 500ms",
            path.display()
        ));
        let client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
        let server = accept_stream(&listener);
        exchange_messages(&client, &server);
        agent.process.kill();
        std::fs::write(&path, "0").unwrap();
        agent.restart(&network.backend);
        assert_reset(&client);
    }
}

#[test]
fn restarted_agent_resets_only_after_the_failures_of_health_fall() {
    // A second service that fails its check makes the state file record an unhealthy host.
    for extra_options in ["", "--service web:81 --health-address web:81=127.0.0.1:1"] {
        let Some(network) = Network::start(&[]) else {
            return;
        };
        let listener = network.listen();
        let checked = (network.backend.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
        let _client_agent = network.start_client_agent("");
        let mut agent = network.start_backend_agent(&format!(
            "--health-check /health --health-address 127.0.0.1:9000 --health-interval 10ms --health-timeout 1h \
             --health-fall 3 --on-unhealthy reset {extra_options}"
        ));
        let _first_check = answer_check(accept_stream(&checked), 200);
        let client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
        let server = accept_stream(&listener);
        let _pending_check = accept_stream(&checked);

        agent.restart(&network.backend);
        let mut check = accept_stream(&checked);
        exchange_messages(&client, &server);
        for _ in 0..2 {
            let _failed_check = answer_check(check, 503);
            check = accept_stream(&checked);
            // A reset would follow the failure within this time.
            std::thread::sleep(std::time::Duration::from_millis(300));
            exchange_messages(&client, &server);
        }
        let _last_check = answer_check(check, 503);
        assert_reset(&client);
    }
}

#[test]
fn ports_with_one_health_page_share_one_check() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let checked = (network.backend.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
    let _listener = network.listen();
    let _client_agent = network.start_client_agent("");
    let _agent = network.start_backend_agent(
        "--service web:1000-1019 --health-check /health --health-address 127.0.0.1:9000 --health-interval 1h \
         --health-timeout 1h",
    );
    let _check = answer_check(accept_stream(&checked), 200);
    wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
    checked.set_nonblocking(true).unwrap();
    assert_eq!(checked.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
