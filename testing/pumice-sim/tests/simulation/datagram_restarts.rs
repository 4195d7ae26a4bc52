//! The UDP flows that continue through an agent's restart.

use pumice_sim::{SECOND, SERVICE};
use pumice_wire::{DatagramPacket, build_datagram_packet};

use crate::datagram_site::*;

/// One socket sends to `server_port` twice a second for a minute, from one public port, and its agent restarts.
fn assert_lasting_mapping_is_saved(server_port: u16) {
    let (mut site, _, mut host) = DatagramSite::new(0).start_default();
    let server = get_peer_address(0, server_port);
    let flow = create_udp_flow(site.get_socket_address(host, server.ip, 5000), server);
    for index in 0..120 {
        if index == 60 {
            host = site.restart_host(host, 1);
            site.cluster.run_for(2 * SECOND);
        }
        site.send_from_host(host, build_datagram_packet(&flow, b"request"));
        site.cluster.run_for(SECOND / 2);
    }
    let packets = site.receive_packets(None);
    let mut sources = Vec::from_iter(
        (packets.iter()).map(|bytes| DatagramPacket::parse(bytes).unwrap().flow.tuple.source),
    );
    sources.dedup();
    assert_eq!((packets.len(), sources.len()), (120, 1));
}

#[test]
fn lasting_mapping_is_saved() {
    assert_lasting_mapping_is_saved(7000);
}

#[test]
fn lasting_mapping_to_port_53_is_saved() {
    assert_lasting_mapping_is_saved(53);
}

/// The server answers one request with a datagram each second, and its agent restarts after `reply_count` of them.
fn assert_replies_outlast_a_restart(reply_count: usize) {
    let (mut site, [gateway, _], mut host) = DatagramSite::new(0).start_default();
    let request = create_udp_flow(get_peer_address(0, 7000), SERVICE);
    let address = site.cluster.get_address(gateway);
    site.send_from_peer(address, &build_datagram_packet(&request, b"request"));
    site.cluster.run_for(SECOND / 10);
    let packet = site.receive_packets(Some(host)).pop().unwrap();
    let tuple = DatagramPacket::parse(&packet).unwrap().flow.tuple;
    let reply = build_datagram_packet(&create_udp_flow(tuple.destination, tuple.source), b"reply");
    let count_replies = |site: &mut DatagramSite, host, count| {
        for _ in 0..count {
            site.cluster.update_stack(host, |stack, now| {
                _ = stack.get_agent_mut().send_ip_packet(now, &reply);
            });
            site.cluster.run_for(SECOND);
        }
        site.receive_packets(None).len()
    };
    assert_eq!(count_replies(&mut site, host, reply_count), reply_count);
    host = site.restart_host(host, 1);
    site.cluster.run_for(2 * SECOND);
    assert_eq!(
        count_replies(&mut site, host, 10),
        10,
        "the replies have stopped"
    );
}

#[test]
fn stream_of_replies_outlasts_a_restart_of_its_agent() {
    [2, 10]
        .into_iter()
        .for_each(assert_replies_outlast_a_restart);
}

#[test]
fn second_reply_follows_a_restart_of_its_agent() {
    assert_replies_outlast_a_restart(1);
}
