//! Allocates the chunks of a flow table, and publishes them to the program.
//!
//! An update of a map of maps waits for an RCU grace period. So a worker only queues the update,
//! and uses its chunk at once. Until the update, the program passes that chunk's packets.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Mutex, PoisonError};

use aya::maps::{Map, MapData};
use pumice_xdp::{FlowValue, Slot};

use super::map_commands::{create_map, update_map_of_maps};
use super::mapped_array::MappedArray;
use crate::Waker;

const MAP_TYPE_ARRAY: u32 = 2;
const FLAG_MMAPABLE: u32 = 1 << 10;

/// The program's array of the chunks of one table.
pub struct ChunkDirectory {
    map: MapData,
    /// An empty chunk that replaces freed ones, since deletions cannot be batched.
    placeholder: OwnedFd,
    /// The latest chunk of each changed index, so it has at most as many entries as `map`.
    updates: Mutex<BTreeMap<u32, Option<OwnedFd>>>,
    /// Readable while [`Self::publish_updates`] has work.
    pub waker: Waker,
}

impl ChunkDirectory {
    pub(super) fn new<V: FlowValue>(map: Map) -> io::Result<Self> {
        let Map::ArrayOfMaps(map) = map else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        Ok(Self {
            map,
            placeholder: create_chunk::<V>()?,
            updates: Mutex::default(),
            waker: Waker::new()?,
        })
    }

    /// Allocates a zeroed chunk for `index`.
    pub(super) fn add_chunk<V: FlowValue>(&self, index: u32) -> io::Result<MappedArray<Slot<V>>> {
        let chunk = create_chunk::<V>()?;
        let slots = MappedArray::from_descriptor(chunk.as_fd(), V::CHUNK_LENGTH)?;
        self.queue_update(index, Some(chunk));
        Ok(slots)
    }

    /// Lets the kernel free the chunk at `index` once it is unmapped.
    pub(super) fn remove_chunk(&self, index: u32) {
        self.queue_update(index, None);
    }

    fn queue_update(&self, index: u32, chunk: Option<OwnedFd>) {
        (self.updates.lock().unwrap_or_else(PoisonError::into_inner)).insert(index, chunk);
        self.waker.wake();
    }

    /// Applies the queued updates. It blocks for some milliseconds, and only one thread may call it.
    pub fn publish_updates(&self) -> io::Result<()> {
        self.waker.reset();
        let updates =
            std::mem::take(&mut *self.updates.lock().unwrap_or_else(PoisonError::into_inner));
        if updates.is_empty() {
            return Ok(());
        }
        let chunks = (updates.iter())
            .map(|(index, chunk)| (*index, chunk.as_ref().unwrap_or(&self.placeholder).as_fd()));
        update_map_of_maps(self.map.fd().as_fd(), chunks)
    }
}

fn create_chunk<V: FlowValue>() -> io::Result<OwnedFd> {
    let sizes = [size_of::<u32>(), size_of::<Slot<V>>()].map(|size| size as u32);
    create_map(MAP_TYPE_ARRAY, sizes, V::CHUNK_LENGTH, FLAG_MMAPABLE)
}
