//! Adds and removes the tunnel's headers for plain TCP peers, by the table that the workers fill.

use core::sync::atomic::Ordering::Relaxed;

use aya_ebpf::bindings::{BPF_F_MMAPABLE, BPF_F_NO_PREALLOC, xdp_action};
use aya_ebpf::helpers::{bpf_ktime_get_ns, bpf_xdp_adjust_head, bpf_xdp_adjust_tail};
use aya_ebpf::macros::map;
use aya_ebpf::maps::{Array, LpmTrie, lpm_trie::Key};
use aya_ebpf::programs::XdpContext;
use pumice_wire::checksum::sum_bytes;
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, DatagramHeader, HOLDER_BUCKET_LENGTH, HolderBucket, HolderEntry, Incarnation,
    LinkToken, PLAIN_FRAME_TYPE, PLAIN_PACKET_OFFSET, Packet, SequenceNumber, SequenceTag,
    TcpFlags, Tuple, sum_valid_packet,
};

use super::atomic::{AtomicU32, AtomicU64};
use super::maps::{self, get_parameters};
use super::underlay::{Underlay, select_output};
use super::{PACKET_OFFSET, bound_index, erase_bounds, get_worker_lane, hide_value, rings};
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{
    EndpointEntry, Headers, Outcome, PackedIp, PrefixKey, RingClass, write_ethernet_header,
};

#[map]
static HOLDERS: Array<HolderBucket<AtomicU64, AtomicU32>> =
    Array::with_max_entries(1, BPF_F_MMAPABLE);
/// The service addresses and egress prefixes.
#[map]
static PLAIN_PREFIXES: LpmTrie<PrefixKey, u8> =
    LpmTrie::with_max_entries(1 << 16, BPF_F_NO_PREALLOC);

/// What the steps for one packet pass on.
#[repr(C)]
struct Segment {
    /// The key of the peer's tuple, and then the entry that has it.
    entry: HolderEntry,
    bucket_index: u32,
    /// With `destination`, it is a [`Key`] of [`PLAIN_PREFIXES`].
    prefix_bit_count: u32,
    destination: PrefixKey,
    /// What the driver does with the frame.
    action: u32,
    end: SequenceNumber,
    length: u16,
    sum: u16,
    flags: TcpFlags,
}

impl Segment {
    const EMPTY: Self = Self {
        entry: HolderEntry(0),
        bucket_index: 0,
        prefix_bit_count: PrefixKey::BIT_COUNT,
        action: xdp_action::XDP_PASS,
        destination: PrefixKey {
            is_ipv4: 0,
            ip: PackedIp([0; 4]),
        },
        end: SequenceNumber(0),
        length: 0,
        sum: 0,
        flags: TcpFlags::empty(),
    };

    /// A copy of the packed [`Key`] could be misaligned on the stack, which the verifier refuses.
    #[inline(always)]
    fn get_prefix_key(&self) -> &Key<PrefixKey> {
        // SAFETY: the two adjacent fields have the layout of a `Key`.
        unsafe {
            &*core::ptr::from_ref(self)
                .byte_add(core::mem::offset_of!(Self, prefix_bit_count))
                .cast()
        }
    }

    /// The flow log records each FIN and RST of an inside end.
    #[inline(always)]
    fn needs_worker(&self, is_from_peer: bool) -> bool {
        let is_logged = !is_from_peer && get_parameters().reports_fins == 0;
        self.flags.contains(TcpFlags::SYN)
            || is_logged && self.flags.intersects(TcpFlags::FIN | TcpFlags::RST)
    }
}

/// Returns the action for a frame that is not for the gateway's own addresses.
#[inline(never)]
pub(super) fn handle_peer_frame<const IS_IPV4: bool>(context: &XdpContext) -> u32 {
    let segment = &mut { Segment::EMPTY };
    if get_parameters().holder_bucket_count == 0
        || parse_peer_frame(context, segment).is_none()
        || PLAIN_PREFIXES.get(segment.get_prefix_key()).is_none()
    {
        return xdp_action::XDP_PASS;
    }
    let outcome = encapsulate_packet::<IS_IPV4>(context, segment);
    maps::count_outcome(outcome);
    let lane = get_worker_lane(segment.bucket_index as u8);
    let class = if segment.flags == TcpFlags::SYN {
        RingClass::Opening
    } else {
        RingClass::Outside
    };
    if outcome != Outcome::Forwarded
        && let Some(ring_outcome) =
            rings::push_plain_packet(context, class, lane, segment.length.into())
    {
        maps::count_outcome(ring_outcome);
        return xdp_action::XDP_DROP;
    }
    segment.action
}

#[inline(always)]
fn parse_peer_frame(context: &XdpContext, segment: &mut Segment) -> Option<()> {
    let header = get_bytes(context, 0, ETHERNET_HEADER_LENGTH)?;
    match u16::from_be_bytes([header[12], header[13]]) {
        Headers::<true>::ETHER_TYPE => {
            parse_packet::<true>(context, ETHERNET_HEADER_LENGTH, segment)
        }
        Headers::<false>::ETHER_TYPE => {
            parse_packet::<false>(context, ETHERNET_HEADER_LENGTH, segment)
        }
        _ => None,
    }
}

/// Fills `segment` from the TCP packet at `offset`, which Ethernet padding may follow.
#[inline(never)]
fn parse_packet<const IS_INNER_IPV4: bool>(
    context: &XdpContext,
    offset: usize,
    segment: &mut Segment,
) -> Option<()> {
    let bytes = get_bytes(context, offset, if IS_INNER_IPV4 { 40 } else { 60 })?;
    segment.length = match IS_INNER_IPV4 {
        true => u16::from_be_bytes([bytes[2], bytes[3]]),
        false => u16::from_be_bytes([bytes[4], bytes[5]]).checked_add(40)?,
    };
    let bytes = bytes.get(..segment.length.into())?;
    let packet = Packet::parse_version(bytes, IS_INNER_IPV4).ok()?;
    let destination = PrefixKey::from(packet.tuple.destination.ip);
    let locate = |tuple: &Tuple| {
        HolderEntry::locate(
            u64::from_ne_bytes(get_parameters().holder_seed),
            get_parameters().holder_bucket_count,
            tuple,
        )
    };
    (segment.bucket_index, segment.entry) = match offset {
        ETHERNET_HEADER_LENGTH => locate(&packet.tuple),
        _ => locate(&packet.tuple.reverse()),
    };
    segment.destination.is_ipv4 = destination.is_ipv4;
    for (target, word) in segment.destination.ip.0.iter_mut().zip(destination.ip.0) {
        // SAFETY: `target` is a reference. Ordinary stores would be merged into misaligned ones.
        unsafe { core::ptr::write_volatile(target, word) };
    }
    segment.sum = sum_valid_packet(bytes, IS_INNER_IPV4);
    segment.flags = packet.get_flags();
    segment.end = packet.get_end_sequence();
    Some(())
}

#[inline(never)]
fn encapsulate_packet<const IS_IPV4: bool>(context: &XdpContext, segment: &mut Segment) -> Outcome {
    (try_encapsulate::<IS_IPV4>(context, segment).err()).unwrap_or(Outcome::Forwarded)
}

#[inline(always)]
fn try_encapsulate<const IS_IPV4: bool>(
    context: &XdpContext,
    segment: &mut Segment,
) -> Result<(), Outcome> {
    if segment.needs_worker(true) {
        return Err(Outcome::ControlFlag);
    }
    find_holder(segment).ok_or(Outcome::FlowMiss)?;
    let (holder, link_secret) = find_leased_holder(segment)?;
    let length =
        Headers::<IS_IPV4>::IP_OVERHEAD + PLAIN_PACKET_OFFSET + usize::from(segment.length);
    let next_hop = (maps::find_next_hop(&holder.ip))
        .filter(|hop| length as u32 <= hop.mtu.min(get_parameters().path_mtu))
        .ok_or(Outcome::NoNextHop)?;
    let header = maps::get_datagram_header(get_worker_lane(segment.bucket_index as u8))
        .ok_or(Outcome::NoLease)?;
    let token = LinkToken {
        endpoint_id: segment.entry.get_holder_id(),
        secret: link_secret,
    };
    let body_length = segment.length + (PLAIN_PACKET_OFFSET - PACKET_OFFSET) as u16;
    let padding = hide_value(context.data_end().wrapping_sub(context.data()))
        .wrapping_sub(ETHERNET_HEADER_LENGTH + usize::from(segment.length));
    let growth = Headers::<IS_IPV4>::IP_OVERHEAD + PLAIN_PACKET_OFFSET;
    // SAFETY: no pointer into the frame is held.
    if unsafe {
        padding != 0 && bpf_xdp_adjust_tail(context.ctx, (padding as i32).wrapping_neg()) != 0
            || bpf_xdp_adjust_head(context.ctx, -(growth as i32)) != 0
    } {
        return Err(Outcome::NoNextHop);
    }
    segment.action = xdp_action::XDP_DROP;
    if let Some(mut underlay) = Underlay::<IS_IPV4>::load(context)
        && let Some(payload) = underlay.get_payload(PLAIN_PACKET_OFFSET)
    {
        ((header.to_bytes(), (PLAIN_FRAME_TYPE, body_length)), token)
            .write(&mut &mut payload[..PLAIN_PACKET_OFFSET]);
        // The packet starts at an odd offset, which swaps the bytes of its sum.
        let sum = sum_bytes(&payload[..PLAIN_PACKET_OFFSET]) + u64::from(segment.sum.swap_bytes());
        segment.action = underlay.send_frame(next_hop, &(&holder).into(), sum);
    }
    Ok(())
}

/// Sends the packet of a datagram with one `Plain` frame to its peer, and sets `action`.
///
/// A worker has checked the source address of each flow in the table, so an entry that names the
/// sender authorizes the packet.
#[inline(never)]
pub(super) fn decapsulate_packet<const IS_IPV4: bool>(
    context: &XdpContext,
    action: &mut u32,
) -> Outcome {
    (try_decapsulate::<IS_IPV4>(context, action).err()).unwrap_or(Outcome::Forwarded)
}

#[inline(always)]
fn try_decapsulate<const IS_IPV4: bool>(
    context: &XdpContext,
    action: &mut u32,
) -> Result<(), Outcome> {
    let (segment, offset) = (
        &mut { Segment::EMPTY },
        Headers::<IS_IPV4>::LENGTH + PLAIN_PACKET_OFFSET,
    );
    let token = parse_datagram::<IS_IPV4>(context, offset, segment).ok_or(Outcome::NotOnePacket)?;
    if segment.needs_worker(false) {
        return Err(Outcome::ControlFlag);
    }
    let tag_slot = find_holder(segment).ok_or(Outcome::FlowMiss)?;
    let (holder, link_secret) = find_leased_holder(segment)?;
    if segment.entry.get_holder_id() != token.endpoint_id
        || link_secret != token.secret
        || !Underlay::<IS_IPV4>::load(context)
            .is_some_and(|underlay| underlay.has_source(&(&holder).into()))
    {
        return Err(Outcome::FlowMiss);
    }
    // The next hops are those of the underlay's IP version.
    let next_hop = (maps::find_next_hop(&segment.destination.ip))
        .filter(|hop| {
            segment.destination.is_ipv4 == u32::from(IS_IPV4)
                && u32::from(segment.length) <= hop.mtu
        })
        .ok_or(Outcome::NoNextHop)?;
    let (tag, incarnation) = (
        SequenceTag(tag_slot.load(Relaxed)),
        Incarnation(holder.incarnation),
    );
    if let Some(tag) = tag.advance(incarnation, segment.flags, segment.end) {
        tag_slot.store(tag.0, Relaxed);
    }
    // SAFETY: no pointer into the frame is held.
    if unsafe { bpf_xdp_adjust_head(context.ctx, (offset - ETHERNET_HEADER_LENGTH) as i32) } != 0 {
        return Err(Outcome::NoNextHop);
    }
    *action = xdp_action::XDP_DROP;
    if let Some(header) = get_bytes(context, 0, ETHERNET_HEADER_LENGTH) {
        write_ethernet_header(
            &mut &mut header[..ETHERNET_HEADER_LENGTH],
            next_hop,
            IS_IPV4,
        );
        *action = select_output(context, next_hop);
    }
    Ok(())
}

#[inline(always)]
fn parse_datagram<const IS_IPV4: bool>(
    context: &XdpContext,
    offset: usize,
    segment: &mut Segment,
) -> Option<LinkToken> {
    let mut datagram: &[u8] =
        get_bytes(context, Headers::<IS_IPV4>::LENGTH, PLAIN_PACKET_OFFSET + 1)?;
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (frame_type, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    if frame_type != PLAIN_FRAME_TYPE
        || header.flags.contains(DatagramFlags::AUTHENTICATED)
        || usize::from(body_length) != datagram.len()
    {
        return None;
    }
    let token = LinkToken::read(&mut datagram).ok()?;
    let packet_length = datagram.len();
    match datagram.first()? >> 4 {
        4 => parse_packet::<true>(context, offset, segment)?,
        _ => parse_packet::<false>(context, offset, segment)?,
    }
    (usize::from(segment.length) == packet_length).then_some(token)
}

/// Replaces the key in `segment` with its entry, and returns that entry's [`SequenceTag`].
#[inline(always)]
fn find_holder(segment: &mut Segment) -> Option<&'static AtomicU32> {
    let bucket = HOLDERS.get(segment.bucket_index)?;
    let index = (0..bucket.entries.len())
        .find(|&index| HolderEntry(bucket.entries[index].load(Relaxed)).has_key(segment.entry))?;
    let index = bound_index::<HOLDER_BUCKET_LENGTH>(erase_bounds(index));
    let entry = HolderEntry(bucket.entries.get(index)?.load(Relaxed));
    segment.entry = Some(entry).filter(|entry| entry.has_key(segment.entry))?;
    bucket.tags.get(index)
}

/// The entry and the link secret of the holder in `segment`.
#[inline(always)]
fn find_leased_holder(segment: &Segment) -> Result<(EndpointEntry, u64), Outcome> {
    // SAFETY: the helper has no precondition.
    let now_nanos = unsafe { bpf_ktime_get_ns() };
    match maps::find_endpoint(segment.entry.get_holder_id().0) {
        Some((entry, index)) if now_nanos < entry.lease_end_nanos => Ok((
            entry,
            maps::get_endpoint_keys(index)
                .ok_or(Outcome::NoLease)?
                .link_secret,
        )),
        _ => Err(Outcome::NoLease),
    }
}

/// The frame from `offset` on, if that has `min_length` bytes. The verifier allows access only to those.
#[inline(always)]
#[allow(clippy::mut_from_ref, reason = "the context only points to the frame")]
pub(super) fn get_bytes(
    context: &XdpContext,
    offset: usize,
    min_length: usize,
) -> Option<&mut [u8]> {
    // SAFETY: the context is valid. Volatile reads keep the optimizer from passing these pointers
    // between functions as 32-bit integers.
    let [start, end] = unsafe {
        [
            &raw const (*context.ctx).data,
            &raw const (*context.ctx).data_end,
        ]
        .map(|field| field.read_volatile() as usize)
    };
    let start = start + offset;
    let length = end.wrapping_sub(start);
    // The first comparison is for the verifier, and the second for the compiler.
    if hide_value(start + min_length) > end || length < min_length {
        return None;
    }
    // SAFETY: the range ends with the frame, which only this invocation accesses, through one slice at a time.
    Some(unsafe { core::slice::from_raw_parts_mut(start as *mut u8, length) })
}
