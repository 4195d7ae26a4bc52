//! The maps. The loader finds them by name, and sets the lengths of the tables.

use core::ffi::c_void;
use core::ptr::NonNull;
use core::sync::atomic::Ordering;

use aya_ebpf::bindings::bpf_map_type::BPF_MAP_TYPE_ARRAY;
use aya_ebpf::bindings::{BPF_F_MMAPABLE, BPF_F_NO_PREALLOC};
use aya_ebpf::btf_maps::ArrayOfMaps;
use aya_ebpf::helpers::bpf_map_lookup_elem;
use aya_ebpf::macros::{btf_map, map};
use aya_ebpf::maps::{Array, HashMap, LpmTrie, PerCpuArray, lpm_trie::Key};
use pumice_wire::{
    DatagramFlags, DatagramHeader, DatagramToken, HolderBucket, KeyId, PlainTable, SealingKey,
};

use super::atomic::{AtomicU32, AtomicU64};
use crate::{
    ChainLink, ENDPOINT_HINT_COUNT, EndpointEntry, EndpointKeys, FIN_REPORT_SLOT_COUNT,
    FlowTableLayout, FlowValue, Head, IPV6_WORD_COUNT, Ipv4FlowEntry, MAX_CHAIN_LENGTH, NextHop,
    Outcome, PROBE_COUNT, PackedIp, Parameters, Phase, RecoverySlot, RecoveryTable, RefusalReport,
    RingHeader, SEALING_KEY_COUNT, Slot, SynCredit, UnderlayAddress, WideFlowEntry,
    get_first_index,
};

/// The kernel pads an array's values to 8 bytes, so each has two heads.
type Heads = Array<[AtomicU32; 2]>;
pub(super) type Bucket = HolderBucket<AtomicU64>;
type NextHops = LpmTrie<[u32; IPV6_WORD_COUNT], NextHop>;
type Ipv4Chunk =
    ChunkTemplate<{ size_of::<Slot<Ipv4FlowEntry>>() }, { Ipv4FlowEntry::CHUNK_LENGTH as usize }>;
type WideChunk =
    ChunkTemplate<{ size_of::<Slot<WideFlowEntry>>() }, { WideFlowEntry::CHUNK_LENGTH as usize }>;

/// The definition of a chunk's map; each array length is a field's value. It gives sizes instead of
/// types, because workers create chunks without BTF, and Linux 6.1 refuses those if the template has it.
#[repr(C)]
struct ChunkTemplate<const SLOT_BYTES: usize, const LENGTH: usize> {
    r#type: *const [i32; BPF_MAP_TYPE_ARRAY as usize],
    key_size: *const [i32; size_of::<u32>()],
    value_size: *const [i32; SLOT_BYTES],
    max_entries: *const [i32; LENGTH],
    map_flags: *const [i32; BPF_F_MMAPABLE as usize],
}

/// A copy of a datagram and its source. A driver's frame is at most one page.
#[repr(C)]
pub(super) struct RingRecord {
    pub header: RingHeader,
    pub datagram: [u8; 4096],
}

#[map]
static IPV4_HEADS: Heads = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[btf_map]
static IPV4_CHUNKS: ArrayOfMaps<Ipv4Chunk, 1> = ArrayOfMaps::new();
#[map]
static WIDE_HEADS: Heads = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[btf_map]
static WIDE_CHUNKS: ArrayOfMaps<WideChunk, 1> = ArrayOfMaps::new();
#[map]
static ENDPOINTS: Array<Slot<EndpointEntry>> = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static ENDPOINT_KEYS: Array<EndpointKeys> = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static ENDPOINT_HINTS: Array<[AtomicU32; 2]> =
    Array::with_max_entries(ENDPOINT_HINT_COUNT / 2, BPF_F_MMAPABLE);
/// Without preallocation, a removed value stays intact for the programs that are reading it.
#[map]
static SEALING_KEYS: HashMap<u32, SealingKey> =
    HashMap::with_max_entries(SEALING_KEY_COUNT, BPF_F_NO_PREALLOC);
#[map]
static RECOVERIES: Array<RecoveryTable> = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static SYN_CREDITS: Array<SynCredit> = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static HOLDERS: Array<Bucket> = Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static PLAIN_TABLE: Array<PlainTable<AtomicU64, AtomicU32>> =
    Array::with_max_entries(1, BPF_F_MMAPABLE);
#[map]
static RECORD_BUFFER: PerCpuArray<RingRecord> = PerCpuArray::with_max_entries(1, 0);
#[map]
static REPORT_BUFFER: PerCpuArray<RefusalReport> = PerCpuArray::with_max_entries(1, 0);
#[map]
static IPV4_NEXT_HOPS: NextHops = LpmTrie::with_max_entries(1, BPF_F_NO_PREALLOC);
#[map]
static IPV6_NEXT_HOPS: NextHops = LpmTrie::with_max_entries(1, BPF_F_NO_PREALLOC);
#[map]
static FIN_REPORTS: Array<AtomicU64> = Array::with_max_entries(1, BPF_F_MMAPABLE);
/// The flags of the datagrams that the gateway sends.
#[map]
static FLAGS: Array<u8> = Array::with_max_entries(1, 0);
#[map]
static PRIORITY_TOKENS: Array<[u32; 2]> = Array::with_max_entries(1, 0);
#[map]
static COUNTERS: PerCpuArray<u64> = PerCpuArray::with_max_entries(Outcome::ALL.len() as u32, 0);

#[unsafe(no_mangle)]
// SAFETY: every field is an integer.
static PARAMETERS: Parameters = unsafe { core::mem::zeroed() };

/// The constants that the loader wrote over the initializer of [`PARAMETERS`].
#[inline(always)]
pub(super) fn get_parameters() -> &'static Parameters {
    let mut pointer = &raw const PARAMETERS;
    // SAFETY: the move only hides the initializer from the optimizer.
    unsafe {
        core::arch::asm!("{0} = {0}", inout(reg) pointer, options(pure, readonly, nostack));
        &*pointer
    }
}

/// The maps of one flow table.
pub(super) struct FlowTable<V: 'static> {
    heads: &'static Heads,
    /// An array of maps whose values are `Slot<V>`.
    chunks: *const c_void,
    layout: &'static FlowTableLayout,
    select_entry: fn(&RecoverySlot) -> &Slot<V>,
}

#[inline(always)]
pub(super) fn get_ipv4_table() -> FlowTable<Ipv4FlowEntry> {
    FlowTable {
        heads: &IPV4_HEADS,
        chunks: (&raw const IPV4_CHUNKS).cast(),
        layout: &get_parameters().ipv4_layout,
        select_entry: |slot| &slot.ipv4_entry,
    }
}

#[inline(always)]
pub(super) fn get_wide_table() -> FlowTable<WideFlowEntry> {
    FlowTable {
        heads: &WIDE_HEADS,
        chunks: (&raw const WIDE_CHUNKS).cast(),
        layout: &get_parameters().wide_layout,
        select_entry: |slot| &slot.wide_entry,
    }
}

impl<V: FlowValue> FlowTable<V> {
    #[inline(always)]
    fn get_slot(&self, chunk_index: u32, slot_index: u32) -> Option<&'static Slot<V>> {
        // SAFETY: both maps have `u32` keys, and the kernel frees a chunk only after the program returns.
        unsafe {
            let chunk =
                bpf_map_lookup_elem(self.chunks.cast_mut(), (&raw const chunk_index).cast());
            let slot = bpf_map_lookup_elem(
                NonNull::new(chunk)?.as_ptr(),
                (&raw const slot_index).cast(),
            );
            slot.cast::<Slot<V>>().as_ref()
        }
    }

    /// The entry of `session_id` that worker `lane` has not adopted yet.
    #[inline(always)]
    pub fn find_recovered_slot(&self, lane: u8, session_id: u64) -> Option<&'static Slot<V>> {
        let table = get_recovery_table(lane)?;
        let index = table.find_index(session_id, Phase::Recovered)?;
        Some((self.select_entry)(table.get_slot(index)))
    }

    /// Worker `lane`'s first slot with `session_id`.
    #[inline(always)]
    pub fn find_slot(&self, lane: u8, session_id: u64) -> Option<&'static Slot<V>> {
        let bucket_index = self.layout.get_bucket_index(lane, session_id);
        let head = &self.heads.get(bucket_index / 2)?[bucket_index as usize % 2];
        let mut link = Head(head.load(Ordering::Relaxed)).find_link(session_id);
        for _ in 0..MAX_CHAIN_LENGTH {
            if link == ChainLink::END {
                break;
            }
            let (region, index) = link.split();
            let chunk_index = (self.layout).get_chunk_index(lane, region, index / V::CHUNK_LENGTH);
            let slot = self.get_slot(chunk_index, index % V::CHUNK_LENGTH)?;
            if slot.get_key() == session_id {
                return Some(slot);
            }
            link = slot.get_next();
        }
        None
    }
}

/// The first of the directory's slots that may have `endpoint_id`.
#[inline(always)]
pub(super) fn get_first_endpoint_index(endpoint_id: u32) -> u32 {
    get_first_index(endpoint_id.into(), get_parameters().endpoint_capacity)
}

#[inline(always)]
pub(super) fn get_endpoint_slot(index: u32) -> Option<&'static Slot<EndpointEntry>> {
    ENDPOINTS.get(index)
}

/// A consistent copy of the directory's entry for `endpoint_id`, and its index.
#[inline(always)]
pub(super) fn find_endpoint(endpoint_id: u32) -> Option<(EndpointEntry, u32)> {
    let key = endpoint_id.into();
    let first_index = get_first_endpoint_index(endpoint_id);
    let has_key = |&index: &u32| {
        ENDPOINTS
            .get(index)
            .is_some_and(|slot| slot.get_key() == key)
    };
    let index = (0..PROBE_COUNT)
        .map(|offset| first_index + offset)
        .find(has_key)?;
    let index = super::erase_bounds(index as usize) as u32;
    Some((ENDPOINTS.get(index)?.read(key)?, index))
}

/// Tells worker `lane` that `session_id` is closing, and returns whether it could. If two CPUs
/// race for a slot, one report is lost, and that flow stays cached until its idle timeout.
#[inline(always)]
pub(super) fn report_fin(lane: u8, session_id: u64) -> bool {
    let index = u32::from(lane) * FIN_REPORT_SLOT_COUNT
        + get_first_index(session_id, FIN_REPORT_SLOT_COUNT);
    let Some(slot) = FIN_REPORTS
        .get(index)
        .filter(|_| get_parameters().reports_fins != 0)
    else {
        return false;
    };
    let stored_id = slot.load(Ordering::Relaxed);
    if stored_id == 0 {
        slot.store(session_id, Ordering::Relaxed);
    }
    stored_id == 0 || stored_id == session_id
}

#[inline(always)]
pub(super) fn get_endpoint_keys(index: u32) -> Option<&'static EndpointKeys> {
    ENDPOINT_KEYS.get(index)
}

/// The identifier of an endpoint that may be at `address`.
#[inline(always)]
pub(super) fn get_endpoint_hint(address: &UnderlayAddress) -> Option<u32> {
    let index = address.get_hint_index();
    Some(ENDPOINT_HINTS.get(index / 2)?[index as usize % 2].load(Ordering::Relaxed))
}

#[inline(always)]
pub(super) fn find_sealing_key(key_id: KeyId, check: [u8; 2]) -> Option<&'static SealingKey> {
    // SAFETY: the kernel frees a value only after every running program has ended.
    unsafe { SEALING_KEYS.get(crate::pack_key_name(key_id, check)) }
}

/// Without rings the program recovers nothing, since the frames that it rebuilds cannot take the sockets.
#[inline(always)]
pub(super) fn get_recovery_table(lane: u8) -> Option<&'static RecoveryTable> {
    (RECOVERIES.get(lane.into())).filter(|_| get_parameters().has_rings != 0)
}

/// Like [`get_recovery_table`], for the plain peer's segment with `lookup_id`.
#[inline(always)]
pub(super) fn get_plain_recovery_table(lane: u8, lookup_id: u64) -> Option<&'static RecoveryTable> {
    let shard = crate::select_plain_shard(lookup_id);
    let index = crate::get_plain_table_index(get_parameters().worker_count, lane, shard);
    (RECOVERIES.get(index)).filter(|_| get_parameters().has_rings != 0)
}

#[inline(always)]
pub(super) fn get_syn_credit(lane: u8) -> Option<&'static SynCredit> {
    SYN_CREDITS.get(lane.into())
}

#[inline(always)]
pub(super) fn get_holder_bucket(index: u32) -> Option<&'static Bucket> {
    HOLDERS.get(index)
}

#[inline(always)]
pub(super) fn get_plain_table() -> Option<&'static PlainTable<AtomicU64, AtomicU32>> {
    PLAIN_TABLE.get(0)
}

/// This CPU's buffer. No caller may hold it across a call to another one.
#[inline(always)]
pub(super) fn get_record_buffer() -> Option<&'static mut RingRecord> {
    // SAFETY: the value belongs to this CPU, on which the program does not nest.
    Some(unsafe { &mut *RECORD_BUFFER.get_ptr_mut(0)? })
}

/// Like [`get_record_buffer`]. On the stack, the optimizer would store the zeros of IPv4 addresses at offsets
/// that the verifier refuses.
#[inline(always)]
pub(super) fn get_report_buffer() -> Option<&'static mut RefusalReport> {
    // SAFETY: as in `get_record_buffer`.
    Some(unsafe { &mut *REPORT_BUFFER.get_ptr_mut(0)? })
}

/// The header of the datagrams that worker `lane` sends.
#[inline(always)]
pub(super) fn get_datagram_header(lane: u8) -> Option<DatagramHeader> {
    Some(DatagramHeader {
        flags: DatagramFlags::from_bits_retain(*FLAGS.get(0)?),
        lane,
        lane_count: get_parameters().worker_count as u8,
        token: DatagramToken::NONE,
    })
}

#[inline(always)]
pub(super) fn is_priority_token(token: DatagramToken) -> bool {
    token != DatagramToken::NONE
        && (PRIORITY_TOKENS.get(0))
            .is_some_and(|&[first, second]| token.0 == first || token.0 == second)
}

#[inline(always)]
pub(super) fn count_outcome(outcome: Outcome) {
    if let Some(counter) = COUNTERS.get_ptr_mut(outcome as u32) {
        // SAFETY: the value belongs to this CPU, on which the program does not nest.
        unsafe { *counter += 1 };
    }
}

/// `None` if a datagram for `ip` needs the kernel's stack.
#[inline(always)]
pub(super) fn find_next_hop(
    ip: &PackedIp<IPV6_WORD_COUNT>,
    is_ipv4: bool,
) -> Option<&'static NextHop> {
    let key = Key::new(8 * size_of_val(ip) as u32, ip.0);
    let next_hops = if is_ipv4 {
        &IPV4_NEXT_HOPS
    } else {
        &IPV6_NEXT_HOPS
    };
    (next_hops.get(&key)).filter(|next_hop| next_hop.interface_index != 0)
}
