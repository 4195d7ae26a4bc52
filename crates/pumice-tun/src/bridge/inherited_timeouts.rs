//! Continues the `user_timeout` of the flows that were unanswered when the previous process ended.

use std::collections::HashMap;
use std::time::Duration;

use pumice_agent::{Agent, FlowId};
use pumice_wire::Instant;

/// A restored flow has at least `user_timeout` divided by this to get an answer, because its
/// unanswered time includes the time in which no agent ran.
const GRACE_DIVISOR: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct InheritedTimeouts {
    /// The time of each flow's restoration, and its deadline.
    periods: HashMap<FlowId, (Instant, Instant)>,
}

impl InheritedTimeouts {
    /// Adds the flow `id`, whose socket has had no answer for `unanswered_duration`.
    pub fn insert_flow(
        &mut self,
        now: Instant,
        agent: &Agent,
        id: FlowId,
        unanswered_duration: Duration,
    ) {
        let user_timeout = agent.get_config().user_timeout;
        let remaining_duration =
            (user_timeout.saturating_sub(unanswered_duration)).max(user_timeout / GRACE_DIVISOR);
        self.periods.insert(id, (now, now + remaining_duration));
    }

    /// When the flow `id` times out. It is `Instant::MAX` once the flow has received a segment.
    pub fn get_deadline(&self, agent: &Agent, id: FlowId) -> Instant {
        let is_unanswered = |restore_time| {
            (agent.get_flow_info(id)).is_some_and(|flow| flow.last_receive_time <= restore_time)
        };
        match self.periods.get(&id) {
            Some(&(restore_time, deadline)) if is_unanswered(restore_time) => deadline,
            _ => Instant::MAX,
        }
    }

    pub fn remove_flow(&mut self, id: FlowId) {
        if !self.periods.is_empty() {
            self.periods.remove(&id);
        }
    }
}
