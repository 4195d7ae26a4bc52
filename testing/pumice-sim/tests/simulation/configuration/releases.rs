//! Retired entries: their flows, their automatic release, and the order to reset them.

use pumice_agent::FlowError;
use pumice_gateway::{Event, Service};

use super::*;

const OTHER_SERVICE: InnerAddress = InnerAddress {
    port: SERVICE.port + 1,
    ..SERVICE
};

fn is_overlap<T>(result: Result<T, SettingsError>) -> bool {
    matches!(result, Err(SettingsError::SharedTuples { .. }))
}

#[test]
fn removed_entry_serves_its_flow_opens_none_and_is_released_after_it() {
    type Case = (fn() -> (Site, Connection), fn(&mut Settings));
    let cases: [Case; 4] = [
        (create_inbound_site, |own| _ = own.services.remove(0)),
        (create_outbound_site, |own| own.egress_rules.clear()),
        (create_outbound_site, |own| {
            own.egress_rules[0].destinations = Some(vec![
                "100.64.0.0/10".parse::<ipnet::IpNet>().unwrap().into(),
            ])
        }),
        (
            || create_routed_site(0),
            |own| {
                own.routes.clear();
                own.egress_rules.clear();
            },
        ),
    ];
    for (index, (create_site, edit)) in cases.into_iter().enumerate() {
        println!("index={index}");
        let (mut site, connection) = create_site();
        site.apply_edit(0, edit).unwrap();
        site.cluster.run_for(100 * SECOND);
        let retired = site.get_status(1).retired;
        assert_eq!(
            Vec::from_iter(retired.iter().map(|own| own.flow_count)),
            [1]
        );
        site.route_through(1);
        site.assert_request_arrives(connection);
        let destination = site
            .cluster
            .get_flow(connection.opener)
            .tuple
            .unwrap()
            .destination;
        site.assert_connection_is_refused(connection.opener.process, destination);
        site.cluster.close(connection);
        site.cluster.run_for(RELEASE_TIME);
        assert_eq!(site.count_retired(), [0, 0]);
        assert_eq!(site.get_status(0).version.generation, 2);
    }
}

#[test]
fn address_without_flows_is_released_beside_one_of_its_service_that_has_some() {
    let mut site = Site::with_config(|cluster| {
        let service_id = cluster.settings.services[0].service_id;
        (cluster.settings.services).push(Service::new_public(service_id, OTHER_SERVICE));
    });
    let ends = [site.peer, site.cluster.add_backend(1)];
    let connection = site.connect_ends(ends, SERVICE);
    site.apply_edit(0, |own| own.services.clear()).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    assert_eq!(site.count_retired(), [1, 1]);
    site.assert_request_arrives(connection);
}

/// One heartbeat has room for the counts of only 12 entries.
#[test]
fn every_entry_is_counted_if_a_host_has_flows_on_more_than_a_heartbeat_lists() {
    let addresses = Vec::from_iter((1..=60).map(|offset| InnerAddress {
        port: SERVICE.port + offset,
        ..SERVICE
    }));
    let mut site = Site::with_config(|cluster| {
        let service_id = cluster.settings.services[0].service_id;
        let services = (addresses.iter()).map(|&address| Service::new_public(service_id, address));
        cluster.settings.services.extend(services);
    });
    let ends = [site.peer, site.cluster.add_backend(1)];
    let mut connections =
        Vec::from_iter((addresses[..30].iter()).map(|&address| site.connect_ends(ends, address)));
    site.apply_edit(0, |own| own.services.clear()).unwrap();
    for flow_count in [30, 24, 13, 12, 0] {
        (connections.drain(flow_count..)).for_each(|connection| site.cluster.close(connection));
        // Three reports cover all entries, and each is sent for 1.5 heartbeat periods or a little longer.
        site.cluster.run_for(RELEASE_TIME + 6 * SECOND);
        for gateway_index in 0..2 {
            let retired = site.get_status(gateway_index).retired;
            let counts = (retired.iter()).map(|own| (own.flow_count, own.awaited_endpoints.len()));
            assert_eq!(Vec::from_iter(counts), vec![(1, 0); flow_count]);
        }
        (connections.iter()).for_each(|&connection| site.assert_request_arrives(connection));
    }
}

/// The second gateway hears of the removal only through the backend, whose next heartbeat is not due yet.
#[test]
fn flow_that_a_lagging_gateway_opens_keeps_its_entry() {
    let (mut site, first) = create_inbound_site();
    site.cluster.close(first);
    let rule = site.cluster.cut_link(site.gateways[0], site.gateways[1]);
    site.cluster.run_for(5 * SECOND + SECOND / 3);
    site.apply_edit(0, |own| _ = own.services.remove(0))
        .unwrap();
    site.cluster.run_for(SECOND / 100);
    site.route_through(1);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    let acceptor = End {
        index: 1,
        ..first.acceptor
    };
    let connection = Connection { opener, acceptor };
    site.cluster.run_for(2 * SECOND);
    assert_eq!(site.get_status(1).version.generation, 2);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(20 * SECOND);
    site.route_through(0);
    site.assert_request_arrives(connection);
}

#[test]
fn two_updates_give_no_route_another_via_while_it_has_a_flow() {
    for is_host_paused in [false, true] {
        let (mut site, connection) = create_routed_site(0);
        let (other_client, underlay) = (site.cluster.add_client(2), site.add_other_server(SERVER));
        let route = OutsideRoute {
            underlay,
            ..site.cluster.settings.routes[0]
        };
        (site.cluster).set_paused(connection.opener.process, is_host_paused);
        site.apply_edit(0, |own| own.routes.clear()).unwrap();
        site.cluster.run_for(100 * SECOND);
        assert!(is_overlap(site.apply_edit(1, |own| own.routes.push(route))));
        site.cluster.set_paused(connection.opener.process, false);
        site.assert_request_arrives(connection);
        site.cluster.close(connection);
        site.cluster.run_for(RELEASE_TIME);
        site.apply_edit(1, |own| own.routes.push(route)).unwrap();
        site.cluster.run_for(SECOND);
        site.cluster.connect(other_client, SERVER);
    }
}

#[test]
fn two_updates_add_no_route_over_the_flow_of_an_egress_rule() {
    let (mut site, connection) = create_outbound_site();
    let server = site.get_server_address();
    let route = OutsideRoute {
        prefix: server.ip.into(),
        underlay: site.add_other_server(server),
    };
    site.apply_edit(0, |own| own.routes.push(route)).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    let share_pool = |own: &mut Settings| own.public_addresses[0] = [192, 0, 2, 128].into();
    assert!(is_overlap(site.apply_edit(0, share_pool)));
    site.assert_request_arrives(connection);
    site.cluster.close(connection);
    site.cluster.run_for(RELEASE_TIME);
    site.apply_edit(0, share_pool).unwrap();
}

#[test]
fn restarted_cluster_releases_nothing_until_a_reset_order() {
    let (mut site, connection) = create_routed_site(0);
    site.cluster.add_client(2);
    site.apply_edit(0, |own| own.routes.clear()).unwrap();
    site.cluster.run_for(SECOND);
    site.cluster.set_paused(connection.opener.process, true);
    site.restart_all_gateways();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(site.count_retired(), [1, 1]);
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.run_for(70 * SECOND);
    assert_eq!(site.count_retired(), [0, 0]);

    site.apply_edit(0, rename_service).unwrap();
    assert_eq!(site.count_retired()[0], 1);
    site.cluster.run_for(RELEASE_TIME);
    assert_eq!(site.count_retired(), [0, 0]);
}

#[test]
fn update_before_the_first_heartbeat_releases_nothing_that_a_silent_host_may_use() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_client(2);
    site.cluster.run_for(SECOND / 2);
    site.cluster.set_paused(connection.acceptor.process, true);
    site.cluster.kill(site.gateways[1]);
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    assert_eq!(
        site.apply_edit(0, rename_service),
        Err(SettingsError::CatchingUp)
    );
    site.cluster.run_for(2 * SECOND);
    site.apply_edit(0, rename_service).unwrap();
    site.cluster.run_for(20 * SECOND);
    site.cluster.set_paused(connection.acceptor.process, false);
    site.assert_request_arrives(connection);
}

/// Nothing shows the new gateway that the cluster is older than itself.
#[test]
fn entry_that_a_presumed_new_cluster_has_released_serves_a_host_that_returns() {
    for create_site in [create_inbound_site, create_outbound_site] {
        let (mut site, connection) = create_site();
        let ends = [connection.opener, connection.acceptor].map(|end| end.process);
        let host = ends[usize::from(ends[0] == site.peer)];
        site.cluster.set_paused(host, true);
        site.cluster.kill(site.gateways[1]);
        site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
        site.cluster.add_client(2);
        site.cluster.run_for(3 * SECOND);
        site.apply_edit(0, |own| {
            (own.services, own.egress_rules) = Default::default()
        })
        .unwrap();
        site.cluster.run_for(20 * SECOND);
        assert_eq!(site.get_status(0).retired, []);
        site.cluster.set_paused(host, false);
        site.cluster.run_for(100 * SECOND);
        site.assert_request_arrives(connection);
    }
}

#[test]
fn released_address_answers_no_segment() {
    let (mut site, connection) = create_inbound_site();
    let address = site.cluster.get_address(connection.acceptor.process);
    site.cluster.run_for(SECOND);
    site.cluster.kill(connection.acceptor.process);
    site.cluster.add_backend_at(1, address);
    site.apply_edit(0, |own| own.services.clear()).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    site.cluster.send(connection.opener, b"request");
    site.cluster.run_for(10 * SECOND);
    assert_eq!(site.cluster.get_flow(connection.opener).error, None);
    assert!(
        site.cluster
            .sum_counters()
            .get_drop(pumice_gateway::DropReason::UnknownDestination)
            > 0
    );
}

#[test]
fn order_releases_an_entry_of_a_cluster_without_a_live_endpoint() {
    let (mut site, connection) = create_routed_site(0);
    site.cluster.kill(connection.opener.process);
    site.cluster.kill(site.gateways[1]);
    site.cluster.run_for(20 * SECOND);
    site.apply_edit(0, |own| own.routes.clear()).unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.run_for(RELEASE_TIME);
    assert!(!site.get_status(0).retired[0].is_reserved);
}

#[test]
fn rollback_makes_a_retired_entry_current_again() {
    let (mut site, connection) = create_inbound_site();
    site.apply_edit(0, rename_service).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    let version = site.update_config(1, ConfigAction::Rollback(1)).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    site.assert_in_force(&site.cluster.settings);
    assert_eq!((version.generation, site.count_retired()), (3, [0, 0]));
    site.assert_request_arrives(connection);
    site.connect_ends([site.peer, connection.acceptor.process], SERVICE);
}

#[test]
fn order_resets_both_ends_of_each_retired_flow_and_no_other_flow() {
    let (mut site, inbound) = create_inbound_site();
    let (host, server) = (inbound.acceptor.process, site.cluster.add_server());
    let egress = site.connect_ends([host, site.peer], site.get_server_address());
    let routed = site.connect_ends([host, server], SERVER);
    let kept = site.connect_ends([site.peer, host], pumice_sim::SERVICE_V6);
    let result = site.apply_edit(0, |own| {
        own.services.remove(0);
        (own.routes, own.egress_rules) = Default::default();
    });
    result.unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.run_for(SECOND / 10);
    for Connection { opener, acceptor } in [inbound, egress, routed] {
        assert!(
            [opener, acceptor]
                .iter()
                .all(|&end| site.cluster.get_flow(end).error.is_some())
        );
    }
    site.cluster.run_for(RELEASE_TIME);
    assert!((site.get_status(1).retired.iter()).all(|own| !own.is_reserved));
    site.cluster.run_for(60 * SECOND);
    assert_eq!(site.count_retired(), [0, 0]);
    site.assert_request_arrives(kept);
}

#[test]
fn peer_of_a_silent_holder_is_reset_by_an_order_just_after_all_gateways_restart() {
    for create_site in [create_inbound_site, create_outbound_site] {
        let (mut site, connection) = create_site();
        let mut ends = [connection.opener, connection.acceptor];
        ends.sort_by_key(|end| end.process != site.peer);
        site.cluster.add_client(2);
        site.cluster.set_paused(ends[1].process, true);
        site.apply_edit(0, |own| {
            (own.services, own.egress_rules) = Default::default()
        })
        .unwrap();
        site.update_config(0, ConfigAction::ResetRetiredFlows)
            .unwrap();
        site.cluster.run_for(2 * SECOND);
        site.restart_all_gateways();
        site.cluster.send(ends[0], b"request");
        site.cluster.run_for(SECOND);
        assert_eq!(
            site.cluster.get_flow(ends[0]).error,
            Some(FlowError::ResetByPeer)
        );
    }
}

/// The host is silent during a reset order, and for `absence` more after `holder_timeout`. If it `is_unknown`, all
/// gateways restart before the order.
fn check_reset_of_a_returning_host(is_unknown: bool, absence: u64) {
    let (mut site, connection) = create_outbound_site();
    site.cluster.add_client(2);
    site.cluster.run_for(SECOND);
    site.cluster.set_paused(connection.opener.process, true);
    if is_unknown {
        site.restart_all_gateways();
    }
    site.apply_edit(0, |own| own.egress_rules.clear()).unwrap();
    (site.update_config(0, ConfigAction::ResetRetiredFlows)).unwrap();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(site.count_retired(), [0, 0]);
    let return_time = site.cluster.now() + absence;
    site.cluster.skip_to(return_time);
    site.cluster.run_for(20 * SECOND);
    site.cluster.set_paused(connection.opener.process, false);
    site.cluster.run_for(3 * SECOND);
    let error = site.cluster.get_flow(connection.opener).error;
    assert!(
        error == Some(FlowError::Aborted),
        "the flow has ended with {error:?}"
    );
}

#[test]
fn host_that_returns_long_after_an_order_resets_its_flow() {
    check_reset_of_a_returning_host(false, 25 * 3600 * SECOND);
    check_reset_of_a_returning_host(true, 23 * 3600 * SECOND);
}

#[test]
#[should_panic(expected = "the flow has ended with None")]
fn known_issue_unknown_host_that_returns_a_day_after_an_order_resets_its_flow() {
    check_reset_of_a_returning_host(true, 25 * 3600 * SECOND);
}

#[test]
fn dry_run_of_an_order_counts_the_flows_of_a_silent_host() {
    let (mut site, connection) = create_inbound_site();
    site.apply_edit(0, rename_service).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    site.cluster.set_paused(connection.acceptor.process, true);
    site.cluster.run_for(5 * SECOND);
    let preview = site.call_gateway(0, |controller, now| {
        (controller.inspect()).preview_config_update(now, &ConfigAction::ResetRetiredFlows.into())
    });
    assert_eq!(preview.unwrap().retired[0].flow_count, 1);
}

#[test]
fn host_that_was_silent_during_an_order_resets_only_its_old_flow() {
    let (mut site, connection) = create_routed_site(0);
    let (host, other_host) = (connection.opener.process, site.cluster.add_client(2));
    let route = OutsideRoute {
        underlay: site.add_other_server(SERVER),
        ..site.cluster.settings.routes[0]
    };
    site.cluster.set_paused(host, true);
    site.apply_edit(0, |own| own.routes.clear()).unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    assert!(is_overlap(site.apply_edit(0, |own| own.routes.push(route))));
    site.cluster.run_for(RELEASE_TIME + 2 * SECOND);
    let result = site.apply_edit(0, |own| {
        own.routes.push(route);
        own.public_ports = 2000..=2001;
    });
    result.unwrap();
    site.cluster.run_for(SECOND);
    let other = site.cluster.connect(other_host, SERVER);
    site.cluster.set_paused(host, false);
    site.cluster.run_for(2 * SECOND);
    assert_eq!(
        site.cluster.get_flow(connection.opener).error,
        Some(FlowError::Aborted)
    );
    let new = site.cluster.connect(host, SERVER);
    site.cluster.run_for(2 * RELEASE_TIME);
    [other, new]
        .into_iter()
        .for_each(|own| site.assert_request_arrives(own));
}

#[test]
fn order_resets_no_flow_to_a_destination_that_still_has_a_route() {
    let (mut site, connection) = create_routed_site(0);
    site.apply_edit(0, |own| own.public_ports = 3000..=3000)
        .unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.run_for(2 * RELEASE_TIME);
    site.assert_request_arrives(connection);
    assert!(site.get_status(0).retired[0].is_reserved);
}

#[test]
fn preview_names_the_changes_the_refusals_and_the_flows_and_changes_nothing() {
    let (mut site, _) = create_inbound_site();
    site.cluster.run_for(2 * SECOND);
    let mut shared = site.cluster.settings.shared.clone();
    shared.services.remove(0);
    shared.routes[0].underlay.set_port(1);
    let update = ConfigAction::Apply(shared).into();
    let preview = site.call_gateway(0, |own, now| {
        own.inspect().preview_config_update(now, &update).unwrap()
    });
    let keys = Vec::from_iter(preview.changes.iter().map(|change| change.key.as_str()));
    assert_eq!(keys, ["routes[198.51.100.1/32]", "services[192.0.2.1:80]"]);
    assert_eq!(preview.refusals.len(), 1);
    assert_eq!(
        Vec::from_iter(preview.retired.iter().map(|own| own.flow_count)),
        [1, 0]
    );
    site.assert_in_force(&site.cluster.settings);
}

/// The client is established, and the backend has no state until the final ACK arrives.
#[test]
fn address_is_kept_while_a_syn_cookie_for_it_is_valid() {
    let mut site = Site::with_config(|cluster| cluster.agent_config.max_unvalidated_count = 0);
    let backend = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster
        .wait_until(|cluster| cluster.sum_counters().get_event(Event::AcceptForwarded) > 0);
    let source = site.cluster.get_address(site.peer);
    let rule = (site.cluster.network).add_filter(FilterAction::Hold, move |datagram| {
        datagram.source == source
    });
    site.apply_edit(0, |own| _ = own.services.remove(0))
        .unwrap();
    site.cluster.run_for(3 * RELEASE_TIME);
    assert!(site.cluster.get_endpoint(backend).unwrap().flows.is_empty());
    site.cluster.network.remove_rule(rule);
    site.cluster.release_held();
    site.cluster.run_for(130 * SECOND);
    let acceptor = End {
        process: backend,
        index: 0,
    };
    site.assert_request_arrives(Connection { opener, acceptor });
    site.cluster.close(Connection { opener, acceptor });
    site.cluster.run_for(RELEASE_TIME);
    assert_eq!(site.count_retired(), [0, 0]);
}

#[test]
fn restarted_gateway_releases_no_entry_for_which_a_peer_awaits_a_host() {
    let (mut site, connection) = create_outbound_site();
    site.cluster.add_client(2);
    site.cluster.run_for(2 * SECOND);
    site.cluster.set_paused(connection.opener.process, true);
    site.apply_edit(1, |own| own.egress_rules.clear()).unwrap();
    site.cluster.run_for(5 * SECOND);
    site.restart_gateway(0);
    site.cluster.run_for(90 * SECOND);
    let mut rules = site.cluster.settings.egress_rules.clone();
    rules[0].ports = 1040..=2063;
    assert!(is_overlap(
        site.apply_edit(0, |own| own.egress_rules = rules)
    ));
    site.cluster.set_paused(connection.opener.process, false);
    site.assert_request_arrives(connection);
}

#[test]
fn order_resets_the_client_of_a_silent_backend_on_a_renamed_address() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_client(2);
    site.cluster.run_for(5 * SECOND);
    site.cluster.set_paused(connection.acceptor.process, true);
    site.apply_edit(0, rename_service).unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.send(connection.opener, b"request");
    site.cluster.run_for(5 * SECOND);
    assert_eq!(
        site.cluster.get_flow(connection.opener).error,
        Some(FlowError::ResetByPeer)
    );
}

/// Changes the pool, opens a flow after `delay`, and closes the one of the former pool.
fn assert_former_pool_is_released(delay: u64) {
    let (mut site, old) = create_routed_site(0);
    site.apply_edit(0, |own| own.public_ports = 3000..=3000)
        .unwrap();
    site.cluster.run_for(delay);
    site.cluster.connect(old.opener.process, SERVER);
    site.cluster.close(old);
    site.cluster.run_for(RELEASE_TIME);
    assert_eq!(
        site.count_retired(),
        [0; 2],
        "the former pool is not released"
    );
}

#[test]
fn flow_that_opens_after_the_fence_does_not_count_for_the_former_pool() {
    assert_former_pool_is_released(RELEASE_TIME);
}

#[test]
fn former_pool_is_released_while_a_flow_of_the_new_one_lives() {
    for delay in [SECOND / 100, SECOND] {
        assert_former_pool_is_released(delay);
    }
}

#[test]
fn flow_of_a_new_pool_reserves_it_once_that_is_retired_too() {
    let (mut site, old) = create_routed_site(0);
    site.apply_edit(0, |own| own.public_ports = 3000..=3000)
        .unwrap();
    site.cluster.run_for(SECOND);
    let new = site.cluster.connect(old.opener.process, SERVER);
    site.apply_edit(0, |own| own.public_ports = 4000..=4000)
        .unwrap();
    for (connection, expected_count) in [(old, 1), (new, 0)] {
        site.cluster.run_for(RELEASE_TIME);
        site.cluster.close(connection);
        site.cluster.run_for(RELEASE_TIME);
        assert_eq!(site.count_retired(), [expected_count; 2]);
    }
}

#[test]
fn eviction_of_a_crashed_gateway_ends_the_wait_for_a_release() {
    for is_member in [true, false] {
        let (mut site, connection) = create_inbound_site();
        let [first, second] = site.gateways;
        site.cluster.close(connection);
        site.cluster.run_for(70 * SECOND);
        site.cluster.kill(second);
        if !is_member {
            site.cluster.update_membership();
        }
        site.cluster.run_for(5 * SECOND);
        site.apply_edit(0, |own| _ = own.services.remove(0))
            .unwrap();
        site.cluster.run_for(200 * SECOND);
        assert!(site.get_status(0).retired[0].is_reserved);
        let address = site.cluster.get_address(second);
        (site.cluster).evict(first, pumice_wire::EvictionTarget::Gateway(address));
        site.cluster.run_for(RELEASE_TIME);
        assert!(
            site.get_status(0)
                .retired
                .iter()
                .all(|own| !own.is_reserved)
        );
        site.cluster.update_membership();
        site.cluster.run_for(70 * SECOND);
        assert_eq!(site.get_status(0).retired, []);
    }
}
