//! Moves a session to its device's new underlay address. The gateway keeps no state for it: the
//! holder stores the new backup, and the device's next segment fetches it like any miss.

use std::net::SocketAddr;

use pumice_wire::{AddressClaim, Backup, Frame, MAX_BACKUP_LENGTH, SessionId};

use super::Turn;
use super::input::{Input, Sender};
use crate::record::{Record, Side};
use crate::recovery::{Purpose, Recovery, RecoveryId};
use crate::{DropReason, Event, Locator, Session};

impl<'a> Turn<'a> {
    /// Handles a segment of `sender` from an `address` that `session` does not name, and returns why it
    /// is dropped. A device gets a challenge, which is shorter than any segment.
    #[cold]
    pub(super) fn handle_wrong_source(
        &mut self,
        session: &Session,
        sender: Side,
        address: SocketAddr,
    ) -> DropReason {
        if !session.is_device(sender) {
            let name = ("drop", DropReason::RecordMismatch.get_name());
            self.record_result(name, session.get_sent_tuple(sender), address);
            return DropReason::RecordMismatch;
        }
        let frame = Frame::AddressChallenge {
            session_id: session.session_id,
            address_counter: session.address_counter,
            cookie: self.compute_address_cookie(session.session_id, address),
        };
        self.send_frame(&self.get_outside_route(address, session.flags), &frame);
        self.count_event(Event::AddressChallenged);
        DropReason::UnprovenAddress
    }

    /// Ends a recovery with a challenge if its device has a later counter than the holder's `session`, as
    /// after a lost proof. Returns whether it did.
    pub(super) fn try_repeat_challenge(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        session: &Session,
    ) -> bool {
        let is_device_ahead = matches!(recovery.purpose, Purpose::Forward(key)
            if session.is_outdated_by(&key) && session.find_sender(&key).is_some_and(|side| session.is_device(side)));
        if is_device_ahead {
            let reason = self.handle_wrong_source(session, Side::Opener, recovery.source.address);
            self.abandon_recovery(id, reason);
        }
        is_device_ahead
    }

    /// Handles a device's proof, or the holder's echo of one with `echoed_address` and its own backup.
    pub(super) fn handle_address_proof(
        &mut self,
        input: &mut Input<'a>,
        (claim, tag): (AddressClaim, u64),
        echoed_address: Option<SocketAddr>,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let address = match (input.sender, echoed_address) {
            (Sender::Anonymous, None) => input.source.address,
            (Sender::Inside(holder), Some(address)) if holder.get_id() == claim.holder_id => {
                address
            }
            _ => return Err(DropReason::Unauthenticated),
        };
        if claim.cookie != self.compute_address_cookie(claim.session_id, address) {
            return Err(DropReason::InvalidAddressProof);
        }
        let snapshot = self.snapshot;
        let Some(holder) = snapshot
            .directory
            .get_leased(self.now, claim.holder_id)
            .filter(|_| snapshot.can_seal())
        else {
            input.needs_relay = true;
            if echoed_address.is_none() && self.find_relay(&input.source).is_none() {
                let (route, session_id) = (self.get_source_route(&input.source), claim.session_id);
                self.send_frame(&route, &Frame::Unreachable { session_id });
            }
            return Err(DropReason::ReceiverUnreachable);
        };
        let record = (backup.parse().ok())
            .filter(|contents| contents.session_id == claim.session_id)
            .and_then(|contents| snapshot.open_backup(&contents).ok());
        match (record, echoed_address) {
            (Some(record), _) => self.move_session(record, (claim, tag), address),
            (None, Some(_)) => Err(DropReason::InvalidBackup),
            // A device never reseals, so its copy may be under a retired key, if it is not damaged.
            (None, None) => {
                let frame = Frame::AddressProof {
                    claim,
                    tag,
                    address: Some(address),
                    backup,
                };
                self.send_frame(&self.get_inside_route(holder), &frame);
                Ok(())
            }
        }
    }

    /// Sends both ends the backup of `record` at `address`, if `tag` proves `claim`.
    fn move_session(
        &mut self,
        mut record: Record,
        (claim, tag): (AddressClaim, u64),
        address: SocketAddr,
    ) -> Result<(), DropReason> {
        let (policy, session) = (&self.snapshot.policy, &mut record.session);
        if session.session_id != claim.session_id
            || !session.is_device(Side::Opener)
            || tag != record.nonce.compute_proof_tag(&claim)
        {
            return Err(DropReason::InvalidAddressProof);
        }
        let service = policy.find_service(session.opener_tuple.destination);
        if service.is_some_and(|service| !service.allows_opener(false, address.ip())) {
            return Err(DropReason::SourceNotAllowed);
        }
        session.opener = Locator::Outside(address);
        session.address_counter = claim.address_counter;
        let device_route = self.get_outside_route(address, session.flags);
        let holder_route =
            (self.find_route(session, Side::Acceptor)).ok_or(DropReason::ReceiverUnreachable)?;
        let mut buffer = [0; MAX_BACKUP_LENGTH];
        let backup = policy.sealer.seal(&record, &mut buffer);
        let tag = record.nonce.compute_update_tag(backup);
        self.send_frame(&holder_route, &Frame::Repair { backup });
        self.send_frame(&device_route, &Frame::AddressUpdate { tag, backup });
        self.count_event(Event::SessionMigrated);
        Ok(())
    }

    /// Valid on every gateway. The field order differs from that of a handshake's cookie.
    fn compute_address_cookie(&self, session_id: SessionId, address: SocketAddr) -> u64 {
        (self.snapshot.policy.cookie_hasher).hash(&((0u8, session_id), address))
    }
}
