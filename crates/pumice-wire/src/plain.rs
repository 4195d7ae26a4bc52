//! What gateways and inside endpoints exchange about flows with plain TCP peers.

use core::net::IpAddr;

use crate::codec::Field;
use crate::{
    EndpointId, ParseError, SegmentHeader, ServiceId, TcpFlags, Tuple, wire_enum, wire_struct,
};

/// The type of [`Frame::Plain`](crate::Frame::Plain).
pub const PLAIN_FRAME_TYPE: u8 = 45;
/// The type of [`Frame::PlainQuery`](crate::Frame::PlainQuery).
pub const PLAIN_QUERY_FRAME_TYPE: u8 = 48;
/// The type of [`Frame::PlainAnswer`](crate::Frame::PlainAnswer).
pub const PLAIN_ANSWER_FRAME_TYPE: u8 = 49;
/// The offset of the packet in a datagram of one [`Frame::Plain`](crate::Frame::Plain).
pub const PLAIN_PACKET_OFFSET: usize = crate::HEADER_LENGTH + crate::FRAME_HEADER_LENGTH + 12;
/// It is set in the `lookup_id` of the XDP program's queries, and in none of a worker's.
pub const OFFLOADED_LOOKUP_BIT: u64 = 1 << 31;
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

impl LinkToken {
    /// The token of a `DatagramDirect` for the service with `service_tag`, where 0 names no service. An endpoint
    /// that [reads no tags](crate::Heartbeat::reads_service_tags), as after a rollback, drops a frame that has one.
    #[inline(always)]
    #[must_use]
    pub fn with_service_tag(self, service_tag: u32) -> Self {
        Self {
            secret: self.secret ^ u64::from(service_tag),
            ..self
        }
    }

    /// The tag that [`Self::with_service_tag`] has added to `own_token`, or `None` if this is another token.
    #[inline]
    pub fn find_service_tag(self, own_token: Self) -> Option<u32> {
        let tag = (self.secret ^ own_token.secret) as u32 & crate::DirectOffer::SERVICE_TAG_MASK;
        (self == own_token.with_service_tag(tag)).then_some(tag)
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
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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

/// The longest IP packet of a plain peer whose datagram fits `path_mtu`.
pub const fn get_max_plain_packet_length(path_mtu: u16) -> usize {
    crate::get_datagram_limit(path_mtu) - PLAIN_PACKET_OFFSET
}

/// Whether `ip` can be a remote peer's. A link-local address would reach the gateway's own link.
#[inline(always)]
pub fn is_routable(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let is_special = matches!(ip.to_bits(), 0 | u32::MAX);
            !(is_special || ip.is_link_local() || ip.is_loopback() || ip.is_multicast())
        }
        // These are the unspecified address, the loopback address and the IPv4-mapped ones.
        IpAddr::V6(ip) if (ip.to_bits() >> 64) as u64 == 0 => {
            let low_bits = ip.to_bits() as u64;
            low_bits > 1 && low_bits >> 32 != 0xffff
        }
        IpAddr::V6(ip) => !(ip.is_unicast_link_local() || ip.is_multicast()),
    }
}

/// A backend's uniform random number in the rendezvous hashing of a flow. Among equal weights the
/// lowest wins. Gateways find existing flows by it, so it must never change.
#[inline(always)]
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

    /// Whether the draw, without its lowest bit, is at most `max_draw`.
    #[inline(always)]
    pub fn is_low(self, flow_hash: u64, max_draw: u32) -> bool {
        // The first step of `mix_bits` is linear, and its last changes only a draw's lowest bit.
        let bits = multiply_bits(flow_hash ^ flow_hash >> 30 ^ self.0);
        bits <= u64::from(max_draw) << 32 | u64::MAX >> 31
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
pub(crate) fn hash_ip(seed: u64, ip: IpAddr) -> u64 {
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
