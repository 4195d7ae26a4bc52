//! What keeps an idle device behind a NAT reachable, and what that costs.

use pumice_sim::{
    FilterAction, Micros, Nat, NatKind, ProcessId, SECOND, SERVICE, SERVICE_V6, TestCluster,
};
use pumice_wire::Frame;

use crate::fixtures::*;
use crate::migration::*;

/// Over IPv6, only every second keepalive has a reply.
const MAX_IPV6_PUSH_DELAY: Micros = MAX_PUSH_DELAY + 28 * SECOND;

fn count_packets(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| matches!(frame, Frame::Packet { .. }))
}

#[test]
fn idle_device_stays_reachable() {
    for (kind, is_ipv6) in NatKind::ALL
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        let (mut cluster, _) = create_cluster_with_underlay::<12>(is_ipv6);
        let max_delay = if is_ipv6 {
            MAX_IPV6_PUSH_DELAY
        } else {
            MAX_PUSH_DELAY
        };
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
                    cluster.run_for(max_delay);
                    cluster.kill(gateway);
                }
            }
            cluster.update_membership();
            let (delay, limit) = (
                measure_push(&mut cluster, &connections),
                if step % 3 == 2 {
                    2 * ROUND_TRIP
                } else {
                    max_delay
                },
            );
            assert!(delay <= limit, "{kind:?}, {is_ipv6}, step {step}: {delay}");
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
fn push_arrives_while_the_devices_gateway_is_cut_off_from_the_backend() {
    for kind in NatKind::ALL {
        for idle_time in [0, 600 * SECOND] {
            let (mut cluster, _) = create_cluster::<4>();
            let connections = open_translated_flows(&mut cluster, kind, 3);
            cluster.run_for(60 * SECOND);
            let gateway = cluster.find_gateway(connections[0].opener).unwrap();
            cluster.cut_link(gateway, connections[0].acceptor.process);
            for _ in 0..3 {
                cluster.run_for(idle_time);
                let delay = measure_push(&mut cluster, &connections[..2]);
                assert!(delay < 2 * SECOND, "{kind:?}, {idle_time}: {delay}");
            }
        }
    }
}

/// Cuts every link between a host of `first` and one of `second`, in both directions.
fn partition_hosts(cluster: &mut TestCluster, first: &[ProcessId], second: &[ProcessId]) {
    for &first in first {
        for &second in second {
            cluster.cut_link(first, second);
            cluster.cut_link(second, first);
        }
    }
}

#[test]
fn push_arrives_while_the_devices_gateway_is_cut_off_from_the_backend_and_its_peers() {
    for (is_ipv6, max_delay) in [(false, MAX_PUSH_DELAY), (true, MAX_IPV6_PUSH_DELAY)] {
        for kind in NatKind::ALL {
            // The gateway is alone, or keeps a peer that is cut off too, or restarts and never sees the backend.
            for (zone_size, is_restarted) in [(1, false), (2, false), (2, true)] {
                let (mut cluster, mut others) = create_cluster_with_underlay::<4>(is_ipv6);
                let connections = open_translated_flows(&mut cluster, kind, 3);
                cluster.run_for(100 * SECOND);
                let gateway = cluster.find_gateway(connections[0].opener).unwrap();
                others.sort_by_key(|&other| other != gateway);
                let (zone, others) = others.split_at(zone_size);
                let others = [others, &[connections[0].acceptor.process]].concat();
                partition_hosts(&mut cluster, zone, &others);
                if is_restarted {
                    cluster.restart_gateway(gateway);
                }
                for idle_time in [0, 600 * SECOND] {
                    cluster.run_for(idle_time);
                    let delay = measure_push(&mut cluster, &connections);
                    assert!(
                        delay <= max_delay,
                        "{kind:?}, {is_ipv6}, {zone_size}, {is_restarted}, {idle_time}: {delay}"
                    );
                }
            }
        }
    }
}

#[test]
fn lapse_of_another_backend_costs_one_keepalive_and_no_probe() {
    let count_keepalives = |has_crash| {
        let (mut cluster, _) = create_cluster::<2>();
        open_translated_flows(&mut cluster, NatKind::Symmetric, 12);
        let other_backend = cluster.add_backend(2);
        cluster.run_for(100 * SECOND);
        cluster.network.sent.clear();
        if has_crash {
            cluster.kill(other_backend);
        }
        cluster.run_for(280 * SECOND);
        assert_eq!(count_packets(&cluster), 0);
        count_frames(&cluster, |_, frame| {
            matches!(frame, Frame::NatKeepalive { .. })
        })
    };
    assert_eq!(count_keepalives(true), count_keepalives(false) + 2);
}

#[test]
fn unchanged_mapping_causes_no_probe() {
    let (mut cluster, _) = create_cluster::<4>();
    let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 1);
    cluster.run_for(SECOND);
    cluster.network.sent.clear();
    cluster.run_for(600 * SECOND);
    assert_eq!(count_packets(&cluster), 0);
    assert!(measure_push(&mut cluster, &connections) <= ROUND_TRIP);
}

#[test]
fn device_without_a_nat_sends_nothing_for_one_until_it_moves() {
    let (mut cluster, _) = create_cluster::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    let address = cluster.get_address(device);
    cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    cluster.wait_until_ready();
    let [connection, closed] = [(); 2].map(|()| cluster.connect(device, SERVICE));
    cluster.run_for(SECOND);
    cluster.shutdown(closed.opener);
    cluster.run_for(SECOND);
    cluster.network.sent.clear();
    cluster.shutdown(closed.acceptor);
    cluster.run_for(600 * SECOND);
    // The FIN and the last ACK, each on two hops.
    assert_eq!(count_packets(&cluster), 4);
    assert_eq!(
        count_frames(&cluster, |_, frame| matches!(
            frame,
            Frame::NatKeepalive { .. }
        )),
        0
    );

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
    // The rarest periodic exchange, a fetch of the gateway list, happens once in this time.
    const HOUR_COUNT: u64 = 13;
    for (is_ipv6, header_length, service) in [(false, 28, SERVICE), (true, 48, SERVICE_V6)] {
        let (mut cluster, _) = create_cluster_with_underlay::<1>(is_ipv6);
        let device = add_translated_device(&mut cluster, NatKind::Symmetric);
        open_flows(&mut cluster, device, service, 12);
        cluster.run_for(1800 * SECOND);
        let (public_ip, mut byte_count) = (cluster.nats[0].public_ip, 0);
        for _ in 0..HOUR_COUNT {
            cluster.network.sent.clear();
            cluster.run_for(3600 * SECOND);
            for (_, datagram) in &cluster.network.sent {
                if [datagram.source.ip(), datagram.destination.ip()].contains(&public_ip) {
                    byte_count += header_length + datagram.bytes.len() as u64;
                }
            }
        }
        let monthly_bytes = byte_count * 30 * 24 / HOUR_COUNT;
        println!("is_ipv6={is_ipv6}: {monthly_bytes} bytes in 30 days");
        assert!(monthly_bytes <= 10_000_000);
    }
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
