//! Packets that are sent between a credential's renewal and the arrival of the endpoint's next heartbeat.

use pumice_check::Micros;
use pumice_sim::{End, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Frame, build_datagram_packet};

use crate::datagram_site::{DatagramSite, create_udp_flow, get_peer_address};
use crate::plain_site::Site;

const HEARTBEAT_DELAY: Micros = SECOND / 50;

/// Renews the credential of `backend`, whose heartbeats then take `HEARTBEAT_DELAY` longer than its other frames.
fn renew_with_late_heartbeats(cluster: &mut TestCluster, backend: ProcessId) {
    cluster.activate_secret();
    cluster.run_for(5 * SECOND);
    let address = cluster.get_address(backend);
    (cluster.network).add_filter(FilterAction::Delay(HEARTBEAT_DELAY), move |datagram| {
        datagram.source == address
            && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
    });
    cluster.renew_credential(backend);
}

/// The backend sends to a plain peer `delay` after the renewal.
fn assert_push_needs_no_retransmission(delay: Micros) {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    let cluster = &mut site.cluster;
    cluster.wait_until_ready();
    let opener = cluster.start_connect(site.peer, 0, SERVICE);
    cluster.run_for(SECOND);
    let acceptor = End {
        process: backend,
        index: 0,
    };
    cluster.exchange(opener, acceptor);
    renew_with_late_heartbeats(cluster, backend);
    cluster.run_for(delay);
    cluster.send(acceptor, b"push");
    let latency = cluster.wait_until(|own| own.get_flow(opener).received.ends_with(b"push"));
    assert!(latency < SECOND / 100, "the push took {latency} µs");
}

/// A peer sends to the backend `delay` after the renewal.
fn assert_datagram_arrives(delay: Micros) {
    let (mut site, [gateway, _], backend) = DatagramSite::new(0).start_default();
    renew_with_late_heartbeats(&mut site.cluster, backend);
    site.cluster.run_for(delay);
    let flow = create_udp_flow(get_peer_address(0, 7000), SERVICE);
    let packet = build_datagram_packet(&flow, b"request");
    site.send_from_peer(site.cluster.get_address(gateway), &packet);
    site.cluster.run_for(SECOND);
    let packet_count = site.receive_packets(Some(backend)).len();
    assert_eq!(packet_count, 1, "the datagram is lost");
}

#[test]
fn packets_pass_once_the_heartbeat_of_a_renewal_has_arrived() {
    assert_push_needs_no_retransmission(2 * HEARTBEAT_DELAY);
    assert_datagram_arrives(2 * HEARTBEAT_DELAY);
}

#[test]
#[should_panic(expected = "the push took")]
fn known_issue_segment_that_precedes_the_heartbeat_of_a_renewal_is_forwarded() {
    assert_push_needs_no_retransmission(HEARTBEAT_DELAY / 2);
}

#[test]
#[should_panic(expected = "the datagram is lost")]
fn known_issue_backend_accepts_a_datagram_with_its_former_link_token() {
    assert_datagram_arrives(HEARTBEAT_DELAY / 2);
}
