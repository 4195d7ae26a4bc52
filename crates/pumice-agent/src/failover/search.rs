//! Probes ever more gateways until one answers.

use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

use super::MIN_RESEND_INTERVAL;

/// The probes that a host may send while its silence can still be a storm. With a third of the gateways
/// dead, they and the moves before them all fail for fewer than one flow in 100 million.
pub(crate) const EARLY_PROBE_COUNT: usize = 11;

/// One host's search. It probes four gateways a round up to [`EARLY_PROBE_COUNT`], and from the *sweep*
/// on four times as many in each round. It names gateways by their index in the list.
#[derive(Debug)]
pub(crate) struct Search {
    /// When the next round is due, or [`Instant::MAX`] between searches.
    pub deadline: Instant,
    sweep_time: Instant,
    /// The start of the first of the consecutive searches that had no answer, or [`Instant::MAX`].
    pub unanswered_since: Instant,
    first_index: u16,
    probed_count: u16,
}

impl Search {
    pub const IDLE: Self = Self {
        deadline: Instant::MAX,
        sweep_time: Instant::ZERO,
        unanswered_since: Instant::MAX,
        first_index: 0,
        probed_count: 0,
    };

    /// Whether a flow may start a search. An unanswered one is repeated when its silence has grown
    /// fourfold, or after `max_interval`.
    pub fn is_due(&self, now: Instant, max_interval: Duration) -> bool {
        let interval = (3 * (self.sweep_time - self.unanswered_since)).min(max_interval);
        self.unanswered_since == Instant::MAX
            || self.deadline == Instant::MAX && now >= self.sweep_time + interval
    }

    /// Whether the silence of the latest search may still be a storm.
    pub fn is_early(&self, now: Instant) -> bool {
        now < self.sweep_time
    }

    /// Whether a round is due before the sweep.
    pub fn has_early_round(&self) -> bool {
        self.is_early(self.deadline)
    }

    /// Begins a search at the list's `first_index`, or brings the sweep of the running one forward.
    pub fn start(&mut self, now: Instant, first_index: u16, sweep_time: Instant) {
        let sweep_time = sweep_time.max(now);
        if self.deadline == Instant::MAX {
            self.unanswered_since = self.unanswered_since.min(now);
            (self.deadline, self.sweep_time) = (now, sweep_time);
            (self.first_index, self.probed_count) = (first_index, 0);
        } else if sweep_time < self.sweep_time {
            (self.deadline, self.sweep_time) = (self.deadline.min(sweep_time), sweep_time);
        }
    }

    /// Ends the search, because a ready gateway was heard. Returns whether one was unanswered.
    #[inline]
    pub fn stop(&mut self) -> bool {
        self.deadline = Instant::MAX;
        std::mem::replace(&mut self.unanswered_since, Instant::MAX) != Instant::MAX
    }

    /// The list indexes to probe now, modulo `gateway_count`. The next round follows after `interval`.
    pub fn poll_round(
        &mut self,
        now: Instant,
        gateway_count: usize,
        interval: Duration,
    ) -> Range<usize> {
        if now < self.deadline {
            return 0..0;
        }
        let (start, is_early) = (usize::from(self.probed_count), self.is_early(now));
        let limit = if is_early {
            (start + 4).min(EARLY_PROBE_COUNT)
        } else {
            usize::MAX
        };
        let end = (4 * start + 3).min(limit).min(gateway_count);
        self.probed_count = end as u16;
        self.deadline = match now + interval.min(MIN_RESEND_INTERVAL) {
            _ if end == gateway_count => Instant::MAX,
            time if end == EARLY_PROBE_COUNT => time.max(self.sweep_time),
            time => time,
        };
        usize::from(self.first_index) + start..usize::from(self.first_index) + end
    }
}
