//! How a backend translates its server's replies to datagrams that were placed without a lookup.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{
    DirectOffer, FlowCursor, FlowSection, InnerAddress, Instant, RecentMap, Tuple, hash_tuple,
    wire_struct,
};

use super::flow_records::UNANSWERED_TIMEOUT;
use super::listing::{ListedEntry, describe_flow, iter_timers};
use super::reply_batches::{EXCHANGE_DURATION, ReplyBatches};
use super::{DatagramNotice, EntryKey, SavedEntry, SavedRecord};
use crate::cluster::discovery::GatewayKey;

/// A flood of this many tuples displaces a record, which then loses its reply. Twice as many take 70 MB.
const CAPACITY: usize = 200_000;
/// The client ports that the server may see for one flow. Each further service address takes one.
const CANDIDATE_COUNT: u64 = 8;
const MIN_SUBSTITUTE_PORT: u16 = 1024;

wire_struct! {
    /// What a backend needs to translate its server's replies to one client.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SavedReply {
        /// From the server to the client, as the server sends them.
        pub inner_tuple: Tuple,
        /// The same as the client receives them.
        pub outer_tuple: Tuple,
        /// How long it lasts after the flow's latest datagram. With 0 it translates no reply, and only reserves
        /// `inner_tuple` for a flow with affinity that the server has not answered.
        pub reply_seconds: u32,
        /// Whether the client is an inside host at its inner address.
        pub is_internal: bool,
    }
}

impl SavedReply {
    pub(super) fn get_lifetime(&self) -> Duration {
        match self.reply_seconds {
            0 => UNANSWERED_TIMEOUT,
            seconds => Duration::from_secs(seconds.into()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReplyRecord {
    service: InnerAddress,
    client_port: u16,
    pub placement: Placement,
    /// A datagram from this time on, or after the first reply, gives the flow an entry of its own, which is listed.
    /// A batch takes fewer writes.
    batched_until: Instant,
}

/// How a client's latest datagram has reached the backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Placement {
    pub offer: DirectOffer,
    pub gateway: GatewayKey,
    pub is_internal: bool,
    /// When it has arrived, if it has a connection id.
    pub identified_at: Option<Instant>,
}

impl ReplyRecord {
    /// The tuple of a reply as the client at `inner_tuple.destination.ip` receives it.
    pub fn get_outer_tuple(&self, inner_tuple: &Tuple) -> Tuple {
        Tuple {
            source: self.service,
            destination: InnerAddress {
                port: self.client_port,
                ..inner_tuple.destination
            },
        }
    }

    fn to_saved(self, inner_tuple: Tuple) -> SavedReply {
        SavedReply {
            inner_tuple,
            outer_tuple: self.get_outer_tuple(&inner_tuple),
            reply_seconds: self.placement.offer.reply_seconds,
            is_internal: self.placement.is_internal,
        }
    }
}

/// The keys are the tuples of the server's replies.
#[derive(Debug)]
pub(super) struct ReplyRecords {
    /// The changes that the state file needs.
    pub notices: VecDeque<DatagramNotice>,
    pub batches: ReplyBatches,
    records: RecentMap<Tuple, ReplyRecord>,
    /// The outer tuple of each flow with affinity that a predecessor has opened, and the server may yet answer.
    reserved_tuples: RecentMap<Tuple, Tuple>,
    /// At most [`CAPACITY`], each with its time in `timers`.
    saved_replies: HashMap<Tuple, (SavedReply, Instant)>,
    /// When to check whether the record of each saved reply has ended.
    timers: BTreeSet<(Instant, Tuple)>,
}

impl ReplyRecords {
    pub fn new() -> Self {
        Self {
            notices: VecDeque::new(),
            batches: ReplyBatches::default(),
            records: RecentMap::new(CAPACITY),
            reserved_tuples: RecentMap::new(CAPACITY),
            saved_replies: HashMap::new(),
            timers: BTreeSet::new(),
        }
    }

    /// Records a client's datagram with `tuple` for `server`, and returns the tuple that the server sees. That
    /// has the client's own port, unless the client also uses it for another address of the service. A successor
    /// must know that before the server replies, so the record is saved now, unless anybody could have forged its id.
    pub fn insert_record(
        &mut self,
        now: Instant,
        tuple: &Tuple,
        server: InnerAddress,
        placement: Placement,
        is_held: impl Fn(&Tuple) -> bool,
    ) -> Option<Tuple> {
        let own_tuple = self.find_inner_tuple(now, tuple, server);
        let inner_tuple = own_tuple.or_else(|| {
            self.iter_unused_tuples(now, tuple, server)
                .find(|own| !is_held(own))
        })?;
        let key = inner_tuple.reverse();
        if own_tuple.is_none() {
            self.remove_saved_reply(&key);
        }
        let mut record = ReplyRecord {
            service: tuple.destination,
            client_port: tuple.source.port,
            placement,
            batched_until: Instant::ZERO,
        };
        match self.records.get(now, &key) {
            _ if placement.identified_at.is_some() => {}
            Some(old) => {
                record.batched_until = old.batched_until;
                self.save_record(now, key, record);
            }
            None => {
                record.batched_until = now + EXCHANGE_DURATION;
                self.batches.save_reply(now, record.to_saved(key));
            }
        }
        self.renew_record(now, key, record);
        Some(inner_tuple)
    }

    /// Keeps a successor from giving the inner tuple of the new `record` to another flow. That would get the server's
    /// first reply, at which `record` itself is saved.
    pub fn save_reservation(&mut self, now: Instant, record: &SavedRecord) {
        let reservation = SavedReply {
            inner_tuple: record.inner_tuple.reverse(),
            outer_tuple: record.tuple.reverse(),
            reply_seconds: 0,
            is_internal: false,
        };
        self.batches.save_reply(now, reservation);
    }

    /// Those of [`iter_inner_tuples`] that have no record, and no reservation for another flow.
    pub fn iter_unused_tuples(
        &self,
        now: Instant,
        tuple: &Tuple,
        server: InnerAddress,
    ) -> impl Iterator<Item = Tuple> {
        iter_inner_tuples(tuple, server).filter(move |own| {
            let reserved_tuple = self.reserved_tuples.get(now, &own.reverse());
            !self.has_record(now, own) && reserved_tuple.is_none_or(|&own| own == tuple.reverse())
        })
    }

    /// Continues a predecessor's record that has an entry of its own, unless its tuple is in use.
    pub fn restore_reply(&mut self, now: Instant, saved: SavedReply) -> bool {
        let is_restored = self.restore_record(now, saved);
        if is_restored {
            self.insert_saved_reply(now, saved);
        }
        is_restored
    }

    /// The same for one of a batch.
    pub fn restore_record(&mut self, now: Instant, saved: SavedReply) -> bool {
        let key = saved.inner_tuple;
        if saved.reply_seconds == 0 {
            (self.reserved_tuples).insert(now, key, saved.outer_tuple, saved.get_lifetime());
            return true;
        }
        let record = ReplyRecord {
            service: saved.outer_tuple.source,
            client_port: saved.outer_tuple.destination.port,
            placement: Placement {
                offer: DirectOffer {
                    port: key.source.port,
                    reply_seconds: saved.reply_seconds,
                },
                gateway: GatewayKey::NONE,
                is_internal: saved.is_internal,
                identified_at: None,
            },
            batched_until: Instant::ZERO,
        };
        let is_valid = !self.saved_replies.contains_key(&key)
            && key.has_one_family()
            && record.get_outer_tuple(&key).has_one_family();
        if is_valid {
            self.renew_record(now, key, record);
        }
        is_valid
    }

    /// How the latest datagram that the server has seen with `inner_tuple` has arrived.
    pub fn get_placement(&self, now: Instant, inner_tuple: &Tuple) -> Option<Placement> {
        Some(self.records.get(now, &inner_tuple.reverse())?.placement)
    }

    /// Whether the flow that the server sees with `inner_tuple` has an entry of its own. If it has connection ids, the
    /// server has then answered it.
    pub fn is_saved(&self, inner_tuple: &Tuple) -> bool {
        self.saved_replies.contains_key(&inner_tuple.reverse())
    }

    pub fn has_record(&self, now: Instant, inner_tuple: &Tuple) -> bool {
        self.records.get(now, &inner_tuple.reverse()).is_some()
    }

    /// The tuple with which `server` sees the client's datagrams of `tuple`, if they have a record.
    pub fn find_inner_tuple(
        &self,
        now: Instant,
        tuple: &Tuple,
        server: InnerAddress,
    ) -> Option<Tuple> {
        iter_inner_tuples(tuple, server).find(|own| {
            (self.records.get(now, &own.reverse()))
                .is_some_and(|record| record.get_outer_tuple(&own.reverse()) == tuple.reverse())
        })
    }

    /// Renews and returns the record for the server's reply with `tuple`.
    pub fn use_record(&mut self, now: Instant, tuple: &Tuple) -> Option<ReplyRecord> {
        let record = *self.records.get(now, tuple)?;
        self.save_record(now, *tuple, record);
        let batched_until = Instant::ZERO;
        self.renew_record(
            now,
            *tuple,
            ReplyRecord {
                batched_until,
                ..record
            },
        );
        Some(record)
    }

    /// Gives `record` an entry of its own for a datagram at `now`, unless that or its batch covers the datagram.
    fn save_record(&mut self, now: Instant, key: Tuple, record: ReplyRecord) {
        let saved = record.to_saved(key);
        if now >= record.batched_until
            && (self.saved_replies.get(&key)).is_none_or(|own| own.0 != saved)
        {
            self.insert_saved_reply(now, saved);
            (self.notices).push_back(DatagramNotice::Save(SavedEntry::Reply(saved)));
        }
    }

    pub fn iter_held_flows(
        &self,
        now: Instant,
        start: FlowCursor,
    ) -> impl Iterator<Item = ListedEntry> {
        let timers = std::slice::from_ref(&self.timers);
        iter_timers(FlowSection::Replies, timers, start).map(move |(cursor, key)| {
            let flow = self.records.get(now, &key.tuple).map(|record| {
                let tuples = (key.tuple, record.get_outer_tuple(&key.tuple));
                describe_flow((cursor.section, key), tuples, None)
            });
            (cursor, flow)
        })
    }

    /// Ends the flow on which the server replies with `tuple`.
    pub fn remove_record(&mut self, tuple: &Tuple) {
        self.records.remove(tuple);
        self.remove_saved_reply(tuple);
    }

    /// Ends the flows of the server on `port`.
    pub fn remove_port(&mut self, port: u16) {
        self.records.retain(|tuple| tuple.source.port != port);
        let tuples = self.timers.iter().map(|&(_, tuple)| tuple);
        for tuple in Vec::from_iter(tuples.filter(|tuple| tuple.source.port == port)) {
            self.remove_saved_reply(&tuple);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadline = self.timers.first().map(|&(time, _)| time);
        deadline
            .into_iter()
            .chain(self.batches.get_deadline())
            .min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.batches.remove_expired(now);
        while let Some(&(_, key)) = self.timers.first().filter(|own| own.0 <= now) {
            match self
                .records
                .get(now, &key)
                .and(self.saved_replies.get(&key))
            {
                Some(&(saved, _)) => self.insert_saved_reply(now, saved),
                None => self.remove_saved_reply(&key),
            }
        }
    }

    fn insert_saved_reply(&mut self, now: Instant, saved: SavedReply) {
        let (key, time) = (saved.inner_tuple, now + saved.get_lifetime());
        if let Some((_, old_time)) = self.saved_replies.insert(key, (saved, time)) {
            self.timers.remove(&(old_time, key));
        } else if self.saved_replies.len() > CAPACITY
            && let Some(&(_, oldest_key)) = self.timers.first()
        {
            self.remove_saved_reply(&oldest_key);
        }
        self.timers.insert((time, key));
    }

    fn remove_saved_reply(&mut self, key: &Tuple) {
        if let Some((_, time)) = self.saved_replies.remove(key) {
            self.timers.remove(&(time, *key));
            (self.notices).push_back(DatagramNotice::Remove(EntryKey::Reply(*key)));
        }
    }

    fn renew_record(&mut self, now: Instant, tuple: Tuple, record: ReplyRecord) {
        let lifetime = Duration::from_secs(record.placement.offer.reply_seconds.into());
        self.records.insert(now, tuple, record, lifetime);
    }
}

/// The tuples that `server` may see for a client's `tuple`, the preferred one first.
fn iter_inner_tuples(tuple: &Tuple, server: InnerAddress) -> impl Iterator<Item = Tuple> {
    let substitutes = (1..CANDIDATE_COUNT).map(|seed| {
        MIN_SUBSTITUTE_PORT + hash_tuple(seed, tuple) as u16 % (u16::MAX - MIN_SUBSTITUTE_PORT)
    });
    (std::iter::once(tuple.source.port).chain(substitutes)).map(move |port| Tuple {
        source: InnerAddress {
            port,
            ..tuple.source
        },
        destination: server,
    })
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn parse_address(text: &str) -> InnerAddress {
        text.parse::<SocketAddr>().unwrap().into()
    }

    #[test]
    fn one_client_port_gets_each_reply_from_the_address_that_it_asked() {
        let (mut records, server) = (ReplyRecords::new(), parse_address("10.0.0.1:123"));
        let tuples = ["192.0.2.1:123", "192.0.2.2:123"].map(|service| Tuple {
            source: parse_address("198.51.100.1:123"),
            destination: parse_address(service),
        });
        let placement = Placement {
            offer: DirectOffer {
                port: server.port,
                reply_seconds: 5,
            },
            gateway: GatewayKey::NONE,
            is_internal: false,
            identified_at: None,
        };
        let mut insert_record = |tuple| {
            (records.insert_record(Instant::ZERO, &tuple, server, placement, |_| false)).unwrap()
        };
        let inner_tuples = tuples.map(&mut insert_record);
        assert_eq!(tuples.map(insert_record), inner_tuples);
        assert_eq!(inner_tuples[0].source, tuples[0].source);
        for (tuple, reply_tuple) in tuples.iter().zip(inner_tuples.map(Tuple::reverse)) {
            let record = records.use_record(Instant::ZERO, &reply_tuple).unwrap();
            assert_eq!(record.get_outer_tuple(&reply_tuple), tuple.reverse());
            let end_time = Instant::ZERO + Duration::from_secs(5);
            assert_eq!(records.use_record(end_time, &reply_tuple), None);
        }
        assert_eq!(records.notices, []);
        let key = inner_tuples[1].reverse();
        for seconds in 1..=20 {
            let now = Instant::ZERO + Duration::from_secs(seconds);
            assert!(seconds > 7 || records.use_record(now, &key).is_some());
            records.remove_expired(now);
            assert!(seconds >= 12 || records.notices.len() == 1);
        }
        assert_eq!(
            records.notices[1],
            DatagramNotice::Remove(EntryKey::Reply(key))
        );
        assert_eq!(records.get_deadline(), None);
    }
}
