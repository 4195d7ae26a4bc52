//! The program: the same decision as a worker's for a cache hit, or else `XDP_PASS`.
//!
//! It is stricter than a worker in one way: the sender needs a lease too. Without that, a paused
//! gateway would keep forwarding toward outside ends by a directory that nothing updates.

mod maps;
mod underlay;

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::helpers::{bpf_ktime_get_ns, bpf_redirect};
use aya_ebpf::macros::xdp;
use aya_ebpf::maps::Array;
use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, DatagramHeader, EndpointId, FRAME_HEADER_LENGTH, HEADER_LENGTH,
    PACKET_FRAME_TYPE, Packet, SessionOption, TcpFlags, get_base_header_length, translate_packet,
};

pub(crate) use self::maps::{AtomicU32, AtomicU64};
use self::maps::{ENDPOINTS, IPV4_FLOWS, WIDE_FLOWS, find_slot, get_parameters};
use self::underlay::{Underlay, UnderlayAddress};
use crate::{FlowEnd, FlowEntry, FlowValue, Outcome, PackedIp, Slot, Tick};

/// The offset of the inner packet in a datagram of one frame.
const PACKET_OFFSET: usize = HEADER_LENGTH + FRAME_HEADER_LENGTH;

/// The entry point of a gateway with an IPv4 data address.
#[xdp]
pub fn pumice_ipv4(context: XdpContext) -> u32 {
    handle_frame::<true>(&context)
}

/// The entry point of a gateway with an IPv6 data address.
#[xdp]
pub fn pumice_ipv6(context: XdpContext) -> u32 {
    handle_frame::<false>(&context)
}

#[inline(always)]
fn handle_frame<const IS_IPV4: bool>(context: &XdpContext) -> u32 {
    let Some(underlay) = Underlay::<IS_IPV4>::parse(context) else {
        return xdp_action::XDP_PASS;
    };
    let (outcome, action) = match forward_datagram(underlay) {
        Ok(action) => (Outcome::Forwarded, action),
        Err(outcome) => (outcome, xdp_action::XDP_PASS),
    };
    maps::count_outcome(outcome);
    action
}

/// Selects the code for the inner IP version, in which every offset is a constant.
#[inline(always)]
fn forward_datagram<const IS_IPV4: bool>(mut underlay: Underlay<IS_IPV4>) -> Result<u32, Outcome> {
    let datagram = (underlay.get_payload(PACKET_OFFSET + 1)).ok_or(Outcome::NotOnePacket)?;
    let parameters = get_parameters();
    let wide_table = (&WIDE_FLOWS, parameters.wide_flow_capacity);
    match datagram[PACKET_OFFSET] >> 4 {
        4 if IS_IPV4 => {
            let table = (&IPV4_FLOWS, parameters.ipv4_flow_capacity);
            forward_packet(underlay, true, table)
        }
        4 => forward_packet(underlay, true, wide_table),
        6 => forward_packet(underlay, false, wide_table),
        _ => Err(Outcome::NotOnePacket),
    }
}

#[inline(always)]
fn forward_packet<const IS_IPV4: bool, const N: usize, V: FlowValue<N>>(
    mut underlay: Underlay<IS_IPV4>,
    is_inner_ipv4: bool,
    (table, capacity): (&'static Array<Slot<V>>, u32),
) -> Result<u32, Outcome> {
    let header_length = PACKET_OFFSET + get_base_header_length(is_inner_ipv4);
    let datagram = (underlay.get_payload(header_length)).ok_or(Outcome::NotOnePacket)?;
    let (packet, option) = parse_datagram(datagram, is_inner_ipv4).ok_or(Outcome::NotOnePacket)?;
    let tcp_flags = packet.get_flags();
    if tcp_flags.intersects(TcpFlags::SYN | TcpFlags::RST) {
        return Err(Outcome::ControlFlag);
    }
    let session_id = option.session_id;
    let (slot, value) = find_slot(table, capacity, session_id.0).ok_or(Outcome::FlowMiss)?;
    let flow = value.get_flow();
    let sender_index = if flow.is_sender(0, &packet.tuple, option.endpoint_id) {
        0
    } else if flow.is_sender(1, &packet.tuple, option.endpoint_id) {
        1
    } else {
        return Err(Outcome::FlowMiss);
    };
    let (sender, receiver) = (&flow.ends[sender_index], &flow.ends[1 - sender_index]);

    // SAFETY: the helper has no precondition.
    let now_nanos = unsafe { bpf_ktime_get_ns() };
    if !underlay.has_source(&find_address(flow, sender, now_nanos)?) {
        return Err(Outcome::FlowMiss);
    }
    let destination = find_address(flow, receiver, now_nanos)?;
    let next_hop = maps::find_next_hop(&destination.ip)
        .filter(|_| u32::from(underlay.get_ip_length()) <= get_parameters().path_mtu)
        .ok_or(Outcome::NoNextHop)?;
    let flags = maps::get_datagram_flags().ok_or(Outcome::NoLease)?;
    let datagram = (underlay.get_payload(header_length)).ok_or(Outcome::NotOnePacket)?;
    let (header, frame) = (datagram.split_first_chunk_mut()).ok_or(Outcome::NotOnePacket)?;
    let lane = DatagramHeader::from_bytes(*header).map_or(0, |header| header.lane);
    let worker_count = get_parameters().worker_count as u8;
    let lane = lane.checked_rem(worker_count).unwrap_or(0);
    // The worker must learn of the end of a flow, to shorten its timeout.
    if tcp_flags.contains(TcpFlags::FIN) && !maps::report_fin(lane, session_id.0) {
        return Err(Outcome::ControlFlag);
    }
    *header = DatagramHeader {
        flags,
        lane,
        lane_count: worker_count,
    }
    .to_bytes();
    let option = SessionOption {
        endpoint_id: EndpointId(sender.endpoint_id),
        session_id,
    };
    let tuple = flow
        .get_sent_tuple(1 - sender_index, is_inner_ipv4)
        .reverse();
    translate_packet(&mut frame[FRAME_HEADER_LENGTH..], &tuple, option);
    let payload_sum = underlay::sum_datagram(datagram, is_inner_ipv4);
    underlay.write_headers(next_hop, &destination, payload_sum);
    slot.record_use(Tick::from_nanos(now_nanos));
    if next_hop.interface_index as usize == underlay.get_context().ingress_ifindex() {
        return Ok(xdp_action::XDP_TX);
    }
    // SAFETY: the helper has no precondition.
    Ok(unsafe { bpf_redirect(next_hop.interface_index, 0) } as u32)
}

/// The packet of a datagram that has no other frame and no trailer.
#[inline(always)]
fn parse_datagram(mut datagram: &[u8], is_ipv4: bool) -> Option<(Packet<'_>, SessionOption)> {
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (frame_type, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    if header.flags.contains(DatagramFlags::AUTHENTICATED)
        || frame_type != PACKET_FRAME_TYPE
        || usize::from(body_length) != datagram.len()
    {
        return None;
    }
    let packet = Packet::parse_version(datagram, is_ipv4).ok()?;
    Some((packet, packet.get_session_option().ok()?))
}

/// The underlay address of `end`. An inside end needs the flow's incarnation and a lease.
#[inline(always)]
fn find_address<const N: usize>(
    flow: &FlowEntry<N>,
    end: &FlowEnd,
    now_nanos: u64,
) -> Result<UnderlayAddress, Outcome> {
    if !EndpointId(end.endpoint_id).is_inside() {
        let get_word = |index| flow.outside_ip.0.get(index).copied().unwrap_or(0);
        return Ok(UnderlayAddress {
            ip: PackedIp(core::array::from_fn(get_word)),
            port: flow.outside_port,
        });
    }
    let capacity = get_parameters().endpoint_capacity;
    match find_slot(&ENDPOINTS, capacity, end.endpoint_id.into()) {
        Some((_, entry))
            if entry.incarnation == end.incarnation && now_nanos < entry.lease_end_nanos =>
        {
            Ok(UnderlayAddress {
                ip: entry.ip,
                port: entry.port as u16,
            })
        }
        _ => Err(Outcome::NoLease),
    }
}

/// Under this licence the kernel refuses its GPL-only helpers, such as `bpf_fib_lookup`.
#[unsafe(link_section = "license")]
#[unsafe(no_mangle)]
static LICENSE: [u8; 11] = *b"Apache-2.0\0";

/// The verifier refuses this loop, so a program that loads has no reachable panic.
#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    loop {}
}
