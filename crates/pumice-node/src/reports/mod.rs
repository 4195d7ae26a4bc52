//! What gateways tell each other for the operator, and what one of them has received.

mod problem;
mod summary;
mod totals;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{GatewayInfo, Instant};
use serde::{Deserialize, Serialize};

pub use self::problem::{Problem, ProblemKind};
pub use self::summary::GatewaySummary;
pub(crate) use self::totals::TrafficTotals;

/// With the headers and the trailer, a report of this length fits the least `path_mtu`.
pub(crate) const MAX_REPORT_BYTES: usize = 1150;

/// The body of a `PeerSummary` frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Report {
    Summary(GatewaySummary),
}

impl Report {
    pub(crate) fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a report has only string keys")
    }
}

/// The latest reports of all gateways, this one included.
#[derive(Clone, Default)]
pub(crate) struct ReportStore {
    /// By data address, with the time of arrival.
    pub(crate) summaries: BTreeMap<SocketAddr, (Instant, GatewaySummary)>,
}

impl ReportStore {
    pub(crate) fn insert_report(&mut self, now: Instant, sender: SocketAddr, report: Report) {
        let Report::Summary(summary) = report;
        self.summaries.insert(sender, (now, summary));
    }

    /// Forgets the summaries of former members.
    pub(crate) fn retain_members(&mut self, members: &[GatewayInfo]) {
        (self.summaries)
            .retain(|address, _| members.iter().any(|member| member.data_address == *address));
    }
}
