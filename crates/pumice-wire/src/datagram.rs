//! The UDP payload: a header, frames and an optional authentication trailer.

use crate::codec::{Field, read_bytes};
use crate::packet::get_base_header_length;
use crate::{EndpointId, Frame, Incarnation, PACKET_FRAME_TYPE, ParseError, wire_struct};

/// The first byte of every datagram.
pub const PROTOCOL_VERSION: u8 = 3;
/// The length of a [`DatagramHeader`].
pub const HEADER_LENGTH: usize = 8;
/// A frame's type byte and its 16-bit body length.
pub const FRAME_HEADER_LENGTH: usize = 3;
/// The length of a [`Trailer`].
pub const TRAILER_LENGTH: usize = 24;
/// The IPv6 minimum, which every supported path carries.
pub const DEFAULT_PATH_MTU: u16 = 1280;
/// The underlay's IPv6 and UDP headers. IPv4's are shorter.
const UNDERLAY_HEADER_LENGTH: usize = 48;

/// The longest UDP payload that fits `path_mtu`, which is at least [`DEFAULT_PATH_MTU`].
pub const fn get_datagram_limit(path_mtu: u16) -> usize {
    path_mtu as usize - UNDERLAY_HEADER_LENGTH
}

/// The largest TCP payload whose datagram fits `path_mtu`, for an inner IPv4 or IPv6 packet.
pub const fn get_max_segment_size(path_mtu: u16, is_ipv4: bool) -> u16 {
    let overhead = HEADER_LENGTH + FRAME_HEADER_LENGTH + get_base_header_length(is_ipv4);
    (get_datagram_limit(path_mtu) - overhead) as u16
}

bitflags::bitflags! {
    /// The second byte of a datagram. Receivers ignore unknown bits.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
    pub struct DatagramFlags: u8 {
        /// The datagram ends with a [`Trailer`].
        const AUTHENTICATED = 0x01;
        /// From an inside endpoint. It selects no queue: only the [`DatagramToken`] does.
        const PRIORITY = 0x02;
        /// From an outside opener: send this flow's packets one a datagram. From a gateway: send
        /// it each packet in a datagram of its own, if that is convenient.
        const UNBUNDLED = 0x04;
        /// From an endpoint: routers chose the gateway, so the sender cannot choose another. From a
        /// gateway: the source is the anycast address, if the gateway has one.
        const ANYCAST = 0x08;
        /// From a gateway: it is starting or draining, so flows should use another one.
        const NOT_READY = 0x10;
        /// From a gateway: the bits of its [`Horizon`](crate::Horizon).
        const HORIZON = 0xe0;
    }
}

/// An inside endpoint sends the cluster's priority token, a secret that admits a datagram to a
/// gateway's priority queues. The kernel can compare it before it queues the datagram, unlike a tag.
/// A device sends a value of its own with a [`Frame::NatKeepalive`], and recognizes the reply by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DatagramToken(pub u32);

impl DatagramToken {
    /// Never a priority token.
    pub const NONE: Self = Self(0);
}

/// The start of every datagram, after the version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DatagramHeader {
    /// Properties of the sender and of the datagram.
    pub flags: DatagramFlags,
    /// Toward a gateway: selects worker `lane % worker_count`. From one: the sending worker.
    pub lane: u8,
    /// From a gateway's worker: the worker count. Otherwise 0.
    pub lane_count: u8,
    /// Toward a gateway: the sender's token. With a heartbeat's answer: the priority token. With
    /// another answer: the request's token.
    pub token: DatagramToken,
}

impl DatagramHeader {
    /// The encoded header.
    #[inline]
    pub const fn to_bytes(self) -> [u8; HEADER_LENGTH] {
        let (flags, [a, b, c, d]) = (self.flags.bits(), self.token.0.to_be_bytes());
        [
            PROTOCOL_VERSION,
            flags,
            self.lane,
            self.lane_count,
            a,
            b,
            c,
            d,
        ]
    }

    /// Decodes a header.
    #[inline]
    pub const fn from_bytes(bytes: [u8; HEADER_LENGTH]) -> Result<Self, ParseError> {
        match bytes {
            [PROTOCOL_VERSION, flags, lane, lane_count, token @ ..] => Ok(Self {
                flags: DatagramFlags::from_bits_truncate(flags),
                lane,
                lane_count,
                token: DatagramToken(u32::from_be_bytes(token)),
            }),
            _ => Err(ParseError::UnsupportedVersion),
        }
    }
}

wire_struct! {
    /// The end of an authenticated datagram.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Trailer {
        /// The inside endpoint that sends or receives the datagram, or 0 between gateways.
        pub endpoint_id: EndpointId,
        /// That endpoint's incarnation, as the sender knows it.
        pub incarnation: Incarnation,
        /// The MAC of all earlier bytes of the datagram.
        pub tag: [u8; 16],
    }
}

/// A view of one UDP payload.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// The header.
    pub header: DatagramHeader,
    /// The trailer, not yet verified.
    pub trailer: Option<Trailer>,
    frames: &'a [u8],
    bytes: &'a [u8],
}

impl<'a> Datagram<'a> {
    /// Splits `bytes` into header, frames and trailer.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, ParseError> {
        let mut frames = bytes;
        let header = DatagramHeader::from_bytes(Field::read(&mut frames)?)?;
        let mut trailer = None;
        if header.flags.contains(DatagramFlags::AUTHENTICATED) {
            let (head, tail) = frames
                .split_last_chunk::<TRAILER_LENGTH>()
                .ok_or(ParseError::Truncated)?;
            trailer = Some(Trailer::read(&mut tail.as_slice())?);
            frames = head;
        }
        Ok(Self {
            header,
            trailer,
            frames,
            bytes,
        })
    }

    /// The whole datagram.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// Parses the frames in order.
    #[inline]
    pub fn iter_frames(&self) -> Frames<'a> {
        Frames(self.frames)
    }
}

/// The frames of a datagram. A malformed frame is an error item, and later frames still follow.
#[derive(Clone, Debug)]
pub struct Frames<'a>(&'a [u8]);

impl<'a> Frames<'a> {
    /// The encoding of the frames that remain.
    #[inline]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.0
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = Result<Frame<'a>, ParseError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let frame_type = u8::read(&mut self.0).ok()?;
        match u16::read(&mut self.0).and_then(|length| read_bytes(&mut self.0, length.into())) {
            // `Frame::parse` is too long to be inlined, and this type is by far the most common.
            Ok(packet) if frame_type == PACKET_FRAME_TYPE => Some(Ok(Frame::Packet { packet })),
            Ok(body) => Some(Frame::parse(frame_type, body)),
            Err(error) => {
                self.0 = &[];
                Some(Err(error))
            }
        }
    }
}
