//! The only server of a destination has a full accept queue for longer than `serve`'s connect timeout.

use pumice_gateway::{Service, issue_credential};
use pumice_sim::{ANYCAST, BACKEND_PORT, End, ProcessId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{InnerAddress, ServiceId};

use crate::plain_site::Site;

/// Makes the calls of `serve` at `process` for a connection attempt that times out after 10 s, and
/// accepts any later SYN. Returns whether the request of `opener` then arrives.
fn is_request_delivered(
    cluster: &mut TestCluster,
    opener: End,
    process: ProcessId,
    port: u16,
) -> bool {
    cluster.update_stack(process, |stack, _| stack.set_deferred_port(port, true));
    cluster.send(opener, b"request");
    cluster.run_for(SECOND / 4);
    let acceptor = End { process, index: 0 };
    cluster.update_flow(acceptor, |stack, flow, _| stack.set_server_busy(flow, true));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.update_flow(acceptor, |stack, flow, now| {
        stack.abort(now, flow);
        stack.set_deferred_port(port, false);
    });
    cluster.run_for(30 * SECOND);
    let flows = &cluster.get_endpoint(process).unwrap().flows;
    flows.iter().any(|flow| flow.received == b"request")
}

fn is_plain_request_delivered(is_cookie_required: bool) -> bool {
    let mut site = Site::new();
    if is_cookie_required {
        site.cluster.agent_config.max_unvalidated_count = 0;
    }
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    is_request_delivered(&mut site.cluster, opener, backend, BACKEND_PORT)
}

#[test]
fn plain_client_with_a_cookie_waits_for_a_full_accept_queue() {
    assert!(is_plain_request_delivered(false), "no cookie was required");
    assert!(
        is_plain_request_delivered(true),
        "the client with a cookie has failed"
    );
}

#[test]
fn client_of_an_outside_server_waits_for_a_full_accept_queue() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<2>();
    let (backend, server) = (cluster.add_backend(1), cluster.add_server());
    let client = cluster.add_client(2);
    cluster.wait_until_ready();
    let opener = cluster.start_connect(client, 0, SERVICE);
    assert!(
        is_request_delivered(&mut cluster, opener, backend, BACKEND_PORT),
        "the inside backend's client has failed"
    );
    let opener = cluster.start_connect(client, 0, SERVER);
    assert!(
        is_request_delivered(&mut cluster, opener, server, SERVER.port),
        "the outside server's client has failed"
    );
}

/// The busy backend precedes the one without a listener in the search of some of the SYNs.
#[test]
fn backend_without_a_listener_causes_no_refusal_while_another_has_a_full_accept_queue() {
    for (is_plain, anycast) in [(true, None), (false, None), (true, Some(ANYCAST))] {
        let mut site = Site::new();
        let cluster = &mut site.cluster;
        cluster.agent_config.anycast = anycast;
        let (busy, stopped) = (cluster.add_backend(1), cluster.add_backend(2));
        let busy_address = cluster.get_address(busy);
        let addresses = site.gateways.map(|gateway| cluster.get_address(gateway));
        (site.router)
            .set_routing(move |datagram| addresses[usize::from(datagram.source == busy_address)]);
        let client = match is_plain {
            true => site.peer,
            false => cluster.add_client(3),
        };
        cluster.wait_until_ready();
        for process in [busy, stopped] {
            cluster.update_stack(process, |stack, _| {
                stack.set_deferred_port(BACKEND_PORT, true);
            });
        }
        let openers = [(); 8].map(|()| cluster.start_connect(client, 0, SERVICE));
        let mut aborted_counts = [0; 2];
        // In each round both servers fail their waiting connections, as after the connect timeout of `serve`.
        for _ in 0..400 {
            for (process, aborted_count) in [busy, stopped].into_iter().zip(&mut aborted_counts) {
                cluster.run_for(SECOND / 50);
                let flow_count = cluster.get_endpoint(process).unwrap().flows.len();
                for index in std::mem::replace(aborted_count, flow_count)..flow_count {
                    cluster.update_flow(End { process, index }, |stack, flow, now| {
                        stack.set_server_busy(flow, process == busy);
                        stack.abort(now, flow);
                    });
                }
            }
        }
        assert!(aborted_counts.iter().all(|&count| count >= openers.len()));
        for process in [busy, stopped] {
            cluster.update_stack(process, |stack, _| {
                stack.set_deferred_port(BACKEND_PORT, false);
            });
        }
        for opener in openers {
            cluster.send(opener, b"request");
        }
        cluster.run_for(30 * SECOND);
        for opener in openers {
            assert_eq!(
                cluster.get_flow(opener).error,
                None,
                "plain: {is_plain}, anycast: {anycast:?}"
            );
        }
        let request_count = [busy, stopped]
            .iter()
            .flat_map(|&process| &cluster.get_endpoint(process).unwrap().flows)
            .filter(|flow| flow.received == b"request")
            .count();
        assert_eq!(request_count, openers.len());
    }
}

#[test]
fn full_accept_queue_of_another_service_delays_no_refusal() {
    let api_id = ServiceId::from_name("api");
    let api_address = InnerAddress {
        port: SERVICE.port + 1,
        ..SERVICE
    };
    for is_plain in [false, true] {
        let mut site = Site::with_config(|cluster| {
            (cluster.settings.services).push(Service::new_public(api_id, api_address));
        });
        let cluster = &mut site.cluster;
        let mut claims = TestCluster::create_claims(1);
        let web_id = claims.services[0];
        claims.services.push(api_id);
        let credential = issue_credential(&cluster.settings.keys.cluster_secret, claims);
        let process = cluster.start_with_credential(credential, cluster.create_address(4, 1));
        for (port, service_id) in [(BACKEND_PORT, web_id), (BACKEND_PORT + 1, api_id)] {
            cluster.listen(process, port, Some(service_id));
            cluster.update_stack(process, |stack, _| stack.set_deferred_port(port, true));
        }
        let client = match is_plain {
            true => site.peer,
            false => cluster.add_client(3),
        };
        cluster.wait_until_ready();
        cluster.run_for(5 * SECOND);
        let (mut openers, mut aborted_count) = (Vec::new(), 0);
        for round in 0..40 {
            cluster.start_connect(client, 0, SERVICE);
            if (20..28).contains(&round) {
                openers.push(cluster.start_connect(client, 0, api_address));
            }
            cluster.run_for(SECOND / 20);
            let flows = &cluster.get_endpoint(process).unwrap().flows;
            let ports = Vec::from_iter(flows.iter().map(|flow| flow.tuple.unwrap().source.port));
            let first_index = std::mem::replace(&mut aborted_count, ports.len());
            for (index, port) in ports.into_iter().enumerate().skip(first_index) {
                cluster.update_flow(End { process, index }, |stack, flow, now| {
                    stack.set_server_busy(flow, port == BACKEND_PORT);
                    stack.abort(now, flow);
                });
            }
        }
        for opener in openers {
            let error = cluster.get_flow(opener).error;
            assert!(error.is_some(), "no refusal with is_plain = {is_plain}");
        }
    }
}
