//! The connection ids that a backend has seen on its own flows. `journal/udp-connection-ids.md` has the design.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use pumice_wire::codec::Suffix;
use pumice_wire::{
    ConnectionId, FlowHashKind, InnerAddress, Instant, ServiceId, Threshold, Tuple, wire_struct,
};

use super::flow_records::decrement_count;
use super::{DatagramNotice, EntryKey, SavedEntry};
use crate::plain::Thresholds;

/// They take about 200 MB. Beyond it, a new connection has only tuple affinity.
const MAX_ID_COUNT: usize = 500_000;
/// A further id replaces the least recently used one that its tuple has brought, so that one flow cannot fill the table.
const MAX_IDS_PER_TUPLE: usize = 256;
/// Beyond this many, it does so if that one has had no packet for `ACTIVE_DURATION`. The others may belong to the
/// connections that share one socket.
const MAX_IDLE_IDS_PER_TUPLE: usize = 16;
const ACTIVE_DURATION: Duration = Duration::from_secs(60);
/// The packets of a provisional claim ask a gateway to verify it at most once in this time.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// If no packet has started a recheck for this long after it was due, the next one waits for a search instead.
/// A bulk flow never does, since a search holds only a few datagrams.
const MAX_RECHECK_DELAY: Duration = Duration::from_millis(250);

type Key = (ServiceId, ConnectionId);

wire_struct! {
    /// What a successor needs to claim a connection id.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SavedConnectionId {
        /// The service.
        pub service_id: ServiceId,
        /// The id.
        pub id: ConnectionId,
        /// That of its connection's handshake, or else of the first packet with the id.
        pub tuple: Tuple,
        /// How long it lasts without a packet of the client.
        pub idle_seconds: u32,
        /// When the backend first saw it, in microseconds of the host's monotonic clock.
        pub claim_micros: Suffix<u64>,
        /// Whether another backend may have an older claim. It requires a `claim_micros` above 0.
        pub is_provisional: Suffix<bool>,
    }
}

impl SavedConnectionId {
    pub(super) fn get_idle_timeout(&self) -> Duration {
        Duration::from_secs(self.idle_seconds.into())
    }

    /// It covers no tuple, but lists this backend among the holders of the service.
    fn get_threshold(&self) -> Threshold {
        Threshold {
            service_id: self.service_id,
            kind: FlowHashKind::Tuple,
            max_draw: 0,
        }
    }
}

#[derive(Debug)]
struct Claim {
    saved: SavedConnectionId,
    /// That of the latest packet with the id.
    latest_tuple: Tuple,
    end_time: Instant,
    /// Its time in [`ConnectionIds::timers`], which is not after `end_time`.
    check_time: Instant,
    recheck_time: Instant,
}

impl Claim {
    fn needs_search(&self, now: Instant) -> bool {
        self.saved.is_provisional.0 && now >= self.recheck_time + MAX_RECHECK_DELAY
    }

    /// It is above 0.
    fn get_age_micros(&self, now: Instant) -> u64 {
        (now.as_micros().saturating_sub(self.saved.claim_micros.0)).max(1)
    }
}

#[derive(Debug, Default)]
pub(super) struct ConnectionIds {
    /// The changes that the state file needs.
    pub notices: VecDeque<DatagramNotice>,
    claims: HashMap<Key, Claim>,
    /// The oldest first.
    keys_by_tuple: HashMap<Tuple, Vec<Key>>,
    /// The saved tuple of the id that each tuple has last carried, if that is another tuple.
    first_tuples: HashMap<Tuple, Tuple>,
    timers: BTreeSet<(Instant, Key)>,
    /// The keys of `keys_by_tuple` with each service address.
    address_counts: HashMap<InnerAddress, u32>,
    /// The keys of `keys_by_tuple` that have no record, as after a change of both id and address.
    unrecorded_tuples: HashMap<Tuple, ServiceId>,
    unrecorded_counts: HashMap<ServiceId, u32>,
}

impl ConnectionIds {
    pub fn has_id(&self, service_id: ServiceId, id: ConnectionId) -> bool {
        self.claims.contains_key(&(service_id, id))
    }

    /// Whether `key` has a claim that is confirmed, or that has been rechecked lately.
    pub fn has_current_claim(&self, now: Instant, key: Key) -> bool {
        (self.claims.get(&key)).is_some_and(|claim| !claim.needs_search(now))
    }

    /// How many microseconds ago the backend first saw the id of `key`. It is 0, which ends a search, if its latest
    /// packet had `tuple` and the claim needs no search.
    pub fn find_claim_age(&self, now: Instant, key: Key, tuple: &Tuple) -> Option<u64> {
        let claim = self.claims.get(&key)?;
        Some(
            match claim.latest_tuple == *tuple && !claim.needs_search(now) {
                true => 0,
                false => claim.get_age_micros(now),
            },
        )
    }

    /// The age of the claim of `key` in microseconds, if it is provisional and its next recheck is due.
    pub fn poll_recheck(&mut self, now: Instant, key: Key) -> Option<u64> {
        let claim = (self.claims.get_mut(&key))
            .filter(|own| own.saved.is_provisional.0 && now >= own.recheck_time)?;
        claim.recheck_time = now + RECHECK_INTERVAL;
        Some(claim.get_age_micros(now))
    }

    /// Confirms or ends the claim of `key`, if it is provisional.
    pub fn apply_verdict(&mut self, key: Key, is_owner: bool, thresholds: &mut Thresholds) {
        match (self.claims.get_mut(&key)).filter(|own| own.saved.is_provisional.0) {
            Some(claim) if is_owner => {
                claim.saved.is_provisional.0 = false;
                (self.notices)
                    .push_back(DatagramNotice::Save(SavedEntry::ConnectionId(claim.saved)));
            }
            Some(_) => self.remove_id(key, thresholds),
            None => {}
        }
    }

    /// Whether any connection has begun at the service's `address`.
    pub fn has_address(&self, address: InnerAddress) -> bool {
        self.address_counts.contains_key(&address)
    }

    /// The current tuple of the connection that has begun with `first_tuple`.
    pub fn find_latest_tuple(&self, first_tuple: &Tuple) -> Option<Tuple> {
        let keys = self.keys_by_tuple.get(first_tuple)?;
        let claims = keys.iter().filter_map(|key| self.claims.get(key));
        Some(claims.max_by_key(|own| own.end_time)?.latest_tuple)
    }

    /// The first tuple of the connection whose current one is `tuple`.
    pub fn find_first_tuple(&self, tuple: &Tuple) -> Option<Tuple> {
        let first_tuple = self.first_tuples.get(tuple).unwrap_or(tuple);
        (self.find_latest_tuple(first_tuple) == Some(*tuple)).then_some(*first_tuple)
    }

    /// The connections of `service_id` that no record counts.
    pub fn count_unrecorded(&self, service_id: ServiceId) -> u32 {
        self.unrecorded_counts
            .get(&service_id)
            .copied()
            .unwrap_or(0)
    }

    /// Sets whether a record counts the connection that has begun with `first_tuple`.
    pub fn set_recorded(&mut self, first_tuple: Tuple, service_id: ServiceId, is_recorded: bool) {
        match self.unrecorded_tuples.entry(first_tuple) {
            Entry::Occupied(entry) if is_recorded => {
                decrement_count(&mut self.unrecorded_counts, entry.remove());
            }
            Entry::Vacant(entry) if !is_recorded => {
                *self
                    .unrecorded_counts
                    .entry(*entry.insert(service_id))
                    .or_default() += 1;
            }
            _ => {}
        }
    }

    /// Records a client's packet with the id and the tuple of `saved`, and claims that id if it is new. Unless it
    /// `follows_handshake`, a new id continues the connection that has last used the tuple. Returns the tuple of the
    /// connection's handshake, or `None` if there is no room for the id.
    pub fn record_packet(
        &mut self,
        now: Instant,
        mut saved: SavedConnectionId,
        follows_handshake: bool,
        thresholds: &mut Thresholds,
    ) -> Option<Tuple> {
        let (key, tuple) = ((saved.service_id, saved.id), saved.tuple);
        if !self.claims.contains_key(&key) {
            let first_tuple = (self.first_tuples.get(&tuple)).filter(|_| !follows_handshake);
            saved.tuple = *first_tuple.unwrap_or(&tuple);
            if self.insert_id(now, saved, thresholds) {
                (self.notices).push_back(DatagramNotice::Save(SavedEntry::ConnectionId(saved)));
            }
        }
        let claim = self.claims.get_mut(&key)?;
        claim.end_time = now + claim.saved.get_idle_timeout();
        if claim.latest_tuple != tuple {
            (self.first_tuples).remove(&std::mem::replace(&mut claim.latest_tuple, tuple));
        }
        match claim.saved.tuple == tuple {
            true => self.first_tuples.remove(&tuple),
            false => self.first_tuples.insert(tuple, claim.saved.tuple),
        };
        Some(claim.saved.tuple)
    }

    /// Adds a new or a restored id, unless it is present or there is no room.
    pub fn insert_id(
        &mut self,
        now: Instant,
        saved: SavedConnectionId,
        thresholds: &mut Thresholds,
    ) -> bool {
        let (key, end_time) = ((saved.service_id, saved.id), now + saved.get_idle_timeout());
        if self.claims.len() >= MAX_ID_COUNT || self.claims.contains_key(&key) {
            return false;
        }
        let keys = self.keys_by_tuple.entry(saved.tuple).or_default();
        if keys.is_empty() {
            *self
                .address_counts
                .entry(saved.tuple.destination)
                .or_default() += 1;
        }
        keys.reserve_exact(1);
        keys.push(key);
        let max_end_time = match keys.len() {
            ..=MAX_IDLE_IDS_PER_TUPLE => Instant::ZERO,
            count if count <= MAX_IDS_PER_TUPLE => end_time - ACTIVE_DURATION,
            _ => Instant::MAX,
        };
        let end_times =
            (keys.iter()).filter_map(|own| Some((self.claims.get(own)?.end_time, *own)));
        if let Some((_, idle_key)) = end_times
            .filter(|own| own.0 <= max_end_time)
            .min_by_key(|own| own.0)
        {
            self.remove_id(idle_key, thresholds);
        }
        let claim = Claim {
            saved,
            latest_tuple: saved.tuple,
            end_time,
            check_time: end_time,
            recheck_time: now + RECHECK_INTERVAL,
        };
        self.claims.insert(key, claim);
        self.timers.insert((end_time, key));
        thresholds.reserve(now, saved.get_threshold());
        thresholds.add_flow(saved.get_threshold());
        true
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn remove_expired(&mut self, now: Instant, thresholds: &mut Thresholds) {
        while let Some(&(_, key)) = self.timers.first().filter(|own| own.0 <= now) {
            self.timers.pop_first();
            match self.claims.get_mut(&key) {
                Some(claim) if now < claim.end_time => {
                    claim.check_time = claim.end_time;
                    self.timers.insert((claim.end_time, key));
                }
                _ => self.remove_id(key, thresholds),
            }
        }
    }

    pub fn remove_service(&mut self, service_id: ServiceId, thresholds: &mut Thresholds) {
        let keys = self.timers.iter().map(|&(_, key)| key);
        for key in Vec::from_iter(keys.filter(|key| key.0 == service_id)) {
            self.remove_id(key, thresholds);
        }
    }

    fn remove_id(&mut self, key: Key, thresholds: &mut Thresholds) {
        let Some(claim) = self.claims.remove(&key) else {
            return;
        };
        self.timers.remove(&(claim.check_time, key));
        thresholds.remove_flow(claim.saved.get_threshold());
        if let Entry::Occupied(mut entry) = self.keys_by_tuple.entry(claim.saved.tuple) {
            entry.get_mut().retain(|own| *own != key);
            if entry.get().is_empty() {
                entry.remove();
                decrement_count(&mut self.address_counts, claim.saved.tuple.destination);
                self.set_recorded(claim.saved.tuple, key.0, true);
            }
        }
        // A later id of the connection, or another connection, may still use that tuple.
        if self.find_first_tuple(&claim.latest_tuple).is_none() {
            self.first_tuples.remove(&claim.latest_tuple);
        }
        (self.notices).push_back(DatagramNotice::Remove(EntryKey::ConnectionId(key.0, key.1)));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn create_instant(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    fn create_id(port: u16, number: u16) -> SavedConnectionId {
        let address = SocketAddr::from(([192, 0, 2, 1], port)).into();
        SavedConnectionId {
            service_id: ServiceId(1),
            id: u128::from(number).to_be_bytes(),
            tuple: Tuple {
                source: address,
                destination: address,
            },
            idle_seconds: 100,
            claim_micros: Suffix(0),
            is_provisional: Suffix(false),
        }
    }

    fn list_numbers(ids: &ConnectionIds) -> Vec<u16> {
        Vec::from_iter(
            (0..=1000).filter(|&number| ids.has_id(ServiceId(1), create_id(1, number).id)),
        )
    }

    #[test]
    fn tuple_keeps_its_latest_ids_until_they_are_idle() {
        let (mut ids, mut thresholds) = (ConnectionIds::default(), Thresholds::default());
        ids.record_packet(create_instant(0), create_id(1, 0), true, &mut thresholds);
        for number in 1..=1000 {
            ids.record_packet(
                create_instant(0),
                create_id(2, number),
                false,
                &mut thresholds,
            );
        }
        ids.record_packet(create_instant(50), create_id(3, 0), false, &mut thresholds);
        for (seconds, expected_count) in [(99, 257), (100, 1), (149, 1), (150, 0)] {
            ids.remove_expired(create_instant(seconds), &mut thresholds);
            let expected_numbers = [0].into_iter().chain(745..=1000).take(expected_count);
            assert!(expected_numbers.eq(list_numbers(&ids)));
            let report = thresholds.build_report(create_instant(seconds), ServiceId(1));
            assert_eq!(report.iter().flatten().count(), expected_count.min(1));
        }
        assert!(ids.first_tuples.is_empty() && ids.address_counts.is_empty());
        assert!(ids.keys_by_tuple.is_empty() && ids.notices.len() == 2 * 1001);
    }

    #[test]
    fn further_id_replaces_an_idle_one_but_no_active_one() {
        let (mut ids, mut thresholds) = (ConnectionIds::default(), Thresholds::default());
        let packets = (0..16).map(|number| (0, number));
        for (seconds, number) in packets
            .chain([(70, 0)])
            .chain((16..40).map(|number| (70, number)))
        {
            ids.record_packet(
                create_instant(seconds),
                create_id(1, number),
                false,
                &mut thresholds,
            );
        }
        assert!([0].into_iter().chain(16..40).eq(list_numbers(&ids)));
    }
}
