//! The recovery outcome table: what follows from the cache, the directory and the answers so far.

use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, DatagramHeader, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, PACKET_FRAME_TYPE,
    Packet, ResetCause, SessionFlags,
};

use super::Turn;
use super::forwarding::{Translation, TranslationError, get_usage};
use crate::directory::{Endpoint, IncarnationOrder};
use crate::record::{PacketKey, Side};
use crate::recovery::{HolderAnswer, Phase, Purpose, Recovery, RecoveryId, SenderCopy, Source};
use crate::session_cache::Usage;
use crate::{DropReason, Event, FlowEventKind, Locator, Session};

/// Where the packet begins in a datagram that has no other frame.
pub(super) const PACKET_OFFSET: usize = HEADER_LENGTH + FRAME_HEADER_LENGTH;

/// Writes the headers with which `source` has sent the packet at [`PACKET_OFFSET`] of `datagram`.
pub(super) fn write_packet_headers(source: &Source, datagram: &mut [u8]) {
    let mut flags = DatagramFlags::empty();
    flags.set(DatagramFlags::ANYCAST, source.is_relayable);
    flags.set(
        DatagramFlags::UNBUNDLED,
        source.flags.contains(SessionFlags::UNBUNDLED),
    );
    flags.set(DatagramFlags::PRIORITY, source.requires_tag);
    let header = DatagramHeader {
        flags,
        lane: source.lane,
        ..DatagramHeader::default()
    };
    let frame_header = (PACKET_FRAME_TYPE, (datagram.len() - PACKET_OFFSET) as u16);
    (header.to_bytes(), frame_header).write(&mut &mut *datagram);
}

impl<'a> Turn<'a> {
    /// Takes the next step of a recovery, which then has ended or has a timer. It runs when the
    /// recovery starts, learns something, leaves a queue or times out.
    pub(super) fn advance_recovery(&mut self, id: RecoveryId) {
        let Some(&mut recovery) = self.state.recoveries.get_mut(id) else {
            return;
        };
        if self.has_proof_timed_out(&recovery) {
            return self.abandon_recovery(id, DropReason::UnprovenAddress);
        }
        let holder = self.find_holder(&recovery.purpose, &recovery.source);
        let Purpose::Forward(key) = recovery.purpose else {
            return self.wait_for_holder(id, &recovery, holder);
        };
        // A later generation may have lifted the revocation.
        if self.snapshot.policy.is_revoked(key.peer_id)
            && self.snapshot.config_current_since <= self.now
        {
            return self.reset_sender(id, Event::PeerDeparted, ResetCause::PeerDeparted);
        }
        let cached = self.touch_session(&key, Usage::Open);
        let cached_receiver =
            cached.map(|(session, side)| session.get_locator(side.get_opposite()));
        if !holder.is_some_and(|holder| holder.is_leased(self.now))
            && self.check_former_incarnations(id, &recovery, cached_receiver)
        {
            return;
        }
        let departed_holder = holder.filter(|holder| holder.is_departed && key.peer_id.is_inside());
        match (recovery.holder_answer, departed_holder) {
            (Some(HolderAnswer::Unknown(denier)), _) => {
                return self.handle_absent_session(
                    id,
                    &recovery,
                    cached_receiver,
                    denier,
                    ResetCause::Denied,
                );
            }
            (_, Some(holder)) => {
                return self.handle_absent_session(
                    id,
                    &recovery,
                    cached_receiver,
                    holder.get_order(),
                    ResetCause::PeerDeparted,
                );
            }
            _ => {}
        }
        if let Some((session, sender)) = cached {
            return match self.find_translation(&session, sender, &recovery.source) {
                Ok(translation) => self.release_packets(id, &key, (&session, sender), &translation),
                Err(TranslationError::WrongSource) if session.is_device(sender) => {
                    // No proof can move a record of another incarnation, so the holder's answer decides.
                    // Only that answer has the nonce for a `PortProof`.
                    match cached_receiver.is_some_and(|receiver| self.is_stale(receiver))
                        || recovery.source.port_tag.is_some() && recovery.phase == Phase::New
                    {
                        true => self.wait_for_holder(id, &recovery, holder),
                        false => self.wait_for_proof(id, &recovery, &session),
                    }
                }
                Err(TranslationError::WrongSource) => {
                    let reason =
                        self.record_wrong_source(&session, sender, recovery.source.address);
                    self.abandon_recovery(id, reason)
                }
                Err(TranslationError::UnknownSender) => {
                    self.block_recovery(id, Event::EndpointUnknown)
                }
                Err(TranslationError::UnreachableReceiver) => {
                    self.wait_for_holder(id, &recovery, holder)
                }
            };
        }
        // The answer of a process that has since been replaced says nothing about its successor.
        let damaged_holder = holder.filter(|holder| {
            recovery.holder_answer == Some(HolderAnswer::Damaged(holder.get_incarnation()))
        });
        match damaged_holder {
            Some(_) if !key.peer_id.is_inside() => {
                self.reset_sender(id, Event::BackupLost, ResetCause::BackupLost)
            }
            Some(holder) if recovery.sender_copy == Some(SenderCopy::Unverifiable) => {
                self.send_reset(
                    &self.get_inside_route(holder),
                    key.session_id,
                    key.tuple,
                    ResetCause::BackupLost,
                );
                self.reset_sender(id, Event::BackupLost, ResetCause::BackupLost);
            }
            Some(_) => self.wait_for_sender(id, &recovery),
            None => self.wait_for_holder(id, &recovery, holder),
        }
    }

    /// Without a holder to ask, resets a flow whose record names an incarnation that has ended, or
    /// asks the sender for that record. Returns whether it did either.
    fn check_former_incarnations(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        cached_receiver: Option<Locator>,
    ) -> bool {
        let (directory, holder_id) = (&self.snapshot.directory, recovery.purpose.get_peer_id());
        let incarnation = match (cached_receiver, recovery.sender_copy) {
            (Some(Locator::Inside { incarnation, .. }), _)
            | (_, Some(SenderCopy::Verified(IncarnationOrder { incarnation, .. }))) => incarnation,
            // A peer may have the holder in lease, and otherwise asks the sender itself.
            (None, None)
                if (!directory.get_former_incarnations(holder_id).is_empty()
                    || directory.get(holder_id).is_none()
                        && self.now >= self.snapshot.first_lease_end
                        && self.snapshot.policy.may_be_revoked_host(holder_id))
                    && self.find_relay(&recovery.source).is_none() =>
            {
                self.wait_for_sender(id, recovery);
                return true;
            }
            _ => return false,
        };
        let has_ended = directory.has_ended(holder_id, incarnation);
        if has_ended {
            self.reset_sender(id, Event::PeerDeparted, ResetCause::PeerDeparted);
        }
        has_ended
    }

    /// `absent` is a process of the holder that does not have the session, for `cause`. That is
    /// evidence against a record that names it. Only a process that answered, and so is running,
    /// is also evidence against the incarnations that it would fence. One that has ended needs no more evidence.
    fn handle_absent_session(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        cached_receiver: Option<Locator>,
        absent: IncarnationOrder,
        cause: ResetCause,
    ) {
        let holder_id = recovery.purpose.get_peer_id();
        let absent_locator = Locator::Inside {
            endpoint_id: holder_id,
            incarnation: absent.incarnation,
        };
        let is_named = cached_receiver == Some(absent_locator)
            || matches!(recovery.sender_copy, Some(SenderCopy::Verified(named)) if named.incarnation == absent.incarnation);
        let directory = &self.snapshot.directory;
        match recovery.sender_copy {
            _ if is_named && cause == ResetCause::Denied => {
                self.reset_sender(id, Event::SessionDenied, cause)
            }
            None if !is_named => self.wait_for_sender(id, recovery),
            _ if !is_named && cause == ResetCause::PeerDeparted => {
                self.fail_recovery(id, Event::DirectoryBehind)
            }
            Some(SenderCopy::Verified(named))
                if !is_named
                    && named > absent
                    && !directory.has_ended(holder_id, named.incarnation) =>
            {
                self.fail_recovery(id, Event::DirectoryBehind)
            }
            _ => self.reset_sender(id, Event::PeerDeparted, ResetCause::PeerDeparted),
        }
    }

    fn wait_for_holder(
        &mut self,
        id: RecoveryId,
        recovery: &Recovery,
        holder: Option<&'a Endpoint>,
    ) {
        match holder {
            _ if recovery.is_key_unknown => self.block_recovery(id, Event::KeyNotKnownYet),
            Some(holder) if holder.is_leased(self.now) => self.query_holder(id, recovery, holder),
            Some(_) => self.block_recovery(id, Event::LeaseLapsed),
            None => self.block_recovery(id, Event::EndpointUnknown),
        }
    }

    fn wait_for_sender(&mut self, id: RecoveryId, recovery: &Recovery) {
        if recovery.is_key_unknown {
            self.block_recovery(id, Event::KeyNotKnownYet);
        } else if recovery.source.requires_tag
            && self.get_source_route(&recovery.source).signer.is_none()
            && self.find_relay(&recovery.source).is_some()
        {
            // This gateway may be unable to send to an inside sender that has no lease.
            self.fail_recovery(id, Event::LeaseLapsed);
        } else {
            self.query_sender(id, recovery);
        }
    }

    /// Ends a recovery and passes each held packet, after `prefix_length` spare bytes, to `handle`.
    fn finish_recovery(
        &mut self,
        id: RecoveryId,
        prefix_length: usize,
        mut handle: impl FnMut(&mut Self, &Recovery, &mut [u8]),
    ) -> Option<Recovery> {
        let mut recovery = self.state.recoveries.remove(id)?;
        if let Some(holder_id) = recovery.slot {
            self.state.scheduler.release_slot(self.now, holder_id);
        }
        let mut buffer = std::mem::take(&mut self.state.packet_buffer);
        buffer.resize(prefix_length, 0);
        while self.state.recoveries.pop_packet(&mut recovery, &mut buffer) {
            handle(self, &recovery, &mut buffer);
            buffer.truncate(prefix_length);
        }
        self.state.packet_buffer = buffer;
        Some(recovery)
    }

    fn release_packets(
        &mut self,
        id: RecoveryId,
        key: &PacketKey,
        (session, sender): (&Session, Side),
        translation: &Translation<'_>,
    ) {
        let recovery = self.finish_recovery(id, 0, |turn, _, bytes| {
            turn.forward_packet(translation, bytes);
            let Ok(flags) = Packet::parse(bytes).map(|packet| packet.get_flags()) else {
                return;
            };
            if let Some(kind) = FlowEventKind::from_flags(flags, sender) {
                turn.state.flow_events.push(kind, session);
            }
            if get_usage(flags) == Usage::Closing {
                turn.touch_session(key, Usage::Closing);
            }
        });
        if let Some(recovery) = recovery {
            self.record_recovery(self.now - recovery.started_at);
        }
    }

    pub(super) fn record_recovery(&mut self, latency: Duration) {
        self.count_event(Event::SessionRecovered);
        (self.state.recovery_latency).saturating_record(latency.as_micros() as u64);
    }

    fn drop_packets(&mut self, id: RecoveryId, reason: DropReason) -> Option<Recovery> {
        self.finish_recovery(id, 0, |turn, recovery, packet| {
            turn.drop_packet(reason, packet, Some(recovery.source.address))
        })
    }

    /// Ends a recovery without an answer to its source.
    pub(super) fn abandon_recovery(&mut self, id: RecoveryId, reason: DropReason) {
        self.drop_packets(id, reason);
    }

    pub(super) fn reset_sender(&mut self, id: RecoveryId, event: Event, cause: ResetCause) {
        // Only a gateway at which an inside sender has a lease can tell it.
        if let Some(&mut Recovery { source, .. }) = self.state.recoveries.get_mut(id)
            && source.requires_tag
            && self.get_source_route(&source).signer.is_none()
        {
            return self.fail_recovery(id, Event::LeaseLapsed);
        }
        let Some(recovery) = self.drop_packets(id, DropReason::RecoveryFailed) else {
            return;
        };
        self.count_event(event);
        if let Purpose::Forward(key) = recovery.purpose {
            self.forget_blocked_segment(&recovery);
            self.touch_session(&key, Usage::Closing);
            if recovery.expects_answer {
                self.send_reset(
                    &self.get_source_route(&recovery.source),
                    key.session_id,
                    key.tuple,
                    cause,
                );
            }
        }
    }

    /// Writes the headers before the packet at [`PACKET_OFFSET`] of `datagram`, and passes it to a peer.
    /// Returns whether there is one.
    pub(super) fn relay_packet(&mut self, source: &Source, datagram: &mut [u8]) -> bool {
        write_packet_headers(source, datagram);
        self.relay_datagram(source, datagram)
    }

    /// Ends a recovery without evidence: relays its packets, or tells the sender to go elsewhere.
    pub(super) fn fail_recovery(&mut self, id: RecoveryId, event: Event) {
        let mut is_relayed = false;
        let recovery = self.finish_recovery(id, PACKET_OFFSET, |turn, recovery, datagram| {
            is_relayed = turn.relay_packet(&recovery.source, datagram);
            if !is_relayed {
                turn.drop_packet(
                    DropReason::RecoveryFailed,
                    &datagram[PACKET_OFFSET..],
                    Some(recovery.source.address),
                );
            }
        });
        let Some(recovery) = recovery else { return };
        self.count_event(event);
        if recovery.expects_answer && !is_relayed {
            let mut route = self.get_source_route(&recovery.source);
            // A gateway without peers is ready at once, but its endpoints register only with their next
            // heartbeat. The flag keeps the sender from backing off meanwhile.
            if event == Event::EndpointUnknown
                && self.now < self.snapshot.first_lease_end
                && self.snapshot.gateway_list.gateways.len() == 1
            {
                route.header.flags.insert(DatagramFlags::NOT_READY);
            }
            let session_id = recovery.purpose.get_session_id();
            if let Some(gateway) = self.select_redirect_target(&recovery) {
                self.send_frame(
                    &route,
                    &Frame::Redirect {
                        session_id,
                        gateway,
                    },
                );
            }
            self.send_frame(&route, &Frame::Unreachable { session_id });
            self.keep_blocked_segment(&recovery);
        }
    }
}
