//! A gateway loses its paths to all backends, and keeps those to its peer and to plain clients.

use pumice_sim::{End, SECOND, SERVICE};

use crate::plain_site::Site;

/// Whether a request arrives within 2 s if it is sent `wait_seconds` after the cut. The router follows the rank.
fn is_request_prompt(wait_seconds: u64) -> bool {
    let mut site = Site::new();
    let holder = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let others = [2, 3].map(|id| site.cluster.add_backend(id));
    site.cluster.run_for(10 * SECOND);
    let gateway = site.gateways[0];
    for backend in others.into_iter().chain([holder]) {
        site.cluster.cut_link(backend, gateway);
        site.cluster.cut_link(gateway, backend);
    }
    let run_with_router = |site: &mut Site, seconds| {
        for _ in 0..seconds * 100 {
            let controller = &site.cluster.get_gateway(gateway).unwrap().controller;
            site.route_through(usize::from(controller.is_last_resort()));
            site.cluster.run_for(SECOND / 100);
        }
    };
    run_with_router(&mut site, wait_seconds);
    site.cluster.send(opener, b"request");
    run_with_router(&mut site, 2);
    let acceptor = End {
        process: holder,
        index: 0,
    };
    site.cluster.get_flow(acceptor).received == b"request"
}

#[test]
#[should_panic(expected = "the request took over 2 s")]
fn known_issue_plain_request_passes_a_cut_off_gateway_within_2_s() {
    assert!(is_request_prompt(10), "the control has failed");
    assert!(is_request_prompt(0), "the request took over 2 s");
}
