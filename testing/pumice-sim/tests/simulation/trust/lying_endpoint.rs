//! An outside endpoint with a flow of its own can harm only that flow.

use pumice_agent::FlowError;
use pumice_gateway::{DropReason, Event};
use pumice_sim::{FilterAction, SECOND, SERVER, SERVICE};
use pumice_wire::{DenyReason, RefuseReason, RejectReason, ResetCause};

use super::*;
use crate::fixtures::*;

#[test]
fn device_cannot_use_its_session_for_another_tuple_or_backend() {
    for is_cached in [true, false] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let (victim, own) = (open_inbound_flow(&mut cluster), cluster.add_device());
        let own = cluster.connect(own, SERVICE);
        let other_backend = cluster.add_backend(2);
        cluster.wait_until_ready();
        let expected_streams =
            [victim, own].map(|flow| cluster.get_flow(flow.acceptor).received.clone());
        let genuine = cluster.craft_next_sent(own.opener);
        let mut segments = [
            genuine.clone(),
            cluster.craft_next_sent(victim.opener),
            cluster.craft_next_sent(victim.acceptor),
            cluster.craft_next_sent(own.acceptor),
        ];
        segments[0].option.endpoint_id = EndpointId(2);
        cluster.network.sent.clear();
        for mut segment in segments {
            if !is_cached {
                clear_caches(&mut cluster, gateway);
            }
            (segment.source, segment.option.session_id) =
                (genuine.source, genuine.option.session_id);
            cluster.inject(0, segment.build_datagram(b"injected"));
            cluster.run_for(SECOND);
        }
        assert_eq!(
            count_frames(&cluster, |_, frame| matches!(frame, Frame::Packet { .. })),
            0
        );
        assert_eq!(
            [victim, own].map(|flow| cluster.get_flow(flow.acceptor).received.clone()),
            expected_streams
        );
        assert_eq!(count_flows(&cluster, other_backend), 0);
        exchange_all(&mut cluster, &[victim]);
    }
}

#[test]
fn gateway_takes_no_backup_with_any_changed_bit() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let backup = copy_backup(&mut cluster, connection.opener);
    let addresses =
        [connection.opener.process, gateway].map(|process| cluster.get_address(process));
    let offer_backup = |cluster: &mut TestCluster, bytes: &[u8]| {
        let frame = Frame::Backup {
            backup: Backup(bytes),
        };
        cluster.inject(0, Datagram::from_frame(addresses[0], addresses[1], frame));
        cluster.run_for(1);
        count_cached_flows(cluster)
    };
    clear_caches(&mut cluster, gateway);
    let sealed_length = Backup(&backup).parse().unwrap().sealed_record.len();
    for bit in 0..8 * sealed_length + 64 {
        let forged = edit_backup(&backup, |session_id, record| {
            match record.get_mut(bit / 8) {
                Some(byte) => *byte ^= 1 << (bit % 8),
                None => session_id.0 ^= 1 << (bit % 64),
            }
        });
        assert_eq!(offer_backup(&mut cluster, &forged), 0, "bit {bit}");
    }
    let drop_count = cluster.sum_counters().get_drop(DropReason::InvalidBackup);
    assert_eq!(drop_count as usize, 8 * sealed_length + 64);
    assert_eq!(offer_backup(&mut cluster, &backup), 1);
}

#[test]
fn flow_whose_copies_are_both_forged_is_reset_at_both_ends() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let other = cluster.connect(connection.opener.process, SERVICE);
    let session_id = cluster.get_flow(connection.opener).session_id.unwrap();
    let forgeries = [
        edit_backup(
            &copy_backup(&mut cluster, connection.opener),
            |_, record| record[0] ^= 1,
        ),
        edit_backup(&copy_backup(&mut cluster, other.opener), |id, _| {
            *id = session_id
        }),
    ];
    let ends = [connection.opener, connection.acceptor];
    for (end, forged) in ends.into_iter().zip(forgeries) {
        cluster.update_flow(end, |stack, flow, _| stack.set_backup(flow, &forged));
    }
    clear_caches(&mut cluster, gateway);
    cluster.send(connection.opener, b"lost");
    for end in ends {
        assert_eq!(
            cluster.wait_for_error(end),
            FlowError::Reset(ResetCause::BackupLost)
        );
    }
    assert_eq!(cluster.get_flow(other.acceptor).received, b"");
    exchange_all(&mut cluster, &[other]);
}

#[test]
fn copy_with_another_tag_and_key_check_is_repaired_or_its_flow_is_reset() {
    for are_both_damaged in [false, true] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let connection = open_inbound_flow(&mut cluster);
        let ends = [connection.acceptor, connection.opener];
        for &end in &ends[..1 + usize::from(are_both_damaged)] {
            let damaged = edit_backup(&copy_backup(&mut cluster, end), |_, record| {
                record.iter_mut().for_each(|byte| *byte ^= 1)
            });
            cluster.update_flow(end, |stack, flow, _| stack.set_backup(flow, &damaged));
        }
        clear_caches(&mut cluster, gateway);
        if are_both_damaged {
            cluster.send(connection.opener, b"lost");
            let errors = ends.map(|end| cluster.wait_for_error(end));
            assert_eq!(errors, [FlowError::Reset(ResetCause::BackupLost); 2]);
        } else {
            assert!(exchange_all(&mut cluster, &[connection]) < SECOND);
        }
    }
}

#[test]
fn device_cannot_deny_the_flow_of_another_device() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (victim, attacker) = (open_inbound_flow(&mut cluster), cluster.add_device());
    let addresses = [attacker, gateway].map(|process| cluster.get_address(process));
    let session_id = cluster.get_flow(victim.opener).session_id.unwrap();
    for reason in [DenyReason::Unknown, DenyReason::Closed, DenyReason::Damaged] {
        clear_caches(&mut cluster, gateway);
        for delay in (0..10).map(|index| 300 * index) {
            let denial = Frame::Deny {
                session_id,
                peer_id: EndpointId(1),
                reason,
            };
            cluster.inject(
                delay,
                Datagram::from_frame(addresses[0], addresses[1], denial),
            );
        }
        exchange_all(&mut cluster, &[victim]);
    }
    assert_no_reset(&cluster);
}

#[test]
fn server_that_always_reports_a_conflict_gets_a_bounded_number_of_ports_from_the_pool() {
    let mut cluster = TestCluster::new();
    cluster.settings.public_ports = 5000..=5999;
    cluster.add_gateways::<1>();
    let (client, server) = (cluster.add_client(1), cluster.settings.routes[0].underlay);
    cluster.wait_until_ready();
    cluster
        .network
        .add_filter(FilterAction::Hold, move |datagram| {
            datagram.destination == server
        });
    for (free_port, max_syn_count) in [(5001, 20), (22, 1)] {
        let opener = cluster.start_connect(client, 0, SERVER);
        let mut syn_count = 0;
        while cluster.get_flow(opener).error.is_none() {
            for syn in std::mem::take(&mut cluster.network.held) {
                let Some(Frame::Syn {
                    attempt,
                    backup,
                    packet,
                    ..
                }) = syn.iter_frames().next()
                else {
                    continue;
                };
                syn_count += 1;
                assert!(syn_count <= max_syn_count);
                let port = syn.iter_packets().next().unwrap().tuple.source.port;
                assert!(cluster.settings.public_ports.contains(&port));
                let reason = RejectReason::Conflict;
                let rejection = Frame::Reject {
                    reason,
                    attempt,
                    is_validated: true,
                    free_port,
                    backup,
                    packet,
                };
                cluster.inject(0, Datagram::from_frame(server, syn.source, rejection));
            }
            cluster.run_for(100);
        }
        assert_eq!(
            cluster.wait_for_error(opener),
            FlowError::Refused(RefuseReason::PortsExhausted)
        );
    }
    assert!(cluster.sum_counters().get_event(Event::ConflictRetried) > 0);
}

#[test]
fn outside_acceptor_completes_no_handshake_that_bypasses_the_gateways() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let server = cluster.add_server();
    cluster.wait_until_ready();
    let mut segment = craft_syn(SERVER, 1);
    segment.destination = cluster.get_address(server);
    cluster.network.add_filter(FilterAction::Hold, |datagram| {
        datagram.destination == UNKNOWN_ADDRESS
    });
    cluster.inject(
        0,
        forge_syn((UNKNOWN_ADDRESS, segment.destination), &segment, 100),
    );
    cluster.run_for(1);
    for reply in std::mem::take(&mut cluster.network.held) {
        for header in reply
            .iter_packets()
            .map(|packet| packet.parse_header().unwrap())
        {
            segment.header.flags = TcpFlags::ACK;
            segment.header.sequence = header.acknowledgment;
            segment.header.acknowledgment = header.sequence + 1;
            cluster.inject(0, segment.build_datagram(b"from a false public address"));
        }
    }
    cluster.run_for(SECOND);
    assert!(cluster.get_endpoint(server).unwrap().flows.is_empty());
}
