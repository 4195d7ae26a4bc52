//! Segments that arrive after the sequence numbers have wrapped.

use pumice_tcp::{Config, Events};
use pumice_wire::{SegmentHeader, Timestamps};

use crate::script::*;

const CHUNK_BYTES: u32 = 1 << 15;
const DAY_MILLIS: u64 = 24 * 3600 * 1000;

/// A peer with a millisecond clock, which echoes the last timestamp that it received.
struct Peer {
    script: Script,
    echo: u32,
}

impl Peer {
    fn new() -> Self {
        let mut peer = Self::in_syn_received();
        peer.script.receive_header(&peer.build_header(1, 1), b"");
        peer.script.expire_timer();
        peer.receive_segments();
        peer
    }

    fn in_syn_received() -> Self {
        let config = Config {
            max_segment_size: u16::MAX,
            ..Config::default()
        };
        let syn = SegmentHeader {
            timestamps: Some(Timestamps::default()),
            max_segment_size: Some(u16::MAX),
            ..build_syn(SYN)
        };
        let script = Script::in_syn_received(config, &syn);
        let mut peer = Self { script, echo: 0 };
        peer.receive_segments();
        peer
    }

    fn build_header(&self, sequence: u32, acknowledgment: u32) -> SegmentHeader {
        let value = self.script.now.as_millis() as u32;
        SegmentHeader {
            timestamps: Some(Timestamps {
                value,
                echo: self.echo,
            }),
            ..build_header(ACK, sequence, acknowledgment)
        }
    }

    fn receive_segments(&mut self) -> Option<Timestamps> {
        let timestamps = self.script.poll_headers().pop()?.0.timestamps.unwrap();
        self.echo = timestamps.value;
        Some(timestamps)
    }
}

#[test]
fn data_from_before_a_wrap_is_dropped_after_any_delay() {
    let mut peer = Peer::new();
    let stale_header = peer.build_header(1, 1);
    let chunk = [0; CHUNK_BYTES as usize];
    for offset in (0..=u32::MAX).step_by(chunk.len()) {
        let header = peer.build_header(offset + 1, 1);
        assert_eq!(
            peer.script.receive_header(&header, &chunk),
            Events::READABLE
        );
        peer.script
            .connection
            .consume(&peer.script.config, chunk.len());
        peer.receive_segments();
    }
    // The peer's clock wraps after 49.7 days.
    for _ in 0..60 {
        for header in [&stale_header, &build_header(ACK, 1, 1)] {
            assert_eq!(peer.script.receive_header(header, b"old"), Events::empty());
        }
        peer.script.advance(DAY_MILLIS);
    }
    peer.script.receive_header(&peer.build_header(1, 1), b"new");
    assert_eq!(peer.script.read_all(), b"new");
}

#[test]
fn ack_from_before_a_wrap_acknowledges_nothing() {
    let mut peer = Peer::new();
    let stale_header = peer.build_header(1, 101);
    for offset in (0..=u32::MAX).step_by(CHUNK_BYTES as usize) {
        peer.script.write(CHUNK_BYTES as usize);
        peer.receive_segments();
        let header = peer.build_header(1, offset.wrapping_add(CHUNK_BYTES + 1));
        peer.script.receive_header(&header, b"");
    }
    peer.script.write(100);
    peer.receive_segments();
    for header in [&stale_header, &build_header(ACK, 1, 101)] {
        assert_eq!(peer.script.receive_header(header, b""), Events::empty());
    }
    let events = peer.script.receive_header(&peer.build_header(1, 101), b"");
    assert!(events.contains(Events::ACKNOWLEDGED));
}

#[test]
fn clock_of_the_peer_is_echoed_after_any_idle_time() {
    let mut peer = Peer::new();
    for (sequence, idle_days) in (1..).zip([1, 25, 30, 49, 50, 365]) {
        peer.script.advance(idle_days * DAY_MILLIS);
        let header = peer.build_header(sequence, 1);
        assert_eq!(peer.script.receive_header(&header, b"x"), Events::READABLE);
        peer.script.expire_timer();
        assert_eq!(
            peer.receive_segments().unwrap().echo,
            header.timestamps.unwrap().value
        );
    }
}

#[test]
fn peer_that_has_not_seen_timestamps_in_the_syn_ack_sends_without_a_limit() {
    let mut script = Peer::in_syn_received().script;
    let chunk = [0; CHUNK_BYTES as usize];
    for offset in (0..3 << 30).step_by(chunk.len()) {
        let events = script.receive_header(&build_header(ACK, offset + 1, 1), &chunk);
        assert!(events.contains(Events::READABLE), "offset = {offset}");
        script.connection.consume(&script.config, chunk.len());
        script.poll_headers();
    }
}
