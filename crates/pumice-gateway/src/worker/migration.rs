//! Moves a session to its device's new underlay address.
//!
//! A segment from that address waits in a recovery while the device is challenged. The proof needs no
//! state: it becomes a `Repair`, and the holder's `Backup` in answer releases the segment like any miss.
//! Only the holder knows the flow's current network, so it checks the signature that a move to another one needs.
//! A resend may bring a proof for another port, which saves the challenge. `journal/early-address-proof.md` has why it cannot be replayed.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, Suffix};
use pumice_wire::{
    AddressClaim, AddressClaimSignature, AddressCounter, Backup, Frame, MAX_BACKUP_LENGTH,
    NetworkId, SessionFlags, SessionId,
};

use super::Turn;
use super::input::{Input, Sender};
use crate::record::{Record, Side};
use crate::recovery::{Phase, Purpose, Recovery, RecoveryId};
use crate::scheduler::QUEUED_NOTICE_DELAY;
use crate::{DropReason, Event, FlowEventKind, Locator, Session, WakeDatagram};

/// Above the round trip of a geostationary link. A later proof still counts, and the device resends.
const PROOF_TIMEOUT: Duration = Duration::from_millis(1500);

impl<'a> Turn<'a> {
    /// Reports a segment of `sender`, which cannot migrate, from an `address` that `session` does not name.
    #[cold]
    pub(super) fn record_wrong_source(
        &mut self,
        session: &Session,
        sender: Side,
        address: SocketAddr,
    ) -> DropReason {
        let name = ("drop", DropReason::RecordMismatch.get_name());
        self.record_result(name, session.get_sent_tuple(sender), address);
        DropReason::RecordMismatch
    }

    /// Asks the holder of `record` to move the flow to the source of a recovery, if that is another port of the
    /// device and has sent a valid `PortProof`. Returns whether it did. A challenge follows any answer but a
    /// backup with that port, and also a timeout, since a holder of version 0.3 gives none.
    pub(super) fn try_change_port(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        record: &Record,
    ) -> bool {
        let (session, source) = (&record.session, &recovery.source);
        let (Some(tag), Some((sequence, _)), Purpose::Forward(key), Locator::Outside(old_address)) = (
            source.port_tag,
            recovery.last_segment,
            recovery.purpose,
            session.opener,
        ) else {
            return false;
        };
        let counter = session.address_counter;
        let is_proven = old_address != source.address
            && old_address.ip() == source.address.ip()
            && !(source.flags | session.flags).contains(SessionFlags::ANYCAST)
            && session.find_sender(&key) == Some(Side::Opener)
            && session.is_device(Side::Opener)
            && tag.get() == (record.nonce).compute_port_tag(key.session_id, counter, sequence);
        if !is_proven {
            return false;
        }
        let (mut record, mut buffer) = (*record, [0; MAX_BACKUP_LENGTH]);
        record.session.opener = Locator::Outside(source.address);
        record.session.address_counter = counter.get_next();
        let (Some(route), Some(backup), Some(recovery)) = (
            self.find_route(session, Side::Acceptor),
            (self.snapshot).seal_backup(&record, Side::Acceptor, &mut buffer),
            self.state.recoveries.get_mut(id),
        ) else {
            return false;
        };
        recovery.source.port_tag = None;
        recovery.set_phase(self.now, Phase::ChangingPort(counter));
        (self.state.recoveries).set_timer(id, self.now + QUEUED_NOTICE_DELAY);
        let sequence = sequence.0;
        self.send_frame(&route, &Frame::PortChange { sequence, backup });
        self.count_event(Event::SessionMigrated);
        true
    }

    /// Challenges the source of a recovery, which `session` does not name, unless that has been done.
    pub(super) fn wait_for_proof(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        session: &Session,
    ) {
        if matches!(recovery.phase, Phase::AwaitingProof { .. }) {
            return (self.state.recoveries)
                .set_timer(id, recovery.phase_started_at + PROOF_TIMEOUT);
        }
        // A device proves one address at a time, and spoofed sources must not use up the session's recoveries.
        for other_id in self.state.recoveries.find(session.session_id) {
            let other = self.state.recoveries.get_mut(other_id);
            if other.is_some_and(|other| matches!(other.phase, Phase::AwaitingProof { .. })) {
                self.abandon_recovery(other_id, DropReason::UnprovenAddress);
            }
        }
        if let Some(oldest_id) = self.state.recoveries.enqueue_sender_wait(id) {
            self.abandon_recovery(oldest_id, DropReason::RecoveryFull);
        }
        if let Some(recovery) = self.state.recoveries.get_mut(id) {
            let network = NetworkId::from_ip(recovery.source.address.ip());
            let phase = Phase::AwaitingProof {
                record_counter: session.address_counter,
                needs_signature: !matches!(session.opener, Locator::Outside(old) if NetworkId::from_ip(old.ip()) == network),
            };
            recovery.set_phase(self.now, phase);
            if let Some(holder_id) = recovery.slot.take() {
                self.state.scheduler.release_slot(self.now, holder_id);
            }
        }
        (self.state.recoveries).set_timer(id, self.now + PROOF_TIMEOUT);
        self.try_send_challenge(id);
    }

    /// Waits for a proof if the device has a later counter than the holder's `session`, as after a lost
    /// proof. Returns whether it has.
    pub(super) fn try_wait_for_proof(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        session: &Session,
    ) -> bool {
        let is_device_ahead = matches!(recovery.purpose, Purpose::Forward(key)
            if session.is_outdated_by(&key) && session.find_sender(&key).is_some_and(|side| session.is_device(side)));
        if is_device_ahead {
            self.wait_for_proof(id, recovery, session);
        }
        is_device_ahead
    }

    /// Sends one challenge, which is shorter than any segment, if the recovery awaits a proof. Returns
    /// whether it does.
    pub(super) fn try_send_challenge(&mut self, id: RecoveryId) -> bool {
        let Some(&mut Recovery {
            phase:
                Phase::AwaitingProof {
                    record_counter,
                    needs_signature,
                },
            purpose: Purpose::Forward(key),
            source,
            ..
        }) = self.state.recoveries.get_mut(id)
        else {
            return false;
        };
        let frame = Frame::AddressChallenge {
            session_id: key.session_id,
            segment_counter: key.address_counter,
            record_counter,
            cookie: self.compute_address_cookie(key.session_id, source.address),
            needs_signature: Suffix(needs_signature),
        };
        self.send_frame(
            &self.get_outside_route(source.address, source.flags),
            &frame,
        );
        self.count_event(Event::AddressChallenged);
        true
    }

    pub(super) fn has_proof_timed_out(&self, recovery: &Recovery) -> bool {
        matches!(recovery.phase, Phase::AwaitingProof { .. })
            && self.now - recovery.phase_started_at >= PROOF_TIMEOUT
    }

    /// Handles a device's proof, or the holder's echo of one with `echoed_address` and its own backup.
    pub(super) fn handle_address_proof(
        &mut self,
        input: &mut Input<'a>,
        (claim, tag, signature): (AddressClaim, u64, &[u8]),
        echoed_address: Option<SocketAddr>,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let signature = signature
            .get(..size_of::<AddressClaimSignature>())
            .unwrap_or_default();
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
        let Some(holder) = snapshot.directory.get_leased(self.now, claim.holder_id) else {
            input.needs_relay = true;
            if echoed_address.is_none() && self.find_relay(&input.source).is_none() {
                let (route, session_id) = (self.get_source_route(&input.source), claim.session_id);
                self.send_frame(&route, &Frame::Unreachable { session_id });
            }
            return Err(DropReason::ReceiverUnreachable);
        };
        let contents =
            (backup.parse().ok()).filter(|contents| contents.session_id == claim.session_id);
        let record = contents.and_then(|contents| snapshot.open_backup(&contents).ok());
        // Only the holder's copy has the device's current address, which decides about an excluded one.
        let record = record.filter(|record| {
            echoed_address.is_some() || self.is_source_allowed(&record.session, address)
        });
        match (record, echoed_address) {
            (Some(mut record), _) => {
                let flags = match echoed_address {
                    Some(_) => self.find_challenged_flags(claim.session_id, address),
                    None => Some(input.source.flags),
                };
                if let Some(flags) = flags {
                    let is_anycast = flags.contains(SessionFlags::ANYCAST);
                    record.session.flags.set(SessionFlags::ANYCAST, is_anycast);
                }
                self.move_session(record, (claim, tag, signature), address)
            }
            (None, Some(_)) => Err(DropReason::InvalidBackup),
            // A device keeps the copy of its handshake, so that may be under a retired key, if it is not damaged.
            (None, None) => {
                let frame = Frame::AddressProof {
                    claim,
                    tag,
                    address: Some(address),
                    backup,
                    signature,
                };
                self.send_frame(&self.get_inside_route(holder), &frame);
                Ok(())
            }
        }
    }

    /// The flags of the segments of `session_id` from `address` that this worker holds.
    fn find_challenged_flags(
        &mut self,
        session_id: SessionId,
        address: SocketAddr,
    ) -> Option<SessionFlags> {
        let recoveries = &mut self.state.recoveries;
        recoveries.find(session_id).into_iter().find_map(|id| {
            let source = recoveries.get_mut(id)?.source;
            (source.address == address).then_some(source.flags)
        })
    }

    /// Whether the `allowed_sources` of the service of `session` include `address`. Its `access` applies
    /// only to new flows, so the check is that of an inside opener.
    fn is_source_allowed(&self, session: &Session, address: SocketAddr) -> bool {
        match self
            .snapshot
            .policy
            .find_service(session.opener_tuple.destination)
        {
            Some(service) => service.allows_opener(true, address.ip()),
            None if session.flags.contains(SessionFlags::RESTRICTED) => {
                let holder = (self.snapshot.directory).get(session.acceptor.get_endpoint_id());
                holder.is_some_and(|holder| {
                    let service_ids = &holder.credential.claims.services;
                    (self.snapshot.policy).is_allowed_by_all(service_ids, address.ip())
                })
            }
            None => true,
        }
    }

    /// Sends the holder the backup of `record` at `address`, if `tag` proves `claim`.
    fn move_session(
        &mut self,
        mut record: Record,
        (claim, tag, signature): (AddressClaim, u64, &[u8]),
        address: SocketAddr,
    ) -> Result<(), DropReason> {
        let session = &mut record.session;
        if session.session_id != claim.session_id
            || !session.is_device(Side::Opener)
            || tag != record.nonce.compute_proof_tag(&claim)
        {
            return Err(DropReason::InvalidAddressProof);
        }
        let is_same_ip =
            matches!(session.opener, Locator::Outside(old) if old.ip() == address.ip());
        if !is_same_ip && !self.is_source_allowed(session, address) {
            return Err(DropReason::SourceNotAllowed);
        }
        session.opener = Locator::Outside(address);
        session.address_counter = claim.address_counter;
        let holder_route =
            (self.find_route(session, Side::Acceptor)).ok_or(DropReason::ReceiverUnreachable)?;
        let mut buffer = [0; MAX_BACKUP_LENGTH];
        let backup = (self
            .snapshot
            .seal_backup(&record, Side::Acceptor, &mut buffer))
        .ok_or(DropReason::UnknownKey)?;
        let mut buffer = [0; size_of::<(NetworkId, AddressClaim, AddressClaimSignature)>()];
        let network = NetworkId::from_ip(address.ip());
        let signed_fields = (network, (claim, signature));
        signed_fields.write(&mut buffer.as_mut_slice());
        let evidence = &buffer[..match signature {
            [] => network.get_length(),
            _ => signed_fields.get_length(),
        }];
        self.send_frame(&holder_route, &Frame::Repair { backup, evidence });
        self.count_event(Event::SessionMigrated);
        Ok(())
    }

    /// The event for a backup of `session` from `sender`. A move is reported only once its holder has accepted it.
    #[inline]
    pub(super) fn classify_backup(&mut self, session: &Session, sender: Locator) -> FlowEventKind {
        let recoveries = &mut self.state.recoveries;
        let is_move = session.address_counter != AddressCounter::INITIAL
            && sender == session.acceptor
            && recoveries.find(session.session_id).into_iter().any(|id| {
                recoveries.get_mut(id).is_some_and(|recovery| {
                    matches!(recovery.phase, Phase::AwaitingProof { record_counter, .. } | Phase::ChangingPort(record_counter)
                        if session.address_counter.is_after(record_counter))
                })
            });
        match is_move {
            true => FlowEventKind::Migrated,
            false => FlowEventKind::Recovered,
        }
    }

    /// Passes a holder's report on to `gateway`, or, if that is this one, to the device. Since `gateway` may be dead,
    /// this one may also send the device the report in its name.
    pub(super) fn handle_path_failure(
        &mut self,
        input: &Input<'a>,
        gateway: SocketAddr,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let contents = backup.parse().or(Err(DropReason::InvalidBackup))?;
        let session = self.snapshot.open_backup(&contents)?.session;
        match input.sender {
            Sender::Inside(holder) if holder.get_locator() == session.acceptor => {}
            Sender::Gateway if gateway == self.state.config.data_address => {}
            _ => return Err(DropReason::Unauthenticated),
        }
        let (list, session_id) = (&self.snapshot.gateway_list, session.session_id);
        let device_route =
            (self.find_route(&session, Side::Opener)).ok_or(DropReason::ReceiverUnreachable)?;
        if gateway == self.state.config.data_address {
            self.send_frame(&device_route, &Frame::Unreachable { session_id });
            return Ok(());
        }
        let is_member = (list.gateways.iter()).any(|peer| peer.data_address == gateway);
        if self.state.config.wakes_from_peer_address
            && session.is_device(Side::Opener)
            && (is_member || list.former_addresses.contains(&gateway))
        {
            (self.state.wake_datagrams).push(WakeDatagram::new(gateway, &device_route, session_id));
            self.count_event(Event::WakeSent);
        }
        if is_member {
            let route = self.get_peer_route(gateway, input.source.lane);
            self.send_frame(&route, &Frame::PathFailure { gateway, backup });
        }
        Ok(())
    }

    /// Valid on every gateway. The field order differs from that of a handshake's cookie.
    fn compute_address_cookie(&self, session_id: SessionId, address: SocketAddr) -> u64 {
        (self.snapshot.policy.cookie_hasher).hash(&((0u8, session_id), address))
    }
}
