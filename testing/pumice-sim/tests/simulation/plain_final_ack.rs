//! A plain server that uses SYN cookies has no state until it gets a segment that directly follows the
//! SYN. It resets any other, and never repeats its SYN-ACK.

use pumice_sim::{FilterAction, Micros, SECOND};
use pumice_wire::{SegmentHeader, TcpFlags};

use crate::plain_site::Site;

/// Connects and writes `request`, all of which is lost with a gateway after the SYN-ACK, and for `loss_duration`
/// after that. Returns whether every segment of that time directly followed the SYN.
fn check_lost_final_ack(request: &[u8], loss_duration: Micros) -> bool {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let (server, server_underlay) = (
        site.get_server_address(),
        site.cluster.get_address(site.peer),
    );
    let cluster = &mut site.cluster;
    let loss = cluster
        .network
        .add_filter(FilterAction::Drop, move |datagram| {
            let mut headers = datagram
                .iter_packets()
                .map(|packet| packet.parse_header().unwrap());
            datagram.destination == server_underlay
                && headers.any(|header| !header.flags.contains(TcpFlags::SYN))
        });
    let opener = cluster.start_connect(host, 0, server);
    cluster.wait_until(|cluster| cluster.get_flow(opener).session_id.is_some());
    cluster
        .network
        .add_filter(FilterAction::Drop, move |datagram| {
            let mut headers = datagram
                .iter_packets()
                .map(|packet| packet.parse_header().unwrap());
            datagram.source == server_underlay
                && headers.any(|header| header.flags.contains(TcpFlags::SYN))
        });
    cluster.send(opener, request);
    cluster.run_for(loss_duration);
    let list_headers = |sent: &[(_, pumice_sim::Datagram)]| -> Vec<_> {
        let datagrams = sent
            .iter()
            .filter(|(_, datagram)| datagram.destination == server_underlay);
        let packets = datagrams.flat_map(|(_, datagram)| datagram.iter_packets());
        packets
            .map(|packet| packet.parse_header().unwrap())
            .collect()
    };
    let mut lost_headers = list_headers(&cluster.network.sent);
    let syn = lost_headers.remove(0);
    assert!(syn.flags.contains(TcpFlags::SYN));
    let start_index = cluster.network.sent.len();
    cluster.network.remove_rule(loss);
    cluster.kill(site.gateways[0]);
    site.route_through(1);
    site.cluster.run_for(10 * SECOND);
    let headers = list_headers(&site.cluster.network.sent[start_index..]);
    assert_eq!(
        headers.first().map(|header| header.sequence),
        Some(syn.sequence + 1)
    );
    let flows = &site.cluster.get_endpoint(site.peer).unwrap().flows;
    assert_eq!(flows[0].received, request);
    (lost_headers.iter()).all(|header| header.sequence == syn.sequence + 1)
}

#[test]
fn first_segment_after_a_lost_flight_directly_follows_the_syn() {
    check_lost_final_ack(&[7; 4000], SECOND / 100);
}

#[test]
fn lost_final_ack_of_a_silent_client_is_repeated() {
    check_lost_final_ack(b"", SECOND / 100);
}

/// A full accept queue drops the final ACK, and any other sequence number then draws an RST.
#[test]
fn resends_of_one_segment_to_a_busy_server_directly_follow_the_syn() {
    assert!(check_lost_final_ack(&[7; 500], 6 * SECOND));
}

/// The headers of the packets to the plain peer, in order, with their times.
fn list_headers_to_peer(site: &Site) -> Vec<(Micros, SegmentHeader)> {
    let address = site.cluster.get_address(site.peer);
    (site.cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.destination == address)
        .flat_map(|(time, datagram)| {
            (datagram.iter_packets()).map(|packet| (*time, packet.parse_header().unwrap()))
        })
        .collect()
}

/// A server can answer one copy with a cookie and the other without, and then takes neither final ACK.
#[test]
fn syn_to_a_plain_server_is_repeated_no_earlier_than_by_linux() {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let server = site.get_server_address();
    let server_underlay = site.cluster.get_address(site.peer);
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == server_underlay
    });
    site.cluster.start_connect(host, 0, server);
    site.cluster.run_for(2 * SECOND);
    let headers = list_headers_to_peer(&site);
    let interval = headers[1].0 - headers[0].0;
    assert!(interval >= SECOND * 95 / 100, "{interval} µs");
}

#[test]
fn repeated_syn_ack_is_answered_with_the_final_ack() {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let server = site.get_server_address();
    let server_underlay = site.cluster.get_address(site.peer);
    // The server repeats its SYN-ACK after 1 s.
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == server_underlay
            && (datagram.iter_packets()).any(|packet| packet.get_flags() != TcpFlags::SYN)
    });
    let opener = site.cluster.start_connect(host, 0, server);
    (site.cluster).wait_until(|cluster| cluster.get_flow(opener).session_id.is_some());
    site.cluster.send(opener, b"request");
    site.cluster.run_for(4 * SECOND);
    let headers = list_headers_to_peer(&site);
    for (_, header) in &headers[1..] {
        assert_eq!(header.sequence, headers[0].1.sequence + 1, "{header:?}");
    }
}

/// An agent's own cookies need a gateway, which an emulated peer lacks.
#[test]
fn emulated_server_completes_more_handshakes_than_a_backend_keeps() {
    let mut site = Site::with_config(|cluster| {
        let rule = &mut cluster.settings.egress_rules[0];
        (rule.inner[0], rule.ports) = ("172.16.0.0/31".parse().unwrap(), 1024..=4095);
    });
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let (server, cluster) = (site.get_server_address(), &mut site.cluster);
    let count = cluster.agent_config.max_unvalidated_count + 100;
    let openers = Vec::from_iter((0..count).map(|_| cluster.start_connect(host, 0, server)));
    cluster.run_for(5 * SECOND);
    for opener in openers {
        assert_eq!(cluster.get_flow(opener).error, None);
    }
    assert_eq!(cluster.get_endpoint(site.peer).unwrap().flows.len(), count);
}
