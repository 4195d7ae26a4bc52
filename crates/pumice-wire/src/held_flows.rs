//! How a gateway lists and ends the flows of an inside endpoint, for an operator, and how that reports their ends.

use core::net::IpAddr;

use arrayvec::ArrayVec;

use crate::{EndpointId, FlowKey, MAX_BACKUP_LENGTH, Tuple, wire_enum, wire_struct};

wire_enum! {
    /// The tables of an endpoint, in the order of a listing.
    #[derive(Default, PartialOrd, Ord)]
    pub enum FlowSection {
        /// TCP connections.
        #[default]
        Connections = 0,
        /// The UDP flows of clients, with affinity.
        Records = 1,
        /// Those without affinity that have had several replies.
        Replies = 2,
        /// Outbound UDP and ping.
        Mappings = 3,
    }
}

wire_struct! {
    /// The first position of a listing that is still to be read. The default is the start.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct FlowCursor {
        /// The table.
        pub section: FlowSection,
        /// With `key`, the position in its order. Only the endpoint interprets them.
        pub rank: u64,
        /// Absent at the start of a rank.
        pub key: Option<FlowKey>,
    }
}

wire_struct! {
    /// What an endpoint can check of a query. The addresses of a flow between agents are sealed, so only
    /// `endpoint_id` applies to those.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct FlowFilter {
        /// One of the flow's addresses is in this range, lowest and highest.
        pub ip_range: Option<(IpAddr, IpAddr)>,
        /// The same one has this port.
        pub port: Option<u16>,
        /// One of its ends is this endpoint. It applies only to TCP.
        pub endpoint_id: Option<EndpointId>,
    }
}

impl FlowFilter {
    /// Whether an address of `tuples` matches `ip_range` and `port`.
    pub fn matches_addresses(&self, tuples: [Tuple; 2]) -> bool {
        let mut addresses = (tuples.iter()).flat_map(|tuple| [tuple.source, tuple.destination]);
        addresses.any(|address| {
            (self.ip_range).is_none_or(|(first, last)| (first..=last).contains(&address.ip))
                && self.port.is_none_or(|port| port == address.port)
        })
    }
}

wire_struct! {
    /// Names one flow of an endpoint.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub struct FlowHandle {
        /// Its table.
        pub section: FlowSection,
        /// Its key there.
        pub key: FlowKey,
        /// Tells a connection from later ones with its tuple, so that a repeated order ends no other.
        pub serial: u32,
    }
}

wire_struct! {
    /// One entry of a [`Frame::FlowPage`](crate::Frame::FlowPage).
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct HeldFlow {
        /// What ends it.
        pub handle: FlowHandle,
        /// From the endpoint's own socket to the peer.
        pub inner_tuple: Tuple,
        /// The same as the peer sees it, as far as the endpoint knows.
        pub outer_tuple: Tuple,
        /// Whether the endpoint has opened it.
        pub is_opener: bool,
        /// Whether the peer has sent a FIN.
        pub is_closing: bool,
        /// The time since the peer's latest packet, if that is known.
        pub idle_millis: Option<u32>,
        /// Empty unless the peer has an agent.
        pub backup: ArrayVec<u8, MAX_BACKUP_LENGTH>,
    }
}

wire_enum! {
    /// Why a connection has ended.
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize), serde(rename_all = "snake_case"))]
    pub enum EndCause {
        /// Both ends have sent a FIN.
        Closed = 0,
        /// One of them has aborted it, and the endpoint does not know which.
        Reset = 1,
        /// The opener has.
        OpenerReset = 2,
        /// The acceptor has.
        AcceptorReset = 3,
        /// The peer has not answered within `user_timeout`.
        TimedOut = 4,
        /// A gateway has reset it, because the peer no longer has it.
        PeerLost = 5,
        /// An operator's command or a backend's policy has reset it.
        Ordered = 6,
    }
}

wire_struct! {
    /// What a connection has carried. The bytes are TCP payload, with the retransmissions that the endpoint has seen.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    pub struct FlowUsage {
        /// The milliseconds from its SYN to its end.
        pub duration_ms: u64,
        /// What the opener has sent.
        pub opener_bytes: u64,
        /// What the acceptor has sent.
        pub acceptor_bytes: u64,
    }
}
