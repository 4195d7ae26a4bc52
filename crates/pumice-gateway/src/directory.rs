//! The directory as workers read it. Renewals write atomics, and other changes copy one shard.

use std::hash::{BuildHasher, Hash};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use pumice_wire::{
    Credential, EndpointId, Incarnation, Instant, LinkToken, ServiceId, Signer, ZoneId,
};

use crate::Locator;
use crate::plain::AcceptedDraws;

/// A change copies 1/128 of a map and its 128 pointers. A snapshot shares the unchanged maps.
const SHARD_COUNT: usize = 128;
/// A [`LargeMap`] has this many times as many shards.
const PART_COUNT: usize = 32;
/// The services that a credential does not name one by one share this many busy deadlines.
const SHARED_DEADLINE_COUNT: usize = 256;

/// An [`Instant`] that the controller and the workers share.
#[derive(Default)]
pub(crate) struct AtomicInstant(AtomicU64);

impl AtomicInstant {
    #[inline]
    pub fn load(&self) -> Instant {
        Instant::from_micros(self.0.load(Ordering::Acquire))
    }

    pub fn store(&self, instant: Instant) {
        self.0.store(instant.as_micros(), Ordering::Release);
    }

    /// Moves the value forward to `instant`, and never back.
    pub fn advance(&self, instant: Instant) {
        self.0.fetch_max(instant.as_micros(), Ordering::AcqRel);
    }
}

/// Orders the incarnations of one identifier. The greater one fences the other, and its denials reset the
/// other's flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IncarnationOrder {
    /// The incarnation's start on the cluster time, in milliseconds.
    pub epoch: u64,
    pub incarnation: Incarnation,
}

/// The newest known incarnation of one identifier.
pub(crate) struct Endpoint {
    pub credential: Credential,
    /// Signs datagrams to this incarnation.
    pub signer: Signer,
    pub link_token: LinkToken,
    /// Of the cluster secret that issued `credential`. The registry sets it.
    pub secret_fingerprint: u64,
    pub epoch: u64,
    pub address: SocketAddr,
    /// When the heartbeat arrived that gave it this entry. The registry sets it.
    pub registered_at: Instant,
    pub is_departed: bool,
    /// Whether it has departed by an eviction. It may still run, and none of its packets is forwarded.
    pub is_evicted: AtomicBool,
    pub zone: ZoneId,
    /// From its heartbeat.
    pub reads_service_tags: bool,
    /// Zero once departed.
    pub lease_end: AtomicInstant,
    /// From then on, new flows prefer other backends.
    pub overdue_at: AtomicInstant,
    /// Written by workers: until then, it counts as having a standing queue.
    pub saturated_until: AtomicInstant,
    /// Written by workers: until then, its server counts as dropping SYNs.
    pub dropping_until: AtomicInstant,
    /// See [`Self::find_busy_until`]. It has the order of the services in `credential`.
    pub busy_deadlines: Box<[AtomicInstant]>,
    /// The same for its other services, by hash. It is allocated at the first use.
    pub shared_busy_deadlines: OnceLock<Box<[AtomicInstant; SHARED_DEADLINE_COUNT]>>,
    /// Written by workers: until then, an outside opener needs a cookie.
    pub cookie_required_until: AtomicInstant,
    /// The cluster time minus the monotonic clock, as its latest heartbeat was answered. So a jump of the cluster
    /// time does not apply to its deadlines before it has been told.
    pub clock_offset_millis: AtomicI64,
    /// Indexed by `FlowHashKind`, and shared by the successive entries of one incarnation.
    pub accepted_draws: Arc<[AcceptedDraws; 2]>,
}

impl Endpoint {
    /// An entry without a lease.
    pub fn new(
        credential: Credential,
        incarnation: Incarnation,
        epoch: u64,
        address: SocketAddr,
    ) -> Self {
        Self {
            signer: create_signer(&credential, incarnation),
            link_token: credential.compute_link_token(incarnation),
            busy_deadlines: (credential.claims.services.iter())
                .map(|_| AtomicInstant::default())
                .collect(),
            shared_busy_deadlines: OnceLock::new(),
            credential,
            secret_fingerprint: 0,
            epoch,
            address,
            registered_at: Instant::ZERO,
            is_departed: false,
            is_evicted: AtomicBool::new(false),
            zone: ZoneId::NONE,
            reads_service_tags: false,
            lease_end: AtomicInstant::default(),
            overdue_at: AtomicInstant::default(),
            saturated_until: AtomicInstant::default(),
            dropping_until: AtomicInstant::default(),
            cookie_required_until: AtomicInstant::default(),
            clock_offset_millis: AtomicI64::new(0),
            accepted_draws: Arc::default(),
        }
    }

    pub fn get_id(&self) -> EndpointId {
        self.signer.endpoint_id
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.signer.incarnation
    }

    pub fn get_order(&self) -> IncarnationOrder {
        IncarnationOrder {
            epoch: self.epoch,
            incarnation: self.get_incarnation(),
        }
    }

    /// The monotonic time at which this endpoint's cluster time is `millis`.
    pub fn convert_cluster_time(&self, millis: u64) -> Instant {
        let millis = millis.saturating_sub_signed(self.clock_offset_millis.load(Ordering::Relaxed));
        Instant::from_micros(millis.saturating_mul(1000))
    }

    pub fn get_group_id(&self) -> Option<EndpointId> {
        self.credential.member.map(|member| member.group_id)
    }

    pub fn get_locator(&self) -> Locator {
        Locator::Inside {
            endpoint_id: self.get_id(),
            incarnation: self.get_incarnation(),
        }
    }

    /// Written by workers: until then, its server of `service_id` counts as having a full accept queue.
    pub fn find_busy_until(&self, service_id: ServiceId) -> Option<&AtomicInstant> {
        let claims = &self.credential.claims;
        if let Some(index) = claims.services.iter().position(|&id| id == service_id) {
            return self.busy_deadlines.get(index);
        }
        let create_deadlines = || Box::new(std::array::from_fn(|_| AtomicInstant::default()));
        let index = pumice_wire::mix_bits(service_id.0) as usize % SHARED_DEADLINE_COUNT;
        (claims.allows_service(service_id))
            .then(|| &self.shared_busy_deadlines.get_or_init(create_deadlines)[index])
    }

    #[inline]
    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until.load()
    }

    #[inline]
    pub fn is_leased(&self, now: Instant) -> bool {
        now < self.lease_end.load()
    }
}

/// The signer of datagrams from a gateway to one incarnation of `credential`.
pub(crate) fn create_signer(credential: &Credential, incarnation: Incarnation) -> Signer {
    Signer {
        endpoint_id: credential.claims.endpoint_id,
        incarnation,
        key: credential.gateway_key,
    }
}

/// The endpoints by identifier and by underlay address. Clones share unchanged shards.
#[derive(Clone, Default)]
pub(crate) struct Directory {
    endpoints: ShardedMap<EndpointId, Arc<Endpoint>>,
    /// The entries with `is_departed`, which `endpoints` lacks.
    departed: LargeMap<EndpointId, Arc<Endpoint>>,
    addresses: ShardedMap<SocketAddr, EndpointId>,
    inner_addresses: ShardedMap<IpAddr, EndpointId>,
    former_incarnations: LargeMap<EndpointId, Arc<[Incarnation]>>,
    /// When the latest eviction was applied.
    pub evicted_at: Option<Instant>,
    /// Until then, congestion lets the leases of live endpoints lapse, and new connections are refused. Clones share it.
    pub refusing_until: Arc<AtomicInstant>,
}

impl Directory {
    #[inline]
    pub fn get(&self, endpoint_id: EndpointId) -> Option<&Endpoint> {
        (self.endpoints.get(&endpoint_id))
            .or_else(|| self.departed.get(&endpoint_id))
            .map(Arc::as_ref)
    }

    pub fn get_leased(&self, now: Instant, endpoint_id: EndpointId) -> Option<&Endpoint> {
        self.get(endpoint_id)
            .filter(|endpoint| endpoint.is_leased(now))
    }

    /// The endpoint that last proved that it holds `address`. It may have departed since.
    pub fn find_by_address(&self, address: SocketAddr) -> Option<&Endpoint> {
        self.get(*self.addresses.get(&address)?)
    }

    /// The endpoint that last got a lease with the inner address `ip`.
    pub fn find_by_inner_address(&self, ip: IpAddr) -> Option<&Endpoint> {
        self.get(*self.inner_addresses.get(&ip)?)
    }

    /// Returns whether `endpoint_id` did not have `ip` already.
    pub fn assign_inner_address(&mut self, ip: IpAddr, endpoint_id: EndpointId) -> bool {
        let is_changed = self.inner_addresses.get(&ip) != Some(&endpoint_id);
        if is_changed {
            self.inner_addresses
                .get_shard_mut(&ip)
                .insert(ip, endpoint_id);
        }
        is_changed
    }

    pub fn release_inner_address(&mut self, ip: IpAddr, endpoint_id: EndpointId) {
        if self.inner_addresses.get(&ip) == Some(&endpoint_id) {
            self.inner_addresses.get_shard_mut(&ip).remove(&ip);
        }
    }

    pub fn find_leased_by_address(&self, now: Instant, address: SocketAddr) -> Option<&Endpoint> {
        self.find_by_address(address)
            .filter(|endpoint| endpoint.is_leased(now))
    }

    /// The incarnations of `endpoint_id` that have departed or have had a successor, oldest first.
    pub fn get_former_incarnations(&self, endpoint_id: EndpointId) -> &[Incarnation] {
        (self.former_incarnations.get(&endpoint_id)).map_or(&[], Arc::as_ref)
    }

    /// Whether the flows of `incarnation` have ended: it is a former one, and has not returned.
    pub fn has_ended(&self, endpoint_id: EndpointId, incarnation: Incarnation) -> bool {
        self.get_former_incarnations(endpoint_id)
            .contains(&incarnation)
            && (self.get(endpoint_id))
                .is_none_or(|entry| entry.is_departed || entry.get_incarnation() != incarnation)
    }

    pub fn set_former_incarnations(&mut self, endpoint_id: EndpointId, list: &[Incarnation]) {
        let shard = self.former_incarnations.get_shard_mut(&endpoint_id);
        match list {
            [] => shard.remove(&endpoint_id),
            _ => shard.insert(endpoint_id, list.into()),
        };
    }

    /// Replaces the entry of `endpoint`'s identifier. It holds its address only if the old entry did.
    pub fn insert(&mut self, endpoint: Arc<Endpoint>) {
        let endpoint_id = endpoint.get_id();
        if (self.get(endpoint_id)).is_some_and(|old| old.address != endpoint.address) {
            self.remove(endpoint_id);
        }
        self.take_entry(endpoint_id);
        let shard = match endpoint.is_departed {
            true => self.departed.get_shard_mut(&endpoint_id),
            false => self.endpoints.get_shard_mut(&endpoint_id),
        };
        shard.insert(endpoint_id, endpoint);
    }

    fn take_entry(&mut self, endpoint_id: EndpointId) -> Option<Arc<Endpoint>> {
        let shard = match self.get(endpoint_id)?.is_departed {
            true => self.departed.get_shard_mut(&endpoint_id),
            false => self.endpoints.get_shard_mut(&endpoint_id),
        };
        shard.remove(&endpoint_id)
    }

    /// Makes `endpoint_id` the holder of the address in its entry. Returns whether it was not already.
    pub fn assign_address(&mut self, endpoint_id: EndpointId) -> bool {
        let address = (self.get(endpoint_id).map(|endpoint| endpoint.address))
            .filter(|address| self.addresses.get(address) != Some(&endpoint_id));
        if let Some(address) = address {
            (self.addresses.get_shard_mut(&address)).insert(address, endpoint_id);
        }
        address.is_some()
    }

    pub fn remove(&mut self, endpoint_id: EndpointId) {
        if let Some(endpoint) = self.take_entry(endpoint_id)
            && self.addresses.get(&endpoint.address) == Some(&endpoint_id)
        {
            self.addresses
                .get_shard_mut(&endpoint.address)
                .remove(&endpoint.address);
        }
    }
}

/// A copy-on-write hash map. Only authenticated endpoints add keys, so the seeds are fixed.
#[derive(Clone)]
struct ShardedMap<K, V>(Arc<[Arc<HashMap<K, V, FixedState>>; SHARD_COUNT]>);

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        let empty_shard = Arc::new(HashMap::default());
        Self(Arc::new(std::array::from_fn(|_| Arc::clone(&empty_shard))))
    }
}

impl<K: Clone + Eq + Hash, V: Clone> ShardedMap<K, V> {
    #[inline]
    fn get_shard_index(key: &K) -> usize {
        // The shard's hash table uses the lowest and highest bits of the hash, so the index uses the middle ones.
        (FixedState::default().hash_one(key) >> 32) as usize % SHARD_COUNT
    }

    #[inline]
    fn get(&self, key: &K) -> Option<&V> {
        self.0[Self::get_shard_index(key)].get(key)
    }

    fn get_shard_mut(&mut self, key: &K) -> &mut HashMap<K, V, FixedState> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.0)[Self::get_shard_index(key)])
    }
}

/// A [`ShardedMap`] with one more level, for the identifiers that accumulate. Copying a shard touches the
/// reference count of each of its values.
#[derive(Clone)]
struct LargeMap<K, V>(Arc<[ShardedMap<K, V>; PART_COUNT]>);

impl<K: Clone, V: Clone> Default for LargeMap<K, V> {
    fn default() -> Self {
        let empty_part = ShardedMap::default();
        Self(Arc::new(std::array::from_fn(|_| empty_part.clone())))
    }
}

impl<K: Clone + Eq + Hash, V: Clone> LargeMap<K, V> {
    fn get_part_index(key: &K) -> usize {
        (FixedState::default().hash_one(key) >> 32) as usize / SHARD_COUNT % PART_COUNT
    }

    fn get(&self, key: &K) -> Option<&V> {
        self.0[Self::get_part_index(key)].get(key)
    }

    fn get_shard_mut(&mut self, key: &K) -> &mut HashMap<K, V, FixedState> {
        Arc::make_mut(&mut self.0)[Self::get_part_index(key)].get_shard_mut(key)
    }
}
