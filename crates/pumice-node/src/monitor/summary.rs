//! Builds and sends this gateway's reports.

use std::sync::Arc;

use super::Status;
use crate::config::{NodeConfig, SharedSettings};
use crate::keys::KeyNames;
use crate::reports::{GatewaySummary, MAX_REPORT_BYTES, Problem, ProblemKind, Report};
use crate::runtime::{ControlLoop, Node, RequestError};

/// The most problems that fit in one report datagram.
const MAX_PROBLEM_COUNT: usize = 8;
/// The settings of about 90 services each second.
const MAX_PAGES_PER_SAMPLE: usize = 16;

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
        settings_hash: String::new(),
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
        None => (controller.iter_foreign_peers())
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

/// Sends this gateway's summary and, while any member has other settings, some pages of its own.
#[derive(Default)]
pub(super) struct Reporter {
    /// The configuration from which `settings_hash` and `pages` derive.
    config: Option<Arc<NodeConfig>>,
    settings_hash: String,
    pages: Vec<Report>,
}

impl Reporter {
    pub(super) async fn broadcast_summary(
        &mut self,
        node: &Node,
        mut summary: GatewaySummary,
    ) -> Result<(), RequestError> {
        let config = node.get_config();
        if !(self.config.replace(config.clone())).is_some_and(|old| Arc::ptr_eq(&old, &config)) {
            let settings = SharedSettings::new(&config);
            self.settings_hash = settings.compute_hash();
            self.pages = Report::split_settings(&settings);
        }
        summary.settings_hash = self.settings_hash.clone();
        summary.problems.sort_by_key(|problem| problem.kind);
        summary.problems.truncate(MAX_PROBLEM_COUNT);
        while Report::Summary(summary.clone()).encode().len() > MAX_REPORT_BYTES
            && summary.problems.pop().is_some()
        {}
        let page_count = self.pages.len().min(MAX_PAGES_PER_SAMPLE);
        let pages = self.pages[..page_count].to_vec();
        self.pages.rotate_left(page_count);
        let send_reports = move |control: &mut ControlLoop| {
            let hash = summary.settings_hash.clone();
            control.broadcast_report(Report::Summary(summary));
            (control.reports).retain_members(control.controller.get_gateways());
            if control.reports.has_other_settings(&hash) {
                pages
                    .into_iter()
                    .for_each(|page| control.broadcast_report(page));
            }
        };
        node.control.call(send_reports).await
    }
}
