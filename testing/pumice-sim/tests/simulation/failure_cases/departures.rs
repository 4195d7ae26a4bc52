//! The idle flows of a departed backend are reset wherever a gateway has had the evidence.

use pumice_agent::FlowError;
use pumice_sim::{Datagram, End, SECOND, SERVICE, TestCluster};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, Heartbeat, ResetCause};

use crate::fixtures::*;

/// What follows the crash of the backend. Each new process also crashes, 1 s after its start.
#[derive(Clone, Copy, Debug)]
enum Step {
    Restart,
    RestartElsewhere,
    OtherIdentityTakesAddress,
    ReplaceGateway,
}

#[test]
fn idle_flow_of_a_departed_backend_is_reset_within_two_seconds() {
    use Step::*;
    for steps in [
        &[Restart, OtherIdentityTakesAddress][..],
        &[OtherIdentityTakesAddress, ReplaceGateway, ReplaceGateway],
        &[Restart, Restart, ReplaceGateway],
        &[RestartElsewhere],
    ] {
        let mut cluster = TestCluster::new();
        let [mut gateway] = cluster.add_gateways();
        let router = Router::install(&mut cluster, gateway);
        let flow = open_inbound_flow(&mut cluster);
        let address = cluster.get_address(flow.acceptor.process);
        cluster.kill(flow.acceptor.process);
        for step in steps {
            let ending_process = match step {
                Restart => cluster.add_backend_at(1, address),
                RestartElsewhere => cluster.add_backend(1),
                OtherIdentityTakesAddress => cluster.add_backend_at(2, address),
                ReplaceGateway => std::mem::replace(&mut gateway, cluster.add_gateways::<1>()[0]),
            };
            cluster.run_for(SECOND);
            cluster.kill(ending_process);
            cluster.update_membership();
        }
        router.route_all(cluster.get_address(gateway));
        cluster.run_for(EVERY_TIMEOUT);
        let start = cluster.now();
        cluster.send(flow.opener, b"after a long silence");
        let error = cluster.wait_for_error(flow.opener);
        assert_eq!(
            error,
            FlowError::Reset(ResetCause::PeerDeparted),
            "{steps:?}"
        );
        assert!(cluster.now() - start < 2 * SECOND, "{steps:?}");
    }
}

#[test]
fn leaving_endpoint_resets_distant_uncached_flows_past_a_dead_gateway() {
    for is_device_offline in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.network.latency = SECOND / 40;
        let [dead_gateway, gateway] = cluster.add_gateways();
        let (backend, device) = (cluster.add_backend(1), cluster.add_device());
        cluster.wait_until_ready();
        let flows = open_flows(&mut cluster, device, SERVICE, 200);
        exchange_all(&mut cluster, &flows);
        cluster.run_for(SECOND);
        clear_caches(&mut cluster, gateway);
        cluster.kill(dead_gateway);
        if is_device_offline {
            cluster.kill(device);
        }

        let start = cluster.now();
        cluster.update_stack(backend, |stack, now| stack.reset_flows(now));
        while (cluster.update_stack(backend, |stack, now| stack.poll_reset_deadline(now))).is_some()
        {
            assert!(cluster.now() - start < if is_device_offline { 4 } else { 2 } * SECOND);
            cluster.run_for(SECOND / 100);
        }
        cluster.update_stack(backend, |stack, now| stack.leave(now));
        for flow in flows.iter().filter(|_| !is_device_offline) {
            assert!(cluster.get_flow(flow.opener).error.is_some());
        }
        cluster.run_for(SECOND / 10);
        let is_goodbye = |_: &Datagram, frame: &Frame<'_>| match *frame {
            Frame::Heartbeat { mut body } => Heartbeat::read(&mut body).unwrap().is_goodbye,
            _ => false,
        };
        assert!(count_frames(&cluster, is_goodbye) > 0);
    }
}

/// Sends on the flow of `opener`, whose backend has departed, and expects its reset within 2 s.
#[track_caller]
fn assert_prompt_reset(cluster: &mut TestCluster, opener: End) {
    cluster.send(opener, b"after a long silence");
    cluster.run_for(2 * SECOND);
    let expected = FlowError::Reset(ResetCause::PeerDeparted);
    assert_eq!(
        cluster.get_flow(opener).error,
        Some(expected),
        "no reset after 2 s"
    );
}

#[test]
fn flow_with_a_retired_key_is_reset_after_its_backends_goodbye() {
    assert_reset_with_retired_key(false);
}

#[test]
fn gateway_that_never_had_a_retired_key_resets_its_flow_after_a_goodbye() {
    assert_reset_with_retired_key(true);
}

fn assert_reset_with_retired_key(is_gateway_restarted: bool) {
    let mut cluster = TestCluster::new();
    let [mut gateway] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    cluster.rotate_secret();
    if is_gateway_restarted {
        gateway = cluster.restart_gateway(gateway);
        cluster.run_for(10 * SECOND);
    }
    let cut = cluster.cut_link(gateway, flow.opener.process);
    cluster.update_stack(flow.acceptor.process, |stack, now| stack.leave(now));
    cluster.run_for(SECOND);
    cluster.kill(flow.acceptor.process);
    cluster.network.remove_rule(cut);
    clear_caches(&mut cluster, gateway);
    assert_prompt_reset(&mut cluster, flow.opener);
}

#[test]
fn flow_is_reset_after_a_takeover_that_follows_the_gateways_restarts() {
    let (mut cluster, opener) = take_over_address_after_restarts(false);
    assert_prompt_reset(&mut cluster, opener);
}

/// No running gateway knows the backend's socket, so the backend may have moved and not yet be heard.
#[test]
fn flow_times_out_after_a_takeover_that_follows_a_restart_of_all_gateways_at_once() {
    let (mut cluster, opener) = take_over_address_after_restarts(true);
    cluster.send(opener, b"request");
    cluster.run_for(110 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.run_for(12 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, Some(FlowError::TimedOut));
}

/// Gives the address of a crashed backend to another identifier. Returns the opener of the former's flow.
fn take_over_address_after_restarts(is_simultaneous: bool) -> (TestCluster, End) {
    let mut cluster = TestCluster::new();
    let gateways: [_; 2] = cluster.add_gateways();
    let flow = open_inbound_flow(&mut cluster);
    let address = cluster.get_address(flow.acceptor.process);
    cluster.kill(flow.acceptor.process);
    cluster.run_for(5 * SECOND);
    if is_simultaneous {
        cluster.kill(gateways[1]);
    }
    for gateway in gateways {
        cluster.restart_gateway(gateway);
        cluster.wait_until_ready();
    }
    cluster.add_backend_at(2, address);
    cluster.wait_until_ready();
    (cluster, flow.opener)
}

/// A NAT may have given the address to another socket, so the silent backend may still have the flow.
#[test]
fn restarted_gateways_reset_no_flow_for_another_socket_at_a_silent_backends_address() {
    let mut cluster = TestCluster::new();
    let gateways: [_; 2] = cluster.add_gateways();
    cluster.agent_config.socket_identity = 1;
    let flow = open_inbound_flow(&mut cluster);
    let address = cluster.get_address(flow.acceptor.process);
    cluster.kill(flow.acceptor.process);
    cluster.run_for(5 * SECOND);
    for gateway in gateways {
        cluster.restart_gateway(gateway);
        cluster.wait_until_ready();
    }
    cluster.agent_config.socket_identity = 2;
    cluster.add_backend_at(2, address);
    cluster.wait_until_ready();
    cluster.send(flow.opener, b"after a long silence");
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_flow(flow.opener).error, None);
}
