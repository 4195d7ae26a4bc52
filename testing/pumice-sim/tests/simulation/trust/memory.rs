//! Outside peers cannot make a backend's TCP buffers exceed `max_buffer_bytes`.

use pumice_sim::{Connection, FilterAction, SECOND, SERVICE};

use super::*;
use crate::fixtures::*;

const MAX_BUFFER_BYTES: usize = 4 << 20;
/// What each buffer may hold even when the budget is spent.
const MIN_BUFFER_BYTES: usize = 16 << 10;
const FLOW_COUNT: usize = 64;

fn get_buffer_bytes(cluster: &TestCluster, process: ProcessId) -> usize {
    cluster
        .get_endpoint(process)
        .unwrap()
        .stack
        .get_status()
        .buffer_bytes
}

/// Opens one ordinary flow and `FLOW_COUNT` others to a backend with `max_buffer_bytes`.
fn open_many_flows(max_buffer_bytes: usize) -> (TestCluster, Connection, Vec<Connection>) {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let device = cluster.add_device();
    cluster.agent_config.max_buffer_bytes = max_buffer_bytes;
    let ordinary = open_inbound_flow(&mut cluster);
    let connections = open_flows(&mut cluster, device, SERVICE, FLOW_COUNT);
    exchange_all(&mut cluster, &connections);
    (cluster, ordinary, connections)
}

#[test]
fn one_byte_at_the_end_of_the_window_allocates_no_window() {
    let (mut cluster, ordinary, connections) = open_many_flows(usize::MAX);
    for connection in connections {
        let mut segment = cluster.craft_next_sent(connection.opener);
        segment.header.sequence += 4_000_000;
        cluster.inject(0, segment.build_datagram(b"x"));
    }
    cluster.run_for(SECOND);
    assert_eq!(get_buffer_bytes(&cluster, ordinary.acceptor.process), 0);
}

#[test]
fn gaps_that_are_never_filled_stay_within_the_budget() {
    let (mut cluster, ordinary, connections) = open_many_flows(MAX_BUFFER_BYTES / 4);
    for connection in connections {
        let mut segment = cluster.craft_next_sent(connection.opener);
        for _ in 0..100 {
            segment.header.sequence += 1000;
            cluster.inject(0, segment.build_datagram(b"x"));
        }
    }
    cluster.run_for(SECOND);
    let buffer_bytes = get_buffer_bytes(&cluster, ordinary.acceptor.process);
    let expected = MAX_BUFFER_BYTES / 8..=MAX_BUFFER_BYTES / 4 + FLOW_COUNT * MIN_BUFFER_BYTES;
    assert!(expected.contains(&buffer_bytes), "{buffer_bytes}");
    cluster.transfer(ordinary.opener, ordinary.acceptor, &[7; 200_000]);
}

#[test]
fn unread_data_in_either_direction_stays_within_the_budget_and_is_delivered_later() {
    for is_upload in [true, false] {
        let (mut cluster, ordinary, connections) = open_many_flows(MAX_BUFFER_BYTES);
        cluster.network.is_recording = false;
        let backend = ordinary.acceptor.process;
        let bytes: Vec<u8> = (0..300_000).map(|index| (index % 251) as u8).collect();
        let pairs = connections.iter().map(|flow| match is_upload {
            true => (flow.opener, flow.acceptor),
            false => (flow.acceptor, flow.opener),
        });
        for (sender, receiver) in pairs.clone() {
            cluster.set_reading(receiver, false);
            cluster.send(sender, &bytes);
        }
        // For longer than user_timeout: a segment that does not fit is still answered.
        let (end, mut peak_bytes) = (cluster.now() + 200 * SECOND, 0);
        while cluster.run_step(end) {
            peak_bytes = peak_bytes.max(get_buffer_bytes(&cluster, backend));
        }
        let expected = MAX_BUFFER_BYTES / 2..=MAX_BUFFER_BYTES + FLOW_COUNT * MIN_BUFFER_BYTES;
        assert!(expected.contains(&peak_bytes), "{peak_bytes}");
        cluster.transfer(ordinary.opener, ordinary.acceptor, &bytes);
        cluster.transfer(ordinary.acceptor, ordinary.opener, &bytes);

        for (_, receiver) in pairs.clone() {
            cluster.set_reading(receiver, true);
        }
        for (_, receiver) in pairs {
            cluster.wait_until(|cluster| cluster.get_flow(receiver).received.ends_with(&bytes));
        }
        cluster.run_for(SECOND);
        assert_eq!(get_buffer_bytes(&cluster, backend), 0);
    }
}

/// Fills a buffer of `capacity` bytes. Linux would repeat the next segment only after up to 120 s.
fn check_truncated_segment(max_buffer_bytes: usize, capacity: usize) {
    let (mut cluster, flow, _) = open_many_flows(max_buffer_bytes);
    let start_length = cluster.get_flow(flow.acceptor).received.len();
    cluster.set_reading(flow.acceptor, false);
    let bytes: Vec<u8> = (0..300_000).map(|index| (index % 251) as u8).collect();
    cluster.send(flow.opener, &bytes);
    cluster.run_for(10 * SECOND);
    cluster.kill(flow.opener.process);
    cluster.run_for(SECOND);
    cluster.network.sent.clear();
    cluster.set_reading(flow.acceptor, true);
    cluster.run_for(SECOND);
    let mut packets =
        (cluster.network.sent.iter()).flat_map(|(_, datagram)| datagram.iter_packets());
    let timestamps = packets.next().unwrap().parse_header().unwrap().timestamps;
    assert_eq!(timestamps, None, "an echo of the kept segment");
    let received = &cluster.get_flow(flow.acceptor).received[start_length..];
    assert!((capacity..capacity + 2048).contains(&received.len()));
    assert!(received.len() > capacity, "the next segment is stored");
    assert!(bytes.starts_with(received));
    assert_eq!(get_buffer_bytes(&cluster, flow.acceptor.process), 0);
}

#[test]
fn segment_that_found_the_buffer_full_is_stored_at_the_next_read() {
    check_truncated_segment(1 << 20, 64 << 10);
}

#[test]
fn spent_budget_keeps_the_truncated_segment() {
    check_truncated_segment(0, MIN_BUFFER_BYTES);
}

#[test]
fn truncated_segment_and_two_full_buffers_stay_within_the_minimum_of_their_flow() {
    for is_upload_first in [true, false] {
        let (mut cluster, flow, _) = open_many_flows(0);
        let mut directions = [(flow.opener, flow.acceptor), (flow.acceptor, flow.opener)];
        directions.rotate_left(usize::from(!is_upload_first));
        for (sender, receiver) in directions {
            cluster.set_reading(receiver, false);
            cluster.send(sender, &vec![7; 5 << 20]);
            cluster.run_for(30 * SECOND);
        }
        let buffer_bytes = get_buffer_bytes(&cluster, flow.acceptor.process);
        let expected = MIN_BUFFER_BYTES * 3 / 2 + 1..=2 * MIN_BUFFER_BYTES;
        assert!(expected.contains(&buffer_bytes), "{buffer_bytes}");
    }
}

#[test]
fn lost_segment_is_repaired_although_the_receiver_has_no_memory_for_the_probes() {
    let (mut cluster, flow, _) = open_many_flows(0);
    cluster.transfer(flow.opener, flow.acceptor, &[7; 100_000]);
    // The first segment and its retransmissions are lost for a time, so the buffer fills behind it.
    let sequence = cluster.craft_next_sent(flow.opener).header.sequence;
    let loss = cluster
        .network
        .add_filter(FilterAction::Drop, move |datagram| {
            datagram.iter_packets().any(|packet| {
                !packet.payload.is_empty() && packet.parse_header().unwrap().sequence == sequence
            })
        });
    cluster.send(flow.opener, &[8; 100_000]);
    cluster.run_for(20 * SECOND);
    cluster.network.remove_rule(loss);
    let duration = cluster.wait_until(|cluster| {
        cluster
            .get_flow(flow.acceptor)
            .received
            .ends_with(&[8; 100_000])
    });
    assert!(duration < 5 * SECOND, "{duration}");
}

#[test]
fn write_takes_the_reported_length_although_other_flows_have_spent_the_budget_since() {
    let (mut cluster, ordinary, connections) = open_many_flows(MAX_BUFFER_BYTES);
    let length = cluster.update_flow(ordinary.acceptor, |stack, flow, _| {
        stack.poll_writable_length(flow)
    });
    let bytes = vec![0; length];
    let mut write_bytes =
        |end| cluster.update_flow(end, |stack, flow, _| stack.write(flow, &bytes).unwrap());
    let lengths: Vec<_> = connections
        .iter()
        .map(|flow| write_bytes(flow.acceptor))
        .collect();
    assert_eq!(
        (lengths[0], lengths[FLOW_COUNT - 1]),
        (length, MIN_BUFFER_BYTES)
    );
    assert_eq!(write_bytes(ordinary.acceptor), length);
}
