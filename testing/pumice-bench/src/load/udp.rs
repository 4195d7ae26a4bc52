//! UDP clients without an agent, and the backends that echo their datagrams through Pumice, a NAT or a proxy.

use std::net::{SocketAddr, SocketAddrV4};

use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramPacket, FlowKey, Frame, PacketInfo, Protocol, RecordState, SessionId, Tuple,
    build_datagram_packet,
};

use super::frames::{Arrival, ETHERNET_HEADER_LENGTH, convert_to_v4};
use super::generator::{Endpoints, create_route};
use super::{Binding, Workload};
use crate::Side;
use crate::topology::{GATEWAY_ADDRESS, get_backend_number, get_device_address};

impl Endpoints<'_> {
    /// The flow and the payload of request `number`, and its tuple. Each query has another source port.
    fn derive_datagram(&self, number: u64) -> (u32, impl AsRef<[u8]> + use<>, Tuple) {
        let (flow, payload) = self.derive_request(number);
        let mut source = get_device_address(flow);
        if self.load.options.workload == Workload::Queries {
            source.set_port(1024 + (number % 64_000) as u16);
        }
        let tuple = Tuple {
            source: SocketAddr::from(source).into(),
            destination: self.get_plain_destination().into(),
        };
        (flow, payload, tuple)
    }

    pub(super) fn push_udp_request(&mut self, number: u64) {
        let (_, payload, tuple) = self.derive_datagram(number);
        self.queues[Side::Outside as usize].push_packet(&encode_udp(tuple, payload.as_ref()));
    }

    /// Handles an Ethernet `frame` with a UDP packet that is not encapsulated.
    pub(super) fn handle_udp_frame(&mut self, side: Side, frame: &[u8]) {
        self.handle_udp_packet(side, None, &frame[ETHERNET_HEADER_LENGTH..]);
        self.counts[1] += 1;
    }

    /// Handles what Pumice sends to a backend about UDP.
    pub(super) fn handle_datagram_frame(&mut self, arrival: &Arrival<'_>, frame: &Frame<'_>) {
        let backend = self.load.get_backend(arrival.destination);
        match *frame {
            Frame::DatagramHeld { token, packet, .. }
            | Frame::DatagramDirect { token, packet, .. } => {
                assert_eq!(token, backend.link_token);
                self.handle_udp_packet(Side::Inside, Some(arrival.destination), packet)
            }
            // The packet that follows shows whether this backend is the holder.
            Frame::DatagramQuery {
                lookup_id, tuple, ..
            } => {
                let answer = Frame::DatagramAnswer {
                    lookup_id,
                    tuple,
                    state: RecordState::Confirmed,
                    reservation: 0,
                };
                let answer = backend.encode_signed(self.lane_index as u8, answer);
                self.queues[Side::Inside as usize].push(
                    arrival.destination,
                    arrival.source,
                    &answer,
                );
            }
            _ => panic!("{} received {frame:?}", arrival.destination),
        }
    }

    /// `underlay_address` is that of the backend, if `bytes` were in a datagram.
    fn handle_udp_packet(
        &mut self,
        side: Side,
        underlay_address: Option<SocketAddrV4>,
        bytes: &[u8],
    ) {
        let packet =
            DatagramPacket::parse(bytes).unwrap_or_else(|error| panic!("{error} in {bytes:02x?}"));
        // A proxy's socket leaves the checksum to the device.
        if !packet.has_offloaded_checksum() {
            packet.verify_checksum().unwrap();
        }
        let number = u64::read(&mut packet.get_payload()).unwrap();
        let ((flow, payload, client_tuple), tuple) =
            (self.derive_datagram(number), packet.flow.tuple);
        assert_eq!(packet.get_payload(), payload.as_ref());
        if side == Side::Outside {
            assert_eq!(tuple, client_tuple.reverse());
            return self.count_reply(number);
        }
        let address = underlay_address.unwrap_or(convert_to_v4(tuple.destination.into()));
        let binding = Binding {
            session_id: SessionId(0),
            backend_number: get_backend_number(address).unwrap(),
            underlay_source: GATEWAY_ADDRESS,
            tuple,
        };
        if self.load.options.workload == Workload::Datagrams {
            let expected = self.load.flows.bindings[flow as usize].get_or_init(|| binding);
            assert_eq!(&binding, expected, "flow {flow} has moved");
        }
        let reply = &encode_udp(tuple.reverse(), payload.as_ref());
        if underlay_address.is_none() {
            return self.queues[Side::Inside as usize].push_packet(reply);
        }
        let frame = Frame::DatagramForward {
            token: self.load.get_backend(address).link_token,
            info: PacketInfo::default(),
            packet: reply,
        };
        let route = create_route(address, self.create_backend_header());
        self.outboxes[Side::Inside as usize].push_frame(&route, &frame);
    }
}

fn encode_udp(tuple: Tuple, payload: &[u8]) -> Vec<u8> {
    let protocol = Protocol::Udp;
    build_datagram_packet(&FlowKey { protocol, tuple }, payload)
}
