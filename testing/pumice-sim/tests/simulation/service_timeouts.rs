//! A service whose `holder_timeout` exceeds the gateways' own.

use std::time::Duration;

use pumice_agent::FlowError;
use pumice_sim::{End, ProcessId, SECOND, SERVICE, TestCluster};

use crate::plain_site::Site;

const SERVICE_TIMEOUT_SECONDS: u64 = 60;

fn create_site(gateway_timeout_seconds: u64) -> Site {
    let mut site = Site::with_config(|cluster| {
        cluster.gateway_config.holder_timeout = Some(Duration::from_secs(gateway_timeout_seconds));
        let service_id = cluster.settings.services[0].service_id;
        (cluster.settings.balancing.entry(service_id).or_default()).holder_timeout =
            Some(Duration::from_secs(SERVICE_TIMEOUT_SECONDS));
    });
    site.cluster.add_client(2);
    site.cluster.run_for(70 * SECOND);
    site
}

fn open_flow(site: &mut Site) -> End {
    site.cluster.run_for(5 * SECOND);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    assert!(site.cluster.get_flow(opener).session_id.is_some());
    opener
}

fn stop_gateway(cluster: &mut TestCluster, gateway: ProcessId) {
    cluster.update_gateway(gateway, |gateway, now| gateway.controller.start_drain(now));
    cluster.run_for(SECOND);
    cluster.kill(gateway);
    cluster.update_membership();
}

/// The only gateway that has heard a backend drains. Returns the error of a flow that sends 15 s later.
fn send_after_drain(gateway_timeout_seconds: u64) -> Option<FlowError> {
    let mut site = create_site(gateway_timeout_seconds);
    let [drained, survivor] = site.gateways;
    site.cluster.agent_config.seeds = vec![site.cluster.get_address(drained)];
    let backend = site.cluster.add_backend(1);
    site.cluster.cut_link(backend, survivor);
    let opener = open_flow(&mut site);
    stop_gateway(&mut site.cluster, drained);
    site.route_through(1);
    site.cluster.run_for(15 * SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(10 * SECOND);
    site.cluster.get_flow(opener).error
}

#[test]
#[should_panic(expected = "a live flow was reset")]
fn known_issue_drain_resets_no_flow_before_the_timeout_of_its_service() {
    assert_eq!(send_after_drain(SERVICE_TIMEOUT_SECONDS), None);
    assert_eq!(send_after_drain(5), None, "a live flow was reset");
}

/// The gateways restart one at a time, and then a backend. Returns the error of its flow after 5 s.
fn send_after_restarts(gateway_timeout_seconds: u64) -> Option<FlowError> {
    let mut site = create_site(gateway_timeout_seconds);
    let backend = site.cluster.add_backend(1);
    let opener = open_flow(&mut site);
    for gateway in &mut site.gateways {
        stop_gateway(&mut site.cluster, *gateway);
        *gateway = site.cluster.restart_gateway(*gateway);
        site.cluster.run_for(5 * SECOND);
    }
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    site.cluster.add_backend_at(1, address);
    site.cluster.run_for(2 * SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    site.cluster.get_flow(opener).error
}

#[test]
#[should_panic(expected = "the reset is late")]
fn known_issue_long_timeout_of_a_service_delays_no_reset_after_a_rolling_restart() {
    let expected = Some(FlowError::ResetByPeer);
    assert_eq!(send_after_restarts(SERVICE_TIMEOUT_SECONDS), expected);
    assert_eq!(send_after_restarts(5), expected, "the reset is late");
}
