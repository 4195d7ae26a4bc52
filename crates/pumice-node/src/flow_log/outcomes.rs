//! The lines about refusals and about the ends of connections.

use std::net::SocketAddr;
use std::time::Duration;

use jiff::Timestamp;
use pumice_config::FormatVersion;
use pumice_gateway::FlowOutcome;
use pumice_wire::{EndCause, FlowUsage, Protocol};
use serde::{Deserialize, Serialize};

use super::Holder;
use crate::flow_description::FlowDescription;

/// One line of a file.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OutcomeRecord {
    version: FormatVersion<1>,
    time: Timestamp,
    #[serde(flatten)]
    outcome: Outcome,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Outcome {
    Refused {
        reason: String,
        protocol: Protocol,
        source: SocketAddr,
        destination: SocketAddr,
        underlay: Option<SocketAddr>,
        /// The worker's refusals since its previous such line that have none.
        skipped_count: u64,
    },
    Ended {
        cause: EndCause,
        usage: Option<FlowUsage>,
        flow: FlowDescription,
    },
}

/// How a connection has ended, as its inside endpoint has reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowEnding {
    /// Why.
    pub cause: EndCause,
    /// Its duration and payload.
    #[serde(flatten)]
    pub usage: FlowUsage,
}

/// An `ended` line.
pub(super) struct ReportedEnd<'a> {
    pub time: Timestamp,
    /// Absent if the endpoint has not counted from the connection's start.
    pub start_time: Option<Timestamp>,
    pub flow: &'a FlowDescription,
}

impl OutcomeRecord {
    pub(super) fn new(time: Timestamp, outcome: FlowOutcome) -> Self {
        let outcome = match outcome {
            FlowOutcome::Refused {
                flow,
                underlay,
                reason,
                skipped_count,
            } => Outcome::Refused {
                reason: reason.into(),
                protocol: flow.protocol,
                source: flow.tuple.source.into(),
                destination: flow.tuple.destination.into(),
                underlay,
                skipped_count,
            },
            FlowOutcome::Ended {
                session,
                cause,
                usage,
            } => Outcome::Ended {
                cause,
                usage,
                flow: (&session).into(),
            },
        };
        Self {
            version: FormatVersion,
            time,
            outcome,
        }
    }

    pub(super) fn get_end(&self) -> Option<ReportedEnd<'_>> {
        let Outcome::Ended { usage, flow, .. } = &self.outcome else {
            return None;
        };
        let duration = usage.map(|usage| Duration::from_millis(usage.duration_ms));
        Some(ReportedEnd {
            time: self.time,
            start_time: duration.and_then(|duration| self.time.checked_sub(duration).ok()),
            flow,
        })
    }
}

/// The ending among `records` whose start is nearest to that of `holder`, and within `tolerance`. Successive plain
/// flows of one tuple have the same `session`.
pub(super) fn find_ending(
    records: &[OutcomeRecord],
    holder: &Holder,
    tolerance: Duration,
) -> Option<FlowEnding> {
    let opened_at = holder.opened_at?;
    let endings = records.iter().filter_map(|record| {
        let Outcome::Ended {
            cause,
            usage: Some(usage),
            ref flow,
        } = record.outcome
        else {
            return None;
        };
        let elapsed_millis = i128::from(record.time.as_millisecond() - opened_at.as_millisecond());
        let distance = elapsed_millis.abs_diff(usage.duration_ms.into());
        (flow.session == holder.flow.session && distance <= tolerance.as_millis())
            .then_some((distance, FlowEnding { cause, usage }))
    });
    Some(endings.min_by_key(|&(distance, _)| distance)?.1)
}
