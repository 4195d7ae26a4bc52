//! What the XDP program knows of the addresses that plain peers send to.
//!
//! The program knows no service, egress rule or credential. A worker that has authorized a packet records a
//! [`Grant`], which covers that endpoint's other flows on the address. Its key has the revision of the
//! configuration and the endpoint's link secret, so a change of either ends it.
//!
//! Everything else is a hint, which selects an endpoint whose grant is then required.

use crate::plain::hash_ip;
use crate::{
    EndpointId, LinkToken, SharedInteger, Tuple, ZoneCycle, ZoneId, is_routable, mix_bits,
};

/// The program leaves the misses of a service with more candidates in one zone to the workers, whose scan is vectorized.
pub const MAX_CANDIDATE_COUNT: usize = 1024;
/// The candidates of all services together.
const CANDIDATE_CAPACITY: usize = 1 << 16;
/// Room for 131,072 records. A full bucket loses one, whose next packet goes to a worker.
const BUCKET_COUNT: usize = 1 << 15;
const WAY_COUNT: usize = 4;
const OWNER_HINT_COUNT: usize = 1 << 18;
/// A hint covers 64 ports.
const OWNER_HINT_SHIFT: u32 = 6;
/// A record's value has 47 bits. Above them are a set bit and the low bits of the revision.
const VALUE_BIT_COUNT: u32 = 47;
/// The width of each of the two lengths in the record of a zone's candidates.
const LENGTH_BIT_COUNT: u32 = 15;

/// The flows that a [`Grant`] covers, on one IP address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GrantScope {
    /// Those of any client with one port.
    Service,
    /// Those of a block of ports with any routable server.
    AnyServer,
    /// Those of a block of ports with one address and port of a server.
    OneServer,
}

/// The permission of one endpoint to hold plain flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The peers that it covers.
    pub scope: GrantScope,
    /// The first and the last local port.
    pub ports: [u16; 2],
    /// Whether a port of a block names its holder, so that no other host is a candidate.
    pub is_exclusive: bool,
}

/// The hashes of a peer's tuple under one revision.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct AddressKey {
    ip_hash: u64,
    peer_hash: u64,
    port: u16,
    revision: u16,
    is_peer_routable: bool,
}

impl AddressKey {
    /// A key that matches no record.
    pub const EMPTY: Self = Self {
        ip_hash: 0,
        peer_hash: 0,
        port: 0,
        revision: 0,
        is_peer_routable: false,
    };

    /// `tuple` is the one that the peer sends, and `seed` is secret.
    #[inline(always)]
    pub fn new(seed: u64, revision: u64, tuple: &Tuple) -> Self {
        let seed = mix_bits(seed ^ revision);
        Self {
            ip_hash: hash_ip(seed, tuple.destination.ip),
            peer_hash: hash_ip(!seed, tuple.source.ip) ^ u64::from(tuple.source.port),
            port: tuple.destination.port,
            revision: revision as u16,
            is_peer_routable: is_routable(tuple.source.ip),
        }
    }

    /// A hash of the whole tuple.
    #[inline(always)]
    pub fn hash_tuple(&self) -> u64 {
        mix_bits(self.ip_hash ^ u64::from(self.port)) ^ self.peer_hash
    }

    #[inline(always)]
    fn locate_grant(&self, token: LinkToken, scope: GrantScope) -> RecordKey {
        let scope_bits = match scope {
            GrantScope::Service => self.port.into(),
            GrantScope::AnyServer => 1 << u16::BITS,
            GrantScope::OneServer => self.peer_hash,
        };
        let endpoint_bits = u64::from(token.endpoint_id.0) << u32::BITS;
        RecordKey::new(self.ip_hash ^ scope_bits ^ endpoint_bits, token.secret)
    }

    #[inline(always)]
    fn locate_candidates(&self, zone: u64) -> RecordKey {
        // No grant of a service has the bit 17.
        let bits = zone << u32::BITS | 1 << 17 | u64::from(self.port);
        RecordKey::new(self.ip_hash ^ bits, 0)
    }

    #[inline(always)]
    fn get_hint_index(&self, port: u16) -> usize {
        (self.ip_hash as usize).wrapping_add(usize::from(port >> OWNER_HINT_SHIFT))
            % OWNER_HINT_COUNT
    }
}

/// The bucket does not depend on a link secret, so the program loads it while it waits for the directory.
#[derive(Clone, Copy)]
struct RecordKey {
    bucket_index: usize,
    hash: u64,
}

impl RecordKey {
    #[inline(always)]
    fn new(subject_bits: u64, link_secret: u64) -> Self {
        let subject_hash = mix_bits(subject_bits);
        Self {
            bucket_index: subject_hash as usize % BUCKET_COUNT,
            hash: mix_bits(subject_hash ^ link_secret),
        }
    }
}

/// A backend that may hold flows of a service, in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate(u64);

impl Candidate {
    /// The result of [`Self::invert_weight`] for the highest weight.
    pub const MIN_INVERSE_WEIGHT: u16 = 256;

    /// `max_draw` is its threshold, which is rounded up.
    pub fn new(endpoint_id: EndpointId, max_draw: u32, inverse_weight: u16) -> Self {
        Self(
            u64::from(endpoint_id.0) << 32
                | u64::from(max_draw & !0xffff | u32::from(inverse_weight)),
        )
    }

    /// The ratio of a service's `max_weight` to `weight`, which is above 0, as a fixed-point number.
    pub fn invert_weight(weight: u32, max_weight: u32) -> u16 {
        let ratio = u64::from(max_weight) * u64::from(Self::MIN_INVERSE_WEIGHT) / u64::from(weight);
        ratio.try_into().unwrap_or(u16::MAX)
    }

    /// The backend.
    #[inline(always)]
    pub fn get_endpoint_id(self) -> EndpointId {
        EndpointId((self.0 >> 32) as u32)
    }

    /// No flow of the backend has a higher draw.
    #[inline(always)]
    pub fn get_max_draw(self) -> u32 {
        self.0 as u32 | 0xffff
    }

    /// The candidate with the lowest score is the one that placement would select now. A score has 50 bits.
    #[inline(always)]
    pub fn compute_score(self, draw: u32) -> u64 {
        // Placement uses -ln(1 - x). This is x + x²/2 + x⁴, which is within 3% of that up to 0.75.
        let draw = u64::from(draw);
        let square = (draw * draw) >> 32;
        (draw + square / 2 + ((square * square) >> 32)) * u64::from(self.0 as u16)
    }
}

/// The backends among which a lookup selects its first candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CandidateClass {
    /// Their zone, or [`ZoneId::NONE`] at a gateway without one.
    pub zone: ZoneId,
    /// Whether it lacks those that have far fewer flows than their share, as after they were added.
    pub is_established: bool,
}

impl CandidateClass {
    /// The class as one word.
    #[inline(always)]
    pub fn to_bits(self) -> u64 {
        u64::from(self.zone.0) << 1 | u64::from(self.is_established)
    }

    /// Undoes [`Self::to_bits`].
    #[inline(always)]
    pub fn from_bits(bits: u64) -> Self {
        Self {
            zone: ZoneId((bits >> 1) as u32),
            is_established: bits & 1 != 0,
        }
    }
}

/// Where a [`PlainTable`] has the candidates of one class for one service address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CandidateList {
    /// The index of the first.
    pub start: u16,
    /// Their number, at most [`MAX_CANDIDATE_COUNT`].
    pub length: u16,
    /// Whether their draws are those of the client's IP address, instead of its tuple.
    pub has_source_affinity: bool,
}

/// The table. All zeros is an empty one. Any thread may write it while the program reads.
#[repr(C)]
pub struct PlainTable<Word, HalfWord> {
    /// The revision of the configuration in force.
    pub revision: Word,
    /// The zones of the candidates.
    pub zones: ZoneCycle<Word>,
    /// A record is its key XOR its value, and then its value. So one that is half written has no key.
    records: [[[Word; 2]; WAY_COUNT]; BUCKET_COUNT],
    owner_hints: [HalfWord; OWNER_HINT_COUNT],
    candidates: [Word; CANDIDATE_CAPACITY + MAX_CANDIDATE_COUNT],
}

impl<Word: SharedInteger<u64>, HalfWord: SharedInteger<u32>> PlainTable<Word, HalfWord> {
    /// The grant by which the endpoint with `token` may hold the flow of `key`.
    #[inline(always)]
    pub fn find_grant(&self, key: &AddressKey, token: LinkToken) -> Option<Grant> {
        (self.find_in_scope(key, token, GrantScope::Service)).or_else(|| {
            (key.is_peer_routable.then_some(()))?;
            (self.find_in_scope(key, token, GrantScope::AnyServer))
                .or_else(|| self.find_in_scope(key, token, GrantScope::OneServer))
        })
    }

    #[inline(always)]
    fn find_in_scope(
        &self,
        key: &AddressKey,
        token: LinkToken,
        scope: GrantScope,
    ) -> Option<Grant> {
        let value = self.find_value(key.locate_grant(token, scope))?;
        let grant = Grant {
            scope,
            ports: [value as u16, (value >> 16) as u16],
            is_exclusive: value >> 32 & 1 != 0,
        };
        (grant.ports[0] <= key.port && key.port <= grant.ports[1]).then_some(grant)
    }

    /// Records `grant`, which covers the flow of `key`. `rotation` selects the record that a full bucket loses.
    pub fn insert_grant(&self, key: &AddressKey, token: LinkToken, grant: Grant, rotation: usize) {
        let [first_port, last_port] = grant.ports.map(u64::from);
        let value = first_port | last_port << 16 | u64::from(grant.is_exclusive) << 32;
        let record_key = key.locate_grant(token, grant.scope);
        self.insert_value(record_key, key.revision, value, rotation);
    }

    /// The host that probably owns the port of `key`, or 0.
    #[inline(always)]
    pub fn get_owner_hint(&self, key: &AddressKey) -> EndpointId {
        EndpointId(self.owner_hints[key.get_hint_index(key.port)].get())
    }

    /// Names `owner_id` for the first to the last of `ports`, on the IP address of `key`.
    pub fn set_owner_hints(&self, key: &AddressKey, ports: [u16; 2], owner_id: EndpointId) {
        for number in ports[0] >> OWNER_HINT_SHIFT..=ports[1] >> OWNER_HINT_SHIFT {
            self.owner_hints[key.get_hint_index(number << OWNER_HINT_SHIFT)].set(owner_id.0);
        }
    }

    /// The candidates of the service address of `key`, in the [`CandidateClass`] with `class_bits`.
    #[inline(always)]
    pub fn find_candidate_list(&self, key: &AddressKey, class_bits: u64) -> Option<CandidateList> {
        let value = self.find_value(key.locate_candidates(class_bits >> 1))?;
        Some(CandidateList {
            start: value as u16,
            length: (value >> (16 + LENGTH_BIT_COUNT * (class_bits as u32 & 1))) as u16
                % (1 << LENGTH_BIT_COUNT),
            has_source_affinity: value >> 46 & 1 != 0,
        })
    }

    /// The candidate at `offset`, which is below [`MAX_CANDIDATE_COUNT`], of the list at `start`.
    #[inline(always)]
    pub fn get_candidate(&self, start: u16, offset: usize) -> Candidate {
        Candidate(self.candidates[usize::from(start) + offset % MAX_CANDIDATE_COUNT].get())
    }

    /// Stores `candidates` from the index `start` on, and returns their list. It is empty if they do not fit.
    pub fn store_candidates(
        &self,
        start: usize,
        candidates: &[Candidate],
        has_source_affinity: bool,
    ) -> CandidateList {
        let is_fitting = start < CANDIDATE_CAPACITY && candidates.len() <= MAX_CANDIDATE_COUNT;
        let candidates = if is_fitting { candidates } else { &[] };
        for (slot, candidate) in self.candidates.iter().skip(start).zip(candidates) {
            slot.set(candidate.0);
        }
        CandidateList {
            start: start as u16,
            length: candidates.len() as u16,
            has_source_affinity,
        }
    }

    /// Makes `list` that of `zone` for the service address of `key`. Its first `established_count` candidates are
    /// the established ones.
    pub fn insert_candidate_list(
        &self,
        (key, zone): (&AddressKey, ZoneId),
        list: CandidateList,
        established_count: usize,
        rotation: usize,
    ) {
        let value = u64::from(list.start)
            | u64::from(list.length) << 16
            | (established_count.min(list.length.into()) as u64) << (16 + LENGTH_BIT_COUNT)
            | u64::from(list.has_source_affinity) << 46;
        let record_key = key.locate_candidates(zone.0.into());
        self.insert_value(record_key, key.revision, value, rotation);
    }

    #[inline(always)]
    fn find_value(&self, record_key: RecordKey) -> Option<u64> {
        (self.records[record_key.bucket_index].iter()).find_map(|[check, value]| {
            let value = value.get();
            (check.get() ^ value == record_key.hash).then_some(value)
        })
    }

    fn insert_value(&self, record_key: RecordKey, revision: u16, value: u64, rotation: usize) {
        let (bucket, stamp) = (
            &self.records[record_key.bucket_index],
            u64::from(revision) << 1 | 1,
        );
        let [check_slot, value_slot] = (bucket.iter())
            .find(|[check, value]| check.get() ^ value.get() == record_key.hash)
            .or_else(|| (bucket.iter()).find(|[_, value]| value.get() >> VALUE_BIT_COUNT != stamp))
            .unwrap_or(&bucket[rotation % WAY_COUNT]);
        let value = stamp << VALUE_BIT_COUNT | value;
        check_slot.set(record_key.hash ^ value);
        value_slot.set(value);
    }
}

#[cfg(test)]
mod tests {
    use core::sync::atomic::{AtomicU32, AtomicU64};

    use super::*;

    type Table = PlainTable<AtomicU64, AtomicU32>;

    const GRANT: Grant = Grant {
        scope: GrantScope::Service,
        ports: [443; 2],
        is_exclusive: false,
    };

    /// The table is too large for a test's stack.
    const fn create_table() -> Table {
        Table {
            revision: AtomicU64::new(0),
            zones: ZoneCycle([const { AtomicU64::new(0) }; _]),
            records: [const { [const { [const { AtomicU64::new(0) }; _] }; _] }; _],
            owner_hints: [const { AtomicU32::new(0) }; _],
            candidates: [const { AtomicU64::new(0) }; _],
        }
    }

    fn create_key(revision: u64) -> AddressKey {
        let [source, destination] = ["192.0.2.1:5000", "198.51.100.1:443"]
            .map(|text| text.parse::<core::net::SocketAddr>().unwrap().into());
        let tuple = Tuple {
            source,
            destination,
        };
        AddressKey::new(7, revision, &tuple)
    }

    fn create_token(id: u32, secret: u64) -> LinkToken {
        LinkToken {
            endpoint_id: EndpointId(id),
            secret,
        }
    }

    #[test]
    fn grant_is_for_one_endpoint_secret_and_revision_after_any_number_of_restarts() {
        static TABLE: Table = create_table();
        let (table, key) = (&TABLE, create_key(1));
        for secret in 0..3 * WAY_COUNT as u64 {
            let token = create_token(5, secret);
            assert_eq!(table.find_grant(&key, token), None);
            table.insert_grant(&key, token, GRANT, secret as usize);
            assert_eq!(table.find_grant(&key, token), Some(GRANT));
            assert_eq!(table.find_grant(&key, create_token(6, secret)), None);
            assert_eq!(table.find_grant(&create_key(2), token), None);
        }
    }

    #[test]
    fn grants_of_consecutive_endpoints_and_a_list_with_the_same_number_coexist() {
        static TABLE: Table = create_table();
        let (table, key) = (&TABLE, create_key(1));
        let list = table.store_candidates(0, &[Candidate::new(EndpointId(1), 9, 256)], false);
        table.insert_candidate_list((&key, ZoneId(1)), list, 1, 0);
        let tokens = (1..=3000).map(|id| create_token(id, 0));
        (tokens.clone()).for_each(|token| table.insert_grant(&key, token, GRANT, 0));
        for token in tokens {
            assert_eq!(table.find_grant(&key, token), Some(GRANT));
        }
        assert_eq!(table.find_candidate_list(&key, 1 << 1), Some(list));
    }
}
