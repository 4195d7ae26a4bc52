//! Inner packets: IPv4 or IPv6, then TCP with the session option first.

use core::net::IpAddr;
use core::ops::Range;

use crate::checksum::{finish_checksum, fold_sum, sum_bytes, update_checksum};
use crate::codec::{Field, write_bytes};
use crate::tcp_options::{get_options_length, read_options, write_options};
use crate::{
    EndpointId, InnerAddress, ParseError, SegmentHeader, SequenceNumber, SessionId, TcpFlags,
    Tuple, wire_struct,
};

const IPV4_HEADER_LENGTH: usize = 20;
const IPV6_HEADER_LENGTH: usize = 40;
const TCP_HEADER_LENGTH: usize = 20;
const SESSION_OPTION_LENGTH: usize = 16;
const PROTOCOL_TCP: u8 = 6;
const HOP_LIMIT: u8 = 64;
const DONT_FRAGMENT: u16 = 0x4000;
/// Kind 253, length 16 and the experiment identifier "PU" (RFC 6994).
const SESSION_OPTION_PREFIX: [u8; 4] = [253, SESSION_OPTION_LENGTH as u8, 0x50, 0x55];

const IPV4_CHECKSUM: Range<usize> = 10..12;
const IPV4_ADDRESSES: Range<usize> = 12..20;
const IPV6_ADDRESSES: Range<usize> = 8..40;
const TCP_PORTS: Range<usize> = 0..4;
const TCP_CHECKSUM: Range<usize> = 16..18;
const TCP_SESSION: Range<usize> = 24..36;

wire_struct! {
    /// The value of the session option.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SessionOption {
        /// Toward a gateway: the sender on a SYN or SYN-ACK, else its peer. From one: the sender.
        pub endpoint_id: EndpointId,
        /// The session. On a SYN toward a gateway this is the opener's nonce.
        pub session_id: SessionId,
    }
}

/// The fields of the IP header that belong to a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IpFields {
    /// The differentiated services codepoint (RFC 2474), below 64.
    pub dscp: u8,
    /// IPv4 only. It tells the fragments of different packets apart if a router clears DF.
    pub identification: u16,
}

/// The IP and TCP headers and the session option of a segment without other options.
pub const fn get_base_header_length(is_ipv4: bool) -> usize {
    get_ip_header_length(is_ipv4) + TCP_HEADER_LENGTH + SESSION_OPTION_LENGTH
}

const fn get_ip_header_length(is_ipv4: bool) -> usize {
    if is_ipv4 {
        IPV4_HEADER_LENGTH
    } else {
        IPV6_HEADER_LENGTH
    }
}

/// The sum of the pseudo-header and the TCP segment of a well-formed `packet`.
#[inline]
fn sum_segment(packet: &[u8], is_ipv4: bool) -> u64 {
    sum_pseudo_header(packet, is_ipv4) + sum_bytes(&packet[get_ip_header_length(is_ipv4)..])
}

#[inline]
fn sum_pseudo_header(packet: &[u8], is_ipv4: bool) -> u64 {
    let addresses = get_address_range(is_ipv4);
    sum_protocol_and_length(packet.len() - addresses.end) + sum_bytes(&packet[addresses])
}

/// In both IP versions the addresses directly precede the TCP header.
pub(crate) const fn get_address_range(is_ipv4: bool) -> Range<usize> {
    if is_ipv4 {
        IPV4_ADDRESSES
    } else {
        IPV6_ADDRESSES
    }
}

/// The sum of the pseudo-header without its addresses.
#[inline(always)]
fn sum_protocol_and_length(segment_length: usize) -> u64 {
    let [high, low] = (segment_length as u16).to_be_bytes();
    sum_bytes(&[0, PROTOCOL_TCP, high, low])
}

/// The folded sum of all of `packet` if its TCP checksum is correct. It reads only the IP header,
/// since the addresses and the segment then cancel the rest of the pseudo-header.
#[inline(always)]
pub fn sum_valid_packet(packet: &[u8], is_ipv4: bool) -> u16 {
    let addresses = get_address_range(is_ipv4);
    let pseudo_header_sum = sum_protocol_and_length(packet.len() - addresses.end);
    fold_sum(sum_bytes(&packet[..addresses.start]) + u64::from(!fold_sum(pseudo_header_sum)))
}

/// A view of an inner packet whose lengths have been validated.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    bytes: &'a [u8],
    tcp_header: &'a [u8; TCP_HEADER_LENGTH],
    options: &'a [u8],
    /// The TCP payload.
    pub payload: &'a [u8],
    /// The addresses and ports.
    pub tuple: Tuple,
}

impl<'a> Packet<'a> {
    /// Validates the lengths in `bytes`, but neither checksums nor options.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, ParseError> {
        Self::parse_version(bytes, bytes.first().is_none_or(|byte| byte >> 4 != 6))
    }

    /// Like [`Self::parse`], for one IP version. If `is_ipv4` is a constant, so is the offset of
    /// every byte read, as the BPF verifier requires.
    #[inline(always)]
    pub fn parse_version(bytes: &'a [u8], is_ipv4: bool) -> Result<Self, ParseError> {
        let mut input = bytes;
        let (source_ip, destination_ip) = read_ip_header(&mut input, is_ipv4)?;
        let (tcp_header, rest) = input.split_first_chunk().ok_or(ParseError::Truncated)?;
        let options_length = (usize::from(tcp_header[12] >> 4) * 4)
            .checked_sub(TCP_HEADER_LENGTH)
            .ok_or(ParseError::InvalidField)?;
        let (options, payload) = rest
            .split_at_checked(options_length)
            .ok_or(ParseError::Truncated)?;
        let tuple = Tuple {
            source: InnerAddress {
                ip: source_ip,
                port: u16::read(&mut input)?,
            },
            destination: InnerAddress {
                ip: destination_ip,
                port: u16::read(&mut input)?,
            },
        };
        Ok(Self {
            bytes,
            tcp_header,
            options,
            payload,
            tuple,
        })
    }

    /// The whole packet.
    #[inline]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The differentiated services codepoint.
    #[inline]
    pub fn get_dscp(&self) -> u8 {
        let first_word = u16::from_be_bytes([self.bytes[0], self.bytes[1]]);
        let shift = if self.tuple.source.ip.is_ipv4() { 2 } else { 6 };
        (first_word >> shift) as u8 & 0x3f
    }

    /// The TCP control bits.
    #[inline]
    pub fn get_flags(&self) -> TcpFlags {
        TcpFlags::from_bits_truncate(self.tcp_header[13])
    }

    /// The sequence number.
    #[inline]
    pub fn get_sequence(&self) -> SequenceNumber {
        SequenceNumber(u32::from_be_bytes(self.tcp_header.as_chunks().0[1]))
    }

    /// The acknowledgment field, whatever the flags.
    #[inline]
    pub fn get_acknowledgment(&self) -> SequenceNumber {
        SequenceNumber(u32::from_be_bytes(self.tcp_header.as_chunks().0[2]))
    }

    /// The sequence number that follows the segment.
    #[inline(always)]
    pub fn get_end_sequence(&self) -> SequenceNumber {
        let has_flag = |flag| u32::from(self.get_flags().contains(flag));
        self.get_sequence()
            + (self.payload.len() as u32 + has_flag(TcpFlags::SYN) + has_flag(TcpFlags::FIN))
    }

    /// The session option, which must be the first one.
    #[inline]
    pub fn get_session_option(&self) -> Result<SessionOption, ParseError> {
        match self.options.split_first_chunk() {
            Some((&SESSION_OPTION_PREFIX, mut value)) => {
                SessionOption::read(&mut value).or(Err(ParseError::InvalidTcpOption))
            }
            _ => Err(ParseError::MissingSessionOption),
        }
    }

    /// Parses the TCP header with its options.
    #[inline]
    pub fn parse_header(&self) -> Result<SegmentHeader, ParseError> {
        let (sequence, acknowledgment) = Field::read(&mut &self.tcp_header[4..])?;
        let mut header = SegmentHeader {
            sequence: SequenceNumber(sequence),
            acknowledgment: SequenceNumber(acknowledgment),
            flags: self.get_flags(),
            window: u16::read(&mut &self.tcp_header[14..])?,
            ..SegmentHeader::default()
        };
        if header.flags.contains(TcpFlags::URG) {
            header.urgent_pointer = u16::read(&mut &self.tcp_header[18..])?;
        }
        read_options(self.options, &mut header)?;
        Ok(header)
    }

    /// Verifies the TCP checksum and, for IPv4, the header checksum.
    #[inline]
    pub fn verify_checksums(&self) -> Result<(), ParseError> {
        let is_ipv4 = self.tuple.source.ip.is_ipv4();
        let is_correct = |sum| finish_checksum(sum) == [0; 2];
        let is_valid = is_correct(sum_segment(self.bytes, is_ipv4))
            && (!is_ipv4 || is_correct(sum_bytes(&self.bytes[..IPV4_HEADER_LENGTH])));
        is_valid.then_some(()).ok_or(ParseError::BadChecksum)
    }
}

/// Consumes the IP header of the packet `input`, and returns its source and destination.
#[inline(always)]
fn read_ip_header(input: &mut &[u8], is_ipv4: bool) -> Result<(IpAddr, IpAddr), ParseError> {
    let packet_length = input.len();
    let (declared_length, is_supported, source, destination);
    if !is_ipv4 {
        let fields: [u8; IPV6_ADDRESSES.start] = Field::read(input)?;
        declared_length =
            IPV6_HEADER_LENGTH + usize::from(u16::from_be_bytes([fields[4], fields[5]]));
        is_supported = fields[0] >> 4 == 6 && fields[6] == PROTOCOL_TCP;
        source = IpAddr::V6(Field::read(input)?);
        destination = IpAddr::V6(Field::read(input)?);
    } else {
        let fields: [u8; IPV4_ADDRESSES.start] = Field::read(input)?;
        let fragment = u16::from_be_bytes([fields[6], fields[7]]) & !DONT_FRAGMENT;
        declared_length = usize::from(u16::from_be_bytes([fields[2], fields[3]]));
        is_supported = fields[0] == 0x45 && fragment == 0 && fields[9] == PROTOCOL_TCP;
        source = IpAddr::V4(Field::read(input)?);
        destination = IpAddr::V4(Field::read(input)?);
    }
    if !is_supported {
        return Err(ParseError::UnsupportedPacket);
    }
    if declared_length != packet_length {
        return Err(ParseError::Truncated);
    }
    Ok((source, destination))
}

#[inline(always)]
fn write_addresses(tuple: &Tuple, output: &mut &mut [u8]) {
    write_ip(tuple.source.ip, output);
    write_ip(tuple.destination.ip, output);
}

#[inline(always)]
fn write_ip(ip: IpAddr, output: &mut &mut [u8]) {
    match ip {
        IpAddr::V4(ip) => ip.write(output),
        IpAddr::V6(ip) => ip.write(output),
    }
}

/// The parts of an inner packet to write.
#[derive(Clone, Copy, Debug)]
pub struct PacketBuilder<'a> {
    /// The addresses, both of one IP version.
    pub tuple: Tuple,
    /// The session option. Packets for the kernel's TCP have none.
    pub session: Option<SessionOption>,
    /// The rest of the TCP header.
    pub header: &'a SegmentHeader,
    /// The payload, in two parts because it may wrap around a ring buffer.
    pub payload: [&'a [u8]; 2],
}

impl<'a> PacketBuilder<'a> {
    /// A segment without payload and without the session option.
    #[inline]
    pub fn for_plain_header(tuple: Tuple, header: &'a SegmentHeader) -> Self {
        Self {
            tuple,
            session: None,
            header,
            payload: [&[], &[]],
        }
    }

    /// Writes the packet to a new vector.
    #[cfg(feature = "std")]
    pub fn to_vec(&self) -> Vec<u8> {
        let mut packet = vec![0; self.get_length()];
        self.write(&mut packet);
        packet
    }

    /// Passes the segment to `emit`, in equal parts if it is longer than `max_length`, which exceeds the
    /// length of its headers. It is not a SYN.
    #[inline]
    pub fn split_segment(&self, max_length: usize, mut emit: impl FnMut(&PacketBuilder<'_>)) {
        if self.get_length() <= max_length {
            return emit(self);
        }
        let (mut header, mut payload) = (self.header.clone(), self.payload);
        let length = payload[0].len() + payload[1].len();
        let max_payload_length = max_length - (self.get_length() - length);
        let part_length = length.div_ceil(length.div_ceil(max_payload_length));
        while payload[0].len() + payload[1].len() > max_payload_length {
            let (head, tail);
            (head, payload[0]) = payload[0].split_at(part_length.min(payload[0].len()));
            (tail, payload[1]) = payload[1].split_at(part_length - head.len());
            let part = SegmentHeader {
                flags: header.flags - TcpFlags::FIN - TcpFlags::PSH,
                ..header.clone()
            };
            emit(&PacketBuilder {
                header: &part,
                payload: [head, tail],
                ..*self
            });
            header.sequence += part_length as u32;
            header.urgent_pointer = header.urgent_pointer.saturating_sub(part_length as u16);
            header.flags.set(TcpFlags::URG, header.urgent_pointer > 0);
        }
        emit(&PacketBuilder {
            header: &header,
            payload,
            ..*self
        });
    }

    #[inline]
    fn get_tcp_header_length(&self) -> usize {
        TCP_HEADER_LENGTH
            + self.session.map_or(0, |_| SESSION_OPTION_LENGTH)
            + get_options_length(self.header, self.session.is_some())
    }

    /// The length of the packet.
    #[inline]
    pub fn get_length(&self) -> usize {
        get_ip_header_length(self.tuple.source.ip.is_ipv4())
            + self.get_tcp_header_length()
            + self.payload[0].len()
            + self.payload[1].len()
    }

    /// Writes the packet, with checksums, to `packet`, whose length is [`Self::get_length`].
    #[inline]
    pub fn write(&self, packet: &mut [u8]) {
        self.write_with_fields(IpFields::default(), packet);
    }

    /// Like [`Self::write`], with `fields` in the IP header.
    pub fn write_with_fields(&self, fields: IpFields, packet: &mut [u8]) {
        let is_ipv4 = self.tuple.source.ip.is_ipv4();
        let packet_length = packet.len() as u16;
        let output = &mut &mut *packet;
        self.write_headers(fields, packet_length, output);
        write_bytes(output, self.payload[0]);
        write_bytes(output, self.payload[1]);
        let checksum = finish_checksum(sum_segment(packet, is_ipv4));
        write_checksums(packet, is_ipv4, checksum);
    }

    /// Writes only the headers to the start of `packet`, whose other bytes are the payload. The TCP
    /// checksum field gets the sum of the pseudo-header, as checksum offload expects.
    pub fn write_offloaded_headers(&self, packet: &mut [u8]) {
        let is_ipv4 = self.tuple.source.ip.is_ipv4();
        self.write_headers(IpFields::default(), packet.len() as u16, &mut &mut *packet);
        let sum = sum_pseudo_header(packet, is_ipv4);
        write_checksums(packet, is_ipv4, finish_checksum(sum).map(|byte| !byte));
    }

    #[inline]
    fn write_headers(&self, fields: IpFields, packet_length: u16, output: &mut &mut [u8]) {
        if self.tuple.source.ip.is_ipv4() {
            ([0x45, fields.dscp << 2], packet_length).write(output);
            (fields.identification, DONT_FRAGMENT).write(output);
            [HOP_LIMIT, PROTOCOL_TCP, 0, 0].write(output);
        } else {
            let first_word = [0x60 | fields.dscp >> 2, fields.dscp << 6, 0, 0];
            (first_word, packet_length - IPV6_HEADER_LENGTH as u16).write(output);
            [PROTOCOL_TCP, HOP_LIMIT].write(output);
        }
        write_addresses(&self.tuple, output);
        (self.tuple.source.port, self.tuple.destination.port).write(output);
        (self.header.sequence.0, self.header.acknowledgment.0).write(output);
        let data_offset = ((self.get_tcp_header_length() / 4) << 4) as u8;
        ([data_offset, self.header.flags.bits()], self.header.window).write(output);
        (0u16, self.header.urgent_pointer).write(output);
        if let Some(session) = self.session {
            (SESSION_OPTION_PREFIX, session).write(output);
        }
        write_options(self.header, self.session.is_some(), output);
    }
}

/// Stores `tcp_checksum` and, for IPv4, the header checksum, whose field is zero.
#[inline]
fn write_checksums(packet: &mut [u8], is_ipv4: bool, tcp_checksum: [u8; 2]) {
    let (ip_header, segment) = packet.split_at_mut(get_ip_header_length(is_ipv4));
    segment[TCP_CHECKSUM].copy_from_slice(&tcp_checksum);
    if is_ipv4 {
        let checksum = finish_checksum(sum_bytes(ip_header));
        ip_header[IPV4_CHECKSUM].copy_from_slice(&checksum);
    }
}

/// Rewrites the tuple and the session option of `packet`, updating checksums incrementally so
/// that a corrupt packet stays corrupt. `packet` has the session option and `tuple`'s IP version,
/// and may be cut off after that option.
#[inline(always)]
pub fn translate_packet(packet: &mut [u8], tuple: &Tuple, session: SessionOption) {
    let (segment, old_address_sum, new_address_sum);
    if tuple.source.ip.is_ipv4() {
        old_address_sum = sum_bytes(&packet[IPV4_ADDRESSES]);
        write_addresses(tuple, &mut &mut packet[IPV4_ADDRESSES]);
        new_address_sum = sum_bytes(&packet[IPV4_ADDRESSES]);
        update_checksum(&mut packet[IPV4_CHECKSUM], old_address_sum, new_address_sum);
        segment = &mut packet[IPV4_HEADER_LENGTH..];
    } else {
        old_address_sum = sum_bytes(&packet[IPV6_ADDRESSES]);
        write_addresses(tuple, &mut &mut packet[IPV6_ADDRESSES]);
        new_address_sum = sum_bytes(&packet[IPV6_ADDRESSES]);
        segment = &mut packet[IPV6_HEADER_LENGTH..];
    }
    let sum_fields =
        |segment: &[u8]| sum_bytes(&segment[TCP_PORTS]) + sum_bytes(&segment[TCP_SESSION]);
    let old_sum = old_address_sum + sum_fields(segment);
    (tuple.source.port, tuple.destination.port).write(&mut &mut segment[TCP_PORTS]);
    session.write(&mut &mut segment[TCP_SESSION]);
    let new_sum = new_address_sum + sum_fields(segment);
    update_checksum(&mut segment[TCP_CHECKSUM], old_sum, new_sum);
}
