//! The report of a run. `docs/development/lab.md` is the reference for every key.

mod html;
mod merge;
mod text;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use html::render_html;
pub use merge::merge_summaries;

use crate::{Percentiles, Promise, StormReport, TrunkUsage, Violation, Waiver};

/// The verdict and the measurements. Serializes to the JSON report, and displays as a summary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Whether every count in `violations` is 0.
    pub passed: bool,
    /// Whether `invalid_reasons` is empty.
    pub valid: bool,
    /// Each shortfall of load and each loss of records.
    pub invalid_reasons: Vec<String>,
    /// Broken promises.
    pub violations: Violations,
    /// How many waits above the bound of P4 each waiver excused.
    pub waivers: BTreeMap<Waiver, u64>,
    /// The figures of all classes together.
    #[serde(flatten)]
    pub total: ClassReport,
    /// The longest span of a burst's first transmissions to live gateways.
    pub storm_arrival_ms: f64,
    /// The cost of the longest storm.
    pub storm: StormReport,
    /// The same for every storm, in time order.
    pub storms: Vec<StormReport>,
    /// Of the bytes between gateways and inside endpoints, those that crossed zones.
    pub cross_zone_fraction: f64,
    /// Flows of `rate` classes established a second.
    pub connections_per_s: f64,
    /// Resource use of the gateways.
    pub gateways: GatewayUsage,
    /// Resource use of the endpoints.
    pub endpoints: EndpointUsage,
    /// Resource use of the trunk, if the run had one.
    pub trunk: Option<TrunkUsage>,
    /// The figures of each class, by name.
    pub classes: BTreeMap<String, ClassReport>,
    /// The scenario's seed.
    pub seed: u64,
    /// When the load stopped.
    pub duration_ms: f64,
    /// The faults and bursts, in time order.
    pub events: Vec<ReportedEvent>,
    /// One entry for each 100 ms. After the first hour, empty entries are left out.
    pub timeline: Vec<TimelineEntry>,
}

/// Violations of each promise. A flow counts once for each promise that it breaks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Violations {
    /// The count for each of the six promises.
    #[serde(flatten)]
    pub counts: BTreeMap<Promise, u64>,
    /// The first few of each promise.
    pub examples: Vec<Violation>,
}

impl Violations {
    /// Returns the count for `promise`.
    pub fn get_count(&self, promise: Promise) -> u64 {
        self.counts.get(&promise).copied().unwrap_or(0)
    }
}

/// The figures of one class, or of all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClassReport {
    /// Counts of flows.
    pub flows: FlowCounts,
    /// Each flow's first exchange after its gateway failed or changed.
    pub stall_ms: Percentiles,
    /// For those exchanges, the wait for an acknowledgement through a live gateway.
    pub recovery_ms: Percentiles,
    /// The other exchanges.
    pub bystander_ms: Percentiles,
    /// From the scheduled SYN to establishment.
    pub connect_ms: Percentiles,
    /// From a backend's death, or its eviction, to the reset of each of its flows that sends.
    pub reset_ms: Percentiles,
    /// The same without the time until the flow first sent.
    pub reset_wait_ms: Percentiles,
}

impl ClassReport {
    fn list_latencies(&self) -> [(&'static str, Percentiles); 6] {
        [
            ("stall", self.stall_ms),
            ("recovery", self.recovery_ms),
            ("bystander", self.bystander_ms),
            ("connect", self.connect_ms),
            ("reset", self.reset_ms),
            ("reset wait", self.reset_wait_ms),
        ]
    }
}

/// Counts of flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FlowCounts {
    /// Flows whose `connect` succeeded.
    pub established: u64,
    /// The most that were live at the end of a 100 ms bin.
    pub peak_live: u64,
    /// Flows on which a promise failed.
    pub broken: u64,
    /// Flows reset explicitly and for cause.
    pub reset: u64,
    /// Flows whose `connect` was refused.
    pub refused: u64,
    /// Flows that completed the sweep.
    pub swept: u64,
}

impl FlowCounts {
    /// Adds all but `peak_live`, which is not additive.
    pub(crate) fn add(&mut self, other: &Self) {
        self.established += other.established;
        self.broken += other.broken;
        self.reset += other.reset;
        self.refused += other.refused;
        self.swept += other.swept;
    }

    fn list_counts(&self) -> [(&'static str, u64); 6] {
        [
            ("established", self.established),
            ("peak live", self.peak_live),
            ("swept", self.swept),
            ("reset", self.reset),
            ("refused", self.refused),
            ("broken", self.broken),
        ]
    }
}

/// Sums over all gateways.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayUsage {
    /// User and kernel time.
    pub cpu_s: f64,
    /// From the gateways' own counters.
    pub packets_forwarded: u64,
    /// Peak resident size.
    pub peak_rss_bytes: u64,
}

/// Sums over all endpoint processes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndpointUsage {
    /// User and kernel time.
    pub cpu_s: f64,
    /// Peak resident size.
    pub peak_rss_bytes: u64,
    /// Bytes sent beyond plain IP and TCP, for each inner packet.
    pub overhead_bytes_per_packet: f64,
    /// Datagrams lost to a full socket buffer or queue. They exempt no flow, so any make the
    /// latencies worse than the cluster alone would.
    pub overflow_drops: u64,
    /// Segments sent, other than SYNs and SYN-ACKs. Each retransmission counts.
    pub segments_sent: u64,
    /// Such segments received. Unless the scenario duplicates datagrams, the rest were lost.
    pub segments_received: u64,
}

/// A fault at its actual time, or a burst at its scheduled time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportedEvent {
    /// When it started.
    pub at_ms: f64,
    /// What happened, such as `kill gateway:0`.
    pub description: String,
}

/// 100 ms of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimelineEntry {
    /// The start of the bin.
    pub at_ms: u64,
    /// Exchanges completed, the sweep's included.
    pub exchanges: u64,
    /// Connections established.
    pub established: u64,
    /// Connections refused.
    pub refused: u64,
    /// Stalled exchanges completed.
    pub stalls: u64,
    /// The longest of those stalls.
    pub stall_max_ms: f64,
}
