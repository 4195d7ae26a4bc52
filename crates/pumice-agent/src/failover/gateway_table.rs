//! A host's gateway list with the health of each gateway, and the choice of a gateway for a flow.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{DatagramFlags, DatagramHeader, Instant};
use smallvec::SmallVec;

use super::MIN_RESEND_INTERVAL;
use super::gateway_health::{Evidence, GatewayHealth};
use crate::cluster::discovery::{Gateway, GatewayKey, GatewayList};
use crate::cluster::link::Target;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The probe interval before the first round-trip sample.
const INITIAL_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Suspected gateways are probed at intervals that double from the probe interval up to this.
const MAX_RECHECK_INTERVAL: Duration = Duration::from_secs(4);
/// From this attempt on, every second one ignores health: a one-way partition can leave a suspected
/// gateway as the only path.
const FIRST_UNRESTRICTED_ATTEMPT: u8 = 5;

/// Flows use the lowest class that has a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Usable,
    /// Starting, draining, or omitted from a seed's list.
    NotReady,
    Suspected,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    key: GatewayKey,
    health: GatewayHealth,
    /// From the gateway's latest datagram, which is newer than the list. 0 if unknown.
    lane_count: u8,
    is_ready: Option<bool>,
}

#[derive(Debug)]
pub(crate) struct GatewayTable {
    list: Arc<GatewayList>,
    /// Changes with the list and with any gateway's class, so that flows choose again. Never 0.
    pub epoch: u32,
    /// 0 before the first sample.
    round_trip_micros: u32,
    /// When the request of the latest sample was sent.
    last_answered_request: Instant,
    /// The latest evidence from any gateway that was ready.
    pub heard_time: Instant,
    /// No entry's deadline is earlier.
    pub deadline: Instant,
    /// When a gateway last became suspected.
    suspicion_time: Instant,
    recheck_time: Instant,
    /// Sorted by key. Only the listed gateways that the host has used have one: two in a failover.
    entries: SmallVec<[Entry; 2]>,
}

impl GatewayTable {
    pub fn new(list: Arc<GatewayList>) -> Self {
        Self {
            list,
            epoch: 1,
            round_trip_micros: 0,
            last_answered_request: Instant::ZERO,
            heard_time: Instant::ZERO,
            deadline: Instant::MAX,
            suspicion_time: Instant::ZERO,
            recheck_time: Instant::MAX,
            entries: SmallVec::new(),
        }
    }

    pub fn get_list(&self) -> &GatewayList {
        &self.list
    }

    /// Returns `None` if `key` is not listed.
    pub fn get_address(&self, key: GatewayKey) -> Option<SocketAddr> {
        self.list.find(key).map(|gateway| gateway.address)
    }

    /// Replaces the list, whose readiness supersedes that of earlier datagrams.
    pub fn set_list(&mut self, list: Arc<GatewayList>) {
        self.entries.retain(|entry| {
            entry.is_ready = None;
            list.find(entry.key).is_some()
        });
        self.entries.shrink_to_fit();
        self.list = list;
        self.advance_epoch();
    }

    fn advance_epoch(&mut self) {
        self.epoch = self.epoch.wrapping_add(1).max(1);
    }

    #[inline]
    fn find_entry(&self, key: GatewayKey) -> Option<&Entry> {
        let index = self.entries.binary_search_by_key(&key, |entry| entry.key);
        index.ok().map(|index| &self.entries[index])
    }

    /// Returns `None` if `key` is not listed.
    #[inline]
    fn get_or_insert_entry(&mut self, key: GatewayKey) -> Option<&mut Entry> {
        let result = self.entries.binary_search_by_key(&key, |entry| entry.key);
        let (Ok(index) | Err(index)) = result;
        if result.is_err() {
            let entry = Entry {
                key,
                health: GatewayHealth::UNKNOWN,
                lane_count: 0,
                is_ready: None,
            };
            self.list.find(key)?;
            self.entries.insert(index, entry);
        }
        Some(&mut self.entries[index])
    }

    fn get_class(&self, gateway: &Gateway) -> Class {
        let entry = self.find_entry(gateway.key);
        let is_ready = entry.and_then(|entry| entry.is_ready);
        if entry.is_some_and(|entry| entry.health.is_suspected()) {
            Class::Suspected
        } else if is_ready.unwrap_or(gateway.is_ready) && gateway.omitted_since.is_none() {
            Class::Usable
        } else {
            Class::NotReady
        }
    }

    /// Whether `key` is listed, ready and not suspected.
    pub fn is_usable(&self, key: GatewayKey) -> bool {
        (self.list.find(key)).is_some_and(|gateway| self.get_class(gateway) == Class::Usable)
    }

    /// Whether `key` is suspected or not listed.
    pub fn is_failed(&self, key: GatewayKey) -> bool {
        (self.list.find(key)).is_none_or(|gateway| self.get_class(gateway) == Class::Suspected)
    }

    pub fn has_usable_gateway(&self) -> bool {
        (self.list.iter()).any(|gateway| self.get_class(gateway) == Class::Usable)
    }

    /// Whether the best gateway is not ready. A starting one already recovers flows.
    pub fn has_only_unready_gateways(&self) -> bool {
        (self.list.iter().map(|gateway| self.get_class(gateway))).min() == Some(Class::NotReady)
    }

    pub fn has_suspected_gateway(&self) -> bool {
        (self.entries.iter()).any(|entry| entry.health.is_suspected())
    }

    pub fn is_heard_after(&self, key: GatewayKey, time: Instant) -> bool {
        (self.find_entry(key)).is_some_and(|entry| entry.health.heard_time > time)
    }

    /// The worker of the gateway `key` that serves `flow_key`.
    #[inline]
    pub fn get_target(&self, key: GatewayKey, flow_key: u32) -> Option<Target> {
        let gateway = self.list.find(key)?;
        let lane_count = match self.find_entry(key) {
            Some(entry) if entry.lane_count > 0 => entry.lane_count,
            _ => gateway.lane_count,
        };
        Some(Target::for_flow(gateway.address, lane_count, flow_key))
    }

    /// The gateway of the lowest class with the highest rendezvous score for `flow_key`, in the host's zone if
    /// that has one.
    pub fn select_best(&self, flow_key: u32) -> GatewayKey {
        (self.list.iter())
            .min_by_key(|gateway| {
                (
                    self.get_class(gateway),
                    gateway.is_remote,
                    !gateway.key.get_score(flow_key),
                )
            })
            .map_or(GatewayKey::NONE, |gateway| gateway.key)
    }

    /// The gateway of the lowest class that follows `current` in cyclic rendezvous order. One that was
    /// heard after `wait_start` comes first, except at `attempt` 0, where it would attract a whole storm.
    /// Only that attempt prefers the host's zone, since the peer may be unable to reach it.
    pub fn select_next(
        &self,
        flow_key: u32,
        current: GatewayKey,
        attempt: u8,
        wait_start: Instant,
    ) -> GatewayKey {
        let others = self.list.iter().filter(|gateway| gateway.key != current);
        if attempt >= FIRST_UNRESTRICTED_ATTEMPT && attempt % 2 == 1 {
            return self.select_any(flow_key, current, attempt / 2);
        }
        let current_score = current.get_score(flow_key);
        let ranks = others.map(|gateway| {
            let is_heard = attempt > 0 && self.is_heard_after(gateway.key, wait_start);
            let distance = current_score.wrapping_sub(gateway.key.get_score(flow_key));
            let order = (attempt == 0 && gateway.is_remote, distance);
            (!is_heard, self.get_class(gateway), order, gateway.key)
        });
        // Leaving the only gateway that answers would waste a resend.
        let may_be_suspected = self.is_failed(current);
        (ranks.filter(|rank| may_be_suspected || rank.1 != Class::Suspected))
            .min()
            .map_or(current, |rank| rank.3)
    }

    /// The gateway that follows `current` in cyclic rendezvous order, whatever its health.
    pub fn select_successor(&self, flow_key: u32, current: GatewayKey) -> GatewayKey {
        let current_score = current.get_score(flow_key);
        (self.list.iter().map(|gateway| gateway.key))
            .filter(|key| *key != current)
            .min_by_key(|key| current_score.wrapping_sub(key.get_score(flow_key)))
            .unwrap_or(current)
    }

    /// A gateway other than `current`, whatever its health. Consecutive values of `step` visit all.
    pub fn select_any(&self, flow_key: u32, current: GatewayKey, step: u8) -> GatewayKey {
        let index = ((flow_key >> 8) as usize + usize::from(step)) % self.list.len().max(1);
        let gateways = self.list.iter().cycle().skip(index).take(2);
        (gateways
            .map(|gateway| gateway.key)
            .find(|key| *key != current))
        .unwrap_or(current)
    }

    /// How long a probe may go unanswered.
    #[inline]
    pub fn get_probe_interval(&self) -> Duration {
        match u64::from(self.round_trip_micros) {
            0 => INITIAL_PROBE_INTERVAL,
            micros => MIN_PROBE_INTERVAL.max(Duration::from_micros(micros + micros / 2)),
        }
    }

    /// Whether no request that was sent at `send_time` or later has been answered.
    pub fn is_newest_answer(&self, send_time: Instant) -> bool {
        send_time > self.last_answered_request
    }

    /// Takes the round trip of a request, and returns false if its answer is a duplicate. The estimate
    /// rises at once and falls by halves.
    pub fn add_round_trip_sample(&mut self, now: Instant, sample: Duration) -> bool {
        let is_new = self.is_newest_answer(now - sample);
        if is_new {
            self.last_answered_request = now - sample;
            let micros = sample.min(MIN_RESEND_INTERVAL).as_micros().max(1) as u32;
            self.round_trip_micros = micros.max(self.round_trip_micros / 2);
        }
        is_new
    }

    /// Records a segment to the gateway `key` that needs an answer.
    #[inline]
    pub fn handle_sent(&mut self, now: Instant, key: GatewayKey) {
        let probe_interval = self.get_probe_interval();
        if let Some(Entry { health, .. }) = self.get_or_insert_entry(key) {
            health.handle_sent(now, probe_interval);
            self.deadline = health.get_deadline().min(self.deadline);
        }
    }

    /// Records a valid frame from the gateway `key`, in a datagram with `header`.
    #[inline]
    pub fn handle_heard(&mut self, key: GatewayKey, header: DatagramHeader, evidence: Evidence) {
        let is_ready = !header.flags.contains(DatagramFlags::NOT_READY);
        let Some(entry) = self.get_or_insert_entry(key) else {
            return;
        };
        let was_suspected = entry.health.is_suspected();
        if !entry.health.handle_evidence(evidence) && was_suspected {
            return;
        }
        entry.lane_count = header.lane_count;
        let was_ready = (entry.is_ready.replace(is_ready))
            .or_else(|| self.list.find(key).map(|gateway| gateway.is_ready));
        if let (Evidence::AliveSince(time), true) = (evidence, is_ready) {
            self.heard_time = self.heard_time.max(time);
        }
        if was_suspected || was_ready != Some(is_ready) {
            self.advance_epoch();
        }
    }

    /// Clears a suspected gateway that has answered a heartbeat sent at `send_time`.
    pub fn clear_suspicion(&mut self, key: GatewayKey, send_time: Instant) {
        if let Some(Entry { health, .. }) = self.get_or_insert_entry(key)
            && health.is_suspected()
            && health.handle_evidence(Evidence::AliveSince(send_time))
        {
            self.advance_epoch();
        }
    }

    pub fn suspect_gateway(&mut self, now: Instant, key: GatewayKey) {
        let entry = self.get_or_insert_entry(key);
        if let Some(entry) = entry.filter(|entry| !entry.health.is_suspected()) {
            entry.health.mark_suspected();
            self.record_suspicion(now);
        }
    }

    pub fn suspect_all_gateways(&mut self, now: Instant) {
        for gateway in self.list.clone().iter() {
            self.suspect_gateway(now, gateway.key);
        }
    }

    fn record_suspicion(&mut self, now: Instant) {
        self.suspicion_time = now;
        self.recheck_time = self.recheck_time.min(now + self.get_probe_interval());
        self.advance_epoch();
    }

    /// Probes the suspected gateways, if that is due. The host calls this as frames arrive, so a quiet
    /// one sends no probes.
    #[inline]
    pub fn recheck_suspects(
        &mut self,
        now: Instant,
        min_interval: Duration,
        mut send_probe: impl FnMut(SocketAddr),
    ) {
        if now < self.recheck_time {
            return;
        }
        self.recheck_time = Instant::MAX;
        for gateway in self.list.iter() {
            if self.get_class(gateway) == Class::Suspected {
                send_probe(gateway.address);
                let interval = (now - self.suspicion_time).min(MAX_RECHECK_INTERVAL);
                self.recheck_time = now + interval.max(min_interval);
            }
        }
    }

    /// Sends the probes that are due, and suspects the gateways that have answered none.
    pub fn handle_timeout(&mut self, now: Instant, mut send_probe: impl FnMut(SocketAddr)) {
        let probe_interval = self.get_probe_interval();
        self.deadline = Instant::MAX;
        for index in 0..self.entries.len() {
            let Entry { key, health, .. } = &mut self.entries[index];
            let is_due = health.get_deadline() <= now;
            let should_probe = health.poll_probe(now, probe_interval);
            self.deadline = self.deadline.min(health.get_deadline());
            match self.list.find(*key) {
                Some(gateway) if should_probe => send_probe(gateway.address),
                _ if is_due => self.record_suspicion(now),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    const FLOW_KEY: u32 = 0x1234_5678;

    fn create_table(gateway_count: u8) -> GatewayTable {
        let addresses = (0..gateway_count).map(|index| SocketAddr::from(([10, 0, 0, index], 7000)));
        GatewayTable::new(Arc::new(addresses.map(Gateway::from_seed).collect()))
    }

    fn record_datagram(
        table: &mut GatewayTable,
        key: GatewayKey,
        flags: DatagramFlags,
        millis: u64,
    ) {
        let header = DatagramHeader {
            flags,
            ..DatagramHeader::default()
        };
        table.handle_heard(key, header, Evidence::AliveSince(to_instant(millis)));
    }

    #[test]
    fn first_move_goes_to_the_second_choice_even_if_another_gateway_is_heard() {
        let mut table = create_table(8);
        let first = table.select_best(FLOW_KEY);
        table.suspect_gateway(Instant::ZERO, first);
        let second = table.select_best(FLOW_KEY);
        let third = table.select_next(FLOW_KEY, second, 0, Instant::ZERO);
        record_datagram(&mut table, third, DatagramFlags::empty(), 10);
        let keys = [0, 1].map(|attempt| table.select_next(FLOW_KEY, first, attempt, Instant::ZERO));
        assert_eq!(keys, [second, third]);
        assert!(first != second && first != third && second != third);
    }

    #[test]
    fn suspected_gateways_come_after_unready_ones_but_are_all_tried() {
        let mut table = create_table(6);
        table.suspect_all_gateways(Instant::ZERO);
        let unready = table.get_list()[2].key;
        record_datagram(&mut table, unready, DatagramFlags::NOT_READY, 10);
        assert_eq!(table.select_best(FLOW_KEY), unready);
        let mut keys = Vec::from_iter(
            (0..17).map(|attempt| table.select_next(FLOW_KEY, unready, attempt, Instant::ZERO)),
        );
        assert_eq!(keys[..5], [unready; 5]);
        keys.sort();
        keys.dedup();
        assert_eq!(keys.len(), 6);
    }

    #[test]
    fn suspected_gateway_is_rechecked_at_doubling_intervals() {
        let mut table = create_table(2);
        table.suspect_gateway(Instant::ZERO, table.select_best(FLOW_KEY));
        let mut probe_times = Vec::new();
        for millis in 0..12_000 {
            table.recheck_suspects(to_instant(millis), Duration::from_millis(100), |_| {
                probe_times.push(millis)
            });
        }
        assert_eq!(probe_times, [100, 200, 400, 800, 1600, 3200, 6400, 10_400]);
    }
}
