//! A gateway that receives from a plain peer, and cannot send to it.

use pumice_sim::{End, SECOND, SERVICE};

use crate::plain_site::Site;

/// Returns a site with three gateways, and the ends of a flow at the peer and at the inside host.
fn open_flow(is_inbound: bool) -> (Site, End, End) {
    let mut site = Site::new();
    site.cluster.add_gateways::<1>();
    let host = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    match is_inbound {
        true => site.cluster.start_connect(site.peer, 0, SERVICE),
        false => (site.cluster).start_connect(host, 0, site.get_server_address()),
    };
    site.cluster.run_for(SECOND);
    let [peer_end, host_end] = [site.peer, host].map(|process| End { process, index: 0 });
    site.cluster.exchange(peer_end, host_end);
    site.cluster.exchange(host_end, peer_end);
    (site, peer_end, host_end)
}

#[test]
fn plain_flow_leaves_a_gateway_that_cannot_send_to_its_peer() {
    for (is_inbound, is_upload) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut site, peer_end, host_end) = open_flow(is_inbound);
        let gateway = site.gateways[0];
        let rule = site.cluster.cut_link(gateway, site.peer);
        let start = site.cluster.now();
        match is_upload {
            true => site.cluster.transfer(peer_end, host_end, &[7; 1_000_000]),
            false => site.cluster.transfer(host_end, peer_end, &[7; 1_000_000]),
        }
        let duration = site.cluster.now() - start;
        assert!(
            duration < 2 * SECOND,
            "is_inbound={is_inbound} is_upload={is_upload} duration={duration}"
        );

        site.cluster.network.remove_rule(rule);
        site.cluster.run_for(70 * SECOND);
        site.cluster.exchange(host_end, peer_end);
        assert_eq!(site.cluster.find_gateway(host_end), Some(gateway));
    }
}
