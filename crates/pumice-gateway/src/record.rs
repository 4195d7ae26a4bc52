//! The description of a flow. Only a device's underlay address, its counter and ANYCAST ever change.

use std::net::SocketAddr;

use pumice_wire::codec::Field;
use pumice_wire::{
    AddressCounter, EndpointId, Incarnation, Nonce, ParseError, SessionFlags, SessionId, Tuple,
};

/// How to reach one end of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locator {
    /// Through the directory, which has the address.
    Inside {
        /// The endpoint.
        endpoint_id: EndpointId,
        /// The incarnation that has the connection.
        incarnation: Incarnation,
    },
    /// At an underlay address.
    Outside(SocketAddr),
}

impl Locator {
    /// The end's identifier, which is 0 outside.
    pub fn get_endpoint_id(&self) -> EndpointId {
        match *self {
            Self::Inside { endpoint_id, .. } => endpoint_id,
            Self::Outside(_) => EndpointId::OUTSIDE,
        }
    }
}

/// The part of a session record that forwarding needs, and that the cache keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    /// The keyed hash of the record as the SYN made it.
    pub session_id: SessionId,
    /// The opener's address and the one it connected to.
    pub opener_tuple: Tuple,
    /// The public address and the acceptor's.
    pub public_tuple: Tuple,
    /// The end that sent the SYN.
    pub opener: Locator,
    /// The end that answered it.
    pub acceptor: Locator,
    /// The version of an outside opener's address.
    pub address_counter: AddressCounter,
    /// How the flow is carried.
    pub flags: SessionFlags,
}

/// One of the two ends of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Opener,
    Acceptor,
}

impl Side {
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Opener => Self::Acceptor,
            Self::Acceptor => Self::Opener,
        }
    }
}

/// What a packet says about its flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PacketKey {
    pub session_id: SessionId,
    pub tuple: Tuple,
    /// The receiver, as the session option names it.
    pub peer_id: EndpointId,
    /// The counter of the sender's backup.
    pub address_counter: AddressCounter,
}

impl Session {
    /// A flow whose backup does not open has only the addresses that `holder` knows.
    pub(crate) fn from_held_flow(
        policy: &crate::policy::Policy,
        holder: &crate::directory::Endpoint,
        flow: &pumice_wire::HeldFlow,
    ) -> Self {
        let record = (pumice_wire::Backup(&flow.backup).parse().ok())
            .and_then(|contents| policy.sealer.open(&contents).ok());
        let side = match flow.is_opener {
            true => Side::Opener,
            false => Side::Acceptor,
        };
        record.map_or_else(
            || Self::from_plain_flow(policy, holder, side, flow.inner_tuple, flow.outer_tuple),
            |record| record.session,
        )
    }

    /// Describes a flow whose peer has no agent. `endpoint` sends `inner_tuple`, and the peer receives `outer_tuple`.
    pub(crate) fn from_plain_flow(
        policy: &crate::policy::Policy,
        endpoint: &crate::directory::Endpoint,
        side: Side,
        inner_tuple: Tuple,
        outer_tuple: Tuple,
    ) -> Self {
        let inside = endpoint.get_locator();
        let outside = Locator::Outside(outer_tuple.destination.into());
        let (opener_tuple, public_tuple, opener, acceptor) = match side {
            Side::Opener => (inner_tuple, outer_tuple, inside, outside),
            Side::Acceptor => (
                outer_tuple.reverse(),
                inner_tuple.reverse(),
                outside,
                inside,
            ),
        };
        Self {
            session_id: SessionId(
                (policy.placement_hasher).hash(&(outer_tuple, endpoint.link_token)),
            ),
            opener_tuple,
            public_tuple,
            opener,
            acceptor,
            address_counter: AddressCounter::INITIAL,
            flags: SessionFlags::empty(),
        }
    }

    pub(crate) fn get_locator(&self, side: Side) -> Locator {
        match side {
            Side::Opener => self.opener,
            Side::Acceptor => self.acceptor,
        }
    }

    /// The tuple of the packets that `side` sends.
    pub(crate) fn get_sent_tuple(&self, side: Side) -> Tuple {
        match side {
            Side::Opener => self.opener_tuple,
            Side::Acceptor => self.public_tuple.reverse(),
        }
    }

    /// The end that sends packets with the tuple and the peer of `key`.
    #[inline]
    pub(crate) fn find_sender(&self, key: &PacketKey) -> Option<Side> {
        [Side::Opener, Side::Acceptor].into_iter().find(|&side| {
            self.get_locator(side.get_opposite()).get_endpoint_id() == key.peer_id
                && self.get_sent_tuple(side) == key.tuple
        })
    }

    /// Whether `side` is an outside opener, the only kind of end whose address may change.
    #[inline]
    pub(crate) fn is_device(&self, side: Side) -> bool {
        side == Side::Opener && matches!(self.opener, Locator::Outside(_))
    }

    /// Whether the sender of a packet with `key` holds a later version of this session.
    #[inline]
    pub(crate) fn is_outdated_by(&self, key: &PacketKey) -> bool {
        key.address_counter.is_after(self.address_counter)
    }

    /// Whether `other` is this session, at any address of its opener.
    pub(crate) fn is_same_flow(&self, other: &Self) -> bool {
        let other_here = Self {
            opener: match (self.opener, other.opener) {
                (Locator::Outside(_), Locator::Outside(_)) => self.opener,
                _ => other.opener,
            },
            address_counter: self.address_counter,
            flags: self.flags,
            ..*other
        };
        *self == other_here
    }

    /// The end that `locator` names.
    pub(crate) fn find_side(&self, locator: Locator) -> Option<Side> {
        [Side::Opener, Side::Acceptor]
            .into_iter()
            .find(|&side| self.get_locator(side) == locator)
    }
}

/// The plaintext of a backup. The session id and the address counter are in the envelope instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub session: Session,
    pub nonce: Nonce,
    /// The epoch of each inside end, indexed by [`Side`].
    pub epochs: [u64; 2],
}

/// A locator and its epoch: an identifier, then an address if that is 0, else the incarnation
/// and the epoch.
struct End(Locator, u64);

impl Field<'_> for End {
    fn get_length(&self) -> usize {
        match self.0 {
            Locator::Inside { .. } => 4 + 4 + 8,
            Locator::Outside(address) => 4 + address.get_length(),
        }
    }

    fn write(&self, output: &mut &mut [u8]) {
        self.0.get_endpoint_id().write(output);
        match self.0 {
            Locator::Inside { incarnation, .. } => (incarnation, self.1).write(output),
            Locator::Outside(address) => address.write(output),
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        let endpoint_id = EndpointId::read(input)?;
        if !endpoint_id.is_inside() {
            return Ok(Self(Locator::Outside(Field::read(input)?), 0));
        }
        let (incarnation, epoch) = Field::read(input)?;
        let locator = Locator::Inside {
            endpoint_id,
            incarnation,
        };
        Ok(Self(locator, epoch))
    }
}

type RecordFields = ((Nonce, u8), ((Tuple, Tuple), (End, End)));

impl Record {
    fn get_fields(&self) -> RecordFields {
        let session = &self.session;
        let opener = End(session.opener, self.epochs[0]);
        let acceptor = End(session.acceptor, self.epochs[1]);
        let tuples = (session.opener_tuple, session.public_tuple);
        (
            (self.nonce, session.flags.bits()),
            (tuples, (opener, acceptor)),
        )
    }
}

impl Field<'_> for Record {
    fn get_length(&self) -> usize {
        self.get_fields().get_length()
    }

    fn write(&self, output: &mut &mut [u8]) {
        self.get_fields().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        let ((nonce, flags), ((opener_tuple, public_tuple), (opener, acceptor))) =
            RecordFields::read(input)?;
        // Translation relies on one IP version.
        let is_ipv4 = opener_tuple.source.ip.is_ipv4();
        if !opener_tuple.has_one_family()
            || !public_tuple.has_one_family()
            || public_tuple.source.ip.is_ipv4() != is_ipv4
        {
            return Err(ParseError::InvalidField);
        }
        Ok(Self {
            session: Session {
                session_id: SessionId::default(),
                opener_tuple,
                public_tuple,
                opener: opener.0,
                acceptor: acceptor.0,
                address_counter: AddressCounter::INITIAL,
                flags: SessionFlags::from_bits_retain(flags),
            },
            nonce,
            epochs: [opener.1, acceptor.1],
        })
    }
}
