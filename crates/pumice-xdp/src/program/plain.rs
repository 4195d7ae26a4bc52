//! Adds and removes the tunnel's headers for plain TCP peers.
//!
//! In both directions, the inside end needs a lease and a grant. Toward the peer that is all. From the peer, an
//! entry, the port or a recovery names that end.

use aya_ebpf::bindings::{BPF_F_NO_PREALLOC, xdp_action};
use aya_ebpf::helpers::bpf_ktime_get_ns;
use aya_ebpf::macros::map;
use aya_ebpf::maps::{LpmTrie, PerCpuArray, lpm_trie::Key};
use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    AddressKey, DatagramFlags, DatagramHeader, EndpointId, Frame, GrantScope, HOLDER_BUCKET_LENGTH,
    HolderEntry, Incarnation, LinkToken, PLAIN_FRAME_TYPE, PLAIN_PACKET_OFFSET, Packet,
    SegmentNumbers, SharedInteger, TagContext, TaggedEntry, TcpFlags, ZoneCursor, sum_valid_packet,
};

use super::maps::{self, get_parameters};
use super::prefetch::prefetch_bucket;
use super::underlay::Underlay;
use super::{
    Dispatch, bound_index, entry, erase_bounds, get_worker_lane, hide_value, plain_misses, rings,
    tunnel,
};
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{EndpointEntry, Headers, Outcome, PrefixKey, ProgramSlot, RingClass};

/// The service addresses and egress prefixes.
#[map]
pub(super) static PLAIN_PREFIXES: LpmTrie<PrefixKey, u8> =
    LpmTrie::with_max_entries(1 << 16, BPF_F_NO_PREALLOC);
/// On the stack it would take a third of the room, and the verifier would track each field's values.
#[map]
static SEGMENT: PerCpuArray<Segment> = PerCpuArray::with_max_entries(1, 0);

/// What the steps for one packet pass on.
#[repr(C)]
pub(super) struct Segment {
    pub now_nanos: u64,
    /// The key of the peer's tuple, with the inside end once that is selected.
    pub entry: HolderEntry,
    pub address_key: AddressKey,
    /// [`authorize_holder`] sets these four for the inside end.
    holder: EndpointEntry,
    link_secret: u64,
    is_outbound: bool,
    is_exclusive: bool,
    pub flags: TcpFlags,
    pub length: u16,
    sum: u16,
    has_payload: bool,
    numbers: SegmentNumbers,
    pub bucket_index: u32,
    /// With `destination`, it is a [`Key`] of [`PLAIN_PREFIXES`].
    prefix_bit_count: u32,
    pub destination: PrefixKey,
    /// What the driver does with the frame.
    pub action: u32,
    /// That of a miss's query.
    pub zone_cursor: ZoneCursor,
    /// The `zone_cursor` of the next frame, which is the default unless [`repeat_peer_frame`] passes that on.
    next_zone_cursor: ZoneCursor,
}

impl Segment {
    /// This CPU's instance, whose fields are stale. No caller may hold it across a call to another one.
    #[inline(always)]
    fn get() -> Option<&'static mut Self> {
        // SAFETY: the value belongs to this CPU, on which the program does not nest. Zeros are a valid one.
        Some(unsafe { &mut *SEGMENT.get_ptr_mut(0)? })
    }

    #[inline(always)]
    fn get_prefix_key(&self) -> &Key<PrefixKey> {
        // SAFETY: the two adjacent fields have the layout of a `Key`.
        unsafe {
            &*core::ptr::from_ref(self)
                .byte_add(core::mem::offset_of!(Self, prefix_bit_count))
                .cast()
        }
    }

    #[inline(always)]
    pub fn get_lane(&self) -> u8 {
        get_worker_lane(self.bucket_index as u8)
    }

    #[inline(always)]
    pub fn set_holder(&mut self, holder_id: EndpointId) {
        self.entry = self.entry.with_holder(holder_id);
    }

    /// The flow log records each FIN and RST of an inside end.
    #[inline(always)]
    fn needs_worker(&self, is_from_peer: bool) -> bool {
        let is_logged = !is_from_peer && get_parameters().reports_fins == 0;
        self.flags.contains(TcpFlags::SYN)
            || is_logged && self.flags.intersects(TcpFlags::FIN | TcpFlags::RST)
    }
}

/// Returns the action for a frame that is not for the gateway's own addresses. If `IS_CLAIMED`, the program
/// has rebuilt it from the claim of `claimant_id` at `claim_nanos`. The verifier then does not check the scan a second time.
#[inline(never)]
pub(super) fn handle_peer_frame<const IS_IPV4: bool, const IS_CLAIMED: bool>(
    context: &XdpContext,
    claimant_id: EndpointId,
    claim_nanos: u64,
) -> u32 {
    // The kernel's stack would refuse a rebuilt frame.
    let default_action = match IS_CLAIMED {
        true => xdp_action::XDP_DROP,
        false => xdp_action::XDP_PASS,
    };
    let Some(segment) = Segment::get().filter(|_| get_parameters().holder_bucket_count != 0) else {
        return default_action;
    };
    (segment.action, segment.prefix_bit_count) = (default_action, PrefixKey::BIT_COUNT);
    segment.zone_cursor = core::mem::take(&mut segment.next_zone_cursor);
    if parse_peer_frame(context, segment).is_none() {
        return segment.action;
    }
    if IS_CLAIMED {
        // The segment has passed the check of its prefix before it was parked.
        segment.now_nanos = claim_nanos;
    } else {
        // SAFETY: the helper has no precondition.
        segment.now_nanos = unsafe { bpf_ktime_get_ns() };
        if !segment.needs_worker(true) {
            prefetch_bucket(segment.bucket_index);
        }
        if PLAIN_PREFIXES.get(segment.get_prefix_key()).is_none() {
            return segment.action;
        }
    }
    let mut outcome = match segment.needs_worker(true) {
        true => Outcome::ControlFlag,
        false => select_holder::<IS_IPV4, IS_CLAIMED>(context, segment, claimant_id),
    };
    if outcome == Outcome::Guessed {
        maps::count_outcome(outcome);
    }
    if matches!(outcome, Outcome::Forwarded | Outcome::Guessed) {
        outcome = encapsulate_packet::<IS_IPV4>(context, segment);
    }
    maps::count_outcome(outcome);
    let class = if segment.flags == TcpFlags::SYN {
        RingClass::Opening
    } else {
        RingClass::Outside
    };
    if !matches!(outcome, Outcome::Forwarded | Outcome::Queried)
        && let Some(ring_outcome) =
            rings::push_plain_packet(context, class, segment.get_lane(), segment.length.into())
    {
        maps::count_outcome(ring_outcome);
        return xdp_action::XDP_DROP;
    }
    segment.action
}

/// Runs the program again for a peer's frame that it has rebuilt after a denial, so that the verifier checks the
/// scan only once. It returns only if the gateway's process has ended.
#[inline(always)]
pub(super) fn repeat_peer_frame(context: &XdpContext, cursor: ZoneCursor) {
    if let Some(segment) = Segment::get() {
        segment.next_zone_cursor = cursor;
        entry::call_program(context, ProgramSlot::Forwarder);
    }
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

/// The TCP packet at `offset`, which Ethernet padding may follow.
#[inline(always)]
pub(super) fn get_packet<const IS_INNER_IPV4: bool>(
    context: &XdpContext,
    offset: usize,
) -> Option<Packet<'_>> {
    let bytes = get_bytes(context, offset, if IS_INNER_IPV4 { 40 } else { 60 })?;
    let length = match IS_INNER_IPV4 {
        true => u16::from_be_bytes([bytes[2], bytes[3]]),
        false => u16::from_be_bytes([bytes[4], bytes[5]]).checked_add(40)?,
    };
    Packet::parse_version(bytes.get(..length.into())?, IS_INNER_IPV4).ok()
}

/// Fills `segment` from the packet at `offset`. Only a peer's follows the Ethernet header.
#[inline(never)]
fn parse_packet<const IS_INNER_IPV4: bool>(
    context: &XdpContext,
    offset: usize,
    segment: &mut Segment,
) -> Option<()> {
    let packet = get_packet::<IS_INNER_IPV4>(context, offset)?;
    segment.length = packet.as_bytes().len() as u16;
    segment.destination = PrefixKey::from(packet.tuple.destination.ip);
    segment.sum = sum_valid_packet(packet.as_bytes(), IS_INNER_IPV4);
    segment.flags = packet.get_flags();
    segment.numbers = (&packet).into();
    segment.has_payload = !packet.payload.is_empty();
    let (parameters, revision) = (get_parameters(), maps::get_plain_table()?.revision.get());
    let seed = u64::from_ne_bytes(parameters.holder_seed);
    let mut hash_tuple = |tuple| {
        (segment.bucket_index, segment.entry) =
            HolderEntry::locate(seed, parameters.holder_bucket_count, tuple);
        segment.address_key = AddressKey::new(seed, revision, tuple);
    };
    let reverse_tuple = packet.tuple.reverse();
    match offset {
        ETHERNET_HEADER_LENGTH => hash_tuple(&packet.tuple),
        _ => hash_tuple(&reverse_tuple),
    }
    Some(())
}

/// Selects and authorizes the receiver of a peer's frame, if the result is [`Outcome::Forwarded`] or
/// [`Outcome::Guessed`].
#[inline(always)]
fn select_holder<const IS_IPV4: bool, const IS_CLAIMED: bool>(
    context: &XdpContext,
    segment: &mut Segment,
    claimant_id: EndpointId,
) -> Outcome {
    let holder_id = match IS_CLAIMED {
        true => claimant_id,
        false => find_cached_holder(segment),
    };
    if IS_CLAIMED || holder_id.is_inside() {
        segment.set_holder(holder_id);
        if authorize_holder(segment).is_none() {
            return Outcome::NoLease;
        }
        if IS_CLAIMED {
            insert_entry(segment);
            record_claim(segment);
        }
        if IS_CLAIMED || record_received(segment) || !segment.has_payload {
            return Outcome::Forwarded;
        }
    }
    let Some(table) = maps::get_plain_table() else {
        return Outcome::FlowMiss;
    };
    segment.set_holder(table.get_owner_hint(&segment.address_key));
    let is_owner =
        authorize_holder(segment).is_some() && segment.is_outbound && segment.is_exclusive;
    // The owner may be the successor of the process that held the flow, on another host.
    if is_owner && !segment.has_payload {
        return Outcome::Forwarded;
    }
    plain_misses::handle_miss::<IS_IPV4>(context, segment, is_owner).unwrap_or(Outcome::FlowMiss)
}

/// `Some` if the inside end in `segment` has a lease, and a grant for the segment's flow.
#[inline(never)]
pub(super) fn authorize_holder(segment: &mut Segment) -> Option<()> {
    let holder_id = Some(segment.entry.get_holder_id()).filter(|id| id.is_inside())?;
    let (holder, index) = maps::find_endpoint(holder_id.0)?;
    segment.holder = Some(holder).filter(|holder| segment.now_nanos < holder.lease_end_nanos)?;
    segment.link_secret = maps::get_endpoint_keys(index)?.link_secret;
    let token = LinkToken {
        endpoint_id: holder_id,
        secret: segment.link_secret,
    };
    let grant = maps::get_plain_table()?.find_grant(&segment.address_key, token)?;
    segment.is_outbound = grant.scope != GrantScope::Service;
    segment.is_exclusive = grant.is_exclusive;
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
    let length =
        Headers::<IS_IPV4>::IP_OVERHEAD + PLAIN_PACKET_OFFSET + usize::from(segment.length);
    let next_hop = (maps::find_next_hop(&segment.holder.ip, IS_IPV4))
        .filter(|hop| length as u32 <= hop.mtu.min(get_parameters().path_mtu))
        .ok_or(Outcome::NoNextHop)?;
    let frame = Frame::Plain {
        token: LinkToken {
            endpoint_id: segment.entry.get_holder_id(),
            secret: segment.link_secret,
        },
        packet: &[],
    };
    let (packet, receiver) = (
        (segment.length, segment.sum),
        (&segment.holder, next_hop, segment.get_lane()),
    );
    segment.action = tunnel::add_headers::<IS_IPV4>(context, &frame, packet, receiver)?;
    Ok(())
}

/// Sends the packet of a datagram with one `Plain` frame to its peer, and sets `dispatch.action`.
#[inline(never)]
pub(super) fn decapsulate_packet<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Outcome {
    (try_decapsulate::<IS_IPV4>(context, dispatch).err()).unwrap_or(Outcome::Forwarded)
}

#[inline(always)]
fn try_decapsulate<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Result<(), Outcome> {
    let segment = Segment::get().ok_or(Outcome::NotOnePacket)?;
    let offset = Headers::<IS_IPV4>::LENGTH + PLAIN_PACKET_OFFSET;
    let token = parse_datagram::<IS_IPV4>(context, offset, segment).ok_or(Outcome::NotOnePacket)?;
    if segment.needs_worker(false) {
        return Err(Outcome::ControlFlag);
    }
    segment.now_nanos = dispatch.now_nanos;
    prefetch_bucket(segment.bucket_index);
    segment.set_holder(token.endpoint_id);
    authorize_holder(segment).ok_or(Outcome::NoLease)?;
    if segment.link_secret != token.secret
        || !Underlay::<IS_IPV4>::load(context)
            .is_some_and(|underlay| underlay.has_source(&(&segment.holder).into()))
    {
        return Err(Outcome::NoLease);
    }
    let next_hop = (maps::find_next_hop(&segment.destination.ip, segment.destination.is_ipv4 != 0))
        .filter(|hop| u32::from(segment.length) <= hop.mtu)
        .ok_or(Outcome::NoNextHop)?;
    if segment.is_outbound || segment.has_payload && !find_cached_holder(segment).is_inside() {
        insert_entry(segment);
    }
    record_sent(segment);
    let is_inner_ipv4 = segment.destination.is_ipv4 != 0;
    dispatch.action = tunnel::remove_headers(context, offset, next_hop, is_inner_ipv4)?;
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

/// The holder that the entry for the key in `segment` names, or 0.
#[inline(never)]
fn find_cached_holder(segment: &Segment) -> EndpointId {
    tunnel::find_holder(maps::get_holder_bucket(segment.bucket_index), segment.entry)
}

/// Caches the inside end in `segment` as the holder.
#[inline(never)]
fn insert_entry(segment: &Segment) {
    if let Some(bucket) = maps::get_holder_bucket(segment.bucket_index) {
        let index = bucket.select_index(segment.entry, (segment.now_nanos >> 4) as usize);
        bucket.store_entry(
            bound_index::<HOLDER_BUCKET_LENGTH>(erase_bounds(index)),
            segment.entry,
        );
    }
}

/// Stores what `update` returns, if the inside end in `segment` is the cached holder. It is `Some` if there is
/// such a tag.
#[inline(always)]
fn update_tag(
    segment: &Segment,
    update: impl FnOnce(TaggedEntry, TagContext) -> Option<TaggedEntry>,
) -> Option<()> {
    let bucket = maps::get_holder_bucket(segment.bucket_index)?;
    let index = bucket.find_holder_index(segment.entry)?;
    let index = bound_index::<HOLDER_BUCKET_LENGTH>(erase_bounds(index));
    let context = TagContext {
        now_nanos: segment.now_nanos,
        incarnation: Incarnation(segment.holder.incarnation),
    };
    bucket.update_entry(index, |entry| update(entry, context))
}

/// Records a peer's `segment`, and returns whether its payload may follow its entry.
#[inline(never)]
fn record_received(segment: &Segment) -> bool {
    let update = |entry: TaggedEntry, context| entry.record_received(context, segment.numbers);
    update_tag(segment, update).is_some()
}

/// Records that the inside end has claimed a peer's `segment`.
#[inline(never)]
fn record_claim(segment: &Segment) {
    update_tag(segment, |entry, context| {
        Some(entry.record_claim(context, segment.numbers.get_pair()))
    });
}

/// Records that the inside end has sent `segment`.
#[inline(never)]
fn record_sent(segment: &Segment) {
    update_tag(segment, |entry, context| {
        Some(entry.record_sent(context, segment.numbers))
    });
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
