//! A device's own probes need an answer, although those for its NAT do not.

use super::*;

/// Kills the backend after `delay` seconds, and calls `tick` on the device's end each minute.
fn assert_timed_out(
    (mut cluster, connection): (TestCluster, Connection),
    delay: u64,
    tick: impl Fn(&mut TestCluster),
) {
    cluster.run_for(delay * SECOND);
    cluster.kill(connection.acceptor.process);
    for _ in 0..4 {
        cluster.run_for(60 * SECOND);
        if cluster.get_flow(connection.opener).error.is_none() {
            tick(&mut cluster);
        }
    }
    let error = cluster.get_flow(connection.opener).error;
    assert_eq!(error, Some(FlowError::TimedOut), "delay = {delay}");
}

fn open_flow() -> (TestCluster, Connection) {
    let (mut cluster, [_, _]) = create_cluster();
    cluster.network.is_recording = false;
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    (cluster, connection)
}

#[test]
fn blocked_writer_behind_a_nat_learns_that_its_peer_is_dead() {
    for delay in [70, 85, 100, 115] {
        let (mut cluster, connection) = open_flow();
        cluster.set_reading(connection.acceptor, false);
        cluster.send(connection.opener, &vec![7; 5 << 20]);
        assert_timed_out((cluster, connection), delay, |_| {});
    }
}

#[test]
fn keepalive_behind_a_nat_learns_that_its_peer_is_dead() {
    let (cluster, connection) = open_flow();
    assert_timed_out((cluster, connection), 70, |cluster| {
        cluster.update_flow(connection.opener, |stack, flow, now| {
            stack.send_keepalive(now, flow)
        });
    });
}
