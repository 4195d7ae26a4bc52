//! Changes to the host under a running gateway's TUN device.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, set_timeouts, wait_for_value, wait_until};

use crate::fixture::*;
use crate::outbound::add_tun_client;

/// The static routes of all tables, and the policy rules.
fn list_routing(host: &Namespace) -> String {
    let commands = ["route show table all proto static", "rule"];
    let commands = commands.map(|command| [4, 6].map(|version| format!("ip -{version} {command}")));
    (commands.as_flattened().iter().map(|line| host.run(line))).collect()
}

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
        let mut lines = Vec::from_iter(list_routing(host).lines().map(str::to_owned));
        lines.sort();
        lines
    };
    let expected_routes = list_routes();
    for command in [
        "ip link set pumice-plain down",
        "ip route delete 192.0.2.1 table 0x50550000",
        "ip route delete 2001:db8:2::1 table 0x50550000",
        "ip route delete blackhole 192.0.2.1 table 0x50550001",
        "ip rule delete priority 32760",
        "ip -6 rule delete priority 32761",
        "ip rule delete priority 32763",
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

/// All gateways' hosts usually have the same settings, so routers must keep a route to them.
#[test]
fn gateway_with_a_host_failure_remains_the_last_resort() {
    let Some(site) = Site::start(&["curl"]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    let host = &site.gateway_hosts[0];
    host.set_sysctl("net/ipv6/conf/all/disable_ipv6", "1");
    let output = pumice_testbed::wait_for_value("/ready reports the failure", || {
        let command_line = "curl --silent --include --unix-socket 0.sock http://localhost/ready";
        Some(site.start_program(host, command_line).wait_for_success())
            .filter(|output| output.contains("plain peers cannot be served"))
    });
    assert!(output.contains("pumice-last-resort: true"), "{output}");
}

#[test]
fn gateway_restores_its_ipv4_routes_while_ipv6_is_disabled() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    site.start_edited_gateway(2, |config| {
        // The IPv6 route comes first.
        let services = "services = [{ name = 'web', address = '[2001:db8:2::1]:81' },";
        config.replace("services = [", services)
    });
    let host = &site.gateway_hosts[2];
    let list_routes = || host.run("ip -4 route show table all dev pumice-plain");
    let expected_routes = list_routes();
    assert!(!expected_routes.is_empty());
    host.set_sysctl("net/ipv6/conf/all/disable_ipv6", "1");
    host.run("ip link set pumice-plain down");
    wait_until("the IPv4 routes are restored", || {
        list_routes() == expected_routes
    });
}

#[test]
fn reload_adds_no_ipv6_service_to_a_device_without_ipv6() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.start_edited_gateway(2, |config| {
        let is_ipv4 = |line: &&str| !line.contains("{ ") || !line.contains("2001:db8");
        Vec::from_iter(config.lines().filter(is_ipv4)).join("\n")
    });
    site.gateway_hosts[2].set_sysctl("net/ipv6/conf/pumice-plain/disable_ipv6", "1");
    let services = "services = [{ name = 'web', address = '[2001:db8:2::1]:80' },";
    let (is_reloaded, output) = site.reload_gateway(2, "services = [", services);
    assert!(
        !is_reloaded && output.contains("disable_ipv6=0"),
        "{output}"
    );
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
            .all(|ip| (host.run(&format!("ip route get {ip} ipproto tcp"))).contains(device))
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
    let Some(mut site) = Site::start_with(&[], "holder_timeout = '3s'") else {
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
    site.router.run("ip address add 10.9.10.9/24 dev link10");
    gateway.run("ip route add 10.9.1.0/24 nexthop via 10.9.10.1 nexthop via 10.9.10.9");
    assert_flows();

    let (is_reloaded, output) = site.reload_gateway(0, &services, "services = [");
    assert!(is_reloaded, "{output}");
    // After the loss of gateway 1, only an order releases an entry.
    super::config_changes::run_command(&site, "config release --reset-flows");
    let routes = wait_for_value("the retired addresses are released", || {
        let has_route = |routes: &str, ip| routes.contains(&format!("{ip} "));
        Some(list_routing(gateway))
            .filter(|routes| !PEER_IPS.iter().any(|ip| has_route(routes, ip)))
    });
    assert_eq!(routes.matches("iif pumice-plain").count(), 2);
}

#[test]
fn start_routes_no_service_at_a_peers_address_and_config_check_reports_it() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    let connections = [site.connect(SERVICES[0])];
    site.start_edited_gateway(2, |config| {
        config.replace(
            "services = [",
            "services = [{ name = 'db', address = '10.9.10.2:5432' },",
        )
    });
    wait_until("`config check` reports the unapplied service", || {
        let command_line = format!("{PROGRAM} config check --config 2.toml --cluster");
        let mut process = site.start_program(&site.router, &command_line);
        !process.wait_for_exit().success()
            && process
                .read_output()
                .contains("10.9.10.2 is the address of another gateway")
    });
    wait_until("the gateway has a route to its peer", || {
        (site.gateway_hosts[2].run("ip route get 10.9.10.2 ipproto tcp")).contains("eth0")
    });
    site.route_through(&[2]);
    assert_echoes(&connections);
}

#[test]
fn reload_adds_a_service_at_a_backends_underlay_address() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    let connections = [site.connect(SERVICES[0])];
    let services = "services = [{ name = 'db', address = '10.9.21.2:5432' },";
    let (is_reloaded, output) = site.reload_gateway(0, "services = [", services);
    assert!(is_reloaded, "{output}");
    for index in 0..2 {
        wait_until("the gateway routes the service's address", || {
            list_routing(&site.gateway_hosts[index]).contains("10.9.21.2 dev pumice-plain")
        });
        site.route_through(&[index]);
        assert_echoes(&connections);
        assert_echoes(&[site.connect(SERVICES[0])]);
    }
}

/// Restarts the cluster as gateway 0 alone, with a new service at the underlay address of `backend`.
fn restart_with_captured_backend(site: &mut Site, backend: &mut InsideHost, rp_filter: &str) {
    site.gateway_hosts[0].set_sysctl("net/ipv4/conf/all/rp_filter", rp_filter);
    (0..2).for_each(|index| site.kill_gateway(index));
    // No heartbeat may arrive between the gateway's `bind` and the addition of its routes.
    backend.process.send_signal(Signal::STOP);
    site.start_edited_gateway(0, |config| {
        config.replace(
            "services = [",
            "services = [{ name = 'db', address = '10.9.21.2:5432' },",
        )
    });
    backend.process.send_signal(Signal::CONT);
}

#[test]
fn service_at_a_backends_underlay_address_captures_no_datagram() {
    for rp_filter in ["1", "2"] {
        let Some(mut site) = Site::start(&[]) else {
            return;
        };
        let mut backend = site.add_echo_backend(1, HostKind::Proxy);
        let connections = [site.connect(SERVICES[0])];
        assert_echoes(&connections);
        restart_with_captured_backend(&mut site, &mut backend, rp_filter);
        site.route_through(&[0]);
        assert_echoes(&connections);
    }
}

#[test]
fn other_protocols_to_a_service_address_reach_neither_the_device_nor_the_router() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.kill_gateway(1);
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    // This counts the packets that the gateway's kernel forwards, to either.
    let count_forwarded = || {
        let command = "nstat --ignore --noupdate --zeros IpForwDatagrams Ip6OutForwDatagrams";
        let output = site.gateway_hosts[0].run(command);
        (output.lines().skip(1))
            .map(|line| line.split_whitespace().nth(1).unwrap().parse::<u64>())
            .sum::<Result<u64, _>>()
            .unwrap()
    };
    let (socket, old_count) = (
        site.peer.call(|| UdpSocket::bind("[::]:0")),
        count_forwarded(),
    );
    let socket = socket.unwrap();
    for address in SERVICES.repeat(100) {
        socket.send_to(b"datagram", address).unwrap();
    }
    // These connections take the same path afterwards.
    let _connections = SERVICES.map(|address| site.connect(address));
    let count = count_forwarded() - old_count;
    assert!(count < 100, "the gateway has forwarded {count} packets");
}

/// The client sends the segment size of the first gateways, and the router drops every ICMP error.
#[test]
fn segments_above_a_lowered_path_mtu_are_split() {
    let Some(mut site) = Site::start(&["nft"]) else {
        return;
    };
    // The XDP program would take the segments before the kernel.
    let disable_xdp = |config: String| config.replace("[\"eth0\"]", "[]");
    (0..2).for_each(|index| site.kill_gateway(index));
    site.start_edited_gateway(0, |config| {
        format!("path_mtu = 1500\n{}", disable_xdp(config))
    });
    std::fs::write(site.get_path("endpoint.toml"), "path_mtu = 1500").unwrap();
    let command = "agent --config endpoint.toml --state-file 1.state --service web=8000";
    let backend = site.add_inside_host(1, command);
    let listener = backend.namespace.call(|| TcpListener::bind("[::]:8000"));
    let listener = listener.unwrap();
    let streams = SERVICES.map(|address| {
        let client = site.peer.call(|| TcpStream::connect(address)).unwrap();
        [client, listener.accept().unwrap().0].map(set_timeouts)
    });
    site.router.run("nft table inet filter { chain forward { type filter hook forward priority filter ; meta l4proto { icmp, ipv6-icmp } drop ; } ; }");
    site.kill_gateway(0);
    site.start_edited_gateway(0, disable_xdp);
    for [mut client, mut server] in streams {
        assert!(socket2::SockRef::from(&client).tcp_mss().unwrap() > 1280);
        let mut received = [0; 4000];
        client.write_all(&[7; 4000]).unwrap();
        (server.read_exact(&mut received)).expect("the upload has stalled");
        assert_eq!(received, [7; 4000]);
    }
}

#[test]
fn start_deletes_the_routes_and_rules_of_version_0_3_1() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let expected_routing = list_routing(&site.gateway_hosts[0]);
    site.kill_gateway(0);
    for command in [
        "ip route add 192.0.2.1 dev pumice-plain proto static mtu 1205",
        "ip route add 2001:db8:2::1 dev pumice-plain proto static",
        "ip rule add priority 32765 iif pumice-plain table 0x50550003 protocol kernel",
    ] {
        site.gateway_hosts[0].run(command);
    }
    site.start_gateway(0);
    assert_eq!(list_routing(&site.gateway_hosts[0]), expected_routing);
}

#[test]
fn kept_service_keeps_the_egress_flows_to_other_ports_of_its_address() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let address = format!("{}:443", PEER_IPS[0]);
    let service =
        format!("services = [{{ name = 'web', address = '{address}', access = 'public' }},");
    (0..2).for_each(|index| site.kill_gateway(index));
    site.start_edited_gateway(0, |config| config.replace("services = [", &service));
    site.router
        .run("ip route add default via 10.9.10.2 table 5");
    site.router.run("ip rule add ipproto tcp dport 443 table 5");
    start_echo_server(&site.peer, 0);
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    let host = add_tun_client(&site, 2);
    let inbound = [EchoConnection::open(&site.router, &address).unwrap()];
    let server = format!("{}:{SERVER_PORT}", PEER_IPS[0]);
    let mut outbound = EchoConnection::open(&host.namespace, &server)
        .unwrap()
        .stream;
    assert_echoes(&inbound);
    site.kill_gateway(0);
    site.start_edited_gateway(0, |config| config);
    assert_echoes(&inbound);
    // The XDP program follows a new route within 2 s.
    for _ in 0..30 {
        outbound.write_all(b"?").unwrap();
        let result = outbound.read_exact(&mut [0]);
        assert!(result.is_ok(), "the egress flow has stalled");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn cleanup_removes_only_the_device_and_the_routing_of_a_stopped_gateway() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let clean_up = |site: &Site, options: &str| {
        let command_line = format!("{PROGRAM} gateway cleanup {options}");
        let mut process = site.start_program(&site.gateway_hosts[0], &command_line);
        (process.wait_for_exit().success(), process.read_output())
    };
    let (is_removed, output) = clean_up(&site, "");
    assert!(!is_removed && output.contains("running"), "{output}");
    site.kill_gateway(0);
    let (is_removed, output) = clean_up(&site, "--device eth0");
    assert!(!is_removed && output.contains("no gateway's"), "{output}");
    for _ in 0..2 {
        assert_eq!(clean_up(&site, ""), (true, String::new()));
    }
    let [used, _, unused] = [0, 1, 2].map(|index| &site.gateway_hosts[index]);
    assert_eq!(list_routing(used), list_routing(unused));
    assert!(!used.run("ip link").contains("pumice-plain"));
}

#[test]
fn gateway_reports_readiness_only_when_the_link_is_up() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.kill_gateway(0);
    site.router.run("ip link set link10 down");
    let path = site.get_path("notify.sock");
    let manager = std::os::unix::net::UnixDatagram::bind(&path).unwrap();
    manager.set_nonblocking(true).unwrap();
    let is_notified = || {
        let mut buffer = [0; 100];
        manager.recv(&mut buffer).is_ok() && buffer.starts_with(b"READY=1")
    };
    let environment = format!("env NOTIFY_SOCKET={}", path.display());
    let command_line = format!("{environment} {PROGRAM} gateway --config 0.toml");
    let mut gateway = site.start_program(&site.gateway_hosts[0], &command_line);
    // Its wait for peers ends after 2 s, and it is isolated a second later. `/ready` must fail throughout.
    gateway.wait_for_output("admin API listening");
    wait_until("the gateway is isolated", || {
        let command_line =
            "curl --silent --write-out %{http_code} --unix-socket 0.sock http://localhost/ready";
        let output = (site.start_program(&site.gateway_hosts[0], command_line)).wait_for_success();
        assert!(output.ends_with("503"), "{output}");
        gateway
            .read_output()
            .contains("hears no endpoint and no peer")
    });
    assert!(!is_notified());
    site.router.run("ip link set link10 up");
    wait_until("the gateway sends READY=1", is_notified);
}

#[test]
fn error_names_the_permission_that_a_tun_device_needs() {
    if !pumice_testbed::check_requirements(&["unshare", "mount", "setpriv"]) {
        return;
    }
    let (host, directory) = (
        Namespace::try_create("host").unwrap(),
        tempfile::tempdir().unwrap(),
    );
    host.run("ip link set lo up");
    host.set_sysctl("net/ipv4/ip_forward", "1");
    host.run(&format!("{PROGRAM} init {}", directory.path().display()));
    let path = directory.path().join("gateway.toml");
    std::fs::write(
        &path,
        std::fs::read_to_string(&path).unwrap() + "\n[plain]\n",
    )
    .unwrap();
    // A private mount namespace, in which the device is read-only for a process without CAP_DAC_OVERRIDE.
    let replace_device = "mount -t tmpfs tmpfs /dev/net && mknod -m 400 /dev/net/tun c 10 200 &&";
    for (setup, capability, expected) in [
        (
            replace_device,
            "dac_override",
            "needs read and write access to /dev/net/tun: ",
        ),
        ("", "net_admin", "needs CAP_NET_ADMIN: "),
    ] {
        for (arguments, expected_code) in [
            ("gateway --config gateway.toml", 2),
            (
                "agent --gateway 127.0.0.1:7400 --route 192.0.2.0/24 --inner-address 192.0.0.9 --state-file state",
                1,
            ),
        ] {
            let script = format!(
                "{setup} exec setpriv --bounding-set -{capability} --inh-caps -{capability} {PROGRAM} {arguments}"
            );
            let mut process = host.spawn(
                std::process::Command::new("unshare")
                    .args(["--mount", "sh", "-c", &script])
                    .current_dir(&directory),
            );
            let (code, output) = (process.wait_for_exit().code(), process.read_output());
            assert!(
                code == Some(expected_code) && output.contains(expected),
                "{script}: {output}"
            );
        }
    }
}

/// The gateway's link is a veth, so the agent cannot tell the peers that it reaches from containers.
#[test]
fn agents_default_route_leaves_the_gateway_on_its_host_its_plain_peers() {
    let Some(mut site) = Site::start(&["nft"]) else {
        return;
    };
    site.kill_gateway(1);
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let host = &site.gateway_hosts[0];
    host.run("nft add table inet filter ; add chain inet filter input { type filter hook input priority 0 ; } ; add rule inet filter input ct state invalid drop");
    host.run("ip route add 10.9.1.0/24 via 10.9.10.1");
    let _agent = site.start_program(
        host,
        &format!("{PROGRAM} agent --state-file host.state --gateway 10.9.10.2:7400 --route 0.0.0.0/0 --route ::/0"),
    );
    wait_until("the agent's table exists", || {
        host.run("nft list tables").contains("pumice")
    });
    for (address, expected_ip) in std::iter::zip(SERVICES, PEER_IPS) {
        let connection = site.connect(address);
        assert_eq!(
            connection.observed_source.ip().to_canonical().to_string(),
            expected_ip
        );
    }
}
