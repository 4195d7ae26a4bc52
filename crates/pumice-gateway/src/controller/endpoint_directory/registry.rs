//! The controller's side of the directory: entries and their offers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::{EitherOrBoth, Itertools};
use pumice_wire::{
    Claims, EndpointId, Incarnation, Instant, MAX_FORMER_INCARNATIONS, Precedence, Protocol,
    ServiceId, ServiceOffer, Threshold,
};

use super::entry_table::EntryTable;
use super::events::DirectoryEvents;
use super::succession::ProcessOrder;
use crate::backup_counts::BackupCounts;
use crate::controller::{DirectoryEventKind, EndpointState, EndpointStatus};
use crate::directory::{Directory, Endpoint};
use crate::policy::Policy;
use crate::snapshot::BalancerKey;

/// A full directory frees this fraction of its entries at once, so that the scan is amortized.
const EVICTION_DIVISOR: usize = 16;

/// What only the controller needs of the latest accepted heartbeats.
#[derive(Clone)]
pub(crate) struct Report {
    /// The latest time at which the endpoint proved that it held its address.
    pub proven_at: Instant,
    /// The first such time of this incarnation.
    pub first_proven_at: Instant,
    /// The incarnation has started after this time of the gateway's monotonic clock, which may be negative.
    pub min_start_millis: i64,
    /// When the heartbeat arrived.
    pub arrived_at: Instant,
    pub uptime_millis: u64,
    pub zone_changed_at_millis: u64,
    pub sequence: u8,
    pub watch_period_millis: u16,
    /// The period that the endpoint was last told.
    pub period: Duration,
    /// The same, but of an answer that it has echoed, so a lost answer cannot raise it.
    pub confirmed_period: Duration,
    /// The longest period that any gateway has told it, or zero. A congested peer's exceeds `period`.
    pub max_period: Duration,
    /// Of the cluster secret that issued the credential.
    pub secret_fingerprint: u64,
    pub precedence: Precedence,
    pub takeover_count: u64,
    pub socket_identity: u64,
    pub answering_gateway_count: u8,
    pub max_leased_count: u32,
    pub config: Option<pumice_wire::ConfigReport>,
    pub partial_reports: crate::config::PartialReports,
    pub flow_count: u32,
    /// The offers as they were reported, with their counts, sorted by service.
    pub offers: Vec<ServiceOffer>,
    /// The services of those `offers` that are of UDP.
    pub udp_service_ids: BTreeSet<ServiceId>,
    pub mapping_count: u32,
    pub backup_counts: BackupCounts,
    pub egress_uses: Vec<pumice_wire::EgressUse>,
    /// Sorted.
    pub thresholds: Vec<Threshold>,
}

impl Report {
    /// Whether the service of `offer`, one of `offers`, has the other protocol in `protocols`.
    pub fn has_wrong_protocol(
        &self,
        offer: &ServiceOffer,
        protocols: &BTreeMap<ServiceId, Protocol>,
    ) -> bool {
        (protocols.get(&offer.service_id)).is_some_and(|protocol| {
            protocol.is_tcp() == self.udp_service_ids.contains(&offer.service_id)
        })
    }

    /// The UDP flows with affinity, which `flow_count` omits because they need no backup.
    pub fn count_udp_flows(&self, policy: &Policy) -> u32 {
        (self.offers.iter())
            .filter(|offer| {
                policy
                    .datagrams
                    .affine_service_ids
                    .contains(&offer.service_id)
            })
            .fold(0, |count, offer| count.saturating_add(offer.flow_count))
    }

    /// How many heartbeats are missing between this report and `next`, of the same incarnation.
    pub fn count_missing_heartbeats(&self, next: &Self) -> usize {
        let gap = next.sequence.wrapping_sub(self.sequence).wrapping_sub(1) as i8;
        usize::try_from(gap)
            .ok()
            .filter(|_| self.is_earlier_than(next))
            .unwrap_or(0)
    }

    /// Whether this report was sent before `other`, of the same incarnation. The nonce comes first,
    /// because a restored snapshot has a lower uptime.
    pub fn is_earlier_than(&self, other: &Self) -> bool {
        self.proven_at <= other.proven_at && self.uptime_millis < other.uptime_millis
    }
}

pub(crate) struct Entry {
    pub endpoint: Arc<Endpoint>,
    pub report: Report,
    /// Copies of the fields of `endpoint`, so that a pass follows no pointer. See [`Self::renew_lease`].
    lease_end: Instant,
    overdue_at: Instant,
    /// The unsolicited challenges since the latest heartbeat.
    pub challenge_count: u8,
    /// The lease checks since then at which the heartbeat of a watched endpoint was late.
    pub late_check_count: u8,
    /// When the latest challenge was due.
    pub challenged_at: Instant,
    /// Whether a heartbeat with an expired nonce has arrived since the latest accepted one.
    pub has_stale_heartbeat: bool,
    /// Whether every gateway that answered it was heard after its lapse, and had no more endpoints than this one.
    pub is_lapse_confirmed: bool,
    /// The challenges since then on behalf of another process or address.
    pub conflict_challenge_count: u8,
    /// Until then, the latest of those may still be answered.
    pub conflict_challenge_deadline: Instant,
    /// Since then it has had a lease at this address without a gap.
    pub leased_since: Instant,
    /// 1 above the `takeover_count` of a copy that has appeared since `leased_since`, or 0.
    pub required_takeover_count: u64,
    /// The incarnations with higher epochs that were silent when a lower one registered, highest first.
    /// They may be paused, and would fence this one, so their flows have not ended.
    pub silent_successors: Vec<Entry>,
    /// What the balancers have of this endpoint.
    offers: Vec<ServiceOffer>,
    /// Whether the gateway saw what came before the next offers, and so knows when they began.
    has_offer_history: bool,
}

impl Entry {
    pub fn get_state(&self, now: Instant) -> EndpointState {
        match (self.endpoint.is_departed, self.is_leased(now)) {
            (true, _) => EndpointState::Departed,
            (false, true) => EndpointState::Leased,
            (false, false) => EndpointState::Lapsed,
        }
    }

    pub fn is_leased(&self, now: Instant) -> bool {
        now < self.lease_end
    }

    pub fn get_lease_end(&self) -> Instant {
        self.lease_end
    }

    pub fn get_overdue_at(&self) -> Instant {
        self.overdue_at
    }

    /// Moves both times forward, for the workers too.
    pub fn renew_lease(&mut self, lease_end: Instant, overdue_at: Instant) {
        self.lease_end = self.lease_end.max(lease_end);
        self.overdue_at = self.overdue_at.max(overdue_at);
        self.endpoint.lease_end.advance(lease_end);
        self.endpoint.overdue_at.advance(overdue_at);
    }

    /// Makes new flows prefer other backends until the next [`Self::renew_lease`].
    pub fn mark_overdue(&mut self, now: Instant) {
        self.overdue_at = self.overdue_at.min(now);
        self.endpoint.overdue_at.store(self.overdue_at);
    }

    pub fn get_status(&self, now: Instant, policy: &Policy) -> EndpointStatus {
        EndpointStatus {
            is_drained: false,
            has_protocol_mismatch: false,
            endpoint_id: self.endpoint.get_id(),
            incarnation: self.endpoint.get_incarnation(),
            epoch: self.endpoint.epoch,
            address: self.endpoint.address,
            zone: self.endpoint.zone,
            claims: self.endpoint.credential.claims.clone(),
            state: self.get_state(now),
            flow_count: self.report.flow_count,
            udp_flow_count: self.report.count_udp_flows(policy),
            reported_offers: self.report.offers.clone(),
            offers: self.offers.clone(),
            backup_counts: self.report.backup_counts.clone(),
        }
    }

    /// For how long the endpoint has been out of lease.
    pub fn get_silence(&self, now: Instant) -> Duration {
        now - self.lease_end.max(self.report.proven_at)
    }

    pub fn get_order(&self, now: Instant) -> ProcessOrder {
        ProcessOrder {
            endpoint_id: self.endpoint.get_id(),
            address: self.endpoint.address,
            epoch: self.endpoint.epoch,
            takeover_count: self.report.takeover_count,
            precedence: Precedence {
                is_leased: self.endpoint.is_leased(now) || self.report.precedence.is_leased,
                ..self.report.precedence
            },
        }
    }

    pub fn must_raise_takeover_count(&self) -> bool {
        self.report.takeover_count < self.required_takeover_count
    }

    /// A copy of the endpoint that has no lease.
    fn copy_endpoint(&self) -> Endpoint {
        let old = &self.endpoint;
        let credential = old.credential.clone();
        Endpoint {
            zone: old.zone,
            reads_service_tags: old.reads_service_tags,
            ..Endpoint::new(credential, old.get_incarnation(), old.epoch, old.address)
        }
    }

    pub fn get_group_id(&self) -> Option<EndpointId> {
        (self.endpoint.credential.member).map(|member| member.group_id)
    }

    pub fn has_offers(&self) -> bool {
        !self.offers.is_empty()
    }
}

/// The old and the new offer of each service in which two sorted lists differ.
pub(super) fn iter_offer_changes<'a>(
    old: &'a [ServiceOffer],
    new: &'a [ServiceOffer],
) -> impl Iterator<Item = (Option<&'a ServiceOffer>, Option<&'a ServiceOffer>)> {
    (old.iter())
        .merge_join_by(new, |old, new| old.service_id.cmp(&new.service_id))
        .map(EitherOrBoth::left_and_right)
        .filter(|(old, new)| old != new)
}

/// A backend's new offer for one balancer, or the end of its offer.
pub(crate) struct OfferChange {
    pub key: BalancerKey,
    pub endpoint_id: EndpointId,
    pub group_id: Option<EndpointId>,
    pub zone: pumice_wire::ZoneId,
    pub offer: Option<ServiceOffer>,
    /// When slow start began, in microseconds on this gateway's clock. It may precede the clock.
    pub ramp_start_micros: i128,
}

#[derive(Default)]
pub(crate) struct Registry {
    /// Departed and lapsed entries stay until room is needed: they are the evidence for resetting
    /// a flow that has been silent for hours.
    pub entries: EntryTable,
    /// The identifiers that have an entry or a former incarnation.
    pub known_ids: BTreeSet<EndpointId>,
    pub directory: Directory,
    pub events: DirectoryEvents,
    /// In order, until the balancers take them.
    pub offer_changes: Vec<OfferChange>,
    is_directory_changed: bool,
    /// The identifiers whose entry or lease changed since the last [`Self::take_snapshot_change`].
    pub changed_ids: Vec<EndpointId>,
    /// When a provisional cluster time last kept an endpoint from registering, until the next pass takes it.
    pub deferred_at: Option<Instant>,
}

impl Registry {
    /// Replaces the entry of `endpoint`'s identifier with one that has no offers.
    pub fn insert(&mut self, mut endpoint: Endpoint, report: Report) {
        let endpoint_id = endpoint.get_id();
        endpoint.secret_fingerprint = report.secret_fingerprint;
        endpoint.registered_at = report.arrived_at;
        self.set_offers(endpoint_id, &[]);
        let mut silent_successors = Vec::new();
        if let Some(mut old) = self.entries.remove(&endpoint_id) {
            if old.endpoint.get_incarnation() == endpoint.get_incarnation() {
                endpoint.accepted_draws = Arc::clone(&old.endpoint.accepted_draws);
            }
            if old.endpoint.credential.claims != endpoint.credential.claims {
                self.release_inner_addresses(&old.endpoint.credential.claims);
            }
            silent_successors = std::mem::take(&mut old.silent_successors);
            silent_successors.push(old);
            silent_successors.retain(|other| {
                !other.endpoint.is_departed && other.endpoint.get_order() > endpoint.get_order()
            });
            silent_successors.truncate(MAX_FORMER_INCARNATIONS);
            silent_successors.shrink_to_fit();
        }
        let endpoint = Arc::new(endpoint);
        self.directory.insert(Arc::clone(&endpoint));
        let entry = Entry {
            lease_end: endpoint.lease_end.load(),
            overdue_at: endpoint.overdue_at.load(),
            endpoint,
            report,
            challenge_count: 0,
            late_check_count: 0,
            challenged_at: Instant::ZERO,
            has_stale_heartbeat: false,
            is_lapse_confirmed: false,
            conflict_challenge_count: 0,
            conflict_challenge_deadline: Instant::ZERO,
            leased_since: Instant::MAX,
            required_takeover_count: 0,
            silent_successors,
            offers: Vec::new(),
            has_offer_history: false,
        };
        self.entries.insert(entry);
        self.known_ids.insert(endpoint_id);
        self.is_directory_changed = true;
        self.changed_ids.push(endpoint_id);
    }

    /// Stops serving the credentials that `policy` has revoked, or whose secret it lacks.
    pub fn remove_invalid_credentials(&mut self, policy: &Policy) {
        for endpoint in Vec::from_iter(self.entries.values().map(|entry| entry.endpoint.clone())) {
            let endpoint_id = endpoint.get_id();
            if policy.is_revoked(endpoint_id) {
                self.remove(endpoint_id);
            } else if policy.is_credential_revoked(&endpoint.credential) {
                // Only the entry links `endpoint_id` to the revoked group, so it is kept as evidence for
                // resets.
                self.mark_departed(endpoint_id);
            } else if policy.find_secret(endpoint.secret_fingerprint).is_none() {
                self.end_lease(endpoint_id, Instant::ZERO);
            }
        }
    }

    fn remove(&mut self, endpoint_id: EndpointId) {
        self.set_offers(endpoint_id, &[]);
        if let Some(entry) = self.entries.remove(&endpoint_id) {
            self.release_inner_addresses(&entry.endpoint.credential.claims);
        }
        if self.known_ids.remove(&endpoint_id) {
            self.directory.remove(endpoint_id);
            self.directory.set_former_incarnations(endpoint_id, &[]);
            self.is_directory_changed = true;
            self.changed_ids.push(endpoint_id);
        }
    }

    /// The entries of other identifiers that hold a lease with an inner address of `claims`.
    pub fn iter_inner_address_holders<'a>(
        &'a self,
        now: Instant,
        claims: &'a Claims,
    ) -> impl Iterator<Item = &'a Entry> {
        (claims.iter_addresses())
            .filter_map(|address| self.directory.find_by_inner_address(address))
            .filter(|holder| holder.get_id() != claims.endpoint_id)
            .filter_map(|holder| self.entries.get(&holder.get_id()))
            .filter(move |entry| entry.is_leased(now))
    }

    pub fn assign_inner_addresses(&mut self, claims: &Claims) {
        for address in claims.iter_addresses() {
            self.is_directory_changed |= self
                .directory
                .assign_inner_address(address, claims.endpoint_id);
        }
    }

    fn release_inner_addresses(&mut self, claims: &Claims) {
        for address in claims.iter_addresses() {
            self.directory
                .release_inner_address(address, claims.endpoint_id);
        }
    }

    /// Makes `endpoint_id` the holder of the address in its entry.
    pub fn assign_address(&mut self, endpoint_id: EndpointId) {
        self.is_directory_changed |= self.directory.assign_address(endpoint_id);
    }

    /// Ends the lease of `endpoint_id` at `time`, and returns whether that is early. The endpoint may
    /// hold plain flows until `holder_timeout` after `time`.
    pub fn end_lease(&mut self, endpoint_id: EndpointId, time: Instant) -> bool {
        let Some(entry) = (self.entries.get(&endpoint_id)).filter(|entry| entry.is_leased(time))
        else {
            return false;
        };
        let endpoint = entry.copy_endpoint();
        endpoint.lease_end.advance(time);
        self.insert(endpoint, entry.report.clone());
        true
    }

    /// Records that the flows of `incarnations` have ended.
    pub fn add_former_incarnations(
        &mut self,
        endpoint_id: EndpointId,
        incarnations: &[Incarnation],
    ) {
        let old_list = self.directory.get_former_incarnations(endpoint_id);
        let added = (incarnations.iter()).filter(|incarnation| !old_list.contains(incarnation));
        let list = Vec::from_iter(old_list.iter().chain(added).copied());
        if list.len() > old_list.len() {
            let kept = &list[list.len().saturating_sub(MAX_FORMER_INCARNATIONS)..];
            self.directory.set_former_incarnations(endpoint_id, kept);
            self.known_ids.insert(endpoint_id);
            self.is_directory_changed = true;
        }
    }

    /// Records that `incarnation` runs again, so that its flows outlast its next silence.
    pub fn remove_former_incarnation(&mut self, endpoint_id: EndpointId, incarnation: Incarnation) {
        let old_list = self.directory.get_former_incarnations(endpoint_id);
        let list = Vec::from_iter(old_list.iter().copied().filter(|&old| old != incarnation));
        if list.len() < old_list.len() {
            self.directory.set_former_incarnations(endpoint_id, &list);
        }
    }

    /// Marks the registered incarnation as departed. Returns whether it was not already.
    pub fn mark_departed(&mut self, endpoint_id: EndpointId) -> bool {
        let Some(entry) = self
            .entries
            .get(&endpoint_id)
            .filter(|entry| !entry.endpoint.is_departed)
        else {
            return false;
        };
        let mut endpoint = entry.copy_endpoint();
        endpoint.is_departed = true;
        self.events
            .push_for_endpoint(DirectoryEventKind::Departed, &endpoint);
        let report = Report {
            flow_count: 0,
            offers: Vec::new(),
            backup_counts: BackupCounts::default(),
            ..entry.report.clone()
        };
        self.add_former_incarnations(endpoint_id, &[endpoint.get_incarnation()]);
        self.insert(endpoint, report);
        true
    }

    /// Ends the known incarnations of `endpoint_id` for which `is_evicted` holds.
    pub fn evict_incarnations(
        &mut self,
        endpoint_id: EndpointId,
        is_evicted: impl Fn(&Entry) -> bool,
    ) {
        let Some(entry) = (self.entries.get_mut(&endpoint_id)).filter(|entry| is_evicted(entry))
        else {
            return;
        };
        let successors = (entry.silent_successors).extract_if(.., |other| is_evicted(other));
        let incarnations = Vec::from_iter(successors.map(|other| other.endpoint.get_incarnation()));
        self.add_former_incarnations(endpoint_id, &incarnations);
        self.changed_ids.push(endpoint_id);
        self.mark_departed(endpoint_id);
        if let Some(endpoint) = self.directory.get(endpoint_id) {
            endpoint.is_evicted.store(true, Ordering::Relaxed);
        }
    }

    /// Makes the balancers use those of `offers` that have a weight and that the claims allow. They are sorted by service.
    pub fn set_offers(&mut self, endpoint_id: EndpointId, offers: &[ServiceOffer]) {
        let Some(entry) = self.entries.get_mut(&endpoint_id) else {
            return;
        };
        let claims = &entry.endpoint.credential.claims;
        let offers = (offers.iter())
            .filter(|offer| offer.weight > 0 && claims.allows_service(offer.service_id))
            // A changed count must not rebuild a balancer.
            .map(|&offer| ServiceOffer {
                payload_kibibytes: (0, 0),
                response_times: None,
                flow_count: 0,
                ..offer
            });
        let has_history = std::mem::replace(&mut entry.has_offer_history, true);
        if offers.clone().eq(entry.offers.iter().copied()) {
            return;
        }
        // Slow start begins at this heartbeat if `has_history`, and otherwise at the process's start.
        let ramp_start_micros = i128::from(entry.report.arrived_at.as_micros())
            - i128::from(entry.report.uptime_millis) * 1000 * i128::from(!has_history);
        let old_offers = std::mem::replace(&mut entry.offers, offers.collect());
        let families = [claims.ipv4.map(|_| true), claims.ipv6.map(|_| false)];
        for (old, new) in iter_offer_changes(&old_offers, &entry.offers) {
            let service_id = old
                .or(new)
                .map_or_else(Default::default, |own| own.service_id);
            let create_change = |is_ipv4| OfferChange {
                key: BalancerKey {
                    service_id,
                    is_ipv4,
                },
                endpoint_id,
                group_id: entry.get_group_id(),
                zone: entry.endpoint.zone,
                offer: new.copied(),
                ramp_start_micros,
            };
            (self.offer_changes).extend(families.into_iter().flatten().map(create_change));
        }
    }

    /// Returns whether there is room for another identifier, after removing the departed entry, or else
    /// the lapsed ones, that were heard from least recently.
    pub fn reserve_entry(&mut self, now: Instant, max_count: usize) -> bool {
        if self.entries.len() >= max_count
            && let Some(endpoint_id) = self.entries.find_oldest_departed()
        {
            self.remove(endpoint_id);
        }
        if self.entries.len() >= max_count {
            let mut candidates: Vec<_> = (self.entries.iter_present())
                .filter(|entry| !entry.is_leased(now))
                .map(|entry| (entry.report.proven_at, entry.endpoint.get_id()))
                .collect();
            candidates.sort_unstable();
            for &(_, endpoint_id) in candidates.iter().take(max_count.div_ceil(EVICTION_DIVISOR)) {
                self.remove(endpoint_id);
            }
        }
        self.entries.len() < max_count
    }

    /// Clears `changed_ids`, and returns whether the directory has changed since the last call.
    pub fn take_snapshot_change(&mut self) -> bool {
        self.changed_ids.clear();
        std::mem::take(&mut self.is_directory_changed)
    }
}
