//! Paces the resends of a host with many flows by their answers.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

/// The tokens that a host gets each second without any answer.
const CAPACITY: u32 = 8;

/// A token bucket. A flow's first move is free, and any other resend takes a token or waits for one.
/// An answered resend returns two, so resends double each round trip on a path that has returned, and
/// nearly stop while they only lengthen a queue. `T` names a flow.
#[derive(Debug)]
pub(crate) struct ResendBudget<T> {
    spent_count: u32,
    refill_time: Instant,
    deferred_flows: VecDeque<T>,
}

impl<T> ResendBudget<T> {
    pub fn new() -> Self {
        Self {
            spent_count: 0,
            refill_time: Instant::ZERO,
            deferred_flows: VecDeque::new(),
        }
    }

    /// Takes a token, or queues `flow` and returns false. The host has `flow_count` flows.
    pub fn try_spend(&mut self, now: Instant, flow: T, flow_count: usize) -> bool {
        if now - self.refill_time >= Duration::from_secs(1) {
            (self.spent_count, self.refill_time) = (0, now);
        }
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

    /// Returns one token. `try_resume` is called with queued flows, oldest first, until one takes it.
    pub fn return_token(&mut self, try_resume: impl FnMut(T) -> bool) {
        if !std::iter::from_fn(|| self.deferred_flows.pop_front()).any(try_resume) {
            self.spent_count = self.spent_count.saturating_sub(1);
        }
    }
}
