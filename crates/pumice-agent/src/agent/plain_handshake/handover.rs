//! Moves a plain client whose SYN cookie has established it to another backend, before any server has
//! accepted its connection.

use pumice_wire::{
    Frame, Instant, PacketBuilder, PlainOffer, RejectReason, SegmentHeader, SegmentSummary,
    SequenceNumber, SessionId, TcpFlags, Timestamps, Tuple,
};

use crate::FlowId;
use crate::agent::input::Deliver;
use crate::agent::plain_segments::PlainSegment;
use crate::agent::{Agent, Arrival};
use crate::cluster::DropReason;
use crate::cluster::link::Target;
use crate::flow::Phase;
use crate::plain::{CookieJar, Handshake};

impl Agent {
    /// The outer tuple, the handshake and the cookie of the flow at `index`, until its transport answers.
    fn find_pending_cookie(&self, index: u32) -> Option<(Tuple, &Handshake, u32)> {
        let flow = self.plain.get(index)?;
        let handshake =
            (flow.handshake.as_deref()).filter(|state| state.early_packets.is_some())?;
        Some((
            flow.record.outer_tuple,
            handshake,
            handshake.syn_ack.as_ref()?.sequence.0,
        ))
    }

    /// The name of the cookie that a rejection of the flow `id` may spend.
    pub fn get_pending_cookie(&self, id: FlowId) -> Option<SessionId> {
        self.flows.get_by_id(id)?;
        let (tuple, _, cookie) = self.find_pending_cookie(id.index)?;
        Some((self.plain).compute_tombstone_id(&tuple.reverse(), cookie.wrapping_add(1)))
    }

    /// Whether `segment` is from the client of a flow that waits for its transport, whoever issued its cookie.
    pub(in crate::agent) fn has_pending_cookie(&self, segment: &SegmentSummary) -> bool {
        (self.plain.find(&segment.tuple.reverse()))
            .filter(|(index, _)| self.flows[*index].is_active())
            .and_then(|(index, _)| self.find_pending_cookie(index))
            .is_some_and(|(_, handshake, cookie)| {
                segment.acknowledgment == Some(cookie.wrapping_add(1))
                    && segment.sequence.wrapping_sub(handshake.syn.sequence.0) <= 2
            })
    }

    /// Whether the client of the flow at `index` could return with a cookie that this backend accepts.
    pub(in crate::agent) fn has_own_cookie(&self, now: Instant, index: u32) -> bool {
        self.find_pending_cookie(index)
            .is_some_and(|(tuple, handshake, cookie)| {
                let final_ack = build_final_ack(&handshake.syn, cookie);
                self.check_own_cookie(now, &SegmentSummary::new(tuple.reverse(), &final_ack))
                    .is_some()
            })
    }

    /// Removes the flow `id` and hands its client over, if that has returned a cookie and the transport
    /// has not answered. Returns whether it did.
    pub(in crate::agent) fn try_hand_over(
        &mut self,
        now: Instant,
        id: FlowId,
        reason: RejectReason,
    ) -> bool {
        let (Some(spent_cookie), Some((tuple, handshake, cookie))) = (
            self.get_pending_cookie(id),
            self.find_pending_cookie(id.index),
        ) else {
            return false;
        };
        let final_ack = (handshake.early_packets.iter().flatten())
            .find_map(|packet| PlainSegment::parse(packet).ok());
        let syn = SegmentHeader {
            window: final_ack.map_or(0, |segment| segment.header.window),
            ..handshake.syn.clone()
        };
        let Phase::Accepting {
            attempt,
            ref reply_target,
            ..
        } = self.flows[id.index].phase
        else {
            return false;
        };
        let Some(target) = (reply_target.as_deref().copied())
            .or_else(|| self.route_segment(now, id.index, false))
            .filter(|_| !self.plain.spent_cookies.is_full())
        else {
            return false;
        };
        if reason == RejectReason::NotListening {
            (self.plain.refusing_ports).insert(self.flows[id.index].tuple.source.port);
        }
        // From now on another backend may hold the connection.
        self.plain.spent_cookies.insert(now, spent_cookie);
        self.push_handover(target, tuple, &syn, cookie, (reason, attempt));
        self.remove_flow(id);
        true
    }

    fn push_handover(
        &mut self,
        target: Target,
        outer_tuple: Tuple,
        syn: &SegmentHeader,
        cookie: u32,
        (reason, attempt): (RejectReason, u8),
    ) {
        self.counters.rejection_count += 1;
        let packet = &PacketBuilder::for_plain_header(outer_tuple.reverse(), syn).to_vec();
        (self.cluster.link).push_frame(
            target,
            &Frame::CookieReject {
                reason,
                attempt,
                cookie,
                packet,
            },
        );
        // If the handover is lost or skipped, the answer to this probe draws the client's reset.
        let syn_ack = CookieJar::build_syn_ack(cookie, syn, 0);
        let probe = SegmentHeader {
            sequence: syn_ack.sequence,
            acknowledgment: syn_ack.acknowledgment,
            flags: TcpFlags::ACK,
            timestamps: syn_ack.timestamps,
            ..SegmentHeader::default()
        };
        self.push_plain_reply(target, outer_tuple, &probe);
    }

    /// Takes the client of `packet`, a SYN that some backend has answered with `cookie`.
    pub(in crate::agent) fn handle_cookie_syn(
        &mut self,
        arrival: &Arrival,
        (offer, cookie): (PlainOffer, u32),
        packet: &[u8],
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let PlainSegment {
            packet,
            header: syn,
        } = PlainSegment::parse(packet)?;
        let outer_tuple = packet.tuple.reverse();
        let local_address = self.find_local_address(&outer_tuple, offer)?;
        if syn.flags != TcpFlags::SYN {
            return Err(DropReason::Malformed);
        }
        // A late copy of the frame would give a client that has moved on a second holder.
        let tombstone_id = self.plain.compute_tombstone_id(&packet.tuple, cookie);
        let frame_id = SessionId(tombstone_id.0 ^ (u64::from(offer.attempt) + 1) << 32);
        if self.plain.spent_cookies.contains(frame_id)
            || self.plain.spent_cookies.is_full()
            || (self.plain.find(&outer_tuple))
                .is_some_and(|(index, _)| self.flows[index].is_active())
        {
            return Err(DropReason::Unexpected);
        }
        self.plain.spent_cookies.insert(arrival.now, frame_id);
        let quota = self.plain.localize_quota(offer, &outer_tuple);
        if let Some(reason) = (self.quotas.check_quota(arrival.now, quota, true))
            .or_else(|| self.check_offered_listener(arrival, local_address, offer))
        {
            self.push_handover(
                arrival.sender,
                outer_tuple,
                &syn,
                cookie,
                (reason, offer.attempt),
            );
            return Ok(());
        }
        if self.plain.thresholds.reserve(arrival.now, offer.threshold) {
            self.announce_offers(arrival.now);
        }
        let syn_ack = CookieJar::build_syn_ack(cookie, &syn, self.get_segment_limit(&outer_tuple));
        let final_ack =
            PacketBuilder::for_plain_header(packet.tuple, &build_final_ack(&syn, cookie)).to_vec();
        let segment = PlainSegment {
            header: syn,
            ..PlainSegment::parse(&final_ack)?
        };
        self.accept_plain_flow(arrival, offer, segment, Some(syn_ack), deliver)
    }
}

/// The client's answer to `cookie`. `syn` has that segment's window and timestamp.
fn build_final_ack(syn: &SegmentHeader, cookie: u32) -> SegmentHeader {
    SegmentHeader {
        sequence: syn.sequence + 1,
        acknowledgment: SequenceNumber(cookie) + 1,
        flags: TcpFlags::ACK,
        window: syn.window,
        timestamps: (syn.timestamps).map(|own| Timestamps {
            echo: cookie,
            ..own
        }),
        ..SegmentHeader::default()
    }
}
