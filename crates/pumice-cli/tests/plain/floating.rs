//! `[floating]`, behind a Linux router without a routing protocol.

use std::net::IpAddr;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{repeat_after_pause, wait_for_value, wait_until};

use crate::failover_fixture::{ALL_GATEWAYS, FailoverTest};
use crate::fixture::assert_echoes;

const NEXT_HOP_COUNT: usize = 32;
const ON_LINK_SERVICES: [&str; 2] = ["10.1.1.200:80", "[fd01:1::200]:80"];

/// Returns once the client has connections through the next hops of all gateways.
fn start_with_next_hops() -> Option<FailoverTest> {
    let mut test =
        FailoverTest::start("[floating]\nnext_hops = ['10.1.1.128/27', 'fd01:1::100/123']")?;
    for (prefix, is_ipv4) in [("192.0.2.0/28", true), ("2001:db8:2::/64", false)] {
        let ips = (0..NEXT_HOP_COUNT).map(|index| match is_ipv4 {
            true => format!("10.1.1.{}", 128 + index),
            false => format!("fd01:1::{:x}", 0x100 + index),
        });
        let hops = String::from_iter(ips.clone().map(|ip| format!(" nexthop via {ip}")));
        test.site
            .router
            .run(&format!("ip route add {prefix}{hops}"));
        for ip in ips {
            // The router resolves a next hop only when it has a packet for it.
            let socket = test
                .site
                .router
                .call(|| std::net::UdpSocket::bind("[::]:0"))
                .unwrap();
            wait_until("the router has resolved the next hop", || {
                let _ = socket.send_to(b"", (ip.as_str(), 9));
                (test.site.list_neighbor_gateways()).contains_key(&ip.parse().unwrap())
            });
        }
    }
    test.expect_gateways(&ALL_GATEWAYS);
    test.connections = test.open_connections(&test.client);
    Some(test)
}

/// Waits until the router resolves `ip` to a running gateway, and returns that gateway.
fn wait_for_owner(test: &FailoverTest, ip: IpAddr) -> usize {
    wait_for_value("a running gateway has the address", || {
        let owner = test.site.list_neighbor_gateways().remove(&ip);
        owner.filter(|index| test.site.gateways.contains_key(index))
    })
}

/// Keeps the router from repairing an entry by its own requests, so that only announcements do.
fn disable_unreachability_detection(test: &FailoverTest) {
    for version in ["ipv4", "ipv6"] {
        let key = format!("net/{version}/neigh/eth0/delay_first_probe_time");
        test.site.router.set_sysctl(&key, "3600");
    }
}

#[test]
fn only_the_flows_of_a_dead_stopped_or_draining_gateway_move() {
    repeat_after_pause(|| {
        if let Some(mut test) = start_with_next_hops() {
            disable_unreachability_detection(&test);
            test.run_process_faults();
        }
    });
}

#[test]
fn flood_withdraws_only_a_dead_gateway() {
    repeat_after_pause(|| {
        if let Some(mut test) = start_with_next_hops() {
            test.run_flood(90);
        }
    });
}

#[test]
fn router_prefers_each_rank_to_the_next() {
    if let Some(mut test) = start_with_next_hops() {
        test.run_rank_order();
    }
}

#[test]
fn gateway_that_cannot_forward_is_the_last_resort() {
    repeat_after_pause(|| {
        if let Some(mut test) = start_with_next_hops() {
            test.run_forwarding_faults();
        }
    });
}

#[test]
fn gateway_that_cannot_receive_or_has_no_link_loses_its_addresses() {
    repeat_after_pause(|| {
        let Some(mut test) = start_with_next_hops() else {
            return;
        };
        disable_unreachability_detection(&test);
        test.expect_failover(0, |test| test.drop_frames("oifname port2"));
        test.site.switch.run("nft flush ruleset");
        test.expect_failover(1, |test| test.site.set_link_state(1, false));
        test.site.set_link_state(1, true);
        test.expect_gateways(&ALL_GATEWAYS);
    });
}

#[test]
fn partition_between_gateways_breaks_no_flow_and_heals() {
    let Some(test) = start_with_next_hops() else {
        return;
    };
    let before = test.expect_gateways(&ALL_GATEWAYS);
    test.drop_frames("iifname port2 oifname != port1");
    test.drop_frames("oifname port2 iifname != port1");
    let all_addresses = format!(
        "pumice_failover_floating_addresses {}.0\n",
        2 * NEXT_HOP_COUNT
    );
    wait_until("the isolated gateway owns every address", || {
        test.fetch_page(0, "/metrics").contains(&all_addresses)
    });
    assert_echoes(&test.connections);
    test.site.switch.run("nft flush ruleset");
    wait_until("every flow is back at its gateway", || {
        test.expect_gateways(&ALL_GATEWAYS) == before
    });
}

#[test]
fn failover_reaches_a_router_that_ignores_announcements_and_loses_half_of_its_frames() {
    repeat_after_pause(|| {
        let Some(mut test) = start_with_next_hops() else {
            return;
        };
        disable_unreachability_detection(&test);
        let router = &test.site.router;
        router.set_sysctl("net/ipv4/conf/eth0/drop_gratuitous_arp", "1");
        router.set_sysctl("net/ipv6/conf/eth0/drop_unsolicited_na", "1");
        router.run("nft add table netdev test ; add chain netdev test input { type filter hook ingress device eth0 priority 0 ; }");
        router.run("nft add rule netdev test input meta protocol arp numgen random mod 2 0 drop");
        router.run(
        "nft add rule netdev test input icmpv6 type nd-neighbor-solicit numgen random mod 2 0 drop",
    );
        test.expect_failover(0, |test| test.site.cut_power(0));
    });
}

#[test]
fn service_addresses_on_the_link_need_no_route_and_outlive_each_owner() {
    let Some(mut test) = FailoverTest::start_with("[floating]", ON_LINK_SERVICES) else {
        return;
    };
    test.connections = test.open_connections(&test.client);
    let neighbor = test.site.add_switch_host(100);
    test.connections.extend(test.open_connections(&neighbor));
    disable_unreachability_detection(&test);
    for ip in test.get_service_ips() {
        let owner = wait_for_owner(&test, ip);
        test.site.cut_power(owner);
        wait_for_owner(&test, ip);
        assert_echoes(&test.connections);
    }
    // The last gateway answers a router that has forgotten the addresses, and its unicast probes.
    test.site.router.run("ip neighbour flush dev eth0");
    assert_echoes(&test.open_connections(&test.client));
    for ip in test.get_service_ips() {
        let router = &test.site.router;
        let version = if ip.is_ipv4() { "ipv4" } else { "ipv6" };
        router.set_sysctl(&format!("net/{version}/neigh/eth0/mcast_solicit"), "0");
        router.run(&format!("ip neighbour change {ip} dev eth0 nud probe"));
        wait_until("the probe is answered", || {
            router
                .run(&format!("ip neighbour show {ip}"))
                .contains("REACHABLE")
        });
    }
}

/// The router ignores the periodic announcements, so only a new series of them can update its entry.
#[test]
fn owner_announces_its_changed_mac_address() {
    const MAC_PREFIX: &str = "02:00:00:00:01:0";
    /// Exceeds the series that follows the election.
    const SERIES_DURATION: Duration = Duration::from_secs(8);
    let Some(mut test) = FailoverTest::start_with("[floating]", ON_LINK_SERVICES) else {
        return;
    };
    test.connections = test.open_connections(&test.client);
    disable_unreachability_detection(&test);
    let (router, [ip, _]) = (&test.site.router, test.get_service_ips());
    router.set_sysctl("net/ipv4/conf/eth0/drop_gratuitous_arp", "1");
    std::thread::sleep(SERIES_DURATION);
    let mut changed_index = None;
    wait_until("the router has the new address", || {
        // A busy machine can move the address to another gateway.
        let owner = test.site.list_neighbor_gateways().remove(&ip);
        if let Some(index) = owner.filter(|&index| changed_index != Some(index)) {
            let command = format!("ip link set eth0 address {MAC_PREFIX}{index}");
            test.site.gateway_hosts[index].run(&command);
            changed_index = Some(index);
        }
        (router.run(&format!("ip neighbour show {ip}"))).contains(MAC_PREFIX)
    });
}

#[test]
fn floating_addresses_follow_the_configuration() {
    let Some(mut test) = FailoverTest::start_with("[floating]", ON_LINK_SERVICES) else {
        return;
    };
    // No connection is opened to the first address: the only backend could not take a second one from its port.
    test.wait_for_backend();
    let service = "{ name = 'web', address = '10.1.1.201:80', access = 'public' },";
    test.reload_gateways("services = [", &format!("services = [{service}"));
    test.services[0] = "10.1.1.201:80".parse().unwrap();
    assert_echoes(&test.open_connections(&test.client));

    test.reload_gateways("[floating]", "[floating]\nnext_hops = '10.7.0.0/28'");
    wait_until("the gateway names the prefix", || {
        (test.fetch_page(0, "/ready")).contains("10.7.0.0/28 is in no subnet")
    });
    // The former addresses stay in force.
    test.site.router.run("ip neighbour flush dev eth0");
    assert_echoes(&test.open_connections(&test.client));
}

#[test]
fn restarted_gateway_takes_over_from_all_others() {
    repeat_after_pause(|| {
        let Some(mut test) = start_with_next_hops() else {
            return;
        };
        test.expect_failover(0, |test| test.signal_gateway(0, Signal::KILL));
        test.site.start_gateway(0);
        for index in [1, 2] {
            test.site.cut_power(index);
        }
        test.expect_gateways(&[0]);
    });
}

#[test]
fn gateways_forward_no_packet_for_a_next_hop() {
    repeat_after_pause(|| {
        let Some(mut test) = start_with_next_hops() else {
            return;
        };
        for host in &test.site.gateway_hosts {
            host.run("nft add table inet test ; add chain inet test forward { type filter hook forward priority 0 ; } ; add rule inet test forward iifname eth0 oifname eth0 counter");
        }
        // The router answers each announcement's solicitation, at the next hop's address.
        test.expect_failover(0, |test| test.signal_gateway(0, Signal::STOP));
        test.signal_gateway(0, Signal::CONT);
        test.expect_gateways(&ALL_GATEWAYS);
        for host in &test.site.gateway_hosts {
            let rules = host.run("nft list ruleset");
            assert!(rules.contains("packets 0 "), "{rules}");
        }
    });
}

#[test]
fn gateway_without_a_default_route_or_its_address_loses_its_flows() {
    repeat_after_pause(|| {
        if let Some(mut test) = start_with_next_hops() {
            test.run_routing_faults();
        }
    });
}

#[test]
fn gateway_that_is_cut_off_only_from_the_router_loses_its_addresses() {
    repeat_after_pause(|| {
        let Some(mut test) = start_with_next_hops() else {
            return;
        };
        disable_unreachability_detection(&test);
        test.expect_failover(0, |test| test.drop_frames("iifname port2 oifname port1"));
        wait_until("the gateway names the router", || {
            (test.fetch_page(0, "/ready")).contains("no default router on eth0 answers")
        });
    });
}

#[test]
fn gateway_is_not_ready_before_it_can_claim_an_address() {
    let Some(test) = FailoverTest::start_with("[floating]\ntimeout = '60s'", ON_LINK_SERVICES)
    else {
        return;
    };
    test.wait_for_backend();
    wait_until("the gateway is ready but for its listening", || {
        let response = test.fetch_page(0, "/ready");
        assert!(response.starts_with("HTTP/1.1 503"), "{response}");
        response.contains("starting\nthe gateway is listening for its peers on eth0")
    });
}

#[test]
fn draining_gateway_keeps_its_addresses_while_no_peer_forwards() {
    if let Some(mut test) = start_with_next_hops() {
        test.run_drain_beside_failed_peers();
    }
}
