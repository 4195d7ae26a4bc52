//! Limits on connections and on their rate, in all and for each source.
//!
//! A gateway counts the SYNs that it sees. It cannot count connections, so it takes a service's
//! total from heartbeats, and leaves the count for each source to the acceptor.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use pumice_wire::{Instant, ServiceId, SourceQuota};

use crate::keys::KeyedHasher;
use crate::token_bucket::TokenBucket;

/// Sources share these buckets by a keyed hash, which takes 2 MiB however many are spoofed. A flood
/// of 100,000 SYNs a second takes 0.4 a second from each source's rate.
const SOURCE_BUCKET_COUNT: usize = 1 << 18;

/// The limits of one service address, or of all outbound flows. A source is an IPv4 address, an
/// IPv6 /64 or an inside endpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The connections of a service over all its backends. It does not apply to outbound flows.
    ///
    /// The count comes from heartbeats, so a burst can exceed the limit for about a second. A handshake
    /// counts once its client has proved its address.
    pub connections: Option<NonZeroU32>,
    /// The connections of one source at each backend, or at the `via` of each route.
    ///
    /// A client that withholds its final ACKs can reach twice the limit, and a restarted TUN agent does not
    /// count the flows that it restores. With `egress`, the host's block of ports is the limit instead.
    pub connections_per_source: Option<NonZeroU32>,
    /// SYNs a second at each gateway, with a burst of one second. Spoofed SYNs count too.
    pub rate: Option<NonZeroU32>,
    /// SYNs a second of one source at each gateway. Sources share 262,144 buckets by a hash.
    pub rate_per_source: Option<NonZeroU32>,
}

/// The state of [`Limits`] at one address, which all workers share.
pub(crate) struct Limiter {
    limits: Limits,
    hasher: KeyedHasher,
    /// Keeps the sources of two services apart, in `source_buckets` and at a backend.
    salt: u64,
    /// With its rate.
    bucket: Option<(Arc<TokenBucket>, NonZeroU32)>,
    source_buckets: Option<(Arc<[TokenBucket]>, NonZeroU32)>,
    /// Written by the controller.
    pub connection_count: AtomicU64,
}

/// Creates the limiters of one configuration, so that the addresses of a service count together.
pub(crate) struct LimiterFactory {
    hasher: KeyedHasher,
    /// By salt and rate.
    buckets: HashMap<(u64, NonZeroU32), Arc<TokenBucket>>,
    /// By the logarithm of the rate, so there are at most 32 however many services there are. In one table for
    /// all, a SYN under a low rate would take many tokens from a source under a high one.
    source_tables: HashMap<u32, Arc<[TokenBucket]>>,
}

impl LimiterFactory {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self {
            hasher,
            buckets: HashMap::new(),
            source_tables: HashMap::new(),
        }
    }

    /// `service_id` is absent for outbound flows.
    pub fn create_limiter(&mut self, limits: Limits, service_id: Option<ServiceId>) -> Limiter {
        let salt = service_id.map_or(0, |id| self.hasher.hash(&id));
        let create_table = || {
            (0..SOURCE_BUCKET_COUNT)
                .map(|_| TokenBucket::default())
                .collect()
        };
        Limiter {
            limits,
            hasher: self.hasher,
            salt,
            bucket: (limits.rate).map(|rate| {
                (
                    Arc::clone(self.buckets.entry((salt, rate)).or_default()),
                    rate,
                )
            }),
            source_buckets: limits.rate_per_source.map(|rate| {
                let table = self.source_tables.entry(rate.ilog2());
                (Arc::clone(table.or_insert_with(create_table)), rate)
            }),
            connection_count: AtomicU64::new(0),
        }
    }
}

impl Limiter {
    /// Whether a SYN is within the limits. One that its source's rate refuses takes nothing from the others.
    pub fn try_admit(&self, now: Instant, source: Client) -> bool {
        self.check_limits(source, |bucket, rate| bucket.try_acquire(now, rate))
    }

    /// Whether [`Self::try_admit`] would succeed. It takes no token.
    pub fn would_admit(&self, now: Instant, source: Client) -> bool {
        self.check_limits(source, |bucket, rate| bucket.has_token(now, rate))
    }

    fn check_limits(
        &self,
        source: Client,
        check_bucket: impl Fn(&TokenBucket, u32) -> bool,
    ) -> bool {
        (self.limits.connections)
            .is_none_or(|limit| self.connection_count.load(Relaxed) < limit.get().into())
            && self.source_buckets.as_ref().is_none_or(|(buckets, rate)| {
                let index = self.hash_source(source) as usize % SOURCE_BUCKET_COUNT;
                check_bucket(&buckets[index], rate.get())
            })
            && (self.bucket.as_ref()).is_none_or(|(bucket, rate)| check_bucket(bucket, rate.get()))
    }

    pub fn has_connection_limit(&self) -> bool {
        self.limits.connections.is_some()
    }

    /// What the acceptor must enforce for `source`.
    pub fn find_quota(&self, source: Client) -> Option<SourceQuota> {
        let max_count = self.limits.connections_per_source?.get();
        Some(SourceQuota {
            source_key: self.hash_source(source),
            max_count,
        })
    }

    fn hash_source(&self, Client { ip, is_inside }: Client) -> u64 {
        let ip = if is_inside {
            ip
        } else {
            SourceQuota::truncate_source(ip)
        };
        self.hasher.hash(&(self.salt, (is_inside, ip)))
    }
}

/// An address that an opener cannot choose freely: the inner address of its credential, or else the
/// one to which the SYN-ACK is sent.
#[derive(Clone, Copy)]
pub(crate) struct Client {
    pub ip: IpAddr,
    pub is_inside: bool,
}

impl Client {
    /// The sender of a UDP packet with `tuple`.
    pub fn from_origin(tuple: &pumice_wire::Tuple, origin: crate::datagram::PacketOrigin) -> Self {
        Self {
            ip: origin.inside_ip.unwrap_or(tuple.source.ip),
            is_inside: origin.inside_ip.is_some(),
        }
    }

    pub fn new(opener: crate::Locator, inner_ip: IpAddr) -> Self {
        match opener {
            crate::Locator::Outside(underlay) => Self {
                ip: underlay.ip(),
                is_inside: false,
            },
            crate::Locator::Inside { .. } => Self {
                ip: inner_ip,
                is_inside: true,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn services_share_a_table_of_sources_and_no_token() {
        let mut factory = LimiterFactory::new(crate::Secret([1; 32]).derive_hasher("test"));
        let source = Client {
            ip: [192, 0, 2, 1].into(),
            is_inside: false,
        };
        for rate in 1..=100 {
            let limits = Limits {
                rate_per_source: NonZeroU32::new(rate),
                ..Limits::default()
            };
            let limiter = factory.create_limiter(limits, Some(ServiceId(rate.into())));
            let admissions = (0..200).filter(|_| limiter.try_admit(Instant::ZERO, source));
            assert_eq!(admissions.count(), rate as usize);
        }
        assert_eq!(factory.source_tables.len(), 7);
    }
}
