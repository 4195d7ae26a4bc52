//! Changes of the path to a device that has nothing to send, or whose link is slow.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use pumice_sim::Datagram;

use super::*;

#[test]
fn younger_idle_flow_keeps_its_nat_mapping() {
    for offset in [2, 9, 16, 23] {
        let (mut cluster, _) = create_cluster::<8>();
        // Only the first flow is always idle.
        let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 11).split_off(1);
        for _ in 0..56 + offset {
            exchange_all(&mut cluster, &connections);
            cluster.run_for(SECOND - cluster.now() % SECOND);
        }
        cluster.run_for(31 * SECOND);
        let delay = measure_push(&mut cluster, &connections);
        assert!(delay <= 2 * ROUND_TRIP, "{offset}: {delay}");
    }
}

#[test]
fn idle_flows_migrate_when_the_nat_leaves_the_path() {
    let (mut cluster, _) = create_cluster::<3>();
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 3);
    cluster.run_for(100 * SECOND);
    cluster.nats.clear();
    assert!(measure_push(&mut cluster, &connections) <= MAX_PUSH_DELAY);
}

/// Adds a backend and a device that knows its own address, and connects them.
fn open_untranslated_flow(cluster: &mut TestCluster) -> Connection {
    let device = add_translated_device(cluster, NatKind::FullCone);
    cluster.nats.clear();
    let connection = cluster.connect(device, SERVICE);
    exchange_all(cluster, &[connection]);
    connection
}

/// Gives `device` another address, at which gateways see it too.
fn move_device(cluster: &mut TestCluster, device: ProcessId) {
    let (address, new_ip) = (cluster.get_address(device), [10, 8, 0, 1].into());
    (cluster.nats).push(Nat::new(NatKind::FullCone, address, new_ip));
    cluster.nats[0].timeout = Micros::MAX;
    (cluster.network).add_filter(FilterAction::Drop, move |sent| sent.destination == address);
    let new_address = SocketAddr::new(new_ip, Nat::PORT_BASE + 1);
    cluster.update_stack(device, |stack, now| {
        stack.set_local_address(now, new_address)
    });
}

#[test]
fn device_that_moves_in_a_long_outage_of_its_backend_migrates_afterwards() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_untranslated_flow(&mut cluster);
    let outage = cluster.cut_link(gateway, connection.acceptor.process);
    move_device(&mut cluster, connection.opener.process);
    cluster.run_for(300 * SECOND);
    cluster.network.remove_rule(outage);
    assert!(measure_push(&mut cluster, &[connection]) <= MAX_PUSH_DELAY);
}

#[test]
fn device_that_moves_does_not_wait_for_its_dead_gateway() {
    let (mut cluster, _) = create_cluster::<3>();
    let connection = open_untranslated_flow(&mut cluster);
    cluster.run_for(5 * SECOND);
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    cluster.run_for(10 * SECOND);
    move_device(&mut cluster, connection.opener.process);
    let delay = measure_push(&mut cluster, &[connection]);
    assert!(delay < 2 * SECOND, "{delay}");
}

/// Returns idle flows at the end of an outage of `duration`, at whose start their device took another port.
fn change_port_in_outage(duration: Micros) -> (TestCluster, Vec<Connection>) {
    let (mut cluster, _) = create_cluster::<3>();
    let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 3);
    let (device, public_ip) = (connections[0].opener.process, cluster.nats[0].public_ip);
    let outage = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source.ip() == public_ip
    });
    let mut address = cluster.get_address(device);
    address.set_port(address.port() + 1);
    cluster.nats[0].clear_mappings();
    cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    cluster.run_for(duration);
    cluster.network.remove_rule(outage);
    (cluster, connections)
}

#[test]
fn idle_flows_migrate_once_a_device_that_moved_in_an_outage_hears_a_gateway() {
    let (mut cluster, connections) = change_port_in_outage(13 * SECOND);
    exchange_all(&mut cluster, &connections[..1]);
    let delay = measure_push(&mut cluster, &connections[1..]);
    assert!(delay < SECOND, "{delay}");
}

#[test]
fn idle_device_that_moved_in_an_outage_is_reachable_soon_after_it() {
    for seconds in [5, 13, 29, 45] {
        let (mut cluster, connections) = change_port_in_outage(seconds * SECOND);
        let delay = measure_push(&mut cluster, &connections);
        assert!(delay < 5 * SECOND, "{seconds}: {delay}");
    }
}

#[test]
fn migration_on_a_slow_link_completes_and_ends() {
    for round_trip in [16, 20, 30, 40].map(|tenths| tenths * SECOND / 10) {
        let (mut cluster, _) = create_cluster::<3>();
        let connections = open_translated_flows(&mut cluster, NatKind::Symmetric, 10);
        cluster.run_for(2 * SECOND);
        let public_ip = cluster.nats[0].public_ip;
        (cluster.network).add_filter(FilterAction::Delay(round_trip / 2), move |datagram| {
            [datagram.source.ip(), datagram.destination.ip()].contains(&public_ip)
        });
        cluster.nats[0].clear_mappings();
        for _ in 0..5 {
            let requests = connections.iter().map(|flow| (flow.opener, flow.acceptor));
            let delay = transfer_all(&mut cluster, requests.collect());
            assert!(delay <= 3 * round_trip, "{round_trip}: {delay}");
            cluster.run_for(3 * SECOND);
        }
        cluster.run_for(100 * SECOND);
        cluster.network.sent.clear();
        cluster.run_for(100 * SECOND);
        assert_eq!(count_proofs(&cluster), 0, "{round_trip}");
        let delay = measure_push(&mut cluster, &connections);
        assert!(delay <= round_trip, "{round_trip}: {delay}");
    }
}

#[test]
fn idle_device_keeps_its_nat_mapping_on_a_slow_link() {
    let count_idle_proofs = |round_trip: Micros, flow_count| {
        let (mut cluster, _) = create_cluster::<3>();
        open_translated_flows(&mut cluster, NatKind::Symmetric, flow_count);
        cluster.run_for(2 * SECOND);
        let public_ip = cluster.nats[0].public_ip;
        (cluster.network).add_filter(FilterAction::Delay(round_trip / 2), move |datagram| {
            [datagram.source.ip(), datagram.destination.ip()].contains(&public_ip)
        });
        cluster.nats[0].clear_mappings();
        cluster.run_for(200 * SECOND);
        cluster.network.sent.clear();
        cluster.run_for(400 * SECOND);
        count_proofs(&cluster)
    };
    let round_trips = (1..=16).map(|half_seconds| half_seconds * SECOND / 2);
    let cases = round_trips.flat_map(|round_trip| [(round_trip, 1), (round_trip, 10)]);
    let results = cases.map(|case| (case, count_idle_proofs(case.0, case.1)));
    let failures = Vec::from_iter(results.filter(|&(_, proof_count)| proof_count > 0));
    assert_eq!(failures, []);
}

#[test]
fn anycast_backend_reaches_a_device_that_chooses_its_gateways() {
    for kind in NatKind::ALL {
        let (mut cluster, gateways) = create_cluster::<40>();
        let router = Router::install(&mut cluster, gateways[39]);
        cluster.add_backend(1);
        cluster.agent_config.anycast = None;
        cluster.agent_config.seeds = vec![cluster.get_address(gateways[0])];
        let device = cluster.add_device();
        let address = cluster.get_address(device);
        (cluster.nats).push(Nat::new(kind, address, [10, 7, 0, 1].into()));
        cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
        cluster.wait_until_ready();
        let start = cluster.now();
        let connections = open_flows(&mut cluster, device, SERVICE, 5);
        assert!(cluster.now() - start <= 2 * ROUND_TRIP, "{kind:?}");
        exchange_all(&mut cluster, &connections);
        for gateway in &gateways[1..3] {
            cluster.run_for(100 * SECOND);
            router.route_all(cluster.get_address(*gateway));
            assert!(
                measure_push(&mut cluster, &connections) <= ROUND_TRIP,
                "{kind:?}"
            );
        }
    }
}

/// Makes the device of `cluster.nats[0]` reach the gateway at `private` through `public`. Returns the
/// function that runs the cluster with that translation.
fn translate_gateway_address(
    cluster: &mut TestCluster,
    public: SocketAddr,
    private: SocketAddr,
) -> impl Fn(&mut TestCluster, Micros) + use<> {
    let device_ip = cluster.nats[0].public_ip;
    let translated = Rc::new(RefCell::new(Vec::new()));
    let queue = Rc::clone(&translated);
    cluster.network.add_rule(move |datagram| {
        if datagram.source.ip() == device_ip && datagram.destination == public {
            return FilterAction::Redirect(private);
        } else if datagram.source != private || datagram.destination.ip() != device_ip {
            return FilterAction::Pass;
        }
        (queue.borrow_mut()).push(Datagram::new(public, datagram.destination, &datagram.bytes));
        FilterAction::Drop
    });
    move |cluster, duration| {
        for _ in 0..duration / LATENCY {
            cluster.run_for(LATENCY);
            (translated.take().into_iter()).for_each(|datagram| cluster.inject(0, datagram));
        }
    }
}

#[test]
fn push_arrives_after_another_gateway_has_taken_over_the_public_address() {
    // The device has had no keepalive reply of the old gateway at first.
    for (idle_time, max_delay) in [(5 * SECOND, 50 * SECOND), (100 * SECOND, 2 * ROUND_TRIP)] {
        let (mut cluster, _) = create_cluster::<40>();
        let connections = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1);
        cluster.run_for(idle_time);
        let old_gateway = cluster.find_gateway(connections[0].opener).unwrap();
        let [new_gateway] = cluster.add_gateways();
        let addresses = [old_gateway, new_gateway].map(|id| cluster.get_address(id));
        cluster.run_for(5 * SECOND);
        cluster.kill(old_gateway);
        cluster.update_membership();

        let run_for = translate_gateway_address(&mut cluster, addresses[0], addresses[1]);
        run_for(&mut cluster, MAX_PUSH_DELAY);
        cluster.send(connections[0].acceptor, b"push");
        run_for(&mut cluster, max_delay);
        let received = &cluster.get_flow(connections[0].opener).received;
        assert!(received.ends_with(b"push"), "{idle_time}");
    }
}

#[test]
fn short_drains_of_one_gateway_after_another_delay_no_push() {
    for (kind, is_ipv6) in NatKind::ALL
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        for (flow_count, idle_seconds) in [(1, 100), (5, 100), (1, 10)] {
            let (mut cluster, _) = create_cluster_with_underlay::<6>(is_ipv6);
            let connections = open_translated_flows(&mut cluster, kind, flow_count);
            cluster.run_for(idle_seconds * SECOND);
            for _ in 0..4 {
                let gateway = (cluster.find_gateway(connections[0].opener))
                    .expect("the flow has left the last one");
                cluster.update_gateway(gateway, |gateway, now| gateway.controller.start_drain(now));
                cluster.update_membership();
                // The default `drain_quiet_period`.
                cluster.run_for(3 * SECOND / 2);
                cluster.kill(gateway);
                cluster.update_membership();
                cluster.run_for(3 * SECOND);
            }
            let delay = measure_push(&mut cluster, &connections);
            assert!(
                delay < 2 * SECOND,
                "{kind:?}, {is_ipv6}, {flow_count}, {idle_seconds}: {delay}"
            );
        }
    }
}

#[test]
fn push_through_a_nat_that_does_not_filter_is_prompt_after_its_gateway_dies() {
    let (mut cluster, _) = create_cluster::<3>();
    let connections = open_translated_flows(&mut cluster, NatKind::FullCone, 1);
    cluster.run_for(60 * SECOND);
    let gateway = cluster.find_gateway(connections[0].opener).unwrap();
    cluster.kill(gateway);
    let delay = measure_push(&mut cluster, &connections);
    assert!(delay < 2 * SECOND, "delay = {delay} µs");
}

#[test]
fn receiving_device_migrates_if_it_hears_its_gateway_but_cannot_reach_it() {
    for (push_count, latency) in [
        (1, LATENCY),
        (20, LATENCY),
        (1, 15 * LATENCY),
        (20, 15 * LATENCY),
    ] {
        let (mut cluster, _) = create_cluster::<2>();
        cluster.network.latency = latency;
        cluster.agent_config.user_timeout = std::time::Duration::from_secs(15);
        let Connection { opener, acceptor } =
            open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
        cluster.run_for(10 * SECOND);
        let gateway_address = cluster.get_address(cluster.find_gateway(opener).unwrap());
        let device_ip = cluster.create_address(7, 1).ip();
        (cluster.network).add_filter(FilterAction::Drop, move |sent| {
            sent.source.ip() == device_ip && sent.destination == gateway_address
        });
        // A short push is no download, so the device sends only ACKs.
        for _ in 0..push_count {
            cluster.send(acceptor, b"push");
            cluster.run_for(SECOND / 10);
        }
        cluster.run_for(30 * SECOND);
        assert_eq!(
            cluster.get_flow(acceptor).error,
            None,
            "{push_count}, {latency}"
        );
    }
}

#[test]
fn close_completes_although_the_last_ack_is_lost_as_the_device_moves() {
    for offline_time in [SECOND / 10, 30 * SECOND] {
        let (mut cluster, _) = create_cluster::<2>();
        cluster.agent_config.socket_identity = 1;
        let Connection { opener, acceptor } = open_untranslated_flow(&mut cluster);
        cluster.shutdown(opener);
        cluster.run_for(SECOND);
        let address = cluster.get_address(opener.process);
        (cluster.network).add_filter(FilterAction::Drop, move |sent| sent.source == address);
        cluster.send(acceptor, b"response");
        cluster.shutdown(acceptor);
        cluster.wait_until(|cluster| cluster.get_flow(opener).is_closed);
        cluster.run_for(offline_time);
        move_device(&mut cluster, opener.process);
        cluster.run_for(SECOND);
        let log = cluster.get_flow(acceptor);
        assert_eq!((log.is_closed, log.error), (true, None), "{offline_time}");
    }
}

#[test]
fn device_uses_a_seed_that_is_another_address_of_an_unreachable_gateway() {
    let (mut cluster, gateways) = create_cluster::<40>();
    let connections = open_translated_flows(&mut cluster, NatKind::FullCone, 5);
    cluster.run_for(5 * SECOND);
    // As with NAT64, no listed address is reachable any more, and DNS gives a translated one.
    let (listed, alias) = (
        cluster.get_address(gateways[0]),
        cluster.create_address(6, 1),
    );
    let public_ip = cluster.nats[0].public_ip;
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source.ip() == public_ip && datagram.destination != alias
            || datagram.destination.ip() == public_ip && datagram.source != listed
    });
    let run_for = translate_gateway_address(&mut cluster, alias, listed);
    let device = connections[0].opener.process;
    cluster.update_stack(device, |stack, now| stack.set_seeds(now, &[alias]));
    (connections.iter()).for_each(|flow| cluster.send(flow.opener, b"request"));
    run_for(&mut cluster, 10 * SECOND);
    for flow in &connections {
        assert!(
            cluster
                .get_flow(flow.acceptor)
                .received
                .ends_with(b"request")
        );
    }
    let opener = cluster.start_connect(device, 0, SERVICE);
    run_for(&mut cluster, 2 * ROUND_TRIP);
    assert!(cluster.find_acceptor(opener).is_some());
}
