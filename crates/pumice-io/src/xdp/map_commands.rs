//! The map commands that the loader lacks.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use aya::maps::{Map, MapData, RingBuf};

use crate::bpf::{call_bpf, split_pointer};

const MAP_TYPE_RINGBUF: u32 = 27;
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

pub(super) fn create_ring(capacity_bytes: u32) -> io::Result<RingBuf<MapData>> {
    let descriptor = create_map(MAP_TYPE_RINGBUF, [0, 0], capacity_bytes, 0)?;
    let data = MapData::from_fd(descriptor).map_err(io::Error::other)?;
    super::convert_map(Map::RingBuf(data))
}

/// Sets the `rings` at their indexes of `rings_map`.
pub(super) fn insert_rings<'a>(
    rings_map: &Map,
    rings: impl Iterator<Item = (u32, BorrowedFd<'a>)>,
) -> io::Result<()> {
    let Map::ArrayOfMaps(data) = rings_map else {
        return Err(io::ErrorKind::InvalidInput.into());
    };
    update_map_of_maps(data.fd().as_fd(), rings)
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
