//! Each row of the recovery outcome table.

use pumice_gateway::{DropReason, Event, Secret};
use pumice_wire::*;

use crate::fixture::*;

/// The holder's entry in the directory when the packet arrives.
#[derive(Clone, Copy, Debug)]
enum Holder {
    Same,
    /// A successor whose epoch is above or below the record's, at a gateway that knows only it.
    Successor(u64),
    SaidGoodbye,
    LostAddress,
    SuccessorSaidGoodbye,
    Revoked,
    Lapsed,
    NotRegistered,
}

/// How an end answers a query.
#[derive(Clone, Copy, Debug)]
enum Reply {
    /// A query is a failure of the test.
    NotAsked,
    Silent,
    Intact,
    BadSeal,
    /// The backup claims this key id. The gateway has only 1.
    Key(u16),
    Deny(DenyReason),
}

/// What an end receives, other than queries and challenges.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Received {
    Packet,
    Repair,
    Reset(ResetCause),
    Unreachable,
}

fn edit_backup(backup: &[u8], key_id: KeyId, flipped_bits: u8) -> Vec<u8> {
    let contents = Backup(backup).parse().unwrap();
    let mut sealed_record = contents.sealed_record.to_vec();
    sealed_record[0] ^= flipped_bits;
    let contents = BackupContents {
        key_id,
        sealed_record: &sealed_record,
        ..contents
    };
    contents.write(&mut [0; MAX_BACKUP_LENGTH]).0.to_vec()
}

/// A gateway that has never seen the flow, with `holder` in its directory.
fn create_survivor(holder: Holder, backend: &mut Peer) -> Gateway {
    // Version 0.3 has retired key 1, and key 3 is not known yet.
    let mut gateway = Gateway::new(20, |_| {});
    gateway.replace_settings(|settings| {
        settings.keys.numbered_keys = [(KeyId(2), Secret([2; 32]))].into();
        settings.keys.numbered_key_id = Some(KeyId(2));
    });
    match holder {
        Holder::NotRegistered => return gateway,
        Holder::Successor(epoch) => *backend = backend.create_successor(gateway.now, epoch),
        Holder::SuccessorSaidGoodbye => *backend = backend.create_successor(gateway.now, 200),
        _ => {}
    }
    gateway.register(backend);
    match holder {
        Holder::SaidGoodbye | Holder::SuccessorSaidGoodbye => {
            _ = gateway.send_heartbeat(&mut Peer {
                is_goodbye: true,
                ..backend.clone()
            });
        }
        Holder::LostAddress => {
            _ = gateway.register(&mut Peer {
                address: backend.address,
                ..Peer::create_inside(2)
            })
        }
        Holder::Revoked => gateway
            .replace_settings(|settings| settings.revoked_endpoints = [backend.get_id()].into()),
        Holder::Lapsed => _ = gateway.advance(SECOND * 3),
        _ => {}
    }
    gateway
}

/// Sends `packet` from `ends[0]`, lets both ends reply for 2 s, and returns what each received.
fn run_recovery(
    gateway: &mut Gateway,
    flow: &Flow,
    packet: &[u8],
    ends: [(&Peer, Reply); 2],
) -> [Vec<Received>; 2] {
    let mut received = [Vec::new(), Vec::new()];
    let mut outputs = vec![gateway.send_packet(ends[0].0, packet)];
    let end = gateway.now + SECOND * 2;
    while gateway.now < end {
        let output = outputs
            .pop()
            .unwrap_or_else(|| gateway.advance(MILLISECOND * 5));
        for ((peer, reply), received) in ends.into_iter().zip(&mut received) {
            for frame in output.get_frames(peer) {
                let (session_id, peer_id) = (flow.session_id, EndpointId::OUTSIDE);
                match (frame, reply) {
                    (Frame::Query { .. }, Reply::Silent) | (Frame::HeartbeatAck { .. }, _) => {}
                    (Frame::Query { .. }, Reply::Intact) => {
                        outputs.push(gateway.send_backup(peer, &flow.backup))
                    }
                    (Frame::Query { .. }, Reply::BadSeal) => outputs.push(
                        gateway.send_backup(peer, &edit_backup(&flow.backup, DERIVED_KEY_ID, 1)),
                    ),
                    (Frame::Query { .. }, Reply::Key(id)) => outputs
                        .push(gateway.send_backup(peer, &edit_backup(&flow.backup, KeyId(id), 0))),
                    (Frame::Query { .. }, Reply::Deny(reason)) => outputs.push(gateway.send_frame(
                        peer,
                        Frame::Deny {
                            session_id,
                            peer_id,
                            reason,
                        },
                    )),
                    (Frame::Packet { packet }, _)
                        if packet == flow.request[1] || packet == flow.response[1] =>
                    {
                        received.push(Received::Packet)
                    }
                    // The empty record replaces a retired copy, and is the next answer.
                    (Frame::Repair { backup, .. }, Reply::Key(1))
                        if backup.0.len() == BACKUP_OVERHEAD =>
                    {
                        outputs.push(gateway.send_backup(peer, backup.0))
                    }
                    (Frame::Repair { backup, .. }, _) if backup.0 == flow.backup => {
                        received.push(Received::Repair)
                    }
                    (
                        Frame::Reset {
                            cause,
                            session_id: id,
                        },
                        _,
                    ) if id == session_id => received.push(Received::Reset(cause)),
                    (Frame::Unreachable { session_id: id }, _) if id == session_id => {
                        received.push(Received::Unreachable)
                    }
                    (frame, _) => panic!("unexpected {frame:?} to {}", peer.address),
                }
            }
        }
    }
    let gauges = gateway.worker.get_gauges();
    assert_eq!((gauges.recovery_count, gauges.held_bytes), (0, 0));
    received
}

#[test]
fn each_row_has_its_result() {
    use Holder::*;
    use Received::{Packet, Repair, Reset, Unreachable};
    use Reply::*;
    let (unknown, damaged) = (Deny(DenyReason::Unknown), Deny(DenyReason::Damaged));
    let (lost, departed) = (
        Reset(ResetCause::BackupLost),
        Reset(ResetCause::PeerDeparted),
    );
    // The holder, its reply, the sender's reply, what the sender and the holder get, and the mark.
    #[rustfmt::skip]
    let rows: [(_, _, _, &[Received], &[Received], _); _] = [
        (Same, Intact, NotAsked, &[], &[Packet], Event::SessionRecovered),
        (Same, Deny(DenyReason::Closed), NotAsked, &[Reset(ResetCause::Closed)], &[], Event::SessionClosed),
        (Same, damaged, Intact, &[], &[Repair, Packet], Event::BackupRepaired),
        (Same, BadSeal, Intact, &[], &[Repair, Packet], Event::BackupRepaired),
        (Same, Key(1), Intact, &[], &[Repair, Packet], Event::BackupRepaired),
        (Same, damaged, damaged, &[lost], &[lost], Event::BackupLost),
        (Same, BadSeal, BadSeal, &[lost], &[lost], Event::BackupLost),
        (Same, Key(1), Key(1), &[lost], &[lost], Event::BackupLost),
        (Same, damaged, Silent, &[Unreachable], &[], Event::QueryTimedOut),
        (Same, damaged, Key(3), &[Unreachable], &[], Event::KeyNotKnownYet),
        (Same, unknown, Intact, &[Reset(ResetCause::Denied)], &[], Event::SessionDenied),
        (Same, unknown, Silent, &[Unreachable], &[], Event::QueryTimedOut),
        (Successor(101), unknown, Intact, &[departed], &[], Event::PeerDeparted),
        (Successor(101), unknown, damaged, &[departed], &[], Event::PeerDeparted),
        // Equal epochs are ordered by their incarnations.
        (Successor(100), unknown, Intact, &[departed], &[], Event::PeerDeparted),
        (Successor(99), unknown, Intact, &[Unreachable], &[], Event::DirectoryBehind),
        (SaidGoodbye, NotAsked, Intact, &[departed], &[], Event::PeerDeparted),
        (LostAddress, NotAsked, Intact, &[departed], &[], Event::PeerDeparted),
        (SaidGoodbye, NotAsked, damaged, &[Unreachable], &[], Event::DirectoryBehind),
        (SuccessorSaidGoodbye, NotAsked, Intact, &[Unreachable], &[], Event::DirectoryBehind),
        (Revoked, NotAsked, NotAsked, &[departed], &[], Event::PeerDeparted),
        (Same, Silent, NotAsked, &[Unreachable], &[], Event::QueryTimedOut),
        (Same, Key(3), NotAsked, &[Unreachable], &[], Event::KeyNotKnownYet),
        (Lapsed, NotAsked, NotAsked, &[Unreachable], &[], Event::LeaseLapsed),
        (NotRegistered, NotAsked, NotAsked, &[Unreachable], &[], Event::EndpointUnknown),
    ];
    for row @ (holder, holder_reply, sender_reply, to_sender, to_holder, event) in rows {
        for (mut opener, service) in [
            (Peer::create_device(), SERVICE),
            (Peer::create_device(), SERVICE_IPV6),
            (Peer::create_inside(9), SERVICE),
        ] {
            let (mut first, mut backend) = Gateway::with_backend(|_| {});
            opener.weight = 0;
            let register_opener = |gateway: &mut Gateway| {
                opener
                    .credential
                    .is_some()
                    .then(|| gateway.register(&mut opener.clone()))
            };
            register_opener(&mut first);
            let flow = first.open_flow(&opener, 1, service, &backend);
            let mut gateway = create_survivor(holder, &mut backend);
            register_opener(&mut gateway);
            let ends = [(&opener, sender_reply), (&backend, holder_reply)];
            assert_eq!(
                run_recovery(&mut gateway, &flow, &flow.request[0], ends),
                [to_sender, to_holder],
                "{row:?}"
            );
            assert_eq!(gateway.get_event(event), 1, "{row:?}");
        }
    }
}

#[test]
fn repeated_denials_of_an_aborted_flow_with_a_damaged_copy_cause_no_query() {
    let (mut first, mut backend) = Gateway::with_backend(|_| {});
    let device = Peer::create_device();
    let flow = first.open_flow(&device, 1, SERVICE, &backend);
    let mut gateway = create_survivor(Holder::Same, &mut backend);
    gateway.send_packet(&device, &flow.request[0]);
    for expected_count in [1, 0, 0] {
        for reason in [DenyReason::Damaged, DenyReason::Unknown] {
            let denial = Frame::Deny {
                session_id: flow.session_id,
                peer_id: EndpointId::OUTSIDE,
                reason,
            };
            let output = gateway.send_frame(&backend, denial);
            assert_eq!(output.get_frames(&device).len(), expected_count);
        }
    }
}

#[test]
fn repeated_record_that_is_older_than_the_packet_causes_no_query() {
    let (mut first, mut backend) = Gateway::with_backend(|_| {});
    let mut client = Peer::create_inside(9);
    client.weight = 0;
    first.register(&mut client);
    let flow = first.open_flow(&client, 1, SERVICE, &backend);
    let mut gateway = create_survivor(Holder::Same, &mut backend);
    gateway.register(&mut client);
    let mut packet = flow.request[0].clone();
    AddressCounter(1).write_to_packet(&mut packet, true);
    gateway.send_packet(&client, &packet);
    let denial = Frame::Deny {
        session_id: flow.session_id,
        peer_id: EndpointId::OUTSIDE,
        reason: DenyReason::Unknown,
    };
    let output = gateway.send_frame(&backend, denial);
    assert_eq!(output.get_frames(&client).len(), 1);
    let output = gateway.send_backup(&backend, &flow.backup);
    assert_eq!(output.get_frames(&client).len(), 0);
    gateway.advance(SECOND * 2);
    assert_eq!(gateway.worker.get_gauges().recovery_count, 0);
}

#[test]
fn sender_is_the_holder_toward_the_outside() {
    let rows: [(_, &[Received], &[Received]); _] = [
        (Reply::Intact, &[], &[Received::Packet]),
        (
            Reply::BadSeal,
            &[Received::Reset(ResetCause::BackupLost)],
            &[],
        ),
        (Reply::Deny(DenyReason::Unknown), &[], &[]),
    ];
    for (reply, to_client, to_server) in rows {
        let ((mut gateway, client), server) =
            (Gateway::with_backend(|_| {}), Peer::create_server());
        let flow = gateway.open_flow(&client, 1, SERVER, &server);
        gateway.worker.clear_cache();
        let ends = [(&client, reply), (&server, Reply::NotAsked)];
        assert_eq!(
            run_recovery(&mut gateway, &flow, &flow.request[0], ends),
            [to_client, to_server],
            "{reply:?}"
        );
    }
}

fn open_inbound_flow() -> (Gateway, Peer, Peer, Flow) {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let flow = gateway.open_flow(&device, 1, SERVICE, &backend);
    (gateway, device, backend, flow)
}

#[test]
fn directory_rows_apply_to_cache_hits() {
    let (mut gateway, device, backend, flow) = open_inbound_flow();
    gateway.advance(SECOND * 3);
    let ends = [(&device, Reply::NotAsked), (&backend, Reply::NotAsked)];
    assert_eq!(
        run_recovery(&mut gateway, &flow, &flow.request[0], ends),
        [&[Received::Unreachable][..], &[]]
    );

    let mut successor = backend.create_successor(gateway.now, 101);
    gateway.register(&mut successor);
    let ends = [
        (&device, Reply::Intact),
        (&successor, Reply::Deny(DenyReason::Unknown)),
    ];
    let expected = [&[Received::Reset(ResetCause::PeerDeparted)][..], &[]];
    assert_eq!(
        run_recovery(&mut gateway, &flow, &flow.request[0], ends),
        expected
    );
    assert_eq!(gateway.get_event(Event::StaleIncarnation), 1);
}

#[test]
fn holder_with_a_lower_epoch_than_the_record_resets_nothing_and_keeps_its_epoch() {
    let (_, device, mut backend, flow) = open_inbound_flow();
    let mut gateway = create_survivor(Holder::Successor(5), &mut backend);
    let ends = [
        (&device, Reply::Intact),
        (&backend, Reply::Deny(DenyReason::Unknown)),
    ];
    let expected = [&[Received::Unreachable][..], &[]];
    assert_eq!(
        run_recovery(&mut gateway, &flow, &flow.request[0], ends),
        expected
    );
    assert_eq!(
        gateway.send_heartbeat(&mut backend).verdict,
        Verdict::Accepted
    );
}

#[test]
fn rst_is_never_answered() {
    for reply in [Reply::Silent, Reply::Deny(DenyReason::Closed)] {
        let (mut gateway, device, backend, flow) = open_inbound_flow();
        gateway.worker.clear_cache();
        let tuple = Packet::parse(&flow.request[0]).unwrap().tuple;
        let packet = create_packet(tuple, TcpFlags::RST, backend.get_id(), flow.session_id, &[]);
        let ends = [(&device, Reply::NotAsked), (&backend, reply)];
        assert_eq!(run_recovery(&mut gateway, &flow, &packet, ends), [[], []]);
    }
}

#[test]
fn both_directions_share_one_query_and_duplicates_change_nothing() {
    let (mut gateway, device, backend, flow) = open_inbound_flow();
    gateway.worker.clear_cache();
    let query = Frame::Query {
        session_id: flow.session_id,
    };
    assert_eq!(
        gateway
            .send_packet(&device, &flow.request[0])
            .get_only_frame(&backend),
        query
    );
    assert_eq!(
        gateway.send_packet(&backend, &flow.response[0]),
        Output::default()
    );
    let output = gateway.send_backup(&backend, &flow.backup);
    assert_eq!(
        output.get_frames(&backend),
        [Frame::Packet {
            packet: &flow.request[1]
        }]
    );
    assert_eq!(
        output.get_frames(&device),
        [Frame::Packet {
            packet: &flow.response[1]
        }]
    );
    assert_eq!(
        gateway.send_backup(&backend, &flow.backup),
        Output::default()
    );
    assert_eq!(gateway.worker.get_gauges().cached_flow_count, 1);
    assert_eq!(gateway.worker.get_recovery_latency().len(), 2);
}

#[test]
fn backup_ahead_of_a_packet_saves_the_query() {
    let (mut gateway, device, backend, flow) = open_inbound_flow();
    gateway.worker.clear_cache();
    gateway.send_backup(&device, &flow.backup);
    let expected = Frame::Packet {
        packet: &flow.request[1],
    };
    assert_eq!(
        gateway
            .send_packet(&device, &flow.request[0])
            .get_only_frame(&backend),
        expected
    );
}

#[test]
fn denial_resets_the_other_end_only_if_it_comes_from_an_end() {
    for is_cached in [true, false] {
        for (denier, is_reset) in [
            (Peer::create_device(), true),
            (Peer::create_outside(501), false),
        ] {
            let (mut gateway, _, backend, flow) = open_inbound_flow();
            if !is_cached {
                gateway.worker.clear_cache();
            }
            let session_id = flow.session_id;
            let denial = Frame::Deny {
                session_id,
                peer_id: backend.get_id(),
                reason: DenyReason::Unknown,
            };
            let mut output = gateway.send_frame(&denier, denial);
            if output.get_frames(&backend) == [Frame::Query { session_id }] {
                output = gateway.send_backup(&backend, &flow.backup);
            }
            let reset = is_reset.then_some(Frame::Reset {
                session_id,
                cause: ResetCause::Denied,
            });
            assert_eq!(output.get_frames(&backend), reset.as_slice());
            assert_eq!(gateway.get_event(Event::SegmentDenied), u64::from(is_reset));
        }
    }
}

#[test]
fn packet_that_does_not_match_its_record_is_dropped() {
    for is_cached in [true, false] {
        let (mut gateway, device, backend, flow) = open_inbound_flow();
        let mut tuple = Packet::parse(&flow.request[0]).unwrap().tuple;
        tuple.source.port += 1;
        let other_tuple =
            create_packet(tuple, TcpFlags::ACK, backend.get_id(), flow.session_id, &[]);
        for (sender, packet) in [
            (&Peer::create_outside(501), &flow.request[0]),
            (&device, &other_tuple),
            (&device, &flow.response[0]),
        ] {
            if !is_cached {
                gateway.worker.clear_cache();
            }
            gateway.send_packet(sender, packet);
            gateway.send_backup(&backend, &flow.backup);
            gateway.advance(MILLISECOND * 100);
        }
        assert_eq!(gateway.get_event(Event::PacketForwarded), 0);
        assert!(gateway.get_drop(DropReason::RecordMismatch) >= 2);
    }
}

#[test]
fn flows_outlive_their_service_and_are_resealed_under_a_new_key() {
    let (mut gateway, device, mut backend, flow) = open_inbound_flow();
    gateway.replace_settings(|settings| {
        settings.services.clear();
        settings.keys.add_secret(|| Secret([2; 32]));
        settings.keys.activate_secret();
    });
    let claims = backend.credential.take().unwrap().claims;
    backend.credential = Some(pumice_gateway::issue_credential(&Secret([2; 32]), claims));
    gateway.register(&mut backend);
    let output = gateway.send_frame(
        &backend,
        Frame::Reseal {
            backup: Backup(&flow.backup),
        },
    );
    let Frame::Repair { backup, .. } = output.get_only_frame(&backend) else {
        panic!("{output:?}")
    };
    assert_eq!(
        backup.parse().unwrap().get_key(),
        gateway.controller.inspect().list_backup_keys()[0]
    );

    gateway.replace_settings(|settings| settings.keys.retire_outdated_keys());
    gateway.worker.clear_cache();
    gateway.send_packet(&device, &flow.request[0]);
    let expected = Frame::Packet {
        packet: &flow.request[1],
    };
    assert_eq!(
        gateway
            .send_backup(&backend, backup.0)
            .get_only_frame(&backend),
        expected
    );
}
