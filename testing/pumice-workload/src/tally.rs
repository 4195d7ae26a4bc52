//! The division of a `via` burst's `count` among hosts.
//!
//! Only a host knows which of its flows match `via`. Shortly before the burst each host publishes
//! that number, and at the burst it takes the same fraction of its candidates as every other host.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

/// Where one host's candidates lie among those of all hosts, in an order that all hosts agree on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TallyPosition {
    /// The candidates of all earlier hosts.
    pub preceding_count: u64,
    /// The candidates of all hosts, this one included.
    pub total_count: u64,
}

impl TallyPosition {
    /// Sums `entries`, each a host's key and its number of candidates, for the host `key`.
    pub fn new<Key: Ord>(key: Key, entries: impl IntoIterator<Item = (Key, u64)>) -> Self {
        let mut position = Self::default();
        for (entry_key, candidate_count) in entries {
            position.total_count += candidate_count;
            if entry_key < key {
                position.preceding_count += candidate_count;
            }
        }
        position
    }

    /// Returns how many of this host's `candidate_count` candidates take part in a burst of `count`
    /// flows. The shares of all hosts add up to `count`. `None` means all: there are too few.
    pub(crate) fn get_share(self, candidate_count: u64, count: u64) -> Option<u64> {
        let scale_count = |rank: u64| {
            (u128::from(rank) * u128::from(count) / u128::from(self.total_count)) as u64
        };
        (self.total_count > count).then(|| {
            scale_count(self.preceding_count + candidate_count) - scale_count(self.preceding_count)
        })
    }
}

/// The numbers that the hosts of a run have published. A host that has not published has none.
pub trait Tally: Sync {
    /// Publishes that the host `host_key` has `candidate_count` candidates for `event`.
    fn publish_count(&self, event: usize, host_key: u64, candidate_count: u64);

    /// Returns the position of the host `host_key` among the numbers published for `event`.
    fn get_position(&self, event: usize, host_key: u64) -> TallyPosition;
}

/// The tally of hosts that share one address space.
#[derive(Debug, Default)]
pub struct MemoryTally(Mutex<BTreeMap<(usize, u64), u64>>);

impl Tally for MemoryTally {
    fn publish_count(&self, event: usize, host_key: u64, candidate_count: u64) {
        let mut counts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        counts.insert((event, host_key), candidate_count);
    }

    fn get_position(&self, event: usize, host_key: u64) -> TallyPosition {
        let counts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let entries = counts.range((event, 0)..=(event, u64::MAX));
        TallyPosition::new(host_key, entries.map(|(&(_, key), &count)| (key, count)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_proportional_and_add_up_to_the_count() {
        let candidate_counts = [315, 0, 270, 1, 344, 299, 7];
        let total_count: u64 = candidate_counts.iter().sum();
        let tally = MemoryTally::default();
        for (key, candidate_count) in (0..).zip(candidate_counts) {
            tally.publish_count(3, key, candidate_count);
            tally.publish_count(4, key, 1000);
        }
        for count in 0..total_count {
            let shares = (0..).zip(candidate_counts).map(|(key, candidate_count)| {
                let share = tally.get_position(3, key).get_share(candidate_count, count);
                let share = share.unwrap();
                assert!(share <= candidate_count);
                assert!(share.abs_diff(candidate_count * count / total_count) <= 1);
                share
            });
            assert_eq!(shares.sum::<u64>(), count);
        }
        assert_eq!(tally.get_position(3, 0).get_share(315, total_count), None);
    }
}
