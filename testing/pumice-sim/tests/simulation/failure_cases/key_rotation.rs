//! A rotation of the cluster secret moves every backup to the new key, whatever the order of its steps.

use pumice_gateway::{EndpointCoverage, KeyInUse, RotationBlocker};
use pumice_sim::{Datagram, End, FilterAction, ProcessId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{Backup, DERIVED_KEY_ID, Frame, KeyId, Signer};

use crate::fixtures::*;

fn find_blockers(
    cluster: &TestCluster,
    gateway: ProcessId,
    endpoint_count: u32,
) -> Vec<RotationBlocker> {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    let reports = controller
        .inspect()
        .get_key_reports(cluster.read_clock(gateway));
    reports.find_retirement_blockers(
        &cluster.settings.keys,
        1,
        EndpointCoverage::Count(endpoint_count),
    )
}

fn has_reseal(datagram: &Datagram) -> bool {
    (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Reseal { .. }))
}

pub(super) fn get_key_id(cluster: &mut TestCluster, end: End) -> KeyId {
    let key = cluster.update_flow(end, |stack, flow, _| stack.get_agent().get_backup_key(flow));
    key.unwrap().key_id
}

/// Moves the backup of `end` to the numbered key 1, as a gateway of version 0.3 at `gateway` does.
pub(super) fn reseal_under_numbered_key(cluster: &mut TestCluster, gateway: ProcessId, end: End) {
    let keys = cluster.settings.keys.clone();
    let old_backup = cluster.update_flow(end, |stack, flow, _| stack.get_backup(flow).to_vec());
    let (mut contents, mut body, mut buffer) =
        (Backup(&old_backup).parse().unwrap(), [0; _], [0; _]);
    let derived_key = keys
        .cluster_secret
        .derive_backup_secret()
        .derive_sealing_key();
    contents.sealed_record = derived_key
        .open_backup(contents.write_body(&mut body))
        .unwrap();
    contents.key_id = KeyId(1);
    let backup =
        (keys.numbered_keys[&KeyId(1)].derive_sealing_key()).seal_backup(&contents, &mut buffer);
    let agent = cluster.get_endpoint(end.process).unwrap().stack.get_agent();
    let credential = agent.get_config().credential.as_ref().unwrap();
    let signer = Signer {
        endpoint_id: credential.claims.endpoint_id,
        incarnation: agent.get_incarnation(),
        key: credential.gateway_key,
    };
    let addresses = (
        cluster.get_address(gateway),
        cluster.get_address(end.process),
    );
    let frames = [Frame::Repair {
        backup,
        evidence: &[],
    }];
    cluster.inject(
        0,
        Datagram::from_frames(addresses, Default::default(), Some(&signer), &frames),
    );
}

#[test]
fn each_end_of_a_flow_holds_a_backup_under_its_own_credentials_secret() {
    for is_acceptor_first in [false, true] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let (backend, client) = (cluster.add_backend(1), cluster.add_client(2));
        cluster.add_server();
        cluster.wait_until_ready();
        let mut flows =
            Vec::from([SERVICE, SERVER].map(|address| cluster.connect(client, address)));
        cluster.activate_secret();
        let renewed = if is_acceptor_first { backend } else { client };
        cluster.renew_credential(renewed);
        cluster.run_for(10 * SECOND);
        flows.push(cluster.connect(client, SERVICE));
        let ends = Vec::from_iter(flows.iter().flat_map(|flow| [flow.opener, flow.acceptor]));
        for &end in ends.iter().filter(|end| end.process == renewed) {
            assert_current_key(&mut cluster, end);
        }
        cluster.run_for(2 * SECOND);
        let (old_count, old_id) = if is_acceptor_first { (3, 2) } else { (2, 1) };
        let expected = [
            RotationBlocker::OldBackups(old_count),
            RotationBlocker::OldCredentials([pumice_wire::EndpointId(old_id)].into()),
        ];
        assert_eq!(find_blockers(&cluster, gateway, 2), expected);

        cluster.renew_credentials();
        cluster.wait_until(|cluster| find_blockers(cluster, gateway, 2).is_empty());
        cluster.retire_secret();
        cluster.restart_gateway(gateway);
        exchange_all(&mut cluster, &flows);
    }
}

#[test]
fn backup_under_the_previous_secret_blocks_its_retirement_after_the_renewal() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    open_inbound_flow(&mut cluster);
    let rule = cluster.network.add_filter(FilterAction::Drop, has_reseal);
    cluster.activate_secret();
    cluster.renew_credentials();
    cluster.run_for(10 * SECOND);
    let mut retired_keys = cluster.settings.keys.clone();
    retired_keys.retire_outdated_keys();
    let check_reload = |cluster: &TestCluster| {
        let controller = &cluster.get_gateway(gateway).unwrap().controller;
        controller
            .inspect()
            .check_keys_in_use(cluster.read_clock(gateway), &retired_keys)
    };
    assert_eq!(
        find_blockers(&cluster, gateway, 1),
        [RotationBlocker::OldBackups(1)]
    );
    assert_eq!(check_reload(&cluster), Err(KeyInUse::Backups(1)));
    cluster.network.remove_rule(rule);
    cluster.run_for(3 * SECOND);
    assert_eq!(find_blockers(&cluster, gateway, 1), []);
    assert_eq!(check_reload(&cluster), Ok(()));
}

#[test]
fn delayed_frames_do_not_bring_back_the_previous_key() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.rotate_secret();
    let old_datagrams = std::mem::take(&mut cluster.network.sent);
    cluster.rotate_secret();
    for (_, datagram) in old_datagrams {
        cluster.inject(0, datagram);
    }
    cluster.run_for(SECOND / 10);
    assert_current_key(&mut cluster, flow.acceptor);
    cluster.restart_gateway(gateway);
    exchange_all(&mut cluster, &[flow]);
}

#[test]
fn backup_stays_under_its_numbered_key_until_an_activation() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    assert_eq!(get_key_id(&mut cluster, flow.acceptor), DERIVED_KEY_ID);
    reseal_under_numbered_key(&mut cluster, gateway, flow.acceptor);
    let gateway = cluster.restart_gateway(gateway);
    cluster.add_secret();
    cluster.reload_gateways();
    cluster.run_for(10 * SECOND);
    exchange_all(&mut cluster, &[flow]);
    assert_eq!(get_key_id(&mut cluster, flow.acceptor), KeyId(1));

    cluster.settings.keys.activate_secret();
    cluster.reload_gateways();
    cluster.renew_credentials();
    cluster.wait_until(|cluster| find_blockers(cluster, gateway, 1).is_empty());
    cluster.retire_secret();
    assert!(cluster.settings.keys.numbered_keys.is_empty());
    cluster.restart_gateway(gateway);
    exchange_all(&mut cluster, &[flow]);
}

/// The backend's first answer is lost, so its backup is from before the rotation when the SYN is repeated.
#[test]
fn handshake_that_spans_a_rotation_completes() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    let cut = cluster.cut_link(backend, gateway);
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(SECOND / 100);
    assert_eq!(count_flows(&cluster, backend), 1);
    cluster.activate_secret();
    cluster.renew_credentials();
    cluster.retire_secret();
    cluster.network.remove_rule(cut);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_flow(opener).session_id.is_some());
    let flow = cluster.finish_connect(opener);
    cluster.restart_gateway(gateway);
    exchange_all(&mut cluster, &[flow]);
}
