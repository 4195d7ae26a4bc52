//! The map commands that the loader lacks.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use crate::bpf::{call_bpf, split_pointer};

const MAP_CREATE: libc::c_int = 0;
const MAP_UPDATE_BATCH: libc::c_int = 26;

pub(super) fn create_map(
    map_type: u32,
    [key_bytes, value_bytes]: [u32; 2],
    max_entries: u32,
    flags: u32,
) -> io::Result<OwnedFd> {
    let mut attributes = [map_type, key_bytes, value_bytes, max_entries, flags];
    // SAFETY: `attributes` has no pointer, and the command returns a new descriptor.
    unsafe {
        call_bpf(MAP_CREATE, &mut attributes)
            .map(|descriptor| OwnedFd::from_raw_fd(descriptor as _))
    }
}

/// Sets the `inner_maps` at their indexes of `outer_map`, and then waits for one RCU grace period.
pub(super) fn update_map_of_maps<'a>(
    outer_map: BorrowedFd<'_>,
    inner_maps: impl Iterator<Item = (u32, BorrowedFd<'a>)>,
) -> io::Result<()> {
    let (keys, values): (Vec<_>, Vec<_>) = inner_maps.unzip();
    let mut attributes = [
        [0; 2],
        [0; 2],
        split_pointer(keys.as_ptr()),
        split_pointer(values.as_ptr()),
        [keys.len() as u32, outer_map.as_raw_fd().cast_unsigned()],
    ];
    // SAFETY: the command reads `keys.len()` keys and descriptors of 4 bytes each.
    unsafe { call_bpf(MAP_UPDATE_BATCH, attributes.as_flattened_mut()) }.map(drop)
}
