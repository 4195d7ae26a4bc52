//! An operator declares an endpoint or a gateway dead.

use pumice_agent::{AgentState, FlowError};
use pumice_gateway::{Event, EvictionPreview};
use pumice_sim::{Connection, End, FilterAction, ProcessId, RuleId, SECOND, SERVICE, TestCluster};
use pumice_wire::{EndpointId, EvictionTarget, GatewayState};

use crate::fixtures::{assert_no_reset, clear_caches};
use crate::plain_site::Site;

const BACKEND: EvictionTarget = EvictionTarget::Endpoint(EndpointId(1));

fn get_state(cluster: &TestCluster, endpoint: ProcessId) -> AgentState {
    let endpoint = cluster.get_endpoint(endpoint).unwrap();
    endpoint.stack.get_agent().get_status().state
}

fn preview(cluster: &TestCluster, gateway: ProcessId, target: EvictionTarget) -> EvictionPreview {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    controller
        .inspect()
        .preview_eviction(cluster.read_clock(gateway), target)
}

fn is_evicted(cluster: &TestCluster, gateway: ProcessId) -> bool {
    cluster
        .get_gateway(gateway)
        .unwrap()
        .controller
        .is_evicted()
}

/// Two gateways, the backend 1, and a device's flow to it.
fn create_agent_flow() -> (TestCluster, [ProcessId; 2], Connection) {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    cluster.run_for(2 * SECOND);
    (cluster, gateways, connection)
}

/// A site with a full history, and a plain flow to the backend 1. The backend 2 has none.
fn create_plain_flow(mut site: Site) -> (Site, Connection) {
    let process = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let acceptor = End { process, index: 0 };
    site.cluster.exchange(opener, acceptor);
    site.cluster.add_backend(2);
    site.cluster.run_for(70 * SECOND);
    (site, Connection { opener, acceptor })
}

/// Sends on `end`, and returns its error after 5 s.
fn send_request(cluster: &mut TestCluster, end: End) -> Option<FlowError> {
    cluster.send(end, b"request");
    cluster.run_for(5 * SECOND);
    cluster.get_flow(end).error
}

#[test]
fn preview_counts_the_flows_and_changes_nothing() {
    let (mut cluster, [first, second], connection) = create_agent_flow();
    let [endpoint] = preview(&cluster, first, BACKEND).endpoints[..] else {
        panic!("expected one endpoint");
    };
    assert_eq!(
        (endpoint.id, endpoint.flow_count, endpoint.is_heard),
        (1, 1, true)
    );
    let target = EvictionTarget::Gateway(cluster.get_address(second));
    assert_eq!(preview(&cluster, first, target).gateways.len(), 1);
    cluster.run_for(5 * SECOND);
    cluster.exchange(connection.opener, connection.acceptor);
    assert_no_reset(&cluster);
}

#[test]
fn agents_flow_is_reset_through_a_gateway_that_was_cut_off_or_down() {
    for is_restarted in [false, true] {
        let (mut cluster, [first, second], connection) = create_agent_flow();
        cluster.kill(connection.acceptor.process);
        let cut = cluster.cut_link(first, second);
        cluster.run_for(10 * SECOND);
        cluster.evict(first, BACKEND);
        cluster.run_for(10 * SECOND);
        assert_eq!(preview(&cluster, second, BACKEND).endpoints.len(), 1);
        cluster.network.remove_rule(cut);
        if is_restarted {
            cluster.restart_gateway(second);
        }
        cluster.add_backend(2);
        cluster.run_for(5 * SECOND);
        cluster.kill(first);
        assert!(send_request(&mut cluster, connection.opener).is_some());
        assert!(cluster.sum_counters().get_event(Event::PeerDeparted) > 0);
    }
}

#[test]
fn gateway_that_has_never_heard_the_endpoint_can_evict_it() {
    let (mut cluster, [first, second], connection) = create_agent_flow();
    cluster.add_backend(2);
    cluster.kill(connection.acceptor.process);
    cluster.run_for(10 * SECOND);
    let first = cluster.restart_gateway(first);
    cluster.run_for(5 * SECOND);
    assert_eq!(
        preview(&cluster, first, BACKEND),
        EvictionPreview::default()
    );
    cluster.evict(first, BACKEND);
    clear_caches(&mut cluster, second);
    assert!(send_request(&mut cluster, connection.opener).is_some());
}

#[test]
fn plain_flow_is_reset_only_after_the_eviction_of_its_silent_holder() {
    for gateway_index in [0, 1] {
        let (mut site, connection) = create_plain_flow(Site::new());
        site.cluster.set_paused(connection.acceptor.process, true);
        site.route_through(gateway_index);
        site.cluster.run_for(5 * SECOND);
        assert_eq!(send_request(&mut site.cluster, connection.opener), None);
        site.cluster.evict(site.gateways[0], BACKEND);
        site.cluster.run_for(5 * SECOND);
        let error = site.cluster.get_flow(connection.opener).error;
        assert_eq!(error, Some(FlowError::ResetByPeer));
    }
}

#[test]
fn paused_backend_is_fenced_at_its_return_and_reaches_no_peer() {
    let (mut site, Connection { opener, acceptor }) = create_plain_flow(Site::new());
    let received_length = site.cluster.get_flow(opener).received.len();
    site.cluster.set_paused(acceptor.process, true);
    site.cluster.evict(site.gateways[0], BACKEND);
    site.cluster.run_for(SECOND);
    site.cluster.set_paused(acceptor.process, false);
    site.cluster.send(acceptor, b"late answer");
    site.cluster.run_for(SECOND / 10);
    assert_eq!(
        get_state(&site.cluster, acceptor.process),
        AgentState::Fenced
    );
    assert_eq!(
        site.cluster.get_flow(opener).received.len(),
        received_length
    );
}

#[test]
fn eviction_outlasts_the_replacement_of_every_gateway() {
    let (mut cluster, gateways, connection) = create_agent_flow();
    let backend = connection.acceptor.process;
    cluster.set_paused(backend, true);
    cluster.run_for(10 * SECOND);
    let first = cluster.restart_gateway(gateways[0]);
    cluster.run_for(3 * SECOND);
    cluster.evict(first, BACKEND);
    for gateway in [gateways[1], first] {
        cluster.restart_gateway(gateway);
        cluster.run_for(3 * SECOND);
    }
    cluster.set_paused(backend, false);
    cluster.run_for(SECOND);
    assert_eq!(get_state(&cluster, backend), AgentState::Fenced);
    assert_eq!(
        cluster.sum_counters().get_event(Event::EndpointRegistered),
        0
    );
}

/// The successor's wall clock is an hour behind, and one gateway learns of the eviction after it has registered.
#[test]
fn later_incarnation_keeps_its_flows_when_the_eviction_arrives_late() {
    let (mut cluster, [first, second], old) = create_agent_flow();
    cluster.kill(old.acceptor.process);
    let cut = cluster.cut_link(first, second);
    cluster.evict(first, BACKEND);
    cluster.wall_clock_millis -= 3_600_000;
    let successor = cluster.add_backend(1);
    cluster.run_for(SECOND);
    let connection = cluster.connect(old.opener.process, SERVICE);
    cluster.network.remove_rule(cut);
    cluster.run_for(10 * SECOND);
    let controller = &cluster.get_gateway(second).unwrap().controller;
    assert_eq!(controller.get_eviction_revision(), 1);
    assert_eq!(get_state(&cluster, successor), AgentState::Ready);
    cluster.kill(first);
    cluster.exchange(connection.opener, connection.acceptor);
}

#[test]
fn endpoint_that_has_just_registered_is_evicted() {
    let (mut cluster, [first, _], _) = create_agent_flow();
    let successor = cluster.add_backend(2);
    cluster.wait_until(|cluster| get_state(cluster, successor) == AgentState::Ready);
    cluster.run_for(SECOND / 100);
    cluster.evict(first, EvictionTarget::Endpoint(EndpointId(2)));
    cluster.run_for(2 * SECOND);
    assert_eq!(get_state(&cluster, successor), AgentState::Fenced);
}

/// Evicts a backend 50 ms after its start, and starts a replacement whose wall clock is behind and whose
/// answers take `delay`. Returns the final states of both.
fn replace_young_backend(delay: u64) -> [AgentState; 2] {
    let (mut cluster, [first, _], _) = create_agent_flow();
    let predecessor = cluster.add_backend(2);
    cluster.run_for(SECOND / 20);
    assert_eq!(get_state(&cluster, predecessor), AgentState::Ready);
    cluster.evict(first, EvictionTarget::Endpoint(EndpointId(2)));
    cluster.wall_clock_millis -= 5000;
    let replacement = cluster.add_backend(2);
    let address = cluster.get_address(replacement);
    (cluster.network).add_filter(FilterAction::Delay(delay), move |sent| {
        sent.destination == address
    });
    cluster.run_for(10 * SECOND);
    [predecessor, replacement].map(|process| get_state(&cluster, process))
}

#[test]
fn eviction_spares_a_replacement_whose_epoch_precedes_the_order() {
    let states = replace_young_backend(SECOND / 50);
    assert_eq!(states, [AgentState::Fenced, AgentState::Ready]);
}

#[test]
fn eviction_can_fence_a_replacement_that_starts_within_a_round_trip_of_its_predecessor() {
    assert_eq!(replace_young_backend(SECOND / 10), [AgentState::Fenced; 2]);
}

#[test]
fn eviction_of_a_crashed_gateway_ends_the_wait_for_a_plain_reset() {
    for (is_evicted, delay) in [(false, 10), (true, 10), (true, 0)] {
        let (mut site, connection) = create_plain_flow(Site::new());
        let [first, second] = site.gateways;
        site.cluster.kill(first);
        site.cluster.kill(connection.acceptor.process);
        site.route_through(1);
        site.cluster.run_for(delay * SECOND);
        site.cluster.evict(second, BACKEND);
        if is_evicted {
            let target = EvictionTarget::Gateway(site.cluster.get_address(first));
            site.cluster.evict(second, target);
        }
        let error = send_request(&mut site.cluster, connection.opener);
        assert_eq!(
            error,
            is_evicted.then_some(FlowError::ResetByPeer),
            "{delay} s"
        );
    }
}

/// Cuts the links between `process` and `others` in both directions.
fn cut_links(cluster: &mut TestCluster, process: ProcessId, others: &[ProcessId]) -> Vec<RuleId> {
    let links = (others.iter()).flat_map(|&other| [(process, other), (other, process)]);
    Vec::from_iter(links.map(|(sender, receiver)| cluster.cut_link(sender, receiver)))
}

#[test]
fn gateway_that_has_returned_from_a_partition_delays_no_reset() {
    for gateway_index in [0, 1] {
        let (mut site, connection) = create_plain_flow(Site::new());
        let [first, second] = site.gateways;
        let rules = cut_links(&mut site.cluster, second, &[first]);
        site.cluster.run_for(5 * SECOND);
        (rules.into_iter()).for_each(|rule| site.cluster.network.remove_rule(rule));
        site.cluster.run_for(5 * SECOND);
        site.cluster.kill(connection.acceptor.process);
        site.cluster.evict(first, BACKEND);
        clear_caches(&mut site.cluster, site.gateways[gateway_index]);
        site.route_through(gateway_index);
        let error = send_request(&mut site.cluster, connection.opener);
        assert_eq!(error, Some(FlowError::ResetByPeer), "{gateway_index}");
    }
}

#[test]
fn gateway_that_has_returned_from_a_pause_delays_no_reset() {
    let (mut site, connection) = create_plain_flow(Site::new());
    let [first, second] = site.gateways;
    site.cluster.set_paused(second, true);
    site.cluster.kill(connection.acceptor.process);
    site.cluster.run_for(5 * SECOND);
    site.cluster.evict(first, BACKEND);
    site.cluster.set_paused(second, false);
    site.route_through(1);
    site.cluster.run_for(5 * SECOND);
    let error = send_request(&mut site.cluster, connection.opener);
    assert_eq!(error, Some(FlowError::ResetByPeer));
}

/// The crashed process may have been the only one to hear a backend that is now paused.
#[test]
fn successor_of_a_crashed_gateway_does_not_end_the_wait_for_a_reset() {
    let (mut site, connection) = create_plain_flow(Site::new());
    let [first, second] = site.gateways;
    site.cluster.restart_gateway(first);
    site.cluster.run_for(10 * SECOND);
    site.cluster.kill(connection.acceptor.process);
    site.cluster.evict(second, BACKEND);
    site.route_through(1);
    assert_eq!(send_request(&mut site.cluster, connection.opener), None);
    site.cluster.run_for(55 * SECOND);
    let error = site.cluster.get_flow(connection.opener).error;
    assert_eq!(error, Some(FlowError::ResetByPeer));
}

#[test]
fn loss_of_a_later_gateway_at_an_evicted_address_delays_resets_again() {
    let (mut site, connection) = create_plain_flow(Site::new());
    let [first, second] = site.gateways;
    site.cluster.kill(first);
    let target = EvictionTarget::Gateway(site.cluster.get_address(first));
    site.cluster.evict(second, target);
    let successor = site.cluster.restart_gateway(first);
    site.cluster.run_for(10 * SECOND);
    assert!(!is_evicted(&site.cluster, successor));
    site.cluster.kill(successor);
    site.cluster.kill(connection.acceptor.process);
    site.cluster.evict(second, BACKEND);
    site.route_through(1);
    site.cluster.run_for(5 * SECOND);
    assert_eq!(send_request(&mut site.cluster, connection.opener), None);
}

#[test]
fn paused_gateway_drains_at_its_return_and_breaks_no_flow() {
    let (mut cluster, [first, second], connection) = create_agent_flow();
    cluster.set_paused(second, true);
    cluster.run_for(10 * SECOND);
    cluster.evict(first, EvictionTarget::Gateway(cluster.get_address(second)));
    cluster.run_for(10 * SECOND);
    cluster.set_paused(second, false);
    cluster.run_for(2 * SECOND);
    assert_eq!(
        [first, second].map(|id| is_evicted(&cluster, id)),
        [false, true]
    );
    let state = cluster.get_gateway(second).unwrap().controller.get_state();
    assert_eq!(state, GatewayState::Draining);
    cluster.gateway_wall_clock_millis -= 3_600_000;
    let successor = cluster.restart_gateway(second);
    cluster.wait_until_ready();
    assert!(!is_evicted(&cluster, successor));
    cluster.kill(first);
    cluster.exchange(connection.opener, connection.acceptor);
}

/// The gateways' own timeout is 60 s.
#[test]
fn reloaded_holder_timeout_of_a_service_sets_the_wait_for_its_silent_backend() {
    for (timeout_seconds, is_gateway_lost) in [(10, false), (10, true), (90, false), (90, true)] {
        let (mut site, connection) = create_plain_flow(Site::new());
        let mut settings = site.cluster.settings.clone();
        let service_id = settings.services[0].service_id;
        (settings.balancing.entry(service_id).or_default()).holder_timeout =
            Some(std::time::Duration::from_secs(timeout_seconds));
        site.cluster
            .update_gateway(site.gateways[0], |gateway, now| {
                gateway.controller.replace_settings(now, settings).unwrap()
            });
        site.cluster.run_for(30 * SECOND);
        site.cluster.kill(connection.acceptor.process);
        if is_gateway_lost {
            site.cluster.kill(site.gateways[0]);
        }
        site.route_through(1);
        site.cluster.run_for((timeout_seconds - 5) * SECOND);
        assert_eq!(send_request(&mut site.cluster, connection.opener), None);
        site.cluster.run_for(10 * SECOND);
        let error = site.cluster.get_flow(connection.opener).error;
        assert_eq!(error, Some(FlowError::ResetByPeer), "{timeout_seconds} s");
    }
}

/// The gateways' own timeout is 60 s.
#[test]
fn retired_service_keeps_its_holder_timeout() {
    let (mut site, connection) = create_plain_flow(Site::new());
    let mut settings = site.cluster.settings.clone();
    let service_id = settings.services[0].service_id;
    (settings.balancing.entry(service_id).or_default()).holder_timeout =
        Some(std::time::Duration::from_secs(90));
    let mut retired_settings = site.cluster.settings.clone();
    retired_settings.services.clear();
    for settings in [settings, retired_settings] {
        (site.cluster).update_gateway(site.gateways[0], |gateway, now| {
            gateway.controller.replace_settings(now, settings).unwrap()
        });
        site.cluster.run_for(30 * SECOND);
    }
    site.cluster.kill(connection.acceptor.process);
    site.route_through(1);
    site.cluster.run_for(80 * SECOND);
    assert_eq!(send_request(&mut site.cluster, connection.opener), None);
}

/// After 30 s of retransmissions, the next one is far more than 5 s away.
#[test]
fn plain_peer_that_has_backed_off_is_reset_at_the_eviction() {
    for (gateway_index, is_gateway_lost) in [(0, false), (1, false), (1, true)] {
        let (mut site, connection) = create_plain_flow(Site::new());
        let [first, second] = site.gateways;
        site.cluster.kill(connection.acceptor.process);
        if is_gateway_lost {
            site.cluster.kill(first);
        }
        site.route_through(gateway_index);
        site.cluster.send(connection.opener, b"request");
        site.cluster.run_for(30 * SECOND);
        site.cluster.cut_link(site.peer, first);
        site.cluster.cut_link(site.peer, second);
        site.cluster.evict(second, BACKEND);
        if is_gateway_lost {
            site.cluster.run_for(10 * SECOND);
            assert_eq!(site.cluster.get_flow(connection.opener).error, None);
            let target = EvictionTarget::Gateway(site.cluster.get_address(first));
            site.cluster.evict(second, target);
        }
        let miss_count = site.cluster.sum_counters().get_event(Event::CacheMiss);
        site.cluster.run_for(3 * SECOND);
        let error = site.cluster.get_flow(connection.opener).error;
        assert_eq!(error, Some(FlowError::ResetByPeer));
        assert_eq!(
            site.cluster.sum_counters().get_event(Event::CacheMiss),
            miss_count
        );
    }
}

#[test]
fn device_that_has_backed_off_is_reset_at_the_eviction() {
    for (delay, is_cached) in (60..70).flat_map(|delay| [(delay, false), (delay, true)]) {
        let (mut cluster, gateways, connection) = create_agent_flow();
        cluster.add_backend(2);
        cluster.kill(connection.acceptor.process);
        for gateway in gateways.into_iter().filter(|_| !is_cached) {
            clear_caches(&mut cluster, gateway);
        }
        cluster.send(connection.opener, b"?");
        cluster.run_for(delay * SECOND);
        assert_eq!(cluster.get_flow(connection.opener).error, None);
        cluster.evict(gateways[0], BACKEND);
        cluster.run_for(SECOND / 2);
        assert!(
            cluster.get_flow(connection.opener).error.is_some(),
            "{delay} s"
        );
    }
}

#[test]
fn waiting_segment_resets_no_flow_whose_holder_returns() {
    let (mut site, Connection { opener, acceptor }) = create_plain_flow(Site::new());
    site.cluster.set_paused(acceptor.process, true);
    site.route_through(1);
    site.cluster.run_for(5 * SECOND);
    assert_eq!(send_request(&mut site.cluster, opener), None);
    site.route_through(0);
    site.cluster.set_paused(acceptor.process, false);
    // Only the peer sends, so the waiting segment's acknowledgment would still make a valid RST.
    for _ in 0..30 {
        assert_eq!(send_request(&mut site.cluster, opener), None);
    }
    site.cluster.exchange(acceptor, opener);
    assert_eq!(
        site.cluster
            .sum_counters()
            .get_event(Event::UnclaimedSegmentReset),
        0
    );
}

/// The gateways have no `state_directory`.
#[test]
fn evicted_endpoint_returns_without_its_reset_flows_after_all_gateways_restart_at_once() {
    let (mut cluster, gateways, connection) = create_agent_flow();
    let backend = connection.acceptor.process;
    cluster.set_paused(backend, true);
    cluster.evict(gateways[0], BACKEND);
    cluster.run_for(2 * SECOND);
    assert!(send_request(&mut cluster, connection.opener).is_some());
    for gateway in gateways {
        cluster.restart_gateway(gateway);
    }
    cluster.set_paused(backend, false);
    cluster.run_for(10 * SECOND);
    assert_eq!(get_state(&cluster, backend), AgentState::Ready);
    assert!(send_request(&mut cluster, connection.acceptor).is_some());
    let new = cluster.connect(connection.opener.process, SERVICE);
    cluster.exchange(new.opener, new.acceptor);
}

#[test]
fn eviction_of_a_gateway_resets_the_plain_flows_of_a_backend_that_only_it_has_heard() {
    for is_evicted in [false, true] {
        let mut site = Site::new();
        let [first, second] = site.gateways;
        let process = site.cluster.add_backend(1);
        site.cluster.cut_link(process, second);
        site.cluster.run_for(5 * SECOND);
        let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND);
        site.cluster.exchange(opener, End { process, index: 0 });
        site.cluster.add_backend(2);
        site.cluster.run_for(70 * SECOND);
        site.cluster.kill(first);
        site.route_through(1);
        site.cluster.run_for(10 * SECOND);
        if is_evicted {
            let target = EvictionTarget::Gateway(site.cluster.get_address(first));
            site.cluster.evict(second, target);
        }
        let error = send_request(&mut site.cluster, opener);
        assert_eq!(error, is_evicted.then_some(FlowError::ResetByPeer));
    }
}
