//! Changes to the host under a running gateway's TUN device.

use std::io::{Read, Write};
use std::time::Duration;

use pumice_testbed::{expect_failure, wait_until};

use crate::fixture::*;

#[test]
fn gateway_restores_the_routes_of_its_device_and_is_unready_without_forwarding() {
    let Some(mut site) = Site::start(&["curl"]) else {
        return;
    };
    site.kill_gateway(1);
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    let connections = SERVICES.map(|address| site.connect(address));
    let host = &site.gateway_hosts[0];
    let list_routes = || {
        ["-4", "-6"].map(|version| {
            host.run(&format!(
                "ip {version} route show dev pumice-plain proto static"
            ))
        })
    };
    let expected_routes = list_routes();
    for command in [
        "ip link set pumice-plain down",
        "ip route delete 192.0.2.1",
        "ip route delete 2001:db8:2::1",
    ] {
        host.run(command);
        wait_until("the routes are restored", || {
            list_routes() == expected_routes
        });
        assert_echoes(&connections);
    }
    for (value, expected_text) in [("0", "net.ipv4.ip_forward=1"), ("1", "ready")] {
        host.set_sysctl("net/ipv4/ip_forward", value);
        wait_until(&format!("/ready says {expected_text}"), || {
            let command_line = "curl --silent --write-out %{http_code} --unix-socket 0.sock http://localhost/ready";
            let output = site.start_program(host, command_line).wait_for_success();
            output.contains(expected_text) && output.contains("503") == (value == "0")
        });
    }
}

#[test]
fn gateway_takes_a_route_from_another_gateway_of_its_host_only_after_that_one_has_ended() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.kill_gateway(1);
    let config = (std::fs::read_to_string(site.get_path("0.toml")).unwrap())
        .replace(":7400", ":7410")
        .replace("0.sock", "second.sock")
        .replace("[\"eth0\"]", "[]")
        .replace("[plain]", "[plain]\ndevice = 'pumice-second'");
    std::fs::write(site.get_path("second.toml"), config).unwrap();
    let host = &site.gateway_hosts[0];
    let has_routes = |device: &str| {
        (["192.0.2.1", "2001:db8:2::1"].iter())
            .all(|ip| host.run(&format!("ip route get {ip}")).contains(device))
    };
    let second = site.start_program(host, &format!("{PROGRAM} gateway --config second.toml"));
    wait_until("the second gateway has the routes", || {
        has_routes("pumice-second")
    });
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(100));
        assert!(has_routes("pumice-second"), "the routes have moved back");
    }
    drop(second);
    wait_until("the first gateway has the routes", || {
        has_routes("pumice-plain")
    });
}

/// The device's route covers every port of a service's IP address, so it captures the gateway's own output.
#[test]
fn known_issue_new_service_keeps_the_egress_flows_to_other_ports_of_its_address() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let host = site.add_inside_host(
        2,
        &format!("agent --state-file 2.state --route {}", PEER_IPS[0]),
    );
    let server = format!("{}:{SERVER_PORT}", PEER_IPS[0]);
    let mut stream = EchoConnection::open(&host.namespace, &server)
        .unwrap()
        .stream;
    let service = format!(
        "services = [{{ name = 'web', address = '{}:443' }},",
        PEER_IPS[0]
    );
    assert!((0..2).all(|index| site.reload_gateway(index, "services = [", &service).0));
    stream
        .set_read_timeout(Some(Duration::from_secs(3)))
        .unwrap();
    expect_failure("the egress flow has stalled", || {
        // The XDP program follows a new route with a delay.
        for _ in 0..100 {
            stream.write_all(b"?").unwrap();
            assert!(
                stream.read_exact(&mut [0]).is_ok(),
                "the egress flow has stalled"
            );
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}
