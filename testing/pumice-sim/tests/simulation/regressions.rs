//! The bugs in `journal/bugs/` that the simulator found, scripted so that no change of the
//! generator or of a timer can make a test miss its case.

use std::time::Duration;

use pumice_agent::FlowError;
use pumice_gateway::Event;
use pumice_sim::{
    ANYCAST, Connection, Datagram, FilterAction, SECOND, SERVER, SERVICE, TestCluster,
};
use pumice_wire::{Frame, RefuseReason, ResetCause, TcpFlags};

fn has_accept(datagram: &Datagram) -> bool {
    datagram
        .iter_frames()
        .any(|frame| matches!(frame, Frame::Accept { .. }))
}

fn has_payload(datagram: &Datagram) -> bool {
    // The payload of a SYN is a key commitment.
    (datagram.iter_packets()).any(|packet| {
        !packet.payload.is_empty() && !packet.get_flags().contains(pumice_wire::TcpFlags::SYN)
    })
}

#[test]
fn full_pool_is_searched_once() {
    let mut cluster = TestCluster::new();
    cluster
        .settings
        .public_addresses
        .push([203, 0, 113, 2].into());
    cluster.settings.public_ports = 2000..=2000;
    cluster.add_gateways::<1>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.connect(device, SERVICE);
    cluster.connect(device, SERVICE);

    let offer_count = cluster.sum_counters().get_event(Event::SynForwarded);
    let opener = cluster.start_connect(device, 0, SERVICE);
    assert_eq!(
        cluster.wait_for_error(opener),
        FlowError::Refused(RefuseReason::PortsExhausted)
    );
    assert_eq!(
        cluster.sum_counters().get_event(Event::SynForwarded),
        offer_count + 2
    );
}

#[test]
fn handshake_with_an_outside_acceptor_outlives_its_key() {
    for is_retired in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.add_gateways::<1>();
        let client = cluster.add_client(1);
        cluster.add_server();
        cluster.wait_until_ready();
        let rule = cluster.network.add_filter(FilterAction::Hold, has_accept);
        let opener = cluster.start_connect(client, 0, SERVER);
        cluster.wait_until(|cluster| !cluster.network.held.is_empty());

        cluster.activate_secret();
        cluster.renew_credentials();
        cluster.run_for(SECOND / 100);
        if is_retired {
            cluster.retire_secret();
        }
        cluster.network.remove_rule(rule);
        let late_accept = cluster.network.held[0].clone();
        cluster.release_held();
        let Connection { acceptor, .. } = cluster.finish_connect(opener);
        cluster.inject(0, late_accept);
        cluster.exchange(opener, acceptor);
        crate::fixtures::assert_current_key(&mut cluster, opener);
    }
}

#[test]
fn closed_flow_stops_waiting_for_a_vanished_peer() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let backend = cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    cluster.update_flow(connection.opener, |stack, flow, now| stack.close(now, flow));
    cluster.run_for(SECOND);
    assert!(cluster.get_flow(connection.acceptor).has_reached_end);
    cluster.kill(backend);
    let duration = cluster.wait_until(|cluster| {
        cluster
            .get_endpoint(device)
            .unwrap()
            .stack
            .get_status()
            .flow_count
            == 0
    });
    assert!(
        (115 * SECOND..125 * SECOND).contains(&duration),
        "{duration} µs"
    );
}

#[test]
fn outage_of_the_handshake_does_not_slow_a_later_failover() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let rule = cluster.network.add_filter(FilterAction::Drop, |datagram| {
        datagram
            .iter_packets()
            .any(|packet| !packet.get_flags().contains(TcpFlags::SYN))
    });
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(3 * SECOND);
    cluster.network.remove_rule(rule);
    let Connection { acceptor, .. } = cluster.finish_connect(opener);
    cluster.run_for(SECOND);

    let (gateway, start) = (cluster.find_gateway(acceptor).unwrap(), cluster.now());
    cluster.kill(gateway);
    cluster.transfer(acceptor, opener, b"request");
    assert!(
        cluster.now() - start < SECOND,
        "{} µs",
        cluster.now() - start
    );
}

#[test]
fn silent_receiver_follows_its_peer_to_an_unlisted_gateway() {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let Connection { opener, acceptor } = cluster.connect(device, SERVICE);
    cluster.run_for(SECOND);
    cluster.add_gateways::<1>();
    cluster.wait_until_ready();
    let current = cluster.find_gateway(opener).unwrap();
    let addresses = gateways.map(|gateway| cluster.get_address(gateway));
    cluster.kill(current);
    cluster
        .network
        .add_filter(FilterAction::Drop, move |datagram| {
            addresses.contains(&datagram.destination) && has_payload(datagram)
        });

    // Only one copy of the segment arrives, so no duplicate can prompt another ACK.
    cluster.transfer(acceptor, opener, b"request");
    cluster.network.add_filter(FilterAction::Drop, has_payload);
    cluster.run_for(SECOND);
    let length = cluster.update_flow(acceptor, |stack, flow, _| {
        stack.get_unacknowledged_length(flow)
    });
    assert_eq!(length, Some(0));
}

#[test]
fn reset_is_relayed_around_a_lapsed_lease() {
    // An outside acceptor denies the forwarded segment, and an inside one denies the query.
    for destination in [SERVER, SERVICE] {
        let mut cluster = TestCluster::new();
        let [first, _] = cluster.add_gateways();
        let address = cluster.get_address(first);
        cluster
            .network
            .add_filter(FilterAction::Redirect(address), |datagram| {
                datagram.destination == ANYCAST
            });
        cluster.agent_config.anycast = Some(ANYCAST);
        let client = cluster.add_client(1);
        cluster.add_server();
        cluster.add_backend(2);
        cluster.wait_until_ready();
        let Connection { opener, acceptor } = cluster.connect(client, destination);
        cluster.cut_link(first, client);
        cluster.run_for(5 * SECOND);
        cluster.exchange(opener, acceptor);

        cluster.update_flow(acceptor, |stack, flow, _| stack.forget(flow));
        cluster.update_gateway(first, |gateway, _| gateway.workers[0].clear_cache());
        cluster.send(opener, b"request");
        assert_eq!(
            cluster.wait_for_error(opener),
            FlowError::Reset(ResetCause::Denied)
        );
    }
}

#[test]
fn retired_key_resets_a_flow_only_if_its_holder_still_has_that_key() {
    for is_resealed in [true, false] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let backend = cluster.add_backend(1);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let Connection { opener, acceptor } = cluster.connect(device, SERVICE);
        let backend_address = cluster.get_address(backend);
        let hold_answers = |cluster: &mut TestCluster| {
            cluster.update_gateway(gateway, |gateway, _| gateway.workers[0].clear_cache());
            let rule = cluster
                .network
                .add_filter(FilterAction::Hold, move |datagram| {
                    datagram.source == backend_address
                        && datagram
                            .iter_frames()
                            .any(|frame| matches!(frame, Frame::Backup { .. }))
                });
            cluster.send(opener, b"request");
            cluster.run_for(SECOND / 200);
            cluster.network.remove_rule(rule);
        };
        // The gateway accepts only answers under the renewed credential, so the reseal must wait.
        let reseal_rule = cluster.network.add_filter(FilterAction::Drop, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Reseal { .. }))
        });
        cluster.activate_secret();
        cluster.renew_credentials();
        cluster.run_for(SECOND);
        hold_answers(&mut cluster);
        if is_resealed {
            cluster.network.remove_rule(reseal_rule);
        }
        cluster.run_for(3 * SECOND);
        cluster.retire_secret();

        // The answer from before the reseal arrives first.
        hold_answers(&mut cluster);
        cluster.network.held.truncate(1);
        cluster.release_held();
        cluster.run_for(SECOND);
        let expected = (!is_resealed).then_some(FlowError::Reset(ResetCause::BackupLost));
        assert_eq!(
            [opener, acceptor].map(|end| cluster.get_flow(end).error),
            [expected; 2]
        );
    }
}

#[test]
fn gateway_that_drains_and_restarts_between_two_refreshes_gets_flows_again() {
    let mut cluster = TestCluster::new();
    cluster.agent_config.list_refresh_interval = Some(Duration::from_secs(5));
    let [_seed] = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    // It is not a seed, so no refresh probes it.
    let [upgraded] = cluster.add_gateways();
    cluster.wait_until_ready();
    cluster.update_membership();
    cluster.run_for(11 * SECOND);
    let count_flows_through = |cluster: &mut TestCluster, gateway| {
        let is_through_gateway = |_: &u32| {
            let connection = cluster.connect(device, SERVICE);
            cluster.exchange(connection.opener, connection.acceptor);
            cluster.find_gateway(connection.opener) == Some(gateway)
        };
        (0..32).filter(is_through_gateway).count()
    };
    assert!(count_flows_through(&mut cluster, upgraded) > 0);

    cluster.update_gateway(upgraded, |gateway, now| gateway.controller.start_drain(now));
    cluster.update_membership();
    count_flows_through(&mut cluster, upgraded);
    // The list's version is again the one that the device has fetched.
    let upgraded = cluster.restart_gateway(upgraded);
    cluster.wait_until_ready();
    cluster.update_membership();
    cluster.run_for(6 * SECOND);
    assert!(count_flows_through(&mut cluster, upgraded) > 0);
}

/// This is the execution in which the lab's acceptor never learns the name of its flow.
#[test]
fn accepted_connection_stays_empty_if_only_the_final_ack_arrives() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.network.add_filter(FilterAction::Drop, has_payload);
    let address = cluster.get_address(device);
    (cluster.network).add_filter(FilterAction::Delay(SECOND), move |datagram| {
        datagram.destination == address && has_accept(datagram)
    });
    // The first ACK is lost with the payload. A repeated SYN has earned a second SYN-ACK, whose ACK has none.
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.send(opener, b"name of the flow");
    let acceptor = cluster.finish_connect(opener).acceptor;
    assert_eq!(cluster.wait_for_error(opener), FlowError::TimedOut);
    assert!(cluster.get_flow(acceptor).received.is_empty());
}

#[test]
fn no_application_accepts_a_connection_whose_connect_timed_out() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<2>();
    let backends = [1, 2].map(|endpoint_id| cluster.add_backend(endpoint_id));
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let address = cluster.get_address(device);
    let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
        datagram.destination == address && has_accept(datagram)
    });
    let opener = cluster.start_connect(device, 0, SERVICE);
    assert_eq!(cluster.wait_for_error(opener), FlowError::TimedOut);
    assert!(!cluster.network.held.is_empty());
    cluster.network.remove_rule(rule);
    cluster.release_held();
    cluster.run_for(300 * SECOND);
    for backend in backends {
        assert!(cluster.get_endpoint(backend).unwrap().flows.is_empty());
    }
}
