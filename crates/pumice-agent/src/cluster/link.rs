//! The agent's output: datagram headers, signing and flow traces.

use std::net::SocketAddr;

use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, DatagramHeader, DatagramToken, FRAME_HEADER_LENGTH, Frame, FrameParts, Instant,
    IpFields, LinkToken, MacKey, Outbox, PACKET_FRAME_TYPE, PLAIN_FRAME_TYPE, PLAIN_PACKET_OFFSET,
    PacketBuilder, Route, Signer, TcpFlags,
};

/// A flow that has a segment in a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trace {
    /// The application's token for the flow.
    pub token: u64,
    /// Whether the peer must answer the segment.
    pub expects_reply: bool,
}

/// A datagram to send.
#[derive(Clone, Copy, Debug)]
pub struct Transmit<'a> {
    /// The underlay destination.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub bytes: &'a [u8],
    /// Whether several flows may share the datagram, and segmentation offload may be used.
    pub is_bundled: bool,
    /// The flows in the datagram, if [`AgentConfig::is_tracing`](crate::AgentConfig) is set.
    pub traces: &'a [Trace],
}

/// A gateway's worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Target {
    pub address: SocketAddr,
    pub lane: u8,
}

impl Target {
    /// The worker of the flow `flow_key`. Reducing the lane modulo `lane_count`, if that is known, lets
    /// the flows of one worker share datagrams.
    #[inline]
    pub fn for_flow(address: SocketAddr, lane_count: u8, flow_key: u32) -> Self {
        let lane = flow_key as u8;
        Self {
            address,
            lane: lane.checked_rem(lane_count).unwrap_or(lane),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Link {
    outbox: Outbox,
    signer: Option<Signer>,
    /// Only an outside endpoint has one.
    pub anycast: Option<SocketAddr>,
    /// The flushes with output since the last valid datagram arrived, up to 255.
    pub unanswered_flush_count: u8,
    /// The latest time at which any gateway, ready or not, is known to have been running.
    pub heard_time: Instant,
    flags: DatagramFlags,
    /// From the latest answer to a heartbeat.
    pub priority_token: DatagramToken,
    /// Whether the gateway heard last asked for one packet a datagram. Gateways that disagree each
    /// prevail for their share of the traffic, which costs only speed.
    pub is_unbundled_requested: bool,
    /// Whether that request is ignored, except for plain peers' TCP. A worker would have to send each packet of such a
    /// bundle by itself, which costs several times as much as in the program.
    pub is_bundling_forced: bool,
    is_tracing: bool,
    /// Each trace with the index of its datagram.
    indexed_traces: Vec<(usize, Trace)>,
    sorted_traces: Vec<Trace>,
}

impl Link {
    pub fn new(config: &crate::AgentConfig, signer: Option<Signer>) -> Self {
        let mut flags = DatagramFlags::empty();
        flags.set(DatagramFlags::PRIORITY, signer.is_some());
        flags.set(DatagramFlags::UNBUNDLED, config.is_plain_peer);
        Self {
            outbox: Outbox::new(pumice_wire::get_datagram_limit(config.path_mtu)),
            signer,
            anycast: config.anycast,
            unanswered_flush_count: 0,
            heard_time: Instant::ZERO,
            flags,
            priority_token: DatagramToken::NONE,
            is_unbundled_requested: false,
            is_bundling_forced: false,
            is_tracing: config.is_tracing,
            indexed_traces: Vec::new(),
            sorted_traces: Vec::new(),
        }
    }

    /// From now on, each frame has its own datagram in both directions.
    pub fn stop_bundling(&mut self) {
        self.flags.insert(DatagramFlags::UNBUNDLED);
    }

    #[inline]
    fn get_route(&self, target: Target) -> Route<'static> {
        let mut flags = self.flags;
        flags.set(DatagramFlags::ANYCAST, self.anycast == Some(target.address));
        Route {
            address: target.address,
            header: DatagramHeader {
                flags,
                lane: target.lane,
                lane_count: 0,
                token: self.priority_token,
            },
            is_bundled: !flags.contains(DatagramFlags::UNBUNDLED),
            signer: None,
        }
    }

    pub fn push_frame(&mut self, target: Target, frame: &Frame<'_>) {
        let route = Route {
            signer: self.signer.as_ref(),
            ..self.get_route(target)
        };
        self.outbox.push_frame(&route, frame);
    }

    /// Sends a frame of any length. Toward `anycast` it shares no datagram, since a gateway that relays one for
    /// the sake of another frame would duplicate it.
    pub fn push_divisible_frame(
        &mut self,
        target: Target,
        parts: &mut FrameParts,
        frame: &Frame<'_>,
    ) {
        let mut route = Route {
            signer: self.signer.as_ref(),
            ..self.get_route(target)
        };
        route.is_bundled &= self.anycast != Some(target.address);
        // The XDP program forwards only a packet that is alone in its datagram.
        let is_single = matches!(frame, Frame::DatagramForward { .. })
            && self.is_unbundled_requested
            && !self.is_bundling_forced;
        match is_single && FrameParts::fits_datagram(&self.outbox, &route, frame) {
            true => self.outbox.push_single_frame(&route, frame),
            false => parts.push_frame(&mut self.outbox, &route, frame),
        }
    }

    /// Answers a query. Like a packet, the answer is alone in its datagram if the gateway asks for that,
    /// since the XDP program turns that datagram into the packet that waits for it.
    pub fn push_answer(&mut self, target: Target, frame: &Frame<'_>) {
        let route = Route {
            signer: self.signer.as_ref(),
            ..self.get_route(target)
        };
        let is_plain = matches!(frame, Frame::PlainAnswer { .. });
        match self.is_unbundled_requested && (is_plain || !self.is_bundling_forced) {
            true => self.outbox.push_single_frame(&route, frame),
            false => self.outbox.push_frame(&route, frame),
        }
    }

    pub fn push_nat_keepalive(&mut self, target: Target, token: DatagramToken, holder_ids: &[u8]) {
        let mut route = self.get_route(target);
        route.header.token = token;
        let frame = Frame::NatKeepalive {
            address_hash: 0,
            lapse_counter: 0,
            holder_ids,
        };
        self.outbox.push_frame(&route, &frame);
    }

    pub fn set_signing_key(&mut self, key: MacKey) {
        self.signer = self.signer.map(|signer| Signer { key, ..signer });
    }

    /// Sends `frames`, of which the first is a heartbeat, in a datagram of their own. The gateway's kernel
    /// gives that to its controller.
    pub fn push_heartbeat(&mut self, address: SocketAddr, frames: &[Frame<'_>]) {
        let route = Route {
            is_bundled: false,
            signer: self.signer.as_ref(),
            ..self.get_route(Target { address, lane: 0 })
        };
        self.outbox.push_frames(&route, frames);
    }

    /// Sends `frame` behind a heartbeat that only names this endpoint, so that no registration is needed.
    pub fn push_to_controller(
        &mut self,
        address: SocketAddr,
        (claims, member): (&pumice_wire::Claims, Option<pumice_wire::GroupMember>),
        frame: Frame<'_>,
    ) {
        let body = &pumice_wire::codec::encode(&pumice_wire::Heartbeat {
            member,
            ..pumice_wire::Heartbeat::new(claims.clone(), 0, 0)
        });
        self.push_heartbeat(address, &[Frame::Heartbeat { body }, frame]);
    }

    #[inline]
    pub fn allocate_packet(&mut self, target: Target, length: usize) -> &mut [u8] {
        let route = self.get_route(target);
        (self.outbox).allocate_body(
            &route,
            self.is_unbundled_requested && !self.is_bundling_forced,
            PACKET_FRAME_TYPE,
            length,
        )
    }

    #[inline]
    pub fn push_plain_packet(
        &mut self,
        target: Target,
        token: LinkToken,
        fields: IpFields,
        packet: &PacketBuilder<'_>,
    ) {
        let (route, length) = (
            self.get_route(target),
            token.get_length() + packet.get_length(),
        );
        // The XDP program passes each SYN and SYN-ACK to a worker, so a datagram of its own gains nothing.
        let is_single = self.is_unbundled_requested && !packet.header.flags.contains(TcpFlags::SYN);
        let mut body = self
            .outbox
            .allocate_body(&route, is_single, PLAIN_FRAME_TYPE, length);
        token.write(&mut body);
        packet.write_with_fields(fields, body);
    }

    /// The longest packet that shares a datagram with its deadline.
    pub fn get_max_expiring_length(&self, target: Target) -> usize {
        let deadline_length = FRAME_HEADER_LENGTH + size_of::<u64>();
        self.outbox.get_limit(&self.get_route(target)) - PLAIN_PACKET_OFFSET - deadline_length
    }

    /// Like [`Self::push_plain_packet`], for a packet that a gateway must drop after `deadline_millis`.
    pub fn push_expiring_packet(
        &mut self,
        target: Target,
        (token, deadline_millis): (LinkToken, u64),
        fields: IpFields,
        packet: &PacketBuilder<'_>,
    ) {
        let mut route = self.get_route(target);
        // An open bundle would leave ahead of the flow's earlier single packets.
        route.is_bundled &= !self.is_unbundled_requested;
        let (frame, length) = (
            Frame::PlainDeadline { deadline_millis },
            token.get_length() + packet.get_length(),
        );
        let mut body = (self.outbox).allocate_body_after(&route, &frame, PLAIN_FRAME_TYPE, length);
        token.write(&mut body);
        packet.write_with_fields(fields, body);
    }

    /// Sends `frame` ahead of the packet, in the same datagram if both fit.
    pub fn allocate_packet_after(
        &mut self,
        target: Target,
        frame: &Frame<'_>,
        length: usize,
    ) -> &mut [u8] {
        let mut route = Route {
            signer: self.signer.as_ref(),
            ..self.get_route(target)
        };
        // An open bundle would leave ahead of the flow's earlier single packets.
        route.is_bundled &= !self.is_unbundled_requested || self.is_bundling_forced;
        self.outbox.allocate_packet_after(&route, frame, length)
    }

    /// Attributes the latest frame to a flow.
    #[inline]
    pub fn add_trace(&mut self, token: u64, expects_reply: bool) {
        if self.is_tracing {
            let trace = Trace {
                token,
                expects_reply,
            };
            self.indexed_traces
                .push((self.outbox.get_last_index(), trace));
        }
    }

    pub fn flush(&mut self, send: impl FnOnce(&mut dyn Iterator<Item = Transmit<'_>>)) {
        if self.outbox.is_empty() {
            return;
        }
        self.unanswered_flush_count = self.unanswered_flush_count.saturating_add(1);
        self.indexed_traces.sort_by_key(|(index, _)| *index);
        self.sorted_traces.clear();
        self.sorted_traces
            .extend(self.indexed_traces.iter().map(|(_, trace)| *trace));
        // Single packets of many flows alternate between workers, so each would cross the host's stack by itself.
        if self.is_unbundled_requested && !self.flags.contains(DatagramFlags::UNBUNDLED) {
            self.outbox.group_by_worker();
        }
        let mut end = 0;
        send(
            &mut self.outbox.finish_with_indexes().map(|(index, datagram)| {
                let traces = &self.indexed_traces;
                let start = match traces.get(end) {
                    Some(next) if next.0 == index => end,
                    _ => traces.partition_point(|other| other.0 < index),
                };
                let own_traces = (traces[start..].iter()).take_while(|own| own.0 == index);
                end = start + own_traces.count();
                Transmit {
                    destination: datagram.destination,
                    bytes: datagram.bytes,
                    is_bundled: datagram.is_bundled,
                    traces: &self.sorted_traces[start..end],
                }
            }),
        );
        self.outbox.clear();
        self.indexed_traces.clear();
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::{EndpointId, SegmentClaim, SegmentHeader, Tuple};

    use super::*;

    #[test]
    fn forced_bundling_spares_plain_packets_and_claims() {
        let address = SocketAddr::from(([192, 0, 2, 1], 443));
        let (target, header) = (Target { address, lane: 0 }, SegmentHeader::default());
        let tuple = Tuple {
            source: address.into(),
            destination: address.into(),
        };
        let packet = PacketBuilder::for_plain_header(tuple, &header);
        let token = LinkToken {
            endpoint_id: EndpointId(1),
            secret: 1,
        };
        let claim = Frame::PlainAnswer {
            lookup_id: pumice_wire::OFFLOADED_LOOKUP_BIT,
            claim: SegmentClaim::Held,
        };
        for (is_unbundled_requested, expected_count) in [(false, 1), (true, 5)] {
            let mut link = Link::new(&crate::AgentConfig::default(), None);
            (link.is_unbundled_requested, link.is_bundling_forced) = (is_unbundled_requested, true);
            for _ in 0..2 {
                link.push_answer(target, &claim);
                link.push_plain_packet(target, token, IpFields::default(), &packet);
                link.allocate_packet(target, 40).fill(0);
            }
            assert_eq!(link.outbox.finish().count(), expected_count);
        }
    }

    #[test]
    fn single_packets_leave_by_worker_in_their_order_and_with_their_traces() {
        let config = crate::AgentConfig {
            is_tracing: true,
            ..Default::default()
        };
        let mut link = Link::new(&config, None);
        link.is_unbundled_requested = true;
        for number in 0..12_u8 {
            let target = Target {
                address: SocketAddr::from(([192, 0, 2, number % 2], 443)),
                lane: number % 3,
            };
            link.allocate_packet(target, 1).fill(number);
            if number != 4 {
                link.add_trace(number.into(), false);
            }
        }
        let mut numbers = Vec::new();
        link.flush(|transmits| {
            for transmit in transmits {
                let number = *transmit.bytes.last().unwrap();
                let tokens = transmit.traces.iter().map(|trace| trace.token);
                assert!(tokens.eq((number != 4).then_some(u64::from(number))));
                numbers.push(number);
            }
        });
        assert_eq!(numbers, [0, 6, 3, 9, 4, 10, 1, 7, 2, 8, 5, 11]);
    }
}
