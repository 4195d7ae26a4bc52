//! Finding out which gateways answer, apart from TCP's timers.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Padding;
use pumice_wire::{Frame, Instant};

use super::{
    Gateway, GatewayKey, GatewayList, Observations, RequestKind, SHARED_VIEW, TokenCodec, View,
};
use crate::link::{Link, Target};

/// A gateway is probed when it has been silent through this many segments that need an answer.
const UNANSWERED_SEGMENT_LIMIT: u8 = 4;
/// With the interval below, a busy host leaves a dead gateway 40 ms after its first lost segment.
const PROBE_COUNT: u8 = 3;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// The probes of one sweep. The next sweep continues with the following gateways.
const MAX_SWEEP_LENGTH: usize = 48;
const MIN_SWEEP_TIMEOUT: Duration = Duration::from_millis(100);
/// A host probes its suspected gateways when it sends, at intervals that double between these.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RECHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A host without suspects checks this often whether the gateway list has changed.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);
/// Makes a `Probe` as long as its reply.
const PROBE_PADDING: Padding = Padding(6);

/// What a view needs to send requests.
pub(crate) struct Prober<'a> {
    pub now: Instant,
    pub link: &'a mut Link,
    pub seeds: &'a GatewayList,
    pub codec: &'a TokenCodec,
    /// The most gateways to probe at one time, unless the silence is long.
    pub probe_limit: usize,
    /// The index and the application's token of the device that owns the view.
    pub device: Option<(u32, u64)>,
}

impl Prober<'_> {
    pub(super) fn send_request(
        &mut self,
        kind: RequestKind,
        address: SocketAddr,
        make_frame: impl FnOnce(u64) -> Frame<'static>,
    ) {
        let owner = self.device.map_or(SHARED_VIEW, |(index, _)| index);
        let token = self.codec.encode(self.now, kind, address, owner);
        // Varying the lane keeps one stalled worker from condemning its gateway.
        let lane = (self.now.as_millis() as u8).wrapping_add(owner as u8);
        self.link
            .push_frame(Target { address, lane }, &make_frame(token));
        if let Some((_, flow_token)) = self.device {
            self.link.add_trace(flow_token, false);
        }
    }

    /// Probes the seed that `selector` picks, so that a list from another source does not last.
    pub fn probe_seed(&mut self, selector: usize) {
        let index = selector % self.seeds.len().max(1);
        if let Some(seed) = self.seeds.iter().nth(index) {
            self.send_probe(seed.address);
        }
    }

    pub fn is_seed(&self, key: GatewayKey) -> bool {
        self.seeds.find(key).is_some()
    }

    pub fn send_probe(&mut self, address: SocketAddr) {
        self.send_request(RequestKind::Probe, address, |token| Frame::Probe {
            token,
            padding: PROBE_PADDING,
        });
    }
}

impl Observations {
    fn get_probe_interval(&self) -> Duration {
        MIN_PROBE_INTERVAL.max(self.probe_round_trip * 3 / 2)
    }

    /// Suspects `key` unless it answers `probe_count` probes, the first of them at `deadline`.
    /// Of two schedules, the one with the earlier verdict counts.
    fn schedule_probes(
        &mut self,
        now: Instant,
        key: GatewayKey,
        deadline: Instant,
        probe_count: u8,
    ) {
        let interval = self.get_probe_interval();
        let get_verdict_time = |deadline, count: u8| deadline + interval * u32::from(count);
        let health = self.get_or_insert_health(key);
        let is_earlier = health.probe_deadline == Instant::MAX
            || get_verdict_time(deadline, probe_count)
                < get_verdict_time(health.probe_deadline, health.remaining_probe_count);
        if is_earlier && !health.is_suspected {
            health.doubted_since = now;
            health.probe_deadline = deadline;
            health.remaining_probe_count = probe_count;
            self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
        }
    }

    /// Probes `gateway` once, and suspects it unless it answers within `timeout`.
    pub(super) fn challenge_gateway(
        &mut self,
        prober: &mut Prober<'_>,
        gateway: &Gateway,
        timeout: Duration,
    ) {
        prober.send_probe(gateway.address);
        self.schedule_probes(prober.now, gateway.key, prober.now + timeout, 0);
    }
}

/// How long a single probe may go unanswered on a path with `round_trip`.
pub(super) fn get_verdict_timeout(round_trip: Duration) -> Duration {
    MIN_SWEEP_TIMEOUT.max(round_trip * 2)
}

impl View {
    #[inline]
    pub fn get_deadline(&self) -> Instant {
        self.observations.as_ref().map_or(Instant::MAX, |state| {
            let deadlines = [state.deadline, state.search.next_round];
            deadlines
                .into_iter()
                .flatten()
                .fold(Instant::MAX, Instant::min)
        })
    }

    /// Records a segment to the listed gateway `key` that the peer must answer.
    #[inline]
    pub fn handle_sent(&mut self, prober: &mut Prober<'_>, key: GatewayKey) {
        let Some(observations) = &mut self.observations else {
            return;
        };
        let health = observations.get_or_insert_health(key);
        health.unanswered_count = health.unanswered_count.saturating_add(1);
        match health.unanswered_count {
            1 => health.first_unanswered = prober.now,
            UNANSWERED_SEGMENT_LIMIT => {
                let deadline = health.first_unanswered + observations.get_probe_interval();
                observations.schedule_probes(prober.now, key, deadline, PROBE_COUNT);
            }
            _ => {}
        }
        if prober.now >= observations.next_recheck {
            self.recheck_gateways(prober, key);
        }
    }

    /// Probes the suspected gateways or, if there are none, `current` for its list version.
    #[cold]
    fn recheck_gateways(&mut self, prober: &mut Prober<'_>, current: GatewayKey) {
        if self.is_congested(prober.now) || self.is_searching(prober.now) {
            return;
        }
        let has_suspect = self
            .list
            .iter()
            .any(|gateway| self.is_suspected(gateway.key));
        let is_due = |key| self.is_suspected(key) || (!has_suspect && key == current);
        for gateway in self
            .list
            .iter()
            .filter(|gateway| is_due(gateway.key))
            .take(MAX_SWEEP_LENGTH.min(prober.probe_limit))
        {
            prober.send_probe(gateway.address);
        }
        let observations = self.observations.get_or_insert_default();
        if observations.fetch.is_seed_check_due(prober.now) {
            prober.probe_seed(prober.now.as_millis() as usize);
        }
        observations.recheck_interval = if has_suspect {
            (observations.recheck_interval * 2).clamp(MIN_RECHECK_INTERVAL, MAX_RECHECK_INTERVAL)
        } else {
            REFRESH_INTERVAL
        };
        observations.next_recheck = prober.now + observations.recheck_interval;
    }

    pub fn start_probing(&mut self, now: Instant, key: GatewayKey) {
        if self.list.find(key).is_some() {
            let observations = self.observations.get_or_insert_default();
            observations.schedule_probes(now, key, now, PROBE_COUNT);
        }
    }

    pub fn suspect_gateway(&mut self, now: Instant, key: GatewayKey) {
        if self.list.find(key).is_none() {
            return;
        }
        self.advance_epoch();
        if self.observations.is_none() && self.first_suspect.is_none() {
            self.first_suspect = Some(key.get_tag());
            return;
        }
        let observations = self.observations.get_or_insert_default();
        let health = observations.get_or_insert_health(key);
        if health.probe_deadline == Instant::MAX && !health.is_suspected {
            health.doubted_since = now;
        }
        health.is_suspected = true;
        health.probe_deadline = Instant::MAX;
        observations.recheck_interval = MIN_RECHECK_INTERVAL;
        observations.next_recheck = now + MIN_RECHECK_INTERVAL;
    }

    /// Probes every gateway and seed at once. Those that do not answer become suspected.
    pub fn sweep_gateways(&mut self, prober: &mut Prober<'_>, round_trip: Duration) {
        let observations = self.observations.get_or_insert_default();
        if prober.now < observations.next_sweep {
            return;
        }
        observations.next_sweep = prober.now + SWEEP_INTERVAL;
        let length = (self.list.len().min(MAX_SWEEP_LENGTH)).min(prober.probe_limit);
        for gateway in self
            .list
            .iter()
            .cycle()
            .skip(observations.sweep_offset)
            .take(length)
        {
            observations.challenge_gateway(prober, gateway, get_verdict_timeout(round_trip));
        }
        observations.sweep_offset = (observations.sweep_offset + length) % self.list.len().max(1);
        self.probe_seeds(prober);
    }

    /// Probes the seeds that are not in the list. An answer leads to a new list.
    pub fn probe_seeds(&self, prober: &mut Prober<'_>) {
        let seeds = prober.seeds;
        for seed in seeds
            .iter()
            .filter(|seed| self.list.find(seed.key).is_none())
        {
            prober.send_probe(seed.address);
        }
    }

    /// Probes the unlisted `address` if every listed gateway is suspected.
    pub fn probe_last_resort(&mut self, prober: &mut Prober<'_>, address: SocketAddr) {
        let is_stranded = (self.list.iter()).all(|gateway| self.is_suspected(gateway.key));
        let observations = self.observations.get_or_insert_default();
        if is_stranded && prober.now >= observations.next_last_resort_probe {
            observations.next_last_resort_probe = prober.now + MIN_SWEEP_TIMEOUT;
            prober.send_probe(address);
        }
    }

    pub fn add_round_trip_sample(&mut self, sample: Duration) {
        let estimate = &mut self.observations.get_or_insert_default().probe_round_trip;
        *estimate = if estimate.is_zero() {
            sample
        } else {
            (*estimate * 3 + sample) / 4
        };
    }

    /// Sends the probes that are due, and returns whether a gateway has become suspected.
    pub fn handle_timeout(&mut self, prober: &mut Prober<'_>) -> bool {
        let now = prober.now;
        let next_round = self
            .observations
            .as_ref()
            .and_then(|state| state.search.next_round);
        if next_round.is_some_and(|time| time <= now) {
            self.run_search_round(prober);
        }
        let is_due =
            |state: &&mut Box<Observations>| state.deadline.is_some_and(|time| time <= now);
        let Some(observations) = self.observations.as_mut().filter(is_due) else {
            return false;
        };
        let interval = observations.get_probe_interval();
        let mut silent_keys = Vec::new();
        for health in &mut observations.health {
            if health.probe_deadline > now {
                continue;
            }
            if health.remaining_probe_count == 0 {
                health.probe_deadline = Instant::MAX;
                health.is_suspected = true;
                silent_keys.push(health.key);
            } else if let Some(gateway) = self.list.find(health.key) {
                health.remaining_probe_count -= 1;
                health.probe_deadline = now + interval;
                prober.send_probe(gateway.address);
            }
        }
        let deadlines = observations
            .health
            .iter()
            .map(|health| health.probe_deadline);
        observations.deadline = deadlines.filter(|deadline| *deadline != Instant::MAX).min();
        for key in &silent_keys {
            self.suspect_gateway(now, *key);
        }
        !silent_keys.is_empty()
    }
}
