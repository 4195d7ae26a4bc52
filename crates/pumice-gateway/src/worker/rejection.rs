//! Retries a SYN that its acceptor did not take, with another public tuple or another backend.

use std::time::Duration;

use pumice_wire::{
    Backup, InnerAddress, Instant, Nonce, RefuseReason, RejectReason, SessionFlags, TcpFlags,
};

use super::Turn;
use super::input::{Input, Sender};
use super::offer::Offer;
use super::placement::Failure;
use crate::balancer::Backend;
use crate::directory::Endpoint;
use crate::record::{Record, Side};
use crate::{DropReason, Event, Locator};

/// The retries after conflicts, beside one for each public address.
const MAX_CONFLICT_RETRIES: usize = 16;
/// Every SYN gets this many retries with other backends.
const MIN_BACKEND_RETRIES: usize = 8;
/// A worker's rate of further retries, in search of a backend that listens. Without a limit, a
/// service with thousands of stopped servers would multiply each of its SYNs by 255.
const EXTRA_RETRIES_PER_SECOND: u32 = 20_000;
/// How long a backend's request for cookies holds without being repeated.
const COOKIE_DURATION: Duration = Duration::from_secs(1);

/// How long a worker remembers the progress of a search. Behind routers it may miss the next one's start.
const SEARCH_RETENTION: Duration = Duration::from_millis(500);
const SEARCH_SLOT_COUNT: usize = 256;

/// The nonce, the latest attempt and the expiry of recent searches for an acceptor. Each duplicate of a
/// `Syn` or `Reject` would otherwise fork its search, and the forks would multiply at every backend.
pub(super) struct RecentSearches(Box<[(Nonce, u8, Instant); SEARCH_SLOT_COUNT]>);

impl Default for RecentSearches {
    fn default() -> Self {
        Self(Box::new([(Nonce(0), 0, Instant::ZERO); SEARCH_SLOT_COUNT]))
    }
}

impl RecentSearches {
    /// Records the rejection of `attempt`, unless the search has already passed it. The first rejection
    /// starts a new search.
    fn try_advance(&mut self, now: Instant, nonce: Nonce, attempt: u8) -> bool {
        let slot = &mut self.0[nonce.0 as usize % SEARCH_SLOT_COUNT];
        let (last_nonce, last_attempt, expires_at) = *slot;
        let is_duplicate =
            last_nonce == nonce && now < expires_at && (1..=last_attempt).contains(&attempt);
        if !is_duplicate {
            *slot = (nonce, attempt, now + SEARCH_RETENTION);
        }
        !is_duplicate
    }
}

/// The fields of a `Reject` frame.
pub(super) struct Rejection {
    pub reason: RejectReason,
    pub attempt: u8,
    pub is_validated: bool,
    pub free_port: u16,
}

impl<'a> Turn<'a> {
    pub(super) fn handle_reject(
        &mut self,
        input: &mut Input<'a>,
        rejection: Rejection,
        backup: Backup<'_>,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let (packet, header) = self.parse_syn(bytes, TcpFlags::SYN)?;
        let (mut record, opener_route) = self.verify_answer(input, backup, packet.tuple)?;
        self.finish_offer(
            record.session.session_id,
            record.session.acceptor.get_endpoint_id(),
            false,
        );
        if let (RejectReason::CookieRequired, Sender::Inside(backend), Locator::Outside(_)) =
            (rejection.reason, input.sender, record.session.opener)
        {
            backend
                .cookie_required_until
                .advance(self.now + COOKIE_DURATION);
            self.send_cookie(&opener_route, record.nonce);
            return Ok(());
        }
        // A SYN that returns with a cookie has the same nonce but starts a new search, so `is_validated` is
        // part of `search_id`.
        let search_id = Nonce(record.nonce.0 ^ u64::from(rejection.is_validated));
        if !(self.state.recent_searches).try_advance(self.now, search_id, rejection.attempt) {
            return Err(DropReason::StaleAnswer);
        }
        if rejection.reason == RejectReason::NotListening {
            let acceptor_id = record.session.acceptor.get_endpoint_id();
            (self.state.statistics)
                .update_backend(acceptor_id, |counts| counts.not_listening_count += 1);
        }
        if let Sender::Inside(backend) = input.sender {
            let address = record.session.opener_tuple.destination;
            self.record_busy_service(backend, rejection.reason, address);
        }
        let result = self.revise_record(&mut record, &rejection).and_then(|()| {
            let (attempt, is_validated) = (rejection.attempt + 1, rejection.is_validated);
            self.send_offer(&Offer {
                record: self.assign_session_id(record),
                header,
                opener_address: opener_route.address,
                commitment: pumice_wire::KeyCommitment::from_payload(packet.payload),
                attempt,
                is_validated,
            })
        });
        // A full accept queue only delays the opener, which repeats its SYN.
        let is_dropped = || match rejection.reason {
            RejectReason::Overloaded => {
                matches!(input.sender, Sender::Inside(backend) if self.now < backend.dropping_until.load())
            }
            RejectReason::NotListening => {
                self.has_dropping_backend(record.session.opener_tuple.destination)
            }
            _ => false,
        };
        if let Err(failure) = result
            && !is_dropped()
        {
            // An opener behind routers cannot try another gateway, so a peer continues the search.
            input.source.is_relayable |= failure == Failure::Unreachable
                && !input.source.is_relayed
                && record.session.flags.contains(SessionFlags::ANYCAST);
            self.report_failure(
                input,
                &opener_route,
                record.nonce,
                record.session.opener_tuple,
                failure,
            );
        }
        Ok(())
    }

    /// Changes the public address or the backend of a rejected `record`, unless the attempts are
    /// used up. Success implies that `rejection.attempt` is below 255.
    fn revise_record(&mut self, record: &mut Record, rejection: &Rejection) -> Result<(), Failure> {
        let session = &mut record.session;
        if rejection.reason == RejectReason::Conflict {
            if rejection.attempt == 0 {
                self.state
                    .pool_use
                    .record_conflict(session.public_tuple.destination);
            }
            let taken = session.public_tuple.source;
            let first = self.pick_public_address(session.opener_tuple, record.nonce)?;
            let address_count = self.snapshot.policy.get_public_addresses(taken.ip).len();
            let retry_limit = (MAX_CONFLICT_RETRIES + address_count).min(u8::MAX.into());
            session.public_tuple.source =
                (self.find_next_public_address(first.ip, taken, rejection.free_port))
                    .filter(|_| usize::from(rejection.attempt) < retry_limit)
                    .ok_or(Failure::Refused(RefuseReason::PortsExhausted))?;
            self.count_event(Event::ConflictRetried);
            return Ok(());
        }
        let refusal = self.get_final_failure(rejection.reason, session.opener_tuple.destination);
        if !self.admit_backend_retry(
            rejection.reason,
            rejection.attempt,
            session.opener_tuple.destination,
        ) {
            return Err(refusal);
        }
        let rejecting_id = Some(session.acceptor.get_endpoint_id());
        let placement = (self.place_flow(session.opener_tuple, session.opener, 0, rejecting_id))
            .or(Err(refusal))?;
        record.epochs[Side::Acceptor as usize] = placement.backend.ok_or(refusal)?.epoch;
        session.acceptor = placement.locator;
        session.public_tuple.destination = placement.address;
        self.count_event(Event::BackendRetried);
        Ok(())
    }

    /// The result for a SYN to `service` that was rejected for `reason`, if no further backend is tried.
    pub(super) fn get_final_failure(&self, reason: RejectReason, service: InnerAddress) -> Failure {
        let snapshot = self.snapshot;
        let may_miss_backend = || {
            !snapshot.is_directory_complete(self.now)
                || (snapshot.policy.find_service(service)).is_some_and(|service| {
                    snapshot.has_overdue_backend(self.now, service.service_id)
                })
        };
        Failure::Refused(match reason {
            // A backend that listens may not have registered yet, or may reach only other gateways.
            RejectReason::NotListening if may_miss_backend() => return Failure::Unreachable,
            RejectReason::NotListening => RefuseReason::NotListening,
            RejectReason::QuotaReached => RefuseReason::LimitReached,
            _ => RefuseReason::Overloaded,
        })
    }

    /// Attributes the dropped SYNs of `backend` to the service at `address` if `reason` is `Overloaded`. The
    /// `SynReceipt` that precedes such a rejection names no service.
    pub(super) fn record_busy_service(
        &self,
        backend: &Endpoint,
        reason: RejectReason,
        address: InnerAddress,
    ) {
        if reason == RejectReason::Overloaded
            && let Some(service) = self.snapshot.policy.find_service(address)
            && let Some(busy_until) = backend.find_busy_until(service.service_id)
        {
            busy_until.advance(backend.dropping_until.load());
        }
    }

    /// Whether a backend has a full accept queue for the service at `address`, which shows that it listens.
    /// The time is linear in the number of backends.
    pub(super) fn has_dropping_backend(&self, address: InnerAddress) -> bool {
        let Some(service) = self.snapshot.policy.find_service(address) else {
            return false;
        };
        let select = |backend: &Backend| {
            (self.snapshot.directory.get(backend.endpoint_id)?)
                .find_busy_until(service.service_id)
                .filter(|busy_until| self.now < busy_until.load())
        };
        (self.find_service_balancer(address))
            .is_some_and(|balancer| balancer.pick_next(0, None, select).is_some())
    }

    /// An overloaded service gets few retries, since they add to its load. A SYN that found no
    /// listener may visit every backend, with slack for the attempts that conflicts have used.
    pub(super) fn admit_backend_retry(
        &mut self,
        reason: RejectReason,
        attempt: u8,
        service: InnerAddress,
    ) -> bool {
        reason != RejectReason::QuotaReached && usize::from(attempt) < MIN_BACKEND_RETRIES
            || reason == RejectReason::NotListening
                && attempt < u8::MAX
                && usize::from(attempt) < self.count_backends(service) + MIN_BACKEND_RETRIES
                && (self.state.backend_retry_budget).try_acquire(self.now, EXTRA_RETRIES_PER_SECOND)
    }
}
