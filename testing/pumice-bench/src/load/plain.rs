//! Devices without an agent, and the backends that answer them through Pumice or through a NAT.
//!
//! A flow's first request is its handshake, with the flow's index as the device's sequence number.
//! Every later exchange has the same sequence numbers, so neither end keeps state.

use std::net::{SocketAddr, SocketAddrV4};

use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::create_segment_header;
use pumice_wire::codec::Field;
use pumice_wire::{
    Frame, Packet, PacketBuilder, SegmentClaim, SegmentHeader, SequenceNumber, SessionId, TcpFlags,
    Tuple,
};

use super::Binding;
use super::connections::{WINDOW_BYTES, create_answer};
use super::frames::{Arrival, ETHERNET_HEADER_LENGTH, convert_to_v4};
use super::generator::{Endpoints, create_route};
use crate::Side;
use crate::topology::{GATEWAY_ADDRESS, get_backend_number, get_device_address};

impl Endpoints<'_> {
    /// The address to which a device without an agent connects.
    pub(super) fn get_plain_destination(&self) -> SocketAddr {
        match self.load.control_address {
            Some(_) => LocalCluster::SERVICE_ADDRESS,
            None => GATEWAY_ADDRESS.into(),
        }
    }

    fn get_plain_tuple(&self, flow: u32) -> Tuple {
        Tuple {
            source: SocketAddr::from(get_device_address(flow)).into(),
            destination: self.get_plain_destination().into(),
        }
    }

    pub(super) fn push_plain_request(&mut self, number: u64) {
        let (flow, payload) = self.derive_request(number);
        let (flags, sequence, payload) = match self.load.flows.bindings[flow as usize].get() {
            None => (TcpFlags::SYN, flow, &[][..]),
            Some(_) => (TcpFlags::ACK | TcpFlags::PSH, flow + 1, &payload[..]),
        };
        let header = SegmentHeader {
            acknowledgment: SequenceNumber(flags.contains(TcpFlags::ACK).into()),
            window: WINDOW_BYTES,
            ..create_segment_header(flags, sequence)
        };
        let packet = PacketBuilder {
            payload: [payload, &[]],
            ..PacketBuilder::for_plain_header(self.get_plain_tuple(flow), &header)
        };
        self.queues[Side::Outside as usize].push_plain(&packet);
    }

    /// Handles an Ethernet `frame` with a TCP packet that is not encapsulated.
    pub(super) fn handle_tcp_frame(&mut self, side: Side, frame: &[u8]) {
        self.handle_tcp_packet(side, None, &frame[ETHERNET_HEADER_LENGTH..]);
        self.counts[1] += 1;
    }

    /// Handles what Pumice sends to a backend about a device without an agent.
    pub(super) fn handle_plain_frame(&mut self, arrival: &Arrival<'_>, frame: &Frame<'_>) {
        match *frame {
            Frame::Plain { packet, .. } | Frame::PlainSyn { packet, .. } => {
                self.handle_tcp_packet(Side::Inside, Some(arrival.destination), packet)
            }
            // The packet that follows shows whether this backend is the holder.
            Frame::PlainQuery { lookup_id, .. } => {
                let claim = SegmentClaim::Held;
                let answer = (self.load.get_backend(arrival.destination)).encode_signed(
                    self.lane_index as u8,
                    Frame::PlainAnswer { lookup_id, claim },
                );
                let queue = &mut self.queues[Side::Inside as usize];
                queue.push(arrival.destination, arrival.source, &answer);
            }
            _ => panic!("{} received {frame:?}", arrival.destination),
        }
    }

    /// `underlay_address` is that of the backend, if `bytes` were in a datagram.
    fn handle_tcp_packet(
        &mut self,
        side: Side,
        underlay_address: Option<SocketAddrV4>,
        bytes: &[u8],
    ) {
        let packet =
            &Packet::parse(bytes).unwrap_or_else(|error| panic!("{error} in {bytes:02x?}"));
        if !self.load.is_proxied {
            packet.verify_checksums().unwrap();
        }
        let underlay = underlay_address.map(|address| (address, self.create_backend_header()));
        match (self.load.options.workload.opens_connections(), side) {
            (true, Side::Outside) => return self.answer_as_device(None, packet),
            (true, Side::Inside) => return self.answer_as_backend(underlay, packet),
            (false, _) => {}
        }
        let header = packet.parse_header().unwrap();
        let number = match side {
            _ if !packet.payload.is_empty() => u64::read(&mut &*packet.payload).unwrap(),
            Side::Inside => header.sequence.0.into(),
            Side::Outside => (header.acknowledgment.0 - 1).into(),
        };
        let (flow, payload) = self.derive_request(number);
        assert!(header.flags.contains(TcpFlags::SYN) || packet.payload == payload);
        if side == Side::Outside {
            assert_eq!(packet.tuple, self.get_plain_tuple(flow).reverse());
            return self.count_reply(number);
        }
        let address = underlay_address.unwrap_or(convert_to_v4(packet.tuple.destination.into()));
        let binding = Binding {
            session_id: SessionId(0),
            backend_number: get_backend_number(address).unwrap(),
            underlay_source: GATEWAY_ADDRESS,
            tuple: packet.tuple,
        };
        let expected = self.load.flows.bindings[flow as usize].get_or_init(|| binding);
        assert_eq!(&binding, expected, "flow {flow} has moved");
        let mut answer = create_answer(&header, packet, header.flags);
        // A real client's next request acknowledges the whole response, and Pumice queries about any other.
        if underlay.is_some() {
            answer.sequence = answer.sequence - packet.payload.len() as u32;
        }
        self.push_answer(side, underlay, packet, &answer, packet.payload);
    }

    /// Sends `packet` from the backend at `source` to a device without an agent, through Pumice.
    pub(super) fn push_plain_frame(&mut self, source: SocketAddrV4, packet: &PacketBuilder<'_>) {
        let frame = Frame::Plain {
            token: self.load.get_backend(source).link_token,
            packet: &packet.to_vec(),
        };
        let route = create_route(source, self.create_backend_header());
        self.outboxes[Side::Inside as usize].push_frame(&route, &frame);
    }
}
