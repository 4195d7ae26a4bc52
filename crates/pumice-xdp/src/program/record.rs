//! Reads the plaintext of a backup as a flow entry, at offsets that are constants for the verifier.
//!
//! `docs/development/protocol.md` has the layout. A gateway has sealed the record, so it needs no validation.

use core::net::IpAddr;

use pumice_wire::codec::Field;
use pumice_wire::{AddressCounter, InnerAddress, Nonce, ParseError, SessionFlags, Tuple};

use crate::{FlowContainer, FlowEnd, FlowEntry, FlowHeader, IPV6_WORD_COUNT, PackedIp};

const INSIDE_END_LENGTH: usize = 4 + 4 + 8;

/// The length of a record. `is_outside_ipv4` is `None` if both ends are inside.
pub(crate) const fn get_record_length(is_inner_ipv4: bool, is_outside_ipv4: Option<bool>) -> usize {
    let other_end_length = match is_outside_ipv4 {
        Some(is_ipv4) => 4 + get_address_length(is_ipv4),
        None => INSIDE_END_LENGTH,
    };
    size_of::<Nonce>()
        + 1
        + 4 * get_address_length(is_inner_ipv4)
        + INSIDE_END_LENGTH
        + other_end_length
}

const fn get_address_length(is_ipv4: bool) -> usize {
    1 + if is_ipv4 { 4 } else { 16 } + 2
}

/// The entry of the record at the start of `input`, whose addresses have the given versions.
#[inline(always)]
pub(crate) fn read_record<const N: usize, V: FlowContainer<N>>(
    mut input: &[u8],
    address_counter: AddressCounter,
    is_inner_ipv4: bool,
    is_outside_ipv4: bool,
) -> Result<V, ParseError> {
    let input = &mut input;
    let (_, flags) = <(Nonce, u8)>::read(input)?;
    let tuples = [
        read_tuple(input, is_inner_ipv4)?,
        read_tuple(input, is_inner_ipv4)?.reverse(),
    ];
    let mut outside_ip = PackedIp([0; IPV6_WORD_COUNT]);
    let (opener, is_opener_outside) = read_end(input, is_outside_ipv4, &mut outside_ip)?;
    let (acceptor, is_acceptor_outside) = read_end(input, is_outside_ipv4, &mut outside_ip)?;
    let header = FlowHeader::new(
        address_counter,
        SessionFlags::from_bits_retain(flags),
        [is_opener_outside, is_acceptor_outside],
        is_inner_ipv4,
    );
    Ok(V::new(
        FlowEntry::new(header, [opener, acceptor], tuples),
        outside_ip,
    ))
}

#[inline(always)]
fn read_tuple(input: &mut &[u8], is_ipv4: bool) -> Result<Tuple, ParseError> {
    Ok(Tuple {
        source: read_address(input, is_ipv4)?,
        destination: read_address(input, is_ipv4)?,
    })
}

#[inline(always)]
fn read_address(input: &mut &[u8], is_ipv4: bool) -> Result<InnerAddress, ParseError> {
    let _version = u8::read(input)?;
    Ok(InnerAddress {
        ip: match is_ipv4 {
            true => IpAddr::V4(Field::read(input)?),
            false => IpAddr::V6(Field::read(input)?),
        },
        port: Field::read(input)?,
    })
}

/// Returns the end and whether it is outside, in which case it also sets `outside_ip`.
#[inline(always)]
fn read_end(
    input: &mut &[u8],
    is_ipv4: bool,
    outside_ip: &mut PackedIp<IPV6_WORD_COUNT>,
) -> Result<(FlowEnd, bool), ParseError> {
    let mut end = FlowEnd {
        id_or_port: Field::read(input)?,
        incarnation: 0,
    };
    let is_outside = end.id_or_port == 0;
    if is_outside {
        let address = read_address(input, is_ipv4)?;
        (*outside_ip, end.id_or_port) = (PackedIp::pack(address.ip), address.port.into());
    } else {
        (end.incarnation, _) = <(u32, u64)>::read(input)?;
    }
    Ok((end, is_outside))
}
