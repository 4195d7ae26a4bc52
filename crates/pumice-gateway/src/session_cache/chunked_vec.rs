//! A vector that grows and shrinks in chunks, so that it never copies its items.

use std::ops::{Index, IndexMut};

/// 28 kB of IPv4 entries, which is also the most that a vector leaves unused after a sweep.
const CHUNK_LENGTH: usize = 512;

pub(super) struct ChunkedVec<T> {
    chunks: Vec<Vec<T>>,
    length: usize,
}

impl<T> ChunkedVec<T> {
    pub fn new() -> Self {
        Self {
            chunks: Vec::new(),
            length: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.chunks.len() * CHUNK_LENGTH * size_of::<T>()
            + self.chunks.capacity() * size_of::<Vec<T>>()
    }

    pub fn push(&mut self, item: T) {
        let chunk_index = self.length / CHUNK_LENGTH;
        if chunk_index == self.chunks.len() {
            self.chunks.push(Vec::with_capacity(CHUNK_LENGTH));
        }
        self.chunks[chunk_index].push(item);
        self.length += 1;
    }

    /// Removes the last item. One empty chunk stays, so that push and pop do not alternate
    /// allocation and release.
    pub fn pop(&mut self) -> Option<T> {
        self.length = self.length.checked_sub(1)?;
        self.chunks.truncate(self.length / CHUNK_LENGTH + 2);
        self.chunks[self.length / CHUNK_LENGTH].pop()
    }

    pub fn release_empty_chunks(&mut self) {
        self.chunks.truncate(self.length.div_ceil(CHUNK_LENGTH));
        self.chunks.shrink_to(self.chunks.len() * 4);
    }
}

impl<T> Index<usize> for ChunkedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.chunks[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

impl<T> IndexMut<usize> for ChunkedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.chunks[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}
