//! Gateways that restart with a change that a reload would refuse.

use pumice_gateway::{Access, OutsideRoute, Service, Settings};
use pumice_sim::{Connection, End, FilterAction, ProcessId, SECOND, SERVER, SERVICE};
use pumice_wire::{Frame, InnerAddress, ServiceId};

use crate::fixtures::get_public_address;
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
fn gateway_whose_set_up_outlasts_the_start_check_keeps_plain_flows() {
    for has_peer in [true, false] {
        let (mut site, connection) = create_inbound_site();
        site.cluster.run_for(FINAL_UPTIME);
        rename_service(&mut site.cluster.settings);
        let cluster = &mut site.cluster;
        let gateway = cluster.restart_gateway(site.gateways[0]);
        site.gateways[0] = gateway;
        cluster.set_paused(gateway, true);
        if !has_peer {
            cluster.kill(site.gateways[1]);
        }
        cluster.run_for(FINAL_UPTIME);
        cluster.update_gateway(gateway, |gateway, now| {
            gateway.controller.restart_catch_up_timeout(now)
        });
        cluster.set_paused(gateway, false);
        cluster.run_for(5 * SECOND);
        assert_eq!(count_refusals(&site), 1, "has_peer = {has_peer}");
        assert_request_arrives(&mut site, connection);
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
fn gateways_that_all_restart_at_once_with_another_service_name_keep_plain_flows() {
    let (mut site, connection) = create_inbound_site();
    rename_service(&mut site.cluster.settings);
    site.cluster.kill(site.gateways[1]);
    restart_gateway(&mut site, 0);
    assert_request_arrives(&mut site, connection);
}

/// It is ready at once, and no running gateway has its address yet.
#[test]
fn gateway_without_peers_and_with_another_service_name_keeps_plain_flows() {
    let (mut site, connection) = create_inbound_site();
    rename_service(&mut site.cluster.settings);
    site.cluster.kill(site.gateways[0]);
    site.cluster.update_membership();
    site.cluster.has_membership = false;
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.run_for(5 * SECOND);
    assert_request_arrives(&mut site, connection);
}

fn restart_all_gateways(site: &mut Site) {
    site.cluster.kill(site.gateways[1]);
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    restart_gateway(site, 1);
    site.cluster.run_for(2 * SECOND);
}

fn create_outbound_site() -> (Site, Connection) {
    let mut site = Site::new();
    let ends = [site.cluster.add_client(40), site.peer];
    let server = site.get_server_address();
    let connection = open_flow(&mut site, ends, server);
    (site, connection)
}

#[test]
fn plain_flows_outlast_repeated_restarts_of_all_gateways_with_a_refused_change() {
    type Case = (fn() -> (Site, Connection), fn(&mut Settings));
    let cases: [Case; 7] = [
        (create_inbound_site, rename_service),
        (create_inbound_site, |settings| {
            settings.services[0].address.port += 1
        }),
        (create_inbound_site, |settings| {
            (
                settings.services,
                settings.routes,
                settings.public_addresses,
            ) = Default::default();
        }),
        (create_inbound_site, |settings| {
            settings.services.clear();
            settings.egress_rules[0].public = SERVICE.ip.into();
            settings.egress_rules[0].ports = 1..=u16::MAX;
        }),
        (create_outbound_site, |settings| {
            settings.egress_rules.clear()
        }),
        (create_outbound_site, |settings| {
            settings.egress_rules[0].ports = 1040..=2063
        }),
        (create_outbound_site, |settings| {
            settings.egress_rules[0].ports = 3000..=4023;
            settings.services[0].address = InnerAddress {
                ip: [192, 0, 2, 128].into(),
                port: 1024,
            };
        }),
    ];
    for (index, (create_site, edit)) in cases.into_iter().enumerate() {
        for is_rolling in [false, true] {
            println!("index={index} is_rolling={is_rolling}");
            let (mut site, connection) = create_site();
            edit(&mut site.cluster.settings);
            for gateway_index in [0, 1, 0] {
                match is_rolling {
                    true => restart_gateway(&mut site, gateway_index),
                    false => restart_all_gateways(&mut site),
                }
                site.route_through(gateway_index);
                assert_request_arrives(&mut site, connection);
            }
            assert_eq!(count_refusals(&site), 2);
        }
    }
}

#[test]
fn restart_of_all_gateways_applies_a_change_that_breaks_no_flow() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.close(connection);
    site.cluster.run_for(5 * SECOND);
    rename_service(&mut site.cluster.settings);
    site.cluster.settings.egress_rules.clear();
    site.cluster.settings.routes[0].underlay = site.cluster.create_address(9, 2);
    restart_all_gateways(&mut site);
    for gateway in site.cluster.iter_gateways() {
        assert_eq!(*gateway.controller.get_settings(), site.cluster.settings);
    }
}

/// Restarts all gateways with another `via` for a live flow's server, among `route_count` other routes.
fn check_restart_with_another_via(route_count: u8) {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.public_ports = 2000..=2000;
        let underlay = cluster.create_address(9, 1);
        (cluster.settings.routes).extend((0..route_count).map(|index| OutsideRoute {
            prefix: format!("100.64.{index}.0/24").parse().unwrap(),
            underlay,
        }));
    });
    let ends = [site.cluster.add_client(1), site.cluster.add_server()];
    let connection = open_flow(&mut site, ends, SERVER);
    let other_via = site.cluster.create_address(9, 2);
    site.cluster.settings.routes[0].underlay = other_via;
    restart_all_gateways(&mut site);
    assert_request_arrives(&mut site, connection);
    site.cluster.start_connect(ends[0], 0, SERVER);
    site.cluster.run_for(5 * SECOND);
    let mut sent = site.cluster.network.sent.iter();
    let is_unused = sent.all(|(_, datagram)| datagram.destination != other_via);
    assert!(is_unused, "another server was offered a live tuple");
}

#[test]
fn gateways_that_all_restart_at_once_with_another_via_give_no_flow_a_live_tuple() {
    check_restart_with_another_via(40);
}

#[test]
fn gateways_that_all_restart_at_once_keep_the_via_of_a_long_route_table() {
    check_restart_with_another_via(255);
}

/// Restarts all gateways with another `via` for a live flow's server, and opens a second host's flow to
/// it. The pool has one port. With `pause_duration`, the live flow's host registers that long afterwards.
fn check_new_flow_after_restart_with_another_via(pause_duration: Option<u64>) {
    let mut site = Site::with_config(|cluster| cluster.settings.public_ports = 2000..=2000);
    let ends = [site.cluster.add_client(1), site.cluster.add_server()];
    let other_client = site.cluster.add_client(2);
    let connection = open_flow(&mut site, ends, SERVER);
    let other_via = site.cluster.create_address(9, 2);
    let other_server = site.cluster.start_endpoint(0, other_via);
    site.cluster.listen(other_server, SERVER.port, None);
    site.cluster.settings.routes[0].underlay = other_via;
    site.cluster.set_paused(ends[0], pause_duration.is_some());
    restart_all_gateways(&mut site);
    let opener = site.cluster.start_connect(other_client, 0, SERVER);
    site.cluster.run_for(pause_duration.unwrap_or(2 * SECOND));
    site.cluster.set_paused(ends[0], false);
    site.cluster.run_for(2 * SECOND);
    assert_request_arrives(&mut site, connection);
    let get_tuple = |end| site.cluster.get_flow(end).tuple;
    assert_ne!(
        site.cluster.find_acceptor(opener).and_then(get_tuple),
        get_tuple(connection.acceptor),
        "two flows share a public tuple"
    );
}

#[test]
fn new_flow_gets_no_tuple_of_a_registered_host_after_a_restart_with_another_via() {
    check_new_flow_after_restart_with_another_via(None);
}

#[test]
fn new_flow_gets_no_tuple_of_an_unregistered_host_after_a_restart_with_another_via() {
    check_new_flow_after_restart_with_another_via(Some(2 * SECOND));
}

#[test]
#[should_panic(expected = "two flows share a public tuple")]
fn known_issue_new_flow_gets_no_tuple_of_a_host_that_is_silent_throughout_the_start_check() {
    check_new_flow_after_restart_with_another_via(Some(FINAL_UPTIME + 20 * SECOND));
}

#[test]
fn changed_via_takes_new_flows_after_the_start_check_and_other_routes_at_once() {
    let other_address = InnerAddress {
        ip: [100, 64, 0, 1].into(),
        ..SERVER
    };
    let mut site = Site::with_config(|cluster| {
        let underlay = cluster.create_address(9, 1);
        (cluster.settings.routes).push(OutsideRoute {
            prefix: other_address.ip.into(),
            underlay,
        });
    });
    let client = site.cluster.add_client(1);
    site.cluster.run_for(5 * SECOND);
    let vias = [1, 2].map(|number| site.cluster.create_address(9, number));
    site.cluster.settings.routes[0].underlay = vias[1];
    let server = site.cluster.start_endpoint(0, vias[1]);
    site.cluster.listen(server, SERVER.port, None);
    restart_all_gateways(&mut site);
    let opener = site.cluster.start_connect(client, 0, SERVER);
    site.cluster.start_connect(client, 0, other_address);
    site.cluster.run_for(SECOND);
    let mut sent = site.cluster.network.sent.iter();
    assert!(sent.any(|(_, datagram)| datagram.destination == vias[0]));
    assert!(site.cluster.get_endpoint(server).unwrap().flows.is_empty());
    site.cluster.run_for(FINAL_UPTIME + 20 * SECOND);
    site.cluster.exchange(
        opener,
        End {
            process: server,
            index: 0,
        },
    );
    assert_eq!(count_refusals(&site), 0);
}

/// The host's only flow, of an egress rule, opens while the first gateway withholds the route.
#[test]
fn gateway_that_starts_while_a_via_is_disputed_opens_no_flow_to_the_former_via() {
    let mut site = Site::new();
    let client = site.cluster.add_client(40);
    let former_server = site.cluster.add_server();
    site.cluster.run_for(5 * SECOND);
    site.cluster.settings.routes[0].underlay = site.cluster.create_address(9, 2);
    restart_all_gateways(&mut site);
    let (ends, server) = ([client, site.peer], site.get_server_address());
    let connection = open_flow(&mut site, ends, server);
    site.cluster.run_for(5 * SECOND);
    restart_gateway(&mut site, 1);
    site.cluster.run_for(2 * SECOND);
    assert_eq!(count_refusals(&site), 0);
    for _ in 0..8 {
        site.cluster.start_connect(client, 0, SERVER);
    }
    site.cluster.run_for(5 * SECOND);
    let former_server = site.cluster.get_endpoint(former_server).unwrap();
    assert!(former_server.flows.is_empty());
    assert_request_arrives(&mut site, connection);
}

/// The first restart adds the egress rule beside another `via`, and the second removes it.
#[test]
fn plan_backup_follows_other_changes_while_a_via_is_disputed() {
    for has_routed_flow in [false, true] {
        let mut rules = Vec::new();
        let mut site =
            Site::with_config(|cluster| rules = std::mem::take(&mut cluster.settings.egress_rules));
        let ends = [site.cluster.add_client(40), site.cluster.add_server()];
        if has_routed_flow {
            open_flow(&mut site, ends, SERVER);
        }
        site.cluster.run_for(5 * SECOND);
        site.cluster.settings.routes[0].underlay = site.cluster.create_address(9, 2);
        site.cluster.settings.egress_rules = rules;
        restart_all_gateways(&mut site);
        let (ends, server) = ([ends[0], site.peer], site.get_server_address());
        let connection = open_flow(&mut site, ends, server);
        site.cluster.run_for(5 * SECOND);
        site.cluster.settings.egress_rules.clear();
        restart_all_gateways(&mut site);
        assert_request_arrives(&mut site, connection);
    }
}

#[test]
fn plan_backup_is_replaced_within_two_heartbeats_of_a_reload() {
    for phase in 0..4 {
        let mut site = Site::new();
        let host = site.cluster.add_client(40);
        let get_digest = |site: &Site| {
            let agent = site.cluster.get_endpoint(host).unwrap().stack.get_agent();
            agent.get_plan_backup().unwrap().0
        };
        site.cluster.run_for(FINAL_UPTIME + phase * SECOND);
        let former_digest = get_digest(&site);
        site.cluster.settings.egress_rules[0].is_draining = true;
        assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
        site.cluster.run_for(2 * SECOND);
        assert_ne!(get_digest(&site), former_digest, "phase={phase}");
    }
}

#[test]
fn long_route_table_keeps_the_via_of_each_address_in_use_despite_lost_pages() {
    let mut site = Site::with_config(|cluster| {
        let underlay = cluster.settings.routes[0].underlay;
        (cluster.settings.routes).extend((0..=255).map(|index| OutsideRoute {
            prefix: format!("100.64.{index}.0/24").parse().unwrap(),
            underlay,
        }));
    });
    let client = site.cluster.add_client(1);
    site.cluster.add_server();
    site.cluster.wait_until_ready();
    let ips = Vec::from_iter((0..23).map(|index| std::net::IpAddr::from([100, 64, index, 1])));
    for &ip in &ips {
        site.cluster
            .start_connect(client, 0, InnerAddress { ip, ..SERVER });
    }
    site.cluster.run_for(2 * SECOND);
    let (underlay, other_via) = (
        site.cluster.settings.routes[0].underlay,
        site.cluster.create_address(9, 2),
    );
    (site.cluster.settings.routes.iter_mut()).for_each(|route| route.underlay = other_via);
    let mut page_count = 0;
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let is_page =
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::RoutedFlows { .. }));
        page_count += u32::from(is_page);
        is_page && page_count % 3 == 0
    });
    let mut expected_settings = site.cluster.settings.clone();
    (expected_settings.routes).extend(ips.iter().map(|&ip| OutsideRoute {
        prefix: ip.into(),
        underlay,
    }));
    for _ in 0..2 {
        restart_all_gateways(&mut site);
        site.cluster.run_for(FINAL_UPTIME);
        for gateway in site.cluster.iter_gateways() {
            assert_eq!(*gateway.controller.get_settings(), expected_settings);
        }
        assert_eq!(count_refusals(&site), 2);
    }
}

#[test]
fn restart_of_all_at_once_adds_no_service_at_the_via_of_a_flow() {
    let mut site = Site::new();
    let ends = [site.cluster.add_client(1), site.cluster.add_server()];
    open_flow(&mut site, ends, SERVER);
    let expected_settings = site.cluster.settings.clone();
    let address = expected_settings.routes[0].underlay;
    (site.cluster.settings.services).push(Service::new_public(
        ServiceId::from_name("db"),
        address.into(),
    ));
    for _ in 0..2 {
        restart_all_gateways(&mut site);
        site.cluster.run_for(FINAL_UPTIME);
        for gateway in site.cluster.iter_gateways() {
            assert_eq!(*gateway.controller.get_settings(), expected_settings);
        }
    }
}

/// Drops every datagram from and to the gateway with `index`.
fn isolate_gateway(site: &mut Site, index: usize) -> pumice_sim::RuleId {
    let ip = site.cluster.get_address(site.gateways[index]).ip();
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source.ip() == ip || datagram.destination.ip() == ip
    })
}

#[test]
fn gateway_that_starts_without_a_network_checks_its_settings_afterwards() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.run_for(FINAL_UPTIME);
    rename_service(&mut site.cluster.settings);
    let rule = isolate_gateway(&mut site, 0);
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.run_for(FINAL_UPTIME + 4 * SECOND);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(10 * SECOND);
    assert_eq!(count_refusals(&site), 1);
    assert_request_arrives(&mut site, connection);
}

/// Restarts three gateways after `edit`, and returns the third. It gets the second one's plan, then the backup
/// of `host`, and then the plan of the first, which hears no endpoint.
fn restart_with_an_older_peer(
    site: &mut Site,
    host: ProcessId,
    edit: impl FnOnce(&mut Settings),
) -> ProcessId {
    let [third] = site.cluster.add_gateways();
    site.cluster.run_for(5 * SECOND);
    edit(&mut site.cluster.settings);
    site.cluster.cut_link(host, site.gateways[0]);
    let rule = isolate_gateway(site, 0);
    site.cluster.kill(site.gateways[1]);
    site.cluster.kill(third);
    for index in [0, 1] {
        site.gateways[index] = site.cluster.restart_gateway(site.gateways[index]);
        site.cluster.run_for(2 * SECOND);
    }
    let third = site.cluster.restart_gateway(third);
    site.cluster.run_for(2 * SECOND);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(5 * SECOND);
    third
}

#[test]
fn address_that_a_peer_has_kept_outlasts_the_plan_of_an_older_peer() {
    let (mut site, connection) = create_inbound_site();
    let third = restart_with_an_older_peer(&mut site, connection.acceptor.process, |settings| {
        settings.services.remove(0);
    });
    site.router.route_all(site.cluster.get_address(third));
    assert_request_arrives(&mut site, connection);
}

#[test]
fn via_that_a_peer_has_kept_outlasts_the_plan_of_an_older_peer() {
    for route_count in [0, 255] {
        let mut site = Site::with_config(|cluster| {
            let underlay = cluster.create_address(9, 1);
            (cluster.settings.routes).extend((0..route_count).map(|index| OutsideRoute {
                prefix: format!("100.64.{index}.0/24").parse().unwrap(),
                underlay,
            }));
        });
        let ends = [site.cluster.add_client(1), site.cluster.add_server()];
        open_flow(&mut site, ends, SERVER);
        let expected_route = site.cluster.settings.routes[0];
        let other_via = site.cluster.create_address(9, 2);
        let third = restart_with_an_older_peer(&mut site, ends[0], |settings| {
            settings.routes[0].underlay = other_via
        });
        let settings = site
            .cluster
            .get_gateway(third)
            .unwrap()
            .controller
            .get_settings();
        assert!(
            settings.routes.contains(&expected_route),
            "route_count={route_count}"
        );
    }
}

#[test]
fn endpoint_discards_its_plan_backup_while_only_gateways_of_an_earlier_release_run() {
    let mut cluster = pumice_sim::TestCluster::new();
    cluster.add_gateways::<1>();
    let backend = cluster.add_backend(1);
    let has_backup = |cluster: &pumice_sim::TestCluster| {
        let agent = cluster.get_endpoint(backend).unwrap().stack.get_agent();
        agent.get_plan_backup().is_some()
    };
    cluster.run_for(5 * SECOND);
    let deliver_acks = |cluster: &mut pumice_sim::TestCluster| {
        crate::cookie_handover::deliver_outdated_acks(cluster, backend);
        has_backup(cluster)
    };
    // An answer of this release in between keeps it.
    for _ in 0..5 {
        assert!(deliver_acks(&mut cluster) && deliver_acks(&mut cluster));
        cluster.run_for(3 * SECOND / 2);
    }
    assert!(!(0..6).all(|_| deliver_acks(&mut cluster)));
    cluster.wait_until(has_backup);
}

#[test]
fn upgrade_renames_a_service_address_unless_it_has_plain_flows() {
    for has_flow in [false, true] {
        let (mut site, connection) = create_inbound_site();
        if !has_flow {
            site.cluster.close(connection);
        }
        site.cluster.run_for(5 * SECOND);
        // Version 0.3.0 sends no plan.
        (site.cluster.network).add_filter(FilterAction::Drop, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::PlanPage { .. }))
        });
        let running = site.cluster.settings.clone();
        let peer = site
            .cluster
            .get_gateway(site.gateways[1])
            .unwrap()
            .controller
            .get_info();
        rename_service(&mut site.cluster.settings);
        site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
        for _ in 0..8 {
            site.cluster
                .update_gateway(site.gateways[0], |gateway, now| {
                    (gateway.controller).check_start_against(now, peer, running.clone())
                });
            site.cluster.run_for(SECOND);
        }
        assert_eq!(count_refusals(&site), usize::from(has_flow));
    }
}

#[test]
fn kept_service_name_keeps_its_restrictions() {
    let edits: [fn(&mut Service); 2] = [
        |service| service.access = Access::Inside,
        |service| service.allowed_sources = Some(vec!["100.64.0.0/10".parse().unwrap()]),
    ];
    for edit in edits {
        let (mut site, connection) = create_inbound_site();
        let open_settings = site.cluster.settings.clone();
        edit(&mut site.cluster.settings.services[0]);
        assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
        site.cluster.settings = open_settings;
        rename_service(&mut site.cluster.settings);
        assert_flow_outlasts_restarts(&mut site, connection);
        let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(2 * SECOND);
        assert!(site.cluster.get_flow(opener).error.is_some());
    }
}

#[test]
fn rolling_restart_keeps_the_address_of_a_silent_backend() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_client(2);
    site.cluster.run_for(FINAL_UPTIME);
    site.cluster.set_paused(connection.acceptor.process, true);
    site.cluster.settings.services.remove(0);
    for index in [0, 1, 0, 1] {
        site.gateways[index] = site.cluster.restart_gateway(site.gateways[index]);
        site.cluster.run_for(8 * SECOND);
    }
    site.cluster.set_paused(connection.acceptor.process, false);
    site.cluster.run_for(5 * SECOND);
    assert_request_arrives(&mut site, connection);
}

#[test]
fn gateway_with_the_former_name_of_an_address_resets_no_flow_of_the_new_one() {
    let holder_timeout = Some(std::time::Duration::from_secs(10));
    let mut site =
        Site::with_config(|cluster| cluster.gateway_config.holder_timeout = holder_timeout);
    let backend = site.cluster.add_backend(1);
    let settings = site.cluster.settings.clone();
    rename_service(&mut site.cluster.settings);
    assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
    site.cluster.run_for(70 * SECOND);
    site.cluster.settings = settings;
    assert!(reload_gateway(&mut site, 0));
    let ends = [site.peer, backend];
    let Connection { opener, acceptor } = open_flow(&mut site, ends, SERVICE);
    site.cluster.kill(site.gateways[0]);
    site.route_through(1);
    site.cluster.update_membership();
    site.cluster.run_for(15 * SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(10 * SECOND);
    assert!(reload_gateway(&mut site, 1));
    site.cluster.run_for(20 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
    assert!(
        site.cluster
            .get_flow(acceptor)
            .received
            .ends_with(b"request")
    );
    site.cluster.exchange(acceptor, opener);
}

#[test]
fn gateway_without_a_new_service_on_an_egress_address_resets_none_of_its_flows() {
    let mut site = Site::new();
    let ends = [site.peer, site.cluster.add_backend(1)];
    site.cluster.run_for(70 * SECOND);
    let address = InnerAddress {
        ip: [192, 0, 2, 128].into(),
        port: 443,
    };
    let service_id = site.cluster.settings.services[0].service_id;
    (site.cluster.settings.services).push(Service::new_public(service_id, address));
    assert!(reload_gateway(&mut site, 0));
    let Connection { opener, .. } = open_flow(&mut site, ends, address);
    site.route_through(1);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(10 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
}

#[test]
fn reload_adds_no_service_at_the_underlay_address_of_an_endpoint() {
    let (mut site, connection) = create_inbound_site();
    let address = site.cluster.get_address(connection.acceptor.process);
    let service = Service::new_public(ServiceId::from_name("db"), address.into());
    site.cluster.settings.services.push(service);
    assert!(!reload_gateway(&mut site, 0));
}

#[test]
fn neither_reload_nor_restart_adds_a_service_at_a_peers_address_or_a_routes_via() {
    for is_peer in [true, false] {
        let (mut site, _) = create_inbound_site();
        let expected_settings = site.cluster.settings.clone();
        let address = match is_peer {
            true => site.cluster.get_address(site.gateways[1]),
            false => expected_settings.routes[0].underlay,
        };
        let service = Service::new_public(ServiceId::from_name("db"), address.into());
        site.cluster.settings.services.push(service);
        assert!(!reload_gateway(&mut site, 0), "is_peer={is_peer}");
        restart_gateway(&mut site, 0);
        site.cluster.run_for(2 * SECOND);
        assert!(
            (site.cluster.iter_gateways())
                .all(|gateway| *gateway.controller.get_settings() == expected_settings),
            "is_peer={is_peer}"
        );
    }
}

#[test]
fn reload_adds_no_route_via_a_service_address() {
    let (mut site, _) = create_inbound_site();
    site.cluster.settings.routes.push(OutsideRoute {
        prefix: "100.64.0.0/24".parse().unwrap(),
        underlay: (SERVICE.ip, 7000).into(),
    });
    assert!(!reload_gateway(&mut site, 0));
    // A start applies the route, which then blocks no other change.
    restart_gateway(&mut site, 0);
    site.cluster.run_for(2 * SECOND);
    let gateway = site.cluster.get_gateway(site.gateways[0]).unwrap();
    assert_eq!(*gateway.controller.get_settings(), site.cluster.settings);
    site.cluster.settings.egress_rules[0].is_draining = true;
    assert!(reload_gateway(&mut site, 0));
}

/// The cut stands for a service at the second backend's underlay address, which only the reload can end.
#[test]
fn gateway_that_misses_a_backend_removes_an_address_after_its_peer() {
    let mut site = Site::new();
    site.cluster.add_backend(1);
    let backend = site.cluster.add_backend(2);
    site.cluster.cut_link(backend, site.gateways[0]);
    site.cluster.run_for(FINAL_UPTIME);
    site.cluster.settings.services.clear();
    assert!(!reload_gateway(&mut site, 0));
    assert!(reload_gateway(&mut site, 1));
    site.cluster.run_for(2 * SECOND);
    assert!(reload_gateway(&mut site, 0));
}

/// Adds a service at the backend's underlay address, calls `restart_gateways`, and checks that none applies it.
fn assert_underlay_service_is_omitted(restart_gateways: fn(&mut Site)) {
    let (mut site, connection) = create_inbound_site();
    let expected_settings = site.cluster.settings.clone();
    let address = site.cluster.get_address(connection.acceptor.process);
    let service = Service::new_public(ServiceId::from_name("db"), address.into());
    site.cluster.settings.services.push(service);
    restart_gateways(&mut site);
    site.cluster.run_for(2 * SECOND);
    assert!(
        (site.cluster.iter_gateways())
            .all(|gateway| *gateway.controller.get_settings() == expected_settings),
        "a gateway routes the backend's address to itself"
    );
    assert_eq!(count_refusals(&site), 2);
}

#[test]
fn rolling_restart_adds_no_service_at_the_underlay_address_of_an_endpoint() {
    assert_underlay_service_is_omitted(|site| {
        for index in [0, 1, 0] {
            restart_gateway(site, index);
            site.cluster.run_for(SECOND);
        }
    });
}

#[test]
fn restart_of_all_at_once_adds_no_service_at_an_underlay_address() {
    assert_underlay_service_is_omitted(|site| {
        let ip = site.cluster.settings.services.last().unwrap().address.ip;
        for _ in 0..2 {
            site.gateways = site.gateways.map(|id| site.cluster.restart_gateway(id));
            // A gateway's host delivers nothing to a service address.
            for step in 0..2 * FINAL_UPTIME / SECOND {
                let sources = Vec::from_iter(site.cluster.iter_gateways().filter_map(|gateway| {
                    let mut prefixes = gateway.controller.get_settings().iter_plain_prefixes();
                    (prefixes.any(|prefix| prefix.contains(&ip)))
                        .then(|| gateway.controller.get_info().data_address)
                }));
                assert!(
                    step < 8 || sources.is_empty(),
                    "a gateway has the service 4 s or more after its start: step={step}"
                );
                let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
                    datagram.destination.ip() == ip && sources.contains(&datagram.source)
                });
                site.cluster.run_for(SECOND / 2);
                site.cluster.network.remove_rule(rule);
            }
        }
    });
}

/// The heartbeats' source is then as unproven as that of a replay.
#[test]
fn service_at_the_source_of_heartbeats_returns_if_no_challenge_is_answered() {
    let (mut site, connection) = create_inbound_site();
    let address = site.cluster.get_address(connection.acceptor.process);
    (site.cluster.settings.services).insert(
        0,
        Service::new_public(ServiceId::from_name("db"), address.into()),
    );
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == address
    });
    site.gateways = site.gateways.map(|id| site.cluster.restart_gateway(id));
    site.cluster.wait_until(|cluster| {
        (cluster.iter_gateways()).any(|gateway| gateway.controller.get_start_refusal().is_some())
    });
    site.cluster.run_for(15 * SECOND);
    for gateway in site.cluster.iter_gateways() {
        assert_eq!(*gateway.controller.get_settings(), site.cluster.settings);
    }
    assert_eq!(count_refusals(&site), 0);
}

#[test]
fn gateway_that_has_never_heard_a_backend_refuses_to_remove_its_address() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_backend(2);
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    site.cluster
        .cut_link(connection.acceptor.process, site.gateways[0]);
    site.cluster.run_for(FINAL_UPTIME);
    site.cluster.settings.services.clear();
    assert!(!reload_gateway(&mut site, 1));
    assert!(!reload_gateway(&mut site, 0));
}

#[test]
fn egress_rule_is_removed_once_its_flows_have_ended() {
    let (mut site, connection) = create_outbound_site();
    site.cluster.settings.egress_rules.clear();
    assert!(!reload_gateway(&mut site, 0));
    site.cluster.close(connection);
    site.cluster.run_for(70 * SECOND);
    assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
    site.cluster.run_for(5 * SECOND);
    assert_eq!(count_refusals(&site), 0);
}

#[test]
fn egress_flow_that_opens_between_two_gateways_reloads_keeps_its_rule_at_both() {
    let mut site = Site::new();
    let ends = [site.cluster.add_client(40), site.peer];
    site.cluster.run_for(FINAL_UPTIME);
    site.cluster.settings.egress_rules.clear();
    assert!(reload_gateway(&mut site, 0));
    let cut = site.cluster.cut_link(ends[0], site.gateways[0]);
    site.cluster.run_for(5 * SECOND);
    site.route_through(1);
    let opener = (site.cluster).start_connect(ends[0], 0, site.get_server_address());
    site.cluster.run_for(2 * SECOND);
    site.cluster.network.remove_rule(cut);
    site.cluster.run_for(5 * SECOND);
    site.cluster.kill(site.gateways[1]);
    site.route_through(0);
    let acceptor = End {
        process: site.peer,
        index: 0,
    };
    assert_request_arrives(&mut site, Connection { opener, acceptor });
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

/// Adds a service address by a reload, opens a flow to it between two heartbeats, and restarts all gateways
/// without it after `delay`. The earlier flows keep that flow from raising its backend's threshold, which
/// would cause a heartbeat at once.
fn check_restart_without_a_new_address(delay: u64) {
    const EARLIER_FLOW_COUNT: usize = 50;
    let mut site = Site::new();
    let ends = [site.peer, site.cluster.add_backend(1)];
    for _ in 0..EARLIER_FLOW_COUNT {
        open_flow(&mut site, ends, SERVICE);
    }
    site.cluster.run_for(SECOND / 3);
    let address = InnerAddress {
        port: SERVICE.port + 1,
        ..SERVICE
    };
    let service = Service::new_public(site.cluster.settings.services[0].service_id, address);
    site.cluster.settings.services.push(service);
    assert!(reload_gateway(&mut site, 0) && reload_gateway(&mut site, 1));
    let opener = site.cluster.start_connect(site.peer, 0, address);
    site.cluster.run_for(SECOND / 100);
    let acceptor = End {
        process: ends[1],
        index: EARLIER_FLOW_COUNT,
    };
    site.cluster.exchange(opener, acceptor);
    site.cluster.run_for(delay);
    site.cluster.settings.services.pop();
    restart_all_gateways(&mut site);
    assert_request_arrives(&mut site, Connection { opener, acceptor });
}

#[test]
fn restart_of_all_gateways_keeps_an_address_that_is_two_heartbeats_old() {
    check_restart_without_a_new_address(2 * SECOND);
}

#[test]
#[should_panic(expected = "the request has not arrived")]
fn known_issue_restart_of_all_gateways_keeps_an_address_that_is_newer_than_the_last_heartbeat() {
    check_restart_without_a_new_address(0);
}

/// Opens a flow of an egress rule on the pool's address, and restarts all gateways with a route to its
/// server, among `route_count` other routes. The new pool has only that flow's source.
fn check_restart_with_a_route_over_an_egress_rule(route_count: u8) {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.public_addresses[0] = [192, 0, 2, 128].into();
        let underlay = cluster.create_address(9, 1);
        cluster.settings.routes = Vec::from_iter((0..route_count).map(|index| OutsideRoute {
            prefix: format!("100.64.{index}.0/24").parse().unwrap(),
            underlay,
        }));
    });
    let ends = [site.cluster.add_client(1), site.peer];
    let server = site.get_server_address();
    let connection = open_flow(&mut site, ends, server);
    let source = get_public_address(&site.cluster, connection);
    let underlay = site.cluster.create_address(9, 2);
    let other_server = site.cluster.start_endpoint(0, underlay);
    site.cluster.listen(other_server, server.port, None);
    let settings = &mut site.cluster.settings;
    (settings.public_addresses).retain(|ip| ip.is_ipv6() || *ip == source.ip);
    settings.public_ports = source.port..=source.port;
    settings.routes.push(OutsideRoute {
        prefix: server.ip.into(),
        underlay,
    });
    restart_all_gateways(&mut site);
    let opener = site.cluster.start_connect(ends[0], 0, server);
    site.cluster.run_for(5 * SECOND);
    assert_request_arrives(&mut site, connection);
    let get_tuple = |end| site.cluster.get_flow(end).tuple;
    assert_ne!(
        site.cluster.find_acceptor(opener).and_then(get_tuple),
        get_tuple(connection.acceptor),
        "two flows share a public tuple"
    );
}

#[test]
fn restart_of_all_gateways_adds_no_route_over_an_egress_rule() {
    check_restart_with_a_route_over_an_egress_rule(20);
}

#[test]
#[should_panic(expected = "two flows share a public tuple")]
fn known_issue_restart_of_all_gateways_adds_no_route_over_an_egress_rule_to_a_long_table() {
    check_restart_with_a_route_over_an_egress_rule(255);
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
fn removed_egress_rule_keeps_its_plain_flows() {
    let (mut site, connection) = create_outbound_site();
    site.cluster.settings.egress_rules.clear();
    // A refusal would keep the flow too.
    reload_gateway(&mut site, 0);
    reload_gateway(&mut site, 1);
    assert_request_arrives(&mut site, connection);
}

/// The flow opens between two heartbeats. Without the earlier flows, it would raise its backend's
/// threshold, which causes a heartbeat at once.
#[test]
fn plain_flow_that_opens_just_before_the_removal_of_its_address_is_kept() {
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
