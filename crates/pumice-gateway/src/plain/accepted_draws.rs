//! The draws of the flows that a backend may have accepted since its last report.
//!
//! Each flow's SYN-ACK passes a worker, and every report that the backend computes afterwards covers
//! that flow. So these records and the reports together bound the flows of a backend that is silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{FlowHashKind, Instant, ServiceId, Threshold, wire_struct};

use crate::directory::AtomicInstant;

/// The records for all backends of each configured service, indexed by [`FlowHashKind`].
pub(crate) type ServiceDraws = HashMap<ServiceId, Arc<[AcceptedDraws; 2]>>;

wire_struct! {
    /// The highest draw of each [`FlowHashKind`] among some flows.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(crate) struct DrawBound {
        pub tuple: u32,
        pub source: u32,
    }
}

impl DrawBound {
    pub fn from_records(records: &[AcceptedDraws; 2]) -> Self {
        let [tuple, source] = records.each_ref().map(AcceptedDraws::get_max_draw);
        Self { tuple, source }
    }

    pub fn from_threshold(threshold: &Threshold) -> Self {
        let get_draw = |kind| threshold.max_draw.max(1) * u32::from(threshold.kind == kind);
        Self {
            tuple: get_draw(FlowHashKind::Tuple),
            source: get_draw(FlowHashKind::Source),
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            tuple: self.tuple.max(other.tuple),
            source: self.source.max(other.source),
        }
    }

    /// How many of `backend_count` backends with this bound are candidates for an average tuple.
    pub fn count_candidates(self, backend_count: u64) -> u64 {
        ((u64::from(self.tuple) + u64::from(self.source)) * backend_count) >> u32::BITS
    }

    /// Omits a kind without flows. A draw of 0 is recorded as 1.
    pub fn iter_thresholds(self, service_id: ServiceId) -> impl Iterator<Item = Threshold> {
        let kinds = [FlowHashKind::Tuple, FlowHashKind::Source].into_iter();
        let draws = kinds.zip([self.tuple, self.source]);
        (draws.filter(|&(_, max_draw)| max_draw > 0)).map(move |(kind, max_draw)| Threshold {
            service_id,
            kind,
            max_draw,
        })
    }
}

/// Two generations of the highest draw of one kind among the SYN-ACKs that this gateway has forwarded.
#[derive(Default)]
pub(crate) struct AcceptedDraws {
    /// Workers write only this field.
    current: AtomicU32,
    previous: AtomicU32,
    rotated_at: AtomicInstant,
}

impl AcceptedDraws {
    pub fn record_draw(&self, draw: u32) {
        if draw >= self.current.load(Relaxed) {
            self.current.fetch_max(draw.max(1), Relaxed);
        }
    }

    /// Drops the previous generation if a report that was computed after `reported_at` covers it.
    /// One `period` allows for the SYN-ACKs that workers record after `now`.
    pub fn rotate_generations(&self, now: Instant, period: Duration, reported_at: Instant) {
        if reported_at > self.rotated_at.load() + period {
            self.previous.store(self.current.swap(0, Relaxed), Relaxed);
            self.rotated_at.advance(now);
        }
    }

    pub fn get_max_draw(&self) -> u32 {
        self.current.load(Relaxed).max(self.previous.load(Relaxed))
    }
}
