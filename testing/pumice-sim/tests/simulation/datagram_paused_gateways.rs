//! A host's outbound datagrams while a paused gateway's XDP program forwards its TCP segments.

use pumice_sim::{FilterAction, Micros, SECOND, SERVER};
use pumice_testbed::expect_failure;
use pumice_wire::build_datagram_packet;

use crate::datagram_site::*;

const FLOW_COUNT: u16 = 12;

/// Returns how many datagrams are lost that a host sends 2.1 s after the gateway of its busy TCP flow
/// has stopped handling all other traffic. That gateway forwards TCP segments for `forwarding_duration`.
fn count_lost_datagrams(seed: u64, forwarding_duration: Micros) -> usize {
    let (mut site, _, host) = DatagramSite::new(seed).start_default();
    site.cluster.add_server();
    site.cluster.wait_until_ready();
    let connection = site.cluster.connect(host, SERVER);
    let send_burst = |site: &mut DatagramSite| {
        site.cluster.send(connection.opener, b"busy");
        site.cluster.run_for(SECOND / 20);
        let peer = get_peer_address(0, 7000);
        for port in (5000..).take(FLOW_COUNT.into()) {
            let flow = create_udp_flow(site.get_socket_address(host, peer.ip, port), peer);
            site.send_from_host(host, build_datagram_packet(&flow, b"request"));
        }
        site.cluster.run_for(SECOND / 20);
        usize::from(FLOW_COUNT) - site.receive_packets(None).len()
    };
    assert_eq!(send_burst(&mut site), 0);
    let gateway = site.cluster.find_gateway(connection.opener).unwrap();
    let gateway_ip = site.cluster.get_address(gateway).ip();
    let forwarding_end = site.cluster.now() + forwarding_duration;
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        [datagram.source.ip(), datagram.destination.ip()].contains(&gateway_ip)
            && datagram.iter_packets().next().is_none()
    });
    let mut lost_count = 0;
    for _ in 0..22 {
        if site.cluster.now() >= forwarding_end {
            site.cluster.set_paused(gateway, true);
        }
        lost_count = send_burst(&mut site);
    }
    lost_count
}

#[test]
fn outbound_udp_leaves_a_paused_gateway_that_forwards_nothing_within_2_s() {
    for seed in 0..10 {
        assert_eq!(count_lost_datagrams(seed, 0), 0, "seed {seed}");
    }
}

#[test]
fn known_issue_outbound_udp_leaves_a_paused_gateway_that_forwards_tcp_within_2_s() {
    const MESSAGE: &str = "no datagram is lost";
    let lost_counts = (0..10).map(|seed| count_lost_datagrams(seed, 3 * SECOND));
    let lost_count: usize = lost_counts.sum();
    expect_failure(MESSAGE, || assert_eq!(lost_count, 0, "{MESSAGE}"));
}
