//! The sequence ranges received out of order, and their reporting in SACK blocks (RFC 2018).

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use pumice_wire::{MAX_SACK_BLOCKS, SackBlock, SequenceNumber};

/// Enough for the loss of every second segment of a 4 MiB window. At the limit, a segment that
/// would open another range is dropped. Stored data is never discarded.
const MAX_RANGE_COUNT: usize = 2048;
/// The most ACKs that one batch of input causes. At the limit, the oldest report is dropped.
const MAX_UNREPORTED_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Reassembly {
    /// In sequence order, with a gap between neighbors. A FIN counts as one sequence number.
    ranges: VecDeque<SackBlock>,
    /// One sequence number in each range that received a segment since it was last reported.
    /// A batch of input can change more ranges than one ACK holds, and the sender would take the
    /// unreported ones for lost.
    unreported: VecDeque<SequenceNumber>,
    /// One sequence number in each of the ranges reported last, newest first.
    reported: [Option<SequenceNumber>; MAX_SACK_BLOCKS],
    /// The sequence number of a FIN that arrived out of order.
    pub fin_sequence: Option<SequenceNumber>,
}

impl Reassembly {
    /// The end of the last range, or `None` if there are no ranges.
    pub fn get_end(&self) -> Option<SequenceNumber> {
        self.ranges.back().map(|range| range.end)
    }

    pub fn get_range_count(&self) -> usize {
        self.ranges.len()
    }

    /// Adds the non-empty range `start..end`. Returns false if `MAX_RANGE_COUNT` prevents it.
    pub fn insert_range(&mut self, start: SequenceNumber, end: SequenceNumber) -> bool {
        let first = self
            .ranges
            .partition_point(|range| range.end.is_before(start));
        let after_last = self
            .ranges
            .partition_point(|range| !range.start.is_after(end));
        if first == after_last {
            if self.ranges.len() == MAX_RANGE_COUNT {
                return false;
            }
            self.ranges.insert(first, SackBlock { start, end });
        } else {
            let last_end = self.ranges[after_last - 1].end;
            let merged = &mut self.ranges[first];
            if start.is_before(merged.start) {
                merged.start = start;
            }
            merged.end = if end.is_after(last_end) {
                end
            } else {
                last_end
            };
            self.ranges.drain(first + 1..after_last);
        }
        let merged = self.ranges[first];
        if !self
            .unreported
            .back()
            .is_some_and(|&sequence| contains(merged, sequence))
        {
            if self.unreported.len() == MAX_UNREPORTED_COUNT {
                self.unreported.pop_front();
            }
            self.unreported.push_back(start);
        }
        true
    }

    /// Removes the ranges that in-order data up to `next` reaches, and returns the new end of it.
    pub fn remove_contiguous(&mut self, mut next: SequenceNumber) -> SequenceNumber {
        while let Some(range) = self
            .ranges
            .pop_front_if(|range| !range.start.is_after(next))
        {
            if range.end.is_after(next) {
                next = range.end;
            }
        }
        next
    }

    pub fn has_unreported_range(&self) -> bool {
        !self.unreported.is_empty()
    }

    /// The bytes of the SACK option with up to `max_block_count` blocks.
    pub fn get_max_option_length(&self, max_block_count: usize) -> u32 {
        4 + 8 * self.ranges.len().min(max_block_count) as u32
    }

    /// The blocks of the next ACK: the oldest unreported range, then repeats in case of ACK loss.
    pub fn take_sack_blocks(&mut self) -> ArrayVec<SackBlock, MAX_SACK_BLOCKS> {
        let mut changed = None;
        while changed.is_none()
            && let Some(sequence) = self.unreported.pop_front()
        {
            changed = self.find_range(sequence);
        }
        let repeats = self
            .reported
            .iter()
            .flatten()
            .filter_map(|&sequence| self.find_range(sequence));
        let mut blocks = ArrayVec::new();
        for block in changed
            .into_iter()
            .chain(repeats)
            .chain(self.ranges.iter().copied())
        {
            if !blocks.contains(&block) {
                blocks.push(block);
            }
            if blocks.is_full() {
                break;
            }
        }
        self.reported = core::array::from_fn(|index| blocks.get(index).map(|block| block.start));
        blocks
    }

    fn find_range(&self, sequence: SequenceNumber) -> Option<SackBlock> {
        let index = self
            .ranges
            .partition_point(|range| !range.end.is_after(sequence));
        self.ranges
            .get(index)
            .copied()
            .filter(|&range| contains(range, sequence))
    }
}

fn contains(range: SackBlock, sequence: SequenceNumber) -> bool {
    sequence - range.start < range.end - range.start
}
