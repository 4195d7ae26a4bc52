//! Opens flows without keeping state: each step carries the sealed record.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Padding;
use pumice_wire::{
    AddressCounter, Backup, EndpointId, Frame, GatewayState, Instant, KeyCommitment,
    MAX_BACKUP_LENGTH, MIN_OUTSIDE_OPEN_LENGTH, Nonce, Packet, Protocol, RefuseReason, ResetCause,
    Route, SegmentHeader, SessionFlags, SessionId, SessionOption, TcpFlags, Tuple,
    get_max_segment_size,
};

use super::input::{Input, Sender};
use super::offer::{MAX_SYN_LENGTH, Offer, create_option, write_syn};
use super::placement::Failure;
use super::{ANYCAST_PATH_MTU, Turn, Worker};
use crate::counters::REFUSAL_LABELS;
use crate::directory::Endpoint;
use crate::flow_events::DeferredSegment;
use crate::record::{Record, Side};
use crate::sealer::OpenError;
use crate::{
    CONNECTED, DropReason, Event, FlowEventKind, FlowLogMode, Locator, Session, SynRefuser,
};

/// From this retransmission on, a SYN gets an independent choice of backend.
const REPICK_RETRANSMISSION_COUNT: u8 = 2;
/// A [`SynRefuser`]'s limit lasts this long: several busy turns. A worker that has stopped then refuses nothing.
const SYN_LIMIT_DURATION: Duration = Duration::from_millis(50);
/// The most refusals of a [`SynRefuser`] that one turn records: about a millisecond of work.
const MAX_REPORTED_REFUSAL_COUNT: usize = 8192;

impl Worker {
    /// From now on, lets `refuser` answer the SYNs that the worker would shed.
    pub fn set_syn_refuser(&mut self, refuser: Box<dyn SynRefuser>) {
        self.state.admission.refuser = Some(refuser);
    }
}

impl<'a> Turn<'a> {
    pub(super) fn handle_open(
        &mut self,
        input: &mut Input<'a>,
        retransmission_count: u8,
        cookie: u64,
        padding: Padding,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let (packet, mut header) = self.parse_syn(bytes, TcpFlags::SYN)?;
        if input.source.flags.contains(SessionFlags::ANYCAST) {
            limit_segment_size(&mut header, &packet, ANYCAST_PATH_MTU);
        }
        let (opener_route, opener_epoch) = match input.sender {
            Sender::Inside(endpoint) => (self.get_inside_route(endpoint), endpoint.epoch),
            _ => (
                self.get_outside_route(input.source.address, input.source.flags),
                0,
            ),
        };
        let Ok(option) = packet.get_session_option() else {
            self.send_refusal(
                &opener_route,
                Nonce(0),
                packet.tuple,
                RefuseReason::MissingOption,
            );
            return Ok(());
        };
        let is_inside = opener_route.signer.is_some();
        if matches!(input.sender, Sender::Anonymous)
            && bytes.len() + usize::from(padding.0) < MIN_OUTSIDE_OPEN_LENGTH
        {
            return Err(DropReason::InsufficientPadding);
        }
        let nonce = Nonce(option.session_id.0);
        let salt = match retransmission_count {
            0..REPICK_RETRANSMISSION_COUNT => 0,
            count => count.into(),
        };
        let result = self
            .admit_opener(input, packet.tuple, option)
            .and_then(|opener| {
                if is_inside && let Some(block) = self.find_port_block(&packet.tuple)? {
                    self.check_limits(packet.tuple, opener)?;
                    self.trace_grant(Protocol::Tcp, packet.tuple);
                    let (public_ip, port_range) = (block.ip, block.ports.into_inner());
                    self.send_frame(
                        &opener_route,
                        &Frame::PlainGrant {
                            nonce,
                            public_ip,
                            port_range,
                        },
                    );
                    return Ok(());
                }
                let placement = self.place_flow(packet.tuple, opener, salt, None)?;
                let is_validated = is_inside
                    || cookie != 0 && cookie == self.compute_cookie(input.source.address, nonce);
                let needs_cookie = !is_validated
                    && (placement.backend)
                        .is_some_and(|backend| self.now < backend.cookie_required_until.load());
                if needs_cookie {
                    self.send_cookie(&opener_route, nonce);
                    return Ok(());
                }
                self.check_limits(packet.tuple, opener)?;
                let public_address = self.pick_public_address(packet.tuple, nonce)?;
                let service = self.snapshot.policy.find_service(packet.tuple.destination);
                let is_restricted = service.is_some_and(|service| service.has_allowed_sources());
                let session = Session {
                    session_id: SessionId::default(),
                    opener_tuple: packet.tuple,
                    public_tuple: Tuple {
                        source: public_address,
                        destination: placement.address,
                    },
                    opener,
                    acceptor: placement.locator,
                    address_counter: AddressCounter::INITIAL,
                    flags: match is_inside {
                        true => SessionFlags::empty(),
                        false if is_restricted => input.source.flags | SessionFlags::RESTRICTED,
                        false => input.source.flags,
                    },
                };
                let epochs = [
                    opener_epoch,
                    placement.backend.map_or(0, |backend| backend.epoch),
                ];
                let record = Record {
                    session,
                    nonce,
                    epochs,
                };
                self.submit_offer(Offer {
                    record: self.assign_session_id(record),
                    header,
                    opener_address: opener_route.address,
                    commitment: KeyCommitment::from_payload(packet.payload),
                    attempt: 0,
                    is_validated,
                })
            });
        if let Err(failure) = result {
            self.report_failure(input, &opener_route, nonce, packet.tuple, failure);
        }
        Ok(())
    }

    /// The locator of the sender of a SYN, if it may open a flow with `tuple` now.
    fn admit_opener(
        &mut self,
        input: &Input<'_>,
        tuple: Tuple,
        option: SessionOption,
    ) -> Result<Locator, Failure> {
        let opener = input.get_locator().or(Err(Failure::Unreachable))?;
        let endpoint = match input.sender {
            Sender::Inside(endpoint) => Some(endpoint),
            _ => None,
        };
        self.check_admission(endpoint, tuple, option.endpoint_id)?;
        Ok(opener)
    }

    /// `endpoint` is the opener if it is inside, and `claimed_id` is the identifier in its SYN.
    pub(super) fn check_admission(
        &mut self,
        endpoint: Option<&Endpoint>,
        tuple: Tuple,
        claimed_id: EndpointId,
    ) -> Result<(), Failure> {
        if !self.can_open_flows() {
            return Err(Failure::Unreachable);
        }
        let mut is_permitted = claimed_id == endpoint.map_or(EndpointId::OUTSIDE, Endpoint::get_id);
        if let Some(endpoint) = endpoint {
            if !endpoint.is_leased(self.now) {
                return Err(Failure::Unreachable);
            }
            let own_address = endpoint.credential.claims.get_address_for(tuple.source.ip);
            is_permitted &= own_address == Some(tuple.source.ip);
        }
        if !is_permitted {
            return Err(Failure::Refused(RefuseReason::Forbidden));
        }
        if self.state.is_refusing
            || self.now < self.snapshot.directory.refusing_until.load()
            || self.state.recoveries.is_nearly_full()
            || self.state.admission.try_shed_syn(self.now)
        {
            return Err(Failure::Refused(RefuseReason::Overloaded));
        }
        Ok(())
    }

    fn can_open_flows(&self) -> bool {
        !self.snapshot.is_discovering && self.state.flow_events.mode != FlowLogMode::Blocked
    }

    /// Records what the [`SynRefuser`] has refused, and tells it how many SYNs the next turn can start.
    pub(super) fn update_syn_refuser(&mut self) {
        let Some(mut refuser) = self.state.admission.refuser.take() else {
            return;
        };
        for (underlay, tuple) in
            std::iter::from_fn(|| refuser.take_refusal()).take(MAX_REPORTED_REFUSAL_COUNT)
        {
            self.record_refusal(RefuseReason::Overloaded, tuple, underlay);
            self.state.admission.record_reported_refusal(self.now);
        }
        match (self.state.admission.get_syn_limit(self.now)).filter(|_| self.can_open_flows()) {
            Some(count) => refuser.set_limit(count, self.now + SYN_LIMIT_DURATION),
            None => refuser.set_limit(0, Instant::ZERO),
        }
        self.state.admission.refuser = Some(refuser);
    }

    pub(super) fn handle_accept(
        &mut self,
        input: &mut Input<'a>,
        backup: Backup<'_>,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let (packet, header) = self.parse_syn(bytes, TcpFlags::SYN | TcpFlags::ACK)?;
        let (record, opener_route) = self
            .verify_answer(input, backup, packet.tuple.reverse())
            .inspect_err(|&reason| self.reset_forged_handshake(input, backup, &packet, reason))?;
        let session = &record.session;
        let option = create_option(session, Side::Acceptor);
        if packet.get_session_option()? != option {
            return Err(DropReason::RecordMismatch);
        }
        // Routers send the acceptor's later packets here too, whichever gateway has admitted the SYN.
        if !self.finish_offer(session.session_id, option.endpoint_id, true)
            && input.source.is_relayable
            && !self.state.admission.try_charge_accept()
        {
            if self.state.admission.record_dropped_accept(self.now) {
                let reason = RefuseReason::Overloaded;
                self.send_refusal(&opener_route, record.nonce, session.opener_tuple, reason);
            }
            return Err(DropReason::OpenDeferred);
        }
        if self.state.flow_events.mode == FlowLogMode::Blocked {
            return Err(DropReason::FlowLogBlocked);
        }
        if self.state.flow_events.mode == FlowLogMode::Deferred {
            self.state.flow_events.push(FlowEventKind::Opened, session);
            let segment = DeferredSegment::Accept(record, header, backup.0.to_vec());
            self.state.flow_events.defer_segment(self.now, segment);
            return Ok(());
        }
        self.cache_session(session, FlowEventKind::Opened);
        self.send_accept(&opener_route, &record, &header, backup);
        Ok(())
    }

    /// Caches no session, since its flow may have ended or migrated meanwhile. The final ACK recovers it.
    pub(super) fn send_deferred_segments(&mut self) {
        for segment in self.state.flow_events.take_closed_batch(self.now) {
            match segment {
                DeferredSegment::Accept(record, header, backup) => {
                    if let Some(route) = self.find_route(&record.session, Side::Opener) {
                        self.send_accept(&route, &record, &header, Backup(&backup));
                    }
                }
                DeferredSegment::Plain(tuple, header, fields) => {
                    self.send_with_fields(tuple, &header, fields)
                }
            }
        }
    }

    #[inline]
    fn send_accept(
        &mut self,
        opener_route: &Route<'_>,
        record: &Record,
        header: &SegmentHeader,
        backup: Backup<'_>,
    ) {
        let session = &record.session;
        let option = create_option(session, Side::Acceptor);
        let mut buffer = [0; MAX_SYN_LENGTH];
        let packet = write_syn(&mut buffer, session.opener_tuple.reverse(), option, header);
        // The credentials of two inside ends may be from different secrets, and an outside acceptor may
        // return a backup from before a renewal.
        let mut backup_buffer = [0; MAX_BACKUP_LENGTH];
        let backup = (self.snapshot.find_sealing_key(session, Side::Opener))
            .filter(|key| backup.parse().is_ok_and(|old| old.get_key() != key.name))
            .map_or(backup, |key| key.seal(record, &mut backup_buffer));
        self.send_frame(
            opener_route,
            &Frame::Accept {
                nonce: record.nonce,
                address_hash: match record.session.opener {
                    crate::Locator::Outside(address) => pumice_wire::hash_underlay_address(address),
                    crate::Locator::Inside { .. } => 0,
                },
                backup,
                packet,
            },
        );
        let policy = &self.snapshot.policy;
        if !policy.retired.route_ids.is_empty() && policy.has_current_route(session) {
            let frame = Frame::CurrentRoute {
                session_id: session.session_id,
                entry_ids: &policy.retired.route_ids,
            };
            self.send_frame(opener_route, &frame);
        }
        self.count_event(Event::AcceptForwarded);
        self.record_result(CONNECTED, session.opener_tuple, opener_route.address);
        (self.state.statistics)
            .update_backend(option.endpoint_id, |counts| counts.accept_count += 1);
    }

    /// Frees the SYN's slot without a round-trip sample, since the acceptor sends a receipt at any time
    /// before its SYN-ACK. No pause follows, since most such SYNs are copies that open no connection.
    pub(super) fn handle_syn_receipt(
        &mut self,
        input: &Input<'a>,
        session_id: SessionId,
        is_dropped: bool,
    ) -> Result<(), DropReason> {
        /// Longer than an opener's interval between its first SYNs.
        const AVOIDANCE_DURATION: std::time::Duration = std::time::Duration::from_secs(3);
        let Sender::Inside(acceptor) = input.sender else {
            return Err(DropReason::Unauthenticated);
        };
        if is_dropped {
            (acceptor.saturated_until).advance(self.now + AVOIDANCE_DURATION);
            (acceptor.dropping_until).advance(self.now + AVOIDANCE_DURATION);
        }
        if let Some((_, acceptor_id)) = self.state.admission.remove_sent(session_id) {
            (self.state.scheduler).release_syn_slot(self.now, acceptor_id, self.now);
        }
        Ok(())
    }

    /// Anyone can send an outside acceptor a `Syn`, and only a gateway can tell that its backup is
    /// forged. The reset frees that half-open flow after one round trip.
    fn reset_forged_handshake(
        &mut self,
        input: &Input<'_>,
        backup: Backup<'_>,
        syn_ack: &Packet<'_>,
        reason: DropReason,
    ) {
        let (Sender::Anonymous, Ok(option)) = (input.sender, syn_ack.get_session_option()) else {
            return;
        };
        // A starting gateway may have another cluster's secrets, under which no session id verifies.
        if self.snapshot.state == GatewayState::Starting {
            return;
        }
        // A genuine `Accept` may be late enough for its key to have retired.
        let sealer = &self.snapshot.policy.sealer;
        let lacks_key = reason == DropReason::UnknownKey
            || (backup.parse())
                .is_ok_and(|contents| sealer.open(&contents).err() == Some(OpenError::Retired));
        let is_forged = match reason {
            _ if lacks_key => !sealer.is_plausible(option.session_id),
            DropReason::InvalidBackup | DropReason::RecordMismatch => true,
            _ => false,
        };
        if is_forged {
            let route = self.get_outside_route(input.source.address, SessionFlags::empty());
            self.send_reset(
                &route,
                option.session_id,
                syn_ack.tuple,
                ResetCause::BackupLost,
            );
        }
    }

    /// Opens the backup that an acceptor returned about `public_tuple`, and finds the opener.
    pub(super) fn verify_answer(
        &self,
        input: &mut Input<'a>,
        backup: Backup<'_>,
        public_tuple: Tuple,
    ) -> Result<(Record, Route<'a>), DropReason> {
        let sender = input.get_locator()?;
        let contents = backup.parse().or(Err(DropReason::InvalidBackup))?;
        let record = (self.snapshot.open_backup(&contents))
            .inspect_err(|&error| input.needs_relay |= error == OpenError::NotKnownYet)?;
        if record.session.acceptor != sender || record.session.public_tuple != public_tuple {
            return Err(DropReason::RecordMismatch);
        }
        let opener_route = self.find_route(&record.session, Side::Opener);
        input.needs_relay |= opener_route.is_none();
        Ok((record, opener_route.ok_or(DropReason::ReceiverUnreachable)?))
    }

    pub(super) fn report_failure(
        &mut self,
        input: &mut Input<'_>,
        route: &Route<'_>,
        nonce: Nonce,
        tuple: Tuple,
        failure: Failure,
    ) {
        let unreachable = Frame::Unreachable {
            session_id: SessionId(nonce.0),
        };
        match self.withhold_stale_refusal(failure) {
            Failure::Refused(reason) => self.send_refusal(route, nonce, tuple, reason),
            Failure::Unreachable if self.find_relay(&input.source).is_some() => {
                input.needs_relay = true
            }
            Failure::Unreachable => {
                self.count_event(Event::OpenRedirected);
                let decision = crate::Decision::new("redirected", "acceptor_unreachable");
                self.trace_segment(decision, tuple, Some(route.address));
                self.send_frame(route, &unreachable);
            }
        }
    }

    /// A refusal ends the connect, so it must not rest on a configuration that may be behind.
    pub(super) fn withhold_stale_refusal(&self, failure: Failure) -> Failure {
        use RefuseReason::{AccessDenied, EgressConflict, NoRoute};
        match failure {
            Failure::Refused(NoRoute | AccessDenied | EgressConflict)
                if self.now < self.snapshot.config_current_since =>
            {
                Failure::Unreachable
            }
            failure => failure,
        }
    }

    pub(super) fn send_refusal(
        &mut self,
        route: &Route<'_>,
        nonce: Nonce,
        tuple: Tuple,
        reason: RefuseReason,
    ) {
        self.record_refusal(reason, tuple, route.address);
        self.send_frame(route, &Frame::Refuse { nonce, reason });
    }

    fn record_refusal(&mut self, reason: RefuseReason, tuple: Tuple, underlay: SocketAddr) {
        self.record_result(
            ("refusal", REFUSAL_LABELS[reason as usize]),
            tuple,
            underlay,
        );
        self.state.counters.count_refusal(reason);
    }

    /// Never 0. It has no time in it, so it is valid on every gateway, but only for one SYN.
    fn compute_cookie(&self, address: SocketAddr, nonce: Nonce) -> u64 {
        self.snapshot.policy.cookie_hasher.hash(&(address, nonce)) | 1
    }

    pub(super) fn send_cookie(&mut self, route: &Route<'_>, nonce: Nonce) {
        let cookie = self.compute_cookie(route.address, nonce);
        self.send_frame(route, &Frame::Cookie { nonce, cookie });
        self.count_event(Event::CookieSent);
    }

    /// Parses a SYN or SYN-ACK and clamps its MSS. The checksums are verified because the packet
    /// is written anew.
    pub(super) fn parse_syn<'p>(
        &self,
        bytes: &'p [u8],
        expected_flags: TcpFlags,
    ) -> Result<(Packet<'p>, SegmentHeader), DropReason> {
        let packet = Packet::parse(bytes)?;
        packet.verify_checksums()?;
        let mut header = packet.parse_header()?;
        if header.flags.difference(TcpFlags::PSH) != expected_flags {
            return Err(DropReason::UnexpectedFlags);
        }
        limit_segment_size(&mut header, &packet, self.state.config.path_mtu);
        Ok((packet, header))
    }
}

/// Makes the segments that answer `syn`, whose header is `header`, fit `path_mtu`.
fn limit_segment_size(header: &mut SegmentHeader, syn: &Packet<'_>, path_mtu: u16) {
    let limit = get_max_segment_size(path_mtu, syn.tuple.source.ip.is_ipv4());
    header.max_segment_size = header.max_segment_size.map(|size| size.min(limit));
}
