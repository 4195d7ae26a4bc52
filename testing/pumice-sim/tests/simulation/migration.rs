//! Devices behind NATs, and devices whose address changes.

mod access;
mod anycast;
mod denials;
mod downloads;
mod port_proofs;
mod probes;
mod restarts;
mod return_path;
mod wake;

use pumice_agent::FlowError;
use pumice_sim::{
    Connection, FilterAction, Micros, Nat, NatKind, ProcessId, SECOND, SERVICE, TestCluster,
};
use pumice_wire::{Frame, ResetCause};

use crate::fixtures::*;

/// From the device to the backend and back.
pub const ROUND_TRIP: Micros = 4 * LATENCY;
const LATENCY: Micros = 10_000;
/// The keepalive interval, its retries, and a failover.
pub const MAX_PUSH_DELAY: Micros = 36 * SECOND;

pub fn create_cluster<const COUNT: usize>() -> (TestCluster, [ProcessId; COUNT]) {
    create_cluster_with_underlay(false)
}

pub fn create_cluster_with_underlay<const COUNT: usize>(
    is_ipv6: bool,
) -> (TestCluster, [ProcessId; COUNT]) {
    let mut cluster = TestCluster::new();
    cluster.is_underlay_ipv6 = is_ipv6;
    cluster.network.latency = LATENCY;
    let gateways = cluster.add_gateways();
    (cluster, gateways)
}

/// Adds backend 1 and a device behind `cluster.nats[0]`, and returns the device.
pub fn add_translated_device(cluster: &mut TestCluster, kind: NatKind) -> ProcessId {
    cluster.add_backend(1);
    let device = cluster.add_device();
    let address = cluster.get_address(device);
    let public_ip = cluster.create_address(7, 1).ip();
    (cluster.nats).push(Nat::new(kind, address, public_ip));
    cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    cluster.wait_until_ready();
    device
}

/// Adds those two, and connects them `count` times.
pub fn open_translated_flows(
    cluster: &mut TestCluster,
    kind: NatKind,
    count: usize,
) -> Vec<Connection> {
    let device = add_translated_device(cluster, kind);
    let connections = open_flows(cluster, device, SERVICE, count);
    exchange_all(cluster, &connections);
    connections
}

fn measure_exchange(cluster: &mut TestCluster, connection: Connection) -> Micros {
    let start = cluster.now();
    cluster.exchange(connection.opener, connection.acceptor);
    let duration = cluster.now() - start;
    cluster.run_for(SECOND);
    duration
}

pub fn measure_push(cluster: &mut TestCluster, connections: &[Connection]) -> Micros {
    let pairs = connections.iter().map(|flow| (flow.acceptor, flow.opener));
    transfer_all(cluster, pairs.collect())
}

fn count_proofs(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| {
        matches!(frame, Frame::AddressProof { address: None, .. })
    })
}

#[test]
fn lost_proof_is_repeated_while_the_peers_resends_restart_the_timer() {
    let (mut cluster, [_]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.nats[0].clear_mappings();
    let mut is_first = true;
    cluster.network.add_rule(move |datagram| {
        let is_repair = (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Repair { .. }));
        match is_repair && std::mem::take(&mut is_first) {
            true => FilterAction::Drop,
            false => FilterAction::Pass,
        }
    });
    cluster.send(connection.acceptor, b"push");
    cluster.run_for(ROUND_TRIP);
    // The peer's resends still arrive, as they do through the mapping for another gateway.
    let mut resend = cluster.network.sent.last().unwrap().1.clone();
    assert_eq!(resend.iter_packets().next().unwrap().payload, b"push");
    resend.destination = cluster.get_address(connection.opener.process);
    for _ in 0..25 {
        cluster.inject(0, resend.clone());
        cluster.run_for(ROUND_TRIP);
    }
    assert_eq!(count_proofs(&cluster), 2);
    let length = cluster.update_flow(connection.acceptor, |stack, flow, _| {
        stack.get_unacknowledged_length(flow)
    });
    assert_eq!(length, Some(0));
}

#[test]
fn exchange_from_a_new_address_takes_at_most_three_round_trips() {
    for kind in NatKind::ALL {
        let (mut cluster, gateways) = create_cluster::<3>();
        let connection = open_translated_flows(&mut cluster, kind, 1)[0];
        for step in 0..4 {
            cluster.nats[0].clear_mappings();
            cluster.nats[0].public_ip = [10, 7, 0, 1 + step / 2].into();
            if step % 2 == 1 {
                gateways
                    .into_iter()
                    .for_each(|gateway| clear_caches(&mut cluster, gateway));
            }
            let duration = measure_exchange(&mut cluster, connection);
            assert!(
                duration <= 3 * ROUND_TRIP,
                "{kind:?}, step {step}: {duration}"
            );
        }
        assert_eq!(count_proofs(&cluster), 4);
        assert_no_reset(&cluster);
    }
}

#[test]
fn flows_fail_over_behind_every_kind_of_nat() {
    for kind in NatKind::ALL {
        let (mut cluster, gateways) = create_cluster::<4>();
        let connections = open_translated_flows(&mut cluster, kind, 200);
        for gateway in &gateways[..3] {
            cluster.kill(*gateway);
            assert!(
                exchange_all(&mut cluster, &connections) < SECOND,
                "{kind:?}"
            );
        }
        assert_eq!(count_proofs(&cluster) > 0, kind == NatKind::Symmetric);
    }
}

#[test]
fn migration_repeats_no_segment_and_no_query() {
    let (mut cluster, _) = create_cluster::<2>();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.run_for(SECOND);
    cluster.nats[0].clear_mappings();
    cluster.network.sent.clear();
    cluster.transfer(connection.opener, connection.acceptor, &[7; 3000]);
    let count_payloads =
        |_: &_, frame: &Frame<'_>| frame.get_packet().is_some_and(|packet| packet.len() > 500);
    assert_eq!(count_frames(&cluster, count_payloads), 2 * 3);
    assert_eq!(
        count_frames(&cluster, |_, frame| matches!(frame, Frame::Query { .. })),
        0
    );
    assert_eq!(count_proofs(&cluster), 1);
}

#[test]
fn exchange_from_a_new_address_takes_three_round_trips_during_a_storm() {
    let (mut cluster, gateways) = create_cluster::<2>();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    let survivor = cluster.find_gateway(connection.opener).unwrap();
    let host = cluster.add_device();
    let batches = (0..60).flat_map(|_| open_flows(&mut cluster, host, SERVICE, 500));
    let storm_flows = Vec::from_iter(batches);
    exchange_all(&mut cluster, &[connection]);
    cluster.kill(gateways[usize::from(survivor == gateways[0])]);
    for flow in &storm_flows {
        cluster.send(flow.opener, b"request");
    }
    let count_recoveries = |cluster: &TestCluster| -> usize {
        let workers = cluster.iter_gateways().flat_map(|gateway| &gateway.workers);
        workers.map(|worker| worker.get_recovery_count()).sum()
    };
    cluster.wait_until(|cluster| count_recoveries(cluster) > 9000);
    cluster.nats[0].clear_mappings();
    let start = cluster.now();
    cluster.exchange(connection.opener, connection.acceptor);
    assert!(cluster.now() - start <= 3 * ROUND_TRIP);
    assert!(
        count_recoveries(&cluster) > 100,
        "the storm ended too early"
    );
}

#[test]
fn slow_gateways_do_not_take_a_flow_from_each_other() {
    let (mut cluster, _) = create_cluster::<4>();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    // The device has tried a second survivor before the first one's challenge arrives.
    let backend = cluster.get_address(connection.acceptor.process);
    cluster
        .network
        .add_filter(FilterAction::Delay(SECOND * 2 / 5), move |datagram| {
            datagram.source == backend
        });
    assert!(measure_exchange(&mut cluster, connection) < 3 * SECOND);
    cluster.run_for(10 * SECOND);
    cluster.network.sent.clear();
    cluster.run_for(10 * SECOND);
    assert_eq!(count_proofs(&cluster), 0);
}

#[test]
fn stale_cache_of_another_gateway_costs_no_timeout() {
    let (mut cluster, gateways) = create_cluster::<2>();
    let router = Router::install(&mut cluster, gateways[0]);
    let [first, second] = gateways.map(|gateway| cluster.get_address(gateway));
    // The backend's segments cross the second gateway, which never sees a proof.
    router.set_routing(move |datagram| {
        if datagram.source.port() == 7000 {
            second
        } else {
            first
        }
    });
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.nats[0].clear_mappings();
    assert!(measure_exchange(&mut cluster, connection) <= 3 * ROUND_TRIP);

    // One mapping serves every gateway behind the anycast address.
    router.route_all(second);
    cluster.kill(gateways[0]);
    assert!(measure_exchange(&mut cluster, connection) <= 2 * ROUND_TRIP);
    assert_eq!(count_proofs(&cluster), 1);
}

#[test]
fn transfers_in_both_directions_survive_a_rebinding() {
    for is_upload in [true, false] {
        let (mut cluster, _) = create_cluster::<3>();
        let Connection { opener, acceptor } =
            open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
        let (sender, receiver) = if is_upload {
            (opener, acceptor)
        } else {
            (acceptor, opener)
        };
        let bytes = Vec::from_iter((0..2_000_000u32).map(|index| (index % 251) as u8));
        let offset = cluster.get_flow(receiver).received.len();
        cluster.send(sender, &bytes);
        cluster.wait_until(|cluster| cluster.get_flow(receiver).received.len() > 200_000);
        cluster.nats[0].clear_mappings();
        let duration = cluster.wait_until(|cluster| {
            cluster.get_flow(receiver).received.len() == offset + bytes.len()
        });
        assert!(cluster.get_flow(receiver).received[offset..] == bytes);
        assert!(duration < 3 * SECOND, "{duration}");
        assert_eq!(count_proofs(&cluster), 1);
    }
}

#[test]
fn migration_survives_the_loss_or_delay_of_each_of_its_frames() {
    // AddressChallenge, AddressProof, Repair and Backup.
    for frame_type in [31, 32, 14, 9] {
        for action in [
            FilterAction::Drop,
            FilterAction::Delay(3 * LATENCY),
            FilterAction::Hold,
        ] {
            let (mut cluster, [gateway]) = create_cluster();
            let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 1);
            let mut is_first = true;
            cluster.network.add_filter(action, move |datagram| {
                datagram
                    .iter_frames()
                    .any(|frame| frame.get_type() == frame_type)
                    && std::mem::take(&mut is_first)
            });
            for _ in 0..2 {
                cluster.nats[0].clear_mappings();
                assert!(
                    measure_exchange(&mut cluster, connections[0]) < SECOND,
                    "{frame_type} {action:?}"
                );
            }
            // A frame of the first migration must not undo the second.
            cluster.release_held();
            cluster.run_for(SECOND);
            clear_caches(&mut cluster, gateway);
            assert!(
                measure_push(&mut cluster, &connections) <= 2 * ROUND_TRIP,
                "{frame_type} {action:?}"
            );
        }
    }
}

#[test]
fn device_migrates_without_a_usable_backup() {
    let (mut cluster, [_]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.rotate_secret();
    for is_deleted in [false, true] {
        if is_deleted {
            cluster.update_flow(connection.opener, |stack, flow, _| {
                stack.set_backup(flow, &[])
            });
        }
        cluster.nats[0].clear_mappings();
        let duration = measure_exchange(&mut cluster, connection);
        assert!(duration <= 3 * ROUND_TRIP, "{duration}");
    }
    let echo_count = count_frames(&cluster, |_, frame| {
        matches!(
            frame,
            Frame::AddressProof {
                address: Some(_),
                ..
            }
        )
    });
    assert_eq!(echo_count, 4);
}

#[test]
fn endings_pass_a_change_of_address() {
    let (mut cluster, _) = create_cluster::<2>();
    let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 2);
    cluster.nats[0].clear_mappings();
    cluster.update_flow(connections[0].opener, |stack, flow, now| {
        stack.abort(now, flow)
    });
    assert!(
        cluster.wait_until(|cluster| cluster.get_flow(connections[0].acceptor).error.is_some())
            < SECOND
    );

    let backend = connections[1].acceptor.process;
    let address = cluster.get_address(backend);
    cluster.kill(backend);
    cluster.add_backend_at(1, address);
    cluster.run_for(3 * SECOND);
    cluster.nats[0].clear_mappings();
    let start = cluster.now();
    cluster.send(connections[1].opener, b"request");
    assert_eq!(
        cluster.wait_for_error(connections[1].opener),
        FlowError::Reset(ResetCause::PeerDeparted)
    );
    assert!(cluster.now() - start < SECOND);
}

#[test]
fn close_completes_when_the_gateway_or_the_mapping_fails_at_each_step() {
    for kind in NatKind::ALL {
        for (step, variant) in (0..7).flat_map(|step| (0..6).map(move |variant| (step, variant))) {
            let (mut cluster, _) = create_cluster::<3>();
            let connection = open_translated_flows(&mut cluster, kind, 1)[0];
            let ends = [connection.opener, connection.acceptor];
            let gateway = cluster.find_gateway(connection.opener).unwrap();
            // The device closes first, or the backend does, or both at once.
            if let Some(&first) = ends.get(variant % 3) {
                cluster.shutdown(first);
                cluster.run_for(SECOND);
            }
            ends.into_iter().for_each(|end| cluster.shutdown(end));
            cluster.run_for(step * LATENCY + LATENCY / 2);
            let had_closed = cluster.get_flow(connection.opener).is_closed;
            match variant < 3 {
                true => drop(cluster.kill(gateway)),
                false => cluster.nats[0].clear_mappings(),
            }
            let duration = cluster.wait_until(|cluster| {
                assert_eq!(ends.map(|end| cluster.get_flow(end).error), [None; 2]);
                ends.iter().all(|&end| cluster.get_flow(end).is_closed)
            });
            // A device that awaits the backend's FIN is idle, and that FIN is a push.
            let limit = if had_closed { SECOND } else { MAX_PUSH_DELAY };
            assert!(duration < limit, "{kind:?} {step} {variant}: {duration}");
            cluster.run_for(5 * SECOND);
            assert_eq!(ends.map(|end| count_flows(&cluster, end.process)), [0; 2]);
        }
    }
}

#[test]
fn confirmation_of_a_close_costs_one_segment_and_only_if_the_device_closes_first() {
    for is_device_first in [true, false] {
        let (mut cluster, _) = create_cluster::<2>();
        let Connection { opener, acceptor } =
            open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
        let (first, second) = match is_device_first {
            true => (opener, acceptor),
            false => (acceptor, opener),
        };
        cluster.shutdown(first);
        cluster.run_for(SECOND);
        cluster.network.sent.clear();
        cluster.shutdown(second);
        cluster.run_for(10 * SECOND);
        let hop_count = count_frames(&cluster, |_, frame| matches!(frame, Frame::Packet { .. }));
        assert_eq!(hop_count, 2 * (2 + usize::from(is_device_first)));
        assert_no_reset(&cluster);
    }
}

#[test]
fn device_migrates_through_a_gateway_that_still_uses_the_old_secret() {
    let mut cluster = TestCluster::new();
    cluster.add_secret();
    let gateways = cluster.add_gateways::<2>();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    let other = gateways[usize::from(cluster.find_gateway(connection.opener) == Some(gateways[0]))];
    cluster.settings.keys.activate_secret();
    cluster.reload_gateway(other);
    cluster.renew_credentials();
    cluster.run_for(5 * SECOND);
    assert!(count_frames(&cluster, |_, frame| matches!(frame, Frame::Reseal { .. })) > 0);
    cluster.nats[0].clear_mappings();
    assert!(measure_exchange(&mut cluster, connection) <= 12 * cluster.network.latency);
}

#[test]
fn device_that_gets_the_public_port_of_another_resets_none_of_its_flows() {
    let (mut cluster, [_]) = create_cluster();
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1);
    let old_ip = cluster.nats[0].public_ip;
    cluster.nats[0].public_ip = cluster.create_address(7, 2).ip();
    let other = cluster.add_device();
    let address = cluster.get_address(other);
    (cluster.nats).push(Nat::new(NatKind::PortRestricted, address, old_ip));
    cluster.update_stack(other, |stack, now| stack.set_local_address(now, address));
    cluster.wait_until_ready();
    cluster.connect(other, SERVICE);
    cluster.send(connections[0].acceptor, b"push");
    cluster.run_for(MAX_PUSH_DELAY);
    assert_no_reset(&cluster);
    assert!((cluster.get_flow(connections[0].opener).received).ends_with(b"push"));
}
