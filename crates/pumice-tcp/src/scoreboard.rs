//! The unacknowledged segments: which are in flight, SACKed or lost.
//!
//! Each segment has an *index*, in sequence order, and each transmission has a *serial*, in time
//! order. A segment keeps its boundaries when it is retransmitted. An ACK costs time only for the
//! segments whose status it changes, plus a binary search for each SACK block.

use core::cmp::Reverse;
use std::collections::BinaryHeap;

use pumice_memory::inline_queue::InlineQueue;
use pumice_wire::{Instant, SackBlock, SequenceNumber};

/// Enough for a 4 MiB window of 256-byte segments. At the limit, new data waits for an ACK.
pub(crate) const MAX_SEGMENT_COUNT: usize = 16_384;

/// Why a segment was last transmitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transmission {
    Original,
    Retransmission,
    /// A retransmission whose delivery proves the loss of everything earlier that is missing.
    Probe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    InFlight,
    Lost,
    /// This segment and the following ones are SACKed, `run_length` in all or more.
    Sacked {
        run_length: u16,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SentSegment {
    pub start: SequenceNumber,
    /// In sequence numbers: the payload and the FIN.
    pub length: u32,
    pub send_time: Instant,
    pub serial: u64,
    pub transmission: Transmission,
    status: Status,
}

impl SentSegment {
    fn get_end(&self) -> SequenceNumber {
        self.start + self.length
    }

    fn is_sacked(&self) -> bool {
        matches!(self.status, Status::Sacked { .. })
    }
}

/// A min-heap that allocates nothing for one index, which is all that the timeout of a short message loses.
#[derive(Debug, Default)]
struct LostIndexes {
    lowest: Option<u64>,
    others: BinaryHeap<Reverse<u64>>,
}

impl LostIndexes {
    fn push(&mut self, index: u64) {
        if let Some(lowest) = self.lowest {
            self.others.push(Reverse(lowest.max(index)));
        }
        self.lowest = Some(self.lowest.map_or(index, |lowest| lowest.min(index)));
    }

    fn remove_lowest(&mut self) {
        self.lowest = self.others.pop().map(|Reverse(index)| index);
    }
}

/// The queues that are used only after a loss or a probe. Outdated entries are skipped when reached.
#[derive(Debug, Default)]
struct RepairQueues {
    lost_indexes: LostIndexes,
    /// Index and serial, in serial order.
    retransmissions: InlineQueue<(u64, u64), 1>,
}

#[derive(Debug, Default)]
pub(crate) struct Scoreboard {
    segments: InlineQueue<SentSegment, 1>,
    first_index: u64,
    next_serial: u64,
    /// No original transmission with a lower index is in flight.
    original_cursor: u64,
    flight_count: u32,
    sacked_count: u32,
    repair: RepairQueues,
}

impl Scoreboard {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.segments.len() == MAX_SEGMENT_COUNT
    }

    pub fn get_flight_count(&self) -> u32 {
        self.flight_count
    }

    pub fn get_sacked_count(&self) -> u32 {
        self.sacked_count
    }

    pub fn get_next_serial(&self) -> u64 {
        self.next_serial
    }

    pub fn get_first_index(&self) -> u64 {
        self.first_index
    }

    pub fn get_segment(&self, index: u64) -> Option<&SentSegment> {
        self.segments
            .get(index.checked_sub(self.first_index)? as usize)
    }

    pub fn record_original(&mut self, now: Instant, start: SequenceNumber, length: u32) {
        self.segments.push_back(SentSegment {
            start,
            length,
            send_time: now,
            serial: self.next_serial,
            transmission: Transmission::Original,
            status: Status::InFlight,
        });
        self.next_serial += 1;
        self.flight_count += 1;
    }

    pub fn record_retransmission(
        &mut self,
        now: Instant,
        index: u64,
        transmission: Transmission,
    ) -> SentSegment {
        let position = (index - self.first_index) as usize;
        self.set_status(position, Status::InFlight);
        let segment = &mut self.segments[position];
        segment.send_time = now;
        segment.serial = self.next_serial;
        segment.transmission = transmission;
        self.next_serial += 1;
        let queue = &mut self.repair.retransmissions;
        // Repeated probes of one segment must not grow the queue.
        let last_entry = queue.iter_mut().next_back();
        match last_entry.filter(|entry| entry.0 == index) {
            Some(entry) => entry.1 = segment.serial,
            None => queue.push_back((index, segment.serial)),
        }
        *segment
    }

    /// Removes everything before `acknowledgment`, and visits what was not SACKed already.
    pub fn remove_acknowledged(
        &mut self,
        acknowledgment: SequenceNumber,
        mut visit: impl FnMut(&SentSegment),
    ) {
        while let Some(segment) = self.segments.get_mut(0)
            && segment.start.is_before(acknowledgment)
        {
            let length = segment.length.min(acknowledgment - segment.start);
            if !segment.is_sacked() {
                visit(&SentSegment { length, ..*segment });
            }
            if length < segment.length {
                segment.start += length;
                segment.length -= length;
            } else {
                self.sacked_count -= u32::from(segment.is_sacked());
                self.flight_count -= u32::from(segment.status == Status::InFlight);
                self.segments.pop_front();
                self.first_index += 1;
            }
        }
    }

    /// Marks and visits the segments that `block` covers completely and that were not SACKed.
    pub fn mark_sacked(&mut self, block: SackBlock, mut visit: impl FnMut(&SentSegment)) {
        let first = self
            .segments
            .find_partition_point(|segment| segment.start.is_before(block.start));
        let mut position = first;
        while let Some(&segment) = self.segments.get(position)
            && !segment.get_end().is_after(block.end)
        {
            if let Status::Sacked { run_length } = segment.status {
                position += usize::from(run_length);
            } else {
                visit(&segment);
                self.set_status(position, Status::Sacked { run_length: 1 });
                position += 1;
            }
        }
        if position > first {
            let run_length = (position - first) as u16;
            self.segments[first].status = Status::Sacked { run_length };
        }
    }

    /// Marks the segment `index` as lost if it is in flight.
    pub fn mark_lost(&mut self, index: u64) {
        let position = (index - self.first_index) as usize;
        if self.segments[position].status == Status::InFlight {
            self.set_status(position, Status::Lost);
            self.repair.lost_indexes.push(index);
        }
    }

    /// Whether the first segment is SACKed, which shows that the receiver has discarded data (RFC 2018, 8).
    pub fn has_reneged(&self) -> bool {
        self.segments.get(0).is_some_and(SentSegment::is_sacked)
    }

    /// Marks every segment that is not SACKed as lost, and the others too if the receiver has reneged.
    pub fn mark_all_lost(&mut self) {
        let has_reneged = self.has_reneged();
        let mut repair = RepairQueues::default();
        for position in 0..self.segments.len() {
            if has_reneged || !self.segments[position].is_sacked() {
                self.set_status(position, Status::Lost);
                repair.lost_indexes.push(self.first_index + position as u64);
            }
        }
        self.repair = repair;
    }

    /// The index of the lost segment with the lowest sequence number.
    pub fn find_first_lost(&mut self) -> Option<u64> {
        loop {
            let index = self.repair.lost_indexes.lowest?;
            if self
                .get_segment(index)
                .is_some_and(|segment| segment.status == Status::Lost)
            {
                return Some(index);
            }
            self.repair.lost_indexes.remove_lowest();
        }
    }

    /// The index of the segment with the highest sequence number that is not SACKed.
    pub fn find_last_missing(&self) -> Option<u64> {
        let position =
            (0..self.segments.len()).rfind(|&position| !self.segments[position].is_sacked())?;
        Some(self.first_index + position as u64)
    }

    /// The index of the segment in flight with the lowest serial, and that segment.
    pub fn find_oldest_in_flight(&mut self) -> Option<(u64, SentSegment)> {
        let candidates = [
            self.find_oldest_original(),
            self.find_oldest_retransmission(),
        ];
        candidates
            .into_iter()
            .flatten()
            .min_by_key(|(_, segment)| segment.serial)
    }

    fn find_oldest_original(&mut self) -> Option<(u64, SentSegment)> {
        self.original_cursor = self.original_cursor.max(self.first_index);
        loop {
            let segment = *self.get_segment(self.original_cursor)?;
            if segment.status == Status::InFlight && segment.transmission == Transmission::Original
            {
                return Some((self.original_cursor, segment));
            }
            self.original_cursor += 1;
        }
    }

    fn find_oldest_retransmission(&mut self) -> Option<(u64, SentSegment)> {
        loop {
            let (index, serial) = *self.repair.retransmissions.get(0)?;
            match self.get_segment(index) {
                Some(&segment)
                    if segment.status == Status::InFlight && segment.serial == serial =>
                {
                    return Some((index, segment));
                }
                _ => self.repair.retransmissions.pop_front(),
            };
        }
    }

    fn set_status(&mut self, position: usize, status: Status) {
        let segment = &mut self.segments[position];
        self.flight_count -= u32::from(segment.status == Status::InFlight);
        self.sacked_count -= u32::from(segment.is_sacked());
        segment.status = status;
        self.flight_count += u32::from(status == Status::InFlight);
        self.sacked_count += u32::from(segment.is_sacked());
    }
}
