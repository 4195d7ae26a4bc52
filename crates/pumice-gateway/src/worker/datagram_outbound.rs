//! Handles the frames of inside endpoints about UDP and ping: grants public ports, and sends packets on.

use pumice_wire::codec::encode;
use pumice_wire::{
    DatagramFlags, DatagramHeader, DatagramPacket, FlowKey, Frame, LinkToken, PacketInfo,
    PacketKind, PortGrant, Protocol, RefuseReason, is_routable,
};

use super::Turn;
use super::datagram_inbound::LOG_INTERVAL;
use super::input::{Input, Sender};
use super::placement::Failure;
use crate::datagram::PacketOrigin;
use crate::directory::Endpoint;
use crate::limits::Client;
use crate::record::Side;
use crate::recovery::Source;
use crate::{DropReason, Event, FlowEventKind, FlowLogMode, Limits, PortBlock};

/// A host drops its cached grants earlier when it learns of another configuration.
const GRANT_CACHE_SECONDS: u16 = 60;
/// The ports of a host's own inner address, from which it reaches the cluster's addresses.
const INTERNAL_PORTS: std::ops::RangeInclusive<u16> = 1024..=u16::MAX;

impl<'a> Turn<'a> {
    /// Handles a frame about UDP or ping, or a part of one.
    pub(super) fn handle_datagram_frame(
        &mut self,
        input: &mut Input<'a>,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        match (frame, input.sender) {
            _ if self.state.config.holder_timeout.is_none() => Err(DropReason::UnexpectedFrame),
            (
                &Frame::DatagramForward {
                    token,
                    info,
                    packet,
                },
                _,
            ) => self.forward_inside_packet(input, token, info, packet),
            (
                &Frame::DatagramHeld {
                    token,
                    return_count,
                    info,
                    packet,
                    ..
                }
                | &Frame::DatagramIdentified {
                    token,
                    return_count,
                    info,
                    packet,
                    ..
                },
                _,
            ) => self.handle_datagram_return(input, token, (return_count, info), packet),
            (
                &Frame::DatagramAnswer {
                    lookup_id,
                    tuple,
                    state,
                    reservation,
                },
                Sender::Inside(backend),
            ) => {
                self.handle_flow_answer(backend.get_id(), (lookup_id, tuple), state, reservation);
                Ok(())
            }
            (&Frame::DatagramRecheck { tuple, offer }, Sender::Inside(backend)) => {
                self.handle_recheck(backend, tuple, offer)
            }
            (
                &Frame::ConnectionRecheck {
                    tuple,
                    service_id,
                    id,
                    age_micros,
                },
                Sender::Inside(backend),
            ) => self.handle_connection_recheck(backend, tuple, (service_id, id), age_micros),
            (&Frame::MappingRequest { flow }, Sender::Inside(host)) => {
                self.answer_request(host, flow)
            }
            (
                &Frame::DatagramRelay {
                    inside_ip,
                    info,
                    packet,
                },
                Sender::Gateway,
            ) => {
                let origin = PacketOrigin {
                    inside_ip,
                    info,
                    is_relayed: true,
                    return_count: 0,
                };
                self.handle_relayed_packet(packet, origin)
            }
            (&Frame::Part { header, bytes }, Sender::Inside(_) | Sender::Gateway)
                if header.frame_type != frame.get_type() =>
            {
                let parts = &mut self.state.datagrams.parts;
                match parts.insert_part(self.now, input.source.address, header, bytes) {
                    Some(body) => {
                        self.handle_datagram_frame(input, &Frame::parse(header.frame_type, &body)?)
                    }
                    None => Ok(()),
                }
            }
            (_, Sender::Anonymous | Sender::Unverified) => Err(DropReason::Unauthenticated),
            _ => Err(DropReason::UnexpectedFrame),
        }
    }

    /// A gateway that cannot decide stays silent, and the host asks another.
    fn answer_request(&mut self, host: &'a Endpoint, flow: FlowKey) -> Result<(), DropReason> {
        if self.state.flow_events.mode == FlowLogMode::Blocked {
            return Err(DropReason::FlowLogBlocked);
        } else if !host.is_leased(self.now) || !self.snapshot.has_current_config(self.now) {
            return Err(DropReason::ReceiverUnreachable);
        }
        let policy = &self.snapshot.policy;
        let client = Client::new(host.get_locator(), flow.tuple.source.ip);
        let result = self.find_mapping_block(host, &flow).and_then(|block| {
            (policy.datagrams.is_internal(&flow)
                || policy.outbound_limiter.try_admit(self.now, client))
            .then_some(block)
            .ok_or(Failure::Refused(RefuseReason::LimitReached))
        });
        match result {
            Ok(_) => {
                self.count_event(Event::MappingGranted);
                // A flow to a service is traced when its backend is picked.
                if !policy.datagrams.is_internal(&flow) {
                    self.trace_grant(flow.protocol, flow.tuple);
                }
            }
            Err(Failure::Unreachable) => return Err(DropReason::ReceiverUnreachable),
            Err(Failure::Refused(reason)) => {
                self.state.counters.count_refusal(reason);
                self.report_refusal(crate::get_refusal_label(reason), flow, None);
            }
        }
        // A rate counts the requests, so under one each flow must make its own.
        let is_cached = policy.settings.outbound_limits == Limits::default();
        let grant = result.ok().map(|block| PortGrant {
            public_ip: block.ip,
            port_range: block.ports.into_inner(),
            generation: policy.datagrams.generation,
            cache_seconds: if is_cached { GRANT_CACHE_SECONDS } else { 0 },
        });
        self.send_frame(
            &self.get_inside_route(host),
            &Frame::MappingAnswer { flow, grant },
        );
        Ok(())
    }

    /// The ports from which `host` may send the new `flow`, whose source is its inner address.
    pub(super) fn find_mapping_block(
        &self,
        host: &Endpoint,
        flow: &FlowKey,
    ) -> Result<PortBlock, Failure> {
        let (policy, ip) = (&self.snapshot.policy, flow.tuple.source.ip);
        let claims = &host.credential.claims;
        if claims.get_address_for(flow.tuple.destination.ip) != Some(ip) || flow.protocol.is_tcp() {
            Err(Failure::Refused(RefuseReason::Forbidden))
        } else if policy.datagrams.is_internal(flow) {
            let ports = INTERNAL_PORTS;
            Ok(PortBlock { ip, ports })
        } else {
            self.find_egress_block(flow.protocol, &flow.tuple)?
                .ok_or(Failure::Refused(RefuseReason::NoRoute))
        }
    }

    fn forward_inside_packet(
        &mut self,
        input: &mut Input<'a>,
        token: LinkToken,
        mut info: PacketInfo,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let endpoint = self.find_token_sender(input, token)?;
        let packet = DatagramPacket::parse(bytes)?;
        let Some(side) = self.authorize_packet(endpoint, &packet) else {
            if self.snapshot.has_current_config(self.now) {
                let frame = Frame::MappingRevoked {
                    flow: packet.flow,
                    generation: self.snapshot.policy.datagrams.generation,
                };
                self.send_frame(&self.get_inside_route(endpoint), &frame);
            }
            return Err(DropReason::ForbiddenSource);
        };
        self.record_datagram_grant(endpoint, &packet.flow.reverse());
        let log_mode = self.state.flow_events.mode;
        if packet.kind != PacketKind::Error
            && log_mode != FlowLogMode::Disabled
            && self.log_datagram_flow(endpoint, side, packet.flow)
            && log_mode == FlowLogMode::Blocked
            && self.relay_unlogged_packet(input, token, info, bytes)
        {
            return Ok(());
        }
        let inside_ip = endpoint.credential.claims.get_address_for(packet.ip.source);
        if side == Side::Opener {
            info.is_internal = inside_ip == Some(packet.ip.source)
                && self.snapshot.policy.datagrams.is_internal(&packet.flow);
        }
        let origin = PacketOrigin {
            inside_ip,
            info,
            ..PacketOrigin::default()
        };
        self.route_outward(&packet, origin)
    }

    /// The side of its flow on which `endpoint` may send `packet`.
    fn authorize_packet(&self, endpoint: &Endpoint, packet: &DatagramPacket<'_>) -> Option<Side> {
        let (policy, claims) = (&self.snapshot.policy, &endpoint.credential.claims);
        let (flow, source_ip) = (&packet.flow, packet.flow.tuple.source.ip);
        if packet.ip.source != source_ip
            || !is_routable(packet.ip.destination)
            || flow.protocol == Protocol::Icmp && packet.kind != PacketKind::EchoRequest
        {
            return None;
        } else if let Some(service) = policy.datagrams.find_service(&flow.reverse()) {
            return (claims.allows_service(service.common.service_id)).then_some(Side::Acceptor);
        }
        let inner_ip = claims.get_address_for(source_ip)?;
        let is_allowed = source_ip == inner_ip && policy.datagrams.is_internal(flow)
            || policy.iter_mapping_owners(flow).any(|ip| ip == inner_ip);
        is_allowed.then_some(Side::Opener)
    }

    /// Sends an authorized packet to its peer. One for the cluster or an inside client stays inside (RFC 4787, REQ-9).
    pub(super) fn route_outward(
        &mut self,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
    ) -> Result<(), DropReason> {
        let snapshot = self.snapshot;
        if origin.info.is_internal || self.has_inside_receiver(&packet.flow) {
            return self.route_inward(packet, origin);
        }
        let state = &mut *self.state;
        let mut identification = 0;
        if origin.info.fragment_length > 0 {
            let counter = &mut state.datagrams.fragment_counter;
            *counter = counter.wrapping_add(1);
            identification = snapshot
                .policy
                .cookie_hasher
                .hash(&(*b"fragment", *counter)) as u32;
        }
        (packet.ip).split_packet(origin.info.fragment_length, identification, |bytes| {
            state.plain.push_packet(bytes);
        });
        self.count_event(Event::ConnectionlessForwarded);
        Ok(())
    }

    /// Lets a peer log and forward a packet, since the record that this gateway keeps may never be written. Returns
    /// whether there is such a peer.
    #[cold]
    fn relay_unlogged_packet(
        &mut self,
        input: &Input<'a>,
        token: LinkToken,
        info: PacketInfo,
        packet: &[u8],
    ) -> bool {
        // A host does not repeat a datagram at another gateway, so it cannot choose one that logs.
        let source = Source {
            is_relayable: !input.source.is_relayed,
            ..input.source
        };
        let header = DatagramHeader {
            flags: DatagramFlags::PRIORITY,
            lane: source.lane,
            token: input.token,
            ..DatagramHeader::default()
        };
        let frame = Frame::DatagramForward {
            token,
            info,
            packet,
        };
        // The datagram's other frames must not be handled twice.
        let mut body = vec![0; frame.get_body_length()];
        frame.write_body(&mut body);
        u16::try_from(body.len()).is_ok_and(|length| {
            let frame_header = encode(&(frame.get_type(), length));
            self.relay_datagram(
                &source,
                &[&header.to_bytes()[..], &frame_header, &body].concat(),
            )
        })
    }

    /// Returns whether the flow's record was due.
    fn log_datagram_flow(&mut self, endpoint: &Endpoint, side: Side, flow: FlowKey) -> bool {
        let (logged_flows, key) = (
            &mut self.state.datagrams.logged_flows,
            (flow, endpoint.get_id()),
        );
        let logged_until = logged_flows.get(self.now, &key).copied();
        let end = logged_until.unwrap_or(self.now + LOG_INTERVAL);
        if logged_until.is_none() {
            logged_flows.insert(self.now, key, end, LOG_INTERVAL);
            let session = self.describe_plain_flow(endpoint, side, flow.tuple);
            (self.state.flow_events).push_kept(FlowEventKind::Opened, flow.protocol, &session);
        }
        if let Some(offload) = &self.state.datagrams.offload {
            offload.record_logged_flow(&flow, endpoint.get_id(), end);
        }
        logged_until.is_none()
    }
}
