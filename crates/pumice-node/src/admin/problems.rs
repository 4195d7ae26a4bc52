//! Combines the gateways' reports into the cluster's list of problems.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pumice_gateway::{ConfigStatus, EgressStatus, format_fingerprint};
use pumice_wire::{EndpointId, KeyReport};

use super::cluster_status::ClusterStatus;
use crate::config::{CommonSettings, NodeConfig, iter_shadowed_rules};
use crate::reports::{Problem, ProblemKind};

/// The most keys of a conflict that its problem names.
const MAX_NAMED_KEY_COUNT: usize = 8;

/// Sorted by severity, with one entry for each kind and subject.
pub(super) fn find_problems(
    cluster: &ClusterStatus,
    config: &NodeConfig,
    config_status: &ConfigStatus,
    key_reports: &[KeyReport],
) -> Vec<Problem> {
    let mut problems = find_differing_settings(cluster);
    problems.extend(find_version_problems(cluster, config_status));
    problems.extend(
        iter_shadowed_rules(&config.egress)
            .map(|rule| Problem::new(ProblemKind::ShadowedEgressRule, rule.format_key(), rule)),
    );
    problems.extend(cluster.egress_rules.iter().filter_map(find_exhausted_block));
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
    problems.extend(find_refusing_addresses(cluster, config));
    let mut misnamed = (cluster.endpoints.iter()).filter(|entry| entry.has_unknown_service);
    if let Some(first) = misnamed.next() {
        problems.push(Problem::new(
            ProblemKind::UnknownService,
            first.endpoint_id,
            format!(
                "it and {} other endpoints offer a service that is not in `services`, or has the other protocol there",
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

/// A service without any active backend is a problem of its own.
fn find_refusing_addresses(cluster: &ClusterStatus, config: &NodeConfig) -> Vec<Problem> {
    let mut versions = BTreeMap::<&str, [bool; 2]>::new();
    for entry in &cluster.endpoints {
        for (name, _) in entry.weights.iter().filter(|&(_, &weight)| weight > 0) {
            let has_version = versions.entry(name).or_default();
            (entry.inner_addresses.iter())
                .for_each(|ip| has_version[usize::from(ip.is_ipv6())] = true);
        }
    }
    Vec::from_iter(config.services.iter().filter_map(|service| {
        let is_ipv6 = service.address.is_ipv6();
        let detail = match versions.get(service.name.to_ascii_lowercase().as_str()) {
            _ if service.allowed_sources.as_ref().is_some_and(Vec::is_empty) => {
                "its `allowed_sources` is empty".into()
            }
            Some(has_version) if !has_version[usize::from(is_ipv6)] => format!(
                "no backend of {} has an {} inner address",
                service.name,
                if is_ipv6 { "IPv6" } else { "IPv4" }
            ),
            _ => return None,
        };
        Some(Problem::new(
            ProblemKind::AddressRefusesClients,
            service.address,
            detail,
        ))
    }))
}

fn find_exhausted_block(rule: &EgressStatus) -> Option<Problem> {
    let block = rule.fullest_block.filter(|block| block.refusal_count > 0)?;
    let detail = format!(
        "{} connections of the last minute found no free port, {} of them from {}, whose {} ports were all in use toward {}",
        rule.refusal_count, block.refusal_count, block.host, block.block_size, block.server
    );
    Some(Problem::new(
        ProblemKind::EgressPortsExhausted,
        rule.public.first()?,
        detail,
    ))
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

fn find_differing_settings(cluster: &ClusterStatus) -> Vec<Problem> {
    let owners = Vec::from_iter(cluster.gateways.iter().filter_map(|entry| {
        let settings = entry.summary.as_ref()?.common_settings.as_ref()?;
        Some((entry.info.data_address.to_string(), settings))
    }));
    let differences = CommonSettings::list_differences(&owners).into_iter();
    Vec::from_iter(differences.map(|difference| Problem {
        sides: difference.sides,
        ..Problem::new(
            ProblemKind::SettingsDiffer,
            difference.key,
            difference.detail,
        )
    }))
}

/// A conflict, and the gateways that lack the latest generation.
fn find_version_problems(cluster: &ClusterStatus, status: &ConfigStatus) -> Vec<Problem> {
    let mut problems = Vec::from_iter(status.conflict.iter().map(|conflict| {
        let sides = conflict.others.iter().map(|(version, changes)| {
            let keys = changes.iter().map(|change| change.key.as_str());
            let keys = Vec::from_iter(keys.take(MAX_NAMED_KEY_COUNT)).join(", ");
            format!("{version} differs in {} entries ({keys})", changes.len())
        });
        let detail = format!(
            "it is in force, and {}; `pumice config show --conflict` prints the values, and `pumice config apply --resolve FILE` ends the conflict",
            Vec::from_iter(sides).join(", and ")
        );
        Problem::new(ProblemKind::ConfigConflict, conflict.in_force, detail)
    }));
    let generation = status.version.generation;
    if status.is_catching_up {
        let detail = format!("it has generation {generation}, and is fetching a later one");
        problems.push(Problem::new(
            ProblemKind::StaleConfig,
            cluster.reporter,
            detail,
        ));
    }
    for &address in &status.awaited_peers {
        let detail = format!(
            "new egress ports and routes open no flow until it accepts generation {generation}; if it is dead, run `pumice evict --gateway {address}`, and remove it from `peers`"
        );
        problems.push(Problem::new(ProblemKind::StaleConfig, address, detail));
    }
    // A silent gateway is a problem of its own, and may be dead.
    for entry in cluster.gateways.iter().filter(|entry| !entry.is_silent()) {
        let address = entry.info.data_address;
        if let Some(version) =
            (entry.config_version).filter(|_| status.lagging_peers.contains(&address))
        {
            let detail = format!("it has version {version}, and lacks {}", status.version);
            problems.push(Problem::new(ProblemKind::StaleConfig, address, detail));
        }
    }
    problems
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
