//! Exercises the system calls on loopback sockets and child processes.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::time::Duration;

use pumice_io::*;
use pumice_wire::{
    DatagramToken, HEARTBEAT_FRAME_TYPE, LIST_REQUEST_FRAME_TYPE, OPEN_FRAME_TYPE,
    PACKET_FRAME_TYPE, PROBE_FRAME_TYPE,
};

const TIMEOUT: Option<Duration> = Some(Duration::from_secs(20));
const LOOPBACK: &str = "127.0.0.1:0";

fn bind_socket(address: &str, enable_gro: bool) -> std::io::Result<UdpSocket> {
    let options = SocketOptions {
        enable_gro,
        ..Default::default()
    };
    UdpSocket::bind(address.parse().unwrap(), options)
}

fn send_all(socket: &UdpSocket, destination: SocketAddr, payloads: &[Vec<u8>]) {
    let transmits = payloads.iter().map(|payload| Transmit {
        destination,
        payload,
        is_coalescible: true,
    });
    let report = SendBatch::new().send(socket, transmits);
    assert_eq!(report.sent_count, payloads.len(), "{report:?}");
}

/// Returns the payloads, which must come from `sender`, and the number of messages that held them.
fn receive_all(socket: &UdpSocket, sender: &UdpSocket, count: usize) -> (Vec<Vec<u8>>, usize) {
    let mut batch = ReceiveBatch::for_gro(8);
    let (mut payloads, mut message_count) = (Vec::new(), 0);
    while payloads.len() < count {
        assert_eq!(wait_readable([socket.as_fd()], TIMEOUT).unwrap(), [true]);
        message_count += batch.receive(socket).unwrap();
        for (source, payload) in batch.iter_mut() {
            assert_eq!(source, sender.local_address());
            payloads.push(payload.to_vec());
        }
    }
    (payloads, message_count)
}

#[test]
fn coalesced_datagrams_keep_their_boundaries() {
    let lengths = [vec![100; 70], vec![40, 100, 200, 3, 3, 200]].concat();
    let payloads: Vec<Vec<u8>> = (lengths.iter().zip(0u8..))
        .map(|(&length, index)| {
            (0..length)
                .map(|offset| {
                    if offset <= pumice_wire::HEADER_LENGTH {
                        1
                    } else {
                        index
                    }
                })
                .collect()
        })
        .collect();
    for (address, enable_gro, expected_message_count) in [
        (LOOPBACK, false, 76),
        (LOOPBACK, true, 7),
        ("[::1]:0", true, 7),
    ] {
        let Ok(sender) = bind_socket(address, false) else {
            assert_ne!(address, LOOPBACK);
            eprintln!("skipped {address}: this host has no IPv6 loopback");
            continue;
        };
        let receiver = bind_socket(address, enable_gro).unwrap();
        send_all(&sender, receiver.local_address(), &payloads);
        let received = receive_all(&receiver, &sender, payloads.len());
        assert_eq!(received, (payloads.clone(), expected_message_count));
    }
}

#[test]
fn failing_destination_does_not_lose_the_rest_of_the_batch() {
    let socket = bind_socket(LOOPBACK, false).unwrap();
    // The kernel refuses port 0, in runs and in single datagrams.
    let transmits = (0..1200).map(|index| Transmit {
        destination: match index % 24 {
            23 => socket.local_address(),
            _ => LOOPBACK.parse().unwrap(),
        },
        payload: b"payload",
        is_coalescible: index % 6 < 4,
    });
    let report = SendBatch::new().send(&socket, transmits);
    assert_eq!((report.sent_count, report.dropped_count), (50, 1150));
    assert_eq!(report.last_error.unwrap().kind(), ErrorKind::InvalidInput);
    assert_eq!(receive_all(&socket, &socket, 50).0.len(), 50);
}

#[test]
fn oversized_and_empty_datagrams_are_skipped() {
    let socket = bind_socket(LOOPBACK, false).unwrap();
    send_all(
        &socket,
        socket.local_address(),
        &[vec![1; 17], vec![], vec![2; 16]],
    );
    let mut batch = ReceiveBatch::new(1, 16);
    let mut payloads = Vec::new();
    for _ in 0..3 {
        wait_readable([socket.as_fd()], TIMEOUT).unwrap();
        assert_eq!(batch.receive(&socket).unwrap(), 1);
        payloads.extend(batch.iter().map(|(_, payload)| payload.to_vec()));
    }
    assert_eq!((payloads, batch.truncated_count()), (vec![vec![2; 16]], 1));
    assert_eq!(batch.receive(&socket).unwrap(), 0);
    assert_eq!(batch.iter().count(), 0);
}

#[test]
fn full_receive_queue_is_reported() {
    let options = SocketOptions {
        buffer_bytes: 4096,
        enable_gro: false,
    };
    let receiver = UdpSocket::bind(LOOPBACK.parse().unwrap(), options).unwrap();
    let sender = bind_socket(LOOPBACK, false).unwrap();
    send_all(&sender, receiver.local_address(), &vec![vec![0; 100]; 64]);
    wait_readable([receiver.as_fd()], TIMEOUT).unwrap();
    let status = receiver.get_receive_queue_status().unwrap();
    assert_eq!(status.capacity_bytes, 8192);
    assert!(
        status.queued_bytes > 0 && status.dropped_count > 0,
        "{status:?}"
    );
}

const TOKENS: [u32; 2] = [0x1234_5678, 0xfedc_ba98];

fn bind_group(worker_count: usize) -> SocketGroup {
    let group = bind_socket_group(LOOPBACK.parse().unwrap(), worker_count, 1 << 20).unwrap();
    (group
        .steering
        .set_priority_tokens(TOKENS.map(DatagramToken)))
    .unwrap();
    group
}

fn create_payload(flags: u8, lane: u8, token: u32, frames: &[u8]) -> Vec<u8> {
    [&[3, flags, lane, 0], &token.to_be_bytes(), frames].concat()
}

#[test]
fn group_gives_priority_only_to_its_current_tokens() {
    let group = bind_socket_group(LOOPBACK.parse().unwrap(), 2, 1 << 20).unwrap();
    let (sender, sockets) = (bind_socket(LOOPBACK, false).unwrap(), &group.workers[1]);
    for accepted_tokens in [None, Some(TOKENS), Some([TOKENS[1]; 2])] {
        if let Some(tokens) = accepted_tokens {
            (group
                .steering
                .set_priority_tokens(tokens.map(DatagramToken)))
            .unwrap();
        }
        for token in [0, TOKENS[0], TOKENS[1], TOKENS[1] ^ 1] {
            let has_priority = accepted_tokens.is_some_and(|tokens| tokens.contains(&token));
            for (frame_type, priority_socket) in [
                (PACKET_FRAME_TYPE, &sockets.priority),
                (HEARTBEAT_FRAME_TYPE, &group.heartbeats),
            ] {
                let payloads = vec![create_payload(0x03, 1, token, &[frame_type, 0, 0])];
                let socket = if has_priority {
                    priority_socket
                } else {
                    &sockets.outside
                };
                send_all(&sender, socket.local_address(), &payloads);
                assert_eq!(receive_all(socket, &sender, 1).0, payloads);
            }
        }
    }
}

#[test]
fn group_steers_by_lane_and_flags() {
    let (group, sender) = (bind_group(3).workers, bind_socket(LOOPBACK, false).unwrap());
    let mut cases = vec![(vec![1], &group[0].outside)];
    for lane in [0, 1, 2, 3, 4, 254] {
        let sockets = &group[usize::from(lane % 3)];
        for flags in [0x00, 0x02, 0x04, 0xf9, 0xfb, 0xfd, 0xff] {
            let socket = [&sockets.outside, &sockets.unbundled][usize::from(flags & 4 != 0)];
            cases.push((create_payload(flags, lane, 0, &[1]), socket));
            cases.push((
                create_payload(flags, lane, TOKENS[0], &[1]),
                &sockets.priority,
            ));
        }
    }
    for (payload, socket) in cases {
        let payloads = vec![payload];
        send_all(&sender, socket.local_address(), &payloads);
        assert_eq!(receive_all(socket, &sender, 1).0, payloads);
    }
}

#[test]
fn group_separates_the_datagrams_that_hold_only_a_syn_or_a_probe() {
    let group = bind_group(2).workers;
    let (sender, sockets) = (bind_socket(LOOPBACK, false).unwrap(), &group[1]);
    let (open, packet) = (OPEN_FRAME_TYPE, PACKET_FRAME_TYPE);
    for (flags, token, frames, socket) in [
        (0, 0, &[open, 0, 2, 7, 7][..], &sockets.opening),
        (0, 0, &[open, 0, 1, 7, packet, 0, 1, 7], &sockets.outside),
        (0, 0, &[packet, 0, 2, 7, 7], &sockets.outside),
        (0, 0, &[open, 0], &group[0].outside),
        (2, TOKENS[0], &[open, 0, 1, 7, 9, 9], &sockets.priority),
        (4, 0, &[open, 0, 2, 7, 7], &sockets.opening),
        (0, 0, &[PROBE_FRAME_TYPE, 0, 2, 7, 7], &sockets.probing),
        (
            4,
            0,
            &[LIST_REQUEST_FRAME_TYPE, 0, 2, 7, 7],
            &sockets.probing,
        ),
        (0, 0, &[PROBE_FRAME_TYPE, 0, 1, 7, 7], &sockets.outside),
    ] {
        let payloads = vec![create_payload(flags, 1, token, frames)];
        send_all(&sender, socket.local_address(), &payloads);
        assert_eq!(receive_all(socket, &sender, 1).0, payloads);
    }
    // A run is steered as one datagram, so the sender must not mix the two kinds.
    let payloads =
        [open, open, packet].map(|frame_type| create_payload(4, 1, 0, &[frame_type, 0, 1, 7]));
    send_all(&sender, sockets.opening.local_address(), &payloads);
    assert_eq!(receive_all(&sockets.opening, &sender, 2).0, payloads[..2]);
    assert_eq!(receive_all(&sockets.unbundled, &sender, 1).0, payloads[2..]);
}

#[test]
fn group_merges_a_run_unless_it_is_unbundled() {
    let (group, sender) = (bind_group(1).workers, bind_socket(LOOPBACK, false).unwrap());
    for (socket, flags, token, expected_message_count) in [
        (&group[0].outside, 0, 0, 1),
        (&group[0].priority, 2, TOKENS[0], 1),
        (&group[0].unbundled, 4, 0, 8),
    ] {
        let payloads = vec![create_payload(flags, 0, token, &[1]); 8];
        send_all(&sender, socket.local_address(), &payloads);
        assert_eq!(
            receive_all(socket, &sender, 8),
            (payloads, expected_message_count)
        );
    }
}

#[test]
fn second_group_cannot_join_the_first() {
    let group = bind_socket_group(LOOPBACK.parse().unwrap(), 2, 1 << 20)
        .unwrap()
        .workers;
    let error = bind_socket_group(group[0].outside.local_address(), 2, 1 << 20).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AddrInUse);
}

#[test]
fn poller_reports_waker_until_reset_and_honours_timeout() {
    let waker = Waker::new().unwrap();
    let mut poller = Poller::new().unwrap();
    poller.register(&waker, 7).unwrap();
    for _ in 0..2 {
        std::thread::scope(|scope| {
            scope.spawn(|| waker.wake());
            assert!(poller.wait(TIMEOUT).unwrap().eq([7]));
        });
        assert!(poller.wait(Some(Duration::ZERO)).unwrap().eq([7]));
        waker.reset();
        let (start, timeout) = (read_clock(), Duration::from_micros(300));
        assert_eq!(poller.wait(Some(timeout)).unwrap().count(), 0);
        assert!(read_clock() - start >= timeout);
    }
}

#[test]
fn child_ends_by_signal_or_with_its_parent_thread() {
    let spawn_child = || {
        kill_on_parent_exit(Command::new("sleep").arg("20"))
            .spawn()
            .unwrap()
    };
    let mut child = spawn_child();
    send_signal(&mut child, Signal::TERM).unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGTERM));
    let mut orphan = std::thread::spawn(spawn_child).join().unwrap();
    assert_eq!(orphan.wait().unwrap().signal(), Some(libc::SIGKILL));
}

#[test]
fn child_has_stopped_when_its_stop_signal_returns() {
    let mut child = (kill_on_parent_exit(Command::new("sleep").arg("20")).spawn()).unwrap();
    let status_path = format!("/proc/{}/status", child.id());
    for _ in 0..100 {
        // The second signal finds the child stopped.
        for _ in 0..2 {
            send_signal(&mut child, Signal::STOP).unwrap();
            let status = std::fs::read_to_string(&status_path).unwrap();
            assert!(status.contains("State:\tT"), "{status}");
        }
        send_signal(&mut child, Signal::CONT).unwrap();
    }
    send_signal(&mut child, Signal::KILL).unwrap();
    send_signal(&mut child, Signal::STOP).unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
}

#[test]
fn resource_usage_covers_touched_memory() {
    const BUFFER_BYTES: usize = 32 << 20;
    let before = get_resource_usage();
    let _buffer = std::hint::black_box(vec![1u8; BUFFER_BYTES]);
    let after = get_resource_usage();
    assert!(
        after.peak_resident_bytes >= BUFFER_BYTES as u64,
        "{after:?}"
    );
    assert!(after.cpu_time > before.cpu_time);
}
