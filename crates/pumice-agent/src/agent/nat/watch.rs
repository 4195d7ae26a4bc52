//! Lets the gateway of a device behind a NAT report a new gateway, or its own drain.
//!
//! The NAT may admit no other gateway, and this one may be gone before the next keepalive.

use std::time::Duration;

use pumice_wire::{DatagramFlags, Frame, Instant};
use rand::Rng;

use super::is_device_flow;
use crate::agent::input::DropReason;
use crate::agent::{Agent, Arrival};
use crate::discovery::GatewayKey;
use crate::failover::Evidence;
use crate::host::LOCAL_HOST;
use crate::nat_keepalive::NatPresence;

/// A watch is not acknowledged, so a lost one is missing for this long.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3000);

/// The host's latest `ListWatch`, until it is answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListWatch {
    gateway: GatewayKey,
    send_time: Instant,
}

impl Agent {
    /// Whether the gateway of the host's idle flows lacks a recent watch. Emulated devices share an address,
    /// and a gateway keeps one watch for each, so they send none.
    pub(super) fn is_watch_due(&self, now: Instant, host_index: u32) -> bool {
        let nat = &self.hosts[host_index as usize].nat;
        host_index == LOCAL_HOST
            && self.config.anycast.is_none()
            // After a restart, the first keepalive's reply can precede the report of the host's address.
            && matches!(nat.presence, NatPresence::Present | NatPresence::Unknown)
            && nat.deadline != Instant::MAX
            && self.flows.active_count > 0
            && (self.list_watch).is_none_or(|watch| {
                watch.gateway != nat.gateway || now - watch.send_time >= RENEWAL_INTERVAL
            })
    }

    /// Sends a watch, if one is due.
    pub(in crate::agent) fn watch_list(&mut self, now: Instant, host_index: u32) {
        let host = &self.hosts[host_index as usize];
        let (gateway, token) = (host.nat.gateway, self.incarnation.0);
        if self.is_watch_due(now, host_index)
            && host.gateways.is_usable(gateway)
            && let Some(list_version) = host.list_fetch.get_known_version()
            // With a fixed lane, a renewal replaces the former watch.
            && let Some(target) = host.gateways.get_target(gateway, token)
        {
            self.list_watch = Some(ListWatch {
                gateway,
                send_time: now,
            });
            (self.io.link).push_frame(
                target,
                &Frame::ListWatch {
                    token,
                    list_version,
                },
            );
        }
    }

    /// A host without idle flows sends no keepalive, whose reply would show that its gateway has lost the
    /// watch or is gone. So it renews the watch in place of each keepalive, at a gateway that a flow uses.
    pub(super) fn renew_watch_of_busy_host(&mut self, now: Instant, host_index: u32) {
        if host_index != LOCAL_HOST || self.config.anycast.is_some() {
            return;
        }
        let min_age = self.get_min_idle_time(host_index);
        let nat = &mut self.hosts[host_index as usize].nat;
        let mut used_gateways = (0..self.flows.index_limit)
            .filter_map(|index| self.flows.get(index))
            .filter(|flow| is_device_flow(flow, host_index))
            .map(|flow| flow.gateway);
        if !used_gateways.clone().any(|key| key == nat.gateway)
            && let Some(gateway) = used_gateways.next()
        {
            nat.gateway = gateway;
            nat.forget_mapping();
        }
        (self.list_watch).take_if(|watch| now - watch.send_time >= min_age);
        self.watch_list(now, host_index);
    }

    pub(in crate::agent) fn handle_list_watch(
        &mut self,
        arrival: &Arrival,
        token: u32,
    ) -> Result<(), DropReason> {
        (self.list_watch)
            .take_if(|watch| watch.gateway == arrival.key && token == self.incarnation.0)
            .ok_or(DropReason::Unexpected)?;
        self.record_gateway_heard_by_host(arrival, LOCAL_HOST, Evidence::None);
        let (now, host) = (arrival.now, &mut self.hosts[LOCAL_HOST as usize]);
        let is_leaving = arrival.header.flags.contains(DatagramFlags::NOT_READY);
        if is_leaving && host.nat.gateway == arrival.key && host.nat.deadline != Instant::MAX {
            // The holders learn the new gateway from the flows' probes.
            host.nat.gateway = host.gateways.select_best(self.rng.random());
            host.nat.lapse_counter = None;
            (host.nat.probe_cursor, host.nat.deadline) = (Some(host.flow_indexes.start), now);
        }
        // The answer is not authenticated, so the list comes from an ordinary refresh, which renews the watch.
        let gateway = if is_leaving {
            host.nat.gateway
        } else {
            arrival.key
        };
        self.refresh_from_gateway(now, gateway);
        Ok(())
    }
}
