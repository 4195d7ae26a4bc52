//! Datagrams that wait for an unresolved neighbour stay charged to their socket's send buffer.

use std::net::{SocketAddr, UdpSocket};

use pumice_io::{SendBatch, Transmit, bind_socket_group};
use pumice_testbed::{Namespace, TIMEOUT, check_requirements};

/// The usual `net.core.wmem_max`, which limits a gateway without `CAP_NET_ADMIN`.
const BUFFER_BYTES: usize = 212_992;

#[test]
fn dead_neighbours_block_no_datagram_of_a_gateway_to_other_hosts() {
    if !check_requirements(&[]) {
        return;
    }
    let (gateway, live_host) = (Namespace::create("gateway"), Namespace::create("live"));
    gateway.connect(
        "eth0",
        &["10.1.1.1/24"],
        &live_host,
        "eth0",
        &["10.1.1.2/24"],
    );
    let bind_group = || bind_socket_group(([10, 1, 1, 1], 7400).into(), 1, BUFFER_BYTES);
    let group = gateway.call(bind_group).unwrap();
    let receiver = live_host.call(|| UdpSocket::bind("10.1.1.2:0")).unwrap();
    receiver.set_read_timeout(Some(TIMEOUT)).unwrap();
    let create_transmit = |destination| Transmit {
        destination,
        payload: &[7; 1000],
        is_coalescible: false,
    };
    let _namespace = gateway.enter();
    for host_number in 100..112 {
        let dead_address = SocketAddr::from(([10, 1, 1, host_number], 7400));
        let destinations = std::iter::repeat_n(dead_address, 300).chain(receiver.local_addr());
        let report = SendBatch::new().send(
            &group.workers[0].priority,
            destinations.map(create_transmit),
        );
        assert_eq!(report.dropped_count, 0, "{:?}", report.last_error);
        let (_, source) = receiver.recv_from(&mut [0; 1000]).unwrap();
        assert_eq!(source, group.heartbeats.local_address());
    }
    // The sockets that were added to the group receive nothing.
    let socket = &group.workers[0].outside;
    (0..20).for_each(|_| _ = receiver.send_to(&[0; 20], socket.local_address()).unwrap());
    let (mut batch, mut received_count) = (pumice_io::ReceiveBatch::for_gro(32), 0);
    pumice_testbed::wait_until("the worker's socket has every datagram", || {
        batch.receive(socket).unwrap();
        received_count += batch.iter().count();
        received_count == 20
    });
}
