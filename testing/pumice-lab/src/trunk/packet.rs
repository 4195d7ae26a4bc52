//! The encoding of emulated UDP datagrams within a trunk datagram, and a queue of them.

use std::net::SocketAddrV4;

/// Two addresses with their ports, and the payload's length.
const HEADER_LENGTH: usize = 14;
/// As much as the buffer of an endpoint's real socket. Further packets are dropped and counted.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// One UDP datagram of the emulated underlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TrunkPacket<'a> {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub payload: &'a [u8],
}

impl<'a> TrunkPacket<'a> {
    pub fn get_encoded_length(&self) -> usize {
        HEADER_LENGTH + self.payload.len()
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        for address in [self.source, self.destination] {
            output.extend_from_slice(&address.ip().octets());
            output.extend_from_slice(&address.port().to_be_bytes());
        }
        output.extend_from_slice(&(self.payload.len() as u16).to_be_bytes());
        output.extend_from_slice(self.payload);
    }

    /// Yields the complete packets at the start of `input`.
    pub fn decode_all(mut input: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        std::iter::from_fn(move || {
            let (header, rest) = input.split_first_chunk::<HEADER_LENGTH>()?;
            let read_u16 = |offset: usize| u16::from_be_bytes([header[offset], header[offset + 1]]);
            let read_address = |offset: usize| {
                let octets: [u8; 4] = std::array::from_fn(|index| header[offset + index]);
                SocketAddrV4::new(octets.into(), read_u16(offset + 4))
            };
            let payload;
            (payload, input) = rest.split_at_checked(read_u16(12).into())?;
            Some(Self {
                source: read_address(0),
                destination: read_address(6),
                payload,
            })
        })
    }
}

/// The receive buffer of an emulated socket.
#[derive(Debug, Default)]
pub(crate) struct PacketQueue {
    bytes: Vec<u8>,
    read_offset: usize,
    pub dropped_count: u64,
}

impl PacketQueue {
    pub fn push_packet(&mut self, packet: TrunkPacket<'_>) {
        if self.read_offset > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.read_offset));
        }
        match self.bytes.len() - self.read_offset < MAX_QUEUED_BYTES {
            true => packet.encode(&mut self.bytes),
            false => self.dropped_count += 1,
        }
    }

    /// Removes the oldest `max_count` packets, and returns them and whether more remain.
    pub fn pop_packets(
        &mut self,
        max_count: usize,
    ) -> (impl Iterator<Item = TrunkPacket<'_>> + Clone, bool) {
        let packets = TrunkPacket::decode_all(&self.bytes[self.read_offset..]).take(max_count);
        let lengths = packets.clone().map(|packet| packet.get_encoded_length());
        self.read_offset += lengths.sum::<usize>();
        (packets, self.read_offset < self.bytes.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_packet(payload: &[u8]) -> TrunkPacket<'_> {
        TrunkPacket {
            source: "240.1.2.3:4".parse().unwrap(),
            destination: "240.5.6.7:65535".parse().unwrap(),
            payload,
        }
    }

    #[test]
    fn truncated_input_yields_only_its_complete_packets() {
        let packets = [b"abc", &b""[..], b"de"].map(create_packet);
        let mut bytes = Vec::new();
        packets.iter().for_each(|packet| packet.encode(&mut bytes));
        for length in 0..=bytes.len() {
            let expected_count = [17, 31, 47].iter().filter(|&&end| end <= length).count();
            let decoded = Vec::from_iter(TrunkPacket::decode_all(&bytes[..length]));
            assert_eq!(decoded, packets[..expected_count]);
        }
    }

    #[test]
    fn full_queue_drops_new_packets_and_keeps_the_order() {
        const PACKET_BYTES: usize = 32 << 10;
        let capacity = MAX_QUEUED_BYTES / PACKET_BYTES;
        let create_payload = |index: usize| vec![index as u8; PACKET_BYTES - HEADER_LENGTH];
        let mut queue = PacketQueue::default();
        (0..capacity + 3)
            .for_each(|index| queue.push_packet(create_packet(&create_payload(index))));
        for index in 0..2 * capacity {
            let (packets, has_more) = queue.pop_packets(1);
            assert!(has_more & packets.eq([create_packet(&create_payload(index))]));
            queue.push_packet(create_packet(&create_payload(capacity + index)));
        }
        assert_eq!(queue.dropped_count, 3);
    }
}
