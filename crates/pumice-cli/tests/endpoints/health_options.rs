//! The HTTPS checks of `serve`, and its resets of an unhealthy or draining server's connections.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Process, check_requirements, wait_until};

use crate::fixture::*;

#[test]
fn https_check_verifies_the_certificate_only_with_a_ca_file() {
    if !check_requirements(&["openssl"]) {
        return;
    }
    let (directory, mut fixture) = (tempfile::tempdir().unwrap(), Fixture::start(1));
    let start_openssl = |arguments: &str| {
        Process::spawn(
            Command::new("openssl")
                .args(arguments.split_whitespace())
                .current_dir(&directory),
        )
    };
    start_openssl(
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=DNS:web.test \
         -addext basicConstraints=critical,CA:FALSE -out certificate.pem -keyout key.pem",
    )
    .wait_for_success();
    start_openssl(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-521 -nodes -subj /CN=test -out p521.pem -keyout p521.key",
    )
    .wait_for_success();
    let ca_option = format!(
        "--health-ca-file {}",
        directory.path().join("certificate.pem").display()
    );
    for (arguments, case_count) in [
        ("-cert certificate.pem -key key.pem -tls1_2", 3),
        ("-cert certificate.pem -key key.pem -tls1_3", 3),
        ("-cert p521.pem -key p521.key", 1),
    ] {
        let mut server = start_openssl(&format!("s_server -www -accept 127.0.0.1:0 {arguments}"));
        server.wait_for_output("ACCEPT ");
        let output = server.read_output();
        let address = output
            .split_once("ACCEPT ")
            .unwrap()
            .1
            .trim()
            .parse()
            .unwrap();
        let cases = [
            ("other.test", "", "the server is healthy"),
            ("web.test", ca_option.as_str(), "the server is healthy"),
            ("other.test", ca_option.as_str(), "invalid peer certificate"),
        ];
        for (host, option, expected) in &cases[..case_count] {
            let options = format!("--health-check https://{host}/health {option}");
            fixture
                .spawn_serve(address, &options)
                .wait_for_output(expected);
        }
    }
}

#[test]
fn serve_resets_its_connections_when_unhealthy_or_over_a_drain() {
    for (is_drained, is_unhealthy) in [(false, true), (true, false), (true, true)] {
        let period = if is_unhealthy { "1h" } else { "500ms" };
        let (mut fixture, server) = (Fixture::start(1), Server::bind());
        let checked = TcpListener::bind("127.0.0.1:0").unwrap();
        let options = format!(
            "--health-check tcp --health-address {} --health-interval 100ms --on-unhealthy web=reset --close-over {period} --drain-timeout 1h",
            checked.local_addr().unwrap()
        );
        let mut serve = fixture.spawn_serve(server.address, &options);
        let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
        let pairs = [(); 3].map(|()| server.open_connection(proxy));
        if is_drained {
            serve.send_signal(Signal::TERM);
        }
        if is_unhealthy {
            drop(checked);
        }
        for (client, server) in &pairs {
            assert_eq!([client, server].map(read_until_reset), [[0u8; 0]; 2]);
        }
    }
}

#[test]
fn weight_above_0_cancels_the_remaining_resets_of_serve() {
    let period = Duration::from_secs(10);
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let weight_path = fixture.cluster.get_config_path(0).with_file_name("weight");
    let options = format!(
        "--weight-file {} --close-over {}s",
        weight_path.display(),
        period.as_secs()
    );
    let _serve = fixture.spawn_serve(server.address, &options);
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let mut pairs = Vec::from([(); 20].map(|()| server.open_connection(proxy)));
    let mut count_open_connections = || {
        pairs.retain(|(client, _)| {
            client.set_nonblocking(true).unwrap();
            (client.peek(&mut [0])).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
        pairs.len()
    };
    std::fs::write(&weight_path, "0").unwrap();
    wait_until("the first reset", || count_open_connections() < 20);
    std::fs::write(&weight_path, "1").unwrap();
    std::thread::sleep(period + Duration::from_secs(1));
    assert!(count_open_connections() > 0, "every connection was reset");
}
