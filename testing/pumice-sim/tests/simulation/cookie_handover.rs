//! A plain client whose SYN cookie has established it with a backend whose server refuses it.

use pumice_gateway::{FlowEventKind, FlowLogMode, issue_credential};
use pumice_sim::{
    ANYCAST, BACKEND_PORT, Datagram, End, FilterAction, ProcessId, SECOND, SERVICE, TestCluster,
};
use pumice_wire::codec::{Field, encode};
use pumice_wire::{Frame, HeartbeatAck, Signer};

use crate::plain_site::Site;

/// Lets `refusal_count` of two backends refuse a client that sends nothing, with `action` for each frame
/// of the handover. Returns whether the client is reset, and how many flows the backends were offered.
fn refuse_client(refusal_count: usize, action: FilterAction) -> (bool, usize) {
    let mut site = Site::new();
    site.cluster.agent_config.max_unvalidated_count = 0;
    let backends = [1, 2].map(|id| site.cluster.add_backend(id));
    site.cluster.wait_until_ready();
    // Gateways that have just started reset no plain flow.
    site.cluster.run_for(125 * SECOND);
    let cluster = &mut site.cluster;
    for backend in backends {
        cluster.update_stack(backend, |stack, _| {
            stack.set_deferred_port(BACKEND_PORT, true)
        });
    }
    cluster.network.add_filter(action, |sent| {
        (sent.iter_frames())
            .any(|frame| matches!(frame, Frame::CookieReject { .. } | Frame::CookieSyn { .. }))
    });
    let opener = cluster.start_connect(site.peer, 0, SERVICE);
    let mut offered = Vec::new();
    for _ in 0..50 {
        cluster.run_for(SECOND / 10);
        for process in backends {
            for index in 0..cluster.get_endpoint(process).unwrap().flows.len() {
                if !offered.contains(&(process, index)) {
                    offered.push((process, index));
                    let is_refused = offered.len() <= refusal_count;
                    cluster.update_flow(
                        End { process, index },
                        |stack, flow, now| match is_refused {
                            true => stack.abort(now, flow),
                            false => stack.admit(flow),
                        },
                    );
                }
            }
        }
    }
    (cluster.get_flow(opener).error.is_some(), offered.len())
}

#[test]
fn copies_of_a_handover_give_a_client_with_a_cookie_one_holder() {
    assert_eq!(refuse_client(1, FilterAction::Duplicate), (false, 2));
}

#[test]
fn client_with_a_cookie_is_reset_if_no_backend_takes_it() {
    assert_eq!(refuse_client(2, FilterAction::Pass), (true, 2));
    // An older gateway skips the frame.
    assert_eq!(refuse_client(1, FilterAction::Drop), (true, 1));
}

#[test]
fn handover_is_logged_as_the_end_at_one_backend_and_the_opening_at_the_next() {
    for mode in [FlowLogMode::Enabled, FlowLogMode::Blocked] {
        let mut site = Site::new();
        let cluster = &mut site.cluster;
        cluster.agent_config.max_unvalidated_count = 0;
        let mut backends = [1, 2].map(|id| (id, cluster.add_backend(id)));
        cluster.wait_until_ready();
        for (_, backend) in backends {
            cluster.update_stack(backend, |stack, _| {
                stack.set_deferred_port(BACKEND_PORT, true)
            });
        }
        cluster.start_connect(site.peer, 0, SERVICE);
        cluster.run_for(SECOND / 4);
        backends
            .sort_by_key(|&(_, process)| cluster.get_endpoint(process).unwrap().flows.is_empty());
        let [(first_id, process), (second_id, _)] = backends;
        for gateway in site.gateways {
            crate::flow_events::set_log_mode(cluster, gateway, mode);
        }
        cluster.update_flow(End { process, index: 0 }, |stack, flow, now| {
            stack.abort(now, flow)
        });
        cluster.run_for(SECOND / 4);
        let mut events = Vec::new();
        for gateway in site.gateways {
            cluster.update_gateway(gateway, |gateway, _| {
                let own_events =
                    (gateway.workers.iter_mut()).flat_map(|worker| worker.drain_flow_events());
                events.extend(
                    own_events.map(|own| (own.kind, own.session.acceptor.get_endpoint_id().0)),
                );
            });
        }
        let expected = [
            (FlowEventKind::Reset, first_id),
            (FlowEventKind::Opened, second_id),
        ];
        assert_eq!(events, expected, "{mode:?}");
    }
}

/// Lets the server that the client waits for leave it unanswered for 10 s, as `serve` reports that.
fn time_out_server(cluster: &mut TestCluster, end: End) {
    cluster.update_flow(end, |stack, flow, _| stack.set_server_busy(flow, true));
    cluster.run_for(10 * SECOND);
    cluster.update_flow(end, |stack, flow, now| stack.abort(now, flow));
    cluster.run_for(SECOND / 4);
}

#[test]
fn client_with_a_cookie_keeps_waiting_for_busy_servers_after_its_gateway_dies() {
    for anycast in [None, Some(ANYCAST)] {
        let mut site = Site::new();
        site.cluster.agent_config.max_unvalidated_count = 0;
        site.cluster.agent_config.anycast = anycast;
        let mut backends = [1, 2].map(|id| site.cluster.add_backend(id));
        site.cluster.wait_until_ready();
        for backend in backends {
            site.cluster.update_stack(backend, |stack, _| {
                stack.set_deferred_port(BACKEND_PORT, true)
            });
        }
        let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND / 4);
        backends
            .sort_by_key(|&process| site.cluster.get_endpoint(process).unwrap().flows.is_empty());
        let [first, second] = backends.map(|process| End { process, index: 0 });
        // Both gateways learn of the first backend.
        site.route_through(1);
        site.cluster.network.is_recording = true;
        site.cluster.send(opener, b"request");
        time_out_server(&mut site.cluster, first);
        let (_, handover) = (site.cluster.network.sent.iter())
            .find(|(_, sent)| {
                (sent.iter_frames()).any(|frame| matches!(frame, Frame::CookieSyn { .. }))
            })
            .unwrap();
        let index = usize::from(handover.source == site.cluster.get_address(site.gateways[1]));
        // The other gateway has missed the handover, and still takes the first backend for the holder.
        site.cluster.kill(site.gateways[index]);
        site.route_through(1 - index);
        time_out_server(&mut site.cluster, second);

        let flows = &site.cluster.get_endpoint(first.process).unwrap().flows;
        assert_eq!(
            flows.len(),
            2,
            "no backend holds the client, with {anycast:?}"
        );
        let acceptor = End { index: 1, ..first };
        (site.cluster).update_flow(acceptor, |stack, flow, _| stack.admit(flow));
        site.cluster.run_for(5 * SECOND);
        assert_eq!(site.cluster.get_flow(acceptor).received, b"request");
    }
}

/// Applies `edit` to the next `HeartbeatAck`s to `backend`, and delivers them.
pub fn deliver_edited_acks(
    cluster: &mut TestCluster,
    backend: ProcessId,
    mut edit: impl FnMut(&mut HeartbeatAck),
) {
    let address = cluster.get_address(backend);
    let rule = (cluster.network).add_filter(FilterAction::Hold, move |sent| {
        sent.destination == address && sent.is_lease_traffic()
    });
    cluster.wait_until(|cluster| !cluster.network.held.is_empty());
    cluster.network.remove_rule(rule);
    let endpoint = cluster.get_endpoint(backend).unwrap();
    let secret = &cluster.settings.keys.cluster_secret;
    let signer = Signer {
        endpoint_id: endpoint.claims.endpoint_id,
        incarnation: endpoint.stack.get_incarnation(),
        key: issue_credential(secret, endpoint.claims.clone()).gateway_key,
    };
    for sent in std::mem::take(&mut cluster.network.held) {
        let Some(Frame::HeartbeatAck { mut body }) = sent.iter_frames().next() else {
            panic!("the held datagram has no HeartbeatAck");
        };
        let mut ack = HeartbeatAck::read(&mut body).unwrap();
        edit(&mut ack);
        let body = &encode(&ack);
        let header = pumice_wire::Datagram::parse(&sent.bytes).unwrap().header;
        let frames = [Frame::HeartbeatAck { body }];
        let addresses = (sent.source, sent.destination);
        cluster.inject(
            0,
            Datagram::from_frames(addresses, header, Some(&signer), &frames),
        );
    }
    cluster.run_for(SECOND / 1000);
}

/// A new gateway counts its endpoints only at its next pass over the leases.
#[test]
fn client_with_a_cookie_is_handed_over_just_after_another_gateway_restarts() {
    for delay in (0..8).map(|index| index * SECOND / 4) {
        let mut site = Site::new();
        let cluster = &mut site.cluster;
        cluster.agent_config.max_unvalidated_count = 0;
        let mut backends = [1, 2].map(|id| cluster.add_backend(id));
        cluster.wait_until_ready();
        for backend in backends {
            cluster.update_stack(backend, |stack, _| {
                stack.set_deferred_port(BACKEND_PORT, true)
            });
        }
        let opener = cluster.start_connect(site.peer, 0, SERVICE);
        cluster.run_for(SECOND / 4);
        backends.sort_by_key(|&process| cluster.get_endpoint(process).unwrap().flows.is_empty());
        let [first, second] = backends.map(|process| End { process, index: 0 });
        cluster.restart_gateway(site.gateways[1]);
        cluster.run_for(delay);
        cluster.update_flow(first, |stack, flow, now| stack.abort(now, flow));
        cluster.run_for(SECOND / 4);
        assert_eq!(cluster.get_flow(opener).error, None, "after {delay} µs");
        assert_eq!(cluster.get_endpoint(second.process).unwrap().flows.len(), 1);
    }
}
