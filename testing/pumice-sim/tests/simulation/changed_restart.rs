//! Gateways that restart with a change that a reload would refuse.

use pumice_gateway::{OutsideRoute, Service, Settings};
use pumice_sim::{Connection, End, ProcessId, SECOND, SERVER, SERVICE};
use pumice_wire::{InnerAddress, ServiceId};

use crate::plain_site::Site;

/// Longer than a gateway compares its settings with its peers'.
const FINAL_UPTIME: u64 = 31 * SECOND;

fn rename_service(settings: &mut Settings) {
    settings.services[0].service_id = ServiceId::from_name("api");
}

fn open_flow(site: &mut Site, ends: [ProcessId; 2], destination: InnerAddress) -> Connection {
    site.cluster.wait_until_ready();
    let index = site.cluster.get_endpoint(ends[1]).unwrap().flows.len();
    let opener = site.cluster.start_connect(ends[0], 0, destination);
    site.cluster.run_for(2 * SECOND);
    let acceptor = End {
        process: ends[1],
        index,
    };
    site.cluster.exchange(opener, acceptor);
    Connection { opener, acceptor }
}

fn create_inbound_site() -> (Site, Connection) {
    let mut site = Site::new();
    let ends = [site.peer, site.cluster.add_backend(1)];
    let connection = open_flow(&mut site, ends, SERVICE);
    (site, connection)
}

fn restart_gateway(site: &mut Site, index: usize) {
    site.gateways[index] = site.cluster.restart_gateway(site.gateways[index]);
    site.cluster.wait_until_ready();
}

#[track_caller]
fn assert_request_arrives(site: &mut Site, Connection { opener, acceptor }: Connection) {
    let length = site.cluster.get_flow(acceptor).received.len();
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    let received = &site.cluster.get_flow(acceptor).received[length..];
    assert!(received == b"request", "the request has not arrived");
    site.cluster.exchange(acceptor, opener);
}

/// Restarts each gateway twice, so that the later ones learn only from restarted peers.
fn assert_flow_outlasts_restarts(site: &mut Site, connection: Connection) {
    for index in [0, 1, 0, 1] {
        restart_gateway(site, index);
        site.route_through(index);
        assert_request_arrives(site, connection);
    }
    assert_eq!(count_refusals(site), 2);
}

fn count_refusals(site: &Site) -> usize {
    (site.cluster.iter_gateways())
        .filter_map(|gateway| gateway.controller.get_start_refusal())
        .count()
}

fn reload_gateway(site: &mut Site, index: usize) -> bool {
    let settings = site.cluster.settings.clone();
    let result = (site.cluster).update_gateway(site.gateways[index], |gateway, now| {
        gateway.controller.replace_settings(now, settings)
    });
    result.unwrap().is_ok()
}

#[test]
fn gateway_that_restarts_with_another_service_name_keeps_plain_flows() {
    for uptime in [0, FINAL_UPTIME] {
        let (mut site, connection) = create_inbound_site();
        site.cluster.run_for(uptime);
        rename_service(&mut site.cluster.settings);
        assert_flow_outlasts_restarts(&mut site, connection);
        assert!(!reload_gateway(&mut site, 0));
        site.cluster.close(connection);
        site.cluster.run_for(5 * SECOND);
        assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
        site.cluster.run_for(5 * SECOND);
        assert_eq!(count_refusals(&site), 0);
        for gateway in site.cluster.iter_gateways() {
            assert_eq!(*gateway.controller.get_settings(), site.cluster.settings);
        }
    }
}

#[test]
fn gateway_that_restarts_with_a_changed_egress_rule_keeps_its_flows() {
    let edits: [fn(&mut Settings); 3] = [
        |settings| {
            settings.egress_rules[0].destinations = Some(vec!["100.64.0.0/10".parse().unwrap()])
        },
        |settings| settings.egress_rules[0].ports = 1040..=2063,
        |settings| settings.egress_rules[0].public = "192.0.2.128/30".parse().unwrap(),
    ];
    for edit in edits {
        let mut site = Site::new();
        let (ends, server) = (
            [site.cluster.add_client(40), site.peer],
            site.get_server_address(),
        );
        let connection = open_flow(&mut site, ends, server);
        edit(&mut site.cluster.settings);
        assert_flow_outlasts_restarts(&mut site, connection);
    }
}

/// The second server knows nothing of the first one's flow, and the pool has one port.
#[test]
fn gateway_that_restarts_with_another_via_gives_no_flow_a_live_tuple() {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.public_ports = 2000..=2000;
        // The plan then has several pages.
        let underlay = cluster.create_address(9, 1);
        (cluster.settings.routes).extend((0..=255).map(|index| OutsideRoute {
            prefix: format!("100.64.{index}.0/24").parse().unwrap(),
            underlay,
        }));
    });
    let ends = [site.cluster.add_client(1), site.cluster.add_server()];
    let connection = open_flow(&mut site, ends, SERVER);
    let other_via = site.cluster.create_address(9, 2);
    site.cluster.settings.routes[0].underlay = other_via;
    assert_flow_outlasts_restarts(&mut site, connection);
    site.cluster.start_connect(ends[0], 0, SERVER);
    site.cluster.run_for(5 * SECOND);
    let mut sent = site.cluster.network.sent.iter();
    assert!(sent.all(|(_, datagram)| datagram.destination != other_via));
}

/// The agent at the new route would arbitrate the tuple that the plain flow has.
#[test]
fn gateway_that_restarts_with_a_route_from_an_egress_rules_ports_keeps_them_for_the_rule() {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.routes.clear();
        cluster.settings.public_addresses[0] = [192, 0, 2, 128].into();
    });
    let (ends, server) = (
        [site.cluster.add_client(1), site.peer],
        site.get_server_address(),
    );
    let connection = open_flow(&mut site, ends, server);
    let underlay = site.cluster.create_address(9, 2);
    site.cluster.settings.routes.push(OutsideRoute {
        prefix: server.ip.into(),
        underlay,
    });
    assert_flow_outlasts_restarts(&mut site, connection);
    open_flow(&mut site, ends, server);
}

#[test]
fn restart_applies_every_change_that_a_reload_would() {
    let mut site = Site::new();
    site.cluster.add_backend(1);
    site.cluster.run_for(FINAL_UPTIME);
    rename_service(&mut site.cluster.settings);
    site.cluster.settings.egress_rules.clear();
    site.cluster.settings.routes[0].underlay = site.cluster.create_address(9, 2);
    site.cluster.settings.public_addresses[0] = [203, 0, 113, 2].into();
    restart_gateway(&mut site, 0);
    site.cluster.run_for(5 * SECOND);
    let gateway = site.cluster.get_gateway(site.gateways[0]).unwrap();
    assert_eq!(*gateway.controller.get_settings(), site.cluster.settings);
    assert_eq!(count_refusals(&site), 0);
}

#[test]
fn peer_that_has_missed_reloads_does_not_revert_a_restarted_gateway() {
    let mut site = Site::new();
    site.cluster.run_for(SECOND);
    let [third] = site.cluster.add_gateways();
    site.cluster.run_for(FINAL_UPTIME);
    let mut rules = std::mem::take(&mut site.cluster.settings.egress_rules);
    assert!(reload_gateway(&mut site, 1));
    rules[0].ports = 1040..=2063;
    site.cluster.settings.egress_rules = rules;
    assert!(reload_gateway(&mut site, 1));
    let third = site.cluster.restart_gateway(third);
    site.cluster.run_for(5 * SECOND);
    let gateway = site.cluster.get_gateway(third).unwrap();
    assert_eq!(*gateway.controller.get_settings(), site.cluster.settings);
}

/// No running gateway has the former settings.
#[test]
#[should_panic(expected = "the request has not arrived")]
fn known_issue_gateways_that_all_restart_at_once_with_another_service_name_keep_plain_flows() {
    let (mut site, connection) = create_inbound_site();
    rename_service(&mut site.cluster.settings);
    site.cluster.kill(site.gateways[1]);
    restart_gateway(&mut site, 0);
    assert_request_arrives(&mut site, connection);
}

/// It is ready at once, and no running gateway has its address yet.
#[test]
#[should_panic(expected = "the request has not arrived")]
fn known_issue_gateway_without_peers_and_with_another_service_name_keeps_plain_flows() {
    let (mut site, connection) = create_inbound_site();
    rename_service(&mut site.cluster.settings);
    site.cluster.kill(site.gateways[0]);
    site.cluster.update_membership();
    site.cluster.has_membership = false;
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.run_for(5 * SECOND);
    assert_request_arrives(&mut site, connection);
}

#[test]
fn service_with_plain_flows_moves_to_another_port_neither_by_a_reload_nor_by_restarts() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.settings.services[0].address.port += 1;
    assert!(!reload_gateway(&mut site, 0));
    assert_flow_outlasts_restarts(&mut site, connection);
}

#[test]
fn service_address_with_plain_flows_is_removed_neither_by_a_reload_nor_by_restarts() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.settings.services.remove(0);
    assert!(!reload_gateway(&mut site, 0) && !reload_gateway(&mut site, 1));
    assert_request_arrives(&mut site, connection);
    assert_flow_outlasts_restarts(&mut site, connection);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(2 * SECOND);
    assert!(site.cluster.get_flow(opener).error.is_some());
    site.cluster.close(connection);
    site.cluster.run_for(5 * SECOND);
    assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
}

/// Returns a site whose last service address is a second one of [`SERVICE`]'s service, and that address.
fn create_site_with_second_address() -> (Site, InnerAddress) {
    let other_address = InnerAddress {
        port: SERVICE.port + 1,
        ..SERVICE
    };
    let site = Site::with_config(|cluster| {
        let service_id = cluster.settings.services[0].service_id;
        (cluster.settings.services).push(Service::new_public(service_id, other_address));
    });
    (site, other_address)
}

#[test]
fn address_without_plain_flows_can_leave_a_service_that_has_some() {
    let (mut site, other_address) = create_site_with_second_address();
    let ends = [site.peer, site.cluster.add_backend(1)];
    let [connection, other] =
        [SERVICE, other_address].map(|address| open_flow(&mut site, ends, address));
    site.cluster.settings.services.pop();
    assert!(!reload_gateway(&mut site, 0));
    site.cluster.close(other);
    site.cluster.run_for(5 * SECOND);
    restart_gateway(&mut site, 0);
    assert!(reload_gateway(&mut site, 1));
    assert_eq!(count_refusals(&site), 0);
    assert_request_arrives(&mut site, connection);
}

#[test]
#[should_panic(expected = "the request has not arrived")]
fn known_issue_removed_egress_rule_keeps_its_plain_flows() {
    let mut site = Site::new();
    let ends = [site.cluster.add_client(40), site.peer];
    let server = site.get_server_address();
    let connection = open_flow(&mut site, ends, server);
    site.cluster.settings.egress_rules.clear();
    // A refusal would keep the flow too.
    reload_gateway(&mut site, 0);
    reload_gateway(&mut site, 1);
    assert_request_arrives(&mut site, connection);
}

/// The flow opens between two heartbeats. Without the earlier flows, it would raise its backend's
/// threshold, which causes a heartbeat at once.
#[test]
#[should_panic(expected = "the request has not arrived")]
fn known_issue_plain_flow_that_opens_just_before_the_removal_of_its_address_is_kept() {
    const EARLIER_FLOW_COUNT: usize = 50;
    let (mut site, other_address) = create_site_with_second_address();
    let ends = [site.peer, site.cluster.add_backend(1)];
    for _ in 0..EARLIER_FLOW_COUNT {
        open_flow(&mut site, ends, SERVICE);
    }
    site.cluster.run_for(SECOND / 3);
    let opener = site.cluster.start_connect(site.peer, 0, other_address);
    site.cluster.run_for(SECOND / 100);
    let acceptor = End {
        process: ends[1],
        index: EARLIER_FLOW_COUNT,
    };
    site.cluster.exchange(opener, acceptor);
    site.cluster.settings.services.pop();
    // A refusal would keep the flow too.
    reload_gateway(&mut site, 0);
    reload_gateway(&mut site, 1);
    assert_request_arrives(&mut site, Connection { opener, acceptor });
}
