//! A connection in a named state whose peer is a script. Sequence numbers are relative to each
//! side's SYN, and the real ones wrap within the first segments.

use std::time::Duration;

use pumice_tcp::{Config, Connection, Events, State};
use pumice_wire::{Instant, SackBlock, SegmentHeader, SequenceNumber, TcpFlags};

pub const LOCAL_START: SequenceNumber = SequenceNumber(u32::MAX - 1500);
pub const PEER_START: SequenceNumber = SequenceNumber(u32::MAX - 2);
pub const RTT_MILLIS: u64 = 10;
pub const ACK: TcpFlags = TcpFlags::ACK;
pub const SYN: TcpFlags = TcpFlags::SYN;
pub const RST: TcpFlags = TcpFlags::RST;
pub const FIN_ACK: TcpFlags = TcpFlags::FIN.union(ACK);

/// Flags without PSH, relative sequence number, relative acknowledgment and payload length.
pub type Summary = (TcpFlags, u32, u32, usize);

pub struct Script {
    pub config: Config,
    pub connection: Connection,
    pub now: Instant,
}

pub fn build_config() -> Config {
    Config {
        max_segment_size: 1000,
        ..Config::default()
    }
}

pub fn build_header(flags: TcpFlags, sequence: u32, acknowledgment: u32) -> SegmentHeader {
    SegmentHeader {
        sequence: PEER_START + sequence,
        acknowledgment: LOCAL_START + acknowledgment,
        flags,
        window: u16::MAX,
        ..SegmentHeader::default()
    }
}

pub fn build_syn(flags: TcpFlags) -> SegmentHeader {
    SegmentHeader {
        max_segment_size: Some(1460),
        window_scale: Some(2),
        sack_permitted: true,
        ..build_header(flags, 0, 1)
    }
}

impl Script {
    pub fn in_syn_sent() -> Self {
        let config = build_config();
        Self {
            connection: Connection::connect(&config, LOCAL_START),
            config,
            now: Instant::ZERO,
        }
    }

    pub fn in_syn_received(config: Config, syn: &SegmentHeader) -> Self {
        Self {
            connection: Connection::accept(&config, LOCAL_START, syn),
            config,
            now: Instant::ZERO,
        }
    }

    pub fn in_established() -> Self {
        Self::in_established_with(build_config(), &build_syn(SYN))
    }

    /// An idle connection with one RTT sample of `RTT_MILLIS`.
    pub fn in_established_with(config: Config, syn: &SegmentHeader) -> Self {
        let mut script = Self::in_syn_received(config, syn);
        script.poll_headers();
        script.advance(RTT_MILLIS);
        script.receive(ACK, 1, 1, b"");
        script.expire_timer();
        script.expect(&[(ACK, 1, 1, 0)]);
        script.expect_state(State::Established);
        script
    }

    /// An established connection that has just sent `segment_count` full segments.
    pub fn with_flight(segment_count: usize) -> Self {
        let mut script = Self::in_established();
        script.write(segment_count * 1000);
        assert_eq!(script.poll_headers().len(), segment_count);
        script
    }

    pub fn advance(&mut self, millis: u64) {
        self.now += Duration::from_millis(millis);
    }

    /// Advances to the deadline, runs the timers, and returns the elapsed milliseconds.
    pub fn expire_timer(&mut self) -> u128 {
        let deadline = self
            .connection
            .get_deadline(&self.config)
            .expect("no timer is running");
        let elapsed = deadline - self.now;
        self.now = self.now.max(deadline);
        self.connection.handle_timeout(&self.config, self.now);
        elapsed.as_millis()
    }

    pub fn write(&mut self, length: usize) {
        assert_eq!(
            self.connection.write(&self.config, &vec![7; length]),
            Ok(length)
        );
    }

    pub fn read_all(&mut self) -> Vec<u8> {
        let mut buffer = vec![0; self.connection.get_readable_length() + 1];
        let length = self.connection.read(&self.config, &mut buffer);
        buffer.truncate(length);
        buffer
    }

    pub fn receive_header(&mut self, header: &SegmentHeader, payload: &[u8]) -> Events {
        self.connection
            .handle_segment(&self.config, self.now, header, payload)
    }

    pub fn receive(
        &mut self,
        flags: TcpFlags,
        sequence: u32,
        acknowledgment: u32,
        payload: &[u8],
    ) -> Events {
        self.receive_header(&build_header(flags, sequence, acknowledgment), payload)
    }

    pub fn receive_sack(&mut self, acknowledgment: u32, blocks: &[(u32, u32)]) -> Events {
        let mut header = build_header(ACK, 1, acknowledgment);
        header
            .sack_blocks
            .extend(blocks.iter().map(|&(start, end)| SackBlock {
                start: LOCAL_START + start,
                end: LOCAL_START + end,
            }));
        self.receive_header(&header, b"")
    }

    pub fn receive_window(&mut self, acknowledgment: u32, window: u16) {
        self.receive_header(
            &SegmentHeader {
                window,
                ..build_header(ACK, 1, acknowledgment)
            },
            b"",
        );
    }

    pub fn poll_headers(&mut self) -> Vec<(SegmentHeader, usize)> {
        std::iter::from_fn(|| {
            let segment = self.connection.poll_segment(&self.config, self.now)?;
            let length = segment.get_payload_length();
            Some((segment.header, length))
        })
        .collect()
    }

    /// The number of segments sent in each millisecond of one round trip.
    pub fn count_paced_segments(&mut self) -> [usize; RTT_MILLIS as usize] {
        std::array::from_fn(|_| {
            let count = self.poll_headers().len();
            self.advance(1);
            count
        })
    }

    /// The relative SACK blocks of each segment that is due.
    pub fn poll_sack_blocks(&mut self) -> Vec<Vec<(u32, u32)>> {
        let to_relative = |block: &SackBlock| (block.start - PEER_START, block.end - PEER_START);
        self.poll_headers()
            .iter()
            .map(|(header, _)| header.sack_blocks.iter().map(to_relative).collect())
            .collect()
    }

    /// Asserts that exactly the `expected` segments are due. Without ACK, the acknowledgment is 0.
    #[track_caller]
    pub fn expect(&mut self, expected: &[Summary]) {
        let summarize = |(header, length): (SegmentHeader, usize)| {
            let acknowledgment = if header.flags.contains(ACK) {
                header.acknowledgment - PEER_START
            } else {
                0
            };
            (
                header.flags - TcpFlags::PSH,
                header.sequence - LOCAL_START,
                acknowledgment,
                length,
            )
        };
        let actual: Vec<Summary> = self.poll_headers().into_iter().map(summarize).collect();
        assert_eq!(actual, expected);
    }

    /// Asserts that exactly the full segments with these zero-based indexes are due.
    #[track_caller]
    pub fn expect_data(&mut self, indexes: impl IntoIterator<Item = u32>) {
        let expected: Vec<Summary> = indexes
            .into_iter()
            .map(|index| (ACK, 1 + 1000 * index, 1, 1000))
            .collect();
        self.expect(&expected);
    }

    #[track_caller]
    pub fn expect_state(&self, expected: State) {
        assert_eq!(self.connection.get_state(), expected);
    }

    #[track_caller]
    pub fn expect_idle(&mut self) {
        self.expect(&[]);
        assert_eq!(self.connection.get_deadline(&self.config), None);
        assert_eq!(self.connection.get_buffer_capacity(), 0);
    }
}
