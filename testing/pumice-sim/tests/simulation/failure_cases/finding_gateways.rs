//! If any gateway can carry a flow, the flow's ends find that gateway.

use pumice_sim::{FilterAction, NatKind, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::Frame;

use crate::fixtures::{count_frames, exchange_all, get_full_size_horizon, open_flows};
use crate::migration::open_translated_flows;

/// Makes `gateway` list only itself, as when it has lost its peers.
fn remove_peers(cluster: &mut TestCluster, gateway: ProcessId) {
    cluster.update_gateway(gateway, |gateway, now| {
        let info = gateway.controller.get_info();
        gateway.controller.set_peers(now, vec![info]);
    });
}

fn add_device_with_seed(cluster: &mut TestCluster, seed: ProcessId) -> ProcessId {
    cluster.agent_config.seeds = vec![cluster.get_address(seed)];
    cluster.add_device()
}

#[test]
fn flows_outlive_a_seed_that_lists_only_itself_and_cannot_reach_their_backend() {
    let mut cluster = TestCluster::new();
    let [seed, peers @ ..] = cluster.add_gateways::<3>();
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    let device = add_device_with_seed(&mut cluster, seed);
    let connections = open_flows(&mut cluster, device, SERVICE, 8);
    // The seed keeps this backend, and so stays ready.
    cluster.add_backend(2);
    cluster.run_for(10 * SECOND);
    for process in peers.into_iter().chain([backend]) {
        cluster.cut_link(seed, process);
        cluster.cut_link(process, seed);
    }
    remove_peers(&mut cluster, seed);
    for idle_time in [SECOND; 90].into_iter().chain([400 * SECOND]) {
        cluster.run_for(idle_time);
        let duration = exchange_all(&mut cluster, &connections);
        assert!(duration < 2 * SECOND, "duration = {duration} µs");
    }
}

#[test]
fn device_corrects_the_list_of_a_seed_that_has_not_found_its_peers_yet() {
    let mut cluster = TestCluster::new();
    let [seed, ..] = cluster.add_gateways::<3>();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    remove_peers(&mut cluster, seed);
    let device = add_device_with_seed(&mut cluster, seed);
    let connection = cluster.connect(device, SERVICE);
    cluster.run_for(SECOND);
    cluster.update_membership();
    cluster.run_for(10 * SECOND);
    cluster.kill(seed);
    exchange_all(&mut cluster, &[connection]);
}

#[test]
fn backend_returns_to_a_gateway_that_it_had_forgotten_when_its_seed_dies() {
    let mut cluster = TestCluster::new();
    let [seed, survivor] = cluster.add_gateways();
    let device = cluster.add_device();
    cluster.agent_config.seeds = vec![cluster.get_address(seed)];
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    let rules = [(backend, survivor), (survivor, backend)]
        .map(|(sender, receiver)| cluster.cut_link(sender, receiver));
    remove_peers(&mut cluster, seed);
    cluster.run_for(30 * SECOND);
    cluster.kill(seed);
    // A restarted gateway has no address to send a challenge to.
    cluster.restart_gateway(survivor);
    for rule in rules {
        cluster.network.remove_rule(rule);
    }
    exchange_all(&mut cluster, &[connection]);
}

#[test]
fn resends_find_the_only_gateway_of_forty_that_reaches_the_backend() {
    for case in [(false, 0, 10), (false, 40, 40), (true, 0, 50)] {
        check_sweep(case, true, 10);
    }
    check_sweep((false, 0, 10), false, 10);
    check_sweep((true, 0, 50), false, 10);
}

#[test]
fn redirect_finds_the_only_gateway_that_reaches_a_backend_within_two_seconds() {
    check_sweep((true, 0, 2), true, 10);
    check_sweep((false, 0, 2), true, 10);
}

#[test]
fn request_just_after_a_partition_gets_a_redirect() {
    for delay_seconds in 0..6 {
        check_sweep((true, 0, 2), true, delay_seconds);
    }
}

/// `case` is whether the horizon is that of the full size, the seconds for which no gateway reaches the
/// backend, and the most seconds that a request may wait after that. It is sent `delay_seconds` after the
/// partition. Gateways of an earlier release have no hints.
fn check_sweep(case: (bool, u64, u64), has_hints: bool, delay_seconds: u64) {
    let (is_full_size, outage_seconds, max_wait_seconds) = case;
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    if is_full_size {
        cluster.gateway_config.min_horizon = get_full_size_horizon();
    }
    let gateways = cluster.add_gateways::<40>();
    let backend = cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connections = open_flows(&mut cluster, device, SERVICE, 100);
    if !has_hints {
        // The filter also drops a status that shares the datagram, so gateways need an endpoint to stay ready.
        cluster.add_backend(2);
    }
    cluster.run_for(SECOND);
    let rules = gateways.map(|gateway| cluster.cut_link(backend, gateway));
    if outage_seconds == 0 {
        cluster.network.remove_rule(rules[0]);
    }
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        !has_hints
            && (datagram.iter_frames())
                .any(|frame| matches!(frame, Frame::PartiallyReachableEndpoints { .. }))
    });
    cluster.run_for(delay_seconds * SECOND);
    for connection in &connections {
        cluster.send(connection.opener, b"request");
    }
    cluster.run_for(outage_seconds * SECOND);
    cluster.network.remove_rule(rules[0]);
    let wait = cluster.wait_until(|cluster| {
        connections.iter().all(|connection| {
            assert_eq!(cluster.get_flow(connection.opener).error, None, "{case:?}");
            cluster.get_flow(connection.acceptor).received == b"request"
        })
    });
    assert!(
        wait < max_wait_seconds * SECOND,
        "the sweep took {wait} µs: {case:?}"
    );
}

#[test]
fn request_after_a_restart_of_many_gateways_does_not_wait_for_a_long_heartbeat_period() {
    send_after_restarts::<16>();
}

#[test]
#[should_panic(expected = "a request waited for a heartbeat")]
fn known_issue_request_after_a_restart_of_few_gateways_does_not_wait_for_a_watch_period() {
    send_after_restarts::<2>();
}

fn send_after_restarts<const GATEWAY_COUNT: usize>() {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    // The period of a cluster with 12,000 inside endpoints.
    cluster.gateway_config.heartbeat_period = std::time::Duration::from_secs(6);
    let mut gateways = cluster.add_gateways::<GATEWAY_COUNT>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.run_for(30 * SECOND);
    let connections = open_flows(&mut cluster, device, SERVICE, 1);
    let waits = [(); 30].map(|()| {
        cluster.run_for(31 * SECOND);
        gateways = gateways.map(|gateway| cluster.restart_gateway(gateway));
        exchange_all(&mut cluster, &connections)
    });
    assert!(
        waits.iter().all(|&wait| wait < 2 * SECOND),
        "a request waited for a heartbeat: {waits:?}"
    );
}

#[test]
fn idle_device_survives_the_replacement_of_every_gateway() {
    for is_drained in [false, true] {
        let mut cluster = TestCluster::new();
        let mut gateways = cluster.add_gateways::<2>();
        cluster.add_backend(1);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let connections = open_flows(&mut cluster, device, SERVICE, 3);
        for _ in 0..2 {
            cluster.run_for(20 * SECOND);
            let old_gateways = std::mem::replace(&mut gateways, cluster.add_gateways());
            cluster.run_for(5 * SECOND);
            for gateway in old_gateways.into_iter().filter(|_| is_drained) {
                cluster.update_gateway(gateway, |gateway, now| gateway.controller.start_drain(now));
            }
            cluster.run_for(SECOND);
            for gateway in old_gateways {
                cluster.kill(gateway);
            }
            cluster.update_membership();
        }
        cluster.run_for(20 * SECOND);
        let duration = exchange_all(&mut cluster, &connections);
        assert!(duration < 2 * SECOND, "duration = {duration} µs");
    }
}

#[test]
fn idle_device_behind_a_filtering_nat_survives_a_quick_replacement_of_every_gateway() {
    for kind in [NatKind::PortRestricted, NatKind::Symmetric] {
        for idle_seconds in [10, 100, 10_000] {
            let mut cluster = TestCluster::new();
            cluster.network.is_recording = false;
            let mut gateways = cluster.add_gateways::<2>();
            let flow = open_translated_flows(&mut cluster, kind, 1)[0];
            for idle_seconds in [idle_seconds, 100] {
                cluster.run_for(idle_seconds * SECOND);
                let old_gateways = std::mem::replace(&mut gateways, cluster.add_gateways());
                cluster.run_for(5 * SECOND);
                for gateway in old_gateways {
                    cluster.kill(gateway);
                }
                cluster.update_membership();
            }
            cluster.run_for(20 * SECOND);
            cluster.send(flow.opener, b"last request");
            cluster.run_for(2 * SECOND);
            let received = &cluster.get_flow(flow.acceptor).received;
            assert!(
                received.ends_with(b"last request"),
                "{kind:?}, {idle_seconds}"
            );
        }
    }
}

/// Whether a device's flow outlives a quick replacement of all gateways, `gap_seconds` after those were restarted
/// or have themselves replaced others. The device sends every second if it `is_busy`.
fn survives_second_change(
    kind: NatKind,
    is_restart: bool,
    is_busy: bool,
    gap_seconds: u64,
) -> bool {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<3>();
    let flow = open_translated_flows(&mut cluster, kind, 1)[0];
    let run_device = |cluster: &mut TestCluster, seconds| {
        for _ in 0..seconds {
            if is_busy {
                cluster.send(flow.opener, b"x");
            }
            cluster.run_for(SECOND);
        }
    };
    let replace_gateways = |cluster: &mut TestCluster, old_gateways: [_; 3]| {
        let new_gateways = cluster.add_gateways::<3>();
        run_device(cluster, 2);
        for gateway in old_gateways {
            cluster.kill(gateway);
        }
        cluster.update_membership();
        new_gateways
    };
    run_device(&mut cluster, 100);
    let gateways = match is_restart {
        true => gateways.map(|gateway| cluster.restart_gateway(gateway)),
        false => replace_gateways(&mut cluster, gateways),
    };
    run_device(&mut cluster, gap_seconds);
    replace_gateways(&mut cluster, gateways);
    run_device(&mut cluster, 20);
    cluster.send(flow.opener, b"last request");
    cluster.run_for(60 * SECOND);
    (cluster.get_flow(flow.acceptor).received).ends_with(b"last request")
}

#[test]
fn nat_device_survives_a_replacement_of_every_gateway_after_their_restart_or_replacement() {
    let mut failed_cases = Vec::new();
    for kind in [NatKind::PortRestricted, NatKind::Symmetric] {
        for (is_restart, is_busy) in [(true, true), (true, false), (false, true), (false, false)] {
            for gap_seconds in [37, 45, 60, 100, 400] {
                if !survives_second_change(kind, is_restart, is_busy, gap_seconds) {
                    failed_cases.push((kind, is_restart, is_busy, gap_seconds));
                }
            }
        }
    }
    assert_eq!(failed_cases, []);
}

#[test]
fn death_of_the_oldest_gateway_causes_no_probe_of_a_flow_that_was_opened_beside_a_survivor() {
    let mut cluster = TestCluster::new();
    let [oldest] = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.run_for(20 * SECOND);
    cluster.add_gateways::<1>();
    let device = cluster.add_device();
    cluster.wait_until_ready();
    open_flows(&mut cluster, device, SERVICE, 20);
    cluster.run_for(SECOND);
    cluster.kill(oldest);
    cluster.update_membership();
    cluster.network.sent.clear();
    cluster.run_for(60 * SECOND);
    let packet_count = count_frames(&cluster, |_, frame| matches!(frame, Frame::Packet { .. }));
    assert_eq!(packet_count, 0);
}

#[test]
fn device_with_a_round_trip_of_several_seconds_learns_the_other_gateways() {
    for round_trip in [9 * SECOND / 2, 20 * SECOND] {
        let mut cluster = TestCluster::new();
        let [seed, ..] = cluster.add_gateways::<3>();
        cluster.add_backend(1);
        cluster.wait_until_ready();
        let device = add_device_with_seed(&mut cluster, seed);
        let address = cluster.get_address(device);
        (cluster.network).add_filter(FilterAction::Delay(round_trip), move |datagram| {
            datagram.source == address
        });
        let connection = cluster.connect(device, SERVICE);
        cluster.run_for(4 * round_trip);
        cluster.kill(seed);
        exchange_all(&mut cluster, &[connection]);
    }
}

#[test]
fn unanswered_refresh_sends_few_probes_to_overloaded_gateways() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.min_horizon = get_full_size_horizon();
    cluster.add_gateways::<40>();
    let device = cluster.add_device();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    cluster.connect(device, SERVICE);
    cluster.run_for(10 * SECOND);
    let address = cluster.get_address(device);
    // The full sockets of overloaded gateways drop the probes.
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == address
    });
    cluster.network.sent.clear();
    cluster.update_stack(device, |stack, now| stack.refresh_gateways(now));
    cluster.run_for(50 * SECOND);
    let probe_count = count_frames(&cluster, |datagram, frame| {
        datagram.source == address && matches!(frame, Frame::Probe { .. })
    });
    assert!(probe_count <= 40, "{probe_count} probes in 50 s");
}

/// One gateway has exited and the other is paused. The third gets no directory, so it challenges no backend.
#[test]
#[should_panic(expected = "P4: the push has waited")]
fn known_issue_backend_finds_a_gateway_that_drains_from_its_start() {
    let mut cluster = TestCluster::new();
    let [paused, exited] = cluster.add_gateways();
    let connection = crate::fixtures::open_inbound_flow(&mut cluster);
    cluster.kill(exited);
    cluster.set_paused(paused, true);
    let [draining] = cluster.add_gateways();
    cluster.update_gateway(draining, |gateway, now| gateway.controller.start_drain(now));
    let length = cluster.get_flow(connection.opener).received.len();
    cluster.send(connection.acceptor, b"push");
    cluster.run_for(2 * SECOND);
    let received = &cluster.get_flow(connection.opener).received[length..];
    assert!(received == b"push", "P4: the push has waited for over 2 s");
}
