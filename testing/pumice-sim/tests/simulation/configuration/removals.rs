//! Removals that race with a flow, or that a gateway makes without hearing the flow's holder.

use pumice_gateway::{DropReason, Service};

use super::*;

/// The flow opens between two heartbeats. Without the earlier flows, it would raise its backend's
/// threshold, which causes a heartbeat at once.
#[test]
fn plain_flow_that_opens_just_before_the_removal_of_its_address_is_kept() {
    const EARLIER_FLOW_COUNT: usize = 50;
    let address = InnerAddress {
        port: SERVICE.port + 1,
        ..SERVICE
    };
    let mut site = Site::with_config(|cluster| {
        let service_id = cluster.settings.services[0].service_id;
        (cluster.settings.services).push(Service::new_public(service_id, address));
    });
    let ends = [site.peer, site.cluster.add_backend(1)];
    for _ in 0..EARLIER_FLOW_COUNT {
        site.connect_ends(ends, SERVICE);
    }
    site.cluster.run_for(SECOND / 3);
    let opener = site.cluster.start_connect(site.peer, 0, address);
    site.cluster.run_for(SECOND / 100);
    let acceptor = End {
        process: ends[1],
        index: EARLIER_FLOW_COUNT,
    };
    site.cluster.exchange(opener, acceptor);
    site.cluster.settings.services.pop();
    site.reload_gateway(0).unwrap();
    site.reload_gateway(1).unwrap();
    site.cluster.run_for(2 * RELEASE_TIME);
    assert_eq!(site.count_retired(), [1, 1]);
    site.assert_request_arrives(Connection { opener, acceptor });
}

/// The first gateway removes the rule while it reaches neither its peer nor the host.
#[test]
fn egress_flow_that_a_lagging_gateway_opens_keeps_its_rule() {
    let mut site = Site::new();
    let host = site.cluster.add_client(40);
    site.cluster.run_for(70 * SECOND);
    let rule = site.isolate_gateway(0);
    site.apply_edit(0, |own| own.egress_rules.clear()).unwrap();
    site.cluster.run_for(5 * SECOND);
    site.route_through(1);
    let opener = (site.cluster).start_connect(host, 0, site.get_server_address());
    site.cluster.run_for(2 * SECOND);
    let acceptor = End {
        process: site.peer,
        index: 0,
    };
    site.cluster.exchange(opener, acceptor);
    let connection = Connection { opener, acceptor };
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(2 * RELEASE_TIME);
    assert_eq!(site.count_retired(), [1, 1]);
    site.cluster.kill(site.gateways[1]);
    site.route_through(0);
    site.assert_request_arrives(connection);
}

#[test]
fn gateway_that_has_never_heard_a_backend_keeps_its_address() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_backend(2);
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    let rule = (site.cluster).cut_link(connection.acceptor.process, site.gateways[0]);
    site.cluster.run_for(31 * SECOND);
    site.apply_edit(0, |own| _ = own.services.remove(0))
        .unwrap();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(site.count_retired(), [1, 1]);
    site.cluster.network.remove_rule(rule);
    site.assert_request_arrives(connection);
}

/// The host receives no page of the configuration, so it misses the order and keeps its flow.
#[test]
fn host_cannot_use_a_public_address_after_the_release_of_its_rule() {
    let (mut site, Connection { opener, acceptor }) = create_outbound_site();
    site.cluster.add_client(2);
    let host_address = site.cluster.get_address(opener.process);
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == host_address
            && (datagram.iter_frames())
                .any(|frame| matches!(frame, pumice_wire::Frame::ConfigPage { .. }))
    });
    site.apply_edit(0, |own| own.egress_rules.clear()).unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.run_for(RELEASE_TIME);
    let length = site.cluster.get_flow(acceptor).received.len();
    assert_eq!(site.cluster.get_flow(opener).error, None);
    site.cluster.send(opener, b"late");
    site.cluster.run_for(5 * SECOND);
    assert_eq!(site.cluster.get_flow(acceptor).received.len(), length);
    let counters = site.cluster.sum_counters();
    assert!(counters.get_drop(DropReason::ForbiddenSource) > 0);
}

#[test]
fn new_flow_gets_no_tuple_of_a_host_that_is_silent_beyond_holder_timeout() {
    let (mut site, connection) = create_routed_site(0);
    let (other_client, underlay) = (site.cluster.add_client(2), site.add_other_server(SERVER));
    let route = OutsideRoute {
        underlay,
        ..site.cluster.settings.routes[0]
    };
    site.apply_edit(0, |own| own.routes.clear()).unwrap();
    site.cluster.run_for(SECOND);
    site.cluster.set_paused(connection.opener.process, true);
    site.restart_all_gateways();
    site.cluster.run_for(70 * SECOND);
    // A refusal would keep the tuple too.
    let _ = site.apply_edit(0, |own| own.routes.push(route));
    site.cluster.run_for(SECOND);
    let opener = site.cluster.start_connect(other_client, 0, SERVER);
    site.cluster.run_for(2 * SECOND);
    site.cluster.set_paused(connection.opener.process, false);
    site.cluster.run_for(4 * SECOND);
    site.assert_request_arrives(connection);
    site.assert_tuples_differ(opener, connection);
}

#[test]
fn retired_address_outlasts_a_backend_that_is_silent_beyond_holder_timeout() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_client(2);
    site.apply_edit(0, |own| _ = own.services.remove(0))
        .unwrap();
    site.cluster.run_for(SECOND);
    site.cluster.set_paused(connection.acceptor.process, true);
    site.restart_all_gateways();
    site.cluster.run_for(70 * SECOND);
    site.cluster.set_paused(connection.acceptor.process, false);
    site.cluster.run_for(10 * SECOND);
    site.assert_request_arrives(connection);
}
