//! Starts the loads of cache lines that a later step needs.
//!
//! BPF has no prefetch instruction, and a processor runs only a few hundred instructions beyond an unfinished load.
//! So a call gains only by making several cache misses concurrent. A read of the clock or an atomic operation waits
//! for all earlier loads, and must not come between them. Lines that are only written need no call.
//! `journal/receive-thread.md` has the gain of each call, and the calls that lost.

use aya_ebpf::programs::XdpContext;
use pumice_wire::EndpointId;

use super::maps;
use super::plain::get_bytes;
use crate::{Phase, RecoverySlot, RecoveryTable};

const CACHE_LINE_BYTES: usize = 64;
/// The lines of a frame with a short request.
const FRAME_LINE_COUNT: usize = 5;
/// The lines of a slot that has parked such a request, after the one of its entry.
const SLOT_LINE_COUNT: usize = 5;

/// Loads the payload of a short frame, which another core or the card has just written.
#[inline(never)]
pub(super) fn prefetch_frame(context: &XdpContext) {
    for line in 1..FRAME_LINE_COUNT {
        let Some(bytes) = get_bytes(context, line * CACHE_LINE_BYTES, 1) else {
            break;
        };
        load_byte(bytes.as_ptr());
    }
}

/// Loads the packet that `table` has parked for `id`, if there is one.
#[inline(always)]
pub(super) fn prefetch_parked_slot(table: &RecoveryTable, id: u64) {
    const { assert!(SLOT_LINE_COUNT * CACHE_LINE_BYTES < size_of::<RecoverySlot>()) };
    if let Some(index) = table.find_index(id, Phase::Parked) {
        let start = core::ptr::from_ref(table.get_slot(index)).cast::<u8>();
        for line in 1..SLOT_LINE_COUNT + 1 {
            load_byte(start.wrapping_add(line * CACHE_LINE_BYTES));
        }
    }
}

/// Loads the directory's first slot for `endpoint_id`, which usually has its entry, and that slot's keys.
#[inline(always)]
pub(super) fn prefetch_endpoint(endpoint_id: EndpointId) {
    let index = maps::get_first_endpoint_index(endpoint_id.0);
    prefetch_value(maps::get_endpoint_slot(index));
    prefetch_value(maps::get_endpoint_keys(index));
}

/// Loads the bucket of plain TCP flows at `index`, if there is one.
#[inline(always)]
pub(super) fn prefetch_bucket(index: u32) {
    prefetch_value(maps::get_holder_bucket(index));
}

#[inline(always)]
fn prefetch_value<T>(value: Option<&T>) {
    if let Some(value) = value {
        load_byte(core::ptr::from_ref(value).cast());
    }
}

#[inline(always)]
fn load_byte(pointer: *const u8) {
    // SAFETY: each caller passes a byte of a map's value or of the frame, and any concurrent write is harmless.
    unsafe { pointer.read_volatile() };
}
