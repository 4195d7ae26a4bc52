//! The packets of connectionless flows: UDP, ICMP echo, and ICMP errors about either.

#[cfg(feature = "std")]
use core::net::IpAddr;

#[cfg(feature = "std")]
use crate::checksum::update_checksum;
use crate::checksum::{finish_checksum, fold_sum, sum_bytes};
use crate::codec::Field;
#[cfg(feature = "std")]
use crate::ip::{build_packet, finish_header, get_header_length, write_addresses};
use crate::packet::get_address_range;
use crate::{FlowKey, InnerAddress, IpPacket, ParseError, Protocol, Tuple};

/// The length of a UDP header, and of an ICMP one.
const HEADER_LENGTH: usize = 8;
const ICMPV6: u8 = 58;
/// The longest ICMP error that every IPv4 host accepts (RFC 1812, 4.3.2.3).
#[cfg(feature = "std")]
const MAX_ERROR_LENGTH: usize = 576;

/// What a [`DatagramPacket`] carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    /// A UDP datagram.
    Udp,
    /// An echo request. Its identifier is the source port of its flow, whose destination port is 0.
    EchoRequest,
    /// An echo reply. Its identifier is the destination port.
    EchoReply,
    /// An ICMP error. Its flow is the reverse of the quoted packet's.
    Error,
}

/// Why a packet is answered with "destination unreachable".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreachable {
    /// Nothing serves the port.
    Port,
    /// The configuration or a limit forbids the flow.
    Prohibited,
}

/// A view of a whole packet of a connectionless flow.
#[derive(Clone, Copy, Debug)]
pub struct DatagramPacket<'a> {
    /// Its IP layer.
    pub ip: IpPacket<'a>,
    /// What it carries.
    pub kind: PacketKind,
    /// Its flow, in the direction that it travels.
    pub flow: FlowKey,
}

impl<'a> DatagramPacket<'a> {
    /// Whether the IP packet in `bytes` is neither TCP nor an ICMP error about TCP. It may be malformed.
    #[inline]
    pub fn is_connectionless(bytes: &[u8]) -> bool {
        let is_tcp = |ip: &IpPacket<'_>| ip.protocol == Protocol::Tcp as u8;
        let quotes_tcp = |ip: IpPacket<'_>| {
            let is_error = ip.fragment.is_none() && find_kind(&ip) == Ok(PacketKind::Error);
            is_error && parse_quoted_ip(&ip).is_ok_and(|quoted| is_tcp(&quoted))
        };
        IpPacket::parse_quotation(bytes).is_ok_and(|ip| !is_tcp(&ip) && !quotes_tcp(ip))
    }

    /// Parses an unfragmented packet. It verifies the lengths, but not the transport's checksum.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, ParseError> {
        let ip = IpPacket::parse(bytes)?;
        if ip.fragment.is_some() {
            return Err(ParseError::UnsupportedPacket);
        }
        Self::read_transport(ip, find_kind(&ip)?)
    }

    /// Like [`Self::parse`], but only for UDP.
    #[inline(always)]
    pub fn parse_udp(bytes: &'a [u8]) -> Result<Self, ParseError> {
        let ip = IpPacket::parse(bytes)?;
        if ip.fragment.is_some() || ip.protocol != Protocol::Udp as u8 {
            return Err(ParseError::UnsupportedPacket);
        }
        <[u8; HEADER_LENGTH]>::read(&mut ip.get_payload())?;
        Self::read_transport(ip, PacketKind::Udp)
    }

    /// `ip` is unfragmented, and has a whole header of `kind`.
    #[inline(always)]
    fn read_transport(ip: IpPacket<'a>, kind: PacketKind) -> Result<Self, ParseError> {
        let flow = match kind {
            PacketKind::Error => {
                let quoted = parse_quoted_ip(&ip)?;
                let quoted_kind = find_kind(&quoted)?;
                if quoted.source != ip.destination
                    || quoted.fragment.is_some_and(|fragment| fragment.offset > 0)
                    || !matches!(quoted_kind, PacketKind::Udp | PacketKind::EchoRequest)
                {
                    return Err(ParseError::UnsupportedPacket);
                }
                read_flow(&quoted, quoted_kind)?.reverse()
            }
            _ => read_flow(&ip, kind)?,
        };
        let payload = ip.get_payload();
        if kind == PacketKind::Udp && usize::from(u16::read(&mut &payload[4..])?) != payload.len() {
            return Err(ParseError::InvalidField);
        }
        Ok(Self { ip, kind, flow })
    }

    /// The bytes after the UDP or ICMP header.
    pub fn get_payload(&self) -> &'a [u8] {
        &self.ip.get_payload()[HEADER_LENGTH..]
    }

    /// Verifies the transport's checksum. A UDP datagram over IPv4 may have none.
    pub fn verify_checksum(&self) -> Result<(), ParseError> {
        let is_valid = match self.kind == PacketKind::Udp && self.get_checksum() == [0; 2] {
            true => self.ip.is_ipv4(),
            false => finish_checksum(sum_transport(self.ip.bytes, self.kind)) == [0; 2],
        };
        is_valid.then_some(()).ok_or(ParseError::BadChecksum)
    }

    /// Whether the checksum field has only the sum of the pseudo-header, as checksum offload leaves it.
    #[inline(always)]
    pub fn has_offloaded_checksum(&self) -> bool {
        let sum = sum_pseudo_header(self.ip.bytes, self.kind, self.ip.is_ipv4());
        self.kind == PacketKind::Udp
            && self.get_checksum() == finish_checksum(sum).map(|byte| !byte)
    }

    /// The checksum sum of the whole packet from its IP header alone, which is right if the transport's checksum is.
    /// It is `None` for a UDP datagram without one.
    #[inline(always)]
    pub fn derive_sum(&self) -> Option<u16> {
        let header_sum = sum_bytes(&self.ip.bytes[..self.ip.header_length]);
        let pseudo_header_sum = sum_pseudo_header(self.ip.bytes, self.kind, self.ip.is_ipv4());
        let transport_sum = !fold_sum(pseudo_header_sum);
        (self.kind != PacketKind::Udp || self.get_checksum() != [0; 2])
            .then_some(fold_sum(header_sum + u64::from(transport_sum)))
    }

    #[inline(always)]
    fn get_checksum(&self) -> [u8; 2] {
        let field = &self.ip.get_payload()[get_checksum_offset(self.kind)..];
        field.first_chunk().copied().unwrap_or_default()
    }

    /// The packet as one of the flow with `tuple`, which has its IP version. The checksum is computed anew, so
    /// verify it first. An error keeps its source address unless that is its flow's.
    #[cfg(feature = "std")]
    pub fn translate(&self, tuple: &Tuple) -> Vec<u8> {
        let mut packet = self.ip.bytes.to_vec();
        if self.kind == PacketKind::Error {
            let source = match self.ip.source == self.flow.tuple.source.ip {
                true => tuple.source.ip,
                false => self.ip.source,
            };
            write_addresses(&mut packet, (source, tuple.destination.ip));
            let quotation = &mut packet[self.ip.header_length + HEADER_LENGTH..];
            write_tuple(quotation, &tuple.reverse());
        } else {
            write_tuple(&mut packet, tuple);
        }
        if self.kind != PacketKind::Udp || self.get_checksum() != [0; 2] {
            write_checksum(&mut packet, self.kind);
        }
        packet
    }

    /// The answer to this echo request, of the same length.
    #[cfg(feature = "std")]
    pub fn build_echo_reply(&self) -> Vec<u8> {
        let reply_type = if self.ip.is_ipv4() { 0 } else { 129 };
        let parts = [&[reply_type, 0, 0, 0], &self.ip.get_payload()[4..]];
        let addresses = (self.ip.destination, self.ip.source);
        let mut packet = build_packet(addresses, self.ip.protocol, &parts);
        // The request's identification keeps the fragments of concurrent replies apart.
        set_identification(
            &mut packet,
            u16::from_be_bytes([self.ip.bytes[4], self.ip.bytes[5]]),
        );
        write_checksum(&mut packet, PacketKind::EchoReply);
        packet
    }

    /// The error with which this packet's destination refuses it. See [`Self::shorten_error`] for its length.
    #[cfg(feature = "std")]
    pub fn build_unreachable(&self, cause: Unreachable) -> Vec<u8> {
        let (protocol, error_type, code) = match (self.ip.is_ipv4(), cause) {
            (true, Unreachable::Port) => (Protocol::Icmp as u8, 3, 3),
            (true, Unreachable::Prohibited) => (Protocol::Icmp as u8, 3, 13),
            (false, Unreachable::Port) => (ICMPV6, 1, 4),
            (false, Unreachable::Prohibited) => (ICMPV6, 1, 1),
        };
        let header = [error_type, code, 0, 0, 0, 0, 0, 0];
        let parts = [&header, get_short_quotation(&self.ip)];
        let mut packet = build_packet((self.ip.destination, self.ip.source), protocol, &parts);
        write_checksum(&mut packet, PacketKind::Error);
        packet
    }

    /// This error, no longer than the packet that caused it unless it then lacked that packet's two headers.
    #[cfg(feature = "std")]
    pub fn shorten_error(&self) -> Result<Vec<u8>, ParseError> {
        let quotation = get_short_quotation(&parse_quoted_ip(&self.ip)?);
        let length = self.ip.header_length + HEADER_LENGTH + quotation.len();
        let mut packet = self.ip.bytes[..length].to_vec();
        finish_header(&mut packet);
        write_checksum(&mut packet, PacketKind::Error);
        Ok(packet)
    }
}

/// A packet of `flow`, whose addresses have one IP version: a UDP datagram, or else an echo request.
#[cfg(feature = "std")]
pub fn build_datagram_packet(flow: &FlowKey, payload: &[u8]) -> Vec<u8> {
    let Tuple {
        source,
        destination,
    } = flow.tuple;
    let length = (HEADER_LENGTH + payload.len()) as u16;
    let (kind, protocol, words) = match (flow.protocol, source.ip) {
        (Protocol::Udp, _) => (
            PacketKind::Udp,
            Protocol::Udp as u8,
            [source.port, destination.port, length, 0],
        ),
        (_, IpAddr::V4(_)) => (PacketKind::EchoRequest, 1, [8 << 8, 0, source.port, 0]),
        (_, IpAddr::V6(_)) => (
            PacketKind::EchoRequest,
            ICMPV6,
            [128 << 8, 0, source.port, 0],
        ),
    };
    let header = words.map(u16::to_be_bytes);
    let parts = [header.as_flattened(), payload];
    let mut packet = build_packet((source.ip, destination.ip), protocol, &parts);
    write_checksum(&mut packet, kind);
    packet
}

/// Sets the identification of `packet` if it is IPv4, so that its fragments differ from those of other packets.
#[cfg(feature = "std")]
pub fn set_identification(packet: &mut [u8], identification: u16) {
    if let [0x45, _, _, _, high, low, ..] = packet {
        [*high, *low] = identification.to_be_bytes();
        finish_header(packet);
    }
}

/// Also checks that the payload has a whole UDP or ICMP header.
fn find_kind(ip: &IpPacket<'_>) -> Result<PacketKind, ParseError> {
    let header = <[u8; HEADER_LENGTH]>::read(&mut ip.get_payload())?;
    match (ip.is_ipv4(), ip.protocol, header[0]) {
        (_, 17, _) => Ok(PacketKind::Udp),
        (true, 1, 8) | (false, ICMPV6, 128) => Ok(PacketKind::EchoRequest),
        (true, 1, 0) | (false, ICMPV6, 129) => Ok(PacketKind::EchoReply),
        (true, 1, 3 | 11 | 12) | (false, ICMPV6, 1..=4) => Ok(PacketKind::Error),
        _ => Err(ParseError::UnsupportedPacket),
    }
}

fn parse_quoted_ip<'a>(error: &IpPacket<'a>) -> Result<IpPacket<'a>, ParseError> {
    IpPacket::parse_quotation(&error.get_payload()[HEADER_LENGTH..])
}

#[inline(always)]
fn read_flow(ip: &IpPacket<'_>, kind: PacketKind) -> Result<FlowKey, ParseError> {
    let (ports, identifier) = <((u16, u16), u16)>::read(&mut ip.get_payload())?;
    let (protocol, (source_port, destination_port)) = match kind {
        PacketKind::Udp => (Protocol::Udp, ports),
        PacketKind::EchoRequest => (Protocol::Icmp, (identifier, 0)),
        _ => (Protocol::Icmp, (0, identifier)),
    };
    let tuple = Tuple {
        source: InnerAddress {
            ip: ip.source,
            port: source_port,
        },
        destination: InnerAddress {
            ip: ip.destination,
            port: destination_port,
        },
    };
    Ok(FlowKey { protocol, tuple })
}

#[cfg(feature = "std")]
fn get_short_quotation<'a>(ip: &IpPacket<'a>) -> &'a [u8] {
    let overhead = get_header_length(ip.source) + HEADER_LENGTH;
    let length = (ip.declared_length.min(MAX_ERROR_LENGTH)).saturating_sub(overhead);
    &ip.bytes[..length
        .max(ip.header_length + HEADER_LENGTH)
        .min(ip.bytes.len())]
}

/// Rewrites the addresses and ports of a packet that may be truncated, and updates its checksums.
#[cfg(feature = "std")]
fn write_tuple(packet: &mut [u8], tuple: &Tuple) {
    let Ok((header_length, kind)) =
        IpPacket::parse_quotation(packet).and_then(|ip| Ok((ip.header_length, find_kind(&ip)?)))
    else {
        return;
    };
    let sum_fields = |packet: &[u8]| {
        sum_pseudo_header(packet, kind, packet[0] >> 4 == 4)
            + sum_bytes(&packet[header_length..][..HEADER_LENGTH])
    };
    let old_sum = sum_fields(packet);
    write_addresses(packet, (tuple.source.ip, tuple.destination.ip));
    let header = &mut packet[header_length..];
    match kind {
        PacketKind::Udp => (tuple.source.port, tuple.destination.port).write(&mut &mut *header),
        PacketKind::EchoRequest => tuple.source.port.write(&mut &mut header[4..]),
        _ => tuple.destination.port.write(&mut &mut header[4..]),
    }
    let new_sum = sum_fields(packet);
    let checksum = &mut packet[header_length + get_checksum_offset(kind)..][..2];
    if kind != PacketKind::Udp || checksum != [0; 2] {
        update_checksum(checksum, old_sum, new_sum);
    }
}

fn get_checksum_offset(kind: PacketKind) -> usize {
    if kind == PacketKind::Udp { 6 } else { 2 }
}

/// The offset of the transport's header in an unfragmented `packet`.
fn get_transport_offset(packet: &[u8]) -> usize {
    if packet[0] >> 4 == 4 { 20 } else { 40 }
}

/// The checksum of ICMP over IPv4 covers no pseudo-header.
#[inline(always)]
fn sum_pseudo_header(packet: &[u8], kind: PacketKind, is_ipv4: bool) -> u64 {
    let protocol = match (kind, is_ipv4) {
        (PacketKind::Udp, _) => Protocol::Udp as u8,
        (_, true) => return 0,
        _ => ICMPV6,
    };
    let addresses = get_address_range(is_ipv4);
    let [high, low] = ((packet.len() - addresses.end) as u16).to_be_bytes();
    sum_bytes(&packet[addresses]) + sum_bytes(&[0, protocol, high, low])
}

fn sum_transport(packet: &[u8], kind: PacketKind) -> u64 {
    sum_pseudo_header(packet, kind, packet[0] >> 4 == 4)
        + sum_bytes(&packet[get_transport_offset(packet)..])
}

#[cfg(feature = "std")]
fn write_checksum(packet: &mut [u8], kind: PacketKind) {
    let offset = get_transport_offset(packet) + get_checksum_offset(kind);
    packet[offset..][..2].fill(0);
    let checksum = match finish_checksum(sum_transport(packet, kind)) {
        // In UDP, 0 stands for no checksum.
        [0, 0] if kind == PacketKind::Udp => [u8::MAX; 2],
        checksum => checksum,
    };
    packet[offset..][..2].copy_from_slice(&checksum);
}
