//! The messages that maintain the directory and the gateway list.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use core::time::Duration;

use arrayvec::ArrayVec;

use crate::codec::Field;
use crate::{
    BackupKey, DEFAULT_PATH_MTU, EndpointId, FRAME_HEADER_LENGTH, GroupMember, HEADER_LENGTH,
    HEARTBEAT_FRAME_TYPE, Incarnation, KeyId, KeySummary, MAX_THRESHOLDS, ServiceId,
    TRAILER_LENGTH, Threshold, get_datagram_limit, wire_enum, wire_message, wire_struct,
};

/// The most names in one credential, and offers in a heartbeat. It keeps a heartbeat within one datagram.
pub const MAX_SERVICES: usize = 16;
/// The most key ids in a heartbeat of version 0.3.
pub const MAX_KEY_USAGES: usize = 8;
/// The most keys, and key ids, that a heartbeat reports. A rotation needs two, and an upgrade one more.
pub const MAX_KEY_COUNTS: usize = 3;
/// The longest [`Heartbeat::reserved_words`] of a 0.3.1 sender.
const MAX_RESERVED_WORDS: usize = 128;
/// A [`HeartbeatAck`] with three IPv6 addresses. Heartbeats are padded to this length, so that one
/// replayed from a spoofed address is not amplified.
pub const MAX_HEARTBEAT_ACK_LENGTH: usize = 154;
/// The longest heartbeat that fits the smallest datagram.
pub(crate) const MAX_HEARTBEAT_LENGTH: usize =
    get_datagram_limit(DEFAULT_PATH_MTU) - HEADER_LENGTH - FRAME_HEADER_LENGTH - TRAILER_LENGTH;
/// The most [`Heartbeat::nonce_credit_millis`] that a gateway honours.
pub const MAX_NONCE_CREDIT_MILLIS: u32 = 60_000;

/// Whether `datagram`, which has reached a data address, is for the gateway's controller.
#[inline]
pub fn is_heartbeat_datagram(datagram: &[u8]) -> bool {
    datagram.get(HEADER_LENGTH) == Some(&HEARTBEAT_FRAME_TYPE)
}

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
    /// Whether the holder may offer `service_id`.
    #[inline]
    pub fn allows_service(&self, service_id: ServiceId) -> bool {
        self.services.iter().any(|claim| claim.covers(service_id))
    }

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
        /// The backend's share of new flows. It is 0 while the backend is draining.
        pub weight: u16,
        /// An unhealthy backend gets new flows only while the service has no healthy one.
        pub is_healthy: bool,
        /// The flows of this service that the backend holds.
        pub flow_count: u32,
        /// The TCP payload that those flows have received and sent since the process started, in KiB
        /// modulo 2^32. With wider counts, the longest heartbeat would exceed a datagram.
        pub payload_kibibytes: (u32, u32),
        /// How quickly its application has recently answered, if it had enough requests.
        pub response_times: Option<ResponseTimes>,
    }
}

wire_struct! {
    /// The state of the table in which a host reports services that its credential does not name one by one.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct ServiceTableVersion {
        /// The number of the last change. It is 0 if the host has no table.
        pub sequence: u64,
        /// The sum of the rows' hashes.
        pub digest: u64,
    }
}

wire_struct! {
    /// The upper quartile and the maximum of some response times.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ResponseTimes {
        /// The bit length of each in milliseconds, at most 15. The quartile's is the high nibble.
        pub bit_lengths: u8,
    }
}

impl ResponseTimes {
    /// Rounds both down to a power of two milliseconds, or to 0.
    pub fn new(upper_quartile: Duration, maximum: Duration) -> Self {
        let [high, low] = [upper_quartile, maximum]
            .map(|time| (u128::BITS - time.as_millis().leading_zeros()).min(15) as u8);
        Self {
            bit_lengths: high << 4 | low,
        }
    }

    /// The upper quartile and the maximum.
    pub fn to_millis(self) -> [u32; 2] {
        [self.bit_lengths >> 4, self.bit_lengths & 15].map(|bit_length| 1 << bit_length >> 1)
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
        /// The time of issue on the gateway's monotonic clock, which it sets to its wall clock when it starts.
        pub issued_micros: u64,
        /// The gateway's MAC of that time, the address, the identifier and the incarnation.
        pub tag: u64,
    }
}

wire_struct! {
    /// What decides between two running processes that claim one incarnation or inner address. The
    /// process reports it, so every gateway compares the same values.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Precedence {
        /// The epoch, from one lease after the incarnation was first accepted. Only version 0.3 reads the value.
        pub settled_epoch: Option<u64>,
        /// The `uptime_millis` at which the process last got a new underlay address, or 0.
        pub moved_at_millis: u64,
        /// Whether any gateway has accepted the process's latest heartbeat, within a lease.
        pub is_leased: bool,
    }
}

wire_message! {
    /// An inside endpoint's registration, renewal or goodbye. The trailer has its incarnation.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Heartbeat {
        /// The credential's claims, from which the gateway derives the key.
        pub claims: Claims,
        /// The credential's group.
        pub member: Option<GroupMember>,
        /// The incarnation's start on the cluster time, in milliseconds. Of two incarnations of one identifier, the
        /// one with the higher epoch wins. It is final once a gateway has accepted or fenced it.
        pub epoch: u64,
        /// The time since the process started.
        pub uptime_millis: u64,
        /// Counts the heartbeats to this gateway, modulo 256, so that it can detect a loss.
        pub sequence: u8,
        /// The newest nonce from this gateway, or zeros.
        pub nonce: LeaseNonce,
        /// How long after the nonce's issue the lease may start, since the path is slow or the
        /// gateway was heard later.
        pub nonce_credit_millis: u32,
        /// Decides between this process and a copy of it.
        pub precedence: Precedence,
        /// Reserved: only version 0.3 sends and reads it.
        pub cluster_keys: Option<KeySummary>,
        /// Whether this incarnation has ended for good.
        pub is_goodbye: bool,
        /// The number of TCP flows that the endpoint holds.
        pub flow_count: u32,
        /// The services that the endpoint listens for.
        pub offers: ArrayVec<ServiceOffer, MAX_SERVICES>,
        /// The keys of the endpoint's backups, lowest id first.
        pub key_usages: ArrayVec<KeyUsage, MAX_KEY_USAGES>,
        /// How gateways find the endpoint's flows with plain clients.
        pub thresholds: ArrayVec<Threshold, MAX_THRESHOLDS>,
    }
    optional {
        /// Equal for two processes only if the later one has bound the earlier one's socket address on
        /// the same host, which proves that the earlier one has ended. 0 is unknown.
        pub socket_identity: u64,
        /// The number of gateways that answered the sender's latest heartbeat to them, at most 255.
        pub answering_gateway_count: u8,
        /// The highest `leased_count` in the answers that `answering_gateway_count` counts.
        pub max_leased_count: u32,
        /// Zeros, and ignored.
        pub reserved_filter: [u8; 16],
        /// Always [`HANDOVER_MARK`]. Only a gateway of version 0.3.1 reads it.
        pub handover_mark: u64,
        /// Always 0, which tells a gateway of version 0.3.1 not to rely on `uptime_millis` alone.
        pub reserved: u64,
        /// Empty, and ignored.
        pub reserved_words: ArrayVec<u64, MAX_RESERVED_WORDS>,
    }
    extensions {
        /// The sender's copy of the cluster configuration. Absent if it cannot hold one.
        pub config: Option<crate::ConfigReport> = 4,
        /// The backups of `key_usages` by key check, for the first keys.
        pub key_counts: ArrayVec<(BackupKey, u32), MAX_KEY_COUNTS> = 8,
        /// The sender's fullest blocks of public ports.
        pub egress_uses: ArrayVec<crate::EgressUse, { crate::MAX_EGRESS_USES }> = 16,
        /// The sender's reading of the cluster time. Only version 0.3 omits it.
        pub cluster_time_millis: u64 = 1,
        /// Orders the copies of one incarnation.
        pub takeover_count: u64 = 2,
        /// The sender's zone.
        pub zone: crate::ZoneId = 10,
        /// Unless it is 0, the next heartbeat to this gateway follows within this time. See [`WatchPlan`](crate::WatchPlan).
        pub watch_period_millis: u16 = 11,
        /// The uptime at which the incarnation has changed to `zone`, or 0 if it has started there.
        pub zone_changed_at_millis: u64 = 17,
        /// Unless it is the default, that table replaces `offers` and `thresholds`.
        pub service_table: ServiceTableVersion = 13,
        /// Bit N is set if `offers[N]` is of UDP.
        pub udp_offer_mask: u16 = 20,
        /// The outbound flows of UDP and ping, which `flow_count` omits.
        pub mapping_count: u32 = 21,
        /// The longest period of the gateways that have the sender in lease, or 0 if that is at most the default.
        pub max_period_millis: u16 = 22,
        /// Whether the sender reads [service tags](crate::LinkToken::with_service_tag).
        pub reads_service_tags: bool = 23,
    }
}

/// The `handover_mark` that senders use. A 0.3.1 gateway sends such a sender
/// [`CookieSyn`](crate::Frame::CookieSyn), and requests no address plan from it.
pub const HANDOVER_MARK: u64 = 1;

impl Heartbeat {
    /// Makes the heartbeat fit the smallest datagram, which only one with many services exceeds. It omits the
    /// egress uses and the response times, and then replaces a service's two thresholds by one that covers every tuple.
    pub fn shrink_to_fit(&mut self) {
        while self.get_length() > MAX_HEARTBEAT_LENGTH && self.egress_uses.pop().is_some() {}
        if self.get_length() > MAX_HEARTBEAT_LENGTH {
            (self.offers.iter_mut()).for_each(|offer| offer.response_times = None);
        }
        let mut index = 0;
        while self.get_length() > MAX_HEARTBEAT_LENGTH && index < self.thresholds.len() {
            let service_id = self.thresholds[index].service_id;
            let last_index = (self.thresholds.iter()).rposition(|own| own.service_id == service_id);
            if let Some(last_index) = last_index.filter(|&last_index| last_index > index) {
                self.thresholds.remove(last_index);
                self.thresholds[index].max_draw = u32::MAX;
            }
            index += 1;
        }
    }

    /// The services of those `offers` that are of UDP.
    pub fn iter_udp_service_ids(&self) -> impl Iterator<Item = ServiceId> {
        (self.offers.iter().enumerate())
            .filter(|(index, _)| self.udp_offer_mask & 1 << index != 0)
            .map(|(_, offer)| offer.service_id)
    }

    /// A lower bound of the cluster time. An endpoint of version 0.3 reports only its start and its uptime.
    pub fn get_cluster_time_millis(&self) -> u64 {
        match self.cluster_time_millis {
            0 => (self.epoch).saturating_add(self.uptime_millis.saturating_sub(1)),
            millis => millis,
        }
    }

    /// What orders the copies of the incarnation. An endpoint of version 0.3 counts its takeovers in `epoch`.
    pub fn get_takeover_count(&self) -> u64 {
        match self.cluster_time_millis {
            0 => self.epoch,
            _ => self.takeover_count,
        }
    }

    /// A heartbeat without a nonce, flows or offers.
    pub fn new(claims: Claims, epoch: u64, uptime_millis: u64) -> Self {
        Self {
            claims,
            member: None,
            epoch,
            uptime_millis,
            sequence: 0,
            nonce: LeaseNonce::default(),
            nonce_credit_millis: 0,
            precedence: Precedence::default(),
            cluster_keys: None,
            is_goodbye: false,
            flow_count: 0,
            offers: ArrayVec::new(),
            key_usages: ArrayVec::new(),
            key_counts: ArrayVec::new(),
            egress_uses: ArrayVec::new(),
            thresholds: ArrayVec::new(),
            socket_identity: 0,
            answering_gateway_count: 0,
            max_leased_count: 0,
            reserved_filter: [0; 16],
            handover_mark: 0,
            reserved: 0,
            cluster_time_millis: 0,
            takeover_count: 0,
            reserved_words: ArrayVec::new(),
            config: None,
            udp_offer_mask: 0,
            mapping_count: 0,
            max_period_millis: 0,
            reads_service_tags: false,
            zone: crate::ZoneId::NONE,
            watch_period_millis: 0,
            zone_changed_at_millis: 0,
            service_table: ServiceTableVersion::default(),
        }
    }
}

wire_enum! {
    /// What a gateway made of a heartbeat.
    pub enum Verdict {
        /// The endpoint is registered and its lease is renewed.
        Accepted = 0,
        /// Send a heartbeat with the enclosed nonce now. This may also arrive unsolicited.
        Challenge = 1,
        /// Raise `takeover_count` above `known_counter`, and send a heartbeat now. If the gateway or the
        /// receiver is of version 0.3, raise `epoch` instead.
        RaiseCounter = 2,
        /// Another process holds this identifier or inner address, or this incarnation has departed or is evicted.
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
        /// Where flow traffic and heartbeats go. It is also the gateway's identity.
        pub data_address: SocketAddr,
        /// Where other gateways send gossip and reports.
        pub control_address: SocketAddr,
        /// The number of workers.
        pub lane_count: u8,
        /// Whether flows should use the gateway.
        pub state: GatewayState,
    }
}

wire_message! {
    /// A gateway's answer to a heartbeat, or its request for one.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct HeartbeatAck {
        /// What the endpoint must do.
        pub verdict: Verdict,
        /// The nonce for the next heartbeat.
        pub nonce: LeaseNonce,
        /// The `uptime_millis` of the answered heartbeat, or 0 if unsolicited.
        pub echoed_uptime_millis: u64,
        /// The highest takeover count that the gateway knows for this incarnation. See [`Verdict::RaiseCounter`].
        pub known_counter: u64,
        /// The time between heartbeats. A lease is three periods.
        pub period_millis: u32,
        /// The keys of the receiver's backups.
        pub keys: KeySummary,
        /// The endpoint's underlay address, as this gateway sees it.
        pub observed_address: SocketAddr,
        /// Bit `n` is set if the gateway has no address for service `n` of the claims.
        pub unknown_service_mask: u16,
        /// The cluster's identifier in the upper 32 bits, then a hash of the list of gateways.
        pub list_version: u64,
        /// The sender.
        pub gateway: GatewayInfo,
    }
    optional {
        /// With [`Verdict::RaiseCounter`] of version 0.3.1: whether the process with `known_counter` may be the
        /// younger one. The receiver then does not obey.
        pub is_order_unknown: bool,
        /// Whether that process is a copy of the receiver, which has held its lease since before the copy
        /// appeared. The receiver then raises its counter although other gateways fence it.
        pub is_original: bool,
        /// The endpoints in lease at a ready gateway that accepts the receiver, or 0. Heartbeats relay it to
        /// the gateways that cannot hear this one.
        pub leased_count: u32,
    }
    extensions {
        /// The gateway's reading of the cluster time. It is 0 if the gateway or the receiver is of version 0.3.
        pub cluster_time_millis: u64 = 1,
        /// Whether the gateway has a UDP service with affinity, and has run for
        /// [`MIN_ABSENCE_TIMEOUT`](crate::MIN_ABSENCE_TIMEOUT). It is never set beside `min_epoch`, so it lengthens no padding.
        pub may_have_confirmed_records: bool = 14,
        /// Whether the gateway has a flow log, and so asks for each [`Frame::FlowEnded`](crate::Frame::FlowEnded). It is
        /// never set beside `min_epoch` either.
        pub logs_flow_ends: bool = 16,
        /// How often the gateway's host has begun to fail, and so may have lost plain peers' segments.
        pub host_failure_count: u16 = 15,
        /// The gateway's zone.
        pub zone: crate::ZoneId = 10,
        /// With [`Verdict::Fenced`]: the receiver is evicted if its epoch is lower. A process that has resumed
        /// its incarnation at this cluster time or later may start a new one.
        pub min_epoch: u64 = 11,
        /// Has [`Self::MARKS_FAIL_OPEN`]. Bits 4 to 7 are reserved for the gateway's rank. It is never set with
        /// [`Verdict::Fenced`], so it lengthens no padding.
        pub flags: u8 = 17,
    }
}

impl HeartbeatAck {
    /// The gateway sends [`Frame::FailOpen`](crate::Frame::FailOpen). Version 0.4.0 does not.
    pub const MARKS_FAIL_OPEN: u8 = 1;
}

wire_struct! {
    /// What a starting gateway needs to challenge an endpoint. It registers nothing.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct EndpointHint {
        /// The endpoint's claims, from which the key derives.
        pub claims: Claims,
        /// Its group.
        pub member: Option<GroupMember>,
        /// The fingerprint of the cluster secret that issued its credential.
        pub secret_fingerprint: u64,
        /// The endpoint's incarnation.
        pub incarnation: Incarnation,
        /// The endpoint's underlay address.
        pub address: SocketAddr,
    }
}

/// The former incarnations that a gateway remembers of one identifier. Beyond it the oldest is
/// forgotten, and its idle flows end by a timeout unless a successor runs.
pub const MAX_FORMER_INCARNATIONS: usize = 64;

wire_struct! {
    /// What one gateway tells a starting one about an identifier.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct DirectoryEntry {
        /// The identifier.
        pub endpoint_id: EndpointId,
        /// The incarnation in lease.
        pub hint: Option<EndpointHint>,
        /// The incarnations that have departed or have had a successor, oldest first.
        pub former_incarnations: ArrayVec<Incarnation, MAX_FORMER_INCARNATIONS>,
    }
}
