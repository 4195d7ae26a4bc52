//! Forwards a cache hit, by the same decision as a worker's.
//!
//! It is stricter in one way: the sender needs a lease too. Without that, a paused gateway would
//! keep forwarding toward outside ends by a directory that nothing updates.

use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    AddressCounter, DatagramFlags, DatagramHeader, FRAME_HEADER_LENGTH, PACKET_FRAME_TYPE, Packet,
    SessionFlags, SessionOption, TcpFlags, get_base_header_length, translate_packet,
};

use super::maps::{self, FlowTable, get_parameters};
use super::prefetch::prefetch_endpoint;
use super::underlay::{self, Underlay};
use super::{Dispatch, PACKET_OFFSET, get_worker_lane};
use crate::{FlowContainer, Outcome, UnderlayAddress};

/// A flow's time of use may be this old, so that a busy flow's cache line is rarely written.
const USE_INTERVAL_MILLIS: i32 = 64;

/// Unless the result is [`Outcome::Forwarded`], the frame is unchanged.
#[inline(never)]
pub(super) fn forward_frame<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Outcome {
    let Some(mut underlay) = Underlay::<IS_IPV4>::load(context) else {
        return Outcome::NotOnePacket;
    };
    (forward_datagram(&mut underlay, dispatch).err()).unwrap_or(Outcome::Forwarded)
}

/// Selects the code for the inner IP version, in which every offset is a constant.
#[inline(always)]
fn forward_datagram<const IS_IPV4: bool>(
    underlay: &mut Underlay<IS_IPV4>,
    dispatch: &mut Dispatch,
) -> Result<(), Outcome> {
    let datagram = (underlay.get_payload(PACKET_OFFSET + 1)).ok_or(Outcome::NotOnePacket)?;
    match datagram[PACKET_OFFSET] >> 4 {
        4 if IS_IPV4 => forward_packet(underlay, dispatch, true, maps::get_ipv4_table()),
        4 => forward_packet(underlay, dispatch, true, maps::get_wide_table()),
        6 => forward_packet(underlay, dispatch, false, maps::get_wide_table()),
        _ => Err(Outcome::NotOnePacket),
    }
}

#[inline(always)]
fn forward_packet<const IS_IPV4: bool, const N: usize, V: FlowContainer<N>>(
    underlay: &mut Underlay<IS_IPV4>,
    dispatch: &mut Dispatch,
    is_inner_ipv4: bool,
    table: FlowTable<V>,
) -> Result<(), Outcome> {
    let header_length = PACKET_OFFSET + get_base_header_length(is_inner_ipv4);
    let datagram = (underlay.get_payload(header_length)).ok_or(Outcome::NotOnePacket)?;
    let (lane, packet, option) =
        parse_datagram(datagram, is_inner_ipv4).ok_or(Outcome::NotOnePacket)?;
    let is_to_anycast =
        DatagramFlags::from_bits_retain(datagram[1]).contains(DatagramFlags::ANYCAST);
    let tcp_flags = packet.get_flags();
    if tcp_flags.intersects(TcpFlags::SYN | TcpFlags::RST) {
        return Err(Outcome::ControlFlag);
    }
    let session_id = option.session_id;
    let mut slot = match dispatch.is_recovered {
        true => None,
        false => {
            prefetch_endpoint(option.endpoint_id);
            table.find_slot(lane, session_id.0)
        }
    };
    // A FIN's report could reach the worker before the recovered entry does.
    if slot.is_none() && !tcp_flags.contains(TcpFlags::FIN) {
        slot = table.find_recovered_slot(lane, session_id.0);
        (dispatch.session_id, dispatch.peer_id) = (session_id, option.endpoint_id);
        (dispatch.lane, dispatch.is_recoverable) = (lane, slot.is_none());
    }
    let slot = slot.ok_or(Outcome::FlowMiss)?;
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

    let now_nanos = dispatch.now_nanos;
    if !underlay.has_source(&find_address(&value, sender_index, now_nanos)?) {
        return Err(Outcome::FlowMiss);
    }
    // The worker migrates a device that has started or stopped using the anycast address.
    let is_device_routed = flow.header.flags.contains(SessionFlags::ANYCAST);
    if sender_index == 0 && flow.header.is_outside(0) && is_to_anycast != is_device_routed {
        return Err(Outcome::FlowMiss);
    }
    let destination = find_address(&value, 1 - sender_index, now_nanos)?;
    let next_hop = maps::find_next_hop(&destination.ip, IS_IPV4)
        .filter(|hop| u32::from(underlay.get_ip_length()) <= hop.mtu.min(get_parameters().path_mtu))
        .ok_or(Outcome::NoNextHop)?;
    let mut new_header = maps::get_datagram_header(lane).ok_or(Outcome::NoLease)?;
    let is_anycast = sender_index == 1 && flow.header.is_outside(0) && is_device_routed;
    new_header.flags.set(DatagramFlags::ANYCAST, is_anycast);
    let datagram = (underlay.get_payload(header_length)).ok_or(Outcome::NotOnePacket)?;
    let (header, frame) = (datagram.split_first_chunk_mut()).ok_or(Outcome::NotOnePacket)?;
    // The worker must learn of the end of a flow, to shorten its timeout.
    if tcp_flags.contains(TcpFlags::FIN) && !maps::report_fin(lane, session_id.0) {
        return Err(Outcome::ControlFlag);
    }
    *header = new_header.to_bytes();
    let option = SessionOption {
        endpoint_id: flow.get_endpoint_id(sender_index),
        session_id,
    };
    let tuple = flow
        .get_sent_tuple(1 - sender_index, is_inner_ipv4)
        .reverse();
    translate_packet(&mut frame[FRAME_HEADER_LENGTH..], &tuple, option);
    let payload_sum = underlay::sum_datagram(datagram, is_inner_ipv4);
    let source = UnderlayAddress {
        ip: get_parameters().ips[usize::from(is_anycast)],
        port: get_parameters().ports[usize::from(is_anycast)],
    };
    dispatch.action = underlay.send_frame_between(next_hop, [&source, &destination], payload_sum);
    // An ICMP error for the anycast address would reach any gateway. The clock's low bits differ between
    // the datagrams of a burst, so their fragments do not mix.
    if IS_IPV4 && is_anycast {
        underlay.allow_fragmentation((now_nanos >> 4) as u16);
    }
    let now_millis = (now_nanos / 1_000_000) as u32;
    if now_millis.wrapping_sub(slot.get_last_use()).cast_signed() >= USE_INTERVAL_MILLIS {
        slot.record_use(now_millis);
    }
    Ok(())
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
pub(super) fn find_address<const N: usize>(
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
        Some((entry, _))
            if entry.incarnation == end.incarnation && now_nanos < entry.lease_end_nanos =>
        {
            Ok(UnderlayAddress::from(&entry))
        }
        _ => Err(Outcome::NoLease),
    }
}
