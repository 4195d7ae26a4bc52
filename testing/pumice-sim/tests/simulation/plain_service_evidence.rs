//! The evidence for a plain RST where heartbeats are rare, or the backends of other services crash.

use pumice_agent::FlowError;
use pumice_check::Micros;
use pumice_sim::{BACKEND_PORT, End, FilterAction, ProcessId, RuleId, SECOND, SERVICE};
use pumice_wire::Frame;

use crate::fixtures::clear_caches;
use crate::plain_site::Site;

/// A site with the heartbeat period of 30,000 endpoints, 15 s, and `COUNT` backends.
fn create_large_site<const COUNT: usize>() -> (Site, [ProcessId; COUNT]) {
    let mut site = Site::with_config(|cluster| cluster.gateway_config.max_heartbeat_rate = 1);
    site.cluster.network.is_recording = false;
    let backends = std::array::from_fn(|index| site.cluster.add_backend(1 + index as u32));
    for id in COUNT..15 {
        site.cluster.add_client(1 + id as u32);
    }
    site.cluster.run_for(120 * SECOND);
    (site, backends)
}

/// Opens a flow through the first gateway, and returns the peer's end and the backend's.
fn open_flow(site: &mut Site, backend: ProcessId) -> (End, End) {
    let index = site.cluster.get_endpoint(backend).unwrap().flows.len();
    site.route_through(0);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND / 10);
    assert!(site.cluster.get_flow(opener).session_id.is_some());
    let acceptor = End {
        process: backend,
        index,
    };
    (opener, acceptor)
}

/// Opens flows to the only backend, and replaces its process. The second gateway carries none of them.
fn create_lost_flows(site: &mut Site, backend: ProcessId) -> [End; 10] {
    let openers = [(); 10].map(|()| open_flow(site, backend).0);
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    site.cluster.add_backend_at(1, address);
    site.route_through(1);
    openers
}

fn send_and_wait(site: &mut Site, opener: End, duration: Micros) -> Option<FlowError> {
    site.cluster.send(opener, b"request");
    site.cluster.run_for(duration);
    site.cluster.get_flow(opener).error
}

/// Drops the heartbeats of `backend` to `gateways`.
fn drop_heartbeats(site: &mut Site, backend: ProcessId, gateways: &[ProcessId]) -> RuleId {
    let source = site.cluster.get_address(backend);
    let addresses = Vec::from_iter(gateways.iter().map(|&id| site.cluster.get_address(id)));
    (site.cluster.network).add_filter(FilterAction::Drop, move |sent| {
        (sent.source == source && addresses.contains(&sent.destination))
            && (sent.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
    })
}

#[test]
fn lost_flow_is_reset_within_5_s_although_heartbeats_are_15_s_apart() {
    let (mut site, [backend]) = create_large_site();
    let openers = create_lost_flows(&mut site, backend);
    site.cluster.run_for(SECOND);
    for opener in openers {
        let error = send_and_wait(&mut site, opener, 5 * SECOND);
        assert_eq!(error, Some(FlowError::ResetByPeer));
    }
}

/// One flow stays live, so that the service is not released.
#[test]
fn lost_flow_of_a_retired_service_is_reset_within_5_s_although_heartbeats_are_rare() {
    let (mut site, [backend]) = create_large_site();
    let openers = create_lost_flows(&mut site, backend);
    site.cluster.run_for(SECOND);
    site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let mut settings = site.cluster.settings.clone();
    settings.services.clear();
    (site.cluster).update_gateway(site.gateways[0], |gateway, now| {
        gateway.controller.replace_settings(now, settings).unwrap()
    });
    site.cluster.run_for(100 * SECOND);
    for opener in openers {
        let error = send_and_wait(&mut site, opener, 5 * SECOND);
        assert_eq!(error, Some(FlowError::ResetByPeer));
    }
}

#[test]
fn recent_draws_find_a_holder_whose_threshold_is_outdated() {
    let (mut site, [backend]) = create_large_site();
    let gateways = site.gateways;
    drop_heartbeats(&mut site, backend, &gateways);
    let (opener, acceptor) = open_flow(&mut site, backend);
    // One of these would now get the flow.
    for id in 20..30 {
        site.cluster.add_backend(id);
    }
    site.cluster.run_for(SECOND);
    site.route_through(1);
    assert_eq!(send_and_wait(&mut site, opener, 10 * SECOND), None);
    assert_eq!(site.cluster.get_flow(acceptor).received, b"request");
}

#[test]
fn paused_backend_keeps_its_flow_while_heartbeats_are_rare() {
    for is_reported in [false, true] {
        let (mut site, [backend]) = create_large_site();
        let gateways = site.gateways;
        let rule = (!is_reported).then(|| drop_heartbeats(&mut site, backend, &gateways));
        let (opener, acceptor) = open_flow(&mut site, backend);
        site.cluster.set_paused(backend, true);
        rule.inspect(|&rule| site.cluster.network.remove_rule(rule));
        site.cluster.add_backend(20);
        site.route_through(1);
        assert_eq!(send_and_wait(&mut site, opener, 55 * SECOND), None);
        site.cluster.set_paused(backend, false);
        site.cluster.run_for(60 * SECOND);
        assert_eq!(site.cluster.get_flow(acceptor).received, b"request");
    }
}

#[test]
fn endpoint_of_no_service_that_only_a_peer_hears_delays_no_reset() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    let mut claims = pumice_sim::TestCluster::create_claims(2);
    claims.services.clear();
    let secret = &site.cluster.settings.keys.cluster_secret;
    let credential = pumice_gateway::issue_credential(secret, claims);
    let address = site.cluster.create_address(9, 1);
    let other = site.cluster.start_with_credential(credential, address);
    site.cluster.run_for(70 * SECOND);
    // From now on the gateways' lists differ.
    site.cluster.cut_link(other, site.gateways[1]);
    let openers = create_lost_flows(&mut site, backend);
    site.cluster.run_for(5 * SECOND);
    for opener in openers {
        let error = send_and_wait(&mut site, opener, 5 * SECOND);
        assert_eq!(error, Some(FlowError::ResetByPeer));
    }
}

#[test]
fn silent_backend_keeps_a_flow_that_it_has_taken_over_with_a_cookie() {
    let mut site = Site::new();
    site.cluster.agent_config.max_unvalidated_count = 0;
    let first = site.cluster.add_backend(1);
    site.cluster.run_for(70 * SECOND);
    (site.cluster).update_stack(first, |stack, _| {
        stack.set_deferred_port(BACKEND_PORT, true)
    });
    let (opener, refused) = open_flow(&mut site, first);
    let second = site.cluster.add_backend(2);
    site.cluster.run_for(2 * SECOND);
    let gateways = site.gateways;
    let rule = drop_heartbeats(&mut site, second, &gateways);
    (site.cluster).update_flow(refused, |stack, flow, now| stack.abort(now, flow));
    site.cluster.run_for(10 * SECOND);
    assert_eq!(site.cluster.get_endpoint(second).unwrap().flows.len(), 1);
    site.route_through(1);
    assert_eq!(send_and_wait(&mut site, opener, 10 * SECOND), None);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(30 * SECOND);
    let flows = &site.cluster.get_endpoint(second).unwrap().flows;
    assert_eq!(flows[0].received, b"request");
}

/// Loses an outbound flow, whose server then sends. With `has_crashes`, two backends crash each second. The
/// lease of each ends 2 s earlier at one of the gateways, as if its heartbeats there had another phase.
fn assert_outbound_flow_is_reset(has_crashes: bool) {
    let mut site = Site::new();
    site.cluster.network.is_recording = false;
    let client = site.cluster.add_client(1);
    let backends = Vec::from_iter((2..26).map(|id| site.cluster.add_backend(id)));
    site.cluster.run_for(70 * SECOND);
    let opener = (site.cluster).start_connect(client, 0, site.get_server_address());
    site.cluster.run_for(5 * SECOND);
    let process = site.peer;
    let acceptor = End { process, index: 0 };
    site.cluster.exchange(opener, acceptor);
    site.cluster.run_for(SECOND);
    site.cluster.kill(client);
    site.cluster.add_client(1);
    for gateway in site.gateways {
        clear_caches(&mut site.cluster, gateway);
    }
    for index in 0..10 {
        for side in (0..2).filter(|_| has_crashes) {
            (site.cluster).cut_link(backends[2 * (index + 2) + side], site.gateways[side]);
            site.cluster.kill(backends[2 * index + side]);
        }
        if index == 5 {
            site.cluster.send(acceptor, b"response");
        }
        site.cluster.run_for(SECOND);
    }
    let error = site.cluster.get_flow(acceptor).error;
    assert_eq!(
        error,
        Some(FlowError::ResetByPeer),
        "the server has no RST after 5 s"
    );
}

#[test]
fn lost_outbound_flow_is_reset_within_5_s() {
    assert_outbound_flow_is_reset(false);
}

#[test]
#[should_panic(expected = "the server has no RST after 5 s")]
fn known_issue_lost_outbound_flow_is_reset_within_5_s_while_backends_crash() {
    assert_outbound_flow_is_reset(true);
}
