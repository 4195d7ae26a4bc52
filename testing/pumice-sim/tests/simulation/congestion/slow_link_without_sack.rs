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

/// Asserts that the downloads need at most four times the link's time for their payload alone.
fn assert_downloads_complete(flow_count: usize, length: usize, max_queue_delay: Micros) {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.add_gateways::<2>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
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
#[should_panic(expected = "downloads are incomplete")]
fn known_issue_forty_short_downloads_without_sack_complete_on_a_slow_link() {
    assert_downloads_complete(40, 15_000, 1000 * 1300 * BYTE_TIME);
}
