//! A plain server that uses SYN cookies accepts a late copy of a flow's first bytes as a new connection,
//! unless it still has the first one.

use pumice_sim::{Connection, End, FilterAction, Micros, SECOND, TestCluster};

use crate::plain_site::Site;

/// A gateway that was paused for less than this delivers what it has queued.
const MAX_PAUSE: Micros = 2 * SECOND;

/// Opens a flow to the plain server and delivers a request, which is sent twice if `is_resent`.
fn deliver_request(is_resent: bool) -> (TestCluster, Connection) {
    let mut site = Site::new();
    let (host, server) = (site.cluster.add_backend(1), site.get_server_address());
    let mut cluster = site.cluster;
    cluster.run_for(5 * SECOND);
    let opener = cluster.start_connect(host, 0, server);
    cluster.run_for(SECOND / 10);
    let server_underlay = cluster.get_address(site.peer);
    let mut should_drop = is_resent;
    cluster.network.add_rule(move |datagram| {
        match datagram.destination == server_underlay && std::mem::take(&mut should_drop) {
            true => FilterAction::Drop,
            false => FilterAction::Pass,
        }
    });
    let acceptor = End {
        process: site.peer,
        index: 0,
    };
    cluster.transfer(opener, acceptor, b"request");
    (cluster, Connection { opener, acceptor })
}

/// Closes `connection` from its opener, and checks that both programs see that at once.
fn close_from_client(cluster: &mut TestCluster, Connection { opener, acceptor }: Connection) {
    cluster.shutdown(opener);
    cluster.run_for(SECOND / 100);
    assert!(cluster.get_flow(acceptor).has_reached_end);
    cluster.shutdown(acceptor);
    cluster.run_for(SECOND / 100);
    assert!(cluster.get_flow(opener).is_closed);
}

#[test]
fn server_keeps_a_closed_connection_only_if_its_request_was_resent() {
    for is_resent in [false, true] {
        let (mut cluster, connection) = deliver_request(is_resent);
        close_from_client(&mut cluster, connection);
        let delay = cluster.wait_until(|cluster| cluster.get_flow(connection.acceptor).is_closed);
        let expected = if is_resent {
            MAX_PAUSE..3 * SECOND
        } else {
            0..SECOND / 100
        };
        assert!(expected.contains(&delay), "{delay}");
    }
}

#[test]
#[should_panic(expected = "the server's FIN waited")]
fn known_issue_fin_of_a_plain_server_is_acknowledged_within_2_s_after_a_resent_request() {
    let (mut cluster, connection) = deliver_request(true);
    close_from_client(&mut cluster, connection);
    let delay = cluster.wait_until(|cluster| cluster.get_flow(connection.acceptor).is_closed);
    assert!(delay < 2 * SECOND, "the server's FIN waited {delay} us");
}

#[test]
fn server_keeps_an_aborted_connection_only_if_its_request_was_resent() {
    for is_resent in [false, true] {
        let (mut cluster, Connection { opener, acceptor }) = deliver_request(is_resent);
        cluster.update_flow(opener, |stack, flow, now| stack.abort(now, flow));
        // An aborted flow would answer this with another RST.
        cluster.send(acceptor, b"response");
        let delay = cluster.wait_until(|cluster| cluster.get_flow(acceptor).error.is_some());
        let expected = if is_resent {
            MAX_PAUSE..3 * SECOND
        } else {
            0..SECOND / 100
        };
        assert!(expected.contains(&delay), "{delay}");
    }
}

#[test]
fn delayed_reset_is_repeated() {
    let (mut cluster, Connection { opener, acceptor }) = deliver_request(true);
    cluster.run_for(SECOND / 10);
    let underlay = cluster.get_address(acceptor.process);
    let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == underlay
    });
    cluster.update_flow(opener, |stack, flow, now| stack.abort(now, flow));
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_flow(acceptor).error, None);
    cluster.network.remove_rule(loss);
    cluster.wait_for_error(acceptor);
}

#[test]
fn stopping_host_waits_for_its_delayed_ack_and_sends_it_when_it_leaves() {
    let (mut cluster, connection) = deliver_request(true);
    close_from_client(&mut cluster, connection);
    let host = connection.opener.process;
    let deadline = cluster.update_stack(host, |stack, now| {
        stack.reset_flows(now);
        stack.poll_reset_deadline(now)
    });
    assert!(deadline.is_some());
    cluster.update_stack(host, |stack, now| stack.leave(now));
    cluster.run_for(SECOND / 100);
    assert!(cluster.get_flow(connection.acceptor).is_closed);
}
