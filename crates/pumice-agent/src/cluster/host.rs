//! Everything that one host has learned about the cluster.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{Horizon, Instant};

use super::discovery::{Fallback, GatewayList, ListFetch, Prober, RefreshTimer};
use super::nat_keepalive::NatKeepalive;
use crate::failover::{ConnectLimiter, GatewayTable, MIN_RESEND_INTERVAL, QueueDelay, Search};
use crate::timer_queue::{Timer, TimerQueue};

/// The index of the host on which the agent itself runs.
pub(crate) const LOCAL_HOST: u32 = 0;

/// An agent has one of these for itself, and one for each device that it emulates. Hosts share the
/// agent's tables and socket, but nothing that one of them has learned.
///
/// The layout is fixed so that the fields that every segment needs come first.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Host {
    /// From the latest datagram of a gateway. `None` until one is heard.
    pub horizon: Option<Horizon>,
    pub queue_delay: QueueDelay,
    /// The worker count behind the anycast address, as last seen.
    pub anycast_lane_count: u8,
    /// The frames received from gateways, modulo 256.
    pub frame_count: u8,
    /// Whether a waiting flow may have a better gateway than its own.
    pub is_flow_scan_due: bool,
    pub gateways: GatewayTable,
    pub search: Search,
    pub timer: Timer,
    next_seed_probe: Instant,
    pub refresh_timer: RefreshTimer,
    /// Contains the index of each of its flows.
    pub flow_indexes: Range<u32>,
    pub connect_limiter: ConnectLimiter,
    pub list_fetch: ListFetch,
    /// Absent until it has an address, which keeps an emulated device small.
    pub fallback: Option<Box<Fallback>>,
    pub nat: NatKeepalive,
}

impl Host {
    pub fn new(list: Arc<GatewayList>) -> Self {
        Self {
            horizon: None,
            queue_delay: QueueDelay::default(),
            anycast_lane_count: 0,
            frame_count: 0,
            is_flow_scan_due: false,
            gateways: GatewayTable::new(list),
            search: Search::IDLE,
            timer: Timer::STOPPED,
            next_seed_probe: Instant::ZERO,
            refresh_timer: RefreshTimer::STOPPED,
            flow_indexes: 0..u32::MAX,
            connect_limiter: ConnectLimiter::UNLIMITED,
            list_fetch: ListFetch::default(),
            fallback: None,
            nat: NatKeepalive::STOPPED,
        }
    }

    pub fn set_list(&mut self, now: Instant, list: Arc<GatewayList>) {
        let old_list = self.gateways.get_list();
        if *list != *old_list {
            let is_omitting = old_list.iter().any(|old| list.find(old.key).is_none());
            if is_omitting || self.fallback.is_some() {
                (self.fallback.get_or_insert_default()).handle_list_change(old_list, &list);
            }
            self.gateways.heard_time = now;
            self.search.stop();
            self.is_flow_scan_due = true;
        }
        self.gateways.set_list(list);
    }

    /// How long a silence may be a storm. A host that has heard no gateway assumes a large cluster.
    pub fn get_horizon(&self) -> Duration {
        let horizon = (self.horizon).map_or(8 * Horizon::MIN.as_duration(), Horizon::as_duration);
        horizon.max(self.queue_delay.get_horizon())
    }

    #[inline]
    pub fn get_deadline(&self) -> Instant {
        match self.is_flow_scan_due {
            true => Instant::ZERO,
            false => (self.gateways.deadline)
                .min(self.search.deadline)
                .min(self.refresh_timer.deadline)
                .min(self.nat.deadline),
        }
    }

    /// Queues the timer of this host, which has `index`. Call it after any change to its deadlines.
    pub fn schedule(&mut self, timers: &mut TimerQueue, index: u32) {
        let deadline = self.get_deadline();
        timers.schedule(&mut self.timer, index, deadline);
    }

    /// Starts a search that probes every gateway once the horizon has passed.
    pub fn start_search(&mut self, now: Instant, first_index: u16) {
        (self.search).start(now, first_index, now + self.get_horizon());
    }

    /// Probes the seeds that are not listed. Returns false if that was done within the shortest horizon.
    pub fn try_probe_unlisted_seeds(&mut self, prober: &mut Prober<'_>) -> bool {
        let is_due = self.next_seed_probe <= prober.now;
        if is_due {
            self.next_seed_probe = prober.now + Horizon::MIN.as_duration();
            prober.probe_unlisted_seeds(self.gateways.get_list());
        }
        is_due
    }

    /// Probes the unlisted sender of a segment and returns true, if a search is unanswered. That sender
    /// has proved only that it knows the session, so it is asked last.
    pub fn try_probe_unlisted_sender(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
    ) -> bool {
        let is_due = prober.now - self.search.unanswered_since >= MIN_RESEND_INTERVAL;
        if is_due {
            self.search.unanswered_since = prober.now;
            self.gateways.suspect_all_gateways(prober.now);
            prober.send_probe(address);
        }
        is_due
    }

    /// Sends the probes that are due.
    pub fn send_probes(&mut self, prober: &mut Prober<'_>) {
        let (now, horizon) = (prober.now, self.get_horizon());
        let gateways = &mut self.gateways;
        if gateways.deadline <= now {
            let old_epoch = gateways.epoch;
            gateways.handle_timeout(now, |address| prober.send_probe(address));
            self.is_flow_scan_due |= gateways.epoch != old_epoch;
        }
        let gateway_count = gateways.get_list().len();
        let interval = gateways.get_probe_interval().max(horizon / 6);
        for index in self.search.poll_round(now, gateway_count, interval) {
            prober.send_probe(gateways.get_list()[index % gateway_count].address);
        }
    }
}
