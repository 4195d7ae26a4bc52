//! Received datagrams: authentication, dispatch, segments and resets.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    Datagram, DenyReason, EndpointId, Frame, Instant, NatMark, Origin, Packet, ResetCause,
    SegmentHeader, SessionId, SessionOption, TcpFlags,
};
use rand::Rng;

use super::{Agent, Arrival, Delivery};
use crate::cluster::DropReason;
use crate::cluster::discovery::{GatewayKey, ListPage};
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::link::Target;
use crate::flow::{Phase, ReturnPath};
use crate::{Ending, FlowError};

/// A lower bound on a full segment's payload: the minimum MSS minus the longest TCP options.
const MIN_FULL_SEGMENT_LENGTH: usize = 1000;

/// An inner packet whose checksums and options are valid.
pub(super) struct Segment<'a> {
    pub packet: Packet<'a>,
    pub session: SessionOption,
    pub header: SegmentHeader,
}

impl<'a> Segment<'a> {
    /// Parses `bytes`, whose SYN bit must equal `is_syn`.
    #[inline]
    pub fn parse(bytes: &'a [u8], is_syn: bool) -> Result<Self, DropReason> {
        let packet = Packet::parse(bytes)?;
        packet.verify_checksums()?;
        if packet.get_flags().contains(TcpFlags::SYN) != is_syn {
            return Err(DropReason::Malformed);
        }
        Ok(Self {
            packet,
            session: packet.get_session_option()?,
            header: packet.parse_header()?,
        })
    }
}

/// Receives the segments for the transport.
pub(super) type Deliver<'d> = dyn FnMut(Delivery<'_>) + 'd;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    /// The tag is valid, or this is an outside endpoint and expects none.
    Full,
    /// The tag is valid, but the gateway addresses another incarnation of this identity.
    OtherIncarnation,
    None,
}

impl Agent {
    /// Handles one UDP payload, and passes the segments in it to `deliver`.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        bytes: &[u8],
        deliver: &mut dyn FnMut(Delivery<'_>),
    ) {
        let Ok(datagram) = Datagram::parse(bytes) else {
            return self.count_drop(DropReason::Malformed);
        };
        let mut arrival = Arrival {
            now,
            sender: Target {
                address: source,
                lane: datagram.header.lane,
            },
            key: GatewayKey::from_address(source),
            header: datagram.header,
            is_failing_open: false,
        };
        if let Some(registration) = &mut self.cluster.registration {
            registration.record_datagram(now, arrival.key);
        }
        self.cluster.link.unanswered_flush_count = 0;
        let trust = self.authenticate_datagram(&datagram);
        for frame in datagram.iter_frames() {
            let is_marker = matches!(frame, Ok(Frame::FailOpen {})) && trust == Trust::Full;
            let result = match frame {
                Ok(frame) if trust == Trust::Full || !frame.requires_authentication() => {
                    self.handle_frame(&arrival, frame, deliver)
                }
                Ok(frame) if trust == Trust::OtherIncarnation => {
                    self.cluster.handle_stale_frame(&arrival, &frame)
                }
                Ok(_) => Err(DropReason::Unauthenticated),
                Err(error) => Err(error.into()),
            };
            if let Err(reason) = result {
                self.count_drop(reason);
            }
            arrival.is_failing_open = is_marker;
        }
    }

    fn count_drop(&mut self, reason: DropReason) {
        *match reason {
            DropReason::Malformed => &mut self.counters.malformed_count,
            DropReason::Unauthenticated => &mut self.counters.unauthenticated_count,
            DropReason::Unexpected => &mut self.counters.unexpected_count,
        } += 1;
    }

    fn authenticate_datagram(&self, datagram: &Datagram<'_>) -> Trust {
        let Some(credential) = &self.config.credential else {
            return Trust::Full;
        };
        match datagram.trailer {
            Some(trailer) if credential.gateway_key.verify(datagram) => {
                if trailer.incarnation == self.incarnation {
                    Trust::Full
                } else {
                    Trust::OtherIncarnation
                }
            }
            _ => Trust::None,
        }
    }

    fn handle_frame(
        &mut self,
        arrival: &Arrival,
        frame: Frame<'_>,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        match frame {
            Frame::HeartbeatAck { body } => self.handle_heartbeat_ack(arrival, body),
            // A fenced process must not deny the sessions of its successor.
            _ if self.cluster.is_silenced() => Err(DropReason::Unexpected),
            Frame::Packet { packet } => self.handle_packet(arrival, packet, deliver),
            Frame::Plain { token, packet } => {
                self.handle_plain_packet(arrival, token, packet, deliver)
            }
            Frame::PlainSyn { offer, packet } => {
                self.handle_plain_syn(arrival, offer, packet, deliver)
            }
            Frame::CookieSyn {
                offer,
                cookie,
                packet,
            } if self.endpoint_id.is_inside() => {
                self.handle_cookie_syn(arrival, (offer, cookie), packet, deliver)
            }
            Frame::PlainQuery { lookup_id, segment } if self.endpoint_id.is_inside() => {
                self.handle_plain_query(arrival, lookup_id, &segment, deliver);
                Ok(())
            }
            Frame::PlainError { error } => self.handle_icmp_error(arrival.now, &error),
            Frame::PlainGrant {
                nonce,
                public_ip,
                port_range,
            } => self.handle_plain_grant(arrival.now, nonce, public_ip, port_range),
            Frame::Part { .. }
            | Frame::DatagramForward { .. }
            | Frame::DatagramDirect { .. }
            | Frame::DatagramHeld { .. }
            | Frame::DatagramIdentified { .. }
            | Frame::ConnectionQuery { .. }
            | Frame::ConnectionVerdict { .. }
            | Frame::DatagramQuery { .. }
            | Frame::DatagramOpen { .. }
            | Frame::DatagramYield { .. }
            | Frame::MappingAnswer { .. }
            | Frame::MappingRevoked { .. } => self.handle_datagram_frame(arrival, &frame),
            Frame::FailOpen {} => Ok(()),
            Frame::Syn { .. } => self.handle_syn(arrival, &frame, deliver),
            Frame::Accept {
                nonce,
                address_hash,
                backup,
                packet,
            } => self.handle_accept(arrival, (nonce, address_hash), backup, packet, deliver),
            Frame::Refuse { nonce, reason } => {
                let index = self.find_opening_flow(nonce)?;
                self.fail_flow(index, FlowError::Refused(reason));
                Ok(())
            }
            Frame::Cookie { nonce, cookie } => self.handle_cookie(arrival, nonce, cookie),
            Frame::Query { session_id } => self.handle_query(arrival, session_id),
            Frame::Repair { backup, evidence } => self.handle_repair(arrival, backup, evidence),
            Frame::PortChange { sequence, backup } if self.endpoint_id.is_inside() => {
                self.handle_port_change(arrival, pumice_wire::SequenceNumber(sequence), backup)
            }
            Frame::ConfigOffer { .. }
            | Frame::ConfigRequest { .. }
            | Frame::ConfigPage { .. }
            | Frame::CurrentRoute { .. }
                if self.endpoint_id.is_inside() =>
            {
                self.handle_config_frame(arrival.now, &frame)
            }
            Frame::FlowRequest { .. } | Frame::FlowClose { .. } if self.endpoint_id.is_inside() => {
                self.handle_flow_request(arrival.now, &frame)
            }
            Frame::ServiceRequest { gateway, sequence } => {
                (self.cluster).handle_service_request(arrival.now, gateway, sequence)
            }
            Frame::AddressChallenge {
                session_id,
                segment_counter,
                record_counter,
                cookie,
                needs_signature,
            } => self.handle_address_challenge(
                arrival,
                session_id,
                [segment_counter, record_counter],
                (cookie, needs_signature.0),
            ),
            Frame::AddressProof {
                claim,
                tag,
                address,
                signature,
                ..
            } => self.echo_address_proof(arrival, (claim, tag, signature), address),
            Frame::Binding {
                session_id,
                binding,
            } if self.endpoint_id.is_inside() => {
                self.device_bindings.announced = Some((session_id, binding));
                Ok(())
            }
            Frame::NatKeepalive {
                address_hash,
                lapse_counter,
                holder_ids,
            } => self.cluster.handle_nat_keepalive(
                arrival,
                address_hash,
                lapse_counter,
                holder_ids,
                self.flows.active_count > 0,
                &mut self.rng,
            ),
            Frame::ListWatch { token, .. } => {
                self.cluster
                    .handle_list_watch(arrival, token, &mut self.rng)
            }
            Frame::Reset { session_id, cause } => {
                self.handle_reset(arrival.now, session_id, cause, deliver)
            }
            Frame::Unreachable { session_id } => {
                self.handle_unreachable(arrival, session_id)?;
                self.probe_after_unreachable(arrival.now, session_id);
                Ok(())
            }
            Frame::Redirect {
                session_id,
                gateway,
            } => self.handle_redirect(arrival, session_id, gateway),
            Frame::Queued {
                session_id,
                wait_millis,
            } => self.handle_queued(
                arrival,
                session_id,
                Duration::from_millis(wait_millis.into()),
            ),
            Frame::ProbeReply {
                token,
                list_version,
            } => self.handle_probe_reply(arrival, token, list_version),
            Frame::List {
                token,
                list_version,
                total_count,
                offset,
                entries,
            } => {
                let page = ListPage {
                    version: list_version,
                    total_count,
                    offset,
                    entries,
                };
                self.handle_list_page(arrival, token, page)
            }
            _ => Err(DropReason::Unexpected),
        }
    }

    /// The flow of `segment`. Both its session id and its tuple must match.
    #[inline]
    pub(super) fn find_segment_flow(&self, segment: &Segment<'_>) -> Option<u32> {
        let index = self.flows.find_by_session(segment.session.session_id)?;
        let flow = &self.flows[index];
        (flow.tuple == segment.packet.tuple.reverse() && flow.has_session).then_some(index)
    }

    #[inline]
    fn handle_packet(
        &mut self,
        arrival: &Arrival,
        bytes: &[u8],
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let segment = Segment::parse(bytes, false)?;
        self.counters.segment_count += 1;
        let Some(index) = self.find_segment_flow(&segment) else {
            return self.deny_segment(arrival, &segment, false);
        };
        let flow = &mut self.flows[index];
        match flow.phase {
            Phase::Ended {
                ending: Ending::Aborted,
                ..
            } => return self.deny_segment(arrival, &segment, true),
            Phase::Accepting { .. } if flow.sequences.is_fully_acknowledged_by(&segment.header) => {
                self.set_phase(index, Phase::Established);
            }
            Phase::Ended { .. } => {
                self.deliver_segment(arrival, index, &segment, None, deliver);
                self.handle_late_segment(arrival.now, index, &segment.header);
                return Ok(());
            }
            _ => {}
        }
        self.deliver_segment(arrival, index, &segment, None, deliver);
        Ok(())
    }

    /// Passes a segment of the flow at `index` on. `origin` is `Some` for the SYN that created it.
    #[inline]
    pub(super) fn deliver_segment(
        &mut self,
        arrival: &Arrival,
        index: u32,
        segment: &Segment<'_>,
        origin: Option<Option<&Origin>>,
        deliver: &mut Deliver<'_>,
    ) {
        if self.flows[index].sequences.has_port_proof() {
            self.adopt_address_counter(arrival, index, segment.packet.as_bytes());
        }
        let flow = &mut self.flows[index];
        let payload = segment.packet.payload;
        let is_reset = segment.header.flags.contains(TcpFlags::RST);
        self.usage_meter
            .record_received(index, payload.len(), is_reset);
        let counts = self.statistics.get_service_mut(flow.get_service_address());
        counts.received_bytes += payload.len() as u64;
        if let Some(sampler) = counts
            .response_sampler
            .as_mut()
            .filter(|_| !payload.is_empty())
        {
            sampler.handle_received_payload(arrival.now, index, flow.session_id);
        }
        counts.received_reset_count += u64::from(is_reset);
        if !flow.is_opener || self.endpoint_id.is_inside() {
            let mark = NatMark::read_from_packet(
                segment.packet.as_bytes(),
                flow.tuple.source.ip.is_ipv4(),
            );
            flow.return_path = match mark.filter(|_| self.plain.get(index).is_none()) {
                Some(mark) if !flow.is_opener || mark == NatMark::AnycastWithoutNat => {
                    ReturnPath::from_gateway(arrival.key, mark)
                }
                _ => ReturnPath::Fixed,
            };
        }
        let observation = flow.handle_received(arrival.now, &segment.header, payload.len());
        deliver(Delivery {
            flow: flow.get_id(index),
            token: flow.token,
            tuple: segment.packet.tuple,
            header: &segment.header,
            payload,
            is_new: origin.is_some(),
            origin: origin.flatten(),
        });
        if payload.len() >= MIN_FULL_SEGMENT_LENGTH
            && self.cluster.nat_monitor.local_address_hash.is_some()
        {
            self.watch_download(arrival.now, index);
        }
        if let Some(registration) = &mut self.cluster.registration
            && (observation.has_progress || observation.has_content && !observation.is_duplicate)
        {
            registration.record_progress(arrival.now, arrival.key);
        }
        self.follow_arrival(arrival, index, observation);
        self.schedule_flow(index);
    }

    /// Answers a `segment` that no connection takes. `is_own` says that its session is known to have
    /// been this endpoint's.
    pub(super) fn deny_segment(
        &mut self,
        arrival: &Arrival,
        segment: &Segment<'_>,
        is_own: bool,
    ) -> Result<(), DropReason> {
        let SessionOption {
            endpoint_id,
            session_id,
        } = segment.session;
        let is_other_tuple = |index| self.flows[index].is_active();
        // A denial names only the session id, so it could end a live flow that has the same one.
        if segment.header.flags.contains(TcpFlags::RST)
            || self
                .flows
                .find_by_session(session_id)
                .is_some_and(is_other_tuple)
        {
            return Err(DropReason::Unexpected);
        }
        let reason = self.get_deny_reason(session_id);
        if reason == DenyReason::Unknown && !is_own && self.may_be_foreign_session(segment) {
            match self.compute_nonce_tag(segment.packet.tuple.reverse()) {
                Some(nonce_tag) => return self.send_tagged_denial(arrival, segment, nonce_tag),
                None if self.cluster.is_behind_nat() => return Err(DropReason::Unexpected),
                None => {}
            }
        }
        self.deny_session(arrival, session_id, endpoint_id, reason);
        // The peer has missed the last ACK, so the path to this gateway may be broken one way.
        if reason == DenyReason::Closed && self.config.anycast.is_none() {
            let choice = self.rng.random();
            let gateways = &self.cluster.hosts[LOCAL_HOST as usize].gateways;
            let other = gateways.select_any(choice, arrival.key, 0);
            if let Some(sender) =
                (gateways.get_target(other, choice)).filter(|_| other != arrival.key)
            {
                self.deny_session(
                    &Arrival { sender, ..*arrival },
                    session_id,
                    endpoint_id,
                    reason,
                );
            }
        }
        Ok(())
    }

    /// Whether `segment` may be for another device, whose address a NAT or DHCP has given to this one.
    /// A gateway would take this one's `Deny` for that device's, and reset its flow.
    fn may_be_foreign_session(&self, segment: &Segment<'_>) -> bool {
        let session_id = segment.session.session_id;
        !self.endpoint_id.is_inside()
            && !(self.listeners).is_accepting(segment.packet.tuple.destination)
            && self.flows.find_by_session(session_id).is_none()
            && !self.former_sessions.contains(session_id)
    }

    /// Denies the session of `segment` on the condition that a device on this socket has opened it.
    fn send_tagged_denial(
        &mut self,
        arrival: &Arrival,
        segment: &Segment<'_>,
        nonce_tag: u32,
    ) -> Result<(), DropReason> {
        let tuple = segment.packet.tuple.reverse();
        if self.is_tag_in_use(&tuple) {
            return Err(DropReason::Unexpected);
        }
        let frame = Frame::TaggedDeny {
            session_id: segment.session.session_id,
            peer_id: segment.session.endpoint_id,
            nonce_tag,
            is_closed: false,
        };
        self.counters.denial_count += 1;
        self.cluster.link.push_frame(arrival.sender, &frame);
        Ok(())
    }

    pub(super) fn get_deny_reason(&self, session_id: SessionId) -> DenyReason {
        if self.tombstones.contains(session_id) {
            DenyReason::Closed
        } else {
            DenyReason::Unknown
        }
    }

    pub(super) fn deny_session(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
        peer_id: EndpointId,
        reason: DenyReason,
    ) {
        let registration = self.cluster.registration.as_ref();
        if reason == DenyReason::Unknown
            && registration.is_some_and(|state| state.has_incarnation_conflict(arrival.now))
        {
            return;
        }
        self.counters.denial_count += 1;
        self.cluster.link.push_frame(
            arrival.sender,
            &Frame::Deny {
                session_id,
                peer_id,
                reason,
            },
        );
    }

    fn handle_reset(
        &mut self,
        now: Instant,
        session_id: SessionId,
        cause: ResetCause,
        deliver: &mut Deliver<'_>,
    ) -> Result<(), DropReason> {
        let index = self
            .flows
            .find_by_session(session_id)
            .filter(|index| {
                let flow = &self.flows[*index];
                flow.has_session && (flow.is_active() || flow.can_resend())
            })
            .ok_or(DropReason::Unexpected)?;
        let flow = &mut self.flows[index];
        if !flow.is_active() {
            flow.handle_peer_reset(now);
            self.schedule_flow(index);
            return Ok(());
        }
        match flow.sequences.build_last_ack_of_peer() {
            Some(header) if cause == ResetCause::Closed => deliver(Delivery {
                flow: flow.get_id(index),
                token: flow.token,
                tuple: flow.tuple.reverse(),
                header: &header,
                payload: &[],
                is_new: false,
                origin: None,
            }),
            _ => self.fail_flow(index, FlowError::Reset(cause)),
        }
        Ok(())
    }
}
