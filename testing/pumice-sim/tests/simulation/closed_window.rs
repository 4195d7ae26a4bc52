//! A zero window that acknowledges nothing new, while data is in flight. It is either a late copy
//! from before the window opened, or the answer of a peer that has shrunk its window.

use pumice_agent::FlowError;
use pumice_sim::{Connection, Datagram, FilterAction, ProcessId, SECOND, TestCluster};

use crate::fixtures::{open_inbound_flow, transfer_all};

/// Also returns a datagram for the opener with a zero window that acknowledges all it has sent so far.
fn create_flow() -> (TestCluster, [ProcessId; 6], Connection, Datagram) {
    let mut cluster = TestCluster::new();
    let gateways = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let mut segment = cluster.craft_next_delivered(connection.opener);
    segment.header.window = 0;
    (cluster, gateways, connection, segment.build_datagram(&[]))
}

#[test]
fn late_zero_windows_do_not_delay_a_failover() {
    let stalls = [0, 1, 2, 3, 4].map(|survivor_index| {
        let (mut cluster, gateways, connection, zero_window) = create_flow();
        let current = cluster.find_gateway(connection.opener).unwrap();
        let mut others = gateways.into_iter().filter(|&id| id != current);
        let survivor = others.nth(survivor_index).unwrap();
        for gateway in gateways.into_iter().filter(|&id| id != survivor) {
            cluster.kill(gateway);
        }
        for index in 1..250 {
            cluster.inject(index * SECOND / 50, zero_window.clone());
        }
        transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)])
    });
    assert!(
        stalls.iter().all(|&stall| stall < SECOND),
        "stalls = {stalls:?} µs"
    );
}

#[test]
fn shrunken_window_keeps_its_flow_alive_at_a_low_rate() {
    let (mut cluster, _, connection, zero_window) = create_flow();
    let device = zero_window.destination;
    let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
        datagram.source == device && datagram.iter_packets().next().is_some()
    });
    let expected = [&cluster.get_flow(connection.acceptor).received[..], b"data"].concat();
    cluster.send(connection.opener, b"data");
    let (end, mut segment_count) = (cluster.now() + 300 * SECOND, 0);
    while cluster.now() < end {
        cluster.wait_until(|cluster| !cluster.network.held.is_empty());
        for segment in std::mem::take(&mut cluster.network.held) {
            let mut answer = zero_window.clone();
            answer.source = segment.destination;
            cluster.inject(1000, answer);
            segment_count += 1;
        }
    }
    assert!(segment_count < 2 * 300, "segment_count = {segment_count}");
    cluster.network.remove_rule(rule);
    cluster.wait_until(|cluster| cluster.get_flow(connection.acceptor).received == expected);
    assert_eq!(cluster.get_flow(connection.opener).error, None);
}

#[test]
fn unanswered_window_update_ends_no_idle_flow() {
    let (mut cluster, _, connection, zero_window) = create_flow();
    let Connection { opener, acceptor } = connection;
    cluster.set_reading(acceptor, false);
    // It fills most of the receive buffer, and all of it is acknowledged.
    cluster.send(
        opener,
        &vec![0; cluster.tcp_config.receive_buffer_bytes as usize * 3 / 4],
    );
    cluster.run_for(3 * SECOND);
    let device = zero_window.destination;
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == device
    });
    cluster.network.sent.clear();
    cluster.set_reading(acceptor, true);
    cluster.run_for(300 * SECOND);
    let is_for_device = |(_, datagram): &(_, Datagram)| {
        datagram.destination == device && datagram.iter_packets().next().is_some()
    };
    assert!(cluster.network.sent.iter().any(is_for_device));
    cluster.network.remove_rule(rule);
    assert_eq!(cluster.get_flow(acceptor).error, None);
    cluster.exchange(acceptor, opener);
}

/// Both ends have stopped reading and are blocked. The acceptor dies, and the opener reads again after
/// `read_delay`, so its window update precedes or follows its first unanswered window probe.
#[test]
fn window_update_does_not_postpone_the_timeout_of_a_window_probe() {
    for read_delay in [0, 30 * SECOND] {
        let (mut cluster, _, Connection { opener, acceptor }, _) = create_flow();
        for end in [opener, acceptor] {
            cluster.set_reading(end, false);
            cluster.send(end, &vec![7; 16 << 20]);
        }
        cluster.run_for(3 * SECOND);
        cluster.kill(acceptor.process);
        let killed_at = cluster.now();
        cluster.run_for(read_delay);
        cluster.set_reading(opener, true);
        // The next probe is due within 4 s, and `user_timeout` is 120 s.
        cluster.run_for(killed_at + 119 * SECOND - cluster.now());
        assert_eq!(cluster.get_flow(opener).error, None);
        cluster.run_for(6 * SECOND);
        assert_eq!(
            cluster.get_flow(opener).error,
            Some(FlowError::TimedOut),
            "read_delay = {read_delay} µs"
        );
    }
}
