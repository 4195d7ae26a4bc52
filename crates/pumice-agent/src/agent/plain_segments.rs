//! The segments of flows with plain TCP peers, and the gateways' questions about them.

use pumice_wire::{
    Frame, IcmpError, Instant, LinkToken, MAX_BACKUP_LENGTH, OFFLOADED_LOOKUP_BIT, Origin, Packet,
    PacketBuilder, RefuseReason, SegmentClaim, SegmentHeader, SegmentSummary, SequenceNumber,
    SessionId, SessionOption, TcpFlags, Timestamps, Tuple,
};

use super::input::{Deliver, Segment};
use super::{Agent, Arrival, Delivery};
use crate::cluster::DropReason;
use crate::cluster::link::Target;
use crate::flow::{Flow, Phase};
use crate::plain::{
    CookieMatch, Direction, Match, PlainFlow, start_expiring_copy, try_withhold_ending,
};
use crate::{Ending, FlowError, FlowId, NoticeKind};

/// ICMP errors cannot lower the path MTU below this (RFC 5927, 7.2). IPv6 packets never exceed
/// its minimum of 1,280 unless `path_mtu` is raised.
const MIN_PATH_MTU: u32 = 576;
/// An acknowledgment this far back is within the 66,000 bytes that Linux's connection tracking allows.
const OLD_ACK_DISTANCE: u32 = 1 << 15;

/// A plain peer's packet, with valid checksums and options.
pub(super) struct PlainSegment<'a> {
    pub packet: Packet<'a>,
    pub header: SegmentHeader,
}

impl<'a> PlainSegment<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DropReason> {
        let packet = Packet::parse(bytes)?;
        packet.verify_checksums()?;
        Ok(Self {
            header: packet.parse_header()?,
            packet,
        })
    }

    #[inline]
    pub fn get_summary(&self) -> SegmentSummary {
        SegmentSummary::new(self.packet.tuple, &self.header)
    }
}

impl Agent {
    #[inline]
    pub(super) fn handle_plain_packet(
        &mut self,
        arrival: &Arrival,
        token: LinkToken,
        bytes: &[u8],
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        if !self.plain.accepts_token(arrival.now, token) {
            return Err(DropReason::Unauthenticated);
        }
        let segment = PlainSegment::parse(bytes)?;
        self.counters.segment_count += 1;
        let (outer_tuple, flags) = (segment.packet.tuple.reverse(), segment.header.flags);
        let Some((index, plain)) = self.plain.find(&outer_tuple) else {
            return self.handle_unclaimed_segment(arrival, segment, deliver);
        };
        let relation = self.classify_segment(arrival.now, index, plain, &segment.get_summary());
        let flow = &mut self.flows[index];
        if flow.is_opening() {
            return self.handle_plain_reply(arrival, index, segment, deliver);
        }
        let is_reset = flags.contains(TcpFlags::RST);
        let reply = match relation {
            Match::Foreign => return self.handle_unclaimed_segment(arrival, segment, deliver),
            _ if flow.is_aborted() && is_reset => {
                flow.sequences.set_reset_unconfirmed(false);
                self.schedule_flow(index);
                return Ok(());
            }
            _ if flow.is_aborted()
                && plain
                    .first_bytes
                    .find_replay_deadline(arrival.now)
                    .is_some() =>
            {
                return Ok(());
            }
            _ if flow.is_aborted() => segment.header.build_reset_reply(),
            // A server that has answered with a cookie and lacks the final ACK would reset any other.
            _ if flags.contains(TcpFlags::SYN) => {
                (plain.build_final_ack()).or_else(|| plain.build_challenge_ack())
            }
            Match::Distant => {
                if is_reset
                    && plain.handshake.is_none()
                    && let Some(challenge) = plain.build_challenge_ack()
                {
                    self.push_plain_reply(arrival.sender, outer_tuple, &challenge);
                }
                // Another endpoint may hold another connection on the tuple.
                return self.handle_unclaimed_segment(arrival, segment, deliver);
            }
            relation => {
                if flow
                    .sequences
                    .is_fully_acknowledged_by(&plain.translate_received(&segment.header))
                    && matches!(flow.phase, Phase::Accepting { .. })
                {
                    self.plain.finish_handshake(index);
                    self.set_phase(index, Phase::Established);
                }
                if let Some(plain) = self
                    .plain
                    .get_mut(index)
                    .filter(|_| relation == Match::Current && !is_reset)
                {
                    let (header, length) = (&segment.header, segment.packet.payload.len());
                    plain.handle_received(header, length);
                    let flow = (&mut self.plain, self.flows[index].get_id(index));
                    (self.refresh_acks).record_segment(
                        arrival.now,
                        flow,
                        Direction::Received,
                        (header, length),
                    );
                }
                self.deliver_plain_segment(arrival, index, segment, None, deliver);
                return Ok(());
            }
        };
        let reply = reply.ok_or(DropReason::Unexpected)?;
        self.push_plain_reply(arrival.sender, outer_tuple, &reply);
        Ok(())
    }

    /// An ended flow leaves distant numbers and cookies to the next connection on its tuple.
    #[inline]
    fn classify_segment(
        &self,
        now: Instant,
        index: u32,
        plain: &PlainFlow,
        segment: &SegmentSummary,
    ) -> Match {
        match plain.window.classify_segment(segment) {
            relation if self.flows[index].is_active() => relation,
            Match::Distant => Match::Foreign,
            _ if self.check_cookie(now, segment).is_some() => Match::Foreign,
            relation => relation,
        }
    }

    /// Translates `segment` for the transport. `origin` is given for the SYN that created the flow.
    #[inline]
    pub(super) fn deliver_plain_segment(
        &mut self,
        arrival: &Arrival,
        index: u32,
        PlainSegment { mut packet, header }: PlainSegment<'_>,
        origin: Option<&Origin>,
        deliver: &mut Deliver<'_>,
    ) {
        let (flow, Some(plain)) = (&self.flows[index], self.plain.get(index)) else {
            return;
        };
        packet.tuple = flow.tuple.reverse();
        if header.flags.contains(TcpFlags::SYN) {
            packet.payload = &[];
        }
        let segment = Segment {
            packet,
            session: SessionOption {
                endpoint_id: flow.peer_id,
                session_id: flow.session_id,
            },
            header: plain.translate_received(&header),
        };
        self.deliver_segment(arrival, index, &segment, origin.map(Some), deliver);
    }

    /// No TCP sees such a segment, since another endpoint may hold its connection.
    pub(super) fn handle_unclaimed_segment(
        &mut self,
        arrival: &Arrival,
        segment: PlainSegment<'_>,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let (summary, header) = (segment.get_summary(), &segment.header);
        if self.has_tombstone(&summary) {
            // The peer has missed the last ACK, which may have covered data before its FIN.
            if header.flags.contains(TcpFlags::FIN) || !segment.packet.payload.is_empty() {
                let last_ack = SegmentHeader {
                    sequence: header.acknowledgment,
                    acknowledgment: header.get_end_sequence(segment.packet.payload.len()),
                    flags: TcpFlags::ACK,
                    timestamps: header.timestamps.map(|peer| Timestamps {
                        value: peer.echo,
                        echo: peer.value,
                    }),
                    ..SegmentHeader::default()
                };
                self.push_plain_reply(arrival.sender, summary.tuple.reverse(), &last_ack);
            }
            return Ok(());
        }
        if let Some(cookie_match) = self.check_cookie(arrival.now, &summary) {
            return self.handle_cookie_segment(arrival, cookie_match, segment, deliver);
        }
        let (token, packet) = (
            self.plain.token.unwrap_or_default(),
            segment.packet.as_bytes(),
        );
        self.cluster
            .link
            .push_frame(arrival.sender, &Frame::PlainReturn { token, packet });
        Ok(())
    }

    /// Whether `segment` acknowledges the FIN of a connection that has closed in both directions.
    pub(super) fn has_tombstone(&self, segment: &SegmentSummary) -> bool {
        segment.acknowledgment.is_some_and(|number| {
            self.tombstones.contains(
                self.plain
                    .compute_tombstone_id(&segment.tuple.reverse(), number),
            )
        })
    }

    /// Whether `segment` acknowledges exactly what a dropped connection on its tuple had sent, or had got
    /// acknowledged. The tuple alone proves nothing, since the peer may have reused it with another backend.
    fn was_dropped(&self, segment: &SegmentSummary) -> bool {
        let outer_tuple = segment.tuple.reverse();
        (segment.acknowledgment).is_some_and(|number| {
            (self.tombstones).contains(self.compute_drop_id(&outer_tuple, number))
        })
    }

    fn compute_drop_id(&self, outer_tuple: &Tuple, acknowledgment: u32) -> SessionId {
        SessionId(
            !self
                .plain
                .compute_tombstone_id(outer_tuple, acknowledgment)
                .0,
        )
    }

    pub(super) fn handle_plain_query(
        &mut self,
        arrival: &Arrival,
        lookup_id: u64,
        segment: &SegmentSummary,
        deliver: &mut Deliver<'_>,
    ) {
        let flow = self.plain.find(&segment.tuple.reverse());
        let has_incarnation_conflict = || {
            self.cluster
                .registration
                .as_ref()
                .is_some_and(|state| state.has_incarnation_conflict(arrival.now))
        };
        let claim = match flow.map_or(Match::Foreign, |(index, plain)| {
            self.classify_segment(arrival.now, index, plain, segment)
        }) {
            Match::Current => match flow {
                Some((index, plain)) if !plain.window.is_known => {
                    self.request_transport_ack(index, plain, segment, deliver);
                    SegmentClaim::Uncertain
                }
                _ => SegmentClaim::Held,
            },
            Match::Reordered | Match::Distant => SegmentClaim::Uncertain,
            Match::Foreign if self.has_tombstone(segment) => SegmentClaim::Held,
            // A gateway that has missed the handover would drop this backend's `CookieReject`.
            Match::Foreign if self.has_pending_cookie(segment) => SegmentClaim::Held,
            Match::Foreign => match self.check_cookie(arrival.now, segment) {
                Some(CookieMatch::First(..)) => SegmentClaim::Held,
                Some(CookieMatch::Later) => SegmentClaim::Uncertain,
                None if has_incarnation_conflict() => SegmentClaim::Uncertain,
                None if self.was_dropped(segment) => SegmentClaim::Closed,
                None => SegmentClaim::Denied,
            },
        };
        self.counters.answer_count += u64::from(claim == SegmentClaim::Held);
        let (link, answer) = (
            &mut self.cluster.link,
            Frame::PlainAnswer { lookup_id, claim },
        );
        // The XDP program handles only claims about its own queries.
        match claim == SegmentClaim::Held && lookup_id & OFFLOADED_LOOKUP_BIT != 0 {
            true => link.push_answer(arrival.sender, &answer),
            false => link.push_frame(arrival.sender, &answer),
        }
    }

    /// Gives the transport of the restored flow at `index` an ACK that is older than `segment`. If that
    /// is its peer's, the ACK passes connection tracking, and the answer has the flow's numbers.
    fn request_transport_ack(
        &self,
        index: u32,
        plain: &PlainFlow,
        segment: &SegmentSummary,
        deliver: &mut Deliver<'_>,
    ) {
        let flow = &self.flows[index];
        let header = SegmentHeader {
            sequence: SequenceNumber(segment.sequence) - 1,
            acknowledgment: SequenceNumber(segment.acknowledgment.unwrap_or(0)) - OLD_ACK_DISTANCE,
            flags: TcpFlags::ACK,
            ..SegmentHeader::default()
        };
        deliver(Delivery {
            flow: flow.get_id(index),
            token: flow.token,
            tuple: flow.tuple.reverse(),
            header: &plain.translate_received(&header),
            payload: &[],
            is_new: false,
            origin: None,
        });
    }

    /// An error counts only if it quotes unacknowledged data. "Unreachable" ends only a connection
    /// attempt, since routers also send it while they converge (RFC 5927, 4.1 and 5.2).
    pub(super) fn handle_icmp_error(
        &mut self,
        now: Instant,
        error: &IcmpError,
    ) -> Result<(), DropReason> {
        let (index, _) = (self.plain.find(&error.tuple))
            .filter(|(_, flow)| {
                flow.window.classify_segment(&error.get_summary()) == Match::Current
            })
            .ok_or(DropReason::Unexpected)?;
        match (
            error.mtu.map(|mtu| mtu.max(MIN_PATH_MTU)),
            self.plain.get_mut(index),
        ) {
            (Some(mtu), Some(flow)) if mtu < flow.path_mtu.into() => {
                flow.path_mtu = mtu as u16;
                if error.sequence == flow.window.send_unacknowledged.0 {
                    flow.first_bytes.handle_drop();
                }
                (self.plain.path_mtus).insert(now, error.tuple.destination.ip, mtu as u16);
                self.request_resend(index);
            }
            (None, _) if self.flows[index].is_opening() => {
                self.fail_flow(index, FlowError::Refused(RefuseReason::NoRoute))
            }
            _ => {}
        }
        Ok(())
    }

    /// Sends a segment of the plain flow at `index`, in equal parts if it exceeds the path MTU.
    #[inline]
    pub(super) fn push_plain_segment(
        &mut self,
        now: Instant,
        index: u32,
        target: Target,
        header: &SegmentHeader,
        payload: [&[u8]; 2],
    ) {
        // The transport's tuple has the peer's own IP address.
        let cached_mtu =
            (self.plain.path_mtus).get_mtu(now, self.flows[index].tuple.destination.ip);
        let length = payload[0].len() + payload[1].len();
        let (Some(token), Some(flow)) = (self.plain.token, self.plain.get_mut(index)) else {
            return;
        };
        let deadline_millis = (self.cluster.registration.as_ref())
            .filter(|_| length > 0)
            .and_then(|registration| {
                let copy = (header.sequence, self.config.user_timeout);
                start_expiring_copy(
                    now,
                    (&self.flows[index], flow),
                    (registration, target),
                    copy,
                )
            });
        let (tuple, header) = (flow.record.outer_tuple, flow.translate_sent(header, length));
        if length == 0 && try_withhold_ending(now, (&self.flows[index], flow), &header) {
            return;
        }
        if let Some(final_ack) = flow.build_final_ack()
            && final_ack.sequence != header.sequence
            && self.flows[index].is_active()
        {
            let packet = PacketBuilder::for_plain_header(tuple, &final_ack);
            (self.cluster.link).push_plain_packet(target, token, flow.take_ip_fields(), &packet);
        }
        let segment = PacketBuilder {
            payload,
            ..PacketBuilder::for_plain_header(tuple, &header)
        };
        let (link, max_length) = (&mut self.cluster.link, flow.path_mtu.min(cached_mtu).into());
        match deadline_millis {
            None => segment.split_segment(max_length, |part| {
                link.push_plain_packet(target, token, flow.take_ip_fields(), part);
            }),
            Some(millis) => {
                let max_length = max_length.min(link.get_max_expiring_length(target));
                segment.split_segment(max_length, |part| {
                    link.push_expiring_packet(target, (token, millis), flow.take_ip_fields(), part);
                });
                if flow.first_bytes.find_replay_deadline(now).is_some() {
                    self.notify(index, NoticeKind::BackupReplaced);
                }
            }
        }
    }

    /// The time until which a gateway may deliver a repeated copy of the first bytes of the flow at `index`.
    pub(super) fn find_replay_deadline(&self, now: Instant, index: u32) -> Option<Instant> {
        self.plain.get(index)?.first_bytes.find_replay_deadline(now)
    }

    /// Sends the RST or the last ACK that the ended flow `id` has withheld, and offers its port again.
    pub(super) fn handle_replay_deadline(&mut self, now: Instant, id: FlowId) {
        if self.flows.get_by_id(id).is_none_or(Flow::is_active) {
            return;
        }
        self.plain.release_port(id.index);
        // The resend timer has backed off, and may also wait for a search or for the budget.
        if self.flows[id.index].sequences.is_reset_unconfirmed()
            && (self.plain.get(id.index)).is_some_and(|plain| plain.first_bytes.is_reset_withheld)
            && self.find_replay_deadline(now, id.index).is_none()
        {
            self.repeat_segment(now, id.index);
        }
        if let Some(plain) = self.plain.get_mut(id.index)
            && plain.first_bytes.take_due_last_ack(now)
            && let (outer_tuple, Some(ack)) =
                (plain.record.outer_tuple, plain.build_challenge_ack())
            && let Some(target) = self.route_segment(now, id.index, false)
        {
            self.push_plain_reply(target, outer_tuple, &ack);
        }
    }

    /// Sends a segment that the agent has made in the peer's numbering.
    pub(super) fn push_plain_reply(
        &mut self,
        target: Target,
        outer_tuple: Tuple,
        header: &SegmentHeader,
    ) {
        let packet = PacketBuilder::for_plain_header(outer_tuple, header);
        let index = self.plain.find(&outer_tuple).map(|(index, _)| index);
        let fields = index.and_then(|index| Some(self.plain.get_mut(index)?.take_ip_fields()));
        let token = self.plain.token.unwrap_or_default();
        (self.cluster.link).push_plain_packet(target, token, fields.unwrap_or_default(), &packet);
    }

    /// Sets the differentiated services codepoint of the later packets of the flow `id`, if its peer is plain.
    #[inline]
    pub fn set_dscp(&mut self, id: FlowId, dscp: u8) {
        if self.flows.get_by_id(id).is_none() {
            return;
        }
        match (
            self.plain.get_mut(id.index),
            &mut self.flows[id.index].phase,
        ) {
            (Some(flow), _) => flow.ip_fields.dscp = dscp & 0x3f,
            (None, Phase::Opening { dscp: stored, .. }) => *stored = dscp,
            (None, _) => {}
        }
    }

    /// Stores the record of the plain flow at `index` as its backup, which a transport may save.
    pub(super) fn store_plain_record(&mut self, index: u32) {
        if let (flow, Some(plain)) = (&mut self.flows[index], self.plain.get(index)) {
            let mut buffer = [0; MAX_BACKUP_LENGTH];
            self.key_usages.store(
                &mut flow.backup,
                plain.record.write_backup(flow.session_id, &mut buffer),
                None,
            );
        }
    }

    /// Frees the outer tuple of the flow at `index`, if it is a plain one.
    pub(super) fn expire_plain_flow(&mut self, index: u32) {
        let has_handshake = (self.plain.get(index)).is_some_and(|flow| flow.handshake.is_some());
        if !self.config.is_plain_peer {
            self.plain.release_port(index);
        }
        let Some(PlainFlow { record, window, .. }) = self.plain.remove(index) else {
            return;
        };
        match self.flows[index].phase {
            Phase::Ended {
                ending: Ending::TimeWait,
                deadline,
            } if deadline != Instant::MAX => {
                let id = (self.plain).compute_tombstone_id(&record.outer_tuple, window.send_next.0);
                self.tombstones.insert(deadline, id);
            }
            Phase::Established
            | Phase::Ended {
                ending: Ending::Aborted,
                ..
            } if window.is_known && !has_handshake => {
                for number in [window.send_unacknowledged, window.send_next] {
                    let id = self.compute_drop_id(&record.outer_tuple, number.0);
                    self.tombstones.try_insert(id);
                }
            }
            _ => {}
        }
    }
}
