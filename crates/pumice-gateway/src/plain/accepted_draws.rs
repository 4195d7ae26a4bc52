//! The draws of the flows that a backend may have accepted since its last report.
//!
//! Each flow's SYN-ACK passes a worker, and every report that the backend computes afterwards covers
//! that flow. So these records and the reports together bound the flows of a backend that is silent.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use pumice_wire::Instant;

use crate::directory::AtomicInstant;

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
        if draw > self.current.load(Relaxed) {
            self.current.fetch_max(draw, Relaxed);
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
