//! Devices behind NATs, and devices whose address changes.

use pumice_agent::FlowError;
use pumice_gateway::Secret;
use pumice_sim::{
    Connection, FilterAction, Micros, Nat, NatKind, ProcessId, SECOND, SERVICE, TestCluster,
};
use pumice_wire::{Frame, KeyId, ResetCause};

use crate::fixtures::*;

/// From the device to the backend and back.
const ROUND_TRIP: Micros = 4 * LATENCY;
const LATENCY: Micros = 10_000;
/// The keepalive interval, its retries, and a failover.
const MAX_PUSH_DELAY: Micros = 36 * SECOND;

fn create_cluster<const COUNT: usize>() -> (TestCluster, [ProcessId; COUNT]) {
    let mut cluster = TestCluster::new();
    cluster.network.latency = LATENCY;
    let gateways = cluster.add_gateways();
    (cluster, gateways)
}

/// Adds backend 1 and a device behind `cluster.nats[0]`, and connects them `count` times.
fn open_translated_flows(
    cluster: &mut TestCluster,
    kind: NatKind,
    count: usize,
) -> Vec<Connection> {
    cluster.add_backend(1);
    let device = cluster.add_device();
    let address = cluster.get_address(device);
    (cluster.nats).push(Nat::new(kind, address, [10, 7, 0, 1].into()));
    cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    cluster.wait_until_ready();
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

fn measure_push(cluster: &mut TestCluster, connections: &[Connection]) -> Micros {
    let pairs = connections.iter().map(|flow| (flow.acceptor, flow.opener));
    transfer_all(cluster, pairs.collect())
}

fn count_proofs(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| {
        matches!(frame, Frame::AddressProof { address: None, .. })
    })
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
    // AddressChallenge, AddressProof, AddressUpdate and Repair.
    for frame_type in [31, 32, 33, 14] {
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
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    for retired_id in [KeyId(0), KeyId(1)] {
        let keys = &mut cluster.settings.keys;
        keys.sealing_keys.insert(KeyId(2), Secret([2; 32]));
        keys.sealing_keys.remove(&retired_id);
        keys.sealing_key_id = KeyId(2);
        let settings = cluster.settings.clone();
        cluster.update_gateway(gateway, |gateway, now| {
            gateway.controller.replace_settings(now, settings).unwrap()
        });
        cluster.run_for(5 * SECOND);
    }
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
fn idle_device_stays_reachable() {
    for kind in NatKind::ALL {
        let (mut cluster, _) = create_cluster::<12>();
        let connections = open_translated_flows(&mut cluster, kind, 12);
        cluster.run_for(600 * SECOND);
        assert!(
            measure_push(&mut cluster, &connections) <= 2 * ROUND_TRIP,
            "{kind:?}"
        );
        for step in 0..6 {
            cluster.run_for((90 + 5 * step) * SECOND);
            let gateway = cluster.find_gateway(connections[0].opener).unwrap();
            match step % 3 {
                0 => cluster.nats[0].clear_mappings(),
                1 => drop(cluster.kill(gateway)),
                _ => {
                    cluster.update_gateway(gateway, |gateway, now| {
                        gateway.controller.start_drain(now)
                    });
                    cluster.run_for(MAX_PUSH_DELAY);
                    cluster.kill(gateway);
                }
            }
            cluster.update_membership();
            let (delay, limit) = (
                measure_push(&mut cluster, &connections),
                if step % 3 == 2 {
                    2 * ROUND_TRIP
                } else {
                    MAX_PUSH_DELAY
                },
            );
            assert!(delay <= limit, "{kind:?}, step {step}: {delay}");
        }
    }
}

#[test]
fn push_returns_to_the_only_gateway_that_passes_the_nat() {
    let (mut cluster, _) = create_cluster::<40>();
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1);
    let public_ip = cluster.nats[0].public_ip;
    let outage = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination.ip() == public_ip
    });
    let expected_length = cluster.get_flow(connections[0].opener).received.len() + 4;
    cluster.send(connections[0].acceptor, b"push");
    cluster.run_for(3 * SECOND);
    cluster.network.remove_rule(outage);
    let delay = cluster.wait_until(|cluster| {
        cluster.get_flow(connections[0].opener).received.len() == expected_length
    });
    assert!(delay < 2 * SECOND, "{delay}");
}

#[test]
fn device_without_a_nat_sends_one_keepalive_until_it_moves() {
    let (mut cluster, _) = create_cluster::<2>();
    let connection = open_inbound_flow(&mut cluster);
    let device = connection.opener.process;
    let address = cluster.get_address(device);
    cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    cluster.run_for(600 * SECOND);
    let keepalive_count = count_frames(&cluster, |datagram, frame| {
        datagram.source == address && matches!(frame, Frame::NatKeepalive { .. })
    });
    assert_eq!(keepalive_count, 1);

    (cluster.nats).push(Nat::new(NatKind::Symmetric, address, [10, 7, 0, 1].into()));
    cluster.update_stack(device, |stack, now| {
        stack.set_local_address(now, ([192, 168, 0, 2], 7000).into())
    });
    for idle_time in [SECOND, 600 * SECOND] {
        cluster.run_for(idle_time);
        assert!(measure_push(&mut cluster, &[connection]) <= 2 * ROUND_TRIP);
    }
}

#[test]
fn idle_device_uses_under_10_megabytes_a_month() {
    const HOUR_COUNT: u64 = 3;
    const UNDERLAY_HEADER_BYTES: usize = 28;
    let (mut cluster, _) = create_cluster::<4>();
    open_translated_flows(&mut cluster, NatKind::Symmetric, 12);
    cluster.run_for(600 * SECOND);
    cluster.network.sent.clear();
    cluster.run_for(HOUR_COUNT * 3600 * SECOND);
    let public_ip = cluster.nats[0].public_ip;
    let byte_count: usize = (cluster.network.sent.iter())
        .filter(|(_, datagram)| {
            [datagram.source.ip(), datagram.destination.ip()].contains(&public_ip)
        })
        .map(|(_, datagram)| UNDERLAY_HEADER_BYTES + datagram.bytes.len())
        .sum();
    let monthly_bytes = byte_count as u64 * 30 * 24 / HOUR_COUNT;
    println!("{monthly_bytes} bytes in 30 days");
    assert!(monthly_bytes <= 10_000_000);
}

#[test]
fn nat_probes_end_no_flow_of_an_unreachable_backend() {
    let (mut cluster, [gateway]) = create_cluster();
    let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 2);
    cluster.transfer(connections[0].acceptor, connections[0].opener, &[7; 50_000]);
    cluster.run_for(SECOND / 5);
    let outage = cluster.cut_link(gateway, connections[0].acceptor.process);
    cluster.nats[0].clear_mappings();
    cluster.run_for(600 * SECOND);
    cluster.network.remove_rule(outage);
    assert!(measure_push(&mut cluster, &connections) <= MAX_PUSH_DELAY);
}

#[test]
fn device_migrates_through_a_gateway_that_still_seals_with_the_old_key() {
    let mut cluster = TestCluster::new();
    (cluster.settings.keys.sealing_keys).insert(KeyId(2), Secret([2; 32]));
    let gateways = cluster.add_gateways::<2>();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    let other = gateways[usize::from(cluster.find_gateway(connection.opener) == Some(gateways[0]))];
    let mut settings = cluster.settings.clone();
    settings.keys.sealing_key_id = KeyId(2);
    cluster.update_gateway(other, |gateway, now| {
        gateway.controller.replace_settings(now, settings).unwrap()
    });
    cluster.run_for(5 * SECOND);
    assert!(count_frames(&cluster, |_, frame| matches!(frame, Frame::Reseal { .. })) > 0);
    cluster.nats[0].clear_mappings();
    assert!(measure_exchange(&mut cluster, connection) <= 12 * cluster.network.latency);
}
