//! The layout of a flow table: a chained hash table for each worker, whose slots are dense.
//!
//! One array has the heads of all chains. The slots are in chunks, each an array of its own, which
//! workers allocate and free as their caches change.

use pumice_wire::{AddressCounter, EndpointId, InnerAddress, SessionFlags, Tuple};

use crate::{IPV4_WORD_COUNT, IPV6_WORD_COUNT, PackedIp, Slot, SlotValue, get_first_index};

/// The size of a chunk. Each takes one memory mapping, of which a process gets 65,530 by default.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The most entries of a table for each bucket. The workers keep further flows on the heap.
pub const MAX_LOAD_FACTOR: u32 = 4;
/// The most chunks that a region allocates ahead of its entries.
pub const MAX_HEADROOM_CHUNK_COUNT: u32 = 3;
/// The program passes a packet whose entry is further down its chain. New entries come first.
pub const MAX_CHAIN_LENGTH: u32 = 8;
const IPV4_BIT: u8 = 2;

const _: () = assert!(size_of::<Slot<Ipv4FlowEntry>>() == 64);
const _: () = assert!(size_of::<Slot<WideFlowEntry>>() == 128);

/// The dimensions of one worker's part of a flow table.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct FlowTableLayout {
    /// Its chain heads.
    pub bucket_count: u32,
    /// Its indexes in the array of chunks. Those of the two regions alternate.
    pub chunk_count: u32,
}

impl FlowTableLayout {
    /// The layout of a table of `V` with at least `capacity` buckets for all workers together.
    pub const fn new<V: FlowValue>(capacity: u32, worker_count: u32) -> Self {
        let bucket_count = capacity.div_ceil(worker_count);
        Self {
            bucket_count,
            // A region has up to two chunks beyond its full ones and its headroom.
            chunk_count: 2
                * (bucket_count * MAX_LOAD_FACTOR / V::CHUNK_LENGTH + 2 + MAX_HEADROOM_CHUNK_COUNT),
        }
    }

    /// The index of the head of the chain that has worker `lane`'s entry for `session_id`.
    #[inline(always)]
    pub const fn get_bucket_index(&self, lane: u8, session_id: u64) -> u32 {
        lane as u32 * self.bucket_count + get_first_index(session_id, self.bucket_count)
    }

    /// The index in the array of chunks of chunk `number` of worker `lane`'s `region`.
    #[inline(always)]
    pub const fn get_chunk_index(&self, lane: u8, region: u32, number: u32) -> u32 {
        lane as u32 * self.chunk_count + 2 * number + region
    }
}

/// A reference to a slot of one worker, or 0 at the end of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub struct ChainLink(pub u32);

impl ChainLink {
    /// The end of a chain.
    pub const END: Self = Self(0);

    /// The link to slot `index` of `region`, which is 0 or 1.
    pub const fn new(region: u32, index: u32) -> Self {
        Self((index << 1 | region) + 1)
    }

    /// The arguments of [`Self::new`]. The link is not [`Self::END`].
    #[inline(always)]
    pub const fn split(self) -> (u32, u32) {
        let position = self.0.wrapping_sub(1);
        (position & 1, position >> 1)
    }
}

/// The start of a chain: a [`ChainLink`], and above it a filter that has one of four bits for each key
/// in the chain. Most lookups of an absent key then read no slot.
#[derive(Clone, Copy, Debug)]
pub struct Head(pub u32);

impl Head {
    /// A worker has at most 2^27 slots in a region, so a link fits.
    const LINK_BIT_COUNT: u32 = 28;
    const LINK_MASK: u32 = (1 << Self::LINK_BIT_COUNT) - 1;

    /// The first link, or [`ChainLink::END`] if the chain has no entry with `key`.
    #[inline(always)]
    pub const fn find_link(self, key: u64) -> ChainLink {
        match self.0 & Self::get_filter_bit(key) {
            0 => ChainLink::END,
            _ => self.get_link(),
        }
    }

    /// The first link.
    #[inline(always)]
    pub const fn get_link(self) -> ChainLink {
        ChainLink(self.0 & Self::LINK_MASK)
    }

    /// The head after an insertion or a removal of `key` has made `link` the first. The filter
    /// forgets removed keys when the chain becomes empty.
    pub const fn replace_link(self, link: ChainLink, key: u64) -> Self {
        match link {
            ChainLink::END => Self(0),
            _ => Self(self.0 & !Self::LINK_MASK | Self::get_filter_bit(key) | link.0),
        }
    }

    #[inline(always)]
    const fn get_filter_bit(key: u64) -> u32 {
        1 << (Self::LINK_BIT_COUNT + key as u32 % 4)
    }
}

/// One end of a flow. An inside end is found through its [`EndpointEntry`](crate::EndpointEntry).
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct FlowEnd {
    /// The identifier of an inside end, or the underlay port of an outside one.
    pub id_or_port: u32,
    /// The incarnation that has the connection. Outside, [`FlowValue`] may use the field.
    pub incarnation: u32,
}

/// The first word of a flow's value, which a reader needs of every slot in a chain.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(8))]
pub struct FlowHeader {
    /// The next slot of the chain.
    pub next: ChainLink,
    /// The version of the outside end's address.
    pub address_counter: AddressCounter,
    /// The record's flags.
    pub flags: SessionFlags,
    /// Bit 0 or 1 is set if that end is outside, and [`IPV4_BIT`] if the inner addresses are IPv4.
    layout_bits: u8,
}

impl FlowHeader {
    /// The header of an entry that is in no chain yet. No flow has two outside ends.
    #[inline(always)]
    pub const fn new(
        address_counter: AddressCounter,
        flags: SessionFlags,
        is_outside: [bool; 2],
        is_ipv4: bool,
    ) -> Self {
        Self {
            next: ChainLink::END,
            address_counter,
            flags,
            layout_bits: is_outside[0] as u8
                | (is_outside[1] as u8) << 1
                | (is_ipv4 as u8) << IPV4_BIT,
        }
    }

    /// Whether end `index` is outside.
    #[inline(always)]
    pub const fn is_outside(&self, index: usize) -> bool {
        self.layout_bits >> index & 1 != 0
    }

    /// Whether the inner addresses are IPv4.
    #[inline(always)]
    pub const fn is_ipv4(&self) -> bool {
        self.layout_bits >> IPV4_BIT & 1 != 0
    }
}

/// A cached session, keyed by its id. Each array has the opener's item, then the acceptor's.
///
/// The verifier refuses a misaligned access to the stack, where the program copies an entry, and
/// the compiler merges adjacent fields into one access. So each pair of words starts at a multiple of 8.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct FlowEntry<const N: usize> {
    /// The fields that are not pairs.
    pub header: FlowHeader,
    /// The source and destination of the packets that each end sends.
    ips: [[PackedIp<N>; 2]; 2],
    ports: [[u16; 2]; 2],
    /// The ends.
    pub ends: [FlowEnd; 2],
}

impl<const N: usize> FlowEntry<N> {
    /// `tuples` are those that the `ends` send.
    #[inline]
    pub fn new(header: FlowHeader, ends: [FlowEnd; 2], tuples: [Tuple; 2]) -> Self {
        let addresses = tuples.map(|tuple| [tuple.source, tuple.destination]);
        Self {
            header,
            ips: addresses.map(|pair| pair.map(|address| PackedIp::pack(address.ip))),
            ports: addresses.map(|pair| pair.map(|address| address.port)),
            ends,
        }
    }

    /// The identifier of end `index`, which is 0 outside.
    #[inline(always)]
    pub fn get_endpoint_id(&self, index: usize) -> EndpointId {
        match self.header.is_outside(index) {
            true => EndpointId::OUTSIDE,
            false => EndpointId(self.ends[index].id_or_port),
        }
    }

    /// Whether end `index` sends packets with `tuple` whose session option names `peer_id`.
    #[inline(always)]
    pub fn is_sender(&self, index: usize, tuple: &Tuple, peer_id: EndpointId) -> bool {
        self.header.is_ipv4() == tuple.source.ip.is_ipv4()
            && self.get_endpoint_id(1 - index) == peer_id
            && self.ports[index][0] == tuple.source.port
            && self.ports[index][1] == tuple.destination.port
            && self.ips[index][0] == PackedIp::pack(tuple.source.ip)
            && self.ips[index][1] == PackedIp::pack(tuple.destination.ip)
    }

    /// The tuple of the packets that end `index` sends. `is_ipv4` is the flow's IP version.
    #[inline(always)]
    pub fn get_sent_tuple(&self, index: usize, is_ipv4: bool) -> Tuple {
        let unpack_address = |position: usize| InnerAddress {
            ip: self.ips[index][position].unpack(is_ipv4),
            port: self.ports[index][position],
        };
        Tuple {
            source: unpack_address(0),
            destination: unpack_address(1),
        }
    }
}

/// The value of a flow table.
///
/// # Safety
///
/// The type starts with a [`FlowHeader`].
pub unsafe trait FlowValue: SlotValue {
    /// The slots of a chunk.
    const CHUNK_LENGTH: u32 = (CHUNK_BYTES / size_of::<Slot<Self>>()) as u32;

    /// The header, to change the link.
    fn get_header_mut(&mut self) -> &mut FlowHeader {
        // SAFETY: by the trait's contract.
        unsafe { &mut *core::ptr::from_mut(self).cast() }
    }
}

impl<V: FlowValue> Slot<V> {
    /// The next slot of the chain. It is not verified, so a reader checks the key that it leads to.
    #[inline(always)]
    pub fn get_next(&self) -> ChainLink {
        // SAFETY: a header is one word of integers, and the first of a `FlowValue`.
        unsafe { core::mem::transmute::<u64, FlowHeader>(self.get_first_word()) }.next
    }
}

/// A [`FlowValue`] whose inner addresses have `N` words.
pub trait FlowContainer<const N: usize>: FlowValue {
    /// `outside_ip` is the underlay address of the outside end of `flow`, if there is one.
    fn new(flow: FlowEntry<N>, outside_ip: PackedIp<IPV6_WORD_COUNT>) -> Self;

    /// The wrapped entry.
    fn get_flow(&self) -> &FlowEntry<N>;

    /// The underlay address of `end`, which is the outside one.
    fn get_outside_ip(&self, end: &FlowEnd) -> PackedIp<IPV6_WORD_COUNT>;
}

/// A flow whose inner and underlay addresses are all IPv4.
#[derive(Clone, Copy, Debug)]
#[repr(transparent)]
pub struct Ipv4FlowEntry(FlowEntry<IPV4_WORD_COUNT>);

// SAFETY: the fields are integers that fill 48 bytes.
unsafe impl SlotValue for Ipv4FlowEntry {}
// SAFETY: a `FlowEntry` starts with its header.
unsafe impl FlowValue for Ipv4FlowEntry {}

/// An outside end has no incarnation, so that field holds its IP address.
impl FlowContainer<IPV4_WORD_COUNT> for Ipv4FlowEntry {
    fn new(mut flow: FlowEntry<IPV4_WORD_COUNT>, outside_ip: PackedIp<IPV6_WORD_COUNT>) -> Self {
        for (index, end) in flow.ends.iter_mut().enumerate() {
            if flow.header.is_outside(index) {
                end.incarnation = outside_ip.0[0];
            }
        }
        Self(flow)
    }

    #[inline(always)]
    fn get_flow(&self) -> &FlowEntry<IPV4_WORD_COUNT> {
        &self.0
    }

    #[inline(always)]
    fn get_outside_ip(&self, end: &FlowEnd) -> PackedIp<IPV6_WORD_COUNT> {
        PackedIp([end.incarnation, 0, 0, 0])
    }
}

/// A flow of any IP versions.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct WideFlowEntry {
    flow: FlowEntry<IPV6_WORD_COUNT>,
    outside_ip: PackedIp<IPV6_WORD_COUNT>,
}

// SAFETY: the fields are integers that fill 112 bytes.
unsafe impl SlotValue for WideFlowEntry {}
// SAFETY: a `FlowEntry` starts with its header.
unsafe impl FlowValue for WideFlowEntry {}

impl FlowContainer<IPV6_WORD_COUNT> for WideFlowEntry {
    fn new(flow: FlowEntry<IPV6_WORD_COUNT>, outside_ip: PackedIp<IPV6_WORD_COUNT>) -> Self {
        Self { flow, outside_ip }
    }

    #[inline(always)]
    fn get_flow(&self) -> &FlowEntry<IPV6_WORD_COUNT> {
        &self.flow
    }

    #[inline(always)]
    fn get_outside_ip(&self, _: &FlowEnd) -> PackedIp<IPV6_WORD_COUNT> {
        self.outside_ip
    }
}
