//! An idle device behind a filtering NAT, whose gateways restart and are then replaced.

use pumice_sim::{Micros, NatKind, SECOND, TestCluster};

use crate::migration::open_translated_flows;

/// Whether a flow outlives a restart after `idle_time`, and a replacement of all gateways `gap` later.
fn survives_replacement(is_ipv6: bool, idle_time: Micros, gap: Micros) -> bool {
    let mut cluster = TestCluster::new();
    cluster.is_underlay_ipv6 = is_ipv6;
    let gateways = cluster.add_gateways::<3>();
    let flow = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1)[0];
    cluster.run_for(idle_time);
    let gateways = gateways.map(|gateway| cluster.restart_gateway(gateway));
    cluster.run_for(gap);
    cluster.add_gateways::<3>();
    cluster.run_for(2 * SECOND);
    for gateway in gateways {
        cluster.kill(gateway);
    }
    cluster.update_membership();
    cluster.send(flow.opener, b"last request");
    cluster.run_for(30 * SECOND);
    (cluster.get_flow(flow.acceptor).received).ends_with(b"last request")
}

/// Over IPv6, every second keepalive asks for no reply, so it cannot show that the gateway has lost the device's watch.
#[test]
#[should_panic(expected = "the device has missed the new gateways")]
fn known_issue_one_keepalive_after_a_restart_renews_the_list_watch_over_ipv6() {
    let interval = TestCluster::new().agent_config.nat_keepalive_interval;
    let interval = interval.as_micros() as Micros;
    for idle_time in [interval * 7 / 2, interval * 9 / 2] {
        let gap = interval + 2 * SECOND;
        assert!(survives_replacement(false, idle_time, gap));
        assert!(survives_replacement(true, idle_time, gap + interval));
        assert!(
            survives_replacement(true, idle_time, gap),
            "the device has missed the new gateways: idle_time = {idle_time} µs"
        );
    }
}
