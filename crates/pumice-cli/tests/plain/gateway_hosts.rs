//! The addresses, routes and interfaces of the hosts of gateways and routers.

use std::time::{Duration, Instant};

use pumice_testbed::{Bird, Namespace, expect_failure, wait_until};

use crate::failover_fixture::{ALL_GATEWAYS, FailoverTest};
use crate::fixture::*;

/// Longer than BIRD's `connect retry time` and `error wait time` together.
const SESSION_TIMEOUT: Duration = Duration::from_secs(6);

/// Whether `condition` holds at some time within `timeout`.
pub fn poll_condition(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    true
}

/// Assigns `address` to `eth0` again. If it `is_tentative`, its duplicate address detection outlasts the test.
fn reassign_address(host: &Namespace, address: &str, is_tentative: bool) {
    host.set_sysctl("net/ipv6/conf/eth0/accept_dad", "1");
    host.set_sysctl("net/ipv6/conf/eth0/dad_transmits", "250");
    host.run(&format!("ip address delete {address} dev eth0"));
    let flag = if is_tentative { "" } else { "nodad" };
    host.run(&format!("ip address add {address} dev eth0 {flag}"));
}

/// The number of gateways from which the router's BIRD has a route to the service of IP `version`.
fn count_routes(test: &FailoverTest, version: u8) -> usize {
    let ip = test.get_service_ips()[usize::from(version == 6)];
    let bird = test.site.router_bird.as_ref().unwrap();
    let command = format!("show route table gateway_routes{version} where net.ip = {ip}");
    bird.run_command(&command).matches("\tvia ").count()
}

fn wait_for_routes(test: &FailoverTest, version: u8, expected: usize) {
    wait_until("the router has the expected routes", || {
        count_routes(test, version) == expected
    });
}

/// Calls `restart_bird` while `address` of the host that `get_host` returns is tentative, and then makes it valid.
fn check_tentative_address(
    get_host: fn(&FailoverTest) -> &Namespace,
    address: &str,
    restart_bird: fn(&mut FailoverTest),
) {
    const MESSAGE: &str = "an IPv6 route is missing";
    let Some(mut test) = FailoverTest::start("[announce]") else {
        return;
    };
    wait_for_routes(&test, 6, ALL_GATEWAYS.len());
    // A session that restarts by chance, as after a pause of its BIRD, repairs its routes.
    let has_routes = (0..5).all(|_| {
        reassign_address(get_host(&test), address, true);
        restart_bird(&mut test);
        wait_for_routes(&test, 4, ALL_GATEWAYS.len());
        test.site.wait_for_bfd();
        // A session's IPv6 update directly follows its IPv4 update.
        std::thread::sleep(Duration::from_millis(500));
        reassign_address(get_host(&test), address, false);
        poll_condition(SESSION_TIMEOUT, || {
            count_routes(&test, 6) == ALL_GATEWAYS.len()
        })
    });
    expect_failure(MESSAGE, || assert!(has_routes, "{MESSAGE}"));
}

#[test]
fn known_issue_gateway_announces_ipv6_once_its_address_is_no_longer_tentative() {
    check_tentative_address(
        |test| &test.site.gateway_hosts[0],
        "fd01:1::2/64",
        |test| {
            test.site.gateway_birds.remove(&0);
            wait_for_routes(test, 4, ALL_GATEWAYS.len() - 1);
            test.site.start_bird(0);
        },
    );
}

#[test]
fn known_issue_router_accepts_ipv6_once_its_address_is_no_longer_tentative() {
    check_tentative_address(
        |test| &test.site.router,
        "fd01:1::1/64",
        |FailoverTest { site, .. }| {
            site.router_bird = None;
            // A gateway's former BFD session would end its new BGP session.
            site.gateway_birds.clear();
            ALL_GATEWAYS
                .into_iter()
                .for_each(|index| site.start_bird(index));
            site.router_bird = Some(Bird::start_router(&site.router, site.get_directory()));
        },
    );
}

#[test]
fn known_issue_announced_ipv6_prefix_does_not_loop_without_an_ipv6_service() {
    const MESSAGE: &str = "the gateway returns the packet to the router";
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let config = "listen = '10.9.12.2:7400'
        admin = 'unix:2.sock'
        cache.capacity = 1000
        services = [{ name = 'web', address = '192.0.2.1:80', access = 'public' }]
        [plain]
        [announce]
        prefixes = ['192.0.2.0/28', '2001:db8:2::/64']";
    site.gateways.clear();
    site.start_edited_gateway(2, |_| config.into());
    let host = &site.gateway_hosts[2];
    host.set_sysctl("net/ipv4/conf/all/rp_filter", "0");
    let is_returned = |destination: &str, source: &str| {
        let mut lookup = host.start(&format!(
            "ip route get {destination} from {source} iif eth0"
        ));
        lookup.wait_for_exit().success() && lookup.read_output().contains("dev eth0")
    };
    wait_until("both prefixes are announced", || {
        let routes = host.run("ip route show table all");
        routes.matches("table 74").count() == 4
    });
    wait_until("the gateway discards an unused IPv4 address", || {
        !is_returned("192.0.2.9", PEER_IPS[0])
    });
    let is_discarded = poll_condition(Duration::from_secs(2), || {
        !is_returned("2001:db8:2::9", PEER_IPS[1])
    });
    expect_failure(MESSAGE, || assert!(is_discarded, "{MESSAGE}"));
}

/// The test does the work of FRR's `ip import-table`, with which zebra copies a table's routes to the main one.
#[test]
fn known_issue_gateway_with_frr_reaches_a_client_in_an_announced_prefix() {
    const MESSAGE: &str = "the client's packets are routed to the discarding device";
    const FRR_FILE: &str = include_str!("../../../../packaging/frr/gateway.conf");
    let Some(site) = Site::start_with(&[], "[announce]\nprefixes = ['192.0.2.0/28']") else {
        return;
    };
    let host = &site.gateway_hosts[0];
    let list_announced_routes = || host.run("ip -4 route show table all root 192.0.2.0/28");
    wait_until("the prefix is announced", || {
        list_announced_routes().contains("dev pumice-route0 table 74")
    });
    let is_client_reachable = || host.run("ip route get 192.0.2.7").contains("dev eth0");
    assert!(is_client_reachable(), "the control has failed");
    if FRR_FILE.lines().any(|line| line == "ip import-table 74") {
        host.run("ip route add 192.0.2.0/28 dev pumice-route0 metric 20");
    }
    expect_failure(MESSAGE, || assert!(is_client_reachable(), "{MESSAGE}"));
}

#[test]
fn cleanup_removes_the_routing_of_a_deleted_device() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.kill_gateway(0);
    let [used, _, unused] = [0, 1, 2].map(|index| &site.gateway_hosts[index]);
    let list_routing = |host: &Namespace| {
        ["route show table all proto static", "rule"]
            .map(|command| [4, 6].map(|version| host.run(&format!("ip -{version} {command}"))))
    };
    used.run("ip link delete pumice-plain");
    assert_ne!(list_routing(used), list_routing(unused));
    (site.start_program(used, &format!("{PROGRAM} gateway cleanup"))).wait_for_success();
    assert_eq!(list_routing(used), list_routing(unused));
}

/// RFC 6666 reserves that prefix for this purpose.
#[test]
fn known_issue_black_hole_for_the_discard_prefix_is_no_lost_default_route() {
    const MESSAGE: &str = "has lost its default route";
    let Some(test) = FailoverTest::start("[floating]\nnext_hops = ['10.1.1.128/28']") else {
        return;
    };
    test.wait_for_backend();
    wait_until("the gateway has the first rank", || {
        (test.fetch_page(0, "/metrics")).contains("failover_rank 1.0")
    });
    // The second gateway shows when the gateways have read their routes again.
    test.site.gateway_hosts[0].run("ip -6 route add blackhole 100::/64");
    test.site.gateway_hosts[1].run("ip -6 route delete default");
    let has_failure = |index| test.fetch_page(index, "/ready").contains(MESSAGE);
    wait_until("the second gateway names its route", || has_failure(1));
    let is_demoted = poll_condition(Duration::from_secs(5), || has_failure(0));
    expect_failure(MESSAGE, || assert!(!is_demoted, "the gateway {MESSAGE}"));
}

/// GRO runs on the bridge's member, before the program, and leaves a partial checksum.
#[cfg(feature = "xdp")]
#[test]
fn known_issue_generic_xdp_forwards_segments_that_gro_has_merged() {
    use std::io::{Read, Write};

    const MESSAGE: &str = "the gateway has dropped a valid segment";
    let Some(mut site) = Site::start(&["ethtool"]) else {
        return;
    };
    site.gateways.clear();
    for command in [
        "address flush dev eth0",
        "link add name bridge0 up type bridge",
        "link set eth0 master bridge0",
        "address add 10.9.12.2/24 dev bridge0",
        "route replace default via 10.9.12.1",
    ] {
        site.gateway_hosts[2].run(&format!("ip {command}"));
    }
    site.start_edited_gateway(2, |config| {
        config.replace(r#"["eth0"]"#, "['bridge0']\nxdp.generic = true")
    });
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let mut stream = site.connect(SERVICES[0]).stream;
    let mut has_drop = |gro: &str, request_count: usize| {
        site.gateway_hosts[2].run(&format!("ethtool --offload eth0 gro {gro}"));
        (0..request_count).any(|_| {
            // The router splits the request in two segments, which one NAPI poll receives.
            let mut request = [7; 2000];
            stream.write_all(&request).unwrap();
            stream.read_exact(&mut request).unwrap();
            site.sum_counter("drop.bad_checksum") > 0
        })
    };
    assert!(!has_drop("off", 20), "the control has failed");
    let has_drop = has_drop("on", 200);
    expect_failure(MESSAGE, || assert!(!has_drop, "{MESSAGE}"));
}
