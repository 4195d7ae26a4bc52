//! A queue whose first few items need no allocation.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use arrayvec::ArrayVec;

/// A first-in, first-out queue that stores up to `CAPACITY` items inside itself, and moves to the
/// heap for good once it needs more.
///
/// Most queues of a flow hold one short message or one segment. Inline, they are loaded with their
/// owner, while each allocation would cost a further, dependent cache miss.
#[derive(Debug)]
pub struct InlineQueue<T, const CAPACITY: usize>(Storage<T, CAPACITY>);

#[derive(Debug)]
enum Storage<T, const CAPACITY: usize> {
    Inline(ArrayVec<T, CAPACITY>),
    Heap(VecDeque<T>),
}

/// Evaluates `$body` with `$items` bound to either kind of storage.
macro_rules! with_items {
    ($storage:expr, $items:ident => $body:expr) => {
        match $storage {
            Storage::Inline($items) => $body,
            Storage::Heap($items) => $body,
        }
    };
}

impl<T, const CAPACITY: usize> Default for InlineQueue<T, CAPACITY> {
    #[inline]
    fn default() -> Self {
        Self(Storage::Inline(ArrayVec::new()))
    }
}

impl<T: Copy, const CAPACITY: usize> InlineQueue<T, CAPACITY> {
    /// The number of items.
    #[inline]
    pub fn len(&self) -> usize {
        with_items!(&self.0, items => items.len())
    }

    /// Whether there is no item.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The number of items that the allocation holds, or 0 while they are inline.
    #[inline]
    pub fn get_heap_capacity(&self) -> usize {
        match &self.0 {
            Storage::Inline(_) => 0,
            Storage::Heap(items) => items.capacity(),
        }
    }

    /// The item at `index`, counted from the front.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        with_items!(&self.0, items => items.get(index))
    }

    /// Like [`get`](Self::get), for changing the item.
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        with_items!(&mut self.0, items => items.get_mut(index))
    }

    /// The items in order, in two parts.
    #[inline]
    pub fn as_slices(&self) -> (&[T], &[T]) {
        match &self.0 {
            Storage::Inline(items) => (items, &[]),
            Storage::Heap(items) => items.as_slices(),
        }
    }

    /// Like [`as_slices`](Self::as_slices), for changing the items.
    #[inline]
    pub fn as_mut_slices(&mut self) -> (&mut [T], &mut [T]) {
        match &mut self.0 {
            Storage::Inline(items) => (items, &mut []),
            Storage::Heap(items) => items.as_mut_slices(),
        }
    }

    /// Yields the items from the front.
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        let (front, back) = self.as_slices();
        front.iter().chain(back)
    }

    /// Like [`iter`](Self::iter), for changing the items.
    #[inline]
    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut T> {
        let (front, back) = self.as_mut_slices();
        front.iter_mut().chain(back)
    }

    /// The index of the first item for which `is_before` is false. No later item may satisfy it.
    pub fn find_partition_point(&self, is_before: impl FnMut(&T) -> bool) -> usize {
        with_items!(&self.0, items => items.partition_point(is_before))
    }

    /// Makes room for `length` items in all. A capacity on the heap is a power of two.
    #[inline]
    pub fn reserve_total(&mut self, length: usize) {
        if length > with_items!(&self.0, items => items.capacity()) {
            self.grow_to(length.next_power_of_two());
        }
    }

    #[cold]
    fn grow_to(&mut self, capacity: usize) {
        match &mut self.0 {
            Storage::Inline(items) => {
                let mut heap_items = VecDeque::with_capacity(capacity);
                heap_items.extend(items.as_slice());
                self.0 = Storage::Heap(heap_items);
            }
            Storage::Heap(items) => items.reserve_exact(capacity - items.len()),
        }
    }

    /// Appends `item`.
    #[inline]
    pub fn push_back(&mut self, item: T) {
        self.reserve_total(self.len() + 1);
        match &mut self.0 {
            Storage::Inline(items) => items.push(item),
            Storage::Heap(items) => items.push_back(item),
        }
    }

    /// Appends `new_items`.
    #[inline]
    pub fn extend_from_slice(&mut self, new_items: &[T]) {
        self.reserve_total(self.len() + new_items.len());
        match &mut self.0 {
            Storage::Inline(items) => {
                (items.try_extend_from_slice(new_items)).expect("the capacity is reserved")
            }
            Storage::Heap(items) => items.extend(new_items),
        }
    }

    /// Appends `count` copies of `item`.
    pub fn push_copies(&mut self, item: T, count: usize) {
        self.reserve_total(self.len() + count);
        with_items!(&mut self.0, items => items.extend(std::iter::repeat_n(item, count)));
    }

    /// Removes and returns the first item.
    #[inline]
    pub fn pop_front(&mut self) -> Option<T> {
        match &mut self.0 {
            Storage::Inline(items) => items.pop_at(0),
            Storage::Heap(items) => items.pop_front(),
        }
    }

    /// Removes the first `count` items. There must be that many.
    #[inline]
    pub fn remove_front(&mut self, count: usize) {
        match &mut self.0 {
            Storage::Inline(items) => {
                items.copy_within(count.., 0);
                items.truncate(items.len() - count);
            }
            Storage::Heap(items) => drop(items.drain(..count)),
        }
    }
}

impl<T, const CAPACITY: usize> Index<usize> for InlineQueue<T, CAPACITY> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        with_items!(&self.0, items => &items[index])
    }
}

impl<T, const CAPACITY: usize> IndexMut<usize> for InlineQueue<T, CAPACITY> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        with_items!(&mut self.0, items => &mut items[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_sequence_of_calls_agrees_with_a_vec_deque() {
        const CALL_COUNT: u32 = 7;
        for calls in 0..5u32.pow(CALL_COUNT) {
            let (mut queue, mut expected) = (InlineQueue::<u32, 3>::default(), VecDeque::new());
            for step in 0..CALL_COUNT {
                match calls / 5u32.pow(step) % 5 {
                    0 => {
                        queue.push_back(step);
                        expected.push_back(step);
                    }
                    1 => {
                        queue.extend_from_slice(&[step, step + 100]);
                        expected.extend([step, step + 100]);
                    }
                    2 => {
                        queue.push_copies(step, 2);
                        expected.extend([step; 2]);
                    }
                    3 => assert_eq!(queue.pop_front(), expected.pop_front()),
                    _ => {
                        let count = expected.len().min(2);
                        queue.remove_front(count);
                        expected.drain(..count);
                    }
                }
                assert!(queue.iter().eq(&expected), "calls = {calls}");
            }
        }
    }
}
