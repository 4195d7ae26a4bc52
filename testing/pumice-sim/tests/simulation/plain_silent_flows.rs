//! What a plain server receives from a flow on which neither end has sent data.

use pumice_sim::{FilterAction, SECOND};
use pumice_wire::TcpFlags;

use crate::plain_site::Site;

/// After three repeats with one window, Linux's connection tracking keeps an entry for 300 s, not 5 days.
#[test]
fn repeated_final_acks_are_no_retransmissions_for_a_firewall() {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let (server, server_underlay) = (
        site.get_server_address(),
        site.cluster.get_address(site.peer),
    );
    // The simulated server answers the final ACK, which Linux does not.
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == server_underlay
            && (datagram.iter_packets())
                .any(|packet| !packet.parse_header().unwrap().flags.contains(TcpFlags::SYN))
    });
    site.cluster.start_connect(host, 0, server);
    site.cluster.run_for(110 * SECOND);
    let windows: Vec<_> = (site.cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.destination == server_underlay)
        .flat_map(|(_, datagram)| datagram.iter_packets())
        .map(|packet| packet.parse_header().unwrap())
        .filter(|header| header.flags == TcpFlags::ACK)
        .map(|header| header.window)
        .collect();
    assert!(windows.len() > 8, "{windows:?}");
    let is_varied = |run: &[u16]| run.iter().any(|window| *window != run[0]);
    assert!(windows.windows(3).all(is_varied), "{windows:?}");
    let max_window = windows[..2].iter().max().unwrap();
    assert!(
        windows
            .iter()
            .all(|window| (1..=*max_window).contains(window))
    );
}
