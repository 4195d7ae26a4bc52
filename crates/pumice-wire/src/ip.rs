//! IPv4 and IPv6 packets of any protocol, and their fragments (RFC 791 and RFC 8200).

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::ParseError;
use crate::checksum::{finish_checksum, sum_bytes};
use crate::codec::Field;
#[cfg(feature = "std")]
use crate::reassembly::Piece;

const IPV4_HEADER_LENGTH: usize = 20;
const IPV6_HEADER_LENGTH: usize = 40;
#[cfg(feature = "std")]
const FRAGMENT_HEADER_LENGTH: usize = 8;
const IPV6_FRAGMENT: u8 = 44;
const MORE_FRAGMENTS: u16 = 0x2000;
#[cfg(feature = "std")]
const HOP_LIMIT: u8 = 64;
/// Every IPv4 host accepts a packet of this length, so shorter fragments would only add headers.
#[cfg(feature = "std")]
const MIN_IPV4_FRAGMENT_LIMIT: usize = 552;
#[cfg(feature = "std")]
const MIN_IPV6_FRAGMENT_LIMIT: usize = 1280;

/// The position of a fragment in its packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// The value that all fragments of the packet share.
    pub identification: u32,
    /// The offset of its payload.
    pub offset: usize,
    /// Whether it ends the packet.
    pub is_last: bool,
}

/// The source, destination, protocol and identification that the fragments of one packet share.
pub type FragmentKey = ((IpAddr, IpAddr), (u8, u32));

/// A view of an IP packet without IPv4 options, and with no IPv6 extension but a fragment header.
#[derive(Clone, Copy, Debug)]
pub struct IpPacket<'a> {
    /// The whole packet.
    pub bytes: &'a [u8],
    /// The sender.
    pub source: IpAddr,
    /// The receiver.
    pub destination: IpAddr,
    /// The protocol number of the payload.
    pub protocol: u8,
    /// Present if the packet is a fragment.
    pub fragment: Option<Fragment>,
    /// The offset of the payload.
    pub header_length: usize,
    /// The length according to the header. It exceeds that of `bytes` in a quotation.
    pub declared_length: usize,
}

impl<'a> IpPacket<'a> {
    /// Parses a whole packet, and verifies its length and its header checksum.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, ParseError> {
        let packet = Self::parse_quotation(bytes)?;
        if packet.declared_length != bytes.len() {
            return Err(ParseError::Truncated);
        }
        let header = &bytes[..packet.header_length];
        match packet.is_ipv4() && finish_checksum(sum_bytes(header)) != [0; 2] {
            true => Err(ParseError::BadChecksum),
            false => Ok(packet),
        }
    }

    /// Parses the start of a packet, as an ICMP error quotes it.
    #[inline(always)]
    pub fn parse_quotation(bytes: &'a [u8]) -> Result<Self, ParseError> {
        let input = &mut &*bytes;
        let (source, destination, mut protocol, mut fragment, declared_length);
        match bytes.first() {
            Some(0x45) => {
                let ((_, length), (identification, flags)) =
                    <((u16, u16), (u16, u16))>::read(input)?;
                [_, protocol, _, _] = Field::read(input)?;
                let addresses = <(Ipv4Addr, Ipv4Addr)>::read(input)?;
                (source, destination) = (addresses.0.into(), addresses.1.into());
                declared_length = length.into();
                fragment = (flags & (2 * MORE_FRAGMENTS - 1) != 0).then_some(Fragment {
                    identification: identification.into(),
                    offset: usize::from(flags % MORE_FRAGMENTS) * 8,
                    is_last: flags & MORE_FRAGMENTS == 0,
                });
            }
            Some(0x60..=0x6f) => {
                let (_, length) = <(u32, u16)>::read(input)?;
                [protocol, _] = Field::read(input)?;
                let addresses = <(Ipv6Addr, Ipv6Addr)>::read(input)?;
                (source, destination) = (addresses.0.into(), addresses.1.into());
                (declared_length, fragment) = (IPV6_HEADER_LENGTH + usize::from(length), None);
                if protocol == IPV6_FRAGMENT {
                    [protocol, _] = Field::read(input)?;
                    let (flags, identification) = <(u16, u32)>::read(input)?;
                    fragment = Some(Fragment {
                        identification,
                        offset: usize::from(flags & !7),
                        is_last: flags & 1 == 0,
                    });
                }
            }
            _ => return Err(ParseError::UnsupportedPacket),
        }
        Ok(Self {
            bytes,
            source,
            destination,
            protocol,
            fragment,
            header_length: bytes.len() - input.len(),
            declared_length,
        })
    }

    /// Whether the packet is IPv4.
    #[inline(always)]
    pub fn is_ipv4(&self) -> bool {
        self.source.is_ipv4()
    }

    /// The time to live or hop limit.
    #[inline(always)]
    pub fn get_hop_limit(&self) -> u8 {
        self.bytes[get_hop_limit_offset(self.is_ipv4())]
    }

    /// The bytes after the header.
    #[inline(always)]
    pub fn get_payload(&self) -> &'a [u8] {
        &self.bytes[self.header_length..]
    }

    /// The key and the piece of this packet for a [`Reassembler`](crate::Reassembler), if it is a fragment.
    #[cfg(feature = "std")]
    pub fn build_piece(&self) -> Option<(FragmentKey, Piece)> {
        let fragment = self.fragment?;
        let key = (
            (self.source, self.destination),
            (self.protocol, fragment.identification),
        );
        let piece = Piece {
            offset: fragment.offset,
            is_last: fragment.is_last,
            header_length: self.header_length,
            bytes: self.bytes.to_vec(),
        };
        Some((key, piece))
    }

    /// Passes the packet to `emit`: whole if `max_length` is 0 or it fits, and otherwise as fragments. An IPv4
    /// packet keeps its identification, and an IPv6 one gets `identification`.
    #[cfg(feature = "std")]
    pub fn split_packet(&self, max_length: u16, identification: u32, mut emit: impl FnMut(&[u8])) {
        let (min_limit, header_length) = match self.is_ipv4() {
            true => (MIN_IPV4_FRAGMENT_LIMIT, IPV4_HEADER_LENGTH),
            false => (
                MIN_IPV6_FRAGMENT_LIMIT,
                IPV6_HEADER_LENGTH + FRAGMENT_HEADER_LENGTH,
            ),
        };
        let limit = min_limit.max(max_length.into());
        if max_length == 0 || self.bytes.len() <= limit || self.fragment.is_some() {
            return emit(self.bytes);
        }
        let (payload, step) = (self.get_payload(), (limit - header_length) / 8 * 8);
        let mut fragment = Vec::with_capacity(limit);
        for (index, chunk) in payload.chunks(step).enumerate() {
            let offset = (index * step) as u16;
            let has_more = u16::from(usize::from(offset) + chunk.len() < payload.len());
            fragment.clear();
            fragment.extend(&self.bytes[..self.header_length]);
            if self.is_ipv4() {
                let flags = has_more * MORE_FRAGMENTS + offset / 8;
                fragment[6..8].copy_from_slice(&flags.to_be_bytes());
            } else {
                fragment[6] = IPV6_FRAGMENT;
                fragment.extend([self.protocol, 0]);
                fragment.extend((offset + has_more).to_be_bytes());
                fragment.extend(identification.to_be_bytes());
            }
            fragment.extend(chunk);
            finish_header(&mut fragment);
            emit(&fragment);
        }
    }
}

/// The packet that all of its `fragments` make, in order, and the length of the longest.
#[cfg(feature = "std")]
pub fn join_fragments(fragments: &[Piece]) -> Result<(Vec<u8>, u16), ParseError> {
    let first = IpPacket::parse(&fragments.first().ok_or(ParseError::Truncated)?.bytes)?;
    let (mut packet, uncounted_length) = match first.is_ipv4() {
        true => (
            [&first.bytes[..6], &[0; 2], &first.bytes[8..20]].concat(),
            0,
        ),
        false => (
            [&first.bytes[..6], &[first.protocol], &first.bytes[7..40]].concat(),
            IPV6_HEADER_LENGTH,
        ),
    };
    (fragments.iter()).for_each(|fragment| packet.extend(fragment.get_payload()));
    u16::try_from(packet.len() - uncounted_length).or(Err(ParseError::InvalidField))?;
    finish_header(&mut packet);
    let lengths = fragments.iter().map(|fragment| fragment.bytes.len());
    let max_length = lengths.max().unwrap_or(0).try_into().unwrap_or(u16::MAX);
    Ok((packet, max_length))
}

/// A packet with the concatenation of `payload`. Both addresses have one IP version.
#[cfg(feature = "std")]
pub(crate) fn build_packet(
    addresses: (IpAddr, IpAddr),
    protocol: u8,
    payload: &[&[u8]],
) -> Vec<u8> {
    let mut packet = vec![0; get_header_length(addresses.0)];
    match addresses.0 {
        IpAddr::V4(_) => (packet[0], packet[8], packet[9]) = (0x45, HOP_LIMIT, protocol),
        IpAddr::V6(_) => (packet[0], packet[6], packet[7]) = (0x60, protocol, HOP_LIMIT),
    }
    write_addresses(&mut packet, addresses);
    payload.iter().for_each(|part| packet.extend(*part));
    finish_header(&mut packet);
    packet
}

/// The length of the header of an unfragmented packet from `source`.
#[cfg(feature = "std")]
pub(crate) fn get_header_length(source: IpAddr) -> usize {
    match source {
        IpAddr::V4(_) => IPV4_HEADER_LENGTH,
        IpAddr::V6(_) => IPV6_HEADER_LENGTH,
    }
}

/// Replaces the addresses of `packet`, if `addresses` have its IP version.
#[cfg(feature = "std")]
pub(crate) fn write_addresses(packet: &mut [u8], addresses: (IpAddr, IpAddr)) {
    match (packet[0] >> 4, addresses) {
        (4, (IpAddr::V4(source), IpAddr::V4(destination))) => {
            (source, destination).write(&mut &mut packet[12..]);
            write_header_checksum(packet);
        }
        (6, (IpAddr::V6(source), IpAddr::V6(destination))) => {
            (source, destination).write(&mut &mut packet[8..]);
        }
        _ => {}
    }
}

/// Writes the length of `packet` into its header.
#[cfg(feature = "std")]
pub(crate) fn finish_header(packet: &mut [u8]) {
    if packet[0] >> 4 == 4 {
        (packet.len() as u16).write(&mut &mut packet[2..]);
        write_header_checksum(packet);
    } else {
        ((packet.len() - IPV6_HEADER_LENGTH) as u16).write(&mut &mut packet[4..]);
    }
}

/// Replaces the time to live or hop limit of `packet`.
#[inline(always)]
pub fn write_hop_limit(packet: &mut [u8], is_ipv4: bool, hop_limit: u8) {
    packet[get_hop_limit_offset(is_ipv4)] = hop_limit;
    if is_ipv4 {
        write_header_checksum(packet);
    }
}

const fn get_hop_limit_offset(is_ipv4: bool) -> usize {
    if is_ipv4 { 8 } else { 7 }
}

#[inline(always)]
fn write_header_checksum(packet: &mut [u8]) {
    packet[10..12].fill(0);
    let checksum = finish_checksum(sum_bytes(&packet[..IPV4_HEADER_LENGTH]));
    packet[10..12].copy_from_slice(&checksum);
}
