//! A table in a memory-mapped BPF array. An update is a few stores, with no system call.

use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

use aya::maps::Map;
use memmap2::{MmapOptions, MmapRaw};
use pumice_wire::Instant;
use pumice_xdp::{PROBE_COUNT, Slot, SlotValue, Tick, get_first_index};

/// Without this minimum, the keys of a crowded window would displace one another on every packet.
const MIN_DISPLACED_IDLE_TIME: Duration = Duration::from_secs(2);

/// A fixed-size cache by non-zero key, which any thread may write while the program reads it.
pub struct SharedTable<V> {
    memory: MmapRaw,
    capacity: u32,
    /// Racing writers may take it below zero for a moment.
    entry_count: AtomicIsize,
    value_type: PhantomData<V>,
}

impl<V: SlotValue + PartialEq> SharedTable<V> {
    /// `map` is an array of `capacity + PROBE_COUNT` slots.
    pub(super) fn map(map: &Map, capacity: u32) -> io::Result<Self> {
        Ok(Self::new(
            map_array(map, Self::get_length(capacity))?,
            capacity,
        ))
    }

    fn new(memory: MmapRaw, capacity: u32) -> Self {
        Self {
            memory,
            capacity,
            entry_count: AtomicIsize::new(0),
            value_type: PhantomData,
        }
    }

    fn get_length(capacity: u32) -> usize {
        (capacity + PROBE_COUNT) as usize * size_of::<Slot<V>>()
    }

    /// The occupied slots.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count.load(Relaxed).max(0).cast_unsigned()
    }

    /// The kernel memory of the table, which does not depend on the entry count.
    pub fn get_allocated_bytes(&self) -> usize {
        self.memory.len()
    }

    /// Sets the value of `key`. If all of its slots are occupied, it displaces the one unused the
    /// longest, unless that is under two seconds. Returns whether the table has the value.
    #[inline]
    pub fn insert(&self, now: Instant, key: u64, value: &V) -> bool {
        let window = self.get_window(key);
        let find_idle = || {
            let get_idle_time = |slot: &&Slot<V>| get_slot_idle_time(now, slot);
            (window.iter().max_by_key(get_idle_time))
                .filter(|slot| get_idle_time(slot) >= MIN_DISPLACED_IDLE_TIME)
        };
        let slot = (self.find_slot(key))
            .or_else(|| window.iter().find(|slot| slot.get_key() == 0))
            .or_else(find_idle);
        let Some(slot) = slot.filter(|_| key != 0) else {
            return false;
        };
        slot.record_use(convert_instant(now));
        if (slot.get_key() != key || slot.read(key).as_ref() != Some(value))
            && slot.write(key, value)
        {
            self.entry_count.fetch_add(1, Relaxed);
        }
        true
    }

    /// Removes `key`, and any duplicate that racing writers made.
    pub fn remove(&self, key: u64) {
        for slot in self.get_window(key) {
            if key != 0 && slot.get_key() == key && slot.remove(key) {
                self.entry_count.fetch_sub(1, Relaxed);
            }
        }
    }

    /// A lower bound, within 140 ms, of the time since `key` was inserted or the program used it.
    pub fn get_idle_time(&self, now: Instant, key: u64) -> Option<Duration> {
        Some(get_slot_idle_time(now, self.find_slot(key)?))
    }

    #[inline]
    fn find_slot(&self, key: u64) -> Option<&Slot<V>> {
        (self.get_window(key).iter()).find(|slot| slot.get_key() == key)
    }

    #[inline]
    fn get_window(&self, key: u64) -> &[Slot<V>] {
        let first_index = get_first_index(key, self.capacity) as usize;
        // SAFETY: `first_index` is below `capacity`, and the page-aligned mapping has
        // `capacity + PROBE_COUNT` slots, in which any bits are valid and all access is atomic.
        unsafe {
            let first_slot = self.memory.as_ptr().cast::<Slot<V>>().add(first_index);
            std::slice::from_raw_parts(first_slot, PROBE_COUNT as usize)
        }
    }
}

/// Maps the first `length` bytes of the array `map`.
pub(super) fn map_array(map: &Map, length: usize) -> io::Result<MmapRaw> {
    let Map::Array(data) = map else {
        return Err(io::ErrorKind::InvalidInput.into());
    };
    MmapOptions::new()
        .len(length)
        .populate()
        .map_raw(data.fd().as_fd().as_raw_fd())
}

fn convert_instant(instant: Instant) -> Tick {
    Tick::from_nanos(instant.as_micros().saturating_mul(1000))
}

fn get_slot_idle_time<V: SlotValue>(now: Instant, slot: &Slot<V>) -> Duration {
    Duration::from_nanos(slot.get_last_use().get_age_nanos(convert_instant(now)))
}

#[cfg(test)]
mod tests {
    use pumice_xdp::{EndpointEntry, PackedIp};

    use super::*;

    const ENTRY: EndpointEntry = EndpointEntry {
        lease_end_nanos: 1,
        ip: PackedIp([2; 4]),
        port: 3,
        incarnation: 4,
    };

    #[test]
    fn full_window_displaces_only_the_idle_entry() {
        let length = SharedTable::<EndpointEntry>::get_length(1);
        let memory = MmapOptions::new().len(length).map_anon().unwrap();
        let table = SharedTable::new(memory.into(), 1);
        let (start, later) = (Instant::ZERO, Instant::from_micros(5_000_000));
        assert!(!table.insert(start, 0, &ENTRY));
        assert!((1..=8).all(|key| table.insert(start, key, &ENTRY)));
        assert!(!table.insert(start, 9, &ENTRY));

        assert!((1..=8).all(|key| key == 5 || table.insert(later, key, &ENTRY)));
        assert!(table.insert(later, 9, &ENTRY) && !table.insert(later, 10, &ENTRY));
        assert_eq!(table.get_idle_time(later, 5), None);
        assert_eq!(table.get_idle_time(later, 9), Some(Duration::ZERO));
        assert_eq!(table.get_entry_count(), 8);
        (1..=10).for_each(|key| table.remove(key));
        assert_eq!(table.get_entry_count(), 0);
    }
}
