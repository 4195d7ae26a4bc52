//! What one host contributes to the report. Its size depends on the duration, and on the flows only
//! through bounded lists of broken ones.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::checker::anonymous::AnonymousEvidence;
use crate::histogram::to_millis;
use crate::storm::Sample;
use crate::{BIN_WIDTH, FlowCounts, FlowId, Histogram, Micros, RunLog, Side, Waiver};

/// Examples kept for each promise.
pub(crate) const MAX_EXAMPLES: usize = 5;
/// Broken flows that a summary names. Beyond it they are only counted, and a flow whose ends are on
/// two hosts may be counted twice.
const MAX_LISTED_FLOWS: usize = 5000;

/// A promise of the product; see `docs/development/lab.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Established flows survive gateway faults, with their bytes intact.
    P1,
    /// A flow keeps its public tuple and its acceptor.
    P2,
    /// No two live flows share a public tuple.
    P3,
    /// Recovery completes within 2 s.
    P4,
    /// A flow that lost its backup is reset explicitly.
    P5,
    /// Identifiers are stable, and a departed endpoint's address gets no traffic.
    P6,
}

impl Promise {
    /// Every promise, in order.
    pub const ALL: [Self; 6] = [Self::P1, Self::P2, Self::P3, Self::P4, Self::P5, Self::P6];

    /// A short statement of the promise.
    pub fn title(self) -> &'static str {
        match self {
            Self::P1 => "established flows survive, bytes intact",
            Self::P2 => "same public address, port and backend",
            Self::P3 => "no public five-tuple shared",
            Self::P4 => "recovery within 2 s",
            Self::P5 => "a lost backup resets explicitly",
            Self::P6 => "no traffic to departed endpoints",
        }
    }
}

/// One example of a broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The flow, as `class/index`, if it is known.
    pub flow: Option<String>,
    /// When it was observed.
    pub at_ms: f64,
    /// What was observed.
    pub detail: String,
}

/// A set of promises, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PromiseSet(u8);

impl PromiseSet {
    pub(crate) fn contains(self, promise: Promise) -> bool {
        self.0 & 1 << promise as u8 != 0
    }

    /// Returns whether `promise` was absent.
    pub(crate) fn insert(&mut self, promise: Promise) -> bool {
        let was_absent = !self.contains(promise);
        self.0 |= 1 << promise as u8;
        was_absent
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latencies {
    pub stall: Histogram,
    pub recovery: Histogram,
    pub bystander: Histogram,
    pub connect: Histogram,
    pub reset: Histogram,
    pub reset_wait: Histogram,
}

impl Latencies {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.stall.merge(&other.stall);
        self.recovery.merge(&other.recovery);
        self.bystander.merge(&other.bystander);
        self.connect.merge(&other.connect);
        self.reset.merge(&other.reset);
        self.reset_wait.merge(&other.reset_wait);
    }
}

/// The counts that decide `valid`. They leave out flows whose opener was stopped by a fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub offered_flows: u64,
    /// Established, or refused in a class that allows it.
    pub accepted_flows: u64,
    pub scheduled_exchanges: u64,
    pub offered_exchanges: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClassSummary {
    /// `peak_live` is computed from `live_changes` after the merge.
    pub flows: FlowCounts,
    pub latencies: Latencies,
    pub load: Load,
    /// The change in the number of live flows during each bin.
    pub live_changes: BTreeMap<u64, i64>,
    pub last_opened_at: Micros,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "[u64; 7]", into = "[u64; 7]")]
pub(crate) struct Bin {
    pub exchanges: u64,
    pub established: u64,
    pub refused: u64,
    pub stalls: u64,
    pub longest_stall: Micros,
    /// Connections whose SYN was scheduled in this bin.
    pub attempted: u64,
    /// Those of them that were established within `ADMISSION_BOUND`.
    pub admitted: u64,
}

impl From<[u64; 7]> for Bin {
    fn from(values: [u64; 7]) -> Self {
        Self {
            exchanges: values[0],
            established: values[1],
            refused: values[2],
            stalls: values[3],
            longest_stall: values[4],
            attempted: values[5],
            admitted: values[6],
        }
    }
}

impl From<Bin> for [u64; 7] {
    fn from(bin: Bin) -> Self {
        [
            bin.exchanges,
            bin.established,
            bin.refused,
            bin.stalls,
            bin.longest_stall,
            bin.attempted,
            bin.admitted,
        ]
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BurstSummary {
    pub flow_count: u64,
    pub stalls: Histogram,
    /// The `reset_wait_ms` samples of the flows whose exchange met a dead backend.
    pub resets: Histogram,
    /// The earliest and the latest first transmission to a live gateway.
    pub arrivals: Option<(Micros, Micros)>,
    /// When the last exchange completed.
    pub finished_at: Micros,
    /// The longest time from an exchange's scheduled time to its first transmission.
    pub max_lateness: Micros,
}

impl BurstSummary {
    pub(crate) fn merge(&mut self, other: Self) {
        self.flow_count += other.flow_count;
        self.stalls.merge(&other.stalls);
        self.resets.merge(&other.resets);
        self.finished_at = self.finished_at.max(other.finished_at);
        self.max_lateness = self.max_lateness.max(other.max_lateness);
        let spans = self.arrivals.into_iter().chain(other.arrivals);
        self.arrivals = spans.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
    }
}

/// An order-independent digest of the connections that one side saw. Over all hosts, the openers'
/// equals the acceptors' only if each flow had exactly the one acceptor that its opener names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ConnectionDigest {
    pub count: u64,
    pub hash_sum: u64,
}

impl ConnectionDigest {
    pub(crate) fn add(&mut self, count: u64, hash_sum: u64) {
        self.count += count;
        self.hash_sum = self.hash_sum.wrapping_add(hash_sum);
    }
}

/// The checked history of one host. Store it as JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) log: RunLog,
    pub(crate) classes: Vec<ClassSummary>,
    pub(crate) timeline: BTreeMap<u64, Bin>,
    /// By index into the schedule's events.
    pub(crate) bursts: BTreeMap<u32, BurstSummary>,
    /// The latencies of bystanders near a burst, by the bin of their scheduled time.
    pub(crate) bystanders: BTreeMap<u64, Histogram>,
    /// By sample time.
    pub(crate) samples: BTreeMap<Micros, Sample>,
    pub(crate) broken_flows: BTreeMap<FlowId, PromiseSet>,
    /// For each promise, the violations that `broken_flows` does not list.
    pub(crate) unlisted_violations: [u64; 6],
    pub(crate) waivers: BTreeMap<Waiver, u64>,
    pub(crate) examples: Vec<Violation>,
    /// Indexed by [`Side`].
    pub(crate) digests: [ConnectionDigest; 2],
    pub(crate) anonymous: AnonymousEvidence,
    /// Counts of missing or inconsistent records, by cause.
    pub(crate) record_errors: BTreeMap<String, u64>,
}

impl Summary {
    pub(crate) fn new(log: RunLog) -> Self {
        Self {
            classes: vec![ClassSummary::default(); log.scenario.flows.len()],
            log,
            timeline: BTreeMap::new(),
            bursts: BTreeMap::new(),
            bystanders: BTreeMap::new(),
            samples: BTreeMap::new(),
            broken_flows: BTreeMap::new(),
            unlisted_violations: [0; 6],
            waivers: BTreeMap::new(),
            examples: Vec::new(),
            digests: Default::default(),
            anonymous: AnonymousEvidence::default(),
            record_errors: BTreeMap::new(),
        }
    }

    pub(crate) fn get_bin(&mut self, at: Micros) -> &mut Bin {
        self.timeline.entry(at / BIN_WIDTH).or_default()
    }

    pub(crate) fn get_digest(&mut self, side: Side) -> &mut ConnectionDigest {
        &mut self.digests[side as usize]
    }

    /// Counts a violation, once for each flow and promise.
    pub(crate) fn add_violation(
        &mut self,
        promise: Promise,
        flow: Option<FlowId>,
        at: Micros,
        detail: impl Display,
    ) {
        match flow {
            Some(flow) if !self.broken_flows.entry(flow).or_default().insert(promise) => return,
            Some(_) => {}
            None => self.unlisted_violations[promise as usize] += 1,
        }
        let examples = self
            .examples
            .iter()
            .filter(|example| example.promise == promise);
        if examples.count() < MAX_EXAMPLES {
            let classes = &self.log.scenario.flows;
            self.examples.push(Violation {
                promise,
                flow: flow.map(|flow| format!("{}/{}", classes[flow.class()].name, flow.index())),
                at_ms: to_millis(at),
                detail: detail.to_string(),
            });
        }
    }

    pub(crate) fn add_record_error(&mut self, cause: &str) {
        *self.record_errors.entry(cause.into()).or_default() += 1;
    }

    /// Turns all but `kept_count` of the listed broken flows into counts.
    pub(crate) fn count_broken_flows(&mut self, kept_count: usize) {
        while self.broken_flows.len() > kept_count
            && let Some((flow, promises)) = self.broken_flows.pop_last()
        {
            self.classes[flow.class()].flows.broken += 1;
            for promise in Promise::ALL {
                self.unlisted_violations[promise as usize] += u64::from(promises.contains(promise));
            }
        }
    }

    /// Bounds the size of the summary.
    pub(crate) fn compact(&mut self) {
        self.count_broken_flows(MAX_LISTED_FLOWS);
        self.log.streams.clear();
        for class in &mut self.classes {
            class.live_changes.retain(|_, change| *change != 0);
        }
    }

    /// Adds the summary of another host of the same scenario.
    pub(crate) fn merge(&mut self, other: Self) {
        self.log.errors.extend(other.log.errors);
        self.log.resources.add(&other.log.resources);
        for (class, other) in self.classes.iter_mut().zip(other.classes) {
            class.flows.add(&other.flows);
            class.latencies.merge(&other.latencies);
            class.load.offered_flows += other.load.offered_flows;
            class.load.accepted_flows += other.load.accepted_flows;
            class.load.scheduled_exchanges += other.load.scheduled_exchanges;
            class.load.offered_exchanges += other.load.offered_exchanges;
            class.last_opened_at = class.last_opened_at.max(other.last_opened_at);
            for (index, change) in other.live_changes {
                *class.live_changes.entry(index).or_default() += change;
            }
        }
        for (index, other) in other.timeline {
            let bin = self.timeline.entry(index).or_default();
            bin.exchanges += other.exchanges;
            bin.established += other.established;
            bin.refused += other.refused;
            bin.stalls += other.stalls;
            bin.attempted += other.attempted;
            bin.admitted += other.admitted;
            bin.longest_stall = bin.longest_stall.max(other.longest_stall);
        }
        for (index, burst) in other.bursts {
            self.bursts.entry(index).or_default().merge(burst);
        }
        for (index, latencies) in other.bystanders {
            self.bystanders.entry(index).or_default().merge(&latencies);
        }
        for (at, sample) in other.samples {
            self.samples.entry(at).or_default().merge(sample);
        }
        for (flow, promises) in other.broken_flows {
            self.broken_flows.entry(flow).or_default().0 |= promises.0;
        }
        for (count, other) in self
            .unlisted_violations
            .iter_mut()
            .zip(other.unlisted_violations)
        {
            *count += other;
        }
        for (waiver, count) in other.waivers {
            *self.waivers.entry(waiver).or_default() += count;
        }
        self.examples.extend(other.examples);
        self.anonymous.merge(other.anonymous);
        for (digest, other) in self.digests.iter_mut().zip(other.digests) {
            digest.add(other.count, other.hash_sum);
        }
        for (cause, count) in other.record_errors {
            *self.record_errors.entry(cause).or_default() += count;
        }
    }
}
