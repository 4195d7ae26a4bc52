//! Moves the waiting flows off a lost gateway without waiting for their timers.

use std::time::Duration;

use pumice_wire::Instant;

use super::Agent;
use super::silence::BACKOFF_SILENCE_TIME;

/// The flows of a dead gateway move in batches of this size, one a millisecond.
const MOVE_BATCH_LENGTH: usize = 256;
const MOVE_INTERVAL: Duration = Duration::from_millis(1);

impl Agent {
    /// Queues the waiting flows of the shared view whose gateway is suspected or unlisted.
    pub(super) fn queue_stranded_flows(&mut self, now: Instant) {
        self.move_queue.clear();
        for (entry, index) in self.timers.iter_until(now + self.get_max_backoff()) {
            let is_live =
                |flow: &&mut crate::flow::Flow| flow.timer == entry && flow.view.is_none();
            if let Some(id) = self
                .flows
                .get_mut(index)
                .filter(is_live)
                .map(|flow| flow.get_id(index))
                && self.is_stranded(now, index)
            {
                self.move_queue.push_back(id);
            }
        }
    }

    /// Whether the flow at `index` waits on a lost gateway although a better one is known. Under
    /// congestion its own gateway may only be slower, so it waits for its next resend.
    fn is_stranded(&self, now: Instant, index: u32) -> bool {
        let flow = &self.flows[index];
        let view = flow.view.as_ref().unwrap_or(&self.view);
        let is_lost = |key| view.is_suspected(key) || view.get_list().find(key).is_none();
        // The search may have ended before it reached the gateway of a flow that has backed off.
        let has_better_gateway = || {
            flow.liveness.is_backed_off(now)
                && !view.was_heard_within(now, flow.gateway, BACKOFF_SILENCE_TIME)
                && (view.select_responder(now, flow.flow_key, flow.gateway)).is_some()
        };
        flow.can_resend()
            && self.config.anycast.is_none()
            && !view.is_congested(now)
            && !view.is_search_pending(now)
            && (is_lost(flow.gateway) || has_better_gateway())
            && !is_lost(view.select_best(flow.flow_key))
    }

    /// Moves the flow at `index` to the best gateway and resends, if it is stranded.
    pub(super) fn fail_over_flow(&mut self, now: Instant, index: u32) {
        if self.is_stranded(now, index) {
            let flow = &mut self.flows[index];
            let view = flow.view.as_ref().unwrap_or(&self.view);
            flow.gateway = (view.select_responder(now, flow.flow_key, flow.gateway))
                .unwrap_or_else(|| view.select_best(flow.flow_key));
            flow.view_epoch = view.epoch;
            flow.has_moved = true;
            self.counters.move_count += 1;
            self.resend_segment(now, index);
        }
    }

    pub(super) fn move_queued_flows(&mut self, now: Instant) {
        self.next_move_time = now + MOVE_INTERVAL;
        for _ in 0..MOVE_BATCH_LENGTH {
            let Some(id) = self.move_queue.pop_front() else {
                return;
            };
            if self.flows.get_by_id(id).is_some() {
                self.fail_over_flow(now, id.index);
            }
        }
    }
}
