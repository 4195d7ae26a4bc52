//! Copies datagrams to a ring of their worker, past the kernel's IP and UDP layers.

use aya_ebpf::bindings::{BPF_RB_AVAIL_DATA, BPF_RB_NO_WAKEUP};
use aya_ebpf::btf_maps::{ArrayOfMaps, RingBuf};
use aya_ebpf::helpers::{bpf_ktime_get_ns, bpf_ringbuf_query};
use aya_ebpf::macros::btf_map;
use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, DatagramHeader, OPEN_FRAME_TYPE, TRAILER_LENGTH, is_heartbeat_datagram, mix_bits,
};

use super::maps::{
    RingRecord, get_parameters, get_record_buffer, get_syn_credit, is_priority_token,
};
use super::plain::get_bytes;
use super::underlay::{Underlay, copy_frame_bytes};
use super::{PACKET_OFFSET, get_worker_lane};
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{Headers, Outcome, RefusalReport, RingClass, RingHeader};

/// Below this many bytes in its own ring, which are 90 of Linux's SYNs, a plain SYN considers no other worker.
const SHORT_SYN_QUEUE_BYTES: u64 = 8 << 10;

/// The loader creates the rings, each with its own size.
#[btf_map]
static RINGS: ArrayOfMaps<RingBuf<RingHeader, 65_536>, 1> = ArrayOfMaps::new();

/// `Some` if the payload ends with its first frame and any trailer. Otherwise it may be a batch of
/// datagrams that a virtual link has not segmented, and only a socket learns their length.
#[inline(never)]
pub(super) fn has_one_frame<const IS_IPV4: bool>(context: &XdpContext) -> Option<()> {
    let mut datagram: &[u8] = get_bytes(context, Headers::<IS_IPV4>::LENGTH, PACKET_OFFSET)?;
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (_, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    let trailer_length = match header.flags.contains(DatagramFlags::AUTHENTICATED) {
        true => TRAILER_LENGTH,
        false => 0,
    };
    (usize::from(body_length) + trailer_length == datagram.len()).then_some(())
}

/// `None` if the datagram must take a socket.
#[inline(never)]
pub(super) fn push_datagram<const IS_IPV4: bool>(context: &XdpContext) -> Option<Outcome> {
    let mut underlay = Underlay::<IS_IPV4>::load(context)?;
    let mut datagram: &[u8] = underlay.get_payload(PACKET_OFFSET)?;
    if get_parameters().has_rings == 0 || is_heartbeat_datagram(datagram) {
        return None;
    }
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (frame_type, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    let class = if is_priority_token(header.token) {
        RingClass::Priority
    } else if frame_type == OPEN_FRAME_TYPE && usize::from(body_length) == datagram.len() {
        RingClass::Opening
    } else {
        RingClass::Outside
    };
    let record = get_record_buffer()?;
    record.header = underlay.read_source().into();
    if record.header.port == 0 {
        return None;
    }
    let length = underlay.copy_payload(&mut record.datagram)?;
    push_record(class, get_worker_lane(header.lane), record, length)
}

/// Passes on a plain peer's IP packet of `length` bytes. `None` if it must take the TUN device.
#[inline(never)]
pub(super) fn push_plain_packet(
    context: &XdpContext,
    class: RingClass,
    lane: u8,
    length: usize,
) -> Option<Outcome> {
    let record = get_record_buffer().filter(|_| get_parameters().has_rings != 0)?;
    let Some(lane) = (match class {
        RingClass::Opening => select_syn_lane(lane),
        _ => Some(lane),
    }) else {
        return Some(Outcome::DroppedSyn);
    };
    record.header = RingHeader::PLAIN;
    let length = copy_frame_bytes(
        context,
        ETHERNET_HEADER_LENGTH,
        length,
        &mut record.datagram,
    )?;
    push_record(class, lane, record, length)
}

/// The lane for a plain SYN whose tuple has `lane`, or `None` if the SYN is dropped. Any worker places it on the
/// same backend, and one that shares its core with a busy receive queue has a fraction of the others' time.
#[inline(always)]
fn select_syn_lane(mut lane: u8) -> Option<u8> {
    let mut queued_bytes = count_queued_syn_bytes(lane)?;
    if queued_bytes < SHORT_SYN_QUEUE_BYTES {
        return Some(lane);
    }
    // SAFETY: the helper has no precondition.
    let now_nanos = unsafe { bpf_ktime_get_ns() };
    let other_lane = get_worker_lane(mix_bits(now_nanos) as u8);
    let other_bytes = count_queued_syn_bytes(other_lane)?;
    if other_bytes < queued_bytes {
        (lane, queued_bytes) = (other_lane, other_bytes);
    }
    (get_syn_credit(lane)?.admit_plain_syn(queued_bytes, now_nanos)).then_some(lane)
}

#[inline(always)]
fn count_queued_syn_bytes(lane: u8) -> Option<u64> {
    let ring = core::ptr::from_ref(RINGS.get(RingClass::Opening.get_index(lane))?);
    // SAFETY: `ring` is a ring buffer, which the helper only reads.
    Some(unsafe { bpf_ringbuf_query(ring.cast_mut().cast(), BPF_RB_AVAIL_DATA.into()) })
}

/// `None` if the ring is full. The worker reads it in each turn, and needs no wake-up for it.
#[inline(always)]
pub(super) fn push_refusal_report(lane: u8, report: &RefusalReport) -> Option<()> {
    let ring = RINGS.get(RefusalReport::get_ring_index(
        get_parameters().worker_count,
        lane,
    ))?;
    (ring.output_untyped::<RefusalReport>(report, BPF_RB_NO_WAKEUP.into())).ok()
}

/// A reservation in a ring needs a constant length, and a copy from `record` does not.
#[inline(always)]
fn push_record(
    class: RingClass,
    lane: u8,
    record: &RingRecord,
    payload_length: usize,
) -> Option<Outcome> {
    let length = size_of::<RingHeader>() + payload_length;
    // SAFETY: `RingRecord` has no padding, and at least `length` bytes.
    let bytes = unsafe { core::slice::from_raw_parts((&raw const *record).cast(), length) };
    match RINGS
        .get(class.get_index(lane))?
        .output_untyped::<[u8]>(bytes, 0)
    {
        Ok(()) => Some(Outcome::RawReceived),
        // The kernel's stack would spend the overloaded core on a SYN that its socket then drops.
        Err(_) => (class == RingClass::Opening).then_some(Outcome::DroppedSyn),
    }
}
