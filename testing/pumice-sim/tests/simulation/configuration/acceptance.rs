//! A new reservation opens no flow until every member has accepted its generation.

use std::net::SocketAddr;

use pumice_agent::FlowError;
use pumice_gateway::EgressRule;
use pumice_wire::{EvictionTarget, RefuseReason};

use super::conflicts::split_site;
use super::last_runs::Disk;
use super::*;
use crate::fixtures::get_public_address;

/// A rule that gives host `index + 1` the same ports for each `index`.
fn create_rule(index: usize) -> EgressRule {
    let inner = std::net::IpAddr::from([172, 16, 0, index as u8 + 1]).into();
    EgressRule::new(inner, "192.0.2.200/32".parse().unwrap(), 2000..=2015)
}

fn create_split_site() -> (Site, [ProcessId; 2], RuleId) {
    let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
    let (hosts, rule) = split_site(&mut site);
    (site, hosts, rule)
}

impl Site {
    /// Checks that a connect is refused for the wait, and that the gateway names `expected_address` as its cause.
    #[track_caller]
    fn assert_awaited(
        &mut self,
        index: usize,
        (host, destination): (ProcessId, InnerAddress),
        expected_address: SocketAddr,
    ) {
        let opener = self.cluster.start_connect(host, 0, destination);
        self.cluster.run_for(15 * SECOND);
        let expected_error = FlowError::Refused(RefuseReason::EgressConflict);
        assert_eq!(self.cluster.get_flow(opener).error, Some(expected_error));
        assert_eq!(self.get_status(index).awaited_peers, [expected_address]);
    }

    fn get_gateway_address(&self, index: usize) -> SocketAddr {
        self.cluster.get_address(self.gateways[index])
    }
}

#[test]
fn rules_of_two_sides_open_no_flow_until_their_conflict_is_resolved() {
    let (mut site, hosts, rule) = create_split_site();
    let server = site.get_server_address();
    for index in [0, 1] {
        (site.apply_edit(index, |own| own.egress_rules.push(create_rule(index)))).unwrap();
        site.route_through(index);
        site.assert_awaited(
            index,
            (hosts[index], server),
            site.get_gateway_address(1 - index),
        );
    }
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(2 * RELEASE_TIME);
    let mut shared = site.cluster.settings.shared.clone();
    shared.egress_rules.push(create_rule(1));
    super::conflicts::resolve_conflict(&mut site, shared);
    site.cluster.run_for(RELEASE_TIME);
    site.connect_ends([hosts[1], site.peer], server);
    assert_eq!(site.get_status(0).awaited_peers, []);
}

#[test]
fn wait_outlasts_a_restart_and_a_replacement_and_ends_with_an_eviction() {
    let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
    let connect = (site.cluster.add_backend(1), site.get_server_address());
    let [dead_gateway] = site.cluster.add_gateways();
    let dead_address = site.cluster.get_address(dead_gateway);
    site.cluster.run_for(5 * SECOND);
    site.cluster.kill(dead_gateway);
    site.cluster.update_membership();
    (site.apply_edit(0, |own| own.egress_rules.push(create_rule(0)))).unwrap();
    site.cluster.run_for(SECOND);
    // The successor has no saved state, and has never heard of the dead gateway.
    site.restart_gateway(0);
    site.assert_awaited(0, connect, dead_address);
    let saved_config = site.save_config();
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    (site.call_gateway(0, |own, now| own.restore_config(now, &saved_config))).unwrap();
    site.assert_awaited(0, connect, dead_address);
    (site.cluster).evict(site.gateways[0], EvictionTarget::Gateway(dead_address));
    site.cluster.run_for(2 * SECOND);
    site.connect_ends([connect.0, site.peer], connect.1);
}

#[test]
fn restart_of_a_whole_side_waits_for_the_configured_peers() {
    let (mut site, hosts, _) = create_split_site();
    (site.apply_edit(0, |own| own.egress_rules.push(create_rule(0)))).unwrap();
    let saved_config = site.save_config();
    let peer_address = site.call_gateway(1, |own, _| own.get_info().control_address);
    site.cluster.has_membership = false;
    site.gateways[0] = site.cluster.restart_gateway(site.gateways[0]);
    site.call_gateway(0, |own, now| {
        own.restore_config(now, &saved_config).unwrap();
        own.set_configured_peers(&[peer_address]);
    });
    let server = site.get_server_address();
    site.cluster.run_for(5 * SECOND);
    site.assert_awaited(0, (hosts[0], server), peer_address);
    site.call_gateway(0, |own, _| own.set_configured_peers(&[]));
    site.cluster.run_for(2 * SECOND);
    site.connect_ends([hosts[0], site.peer], server);
}

/// Restarts gateway 0 of a split site after a drain or a crash. It has no configured peer, and gets no members.
fn restart_behind_partition(is_drained: bool) -> (Site, ProcessId, Disk) {
    let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let disk = site.stop_gateway(0, is_drained);
    site.cluster.has_membership = false;
    site.cluster.set_paused(site.gateways[1], true);
    site.start_gateway(0, &disk);
    site.route_through(0);
    site.cluster.run_for(5 * SECOND);
    (site, host, disk)
}

#[test]
fn restarted_gateway_waits_for_its_saved_members_until_their_eviction() {
    for is_drained in [true, false] {
        let (mut site, host, disk) = restart_behind_partition(is_drained);
        let (server, peer_address) = (site.get_server_address(), site.get_gateway_address(1));
        let add_rule =
            |site: &mut Site| site.apply_edit(0, |own| own.egress_rules.push(create_rule(0)));
        // After a drain, the gateway makes no generation at all.
        let assert_waiting = |site: &mut Site| match is_drained {
            true => assert_eq!(add_rule(site), Err(SettingsError::CatchingUp)),
            false => site.assert_awaited(0, (host, server), peer_address),
        };
        if !is_drained {
            add_rule(&mut site).unwrap();
        }
        assert_waiting(&mut site);
        // The second process has never heard the peer.
        let disk = disk.apply_changes(site.stop_gateway(0, false));
        site.start_gateway(0, &disk);
        site.cluster.run_for(5 * SECOND);
        assert_waiting(&mut site);
        (site.cluster).evict(site.gateways[0], EvictionTarget::Gateway(peer_address));
        site.cluster.run_for(2 * SECOND);
        if is_drained {
            add_rule(&mut site).unwrap();
        }
        site.connect_ends([host, site.peer], server);
    }
}

/// Two gateways that each have a host. Gateway 1 has joined through gateway 0, which lists it too if `is_mutual`.
fn create_seeded_site(is_mutual: bool) -> (Site, [ProcessId; 2], [SocketAddr; 2]) {
    let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
    let hosts = [1, 2].map(|id| site.cluster.add_backend(id));
    let addresses =
        [0, 1].map(|index| site.call_gateway(index, |own, _| own.get_info().control_address));
    site.call_gateway(1, |own, _| own.set_configured_peers(&addresses[..1]));
    if is_mutual {
        site.call_gateway(0, |own, _| own.set_configured_peers(&addresses[1..]));
    }
    site.cluster.run_for(5 * SECOND);
    (site, hosts, addresses)
}

/// Gateway 0 drains, and starts without its disk behind a partition. Each side then gives the same ports to its host.
/// Returns the error of each host's connect.
fn connect_after_a_seed_has_lost_its_disk(
    is_listed: bool,
    is_mutual: bool,
) -> [Option<FlowError>; 2] {
    let (mut site, hosts, addresses) = create_seeded_site(is_mutual);
    if !is_listed {
        site.call_gateway(1, |own, _| own.set_configured_peers(&[]));
    }
    let sides = [0, 1].map(|index| {
        [site.gateways[index], hosts[index]].map(|id| site.cluster.get_address(id).ip())
    });
    site.stop_gateway(0, true);
    site.cluster.has_membership = false;
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let ips = [datagram.source.ip(), datagram.destination.ip()];
        (sides.iter()).all(|side| ips.iter().any(|ip| side.contains(ip)))
    });
    site.start_gateway(0, &Disk::default());
    if is_mutual {
        site.call_gateway(0, |own, _| own.set_configured_peers(&addresses[1..]));
    }
    site.cluster.run_for(10 * SECOND);
    let server = site.get_server_address();
    [0, 1].map(|index| {
        (site.apply_edit(index, |own| own.egress_rules.push(create_rule(index)))).unwrap();
        site.route_through(index);
        site.cluster.run_for(2 * SECOND);
        let opener = site.cluster.start_connect(hosts[index], 0, server);
        site.cluster.run_for(15 * SECOND);
        site.cluster.get_flow(opener).error
    })
}

#[test]
#[should_panic(expected = "both sides open flows")]
fn known_issue_only_one_side_accepts_a_reservation_if_neither_lists_the_other() {
    let errors = connect_after_a_seed_has_lost_its_disk(false, false);
    assert_ne!(errors, [None; 2], "both sides open flows");
}

#[test]
fn only_one_side_accepts_a_reservation_after_a_seed_has_lost_its_disk_behind_a_partition() {
    for is_mutual in [false, true] {
        let errors = connect_after_a_seed_has_lost_its_disk(true, is_mutual);
        let mut expected = [None; 2];
        expected[usize::from(!is_mutual)] = Some(FlowError::Refused(RefuseReason::EgressConflict));
        assert_eq!(errors, expected, "is_mutual = {is_mutual}");
    }
}

#[test]
fn wait_for_a_drained_seed_ends_with_its_return_its_eviction_or_its_removal_from_peers() {
    let remedies: [fn(&mut Site, &Disk, SocketAddr); 3] = [
        |site, disk, _| site.start_gateway(0, disk),
        |site, _, address| (site.cluster).evict(site.gateways[1], EvictionTarget::Gateway(address)),
        |site, _, _| site.call_gateway(1, |own, _| own.set_configured_peers(&[])),
    ];
    for apply_remedy in remedies {
        let (mut site, hosts, _) = create_seeded_site(false);
        let (server, seed_address) = (site.get_server_address(), site.get_gateway_address(0));
        let disk = site.stop_gateway(0, true);
        site.route_through(1);
        (site.apply_edit(1, |own| own.egress_rules.push(create_rule(1)))).unwrap();
        site.assert_awaited(1, (hosts[1], server), seed_address);
        apply_remedy(&mut site, &disk, seed_address);
        site.cluster.run_for(5 * SECOND);
        site.connect_ends([hosts[1], site.peer], server);
    }
}

#[test]
fn eviction_ends_the_wait_for_a_configured_peer() {
    let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
    let connect = (site.cluster.add_backend(1), site.get_server_address());
    site.cluster.run_for(5 * SECOND);
    let peer_address = site.call_gateway(1, |own, _| own.get_info().control_address);
    site.stop_gateway(1, true);
    site.cluster.run_for(5 * SECOND);
    let disk = site.stop_gateway(0, false);
    site.start_gateway(0, &disk);
    site.call_gateway(0, |own, _| own.set_configured_peers(&[peer_address]));
    site.route_through(0);
    site.cluster.run_for(5 * SECOND);
    (site.apply_edit(0, |own| own.egress_rules.push(create_rule(0)))).unwrap();
    site.assert_awaited(0, connect, peer_address);
    (site.cluster).evict(site.gateways[0], EvictionTarget::Gateway(peer_address));
    site.cluster.run_for(2 * SECOND);
    site.connect_ends([connect.0, site.peer], connect.1);
}

/// The membership protocol still lists the dead gateway when its replacement joins.
#[test]
fn eviction_ends_the_wait_for_a_member_that_was_never_heard() {
    for is_still_member in [true, false] {
        let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
        let connect = (site.cluster.add_backend(1), site.get_server_address());
        site.cluster.run_for(5 * SECOND);
        let dead_address = site.get_gateway_address(1);
        site.cluster.set_paused(site.gateways[1], true);
        site.cluster.add_gateways::<1>();
        site.cluster.run_for(SECOND);
        if !is_still_member {
            site.cluster.kill(site.gateways[1]);
            site.cluster.update_membership();
        }
        site.route_through(0);
        (site.apply_edit(0, |own| own.egress_rules.push(create_rule(0)))).unwrap();
        site.assert_awaited(0, connect, dead_address);
        (site.cluster).evict(site.gateways[0], EvictionTarget::Gateway(dead_address));
        site.cluster.run_for(2 * SECOND);
        assert_eq!(site.get_status(0).awaited_peers, []);
        site.connect_ends([connect.0, site.peer], connect.1);
    }
}

#[test]
fn only_new_tuples_wait_for_a_lost_gateway() {
    let (mut site, routed) = create_routed_site(0);
    let (host, old_source) = (
        routed.opener.process,
        get_public_address(&site.cluster, routed),
    );
    site.cluster.kill(site.gateways[1]);
    site.cluster.close(routed);
    let new_server = InnerAddress {
        ip: [100, 64, 0, 1].into(),
        ..SERVER
    };
    let route = OutsideRoute {
        prefix: new_server.ip.into(),
        underlay: site.add_other_server(new_server),
    };
    let result = site.apply_edit(0, |own| {
        own.routes.push(route);
        own.public_ports = 2000..=60_000;
        (own.public_addresses)
            .extend((1..=200).map(|host| std::net::IpAddr::from([100, 65, 0, host])));
        own.revoked_endpoints.insert(pumice_wire::EndpointId(9));
    });
    result.unwrap();
    site.assert_awaited(0, (host, new_server), site.get_gateway_address(1));
    site.cluster.run_for(120 * SECOND);
    site.connect_ends([host, site.peer], site.get_server_address());
    let connection = site.connect_ends([host, routed.acceptor.process], SERVER);
    assert_eq!(get_public_address(&site.cluster, connection), old_source);
}

#[test]
fn connect_at_the_moment_of_a_change_is_only_delayed() {
    let mut site = Site::with_config(|own| own.settings.egress_rules.clear());
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    site.cluster.set_paused(site.gateways[1], true);
    site.cluster.run_for(SECOND);
    (site.apply_edit(0, |own| own.egress_rules.push(create_rule(0)))).unwrap();
    let opener = site
        .cluster
        .start_connect(host, 0, site.get_server_address());
    site.cluster.run_for(SECOND / 2);
    assert!(
        site.cluster
            .get_endpoint(site.peer)
            .unwrap()
            .flows
            .is_empty()
    );
    site.cluster.set_paused(site.gateways[1], false);
    site.cluster.run_for(3 * SECOND);
    let acceptor = End {
        process: site.peer,
        index: 0,
    };
    site.cluster.exchange(opener, acceptor);
}

/// Gateway 1 takes the members from a third gateway, which does not list the seed and so does not miss it.
#[test]
#[should_panic(expected = "the new reservation is accepted")]
fn known_issue_wait_for_a_drained_seed_outlasts_a_restart_beside_a_peer_that_omits_it() {
    let (mut site, _, addresses) = create_seeded_site(false);
    site.cluster.add_gateways::<1>();
    site.cluster.run_for(5 * SECOND);
    let seed_address = site.get_gateway_address(0);
    site.stop_gateway(0, true);
    (site.apply_edit(1, |own| own.egress_rules.push(create_rule(1)))).unwrap();
    site.cluster.run_for(5 * SECOND);
    assert_eq!(site.get_status(1).awaited_peers, [seed_address]);
    let disk = site.stop_gateway(1, true);
    site.start_gateway(1, &disk);
    site.call_gateway(1, |own, _| own.set_configured_peers(&addresses[..1]));
    site.cluster.run_for(10 * SECOND);
    let awaited_peers = site.get_status(1).awaited_peers;
    assert!(!awaited_peers.is_empty(), "the new reservation is accepted");
}
