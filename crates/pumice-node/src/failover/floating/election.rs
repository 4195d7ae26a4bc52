//! Decides which floating addresses of one link this gateway owns, without I/O.
//!
//! Every gateway computes the same owner from the heartbeats: among the live gateways that know an address,
//! the one with the best rank, then one that is not in standby, then the highest rendezvous hash. Two owners
//! are harmless, since either can carry every flow. No owner, or one that cannot receive, stalls flows.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use ipnet::IpNet;
use pumice_wire::{Instant, MacKey};

use super::announcements::{Announcement, Announcements};
use super::arrivals::Arrivals;
use super::failback::Failback;
use super::heartbeat::{FailbackPhase, GatewayId, Heartbeat, MAX_PEER_COUNT};
use crate::config::Prefix;
use crate::failover::liveness::INTERVALS_PER_TIMEOUT;
use crate::failover::rank::Rank;

/// While a heartbeat is missing, all gateways send this many in a timeout, so that heavy loss is no death.
const URGENT_INTERVALS_PER_TIMEOUT: u32 = 50;
/// The queries to the routers in a timeout, while a heartbeat is missing or nothing else arrives.
const QUERIES_PER_TIMEOUT: u32 = 20;
/// Silence says little while the link loses frames, as under a flood, so it must last this much longer.
/// The same holds for a gateway without peers, which has no one to yield to.
const LONG_TIMEOUT_FACTOR: u32 = 10;
/// The link counts as lossy for this many timeouts after a late heartbeat.
const LOSS_MEMORY_FACTOR: u32 = 50;
/// A gateway whose routers have not answered for this many timeouts is the last resort. Routers limit
/// their rate of replies, so this is longer than the silence of a peer.
const ROUTER_TIMEOUT_FACTOR: u32 = 6;
const MIN_WAIT_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ElectionSettings {
    pub timeout: Duration,
    pub prefixes: Vec<IpNet>,
    /// Whether a query can test the reception. Otherwise it is assumed to work.
    pub has_router: bool,
}

/// The frames to send before any announcement: a former owner must stop before the new one announces.
#[derive(Debug, Default)]
pub(super) struct Output {
    pub heartbeat: Option<Heartbeat>,
    pub should_query_routers: bool,
}

/// A gateway that receives nothing would take every peer for dead, and attract all traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reception {
    Failed,
    /// Frames arrive, and the gateway learns of its peers before it claims an address.
    Listening {
        end_time: Instant,
    },
    Working,
}

/// Why a gateway does not claim its share of a link's addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LinkFault {
    NoInput,
    Listening,
    NoRouter,
}

struct Peer {
    heartbeat: Heartbeat,
    /// The start of its silence.
    heard_time: Instant,
    /// Whether a failure of the reception has restarted its silence. That happens once, so that a
    /// router that answers rarely does not keep a dead peer alive.
    has_extension: bool,
    arrivals: Arrivals,
}

/// Pass every input, then call [`poll_output`](Self::poll_output) and
/// [`poll_announcements`](Self::poll_announcements), and call both again within [`get_wait_time`](Self::get_wait_time).
pub(super) struct Election {
    id: GatewayId,
    settings: ElectionSettings,
    /// The caller's time at the last call.
    caller_time: Instant,
    /// Omits the pauses of this process, during which it could hear no peer. All other times are on this clock.
    time: Instant,
    peers: BTreeMap<GatewayId, Peer>,
    reception: Reception,
    /// When the last frame arrived. A peer's silence counts only up to it.
    input_time: Instant,
    router_reply_time: Instant,
    router_arrivals: BTreeMap<IpAddr, Arrivals>,
    /// Until then, the link counts as lossy.
    loss_end_time: Instant,
    failback: Failback,
    /// The last that was sent.
    heartbeat: Heartbeat,
    heartbeat_time: Instant,
    urgency_end_time: Instant,
    query_time: Instant,
    are_owners_stale: bool,
    announcements: Announcements,
}

impl Election {
    pub fn new(id: GatewayId, settings: ElectionSettings, now: Instant) -> Self {
        Self {
            id,
            settings,
            caller_time: now,
            time: now,
            peers: BTreeMap::new(),
            reception: Reception::Failed,
            input_time: Instant::ZERO,
            router_reply_time: Instant::ZERO,
            router_arrivals: BTreeMap::new(),
            loss_end_time: Instant::ZERO,
            failback: Failback::default(),
            heartbeat: Heartbeat {
                sender: id,
                rank: Rank::Withdrawn,
                phase: FailbackPhase::Standby,
                timeout_millis: 0,
                is_urgent: false,
                peer_ids: Vec::new(),
                prefixes: Vec::new(),
            },
            heartbeat_time: Instant::ZERO,
            urgency_end_time: Instant::ZERO,
            query_time: Instant::ZERO,
            are_owners_stale: false,
            announcements: Announcements::default(),
        }
    }

    pub fn set_settings(&mut self, settings: ElectionSettings) {
        self.settings = settings;
    }

    /// Records that the interface has another MAC address, which makes every neighbour's entries wrong.
    pub fn handle_mac_change(&mut self) {
        self.announcements.restart_all(self.time);
    }

    /// Records that a frame of any neighbour has arrived.
    pub fn handle_input(&mut self, now: Instant) {
        self.advance_time(now);
        self.input_time = self.time;
        if self.reception == Reception::Failed {
            let end_time = self.time + self.settings.timeout;
            self.reception = Reception::Listening { end_time };
            for peer in self.peers.values_mut().filter(|peer| !peer.has_extension) {
                (peer.heard_time, peer.has_extension) = (self.time, true);
            }
        }
    }

    pub fn handle_router_reply(&mut self, now: Instant, router: IpAddr) {
        self.handle_input(now);
        self.router_reply_time = self.time;
        (self.router_arrivals.entry(router).or_default()).record_frame(self.time);
    }

    pub fn handle_heartbeat(&mut self, now: Instant, heartbeat: Heartbeat) {
        if heartbeat.sender == self.id {
            return;
        }
        self.handle_input(now);
        let previous = self.peers.remove(&heartbeat.sender);
        if previous.is_none() && self.peers.len() >= MAX_PEER_COUNT {
            return;
        }
        self.are_owners_stale |=
            (previous.as_ref()).is_none_or(|peer| !is_same_candidate(&peer.heartbeat, &heartbeat));
        if (previous.as_ref()).is_some_and(|peer| peer.get_suspicion_time() <= self.time) {
            self.loss_end_time = self.time + self.settings.timeout * LOSS_MEMORY_FACTOR;
        }
        if heartbeat.is_urgent {
            self.urgency_end_time = self.time + self.get_interval() * 2;
        }
        if heartbeat.rank != Rank::Withdrawn && !heartbeat.peer_ids.contains(&self.id) {
            self.announcements.repeat_all(self.time);
        }
        let mut peer = Peer {
            heartbeat,
            heard_time: self.time,
            has_extension: false,
            arrivals: previous.map(|peer| peer.arrivals).unwrap_or_default(),
        };
        peer.arrivals.record_frame(self.time);
        self.peers.insert(peer.heartbeat.sender, peer);
    }

    /// `rank` is the gateway's, whatever its reception on this link.
    pub fn poll_output(&mut self, now: Instant, rank: Rank) -> Output {
        self.advance_time(now);
        if !self.settings.has_router {
            self.handle_input(now);
            self.router_reply_time = self.time;
        }
        self.expire_peers();
        self.update_reception();
        let is_receiving = self.reception == Reception::Working;
        let heartbeat = self.build_heartbeat(match self.get_link_fault() {
            Some(LinkFault::NoInput | LinkFault::Listening) => Rank::Withdrawn,
            fault => rank.demote_if(fault.is_some()),
        });
        self.are_owners_stale |= !is_same_candidate(&self.heartbeat, &heartbeat);
        let mut output = Output::default();
        if heartbeat != self.heartbeat || self.get_heartbeat_deadline() <= self.time {
            (self.heartbeat, self.heartbeat_time) = (heartbeat.clone(), self.time);
            output.heartbeat = Some(heartbeat);
        }
        // On a link with a dead router, a solitary gateway still answers the requests of other hosts.
        if self.are_owners_stale && (is_receiving || !self.peers.is_empty()) {
            self.assign_addresses();
        }
        if self.get_query_deadline() <= self.time {
            (self.query_time, output.should_query_routers) = (self.time, true);
        }
        output
    }

    /// The announcements to send. Those that the caller does not take stay due.
    pub fn poll_announcements(&mut self) -> impl Iterator<Item = Announcement> {
        let is_receiving = self.reception == Reception::Working;
        let burst = is_receiving.then(|| self.announcements.poll_burst(self.time));
        burst.into_iter().flatten()
    }

    /// The longest time from the last call to the next one of [`poll_output`](Self::poll_output).
    pub fn get_wait_time(&self) -> Duration {
        let suspicion_times = self.peers.values().map(Peer::get_suspicion_time);
        let mut deadline = (suspicion_times.filter(|&time| time > self.time))
            .fold(self.get_heartbeat_deadline(), Instant::min)
            .min(self.get_query_deadline());
        if self.reception == Reception::Working {
            deadline = deadline.min(self.announcements.get_deadline());
        }
        (deadline - self.time).max(MIN_WAIT_TIME)
    }

    pub fn get_link_fault(&self) -> Option<LinkFault> {
        let router_timeout = self.get_loss_timeout() * ROUTER_TIMEOUT_FACTOR;
        match self.reception {
            Reception::Failed => Some(LinkFault::NoInput),
            Reception::Listening { .. } => Some(LinkFault::Listening),
            Reception::Working => (self.time - self.router_reply_time >= router_timeout)
                .then_some(LinkFault::NoRouter),
        }
    }

    /// The rank of the last heartbeat.
    pub fn get_rank(&self) -> Rank {
        self.heartbeat.rank
    }

    /// Whether the gateway answers the requests for `ip`.
    pub fn is_owner(&self, ip: IpAddr) -> bool {
        self.announcements.has_address(ip)
    }

    pub fn count_addresses(&self) -> usize {
        self.announcements.count_addresses()
    }

    fn advance_time(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.caller_time, now);
        let max_step = self.get_interval() * 2;
        self.time += elapsed.min(max_step);
        if elapsed > max_step {
            // The heartbeats in which peers took over may have overflowed the socket.
            self.announcements.repeat_all(self.time);
        }
    }

    fn expire_peers(&mut self) {
        let (count, lossless_time) = (self.peers.len(), self.find_lossless_time());
        self.peers.retain(|_, peer| {
            let factor = match lossless_time.is_some_and(|time| time > peer.heard_time) {
                true => 1,
                false => LONG_TIMEOUT_FACTOR,
            };
            self.input_time - peer.heard_time < peer.get_timeout() * factor
        });
        self.are_owners_stale |= self.peers.len() != count;
    }

    /// A recent time since which the link has delivered most frames of some peer or router.
    /// A live peer would have been heard since then too. Without a router, that is assumed.
    fn find_lossless_time(&self) -> Option<Instant> {
        if !self.settings.has_router {
            return Some(Instant::MAX);
        }
        let timeout = self.settings.timeout;
        let senders = (self.peers.values())
            .map(|peer| (&peer.arrivals, URGENT_INTERVALS_PER_TIMEOUT))
            .chain((self.router_arrivals.values()).map(|arrivals| (arrivals, QUERIES_PER_TIMEOUT)));
        senders
            .filter_map(|(arrivals, rate)| arrivals.find_lossless_time(self.time, timeout, rate))
            .max()
    }

    fn update_reception(&mut self) {
        self.reception = match self.reception {
            _ if self.time - self.input_time >= self.get_reception_timeout() => Reception::Failed,
            Reception::Listening { end_time } if end_time <= self.time => Reception::Working,
            unchanged => unchanged,
        };
    }

    fn build_heartbeat(&mut self, rank: Rank) -> Heartbeat {
        let peers = || self.peers.values().map(|peer| &peer.heartbeat);
        let candidates = || peers().filter(|peer| peer.rank != Rank::Withdrawn);
        let has_stable_peer =
            candidates().any(|peer| peer.rank <= rank && peer.phase == FailbackPhase::Stable);
        let is_missed =
            has_stable_peer && candidates().all(|peer| !peer.peer_ids.contains(&self.id));
        if rank < self.heartbeat.rank || (is_missed && rank != Rank::Withdrawn) {
            self.failback.record_return(self.time);
        }
        if !has_stable_peer {
            self.failback.end_standby(self.time);
        }
        Heartbeat {
            sender: self.id,
            rank,
            phase: self.failback.get_phase(self.time),
            timeout_millis: self
                .settings
                .timeout
                .as_millis()
                .try_into()
                .unwrap_or(u16::MAX),
            is_urgent: self.reception != Reception::Failed
                && (self.peers.values()).any(|peer| peer.get_suspicion_time() <= self.time),
            peer_ids: self.peers.keys().copied().collect(),
            prefixes: self.settings.prefixes.clone(),
        }
    }

    fn assign_addresses(&mut self) {
        let own = &self.heartbeat;
        let is_best = |ip: &IpAddr| {
            let own_order = get_election_order(own, *ip);
            (self.peers.values().map(|peer| &peer.heartbeat))
                .filter(|peer| peer.prefixes.iter().any(|prefix| prefix.contains(ip)))
                .all(|peer| own_order < get_election_order(peer, *ip))
        };
        let prefixes = own.prefixes.iter().filter(|_| own.rank != Rank::Withdrawn);
        let ips = prefixes.flat_map(|&prefix| Prefix(prefix).iter_addresses());
        self.announcements
            .set_addresses(self.time, ips.filter(is_best));
        // The gateway that has changed may have held any address without this one's knowledge.
        self.announcements.repeat_all(self.time);
        self.are_owners_stale = false;
    }

    fn get_interval(&self) -> Duration {
        self.settings.timeout / INTERVALS_PER_TIMEOUT
    }

    fn get_reception_timeout(&self) -> Duration {
        match self.peers.is_empty() {
            true => self.settings.timeout * LONG_TIMEOUT_FACTOR,
            false => self.get_loss_timeout(),
        }
    }

    fn get_loss_timeout(&self) -> Duration {
        match self.time < self.loss_end_time {
            true => self.settings.timeout * LONG_TIMEOUT_FACTOR,
            false => self.settings.timeout,
        }
    }

    fn get_heartbeat_deadline(&self) -> Instant {
        self.heartbeat_time
            + match self.heartbeat.is_urgent || self.time < self.urgency_end_time {
                true => self.settings.timeout / URGENT_INTERVALS_PER_TIMEOUT,
                false => self.get_interval(),
            }
    }

    fn get_query_deadline(&self) -> Instant {
        let timeout = self.settings.timeout;
        if !self.settings.has_router {
            return Instant::MAX;
        }
        let routine_time = match self.get_link_fault() {
            Some(LinkFault::NoInput | LinkFault::NoRouter) => return self.query_time + timeout / 2,
            _ => (self.router_reply_time + timeout).max(self.query_time + self.get_interval()),
        };
        let interval = timeout / QUERIES_PER_TIMEOUT;
        if self.heartbeat.is_urgent {
            // The replies tell a late peer from a lossy link.
            return self.query_time + interval;
        }
        let silence = self.get_reception_timeout() / INTERVALS_PER_TIMEOUT * 2;
        routine_time.min((self.input_time + silence).max(self.query_time + interval))
    }
}

impl Peer {
    fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.heartbeat.timeout_millis.into())
    }

    /// When its second heartbeat is missing.
    fn get_suspicion_time(&self) -> Instant {
        self.heard_time + self.get_timeout() / INTERVALS_PER_TIMEOUT * 2
    }
}

/// Whether two heartbeats of one gateway win the same addresses.
fn is_same_candidate(left: &Heartbeat, right: &Heartbeat) -> bool {
    get_priority(left) == get_priority(right) && left.prefixes == right.prefixes
}

fn get_priority(heartbeat: &Heartbeat) -> (Rank, bool) {
    (heartbeat.rank, heartbeat.phase == FailbackPhase::Standby)
}

/// The lowest value wins `ip`. Every version must compute the same one.
fn get_election_order(heartbeat: &Heartbeat, ip: IpAddr) -> impl Ord + use<> {
    let octets = match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let hash = MacKey(octets).compute_hash(&heartbeat.sender.0);
    (get_priority(heartbeat), Reverse(hash), heartbeat.sender)
}
