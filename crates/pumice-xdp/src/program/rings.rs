//! Copies datagrams to a ring of their worker, past the kernel's IP and UDP layers.

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::btf_maps::{ArrayOfMaps, RingBuf};
use aya_ebpf::macros::{btf_map, map};
use aya_ebpf::maps::PerCpuArray;
use pumice_wire::codec::Field;
use pumice_wire::{DatagramFlags, DatagramHeader, OPEN_FRAME_TYPE, is_heartbeat_datagram};

use super::maps::{count_outcome, get_parameters};
use super::underlay::Underlay;
use super::{PACKET_OFFSET, get_worker_lane};
use crate::{Outcome, RingClass, RingHeader};

/// A driver's frame is at most one page. A longer datagram takes the socket.
const MAX_DATAGRAM_LENGTH: usize = 4096;

#[repr(C)]
struct Record {
    header: RingHeader,
    datagram: [u8; MAX_DATAGRAM_LENGTH],
}

/// The loader creates the rings, each with its own size.
#[btf_map]
static RINGS: ArrayOfMaps<RingBuf<RingHeader, 65_536>, 1> = ArrayOfMaps::new();
/// A reservation in a ring needs a constant length, and a copy from here does not.
#[map]
static RECORD_BUFFER: PerCpuArray<Record> = PerCpuArray::with_max_entries(1, 0);

/// Returns the action that gives the datagram to its worker.
#[inline(always)]
pub(super) fn pass_to_worker<const IS_IPV4: bool>(underlay: &mut Underlay<IS_IPV4>) -> u32 {
    if get_parameters().has_rings == 0 || push_datagram(underlay).is_none() {
        return xdp_action::XDP_PASS;
    }
    count_outcome(Outcome::RawReceived);
    xdp_action::XDP_DROP
}

#[inline(always)]
fn push_datagram<const IS_IPV4: bool>(underlay: &mut Underlay<IS_IPV4>) -> Option<()> {
    let mut datagram: &[u8] = underlay.get_payload(PACKET_OFFSET)?;
    if is_heartbeat_datagram(datagram) {
        return None;
    }
    let header = DatagramHeader::from_bytes(Field::read(&mut datagram).ok()?).ok()?;
    let (frame_type, body_length) = <(u8, u16)>::read(&mut datagram).ok()?;
    let class = if header.flags.contains(DatagramFlags::PRIORITY) {
        RingClass::Priority
    } else if frame_type == OPEN_FRAME_TYPE && usize::from(body_length) == datagram.len() {
        RingClass::Opening
    } else {
        RingClass::Outside
    };
    let ring = RINGS.get(class.get_index(get_worker_lane(header.lane)))?;
    // SAFETY: the value belongs to this CPU, on which the program does not nest.
    let record = unsafe { &mut *RECORD_BUFFER.get_ptr_mut(0)? };
    let source = underlay.read_source();
    (record.header.ip, record.header.port) = (source.ip.0, source.port.into());
    let length = size_of::<RingHeader>() + underlay.copy_payload(&mut record.datagram)?;
    // SAFETY: `Record` has no padding, and at least `length` bytes.
    let bytes = unsafe { core::slice::from_raw_parts((&raw const *record).cast(), length) };
    ring.output_untyped::<[u8]>(bytes, 0).ok()
}
