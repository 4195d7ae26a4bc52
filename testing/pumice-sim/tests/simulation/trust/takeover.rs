//! An attacker who has seen everything but the handshake tries to move a flow to its own address.

use pumice_gateway::{DropReason, Event};
use pumice_sim::{Connection, Datagram, Nat, NatKind, ProcessId, SECOND, TestCluster};
use pumice_wire::{AddressClaim, AddressCounter, Backup, EndpointId, Frame, Nonce};

use super::{UNKNOWN_ADDRESS, copy_backup, count_bytes_to};
use crate::fixtures::*;

/// A flow whose device has migrated once, and the challenge that a copy of its segment has drawn for the attacker.
fn draw_challenge() -> (TestCluster, ProcessId, Connection, AddressClaim) {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let mut segment = cluster.craft_next_sent(connection.opener);
    (cluster.nats).push(Nat::new(
        NatKind::FullCone,
        segment.source,
        [10, 7, 0, 1].into(),
    ));
    exchange_all(&mut cluster, &[connection]);
    segment.source = UNKNOWN_ADDRESS;
    let datagram = segment.build_datagram(&[]);
    let sent_bytes = datagram.bytes.len();
    cluster.inject(0, datagram);
    cluster.run_for(SECOND);
    assert!(count_bytes_to(&cluster, UNKNOWN_ADDRESS) <= sent_bytes);
    let datagrams = cluster
        .network
        .sent
        .iter()
        .filter(|(_, datagram)| datagram.destination == UNKNOWN_ADDRESS);
    let frames = Vec::from_iter(datagrams.flat_map(|(_, datagram)| datagram.iter_frames()));
    let [
        Frame::AddressChallenge {
            session_id, cookie, ..
        },
    ] = frames[..]
    else {
        panic!("expected one challenge, found {frames:?}");
    };
    let claim = AddressClaim {
        session_id,
        holder_id: EndpointId(1),
        address_counter: AddressCounter(9),
        cookie,
    };
    (cluster, gateway, connection, claim)
}

/// A challenge with the attacker's cookie, for a segment that follows the device's one migration.
fn build_challenge(claim: AddressClaim) -> Frame<'static> {
    Frame::AddressChallenge {
        session_id: claim.session_id,
        segment_counter: AddressCounter(1),
        record_counter: claim.address_counter,
        cookie: claim.cookie,
        needs_signature: pumice_wire::codec::Suffix(true),
    }
}

fn list_proofs(cluster: &TestCluster) -> Vec<Datagram> {
    let datagrams = cluster
        .network
        .sent
        .iter()
        .map(|(_, datagram)| datagram.clone());
    datagrams
        .filter(|datagram| {
            datagram
                .iter_frames()
                .any(|frame| matches!(frame, Frame::AddressProof { .. }))
        })
        .collect()
}

#[track_caller]
fn assert_device_keeps_flow(cluster: &mut TestCluster, gateway: ProcessId, connection: Connection) {
    cluster.run_for(SECOND);
    clear_caches(cluster, gateway);
    assert!(transfer_all(cluster, vec![(connection.acceptor, connection.opener)]) < SECOND / 100);
    let leak_count = count_frames(cluster, |datagram, frame| {
        datagram.destination == UNKNOWN_ADDRESS && matches!(frame, Frame::Packet { .. })
    });
    assert_eq!(leak_count, 0);
}

#[test]
fn forged_and_replayed_proofs_move_nothing() {
    let (mut cluster, gateway, connection, claim) = draw_challenge();
    for proof in list_proofs(&cluster) {
        cluster.inject(
            0,
            Datagram {
                source: UNKNOWN_ADDRESS,
                ..proof
            },
        );
    }
    let (backup, destination) = (
        copy_backup(&mut cluster, connection.opener),
        cluster.get_address(gateway),
    );
    for (address, backup) in [
        (None, &backup[..]),
        (None, &[]),
        (Some(UNKNOWN_ADDRESS), &backup),
    ] {
        let frame = Frame::AddressProof {
            claim,
            tag: Nonce(0).compute_proof_tag(&claim),
            address,
            backup: Backup(backup),
            signature: &[],
        };
        cluster.inject(0, Datagram::from_frame(UNKNOWN_ADDRESS, destination, frame));
    }
    assert_device_keeps_flow(&mut cluster, gateway, connection);
    let counters = cluster.sum_counters();
    assert_eq!(counters.get_event(Event::SessionMigrated), 1);
    assert_eq!(counters.get_drop(DropReason::InvalidAddressProof), 3);
}

#[test]
fn device_proves_nothing_to_an_unknown_sender() {
    let (mut cluster, gateway, connection, claim) = draw_challenge();
    let device = cluster.get_address(connection.opener.process);
    cluster.inject(
        0,
        Datagram::from_frame(UNKNOWN_ADDRESS, device, build_challenge(claim)),
    );
    assert_device_keeps_flow(&mut cluster, gateway, connection);
    assert_eq!(list_proofs(&cluster).len(), 1);
}

/// An attacker that forwards both the challenge and the proof looks like a NAT, until the device is seen again.
#[test]
fn device_undoes_a_forwarded_proof_by_itself() {
    let (mut cluster, gateway, connection, claim) = draw_challenge();
    // The gateway drops the attacker's copy of the segment, which a proof would release.
    cluster.run_for(SECOND);
    let (source, device) = (
        cluster.get_address(gateway),
        cluster.get_address(connection.opener.process),
    );
    cluster.inject(
        0,
        Datagram::from_frame(source, device, build_challenge(claim)),
    );
    cluster.wait_until(|cluster| list_proofs(cluster).len() == 2);
    let proof = list_proofs(&cluster).pop().unwrap();
    cluster.inject(
        0,
        Datagram::from_frame(UNKNOWN_ADDRESS, source, proof.iter_frames().next().unwrap()),
    );
    assert_device_keeps_flow(&mut cluster, gateway, connection);
}

#[test]
fn only_the_holder_can_report_a_path_failure() {
    let (mut cluster, gateway, connection, _) = draw_challenge();
    let (gateway, backup) = (
        cluster.get_address(gateway),
        copy_backup(&mut cluster, connection.acceptor),
    );
    let frame = Frame::PathFailure {
        gateway,
        backup: Backup(&backup),
    };
    cluster.inject(0, Datagram::from_frame(UNKNOWN_ADDRESS, gateway, frame));
    cluster.run_for(SECOND);
    assert_eq!(
        cluster.sum_counters().get_drop(DropReason::Unauthenticated),
        1
    );
    assert_eq!(
        count_frames(&cluster, |_, frame| matches!(
            frame,
            Frame::Unreachable { .. }
        )),
        0
    );
}

#[test]
fn flow_cannot_migrate_to_a_source_that_its_service_excludes() {
    let mut cluster = TestCluster::new();
    cluster.settings.services[0].allowed_sources = Some(vec!["10.2.0.0/16".parse().unwrap()]);
    let [_] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let address = cluster.get_address(connection.opener.process);
    (cluster.nats).push(Nat::new(NatKind::FullCone, address, [10, 7, 0, 1].into()));
    let expected = cluster.get_flow(connection.acceptor).received.clone();
    cluster.send(connection.opener, b"request");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_flow(connection.acceptor).received, expected);
    assert!(
        (1..30).contains(
            &cluster
                .sum_counters()
                .get_drop(DropReason::SourceNotAllowed)
        )
    );
    cluster.nats.clear();
    cluster.wait_until(|cluster| {
        cluster
            .get_flow(connection.acceptor)
            .received
            .ends_with(b"request")
    });
}
