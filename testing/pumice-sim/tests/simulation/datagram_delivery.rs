//! Datagrams and ICMP errors that Linux alone would deliver, and the report of those that find no port.

use pumice_sim::{Micros, ProcessId, SECOND, SERVICE};
use pumice_wire::{DatagramPacket, Instant, Unreachable, ZoneId, build_datagram_packet};

use crate::affinity_site::{AffinitySite, HOLDER_TIMEOUT, create_flow};
use crate::datagram_site::*;

/// Sends `packet` from a peer, and returns the number of packets that reach `host`.
fn count_arrivals(
    site: &mut DatagramSite,
    (gateway, host): (ProcessId, ProcessId),
    packet: &[u8],
) -> usize {
    site.send_from_peer(site.cluster.get_address(gateway), packet);
    site.cluster.run_for(SECOND / 10);
    site.receive_packets(Some(host)).len()
}

/// Sends a datagram from `port` of `host` to a peer, and returns whether it arrives.
fn send_outbound_request(site: &mut DatagramSite, host: ProcessId, port: u16) -> bool {
    let peer = get_peer_address(0, 7000);
    let flow = create_udp_flow(site.get_socket_address(host, peer.ip, port), peer);
    site.send_from_host(host, build_datagram_packet(&flow, b"request"));
    site.cluster.run_for(SECOND / 10);
    site.receive_packets(None).len() == 1
}

/// NTP servers and SIP proxies send requests from their listening sockets.
#[test]
#[should_panic(expected = "the request from the service's port is dropped")]
fn known_issue_server_reaches_a_third_party_from_its_service_port() {
    let (mut site, _, host) = DatagramSite::new(0).start_default();
    assert!(send_outbound_request(&mut site, host, SERVER_PORT + 1));
    assert!(
        send_outbound_request(&mut site, host, SERVER_PORT),
        "the request from the service's port is dropped"
    );
}

#[test]
fn gateways_count_udp_mappings_and_their_refusals() {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let results = (5000..5020).map(|port| send_outbound_request(&mut site, host, port));
    assert_eq!(results.filter(|&has_arrived| has_arrived).count(), 16);
    site.cluster.run_for(3 * SECOND);
    let now = Instant::from_micros(site.cluster.now());
    let controller = &site.cluster.get_gateway(gateway).unwrap().controller;
    let status = &controller.inspect().list_egress_statuses(now)[0];
    assert_eq!(
        (status.flow_count, status.refusal_count),
        (16, 4),
        "the egress status omits UDP"
    );
}

/// Routers hash an error by its own header, so it can reach another gateway than its flow does.
#[test]
#[should_panic(expected = "the error at the other zone's gateway is lost")]
fn known_issue_icmp_error_reaches_a_backend_without_affinity_through_another_zone() {
    let mut site = DatagramSite::new(0);
    let zone_ids = ["a", "b"].map(ZoneId::from_name);
    let gateways = zone_ids.map(|zone_id| {
        site.cluster.gateway_config.zone = zone_id;
        site.cluster.add_gateways::<1>()[0]
    });
    let [backend, _] = [0, 1].map(|index| {
        site.cluster.agent_config.zone = zone_ids[index];
        site.add_host(index as u32 + 1)
    });
    site.cluster.run_for(HOLDER_TIMEOUT);
    let flow = create_flow(0);
    let request = build_datagram_packet(&flow, b"request");
    let reply = build_datagram_packet(&flow.reverse(), b"reply");
    let error = (DatagramPacket::parse(&reply).unwrap()).build_unreachable(Unreachable::Port);
    for packet in [&request, &error] {
        assert_eq!(count_arrivals(&mut site, (gateways[0], backend), packet), 1);
    }
    assert_eq!(
        count_arrivals(&mut site, (gateways[1], backend), &error),
        1,
        "the error at the other zone's gateway is lost"
    );
}

#[test]
#[should_panic(expected = "flows still reach the closed port")]
fn known_issue_flows_leave_a_backend_whose_udp_port_is_closed() {
    const FLOW_COUNT: u32 = 20;
    let (
        AffinitySite {
            mut site, backends, ..
        },
        [gateway],
    ) = AffinitySite::new(0).start(2);
    let mut served_counts = Vec::new();
    for _ in 0..25 {
        for index in 0..FLOW_COUNT {
            let request = build_datagram_packet(&create_flow(index), b"request");
            site.send_from_peer(site.cluster.get_address(gateway), &request);
        }
        site.cluster.run_for(SECOND / 10);
        for bytes in site.receive_packets(Some(backends[0])) {
            let request = DatagramPacket::parse(&bytes).unwrap();
            site.send_from_host(backends[0], request.build_unreachable(Unreachable::Port));
        }
        site.cluster.run_for(SECOND);
        let requests = site.receive_packets(Some(backends[1]));
        served_counts.push(requests.len() as u32);
        for bytes in requests {
            let flow = DatagramPacket::parse(&bytes).unwrap().flow.reverse();
            site.send_from_host(backends[1], build_datagram_packet(&flow, b"reply"));
        }
    }
    assert!((1..FLOW_COUNT).contains(&served_counts[0]));
    // A few requests may have to find out whether the port has reopened.
    assert!(
        served_counts[20..].contains(&FLOW_COUNT),
        "flows still reach the closed port: {served_counts:?}"
    );
}

/// Returns whether a datagram of five fragments arrives, if those are `interval` apart.
fn send_spaced_fragments(interval: Micros) -> bool {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let flow = create_udp_flow(get_peer_address(0, 7000), SERVICE);
    for fragment in site.split_packet(build_datagram_packet(&flow, &[7; 7000])) {
        site.send_from_peer(site.cluster.get_address(gateway), &fragment);
        site.cluster.run_for(interval);
    }
    site.receive_packets(Some(host)).len() == 1
}

/// A full fragment takes 0.75 s at 16 kbit/s.
#[test]
fn fragments_from_a_slow_link_are_reassembled() {
    let results = [SECOND / 4, 3 * SECOND / 4, 3 * SECOND].map(send_spaced_fragments);
    assert_eq!(results, [true, true, false]);
}

/// Padding and UDP options follow the datagram within its IP packet.
#[test]
#[should_panic(expected = "the padded datagram is dropped")]
fn known_issue_datagram_that_is_shorter_than_its_ip_payload_is_delivered() {
    const PAYLOAD_LENGTH_OFFSET: usize = 5;
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let flow = create_udp_flow(get_peer_address(1, 7000), UDP_SERVICES[1]);
    let mut packet = build_datagram_packet(&flow, b"request");
    assert_eq!(count_arrivals(&mut site, (gateway, host), &packet), 1);
    packet.extend([0; 4]);
    packet[PAYLOAD_LENGTH_OFFSET] += 4;
    assert_eq!(
        count_arrivals(&mut site, (gateway, host), &packet),
        1,
        "the padded datagram is dropped"
    );
}
