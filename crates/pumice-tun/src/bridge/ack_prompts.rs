//! Bounds the kernel's ACK delay. Agents take 35 ms of silence for a dead gateway, and Linux
//! delays an ACK for 40 to 200 ms. A plain peer's TCP allows for that delay.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_agent::FlowId;
use pumice_wire::{Instant, SequenceNumber};

use super::Bridge;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, Stage};

/// Data waits for one to two of these before the kernel is prompted.
const PROMPT_INTERVAL: Duration = Duration::from_millis(10);

/// When to see whether the kernel has acknowledged a sequence number. A flow has at most one entry.
#[derive(Debug, Default)]
pub(super) struct AckTimers(VecDeque<(Instant, FlowId, SequenceNumber)>);

impl AckTimers {
    /// Starts the timer of `connection`, if it has none and the kernel owes an ACK.
    #[inline]
    pub fn start_timer(&mut self, now: Instant, connection: &mut Connection) {
        if !connection.has_ack_timer
            && let Some(end) = connection.get_unacknowledged_end()
        {
            connection.has_ack_timer = true;
            self.0
                .push_back((now + PROMPT_INTERVAL, connection.id, end));
        }
    }
}

impl Bridge {
    /// When [`Self::handle_timeout`] is due.
    pub fn get_deadline(&self) -> Instant {
        let ack_deadline = self.ack_timers.0.front().map(|(time, ..)| *time);
        let deadlines = self.agent.get_deadline().into_iter().chain(ack_deadline);
        let deadlines = deadlines.chain(self.syn_timers.front().map(|(time, _)| *time));
        deadlines.min().unwrap_or(Instant::MAX)
    }

    pub fn handle_timeout(&mut self, now: Instant, output: &mut Coalescer) {
        self.agent.handle_timeout(now);
        self.save_config_copy();
        self.report_dropped_syns(now);
        while let Some((_, id, end)) = self.ack_timers.0.pop_front_if(|(time, ..)| *time <= now) {
            // `has_ack_timer` stays set, so the flow starts no further timer.
            if (self.agent.get_flow_info(id)).is_some_and(|info| info.plain_tuple.is_some()) {
                continue;
            }
            let connection = self.connections.get_mut(id);
            if let Some(connection) = connection.filter(|open| open.stage == Stage::Established) {
                connection.has_ack_timer = false;
                if !connection.prompt_ack(end, output) {
                    self.ack_timers.start_timer(now, connection);
                }
            }
        }
    }
}
