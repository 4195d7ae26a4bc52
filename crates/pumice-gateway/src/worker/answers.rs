//! Handles what endpoints say about a session: `Backup`, `Deny`, `TaggedDeny` and `Reseal`.

use pumice_wire::{
    Backup, BackupContents, DenyReason, EndpointId, Frame, MAX_BACKUP_LENGTH, ResetCause, SessionId,
};

use super::Turn;
use super::input::{Attachment, Input, Sender};
use crate::directory::Endpoint;
use crate::directory::IncarnationOrder;
use crate::record::{Record, Side};
use crate::recovery::{HolderAnswer, Phase, Purpose, Recovery, RecoveryId, SenderCopy};
use crate::sealer::OpenError;
use crate::session_cache::Usage;
use crate::{DropReason, Event, Locator, Session};

/// What an endpoint has of a session.
#[derive(Clone, Copy)]
enum Answer<'r> {
    /// A verified record that names this endpoint.
    Record(&'r Record),
    /// The session, but no copy that verifies.
    Damaged,
    KeyNotKnownYet,
    Unknown,
    Closed,
}

impl<'a> Turn<'a> {
    pub(super) fn handle_backup(
        &mut self,
        input: &mut Input<'a>,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let locator = input.get_locator()?;
        // Without a valid checksum the session is unknown. Endpoints deny such a copy as damaged.
        let contents = backup.parse().or(Err(DropReason::InvalidBackup))?;
        let session_id = contents.session_id;
        // Behind routers, `Accept` may reach another gateway, so an acceptor also sends this.
        self.finish_offer(session_id, locator.get_endpoint_id(), true);
        let is_unsolicited = self.state.recoveries.find(session_id).is_empty();
        if is_unsolicited
            && self
                .state
                .cache
                .find(session_id, |session| session.find_side(locator))
                .is_some()
        {
            input.attachment = Attachment::Repeated(session_id);
            return Err(DropReason::StaleAnswer);
        }
        let (answer, reason) = match self.snapshot.open_backup(&contents) {
            Ok(record) if self.is_own_backup(&record.session, locator) => {
                // An attached backup of a denied session is ignored, so that the miss causes a query.
                // Otherwise the entry could be evicted before each denial returns, and no reset would
                // follow.
                if self.is_denied_attachment(&record.session, locator) {
                    return Err(DropReason::StaleAnswer);
                }
                (self.state.recoveries).clear_denial(locator.get_endpoint_id(), session_id);
                let kind = self.classify_backup(&record.session, locator);
                self.cache_session(&record.session, kind);
                if is_unsolicited {
                    input.attachment = Attachment::Cached(session_id);
                }
                self.apply_answer(input, session_id, Answer::Record(&record));
                return Ok(());
            }
            Ok(_) => return Err(DropReason::RecordMismatch),
            Err(OpenError::Retired) if self.try_reset_by_retired_key(input, &contents) => {
                return Err(DropReason::InvalidBackup);
            }
            // The answer may be older than the endpoint's reseal, so it is no evidence yet. The
            // endpoint takes this empty record only if its copy is still under that key, and then answers
            // with it.
            Err(error @ OpenError::Retired) if let Sender::Inside(endpoint) = input.sender => {
                let mut buffer = [0; MAX_BACKUP_LENGTH];
                let backup = BackupContents {
                    sealed_record: &[],
                    ..contents
                }
                .write(&mut buffer);
                self.send_frame(
                    &self.get_inside_route(endpoint),
                    &Frame::Repair {
                        backup,
                        evidence: &[],
                    },
                );
                return Err(error.into());
            }
            Err(error @ (OpenError::Unverifiable | OpenError::Retired)) => (Answer::Damaged, error),
            Err(error @ OpenError::NotKnownYet) => (Answer::KeyNotKnownYet, error),
        };
        self.apply_answer(input, session_id, answer);
        Err(reason.into())
    }

    /// A device keeps the backup of its handshake, whose key may be retired. Resets the sender of `input`
    /// if that backup names a holder that has ended, and returns whether it did.
    #[cold]
    fn try_reset_by_retired_key(
        &mut self,
        input: &Input<'a>,
        contents: &BackupContents<'_>,
    ) -> bool {
        let Some(record) = self.snapshot.policy.sealer.open_retired(contents) else {
            return false;
        };
        let mut is_reset = false;
        for id in self.state.recoveries.find(contents.session_id) {
            if let Some(&mut recovery) = self.state.recoveries.get_mut(id)
                && let Purpose::Forward(key) = recovery.purpose
                && self.is_from_source(input, &recovery)
                && let Some(side) = record.session.find_sender(&key).map(Side::get_opposite)
                && let Locator::Inside {
                    endpoint_id,
                    incarnation,
                } = record.session.get_locator(side)
                && (self.snapshot.directory.get_leased(self.now, endpoint_id)).is_none()
                && (self.snapshot.directory.has_ended(endpoint_id, incarnation)
                    || self.has_revoked_group(&record, side))
            {
                self.reset_sender(id, Event::PeerDeparted, ResetCause::PeerDeparted);
                is_reset = true;
            }
        }
        is_reset
    }

    /// Whether the end `side` of `record`, which is the other end's copy, is a host of a revoked group
    /// that this gateway has no entry of.
    fn has_revoked_group(&self, record: &Record, side: Side) -> bool {
        let (directory, policy) = (&self.snapshot.directory, &self.snapshot.policy);
        let host_id = record.session.get_locator(side).get_endpoint_id();
        if !policy.may_be_revoked_host(host_id) || directory.get(host_id).is_some() {
            return false;
        }
        let sender = record.session.get_locator(side.get_opposite());
        let sender_group_id = match directory.get(sender.get_endpoint_id()) {
            Some(endpoint) if endpoint.get_locator() == sender => endpoint.get_group_id(),
            _ if matches!(sender, Locator::Outside(_)) => None,
            _ => return false,
        };
        (policy.sealer.find_group(record, side, sender_group_id))
            .is_some_and(|group_id| group_id < host_id && policy.is_revoked(group_id))
    }

    /// Whether `sender` may hold a backup of `session`. A device that is asked for its copy may have moved since.
    fn is_own_backup(&self, session: &Session, sender: Locator) -> bool {
        session.find_side(sender).is_some()
            || matches!(sender, Locator::Outside(_))
                && session.is_device(Side::Opener)
                && !self.state.recoveries.find(session.session_id).is_empty()
    }

    /// Whether `sender` offers a backup that nobody asked for, of a session that its peer has denied.
    fn is_denied_attachment(&self, session: &Session, sender: Locator) -> bool {
        let (recoveries, session_id) = (&self.state.recoveries, session.session_id);
        let peer = (session.find_side(sender)).map(|side| session.get_locator(side.get_opposite()));
        peer.is_some_and(|peer| recoveries.was_denied(peer.get_endpoint_id(), session_id))
            && recoveries.find(session_id).is_empty()
    }

    pub(super) fn handle_deny(
        &mut self,
        input: &mut Input<'a>,
        session_id: SessionId,
        peer_id: EndpointId,
        reason: DenyReason,
    ) -> Result<(), DropReason> {
        let locator = input.get_locator()?;
        let (answer, cause) = match reason {
            DenyReason::Unknown => (Answer::Unknown, Some(ResetCause::Denied)),
            DenyReason::Closed => (Answer::Closed, Some(ResetCause::Closed)),
            DenyReason::Damaged => (Answer::Damaged, None),
        };
        if self.apply_answer(input, session_id, answer) {
            return Ok(());
        }
        let cause = cause.ok_or(DropReason::StaleAnswer)?;
        self.request_denial_relay(input, session_id, peer_id);
        if self.reset_peer(session_id, locator, cause) {
            return Ok(());
        }
        if !peer_id.is_inside() {
            if let Sender::Inside(denier) = input.sender {
                (self.state.recoveries).record_denial(self.now, denier.get_id(), session_id);
            }
            return Err(DropReason::StaleAnswer);
        }
        if !self.snapshot.policy.sealer.is_plausible(session_id) {
            return Err(DropReason::InvalidSessionId);
        }
        let purpose = Purpose::ResetHolder {
            session_id,
            holder_id: peer_id,
            denier: locator,
            cause,
            nonce_tag: None,
        };
        self.start_recovery(purpose, &input.source, None)
    }

    /// Fetches the record even if the session is cached, since the cache has no nonces.
    pub(super) fn handle_tagged_deny(
        &mut self,
        input: &mut Input<'a>,
        session_id: SessionId,
        peer_id: EndpointId,
        nonce_tag: u32,
        is_closed: bool,
    ) -> Result<(), DropReason> {
        let denier = input.get_locator()?;
        if !peer_id.is_inside() {
            return Err(DropReason::StaleAnswer);
        }
        if !self.snapshot.policy.sealer.is_plausible(session_id) {
            return Err(DropReason::InvalidSessionId);
        }
        self.request_denial_relay(input, session_id, peer_id);
        let purpose = Purpose::ResetHolder {
            session_id,
            holder_id: peer_id,
            denier,
            cause: if is_closed {
                ResetCause::Closed
            } else {
                ResetCause::Denied
            },
            nonce_tag: Some(nonce_tag),
        };
        self.start_recovery(purpose, &input.source, None)
    }

    /// A denial always returns to the gateway that delivered the segment. If `peer_id` has no lease
    /// here, only a relay can reach it.
    fn request_denial_relay(
        &self,
        input: &mut Input<'a>,
        session_id: SessionId,
        peer_id: EndpointId,
    ) {
        let peer = self.snapshot.directory.get_leased(self.now, peer_id);
        if peer_id.is_inside()
            && peer.is_none()
            && self.snapshot.policy.sealer.is_plausible(session_id)
        {
            (input.needs_relay, input.source.is_relayable) = (true, !input.source.is_relayed);
        }
    }

    pub(super) fn handle_reseal(
        &mut self,
        input: &Input<'a>,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let Sender::Inside(endpoint) = input.sender else {
            return Err(DropReason::Unauthenticated);
        };
        let contents = backup.parse().or(Err(DropReason::InvalidBackup))?;
        let record = self.snapshot.open_backup(&contents)?;
        record
            .session
            .find_side(endpoint.get_locator())
            .ok_or(DropReason::RecordMismatch)?;
        self.send_repair(endpoint, &record, Event::BackupResealed);
        Ok(())
    }

    fn send_repair(&mut self, holder: &'a Endpoint, record: &Record, event: Event) {
        let sealer = &self.snapshot.policy.sealer;
        if let Some(key) = sealer.find_derived_key(holder.secret_fingerprint) {
            let mut buffer = [0; MAX_BACKUP_LENGTH];
            let backup = key.seal(record, &mut buffer);
            self.send_frame(
                &self.get_inside_route(holder),
                &Frame::Repair {
                    backup,
                    evidence: &[],
                },
            );
            self.count_event(event);
        }
    }

    /// Resets the other end of a cached session that `denier` is an end of. Returns whether
    /// there is such a session.
    fn reset_peer(&mut self, session_id: SessionId, denier: Locator, cause: ResetCause) -> bool {
        let select = |session: Session| Some((session, session.find_side(denier)?));
        let Some((session, side)) =
            self.state
                .cache
                .touch(self.now, session_id, Usage::Closing, select)
        else {
            return false;
        };
        if let Some(route) = self.find_route(&session, side.get_opposite()) {
            self.send_reset(&route, session_id, session.opener_tuple, cause);
            self.count_event(Event::SegmentDenied);
        }
        true
    }

    /// Gives `answer` to the recoveries whose holder or sender it comes from. Returns whether the
    /// sender of `input` was the holder of a packet's recovery, which has then dealt with it.
    fn apply_answer(
        &mut self,
        input: &Input<'a>,
        session_id: SessionId,
        answer: Answer<'_>,
    ) -> bool {
        let mut is_consumed = false;
        for id in self.state.recoveries.find(session_id) {
            let Some(&mut recovery) = self.state.recoveries.get_mut(id) else {
                continue;
            };
            let holder = self.find_holder(&recovery.purpose, &recovery.source);
            match (input.sender, holder) {
                (Sender::Inside(sender), Some(holder)) if sender.get_id() == holder.get_id() => {
                    is_consumed |= recovery.purpose.get_peer_id().is_inside()
                        || matches!(answer, Answer::Damaged);
                    self.record_holder_answer(id);
                    if matches!(answer, Answer::Unknown | Answer::Closed) {
                        self.state
                            .recoveries
                            .record_denial(self.now, holder.get_id(), session_id);
                    }
                    self.apply_holder_answer(id, &recovery, holder, answer);
                }
                _ if self.is_from_source(input, &recovery) => {
                    is_consumed |= matches!(answer, Answer::Damaged);
                    self.apply_sender_answer(id, &recovery, holder, answer);
                }
                _ => {}
            }
        }
        is_consumed
    }

    /// Whether `input` comes from the source of `recovery`, with a tag if that is inside.
    fn is_from_source(&self, input: &Input<'_>, recovery: &Recovery) -> bool {
        input.source.address == recovery.source.address
            && (matches!(input.sender, Sender::Inside(_))
                || self.get_source_route(&input.source).signer.is_none())
    }

    fn apply_holder_answer(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        holder: &Endpoint,
        answer: Answer<'_>,
    ) {
        let key = match recovery.purpose {
            Purpose::Forward(key) => key,
            Purpose::ResetHolder {
                session_id,
                denier,
                cause,
                nonce_tag,
                ..
            } => {
                if let Answer::Record(record) = answer
                    && let Some(denier) = verify_denier(record, denier, cause, nonce_tag)
                {
                    self.reset_peer(session_id, denier, cause);
                }
                return self.abandon_recovery(id, DropReason::RecoveryFailed);
            }
        };
        let incarnation = holder.get_incarnation();
        match answer {
            Answer::Record(record) => {
                let sender = record.session.find_sender(&key);
                let receiver = sender.map(|side| record.session.get_locator(side.get_opposite()));
                if receiver.is_none_or(|receiver| self.is_stale(receiver)) {
                    return self.abandon_recovery(id, DropReason::RecordMismatch);
                }
                // An outdated record changes nothing, so only the recovery's timer repeats the query.
                if !self.try_change_port(id, recovery, record)
                    && !self.try_wait_for_proof(id, recovery, &record.session)
                    && !record.session.is_outdated_by(&key)
                {
                    self.advance_recovery(id);
                }
            }
            Answer::Closed => self.reset_sender(id, Event::SessionClosed, ResetCause::Closed),
            // The sender is the holder, and has nothing to reset.
            Answer::Unknown if !key.peer_id.is_inside() => {
                self.abandon_recovery(id, DropReason::RecoveryFailed)
            }
            Answer::Unknown => {
                let answer = HolderAnswer::Unknown(IncarnationOrder {
                    incarnation,
                    epoch: holder.epoch,
                });
                self.update_recovery(id, |recovery| {
                    replace_value(&mut recovery.holder_answer, Some(answer))
                });
            }
            // An aborted flow with a damaged copy answers each query with both denials. If they replaced
            // each other, each change would cause a query, and so double their number in a round trip.
            Answer::Damaged
                if matches!(recovery.holder_answer, Some(HolderAnswer::Unknown(denier))
                    if denier.incarnation == incarnation) => {}
            Answer::Damaged => {
                let answer = HolderAnswer::Damaged(incarnation);
                self.update_recovery(id, |recovery| {
                    replace_value(&mut recovery.holder_answer, Some(answer))
                });
            }
            Answer::KeyNotKnownYet => {
                self.update_recovery(id, |recovery| {
                    replace_value(&mut recovery.is_key_unknown, true)
                });
            }
        }
    }

    fn apply_sender_answer(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        holder: Option<&'a Endpoint>,
        answer: Answer<'_>,
    ) {
        let Purpose::Forward(key) = recovery.purpose else {
            return;
        };
        let copy = match answer {
            Answer::Record(record) => {
                let Some(receiver) = record.session.find_sender(&key).map(Side::get_opposite)
                else {
                    return self.abandon_recovery(id, DropReason::RecordMismatch);
                };
                let Locator::Inside { incarnation, .. } = record.session.get_locator(receiver)
                else {
                    return self.advance_recovery(id);
                };
                if self.has_revoked_group(record, receiver) {
                    return self.reset_sender(id, Event::PeerDeparted, ResetCause::PeerDeparted);
                }
                if recovery.holder_answer == Some(HolderAnswer::Damaged(incarnation))
                    && let Some(holder) = holder.filter(|holder| holder.is_leased(self.now))
                {
                    self.send_repair(holder, record, Event::BackupRepaired);
                    if self.try_wait_for_proof(id, recovery, &record.session) {
                        return;
                    }
                }
                SenderCopy::Verified(IncarnationOrder {
                    incarnation,
                    epoch: record.epochs[receiver as usize],
                })
            }
            Answer::Damaged => SenderCopy::Unverifiable,
            // The holder's copy may be under a known key, so the sender's unknown key is only recorded.
            Answer::KeyNotKnownYet if recovery.phase == Phase::AskingSender => {
                return self.update_recovery(id, |recovery| {
                    replace_value(&mut recovery.is_key_unknown, true)
                });
            }
            Answer::Unknown | Answer::Closed if recovery.phase == Phase::AskingSender => {
                return self.abandon_recovery(id, DropReason::RecoveryFailed);
            }
            _ => return,
        };
        self.update_recovery(id, |recovery| {
            replace_value(&mut recovery.sender_copy, Some(copy))
        });
    }

    /// Advances the recovery if `update` says that it changed, so a duplicate causes no query.
    fn update_recovery(&mut self, id: RecoveryId, update: impl FnOnce(&mut Recovery) -> bool) {
        if self.state.recoveries.get_mut(id).is_some_and(update) {
            self.advance_recovery(id);
        }
    }
}

/// The locator under which `record` would name `denier`, or `None` if `nonce_tag` shows another device.
fn verify_denier(
    record: &Record,
    denier: Locator,
    cause: ResetCause,
    nonce_tag: Option<u32>,
) -> Option<Locator> {
    let session = &record.session;
    match nonce_tag {
        None => Some(denier),
        Some(_) if session.acceptor == denier => Some(denier),
        Some(tag) if tag != record.nonce.get_tag() || !session.is_device(Side::Opener) => None,
        // A closed flow has not migrated with its device.
        Some(_) if cause == ResetCause::Closed => Some(session.opener),
        Some(_) => Some(denier),
    }
}

/// Stores `value` in `target`, and returns whether that changed it.
fn replace_value<T: PartialEq + Copy>(target: &mut T, value: T) -> bool {
    std::mem::replace(target, value) != value
}
