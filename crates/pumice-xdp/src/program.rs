//! The program: the same decision as a worker's for a cache hit. Workers get the rest.
//!
//! It is stricter than a worker in one way: the sender needs a lease too. Without that, a paused
//! gateway would keep forwarding toward outside ends by a directory that nothing updates.

mod maps;
mod rings;
mod underlay;

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::helpers::{bpf_ktime_get_ns, bpf_redirect};
use aya_ebpf::macros::xdp;
use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    AddressCounter, DatagramFlags, DatagramHeader, FRAME_HEADER_LENGTH, HEADER_LENGTH,
    PACKET_FRAME_TYPE, Packet, SessionOption, TcpFlags, get_base_header_length, translate_packet,
};

pub(crate) use self::maps::{AtomicU32, AtomicU64};
use self::maps::{FlowTable, get_parameters};
use self::underlay::Underlay;
use crate::{FlowContainer, Outcome, UnderlayAddress};

/// The offset of the inner packet in a datagram of one frame.
const PACKET_OFFSET: usize = HEADER_LENGTH + FRAME_HEADER_LENGTH;
/// A flow's time of use may be this old, so that a busy flow's cache line is rarely written.
const USE_INTERVAL_MILLIS: i32 = 64;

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
    let Some(mut underlay) = Underlay::<IS_IPV4>::parse(context) else {
        return xdp_action::XDP_PASS;
    };
    let (outcome, action) = match forward_datagram(&mut underlay) {
        Ok(action) => (Outcome::Forwarded, action),
        Err(outcome) => (outcome, rings::pass_to_worker(&mut underlay)),
    };
    maps::count_outcome(outcome);
    action
}

/// Selects the code for the inner IP version, in which every offset is a constant.
#[inline(always)]
fn forward_datagram<const IS_IPV4: bool>(underlay: &mut Underlay<IS_IPV4>) -> Result<u32, Outcome> {
    let datagram = (underlay.get_payload(PACKET_OFFSET + 1)).ok_or(Outcome::NotOnePacket)?;
    match datagram[PACKET_OFFSET] >> 4 {
        4 if IS_IPV4 => forward_packet(underlay, true, maps::get_ipv4_table()),
        4 => forward_packet(underlay, true, maps::get_wide_table()),
        6 => forward_packet(underlay, false, maps::get_wide_table()),
        _ => Err(Outcome::NotOnePacket),
    }
}

#[inline(always)]
fn forward_packet<const IS_IPV4: bool, const N: usize, V: FlowContainer<N>, const LENGTH: usize>(
    underlay: &mut Underlay<IS_IPV4>,
    is_inner_ipv4: bool,
    table: FlowTable<V, LENGTH>,
) -> Result<u32, Outcome> {
    let header_length = PACKET_OFFSET + get_base_header_length(is_inner_ipv4);
    let datagram = (underlay.get_payload(header_length)).ok_or(Outcome::NotOnePacket)?;
    let (lane, packet, option) =
        parse_datagram(datagram, is_inner_ipv4).ok_or(Outcome::NotOnePacket)?;
    let tcp_flags = packet.get_flags();
    if tcp_flags.intersects(TcpFlags::SYN | TcpFlags::RST) {
        return Err(Outcome::ControlFlag);
    }
    let session_id = option.session_id;
    let slot = (table.find_slot(lane, session_id.0)).ok_or(Outcome::FlowMiss)?;
    let value = slot.read(session_id.0).ok_or(Outcome::FlowMiss)?;
    let flow = value.get_flow();
    let sender_index = if flow.is_sender(0, &packet.tuple, option.endpoint_id) {
        0
    } else if flow.is_sender(1, &packet.tuple, option.endpoint_id) {
        1
    } else {
        return Err(Outcome::FlowMiss);
    };
    let address_counter = AddressCounter::read_from_packet(packet.as_bytes(), is_inner_ipv4);
    if address_counter.is_after(flow.header.address_counter) {
        return Err(Outcome::FlowMiss);
    }

    // SAFETY: the helper has no precondition.
    let now_nanos = unsafe { bpf_ktime_get_ns() };
    if !underlay.has_source(&find_address(&value, sender_index, now_nanos)?) {
        return Err(Outcome::FlowMiss);
    }
    let destination = find_address(&value, 1 - sender_index, now_nanos)?;
    let next_hop = maps::find_next_hop(&destination.ip)
        .filter(|hop| u32::from(underlay.get_ip_length()) <= hop.mtu.min(get_parameters().path_mtu))
        .ok_or(Outcome::NoNextHop)?;
    let flags = maps::get_datagram_flags().ok_or(Outcome::NoLease)?;
    let datagram = (underlay.get_payload(header_length)).ok_or(Outcome::NotOnePacket)?;
    let (header, frame) = (datagram.split_first_chunk_mut()).ok_or(Outcome::NotOnePacket)?;
    // The worker must learn of the end of a flow, to shorten its timeout.
    if tcp_flags.contains(TcpFlags::FIN) && !maps::report_fin(lane, session_id.0) {
        return Err(Outcome::ControlFlag);
    }
    *header = DatagramHeader {
        flags,
        lane,
        lane_count: get_parameters().worker_count as u8,
    }
    .to_bytes();
    let option = SessionOption {
        endpoint_id: flow.get_endpoint_id(sender_index),
        session_id,
    };
    let tuple = flow
        .get_sent_tuple(1 - sender_index, is_inner_ipv4)
        .reverse();
    translate_packet(&mut frame[FRAME_HEADER_LENGTH..], &tuple, option);
    let payload_sum = underlay::sum_datagram(datagram, is_inner_ipv4);
    underlay.write_headers(next_hop, &destination, payload_sum);
    let now_millis = (now_nanos / 1_000_000) as u32;
    if now_millis.wrapping_sub(slot.get_last_use()).cast_signed() >= USE_INTERVAL_MILLIS {
        slot.record_use(now_millis);
    }
    if next_hop.interface_index as usize == underlay.get_context().ingress_ifindex() {
        return Ok(xdp_action::XDP_TX);
    }
    // SAFETY: the helper has no precondition.
    Ok(unsafe { bpf_redirect(next_hop.interface_index, 0) } as u32)
}

/// The lane of the worker that handles datagrams with `lane`.
#[inline(always)]
fn get_worker_lane(lane: u8) -> u8 {
    (lane.checked_rem(get_parameters().worker_count as u8)).unwrap_or(0)
}

/// The worker's lane and the packet of a datagram that has no other frame and no trailer.
#[inline(always)]
fn parse_datagram(mut datagram: &[u8], is_ipv4: bool) -> Option<(u8, Packet<'_>, SessionOption)> {
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (frame_type, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    if header.flags.contains(DatagramFlags::AUTHENTICATED)
        || frame_type != PACKET_FRAME_TYPE
        || usize::from(body_length) != datagram.len()
    {
        return None;
    }
    let packet = Packet::parse_version(datagram, is_ipv4).ok()?;
    Some((
        get_worker_lane(header.lane),
        packet,
        packet.get_session_option().ok()?,
    ))
}

/// The underlay address of end `index`. An inside end needs the flow's incarnation and a lease.
#[inline(always)]
fn find_address<const N: usize>(
    value: &impl FlowContainer<N>,
    index: usize,
    now_nanos: u64,
) -> Result<UnderlayAddress, Outcome> {
    let flow = value.get_flow();
    let end = &flow.ends[index];
    if flow.header.is_outside(index) {
        return Ok(UnderlayAddress {
            ip: value.get_outside_ip(end),
            port: end.id_or_port as u16,
        });
    }
    match maps::find_endpoint(end.id_or_port) {
        Some(entry)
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

/// Returns `value` in a register about which the optimizer knows nothing. A comparison that follows
/// is then kept, and gives the verifier the bounds of that register.
#[inline(always)]
fn hide_value(mut value: usize) -> usize {
    // SAFETY: the move changes nothing. An empty statement would yield invalid line information.
    unsafe { core::arch::asm!("{0} = {0}", inout(reg) value, options(nomem, nostack)) };
    value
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
