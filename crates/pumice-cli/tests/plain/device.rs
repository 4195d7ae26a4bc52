//! Changes to the host under a running gateway's TUN device.

use pumice_testbed::wait_until;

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
