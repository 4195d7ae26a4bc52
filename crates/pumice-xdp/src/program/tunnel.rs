//! The steps that the packets of plain peers share, whether they are TCP or UDP.

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::helpers::{bpf_xdp_adjust_head, bpf_xdp_adjust_tail};
use aya_ebpf::programs::XdpContext;
use pumice_wire::checksum::sum_bytes;
use pumice_wire::codec::Field;
use pumice_wire::{DatagramHeader, EndpointId, Frame, HolderEntry, SharedInteger, Tuple};

use super::maps::{self, Bucket, get_parameters};
use super::plain::get_bytes;
use super::underlay::{Underlay, select_output};
use super::{PACKET_OFFSET, erase_bounds, hide_value};
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{EndpointEntry, Headers, NextHop, Outcome, write_ethernet_header};

/// The encoding of a tuple of IPv6 addresses.
const MAX_TUPLE_LENGTH: usize = 2 * (17 + 2);

/// Makes a peer's packet, which has `length` and the checksum sum `sum`, the last field of `frame`, whose own is
/// empty. Returns the action that sends the datagram to `receiver`. After an error the packet is unchanged.
#[inline(always)]
pub(super) fn add_headers<const IS_IPV4: bool>(
    context: &XdpContext,
    frame: &Frame<'_>,
    (length, sum): (u16, u16),
    (receiver, next_hop, lane): (&EndpointEntry, &NextHop, u8),
) -> Result<u32, Outcome> {
    let header = maps::get_datagram_header(lane).ok_or(Outcome::NoLease)?;
    let offset = PACKET_OFFSET + frame.get_body_length();
    let padding = hide_value(context.data_end().wrapping_sub(context.data()))
        .wrapping_sub(ETHERNET_HEADER_LENGTH + usize::from(length));
    let growth = Headers::<IS_IPV4>::IP_OVERHEAD + offset;
    // SAFETY: no pointer into the frame is held.
    if unsafe {
        padding != 0 && bpf_xdp_adjust_tail(context.ctx, (padding as i32).wrapping_neg()) != 0
            || bpf_xdp_adjust_head(context.ctx, -(growth as i32)) != 0
    } {
        return Err(Outcome::NoNextHop);
    }
    if let Some(mut underlay) = Underlay::<IS_IPV4>::load(context)
        && let Some(payload) = underlay.get_payload(offset)
        && let Some(buffer) = maps::get_record_buffer()
    {
        // The sum is of a copy, since a read of the frame would wait until the writes have their new cache line.
        let copy = &mut buffer.datagram[..offset];
        write_prefix(copy, &header, frame, length);
        write_prefix(&mut payload[..offset], &header, frame, length);
        // An odd offset swaps the bytes of the packet's sum.
        let sum = sum_bytes(copy) + u64::from(sum.rotate_left(offset as u32 % 2 * 8));
        return Ok(underlay.send_frame(next_hop, &receiver.into(), sum));
    }
    Ok(xdp_action::XDP_DROP)
}

/// Fills `output` with what precedes the packet of `packet_length` in a datagram of one `frame`.
#[inline(always)]
fn write_prefix(output: &mut [u8], header: &DatagramHeader, frame: &Frame<'_>, packet_length: u16) {
    let body_length = packet_length + frame.get_body_length() as u16;
    (header.to_bytes(), (frame.get_type(), body_length)).write(&mut &mut output[..PACKET_OFFSET]);
    frame.write_body(&mut output[PACKET_OFFSET..]);
}

/// Makes the frame that of the IP packet at `offset`, and returns the action that sends it to `next_hop`. After an
/// error the frame is unchanged.
#[inline(always)]
pub(super) fn remove_headers(
    context: &XdpContext,
    offset: usize,
    next_hop: &NextHop,
    is_inner_ipv4: bool,
) -> Result<u32, Outcome> {
    // SAFETY: no pointer into the frame is held.
    if unsafe { bpf_xdp_adjust_head(context.ctx, (offset - ETHERNET_HEADER_LENGTH) as i32) } != 0 {
        return Err(Outcome::NoNextHop);
    }
    let Some(header) = get_bytes(context, 0, ETHERNET_HEADER_LENGTH) else {
        return Ok(xdp_action::XDP_DROP);
    };
    let output = &mut &mut header[..ETHERNET_HEADER_LENGTH];
    write_ethernet_header(output, next_hop, is_inner_ipv4);
    Ok(select_output(context, next_hop))
}

/// The holder that the entry for `key` in `bucket` names, or 0.
#[inline(always)]
pub(super) fn find_holder<const N: u32>(
    bucket: Option<&Bucket>,
    key: HolderEntry<N>,
) -> EndpointId {
    let entries = bucket.into_iter().flat_map(|bucket| &bucket.entries);
    let entry = (entries.map(|slot| HolderEntry(slot.get()))).find(|own| own.has_key(key));
    EndpointId(erase_bounds(entry.map_or(0, |entry| entry.get_holder_id().0 as usize)) as u32)
}

/// The hash by which a worker places the flow with a client's `tuple`.
#[inline(always)]
pub(super) fn compute_placement_hash(tuple: &Tuple, has_source_affinity: bool) -> u64 {
    let (key, mut bytes) = (&get_parameters().placement_key, [0; MAX_TUPLE_LENGTH]);
    tuple.write(&mut bytes.as_mut_slice());
    // The encoding of a tuple starts with that of its source's IP address.
    match has_source_affinity {
        true => key.compute_hash(&bytes[..tuple.source.ip.get_length()]),
        false => key.compute_hash(&bytes[..tuple.get_length()]),
    }
}
