//! Packets for the kernel, with consecutive segments of a flow merged as GRO would.

use std::ops::Range;

use pumice_io::tun::{OFFLOAD_HEADER_LENGTH, OffloadHeader};
use pumice_wire::{PacketBuilder, SegmentHeader, TcpFlags, Tuple};

/// With its headers, a merged packet fits IP's 16-bit length.
const MAX_PAYLOAD_LENGTH: usize = 65_000;

/// The last packet, whose headers are not written yet.
#[derive(Debug)]
struct OpenPacket {
    queue_index: usize,
    tuple: Tuple,
    header: SegmentHeader,
    start: usize,
    segment_size: usize,
    payload_length: usize,
}

impl OpenPacket {
    fn accepts(&self, tuple: &Tuple, header: &SegmentHeader, length: usize) -> bool {
        let own = &self.header;
        (1..=self.segment_size).contains(&length)
            && header.sequence == own.sequence + self.payload_length as u32
            && self.payload_length.is_multiple_of(self.segment_size)
            && self.payload_length + length <= MAX_PAYLOAD_LENGTH
            && (own.flags | header.flags) - TcpFlags::PSH == TcpFlags::ACK
            && (own.acknowledgment, own.window) == (header.acknowledgment, header.window)
            && own.timestamps == header.timestamps
            && own.sack_blocks == header.sack_blocks
            && self.tuple == *tuple
    }

    fn get_builder(&self) -> PacketBuilder<'_> {
        PacketBuilder {
            tuple: self.tuple,
            session: None,
            header: &self.header,
            payload: [&[], &[]],
        }
    }
}

/// Its size is bounded by the batch of input that fills it.
#[derive(Debug, Default)]
pub(super) struct Coalescer {
    buffer: Vec<u8>,
    packets: Vec<(usize, Range<usize>)>,
    open_packet: Option<OpenPacket>,
}

impl Coalescer {
    /// Adds a segment from `tuple.source`.
    #[inline]
    pub fn push_segment(
        &mut self,
        queue_index: usize,
        tuple: Tuple,
        header: &SegmentHeader,
        payload: &[u8],
    ) {
        match &mut self.open_packet {
            Some(packet) if packet.accepts(&tuple, header, payload.len()) => {
                packet.payload_length += payload.len();
                packet.header.flags |= header.flags;
            }
            _ => {
                self.close_packet();
                let packet = self.open_packet.insert(OpenPacket {
                    queue_index,
                    tuple,
                    header: header.clone(),
                    start: self.buffer.len(),
                    segment_size: payload.len(),
                    payload_length: payload.len(),
                });
                let header_length = OFFLOAD_HEADER_LENGTH + packet.get_builder().get_length();
                self.buffer.resize(packet.start + header_length, 0);
            }
        }
        self.buffer.extend_from_slice(payload);
    }

    /// Adds a complete `packet`, which starts with its offload header.
    pub fn push_packet(&mut self, queue_index: usize, packet: &[u8]) {
        self.close_packet();
        let start = self.buffer.len();
        self.buffer.extend_from_slice(packet);
        self.packets.push((queue_index, start..self.buffer.len()));
    }

    /// Passes each packet, which starts with its offload header, and its queue index to `write`.
    pub fn flush(&mut self, mut write: impl FnMut(usize, &[u8])) {
        self.close_packet();
        for (queue_index, range) in self.packets.drain(..) {
            write(queue_index, &self.buffer[range]);
        }
        self.buffer.clear();
    }

    fn close_packet(&mut self) {
        let Some(packet) = self.open_packet.take() else {
            return;
        };
        let builder = packet.get_builder();
        let is_merged = packet.payload_length > packet.segment_size;
        let offload = OffloadHeader {
            is_ipv4: packet.tuple.source.ip.is_ipv4(),
            header_length: builder.get_length() as u16,
            segment_size: is_merged.then_some(packet.segment_size as u16),
        };
        let (prefix, bytes) = self.buffer[packet.start..].split_at_mut(OFFLOAD_HEADER_LENGTH);
        prefix.copy_from_slice(&offload.to_bytes());
        builder.write_offloaded_headers(bytes);
        self.packets
            .push((packet.queue_index, packet.start..self.buffer.len()));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::{Packet, SequenceNumber};

    use super::*;

    /// Takes the port, sequence number, length and flags of each segment, and returns the
    /// sequence number and length of each packet.
    fn merge_segments(segments: &[(u16, u32, u32, TcpFlags)]) -> Vec<(u32, usize)> {
        let build_payload = |sequence: u32, length: u32| -> Vec<u8> {
            (sequence..sequence + length).map(|at| at as u8).collect()
        };
        let mut coalescer = Coalescer::default();
        for &(port, sequence, length, flags) in segments {
            let source = SocketAddr::from(([192, 0, 2, 1], port)).into();
            let destination = source;
            let header = SegmentHeader {
                sequence: SequenceNumber(sequence),
                flags: TcpFlags::ACK | flags,
                ..SegmentHeader::default()
            };
            let tuple = Tuple {
                source,
                destination,
            };
            coalescer.push_segment(0, tuple, &header, &build_payload(sequence, length));
        }
        let mut packets = Vec::new();
        coalescer.flush(|_, bytes| {
            let packet = Packet::parse(&bytes[OFFLOAD_HEADER_LENGTH..]).unwrap();
            let (sequence, length) = (
                packet.parse_header().unwrap().sequence.0,
                packet.payload.len(),
            );
            assert_eq!(packet.payload, build_payload(sequence, length as u32));
            packets.push((sequence, length));
        });
        packets
    }

    #[test]
    fn only_contiguous_data_of_one_flow_is_merged() {
        let (none, fin) = (TcpFlags::empty(), TcpFlags::FIN);
        let first = (1, 0, 100, none);
        let segments = [first, (1, 100, 40, none), (1, 140, 40, none)];
        assert_eq!(merge_segments(&segments), [(0, 140), (140, 40)]);
        for second in [
            (2, 100, 100, none),
            (1, 101, 100, none),
            (1, 100, 101, none),
            (1, 100, 0, none),
            (1, 100, 100, fin),
        ] {
            assert_eq!(merge_segments(&[first, second]).len(), 2, "{second:?}");
        }
        let run: Vec<_> = (0..70).map(|index| (1, index * 1000, 1000, none)).collect();
        assert_eq!(merge_segments(&run), [(0, 65_000), (65_000, 5_000)]);
    }
}
