//! The flows of an agent, indexed by session id and by tuple.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::mem::offset_of;
use std::ops::{Index, IndexMut, RangeInclusive};

use arrayvec::ArrayVec;
use foldhash::quality::FixedState;
use pumice_memory::hash_index::HashIndex;
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_memory::slab::Slab;
use pumice_wire::{Instant, SessionId, Tuple};
use rand::Rng;

use crate::flow::{Flow, FlowId, Phase};
use crate::port_finder::{PortFinder, Suggestion};

/// An index grows one shard at a time, so that a host with a million flows pauses for about a millisecond.
pub(crate) const INDEX_SHARD_COUNT: usize = 16;

/// The indexes of flows, by the key that `get_key` takes from a flow.
#[derive(Debug)]
struct FlowIndex<K> {
    indexes: HashIndex,
    hasher: FixedState,
    get_key: fn(&Flow) -> &K,
}

impl<K: Hash + Eq> FlowIndex<K> {
    fn new(hash_seed: u64, get_key: fn(&Flow) -> &K) -> Self {
        Self {
            indexes: HashIndex::new(INDEX_SHARD_COUNT),
            hasher: FixedState::with_seed(hash_seed),
            get_key,
        }
    }

    #[inline]
    fn find(&self, flows: &Slab<Flow>, key: &K) -> Option<u32> {
        (self.indexes.iter_values(self.hasher.hash_one(key)))
            .find(|&index| (self.get_key)(&flows[index as usize]) == key)
    }

    fn guess_indexes(&self, keys: &[K]) -> ArrayVec<u32, BATCH_LENGTH> {
        let hashes: ArrayVec<_, BATCH_LENGTH> = (keys.iter().take(BATCH_LENGTH))
            .map(|key| self.hasher.hash_one(key))
            .collect();
        self.indexes.guess_values(&hashes).collect()
    }

    fn insert(&mut self, flows: &Slab<Flow>, index: u32) {
        self.indexes.insert(self.hash_flow(flows, index), index);
    }

    /// Returns whether `index` was present.
    fn remove(&mut self, flows: &Slab<Flow>, index: u32) -> bool {
        self.indexes.remove(self.hash_flow(flows, index), index)
    }

    fn hash_flow(&self, flows: &Slab<Flow>, index: u32) -> u64 {
        self.hasher.hash_one((self.get_key)(&flows[index as usize]))
    }
}

/// No two indexed flows share a session id or a tuple: callers look up before they insert.
#[derive(Debug)]
pub(crate) struct FlowTable {
    flows: Slab<Flow>,
    by_session: FlowIndex<SessionId>,
    by_tuple: FlowIndex<Tuple>,
    next_serial: u32,
    /// One more than the highest index ever used.
    pub index_limit: u32,
    pub active_count: usize,
    pub handshake_count: usize,
    pub unvalidated_count: usize,
    /// The number of the latest [`HANDSHAKE_PERIOD_MILLIS`] with an unvalidated SYN, and the counts of such
    /// SYNs in it and in the period before.
    recent_syns: (u64, [usize; 2]),
    /// The active flows that this endpoint has accepted, by local port, without unvalidated handshakes.
    accepted_counts: BTreeMap<u16, u32>,
    port_finder: PortFinder,
}

/// An unvalidated handshake counts as a flow for one to two of these, in which a real one completes.
const HANDSHAKE_PERIOD_MILLIS: u64 = 500;

impl FlowTable {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            flows: Slab::default(),
            by_session: FlowIndex::new(hash_seed, |flow| &flow.session_id),
            by_tuple: FlowIndex::new(hash_seed, |flow| &flow.tuple),
            next_serial: 0,
            index_limit: 0,
            active_count: 0,
            handshake_count: 0,
            unvalidated_count: 0,
            recent_syns: (0, [0; 2]),
            accepted_counts: BTreeMap::new(),
            port_finder: PortFinder::new(hash_seed),
        }
    }

    /// `flow_count` established flows of [`LOCAL_HOST`](crate::cluster::host::LOCAL_HOST), idle since time zero.
    #[cfg(test)]
    pub fn with_idle_flows(flow_count: u16) -> Self {
        let mut flows = Self::new(1);
        for port in 1..=flow_count {
            let address = std::net::SocketAddr::from(([10, 0, 0, 1], port)).into();
            let tuple = Tuple {
                source: address,
                destination: address,
            };
            let session_id = SessionId(port.into());
            flows.insert(Flow::new(
                Instant::ZERO,
                Phase::Established,
                tuple,
                session_id,
            ));
        }
        flows
    }

    pub fn reserve_flows(&mut self, flow_count: usize) {
        self.flows.reserve(flow_count);
    }

    pub fn len(&self) -> usize {
        self.flows.len()
    }

    /// The flows that count against `max_flow_count`: all but the unvalidated handshakes that have lasted,
    /// which anyone can forge.
    pub fn count_limited_flows(&self, now: Instant) -> usize {
        let recent_count = self.count_recent_syns(now).iter().sum();
        self.len() - self.unvalidated_count.saturating_sub(recent_count)
    }

    /// Records that an unvalidated handshake has begun.
    pub fn record_unvalidated_syn(&mut self, now: Instant) {
        let [current_count, previous_count] = self.count_recent_syns(now);
        let period = now.as_millis() / HANDSHAKE_PERIOD_MILLIS;
        self.recent_syns = (period, [current_count + 1, previous_count]);
    }

    fn count_recent_syns(&self, now: Instant) -> [usize; 2] {
        let (period, counts) = self.recent_syns;
        match (now.as_millis() / HANDSHAKE_PERIOD_MILLIS).saturating_sub(period) {
            0 => counts,
            1 => [0, counts[0]],
            _ => [0; 2],
        }
    }

    pub fn get_mut(&mut self, index: u32) -> Option<&mut Flow> {
        self.flows.get_mut(index as usize)
    }

    #[inline]
    pub fn get_by_id(&self, id: FlowId) -> Option<&Flow> {
        self.flows
            .get(id.get_index())
            .filter(|flow| flow.serial == id.serial)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = FlowId> {
        self.flows
            .iter()
            .map(|(index, flow)| flow.get_id(index as u32))
    }

    /// The flow with this session id or, while it is opening, this nonce.
    #[inline]
    pub fn find_by_session(&self, session_id: SessionId) -> Option<u32> {
        self.by_session.find(&self.flows, &session_id)
    }

    #[inline]
    pub fn get(&self, index: u32) -> Option<&Flow> {
        self.flows.get(index as usize)
    }

    /// Starts to load the flows at `indexes`, without their backups.
    #[inline]
    pub fn prefetch_flows(&self, indexes: impl Iterator<Item = u32>) {
        indexes.for_each(|index| (self.flows).prefetch(index as usize, offset_of!(Flow, backup)));
    }

    /// Like [`Self::prefetch_flows`], with the backups.
    #[inline]
    pub fn prefetch_flows_with_backups(&self, indexes: impl Iterator<Item = u32>) {
        indexes.for_each(|index| self.flows.prefetch(index as usize, size_of::<Flow>()));
    }

    /// The likely indexes of the flows with `session_ids`, found without reading a flow.
    pub fn guess_indexes(&self, session_ids: &[SessionId]) -> ArrayVec<u32, BATCH_LENGTH> {
        self.by_session.guess_indexes(session_ids)
    }

    /// Like [`Self::guess_indexes`], for the flows that hold `tuples`.
    pub fn guess_indexes_by_tuple(&self, tuples: &[Tuple]) -> ArrayVec<u32, BATCH_LENGTH> {
        self.by_tuple.guess_indexes(tuples)
    }

    pub fn find_by_tuple(&self, tuple: &Tuple) -> Option<u32> {
        self.by_tuple.find(&self.flows, tuple)
    }

    pub fn insert(&mut self, mut flow: Flow) -> FlowId {
        let index = self.flows.get_vacant_index() as u32;
        self.next_serial = self.next_serial.wrapping_add(1);
        flow.serial = self.next_serial;
        self.index_limit = self.index_limit.max(index + 1);
        self.count_phase(&flow.phase, 1);
        let id = flow.get_id(index);
        self.flows.insert(flow);
        self.update_accepted_count(index, 1);
        self.by_session.insert(&self.flows, index);
        self.by_tuple.insert(&self.flows, index);
        id
    }

    pub fn set_session_id(&mut self, index: u32, session_id: SessionId) {
        self.by_session.remove(&self.flows, index);
        self[index].session_id = session_id;
        self.by_session.insert(&self.flows, index);
    }

    /// Changes the phase. [`Phase::Expired`] frees the session id and the tuple.
    pub fn set_phase(&mut self, index: u32, phase: Phase) {
        if matches!(phase, Phase::Expired) {
            self.by_session.remove(&self.flows, index);
            self.free_tuple(index);
        }
        self.count_phase(&phase, 1);
        self.update_accepted_count(index, -1);
        let old_phase = std::mem::replace(&mut self[index].phase, phase);
        self.update_accepted_count(index, 1);
        self.count_phase(&old_phase, -1);
    }

    pub fn free_tuple(&mut self, index: u32) {
        if self.by_tuple.remove(&self.flows, index) {
            (self.port_finder).release_tuple(&self.flows[index as usize].tuple);
        }
    }

    /// Removes an expired flow.
    pub fn remove(&mut self, index: u32) {
        self.flows.remove(index as usize);
    }

    pub fn count_accepted_flows(&self, local_port: u16) -> u32 {
        self.accepted_counts.get(&local_port).copied().unwrap_or(0)
    }

    fn update_accepted_count(&mut self, index: u32, change: i32) {
        let flow = &self.flows[index as usize];
        let is_unvalidated = matches!(
            flow.phase,
            Phase::Accepting {
                is_validated: false,
                ..
            }
        );
        if !flow.is_opener && flow.is_active() && !is_unvalidated {
            let count = self
                .accepted_counts
                .entry(flow.tuple.source.port)
                .or_default();
            *count = count.saturating_add_signed(change);
        }
    }

    fn count_phase(&mut self, phase: &Phase, change: isize) {
        let add = |count: &mut usize| *count = count.wrapping_add_signed(change);
        match phase {
            Phase::Ended { .. } | Phase::Expired => return,
            Phase::Accepting { is_validated, .. } => {
                add(&mut self.handshake_count);
                if !is_validated {
                    add(&mut self.unvalidated_count);
                }
            }
            Phase::Opening { .. } | Phase::Established => {}
        }
        add(&mut self.active_count);
    }

    /// A port of `ports` for which `make_tuple` gives a free tuple.
    pub fn find_free_port(
        &mut self,
        rng: &mut impl Rng,
        ports: RangeInclusive<u16>,
        suggestion: Option<Suggestion>,
        make_tuple: impl Fn(u16) -> Tuple,
    ) -> Option<u16> {
        let is_free = |port| self.by_tuple.find(&self.flows, &make_tuple(port)).is_none();
        (self.port_finder).find_port(rng, (make_tuple(0), ports), suggestion, is_free)
    }
}

impl Index<u32> for FlowTable {
    type Output = Flow;

    #[inline]
    fn index(&self, index: u32) -> &Flow {
        &self.flows[index as usize]
    }
}

impl IndexMut<u32> for FlowTable {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut Flow {
        &mut self.flows[index as usize]
    }
}
