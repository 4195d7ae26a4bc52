//! Builds and sends this gateway's reports.

use super::Status;
use crate::config::CommonSettings;
use crate::keys::KeyNames;
use crate::reports::{GatewaySummary, MAX_REPORT_BYTES, Problem, ProblemKind, Report};
use crate::runtime::{ControlLoop, Node, RequestError};

/// The most problems that fit in one report datagram.
const MAX_PROBLEM_COUNT: usize = 8;

pub(super) async fn build_summary(
    node: &Node,
    old: &Status,
    new: &Status,
) -> Result<GatewaySummary, RequestError> {
    let get_keys =
        |control: &mut ControlLoop| KeyNames::new(&control.controller.get_settings().keys);
    let get_rate = |name: &str| new.get_rate(old, name).round() as u64;
    let drop_names = (new.counters.keys())
        .filter(|name| name.starts_with("drop.") || name.ends_with(".receive_overflows"));
    Ok(GatewaySummary {
        version: new.version.clone(),
        zone: (node.get_config().zone.as_ref()).map(|name| name.to_ascii_lowercase()),
        uptime_s: new.uptime_s as u64,
        cached_flow_count: new.get_gauge("cache.flows"),
        leased_endpoint_count: new.get_gauge("directory.leased_endpoints"),
        packets_per_s: ((new.packets_forwarded.saturating_sub(old.packets_forwarded)) as f64
            / new.get_interval_s(old))
        .round() as u64,
        new_flows_per_s: get_rate("event.accept_forwarded"),
        recoveries_per_s: get_rate("event.session_recovered"),
        drops_per_s: drop_names.map(|name| get_rate(name)).sum(),
        cpu_percent: (100.0 * (new.cpu_s - old.cpu_s) / new.get_interval_s(old)).round() as u64,
        flow_log_span_s: new.gauges.get("flow_log.span_seconds").copied(),
        keys: node.control.call(get_keys).await?,
        common_settings: Some(CommonSettings::new(&node.get_config())),
        is_file_outdated: new.get_gauge("config.file_outdated") > 0,
        problems: node.control.call(find_key_problems).await?,
    })
}

fn find_key_problems(control: &mut ControlLoop) -> Vec<Problem> {
    let (controller, kind) = (&control.controller, ProblemKind::WrongKeyFile);
    match (controller.get_unready_cause()).filter(|_| controller.has_wrong_key_file()) {
        Some(cause) => vec![Problem::new(
            kind,
            controller.get_info().data_address,
            cause,
        )],
        // Such a peer cannot report for itself.
        None => (controller.inspect().iter_foreign_peers())
            .map(|address| {
                Problem::new(
                    kind,
                    address,
                    "the gateway with this control address has another cluster secret",
                )
            })
            .collect(),
    }
}

/// Sends `summary` with as many of its problems as fit a datagram.
pub(super) async fn broadcast_summary(
    node: &Node,
    mut summary: GatewaySummary,
) -> Result<(), RequestError> {
    summary.problems.sort_by_key(|problem| problem.kind);
    summary.problems.truncate(MAX_PROBLEM_COUNT);
    while Report::Summary(summary.clone()).encode().len() > MAX_REPORT_BYTES
        && summary.problems.pop().is_some()
    {}
    (node
        .control
        .call(|control| control.broadcast_summary(summary)))
    .await
}
