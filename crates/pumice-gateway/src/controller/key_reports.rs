//! Exchanges key reports with the other gateways: the evidence for a rotation, and for a conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, Suffix, encode};
use pumice_wire::{Instant, KeyFingerprint, KeyId, KeyReport, KeySummary, MAX_REPORTED_KEYS};

use super::key_conflict::{KeyArbiter, KeyConflict, KeySet, PeerKeys};
use super::peers::MAX_REPORT_COUNT;
use super::visibility::Visibility;
use super::{Controller, LEASE_PERIOD_COUNT};
use crate::sealer::FALLBACK_KEY_ID;
use crate::snapshot::KeyAgreement;
use crate::{ClusterKeyReports, ClusterKeys, DropReason, KeyInUse, Secret};

/// TCP's maximum segment lifetime (RFC 9293, 3.4.2), after which no copy of a report arrives.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(120);

/// The highest uptime that a process has reported, and when it first did.
#[derive(Clone, Copy)]
struct LatestUptime {
    uptime_millis: u64,
    arrived_at: Instant,
}

struct ReceivedReport {
    report: KeyReport,
    peer: PeerKeys,
    expires_at: Instant,
    /// Whether it counts more endpoints than this gateway had at about that time.
    has_more_endpoints: bool,
}

fn has_more_endpoints(report: &KeyReport, visibility: &Visibility) -> bool {
    let known_count = report
        .reported_count
        .saturating_add(report.unreported_count);
    visibility.is_outnumbered(report.leased_count, known_count)
}

fn may_have_old_backups(report: &KeyReport) -> bool {
    !report.is_settled || report.old_backup_count > 0
}

impl ReceivedReport {
    /// The ids under which the peer may open a backup that `own_keys` cannot. A retired key counts only
    /// if this gateway too `may_see_old_backups`, because a dead peer's last report never learns better.
    fn iter_foreign_key_ids(
        &self,
        own_keys: &KeySet,
        may_see_old_backups: bool,
    ) -> impl Iterator<Item = KeyId> {
        let report = &self.report;
        let has_old_backups = may_see_old_backups && may_have_old_backups(report);
        let is_foreign = move |key: &&KeyFingerprint| match own_keys.find_key(key.key_id) {
            Some(own_key) => own_key != **key && report.is_confirmed,
            None => key.key_id >= report.sealing_key_id || has_old_backups,
        };
        report.keys.iter().filter(is_foreign).map(|key| key.key_id)
    }
}

pub(super) struct KeyReports {
    start_time: Instant,
    /// The last time at which some gateway may have sealed with another key than this one does.
    last_disagreement_at: Instant,
    /// The last time at which another gateway may have had an endpoint that this one never heard.
    coverage_start: Instant,
    /// Whether nothing but its own file shows that the gateway's sealing key is the cluster's. It then seals
    /// with the fallback key, is no witness, and tells endpoints of no key.
    is_unverified: bool,
    /// For each of this gateway's keys, the latest peer that reported sealing with it, and until when
    /// heartbeats may lack those backups.
    peer_sealers: BTreeMap<KeyId, (SocketAddr, Instant)>,
    /// The latest report of each peer, by data address.
    received: BTreeMap<SocketAddr, ReceivedReport>,
    /// By process id. It outlasts `received`, so that a late copy does not revive a dead peer's keys.
    latest_uptimes: BTreeMap<u64, LatestUptime>,
    /// This gateway's report, which goes with each `PeerStatus`. So a gateway with a wrong key
    /// learns of that before it has caught up.
    pub encoded_report: Vec<u8>,
    /// Whether that report leaves open that an endpoint has a backup under an older key.
    may_see_old_backups: bool,
    pub arbiter: KeyArbiter,
    pub agreement: KeyAgreement,
}

/// `keys` has been validated.
fn create_key_set(keys: &ClusterKeys) -> KeySet {
    KeySet::new(keys.iter_fingerprints().collect(), keys.sealing_key_id)
        .expect("valid settings contain their sealing key")
}

impl KeyReports {
    pub fn new(now: Instant, keys: &ClusterKeys, expects_peers: bool) -> Self {
        Self {
            coverage_start: now,
            is_unverified: expects_peers,
            peer_sealers: BTreeMap::new(),
            start_time: now,
            last_disagreement_at: now,
            received: BTreeMap::new(),
            latest_uptimes: BTreeMap::new(),
            encoded_report: Vec::new(),
            may_see_old_backups: true,
            arbiter: KeyArbiter::new(now, create_key_set(keys)),
            agreement: KeyAgreement::Shared {
                sealing_key_id: match expects_peers {
                    true => FALLBACK_KEY_ID,
                    false => keys.sealing_key_id,
                },
                foreign_key_ids: BTreeSet::new(),
            },
        }
    }

    /// Returns when `report` first arrived, or `None` if its process has sent a later one.
    fn record_arrival(&mut self, now: Instant, report: &KeyReport) -> Option<Instant> {
        let uptimes = &mut self.latest_uptimes;
        match uptimes.get(&report.process_id) {
            Some(latest) if report.uptime_millis <= latest.uptime_millis => {
                return (report.uptime_millis == latest.uptime_millis).then_some(latest.arrived_at);
            }
            None if uptimes.len() >= MAX_REPORT_COUNT => return Some(now),
            _ => {}
        }
        let latest = LatestUptime {
            uptime_millis: report.uptime_millis,
            arrived_at: now,
        };
        uptimes.insert(report.process_id, latest);
        Some(now)
    }

    pub fn get_longest_peer_uptime(&self) -> Duration {
        let uptimes = self.received.values().map(|peer| peer.report.uptime_millis);
        Duration::from_millis(uptimes.max().unwrap_or(0))
    }

    /// What endpoints learn. The summary of the fallback key conflicts with no keys.
    pub fn get_announced_summary(&self) -> KeySummary {
        match self.is_unverified {
            true => KeySummary {
                oldest_key_id: FALLBACK_KEY_ID,
                sealing_key: KeyFingerprint {
                    key_id: FALLBACK_KEY_ID,
                    fingerprint: 0,
                },
            },
            false => self.arbiter.keys.summary,
        }
    }

    fn get_sealing_key_id(&self) -> KeyId {
        self.arbiter.keys.summary.sealing_key.key_id
    }
}

impl Controller {
    /// The keys of a registered endpoint, for a forwarder outside the workers.
    pub fn find_credential(
        &self,
        endpoint_id: pumice_wire::EndpointId,
    ) -> Option<&pumice_wire::Credential> {
        Some(&self.registry.directory.get(endpoint_id)?.credential)
    }

    /// The reports of this gateway and of the other members.
    pub fn get_key_reports(&self, now: Instant) -> ClusterKeyReports {
        let mut cluster = ClusterKeyReports {
            reports: vec![self.build_key_report(now)],
            silent_gateways: Vec::new(),
            fallback_gateway: (self.get_sealing_key_id() == Some(FALLBACK_KEY_ID))
                .then_some(self.config.data_address),
        };
        for peer in self.peers.iter() {
            match self.key_reports.received.get(&peer.data_address) {
                Some(received) if now < received.expires_at => {
                    cluster.reports.push(received.report.clone());
                }
                _ => cluster.silent_gateways.push(peer.data_address),
            }
        }
        cluster.reports.sort_by_key(|report| report.data_address);
        cluster
    }

    /// The key that seals new backups, which may not be the file's. It is absent in most key conflicts.
    pub fn get_sealing_key_id(&self) -> Option<KeyId> {
        self.key_reports.agreement.get_active_key_id()
    }

    /// Takes an operator's word that `key` is the cluster's sealing key. Returns whether it now seals.
    pub fn confirm_sealing_key(&mut self, now: Instant, key: KeyFingerprint) -> bool {
        if key != self.key_reports.arbiter.keys.summary.sealing_key {
            return false;
        }
        let was_confirmed = self.are_keys_confirmed();
        self.accept_operator_confirmation();
        self.evaluate_keys(now, was_confirmed);
        self.get_sealing_key_id() == Some(key.key_id)
    }

    /// An operator who rotates the keys of a gateway without peers vouches for the file. During the
    /// catch-up, the gateway may just not have heard its peers and endpoints yet.
    fn accept_operator_confirmation(&mut self) {
        self.key_reports.is_unverified &= self.get_key_conflict().is_some()
            || self.catch_up.is_waiting()
            || !self.key_reports.received.is_empty();
    }

    /// How this gateway's keys differ from the cluster's. It then seals with none of them, and is not ready.
    pub fn get_key_conflict(&self) -> Option<KeyConflict> {
        self.key_reports.arbiter.conflict
    }

    /// Checks that `new_keys` keeps each key and secret that flows need. A stale or hand-edited file
    /// does not. Whatever replaces a wrong file passes.
    pub fn check_keys_in_use(&self, now: Instant, new_keys: &ClusterKeys) -> Result<(), KeyInUse> {
        let old_keys = &self.policy.settings.keys;
        if self.has_wrong_key_file() || new_keys.hash_secret != old_keys.hash_secret {
            return Ok(());
        }
        let live_entries = self.registry.entries.values().filter(|entry| {
            let max_silence = new_keys.dead_endpoint_silence.unwrap_or(Duration::MAX);
            !entry.endpoint.is_departed && entry.get_silence(now) < max_silence
        });
        let sealing_key_id = self.key_reports.get_sealing_key_id();
        for (&key_id, key) in &old_keys.sealing_keys {
            let backup_count = (live_entries
                .clone()
                .flat_map(|entry| &entry.report.key_usages))
            .filter(|usage| usage.key_id == key_id)
            .map(|usage| u64::from(usage.backup_count))
            .sum();
            match backup_count {
                _ if new_keys.sealing_keys.get(&key_id) == Some(key) => {}
                1.. => return Err(KeyInUse::Backups(key_id, backup_count)),
                0 if [old_keys.sealing_key_id.max(sealing_key_id), sealing_key_id]
                    .contains(&key_id) =>
                {
                    return Err(KeyInUse::Sealing(key_id));
                }
                0 => match self.key_reports.peer_sealers.get(&key_id) {
                    Some(&(address, end)) if now < end => {
                        return Err(KeyInUse::PeerSealing(key_id, address));
                    }
                    _ => {}
                },
            }
        }
        let dropped_secrets =
            (old_keys.iter_secrets()).filter(|&old| new_keys.iter_secrets().all(|new| new != old));
        let fingerprints = Vec::from_iter(dropped_secrets.map(Secret::get_fingerprint));
        (live_entries.clone())
            .find(|entry| fingerprints.contains(&entry.report.secret_fingerprint))
            .map_or(Ok(()), |entry| {
                Err(KeyInUse::Credential(entry.endpoint.get_id()))
            })
    }

    /// Differs for each start of this gateway.
    pub(super) fn get_process_id(&self) -> u64 {
        self.seed_hasher.hash(&self.config.data_address)
    }

    fn are_keys_confirmed(&self) -> bool {
        self.get_key_conflict().is_none()
            && !self.catch_up.is_waiting()
            && !self.key_reports.is_unverified
    }

    fn build_key_report(&self, now: Instant) -> KeyReport {
        let keys = &self.policy.settings.keys;
        let sealing_key_id = self.key_reports.get_sealing_key_id();
        // Every backup sealed before `last_disagreement_at` has reached its holder by `settled_at`.
        let settled_at = self.key_reports.last_disagreement_at + self.get_lease_duration();
        let mut report = KeyReport {
            data_address: self.config.data_address,
            process_id: self.get_process_id(),
            uptime_millis: (now - self.key_reports.start_time).as_millis() as u64,
            sealing_key_id,
            keys: (keys.iter_fingerprints().rev().take(MAX_REPORTED_KEYS)).collect(),
            secrets: (self.policy.secrets.iter().map(|secret| secret.fingerprint)).collect(),
            is_confirmed: self.are_keys_confirmed(),
            is_settled: settled_at <= now,
            old_backup_count: 0,
            reported_count: 0,
            unreported_count: 0,
            unreported_ids: Default::default(),
            old_credential_ids: Default::default(),
            leased_count: 0,
            min_silence_millis: 0,
            coverage_start_millis: Suffix(
                (self.key_reports.coverage_start - self.key_reports.start_time).as_millis() as u64,
            ),
        };
        let mut silences = Vec::new();
        for (&endpoint_id, entry) in &self.registry.entries {
            if entry.endpoint.is_departed {
                continue;
            }
            let old_backup_count: u64 = (entry.report.key_usages.iter())
                .filter(|usage| usage.key_id < sealing_key_id)
                .map(|usage| u64::from(usage.backup_count))
                .sum();
            // The heartbeat was sent after its nonce was issued, however long it was delayed.
            let has_reported = settled_at <= entry.report.proven_at;
            let has_old_credential = entry.report.secret_fingerprint != report.secrets[0];
            report.old_backup_count += old_backup_count;
            report.leased_count += u32::from(entry.endpoint.is_leased(now));
            report.reported_count += u32::from(has_reported);
            report.unreported_count += u32::from(!has_reported);
            for (is_listed, ids) in [
                (!has_reported, &mut report.unreported_ids),
                (has_old_credential, &mut report.old_credential_ids),
            ] {
                if is_listed && !ids.is_full() {
                    ids.push(endpoint_id);
                }
            }
            if !has_reported || has_old_credential || old_backup_count > 0 {
                silences.push(entry.get_silence(now).as_millis() as u64);
            }
        }
        report.min_silence_millis = silences.into_iter().min().unwrap_or(0);
        report
    }

    pub(super) fn refresh_key_report(&mut self, now: Instant) {
        let report = self.build_key_report(now);
        self.key_reports.may_see_old_backups = may_have_old_backups(&report);
        self.key_reports.encoded_report = encode(&report);
    }

    pub(super) fn handle_key_report(
        &mut self,
        now: Instant,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let report = KeyReport::read(&mut body)?;
        let Some(expires_at) = (self.key_reports.record_arrival(now, &report))
            .map(|arrived_at| arrived_at + self.get_lease_duration())
            .filter(|&expires_at| now < expires_at)
        else {
            return Ok(());
        };
        if report.sealing_key_id != self.key_reports.get_sealing_key_id() {
            self.key_reports.last_disagreement_at = now;
        }
        let keys = KeySet::new(report.keys.to_vec(), report.sealing_key_id)
            .ok_or(DropReason::Malformed)?;
        let (address, received) = (report.data_address, &self.key_reports.received);
        let has_capacity = received.len() < MAX_REPORT_COUNT || received.contains_key(&address);
        if !has_capacity || address == self.config.data_address {
            return Ok(());
        }
        let is_successor = (received.get(&address)).is_some_and(|old| {
            old.has_more_endpoints && old.report.process_id != report.process_id
        });
        if is_successor {
            self.key_reports.coverage_start = now;
        }
        let own_key = self
            .key_reports
            .arbiter
            .keys
            .find_key(report.sealing_key_id);
        if report.is_confirmed && own_key == Some(keys.summary.sealing_key) {
            (self.key_reports.peer_sealers).insert(report.sealing_key_id, (address, expires_at));
        }
        let is_changed = received.get(&address).is_none_or(|old| {
            let (old, new) = (&old.report, &report);
            (&old.keys, old.sealing_key_id, old.is_confirmed)
                != (&new.keys, new.sealing_key_id, new.is_confirmed)
        });
        // A report is up to a period old, so the addresses order two starts closer than a lease.
        let own_uptime = now - self.key_reports.start_time;
        let peer_uptime = Duration::from_millis(report.uptime_millis);
        let is_older = match own_uptime.abs_diff(peer_uptime) < self.get_lease_duration() {
            true => address < self.config.data_address,
            false => peer_uptime > own_uptime,
        };
        let received = ReceivedReport {
            peer: PeerKeys {
                keys,
                is_confirmed: report.is_confirmed,
                is_older,
            },
            has_more_endpoints: has_more_endpoints(&report, &self.visibility),
            report,
            expires_at,
        };
        self.key_reports.received.insert(address, received);
        // Only the timer ends a conflict. Each change of state sends reports, so gateways with
        // different key files could otherwise toggle each other once per round trip.
        if is_changed && self.get_key_conflict().is_none() {
            self.check_keys(now);
        }
        Ok(())
    }

    /// Compares this gateway's keys with those of its witnesses, and updates its state.
    pub(super) fn check_keys(&mut self, now: Instant) {
        self.evaluate_keys(now, self.are_keys_confirmed());
    }

    /// Like [`Self::check_keys`], for changed keys. A gateway that was in conflict has no vote on them.
    pub(super) fn check_reloaded_keys(&mut self, now: Instant) {
        let was_confirmed = self.are_keys_confirmed();
        self.accept_operator_confirmation();
        (self.key_reports.arbiter).replace_keys(now, create_key_set(&self.policy.settings.keys));
        self.evaluate_keys(now, was_confirmed);
    }

    fn evaluate_keys(&mut self, now: Instant, was_confirmed: bool) {
        let mut has_coverage_gap = self.is_partitioned(now);
        let reports = &mut self.key_reports;
        reports.received.retain(|_, received| {
            // This gateway's counts lag by one pass, so a new endpoint may reach the peer's first.
            if received.expires_at - now > self.heartbeat_period * (LEASE_PERIOD_COUNT - 1) {
                received.has_more_endpoints &=
                    has_more_endpoints(&received.report, &self.visibility);
            }
            has_coverage_gap |= received.expires_at <= now && received.has_more_endpoints;
            now < received.expires_at
        });
        if has_coverage_gap {
            reports.coverage_start = now;
        }
        (reports.latest_uptimes).retain(|_, latest| now - latest.arrived_at < MAX_REPORT_DELAY);
        let peers = Vec::from_iter(reports.received.values().map(|received| &received.peer));
        let endpoints = (self.registry.entries.values())
            .filter(|entry| entry.endpoint.is_leased(now))
            .filter_map(|entry| entry.report.cluster_keys);
        (reports.arbiter).update(now, was_confirmed, &peers, endpoints.clone());
        let sealing_key = reports.arbiter.keys.summary.sealing_key;
        reports.is_unverified = reports.is_unverified
            && (peers.iter()).all(|peer| !peer.keys.fingerprints.contains(&sealing_key))
            && { endpoints }.all(|summary| summary.sealing_key != sealing_key);
        // Only what an endpoint has reported since the start of its lease counts against peers. Later
        // it may have learned the keys of a single ready gateway with a wrong file.
        let votes = Vec::from_iter(
            (self.registry.entries.values_mut())
                .filter(|entry| entry.endpoint.is_leased(now))
                .map(|entry| {
                    let conflict = entry.report.cluster_keys.and_then(|summary| {
                        (reports.arbiter.keys)
                            .find_missed_rotation(summary, &entry.report.key_usages)
                    });
                    if conflict.is_none() {
                        entry.keys_accepted_at = Some(now);
                    }
                    conflict.filter(|_| entry.keys_accepted_at < Some(entry.leased_since))
                }),
        );
        reports.arbiter.apply_endpoint_veto(now, votes.into_iter());
        let agreement = match reports.arbiter.conflict {
            Some(conflict) => {
                let keys = &self.policy.settings.keys;
                let is_retired = matches!(conflict, KeyConflict::Retired(_));
                KeyAgreement::Conflict {
                    // New flows need a cluster secret that is still in use. An inside endpoint's lease
                    // proves that only if this gateway has no `standby_secret`.
                    has_fallback: is_retired && keys.standby_secret.is_none(),
                    is_retired,
                    unshared_key_id: match conflict {
                        KeyConflict::Different(id) => (id <= keys.sealing_key_id).then_some(id),
                        _ => None,
                    },
                }
            }
            None => KeyAgreement::Shared {
                sealing_key_id: reports.get_announced_summary().sealing_key.key_id,
                foreign_key_ids: (reports.received.values())
                    .flat_map(|received| {
                        received.iter_foreign_key_ids(
                            &reports.arbiter.keys,
                            reports.may_see_old_backups,
                        )
                    })
                    .collect(),
            },
        };
        if agreement.get_sealing_key_id() != reports.agreement.get_sealing_key_id() {
            (reports.last_disagreement_at, self.next_status_at) = (now, now);
        }
        self.is_snapshot_stale |= agreement != reports.agreement;
        reports.agreement = agreement;
        self.update_state(now);
    }
}
