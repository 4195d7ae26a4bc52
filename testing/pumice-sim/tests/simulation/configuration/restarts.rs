//! Gateways that start with another file than the cluster's.

use pumice_gateway::{Access, Service};

use super::*;
use crate::fixtures::get_public_address;

type Edit = fn(&mut Settings);

/// Restarts each gateway twice, so that the later ones learn only from restarted peers.
pub(super) fn assert_flow_outlasts_restarts(
    site: &mut Site,
    connection: Connection,
    refusal_count: usize,
) {
    for index in [0, 1, 0, 1] {
        site.restart_gateway(index);
        site.route_through(index);
        site.assert_request_arrives(connection);
    }
    assert_eq!(site.count_refusals(), refusal_count);
}

#[test]
fn plain_flows_outlast_repeated_restarts_with_a_changed_file() {
    type Case = (fn() -> (Site, Connection), Edit, bool);
    let cases: [Case; 10] = [
        (create_inbound_site, rename_service, true),
        (
            create_inbound_site,
            |own| own.services[0].address.port += 1,
            true,
        ),
        (
            create_inbound_site,
            |own| (own.services, own.routes, own.public_addresses) = Default::default(),
            true,
        ),
        (
            create_inbound_site,
            |own| {
                own.services.clear();
                own.egress_rules[0].public = vec![SERVICE.ip.into()];
                own.egress_rules[0].ports = 1..=u16::MAX;
            },
            false,
        ),
        (create_outbound_site, |own| own.egress_rules.clear(), true),
        (
            create_outbound_site,
            |own| own.egress_rules[0].ports = 1040..=2063,
            false,
        ),
        (
            create_outbound_site,
            |own| own.egress_rules[0].ports = 3000..=4023,
            true,
        ),
        (
            create_outbound_site,
            |own| {
                own.egress_rules[0].destinations = Some(vec![
                    "100.64.0.0/10".parse::<ipnet::IpNet>().unwrap().into(),
                ])
            },
            true,
        ),
        (
            create_outbound_site,
            |own| own.egress_rules[0].public[0] = "192.0.2.128/30".parse().unwrap(),
            false,
        ),
        (
            create_outbound_site,
            |own| {
                own.egress_rules[0].ports = 3000..=4023;
                own.services[0].address = InnerAddress {
                    ip: [192, 0, 2, 128].into(),
                    port: 1024,
                };
            },
            false,
        ),
    ];
    for (index, (create_site, edit, is_accepted)) in cases.into_iter().enumerate() {
        for mode in ["rolling", "at once", "from disks"] {
            println!("index={index} mode={mode}");
            let (mut site, connection) = create_site();
            let old_settings = site.cluster.settings.clone();
            edit(&mut site.cluster.settings);
            for gateway_index in [0, 1, 0, 1] {
                match mode {
                    "rolling" => site.restart_gateway(gateway_index),
                    "at once" => site.restart_all_gateways(),
                    _ => site.restart_all_from_disks(),
                }
                site.route_through(gateway_index);
                site.assert_request_arrives(connection);
            }
            site.assert_in_force(if is_accepted {
                &site.cluster.settings
            } else {
                &old_settings
            });
            assert_eq!(site.count_refusals(), if is_accepted { 0 } else { 2 });
            let status = site.get_status(0);
            assert_eq!(status.version.generation, 1 + u64::from(is_accepted));
            assert_eq!(status.conflict, None);
        }
    }
}

#[test]
fn gateway_with_a_slow_set_up_keeps_plain_flows() {
    for has_peer in [true, false] {
        let (mut site, connection) = create_inbound_site();
        rename_service(&mut site.cluster.settings);
        site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
        site.cluster.set_paused(site.gateways[0], true);
        if !has_peer {
            site.cluster.kill(site.gateways[1]);
        }
        site.cluster.run_for(31 * SECOND);
        site.call_gateway(0, |controller, now| {
            controller.restart_catch_up_timeout(now)
        });
        site.cluster.set_paused(site.gateways[0], false);
        site.cluster.run_for(5 * SECOND);
        site.assert_in_force(&site.cluster.settings);
        site.assert_request_arrives(connection);
    }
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
    site.assert_request_arrives(connection);
}

#[test]
fn gateway_that_starts_without_a_network_applies_its_file_afterwards() {
    let (mut site, connection) = create_inbound_site();
    rename_service(&mut site.cluster.settings);
    let rule = site.isolate_gateway(0);
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.run_for(35 * SECOND);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(10 * SECOND);
    site.assert_in_force(&site.cluster.settings);
    assert_eq!(site.get_status(0).conflict, None);
    site.assert_request_arrives(connection);
}

#[test]
fn restart_gives_no_route_another_via() {
    for (route_count, is_rolling) in [(0, false), (40, false), (255, false), (255, true)] {
        let (mut site, connection) = create_routed_site(route_count);
        let other_via = site.cluster.create_address(9, 2);
        site.cluster.settings.routes[0].underlay = other_via;
        match is_rolling {
            true => assert_flow_outlasts_restarts(&mut site, connection, 2),
            false => site.restart_all_gateways(),
        }
        site.assert_request_arrives(connection);
        (site.cluster).start_connect(connection.opener.process, 0, SERVER);
        site.cluster.run_for(5 * SECOND);
        let mut sent = site.cluster.network.sent.iter();
        assert!(sent.all(|(_, datagram)| datagram.destination != other_via));
        assert_eq!(site.count_refusals(), 2);
    }
}

#[test]
fn new_flow_gets_no_tuple_of_a_silent_host_after_a_restart_with_another_via() {
    for pause_duration in [0, 2 * SECOND, 51 * SECOND, 200 * SECOND] {
        let (mut site, connection) = create_routed_site(0);
        let other_client = site.cluster.add_client(2);
        site.cluster.run_for(SECOND);
        site.cluster.settings.routes[0].underlay = site.add_other_server(SERVER);
        (site.cluster).set_paused(connection.opener.process, pause_duration > 0);
        site.restart_all_gateways();
        let opener = site.cluster.start_connect(other_client, 0, SERVER);
        site.cluster.run_for(pause_duration);
        site.cluster.set_paused(connection.opener.process, false);
        site.cluster.run_for(4 * SECOND);
        site.assert_request_arrives(connection);
        site.assert_tuples_differ(opener, connection);
    }
}

/// The new pool has only the source of a flow of the egress rule, and the new route is to that flow's server.
#[test]
fn restart_adds_no_route_over_an_egress_rule() {
    for (route_count, is_rolling) in [(0, true), (20, false), (255, false)] {
        let mut site = Site::with_config(|cluster| {
            cluster.settings.public_addresses[0] = [192, 0, 2, 128].into();
            cluster.settings.routes.clear();
            add_routes(cluster, route_count);
        });
        let ends = [site.cluster.add_client(1), site.peer];
        let server = site.get_server_address();
        let connection = site.connect_ends(ends, server);
        let source = get_public_address(&site.cluster, connection);
        let underlay = site.add_other_server(server);
        let settings = &mut site.cluster.settings;
        (settings.public_addresses).retain(|ip| ip.is_ipv6() || *ip == source.ip);
        settings.public_ports = source.port..=source.port;
        settings.routes.push(OutsideRoute {
            prefix: server.ip.into(),
            underlay,
        });
        match is_rolling {
            true => assert_flow_outlasts_restarts(&mut site, connection, 2),
            false => site.restart_all_gateways(),
        }
        let opener = site.connect_ends(ends, server).opener;
        site.assert_request_arrives(connection);
        site.assert_tuples_differ(opener, connection);
    }
}

#[test]
fn restart_applies_every_change_that_a_reload_would() {
    for is_rolling in [true, false] {
        let (mut site, _) = create_inbound_site();
        rename_service(&mut site.cluster.settings);
        site.cluster.settings.egress_rules.clear();
        site.cluster.settings.routes[0].underlay = site.cluster.create_address(9, 2);
        site.cluster.settings.public_addresses[0] = [203, 0, 113, 2].into();
        match is_rolling {
            true => site.restart_gateway(0),
            false => site.restart_all_gateways(),
        }
        site.cluster.run_for(SECOND);
        site.assert_in_force(&site.cluster.settings);
        assert_eq!(site.count_refusals(), 0);
    }
}

#[test]
fn old_image_takes_the_cluster_back_neither_alone_nor_on_all_gateways() {
    let (mut site, connection) = create_inbound_site();
    let old_image = site.cluster.settings.clone();
    rename_service(&mut site.cluster.settings);
    site.reload_gateway(0).unwrap();
    let version = site.apply_edit(0, |own| {
        own.revoked_endpoints = [pumice_wire::EndpointId(9)].into()
    });
    site.cluster.run_for(SECOND);
    site.cluster.settings = old_image;
    site.restart_gateway(0);
    assert_eq!(Ok(site.get_status(0).version), version);
    site.restart_all_gateways();
    for index in [0, 1] {
        site.reload_gateway(index).unwrap();
        let status = site.get_status(index);
        assert!(Ok(status.version) == version && status.is_file_outdated);
    }
    site.assert_request_arrives(connection);
}

#[test]
fn revert_of_the_file_applies_at_a_start_with_saved_state() {
    let (mut site, _) = create_inbound_site();
    let old_settings = site.cluster.settings.clone();
    rename_service(&mut site.cluster.settings);
    site.restart_all_from_disks();
    site.assert_in_force(&site.cluster.settings);
    site.cluster.settings = old_settings;
    site.restart_all_from_disks();
    site.assert_in_force(&site.cluster.settings);
    assert_eq!(site.get_status(1).version.generation, 3);
}

/// The first gateway hears nobody, and the second has the endpoint's copy, when the third starts.
#[test]
fn flows_outlast_the_file_of_a_gateway_that_started_first() {
    type Case = (fn() -> (Site, Connection), Edit);
    let cases: [Case; 2] = [
        (create_inbound_site, |own| _ = own.services.remove(0)),
        (
            || create_routed_site(255),
            |own| own.routes[0].underlay.set_port(1),
        ),
    ];
    let variants = [false, true].map(|is_host_cut_off| cases.map(|case| (case, is_host_cut_off)));
    for ((create_site, edit), is_host_cut_off) in variants.concat() {
        let (mut site, connection) = create_site();
        let [third] = site.cluster.add_gateways();
        site.cluster.run_for(5 * SECOND);
        let expected_route = site.cluster.settings.routes[0];
        edit(&mut site.cluster.settings);
        if is_host_cut_off {
            let host = match connection.opener.process == site.peer {
                true => connection.acceptor.process,
                false => connection.opener.process,
            };
            site.cluster.cut_link(host, site.gateways[0]);
        }
        let rule = site.isolate_gateway(0);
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
        site.router.route_all(site.cluster.get_address(third));
        site.assert_request_arrives(connection);
        let mut gateways = site.cluster.iter_gateways();
        assert!(gateways.all(|own| {
            own.controller
                .get_settings()
                .routes
                .contains(&expected_route)
        }));
    }
}

#[test]
fn former_name_of_an_address_takes_no_new_client() {
    let (mut site, connection) = create_inbound_site();
    rename_service(&mut site.cluster.settings);
    assert_flow_outlasts_restarts(&mut site, connection, 0);
    site.assert_connection_is_refused(site.peer, SERVICE);
    site.cluster.settings.services[0].access = Access::Inside;
    site.reload_gateway(0).unwrap();
    site.assert_request_arrives(connection);
}

#[test]
fn rolling_restart_keeps_the_address_of_a_silent_backend() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.add_client(2);
    site.cluster.run_for(31 * SECOND);
    site.cluster.set_paused(connection.acceptor.process, true);
    site.cluster.settings.services.remove(0);
    for index in [0, 1, 0, 1] {
        site.gateways[index] = site.cluster.restart_gateway(site.gateways[index]);
        site.cluster.run_for(8 * SECOND);
    }
    site.cluster.set_paused(connection.acceptor.process, false);
    site.cluster.run_for(5 * SECOND);
    site.assert_request_arrives(connection);
}

#[test]
fn neither_reload_nor_restart_adds_a_service_at_the_address_of_a_peer_or_via() {
    for host in ["peer", "via"] {
        let (mut site, connection) = create_inbound_site();
        let expected_settings = site.cluster.settings.clone();
        let address = match host {
            "peer" => site.cluster.get_address(site.gateways[1]),
            _ => expected_settings.routes[0].underlay,
        };
        let service = Service::new_public(ServiceId::from_name("db"), address.into());
        site.cluster.settings.services.push(service);
        assert!(site.reload_gateway(0).is_err(), "host={host}");
        site.restart_gateway(0);
        site.cluster.run_for(2 * SECOND);
        site.assert_in_force(&expected_settings);
        assert_eq!(site.count_refusals(), 1, "host={host}");
        site.restart_all_gateways();
        assert_eq!(site.count_refusals(), 2, "host={host}");
        site.assert_request_arrives(connection);
    }
}

#[test]
fn reload_adds_no_route_via_a_service_address() {
    let (mut site, _) = create_inbound_site();
    site.cluster.settings.routes.push(OutsideRoute {
        prefix: "100.64.0.0/24".parse().unwrap(),
        underlay: (SERVICE.ip, 7000).into(),
    });
    assert_eq!(
        site.reload_gateway(0),
        Err(SettingsError::CapturedHost(SERVICE.ip))
    );
}

/// The earlier flows keep the new one from raising its backend's threshold, which would cause a heartbeat at once.
#[test]
fn restart_of_all_gateways_keeps_an_address_that_is_newer_than_the_last_heartbeat() {
    const EARLIER_FLOW_COUNT: usize = 50;
    for has_disks in [false, true] {
        let mut site = Site::new();
        let ends = [site.peer, site.cluster.add_backend(1)];
        for _ in 0..EARLIER_FLOW_COUNT {
            site.connect_ends(ends, SERVICE);
        }
        site.cluster.run_for(SECOND / 3);
        let address = InnerAddress {
            port: SERVICE.port + 1,
            ..SERVICE
        };
        let service = Service::new_public(site.cluster.settings.services[0].service_id, address);
        site.cluster.settings.services.push(service);
        [0, 1]
            .into_iter()
            .for_each(|index| site.reload_gateway(index).unwrap());
        let opener = site.cluster.start_connect(site.peer, 0, address);
        site.cluster.run_for(SECOND / 100);
        let acceptor = End {
            process: ends[1],
            index: EARLIER_FLOW_COUNT,
        };
        site.cluster.exchange(opener, acceptor);
        site.cluster.settings.services.pop();
        match has_disks {
            true => site.restart_all_from_disks(),
            false => site.restart_all_gateways(),
        }
        site.assert_request_arrives(Connection { opener, acceptor });
    }
}

/// The new backend registers before the others' next heartbeats. Only the API has revoked it.
fn count_flows_of_a_revoked_backend(pause_duration: u64) -> usize {
    let mut site = Site::new();
    let host = site.cluster.add_client(2);
    site.cluster.run_for(5 * SECOND);
    site.apply_edit(0, |own| {
        own.revoked_endpoints = [pumice_wire::EndpointId(1)].into()
    })
    .unwrap();
    site.cluster.run_for(SECOND / 3);
    site.cluster.set_paused(host, true);
    site.start_all_with([None; 2]);
    let backend = site.cluster.add_backend(1);
    site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(pause_duration);
    site.cluster.set_paused(host, false);
    site.cluster.run_for(5 * SECOND);
    let flow_count = site.count_flows(backend);
    site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(5 * SECOND);
    assert_eq!(site.count_flows(backend), flow_count, "the copy ends it");
    flow_count
}

#[test]
fn replaced_gateways_wait_for_a_copy_before_they_serve_an_endpoint_without_one() {
    assert_eq!(count_flows_of_a_revoked_backend(0), 0);
    assert_eq!(count_flows_of_a_revoked_backend(3 * SECOND / 2), 0);
}

#[test]
fn revoked_backend_serves_after_the_loss_of_every_disk_until_a_copy_is_heard() {
    assert_eq!(count_flows_of_a_revoked_backend(5 * SECOND), 1);
}

/// All gateways restart while the holder of the latest generation is paused, and a new host opens a flow.
fn is_tuple_shared_after_a_restart(is_state_lost: bool) -> bool {
    const BLOCK_LENGTH: usize = 16;
    let mut site = Site::new();
    let (first_host, server) = (site.cluster.add_client(40), site.get_server_address());
    site.cluster.run_for(5 * SECOND);
    let mut rules = site.cluster.settings.egress_rules.clone();
    // It gives host 40 the block that the file gives host 41.
    rules[0].ports = 1040..=2063;
    for rules in [Vec::new(), rules] {
        site.apply_edit(0, |own| own.egress_rules = rules).unwrap();
        site.cluster.run_for(RELEASE_TIME);
    }
    let old_flows = [(); BLOCK_LENGTH].map(|()| site.connect_ends([first_host, site.peer], server));
    let sources = old_flows.map(|flow| get_public_address(&site.cluster, flow));

    site.cluster.set_paused(first_host, true);
    match is_state_lost {
        true => site.restart_all_gateways(),
        false => site.restart_all_from_disks(),
    }
    let second_host = site.cluster.add_client(41);
    site.cluster.run_for(5 * SECOND);
    let new_flow = site.connect_ends([second_host, site.peer], server);
    let source = get_public_address(&site.cluster, new_flow);

    site.cluster.set_paused(first_host, false);
    site.cluster.run_for(5 * SECOND);
    for (flow, old_source) in old_flows.into_iter().zip(sources) {
        match old_source == source {
            true => assert_eq!(
                site.cluster.get_flow(flow.acceptor).error,
                Some(pumice_agent::FlowError::ResetByPeer)
            ),
            false => site.cluster.exchange(flow.opener, flow.acceptor),
        }
    }
    sources.contains(&source)
}

#[test]
fn saved_state_keeps_a_silent_hosts_tuples_from_new_flows() {
    assert!(!is_tuple_shared_after_a_restart(false));
}

#[test]
fn new_flow_takes_a_silent_hosts_tuple_after_the_loss_of_every_disk() {
    assert!(is_tuple_shared_after_a_restart(true));
}

/// Makes two generations within a heartbeat period, opens a flow on the ports that the second adds, and
/// replaces both gateways 50 ms later. `is_transfer_lost` keeps that generation from the host.
fn replace_gateways_after_two_updates(is_transfer_lost: bool) -> (Site, Connection) {
    let mut site = Site::new();
    let (host, server) = (site.cluster.add_client(40), site.get_server_address());
    site.cluster.run_for(5 * SECOND);
    site.apply_edit(0, rename_service).unwrap();
    site.cluster.run_for(SECOND / 50);
    let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let is_offer = |frame| matches!(frame, pumice_wire::Frame::ConfigOffer { .. });
        is_transfer_lost && datagram.iter_frames().any(is_offer)
    });
    (site.apply_edit(0, |own| own.egress_rules[0].ports = 3000..=4023)).unwrap();
    site.cluster.run_for(SECOND / 50);
    let connection = Connection {
        opener: site.cluster.start_connect(host, 0, server),
        acceptor: End {
            process: site.peer,
            index: 0,
        },
    };
    site.cluster.send(connection.opener, b"hello");
    site.cluster.run_for(SECOND / 20);
    assert!(get_public_address(&site.cluster, connection).port >= 3000);
    site.restart_all_gateways();
    site.cluster.network.remove_rule(rule);
    (site, connection)
}

#[test]
fn flow_on_the_second_of_two_quick_updates_outlasts_a_replacement_of_all_gateways() {
    let (mut site, connection) = replace_gateways_after_two_updates(false);
    site.assert_request_arrives(connection);
}

#[test]
fn flow_times_out_if_all_gateways_are_replaced_before_any_endpoint_has_its_generation() {
    let (mut site, Connection { opener, .. }) = replace_gateways_after_two_updates(true);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(20 * 60 * SECOND);
    let error = site.cluster.get_flow(opener).error;
    assert_eq!(error, Some(pumice_agent::FlowError::TimedOut));
}

/// A backend is silent during a rolling restart if `is_backend_paused`, and returns before the change.
fn check_release_after_a_rolling_restart(is_backend_paused: bool) {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.add_client(2);
    site.cluster.run_for(5 * SECOND);
    site.cluster.set_paused(backend, is_backend_paused);
    site.cluster.run_for(5 * SECOND);
    for index in [0, 1] {
        site.restart_gateway(index);
        site.cluster.run_for(8 * SECOND);
    }
    site.cluster.set_paused(backend, false);
    site.cluster.run_for(5 * SECOND);
    site.apply_edit(0, rename_service).unwrap();
    site.cluster.run_for(200 * SECOND);
    assert_eq!(site.count_retired(), [0, 0], "the entry is not released");
}

#[test]
fn entry_is_released_after_a_rolling_restart() {
    check_release_after_a_rolling_restart(false);
}

#[test]
#[should_panic(expected = "the entry is not released")]
fn known_issue_entry_is_released_after_a_rolling_restart_with_a_silent_backend() {
    check_release_after_a_rolling_restart(true);
}
