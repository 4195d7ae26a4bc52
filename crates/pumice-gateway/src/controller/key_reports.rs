//! Exchanges key reports with the other gateways: the evidence for the phases of a rotation.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, Suffix, encode};
use pumice_wire::{BackupKey, Instant, KeyReport, MAX_REPORTED_KEYS};

use super::peers::MAX_REPORT_COUNT;
use super::registry::Entry;
use super::visibility::Visibility;
use super::{Controller, LEASE_PERIOD_COUNT};
use crate::{ClusterKeyReports, ClusterKeys, DropReason, KeyInUse, Secret, StandbySecret};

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

pub(super) struct KeyReports {
    start_time: Instant,
    /// The last time at which some gateway used other keys than this one does.
    last_disagreement_at: Instant,
    /// The last time at which another gateway may have had an endpoint that this one never heard.
    coverage_start: Instant,
    /// The latest report of each peer, by data address.
    received: BTreeMap<SocketAddr, ReceivedReport>,
    /// By process id. It outlasts `received`, so that a late copy does not revive a dead peer's keys.
    latest_uptimes: BTreeMap<u64, LatestUptime>,
    /// This gateway's report, which goes with each `PeerStatus`.
    pub encoded_report: Vec<u8>,
    /// Whether that report leaves open that an endpoint has a backup under an outdated key.
    may_see_old_backups: bool,
    /// See [`Snapshot`](crate::snapshot::Snapshot).
    pub has_peer_with_old_key: bool,
    /// Whether every endpoint in lease has a credential from this gateway's next secret.
    pub has_missed_activation: bool,
}

impl KeyReports {
    pub fn new(now: Instant) -> Self {
        Self {
            coverage_start: now,
            start_time: now,
            last_disagreement_at: now,
            received: BTreeMap::new(),
            latest_uptimes: BTreeMap::new(),
            encoded_report: Vec::new(),
            may_see_old_backups: true,
            has_peer_with_old_key: false,
            has_missed_activation: false,
        }
    }

    pub fn record_reload(&mut self, now: Instant, old_keys: &ClusterKeys, new_keys: &ClusterKeys) {
        if old_keys.get_keys_in_use() != new_keys.get_keys_in_use() {
            (self.last_disagreement_at, self.has_missed_activation) = (now, false);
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

    /// The keys that open backups, first that of the cluster secret.
    pub fn list_backup_keys(&self) -> Vec<BackupKey> {
        self.policy.sealer.iter_key_names().collect()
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
        let dropped_secrets =
            (old_keys.iter_secrets()).filter(|&old| new_keys.iter_secrets().all(|new| new != old));
        let fingerprints = Vec::from_iter(dropped_secrets.map(Secret::get_fingerprint));
        let is_expelled = |entry: &&Entry| fingerprints.contains(&entry.report.secret_fingerprint);
        if let Some(entry) = live_entries.clone().find(is_expelled) {
            return Err(KeyInUse::Credential(entry.endpoint.get_id()));
        }
        let kept_keys = Vec::from_iter(new_keys.iter_opening_keys());
        let dropped_names = (old_keys.iter_opening_keys().zip(self.list_backup_keys()))
            .filter_map(|(key, name)| (!kept_keys.contains(&key)).then_some(name));
        let count_backups = |name| -> u64 {
            let counts = live_entries
                .clone()
                .map(|entry| &entry.report.backup_counts);
            counts.map(|counts| counts.count_possible(name)).sum()
        };
        match dropped_names.map(count_backups).sum() {
            0 => Ok(()),
            backup_count => Err(KeyInUse::Backups(backup_count)),
        }
    }

    /// Differs for each start of this gateway.
    pub(super) fn get_process_id(&self) -> u64 {
        self.seed_hasher.hash(&self.config.data_address)
    }

    fn build_key_report(&self, now: Instant) -> KeyReport {
        let keys = &self.policy.settings.keys;
        let (_, sealing_key_id) = keys.get_keys_in_use();
        let current_key = self.list_backup_keys()[0];
        // Every backup sealed before `last_disagreement_at` has reached its holder by `settled_at`.
        let settled_at = self.key_reports.last_disagreement_at + self.get_lease_duration();
        let mut report = KeyReport {
            data_address: self.config.data_address,
            process_id: self.get_process_id(),
            uptime_millis: (now - self.key_reports.start_time).as_millis() as u64,
            sealing_key_id,
            keys: (keys.iter_fingerprints().rev().take(MAX_REPORTED_KEYS)).collect(),
            secrets: (self.policy.secrets.iter().map(|secret| secret.fingerprint)).collect(),
            is_confirmed: false,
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
        // A gateway without the previous secret could not continue from a copy that it has signed.
        let previous_fingerprint = keys.get_previous_secret().map(Secret::get_fingerprint);
        let count_old_copy = |fingerprint| u64::from(Some(fingerprint) == previous_fingerprint);
        report.old_backup_count = count_old_copy(self.config_store.get_saved_fingerprint());
        let mut silences = Vec::from_iter((report.old_backup_count > 0).then_some(0));
        for (&endpoint_id, entry) in &self.registry.entries {
            if entry.endpoint.is_departed {
                continue;
            }
            let old_backup_count = entry.report.backup_counts.count_outdated(
                current_key,
                keys.get_oldest_current_id(),
                previous_fingerprint.is_some(),
            ) + (entry.report.config.as_ref())
                .map_or(0, |own| count_old_copy(own.secret_fingerprint));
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
        let standby_secret = &self.policy.settings.keys.standby_secret;
        self.key_reports.has_missed_activation =
            matches!(standby_secret, Some(StandbySecret::Next(_)))
                && (self.registry.entries.values())
                    .filter(|entry| entry.endpoint.is_leased(now))
                    .all(|entry| entry.report.secret_fingerprint != report.secrets[0]);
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
        if report.get_keys_in_use() != Some(self.policy.settings.keys.get_keys_in_use()) {
            self.key_reports.last_disagreement_at = now;
        }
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
        let received = ReceivedReport {
            has_more_endpoints: has_more_endpoints(&report, &self.visibility),
            report,
            expires_at,
        };
        self.key_reports.received.insert(address, received);
        self.compare_peer_keys();
        Ok(())
    }

    /// Updates `has_peer_with_old_key`. A dead peer's last report never learns that the old backups are
    /// gone, so this gateway's own report must leave that open too.
    pub(super) fn compare_peer_keys(&mut self) {
        let (policy, reports) = (&self.policy, &mut self.key_reports);
        let own_keys = &policy.settings.keys.numbered_keys;
        let has_other_key = |report: &KeyReport| {
            (report.secrets.iter()).any(|&secret| policy.find_secret(secret).is_none())
                || (report.keys.iter()).any(|key| !own_keys.contains_key(&key.key_id))
        };
        let has_peer_with_old_key = reports.may_see_old_backups
            && (reports.received.values().map(|received| &received.report))
                .any(|report| may_have_old_backups(report) && has_other_key(report));
        self.is_snapshot_stale |= has_peer_with_old_key != reports.has_peer_with_old_key;
        reports.has_peer_with_old_key = has_peer_with_old_key;
    }

    /// Drops the reports that are older than a lease.
    pub(super) fn expire_key_reports(&mut self, now: Instant) {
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
        self.compare_peer_keys();
    }
}
