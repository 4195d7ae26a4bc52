//! Two built-in TCP connections on a link that loses, repeats, reorders and edits segments.

use std::time::Duration;

use arbitrary::Arbitrary;
use pumice_tcp::{Config, Connection};
use pumice_wire::{Instant, SegmentHeader, SequenceNumber};

use crate::decode_steps;
use crate::tampering::SegmentEdit;

const MAX_IN_FLIGHT_COUNT: usize = 4096;

#[derive(Arbitrary, Debug)]
enum Step {
    Write(u16),
    Read(u16),
    /// Delivers the oldest segments in order.
    Deliver(u8),
    DeliverCopy(u8),
    Lose(u8),
    /// Does nothing unless the first byte of the input allows it.
    Edit(u8, SegmentEdit),
    Wait(u8),
    Resend,
    LimitMemory(u8),
    /// Does nothing unless the value is low, so that most connections last.
    Shutdown(u8),
}

struct Peer {
    connection: Connection,
    /// The segments on their way to this peer.
    in_flight: Vec<(SegmentHeader, Vec<u8>)>,
    written_length: usize,
    read_length: usize,
    max_capacity: usize,
}

fn get_stream_byte(offset: usize) -> u8 {
    (offset % 251) as u8
}

impl Peer {
    fn new(connection: Connection) -> Self {
        Self {
            connection,
            in_flight: Vec::new(),
            written_length: 0,
            read_length: 0,
            max_capacity: usize::MAX,
        }
    }

    fn deliver_segment(
        &mut self,
        config: &Config,
        now: Instant,
        (header, payload): (SegmentHeader, Vec<u8>),
    ) {
        self.connection
            .handle_segment_within(config, now, &header, &payload, self.max_capacity);
    }

    fn read_bytes(&mut self, config: &Config, length: usize, is_unedited: bool) {
        let mut buffer = vec![0; length];
        let count = self.connection.read(config, &mut buffer);
        let expected = (self.read_length..self.read_length + count).map(get_stream_byte);
        assert!(!is_unedited || expected.eq(buffer[..count].iter().copied()));
        self.read_length += count;
    }

    fn send_segments(&mut self, config: &Config, now: Instant, receiver: &mut Self) {
        while let Some(segment) = self.connection.poll_segment(config, now) {
            let size = segment.get_payload_length() + segment.header.get_option_length();
            assert!(size <= config.max_segment_size.into());
            if receiver.in_flight.len() < MAX_IN_FLIGHT_COUNT {
                receiver
                    .in_flight
                    .push((segment.header, segment.payload.concat()));
            }
        }
        let limit = 2 * (config.send_buffer_bytes + config.receive_buffer_bytes) as usize;
        assert!(self.connection.get_buffer_capacity() <= limit);
    }
}

/// Without edits, each end reads exactly what the other wrote, and all of it once the link heals.
pub fn run_connection_pair(input: &[u8]) {
    let Some((&[mode, sizes], input)) = input.split_first_chunk() else {
        return;
    };
    let is_unedited = mode & 1 == 0;
    let config = &Config {
        max_segment_size: [100, 1169][usize::from(mode >> 1 & 1)],
        send_buffer_bytes: 512 << (sizes & 7),
        receive_buffer_bytes: 512 << ((sizes >> 4) % 9),
        ..Config::default()
    };
    let mut now = Instant::ZERO;
    // Both sequence spaces wrap soon.
    let mut opener = Connection::connect(config, SequenceNumber(u32::MAX - 5000));
    let syn = opener
        .poll_segment(config, now)
        .expect("the first poll yields the SYN")
        .header;
    let mut peers = [
        opener,
        Connection::accept(config, SequenceNumber(u32::MAX / 2 - 5000), &syn),
    ]
    .map(Peer::new);
    peers[1].in_flight.push((syn, Vec::new()));

    for (is_opener, step) in decode_steps::<(bool, Step)>(input) {
        let [first, second] = &mut peers;
        let (peer, other) = if is_opener {
            (first, second)
        } else {
            (second, first)
        };
        let in_flight_count = peer.in_flight.len();
        let get_index = |index: u8| usize::from(index) % in_flight_count;
        match step {
            Step::Write(length) => {
                let offsets = peer.written_length..peer.written_length + usize::from(length);
                let bytes: Vec<u8> = offsets.map(get_stream_byte).collect();
                peer.written_length += peer.connection.write(config, &bytes).unwrap_or(0);
            }
            Step::Read(length) => peer.read_bytes(config, length.into(), is_unedited),
            Step::Deliver(count) => {
                let segments: Vec<_> = peer
                    .in_flight
                    .drain(..in_flight_count.min(count.into()))
                    .collect();
                segments
                    .into_iter()
                    .for_each(|segment| peer.deliver_segment(config, now, segment));
            }
            Step::DeliverCopy(index) if in_flight_count > 0 => {
                peer.deliver_segment(config, now, peer.in_flight[get_index(index)].clone());
            }
            Step::Lose(index) if in_flight_count > 0 => {
                drop(peer.in_flight.remove(get_index(index)))
            }
            Step::Edit(index, edit) if in_flight_count > 0 && !is_unedited => {
                let (mut header, mut payload) = peer.in_flight[get_index(index)].clone();
                edit.apply(&mut header, &mut payload);
                peer.deliver_segment(config, now, (header, payload));
            }
            Step::Wait(log2) => {
                now += Duration::from_micros(1 << (log2 % 24));
                peer.connection.handle_timeout(config, now);
            }
            Step::Resend => peer.connection.resend(now),
            Step::LimitMemory(log2) => peer.max_capacity = 2048 << (log2 % 8),
            Step::Shutdown(0..32) => peer.connection.shutdown(),
            _ => {}
        }
        peer.send_segments(config, now, other);
    }
    if is_unedited {
        finish_transfer(config, now, peers);
    }
}

fn finish_transfer(config: &Config, mut now: Instant, [mut peer, mut other]: [Peer; 2]) {
    for _ in 0..10_000 {
        if [&peer, &other]
            .iter()
            .all(|peer| peer.connection.is_at_end_of_stream())
        {
            assert_eq!(
                (peer.read_length, other.read_length),
                (other.written_length, peer.written_length)
            );
            return;
        }
        if peer.in_flight.is_empty() && other.in_flight.is_empty() {
            now += Duration::from_secs(1);
            // In the product, the agent repeats the opener's final ACK.
            peer.connection.request_ack();
        }
        for segment in std::mem::take(&mut peer.in_flight) {
            peer.deliver_segment(config, now, segment);
        }
        peer.connection.shutdown();
        peer.connection.handle_timeout(config, now);
        peer.read_bytes(config, peer.connection.get_readable_length(), true);
        peer.send_segments(config, now, &mut other);
        if other.in_flight.is_empty() && peer.in_flight.is_empty() {
            now += Duration::from_millis(100);
        }
        std::mem::swap(&mut peer, &mut other);
    }
    panic!(
        "the transfer stalled after {} and {} bytes",
        peer.read_length, other.read_length
    );
}
