//! A BPF array in this process's memory. An update is a few stores, with no system call.

use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU32, AtomicU64};

use aya::maps::Map;
use memmap2::{MmapOptions, MmapRaw};
use pumice_xdp::{RecoveryTable, Slot, SlotValue, SynCredit};

/// An element that the program may access at any time.
///
/// # Safety
///
/// Any bits are a valid value, and all access is atomic.
pub(super) unsafe trait SharedElement {}

// SAFETY: an atomic integer.
unsafe impl SharedElement for AtomicU32 {}
// SAFETY: an atomic integer.
unsafe impl SharedElement for AtomicU64 {}
// SAFETY: an array has only its elements.
unsafe impl<T: SharedElement, const N: usize> SharedElement for [T; N] {}
// SAFETY: it has only integers, which are atomic or behind an atomic lock.
unsafe impl SharedElement for RecoveryTable {}
// SAFETY: it has only atomic integers, and padding that nothing accesses.
unsafe impl SharedElement for SynCredit {}
// SAFETY: a slot accesses its fields as atomic integers.
unsafe impl<V: SlotValue> SharedElement for Slot<V> {}

/// The mapping keeps the array alive without a descriptor.
pub(super) struct MappedArray<T>(MmapRaw, PhantomData<fn() -> T>);

impl<T: SharedElement> MappedArray<T> {
    /// Maps the first `length` elements of `map`.
    pub fn from_map(map: &Map, length: u32) -> io::Result<Self> {
        let Map::Array(data) = map else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        Self::from_descriptor(data.fd().as_fd(), length)
    }

    pub fn from_descriptor(descriptor: BorrowedFd<'_>, length: u32) -> io::Result<Self> {
        let memory = (MmapOptions::new().len(length as usize * size_of::<T>()))
            .populate()
            .map_raw(descriptor.as_raw_fd())?;
        Ok(Self(memory, PhantomData))
    }

    /// Zeroed memory that no program reads.
    #[cfg(test)]
    pub fn create_anonymous(length: u32) -> Self {
        let memory = (MmapOptions::new().len(length as usize * size_of::<T>())).map_anon();
        Self(memory.unwrap().into(), PhantomData)
    }
}

impl<T: SharedElement> Deref for MappedArray<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned, and `T` is valid in shared memory.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / size_of::<T>()) }
    }
}
