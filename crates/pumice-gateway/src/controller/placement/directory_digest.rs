//! Decides when "no candidate holds this flow" is evidence that nobody does.
//!
//! That needs a complete list of the endpoints that may offer the flow's service. Gateways compare digests
//! of their lists, and one that has just started must first listen for `holder_timeout`, or have the list
//! and the contacts of a peer that has. After the loss of a peer, the cluster is **unsettled** for that long too, or until that process returns: a partition may hide new
//! endpoints. A list is also complete where a peer's differs only by lacking endpoints or leases.
//!
//! It also needs thresholds that cover the flow. Those come from later heartbeats or, where heartbeats
//! are rare, from the draws that the gateways have recently seen accepted.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{EndpointId, Instant, ServiceId};

use super::holder_list::{HolderList, LapseOffsets, Member};
use super::peer_agreement::{PeerAgreement, ServiceReport};
use super::peer_losses::{MAX_LOSS_AGE, PeerLoss, PeerLosses};
use super::recent_draws::RecentDraws;
use crate::SharedConfig;
use crate::controller::CONTACT_PERIOD_COUNT;
use crate::controller::context::Context;
use crate::controller::membership::Peers;
use crate::datagram::{PeerSurplus, ServiceGaps};
use crate::plain::{DrawBound, HolderIndex};

/// A bound of recent draws is not used if it would make more of a service's backends candidates.
const MAX_ADDED_CANDIDATE_COUNT: u64 = 256;

/// The oldest reports of the backends with one claim. No bound replaces them for another service that the claim
/// covers, since this gateway may not know that a backend has begun to offer that one.
#[derive(Clone, Copy, Default)]
struct ClaimReports {
    leased_at: Option<Instant>,
    /// With the latest end of a lease among the silent backends.
    silent_at: Option<(Instant, Instant)>,
}

impl ClaimReports {
    fn add_member(&mut self, now: Instant, member: &Member) {
        let (time, lease_end) = (member.reported_at, member.lease_end);
        if now < lease_end {
            self.leased_at = Some(self.leased_at.unwrap_or(time).min(time));
        } else {
            let (old_time, old_end) = self.silent_at.unwrap_or((time, lease_end));
            self.silent_at = Some((old_time.min(time), old_end.max(lease_end)));
        }
    }

    /// The reports cover the flows that a service with `holder_timeout` had at this time.
    fn find_complete_at(self, now: Instant, holder_timeout: Duration) -> Option<Instant> {
        let silent_at = self
            .silent_at
            .filter(|&(_, end)| now < end + holder_timeout);
        (self
            .leased_at
            .into_iter()
            .chain(silent_at.map(|(time, _)| time)))
        .min()
    }
}

/// The backends of one service, during [`DirectoryDigest::build_index`].
struct ServiceEvidence {
    leased_count: u64,
    /// The thresholds of those in lease cover the flows that existed at this time.
    leased_complete_at: Instant,
    /// The same for the silent ones.
    silent_complete_at: Instant,
    /// Raises the thresholds of those in lease.
    recent_bound: Option<DrawBound>,
    reports: ClaimReports,
}

impl Default for ServiceEvidence {
    fn default() -> Self {
        Self {
            leased_count: 0,
            leased_complete_at: Instant::MAX,
            silent_complete_at: Instant::MAX,
            recent_bound: None,
            reports: ClaimReports::default(),
        }
    }
}

/// One gateway's knowledge of how complete its directory is.
pub(crate) struct DirectoryDigest {
    pub(super) holders: HolderList,
    pub(super) recent_draws: RecentDraws,
    holder_timeout: Duration,
    full_history_at: Instant,
    losses: PeerLosses,
    updated_at: Instant,
    /// A gateway that is out of contact is taken to forward no SYN-ACK after this time.
    contact_complete_at: Instant,
    /// The latest time at which endpoints had answers from a gateway that this one did not hear.
    unheard_at: Instant,
    /// By a random identifier of each process, so that a restart does not end a disagreement.
    peers: BTreeMap<u64, PeerAgreement>,
}

impl DirectoryDigest {
    pub fn new(now: Instant, holder_timeout: Duration) -> Self {
        Self {
            holders: HolderList::default(),
            recent_draws: RecentDraws::default(),
            holder_timeout,
            full_history_at: now + holder_timeout,
            losses: PeerLosses::default(),
            updated_at: now,
            contact_complete_at: now + holder_timeout,
            unheard_at: now,
            peers: BTreeMap::new(),
        }
    }

    pub fn get_digest(&self) -> u64 {
        self.holders.get_listing(None).digest
    }

    pub fn has_unmatched_peer(&self) -> bool {
        (self.peers.values()).any(|peer| !peer.agreement.is_matched())
    }

    /// The terms of the digest for the endpoints that some gateway does not have in lease, while a peer
    /// disagrees.
    pub fn iter_partial_hashes(&self, service_id: Option<ServiceId>) -> impl Iterator<Item = u64> {
        let is_needed = self.has_unmatched_peer();
        (self.holders.get_listing(service_id).iter_partial_hashes()).take_while(move |_| is_needed)
    }

    /// The report for each configured TCP service, and for the UDP services of `affine_ids`. Workers record no
    /// draws for the latter, so their bounds cover no time.
    pub fn iter_service_reports(
        &self,
        now: Instant,
        affine_ids: impl Iterator<Item = ServiceId>,
    ) -> impl Iterator<Item = ServiceReport> {
        // A record that workers may not have yet covers nothing.
        let records = (affine_ids.map(move |id| (id, DrawBound::default(), now)))
            .chain(self.recent_draws.iter())
            .filter(move |&(_, _, since)| since <= now);
        records.map(move |(service_id, recent_bound, since)| ServiceReport {
            service_id,
            digest: self.holders.get_listing(Some(service_id)).digest,
            partial_hashes: self.iter_partial_hashes(Some(service_id)).collect(),
            recent_bound,
            window_millis: (now - since).as_millis().try_into().unwrap_or(u32::MAX),
        })
    }

    /// The time until this gateway's list can be trusted, which a peer with the same list adopts.
    pub fn get_history_wait(&self, now: Instant) -> Duration {
        let disagreements = (self.peers.values()).filter(|peer| !peer.agreement.is_matched());
        let times = disagreements.map(|peer| peer.heard_at + self.holder_timeout);
        times.fold(self.get_settled_history_time(), Instant::max) - now
    }

    /// From then on, the history is full and the cluster settled.
    fn get_settled_history_time(&self) -> Instant {
        let settled_times = self.losses.iter().map(|loss| loss.settled_at);
        settled_times.fold(self.full_history_at, Instant::max)
    }

    /// Records the eviction of the processes at `control_address` that were last heard before `heard_before`.
    /// Neither their loss nor their disagreement delays a reset any longer.
    pub fn forget_peers(&mut self, control_address: SocketAddr, heard_before: Instant) {
        let is_kept =
            |address, heard_at| address != Some(control_address) || heard_at >= heard_before;
        (self.peers).retain(|_, peer| is_kept(peer.control_address, peer.heard_at));
        (self.losses).retain(|loss| is_kept(loss.control_address, loss.heard_at));
        self.contact_complete_at =
            (self.contact_complete_at).max(heard_before + self.holder_timeout);
    }

    /// The identifiers of the peers whose loss would unsettle the cluster, and has not yet done so.
    pub fn iter_contact_ids(&self, period: Duration) -> impl Iterator<Item = u64> {
        let contact_timeout = period * CONTACT_PERIOD_COUNT;
        let contacts = (self.peers.iter()).filter(move |(_, peer)| {
            !peer.is_draining && self.updated_at < peer.heard_at + contact_timeout
        });
        contacts.map(|(&process_id, _)| process_id)
    }

    /// The sum of the identifiers of the lost processes that still unsettle the cluster, and are not heard again.
    pub fn sum_lost_ids(&self, period: Duration) -> u64 {
        let losses = (self.losses.iter()).filter(|loss| self.updated_at < loss.settled_at);
        (losses.map(|loss| loss.process_id))
            .filter(|&lost_id| self.iter_contact_ids(period).all(|id| id != lost_id))
            .fold(0, u64::wrapping_add)
    }

    /// Adopts the history of the peer `process_id` once this gateway has the list with `digest`.
    ///
    /// That history holds only while the processes of `process_id_sum` run, since each may know an endpoint that
    /// it has not reported yet. So they must be the ones whose loss this gateway, `own_id`, would count.
    ///
    /// If the peer was lost, and has itself lost only the same processes, its partition has hidden nothing.
    pub fn handle_history(
        &mut self,
        period: Duration,
        (own_id, process_id): (u64, u64),
        (digest, complete_at): (u64, Instant),
        (process_id_sum, lost_id_sum): (u64, u64),
    ) {
        let other_ids = self.iter_contact_ids(period).filter(|&id| id != process_id);
        let unknown_sum = other_ids.fold(process_id_sum, u64::wrapping_sub);
        let has_same_losses = lost_id_sum == self.sum_lost_ids(period);
        if let Some(peer) = self.peers.get_mut(&process_id) {
            // The peer may not have heard this gateway yet.
            peer.history = [0, own_id].contains(&unknown_sum).then_some((
                digest,
                complete_at,
                has_same_losses,
            ));
            self.match_digests();
        }
    }

    /// Records a peer's report on all endpoints.
    pub fn handle_report(
        &mut self,
        now: Instant,
        period: Duration,
        (process_id, control_address): (u64, SocketAddr),
        (digest, partial_hashes): (u64, &[u64]),
    ) {
        let peer = self.peers.entry(process_id).or_default();
        (peer.heard_at, peer.history) = (now, None);
        peer.control_address = Some(control_address);
        peer.lapse_offsets = LapseOffsets::default();
        let (sent_at, own) = (subtract_delay(now, period), self.holders.get_listing(None));
        (peer.agreement).record_report(sent_at, own, digest, partial_hashes);
        self.match_digests();
    }

    /// Records some of a peer's [`Self::iter_service_reports`].
    pub fn handle_service_reports(
        &mut self,
        now: Instant,
        period: Duration,
        process_id: u64,
        reports: impl Iterator<Item = ServiceReport>,
    ) {
        if let Some(peer) = self.peers.get_mut(&process_id) {
            for report in reports {
                peer.record_service((now, subtract_delay(now, period)), &self.holders, &report);
            }
        }
    }

    /// Records that the latest process at `control_address` drains, so that its end is no loss.
    pub fn record_drain(&mut self, control_address: SocketAddr) {
        let processes =
            (self.peers.values_mut()).filter(|peer| peer.control_address == Some(control_address));
        if let Some(peer) = processes.max_by_key(|peer| peer.heard_at) {
            peer.is_draining = true;
        }
    }

    /// Each silent endpoint, with what this gateway alone knows of its highest draw.
    pub fn iter_silent_bounds(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (EndpointId, DrawBound)> {
        let mut bounds = BTreeMap::<_, DrawBound>::new();
        for member in self.holders.iter().filter(|own| now >= own.lease_end) {
            let bound = bounds.entry(member.endpoint_id).or_default();
            *bound = bound.merge(member.compute_own_bound());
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
            for (id, bound) in bounds {
                peer.silent_bounds.insert(id, (bound, sent_at));
                self.holders.add_lapse_offsets(id, &mut peer.lapse_offsets);
            }
            let digest = (self.holders).compute_lapsed_digest(None, &peer.lapse_offsets);
            peer.agreement.match_lapsed_digest(digest);
        }
    }

    /// The highest draw of the flows that the silent `member` had at the returned time. It is unknown
    /// unless every gateway that may have forwarded a SYN-ACK since its last report has told its own.
    fn merge_silent_bounds(&self, now: Instant, member: &Member) -> Option<(DrawBound, Instant)> {
        let own = (member.reported_at > self.contact_complete_at)
            .then(|| (member.compute_own_bound(), now))?;
        self.peers.values().try_fold(own, |(bound, time), peer| {
            let &(peer_bound, peer_time) = peer.silent_bounds.get(&member.endpoint_id)?;
            Some((bound.merge(peer_bound), time.min(peer_time)))
        })
    }

    /// The highest draw of the flows that any backend of `service_id` has accepted between `start` and the
    /// returned time. `own` is this gateway's part.
    fn merge_recent_bounds(
        &self,
        service_id: ServiceId,
        start: Instant,
        own: (DrawBound, Instant),
    ) -> Option<(DrawBound, Instant)> {
        let own = (start > self.contact_complete_at.max(self.unheard_at)).then_some(own)?;
        self.peers.values().try_fold(own, |(bound, time), peer| {
            let service = peer.services.get(&service_id)?;
            let time = time.min(service.agreement.sent_at);
            (service.covered_since <= start).then(|| (bound.merge(service.recent_bound), time))
        })
    }

    /// Call it after `holders` have changed.
    pub fn match_digests(&mut self) {
        let service_ids = self.holders.take_changed_services();
        for (&process_id, peer) in &mut self.peers {
            let own = self.holders.get_listing(None);
            peer.agreement.match_digest(own);
            if let Some((_, complete_at, has_same_losses)) =
                peer.history.take_if(|(digest, ..)| *digest == own.digest)
            {
                self.full_history_at = self.full_history_at.min(complete_at);
                if has_same_losses {
                    self.losses.record_return(process_id, peer.heard_at);
                }
            }
            for &service_id in &service_ids {
                if let Some(service) = peer.services.get_mut(&service_id) {
                    (service.agreement).match_digest(self.holders.get_listing(Some(service_id)));
                }
            }
        }
    }

    /// Applies pauses, isolation and the loss of peers, and forgets outdated reports.
    fn update_contact(&mut self, now: Instant, contact_timeout: Duration, is_isolated: bool) {
        let was_paused = now - std::mem::replace(&mut self.updated_at, now) > contact_timeout;
        if was_paused || is_isolated {
            self.full_history_at = now + self.holder_timeout;
        }
        for (&process_id, peer) in self.peers.iter().filter(|(_, peer)| !peer.is_draining) {
            let lost_at = peer.heard_at + contact_timeout;
            if lost_at <= now {
                self.losses.insert(PeerLoss {
                    control_address: peer.control_address,
                    process_id,
                    heard_at: peer.heard_at,
                    settled_at: lost_at + self.holder_timeout,
                });
            }
        }
        (self.losses).retain(|loss| now - loss.heard_at < MAX_LOSS_AGE);
        let peer_count = self.peers.len();
        // A peer that left in disagreement may have been the only one to hear some endpoint.
        self.peers
            .retain(|_, peer| match peer.agreement.is_matched() {
                true => now - peer.heard_at < contact_timeout,
                false => now - peer.heard_at < self.holder_timeout.max(contact_timeout),
            });
        if was_paused || is_isolated || self.peers.len() < peer_count {
            self.contact_complete_at = now + self.holder_timeout;
        }
        for peer in self.peers.values_mut() {
            (peer.silent_bounds).retain(|_, &mut (_, time)| now - time < contact_timeout);
            (peer.services).retain(|_, own| now - own.agreement.sent_at < self.holder_timeout);
        }
    }

    /// See [`HolderIndex::has_disagreeing_peer`]. A peer that only lacks leases reports each change, but names
    /// the silent endpoints just once a `period`. That holds until the next such report, or a lapse here.
    fn has_disagreeing_peer(&self, now: Instant, period: Duration) -> bool {
        let mut peers = (self.peers.values())
            .filter(|peer| now - peer.heard_at < period * CONTACT_PERIOD_COUNT)
            .filter(|peer| !peer.agreement.is_matched());
        let min_lacking_at = std::cell::LazyCell::new(|| {
            let lease_ends = self.holders.iter().map(|member| member.lease_end);
            let oldest_at = subtract_delay(now - period * 5 / 4, period);
            (lease_ends.filter(|&time| time <= now)).fold(oldest_at, Instant::max)
        });
        peers.any(|peer| peer.agreement.lacking_at <= *min_lacking_at)
    }

    /// Builds the index. Call it several times a `period`. `is_isolated` says that this gateway
    /// has lost most of its endpoints or a running peer, so that silence says nothing. At `all_heard_at`
    /// it last heard every gateway that its endpoints do.
    pub fn build_index(
        &mut self,
        now: Instant,
        period: Duration,
        settings: &SharedConfig,
        is_isolated: bool,
        all_heard_at: Instant,
    ) -> HolderIndex {
        let contact_timeout = period * CONTACT_PERIOD_COUNT;
        self.update_contact(now, contact_timeout, is_isolated);
        if all_heard_at < now {
            self.unheard_at = now;
        }
        let mut index = HolderIndex::default();
        index.history_length = (now + self.holder_timeout) - self.get_settled_history_time();
        let get_timeout = |service_id| settings.get_holder_timeout(service_id, self.holder_timeout);
        index.has_disagreeing_peer = self.has_disagreeing_peer(now, period);
        let (mut services, mut reported_at) = (HashMap::<_, ServiceEvidence>::new(), now);
        for member in self.holders.iter() {
            if now >= member.lease_end {
                let may_hold = |id| now < member.lease_end + get_timeout(Some(id));
                self.insert_silent_member(now, member, may_hold, &mut index, &mut services);
                continue;
            }
            reported_at = reported_at.min(member.reported_at);
            for &service_id in &member.services {
                let service = services.entry(service_id).or_default();
                service.leased_count += 1;
                service.leased_complete_at = service.leased_complete_at.min(member.reported_at);
                service.reports.add_member(now, member);
            }
        }
        // An unheard gateway shows in heartbeats. Where they are rare, those of `contact_timeout` are thousands.
        let heard_at = all_heard_at.min(reported_at.max(now - contact_timeout));
        let find_listed_at = |service_id| {
            let timeout = get_timeout(service_id).max(contact_timeout);
            let peers = (self.peers.values()).filter(|peer| now - peer.heard_at < timeout);
            let times = peers.map(|peer| peer.get_agreed_at(service_id));
            times.fold(heard_at, Instant::min)
        };
        index.complete_at = find_listed_at(None);
        for (service_id, own_bound, covered_since) in self.recent_draws.iter() {
            let service = services.entry(service_id).or_default();
            let start = service.leased_complete_at;
            if (covered_since..heard_at).contains(&start)
                && let Some((bound, time)) =
                    self.merge_recent_bounds(service_id, start, (own_bound, now))
                && time > start
                && bound.count_candidates(service.leased_count) <= MAX_ADDED_CANDIDATE_COUNT
            {
                (service.recent_bound, service.leased_complete_at) = (Some(bound), time);
            }
        }
        let claims = (services.iter())
            .filter(|(_, own)| own.leased_count > 0 || own.reports.silent_at.is_some());
        let claims = claims.map(|(&id, own)| (id.get_family(), (id, own.reports)));
        let claims = HashMap::<_, _>::from_iter(claims);
        for (&service_id, service) in &services {
            let families = [service_id, ServiceId::ANY].map(ServiceId::get_family);
            let covered_at = (families.iter().filter_map(|family| claims.get(family)))
                .filter(|&&(claim, _)| claim != service_id)
                .filter_map(|(_, own)| own.find_complete_at(now, get_timeout(Some(service_id))))
                .fold(
                    service.leased_complete_at.min(service.silent_complete_at),
                    Instant::min,
                );
            index.set_complete_at(service_id, covered_at.min(find_listed_at(Some(service_id))));
        }
        for member in self.holders.iter().filter(|member| now < member.lease_end) {
            insert_thresholds(&mut index, member, |id| services.get(&id)?.recent_bound);
        }
        index
    }

    /// What a lookup for the UDP service `service_id` cannot ask. A silent backend is disputed until each peer in
    /// contact reports it as silent too, or shows that it has no lease which this gateway lacks, or that the backend
    /// does not offer the service.
    pub(super) fn find_gaps(
        &self,
        context: &Context<'_>,
        (peers, surpluses): (&Peers, &BTreeMap<SocketAddr, PeerSurplus>),
        service_id: ServiceId,
    ) -> ServiceGaps {
        let (now, service) = (context.now, Some(service_id));
        let timeout = (context.policy.settings).get_holder_timeout(service, self.holder_timeout);
        // A silent member is among the partial ones, so the usual service needs no pass.
        let has_candidates = self.holders.get_listing(service).has_partial_members();
        let members = self.holders.iter().take_while(|_| has_candidates);
        let silent_members = Vec::from_iter(members.filter(|member| {
            (member.lease_end..member.lease_end + timeout).contains(&now)
                && member.may_offer(service_id)
        }));
        let silent_since = silent_members.iter().map(|member| member.lease_end).min();
        let mut gaps = ServiceGaps {
            silent_since,
            give_up_at: silent_since.map(|time| time + timeout),
            ..ServiceGaps::default()
        };
        let contact_timeout = context.config.heartbeat_period * CONTACT_PERIOD_COUNT;
        for peer in (self.peers.values()).filter(|peer| now - peer.heard_at < contact_timeout) {
            let agreed_at = peer.get_agreed_at(service);
            let mut is_better = agreed_at < peer.agreement.sent_at;
            let data_address = (peers.iter())
                .find(|own| Some(own.control_address) == peer.control_address)
                .map(|own| own.data_address);
            // Digests cover every endpoint whose credential allows the service, whether or not it offers that.
            let unrelated_ids = (data_address.and_then(|address| surpluses.get(&address)))
                .filter(|surplus| !surplus.service_ids.contains(&service_id))
                .map(|surplus| &surplus.endpoint_ids)
                .filter(|ids| !ids.is_empty());
            for member in &silent_members {
                if agreed_at < member.lease_end
                    && !peer.silent_bounds.contains_key(&member.endpoint_id)
                    && unrelated_ids.is_none_or(|ids| !ids.contains(&member.endpoint_id))
                {
                    gaps.disputed_ids.insert(member.endpoint_id);
                    is_better = true;
                }
            }
            if let Some(address) = data_address.filter(|_| is_better) {
                gaps.better_peers.push(address);
                gaps.has_lasting_disagreement |= unrelated_ids.is_none()
                    && (agreed_at == Instant::ZERO || agreed_at + timeout <= now);
            }
        }
        // Peers that fall silent together with backends may show that this gateway is the one that is cut off.
        let recent_losses =
            (self.losses.iter()).filter(|loss| now < loss.heard_at + contact_timeout * 2);
        if let Some(heard_at) = recent_losses.map(|loss| loss.heard_at).min() {
            let members = silent_members
                .iter()
                .filter(|own| heard_at < own.lease_end + contact_timeout);
            gaps.disputed_ids
                .extend(members.map(|member| member.endpoint_id));
        }
        gaps.disputed_since = (silent_members.iter())
            .filter(|member| gaps.disputed_ids.contains(&member.endpoint_id))
            .map(|member| member.lease_end)
            .min();
        gaps
    }

    /// `may_hold` says whether the `holder_timeout` of a service still runs.
    fn insert_silent_member(
        &self,
        now: Instant,
        member: &Member,
        may_hold: impl Fn(ServiceId) -> bool,
        index: &mut HolderIndex,
        services: &mut HashMap<ServiceId, ServiceEvidence>,
    ) {
        index.insert_silent(member.endpoint_id, member.incarnation);
        let merged = self.merge_silent_bounds(now, member);
        insert_thresholds(index, member, |_| Some(merged?.0));
        let covered_at = merged.map_or(member.reported_at, |(_, time)| time);
        for &service_id in &member.services {
            let service = services.entry(service_id).or_default();
            service.reports.add_member(now, member);
            if may_hold(service_id) {
                service.silent_complete_at = service.silent_complete_at.min(covered_at);
            }
        }
    }
}

/// Inserts the thresholds that `member` has reported, each raised to its service's result of `find_min_bound`.
fn insert_thresholds(
    index: &mut HolderIndex,
    member: &Member,
    find_min_bound: impl Fn(ServiceId) -> Option<DrawBound>,
) {
    for &service_id in member.services.iter().filter(|&&id| id != ServiceId::ANY) {
        if let Some(bound) = find_min_bound(service_id) {
            let reported = member
                .iter_thresholds(service_id)
                .map(DrawBound::from_threshold);
            (reported
                .fold(bound, DrawBound::merge)
                .iter_thresholds(service_id))
            .for_each(|threshold| index.insert(member.endpoint_id, threshold));
        }
    }
    let is_raised = |id| member.services.contains(&id) && find_min_bound(id).is_some();
    (member.thresholds.iter())
        .filter(|own| member.may_offer(own.service_id) && !is_raised(own.service_id))
        .for_each(|&threshold| index.insert(member.endpoint_id, threshold));
}

/// The earliest sending time of a report that arrived at `time`. One `period` allows for its delay.
fn subtract_delay(time: Instant, period: Duration) -> Instant {
    time - period
}
