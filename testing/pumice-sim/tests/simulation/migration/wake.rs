//! Pushes to idle devices whose NATs admit only a dead gateway.

use pumice_gateway::Event;
use pumice_sim::Datagram;
use pumice_wire::{Backup, Signer};

use super::*;

fn create_waking_cluster<const COUNT: usize>(is_ipv6: bool) -> (TestCluster, [ProcessId; COUNT]) {
    let (mut cluster, []) = create_cluster_with_underlay(is_ipv6);
    cluster.gateway_config.wakes_from_peer_address = true;
    let gateways = cluster.add_gateways();
    (cluster, gateways)
}

/// Kills the gateway of an idle flow just after a keepalive, so that the next one is far away.
fn kill_keepalive_gateway(cluster: &mut TestCluster, connection: Connection) -> ProcessId {
    cluster.run_for(60 * SECOND);
    cluster.network.sent.clear();
    cluster.wait_until(|cluster| {
        count_frames(cluster, |_, frame| {
            matches!(frame, Frame::NatKeepalive { .. })
        }) >= 2
    });
    cluster.run_for(SECOND / 10);
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    gateway
}

#[test]
fn push_waits_for_the_next_keepalive_without_the_option() {
    let (mut cluster, _) = create_cluster::<3>();
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1);
    kill_keepalive_gateway(&mut cluster, connections[0]);
    let delay = measure_push(&mut cluster, &connections);
    assert!((20 * SECOND..=MAX_PUSH_DELAY).contains(&delay), "{delay}");
    assert_eq!(cluster.sum_counters().get_event(Event::WakeSent), 0);
}

#[test]
fn survivor_wakes_the_device() {
    for kind in [NatKind::PortRestricted, NatKind::Symmetric] {
        // After 40 s the holder has stopped its heartbeats to the dead gateway.
        for (is_ipv6, seconds) in [(false, 0), (false, 5), (false, 22), (true, 0), (true, 40)] {
            let (mut cluster, _) = create_waking_cluster::<3>(is_ipv6);
            let connections = open_translated_flows(&mut cluster, kind, 3);
            kill_keepalive_gateway(&mut cluster, connections[0]);
            if seconds > 0 {
                cluster.update_membership();
                cluster.run_for(seconds * SECOND);
            }
            let delay = measure_push(&mut cluster, &connections);
            println!("{kind:?}, is_ipv6 = {is_ipv6}, after {seconds} s: {delay} µs");
            assert!(delay < 2 * SECOND);
            assert!(cluster.sum_counters().get_event(Event::WakeSent) > 0);
        }
    }
}

#[test]
fn gateway_that_started_after_the_death_wakes_the_device() {
    let (mut cluster, gateways) = create_waking_cluster::<2>(false);
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1);
    let dead = kill_keepalive_gateway(&mut cluster, connections[0]);
    cluster.update_membership();
    // The device knows this address, and the first process there is the only one that saw the death.
    let survivor = gateways.into_iter().find(|&id| id != dead).unwrap();
    cluster.add_gateways::<1>();
    cluster.run_for(4 * SECOND);
    cluster.restart_gateway(survivor);
    cluster.run_for(4 * SECOND);
    let delay = measure_push(&mut cluster, &connections);
    assert!(delay < 2 * SECOND, "{delay}");
    assert!(cluster.sum_counters().get_event(Event::WakeSent) > 0);
}

#[test]
fn storm_of_pushes_needs_few_wakes() {
    const DEVICE_COUNT: usize = 200;
    let (mut cluster, [_, _]) = create_waking_cluster(false);
    cluster.add_backend(1);
    let devices = [(); DEVICE_COUNT].map(|()| cluster.add_device());
    for (index, &device) in devices.iter().enumerate() {
        let (address, public_ip) = (
            cluster.get_address(device),
            cluster.create_address(7, index + 1).ip(),
        );
        let kind = [NatKind::PortRestricted, NatKind::Symmetric][index % 2];
        cluster.nats.push(Nat::new(kind, address, public_ip));
        cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    }
    cluster.wait_until_ready();
    let connections = Vec::from_iter(
        (devices.into_iter()).flat_map(|device| open_flows(&mut cluster, device, SERVICE, 10)),
    );
    exchange_all(&mut cluster, &connections);
    cluster.run_for(65 * SECOND);
    let gateway = cluster.find_gateway(connections[0].opener);
    let affected_count = (connections.iter())
        .filter(|connection| cluster.find_gateway(connection.opener) == gateway)
        .count() as u64;
    cluster.kill(gateway.unwrap());
    let delay = measure_push(&mut cluster, &connections);
    let wake_count = cluster.sum_counters().get_event(Event::WakeSent);
    println!("{affected_count} flows, {wake_count} wakes, {delay} µs");
    assert!(delay < 2 * SECOND);
    assert!((affected_count / 2..=3 * affected_count).contains(&wake_count));
}

#[test]
fn holder_gets_no_wake_from_an_address_that_was_never_a_members() {
    let (mut cluster, [gateway, peer]) = create_waking_cluster(false);
    let Connection { acceptor, .. } =
        open_translated_flows(&mut cluster, NatKind::PortRestricted, 1)[0];
    let backup = cluster.update_flow(acceptor, |stack, flow, _| stack.get_backup(flow).to_vec());
    for (named, expected_count) in [
        (cluster.create_address(9, 1), 0),
        (cluster.get_address(peer), 1),
    ] {
        let frame = Frame::PathFailure {
            gateway: named,
            backup: Backup(&backup),
        };
        let addresses = (
            cluster.get_address(acceptor.process),
            cluster.get_address(gateway),
        );
        let agent = cluster
            .get_endpoint(acceptor.process)
            .unwrap()
            .stack
            .get_agent();
        let credential = agent.get_config().credential.as_ref().unwrap();
        let signer = Signer {
            endpoint_id: credential.claims.endpoint_id,
            incarnation: agent.get_incarnation(),
            key: credential.endpoint_key,
        };
        let datagram =
            Datagram::from_frames(addresses, Default::default(), Some(&signer), &[frame]);
        cluster.inject(0, datagram);
        cluster.run_for(SECOND);
        assert_eq!(
            cluster.sum_counters().get_event(Event::WakeSent),
            expected_count
        );
    }
}
