//! Keeps the idle flows of a device reachable through its NAT.
//!
//! Idle flows move to one gateway, so that one keepalive serves them all. When a reply shows another
//! address or comes from another gateway, each flow probes its peer, and so migrates as an active one does.
//! They also probe if that gateway has lost the lease of one of their holders, which may have no other
//! way to reach the device. No flow probes before a reply, so an outage of any length starts no
//! `user_timeout`.

mod alias;
mod anycast;
mod downloads;
mod watch;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{DatagramToken, EndpointId, Frame, Instant, hash_underlay_address};
use rand::Rng;

pub(super) use self::watch::ListWatch;
use super::input::DropReason;
use super::{Agent, Arrival};
use crate::FlowId;
use crate::discovery::GatewayKey;
use crate::failover::{DestinationDelays, Evidence};
use crate::flow::{Flow, Phase};
use crate::host::LOCAL_HOST;
use crate::link::Target;
use crate::nat_keepalive::NatPresence;

/// With the interval below, a host probes at most 25,600 flows a second.
const PROBE_BATCH_LENGTH: u32 = 256;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The most holders that one keepalive names. A host with more probes its flows instead.
const MAX_HOLDER_COUNT: usize = 256;
/// More sends than ever precede an answer on a working path, except in a burst.
const MIN_UNANSWERED_FLUSH_COUNT: u8 = 6;

impl Agent {
    /// Sets the source of this host's datagrams, as its own routing table gives it. A host that is
    /// seen at another address is behind a NAT. A change makes a device's flows migrate at once.
    pub fn set_local_address(&mut self, now: Instant, address: SocketAddr) {
        let (hash, is_first) = (
            hash_underlay_address(address),
            self.local_address_hash.is_none(),
        );
        let has_changed = (self.local_address_hash.replace(hash)).is_some_and(|old| old != hash);
        if has_changed && !self.endpoint_id.is_inside() {
            self.handle_local_move(now, LOCAL_HOST);
        } else if is_first {
            self.start_nat_timer(now, LOCAL_HOST);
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
        (self.io.link.unanswered_flush_count >= MIN_UNANSWERED_FLUSH_COUNT
            || self.hosts[LOCAL_HOST as usize].search.unanswered_since != Instant::MAX)
            && self.can_detect_nat()
            && self.hosts[LOCAL_HOST as usize].nat.presence != NatPresence::Absent
            && !self.has_accepted_flow
            && self.listeners.is_empty()
            && (0..self.flows.index_limit)
                .filter_map(|index| self.flows.get(index))
                .all(|flow| {
                    !is_device_flow(flow, LOCAL_HOST) || flow.return_path.get_nonce().is_some()
                })
    }

    /// The latest time at which a gateway is known to have been running. A peer's resends do not
    /// advance it, since they also arrive while this host's own datagrams are lost.
    pub fn get_heard_time(&self) -> Instant {
        self.io.link.heard_time
    }

    /// False until the runtime has reported the host's own address, and always for an inside endpoint.
    #[inline]
    fn can_detect_nat(&self) -> bool {
        (self.local_address_hash.is_some() || self.config.assume_nat)
            && !self.endpoint_id.is_inside()
    }

    /// Whether this end of the flow at `index` is a device that only some gateways may reach.
    #[inline]
    pub(super) fn may_have_nat(&self, index: u32) -> bool {
        let flow = &self.flows[index];
        let nat = &self.hosts[flow.host_index as usize].nat;
        // The timer of restored flows runs before the runtime has reported the host's address.
        flow.is_opener
            && (self.can_detect_nat() || nat.deadline != Instant::MAX)
            && nat.presence != NatPresence::Absent
    }

    /// Whether this host has detected a NAT, or has moved and may have one.
    pub(super) fn is_behind_nat(&self) -> bool {
        let presence = self.hosts[LOCAL_HOST as usize].nat.presence;
        matches!(presence, NatPresence::Present | NatPresence::Moved)
    }

    /// Starts the keepalive timer of a device, unless it runs or is not needed.
    pub(super) fn start_nat_timer(&mut self, now: Instant, host_index: u32) {
        if self.can_detect_nat() && self.hosts[host_index as usize].nat.deadline == Instant::MAX {
            self.restart_nat_timer(now, host_index);
        }
    }

    /// Records the address that the backup of a device's new flow names.
    pub(super) fn record_handshake_address(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        address_hash: u32,
    ) {
        let presence = self.detect_nat(address_hash);
        let is_only_flow = host_index != LOCAL_HOST || self.flows.active_count == 1;
        if self.can_detect_nat() {
            let nat = &mut self.hosts[host_index as usize].nat;
            nat.handle_handshake(presence, (arrival.key, address_hash), is_only_flow);
            self.start_nat_timer(arrival.now, host_index);
        }
        // The watch follows a refresh, so that a short connection costs none.
        if self.is_watch_due(arrival.now, host_index) {
            self.expedite_refresh(arrival.now, host_index);
        }
    }

    /// What follows from a gateway's hash of the host's address.
    fn detect_nat(&self, address_hash: u32) -> NatPresence {
        match self.local_address_hash {
            _ if self.config.assume_nat => NatPresence::Present,
            None => NatPresence::Unknown,
            Some(hash) if hash == address_hash => NatPresence::Absent,
            Some(_) => NatPresence::Present,
        }
    }

    /// Records that a gateway has seen the host at a new address.
    pub(super) fn record_address_change(&mut self, now: Instant, host_index: u32) {
        let nat = &mut self.hosts[host_index as usize].nat;
        if nat.presence == NatPresence::Absent {
            nat.presence = NatPresence::Unknown;
        }
        nat.forget_mapping();
        self.start_nat_timer(now, host_index);
    }

    fn restart_nat_timer(&mut self, start_time: Instant, host_index: u32) {
        let interval = self.get_keepalive_interval(host_index);
        let nat = &mut self.hosts[host_index as usize].nat;
        nat.deadline = match interval.is_zero() || nat.presence == NatPresence::Absent {
            true => Instant::MAX,
            false if nat.mapping_expiry > start_time => {
                nat.mapping_expiry.min(start_time + interval)
            }
            false => start_time + interval,
        };
        self.schedule_host(host_index);
    }

    pub(super) fn handle_nat_timeout(&mut self, now: Instant, host_index: u32) {
        let nat = &self.hosts[host_index as usize].nat;
        if let Some(cursor) = nat.probe_cursor {
            return self.probe_batch(now, host_index, cursor);
        }
        if nat.presence == NatPresence::Absent {
            return self.restart_nat_timer(now, host_index);
        }
        if nat.presence != NatPresence::Moved {
            let is_awaiting_reply = nat.is_awaiting_reply();
            self.check_downloads(now, host_index);
            if !is_awaiting_reply && !self.select_keepalive_gateway(now, host_index) {
                self.renew_watch_of_busy_host(now, host_index);
                return self.schedule_download_check(now, host_index);
            }
        }
        let selector = self.rng.random();
        if let Some(target) = self.get_keepalive_target(host_index, selector)
            && target.address.ip().to_canonical().is_ipv6()
            && self.hosts[host_index as usize].nat.try_skip_reply()
        {
            self.io.link.push_frame(target, &Frame::NatRefresh {});
            self.restart_nat_timer(now, host_index);
            return self.schedule_download_check(now, host_index);
        }
        self.send_nat_keepalive(now, host_index, selector);
    }

    fn get_keepalive_target(&self, host_index: u32, selector: u32) -> Option<Target> {
        let host = &self.hosts[host_index as usize];
        match self.config.anycast {
            Some(address) => Some(Target::for_flow(address, host.anycast_lane_count, selector)),
            None => host.gateways.get_target(host.nat.gateway, selector),
        }
    }

    fn send_nat_keepalive(&mut self, now: Instant, host_index: u32, selector: u32) {
        let host = &mut self.hosts[host_index as usize];
        let interval = self.config.nat_keepalive_interval;
        let (is_retry, is_steered) = (host.nat.is_awaiting_reply(), self.config.anycast.is_none());
        if (is_retry || host.nat.presence == NatPresence::Moved) && is_steered {
            // By the next attempt, the search has found a gateway that answers.
            host.start_search(now, selector as u16);
            host.try_probe_unlisted_seeds(&mut self.io.get_prober(now, host_index));
        }
        let retry_limit = if interval.is_zero() {
            self.config.user_timeout / 4
        } else {
            interval
        };
        let must_move = host.nat.start_attempt(now, retry_limit)
            || host.gateways.get_list().find(host.nat.gateway).is_none();
        if must_move && is_steered {
            let answer_time = host.gateways.heard_time - Duration::from_millis(1);
            host.nat.gateway =
                (host.gateways).select_next(selector, host.nat.gateway, 1, answer_time);
            host.nat.forget_mapping();
        }
        let first_flow_index = host.flow_indexes.start;
        if let Some(target) = self.get_keepalive_target(host_index, selector) {
            // An outside endpoint's incarnation is random, and is sent nowhere else.
            let token = DatagramToken(self.incarnation.0 ^ host_index);
            let holder_ids = self.encode_unchecked_holders(host_index);
            self.io.link.push_nat_keepalive(target, token, &holder_ids);
            // These share the fate of the keepalive, which is repeated until it has a reply.
            if self.hosts[host_index as usize].nat.presence == NatPresence::Moved {
                self.report_unconfirmed_closes(now, target);
            }
            // The trace tells a load generator which device's address the keepalive has.
            if host_index != LOCAL_HOST {
                (self.io.link).add_trace(self.flows[first_flow_index].token, false);
            }
        }
    }

    /// The holders of the host's flows, if the gateway must be asked for their leases. Behind routers
    /// every gateway passes the NAT, so none is asked.
    fn encode_unchecked_holders(&mut self, host_index: u32) -> Vec<u8> {
        let host = &mut self.hosts[host_index as usize];
        if host.nat.lapse_counter.is_some() || self.config.anycast.is_some() {
            return Vec::new();
        }
        let indexes = host.flow_indexes.start..host.flow_indexes.end.min(self.flows.index_limit);
        let holder_ids = BTreeSet::from_iter(indexes.filter_map(|index| {
            let flow = self.flows.get_mut(index)?;
            is_device_flow(flow, host_index).then_some(flow.peer_id)
        }));
        if holder_ids.len() > MAX_HOLDER_COUNT {
            host.nat.forget_mapping();
            return Vec::new();
        }
        holder_ids.iter().flat_map(encode).collect()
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
        let min_idle_time = self.get_min_idle_time(host_index);
        let interval = self.get_keepalive_interval(host_index);
        let host = &mut self.hosts[host_index as usize];
        let (mut max_idle_time, mut other_gateway, mut is_gateway_used) = (None, None, false);
        host.nat.mapping_expiry = Instant::MAX;
        for index in host.flow_indexes.start..host.flow_indexes.end.min(self.flows.index_limit) {
            let Some(flow) =
                (self.flows.get_mut(index)).filter(|flow| is_device_flow(flow, host_index))
            else {
                continue;
            };
            // A flow that awaits an answer has an `idle_time` of 0, because its resend timer handles a
            // failure.
            let idle_time =
                flow.sequences.get_idle_time(now) * u32::from(!flow.sequences.is_waiting());
            max_idle_time = max_idle_time.max(Some(idle_time));
            match (idle_time >= min_idle_time, flow.gateway == host.nat.gateway) {
                _ if self.config.anycast.is_some() => {}
                (true, true) => is_gateway_used = true,
                (true, false) => other_gateway = Some(flow.gateway),
                (false, true) => {}
                (false, false) => {
                    let expiry = now + (interval - idle_time);
                    host.nat.mapping_expiry = host.nat.mapping_expiry.min(expiry);
                }
            }
        }
        if let Some(gateway) = other_gateway {
            host.nat.forget_mapping();
            if !is_gateway_used {
                host.nat.gateway = gateway;
            }
        }
        match max_idle_time {
            None => host.nat.deadline = Instant::MAX,
            Some(idle_time) if idle_time < min_idle_time => {
                self.restart_nat_timer(now - idle_time, host_index)
            }
            Some(_) => return true,
        }
        false
    }

    /// The interval begins at a receipt, but a NAT counts from the host's last datagram, which is up to a
    /// round trip earlier.
    fn get_keepalive_interval(&self, host_index: u32) -> Duration {
        match self.hosts[host_index as usize].nat.is_reply_late {
            true => self.config.nat_keepalive_interval * 3 / 4,
            false => self.config.nat_keepalive_interval,
        }
    }

    /// The slack bounds how often a host with many flows scans them.
    fn get_min_idle_time(&self, host_index: u32) -> Duration {
        self.get_keepalive_interval(host_index) * 3 / 4
    }

    pub(super) fn handle_nat_keepalive(
        &mut self,
        arrival: &Arrival,
        address_hash: u32,
        lapse_counter: u16,
        mut holder_ids: &[u8],
    ) -> Result<(), DropReason> {
        let (host_index, presence) = (
            self.incarnation.0 ^ arrival.header.token.0,
            self.detect_nat(address_hash),
        );
        let nat = &mut (self.hosts.get_mut(host_index as usize))
            .ok_or(DropReason::Unexpected)?
            .nat;
        let has_new_address = (nat.handle_reply(address_hash)).ok_or(DropReason::Unexpected)?;
        let has_moved = std::mem::replace(&mut nat.presence, presence) == NatPresence::Moved;
        let mut has_changed = has_new_address;
        self.record_gateway_heard_by_host(arrival, host_index, Evidence::None);
        let host = &mut self.hosts[host_index as usize];
        let (mut is_check_due, old_gateway) = (false, host.nat.gateway);
        if self.config.anycast.is_none() {
            // A flow on a gateway that drains chooses another when it probes.
            let gateway = if host.gateways.is_usable(arrival.key) {
                arrival.key
            } else {
                GatewayKey::NONE
            };
            has_changed |= std::mem::replace(&mut host.nat.gateway, gateway) != gateway;
            has_changed |= host.nat.is_other_process(lapse_counter);
            match EndpointId::read(&mut holder_ids) {
                Ok(lapsed_id) => has_changed |= lapsed_id.is_inside(),
                // The probes that follow a change test each holder themselves.
                Err(_) => {
                    is_check_due = !has_changed && host.nat.lapse_counter != Some(lapse_counter)
                }
            }
        }
        let old_counter = std::mem::replace(
            &mut host.nat.lapse_counter,
            (!is_check_due).then_some(lapse_counter),
        );
        if has_moved || has_new_address || presence != NatPresence::Absent && has_changed {
            (host.nat.probe_cursor, host.nat.deadline) =
                (Some(host.flow_indexes.start), arrival.now);
            self.schedule_host(host_index);
        } else if is_check_due && presence == NatPresence::Present && old_counter.is_some() {
            host.nat.deadline = arrival.now;
            self.schedule_host(host_index);
        } else {
            self.restart_nat_timer(arrival.now, host_index);
            self.schedule_download_check(arrival.now, host_index);
        }
        if has_changed && host_index == LOCAL_HOST {
            self.list_watch = None;
        }
        // After a failover the list has changed too, and a watch would bring its fetch into the storm.
        if arrival.key == old_gateway {
            self.watch_list(arrival.now, host_index);
        }
        Ok(())
    }

    /// Makes the host's flows probe their peers as soon as a gateway answers.
    pub(super) fn handle_local_move(&mut self, now: Instant, host_index: u32) {
        if host_index == LOCAL_HOST {
            // The handshakes on the new route would all seem late, if it is longer.
            self.destination_delays = DestinationDelays::default();
        }
        let nat = &mut self.hosts[host_index as usize].nat;
        nat.handle_move(now);
        self.schedule_host(host_index);
    }

    /// Probes the host's flows from `first_index` on, the idle ones through the keepalive's gateway.
    fn probe_batch(&mut self, now: Instant, host_index: u32, first_index: u32) {
        let index_limit =
            (self.hosts[host_index as usize].flow_indexes.end).min(self.flows.index_limit);
        let end_index = index_limit.min(first_index.saturating_add(PROBE_BATCH_LENGTH));
        let min_idle_time = self.get_min_idle_time(host_index);
        for index in first_index..end_index {
            let host = &self.hosts[host_index as usize];
            if let Some(flow) = self.flows.get_mut(index)
                && is_device_flow(flow, host_index)
                && !flow.sequences.is_waiting()
            {
                if (flow.sequences.get_idle_time(now) >= min_idle_time
                    || !host.gateways.is_usable(flow.gateway))
                    && host.gateways.is_usable(host.nat.gateway)
                {
                    (flow.gateway, flow.gateway_epoch) = (host.nat.gateway, host.gateways.epoch);
                }
                let id = flow.get_id(index);
                self.probe_path(now, id);
            }
        }
        let nat = &mut self.hosts[host_index as usize].nat;
        nat.probe_cursor = Some(end_index).filter(|&index| index < index_limit);
        nat.deadline = now + PROBE_INTERVAL;
        match nat.probe_cursor {
            Some(_) => self.schedule_host(host_index),
            None => {
                self.restart_nat_timer(now, host_index);
                self.schedule_download_check(now, host_index);
            }
        }
    }
}

/// A flow without a nonce cannot migrate, but needs its mapping all the more.
fn is_device_flow(flow: &Flow, host_index: u32) -> bool {
    flow.host_index == host_index && matches!(flow.phase, Phase::Established) && flow.is_opener
}
