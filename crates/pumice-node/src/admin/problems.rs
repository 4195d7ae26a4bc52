//! Combines the gateways' reports into the cluster's list of problems.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pumice_gateway::format_fingerprint;
use pumice_wire::{EndpointId, KeyReport};

use super::cluster_status::{ClusterStatus, GatewayEntry};
use crate::config::SharedSettings;
use crate::reports::{Problem, ProblemKind, ReportStore};

/// Sorted by severity, with one entry for each kind and subject.
pub(super) fn find_problems(
    cluster: &ClusterStatus,
    reports: &ReportStore,
    key_reports: &[KeyReport],
) -> Vec<Problem> {
    let mut problems = find_differing_settings(cluster, reports);
    problems.extend(find_differing_key_files(cluster, key_reports));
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
    for service in &cluster.services {
        problems.extend(find_slow_applications(cluster, &service.name));
    }
    problems.sort_by_cached_key(|problem| (problem.kind, problem.subject.clone()));
    problems.dedup_by(|left, right| left.kind == right.kind && left.subject == right.subject);
    problems
}

/// Compares each backend's upper quartile with the typical backend's maximum, so that a service
/// with both fast and slow requests rarely lists one by chance.
fn find_slow_applications(cluster: &ClusterStatus, service_name: &str) -> Vec<Problem> {
    const MIN_SLOW_MILLIS: u32 = 32;
    const SLOW_FACTOR: u32 = 4;
    let mut backends =
        Vec::from_iter(cluster.endpoints.iter().filter_map(|entry| {
            Some((entry.endpoint_id, *entry.response_millis.get(service_name)?))
        }));
    backends.sort_unstable_by_key(|&(_, [_, maximum])| Reverse(maximum));
    let typical = (backends.get(backends.len() / 2)).map_or(0, |&(_, [_, maximum])| maximum);
    backends.retain(|&(_, [quartile, _])| quartile >= MIN_SLOW_MILLIS.max(SLOW_FACTOR * typical));
    Vec::from_iter(backends.into_iter().map(|(id, [quartile, _])| {
        let detail = format!(
            "a quarter of its responses for {service_name} take {quartile} ms or more, and all of the typical backend's take under {} ms",
            (2 * typical).max(1)
        );
        Problem::for_endpoint(ProblemKind::SlowBackend, EndpointId(id), detail)
    }))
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

fn find_differing_key_files(cluster: &ClusterStatus, key_reports: &[KeyReport]) -> Option<Problem> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for report in key_reports {
        let Some(summary) = cluster.find_summary(report.data_address) else {
            continue;
        };
        let is_named = |problem: &Problem| {
            problem.kind == ProblemKind::WrongKeyFile
                && problem.subject == report.data_address.to_string()
        };
        if summary.problems.iter().any(is_named) {
            continue;
        }
        let keys = (report.keys.iter().rev()).map(|key| (key.key_id, key.fingerprint));
        let key_file = (
            Vec::from_iter(keys),
            summary.keys.sealing_key_id,
            &report.secrets,
        );
        (groups.entry(key_file).or_default()).push(report.data_address.to_string());
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, addresses)| addresses.len());
    let descriptions = groups
        .iter()
        .map(|((keys, sealing_key_id, secrets), addresses)| {
            let keys = (keys.iter())
                .map(|(id, fingerprint)| format!("{id}:{}", format_fingerprint(*fingerprint)));
            let secrets = secrets.iter().copied().map(format_fingerprint);
            let numbered_keys = match Vec::from_iter(keys).join(" ") {
                keys if keys.is_empty() => keys,
                keys => format!(", numbered keys [{keys}] and sealing_key_id {sealing_key_id}"),
            };
            format!(
                "secrets [{}]{numbered_keys} at {}",
                Vec::from_iter(secrets).join(" "),
                addresses.join(", ")
            )
        });
    let detail = Vec::from_iter(descriptions).join("; ");
    (groups.len() > 1).then(|| Problem {
        sides: groups.into_iter().map(|(_, addresses)| addresses).collect(),
        ..Problem::new(ProblemKind::SettingsDiffer, "key_file", detail)
    })
}
