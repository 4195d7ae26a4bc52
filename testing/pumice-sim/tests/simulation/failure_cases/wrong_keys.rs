//! A gateway that returns with an old or wrong key file costs no flow.

use std::time::Duration;

use pumice_gateway::{
    ClusterKeys, EndpointCoverage, Secret, StandbySecret, UnreadyCause, issue_credential,
};
use pumice_sim::{ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Frame, GatewayState, KeyId};

use crate::fixtures::*;

const FLOW_COUNT: usize = 30;

fn get_cause(cluster: &TestCluster, gateway: ProcessId) -> Option<UnreadyCause> {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    let cause = controller.get_unready_cause();
    assert_eq!(
        cause.is_none(),
        controller.get_state() == GatewayState::Ready
    );
    cause
}

/// The key files that a gateway may have missed a change with, and that accept the credentials of `keys`.
fn list_stale_files(keys: &ClusterKeys) -> [ClusterKeys; 5] {
    let mut files = std::array::from_fn(|_| keys.clone());
    let [
        other_numbered,
        newer_numbered,
        abandoned,
        unactivated,
        unretired,
    ] = &mut files;
    other_numbered.numbered_keys = [(KeyId(1), Secret([7; 32]))].into();
    newer_numbered.numbered_keys = [(KeyId(3), Secret([7; 32]))].into();
    newer_numbered.numbered_key_id = Some(KeyId(3));
    abandoned.standby_secret = Some(StandbySecret::Next(Secret([8; 32])));
    unactivated.cluster_secret = Secret([9; 32]);
    unactivated.standby_secret = Some(StandbySecret::Next(keys.cluster_secret.clone()));
    unretired.standby_secret = Some(StandbySecret::Previous(Secret([9; 32])));
    files
}

/// Calls `start` while the cluster's key file is `stale_keys`.
fn start_with_keys<R>(
    cluster: &mut TestCluster,
    stale_keys: &ClusterKeys,
    start: impl FnOnce(&mut TestCluster) -> R,
) -> R {
    let current_keys = std::mem::replace(&mut cluster.settings.keys, stale_keys.clone());
    let result = start(cluster);
    cluster.settings.keys = current_keys;
    result
}

/// The stale gateways are the whole cluster, and the endpoints have never known another file.
#[test]
fn flows_outlive_gateways_with_a_stale_key_file_that_never_meet_a_peer() {
    for stale_keys in list_stale_files(&TestCluster::new().settings.keys) {
        for (expects_peers, gateway_count) in [(false, 1), (true, 1), (true, 2)] {
            let mut cluster = TestCluster::new();
            cluster.gateway_config.expects_peers = expects_peers;
            let stale = start_with_keys(&mut cluster, &stale_keys, |cluster| {
                Vec::from_iter((0..gateway_count).flat_map(|_| cluster.add_gateways::<1>()))
            });
            let flow = open_inbound_flow(&mut cluster);
            cluster.run_for(EVERY_TIMEOUT);
            stale.iter().for_each(|&id| drop(cluster.kill(id)));
            cluster.restart_gateway(stale[0]);
            exchange_all(&mut cluster, &[flow]);
            assert_no_reset(&cluster);
        }
    }
}

#[test]
fn flows_move_between_gateways_with_a_stale_key_file_and_a_current_one() {
    for stale_keys in list_stale_files(&TestCluster::new().settings.keys) {
        let mut cluster = TestCluster::new();
        let [current] = cluster.add_gateways();
        let stale = start_with_keys(&mut cluster, &stale_keys, TestCluster::add_gateways::<2>);
        let router = Router::install(&mut cluster, current);
        let device = open_inbound_flow(&mut cluster).opener.process;
        let mut flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
        router.route_all(cluster.get_address(stale[0]));
        exchange_all(&mut cluster, &flows);
        flows.extend(open_flows(&mut cluster, device, SERVICE, FLOW_COUNT));
        cluster.run_for(EVERY_TIMEOUT);
        assert_eq!(get_cause(&cluster, current), None);

        cluster.kill(stale[0]);
        let controller = &cluster.get_gateway(stale[1]).unwrap().controller;
        let result = controller
            .inspect()
            .check_keys_in_use(cluster.read_clock(stale[1]), &cluster.settings.keys);
        assert_eq!(result, Ok(()));
        cluster.reload_gateway(stale[1]);
        for gateway in [current, stale[1]] {
            clear_caches(&mut cluster, gateway);
            router.route_all(cluster.get_address(gateway));
            exchange_all(&mut cluster, &flows);
        }
        assert_no_reset(&cluster);
        let reseal_count = count_frames(&cluster, |_, frame| matches!(frame, Frame::Reseal { .. }));
        assert_eq!(reseal_count, 0);
    }
}

#[test]
fn gateways_that_missed_a_whole_rotation_reset_and_seal_nothing() {
    let mut cluster = TestCluster::new();
    let [first, second] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    let old_keys = cluster.settings.keys.clone();
    cluster.rotate_secret();
    let flows = open_flows(&mut cluster, flow.opener.process, SERVICE, FLOW_COUNT);
    let stale = start_with_keys(&mut cluster, &old_keys, |cluster| {
        [first, second].map(|id| cluster.restart_gateway(id))
    });
    cluster.network.sent.clear();
    for flow in flows.iter().chain([&flow]) {
        cluster.send(flow.opener, b"late");
        cluster.send(flow.acceptor, b"late");
    }
    let opener = cluster.start_connect(flow.opener.process, 0, SERVICE);
    cluster.run_for(10 * SECOND);
    let sealed_count = count_frames(&cluster, |_, frame| {
        matches!(frame, Frame::Syn { .. } | Frame::Repair { .. })
    });
    assert_eq!(sealed_count, 0);
    cluster.update_flow(opener, |stack, flow, now| stack.close(now, flow));

    cluster.restart_gateway(stale[0]);
    for flow in flows.iter().chain([&flow]) {
        for end in [flow.opener, flow.acceptor] {
            cluster.wait_until(|cluster| cluster.get_flow(end).received.ends_with(b"late"));
        }
    }
    assert_no_reset(&cluster);
}

/// The peer has not even reloaded the file that adds the secret.
#[test]
fn secret_that_is_activated_too_early_costs_no_flow() {
    let mut cluster = TestCluster::new();
    let [peer, early] = cluster.add_gateways();
    let router = Router::install(&mut cluster, early);
    let device = open_inbound_flow(&mut cluster).opener.process;
    cluster.settings.keys.add_secret(|| Secret([9; 32]));
    cluster.settings.keys.activate_secret();
    cluster.reload_gateway(early);
    cluster.run_for(5 * SECOND);
    let flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
    assert_eq!([peer, early].map(|id| get_cause(&cluster, id)), [None; 2]);
    cluster.kill(early);
    router.route_all(cluster.get_address(peer));
    exchange_all(&mut cluster, &flows);
    assert_no_reset(&cluster);
}

#[test]
fn gateway_that_retired_a_secret_too_early_resets_nothing() {
    let mut cluster = TestCluster::new();
    let [peer, early] = cluster.add_gateways();
    let router = Router::install(&mut cluster, peer);
    let flow = open_inbound_flow(&mut cluster);
    cluster
        .network
        .add_filter(pumice_sim::FilterAction::Drop, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Reseal { .. }))
        });
    cluster.activate_secret();
    cluster.renew_credentials();
    cluster.run_for(10 * SECOND);
    cluster.settings.keys.retire_outdated_keys();
    cluster.reload_gateway(early);
    router.route_all(cluster.get_address(early));
    exchange_all(&mut cluster, &[flow]);
    assert_no_reset(&cluster);
}

#[test]
fn gateway_that_still_uses_a_retired_secret_is_unready_although_it_has_endpoints() {
    let mut cluster = TestCluster::new();
    cluster.add_secret();
    let [stale, peer] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    let old_keys = cluster.settings.keys.clone();
    cluster.kill(stale);
    cluster.settings.keys.activate_secret();
    cluster.reload_gateways();
    cluster.renew_credentials();
    cluster.run_for(5 * SECOND);
    cluster.retire_secret();
    let stale = start_with_keys(&mut cluster, &old_keys, |cluster| {
        cluster.restart_gateway(stale)
    });
    let addresses = [stale, peer].map(|id| cluster.get_gateway(id).unwrap().get_addresses()[1]);
    for gateway in [stale, peer] {
        cluster.update_gateway(gateway, |gateway, now| {
            gateway.controller.set_peers(now, []);
            gateway.controller.set_configured_peers(&addresses);
        });
    }
    cluster.run_for(20 * SECOND);
    assert_eq!(
        cluster
            .get_gateway(stale)
            .unwrap()
            .controller
            .get_leased_count(),
        1
    );
    let causes = [stale, peer].map(|gateway| get_cause(&cluster, gateway));
    assert_eq!(
        causes,
        [Some(UnreadyCause::OtherClusterSecret(addresses[1])), None]
    );

    cluster.reload_gateway(stale);
    cluster.update_membership();
    cluster.wait_until_ready();
    cluster.kill(peer);
    exchange_all(&mut cluster, &[flow]);
}

#[test]
fn uptime_permits_no_retirement_after_the_death_of_a_peer_that_knew_more_endpoints() {
    for is_backend_hidden in [false, true] {
        let mut cluster = TestCluster::new();
        let [survivor, peer] = cluster.add_gateways();
        cluster.add_client(2);
        cluster.run_for(60 * SECOND);
        let backend = cluster.add_backend(1);
        if is_backend_hidden {
            cluster.cut_link(backend, survivor);
        }
        cluster.run_for(5 * SECOND);
        cluster.kill(peer);
        cluster.update_membership();
        let coverage = EndpointCoverage::MaxSilence(Duration::from_secs(40));
        for (duration, is_blocked) in [(5, is_backend_hidden), (30, is_backend_hidden), (10, false)]
        {
            cluster.run_for(duration * SECOND);
            let controller = &cluster.get_gateway(survivor).unwrap().controller;
            let reports = controller
                .inspect()
                .get_key_reports(cluster.read_clock(survivor));
            let blockers = reports.find_retirement_blockers(&cluster.settings.keys, 1, coverage);
            assert_eq!(!blockers.is_empty(), is_blocked, "{blockers:?}");
        }
    }
}

#[test]
fn gateway_of_another_cluster_is_unready_until_it_has_the_key_file() {
    let mut cluster = TestCluster::new();
    let [peer, rebuilt] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    let keys = std::mem::replace(&mut cluster.settings.keys, ClusterKeys::from_seed([9; 32]));
    let rebuilt = cluster.restart_gateway(rebuilt);
    let addresses = Vec::from_iter(
        cluster
            .iter_gateways()
            .map(|gateway| gateway.get_addresses()[1]),
    );
    for gateway in [peer, rebuilt] {
        cluster.update_gateway(gateway, |gateway, now| {
            gateway.controller.set_peers(now, []);
            gateway.controller.set_configured_peers(&addresses);
        });
    }
    cluster.run_for(10 * SECOND);
    let causes = [peer, rebuilt].map(|gateway| get_cause(&cluster, gateway));
    assert_eq!(
        causes,
        [None, Some(UnreadyCause::OtherClusterSecret(addresses[0]))]
    );

    cluster.settings.keys = keys;
    cluster.reload_gateway(rebuilt);
    cluster.update_membership();
    cluster.wait_until_ready();
    cluster.kill(peer);
    exchange_all(&mut cluster, &[flow]);
}

#[test]
fn late_rejection_of_the_old_secret_does_not_count_against_the_new_one() {
    let mut cluster = TestCluster::new();
    let [peer] = cluster.add_gateways();
    let peer_address = cluster.get_gateway(peer).unwrap().get_addresses()[1];
    let keys = std::mem::replace(&mut cluster.settings.keys, ClusterKeys::from_seed([9; 32]));
    let [rebuilt] = cluster.add_gateways();
    cluster.update_gateway(rebuilt, |gateway, now| {
        gateway.controller.set_peers(now, []);
        gateway.controller.set_configured_peers(&[peer_address]);
    });
    cluster.run_for(10 * SECOND);
    let cause = UnreadyCause::OtherClusterSecret(peer_address);
    assert_eq!(get_cause(&cluster, rebuilt), Some(cause));
    let (_, rejection) = (cluster.network.sent.iter().rev())
        .find(|(_, datagram)| {
            datagram.source == peer_address
                && (datagram.iter_frames())
                    .any(|frame| matches!(frame, Frame::SecretMismatch { .. }))
        })
        .cloned()
        .unwrap();

    cluster.kill(peer);
    cluster.run_for(SECOND);
    cluster.settings.keys = keys;
    cluster.reload_gateway(rebuilt);
    cluster.inject(0, rejection);
    cluster.run_for(10 * SECOND);
    // It hears no peer and no endpoint. A rejection would take precedence over that cause.
    assert_eq!(get_cause(&cluster, rebuilt), Some(UnreadyCause::Isolated));
    cluster.add_backend(1);
    cluster.run_for(SECOND);
    assert_eq!(get_cause(&cluster, rebuilt), None);
}

#[test]
fn gateway_that_missed_the_activation_of_a_cluster_secret_is_unready() {
    for has_old_credential in [false, true] {
        let mut cluster = TestCluster::new();
        let [stale, peer] = cluster.add_gateways();
        if has_old_credential {
            cluster.add_backend(2);
        }
        cluster.wait_until_ready();
        let old_keys = cluster.settings.keys.clone();
        let keys = &mut cluster.settings.keys;
        let previous_secret = std::mem::replace(&mut keys.cluster_secret, Secret([9; 32]));
        keys.standby_secret = Some(StandbySecret::Previous(previous_secret));
        cluster.kill(stale);
        cluster.reload_gateway(peer);
        cluster.add_backend(1);
        let current_keys = std::mem::replace(&mut cluster.settings.keys, old_keys);
        // The peer is a member that never reports, as after a partition.
        let stale = cluster.restart_gateway(stale);
        let peer_address = cluster.get_gateway(peer).unwrap().get_addresses()[1];
        cluster.update_gateway(stale, |gateway, _| {
            gateway.controller.set_configured_peers(&[peer_address])
        });
        cluster.run_for(10 * SECOND);
        let cause = UnreadyCause::OtherClusterSecret(peer_address);
        let causes = [stale, peer].map(|gateway| get_cause(&cluster, gateway));
        assert_eq!(causes, [Some(cause), None]);

        cluster.settings.keys = current_keys;
        cluster.reload_gateway(stale);
        cluster.run_for(3 * SECOND);
        assert_eq!(get_cause(&cluster, stale), None);
    }
}

#[test]
fn device_leaves_its_cluster_for_its_seeds_new_one_only_after_its_own_has_gone() {
    let mut cluster = TestCluster::new();
    let [gateway, seed] = cluster.add_gateways();
    cluster.agent_config.seeds = vec![cluster.get_address(seed)];
    let flow = open_inbound_flow(&mut cluster);
    cluster.settings.keys = ClusterKeys::from_seed([9; 32]);
    let (seed, [other]) = (cluster.restart_gateway(seed), cluster.add_gateways());
    let members = [seed, other].map(|id| cluster.get_gateway(id).unwrap().controller.get_info());
    for (id, peers) in [(gateway, &[][..]), (seed, &members), (other, &members)] {
        cluster.update_gateway(id, |gateway, now| {
            gateway.controller.set_peers(now, peers.to_vec())
        });
    }
    let new_backend = cluster.add_backend(1);
    for _ in 0..5 {
        cluster.run_for(200 * SECOND);
        assert!(exchange_all(&mut cluster, &[flow]) < 2 * SECOND);
    }

    cluster.close(flow);
    cluster.kill(gateway);
    cluster.run_for(5 * EVERY_TIMEOUT);
    cluster.kill(seed);
    assert_eq!(
        cluster
            .connect(flow.opener.process, SERVICE)
            .acceptor
            .process,
        new_backend
    );
}

#[test]
fn endpoint_with_a_credential_for_a_new_cluster_does_not_withdraw_it() {
    for gateway_count in [1, 3] {
        let mut cluster = TestCluster::new();
        let gateways = Vec::from_iter((0..gateway_count).flat_map(|_| cluster.add_gateways::<1>()));
        let backend = cluster.add_backend(1);
        cluster.run_for(10 * SECOND);
        gateways.iter().for_each(|&id| drop(cluster.kill(id)));
        cluster.settings.keys.cluster_secret = Secret([9; 32]);
        let gateways = Vec::from_iter(gateways.iter().map(|&id| cluster.restart_gateway(id)));
        cluster.run_for(10 * SECOND);

        let claims = TestCluster::create_claims(1);
        let credential = issue_credential(&cluster.settings.keys.cluster_secret, claims);
        cluster.update_stack(backend, |stack, now| stack.replace_keys(now, &credential));
        cluster.run_for(10 * SECOND);
        for id in gateways {
            assert_eq!(get_cause(&cluster, id), None);
        }
        let device = cluster.add_device();
        let flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
        exchange_all(&mut cluster, &flows);
    }
}

/// The newcomer has no `peers`, so it serves the endpoint while the cluster's gateways cannot.
#[test]
fn gateway_with_a_stale_key_file_does_not_withdraw_the_cluster() {
    for stale_keys in list_stale_files(&TestCluster::new().settings.keys) {
        for has_flow in [false, true] {
            let mut cluster = TestCluster::new();
            let gateways = cluster.add_gateways::<2>();
            let flow = has_flow.then(|| open_inbound_flow(&mut cluster));
            let backend = flow.map_or_else(|| cluster.add_backend(1), |own| own.acceptor.process);
            cluster.run_for(10 * SECOND);
            cluster.has_membership = false;
            start_with_keys(&mut cluster, &stale_keys, TestCluster::add_gateways::<1>);
            cluster.has_membership = true;
            cluster.update_membership();
            for _ in 0..10 {
                if has_flow {
                    // The backend's leases lapse, except that of the newcomer.
                    let cuts = gateways.map(|id| cluster.cut_link(backend, id));
                    cluster.run_for(10 * SECOND);
                    for cut in cuts {
                        cluster.network.remove_rule(cut);
                    }
                }
                cluster.run_for(20 * SECOND);
                assert_eq!(gateways.map(|id| get_cause(&cluster, id)), [None; 2]);
            }
            exchange_all(&mut cluster, flow.as_slice());
        }
    }
}

/// The backend starts with the stale gateways, and the only current one joins after the flow has opened.
#[test]
fn flows_outlive_a_majority_of_gateways_with_a_stale_key_file() {
    for stale_keys in list_stale_files(&TestCluster::new().settings.keys) {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.expects_peers = true;
        let stale = start_with_keys(&mut cluster, &stale_keys, TestCluster::add_gateways::<2>);
        let flow = open_inbound_flow(&mut cluster);
        cluster.add_gateways::<1>();
        cluster.run_for(EVERY_TIMEOUT);
        stale.into_iter().for_each(|id| drop(cluster.kill(id)));
        // The device may know no other gateway.
        cluster.restart_gateway(stale[0]);
        exchange_all(&mut cluster, &[flow]);
        assert_no_reset(&cluster);
    }
}
