//! The messages that maintain the directory and the gateway list.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use arrayvec::ArrayVec;

use crate::{EndpointId, Incarnation, KeyId, ServiceId, wire_enum, wire_struct};

/// The most services of one credential. It keeps a heartbeat within one datagram.
pub const MAX_SERVICES: usize = 16;
/// The most sealing keys that a heartbeat reports. A rotation needs two.
pub const MAX_KEY_USAGES: usize = 8;
/// A [`HeartbeatAck`] with two IPv6 addresses. Heartbeats are padded to this length, so that one
/// replayed from a spoofed address is not amplified.
pub const MAX_HEARTBEAT_ACK_LENGTH: usize = 87;

wire_struct! {
    /// What a credential entitles its holder to. Its keys derive from the encoding of this.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Claims {
        /// The holder's identifier, never 0.
        pub endpoint_id: EndpointId,
        /// The holder's inner IPv4 address.
        pub ipv4: Option<Ipv4Addr>,
        /// The holder's inner IPv6 address.
        pub ipv6: Option<Ipv6Addr>,
        /// The services that the holder may offer.
        pub services: ArrayVec<ServiceId, MAX_SERVICES>,
    }
}

impl Claims {
    /// The holder's inner addresses, IPv4 first.
    pub fn iter_addresses(&self) -> impl Iterator<Item = IpAddr> {
        (self.ipv4.map(IpAddr::V4).into_iter()).chain(self.ipv6.map(IpAddr::V6))
    }

    /// The holder's inner address with the IP version of `peer`.
    pub fn get_address_for(&self, peer: IpAddr) -> Option<IpAddr> {
        match peer {
            IpAddr::V4(_) => self.ipv4.map(IpAddr::V4),
            IpAddr::V6(_) => self.ipv6.map(IpAddr::V6),
        }
    }
}

wire_struct! {
    /// A backend's willingness to take new flows of a service.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ServiceOffer {
        /// The service.
        pub service_id: ServiceId,
        /// The inner port that the backend listens on.
        pub port: u16,
        /// The backend's share of new flows. It is 0 while the backend is unhealthy or draining.
        pub weight: u16,
    }
}

wire_struct! {
    /// How many of an endpoint's backups one key has sealed.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct KeyUsage {
        /// The key.
        pub key_id: KeyId,
        /// The number of backups.
        pub backup_count: u32,
    }
}

wire_struct! {
    /// A gateway's challenge. Echoing it proves that one incarnation held one address at one time.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct LeaseNonce {
        /// The time of issue on the gateway's monotonic clock.
        pub issued_micros: u64,
        /// The gateway's MAC of that time, the address, the identifier and the incarnation.
        pub tag: u64,
    }
}

wire_struct! {
    /// An inside endpoint's registration, renewal or goodbye. The trailer has its incarnation.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Heartbeat {
        /// The credential's claims, from which the gateway derives the key.
        pub claims: Claims,
        /// Orders the incarnations of one identifier.
        pub counter: u64,
        /// The time since the process started.
        pub uptime_millis: u64,
        /// Counts the heartbeats to this gateway, modulo 256, so that it can detect a loss.
        pub sequence: u8,
        /// The newest nonce from this gateway, or zeros.
        pub nonce: LeaseNonce,
        /// Whether this incarnation has ended for good.
        pub is_goodbye: bool,
        /// The share of new connections that the endpoint asks to be spared, in 256ths.
        pub shed_share: u8,
        /// The number of flows that the endpoint holds.
        pub flow_count: u32,
        /// The services that the endpoint listens for.
        pub offers: ArrayVec<ServiceOffer, MAX_SERVICES>,
        /// The keys of the endpoint's backups, lowest id first.
        pub key_usages: ArrayVec<KeyUsage, MAX_KEY_USAGES>,
    }
}

wire_enum! {
    /// What a gateway made of a heartbeat.
    pub enum Verdict {
        /// The endpoint is registered and its lease is renewed.
        Accepted = 0,
        /// Send a heartbeat with the enclosed nonce now. This may also arrive unsolicited.
        Challenge = 1,
        /// Raise the counter above `rival_counter`, and send a heartbeat now.
        RaiseCounter = 2,
        /// A younger process holds this identity, or this incarnation has departed.
        Fenced = 3,
        /// The credential is revoked.
        Revoked = 4,
    }
}

wire_enum! {
    /// The phase of a gateway's life.
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    #[cfg_attr(feature = "serde", serde(rename_all = "lowercase"))]
    pub enum GatewayState {
        /// It takes heartbeats, but its directory is incomplete.
        Starting = 0,
        /// It takes flows.
        Ready = 1,
        /// It forwards, but flows should leave it.
        Draining = 2,
    }
}

wire_struct! {
    /// One entry of the gateway list.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    pub struct GatewayInfo {
        /// Where flow traffic goes. It is also the gateway's identity.
        pub data_address: SocketAddr,
        /// Where heartbeats and gossip go.
        pub control_address: SocketAddr,
        /// The number of workers.
        pub lane_count: u8,
        /// Whether flows should use the gateway.
        pub state: GatewayState,
    }
}

wire_struct! {
    /// A gateway's answer to a heartbeat, or its request for one.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct HeartbeatAck {
        /// What the endpoint must do.
        pub verdict: Verdict,
        /// The nonce for the next heartbeat.
        pub nonce: LeaseNonce,
        /// The `uptime_millis` of the answered heartbeat, or 0 if unsolicited.
        pub echoed_uptime_millis: u64,
        /// The highest counter that the gateway knows for this identifier.
        pub rival_counter: u64,
        /// The time between heartbeats. A lease is three periods.
        pub period_millis: u32,
        /// The key that seals new backups on this gateway.
        pub sealing_key_id: KeyId,
        /// The hash of the gateway's list of gateways.
        pub list_version: u64,
        /// The sender.
        pub gateway: GatewayInfo,
    }
}

wire_struct! {
    /// What a starting gateway needs to challenge an endpoint. It registers nothing.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct EndpointHint {
        /// The endpoint's claims, from which the key derives.
        pub claims: Claims,
        /// The endpoint's incarnation.
        pub incarnation: Incarnation,
        /// The endpoint's underlay address.
        pub address: SocketAddr,
    }
}
