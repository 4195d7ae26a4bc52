//! Scripted cases of tuple affinity for UDP, and its costs.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use pumice_gateway::Event;
use pumice_sim::{Datagram, FilterAction, ProcessId, SECOND};
use pumice_wire::{EndpointId, EvictionTarget, Frame, PacketBuilder, SegmentHeader, TcpFlags};

use crate::affinity_costs::{measure_openings, measure_storm};
use crate::affinity_site::*;

fn is_flow_query(datagram: &Datagram) -> bool {
    (datagram.iter_frames()).any(|frame| matches!(frame, Frame::DatagramQuery { .. }))
}

#[test]
fn flows_follow_weights_and_stay_through_a_doubling_a_drain_and_new_gateways() {
    let (mut site, gateways) = AffinitySite::new(0).start::<2>(2);
    site.set_weight(site.backends[0], 3);
    site.run_for(2 * SECOND);
    let holders = site.exchange(gateways[0], 0..1000);
    let count = holders
        .values()
        .filter(|&&id| id == site.backends[0])
        .count();
    assert!(
        holders.len() == 1000 && (700..800).contains(&count),
        "count = {count}"
    );
    assert!(site.records.values().all(|&is_confirmed| is_confirmed));
    site.add_backends(2);
    site.set_weight(site.backends[0], 0);
    let gateways = gateways.map(|gateway| site.site.cluster.restart_gateway(gateway));
    site.site.cluster.wait_until_ready();
    assert_eq!(site.exchange(gateways[1], 0..1000), holders);
    site.run_for(5 * SECOND);
    let new_holders = site.exchange(gateways[0], 1000..1100);
    assert_eq!(new_holders.len(), 100);
    assert!(!new_holders.values().any(|&id| id == site.backends[0]));
}

#[test]
fn dead_gateway_delays_no_recovery_that_raises_a_threshold() {
    let (mut site, [first, second]) = AffinitySite::new(0).start(2);
    let holders = site.exchange(first, 0..100);
    site.add_backends(2);
    site.run_for(3 * SECOND);
    site.site.cluster.kill(first);
    assert_eq!(site.exchange(second, 0..100), holders);
}

#[test]
fn gateway_that_lacks_a_threshold_delays_the_reservation() {
    let (mut site, [first, second]) = AffinitySite::new(0).start(1);
    let rule = site.site.cluster.cut_link(site.backends[0], second);
    assert_eq!(site.exchange(first, 0..1).len(), 0);
    site.site.cluster.network.remove_rule(rule);
    site.run_for(SECOND);
    assert_eq!(site.exchange(first, 0..1).len(), 1);
}

#[test]
fn gateways_with_different_targets_open_one_record() {
    let (mut site, gateways) = AffinitySite::new(0).start::<2>(2);
    site.exchange(gateways[0], 1000..2000);
    // Only the first gateway learns the new weight.
    let cluster = &mut site.site.cluster;
    let addresses = gateways.map(|gateway| cluster.get_address(gateway));
    let backend_address = cluster.get_address(site.backends[0]);
    cluster
        .network
        .add_filter(FilterAction::Drop, move |datagram| {
            (datagram.source, datagram.destination) == (backend_address, addresses[1])
                && datagram.is_lease_traffic()
        });
    site.set_weight(site.backends[0], 100);
    site.run_for(SECOND / 5);
    for _ in 0..2 {
        for (index, address) in (0..200).flat_map(|index| addresses.map(|own| (index, own))) {
            site.send_request(address, index, 8);
        }
        site.run_for(SECOND / 5);
    }
    assert!(
        site.site
            .cluster
            .sum_counters()
            .get_event(Event::PacketReturned)
            > 0
    );
    let mut holders = BTreeMap::new();
    for (index, backend) in site.take_deliveries() {
        assert_eq!(
            *holders.entry(index).or_insert(backend),
            backend,
            "flow {index}"
        );
    }
    assert!(holders.len() > 100, "{} flows have opened", holders.len());
}

#[test]
fn moved_flow_returns_to_its_confirmed_holder_after_the_moving_gateway_has_died() {
    let (mut site, [first, second]) = AffinitySite::new(0).start(2);
    let holder = site.exchange(first, 0..1)[&0];
    site.site.cluster.set_paused(holder, true);
    site.run_for(6 * SECOND);
    let substitute = site.exchange(second, 0..1)[&0];
    assert!(!site.records[&(0, substitute)] && site.list_records(0).len() == 2);
    site.site.cluster.kill(first);
    site.site.cluster.update_membership();
    site.site.cluster.set_paused(holder, false);
    site.run_for(HOLDER_TIMEOUT + 10 * SECOND);
    assert_eq!(site.exchange(second, 0..1)[&0], substitute);
    assert_eq!(site.exchange(second, 0..1)[&0], holder);
    assert_eq!(site.list_records(0), [(holder, true)]);
}

/// Moves flow 0 at the first gateway while its holder is paused for over `holder_timeout`, and resumes that
/// holder. Returns the gateways and the new backend.
fn resume_holder_after_timeout() -> (AffinitySite, [ProcessId; 2], ProcessId) {
    let mut site = AffinitySite::new(0);
    site.site.cluster.settings.datagram_services[0].idle_timeout = Duration::from_secs(60);
    let (mut site, gateways) = site.start(2);
    let holder = site.exchange(gateways[0], 0..1)[&0];
    site.site.cluster.set_paused(holder, true);
    site.run_for(HOLDER_TIMEOUT + 10 * SECOND);
    // Until it resumes, the holder is indistinguishable from a dead one, so its record does not count.
    let is_confirmed = site.records.remove(&(0, holder)).unwrap();
    let substitute = site.exchange(gateways[0], 0..1)[&0];
    assert_eq!(site.list_records(0), [(substitute, true)]);
    site.records.insert((0, holder), is_confirmed);
    site.site.cluster.set_paused(holder, false);
    site.run_for(10 * SECOND);
    (site, gateways, substitute)
}

#[test]
fn record_of_a_backend_that_returns_after_holder_timeout_ends_once_it_is_idle() {
    let (mut site, [gateway, _], substitute) = resume_holder_after_timeout();
    assert_eq!(site.exchange(gateway, 0..1)[&0], substitute);
    site.run_for(20 * SECOND);
    assert_eq!(site.list_records(0), [(substitute, true)]);
}

#[test]
fn one_record_yields_when_a_backend_returns_after_holder_timeout() {
    let (mut site, gateways, _) = resume_holder_after_timeout();
    for gateway in gateways.repeat(5) {
        assert_eq!(site.exchange(gateway, 0..1).len(), 1);
    }
    let record_count = site.list_records(0).len();
    assert!(record_count < 2, "neither confirmed record has yielded");
}

#[test]
fn flow_has_one_holder_after_a_partition_of_over_holder_timeout() {
    let (mut site, gateways) = AffinitySite::new(0).start::<2>(2);
    let holder = site.exchange(gateways[0], 0..1)[&0];
    let other = *site.backends.iter().find(|&&id| id != holder).unwrap();
    let cluster = &mut site.site.cluster;
    let links = [
        (holder, gateways[1]),
        (other, gateways[0]),
        (gateways[0], gateways[1]),
    ];
    let rules = links.map(|(first, second)| {
        [
            cluster.cut_link(first, second),
            cluster.cut_link(second, first),
        ]
    });
    for gateway in gateways {
        cluster.update_gateway(gateway, |own, now| {
            (own.controller).set_peers(now, vec![own.controller.get_info()])
        });
    }
    site.run_for(3 * HOLDER_TIMEOUT);
    // Neither side can tell the other from a dead one.
    let is_confirmed = site.records.remove(&(0, holder)).unwrap();
    assert_eq!(site.exchange(gateways[1], 0..1)[&0], other);
    assert_eq!(site.list_records(0), [(other, true)]);
    site.records.insert((0, holder), is_confirmed);
    (rules.into_iter().flatten()).for_each(|rule| site.site.cluster.network.remove_rule(rule));
    site.site.cluster.update_membership();
    site.run_for(2 * HOLDER_TIMEOUT);
    for gateway in gateways.repeat(5) {
        assert_eq!(site.exchange(gateway, 0..1).len(), 1);
    }
    assert!(matches!(site.list_records(0)[..], [(_, true)]));
}

#[test]
fn added_and_restarted_gateways_revoke_no_confirmation() {
    let (mut site, gateways) = AffinitySite::new(0).start::<2>(30);
    site.exchange(gateways[0], 0..300);
    site.site.cluster.add_gateways::<2>();
    gateways
        .iter()
        .for_each(|&id| _ = site.site.cluster.restart_gateway(id));
    site.run_for(5 * SECOND);
    assert_eq!(
        site.records
            .values()
            .filter(|&&is_confirmed| is_confirmed)
            .count(),
        300
    );
}

#[test]
fn crash_moves_only_the_flows_of_its_backend() {
    let (mut site, [first, second]) = AffinitySite::new(0).start(3);
    let mut holders = site.exchange(first, 0..100);
    let dead = site.backends[0];
    site.site.cluster.kill(dead);
    site.records.retain(|&(_, backend), _| backend != dead);
    holders.retain(|_, backend| *backend != dead);
    assert_eq!(site.exchange(second, 0..100), holders);
    site.run_for(5 * SECOND);
    let new_holders = site.exchange(first, 0..200);
    assert_eq!(new_holders.len(), 200);
    assert!(
        holders
            .iter()
            .all(|(index, backend)| new_holders[index] == *backend)
    );
}

#[test]
fn backend_reports_its_bytes_and_drains_until_its_flow_ends() {
    let mut site = AffinitySite::new(0);
    site.site.cluster.settings.datagram_services[0].idle_timeout = Duration::from_secs(10);
    let (mut site, [gateway]) = site.start(1);
    (0..8).for_each(|_| site.send_request(site.site.cluster.get_address(gateway), 0, 1024));
    for is_serving in [true, false] {
        site.run_for(6 * SECOND);
        let check_drain =
            |stack: &mut pumice_agent::Stack, now| stack.get_agent_mut().is_serving_datagrams(now);
        assert_eq!(
            site.site
                .cluster
                .update_stack(site.backends[0], check_drain),
            is_serving
        );
    }
    let controller = &site.site.cluster.get_gateway(gateway).unwrap().controller;
    assert_eq!(
        controller.inspect().get_service_bytes()[&pumice_wire::ServiceId::from_name("udp")],
        [8192; 2]
    );
}

#[test]
fn record_whose_first_datagram_is_lost_takes_no_flow_back() {
    let (mut site, [first, second]) = AffinitySite::new(0).start(2);
    // Only a datagram in parts travels apart from its opening.
    let rule = (site.site.cluster.network).add_filter(FilterAction::Drop, |datagram| {
        let has_frame =
            |type_number| (datagram.iter_frames()).any(|frame| frame.get_type() == type_number);
        has_frame(150) && !has_frame(159)
    });
    (0..20).for_each(|index| {
        site.send_request(site.site.cluster.get_address(first), index, 1440);
        site.run_for(TICK);
    });
    assert_eq!(site.take_deliveries(), []);
    site.site.cluster.network.remove_rule(rule);
    site.site.cluster.set_paused(site.backends[0], true);
    site.run_for(6 * SECOND);
    let holders = site.exchange(first, 0..20);
    assert_eq!(holders.len(), 20);
    site.site.cluster.set_paused(site.backends[0], false);
    site.run_for(2 * SECOND);
    assert_eq!(site.exchange(second, 0..20), holders);
}

#[test]
fn eviction_moves_a_flow_at_once() {
    let (mut site, [gateway, _]) = AffinitySite::new(0).start(2);
    let holder = site.exchange(gateway, 0..1)[&0];
    let index = site.backends.iter().position(|&id| id == holder).unwrap();
    site.site.cluster.kill(holder);
    site.records.clear();
    let target = EvictionTarget::Endpoint(EndpointId(index as u32 + 1));
    site.site.cluster.evict(gateway, target);
    site.run_for(SECOND / 10);
    assert_eq!(site.exchange(gateway, 0..1)[&0], site.backends[1 - index]);
}

#[test]
fn flow_ends_after_its_idle_timeout() {
    let mut site = AffinitySite::new(0);
    site.site.cluster.settings.datagram_services[0].idle_timeout = Duration::from_secs(10);
    let (mut site, [gateway]) = site.start(2);
    let holder = site.exchange(gateway, 0..1)[&0];
    site.set_weight(holder, 0);
    site.run_for(8 * SECOND);
    assert_eq!(site.exchange(gateway, 0..1)[&0], holder);
    site.run_for(10 * SECOND);
    assert_ne!(site.exchange(gateway, 0..1)[&0], holder);
}

#[test]
fn limits_count_flows_and_spare_the_open_ones() {
    for is_rate in [false, true] {
        let mut site = AffinitySite::new(0);
        let limits = &mut site.site.cluster.settings.datagram_services[0]
            .service
            .limits;
        *[&mut limits.connections, &mut limits.rate][usize::from(is_rate)] = NonZeroU32::new(10);
        let (mut site, [gateway]) = site.start(2);
        let holders = site.exchange(gateway, 0..10);
        site.run_for(2 * SECOND);
        let new_count = site.exchange(gateway, 10..100).len();
        assert_eq!(
            (holders.len(), new_count),
            (10, if is_rate { 10 } else { 0 })
        );
        assert_eq!(site.exchange(gateway, 0..10), holders);
    }
}

#[test]
fn source_has_at_most_its_quota_of_flows_at_a_backend() {
    let mut site = AffinitySite::new(0);
    let limits = &mut site.site.cluster.settings.datagram_services[0]
        .service
        .limits;
    limits.connections_per_source = NonZeroU32::new(3);
    let (mut site, [gateway]) = site.start(1);
    for port in 1..=10 {
        let mut flow = create_flow(0);
        flow.tuple.source.port = port;
        let packet = pumice_wire::build_datagram_packet(&flow, b"");
        (site.site).send_from_peer(site.site.cluster.get_address(gateway), &packet);
    }
    site.site.cluster.run_for(SECOND);
    assert_eq!(site.site.receive_packets(Some(site.backends[0])).len(), 3);
}

#[test]
fn flood_of_new_flows_takes_bounded_memory_and_yields_to_tcp_lookups() {
    const MAX_BYTES: usize = 20 << 20;
    let mut site = AffinitySite::new(0);
    site.site.cluster.gateway_config.max_held_bytes = MAX_BYTES;
    site.site.cluster.gateway_config.worker_count = 1;
    let (mut site, [gateway]) = site.start(1);
    let cluster = &mut site.site.cluster;
    let address = cluster.get_address(gateway);
    cluster.listen(
        site.backends[0],
        8080,
        Some(cluster.settings.services[0].service_id),
    );
    cluster.run_for(2 * SECOND);
    // These handshakes raise the backend's threshold, so that a TCP miss joins its queue.
    let send_segment = |site: &mut AffinitySite, index, flags| {
        let header = SegmentHeader {
            flags,
            ..SegmentHeader::default()
        };
        let segment = PacketBuilder::for_plain_header(create_flow(index).tuple, &header).to_vec();
        site.site.send_from_peer(address, &segment);
    };
    (1..100).for_each(|index| send_segment(&mut site, index, TcpFlags::SYN));
    let cluster = &mut site.site.cluster;
    cluster.run_for(SECOND);
    cluster
        .network
        .add_filter(FilterAction::Delay(10_000), is_flow_query);
    (0..60_000).for_each(|index| site.send_request(address, index, 8));
    site.site.cluster.run_for(1000);
    let held_bytes = site.site.cluster.get_gateway(gateway).unwrap().workers[0]
        .get_gauges()
        .held_bytes;
    assert!(
        (MAX_BYTES * 9 / 10..=MAX_BYTES).contains(&held_bytes),
        "held_bytes = {held_bytes}"
    );
    send_segment(&mut site, 0, TcpFlags::ACK | TcpFlags::FIN);
    site.site.cluster.network.is_recording = true;
    site.site.cluster.run_for(SECOND / 2);
    let sent = site.site.cluster.network.sent.iter();
    let mut frames = sent.flat_map(|(_, datagram)| datagram.iter_frames());
    assert!(frames.any(|frame| matches!(frame, Frame::PlainAnswer { .. })));
    drop(frames);
    let opened_count = site.site.receive_packets(Some(site.backends[0])).len();
    assert!(opened_count < 4000, "opened_count = {opened_count}");
}

#[test]
fn first_datagram_waits_at_most_five_round_trips() {
    let (mut site, [_, _]) = AffinitySite::new(0).start(30);
    let (delays, _) = measure_openings(&mut site, 0..300);
    assert!(delays[0] >= 1.0 && delays[299] <= 5.0, "{delays:?}");
}

#[test]
fn storm_moves_no_flow_and_takes_one_query_for_each() {
    let (duration, query_count) = measure_storm(10_000, 10, (0, 0), false);
    assert!(
        duration < SECOND && query_count == 1.0,
        "{duration} µs, {query_count} queries"
    );
}

#[test]
fn storm_after_a_doubling_repeats_no_late_query() {
    for is_shuffled in [false, true] {
        let (duration, query_count) = measure_storm(100_000, 30, (30, 3000), is_shuffled);
        assert!(
            duration < SECOND && query_count < 1.5,
            "{duration} µs, {query_count} queries"
        );
    }
}
