//! The directory rules: nonces, leases, incarnations, epochs, goodbyes and address takeover.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pumice_wire::{
    Credential, Datagram, EndpointId, Heartbeat, Incarnation, Instant, MAX_NONCE_CREDIT_MILLIS,
    ServiceId, Verdict,
};

use super::acks::{NonceIssuer, Receiver};
use super::cluster_clock::ClusterClock;
use super::pacer::{HeartbeatPacer, Timeliness};
use super::pages::record_revoked_host;
use super::registry::{Registry, Report, iter_offer_changes};
use super::service_bytes::ServiceBytes;
use super::service_tables::ServiceTables;
use super::succession::ProcessOrder;
use crate::backup_counts::BackupCounts;
use crate::controller::context::Context;
use crate::controller::eviction::EvictionLog;
use crate::controller::{DirectoryEvent, DirectoryEventKind, LEASE_PERIOD_COUNT};
use crate::directory::{Endpoint, IncarnationOrder, create_signer};
use crate::keys::derive_credential;
use crate::{Counters, DropReason, Event};

/// A process that would lose to the registered one takes its place after this many challenges to that
/// one have had no answer. An answer shows that the sender is a clone or a predecessor.
const CONFLICT_CHALLENGE_COUNT: u8 = 4;
/// Each challenge waits this long. Otherwise duplicates, or the heartbeats that queued up during a
/// pause of the gateway, would use up all challenges before any answer could arrive.
const CONFLICT_CHALLENGE_TIMEOUT: Duration = Duration::from_millis(40);

/// An authenticated heartbeat and where it came from.
pub(crate) struct HeartbeatSender<'a> {
    heartbeat: &'a Heartbeat,
    credential: Credential,
    incarnation: Incarnation,
    address: SocketAddr,
    report: Report,
}

impl<'a> HeartbeatSender<'a> {
    /// Returns `None` unless the credential that `heartbeat` describes has signed `datagram`.
    pub(super) fn authenticate(
        context: &Context<'_>,
        registry: &Registry,
        nonces: &NonceIssuer,
        heartbeat: &'a Heartbeat,
        address: SocketAddr,
        datagram: &Datagram<'_>,
    ) -> Option<Self> {
        let endpoint_id = heartbeat.claims.endpoint_id;
        let trailer = (datagram.trailer)
            .filter(|trailer| trailer.endpoint_id == endpoint_id && endpoint_id.is_inside())?;
        let (credential, secret_fingerprint) =
            find_signing_credential(context, registry, heartbeat, address, datagram)?;
        let issued_at = nonces.get_issue_time(heartbeat.nonce);
        let (mut offers, mut thresholds) =
            (heartbeat.offers.to_vec(), heartbeat.thresholds.to_vec());
        offers.sort_by_key(|offer| offer.service_id);
        offers.dedup_by_key(|offer| offer.service_id);
        thresholds.sort_unstable();
        Some(Self {
            heartbeat,
            credential,
            incarnation: trailer.incarnation,
            address,
            report: Report {
                proven_at: issued_at,
                first_proven_at: issued_at,
                min_start_millis: ((issued_at.as_micros() / 1000).cast_signed())
                    .saturating_sub_unsigned(heartbeat.uptime_millis),
                arrived_at: context.now,
                uptime_millis: heartbeat.uptime_millis,
                zone_changed_at_millis: heartbeat.zone_changed_at_millis,
                sequence: heartbeat.sequence,
                watch_period_millis: heartbeat.watch_period_millis,
                period: context.leases.heartbeat_period,
                confirmed_period: context.leases.heartbeat_period,
                max_period: Duration::from_millis(heartbeat.max_period_millis.into()),
                secret_fingerprint,
                precedence: heartbeat.precedence,
                takeover_count: heartbeat.get_takeover_count(),
                socket_identity: heartbeat.socket_identity,
                answering_gateway_count: heartbeat.answering_gateway_count,
                max_leased_count: heartbeat.max_leased_count,
                config: heartbeat.config.clone(),
                partial_reports: Default::default(),
                flow_count: heartbeat.flow_count,
                offers,
                udp_service_ids: heartbeat.iter_udp_service_ids().collect(),
                mapping_count: heartbeat.mapping_count,
                backup_counts: BackupCounts::from_heartbeat(heartbeat),
                thresholds,
                egress_uses: heartbeat.egress_uses.to_vec(),
            },
        })
    }

    /// Takes the offers and thresholds from the table that the heartbeat names, if any. The nonce must be valid.
    /// The error is the `sequence` of a `ServiceRequest`, which replaces the verdict.
    pub(super) fn load_service_table(
        &mut self,
        now: Instant,
        tables: &mut ServiceTables,
    ) -> Result<(), u64> {
        let version = self.heartbeat.service_table;
        if version.sequence > 0 && !self.heartbeat.is_goodbye {
            let copy = tables.open_copy(now, self.heartbeat.claims.endpoint_id, self.address);
            let rows = copy.match_version(version)?;
            self.report.offers = rows.clone().filter_map(|row| row.offer).collect();
            let udp_rows = rows.clone().filter(|row| row.is_udp);
            self.report.udp_service_ids = udp_rows.map(|row| row.service_id).collect();
            self.report.thresholds = rows.flat_map(|row| row.iter_thresholds()).collect();
        }
        Ok(())
    }

    pub fn get_receiver(&self) -> Receiver {
        Receiver {
            address: self.address,
            signer: create_signer(&self.credential, self.incarnation),
            secret_fingerprint: self.report.secret_fingerprint,
        }
    }

    fn get_order(&self) -> ProcessOrder {
        ProcessOrder {
            endpoint_id: self.heartbeat.claims.endpoint_id,
            address: self.address,
            epoch: self.heartbeat.epoch,
            takeover_count: self.report.takeover_count,
            precedence: self.report.precedence,
        }
    }

    fn get_incarnation_order(&self) -> IncarnationOrder {
        IncarnationOrder {
            epoch: self.heartbeat.epoch,
            incarnation: self.incarnation,
        }
    }
}

/// The credential that has signed `datagram`, and the fingerprint of the secret that issued it.
fn find_signing_credential(
    context: &Context<'_>,
    registry: &Registry,
    heartbeat: &Heartbeat,
    source: SocketAddr,
    datagram: &Datagram<'_>,
) -> Option<(Credential, u64)> {
    let (claims, member) = (&heartbeat.claims, heartbeat.member);
    let entry = registry.entries.get(&claims.endpoint_id).filter(|entry| {
        let (known, known_ip) = (&entry.endpoint.credential, entry.endpoint.address.ip());
        (&known.claims, known.member, known_ip) == (claims, member, source.ip())
    });
    context.policy.secrets.iter().find_map(|accepted| {
        let credential = match entry {
            Some(entry) if entry.report.secret_fingerprint == accepted.fingerprint => {
                entry.endpoint.credential.clone()
            }
            _ => derive_credential(&accepted.secret, claims.clone(), member, source.ip()),
        };
        (credential.endpoint_key.verify(datagram)).then_some((credential, accepted.fingerprint))
    })
}

/// The start on the cluster time of a new endpoint of version 0.3, if its `epoch` is lower. Such an endpoint
/// reads only its wall clock, but raises its `epoch` when it is told to. The nonce must be valid.
pub(super) fn compute_missing_epoch(
    now: Instant,
    registry: &Registry,
    cluster_clock: &ClusterClock,
    nonces: &NonceIssuer,
    heartbeat: &Heartbeat,
    incarnation: Incarnation,
) -> Option<u64> {
    let directory = &registry.directory;
    let is_new = heartbeat.cluster_time_millis == 0
        && heartbeat.precedence.settled_epoch.is_none()
        && !(directory.get_former_incarnations(heartbeat.claims.endpoint_id))
            .contains(&incarnation);
    let issued_at = now.min(nonces.get_issue_time(heartbeat.nonce));
    (cluster_clock.read_millis(issued_at))
        .checked_sub(heartbeat.uptime_millis)
        .filter(|&start_millis| is_new && heartbeat.epoch < start_millis)
}

/// Whether some gateway has accepted the sender's incarnation, which then has the cluster time and may hold flows.
pub(crate) fn is_survivor(heartbeat: &Heartbeat) -> bool {
    // `flow_count` includes pending connects. An established flow has a backup, or is of a service.
    let has_established_flow = heartbeat.flow_count > 0
        && (!heartbeat.key_usages.is_empty()
            || heartbeat.offers.iter().any(|offer| offer.flow_count > 0));
    // Only an endpoint in lease gets a copy of the configuration.
    let has_copy = (heartbeat.config.as_ref()).is_some_and(|own| own.version.generation > 0);
    heartbeat.precedence.is_leased
        || heartbeat.precedence.settled_epoch.is_some()
        || has_established_flow
        || has_copy
}

/// The result of [`HeartbeatRules::verify`].
pub(crate) enum Verification {
    /// The heartbeat gets this verdict, and shows no round trip.
    Decided(Verdict),
    /// The nonce is this gateway's, but too old for a lease. The verdict is a challenge.
    Expired {
        issued_at: Instant,
    },
    /// The credential is revoked, and the nonce shows that the heartbeat's version is recent.
    Revoked,
    Valid(LeaseTerms),
}

/// The lease that a valid nonce earns, if its sender holds the identifier.
pub(crate) struct LeaseTerms {
    pub issued_at: Instant,
    period: Duration,
    lease_end: Instant,
    leased_since: Instant,
    is_registered: bool,
    /// The heartbeats that are missing before this one.
    lost_count: usize,
}

/// What [`HeartbeatRules::admit`] leaves to its caller, besides the verdict.
#[derive(Default)]
pub(crate) struct AdmissionEffects {
    /// An unsolicited answer for the registered process that the sender conflicts with.
    pub holder_ack: Option<(Receiver, Verdict)>,
    /// Whether the registry now has the sender.
    pub is_stored: bool,
}

/// The state that one heartbeat may change.
pub(super) struct HeartbeatRules<'a> {
    pub context: &'a Context<'a>,
    pub registry: &'a mut Registry,
    pub cluster_clock: &'a mut ClusterClock,
    pub nonces: &'a NonceIssuer,
    pub pacer: &'a mut HeartbeatPacer,
    pub evictions: &'a EvictionLog,
    pub service_protocols: &'a BTreeMap<ServiceId, pumice_wire::Protocol>,
    pub service_bytes: &'a mut ServiceBytes,
    pub counters: &'a mut Counters,
    pub effects: AdmissionEffects,
}

impl HeartbeatRules<'_> {
    fn report_sender(&mut self, kind: DirectoryEventKind, sender: &HeartbeatSender<'_>) {
        self.registry.events.push(DirectoryEvent {
            kind,
            endpoint_id: sender.heartbeat.claims.endpoint_id,
            incarnation: sender.incarnation,
            address: sender.address,
        });
    }

    /// Follows [`Verification::Revoked`], once no later generation can have lifted the revocation.
    pub fn record_revocation(&mut self, sender: &HeartbeatSender<'_>) {
        self.report_sender(DirectoryEventKind::Revoked, sender);
        let endpoint_id = sender.heartbeat.claims.endpoint_id;
        record_revoked_host(self.context, self.registry, endpoint_id, sender.incarnation);
    }

    /// During the discovery, a new process causes no jump. An unregistered predecessor would follow it before its
    /// successor is heard, and so outrank that one.
    fn record_cluster_time(&mut self, heartbeat: &Heartbeat, is_discovering: bool) {
        let (now, clock) = (self.context.now, &mut *self.cluster_clock);
        let reported_millis = heartbeat.get_cluster_time_millis();
        let event = match is_discovering && !is_survivor(heartbeat) {
            true => clock.defer_jump(now, reported_millis),
            false => clock.advance_to(now, reported_millis),
        };
        let deferred_event = (!is_discovering).then(|| clock.apply_deferred_jump(now));
        for event in event.into_iter().chain(deferred_event.flatten()) {
            self.counters.count_event(event);
        }
        if is_survivor(heartbeat) {
            clock.record_survivor();
        }
    }

    /// Applies the rules that precede the check of the sender's configuration.
    pub fn verify(&mut self, sender: &HeartbeatSender<'_>, is_discovering: bool) -> Verification {
        let now = self.context.now;
        let (heartbeat, endpoint_id) = (sender.heartbeat, sender.heartbeat.claims.endpoint_id);
        let is_revoked = (self.context.policy).is_credential_revoked(&sender.credential);
        if !is_revoked {
            self.record_cluster_time(heartbeat, is_discovering);
        }
        let own_entry = (self.registry.entries.get(&endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() == sender.incarnation);
        // A replayed goodbye is still true, so it needs no nonce. It counts only from the registered
        // address, since a cloned VM has the same incarnation.
        if heartbeat.is_goodbye
            && !is_revoked
            && own_entry.is_some_and(|entry| entry.endpoint.address == sender.address)
        {
            return Verification::Decided(self.accept_goodbye(sender));
        }
        // When the period shrinks, the endpoint still follows the one that it was last told.
        let period = (own_entry.map(|entry| entry.report.period))
            .unwrap_or_default()
            .max(self.context.leases.heartbeat_period);
        let issued_at = sender.report.proven_at;
        let credit_millis = heartbeat.nonce_credit_millis.min(MAX_NONCE_CREDIT_MILLIS);
        let lease_start = now.min(issued_at + Duration::from_millis(credit_millis.into()));
        let lease_end = lease_start + period * LEASE_PERIOD_COUNT;
        if heartbeat.nonce != self.nonces.create_nonce(issued_at, &sender.get_receiver()) {
            return Verification::Decided(Verdict::Challenge);
        }
        let is_registered = own_entry.is_some();
        if let Some(entry) = own_entry {
            let is_repeated = issued_at <= entry.report.proven_at
                || entry.report.count_missing_heartbeats(&sender.report) > 0;
            let is_overdue = now - issued_at > period * 5 / 4 || entry.get_overdue_at() <= now;
            // A registration repeats heartbeats within milliseconds, and after a restart all endpoints register at once.
            let is_registering = now - entry.leased_since < self.context.config.heartbeat_period;
            self.pacer
                .record_heartbeat(match entry.is_leased(now) && now < lease_end {
                    false => Timeliness::Lapsed,
                    true if is_repeated && !is_registering || is_overdue => Timeliness::Late,
                    true => Timeliness::OnTime,
                });
        }
        if lease_end <= now {
            if let Some(entry) = self.registry.entries.get_mut(&endpoint_id) {
                entry.has_stale_heartbeat |= is_registered;
            }
            return Verification::Expired { issued_at };
        }
        if is_revoked {
            return Verification::Revoked;
        }
        // A lapsed lease means an outage of the endpoint rather than a lossy path.
        let lost_count = (own_entry.filter(|entry| entry.endpoint.is_leased(now)))
            .map_or(0, |entry| {
                entry.report.count_missing_heartbeats(&sender.report)
            });
        let leased_since = own_entry
            .filter(|entry| {
                entry.endpoint.is_leased(now) && entry.endpoint.address == sender.address
            })
            .map_or(now, |entry| entry.leased_since);
        Verification::Valid(LeaseTerms {
            issued_at,
            period,
            lease_end,
            leased_since,
            is_registered,
            lost_count,
        })
    }

    /// Applies a verified heartbeat. There is no verdict while the registered process is challenged
    /// or the cluster time is provisional.
    pub fn admit(
        &mut self,
        sender: &HeartbeatSender<'_>,
        terms: LeaseTerms,
    ) -> Result<Option<Verdict>, DropReason> {
        let LeaseTerms {
            issued_at,
            period,
            lease_end,
            leased_since,
            is_registered,
            lost_count,
        } = terms;
        let (now, heartbeat) = (self.context.now, sender.heartbeat);
        let endpoint_id = heartbeat.claims.endpoint_id;
        let mut verdict = self.claim_identifier(now, sender);
        if verdict == Some(Verdict::Accepted)
            && heartbeat.epoch
                < self
                    .evictions
                    .get_min_epoch(heartbeat, self.cluster_clock.read_millis(now))
        {
            if self.registry.known_ids.len() < self.context.config.max_endpoint_count {
                (self.registry).add_former_incarnations(endpoint_id, &[sender.incarnation]);
            }
            verdict = Some(Verdict::Fenced);
        }
        if verdict == Some(Verdict::Fenced) {
            self.report_sender(DirectoryEventKind::Fenced, sender);
        }
        if verdict != Some(Verdict::Accepted) {
            return Ok(verdict);
        }
        if !self.claim_inner_addresses(now, sender) {
            return Ok(Some(Verdict::Fenced));
        }
        if !is_registered {
            self.register_sender(now, sender)?;
        }
        self.store_sender(sender);
        self.registry.assign_address(endpoint_id);
        if let Some(entry) = self.registry.entries.get_mut(&endpoint_id) {
            entry.leased_since = leased_since;
        }
        self.counters.add_events(Event::HeartbeatLost, lost_count);
        self.registry.assign_inner_addresses(&heartbeat.claims);
        self.effects.is_stored = true;
        let Some(entry) =
            (self.registry.entries.get_mut(&endpoint_id)).filter(|_| !heartbeat.is_goodbye)
        else {
            return Ok(Some(self.accept_goodbye(sender)));
        };
        // `overdue_at` excludes the lease's credit. After it the backend keeps its flows, but placement
        // prefers other backends.
        let uncredited_end = issued_at + period * LEASE_PERIOD_COUNT;
        entry.renew_lease(lease_end, uncredited_end.min(now + period * 3 / 2));
        (entry.endpoint.clock_offset_millis)
            .store(self.cluster_clock.get_offset_millis(now), Ordering::Relaxed);
        self.registry.changed_ids.push(endpoint_id);
        let verdict = match entry.must_raise_takeover_count() {
            true => Verdict::RaiseCounter,
            false => Verdict::Accepted,
        };
        Ok(Some(verdict))
    }

    fn accept_goodbye(&mut self, sender: &HeartbeatSender<'_>) -> Verdict {
        let is_new = (self.registry).mark_departed(sender.heartbeat.claims.endpoint_id);
        self.counters.add_events(Event::Goodbye, is_new.into());
        Verdict::Accepted
    }

    /// Settles whether the sender, whose nonce is valid, holds its identifier at its address.
    fn claim_identifier(&mut self, now: Instant, sender: &HeartbeatSender<'_>) -> Option<Verdict> {
        let endpoint_id = sender.heartbeat.claims.endpoint_id;
        let is_departed = (self.registry.directory.get(endpoint_id))
            .is_some_and(|own| own.is_departed && own.get_incarnation() == sender.incarnation);
        if is_departed || !self.claim_address(now, sender) {
            return Some(Verdict::Fenced);
        }
        let entry = self.registry.entries.get(&endpoint_id);
        if let Some(own) = entry.filter(|own| own.endpoint.get_incarnation() == sender.incarnation)
        {
            return match own.endpoint.address == sender.address {
                true => Some(Verdict::Accepted),
                false => self.evaluate_move(now, sender),
            };
        }
        if self.cluster_clock.is_provisional(now) {
            self.registry.deferred_at = Some(now);
            return None;
        }
        // A verdict would raise the sender's epoch and then fix it, above the one that gateways have recorded.
        if self.cluster_clock.has_jumped_since(sender.report.proven_at) {
            return Some(Verdict::Challenge);
        }
        if (compute_missing_epoch(
            now,
            self.registry,
            self.cluster_clock,
            self.nonces,
            sender.heartbeat,
            sender.incarnation,
        ))
        .is_some()
        {
            return Some(Verdict::RaiseCounter);
        }
        let Some(other) = entry else {
            return Some(Verdict::Accepted);
        };
        let is_successor = sender.get_incarnation_order() > other.endpoint.get_order();
        let is_leased = other.endpoint.is_leased(now);
        // A goodbye ends the lease early, but must not hand the identifier back to a process that is being fenced.
        let is_recent = now - other.report.proven_at < other.report.period * LEASE_PERIOD_COUNT;
        if !is_successor && (is_leased || is_recent) {
            return Some(Verdict::Fenced);
        }
        // An earlier nonce may be in a late heartbeat of a dead process.
        let min_issue_time = match is_leased {
            true => other.report.first_proven_at,
            false => other.report.proven_at,
        };
        if sender.report.proven_at < min_issue_time {
            return Some(Verdict::Challenge);
        }
        (is_successor || self.confirm_silence(now, endpoint_id, Duration::ZERO))
            .then_some(Verdict::Accepted)
    }

    /// Whether the registered process of `endpoint_id` has departed, or has left several challenges on a
    /// sender's behalf unanswered. Otherwise this sends the next one. A lapsed lease is not enough, because this gateway
    /// may have been paused or cut off.
    ///
    /// The registered process's answers may be as late as the sender's, which took `round_trip`. So the
    /// first challenge waits for several of those, but not beyond the lease.
    fn confirm_silence(
        &mut self,
        now: Instant,
        endpoint_id: EndpointId,
        round_trip: Duration,
    ) -> bool {
        let entry = self.registry.entries.get_mut(&endpoint_id);
        let Some(entry) = entry.filter(|entry| !entry.endpoint.is_departed) else {
            return true;
        };
        if now < entry.conflict_challenge_deadline {
            return false;
        }
        if entry.conflict_challenge_count >= CONFLICT_CHALLENGE_COUNT {
            return true;
        }
        entry.conflict_challenge_count += 1;
        entry.conflict_challenge_deadline = now + CONFLICT_CHALLENGE_TIMEOUT;
        if entry.conflict_challenge_count == 1 {
            let answer_deadline = now + round_trip * CONFLICT_CHALLENGE_COUNT.into();
            let lease_end = entry.endpoint.lease_end.load();
            entry.conflict_challenge_deadline = entry
                .conflict_challenge_deadline
                .max(answer_deadline.min(lease_end));
        }
        let receiver = Receiver::for_endpoint(&entry.endpoint);
        self.effects.holder_ack = Some((receiver, Verdict::Challenge));
        false
    }

    /// Judges a heartbeat of the registered incarnation from another address than the registered one.
    /// The process may have moved, the heartbeat may precede a move, or a VM may have been cloned.
    fn evaluate_move(&mut self, now: Instant, sender: &HeartbeatSender<'_>) -> Option<Verdict> {
        let heartbeat = sender.heartbeat;
        let endpoint_id = heartbeat.claims.endpoint_id;
        let entry = self.registry.entries.get_mut(&endpoint_id)?;
        let is_leased = entry.endpoint.is_leased(now);
        let moved_at_millis = heartbeat.precedence.moved_at_millis;
        let time_since_move =
            Duration::from_millis(heartbeat.uptime_millis.saturating_sub(moved_at_millis));
        let has_outlived_move = is_leased && now - entry.report.proven_at < time_since_move;
        // A copy that took over behind a partition has the higher `takeover_count`, but has replaced nothing.
        // Other gateways compare only the counts, so the original must raise its own. One without a
        // `socket_identity` is of a release that would not, and both would be fenced.
        if has_outlived_move
            && now - entry.leased_since > time_since_move + (now - sender.report.proven_at)
            && sender.report.takeover_count > entry.report.takeover_count
            && entry.report.socket_identity != 0
        {
            entry.required_takeover_count = sender.report.takeover_count.saturating_add(1);
            let original = Receiver::for_endpoint(&entry.endpoint);
            self.effects.holder_ack = Some((original, Verdict::RaiseCounter));
            return Some(Verdict::Fenced);
        }
        let outranks_entry = (sender.get_order()).outranks_copy(&entry.get_order(now));
        if (outranks_entry || !is_leased) && sender.report.proven_at <= entry.report.proven_at {
            return Some(Verdict::Challenge);
        }
        if outranks_entry {
            return Some(Verdict::Accepted);
        }
        if has_outlived_move {
            return Some(Verdict::Fenced);
        }
        let round_trip = now - sender.report.proven_at;
        (self.confirm_silence(now, endpoint_id, round_trip)).then_some(Verdict::Accepted)
    }

    /// Settles who holds the sender's inner addresses. Returns whether that is the sender.
    fn claim_inner_addresses(&mut self, now: Instant, sender: &HeartbeatSender<'_>) -> bool {
        let holders = (self.registry).iter_inner_address_holders(now, &sender.heartbeat.claims);
        let holders = Vec::from_iter(holders.map(|entry| entry.get_order(now)));
        let winner =
            (holders.iter()).find(|holder| holder.keeps_inner_address_from(&sender.get_order()));
        match winner {
            Some(winner) => self.report_sender(
                DirectoryEventKind::InnerAddressInUse(winner.endpoint_id),
                sender,
            ),
            None => {
                for holder in &holders {
                    self.registry.end_lease(holder.endpoint_id, Instant::ZERO);
                }
            }
        }
        winner.is_none()
    }

    /// Prepares the registry for an incarnation that it does not have.
    fn register_sender(
        &mut self,
        now: Instant,
        sender: &HeartbeatSender<'_>,
    ) -> Result<(), DropReason> {
        let endpoint_id = sender.heartbeat.claims.endpoint_id;
        if let Some(old) = self.registry.entries.get(&endpoint_id) {
            if sender.get_incarnation_order() > old.endpoint.get_order() {
                let incarnation = old.endpoint.get_incarnation();
                (self.registry).add_former_incarnations(endpoint_id, &[incarnation]);
            }
        } else if !self
            .registry
            .reserve_entry(now, self.context.config.max_endpoint_count)
        {
            return Err(DropReason::DirectoryFull);
        }
        (self.registry).remove_former_incarnation(endpoint_id, sender.incarnation);
        self.counters.count_event(Event::EndpointRegistered);
        self.report_sender(DirectoryEventKind::Registered, sender);
        Ok(())
    }

    /// Settles who holds the sender's address: the incarnation with the later nonce. Returns
    /// whether that is the sender.
    fn claim_address(&mut self, now: Instant, sender: &HeartbeatSender<'_>) -> bool {
        let endpoint_id = sender.heartbeat.claims.endpoint_id;
        let holder = (self.registry.directory.find_by_address(sender.address))
            .filter(|holder| {
                (holder.get_id(), holder.get_incarnation()) != (endpoint_id, sender.incarnation)
            })
            .and_then(|holder| self.registry.entries.get(&holder.get_id()));
        let Some(holder) = holder else { return true };
        if holder.report.proven_at > sender.report.proven_at {
            return false;
        }
        // A NAT may have given the address to the sender, or a TUN agent may be restarting. Only a
        // process that has bound the holder's own socket address proves that the holder has ended.
        let holder_id = holder.endpoint.get_id();
        let is_new = match holder.report.socket_identity == sender.report.socket_identity {
            true => self.registry.mark_departed(holder_id),
            false => self.registry.end_lease(holder_id, now),
        };
        self.counters
            .add_events(Event::AddressTakeover, is_new.into());
        true
    }

    /// Writes an accepted heartbeat to the registry. Only a change reaches the snapshot.
    fn store_sender(&mut self, sender: &HeartbeatSender<'_>) {
        let (heartbeat, endpoint_id) = (sender.heartbeat, sender.heartbeat.claims.endpoint_id);
        let mut report = sender.report.clone();
        let mut endpoint = Endpoint::new(
            sender.credential.clone(),
            sender.incarnation,
            heartbeat.epoch,
            sender.address,
        );
        // The release that added the frame also added this field, which is never 0.
        endpoint.zone = heartbeat.zone;
        endpoint.reads_service_tags = heartbeat.reads_service_tags;
        let (mut is_changed, mut old_offers) = (true, &[][..]);
        if let Some(entry) = self.registry.entries.get_mut(&endpoint_id)
            && entry.endpoint.get_incarnation() == sender.incarnation
        {
            let old = &entry.endpoint;
            (entry.challenge_count, entry.conflict_challenge_count) = (0, 0);
            entry.late_check_count = 0;
            (entry.has_stale_heartbeat, entry.is_lapse_confirmed) = (false, false);
            report.confirmed_period =
                report
                    .period
                    .min(match report.proven_at >= entry.report.arrived_at {
                        true => entry.report.period,
                        false => entry.report.confirmed_period,
                    });
            entry.report.period = report.period;
            if old.address == sender.address {
                if report.is_earlier_than(&entry.report) {
                    return;
                }
                report.proven_at = report.proven_at.max(entry.report.proven_at);
            }
            if report.takeover_count == entry.report.takeover_count {
                report.partial_reports = std::mem::take(&mut entry.report.partial_reports);
            }
            old_offers = &entry.report.offers;
            report.first_proven_at = entry.report.first_proven_at;
            report.min_start_millis = report.min_start_millis.max(entry.report.min_start_millis);
            report.takeover_count = report.takeover_count.max(entry.report.takeover_count);
            endpoint.epoch = endpoint.epoch.max(old.epoch);
            is_changed = (old.epoch, old.address, &old.credential)
                != (endpoint.epoch, endpoint.address, &endpoint.credential)
                || old.zone != endpoint.zone
                || old.reads_service_tags != endpoint.reads_service_tags;
        }
        if let Some(config) = &report.config {
            report.partial_reports.add_report(config);
        }
        let protocols = self.service_protocols;
        let mut is_service_reported = false;
        for (old, new) in iter_offer_changes(old_offers, &report.offers) {
            match (old, new) {
                (None, Some(new)) => {
                    is_service_reported |= !protocols.contains_key(&new.service_id)
                        || report.has_wrong_protocol(new, protocols)
                }
                (Some(old), Some(new))
                    if protocols.contains_key(&new.service_id)
                        && heartbeat.claims.allows_service(new.service_id) =>
                {
                    self.service_bytes.add_increase(old, new);
                }
                _ => {}
            }
        }
        let mut offers = report.offers.clone();
        offers.retain(|offer| !report.has_wrong_protocol(offer, protocols));
        match self.registry.entries.get_mut(&endpoint_id) {
            Some(entry) if !is_changed => entry.report = report,
            _ => self.registry.insert(endpoint, report),
        }
        self.registry.set_offers(endpoint_id, &offers);
        if is_service_reported {
            self.report_sender(DirectoryEventKind::UnknownService, sender);
        }
    }
}
