//! The directory rules: nonces, leases, incarnations, counters, goodbyes and address takeover.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    Credential, Datagram, EndpointId, Heartbeat, Incarnation, Instant, MAX_NONCE_CREDIT_MILLIS,
    Verdict,
};

use super::acks::Receiver;
use super::registry::Report;
use super::succession::Contender;
use super::{Controller, DirectoryEvent, DirectoryEventKind, LEASE_PERIOD_COUNT};
use crate::backup_counts::BackupCounts;
use crate::directory::{Endpoint, create_signer};
use crate::keys::derive_credential;
use crate::{DropReason, Event};

/// A process that would lose to the registered one takes its place after this many challenges to that
/// one have had no answer. An answer shows that the claimant is a clone or a predecessor.
const CONTEST_CHALLENGE_COUNT: u8 = 4;
/// Each challenge waits this long. Otherwise duplicates, or the heartbeats that queued up during a
/// pause of the gateway, would use up all challenges before any answer could arrive.
const CONTEST_CHALLENGE_TIMEOUT: Duration = Duration::from_millis(40);

/// An authenticated heartbeat and where it came from.
struct Claimant<'a> {
    heartbeat: &'a Heartbeat,
    credential: &'a Credential,
    incarnation: Incarnation,
    address: SocketAddr,
    report: Report,
}

impl Claimant<'_> {
    fn get_receiver(&self) -> Receiver {
        Receiver {
            address: self.address,
            signer: create_signer(self.credential, self.incarnation),
            secret_fingerprint: self.report.secret_fingerprint,
            is_successor: false,
        }
    }

    fn get_contender(&self) -> Contender {
        Contender {
            endpoint_id: self.heartbeat.claims.endpoint_id,
            address: self.address,
            counter: self.heartbeat.counter,
            start_bounds: self.report.start_bounds.clone(),
            precedence: self.report.precedence,
            is_uptime_reliable: self.report.uncontested_millis != 0,
        }
    }
}

impl Controller {
    pub(super) fn handle_heartbeat(
        &mut self,
        now: Instant,
        address: SocketAddr,
        datagram: &Datagram<'_>,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let heartbeat = Heartbeat::read(&mut body)?;
        let endpoint_id = heartbeat.claims.endpoint_id;
        let trailer = (datagram.trailer)
            .filter(|trailer| trailer.endpoint_id == endpoint_id && endpoint_id.is_inside())
            .ok_or(DropReason::Unauthenticated)?;
        let (credential, secret_fingerprint) = (self
            .authenticate_heartbeat(&heartbeat, address, datagram))
        .ok_or(DropReason::Unauthenticated)?;
        match datagram.iter_frames().nth(1) {
            Some(Ok(pumice_wire::Frame::PlanBackup { digest, backup })) => {
                return self.handle_plan_backup(now, &heartbeat.claims, digest, backup);
            }
            Some(Ok(pumice_wire::Frame::RoutedFlows {
                first_ip,
                next_ip,
                backups,
            })) => {
                let receiver = Receiver {
                    address,
                    signer: create_signer(&credential, trailer.incarnation),
                    secret_fingerprint,
                    is_successor: false,
                };
                let route = self.get_ack_route(&receiver);
                return self.handle_routed_flows(&route, endpoint_id, (first_ip, next_ip), backups);
            }
            _ => {}
        }
        // The heartbeat was sent between the nonce's issue and now, and its uptime is rounded down.
        let issued_at = Instant::from_micros(
            (heartbeat.nonce.issued_micros).wrapping_sub(self.config.wall_clock_offset_micros),
        );
        let uptime_micros = i128::from(heartbeat.uptime_millis) * 1000;
        let get_start = |instant: Instant| i128::from(instant.as_micros()) - uptime_micros;
        let mut precedence = heartbeat.precedence;
        // A former incarnation that was suspended before it got a `rank` must not be ordered as a new
        // process, so it gets one here.
        if (self.registry.directory.get_former_incarnations(endpoint_id))
            .contains(&trailer.incarnation)
        {
            precedence.rank.get_or_insert(heartbeat.counter);
        }
        let mut claimant = Claimant {
            heartbeat: &heartbeat,
            credential: &credential,
            incarnation: trailer.incarnation,
            address,
            report: Report {
                proven_at: issued_at,
                arrived_at: now,
                start_bounds: get_start(issued_at) - 1000..=get_start(now),
                uptime_millis: heartbeat.uptime_millis,
                sequence: heartbeat.sequence,
                period: self.heartbeat_period,
                secret_fingerprint,
                precedence,
                socket_identity: heartbeat.socket_identity,
                answering_gateway_count: heartbeat.answering_gateway_count,
                max_leased_count: heartbeat.max_leased_count,
                plain_addresses: pumice_wire::PlainAddresses::from_heartbeat(&heartbeat),
                uncontested_millis: heartbeat.uncontested_millis,
                flow_count: heartbeat.flow_count,
                offers: heartbeat.offers.to_vec(),
                backup_counts: BackupCounts::from_heartbeat(&heartbeat),
                thresholds: heartbeat.thresholds.to_vec(),
            },
        };
        // A delayed heartbeat gives such wide `start_bounds` that the incarnations would be ordered by
        // their counters, so the predecessor's stored bounds narrow them.
        if let Some((incarnation, start_bounds)) =
            (self.registry.entries.get(&endpoint_id)).and_then(|entry| entry.predecessor.as_ref())
            && *incarnation == claimant.incarnation
        {
            claimant.report.narrow_start_bounds(start_bounds);
        }
        if let Some(verdict) = self.evaluate_heartbeat(now, &claimant)? {
            let is_successor = verdict == Verdict::RaiseCounter
                && self
                    .registry
                    .entries
                    .get(&endpoint_id)
                    .is_some_and(|rival| {
                        rival.endpoint.get_incarnation() != claimant.incarnation
                            && (claimant.get_contender()).is_successor_of(&rival.get_contender(now))
                    });
            let receiver = Receiver {
                is_successor,
                ..claimant.get_receiver()
            };
            self.send_ack(now, &receiver, verdict, Some(&heartbeat));
        }
        Ok(())
    }

    /// The credential that has signed `datagram`, and the fingerprint of the secret that issued it.
    fn authenticate_heartbeat(
        &self,
        heartbeat: &Heartbeat,
        source: SocketAddr,
        datagram: &Datagram<'_>,
    ) -> Option<(Credential, u64)> {
        let (claims, member) = (&heartbeat.claims, heartbeat.member);
        let entry = self
            .registry
            .entries
            .get(&claims.endpoint_id)
            .filter(|entry| {
                let (known, known_ip) = (&entry.endpoint.credential, entry.endpoint.address.ip());
                (&known.claims, known.member, known_ip) == (claims, member, source.ip())
            });
        self.policy.secrets.iter().find_map(|accepted| {
            let credential = match entry {
                Some(entry) if entry.report.secret_fingerprint == accepted.fingerprint => {
                    entry.endpoint.credential.clone()
                }
                _ => derive_credential(&accepted.secret, claims.clone(), member, source.ip()),
            };
            (credential.endpoint_key.verify(datagram)).then_some((credential, accepted.fingerprint))
        })
    }

    fn report_claimant(&mut self, kind: DirectoryEventKind, claimant: &Claimant<'_>) {
        self.registry.events.push(DirectoryEvent {
            kind,
            endpoint_id: claimant.heartbeat.claims.endpoint_id,
            incarnation: claimant.incarnation,
            address: claimant.address,
        });
    }

    /// Applies a heartbeat. There is no verdict while the registered process is challenged.
    fn evaluate_heartbeat(
        &mut self,
        now: Instant,
        claimant: &Claimant<'_>,
    ) -> Result<Option<Verdict>, DropReason> {
        let (heartbeat, endpoint_id) = (claimant.heartbeat, claimant.heartbeat.claims.endpoint_id);
        if self.policy.is_credential_revoked(claimant.credential) {
            self.report_claimant(DirectoryEventKind::Revoked, claimant);
            self.record_revoked_host(endpoint_id, claimant.incarnation);
            return Ok(Some(Verdict::Revoked));
        }
        let own_entry = (self.registry.entries.get(&endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() == claimant.incarnation);
        // A replayed goodbye is still true, so it needs no nonce. It counts only from the registered
        // address, since a cloned VM has the same incarnation.
        if heartbeat.is_goodbye
            && own_entry.is_some_and(|entry| entry.endpoint.address == claimant.address)
        {
            return Ok(Some(self.accept_goodbye(claimant)));
        }
        // When the period shrinks, the endpoint still follows the one that it was last told.
        let period = (own_entry.map(|entry| entry.report.period))
            .unwrap_or_default()
            .max(self.heartbeat_period);
        let issued_at = claimant.report.proven_at;
        let credit_millis = heartbeat.nonce_credit_millis.min(MAX_NONCE_CREDIT_MILLIS);
        let lease_start = now.min(issued_at + Duration::from_millis(credit_millis.into()));
        let lease_end = lease_start + period * LEASE_PERIOD_COUNT;
        if heartbeat.nonce != self.create_nonce(issued_at, &claimant.get_receiver()) {
            return Ok(Some(Verdict::Challenge));
        }
        self.visibility.record_round_trip(now, issued_at);
        let is_registered = own_entry.is_some();
        if lease_end <= now {
            if let Some(entry) = self.registry.entries.get_mut(&endpoint_id) {
                entry.has_stale_heartbeat |= is_registered;
            }
            return Ok(Some(Verdict::Challenge));
        }
        // A lapsed lease means an outage of the endpoint rather than a lossy path.
        let lost_count = (own_entry.filter(|entry| entry.endpoint.is_leased(now)))
            .map_or(0, |entry| {
                entry.report.count_missing_heartbeats(&claimant.report)
            });
        let leased_since = own_entry
            .filter(|entry| {
                entry.endpoint.is_leased(now) && entry.endpoint.address == claimant.address
            })
            .map_or(now, |entry| entry.leased_since);
        let verdict = self.claim_identifier(now, claimant);
        if verdict == Some(Verdict::Fenced) {
            self.report_claimant(DirectoryEventKind::Fenced, claimant);
        }
        if verdict != Some(Verdict::Accepted) {
            return Ok(verdict);
        }
        if !self.claim_inner_addresses(now, claimant) {
            return Ok(Some(Verdict::Fenced));
        }
        if !is_registered {
            self.register_claimant(now, claimant)?;
        }
        self.store_claimant(claimant);
        self.registry.assign_address(endpoint_id);
        if let Some(entry) = self.registry.entries.get_mut(&endpoint_id) {
            entry.leased_since = leased_since;
        }
        self.publish_uncontested_time(now, endpoint_id);
        self.counters.add_events(Event::HeartbeatLost, lost_count);
        self.registry.assign_inner_addresses(&heartbeat.claims);
        self.catch_up.record_registration(now, endpoint_id);
        let Some(endpoint) =
            (self.registry.directory.get(endpoint_id)).filter(|_| !heartbeat.is_goodbye)
        else {
            return Ok(Some(self.accept_goodbye(claimant)));
        };
        endpoint.lease_end.advance(lease_end);
        self.registry.changed_ids.push(endpoint_id);
        // `overdue_at` excludes the lease's credit. After it the backend keeps its flows, but placement
        // prefers other backends.
        let uncredited_end = issued_at + period * LEASE_PERIOD_COUNT;
        (endpoint.overdue_at).advance(uncredited_end.min(now + period * 3 / 2));
        let verdict = match must_raise_counter(endpoint) {
            true => Verdict::RaiseCounter,
            false => Verdict::Accepted,
        };
        Ok(Some(verdict))
    }

    /// Records that the flows of a revoked `incarnation` have ended. The settings name only the group of a
    /// group's host, so a gateway that never served it has no other evidence for a reset.
    pub(super) fn record_revoked_host(
        &mut self,
        endpoint_id: EndpointId,
        incarnation: Incarnation,
    ) {
        if !self.policy.is_revoked(endpoint_id)
            && self.registry.known_ids.len() < self.config.max_endpoint_count
        {
            self.registry
                .add_former_incarnations(endpoint_id, &[incarnation]);
        }
    }

    fn accept_goodbye(&mut self, claimant: &Claimant<'_>) -> Verdict {
        let is_new = (self.registry).mark_departed(claimant.heartbeat.claims.endpoint_id);
        self.counters.add_events(Event::Goodbye, is_new.into());
        Verdict::Accepted
    }

    /// Settles whether the claimant, whose nonce is valid, holds its identifier at its address.
    fn claim_identifier(&mut self, now: Instant, claimant: &Claimant<'_>) -> Option<Verdict> {
        let endpoint_id = claimant.heartbeat.claims.endpoint_id;
        let is_departed = (self.registry.directory.get(endpoint_id))
            .is_some_and(|own| own.is_departed && own.get_incarnation() == claimant.incarnation);
        if is_departed || !self.claim_address(now, claimant) {
            return Some(Verdict::Fenced);
        }
        let Some(rival) = self.registry.entries.get(&endpoint_id) else {
            return Some(Verdict::Accepted);
        };
        let is_leased = rival.endpoint.is_leased(now);
        if rival.endpoint.get_incarnation() == claimant.incarnation {
            return match rival.endpoint.address == claimant.address {
                true => Some(Verdict::Accepted),
                false => self.evaluate_move(now, claimant),
            };
        }
        let is_counter_low = claimant.heartbeat.counter <= rival.endpoint.counter;
        let (own, other) = (claimant.get_contender(), rival.get_contender(now));
        if !own.is_successor_of(&other) {
            if is_leased {
                return Some(Verdict::Fenced);
            }
            if !self.confirm_silence(now, endpoint_id, Duration::ZERO) {
                return None;
            }
        } else if is_leased
            && !own.is_proven_successor_of(&other)
            && !self.may_order_by_counters(now, claimant)
        {
            return Some(Verdict::Challenge);
        }
        Some(match is_counter_low {
            true => Verdict::RaiseCounter,
            false => Verdict::Accepted,
        })
    }

    /// Whether counters may decide against the registered process. A gateway that heard only the older
    /// process may have raised its counter, so both first get one lease to narrow their `start_bounds`
    /// by answering challenges. A claim that follows a lease without any starts that time again.
    fn may_order_by_counters(&mut self, now: Instant, claimant: &Claimant<'_>) -> bool {
        let endpoint_id = claimant.heartbeat.claims.endpoint_id;
        let lease = self.heartbeat_period * LEASE_PERIOD_COUNT;
        let Some(entry) = self.registry.entries.get_mut(&endpoint_id) else {
            return true;
        };
        let first_claimed_at = (entry.counter_claim_times.take())
            .filter(|times| now < *times.end() + lease)
            .map_or(now, |times| *times.start());
        entry.counter_claim_times = Some(first_claimed_at..=now);
        now >= first_claimed_at + lease
            || self.confirm_silence(now, endpoint_id, now - claimant.report.proven_at)
    }

    /// Whether the registered process of `endpoint_id` has departed, or has left several challenges on a
    /// claimant's behalf unanswered. Otherwise this sends the next one. A lapsed lease is not enough, because this gateway
    /// may have been paused or cut off.
    ///
    /// The registered process's answers may be as late as the claimant's, which took `round_trip`. So the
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
        if now < entry.contest_deadline {
            return false;
        }
        if entry.contest_count >= CONTEST_CHALLENGE_COUNT {
            return true;
        }
        entry.contest_count += 1;
        entry.contest_deadline = now + CONTEST_CHALLENGE_TIMEOUT;
        if entry.contest_count == 1 {
            let answer_deadline = now + round_trip * CONTEST_CHALLENGE_COUNT.into();
            let lease_end = entry.endpoint.lease_end.load();
            entry.contest_deadline = entry.contest_deadline.max(answer_deadline.min(lease_end));
        }
        let receiver = Receiver::for_endpoint(&entry.endpoint);
        self.send_ack(now, &receiver, Verdict::Challenge, None);
        false
    }

    /// Judges a heartbeat of the registered incarnation from another address than the registered one.
    /// The process may have moved, the heartbeat may precede a move, or a VM may have been cloned.
    fn evaluate_move(&mut self, now: Instant, claimant: &Claimant<'_>) -> Option<Verdict> {
        let heartbeat = claimant.heartbeat;
        let endpoint_id = heartbeat.claims.endpoint_id;
        let entry = self.registry.entries.get_mut(&endpoint_id)?;
        let is_leased = entry.endpoint.is_leased(now);
        let moved_at_millis = heartbeat.precedence.moved_at_millis;
        let time_since_move =
            Duration::from_millis(heartbeat.uptime_millis.saturating_sub(moved_at_millis));
        let has_outlived_move = is_leased && now - entry.report.proven_at < time_since_move;
        // A copy that took over behind a partition has the higher counter, but has replaced nothing. Other
        // gateways compare only counters, so the original must raise its own. One without a
        // `socket_identity` is of a release that would not, and both would be fenced.
        if has_outlived_move
            && now - entry.leased_since > time_since_move + (now - claimant.report.proven_at)
            && heartbeat.counter > entry.endpoint.counter
            && entry.report.socket_identity != 0
        {
            entry.copy_counter_limit = heartbeat.counter.saturating_add(1);
            (entry.endpoint.required_counter)
                .fetch_max(entry.copy_counter_limit, Ordering::Relaxed);
            let original = Receiver::for_endpoint(&entry.endpoint);
            self.send_ack(now, &original, Verdict::RaiseCounter, None);
            return Some(Verdict::Fenced);
        }
        let outranks_entry = (claimant.get_contender()).outranks_copy(&entry.get_contender(now));
        if (outranks_entry || !is_leased) && claimant.report.proven_at <= entry.report.proven_at {
            return Some(Verdict::Challenge);
        }
        if outranks_entry {
            return Some(Verdict::Accepted);
        }
        if has_outlived_move {
            return Some(Verdict::Fenced);
        }
        let round_trip = now - claimant.report.proven_at;
        (self.confirm_silence(now, endpoint_id, round_trip)).then_some(Verdict::Accepted)
    }

    /// Settles who holds the claimant's inner addresses. Returns whether that is the claimant.
    fn claim_inner_addresses(&mut self, now: Instant, claimant: &Claimant<'_>) -> bool {
        let holders = (self.registry).iter_inner_address_holders(now, &claimant.heartbeat.claims);
        let rivals = Vec::from_iter(holders.map(|entry| entry.get_contender(now)));
        let winner =
            (rivals.iter()).find(|rival| rival.keeps_inner_address_from(&claimant.get_contender()));
        match winner {
            Some(winner) => self.report_claimant(
                DirectoryEventKind::InnerAddressInUse(winner.endpoint_id),
                claimant,
            ),
            None => {
                for rival in &rivals {
                    self.registry.end_lease(rival.endpoint_id, Instant::ZERO);
                }
            }
        }
        winner.is_none()
    }

    /// Prepares the registry for an incarnation that it does not have.
    fn register_claimant(
        &mut self,
        now: Instant,
        claimant: &Claimant<'_>,
    ) -> Result<(), DropReason> {
        let endpoint_id = claimant.heartbeat.claims.endpoint_id;
        if let Some(old) = self.registry.entries.get(&endpoint_id) {
            if (claimant.get_contender()).is_proven_successor_of(&old.get_contender(now)) {
                let incarnation = old.endpoint.get_incarnation();
                (self.registry).add_former_incarnations(endpoint_id, &[incarnation]);
            }
        } else if !self
            .registry
            .reserve_entry(now, self.config.max_endpoint_count)
        {
            return Err(DropReason::DirectoryFull);
        }
        self.counters.count_event(Event::EndpointRegistered);
        self.report_claimant(DirectoryEventKind::Registered, claimant);
        Ok(())
    }

    /// Settles who holds the claimant's address: the incarnation with the later nonce. Returns
    /// whether that is the claimant.
    fn claim_address(&mut self, now: Instant, claimant: &Claimant<'_>) -> bool {
        let endpoint_id = claimant.heartbeat.claims.endpoint_id;
        let rival = (self.registry.directory.find_by_address(claimant.address))
            .filter(|holder| {
                (holder.get_id(), holder.get_incarnation()) != (endpoint_id, claimant.incarnation)
            })
            .and_then(|holder| self.registry.entries.get(&holder.get_id()));
        let Some(rival) = rival else { return true };
        if rival.report.proven_at > claimant.report.proven_at {
            return false;
        }
        // A NAT may have given the address to the claimant, or a TUN agent may be restarting. Only a
        // process that has bound the rival's own socket address proves that the rival has ended.
        let rival_id = rival.endpoint.get_id();
        let is_new = match rival.report.socket_identity == claimant.report.socket_identity {
            true => self.registry.mark_departed(rival_id),
            false => self.registry.end_lease(rival_id, now),
        };
        self.counters
            .add_events(Event::AddressTakeover, is_new.into());
        true
    }

    /// Writes an accepted heartbeat to the registry. Only a change reaches the snapshot.
    fn store_claimant(&mut self, claimant: &Claimant<'_>) {
        let (heartbeat, endpoint_id) = (claimant.heartbeat, claimant.heartbeat.claims.endpoint_id);
        let mut report = claimant.report.clone();
        let mut endpoint = Endpoint::new(
            claimant.credential.clone(),
            claimant.incarnation,
            heartbeat.counter,
            claimant.address,
        );
        // The release that added the frame also added this field, which is never 0.
        endpoint.supports_handover = heartbeat.plan_digest != 0;
        let has_unknown_service = |report: &Report| {
            (report.offers.iter()).any(|offer| !self.service_ids.contains(&offer.service_id))
        };
        let (mut is_changed, mut is_service_reported) = (true, has_unknown_service(&report));
        if let Some(entry) = self.registry.entries.get_mut(&endpoint_id)
            && entry.endpoint.get_incarnation() == claimant.incarnation
        {
            let old = &entry.endpoint;
            (entry.challenge_count, entry.contest_count) = (0, 0);
            (entry.has_stale_heartbeat, entry.is_lapse_confirmed) = (false, false);
            entry.report.period = report.period;
            if old.address == claimant.address {
                if report.is_earlier_than(&entry.report) {
                    return;
                }
                report.proven_at = report.proven_at.max(entry.report.proven_at);
            }
            let services = &old.credential.claims.services;
            let offers = (report.offers.iter()).filter(|offer| {
                services.contains(&offer.service_id) && self.service_ids.contains(&offer.service_id)
            });
            self.service_bytes
                .add_increases(&entry.report.offers, offers);
            report.narrow_start_bounds(&entry.report.start_bounds);
            endpoint.counter = endpoint.counter.max(old.counter);
            is_changed = (old.counter, old.address, &old.credential)
                != (endpoint.counter, endpoint.address, &endpoint.credential);
            is_service_reported &= !has_unknown_service(&entry.report);
        }
        match self.registry.entries.get_mut(&endpoint_id) {
            Some(entry) if !is_changed => entry.report = report,
            _ => self.registry.insert(endpoint, report),
        }
        self.registry.set_offers(endpoint_id, &heartbeat.offers);
        if is_service_reported {
            self.report_claimant(DirectoryEventKind::UnknownService, claimant);
        }
    }
}

/// Whether a worker has seen a record of another incarnation with no lower counter.
pub(super) fn must_raise_counter(endpoint: &Endpoint) -> bool {
    endpoint.counter < endpoint.required_counter.load(Ordering::Relaxed)
}
