//! What gateways and inside endpoints exchange about UDP and ping. `docs/development/protocol.md` has the rules.

use core::fmt;
use core::net::IpAddr;

use crate::{SourceQuota, Threshold, Tuple, wire_enum, wire_struct};

wire_enum! {
    /// A transport, with its IPv4 protocol number.
    #[derive(Default, PartialOrd, Ord)]
    #[cfg_attr(
        feature = "serde",
        derive(serde::Serialize, serde::Deserialize),
        serde(rename_all = "lowercase")
    )]
    pub enum Protocol {
        /// TCP.
        #[default]
        Tcp = 6,
        /// UDP.
        Udp = 17,
        /// ICMP or ICMPv6 echo.
        Icmp = 1,
    }
}

impl Protocol {
    /// Whether this is TCP, which stored formats omit.
    pub fn is_tcp(&self) -> bool {
        *self == Self::Tcp
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Tcp => "tcp",
            Self::Udp => "udp",
            Self::Icmp => "icmp",
        }
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

impl core::str::FromStr for Protocol {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        ([Self::Tcp, Self::Udp, Self::Icmp].into_iter())
            .find(|protocol| text.trim().eq_ignore_ascii_case(protocol.get_name()))
            .ok_or("expected `tcp`, `udp` or `icmp`")
    }
}

wire_struct! {
    /// One direction of a connectionless flow.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct FlowKey {
        /// UDP or ICMP.
        pub protocol: Protocol,
        /// The addresses. The identifier of an echo counts as the port of the end that sends requests.
        pub tuple: Tuple,
    }
}

impl FlowKey {
    /// The key of the opposite direction.
    #[must_use]
    pub const fn reverse(self) -> Self {
        self.with_tuple(self.tuple.reverse())
    }

    /// The key with this one's protocol and `tuple`.
    #[must_use]
    pub const fn with_tuple(self, tuple: Tuple) -> Self {
        Self { tuple, ..self }
    }
}

wire_struct! {
    /// What a frame says about its UDP or ICMP packet.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct PacketInfo {
        /// The length of the longest fragment in which it has arrived, or 0.
        pub fragment_length: u16,
        /// Whether its client is an inside host at its inner address. A gateway that does not know that host
        /// would otherwise send the reply to an outside one.
        pub is_internal: bool,
    }
}

wire_struct! {
    /// How a backend delivers a datagram that a gateway has placed without a lookup.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct DirectOffer {
        /// The inner port that the server has bound.
        pub port: u16,
        /// How long the backend translates replies after the flow's latest datagram.
        pub reply_seconds: u32,
    }
}

impl DirectOffer {
    /// The bits of a service tag.
    pub(crate) const SERVICE_TAG_MASK: u32 = (1 << 24) - 1;

    /// The tag of `service_id`. It is never 0, and differs between the ports of one family.
    pub fn compute_service_tag(service_id: crate::ServiceId) -> u32 {
        (service_id.compute_syn_tag().0 & Self::SERVICE_TAG_MASK).max(1)
    }
}

wire_struct! {
    /// A gateway's placement of a UDP flow with tuple affinity.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct FlowOffer {
        /// The inner port that the server has bound.
        pub port: u16,
        /// The service's `idle_timeout`.
        pub idle_seconds: u32,
        /// What the backend must report while it holds the flow.
        pub threshold: Threshold,
        /// The limit on the flows of the client's address.
        pub quota: Option<SourceQuota>,
    }
}

impl FlowOffer {
    /// How long the flow lasts without a datagram in either direction.
    pub fn get_idle_timeout(&self) -> core::time::Duration {
        core::time::Duration::from_secs(self.idle_seconds.into())
    }
}

/// For this long after a lease with the heartbeat `period` has ended, the gateway's thresholds still cover the backend's
/// UDP flows, because the backend waits that long before it reserves a tuple without that gateway's acknowledgment.
pub fn get_threshold_grace(period: core::time::Duration) -> core::time::Duration {
    period * 3 / 2
}

/// A gateway confirms a record without a backend only after this long a silence, or `holder_timeout` if that is longer.
/// A backend that returns after this long makes its records provisional.
pub const MIN_ABSENCE_TIMEOUT: core::time::Duration = core::time::Duration::from_secs(20);

wire_enum! {
    /// What a backend has of a UDP tuple.
    pub enum RecordState {
        /// No record.
        Absent = 0,
        /// A record, of which another backend may have one too.
        Provisional = 1,
        /// The only confirmed record.
        Confirmed = 2,
        /// No record, and it cannot take the offered flow. Another backend may.
        Rejected = 3,
        /// No record, and the client's address has as many as the offer allows.
        OverQuota = 4,
    }
}

wire_struct! {
    /// The public ports from which a host may send to one destination.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PortGrant {
        /// The public address.
        pub public_ip: IpAddr,
        /// The lowest and the highest port.
        pub port_range: (u16, u16),
        /// The generation of the gateway's configuration.
        pub generation: u64,
        /// How long the host may use the grant for further flows.
        pub cache_seconds: u16,
    }
}

wire_struct! {
    /// The position of a [`Frame::Part`](crate::Frame::Part) in a frame that exceeds a datagram.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PartHeader {
        /// The sender's name for the whole frame.
        pub frame_id: u64,
        /// The type of the whole frame.
        pub frame_type: u8,
        /// The offset in its body.
        pub offset: u32,
        /// Whether the part ends that body.
        pub is_last: bool,
    }
}
