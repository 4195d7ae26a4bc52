//! `[announce]` with BIRD and the files of `packaging/bird`.

use std::net::{IpAddr, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{
    Namespace, PauseWindow, Process, RoutingMonitor, check_requirements, expect_failure,
    repeat_after_pause, wait_for_value, wait_until,
};

use crate::failover_fixture::{ALL_GATEWAYS, FailoverTest, format_drop_policy};
use crate::fixture::{PROGRAM, assert_echoes};

/// Returns once the client has connections through all gateways.
fn start_test(keys: &str) -> Option<FailoverTest> {
    let mut test = FailoverTest::start(&format!("[announce]\n{keys}"))?;
    test.expect_gateways(&ALL_GATEWAYS);
    test.site.wait_for_bfd();
    test.connections = test.open_connections(&test.client);
    Some(test)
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
    repeat_after_pause(|| {
        if let Some(mut test) = start_test("") {
            test.run_process_faults();
        }
    });
}

/// A terminal signals the gateway and its watchdog alike. SIGHUP only reloads.
#[test]
fn gateway_is_withdrawn_at_each_signal_that_stops_it_and_not_at_sighup() {
    repeat_after_pause(|| {
        let Some(mut test) = start_test("") else {
            return;
        };
        let signal_both = |test: &FailoverTest, index, signal: &str| {
            let gateway = &test.site.gateways[&index];
            let (id, watchdog_id) = (gateway.get_id(), find_watchdog(gateway).unwrap());
            test.site.gateway_hosts[index].run(&format!("kill -s {signal} {id} {watchdog_id}"));
        };
        for (index, signal) in [(0, "INT"), (1, "TERM")] {
            test.expect_failover(index, |test| {
                signal_both(test, 2, "HUP");
                signal_both(test, index, signal);
            });
            test.site.start_gateway(index);
        }
    });
}

#[test]
fn power_loss_is_detected_by_bfd_and_not_by_the_hold_timer() {
    repeat_after_pause(|| {
        let Some(mut test) = start_test("") else {
            return;
        };
        let bird = test.site.router_bird.take().unwrap();
        wait_until("every BFD session has a timeout of 150 ms", || {
            let sessions = bird.run_command("show bfd sessions");
            sessions.matches("0.010    0.150").count() == ALL_GATEWAYS.len()
        });
        test.expect_failover(0, |test| test.site.cut_power(0));
        let protocols = bird.run_command("show protocols");
        assert!(protocols.contains("BFD session down"), "{protocols}");
    });
}

/// All BFD sessions of an interface send through one socket, whose default buffer has 212,992 bytes.
#[test]
fn packets_for_dead_gateways_do_not_fill_the_routers_bfd_socket() {
    let Some(mut test) = start_test("") else {
        return;
    };
    (0..2).for_each(|index| test.site.cut_power(index));
    test.expect_gateways(&[2]);
    test.site.router.run("ip neighbour flush all");
    let read_queue_length = || {
        let sockets = test.site.router.run("ss --udp --all --numeric --no-header");
        let lengths = sockets.lines().map(|line| {
            let send_queue = line.split_whitespace().nth(2).unwrap();
            send_queue.parse::<usize>().unwrap()
        });
        lengths.max().unwrap()
    };
    wait_until("a packet waits for ARP", || read_queue_length() > 0);
    // An unanswered resolution lasts 3 s.
    for _ in 0..15 {
        std::thread::sleep(Duration::from_millis(200));
        let length = read_queue_length();
        assert!(length < 16_384, "{length} bytes wait in a socket");
    }
}

#[test]
fn flood_withdraws_only_a_dead_gateway() {
    repeat_after_pause(|| {
        if let Some(mut test) = start_test("") {
            test.run_flood(80);
        }
    });
}

/// TCP's backoff makes heavy loss as long as a total one.
#[test]
fn known_issue_flood_that_drops_bgp_segments_for_20_s_withdraws_nothing() {
    let Some(test) = start_test("") else {
        return;
    };
    let monitor = RoutingMonitor::start(&test.site.router);
    test.drop_frames("oifname port2 tcp sport 179");
    std::thread::sleep(Duration::from_secs(20));
    expect_failure("a live gateway was withdrawn", || {
        let withdrawn = test.site.list_withdrawals(monitor);
        assert!(withdrawn.is_empty(), "a live gateway was withdrawn");
    });
}

#[test]
fn gateway_whose_bird_has_paused_is_withdrawn_only_once() {
    repeat_after_pause(|| {
        let Some(mut test) = start_test("") else {
            return;
        };
        let signal_bird = |test: &mut FailoverTest, index, signal| {
            let bird = test.site.gateway_birds.get_mut(&index).unwrap();
            bird.process.send_signal(signal);
        };
        for index in ALL_GATEWAYS {
            test.expect_failover(index, |test| signal_bird(test, index, Signal::STOP));
            signal_bird(&mut test, index, Signal::CONT);
            test.expect_gateways(&ALL_GATEWAYS);
            test.site.wait_for_bfd();
        }
        // A router that rejects the packets of a gateway's new session ends BGP when the old one times out.
        let output = (test.site.router_bird.as_ref().unwrap().process).read_output();
        assert!(!output.contains("mismatched remote id"), "{output}");
    });
}

#[test]
fn paused_bird_misses_no_route_of_a_rank_change_with_1000_prefixes() {
    const PREFIX_COUNT: usize = 1000;
    let prefixes = Vec::from_iter(
        (0..PREFIX_COUNT).map(|index| format!("198.18.{}.{}/32", index / 100, index % 100 * 2)),
    );
    let table = format!("[announce]\ntimeout = '60s'\nprefixes = {prefixes:?}");
    let Some(mut test) = FailoverTest::start(&table) else {
        return;
    };
    let (host, bird) = (
        &test.site.gateway_hosts[0],
        test.site.gateway_birds.get_mut(&0).unwrap(),
    );
    let wait_for_kernel_metric = |metric: u32| {
        wait_until("the kernel has every route", || {
            let routes = host.run("ip -4 route show table all");
            routes.matches(&format!("metric {metric} ")).count() == PREFIX_COUNT
        })
    };
    wait_for_kernel_metric(101);
    bird.process.send_signal(Signal::STOP);
    host.set_sysctl("net/ipv4/conf/eth0/forwarding", "0");
    wait_for_kernel_metric(104);
    bird.process.send_signal(Signal::CONT);
    wait_until("BIRD has every route", || {
        // Its periodic scan would repair the loss, but up to a minute later.
        let output = bird.process.read_output();
        assert!(!output.contains("dropped some netlink"), "{output}");
        (bird.run_command("show route table master4 where krt_metric = 4 count"))
            .contains(&format!("\n{PREFIX_COUNT} of "))
    });
}

/// FRR 8.4 follows the last notification for a prefix, whatever other routes the table has.
#[test]
fn last_route_notification_is_an_addition_after_a_demotion_and_a_deletion_after_sigkill() {
    let Some(mut test) = start_test("timeout = '60s'") else {
        return;
    };
    let monitor = RoutingMonitor::start(&test.site.gateway_hosts[0]);
    let wait_for_notification = |prefix: &str, text: &str| {
        wait_until(&format!("the last notification has {text:?}"), || {
            let output = monitor.read_changes();
            (output
                .lines()
                .rfind(|line| line.contains("192.0.2.1 dev pumice-route0 table 74")))
            .is_some_and(|line| line.starts_with(prefix) && line.contains(text))
        });
    };
    test.site.gateway_hosts[0].set_sysctl("net/ipv4/conf/eth0/forwarding", "0");
    wait_for_notification("192.0.2.1", "metric 104");
    test.signal_gateway(0, Signal::KILL);
    wait_for_notification("Deleted", "metric 104");
}

#[test]
fn router_prefers_each_rank_to_the_next() {
    if let Some(mut test) = start_test("") {
        test.run_rank_order();
    }
}

#[test]
fn draining_gateway_keeps_its_flows_while_no_peer_forwards() {
    if let Some(mut test) = start_test("") {
        test.run_drain_beside_failed_peers();
    }
}

/// The backend prefers the ready gateways. An XDP program forwards for them despite their firewall.
#[cfg(not(feature = "xdp"))]
#[test]
fn known_issue_greeting_passes_a_draining_gateway_while_no_peer_forwards() {
    const MESSAGE: &str = "a greeting took over 1 s";
    let Some(mut test) = start_test("") else {
        return;
    };
    test.start_drain_beside_failed_peers();
    let service = test.services[1];
    let is_greeting_late = |_| {
        let stream = test.client.call(|| TcpStream::connect(service)).unwrap();
        (stream.set_read_timeout(Some(Duration::from_secs(1)))).unwrap();
        pumice_testbed::retry_on_interrupt(|| stream.peek(&mut [0])).is_err()
    };
    let has_late_greeting = (0..20).any(is_greeting_late);
    expect_failure(MESSAGE, || assert!(!has_late_greeting, "{MESSAGE}"));
}

/// A rolling restart that includes BIRD has this state, since `/ready` does not show the BGP session.
#[test]
fn draining_gateway_keeps_its_flows_until_a_ready_peer_has_a_bgp_session() {
    let Some(mut test) = start_test("") else {
        return;
    };
    test.enable_long_drains();
    test.site.gateway_birds.retain(|&index, _| index == 0);
    test.expect_gateways(&[0]);
    assert!(test.fetch_page(1, "/ready").starts_with("HTTP/1.1 200"));
    test.start_drain(0);
    test.expect_gateways(&[0]);
    assert_echoes(&test.open_connections(&test.client));
    test.site.start_bird(1);
    test.expect_gateways(&[1]);
}

#[test]
fn router_prefers_a_gateway_of_its_zone_only_while_that_has_the_first_rank() {
    let Some(mut test) = start_test("") else {
        return;
    };
    test.enable_long_drains();
    let bird = test.site.router_bird.as_ref().unwrap();
    bird.edit_config("ZONE_GATEWAYS = 10.1.0.0/16", "ZONE_GATEWAYS = 10.1.1.2/32");
    test.expect_gateways(&[0]);
    test.site.gateway_hosts[0].run(&format_drop_policy("ip6"));
    test.expect_gateways(&[1, 2]);
    test.site.gateway_hosts[0].run("nft flush ruleset");
    test.expect_gateways(&[0]);
    test.start_drain(0);
    test.expect_gateways(&[1, 2]);
}

/// The gateways of a sample of flows before a failure of gateway `index`, during it, and after its return.
fn sample_failure_and_return(test: &mut FailoverTest, index: usize) -> [Vec<Option<usize>>; 3] {
    let before = test.expect_gateways(&ALL_GATEWAYS);
    test.signal_gateway(index, Signal::STOP);
    let survivors = Vec::from_iter(ALL_GATEWAYS.into_iter().filter(|&other| other != index));
    let during = test.expect_gateways(&survivors);
    test.signal_gateway(index, Signal::CONT);
    [before, during, test.expect_gateways(&ALL_GATEWAYS)]
}

#[test]
fn returning_gateway_takes_only_an_equal_share_and_no_flow_moves_between_others() {
    repeat_after_pause(|| {
        let Some(mut test) = start_test("") else {
            return;
        };
        let window = PauseWindow::open();
        let [_, during, after] = sample_failure_and_return(&mut test, 0);
        let moves = during.iter().zip(&after).filter(|(old, new)| old != new);
        let targets = Vec::from_iter(moves.map(|(_, new)| *new));
        window.assert_or_repeat(
            targets.iter().all(|&target| target == Some(0))
                && targets.len() < after.len() * 45 / 100,
            &format!("of {} flows, these moved: {targets:?}", after.len()),
        );
    });
}

#[test]
fn known_issue_returning_gateway_takes_only_its_former_flows() {
    let Some(mut test) = start_test("") else {
        return;
    };
    expect_failure("other flows have moved", || {
        // The buckets of the first gateway to fail may happen to be the ones that Linux returns.
        for index in ALL_GATEWAYS {
            let [before, _, after] = sample_failure_and_return(&mut test, index);
            assert!(before == after, "other flows have moved");
        }
    });
}

#[test]
fn gateway_that_cannot_forward_is_the_last_resort() {
    repeat_after_pause(|| {
        if let Some(mut test) = start_test("") {
            test.run_forwarding_faults();
        }
    });
}

#[test]
fn gateway_whose_link_is_down_loses_its_flows_until_it_returns() {
    repeat_after_pause(|| {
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
    });
}

#[test]
fn reloads_of_bird_and_a_restart_of_the_route_copier_move_nothing() {
    repeat_after_pause(|| {
        let Some(mut test) = start_test("") else {
            return;
        };
        // After a failover and a return, the buckets differ from those of a new group.
        test.expect_failover(0, |test| test.signal_gateway(0, Signal::KILL));
        test.site.start_gateway(0);
        let window = PauseWindow::open();
        let before = test.expect_gateways(&ALL_GATEWAYS);
        test.site.route_copier = None;
        let site = &test.site;
        let monitor = RoutingMonitor::start(&site.router);
        let mut copier = site.start_pumice(&site.router, "resilient-routes");
        for _ in 0..5 {
            for bird in site.gateway_birds.values().chain(&site.router_bird) {
                let output = bird.run_command("configure");
                assert!(output.contains("Reconfigured"), "{output}");
            }
            assert_echoes(&test.open_connections(&test.client));
        }
        copier.wait_for_output("copying routes");
        let changes = monitor.stop(&site.router);
        window.assert_or_repeat(!changes.contains("192.0.2.1"), &changes);
        let is_unchanged = test.expect_gateways(&ALL_GATEWAYS) == before;
        window.assert_or_repeat(is_unchanged, "flows have moved");

        // BIRD's own routes then carry the flows.
        copier.send_signal(Signal::TERM);
        copier.wait_for_success();
        assert_eq!(test.site.router.run("ip nexthop show"), "");
        test.expect_gateways(&ALL_GATEWAYS);
        test.site.cut_power(2);
        test.expect_gateways(&[0, 1]);
    });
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
    repeat_after_pause(|| {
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
    });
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
            == 4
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
    repeat_after_pause(|| {
        if let Some(mut test) = start_test("") {
            test.run_routing_faults();
        }
    });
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
