//! What the absence of a plain flow's holder proves while a partition may hide it.

use pumice_agent::FlowError;
use pumice_check::Micros;
use pumice_gateway::UnreadyCause;
use pumice_sim::{End, FilterAction, ProcessId, SECOND, SERVICE};

use crate::plain_site::Site;
use crate::readiness::partition_cluster;

const CLIENT_PORT: u16 = 5000;

/// Starts a backend that only the second gateway hears, and opens a flow to it through that gateway.
fn open_hidden_flow(site: &mut Site) -> End {
    site.cluster.agent_config.seeds = vec![site.cluster.get_address(site.gateways[1])];
    let backend = site.cluster.add_backend(9);
    for gateway in site.cluster.list_gateways() {
        if gateway != site.gateways[1] {
            site.cluster.cut_link(backend, gateway);
        }
    }
    site.cluster.run_for(5 * SECOND);
    site.route_through(1);
    let opener = site.cluster.start_connect(site.peer, CLIENT_PORT, SERVICE);
    site.cluster.run_for(SECOND);
    assert!(site.cluster.get_flow(opener).session_id.is_some());
    opener
}

/// The error of `opener` 10 s after it has sent through `gateway`.
fn send_through(site: &mut Site, gateway: ProcessId, opener: End) -> Option<FlowError> {
    site.router.route_all(site.cluster.get_address(gateway));
    site.cluster.send(opener, b"request");
    site.cluster.run_for(10 * SECOND);
    site.cluster.get_flow(opener).error
}

/// Divides the gateways and backends into halves for `duration`, and sends on the side without the holder.
fn send_in_partition(duration: Micros) -> Option<FlowError> {
    let mut site = Site::new();
    let ([near, far], holder) = (site.gateways, site.cluster.add_backend(1));
    site.cluster.run_for(70 * SECOND);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let [first, second, third] = [2, 3, 4].map(|id| site.cluster.add_backend(id));
    site.cluster.run_for(10 * SECOND);
    partition_cluster(
        &mut site.cluster,
        &[near, first, second],
        &[far, holder, third],
    );
    site.cluster.run_for(duration);
    send_through(&mut site, near, opener)
}

#[test]
fn partition_resets_no_live_plain_flow_within_holder_timeout() {
    assert_eq!(send_in_partition(50 * SECOND), None);
}

#[test]
#[should_panic(expected = "an idle flow was reset")]
fn known_issue_long_partition_resets_no_idle_plain_flow_at_its_first_segment() {
    assert_eq!(
        send_in_partition(140 * SECOND),
        None,
        "an idle flow was reset"
    );
}

/// Returns whether a gateway lowers its rank after its data address has lost all of `backend_count` backends.
fn is_demoted_without_backends(backend_count: u32) -> bool {
    let mut site = Site::new();
    let backends = Vec::from_iter((1..=backend_count).map(|id| site.cluster.add_backend(id)));
    site.cluster.run_for(10 * SECOND);
    let gateway = site.gateways[0];
    for backend in backends {
        site.cluster.cut_link(backend, gateway);
    }
    let address = site.cluster.get_address(gateway);
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        [datagram.source, datagram.destination].contains(&address)
    });
    site.cluster.run_for(30 * SECOND);
    (site.cluster.get_gateway(gateway).unwrap().controller).is_last_resort()
}

#[test]
#[should_panic(expected = "the gateway keeps its rank")]
fn known_issue_cut_off_gateway_of_a_site_with_two_backends_is_the_last_resort() {
    assert!(is_demoted_without_backends(3));
    assert!(is_demoted_without_backends(2), "the gateway keeps its rank");
}

/// The newcomer never hears the far gateway. At first its peer has not noticed the partition either.
#[test]
fn gateway_that_starts_in_a_partition_resets_no_flow_of_a_hidden_backend() {
    for start_delay in [0, 10 * SECOND] {
        let mut site = Site::new();
        let [newcomer] = site.cluster.add_gateways();
        let ([near, far], client) = (site.gateways, site.cluster.add_client(1));
        site.cluster.run_for(70 * SECOND);
        (site.cluster).update_gateway(newcomer, |gateway, now| gateway.controller.start_drain(now));
        site.cluster.run_for(SECOND / 10);
        site.cluster.kill(newcomer);
        site.cluster.run_for(10 * SECOND);
        partition_cluster(&mut site.cluster, &[near, newcomer, client], &[far]);
        site.cluster.run_for(start_delay);
        let newcomer = site.cluster.restart_gateway(newcomer);
        let get_info = |id| site.cluster.get_gateway(id).unwrap().controller.get_info();
        let near_side = [near, newcomer].map(get_info);
        // The membership protocol has removed the far gateway 5 s into the partition.
        site.cluster
            .run_for((5 * SECOND).saturating_sub(start_delay));
        for id in [near, newcomer] {
            (site.cluster).update_gateway(id, |gateway, now| {
                gateway.controller.set_peers(now, near_side)
            });
        }
        let opener = open_hidden_flow(&mut site);
        assert_eq!(send_through(&mut site, newcomer, opener), None);
    }
}

#[test]
fn dropped_flow_is_no_evidence_against_a_hidden_one_on_its_tuple() {
    let mut site = Site::new();
    let ([near, far], backend) = (site.gateways, site.cluster.add_backend(1));
    site.cluster.run_for(70 * SECOND);
    let old = site.cluster.start_connect(site.peer, CLIENT_PORT, SERVICE);
    site.cluster.run_for(SECOND);
    for end in [
        old,
        End {
            process: backend,
            index: 0,
        },
    ] {
        site.cluster
            .update_flow(end, |stack, flow, _| stack.forget(flow));
    }
    partition_cluster(&mut site.cluster, &[near, backend], &[far]);
    site.cluster.run_for(10 * SECOND);
    let opener = open_hidden_flow(&mut site);
    assert_eq!(send_through(&mut site, near, opener), None);
}

/// The stale gateway has an endpoint, so its secret is in use. Only a peer's latest retirement has a proof.
/// Requires that it resets no flow, and returns whether routers are told to leave it.
fn return_after_rotations(rotation_count: usize) -> bool {
    let mut site = Site::new();
    let [stale, peer] = site.gateways;
    site.cluster.add_backend(1);
    site.cluster.run_for(70 * SECOND);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let old_keys = site.cluster.settings.keys.clone();
    site.cluster.kill(stale);
    site.cluster.update_membership();
    (0..rotation_count).for_each(|_| site.cluster.rotate_secret());

    let current_keys = std::mem::replace(&mut site.cluster.settings.keys, old_keys);
    let stale = site.cluster.restart_gateway(stale);
    site.cluster.add_client(2);
    site.cluster.settings.keys = current_keys;
    let addresses =
        [stale, peer].map(|id| site.cluster.get_gateway(id).unwrap().get_addresses()[1]);
    for id in [stale, peer] {
        site.cluster.update_gateway(id, |gateway, now| {
            gateway.controller.set_peers(now, []);
            gateway.controller.set_configured_peers(&addresses);
        });
    }
    site.cluster.run_for(140 * SECOND);
    let [stale_controller, peer_controller] =
        [stale, peer].map(|id| &site.cluster.get_gateway(id).unwrap().controller);
    assert_eq!(stale_controller.get_leased_count(), 1);
    assert_eq!(peer_controller.get_unready_cause(), None);
    let cause = stale_controller.get_unready_cause();
    assert!(cause.is_none_or(|cause| cause == UnreadyCause::OtherClusterSecret(addresses[1])));
    let is_demoted = cause.is_some() || stale_controller.is_last_resort();
    assert!(rotation_count > 1 || cause.is_some());
    assert_eq!(send_through(&mut site, stale, opener), None);
    is_demoted
}

#[test]
fn gateway_and_endpoint_that_missed_a_rotation_reset_no_flow_of_the_cluster() {
    assert!(return_after_rotations(1));
}

#[test]
#[should_panic(expected = "the gateway keeps its rank")]
fn known_issue_gateway_that_missed_two_rotations_takes_no_traffic() {
    assert!(return_after_rotations(2), "the gateway keeps its rank");
}
