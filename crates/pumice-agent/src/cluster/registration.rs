//! An inside endpoint's heartbeats to every gateway.

mod epoch;
mod lease;
mod watchers;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::encode;
use pumice_wire::{
    Claims, GatewayInfo, GatewayState, Heartbeat, HeartbeatAck, Instant, MAX_HEARTBEAT_ACK_LENGTH,
    Precedence, ServiceId, ServiceTable, Verdict, ZoneId,
};
use rand::Rng;

use self::epoch::Epoch;
use self::lease::{DEFAULT_PERIOD, Lease};
use self::watchers::assign_watchers;
use super::discovery::{Gateway, GatewayKey, GatewayList};
use super::link::Link;
use crate::{AgentState, Identity, SavedOrder};

const MAX_PERIOD: Duration = Duration::from_secs(60);
const LEASE_PERIOD_COUNT: u32 = 3;
/// The process is fenced after this many heartbeat periods of `Fenced` verdicts. That exceeds a lease, so a
/// dead process with the same identity cannot fence it.
const FENCE_PERIOD_COUNT: u32 = 4;
/// A silent gateway that no list names is forgotten after this many periods.
const RETENTION_PERIOD_COUNT: u32 = 10;
/// The wait for an answer. It doubles up to half a period.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A gateway that is starting gets at most this many heartbeats in a period.
const MAX_STARTING_COUNT: u32 = 5;
/// The shortest interval while a gateway is starting, so that flows use it soon after it is ready.
const STARTING_INTERVAL: Duration = Duration::from_millis(200);
/// A routine heartbeat goes early to share a pass over the gateways, so that the passes of a period
/// do not grow with the number of gateways.
const PASSES_PER_PERIOD: u32 = 16;
/// A routine heartbeat follows the last one after at least this share of a period.
const MIN_PERIOD_SHARE: f32 = 0.85;
const MAX_GOODBYE_COUNT: u8 = 4;
/// The forgotten gateways whose addresses are kept, since an idle device may still depend on one.
const MAX_FORMER_COUNT: usize = 64;

/// How far a process that has moved, and so may be a copy, has replaced the one at its old address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Takeover {
    Pending,
    /// Every listed gateway has accepted it since then.
    Unopposed(Instant),
    /// It has raised its `takeover_count` above that of any other copy, or has never moved.
    Complete,
}

/// Which gateways have a recent report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Publication {
    /// One may have this endpoint in lease by an older heartbeat, or may yet receive such a heartbeat.
    Pending,
    /// Each has accepted it, or can have no lease from an older one.
    Partial,
    /// Each listed one has accepted it, and still answers.
    Universal,
}

#[derive(Debug)]
pub(crate) struct Registration {
    claims: Claims,
    zone: ZoneId,
    /// `None` from a restart in another zone until [`Self::mark_resumed`].
    zone_changed_at_millis: Option<u64>,
    epoch: Epoch,
    /// Orders the copies of this incarnation.
    takeover_count: u64,
    start_time: Instant,
    leases: BTreeMap<GatewayKey, Lease>,
    /// The latest one first.
    former_gateways: VecDeque<(GatewayKey, SocketAddr)>,
    /// The last arguments of [`Self::record_progress`], so that a datagram costs one lookup.
    last_progress: Option<(Instant, GatewayKey)>,
    /// When the last two echoes of any gateways arrived, and their round trips. The later one is first.
    last_echoes: [(Instant, Duration); 2],
    /// No heartbeat is due earlier.
    pub deadline: Instant,
    /// Whether the result of [`Self::build_list`] may have changed.
    pub is_list_stale: bool,
    /// Whether a gateway has restarted, or has reported a failure of its host. The caller clears it.
    pub has_new_failure: bool,
    is_leaving: bool,
    /// Whether the incarnation is evicted, and the order does not concern this process.
    is_evicted_from_start: bool,
    resumed_at: Option<Instant>,
    conflict_end_time: Instant,
    first_accepted_at: Option<Instant>,
    /// Whether it was first accepted at least a lease ago, or has been resumed.
    is_settled: bool,
    moved_at_millis: u64,
    takeover: Takeover,
}

impl Registration {
    pub fn new(claims: Claims, zone: ZoneId, identity: &Identity) -> Self {
        Self {
            claims,
            zone,
            zone_changed_at_millis: (identity.order).map_or(Some(0), |order| {
                (order.zone == zone).then_some(order.zone_changed_at_millis)
            }),
            epoch: Epoch::new(
                identity.wall_clock_start_millis,
                identity.order.map(|order| order.epoch),
            ),
            takeover_count: identity.order.map_or(0, |order| order.takeover_count),
            start_time: identity.start_time,
            leases: BTreeMap::new(),
            former_gateways: VecDeque::new(),
            last_progress: None,
            last_echoes: [(Instant::ZERO, Duration::ZERO); 2],
            deadline: Instant::MAX,
            is_list_stale: false,
            has_new_failure: false,
            is_leaving: false,
            is_evicted_from_start: false,
            resumed_at: None,
            conflict_end_time: Instant::ZERO,
            first_accepted_at: None,
            is_settled: false,
            moved_at_millis: 0,
            takeover: Takeover::Complete,
        }
    }

    /// Records that an earlier process ran as this incarnation. If that one still runs, this one is a clone.
    pub fn mark_resumed(&mut self, now: Instant) {
        self.is_settled = self.epoch.get_fixed_millis().is_some();
        self.resumed_at = Some(now);
        (self.moved_at_millis, self.takeover) = (self.get_uptime_millis(now), Takeover::Pending);
        (self.zone_changed_at_millis).get_or_insert(self.moved_at_millis);
    }

    /// What a later process of this incarnation needs, once the epoch is fixed.
    pub fn get_saved_order(&self) -> Option<SavedOrder> {
        Some(SavedOrder {
            epoch: self.epoch.get_fixed_millis()?,
            takeover_count: self.takeover_count,
            zone: self.zone,
            zone_changed_at_millis: self.zone_changed_at_millis?,
        })
    }

    /// Whether a datagram from the gateway `key` has arrived after `time`.
    pub fn is_heard_after(&self, key: GatewayKey, time: Instant) -> bool {
        (self.leases.get(&key)).is_some_and(|lease| lease.last_heard > time)
    }

    /// Whether the gateway `key` marks the flows that it gives to unhealthy backends.
    pub fn is_fail_open_marked(&self, key: GatewayKey) -> bool {
        (self.leases.get(&key)).is_some_and(|lease| lease.marks_fail_open)
    }

    /// Records a datagram from the gateway `key`.
    #[inline]
    pub fn record_datagram(&mut self, now: Instant, key: GatewayKey) {
        if let Some(lease) = self.leases.get_mut(&key) {
            lease.last_heard = now;
        }
    }

    /// Records that a segment from the gateway `key` has advanced a flow.
    #[inline]
    pub fn record_progress(&mut self, now: Instant, key: GatewayKey) {
        if self.last_progress.replace((now, key)) != Some((now, key))
            && let Some(lease) = self.leases.get_mut(&key)
        {
            lease.last_progress = now;
        }
    }

    /// Lists the gateway `key`, which has delivered a segment and so has accepted a heartbeat whose
    /// answer was lost. After a lease without an answer or progress, it may be a late duplicate.
    pub fn infer_acceptance(&mut self, now: Instant, key: GatewayKey) {
        if let Some(lease) = self.leases.get_mut(&key)
            && (lease.accepted_until, lease.fenced_since) == (None, None)
            && now - lease.last_answered.max(lease.last_progress)
                < lease.period * LEASE_PERIOD_COUNT
        {
            (lease.accepted_until, self.is_list_stale) = (Some(now), true);
            self.epoch.fix_value();
        }
    }

    /// Whether gateways have accepted this endpoint, and none of them has an address for `service`.
    pub fn is_service_unknown(&self, service: ServiceId) -> bool {
        let leases = self
            .leases
            .values()
            .filter(|lease| lease.accepted_until.is_some());
        let mask =
            (leases.map(|lease| lease.unknown_service_mask)).reduce(|left, right| left & right);
        let index = self.claims.services.iter().position(|&id| id == service);
        (mask.zip(index)).is_some_and(|(mask, index)| mask & 1 << index != 0)
    }

    /// Never 0, which marks an unsolicited answer.
    fn get_uptime_millis(&self, now: Instant) -> u64 {
        (now - self.start_time).as_millis() as u64 + 1
    }

    pub fn get_cluster_time_millis(&self, time: Instant) -> u64 {
        // The uptime is rounded up, which would advance the cluster time with each round trip.
        (self.epoch).get_cluster_time_millis(self.get_uptime_millis(time) - 1)
    }

    /// Whether a gateway has recently reported a younger process with this identity. This one must
    /// then not outrank it, deny its sessions or accept flows.
    pub fn has_incarnation_conflict(&self, now: Instant) -> bool {
        now < self.conflict_end_time
    }

    /// Whether the incarnation is evicted, and this process has resumed it after the order or was never accepted.
    pub fn is_evicted_from_start(&self) -> bool {
        self.is_evicted_from_start
    }

    pub fn get_gateway_count(&self) -> usize {
        self.leases.len()
    }

    /// The gateways that have answered the latest heartbeat, or the one before a heartbeat in flight.
    fn iter_answering_leases(&self) -> impl Iterator<Item = &Lease> {
        (self.leases.values())
            .filter(|lease| lease.observed_address.is_some() && lease.unechoed_count <= 1)
    }

    pub fn count_answering_gateways(&self) -> u8 {
        let count = self.iter_answering_leases().count();
        count.try_into().unwrap_or(u8::MAX)
    }

    /// The most endpoints in lease that an answering gateway has reported.
    pub fn get_max_leased_count(&self) -> u32 {
        let counts = self.iter_answering_leases().map(|lease| lease.leased_count);
        counts.max().unwrap_or(0)
    }

    /// Whether any known gateway forwards a packet after its deadline, for lack of a cluster time.
    pub fn has_gateway_without_cluster_time(&self) -> bool {
        self.leases.values().any(|lease| lease.lacks_cluster_time)
    }

    /// The round trip of heartbeats to the gateway at `address`. For any other address,
    /// it is the longest to an answering gateway.
    pub fn estimate_round_trip(&self, address: SocketAddr) -> Duration {
        match self.leases.get(&GatewayKey::from_address(address)) {
            Some(lease) => lease.get_round_trip(),
            None => (self.iter_answering_leases().map(Lease::get_round_trip))
                .max()
                .unwrap_or_default(),
        }
    }

    /// The gateways that have accepted this endpoint within a lease.
    pub fn build_list(&mut self) -> GatewayList {
        self.is_list_stale = false;
        self.leases
            .values()
            .filter(|lease| lease.accepted_until.is_some())
            .map(|lease| Gateway {
                is_remote: ![ZoneId::NONE, lease.zone].contains(&self.zone),
                ..Gateway::from_info(&lease.info)
            })
            .collect()
    }

    /// The data address of a known gateway, whether or not it has accepted this endpoint.
    pub fn find_gateway_address(&self, key: GatewayKey) -> Option<SocketAddr> {
        Some(self.leases.get(&key)?.info.data_address)
    }

    /// Like [`Self::find_gateway_address`], but also for a gateway that has recently been forgotten.
    pub fn recall_gateway_address(&self, key: GatewayKey) -> Option<SocketAddr> {
        let find_former = || self.former_gateways.iter().find(|former| former.0 == key);
        (self.find_gateway_address(key)).or_else(|| Some(find_former()?.1))
    }

    /// The gateway to try when all leases have lapsed. It may have accepted a heartbeat whose answer
    /// was lost, and a RST is sent only once.
    pub fn find_last_heard_gateway(&self) -> Option<GatewayInfo> {
        self.first_accepted_at?;
        (self.leases.values())
            .filter(|lease| lease.fenced_since.is_none())
            .max_by_key(|lease| lease.last_heard)
            .map(|lease| lease.info)
    }

    /// Starts heartbeats to a gateway that may not know this incarnation.
    pub fn add_gateway(&mut self, now: Instant, info: GatewayInfo) {
        let key = GatewayKey::from_address(info.data_address);
        self.leases.entry(key).or_insert(Lease::new(now, info));
        self.expedite_heartbeat(now, key);
    }

    pub fn set_listed_gateways(&mut self, now: Instant, gateways: &[GatewayInfo]) {
        self.leases
            .values_mut()
            .for_each(|lease| lease.is_listed = false);
        for info in gateways {
            let key = GatewayKey::from_address(info.data_address);
            let lease = self.leases.entry(key).or_insert(Lease::new(now, *info));
            lease.is_listed = true;
        }
        self.deadline = now;
    }

    pub fn expedite_heartbeat(&mut self, now: Instant, key: GatewayKey) {
        if let Some(lease) = self.leases.get_mut(&key) {
            lease.expedite_heartbeat(now);
            self.deadline = self.deadline.min(lease.next_heartbeat);
        }
    }

    /// Makes the changes of the service table after `sequence` precede a heartbeat to the gateway `key`.
    pub fn request_service_pages(&mut self, now: Instant, key: GatewayKey, sequence: u64) {
        if let Some(lease) = self.leases.get_mut(&key) {
            lease.service_sequence = Some(sequence);
            // The request is the answer to a heartbeat.
            (lease.unanswered_count, lease.unechoed_count) = (0, 0);
        }
        self.expedite_heartbeat(now, key);
    }

    pub fn expedite_all_heartbeats(&mut self, now: Instant) {
        self.leases
            .values_mut()
            .for_each(|lease| lease.expedite_heartbeat(now));
        self.deadline = now;
    }

    /// Which gateways have a heartbeat that was built after `time`. One is sent soon to each that has none on its way.
    pub fn publish_report(&mut self, now: Instant, time: Instant) -> Publication {
        let (mut is_pending, mut is_universal) = (self.leases.is_empty(), true);
        for lease in self.leases.values_mut() {
            let is_accepted = lease.accepted_report_at > time;
            is_universal &= is_accepted && lease.is_valid(now) || !lease.is_listed;
            // A lease starts at most a round trip after its heartbeat, and after the gateway was last heard.
            let latest_start =
                time.min(lease.last_heard.max(lease.last_answered)) + lease.get_round_trip();
            let lease_end = latest_start + lease.period * LEASE_PERIOD_COUNT;
            if !is_accepted && now < lease_end + pumice_wire::get_threshold_grace(lease.period) {
                is_pending = true;
                if lease.last_sent <= time {
                    lease.expedite_heartbeat(now.max(time + Duration::from_micros(1)));
                    self.deadline = self.deadline.min(lease.next_heartbeat);
                }
            }
        }
        match (is_pending, is_universal) {
            (true, _) => Publication::Pending,
            (false, false) => Publication::Partial,
            (false, true) => Publication::Universal,
        }
    }

    /// Replaces heartbeats with goodbyes, from `time` on.
    pub fn start_leaving(&mut self, time: Instant) {
        self.is_leaving = true;
        self.deadline = time;
        for lease in self.leases.values_mut() {
            lease.next_heartbeat = time;
            lease.unanswered_count = 0;
        }
    }

    /// The round trip of the heartbeat that `ack` answers. A reordered or replayed answer says nothing about the present.
    pub fn get_round_trip_time(&self, now: Instant, ack: &HeartbeatAck) -> Option<Duration> {
        let millis = self
            .get_uptime_millis(now)
            .checked_sub(ack.echoed_uptime_millis)?;
        let lease = self
            .leases
            .get(&GatewayKey::from_address(ack.gateway.data_address));
        (ack.echoed_uptime_millis > lease.map_or(0, |lease| lease.last_echoed_uptime_millis))
            .then(|| Duration::from_millis(millis))
    }

    /// Takes an authenticated answer, and returns the final state that it proves, if any.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        rng: &mut impl Rng,
        ack: &HeartbeatAck,
    ) -> Option<AgentState> {
        let key = GatewayKey::from_address(ack.gateway.data_address);
        if self.is_leaving && !self.leases.contains_key(&key) {
            return None;
        }
        let round_trip = self.get_round_trip_time(now, ack);
        (self.epoch).record_cluster_time(ack.cluster_time_millis, self.get_uptime_millis(now));
        let lease = self
            .leases
            .entry(key)
            .or_insert(Lease::new(now, ack.gateway));
        // The watcher has probably restarted, and the other gateways may have too.
        let has_watcher_forgotten = ack.verdict == Verdict::Challenge
            && ack.echoed_uptime_millis != 0
            && lease.is_accepted
            && lease.promised_period.is_some();
        if ack.echoed_uptime_millis != 0 {
            self.last_echoes = [
                (now, lease.add_round_trip(now, round_trip?)),
                self.last_echoes[0],
            ];
            lease.last_echoed_uptime_millis = ack.echoed_uptime_millis;
            lease.unechoed_count = 0;
            lease.is_accepted = ack.verdict == Verdict::Accepted;
            if lease.is_accepted {
                let uptime = Duration::from_millis(ack.echoed_uptime_millis - 1);
                let is_latest =
                    (lease.last_sent - self.start_time).as_millis() == uptime.as_millis();
                lease.accepted_report_at = match is_latest {
                    true => lease.last_sent,
                    false => self.start_time + uptime,
                };
            }
            lease.unknown_service_mask = ack.unknown_service_mask;
            lease.leased_count = ack.leased_count;
            self.has_new_failure |= lease.host_failure_count != ack.host_failure_count;
            lease.host_failure_count = ack.host_failure_count;
            let old_address = lease.observed_address.replace(ack.observed_address);
            if old_address.is_some_and(|address| address != ack.observed_address) {
                self.moved_at_millis = ack.echoed_uptime_millis;
                self.takeover = Takeover::Pending;
            }
        }
        self.has_new_failure |= ack.gateway.state == GatewayState::Starting
            && lease.info.state != GatewayState::Starting;
        self.is_list_stale |= (lease.info, lease.zone) != (ack.gateway, ack.zone);
        (lease.info, lease.zone) = (ack.gateway, ack.zone);
        lease.nonce = ack.nonce;
        let has_cluster_time = ack.cluster_time_millis != 0;
        lease.lacks_cluster_time = !has_cluster_time;
        lease.period =
            Duration::from_millis(ack.period_millis.into()).clamp(STARTING_INTERVAL, MAX_PERIOD);
        lease.last_answered = now;
        if self.is_leaving {
            if ack.verdict == Verdict::Challenge {
                self.expedite_heartbeat(now, key);
            } else if lease.unanswered_count > 0
                && ack.echoed_uptime_millis > (lease.last_sent - self.start_time).as_millis() as u64
            {
                self.leases.remove(&key);
            }
            return None;
        }

        lease.unanswered_count = 0;
        let was_fenced = lease.fenced_since.is_some();
        let lease_duration = lease.period * LEASE_PERIOD_COUNT;
        // The jitter keeps endpoints that started together from sending together.
        let interval = match ack.gateway.state {
            GatewayState::Starting => (STARTING_INTERVAL.max(lease.period / MAX_STARTING_COUNT))
                .max(lease.get_min_interval()),
            _ => (lease.promised_period)
                .map_or(lease.period, |period| period.min(lease.period))
                .mul_f32(rng.random_range(MIN_PERIOD_SHARE..1.0)),
        };
        lease.next_heartbeat = lease.last_sent + interval;
        match ack.verdict {
            Verdict::Accepted => {
                self.is_list_stale |= lease.accepted_until.is_none();
                lease.accepted_until = Some(now + lease_duration);
                lease.marks_fail_open = ack.flags & HeartbeatAck::MARKS_FAIL_OPEN != 0;
                lease.fenced_since = None;
                self.is_settled |=
                    now - *self.first_accepted_at.get_or_insert(now) >= lease_duration;
            }
            Verdict::Challenge => lease.expedite_heartbeat(now),
            Verdict::RaiseCounter => {
                lease.fenced_since = None;
                if now >= self.conflict_end_time && !ack.is_order_unknown {
                    lease.expedite_heartbeat(now);
                }
            }
            Verdict::Fenced if self.epoch.get_millis() < ack.min_epoch => {
                // Gateways behind a partition lack the eviction, and may have accepted a later process.
                self.is_evicted_from_start = self.first_accepted_at.is_none()
                    || (self.resumed_at)
                        .is_some_and(|time| self.get_cluster_time_millis(time) >= ack.min_epoch);
                return Some(AgentState::Fenced);
            }
            Verdict::Fenced => {
                self.conflict_end_time = now + lease.period * 2;
                if !was_fenced {
                    // The answer may have raised the epoch above that of the other process.
                    lease.expedite_heartbeat(now);
                }
                let fenced_since = *lease.fenced_since.get_or_insert(now);
                if now - fenced_since > lease.period * FENCE_PERIOD_COUNT {
                    return Some(AgentState::Fenced);
                }
            }
            Verdict::Revoked => return Some(AgentState::Revoked),
        }
        self.deadline = self.deadline.min(lease.next_heartbeat);
        self.update_watchers(now);
        if has_watcher_forgotten {
            self.expedite_all_heartbeats(now);
        }
        if matches!(ack.verdict, Verdict::Accepted | Verdict::Fenced) {
            self.epoch.fix_value();
        }
        // The other process was a dead predecessor if the last gateway that reported it no longer does.
        if was_fenced
            && self
                .leases
                .values()
                .all(|lease| lease.fenced_since.is_none())
        {
            self.conflict_end_time = now;
        }
        let must_raise = ack.verdict == Verdict::RaiseCounter
            && !ack.is_order_unknown
            && (ack.is_original || !self.has_incarnation_conflict(now));
        if must_raise && !has_cluster_time {
            self.epoch.raise_above(ack.known_counter);
        }
        let is_outranked =
            must_raise && has_cluster_time && ack.known_counter >= self.takeover_count;
        if self.advance_takeover(now, lease_duration) || is_outranked {
            self.takeover_count = self.takeover_count.max(ack.known_counter).saturating_add(1);
            self.expedite_all_heartbeats(now);
        }
        None
    }

    fn update_watchers(&mut self, now: Instant) {
        let endpoint = (self.claims.endpoint_id, self.zone);
        self.deadline = (self.deadline).min(assign_watchers(now, &mut self.leases, endpoint));
    }

    /// Returns whether the takeover completes now.
    fn advance_takeover(&mut self, now: Instant, lease_duration: Duration) -> bool {
        if self.takeover == Takeover::Complete {
            return false;
        }
        let mut leases = self
            .leases
            .values()
            .filter(|lease| lease.is_listed)
            .peekable();
        let is_unopposed = !self.has_incarnation_conflict(now)
            && leases.peek().is_some()
            && leases.all(|lease| lease.is_valid(now));
        self.takeover = match self.takeover {
            _ if !is_unopposed => Takeover::Pending,
            Takeover::Unopposed(since) if now - since >= lease_duration => Takeover::Complete,
            Takeover::Unopposed(since) => Takeover::Unopposed(since),
            _ => Takeover::Unopposed(now),
        };
        self.takeover == Takeover::Complete
    }

    /// A heartbeat without a sequence number, a nonce, flows, offers and key usages.
    pub fn build_heartbeat(&self, now: Instant) -> Heartbeat {
        let (epoch, uptime_millis) = (self.epoch.get_millis(), self.get_uptime_millis(now));
        let is_leased = self.leases.values().any(|lease| lease.is_valid(now));
        // A starting gateway must tell this process from a new one, even if it has had only one lease.
        let is_settled = self.is_settled || self.first_accepted_at.is_some() && !is_leased;
        let max_period = (self.leases.values())
            .filter(|lease| lease.accepted_until.is_some() && lease.period > DEFAULT_PERIOD)
            .map(|lease| lease.period)
            .max();
        Heartbeat {
            reads_service_tags: true,
            max_period_millis: max_period.map_or(0, |period| period.as_millis() as u16),
            cluster_time_millis: self.get_cluster_time_millis(now).max(1),
            takeover_count: self.takeover_count,
            precedence: Precedence {
                settled_epoch: is_settled.then_some(epoch),
                moved_at_millis: self.moved_at_millis,
                is_leased,
            },
            is_goodbye: self.is_leaving,
            zone: self.zone,
            zone_changed_at_millis: self.zone_changed_at_millis.unwrap_or(uptime_millis),
            ..Heartbeat::new(self.claims.clone(), epoch, uptime_millis)
        }
    }

    /// Sends `heartbeat` to each gateway where one is due, and drops the gateways that are gone.
    pub fn send_heartbeats(
        &mut self,
        now: Instant,
        link: &mut Link,
        (mut heartbeat, service_table): (Heartbeat, Option<&ServiceTable>),
        horizon: Duration,
        user_timeout: Duration,
    ) {
        // Reserves the extension's bytes.
        heartbeat.watch_period_millis = (self.leases.values())
            .any(|lease| lease.watch_period.is_some())
            .into();
        heartbeat.shrink_to_fit();
        self.deadline = Instant::MAX;
        // A queue that two answers have just passed probably holds the others too.
        let [
            (last_echoed_at, round_trip),
            (echoed_at, earlier_round_trip),
        ] = self.last_echoes;
        let shared_timeout = Some(round_trip.min(earlier_round_trip) * 2)
            .filter(|&timeout| now - echoed_at < timeout && !self.is_leaving)
            .unwrap_or_default();
        self.leases.retain(|&key, lease| {
            let is_routine =
                lease.unanswered_count == 0 && now - lease.last_sent > lease.period / 2;
            let lead_time =
                lease.period / PASSES_PER_PERIOD * u32::from(is_routine && !self.is_leaving);
            if lease.next_heartbeat <= now + lead_time {
                // Unanswered heartbeats are the evidence: this process may itself have been paused.
                let is_silent = lease.unanswered_count > 1;
                let is_gone = if self.is_leaving {
                    lease.unanswered_count >= MAX_GOODBYE_COUNT
                } else {
                    is_silent
                        && !lease.is_listed
                        && now - lease.last_answered > lease.period * RETENTION_PERIOD_COUNT
                };
                let is_unheard =
                    is_silent && now - lease.last_heard >= lease.period * LEASE_PERIOD_COUNT;
                let has_lapsed = |until: &mut Instant| {
                    is_gone || (*until <= now && (is_unheard || lease.fenced_since.is_some()))
                };
                self.is_list_stale |= lease.accepted_until.take_if(has_lapsed).is_some();
                if is_gone {
                    self.former_gateways.truncate(MAX_FORMER_COUNT - 1);
                    (self.former_gateways).push_front((key, lease.info.data_address));
                    return false;
                }
                let pages = (service_table.zip(lease.service_sequence.as_mut()))
                    .map(|(table, sequence)| table.build_pages(sequence));
                for (range, rows) in pages.iter().flatten() {
                    link.push_to_controller(
                        lease.info.data_address,
                        (&heartbeat.claims, heartbeat.member),
                        pumice_wire::Frame::ServicePage {
                            range: *range,
                            rows,
                        },
                    );
                }
                lease.sequence = lease.sequence.wrapping_add(1);
                (heartbeat.sequence, heartbeat.nonce) = (lease.sequence, lease.nonce);
                heartbeat.nonce_credit_millis =
                    (lease.get_nonce_credit(user_timeout).as_millis().try_into())
                        .unwrap_or(u32::MAX);
                lease.promised_period = lease.watch_period;
                heartbeat.watch_period_millis =
                    (lease.watch_period).map_or(0, |period| period.as_millis() as u16);
                let mut body = encode(&heartbeat);
                body.resize(body.len().max(MAX_HEARTBEAT_ACK_LENGTH), 0);
                link.push_heartbeat(
                    lease.info.data_address,
                    &[pumice_wire::Frame::Heartbeat { body: &body }],
                );
                let mut retry_interval =
                    FIRST_RETRY_INTERVAL * (1 << lease.unanswered_count.min(10));
                // A storm delays the answers of all endpoints at once, so a lease holder retries late.
                let mut min_interval = lease.get_answer_timeout(shared_timeout);
                if lease.accepted_until.is_some() && !self.is_leaving {
                    retry_interval = retry_interval.max(horizon / 5);
                    // A queue passes some answers. Without any, the gateways may be restarting, and flows wait for a retry.
                    if last_echoed_at >= lease.last_sent {
                        min_interval = min_interval.max(lease.get_paced_retry_interval());
                    }
                }
                lease.last_sent = now;
                lease.next_heartbeat = now + retry_interval.min(lease.period / 2).max(min_interval);
                lease.unanswered_count = lease.unanswered_count.saturating_add(1);
                lease.unechoed_count = lease.unechoed_count.saturating_add(1);
            }
            self.deadline = self.deadline.min(lease.next_heartbeat);
            true
        });
        if !self.is_leaving {
            self.update_watchers(now);
        }
    }
}
