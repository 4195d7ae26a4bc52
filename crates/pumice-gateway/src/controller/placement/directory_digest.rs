//! Decides when "no candidate holds this flow" is evidence that nobody does.
//!
//! That needs a complete list of the endpoints. Gateways compare digests of their lists, and one
//! that has just started must first listen for `holder_timeout`, or agree with a peer that has.
//! After the loss of a peer, the cluster is **unsettled** for that long too: a partition may hide new endpoints.
//! A list is also complete where a peer's differs only by lacking endpoints or leases.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{EndpointId, FlowHashKind, Incarnation, Instant, ServiceId, Threshold, mix_bits};

use crate::controller::CONTACT_PERIOD_COUNT;
use crate::plain::{AcceptedDraws, HolderIndex};

/// A report with this many hashes fits the smallest datagram. More partial endpoints are not listed.
const MAX_PARTIAL_COUNT: usize = 120;

/// The highest draws of a backend's flows, of the kinds `Tuple` and `Source`.
type DrawBound = (u32, u32);

/// An incarnation that has neither departed nor had a successor. An identifier may have several.
pub(crate) struct DigestMember<'a> {
    pub endpoint_id: EndpointId,
    pub incarnation: Incarnation,
    pub services: &'a [ServiceId],
    pub lease_end: Instant,
    /// Whether it has last reported answers from fewer gateways than the cluster has.
    pub lacks_gateway: bool,
    /// `thresholds` were computed after this time.
    pub reported_at: Instant,
    pub thresholds: &'a [Threshold],
    pub accepted_draws: &'a [AcceptedDraws; 2],
}

impl DigestMember<'_> {
    /// Its term in a digest.
    fn compute_hash(&self, is_leased: bool) -> u64 {
        let identity = u64::from(self.endpoint_id.0) << 32 | u64::from(self.incarnation.0);
        mix_bits(mix_bits(identity) ^ u64::from(is_leased))
    }

    /// Covers each flow that this gateway has heard of or has seen accepted.
    fn compute_own_bound(&self) -> DrawBound {
        let mut draws = self
            .accepted_draws
            .each_ref()
            .map(AcceptedDraws::get_max_draw);
        for threshold in self.thresholds {
            let draw = &mut draws[threshold.kind as usize];
            *draw = threshold.max_draw.max(*draw);
        }
        draws.into()
    }
}

#[derive(Default)]
struct PeerAgreement {
    heard_at: Instant,
    control_address: Option<SocketAddr>,
    is_draining: bool,
    /// The digest of its latest report, until this gateway has had the same one.
    unmatched_digest: Option<u64>,
    /// When the peer will have a full history.
    full_history_at: Instant,
    /// This gateway has had every endpoint and lease that the peer had at some time after this one.
    agreed_at: Instant,
    /// The peer's own bound for each silent backend, which it computed after the given time.
    silent_bounds: BTreeMap<EndpointId, (DrawBound, Instant)>,
}

/// One gateway's knowledge of how complete its directory is.
pub(crate) struct DirectoryDigest {
    holder_timeout: Duration,
    full_history_at: Instant,
    /// `holder_timeout` after the latest loss of a peer that did not drain. No agreement advances it.
    settled_at: Instant,
    updated_at: Instant,
    /// A gateway that is out of contact is taken to forward no SYN-ACK after this time.
    contact_complete_at: Instant,
    /// A hash of the possible holders and of which of them are in lease, in any order.
    digest: u64,
    /// The endpoints that some gateway does not have in lease: the term of each in `digest`, and its term
    /// without a lease.
    partial_hashes: Vec<(u64, u64)>,
    /// By a random identifier of each process, so that a restart does not end a disagreement.
    peers: BTreeMap<u64, PeerAgreement>,
}

impl DirectoryDigest {
    pub fn new(now: Instant, holder_timeout: Duration) -> Self {
        Self {
            holder_timeout,
            full_history_at: now + holder_timeout,
            settled_at: now,
            updated_at: now,
            contact_complete_at: now + holder_timeout,
            digest: 0,
            partial_hashes: Vec::new(),
            peers: BTreeMap::new(),
        }
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// The terms of the digest for the endpoints that some gateway does not have in lease, while a peer
    /// disagrees.
    pub fn iter_partial_hashes(&self) -> impl Iterator<Item = u64> {
        let is_needed = self.partial_hashes.len() <= MAX_PARTIAL_COUNT
            && (self.peers.values()).any(|peer| peer.unmatched_digest.is_some());
        (self.partial_hashes.iter().map(|&(hash, _)| hash)).filter(move |_| is_needed)
    }

    /// Whether this gateway has every endpoint and every lease of a list with `digest` and `partial_hashes`.
    ///
    /// A lease that only the peer has must remain a disagreement: this gateway would otherwise take that
    /// endpoint for gone after `holder_timeout`.
    fn is_superset(&self, digest: u64, partial_hashes: &[u64]) -> bool {
        let own_hashes = self.partial_hashes.iter().map(|&(hash, _)| hash);
        let is_known = |hash: &u64| {
            (self.partial_hashes.iter()).any(|(own, silent)| hash == own || hash == silent)
        };
        own_hashes.fold(self.digest, u64::wrapping_sub)
            == (partial_hashes.iter().copied()).fold(digest, u64::wrapping_sub)
            && partial_hashes.iter().all(is_known)
    }

    /// Call it whenever `members` change. Returns whether the digest has.
    pub fn update_digest<'a>(
        &mut self,
        now: Instant,
        period: Duration,
        members: impl Iterator<Item = DigestMember<'a>>,
    ) -> bool {
        let (mut digest, mut partial_hashes) = (0_u64, Vec::new());
        for member in members.filter(|member| self.is_possible_holder(now, member)) {
            let is_leased = now < member.lease_end;
            let hash = member.compute_hash(is_leased);
            digest = digest.wrapping_add(hash);
            if !is_leased || member.lacks_gateway {
                partial_hashes.push((hash, member.compute_hash(false)));
            }
        }
        self.partial_hashes = partial_hashes;
        let is_changed = std::mem::replace(&mut self.digest, digest) != digest;
        self.match_digests(period);
        is_changed
    }

    /// The time until this gateway's list can be trusted, which a peer with the same list adopts.
    pub fn get_history_wait(&self, now: Instant) -> Duration {
        let disagreements = self
            .peers
            .values()
            .filter(|peer| peer.unmatched_digest.is_some());
        let times = disagreements.map(|peer| peer.heard_at + self.holder_timeout);
        times.fold(self.full_history_at.max(self.settled_at), Instant::max) - now
    }

    /// Records a peer's report.
    pub fn handle_report(
        &mut self,
        now: Instant,
        period: Duration,
        (process_id, control_address): (u64, SocketAddr),
        (digest, partial_hashes): (u64, &[u64]),
        history_wait: Duration,
    ) {
        let is_superset = self.is_superset(digest, partial_hashes);
        let peer = self.peers.entry(process_id).or_default();
        (peer.heard_at, peer.full_history_at) = (now, now + history_wait);
        (peer.unmatched_digest, peer.control_address) = (Some(digest), Some(control_address));
        if is_superset {
            peer.agreed_at = subtract_delay(now, period);
        }
        self.match_digests(period);
    }

    /// Records that the latest process at `control_address` drains, so that its end is no loss.
    pub fn record_drain(&mut self, control_address: SocketAddr) {
        let processes =
            (self.peers.values_mut()).filter(|peer| peer.control_address == Some(control_address));
        if let Some(peer) = processes.max_by_key(|peer| peer.heard_at) {
            peer.is_draining = true;
        }
    }

    /// Each silent backend, with what this gateway alone knows of its highest draw.
    pub fn iter_silent_bounds<'a>(
        &self,
        now: Instant,
        members: impl Iterator<Item = DigestMember<'a>>,
    ) -> impl Iterator<Item = (EndpointId, DrawBound)> {
        let backends = members
            .filter(|member| now >= member.lease_end && self.is_possible_holder(now, member))
            .filter(|member| !member.services.is_empty());
        let mut bounds = BTreeMap::new();
        for backend in backends {
            let bound = bounds.entry(backend.endpoint_id).or_default();
            *bound = compute_max_bound(*bound, backend.compute_own_bound());
        }
        bounds.into_iter()
    }

    /// Records some of a peer's [`Self::iter_silent_bounds`].
    pub fn handle_silent_bounds(
        &mut self,
        now: Instant,
        period: Duration,
        process_id: u64,
        bounds: impl Iterator<Item = (EndpointId, DrawBound)>,
    ) {
        if let Some(peer) = self.peers.get_mut(&process_id) {
            let sent_at = subtract_delay(now, period);
            (peer.silent_bounds).extend(bounds.map(|(id, bound)| (id, (bound, sent_at))));
        }
    }

    /// The highest draw of the flows that the silent `member` had at the returned time. It is unknown
    /// unless every gateway that may have forwarded a SYN-ACK since its last report has told its own.
    fn merge_bounds(
        &self,
        now: Instant,
        member: &DigestMember<'_>,
    ) -> Option<(DrawBound, Instant)> {
        let own = (member.reported_at > self.contact_complete_at)
            .then(|| (member.compute_own_bound(), now))?;
        self.peers.values().try_fold(own, |(bound, time), peer| {
            let &(peer_bound, peer_time) = peer.silent_bounds.get(&member.endpoint_id)?;
            Some((compute_max_bound(bound, peer_bound), time.min(peer_time)))
        })
    }

    fn match_digests(&mut self, period: Duration) {
        for peer in self.peers.values_mut() {
            if peer.unmatched_digest == Some(self.digest) {
                peer.unmatched_digest = None;
                peer.agreed_at = subtract_delay(peer.heard_at, period);
                self.full_history_at = self.full_history_at.min(peer.full_history_at);
            }
        }
    }

    /// Builds the index. Call it several times a `period`. `is_isolated` says that this gateway
    /// has lost most of its endpoints or a running peer, so that silence says nothing. At `all_heard_at`
    /// it last heard every gateway that its endpoints do.
    pub fn build_index<'a>(
        &mut self,
        now: Instant,
        period: Duration,
        is_isolated: bool,
        all_heard_at: Instant,
        members: impl Iterator<Item = DigestMember<'a>>,
    ) -> HolderIndex {
        let contact_timeout = period * CONTACT_PERIOD_COUNT;
        let was_paused = now - std::mem::replace(&mut self.updated_at, now) > contact_timeout;
        if was_paused || is_isolated {
            self.full_history_at = now + self.holder_timeout;
        }
        for peer in self.peers.values().filter(|peer| !peer.is_draining) {
            let lost_at = peer.heard_at + contact_timeout;
            if lost_at <= now {
                self.settled_at = self.settled_at.max(lost_at + self.holder_timeout);
            }
        }
        let peer_count = self.peers.len();
        // A peer that left in disagreement may have been the only one to hear some endpoint.
        self.peers.retain(|_, peer| match peer.unmatched_digest {
            None => now - peer.heard_at < contact_timeout,
            Some(_) => now - peer.heard_at < self.holder_timeout.max(contact_timeout),
        });
        if was_paused || is_isolated || self.peers.len() < peer_count {
            self.contact_complete_at = now + self.holder_timeout;
        }
        for peer in self.peers.values_mut() {
            (peer.silent_bounds).retain(|_, &mut (_, time)| now - time < contact_timeout);
        }
        let mut index = HolderIndex::default();
        index.has_full_history = now >= self.full_history_at && now >= self.settled_at;
        index.has_disagreeing_peer = (self.peers.values())
            .any(|peer| peer.unmatched_digest.is_some() && now - peer.heard_at < contact_timeout);
        index.complete_at = self
            .peers
            .values()
            .map(|peer| peer.agreed_at)
            .fold(all_heard_at, Instant::min);
        for member in members.filter(|member| self.is_possible_holder(now, member)) {
            for draws in member.accepted_draws {
                draws.rotate_generations(now, period, member.reported_at);
            }
            if now >= member.lease_end {
                index.insert_silent(member.endpoint_id, member.incarnation);
            }
            if now < member.lease_end {
                index.complete_at = index.complete_at.min(member.reported_at);
            } else if let Some((bound, time)) = self.merge_bounds(now, &member) {
                for &service_id in member.services {
                    for (kind, max_draw) in [
                        (FlowHashKind::Tuple, bound.0),
                        (FlowHashKind::Source, bound.1),
                    ] {
                        index.insert(
                            member.endpoint_id,
                            Threshold {
                                service_id,
                                kind,
                                max_draw,
                            },
                        );
                    }
                    index.complete_at = index.complete_at.min(time);
                }
                continue;
            } else {
                for &service_id in member.services {
                    index.limit_service(service_id, member.reported_at);
                }
            }
            for &threshold in member.thresholds {
                index.insert(member.endpoint_id, threshold);
            }
        }
        index
    }

    fn is_possible_holder(&self, now: Instant, member: &DigestMember<'_>) -> bool {
        now < member.lease_end + self.holder_timeout
    }
}

fn compute_max_bound(left: DrawBound, right: DrawBound) -> DrawBound {
    (left.0.max(right.0), left.1.max(right.1))
}

/// The earliest sending time of a report that arrived at `time`. One `period` allows for its delay.
fn subtract_delay(time: Instant, period: Duration) -> Instant {
    Instant::ZERO + (time - Instant::ZERO).saturating_sub(period)
}
