//! Who can change an outside endpoint's gateway list, and for how long.

use std::time::Duration;

use pumice_sim::{SECOND, SERVICE};
use pumice_wire::codec::encode;
use pumice_wire::{GatewayInfo, GatewayState};

use super::*;
use crate::fixtures::*;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// Returns a cluster of one gateway, the address of that gateway and a device that has just started.
fn create_device() -> (TestCluster, SocketAddr, ProcessId) {
    let mut cluster = TestCluster::new();
    cluster.agent_config.list_refresh_interval = Some(REFRESH_INTERVAL);
    let [gateway] = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    let (address, device) = (cluster.get_address(gateway), cluster.add_device());
    (cluster, address, device)
}

/// Runs until `device` sends a `ListRequest` or, unless `is_list`, a `Probe`. Returns its token.
fn wait_for_token(cluster: &mut TestCluster, device: ProcessId, is_list: bool) -> u64 {
    let address = cluster.get_address(device);
    let find_token = |cluster: &TestCluster| {
        let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
        (datagrams.filter(|datagram| datagram.source == address))
            .flat_map(Datagram::iter_frames)
            .find_map(|frame| match frame {
                Frame::Probe { token, .. } if !is_list => Some(token),
                Frame::ListRequest { token, .. } if is_list => Some(token),
                _ => None,
            })
    };
    cluster.wait_until(|cluster| find_token(cluster).is_some());
    find_token(cluster).unwrap()
}

/// A list version with the identifier of the real cluster, which anyone can learn.
fn forge_version(cluster: &TestCluster, hash: u64) -> u64 {
    u64::from(cluster.settings.keys.get_cluster_id()) << 32 | hash & u64::from(u32::MAX)
}

fn encode_forged_entry() -> Vec<u8> {
    encode(&GatewayInfo {
        data_address: UNKNOWN_ADDRESS,
        control_address: UNKNOWN_ADDRESS,
        lane_count: 1,
        state: GatewayState::Ready,
    })
}

/// Injects a list that names only [`UNKNOWN_ADDRESS`].
fn inject_list(
    cluster: &mut TestCluster,
    (source, destination): (SocketAddr, SocketAddr),
    token: u64,
    list_version: u64,
) {
    let entries = &encode_forged_entry();
    let frame = Frame::List {
        token,
        list_version: forge_version(cluster, list_version),
        total_count: 1,
        offset: 0,
        entries,
    };
    cluster.inject(0, Datagram::from_frame(source, destination, frame));
}

fn is_unknown_address_listed(cluster: &TestCluster, device: ProcessId) -> bool {
    cluster
        .get_endpoint(device)
        .unwrap()
        .stack
        .get_status()
        .gateway_count
        > 1
}

/// Runs for `seconds`, while [`UNKNOWN_ADDRESS`] answers every request, each time with a new version.
fn run_with_unknown_sender(cluster: &mut TestCluster, seconds: u64) {
    for step in 0..seconds * 200 {
        cluster.run_for(SECOND / 200);
        for (_, request) in std::mem::take(&mut cluster.network.sent) {
            let (device, list_version) = (request.source, forge_version(cluster, step));
            for frame in request
                .iter_frames()
                .filter(|_| request.destination == UNKNOWN_ADDRESS)
            {
                match frame {
                    Frame::Probe { token, .. } => {
                        let frame = Frame::ProbeReply {
                            token,
                            list_version,
                        };
                        cluster.inject(0, Datagram::from_frame(UNKNOWN_ADDRESS, device, frame));
                    }
                    Frame::ListRequest { token, .. } => {
                        inject_list(cluster, (UNKNOWN_ADDRESS, device), token, list_version)
                    }
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn token_counts_only_for_its_address_its_request_and_its_time() {
    // Whether the token is of a ListRequest, whether the source is the gateway, and the delay.
    for (case, is_accepted) in [
        ((true, true, SECOND), true),
        ((false, true, SECOND), false),
        ((true, false, SECOND), false),
        ((true, true, 4_300_000), false),
    ] {
        let (is_list, is_gateway, delay) = case;
        let (mut cluster, gateway, device) = create_device();
        let token = wait_for_token(&mut cluster, device, is_list);
        cluster.run_for(delay);
        let source = if is_gateway { gateway } else { UNKNOWN_ADDRESS };
        let addresses = (source, cluster.get_address(device));
        inject_list(&mut cluster, addresses, token, 1);
        cluster.run_for(1000);
        let status = cluster.get_endpoint(device).unwrap().stack.get_status();
        let actual = (
            is_unknown_address_listed(&cluster, device),
            status.counters.unauthenticated_count,
        );
        assert_eq!(actual, (is_accepted, u64::from(!is_accepted)), "{case:?}");
    }
}

#[test]
fn seed_replaces_a_forged_list_whose_gateway_keeps_answering() {
    let (mut cluster, gateway, device) = create_device();
    let token = wait_for_token(&mut cluster, device, true);
    cluster.run_for(SECOND);
    let addresses = (gateway, cluster.get_address(device));
    inject_list(&mut cluster, addresses, token, 1);
    run_with_unknown_sender(&mut cluster, 1);
    assert!(is_unknown_address_listed(&cluster, device));

    for _ in 0..10 {
        run_with_unknown_sender(&mut cluster, REFRESH_INTERVAL.as_secs());
        open_flows(&mut cluster, device, SERVICE, 8);
        let is_captured = |datagram: &Datagram, frame: &Frame<'_>| {
            datagram.destination == UNKNOWN_ADDRESS && matches!(frame, Frame::Open { .. })
        };
        assert_eq!(count_frames(&cluster, is_captured), 0);
    }
    assert!(!is_unknown_address_listed(&cluster, device));
}

#[test]
fn seed_replaces_a_forged_list_that_has_the_true_version() {
    let (mut cluster, gateway, device) = create_device();
    let token = wait_for_token(&mut cluster, device, true);
    cluster.run_for(SECOND);
    let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
    let mut versions = datagrams
        .flat_map(Datagram::iter_frames)
        .filter_map(|frame| match frame {
            Frame::List { list_version, .. } => Some(list_version),
            _ => None,
        });
    let (version, addresses) = (
        versions.next().unwrap(),
        (gateway, cluster.get_address(device)),
    );
    drop(versions);
    inject_list(&mut cluster, addresses, token, version);
    cluster.run_for(SECOND);
    assert!(is_unknown_address_listed(&cluster, device));
    let elapsed = cluster.wait_until(|cluster| !is_unknown_address_listed(cluster, device));
    assert!(elapsed < 65 * SECOND, "elapsed = {elapsed} µs");
}

#[test]
fn sender_of_a_captured_segment_supplies_no_list_in_an_outage() {
    let (mut cluster, _, device) = create_device();
    let connection = cluster.connect(device, SERVICE);
    cluster.exchange(connection.opener, connection.acceptor);
    let mut segment = cluster.craft_next_delivered(connection.opener);
    segment.source = UNKNOWN_ADDRESS;
    let gateway = cluster.list_gateways()[0];
    cluster.kill(gateway);
    cluster.send(connection.opener, b"request");
    cluster
        .network
        .add_filter(pumice_sim::FilterAction::Hold, |datagram| {
            datagram.destination == UNKNOWN_ADDRESS
                && (datagram.iter_packets()).any(|packet| packet.payload == b"request")
        });
    for _ in 0..10 {
        cluster.inject(0, segment.build_datagram(b"push"));
        run_with_unknown_sender(&mut cluster, 1);
    }
    assert!(
        cluster.network.held.is_empty(),
        "the sender gets the device's data"
    );
}

/// The sender of a captured segment answers with a list of its own address, and each kind of signature.
#[test]
fn unknown_sender_needs_the_signature_of_the_cluster_over_its_list() {
    let sign_list = |seed: &[u8; 32], version, entries: &[u8]| {
        encode(&pumice_wire::ListSignature::sign_list(
            seed, version, entries,
        ))
    };
    let entry = encode_forged_entry();
    // Whether the key is the cluster's, and the entries that it has signed.
    for (has_cluster_key, signed_entries, is_accepted) in [
        (true, &entry[..], true),
        (true, &entry[1..], false),
        (false, &entry[..], false),
    ] {
        let (mut cluster, _, device) = create_device();
        let connection = cluster.connect(device, SERVICE);
        cluster.exchange(connection.opener, connection.acceptor);
        let mut segment = cluster.craft_next_delivered(connection.opener);
        segment.source = UNKNOWN_ADDRESS;
        let gateway = cluster.list_gateways()[0];
        cluster.kill(gateway);
        let seed = match has_cluster_key {
            true => cluster.settings.keys.hash_secret.derive_list_seed(),
            false => [7; 32],
        };
        let list_version = forge_version(&cluster, 1);
        let entries = &[&entry[..], &sign_list(&seed, list_version, signed_entries)].concat();
        let (address, mut list_count) = (cluster.get_address(device), 0);
        cluster.send(connection.opener, b"request");
        for step in 0..1000 {
            if step % 200 == 0 {
                cluster.inject(0, segment.build_datagram(b"push"));
            }
            cluster.run_for(SECOND / 200);
            let requests = std::mem::take(&mut cluster.network.sent);
            let requests = (requests.iter()).filter(|(_, own)| own.destination == UNKNOWN_ADDRESS);
            for frame in requests.flat_map(|(_, own)| own.iter_frames()) {
                list_count += u32::from(matches!(frame, Frame::ListRequest { .. }));
                let answer = match frame {
                    Frame::Probe { token, .. } => Frame::ProbeReply {
                        token,
                        list_version,
                    },
                    Frame::ListRequest { token, .. } => Frame::List {
                        token,
                        list_version,
                        total_count: 1,
                        offset: 0,
                        entries,
                    },
                    _ => continue,
                };
                cluster.inject(0, Datagram::from_frame(UNKNOWN_ADDRESS, address, answer));
            }
        }
        assert!(list_count > 0);
        let is_carrier = cluster
            .get_endpoint(device)
            .unwrap()
            .stack
            .get_agent()
            .iter_gateways()
            .any(|own| own == UNKNOWN_ADDRESS);
        assert_eq!(
            is_carrier, is_accepted,
            "{has_cluster_key} {signed_entries:?}"
        );
    }
}

/// That is what a device sees of a return to version 0.4.0.
#[test]
fn unsigned_list_of_a_known_gateway_clears_the_key() {
    let (mut cluster, gateway, device) = create_device();
    let has_key = |cluster: &TestCluster| {
        let agent = cluster.get_endpoint(device).unwrap().stack.get_agent();
        agent.get_list_key_id() != pumice_wire::ListKeyId::default()
    };
    let token = wait_for_token(&mut cluster, device, true);
    cluster.run_for(SECOND);
    assert!(has_key(&cluster));
    let addresses = (gateway, cluster.get_address(device));
    inject_list(&mut cluster, addresses, token, 1);
    cluster.run_for(1000);
    assert!(!has_key(&cluster));
}
