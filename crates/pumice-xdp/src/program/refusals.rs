//! Turns an outside agent's SYN into its refusal, once the [`SynCredit`](crate::SynCredit) of its worker is spent.

use aya_ebpf::programs::XdpContext;
use pumice_wire::checksum::sum_bytes;
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, DatagramHeader, EndpointId, Frame, MIN_OUTSIDE_OPEN_LENGTH, Nonce,
    OPEN_FRAME_TYPE, Packet, RefuseReason, SessionId, TcpFlags,
};

use super::maps::{self, get_parameters};
use super::underlay::{Underlay, copy_frame_bytes};
use super::{Dispatch, PACKET_OFFSET, get_worker_lane, rings};
use crate::{Headers, PackedIp, RefusalReport, UnderlayAddress};

/// The fields of an `Open` that precede its padding: the retransmission count, the cookie and the padding's length.
type OpenFields = ((u8, u64), u16);
const OPEN_FIELDS_LENGTH: usize = 11;
/// The nonce and the reason.
const REFUSAL_BODY_LENGTH: usize = 9;
const REFUSAL_LENGTH: usize = PACKET_OFFSET + REFUSAL_BODY_LENGTH;

/// If it returns `None`, the frame is unchanged.
#[inline(never)]
pub(super) fn refuse_syn<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Option<()> {
    let mut underlay = Underlay::<IS_IPV4>::load(context)?;
    let mut datagram: &[u8] = underlay.get_payload(PACKET_OFFSET + OPEN_FIELDS_LENGTH)?;
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (frame_type, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    if frame_type != OPEN_FRAME_TYPE
        || usize::from(body_length) != datagram.len()
        || datagram.len() < OPEN_FIELDS_LENGTH + MIN_OUTSIDE_OPEN_LENGTH
        || (header.flags).intersects(DatagramFlags::AUTHENTICATED | DatagramFlags::PRIORITY)
    {
        return None;
    }
    let (_, padding_length) = OpenFields::read(&mut datagram).ok()?;
    let packet_length = datagram.len().checked_sub(padding_length.into())?;
    dispatch.lane = get_worker_lane(header.lane);
    if maps::get_syn_credit(dispatch.lane)?.try_take(dispatch.now_nanos) {
        return None;
    }
    let packet_offset = PACKET_OFFSET + OPEN_FIELDS_LENGTH + usize::from(padding_length);
    read_syn::<IS_IPV4>(context, dispatch, packet_offset, packet_length)?;
    let report = maps::get_report_buffer()?;
    let destination = UnderlayAddress {
        ip: PackedIp(report.source.ip),
        port: report.source.port,
    };
    let next_hop =
        maps::find_next_hop(&destination.ip, IS_IPV4).filter(|_| destination.port != 0)?;
    let mut new_header = maps::get_datagram_header(dispatch.lane)?;
    rings::push_refusal_report(dispatch.lane, report)?;

    let is_anycast = header.flags.contains(DatagramFlags::ANYCAST);
    new_header.flags.set(DatagramFlags::ANYCAST, is_anycast);
    let mut underlay = Underlay::<IS_IPV4>::resize_payload(context, REFUSAL_LENGTH)?;
    let datagram = &mut underlay.get_payload(REFUSAL_LENGTH)?[..REFUSAL_LENGTH];
    let (nonce, reason) = (Nonce(dispatch.session_id.0), RefuseReason::Overloaded);
    let frame_header = (
        Frame::Refuse { nonce, reason }.get_type(),
        REFUSAL_BODY_LENGTH as u16,
    );
    (
        new_header.to_bytes(),
        (frame_header, (nonce.0, reason as u8)),
    )
        .write(&mut &mut *datagram);
    // With whole words, the compiler leaves no loop that the verifier cannot bound.
    const { assert!(REFUSAL_LENGTH.is_multiple_of(4)) };
    let payload_sum = sum_bytes(datagram);
    let source = UnderlayAddress {
        ip: get_parameters().ips[usize::from(is_anycast)],
        port: get_parameters().ports[usize::from(is_anycast)],
    };
    dispatch.action = underlay.send_frame_between(next_hop, [&source, &destination], payload_sum);
    Some(())
}

/// Puts the SYN with `packet_length` bytes at `packet_offset` of the datagram in the report buffer, and its nonce
/// in `dispatch`. `None` if the worker would not refuse it as overloaded.
#[inline(never)]
fn read_syn<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
    packet_offset: usize,
    packet_length: usize,
) -> Option<()> {
    let buffer = &mut maps::get_record_buffer()?.datagram;
    let offset = Headers::<IS_IPV4>::LENGTH + packet_offset;
    let length = copy_frame_bytes(context, offset, packet_length, buffer)?;
    let (bytes, report) = (buffer.get(..length)?, maps::get_report_buffer()?);
    report.source = Underlay::<IS_IPV4>::load(context)?.read_source().into();
    // Each branch has constant offsets.
    dispatch.session_id = match bytes.first()? >> 4 {
        4 => parse_syn(bytes, true, report)?,
        _ => parse_syn(bytes, false, report)?,
    };
    Some(())
}

#[inline(always)]
fn parse_syn(bytes: &[u8], is_ipv4: bool, report: &mut RefusalReport) -> Option<SessionId> {
    let packet = Packet::parse_version(bytes, is_ipv4).ok()?;
    let option = packet.get_session_option().ok()?;
    report.set_tuple(&packet.tuple);
    (packet.get_flags() == TcpFlags::SYN && option.endpoint_id == EndpointId::OUTSIDE)
        .then_some(option.session_id)
}
