//! Downloads over a slow link with a deep queue, to a peer that has neither SACK nor timestamps.

use pumice_sim::{
    Connection, CraftedSegment, Datagram, FilterAction, Micros, ProcessId, SECOND, SERVICE,
    TestCluster,
};
use pumice_wire::codec::Padding;
use pumice_wire::{Frame, MIN_OUTSIDE_OPEN_LENGTH};

/// 64 kbit/s.
const BYTE_TIME: Micros = 125;

/// Opens a flow from `device` whose SYN has neither option.
fn open_flow(cluster: &mut TestCluster, device: ProcessId) -> Connection {
    let address = cluster.get_address(device);
    let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
        let mut frames = datagram.iter_frames();
        datagram.source == address && frames.any(|frame| matches!(frame, Frame::Open { .. }))
    });
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.wait_until(|cluster| !cluster.network.held.is_empty());
    let datagram = cluster.network.held.remove(0);
    let packet = datagram.iter_packets().next().unwrap();
    let mut syn = CraftedSegment {
        source: datagram.source,
        destination: datagram.destination,
        tuple: packet.tuple,
        option: packet.get_session_option().unwrap(),
        header: packet.parse_header().unwrap(),
    };
    (syn.header.sack_permitted, syn.header.timestamps) = (false, None);
    let frame = Frame::Open {
        retransmission_count: 0,
        cookie: 0,
        padding: Padding(MIN_OUTSIDE_OPEN_LENGTH as u16),
        packet: &syn.build_packet(&[]),
    };
    cluster.inject(0, Datagram::from_frame(syn.source, syn.destination, frame));
    let connection = cluster.finish_connect(opener);
    cluster.network.remove_rule(rule);
    connection
}

/// Returns a cluster and its device.
fn start_cluster() -> (TestCluster, ProcessId) {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    (cluster, device)
}

/// Asserts that the downloads need at most four times the link's time for their payload alone.
fn assert_downloads_complete(flow_count: usize, length: usize, max_queue_delay: Micros) {
    let (mut cluster, device) = start_cluster();
    let flows = Vec::from_iter((0..flow_count).map(|_| open_flow(&mut cluster, device)));
    for flow in &flows {
        cluster.exchange(flow.opener, flow.acceptor);
    }
    let ip = cluster.get_address(device).ip();
    (cluster.network).limit_byte_rate(ip, BYTE_TIME, max_queue_delay);
    let expected_length = cluster.get_flow(flows[0].opener).received.len() + length;
    for flow in &flows {
        cluster.send(flow.acceptor, &vec![7; length]);
    }
    let max_duration = 4 * (flow_count * length) as u64 * BYTE_TIME;
    cluster.run_for(max_duration);
    let incomplete_count = (flows.iter())
        .filter(|flow| cluster.get_flow(flow.opener).received.len() != expected_length)
        .count();
    assert_eq!(
        incomplete_count, 0,
        "downloads are incomplete after {max_duration} µs"
    );
}

#[test]
fn downloads_without_sack_complete_on_a_slow_link() {
    assert_downloads_complete(10, 50_000, 12 * SECOND);
}

/// The queue is Linux's default of 1,000 full packets.
#[test]
fn forty_short_downloads_without_sack_complete_on_a_slow_link() {
    assert_downloads_complete(40, 15_000, 1000 * 1300 * BYTE_TIME);
}

#[test]
fn downloads_without_sack_complete_on_a_slow_link_whose_queue_overflows() {
    for (flow_count, queue_length) in [(20, 100), (30, 100), (30, 500), (40, 20), (40, 200)] {
        assert_downloads_complete(flow_count, 15_000, queue_length * 1300 * BYTE_TIME);
    }
}

#[test]
fn forty_short_downloads_complete_behind_a_queue_that_just_overflows() {
    for queue_length in [300, 400, 450, 500, 550, 600] {
        assert_downloads_complete(40, 15_000, queue_length * 1300 * BYTE_TIME);
    }
}

/// The first resend after an outage is often a loss probe, whose answer reports no gap. After a second
/// outage, that answer also resembles the evidence of a slow path.
#[test]
fn payload_without_sack_follows_the_first_resend_that_arrives_within_two_round_trips() {
    let mut probe_count = 0;
    for outage in (SECOND / 2..6 * SECOND).step_by(250_000) {
        let (mut cluster, device) = start_cluster();
        let flow = open_flow(&mut cluster, device);
        cluster.exchange(flow.opener, flow.acceptor);
        let address = cluster.get_address(device);
        let get_length = |cluster: &TestCluster| cluster.get_flow(flow.opener).received.len();
        for _ in 0..2 {
            let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
                datagram.destination == address
            });
            let expected_length = get_length(&cluster) + 1000;
            cluster.send(flow.acceptor, &[7; 1000]);
            cluster.run_for(outage);
            cluster.network.remove_rule(rule);
            let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
                datagram.destination == address && datagram.iter_packets().next().is_some()
            });
            cluster.wait_until(|cluster| !cluster.network.held.is_empty());
            cluster.network.remove_rule(rule);
            for datagram in std::mem::take(&mut cluster.network.held) {
                probe_count += usize::from(datagram.bytes.len() < 1000);
                cluster.inject(0, datagram);
            }
            let wait = cluster.wait_until(|cluster| get_length(cluster) == expected_length);
            let max_wait = 8 * cluster.network.latency;
            assert!(wait <= max_wait, "outage = {outage} µs, wait = {wait} µs");
            cluster.run_for(SECOND / 10);
        }
    }
    assert!(probe_count >= 10, "probe_count = {probe_count}");
}
