//! The timer, the gateway and the list watch of one host's NAT keepalive.

use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{EndpointId, Frame, Instant};
use rand::Rng;

use super::discovery::{GatewayKey, Prober};
use super::host::{Host, LOCAL_HOST};
use super::link::Target;
use super::nat_keepalive::NatPresence;
use super::nat_monitor::{ListWatch, NatMonitor};
use crate::download_watch::STALL_TIMEOUT;
use crate::timer_queue::TimerQueue;

/// A watch is not acknowledged, so a lost one is missing for this long.
const WATCH_RENEWAL_INTERVAL: Duration = Duration::from_secs(3000);

/// What a reply has shown of the host's address.
#[derive(Clone, Copy)]
pub(crate) struct AddressChange {
    has_new_address: bool,
    /// Whether the reply is the first since the host's own address has changed.
    has_moved: bool,
}

/// Borrows one host for its keepalive. The owner of the flows sends the keepalives and probes the flows.
pub(crate) struct Keepalive<'a> {
    pub now: Instant,
    pub host: &'a mut Host,
    pub prober: Prober<'a>,
    pub timers: &'a mut TimerQueue,
    pub monitor: &'a mut NatMonitor,
}

impl Keepalive<'_> {
    /// Starts the keepalive timer of a device, unless it runs or is not needed.
    pub fn start_timer(&mut self) {
        if self.monitor.can_detect_nat() && self.host.nat.deadline == Instant::MAX {
            self.restart_timer();
        }
    }

    /// Records that a gateway has seen the host at a new address.
    pub fn record_address_change(&mut self) {
        let nat = &mut self.host.nat;
        if nat.presence == NatPresence::Absent {
            nat.presence = NatPresence::Unknown;
        }
        nat.forget_mapping();
        self.start_timer();
    }

    /// Starts an interval at `now`, which may be in the past.
    pub fn restart_timer(&mut self) {
        let interval = self.get_interval();
        let nat = &mut self.host.nat;
        nat.deadline = match interval.is_zero() || nat.presence == NatPresence::Absent {
            true => Instant::MAX,
            false if nat.mapping_expiry > self.now => nat.mapping_expiry.min(self.now + interval),
            false => self.now + interval,
        };
        self.schedule_host();
    }

    /// Brings a running NAT timer forward to the next check, if any download needs one.
    pub fn schedule_download_check(&mut self) {
        let nat = &mut self.host.nat;
        if nat.deadline == Instant::MAX {
            nat.downloads.cancel_check();
        } else if nat.downloads.is_check_needed() {
            nat.deadline = nat.deadline.min(self.now + STALL_TIMEOUT);
            self.schedule_host();
        }
    }

    pub fn get_target(&self, selector: u32) -> Option<Target> {
        let host = &*self.host;
        match self.prober.link.anycast {
            Some(address) => Some(Target::for_flow(address, host.anycast_lane_count, selector)),
            None => host.gateways.get_target(host.nat.gateway, selector),
        }
    }

    /// Counts a keepalive that is about to be sent, and takes another gateway if earlier ones had no reply.
    pub fn start_attempt(&mut self, selector: u32) {
        let host = &mut *self.host;
        let (is_retry, is_steered) = (
            host.nat.is_awaiting_reply(),
            self.prober.link.anycast.is_none(),
        );
        if (is_retry || host.nat.presence == NatPresence::Moved) && is_steered {
            // By the next attempt, the search has found a gateway that answers.
            host.start_search(self.now, selector as u16);
            host.try_probe_unlisted_seeds(&mut self.prober);
        }
        let must_move = host.nat.start_attempt(self.now, self.monitor.retry_limit)
            || host.gateways.get_list().find(host.nat.gateway).is_none();
        if must_move && is_steered {
            let answer_time = host.gateways.heard_time - Duration::from_millis(1);
            host.nat.gateway =
                (host.gateways).select_next(selector, host.nat.gateway, 1, answer_time);
            host.nat.forget_mapping();
        }
    }

    /// The interval begins at a receipt, but a NAT counts from the host's last datagram, which is up to a
    /// round trip earlier.
    pub fn get_interval(&self) -> Duration {
        match self.host.nat.is_reply_late {
            true => self.monitor.interval * 3 / 4,
            false => self.monitor.interval,
        }
    }

    /// The slack bounds how often a host with many flows scans them.
    pub fn get_min_idle_time(&self) -> Duration {
        self.get_interval() * 3 / 4
    }

    /// Whether the gateway of the host's idle flows lacks a recent watch. Emulated devices share an address,
    /// and a gateway keeps one watch for each, so they send none.
    pub fn is_watch_due(&self, has_flows: bool) -> bool {
        let nat = &self.host.nat;
        self.prober.host_index == LOCAL_HOST
            && self.prober.link.anycast.is_none()
            // After a restart, the first keepalive's reply can precede the report of the host's address.
            && matches!(nat.presence, NatPresence::Present | NatPresence::Unknown)
            && nat.deadline != Instant::MAX
            && has_flows
            && (self.monitor.list_watch).is_none_or(|watch| {
                watch.gateway != nat.gateway || self.now - watch.send_time >= WATCH_RENEWAL_INTERVAL
            })
    }

    /// Asks the gateway of the host's idle flows to report a new gateway or its own drain, if that is due.
    /// The NAT may admit no other gateway, and this one may be gone before the next keepalive.
    pub fn watch_list(&mut self, has_flows: bool) {
        let host = &*self.host;
        let (gateway, token) = (host.nat.gateway, self.monitor.token);
        if self.is_watch_due(has_flows)
            && host.gateways.is_usable(gateway)
            && let Some(list_version) = host.list_fetch.get_known_version()
            // With a fixed lane, a renewal replaces the former watch.
            && let Some(target) = host.gateways.get_target(gateway, token)
        {
            self.monitor.list_watch = Some(ListWatch {
                gateway,
                send_time: self.now,
            });
            self.prober.link.push_frame(
                target,
                &Frame::ListWatch {
                    token,
                    list_version,
                },
            );
        }
    }

    /// Sends a watch, unless one went to the same gateway within about a keepalive interval.
    pub fn renew_watch(&mut self, has_flows: bool) {
        let min_age = self.get_min_idle_time();
        (self.monitor.list_watch).take_if(|watch| self.now - watch.send_time >= min_age);
        self.watch_list(has_flows);
    }

    /// Records the gateway and the address hash that the backup of a device's new flow names.
    pub fn record_handshake(
        &mut self,
        (gateway, address_hash): (GatewayKey, u32),
        is_only_flow: bool,
    ) {
        if self.monitor.can_detect_nat() {
            let presence = self.monitor.detect_nat(address_hash);
            (self.host.nat).handle_handshake(presence, (gateway, address_hash), is_only_flow);
            self.start_timer();
        }
    }

    /// Takes the address of a reply, unless no keepalive awaits one. Call [`Self::handle_reply`] afterwards.
    pub fn accept_reply(&mut self, address_hash: u32) -> Option<AddressChange> {
        let (nat, presence) = (&mut self.host.nat, self.monitor.detect_nat(address_hash));
        Some(AddressChange {
            has_new_address: nat.handle_reply(address_hash)?,
            has_moved: std::mem::replace(&mut nat.presence, presence) == NatPresence::Moved,
        })
    }

    /// Starts a pass over the flows if the reply of `sender` shows a change, and otherwise the next interval.
    pub fn handle_reply(
        &mut self,
        AddressChange {
            has_new_address,
            has_moved,
        }: AddressChange,
        (sender, lapse_counter, mut holder_ids): (GatewayKey, u16, &[u8]),
        has_flows: bool,
    ) {
        let (presence, mut has_changed) = (self.host.nat.presence, has_new_address);
        let host = &mut *self.host;
        let (mut is_check_due, old_gateway) = (false, host.nat.gateway);
        if self.prober.link.anycast.is_none() {
            // A flow on a gateway that drains chooses another when it probes.
            let gateway = if host.gateways.is_usable(sender) {
                sender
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
            (host.nat.probe_cursor, host.nat.deadline) = (Some(host.flow_indexes.start), self.now);
            self.schedule_host();
        } else if is_check_due && presence == NatPresence::Present && old_counter.is_some() {
            host.nat.deadline = self.now;
            self.schedule_host();
        } else {
            self.restart_timer();
            self.schedule_download_check();
        }
        if has_changed && self.prober.host_index == LOCAL_HOST {
            self.monitor.list_watch = None;
        }
        // After a failover the list has changed too, and a watch would bring its fetch into the storm.
        if sender == old_gateway {
            self.watch_list(has_flows);
        }
    }

    /// Moves the idle flows off the gateway `key`, which drains. Returns the gateway of the keepalive.
    pub fn leave_gateway(&mut self, key: GatewayKey, rng: &mut impl Rng) -> GatewayKey {
        let host = &mut *self.host;
        if host.nat.gateway == key && host.nat.deadline != Instant::MAX {
            // The holders learn the new gateway from the flows' probes.
            host.nat.gateway = host.gateways.select_best(rng.random());
            host.nat.lapse_counter = None;
            (host.nat.probe_cursor, host.nat.deadline) = (Some(host.flow_indexes.start), self.now);
        }
        host.nat.gateway
    }

    fn schedule_host(&mut self) {
        self.host.schedule(self.timers, self.prober.host_index);
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::Incarnation;

    use super::*;
    use crate::AgentConfig;
    use crate::cluster::fixture::HostFixture;

    /// Runs `check` after the handshake of a host with the address hash 1, which its gateway sees as `seen_hash`.
    fn check_after_handshake(seen_hash: u32, check: impl FnOnce(&mut Keepalive<'_>, GatewayKey)) {
        let (mut fixture, monitor) = (
            HostFixture::new(1),
            &mut NatMonitor::new(&AgentConfig::default(), Incarnation(7)),
        );
        monitor.local_address_hash = Some(1);
        let (host, prober, timers) = fixture.borrow_parts();
        let gateway = prober.seeds[0].key;
        let mut keepalive = Keepalive {
            now: prober.now,
            host,
            prober,
            timers,
            monitor,
        };
        keepalive.record_handshake((gateway, seen_hash), true);
        check(&mut keepalive, gateway);
    }

    #[test]
    fn keepalive_runs_only_if_the_gateway_sees_another_address() {
        let interval = AgentConfig::default().nat_keepalive_interval;
        for (seen_hash, expected) in [
            (1, (Instant::MAX, NatPresence::Absent)),
            (2, (Instant::ZERO + interval, NatPresence::Present)),
        ] {
            check_after_handshake(seen_hash, |keepalive, _| {
                assert_eq!(
                    (keepalive.host.nat.deadline, keepalive.host.nat.presence),
                    expected
                )
            });
        }
    }

    #[test]
    fn reply_starts_a_pass_over_the_flows_only_if_the_mapping_has_changed() {
        check_after_handshake(2, |keepalive, gateway| {
            assert!(keepalive.accept_reply(3).is_none());
            for (seen_hash, expected_cursor) in [(2, None), (3, Some(0))] {
                keepalive.start_attempt(0);
                let change = keepalive.accept_reply(seen_hash).unwrap();
                keepalive.handle_reply(change, (gateway, 0, &[]), true);
                assert_eq!(keepalive.host.nat.probe_cursor, expected_cursor);
            }
        });
    }
}
