//! No order of calls and no segment makes a connection panic, loop or exceed its limits.

use std::time::Duration;

use pumice_tcp::{Connection, State};
use pumice_wire::{Instant, SackBlock, SegmentHeader, SequenceNumber, TcpFlags};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::transfers::{draw_config, get_seed_count};

/// Mostly near `base`, so that segments pass the first checks, and sometimes half the space away.
fn draw_sequence(random: &mut ChaCha8Rng, base: SequenceNumber) -> SequenceNumber {
    match random.random_range(0..12) {
        0 => SequenceNumber(random.random()),
        1 => base + ((1 << 31) - 100) + random.random_range(0..200),
        2 | 3 => base - 3000 + random.random_range(0..6000),
        4..=6 => base - 4 + random.random_range(0..20),
        _ => base,
    }
}

fn draw_header(random: &mut ChaCha8Rng, sent_headers: &[SegmentHeader]) -> SegmentHeader {
    let recent = &sent_headers[sent_headers.len().saturating_sub(8)..];
    let draw_local = |random: &mut ChaCha8Rng| {
        let base = recent.choose(random).unwrap().sequence;
        draw_sequence(random, base)
    };
    SegmentHeader {
        sequence: draw_sequence(random, recent.last().unwrap().acknowledgment),
        acknowledgment: draw_local(random),
        flags: match random.random_range(0..100) {
            0 => TcpFlags::from_bits_truncate(random.random()),
            1..=4 => TcpFlags::SYN | TcpFlags::ACK,
            5..=7 => TcpFlags::FIN | TcpFlags::ACK,
            _ => TcpFlags::ACK,
        },
        window: *[0, 1, 700, u16::MAX].choose(random).unwrap(),
        max_segment_size: random
            .random_bool(0.8)
            .then(|| random.random_range(0..2000)),
        window_scale: random.random_bool(0.8).then(|| random.random_range(0..20)),
        sack_permitted: random.random_bool(0.8),
        sack_blocks: (0..random.random_range(0..=2))
            .map(|_| SackBlock {
                start: draw_local(random),
                end: draw_local(random),
            })
            .collect(),
        ..SegmentHeader::default()
    }
}

fn run_arbitrary_calls(seed: u64) -> State {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let config = draw_config(random);
    let initial_sequence = SequenceNumber(random.random());
    let mut sent_headers = vec![SegmentHeader {
        sequence: initial_sequence + 1,
        ..SegmentHeader::default()
    }];
    let mut connection = match random.random() {
        true => Connection::connect(&config, initial_sequence),
        false => Connection::accept(
            &config,
            initial_sequence,
            &draw_header(random, &sent_headers),
        ),
    };
    let mut now = Instant::ZERO;
    let mut buffer = [0; 5000];
    for _ in 0..1000 {
        let max_length = *[0, 5, buffer.len()].choose(random).unwrap();
        let length = random.random_range(0..=max_length);
        match random.random_range(0..2000) {
            0 => connection.abort(),
            1..5 => connection.shutdown(),
            5..50 => connection.resend(now),
            50..250 => drop(connection.write(&config, &buffer[..length])),
            250..400 => drop(connection.read(&config, &mut buffer[..length])),
            400..450 => connection.consume(&config, length),
            450..600 => {
                now += Duration::from_micros(1 << random.random_range(0..24));
                connection.handle_timeout(&config, now);
            }
            600..1100 => {
                let limit = sent_headers.len() + 20_000;
                while let Some(segment) = connection.poll_segment(&config, now) {
                    let size = segment.get_payload_length() + segment.header.get_option_length();
                    assert!(
                        size <= config.max_segment_size.into() && sent_headers.len() < limit,
                        "seed {seed}"
                    );
                    sent_headers.push(segment.header);
                }
                let is_waiting = connection.get_unacknowledged_length() > 0
                    && connection.get_state() != State::SynReceived;
                assert!(
                    !is_waiting || connection.get_deadline(&config).is_some(),
                    "seed {seed}: no timer"
                );
            }
            _ => drop(connection.handle_segment(
                &config,
                now,
                &draw_header(random, &sent_headers),
                &buffer[..length],
            )),
        }
        assert!(
            connection.get_readable_length() <= config.receive_buffer_bytes as usize,
            "seed {seed}"
        );
        let max_capacity = 2 * (config.send_buffer_bytes + config.receive_buffer_bytes) as usize;
        assert!(
            connection.get_buffer_capacity() <= max_capacity,
            "seed {seed}"
        );
    }
    connection.get_state()
}

#[test]
fn arbitrary_segments_and_calls_keep_the_limits() {
    let final_states: Vec<State> = (0..2 * get_seed_count()).map(run_arbitrary_calls).collect();
    for state in [
        State::Established,
        State::FinWait1,
        State::CloseWait,
        State::LastAck,
        State::Closed,
    ] {
        assert!(final_states.contains(&state), "no run ended in {state:?}");
    }
}
