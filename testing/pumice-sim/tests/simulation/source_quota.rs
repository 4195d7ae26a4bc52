//! A backend's limit on the connections of one source.

use std::num::NonZeroU32;
use std::time::Duration;

use pumice_sim::{
    ANYCAST, Connection, End, FilterAction, ProcessId, RuleId, SECOND, SERVICE, TestCluster,
};

use crate::plain_site::Site;

#[test]
fn each_kind_of_client_gets_its_quota_and_regains_what_it_closes() {
    let mut cluster = TestCluster::new();
    cluster.settings.services[0].limits.connections_per_source = NonZeroU32::new(3);
    cluster.gateway_config.holder_timeout = Some(Duration::from_secs(120));
    let [gateway] = cluster.add_gateways();
    let redirect = FilterAction::Redirect(cluster.get_address(gateway));
    cluster.network.add_rule(move |datagram| {
        if datagram.destination == ANYCAST {
            redirect
        } else {
            FilterAction::Pass
        }
    });
    cluster.add_backend(1);
    let agents = [
        cluster.add_device(),
        cluster.add_device(),
        cluster.add_client(2),
    ];
    cluster.wait_until_ready();
    for client in agents
        .into_iter()
        .chain([0, 1].map(|number| cluster.add_plain_peer(number)))
    {
        for expected_count in [3, 1] {
            let mut ends =
                Vec::from_iter((0..10).map(|_| cluster.start_connect(client, 0, SERVICE)));
            cluster.run_for(3 * SECOND);
            ends.retain(|&end| cluster.get_flow(end).error.is_none());
            assert_eq!(ends.len(), expected_count);
            assert!(
                ends.iter()
                    .all(|&end| cluster.get_flow(end).session_id.is_some())
            );
            cluster.update_flow(ends[0], |stack, flow, now| stack.abort(now, flow));
            cluster.run_for(SECOND);
        }
    }
}

#[test]
fn addresses_of_a_service_share_the_quota_of_a_source() {
    let other_address = pumice_wire::InnerAddress {
        port: 4242,
        ..SERVICE
    };
    for has_agent in [false, true] {
        let mut site = Site::with_config(|cluster| {
            let services = &mut cluster.settings.services;
            services[0].limits.connections_per_source = NonZeroU32::new(3);
            let mut service = services[0].clone();
            service.address = other_address;
            services.push(service);
        });
        let cluster = &mut site.cluster;
        cluster.add_backend(1);
        let client = if has_agent {
            cluster.add_device()
        } else {
            site.peer
        };
        cluster.wait_until_ready();
        let mut ends = Vec::new();
        for address in [SERVICE, other_address].repeat(5) {
            ends.push(cluster.start_connect(client, 0, address));
            cluster.run_for(SECOND);
        }
        ends.retain(|&end| cluster.get_flow(end).error.is_none());
        assert_eq!(ends.len(), 3, "has_agent: {has_agent}");
    }
}

#[test]
#[should_panic(expected = "the source has a second quota through its agent")]
fn known_issue_source_has_one_quota_with_and_without_an_agent() {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.services[0].limits.connections_per_source = NonZeroU32::new(3);
    });
    let cluster = &mut site.cluster;
    cluster.add_backend(1);
    let source_ip = cluster.get_address(site.peer).ip();
    let device = cluster.start_endpoint(0, (source_ip, 7000).into());
    cluster.wait_until_ready();
    let [plain_count, agent_count] = [site.peer, device].map(|client| {
        let mut ends = Vec::from_iter((0..5).map(|_| cluster.start_connect(client, 0, SERVICE)));
        cluster.run_for(3 * SECOND);
        ends.retain(|&end| cluster.get_flow(end).error.is_none());
        assert!((ends.iter()).all(|&end| cluster.get_flow(end).session_id.is_some()));
        ends.len()
    });
    assert_eq!(plain_count, 3);
    assert_eq!(
        agent_count, 0,
        "the source has a second quota through its agent"
    );
}

/// Opens a connection from the plain peer to `backend`.
fn connect_peer(site: &mut Site, backend: ProcessId) -> Connection {
    let count_flows = |cluster: &TestCluster| cluster.get_endpoint(backend).unwrap().flows.len();
    let index = count_flows(&site.cluster);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    (site.cluster).wait_until(|cluster| count_flows(cluster) > index);
    let acceptor = End {
        process: backend,
        index,
    };
    site.cluster.exchange(opener, acceptor);
    site.cluster.run_for(SECOND);
    Connection { opener, acceptor }
}

/// A site with a quota of 2, its backend, and two idle connections of its plain peer.
fn fill_quota() -> (Site, ProcessId, [Connection; 2]) {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.services[0].limits.connections_per_source = NonZeroU32::new(2);
    });
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let connections = [(); 2].map(|()| connect_peer(&mut site, backend));
    (site, backend, connections)
}

/// Drops everything that the plain peer sends.
fn silence_peer(site: &mut Site) -> RuleId {
    let address = site.cluster.get_address(site.peer);
    (site.cluster.network).add_filter(FilterAction::Drop, move |sent| sent.source == address)
}

/// Replaces the plain peer with one that has its address and none of its connections.
fn reboot_peer(site: &mut Site) {
    site.cluster.kill(site.peer);
    site.peer = site.cluster.add_plain_peer(0);
}

#[test]
fn source_that_reaches_its_quota_loses_the_flows_that_it_has_forgotten() {
    let (mut site, backend, connections) = fill_quota();
    reboot_peer(&mut site);
    site.cluster.run_for(6 * SECOND);
    for connection in connections {
        assert!(site.cluster.get_flow(connection.acceptor).error.is_some());
    }
    connect_peer(&mut site, backend);
}

#[test]
fn refusal_frees_the_quota_of_a_source_that_has_rebooted() {
    let (mut site, backend, _) = fill_quota();
    site.cluster.run_for(600 * SECOND);
    reboot_peer(&mut site);
    let refused = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.wait_for_error(refused);
    site.cluster.run_for(6 * SECOND);
    connect_peer(&mut site, backend);
}

#[test]
fn idle_flows_of_a_source_at_its_quota_survive_answered_and_unanswered_probes() {
    let (mut site, _, connections) = fill_quota();
    let rule = silence_peer(&mut site);
    site.cluster.run_for(600 * SECOND);
    site.cluster.network.remove_rule(rule);
    for _ in 0..3 {
        let refused = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.wait_for_error(refused);
        site.cluster.run_for(6 * SECOND);
    }
    for Connection { opener, acceptor } in connections {
        site.cluster.exchange(acceptor, opener);
    }
}

#[test]
fn device_that_has_restarted_regains_its_quota() {
    let mut cluster = TestCluster::new();
    cluster.settings.services[0].limits.connections_per_source = NonZeroU32::new(1);
    let [_] = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    cluster.run_for(SECOND);
    let address = cluster.get_address(device);
    cluster.kill(device);
    cluster.start_endpoint(0, address);
    cluster.run_for(8 * SECOND);
    assert!(cluster.get_flow(connection.acceptor).error.is_some());
}
