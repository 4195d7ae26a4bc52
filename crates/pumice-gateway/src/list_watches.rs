//! The devices behind NATs that wait for a change of the gateway list.
//!
//! Such a device hears only its own gateway, and may be silent until that one is gone. A watch is a request
//! with one delayed answer, so it amplifies nothing. Losing it costs no flow.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{Instant, SessionFlags};

use crate::gateway_list::GatewayList;

/// A device renews its watch within an hour.
const LIFETIME: Duration = Duration::from_secs(2 * 3600);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(600);
/// Nothing wakes a worker for a new snapshot, so it checks the list this often.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each answer causes a list fetch or a recovery, so a worker sends at most 2,000 a second.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);
const BATCH_LENGTH: usize = 50;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Watch {
    pub token: u32,
    pub flags: SessionFlags,
    pub start_time: Instant,
}

/// One worker's watches, by the address of their device.
pub(crate) struct ListWatches {
    capacity: usize,
    waiting: BTreeMap<SocketAddr, Watch>,
    due: BTreeMap<SocketAddr, Watch>,
    list_version: u64,
    /// When each gateway left the list, or [`Instant::MAX`] while it is listed.
    removal_times: BTreeMap<SocketAddr, Instant>,
    next_poll: Instant,
    next_expiry: Instant,
}

impl ListWatches {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            waiting: BTreeMap::new(),
            due: BTreeMap::new(),
            list_version: 0,
            removal_times: BTreeMap::new(),
            next_poll: Instant::ZERO,
            next_expiry: Instant::ZERO,
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty() || !self.due.is_empty()).then_some(self.next_poll)
    }

    /// Stores the `watch` of the device at `address`, which has the list of `known_version`. In a full
    /// table it replaces the watch of the next address.
    pub fn insert(
        &mut self,
        address: SocketAddr,
        watch: Watch,
        known_version: u64,
        list: &GatewayList,
    ) {
        self.update_list(watch.start_time, list);
        self.waiting.remove(&address);
        self.due.remove(&address);
        if self.waiting.len() + self.due.len() >= self.capacity {
            let table = match self.waiting.len() > self.due.len() {
                true => &mut self.waiting,
                false => &mut self.due,
            };
            if let Some((&next, _)) = table.range(address..).next().or(table.first_key_value()) {
                table.remove(&next);
            }
        }
        match known_version == list.version {
            true => self.waiting.insert(address, watch),
            false => self.due.insert(address, watch),
        };
    }

    /// Makes the watches due that began while a gateway of `list` was unlisted. The others' devices
    /// already know a gateway that has only restarted.
    fn update_list(&mut self, now: Instant, list: &GatewayList) {
        if std::mem::replace(&mut self.list_version, list.version) == list.version {
            return;
        }
        let addresses = list.gateways.iter().map(|gateway| gateway.data_address);
        let removal_times = (addresses.clone()).map(|address| {
            self.removal_times
                .get(&address)
                .map_or(Instant::ZERO, |&time| time)
        });
        if let Some(earliest) = removal_times.min().filter(|&time| time != Instant::MAX) {
            (self.due).extend(
                self.waiting
                    .extract_if(.., |_, watch| watch.start_time >= earliest),
            );
        }
        self.removal_times.retain(|_, time| {
            *time = now.min(*time);
            now - *time < LIFETIME
        });
        (self.removal_times).extend(addresses.map(|address| (address, Instant::MAX)));
    }

    /// Removes and returns the watches to answer at `now`. A gateway that `is_draining` answers all.
    pub fn take_batch(
        &mut self,
        now: Instant,
        list: &GatewayList,
        is_draining: bool,
    ) -> Vec<(SocketAddr, Watch)> {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        self.update_list(now, list);
        if self.next_expiry <= now {
            self.next_expiry = now + EXPIRY_INTERVAL;
            self.waiting
                .retain(|_, watch| now - watch.start_time < LIFETIME);
        }
        let take_next =
            || (self.due.pop_first()).or_else(|| is_draining.then(|| self.waiting.pop_first())?);
        let batch = Vec::from_iter(std::iter::from_fn(take_next).take(BATCH_LENGTH));
        self.next_poll = match batch.is_empty() {
            true => now + POLL_INTERVAL,
            false => now + BATCH_INTERVAL,
        };
        batch
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::{GatewayInfo, GatewayState};

    use super::*;

    fn create_address(port: u16) -> SocketAddr {
        ([10, 0, 0, 1], port).into()
    }

    fn create_list(ports: &[u16]) -> GatewayList {
        let gateways = ports.iter().map(|&port| GatewayInfo {
            data_address: create_address(port),
            control_address: create_address(port),
            lane_count: 1,
            state: GatewayState::Ready,
        });
        GatewayList::new(0, gateways.collect())
    }

    fn to_instant(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    fn insert_watch(watches: &mut ListWatches, seconds: u64, port: u16, list: &GatewayList) {
        let watch = Watch {
            token: port.into(),
            flags: SessionFlags::empty(),
            start_time: to_instant(seconds),
        };
        watches.insert(create_address(port), watch, list.version, list);
    }

    #[test]
    fn only_a_gateway_that_its_device_may_not_know_ends_a_watch() {
        let mut watches = ListWatches::new(10);
        insert_watch(&mut watches, 1, 100, &create_list(&[1, 2]));
        assert!(
            watches
                .take_batch(to_instant(2), &create_list(&[1]), false)
                .is_empty()
        );
        insert_watch(&mut watches, 3, 101, &create_list(&[1]));
        let tokens = [(4, &[1, 2][..]), (5, &[1, 2, 3]), (6, &[1, 4])].map(|(seconds, ports)| {
            let batch = watches.take_batch(to_instant(seconds), &create_list(ports), false);
            Vec::from_iter(batch.iter().map(|(_, watch)| watch.token))
        });
        assert_eq!(tokens, [&[101][..], &[100], &[]]);
    }

    #[test]
    fn watches_are_bounded_in_count_rate_and_age() {
        let (mut watches, list) = (ListWatches::new(80), create_list(&[1]));
        (0..1000).for_each(|port| insert_watch(&mut watches, 1, port, &list));
        let lengths =
            [2, 2, 3, 4].map(|seconds| watches.take_batch(to_instant(seconds), &list, true).len());
        assert_eq!(lengths, [50, 0, 30, 0]);
        insert_watch(&mut watches, 5, 100, &list);
        assert!(
            watches
                .take_batch(to_instant(5) + LIFETIME, &list, false)
                .is_empty()
        );
        assert_eq!(watches.get_deadline(), None);
    }
}
