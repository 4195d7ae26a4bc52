//! Suspended, cloned and restored VMs, and credentials that overlap. Exactly one process wins.

use std::net::SocketAddr;

use pumice_agent::{AgentState, Stack};
use pumice_gateway::issue_credential;
use pumice_sim::{
    Connection, FilterAction, Micros, ProcessId, Program, RuleId, SECOND, SERVICE,
    ScriptedEndpoint, TestCluster,
};
use pumice_wire::{Claims, EndpointId, Frame, Instant};

use crate::fixtures::*;

/// Below every other endpoint's address, so that the order of addresses does not favour the original.
const NEW_ADDRESS: &str = "10.0.200.1:7000";

/// The memory and the monotonic clock of a VM.
struct VmImage(Box<ScriptedEndpoint>, Instant);

impl VmImage {
    fn suspend(cluster: &mut TestCluster, process: ProcessId) -> Self {
        match cluster.kill(process) {
            Some(Program::Endpoint(endpoint)) => Self(endpoint, cluster.read_clock(process)),
            _ => panic!("{process:?} is not a running endpoint"),
        }
    }

    fn resume(mut self, cluster: &mut TestCluster, address: SocketAddr) -> ProcessId {
        self.0.address = address;
        cluster.resume_endpoint(self.0, &[address], self.1)
    }
}

/// Two gateways, a device, and backend 1 after `uptime`. Equal calls give equal processes.
fn create_cluster(uptime: Micros) -> (TestCluster, [ProcessId; 2], ProcessId, ProcessId) {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways();
    cluster.wait_until_ready();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.run_for(uptime);
    (cluster, gateways, backend, device)
}

fn take_snapshot(uptime: Micros) -> VmImage {
    let (mut replica, _, backend, _) = create_cluster(uptime);
    VmImage::suspend(&mut replica, backend)
}

fn lookup_backend(cluster: &TestCluster, gateway: ProcessId) -> Option<SocketAddr> {
    let worker = &cluster.get_gateway(gateway).unwrap().workers[0];
    worker.lookup_endpoint(cluster.read_clock(gateway), EndpointId(1))
}

/// Uses `flows` for 10 s, and checks that `loser` is then fenced and their acceptor is not.
#[track_caller]
fn assert_fenced(cluster: &mut TestCluster, loser: ProcessId, flows: &[Connection]) {
    let end = cluster.now() + 10 * SECOND;
    while cluster.now() < end {
        exchange_all(cluster, flows);
    }
    let states = [loser, flows[0].acceptor.process]
        .map(|process| cluster.update_stack(process, |stack, _| stack.get_status().state));
    assert_eq!(states, [AgentState::Fenced, AgentState::Ready]);
}

#[test]
fn resumed_vm_never_fences_its_successor() {
    // Gateways that restart before the successor starts have never seen the first process.
    for (uptime, restart_step) in [(SECOND, None), (5 * SECOND, Some(0)), (5 * SECOND, Some(1))] {
        let (mut cluster, gateways, first, device) = create_cluster(uptime);
        let address = cluster.get_address(first);
        let image = VmImage::suspend(&mut cluster, first);
        for step in 0..2 {
            if restart_step == Some(step) {
                gateways
                    .into_iter()
                    .for_each(|gateway| drop(cluster.kill(gateway)));
                gateways
                    .into_iter()
                    .for_each(|gateway| _ = cluster.restart_gateway(gateway));
            }
            cluster.run_for(20 * SECOND);
            if step == 0 {
                cluster.add_backend(1);
            }
        }
        let flows = open_flows(&mut cluster, device, SERVICE, 10);
        let resumed = image.resume(&mut cluster, address);
        assert_fenced(&mut cluster, resumed, &flows);
    }
}

#[test]
fn clone_is_fenced_and_its_goodbye_does_not_end_the_original() {
    for is_leaving in [false, true] {
        let (mut cluster, _, _, device) = create_cluster(5 * SECOND);
        let flows = open_flows(&mut cluster, device, SERVICE, 10);
        let clone = take_snapshot(5 * SECOND).resume(&mut cluster, NEW_ADDRESS.parse().unwrap());
        if is_leaving {
            cluster.update_stack(clone, |stack, now| stack.leave(now));
            cluster.run_for(2 * SECOND);
            exchange_all(&mut cluster, &flows);
        } else {
            assert_fenced(&mut cluster, clone, &flows);
        }
        assert_no_reset(&cluster);
    }
}

#[test]
fn original_wins_at_a_gateway_that_heard_the_clone_first() {
    let (mut cluster, [gateway, _], original, device) = create_cluster(5 * SECOND);
    let flows = open_flows(&mut cluster, device, SERVICE, 10);
    let cut = cluster.cut_link(original, gateway);
    cluster.run_for(5 * SECOND);
    let address = NEW_ADDRESS.parse().unwrap();
    let clone = take_snapshot(5 * SECOND).resume(&mut cluster, address);
    cluster.wait_until(|cluster| lookup_backend(cluster, gateway) == Some(address));
    cluster.network.remove_rule(cut);
    cluster.run_for(SECOND);
    assert_fenced(&mut cluster, clone, &flows);
}

/// A clone that has served for 15 s in a zone with a restarted gateway, which is cut off from the original's.
struct PartitionedClone {
    cluster: TestCluster,
    clone: ProcessId,
    original_flows: Vec<Connection>,
    clone_flows: Vec<Connection>,
    cuts: Vec<RuleId>,
}

impl PartitionedClone {
    fn new() -> Self {
        let create_cluster = || {
            let mut cluster = TestCluster::new();
            cluster.settings.public_ports = 2000..=2007;
            cluster.agent_config.socket_identity = 1;
            let gateways = cluster.add_gateways::<2>();
            let (backend, device) = (cluster.add_backend(1), cluster.add_device());
            cluster.run_for(10 * SECOND);
            (cluster, gateways, backend, device)
        };
        let (mut replica, _, backend, _) = create_cluster();
        let image = VmImage::suspend(&mut replica, backend);
        let (mut cluster, [near, far], original, device) = create_cluster();
        let original_flows = open_flows(&mut cluster, device, SERVICE, 6);
        let far = cluster.restart_gateway(far);
        let clone = image.resume(&mut cluster, NEW_ADDRESS.parse().unwrap());
        let far_device = cluster.add_device();
        let mut cuts = Vec::new();
        for left in [near, original, device] {
            for right in [far, clone, far_device] {
                cuts.extend([cluster.cut_link(left, right), cluster.cut_link(right, left)]);
            }
        }
        for gateway in [near, far] {
            cluster.update_gateway(gateway, |gateway, now| {
                gateway.controller.set_peers(now, [])
            });
        }
        cluster.run_for(15 * SECOND);
        let clone_flows = open_flows(&mut cluster, far_device, SERVICE, 6);
        Self {
            cluster,
            clone,
            original_flows,
            clone_flows,
            cuts,
        }
    }
}

#[test]
fn original_that_kept_its_lease_wins_against_a_clone_that_took_over_behind_a_partition() {
    let mut split = PartitionedClone::new();
    let cluster = &mut split.cluster;
    (split.cuts.iter()).for_each(|&cut| cluster.network.remove_rule(cut));
    cluster.update_membership();
    cluster.run_for(3 * SECOND);
    assert_fenced(cluster, split.clone, &split.original_flows);
}

/// The clone cannot tell that its original still runs. Twelve flows have eight ports.
#[test]
fn clone_behind_a_partition_shares_tuples_but_no_bytes_with_its_original() {
    let PartitionedClone {
        mut cluster,
        original_flows,
        clone_flows,
        ..
    } = PartitionedClone::new();
    let get_address = |&flow: &Connection| get_public_address(&cluster, flow);
    let addresses = Vec::from_iter(original_flows.iter().map(get_address));
    assert!(
        clone_flows
            .iter()
            .any(|flow| addresses.contains(&get_address(flow)))
    );
    let flows = [original_flows, clone_flows].concat();
    for flow in &flows {
        cluster.send(flow.opener, format!("{flow:?}").as_bytes());
    }
    cluster.run_for(2 * SECOND);
    for flow in &flows {
        assert_eq!(
            cluster.get_flow(flow.acceptor).received,
            format!("{flow:?}").as_bytes()
        );
    }
}

#[test]
fn clone_that_is_being_fenced_accepts_no_flow_from_a_gateway_that_hears_only_it() {
    let (mut cluster, [gateway, _], original, device) = create_cluster(5 * SECOND);
    cluster.cut_link(original, gateway);
    cluster.run_for(5 * SECOND);
    let address = NEW_ADDRESS.parse().unwrap();
    let clone = take_snapshot(5 * SECOND).resume(&mut cluster, address);
    cluster.run_for(2 * SECOND);
    assert_eq!(lookup_backend(&cluster, gateway), Some(address));
    for _ in 0..20 {
        cluster.start_connect(device, 0, SERVICE);
    }
    cluster.run_for(SECOND);
    let syn_count = count_frames(&cluster, |datagram, frame| {
        datagram.destination == address && matches!(frame, Frame::Syn { .. })
    });
    assert!(syn_count > 0);
    assert_eq!(count_flows(&cluster, clone), 0);
}

#[test]
fn heartbeats_that_queue_up_at_a_paused_gateway_do_not_move_an_endpoint_to_its_clone() {
    for pause in (10..=20).map(|tenths| tenths * SECOND / 10) {
        let (mut cluster, [gateway, other], original, _) = create_cluster(5 * SECOND);
        cluster.kill(other);
        let address = NEW_ADDRESS.parse().unwrap();
        take_snapshot(5 * SECOND).resume(&mut cluster, address);
        cluster.wait_until(|cluster| {
            count_frames(cluster, |datagram, _| datagram.destination == address) > 0
        });
        cluster.run_for(SECOND / 100);
        cluster.set_paused(gateway, true);
        cluster.run_for(pause);
        cluster.set_paused(gateway, false);
        let end = cluster.now() + SECOND;
        while cluster.run_step(end) {
            assert_ne!(lookup_backend(&cluster, gateway), Some(address));
        }
        assert_eq!(
            lookup_backend(&cluster, gateway),
            Some(cluster.get_address(original))
        );
    }
}

#[test]
fn late_heartbeats_do_not_move_an_endpoint_to_its_clone() {
    for offset in (0..10).map(|tenths| tenths * SECOND / 10) {
        let (mut cluster, [gateway, _], original, device) = create_cluster(5 * SECOND);
        let flows = open_flows(&mut cluster, device, SERVICE, 10);
        cluster.run_for(offset);
        let (original_address, address) =
            (cluster.get_address(original), NEW_ADDRESS.parse().unwrap());
        cluster.network.add_rule(move |datagram| {
            let is_original = [datagram.source, datagram.destination].contains(&original_address);
            match datagram.is_lease_traffic() {
                true if is_original => FilterAction::Delay(SECOND / 2),
                true => FilterAction::Delay(SECOND / 4),
                false => FilterAction::Pass,
            }
        });
        let clone = take_snapshot(5 * SECOND).resume(&mut cluster, address);
        let end = cluster.now() + 5 * SECOND;
        while cluster.run_step(end) {
            assert_ne!(lookup_backend(&cluster, gateway), Some(address), "{offset}");
        }
        assert_fenced(&mut cluster, clone, &flows);
        assert_no_reset(&cluster);
    }
}

#[test]
fn gateway_that_resumes_after_a_lease_does_not_serve_the_process_that_it_had_fenced() {
    for is_clone in [false, true] {
        let (mut cluster, [gateway, other], first, _) = create_cluster(5 * SECOND);
        cluster.kill(other);
        let (winner, loser) = match is_clone {
            true => {
                let address = NEW_ADDRESS.parse().unwrap();
                (
                    first,
                    take_snapshot(5 * SECOND).resume(&mut cluster, address),
                )
            }
            false => (cluster.add_backend(1), first),
        };
        let [winner_address, loser_address] = [winner, loser].map(|id| cluster.get_address(id));
        cluster.run_for(2 * SECOND);
        cluster.set_paused(gateway, true);
        cluster.run_for(5 * SECOND);
        (cluster.network).add_filter(FilterAction::Delay(SECOND / 10), move |datagram| {
            datagram.source == winner_address
        });
        cluster.set_paused(gateway, false);
        let end = cluster.now() + 5 * SECOND;
        while cluster.run_step(end) {
            assert_ne!(lookup_backend(&cluster, gateway), Some(loser_address));
        }
        assert_eq!(lookup_backend(&cluster, gateway), Some(winner_address));
    }
}

#[test]
fn late_first_heartbeat_of_a_dead_predecessor_resets_no_flow_of_its_successor() {
    // If `is_overlapping`, heartbeats of the predecessor arrive after the successor's lease.
    for is_overlapping in [false, true] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let first = cluster.add_backend(1);
        let address = cluster.get_address(first);
        cluster.wait_until(|cluster| {
            count_frames(cluster, |_, frame| {
                matches!(frame, Frame::HeartbeatAck { .. })
            }) > 0
        });
        (cluster.network).add_filter(FilterAction::Delay(2 * SECOND), move |datagram| {
            datagram.source == address
        });
        cluster.run_for(SECOND / 10);
        if !is_overlapping {
            cluster.kill(first);
        }
        cluster.wall_clock_millis -= 5000;
        let successor = cluster.add_backend(1);
        cluster.run_for(SECOND / 2);
        let flow = cluster.connect(device, SERVICE);
        let cut = cluster.cut_link(successor, gateway);
        cluster.run_for(2 * SECOND);
        let expected = Some(cluster.get_address(successor));
        assert_eq!(lookup_backend(&cluster, gateway), expected);
        if is_overlapping {
            cluster.run_for(SECOND);
            cluster.kill(first);
            let end = cluster.now() + 3 * SECOND;
            while cluster.run_step(end) {
                assert_ne!(lookup_backend(&cluster, gateway), Some(address));
            }
        }
        cluster.send(flow.opener, b"late");
        // A gateway consults the former incarnations only while no process is in lease.
        cluster.wait_until(|cluster| lookup_backend(cluster, gateway).is_none());
        cluster.run_for(10 * SECOND);
        cluster.network.remove_rule(cut);
        assert_no_reset(&cluster);
        cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received.ends_with(b"late"));
    }
}

#[test]
fn original_that_resumes_never_fences_the_copy_that_has_replaced_it() {
    for has_restarted_gateways in [false, true] {
        let (mut cluster, gateways, original, device) = create_cluster(60 * SECOND);
        let address = cluster.get_address(original);
        let image = VmImage::suspend(&mut cluster, original);
        take_snapshot(5 * SECOND).resume(&mut cluster, NEW_ADDRESS.parse().unwrap());
        cluster.run_for(10 * SECOND);
        if has_restarted_gateways {
            gateways
                .into_iter()
                .for_each(|gateway| _ = cluster.restart_gateway(gateway));
            cluster.run_for(5 * SECOND);
        }
        let flows = open_flows(&mut cluster, device, SERVICE, 10);
        let resumed = image.resume(&mut cluster, address);
        assert_fenced(&mut cluster, resumed, &flows);
    }
}

#[test]
fn copy_that_registers_first_keeps_its_flows_if_no_gateway_had_answered_either() {
    let addresses = [NEW_ADDRESS, "10.0.200.2:7000"].map(|text| text.parse().unwrap());
    for [first_address, second_address] in [addresses, [addresses[1], addresses[0]]] {
        let [(mut cluster, device, first), (_, _, second)] = [(); 2].map(|()| {
            let mut cluster = TestCluster::new();
            cluster.add_gateways::<2>();
            cluster.wait_until_ready();
            let (device, backend) = (cluster.add_device(), cluster.add_backend(1));
            let image = VmImage::suspend(&mut cluster, backend);
            (cluster, device, image)
        });
        first.resume(&mut cluster, first_address);
        cluster.run_for(SECOND / 2);
        let flows = open_flows(&mut cluster, device, SERVICE, 10);
        let second = second.resume(&mut cluster, second_address);
        assert_fenced(&mut cluster, second, &flows);
    }
}

#[test]
fn snapshot_that_is_restored_elsewhere_replaces_the_dead_address_within_a_lease() {
    let (mut cluster, gateways, original, device) = create_cluster(60 * SECOND);
    cluster.kill(original);
    let address = NEW_ADDRESS.parse().unwrap();
    let restored = take_snapshot(5 * SECOND).resume(&mut cluster, address);
    cluster.run_for(3 * SECOND);
    let addresses = gateways.map(|gateway| lookup_backend(&cluster, gateway));
    assert_eq!(addresses, [Some(address); 2]);
    cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_endpoint(restored).unwrap().flows.len(), 1);
}

#[test]
fn restored_snapshot_accepts_no_replay_of_its_originals_flow() {
    let (mut cluster, _, original, device) = create_cluster(5 * SECOND);
    let (image, start_index) = (take_snapshot(5 * SECOND), cluster.network.sent.len());
    let flow = cluster.connect(device, SERVICE);
    exchange_all(&mut cluster, &[flow]);
    let (address, device_address) = (cluster.get_address(original), cluster.get_address(device));
    let mut capture = cluster.network.sent[start_index..].to_vec();
    capture.retain(|(_, datagram)| datagram.source == device_address);
    cluster.kill(original);
    cluster.run_for(5 * SECOND);
    let restored = image.resume(&mut cluster, address);
    cluster.run_for(2 * SECOND);
    let start_time = capture[0].0;
    for (time, datagram) in capture {
        cluster.inject(time - start_time, datagram);
    }
    cluster.run_for(2 * SECOND);
    let syn_count = count_frames(&cluster, |_, frame| matches!(frame, Frame::Syn { .. }));
    assert_eq!(
        (
            syn_count,
            cluster.get_endpoint(restored).unwrap().flows.len()
        ),
        (2, 0)
    );
}

#[test]
fn snapshot_that_is_restored_within_its_lease_accepts_no_replay() {
    let (mut cluster, _, original, device) = create_cluster(5 * SECOND);
    let (image, start_index) = (take_snapshot(5 * SECOND), cluster.network.sent.len());
    let flow = cluster.connect(device, SERVICE);
    exchange_all(&mut cluster, &[flow]);
    let address = cluster.get_address(original);
    let mut capture = cluster.network.sent[start_index..].to_vec();
    capture.retain(|(_, datagram)| datagram.destination == address);
    cluster.kill(original);
    let restored = image.resume(&mut cluster, address);
    cluster.run_for(SECOND / 10);
    let start_time = capture[0].0;
    for (time, datagram) in capture {
        cluster.inject(time - start_time, datagram);
    }
    cluster.run_for(SECOND / 10);
    let endpoint = cluster.get_endpoint(restored).unwrap();
    let handshake_count = endpoint.stack.get_status().handshake_count;
    assert_eq!((endpoint.flows.len(), handshake_count), (0, 1));
}

#[test]
fn restored_opener_with_new_entropy_accepts_no_replay_of_its_originals_answers() {
    for (entropy, is_replay_accepted) in [(0, true), (0x1234_5678_9abc, false)] {
        let (mut replica, _, _, device) = create_cluster(5 * SECOND);
        let image = VmImage::suspend(&mut replica, device);
        let (mut cluster, gateways, _, original) = create_cluster(5 * SECOND);
        let start_index = cluster.network.sent.len();
        let flow = cluster.connect(original, SERVICE);
        exchange_all(&mut cluster, &[flow]);
        let address = cluster.get_address(original);
        let mut capture = cluster.network.sent[start_index..].to_vec();
        capture.retain(|(_, datagram)| datagram.destination == address);
        for process in gateways.into_iter().chain([original]) {
            cluster.kill(process);
        }
        let restored = image.resume(&mut cluster, address);
        cluster.update_stack(restored, |stack, _| stack.add_entropy(entropy));
        let opener = cluster.start_connect(restored, 0, SERVICE);
        let start_time = capture[0].0;
        for (time, datagram) in capture {
            cluster.inject(time - start_time + 1000, datagram);
        }
        cluster.run_for(SECOND);
        let is_established = cluster.get_flow(opener).session_id.is_some();
        assert_eq!(is_established, is_replay_accepted);
    }
}

#[test]
fn gateway_that_cannot_reach_a_moved_endpoint_relays_its_segments() {
    let mut cluster = TestCluster::new();
    let [near, far] = cluster.add_gateways();
    let router = Router::install(&mut cluster, near);
    let (backend, client) = (cluster.add_backend(1), cluster.add_client(2));
    cluster.run_for(5 * SECOND);
    let address = NEW_ADDRESS.parse().unwrap();
    let backend = VmImage::suspend(&mut cluster, backend).resume(&mut cluster, address);
    let [near, far] = [near, far].map(|gateway| cluster.get_address(gateway));
    cluster
        .network
        .add_filter(FilterAction::Drop, move |datagram| {
            (datagram.source, datagram.destination) == (far, address)
        });
    router.set_routing(move |datagram| {
        if datagram.source == address {
            far
        } else {
            near
        }
    });
    cluster.run_for(5 * SECOND);
    let flow = cluster.connect(client, SERVICE);
    assert_eq!(flow.acceptor.process, backend);
    exchange_all(&mut cluster, &[flow]);
}

/// Starts endpoint 2 with the inner addresses of endpoint 1.
fn add_duplicate(cluster: &mut TestCluster) -> ProcessId {
    let process = cluster.add_client(2);
    let claims = Claims {
        endpoint_id: EndpointId(2),
        ..TestCluster::create_claims(1)
    };
    let mut config = cluster.agent_config.clone();
    config.credential = Some(issue_credential(
        &cluster.settings.keys.cluster_secret,
        claims,
    ));
    config.seeds = Vec::from_iter(
        cluster
            .iter_gateways()
            .map(|gateway| gateway.get_addresses()[0]),
    );
    let wall_clock_millis = cluster.wall_clock_millis + cluster.now() / 1000;
    cluster.update_stack(process, |stack, now| {
        *stack = Stack::new(config, Default::default(), [7; 32], wall_clock_millis, now);
    });
    process
}

#[test]
fn second_identifier_gets_an_inner_address_only_after_its_holder_has_died() {
    let (mut cluster, _, holder, device) = create_cluster(5 * SECOND);
    let flows = open_flows(&mut cluster, device, SERVICE, 3);
    let duplicate = add_duplicate(&mut cluster);
    assert_fenced(&mut cluster, duplicate, &flows);

    cluster.kill(holder);
    let replacement = add_duplicate(&mut cluster);
    cluster.run_for(10 * SECOND);
    let state = cluster.update_stack(replacement, |stack, _| stack.get_status().state);
    assert_eq!(state, AgentState::Ready);
}

/// The gateways have the same inputs as after the holder's death, until it resumes.
#[test]
fn second_identifier_keeps_an_inner_address_that_it_took_while_its_holder_had_no_lease() {
    let (mut cluster, _, holder, _) = create_cluster(5 * SECOND);
    cluster.set_paused(holder, true);
    let duplicate = add_duplicate(&mut cluster);
    cluster.run_for(5 * SECOND);
    cluster.set_paused(holder, false);
    cluster.run_for(10 * SECOND);
    let states =
        [holder, duplicate].map(|id| cluster.update_stack(id, |stack, _| stack.get_status().state));
    assert_eq!(states, [AgentState::Fenced, AgentState::Ready]);
}
