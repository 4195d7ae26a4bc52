//! An inside endpoint's state for one gateway.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{GatewayInfo, Instant, LeaseNonce, ZoneId};

use super::LEASE_PERIOD_COUNT;

pub(super) const DEFAULT_PERIOD: Duration = Duration::from_secs(1);
/// The least time between two heartbeats to one gateway, whatever provokes them.
const MIN_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(super) struct Lease {
    pub info: GatewayInfo,
    pub is_listed: bool,
    pub nonce: LeaseNonce,
    pub period: Duration,
    /// Present while the gateway is a watcher.
    pub watch_period: Option<Duration>,
    /// The `watch_period` of the last heartbeat, within which the gateway expects the next.
    pub promised_period: Option<Duration>,
    pub next_heartbeat: Instant,
    pub last_sent: Instant,
    /// When `nonce` arrived.
    pub last_answered: Instant,
    /// When any datagram last arrived from the gateway's data address.
    pub last_heard: Instant,
    /// When a segment from the gateway last had new content or a new acknowledgment.
    pub last_progress: Instant,
    pub last_echoed_uptime_millis: u64,
    /// The gateway has accepted a heartbeat that was built at or after this time.
    pub accepted_report_at: Instant,
    /// Of the last two heartbeats that were answered, the later one first.
    round_trips: [Duration; 2],
    /// The source address of the last heartbeat that was answered.
    pub observed_address: Option<SocketAddr>,
    pub unanswered_count: u8,
    /// The same since the last answer that echoed one. A gateway that hears none still sends challenges.
    pub unechoed_count: u8,
    pub sequence: u8,
    pub accepted_until: Option<Instant>,
    /// Whether the last heartbeat that was answered was accepted.
    pub is_accepted: bool,
    pub fenced_since: Option<Instant>,
    pub unknown_service_mask: u16,
    /// From the answer to the last heartbeat that was answered.
    pub leased_count: u32,
    pub host_failure_count: u16,
    pub zone: ZoneId,
    /// Whether the last answer had no cluster time, as those of version 0.3 do.
    pub lacks_cluster_time: bool,
    /// Whether the last acceptance had [`MARKS_FAIL_OPEN`](pumice_wire::HeartbeatAck::MARKS_FAIL_OPEN).
    pub marks_fail_open: bool,
    /// The last change of the service table that was sent to the gateway, once it has requested any.
    pub service_sequence: Option<u64>,
}

impl Lease {
    pub fn new(now: Instant, info: GatewayInfo) -> Self {
        Self {
            info,
            is_listed: false,
            nonce: LeaseNonce::default(),
            period: DEFAULT_PERIOD,
            watch_period: None,
            promised_period: None,
            next_heartbeat: now,
            last_sent: Instant::ZERO,
            last_answered: now,
            last_heard: now,
            last_progress: now,
            last_echoed_uptime_millis: 0,
            accepted_report_at: Instant::ZERO,
            round_trips: [Duration::ZERO; 2],
            observed_address: None,
            unanswered_count: 0,
            unechoed_count: 0,
            sequence: 0,
            accepted_until: None,
            is_accepted: false,
            fenced_since: None,
            unknown_service_mask: 0,
            leased_count: 0,
            host_failure_count: 0,
            zone: Default::default(),
            lacks_cluster_time: false,
            marks_fail_open: false,
            service_sequence: None,
        }
    }

    pub fn is_valid(&self, now: Instant) -> bool {
        self.is_accepted && self.accepted_until > Some(now)
    }

    /// Whether the gateway answers within a watcher's shortest period, and is not of version 0.3.
    pub fn can_watch(&self) -> bool {
        self.unechoed_count <= 1
            && self.get_round_trip() < DEFAULT_PERIOD
            && !self.lacks_cluster_time
    }

    /// Records a round trip that ends `now`. A running process sends each heartbeat when it is due, so
    /// any delay beyond that and a period was a pause of this process, and is left out. Returns the rest.
    pub fn add_round_trip(&mut self, now: Instant, round_trip: Duration) -> Duration {
        let pause = now - (self.last_sent + self.period).max(self.next_heartbeat);
        self.round_trips = [round_trip.saturating_sub(pause), self.round_trips[0]];
        self.round_trips[0]
    }

    /// The shorter of the last two round trips, so that one late answer does not count.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trips[0].min(self.round_trips[1])
    }

    /// How long after the nonce's issue the gateway may start the lease.
    ///
    /// Flow traffic that arrived after the nonce proves the path as a later nonce would, so lost
    /// answers cost a busy endpoint nothing. A lease has room for half a period of round trip, and
    /// two slow answers in a row add the rest.
    ///
    /// Datagrams that advance no flow may be late duplicates, so they count for one lease at most.
    /// Those that do may be late too. Behind routers a gateway relays only once the lease has lapsed, so
    /// traffic extends it to half of `user_timeout` at most.
    pub fn get_nonce_credit(&self, user_timeout: Duration) -> Duration {
        let round_trip = self.get_round_trip();
        let proven_at = self.last_progress.max(self.last_answered);
        let lease_duration = self.period * LEASE_PERIOD_COUNT;
        let heard_at = self.last_heard.min(proven_at + lease_duration);
        let max_credit = (user_timeout / 2).saturating_sub(lease_duration);
        (heard_at - self.last_answered).min(max_credit) + round_trip.saturating_sub(self.period / 2)
    }

    /// Keeps about one heartbeat in flight. Otherwise each late challenge starts another chain of
    /// heartbeats, and the chains lengthen the queue that made it late.
    pub fn get_min_interval(&self) -> Duration {
        self.round_trips[0].clamp(MIN_INTERVAL, self.period)
    }

    /// The shortest wait for an answer. A steady queue must draw no retries, or they would keep it full.
    /// A gateway that limits the rate of heartbeats gets no retry within the host's `shared_timeout` either.
    pub fn get_answer_timeout(&self, shared_timeout: Duration) -> Duration {
        let timeout = (self.get_round_trip() * 2).clamp(self.get_min_interval(), self.period);
        match self.period > DEFAULT_PERIOD {
            true => timeout.max(shared_timeout.min(self.period * LEASE_PERIOD_COUNT)),
            false => timeout,
        }
    }

    /// A gateway lengthens its period to limit the rate of heartbeats. Retries then follow after a quarter of
    /// it, a half and a whole, which fits three of them into a lease. A watcher's period counts instead, since
    /// its retries reveal its failure or restart.
    pub fn get_paced_retry_interval(&self) -> Duration {
        let period = self.promised_period.unwrap_or(self.period).min(self.period);
        match self.period > DEFAULT_PERIOD {
            true => period / (4 >> self.unanswered_count.min(2)),
            false => Duration::ZERO,
        }
    }

    pub fn expedite_heartbeat(&mut self, now: Instant) {
        let earliest_time = now.max(self.last_sent + self.get_min_interval());
        self.next_heartbeat = self.next_heartbeat.min(earliest_time);
    }
}
