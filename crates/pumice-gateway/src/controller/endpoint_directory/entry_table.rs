//! The directory's entries. The departed ones may far outnumber the others, so no periodic pass visits them.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use pumice_wire::{EndpointId, Instant};

use super::registry::Entry;

/// An identifier has at most one entry.
#[derive(Default)]
pub(crate) struct EntryTable {
    /// Contiguous, so that a pass with cold caches runs at the speed of sequential memory.
    present: IndexMap<EndpointId, Entry, FixedState>,
    departed: BTreeMap<EndpointId, Box<Entry>>,
    /// The keys of `departed`, by the `proven_at` of their reports.
    departure_order: BTreeSet<(Instant, EndpointId)>,
}

impl EntryTable {
    pub fn len(&self) -> usize {
        self.present.len() + self.departed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get_departed_count(&self) -> usize {
        self.departed.len()
    }

    pub fn get(&self, endpoint_id: &EndpointId) -> Option<&Entry> {
        (self.present.get(endpoint_id)).or_else(|| Some(self.departed.get(endpoint_id)?))
    }

    pub fn get_mut(&mut self, endpoint_id: &EndpointId) -> Option<&mut Entry> {
        (self.present.get_mut(endpoint_id)).or_else(|| Some(self.departed.get_mut(endpoint_id)?))
    }

    /// The entries that have not departed.
    pub fn iter_present(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.present.values()
    }

    pub fn iter_present_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.present.values_mut()
    }

    /// All entries.
    pub fn values(&self) -> impl Iterator<Item = &Entry> {
        (self.present.values()).chain(self.departed.values().map(AsRef::as_ref))
    }

    /// The departed entry that was heard least recently.
    pub fn find_oldest_departed(&self) -> Option<EndpointId> {
        Some(self.departure_order.first()?.1)
    }

    /// `entry` has an identifier that the table lacks.
    pub fn insert(&mut self, entry: Entry) {
        let endpoint_id = entry.endpoint.get_id();
        if entry.endpoint.is_departed {
            (self.departure_order).insert((entry.report.proven_at, endpoint_id));
            self.departed.insert(endpoint_id, Box::new(entry));
        } else {
            self.present.insert(endpoint_id, entry);
        }
    }

    pub fn remove(&mut self, endpoint_id: &EndpointId) -> Option<Entry> {
        self.present.swap_remove(endpoint_id).or_else(|| {
            let entry = self.departed.remove(endpoint_id)?;
            (self.departure_order).remove(&(entry.report.proven_at, *endpoint_id));
            Some(*entry)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::fixture::{Fixture, create_instant};

    #[test]
    fn departed_entries_leave_the_passes_and_make_room_first() {
        let mut registry = Fixture::new(1).create_registry(&[1, 2, 3, 4, 5], 0);
        for id in [5, 2, 3] {
            registry.mark_departed(EndpointId(id));
        }
        let get_id = |entry: &Entry| entry.endpoint.get_id().0;
        let list_ids = |table: &EntryTable| BTreeSet::from_iter(table.values().map(get_id));
        assert_eq!(list_ids(&registry.entries), [1, 2, 3, 4, 5].into());
        assert!(registry.entries.iter_present().map(get_id).eq([1, 4]));
        assert!(registry.reserve_entry(create_instant(10_000), 5));
        assert_eq!(list_ids(&registry.entries), [1, 3, 4, 5].into());
    }
}
