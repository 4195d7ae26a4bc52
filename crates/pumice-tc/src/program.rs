//! Both directions copy the packet to a buffer, rebuild its headers there, and store it again.

use aya_ebpf::bindings::{BPF_F_INGRESS, BPF_F_NO_PREALLOC, bpf_adj_room_mode};
use aya_ebpf::helpers::{
    bpf_csum_diff, bpf_ktime_get_ns, bpf_redirect, bpf_redirect_neigh, bpf_skb_change_head,
    bpf_skb_change_tail, bpf_skb_load_bytes, bpf_skb_store_bytes,
};
use aya_ebpf::macros::{classifier, map};
use aya_ebpf::maps::{Array, HashMap, PerCpuArray, RingBuf};
use aya_ebpf::programs::TcContext;
use pumice_wire::checksum::{finish_checksum, sum_bytes};
use pumice_wire::{
    DatagramFlags, EndpointId, PACKET_FRAME_TYPE, PROTOCOL_VERSION, Packet, PacketBuilder,
    SegmentHeader, SequenceNumber, SessionId, SessionOption, TcpFlags, Timestamps, set_nat_mark,
    sum_valid_packet,
};

use crate::{Control, DATAGRAM_OFFSET, FlowEntry, FlowKey, PACKET_OFFSET, RecordHeader};

const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;
const IP_OFFSET: usize = 14;
const UDP_OFFSET: usize = 34;
const SESSION_LENGTH: usize = 16;
/// The offset of the packet without its session option. Its payload is where the frame has it.
const BARE_OFFSET: usize = PACKET_OFFSET + SESSION_LENGTH;
/// IPv4, TCP and the timestamps.
const BARE_HEADERS_LENGTH: usize = 52;
const PAYLOAD_OFFSET: usize = BARE_OFFSET + BARE_HEADERS_LENGTH;
/// The program cannot fragment, so a frame must fit every path.
const MAX_PAYLOAD_LENGTH: usize = IP_OFFSET + 1280 - PAYLOAD_OFFSET;
/// Removing this many bytes passes the start of an offloaded checksum, which ends the offload.
const CHECKSUM_RESET_LENGTH: usize = UDP_OFFSET + 2;

#[repr(C)]
struct Record {
    header: RecordHeader,
    frame: [u8; 1400],
}

#[map]
static FLOWS: HashMap<FlowKey, FlowEntry> = HashMap::with_max_entries(1 << 16, BPF_F_NO_PREALLOC);
#[map]
static CONTROL: Array<Control> = Array::with_max_entries(1, 0);
#[map]
static BUFFER: PerCpuArray<Record> = PerCpuArray::with_max_entries(1, 0);
#[map]
static RECORDS: RingBuf = RingBuf::with_byte_size(2 << 20, 0);

/// The egress of the TUN device.
#[classifier]
pub fn pumice_outbound(context: TcContext) -> i32 {
    encapsulate_packet(&context).unwrap_or(TCX_NEXT)
}

/// The ingress of an underlay interface.
#[classifier]
pub fn pumice_inbound(context: TcContext) -> i32 {
    decapsulate_packet(&context).unwrap_or(TCX_NEXT)
}

#[inline(always)]
fn encapsulate_packet(context: &TcContext) -> Option<i32> {
    let (record, length) = load_frame(context, BARE_OFFSET)?;
    let packet = Packet::parse_version(&record.frame[BARE_OFFSET..length], true).ok()?;
    let (tuple, mut header) = (packet.tuple, read_header(&packet, 0)?);
    let entry = find_entry(FlowKey::from_tuple(&tuple)?)?;
    header.sequence += entry.sequence_offset;
    if entry.next_sequences[0] != header.sequence.0 {
        return None;
    }
    let builder = PacketBuilder {
        session: Some(SessionOption {
            endpoint_id: EndpointId(entry.peer_id),
            session_id: SessionId(entry.session_id),
        }),
        ..PacketBuilder::for_plain_header(tuple, &header)
    };
    write_packet(&mut record.frame, &builder, PACKET_OFFSET, length)?;
    let frame = &mut record.frame;
    if entry.has_nat_mark != 0 {
        set_nat_mark(&mut frame[PACKET_OFFSET..], true);
    }
    frame[..PACKET_OFFSET].copy_from_slice(&entry.headers);
    for (field_offset, start) in LENGTH_FIELDS {
        frame[field_offset..][..2].copy_from_slice(&((length - start) as u16).to_be_bytes());
    }
    let checksum = finish_checksum(sum_bytes(&frame[IP_OFFSET..UDP_OFFSET]));
    frame[IP_OFFSET + 10..][..2].copy_from_slice(&checksum);
    push_record(record, length, true)?;
    entry.next_sequences[0] = (header.sequence + (length - PAYLOAD_OFFSET) as u32).0;
    // SAFETY: the helpers check their arguments.
    unsafe {
        let skb = context.skb.skb;
        let is_stored = bpf_skb_change_tail(skb, (length + CHECKSUM_RESET_LENGTH) as u32, 0) == 0
            && end_checksum_offload(context)
            && bpf_skb_change_head(skb, IP_OFFSET as u32, 0) == 0
            && store_frame(context, &record.frame[..length]);
        Some(match is_stored {
            true => bpf_redirect_neigh(entry.interface_index, core::ptr::null_mut(), 0, 0) as i32,
            false => TCX_DROP,
        })
    }
}

/// The offset of each length field, and where the bytes that it counts start.
const LENGTH_FIELDS: [(usize, usize); 3] = [
    (IP_OFFSET + 2, IP_OFFSET),
    (UDP_OFFSET + 4, UDP_OFFSET),
    (PACKET_OFFSET - 2, PACKET_OFFSET),
];

#[inline(always)]
fn decapsulate_packet(context: &TcContext) -> Option<i32> {
    let control = CONTROL.get(0)?;
    if u32::from(u16::from_be(context.load(UDP_OFFSET + 2).ok()?)) != control.port {
        return None;
    }
    let (record, length) = load_frame(context, 0)?;
    let frame = &record.frame;
    let read_u16 = |offset: usize| u16::from_be_bytes([frame[offset], frame[offset + 1]]);
    let slow_flags = DatagramFlags::AUTHENTICATED | DatagramFlags::NOT_READY;
    let is_one_packet = (read_u16(12), frame[IP_OFFSET], frame[IP_OFFSET + 9]) == (0x800, 0x45, 17)
        && read_u16(IP_OFFSET + 6) & 0x3fff == 0
        && (LENGTH_FIELDS.iter())
            .all(|&(offset, start)| usize::from(read_u16(offset)) == length - start)
        && frame[DATAGRAM_OFFSET] == PROTOCOL_VERSION
        && frame[DATAGRAM_OFFSET + 1] & slow_flags.bits() == 0
        && frame[PACKET_OFFSET - 3] == PACKET_FRAME_TYPE;
    let packet = Packet::parse_version(&frame[PACKET_OFFSET..length], true).ok()?;
    let (tuple, mut header) = (packet.tuple, read_header(&packet, SESSION_LENGTH)?);
    let entry = find_entry(FlowKey::from_tuple(&tuple.reverse())?)?;
    let is_reversed = |offset: usize, entry_offset: usize| {
        read_u16(offset).to_be_bytes() == entry.headers[entry_offset..][..2]
    };
    let is_expected = is_one_packet
        && packet.get_session_option().ok()?.session_id.0 == entry.session_id
        && entry.next_sequences[1] == header.sequence.0
        && [(26, 30), (28, 32), (30, 26), (32, 28), (34, 36)]
            .iter()
            .all(|&(offset, entry_offset)| is_reversed(offset, entry_offset));
    let expected_sum = sum_valid_packet(packet.as_bytes(), true);
    let sum = sum_frame(&mut record.frame, PACKET_OFFSET, length)?;
    if !is_expected || finish_checksum(sum + u64::from(!expected_sum)) != [0; 2] {
        return None;
    }
    push_record(record, length, false)?;
    entry.next_sequences[1] = (header.sequence + (length - PAYLOAD_OFFSET) as u32).0;
    header.acknowledgment = header.acknowledgment - entry.sequence_offset;
    let builder = PacketBuilder::for_plain_header(tuple, &header);
    // The redirection discards the bytes that precede the packet.
    let is_stored = write_packet(&mut record.frame, &builder, BARE_OFFSET, length).is_some()
        && end_checksum_offload(context)
        && store_frame(context, &record.frame[BARE_OFFSET - IP_OFFSET..length]);
    Some(match is_stored {
        // SAFETY: the helper has no precondition.
        true => unsafe { bpf_redirect(control.device_index, BPF_F_INGRESS.into()) as i32 },
        false => TCX_DROP,
    })
}

/// Copies the packet to `offset` of this CPU's record, and returns that and the frame's length.
#[inline(always)]
fn load_frame(context: &TcContext, offset: usize) -> Option<(&'static mut Record, usize)> {
    let mut payload_length = (context.len() as usize + offset).wrapping_sub(PAYLOAD_OFFSET);
    // SAFETY: the move keeps the comparison on the register that the verifier tracks. The record
    // belongs to this CPU, on which the program does not nest, and has room for the packet.
    unsafe {
        core::arch::asm!("{0} = {0}", inout(reg) payload_length, options(nomem, nostack));
        if payload_length > MAX_PAYLOAD_LENGTH || (*context.skb.skb).gso_size != 0 {
            return None;
        }
        let (record, length) = (
            &mut *BUFFER.get_ptr_mut(0)?,
            PAYLOAD_OFFSET + payload_length,
        );
        let target = record.frame.as_mut_ptr().add(offset).cast();
        let result = bpf_skb_load_bytes(context.skb.skb.cast(), 0, target, (length - offset) as _);
        (result == 0).then_some((record, length))
    }
}

/// The header of an ACK whose only option after `session_length` bytes is the timestamps.
#[inline(always)]
fn read_header(packet: &Packet<'_>, session_length: usize) -> Option<SegmentHeader> {
    let bytes = packet.as_bytes();
    let read_u32 = |offset: usize| Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?));
    let is_simple = packet.get_flags() - TcpFlags::PSH == TcpFlags::ACK
        && bytes.len() - packet.payload.len() == BARE_HEADERS_LENGTH + session_length
        && read_u32(40 + session_length)? == 0x0101_080a;
    is_simple.then_some(SegmentHeader {
        sequence: packet.get_sequence(),
        acknowledgment: SequenceNumber(read_u32(28)?),
        flags: packet.get_flags(),
        window: read_u32(32)? as u16,
        timestamps: Some(Timestamps {
            value: read_u32(44 + session_length)?,
            echo: read_u32(48 + session_length)?,
        }),
        ..SegmentHeader::default()
    })
}

#[inline(always)]
fn find_entry(key: FlowKey) -> Option<&'static mut FlowEntry> {
    // SAFETY: the kernel frees a value only after every running program has ended. A lost update
    // of a sequence number only sends the next segment to the agent.
    let entry = unsafe { &mut *FLOWS.get_ptr_mut(key)? };
    (entry.generation == CONTROL.get(0)?.generation).then_some(entry)
}

/// Writes the headers, with checksums, of the packet from `offset` to `length`.
#[inline(always)]
fn write_packet(
    frame: &mut [u8; 1400],
    builder: &PacketBuilder<'_>,
    offset: usize,
    length: usize,
) -> Option<()> {
    builder.write_offloaded_headers(&mut frame[offset..length]);
    let checksum = finish_checksum(sum_frame(frame, offset + 20, length)?);
    frame[offset + 36..][..2].copy_from_slice(&checksum);
    Some(())
}

/// The checksum sum of the bytes from `offset` to `length`.
#[inline(always)]
fn sum_frame(frame: &mut [u8; 1400], offset: usize, length: usize) -> Option<u64> {
    frame[length..][..4].fill(0);
    let (pointer, length) = (frame[offset..].as_mut_ptr(), (length - offset + 3) & !3);
    // SAFETY: `frame` has room for the padding.
    let sum = unsafe { bpf_csum_diff(core::ptr::null_mut(), 0, pointer.cast(), length as _, 0) };
    sum.try_into().ok()
}

/// `None` if the ring is full.
#[inline(always)]
fn push_record(record: &mut Record, length: usize, is_outbound: bool) -> Option<()> {
    // SAFETY: the helper has no precondition, and `Record` has no padding.
    let bytes = unsafe {
        record.header = RecordHeader {
            time_nanos: bpf_ktime_get_ns(),
            is_outbound: is_outbound.into(),
        };
        let length = size_of::<RecordHeader>() + length;
        core::slice::from_raw_parts((&raw const *record).cast(), length)
    };
    RECORDS.output::<[u8]>(bytes, 0).ok()
}

#[inline(always)]
fn end_checksum_offload(context: &TcContext) -> bool {
    let growth = -(CHECKSUM_RESET_LENGTH as i32);
    (context.adjust_room(growth, bpf_adj_room_mode::BPF_ADJ_ROOM_NET, 0)).is_ok()
}

/// Replaces the packet's bytes by `frame`.
#[inline(always)]
fn store_frame(context: &TcContext, frame: &[u8]) -> bool {
    let (skb, length) = (context.skb.skb, frame.len() as u32);
    // SAFETY: the helper only reads `frame`.
    unsafe {
        bpf_skb_change_tail(skb, length, 0) == 0
            && bpf_skb_store_bytes(skb, 0, frame.as_ptr().cast(), length, 0) == 0
    }
}

#[unsafe(link_section = "license")]
#[unsafe(no_mangle)]
static LICENSE: [u8; 11] = *b"Apache-2.0\0";

/// The verifier refuses this loop, so a program that loads has no reachable panic.
#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    loop {}
}
