//! How a backend translates its server's replies to datagrams that were placed without a lookup.

use std::time::Duration;

use pumice_wire::{DirectOffer, InnerAddress, Instant, RecentMap, Tuple, hash_tuple};

use crate::cluster::discovery::GatewayKey;

/// A flood of this many tuples displaces a record, which then loses its reply. Twice as many take 70 MB.
const CAPACITY: usize = 200_000;
/// The client ports that the server may see for one flow. Each further service address takes one.
const CANDIDATE_COUNT: u64 = 8;
const MIN_SUBSTITUTE_PORT: u16 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReplyRecord {
    pub service: InnerAddress,
    pub client_port: u16,
    pub placement: Placement,
}

/// How a client's latest datagram has reached the backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Placement {
    pub offer: DirectOffer,
    pub gateway: GatewayKey,
    pub is_internal: bool,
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
}

/// By the tuple of the server's replies.
#[derive(Debug)]
pub(super) struct ReplyRecords(RecentMap<Tuple, ReplyRecord>);

impl ReplyRecords {
    pub fn new() -> Self {
        Self(RecentMap::new(CAPACITY))
    }

    /// Records a client's datagram with `tuple` for `server`, and returns the tuple that the server sees. That
    /// has the client's own port, unless the client also uses it for another address of the service.
    pub fn insert_record(
        &mut self,
        now: Instant,
        tuple: &Tuple,
        server: InnerAddress,
        placement: Placement,
        is_held: impl Fn(&Tuple) -> bool,
    ) -> Option<Tuple> {
        let inner_tuple = self.find_inner_tuple(now, tuple, server).or_else(|| {
            iter_inner_tuples(tuple, server).find(|own| !self.has_record(now, own) && !is_held(own))
        })?;
        let record = ReplyRecord {
            service: tuple.destination,
            client_port: tuple.source.port,
            placement,
        };
        self.renew_record(now, inner_tuple.reverse(), record);
        Some(inner_tuple)
    }

    pub fn has_record(&self, now: Instant, inner_tuple: &Tuple) -> bool {
        self.0.get(now, &inner_tuple.reverse()).is_some()
    }

    /// The tuple with which `server` sees the client's datagrams of `tuple`, if they have a record.
    pub fn find_inner_tuple(
        &self,
        now: Instant,
        tuple: &Tuple,
        server: InnerAddress,
    ) -> Option<Tuple> {
        iter_inner_tuples(tuple, server).find(|own| {
            (self.0.get(now, &own.reverse()))
                .is_some_and(|record| record.get_outer_tuple(&own.reverse()) == tuple.reverse())
        })
    }

    /// Renews and returns the record for the server's reply with `tuple`.
    pub fn use_record(&mut self, now: Instant, tuple: &Tuple) -> Option<ReplyRecord> {
        let record = *self.0.get(now, tuple)?;
        self.renew_record(now, *tuple, record);
        Some(record)
    }

    fn renew_record(&mut self, now: Instant, tuple: Tuple, record: ReplyRecord) {
        let lifetime = Duration::from_secs(record.placement.offer.reply_seconds.into());
        self.0.insert(now, tuple, record, lifetime);
    }
}

/// The tuples that `server` may see for a client's `tuple`, the preferred one first.
pub(super) fn iter_inner_tuples(
    tuple: &Tuple,
    server: InnerAddress,
) -> impl Iterator<Item = Tuple> {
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
    }
}
