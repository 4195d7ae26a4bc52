//! UDP flows continue when conflicting changes meet.

use pumice_gateway::EgressRule;
use pumice_wire::{DatagramPacket, Protocol, build_datagram_packet};

use super::*;
use crate::affinity_site::AffinitySite;
use crate::datagram_site::{DatagramSite, create_udp_flow, get_peer_address};

fn apply_shared(cluster: &mut TestCluster, gateway: ProcessId, shared: SharedConfig) {
    let result = cluster.update_gateway(gateway, |own, now| {
        own.controller
            .update_config(now, &ConfigAction::Apply(shared).into())
    });
    result.unwrap().unwrap();
}

#[test]
fn service_address_of_the_losing_side_keeps_its_flows_and_opens_none() {
    let mut site = AffinitySite::new(0);
    let mut shared = site.site.cluster.settings.shared.clone();
    site.site.cluster.settings.datagram_services.remove(0);
    let (mut site, gateways) = site.start::<2>(2);
    let cluster = &mut site.site.cluster;
    // Neither gateway gets the other's copy, also through an endpoint.
    cluster.set_paused(gateways[0], true);
    apply_shared(cluster, gateways[1], shared.clone());
    site.run_for(30 * SECOND);
    let backends = site.exchange(gateways[1], 0..10);
    assert_eq!(backends.len(), 10);
    let cluster = &mut site.site.cluster;
    shared.datagram_services.remove(0);
    for id in [8, 9] {
        shared.revoked_endpoints.insert(pumice_wire::EndpointId(id));
        apply_shared(cluster, gateways[0], shared.clone());
    }
    cluster.set_paused(gateways[0], false);
    site.run_for(30 * SECOND);
    for gateway in gateways {
        assert_eq!(site.exchange(gateway, 0..20), backends);
        let settings = site
            .site
            .cluster
            .get_gateway(gateway)
            .unwrap()
            .controller
            .get_settings();
        assert_eq!(shared.list_changes(settings), []);
    }
}

/// Two gateways that have never met start with files that give two hosts one block.
#[test]
fn each_owner_of_a_port_gets_the_replies_of_its_own_flow() {
    let mut site = DatagramSite::new(0);
    site.cluster.has_membership = false;
    let server_addresses = [1, 2].map(|id| InnerAddress {
        ip: [198, 18, 0, id].into(),
        ..get_peer_address(0, 5000)
    });
    let sides = [1, 2].map(|id| {
        let inner = std::net::IpAddr::from([172, 16, 0, id]).into();
        site.cluster.settings.egress_rules = vec![EgressRule {
            protocols: [Protocol::Udp].into(),
            ..EgressRule::new(inner, "192.0.2.200/32".parse().unwrap(), 2000..=2015)
        }];
        let [gateway] = site.cluster.add_gateways();
        let host = site.add_host(id.into());
        [gateway, host]
    });
    let ips = sides.map(|side| side.map(|id| site.cluster.get_address(id).ip()));
    let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let ends = [datagram.source.ip(), datagram.destination.ip()];
        (ips.iter()).all(|side| ends.iter().any(|ip| side.contains(ip)))
    });
    site.cluster.run_for(10 * SECOND);
    let send_request = |site: &mut DatagramSite, index: usize| {
        let (host, server) = (sides[index][1], server_addresses[index]);
        let flow = create_udp_flow(site.get_socket_address(host, server.ip, 4000), server);
        site.send_from_host(host, build_datagram_packet(&flow, b"request"));
        site.cluster.run_for(SECOND);
        DatagramPacket::parse(&site.receive_packets(None)[0])
            .unwrap()
            .flow
    };
    let flows = [0, 1].map(|index| send_request(&mut site, index));
    site.cluster.network.remove_rule(rule);
    site.cluster.update_membership();
    site.cluster.run_for(10 * SECOND);
    assert_eq!([0, 1].map(|index| send_request(&mut site, index)), flows);
    for [gateway, _] in sides {
        for (flow, expected_counts) in flows.iter().zip([[1, 0], [0, 1]]) {
            let reply = build_datagram_packet(&flow.reverse(), b"reply");
            site.send_from_peer(site.cluster.get_address(gateway), &reply);
            site.cluster.run_for(SECOND / 10);
            let counts = sides.map(|[_, host]| site.receive_packets(Some(host)).len());
            assert_eq!(counts, expected_counts);
        }
    }
}
