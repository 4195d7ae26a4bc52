//! Finds a port that makes a tuple free, at a cost that does not grow with the size of a full range.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use pumice_wire::{Instant, Tuple};
use rand::Rng;

/// A search that meets this many ports in use scans its whole range, and keeps the result.
const MAX_GUESS_COUNT: usize = 256;
/// A list is dropped when it has the range's length divided by this, since a few guesses then suffice.
const SPARSE_DIVISOR: usize = 8;
/// Covers the round trip to the gateway, after which the SYN returns with the suggested port.
const RESERVATION_DURATION: Duration = Duration::from_millis(250);

/// A search whose port is suggested to a gateway, and so is taken a round trip later at the earliest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Suggestion {
    pub now: Instant,
    /// The SYN's sequence number. Its duplicates get the same port.
    pub requester: u32,
}

/// The ports of a nearly full range that may be free.
#[derive(Debug)]
struct FreeList {
    range: RangeInclusive<u16>,
    available_ports: Vec<u16>,
    /// The suggested ports, oldest first. No other search gets them, or most SYNs would conflict again.
    reservations: VecDeque<(Suggestion, u16)>,
    ports_by_requester: BTreeMap<u32, u16>,
}

impl FreeList {
    fn take_port(
        &mut self,
        suggestion: Option<Suggestion>,
        is_free: impl Fn(u16) -> bool,
    ) -> Option<u16> {
        let Some(suggestion) = suggestion else {
            // The caller may fail before it takes the port, so that stays listed.
            while self
                .available_ports
                .pop_if(|port| !is_free(*port))
                .is_some()
            {}
            return self.available_ports.last().copied();
        };
        while let Some((old, port)) = (self.reservations)
            .pop_front_if(|(old, _)| suggestion.now - old.now >= RESERVATION_DURATION)
        {
            self.ports_by_requester.remove(&old.requester);
            self.available_ports.extend(is_free(port).then_some(port));
        }
        let own_port = self.ports_by_requester.get(&suggestion.requester).copied();
        own_port.filter(|&port| is_free(port)).or_else(|| {
            let port =
                std::iter::from_fn(|| self.available_ports.pop()).find(|&port| is_free(port))?;
            self.reservations.push_back((suggestion, port));
            self.ports_by_requester.insert(suggestion.requester, port);
            Some(port)
        })
    }
}

#[derive(Debug)]
pub(crate) struct PortFinder {
    /// By the tuple with 0 as the searched port. Gateways differ in their range during a reload.
    free_lists: HashMap<Tuple, Vec<FreeList>, FixedState>,
}

impl PortFinder {
    /// More ranges for one tuple evict each other, which costs only a repeated scan.
    const MAX_RANGE_COUNT: usize = 2;

    pub fn new(hash_seed: u64) -> Self {
        Self {
            free_lists: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
        }
    }

    /// A port of `range` that `is_free`. `key` is the tuple with 0 as that port. The order of the search is
    /// random, so that simultaneous conflicts get different suggestions.
    pub fn find_port(
        &mut self,
        rng: &mut impl Rng,
        (key, range): (Tuple, RangeInclusive<u16>),
        suggestion: Option<Suggestion>,
        is_free: impl Fn(u16) -> bool,
    ) -> Option<u16> {
        let mut lists = self.free_lists.get_mut(&key).into_iter().flatten();
        if let Some(list) = lists.find(|list| list.range == range) {
            return list.take_port(suggestion, is_free);
        }
        // An odd stride visits every residue of a power of two.
        let mask = (range.len().next_power_of_two() - 1) as u16;
        let (start, stride) = (rng.random::<u16>(), rng.random::<u16>() | 1);
        let mut ports = (0..=mask)
            .map(|step| start.wrapping_add(step.wrapping_mul(stride)) & mask)
            .filter_map(|offset| range.start().checked_add(offset))
            .filter(|port| range.contains(port));
        let port = ports
            .by_ref()
            .take(MAX_GUESS_COUNT)
            .find(|&port| is_free(port));
        if port.is_some() || range.len() <= MAX_GUESS_COUNT {
            return port;
        }
        let mut list = FreeList {
            available_ports: ports.filter(|&port| is_free(port)).collect(),
            range,
            reservations: VecDeque::new(),
            ports_by_requester: BTreeMap::new(),
        };
        let port = list.take_port(suggestion, is_free);
        let lists = self.free_lists.entry(key).or_default();
        lists.truncate(Self::MAX_RANGE_COUNT - 1);
        lists.insert(0, list);
        port
    }

    /// Records that `tuple` has become free.
    #[inline]
    pub fn release_tuple(&mut self, tuple: &Tuple) {
        if self.free_lists.is_empty() {
            return;
        }
        let mut keys = [*tuple; 2];
        let ports = [
            std::mem::take(&mut keys[0].source.port),
            std::mem::take(&mut keys[1].destination.port),
        ];
        for (key, port) in keys.into_iter().zip(ports) {
            let Some(lists) = self.free_lists.get_mut(&key) else {
                continue;
            };
            lists.retain_mut(|list| {
                (list.available_ports).extend(list.range.contains(&port).then_some(port));
                list.available_ports.len() < list.range.len() / SPARSE_DIVISOR
            });
            if lists.is_empty() {
                self.free_lists.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;
    use std::net::SocketAddr;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const RANGE: RangeInclusive<u16> = 1024..=65535;

    /// A finder for [`RANGE`], which is full at first.
    struct Fixture {
        finder: PortFinder,
        rng: ChaCha8Rng,
        free_ports: BTreeSet<u16>,
        lookup_count: Cell<usize>,
    }

    fn create_tuple(port: u16) -> Tuple {
        Tuple {
            source: SocketAddr::from(([10, 0, 0, 1], 80)).into(),
            destination: SocketAddr::from(([10, 0, 0, 2], port)).into(),
        }
    }

    impl Fixture {
        fn new() -> Self {
            let mut fixture = Self {
                finder: PortFinder::new(0),
                rng: ChaCha8Rng::seed_from_u64(0),
                free_ports: BTreeSet::new(),
                lookup_count: Cell::new(0),
            };
            assert_eq!(fixture.suggest_port(0, 0), None);
            fixture
        }

        fn suggest_port(&mut self, millis: u64, requester: u32) -> Option<u16> {
            let now = Instant::from_micros(millis * 1000);
            let (search, suggestion) = ((create_tuple(0), RANGE), Suggestion { now, requester });
            (self.finder).find_port(&mut self.rng, search, Some(suggestion), |port| {
                self.lookup_count.set(self.lookup_count.get() + 1);
                self.free_ports.contains(&port)
            })
        }

        fn release_port(&mut self, port: u16) {
            self.free_ports.insert(port);
            self.finder.release_tuple(&create_tuple(port));
        }
    }

    #[test]
    fn full_range_is_scanned_once_however_many_ports_are_reused() {
        let mut fixture = Fixture::new();
        for port in 2000..3000 {
            fixture.release_port(port);
            assert_eq!(fixture.suggest_port(port.into(), port.into()), Some(port));
            fixture.free_ports.remove(&port);
            assert_eq!(fixture.suggest_port(port.into(), 0), None);
        }
        assert!(fixture.lookup_count.get() <= RANGE.len() + 2000);
    }

    #[test]
    fn suggested_port_is_reserved_for_its_requester_until_it_is_overdue() {
        let mut fixture = Fixture::new();
        fixture.release_port(2000);
        let ports = [(0, 1), (100, 2), (200, 1), (250, 2)]
            .map(|(millis, requester)| fixture.suggest_port(millis, requester));
        assert_eq!(ports, [Some(2000), None, Some(2000), Some(2000)]);
    }

    #[test]
    fn free_list_ends_with_the_shortage() {
        let mut fixture = Fixture::new();
        (2000..12_000).for_each(|port| fixture.release_port(port));
        assert!(fixture.finder.free_lists.is_empty());
        assert!(fixture.suggest_port(0, 0).is_some());
    }
}
