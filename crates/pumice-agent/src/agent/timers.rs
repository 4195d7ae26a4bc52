//! Deadlines: resends, `user_timeout`, the linger and keepalives.

use std::time::Duration;

use pumice_wire::{Instant, SegmentHeader};

use super::{Agent, NoticeKind};
use crate::cluster::host::LOCAL_HOST;
use crate::flow::Phase;
use crate::source_quotas::MIN_PROBED_IDLE_TIME;
use crate::{Ending, FlowError, FlowId};

/// Timers that run this late show that the process was paused, which is no silence of its peers.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(1);
/// After a pause, flows have this long to read their answers or resend before they time out.
const PAUSE_GRACE_PERIOD: Duration = Duration::from_secs(5);

impl Agent {
    /// When [`handle_timeout`](Self::handle_timeout) is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        let cluster_deadlines = [
            Some(self.cluster.get_deadline()),
            self.resend_budget.get_deadline(),
            self.plain.failover_scan.get_deadline(),
            self.resealer.get_deadline(),
            self.keepalive_scan.get_deadline(),
            self.replacement_scan.get_deadline(),
            self.quotas.get_deadline(),
            self.reset_schedule.get_deadline(),
            self.usage_meter.get_deadline(),
            self.plain.get_deadline(),
            (self.datagrams.as_ref()).and_then(|table| table.get_deadline()),
            self.refresh_acks.get_deadline(),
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
            if (self.reset_schedule.get_deadline()).is_some_and(|deadline| deadline <= now) {
                self.reset_due_flows(now);
            }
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
        self.send_end_reports(now);
        if is_due(self.resealer.get_deadline()) {
            (self.resealer).send_batch(
                now,
                &mut self.flows,
                &mut self.key_usages,
                &mut self.cluster.link,
            );
        }
        self.probe_full_sources(now);
        self.resend_plain_syn_acks(now);
        while let Some((index, outer_tuple, ack)) =
            (self.refresh_acks).poll_ack(now, &self.flows, &mut self.plain)
        {
            if let Some(target) = self.route_segment(now, index, false) {
                self.push_plain_reply(target, outer_tuple, &ack);
            }
        }
        self.handle_datagram_timeouts(now);
        if is_due(self.keepalive_scan.get_deadline()) {
            for id in (self.keepalive_scan).poll_batch(now, &mut self.flows, &self.cluster.hosts) {
                self.probe_flow(now, id);
            }
        }
        if is_due(self.replacement_scan.get_deadline()) {
            let host = &self.cluster.hosts[LOCAL_HOST as usize];
            for id in (self.replacement_scan).poll_batch(now, &self.flows, &self.plain, host) {
                self.probe_path(now, id);
            }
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
            self.cluster
                .open_refresher(now, host_index)
                .start_attempt(&mut self.rng);
        }
        self.cluster.schedule_host(host_index);
    }

    fn handle_flow_timeout(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        let final_deadline = flow.get_final_deadline(self.config.user_timeout, self.grace_end);
        if final_deadline <= now && self.flows[index].sequences.try_cancel_optional_probe() {
            self.cluster
                .open_keepalive(now, self.flows[index].host_index)
                .record_address_change();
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

    /// Sends a keepalive probe on an established flow, which the peer must answer or deny.
    pub fn probe_flow(&mut self, now: Instant, id: FlowId) {
        if let Some(flow) = self.flows.get_by_id(id)
            && matches!(flow.phase, Phase::Established)
        {
            let probe = flow.sequences.build_probe();
            self.send_packet(now, id.index, &probe, [&[], &[]]);
        }
    }

    /// Sends `probe` once on the restored flow `id`, which takes none of its numbers. They need only be old
    /// for the peer, whose answer has the current ones.
    pub fn send_untracked_probe(&mut self, now: Instant, id: FlowId, probe: &SegmentHeader) {
        if (self.flows.get_by_id(id)).is_some_and(|flow| matches!(flow.phase, Phase::Established))
            && !self.cluster.is_silenced()
            && let Some(target) = self.route_segment(now, id.index, false)
        {
            let Some(window) = self.plain.get(id.index).map(|plain| plain.window) else {
                return self.push_packet(id.index, target, probe, [&[], &[]], false);
            };
            self.push_plain_segment(now, id.index, target, probe, [&[], &[]]);
            if let Some(plain) = self.plain.get_mut(id.index) {
                plain.window = window;
            }
        }
    }

    /// Reports that no resend can have the peer's next byte, which waits for the transport's own timer.
    /// The peer's answers then restart `user_timeout`, although they acknowledge nothing new.
    pub fn await_retransmission(&mut self, id: FlowId) {
        if let Some(flow) = self.flows.get_by_id(id)
            && let receive_time = flow.sequences.last_receive_time
            // A restart also ends the backoff, so it must be rare.
            && receive_time - flow.resend_timer.wait_start >= self.config.user_timeout / 4
        {
            self.flows[id.index].resend_timer.restart(receive_time);
            self.schedule_flow(id.index);
        }
    }

    /// Probes the plain peers that have closed their windows, after a failover. A TCP never repeats a window
    /// update, so the flow would wait for the transport's next probe, whose interval grows to two minutes.
    ///
    /// `has_sent_heartbeats` says that the number of answering gateways may have changed.
    fn probe_zero_windows(&mut self, now: Instant, has_sent_heartbeats: bool) {
        let scan = &mut self.plain.failover_scan;
        if !has_sent_heartbeats && scan.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        if let Some(registration) = &self.cluster.registration {
            scan.record_answering_count(now, registration.count_answering_gateways().into());
        }
        let indexes = self.plain.poll_zero_windows(now, |index| {
            let flow = &self.flows[index];
            matches!(flow.phase, Phase::Established) && !flow.sequences.is_waiting()
        });
        // The resend timer repeats a probe whose answer routers still send to the failed gateway.
        for index in indexes {
            self.probe_path(now, self.flows[index].get_id(index));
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
}
