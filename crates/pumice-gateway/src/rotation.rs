//! Decides whether the next phase of a key rotation is safe. `docs/operations.md` has the phases.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{EndpointId, KeyReport};

use crate::controller::LEASE_PERIOD_COUNT;
use crate::settings::DEFAULT_HEARTBEAT_PERIOD;
use crate::{ClusterKeys, Secret, compute_min_lease};

/// What one gateway knows of the keys of all members.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClusterKeyReports {
    /// The reports of the last lease, sorted by data address.
    pub reports: Vec<KeyReport>,
    /// The members without one.
    pub silent_gateways: Vec<SocketAddr>,
}

/// Shows that no endpoint is missing from every directory. A gateway keeps nothing on disk, so it
/// does not know an endpoint that has been silent since before it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndpointCoverage {
    /// The operator knows that this many inside endpoints run. If exactly as many are in lease, the
    /// others are dead. See [`ClusterKeyReports::compute_min_count_age`].
    Count(u32),
    /// No flow outlives this much silence of its endpoint, so a gateway that has run for as long,
    /// with no gap in its coverage, has seen every endpoint that matters, and one that has been silent for as long is dead.
    MaxSilence(Duration),
}

/// Why a gateway does not reload a key file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum KeyInUse {
    #[error(
        "a key is missing or changed, but {0} backups may be sealed with it; only a restart drops a key in use"
    )]
    Backups(u64),
    #[error(
        "a cluster secret is missing, but the credential of endpoint {0} is from it; only a restart drops a key in use"
    )]
    Credential(EndpointId),
    #[error("the file is outdated, since a rotation has retired its cluster secret")]
    RetiredSecret,
}

/// Why a phase is not safe yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum RotationBlocker {
    #[error("gateway {0} has not reported its keys")]
    SilentGateway(SocketAddr),
    #[error("expected {expected_count} gateways, found {found_count}")]
    MissingGateways {
        expected_count: usize,
        found_count: usize,
    },
    #[error("gateway {0} runs version 0.3, which seals with a numbered key")]
    OldRelease(SocketAddr),
    #[error("gateway {0} has not activated the keys of this file")]
    OtherActiveKeys(SocketAddr),
    #[error("gateway {0} does not have the new cluster secret")]
    MissingSecret(SocketAddr),
    #[error("some endpoints still have a credential from the previous cluster secret, such as {}", join_ids(.0))]
    OldCredentials(BTreeSet<EndpointId>),
    #[error("handshakes under an older key may still be in flight")]
    Unsettled,
    #[error(
        "{0} backups or saved copies of the cluster configuration are still sealed with an older key"
    )]
    OldBackups(u64),
    #[error("at least {count} endpoints have neither reported nor departed: {}", join_ids(.ids))]
    UnreportedEndpoints {
        count: u32,
        ids: BTreeSet<EndpointId>,
    },
    #[error("expected reports of {expected_count} endpoints, found {found_count}")]
    MissingEndpoints {
        expected_count: u32,
        found_count: u32,
    },
    #[error(
        "{reported_count} endpoints have reported, but no gateway has run long enough to know one that fell silent earlier, or that only a lost gateway heard"
    )]
    ColdGateways { reported_count: u32 },
}

impl EndpointCoverage {
    /// Whether every endpoint that blocks a retirement in `report` is dead.
    fn shows_blockers_dead(self, report: &KeyReport) -> bool {
        let silence = Duration::from_millis(report.min_silence_millis);
        !silence.is_zero()
            && match self {
                Self::Count(running_count) => report.leased_count == running_count,
                Self::MaxSilence(max_silence) => silence >= max_silence,
            }
    }
}

impl ClusterKeyReports {
    /// Why `secret` may not become the cluster secret yet. It is empty if at least `min_gateway_count`
    /// gateways are members, and all of them accept `secret`.
    pub fn find_activation_blockers(
        &self,
        secret: &Secret,
        min_gateway_count: usize,
    ) -> Vec<RotationBlocker> {
        let silent_gateways = self.silent_gateways.iter().copied();
        let mut blockers = Vec::from_iter(silent_gateways.map(RotationBlocker::SilentGateway));
        let found_count = self.reports.len() + self.silent_gateways.len();
        if found_count < min_gateway_count {
            blockers.push(RotationBlocker::MissingGateways {
                expected_count: min_gateway_count,
                found_count,
            });
        }
        let fingerprint = secret.get_fingerprint();
        for report in &self.reports {
            if report.is_confirmed {
                blockers.push(RotationBlocker::OldRelease(report.data_address));
            } else if !report.secrets.contains(&fingerprint) {
                blockers.push(RotationBlocker::MissingSecret(report.data_address));
            }
        }
        blockers
    }

    /// The shortest silence of the endpoints that would block a retirement, were they not dead.
    pub fn find_dead_endpoint_silence(&self) -> Option<Duration> {
        let silences = self.reports.iter().map(|report| report.min_silence_millis);
        silences
            .filter(|&millis| millis > 0)
            .min()
            .map(Duration::from_millis)
    }

    /// How old an [`EndpointCoverage::Count`] must be for these reports. An endpoint that died just
    /// before the count keeps its lease, and until then would be counted in place of a silent one.
    /// That holds even if no report shows a silent one, which may be missing from every directory.
    pub fn compute_min_count_age(&self) -> Duration {
        let leased_count = self.find_maximum(|report| report.leased_count);
        let lease =
            compute_min_lease(leased_count).max(DEFAULT_HEARTBEAT_PERIOD * LEASE_PERIOD_COUNT);
        // A peer's report is more than one heartbeat period old at times.
        lease * 3 / 2
    }

    /// Why the outdated keys of `keys` may not be removed yet. It is empty if no flow needs them.
    pub fn find_retirement_blockers(
        &self,
        keys: &ClusterKeys,
        min_gateway_count: usize,
        coverage: EndpointCoverage,
    ) -> Vec<RotationBlocker> {
        let mut blockers = self.find_activation_blockers(&keys.cluster_secret, min_gateway_count);
        let reports = self.reports.iter();
        let keys_in_use = Some(keys.get_keys_in_use());
        let has_secret = |report: &&KeyReport| {
            report
                .secrets
                .contains(&keys.cluster_secret.get_fingerprint())
        };
        blockers.extend(
            (reports.clone().filter(has_secret))
                .filter(|report| report.get_keys_in_use() != keys_in_use)
                .map(|report| RotationBlocker::OtherActiveKeys(report.data_address)),
        );
        // While any of these blockers remains, the backup counts refer to another key or are incomplete.
        if !blockers.is_empty() {
            return blockers;
        }
        if !reports.clone().all(|report| report.is_settled) {
            return vec![RotationBlocker::Unsettled];
        }
        let reports = reports.filter(|report| !coverage.shows_blockers_dead(report));
        // Every gateway counts the same endpoints, so the total is the maximum and not the sum.
        if let Some(count @ 1..) = reports.clone().map(|report| report.old_backup_count).max() {
            blockers.push(RotationBlocker::OldBackups(count));
        }
        let old_ids = reports
            .clone()
            .flat_map(|report| &report.old_credential_ids);
        if old_ids.clone().next().is_some() {
            blockers.push(RotationBlocker::OldCredentials(old_ids.copied().collect()));
        }
        if let Some(count @ 1..) = reports.clone().map(|report| report.unreported_count).max() {
            let ids: BTreeSet<_> = (reports.flat_map(|report| &report.unreported_ids))
                .copied()
                .collect();
            let count = count.max(ids.len() as u32);
            blockers.push(RotationBlocker::UnreportedEndpoints { count, ids });
        } else {
            blockers.extend(self.check_coverage(coverage));
        }
        blockers
    }

    fn check_coverage(&self, coverage: EndpointCoverage) -> Option<RotationBlocker> {
        let reported_count = self.find_maximum(|report| report.reported_count);
        let covered_time = Duration::from_millis(self.find_maximum(|report| {
            (report.uptime_millis).saturating_sub(report.coverage_start_millis.0)
        }));
        // A gateway whose report lacks an endpoint may since have counted that one's old backups,
        // and would refuse the reload.
        // One that has reported and then lost its lease may be dead, and is not among those that run.
        let reported_counts =
            (self.reports.iter()).map(|report| report.reported_count.min(report.leased_count));
        let found_count = reported_counts.min().unwrap_or(0);
        match coverage {
            EndpointCoverage::Count(expected_count) if found_count < expected_count => {
                Some(RotationBlocker::MissingEndpoints {
                    expected_count,
                    found_count,
                })
            }
            EndpointCoverage::MaxSilence(max_silence) if covered_time < max_silence => {
                Some(RotationBlocker::ColdGateways { reported_count })
            }
            _ => None,
        }
    }

    fn find_maximum<T: Ord + Default>(&self, get_value: impl Fn(&KeyReport) -> T) -> T {
        self.reports.iter().map(get_value).max().unwrap_or_default()
    }
}

fn join_ids(ids: &BTreeSet<EndpointId>) -> String {
    Vec::from_iter(ids.iter().map(EndpointId::to_string)).join(", ")
}
