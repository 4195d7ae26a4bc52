//! Changes to the host under a running gateway's TUN device.

use std::io::{Read, Write};
use std::time::Duration;

use pumice_testbed::wait_until;

use crate::fixture::*;
use crate::outbound::add_tun_client;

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
fn gateway_is_unready_while_its_host_lacks_the_anycast_address() {
    let Some(mut site) = Site::start(&["curl"]) else {
        return;
    };
    site.gateway_hosts[2].run("ip address add 10.9.99.9/32 dev lo");
    site.start_edited_gateway(2, |config| format!("anycast = '10.9.99.9:7400'\n{config}"));
    let host = &site.gateway_hosts[2];
    for (action, expected_text) in [
        ("delete", "not assigned to this host\n503"),
        ("add", "ready\n200"),
    ] {
        host.run(&format!("ip address {action} 10.9.99.9/32 dev lo"));
        wait_until(&format!("/ready says {expected_text}"), || {
            let command_line = "curl --silent --write-out %{http_code} --unix-socket 2.sock http://localhost/ready";
            let output = site.start_program(host, command_line).wait_for_success();
            output.contains(expected_text)
        });
    }
}

/// The router drops its ICMP errors, as if it had hashed them to another gateway.
#[test]
fn anycast_device_behind_a_narrow_ipv4_link_gets_full_segments() {
    let Some(mut site) = Site::start(&["nft"]) else {
        return;
    };
    site.gateway_hosts[2].run("ip address add 10.9.99.9/32 dev lo");
    site.start_edited_gateway(2, |config| format!("anycast = '10.9.99.9:7400'\n{config}"));
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    for command in [
        "ip route add 10.9.99.9 via 10.9.12.2",
        "ip route add 10.9.1.2 dev link1 mtu lock 1000",
        "nft table ip narrow { chain output { type filter hook output priority filter ; ip protocol icmp drop ; } ; }",
    ] {
        site.router.run(command);
    }
    std::fs::write(site.get_path("device.toml"), "anycast = '10.9.99.9:7400'").unwrap();
    let arguments = format!(
        "connect --config device.toml --listen 127.0.0.1:9000 --to {}",
        SERVICES[0]
    );
    let _device = site.start_program(&site.peer, &format!("{PROGRAM} {arguments}"));
    let mut stream = pumice_testbed::wait_for_value("the proxy listens", || {
        EchoConnection::open(&site.peer, "127.0.0.1:9000").ok()
    })
    .stream;
    let (request, mut response) = (vec![7; 30_000], vec![0; 30_000]);
    wait_until("the XDP program has forwarded an echo", || {
        let old_count = HAS_XDP.then(|| site.sum_counter("xdp.forwarded"));
        stream.write_all(&request).unwrap();
        stream
            .read_exact(&mut response)
            .expect("the download has stalled");
        assert!(response == request);
        old_count.is_none_or(|count| site.sum_counter("xdp.forwarded") > count + 50)
    });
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

/// The device's route covers every port of a service's IP address, and must not capture the gateway's output.
#[test]
fn new_service_keeps_the_egress_flows_to_other_ports_of_its_address() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.kill_gateway(1);
    start_echo_server(&site.peer, 0);
    let host = add_tun_client(&site, 2);
    let servers = [PEER_IPS[0].to_owned(), format!("[{}]", PEER_IPS[1])];
    let mut streams = servers.each_ref().map(|ip| {
        let connection = EchoConnection::open(&host.namespace, &format!("{ip}:{SERVER_PORT}"));
        connection.unwrap().stream
    });
    let mut assert_flows = || {
        // The XDP program follows a new route within 2 s.
        for _ in 0..50 {
            for stream in &mut streams {
                stream.write_all(b"?").unwrap();
                let result = stream.read_exact(&mut [0]);
                assert!(result.is_ok(), "the egress flow has stalled");
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    let services = servers.map(|ip| format!("{{ name = 'web', address = '{ip}:443' }},"));
    let services = format!("services = [{}", services.concat());
    assert!(site.reload_gateway(0, "services = [", &services).0);
    assert_flows();

    let gateway = &site.gateway_hosts[0];
    let list_routing = |object: &str| {
        ["-4", "-6"]
            .map(|version| gateway.run(&format!("ip {version} {object}")))
            .concat()
    };
    site.router.run("ip address add 10.9.10.9/24 dev link10");
    gateway.run("ip route add 10.9.1.0/24 nexthop via 10.9.10.1 nexthop via 10.9.10.9");
    wait_until("the copy follows the host's route", || {
        list_routing("route show table all")
            .matches("via 10.9.10.9")
            .count()
            == 2
    });
    assert_flows();

    let (is_reloaded, output) = site.reload_gateway(0, &services, "services = [");
    assert!(is_reloaded, "{output}");
    let routes = list_routing("route show table all");
    assert!(
        PEER_IPS
            .iter()
            .all(|ip| !routes.contains(&format!("{ip} "))),
        "{routes}"
    );
    assert_eq!(list_routing("rule").matches("iif pumice-plain").count(), 2);
}
