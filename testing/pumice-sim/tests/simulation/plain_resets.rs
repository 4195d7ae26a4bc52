//! Orders of faults that must not reset a plain client, and that seeds rarely reach.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pumice_check::SECOND;
use pumice_sim::{ANYCAST, End, FilterAction, SERVICE, TestCluster};

#[test]
fn silent_backend_keeps_a_flow_that_its_last_threshold_does_not_cover() {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.holder_timeout = Some(Duration::from_secs(60));
    let [first, second] = cluster.add_gateways();
    let (backend, client) = (cluster.add_backend(1), cluster.add_plain_peer(0));
    let next_hop = Rc::new(Cell::new(cluster.get_address(first)));
    let route = next_hop.clone();
    cluster.network.add_rule(move |datagram| {
        if datagram.destination == ANYCAST {
            FilterAction::Redirect(route.get())
        } else {
            FilterAction::Pass
        }
    });
    cluster.update_membership();
    cluster.run_for(70 * SECOND);

    // The second gateway never hears of the flow, and then both agree that the backend is silent.
    let cut = cluster.cut_link(backend, second);
    cluster.run_for(SECOND);
    let opener = cluster.start_connect(client, 0, SERVICE);
    cluster.run_for(SECOND);
    let acceptor = End {
        process: backend,
        index: 0,
    };
    cluster.cut_link(backend, first);
    cluster.run_for(10 * SECOND);
    next_hop.set(cluster.get_address(second));
    cluster.send(opener, b"request");
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, None);

    cluster.network.remove_rule(cut);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_flow(acceptor).received, b"request");
}
