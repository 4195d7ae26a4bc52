//! When a gateway that has lost peers or endpoints withdraws its readiness, and with it its route, and
//! what it may refuse or reset meanwhile.

use std::iter::repeat;

use pumice_agent::FlowError;
use pumice_gateway::Controller;
use pumice_sim::{ANYCAST, FilterAction, ProcessId, RuleId, SECOND, SERVICE, TestCluster};
use pumice_wire::{GatewayState, Instant, RefuseReason};

use crate::fixtures::{EVERY_TIMEOUT, exchange_all, open_flows, transfer_all};
use crate::plain_site::Site;

/// Kills the only peer of a gateway, and all but `survivor_count` of its five backends.
fn create_last_gateway(survivor_count: usize) -> (TestCluster, ProcessId) {
    let mut cluster = TestCluster::new();
    let [last, peer] = cluster.add_gateways();
    let backends = [1, 2, 3, 4, 5].map(|endpoint_id| cluster.add_backend(endpoint_id));
    cluster.wait_until_ready();
    for &process in backends[survivor_count..].iter().chain([&peer]) {
        cluster.kill(process);
    }
    cluster.update_membership();
    (cluster, last)
}

fn get_state(cluster: &TestCluster, gateway: ProcessId) -> GatewayState {
    cluster.get_gateway(gateway).unwrap().controller.get_state()
}

#[test]
fn last_gateway_stays_ready_while_it_has_one_endpoint() {
    let (mut cluster, last) = create_last_gateway(1);
    for _ in 0..400 {
        cluster.run_for(SECOND / 10);
        assert_eq!(get_state(&cluster, last), GatewayState::Ready);
    }
}

#[test]
fn gateway_that_hears_nothing_is_starting_until_an_endpoint_returns() {
    let (mut cluster, last) = create_last_gateway(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_state(&cluster, last), GatewayState::Starting);
    cluster.add_backend(1);
    let elapsed = cluster.wait_until(|cluster| get_state(cluster, last) == GatewayState::Ready);
    assert!(elapsed < SECOND, "elapsed = {elapsed} µs");
}

#[test]
fn gateway_that_was_cut_off_refuses_nothing_while_its_backends_return() {
    let (mut cluster, last) = create_last_gateway(0);
    cluster.run_for(8 * SECOND);
    let client = cluster.add_client(6);
    cluster.wait_until(|cluster| get_state(cluster, last) == GatewayState::Ready);
    let opener = cluster.start_connect(client, 0, SERVICE);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.add_backend(1);
    cluster.wait_until(|cluster| cluster.get_flow(opener).session_id.is_some());
}

/// Cuts both directions between each of `gateways` and each of `others`, and removes each side's
/// gateways from the other's membership, as SWIM would.
pub(crate) fn partition_cluster(
    cluster: &mut TestCluster,
    gateways: &[ProcessId],
    others: &[ProcessId],
) -> Vec<RuleId> {
    let mut rules = Vec::new();
    for (&gateway, &other) in gateways.iter().flat_map(|id| repeat(id).zip(others)) {
        rules.extend([
            cluster.cut_link(gateway, other),
            cluster.cut_link(other, gateway),
        ]);
    }
    for side in [gateways, others] {
        let members = Vec::from_iter(
            (side.iter()).filter_map(|&id| Some(cluster.get_gateway(id)?.controller.get_info())),
        );
        for &id in side {
            cluster.update_gateway(id, |gateway, now| {
                gateway.controller.set_peers(now, members.clone())
            });
        }
    }
    rules
}

fn heal_partition(cluster: &mut TestCluster, rules: Vec<RuleId>) {
    (rules.into_iter()).for_each(|rule| cluster.network.remove_rule(rule));
    cluster.update_membership();
}

#[test]
fn gateways_without_the_inside_network_stay_starting_and_refuse_nothing() {
    for (isolated_count, backend_count) in [(1, 1), (1, 4), (2, 4)] {
        let mut cluster = TestCluster::new();
        let gateways = cluster.add_gateways::<3>();
        let (isolated, connected) = gateways.split_at(isolated_count);
        let mut others = connected.to_vec();
        others.extend((1..=backend_count).map(|id| cluster.add_backend(id)));
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let rules = partition_cluster(&mut cluster, isolated, &others);
        cluster.run_for(5 * SECOND);
        for _ in 0..EVERY_TIMEOUT / (20 * SECOND) {
            for &gateway in isolated {
                assert_eq!(get_state(&cluster, gateway), GatewayState::Starting);
            }
            open_flows(&mut cluster, device, SERVICE, 4);
            cluster.run_for(20 * SECOND);
        }
        heal_partition(&mut cluster, rules);
        cluster.run_for(2 * SECOND);
        assert_eq!(get_state(&cluster, isolated[0]), GatewayState::Ready);
    }
}

#[test]
fn gateway_that_restarts_without_the_inside_network_stays_starting() {
    let mut cluster = TestCluster::new();
    let [isolated, peer] = cluster.add_gateways();
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    let isolated = cluster.restart_gateway(isolated);
    partition_cluster(&mut cluster, &[isolated], &[peer, backend]);
    for duration in [4 * SECOND, EVERY_TIMEOUT] {
        cluster.run_for(duration);
        assert_eq!(get_state(&cluster, isolated), GatewayState::Starting);
    }
}

#[test]
fn gateway_without_the_inside_network_resets_no_plain_flow() {
    let mut site = Site::new();
    let ([isolated, peer], backend) = (site.gateways, site.cluster.add_backend(1));
    site.cluster.wait_until_ready();
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let rules = partition_cluster(&mut site.cluster, &[isolated], &[peer, backend]);
    site.cluster.run_for(EVERY_TIMEOUT);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(10 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
    heal_partition(&mut site.cluster, rules);
    assert_request_arrives(&mut site.cluster, backend);
}

/// Waits for the bytes of the first flow of `backend`.
#[track_caller]
fn assert_request_arrives(cluster: &mut TestCluster, backend: ProcessId) {
    cluster.run_for(30 * SECOND);
    let flows = &cluster.get_endpoint(backend).unwrap().flows;
    assert_eq!(flows[0].received, b"request");
}

#[test]
fn gateway_without_its_peers_resets_no_plain_flow_of_a_backend_that_only_they_know() {
    for (duration, is_peer_killed) in [(SECOND, false), (EVERY_TIMEOUT, false), (9 * SECOND, true)]
    {
        let mut site = Site::new();
        let [isolated, peer] = site.gateways;
        // This endpoint reaches both gateways throughout.
        site.cluster.add_client(1);
        site.cluster.run_for(70 * SECOND);
        let rules = partition_cluster(&mut site.cluster, &[isolated], &[peer]);
        site.cluster.run_for(duration);
        site.cluster.agent_config.seeds = vec![site.cluster.get_address(peer)];
        let backend = site.cluster.add_backend(2);
        site.cluster.run_for(SECOND);
        site.route_through(1);
        let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND);
        if is_peer_killed {
            site.cluster.kill(peer);
        }
        site.route_through(0);
        site.cluster.send(opener, b"request");
        site.cluster.run_for(20 * SECOND);
        assert_eq!(site.cluster.get_flow(opener).error, None);
        if is_peer_killed {
            site.cluster.restart_gateway(peer);
        }
        heal_partition(&mut site.cluster, rules);
        assert_request_arrives(&mut site.cluster, backend);
    }
}

#[test]
fn survivors_stay_ready_when_most_backends_die() {
    for seed in 0..10 {
        let mut cluster = TestCluster::with_seed(seed);
        let [dead, survivors @ ..] = cluster.add_gateways::<3>();
        let backends = Vec::from_iter((1..=12).map(|id| cluster.add_backend(id)));
        cluster.wait_until_ready();
        cluster.run_for(seed * SECOND / 10);
        for &process in backends[3..].iter().chain([&dead]) {
            cluster.kill(process);
        }
        for _ in 0..200 {
            cluster.run_for(SECOND / 20);
            let states = survivors.map(|gateway| get_state(&cluster, gateway));
            assert_eq!(states, [GatewayState::Ready; 2]);
        }
    }
}

#[test]
fn gateway_that_misses_the_only_listening_backend_refuses_nothing() {
    let mut cluster = TestCluster::new();
    let [partial, _] = cluster.add_gateways();
    let (stopped, listening) = (cluster.add_backend(1), cluster.add_backend(2));
    cluster.update_stack(stopped, |stack, _| stack.set_deferred_port(8080, true));
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.run_for(2 * SECOND);
    cluster.cut_link(listening, partial);
    // The backend becomes overdue, loses its lease, and then leaves the balancer.
    let (mut openers, mut rejected_count) = (Vec::new(), 0);
    for step in 0..2000 {
        if step < 1000 && step % 5 == 0 {
            openers.push(cluster.start_connect(device, 0, SERVICE));
        }
        cluster.run_for(SECOND / 100);
        cluster.update_endpoint(stopped, |endpoint, now| {
            for log in &endpoint.flows[rejected_count..] {
                endpoint.stack.abort(now, log.flow);
            }
            rejected_count = endpoint.flows.len();
        });
    }
    for opener in openers {
        assert_eq!(cluster.finish_connect(opener).acceptor.process, listening);
    }
}

/// Connects 10 s after the only listening backend has crashed, and asserts a refusal within 5 s.
fn assert_refusal_after_the_listener_crashes(is_partitioned: bool) {
    let mut cluster = TestCluster::new();
    let [first, second] = cluster.add_gateways();
    let (stopped, listening) = (cluster.add_backend(1), cluster.add_backend(2));
    cluster.update_stack(stopped, |stack, _| stack.set_deferred_port(8080, true));
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.run_for(2 * SECOND);
    if is_partitioned {
        cluster.cut_link(first, second);
        for id in [first, second] {
            cluster.update_gateway(id, |gateway, now| {
                let members = vec![gateway.controller.get_info()];
                gateway.controller.set_peers(now, members)
            });
        }
    }
    cluster.kill(listening);
    cluster.run_for(10 * SECOND);
    let (opener, mut rejected_count) = (cluster.start_connect(device, 0, SERVICE), 0);
    for _ in 0..500 {
        cluster.run_for(SECOND / 100);
        cluster.update_endpoint(stopped, |endpoint, now| {
            for log in &endpoint.flows[rejected_count..] {
                endpoint.stack.abort(now, log.flow);
            }
            rejected_count = endpoint.flows.len();
        });
    }
    let expected = FlowError::Refused(RefuseReason::NotListening);
    let error = cluster.get_flow(opener).error;
    assert_eq!(error, Some(expected), "the connect was not refused");
}

#[test]
fn gateways_refuse_a_service_whose_only_listener_has_crashed() {
    assert_refusal_after_the_listener_crashes(false);
}

#[test]
#[should_panic(expected = "the connect was not refused")]
fn known_issue_partitioned_gateways_refuse_a_service_without_a_listener() {
    assert_refusal_after_the_listener_crashes(true);
}

#[test]
fn backend_returns_to_a_gateway_that_it_lost_before_its_seed_died() {
    let mut cluster = TestCluster::new();
    let [seed, survivor] = cluster.add_gateways();
    let device = cluster.add_device();
    cluster.agent_config.seeds = vec![cluster.get_address(seed)];
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    let flow = cluster.connect(device, SERVICE);
    let rules = partition_cluster(&mut cluster, &[survivor], &[seed, backend]);
    cluster.run_for(25 * SECOND);
    cluster.kill(seed);
    cluster.run_for(25 * SECOND);
    heal_partition(&mut cluster, rules);
    assert!(exchange_all(&mut cluster, &[flow]) < 10 * SECOND);
}

#[test]
fn gateway_that_keeps_one_endpoint_and_no_peer_withdraws() {
    let mut cluster = TestCluster::new();
    let [isolated, peer] = cluster.add_gateways();
    let [_, lost @ ..] = [1, 2, 3, 4, 5].map(|endpoint_id| cluster.add_backend(endpoint_id));
    cluster.wait_until_ready();
    partition_cluster(&mut cluster, &[isolated], &[&lost[..], &[peer]].concat());
    cluster.run_for(60 * SECOND);
    let state = get_state(&cluster, isolated);
    assert_eq!(
        state,
        GatewayState::Starting,
        "routers keep using the gateway"
    );
}

#[test]
fn gateway_whose_endpoints_have_lost_its_peers_too_resets_no_plain_flow() {
    let mut site = Site::new();
    let ([isolated, peer], client) = (site.gateways, site.cluster.add_client(1));
    site.cluster.run_for(70 * SECOND);
    partition_cluster(&mut site.cluster, &[isolated, client], &[peer]);
    site.cluster.run_for(10 * SECOND);
    site.cluster.agent_config.seeds = vec![site.cluster.get_address(peer)];
    site.cluster.add_backend(2);
    site.cluster.run_for(5 * SECOND);
    site.route_through(1);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    assert!(site.cluster.get_flow(opener).session_id.is_some());
    site.route_through(0);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(20 * SECOND);
    assert_eq!(
        site.cluster.get_flow(opener).error,
        None,
        "the live flow was reset"
    );
}

/// Kills one of `N` gateways, and later the only backend. Its successor's only seed is the anycast address,
/// which leads to a gateway once that is ready. With `has_earlier_death`, another backend dies before all that.
fn check_backend_restart_through_anycast<const N: usize>(has_earlier_death: bool) {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<N>();
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    if has_earlier_death {
        let earlier_backend = cluster.add_backend(2);
        cluster.run_for(5 * SECOND);
        cluster.kill(earlier_backend);
        cluster.run_for(8 * SECOND);
    }
    cluster.kill(gateways[N - 1]);
    cluster.update_membership();
    cluster.run_for(8 * SECOND);
    cluster.kill(backend);
    cluster.run_for(8 * SECOND);
    cluster.agent_config.seeds = vec![ANYCAST];
    cluster.agent_config.anycast = Some(ANYCAST);
    cluster.add_backend(1);
    let is_announced = (0..600).any(|_| {
        cluster.run_for(SECOND / 10);
        get_state(&cluster, gateways[0]) == GatewayState::Ready
    });
    assert!(is_announced, "the backend has no route to its seed");
    let redirect = FilterAction::Redirect(cluster.get_address(gateways[0]));
    (cluster.network).add_filter(redirect, |datagram| datagram.destination == ANYCAST);
    cluster.run_for(10 * SECOND);
    let device = cluster.add_device();
    open_flows(&mut cluster, device, SERVICE, 1);
}

#[test]
fn gateways_that_lost_a_peer_before_their_last_backend_keep_their_route() {
    check_backend_restart_through_anycast::<3>(false);
}

#[test]
fn last_gateway_gets_a_backend_whose_only_seed_is_the_anycast_address() {
    check_backend_restart_through_anycast::<2>(false);
}

#[test]
fn backend_that_died_before_a_peer_withdraws_no_route() {
    check_backend_restart_through_anycast::<2>(true);
    check_backend_restart_through_anycast::<3>(true);
}

/// Every gateway loses the only backend, which then returns behind a partition with one of them.
#[test]
fn gateways_withdraw_if_an_outage_of_all_backends_ends_in_a_partition() {
    let mut cluster = TestCluster::new();
    let [first, second, peer] = cluster.add_gateways();
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    cluster.run_for(5 * SECOND);
    cluster.set_paused(backend, true);
    cluster.run_for(8 * SECOND);
    partition_cluster(&mut cluster, &[first, second], &[peer, backend]);
    cluster.set_paused(backend, false);
    cluster.run_for(10 * SECOND);
    assert_eq!(
        [first, second, peer].map(|gateway| get_state(&cluster, gateway) == GatewayState::Ready),
        [false, false, true]
    );
}

/// Routers that ignore `pumice-last-resort` follow the state alone.
#[test]
#[should_panic(expected = "the backend has no route to its seed")]
fn known_issue_first_backend_reaches_a_lone_gateway_through_routers_without_the_last_resort() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.expects_peers = true;
    let [gateway] = cluster.add_gateways();
    cluster.run_for(EVERY_TIMEOUT);
    let is_announced = get_state(&cluster, gateway) == GatewayState::Ready;
    assert!(is_announced, "the backend has no route to its seed");
}

fn is_last_resort(cluster: &TestCluster, gateway: ProcessId) -> bool {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    controller.is_last_resort()
}

#[test]
fn small_side_of_a_complete_partition_is_the_last_resort() {
    for kept_count in [0, 1] {
        let mut cluster = TestCluster::new();
        let [isolated, peer] = cluster.add_gateways();
        let backends = [1, 2, 3, 4, 5].map(|endpoint_id| cluster.add_backend(endpoint_id));
        cluster.wait_until_ready();
        let (kept, lost) = backends.split_at(kept_count);
        let sides = [[kept, &[isolated]].concat(), [lost, &[peer]].concat()];
        let rules = partition_cluster(&mut cluster, &sides[0], &sides[1]);
        let get_flags =
            |cluster: &TestCluster| [isolated, peer].map(|id| is_last_resort(cluster, id));
        for duration in [5 * SECOND, EVERY_TIMEOUT] {
            cluster.run_for(duration);
            assert_eq!(get_flags(&cluster), [true, false]);
        }
        heal_partition(&mut cluster, rules);
        cluster.run_for(5 * SECOND);
        assert_eq!(get_flags(&cluster), [false; 2]);
    }
}

#[test]
fn gateway_is_the_last_resort_after_a_partition_until_it_can_serve_every_flow() {
    // It is isolated without a backend, and ready with one.
    for (backend_count, kept_count) in [(2, 0), (2, 1), (5, 0)] {
        for phase in 0..10 {
            let mut site = Site::new();
            site.route_through(1);
            let backends =
                Vec::from_iter((1..=backend_count).map(|id| site.cluster.add_backend(id)));
            site.cluster.wait_until_ready();
            let flows = crate::plain_misses::open_flows(&mut site, &backends, 20);
            let requests = flows
                .into_iter()
                .map(|[opener, acceptor]| (opener, acceptor));
            let (cluster, [returning, peer]) = (&mut site.cluster, site.gateways);
            let (kept, lost) = backends.split_at(kept_count);
            let sides = [[kept, &[returning]].concat(), [lost, &[peer]].concat()];
            let rules = partition_cluster(cluster, &sides[0], &sides[1]);
            cluster.run_for(8 * SECOND + phase * SECOND / 10);
            assert!(is_last_resort(cluster, returning));
            heal_partition(cluster, rules);
            let elapsed = cluster.wait_until(|cluster| !is_last_resort(cluster, returning));
            assert!(elapsed < 2 * SECOND, "elapsed = {elapsed} µs");
            assert_eq!(get_state(cluster, returning), GatewayState::Ready);
            site.route_through(0);
            let duration = transfer_all(&mut site.cluster, requests.collect());
            assert!(
                duration < SECOND / 20,
                "duration = {duration} µs with {kept_count} of {backend_count} backends, phase {phase}"
            );
        }
    }
}

#[test]
fn gateways_that_lose_each_other_stay_ready_when_most_backends_die() {
    for seed in 0..10 {
        let mut cluster = TestCluster::with_seed(seed);
        let gateways = cluster.add_gateways::<2>();
        let backends = Vec::from_iter((1..=12).map(|id| cluster.add_backend(id)));
        cluster.wait_until_ready();
        partition_cluster(&mut cluster, &gateways[..1], &gateways[1..]);
        cluster.run_for(5 * SECOND + seed * SECOND / 10);
        for &process in &backends[1..] {
            cluster.kill(process);
        }
        for _ in 0..300 {
            cluster.run_for(SECOND / 20);
            let states = gateways.map(|gateway| get_state(&cluster, gateway));
            assert_eq!(states, [GatewayState::Ready; 2]);
        }
    }
}

#[test]
fn last_gateway_refuses_nothing_once_it_has_lost_its_endpoints_too() {
    let mut cluster = TestCluster::new();
    let [last, peer] = cluster.add_gateways();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    cluster.kill(peer);
    cluster.update_membership();
    cluster.run_for(8 * SECOND);
    // The peer returns behind a partition that has the backend on its side.
    let peer = cluster.restart_gateway(peer);
    partition_cluster(&mut cluster, &[last], &[peer, backend]);
    cluster.run_for(20 * SECOND);
    assert!(is_last_resort(&cluster, last));
    open_flows(&mut cluster, device, SERVICE, 20);
}

/// Starts two gateways that have the same keys and no `peers`.
fn add_standalone_gateways(cluster: &mut TestCluster) -> [ProcessId; 2] {
    cluster.has_membership = false;
    cluster.add_gateways()
}

#[test]
fn gateways_without_peers_that_share_endpoints_refuse_a_service_without_backends() {
    let mut cluster = TestCluster::new();
    add_standalone_gateways(&mut cluster);
    let client = cluster.add_client(1);
    cluster.run_for(10 * SECOND);
    let opener = cluster.start_connect(client, 0, SERVICE);
    cluster.run_for(SECOND);
    let expected = FlowError::Refused(RefuseReason::NoBackend);
    assert_eq!(cluster.get_flow(opener).error, Some(expected));
}

#[test]
fn gateway_without_peers_refuses_nothing_while_another_has_more_endpoints() {
    let mut cluster = TestCluster::new();
    let [partial, _] = add_standalone_gateways(&mut cluster);
    let (client, backend) = (cluster.add_client(1), cluster.add_backend(2));
    cluster.cut_link(backend, partial);
    cluster.run_for(10 * SECOND);
    open_flows(&mut cluster, client, SERVICE, 20);
}

#[test]
fn gateways_that_start_without_the_inside_network_reset_no_plain_flow() {
    // The number of such gateways, and of the gateways in their `peers`, which start with themselves.
    for (isolated_count, listed_count) in [(1, 0), (1, 1), (2, 4)] {
        let mut site = Site::new();
        let (cluster, connected) = (&mut site.cluster, site.gateways);
        let backend = cluster.add_backend(1);
        cluster.wait_until_ready();
        let opener = cluster.start_connect(site.peer, 0, SERVICE);
        cluster.run_for(SECOND);
        cluster.has_membership = false;
        let isolated =
            Vec::from_iter((0..isolated_count).flat_map(|_| cluster.add_gateways::<1>()));
        let gateways = isolated.iter().chain(&connected).take(listed_count);
        let addresses =
            Vec::from_iter(gateways.map(|&id| cluster.get_gateway(id).unwrap().get_addresses()[1]));
        for &gateway in &isolated {
            cluster.update_gateway(gateway, |gateway, _| {
                gateway.controller.set_configured_peers(&addresses)
            });
        }
        let rules = partition_cluster(cluster, &isolated, &[&connected[..], &[backend]].concat());
        cluster.run_for(EVERY_TIMEOUT);
        site.router.route_all(cluster.get_address(isolated[0]));
        cluster.send(opener, b"request");
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_flow(opener).error, None);
        assert!(is_last_resort(cluster, isolated[0]));
        let is_ready = get_state(cluster, isolated[0]) == GatewayState::Ready;
        assert_eq!(is_ready, listed_count == 0);
        heal_partition(cluster, rules);
        assert_request_arrives(cluster, backend);
    }
}

#[test]
fn gateway_that_restarts_without_its_peers_endpoints_withdraws() {
    let mut cluster = TestCluster::new();
    let [isolated, _] = cluster.add_gateways();
    let backends = [1, 2, 3, 4].map(|endpoint_id| cluster.add_backend(endpoint_id));
    cluster.wait_until_ready();
    let isolated = cluster.restart_gateway(isolated);
    let rules = backends.map(|backend| cluster.cut_link(backend, isolated));
    for duration in [11 * SECOND, EVERY_TIMEOUT] {
        cluster.run_for(duration);
        assert_eq!(get_state(&cluster, isolated), GatewayState::Starting);
    }
    heal_partition(&mut cluster, rules.into());
    cluster.run_for(2 * SECOND);
    assert_eq!(get_state(&cluster, isolated), GatewayState::Ready);
}

#[test]
fn first_gateway_becomes_ready_after_a_slow_start() {
    let cluster = TestCluster::new();
    let mut config = cluster.gateway_config.clone();
    (config.data_address, config.control_address) =
        (cluster.create_address(0, 1), cluster.create_address(0, 2));
    config.expects_peers = true;
    let settings = cluster.settings.clone();
    let mut controller = Controller::new(config, settings, [1; 32], Instant::ZERO).unwrap();
    // The runtime attaches its XDP program before the controller's first turn.
    let states = [5, 6, 9].map(|seconds| {
        controller.handle_timeout(Instant::from_micros(seconds * SECOND));
        controller.get_state() == GatewayState::Ready
    });
    assert_eq!(states, [true, true, false]);
}

#[test]
fn gateway_waits_for_a_directory_after_a_slow_start() {
    let cluster = TestCluster::new();
    let mut config = cluster.gateway_config.clone();
    (config.data_address, config.control_address) =
        (cluster.create_address(0, 1), cluster.create_address(0, 2));
    config.expects_peers = true;
    let settings = cluster.settings.clone();
    let mut controller = Controller::new(config, settings, [1; 32], Instant::ZERO).unwrap();
    controller.restart_catch_up_timeout(Instant::from_micros(5 * SECOND));
    let states = [5, 6, 7].map(|seconds| {
        controller.handle_timeout(Instant::from_micros(seconds * SECOND));
        controller.get_state() == GatewayState::Ready
    });
    assert_eq!(states, [false, false, true]);
}
