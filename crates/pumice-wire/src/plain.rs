//! What gateways and inside endpoints exchange about flows with plain TCP peers.

use core::net::IpAddr;

use crate::codec::Field;
use crate::{
    EndpointId, Incarnation, ParseError, SegmentHeader, SequenceNumber, ServiceId, TcpFlags, Tuple,
    wire_enum, wire_struct,
};

/// The type of [`Frame::Plain`](crate::Frame::Plain).
pub const PLAIN_FRAME_TYPE: u8 = 45;
/// The offset of the packet in a datagram of one such frame.
pub const PLAIN_PACKET_OFFSET: usize = crate::HEADER_LENGTH + crate::FRAME_HEADER_LENGTH + 12;
/// One threshold for each service of a credential and each [`FlowHashKind`].
pub const MAX_THRESHOLDS: usize = 2 * crate::MAX_SERVICES;
/// The slots of a [`HolderBucket`].
pub const HOLDER_BUCKET_LENGTH: usize = 5;

wire_struct! {
    /// Names the inside end of a plain packet. It has the role of the session option.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct LinkToken {
        /// The inside endpoint.
        pub endpoint_id: EndpointId,
        /// A MAC of its incarnation, which a sender off the inside path cannot guess.
        pub secret: u64,
    }
}

wire_enum! {
    /// What the flow hash of a placement covers.
    #[derive(PartialOrd, Ord)]
    pub enum FlowHashKind {
        /// The client's whole tuple.
        Tuple = 0,
        /// The client's IP address, for source affinity.
        Source = 1,
    }
}

wire_struct! {
    /// An upper bound on the [draws](compute_draw) of the plain flows that a backend holds.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Threshold {
        /// The flows' service.
        pub service_id: ServiceId,
        /// How the flows were placed.
        pub kind: FlowHashKind,
        /// No flow has a higher draw.
        pub max_draw: u32,
    }
}

wire_struct! {
    /// A gateway's placement of a plain client's SYN.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PlainOffer {
        /// How many rejections preceded this offer.
        pub attempt: u8,
        /// The inner port that the backend listens on.
        pub port: u16,
        /// The least threshold under which gateways will find the flow at this backend.
        pub threshold: Threshold,
        /// The limit on the client's connections.
        pub quota: Option<crate::SourceQuota>,
    }
}

wire_struct! {
    /// The fields of a plain peer's segment that identify its connection.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SegmentSummary {
        /// From the peer to the service or public address.
        pub tuple: Tuple,
        /// The sequence number.
        pub sequence: u32,
        /// The acknowledgment number. It is absent for an RST.
        pub acknowledgment: Option<u32>,
    }
}

impl SegmentSummary {
    /// The summary of a segment with `tuple` and `header`.
    #[inline]
    pub fn new(tuple: Tuple, header: &SegmentHeader) -> Self {
        let has_acknowledgment = header.flags & (TcpFlags::ACK | TcpFlags::RST) == TcpFlags::ACK;
        Self {
            tuple,
            sequence: header.sequence.0,
            acknowledgment: has_acknowledgment.then_some(header.acknowledgment.0),
        }
    }
}

/// An endpoint's answer to whether a segment belongs to one of its connections. It ends its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentClaim {
    /// It does not.
    Denied,
    /// It does.
    Held,
    /// It may be an old segment of one, so it must not draw an RST.
    Uncertain,
    /// It belongs to one that the endpoint has dropped. Version 0.3 reads this as [`Self::Denied`].
    Closed,
}

impl SegmentClaim {
    fn get_bytes(self) -> &'static [u8] {
        match self {
            Self::Denied => &[0],
            Self::Held => &[1],
            Self::Uncertain => &[2],
            Self::Closed => &[0, 1],
        }
    }
}

impl Field<'_> for SegmentClaim {
    fn get_length(&self) -> usize {
        self.get_bytes().len()
    }

    fn write(&self, output: &mut &mut [u8]) {
        self.get_bytes().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        let (claim, rest) = match *input {
            [0, 1, rest @ ..] => (Self::Closed, rest),
            [0, rest @ ..] => (Self::Denied, rest),
            [1, rest @ ..] => (Self::Held, rest),
            [2, rest @ ..] => (Self::Uncertain, rest),
            [] => return Err(ParseError::Truncated),
            _ => return Err(ParseError::InvalidField),
        };
        *input = rest;
        Ok(claim)
    }
}

/// One cache line of the table in which workers and the XDP program find a plain flow's holder. Any
/// of its slots may hold a tuple. The parameters are atomic integers of 64 and 32 bits.
#[derive(Default)]
#[repr(C)]
pub struct HolderBucket<Word, HalfWord> {
    /// Each is a [`HolderEntry`].
    pub entries: [Word; HOLDER_BUCKET_LENGTH],
    /// The [`SequenceTag`] of each entry.
    pub tags: [HalfWord; HOLDER_BUCKET_LENGTH],
}

/// A 32-bit fingerprint of a plain peer's tuple, and the identifier of its holder. 0 is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderEntry(pub u64);

impl HolderEntry {
    const KEY_MASK: u64 = u64::MAX << 32;

    /// The index of the bucket of `tuple`, and its key, which is an entry without a holder.
    #[inline(always)]
    pub fn locate(seed: u64, bucket_count: u32, tuple: &Tuple) -> (u32, Self) {
        let hash = hash_tuple(seed, tuple);
        let index = (u64::from(hash as u32) * u64::from(bucket_count)) >> 32;
        (index as u32, Self(hash & Self::KEY_MASK))
    }

    /// Whether this is an entry for the tuple of `key`.
    #[inline(always)]
    pub fn has_key(self, key: Self) -> bool {
        self.0 & Self::KEY_MASK == key.0 && self.0 != 0
    }

    /// The entry with this one's key and another holder.
    #[inline(always)]
    #[must_use]
    pub fn with_holder(self, holder_id: EndpointId) -> Self {
        Self(self.0 & Self::KEY_MASK | u64::from(holder_id.0))
    }

    /// The holder.
    #[inline(always)]
    pub fn get_holder_id(self) -> EndpointId {
        EndpointId(self.0 as u32)
    }
}

/// The `SND.NXT` of a connection's inside end plus that end's incarnation, or 0 if it is unknown.
/// It tells that connection from any other on the same tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceTag(pub u32);

impl SequenceTag {
    /// A segment that ends at most this far before `SND.NXT` is a retransmission.
    const MAX_FLIGHT: u32 = 1 << 24;

    /// The tag after `incarnation` has sent a segment with `flags` that ends at `end`, if it changes.
    #[inline(always)]
    pub fn advance(
        self,
        incarnation: Incarnation,
        flags: TcpFlags,
        end: SequenceNumber,
    ) -> Option<Self> {
        let tag = end.0.wrapping_add(incarnation.0);
        let is_new = self.0 == 0
            || flags.contains(TcpFlags::SYN)
            || self.0.wrapping_sub(tag) > Self::MAX_FLIGHT;
        // An RST takes its sequence number from the segment that it answers.
        (is_new && !flags.contains(TcpFlags::RST)).then_some(Self(tag))
    }

    /// The incarnation whose `SND.NXT` is `acknowledgment`. For another connection's, it is random.
    pub fn derive_incarnation(self, acknowledgment: u32) -> Option<Incarnation> {
        (self.0 != 0).then_some(Incarnation(self.0.wrapping_sub(acknowledgment)))
    }
}

/// The longest IP packet of a plain peer whose datagram fits `path_mtu`.
pub const fn get_max_plain_packet_length(path_mtu: u16) -> usize {
    crate::get_datagram_limit(path_mtu) - PLAIN_PACKET_OFFSET
}

/// A backend's uniform random number in the rendezvous hashing of a flow. Among equal weights the
/// lowest wins. Gateways find existing flows by it, so it must never change.
#[inline]
pub fn compute_draw(flow_hash: u64, endpoint_id: EndpointId) -> u32 {
    (mix_bits(flow_hash ^ u64::from(endpoint_id.0.wrapping_mul(0x9e37_79b9))) >> 32) as u32
}

/// The part of [`compute_draw`] that depends only on the backend, for scans of many backends.
#[derive(Clone, Copy, Debug)]
pub struct DrawSeed(u64);

impl DrawSeed {
    /// The seed of `endpoint_id`.
    pub fn new(endpoint_id: EndpointId) -> Self {
        let bits = u64::from(endpoint_id.0.wrapping_mul(0x9e37_79b9));
        Self(bits ^ bits >> 30)
    }

    /// The index of the first of `seeds` whose draw, without its lowest bit, is at most `max_draw`.
    #[inline]
    pub fn find_low_draw(seeds: &[Self], flow_hash: u64, max_draw: u32) -> Option<usize> {
        // The first step of `mix_bits` is linear, and its last changes only a draw's lowest bit.
        let flow_bits = flow_hash ^ flow_hash >> 30;
        let max_bits = u64::from(max_draw) << 32 | u64::MAX >> 31;
        let is_low = |seed: &Self| multiply_bits(flow_bits ^ seed.0) <= max_bits;
        let (chunks, _) = seeds.as_chunks::<4>();
        let start = 4 * chunks
            .iter()
            .take_while(|chunk| !chunk.iter().any(is_low))
            .count();
        Some(start + seeds[start..].iter().position(is_low)?)
    }
}

/// A hash of `tuple` under `seed` that is cheap enough for every packet. It is not a MAC.
#[inline(always)]
pub fn hash_tuple(seed: u64, tuple: &Tuple) -> u64 {
    let ports = u64::from(tuple.source.port) << 16 | u64::from(tuple.destination.port);
    let hash = hash_ip(mix_bits(seed ^ ports), tuple.source.ip);
    hash_ip(hash, tuple.destination.ip)
}

#[inline(always)]
fn hash_ip(seed: u64, ip: IpAddr) -> u64 {
    match ip {
        IpAddr::V4(ip) => mix_bits(seed ^ u64::from(ip.to_bits())),
        IpAddr::V6(ip) => {
            mix_bits(mix_bits(seed ^ (ip.to_bits() >> 64) as u64) ^ ip.to_bits() as u64)
        }
    }
}

/// The SplitMix64 finalizer. Unlike a hash map's hasher, it is the same in every release.
#[inline(always)]
pub fn mix_bits(bits: u64) -> u64 {
    let bits = multiply_bits(bits ^ bits >> 30);
    bits ^ bits >> 31
}

/// The middle steps of [`mix_bits`].
#[inline(always)]
fn multiply_bits(bits: u64) -> u64 {
    let bits = bits.wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb)
}
