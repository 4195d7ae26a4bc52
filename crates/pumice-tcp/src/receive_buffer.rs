//! Unread and out-of-order bytes. Both are in one ring, so filling a gap moves no data.

use pumice_wire::SequenceNumber;

use crate::byte_queue::ByteQueue;
use crate::reassembly::Reassembly;

#[derive(Debug)]
pub(crate) struct ReceiveBuffer {
    /// `readable_length` bytes in order, then gaps and out-of-order bytes at their final offsets.
    bytes: ByteQueue,
    readable_length: u32,
    /// The largest `readable_length` so far.
    peak_length: u32,
    /// Present while there is a gap.
    pub reassembly: Option<Box<Reassembly>>,
}

/// How far a segment advanced the in-order stream.
pub(crate) struct Progress {
    pub byte_count: u32,
    pub has_fin: bool,
}

impl ReceiveBuffer {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            bytes: ByteQueue::with_capacity(capacity),
            readable_length: 0,
            peak_length: 0,
            reassembly: None,
        }
    }

    pub fn get_readable_length(&self) -> u32 {
        self.readable_length
    }

    pub fn get_peak_length(&self) -> u32 {
        self.peak_length
    }

    pub fn get_capacity(&self) -> usize {
        self.bytes.get_capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.readable_length == 0 && self.reassembly.is_none()
    }

    pub fn get_readable_slices(&self) -> [&[u8]; 2] {
        self.bytes.get_slices(0, self.readable_length as usize)
    }

    pub fn consume(&mut self, count: usize) {
        let count = count.min(self.readable_length as usize);
        self.bytes.remove_front(count);
        self.readable_length -= count as u32;
    }

    /// Stores a segment that is inside the window. `next` is the first missing sequence number.
    pub fn insert_segment(
        &mut self,
        next: SequenceNumber,
        start: SequenceNumber,
        mut payload: &[u8],
        mut has_fin: bool,
    ) -> Progress {
        // The first FIN fixes the end of the stream, and a FIN before stored data is invalid.
        let mut fin_sequence = None;
        if let Some(reassembly) = &self.reassembly {
            fin_sequence = reassembly.fin_sequence;
            if let Some(fin_sequence) = fin_sequence {
                let allowed_length = (fin_sequence - next).saturating_sub(start - next);
                payload = &payload[..payload.len().min(allowed_length as usize)];
            }
            let data_end = start + payload.len() as u32;
            has_fin &= match fin_sequence {
                Some(fin_sequence) => fin_sequence == data_end,
                None => !reassembly
                    .get_end()
                    .is_some_and(|end| end.is_after(data_end)),
            };
        }
        let data_end = start + payload.len() as u32;
        let end = data_end + u32::from(has_fin);
        if has_fin {
            fin_sequence = Some(data_end);
        }

        let mut new_next = next;
        let mut is_stored = true;
        if start == next {
            new_next = match &mut self.reassembly {
                Some(reassembly) => reassembly.remove_contiguous(end),
                None => end,
            };
        } else {
            is_stored = start != end
                && self
                    .reassembly
                    .get_or_insert_default()
                    .insert_range(start, end);
        }
        if is_stored && !payload.is_empty() {
            self.bytes
                .write_at((self.readable_length + (start - next)) as usize, payload);
        }
        self.reassembly
            .take_if(|reassembly| reassembly.get_range_count() == 0);
        if is_stored && let Some(reassembly) = &mut self.reassembly {
            reassembly.fin_sequence = fin_sequence;
        }

        let has_fin = fin_sequence.is_some_and(|sequence| new_next.is_after(sequence));
        let byte_count = new_next - next - u32::from(has_fin);
        self.readable_length += byte_count;
        self.peak_length = self.peak_length.max(self.readable_length);
        Progress {
            byte_count,
            has_fin,
        }
    }
}
