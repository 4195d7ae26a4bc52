//! The two layouts of a cache entry.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use pumice_wire::{
    AddressCounter, EndpointId, Incarnation, InnerAddress, SessionFlags, SessionId, Tuple,
};

use crate::{Locator, Session};

/// A session without its id, as a table stores it.
pub(super) trait Layout: Copy + Send {
    /// `None` if `session` does not fit the layout.
    fn pack(session: &Session) -> Option<Self>;

    fn unpack(&self, session_id: SessionId) -> Session;
}

/// The layout of any session.
impl Layout for Session {
    fn pack(session: &Session) -> Option<Self> {
        Some(*session)
    }

    fn unpack(&self, _: SessionId) -> Session {
        *self
    }
}

/// The layout of a session whose inner and underlay addresses are all IPv4.
#[derive(Clone, Copy)]
pub(super) struct Ipv4Session {
    /// The opener's tuple, then the public one.
    ips: [Ipv4Addr; 4],
    ports: [u16; 4],
    /// For each end, identifier and incarnation, or underlay IP address and port.
    ends: [[u32; 2]; 2],
    address_counter: AddressCounter,
    /// Bit `index` is set if `ends[index]` is inside.
    inside_mask: u8,
    flags: SessionFlags,
}

impl Layout for Ipv4Session {
    fn pack(session: &Session) -> Option<Self> {
        let (opener, public) = (session.opener_tuple, session.public_tuple);
        let addresses = [
            opener.source,
            opener.destination,
            public.source,
            public.destination,
        ];
        let [IpAddr::V4(a), IpAddr::V4(b), IpAddr::V4(c), IpAddr::V4(d)] =
            addresses.map(|address| address.ip)
        else {
            return None;
        };
        let pack_end = |locator| match locator {
            Locator::Inside {
                endpoint_id,
                incarnation,
            } => Some([endpoint_id.0, incarnation.0]),
            Locator::Outside(SocketAddr::V4(address)) => {
                Some([address.ip().to_bits(), address.port().into()])
            }
            Locator::Outside(SocketAddr::V6(_)) => None,
        };
        let get_inside_bit = |locator: Locator| u8::from(locator.get_endpoint_id().is_inside());
        Some(Self {
            ips: [a, b, c, d],
            ports: addresses.map(|address| address.port),
            ends: [pack_end(session.opener)?, pack_end(session.acceptor)?],
            address_counter: session.address_counter,
            inside_mask: get_inside_bit(session.opener) | get_inside_bit(session.acceptor) << 1,
            flags: session.flags,
        })
    }

    #[inline]
    fn unpack(&self, session_id: SessionId) -> Session {
        let unpack_address = |index: usize| InnerAddress {
            ip: self.ips[index].into(),
            port: self.ports[index],
        };
        let unpack_tuple = |index| Tuple {
            source: unpack_address(index),
            destination: unpack_address(index + 1),
        };
        let unpack_end = |index: usize| match (self.inside_mask >> index & 1 != 0, self.ends[index])
        {
            (true, [id, incarnation]) => Locator::Inside {
                endpoint_id: EndpointId(id),
                incarnation: Incarnation(incarnation),
            },
            (false, [ip, port]) => Locator::Outside((Ipv4Addr::from_bits(ip), port as u16).into()),
        };
        Session {
            session_id,
            opener_tuple: unpack_tuple(0),
            public_tuple: unpack_tuple(2),
            opener: unpack_end(0),
            acceptor: unpack_end(1),
            address_counter: self.address_counter,
            flags: self.flags,
        }
    }
}
