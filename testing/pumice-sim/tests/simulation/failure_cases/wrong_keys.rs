//! A gateway that returns with an old or wrong key file stays out, and costs no flow.

use std::time::Duration;

use pumice_gateway::{
    ClusterKeys, EndpointCoverage, KeyConflict, KeyInUse, Secret, StandbySecret, UnreadyCause,
    issue_credential,
};
use pumice_sim::{End, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Backup, Frame, GatewayState, KeyId};

use crate::fixtures::*;

const FLOW_COUNT: usize = 30;

/// Sets the keys of the gateways that start or reload next. Each key is ten times its id plus a variant.
fn set_keys(cluster: &mut TestCluster, keys: &[u8], sealing_key_id: u16) {
    let create_key = |&key: &u8| (KeyId((key / 10).into()), Secret([key; 32]));
    cluster.settings.keys.sealing_keys = keys.iter().map(create_key).collect();
    cluster.settings.keys.sealing_key_id = KeyId(sealing_key_id);
}

fn reload_gateway(cluster: &mut TestCluster, gateway: ProcessId) {
    let settings = cluster.settings.clone();
    cluster.update_gateway(gateway, |gateway, now| {
        gateway.controller.replace_settings(now, settings).unwrap()
    });
}

/// Whether `gateway` may reload the cluster's current keys.
fn check_keys_in_use(cluster: &TestCluster, gateway: ProcessId) -> Result<(), KeyInUse> {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    controller.check_keys_in_use(cluster.read_clock(gateway), &cluster.settings.keys)
}

fn get_backup_key_id(cluster: &mut TestCluster, end: End) -> KeyId {
    cluster.update_flow(end, |stack, flow, _| {
        Backup(stack.get_backup(flow)).parse().unwrap().key_id
    })
}

fn get_cause(cluster: &TestCluster, gateway: ProcessId) -> Option<UnreadyCause> {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    let cause = controller.get_unready_cause();
    assert_eq!(
        cause.is_none(),
        controller.get_state() == GatewayState::Ready
    );
    cause
}

#[test]
fn gateway_with_another_key_under_the_current_id_resets_and_seals_nothing() {
    for peer_count in [1, 2] {
        let mut cluster = TestCluster::new();
        set_keys(&mut cluster, &[10, 20], 2);
        let peers = Vec::from_iter((0..peer_count).flat_map(|_| cluster.add_gateways::<1>()));
        let router = Router::install(&mut cluster, peers[0]);
        let device = open_inbound_flow(&mut cluster).opener.process;
        let mut flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);

        set_keys(&mut cluster, &[10, 21], 2);
        let [wrong] = cluster.add_gateways();
        let wrong_address = cluster.get_address(wrong);
        router.route_all(wrong_address);
        exchange_all(&mut cluster, &flows);
        flows.extend(open_flows(&mut cluster, device, SERVICE, FLOW_COUNT));
        cluster.run_for(10 * SECOND);
        let conflict = UnreadyCause::KeyConflict(KeyConflict::Different(KeyId(2)));
        assert_eq!(get_cause(&cluster, wrong), Some(conflict));
        assert!(
            peers
                .iter()
                .all(|&peer| get_cause(&cluster, peer).is_none())
        );
        let sealed_count = count_frames(&cluster, |datagram, frame| {
            datagram.source == wrong_address
                && matches!(frame, Frame::Syn { .. } | Frame::Repair { .. })
        });
        assert_eq!(sealed_count, 0);

        set_keys(&mut cluster, &[10, 20], 2);
        reload_gateway(&mut cluster, wrong);
        peers.into_iter().for_each(|peer| drop(cluster.kill(peer)));
        exchange_all(&mut cluster, &flows);
        assert_eq!(get_cause(&cluster, wrong), None);
        assert_no_reset(&cluster);
    }
}

#[test]
fn two_gateways_with_the_same_wrong_key_reset_nothing_while_they_are_the_whole_cluster() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10], 1);
    let gateways = cluster.add_gateways::<2>();
    let flow = open_inbound_flow(&mut cluster);
    gateways.into_iter().for_each(|id| drop(cluster.kill(id)));
    set_keys(&mut cluster, &[11], 1);
    let gateways = gateways.map(|id| cluster.restart_gateway(id));
    cluster.wait_until_ready();
    cluster.send(flow.opener, b"late");
    cluster.run_for(10 * SECOND);
    set_keys(&mut cluster, &[10], 1);
    gateways
        .into_iter()
        .for_each(|id| reload_gateway(&mut cluster, id));
    cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received.ends_with(b"late"));
    assert_no_reset(&cluster);
}

#[test]
fn key_that_is_activated_too_early_costs_no_flow_and_no_readiness() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10], 1);
    let [peer, early] = cluster.add_gateways();
    let router = Router::install(&mut cluster, early);
    let device = open_inbound_flow(&mut cluster).opener.process;
    set_keys(&mut cluster, &[10, 20], 2);
    reload_gateway(&mut cluster, early);
    cluster.run_for(5 * SECOND);
    let flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
    assert_eq!([peer, early].map(|id| get_cause(&cluster, id)), [None; 2]);
    cluster.kill(early);
    router.route_all(cluster.get_address(peer));
    exchange_all(&mut cluster, &flows);
}

#[test]
fn gateway_in_conflict_has_no_vote_on_the_file_that_it_reloads() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10, 20], 1);
    let [peer] = cluster.add_gateways();
    open_inbound_flow(&mut cluster);
    set_keys(&mut cluster, &[11], 1);
    let [wrong] = cluster.add_gateways();
    cluster.run_for(10 * SECOND);
    // The restart makes the wrong gateway the older one, which would win a tie.
    set_keys(&mut cluster, &[10, 20], 1);
    let peer = cluster.restart_gateway(peer);
    cluster.run_for(5 * SECOND);
    set_keys(&mut cluster, &[10, 21], 2);
    reload_gateway(&mut cluster, wrong);
    cluster.run_for(5 * SECOND);
    let conflict = UnreadyCause::KeyConflict(KeyConflict::Different(KeyId(2)));
    assert_eq!(
        [peer, wrong].map(|id| get_cause(&cluster, id)),
        [None, Some(conflict)]
    );
}

#[test]
fn gateway_that_dropped_a_key_too_early_resets_nothing() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10, 20], 1);
    let [peer, _] = cluster.add_gateways();
    let router = Router::install(&mut cluster, peer);
    let flow = open_inbound_flow(&mut cluster);
    set_keys(&mut cluster, &[20], 2);
    let [early] = cluster.add_gateways();
    cluster.wait_until_ready();
    router.route_all(cluster.get_address(early));
    exchange_all(&mut cluster, &[flow]);
    assert_no_reset(&cluster);
}

#[test]
fn no_flow_opens_under_a_retired_key_while_every_peer_is_down() {
    for has_met_peer in [true, false] {
        let mut cluster = TestCluster::new();
        set_keys(&mut cluster, &[20], 2);
        let [stale, peer] = cluster.add_gateways();
        let device = open_inbound_flow(&mut cluster).opener.process;
        if !has_met_peer {
            cluster.kill(peer);
        }
        set_keys(&mut cluster, &[10], 1);
        let stale = cluster.restart_gateway(stale);
        cluster.run_for(SECOND * u64::from(has_met_peer));
        cluster.kill(peer);
        cluster.update_membership();
        let opener = cluster.start_connect(device, 0, SERVICE);
        cluster.run_for(20 * SECOND);
        let conflict = UnreadyCause::KeyConflict(KeyConflict::Retired(KeyId(1)));
        assert_eq!(get_cause(&cluster, stale), Some(conflict));
        let flow = cluster.finish_connect(opener);
        exchange_all(&mut cluster, &[flow]);
        assert_eq!(get_backup_key_id(&mut cluster, flow.acceptor), KeyId(0));

        cluster.kill(stale);
        set_keys(&mut cluster, &[20], 2);
        cluster.restart_gateway(peer);
        exchange_all(&mut cluster, &[flow]);
        cluster.run_for(5 * SECOND);
        assert_eq!(get_backup_key_id(&mut cluster, flow.acceptor), KeyId(2));
    }
}

#[test]
fn gateway_that_returns_between_the_reloads_of_a_retirement_seals_with_the_new_key() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10, 20], 2);
    let [first, second] = cluster.add_gateways();
    let router = Router::install(&mut cluster, first);
    let device = open_inbound_flow(&mut cluster).opener.process;
    set_keys(&mut cluster, &[20], 2);
    reload_gateway(&mut cluster, first);
    set_keys(&mut cluster, &[10, 20], 1);
    let [stale] = cluster.add_gateways();
    cluster.wait_until_ready();
    router.route_all(cluster.get_address(stale));
    let flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
    assert_eq!(get_backup_key_id(&mut cluster, flows[0].acceptor), KeyId(2));
    set_keys(&mut cluster, &[20], 2);
    for gateway in [second, stale] {
        assert_eq!(check_keys_in_use(&cluster, gateway), Ok(()));
        reload_gateway(&mut cluster, gateway);
    }
    router.route_all(cluster.get_address(first));
    exchange_all(&mut cluster, &flows);
}

#[test]
fn reload_keeps_a_key_with_which_a_peer_has_just_sealed() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10, 20], 2);
    let [gateway] = cluster.add_gateways();
    set_keys(&mut cluster, &[10, 20], 1);
    let [stale] = cluster.add_gateways();
    cluster.wait_until_ready();
    set_keys(&mut cluster, &[20], 2);
    cluster.restart_gateway(stale);
    cluster.run_for(SECOND);
    assert!(check_keys_in_use(&cluster, gateway).is_err());
    cluster.run_for(3 * SECOND);
    assert_eq!(check_keys_in_use(&cluster, gateway), Ok(()));
}

#[test]
fn flows_of_a_gateway_that_starts_first_with_a_wrong_key_outlive_it() {
    for (wrong_key, wrong_key_id) in [(10, 1), (21, 2)] {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.expects_peers = true;
        set_keys(&mut cluster, &[wrong_key], wrong_key_id);
        let [wrong] = cluster.add_gateways();
        let device = open_inbound_flow(&mut cluster).opener.process;
        let flows = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
        cluster.run_for(EVERY_TIMEOUT);
        set_keys(&mut cluster, &[20], 2);
        let gateways = cluster.add_gateways::<2>();
        cluster.run_for(10 * SECOND);
        cluster.kill(wrong);
        assert_eq!(gateways.map(|id| get_cause(&cluster, id)), [None; 2]);
        exchange_all(&mut cluster, &flows);
        assert_eq!(get_backup_key_id(&mut cluster, flows[0].acceptor), KeyId(2));
    }
}

#[test]
fn reload_during_the_catch_up_confirms_no_key() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.expects_peers = true;
    set_keys(&mut cluster, &[10], 1);
    let [wrong] = cluster.add_gateways();
    set_keys(&mut cluster, &[10, 21], 2);
    reload_gateway(&mut cluster, wrong);
    let flow = open_inbound_flow(&mut cluster);
    set_keys(&mut cluster, &[10, 20], 2);
    cluster.kill(wrong);
    cluster.restart_gateway(wrong);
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
        let key = cluster.settings.keys.iter_fingerprints().next().unwrap();
        let coverage = EndpointCoverage::MaxSilence(Duration::from_secs(40));
        for (duration, is_blocked) in [(5, is_backend_hidden), (30, is_backend_hidden), (10, false)]
        {
            cluster.run_for(duration * SECOND);
            let controller = &cluster.get_gateway(survivor).unwrap().controller;
            let reports = controller.get_key_reports(cluster.read_clock(survivor));
            let blockers = reports.find_retirement_blockers(key, 1, coverage);
            assert_eq!(!blockers.is_empty(), is_blocked, "{blockers:?}");
        }
    }
}

#[test]
fn no_flow_opens_under_the_fallback_key_of_a_retired_secret() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[20], 2);
    let [stale, peer] = cluster.add_gateways();
    let device = open_inbound_flow(&mut cluster).opener.process;
    cluster.kill(peer);
    let current_keys = cluster.settings.keys.clone();
    // The file of the rotation's first phase.
    set_keys(&mut cluster, &[10, 20], 1);
    let keys = &mut cluster.settings.keys;
    let next_secret = std::mem::replace(&mut keys.cluster_secret, Secret([9; 32]));
    keys.standby_secret = Some(StandbySecret::Next(next_secret));
    let stale = cluster.restart_gateway(stale);
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(20 * SECOND);
    let conflict = UnreadyCause::KeyConflict(KeyConflict::Retired(KeyId(1)));
    assert_eq!(get_cause(&cluster, stale), Some(conflict));
    assert_eq!(cluster.get_flow(opener).session_id, None);

    cluster.settings.keys = current_keys;
    cluster.restart_gateway(peer);
    let flow = cluster.finish_connect(opener);
    cluster.kill(stale);
    exchange_all(&mut cluster, &[flow]);
}

#[test]
fn older_gateway_stays_ready_when_a_partition_between_two_keys_heals() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10], 1);
    let [first, older] = cluster.add_gateways();
    cluster.run_for(10 * SECOND);
    let cuts = [(first, older), (older, first)].map(|(left, right)| cluster.cut_link(left, right));
    set_keys(&mut cluster, &[11], 1);
    let younger = cluster.restart_gateway(first);
    cluster.wait_until_ready();
    cuts.into_iter()
        .for_each(|cut| cluster.network.remove_rule(cut));
    cluster.run_for(3 * SECOND);
    let conflict = UnreadyCause::KeyConflict(KeyConflict::Different(KeyId(1)));
    let causes = [older, younger].map(|gateway| get_cause(&cluster, gateway));
    assert_eq!(causes, [None, Some(conflict)]);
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
    reload_gateway(&mut cluster, rebuilt);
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
    reload_gateway(&mut cluster, rebuilt);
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
        reload_gateway(&mut cluster, peer);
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
        reload_gateway(&mut cluster, stale);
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
fn endpoints_that_learned_a_wrong_key_do_not_keep_the_cluster_unready() {
    for (gateway_count, limit) in [(2, 3 * SECOND), (1, 121 * SECOND)] {
        let mut cluster = TestCluster::new();
        set_keys(&mut cluster, &[11], 1);
        let [wrong] = cluster.add_gateways();
        let device = open_inbound_flow(&mut cluster).opener.process;
        set_keys(&mut cluster, &[10], 1);
        let gateway = cluster.restart_gateway(wrong);
        cluster.run_for(5 * SECOND);
        assert!(get_cause(&cluster, gateway).is_some());
        (1..gateway_count).for_each(|_| _ = cluster.add_gateways::<1>());
        cluster.run_for(limit);
        assert_eq!(get_cause(&cluster, gateway), None);
        cluster.connect(device, SERVICE);
    }
}

#[test]
fn flows_of_a_gateway_without_peers_and_with_a_retired_key_outlive_it() {
    check_flow_under_retired_key(10 * SECOND);
}

#[test]
#[should_panic(expected = "the flow was lost with its key")]
fn known_issue_flows_of_a_gateway_with_a_retired_key_outlive_it_before_it_meets_a_peer() {
    check_flow_under_retired_key(0);
}

/// Opens a flow through a gateway without `peers` that has a retired key, and kills that gateway
/// `overlap_micros` after the start of two others.
fn check_flow_under_retired_key(overlap_micros: u64) {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[10], 1);
    let [stale] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    set_keys(&mut cluster, &[20], 2);
    cluster.add_gateways::<2>();
    cluster.run_for(overlap_micros);
    cluster.kill(stale);
    if overlap_micros == 0 {
        // The endpoints know no other gateway.
        cluster.restart_gateway(stale);
    }
    cluster.send(flow.opener, b"request");
    cluster.run_for(20 * SECOND);
    let received = &cluster.get_flow(flow.acceptor).received;
    assert!(
        received.ends_with(b"request"),
        "the flow was lost with its key"
    );
}

#[test]
fn repeated_syn_replaces_a_backup_under_another_key_with_the_same_id() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[11], 1);
    let [gateway] = cluster.add_gateways();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    let cut = cluster.cut_link(backend, gateway);
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(SECOND / 100);
    assert_eq!(count_flows(&cluster, backend), 1);
    set_keys(&mut cluster, &[10], 1);
    reload_gateway(&mut cluster, gateway);
    cluster.network.remove_rule(cut);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_flow(opener).session_id.is_some());
}

/// Opens a flow under a wrong key 1, corrects the file, and replaces the gateway.
fn check_flow_under_replaced_key(is_flow_idle: bool, reload_count: usize) {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[11], 1);
    let [gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    set_keys(&mut cluster, &[10], 1);
    // A second reload changes nothing, and must keep the replaced key.
    (0..reload_count).for_each(|_| reload_gateway(&mut cluster, gateway));
    cluster.run_for(EVERY_TIMEOUT);
    if !is_flow_idle {
        exchange_all(&mut cluster, &[flow]);
    }
    cluster.restart_gateway(gateway);
    cluster.send(flow.opener, b"request");
    cluster.run_for(130 * SECOND);
    let received = &cluster.get_flow(flow.acceptor).received;
    assert!(
        received.ends_with(b"request"),
        "the flow was lost with its key"
    );
}

#[test]
fn flow_outlives_a_key_that_is_replaced_under_its_id() {
    check_flow_under_replaced_key(false, 2);
}

#[test]
fn idle_flow_outlives_a_key_that_is_replaced_under_its_id() {
    check_flow_under_replaced_key(true, 2);
}

#[test]
#[should_panic(expected = "the flow was lost with its key")]
fn known_issue_flow_outlives_a_wrong_key_whose_gateway_stops_before_it_meets_a_peer() {
    check_flow_under_replaced_key(true, 0);
}

#[test]
fn idle_flow_outlives_a_wrong_key_whose_gateway_has_met_a_peer() {
    check_idle_flow_after_key_conflict(None, &[10, 20]);
}

#[test]
fn idle_flow_outlives_a_wrong_key_whose_gateway_lacks_a_newer_key() {
    check_idle_flow_after_key_conflict(None, &[10, 20, 30]);
}

#[test]
fn idle_flow_outlives_a_wrong_key_whose_gateway_has_a_standby_secret() {
    check_idle_flow_after_key_conflict(Some(StandbySecret::Next(Secret([9; 32]))), &[10, 20]);
}

/// The stale gateway has the file of a rotation's first phase, and the cluster has retired both its secret
/// and its sealing key.
#[test]
fn flow_outlives_a_retired_key_whose_gateway_has_a_retired_secret() {
    for expects_peers in [false, true] {
        check_flow_under_retired_secret(expects_peers);
    }
}

fn check_flow_under_retired_secret(expects_peers: bool) {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.expects_peers = expects_peers;
    set_keys(&mut cluster, &[20], 2);
    let current_keys = cluster.settings.keys.clone();
    set_keys(&mut cluster, &[10], 1);
    let keys = &mut cluster.settings.keys;
    let next_secret = std::mem::replace(&mut keys.cluster_secret, Secret([9; 32]));
    keys.standby_secret = Some(StandbySecret::Next(next_secret));
    let [stale] = cluster.add_gateways();
    cluster.settings.keys = current_keys;
    let flow = open_inbound_flow(&mut cluster);
    cluster.add_gateways::<2>();
    cluster.run_for(10 * SECOND);
    assert!(get_cause(&cluster, stale).is_some());
    assert_eq!(get_backup_key_id(&mut cluster, flow.acceptor), KeyId(2));
    cluster.kill(stale);
    exchange_all(&mut cluster, &[flow]);
}

/// Reseals a flow under a wrong key 2 during a partition, and kills that gateway 10 s after it heals.
/// The other gateway then has `cluster_keys`, and seals with the last.
fn check_idle_flow_after_key_conflict(standby_secret: Option<StandbySecret>, cluster_keys: &[u8]) {
    let mut cluster = TestCluster::new();
    cluster.settings.keys.standby_secret = standby_secret;
    set_keys(&mut cluster, &[10], 1);
    let [older] = cluster.add_gateways();
    cluster.run_for(10 * SECOND);
    let [younger] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.run_for(EVERY_TIMEOUT);
    let cuts =
        [(younger, older), (older, younger)].map(|(left, right)| cluster.cut_link(left, right));
    cluster.run_for(10 * SECOND);
    set_keys(&mut cluster, &[10, 21], 2);
    reload_gateway(&mut cluster, younger);
    cluster.run_for(10 * SECOND);
    set_keys(&mut cluster, cluster_keys, cluster_keys.len() as u16);
    reload_gateway(&mut cluster, older);
    for cut in cuts {
        cluster.network.remove_rule(cut);
    }
    cluster.run_for(10 * SECOND);
    assert!(get_cause(&cluster, younger).is_some());
    assert_eq!(get_cause(&cluster, older), None);

    cluster.kill(younger);
    cluster.update_membership();
    cluster.restart_gateway(older);
    cluster.send(flow.opener, b"request");
    cluster.run_for(EVERY_TIMEOUT);
    let received = &cluster.get_flow(flow.acceptor).received;
    assert!(
        received.ends_with(b"request"),
        "the flow was lost with its key"
    );
}

/// Moves `gateway` from key 1 to key 2 in the first `phase_count` phases of a rotation.
fn rotate_keys(cluster: &mut TestCluster, gateway: ProcessId, phase_count: usize) {
    let phases = [(&[10, 20][..], 1), (&[10, 20], 2), (&[20], 2)];
    for (keys, sealing_key_id) in phases.into_iter().take(phase_count) {
        cluster.run_for(10 * SECOND);
        set_keys(cluster, keys, sealing_key_id);
        assert_eq!(check_keys_in_use(cluster, gateway), Ok(()));
        reload_gateway(cluster, gateway);
    }
    cluster.run_for(10 * SECOND);
}

/// Restarts `gateways` with only key 1. They confirm each other before `endpoint` reaches them.
fn restart_with_old_key(
    cluster: &mut TestCluster,
    gateways: [ProcessId; 2],
    endpoint: ProcessId,
) -> [ProcessId; 2] {
    let current_keys = cluster.settings.keys.clone();
    set_keys(cluster, &[10], 1);
    let cuts = gateways.map(|id| cluster.cut_link(endpoint, id));
    let gateways = gateways.map(|id| cluster.restart_gateway(id));
    cluster.run_for(10 * SECOND);
    for cut in cuts {
        cluster.network.remove_rule(cut);
    }
    cluster.run_for(10 * SECOND);
    cluster.settings.keys = current_keys;
    gateways
}

/// Opens flows through `stale`, kills those gateways, and checks that `current` continues the flows.
fn check_flows_outlive_gateways(
    cluster: &mut TestCluster,
    router: &Router,
    stale: [ProcessId; 2],
    current: ProcessId,
) {
    let device = cluster.add_device();
    router.route_all(cluster.get_address(stale[0]));
    let flows = open_flows(cluster, device, SERVICE, FLOW_COUNT);
    cluster.run_for(10 * SECOND);
    stale.into_iter().for_each(|id| drop(cluster.kill(id)));
    router.route_all(cluster.get_address(current));
    exchange_all(cluster, &flows);
}

#[test]
fn two_gateways_that_missed_a_rotation_do_not_outvote_the_endpoints() {
    for is_partition in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.expects_peers = true;
        set_keys(&mut cluster, &[10], 1);
        let [first, second, mut current] = cluster.add_gateways();
        let router = Router::install(&mut cluster, current);
        let flow = open_inbound_flow(&mut cluster);
        let (backend, mut stale) = (flow.acceptor.process, [first, second]);
        cluster.run_for(EVERY_TIMEOUT);
        if is_partition {
            let cuts = Vec::from_iter(
                (stale.into_iter())
                    .flat_map(|id| [(id, current), (current, id), (id, backend), (backend, id)])
                    .map(|(sender, receiver)| cluster.cut_link(sender, receiver)),
            );
            rotate_keys(&mut cluster, current, 3);
            for cut in cuts {
                cluster.network.remove_rule(cut);
            }
        } else {
            stale.into_iter().for_each(|id| drop(cluster.kill(id)));
            cluster.update_membership();
            rotate_keys(&mut cluster, current, 3);
            cluster.kill(current);
            stale = restart_with_old_key(&mut cluster, stale, backend);
            current = cluster.restart_gateway(current);
        }
        cluster.run_for(EVERY_TIMEOUT);
        let conflict = Some(UnreadyCause::KeyConflict(KeyConflict::Retired(KeyId(1))));
        let causes = [stale[0], stale[1], current].map(|id| get_cause(&cluster, id));
        assert_eq!(causes, [conflict, conflict, None]);
        assert_eq!(check_keys_in_use(&cluster, stale[0]), Ok(()));
        check_flows_outlive_gateways(&mut cluster, &router, stale, current);
        exchange_all(&mut cluster, &[flow]);
    }
}

#[test]
fn two_gateways_with_an_old_key_file_are_unready_without_a_current_peer() {
    for (phase_count, expected) in [
        (2, KeyConflict::Missing(KeyId(2))),
        (3, KeyConflict::Retired(KeyId(1))),
    ] {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.expects_peers = true;
        set_keys(&mut cluster, &[10], 1);
        let [first, second, current] = cluster.add_gateways();
        let flow = open_inbound_flow(&mut cluster);
        cluster.kill(first);
        cluster.kill(second);
        cluster.update_membership();
        rotate_keys(&mut cluster, current, phase_count);
        cluster.kill(current);
        let stale = restart_with_old_key(&mut cluster, [first, second], flow.acceptor.process);
        let causes = stale.map(|id| get_cause(&cluster, id));
        assert_eq!(causes, [Some(UnreadyCause::KeyConflict(expected)); 2]);

        stale
            .into_iter()
            .for_each(|id| reload_gateway(&mut cluster, id));
        cluster.run_for(3 * SECOND);
        assert_eq!(stale.map(|id| get_cause(&cluster, id)), [None; 2]);
        exchange_all(&mut cluster, &[flow]);
    }
}

/// The newcomer has no `peers`, so it becomes a witness and announces its key to the endpoint.
#[test]
fn gateway_with_an_unrelated_newer_key_does_not_withdraw_the_cluster() {
    for has_flow in [false, true] {
        let mut cluster = TestCluster::new();
        set_keys(&mut cluster, &[10], 1);
        let gateways = cluster.add_gateways::<2>();
        let backend = match has_flow {
            true => open_inbound_flow(&mut cluster).acceptor.process,
            false => cluster.add_backend(1),
        };
        cluster.run_for(10 * SECOND);
        set_keys(&mut cluster, &[30], 3);
        cluster.has_membership = false;
        cluster.add_gateways::<1>();
        cluster.has_membership = true;
        cluster.update_membership();
        for _ in 0..10 {
            if has_flow {
                // The backend's lease lapses, and it then remembers only the newcomer's key.
                let cuts = gateways.map(|id| cluster.cut_link(backend, id));
                cluster.run_for(10 * SECOND);
                for cut in cuts {
                    cluster.network.remove_rule(cut);
                }
            }
            cluster.run_for(20 * SECOND);
            assert_eq!(gateways.map(|id| get_cause(&cluster, id)), [None; 2]);
        }
    }
}

#[test]
fn cluster_returns_to_an_older_key_file_once_most_endpoints_have_restarted() {
    let mut cluster = TestCluster::new();
    set_keys(&mut cluster, &[20], 2);
    let gateways = cluster.add_gateways::<2>();
    let [restarted, remaining] = [1, 2].map(|id| cluster.add_backend(id));
    cluster.run_for(10 * SECOND);
    gateways.into_iter().for_each(|id| drop(cluster.kill(id)));
    cluster.kill(restarted);
    let gateways = restart_with_old_key(&mut cluster, gateways, remaining);
    assert!(gateways.iter().all(|&id| get_cause(&cluster, id).is_some()));
    cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    assert_eq!(gateways.map(|id| get_cause(&cluster, id)), [None; 2]);
}

#[test]
fn endpoint_with_a_credential_for_a_new_cluster_does_not_withdraw_it() {
    for gateway_count in [1, 3] {
        let mut cluster = TestCluster::new();
        set_keys(&mut cluster, &[20], 2);
        let gateways = Vec::from_iter((0..gateway_count).flat_map(|_| cluster.add_gateways::<1>()));
        let backend = cluster.add_backend(1);
        cluster.run_for(10 * SECOND);
        gateways.iter().for_each(|&id| drop(cluster.kill(id)));
        set_keys(&mut cluster, &[11], 1);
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

/// The gateway at first seals with key 1, because its only peer lacks key 2.
#[test]
fn gateway_with_the_active_key_stays_ready_beside_one_that_missed_the_rotation() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.expects_peers = true;
    set_keys(&mut cluster, &[20], 2);
    let [first, second] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.run_for(10 * SECOND);
    cluster.kill(first);
    cluster.kill(second);
    let cuts = [first, second].map(|id| cluster.cut_link(flow.acceptor.process, id));
    set_keys(&mut cluster, &[10], 1);
    let stale = cluster.restart_gateway(first);
    set_keys(&mut cluster, &[10, 20], 2);
    let current = cluster.restart_gateway(second);
    cluster.run_for(10 * SECOND);
    for cut in cuts {
        cluster.network.remove_rule(cut);
    }
    cluster.run_for(10 * SECOND);
    for _ in 0..130 {
        assert_eq!(get_cause(&cluster, current), None);
        assert!(get_cause(&cluster, stale).is_some());
        cluster.run_for(SECOND);
    }
    exchange_all(&mut cluster, &[flow]);
}

#[test]
fn flows_outlive_a_majority_of_gateways_that_missed_an_activation() {
    check_flow_of_stale_majority(&[10, 20]);
}

#[test]
#[should_panic(expected = "the flow was lost with its key")]
fn known_issue_flows_outlive_a_majority_of_gateways_and_endpoints_with_a_retired_key() {
    check_flow_of_stale_majority(&[20]);
}

/// Opens a flow through two gateways with key 1, and kills them after a third has joined with
/// `current_keys`. The backend starts with the two, so it has never known key 2.
fn check_flow_of_stale_majority(current_keys: &[u8]) {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.expects_peers = true;
    set_keys(&mut cluster, &[10], 1);
    let stale = cluster.add_gateways::<2>();
    let flow = open_inbound_flow(&mut cluster);
    set_keys(&mut cluster, current_keys, 2);
    cluster.add_gateways::<1>();
    cluster.run_for(EVERY_TIMEOUT);
    stale.into_iter().for_each(|id| drop(cluster.kill(id)));
    // The device may know no other gateway.
    cluster.restart_gateway(stale[0]);
    cluster.send(flow.opener, b"request");
    cluster.run_for(20 * SECOND);
    let received = &cluster.get_flow(flow.acceptor).received;
    assert!(
        received.ends_with(b"request"),
        "the flow was lost with its key"
    );
}
