//! What the XDP program knows of UDP services. The grants of UDP flows are in a [`PlainTable`](crate::PlainTable).
//!
//! The program forwards a datagram only where this table shows that a worker would send the same frame to the same
//! endpoint. Every doubt, and every entry that is missing, leaves the datagram to a worker.

use core::net::IpAddr;

use crate::plain::hash_ip;
use crate::{
    Candidate, EndpointId, InnerAddress, ServiceId, SharedInteger, compute_draw, mix_bits,
};

/// A backend translates its server's replies for this long after the latest datagram of a flow without affinity.
pub const REPLY_SECONDS: u32 = 5;
/// The workers place the datagrams of a service with more backends, since their scan is vectorized.
pub const MAX_LISTED_BACKEND_COUNT: usize = 1024;
/// The backends of all services together. The table has two such regions, which publications use in turn.
const BACKEND_CAPACITY: usize = 1 << 13;
const SERVICE_SLOT_COUNT: usize = 1 << 12;
/// The slots that may hold one service address.
const WAY_COUNT: usize = 4;
/// CPUs whose numbers differ by less share no counter.
const COUNTER_SHARD_COUNT: usize = 16;
const PREFIX_WORD_COUNT: usize = 1 << 12;
/// One cache line. A trace sends the datagrams of one in 512 other prefixes to the workers too.
const TRACED_WORD_COUNT: usize = 8;
const LOGGED_FLOW_COUNT: usize = 1 << 17;
/// A logged flow's word has the seconds of its end in these bits, which wrap after 194 days.
const LOG_TIME_MASK: u64 = (1 << 24) - 1;
/// Up to this draw, [`Candidate::compute_score`] is within 3% of a worker's score. Above it, it is lower.
const MAX_ACCURATE_DRAW: u32 = 3 << 30;
/// Above every rank, which is a score of 50 bits and an offset of 10.
const NO_RANK: u64 = 1 << 62;

/// The seed of the keys of UDP flows, so that no grant or hint of TCP covers them.
#[inline(always)]
pub fn derive_datagram_seed(plain_seed: u64) -> u64 {
    mix_bits(plain_seed ^ crate::Protocol::Udp as u64)
}

/// The key of the service at `address`. It is never 0.
#[inline(always)]
pub fn hash_service_address(seed: u64, address: InnerAddress) -> u64 {
    hash_ip(seed ^ u64::from(address.port) << 48, address.ip) | 1 << 63
}

/// The key of the /24 or the /64 that contains `ip`.
#[inline(always)]
pub fn hash_inner_prefix(seed: u64, ip: IpAddr) -> u64 {
    match ip {
        IpAddr::V4(ip) => mix_bits(seed ^ u64::from(ip.to_bits() >> 8)),
        IpAddr::V6(ip) => mix_bits(!seed ^ (ip.to_bits() >> 64) as u64),
    }
}

/// Where the datagrams of any outside client of one service address go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServiceRoute {
    /// To a worker, which checks their source, their rate or their contents.
    Worker,
    /// To the cached holder of their tuple.
    Holder(ServiceId),
    /// To the backend that [`DatagramTable::select_backend`] returns.
    Backends(BackendList),
}

/// Where a [`DatagramTable`] has the backends of one service, in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackendList(pub u64);

impl BackendList {
    const IS_WEIGHTED: u64 = 1 << 32;
    const HAS_SOURCE_AFFINITY: u64 = 1 << 33;
    const SERVICE_TAG_SHIFT: u32 = 40;

    /// Adds the tag for [each backend's token](crate::LinkToken::with_service_tag).
    #[must_use]
    pub fn with_service_tag(self, service_tag: u32) -> Self {
        Self(self.0 | u64::from(service_tag) << Self::SERVICE_TAG_SHIFT)
    }

    /// That tag, or 0.
    #[inline(always)]
    pub fn get_service_tag(self) -> u32 {
        (self.0 >> Self::SERVICE_TAG_SHIFT) as u32
    }

    /// Whether the draws are those of the client's IP address, instead of its tuple.
    #[inline(always)]
    pub fn has_source_affinity(self) -> bool {
        self.0 & Self::HAS_SOURCE_AFFINITY != 0
    }

    /// Whether the weights differ.
    #[inline(always)]
    pub fn is_weighted(self) -> bool {
        self.0 & Self::IS_WEIGHTED != 0
    }

    #[inline(always)]
    fn get_index(self, offset: usize) -> usize {
        self.0 as usize % (2 * BACKEND_CAPACITY) + offset % MAX_LISTED_BACKEND_COUNT
    }

    #[inline(always)]
    fn get_length(self) -> u64 {
        (self.0 >> 16) & 0xffff
    }
}

/// A backend of a service without affinity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedBackend {
    /// The backend.
    pub endpoint_id: EndpointId,
    /// The inner port that its server has bound.
    pub port: u16,
    /// The result of [`Candidate::invert_weight`].
    pub inverse_weight: u16,
    /// From this time on, in nanoseconds, a worker may prefer another backend.
    pub overdue_nanos: u64,
}

#[repr(C)]
struct ServiceSlot<Word> {
    /// The result of [`hash_service_address`], or 0.
    key: Word,
    /// 0 for [`ServiceRoute::Worker`], 1 for [`ServiceRoute::Holder`], or else a [`BackendList`].
    route: Word,
    service_id: Word,
    _padding: Word,
}

/// The table. All zeros is an empty one. One thread writes its services, while the program reads.
#[repr(C)]
pub struct DatagramTable<Word> {
    services: [ServiceSlot<Word>; SERVICE_SLOT_COUNT],
    /// The identifier, the port and the inverse weight of each backend.
    backends: [Word; 2 * BACKEND_CAPACITY + MAX_LISTED_BACKEND_COUNT],
    overdue_times: [Word; 2 * BACKEND_CAPACITY + MAX_LISTED_BACKEND_COUNT],
    /// One bit for each result of [`hash_inner_prefix`].
    inner_prefixes: [Word; PREFIX_WORD_COUNT],
    /// The same for the addresses that an operator follows.
    traced_prefixes: [Word; TRACED_WORD_COUNT],
    logged_flows: [Word; LOGGED_FLOW_COUNT],
    counters: [[Word; SERVICE_SLOT_COUNT]; COUNTER_SHARD_COUNT],
}

impl<Word: SharedInteger<u64>> DatagramTable<Word> {
    /// The index of the slot of the service with `key`.
    #[inline(always)]
    pub fn find_service_index(&self, key: u64) -> Option<usize> {
        self.find_slot_index(key, key)
    }

    #[inline(always)]
    fn find_slot_index(&self, key: u64, stored_key: u64) -> Option<usize> {
        let start = key as usize % (SERVICE_SLOT_COUNT / WAY_COUNT) * WAY_COUNT;
        (0..WAY_COUNT)
            .map(|way| start + way)
            .find(|&index| self.services[index].key.get() == stored_key)
    }

    /// The route of the service in the slot at `index`.
    #[inline(always)]
    pub fn get_route(&self, index: usize) -> ServiceRoute {
        let slot = &self.services[index % SERVICE_SLOT_COUNT];
        match slot.route.get() {
            0 => ServiceRoute::Worker,
            1 => ServiceRoute::Holder(ServiceId(slot.service_id.get())),
            bits => ServiceRoute::Backends(BackendList(bits)),
        }
    }

    /// Sets the route of the service with `key`, unless it is new and all of its slots are taken.
    pub fn set_route(&self, key: u64, route: ServiceRoute) {
        if let Some(index) = (self.find_service_index(key)).or_else(|| self.find_slot_index(key, 0))
        {
            let slot = &self.services[index];
            slot.route.set(match route {
                ServiceRoute::Worker => 0,
                ServiceRoute::Holder(service_id) => {
                    slot.service_id.set(service_id.0);
                    1
                }
                ServiceRoute::Backends(list) => list.0,
            });
            slot.key.set(key);
        }
    }

    /// Removes each service whose key `is_kept` refuses, with its counts.
    pub fn retain_services(&self, is_kept: impl Fn(u64) -> bool) {
        for (index, slot) in self.services.iter().enumerate() {
            if slot.key.get() != 0 && !is_kept(slot.key.get()) {
                slot.key.set(0);
                self.iter_counters(index).for_each(|counter| counter.set(0));
            }
        }
    }

    /// The count of the datagrams that `cpu` has forwarded for the service at `index`. CPUs may share it.
    #[inline(always)]
    pub fn get_counter(&self, cpu: usize, index: usize) -> &Word {
        &self.counters[cpu % COUNTER_SHARD_COUNT][index % SERVICE_SLOT_COUNT]
    }

    /// All results of [`Self::get_counter`] for `index`.
    pub fn iter_counters(&self, index: usize) -> impl Iterator<Item = &Word> {
        (0..COUNTER_SHARD_COUNT).map(move |cpu| self.get_counter(cpu, index))
    }

    /// Stores `backends` at `offset` of the region that `is_second_region` selects, if they fit and are not empty.
    pub fn store_backends(
        &self,
        (is_second_region, offset): (bool, usize),
        backends: &[ListedBackend],
        is_weighted: bool,
        has_source_affinity: bool,
    ) -> Option<BackendList> {
        if !(1..=MAX_LISTED_BACKEND_COUNT).contains(&backends.len())
            || offset + backends.len() > BACKEND_CAPACITY
        {
            return None;
        }
        let start = usize::from(is_second_region) * BACKEND_CAPACITY + offset;
        for (index, backend) in (start..).zip(backends) {
            self.backends[index].set(
                u64::from(backend.endpoint_id.0) << 32
                    | u64::from(backend.port) << 16
                    | u64::from(backend.inverse_weight),
            );
            self.overdue_times[index].set(backend.overdue_nanos);
        }
        Some(BackendList(
            (start | backends.len() << 16) as u64
                | (u64::from(is_weighted) * BackendList::IS_WEIGHTED)
                | (u64::from(has_source_affinity) * BackendList::HAS_SOURCE_AFFINITY),
        ))
    }

    /// The backend at `offset` of `list`.
    #[inline(always)]
    pub fn get_backend(&self, list: BackendList, offset: usize) -> ListedBackend {
        let word = self.backends[list.get_index(offset)].get();
        ListedBackend {
            endpoint_id: EndpointId((word >> 32) as u32),
            port: (word >> 16) as u16,
            inverse_weight: word as u16,
            overdue_nanos: self.overdue_times[list.get_index(offset)].get(),
        }
    }

    /// The offset of the backend of `list` that weighted rendezvous hashing ranks first for `flow_hash`. With
    /// `IS_WEIGHTED`, which must equal [`BackendList::is_weighted`], scores are approximate, and the result is `None`
    /// where an exact one could differ.
    ///
    /// `hide_value` returns its argument. The BPF verifier would follow every combination of branches in the loop,
    /// so the optimizer must not see through it.
    #[inline(always)]
    pub fn select_backend<const IS_WEIGHTED: bool>(
        &self,
        list: BackendList,
        flow_hash: u64,
        hide_value: impl Fn(u64) -> u64,
    ) -> Option<usize> {
        const OFFSET_COUNT: u64 = MAX_LISTED_BACKEND_COUNT as u64;
        let select_lower = |first: u64, second: u64| {
            let mask = hide_value(second.wrapping_sub(first)).cast_signed() >> 63;
            first ^ (first ^ second) & hide_value(mask.cast_unsigned())
        };
        let compute_rank = |offset: u64| {
            let word = self.backends[list.get_index(offset as usize)].get();
            let endpoint_id = EndpointId((word >> 32) as u32);
            let draw = compute_draw(flow_hash, endpoint_id);
            let score = match IS_WEIGHTED {
                true => Candidate::new(endpoint_id, 0, word as u16).compute_score(draw),
                false => draw.into(),
            };
            score * OFFSET_COUNT + offset
        };
        let (mut best, mut second_best) = (NO_RANK, NO_RANK);
        for offset in 0..OFFSET_COUNT {
            if hide_value(offset) >= hide_value(list.get_length()) {
                break;
            }
            let (rank, old_best) = (compute_rank(offset), best);
            best = select_lower(best, rank);
            if IS_WEIGHTED {
                second_best = select_lower(second_best, old_best ^ rank ^ best);
            }
        }
        let offset = (best % OFFSET_COUNT) as usize;
        let backend = self.get_backend(list, offset);
        // The margin covers 3% of each score, and the rounding of inverse weights.
        let is_certain = !IS_WEIGHTED
            || best + best / 14 < second_best
                && backend.inverse_weight != u16::MAX
                && compute_draw(flow_hash, backend.endpoint_id) <= MAX_ACCURATE_DRAW;
        is_certain.then_some(offset)
    }

    /// Whether an inside endpoint may have an inner address in the prefix with `key`, or an operator may follow one.
    #[inline(always)]
    pub fn has_inner_prefix(&self, key: u64) -> bool {
        let word = self.inner_prefixes[(key / 64) as usize % PREFIX_WORD_COUNT].get()
            | self.traced_prefixes[(key / 64) as usize % TRACED_WORD_COUNT].get();
        word >> (key % 64) & 1 != 0
    }

    /// Makes [`Self::has_inner_prefix`] true for `keys`, instead of those of the previous call.
    pub fn set_traced_prefixes(&self, keys: impl Iterator<Item = u64>) {
        let mut words = [0; TRACED_WORD_COUNT];
        keys.for_each(|key| words[(key / 64) as usize % TRACED_WORD_COUNT] |= 1 << (key % 64));
        (self.traced_prefixes.iter().zip(words)).for_each(|(word, bits)| word.set(bits));
    }

    /// Makes [`Self::has_inner_prefix`] true for `key`, for good.
    pub fn insert_inner_prefix(&self, key: u64) {
        let word = &self.inner_prefixes[(key / 64) as usize % PREFIX_WORD_COUNT];
        word.set(word.get() | 1 << (key % 64));
    }

    /// Whether the flow log has a record of the flow with `tuple_hash` at `endpoint_id` that still counts.
    #[inline(always)]
    pub fn is_logged(&self, tuple_hash: u64, endpoint_id: EndpointId, now_seconds: u64) -> bool {
        let (slot, fingerprint) = self.locate_logged_flow(tuple_hash, endpoint_id);
        let word = slot.get();
        let remaining_seconds = word.wrapping_sub(now_seconds) & LOG_TIME_MASK;
        word & !LOG_TIME_MASK == fingerprint && (1..=u16::MAX.into()).contains(&remaining_seconds)
    }

    /// Makes [`Self::is_logged`] true until `end_seconds`, or until another flow takes the slot.
    pub fn record_logged_flow(&self, tuple_hash: u64, endpoint_id: EndpointId, end_seconds: u64) {
        let (slot, fingerprint) = self.locate_logged_flow(tuple_hash, endpoint_id);
        slot.set(fingerprint | end_seconds & LOG_TIME_MASK);
    }

    #[inline(always)]
    fn locate_logged_flow(&self, tuple_hash: u64, endpoint_id: EndpointId) -> (&Word, u64) {
        let hash = mix_bits(tuple_hash ^ u64::from(endpoint_id.0));
        let slot = &self.logged_flows[hash as usize % LOGGED_FLOW_COUNT];
        (slot, hash & !LOG_TIME_MASK)
    }
}

#[cfg(feature = "std")]
impl<Word: Default> Default for DatagramTable<Word> {
    /// It takes 2 MB of stack.
    fn default() -> Self {
        fn create_words<Word: Default, const N: usize>() -> [Word; N] {
            core::array::from_fn(|_| Word::default())
        }
        Self {
            services: core::array::from_fn(|_| {
                let [key, route, service_id, _padding] = create_words();
                ServiceSlot {
                    key,
                    route,
                    service_id,
                    _padding,
                }
            }),
            backends: create_words(),
            overdue_times: create_words(),
            inner_prefixes: create_words(),
            traced_prefixes: create_words(),
            logged_flows: create_words(),
            counters: core::array::from_fn(|_| create_words()),
        }
    }
}
