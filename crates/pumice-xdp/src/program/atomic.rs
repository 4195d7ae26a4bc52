//! The operations of the standard atomic integers, which this target cannot compile.

use core::arch::asm;
use core::cell::UnsafeCell;
use core::sync::atomic::Ordering;

/// Loads and stores are relaxed, and the other operations are full barriers.
#[repr(transparent)]
pub struct Atomic<T>(UnsafeCell<T>);

// SAFETY: every access is one instruction.
unsafe impl<T: Send> Sync for Atomic<T> {}

pub type AtomicU32 = Atomic<u32>;
pub type AtomicU64 = Atomic<u64>;

impl<T: Copy> Atomic<T> {
    pub const fn new(value: T) -> Self {
        Self(UnsafeCell::new(value))
    }

    #[inline(always)]
    pub fn load(&self, _: Ordering) -> T {
        // SAFETY: an aligned access of up to 64 bits is one instruction.
        unsafe { self.0.get().read_volatile() }
    }

    #[inline(always)]
    pub fn store(&self, value: T, _: Ordering) {
        // SAFETY: as in `load`.
        unsafe { self.0.get().write_volatile(value) }
    }
}

impl<T: Copy> pumice_wire::SharedInteger<T> for Atomic<T> {
    #[inline(always)]
    fn get(&self) -> T {
        self.load(Ordering::Relaxed)
    }

    #[inline(always)]
    fn set(&self, value: T) {
        self.store(value, Ordering::Relaxed);
    }
}

impl AtomicU64 {
    #[inline(always)]
    pub fn fetch_add(&self, mut value: u64, _: Ordering) -> u64 {
        // SAFETY: the instruction accesses only this integer.
        unsafe {
            asm!("{1} = atomic_fetch_add((u64 *)({0} + 0), {1})", in(reg) self.0.get(), inout(reg) value);
        }
        value
    }

    #[inline(always)]
    pub fn swap(&self, mut value: u64, _: Ordering) -> u64 {
        // SAFETY: as in `fetch_add`.
        unsafe { asm!("{1} = xchg_64({0} + 0, {1})", in(reg) self.0.get(), inout(reg) value) };
        value
    }

    #[inline(always)]
    pub fn compare_exchange(
        &self,
        old: u64,
        new: u64,
        _: Ordering,
        _: Ordering,
    ) -> Result<u64, u64> {
        let mut actual = old;
        // SAFETY: as in `fetch_add`.
        unsafe {
            asm!("r0 = cmpxchg_64({0} + 0, r0, {1})", in(reg) self.0.get(), in(reg) new, inout("r0") actual);
        }
        if actual == old { Ok(old) } else { Err(actual) }
    }
}
