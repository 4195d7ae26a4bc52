//! A gateway hears the old process of an identity without its successor. The successor's flows wait,
//! whatever the wall clocks say. None may be delivered to the wrong process.

use pumice_agent::{AgentState, FlowError};
use pumice_gateway::EndpointState;
use pumice_sim::{
    Connection, Datagram, End, FilterAction, ProcessId, RuleId, SECOND, SERVICE, TestCluster,
};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, Heartbeat, InnerAddress};

use crate::fixtures::{
    EVERY_TIMEOUT, assert_no_reset, count_cached_flows, count_flows, exchange_all,
    get_public_address, open_flows, open_inbound_flow,
};
use crate::plain_site::Site;

const FLOW_COUNT: usize = 3;
const DAY_MILLIS: u64 = 86_400_000;
/// How far behind the wall clock of a host is that has started without one.
const UNSET_LAG_MILLIS: u64 = 50 * 365 * DAY_MILLIS;
/// A difference between two gateways' wall clocks that exceeds a lease.
const SKEW_MILLIS: u64 = 5000;

/// Two processes of backend 1, each with flows, and each heard by one of two gateways.
struct SplitIdentity {
    cluster: TestCluster,
    old_gateway: ProcessId,
    old_process: ProcessId,
    successor: ProcessId,
    old_device: ProcessId,
    new_device: ProcessId,
    old_flows: Vec<Connection>,
    new_flows: Vec<Connection>,
    /// The rules that keep each process from the other's gateway.
    backend_cuts: Vec<RuleId>,
    /// The same for the devices.
    device_cuts: Vec<RuleId>,
}

fn cut_pairs(cluster: &mut TestCluster, pairs: &[(ProcessId, ProcessId)]) -> Vec<RuleId> {
    (pairs.iter())
        .flat_map(|&(left, right)| [cluster.cut_link(left, right), cluster.cut_link(right, left)])
        .collect()
}

fn remove_rules(cluster: &mut TestCluster, rules: &[RuleId]) {
    (rules.iter()).for_each(|&rule| cluster.network.remove_rule(rule));
}

impl SplitIdentity {
    /// With `is_restarted`, the old process's gateway starts empty after the successor has its flows.
    /// The successor's wall clock is `clock_lead_millis` ahead of the old process's.
    fn new(is_restarted: bool, clock_lead_millis: u64) -> Self {
        Self::with_gateway_skew(is_restarted, clock_lead_millis, 0)
    }

    /// The gateways' wall clocks differ by `skew_millis`.
    fn with_gateway_skew(is_restarted: bool, clock_lead_millis: u64, skew_millis: u64) -> Self {
        let mut cluster = TestCluster::new();
        // Both processes must use the same ports, and each has one to spare.
        cluster.settings.public_ports = 2000..=2000 + FLOW_COUNT as u16;
        let [mut old_gateway] = cluster.add_gateways();
        cluster.gateway_wall_clock_millis += skew_millis;
        let [new_gateway] = cluster.add_gateways();
        let old_process = cluster.add_backend(1);
        let [old_device, new_device] = [(); 2].map(|()| cluster.add_device());
        cluster.wait_until_ready();
        let device_pairs = [(old_device, new_gateway), (new_device, old_gateway)];
        let device_cuts = cut_pairs(&mut cluster, &device_pairs);
        let old_flows = open_flows(&mut cluster, old_device, SERVICE, FLOW_COUNT);

        cluster.wall_clock_millis += clock_lead_millis;
        let successor = cluster.add_backend(1);
        let backend_pairs = [(old_process, new_gateway), (successor, old_gateway)];
        let backend_cuts = cut_pairs(&mut cluster, &backend_pairs);
        cluster.run_for(5 * SECOND);
        let new_flows = open_flows(&mut cluster, new_device, SERVICE, FLOW_COUNT);
        if is_restarted {
            old_gateway = cluster.restart_gateway(old_gateway);
            cluster.wait_until_ready();
        }
        for (flows, process) in [(&old_flows, old_process), (&new_flows, successor)] {
            assert!(flows.iter().all(|flow| flow.acceptor.process == process));
            exchange_all(&mut cluster, flows);
        }
        Self {
            cluster,
            old_gateway,
            old_process,
            successor,
            old_device,
            new_device,
            old_flows,
            new_flows,
            backend_cuts,
            device_cuts,
        }
    }

    /// Sends on each of `flows`, and returns their openers' errors 2 s later. Checks that no
    /// application read anything but the message of its own opener (P2).
    fn send_messages(&mut self, flows: &[Connection]) -> Vec<Option<FlowError>> {
        let cluster = &mut self.cluster;
        let mut expected_streams = Vec::new();
        for flow in self.old_flows.iter().chain(&self.new_flows) {
            let mut expected = cluster.get_flow(flow.acceptor).received.clone();
            if flows.contains(flow) {
                let message = format!("{flow:?}");
                cluster.send(flow.opener, message.as_bytes());
                expected.extend(message.bytes());
            }
            expected_streams.push((*flow, expected));
        }
        cluster.run_for(2 * SECOND);
        for (flow, expected) in expected_streams {
            let received = &cluster.get_flow(flow.acceptor).received;
            match cluster.get_flow(flow.opener).error {
                None => assert_eq!(*received, expected),
                Some(_) => assert!(expected.starts_with(received)),
            }
        }
        let get_error = |flow: &Connection| cluster.get_flow(flow.opener).error;
        flows.iter().map(get_error).collect()
    }

    fn list_public_addresses(&self, flows: &[Connection]) -> Vec<InnerAddress> {
        let get_address = |&flow| get_public_address(&self.cluster, flow);
        flows.iter().map(get_address).collect()
    }

    /// Ends the partition, and checks that the cluster settles on the successor.
    fn assert_convergence(mut self) {
        let cluster = &mut self.cluster;
        remove_rules(cluster, &self.backend_cuts);
        remove_rules(cluster, &self.device_cuts);
        cluster.run_for(5 * SECOND);
        let [old_state, new_state] = [self.old_process, self.successor]
            .map(|id| cluster.update_stack(id, |stack, _| stack.get_status().state));
        assert_eq!(
            (old_state, new_state),
            (AgentState::Fenced, AgentState::Ready)
        );
        let served = cluster.update_gateway(self.old_gateway, |gateway, now| {
            let endpoints = gateway.controller.inspect().iter_endpoints(now);
            Vec::from_iter(endpoints.map(|endpoint| (endpoint.state, endpoint.address)))
        });
        let expected = (EndpointState::Leased, cluster.get_address(self.successor));
        assert_eq!(served, Some(vec![expected]));
        let converged_at = cluster.now();

        // The flows of the old process fail at both ends, so each tuple has one live flow (P3).
        for flow in &self.old_flows {
            assert!(cluster.get_flow(flow.acceptor).error.is_some());
        }
        let is_open = |end: End| cluster.get_flow(end).error.is_none();
        let [mut old_flows, mut new_flows] = [self.old_flows.clone(), self.new_flows.clone()];
        old_flows.retain(|flow| is_open(flow.opener));
        new_flows.retain(|flow| is_open(flow.opener));
        assert!(self.send_messages(&old_flows).iter().all(is_reset));
        assert!(self.send_messages(&new_flows).iter().all(Option::is_none));
        let added_flow = self.cluster.connect(self.old_device, SERVICE);
        assert_eq!(added_flow.acceptor.process, self.successor);
        let added_address = get_public_address(&self.cluster, added_flow);
        assert!(
            !self
                .list_public_addresses(&new_flows)
                .contains(&added_address)
        );

        let cluster = &mut self.cluster;
        new_flows.push(added_flow);
        new_flows.into_iter().for_each(|flow| cluster.close(flow));
        // An acceptor whose opener was reset learns of that when it next sends.
        for flow in &self.new_flows {
            if cluster.get_flow(flow.opener).error.is_some() {
                cluster.send(flow.acceptor, b"late");
                assert!(is_reset(&Some(cluster.wait_for_error(flow.acceptor))));
            }
        }
        cluster.run_for(EVERY_TIMEOUT);
        assert_eq!(count_cached_flows(cluster), 0);
        for process in [self.successor, self.old_device, self.new_device] {
            assert_eq!(count_flows(cluster, process), 0);
        }

        // P6: nothing of a flow has gone to the old address since.
        let old_address = cluster.get_address(self.old_process);
        let is_stray = |(at, datagram): &(_, Datagram)| {
            *at >= converged_at
                && datagram.destination == old_address
                && !datagram.list_sessions().is_empty()
        };
        assert!(!cluster.network.sent.iter().any(is_stray));
    }
}

fn is_reset(error: &Option<FlowError>) -> bool {
    matches!(error, Some(FlowError::Reset(_)))
}

#[test]
fn both_processes_serve_their_own_flows_until_the_old_one_is_fenced() {
    for is_restarted in [false, true] {
        let mut split = SplitIdentity::new(is_restarted, 0);
        // Two acceptors serve one inner address, so P3's assumption does not hold either.
        let old_addresses = split.list_public_addresses(&split.old_flows);
        let new_addresses = split.list_public_addresses(&split.new_flows);
        assert!(old_addresses.iter().any(|old| new_addresses.contains(old)));
        let flows = [&split.old_flows[..], &split.new_flows].concat();
        assert!(split.send_messages(&flows).iter().all(Option::is_none));
        split.assert_convergence();
    }
}

#[test]
fn successors_flows_wait_at_a_gateway_that_hears_only_the_old_process() {
    for is_restarted in [false, true] {
        let mut split = SplitIdentity::new(is_restarted, 0);
        let (cluster, new_flows) = (&mut split.cluster, split.new_flows.clone());
        let new_gateway = cluster.find_gateway(new_flows[0].opener).unwrap();
        remove_rules(cluster, &split.device_cuts);
        let cuts = cut_pairs(cluster, &[(split.new_device, new_gateway)]);
        for flow in &new_flows {
            cluster.send(flow.opener, b"request");
        }
        cluster.run_for(60 * SECOND);
        assert_no_reset(cluster);
        remove_rules(cluster, &cuts);
        for flow in &new_flows {
            cluster.wait_until(|cluster| {
                cluster
                    .get_flow(flow.acceptor)
                    .received
                    .ends_with(b"request")
            });
        }
        split.assert_convergence();
    }
}

#[test]
fn old_process_that_resumes_at_a_cold_gateway_resets_no_flow_of_its_successor() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (old_process, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.run_for(5 * SECOND);
    cluster.set_paused(old_process, true);
    let successor = cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    let cut = cluster.cut_link(successor, gateway);
    cluster.restart_gateway(gateway);
    cluster.set_paused(old_process, false);
    cluster.send(flow.opener, b"request");
    cluster.run_for(30 * SECOND);
    assert_no_reset(&cluster);
    cluster.network.remove_rule(cut);
    cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received == b"request");
}

#[test]
fn old_process_regains_its_identity_once_its_dead_successors_flows_have_timed_out() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let (old_process, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.run_for(5 * SECOND);
    cluster.set_paused(old_process, true);
    let successor = cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    cluster.kill(successor);
    cluster.run_for(5 * SECOND);
    cluster.set_paused(old_process, false);
    cluster.run_for(125 * SECOND);
    assert_eq!(
        cluster.connect(device, SERVICE).acceptor.process,
        old_process
    );
}

/// The old process reaches no gateway that knows the successor, and all clocks disagree.
#[test]
fn successors_flows_are_neither_reset_nor_rerouted_at_a_gateway_that_hears_only_the_old_process() {
    for is_restarted in [false, true] {
        let mut split = SplitIdentity::with_gateway_skew(is_restarted, DAY_MILLIS, SKEW_MILLIS);
        let (cluster, new_flows) = (&mut split.cluster, split.new_flows.clone());
        let new_gateway = cluster.find_gateway(new_flows[0].opener).unwrap();
        remove_rules(cluster, &split.device_cuts);
        let pairs = [split.new_device, split.old_gateway].map(|id| (id, new_gateway));
        split.device_cuts = cut_pairs(cluster, &pairs);
        for flow in &new_flows {
            cluster.send(flow.opener, b"request");
        }
        cluster.run_for(2 * SECOND);
        assert_no_reset(cluster);
        for flow in &split.old_flows {
            assert!(
                !cluster
                    .get_flow(flow.acceptor)
                    .received
                    .ends_with(b"request")
            );
        }
        let old_process = split.cluster.get_endpoint(split.old_process).unwrap();
        assert_eq!(old_process.flows.len(), FLOW_COUNT);
        split.assert_convergence();
    }
}

/// Leaves the successor's device only the gateway that hears the old process.
fn check_flow_of_successor(mut split: SplitIdentity, is_peer_heard: bool) {
    let (cluster, flow) = (&mut split.cluster, split.new_flows[0]);
    let new_gateway = cluster.find_gateway(flow.opener).unwrap();
    remove_rules(cluster, &split.device_cuts);
    let mut cuts = cut_pairs(cluster, &[(split.new_device, new_gateway)]);
    if !is_peer_heard {
        cuts.extend(cut_pairs(cluster, &[(split.old_gateway, new_gateway)]));
    }
    cluster.send(flow.opener, b"request");
    cluster.run_for(60 * SECOND);
    assert_eq!(
        cluster.get_flow(flow.opener).error,
        None,
        "the successor's flow was reset"
    );
    remove_rules(cluster, &cuts);
    cluster.wait_until(|cluster| {
        cluster
            .get_flow(flow.acceptor)
            .received
            .ends_with(b"request")
    });
    split.assert_convergence();
}

#[test]
fn old_process_resets_no_flow_of_a_successor_whose_clock_is_ahead() {
    for is_restarted in [false, true] {
        for skew_millis in [0, SKEW_MILLIS] {
            let split = SplitIdentity::with_gateway_skew(is_restarted, DAY_MILLIS, skew_millis);
            check_flow_of_successor(split, true);
        }
    }
}

#[test]
fn old_process_behind_a_partition_resets_no_flow_of_a_successor_whose_clock_is_ahead() {
    for is_restarted in [false, true] {
        check_flow_of_successor(SplitIdentity::new(is_restarted, DAY_MILLIS), false);
    }
}

#[test]
fn old_process_resets_no_flow_of_its_successor_if_the_gateways_clocks_differ_too() {
    let split = SplitIdentity::with_gateway_skew(true, DAY_MILLIS, SKEW_MILLIS);
    check_flow_of_successor(split, false);
}

/// A gateway and a successor start behind a partition, so the old process misses that gateway only once the
/// gateways have met. The successor's flow has been idle since before then.
#[test]
fn idle_flow_of_a_successor_that_started_behind_a_partition_is_not_reset() {
    let mut cluster = TestCluster::new();
    cluster.has_membership = false;
    let [old_gateway] = cluster.add_gateways();
    let old_process = cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    let [new_gateway] = cluster.add_gateways();
    cluster.agent_config.seeds = vec![cluster.get_address(new_gateway)];
    let successor = cluster.add_backend(1);
    let backend_pairs = [(old_process, new_gateway), (successor, old_gateway)];
    cut_pairs(&mut cluster, &backend_pairs);
    let seed = cluster.get_address(old_gateway);
    cluster.agent_config.seeds.push(seed);
    let device = cluster.add_device();
    let device_cuts = cut_pairs(&mut cluster, &[(device, old_gateway)]);
    cluster.run_for(10 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    assert_eq!(flow.acceptor.process, successor);
    cluster.run_for(5 * SECOND);
    remove_rules(&mut cluster, &device_cuts);
    cluster.has_membership = true;
    cluster.update_membership();
    cluster.run_for(60 * SECOND);
    let device_cuts = cut_pairs(&mut cluster, &[(device, new_gateway)]);
    cluster.send(flow.opener, b"request");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_flow(flow.opener).error, None);
    remove_rules(&mut cluster, &device_cuts);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_flow(flow.acceptor).received, b"request");
}

/// The old process's gateway is suspended, so its clock understates the time since that process started.
#[test]
fn suspended_gateway_resets_no_idle_flow_of_a_successor() {
    let mut split = SplitIdentity::new(false, 0);
    let (cluster, flow) = (&mut split.cluster, split.new_flows[0]);
    let new_gateway = cluster.find_gateway(flow.opener).unwrap();
    remove_rules(cluster, &split.device_cuts);
    cut_pairs(cluster, &[(split.old_gateway, new_gateway)]);
    cluster.set_paused(split.old_gateway, true);
    cluster.run_for(20 * SECOND);
    cluster.set_clock_back(split.old_gateway, 20 * SECOND);
    cluster.set_paused(split.old_gateway, false);
    cluster.run_for(10 * SECOND);
    let device_cuts = cut_pairs(cluster, &[(split.new_device, new_gateway)]);
    cluster.send(flow.opener, b"request");
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_flow(flow.opener).error, None);
    remove_rules(cluster, &device_cuts);
    cluster.run_for(20 * SECOND);
    let received = &cluster.get_flow(flow.acceptor).received;
    assert!(received.ends_with(b"request"));
}

/// Starts a backend whose wall clock is 300 s behind its predecessor's at cold gateways, and later sends on
/// a flow of the predecessor. Meanwhile, one gateway is down for a while or for good. The cold gateways'
/// wall clocks differ by `skew_millis`.
fn check_reset_after_clock_step(is_peer_restarted: bool, skew_millis: u64) {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<2>();
    let flow = open_inbound_flow(&mut cluster);
    cluster.kill(flow.acceptor.process);
    gateways.into_iter().for_each(|id| drop(cluster.kill(id)));
    let [_, peer] = gateways.map(|id| {
        cluster.gateway_wall_clock_millis += skew_millis;
        cluster.restart_gateway(id)
    });
    cluster.wall_clock_millis -= 300_000;
    cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    cluster.kill(peer);
    cluster.update_membership();
    cluster.run_for(10 * SECOND);
    if is_peer_restarted {
        cluster.restart_gateway(peer);
    }
    cluster.run_for(400 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    let error = cluster.get_flow(flow.opener).error;
    assert!(is_reset(&error), "the lost flow has no reset after 2 s");
}

#[test]
fn process_whose_clock_was_set_back_resets_its_predecessors_flows() {
    for skew_millis in [0, SKEW_MILLIS] {
        check_reset_after_clock_step(true, skew_millis);
    }
}

#[test]
fn process_whose_clock_was_set_back_resets_its_predecessors_flows_without_a_peer() {
    check_reset_after_clock_step(false, 0);
}

#[test]
fn process_whose_clock_was_set_back_resets_flows_if_the_gateways_clocks_differ_too() {
    check_reset_after_clock_step(false, SKEW_MILLIS);
}

/// Starts a successor whose wall clock is `clock_lag_millis` behind at a cold gateway. After another restart,
/// that gateway hears the old process alone for 500 ms, and then both. That restart advances the gateway's
/// wall clock by `skew_millis`.
fn check_succession_at_cold_gateway(clock_lag_millis: u64, skew_millis: u64) {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (old_process, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.run_for(5 * SECOND);
    cluster.set_paused(old_process, true);
    let gateway = cluster.restart_gateway(gateway);
    cluster.wall_clock_millis -= clock_lag_millis;
    let successor = cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    cluster.set_paused(successor, true);
    cluster.gateway_wall_clock_millis += skew_millis;
    cluster.restart_gateway(gateway);
    cluster.set_paused(old_process, false);
    cluster.run_for(SECOND / 2);
    cluster.set_paused(successor, false);
    cluster.run_for(10 * SECOND);
    let state = cluster.update_stack(successor, |stack, _| stack.get_status().state);
    assert_ne!(state, AgentState::Fenced, "the successor was fenced");
    exchange_all(&mut cluster, &[flow]);
}

#[test]
fn successor_displaces_an_old_process_that_a_cold_gateway_heard_first() {
    for skew_millis in [0, SKEW_MILLIS] {
        check_succession_at_cold_gateway(0, skew_millis);
    }
}

#[test]
fn successor_whose_clock_is_behind_displaces_a_leased_old_process() {
    check_succession_at_cold_gateway(86_400_000, 0);
}

#[test]
fn successor_whose_clock_is_behind_wins_if_the_gateways_clocks_differ_too() {
    check_succession_at_cold_gateway(86_400_000, SKEW_MILLIS);
}

/// Starts a backend at a cold gateway, which later restarts again, so that the backend may have a successor.
/// A flow of its predecessor then sends.
#[test]
fn process_that_was_out_of_contact_resets_its_predecessors_flows() {
    let mut cluster = TestCluster::new();
    let [mut gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.run_for(SECOND);
    cluster.kill(flow.acceptor.process);
    gateway = cluster.restart_gateway(gateway);
    cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    cluster.kill(gateway);
    cluster.run_for(10 * SECOND);
    cluster.restart_gateway(gateway);
    cluster.run_for(10 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(SECOND / 10);
    assert!(is_reset(&cluster.get_flow(flow.opener).error));
}

/// The device's monotonic clock stops while its backend and then the gateway restart.
#[test]
fn suspended_device_is_reset_at_a_gateway_that_forgot_its_backend() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.run_for(SECOND);
    cluster.set_paused(flow.opener.process, true);
    cluster.kill(flow.acceptor.process);
    cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    cluster.kill(gateway);
    cluster.run_for(10 * SECOND);
    cluster.restart_gateway(gateway);
    cluster.run_for(10 * SECOND);
    cluster.set_clock_back(flow.opener.process, 30 * SECOND);
    cluster.set_paused(flow.opener.process, false);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    assert!(
        is_reset(&cluster.get_flow(flow.opener).error),
        "the lost flow has no reset after 2 s"
    );
}

/// The only gateway restarts long after a backend started with its wall clock set back, just before a
/// flow of its predecessor sends.
#[test]
fn process_whose_clock_was_set_back_resets_its_predecessors_flows_at_a_new_gateway() {
    let mut cluster = TestCluster::new();
    let [mut gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.kill(flow.acceptor.process);
    gateway = cluster.restart_gateway(gateway);
    cluster.wall_clock_millis -= 300_000;
    cluster.add_backend(1);
    for duration in [10 * SECOND, 400 * SECOND] {
        cluster.run_for(duration);
        cluster.kill(gateway);
        cluster.run_for(10 * SECOND);
        gateway = cluster.restart_gateway(gateway);
    }
    cluster.run_for(10 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    let error = cluster.get_flow(flow.opener).error;
    assert!(is_reset(&error), "the lost flow has no reset after 2 s");
}

/// Restarts a backend with its wall clock a day back, 10 s before it loses its gateway. A flow of its
/// predecessor sends after `idle_seconds`, at a gateway that has just restarted.
fn check_reset_of_idle_flow_after_clock_step(idle_seconds: u64) {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.agent_config.keepalive_interval = std::time::Duration::from_secs(2 * idle_seconds);
    let [mut gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.kill(flow.acceptor.process);
    gateway = cluster.restart_gateway(gateway);
    cluster.wall_clock_millis -= 86_400_000;
    cluster.add_backend(1);
    for seconds in [10, idle_seconds] {
        cluster.run_for(seconds * SECOND);
        cluster.kill(gateway);
        cluster.run_for(10 * SECOND);
        gateway = cluster.restart_gateway(gateway);
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_flow(flow.opener).error, None);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    let error = cluster.get_flow(flow.opener).error;
    assert!(is_reset(&error), "the lost flow has no reset after 2 s");
}

#[test]
fn process_whose_clock_was_set_back_resets_a_flow_that_was_idle_for_minutes() {
    check_reset_of_idle_flow_after_clock_step(400);
}

#[test]
fn process_whose_clock_was_set_back_resets_a_flow_that_was_idle_for_a_day() {
    check_reset_of_idle_flow_after_clock_step(100_000);
}

/// A backend whose wall clock is a day ahead crashes with the only gateway, and its successor has the right time.
/// If `has_survivor`, another inside endpoint keeps running. Returns the opener of the predecessor's flow, which
/// has sent 2 s ago.
fn replace_backend_whose_clock_is_ahead(has_survivor: bool) -> (TestCluster, End) {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    if has_survivor {
        cluster.add_client(2);
    }
    cluster.wall_clock_millis += DAY_MILLIS;
    let flow = open_inbound_flow(&mut cluster);
    cluster.wall_clock_millis -= DAY_MILLIS;
    cluster.run_for(3 * SECOND);
    cluster.kill(flow.acceptor.process);
    cluster.restart_gateway(gateway);
    cluster.run_for(3 * SECOND);
    let successor = cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    let new_flow = cluster.connect(flow.opener.process, SERVICE);
    assert_eq!(new_flow.acceptor.process, successor);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    (cluster, flow.opener)
}

#[test]
fn inside_endpoint_carries_the_cluster_time_over_a_restart_of_all_gateways() {
    let (cluster, opener) = replace_backend_whose_clock_is_ahead(true);
    assert!(is_reset(&cluster.get_flow(opener).error));
}

#[test]
fn lost_flow_times_out_if_no_process_has_kept_a_cluster_time_that_was_ahead() {
    let (mut cluster, opener) = replace_backend_whose_clock_is_ahead(false);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, Some(FlowError::TimedOut));
}

#[test]
fn successor_resets_the_flows_of_a_process_with_the_latest_wall_clock_of_linux() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    cluster.run_for(5 * SECOND);
    let wall_clock_millis =
        std::mem::replace(&mut cluster.wall_clock_millis, i64::MAX as u64 / 1_000_000);
    let flow = open_inbound_flow(&mut cluster);
    cluster.kill(flow.acceptor.process);
    cluster.wall_clock_millis = wall_clock_millis;
    cluster.add_backend(1);
    cluster.run_for(10 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    assert!(is_reset(&cluster.get_flow(flow.opener).error));
}

/// Opens a flow at the successor of a paused process, calls `stop_successor` while the flow's device is cut off,
/// and resumes the old process. The flow has sent 2 s ago.
fn fail_back_to_old_process(
    stop_successor: impl FnOnce(&mut TestCluster, ProcessId),
) -> (TestCluster, Connection) {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (old_process, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.run_for(5 * SECOND);
    cluster.set_paused(old_process, true);
    let successor = cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    cluster.run_for(SECOND);
    let cuts = cut_pairs(&mut cluster, &[(device, gateway)]);
    stop_successor(&mut cluster, successor);
    cluster.run_for(5 * SECOND);
    remove_rules(&mut cluster, &cuts);
    cluster.set_paused(old_process, false);
    cluster.run_for(5 * SECOND);
    let new_flow = cluster.connect(device, SERVICE);
    assert_eq!(new_flow.acceptor.process, old_process);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    (cluster, flow)
}

#[test]
fn old_process_resets_the_flows_of_a_successor_that_has_left() {
    let (cluster, flow) = fail_back_to_old_process(|cluster, successor| {
        cluster.update_stack(successor, |stack, now| stack.leave(now));
        cluster.run_for(SECOND);
        cluster.kill(successor);
    });
    assert!(is_reset(&cluster.get_flow(flow.opener).error));
}

/// The gateway has the same inputs in both runs until the paused successor resumes.
#[test]
fn flows_of_a_silent_successor_wait_for_it_after_a_failback() {
    let (mut cluster, flow) =
        fail_back_to_old_process(|cluster, successor| cluster.set_paused(successor, true));
    cluster.run_for(60 * SECOND);
    cluster.set_paused(flow.acceptor.process, false);
    cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received == b"request");

    let (mut cluster, flow) =
        fail_back_to_old_process(|cluster, successor| drop(cluster.kill(successor)));
    cluster.run_for(120 * SECOND);
    let error = cluster.get_flow(flow.opener).error;
    assert_eq!(error, Some(FlowError::TimedOut));
}

/// The second of three processes is displaced, returns, and is then silent while the first returns.
#[test]
fn old_process_resets_no_flow_of_a_silent_successor_that_had_returned_itself() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let device = cluster.add_device();
    let [first, second, _] = [(); 3].map(|()| {
        let process = cluster.add_backend(1);
        cluster.run_for(5 * SECOND);
        cluster.set_paused(process, true);
        process
    });
    cluster.run_for(5 * SECOND);
    cluster.set_paused(second, false);
    cluster.run_for(5 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    assert_eq!(flow.acceptor.process, second);
    cluster.set_paused(second, true);
    cluster.run_for(5 * SECOND);
    cluster.set_paused(first, false);
    cluster.run_for(5 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(10 * SECOND);
    assert_no_reset(&cluster);
    cluster.set_paused(second, false);
    cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received == b"request");
}

/// Restarts the only gateway and a backend. Both start with wall clocks behind the cluster time, and meet before
/// the gateway hears the inside endpoint that has kept running. The backend's lost flow has sent 2 s ago.
fn restart_before_survivor_is_heard(
    gateway_lag_millis: u64,
    backend_lag_millis: u64,
    has_pending_connect: bool,
) -> (TestCluster, End) {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let survivor = cluster.add_client(2);
    let flow = open_inbound_flow(&mut cluster);
    cluster.run_for(5 * SECOND);
    cluster.kill(flow.acceptor.process);
    cluster.set_paused(survivor, true);
    cluster.gateway_wall_clock_millis -= gateway_lag_millis;
    cluster.wall_clock_millis -= backend_lag_millis;
    cluster.restart_gateway(gateway);
    let successor = cluster.add_backend(1);
    if has_pending_connect {
        cluster.start_connect(successor, 0, SERVICE);
    }
    // The gateway waits 2 s for an endpoint with a copy of the configuration.
    cluster.run_for(5 * SECOND / 2);
    cluster.set_paused(survivor, false);
    cluster.run_for(2 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    (cluster, flow.opener)
}

#[test]
fn gateway_with_an_unset_clock_waits_for_the_time_of_a_survivor() {
    let (cluster, opener) = restart_before_survivor_is_heard(UNSET_LAG_MILLIS, DAY_MILLIS, false);
    assert!(is_reset(&cluster.get_flow(opener).error));
}

/// The successor's `flow_count` includes its pending connect, which must not make it a survivor.
#[test]
fn pending_connect_does_not_end_the_wait_of_a_gateway_with_an_unset_clock() {
    let (cluster, opener) = restart_before_survivor_is_heard(UNSET_LAG_MILLIS, DAY_MILLIS, true);
    let error = cluster.get_flow(opener).error;
    assert!(is_reset(&error), "the lost flow has no reset: {error:?}");
}

/// Until it accepts the backend, the gateway has the same inputs as in a cluster without a survivor.
#[test]
fn lost_flow_times_out_if_the_only_process_with_the_cluster_time_is_heard_late() {
    let (mut cluster, opener) = restart_before_survivor_is_heard(DAY_MILLIS, DAY_MILLIS, false);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, Some(FlowError::TimedOut));
}

/// The peer's copy of the configuration ends the wait for an endpoint, and the successor does not reach that peer.
#[test]
fn gateway_whose_clock_is_behind_takes_the_time_of_a_peer() {
    let mut cluster = TestCluster::new();
    let [gateway, peer] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.run_for(5 * SECOND);
    cluster.kill(flow.acceptor.process);
    cluster.gateway_wall_clock_millis -= DAY_MILLIS;
    cluster.wall_clock_millis -= DAY_MILLIS;
    cluster.restart_gateway(gateway);
    cluster.update_membership();
    let successor = cluster.add_backend(1);
    let cut = cluster.cut_link(successor, peer);
    cluster.run_for(3 * SECOND);
    cluster.network.remove_rule(cut);
    cluster.run_for(2 * SECOND);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    assert!(is_reset(&cluster.get_flow(flow.opener).error));
}

#[test]
fn first_backend_waits_one_lease_at_a_gateway_with_an_unset_clock() {
    let mut cluster = TestCluster::new();
    cluster.gateway_wall_clock_millis -= UNSET_LAG_MILLIS;
    cluster.add_gateways::<1>();
    let backend = cluster.add_backend(1);
    let states = [2 * SECOND, 2 * SECOND].map(|duration| {
        cluster.run_for(duration);
        cluster.update_stack(backend, |stack, _| stack.get_status().state)
    });
    assert_eq!(
        states.map(|state| state == AgentState::Ready),
        [false, true]
    );
}

#[test]
fn gateway_with_an_unset_clock_refuses_no_connect_before_its_first_backend_registers() {
    let mut cluster = TestCluster::new();
    cluster.gateway_wall_clock_millis -= UNSET_LAG_MILLIS;
    cluster.add_gateways::<1>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.run_for(5 * SECOND / 2);
    let openers = Vec::from_iter((0..100).map(|_| {
        cluster.run_for(SECOND / 100);
        cluster.start_connect(device, 0, SERVICE)
    }));
    cluster.run_for(5 * SECOND);
    for opener in openers {
        assert_eq!(cluster.get_flow(opener).error, None);
        assert!(cluster.find_acceptor(opener).is_some());
    }
}

/// The backend has had one acceptance, and has neither a flow nor a lease when the gateway returns.
#[test]
fn gateway_with_an_unset_clock_registers_a_young_survivor_at_once() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    cluster.run_for(5 * SECOND);
    cluster.add_backend(1);
    cluster.run_for(SECOND / 2);
    cluster.kill(gateway);
    cluster.run_for(5 * SECOND);
    cluster.gateway_wall_clock_millis -= UNSET_LAG_MILLIS;
    let gateway = cluster.restart_gateway(gateway);
    cluster.run_for(SECOND);
    let states = cluster.update_gateway(gateway, |gateway, now| {
        Vec::from_iter(
            (gateway.controller.inspect().iter_endpoints(now)).map(|endpoint| endpoint.state),
        )
    });
    assert_eq!(states, Some(vec![EndpointState::Leased]));
}

/// Starts backend 1, which gets its challenge. The returned rule drops its answers.
fn add_challenged_backend(cluster: &mut TestCluster) -> (ProcessId, RuleId) {
    let backend = cluster.add_backend(1);
    let address = cluster.get_address(backend);
    let has_nonce = |frame: Frame<'_>| {
        matches!(frame, Frame::Heartbeat { body }
            if Heartbeat::read(&mut { body }).is_ok_and(|own| own.nonce.issued_micros != 0))
    };
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == address && datagram.iter_frames().any(has_nonce)
    });
    cluster.run_for(SECOND / 10);
    (backend, rule)
}

/// Another host advances the cluster time between both processes' challenges and their acceptances.
#[test]
fn old_process_resets_no_flow_that_its_successor_accepted_just_after_a_jump_of_the_cluster_time() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let device = cluster.add_device();
    cluster.run_for(5 * SECOND);
    let processes = [(); 2].map(|()| add_challenged_backend(&mut cluster));
    cluster.wall_clock_millis += DAY_MILLIS;
    cluster.add_client(2);
    cluster.run_for(SECOND / 10);
    for (process, rule) in processes {
        cluster.network.remove_rule(rule);
        cluster.wait_until(|cluster| {
            let stack = &cluster.get_endpoint(process).unwrap().stack;
            stack.get_status().state == AgentState::Ready
        });
        cluster.set_paused(processes[0].0, true);
    }
    let [old_process, successor] = processes.map(|(process, _)| process);
    let flow = cluster.connect(device, SERVICE);
    assert_eq!(flow.acceptor.process, successor);
    let cut = cluster.cut_link(successor, gateway);
    cluster.restart_gateway(gateway);
    cluster.set_paused(old_process, false);
    cluster.send(flow.opener, b"request");
    cluster.run_for(10 * SECOND);
    assert_no_reset(&cluster);
    cluster.network.remove_rule(cut);
    cluster.wait_until(|cluster| cluster.get_flow(flow.acceptor).received == b"request");
}

/// No gateway has answered the old process when its successor starts, `start_gap` later. Another host then advances
/// the cluster time. Returns the old process, the successor and a flow of that.
fn jump_before_old_process_is_heard(start_gap: u64) -> (TestCluster, [ProcessId; 2], Connection) {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let device = cluster.add_device();
    cluster.run_for(5 * SECOND);
    let old_process = cluster.add_backend(1);
    cluster.set_paused(old_process, true);
    cluster.run_for(start_gap);
    let successor = cluster.add_backend(1);
    cluster.run_for(2 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    cluster.wall_clock_millis += DAY_MILLIS;
    cluster.add_client(2);
    cluster.run_for(SECOND);
    (cluster, [old_process, successor], flow)
}

fn get_state(cluster: &mut TestCluster, process: ProcessId) -> AgentState {
    cluster.update_stack(process, |stack, _| stack.get_status().state)
}

#[test]
fn old_process_that_is_first_heard_after_a_jump_of_the_cluster_time_is_fenced() {
    for start_gap in [2 * SECOND, SECOND / 2, SECOND / 50] {
        let (mut cluster, [old_process, _], flow) = jump_before_old_process_is_heard(start_gap);
        cluster.set_paused(old_process, false);
        cluster.run_for(10 * SECOND);
        let state = get_state(&mut cluster, old_process);
        assert_eq!(state, AgentState::Fenced, "start_gap={start_gap}");
        exchange_all(&mut cluster, &[flow]);
    }
}

/// The successor's lease has ended during the gateway's pause, and the old process is heard before its renewal.
#[test]
fn old_process_that_is_first_heard_after_a_jump_is_fenced_if_its_successors_lease_has_lapsed() {
    let (mut cluster, processes, flow) = jump_before_old_process_is_heard(2 * SECOND);
    let gateway = cluster.list_gateways()[0];
    cluster.set_paused(gateway, true);
    cluster.run_for(4 * SECOND);
    cluster.set_paused(processes[1], true);
    cluster.set_paused(gateway, false);
    cluster.set_paused(processes[0], false);
    cluster.run_for(SECOND / 10);
    cluster.set_paused(processes[1], false);
    cluster.run_for(10 * SECOND);
    let states = processes.map(|process| get_state(&mut cluster, process));
    assert_eq!(states, [AgentState::Fenced, AgentState::Ready]);
    exchange_all(&mut cluster, &[flow]);
}

/// The cluster time jumps by `jump_millis`, and the old process is first heard while its successor is paused beyond
/// its lease. Returns whether a request on the successor's plain flow arrives or is reset within 10 s.
fn is_resumed_successors_flow_served_or_reset(jump_millis: u64) -> bool {
    let Site {
        mut cluster, peer, ..
    } = Site::new();
    cluster.run_for(5 * SECOND);
    let old_process = cluster.add_backend(1);
    cluster.set_paused(old_process, true);
    cluster.run_for(2 * SECOND);
    let successor = cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    let opener = cluster.start_connect(peer, 0, SERVICE);
    cluster.run_for(2 * SECOND);
    let acceptor = End {
        process: successor,
        index: 0,
    };
    cluster.exchange(opener, acceptor);
    cluster.wall_clock_millis += jump_millis;
    cluster.add_client(2);
    cluster.run_for(2 * SECOND);
    cluster.set_paused(successor, true);
    cluster.run_for(5 * SECOND);
    cluster.set_paused(old_process, false);
    cluster.run_for(6 * SECOND);
    cluster.set_paused(successor, false);
    cluster.run_for(10 * SECOND);
    let states = [old_process, successor].map(|process| get_state(&mut cluster, process));
    assert!(states.contains(&AgentState::Fenced) && states.contains(&AgentState::Ready));
    cluster.send(opener, b"request");
    cluster.run_for(10 * SECOND);
    let is_served = cluster.get_flow(acceptor).received.ends_with(b"request");
    let is_resolved = is_served || cluster.get_flow(opener).error.is_some();
    // The reset must come after `holder_timeout` at the latest.
    cluster.run_for(120 * SECOND);
    let expected_error = (states[1] == AgentState::Fenced).then_some(FlowError::ResetByPeer);
    assert_eq!(cluster.get_flow(opener).error, expected_error);
    is_resolved
}

#[test]
#[should_panic(expected = "the fenced successor's flow has no reset after 10 s")]
fn known_issue_flow_of_a_successor_that_is_fenced_after_a_jump_is_reset_promptly() {
    assert!(is_resumed_successors_flow_served_or_reset(0));
    assert!(
        is_resumed_successors_flow_served_or_reset(DAY_MILLIS),
        "the fenced successor's flow has no reset after 10 s"
    );
}

/// The restarted gateway challenges the old process after the jump, and hears the successor within its discovery.
#[test]
fn old_process_is_fenced_if_the_cluster_time_jumps_during_a_discovery() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let device = cluster.add_device();
    cluster.run_for(5 * SECOND);
    let old_process = cluster.add_backend(1);
    cluster.set_paused(old_process, true);
    cluster.run_for(2 * SECOND);
    let successor = cluster.add_backend(1);
    cluster.run_for(2 * SECOND);
    let flow = cluster.connect(device, SERVICE);
    cluster.set_paused(successor, true);
    cluster.restart_gateway(gateway);
    cluster.wall_clock_millis += DAY_MILLIS;
    cluster.add_client(2);
    cluster.run_for(SECOND / 5);
    cluster.set_paused(old_process, false);
    cluster.run_for(SECOND / 2);
    cluster.set_paused(successor, false);
    cluster.run_for(15 * SECOND);
    let states = [old_process, successor].map(|process| get_state(&mut cluster, process));
    assert_eq!(states, [AgentState::Fenced, AgentState::Ready]);
    exchange_all(&mut cluster, &[flow]);
}

/// The gateway has the same inputs as if the other process had ended before this one started, after the jump.
#[test]
fn old_process_wins_if_it_is_first_heard_after_a_jump_by_a_gateway_without_its_successor() {
    let (mut cluster, processes, flow) = jump_before_old_process_is_heard(2 * SECOND);
    cluster.set_paused(processes[1], true);
    cluster.restart_gateway(cluster.list_gateways()[0]);
    cluster.set_paused(processes[0], false);
    cluster.run_for(3 * SECOND);
    cluster.set_paused(processes[1], false);
    cluster.run_for(10 * SECOND);
    let states = processes.map(|process| get_state(&mut cluster, process));
    assert_eq!(states, [AgentState::Ready, AgentState::Fenced]);
    cluster.send(flow.opener, b"request");
    cluster.run_for(2 * SECOND);
    assert!(is_reset(&cluster.get_flow(flow.opener).error));
}

/// The successor's wall clock is behind, so it has its start only from the answers, less their delay.
#[test]
fn older_process_can_win_if_both_start_within_a_round_trip() {
    use AgentState::{Fenced, Ready};
    for (delay, expected) in [
        (SECOND / 20, [Fenced, Ready]),
        (SECOND / 5, [Ready, Fenced]),
    ] {
        let mut cluster = TestCluster::new();
        cluster.add_gateways::<1>();
        cluster.run_for(5 * SECOND);
        let old_process = cluster.add_backend(1);
        cluster.run_for(SECOND / 10);
        cluster.wall_clock_millis -= SKEW_MILLIS;
        let successor = cluster.add_backend(1);
        let address = cluster.get_address(successor);
        (cluster.network).add_filter(FilterAction::Delay(delay), move |sent| {
            sent.destination == address
        });
        cluster.run_for(15 * SECOND);
        let states = [old_process, successor].map(|process| get_state(&mut cluster, process));
        assert_eq!(states, expected, "delay={delay}");
    }
}
