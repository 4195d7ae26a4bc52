//! The version of a session's return address, and what the inner IP header says about that address.

use core::ops::Range;

use crate::ParseError;
use crate::checksum::{sum_bytes, update_checksum};
use crate::codec::Field;

/// The identification field, which has no meaning in an unfragmented packet (RFC 6864).
const IPV4_POSITION: Range<usize> = 4..6;
const IPV4_CHECKSUM: Range<usize> = 10..12;
/// The low 16 bits of the flow label.
const IPV6_POSITION: Range<usize> = 2..4;
const IPV4_HOP_LIMIT: usize = 8;
const IPV6_HOP_LIMIT: usize = 7;

/// Counts the changes of a device's underlay address in one session, modulo 2^16.
///
/// A backup has the counter of its record, and a segment that of its sender's backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(transparent)]
pub struct AddressCounter(pub u16);

impl AddressCounter {
    /// The counter of the address from which the SYN came.
    pub const INITIAL: Self = Self(0);

    /// Whether `self` is less than 2^15 ahead of `other` (RFC 1982).
    #[inline(always)]
    pub const fn is_after(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0).cast_signed() > 0
    }

    /// The counter after `self`.
    #[must_use]
    pub const fn get_next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    /// The first counter that is after both `self` and `other`.
    #[must_use]
    pub const fn get_next_after(self, other: Self) -> Self {
        if other.is_after(self) { other } else { self }.get_next()
    }

    /// The counter of the inner `packet`, which has at least its IP header.
    #[inline(always)]
    pub fn read_from_packet(packet: &[u8], is_ipv4: bool) -> Self {
        let offset = if is_ipv4 {
            IPV4_POSITION
        } else {
            IPV6_POSITION
        }
        .start;
        Self(u16::from_be_bytes([packet[offset], packet[offset + 1]]))
    }

    /// Stores the counter in the inner `packet`, and updates the checksum that covers it.
    #[inline]
    pub fn write_to_packet(self, packet: &mut [u8], is_ipv4: bool) {
        let bytes = self.0.to_be_bytes();
        if is_ipv4 {
            let old_sum = sum_bytes(&packet[IPV4_POSITION]);
            packet[IPV4_POSITION].copy_from_slice(&bytes);
            update_checksum(&mut packet[IPV4_CHECKSUM], old_sum, sum_bytes(&bytes));
        } else {
            packet[IPV6_POSITION].copy_from_slice(&bytes);
        }
    }
}

/// The hop limit of an inner packet whose device may be behind a NAT, or whose outside sender uses the anycast
/// address. Any other inner packet has 64, and no gateway decrements it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum NatMark {
    /// The NAT may admit only the gateway that the device sends to.
    Steered = 63,
    /// The device sends to the anycast address, from which every gateway answers it.
    Anycast = 62,
    /// The sender has no NAT, but routers choose its gateway.
    AnycastWithoutNat = 61,
}

impl NatMark {
    /// Sets the hop limit of the inner `packet`.
    #[inline]
    pub fn write_to_packet(self, packet: &mut [u8], is_ipv4: bool) {
        if is_ipv4 {
            let old_sum = sum_bytes(&packet[IPV4_HOP_LIMIT..][..2]);
            packet[IPV4_HOP_LIMIT] = self as u8;
            let new_sum = sum_bytes(&packet[IPV4_HOP_LIMIT..][..2]);
            update_checksum(&mut packet[IPV4_CHECKSUM], old_sum, new_sum);
        } else {
            packet[IPV6_HOP_LIMIT] = self as u8;
        }
    }

    /// The mark of the inner `packet`, if it has one.
    #[inline]
    pub fn read_from_packet(packet: &[u8], is_ipv4: bool) -> Option<Self> {
        let position = if is_ipv4 {
            IPV4_HOP_LIMIT
        } else {
            IPV6_HOP_LIMIT
        };
        [Self::Steered, Self::Anycast, Self::AnycastWithoutNat]
            .into_iter()
            .find(|&mark| mark as u8 == packet[position])
    }
}

impl Field<'_> for AddressCounter {
    #[inline]
    fn get_length(&self) -> usize {
        size_of::<u16>()
    }

    #[inline]
    fn write(&self, output: &mut &mut [u8]) {
        self.0.write(output);
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        Field::read(input).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use core::net::SocketAddr;

    use super::*;
    use crate::{Packet, PacketBuilder, SegmentHeader, Tuple};

    #[test]
    fn order_continues_across_the_wrap() {
        let (last, first) = (AddressCounter(u16::MAX), AddressCounter::INITIAL);
        assert!(first.is_after(last) && !last.is_after(first) && !first.is_after(first));
    }

    #[test]
    fn packet_keeps_valid_checksums() {
        for address in ["10.0.0.1:80", "[fd00::1]:80"] {
            let address: SocketAddr = address.parse().unwrap();
            let builder = PacketBuilder {
                tuple: Tuple {
                    source: address.into(),
                    destination: address.into(),
                },
                session: None,
                header: &SegmentHeader::default(),
                payload: [b"data", &[]],
            };
            let mut packet = vec![0; builder.get_length()];
            builder.write(&mut packet);
            let read_counter =
                |packet: &[u8]| AddressCounter::read_from_packet(packet, address.is_ipv4());
            assert_eq!(read_counter(&packet), AddressCounter::INITIAL);
            for counter in [1, 0xffff, 0x1234, 0].map(AddressCounter) {
                counter.write_to_packet(&mut packet, address.is_ipv4());
                for mark in [
                    NatMark::Steered,
                    NatMark::Anycast,
                    NatMark::AnycastWithoutNat,
                ] {
                    mark.write_to_packet(&mut packet, address.is_ipv4());
                    assert_eq!(
                        NatMark::read_from_packet(&packet, address.is_ipv4()),
                        Some(mark)
                    );
                }
                assert_eq!(read_counter(&packet), counter);
                assert_eq!(Packet::parse(&packet).unwrap().verify_checksums(), Ok(()));
            }
        }
    }
}
