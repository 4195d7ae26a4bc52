//! The flows that a backend holds for services with tuple affinity.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{
    FlowCursor, FlowOffer, FlowSection, HandshakeId, Instant, RecordState, ServiceId, Tuple,
    wire_struct,
};

use super::closed_ports::ClosedPorts;
use super::listing::{ListedEntry, describe_flow, iter_timers};
use super::{DatagramNotice, EntryKey, SavedEntry};
use crate::cluster::discovery::GatewayKey;
use crate::plain::Thresholds;

/// A record whose first datagram is lost ends before any gateway may skip this backend. It could otherwise take its
/// flow from the backend that has answered it meanwhile.
const UNUSED_TIMEOUT: Duration = Duration::from_millis(250);
/// A record whose server has sent nothing ends this long after its first datagram.
pub(super) const UNANSWERED_TIMEOUT: Duration = Duration::from_secs(30);
/// A record ends once its server's port has been closed this long. A restart of the server takes less.
const CLOSED_PORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A provisional record with traffic asks for a lookup at this interval.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

wire_struct! {
    /// What a successor needs to continue a client's UDP flow.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SavedRecord {
        /// From the client to the service.
        pub tuple: Tuple,
        /// The same as the server sees it.
        pub inner_tuple: Tuple,
        /// The terms of its opening.
        pub offer: FlowOffer,
        /// Whether no other backend has a confirmed record of `tuple`. A successor does not rely on it.
        pub is_confirmed: bool,
        /// Whether the client is an inside host at its inner address.
        pub is_internal: bool,
    }
}

/// A full table evicts records in this order, and no established one. Anybody can forge the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Unanswered,
    /// The server has sent a datagram, and the record is saved.
    Answered,
    /// The client has sent another since then.
    Established,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    pub saved: SavedRecord,
    /// That of the client's latest datagram.
    pub gateway: GatewayKey,
    pub stage: Stage,
    /// When the client has last sent a datagram to this process.
    pub requested_at: Option<Instant>,
    /// Whether that datagram was part of a handshake.
    pub is_in_handshake: bool,
    /// The connection id that the flow takes without a search: that of the server's handshake, or one for which
    /// there was no room.
    pub expected_id: Option<HandshakeId>,
    end_time: Instant,
    /// Its key in [`FlowRecords::timers`], which is not after `end_time`.
    check_time: Instant,
    recheck_time: Instant,
    /// When the host first refused a datagram since the server's latest one.
    refused_at: Option<Instant>,
}

impl Record {
    fn set_confirmed(&mut self, is_confirmed: bool) -> Option<DatagramNotice> {
        let is_changed =
            std::mem::replace(&mut self.saved.is_confirmed, is_confirmed) != is_confirmed;
        (is_changed && self.stage != Stage::Unanswered)
            .then_some(DatagramNotice::Save(SavedEntry::Record(self.saved)))
    }
}

#[derive(Debug)]
pub(super) struct FlowRecords {
    pub thresholds: Thresholds,
    /// The changes that the state file needs.
    pub notices: VecDeque<DatagramNotice>,
    records: HashMap<Tuple, Record>,
    /// The keys of `records`, by their inner tuples.
    tuples: HashMap<Tuple, Tuple>,
    /// Indexed by [`Stage`].
    timers: [BTreeSet<(Instant, Tuple)>; 3],
    port_counts: HashMap<u16, u32>,
    source_counts: HashMap<u64, u32>,
    closed_ports: ClosedPorts,
    capacity: usize,
}

impl FlowRecords {
    pub fn new(capacity: usize) -> Self {
        Self {
            thresholds: Thresholds::default(),
            notices: VecDeque::new(),
            records: HashMap::new(),
            tuples: HashMap::new(),
            timers: Default::default(),
            port_counts: HashMap::new(),
            source_counts: HashMap::new(),
            closed_ports: ClosedPorts::default(),
            capacity,
        }
    }

    pub fn get(&self, tuple: &Tuple) -> Option<&Record> {
        self.records.get(tuple)
    }

    /// The record of `tuple`, unless it was opened while another service than `service_id` had the address.
    pub fn get_for_service(&self, tuple: &Tuple, service_id: ServiceId) -> Option<&Record> {
        (self.get(tuple)).filter(|record| record.saved.offer.threshold.service_id == service_id)
    }

    pub fn get_state(&self, tuple: &Tuple, service_id: ServiceId) -> RecordState {
        match self
            .get_for_service(tuple, service_id)
            .map(|record| record.saved.is_confirmed)
        {
            None => RecordState::Absent,
            Some(false) => RecordState::Provisional,
            Some(true) => RecordState::Confirmed,
        }
    }

    /// The tuple of the flow that its server sees as `inner_tuple`.
    pub fn find_tuple(&self, inner_tuple: &Tuple) -> Option<Tuple> {
        self.tuples.get(inner_tuple).copied()
    }

    pub fn count_flows(&self, port: u16) -> u32 {
        self.port_counts.get(&port).copied().unwrap_or(0)
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn iter_held_flows(
        &self,
        now: Instant,
        start: FlowCursor,
    ) -> impl Iterator<Item = ListedEntry> {
        iter_timers(FlowSection::Records, &self.timers, start).map(move |(cursor, key)| {
            let flow = self.records.get(&key.tuple).map(|record| {
                let tuples = (record.saved.inner_tuple.reverse(), key.tuple.reverse());
                let idle_time = record.requested_at.map(|time| now - time);
                describe_flow((cursor.section, key), tuples, idle_time)
            });
            (cursor, flow)
        })
    }

    pub fn has_answered_flows(&self) -> bool {
        self.timers[Stage::Answered as usize..]
            .iter()
            .any(|timers| !timers.is_empty())
    }

    /// Whether a new record would have room, or could evict another.
    pub fn has_room(&self) -> bool {
        self.timers[Stage::Established as usize].len() < self.capacity
    }

    pub fn is_within_quota(&self, offer: &FlowOffer) -> bool {
        offer.quota.is_none_or(|quota| {
            (self.source_counts.get(&quota.source_key)).is_none_or(|&count| count < quota.max_count)
        })
    }

    /// Adds a new or a restored record, unless one of its tuples is in use or there is no room.
    pub fn insert(&mut self, now: Instant, saved: SavedRecord, stage: Stage) -> bool {
        let SavedRecord { tuple, offer, .. } = saved;
        if !self.has_room()
            || self.records.contains_key(&tuple)
            || self.tuples.contains_key(&saved.inner_tuple)
        {
            return false;
        } else if self.records.len() >= self.capacity
            && let Some(&(_, oldest)) = self.timers.iter().find_map(BTreeSet::first)
        {
            self.remove(&oldest);
        }
        let end_time = now
            + match stage {
                Stage::Unanswered => UNUSED_TIMEOUT,
                _ => offer.get_idle_timeout(),
            };
        let record = Record {
            saved,
            gateway: GatewayKey::NONE,
            stage,
            requested_at: None,
            is_in_handshake: false,
            expected_id: None,
            end_time,
            check_time: end_time,
            recheck_time: now + RECHECK_INTERVAL,
            refused_at: None,
        };
        self.records.insert(tuple, record);
        self.tuples.insert(saved.inner_tuple, tuple);
        self.timers[stage as usize].insert((end_time, tuple));
        self.thresholds.reserve(now, offer.threshold);
        self.thresholds.add_flow(offer.threshold);
        *self.port_counts.entry(offer.port).or_default() += 1;
        if let Some(quota) = offer.quota {
            *self.source_counts.entry(quota.source_key).or_default() += 1;
        }
        true
    }

    pub fn confirm_record(&mut self, tuple: &Tuple) {
        if let Some(record) = self.records.get_mut(tuple) {
            self.notices.extend(record.set_confirmed(true));
        }
    }

    /// Makes every record provisional, so that its flow's traffic confirms it anew or makes it yield.
    pub fn revoke_confirmations(&mut self) {
        let records = self.records.values_mut();
        (self.notices).extend(records.filter_map(|record| record.set_confirmed(false)));
    }

    pub fn remove(&mut self, tuple: &Tuple) {
        let Some(record) = self.records.remove(tuple) else {
            return;
        };
        let offer = record.saved.offer;
        self.tuples.remove(&record.saved.inner_tuple);
        self.timers[record.stage as usize].remove(&(record.check_time, *tuple));
        self.thresholds.remove_flow(offer.threshold);
        decrement_count(&mut self.port_counts, offer.port);
        if let Some(quota) = offer.quota {
            decrement_count(&mut self.source_counts, quota.source_key);
        }
        if record.stage != Stage::Unanswered {
            (self.notices).push_back(DatagramNotice::Remove(EntryKey::Record(*tuple)));
        }
    }

    /// Ends the flows of the server on `port`.
    pub fn remove_port(&mut self, port: u16) {
        if self.count_flows(port) > 0 {
            let tuples = self.timers.iter().flatten().map(|&(_, tuple)| tuple);
            let has_port = |tuple: &Tuple| {
                self.get(tuple)
                    .is_some_and(|own| own.saved.offer.port == port)
            };
            (Vec::from_iter(tuples.filter(has_port)).iter()).for_each(|tuple| self.remove(tuple));
        }
    }

    /// Records a datagram of the client. Returns whether the flow must ask for a lookup.
    pub fn record_request(
        &mut self,
        now: Instant,
        tuple: &Tuple,
        gateway: GatewayKey,
        is_internal: bool,
    ) -> bool {
        let Some(record) = self.records.get_mut(tuple) else {
            return false;
        };
        (record.gateway, record.saved.is_internal) = (gateway, is_internal);
        (self.closed_ports).record_request(now, record.saved.inner_tuple.destination);
        if record.requested_at.replace(now).is_none() && record.stage == Stage::Unanswered {
            record.end_time = now + UNANSWERED_TIMEOUT.min(record.saved.offer.get_idle_timeout());
        }
        record.stage != Stage::Unanswered && self.renew_record(now, tuple, Stage::Established)
    }

    pub fn set_in_handshake(&mut self, tuple: &Tuple, is_in_handshake: bool) {
        if let Some(record) = self.records.get_mut(tuple) {
            record.is_in_handshake = is_in_handshake;
        }
    }

    pub fn set_expected_id(&mut self, tuple: &Tuple, id: HandshakeId) {
        if let Some(record) = self.records.get_mut(tuple) {
            record.expected_id = Some(id);
        }
    }

    /// Restarts the idle timeout of an answered flow whose client has sent from another address.
    pub fn prolong_record(&mut self, now: Instant, tuple: &Tuple) {
        let record = self.records.get_mut(tuple);
        if let Some(record) = record.filter(|own| own.stage != Stage::Unanswered) {
            record.end_time = now + record.saved.offer.get_idle_timeout();
        }
    }

    /// Records a datagram of the server, as [`Self::record_request`] does for the client.
    pub fn record_reply(&mut self, now: Instant, tuple: &Tuple) -> bool {
        let Some(record) = self.records.get_mut(tuple) else {
            return false;
        };
        record.refused_at = None;
        let mut stage = record.stage;
        if stage == Stage::Unanswered {
            (self.notices).push_back(DatagramNotice::Save(SavedEntry::Record(record.saved)));
            stage = Stage::Answered;
        }
        self.renew_record(now, tuple, stage)
    }

    /// Records that the host has answered the client's datagram with an ICMP error.
    pub fn record_refusal(&mut self, now: Instant, tuple: &Tuple) {
        let Some(record) = self.records.get_mut(tuple) else {
            return;
        };
        let closed_at =
            (self.closed_ports).record_refusal(now, record.saved.inner_tuple.destination);
        if now - closed_at.max(*record.refused_at.get_or_insert(now)) >= CLOSED_PORT_TIMEOUT {
            self.remove(tuple);
        }
    }

    fn renew_record(&mut self, now: Instant, tuple: &Tuple, stage: Stage) -> bool {
        let Some(record) = self.records.get_mut(tuple) else {
            return false;
        };
        record.end_time = now + record.saved.offer.get_idle_timeout();
        if record.stage != stage {
            self.timers[record.stage as usize].remove(&(record.check_time, *tuple));
            (record.stage, record.check_time) = (stage, record.end_time);
            self.timers[stage as usize].insert((record.check_time, *tuple));
        }
        let is_due = !record.saved.is_confirmed && record.recheck_time <= now;
        if is_due {
            record.recheck_time = now + RECHECK_INTERVAL;
        }
        is_due
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (self.timers.iter().filter_map(BTreeSet::first))
            .map(|&(time, _)| time)
            .min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        for index in 0..self.timers.len() {
            while let Some(&(_, tuple)) = self.timers[index].first().filter(|own| own.0 <= now) {
                self.timers[index].pop_first();
                match self.records.get_mut(&tuple) {
                    Some(record) if now < record.end_time => {
                        record.check_time = record.end_time;
                        self.timers[index].insert((record.end_time, tuple));
                    }
                    _ => self.remove(&tuple),
                }
            }
        }
    }
}

pub(super) fn decrement_count<K: std::hash::Hash + Eq>(counts: &mut HashMap<K, u32>, key: K) {
    if let hashbrown::hash_map::Entry::Occupied(mut entry) = counts.entry(key) {
        *entry.get_mut() -= 1;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::{FlowHashKind, ServiceId, Threshold};

    use super::*;

    fn create_instant(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    fn create_record(port: u16) -> SavedRecord {
        let tuple = Tuple {
            source: SocketAddr::from(([198, 51, 100, 1], port)).into(),
            destination: SocketAddr::from(([192, 0, 2, 1], 5684)).into(),
        };
        SavedRecord {
            tuple,
            inner_tuple: tuple,
            offer: FlowOffer {
                port: 5684,
                idle_seconds: 300,
                threshold: Threshold {
                    service_id: ServiceId(1),
                    kind: FlowHashKind::Tuple,
                    max_draw: port.into(),
                },
                quota: None,
            },
            is_confirmed: true,
            is_internal: false,
        }
    }

    #[test]
    fn flood_evicts_unanswered_then_answered_records_and_no_established_one() {
        let (mut records, now) = (FlowRecords::new(3), Instant::ZERO);
        for (port, stage) in [(1, Stage::Established), (2, Stage::Answered)] {
            assert!(records.insert(now, create_record(port), stage));
        }
        let has_port =
            |records: &FlowRecords, port| records.get(&create_record(port).tuple).is_some();
        for port in 10..1000 {
            assert!(records.insert(now, create_record(port), Stage::Unanswered));
            assert!(records.count_records() == 3 && has_port(&records, 2));
        }
        for port in [3, 4] {
            assert!(records.insert(now, create_record(port), Stage::Established));
            assert_eq!(has_port(&records, 2), port == 3);
        }
        assert!(!records.insert(now, create_record(5), Stage::Unanswered));
        assert!(has_port(&records, 1) && records.count_flows(5684) == 3);
    }

    #[test]
    fn record_ends_unanswered_after_30_s_and_otherwise_after_its_idle_timeout() {
        let mut records = FlowRecords::new(10);
        let tuples = [1, 2].map(|port| {
            records.insert(Instant::ZERO, create_record(port), Stage::Unanswered);
            let tuple = create_record(port).tuple;
            records.record_request(Instant::ZERO, &tuple, GatewayKey::NONE, false);
            tuple
        });
        records.record_reply(create_instant(1), &tuples[1]);
        for tuple in &tuples {
            records.record_request(create_instant(20), tuple, GatewayKey::NONE, false);
        }
        for (seconds, expected_count) in [(29, 2), (30, 1), (319, 1), (320, 0)] {
            records.remove_expired(create_instant(seconds));
            assert_eq!(records.count_records(), expected_count, "at {seconds} s");
        }
        let expected_notices = [
            DatagramNotice::Save(SavedEntry::Record(create_record(2))),
            DatagramNotice::Remove(EntryKey::Record(tuples[1])),
        ];
        assert_eq!(records.notices, expected_notices);
        assert_eq!(
            records
                .thresholds
                .build_report(create_instant(320), ServiceId(1)),
            [None; 2]
        );
    }

    #[test]
    fn record_ends_once_its_port_has_been_closed_for_3_s() {
        let (mut records, tuple) = (FlowRecords::new(10), create_record(1).tuple);
        records.insert(Instant::ZERO, create_record(1), Stage::Established);
        records.record_refusal(create_instant(1), &tuple);
        records.record_reply(create_instant(2), &tuple);
        for (seconds, expected_count) in [(5, 1), (7, 1), (8, 0)] {
            records.record_refusal(create_instant(seconds), &tuple);
            assert_eq!(records.count_records(), expected_count, "at {seconds} s");
        }
    }
}
