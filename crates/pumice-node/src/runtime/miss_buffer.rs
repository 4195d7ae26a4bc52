//! Holds the misses that a worker has no time for yet, as raw datagrams in order of arrival.
//!
//! The worker's own queue is for slow holders and links. When the worker's core is the limit, that
//! queue's tables outgrow the processor's caches and multiply the cost of a recovery, whereas this
//! buffer is written and read once, sequentially. `journal/miss-path.md` has the figures.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashSet;
use pumice_wire::{Datagram, Frame, Instant, Packet, SessionId};

/// After this long a miss enters the worker's queue regardless, so that its sender is told to wait.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// About 300,000 small packets. Further misses go to the worker's queue.
const MAX_BYTES: usize = 48 << 20;
/// The datagrams whose cache entries are prefetched together.
const CHUNK_LENGTH: usize = 64;

#[derive(Default)]
pub(super) struct MissBuffer {
    chunks: VecDeque<Chunk>,
    /// A keyed hash of each buffered segment, without its timestamps.
    fingerprints: HashSet<u64>,
    used_bytes: usize,
    pub duplicate_count: u64,
}

/// Consecutive datagrams.
pub(super) struct Chunk {
    created_at: Instant,
    /// The source, the fingerprint and the range in `bytes` of each.
    entries: Vec<(SocketAddr, u64, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Chunk {
    pub fn iter(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        (self.entries.iter()).map(|(source, _, range)| (*source, &self.bytes[range.clone()]))
    }
}

impl MissBuffer {
    pub fn get_datagram_count(&self) -> usize {
        self.fingerprints.len()
    }

    /// Takes `bytes` if it is one packet whose session is not `is_cached`, and returns whether it
    /// did. A retransmission of a buffered segment is taken and dropped.
    pub fn try_push(
        &mut self,
        now: Instant,
        source: SocketAddr,
        bytes: &[u8],
        is_cached: impl FnOnce(SessionId) -> bool,
    ) -> bool {
        let Some((session_id, fingerprint)) = self.identify_segment(source, bytes) else {
            return false;
        };
        if self.used_bytes + bytes.len() > MAX_BYTES || is_cached(session_id) {
            return false;
        }
        if !self.fingerprints.insert(fingerprint) {
            self.duplicate_count += 1;
            return true;
        }
        let mut chunk = (self
            .chunks
            .pop_back_if(|chunk| chunk.entries.len() < CHUNK_LENGTH))
        .unwrap_or_else(|| Chunk {
            created_at: now,
            entries: Vec::with_capacity(CHUNK_LENGTH),
            bytes: Vec::new(),
        });
        let start = chunk.bytes.len();
        chunk.bytes.extend_from_slice(bytes);
        chunk
            .entries
            .push((source, fingerprint, start..chunk.bytes.len()));
        self.chunks.push_back(chunk);
        self.used_bytes += bytes.len();
        true
    }

    /// The oldest datagrams, if the worker `has_time` or they have waited too long.
    pub fn pop_chunk(&mut self, now: Instant, has_time: bool) -> Option<Chunk> {
        let chunk =
            (self.chunks).pop_front_if(|chunk| has_time || now - chunk.created_at >= MAX_WAIT)?;
        self.used_bytes -= chunk.bytes.len();
        for (_, fingerprint, _) in &chunk.entries {
            self.fingerprints.remove(fingerprint);
        }
        if self.chunks.is_empty() {
            self.fingerprints.shrink_to(CHUNK_LENGTH);
        }
        Some(chunk)
    }

    fn identify_segment(&self, source: SocketAddr, bytes: &[u8]) -> Option<(SessionId, u64)> {
        let mut frames = Datagram::parse(bytes).ok()?.iter_frames();
        let (Some(Ok(Frame::Packet { packet })), None) = (frames.next(), frames.next()) else {
            return None;
        };
        let packet = Packet::parse(packet).ok()?;
        let (session_id, header) = (
            packet.get_session_option().ok()?.session_id,
            packet.parse_header().ok()?,
        );
        let segment = (
            header.sequence.0,
            header.acknowledgment.0,
            header.flags.bits(),
            header.window,
            packet.payload.len(),
        );
        Some((
            session_id,
            self.fingerprints
                .hasher()
                .hash_one((source, session_id, segment)),
        ))
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::codec::Field;
    use pumice_wire::{
        DatagramHeader, EndpointId, PACKET_FRAME_TYPE, PacketBuilder, SegmentHeader,
        SequenceNumber, SessionOption, Tuple,
    };

    use super::*;

    const SOURCE: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    fn encode_datagram(sequence: u32, payload: &[u8]) -> Vec<u8> {
        let builder = PacketBuilder {
            tuple: Tuple {
                source: SOURCE.into(),
                destination: SOURCE.into(),
            },
            session: Some(SessionOption {
                endpoint_id: EndpointId(1),
                session_id: SessionId(2),
            }),
            header: &SegmentHeader {
                sequence: SequenceNumber(sequence),
                ..SegmentHeader::default()
            },
            payload: [payload, &[]],
        };
        let mut bytes = vec![0; 7 + builder.get_length()];
        let output = &mut bytes.as_mut_slice();
        (
            DatagramHeader::default().to_bytes(),
            (PACKET_FRAME_TYPE, builder.get_length() as u16),
        )
            .write(output);
        builder.write(output);
        bytes
    }

    #[test]
    fn misses_leave_in_order_and_once_and_can_be_repeated_afterwards() {
        let (mut buffer, now) = (MissBuffer::default(), Instant::ZERO);
        let datagrams: Vec<_> = (0..200)
            .map(|sequence| encode_datagram(sequence, b"data"))
            .collect();
        for round in 1..=2 {
            for bytes in datagrams.iter().chain(&datagrams) {
                assert!(buffer.try_push(now, SOURCE, bytes, |_| false));
            }
            let chunks: Vec<_> = std::iter::from_fn(|| buffer.pop_chunk(now, true)).collect();
            assert!(
                chunks
                    .iter()
                    .flat_map(Chunk::iter)
                    .eq(datagrams.iter().map(|bytes| (SOURCE, &bytes[..])))
            );
            assert_eq!(
                (buffer.get_datagram_count(), buffer.duplicate_count),
                (0, 200 * round)
            );
        }
    }

    #[test]
    fn hits_and_bundles_are_not_buffered() {
        let (mut buffer, bytes) = (MissBuffer::default(), encode_datagram(1, b"data"));
        assert!(!buffer.try_push(Instant::ZERO, SOURCE, &bytes, |_| true));
        assert!(!buffer.try_push(
            Instant::ZERO,
            SOURCE,
            &[&bytes[..], &bytes[4..]].concat(),
            |_| false
        ));
    }

    #[test]
    fn size_and_wait_are_bounded() {
        let (mut buffer, now) = (MissBuffer::default(), Instant::ZERO);
        let is_pushed = |&sequence: &u32| {
            buffer.try_push(
                now,
                SOURCE,
                &encode_datagram(sequence, &[0; 60_000]),
                |_| false,
            )
        };
        assert_eq!((0..1000).take_while(is_pushed).count(), MAX_BYTES / 60_063);
        assert!(buffer.pop_chunk(now + MAX_WAIT / 2, false).is_none());
        assert!(buffer.pop_chunk(now + MAX_WAIT, false).is_some());
    }
}
