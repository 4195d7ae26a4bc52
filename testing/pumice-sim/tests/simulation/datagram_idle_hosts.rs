//! The first datagrams of a host that has sent none since a gateway died.

use std::time::Duration;

use pumice_sim::{Micros, SECOND};
use pumice_testbed::expect_failure;
use pumice_wire::build_datagram_packet;

use crate::datagram_site::*;

const FLOW_COUNT: u16 = 12;

/// Returns how many of the datagrams are lost that an idle host sends `delay` after a gateway's death.
fn count_lost_datagrams(seed: u64, heartbeat_period: Duration, delay: Micros) -> usize {
    let mut site = DatagramSite::new(seed);
    site.cluster.gateway_config.heartbeat_period = heartbeat_period;
    let (mut site, gateways, host) = site.start_default();
    site.cluster.run_for(20 * SECOND);
    let send_burst = |site: &mut DatagramSite| {
        let peer = get_peer_address(0, 7000);
        for port in (5000..).take(FLOW_COUNT.into()) {
            let flow = create_udp_flow(site.get_socket_address(host, peer.ip, port), peer);
            site.send_from_host(host, build_datagram_packet(&flow, b"request"));
        }
        site.cluster.run_for(SECOND / 10);
        usize::from(FLOW_COUNT) - site.receive_packets(None).len()
    };
    assert_eq!(send_burst(&mut site), 0);
    site.cluster.run_for(2 * SECOND + seed * SECOND / 10);
    site.cluster.kill(gateways[seed as usize % 2]);
    site.cluster.run_for(delay);
    send_burst(&mut site)
}

#[test]
fn idle_host_avoids_a_gateway_that_has_been_dead_for_2_s() {
    for seed in 0..10 {
        let lost_count = count_lost_datagrams(seed, Duration::from_secs(1), 2 * SECOND);
        assert_eq!(lost_count, 0, "seed {seed}");
    }
}

#[test]
fn known_issue_idle_host_with_a_long_heartbeat_period_avoids_a_dead_gateway_within_2_s() {
    const MESSAGE: &str = "no datagram is lost";
    let lost_counts =
        (0..10).map(|seed| count_lost_datagrams(seed, Duration::from_secs(6), 2 * SECOND));
    let lost_count: usize = lost_counts.sum();
    expect_failure(MESSAGE, || assert_eq!(lost_count, 0, "{MESSAGE}"));
}
