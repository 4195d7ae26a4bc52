//! What new flows get after a start with a changed file, and stale copies that must not undo it.

use pumice_gateway::{Access, Service};

use super::restarts::assert_flow_outlasts_restarts;
use super::*;

/// The agent at the new route would arbitrate the tuple that the plain flow has.
#[test]
fn restart_with_a_route_from_an_egress_rules_ports_keeps_them_for_the_rule() {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.routes.clear();
        cluster.settings.public_addresses[0] = [192, 0, 2, 128].into();
    });
    let ends = [site.cluster.add_client(1), site.peer];
    let server = site.get_server_address();
    let connection = site.connect_ends(ends, server);
    let underlay = site.cluster.create_address(9, 2);
    site.cluster.settings.routes.push(OutsideRoute {
        prefix: server.ip.into(),
        underlay,
    });
    assert_flow_outlasts_restarts(&mut site, connection, 2);
    site.connect_ends(ends, server);
}

/// The restarted gateways cannot know that the route has no flow, so they refuse the file.
#[test]
fn changed_via_takes_every_new_flow_after_the_release_of_the_former_route() {
    let mut site = Site::new();
    let (client, former_server) = (site.cluster.add_client(40), site.cluster.add_server());
    site.cluster.run_for(5 * SECOND);
    let via = site.add_other_server(SERVER);
    site.cluster.settings.routes[0].underlay = via;
    site.restart_all_gateways();
    assert_eq!(site.count_refusals(), 2);
    let egress = site.connect_ends([client, site.peer], site.get_server_address());
    site.apply_edit(0, |own| own.routes.clear()).unwrap();
    site.update_config(0, ConfigAction::ResetRetiredFlows)
        .unwrap();
    site.cluster.run_for(RELEASE_TIME);
    let routes = site.cluster.settings.routes.clone();
    site.apply_edit(0, |own| own.routes = routes).unwrap();
    site.reload_gateway(0).unwrap();
    site.cluster.run_for(SECOND);
    site.restart_gateway(1);
    site.cluster.run_for(2 * SECOND);
    let openers = [(); 8].map(|()| site.cluster.start_connect(client, 0, SERVER));
    site.cluster.run_for(5 * SECOND);
    let former_flows = &site.cluster.get_endpoint(former_server).unwrap().flows;
    assert!(former_flows.is_empty(), "the former via has got a flow");
    assert_eq!(site.count_refusals(), 0);
    for opener in openers {
        let acceptor = site.cluster.find_acceptor(opener).unwrap();
        assert_eq!(site.cluster.get_address(acceptor.process), via);
    }
    site.assert_request_arrives(egress);
}

/// The first file adds the egress rule beside another `via` and is corrected, and the second removes the rule.
#[test]
fn flow_of_a_rule_from_a_file_with_another_via_outlasts_the_next_file() {
    for has_routed_flow in [false, true] {
        let mut rules = Vec::new();
        let mut site =
            Site::with_config(|own| rules = std::mem::take(&mut own.settings.egress_rules));
        let ends = [site.cluster.add_client(40), site.cluster.add_server()];
        let routed = has_routed_flow.then(|| site.connect_ends(ends, SERVER));
        site.cluster.run_for(5 * SECOND);
        let former_via = site.cluster.settings.routes[0].underlay;
        site.cluster.settings.routes[0].underlay = site.cluster.create_address(9, 2);
        site.cluster.settings.egress_rules = rules;
        site.restart_all_gateways();
        // A refused file applies none of its changes.
        assert_eq!(site.count_refusals(), 2);
        site.cluster.settings.routes[0].underlay = former_via;
        site.reload_gateway(0).unwrap();
        let egress = site.connect_ends([ends[0], site.peer], site.get_server_address());
        site.cluster.run_for(5 * SECOND);
        site.cluster.settings.egress_rules.clear();
        site.restart_all_gateways();
        for connection in routed.into_iter().chain([egress]) {
            site.assert_request_arrives(connection);
        }
    }
}

/// The file has no restriction, so only the former name's retirement keeps a new client from its backend.
#[test]
fn restart_with_another_service_name_opens_no_restricted_backend() {
    let edits: [fn(&mut Service); 2] = [
        |service| service.access = Access::Inside,
        |service| service.allowed_sources = Some(vec!["100.64.0.0/10".parse().unwrap()]),
    ];
    for edit in edits {
        let (mut site, connection) = create_inbound_site();
        let open_settings = site.cluster.settings.clone();
        edit(&mut site.cluster.settings.services[0]);
        (0..2).for_each(|index| site.reload_gateway(index).unwrap());
        site.cluster.settings = open_settings;
        rename_service(&mut site.cluster.settings);
        assert_flow_outlasts_restarts(&mut site, connection, 0);
        site.assert_connection_is_refused(site.peer, SERVICE);
    }
}

#[test]
fn peer_that_has_missed_reloads_does_not_revert_a_restarted_gateway() {
    let mut site = Site::new();
    site.cluster.add_client(40);
    let [third] = site.cluster.add_gateways();
    site.cluster.run_for(70 * SECOND);
    site.cluster.set_paused(site.gateways[0], true);
    let mut rules = std::mem::take(&mut site.cluster.settings.egress_rules);
    site.reload_gateway(1).unwrap();
    site.cluster.run_for(RELEASE_TIME);
    rules[0].ports = 3000..=4023;
    site.cluster.settings.egress_rules = rules;
    site.reload_gateway(1).unwrap();
    site.cluster.restart_gateway(third);
    site.cluster.set_paused(site.gateways[0], false);
    site.cluster.run_for(5 * SECOND);
    site.assert_in_force(&site.cluster.settings);
    assert_eq!(site.get_status(0).conflict, None);
}

/// All gateways start with a changed file and no saved state, while the only host with a copy is paused. It
/// resumes 200 s later. Returns the site and a flow to the address that the file has added.
fn resume_host_with_an_old_copy() -> (Site, Connection) {
    let mut site = Site::new();
    let host = site.cluster.add_client(40);
    site.cluster.run_for(5 * SECOND);
    site.cluster.settings.public_ports = 3000..=4000;
    (0..2).for_each(|index| site.reload_gateway(index).unwrap());
    site.cluster.run_for(RELEASE_TIME);
    site.cluster.set_paused(host, true);
    site.cluster.settings.services[0].address.port += 1;
    site.restart_all_gateways();
    let ends = [site.peer, site.cluster.add_backend(1)];
    site.cluster.run_for(200 * SECOND);
    let connection = site.connect_ends(ends, site.cluster.settings.services[0].address);
    site.cluster.set_paused(host, false);
    site.cluster.run_for(10 * SECOND);
    (site, connection)
}

#[test]
fn late_copy_from_before_a_changed_file_breaks_no_flow() {
    let (mut site, connection) = resume_host_with_an_old_copy();
    site.assert_request_arrives(connection);
}

#[test]
fn late_copy_from_before_a_changed_file_does_not_undo_it() {
    let (mut site, _) = resume_host_with_an_old_copy();
    let services = site.call_gateway(0, |own, _| own.get_settings().services.clone());
    assert!(
        services.contains(&site.cluster.settings.services[0]),
        "the old copy has undone the file"
    );
}

#[test]
fn route_via_a_service_address_in_a_starting_file_blocks_no_corrected_reload() {
    let (mut site, connection) = create_inbound_site();
    let old_settings = site.cluster.settings.clone();
    site.cluster.settings.routes.push(OutsideRoute {
        prefix: "100.64.0.0/24".parse().unwrap(),
        underlay: (SERVICE.ip, 7000).into(),
    });
    site.restart_gateway(0);
    site.cluster.run_for(2 * SECOND);
    site.assert_in_force(&old_settings);
    assert_eq!(site.count_refusals(), 1);
    site.cluster.settings = old_settings;
    site.cluster.settings.egress_rules[0].is_draining = true;
    site.reload_gateway(0).unwrap();
    site.assert_request_arrives(connection);
    site.assert_in_force(&site.cluster.settings);
}
