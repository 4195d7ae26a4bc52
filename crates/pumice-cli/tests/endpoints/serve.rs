//! The PROXY protocol, health checks and the drain of `pumice serve`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown};

use pumice_io::Signal;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::*;

const PROXY_SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

#[test]
fn proxy_header_names_the_client_and_the_service_address() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let (connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let underlay_port = connect
        .wait_for_line("underlay=127.0.0.1:")
        .parse::<u16>()
        .unwrap();
    for source in ["", "verified", "underlay", "client"] {
        let mut serve = fixture.spawn_serve(server.address, &format!("--proxy-protocol {source}"));
        let (client, mut accepted) = server.open_connection(proxy);
        let source_port = match source {
            "client" => client.local_addr().unwrap().port(),
            _ => underlay_port,
        };
        // Version 2 and PROXY, TCP over IPv4, 12 bytes, both addresses, both ports.
        let fields = [0x21, 0x11, 0, 12, 127, 0, 0, 1, 192, 0, 2, 1];
        let expected = [
            PROXY_SIGNATURE,
            &fields,
            &source_port.to_be_bytes(),
            &[0, 80],
        ]
        .concat();
        let mut header = [0; 28];
        accepted.read_exact(&mut header).unwrap();
        assert_eq!(header[..], expected);
        assert_connected(&client, &accepted);
        drop((client, accepted));
        serve.send_signal(Signal::TERM);
        assert!(serve.wait_for_exit().success());
    }
}

#[test]
fn default_proxy_header_has_the_inner_address_of_an_inside_client() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "--proxy-protocol");
    let credential = fixture.issue_credential();
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, Some(&credential));
    let mut header = [0; 28];
    let (_client, mut accepted) = server.open_connection(proxy);
    accepted.read_exact(&mut header).unwrap();
    let source_ip = Ipv4Addr::from(<[u8; 4]>::try_from(&header[16..20]).unwrap());
    let credential = std::fs::read_to_string(credential).unwrap();
    assert!(
        credential.contains(&format!("\"{source_ip}\"")),
        "{source_ip} is not the credential's address"
    );
}

#[test]
fn tcp_check_of_a_proxy_protocol_server_sends_a_local_header() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let serve = fixture.spawn_serve(server.address, "--proxy-protocol --health-check TCP");
    let mut bytes = Vec::new();
    server.accept().read_to_end(&mut bytes).unwrap();
    assert_eq!(bytes, [PROXY_SIGNATURE, &[0x20, 0, 0, 0]].concat());
    serve.wait_for_line("the server is healthy");
}

#[test]
fn check_of_the_same_port_under_another_name_sends_a_local_header() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind_at([127, 0, 0, 1].into()));
    let port = server.address.port();
    let options = format!("--proxy-protocol --health-check tcp --health-address localhost:{port}");
    let _serve = fixture.spawn_serve(server.address, &options);
    let mut bytes = Vec::new();
    server.accept().read_to_end(&mut bytes).unwrap();
    assert_eq!(bytes, [PROXY_SIGNATURE, &[0x20, 0, 0, 0]].concat());
}

#[test]
fn connections_continue_while_the_weight_file_or_the_credential_cannot_be_read() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let credential = fixture.issue_credential();
    let weight_path = credential.with_file_name("weight");
    let arguments = format!(
        "serve --service {SERVICE_NAME} --to {} --weight-file {}",
        server.address,
        weight_path.display()
    );
    let mut serve = fixture.spawn_endpoint(&arguments, Some(&credential));
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (client, accepted) = server.open_connection(proxy);
    // A read of a FIFO blocks like one on a hung file system. Opening the other end waits for the reader.
    std::fs::remove_file(&credential).unwrap();
    let _writers = [weight_path, credential].map(|path| {
        let mut command = std::process::Command::new("mkfifo");
        assert!(command.arg(&path).status().unwrap().success());
        let writer = std::fs::File::options().write(true).open(path).unwrap();
        assert_connected(&client, &accepted);
        writer
    });
    drop((client, accepted));
    serve.send_signal(Signal::TERM);
    assert!(serve.wait_for_exit().success());
}

#[test]
fn second_signal_resets_flows_that_no_gateway_has_cached() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "--drain-timeout 5m");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (client, _accepted) = server.open_connection(proxy);
    fixture.evict_sessions();
    serve.send_signal(Signal::TERM);
    serve.wait_for_line("draining");
    serve.send_signal(Signal::TERM);
    assert_eq!(read_until_reset(&client), b"");
    assert_eq!(serve.wait_for_exit().code(), Some(1));
}

#[test]
fn http_check_reads_the_whole_response() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let serve = fixture.spawn_serve(server.address, "--health-check /health --health-timeout 1m");
    let mut check = server.accept();
    check
        .write_all(b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n\r\n")
        .unwrap();
    serve.wait_for_line("the server is healthy");
    check.write_all(&vec![b'x'; 16 << 20]).unwrap();
}

#[test]
fn unhealthy_backend_keeps_old_connections_and_gets_no_new_ones() {
    let mut fixture = Fixture::start_with(2, |config| config.services[0].fail_open = Some(false));
    let (server, health_server) = (Server::bind(), Server::bind());
    let options = format!(
        "--health-check /health --health-address {} --health-interval 10ms --health-timeout 1m \
         --health-rise 2 --health-fall 3",
        health_server.address
    );
    let serve = fixture.spawn_serve(server.address, &options);
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    // Returns once the next check has begun, and so after the answered one was counted.
    let mut check = health_server.accept();
    let mut answer_check = |(status, expected_change_count): (u16, usize)| {
        let lines = BufReader::new(&check).lines().map(Result::unwrap);
        let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        assert_eq!(request[0], "GET /health HTTP/1.1");
        check
            .write_all(format!("HTTP/1.1 {status} Status\r\n\r\n").as_bytes())
            .unwrap();
        check = health_server.accept();
        // A thread of its own writes the log.
        serve.wait_for_nth_line("the server is", expected_change_count);
        let change_count = serve.read_output().matches("the server is").count();
        assert_eq!(change_count, expected_change_count, "after status {status}");
    };

    assert_refused(proxy);
    answer_check((200, 1));
    let (client, accepted) = server.open_connection(proxy);
    [(503, 1), (503, 1), (503, 2)]
        .into_iter()
        .for_each(&mut answer_check);
    serve.wait_for_line("GET /health returned status 503");
    // That line precedes the heartbeats that tell the gateways.
    for index in 0..2 {
        wait_until("the gateway knows that the backend is unhealthy", || {
            let endpoints = fetch_cluster_at(&fixture, index).endpoints;
            endpoints
                .iter()
                .any(|endpoint| !endpoint.unhealthy_services.is_empty())
        });
    }
    assert_refused(proxy);
    assert_connected(&client, &accepted);
    [(204, 2), (204, 3)].into_iter().for_each(&mut answer_check);
    let (client, accepted) = server.open_connection(proxy);
    assert_connected(&client, &accepted);
}

#[test]
fn only_backend_serves_while_unhealthy_and_follows_its_weight_file() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let weight_path = fixture.cluster.get_config_path(0).with_file_name("weight");
    let options = format!(
        "--health-check tcp --health-address {} --weight-file {}",
        Server::bind().address,
        weight_path.display()
    );
    let serve = fixture.spawn_serve(server.address, &options);
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    serve.wait_for_line("the server is unhealthy");
    let (client, accepted) = server.open_connection(proxy);
    for (text, expected_weight) in [("\u{feff}7\r\n", 7), ("0", 0)] {
        std::fs::write(&weight_path, text).unwrap();
        pumice_testbed::wait_until("the gateway to have the weight", || {
            fetch_cluster(&fixture).endpoints[0].weights[SERVICE_NAME] == expected_weight
        });
    }
    std::fs::write(&weight_path, "heavy").unwrap();
    serve.wait_for_line("expected a number");
    assert_refused(proxy);
    assert_connected(&client, &accepted);
}

#[test]
fn service_that_no_gateway_knows_draws_warnings_and_has_its_own_flow_count() {
    let mut fixture = Fixture::start_with(1, |config| {
        config.services.push(config.services[0].clone());
        config.services[1].name = "api".into();
        config.services[1].address.set_port(81);
    });
    let names = ["api", "wbe", SERVICE_NAME];
    let [first, second] =
        ["a", "b"].map(|name| fixture.cluster.issue_credential(name, &names).unwrap());
    let serve = fixture.spawn_endpoint("serve --service wbe --to 127.0.0.1:1", Some(&first));
    serve.wait_for_line("no gateway has this service");

    let runtime = crate::echo::create_runtime();
    let backend = crate::echo::start_echo_backend(&runtime, fixture.create_config(Some(&second)));
    let _api_listener = backend.listen_service("api", 1).unwrap();
    let client = crate::echo::start_endpoint(&runtime, fixture.create_config(None));
    let _streams = crate::echo::open_streams(&runtime, &client, SERVICE_ADDRESS, 3);
    let cluster = pumice_testbed::wait_for_value("a heartbeat that counts the flows", || {
        Some(fetch_cluster(&fixture)).filter(|cluster| cluster.services[1].flow_count == 3)
    });
    assert_eq!(cluster.services[0].flow_count, 0);
    assert!(
        cluster.problems[0]
            .to_string()
            .starts_with("unknown_service 1:")
    );
}

#[test]
fn draining_backend_finishes_old_connections_while_new_ones_go_elsewhere() {
    let (mut fixture, old_server, new_server) = (Fixture::start(2), Server::bind(), Server::bind());
    let mut old_serve = fixture.spawn_serve(old_server.address, "--drain-timeout 5m");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (mut client, mut accepted) = old_server.open_connection(proxy);
    let _new_serve = fixture.spawn_serve(new_server.address, "");

    old_serve.send_signal(Signal::TERM);
    old_serve.wait_for_line("draining connection_count=1");
    for _ in 0..10 {
        let (client, accepted) = new_server.open_connection(proxy);
        assert_connected(&client, &accepted);
    }
    assert!(old_server.try_accept().is_none());
    assert_connected(&client, &accepted);
    client.shutdown(Shutdown::Write).unwrap();
    accepted.write_all(b"response").unwrap();
    drop(accepted);
    assert!(old_serve.wait_for_exit().success());
    let mut response = Vec::new();
    client.read_to_end(&mut response).unwrap();
    assert_eq!(response, b"response");
}

#[test]
fn drain_timeout_and_second_signal_reset_open_connections() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    for (drain_timeout, expected_code) in [("100ms", 0), ("5m", 1)] {
        let mut serve =
            fixture.spawn_serve(server.address, &format!("--drain-timeout {drain_timeout}"));
        let (client, accepted) = server.open_connection(proxy);
        serve.send_signal(Signal::TERM);
        serve.wait_for_line("draining");
        if expected_code == 1 {
            serve.send_signal(Signal::INT);
        }
        assert_eq!(read_until_reset(&client), b"");
        assert_eq!(read_until_reset(&accepted), b"");
        assert_eq!(serve.wait_for_exit().code(), Some(expected_code));
    }
}

#[test]
fn second_process_with_one_credential_stops_the_first() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let credential = fixture.issue_credential();
    let arguments = format!("serve --service {SERVICE_NAME} --to {}", server.address);
    let mut first = fixture.spawn_endpoint(&arguments, Some(&credential));
    let mut second = fixture.spawn_endpoint(&arguments, Some(&credential));
    assert_eq!(first.wait_for_exit().code(), Some(3));
    let message = pumice::FlowError::Fenced.to_string();
    wait_for_value("the cause", || first.read_output().find(&message));
    assert!(second.is_running());
}

#[test]
fn proxy_that_is_fenced_during_its_drain_exits_with_3() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let credential = fixture.issue_credential();
    let arguments = format!("serve --service {SERVICE_NAME} --to {}", server.address);
    let mut first = fixture.spawn_endpoint(
        &format!("{arguments} --drain-timeout 5m"),
        Some(&credential),
    );
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let _sockets = server.open_connection(proxy);
    first.send_signal(Signal::TERM);
    first.wait_for_line("draining");
    let _second = fixture.spawn_endpoint(&arguments, Some(&credential));
    assert_eq!(first.wait_for_exit().code(), Some(3));
}
