//! Changes of a UDP service's configuration while its flows send.

use std::collections::BTreeMap;

use pumice_gateway::Affinity;
use pumice_sim::{FilterAction, ProcessId, SECOND};
use pumice_wire::codec::Field;
use pumice_wire::{DatagramPacket, Frame, HeartbeatAck, ServiceId, Tuple, build_datagram_packet};

use crate::affinity_site::*;
use crate::datagram_site::{DatagramSite, SERVER_PORT};

const FLOW_COUNT: u32 = 40;
const OTHER_PORT: u16 = SERVER_PORT + 1;

/// Echoes one request of each flow through `gateway`. Returns its backend and the tuple that the server sees.
fn exchange_datagrams(
    site: &mut DatagramSite,
    gateway: ProcessId,
    backends: &[ProcessId],
) -> BTreeMap<u32, (ProcessId, Tuple)> {
    for index in 0..FLOW_COUNT {
        let packet = build_datagram_packet(&create_flow(index), b"request");
        site.send_from_peer(site.cluster.get_address(gateway), &packet);
    }
    site.cluster.run_for(SECOND / 2);
    let mut deliveries = BTreeMap::new();
    for &backend in backends {
        for bytes in site.receive_packets(Some(backend)) {
            let flow = DatagramPacket::parse(&bytes).unwrap().flow;
            let index = get_flow_index(flow.tuple.source);
            assert_eq!(deliveries.insert(index, (backend, flow.tuple)), None);
            site.send_from_host(backend, build_datagram_packet(&flow.reverse(), b"reply"));
        }
    }
    site.cluster.run_for(SECOND / 2);
    let counts = [deliveries.len(), site.receive_packets(None).len()];
    assert_eq!(counts, [FLOW_COUNT as usize; 2], "requests and replies");
    deliveries
}

fn replace_service(site: &mut DatagramSite, name: &str, affinity: Affinity) {
    for service in &mut site.cluster.settings.datagram_services {
        (service.service.service_id, service.affinity) = (ServiceId::from_name(name), affinity);
    }
    site.cluster.reload_gateways();
    site.cluster.run_for(2 * SECOND);
}

#[test]
fn flows_follow_their_address_to_another_service() {
    let (old_offer, new_offer) = (("udp", SERVER_PORT), ("other", OTHER_PORT));
    for affinity in [Affinity::Tuple, Affinity::None] {
        for first_offers in [&[old_offer][..], &[old_offer, new_offer]] {
            let mut site = AffinitySite::new(0).site;
            let gateways = site.cluster.add_gateways::<2>();
            let backends = [(1, first_offers), (2, &[new_offer])]
                .map(|(id, offers)| site.add_backend(id, &["udp", "other"], offers));
            site.cluster.run_for(HOLDER_TIMEOUT + 5 * SECOND);
            exchange_datagrams(&mut site, gateways[0], &backends);
            replace_service(&mut site, "other", affinity);
            let deliveries = exchange_datagrams(&mut site, gateways[1], &backends);
            for (_, tuple) in deliveries.values() {
                assert_eq!(
                    [tuple.source.port, tuple.destination.port],
                    [create_flow(0).tuple.source.port, OTHER_PORT]
                );
            }
            assert_eq!(
                exchange_datagrams(&mut site, gateways[0], &backends),
                deliveries
            );
        }
    }
}

/// Asserts that changes of `affinity` alter neither the backends of flows nor the tuples that their servers see.
fn assert_flows_outlast_affinity_changes(backend_count: usize) {
    let mut site = AffinitySite::new(0);
    site.site = DatagramSite::new(0);
    let (
        AffinitySite {
            mut site, backends, ..
        },
        [gateway],
    ) = site.start(backend_count);
    let deliveries = exchange_datagrams(&mut site, gateway, &backends);
    for affinity in [Affinity::Tuple, Affinity::None, Affinity::Tuple] {
        replace_service(&mut site, "udp", affinity);
        for (index, (backend, tuple)) in exchange_datagrams(&mut site, gateway, &backends) {
            assert_eq!(backend, deliveries[&index].0, "the backend has changed");
            assert_eq!(tuple, deliveries[&index].1);
        }
    }
}

#[test]
fn server_sees_the_real_client_port_after_a_change_of_affinity() {
    assert_flows_outlast_affinity_changes(1);
}

#[test]
fn flows_keep_their_backends_through_a_change_of_affinity() {
    assert_flows_outlast_affinity_changes(3);
}

#[test]
fn eviction_preview_and_status_count_flows_with_affinity() {
    let (mut site, [gateway]) = AffinitySite::new(0).start(1);
    site.exchange(gateway, 0..FLOW_COUNT);
    site.run_for(2 * SECOND);
    let now = pumice_wire::Instant::from_micros(site.site.cluster.now());
    let controller = &site.site.cluster.get_gateway(gateway).unwrap().controller;
    let target = pumice_wire::EvictionTarget::Endpoint(pumice_wire::EndpointId(1));
    assert_eq!(
        controller.inspect().preview_eviction(now, target).endpoints[0].flow_count,
        FLOW_COUNT
    );
    assert_eq!(
        controller
            .inspect()
            .iter_endpoints(now)
            .next()
            .unwrap()
            .udp_flow_count,
        FLOW_COUNT
    );
}

#[test]
fn flow_ends_after_one_long_closure_of_its_port_and_not_after_two_brief_ones() {
    // The steps of 100 ms in which the host refuses the datagram. It limits its errors to one a second.
    for (refused_steps, is_kept) in [
        (&[0, 1, 2, 40, 41, 42][..], true),
        (&[0, 10, 20, 31], false),
    ] {
        let (mut site, [gateway]) = AffinitySite::new(0).start(1);
        let backend = site.exchange(gateway, 0..1)[&0];
        for step in 0..=*refused_steps.last().unwrap() {
            site.send_request(site.site.cluster.get_address(gateway), 0, 8);
            site.site.cluster.run_for(SECOND / 10);
            let packets = site.site.receive_packets(Some(backend));
            if refused_steps.contains(&step) {
                let packet = DatagramPacket::parse(&packets[0]).unwrap();
                site.site.send_from_host(
                    backend,
                    packet.build_unreachable(pumice_wire::Unreachable::Port),
                );
            }
        }
        site.serve_requests();
        assert_eq!(
            site.list_records(0).len(),
            usize::from(is_kept),
            "refused_steps = {refused_steps:?}"
        );
    }
}

/// Lengthens the heartbeat period from 1 s to 8 s. Returns how many of `FLOW_COUNT` new flows open in each of the
/// next 15 s. In the first `loss_seconds` of them, one backend gets no answer with the longer period.
fn count_openings_while_the_period_grows(loss_seconds: u32) -> Vec<u32> {
    let mut site = AffinitySite::new(0);
    site.site.cluster.gateway_config.max_heartbeat_rate = 2;
    let (mut site, [gateway]) = site.start(2);
    // These raise the thresholds, so that later flows rarely need a heartbeat.
    assert_eq!(site.exchange(gateway, 1000..1400).len(), 400);
    let cluster = &mut site.site.cluster;
    let address = cluster.get_address(site.backends[1]);
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == address
            && datagram.iter_frames().any(|frame| {
                matches!(frame, Frame::HeartbeatAck { body }
                    if HeartbeatAck::read(&mut &body[..]).unwrap().period_millis > 1000)
            })
    });
    for endpoint_id in 3..=16 {
        cluster.add_client(endpoint_id);
    }
    Vec::from_iter((0..15).map(|second| {
        if second == loss_seconds {
            site.site.cluster.network.remove_rule(rule);
        }
        let flow_indexes = second * FLOW_COUNT..(second + 1) * FLOW_COUNT;
        let deliveries = site.exchange(gateway, flow_indexes.clone());
        deliveries.range(flow_indexes).count() as u32
    }))
}

#[test]
fn confirmed_growth_of_the_heartbeat_period_delays_no_new_flow() {
    assert_eq!(count_openings_while_the_period_grows(0), [FLOW_COUNT; 15]);
}

/// A backend that knows only the period of 1 s waits for the gateway for 4.5 s of its lease of 24 s, which the nonce
/// credit starts up to 3 s late. It may then hold flows above the thresholds that the gateway has.
#[test]
fn no_flow_opens_while_a_backend_may_have_raised_its_threshold_within_a_longer_lease() {
    let counts = count_openings_while_the_period_grows(12);
    assert_eq!(counts[..3], [FLOW_COUNT; 3], "counts = {counts:?}");
    assert_eq!(counts[9..12], [0; 3], "counts = {counts:?}");
    assert_eq!(counts[14], FLOW_COUNT, "counts = {counts:?}");
}
