//! Exchanges key reports with the other gateways: the evidence for the phases of a rotation.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, Suffix, encode};
use pumice_wire::{Instant, KeyReport, MAX_REPORTED_KEYS};

use super::LEASE_PERIOD_COUNT;
use super::context::Context;
use super::endpoint_directory::{Entry, Registry};
use super::membership::{MAX_REPORT_COUNT, Visibility};

use crate::policy::Policy;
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

/// Builds this gateway's key report, and compares it with the peers'.
pub(super) struct KeyCoordinator {
    process_id: u64,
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

impl KeyCoordinator {
    pub fn new(now: Instant, process_id: u64) -> Self {
        Self {
            process_id,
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

    /// The reports of this gateway and of the other members.
    pub fn collect_reports(
        &self,
        now: Instant,
        own_report: KeyReport,
        peer_addresses: impl Iterator<Item = SocketAddr>,
    ) -> ClusterKeyReports {
        let mut cluster = ClusterKeyReports {
            reports: vec![own_report],
            silent_gateways: Vec::new(),
        };
        for address in peer_addresses {
            match self.received.get(&address) {
                Some(received) if now < received.expires_at => {
                    cluster.reports.push(received.report.clone());
                }
                _ => cluster.silent_gateways.push(address),
            }
        }
        cluster.reports.sort_by_key(|report| report.data_address);
        cluster
    }

    /// `saved_fingerprint` is that of the secret that has signed the configuration on this gateway's disk.
    pub fn build_report(
        &self,
        context: &Context<'_>,
        registry: &Registry,
        saved_fingerprint: u64,
    ) -> KeyReport {
        let now = context.now;
        let keys = &context.policy.settings.keys;
        let (_, sealing_key_id) = keys.get_keys_in_use();
        let current_key = Vec::from_iter(context.policy.sealer.iter_key_names())[0];
        // Every backup sealed before `last_disagreement_at` has reached its holder by `settled_at`.
        let settled_at = self.last_disagreement_at + context.leases.get_lease_duration();
        let mut report = KeyReport {
            data_address: context.config.data_address,
            process_id: self.process_id,
            uptime_millis: (now - self.start_time).as_millis() as u64,
            sealing_key_id,
            keys: (keys.iter_fingerprints().rev().take(MAX_REPORTED_KEYS)).collect(),
            secrets: (context
                .policy
                .secrets
                .iter()
                .map(|secret| secret.fingerprint))
            .collect(),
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
                (self.coverage_start - self.start_time).as_millis() as u64
            ),
        };
        // A gateway without the previous secret could not continue from a copy that it has signed.
        let previous_fingerprint = keys.get_previous_secret().map(Secret::get_fingerprint);
        let count_old_copy = |fingerprint| u64::from(Some(fingerprint) == previous_fingerprint);
        report.old_backup_count = count_old_copy(saved_fingerprint);
        let mut silences = Vec::from_iter((report.old_backup_count > 0).then_some(0));
        for entry in registry.entries.iter_present() {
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
            report.leased_count += u32::from(entry.is_leased(now));
            report.reported_count += u32::from(has_reported);
            report.unreported_count += u32::from(!has_reported);
            for (is_listed, ids) in [
                (!has_reported, &mut report.unreported_ids),
                (has_old_credential, &mut report.old_credential_ids),
            ] {
                if is_listed && !ids.is_full() {
                    ids.push(entry.endpoint.get_id());
                }
            }
            if !has_reported || has_old_credential || old_backup_count > 0 {
                silences.push(entry.get_silence(now).as_millis() as u64);
            }
        }
        report.min_silence_millis = silences.into_iter().min().unwrap_or(0);
        report
    }

    /// Makes a result of [`Self::build_report`] the report that peers are sent.
    pub fn set_own_report(
        &mut self,
        context: &Context<'_>,
        registry: &Registry,
        report: &KeyReport,
    ) {
        self.may_see_old_backups = may_have_old_backups(report);
        self.encoded_report = encode(report);
        let standby_secret = &context.policy.settings.keys.standby_secret;
        self.has_missed_activation = matches!(standby_secret, Some(StandbySecret::Next(_)))
            && (registry.entries.iter_present())
                .filter(|entry| entry.is_leased(context.now))
                .all(|entry| entry.report.secret_fingerprint != report.secrets[0]);
    }

    /// Returns whether `has_peer_with_old_key` has changed.
    pub fn handle_report(
        &mut self,
        context: &Context<'_>,
        visibility: &Visibility,
        mut body: &[u8],
    ) -> Result<bool, DropReason> {
        let now = context.now;
        let report = KeyReport::read(&mut body)?;
        let Some(expires_at) = (self.record_arrival(now, &report))
            .map(|arrived_at| arrived_at + context.leases.get_lease_duration())
            .filter(|&expires_at| now < expires_at)
        else {
            return Ok(false);
        };
        if report.get_keys_in_use() != Some(context.policy.settings.keys.get_keys_in_use()) {
            self.last_disagreement_at = now;
        }
        let (address, received) = (report.data_address, &self.received);
        let has_capacity = received.len() < MAX_REPORT_COUNT || received.contains_key(&address);
        if !has_capacity || address == context.config.data_address {
            return Ok(false);
        }
        let is_successor = (received.get(&address)).is_some_and(|old| {
            old.has_more_endpoints && old.report.process_id != report.process_id
        });
        if is_successor {
            self.coverage_start = now;
        }
        let received = ReceivedReport {
            has_more_endpoints: has_more_endpoints(&report, visibility),
            report,
            expires_at,
        };
        self.received.insert(address, received);
        Ok(self.compare_peer_keys(context.policy))
    }

    /// Updates `has_peer_with_old_key`, and returns whether it has changed. A dead peer's last report never
    /// learns that the old backups are gone, so this gateway's own report must leave that open too.
    pub fn compare_peer_keys(&mut self, policy: &Policy) -> bool {
        let own_keys = &policy.settings.keys.numbered_keys;
        let has_other_key = |report: &KeyReport| {
            (report.secrets.iter()).any(|&secret| policy.find_secret(secret).is_none())
                || (report.keys.iter()).any(|key| !own_keys.contains_key(&key.key_id))
        };
        let has_peer_with_old_key = self.may_see_old_backups
            && (self.received.values().map(|received| &received.report))
                .any(|report| may_have_old_backups(report) && has_other_key(report));
        std::mem::replace(&mut self.has_peer_with_old_key, has_peer_with_old_key)
            != has_peer_with_old_key
    }

    /// Drops the reports that are older than a lease. Returns whether `has_peer_with_old_key` has changed.
    pub fn expire_reports(
        &mut self,
        context: &Context<'_>,
        visibility: &Visibility,
        is_partitioned: bool,
    ) -> bool {
        let (now, mut has_coverage_gap) = (context.now, is_partitioned);
        self.received.retain(|_, received| {
            // This gateway's counts lag by one pass, so a new endpoint may reach the peer's first.
            if received.expires_at - now
                > context.leases.heartbeat_period * (LEASE_PERIOD_COUNT - 1)
            {
                received.has_more_endpoints &= has_more_endpoints(&received.report, visibility);
            }
            has_coverage_gap |= received.expires_at <= now && received.has_more_endpoints;
            now < received.expires_at
        });
        if has_coverage_gap {
            self.coverage_start = now;
        }
        self.latest_uptimes
            .retain(|_, latest| now - latest.arrived_at < MAX_REPORT_DELAY);
        self.compare_peer_keys(context.policy)
    }
}

/// Checks that `new_keys` keeps each key and secret that the flows of the endpoints in `registry` need.
pub(super) fn check_keys_in_use(
    context: &Context<'_>,
    registry: &Registry,
    new_keys: &ClusterKeys,
) -> Result<(), KeyInUse> {
    let old_keys = &context.policy.settings.keys;
    if new_keys.hash_secret != old_keys.hash_secret {
        return Ok(());
    }
    // The file from just before the retirement has that secret only as its previous one, and may be restored.
    let active_key = new_keys.cluster_secret.derive_backup_secret();
    if (old_keys.reset_only_keys.iter()).any(|(_, key)| *key == active_key) {
        return Err(KeyInUse::RetiredSecret);
    }
    let live_entries = registry.entries.iter_present().filter(|entry| {
        let max_silence = new_keys.dead_endpoint_silence.unwrap_or(Duration::MAX);
        entry.get_silence(context.now) < max_silence
    });
    let dropped_secrets =
        (old_keys.iter_secrets()).filter(|&old| new_keys.iter_secrets().all(|new| new != old));
    let fingerprints = Vec::from_iter(dropped_secrets.map(Secret::get_fingerprint));
    let is_expelled = |entry: &&Entry| fingerprints.contains(&entry.report.secret_fingerprint);
    if let Some(entry) = live_entries.clone().find(is_expelled) {
        return Err(KeyInUse::Credential(entry.endpoint.get_id()));
    }
    let kept_keys = Vec::from_iter(new_keys.iter_opening_keys());
    let dropped_names = (old_keys
        .iter_opening_keys()
        .zip(context.policy.sealer.iter_key_names()))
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

#[cfg(test)]
mod tests {
    use pumice_wire::EndpointId;

    use super::*;
    use crate::Settings;
    use crate::controller::fixture::{Fixture, create_instant};

    fn encode_report(peer: &Fixture, endpoint_ids: &[u8], now_millis: u64) -> Vec<u8> {
        let registry = peer.create_registry(endpoint_ids, now_millis);
        let coordinator = KeyCoordinator::new(Instant::ZERO, 2);
        encode(&coordinator.build_report(&peer.create_context(now_millis), &registry, 0))
    }

    #[test]
    fn duplicate_report_does_not_extend_its_expiry() {
        let (own, peer) = (Fixture::new(1), Fixture::new(2));
        let mut coordinator = KeyCoordinator::new(Instant::ZERO, 1);
        let body = encode_report(&peer, &[], 1000);
        for now_millis in [1000, 3000] {
            let context = own.create_context(now_millis);
            coordinator
                .handle_report(&context, &Visibility::default(), &body)
                .unwrap();
        }
        let list_silent_gateways = |now_millis| {
            let context = own.create_context(now_millis);
            let report = coordinator.build_report(&context, &Registry::default(), 0);
            let addresses = [peer.config.data_address].into_iter();
            coordinator
                .collect_reports(context.now, report, addresses)
                .silent_gateways
        };
        assert_eq!(list_silent_gateways(3999), []);
        assert_eq!(list_silent_gateways(4000), [peer.config.data_address]);
    }

    #[test]
    fn peer_with_unknown_secret_counts_until_its_report_expires() {
        let own = Fixture::new(1);
        let peer = Fixture::with_settings(2, Settings::new(ClusterKeys::from_seed([2; 32])));
        let (mut coordinator, visibility) =
            (KeyCoordinator::new(Instant::ZERO, 1), Visibility::default());
        let body = encode_report(&peer, &[], 1000);
        assert_eq!(
            coordinator.handle_report(&own.create_context(1000), &visibility, &body),
            Ok(true)
        );
        assert!(!coordinator.expire_reports(&own.create_context(3999), &visibility, false));
        assert!(coordinator.has_peer_with_old_key);
        assert!(coordinator.expire_reports(&own.create_context(4000), &visibility, false));
        assert!(!coordinator.has_peer_with_old_key);
    }

    #[test]
    fn coverage_restarts_only_after_losing_a_peer_with_more_endpoints() {
        for (endpoint_ids, expected_millis) in [(&[][..], 0), (&[7], 4000)] {
            let (own, visibility) = (Fixture::new(1), Visibility::default());
            let mut coordinator = KeyCoordinator::new(Instant::ZERO, 1);
            let body = encode_report(&Fixture::new(2), endpoint_ids, 1000);
            coordinator
                .handle_report(&own.create_context(1000), &visibility, &body)
                .unwrap();
            coordinator.expire_reports(&own.create_context(4000), &visibility, false);
            assert_eq!(coordinator.coverage_start, create_instant(expected_millis));
        }
    }

    #[test]
    fn secret_of_a_registered_endpoint_cannot_be_dropped() {
        let own = Fixture::new(1);
        let new_keys = ClusterKeys {
            cluster_secret: Secret([9; 32]),
            ..own.policy.settings.keys.clone()
        };
        let check_keys = |endpoint_ids| {
            check_keys_in_use(
                &own.create_context(0),
                &own.create_registry(endpoint_ids, 0),
                &new_keys,
            )
        };
        assert_eq!(check_keys(&[]), Ok(()));
        assert_eq!(check_keys(&[7]), Err(KeyInUse::Credential(EndpointId(7))));
    }

    #[test]
    fn retired_secret_cannot_become_the_cluster_secret_again() {
        let mut own = Fixture::new(1);
        let mut settings = own.policy.settings.clone();
        settings.keys.add_secret(|| Secret([9; 32]));
        let added_keys = settings.keys.clone();
        settings.keys.activate_secret();
        let activated_keys = settings.keys.clone();
        settings.keys.retire_outdated_keys();
        own.policy =
            crate::policy::Policy::new(&crate::config::ConfigStore::new(settings, 0).unwrap());
        let check_keys =
            |keys| check_keys_in_use(&own.create_context(0), &own.create_registry(&[], 0), keys);
        assert_eq!(check_keys(&added_keys), Err(KeyInUse::RetiredSecret));
        assert_eq!(check_keys(&activated_keys), Ok(()));
    }
}
