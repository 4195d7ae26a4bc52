//! ICMP errors about TCP segments (RFC 792, RFC 1191 and RFC 4443).

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::checksum::{finish_checksum, sum_bytes};
use crate::codec::{Field, read_bytes};
use crate::{InnerAddress, ParseError, SegmentSummary, Tuple, wire_struct};

const PROTOCOL_ICMP: u8 = 1;
const PROTOCOL_TCP: u8 = 6;
const PROTOCOL_ICMPV6: u8 = 58;

wire_struct! {
    /// A router's report that it could not deliver a segment to a plain peer.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct IcmpError {
        /// The tuple of the quoted segment.
        pub tuple: Tuple,
        /// Its sequence number.
        pub sequence: u32,
        /// The next hop's MTU if the packet was too big. Otherwise the peer is unreachable.
        pub mtu: Option<u32>,
    }
}

impl IcmpError {
    /// Parses an IP packet with "destination unreachable" or "packet too big", and verifies its checksum.
    pub fn parse(mut input: &[u8]) -> Result<Self, ParseError> {
        let packet = input;
        let (protocol, _, destination) = read_ip_header(&mut input)?;
        let mut sum = sum_bytes(input);
        if destination.is_ipv6() {
            let [high, low] = (input.len() as u16).to_be_bytes();
            sum += sum_bytes(&packet[8..40]) + sum_bytes(&[0, protocol, high, low]);
        }
        let ([kind, code, _, _], parameter) = <([u8; 4], u32)>::read(&mut input)?;
        let mtu = match (destination.is_ipv4(), protocol, kind, code) {
            (true, PROTOCOL_ICMP, 3, 4) => Some(parameter & 0xffff),
            (false, PROTOCOL_ICMPV6, 2, _) => Some(parameter),
            (true, PROTOCOL_ICMP, 3, _) | (false, PROTOCOL_ICMPV6, 1, _) => None,
            _ => return Err(ParseError::UnsupportedPacket),
        };
        if finish_checksum(sum) != [0; 2] {
            return Err(ParseError::BadChecksum);
        }
        let (quoted_protocol, source_ip, peer_ip) = read_ip_header(&mut input)?;
        if quoted_protocol != PROTOCOL_TCP || source_ip != destination {
            return Err(ParseError::UnsupportedPacket);
        }
        let ((source_port, peer_port), sequence) = Field::read(&mut input)?;
        let tuple = Tuple {
            source: InnerAddress {
                ip: source_ip,
                port: source_port,
            },
            destination: InnerAddress {
                ip: peer_ip,
                port: peer_port,
            },
        };
        Ok(Self {
            tuple,
            sequence,
            mtu,
        })
    }

    /// A segment of the peer that the same connection would claim: one that acknowledges all
    /// bytes before the quoted ones. Its `sequence` is 0, since a quotation may omit that.
    pub fn get_summary(&self) -> SegmentSummary {
        SegmentSummary {
            tuple: self.tuple.reverse(),
            sequence: 0,
            acknowledgment: Some(self.sequence),
        }
    }
}

/// Returns the protocol, the source and the destination. A quoted packet is truncated, so the
/// length field is not checked.
fn read_ip_header(input: &mut &[u8]) -> Result<(u8, IpAddr, IpAddr), ParseError> {
    match input.first().copied() {
        Some(first_byte @ 0x45..=0x4f) => {
            let (fields, (source, destination)) = <([u8; 12], (Ipv4Addr, Ipv4Addr))>::read(input)?;
            read_bytes(input, usize::from(first_byte - 0x45) * 4)?;
            Ok((fields[9], source.into(), destination.into()))
        }
        Some(0x60..=0x6f) => {
            let (fields, (source, destination)) = <([u8; 8], (Ipv6Addr, Ipv6Addr))>::read(input)?;
            Ok((fields[6], source.into(), destination.into()))
        }
        _ => Err(ParseError::UnsupportedPacket),
    }
}
