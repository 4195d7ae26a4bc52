//! The bytes that a flow carries.

use crate::random::{GOLDEN_GAMMA, Purpose, draw_bits, mix_bits};
use crate::{FlowId, Side};

/// One direction of one flow: an endless pseudo-random byte stream with random access.
#[derive(Clone, Copy, Debug)]
pub struct Payload {
    key: u64,
}

impl Payload {
    /// The stream that `sender` writes on `flow`.
    pub fn new(seed: u64, flow: FlowId, sender: Side) -> Self {
        let purpose = match sender {
            Side::Opener => Purpose::OpenerPayload,
            Side::Acceptor => Purpose::AcceptorPayload,
        };
        let key = draw_bits(seed, purpose, flow.0);
        Self { key }
    }

    /// Writes the bytes that start at `offset` into `buffer`.
    pub fn fill(self, offset: u64, buffer: &mut [u8]) {
        let skipped = (offset % 8) as usize;
        let (head, rest) = buffer.split_at_mut(((8 - skipped) % 8).min(buffer.len()));
        head.copy_from_slice(&self.get_word(offset / 8)[skipped..][..head.len()]);
        let mut word_index = offset.div_ceil(8);
        let (words, tail) = rest.as_chunks_mut::<8>();
        for word in words {
            *word = self.get_word(word_index);
            word_index += 1;
        }
        tail.copy_from_slice(&self.get_word(word_index)[..tail.len()]);
    }

    /// Returns whether `received` equals the bytes that start at `offset`.
    #[must_use]
    pub fn verify(self, offset: u64, received: &[u8]) -> bool {
        const CHUNK_BYTES: usize = 256;
        let mut expected = [0; CHUNK_BYTES];
        let offsets = (offset..).step_by(CHUNK_BYTES);
        let mut chunks = received.chunks(CHUNK_BYTES).zip(offsets);
        chunks.all(|(chunk, chunk_offset)| {
            let expected = &mut expected[..chunk.len()];
            self.fill(chunk_offset, expected);
            expected == chunk
        })
    }

    #[inline]
    fn get_word(self, index: u64) -> [u8; 8] {
        mix_bits(self.key.wrapping_add(index.wrapping_mul(GOLDEN_GAMMA))).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slice_matches_the_whole_stream() {
        let payload = Payload::new(1, FlowId::new(0, 7), Side::Opener);
        let mut stream = [0; 700];
        payload.fill(0, &mut stream);
        for offset in 0..20 {
            for length in (0..20).chain([255, 256, 257, 600]) {
                let mut slice = vec![0; length];
                payload.fill(offset as u64, &mut slice);
                assert_eq!(slice, stream[offset..][..length]);
                assert!(payload.verify(offset as u64, &slice));
            }
        }
    }

    #[test]
    fn another_seed_flow_direction_offset_or_bit_fails_verification() {
        let flow = FlowId::new(0, 7);
        let payload = Payload::new(1, flow, Side::Opener);
        let mut bytes = [0; 300];
        payload.fill(3, &mut bytes);
        assert!(!payload.verify(4, &bytes));
        assert!(!Payload::new(2, flow, Side::Opener).verify(3, &bytes));
        assert!(!Payload::new(1, FlowId::new(1, 7), Side::Opener).verify(3, &bytes));
        assert!(!Payload::new(1, flow, Side::Acceptor).verify(3, &bytes));
        bytes[299] ^= 1;
        assert!(!payload.verify(3, &bytes));
    }
}
