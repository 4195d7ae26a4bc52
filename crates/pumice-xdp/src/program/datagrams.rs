//! Adds and removes the tunnel's headers for UDP, in two programs that the forwarding program calls.
//!
//! They parse with the workers' code. In both directions, the inside end needs a lease and a grant, and the peer
//! must be outside the cluster's own addresses. Fragments, ICMP and lookups are left to the workers.

use core::sync::atomic::Ordering::Relaxed;

use aya_ebpf::bindings::{BPF_F_MMAPABLE, xdp_action};
use aya_ebpf::helpers::{bpf_get_smp_processor_id, bpf_ktime_get_ns};
use aya_ebpf::macros::{map, xdp};
use aya_ebpf::maps::{Array, PerCpuArray, lpm_trie::Key};
use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    AddressKey, BackendList, DATAGRAM_FORWARD_FRAME_TYPE, DatagramFlags, DatagramHeader,
    DatagramPacket, DatagramTable, DirectOffer, EndpointId, Frame, GrantScope, HEADER_LENGTH,
    HolderEntry, LinkToken, MAX_LISTED_BACKEND_COUNT, PacketInfo, Protocol, REPLY_SECONDS,
    ServiceId, ServiceRoute, SharedInteger, UDP_KEY_LENGTH, derive_datagram_seed,
    get_datagram_limit, hash_inner_prefix, hash_service_address, hash_tuple, is_routable,
    write_hop_limit,
};

use super::atomic::AtomicU64;
use super::maps::{self, Bucket, get_parameters};
use super::plain::{PLAIN_PREFIXES, get_bytes};
use super::underlay::Underlay;
use super::{PACKET_OFFSET, erase_bounds, get_worker_lane, hide_value, rings, tunnel};
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{EndpointEntry, Headers, Outcome, PackedIp, PrefixKey, RingClass};

/// The offset of the packet in a datagram of one `DatagramForward` frame: a link token and a `PacketInfo` precede it.
const FORWARD_PACKET_OFFSET: usize = PACKET_OFFSET + 12 + 3;
/// The result of [`select_backend`] for a datagram that a worker must place.
const NO_OFFSET: u32 = MAX_LISTED_BACKEND_COUNT as u32;

#[map]
static DATAGRAM_TABLE: Array<DatagramTable<AtomicU64>> = Array::with_max_entries(1, BPF_F_MMAPABLE);
/// It is apart from TCP's, so that a flood of forged sources evicts no connection.
#[map]
static UDP_HOLDERS: Array<Bucket> = Array::with_max_entries(1, BPF_F_MMAPABLE);
/// The verifier would track the values of each field on the stack.
#[map]
static UDP_STATE: PerCpuArray<State> = PerCpuArray::with_max_entries(1, 0);

/// What the steps for one packet pass on. The hashes are those of the tuple that the peer sends.
#[repr(C)]
struct State {
    now_nanos: u64,
    address_key: AddressKey,
    tuple_hash: u64,
    service_key: u64,
    peer_prefix_key: u64,
    service_id: ServiceId,
    /// [`authorize_endpoint`] sets these two for the inside end.
    endpoint: EndpointEntry,
    token: LinkToken,
    /// The key of the peer in [`PLAIN_PREFIXES`].
    peer: Key<PrefixKey>,
    /// What the driver does with the frame.
    action: u32,
    service_tag: u32,
    length: u16,
    server_port: u16,
    hop_limit: u8,
    is_peer_routable: bool,
}

impl State {
    #[inline(always)]
    fn get() -> Option<&'static mut Self> {
        // SAFETY: the value belongs to this CPU, on which the program does not nest. Zeros are a valid one.
        let state = unsafe { &mut *UDP_STATE.get_ptr_mut(0)? };
        state.action = xdp_action::XDP_PASS;
        Some(state)
    }

    #[inline(always)]
    fn get_peer(&self) -> &PrefixKey {
        let pointer = &raw const self.peer.data;
        // SAFETY: `Key` is packed, but `peer` starts at a multiple of 4, as does its second field.
        unsafe { &*pointer }
    }

    #[inline(always)]
    fn is_inner_ipv4(&self) -> bool {
        self.get_peer().is_ipv4 != 0
    }

    /// Whether the peer is outside. A worker drops a forged packet, and keeps one for the cluster inside.
    #[inline(always)]
    fn is_peer_outside(&self) -> bool {
        self.is_peer_routable && PLAIN_PREFIXES.get(&self.peer).is_none()
    }

    #[inline(always)]
    fn get_lane(&self) -> u8 {
        get_worker_lane(self.tuple_hash as u8)
    }
}

/// The program for peers' frames, at a gateway with an IPv4 data address.
#[xdp(frags)]
pub fn pumice_in_ipv4(context: XdpContext) -> u32 {
    handle_peer_frame::<true>(&context).unwrap_or(xdp_action::XDP_PASS)
}

/// The same with an IPv6 data address.
#[xdp(frags)]
pub fn pumice_in_ipv6(context: XdpContext) -> u32 {
    handle_peer_frame::<false>(&context).unwrap_or(xdp_action::XDP_PASS)
}

/// The program for inside endpoints' datagrams, at a gateway with an IPv4 data address.
#[xdp(frags)]
pub fn pumice_out_ipv4(context: XdpContext) -> u32 {
    handle_inside_datagram::<true>(&context).unwrap_or(xdp_action::XDP_PASS)
}

/// The same with an IPv6 data address.
#[xdp(frags)]
pub fn pumice_out_ipv6(context: XdpContext) -> u32 {
    handle_inside_datagram::<false>(&context).unwrap_or(xdp_action::XDP_PASS)
}

/// Whether the first frame of a datagram for the gateway is a `DatagramForward`.
#[inline(always)]
pub(super) fn has_forward_frame<const IS_IPV4: bool>(context: &XdpContext) -> bool {
    get_bytes(context, Headers::<IS_IPV4>::LENGTH + HEADER_LENGTH, 1)
        .is_some_and(|frame| frame[0] == DATAGRAM_FORWARD_FRAME_TYPE)
}

/// Returns `None` for a frame that the kernel must handle.
#[inline(always)]
fn handle_peer_frame<const IS_IPV4: bool>(context: &XdpContext) -> Option<u32> {
    let (state, table) = (State::get()?, DATAGRAM_TABLE.get(0)?);
    let header = get_bytes(context, 0, ETHERNET_HEADER_LENGTH)?;
    match u16::from_be_bytes([header[12], header[13]]) {
        Headers::<true>::ETHER_TYPE => parse_packet::<true, ETHERNET_HEADER_LENGTH>(context, state),
        Headers::<false>::ETHER_TYPE => {
            parse_packet::<false, ETHERNET_HEADER_LENGTH>(context, state)
        }
        _ => None,
    }?;
    let Some(index) = table.find_service_index(state.service_key) else {
        let owner_id = maps::get_plain_table()?.get_owner_hint(&state.address_key);
        if authorize_endpoint(state, owner_id)? == GrantScope::Service || !state.is_peer_outside() {
            return None;
        }
        maps::count_outcome(send_to_owner::<IS_IPV4>(context, state));
        return Some(state.action);
    };
    let index = erase_bounds(index);
    let outcome = match table.get_route(index) {
        _ if table.has_inner_prefix(state.peer_prefix_key) || !state.is_peer_outside() => {
            Outcome::FlowMiss
        }
        ServiceRoute::Worker => Outcome::FlowMiss,
        ServiceRoute::Holder(service_id) => {
            state.service_id = service_id;
            send_to_holder::<IS_IPV4>(context, state)
        }
        ServiceRoute::Backends(list) => match place_datagram(context, state, list.0) {
            Outcome::Forwarded => send_to_backend::<IS_IPV4>(context, state),
            outcome => outcome,
        },
    };
    maps::count_outcome(outcome);
    if outcome == Outcome::Forwarded {
        // SAFETY: the helper has no precondition.
        let cpu = unsafe { bpf_get_smp_processor_id() };
        table.get_counter(cpu as usize, index).fetch_add(1, Relaxed);
        return Some(state.action);
    }
    set_hop_limit(context, state, state.hop_limit - 1);
    match rings::push_plain_packet(
        context,
        RingClass::Outside,
        state.get_lane(),
        state.length.into(),
    ) {
        Some(ring_outcome) => {
            maps::count_outcome(ring_outcome);
            Some(xdp_action::XDP_DROP)
        }
        None => {
            set_hop_limit(context, state, state.hop_limit);
            None
        }
    }
}

/// The unfragmented UDP packet at `offset`, which Ethernet padding may follow.
#[inline(always)]
fn get_packet<const IS_INNER_IPV4: bool>(
    context: &XdpContext,
    offset: usize,
) -> Option<DatagramPacket<'_>> {
    let min_length = Headers::<IS_INNER_IPV4>::IP_OVERHEAD;
    let bytes = get_bytes(context, offset, min_length)?;
    // These conditions leave the optimizer one path through the parser, in which every offset is a constant.
    let length = match (IS_INNER_IPV4, bytes[0]) {
        (true, 0x45) if bytes[9] == Protocol::Udp as u8 => {
            usize::from(u16::from_be_bytes([bytes[2], bytes[3]]))
        }
        (false, 0x60..=0x6f) if bytes[6] == Protocol::Udp as u8 => {
            usize::from(u16::from_be_bytes([bytes[4], bytes[5]])) + 40
        }
        _ => return None,
    };
    if length < min_length {
        return None;
    }
    DatagramPacket::parse_udp(bytes.get(..length)?).ok()
}

/// Fills `state` from the packet at `OFFSET`. Only a peer's follows the Ethernet header. The kernel answers a packet
/// whose hop limit ends here, and completes a checksum that a virtual link has left to the device.
#[inline(never)]
fn parse_packet<const IS_INNER_IPV4: bool, const OFFSET: usize>(
    context: &XdpContext,
    state: &mut State,
) -> Option<()> {
    let packet = get_packet::<IS_INNER_IPV4>(context, OFFSET)?;
    state.hop_limit = packet.ip.get_hop_limit();
    if state.hop_limit <= 1 || packet.has_offloaded_checksum() {
        return None;
    }
    let tuple = match OFFSET {
        ETHERNET_HEADER_LENGTH => packet.flow.tuple,
        _ => packet.flow.tuple.reverse(),
    };
    let seed = derive_datagram_seed(u64::from_ne_bytes(get_parameters().holder_seed));
    state.length = packet.ip.bytes.len() as u16;
    state.peer = Key::new(PrefixKey::BIT_COUNT, tuple.source.ip.into());
    state.is_peer_routable = is_routable(tuple.source.ip);
    state.tuple_hash = hash_tuple(seed, &tuple);
    if OFFSET == ETHERNET_HEADER_LENGTH {
        state.service_key = hash_service_address(seed, tuple.destination);
        state.peer_prefix_key = hash_inner_prefix(seed, tuple.source.ip);
    }
    state.address_key = AddressKey::new(seed, maps::get_plain_table()?.revision.get(), &tuple);
    // SAFETY: the helper has no precondition.
    state.now_nanos = unsafe { bpf_ktime_get_ns() };
    Some(())
}

/// Names `endpoint_id` in `state`, and returns the scope of its grant if it has a lease and one for the flow.
#[inline(never)]
fn authorize_endpoint(state: &mut State, endpoint_id: EndpointId) -> Option<GrantScope> {
    let (endpoint, index) = maps::find_endpoint(Some(endpoint_id).filter(|id| id.is_inside())?.0)?;
    state.endpoint = Some(endpoint).filter(|own| state.now_nanos < own.lease_end_nanos)?;
    let secret = maps::get_endpoint_keys(index)?.link_secret;
    state.token = LinkToken {
        endpoint_id,
        secret,
    };
    Some((maps::get_plain_table()?.find_grant(&state.address_key, state.token))?.scope)
}

/// Selects and authorizes the backend of a client's frame, if the result is [`Outcome::Forwarded`].
#[inline(never)]
fn place_datagram(context: &XdpContext, state: &mut State, list_bits: u64) -> Outcome {
    let list = BackendList(list_bits);
    let flow_hash = match state.is_inner_ipv4() {
        true => hash_flow::<true>(context, list.has_source_affinity()),
        false => hash_flow::<false>(context, list.has_source_affinity()),
    };
    let offset = select_backend(list_bits, flow_hash);
    let Some(table) = DATAGRAM_TABLE.get(0).filter(|_| offset != NO_OFFSET) else {
        return Outcome::FlowMiss;
    };
    let backend = table.get_backend(list, hide_value(offset as usize));
    (state.server_port, state.service_tag) = (backend.port, list.get_service_tag());
    if state.now_nanos >= backend.overdue_nanos
        || authorize_endpoint(state, backend.endpoint_id).is_none()
    {
        return Outcome::NoLease;
    }
    // A backend never gets its own host's datagrams.
    match PackedIp::eq(&state.endpoint.ip, &state.get_peer().ip) {
        true => Outcome::FlowMiss,
        false => Outcome::Forwarded,
    }
}

#[inline(never)]
fn hash_flow<const IS_INNER_IPV4: bool>(context: &XdpContext, has_source_affinity: bool) -> u64 {
    get_packet::<IS_INNER_IPV4>(context, ETHERNET_HEADER_LENGTH).map_or(0, |packet| {
        tunnel::compute_placement_hash(&packet.flow.tuple, has_source_affinity)
    })
}

/// The offset of a backend in the list, or [`NO_OFFSET`]. The function is exported, so the verifier checks it once.
#[inline(never)]
#[unsafe(no_mangle)]
pub extern "C" fn select_backend(list_bits: u64, flow_hash: u64) -> u32 {
    let Some(table) = DATAGRAM_TABLE.get(0) else {
        return NO_OFFSET;
    };
    let (list, hide) = (BackendList(list_bits), |value| {
        hide_value(value as usize) as u64
    });
    match list.is_weighted() {
        true => table.select_backend::<true>(list, flow_hash, hide),
        false => table.select_backend::<false>(list, flow_hash, hide),
    }
    .map_or(NO_OFFSET, |offset| offset as u32)
}

#[inline(never)]
fn send_to_owner<const IS_IPV4: bool>(context: &XdpContext, state: &mut State) -> Outcome {
    let frame = Frame::DatagramForward {
        token: state.token,
        info: PacketInfo::default(),
        packet: &[],
    };
    encapsulate_packet::<IS_IPV4>(context, state, &frame)
}

#[inline(never)]
fn send_to_backend<const IS_IPV4: bool>(context: &XdpContext, state: &mut State) -> Outcome {
    let frame = Frame::DatagramDirect {
        token: state.token.with_service_tag(state.service_tag),
        offer: DirectOffer {
            port: state.server_port,
            reply_seconds: REPLY_SECONDS,
        },
        info: PacketInfo::default(),
        packet: &[],
    };
    encapsulate_packet::<IS_IPV4>(context, state, &frame)
}

#[inline(always)]
fn send_to_holder<const IS_IPV4: bool>(context: &XdpContext, state: &mut State) -> Outcome {
    let holder_id = find_cached_holder(state);
    if !holder_id.is_inside() {
        return Outcome::FlowMiss;
    } else if authorize_endpoint(state, holder_id).is_none() {
        return Outcome::NoLease;
    }
    send_held_frame::<IS_IPV4>(context, state)
}

#[inline(never)]
fn send_held_frame<const IS_IPV4: bool>(context: &XdpContext, state: &mut State) -> Outcome {
    let frame = Frame::DatagramHeld {
        token: state.token,
        return_count: 0,
        service_id: state.service_id,
        info: PacketInfo::default(),
        packet: &[],
    };
    encapsulate_packet::<IS_IPV4>(context, state, &frame)
}

#[inline(never)]
fn find_cached_holder(state: &State) -> EndpointId {
    let (index, key) = HolderEntry::<UDP_KEY_LENGTH>::split_hash(
        state.tuple_hash,
        get_parameters().udp_bucket_count,
    );
    tunnel::find_holder(UDP_HOLDERS.get(index), key)
}

/// Sends the peer's packet to the endpoint in `state`, as the last field of `frame`. Unless the result is
/// [`Outcome::Forwarded`], the packet is unchanged.
#[inline(always)]
fn encapsulate_packet<const IS_IPV4: bool>(
    context: &XdpContext,
    state: &mut State,
    frame: &Frame<'_>,
) -> Outcome {
    let length = PACKET_OFFSET + frame.get_body_length() + usize::from(state.length);
    let Some(next_hop) = maps::find_next_hop(&state.endpoint.ip, IS_IPV4).filter(|hop| {
        length <= get_datagram_limit(get_parameters().path_mtu as u16)
            && (Headers::<IS_IPV4>::IP_OVERHEAD + length) as u32 <= hop.mtu
    }) else {
        return Outcome::NoNextHop;
    };
    set_hop_limit(context, state, state.hop_limit - 1);
    let sum = match state.is_inner_ipv4() {
        true => derive_sum::<true>(context),
        false => derive_sum::<false>(context),
    };
    let receiver = (&state.endpoint, next_hop, state.get_lane());
    let result = match u16::try_from(sum) {
        Ok(sum) => tunnel::add_headers::<IS_IPV4>(context, frame, (state.length, sum), receiver),
        Err(_) => Err(Outcome::FlowMiss),
    };
    match result {
        Ok(action) => {
            state.action = action;
            Outcome::Forwarded
        }
        Err(outcome) => {
            set_hop_limit(context, state, state.hop_limit);
            outcome
        }
    }
}

/// The result of [`DatagramPacket::derive_sum`] for the peer's frame, or a greater number.
#[inline(never)]
fn derive_sum<const IS_INNER_IPV4: bool>(context: &XdpContext) -> u32 {
    (get_packet::<IS_INNER_IPV4>(context, ETHERNET_HEADER_LENGTH))
        .and_then(|packet| packet.derive_sum())
        .map_or(u32::MAX, u32::from)
}

/// Sets the hop limit of the packet after the Ethernet header. The gateway is a router, as it is on the workers' path.
#[inline(never)]
fn set_hop_limit(context: &XdpContext, state: &State, hop_limit: u8) {
    if let Some(header) = get_bytes(context, ETHERNET_HEADER_LENGTH, 20) {
        write_hop_limit(&mut header[..20], state.is_inner_ipv4(), hop_limit);
    }
}

#[inline(always)]
fn handle_inside_datagram<const IS_IPV4: bool>(context: &XdpContext) -> Option<u32> {
    let state = State::get()?;
    let outcome = match IS_IPV4 {
        true => decapsulate_packet::<true, { Headers::<true>::LENGTH + FORWARD_PACKET_OFFSET }>(
            context, state,
        ),
        false => decapsulate_packet::<false, { Headers::<false>::LENGTH + FORWARD_PACKET_OFFSET }>(
            context, state,
        ),
    };
    let outcome = outcome.err().unwrap_or(Outcome::Forwarded);
    Some(super::finish_datagram::<IS_IPV4>(
        context,
        outcome,
        state.action,
    ))
}

/// Sends the packet at `OFFSET` of a datagram with one `DatagramForward` frame to its peer.
#[inline(always)]
fn decapsulate_packet<const IS_IPV4: bool, const OFFSET: usize>(
    context: &XdpContext,
    state: &mut State,
) -> Result<(), Outcome> {
    let token = parse_datagram::<IS_IPV4, OFFSET>(context, state).ok_or(Outcome::NotOnePacket)?;
    authorize_endpoint(state, token.endpoint_id).ok_or(Outcome::NoLease)?;
    if state.token.secret != token.secret
        || !Underlay::<IS_IPV4>::load(context)
            .is_some_and(|underlay| underlay.has_source(&(&state.endpoint).into()))
    {
        return Err(Outcome::NoLease);
    }
    let has_flow_log = get_parameters().reports_fins == 0;
    let is_logged = |table: &DatagramTable<_>| {
        let now_seconds = state.now_nanos / 1_000_000_000;
        table.is_logged(state.tuple_hash, token.endpoint_id, now_seconds)
    };
    if !state.is_peer_outside() || has_flow_log && !DATAGRAM_TABLE.get(0).is_some_and(is_logged) {
        return Err(Outcome::FlowMiss);
    }
    let next_hop = (maps::find_next_hop(&state.get_peer().ip, state.is_inner_ipv4()))
        .filter(|hop| u32::from(state.length) <= hop.mtu)
        .ok_or(Outcome::NoNextHop)?;
    state.action = tunnel::remove_headers(context, OFFSET, next_hop, state.is_inner_ipv4())?;
    set_hop_limit(context, state, state.hop_limit - 1);
    Ok(())
}

#[inline(always)]
fn parse_datagram<const IS_IPV4: bool, const OFFSET: usize>(
    context: &XdpContext,
    state: &mut State,
) -> Option<LinkToken> {
    let mut datagram: &[u8] = get_bytes(
        context,
        Headers::<IS_IPV4>::LENGTH,
        FORWARD_PACKET_OFFSET + 1,
    )?;
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (_, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    let Frame::DatagramForward {
        token,
        info,
        packet,
    } = Frame::parse(DATAGRAM_FORWARD_FRAME_TYPE, datagram).ok()?
    else {
        return None;
    };
    if header.flags.contains(DatagramFlags::AUTHENTICATED)
        || usize::from(body_length) != datagram.len()
        || info != PacketInfo::default()
    {
        return None;
    }
    let packet_length = packet.len();
    match packet.first()? >> 4 {
        4 => parse_packet::<true, OFFSET>(context, state)?,
        _ => parse_packet::<false, OFFSET>(context, state)?,
    }
    (usize::from(state.length) == packet_length).then_some(token)
}
