//! Everything that one host has learned about the cluster.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{Horizon, Instant};

use crate::discovery::{GatewayList, ListFetch, Prober, RefreshTimer};
use crate::failover::{ConnectLimiter, GatewayTable, Search};
use crate::nat_keepalive::NatKeepalive;
use crate::timer_queue::Timer;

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
    /// From the delay of the latest request. It covers queues that no gateway sees.
    pub measured_horizon: Horizon,
    /// The worker count behind the anycast address, as last seen.
    pub anycast_lane_count: u8,
    /// The frames received from gateways, modulo 256.
    pub frame_count: u8,
    /// Whether a waiting flow may have a better gateway than its own.
    pub is_flow_scan_due: bool,
    /// Whether a search has found a gateway since the last scan.
    pub has_search_result: bool,
    pub gateways: GatewayTable,
    pub search: Search,
    pub timer: Timer,
    /// When the latest request that has an answer was sent.
    last_answered_request: Instant,
    last_sample_time: Instant,
    next_seed_probe: Instant,
    pub refresh_timer: RefreshTimer,
    /// Contains the index of each of its flows.
    pub flow_indexes: Range<u32>,
    pub connect_limiter: ConnectLimiter,
    pub list_fetch: ListFetch,
    pub nat: NatKeepalive,
}

impl Host {
    pub fn new(list: Arc<GatewayList>) -> Self {
        Self {
            horizon: None,
            measured_horizon: Horizon::MIN,
            last_answered_request: Instant::ZERO,
            last_sample_time: Instant::ZERO,
            anycast_lane_count: 0,
            frame_count: 0,
            is_flow_scan_due: false,
            has_search_result: false,
            gateways: GatewayTable::new(list),
            search: Search::IDLE,
            timer: Timer::STOPPED,
            next_seed_probe: Instant::ZERO,
            refresh_timer: RefreshTimer::STOPPED,
            flow_indexes: 0..u32::MAX,
            connect_limiter: ConnectLimiter::UNLIMITED,
            list_fetch: ListFetch::default(),
            nat: NatKeepalive::STOPPED,
        }
    }

    pub fn set_list(&mut self, now: Instant, list: Arc<GatewayList>) {
        if *list != *self.gateways.get_list() {
            self.gateways.heard_time = now;
            self.has_search_result |= self.search.stop();
            self.is_flow_scan_due = true;
        }
        self.gateways.set_list(list);
    }

    /// A host that has heard no gateway assumes a large cluster.
    pub fn get_horizon(&self) -> Duration {
        let horizon = self
            .horizon
            .map(|horizon| horizon.max(self.measured_horizon));
        horizon.map_or(8 * Horizon::MIN.as_duration(), Horizon::as_duration)
    }

    /// Takes the round trip of a probe or a list request, unless the answer is a duplicate.
    pub fn add_request_sample(&mut self, now: Instant, round_trip: Duration) {
        if now - round_trip > self.last_answered_request {
            self.last_answered_request = now - round_trip;
            let estimate = self.gateways.get_round_trip();
            if round_trip < estimate / 4 {
                self.gateways
                    .add_round_trip_sample(round_trip, Duration::MAX);
            } else if !estimate.is_zero() && round_trip > 4 * estimate + Horizon::MIN.as_duration()
            {
                // A jump may come from a pause of either side, so another probe checks it.
                self.refresh_timer
                    .expedite(now + Horizon::MIN.as_duration());
            }
            self.add_round_trip_sample(now, round_trip);
        }
    }

    pub fn add_round_trip_sample(&mut self, now: Instant, round_trip: Duration) {
        let elapsed = now - std::mem::replace(&mut self.last_sample_time, now);
        self.gateways.add_round_trip_sample(round_trip, elapsed);
        self.measured_horizon = Horizon::from_duration(4 * round_trip);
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

    /// Starts a search whose rounds cover 63 gateways in a third of the horizon.
    pub fn start_search(&mut self, now: Instant, first_index: u16) {
        let interval = (self.gateways.get_probe_interval()).max(self.get_horizon() / 6);
        self.search.start(now, first_index, interval);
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

    /// Sends the probes that are due.
    pub fn send_probes(&mut self, prober: &mut Prober<'_>) {
        let now = prober.now;
        let gateways = &mut self.gateways;
        if gateways.deadline <= now {
            let old_epoch = gateways.epoch;
            gateways.handle_timeout(now, |address| prober.send_probe(address));
            self.is_flow_scan_due |= gateways.epoch != old_epoch;
        }
        let gateway_count = gateways.get_list().len();
        for index in self.search.poll_round(now, gateway_count) {
            prober.send_probe(gateways.get_list()[index % gateway_count].address);
        }
    }
}
