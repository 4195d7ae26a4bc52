//! Paces the resends of a host with many flows by their answers.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

use super::MIN_RESEND_INTERVAL;
use super::resend_timer::RECOVERY_BOUND;

const CAPACITY: u32 = 8;
/// A host with at most this many flows needs no tokens. It cannot flood a path, and has too few answers to return them.
const MAX_UNPACED_FLOW_COUNT: usize = 64;
/// The least time between two resends that skip their backoff. Random loss needs few, and a storm gets no more.
const SKIP_SPACING: Duration = Duration::from_millis(50);

/// A token bucket. A flow's first move is free, and any other resend takes a token or waits for one.
/// Answers return tokens, so resends double each round trip on a path that has returned, and nearly
/// stop while they only lengthen a queue. `T` names a flow.
#[derive(Debug)]
pub(crate) struct ResendBudget<T> {
    spent_count: u32,
    /// When tokens return without any answer, or [`Instant::MAX`] while the bucket is full.
    pub deadline: Instant,
    deferred_flows: VecDeque<T>,
    next_skip_time: Instant,
}

impl<T> ResendBudget<T> {
    pub fn new() -> Self {
        Self {
            spent_count: 0,
            deadline: Instant::MAX,
            deferred_flows: VecDeque::new(),
            next_skip_time: Instant::ZERO,
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.spent_count == 0
    }

    /// Takes a token, or queues `flow` and returns false. The host has `flow_count` flows.
    pub fn try_spend(&mut self, now: Instant, flow: T, flow_count: usize) -> bool {
        if flow_count <= MAX_UNPACED_FLOW_COUNT {
            return true;
        }
        self.deadline = self.deadline.min(now + MIN_RESEND_INTERVAL);
        let has_token = self.spent_count < CAPACITY;
        self.spent_count += u32::from(has_token);
        if !has_token {
            self.deferred_flows.push_back(flow);
            // The oldest entries are those of flows that have timed out again.
            if self.deferred_flows.len() > flow_count {
                self.deferred_flows.pop_front();
            }
        }
        has_token
    }

    /// Whether a flow that resends after `silence` may skip its backoff, to meet P4 under random loss.
    pub fn try_skip_backoff(&mut self, now: Instant, silence: Duration, flow_count: usize) -> bool {
        let may_skip = flow_count > MAX_UNPACED_FLOW_COUNT
            && (MIN_RESEND_INTERVAL..RECOVERY_BOUND).contains(&silence)
            && self.spent_count <= CAPACITY / 2
            && now >= self.next_skip_time;
        if may_skip {
            self.next_skip_time = now + SKIP_SPACING;
        }
        may_skip
    }

    /// Returns one token. The oldest queued flow that still `is_deferred` takes it, and is the result.
    pub fn return_token(&mut self, now: Instant, is_deferred: impl FnMut(&T) -> bool) -> Option<T> {
        let flow = std::iter::from_fn(|| self.deferred_flows.pop_front()).find(is_deferred);
        self.spent_count = self.spent_count.saturating_sub(flow.is_none().into());
        self.deadline = match self.is_full() {
            true => Instant::MAX,
            false => now + MIN_RESEND_INTERVAL,
        };
        flow
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    #[test]
    fn budget_defers_resends_until_a_token_returns() {
        let mut budget = ResendBudget::new();
        let spent_flows = (0..12).filter(|&flow| budget.try_spend(to_instant(1000), flow, 100));
        assert_eq!(spent_flows.count(), 8);
        assert!(budget.try_spend(to_instant(1000), 12, 64));
        assert_eq!(budget.deadline, to_instant(1250));
        let mut return_token = |()| budget.return_token(to_instant(1100), |flow| flow % 2 == 1);
        assert_eq!([(); 2].map(&mut return_token), [Some(9), Some(11)]);
        assert_eq!([(); 8].map(&mut return_token), [None; 8]);
        assert!(budget.is_full() && budget.deadline == Instant::MAX);
    }

    #[test]
    fn busy_host_skips_one_backoff_in_50_ms_within_p4() {
        let mut budget = ResendBudget::<u32>::new();
        let mut try_skip = |millis, silence_millis, flow_count| {
            let silence = Duration::from_millis(silence_millis);
            budget.try_skip_backoff(to_instant(millis), silence, flow_count)
        };
        assert!(!try_skip(5000, 500, 64) && !try_skip(5000, 100, 65) && !try_skip(5000, 2000, 65));
        let skip_count = (5000..6000).filter(|&millis| try_skip(millis, 500, 65));
        assert_eq!(skip_count.count(), 20);
    }
}
