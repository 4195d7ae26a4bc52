//! UDP and ping under floods, limits and changes of the configuration.

use pumice_gateway::{ConfigAction, DropReason, SharedConfig};
use pumice_sim::{ProcessId, SECOND, SERVICE};
use pumice_wire::{
    DatagramPacket, FlowKey, InnerAddress, PacketBuilder, PacketKind, Protocol, SegmentHeader,
    TcpFlags, build_datagram_packet,
};

use crate::datagram_site::*;

impl DatagramSite {
    /// Sends a datagram from `port` of `host` to a peer, and returns the source that the peer sees.
    fn find_public_address(&mut self, host: ProcessId, port: u16) -> Option<InnerAddress> {
        let peer = get_peer_address(0, 7000);
        let flow = create_udp_flow(self.get_socket_address(host, peer.ip, port), peer);
        self.send_from_host(host, build_datagram_packet(&flow, b"request"));
        self.cluster.run_for(SECOND / 10);
        let packet = self.receive_packets(None).pop()?;
        Some(DatagramPacket::parse(&packet).unwrap().flow.tuple.source)
    }

    fn send_flow(&mut self, gateway: ProcessId, flow: FlowKey, length: usize) -> usize {
        let packet = build_datagram_packet(&flow, &vec![0; length]);
        self.send_from_peer(self.cluster.get_address(gateway), &packet);
        packet.len()
    }

    fn update_config(&mut self, gateway: ProcessId, action: ConfigAction) {
        let result = (self.cluster).update_gateway(gateway, |gateway, now| {
            gateway.controller.update_config(now, &action.into())
        });
        result.unwrap().unwrap();
        self.cluster.run_for(3 * SECOND);
    }

    fn edit_config(&mut self, gateway: ProcessId, edit: impl FnOnce(&mut SharedConfig)) {
        edit(&mut self.cluster.settings.shared);
        self.update_config(
            gateway,
            ConfigAction::Apply(self.cluster.settings.shared.clone()),
        );
    }
}

#[test]
fn retired_rule_keeps_its_mappings_until_the_operator_resets_them() {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let old_public = site.find_public_address(host, 5000).unwrap();
    site.edit_config(gateway, |own| {
        own.egress_rules[0].public = vec!["192.0.2.130/31".parse().unwrap()]
    });
    site.cluster.run_for(30 * SECOND);
    assert_eq!(site.find_public_address(host, 5000), Some(old_public));
    let new_ip = site.find_public_address(host, 5002).unwrap().ip;
    assert_eq!(new_ip.to_string(), "192.0.2.130");
    let status = (site.cluster).update_gateway(gateway, |own, now| {
        own.controller.inspect().get_config_status(now)
    });
    assert_eq!(
        Vec::from_iter(status.unwrap().retired.iter().map(|own| own.flow_count)),
        [1]
    );

    site.update_config(gateway, ConfigAction::ResetRetiredFlows);
    let ips = [(); 2].map(|()| site.find_public_address(host, 5000).map(|public| public.ip));
    assert_eq!(ips, [None, Some(new_ip)]);
}

#[test]
fn rule_that_no_longer_lists_udp_ends_its_mappings_and_refuses_new_ones() {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let public = site.find_public_address(host, 5000).unwrap();
    site.edit_config(gateway, |own| {
        own.egress_rules[0].protocols = [Protocol::Tcp].into()
    });
    site.send_flow(
        gateway,
        create_udp_flow(get_peer_address(0, 7000), public),
        10,
    );
    site.cluster.run_for(SECOND / 10);
    site.receive_packets(None);
    assert_eq!(
        [(); 2].map(|()| site.find_public_address(host, 5000)),
        [None; 2]
    );
    let packets = site.receive_packets(Some(host));
    let kinds = packets
        .iter()
        .map(|bytes| DatagramPacket::parse(bytes).unwrap().kind);
    assert_eq!(Vec::from_iter(kinds), [PacketKind::Error]);
}

#[test]
fn rates_count_a_services_datagrams_and_a_hosts_new_flows() {
    let mut site = DatagramSite::new(0);
    site.cluster.settings.datagram_services[0]
        .service
        .limits
        .rate_per_source = 10.try_into().ok();
    site.cluster.settings.outbound_limits.rate_per_source = 1.try_into().ok();
    let (mut site, [gateway, _], host) = site.start_default();
    (0..100).for_each(|port| {
        _ = site.send_flow(
            gateway,
            create_udp_flow(get_peer_address(0, 1 + port), SERVICE),
            10,
        )
    });
    site.cluster.run_for(SECOND / 10);
    assert_eq!(
        (
            site.receive_packets(Some(host)).len(),
            site.receive_packets(None).len()
        ),
        (10, 0)
    );
    // Each of the two gateways grants one flow in this time.
    let publics = Vec::from_iter((5000..5008).map(|port| site.find_public_address(host, port)));
    assert!(
        (1..=2).contains(&publics.iter().flatten().count()),
        "{publics:?}"
    );
    assert!((0..5).all(|_| site.find_public_address(host, 5000) == publics[0]));
}

#[test]
fn forged_sources_of_the_cluster_reach_no_host() {
    let (mut site, [gateway, _], host) = DatagramSite::new(0).start_default();
    let public = site.find_public_address(host, 5000).unwrap();
    let inner = site.get_socket_address(host, SERVICE.ip, 5000);
    for source in [SERVICE, public, inner] {
        site.send_flow(gateway, create_udp_flow(source, SERVICE), 10);
    }
    site.cluster.run_for(SECOND);
    assert_eq!(
        site.cluster
            .sum_counters()
            .get_drop(DropReason::ForbiddenSource),
        3
    );
    assert!(site.receive_packets(Some(host)).is_empty() && site.receive_packets(None).is_empty());
}

#[test]
fn answers_are_rate_limited_and_no_longer_than_their_causes() {
    let (mut site, [gateway, _], _) = DatagramSite::new(0).start_default();
    for (version_index, service) in UDP_SERVICES.into_iter().enumerate() {
        let closed = create_udp_flow(
            get_peer_address(version_index, 9),
            InnerAddress { port: 9, ..service },
        );
        let ping = FlowKey {
            protocol: Protocol::Icmp,
            ..closed
        };
        let min_error_length = [56, 96][version_index];
        for (flow, length) in [
            (closed, 0),
            (closed, 48),
            (closed, 1400),
            (ping, 0),
            (ping, 1400),
        ] {
            let sent_length = (0..3000)
                .map(|_| site.send_flow(gateway, flow, length))
                .max()
                .unwrap();
            site.cluster.run_for(SECOND);
            let answers = site.receive_packets(None);
            assert_eq!(answers.len(), 1000);
            let max_length = if flow == ping {
                sent_length
            } else {
                sent_length.max(min_error_length)
            };
            assert!(answers.iter().all(|answer| answer.len() <= max_length));
        }
    }
}

#[test]
fn flood_of_fragments_takes_bounded_memory_and_spares_whole_datagrams() {
    let (mut site, gateways, host) = DatagramSite::new(0).start_default();
    let flow = create_udp_flow(get_peer_address(1, 9), UDP_SERVICES[1]);
    let get_held_bytes = |site: &DatagramSite| {
        let workers = site
            .cluster
            .iter_gateways()
            .flat_map(|gateway| &gateway.workers);
        workers
            .map(|worker| worker.get_gauges().held_bytes)
            .max()
            .unwrap()
    };
    let mut max_held_bytes = 0;
    for _ in 0..100 {
        for _ in 0..500 {
            let fragments = site.split_packet(build_datagram_packet(&flow, &[0; 2000]));
            site.send_from_peer(site.cluster.get_address(gateways[0]), &fragments[0]);
        }
        site.send_flow(gateways[0], flow, 100);
        site.cluster.run_for(2000);
        max_held_bytes = max_held_bytes.max(get_held_bytes(&site));
    }
    assert!(
        (3 << 20..=12 << 20).contains(&max_held_bytes),
        "{max_held_bytes}"
    );
    site.cluster.run_for(3 * SECOND);
    assert_eq!(
        (
            site.receive_packets(Some(host)).len(),
            get_held_bytes(&site)
        ),
        (100, 0)
    );
    assert_eq!(
        site.cluster.sum_counters().get_drop(DropReason::Incomplete),
        50_000
    );
}

#[test]
fn datagrams_get_a_bounded_share_only_while_tcp_misses_wait() {
    for (miss_count, is_shedding) in [(0, false), (20_000, true)] {
        let mut site = DatagramSite::new(0);
        let [gateway] = site.cluster.add_gateways();
        site.cluster.add_backend(2);
        let host = site.add_host(1);
        site.cluster.run_for(6 * SECOND);
        let header = SegmentHeader {
            flags: TcpFlags::ACK,
            ..SegmentHeader::default()
        };
        for port in 1..=miss_count {
            let tuple = create_udp_flow(get_peer_address(0, port), SERVICE).tuple;
            let segment = PacketBuilder::for_plain_header(tuple, &header).to_vec();
            site.send_from_peer(site.cluster.get_address(gateway), &segment);
        }
        (0..30_000).for_each(|_| {
            _ = site.send_flow(
                gateway,
                create_udp_flow(get_peer_address(0, 9), SERVICE),
                10,
            )
        });
        site.cluster.run_for(SECOND);
        let expected = if is_shedding { 20_000 } else { 30_000 };
        assert_eq!(site.receive_packets(Some(host)).len(), expected);
    }
}
