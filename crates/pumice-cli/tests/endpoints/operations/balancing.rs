//! Weights, slow start, the algorithms and backend drain.

use std::net::SocketAddr;
use std::time::Duration;

use pumice::RefuseReason;
use pumice_gateway::Algorithm;
use pumice_testbed::{wait_for_value, wait_until};

use super::load::Flow;
use super::{Site, count_flows, start_site};
use crate::fixture::{SERVICE_ADDRESS, SERVICE_NAME};

/// The percentage of 400 new flows that `backend_id` gets.
fn measure_share(site: &Site, backend_id: u8) -> usize {
    let counts = count_flows(&site.open_flows(400));
    counts.get(&backend_id).map_or(0, |count| count / 4)
}

#[test]
fn slow_start_holds_a_new_backend_below_its_weight() {
    let mut site = Site::start(|_| {});
    site.add_backend(SERVICE_NAME, 10_000);
    let load = site.start_load();
    let new_id = site.add_backend(SERVICE_NAME, 30_000);
    let wait_for_full_share = |site: &Site| {
        wait_until("the share of the weight", || {
            (70..=80).contains(&measure_share(site, new_id))
        });
    };
    wait_for_full_share(&site);
    site.roll_out(|config| {
        config.services[0].slow_start = Some(Duration::from_secs(2).into());
        config.drained_endpoints = vec![new_id.into()];
    });
    // Each return from a drain starts a ramp. A slow machine may miss the start of one.
    wait_until("a share at the start of the ramp", || {
        let set_drained_ids = |site: &mut Site, ids: &[u32]| {
            let cluster = &mut site.fixture.cluster;
            (cluster.edit_configs(|config| config.drained_endpoints = ids.to_vec())).unwrap();
            site.reload_gateways();
        };
        set_drained_ids(&mut site, &[new_id.into()]);
        set_drained_ids(&mut site, &[]);
        measure_share(&site, new_id) < 55
    });
    wait_for_full_share(&site);
    site.finish_load(load);
}

#[test]
fn least_connections_evens_out_the_flows_without_a_herd() {
    let mut site = start_site(2, |_| {});
    let (load, _old_flows) = (site.start_load(), site.open_flows(2000));
    site.roll_out(|config| config.services[0].algorithm = Some(Algorithm::LeastConnections));
    let new_id = site.add_backend(SERVICE_NAME, 1);
    wait_until("the empty backend to get most new flows", || {
        measure_share(&site, new_id) >= 60
    });
    assert_eq!(count_flows(&site.open_flows(400)).len(), 3);
    site.finish_load(load);
}

#[test]
fn source_affinity_keeps_each_source_on_one_backend() {
    let mut site = start_site(3, |_| {});
    let load = site.start_load();
    site.roll_out(|config| config.services[0].algorithm = Some(Algorithm::SourceAffinity));
    let map_sources = |site: &Site| {
        let get_backend_id = |host| {
            let source = SocketAddr::from(([100, 64, 0, host], 0));
            let stream = site.run(site.client.connect_from(source, SERVICE_ADDRESS));
            site.run(Flow::start(stream.unwrap())).unwrap().backend_id
        };
        Vec::from_iter((1..=100).map(get_backend_id))
    };
    // The gateway that `roll_out` has just started may still lack a backend's offer.
    let mapping = wait_for_value("a mapping that repeats", || {
        Some(map_sources(&site)).filter(|mapping| *mapping == map_sources(&site))
    });
    assert!((1..=3).all(|id| mapping.contains(&id)), "{mapping:?}");
    site.replace_last_gateway();
    wait_until("the same mapping", || map_sources(&site) == mapping);
    site.roll_out(|config| config.drained_endpoints = vec![2]);
    wait_until("only the drained backend's sources to move", || {
        (mapping.iter().zip(map_sources(&site))).all(|(&old, new)| (old == 2) == (old != new))
    });
    site.finish_load(load);
}

#[test]
fn drained_backend_keeps_its_flows_and_gets_no_new_ones() {
    let mut site = start_site(2, |_| {});
    let load = site.start_load();
    site.roll_out(|config| config.drained_endpoints = vec![1]);
    assert_eq!(measure_share(&site, 2), 100);
    let output = site.run_command(0, "status --wait-for-agreement 90s", 0);
    assert!(output.contains("web=0"), "{output}");
    site.roll_out(|config| config.drained_endpoints = vec![2]);
    assert_eq!(measure_share(&site, 1), 100);
    site.finish_load(load);
}

#[test]
fn backend_is_never_its_own_acceptor() {
    let mut site = start_site(1, |_| {});
    let backend = site.backends[0].clone();
    site.assert_refused(&backend, SERVICE_ADDRESS, RefuseReason::OwnService);
    let other_id = site.add_backend(SERVICE_NAME, 1);
    // A gateway accepts an endpoint before its balancer has that endpoint's offer.
    let arguments = format!("explain --endpoint 1 --from 10.0.0.1:5 --to {SERVICE_ADDRESS}");
    for index in site.list_gateways() {
        wait_until("the balancer has the other backend", || {
            crate::monitoring::run_command(&site.fixture, index, &arguments)
                .status
                .success()
        });
    }
    for _ in 0..50 {
        let mut flow = site.open_flow(&backend, SERVICE_ADDRESS).unwrap();
        assert_eq!(flow.backend_id, other_id);
        site.run(flow.exchange()).unwrap();
    }
}
