//! Deadlines: resends, `user_timeout`, the linger and keepalives.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

use super::{Agent, NoticeKind};
use crate::flow::Phase;
use crate::source_quotas::MIN_PROBED_IDLE_TIME;
use crate::{Ending, FlowError, FlowId};

/// Idle flows have no timers. A scan visits each one this often in a keepalive interval.
const KEEPALIVE_PASS_COUNT: u32 = 8;
const KEEPALIVE_BATCH_LENGTH: u32 = 256;

/// Timers that run this late show that the process was paused, which is no silence of its peers.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(1);
/// After a pause, flows have this long to read their answers or resend before they time out.
const PAUSE_GRACE_PERIOD: Duration = Duration::from_secs(5);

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
            Some(self.cluster.get_deadline()),
            self.resend_budget.get_deadline(),
            self.plain.failover_scan.get_deadline(),
            self.reseal.scan.deadline,
            self.keepalive.deadline,
            self.replacement_scan.deadline,
            self.quotas.get_deadline(),
            self.plain.get_deadline(),
            (self.datagrams.as_ref()).and_then(|table| table.get_deadline()),
            (self.plain.refresh_times.peek()).map(|&Reverse((deadline, _))| deadline),
        ];
        cluster_deadlines
            .into_iter()
            .flatten()
            .filter(|_| !self.cluster.is_silenced())
            .chain([self.timers.get_deadline(), self.tombstones.deadline])
            .chain([self.plain.spent_cookies.deadline])
            .min()
            .filter(|deadline| *deadline != Instant::MAX)
    }

    /// Runs the timers that have expired at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        // A grace period is not extended, or the flows of a host that is always late would never fail.
        let deadline = self.timers.get_deadline();
        if now - deadline > MIN_PAUSE_DURATION && deadline > self.grace_end + MIN_PAUSE_DURATION {
            self.grace_end = now + PAUSE_GRACE_PERIOD.min(self.config.user_timeout);
        }
        if !self.cluster.is_silenced() {
            self.handle_cluster_timeouts(now);
        }
        let entries = self.timers.pop_due(now);
        self.prefetch_flows(entries.iter().map(|&(_, index)| index));
        for (entry, index) in entries {
            if self
                .flows
                .get_mut(index)
                .is_some_and(|flow| flow.timer.take_if_live(entry))
            {
                self.handle_flow_timeout(now, index);
            }
        }
        for tombstones in [&mut self.tombstones, &mut self.plain.spent_cookies] {
            if tombstones.deadline <= now {
                tombstones.rotate_generations(now);
            }
        }
    }

    fn handle_cluster_timeouts(&mut self, now: Instant) {
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= now);
        let is_heartbeat_due = is_due(
            self.cluster
                .registration
                .as_ref()
                .map(|state| state.deadline),
        );
        if is_heartbeat_due {
            self.send_heartbeats(now);
        }
        self.cluster
            .request_config_pages(now, self.config.credential.as_ref());
        for (entry, host_index) in self.cluster.host_timers.pop_due(now) {
            if (self.cluster.hosts.get_mut(host_index as usize))
                .is_some_and(|host| host.timer.take_if_live(entry))
            {
                self.handle_host_timeout(now, host_index);
            }
        }
        self.resume_deferred_flows(now);
        if is_due(self.reseal.scan.deadline) {
            self.reseal_backups(now);
        }
        self.probe_full_sources(now);
        self.resend_plain_syn_acks(now);
        self.send_refresh_acks(now);
        self.handle_datagram_timeouts(now);
        if is_due(self.keepalive.deadline) {
            self.send_keepalives(now);
        }
        if is_due(self.replacement_scan.deadline) {
            self.probe_after_replacement(now);
        }
        self.probe_zero_windows(now, is_heartbeat_due);
    }

    fn handle_host_timeout(&mut self, now: Instant, host_index: u32) {
        let (host, mut prober) = self.cluster.get_host_and_prober(now, host_index);
        host.send_probes(&mut prober);
        let is_refresh_due = host.refresh_timer.deadline <= now;
        if std::mem::take(&mut host.is_flow_scan_due) {
            self.expedite_waiting_flows(now, host_index);
        }
        if self.cluster.hosts[host_index as usize].nat.deadline <= now {
            self.handle_nat_timeout(now, host_index);
        }
        if is_refresh_due {
            self.cluster.start_refresh(now, host_index, &mut self.rng);
        }
        self.cluster.schedule_host(host_index);
    }

    fn handle_flow_timeout(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        let final_deadline = flow.get_final_deadline(self.config.user_timeout, self.grace_end);
        if final_deadline <= now && self.flows[index].sequences.try_cancel_optional_probe() {
            self.cluster
                .record_address_change(now, self.flows[index].host_index);
        } else if final_deadline <= now && !self.flows[index].try_cancel_window_update() {
            let flow = &self.flows[index];
            let Phase::Ended { ending, .. } = flow.phase else {
                return self.fail_flow(index, FlowError::TimedOut);
            };
            if ending == Ending::TimeWait {
                self.tombstones.insert(now, flow.session_id);
            }
            self.expire_flow(index);
            return self.notify(index, NoticeKind::Expired);
        }
        // An RST that is still being repeated needs only its session id.
        if let Phase::Ended { deadline, .. } = &mut self.flows[index].phase
            && *deadline <= now
        {
            *deadline = Instant::ZERO;
            self.flows.free_tuple(index);
        }
        if self.flows[index].get_resend_deadline() <= now {
            self.handle_resend_timeout(now, index);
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
            let probe = flow.sequences.build_probe();
            self.send_packet(now, id.index, &probe, [&[], &[]]);
        }
    }

    /// Probes the idle flows of each source that is at its quota. Only an answer can end such a flow.
    fn probe_full_sources(&mut self, now: Instant) {
        while let Some(indexes) = self.quotas.poll_probe(now) {
            for index in indexes {
                let flow = &self.flows[index];
                if !flow.sequences.is_waiting()
                    && flow.sequences.get_idle_time(now) >= MIN_PROBED_IDLE_TIME
                {
                    self.probe_path(now, flow.get_id(index));
                }
            }
        }
    }

    fn send_keepalives(&mut self, now: Instant) {
        let (indexes, _) = self
            .keepalive
            .take_batch(KEEPALIVE_BATCH_LENGTH, self.flows.index_limit);
        for index in indexes {
            if let Some(flow) = self.flows.get_mut(index)
                // The peer of a device behind a NAT waits one more pass, so that the device does not pay
                // for a keepalive from each end.
                && let pass_count = KEEPALIVE_PASS_COUNT + u32::from(flow.return_path.get_peer_gateway().is_some())
                && flow.sequences.get_idle_time(now) >= self.config.keepalive_interval / KEEPALIVE_PASS_COUNT * pass_count
                && (flow.sequences.try_cancel_optional_probe() || !flow.sequences.is_waiting())
            {
                // Rebalancing would take the flow off the one NAT mapping that is kept open.
                let host = &self.cluster.hosts[flow.host_index as usize];
                if flow.gateway == host.nat.gateway && host.gateways.is_usable(flow.gateway) {
                    flow.gateway_epoch = host.gateways.epoch;
                }
                let id = flow.get_id(index);
                self.probe_flow(now, id);
            }
        }
        self.keepalive.deadline = None;
        if self.flows.active_count > 0 {
            self.start_keepalive_scan(now);
        }
    }
}
