//! What gateways and inside endpoints exchange about flows with plain TCP peers.

use core::net::IpAddr;

use crate::{EndpointId, SegmentHeader, ServiceId, TcpFlags, Tuple, wire_enum, wire_struct};

/// The type of [`Frame::Plain`](crate::Frame::Plain).
pub const PLAIN_FRAME_TYPE: u8 = 45;
/// The offset of the packet in a datagram of one such frame.
pub const PLAIN_PACKET_OFFSET: usize = crate::HEADER_LENGTH + crate::FRAME_HEADER_LENGTH + 12;
/// One threshold for each service of a credential and each [`FlowHashKind`].
pub const MAX_THRESHOLDS: usize = 2 * crate::MAX_SERVICES;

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

wire_enum! {
    /// An endpoint's answer to whether a segment belongs to one of its connections.
    pub enum Claim {
        /// It does not.
        Denied = 0,
        /// It does.
        Held = 1,
        /// It may be an old segment of one, so it must not draw an RST.
        Uncertain = 2,
    }
}

/// One word of the table in which workers and the XDP program find a plain flow's holder: a 31-bit
/// fingerprint of the peer's tuple, the confirmation bit and the holder's identifier. 0 is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderEntry(pub u64);

impl HolderEntry {
    /// The entries of one cache line, of which any may hold a tuple.
    pub const BUCKET_LENGTH: usize = 8;
    const CONFIRMED_BIT: u64 = 1 << 32;
    const KEY_MASK: u64 = u64::MAX << 33;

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
    pub fn with_holder(self, holder_id: EndpointId, is_confirmed: bool) -> Self {
        Self(
            self.0 & Self::KEY_MASK
                | (Self::CONFIRMED_BIT * u64::from(is_confirmed))
                | u64::from(holder_id.0),
        )
    }

    /// The holder.
    #[inline(always)]
    pub fn get_holder_id(self) -> EndpointId {
        EndpointId(self.0 as u32)
    }

    /// Whether the holder has claimed or sent a segment of the flow, and has not only been offered a SYN.
    #[inline(always)]
    pub fn is_confirmed(self) -> bool {
        self.0 & Self::CONFIRMED_BIT != 0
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
pub fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
