//! A backend's failed health check, while gateways have not heard of it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_sim::{BACKEND_PORT, End, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::Frame;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::affinity_site::AffinitySite;
use crate::cookie_handover::deliver_edited_acks;
use crate::datagram_site::SERVER_PORT;
use crate::plain_site::Site;

/// As `--on-unhealthy reset` does.
fn set_health(cluster: &mut TestCluster, backend: ProcessId, is_healthy: bool) {
    cluster.update_stack(backend, |stack, now| {
        stack.set_healthy(
            now,
            SocketAddr::from(([0; 4], BACKEND_PORT)).into(),
            is_healthy,
        );
        stack.schedule_resets(BACKEND_PORT, (!is_healthy).then_some(Duration::ZERO));
    });
}

/// Drops the heartbeats of `backend` for `duration`.
fn drop_heartbeats(
    cluster: &mut TestCluster,
    backend: ProcessId,
    duration: u64,
) -> impl FnOnce(&mut TestCluster) + use<> {
    let address = cluster.get_address(backend);
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |sent| {
        sent.source == address && sent.is_lease_traffic()
    });
    move |cluster| {
        cluster.run_for(duration);
        cluster.network.remove_rule(rule);
    }
}

fn count_live_flows(cluster: &TestCluster, process: ProcessId) -> usize {
    let flows = &cluster.get_endpoint(process).unwrap().flows;
    flows.iter().filter(|flow| flow.error.is_none()).count()
}

/// One flow each of an inside client, a device and a plain client.
fn start_connects(site: &mut Site, openers: [ProcessId; 2]) -> [End; 3] {
    [openers[0], openers[1], site.peer].map(|opener| site.cluster.start_connect(opener, 0, SERVICE))
}

fn start_site(
    configure: impl FnOnce(&mut TestCluster),
    backend_count: u32,
) -> (Site, Vec<ProcessId>, [ProcessId; 2]) {
    let mut site = Site::with_config(configure);
    let backends = Vec::from_iter((1..=backend_count).map(|id| site.cluster.add_backend(id)));
    let openers = [site.cluster.add_client(9), site.cluster.add_device()];
    site.cluster.run_for(6 * SECOND);
    (site, backends, openers)
}

#[test]
fn no_connection_stays_on_a_backend_that_has_reset_its_flows() {
    for seed in 0..8 {
        let configure = |cluster: &mut TestCluster| {
            let service_id = cluster.settings.services[0].service_id;
            (cluster.settings.balancing.entry(service_id).or_default()).fails_closed = true;
            // SYN cookies leave no flow to reset.
            if seed % 2 == 1 {
                cluster.agent_config.max_unvalidated_count = 0;
            }
        };
        let (mut site, backends, openers) = start_site(configure, 2);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        for round in 0..4 {
            let (former, primary) = (backends[round % 2], backends[1 - round % 2]);
            set_health(&mut site.cluster, primary, true);
            site.cluster.run_for(SECOND);
            let mut run_load = |site: &mut Site| {
                for _ in 0..10 {
                    start_connects(site, openers);
                    site.cluster.run_for(rng.random_range(0..1000));
                }
            };
            run_load(&mut site);
            let end_loss = drop_heartbeats(&mut site.cluster, former, seed % 4 * SECOND / 10);
            set_health(&mut site.cluster, former, false);
            run_load(&mut site);
            end_loss(&mut site.cluster);
            site.cluster.run_for(5 * SECOND);
            let counts = [former, primary].map(|own| count_live_flows(&site.cluster, own));
            assert!(
                counts[0] == 0 && counts[1] >= 30,
                "seed {seed}, round {round}: {counts:?}"
            );
        }
    }
}

#[test]
fn only_backend_delays_openers_until_the_gateways_fail_open_and_refuses_none() {
    for max_unvalidated_count in [0, 100] {
        let configure = |cluster: &mut TestCluster| {
            cluster.agent_config.max_unvalidated_count = max_unvalidated_count
        };
        let (mut site, backends, openers) = start_site(configure, 1);
        let end_loss = drop_heartbeats(&mut site.cluster, backends[0], SECOND / 4);
        set_health(&mut site.cluster, backends[0], false);
        let ends = start_connects(&mut site, openers);
        end_loss(&mut site.cluster);
        assert_eq!(count_live_flows(&site.cluster, backends[0]), 0);
        site.cluster.run_for(5 * SECOND);
        assert_eq!(ends.map(|end| site.cluster.get_flow(end).error), [None; 3]);
        assert_eq!(count_live_flows(&site.cluster, backends[0]), 3);
    }
}

#[test]
fn unhealthy_backend_takes_the_flows_of_a_gateway_that_marks_none() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let (backend, client) = (cluster.add_backend(1), cluster.add_client(2));
    cluster.run_for(6 * SECOND);
    // Version 0.4.0 sends neither the flag nor the frame.
    deliver_edited_acks(&mut cluster, backend, |ack| ack.flags = 0);
    let end_loss = drop_heartbeats(&mut cluster, backend, SECOND / 10);
    set_health(&mut cluster, backend, false);
    cluster.start_connect(client, 0, SERVICE);
    end_loss(&mut cluster);
    let mut frames = cluster
        .network
        .sent
        .iter()
        .flat_map(|(_, sent)| sent.iter_frames());
    assert!(!frames.any(|frame| frame == Frame::FailOpen {}));
    assert_eq!(count_live_flows(&cluster, backend), 1);
}

#[test]
fn no_udp_flow_stays_on_a_backend_that_has_ended_its_flows() {
    // The failure falls in each step of the new flows' lookups.
    for delay in (0..8).map(|index| index * 500) {
        let (mut site, [gateway]) = AffinitySite::new(0).start(2);
        let (failed, address) = (site.backends[0], site.site.cluster.get_address(gateway));
        assert!(
            site.exchange(gateway, 0..50)
                .values()
                .any(|&id| id == failed)
        );
        (50..100).for_each(|index| site.send_request(address, index, 8));
        let cluster = &mut site.site.cluster;
        cluster.run_for(delay);
        let end_loss = drop_heartbeats(cluster, failed, SECOND / 4);
        cluster.update_stack(failed, |stack, now| {
            let (agent, address) = (
                stack.get_agent_mut(),
                SocketAddr::from(([0; 4], SERVER_PORT)),
            );
            agent.set_datagram_offer(now, address.into(), 1, false);
            agent.end_datagram_flows(SERVER_PORT);
        });
        (0..50).for_each(|index| site.send_request(address, index, 8));
        end_loss(&mut site.site.cluster);
        site.run_for(2 * SECOND);
        site.take_deliveries();
        let holders = site.exchange(gateway, 0..100);
        assert_eq!(holders.len(), 100);
        assert_eq!(
            BTreeSet::from_iter(holders.into_values()),
            [site.backends[1]].into()
        );
    }
}
