//! The Ethernet, IPv4 and UDP headers around the load's datagrams.

use std::net::{SocketAddr, SocketAddrV4};

use etherparse::{
    EtherType, Ipv4HeaderSlice, NetSlice, PacketBuilder, SlicedPacket, TransportSlice,
};
use pumice_io::PacketSocket;

use crate::topology::{GATEWAY_MAC, ROUTER_MAC};

pub(super) const ETHERNET_HEADER_LENGTH: usize = 14;
const UDP_CHECKSUM_OFFSET: usize = ETHERNET_HEADER_LENGTH + 20 + 6;

/// A received datagram.
pub(super) struct Arrival<'a> {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub payload: &'a [u8],
}

/// `None` unless `frame` is a UDP datagram for the router with a correct IP checksum. The UDP
/// checksum is not verified, since a socket leaves it to the device.
pub(super) fn parse_frame(frame: &[u8]) -> Option<Arrival<'_>> {
    let packet = SlicedPacket::from_ethernet(frame).ok()?;
    let (NetSlice::Ipv4(ip), TransportSlice::Udp(udp)) = (packet.net?, packet.transport?) else {
        return None;
    };
    let header: Ipv4HeaderSlice<'_> = ip.header();
    let is_valid = frame.starts_with(&ROUTER_MAC)
        && header.to_header().calc_header_checksum() == header.header_checksum();
    is_valid.then(|| Arrival {
        source: SocketAddrV4::new(header.source_addr(), udp.source_port()),
        destination: SocketAddrV4::new(header.destination_addr(), udp.destination_port()),
        payload: udp.payload(),
    })
}

pub(super) fn convert_to_v4(address: SocketAddr) -> SocketAddrV4 {
    match address {
        SocketAddr::V4(address) => address,
        SocketAddr::V6(_) => panic!("{address} is not an IPv4 address"),
    }
}

/// The frames that wait for one socket.
#[derive(Default)]
pub(super) struct FrameQueue {
    bytes: Vec<u8>,
    ranges: std::collections::VecDeque<std::ops::Range<usize>>,
}

impl FrameQueue {
    /// The datagram has no UDP checksum, so that no contender does the work of a network card.
    pub fn push(&mut self, source: SocketAddrV4, destination: SocketAddrV4, payload: &[u8]) {
        let start = self.bytes.len();
        PacketBuilder::ethernet2(ROUTER_MAC, GATEWAY_MAC)
            .ipv4(source.ip().octets(), destination.ip().octets(), 64)
            .udp(source.port(), destination.port())
            .write(&mut self.bytes, payload)
            .unwrap();
        self.bytes[start + UDP_CHECKSUM_OFFSET..][..2].fill(0);
        self.ranges.push_back(start..self.bytes.len());
    }

    /// Adds a TCP `packet` that is not encapsulated.
    pub fn push_plain(&mut self, packet: &pumice_wire::PacketBuilder<'_>) {
        packet.write(self.allocate_packet(packet.get_length()));
    }

    /// Adds any IPv4 `packet` that is not encapsulated.
    pub fn push_packet(&mut self, packet: &[u8]) {
        self.allocate_packet(packet.len()).copy_from_slice(packet);
    }

    fn allocate_packet(&mut self, length: usize) -> &mut [u8] {
        let start = self.bytes.len();
        self.bytes.extend(
            GATEWAY_MAC
                .into_iter()
                .chain(ROUTER_MAC)
                .chain(EtherType::IPV4.0.to_be_bytes()),
        );
        self.bytes.resize(self.bytes.len() + length, 0);
        self.ranges.push_back(start..self.bytes.len());
        &mut self.bytes[start + ETHERNET_HEADER_LENGTH..]
    }

    /// Sends what the gateway's ring has room for, and keeps the rest.
    pub fn send(&mut self, socket: &PacketSocket) {
        while !self.ranges.is_empty() {
            let frames = self.ranges.iter().map(|range| &self.bytes[range.clone()]);
            match socket.send(frames).unwrap() {
                0 => return,
                sent_count => drop(self.ranges.drain(..sent_count)),
            }
        }
        self.bytes.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }
}
