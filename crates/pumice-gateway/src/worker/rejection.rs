//! Retries a SYN that its acceptor did not take, with another public tuple or another backend.

use std::time::Duration;

use pumice_wire::{Backup, RefuseReason, RejectReason, TcpFlags};

use super::Turn;
use super::dispatch::{Input, Sender};
use super::handshake::Offer;
use super::placement::Failure;
use crate::record::{Record, Side};
use crate::{DropReason, Event, Locator};

/// The retries after conflicts, beside one for each public address.
const MAX_CONFLICT_RETRIES: usize = 16;
/// No other backend is tried after this many rejections.
const MAX_BACKEND_RETRIES: u8 = 8;
/// How long a backend's request for cookies holds without being repeated.
const COOKIE_DURATION: Duration = Duration::from_secs(1);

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
        if let (RejectReason::CookieRequired, Sender::Inside(backend), Locator::Outside(_)) =
            (rejection.reason, input.sender, record.session.opener)
        {
            backend
                .cookie_required_until
                .advance(self.now + COOKIE_DURATION);
            self.send_cookie(&opener_route, record.nonce);
            return Ok(());
        }
        let result = self.revise_record(&mut record, &rejection).and_then(|()| {
            let (attempt, is_validated) = (rejection.attempt + 1, rejection.is_validated);
            self.send_offer(Offer {
                record,
                header,
                opener_route,
                attempt,
                is_validated,
            })
        });
        if let Err(failure) = result {
            self.report_failure(input, &opener_route, record.nonce, failure);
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
        let refusal = Failure::Refused(match rejection.reason {
            RejectReason::NotListening => RefuseReason::NotListening,
            _ => RefuseReason::Overloaded,
        });
        // Distinct from the salts of retransmissions.
        let salt = 0x100 + u16::from(rejection.attempt);
        let rejecting_id = Some(session.acceptor.get_endpoint_id());
        let placement = (self
            .place_flow(session.opener_tuple, session.opener, salt, rejecting_id)
            .ok())
        .filter(|_| rejection.attempt < MAX_BACKEND_RETRIES)
        .ok_or(refusal)?;
        record.counters[Side::Acceptor as usize] = placement.backend.ok_or(refusal)?.counter;
        session.acceptor = placement.locator;
        session.public_tuple.destination = placement.address;
        self.count_event(Event::BackendRetried);
        Ok(())
    }
}
