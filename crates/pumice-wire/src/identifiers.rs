//! Identifiers and inner addresses. Underlay addresses are plain [`SocketAddr`]s.

use core::fmt;
use core::net::{IpAddr, SocketAddr};

use crate::codec::Field;
use crate::{ParseError, wire_struct};

macro_rules! identifiers {
    ($($(#[$meta:meta])* $name:ident($type:ty, $format:literal);)*) => {$(
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
        pub struct $name(pub $type);

        impl Field<'_> for $name {
            #[inline]
            fn get_length(&self) -> usize {
                size_of::<$type>()
            }

            #[inline]
            fn write(&self, output: &mut &mut [u8]) {
                self.0.write(output);
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
                Field::read(input).map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    )*};
}

identifiers! {
    /// The stable identity of an inside endpoint, from its credential.
    EndpointId(u32, "{}");
    /// A random value that changes whenever an inside endpoint loses its connections.
    Incarnation(u32, "{:08x}");
    /// The unguessable name of a session: a keyed hash of its record.
    SessionId(u64, "{:016x}");
    /// The opener's random value, which names a flow until it learns the [`SessionId`].
    Nonce(u64, "{:016x}");
    /// The number of a sealing key. A newer key has a higher number.
    KeyId(u16, "{}");
    /// The hash of a service name.
    ServiceId(u64, "{:016x}");
    /// The hash of a zone's name.
    ZoneId(u32, "{:08x}");
}

impl EndpointId {
    /// The identifier of every outside endpoint.
    pub const OUTSIDE: Self = Self(0);

    /// Whether the identifier names a registered endpoint.
    #[inline]
    pub const fn is_inside(self) -> bool {
        self.0 != 0
    }
}

impl Nonce {
    /// The low 32 bits, which a device derives from its socket and the flow's tuple.
    pub const fn get_tag(self) -> u32 {
        self.0 as u32
    }

    /// Replaces those bits with `tag`.
    #[must_use]
    pub const fn with_tag(self, tag: u32) -> Self {
        Self(self.0 >> u32::BITS << u32::BITS | tag as u64)
    }
}

impl ServiceId {
    /// The claim `*`, which allows every service.
    pub const ANY: Self = Self(u64::MAX);

    /// The bits above these hold the protocol and the port of a service such as `web:443`.
    const FAMILY_BIT_COUNT: u32 = 47;

    /// The acknowledgment number of the packet in a [`Frame::Syn`](crate::Frame::Syn) for this service, which
    /// TCP ignores. It is never 0, and differs within a family.
    pub fn compute_syn_tag(self) -> crate::SequenceNumber {
        crate::SequenceNumber(((self.0 ^ self.0 >> u32::BITS) as u32).max(1))
    }

    /// SipHash-2-4, under the all-zero key, of `name` in ASCII lower case. That of `*` is [`Self::ANY`]. That of
    /// `NAME:PORT` or `NAME:udp/PORT` is in the family of `NAME`.
    #[cfg(feature = "std")]
    pub fn from_name(name: &str) -> Self {
        if name == "*" {
            return Self::ANY;
        }
        let name = name.to_ascii_lowercase();
        let split_port = |(base, suffix): (_, &str)| {
            let udp_port = suffix.strip_prefix("udp/");
            let port: u16 = udp_port.unwrap_or(suffix).parse().ok()?;
            Some((
                base,
                u64::from(udp_port.is_some()) << u16::BITS | u64::from(port),
            ))
        };
        let (base, port_bits) = (name.split_once(':').and_then(split_port)).unwrap_or((&name, 0));
        let hash = siphasher::sip::SipHasher24::new().hash(base.as_bytes());
        Self(hash ^ port_bits << Self::FAMILY_BIT_COUNT)
    }

    /// What a name and the services of its ports have in common.
    #[inline]
    pub fn get_family(self) -> u64 {
        self.0 & ((1 << Self::FAMILY_BIT_COUNT) - 1)
    }

    /// Whether a credential with this claim allows `service_id`.
    #[inline]
    pub fn covers(self, service_id: Self) -> bool {
        self.get_family() == service_id.get_family() || self == Self::ANY
    }
}

impl ZoneId {
    /// The zone of a process that has none.
    pub const NONE: Self = Self(0);

    /// The low 32 bits of the [`ServiceId`] with `name`, or 1 if they are 0.
    #[cfg(feature = "std")]
    pub fn from_name(name: &str) -> Self {
        Self((ServiceId::from_name(name).0 as u32).max(1))
    }
}

wire_struct! {
    /// An address and port as TCP sees them.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct InnerAddress {
        /// The address in the inner IP header.
        pub ip: IpAddr,
        /// The port in the inner TCP header.
        pub port: u16,
    }
}

impl From<SocketAddr> for InnerAddress {
    fn from(address: SocketAddr) -> Self {
        Self {
            ip: address.ip(),
            port: address.port(),
        }
    }
}

impl From<InnerAddress> for SocketAddr {
    fn from(address: InnerAddress) -> Self {
        Self::new(address.ip, address.port)
    }
}

impl fmt::Display for InnerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        SocketAddr::from(*self).fmt(formatter)
    }
}

wire_struct! {
    /// The inner addresses of one direction of a flow. The protocol is always TCP.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct Tuple {
        /// The sender.
        pub source: InnerAddress,
        /// The receiver.
        pub destination: InnerAddress,
    }
}

impl Tuple {
    /// The tuple of the opposite direction.
    #[inline]
    #[must_use]
    pub const fn reverse(self) -> Self {
        Self {
            source: self.destination,
            destination: self.source,
        }
    }

    /// Whether both addresses have the same IP version, as those of any packet do.
    pub const fn has_one_family(&self) -> bool {
        self.source.ip.is_ipv4() == self.destination.ip.is_ipv4()
    }
}

impl fmt::Display for Tuple {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} -> {}", self.source, self.destination)
    }
}
