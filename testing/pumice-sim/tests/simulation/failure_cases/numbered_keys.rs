//! Wrong key files cost no flow whose backups version 0.3 has sealed under a numbered key.

use pumice_gateway::{ClusterKeys, KeyInUse, Secret};
use pumice_sim::{Connection, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::KeyId;

use super::key_rotation::{get_key_id, reseal_under_numbered_key};
use crate::fixtures::*;

/// The files with other bytes for key 1, with only a later key, and without a numbered key.
fn list_wrong_files(keys: &ClusterKeys) -> [ClusterKeys; 3] {
    [Some(KeyId(1)), Some(KeyId(2)), None].map(|key_id| ClusterKeys {
        numbered_keys: (key_id.into_iter().map(|id| (id, Secret([7; 32])))).collect(),
        numbered_key_id: key_id,
        ..keys.clone()
    })
}

/// Opens a flow between two inside endpoints, each of which has its backup under key 1.
fn open_numbered_flow(cluster: &mut TestCluster, gateway: ProcessId) -> Connection {
    cluster.add_backend(1);
    let client = cluster.add_client(2);
    cluster.wait_until_ready();
    let flow = cluster.connect(client, SERVICE);
    cluster.exchange(flow.opener, flow.acceptor);
    for end in [flow.opener, flow.acceptor] {
        reseal_under_numbered_key(cluster, gateway, end);
    }
    cluster.run_for(5 * SECOND);
    for end in [flow.opener, flow.acceptor] {
        assert_eq!(get_key_id(cluster, end), KeyId(1));
    }
    flow
}

/// A cluster that lacks the key's id altogether has retired it, and resets the flow.
#[test]
fn gateways_with_a_wrong_numbered_key_reset_nothing_while_they_are_the_whole_cluster() {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<2>();
    let flow = open_numbered_flow(&mut cluster, gateways[0]);
    gateways.into_iter().for_each(|id| drop(cluster.kill(id)));
    let [wrong_keys, ..] = list_wrong_files(&cluster.settings.keys);
    let keys = std::mem::replace(&mut cluster.settings.keys, wrong_keys);
    for id in gateways {
        cluster.restart_gateway(id);
    }
    cluster.wait_until_ready();
    cluster.send(flow.opener, b"late");
    cluster.run_for(10 * SECOND);
    let received = &cluster.get_flow(flow.acceptor).received;
    assert!(!received.ends_with(b"late"), "a wrong key opened a backup");

    cluster.settings.keys = keys;
    cluster.reload_gateways();
    cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received.ends_with(b"late"));
    assert_no_reset(&cluster);
}

#[test]
fn flow_passes_a_gateway_with_a_wrong_numbered_key_and_outlives_its_peers() {
    for wrong_keys in list_wrong_files(&TestCluster::new().settings.keys) {
        for peer_count in [1, 2] {
            println!("{:?} peer_count={peer_count}", wrong_keys.numbered_key_id);
            let mut cluster = TestCluster::new();
            let peers = Vec::from_iter((0..peer_count).flat_map(|_| cluster.add_gateways::<1>()));
            let router = Router::install(&mut cluster, peers[0]);
            let flow = open_numbered_flow(&mut cluster, peers[0]);
            let keys = std::mem::replace(&mut cluster.settings.keys, wrong_keys.clone());
            let [wrong] = cluster.add_gateways();
            cluster.wait_until_ready();
            router.route_all(cluster.get_address(wrong));
            exchange_all(&mut cluster, &[flow]);

            cluster.settings.keys = keys;
            cluster.reload_gateway(wrong);
            peers.into_iter().for_each(|id| drop(cluster.kill(id)));
            exchange_all(&mut cluster, &[flow]);
            assert_no_reset(&cluster);
        }
    }
}

#[test]
fn reload_neither_replaces_nor_drops_a_numbered_key_in_use() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    open_numbered_flow(&mut cluster, gateway);
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    for wrong_keys in list_wrong_files(&cluster.settings.keys) {
        let result = controller
            .inspect()
            .check_keys_in_use(cluster.read_clock(gateway), &wrong_keys);
        assert!(matches!(result, Err(KeyInUse::Backups(_))), "{result:?}");
    }
}
