//! If a flow's last four packets are identical ACKs, Linux's connection tracking keeps its entry for
//! 300 s, not 5 days.

use std::collections::BTreeSet;

use pumice_sim::{End, FilterAction, Micros, SECOND, TestCluster};
use pumice_wire::SegmentHeader;

use crate::plain_site::Site;

const REFRESH_COUNT: usize = 3;

/// Returns the inside end and the plain end of an established flow.
fn open_flow(site: &mut Site) -> [End; 2] {
    let (host, server) = (site.cluster.add_backend(1), site.get_server_address());
    site.cluster.run_for(5 * SECOND);
    let opener = site.cluster.start_connect(host, 0, server);
    site.cluster.run_for(SECOND / 10);
    let acceptor = End {
        process: site.peer,
        index: 0,
    };
    site.cluster.exchange(opener, acceptor);
    site.cluster.run_for(SECOND);
    [opener, acceptor]
}

/// Transfers a message, and then delivers five late copies of it, each of which draws an ACK.
fn transfer_with_copies(cluster: &mut TestCluster, sender: End, receiver: End) {
    cluster.transfer(sender, receiver, b"message");
    cluster.run_for(SECOND / 2);
    let (_, copy) = (cluster.network.sent.iter())
        .rfind(|(_, datagram)| (datagram.iter_packets()).any(|packet| packet.payload == b"message"))
        .unwrap()
        .clone();
    for _ in 0..5 {
        cluster.inject(0, copy.clone());
        cluster.run_for(SECOND / 100);
    }
}

/// The fields that connection tracking compares, of each packet that the plain peer has sent or
/// been sent since `start_time`.
fn list_tracked_fields(site: &Site, start_time: Micros) -> Vec<(u32, u32, usize, u16)> {
    let underlay = site.cluster.get_address(site.peer);
    (site.cluster.network.sent.iter())
        .filter(|(time, datagram)| {
            *time >= start_time && [datagram.source, datagram.destination].contains(&underlay)
        })
        .flat_map(|(_, datagram)| datagram.iter_packets())
        .map(|packet| {
            let SegmentHeader {
                sequence,
                acknowledgment,
                window,
                ..
            } = packet.parse_header().unwrap();
            (sequence.0, acknowledgment.0, packet.payload.len(), window)
        })
        .collect()
}

fn get_last_send_time(site: &Site) -> Micros {
    site.cluster.network.sent.last().unwrap().0
}

#[test]
fn duplicate_acks_of_either_end_are_followed_by_three_different_acks() {
    for sender_index in 0..2 {
        let mut site = Site::new();
        let ends = open_flow(&mut site);
        // The second round shows that the first has not used up the flow's ACKs.
        for _ in 0..2 {
            let start_time = get_last_send_time(&site);
            transfer_with_copies(
                &mut site.cluster,
                ends[sender_index],
                ends[1 - sender_index],
            );
            let burst = list_tracked_fields(&site, start_time);
            let duplicate = *burst.last().unwrap();
            assert!(burst.iter().filter(|ack| **ack == duplicate).count() > 3);
            site.cluster.run_for(200 * SECOND);
            let later = &list_tracked_fields(&site, start_time)[burst.len()..];
            assert!(
                later.len() == REFRESH_COUNT
                    && BTreeSet::from_iter(later.iter().chain([&duplicate])).len() > REFRESH_COUNT,
                "{later:?} follows {duplicate:?}"
            );
        }
    }
}

/// A paused gateway delivers its queue after the newer segments that took another gateway.
#[test]
fn duplicate_acks_that_arrive_after_a_newer_ack_are_followed_by_a_different_ack() {
    let mut site = Site::new();
    let [inside_end, plain_end] = open_flow(&mut site);
    let underlay = site.cluster.get_address(site.peer);
    transfer_with_copies(&mut site.cluster, plain_end, inside_end);
    let (_, duplicate) = (site.cluster.network.sent.iter())
        .rfind(|(_, datagram)| datagram.destination == underlay)
        .unwrap()
        .clone();
    site.cluster.transfer(plain_end, inside_end, b"newer");
    site.cluster.run_for(SECOND);
    for _ in 0..4 {
        site.cluster.inject(0, duplicate.clone());
    }
    site.cluster.run_for(SECOND / 10);
    let packet_count = list_tracked_fields(&site, 0).len();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(
        list_tracked_fields(&site, 0).len(),
        packet_count + REFRESH_COUNT
    );
}

#[test]
fn different_ack_arrives_after_two_are_lost() {
    for sender_index in 0..2 {
        let mut site = Site::new();
        let ends = open_flow(&mut site);
        transfer_with_copies(
            &mut site.cluster,
            ends[sender_index],
            ends[1 - sender_index],
        );
        let duplicate = *list_tracked_fields(&site, 0).last().unwrap();
        let rule = (site.cluster.network).add_filter(FilterAction::Drop, |datagram| {
            datagram.iter_packets().next().is_some()
        });
        site.cluster.run_for(7 * SECOND);
        site.cluster.network.remove_rule(rule);
        site.cluster.network.sent.clear();
        site.cluster.run_for(200 * SECOND);
        let later = list_tracked_fields(&site, 0);
        assert!(
            matches!(later[..], [ack] if ack != duplicate),
            "{later:?} follows {duplicate:?}"
        );
        site.cluster.exchange(ends[0], ends[1]);
    }
}

#[test]
fn later_segment_cancels_the_remaining_acks() {
    let mut site = Site::new();
    let [inside_end, plain_end] = open_flow(&mut site);
    transfer_with_copies(&mut site.cluster, inside_end, plain_end);
    site.cluster.run_for(4 * SECOND);
    site.cluster.exchange(inside_end, plain_end);
    site.cluster.run_for(SECOND);
    let packet_count = list_tracked_fields(&site, 0).len();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(list_tracked_fields(&site, 0).len(), packet_count);
}

/// A peer that has closed its socket answers with an RST after its `tcp_fin_timeout`.
#[test]
fn ack_is_not_repeated_after_the_fin_of_the_peer() {
    let mut site = Site::new();
    let [inside_end, plain_end] = open_flow(&mut site);
    transfer_with_copies(&mut site.cluster, inside_end, plain_end);
    site.cluster.shutdown(plain_end);
    site.cluster.run_for(SECOND);
    let packet_count = list_tracked_fields(&site, 0).len();
    site.cluster.run_for(20 * SECOND);
    assert_eq!(list_tracked_fields(&site, 0).len(), packet_count + 1);
}

#[test]
fn flow_without_duplicate_acks_stays_silent() {
    let mut site = Site::new();
    open_flow(&mut site);
    let packet_count = list_tracked_fields(&site, 0).len();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(list_tracked_fields(&site, 0).len(), packet_count);
}

#[test]
fn duplicating_network_starts_no_ack_loop() {
    let mut site = Site::new();
    let [inside_end, plain_end] = open_flow(&mut site);
    (site.cluster.network).add_filter(FilterAction::Duplicate, |_| true);
    transfer_with_copies(&mut site.cluster, inside_end, plain_end);
    site.cluster.run_for(10 * SECOND);
    let packet_count = list_tracked_fields(&site, 0).len();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(list_tracked_fields(&site, 0).len(), packet_count);
}
