//! Handshakes with plain TCP peers, as acceptor, and the SYNs of both roles.

mod handover;
mod opening;

use std::time::Duration;

use pumice_wire::{
    Frame, InnerAddress, Instant, Origin, PacketBuilder, PlainOffer, RejectReason, SegmentHeader,
    SegmentSummary, SessionId, TcpFlags, Timestamps, Tuple, get_max_segment_size,
};
use rand::Rng;

use super::input::Deliver;
use super::plain_segments::PlainSegment;
use super::{Agent, Arrival, NoticeKind};
use crate::FlowError;
use crate::cluster::DropReason;
use crate::cluster::link::Target;
use crate::flow::{Flow, Phase};
use crate::plain::{CookieJar, CookieMatch, Handshake, PlainFlow, PlainRecord};

/// A SYN-ACK is resent after 1, 3, 7, 15 and 31 s, as Linux does, and then every 16 s until `user_timeout`.
pub(super) const FIRST_RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_DOUBLING_COUNT: u32 = 4;
/// The final ACK, and a window probe or a FIN. TCP retransmits further ones.
const MAX_EARLY_PACKET_COUNT: usize = 2;

impl Agent {
    pub(super) fn handle_plain_syn(
        &mut self,
        arrival: &Arrival,
        offer: PlainOffer,
        packet: &[u8],
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let syn = PlainSegment::parse(packet)?;
        let outer_tuple = syn.packet.tuple.reverse();
        let local_address = self.find_local_address(&outer_tuple, offer)?;
        if syn.header.flags != TcpFlags::SYN {
            return Err(DropReason::Malformed);
        }
        if let Some((index, flow)) = self.plain.find(&outer_tuple)
            && self.flows[index].is_active()
        {
            // A client that has restarted answers either reply with an RST, and then repeats its SYN.
            let reply = match &flow.handshake {
                Some(handshake) if handshake.syn_ack.is_some() => {
                    // An echo of the first SYN would add the outage to the client's round-trip time.
                    handshake.syn_ack.clone().map(|mut syn_ack| {
                        if let (Some(own), Some(peer)) =
                            (&mut syn_ack.timestamps, syn.header.timestamps)
                        {
                            own.echo = peer.value;
                        }
                        syn_ack
                    })
                }
                Some(handshake) => {
                    let syn = PlainSegment {
                        header: handshake.syn.clone(),
                        ..syn
                    };
                    self.flows[index].resend_timer.restart(arrival.now);
                    self.deliver_plain_segment(arrival, index, syn, None, deliver);
                    return Ok(());
                }
                None if !flow.window.is_known => {
                    // This process does not know the flow's sequence numbers. The transport's reply to an
                    // unacceptable ACK contains them.
                    let header = SegmentHeader {
                        sequence: syn.header.sequence,
                        flags: TcpFlags::ACK,
                        ..SegmentHeader::default()
                    };
                    self.deliver_plain_segment(
                        arrival,
                        index,
                        PlainSegment { header, ..syn },
                        None,
                        deliver,
                    );
                    return Ok(());
                }
                None => flow.build_challenge_ack(),
            };
            self.push_plain_reply(
                arrival.sender,
                outer_tuple,
                &reply.ok_or(DropReason::Unexpected)?,
            );
            return Ok(());
        }
        let quota_reason = self.quotas.check_quota(
            arrival.now,
            self.plain.localize_quota(offer, &outer_tuple),
            false,
        );
        let needs_cookie = quota_reason == Some(RejectReason::CookieRequired);
        if let Some(reason) = quota_reason
            .filter(|_| !needs_cookie)
            .or_else(|| self.check_offered_listener(arrival, local_address, offer))
        {
            let rejection = Frame::PlainReject {
                reason,
                attempt: offer.attempt,
                packet,
            };
            self.cluster.link.push_frame(arrival.sender, &rejection);
            self.counters.rejection_count += 1;
            return Ok(());
        }
        if self.plain.thresholds.reserve(arrival.now, offer.threshold) {
            self.announce_offers(arrival.now);
        }
        // A cookie would establish a connection that the server refuses and another backend could take.
        // A refusal frees its handshake at once.
        let may_refuse = self.plain.refusing_ports.contains(&offer.port);
        let handshake_count = self.plain.handshake_count / if may_refuse { 2 } else { 1 };
        let local_tuple = Tuple {
            source: local_address,
            ..outer_tuple
        };
        // The transport may also refuse a second flow from the address and port of an established one.
        // A cookie's final ACK returns through a gateway, which an emulated peer lacks.
        if (needs_cookie || self.is_cookie_required(handshake_count))
            && !self.config.is_plain_peer
            && !self.has_established_flow(&local_tuple)
        {
            self.reset_schedule.record_cookie(offer.port);
            let limit = self.get_segment_limit(&outer_tuple);
            let syn_ack = self.plain.cookies.issue_cookie(
                arrival.now,
                offer,
                &syn.packet.tuple,
                &syn.header,
                limit,
            );
            self.push_plain_reply(arrival.sender, outer_tuple, &syn_ack);
            return Ok(());
        }
        self.accept_plain_flow(arrival, offer, syn, None, deliver)
    }

    fn has_established_flow(&self, tuple: &Tuple) -> bool {
        let flow = (self.flows.find_by_tuple(tuple)).map(|index| &self.flows[index]);
        flow.is_some_and(|flow| flow.is_active() && !matches!(flow.phase, Phase::Accepting { .. }))
    }

    fn find_local_address(
        &self,
        outer_tuple: &Tuple,
        offer: PlainOffer,
    ) -> Result<InnerAddress, DropReason> {
        let credential = self.config.credential.as_ref();
        let ip = credential
            .and_then(|credential| credential.claims.get_address_for(outer_tuple.source.ip));
        let ip = ip.or(self.config.is_plain_peer.then_some(outer_tuple.source.ip));
        Ok(InnerAddress {
            ip: ip.ok_or(DropReason::Unexpected)?,
            port: offer.port,
        })
    }

    fn get_segment_limit(&self, tuple: &Tuple) -> u16 {
        get_max_segment_size(self.config.path_mtu, tuple.source.ip.is_ipv4())
    }

    /// Ends the linger of the ended flow that has `outer_tuple`, if there is one.
    fn free_outer_tuple(&mut self, outer_tuple: &Tuple) {
        if let Some((index, _)) = self.plain.find(outer_tuple) {
            self.end_linger(index);
        }
    }

    /// Frees the tuples of the ended flow at `index`, and has the transport remove it.
    fn end_linger(&mut self, index: u32) {
        self.expire_flow(index);
        self.notify(index, NoticeKind::Expired);
    }

    pub(super) fn open_plain_flow(&mut self, index: u32, outer_tuple: Tuple) {
        self.free_outer_tuple(&outer_tuple);
        self.plain.insert(
            index,
            PlainFlow::new(PlainRecord {
                outer_tuple,
                threshold: None,
                splice: None,
            }),
        );
    }

    /// Creates the flow of `syn`. With `cookie_syn_ack`, `syn.packet` is the one that echoed the cookie.
    fn accept_plain_flow(
        &mut self,
        arrival: &Arrival,
        offer: PlainOffer,
        syn: PlainSegment<'_>,
        cookie_syn_ack: Option<SegmentHeader>,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let outer_tuple = syn.packet.tuple.reverse();
        self.free_outer_tuple(&outer_tuple);
        let (source, client) = (
            self.find_local_address(&outer_tuple, offer)?,
            outer_tuple.destination,
        );
        let make_tuple = |port| Tuple {
            source,
            destination: InnerAddress { port, ..client },
        };
        let port = match self.flows.find_by_tuple(&make_tuple(client.port)) {
            None => client.port,
            Some(index) if !self.flows[index].is_active() => {
                self.end_linger(index);
                client.port
            }
            // The client uses its port for two addresses of the service. Another port tells the flows apart,
            // and a transport that would show it to the server rejects the flow.
            Some(_) => self
                .flows
                .find_free_port(&mut self.rng, 1..=u16::MAX, None, make_tuple)
                .ok_or(DropReason::Unexpected)?,
        };
        let phase = Phase::Accepting {
            is_validated: cookie_syn_ack.is_some(),
            attempt: offer.attempt,
            reply_target: None,
        };
        let mut flow = Flow::new(
            arrival.now,
            phase,
            make_tuple(port),
            SessionId(self.rng.random()),
        );
        flow.flow_key = self.rng.random();
        flow.sequences.set_last_acknowledgment(syn.header.sequence);
        let id = self.insert_flow(arrival.now, flow);
        self.quotas.add_flow(
            arrival.now,
            id.index,
            self.plain.localize_quota(offer, &outer_tuple),
            cookie_syn_ack.is_some(),
        );
        let mut plain = PlainFlow::new(PlainRecord {
            outer_tuple,
            threshold: Some(offer.threshold),
            splice: None,
        });
        plain.handshake = Some(Box::new(Handshake {
            syn: syn.header.clone(),
            early_packets: cookie_syn_ack
                .is_some()
                .then(|| vec![syn.packet.as_bytes().into()]),
            syn_ack: cookie_syn_ack,
            resend_count: 0,
        }));
        self.plain.insert(id.index, plain);
        self.plain
            .schedule_resend(arrival.now + FIRST_RESEND_INTERVAL, id);
        self.store_plain_record(id.index);
        let origin = Origin {
            client,
            service: outer_tuple.source,
            underlay: client.into(),
        };
        self.deliver_plain_segment(arrival, id.index, syn, Some(&origin), deliver);
        Ok(())
    }

    /// What `segment` proves, if it has this backend's cookie or that of a flow that was handed over.
    pub(super) fn check_cookie(
        &self,
        now: Instant,
        segment: &SegmentSummary,
    ) -> Option<CookieMatch> {
        (self.check_own_cookie(now, segment)).or_else(|| {
            self.has_pending_cookie(segment)
                .then_some(CookieMatch::Later)
        })
    }

    /// A cookie is accepted once, so that a replayed request is not delivered twice.
    fn check_own_cookie(&self, now: Instant, segment: &SegmentSummary) -> Option<CookieMatch> {
        let cookie_match = self.plain.cookies.check_cookie(
            now,
            segment,
            self.get_segment_limit(&segment.tuple),
        )?;
        let id = self
            .plain
            .compute_tombstone_id(&segment.tuple, segment.acknowledgment?);
        (!self.plain.spent_cookies.contains(id)).then_some(cookie_match)
    }

    pub(super) fn handle_cookie_segment(
        &mut self,
        arrival: &Arrival,
        cookie_match: CookieMatch,
        segment: PlainSegment<'_>,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let outer_tuple = segment.packet.tuple.reverse();
        // A late copy of the SYN may have started a second handshake, which the client has not taken.
        if let (Some((index, flow)), CookieMatch::First(..)) =
            (self.plain.find(&outer_tuple), &cookie_match)
            && flow
                .handshake
                .as_ref()
                .is_some_and(|handshake| handshake.early_packets.is_none())
            && flow.record.splice.is_none()
        {
            self.fail_flow(index, FlowError::ResetByPeer);
        }
        if let Some((index, _)) = self.plain.find(&outer_tuple)
            && self.flows[index].is_active()
        {
            let handshake = self
                .plain
                .get_mut(index)
                .and_then(|flow| flow.handshake.as_deref_mut());
            let Some(Handshake {
                syn,
                early_packets: Some(packets),
                ..
            }) = handshake
            else {
                return Err(DropReason::Unexpected);
            };
            if packets.len() < MAX_EARLY_PACKET_COUNT {
                packets.push(segment.packet.as_bytes().into());
            }
            // A transport with a full accept queue has dropped the SYN.
            let syn = PlainSegment {
                header: syn.clone(),
                ..segment
            };
            self.flows[index].resend_timer.restart(arrival.now);
            self.deliver_plain_segment(arrival, index, syn, None, deliver);
            // A handover is not repeated. Another gateway may have died, or may know an earlier holder.
            if let Phase::Accepting { reply_target, .. } = &mut self.flows[index].phase {
                *reply_target = Some(Box::new(arrival.sender));
            }
            return Ok(());
        }
        let CookieMatch::First(offer, mut syn) = cookie_match else {
            return Err(DropReason::Unexpected);
        };
        if self.flows.count_limited_flows(arrival.now) >= self.config.max_flow_count
            || self.plain.spent_cookies.is_full()
        {
            return Err(DropReason::Unexpected);
        }
        if self.reset_schedule.covers_cookies(offer.port)
            || (self.listeners).has_other_service(offer.port, offer.threshold.service_id)
            || self
                .quotas
                .check_quota(
                    arrival.now,
                    self.plain.localize_quota(offer, &outer_tuple),
                    true,
                )
                .is_some()
        {
            let reset = segment
                .header
                .build_reset_reply()
                .ok_or(DropReason::Unexpected)?;
            self.push_plain_reply(arrival.sender, outer_tuple, &reset);
            return Ok(());
        }
        syn.timestamps = segment
            .header
            .timestamps
            .map(|peer| Timestamps { echo: 0, ..peer });
        let cookie = segment.header.acknowledgment - 1;
        let syn_ack =
            CookieJar::build_syn_ack(cookie.0, &syn, self.get_segment_limit(&outer_tuple));
        self.accept_plain_flow(
            arrival,
            offer,
            PlainSegment {
                header: syn,
                ..segment
            },
            Some(syn_ack),
            deliver,
        )
    }

    /// Like [`Self::check_listener`], for a plain client's `offer`. Its port may be from an outdated heartbeat, so the
    /// client repeats its SYN if no other backend takes it.
    fn check_offered_listener(
        &self,
        arrival: &Arrival,
        address: InnerAddress,
        offer: PlainOffer,
    ) -> Option<RejectReason> {
        match (self.listeners).has_other_service(offer.port, offer.threshold.service_id) {
            true => Some(RejectReason::Overloaded),
            false => self.check_listener(arrival, address),
        }
    }

    /// Sends the transport's SYN or SYN-ACK of the plain flow at `index`.
    pub(super) fn push_plain_syn(
        &mut self,
        now: Instant,
        index: u32,
        target: Target,
        header: &SegmentHeader,
    ) {
        if header.flags.contains(TcpFlags::ACK) {
            (self.plain.refusing_ports).remove(&self.flows[index].tuple.source.port);
        }
        let Some(flow) = self.plain.get_mut(index) else {
            return;
        };
        let Some(handshake) = &mut flow.handshake else {
            // A server can answer one copy of a SYN with a cookie and another without, and then takes
            // neither final ACK. So the first copy has TCP's initial timeout (RFC 6298, 2.1).
            if !flow.window.is_known {
                flow.splice_syn(header);
                (self.flows[index].resend_timer).set_deadline(now + FIRST_RESEND_INTERVAL);
            }
            return self.push_plain_segment(now, index, target, header, [&[], &[]]);
        };
        let syn_ack = handshake
            .syn_ack
            .get_or_insert_with(|| header.clone())
            .clone();
        let Some(early_packets) = handshake.early_packets.take() else {
            return self.push_plain_segment(now, index, target, header, [&[], &[]]);
        };
        flow.splice_handshakes(&syn_ack, header);
        let tuple = flow.record.outer_tuple.reverse();
        let id = (self.plain).compute_tombstone_id(&tuple, (syn_ack.sequence + 1).0);
        self.plain.spent_cookies.insert(now, id);
        self.store_plain_record(index);
        self.notify(index, NoticeKind::BackupReplaced);
        // The transport takes segments only from a datagram, so these go round through the gateway.
        let token = self.plain.token.unwrap_or_default();
        for packet in &early_packets {
            self.cluster
                .link
                .push_frame(target, &Frame::PlainReturn { token, packet });
        }
        let window_update = SegmentHeader {
            sequence: header.sequence + 1,
            acknowledgment: header.acknowledgment,
            flags: TcpFlags::ACK,
            window: (header.window).unbounded_shr(header.window_scale.unwrap_or(0).into()),
            timestamps: header.timestamps,
            ..SegmentHeader::default()
        };
        self.push_plain_segment(now, index, target, &window_update, [&[], &[]]);
    }

    /// Sends the `syn` that the transport has refused on to another backend. An established
    /// client that was not handed over can only be reset, or retransmit until there is room.
    pub(super) fn reject_plain_flow(
        &mut self,
        index: u32,
        target: Target,
        reason: RejectReason,
        attempt: u8,
    ) {
        if reason == RejectReason::NotListening {
            (self.plain.refusing_ports).insert(self.flows[index].tuple.source.port);
        }
        let Some(PlainFlow {
            record,
            handshake: Some(handshake),
            ..
        }) = self.plain.get(index)
        else {
            return;
        };
        match &handshake.syn_ack {
            None => {
                let packet =
                    &PacketBuilder::for_plain_header(record.outer_tuple.reverse(), &handshake.syn)
                        .to_vec();
                self.cluster.link.push_frame(
                    target,
                    &Frame::PlainReject {
                        reason,
                        attempt,
                        packet,
                    },
                );
            }
            Some(syn_ack) if reason == RejectReason::NotListening => {
                let reset = SegmentHeader {
                    sequence: syn_ack.sequence + 1,
                    flags: TcpFlags::RST,
                    ..SegmentHeader::default()
                };
                self.push_plain_reply(target, record.outer_tuple, &reset);
            }
            Some(_) => {}
        }
    }

    pub(super) fn resend_plain_syn_acks(&mut self, now: Instant) {
        while let Some(id) = self.plain.poll_resend(now) {
            if self.flows.get_by_id(id).is_some_and(Flow::is_active)
                && let Some(PlainFlow {
                    record,
                    handshake: Some(handshake),
                    ..
                }) = self.plain.count_resend(id.index)
            {
                let (outer_tuple, syn_ack, count) = (
                    record.outer_tuple,
                    handshake.syn_ack.clone(),
                    handshake.resend_count,
                );
                // An established client that waits for a greeting sends nothing unprompted.
                let wait_start = self.flows[id.index].resend_timer.wait_start;
                if !handshake.is_overdue() || now < wait_start + self.config.user_timeout {
                    let interval = FIRST_RESEND_INTERVAL * (1 << count.min(MAX_DOUBLING_COUNT));
                    self.plain.schedule_resend(now + interval, id);
                }
                // The gateway that delivered the SYN may have died with the final ACK.
                if let Phase::Accepting { reply_target, .. } = &mut self.flows[id.index].phase {
                    *reply_target = None;
                }
                self.move_flow(id.index);
                if let (Some(syn_ack), Some(target)) =
                    (syn_ack, self.route_segment(now, id.index, false))
                {
                    self.push_plain_reply(target, outer_tuple, &syn_ack);
                }
            } else {
                self.resend_final_ack(now, id);
                self.handle_replay_deadline(now, id);
            }
        }
    }
}
