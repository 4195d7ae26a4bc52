//! A lease proves the data path, and outlasts a slow or lossy one.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;

use pumice_agent::FlowError;
use pumice_gateway::EndpointState;
use pumice_sim::{Datagram, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, HeartbeatAck, RefuseReason, Verdict};

use crate::fixtures::*;

fn get_backend_state(cluster: &TestCluster, gateway: ProcessId) -> EndpointState {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    let mut endpoints = controller
        .inspect()
        .iter_endpoints(cluster.read_clock(gateway));
    endpoints.next().unwrap().state
}

#[test]
fn holder_whose_round_trip_exceeds_the_lease_keeps_its_flows() {
    for round_trip in [3_200_000, 10 * SECOND] {
        let mut cluster = TestCluster::new();
        let gateways = cluster.add_gateways::<2>();
        let flow = open_inbound_flow(&mut cluster);
        let address = cluster.get_address(flow.acceptor.process);
        (cluster.network).add_filter(FilterAction::Delay(round_trip / 2), move |datagram| {
            [datagram.source, datagram.destination].contains(&address)
        });
        cluster.run_for(10 * SECOND);
        exchange_all(&mut cluster, &[flow]);
        let gateway = cluster.find_gateway(flow.opener).unwrap();
        cluster.kill(gateway);
        exchange_all(&mut cluster, &[flow]);
        assert_no_reset(&cluster);

        // The lease still ends three periods after the last heartbeat arrives.
        cluster.kill(flow.acceptor.process);
        cluster.run_for(round_trip / 2 + cluster.network.latency + 3 * SECOND);
        let survivor = gateways[usize::from(gateways[0] == gateway)];
        assert_eq!(get_backend_state(&cluster, survivor), EndpointState::Lapsed);
    }
}

#[test]
fn endpoint_that_receives_data_keeps_its_lease_without_answers_to_its_heartbeats() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.network.add_filter(FilterAction::Drop, |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::HeartbeatAck { .. }))
    });
    for _ in 0..200 {
        exchange_all(&mut cluster, &[flow]);
        assert_eq!(get_backend_state(&cluster, gateway), EndpointState::Leased);
    }

    // Heartbeats alone, which echo the old nonce, do not extend the lease in a one-way partition.
    let address = cluster.get_address(flow.acceptor.process);
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == address
    });
    cluster.run_for(3 * SECOND);
    for _ in 0..100 {
        cluster.run_for(SECOND / 10);
        assert_eq!(get_backend_state(&cluster, gateway), EndpointState::Lapsed);
    }
}

#[test]
fn idle_backend_keeps_the_data_path_through_a_stateful_firewall_open() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    let address = cluster.get_address(backend);
    let open_peers = Rc::new(RefCell::new(HashSet::new()));
    let firewall = Rc::clone(&open_peers);
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        if datagram.source == address {
            firewall.borrow_mut().insert(datagram.destination);
        }
        datagram.destination == address && !firewall.borrow().contains(&datagram.source)
    });
    for _ in 0..3 {
        open_peers.borrow_mut().clear();
        cluster.run_for(30 * SECOND);
    }
    let start = cluster.now();
    cluster.connect(device, SERVICE);
    assert!(cluster.now() - start < SECOND / 10);

    let data_address = cluster.get_address(gateway);
    let is_from_data_address = move |datagram: &Datagram| datagram.source == data_address;
    (cluster.network).add_filter(FilterAction::Drop, is_from_data_address);
    cluster.run_for(3 * SECOND);
    assert_eq!(get_backend_state(&cluster, gateway), EndpointState::Lapsed);
}

#[test]
fn gateway_that_hears_no_backend_lets_a_peer_serve_until_none_has_one() {
    for is_routed in [false, true] {
        let mut cluster = TestCluster::new();
        let [partitioned, _] = cluster.add_gateways();
        let (backend, _router) = (
            cluster.add_backend(1),
            is_routed.then(|| Router::install(&mut cluster, partitioned)),
        );
        let device = cluster.add_device();
        cluster.wait_until_ready();
        cluster.cut_link(backend, partitioned);
        cluster.run_for(10 * SECOND);
        let flows = open_flows(&mut cluster, device, SERVICE, 20);
        exchange_all(&mut cluster, &flows);

        cluster.update_stack(backend, |stack, now| stack.leave(now));
        cluster.run_for(SECOND / 5);
        let (opener, start) = (cluster.start_connect(device, 0, SERVICE), cluster.now());
        let error = cluster.wait_for_error(opener);
        assert_eq!(error, FlowError::Refused(RefuseReason::NoBackend));
        assert!(cluster.now() - start < SECOND / 10);
    }
}

#[test]
fn backend_answers_through_a_gateway_whose_acceptance_it_has_not_heard() {
    let mut cluster = TestCluster::new();
    let [first] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    let first_address = cluster.get_address(first);
    let is_acceptance = |frame: Frame<'_>| match frame {
        Frame::HeartbeatAck { mut body } => {
            HeartbeatAck::read(&mut body).unwrap().verdict == Verdict::Accepted
        }
        _ => false,
    };
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source != first_address && datagram.iter_frames().any(is_acceptance)
    });
    cluster.add_gateways::<1>();
    cluster.run_for(SECOND / 2);
    cluster.update_stack(flow.opener.process, |stack, now| {
        stack.refresh_gateways(now)
    });
    cluster.run_for(SECOND / 2);
    cluster.kill(first);
    assert!(exchange_all(&mut cluster, &[flow]) < 2 * SECOND);
}
