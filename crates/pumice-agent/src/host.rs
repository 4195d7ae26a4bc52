//! Everything that one host has learned about the cluster.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{Horizon, Instant};

use crate::discovery::{GatewayKey, GatewayList, ListFetch, Prober, RefreshTimer};
use crate::failover::{ConnectLimiter, GatewayTable, MIN_RESEND_INTERVAL, Search};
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
    /// See [`Self::get_queue_delay`].
    queue_delay_millis: u16,
    /// The worker count behind the anycast address, as last seen.
    pub anycast_lane_count: u8,
    /// The frames received from gateways, modulo 256.
    pub frame_count: u8,
    /// Whether a waiting flow may have a better gateway than its own.
    pub is_flow_scan_due: bool,
    pub gateways: GatewayTable,
    pub search: Search,
    pub timer: Timer,
    /// When a gateway last sent `Unreachable`. It postpones a search, but clears no suspicion.
    pub report_time: Instant,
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
            queue_delay_millis: 0,
            anycast_lane_count: 0,
            frame_count: 0,
            is_flow_scan_due: false,
            gateways: GatewayTable::new(list),
            search: Search::IDLE,
            timer: Timer::STOPPED,
            report_time: Instant::ZERO,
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
            self.search.stop();
            self.is_flow_scan_due = true;
        }
        self.gateways.set_list(list);
    }

    /// How long a silence may be a storm. A host that has heard no gateway assumes a large cluster.
    pub fn get_horizon(&self) -> Duration {
        let horizon = (self.horizon).map_or(8 * Horizon::MIN.as_duration(), Horizon::as_duration);
        horizon.max(4 * self.get_queue_delay())
    }

    /// The delay of the latest request, or of a later answer that took less. It covers queues that no gateway sees.
    pub fn get_queue_delay(&self) -> Duration {
        Duration::from_millis(self.queue_delay_millis.into())
    }

    pub fn set_queue_delay(&mut self, delay: Duration) {
        self.queue_delay_millis = delay.as_millis().try_into().unwrap_or(u16::MAX);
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

    /// Starts a search that probes every gateway once the horizon has passed.
    pub fn start_search(&mut self, now: Instant, first_index: u16) {
        (self.search).start(now, first_index, now + self.get_horizon());
    }

    /// Starts a search for a flow that has waited on `gateway` since `wait_start`, if the host's silence is long
    /// enough. Returns whether the flow should await a result, which is cheaper than a guess.
    pub fn try_search(
        &mut self,
        now: Instant,
        gateway: GatewayKey,
        wait_start: Instant,
        user_timeout: Duration,
    ) -> bool {
        let horizon = self.get_horizon();
        let silence_start = (wait_start.max(self.gateways.heard_time)).max(self.report_time);
        let max_interval = user_timeout.saturating_sub(now - wait_start) / 2;
        let min_silence = match silence_start - wait_start {
            // An overloaded cluster sheds new hosts' SYNs cheaply. Their probes would add load, so they
            // search late.
            _ if self.connect_limiter.is_first_handshake_pending() => user_timeout / 2,
            Duration::ZERO => horizon
                .min(4 * MIN_RESEND_INTERVAL)
                .max(4 * self.get_queue_delay()),
            // A gateway was heard after `wait_start`, so overload is more likely than a failure.
            age => horizon.max(age),
        };
        let is_due = now - silence_start >= min_silence.min(max_interval.max(horizon))
            && self.search.is_due(now, max_interval);
        if is_due {
            let first_index =
                (self.gateways.get_list()).partition_point(|other| other.key < gateway);
            (self.search).start(now, first_index as u16, silence_start + horizon * 5 / 4);
        }
        is_due || self.search.has_early_round()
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
