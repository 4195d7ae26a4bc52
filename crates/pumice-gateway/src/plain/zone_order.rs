//! The order of a lookup's candidates across zones.

use pumice_wire::{EndpointId, ZoneId};
use smallvec::SmallVec;

/// Reorders `ids`, which have the best candidate last, so that they end with the best of each zone, and very last
/// that of `own_zone`. Whichever zone's gateway has placed the flow has picked the best of its own zone.
///
/// A backend that is not established may be newer than the flow, so it shares its rank with the next one of its zone.
pub(crate) fn interleave_zones(
    ids: &mut [EndpointId],
    own_zone: ZoneId,
    get_zone: impl Fn(EndpointId) -> ZoneId,
    is_established: impl Fn(EndpointId) -> bool,
) {
    if own_zone == ZoneId::NONE {
        return;
    }
    let mut counts = SmallVec::<[(ZoneId, u32); 4]>::new();
    let mut ranked = SmallVec::<[_; 32]>::from_iter(ids.iter().rev().map(|&id| {
        let zone = get_zone(id);
        let index = (counts.iter().position(|own| own.0 == zone)).unwrap_or_else(|| {
            counts.push((zone, 0));
            counts.len() - 1
        });
        let rank = counts[index].1;
        counts[index].1 += u32::from(is_established(id));
        (rank, zone != own_zone, id)
    }));
    ranked.sort_by_key(|&(rank, is_remote, _)| (rank, is_remote));
    (ids.iter_mut().rev().zip(ranked)).for_each(|(slot, (.., id))| *slot = id);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn best_of_each_zone_precedes_every_second_best() {
        let reorder = |own_zone, new_id| {
            let mut ids = [32, 22, 31, 13, 12, 11, 21].map(EndpointId);
            let get_zone = |id: EndpointId| ZoneId(id.0 / 10);
            interleave_zones(&mut ids, ZoneId(own_zone), get_zone, |id| id.0 != new_id);
            ids.map(|id| id.0)
        };
        assert_eq!(reorder(1, 0), [13, 32, 22, 12, 31, 21, 11]);
        assert_eq!(reorder(1, 21), [13, 32, 12, 22, 31, 21, 11]);
        assert_eq!(reorder(0, 0), [32, 22, 31, 13, 12, 11, 21]);
    }
}
