//! Writes the Ethernet, IP and UDP headers of a datagram, for the program and for workers.

use pumice_wire::checksum::{finish_checksum, sum_bytes};
use pumice_wire::codec::Field;

use crate::{IPV6_WORD_COUNT, NextHop, PackedIp};

pub(crate) const PROTOCOL_UDP: u8 = 17;
/// Without a VLAN tag.
pub const ETHERNET_HEADER_LENGTH: usize = 14;
pub(crate) const DONT_FRAGMENT: u16 = 0x4000;
const UDP_HEADER_LENGTH: usize = 8;
const HOP_LIMIT: u8 = 64;

/// An address of the gateway's underlay IP version.
#[derive(Clone, Copy, Debug)]
pub struct UnderlayAddress {
    /// The IP address.
    pub ip: PackedIp<IPV6_WORD_COUNT>,
    /// The UDP port.
    pub port: u16,
}

impl UnderlayAddress {
    /// The index of the hint that names the endpoint at this address.
    #[inline(always)]
    pub fn get_hint_index(&self) -> u32 {
        let [a, b, c, d] = self.ip.0;
        let key = u64::from(a ^ c) << 32 ^ u64::from(b ^ d) << 16 ^ u64::from(self.port);
        crate::get_first_index(key, crate::ENDPOINT_HINT_COUNT)
    }
}

impl From<&crate::EndpointEntry> for UnderlayAddress {
    #[inline(always)]
    fn from(entry: &crate::EndpointEntry) -> Self {
        Self {
            ip: entry.ip,
            port: entry.port as u16,
        }
    }
}

impl From<core::net::SocketAddr> for UnderlayAddress {
    #[inline]
    fn from(address: core::net::SocketAddr) -> Self {
        Self {
            ip: PackedIp::pack(address.ip()),
            port: address.port(),
        }
    }
}

/// The headers of an unfragmented UDP datagram without IP options.
pub struct Headers<const IS_IPV4: bool>;

impl<const IS_IPV4: bool> Headers<IS_IPV4> {
    /// Their length, which is the offset of the payload.
    pub const LENGTH: usize = Self::UDP_OFFSET + UDP_HEADER_LENGTH;
    /// The length of the IP and UDP headers.
    pub const IP_OVERHEAD: usize = Self::LENGTH - ETHERNET_HEADER_LENGTH;
    pub(crate) const ETHER_TYPE: u16 = if IS_IPV4 { 0x0800 } else { 0x86dd };
    pub(crate) const IP_WORD_COUNT: usize = if IS_IPV4 { 1 } else { IPV6_WORD_COUNT };
    pub(crate) const SOURCE_OFFSET: usize = ETHERNET_HEADER_LENGTH + if IS_IPV4 { 12 } else { 8 };
    pub(crate) const DESTINATION_OFFSET: usize = Self::SOURCE_OFFSET + 4 * Self::IP_WORD_COUNT;
    pub(crate) const UDP_OFFSET: usize = Self::DESTINATION_OFFSET + 4 * Self::IP_WORD_COUNT;

    /// Fills `headers`, which has [`Self::LENGTH`] bytes, as a socket would for a payload with
    /// `payload_length` and the checksum sum `payload_sum`.
    #[inline(always)]
    pub fn write(
        headers: &mut [u8],
        hop: &NextHop,
        [source, destination]: [&UnderlayAddress; 2],
        payload_length: u16,
        payload_sum: u64,
    ) {
        // The sums are of the values, since a read of `headers` would wait until the writes have their cache line.
        let [length_high, length_low] = (payload_length + UDP_HEADER_LENGTH as u16).to_be_bytes();
        let address_sum: u64 = (0..Self::IP_WORD_COUNT)
            .map(|index| u64::from(source.ip.0[index]) + u64::from(destination.ip.0[index]))
            .sum();
        let output = &mut &mut *headers;
        write_ethernet_header(output, hop, IS_IPV4);
        if IS_IPV4 {
            let [high, low] = (payload_length + Self::IP_OVERHEAD as u16).to_be_bytes();
            let [flags, _] = DONT_FRAGMENT.to_be_bytes();
            let fields = [0x45, 0, high, low, 0, 0, flags, 0, HOP_LIMIT, PROTOCOL_UDP];
            (fields, finish_checksum(sum_bytes(&fields) + address_sum)).write(output);
        } else {
            [
                0x60,
                0,
                0,
                0,
                length_high,
                length_low,
                PROTOCOL_UDP,
                HOP_LIMIT,
            ]
            .write(output);
        }
        for index in 0..Self::IP_WORD_COUNT {
            source.ip.0[index].to_ne_bytes().write(output);
        }
        for index in 0..Self::IP_WORD_COUNT {
            destination.ip.0[index].to_ne_bytes().write(output);
        }
        let [[a, b], [c, d]] = [source.port, destination.port].map(u16::to_be_bytes);
        let fields = [a, b, c, d, length_high, length_low];
        let pseudo_header_sum =
            address_sum + sum_bytes(&[0, PROTOCOL_UDP, length_high, length_low]);
        let sum = pseudo_header_sum + sum_bytes(&fields) + payload_sum;
        // A zero field means that there is no checksum (RFC 768).
        let checksum = match u16::from_ne_bytes(finish_checksum(sum)) {
            0 => u16::MAX,
            checksum => checksum,
        };
        (fields, checksum.to_ne_bytes()).write(output);
    }

    /// Clears DF in the IPv4 `headers` that [`Self::write`] has filled, and sets their `identification`.
    #[inline(always)]
    pub fn allow_fragmentation(headers: &mut [u8], identification: u16) {
        let ip_header = &mut headers[ETHERNET_HEADER_LENGTH..Self::UDP_OFFSET];
        (identification, 0u16).write(&mut &mut ip_header[4..]);
        0u16.write(&mut &mut ip_header[10..]);
        finish_checksum(sum_bytes(ip_header)).write(&mut &mut ip_header[10..]);
    }
}

/// Writes the header of a frame for `hop` that carries an IPv4 or IPv6 packet.
#[inline(always)]
pub fn write_ethernet_header(output: &mut &mut [u8], hop: &NextHop, is_ipv4: bool) {
    for word in hop.mac_addresses {
        word.to_ne_bytes().write(output);
    }
    [Headers::<false>::ETHER_TYPE, Headers::<true>::ETHER_TYPE][usize::from(is_ipv4)].write(output);
}
