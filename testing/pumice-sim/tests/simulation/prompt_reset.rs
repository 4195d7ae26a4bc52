//! Overlapping faults under which a reset was once late.

use pumice_agent::FlowError;
use pumice_sim::{
    Connection, Datagram, FilterAction, NatKind, ProcessId, SECOND, SERVICE, TestCluster,
};
use pumice_wire::{Frame, ResetCause};

use crate::fixtures::*;
use crate::migration::{ROUND_TRIP, create_cluster, open_translated_flows};

fn has_frame(datagram: &Datagram, predicate: impl Fn(&Frame<'_>) -> bool) -> bool {
    datagram.iter_frames().any(|frame| predicate(&frame))
}

#[test]
fn late_copies_of_a_dead_peers_report_do_not_revive_a_retired_key() {
    let (mut cluster, [survivor, peer]) = create_cluster();
    let connection = open_inbound_flow(&mut cluster);
    let peer_ip = cluster.get_address(peer).ip();
    // The reports must verify after the retirement, and count a backup under the previous secret.
    cluster.activate_secret();
    cluster.network.sent.clear();
    cluster.run_for(3 * SECOND);
    let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
    let reports = datagrams.filter(|datagram| {
        datagram.source.ip() == peer_ip
            && has_frame(datagram, |frame| matches!(frame, Frame::KeyReport { .. }))
    });
    let reports = Vec::from_iter(reports.cloned());
    cluster.kill(peer);
    cluster.update_membership();
    cluster.renew_credentials();
    cluster.run_for(10 * SECOND);
    cluster.retire_secret();
    cluster.update_flow(connection.acceptor, |stack, flow, _| stack.forget(flow));
    clear_caches(&mut cluster, survivor);
    for report in reports {
        cluster.inject(0, report);
    }
    let start = cluster.now();
    cluster.send(connection.opener, b"request");
    let error = cluster.wait_for_error(connection.opener);
    assert!(matches!(error, FlowError::Reset(_)), "{error:?}");
    assert!(cluster.now() - start < SECOND);
}

#[test]
fn denied_session_is_relayed_while_a_silent_holder_fills_its_window() {
    let (mut cluster, [gateway, _]) = create_cluster();
    Router::install(&mut cluster, gateway);
    let connection = open_inbound_flow(&mut cluster);
    let busy_device = cluster.add_device();
    cluster.wait_until_ready();
    let others = open_flows(&mut cluster, busy_device, SERVICE, 1000);
    exchange_all(&mut cluster, &others);
    // The gateway records the denial of a late copy of an ACK, whose `Reset` is lost.
    cluster.update_flow(connection.acceptor, |stack, flow, _| stack.forget(flow));
    clear_caches(&mut cluster, gateway);
    let loss = cluster.network.add_filter(FilterAction::Drop, |datagram| {
        has_frame(datagram, |frame| matches!(frame, Frame::Reset { .. }))
    });
    let mut late_copy = cluster
        .craft_next_sent(connection.opener)
        .build_datagram(&[]);
    late_copy.destination = cluster.get_address(gateway);
    cluster.inject(0, late_copy);
    cluster.run_for(2 * ROUND_TRIP);
    cluster.network.remove_rule(loss);
    assert_eq!(cluster.get_flow(connection.opener).error, None);

    clear_caches(&mut cluster, gateway);
    cluster.cut_link(gateway, connection.acceptor.process);
    let start = cluster.now();
    while cluster.get_flow(connection.opener).error.is_none() {
        assert!(cluster.now() - start < 3 * SECOND / 2);
        for other in &others {
            cluster.send(other.opener, b"request");
        }
        cluster.run_for(ROUND_TRIP);
        cluster.send(connection.opener, b"request");
    }
}

/// Sends a request, and empties the cache of `gateway` all the time. The first transmission must draw the reset.
fn assert_reset_without_cache(cluster: &mut TestCluster, gateway: ProcessId, flow: Connection) {
    let start = cluster.now();
    cluster.send(flow.opener, b"request");
    while cluster.get_flow(flow.opener).error.is_none() {
        assert!(cluster.now() - start < 5 * ROUND_TRIP);
        clear_caches(cluster, gateway);
        cluster.run_for(ROUND_TRIP / 8);
    }
}

/// Deletes the backup of the acceptor, which then sends and so draws a `Reset`. Every resend of the
/// opener is lost, as at a dead gateway.
fn lose_holders_backup(cluster: &mut TestCluster, flow: Connection) {
    cluster.update_flow(flow.acceptor, |stack, flow, _| stack.set_backup(flow, &[]));
    cluster.send(flow.acceptor, b"push");
    drop_request_resends(cluster);
}

fn drop_request_resends(cluster: &mut TestCluster) {
    let mut request_count = 0;
    let gateway_address = cluster.get_address(cluster.list_gateways()[0]);
    cluster.network.add_rule(move |datagram| {
        let is_request = datagram.destination == gateway_address
            && (datagram.iter_packets()).any(|packet| packet.payload == b"request");
        request_count += usize::from(is_request);
        match is_request && request_count > 1 {
            true => FilterAction::Drop,
            false => FilterAction::Pass,
        }
    });
}

#[test]
fn holder_denies_a_reset_flow_whose_backup_is_damaged() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_inbound_flow(&mut cluster);
    clear_caches(&mut cluster, gateway);
    lose_holders_backup(&mut cluster, connection);
    assert_eq!(
        cluster.wait_for_error(connection.acceptor),
        FlowError::Reset(ResetCause::BackupLost)
    );
    assert_reset_without_cache(&mut cluster, gateway, connection);
}

#[test]
fn holder_denies_a_flow_that_is_reset_during_its_migration() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.nats[0].clear_mappings();
    lose_holders_backup(&mut cluster, connection);
    assert_reset_without_cache(&mut cluster, gateway, connection);
}

#[test]
fn holder_denies_the_migration_of_a_forgotten_flow() {
    let (mut cluster, [_]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.update_flow(connection.acceptor, |stack, flow, _| stack.forget(flow));
    cluster.run_for(2 * SECOND);
    cluster.nats[0].clear_mappings();
    drop_request_resends(&mut cluster);
    let start = cluster.now();
    cluster.send(connection.opener, b"request");
    assert_eq!(
        cluster.wait_for_error(connection.opener),
        FlowError::Reset(ResetCause::Denied)
    );
    assert!(cluster.now() - start < 5 * ROUND_TRIP);
}

#[test]
fn moved_device_of_a_replaced_holder_is_reset_and_leaves_no_recovery() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.kill(connection.acceptor.process);
    cluster.run_for(SECOND / 10);
    cluster.add_backend(1);
    cluster.run_for(SECOND);
    cluster.nats[0].clear_mappings();
    let start = cluster.now();
    cluster.send(connection.opener, b"request");
    assert_eq!(
        cluster.wait_for_error(connection.opener),
        FlowError::Reset(ResetCause::PeerDeparted)
    );
    assert!(cluster.now() - start < 2 * ROUND_TRIP);
    let workers = &cluster.get_gateway(gateway).unwrap().workers;
    assert!((workers.iter()).all(|worker| worker.get_gauges().recovery_count == 0));
}
