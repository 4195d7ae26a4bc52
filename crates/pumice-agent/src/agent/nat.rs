//! Keeps the idle flows of a device reachable through its NAT.
//!
//! Idle flows move to one gateway, so that one keepalive serves them all. When a reply shows another
//! address or comes from another gateway, each flow probes its peer, and so migrates as an active one does.
//! They also probe if that gateway has lost the lease of one of their holders, which may have no other
//! way to reach the device. No flow probes before a reply, so an outage of any length starts no
//! `user_timeout`.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{DatagramToken, Frame, Instant, hash_underlay_address};
use rand::Rng;

use super::Agent;
use crate::FlowId;
use crate::cluster::discovery::GatewayKey;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::nat_keepalive::NatPresence;
use crate::device_flows::DeviceFlows;
use crate::failover::DestinationDelays;
use crate::flow::Phase;

/// More sends than ever precede an answer on a working path, except in a burst.
const MIN_UNANSWERED_FLUSH_COUNT: u8 = 6;

impl Agent {
    /// Sets the source of this host's datagrams, as its own routing table gives it. A host that is
    /// seen at another address is behind a NAT. A change makes a device's flows migrate at once.
    pub fn set_local_address(&mut self, now: Instant, address: SocketAddr) {
        let (hash, is_first) = (
            hash_underlay_address(address),
            self.cluster.nat_monitor.local_address_hash.is_none(),
        );
        let has_changed = (self.cluster.nat_monitor.local_address_hash.replace(hash))
            .is_some_and(|old| old != hash);
        if has_changed && !self.endpoint_id.is_inside() {
            self.handle_local_move(now, LOCAL_HOST);
        } else if is_first {
            self.cluster.open_keepalive(now, LOCAL_HOST).start_timer();
        }
    }

    /// Makes every flow migrate if it must, because the host's datagrams take another next hop.
    pub fn handle_route_change(&mut self, now: Instant) {
        self.handle_local_move(now, LOCAL_HOST);
    }

    /// Whether this is a device whose NAT may have a broken entry for its port: it keeps sending,
    /// gets no answer, and can move all its flows to another port.
    pub fn may_need_new_port(&self) -> bool {
        // If only the outbound direction fails, peers' resends reset the count, but end no search.
        (self.cluster.link.unanswered_flush_count >= MIN_UNANSWERED_FLUSH_COUNT
            || self.cluster.hosts[LOCAL_HOST as usize]
                .search
                .unanswered_since
                != Instant::MAX)
            && self.cluster.nat_monitor.can_detect_nat()
            && self.cluster.hosts[LOCAL_HOST as usize].nat.presence != NatPresence::Absent
            && !self.has_accepted_flow
            && self.listeners.is_empty()
            && (0..self.flows.index_limit)
                .filter_map(|index| self.flows.get(index))
                .filter(|flow| flow.host_index == LOCAL_HOST && DeviceFlows::needs_mapping(flow))
                .all(|flow| flow.return_path.get_nonce().is_some())
    }

    /// The latest time at which a gateway is known to have been running. A peer's resends do not
    /// advance it, since they also arrive while this host's own datagrams are lost.
    pub fn get_heard_time(&self) -> Instant {
        self.cluster.link.heard_time
    }

    /// Whether this end of the flow at `index` is a device that only some gateways may reach.
    #[inline]
    pub(super) fn may_have_nat(&self, index: u32) -> bool {
        let flow = &self.flows[index];
        let nat = &self.cluster.hosts[flow.host_index as usize].nat;
        // The timer of restored flows runs before the runtime has reported the host's address.
        flow.is_opener
            && (self.cluster.nat_monitor.can_detect_nat() || nat.deadline != Instant::MAX)
            && nat.presence != NatPresence::Absent
    }

    fn open_device_flows(&mut self, now: Instant, host_index: u32) -> DeviceFlows<'_> {
        DeviceFlows {
            now,
            flows: &mut self.flows,
            host: &mut self.cluster.hosts[host_index as usize],
            host_index,
            is_steered: self.config.anycast.is_none(),
        }
    }

    pub(super) fn handle_nat_timeout(&mut self, now: Instant, host_index: u32) {
        let nat = &self.cluster.hosts[host_index as usize].nat;
        if let Some(cursor) = nat.probe_cursor {
            return self.probe_batch(now, host_index, cursor);
        }
        if nat.presence == NatPresence::Absent {
            return self.cluster.open_keepalive(now, host_index).restart_timer();
        }
        if nat.presence != NatPresence::Moved {
            let is_awaiting_reply = nat.is_awaiting_reply();
            self.check_downloads(now, host_index);
            if !is_awaiting_reply && !self.select_keepalive_gateway(now, host_index) {
                self.renew_watch_of_busy_host(now, host_index);
                return self
                    .cluster
                    .open_keepalive(now, host_index)
                    .schedule_download_check();
            }
        }
        let selector = self.rng.random();
        if let Some(target) = self
            .cluster
            .open_keepalive(now, host_index)
            .get_target(selector)
            && target.address.ip().to_canonical().is_ipv6()
            && self.cluster.hosts[host_index as usize].nat.try_skip_reply()
        {
            self.cluster.link.push_frame(target, &Frame::NatRefresh {});
            self.cluster.open_keepalive(now, host_index).restart_timer();
            return self
                .cluster
                .open_keepalive(now, host_index)
                .schedule_download_check();
        }
        self.send_nat_keepalive(now, host_index, selector);
    }

    fn send_nat_keepalive(&mut self, now: Instant, host_index: u32, selector: u32) {
        self.cluster
            .open_keepalive(now, host_index)
            .start_attempt(selector);
        let first_flow_index = self.cluster.hosts[host_index as usize].flow_indexes.start;
        if let Some(target) = self
            .cluster
            .open_keepalive(now, host_index)
            .get_target(selector)
        {
            // An outside endpoint's incarnation is random, and is sent nowhere else.
            let token = DatagramToken(self.incarnation.0 ^ host_index);
            let holder_ids = self
                .open_device_flows(now, host_index)
                .encode_unchecked_holders();
            self.cluster
                .link
                .push_nat_keepalive(target, token, &holder_ids);
            // These share the fate of the keepalive, which is repeated until it has a reply.
            if self.cluster.hosts[host_index as usize].nat.presence == NatPresence::Moved {
                self.report_unconfirmed_closes(now, target);
            }
            // The trace tells a load generator which device's address the keepalive has.
            if host_index != LOCAL_HOST {
                (self.cluster.link).add_trace(self.flows[first_flow_index].token, false);
            }
        }
    }

    /// A host without idle flows sends no keepalive, whose reply would show that its gateway has lost the
    /// watch or is gone. So it renews the watch in place of each keepalive, at a gateway that a flow uses.
    fn renew_watch_of_busy_host(&mut self, now: Instant, host_index: u32) {
        if host_index != LOCAL_HOST || self.config.anycast.is_some() {
            return;
        }
        self.open_device_flows(now, host_index)
            .follow_used_gateway();
        (self.cluster)
            .open_keepalive(now, host_index)
            .renew_watch(self.flows.active_count > 0);
    }

    /// A peer that is paused for any time must not lose a flow that only its device's NAT makes send.
    pub(super) fn probe_path(&mut self, now: Instant, id: FlowId) {
        if (self.flows.get_by_id(id)).is_some_and(|flow| matches!(flow.phase, Phase::Established)) {
            self.flows[id.index].sequences.mark_probe_optional();
            self.probe_flow(now, id);
        }
    }

    /// Returns whether any flow is idle. Otherwise it sets the timer to when one will be.
    fn select_keepalive_gateway(&mut self, now: Instant, host_index: u32) -> bool {
        let keepalive = self.cluster.open_keepalive(now, host_index);
        let (min_idle_time, interval) = (keepalive.get_min_idle_time(), keepalive.get_interval());
        let max_idle_time = (self.open_device_flows(now, host_index))
            .select_keepalive_gateway(min_idle_time, interval);
        match max_idle_time {
            None => self.cluster.hosts[host_index as usize].nat.deadline = Instant::MAX,
            Some(idle_time) if idle_time < min_idle_time => self
                .cluster
                .open_keepalive(now - idle_time, host_index)
                .restart_timer(),
            Some(_) => return true,
        }
        false
    }

    /// Makes the host's flows probe their peers as soon as a gateway answers.
    pub(super) fn handle_local_move(&mut self, now: Instant, host_index: u32) {
        if host_index == LOCAL_HOST {
            // The handshakes on the new route would all seem late, if it is longer.
            self.destination_delays = DestinationDelays::default();
        }
        let nat = &mut self.cluster.hosts[host_index as usize].nat;
        nat.handle_move(now);
        self.cluster.schedule_host(host_index);
    }

    /// Probes the host's flows from `first_index` on, the idle ones through the keepalive's gateway.
    fn probe_batch(&mut self, now: Instant, host_index: u32, first_index: u32) {
        let min_idle_time = (self.cluster.open_keepalive(now, host_index)).get_min_idle_time();
        for id in
            (self.open_device_flows(now, host_index)).take_probe_batch(first_index, min_idle_time)
        {
            self.probe_path(now, id);
        }
        let mut keepalive = self.cluster.open_keepalive(now, host_index);
        if keepalive.host.nat.probe_cursor.is_some() {
            return self.cluster.schedule_host(host_index);
        }
        keepalive.restart_timer();
        keepalive.schedule_download_check();
    }

    /// Records that the device's flow at `index` has received a full segment.
    #[inline]
    pub(super) fn watch_download(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        let host_index = flow.host_index;
        let nat = &mut self.cluster.hosts[host_index as usize].nat;
        if nat.deadline != Instant::MAX && nat.downloads.record_segment(flow, index) {
            (self.cluster.open_keepalive(now, host_index)).schedule_download_check();
        }
    }

    fn check_downloads(&mut self, now: Instant, host_index: u32) {
        let probes = self.open_device_flows(now, host_index).check_downloads();
        if probes.is_link_probe_due {
            let gateways = &self.cluster.hosts[host_index as usize].gateways;
            let answer_time = gateways.heard_time - Duration::from_millis(1);
            let key = gateways.select_next(self.rng.random(), GatewayKey::NONE, 1, answer_time);
            if let Some(address) = self.config.anycast.or(gateways.get_address(key)) {
                self.cluster.send_probe(now, host_index, address);
            }
        }
        self.probe_downloads(now, probes.stalled_ids);
    }

    /// Takes a gateway's answer to a probe from `send_time`.
    pub(super) fn probe_downloads_on_idle_link(
        &mut self,
        now: Instant,
        host_index: u32,
        send_time: Instant,
    ) {
        let stalled_ids = (self.open_device_flows(now, host_index)).handle_probe_reply(send_time);
        self.probe_downloads(now, stalled_ids);
    }

    fn probe_downloads(&mut self, now: Instant, stalled_ids: Vec<FlowId>) {
        for id in stalled_ids {
            if !self.is_awaiting_answer(id) {
                self.probe_path(now, id);
            }
        }
    }
}
