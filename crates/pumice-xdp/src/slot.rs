//! The slots of the tables in memory that the gateway and the program share.
//!
//! Neither side locks. A slot carries a hash of its key and value, and a reader that copies it
//! during a write sees a mismatch and treats the slot as vacant. Unlike a sequence lock, this needs
//! no memory barrier in the program.

use core::mem::MaybeUninit;
use core::sync::atomic::Ordering::Relaxed;
#[cfg(not(target_arch = "bpf"))]
pub(crate) use core::sync::atomic::{AtomicU32, AtomicU64};

#[cfg(target_arch = "bpf")]
pub(crate) use crate::program::atomic::{AtomicU32, AtomicU64};

/// An endpoint is in one of this many consecutive slots, so the directory has that many beyond its capacity.
pub const PROBE_COUNT: u32 = 8;
/// 2^64 divided by the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The first slot that may hold `key` in a table of `capacity`.
#[inline(always)]
pub const fn get_first_index(key: u64, capacity: u32) -> u32 {
    (((key.wrapping_mul(MULTIPLIER) >> 32) * capacity as u64) >> 32) as u32
}

/// A value that a [`Slot`] copies in 64-bit words.
///
/// # Safety
///
/// The type has no padding, any bits are a valid value, and its alignment is 8.
pub unsafe trait SlotValue: Copy {}

/// A key, which is 0 in a vacant slot, and its value. Shared memory holds the only instances.
#[repr(C)]
pub struct Slot<V> {
    key: AtomicU64,
    value: core::cell::UnsafeCell<V>,
    hash: AtomicU32,
    last_use_millis: AtomicU32,
}

// SAFETY: `value` is accessed only through `get_words`, which is atomic.
unsafe impl<V: SlotValue> Sync for Slot<V> {}

impl<V: SlotValue> Slot<V> {
    /// The key, or 0.
    #[inline(always)]
    pub fn get_key(&self) -> u64 {
        self.key.load(Relaxed)
    }

    /// The value, if it was written whole, and for `key`.
    #[inline(always)]
    pub fn read(&self, key: u64) -> Option<V> {
        let (value, hash) = self.copy_value(key);
        (hash == self.hash.load(Relaxed)).then_some(value)
    }

    /// The value, for the only thread that writes the slot.
    #[inline(always)]
    pub fn read_unverified(&self) -> V {
        self.copy_value(0).0
    }

    /// The value, and its hash with `key`.
    #[inline(always)]
    fn copy_value(&self, key: u64) -> (V, u32) {
        let mut value = MaybeUninit::<V>::uninit();
        let mut hash = mix_word(MULTIPLIER, key);
        for (index, word) in self.get_words().iter().enumerate() {
            let word = word.load(Relaxed);
            hash = mix_word(hash, word);
            // SAFETY: `V` consists of exactly these words, and is aligned for them.
            unsafe { value.as_mut_ptr().cast::<u64>().add(index).write(word) };
        }
        // SAFETY: every word was written, and any bits are a valid `V`.
        (unsafe { value.assume_init() }, hash as u32)
    }

    /// Replaces the key and the value.
    #[inline(always)]
    pub fn write(&self, key: u64, value: &V) {
        let mut hash = mix_word(MULTIPLIER, key);
        for (index, target) in self.get_words().iter().enumerate() {
            // SAFETY: `V` consists of exactly these words, has no padding and is aligned for them.
            let word = unsafe { core::ptr::from_ref(value).cast::<u64>().add(index).read() };
            hash = mix_word(hash, word);
            target.store(word, Relaxed);
        }
        self.hash.store(hash as u32, Relaxed);
        self.key.store(key, Relaxed);
    }

    /// Vacates the slot. Its value stays unreadable while the same key is written again.
    pub fn clear(&self) {
        self.key.store(0, Relaxed);
        self.hash
            .store(self.hash.load(Relaxed).wrapping_add(1), Relaxed);
    }

    /// The low 32 bits of `CLOCK_MONOTONIC` in milliseconds at the latest [`Self::record_use`].
    #[inline(always)]
    pub fn get_last_use(&self) -> u32 {
        self.last_use_millis.load(Relaxed)
    }

    /// Marks the slot as used at `now_millis`.
    #[inline(always)]
    pub fn record_use(&self, now_millis: u32) {
        self.last_use_millis.store(now_millis, Relaxed);
    }

    #[inline(always)]
    pub(crate) fn get_first_word(&self) -> u64 {
        self.get_words()[0].load(Relaxed)
    }

    #[inline(always)]
    fn get_words(&self) -> &[AtomicU64] {
        // SAFETY: `V` is aligned to 8 without padding, and is inside an `UnsafeCell`.
        unsafe { core::slice::from_raw_parts(self.value.get().cast(), size_of::<V>() / 8) }
    }
}

/// The low half of the result depends on every bit of both inputs.
#[inline(always)]
const fn mix_word(hash: u64, word: u64) -> u64 {
    let product = (hash ^ word).wrapping_mul(MULTIPLIER);
    product ^ (product >> 32)
}

#[cfg(test)]
mod tests {
    extern crate std;

    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    struct Words([u64; 6]);

    // SAFETY: an array of `u64`.
    unsafe impl SlotValue for Words {}

    fn create_slot() -> Slot<Words> {
        // SAFETY: every field is an integer.
        unsafe { core::mem::zeroed() }
    }

    #[test]
    fn value_is_read_only_for_its_key() {
        let slot = create_slot();
        assert_eq!(slot.read(0), None);
        slot.write(7, &Words([1; 6]));
        assert_eq!((slot.read(7), slot.read(8)), (Some(Words([1; 6])), None));
        slot.clear();
        assert_eq!((slot.get_key(), slot.read(7)), (0, None));
    }

    #[test]
    fn reader_never_sees_a_mix_of_two_writes() {
        let slot = &create_slot();
        let write_values = |first_value: u64| {
            for value in first_value..first_value + 1_000_000 {
                slot.write(7, &Words([value; 6]));
            }
        };
        std::thread::scope(|scope| {
            let writers = [0, 1 << 40].map(|value| scope.spawn(move || write_values(value)));
            while !writers.iter().all(|writer| writer.is_finished()) {
                if let Some(Words(words)) = slot.read(7) {
                    assert_eq!(words, [words[0]; 6]);
                }
            }
        });
    }
}
