//! Orders the datagrams of many devices so that one system call can send a run of them.

use std::ops::Range;

use foldhash::HashMap;
use pumice_wire::{DatagramHeader, HEADER_LENGTH};

use super::OutgoingDatagram;
use super::delay_queue::{Bucket, Envelope};

/// Reusable buffers. A gateway's socket has no GRO, so it still reads one packet a datagram.
#[derive(Debug, Default)]
pub(super) struct OffloadSorter {
    /// How many datagrams of each device the current batch has so far.
    ranks: HashMap<u32, u16>,
    /// Each datagram's sort key, and its index in the batch.
    keys: Vec<(u64, u32)>,
    datagrams: Vec<(Envelope, Range<usize>)>,
    bytes: Vec<u8>,
}

impl OffloadSorter {
    /// Yields the datagrams of `buckets`, each device's in their order. Those that segmentation
    /// offload can merge are adjacent, in memory too, and have equal headers: each lane is reduced
    /// modulo `worker_count`, as the gateway would reduce it.
    pub fn sort_datagrams(
        &mut self,
        buckets: &[Bucket],
        worker_count: u8,
    ) -> impl Iterator<Item = OutgoingDatagram<'_>> {
        let batch: Vec<_> = buckets.iter().flat_map(Bucket::iter_datagrams).collect();
        self.ranks.clear();
        self.keys.clear();
        for (
            index,
            (
                Envelope {
                    device, gateway, ..
                },
                bytes,
            ),
        ) in (0..).zip(&batch)
        {
            let rank = self.ranks.entry(*device).or_default();
            let header = reduce_lane(bytes, worker_count).unwrap_or_default();
            let key = u64::from(*rank) << 48
                | u64::from(*gateway) << 32
                | u64::from(u16::from_be_bytes([header.lane, header.flags.bits()])) << 16
                | u64::from(!(bytes.len() as u16));
            *rank = rank.saturating_add(1);
            self.keys.push((key, index));
        }
        self.keys.sort_unstable();
        self.datagrams.clear();
        self.bytes.clear();
        for &(_, index) in &self.keys {
            let ((envelope, bytes), start) = (batch[index as usize], self.bytes.len());
            self.bytes.extend_from_slice(bytes);
            if let Some(header) = reduce_lane(bytes, worker_count) {
                self.bytes[start..][..HEADER_LENGTH].copy_from_slice(&header.to_bytes());
            }
            self.datagrams.push((*envelope, start..self.bytes.len()));
        }
        (self.datagrams.iter())
            .map(|(envelope, range)| envelope.to_outgoing(&self.bytes[range.clone()]))
    }
}

fn reduce_lane(datagram: &[u8], worker_count: u8) -> Option<DatagramHeader> {
    let mut header = DatagramHeader::from_bytes(*datagram.first_chunk()?).ok()?;
    header.lane %= worker_count;
    Some(header)
}

#[cfg(test)]
mod tests {
    use pumice_wire::Instant;

    use super::super::delay_queue::DelayQueue;
    use super::*;

    #[test]
    fn datagrams_are_grouped_by_worker_and_keep_the_order_of_each_device() {
        let mut queue = DelayQueue::default();
        // The due time, the device, its lane and the payload, whose length is its value.
        for (due, device, lane, value) in [(1, 1, 3, 1), (1, 2, 0, 2), (2, 1, 3, 9), (2, 3, 1, 3)] {
            let header = DatagramHeader {
                lane,
                ..DatagramHeader::default()
            };
            let bytes = [&header.to_bytes()[..], &vec![value; value.into()]].concat();
            let envelope = Envelope {
                device,
                ..Envelope::new(([127, 0, 0, 1], 1).into())
            };
            queue.push_datagram(Instant::from_micros(due), envelope, &bytes);
        }
        let buckets: Vec<_> = std::iter::from_fn(|| queue.pop_due_bucket(Instant::MAX)).collect();
        let lanes_and_values: Vec<_> = (OffloadSorter::default().sort_datagrams(&buckets, 2))
            .map(|OutgoingDatagram { bytes, .. }| {
                (
                    reduce_lane(bytes, u8::MAX).unwrap().lane,
                    bytes[HEADER_LENGTH],
                )
            })
            .collect();
        assert_eq!(lanes_and_values, [(0, 2), (1, 3), (1, 1), (1, 9)]);
    }
}
