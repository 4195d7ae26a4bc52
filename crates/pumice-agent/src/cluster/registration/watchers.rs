//! Chooses the gateways that notice this endpoint's crash sooner than its heartbeat period allows.

use std::collections::BTreeMap;

use pumice_wire::{EndpointId, Instant, WatchPlan, ZoneId, mix_bits};

use super::lease::Lease;
use crate::cluster::discovery::GatewayKey;

/// Sets the `watch_period` of each lease, and expedites the heartbeat to each new watcher. Returns the
/// earliest time of those.
///
/// Endpoints spread over the gateways by rendezvous hashing. The watchers are in different zones, and first in
/// others than `own_zone`, which may fail as a whole.
pub(super) fn assign_watchers(
    now: Instant,
    leases: &mut BTreeMap<GatewayKey, Lease>,
    (endpoint_id, own_zone): (EndpointId, ZoneId),
) -> Instant {
    let usable = || leases.iter().filter(|(_, lease)| lease.can_watch());
    let period = usable().map(|(_, lease)| lease.period).max();
    let plan = period.and_then(|period| WatchPlan::new(period, usable().count() as u32));
    let mut watchers = Vec::<(GatewayKey, ZoneId)>::new();
    for _ in 0..plan.map_or(0, |plan| plan.watcher_count) {
        let others = usable().filter(|(key, _)| watchers.iter().all(|own| own.0 != **key));
        let best = others.min_by_key(|(key, lease)| {
            let zone_count = watchers.iter().filter(|own| own.1 == lease.zone).count();
            let draw = mix_bits(key.0 ^ mix_bits(endpoint_id.0.into()));
            (zone_count, lease.zone == own_zone, draw)
        });
        watchers.extend(best.map(|(&key, lease)| (key, lease.zone)));
    }
    let mut deadline = Instant::MAX;
    for (key, lease) in leases {
        let is_watcher = watchers.iter().any(|own| own.0 == *key);
        let period = plan.filter(|_| is_watcher).map(|plan| plan.period);
        if std::mem::replace(&mut lease.watch_period, period).is_none() && is_watcher {
            lease.expedite_heartbeat(now);
            deadline = deadline.min(lease.next_heartbeat);
        }
    }
    deadline
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pumice_wire::{GatewayInfo, GatewayState};

    use super::*;

    /// `count` gateways with a period of 15 s, in the zones 1 to 3.
    fn create_leases(count: u8) -> BTreeMap<GatewayKey, Lease> {
        BTreeMap::from_iter((0..count).map(|index| {
            let address = ([10, 0, 0, index], 7000).into();
            let info = GatewayInfo {
                data_address: address,
                control_address: address,
                lane_count: 1,
                state: GatewayState::Ready,
            };
            let mut lease = Lease::new(Instant::ZERO, info);
            (lease.period, lease.zone) =
                (Duration::from_secs(15), ZoneId(1 + u32::from(index) % 3));
            (GatewayKey::from_address(address), lease)
        }))
    }

    fn list_watchers(leases: &mut BTreeMap<GatewayKey, Lease>, id: u32) -> Vec<(u32, GatewayKey)> {
        assign_watchers(Instant::ZERO, leases, (EndpointId(id), ZoneId(1)));
        let watchers = leases.iter().filter(|(_, own)| own.watch_period.is_some());
        let mut watchers = Vec::from_iter(watchers.map(|(&key, lease)| (lease.zone.0, key)));
        watchers.sort_unstable();
        watchers
    }

    #[test]
    fn each_zone_has_one_watcher_and_gateways_share_the_endpoints() {
        let (mut leases, mut counts) = (create_leases(39), BTreeMap::<_, u32>::new());
        for id in 1..=1300 {
            let watchers = list_watchers(&mut leases, id);
            assert!(watchers.iter().map(|own| own.0).eq([1, 2, 3]));
            (watchers.iter()).for_each(|own| *counts.entry(own.1).or_default() += 1);
        }
        assert!(counts.values().all(|count| (60..140).contains(count)));
    }

    #[test]
    fn only_watcher_is_in_another_zone_and_is_replaced_when_it_is_silent() {
        let mut leases = create_leases(3);
        let [(zone, key)] = list_watchers(&mut leases, 1)[..] else {
            panic!("expected one watcher");
        };
        assert_ne!(zone, 1);
        leases.get_mut(&key).unwrap().unechoed_count = 2;
        assert_eq!(list_watchers(&mut leases, 1)[0].0, 5 - zone);
    }
}
