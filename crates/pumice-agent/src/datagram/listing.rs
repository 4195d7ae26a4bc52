//! What the tables of UDP and ping share for a listing.

use std::collections::BTreeSet;
use std::ops::Bound;

use pumice_wire::{
    FlowCursor, FlowHandle, FlowKey, FlowSection, HeldFlow, Instant, Protocol, Tuple,
};

/// The position of an entry, and its flow if it has one.
pub(crate) type ListedEntry = (FlowCursor, Option<HeldFlow>);

/// A rank is the index of a set of timers above this many bits of a time in microseconds.
const TIME_BIT_COUNT: u32 = 60;

/// The entries of `timer_sets` from `start` on. An entry only moves to a later time or set, so a listing misses
/// none that exists throughout it.
pub(super) fn iter_timers(
    section: FlowSection,
    timer_sets: &[BTreeSet<(Instant, Tuple)>],
    start: FlowCursor,
) -> impl Iterator<Item = (FlowCursor, FlowKey)> {
    let first_index = start.rank >> TIME_BIT_COUNT;
    let first_time = Instant::from_micros(start.rank % (1 << TIME_BIT_COUNT));
    let remaining_sets = (0..)
        .zip(timer_sets)
        .filter(move |&(index, _)| (start.section, first_index) <= (section, index));
    remaining_sets.flat_map(move |(index, timers)| {
        let bound = (start
            .key
            .filter(|_| (start.section, first_index) == (section, index)))
        .map_or(Bound::Unbounded, |key| {
            Bound::Included((first_time, key.tuple))
        });
        timers
            .range((bound, Bound::Unbounded))
            .map(move |&(time, tuple)| {
                let (protocol, rank) = (Protocol::Udp, index << TIME_BIT_COUNT | time.as_micros());
                let key = FlowKey { protocol, tuple };
                (
                    FlowCursor {
                        section,
                        rank,
                        key: Some(key),
                    },
                    key,
                )
            })
    })
}

/// The flow with `key` in `section`. The tuples are those of the host's packets.
pub(super) fn describe_flow(
    (section, key): (FlowSection, FlowKey),
    (inner_tuple, outer_tuple): (Tuple, Tuple),
    idle_time: Option<std::time::Duration>,
) -> HeldFlow {
    HeldFlow {
        handle: FlowHandle {
            section,
            key,
            serial: 0,
        },
        inner_tuple,
        outer_tuple,
        is_opener: section == FlowSection::Mappings,
        is_closing: false,
        idle_millis: idle_time.and_then(|time| time.as_millis().try_into().ok()),
        backup: Default::default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_continues_at_each_cursor_and_after_an_earlier_section() {
        let create_timer = |port: u16| {
            let address = std::net::SocketAddr::from(([192, 0, 2, 1], port)).into();
            let (source, destination) = (address, address);
            (
                Instant::from_micros((port / 2).into()),
                Tuple {
                    source,
                    destination,
                },
            )
        };
        let sets = [10..15, 0..0, 1..6].map(|ports| BTreeSet::from_iter(ports.map(create_timer)));
        let list = |section, start| Vec::from_iter(iter_timers(section, &sets, start));
        let entries = list(FlowSection::Replies, FlowCursor::default());
        assert_eq!(entries.len(), 10);
        for (index, &(cursor, _)) in entries.iter().enumerate() {
            assert_eq!(list(FlowSection::Replies, cursor), entries[index..]);
            assert_eq!(list(FlowSection::Records, cursor), []);
            assert_eq!(list(FlowSection::Mappings, cursor).len(), 10);
        }
    }
}
