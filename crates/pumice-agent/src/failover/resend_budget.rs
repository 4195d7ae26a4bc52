//! Paces the resends of a host with many flows while its answers are late.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

use super::MIN_RESEND_INTERVAL;

/// A host with at most this many flows needs no tokens, since it cannot flood a path.
const MAX_UNPACED_FLOW_COUNT: usize = 64;
/// A late answer outweighs this many timely ones, so the loss of a tenth of the round trips is no queue.
const LATE_WEIGHT: u8 = 4;
/// This many timely answers end the budget after any number of late ones.
const MAX_LATE_BALANCE: u8 = 64;
/// A late answer applies the budget for its duration divided by this, since a longer queue has longer pauses.
const PAUSE_DIVISOR: u32 = 8;

/// Silence is no evidence of a queue, since the peer may have vanished. So the budget applies only from a late
/// answer or a gateway's `Queued` until those pause or timely answers outweigh them. Meanwhile a resend takes a
/// token or waits for one, and an answer to a resend adds two. Resends thus double each round trip while they
/// help, and nearly stop while they only lengthen a queue. `T` names a flow.
#[derive(Debug)]
pub(crate) struct ResendBudget<T> {
    /// When the budget stops applying.
    end_time: Instant,
    late_balance: u8,
    token_count: u32,
    deferred_flows: VecDeque<T>,
}

impl<T> ResendBudget<T> {
    pub fn new() -> Self {
        Self {
            end_time: Instant::ZERO,
            late_balance: 0,
            token_count: 0,
            deferred_flows: VecDeque::new(),
        }
    }

    /// When [`Self::poll_resumed_flow`] is due without a further answer.
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.deferred_flows.is_empty()).then_some(self.end_time)
    }

    #[inline]
    pub fn handle_timely_answer(&mut self) {
        self.late_balance = self.late_balance.saturating_sub(1);
        if self.late_balance == 0 {
            self.end_time = Instant::ZERO;
        }
    }

    /// Records a late answer that took `duration`. A flow that `was_deferred` needed no further resend.
    pub fn handle_late_answer(&mut self, now: Instant, duration: Duration, was_deferred: bool) {
        self.handle_queue(now, duration / PAUSE_DIVISOR);
        self.token_count = (self.token_count).saturating_add(2 * u32::from(!was_deferred));
    }

    /// Applies the budget for `duration`, and counts that as one late answer.
    pub fn handle_queue(&mut self, now: Instant, duration: Duration) {
        if now >= self.end_time {
            (self.late_balance, self.token_count) = (0, 0);
        }
        self.end_time = now + duration.max(MIN_RESEND_INTERVAL);
        self.late_balance = (self.late_balance + LATE_WEIGHT).min(MAX_LATE_BALANCE);
    }

    /// Returns whether `flow` may resend, and otherwise queues it. The host has `flow_count` flows.
    pub fn try_spend(&mut self, now: Instant, flow: T, flow_count: usize) -> bool {
        if flow_count <= MAX_UNPACED_FLOW_COUNT || self.try_take_token(now) {
            return true;
        }
        self.deferred_flows.push_back(flow);
        // The oldest entries are those of flows that have timed out again.
        if self.deferred_flows.len() > flow_count {
            self.deferred_flows.pop_front();
        }
        false
    }

    /// Returns the oldest queued flow that still `is_deferred`, if it may resend now.
    #[inline]
    pub fn poll_resumed_flow(
        &mut self,
        now: Instant,
        mut is_deferred: impl FnMut(&T) -> bool,
    ) -> Option<T> {
        while !is_deferred(self.deferred_flows.front()?) {
            self.deferred_flows.pop_front();
        }
        (self.try_take_token(now)).then(|| self.deferred_flows.pop_front())?
    }

    fn try_take_token(&mut self, now: Instant) -> bool {
        let is_allowed = now >= self.end_time || self.token_count > 0;
        self.token_count = self.token_count.saturating_sub(1);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    const SECOND: Duration = Duration::from_secs(1);

    /// A budget in which an answer at 1,000 ms has let flows 0 and 1 resend, and 2 to 9 wait.
    fn create_spent_budget() -> ResendBudget<u32> {
        let (mut budget, now) = (ResendBudget::new(), to_instant(1000));
        budget.handle_late_answer(now, SECOND, false);
        let spent_flows = (0..10).filter(|&flow| budget.try_spend(now, flow, 100));
        assert_eq!(Vec::from_iter(spent_flows), [0, 1]);
        budget
    }

    fn resume_odd_flows(budget: &mut ResendBudget<u32>, millis: u64) -> Vec<u32> {
        let poll_flow = || budget.poll_resumed_flow(to_instant(millis), |flow| flow % 2 == 1);
        Vec::from_iter(std::iter::from_fn(poll_flow))
    }

    #[test]
    fn resends_without_any_answer_need_no_token() {
        let mut budget = ResendBudget::new();
        assert!((0..5000).all(|flow| budget.try_spend(to_instant(flow), flow, 5000)));
        assert_eq!(budget.get_deadline(), None);
    }

    #[test]
    fn only_the_answer_to_a_resend_resumes_two_flows() {
        let mut budget = create_spent_budget();
        assert!(budget.try_spend(to_instant(1000), 10, 64));
        for (was_deferred, expected) in [(true, vec![]), (false, vec![3, 5])] {
            budget.handle_late_answer(to_instant(1100), SECOND, was_deferred);
            assert_eq!(resume_odd_flows(&mut budget, 1100), expected);
        }
    }

    #[test]
    fn pause_in_late_answers_resumes_all_flows() {
        let mut budget = create_spent_budget();
        assert_eq!(budget.get_deadline(), Some(to_instant(1250)));
        budget.handle_late_answer(to_instant(1100), 8 * SECOND, true);
        assert_eq!(resume_odd_flows(&mut budget, 2099), []);
        assert_eq!(resume_odd_flows(&mut budget, 2100), [3, 5, 7, 9]);
        assert_eq!(budget.get_deadline(), None);
    }

    #[test]
    fn four_timely_answers_outweigh_a_late_one() {
        let mut budget = create_spent_budget();
        let resumed_counts = [(); 4].map(|()| {
            budget.handle_timely_answer();
            resume_odd_flows(&mut budget, 1000).len()
        });
        assert_eq!(resumed_counts, [0, 0, 0, 4]);
    }

    #[test]
    fn reported_queue_defers_resends_for_its_duration() {
        let mut budget = ResendBudget::new();
        budget.handle_queue(to_instant(1000), SECOND);
        let results = [1999, 2000].map(|millis| budget.try_spend(to_instant(millis), 1, 100));
        assert_eq!(results, [false, true]);
    }
}
