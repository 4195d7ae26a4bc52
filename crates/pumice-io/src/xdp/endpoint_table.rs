//! The program's directory: an open-addressing table of fixed size.

use std::sync::atomic::{
    AtomicU32, AtomicU64,
    Ordering::{Relaxed, Release},
    fence,
};

use pumice_wire::{EndpointId, Instant};
use pumice_xdp::{
    EndpointEntry, EndpointKeys, PROBE_COUNT, Slot, UnderlayAddress, get_first_index,
};

use super::mapped_array::MappedArray;

/// The leases, which one thread writes while the program reads them.
pub struct EndpointTable {
    slots: MappedArray<Slot<EndpointEntry>>,
    /// The words of the [`EndpointKeys`] of each slot.
    keys: MappedArray<[AtomicU64; 5]>,
    hints: MappedArray<AtomicU32>,
    entry_count: usize,
}

impl EndpointTable {
    /// `slots` has the capacity and [`PROBE_COUNT`] more.
    pub(super) fn new(
        slots: MappedArray<Slot<EndpointEntry>>,
        keys: MappedArray<[AtomicU64; 5]>,
        hints: MappedArray<AtomicU32>,
    ) -> Self {
        Self {
            slots,
            keys,
            hints,
            entry_count: 0,
        }
    }

    /// The occupied slots.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// The kernel memory of the table, which does not depend on the entry count.
    pub fn get_allocated_bytes(&self) -> usize {
        size_of_val(&*self.slots) + size_of_val(&*self.keys) + size_of_val(&*self.hints)
    }

    /// Sets the entry of `endpoint_id`, which is not 0. If all of its slots are occupied, it
    /// displaces an entry whose lease has ended. Returns whether the table has the entry.
    pub fn insert(
        &mut self,
        now: Instant,
        endpoint_id: EndpointId,
        entry: &EndpointEntry,
        keys: &EndpointKeys,
    ) -> bool {
        let (key, window) = (endpoint_id.0.into(), self.get_window(endpoint_id));
        let find_key = |key| window.iter().find(|slot| slot.get_key() == key);
        let has_expired = |slot: &&Slot<EndpointEntry>| {
            slot.read_unverified().lease_end_nanos / 1000 < now.as_micros()
        };
        let Some(slot) =
            (find_key(key).or_else(|| find_key(0))).or_else(|| window.iter().find(has_expired))
        else {
            return false;
        };
        let is_vacant = slot.get_key() == 0;
        let index = (self.slots.element_offset(slot)).expect("the window is part of `slots`");
        for (target, word) in self.keys[index].iter().zip(keys.to_words()) {
            target.store(word, Relaxed);
        }
        fence(Release);
        slot.write(key, entry);
        self.hints[UnderlayAddress::from(entry).get_hint_index() as usize]
            .store(endpoint_id.0, Relaxed);
        self.entry_count += usize::from(is_vacant);
        true
    }

    /// Removes the entry of `endpoint_id`, which is not 0.
    pub fn remove(&mut self, endpoint_id: EndpointId) {
        let mut window = self.get_window(endpoint_id).iter();
        if let Some(slot) = window.find(|slot| slot.get_key() == u64::from(endpoint_id.0)) {
            slot.clear();
            self.entry_count -= 1;
        }
    }

    fn get_window(&self, endpoint_id: EndpointId) -> &[Slot<EndpointEntry>] {
        let capacity = self.slots.len() as u32 - PROBE_COUNT;
        let first_index = get_first_index(endpoint_id.0.into(), capacity);
        &self.slots[first_index as usize..][..PROBE_COUNT as usize]
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::MacKey;
    use pumice_xdp::{ENDPOINT_HINT_COUNT, PackedIp};

    use super::*;

    #[test]
    fn full_window_displaces_only_an_expired_entry() {
        let mut table = EndpointTable::new(
            MappedArray::create_anonymous(1 + PROBE_COUNT),
            MappedArray::create_anonymous(1 + PROBE_COUNT),
            MappedArray::create_anonymous(ENDPOINT_HINT_COUNT),
        );
        let keys = EndpointKeys {
            link_secret: 0,
            endpoint_key: MacKey([0; 16]),
            gateway_key: MacKey([0; 16]),
        };
        let mut insert = |now_micros, number, end_micros: u64| {
            let entry = EndpointEntry {
                lease_end_nanos: end_micros * 1000,
                ip: PackedIp([2; 4]),
                port: 3,
                incarnation: 4,
            };
            table.insert(
                Instant::from_micros(now_micros),
                EndpointId(number),
                &entry,
                &keys,
            )
        };
        assert!((1..=8).all(|number| insert(0, number, 10)));
        assert!(!insert(5, 9, 30));
        assert!((1..=8).all(|number| number == 5 || insert(5, number, 30)));
        assert!(insert(20, 9, 30) && !insert(20, 10, 30));
        table.remove(EndpointId(5));
        assert_eq!(table.get_entry_count(), 8);
        (1..=10).for_each(|number| table.remove(EndpointId(number)));
        assert_eq!(table.get_entry_count(), 0);
    }
}
