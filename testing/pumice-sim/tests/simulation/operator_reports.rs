//! The counts and predictions that a gateway gives an operator, compared with the flows.

use pumice_gateway::{CONNECTED, ConfigAction, Prediction, SharedConfig};
use pumice_sim::{FilterAction, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{EndpointId, EvictionTarget, Protocol, build_datagram_packet};

use crate::affinity_site::AffinitySite;
use crate::datagram_site::*;
use crate::plain_site::Site;

const FLOW_COUNT: u16 = 10;

/// The `FLOWS AT MOST` of a dry run of `edit`.
fn preview_flow_count(
    cluster: &TestCluster,
    gateway: ProcessId,
    edit: impl FnOnce(&mut SharedConfig),
) -> u64 {
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    let mut shared = controller.get_settings().shared.clone();
    edit(&mut shared);
    let update = ConfigAction::Apply(shared).into();
    let preview = (controller.inspect())
        .preview_config_update(cluster.read_clock(gateway), &update)
        .unwrap();
    assert!(!preview.changes.is_empty() && preview.refusals.is_empty());
    preview.retired.iter().map(|entry| entry.flow_count).sum()
}

/// The flows that a dry run of an eviction of endpoint 1 counts.
fn preview_eviction(cluster: &TestCluster, gateway: ProcessId) -> u32 {
    let inspector = cluster.get_gateway(gateway).unwrap().controller.inspect();
    let target = EvictionTarget::Endpoint(EndpointId(1));
    (inspector.preview_eviction(cluster.read_clock(gateway), target)).endpoints[0].flow_count
}

/// A gateway, and the endpoint 1 with [`FLOW_COUNT`] outbound UDP flows.
fn create_outbound_flows() -> (TestCluster, ProcessId) {
    let mut site = DatagramSite::new(0);
    // UDP to a routed prefix has a reservation of its own, whose retirement would count the flows.
    site.cluster.settings.routes.clear();
    let (mut site, [gateway, _], host) = site.start_default();
    let peer = get_peer_address(0, 7000);
    for port in (5000..).take(FLOW_COUNT.into()) {
        let flow = create_udp_flow(site.get_socket_address(host, peer.ip, port), peer);
        site.send_from_host(host, build_datagram_packet(&flow, b"request"));
    }
    site.cluster.run_for(3 * SECOND);
    assert_eq!(site.receive_packets(None).len(), usize::from(FLOW_COUNT));
    (site.cluster, gateway)
}

#[test]
fn dry_run_counts_the_udp_flows_of_a_removed_protocol() {
    let (cluster, gateway) = create_outbound_flows();
    let remove_rule = |shared: &mut SharedConfig| _ = shared.egress_rules.remove(0);
    assert!(preview_flow_count(&cluster, gateway, remove_rule) >= u64::from(FLOW_COUNT));
    let remove_protocol =
        |shared: &mut SharedConfig| shared.egress_rules[0].protocols = [Protocol::Tcp].into();
    assert!(
        preview_flow_count(&cluster, gateway, remove_protocol) >= u64::from(FLOW_COUNT),
        "the dry run omits the flows of the removed protocol"
    );
}

#[test]
fn dry_run_counts_the_udp_flows_of_excluded_sources() {
    let (mut site, [gateway]) = AffinitySite::new(0).start(1);
    let deliveries = site.exchange(gateway, 0..FLOW_COUNT.into());
    assert_eq!(deliveries.len(), usize::from(FLOW_COUNT));
    site.run_for(3 * SECOND);
    let cluster = &site.site.cluster;
    let remove_service = |shared: &mut SharedConfig| shared.datagram_services.clear();
    assert!(preview_flow_count(cluster, gateway, remove_service) >= u64::from(FLOW_COUNT));
    let exclude_sources = |shared: &mut SharedConfig| {
        for entry in &mut shared.datagram_services {
            entry.service.allowed_sources = Some(["10.0.0.0/8".parse().unwrap()].into());
        }
    };
    assert!(
        preview_flow_count(cluster, gateway, exclude_sources) >= u64::from(FLOW_COUNT),
        "the dry run omits the flows of the excluded sources"
    );
}

#[test]
fn dry_run_counts_the_flows_of_a_revoked_endpoint() {
    let mut site = Site::new();
    let cluster = &mut site.cluster;
    cluster.add_backend(1);
    cluster.wait_until_ready();
    cluster.start_connect(site.peer, 0, SERVICE);
    cluster.run_for(3 * SECOND);
    assert_eq!(preview_eviction(cluster, site.gateways[0]), 1);
    let revoke_backend =
        |shared: &mut SharedConfig| shared.revoked_endpoints = [EndpointId(1)].into();
    assert!(
        preview_flow_count(cluster, site.gateways[0], revoke_backend) >= 1,
        "the dry run omits the flows of the revoked endpoint"
    );
}

#[test]
fn dry_run_of_an_eviction_counts_outbound_udp_flows() {
    let (cluster, gateway) = create_outbound_flows();
    assert_eq!(preview_eviction(&cluster, gateway), u32::from(FLOW_COUNT));
}

#[test]
#[should_panic(expected = "the prediction names another backend")]
fn known_issue_prediction_names_the_backend_of_an_inside_udp_socket() {
    let (mut site, [gateway, _], first_backend) = DatagramSite::new(0).start_default();
    let backends = [first_backend, site.add_host(2)];
    let client = site.add_backend(3, &[], &[]);
    site.cluster.run_for(6 * SECOND);
    for port in 5000..5020 {
        let flow = create_udp_flow(site.get_socket_address(client, SERVICE.ip, port), SERVICE);
        let mut prediction = None;
        site.cluster.update_gateway(gateway, |gateway, now| {
            prediction = Some(
                gateway.workers[0]
                    .predict_datagram(now, flow, EndpointId(3))
                    .0,
            );
        });
        site.send_from_host(client, build_datagram_packet(&flow, b"request"));
        site.cluster.run_for(SECOND / 10);
        let arrival_counts = backends.map(|backend| site.receive_packets(Some(backend)).len());
        assert_eq!(arrival_counts.iter().sum::<usize>(), 1);
        let Some(Prediction::Offered(locator, _)) = prediction else {
            panic!("{prediction:?}");
        };
        let predicted_index = locator.get_endpoint_id().0 as usize - 1;
        assert_eq!(
            arrival_counts[predicted_index], 1,
            "the prediction names another backend"
        );
    }
}

#[test]
#[should_panic(expected = "SYN-ACKs count as connections")]
fn known_issue_unfinished_handshake_counts_as_no_connection() {
    for is_finished in [true, false] {
        let mut site = Site::new();
        let cluster = &mut site.cluster;
        cluster.add_backend(1);
        cluster.wait_until_ready();
        let peer_ip = cluster.get_address(site.peer).ip();
        cluster.network.add_rule(move |datagram| {
            match !is_finished && datagram.destination.ip() == peer_ip {
                true => FilterAction::Drop,
                false => FilterAction::Pass,
            }
        });
        let opener = cluster.start_connect(site.peer, 0, SERVICE);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_flow(opener).session_id.is_some(), is_finished);
        let mut connection_count = 0;
        for gateway in site.gateways {
            cluster.update_gateway(gateway, |gateway, _| {
                for worker in &mut gateway.workers {
                    let counts = worker.take_statistics().result_counts;
                    connection_count += counts.get(&(Some(SERVICE), CONNECTED)).unwrap_or(&0);
                }
            });
        }
        match is_finished {
            true => assert_eq!(connection_count, 1),
            false => assert_eq!(connection_count, 0, "SYN-ACKs count as connections"),
        }
    }
}
