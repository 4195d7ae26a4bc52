//! Deadlines: resends, `user_timeout`, the linger and keepalives.

use std::ops::Range;

use pumice_wire::Instant;

use super::{Agent, NoticeKind};
use crate::flow::Phase;
use crate::{Ending, FlowError, FlowId};

/// Idle flows have no timers. A scan visits each one this often in a keepalive interval.
const KEEPALIVE_PASS_COUNT: u32 = 8;
const KEEPALIVE_BATCH_LENGTH: u32 = 256;

/// A pass over all flow indexes, in batches.
#[derive(Debug, Default)]
pub(super) struct Scan {
    pub deadline: Option<Instant>,
    cursor: u32,
}

impl Scan {
    /// The next `length` indexes below `index_limit`, and whether they end the pass.
    pub fn take_batch(&mut self, length: u32, index_limit: u32) -> (Range<u32>, bool) {
        let indexes = self.cursor..self.cursor.saturating_add(length).min(index_limit);
        let is_last = indexes.end == index_limit;
        self.cursor = if is_last { 0 } else { indexes.end };
        (indexes, is_last)
    }
}

impl Agent {
    /// When [`handle_timeout`](Self::handle_timeout) is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        let cluster_deadlines = [
            self.registration
                .as_ref()
                .map(|registration| registration.deadline),
            Some(self.view.get_deadline()),
            self.discovery.deadline,
            self.reseal.scan.deadline,
            self.keepalive.deadline,
            self.monitor.get_repetition().map(|(time, _)| time),
            self.move_queue.front().map(|_| self.next_move_time),
        ];
        cluster_deadlines
            .into_iter()
            .flatten()
            .filter(|_| !self.is_silenced())
            .chain([self.timers.get_deadline(), self.tombstones.deadline])
            .min()
            .filter(|deadline| *deadline != Instant::MAX)
    }

    /// Runs the timers that have expired at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        if !self.is_silenced() {
            self.handle_cluster_timeouts(now);
        }
        let entries = self.timers.pop_due(now);
        self.flows
            .prefetch_flows(entries.iter().map(|&(_, index)| index));
        for (entry, index) in entries {
            if self
                .flows
                .get_mut(index)
                .is_some_and(|flow| flow.timer.take_if_live(entry))
            {
                self.handle_flow_timeout(now, index);
            }
        }
        if self.tombstones.deadline <= now {
            self.tombstones.rotate_generations(now);
        }
    }

    fn handle_cluster_timeouts(&mut self, now: Instant) {
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= now);
        if is_due(
            self.registration
                .as_ref()
                .map(|registration| registration.deadline),
        ) {
            self.send_heartbeats(now);
        }
        if self.view.handle_timeout(&mut self.io.get_prober(now, None)) {
            self.queue_stranded_flows(now);
            self.expedite_discovery(now);
        }
        if !self.move_queue.is_empty() && self.next_move_time <= now {
            self.move_queued_flows(now);
        }
        if let Some((_, address)) = self
            .monitor
            .get_repetition()
            .filter(|(time, _)| *time <= now)
        {
            self.send_queue_probe(now, address);
        }
        if is_due(self.discovery.deadline) {
            self.discover_gateways(now);
        }
        if is_due(self.reseal.scan.deadline) {
            self.reseal_backups(now);
        }
        if is_due(self.keepalive.deadline) {
            self.send_keepalives(now);
        }
    }

    fn handle_flow_timeout(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        match flow.phase {
            Phase::Expired => return,
            Phase::Ended { ending, deadline } if deadline <= now => {
                if ending == Ending::TimeWait {
                    self.tombstones.insert(now, flow.session_id);
                }
                self.expire_flow(index);
                return self.notify(index, NoticeKind::Expired);
            }
            Phase::Ended { .. } => {}
            _ if flow.get_failure_deadline(self.config.user_timeout) <= now => {
                return self.fail_flow(index, FlowError::TimedOut);
            }
            _ => {
                let mut prober = self.io.get_prober(now, Some((index, flow.token)));
                if flow
                    .view
                    .as_mut()
                    .is_some_and(|view| view.handle_timeout(&mut prober))
                {
                    self.fail_over_flow(now, index);
                }
                let flow = &self.flows[index];
                if flow.can_resend() && flow.liveness.get_resend_deadline() <= now {
                    self.handle_silence(now, index);
                }
            }
        }
        self.schedule_flow(index);
    }

    pub(super) fn start_keepalive_scan(&mut self, now: Instant) {
        let batch_count = self
            .flows
            .index_limit
            .div_ceil(KEEPALIVE_BATCH_LENGTH)
            .max(1);
        let deadline = now + self.config.keepalive_interval / (KEEPALIVE_PASS_COUNT * batch_count);
        let deadline = deadline.max(Instant::from_micros(now.as_micros() + 1));
        self.keepalive.deadline = Some(
            self.keepalive
                .deadline
                .map_or(deadline, |other| other.min(deadline)),
        );
    }

    /// Sends a keepalive probe on an established flow, which the peer must answer or deny.
    pub fn probe_flow(&mut self, now: Instant, id: FlowId) {
        if let Some(flow) = self.flows.get_by_id(id)
            && matches!(flow.phase, Phase::Established)
        {
            let probe = flow.liveness.build_probe();
            self.send_packet(now, id.index, &probe, [&[], &[]]);
        }
    }

    fn send_keepalives(&mut self, now: Instant) {
        let (indexes, _) = self
            .keepalive
            .take_batch(KEEPALIVE_BATCH_LENGTH, self.flows.index_limit);
        for index in indexes {
            if let Some(flow) = self.flows.get_mut(index)
                && matches!(flow.phase, Phase::Established)
                && !flow.liveness.is_waiting()
                && flow.liveness.get_idle_time(now) >= self.config.keepalive_interval
            {
                let probe = flow.liveness.build_probe();
                self.send_packet(now, index, &probe, [&[], &[]]);
            }
        }
        self.keepalive.deadline = None;
        if self.flows.active_count > 0 {
            self.start_keepalive_scan(now);
        }
    }
}
