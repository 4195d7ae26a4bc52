//! Weights, health, drains and zones of UDP services, with and without affinity.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use pumice_gateway::Affinity;
use pumice_sim::{ProcessId, SECOND};
use pumice_wire::{EndpointId, ServiceId, ZoneId};

use crate::affinity_site::*;
use crate::datagram_site::SERVER_PORT;

const AFFINITIES: [Affinity; 2] = [Affinity::None, Affinity::Tuple];

fn create_site(affinity: Affinity) -> AffinitySite {
    let mut site = AffinitySite::new(0);
    for service in &mut site.site.cluster.settings.datagram_services {
        service.affinity = affinity;
    }
    site
}

fn set_health(site: &mut AffinitySite, backend: ProcessId, is_healthy: bool) {
    let address = SocketAddr::from(([0; 4], SERVER_PORT)).into();
    site.site.cluster.update_stack(backend, |stack, now| {
        (stack.get_agent_mut()).set_datagram_offer(now, address, 1, is_healthy);
    });
    site.run_for(2 * SECOND);
}

/// The backends of the 100 flows from `first_index` on, which must all arrive.
fn list_backends(site: &mut AffinitySite, gateway: ProcessId, first_index: u32) -> Vec<ProcessId> {
    let holders = site.exchange(gateway, first_index..first_index + 100);
    assert_eq!(holders.len(), 100);
    Vec::from_iter(BTreeSet::from_iter(holders.into_values()))
}

/// With affinity the flows of `holders` stay, and without it they follow new ones to `backend`.
fn assert_old_flows(
    site: &mut AffinitySite,
    gateway: ProcessId,
    mut holders: BTreeMap<u32, ProcessId>,
    backend: ProcessId,
) {
    if site.site.cluster.settings.datagram_services[0].affinity == Affinity::None {
        holders.values_mut().for_each(|holder| *holder = backend);
    }
    assert_eq!(site.exchange(gateway, 0..100), holders);
}

#[test]
fn datagrams_without_affinity_follow_weights() {
    let (mut site, [gateway]) = create_site(Affinity::None).start(2);
    site.set_weight(site.backends[0], 3);
    site.run_for(2 * SECOND);
    let holders = site.exchange(gateway, 0..1000);
    let count = holders
        .values()
        .filter(|&&id| id == site.backends[0])
        .count();
    assert!((700..800).contains(&count), "count = {count}");
}

#[test]
fn unhealthy_backend_gets_new_flows_only_while_none_is_healthy_and_the_service_fails_open() {
    for affinity in AFFINITIES {
        let (mut site, [first, second]) = create_site(affinity).start(2);
        let (holders, backends) = (site.exchange(first, 0..100), site.backends.clone());
        set_health(&mut site, backends[0], false);
        assert_eq!(list_backends(&mut site, first, 100), backends[1..]);
        assert_old_flows(&mut site, second, holders, backends[1]);
        set_health(&mut site, backends[1], false);
        assert_eq!(list_backends(&mut site, first, 200), backends);
        let cluster = &mut site.site.cluster;
        let balancing = cluster
            .settings
            .balancing
            .entry(ServiceId::from_name("udp"));
        balancing.or_default().fails_closed = true;
        cluster.reload_gateways();
        site.run_for(2 * SECOND);
        assert_eq!(site.exchange(first, 300..400).len(), 0);
        let expected_count = if affinity == Affinity::Tuple { 100 } else { 0 };
        assert_eq!(site.exchange(second, 200..300).len(), expected_count);
    }
}

#[test]
fn drained_endpoint_gets_no_new_flows() {
    for affinity in AFFINITIES {
        let (mut site, [first, second]) = create_site(affinity).start(2);
        let (holders, backends) = (site.exchange(first, 0..100), site.backends.clone());
        site.site
            .cluster
            .settings
            .drained_endpoints
            .insert(EndpointId(1));
        site.site.cluster.reload_gateways();
        site.run_for(2 * SECOND);
        assert_eq!(list_backends(&mut site, first, 100), backends[1..]);
        assert_old_flows(&mut site, second, holders, backends[1]);
    }
}

#[test]
fn new_flows_stay_in_their_gateways_zone_while_it_has_a_healthy_backend() {
    for affinity in AFFINITIES {
        let mut site = create_site(affinity);
        let zone_ids = ["a", "b"].map(ZoneId::from_name);
        let gateways = zone_ids.map(|zone_id| {
            site.site.cluster.gateway_config.zone = zone_id;
            site.site.cluster.add_gateways::<1>()[0]
        });
        for zone_id in zone_ids {
            site.site.cluster.agent_config.zone = zone_id;
            site.add_backends(2);
        }
        site.run_for(HOLDER_TIMEOUT + 5 * SECOND);
        let backends = site.backends.clone();
        assert_eq!(list_backends(&mut site, gateways[0], 0), backends[..2]);
        assert_eq!(list_backends(&mut site, gateways[1], 100), backends[2..]);
        let expected = match affinity {
            Affinity::None => &backends[2..],
            _ => &backends[..2],
        };
        assert_eq!(list_backends(&mut site, gateways[1], 0), expected);
        (backends[..2].iter()).for_each(|&backend| set_health(&mut site, backend, false));
        assert_eq!(list_backends(&mut site, gateways[0], 200), backends[2..]);
    }
}
