//! Probes ever more gateways until one answers.

use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

/// Each round probes this many times as many gateways as all earlier ones: 1, 3, 12, 48 and so on.
const ROUND_GROWTH_FACTOR: u16 = 3;

/// One host's search. It names gateways by their offset from the first, in the cyclic order of the list.
#[derive(Debug)]
pub(crate) struct Search {
    /// When the next round is due.
    pub deadline: Instant,
    /// No flow may start another search earlier.
    pub next_start: Instant,
    /// The start of the first of the consecutive searches that had no answer, or [`Instant::MAX`].
    pub unanswered_since: Instant,
    round_interval_millis: u16,
    first_index: u16,
    probed_count: u16,
}

impl Search {
    pub const IDLE: Self = Self {
        deadline: Instant::MAX,
        next_start: Instant::ZERO,
        unanswered_since: Instant::MAX,
        round_interval_millis: 0,
        first_index: 0,
        probed_count: 0,
    };

    /// Begins a search whose first probe the caller has sent. Its first round starts at the list's `first_index`.
    pub fn start(&mut self, now: Instant, first_index: u16, round_interval: Duration) {
        self.round_interval_millis = round_interval.as_millis() as u16;
        self.unanswered_since = self.unanswered_since.min(now);
        (self.deadline, self.first_index, self.probed_count) = (now, first_index, 0);
    }

    /// Ends the search, because a ready gateway was heard. Returns whether one was unanswered.
    #[inline]
    pub fn stop(&mut self) -> bool {
        self.deadline = Instant::MAX;
        std::mem::replace(&mut self.unanswered_since, Instant::MAX) != Instant::MAX
    }

    /// The list indexes to probe now, modulo `gateway_count`.
    pub fn poll_round(&mut self, now: Instant, gateway_count: usize) -> Range<usize> {
        if now < self.deadline {
            return 0..0;
        }
        let start = usize::from(self.probed_count);
        let end = gateway_count.min(start + (start + 1) * usize::from(ROUND_GROWTH_FACTOR));
        self.probed_count = end as u16;
        self.deadline = match end < gateway_count {
            true => now + Duration::from_millis(self.round_interval_millis.into()),
            false => Instant::MAX,
        };
        usize::from(self.first_index) + start..usize::from(self.first_index) + end
    }
}
