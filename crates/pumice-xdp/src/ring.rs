//! The rings in which the program passes datagrams to the workers.

use core::net::SocketAddr;

use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::{IPV6_WORD_COUNT, PackedIp, UnderlayAddress};

/// A worker has one ring of each class, and reads them in this order, as it does its sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RingClass {
    /// Datagrams with a priority token.
    Priority,
    /// Those of no other class.
    Outside,
    /// Those without that flag that hold only a SYN.
    Opening,
}

impl RingClass {
    /// Every class, in the order of service.
    pub const ALL: [Self; 3] = [Self::Priority, Self::Outside, Self::Opening];

    /// The size of a ring: 10,000 or 80,000 small packets, or 3,300 SYNs. Further SYNs are dropped, and other
    /// packets take the sockets or the TUN device at several times the cost. So the outside ring holds the part of
    /// a storm that arrives while the receive thread leaves its worker no time.
    pub const fn get_capacity_bytes(self) -> u32 {
        match self {
            Self::Priority => 2 << 20,
            Self::Outside => 16 << 20,
            Self::Opening => 1 << 20,
        }
    }

    /// The index of worker `lane`'s ring among all rings.
    #[inline(always)]
    pub const fn get_index(self, lane: u8) -> u32 {
        lane as u32 * Self::ALL.len() as u32 + self as u32
    }
}

/// The start of a ring's record. The datagram is the rest.
#[derive(Clone, Copy, Debug, FromBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct RingHeader {
    /// The words of the underlay source's [`PackedIp`].
    pub ip: [u32; IPV6_WORD_COUNT],
    /// Its port, or 0 if the record holds a plain peer's IP packet.
    pub port: u16,
    /// 0.
    pub padding: u16,
}

impl RingHeader {
    /// The header of a plain peer's IP packet.
    pub const PLAIN: Self = Self {
        ip: [0; IPV6_WORD_COUNT],
        port: 0,
        padding: 0,
    };

    /// The source, which has the version that `is_ipv4` names.
    #[inline]
    pub fn get_source(&self, is_ipv4: bool) -> SocketAddr {
        SocketAddr::new(PackedIp(self.ip).unpack(is_ipv4), self.port)
    }
}

impl From<UnderlayAddress> for RingHeader {
    #[inline(always)]
    fn from(source: UnderlayAddress) -> Self {
        Self {
            ip: source.ip.0,
            port: source.port,
            padding: 0,
        }
    }
}
