//! The maps. The loader finds them by name, and sets the lengths of the five tables.

use core::cell::UnsafeCell;
use core::sync::atomic::Ordering;

use aya_ebpf::bindings::{BPF_F_MMAPABLE, BPF_F_NO_PREALLOC};
use aya_ebpf::macros::map;
use aya_ebpf::maps::{Array, LpmTrie, PerCpuArray, lpm_trie::Key};
use pumice_wire::DatagramFlags;

use crate::{
    EndpointEntry, FIN_REPORT_SLOT_COUNT, IPV6_WORD_COUNT, Ipv4FlowEntry, NextHop, Outcome,
    PROBE_COUNT, PackedIp, Parameters, Slot, SlotValue, WideFlowEntry, get_first_index,
};

#[map]
pub(super) static IPV4_FLOWS: Array<Slot<Ipv4FlowEntry>> =
    Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
pub(super) static WIDE_FLOWS: Array<Slot<WideFlowEntry>> =
    Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
pub(super) static ENDPOINTS: Array<Slot<EndpointEntry>> =
    Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static NEXT_HOPS: LpmTrie<[u32; IPV6_WORD_COUNT], NextHop> =
    LpmTrie::with_max_entries(1, BPF_F_NO_PREALLOC);
#[map]
static FIN_REPORTS: Array<AtomicU64> = Array::with_max_entries(1, BPF_F_MMAPABLE);
/// The flags of the datagrams that the gateway sends.
#[map]
static FLAGS: Array<u8> = Array::with_max_entries(1, 0);
#[map]
static COUNTERS: PerCpuArray<u64> = PerCpuArray::with_max_entries(Outcome::ALL.len() as u32, 0);

#[unsafe(no_mangle)]
// SAFETY: every field is an integer.
static PARAMETERS: Parameters = unsafe { core::mem::zeroed() };

/// The constants that the loader wrote over the initializer of [`PARAMETERS`].
#[inline(always)]
pub(super) fn get_parameters() -> &'static Parameters {
    let mut pointer = &raw const PARAMETERS;
    // SAFETY: the empty statement only hides the initializer from the optimizer.
    unsafe {
        core::arch::asm!("/* {0} */", inout(reg) pointer, options(pure, readonly, nostack));
        &*pointer
    }
}

/// The slot of `key` and a consistent copy of its value.
#[inline(always)]
pub(super) fn find_slot<V: SlotValue>(
    table: &'static Array<Slot<V>>,
    capacity: u32,
    key: u64,
) -> Option<(&'static Slot<V>, V)> {
    let first_index = get_first_index(key, capacity);
    for offset in 0..PROBE_COUNT {
        let slot = table.get(first_index + offset)?;
        if slot.get_key() == key {
            return Some((slot, slot.read(key)?));
        }
    }
    None
}

/// Tells worker `lane` that `session_id` is closing, and returns whether it could. If two CPUs
/// race for a slot, one report is lost, and that flow stays cached until its idle timeout.
#[inline(always)]
pub(super) fn report_fin(lane: u8, session_id: u64) -> bool {
    let index = u32::from(lane) * FIN_REPORT_SLOT_COUNT
        + get_first_index(session_id, FIN_REPORT_SLOT_COUNT);
    let Some(slot) = FIN_REPORTS
        .get(index)
        .filter(|_| get_parameters().reports_fins != 0)
    else {
        return false;
    };
    let occupant = slot.load(Ordering::Relaxed);
    if occupant == 0 {
        slot.store(session_id, Ordering::Relaxed);
    }
    occupant == 0 || occupant == session_id
}

#[inline(always)]
pub(super) fn get_datagram_flags() -> Option<DatagramFlags> {
    FLAGS.get(0).copied().map(DatagramFlags::from_bits_retain)
}

#[inline(always)]
pub(super) fn count_outcome(outcome: Outcome) {
    if let Some(counter) = COUNTERS.get_ptr_mut(outcome as u32) {
        // SAFETY: the value belongs to this CPU, on which the program does not nest.
        unsafe { *counter += 1 };
    }
}

/// `None` if a datagram for `ip` needs the kernel's stack.
#[inline(always)]
pub(super) fn find_next_hop(ip: &PackedIp<IPV6_WORD_COUNT>) -> Option<&'static NextHop> {
    let key = Key::new(8 * size_of_val(ip) as u32, ip.0);
    (NEXT_HOPS.get(&key)).filter(|next_hop| next_hop.interface_index != 0)
}

/// The relaxed operations of the standard atomic integers, which this target cannot compile.
#[repr(transparent)]
pub(crate) struct Atomic<T>(UnsafeCell<T>);

// SAFETY: every access is one load or one store.
unsafe impl<T: Send> Sync for Atomic<T> {}

pub(crate) type AtomicU32 = Atomic<u32>;
pub(crate) type AtomicU64 = Atomic<u64>;

impl<T: Copy> Atomic<T> {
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
