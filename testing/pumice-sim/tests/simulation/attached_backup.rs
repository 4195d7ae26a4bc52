//! With `attach_backup`, a gateway recovers a flow without a query.

use pumice_gateway::Event;
use pumice_sim::{Connection, SECOND, SERVICE, TestCluster};
use pumice_wire::{DEFAULT_PATH_MTU, Frame, get_datagram_limit};

use crate::fixtures::{
    clear_caches, count_frames, exchange_all, open_flows, open_inbound_flow, transfer_all,
};

fn count_queries(cluster: &TestCluster) -> u64 {
    cluster.sum_counters().get_event(Event::QuerySent)
}

fn count_backups(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| matches!(frame, Frame::Backup { .. }))
}

#[test]
fn first_segment_after_silence_needs_no_query_at_any_length() {
    for attach_backup in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.agent_config.attach_backup = attach_backup;
        let [gateway] = cluster.add_gateways();
        let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
        cluster.network.is_recording = true;
        let mut miss_count = 0;
        // The range spans the longest segments that fit beside a backup, with and without a trailer.
        for length in (1000..1100).chain([1, 5000]) {
            for (sender, receiver) in [(opener, acceptor), (acceptor, opener)] {
                cluster.run_for(2 * SECOND);
                clear_caches(&mut cluster, gateway);
                cluster.transfer(sender, receiver, &vec![7; length]);
                miss_count += 1;
            }
        }
        let expected_count = if attach_backup { 0 } else { miss_count };
        assert_eq!(count_queries(&cluster), expected_count);
        let lengths = (cluster.network.sent.iter()).map(|(_, datagram)| datagram.bytes.len());
        assert_eq!(lengths.max(), Some(get_datagram_limit(DEFAULT_PATH_MTU)));
    }
}

#[test]
fn packets_behind_attached_backups_pass_the_scheduler() {
    for is_push in [false, true] {
        let mut cluster = TestCluster::new();
        cluster.agent_config.attach_backup = true;
        cluster.gateway_config.initial_query_window = 64;
        let [gateway] = cluster.add_gateways();
        let device = open_inbound_flow(&mut cluster).opener.process;
        let connections = open_flows(&mut cluster, device, SERVICE, 100);
        cluster.run_for(2 * SECOND);
        clear_caches(&mut cluster, gateway);
        let pairs = connections.iter().map(|flow| match is_push {
            true => (flow.acceptor, flow.opener),
            false => (flow.opener, flow.acceptor),
        });
        transfer_all(&mut cluster, pairs.collect());
        // A turn starts a quarter of `initial_query_window`.
        let queued_count = cluster.sum_counters().get_event(Event::QueryQueued);
        assert_eq!((queued_count, count_queries(&cluster)), (100 - 16, 0));
    }
}

#[test]
fn only_a_retransmission_of_a_busy_flow_carries_the_backup() {
    let mut cluster = TestCluster::new();
    cluster.agent_config.attach_backup = true;
    cluster.is_emulating_devices = true;
    let [_, _] = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    cluster.network.is_recording = true;
    exchange_all(&mut cluster, &[connection]);
    assert_eq!(count_backups(&cluster), 0);

    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    cluster.transfer(connection.opener, connection.acceptor, b"request");
    assert_eq!(count_queries(&cluster), 0);
    let shared_count = count_frames(&cluster, |datagram, frame| {
        matches!(frame, Frame::Backup { .. }) && datagram.iter_packets().count() == 1
    });
    assert_eq!((count_backups(&cluster), shared_count), (1, 1));
}
