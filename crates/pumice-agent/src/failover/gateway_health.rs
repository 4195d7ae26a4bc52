//! Whether one gateway answers a host.

use std::time::Duration;

use pumice_wire::Instant;

/// A gateway is probed when it has been silent through this many segments that need an answer.
const UNANSWERED_SEGMENT_LIMIT: u8 = 4;
/// With probes 10 ms apart, a busy host suspects a dead gateway 40 ms after its first lost segment.
const PROBE_COUNT: u8 = 3;

/// What a frame proves about its gateway. The network may deliver a copy after the gateway's death.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// The gateway was running at this time or later.
    AliveSince(Instant),
    /// The frame may be such a copy.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Responsive { unanswered_count: u8 },
    Probing { remaining_count: u8 },
    Suspected,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct GatewayHealth {
    /// The latest evidence. [`Instant::ZERO`] if there is none.
    pub heard_time: Instant,
    probe_time: Instant,
    state: State,
}

impl GatewayHealth {
    pub const UNKNOWN: Self = Self {
        heard_time: Instant::ZERO,
        probe_time: Instant::ZERO,
        state: State::Responsive {
            unanswered_count: 0,
        },
    };

    pub fn is_suspected(&self) -> bool {
        self.state == State::Suspected
    }

    pub fn mark_suspected(&mut self) {
        self.state = State::Suspected;
    }

    /// When [`Self::poll_probe`] is due.
    #[inline]
    pub fn get_deadline(&self) -> Instant {
        match self.state {
            State::Probing { .. } => self.probe_time,
            _ => Instant::MAX,
        }
    }

    /// Counts a segment that needs an answer.
    #[inline]
    pub fn handle_sent(&mut self, now: Instant, probe_interval: Duration) {
        if let State::Responsive { unanswered_count } = &mut self.state {
            *unanswered_count += 1;
            if *unanswered_count == 1 {
                self.probe_time = now + probe_interval;
            } else if *unanswered_count == UNANSWERED_SEGMENT_LIMIT {
                let remaining_count = PROBE_COUNT;
                self.state = State::Probing { remaining_count };
            }
        }
    }

    /// Makes the gateway responsive and returns true, if `evidence` is newer than all before it.
    #[inline]
    pub fn handle_evidence(&mut self, evidence: Evidence) -> bool {
        match evidence {
            Evidence::AliveSince(heard_time) if heard_time > self.heard_time => {
                *self = Self {
                    heard_time,
                    ..Self::UNKNOWN
                };
                true
            }
            _ => false,
        }
    }

    /// Returns whether to send a probe now. One `probe_interval` after the last, the gateway is suspected.
    pub fn poll_probe(&mut self, now: Instant, probe_interval: Duration) -> bool {
        match &mut self.state {
            State::Probing { remaining_count } if self.probe_time <= now => {
                self.probe_time = now + probe_interval;
                match remaining_count.checked_sub(1) {
                    Some(count) => *remaining_count = count,
                    None => self.state = State::Suspected,
                }
                !self.is_suspected()
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    #[test]
    fn silent_gateway_gets_three_probes_and_only_new_evidence_clears_it() {
        let (mut health, interval) = (GatewayHealth::UNKNOWN, Duration::from_millis(10));
        let old_evidence = Evidence::AliveSince(to_instant(1));
        health.handle_evidence(old_evidence);
        for _ in 0..4 {
            assert_eq!(health.get_deadline(), Instant::MAX);
            health.handle_sent(to_instant(100), interval);
        }
        let probe_times =
            (100..=140).filter(|&millis| health.poll_probe(to_instant(millis), interval));
        assert_eq!(Vec::from_iter(probe_times), [110, 120, 130]);
        for evidence in [
            Evidence::None,
            old_evidence,
            Evidence::AliveSince(to_instant(130)),
        ] {
            assert!(health.is_suspected());
            health.handle_evidence(evidence);
        }
        assert!(!health.is_suspected());
    }
}
