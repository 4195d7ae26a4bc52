//! The plain flows of an agent, by flow index and by outer tuple.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::RangeInclusive;
use std::time::Duration;

use pumice_memory::hash_index::HashIndex;
use pumice_memory::prefetch::prefetch_value;
use pumice_wire::{
    InnerAddress, Instant, LinkToken, MacKey, PlainOffer, SessionId, SourceQuota, Tuple,
    hash_tuple, mix_bits,
};

use super::cookies::MAX_COOKIE_AGE;
use super::egress_usage::EgressUsage;
use super::failover_scan::FailoverScan;
use super::path_mtu_cache::PathMtuCache;
use super::port_pools::PortPools;
use super::thresholds::Thresholds;
use super::{CookieJar, PlainFlow};
use crate::FlowId;
use crate::flow_table::INDEX_SHARD_COUNT;
use crate::tombstones::Tombstones;

/// Covers a lost heartbeat, and ends before a rotation can retire the former secret.
const FORMER_TOKEN_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct PlainTable {
    /// Absent for an outside endpoint, which has no plain peers.
    pub token: Option<LinkToken>,
    /// The token from before the latest renewal of the credential, and until when it is accepted.
    former_token: Option<(LinkToken, Instant)>,
    pub thresholds: Thresholds,
    pub path_mtus: PathMtuCache,
    pub failover_scan: FailoverScan,
    pub cookies: CookieJar,
    /// The cookies that have opened a flow, for at least as long as they are valid.
    pub spent_cookies: Tombstones,
    /// The handshakes that are not [overdue](super::Handshake::is_overdue).
    pub handshake_count: usize,
    /// The local ports on which the transport has refused the latest SYN that it answered.
    pub refusing_ports: BTreeSet<u16>,
    /// Parallel to the agent's flows. It is empty until the first plain flow.
    flows: Vec<Option<PlainFlow>>,
    by_tuple: HashIndex,
    hash_seed: u64,
    /// When to resend each SYN-ACK. An entry outlives its handshake by up to one interval.
    resend_times: BinaryHeap<Reverse<(Instant, FlowId)>>,
    pub port_pools: PortPools,
    pub egress_usage: EgressUsage,
    /// The number of flows ever added.
    insertion_count: u64,
}

impl PlainTable {
    /// `key` is secret.
    pub fn new(token: Option<LinkToken>, key: MacKey) -> Self {
        Self {
            token,
            former_token: None,
            thresholds: Thresholds::default(),
            path_mtus: PathMtuCache::default(),
            failover_scan: FailoverScan::default(),
            cookies: CookieJar::new(key),
            spent_cookies: Tombstones::new(MAX_COOKIE_AGE, key.compute_hash(&[0])),
            handshake_count: 0,
            refusing_ports: BTreeSet::new(),
            flows: Vec::new(),
            by_tuple: HashIndex::new(INDEX_SHARD_COUNT),
            hash_seed: key.compute_hash(&[]),
            resend_times: BinaryHeap::new(),
            egress_usage: EgressUsage::new(key.compute_hash(&[])),
            port_pools: PortPools::new(key.compute_hash(&[])),
            insertion_count: 0,
        }
    }

    pub fn reserve_flows(&mut self, flow_count: usize) {
        self.flows.reserve(flow_count);
    }

    /// Changes to `token`. Gateways send the former one until the next heartbeat has reached them.
    pub fn replace_token(&mut self, now: Instant, token: LinkToken) {
        if let Some(former) = self.token.replace(token).filter(|&former| former != token) {
            self.former_token = Some((former, now + FORMER_TOKEN_LIFETIME));
        }
    }

    /// Whether a gateway's segment may carry `token`.
    #[inline]
    pub fn accepts_token(&self, now: Instant, token: LinkToken) -> bool {
        self.token == Some(token)
            || (self.former_token).is_some_and(|(former, end)| former == token && now < end)
    }

    #[inline]
    pub fn get(&self, index: u32) -> Option<&PlainFlow> {
        self.flows.get(index as usize)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut PlainFlow> {
        self.flows.get_mut(index as usize)?.as_mut()
    }

    /// The flow that sends packets with `outer_tuple`, and its index.
    #[inline]
    pub fn find(&self, outer_tuple: &Tuple) -> Option<(u32, &PlainFlow)> {
        (self.by_tuple.iter_values(self.hash_tuple(outer_tuple)))
            .filter_map(|index| Some((index, self.get(index)?)))
            .find(|(_, flow)| flow.record.outer_tuple == *outer_tuple)
    }

    /// The name of the cookie that has opened the flow at `index`, from the transport's SYN-ACK until the
    /// handshake is complete.
    pub fn get_spent_cookie(&self, index: u32) -> Option<SessionId> {
        let flow = self.get(index)?;
        let syn_ack = (flow.record.splice).and(flow.handshake.as_ref()?.syn_ack.as_ref())?;
        let tuple = flow.record.outer_tuple.reverse();
        Some(self.compute_tombstone_id(&tuple, (syn_ack.sequence + 1).0))
    }

    /// The key of [`Self::guess_indexes`] for the flow with `outer_tuple`.
    #[inline]
    pub fn hash_tuple(&self, outer_tuple: &Tuple) -> u64 {
        hash_tuple(self.hash_seed, outer_tuple)
    }

    /// The likely indexes of the flows with `hashes`, found without reading a flow.
    pub fn guess_indexes(&self, hashes: &[u64]) -> impl Iterator<Item = u32> {
        self.by_tuple.guess_values(hashes)
    }

    /// Starts to load the flows at `indexes`.
    #[inline]
    pub fn prefetch_flows(&self, indexes: impl Iterator<Item = u32>) {
        (indexes.filter_map(|index| self.flows.get(index as usize))).for_each(prefetch_value);
    }

    /// Adds `flow`, whose outer tuple is free.
    pub fn insert(&mut self, index: u32, mut flow: PlainFlow) {
        // Flows to one address need different identifications, and a shared counter would reveal the
        // other flows' traffic (RFC 7739).
        self.insertion_count += 1;
        let hash = (self.cookies.key).compute_hash(&self.insertion_count.to_be_bytes());
        flow.ip_fields.identification = hash as u16;
        match flow.record.threshold {
            Some(threshold) => self.thresholds.add_flow(threshold),
            None => self.egress_usage.add_flow(flow.record.outer_tuple),
        }
        self.handshake_count += usize::from(flow.handshake.is_some());
        let length = self.flows.len().max(index as usize + 1);
        self.flows.resize_with(length, || None);
        self.by_tuple
            .insert(self.hash_tuple(&flow.record.outer_tuple), index);
        self.flows[index as usize] = Some(flow);
    }

    pub fn remove(&mut self, index: u32) -> Option<PlainFlow> {
        self.finish_handshake(index);
        let flow = self.flows.get_mut(index as usize)?.take()?;
        self.by_tuple
            .remove(self.hash_tuple(&flow.record.outer_tuple), index);
        if let Some(threshold) = flow.record.threshold {
            self.thresholds.remove_flow(threshold);
        }
        Some(flow)
    }

    pub fn finish_handshake(&mut self, index: u32) {
        let handshake = self.get_mut(index).and_then(|flow| flow.handshake.take());
        self.handshake_count -= usize::from(handshake.is_some_and(|state| !state.is_overdue()));
    }

    /// Counts a resend of the SYN-ACK of the flow at `index`, if it has a handshake, and returns the flow.
    pub fn count_resend(&mut self, index: u32) -> Option<&PlainFlow> {
        let handshake = self.get_mut(index)?.handshake.as_mut()?;
        let was_overdue = handshake.is_overdue();
        handshake.resend_count = handshake.resend_count.saturating_add(1);
        let is_overdue = handshake.is_overdue();
        self.handshake_count -= usize::from(is_overdue && !was_overdue);
        self.get(index)
    }

    /// Names a connection by its tuple and by an `acknowledgment` of its peer, for a tombstone.
    pub fn compute_tombstone_id(&self, outer_tuple: &Tuple, acknowledgment: u32) -> SessionId {
        SessionId(mix_bits(
            hash_tuple(self.hash_seed, outer_tuple) ^ u64::from(acknowledgment),
        ))
    }

    /// The quota of `offer`, under a key that this host can compute again for a cookie's ACK.
    pub fn localize_quota(&self, offer: PlainOffer, outer_tuple: &Tuple) -> Option<SourceQuota> {
        let quota = offer.quota?;
        let client = InnerAddress {
            ip: SourceQuota::truncate_source(outer_tuple.destination.ip),
            port: 0,
        };
        // All addresses of the service count together.
        let tuple = Tuple {
            source: client,
            destination: client,
        };
        let seed = pumice_wire::mix_bits(self.hash_seed ^ offer.threshold.service_id.0);
        Some(SourceQuota {
            source_key: hash_tuple(seed, &tuple),
            ..quota
        })
    }

    /// `tuple` with a source port of `block`. If a flow has that tuple, `has_ended` holds for its index and state.
    pub fn find_port(
        &mut self,
        now: Instant,
        (tuple, block): (Tuple, RangeInclusive<u16>),
        has_ended: impl Fn(u32, &PlainFlow) -> bool,
    ) -> Option<Tuple> {
        let (by_tuple, flows, hash_seed) = (&self.by_tuple, &self.flows, self.hash_seed);
        self.port_pools.find_port(now, tuple, block, |tuple| {
            (by_tuple.iter_values(hash_tuple(hash_seed, tuple)))
                .filter_map(|index| Some((index, flows[index as usize].as_ref()?)))
                .all(|(index, flow)| flow.record.outer_tuple != *tuple || has_ended(index, flow))
        })
    }

    /// Records that the flow at `index` has ended, if it is an outbound one.
    pub fn release_port(&mut self, index: u32) {
        if let Some(flow) = self
            .get_mut(index)
            .filter(|flow| flow.record.threshold.is_none())
        {
            let (outer_tuple, numbers) = (flow.record.outer_tuple, flow.get_final_numbers());
            if !std::mem::replace(&mut flow.is_port_released, true) {
                self.egress_usage.remove_flow(outer_tuple);
            }
            self.port_pools.release_port(outer_tuple, numbers);
        }
    }

    pub fn schedule_resend(&mut self, time: Instant, id: FlowId) {
        self.resend_times.push(Reverse((time, id)));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.resend_times.peek().map(|&Reverse((time, _))| time)
    }

    /// The next flows of a [`FailoverScan`] whose peers have closed their windows, and for which `is_idle` holds.
    pub fn poll_zero_windows(&mut self, now: Instant, is_idle: impl Fn(u32) -> bool) -> Vec<u32> {
        (self.failover_scan).poll_batch(now, self.flows.len() as u32, |index| {
            (self.flows[index as usize].as_ref()).is_some_and(|flow| flow.is_peer_window_zero)
                && is_idle(index)
        })
    }

    pub fn poll_resend(&mut self, now: Instant) -> Option<FlowId> {
        self.get_deadline().filter(|&time| time <= now)?;
        self.resend_times.pop().map(|Reverse((_, id))| id)
    }
}
