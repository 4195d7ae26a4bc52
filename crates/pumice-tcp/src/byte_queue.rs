//! The ring buffer under the send and receive buffers. Every operation works on whole slices.

use pumice_memory::inline_queue::InlineQueue;

/// A message of up to this length needs no allocation besides that of its buffer's owner.
const INLINE_BYTES: usize = 96;

#[derive(Debug, Default)]
pub(crate) struct ByteQueue(InlineQueue<u8, INLINE_BYTES>);

impl ByteQueue {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut queue = Self::default();
        queue.0.reserve_total(capacity);
        queue
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_capacity(&self) -> usize {
        self.0.get_heap_capacity()
    }

    /// Appends `data`. The capacity grows in powers of two, so a limit that is one is not exceeded.
    pub fn append(&mut self, data: &[u8]) {
        self.0.extend_from_slice(data);
    }

    /// Stores `data` at `offset`, filling any gap after the current end with zeros.
    pub fn write_at(&mut self, offset: usize, data: &[u8]) {
        if offset > self.len() {
            self.0.reserve_total(offset + data.len());
            self.0.push_copies(0, offset - self.len());
        }
        let (overlap, extension) = data.split_at(data.len().min(self.len() - offset));
        let (front, back) = self.0.as_mut_slices();
        let [front_range, back_range] = split_range(front.len(), offset, overlap.len());
        let (front_data, back_data) = overlap.split_at(front_range.len());
        front[front_range].copy_from_slice(front_data);
        back[back_range].copy_from_slice(back_data);
        self.append(extension);
    }

    /// The `length` bytes at `offset`. The first slice is empty only if both are.
    pub fn get_slices(&self, offset: usize, length: usize) -> [&[u8]; 2] {
        let (front, back) = self.0.as_slices();
        let [front_range, back_range] = split_range(front.len(), offset, length);
        if front_range.is_empty() {
            [&back[back_range], &[]]
        } else {
            [&front[front_range], &back[back_range]]
        }
    }

    pub fn remove_front(&mut self, count: usize) {
        self.0.remove_front(count);
    }
}

/// Maps `length` bytes at `offset` to index ranges in the two halves of the ring.
fn split_range(front_length: usize, offset: usize, length: usize) -> [core::ops::Range<usize>; 2] {
    let end = offset + length;
    [
        offset.min(front_length)..end.min(front_length),
        offset.saturating_sub(front_length)..end.saturating_sub(front_length),
    ]
}
