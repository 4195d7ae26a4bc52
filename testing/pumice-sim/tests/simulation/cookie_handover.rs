//! A plain client whose SYN cookie has established it with a backend whose server refuses it.

use pumice_sim::{BACKEND_PORT, End, FilterAction, SECOND, SERVICE};
use pumice_wire::Frame;

use crate::plain_site::Site;

/// Lets `refusal_count` of two backends refuse a client that sends nothing, with `action` for each frame
/// of the handover. Returns whether the client is reset, and how many flows the backends were offered.
fn refuse_client(refusal_count: usize, action: FilterAction) -> (bool, usize) {
    let mut site = Site::new();
    site.cluster.agent_config.max_unvalidated_count = 0;
    let backends = [1, 2].map(|id| site.cluster.add_backend(id));
    site.cluster.wait_until_ready();
    // Gateways that have just started reset no plain flow.
    site.cluster.run_for(125 * SECOND);
    let cluster = &mut site.cluster;
    for backend in backends {
        cluster.update_stack(backend, |stack, _| {
            stack.set_deferred_port(BACKEND_PORT, true)
        });
    }
    cluster.network.add_filter(action, |sent| {
        (sent.iter_frames())
            .any(|frame| matches!(frame, Frame::CookieReject { .. } | Frame::CookieSyn { .. }))
    });
    let opener = cluster.start_connect(site.peer, 0, SERVICE);
    let mut offered = Vec::new();
    for _ in 0..50 {
        cluster.run_for(SECOND / 10);
        for process in backends {
            for index in 0..cluster.get_endpoint(process).unwrap().flows.len() {
                if !offered.contains(&(process, index)) {
                    offered.push((process, index));
                    let is_refused = offered.len() <= refusal_count;
                    cluster.update_flow(
                        End { process, index },
                        |stack, flow, now| match is_refused {
                            true => stack.abort(now, flow),
                            false => stack.admit(flow),
                        },
                    );
                }
            }
        }
    }
    (cluster.get_flow(opener).error.is_some(), offered.len())
}

#[test]
fn copies_of_a_handover_give_a_client_with_a_cookie_one_holder() {
    assert_eq!(refuse_client(1, FilterAction::Duplicate), (false, 2));
}

#[test]
fn client_with_a_cookie_is_reset_if_no_backend_takes_it() {
    assert_eq!(refuse_client(2, FilterAction::Pass), (true, 2));
    // An older gateway skips the frame.
    assert_eq!(refuse_client(1, FilterAction::Drop), (true, 1));
}
