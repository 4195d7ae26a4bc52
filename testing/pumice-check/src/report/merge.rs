//! Builds the report from the summaries of all hosts.

use std::collections::BTreeMap;

use crate::checker::faults::join_spans;
use crate::checker::load::list_shortfalls;
use crate::histogram::to_millis;
use crate::storm::build_storm_reports;
use crate::summary::{ClassSummary, Latencies, MAX_EXAMPLES};
use crate::{
    Action, BIN_WIDTH, ClassReport, Command, EndpointUsage, FlowCounts, GatewayUsage, Operation,
    Promise, Report, ReportedEvent, SECOND, Scenario, ScenarioError, Schedule, Summary,
    TimelineEntry, Violations,
};

/// Bins up to this index are reported even when empty. A simulated run may last days.
const DENSE_BIN_COUNT: u64 = 3600 * SECOND / BIN_WIDTH;

/// Merges one summary from each host, in any order. A missing or repeated host makes the run
/// invalid; no summary at all, or summaries of different scenarios, are an error.
pub fn merge_summaries(mut summaries: Vec<Summary>) -> Result<Report, ScenarioError> {
    let create_error = |cause: &str| ScenarioError {
        key: "log.scenario".into(),
        cause: cause.into(),
    };
    summaries.sort_by_key(|summary| summary.log.host_index);
    let hosts: Vec<_> = summaries
        .iter()
        .map(|summary| summary.log.host_index)
        .collect();
    let mut summaries = summaries.into_iter();
    let mut merged = summaries
        .next()
        .ok_or_else(|| create_error("there is no summary to merge"))?;
    for summary in summaries {
        if summary.log.scenario != merged.log.scenario {
            return Err(create_error("the summaries are of different scenarios"));
        }
        merged.merge(summary);
    }
    let schedule = Schedule::new(merged.log.scenario.clone())?;
    let class_count = schedule.scenario().flows.len();
    if merged.classes.len() != class_count
        || merged
            .broken_flows
            .keys()
            .any(|flow| flow.class() >= class_count)
    {
        return Err(create_error("a summary does not match its scenario"));
    }
    merged.evaluate_anonymous_connections();
    let host_count = merged.log.host_count;
    if hosts.iter().copied().eq(0..host_count) {
        compare_digests(&mut merged);
    } else {
        let error =
            format!("expected one summary from each of {host_count} hosts, found hosts {hosts:?}");
        merged.log.errors.push(error);
    }
    merged.count_broken_flows(0);
    Ok(build_report(&schedule, merged))
}

/// Catches what no single host can see: a second acceptor, or a host's lost records. A broken flow
/// may lack an end, so the digests are evidence only when no host found one.
fn compare_digests(summary: &mut Summary) {
    let [openers, acceptors] = summary.digests;
    if openers == acceptors || !summary.examples.is_empty() {
        return;
    }
    let counts = format!(
        "{} openers and {} acceptors",
        openers.count, acceptors.count
    );
    if openers.count > acceptors.count {
        summary
            .log
            .errors
            .push(format!("records were lost: the hosts recorded {counts}"));
    } else {
        let detail = format_args!("{counts} disagree on their sessions and backends");
        summary.add_violation(Promise::P2, None, 0, detail);
    }
}

fn build_report(schedule: &Schedule, summary: Summary) -> Report {
    let mut invalid_reasons = summary.log.errors.clone();
    invalid_reasons.extend(
        (summary.record_errors.iter()).map(|(cause, count)| format!("{cause} ({count} times)")),
    );
    invalid_reasons.extend(list_shortfalls(schedule, &summary));
    let scenario = schedule.scenario();
    let resources = summary.log.resources;
    let arrivals = summary.bursts.values().filter_map(|burst| burst.arrivals);
    let storms = build_storm_reports(schedule, &summary);
    let longest_storm = (storms.iter()).max_by(|a, b| a.duration_ms.total_cmp(&b.duration_ms));
    Report {
        passed: summary.unlisted_violations == [0; 6],
        valid: invalid_reasons.is_empty(),
        invalid_reasons,
        violations: build_violations(&summary),
        waivers: summary.waivers.clone(),
        total: build_class_report(&summary.classes),
        storm_arrival_ms: to_millis(
            arrivals
                .map(|(first, last)| last - first)
                .max()
                .unwrap_or(0),
        ),
        storm: longest_storm.cloned().unwrap_or_default(),
        storms,
        cross_zone_fraction: resources.cross_zone_bytes as f64
            / resources.inside_bytes.max(1) as f64,
        connections_per_s: compute_connection_rate(schedule, &summary.classes),
        gateways: GatewayUsage {
            cpu_s: resources.gateway_cpu_s,
            packets_forwarded: resources.packets_forwarded,
            peak_rss_bytes: resources.gateway_peak_rss_bytes,
        },
        endpoints: EndpointUsage {
            cpu_s: resources.endpoint_cpu_s,
            peak_rss_bytes: resources.endpoint_peak_rss_bytes,
            overhead_bytes_per_packet: resources.endpoint_overhead_bytes as f64
                / resources.endpoint_packets.max(1) as f64,
            overflow_drops: resources.endpoint_overflow_drops,
            segments_sent: resources.segments_sent,
            segments_received: resources.segments_received,
        },
        trunk: Some(resources.trunk).filter(|trunk| trunk.datagrams > 0),
        classes: (scenario.flows.iter().zip(summary.classes.chunks(1)))
            .map(|(class, summaries)| (class.name.clone(), build_class_report(summaries)))
            .collect(),
        seed: scenario.seed,
        duration_ms: to_millis(schedule.duration()),
        events: list_events(schedule, &summary),
        timeline: build_timeline(schedule, &summary),
    }
}

fn build_violations(summary: &Summary) -> Violations {
    let mut examples = summary.examples.clone();
    examples.sort_by(|a, b| a.promise.cmp(&b.promise).then(a.at_ms.total_cmp(&b.at_ms)));
    Violations {
        counts: Promise::ALL
            .into_iter()
            .zip(summary.unlisted_violations)
            .collect(),
        examples: (examples.chunk_by(|a, b| a.promise == b.promise))
            .flat_map(|same_promise| same_promise.iter().take(MAX_EXAMPLES).cloned())
            .collect(),
    }
}

fn build_class_report(classes: &[ClassSummary]) -> ClassReport {
    let mut flows = FlowCounts::default();
    let mut latencies = Latencies::default();
    let mut live_changes = BTreeMap::<u64, i64>::new();
    for class in classes {
        flows.add(&class.flows);
        latencies.merge(&class.latencies);
        for (&index, change) in &class.live_changes {
            *live_changes.entry(index).or_default() += change;
        }
    }
    let mut live_count = 0;
    for change in live_changes.values() {
        live_count += change;
        flows.peak_live = flows.peak_live.max(live_count.max(0) as u64);
    }
    ClassReport {
        flows,
        stall_ms: latencies.stall.get_percentiles(),
        recovery_ms: latencies.recovery.get_percentiles(),
        bystander_ms: latencies.bystander.get_percentiles(),
        reset_wait_ms: latencies.reset_wait.get_percentiles(),
        reset_ms: latencies.reset.get_percentiles(),
        connect_ms: latencies.connect.get_percentiles(),
    }
}

/// A class is active until its last SYN, so a generator that falls behind lowers the rate.
fn compute_connection_rate(schedule: &Schedule, classes: &[ClassSummary]) -> f64 {
    let mut established_count = 0;
    let mut spans = Vec::new();
    for (index, class) in classes.iter().enumerate() {
        if schedule.scenario().flows[index].is_short() {
            let span = schedule.get_open_span(index);
            spans.push(span.start..span.end.max(class.last_opened_at));
            established_count += class.flows.established;
        }
    }
    let active_time: u64 = join_spans(spans, 0)
        .iter()
        .map(|span| span.end - span.start)
        .sum();
    established_count as f64 * SECOND as f64 / active_time.max(1) as f64
}

fn list_events(schedule: &Schedule, summary: &Summary) -> Vec<ReportedEvent> {
    let is_burst = |operation: &Operation| matches!(operation, Operation::Burst(_));
    let faults = (summary.log.faults.iter())
        .filter(|fault| !is_burst(&fault.operation))
        .map(|fault| (fault.started_at, &fault.operation));
    let bursts = (schedule.events().iter())
        .filter(|event| is_burst(&event.operation))
        .map(|event| (event.at, &event.operation));
    let mut events: Vec<_> = faults.chain(bursts).collect();
    events.sort_by_key(|&(at, _)| at);
    (events.into_iter())
        .map(|(at, operation)| ReportedEvent {
            at_ms: to_millis(at),
            description: describe_operation(schedule.scenario(), operation),
        })
        .collect()
}

fn describe_operation(scenario: &Scenario, operation: &Operation) -> String {
    let (action, flows) = match operation {
        Operation::Process { action, target } => return format!("{action} {target}"),
        Operation::Command(Command::Evict {
            zone: Some(zone), ..
        }) => return format!("evict zone:{zone}"),
        Operation::Command(Command::Evict { targets, .. }) => {
            return format!(
                "evict {}",
                Vec::from_iter(targets.iter().map(ToString::to_string)).join(", ")
            );
        }
        Operation::Command(Command::Reconfigure(_)) => return Action::Reconfigure.to_string(),
        Operation::Command(Command::RotateSecret(step)) => {
            return format!("{}: {step}", Action::RotateSecret);
        }
        Operation::Burst(burst) => ("burst", &burst.flows),
        Operation::DamageBackups { flows, .. } => ("damage_backups", flows),
        Operation::Forget {
            flows,
            sends_reset: true,
            ..
        } => ("abort", flows),
        Operation::Forget { flows, .. } => ("forget", flows),
        Operation::Vanish(flows) => ("vanish", flows),
    };
    let name = scenario
        .flows
        .get(flows.class)
        .map_or("", |class| &class.name);
    format!("{action} {name}")
}

fn build_timeline(schedule: &Schedule, summary: &Summary) -> Vec<TimelineEntry> {
    let used_count = summary
        .timeline
        .last_key_value()
        .map_or(0, |(index, _)| index + 1);
    let dense_count = used_count
        .max(schedule.duration().div_ceil(BIN_WIDTH))
        .min(DENSE_BIN_COUNT);
    let dense = (0..dense_count).map(|index| {
        (
            index,
            summary.timeline.get(&index).copied().unwrap_or_default(),
        )
    });
    let sparse = summary
        .timeline
        .range(dense_count..)
        .map(|(&index, &bin)| (index, bin));
    (dense.chain(sparse))
        .map(|(index, bin)| TimelineEntry {
            at_ms: index * (BIN_WIDTH / 1000),
            exchanges: bin.exchanges,
            established: bin.established,
            refused: bin.refused,
            stalls: bin.stalls,
            stall_max_ms: to_millis(bin.longest_stall),
        })
        .collect()
}
