//! Three zones, each with two gateways, backends, a plain peer and a router of its own.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use pumice_agent::{AgentState, FlowError};
use pumice_check::Micros;
use pumice_gateway::{Algorithm, Event};
use pumice_sim::{
    BACKEND_PORT, Connection, End, FilterAction, ProcessId, Processor, RuleId, SECOND, SERVICE,
    TestCluster,
};
use pumice_wire::{EvictionTarget, GatewayState, InnerAddress, ZoneId, mix_bits};

use crate::fixtures::{Router, assert_no_reset, exchange_all, open_flows};

const FLOW_COUNT: usize = 60;

struct Zone {
    gateways: [ProcessId; 2],
    backends: Vec<ProcessId>,
    /// An inside opener.
    client: ProcessId,
    peer: ProcessId,
}

struct ZonalSite {
    cluster: TestCluster,
    zones: Vec<Zone>,
    /// The zone of each host.
    zone_indexes: Rc<RefCell<BTreeMap<IpAddr, usize>>>,
    /// The gateway to which each zone's router sends.
    next_hops: Rc<RefCell<Vec<SocketAddr>>>,
}

fn get_zone_id(index: usize) -> ZoneId {
    ZoneId::from_name(["a", "b", "c"][index])
}

impl ZonalSite {
    fn new(backend_counts: [u32; 3], configure: impl FnOnce(&mut TestCluster)) -> Self {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.holder_timeout = Some(Duration::from_secs(60));
        configure(&mut cluster);
        let gateways = [0, 1, 2].map(|index| {
            cluster.gateway_config.zone = get_zone_id(index);
            cluster.add_gateways::<2>()
        });
        let router = Router::install(&mut cluster, gateways[0][0]);
        cluster.agent_config.anycast = None;
        let (mut zones, mut zone_indexes) = (Vec::new(), BTreeMap::new());
        for (index, gateways) in gateways.into_iter().enumerate() {
            cluster.agent_config.zone = get_zone_id(index);
            let first_id = 100 * (index as u32 + 1);
            let ids = first_id + 1..=first_id + backend_counts[index];
            let zone = Zone {
                gateways,
                backends: ids.map(|id| cluster.add_backend(id)).collect(),
                client: cluster.add_client(first_id),
                peer: cluster.add_plain_peer(index as u32),
            };
            for &id in (gateways.iter().chain(&zone.backends)).chain([&zone.client, &zone.peer]) {
                zone_indexes.insert(cluster.get_address(id).ip(), index);
            }
            zones.push(zone);
        }
        cluster.agent_config.zone = ZoneId::NONE;
        let next_hops = zones
            .iter()
            .map(|zone| cluster.get_address(zone.gateways[0]));
        let next_hops = Rc::new(RefCell::new(Vec::from_iter(next_hops)));
        let zone_indexes = Rc::new(RefCell::new(zone_indexes));
        let (hops, indexes) = (next_hops.clone(), zone_indexes.clone());
        router.set_routing(move |datagram| hops.borrow()[indexes.borrow()[&datagram.source.ip()]]);
        cluster.wait_until_ready();
        Self {
            cluster,
            zones,
            zone_indexes,
            next_hops,
        }
    }

    fn route_through(&self, zone_index: usize, gateway: ProcessId) {
        self.next_hops.borrow_mut()[zone_index] = self.cluster.get_address(gateway);
    }

    /// Opens flows from the plain peer of a zone, one at a time.
    fn open_plain_flows(&mut self, zone_index: usize, count: usize) -> Vec<Connection> {
        let backends = Vec::from_iter(self.zones.iter().flat_map(|zone| zone.backends.clone()));
        let count_flows = |cluster: &TestCluster| {
            let endpoints = backends.iter().map(|&id| cluster.get_endpoint(id));
            Vec::from_iter(endpoints.map(|own| own.map_or(0, |own| own.flows.len())))
        };
        let open_flow = |_| {
            let old_counts = count_flows(&self.cluster);
            let opener = (self.cluster).start_connect(self.zones[zone_index].peer, 0, SERVICE);
            (self.cluster).wait_until(|cluster| count_flows(cluster) != old_counts);
            let counts = count_flows(&self.cluster);
            let index = (0..counts.len()).find(|&index| counts[index] != old_counts[index]);
            let index = index.unwrap();
            let acceptor = End {
                process: backends[index],
                index: old_counts[index],
            };
            Connection { opener, acceptor }
        };
        (0..count).map(open_flow).collect()
    }

    /// Flows from the plain peer of a zone, and as many from its inside opener.
    fn open_flows(&mut self, zone_index: usize) -> Vec<Connection> {
        let (client, mut flows) = (
            self.zones[zone_index].client,
            self.open_plain_flows(zone_index, FLOW_COUNT),
        );
        flows.extend(open_flows(&mut self.cluster, client, SERVICE, FLOW_COUNT));
        flows
    }

    /// How many of `flows` the backends of each zone hold.
    fn count_by_zone(&self, flows: &[Connection]) -> [usize; 3] {
        std::array::from_fn(|index| {
            let is_held =
                |flow: &&Connection| self.zones[index].backends.contains(&flow.acceptor.process);
            flows.iter().filter(is_held).count()
        })
    }

    /// Applies `action` to the datagrams between two zones for which `is_match` holds.
    fn filter_between_zones(
        &mut self,
        action: FilterAction,
        mut is_match: impl FnMut([usize; 2], &pumice_sim::Datagram) -> bool + 'static,
    ) -> RuleId {
        let zone_indexes = self.zone_indexes.clone();
        self.cluster.network.add_filter(action, move |datagram| {
            let ips = [datagram.source.ip(), datagram.destination.ip()];
            match ips.map(|ip| zone_indexes.borrow().get(&ip).copied()) {
                [Some(first), Some(second)] => {
                    first != second && is_match([first, second], datagram)
                }
                _ => false,
            }
        })
    }

    fn cut_off_zone(&mut self, zone_index: usize) -> RuleId {
        self.filter_between_zones(FilterAction::Drop, move |zones, _| {
            zones.contains(&zone_index)
        })
    }

    fn kill_zone(&mut self, zone_index: usize) {
        let zone = &self.zones[zone_index];
        for &id in (zone.gateways.iter().chain(&zone.backends)).chain([&zone.client]) {
            self.cluster.kill(id);
        }
    }

    /// Opens flows in a zone, and returns them with the time that took.
    fn measure_opening(&mut self, zone_index: usize) -> (Vec<Connection>, Micros) {
        let start = self.cluster.now();
        (self.open_flows(zone_index), self.cluster.now() - start)
    }
}

#[test]
fn no_segment_crosses_balanced_zones() {
    let mut site = ZonalSite::new([4; 3], |_| {});
    site.filter_between_zones(FilterAction::Drop, |_, datagram| {
        let mut frames = pumice_workload::iter_frames(&datagram.bytes);
        assert!(frames.all(|frame| frame.get_packet().is_none()));
        false
    });
    for index in 0..3 {
        let flows = site.open_flows(index);
        assert_eq!(site.count_by_zone(&flows)[index], 2 * FLOW_COUNT);
        exchange_all(&mut site.cluster, &flows);
        site.cluster.kill(site.zones[index].gateways[0]);
        site.route_through(index, site.zones[index].gateways[1]);
        assert!(exchange_all(&mut site.cluster, &flows) < 2 * SECOND);
    }
}

#[test]
fn restarted_gateway_finds_holders_and_keeps_flows_in_its_zone_once_it_is_ready() {
    let mut site = ZonalSite::new([1; 3], |_| {});
    let flows = site.open_plain_flows(0, FLOW_COUNT);
    exchange_all(&mut site.cluster, &flows);
    site.cluster.run_for(2 * SECOND);
    for has_new_flows in [false, true] {
        site.cluster.gateway_config.zone = get_zone_id(0);
        let gateway = site.cluster.restart_gateway(site.zones[0].gateways[0]);
        site.zones[0].gateways[0] = gateway;
        site.cluster.wait_until(|cluster| {
            cluster.get_gateway(gateway).unwrap().controller.get_state() == GatewayState::Ready
        });
        if has_new_flows {
            let flows = site.open_plain_flows(0, FLOW_COUNT);
            assert_eq!(site.count_by_zone(&flows), [FLOW_COUNT, 0, 0]);
        } else {
            let duration = exchange_all(&mut site.cluster, &flows);
            assert!(duration < SECOND / 20, "duration = {duration} µs");
        }
    }
}

#[test]
fn zone_with_few_backends_spills_over_until_it_has_more() {
    let mut site = ZonalSite::new([2, 5, 8], |_| {});
    let flows = site.open_flows(0);
    let [own_count, second_count, third_count] = site.count_by_zone(&flows);
    assert!((40..80).contains(&own_count), "{own_count}");
    assert_eq!((second_count, third_count), (0, 2 * FLOW_COUNT - own_count));
    site.cluster.agent_config.zone = get_zone_id(0);
    (site.zones[0].backends).extend((1..5).map(|id| site.cluster.add_backend(id)));
    site.cluster.run_for(2 * SECOND);
    let flows = site.open_flows(0);
    assert_eq!(site.count_by_zone(&flows), [2 * FLOW_COUNT, 0, 0]);
}

#[test]
fn other_zones_take_the_flows_of_one_whose_backends_have_died() {
    let mut site = ZonalSite::new([4; 3], |_| {});
    for backend in site.zones[0].backends.clone() {
        site.cluster.kill(backend);
    }
    site.cluster.run_for(2 * SECOND);
    let (flows, duration) = site.measure_opening(0);
    assert!(duration < SECOND, "{duration} µs");
    assert!(
        site.count_by_zone(&flows)[1..]
            .iter()
            .all(|&count| count > 30)
    );
}

#[test]
fn renewal_of_a_credential_loses_no_segment_of_a_plain_peer() {
    let mut site = ZonalSite::new([1; 3], |_| {});
    let flow = site.open_plain_flows(0, 1)[0];
    site.cluster.activate_secret();
    site.cluster.run_for(5 * SECOND);
    // The gateway learns the new token after it has forwarded the request.
    let backend_address = site.cluster.get_address(flow.acceptor.process);
    (site.cluster.network).add_filter(FilterAction::Delay(SECOND / 50), move |datagram| {
        datagram.source == backend_address
    });
    site.cluster.renew_credentials();
    site.cluster.send(flow.opener, b"request");
    site.cluster.run_for(SECOND / 10);
    assert_eq!(site.cluster.get_flow(flow.acceptor).received, b"request");
}

#[test]
fn source_affinity_ignores_zones() {
    let mut site = ZonalSite::new([4; 3], |cluster| {
        let service_id = cluster.settings.services[0].service_id;
        (cluster.settings.balancing.entry(service_id).or_default()).algorithm =
            Algorithm::SourceAffinity;
    });
    let backends = [0, 1, 2].map(|index| {
        site.route_through(0, site.zones[index].gateways[0]);
        site.open_plain_flows(0, 1)[0].acceptor.process
    });
    assert_eq!(backends, [backends[0]; 3]);
}

/// At each step, the flows move to the zone's other gateway, which has an empty cache.
#[test]
fn zone_that_is_cut_off_keeps_its_flows_and_takes_new_ones() {
    for delay in [
        0,
        SECOND,
        2 * SECOND,
        3 * SECOND,
        5 * SECOND,
        20 * SECOND,
        100 * SECOND,
    ] {
        let mut site = ZonalSite::new([4; 3], |_| {});
        site.cluster.run_for(70 * SECOND);
        let (mut flows, other_flows) = (site.open_flows(0), site.open_flows(1));
        let cut = site.cut_off_zone(0);
        site.cluster.run_for(delay);
        for is_first_killed in [false, true] {
            let [first, second] = site.zones[0].gateways;
            if is_first_killed {
                site.cluster.kill(first);
                site.route_through(0, second);
            }
            let duration = exchange_all(&mut site.cluster, &flows);
            assert!(duration < SECOND, "{duration} µs after {delay} µs");
            let (new_flows, duration) = site.measure_opening(0);
            assert!(duration < SECOND, "{duration} µs after {delay} µs");
            flows.extend(new_flows);
        }
        assert!(exchange_all(&mut site.cluster, &other_flows) < SECOND);
        site.cluster.run_for(20 * SECOND);
        assert!(exchange_all(&mut site.cluster, &flows) < SECOND);
        assert!(site.measure_opening(0).1 < SECOND);
        site.cluster.network.remove_rule(cut);
        site.cluster.run_for(2 * SECOND);
        site.route_through(0, site.zones[2].gateways[0]);
        assert!(exchange_all(&mut site.cluster, &flows) < 2 * SECOND);
        assert_no_reset(&site.cluster);
        assert_eq!(
            site.cluster
                .sum_counters()
                .get_event(Event::UnclaimedSegmentReset),
            0
        );
    }
}

#[test]
fn eviction_of_a_dead_zone_resets_its_flows_and_no_other() {
    let mut site = ZonalSite::new([4; 3], |_| {});
    site.cluster.run_for(70 * SECOND);
    let (lost_flows, other_flows) = (site.open_plain_flows(0, FLOW_COUNT), site.open_flows(1));
    site.cluster.run_for(2 * SECOND);
    site.kill_zone(0);
    let survivor = site.zones[1].gateways[1];
    site.route_through(0, survivor);
    site.cluster.run_for(10 * SECOND);
    let (target, now) = (
        EvictionTarget::Zone(get_zone_id(0)),
        site.cluster.read_clock(survivor),
    );
    let preview = (site.cluster.get_gateway(survivor).unwrap().controller)
        .inspect()
        .preview_eviction(now, target);
    let flow_count: u32 = preview.endpoints.iter().map(|own| own.flow_count).sum();
    assert_eq!((preview.gateways.len(), preview.endpoints.len()), (2, 5));
    assert_eq!(flow_count as usize, FLOW_COUNT);
    site.cluster.evict(site.zones[2].gateways[0], target);
    for flow in &lost_flows {
        site.cluster.send(flow.opener, b"request");
    }
    site.cluster.run_for(5 * SECOND);
    for flow in lost_flows {
        assert_eq!(
            site.cluster.get_flow(flow.opener).error,
            Some(FlowError::ResetByPeer)
        );
    }
    exchange_all(&mut site.cluster, &other_flows);
}

#[test]
fn evicted_zone_is_fenced_when_it_returns_and_its_new_processes_start() {
    let mut site = ZonalSite::new([2; 3], |_| {});
    let cut = site.cut_off_zone(0);
    site.cluster.run_for(10 * SECOND);
    (site.cluster).evict(
        site.zones[1].gateways[0],
        EvictionTarget::Zone(get_zone_id(0)),
    );
    site.cluster.run_for(SECOND);
    site.cluster.agent_config.zone = get_zone_id(0);
    let new_backend = site.cluster.add_backend(1);
    site.cluster.gateway_config.zone = get_zone_id(0);
    let [new_gateway] = site.cluster.add_gateways();
    site.cluster.run_for(10 * SECOND);
    site.cluster.network.remove_rule(cut);
    site.cluster.run_for(3 * SECOND);
    let get_state = |id| {
        let stack = &site.cluster.get_endpoint(id).unwrap().stack;
        stack.get_agent().get_status().state
    };
    let is_evicted = |id| {
        site.cluster
            .get_gateway(id)
            .unwrap()
            .controller
            .is_evicted()
    };
    for (index, zone) in site.zones.iter().enumerate() {
        assert_eq!(zone.gateways.map(is_evicted), [index == 0; 2]);
        assert!(
            (zone.backends.iter()).all(|&id| (get_state(id) == AgentState::Fenced) == (index == 0))
        );
    }
    assert_eq!(
        (get_state(new_backend), is_evicted(new_gateway)),
        (AgentState::Ready, false)
    );
}

#[test]
fn retransmission_that_waits_on_a_dead_zone_costs_no_query() {
    let mut site = ZonalSite::new([12; 3], |_| {});
    let flows = [0, 1, 2].map(|index| site.open_plain_flows(index, 5 * FLOW_COUNT));
    site.cluster.run_for(70 * SECOND);
    site.kill_zone(0);
    site.route_through(0, site.zones[1].gateways[0]);
    site.cluster.run_for(5 * SECOND);
    let measure_queries = |cluster: &mut TestCluster, duration| {
        let old = cluster.sum_counters();
        cluster.run_for(duration);
        let new = cluster.sum_counters();
        [Event::CacheMiss, Event::QuerySent]
            .map(|event| new.get_event(event) - old.get_event(event))
    };
    for flow in &flows[0] {
        site.cluster.send(flow.opener, b"request");
    }
    let [miss_count, query_count] = measure_queries(&mut site.cluster, SECOND / 10);
    println!("first segments: {miss_count} misses, {query_count} queries");
    assert!(query_count > 4 * miss_count);
    let [miss_count, query_count] = measure_queries(&mut site.cluster, 30 * SECOND);
    println!("retransmissions: {miss_count} misses, {query_count} queries");
    assert!(miss_count > 1000 && query_count == 0);
}

#[test]
fn recovery_asks_its_own_zone_first_and_then_the_best_of_each_other_one() {
    for (zone_index, max_query_count) in [(0, 1), (1, 3), (2, 3)] {
        let mut site = ZonalSite::new([12; 3], |_| {});
        let flows = [0, 1, 2].map(|index| site.open_plain_flows(index, 5 * FLOW_COUNT));
        site.cluster.run_for(2 * SECOND);
        site.route_through(0, site.zones[zone_index].gateways[1]);
        exchange_all(&mut site.cluster, &flows[0]);
        let query_count = site.cluster.sum_counters().get_event(Event::QuerySent) as usize;
        // A recovery may also start for the ACK that follows a request.
        assert!(
            query_count <= max_query_count * (flows[0].len() + 5),
            "{query_count} queries"
        );
    }
}

#[test]
fn storm_from_another_zone_soon_costs_one_query_for_each_flow() {
    assert_one_query_for_each_flow(ZonalSite::new([12; 3], |_| {}));
}

#[test]
fn lookup_ranks_the_backends_of_another_zone_by_their_weights() {
    let mut site = ZonalSite::new([12; 3], |_| {});
    for zone in &site.zones {
        set_weights(&mut site.cluster, &zone.backends, [2, 4, 2, 1]);
    }
    site.cluster.run_for(2 * SECOND);
    assert_one_query_for_each_flow(site);
}

/// Moves one zone's flows to a gateway of another, and counts the queries for the second half.
fn assert_one_query_for_each_flow(mut site: ZonalSite) {
    let flows = [0, 1, 2].map(|index| site.open_plain_flows(index, 5 * FLOW_COUNT));
    site.cluster.run_for(2 * SECOND);
    site.route_through(0, site.zones[1].gateways[1]);
    let query_counts = Vec::from_iter(flows[0].chunks(flows[0].len() / 2).map(|half| {
        let old_count = site.cluster.sum_counters().get_event(Event::QuerySent);
        exchange_all(&mut site.cluster, half);
        site.cluster.sum_counters().get_event(Event::QuerySent) - old_count
    }));
    assert_eq!(
        query_counts[1],
        flows[0].len() as u64 / 2,
        "{query_counts:?}"
    );
}

#[test]
fn lost_flows_of_a_zone_do_not_delay_the_recovery_of_live_ones() {
    // 50,000 datagrams a second.
    assert_live_flows_pass_lost_ones(16, 100, 10 * SECOND, |_| {});
}

#[test]
fn live_flows_keep_p4_at_a_gateway_that_lost_flows_saturate() {
    // 16,000 datagrams a second, which is eight times what the live flows need. The denials for the resets take about 20 s.
    assert_live_flows_pass_lost_ones(50, 2000, 30 * SECOND, |_| {});
}

#[test]
fn live_flows_that_a_new_backend_outranks_keep_p4_among_lost_flows() {
    assert_live_flows_pass_lost_ones(50, 2000, 30 * SECOND, |site| {
        site.cluster.agent_config.zone = get_zone_id(1);
        for id in 2000..2002 {
            site.cluster.add_backend(id);
        }
        site.cluster.run_for(2 * SECOND);
        // These raise the new backends' thresholds, which makes them candidates for older flows.
        for _ in 0..600 {
            site.cluster.run_for(100);
            (site.cluster).start_connect(site.zones[1].peer, 0, SERVICE);
        }
    });
}

#[test]
#[should_panic(expected = "a lost flow has no reset")]
fn known_issue_saturated_gateway_resets_lost_flows_within_10_s_of_an_eviction() {
    assert_live_flows_pass_lost_ones(50, 2000, 10 * SECOND, |_| {});
}

#[test]
#[should_panic(expected = "a live flow has waited for 2 s")]
fn known_issue_live_flow_of_an_unlikely_backend_keeps_p4_among_lost_flows() {
    assert_live_flows_pass_lost_ones(50, 2000, 30 * SECOND, |site| {
        // Its flows now rank it behind most other candidates.
        let (lowered, others) = site.zones[1].backends.split_last().unwrap();
        set_weights(&mut site.cluster, others, [100]);
        set_weights(&mut site.cluster, &[*lowered], [1]);
    });
}

/// Gives `backends` the `weights` in turn.
fn set_weights<const COUNT: usize>(
    cluster: &mut TestCluster,
    backends: &[ProcessId],
    weights: [u16; COUNT],
) {
    let address = InnerAddress {
        ip: Ipv4Addr::UNSPECIFIED.into(),
        port: BACKEND_PORT,
    };
    for (&backend, weight) in backends.iter().zip(weights.into_iter().cycle()) {
        cluster.update_stack(backend, |stack, now| stack.set_weight(now, address, weight));
    }
}

/// Each second, 1,000 lost flows and 250 live ones miss at a gateway that needs `datagram_time` for a datagram.
/// `change_site` runs once they are open.
fn assert_live_flows_pass_lost_ones(
    datagram_time: Micros,
    max_wait_millis: usize,
    max_reset_time: Micros,
    change_site: fn(&mut ZonalSite),
) {
    let mut site = ZonalSite::new([1; 3], |_| {});
    site.cluster.network.is_recording = false;
    // Flows from the time of few backends raise the thresholds as thousands of flows for each backend would.
    for index in 3..120 {
        let (zone, cluster) = (&mut site.zones[index % 3], &mut site.cluster);
        cluster.agent_config.zone = get_zone_id(index % 3);
        zone.backends.push(cluster.add_backend(1000 + index as u32));
        for _ in 0..4 * index {
            cluster.run_for(500);
            cluster.start_connect(zone.peer, 0, SERVICE);
        }
    }
    site.cluster.run_for(65 * SECOND);
    let [lost_openers, live_openers, _] = [0, 1, 2].map(|zone_index| {
        Vec::from_iter((0..6000).map(|_| {
            site.cluster.run_for(100);
            (site.cluster).start_connect(site.zones[zone_index].peer, 0, SERVICE)
        }))
    });
    change_site(&mut site);
    site.cluster.run_for(5 * SECOND);
    site.kill_zone(0);
    // It has no entry of either zone's flows.
    let survivor = site.zones[2].gateways[1];
    (site.cluster).set_processor(survivor, Processor::new(datagram_time, 100_000));
    site.route_through(0, survivor);
    site.route_through(1, survivor);
    for (index, (&lost, &live)) in lost_openers.iter().zip(&live_openers).enumerate() {
        site.cluster.send(lost, b"request");
        if index % 4 == 0 {
            site.cluster.send(live, &(index as u32).to_be_bytes());
        }
        site.cluster.run_for(1000);
        if index % 200 == 0 {
            let flows = (site.zones[1].backends.iter())
                .flat_map(|&id| &site.cluster.get_endpoint(id).unwrap().flows);
            let delivered = BTreeSet::from_iter(
                flows.filter_map(|flow| Some(u32::from_be_bytes(*flow.received.first_chunk()?))),
            );
            let waiting_count = index / 4 + 1 - delivered.len();
            assert!(
                waiting_count < max_wait_millis / 4,
                "{waiting_count} live flows wait at {index} ms"
            );
            let mut due_indexes = (0..index.saturating_sub(2000) as u32).step_by(4);
            let late_index = due_indexes.find(|own| !delivered.contains(own));
            assert_eq!(
                late_index, None,
                "a live flow has waited for 2 s at {index} ms"
            );
        }
    }
    (site.cluster).evict(survivor, EvictionTarget::Zone(get_zone_id(0)));
    site.cluster.run_for(max_reset_time);
    for opener in lost_openers {
        let error = site.cluster.get_flow(opener).error;
        assert!(error.is_some(), "a lost flow has no reset");
        assert_eq!(error, Some(FlowError::ResetByPeer));
    }
}

#[test]
fn queue_that_delays_all_answers_draws_few_retries() {
    let mut site = ZonalSite::new([100; 3], |_| {});
    site.cluster.network.is_recording = false;
    let openers = Vec::from_iter((0..4000).map(|_| {
        site.cluster.run_for(100);
        (site.cluster).start_connect(site.zones[0].peer, 0, SERVICE)
    }));
    site.cluster.run_for(5 * SECOND);
    let gateway = site.zones[0].gateways[1];
    site.route_through(0, gateway);
    // Returns the number of retries.
    let send_requests = |cluster: &mut TestCluster, openers: &[End]| {
        let old_count = cluster.sum_counters().get_event(Event::QueryRetried);
        for &opener in openers {
            cluster.send(opener, b"request");
            cluster.run_for(10_000);
        }
        cluster.sum_counters().get_event(Event::QueryRetried) - old_count
    };
    assert_eq!(send_requests(&mut site.cluster, &openers[..3000]), 0);
    let address = site.cluster.get_address(gateway);
    (site.cluster.network).add_filter(FilterAction::Delay(SECOND * 15 / 100), move |datagram| {
        datagram.destination == address
    });
    send_requests(&mut site.cluster, &openers[3000..3500]);
    let retry_count = send_requests(&mut site.cluster, &openers[3500..]);
    assert!(retry_count < 50, "retry_count = {retry_count}");
}

#[test]
fn gateway_that_drops_its_input_neither_delays_nor_multiplies_the_resets_of_others() {
    let mut site = ZonalSite::new([60; 3], |_| {});
    site.cluster.network.is_recording = false;
    site.cluster.run_for(65 * SECOND);
    let [lost_openers, ..] = [0, 1, 2].map(|zone_index| {
        Vec::from_iter((0..3000).map(|_| {
            site.cluster.run_for(100);
            (site.cluster).start_connect(site.zones[zone_index].peer, 0, SERVICE)
        }))
    });
    // Its full receive queue delays by 250 ms and drops 70%, so its leases keep lapsing.
    let (ip, mut index) = (site.cluster.get_address(site.zones[1].gateways[1]).ip(), 0);
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        index += 1;
        datagram.destination.ip() == ip && mix_bits(index) % 100 < 70
    });
    (site.cluster.network).add_filter(FilterAction::Delay(SECOND / 4), move |datagram| {
        datagram.destination.ip() == ip
    });
    site.cluster.run_for(20 * SECOND);
    site.kill_zone(0);
    let survivor = site.zones[2].gateways[1];
    site.route_through(0, survivor);
    for &opener in &lost_openers {
        site.cluster.send(opener, b"request");
        site.cluster.run_for(5000 / 3);
    }
    (site.cluster).evict(survivor, EvictionTarget::Zone(get_zone_id(0)));
    site.cluster.run_for(5 * SECOND);
    for &opener in &lost_openers {
        let error = site.cluster.get_flow(opener).error;
        assert_eq!(error, Some(FlowError::ResetByPeer));
    }
    let relay_count = (site.cluster.get_gateway(survivor).unwrap().workers.iter())
        .map(|worker| worker.get_counters().get_event(Event::DatagramRelayed))
        .sum::<u64>();
    assert!(
        relay_count < 3 * lost_openers.len() as u64,
        "relay_count = {relay_count}"
    );
}
