//! Thousands of a plain peer's flows miss at once, while one of their candidates is slow or dead.

use pumice_sim::{End, FilterAction, Micros, ProcessId, SECOND, SERVICE};

use crate::plain_site::Site;

const FLOW_COUNT: usize = 6000;

/// Opens flows to two backends, and routes them to the gateway that has none of their entries.
fn open_flows() -> (Site, [ProcessId; 2], Vec<End>) {
    let mut site = Site::new();
    let cluster = &mut site.cluster;
    cluster.network.is_recording = false;
    let backends = [1, 2].map(|endpoint_id| cluster.add_backend(endpoint_id));
    cluster.run_for(5 * SECOND);
    let open_flow = |_| {
        cluster.run_for(100);
        cluster.start_connect(site.peer, 0, SERVICE)
    };
    let openers = Vec::from_iter((0..FLOW_COUNT).map(open_flow));
    cluster.run_for(5 * SECOND);
    site.route_through(1);
    (site, backends, openers)
}

/// Sends on all `openers`, and returns the time until every flow of `backends` has received that.
fn measure_delivery(site: &mut Site, openers: &[End], backends: &[ProcessId]) -> Micros {
    (openers.iter()).for_each(|&opener| site.cluster.send(opener, b"x"));
    site.cluster.wait_until(|cluster| {
        backends.iter().all(|&backend| {
            let flows = &cluster.get_endpoint(backend).unwrap().flows;
            assert!(flows.len() > FLOW_COUNT / 3);
            flows.iter().all(|flow| flow.received == b"x")
        })
    })
}

#[test]
fn slow_holder_does_not_delay_the_flows_of_another() {
    let (mut site, [slow, fast], openers) = open_flows();
    let slow_address = site.cluster.get_address(slow);
    (site.cluster.network).add_filter(FilterAction::Delay(SECOND * 15 / 100), move |datagram| {
        datagram.source == slow_address
    });
    let delay = measure_delivery(&mut site, &openers, &[fast]);
    assert!(delay < SECOND / 20, "delay = {delay} µs");
}

#[test]
fn queue_of_a_dead_candidate_drains_to_the_holders() {
    let (mut site, backends, openers) = open_flows();
    let candidate = site.cluster.add_backend(3);
    site.cluster.run_for(SECOND);
    // These give it a threshold and over half of its share, so that it is the first candidate of many earlier flows.
    for _ in 0..2 * FLOW_COUNT {
        site.cluster.run_for(100);
        let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.send(opener, b"x");
    }
    site.cluster.run_for(2 * SECOND);
    site.cluster.kill(candidate);
    let delay = measure_delivery(&mut site, &openers, &backends);
    // The lower bound is the silence after which a lookup bypasses a candidate.
    assert!(
        (SECOND / 5..SECOND / 2).contains(&delay),
        "delay = {delay} µs"
    );
}
