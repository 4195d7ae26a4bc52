//! A backend's limit on the connections of one source.

use std::num::NonZeroU32;
use std::time::Duration;

use pumice_sim::{ANYCAST, FilterAction, SECOND, SERVICE, TestCluster};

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
