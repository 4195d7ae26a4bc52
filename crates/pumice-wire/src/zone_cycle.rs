//! The order in which the XDP program asks the zones about a plain client's segment.
//!
//! A gateway places a flow at the best backend of its own zone, and no segment names that zone. So the program
//! answers a denial with a query to the next zone's best backend. The query's id carries the [`ZoneCursor`].

use crate::{SharedInteger, ZoneId};

/// With more zones, a worker's parallel queries take fewer round trips, so it gets the first denial.
const MAX_ZONE_COUNT: usize = 4;
/// The zones, and all but the last one again, so that a cursor never wraps.
pub const ZONE_CYCLE_LENGTH: usize = 2 * MAX_ZONE_COUNT - 1;
/// The position of a cursor in a lookup's id.
const LOOKUP_ID_SHIFT: u32 = 32;
const CURSOR_MASK: u64 = 0b11_1111;

/// The zone of one query, and those that may follow it. The default is a first query that no other follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct ZoneCursor(pub u8);

impl ZoneCursor {
    const INDEX_MASK: u8 = 0b111;
    /// The two bits from this one on count the zones that may follow.
    const REMAINING_ONE: u8 = 1 << 3;
    const REMAINING_MASK: u8 = 3 * Self::REMAINING_ONE;
    const LATER_BIT: u8 = 1 << 5;

    /// The cursor in the id of a query of the program.
    #[inline(always)]
    pub fn from_lookup_id(lookup_id: u64) -> Self {
        Self(((lookup_id >> LOOKUP_ID_SHIFT) & CURSOR_MASK) as u8)
    }

    /// Replaces the cursor in `lookup_id`.
    #[inline(always)]
    pub fn insert_into(self, lookup_id: u64) -> u64 {
        (lookup_id & !(CURSOR_MASK << LOOKUP_ID_SHIFT)) | (u64::from(self.0) << LOOKUP_ID_SHIFT)
    }

    /// The index of its zone in the [`ZoneCycle`].
    #[inline(always)]
    pub fn get_index(self) -> usize {
        usize::from(self.0 & Self::INDEX_MASK)
    }

    /// Whether another zone's backend has denied the segment.
    #[inline(always)]
    pub fn is_later(self) -> bool {
        self.0 & Self::LATER_BIT != 0
    }

    /// The cursor of the query that follows a denial, unless every zone has been asked.
    #[inline(always)]
    pub fn advance(self) -> Option<Self> {
        (self.0 & Self::REMAINING_MASK != 0)
            .then(|| Self((self.0 - Self::REMAINING_ONE + 1) | Self::LATER_BIT))
    }
}

/// The zones that have backends. Each word has their number above one of them, and all zeros is an empty cycle.
#[repr(transparent)]
pub struct ZoneCycle<Word>(pub(crate) [Word; ZONE_CYCLE_LENGTH]);

impl<Word: SharedInteger<u64>> ZoneCycle<Word> {
    /// Replaces the zones, which are distinct.
    pub fn store_zones(&self, zones: &[ZoneId]) {
        let zones = if zones.len() <= MAX_ZONE_COUNT {
            zones
        } else {
            &[]
        };
        let mut cycle = zones.iter().cycle();
        for word in &self.0 {
            let zone_bits = cycle.next().map_or(0, |zone| zone.0);
            word.set((zones.len() as u64) << 32 | u64::from(zone_bits));
        }
    }

    /// The zone at `index`, or [`ZoneId::NONE`] beyond the cycle.
    #[inline(always)]
    pub fn get_zone(&self, index: usize) -> ZoneId {
        (self.0.get(index)).map_or(ZoneId::NONE, |word| ZoneId(word.get() as u32))
    }

    /// The cursor of a first query in `zone`. If the cycle lacks it, no query follows.
    pub fn find_cursor(&self, zone: ZoneId) -> ZoneCursor {
        let zone_count = ((self.0[0].get() >> 32) as u8).min(MAX_ZONE_COUNT as u8);
        (0..zone_count)
            .find(|&index| self.get_zone(index.into()) == zone)
            .map_or_else(ZoneCursor::default, |index| {
                ZoneCursor(index + (zone_count - 1) * ZoneCursor::REMAINING_ONE)
            })
    }
}

#[cfg(test)]
mod tests {
    use core::sync::atomic::AtomicU64;

    use super::*;

    #[test]
    fn cursor_visits_each_other_zone_once() {
        let cycle = ZoneCycle::<AtomicU64>(Default::default());
        let list_later_zones = |zone_count, first_zone| {
            cycle.store_zones(&[1, 2, 3, 4, 5].map(ZoneId)[..zone_count]);
            let first = cycle.find_cursor(ZoneId(first_zone));
            assert!(!first.is_later());
            let advance = |cursor: &ZoneCursor| {
                ZoneCursor::from_lookup_id(cursor.insert_into(u64::MAX)).advance()
            };
            let cursors = core::iter::successors(advance(&first), advance)
                .inspect(|cursor| assert!(cursor.is_later()));
            Vec::from_iter(cursors.map(|cursor| cycle.get_zone(cursor.get_index()).0))
        };
        assert_eq!(list_later_zones(3, 2), [3, 1]);
        assert_eq!(list_later_zones(4, 4), [1, 2, 3]);
        for (zone_count, first_zone) in [(0, 1), (1, 1), (3, 4), (5, 1)] {
            assert!(list_later_zones(zone_count, first_zone).is_empty());
        }
    }
}
