//! The UDP flows that continue through an agent's restart.

use std::net::SocketAddr;

use pumice_agent::{DatagramNotice, Listener};
use pumice_gateway::{Affinity, DatagramService, Service};
use pumice_sim::{ProcessId, SECOND, SERVICE};
use pumice_wire::{
    DatagramPacket, Frame, InnerAddress, REPLY_SECONDS, ServiceId, build_datagram_packet,
};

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

/// The server's reply to each of the `packets`, with the same payload.
fn build_echoes(packets: Vec<Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    packets.into_iter().map(|bytes| {
        let packet = DatagramPacket::parse(&bytes).unwrap();
        build_datagram_packet(&packet.flow.reverse(), packet.get_payload())
    })
}

/// One client port asks two addresses of the service, with a restart in between, and the server answers afterwards.
#[test]
fn reply_to_a_request_from_before_a_restart_comes_from_the_address_that_was_asked() {
    let addresses = [
        SERVICE,
        InnerAddress {
            port: 81,
            ..SERVICE
        },
    ];
    for (affinity, request_count, expected_count) in [
        (Affinity::None, 1, 2),
        (Affinity::None, 10, 11),
        (Affinity::Tuple, 1, 1),
        (Affinity::Tuple, 20, 1),
    ] {
        let mut site = DatagramSite::with_affinity(0, affinity);
        let service = Service::new_public(ServiceId::from_name("udp"), addresses[1]);
        (site.cluster.settings.datagram_services).push(DatagramService::new(service, affinity));
        let (mut site, [gateway, _], mut host) = site.start_default();
        let send_request = |site: &mut DatagramSite, host, index: u8| {
            let flow = create_udp_flow(get_peer_address(0, 7000), addresses[usize::from(index)]);
            let address = site.cluster.get_address(gateway);
            site.send_from_peer(address, &build_datagram_packet(&flow, &[index]));
            site.cluster.run_for(SECOND);
            site.receive_packets(Some(host))
        };
        let mut requests = Vec::new();
        (0..request_count).for_each(|_| requests.extend(send_request(&mut site, host, 0)));
        host = site.restart_host(host, 1);
        site.cluster.run_for(2 * SECOND);
        requests.extend(send_request(&mut site, host, 1));
        assert_eq!(requests.len(), request_count + 1, "{affinity:?}");
        build_echoes(requests).for_each(|reply| site.send_from_host(host, reply));
        site.cluster.run_for(SECOND);
        let replies = site.receive_packets(None);
        for bytes in &replies {
            let packet = DatagramPacket::parse(bytes).unwrap();
            let expected = addresses[usize::from(packet.get_payload()[0])];
            assert_eq!(packet.flow.tuple.source, expected, "{affinity:?}");
        }
        assert_eq!(replies.len(), expected_count, "{affinity:?}");
    }
}

/// Each of 16 sockets has two queries on the block's 16 ports, and further sockets ask between their answers.
#[test]
fn second_answer_reaches_its_socket_after_a_restart() {
    let (mut site, [gateway, _], mut host) = DatagramSite::new(0).start_default();
    let (server, gateway) = (get_peer_address(0, 53), site.cluster.get_address(gateway));
    let send_queries = |site: &mut DatagramSite, host: ProcessId, ports: std::ops::Range<u16>| {
        for port in ports {
            let flow = create_udp_flow(site.get_socket_address(host, server.ip, port), server);
            site.send_from_host(host, build_datagram_packet(&flow, &port.to_be_bytes()));
        }
        site.cluster.run_for(SECOND / 10);
        site.receive_packets(None)
    };
    let rounds = [(); 2].map(|()| send_queries(&mut site, host, 5000..5016));
    host = site.restart_host(host, 1);
    site.cluster.run_for(2 * SECOND);
    for queries in rounds {
        build_echoes(queries).for_each(|answer| site.send_from_peer(gateway, &answer));
        site.cluster.run_for(SECOND / 10);
        let mut answer_count = 0;
        for bytes in site.receive_packets(Some(host)) {
            let packet = DatagramPacket::parse(&bytes).unwrap();
            let port = packet.flow.tuple.destination.port;
            if packet.kind == pumice_wire::PacketKind::Udp {
                assert_eq!(packet.get_payload(), port.to_be_bytes());
                answer_count += 1;
            }
        }
        assert_eq!(answer_count, 16);
        site.cluster.run_for(3 * SECOND / 2);
        send_queries(&mut site, host, 6000..6016);
    }
}

/// The service `udp` moves to another port, and `other` takes its former one.
#[test]
fn flow_does_not_reach_the_service_that_has_taken_its_port() {
    const OFFERS: [(&str, u16); 2] = [("udp", 6000), ("other", SERVER_PORT)];
    for is_restarted in [false, true] {
        let mut site = DatagramSite::with_affinity(0, Affinity::Tuple);
        let [gateway] = site.cluster.add_gateways();
        let mut host = site.add_backend(1, &["udp", "other"], &[("udp", SERVER_PORT)]);
        site.cluster.run_for(6 * SECOND);
        let exchange_datagrams = |site: &mut DatagramSite, host| {
            let flow = create_udp_flow(get_peer_address(0, 7000), SERVICE);
            let address = site.cluster.get_address(gateway);
            site.send_from_peer(address, &build_datagram_packet(&flow, b"request"));
            site.cluster.run_for(SECOND);
            let requests = site.receive_packets(Some(host));
            let port = DatagramPacket::parse(&requests[0])
                .unwrap()
                .flow
                .tuple
                .destination
                .port;
            build_echoes(requests).for_each(|reply| site.send_from_host(host, reply));
            site.receive_packets(Some(host));
            port
        };
        assert_eq!(exchange_datagrams(&mut site, host), SERVER_PORT);
        if is_restarted {
            site.cluster.kill(host);
            host = site.add_backend(1, &["udp", "other"], &OFFERS);
        }
        site.cluster.update_stack(host, |stack, now| {
            let agent = stack.get_agent_mut();
            if is_restarted {
                for (_, notice) in &site.state_changes {
                    if let DatagramNotice::Save(entry) = notice {
                        agent.restore_entry(now, entry.clone());
                    }
                }
                return;
            }
            let get_address = |port| SocketAddr::from(([0; 4], port)).into();
            agent.stop_listening_for_datagrams(now, get_address(SERVER_PORT));
            for (name, port) in OFFERS {
                let listener = Listener {
                    address: get_address(port),
                    service: Some(ServiceId::from_name(name)),
                    weight: 1,
                };
                agent.listen_for_datagrams(now, listener).unwrap();
            }
        });
        site.cluster.run_for(8 * SECOND);
        assert_eq!(exchange_datagrams(&mut site, host), OFFERS[0].1);
    }
}

/// The same queries without a restart. The network duplicates each first answer, and the second is 1.5 s late.
#[test]
fn duplicated_answer_frees_no_port_of_a_full_block() {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let (server, gateway) = (get_peer_address(0, 53), site.cluster.get_address(gateway));
    let send_queries = |site: &mut DatagramSite, ports: std::ops::Range<u16>| {
        for port in ports {
            let flow = create_udp_flow(site.get_socket_address(host, server.ip, port), server);
            site.send_from_host(host, build_datagram_packet(&flow, &port.to_be_bytes()));
        }
        site.cluster.run_for(SECOND / 10);
        site.receive_packets(None)
    };
    let [first, second] = [(); 2].map(|()| send_queries(&mut site, 5000..5016));
    for queries in [first.clone(), first] {
        build_echoes(queries).for_each(|answer| site.send_from_peer(gateway, &answer));
    }
    site.cluster.run_for(3 * SECOND / 2);
    send_queries(&mut site, 6000..6016);
    site.receive_packets(Some(host));
    build_echoes(second).for_each(|answer| site.send_from_peer(gateway, &answer));
    site.cluster.run_for(SECOND / 10);
    let answers = site.receive_packets(Some(host));
    assert_eq!(answers.len(), 16);
    for bytes in answers {
        let packet = DatagramPacket::parse(&bytes).unwrap();
        let expected = packet.flow.tuple.destination.port.to_be_bytes();
        assert_eq!(
            packet.get_payload(),
            expected,
            "another socket has the answer"
        );
    }
}

/// Two services swap their ports, and a datagram arrives before the gateway has heard of it.
#[test]
fn datagram_without_affinity_does_not_reach_the_service_that_has_taken_its_port() {
    let mut site = DatagramSite::new(0);
    let [gateway] = site.cluster.add_gateways();
    let host = site.add_backend(1, &["udp", "other"], &[("udp", SERVER_PORT)]);
    site.cluster.run_for(6 * SECOND);
    let address = site.cluster.get_address(host);
    (site.cluster.network).add_filter(pumice_sim::FilterAction::Drop, move |sent| {
        sent.source == address && sent.is_lease_traffic()
    });
    site.cluster.update_stack(host, |stack, now| {
        let agent = stack.get_agent_mut();
        let get_address = |port| SocketAddr::from(([0; 4], port)).into();
        agent.stop_listening_for_datagrams(now, get_address(SERVER_PORT));
        for (name, port) in [("udp", 6000), ("other", SERVER_PORT)] {
            let listener = Listener {
                address: get_address(port),
                service: Some(ServiceId::from_name(name)),
                weight: 1,
            };
            agent.listen_for_datagrams(now, listener).unwrap();
        }
    });
    let flow = create_udp_flow(get_peer_address(0, 7000), SERVICE);
    let address = site.cluster.get_address(gateway);
    site.send_from_peer(address, &build_datagram_packet(&flow, b"request"));
    site.cluster.run_for(SECOND / 10);
    for packet in site.receive_packets(Some(host)) {
        let tuple = DatagramPacket::parse(&packet).unwrap().flow.tuple;
        assert_ne!(
            tuple.destination.port, SERVER_PORT,
            "another service has the datagram"
        );
    }
}

/// A backend of version 0.4.0 accepts the frame if it has its own token, and saves `reply_seconds` as a lifetime.
/// It gets tagged frames after a rollback, until the gateway has its first heartbeat.
#[test]
fn tagged_datagram_gives_a_backend_that_was_rolled_back_no_long_lifetime() {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    site.cluster.network.sent.clear();
    let flow = create_udp_flow(get_peer_address(0, 7000), SERVICE);
    let address = site.cluster.get_address(gateway);
    site.send_from_peer(address, &build_datagram_packet(&flow, b"request"));
    site.cluster.run_for(SECOND / 10);
    assert_eq!(site.receive_packets(Some(host)).len(), 1);
    let frames = (site.cluster.network.sent.iter()).flat_map(|(_, sent)| sent.iter_frames());
    let lifetimes = frames.filter_map(|frame| match frame {
        Frame::DatagramDirect { offer, .. } => Some(offer.reply_seconds),
        _ => None,
    });
    assert_eq!(Vec::from_iter(lifetimes), [REPLY_SECONDS]);
}
