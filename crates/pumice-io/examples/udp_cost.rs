//! Measures the CPU cost of sending and receiving on loopback, in one thread without wake-ups.
//!
//! `cargo run --release -p pumice-io --example udp_cost`

use std::io;
use std::time::{Duration, Instant};

use pumice_io::{ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket, bind_socket_group};

const DATAGRAMS_PER_ROUND: usize = 64;
const ROUND_COUNT: usize = 1000;
const REPEAT_COUNT: usize = 3;

/// Name, payload bytes, datagrams for each system call, GSO, and the receiving socket.
type Case = (&'static str, usize, usize, bool, Receiver);

#[derive(Clone, Copy)]
enum Receiver {
    Plain,
    GroupUnbundled,
    GroupPriority,
}

const CASES: [Case; 9] = [
    ("one a call", 100, 1, false, Receiver::Plain),
    ("64 a call", 100, 64, false, Receiver::Plain),
    (
        "64 a call, steered",
        100,
        64,
        false,
        Receiver::GroupUnbundled,
    ),
    (
        "64 a call, GRO socket",
        100,
        64,
        false,
        Receiver::GroupPriority,
    ),
    ("GSO 8", 100, 8, true, Receiver::GroupUnbundled),
    ("GSO 8 and GRO", 100, 8, true, Receiver::GroupPriority),
    ("GSO 64 and GRO", 100, 64, true, Receiver::GroupPriority),
    ("64 a call", 1232, 64, false, Receiver::GroupUnbundled),
    ("GSO 32 and GRO", 1232, 32, true, Receiver::GroupPriority),
];

fn main() -> io::Result<()> {
    let mut results = vec![Vec::new(); CASES.len()];
    for _ in 0..REPEAT_COUNT {
        for (case, runs) in CASES.iter().zip(&mut results) {
            runs.push(measure_case(*case)?);
        }
    }
    println!("case, payload bytes: (send, receive) ns for each datagram, in each run");
    for ((name, payload_bytes, ..), runs) in CASES.iter().zip(results) {
        println!("{name}, {payload_bytes}: {runs:?}");
    }
    Ok(())
}

fn measure_case(
    (_, payload_bytes, call_size, is_coalescible, receiver): Case,
) -> io::Result<(u128, u128)> {
    let (loopback, options) = (([127, 0, 0, 1], 0).into(), SocketOptions::default());
    let sender = UdpSocket::bind(loopback, options)?;
    let plain_socket = UdpSocket::bind(loopback, options)?;
    let group = bind_socket_group(loopback, 4, options.buffer_bytes)?.workers;
    let mut payload = vec![0; payload_bytes];
    let (receiver, mut receive_batch) = match receiver {
        Receiver::Plain => (&plain_socket, ReceiveBatch::new(call_size, 2048)),
        Receiver::GroupUnbundled => {
            payload[1] = 0x04;
            (&group[0].unbundled, ReceiveBatch::new(call_size, 2048))
        }
        Receiver::GroupPriority => {
            payload[1] = 0x02;
            (&group[0].priority, ReceiveBatch::for_gro(call_size))
        }
    };
    let transmit = Transmit {
        destination: receiver.local_address(),
        payload: &payload,
        is_coalescible,
    };
    let mut send_batch = SendBatch::new();
    let (mut send_time, mut receive_time) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..ROUND_COUNT {
        let start = Instant::now();
        for _ in 0..DATAGRAMS_PER_ROUND / call_size {
            send_batch.send(&sender, std::iter::repeat_n(transmit, call_size));
        }
        let sent_at = Instant::now();
        let mut received_count = 0;
        while received_count < DATAGRAMS_PER_ROUND {
            receive_batch.receive(receiver)?;
            received_count += receive_batch.iter().count();
            if sent_at.elapsed() > Duration::from_secs(1) {
                return Err(io::Error::other("datagrams were lost on loopback"));
            }
        }
        send_time += sent_at - start;
        receive_time += sent_at.elapsed();
    }
    let datagram_count = (ROUND_COUNT * DATAGRAMS_PER_ROUND) as u128;
    Ok((
        send_time.as_nanos() / datagram_count,
        receive_time.as_nanos() / datagram_count,
    ))
}
