//! The cost of a storm: when counters are sampled, and the `storm` keys of the report.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};

use serde::{Deserialize, Serialize};

use crate::checker::faults::{FaultIndex, Span};
use crate::histogram::{Histogram, to_millis};
use crate::summary::BurstSummary;
use crate::{
    BIN_WIDTH, Burst, Counter, Micros, NEVER, Operation, Percentiles, Role, SECOND, SampleRecord,
    Schedule, Summary, Target,
};

/// The span before a storm's fault whose rates are subtracted from the storm's.
const BASELINE_LENGTH: Micros = 2 * SECOND;
/// After a burst starts, the time between samples is the burst's age over this divisor, and at
/// least [`MIN_SAMPLE_INTERVAL`]. That gives about 400 samples for a storm of ten minutes.
const SAMPLE_INTERVAL_DIVISOR: u64 = 50;
const MIN_SAMPLE_INTERVAL: Micros = 10_000;
/// A cost is reported only if connections that were not admitted can change it by at most this fraction.
const MAX_RELATIVE_COST_ERROR: f64 = 0.1;
/// A connection counts as admitted if it is established this soon after its scheduled SYN.
pub(crate) const ADMISSION_BOUND: Micros = SECOND;

/// The figures of a burst, from its scheduled start to its last response.
/// Bursts that overlap count as one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StormReport {
    /// When it was scheduled.
    pub at_ms: f64,
    /// From then to its last response.
    pub duration_ms: f64,
    /// The flows of the burst, or 0 if the run has none.
    pub flows: u64,
    /// The stalls among its exchanges.
    pub stall_ms: Percentiles,
    /// The same for each class that has a burst, by name.
    pub class_stall_ms: BTreeMap<String, Percentiles>,
    /// The `reset_wait_ms` of its flows whose backend was dead.
    pub reset_wait_ms: Percentiles,
    /// The exchanges that met no fault and were due during it, or its first 2 s.
    pub bystander_ms: Percentiles,
    /// CPU time of the surviving gateways above their rate before the fault. `None` if the other
    /// traffic did not keep that rate, so that the storm's share is unknown, or if nothing was measured.
    pub gateway_cpu_us_per_flow: Option<f64>,
    /// Segments and probes that endpoints sent above their rate before the fault, or `None` likewise.
    pub packets_per_flow: Option<f64>,
    /// The longest time from an exchange's scheduled time to its first transmission.
    pub generator_lateness_ms: f64,
    /// From the storm's end to the end of the last 100 ms in which over 1% of the scheduled
    /// connections were not established within 1 s.
    pub admission_recovery_ms: f64,
    /// The p99.9 of the bystanders that were due in the 2 s before the burst.
    pub bystander_before_ms: f64,
    /// The p99.9 of `bystander_ms`.
    pub bystander_during_ms: f64,
}

/// The increases of all counters between two sample times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sample {
    sent_packets: u64,
    /// By gateway index.
    gateway_cpu_micros: BTreeMap<u32, u64>,
}

impl Sample {
    pub(crate) fn add_record(&mut self, record: &SampleRecord) {
        *match record.counter {
            Counter::SentPackets => &mut self.sent_packets,
            Counter::GatewayCpuMicros(index) => self.gateway_cpu_micros.entry(index).or_default(),
        } += record.increase;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.sent_packets += other.sent_packets;
        self.gateway_cpu_micros.extend(other.gateway_cpu_micros);
    }
}

impl Schedule {
    /// Returns the first time after `after` at which counters must be sampled, or [`NEVER`].
    pub fn get_next_sample_time(&self, after: Micros) -> Micros {
        let mut next_time = NEVER;
        for (index, event) in self.events().iter().enumerate() {
            if !matches!(event.operation, Operation::Burst(_)) {
                continue;
            }
            let mut age = 0;
            while event.at + age <= after {
                age += (age / SAMPLE_INTERVAL_DIVISOR).max(MIN_SAMPLE_INTERVAL);
            }
            let baseline = self.get_baseline_span(index);
            let times = [baseline.start, baseline.end, event.at + age].into_iter();
            next_time = (times.filter(|&time| time > after)).fold(next_time, Micros::min);
        }
        next_time
    }

    /// Returns the timeline's bins within [`BASELINE_LENGTH`] of the start of a burst.
    pub(crate) fn list_bins_near_bursts(&self) -> BTreeSet<u64> {
        (self.events().iter())
            .filter(|event| matches!(event.operation, Operation::Burst(_)))
            .flat_map(|event| {
                event.at.saturating_sub(BASELINE_LENGTH) / BIN_WIDTH
                    ..(event.at + BASELINE_LENGTH).div_ceil(BIN_WIDTH)
            })
            .collect()
    }

    /// Returns the span that ends with the last gateway event up to the time of the burst
    /// `event_index`, or with that burst if there is none.
    fn get_baseline_span(&self, event_index: usize) -> Span {
        let burst_time = self.events()[event_index].at;
        let fault = self.events().iter().rfind(|event| {
            event.at <= burst_time
                && matches!(event.operation, Operation::Process { target, .. } if target.role == Role::Gateway)
        });
        let end = fault.map_or(burst_time, |event| event.at);
        end.saturating_sub(BASELINE_LENGTH)..end
    }
}

/// Bursts that overlap in time, so that their costs cannot be told apart.
struct Storm {
    first_event_index: usize,
    span: Span,
    total: BurstSummary,
    /// By class index.
    class_stalls: BTreeMap<usize, Histogram>,
}

fn list_storms(schedule: &Schedule, summary: &Summary) -> Vec<Storm> {
    let mut storms = Vec::<Storm>::new();
    // The events are in the order of their times.
    for (&index, burst) in &summary.bursts {
        let Some(event) = schedule.events().get(index as usize) else {
            continue;
        };
        let mut storm = (storms.pop_if(|storm| event.at < storm.span.end)).unwrap_or(Storm {
            first_event_index: index as usize,
            span: event.at..event.at,
            total: BurstSummary::default(),
            class_stalls: BTreeMap::new(),
        });
        storm.span.end = storm.span.end.max(burst.finished_at);
        storm.total.merge(burst.clone());
        if let Operation::Burst(Burst { flows, .. }) = &event.operation {
            (storm.class_stalls.entry(flows.class).or_default()).merge(&burst.stalls);
        }
        storms.push(storm);
    }
    storms
}

/// Computes the figures of each storm from the merged `summary`.
pub(crate) fn build_storm_reports(schedule: &Schedule, summary: &Summary) -> Vec<StormReport> {
    let faults = FaultIndex::new(&summary.log);
    (list_storms(schedule, summary).into_iter())
        .map(|storm| build_storm_report(schedule, summary, &faults, storm))
        .collect()
}

fn build_storm_report(
    schedule: &Schedule,
    summary: &Summary,
    faults: &FaultIndex,
    storm: Storm,
) -> StormReport {
    let (span, baseline) = (
        storm.span,
        schedule.get_baseline_span(storm.first_event_index),
    );
    let last_sample_time = summary.samples.last_key_value().map_or(0, |(&at, _)| at);
    let sampled_end = (schedule.get_next_sample_time(span.end)).min(last_sample_time);
    let sampled_span = span.start..sampled_end.max(span.start);
    let unadmitted_fraction = compute_unadmitted_fraction(summary, &baseline)
        .max(compute_unadmitted_fraction(summary, &sampled_span));
    let compute_excess = |get_increase: &dyn Fn(&Sample) -> u64| {
        let [(total, length), (baseline_total, baseline_length)] =
            [&sampled_span, &baseline].map(|span| {
                let samples = (summary.samples).range((Excluded(span.start), Included(span.end)));
                let total: u64 = samples.map(|(_, sample)| get_increase(sample)).sum();
                (total as f64, (span.end - span.start) as f64)
            });
        let background = baseline_total * length / baseline_length.max(1.0);
        let excess = total - background;
        (total > 0.0 && background * unadmitted_fraction <= excess * MAX_RELATIVE_COST_ERROR)
            .then(|| excess / storm.total.flow_count as f64)
    };
    let sum_survivors = |sample: &Sample| {
        (sample.gateway_cpu_micros.iter())
            .filter(|&(&index, _)| {
                !faults.was_unavailable(Target::new(Role::Gateway, index), &span)
            })
            .map(|(_, micros)| micros)
            .sum()
    };
    let last_unadmitted_bin =
        (summary.timeline.iter()).rfind(|(_, bin)| bin.admitted * 100 < bin.attempted * 99);
    let admitted_from = last_unadmitted_bin.map_or(0, |(index, _)| (index + 1) * BIN_WIDTH);
    let compute_bystanders = |start: Micros, end: Micros| {
        let mut latencies = Histogram::default();
        for (_, bin) in (summary.bystanders).range(start / BIN_WIDTH..end / BIN_WIDTH) {
            latencies.merge(bin);
        }
        latencies.get_percentiles()
    };
    let bystander_end = (span.end.min(span.start + BASELINE_LENGTH)).next_multiple_of(BIN_WIDTH);
    let bystander_ms = compute_bystanders(span.start, bystander_end);
    StormReport {
        at_ms: to_millis(span.start),
        duration_ms: to_millis(span.end - span.start),
        flows: storm.total.flow_count,
        stall_ms: storm.total.stalls.get_percentiles(),
        class_stall_ms: (storm.class_stalls.iter())
            .map(|(&class, stalls)| {
                let name = schedule.scenario().flows[class].name.clone();
                (name, stalls.get_percentiles())
            })
            .collect(),
        reset_wait_ms: storm.total.resets.get_percentiles(),
        bystander_ms,
        gateway_cpu_us_per_flow: compute_excess(&sum_survivors),
        packets_per_flow: compute_excess(&|sample| sample.sent_packets),
        generator_lateness_ms: to_millis(storm.total.max_lateness),
        admission_recovery_ms: to_millis(admitted_from.saturating_sub(span.end)),
        bystander_before_ms: compute_bystanders(
            span.start.saturating_sub(BASELINE_LENGTH),
            span.start,
        )
        .p999,
        bystander_during_ms: bystander_ms.p999,
    }
}

/// Returns the fraction of the connections scheduled in `span` that missed [`ADMISSION_BOUND`].
fn compute_unadmitted_fraction(summary: &Summary, span: &Span) -> f64 {
    let bins = (summary.timeline).range(span.start / BIN_WIDTH..span.end.div_ceil(BIN_WIDTH));
    let attempted_count: u64 = bins.clone().map(|(_, bin)| bin.attempted).sum();
    let admitted_count: u64 = bins.map(|(_, bin)| bin.admitted).sum();
    (attempted_count - admitted_count) as f64 / attempted_count.max(1) as f64
}
