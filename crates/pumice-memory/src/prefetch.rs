//! Loading the state of a batch of flows ahead of its use.
//!
//! With many flows, nearly every table access misses the processor's caches. Handling frames one by
//! one waits for each miss in turn, while a first pass over a batch lets them overlap.

use arrayvec::ArrayVec;

use pumice_wire::{Datagram, Frame, SessionId};

/// The most flows of one pass. Their state then fits the second-level cache many times over.
pub const BATCH_LENGTH: usize = 128;
const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the first `length` bytes of `value`.
#[inline(always)]
pub fn prefetch_bytes<T>(value: &T, length: usize) {
    prefetch_address(std::ptr::from_ref(value).cast(), length);
}

/// Starts to load `length` bytes from `start` on. Any address is safe.
#[inline(always)]
pub fn prefetch_address(start: *const u8, length: usize) {
    for offset in (0..length).step_by(CACHE_LINE_BYTES).chain([length - 1]) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}

/// Starts to load all of `value`.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    prefetch_bytes(value, size_of::<T>());
}

/// Calls `visit` with batches of the session ids that `datagrams` name, none of them verified.
pub fn visit_sessions<'a>(
    datagrams: impl Iterator<Item = &'a [u8]>,
    visit: impl FnMut(&[SessionId]),
) {
    visit_frame_keys(datagrams, Frame::peek_session_id, visit);
}

/// Calls `visit` with batches of the keys that `get_key` finds in the frames of `datagrams`.
/// Consecutive frames with one key count once.
pub fn visit_frame_keys<'a, Key: PartialEq>(
    datagrams: impl Iterator<Item = &'a [u8]>,
    get_key: impl Fn(&Frame<'a>) -> Option<Key>,
    mut visit: impl FnMut(&[Key]),
) {
    let mut batch = ArrayVec::<_, BATCH_LENGTH>::new();
    // Iterator adapters would move each frame through memory, which doubles the time of this pass.
    for bytes in datagrams {
        let Ok(datagram) = Datagram::parse(bytes) else {
            continue;
        };
        for frame in datagram.iter_frames() {
            let Some(key) = frame.as_ref().ok().and_then(&get_key) else {
                continue;
            };
            if batch.is_full() {
                visit(&batch.take());
            }
            if batch.last() != Some(&key) {
                batch.push(key);
            }
        }
    }
    // A single lookup has nothing to overlap with.
    if batch.len() > 1 {
        visit(&batch);
    }
}
