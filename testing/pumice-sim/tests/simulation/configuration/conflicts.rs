//! Changes that are made at once, or on both sides of a partition.

use pumice_gateway::{Event, Service};
use pumice_wire::EndpointId;

use super::*;

pub(super) fn resolve_conflict(site: &mut Site, shared: SharedConfig) {
    let update = ConfigUpdate::from(ConfigAction::Apply(shared));
    let result = site.update_config(0, update.clone());
    assert!(matches!(result, Err(SettingsError::Conflict(_))));
    let update = ConfigUpdate {
        resolves_conflict: true,
        ..update
    };
    site.update_config(0, update).unwrap();
    site.cluster.run_for(SECOND);
    assert_eq!(
        [0, 1].map(|index| site.get_status(index).conflict),
        [None, None]
    );
}

/// Puts each of two new hosts on the side of the gateway with its index.
pub(super) fn split_site(site: &mut Site) -> ([ProcessId; 2], RuleId) {
    let hosts = [1, 2].map(|id| site.cluster.add_backend(id));
    site.cluster.run_for(5 * SECOND);
    let sides = [0, 1].map(|index| {
        [site.gateways[index], hosts[index]].map(|id| site.cluster.get_address(id).ip())
    });
    let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let ips = [datagram.source.ip(), datagram.destination.ip()];
        (sides.iter()).all(|side| ips.iter().any(|ip| side.contains(ip)))
    });
    site.cluster.run_for(10 * SECOND);
    (hosts, rule)
}

#[test]
fn forty_reloads_of_one_file_make_one_generation() {
    let (mut site, _) = create_inbound_site();
    site.cluster.add_gateways::<38>();
    site.cluster.run_for(5 * SECOND);
    rename_service(&mut site.cluster.settings);
    for (index, id) in site.cluster.list_gateways().into_iter().enumerate() {
        site.gateways[0] = id;
        site.reload_gateway(0).unwrap();
        // The first ten reload at once.
        site.cluster.run_for(SECOND / 10 * u64::from(index >= 9));
    }
    let status = site.get_status(0);
    assert_eq!(
        (status.version.generation, status.lagging_peers),
        (2, vec![])
    );
}

#[test]
fn simultaneous_updates_are_a_named_conflict_and_both_revocations_apply() {
    let (mut site, _) = create_inbound_site();
    for index in [0, 1] {
        let ids = [EndpointId(7 + index as u32)].into();
        site.apply_edit(index, |own| own.revoked_endpoints = ids)
            .unwrap();
    }
    site.cluster.run_for(SECOND / 10);
    let mut expected = site.cluster.settings.shared.clone();
    expected.revoked_endpoints = [7, 8].map(EndpointId).into();
    site.assert_in_force(&expected);
    // The endpoints' copy has the conflict too.
    site.cluster.run_for(2 * SECOND);
    site.restart_all_gateways();
    let conflict = site.get_status(0).conflict.unwrap();
    assert_eq!(site.get_status(1).conflict.as_ref(), Some(&conflict));
    let keys = Vec::from_iter(conflict.others[0].1.iter().map(|change| &change.key));
    assert_eq!(keys, ["revoked_endpoints[7]", "revoked_endpoints[8]"]);
    resolve_conflict(&mut site, expected.clone());
    site.assert_in_force(&expected);
}

#[test]
fn flows_of_both_sides_outlast_a_partition_and_its_resolution() {
    let mut site = Site::new();
    let (hosts, rule) = split_site(&mut site);
    let service_id = site.cluster.settings.services[0].service_id;
    let connections = [0, 1].map(|index| {
        let address = InnerAddress {
            port: 81 + index as u16,
            ..SERVICE
        };
        let service = Service::new_public(service_id, address);
        site.apply_edit(index, |own| own.services.push(service))
            .unwrap();
        site.route_through(index);
        site.connect_ends([site.peer, hosts[index]], address)
    });
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(2 * RELEASE_TIME);
    connections
        .into_iter()
        .for_each(|own| site.assert_request_arrives(own));
    let shared = site.cluster.settings.shared.clone();
    resolve_conflict(&mut site, shared);
    site.cluster.run_for(2 * RELEASE_TIME);
    site.route_through(0);
    connections
        .into_iter()
        .for_each(|own| site.assert_request_arrives(own));
    assert_eq!(site.count_retired(), [2, 2]);
}

/// The gateways have never met, so neither awaits the other.
#[test]
fn rules_that_two_sides_give_other_owners_keep_their_flows_and_open_none() {
    let mut rules = Vec::new();
    let mut site = Site::with_config(|own| {
        rules = std::mem::take(&mut own.settings.egress_rules);
        own.has_membership = false;
    });
    let (hosts, rule) = split_site(&mut site);
    let server = site.get_server_address();
    let connections = [0, 1].map(|index| {
        rules[0].ports = [1024..=2047, 1072..=2095][index].clone();
        site.apply_edit(index, |own| own.egress_rules = rules.clone())
            .unwrap();
        site.route_through(index);
        site.connect_ends([hosts[index], site.peer], server)
    });
    site.cluster.network.remove_rule(rule);
    site.cluster.update_membership();
    site.cluster.run_for(2 * RELEASE_TIME);
    for index in [0, 1] {
        site.route_through(1 - index);
        site.assert_request_arrives(connections[index]);
        site.assert_connection_is_refused(hosts[index], server);
    }
    let mut shared = site.cluster.settings.shared.clone();
    shared.egress_rules = rules;
    resolve_conflict(&mut site, shared);
    site.assert_request_arrives(connections[1]);
    connections
        .into_iter()
        .for_each(|own| site.cluster.close(own));
    site.cluster.run_for(RELEASE_TIME);
    site.connect_ends([hosts[0], site.peer], server);
}

/// The gateway has a full history, so it resets a segment that no backend of the address's name claims.
#[test]
fn gateway_that_has_missed_an_update_resets_no_flow_of_it() {
    let egress_address = InnerAddress {
        ip: [192, 0, 2, 128].into(),
        port: 443,
    };
    for (address, is_paused) in [(SERVICE, false), (SERVICE, true), (egress_address, false)] {
        let mut site = Site::with_config(|cluster| rename_service(&mut cluster.settings));
        let ends = [site.peer, site.cluster.add_backend(1)];
        site.cluster.run_for(70 * SECOND);
        site.cluster.cut_link(site.gateways[0], site.gateways[1]);
        site.cluster.set_paused(site.gateways[1], is_paused);
        let service = Service::new_public(ServiceId::from_name("web"), address);
        site.apply_edit(0, |own| own.services = vec![service])
            .unwrap();
        let opener = site.cluster.start_connect(site.peer, 0, address);
        site.cluster.run_for(SECOND / 100);
        site.cluster.kill(site.gateways[0]);
        site.route_through(1);
        site.cluster.send(opener, b"early");
        site.cluster.run_for(SECOND / 100);
        site.cluster.set_paused(site.gateways[1], false);
        site.cluster.run_for(10 * SECOND);
        let acceptor = End {
            process: ends[1],
            index: 0,
        };
        site.assert_request_arrives(Connection { opener, acceptor });
        assert_eq!(
            site.cluster
                .sum_counters()
                .get_event(Event::UnclaimedSegmentReset),
            0
        );
    }
}

/// No gateway of the first side has ever heard the host.
#[test]
fn entry_that_one_side_removes_serves_a_host_that_has_started_on_the_other() {
    for (duration, is_renamed) in [
        (30 * SECOND, false),
        (200 * SECOND, false),
        (200 * SECOND, true),
    ] {
        let mut site = Site::new();
        site.cluster.add_client(3);
        site.cluster.run_for(70 * SECOND);
        let far_ips = [
            site.cluster.get_address(site.gateways[1]),
            site.cluster.create_address(4, 1),
        ]
        .map(|own| own.ip());
        let peer_ip = site.cluster.get_address(site.peer).ip();
        let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            let ips = [datagram.source.ip(), datagram.destination.ip()];
            far_ips.contains(&ips[0]) != far_ips.contains(&ips[1]) && !ips.contains(&peer_ip)
        });
        let backend = site
            .cluster
            .add_backend_at(1, site.cluster.create_address(4, 1));
        site.cluster.run_for(10 * SECOND);
        site.route_through(1);
        let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND);
        let result = site.apply_edit(0, |own| match is_renamed {
            true => rename_service(own),
            false => _ = own.services.remove(0),
        });
        result.unwrap();
        site.cluster.run_for(duration);
        assert_eq!(site.get_status(0).retired.len(), 1);
        site.cluster.network.remove_rule(rule);
        let acceptor = End {
            process: backend,
            index: 0,
        };
        for index in [1, 0, 1] {
            site.route_through(index);
            site.assert_request_arrives(Connection { opener, acceptor });
        }
    }
}
