//! A stateful firewall drops a connection whose SYN has overtaken a segment of the tuple's former one. Those
//! segments can take another gateway, so the SYN must follow them by at least a round trip to a gateway.

use pumice_sim::{End, Micros, ProcessId, SECOND};
use pumice_wire::{SegmentHeader, TcpFlags};

use crate::plain_site::Site;

const PORT_COUNT: usize = 16;

/// Returns a site, its host, and one of the connections that use all of that host's public ports.
fn start_site() -> (Site, ProcessId, End) {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let server = site.get_server_address();
    let openers = [(); PORT_COUNT].map(|()| site.cluster.start_connect(host, 0, server));
    site.cluster.run_for(SECOND);
    for opener in openers {
        site.cluster.send(opener, b"request");
    }
    site.cluster.run_for(5 * SECOND);
    site.cluster.network.sent.clear();
    (site, host, openers[0])
}

/// Connects from `host`, and returns the time to its last SYN from the latest other segment before
/// that. That is `None` if the connection is refused.
fn measure_gap_before_syn(site: &mut Site, host: ProcessId) -> Option<Micros> {
    let server = site.get_server_address();
    let opener = site.cluster.start_connect(host, 0, server);
    site.cluster.run_for(5 * SECOND);
    site.cluster.get_flow(opener).session_id?;
    let address = site.cluster.get_address(site.peer);
    let segments: Vec<(Micros, SegmentHeader)> = (site.cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.destination == address)
        .flat_map(|(time, datagram)| {
            (datagram.iter_packets()).map(|packet| (*time, packet.parse_header().unwrap()))
        })
        .collect();
    let is_syn = |header: &SegmentHeader| header.flags.contains(TcpFlags::SYN);
    let syn_times = (segments.iter().filter(|(_, header)| is_syn(header))).map(|(time, _)| *time);
    let syn_time = syn_times.max().unwrap();
    let former_segments =
        (segments.iter()).filter(|(time, header)| !is_syn(header) && *time <= syn_time);
    let gaps = former_segments.map(|(time, _)| syn_time - time);
    Some(gaps.min().unwrap_or(Micros::MAX))
}

#[test]
#[should_panic(expected = "the SYN can overtake an RST")]
fn known_issue_syn_of_a_restarted_host_cannot_overtake_its_reset_of_a_forgotten_connection() {
    let (mut site, host, _) = start_site();
    let address = site.cluster.get_address(host);
    site.cluster.kill(host);
    let host = site.cluster.add_backend_at(1, address);
    site.cluster.run_for(5 * SECOND);
    let gap = measure_gap_before_syn(&mut site, host).expect("the connection has failed");
    assert!(
        gap >= 2 * site.cluster.network.latency,
        "the SYN can overtake an RST: gap = {gap} µs"
    );
}

#[test]
#[should_panic(expected = "the SYN can overtake the probe")]
fn known_issue_syn_cannot_overtake_the_probe_that_follows_an_abort() {
    let abort_flow = || {
        let (mut site, host, opener) = start_site();
        (site.cluster).update_flow(opener, |stack, flow, now| stack.abort(now, flow));
        (site, host)
    };
    // Each run is the same up to its connect, so this one has the times of the former flow's segments.
    let (mut site, host) = abort_flow();
    let (abort_time, address) = (site.cluster.now(), site.cluster.get_address(host));
    site.cluster.run_for(SECOND);
    let round_trip = 2 * site.cluster.network.latency;
    let delays = (site.cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.source == address)
        .filter(|(_, datagram)| datagram.iter_packets().next().is_some())
        .map(|(time, _)| (time - abort_time).saturating_sub(round_trip * 3 / 4));
    let delays = Vec::from_iter(delays);
    assert!(measure_gap_before_syn(&mut site, host).is_some_and(|gap| gap >= round_trip));
    for delay in delays {
        let (mut site, host) = abort_flow();
        site.cluster.run_for(delay);
        let gap = measure_gap_before_syn(&mut site, host);
        assert!(
            gap.is_none_or(|gap| gap >= round_trip),
            "the SYN can overtake the probe: delay = {delay} µs, gap = {gap:?} µs"
        );
    }
}
