//! `[announce]` with BIRD and the files of `packaging/bird`.

use std::net::{IpAddr, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, Process, check_requirements, wait_for_value, wait_until};

use crate::failover_fixture::{ALL_GATEWAYS, FailoverTest};
use crate::fixture::{PROGRAM, SERVICES, assert_echoes};

/// Returns once the client has connections through all gateways.
fn start_test(keys: &str) -> Option<FailoverTest> {
    let mut test = FailoverTest::start(&format!("[announce]\n{keys}"))?;
    test.expect_gateways(&ALL_GATEWAYS);
    test.site.wait_for_bfd();
    test.connections = test.open_connections(&test.client);
    Some(test)
}

/// Runs `action`, and returns the lines of `ip monitor route` meanwhile that contain `pattern`.
fn record_route_changes(host: &Namespace, pattern: &str, action: impl FnOnce()) -> Vec<String> {
    let monitor = host.start("ip monitor route");
    let wait_for_marker = |marker: &str| {
        wait_until("the monitor prints the marker", || {
            host.run(&format!("ip route add blackhole {marker}"));
            host.run(&format!("ip route delete {marker}"));
            monitor.read_output().contains(marker)
        });
    };
    wait_for_marker("198.18.0.1");
    action();
    wait_for_marker("198.18.0.2");
    let output = monitor.read_output();
    Vec::from_iter((output.lines().filter(|line| line.contains(pattern))).map(String::from))
}

/// The process id of the child of `gateway`, if it has one.
fn find_watchdog(gateway: &Process) -> Option<String> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", gateway.get_id())).unwrap();
    threads.flatten().find_map(|thread| {
        let children = std::fs::read_to_string(thread.path().join("children")).ok()?;
        children.split_whitespace().next().map(String::from)
    })
}

#[test]
fn only_the_flows_of_a_dead_stopped_or_draining_gateway_move() {
    if let Some(mut test) = start_test("") {
        test.run_process_faults();
    }
}

#[test]
fn power_loss_is_detected_by_bfd_and_not_by_the_hold_timer() {
    let Some(mut test) = start_test("") else {
        return;
    };
    let bird = test.site.router_bird.take().unwrap();
    let sessions = bird.run_command("show bfd sessions");
    assert_eq!(sessions.matches("0.050    2.000").count(), 3, "{sessions}");
    test.expect_failover(0, |test| test.site.cut_power(0));
    let protocols = bird.run_command("show protocols");
    assert!(protocols.contains("BFD session down"), "{protocols}");
}

#[test]
fn default_timers_detect_a_power_loss_and_a_stopped_process() {
    let Some(mut test) = FailoverTest::start_with("[announce]", SERVICES) else {
        return;
    };
    test.expect_gateways(&ALL_GATEWAYS);
    test.connections = test.open_connections(&test.client);
    let bird = test.site.router_bird.take().unwrap();
    wait_until("every BFD session has a timeout of 150 ms", || {
        let sessions = bird.run_command("show bfd sessions");
        sessions.matches("0.050    0.150").count() == ALL_GATEWAYS.len()
    });
    test.site.cut_power(0);
    test.expect_gateways(&[1, 2]);
    test.signal_gateway(1, Signal::STOP);
    test.expect_gateways(&[2]);
}

#[test]
fn gateway_that_cannot_forward_is_the_last_resort() {
    if let Some(mut test) = start_test("") {
        test.run_forwarding_faults();
    }
}

#[test]
fn gateway_whose_link_is_down_loses_its_flows_until_it_returns() {
    let Some(mut test) = start_test("") else {
        return;
    };
    test.expect_failover(1, |test| test.site.set_link_state(1, false));
    wait_until(
        "the gateway names the link, also once it is isolated",
        || {
            let response = test.fetch_page(1, "/ready");
            assert!(response.contains("the link of eth0 is down"), "{response}");
            response.contains("hears no endpoint and no peer")
        },
    );
    test.site.set_link_state(1, true);
    test.expect_gateways(&ALL_GATEWAYS);
}

#[test]
fn reloads_of_bird_and_a_restart_of_the_route_copier_move_nothing() {
    let Some(mut test) = start_test("") else {
        return;
    };
    // After a failover and a return, the buckets differ from those of a new group.
    test.expect_failover(0, |test| test.signal_gateway(0, Signal::KILL));
    test.site.start_gateway(0);
    let before = test.expect_gateways(&ALL_GATEWAYS);
    test.site.route_copier = None;
    let site = &test.site;
    let mut copier = None;
    let changes = record_route_changes(&site.router, "192.0.2.1", || {
        copier = Some(site.start_pumice(&site.router, "resilient-routes"));
        for _ in 0..5 {
            for bird in site.gateway_birds.values().chain(&site.router_bird) {
                let output = bird.run_command("configure");
                assert!(output.contains("Reconfigured"), "{output}");
            }
            assert_echoes(&test.open_connections(&test.client));
        }
        copier.as_mut().unwrap().wait_for_output("copying routes");
    });
    assert_eq!(changes, [""; 0]);
    assert!(test.expect_gateways(&ALL_GATEWAYS) == before);

    // BIRD's own routes then carry the flows.
    copier.as_mut().unwrap().send_signal(Signal::TERM);
    copier.unwrap().wait_for_success();
    assert_eq!(test.site.router.run("ip nexthop show"), "");
    test.expect_gateways(&ALL_GATEWAYS);
    test.site.cut_power(2);
    test.expect_gateways(&[0, 1]);
}

#[test]
fn packets_for_an_unused_announced_address_reach_a_gateway_once() {
    let Some(test) = start_test("prefixes = ['192.0.2.0/28', '2001:db8:2::/64']") else {
        return;
    };
    let router = &test.site.router;
    router.run("nft add table inet test ; add counter inet test transits ; add chain inet test forward { type filter hook forward priority 0 ; }");
    router.run("nft add rule inet test forward th dport 9 counter name transits");
    // The first two are unused, and the others have only a TCP service.
    let destinations = [
        "192.0.2.9:9",
        "[2001:db8:2::9]:9",
        "192.0.2.1:9",
        "[2001:db8:2::1]:9",
    ];
    let socket = test
        .client
        .call(|| std::net::UdpSocket::bind("[::]:0"))
        .unwrap();
    for destination in destinations {
        socket.send_to(b"x", destination).unwrap();
    }
    for destination in &destinations[..2] {
        // This ends before the SYN is sent again.
        let connect =
            || TcpStream::connect_timeout(&destination.parse().unwrap(), Duration::from_millis(20));
        let error = test.client.call(connect).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
    }
    assert_echoes(&test.connections);
    let counter = router.run("nft list counter inet test transits");
    assert!(counter.contains("packets 6 "), "{counter}");
}

#[test]
fn client_on_the_gateways_subnet_is_not_redirected_to_one_gateway() {
    let Some(mut test) = start_test("") else {
        return;
    };
    let client = test.site.add_switch_host(100);
    client.set_sysctl("net/ipv4/conf/eth0/accept_redirects", "1");
    client.run("nft add table inet test ; add counter inet test redirects ; add chain inet test input { type filter hook input priority 0 ; }");
    client.run("nft add rule inet test input icmp type redirect counter name redirects");
    client.run("nft add rule inet test input icmpv6 type nd-redirect counter name redirects");
    test.connections = test.open_connections(&client);
    test.expect_failover(0, |test| test.signal_gateway(0, Signal::KILL));
    let counter = client.run("nft list counter inet test redirects");
    assert!(counter.contains("packets 0 "), "{counter}");
}

#[test]
fn announced_prefixes_follow_the_configuration() {
    let Some(mut test) = start_test("") else {
        return;
    };
    let [egress_ip, unused_ip] =
        ["203.0.113.17", "192.0.2.9"].map(|ip| ip.parse::<IpAddr>().unwrap());
    test.site.wait_for_gateways(egress_ip, &[]);
    let rule = "egress = [{ inner = '10.0.0.0/24', public = '203.0.113.16/28' }]\n[plain]";
    test.reload_gateways("[plain]", rule);
    test.site.wait_for_gateways(egress_ip, &ALL_GATEWAYS);
    test.site.wait_for_gateways(unused_ip, &[]);
    test.reload_gateways(
        "[announce]",
        "[announce]\nprefixes = ['192.0.2.0/28', '2001:db8:2::/64']",
    );
    test.site.wait_for_gateways(unused_ip, &ALL_GATEWAYS);
    test.site.wait_for_gateways(egress_ip, &[]);
    test.expect_gateways(&ALL_GATEWAYS);
}

#[test]
fn routes_return_after_the_loss_of_the_watchdog_or_its_device() {
    // The replacement of a stopped watchdog does not depend on this timeout.
    let Some(test) = start_test("timeout = '60s'") else {
        return;
    };
    let (host, gateway) = (&test.site.gateway_hosts[0], &test.site.gateways[&0]);
    let has_routes = || {
        host.run("ip route show table all")
            .matches("table 74")
            .count()
            == 2
    };
    let first_id = find_watchdog(gateway).unwrap();
    for signal in ["HUP", "INT", "TERM"] {
        host.run(&format!("kill -s {signal} {first_id}"));
    }
    for command in [
        "ip route flush table 74",
        "ip link set pumice-route0 down",
        "ip link delete pumice-route0",
    ] {
        host.run(command);
        wait_until("the routes are restored", has_routes);
    }
    assert_eq!(find_watchdog(gateway), Some(first_id));
    for command in ["kill -s KILL ID", "kill -s STOP ID"] {
        let old_id = find_watchdog(gateway).unwrap();
        host.run(&command.replace("ID", &old_id));
        wait_for_value("another watchdog runs", || {
            find_watchdog(gateway).filter(|id| *id != old_id)
        });
        wait_until("the routes are restored", has_routes);
    }
    host.run("ip link delete pumice-probe0");
    wait_until("the probe has a device again", || {
        host.run("ip route").contains("192.0.0.8 dev pumice-probe")
    });
    test.expect_gateways(&ALL_GATEWAYS);
}

#[test]
fn loss_of_one_of_40_next_hops_moves_only_its_flows() {
    const FLOW_COUNT: usize = 4000;
    if !check_requirements(&[]) {
        return;
    }
    let router = Namespace::create("router");
    let _gateways = router.add_host("gateways", 1);
    pumice_testbed::apply_router_sysctls(&router);
    let _copier = router.start(&format!("{PROGRAM} resilient-routes --table 7"));
    for (destination, subnet) in [("192.0.2.1", "10.9.1."), ("2001:db8::1", "fd09:1::")] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let lookups = (0..FLOW_COUNT).map(|port| {
            format!(
                "route get {destination} ipproto tcp sport {} dport 80\n",
                10_000 + port
            )
        });
        std::fs::write(&file, String::from_iter(lookups)).unwrap();
        let find_next_hops = |lost_number| {
            let numbers = Vec::from_iter((2..42).filter(|&number| number != lost_number));
            let hops = numbers
                .iter()
                .map(|number| format!(" nexthop via {subnet}{number}"));
            router.run(&format!(
                "ip route replace {destination} table 7{}",
                String::from_iter(hops)
            ));
            wait_until("the route is copied", || {
                let routes = router.run("ip -oneline route show table all proto 74");
                let route = routes.lines().find(|line| line.starts_with(destination));
                route.is_some_and(|route| route.matches("via").count() == numbers.len())
            });
            let routes = router.run(&format!("ip -oneline -batch {}", file.path().display()));
            let hops = routes
                .split(" via ")
                .skip(1)
                .map(|rest| rest.split(' ').next().unwrap());
            Vec::from_iter(hops.map(String::from))
        };
        for lost_number in [2, 11, 21] {
            let (before, after) = (find_next_hops(0), find_next_hops(lost_number));
            let moved = Vec::from_iter(before.iter().zip(&after).filter(|(old, new)| old != new));
            assert!(
                (FLOW_COUNT / 80..FLOW_COUNT / 20).contains(&moved.len()),
                "{}",
                moved.len()
            );
            assert!(
                moved
                    .iter()
                    .all(|(old, _)| **old == format!("{subnet}{lost_number}"))
            );
        }
    }
}

#[test]
fn gateway_without_a_default_route_or_its_address_loses_its_flows() {
    if let Some(mut test) = start_test("") {
        test.run_routing_faults();
    }
}

#[test]
fn gateway_still_reaches_a_host_in_an_announced_prefix() {
    // The router does not import the last prefix, which contains the backend.
    let Some(test) = start_test("prefixes = ['192.0.2.0/28', '2001:db8:2::/64', '10.9.2.0/24']")
    else {
        return;
    };
    assert!(
        test.site.gateway_hosts[0]
            .run("ip route show table 74")
            .contains("10.9.2.0/24")
    );
    assert_echoes(&test.connections);
}
