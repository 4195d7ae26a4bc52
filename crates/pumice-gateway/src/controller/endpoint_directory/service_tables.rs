//! The copies of the hosts' service tables.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{EndpointId, Instant, ServiceTableCopy};

/// A process and its clone or successor must not overwrite each other's copy before a verdict decides between them.
const MAX_COPIES_PER_ENDPOINT: usize = 2;

#[derive(Default)]
pub(super) struct ServiceTables {
    /// Each has the time of its last heartbeat.
    copies: BTreeMap<EndpointId, Vec<(SocketAddr, Instant, ServiceTableCopy)>>,
}

impl ServiceTables {
    /// The copy for a heartbeat whose nonce has proved `address`. It may replace the least recently used one.
    pub fn open_copy(
        &mut self,
        now: Instant,
        endpoint_id: EndpointId,
        address: SocketAddr,
    ) -> &mut ServiceTableCopy {
        let copies = self.copies.entry(endpoint_id).or_default();
        let old_index = copies.iter().position(|own| own.0 == address);
        let copy = old_index.map(|index| copies.remove(index).2);
        copies.truncate(MAX_COPIES_PER_ENDPOINT - 1);
        copies.insert(0, (address, now, copy.unwrap_or_default()));
        &mut copies[0].2
    }

    pub fn find_copy(
        &mut self,
        endpoint_id: EndpointId,
        address: SocketAddr,
    ) -> Option<&mut ServiceTableCopy> {
        let mut copies = self.copies.get_mut(&endpoint_id)?.iter_mut();
        Some(&mut copies.find(|own| own.0 == address)?.2)
    }

    /// Drops the copies that have had no heartbeat since `time`.
    pub fn remove_unused(&mut self, time: Instant) {
        self.copies.retain(|_, copies| {
            copies.retain(|own| own.1 >= time);
            !copies.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endpoint_keeps_its_two_latest_copies_until_they_are_unused() {
        let (mut tables, id) = (ServiceTables::default(), EndpointId(1));
        let create_address = |port| SocketAddr::from(([10, 0, 0, 1], port));
        for (micros, port) in [(1, 1), (2, 2), (3, 1), (4, 3)] {
            tables.open_copy(Instant::from_micros(micros), id, create_address(port));
        }
        let list_copies = |tables: &mut ServiceTables| {
            [1, 2, 3].map(|port| tables.find_copy(id, create_address(port)).is_some())
        };
        assert_eq!(list_copies(&mut tables), [true, false, true]);
        tables.remove_unused(Instant::from_micros(4));
        assert_eq!(list_copies(&mut tables), [false, false, true]);
    }
}
