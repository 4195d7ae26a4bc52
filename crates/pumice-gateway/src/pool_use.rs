//! Estimates how much of the public pool each destination uses.
//!
//! Only the acceptor knows its tuples. But a flow's first public tuple is uniform over the pool, so
//! the share of first offers that conflict estimates the share of the pool in use.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use pumice_wire::InnerAddress;

/// A further destination is ignored until [`PoolUse::halve_counts`] has removed a quiet one.
const MAX_DESTINATION_COUNT: usize = 1024;

/// The recent first offers to one destination.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OfferCounts {
    /// All of them.
    pub offer_count: u64,
    /// Those whose public tuple was in use.
    pub conflict_count: u64,
}

/// Tracks a destination from its first conflict on, so one with an empty pool costs nothing.
pub(crate) struct PoolUse(HashMap<InnerAddress, OfferCounts, FixedState>);

impl PoolUse {
    pub fn new(seed: u64) -> Self {
        Self(HashMap::with_hasher(FixedState::with_seed(seed)))
    }

    pub fn record_offer(&mut self, destination: InnerAddress) {
        if let Some(counts) = self.0.get_mut(&destination) {
            counts.offer_count += 1;
        }
    }

    pub fn record_conflict(&mut self, destination: InnerAddress) {
        if let Some(counts) = self.0.get_mut(&destination) {
            // The offers that were in flight at the first conflict were not counted.
            counts.conflict_count = counts.offer_count.min(counts.conflict_count + 1);
        } else if self.0.len() < MAX_DESTINATION_COUNT {
            self.0.insert(destination, OfferCounts::default());
        }
    }

    pub fn halve_counts(&mut self) {
        self.0.retain(|_, counts| {
            counts.offer_count /= 2;
            counts.conflict_count /= 2;
            counts.conflict_count > 0
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = (InnerAddress, OfferCounts)> {
        self.0.iter().map(|(&address, &counts)| (address, counts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_bounded_and_forgets_quiet_destinations() {
        let create_address = |port| InnerAddress {
            ip: [192, 0, 2, 1].into(),
            port,
        };
        let mut pool_use = PoolUse::new(1);
        (0..5000).for_each(|port| pool_use.record_conflict(create_address(port)));
        assert_eq!(pool_use.iter().count(), MAX_DESTINATION_COUNT);
        (0..8).for_each(|_| pool_use.record_offer(create_address(7)));
        (0..4).for_each(|_| pool_use.record_conflict(create_address(7)));
        pool_use.halve_counts();
        let expected = OfferCounts {
            offer_count: 4,
            conflict_count: 2,
        };
        assert_eq!(
            Vec::from_iter(pool_use.iter()),
            [(create_address(7), expected)]
        );
    }
}
