//! A slab whose values can be prefetched.
//!
//! The `slab` crate gives a value's address only after it has read whether the entry is vacant, so
//! a prefetch through it waits for the cache miss that it should hide.

use std::ops::{Index, IndexMut};

use crate::prefetch::prefetch_bytes;

/// Values with stable indexes. A new value takes the index that was vacated last.
#[derive(Debug)]
pub struct Slab<T> {
    entries: Vec<Option<T>>,
    vacant_indexes: Vec<usize>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            vacant_indexes: Vec::new(),
        }
    }
}

impl<T> Slab<T> {
    /// The number of values.
    pub fn len(&self) -> usize {
        self.entries.len() - self.vacant_indexes.len()
    }

    /// Whether there is no value.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// One more than the highest index ever used.
    pub fn get_index_limit(&self) -> usize {
        self.entries.len()
    }

    /// The index that the next [`Self::insert`] uses.
    pub fn get_vacant_index(&self) -> usize {
        (self.vacant_indexes.last().copied()).unwrap_or(self.entries.len())
    }

    /// Allocates `count` further entries, without writing to them.
    pub fn reserve(&mut self, count: usize) {
        self.entries.reserve(count);
    }

    /// Starts to load the first `length` bytes of the entry at `index`, if there is one.
    #[inline]
    pub fn prefetch(&self, index: usize, length: usize) {
        if let Some(entry) = self.entries.get(index) {
            prefetch_bytes(entry, length);
        }
    }

    /// Whether `index` has a value.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.get(index).is_some()
    }

    /// The value at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.entries.get(index)?.as_ref()
    }

    /// Like [`Self::get`], for changing the value.
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.entries.get_mut(index)?.as_mut()
    }

    /// Yields the values after their indexes, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (usize, &T)> {
        (self.entries.iter().enumerate())
            .filter_map(|(index, entry)| Some((index, entry.as_ref()?)))
    }

    /// Adds `value`, and returns its index.
    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        let Some(index) = self.vacant_indexes.pop() else {
            self.entries.push(Some(value));
            return self.entries.len() - 1;
        };
        self.entries[index] = Some(value);
        index
    }

    /// Removes and returns the value at `index`, which must have one.
    #[inline]
    pub fn remove(&mut self, index: usize) -> T {
        let value = self.entries[index].take().expect("the index has a value");
        self.vacant_indexes.push(index);
        value
    }
}

impl<T> Index<usize> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index has a value")
    }
}

impl<T> IndexMut<usize> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.get_mut(index).expect("the index has a value")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_keep_their_indexes_and_the_latest_vacancy_is_reused() {
        let mut slab = Slab::default();
        slab.reserve(100);
        assert_eq!(['a', 'b', 'c'].map(|value| slab.insert(value)), [0, 1, 2]);
        assert_eq!([0, 2].map(|index| slab.remove(index)), ['a', 'c']);
        assert_eq!((slab.len(), slab.get_index_limit()), (1, 3));
        assert_eq!(Vec::from_iter(slab.iter()), [(1, &'b')]);
        (0..4).for_each(|index| slab.prefetch(index, size_of::<char>()));
        for (value, expected) in [('d', 2), ('e', 0), ('f', 3)] {
            assert_eq!(
                (slab.get(expected), slab.get_vacant_index()),
                (None, expected)
            );
            assert_eq!(slab.insert(value), expected);
            assert_eq!(slab[expected], value);
        }
    }
}
