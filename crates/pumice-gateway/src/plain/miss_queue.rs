//! The segments of plain peers that wait for a lookup, each once.
//!
//! A peer's TCP retransmits after 200 ms whatever a gateway does. In a storm that takes longer, each
//! copy would cost a lookup or a delivery, and then an ACK. Here it costs one hash lookup.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{Instant, Packet, SegmentHeader, hash_tuple, mix_bits};

use crate::DropReason;

/// A segment that a pause or a queue has held this long is dropped: without timestamps, a flow at
/// 10 Gbit/s reuses a sequence number after 3.4 s.
pub(super) const MAX_SEGMENT_AGE: Duration = Duration::from_secs(2);

pub(crate) struct Miss {
    pub arrived_at: Instant,
    digest: u64,
    pub packet: Box<[u8]>,
}

pub(crate) struct MissQueue {
    misses: VecDeque<Miss>,
    /// When the latest copy of each queued segment arrived, by its digest.
    copy_times: HashMap<u64, Instant>,
    seed: u64,
    used_bytes: usize,
    max_bytes: usize,
}

impl MissQueue {
    /// `seed` is secret.
    pub fn new(max_bytes: usize, seed: u64) -> Self {
        Self {
            misses: VecDeque::new(),
            copy_times: HashMap::new(),
            seed,
            used_bytes: 0,
            max_bytes,
        }
    }

    pub fn len(&self) -> usize {
        self.misses.len()
    }

    /// How long the oldest miss has waited.
    pub fn get_wait(&self, now: Instant) -> Duration {
        (self.misses.front()).map_or(Duration::ZERO, |miss| now - miss.arrived_at)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Appends `packet`, which has `header`, unless the queue is full or has a copy of it.
    pub fn push(
        &mut self,
        now: Instant,
        packet: &Packet<'_>,
        header: &SegmentHeader,
    ) -> Result<(), DropReason> {
        // Timestamps and the IP identifier differ between copies.
        let fields = [
            u64::from(header.sequence.0) << 32 | u64::from(header.acknowledgment.0),
            (packet.payload.len() as u64) << 32
                | u64::from(header.window) << 8
                | u64::from(header.flags.bits()),
        ];
        let tuple_hash = hash_tuple(self.seed, &packet.tuple);
        let digest = (fields.into_iter()).fold(tuple_hash, |hash, field| mix_bits(hash ^ field));
        if let Some(time) = self.copy_times.get_mut(&digest) {
            *time = now;
            return Err(DropReason::SpuriousRetransmission);
        }
        let used_bytes = self.used_bytes + get_size(packet.as_bytes());
        if used_bytes > self.max_bytes {
            return Err(DropReason::HoldFull);
        }
        self.used_bytes = used_bytes;
        self.copy_times.insert(digest, now);
        self.misses.push_back(Miss {
            arrived_at: now,
            digest,
            packet: packet.as_bytes().into(),
        });
        Ok(())
    }

    /// Removes the oldest miss. It is an error if its
    /// latest copy is older than [`MAX_SEGMENT_AGE`].
    pub fn pop(&mut self, now: Instant) -> Option<Result<Miss, DropReason>> {
        let miss = self.misses.pop_front()?;
        let copy_time = self.copy_times.remove(&miss.digest)?;
        self.used_bytes -= get_size(&miss.packet);
        if self.misses.is_empty() {
            // Frees the memory of a storm.
            (self.misses, self.copy_times) = Default::default();
        }
        Some(match now - copy_time < MAX_SEGMENT_AGE {
            true => Ok(miss),
            false => Err(DropReason::RecoveryFailed),
        })
    }
}

fn get_size(packet: &[u8]) -> usize {
    size_of::<(Miss, u64, Instant)>() + packet.len()
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::{PacketBuilder, SequenceNumber, Timestamps, Tuple};

    use super::*;

    #[test]
    fn retransmission_takes_no_room_and_renews_its_segment() {
        let address = SocketAddr::from(([192, 0, 2, 1], 80)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let push = |queue: &mut MissQueue, now: Instant, sequence| {
            let header = SegmentHeader {
                sequence: SequenceNumber(sequence),
                timestamps: Some(Timestamps {
                    value: now.as_millis() as u32,
                    echo: 0,
                }),
                ..SegmentHeader::default()
            };
            let bytes = PacketBuilder::for_plain_header(tuple, &header).to_vec();
            queue.push(now, &Packet::parse(&bytes).unwrap(), &header)
        };
        let queue = &mut MissQueue::new(2 * get_size(&[0; 52]), 1);
        let (start, later) = (Instant::ZERO, Instant::ZERO + MAX_SEGMENT_AGE);
        assert_eq!(
            [1, 2].map(|sequence| push(queue, start, sequence)),
            [Ok(()); 2]
        );
        assert_eq!(push(queue, later, 3), Err(DropReason::HoldFull));
        assert_eq!(
            push(queue, later, 2),
            Err(DropReason::SpuriousRetransmission)
        );
        let results = std::iter::from_fn(|| Some(queue.pop(later)?.map(|miss| miss.arrived_at)));
        assert_eq!(
            Vec::from_iter(results),
            [Err(DropReason::RecoveryFailed), Ok(start)]
        );
        assert_eq!(push(queue, later, 2), Ok(()));
    }
}
