//! Decides when a starting gateway has the cluster's latest generation, as far as it can know.
//!
//! No copy shows that there is no later one, so only time or an informed peer ends the discovery.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;

use super::last_run::{ClockReading, FormerMember, LastRun};
use crate::controller::eviction::EvictionLog;

/// A fetch extends the discovery by at most this long, since an endpoint can report a version that it never sends.
const MAX_FETCH_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Until this deadline, running endpoints may still show their copies.
    Listening(Instant),
    /// A copy is on its way, and is awaited until this deadline.
    Fetching(Instant),
    /// Gateways that are not heard may have made changes since this one stopped.
    AwaitingMembers,
    Ended,
}

/// What the gateway hears of its peers.
pub(super) struct PeerEvidence<'a> {
    pub is_fetching: bool,
    /// Whether the store includes the version of a peer whose own discovery has ended.
    pub has_informed_peer: bool,
    /// The data address of each member that reports, with its `stopped_at_millis`.
    pub stop_times: Vec<(SocketAddr, u64)>,
    pub evictions: &'a EvictionLog,
}

pub(crate) struct Discovery {
    phase: Phase,
    /// That of the former process until the discovery ends, and then this one's.
    last_run: LastRun,
    is_last_run_unsaved: bool,
    has_restored_config: bool,
    /// The data addresses of the gateways that [`Phase::AwaitingMembers`] waits for.
    awaited_addresses: Vec<SocketAddr>,
}

impl Discovery {
    pub fn new(now: Instant, timeout: Duration) -> Self {
        Self {
            phase: Phase::Listening(now + timeout),
            last_run: LastRun::default(),
            is_last_run_unsaved: false,
            has_restored_config: false,
            awaited_addresses: Vec::new(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.phase != Phase::Ended
    }

    /// When [`Self::advance`] next has work without new evidence.
    pub fn get_deadline(&self) -> Instant {
        match self.phase {
            Phase::Listening(deadline) | Phase::Fetching(deadline) => deadline,
            Phase::AwaitingMembers | Phase::Ended => Instant::MAX,
        }
    }

    /// Moves the end of the wait for endpoints' copies, unless that has passed.
    pub fn set_deadline(&mut self, deadline: Instant) {
        if let Phase::Listening(_) = self.phase {
            self.phase = Phase::Listening(deadline);
        }
    }

    pub fn get_awaited_addresses(&self) -> &[SocketAddr] {
        &self.awaited_addresses
    }

    /// See [`pumice_wire::CopyState::stopped_at_millis`].
    pub fn get_stop_time_millis(&self) -> u64 {
        self.last_run.get_stop_time_millis() * u64::from(self.is_active())
    }

    pub fn restore_last_run(&mut self, last_run: LastRun) {
        self.last_run = last_run;
    }

    pub fn record_restored_config(&mut self) {
        self.has_restored_config = true;
    }

    /// Returns the former process's clocks if the discovery has just ended without an informed peer.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        evidence: &PeerEvidence<'_>,
    ) -> Option<ClockReading> {
        self.phase = match self.phase {
            Phase::Ended => return None,
            _ if evidence.has_informed_peer => Phase::Ended,
            Phase::Listening(deadline) if now < deadline => return None,
            Phase::Listening(_) if evidence.is_fetching => Phase::Fetching(now + MAX_FETCH_WAIT),
            Phase::Fetching(deadline) if evidence.is_fetching && now < deadline => return None,
            Phase::AwaitingMembers if evidence.is_fetching => return None,
            _ => {
                self.awaited_addresses = self.list_awaited_addresses(evidence);
                match self.awaited_addresses.is_empty() {
                    true => Phase::Ended,
                    false => Phase::AwaitingMembers,
                }
            }
        };
        if self.is_active() {
            return None;
        }
        self.awaited_addresses.clear();
        self.is_last_run_unsaved = !std::mem::take(&mut self.last_run.former_members).is_empty();
        (!evidence.has_informed_peer).then_some(self.last_run.clocks)
    }

    /// The gateway that has stopped last knows most, so a gateway also waits for each waiting peer that has stopped
    /// later. That order has no cycle. A gateway without saved state counts as the first, and one that has crashed, or
    /// has stopped alone, as the last. No endpoint ends the wait, since it may have missed the same change.
    fn list_awaited_addresses(&self, evidence: &PeerEvidence<'_>) -> Vec<SocketAddr> {
        let (last_run, stop_times) = (&self.last_run, &evidence.stop_times);
        if self.has_restored_config && last_run.former_members.is_empty() {
            return Vec::new();
        }
        let silent_members = (last_run.former_members.iter())
            .filter(|member| !last_run.is_evicted(member, evidence.evictions))
            .map(|member| member.data_address)
            .filter(|member| stop_times.iter().all(|(address, _)| address != member));
        let later_peers = (stop_times.iter())
            .filter(|&&(_, millis)| millis > last_run.get_stop_time_millis())
            .map(|&(address, _)| address);
        silent_members.chain(later_peers).collect()
    }

    /// Records the peers that outlive this process. During the discovery, the former process's record stays.
    pub fn record_stop(&mut self, clocks: ClockReading, former_members: Vec<FormerMember>) {
        if !self.is_active() && !former_members.is_empty() {
            (self.last_run.clocks, self.last_run.former_members) = (clocks, former_members);
            self.is_last_run_unsaved = true;
        }
    }

    /// Records [`LastRun::known_members`]. During the discovery, the former process's record stays.
    pub fn record_known_members(&mut self, members: Vec<FormerMember>) {
        if !self.is_active() && self.last_run.known_members != members {
            (self.last_run.known_members, self.is_last_run_unsaved) = (members, true);
        }
    }

    /// The record for the next process, if it has changed since the last call.
    pub fn poll_last_run_to_save(&mut self, clocks: ClockReading) -> Option<&LastRun> {
        let is_running = !self.is_active() && self.last_run.former_members.is_empty();
        if is_running && (self.is_last_run_unsaved || self.last_run.clocks.is_outdated(clocks)) {
            (self.last_run.clocks, self.is_last_run_unsaved) = (clocks, true);
        }
        std::mem::take(&mut self.is_last_run_unsaved).then_some(&self.last_run)
    }
}
