//! Combines the gateways' reports into the cluster's list of problems.

use super::cluster_status::{ClusterStatus, GatewayEntry};
use crate::config::SharedSettings;
use crate::reports::{Problem, ProblemKind, ReportStore};

/// Sorted by severity, with one entry for each kind and subject.
pub(super) fn find_problems(cluster: &ClusterStatus, reports: &ReportStore) -> Vec<Problem> {
    let mut problems = find_differing_settings(cluster, reports);
    for entry in &cluster.gateways {
        if entry.is_silent() {
            let detail = format!("it has sent no report for {:.0} s", entry.summary_age_s);
            problems.push(Problem::new(
                ProblemKind::SilentGateway,
                entry.info.data_address,
                detail,
            ));
        }
        problems.extend(
            entry
                .summary
                .iter()
                .flat_map(|summary| summary.problems.clone()),
        );
    }
    let idle_services =
        (cluster.services.iter()).filter(|service| service.active_backend_count == 0);
    problems.extend(idle_services.map(|service| {
        Problem::new(
            ProblemKind::NoBackend,
            &service.name,
            "the service has no active backend",
        )
    }));
    let mut misnamed = (cluster.endpoints.iter()).filter(|entry| entry.has_unknown_service);
    if let Some(first) = misnamed.next() {
        problems.push(Problem::new(
            ProblemKind::UnknownService,
            first.endpoint_id,
            format!(
                "it and {} other endpoints offer a service that is not in `services`",
                misnamed.count()
            ),
        ));
    }
    problems.sort_by_cached_key(|problem| (problem.kind, problem.subject.clone()));
    problems.dedup_by(|left, right| left.kind == right.kind && left.subject == right.subject);
    problems
}

fn find_differing_settings(cluster: &ClusterStatus, reports: &ReportStore) -> Vec<Problem> {
    let find_settings =
        |entry: &GatewayEntry| reports.settings.get(&entry.summary.as_ref()?.settings_hash);
    let owners = Vec::from_iter(cluster.gateways.iter().filter_map(|entry| {
        Some((
            entry.info.data_address.to_string(),
            find_settings(entry)?.as_ref(),
        ))
    }));
    let keys =
        (SharedSettings::describe_differences(&owners).into_iter()).map(|(key, detail)| Problem {
            sides: Vec::from_iter(
                (SharedSettings::group_owners(key, &owners).into_iter()).map(|(_, names)| names),
            ),
            ..Problem::new(ProblemKind::SettingsDiffer, key, detail)
        });
    let unknown = (cluster.iter_differing_gateways())
        .filter(|entry| find_settings(entry).is_none())
        .map(|entry| {
            let detail = "its settings have another hash, and have not arrived yet";
            let address = entry.info.data_address;
            Problem {
                sides: vec![vec![address.to_string()]],
                ..Problem::new(ProblemKind::SettingsDiffer, address, detail)
            }
        });
    keys.chain(unknown).collect()
}
