//! Gateways that hear each other, while some of them cannot reach some inside endpoints.

use std::collections::{BTreeMap, BTreeSet};

use pumice_gateway::{Affinity, Algorithm};
use pumice_sim::{ANYCAST, Micros, ProcessId, RuleId, SECOND, SERVICE, TestCluster};
use pumice_wire::{DatagramPacket, ServiceId, build_datagram_packet};

use crate::affinity_site::*;
use crate::datagram_site::*;
use crate::plain_site::Site;

const GATEWAY_COUNT: usize = 4;
const BACKEND_COUNT: usize = 3;
const FLOW_COUNT: u32 = 24;

/// For each gateway, a bit for each backend that it cannot reach.
type CutMatrix = [u8; GATEWAY_COUNT];

/// Each matrix in which every backend has a gateway, except those that only reorder another's gateways or backends.
fn list_cut_matrices() -> BTreeSet<CutMatrix> {
    const BACKEND_ORDERS: [[usize; BACKEND_COUNT]; 6] = [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ];
    let matrices = (0..1 << (GATEWAY_COUNT * BACKEND_COUNT)).filter_map(|bits: u16| {
        let variants = BACKEND_ORDERS.map(|order| {
            let mut matrix: CutMatrix = std::array::from_fn(|row| {
                let row_bits =
                    order.map(|column| (bits >> (row * BACKEND_COUNT + column)) as u8 & 1);
                row_bits.into_iter().fold(0, |mask, bit| mask << 1 | bit)
            });
            matrix.sort_unstable();
            matrix
        });
        variants.into_iter().min()
    });
    (matrices.filter(|matrix| matrix.iter().fold(7, |left, right| left & right) == 0)).collect()
}

fn cut_both_ways(cluster: &mut TestCluster, first: ProcessId, second: ProcessId) -> [RuleId; 2] {
    [
        cluster.cut_link(first, second),
        cluster.cut_link(second, first),
    ]
}

/// Starts the gateways and backends, and other hosts that keep each gateway ready.
fn start_site(site: AffinitySite) -> (AffinitySite, [ProcessId; GATEWAY_COUNT]) {
    let (mut site, gateways) = site.start(BACKEND_COUNT);
    for endpoint_id in 11..=14 {
        site.site.add_backend(endpoint_id, &[], &[]);
    }
    site.run_for(3 * SECOND);
    (site, gateways)
}

/// Applies `matrix`, and sends a datagram of each flow through each gateway in each second, until `holder_timeout`
/// has passed. With `restarts`, each gateway that lacks a backend restarts meanwhile. No flow may move, and a
/// gateway that reaches all backends prevents any lasting loss.
fn check_flows_keep_backends(site: AffinitySite, matrix: CutMatrix, restarts: bool) {
    let (mut site, mut gateways) = start_site(site);
    let holders = site.exchange(gateways[0], 0..FLOW_COUNT);
    assert_eq!(holders.len(), FLOW_COUNT as usize);
    for (&gateway, mask) in gateways.iter().zip(matrix) {
        for index in (0..BACKEND_COUNT).filter(|index| mask >> index & 1 == 1) {
            cut_both_ways(&mut site.site.cluster, gateway, site.backends[index]);
        }
    }
    for second in 0..HOLDER_TIMEOUT / SECOND + 12 {
        if restarts && second % 4 == 0 && (8..24).contains(&second) {
            let index = (second as usize - 8) / 4;
            if matrix[index] != 0 {
                gateways[index] = site.site.cluster.restart_gateway(gateways[index]);
            }
        }
        for gateway in gateways {
            let address = site.site.cluster.get_address(gateway);
            (0..FLOW_COUNT).for_each(|index| site.send_request(address, index, 8));
        }
        site.run_for(SECOND);
        let deliveries = site.take_deliveries();
        for (flow_index, backend) in &deliveries {
            assert_eq!(
                *backend, holders[flow_index],
                "flow {flow_index} has moved: matrix = {matrix:?}, second = {second}"
            );
        }
        let is_settled = second >= if restarts { 26 } else { 6 };
        if is_settled && matrix.contains(&0) {
            assert_eq!(
                deliveries.len(),
                GATEWAY_COUNT * FLOW_COUNT as usize,
                "datagrams are lost: matrix = {matrix:?}, second = {second}"
            );
        }
    }
    if matrix.contains(&0) {
        for (first_index, gateway) in (100..).step_by(10).zip(gateways) {
            let opened_count = site.exchange(gateway, first_index..first_index + 10).len();
            assert_eq!(opened_count, 10, "matrix = {matrix:?}");
        }
    }
}

#[test]
fn no_reachability_matrix_moves_a_flow() {
    for matrix in list_cut_matrices() {
        check_flows_keep_backends(AffinitySite::new(0), matrix, false);
    }
}

#[test]
fn no_reachability_matrix_moves_a_flow_at_a_restarted_gateway() {
    for matrix in list_cut_matrices() {
        check_flows_keep_backends(AffinitySite::new(0), matrix, true);
    }
}

/// A tuple names no backend, and a relay has one hop.
#[test]
#[should_panic(expected = "relayed datagrams are lost")]
fn known_issue_no_datagram_is_lost_if_no_peer_reaches_all_missing_backends() {
    let (mut site, [gateway, peers @ ..]) = start_site(AffinitySite::new(0));
    let holders = site.exchange(gateway, 0..FLOW_COUNT);
    for (index, peer) in peers.into_iter().enumerate() {
        cut_both_ways(&mut site.site.cluster, gateway, site.backends[index % 2]);
        cut_both_ways(&mut site.site.cluster, peer, site.backends[index % 2]);
    }
    site.run_for(8 * SECOND);
    let deliveries = site.exchange(gateway, 0..FLOW_COUNT);
    assert_eq!(deliveries, holders, "relayed datagrams are lost");
}

/// A backend's first heartbeat has no count of answering gateways, so no peer reports it yet.
#[test]
fn flow_keeps_a_new_backend_that_two_gateways_cannot_reach() {
    let (mut site, [near, _, far, other]) = start_site(AffinitySite::new(0));
    site.add_backends(1);
    for gateway in [far, other] {
        cut_both_ways(
            &mut site.site.cluster,
            gateway,
            site.backends[BACKEND_COUNT],
        );
    }
    let mut holders = BTreeMap::new();
    for step in 0..100 {
        for gateway in [near, far] {
            let address = site.site.cluster.get_address(gateway);
            (step * 20..step * 20 + 20).for_each(|index| site.send_request(address, index, 8));
            site.run_for(SECOND / 20);
            for (index, backend) in site.take_deliveries() {
                let holder = *holders.entry(index).or_insert(backend);
                assert_eq!(
                    backend, holder,
                    "a flow of the new backend has moved: step = {step}"
                );
            }
        }
    }
    let new_backend = site.backends[BACKEND_COUNT];
    assert!(holders.values().any(|&own| own == new_backend));
}

/// Each gateway's report differs from the other's for a part of a period after each death.
#[test]
fn crashes_of_other_hosts_delay_no_new_flow() {
    let (mut site, gateways) = start_site(AffinitySite::new(0));
    let hosts = Vec::from_iter((20..40).map(|id| site.site.add_backend(id, &[], &[])));
    site.run_for(3 * SECOND);
    let mut flow_count = 0;
    for host in hosts {
        site.site.cluster.kill(host);
        for _ in 0..7 {
            for gateway in gateways {
                site.send_request(site.site.cluster.get_address(gateway), flow_count, 8);
                flow_count += 1;
            }
            site.run_for(SECOND / 10);
        }
    }
    assert_eq!(site.take_deliveries().len(), flow_count as usize);
}

/// Each of two gateways reaches all backends, and lacks another host whose credential has `service_names`.
fn check_flows_open_without_other_hosts(service_names: &[&str], message: &str) {
    let (mut site, gateways) = AffinitySite::new(0).start::<2>(BACKEND_COUNT);
    let hosts = [11, 12].map(|endpoint_id| site.site.add_backend(endpoint_id, service_names, &[]));
    site.run_for(3 * SECOND);
    assert_eq!(site.exchange(gateways[0], 1000..1010).len(), 10);
    for (gateway, host) in gateways.into_iter().zip(hosts) {
        cut_both_ways(&mut site.site.cluster, gateway, host);
    }
    site.run_for(6 * SECOND);
    for second in 0..2 * (HOLDER_TIMEOUT / SECOND) as u32 {
        let gateway = gateways[second as usize % 2];
        let opened_count = site.exchange(gateway, second * 10..second * 10 + 10).len();
        assert_eq!(opened_count, 10, "{message}: second = {second}");
    }
}

#[test]
fn flows_open_while_each_gateway_lacks_a_host_of_another_service() {
    check_flows_open_without_other_hosts(&["other"], "new flows are dropped");
}

#[test]
fn flows_open_while_each_gateway_lacks_a_host_with_a_wildcard_credential() {
    check_flows_open_without_other_hosts(&["*"], "a host without an offer blocks new flows");
}

/// Whether new flows open while each of three gateways lacks `cut_count` hosts of its own, which have wildcard
/// credentials and no offers.
fn opens_flows_without_wildcard_hosts(cut_count: usize) -> bool {
    let (mut site, gateways) = AffinitySite::new(0).start::<3>(BACKEND_COUNT);
    let endpoint_ids = (11..).take(gateways.len() * cut_count);
    let hosts = Vec::from_iter(endpoint_ids.map(|id| site.site.add_backend(id, &["*"], &[])));
    site.run_for(5 * SECOND);
    let cluster = &mut site.site.cluster;
    for (gateway, cut_hosts) in gateways.into_iter().zip(hosts.chunks(cut_count)) {
        let get_ip = |&process: &ProcessId| cluster.get_address(process).ip();
        let (gateway_ip, cut_ips) = (
            get_ip(&gateway),
            BTreeSet::from_iter(cut_hosts.iter().map(get_ip)),
        );
        (cluster.network).add_filter(pumice_sim::FilterAction::Drop, move |sent| {
            let ips = [sent.source.ip(), sent.destination.ip()];
            ips.contains(&gateway_ip) && ips.iter().any(|ip| cut_ips.contains(ip))
        });
    }
    site.run_for(HOLDER_TIMEOUT + 10 * SECOND);
    site.exchange(gateways[0], 0..10).len() == 10
}

#[test]
#[should_panic(expected = "hosts without an offer block new flows")]
fn known_issue_flows_open_beside_over_256_partially_reachable_hosts_with_wildcard_credentials() {
    assert!(
        opens_flows_without_wildcard_hosts(50),
        "the control has failed"
    );
    assert!(
        opens_flows_without_wildcard_hosts(140),
        "hosts without an offer block new flows"
    );
}

#[test]
fn replies_reach_a_host_that_some_gateways_cannot() {
    for cut_count in 1..5 {
        let mut site = DatagramSite::new(0);
        let gateways: [_; 5] = site.cluster.add_gateways();
        let [host, ..] = [1, 2, 3].map(|endpoint_id| site.add_host(endpoint_id));
        site.cluster.run_for(6 * SECOND);
        let peer = get_peer_address(0, 7000);
        let flow = create_udp_flow(site.get_socket_address(host, peer.ip, 5000), peer);
        site.send_from_host(host, build_datagram_packet(&flow, b"request"));
        site.cluster.run_for(SECOND / 10);
        let request = site.receive_packets(None).pop().unwrap();
        let reply_flow = DatagramPacket::parse(&request).unwrap().flow.reverse();
        for &gateway in &gateways[..cut_count] {
            cut_both_ways(&mut site.cluster, gateway, host);
        }
        site.cluster.run_for(5 * SECOND);
        for _ in 0..100 {
            let address = site.cluster.get_address(gateways[0]);
            site.send_from_peer(address, &build_datagram_packet(&reply_flow, b"reply"));
            site.cluster.run_for(SECOND / 10);
        }
        let reply_count = site.receive_packets(Some(host)).len();
        assert_eq!(reply_count, 100, "cut_count = {cut_count}");
    }
}

/// Without tuple affinity, only the algorithm keeps a client's datagrams at one backend.
fn create_source_affinity_site() -> AffinitySite {
    let mut site = AffinitySite::new(0);
    let settings = &mut site.site.cluster.settings;
    for service in &mut settings.datagram_services {
        service.affinity = Affinity::None;
    }
    let balancing = settings.balancing.entry(ServiceId::from_name("udp"));
    balancing.or_default().algorithm = Algorithm::SourceAffinity;
    site
}

#[test]
fn no_reachability_matrix_changes_the_backend_of_a_source() {
    for matrix in list_cut_matrices() {
        check_flows_keep_backends(create_source_affinity_site(), matrix, false);
    }
}

#[test]
fn sources_keep_a_heavy_backend_that_a_restarted_gateway_has_never_heard() {
    let (mut site, [first, second, ..]) = start_site(create_source_affinity_site());
    site.set_weight(site.backends[0], 5);
    site.run_for(2 * SECOND);
    let backends = site.exchange(first, 0..100);
    cut_both_ways(&mut site.site.cluster, second, site.backends[0]);
    let second = site.site.cluster.restart_gateway(second);
    let address = site.site.cluster.get_address(second);
    for step in 0..100 {
        (0..100).for_each(|index| site.send_request(address, index, 8));
        site.run_for(SECOND / 10);
        let deliveries = BTreeMap::from_iter(site.take_deliveries());
        assert!(
            deliveries.iter().all(|(index, id)| backends[index] == *id),
            "a source has changed its backend: step = {step}"
        );
        assert!(step < 50 || deliveries.len() == 100, "step = {step}");
    }
}

/// A backend counts the answers of a drained gateway for longer than that one's peers keep it.
#[test]
fn sources_keep_a_missing_backend_while_other_gateways_leave() {
    for exit_interval in [1, 15, 60] {
        let (mut site, [gateway, first, second, _]) = start_site(create_source_affinity_site());
        let backends = site.exchange(gateway, 0..FLOW_COUNT);
        cut_both_ways(&mut site.site.cluster, gateway, site.backends[0]);
        for peer in [first, second] {
            (site.site.cluster).update_gateway(peer, |own, now| own.controller.start_drain(now));
        }
        site.run_for(6 * SECOND);
        let address = site.site.cluster.get_address(gateway);
        for step in 0..120 {
            if step == 0 || step == exit_interval {
                (site.site.cluster).kill(if step == 0 { first } else { second });
                site.site.cluster.update_membership();
            }
            (0..FLOW_COUNT).for_each(|index| site.send_request(address, index, 8));
            site.run_for(SECOND / 10);
            assert_eq!(
                BTreeMap::from_iter(site.take_deliveries()),
                backends,
                "exit_interval = {exit_interval}, step = {step}"
            );
        }
    }
}

/// Returns whether all sources keep their backends at a gateway that lacks one of those, and `host_count` hosts
/// with 30 offers each. With `should_restart`, its process has never heard them.
fn keeps_sources_without_hosts(host_count: u32, should_restart: bool) -> bool {
    let names = Vec::from_iter((0..15).map(|index| format!("service{index}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let offers = Vec::from_iter(names.iter().copied().zip(9000..));
    let mut site = create_source_affinity_site();
    let settings = &mut site.site.cluster.settings;
    for &(name, port) in &offers {
        let mut own = settings.datagram_services[0].clone();
        (own.service.service_id, own.service.address.port) = (ServiceId::from_name(name), port);
        own.affinity = Affinity::Tuple;
        settings.datagram_services.push(own);
    }
    let (mut site, [gateway, ..]) = start_site(site);
    let hosts = Vec::from_iter((20..120).map(|id| site.site.add_backend(id, &names, &offers)));
    let backend = site.site.add_host(200);
    site.backends.push(backend);
    site.run_for(5 * SECOND);
    let backends = site.exchange(gateway, 0..FLOW_COUNT);
    assert!(backends.values().any(|&own| own == backend));
    for &host in hosts[..host_count as usize].iter().chain([&backend]) {
        cut_both_ways(&mut site.site.cluster, gateway, host);
    }
    let gateway = match should_restart {
        true => site.site.cluster.restart_gateway(gateway),
        false => gateway,
    };
    site.run_for(8 * SECOND);
    site.exchange(gateway, 0..FLOW_COUNT) == backends
}

#[test]
fn sources_keep_a_missing_backend_beyond_1024_offers() {
    assert!(keeps_sources_without_hosts(30, false));
    assert!(keeps_sources_without_hosts(40, false));
}

#[test]
#[should_panic(expected = "a report has omitted the backend")]
fn known_issue_restarted_gateway_keeps_the_sources_of_a_missing_backend_beyond_1024_offers() {
    assert!(
        keeps_sources_without_hosts(30, true),
        "the control has failed"
    );
    assert!(
        keeps_sources_without_hosts(40, true),
        "a report has omitted the backend"
    );
}

#[test]
fn sources_of_a_dead_backend_move_within_5_s_and_no_others_wait() {
    const MAX_DELAY: Micros = 5 * SECOND;
    let (mut site, [gateway, ..]) = start_site(create_source_affinity_site());
    let mut backends = site.exchange(gateway, 0..100);
    backends.retain(|_, backend| *backend != site.backends[0]);
    site.site.cluster.kill(site.backends[0]);
    for _ in 0..MAX_DELAY / SECOND {
        let deliveries = site.exchange(gateway, 0..100);
        assert!((backends.iter()).all(|(index, id)| deliveries.get(index) == Some(id)));
    }
    assert_eq!(site.exchange(gateway, 0..100).len(), 100);
}

/// Clients connect through a gateway from the moment that it and one of its two peers lose a backend.
fn check_connections_keep_source_affinity(is_plain: bool) {
    for cut_index in 0..3 {
        let mut site = Site::with_config(|cluster| {
            let service_id = cluster.settings.services[0].service_id;
            (cluster.settings.balancing.entry(service_id).or_default()).algorithm =
                Algorithm::SourceAffinity;
        });
        site.cluster.add_gateways::<1>();
        let backends = [1, 2, 3].map(|endpoint_id| site.cluster.add_backend(endpoint_id));
        site.cluster.agent_config.anycast = Some(ANYCAST);
        let client = if is_plain {
            site.peer
        } else {
            site.cluster.add_device()
        };
        site.cluster.wait_until_ready();
        site.cluster.run_for(5 * SECOND);
        for step in 0..100 {
            if step == 5 {
                for gateway in site.gateways {
                    cut_both_ways(&mut site.cluster, gateway, backends[cut_index]);
                }
            }
            site.cluster.start_connect(client, 0, SERVICE);
            site.cluster.run_for(SECOND / 10);
        }
        site.cluster.run_for(20 * SECOND);
        let mut flow_counts = backends.map(|id| site.cluster.get_endpoint(id).unwrap().flows.len());
        flow_counts.sort_unstable();
        assert_eq!(flow_counts, [0, 0, 100], "cut_index = {cut_index}");
    }
}

#[test]
fn device_keeps_its_backend_at_a_gateway_that_loses_it() {
    check_connections_keep_source_affinity(false);
}

#[test]
fn plain_peer_keeps_its_backend_at_a_gateway_that_loses_it() {
    check_connections_keep_source_affinity(true);
}
