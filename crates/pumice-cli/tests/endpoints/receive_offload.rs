//! Generic receive offload (GRO) merges datagrams before a socket group steers them.

use std::os::fd::AsFd;
use std::process::Command;

use pumice_io::{
    ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket, bind_socket_group, wait_readable,
};
use pumice_testbed::{Namespace, TIMEOUT, check_requirements};
use pumice_wire::DatagramHeader;

const LANE_COUNT: usize = 4;
const RUN_LENGTH: usize = 2;
/// A hash of the source selects the socket that decides on GRO, and only half of them allow it.
const SENDER_COUNT: usize = 24;

#[test]
fn merged_datagrams_reach_the_worker_of_their_lane() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let (host, gateway) = (Namespace::create("host"), Namespace::create("gateway"));
    host.connect(
        "eth0",
        &["10.1.0.2/24", "fd01::2/64"],
        &gateway,
        "eth0",
        &["10.1.0.1/24", "fd01::1/64"],
    );
    // The link then carries single datagrams, and the receiver holds them for 5 ms to merge them.
    host.run("ethtool --features eth0 tso off tx-udp-segmentation off");
    gateway.enable_napi("eth0");
    let script = "echo 5000000 > /sys/class/net/eth0/gro_flush_timeout";
    let arguments = ["netns", "exec", gateway.get_name(), "sh", "-c", script];
    gateway
        .spawn(Command::new("ip").args(arguments))
        .wait_for_success();
    let create_payload = |index: usize| {
        let lane = (index / RUN_LENGTH % LANE_COUNT) as u8;
        [
            &DatagramHeader {
                lane,
                ..Default::default()
            }
            .to_bytes()[..],
            &[1; 100],
        ]
        .concat()
    };
    let payloads: Vec<_> = (0..LANE_COUNT * RUN_LENGTH).map(create_payload).collect();
    for addresses in [
        ["10.1.0.2:0", "10.1.0.1:7400"],
        ["[fd01::2]:0", "[fd01::1]:7400"],
    ] {
        let [source, destination] = addresses.map(|address| address.parse().unwrap());
        let group = gateway.call(|| bind_socket_group(destination, LANE_COUNT, 1 << 20).unwrap());
        for _ in 0..SENDER_COUNT {
            let sender = host.call(|| UdpSocket::bind(source, SocketOptions::default()).unwrap());
            let transmits = payloads.iter().map(|payload| Transmit {
                destination,
                payload,
                is_coalescible: true,
            });
            assert_eq!(SendBatch::new().send(&sender, transmits).dropped_count, 0);
        }

        let sockets: [_; LANE_COUNT] = std::array::from_fn(|lane| &group.workers[lane].outside);
        let (mut batch, mut message_count, mut datagram_count) = (ReceiveBatch::for_gro(8), 0, 0);
        while datagram_count < SENDER_COUNT * payloads.len() {
            assert!(
                wait_readable(sockets.map(AsFd::as_fd), Some(TIMEOUT))
                    .unwrap()
                    .contains(&true)
            );
            for (lane, socket) in sockets.into_iter().enumerate() {
                message_count += batch.receive(socket).unwrap();
                for (_, payload) in batch.iter() {
                    assert_eq!(payload, create_payload(lane * RUN_LENGTH));
                    datagram_count += 1;
                }
            }
        }
        assert!(message_count < datagram_count, "GRO merged no datagrams");
    }
}
