//! Someone has recorded a device's handshake, and so has the nonce, the session id and the device's backup.

use std::net::{IpAddr, SocketAddr};

use pumice_gateway::{FlowEventKind, FlowLogMode};
use pumice_sim::{Connection, Datagram, Nat, NatKind, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::codec::encode;
use pumice_wire::{AddressClaim, AddressCounter, Backup, DeviceKey, EndpointId, Frame, Nonce};

use super::{UNKNOWN_ADDRESS, copy_backup};
use crate::fixtures::*;
use crate::flow_events::{set_log_mode, take_events};

fn iter_frames(cluster: &TestCluster) -> impl Iterator<Item = Frame<'_>> {
    (cluster.network.sent.iter()).flat_map(|(_, datagram)| datagram.iter_frames())
}

/// The signature field of each proof that a device has sent.
fn list_signatures(cluster: &TestCluster) -> Vec<Vec<u8>> {
    let signatures = iter_frames(cluster).filter_map(|frame| match frame {
        Frame::AddressProof {
            signature,
            address: None,
            ..
        } => Some(signature.to_vec()),
        _ => None,
    });
    signatures.collect()
}

fn move_device(cluster: &mut TestCluster, connection: Connection, ip: IpAddr) {
    let address = cluster.get_address(connection.opener.process);
    cluster.nats = vec![Nat::new(NatKind::FullCone, address, ip)];
    assert!(exchange_all(cluster, &[connection]) < SECOND / 10);
}

/// Draws a challenge for `source`, and answers it with the right tag and each kind of wrong signature.
#[track_caller]
fn assert_no_move(
    cluster: &mut TestCluster,
    gateway: ProcessId,
    connection: Connection,
    source: SocketAddr,
) {
    set_log_mode(cluster, gateway, FlowLogMode::Enabled);
    let nonce = iter_frames(cluster).find_map(|frame| match frame {
        Frame::Accept { nonce, .. } if nonce != Nonce(0) => Some(nonce),
        _ => None,
    });
    let (nonce, recorded_signatures) = (nonce.unwrap(), list_signatures(cluster));
    let mut segment = cluster.craft_next_sent(connection.opener);
    segment.source = source;
    cluster.network.sent.clear();
    cluster.inject(0, segment.build_datagram(&[]));
    cluster.run_for(SECOND / 10);
    let claim = iter_frames(cluster).find_map(|frame| match frame {
        Frame::AddressChallenge {
            session_id, cookie, ..
        } => Some(AddressClaim {
            session_id,
            holder_id: EndpointId(1),
            address_counter: AddressCounter(9),
            cookie,
        }),
        _ => None,
    });
    let (claim, backup) = (claim.unwrap(), copy_backup(cluster, connection.opener));
    let own_signature = encode(&DeviceKey::from_seed([1; 32]).sign_claim(nonce, &claim));
    for signature in [Vec::new(), own_signature]
        .iter()
        .chain(&recorded_signatures)
    {
        // Without a backup, the proof passes through the holder.
        for backup in [Backup(&backup), Backup(&[])] {
            let frame = Frame::AddressProof {
                claim,
                tag: nonce.compute_proof_tag(&claim),
                address: None,
                backup,
                signature,
            };
            let datagram = Datagram::from_frame(source, cluster.get_address(gateway), frame);
            cluster.inject(0, datagram);
        }
    }
    cluster.run_for(2 * SECOND);
    let repair_count = count_frames(cluster, |_, frame| matches!(frame, Frame::Repair { .. }));
    assert_eq!(repair_count, 2 * (2 + recorded_signatures.len()));
    assert!(take_events(cluster, gateway, FlowEventKind::Migrated).is_empty());
    clear_caches(cluster, gateway);
    assert!(transfer_all(cluster, vec![(connection.acceptor, connection.opener)]) < SECOND / 100);
    let leak_count = count_frames(cluster, |datagram, frame| {
        datagram.destination == source && matches!(frame, Frame::Packet { .. })
    });
    assert_eq!(leak_count, 0);
}

fn create_flow() -> (TestCluster, ProcessId, Connection) {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    (cluster, gateway, connection)
}

#[test]
fn nonce_moves_no_flow_to_another_network() {
    let (mut cluster, gateway, connection) = create_flow();
    assert_no_move(&mut cluster, gateway, connection, UNKNOWN_ADDRESS);
}

#[test]
fn nonce_and_a_recorded_signature_return_no_flow_to_its_first_network() {
    let (mut cluster, gateway, connection) = create_flow();
    let first_ip = cluster.get_address(connection.opener.process).ip();
    move_device(&mut cluster, connection, [10, 7, 0, 1].into());
    assert_no_move(&mut cluster, gateway, connection, (first_ip, 9999).into());
}

#[test]
fn commitment_outlasts_a_rejected_syn() {
    let mut rejection_count = 0;
    for seed in 0..8 {
        let mut cluster = TestCluster::with_seed(seed);
        let [gateway] = cluster.add_gateways();
        let [_, stopped] = [1, 2].map(|id| cluster.add_backend(id));
        let device = cluster.add_device();
        cluster.wait_until_ready();
        // The gateway does not learn that the backend takes no flows.
        let rule = (cluster.network)
            .add_filter(pumice_sim::FilterAction::Drop, Datagram::is_lease_traffic);
        cluster.update_stack(stopped, |stack, now| stack.reset_flows(now));
        let connection = cluster.connect(device, SERVICE);
        cluster.network.remove_rule(rule);
        cluster.exchange(connection.opener, connection.acceptor);
        rejection_count += count_frames(&cluster, |_, frame| matches!(frame, Frame::Reject { .. }));
        assert_no_move(&mut cluster, gateway, connection, UNKNOWN_ADDRESS);
    }
    assert!(rejection_count > 0);
}

#[test]
fn device_signs_only_for_another_network() {
    let (mut cluster, _, connection) = create_flow();
    move_device(&mut cluster, connection, [10, 7, 0, 1].into());
    cluster.nats[0].clear_mappings();
    assert!(exchange_all(&mut cluster, &[connection]) < SECOND / 10);
    move_device(&mut cluster, connection, [10, 7, 0, 2].into());
    let lengths = Vec::from_iter(list_signatures(&cluster).iter().map(Vec::len));
    assert_eq!(lengths, [112, 0, 112]);
}
