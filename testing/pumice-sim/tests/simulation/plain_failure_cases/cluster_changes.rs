//! What gateways conclude about a plain flow that they have not carried, while the cluster changes.

use std::borrow::Cow;
use std::collections::VecDeque;

use pumice_agent::FlowError;
use pumice_gateway::{Algorithm, Balancing, Event};
use pumice_sim::{End, FilterAction, ProcessId, SECOND, SERVICE};
use pumice_wire::{Frame, Packet, TcpFlags};
use pumice_workload::unwrap_plain_packets;

use crate::fixtures::clear_caches;
use crate::plain_site::Site;

fn set_algorithm(site: &mut Site, algorithm: Algorithm) {
    let settings = &mut site.cluster.settings.shared;
    let balancing = Balancing {
        algorithm,
        ..Balancing::default()
    };
    (settings.balancing).insert(settings.services[0].service_id, balancing);
    for gateway in site.gateways {
        let settings = site.cluster.settings.clone();
        site.cluster.update_gateway(gateway, |gateway, now| {
            gateway.controller.replace_settings(now, settings).unwrap()
        });
    }
    site.cluster.run_for(SECOND / 10);
}

/// Opens `count` flows to a backend that then restarts. No gateway remembers them.
fn open_lost_flows(site: &mut Site, count: usize) -> Vec<End> {
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let ends =
        Vec::from_iter((0..count).map(|_| site.cluster.start_connect(site.peer, 0, SERVICE)));
    site.cluster.run_for(SECOND);
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    site.cluster.add_backend_at(1, address);
    clear_caches(&mut site.cluster, site.gateways[0]);
    ends
}

fn count_resets(site: &Site, ends: &[End]) -> usize {
    let is_reset = |end: &&End| site.cluster.get_flow(**end).error == Some(FlowError::ResetByPeer);
    ends.iter().filter(is_reset).count()
}

#[test]
fn cookie_flow_survives_a_change_of_algorithm_before_its_final_ack() {
    // Each peer has other draws. A flow's new draw exceeds that of another flow about half of the time.
    for peer_number in 1..=8 {
        let mut site = Site::with_config(|cluster| cluster.agent_config.max_unvalidated_count = 0);
        let peer = site.cluster.add_plain_peer(peer_number);
        let backend = site.cluster.add_backend(1);
        site.cluster.wait_until_ready();
        set_algorithm(&mut site, Algorithm::SourceAffinity);
        let source = site.cluster.get_address(peer);
        let rule = (site.cluster.network).add_filter(FilterAction::Hold, move |datagram| {
            let is_syn =
                |bytes: Cow<[u8]>| Packet::parse(&bytes).unwrap().get_flags() == TcpFlags::SYN;
            datagram.source == source && !unwrap_plain_packets(&datagram.bytes).any(is_syn)
        });
        let opener = site.cluster.start_connect(peer, 0, SERVICE);
        site.cluster.run_for(SECOND / 10);
        set_algorithm(&mut site, Algorithm::ConsistentHash);
        let other_opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND / 10);
        (site.cluster).update_flow(other_opener, |stack, flow, now| stack.abort(now, flow));
        site.cluster.network.remove_rule(rule);
        site.cluster.release_held();
        site.cluster.run_for(SECOND);
        let acceptor = End {
            process: backend,
            index: 1,
        };
        site.cluster.exchange(opener, acceptor);

        // With new backends the holder is rarely the one that a SYN would now reach.
        (2..10).for_each(|id| _ = site.cluster.add_backend(id));
        site.cluster.run_for(130 * SECOND);
        clear_caches(&mut site.cluster, site.gateways[1]);
        site.route_through(1);
        site.cluster.exchange(opener, acceptor);
    }
}

#[test]
fn lost_flows_are_reset_while_other_backends_crash_every_second() {
    let mut site = Site::with_config(|cluster| cluster.network.is_recording = false);
    site.cluster.add_gateways::<8>();
    let ends = open_lost_flows(&mut site, 20);
    let mut backends: VecDeque<(u32, ProcessId)> = (2..40)
        .map(|id| (id, site.cluster.add_backend(id)))
        .collect();
    site.cluster.run_for(70 * SECOND);
    let mut crashed_backends = VecDeque::new();
    for second in 0..25 {
        let (id, backend) = backends.pop_front().unwrap();
        crashed_backends.push_back((id, site.cluster.get_address(backend)));
        site.cluster.kill(backend);
        if second >= 5 {
            let (id, address) = crashed_backends.pop_front().unwrap();
            site.cluster.add_backend_at(id, address);
        }
        for &end in ends.iter().filter(|_| second == 10) {
            site.cluster.send(end, b"request");
        }
        site.cluster.run_for(SECOND);
    }
    assert_eq!(count_resets(&site, &ends), ends.len());
}

#[test]
fn lost_flows_are_reset_while_endpoints_cannot_reach_one_gateway() {
    // The third gateway first has the endpoints as silent, and later not at all.
    for cut_duration in [10 * SECOND, 100 * SECOND] {
        let mut site = Site::new();
        let [third] = site.cluster.add_gateways();
        let ends = open_lost_flows(&mut site, 5);
        let endpoints = [site.cluster.add_client(2), site.cluster.add_backend(3)];
        (4..10).for_each(|id| _ = site.cluster.add_client(id));
        site.cluster.run_for(70 * SECOND);
        for endpoint in endpoints {
            site.cluster.cut_link(endpoint, third);
        }
        site.cluster.run_for(cut_duration);
        (ends.iter()).for_each(|&end| site.cluster.send(end, b"request"));
        site.cluster.run_for(5 * SECOND);
        assert_eq!(count_resets(&site, &ends), ends.len(), "{cut_duration}");
    }
}

#[test]
fn lookup_outlasts_the_crash_of_a_backend_that_is_no_candidate() {
    let mut site = Site::new();
    let ends = open_lost_flows(&mut site, 20);
    let other_backend = site.cluster.add_backend(2);
    site.cluster.run_for(70 * SECOND);
    site.cluster.kill(other_backend);
    site.cluster.run_for(SECOND / 10);
    (ends.iter()).for_each(|&end| site.cluster.send(end, b"request"));
    site.cluster.run_for(SECOND / 100);
    // No retransmission starts another lookup.
    site.cluster.cut_link(site.peer, site.gateways[0]);
    site.cluster.run_for(7 * SECOND);
    assert_eq!(count_resets(&site, &ends), ends.len());
}

#[test]
fn gateway_that_loses_a_backend_for_longer_than_holder_timeout_resets_none_of_its_flows() {
    let mut site = Site::new();
    site.cluster.add_gateways::<1>();
    let backend = site.cluster.add_backend(1);
    (2..8).for_each(|id| _ = site.cluster.add_client(id));
    site.cluster.run_for(70 * SECOND);
    site.route_through(1);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let acceptor = End {
        process: backend,
        index: 0,
    };
    site.cluster.cut_link(backend, site.gateways[0]);
    site.route_through(0);
    for _ in 0..300 {
        site.cluster.exchange(opener, acceptor);
        site.cluster.run_for(SECOND / 4);
    }
    let reset_count = (site.cluster.sum_counters()).get_event(Event::UnclaimedSegmentReset);
    assert_eq!(reset_count, 0);
}

#[test]
fn silent_backend_keeps_a_flow_that_only_a_dead_gateway_knew() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    // Without other endpoints the survivor would be isolated, and so reset nothing anyway.
    (2..8).for_each(|id| _ = site.cluster.add_client(id));
    site.cluster.run_for(70 * SECOND);
    let address = site.cluster.get_address(backend);
    let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == address
            && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
    });
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(10 * SECOND);
    site.cluster.kill(site.gateways[0]);
    site.cluster.update_membership();
    site.route_through(1);
    site.cluster.run_for(10 * SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(20 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(30 * SECOND);
    let flows = &site.cluster.get_endpoint(backend).unwrap().flows;
    assert_eq!(flows[0].received, b"request");
}
