//! The ring buffer under the send and receive buffers. Every operation works on whole slices.

use std::collections::VecDeque;

#[derive(Debug, Default)]
pub(crate) struct ByteQueue(VecDeque<u8>);

impl ByteQueue {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(VecDeque::with_capacity(capacity))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_capacity(&self) -> usize {
        self.0.capacity()
    }

    /// Appends `data`. The capacity grows in powers of two, so a limit that is one is not exceeded.
    pub fn append(&mut self, data: &[u8]) {
        self.reserve_total(self.len() + data.len());
        self.0.extend(data);
    }

    /// Stores `data` at `offset`, filling any gap after the current end with zeros.
    pub fn write_at(&mut self, offset: usize, data: &[u8]) {
        if offset > self.len() {
            self.reserve_total(offset + data.len());
            self.0.resize(offset, 0);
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
        self.0.drain(..count);
    }

    fn reserve_total(&mut self, length: usize) {
        if length > self.0.capacity() {
            self.0
                .reserve_exact(length.next_power_of_two() - self.len());
        }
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
