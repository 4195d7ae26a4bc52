//! Asks the peers whether another process holds an identifier, before its holder here is told to raise its
//! counter. A raise lets gateways reset that process's flows, and wall clocks may hide that it is the successor.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pumice_wire::codec::{Field, Suffix};
use pumice_wire::{DirectoryEntry, EndpointId, Frame, Incarnation, Instant, Verdict};

use super::Controller;
use super::acks::Receiver;
use super::heartbeat::must_raise_counter;
use crate::DropReason;

/// The least time between two rounds of requests for one identifier.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has not answered by then may be dead. It is short because a lost flow's reset waits for it.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// The default `user_timeout`. For this long after a change among the peers, a process that reached only a
/// former one may still have flows.
const PEER_CHANGE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
struct Answer {
    /// Whether the peer has another incarnation in lease.
    has_rival: bool,
    arrived_at: Instant,
}

struct RivalCheck {
    incarnation: Incarnation,
    started_at: Instant,
    next_request_at: Instant,
    /// The latest one from each control address.
    answers: BTreeMap<SocketAddr, Answer>,
    /// Whether the latest call of [`Controller::check_rivals`] returned [`RivalStatus::Possible`].
    is_blocking: bool,
}

/// What the peers say about other processes with an identifier.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RivalStatus {
    /// A peer has one in lease, or its answer is still expected.
    Possible,
    /// No peer reports one, but some have not answered.
    Unreported,
    /// Every peer has answered that it has none.
    Absent,
}

pub(super) struct Rivals {
    checks: BTreeMap<EndpointId, RivalCheck>,
    start_time: Instant,
    /// When a peer last joined, left or changed its state.
    pub peers_changed_at: Instant,
}

impl Rivals {
    pub fn new(now: Instant) -> Self {
        Self {
            checks: BTreeMap::new(),
            start_time: now,
            peers_changed_at: now,
        }
    }

    /// Drops the checks that nothing has needed for `timeout`.
    pub fn expire_checks(&mut self, now: Instant, timeout: Duration) {
        (self.checks).retain(|_, check| now - check.next_request_at < timeout);
    }
}

impl Controller {
    /// Sends the requests that are due for the process `receiver`, and evaluates the answers so far.
    pub(super) fn check_rivals(&mut self, now: Instant, receiver: &Receiver) -> RivalStatus {
        let (endpoint_id, incarnation) = (receiver.signer.endpoint_id, receiver.signer.incarnation);
        let addresses = Vec::from_iter(self.peers.iter().map(|peer| peer.control_address));
        let mut check = (self.rivals.checks.remove(&endpoint_id))
            .filter(|check| check.incarnation == incarnation)
            .unwrap_or(RivalCheck {
                incarnation,
                started_at: now,
                next_request_at: now,
                answers: BTreeMap::new(),
                is_blocking: false,
            });
        if check.next_request_at <= now {
            check.next_request_at = now + REQUEST_INTERVAL;
            let frame = Frame::DirectoryRequest {
                token: self.compute_rival_token(endpoint_id, &check),
                requester: self.config.control_address,
                first_id: endpoint_id,
                is_single: Suffix(true),
            };
            for &address in &addresses {
                self.send_to_peer(address, &frame);
            }
        }
        let lease = self.get_lease_duration();
        (check.answers).retain(|_, answer| now - answer.arrived_at < lease);
        let status = if check.answers.values().any(|answer| answer.has_rival) {
            RivalStatus::Possible
        } else if (addresses.iter()).all(|address| check.answers.contains_key(address)) {
            RivalStatus::Absent
        } else if now - check.started_at < ANSWER_TIMEOUT {
            RivalStatus::Possible
        } else {
            RivalStatus::Unreported
        };
        check.is_blocking = status == RivalStatus::Possible;
        self.rivals.checks.insert(endpoint_id, check);
        if let Some(holder) = self.registry.directory.get(endpoint_id)
            && holder.get_incarnation() == incarnation
        {
            (holder.is_unopposed).store(status != RivalStatus::Possible, Ordering::Relaxed);
        }
        status
    }

    fn compute_rival_token(&self, endpoint_id: EndpointId, check: &RivalCheck) -> u64 {
        (self.seed_hasher).hash(&(endpoint_id, check.started_at.as_micros()))
    }

    /// Takes a peer's `DirectoryPage`, which answers either a check or the catch-up.
    pub(super) fn dispatch_directory_page(
        &mut self,
        now: Instant,
        source: SocketAddr,
        page: &Frame<'_>,
    ) -> Result<(), DropReason> {
        let &Frame::DirectoryPage {
            token,
            first_id,
            mut entries,
            ..
        } = page
        else {
            return Err(DropReason::UnexpectedFrame);
        };
        let expected_token = (self.rivals.checks.get(&first_id))
            .map(|check| self.compute_rival_token(first_id, check));
        let Some(check) =
            (self.rivals.checks.get_mut(&first_id)).filter(|_| expected_token == Some(token))
        else {
            return self.handle_directory_page(now, page);
        };
        let has_rival = (DirectoryEntry::read(&mut entries).ok())
            .filter(|entry| entry.endpoint_id == first_id)
            .and_then(|entry| entry.hint)
            .is_some_and(|hint| hint.incarnation != check.incarnation);
        let answer = Answer {
            has_rival,
            arrived_at: now,
        };
        check.answers.insert(source, answer);
        let holder = (self.registry.directory.get_leased(now, first_id)).filter(|holder| {
            check.is_blocking
                && holder.get_incarnation() == check.incarnation
                && must_raise_counter(holder)
        });
        if let Some(receiver) = holder.map(Receiver::for_endpoint)
            && self.check_rivals(now, &receiver) != RivalStatus::Possible
        {
            self.send_ack(now, &receiver, Verdict::RaiseCounter, None);
        }
        Ok(())
    }

    /// Whether a process whose counter started at `rival_counter`, on the wall clock of the registered process
    /// of `endpoint_id`, would have registered here or at a present peer if it were that one's successor.
    pub(super) fn would_know_successor(
        &self,
        now: Instant,
        endpoint_id: EndpointId,
        rival_counter: u64,
    ) -> bool {
        let Some(report) = (self.registry.entries.get(&endpoint_id)).map(|entry| &entry.report)
        else {
            return false;
        };
        let Some(rank) = report.precedence.rank else {
            return false;
        };
        let wall_clock = (rank.saturating_add(report.uptime_millis))
            .saturating_add((now - report.proven_at).as_millis() as u64);
        let rival_age = Duration::from_millis(wall_clock.saturating_sub(rival_counter));
        rival_age < (now - self.rivals.start_time).saturating_sub(self.get_lease_duration())
            && self.is_membership_settled(now)
    }

    /// Tells the workers from when the registered process of `endpoint_id` may have had a successor.
    pub(super) fn publish_uncontested_time(&self, now: Instant, endpoint_id: EndpointId) {
        let Some(entry) = self.registry.entries.get(&endpoint_id) else {
            return;
        };
        let (endpoint, report) = (&entry.endpoint, &entry.report);
        let micros = report.start_bounds.start() + i128::from(report.uncontested_millis) * 1000;
        // No earlier value is kept, since the clock that has stopped may be this gateway's.
        let micros = match (report.uncontested_millis, i64::try_from(micros)) {
            (1.., Ok(micros)) => micros,
            _ => i64::MIN,
        };
        (endpoint.uncontested_until_micros).store(micros, Ordering::Relaxed);
        // A predecessor too may have been heard in this process's first period.
        let may_have_successor = Duration::from_millis(report.uncontested_millis) > report.period
            && !self.is_membership_settled(now);
        (endpoint.may_have_successor).store(may_have_successor, Ordering::Relaxed);
    }

    /// Whether this gateway hears all others, and none has recently changed.
    fn is_membership_settled(&self, now: Instant) -> bool {
        now - self.rivals.peers_changed_at > PEER_CHANGE_TIMEOUT
            && !self.peers.has_lost_member()
            && !self.has_unheard_configured_peer()
            && !self.is_partitioned(now)
    }
}
