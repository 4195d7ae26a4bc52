//! The frames of a datagram. `docs/development/protocol.md` says who sends each one and when.

use core::net::SocketAddr;

use crate::codec::{Field, Padding};
use crate::{
    AddressClaim, AddressCounter, Backup, DenyReason, EndpointId, EnrollmentRequest, GatewayInfo,
    IcmpError, InnerAddress, LinkToken, Nonce, PLAIN_ANSWER_FRAME_TYPE, PLAIN_FRAME_TYPE,
    PLAIN_QUERY_FRAME_TYPE, Packet, ParseError, PlainOffer, RefuseReason, RejectReason, ResetCause,
    SegmentClaim, SegmentSummary, SessionId, wire_struct,
};

/// The type byte of [`Frame::Packet`], whose body is just the inner packet.
pub const PACKET_FRAME_TYPE: u8 = 1;
/// The type byte of [`Frame::Open`].
pub const OPEN_FRAME_TYPE: u8 = 2;
/// The type byte of [`Frame::Probe`].
pub const PROBE_FRAME_TYPE: u8 = 15;
/// The type byte of [`Frame::ListRequest`].
pub const LIST_REQUEST_FRAME_TYPE: u8 = 17;
/// The type byte of [`Frame::Query`].
pub const QUERY_FRAME_TYPE: u8 = 8;
/// The type byte of [`Frame::Backup`].
pub const BACKUP_FRAME_TYPE: u8 = 9;
/// The type byte of [`Frame::Heartbeat`].
pub const HEARTBEAT_FRAME_TYPE: u8 = 19;
/// The type byte of [`Frame::DatagramForward`].
pub const DATAGRAM_FORWARD_FRAME_TYPE: u8 = 151;
/// The least packet and padding bytes in an outside [`Frame::Open`]: no reply is longer.
pub const MIN_OUTSIDE_OPEN_LENGTH: usize = 264;
/// The padding of a [`Frame::ListRequest`], which bounds the page that answers it.
pub const LIST_REQUEST_PADDING: Padding = Padding(1100);

wire_struct! {
    /// What an inside acceptor learns about the opener.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Origin {
        /// The opener's inner address. An outside opener chooses it freely.
        pub client: InnerAddress,
        /// The service address that the opener connected to.
        pub service: InnerAddress,
        /// The opener's underlay address, which the handshake proves.
        pub underlay: SocketAddr,
    }
}

wire_struct! {
    /// The most connections that a backend takes from one source.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct SourceQuota {
        /// A keyed hash of the source and the service address.
        pub source_key: u64,
        /// The limit.
        pub max_count: u32,
    }
}

impl SourceQuota {
    /// The source of an outside client at `ip`. An IPv6 host can use any address of its /64.
    pub fn truncate_source(ip: core::net::IpAddr) -> core::net::IpAddr {
        match ip {
            core::net::IpAddr::V6(ip) => {
                core::net::Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into()
            }
            ip => ip,
        }
    }
}

/// Gives each frame type a function of its own. In a single one, all types share an epilogue that copies the
/// fields of every type, which takes longer than decoding a segment's frame.
#[cfg_attr(target_arch = "bpf", inline(always))]
#[cfg_attr(not(target_arch = "bpf"), inline(never))]
fn parse_body<'a>(
    mut body: &'a [u8],
    read_fields: impl FnOnce(&mut &'a [u8]) -> Result<Frame<'a>, ParseError>,
) -> Result<Frame<'a>, ParseError> {
    read_fields(&mut body)
}

macro_rules! frames {
    ($($(#[$meta:meta])* $name:ident = $frame_type:tt {
        $($(#[$field_meta:meta])* $field:ident: $type:ty),* $(,)?
    })*) => {
        /// One message of a datagram. Bytes after the known fields are ignored.
        #[derive(Clone, Debug, PartialEq, Eq)]
        #[allow(missing_docs, reason = "fields that need more than their name have a comment")]
        pub enum Frame<'a> {
            $($(#[$meta])* $name { $($(#[$field_meta])* $field: $type),* },)*
        }

        impl<'a> Frame<'a> {
            /// Decodes the `body` of a frame of type `frame_type`.
            #[cfg_attr(target_arch = "bpf", inline(always))]
            pub fn parse(frame_type: u8, body: &'a [u8]) -> Result<Self, ParseError> {
                match frame_type {
                    $($frame_type => parse_body(body, |_input| {
                        Ok(Self::$name { $($field: Field::read(_input)?),* })
                    }),)*
                    _ => Err(ParseError::UnknownFrame),
                }
            }

            /// The type byte.
            #[cfg_attr(target_arch = "bpf", inline(always))]
            #[cfg_attr(not(target_arch = "bpf"), inline)]
            pub fn get_type(&self) -> u8 {
                match self {
                    $(Self::$name { .. } => $frame_type,)*
                }
            }

            /// The length of the encoded fields.
            #[cfg_attr(target_arch = "bpf", inline(always))]
            #[cfg_attr(not(target_arch = "bpf"), inline)]
            pub fn get_body_length(&self) -> usize {
                match self {
                    $(Self::$name { $($field),* } => 0 $(+ $field.get_length())*,)*
                }
            }

            /// Encodes the fields to `body`, whose length is [`Self::get_body_length`].
            #[cfg_attr(target_arch = "bpf", inline(always))]
            #[cfg_attr(not(target_arch = "bpf"), inline)]
            pub fn write_body(&self, mut body: &mut [u8]) {
                match self {
                    $(Self::$name { $($field),* } => { $($field.write(&mut body);)* })*
                }
            }
        }
    };
}

frames! {
    /// A segment without SYN, in any direction.
    Packet = PACKET_FRAME_TYPE { packet: &'a [u8] }
    /// Opener to gateway: a SYN.
    Open = OPEN_FRAME_TYPE {
        /// How often the opener has sent this SYN before.
        retransmission_count: u8,
        /// The value of a [`Frame::Cookie`], or 0.
        cookie: u64,
        padding: Padding,
        packet: &'a [u8],
    }
    /// Gateway to acceptor: the translated SYN.
    Syn = 3 {
        /// How many rejections preceded this offer.
        attempt: u8,
        /// Whether the opener is inside or has answered a cookie.
        is_validated: bool,
        /// The lowest and highest port of the public pool.
        port_range: (u16, u16),
        /// Absent toward an outside acceptor.
        origin: Option<Origin>,
        quota: Option<SourceQuota>,
        backup: Backup<'a>,
        packet: &'a [u8],
    }
    /// Acceptor to gateway, and gateway to opener: the SYN-ACK.
    Accept = 4 {
        /// The opener's nonce. It is 0 from the acceptor.
        nonce: Nonce,
        /// To an outside opener: the hash of its address as the gateway sees it. Otherwise 0.
        address_hash: u32,
        backup: Backup<'a>,
        packet: &'a [u8],
    }
    /// Acceptor to gateway: the echo of a [`Frame::Syn`] that it did not take.
    Reject = 5 {
        reason: RejectReason,
        attempt: u8,
        is_validated: bool,
        /// After a conflict: a free port on the same public address, or 0 if there is none.
        free_port: u16,
        backup: Backup<'a>,
        packet: &'a [u8],
    }
    /// Gateway to opener: the connection is refused.
    Refuse = 6 { nonce: Nonce, reason: RefuseReason }
    /// Gateway to outside opener: repeat the SYN with this cookie.
    Cookie = 7 { nonce: Nonce, cookie: u64 }
    /// Gateway to endpoint: send your backup of this session.
    Query = QUERY_FRAME_TYPE { session_id: SessionId }
    /// Endpoint to gateway: a backup, as an answer or ahead of a packet.
    Backup = BACKUP_FRAME_TYPE { backup: Backup<'a> }
    /// Endpoint to gateway: the negative answer to a query or to a segment.
    Deny = 10 {
        session_id: SessionId,
        /// The identifier in the denied segment's session option, or 0 after a query.
        peer_id: EndpointId,
        reason: DenyReason,
    }
    /// Gateway to endpoint: the session has ended.
    Reset = 11 { session_id: SessionId, cause: ResetCause }
    /// Gateway to endpoint: try another gateway. For a SYN, `session_id` is the nonce.
    Unreachable = 12 { session_id: SessionId }
    /// Inside endpoint to gateway: seal this record under the current key.
    Reseal = 13 { backup: Backup<'a> }
    /// Gateway to inside endpoint: replace your backup with this one.
    Repair = 14 {
        backup: Backup<'a>,
        /// Empty unless the device has moved. Then its new [`NetworkId`](crate::NetworkId), and the claim and the
        /// signature of a signed proof.
        evidence: &'a [u8],
    }
    /// Endpoint to gateway: a liveness check of the data path.
    Probe = PROBE_FRAME_TYPE { token: u64, padding: Padding }
    /// The answer to a [`Frame::Probe`].
    ProbeReply = 16 { token: u64, list_version: u64 }
    /// Endpoint to gateway: send the gateway list from index `offset` on.
    ListRequest = LIST_REQUEST_FRAME_TYPE { token: u64, offset: u16, padding: Padding }
    /// The answer to a [`Frame::ListRequest`].
    List = 18 {
        token: u64,
        list_version: u64,
        total_count: u16,
        offset: u16,
        /// Consecutive [`GatewayInfo`](crate::GatewayInfo) values.
        entries: &'a [u8],
    }
    /// Inside endpoint to gateway, alone in its datagram. The body is a [`Heartbeat`](crate::Heartbeat).
    Heartbeat = HEARTBEAT_FRAME_TYPE { body: &'a [u8] }
    /// Gateway to inside endpoint. The body is a [`HeartbeatAck`](crate::HeartbeatAck).
    HeartbeatAck = 20 { body: &'a [u8] }
    /// Between control addresses: a message of the membership protocol.
    Gossip = 21 { message: &'a [u8] }
    /// Between data addresses: handle `datagram` as if it came from `source`, and do not relay it.
    Relay = 22 { source: SocketAddr, datagram: &'a [u8] }
    /// Between control addresses: the sender's state, and how many endpoints hold its lease.
    PeerStatus = 23 {
        gateway: GatewayInfo,
        leased_endpoint_count: u32,
        /// Where outside endpoints reach the sender, unless that is its data address.
        advertised_address: Option<SocketAddr>,
        /// The services without a healthy backend there: each a service id and whether it is IPv4.
        unserved_services: &'a [u8],
    }
    /// Between control addresses: send your directory from `first_id` on to `requester`.
    DirectoryRequest = 24 {
        token: u64,
        requester: SocketAddr,
        first_id: EndpointId,
    }
    /// One of the answers to a [`Frame::DirectoryRequest`].
    DirectoryPage = 25 {
        token: u64,
        first_id: EndpointId,
        /// The `first_id` of the next page, or 0 after the last one.
        next_id: EndpointId,
        /// Whether the next page follows without another request.
        is_continued: bool,
        /// Consecutive [`DirectoryEntry`](crate::DirectoryEntry) values.
        entries: &'a [u8],
    }
    /// Between control addresses: the sender's figures for the operator, as JSON.
    PeerSummary = 26 { data_address: SocketAddr, summary: &'a [u8] }
    /// Between control addresses: an encoded [`KeyReport`](crate::KeyReport).
    KeyReport = 27 { body: &'a [u8] }
    /// Gateway to endpoint: the packet is held, and is expected to wait this much longer. For a
    /// SYN, `session_id` is the nonce.
    Queued = 28 { session_id: SessionId, wait_millis: u16 }
    /// Gateway to the source of a device's segment, if its record names another: prove that you are the device.
    AddressChallenge = 31 {
        session_id: SessionId,
        /// The counter of the segment that the gateway holds.
        segment_counter: AddressCounter,
        /// The counter of the gateway's record.
        record_counter: AddressCounter,
        cookie: u64,
        /// Whether the record's address is in another network.
        needs_signature: crate::codec::Suffix<bool>,
    }
    /// Device to gateway: the answer to that. A gateway that cannot open `backup` sends the frame on
    /// to the holder, which returns it with its own.
    AddressProof = 32 {
        claim: AddressClaim,
        tag: u64,
        /// Between gateway and holder: the source of the device's frame.
        address: Option<SocketAddr>,
        backup: Backup<'a>,
        /// An [`AddressClaimSignature`](crate::AddressClaimSignature), or empty.
        signature: &'a [u8],
    }
    /// Device to gateway, ahead of a resent [`Frame::Packet`]: lets the flow move to that datagram's source port
    /// without a challenge. See [`Nonce::compute_port_tag`].
    PortProof = 172 { tag: u64 }
    /// Gateway to holder: a [`Frame::Repair`] for that proof. It counts only while the holder expects `sequence`.
    PortChange = 173 { sequence: u32, backup: Backup<'a> }
    /// Gateway to inside acceptor, ahead of the [`Frame::Syn`] of a device that has committed to a key.
    Binding = 170 { session_id: SessionId, binding: crate::DeviceBinding }
    /// Gateway to backend: the next frame of this datagram places a new flow while the service has no healthy backend.
    FailOpen = 190 {}
    /// Device to gateway: keeps a NAT mapping open, and has no reply.
    NatRefresh = 33 {}
    /// Device to gateway, and back with the hash of the device's address as the gateway sees it.
    NatKeepalive = 34 {
        address_hash: u32,
        /// Changes when the gateway restarts or any of its leases lapses. 0 from the device.
        lapse_counter: u16,
        /// Endpoint ids whose leases the device asks about. The reply to any has one: the first without
        /// a lease, or [`EndpointId::OUTSIDE`] if all have one.
        holder_ids: &'a [u8],
    }
    /// Holder to any gateway, and on to `gateway`, which alone passes the device's NAT but which the
    /// holder cannot reach: send the device of `backup` an `Unreachable`.
    PathFailure = 35 { gateway: SocketAddr, backup: Backup<'a> }
    /// Between control addresses: the data addresses of the gateways that have left, the latest one last.
    FormerGateways = 171 { addresses: &'a [u8] }
    /// To a configured peer's control address: answer if this datagram's tag does not verify.
    SecretCheck = 36 { token: u64 }
    /// That answer, which has no tag.
    SecretMismatch = 37 {
        token: u64,
        has_endpoints: bool,
        /// A MAC of `token` under a key from the sender's latest retired secret, or 0.
        retirement_tag: crate::codec::Suffix<u64>,
    }
    /// A host of a group to a gateway: send my credential. `claims` is an encoded `GroupClaims`.
    Enroll = 38 { request: EnrollmentRequest, padding: Padding, claims: &'a [u8] }
    /// The answer to a [`Frame::Enroll`]: the gateway's X25519 key, and a sealed `Enrollment`.
    Enrolled = 39 { answer: &'a [u8] }
    /// Device to gateway: a [`Frame::Deny`] that counts only if `nonce_tag` is the [tag](Nonce::get_tag)
    /// of the session's nonce.
    TaggedDeny = 40 {
        session_id: SessionId,
        peer_id: EndpointId,
        nonce_tag: u32,
        /// Whether the device has closed the session and then moved. Otherwise it does not remember it.
        is_closed: bool,
    }
    /// Inside acceptor to gateway: your [`Frame::Syn`] has arrived, but no SYN-ACK will pass through you.
    SynReceipt = 41 {
        session_id: SessionId,
        /// Whether its server has dropped the SYN, as it does while its accept queue is full.
        is_dropped: bool,
    }
    /// Between a gateway and an inside endpoint: a packet as its plain peer sends or receives it.
    Plain = PLAIN_FRAME_TYPE { token: LinkToken, packet: &'a [u8] }
    /// Inside endpoint to gateway: drop the [`Frame::Plain`] that follows in this datagram, once the cluster time
    /// has reached `deadline_millis`.
    PlainDeadline = 100 { deadline_millis: u64 }
    /// Gateway to backend: a plain client's SYN.
    PlainSyn = 46 { offer: PlainOffer, packet: &'a [u8] }
    /// Backend to gateway: the echo of a [`Frame::PlainSyn`] that it did not take.
    PlainReject = 47 { reason: RejectReason, attempt: u8, packet: &'a [u8] }
    /// Backend to gateway: it gives up the plain client whose SYN it has answered with `cookie`. `packet` is
    /// that SYN, with the window and the timestamp of the final ACK.
    CookieReject = 80 { reason: RejectReason, attempt: u8, cookie: u32, packet: &'a [u8] }
    /// Gateway to backend: take over the client of a [`Frame::CookieReject`].
    CookieSyn = 81 { offer: PlainOffer, cookie: u32, packet: &'a [u8] }
    /// Gateway to inside endpoint: does this segment belong to one of your connections?
    PlainQuery = PLAIN_QUERY_FRAME_TYPE { lookup_id: u64, segment: SegmentSummary }
    /// The answer to a [`Frame::PlainQuery`].
    PlainAnswer = PLAIN_ANSWER_FRAME_TYPE { lookup_id: u64, claim: SegmentClaim }
    /// Inside endpoint to gateway: a plain peer's packet, whose holder must be looked up.
    PlainReturn = 50 { token: LinkToken, packet: &'a [u8] }
    /// Gateway to inside endpoint: an ICMP error about one of its segments.
    PlainError = 51 { error: IcmpError }
    /// Gateway to inside opener: the server is plain, so connect from one of these ports.
    PlainGrant = 52 { nonce: Nonce, public_ip: core::net::IpAddr, port_range: (u16, u16) }
    /// Between control addresses: a hash of the sender's endpoints. Only version 0.3 reads `history_wait_millis`.
    /// `partial_hashes` are the terms of `digest` for the endpoints that not every gateway has in lease.
    DirectoryDigest = 53 { process_id: u64, digest: u64, history_wait_millis: u32, partial_hashes: &'a [u8] }
    /// Between data addresses: a plain peer's packet, whose holder the sender cannot reach.
    PlainRelay = 55 { packet: &'a [u8] }
    /// Between control addresses: endpoints without a lease, each with the highest draw of each kind among
    /// its plain flows that the sender knows of.
    SilentBackends = 56 { process_id: u64, bounds: &'a [u8] }
    /// Device to gateway, and back with the current version when the gateway drains or lists one that the
    /// device may not know.
    ListWatch = 57 { token: u32, list_version: u64 }
    /// Between control addresses: the sender's endpoints in lease that some gateway does not answer.
    PartiallyReachableEndpoints = 63 { data_address: SocketAddr, endpoint_ids: &'a [u8] }
    /// Behind a [`Frame::PartiallyReachableEndpoints`]: what those endpoints offer of the services with affinity.
    PartiallyReachableOffers = 202 { data_address: SocketAddr, offers: &'a [u8] }
    /// Ahead of the first [`Frame::DirectoryPage`]: the last known sockets of silent endpoints.
    SilentSockets = 64 { token: u64, sockets: &'a [u8] }
    /// Gateway to endpoint, ahead of an `Unreachable`: the peer at `gateway` reaches the session's holder.
    Redirect = 70 { session_id: SessionId, gateway: SocketAddr }
    /// Behind a [`Frame::DirectoryDigest`]: the same for the backends of each service, with the highest draws
    /// that the sender has recently seen them accept.
    ServiceDigests = 121 { process_id: u64, services: &'a [u8] }
    /// Behind a [`Frame::DirectoryDigest`]: the list with `digest` is complete after `wait_millis`, unless one of
    /// the sender's peers, whose process identifiers sum to `process_id_sum`, is lost. Those that it has lost
    /// and still waits for sum to `lost_id_sum`.
    History = 122 { process_id: u64, digest: u64, wait_millis: u32, process_id_sum: u64, lost_id_sum: u64 }
    /// Between control addresses: a watcher's [`Suspicion`](crate::Suspicion)s.
    SuspectedEndpoints = 135 { suspicions: &'a [u8] }
    /// Between control addresses: the sender's [`ConfigSummary`](crate::ConfigSummary).
    ConfigSummary = 105 { body: &'a [u8] }
    /// Gateway to inside endpoint: if your copy still has `replaced_version`, fetch that of `gateway`.
    ConfigOffer = 106 { gateway: SocketAddr, replaced_version: crate::ConfigVersion }
    /// Asks for the pages of the receiver's copy from `first_index` on. A gateway names the address to answer
    /// to. An endpoint names the gateway, and sends this behind a [`Frame::Heartbeat`] that only names itself.
    ConfigRequest = 107 { token: u64, gateway: SocketAddr, first_index: u16 }
    /// An answer to [`Frame::ConfigRequest`]. An endpoint sends it behind such a heartbeat too.
    ConfigPage = 108 { header: crate::PageHeader, bytes: &'a [u8] }
    /// Gateway to inside opener, behind a [`Frame::Accept`]: the current routes and pool cover this flow, so it does
    /// not count for the retired entries with `entry_ids`.
    CurrentRoute = 109 { session_id: SessionId, entry_ids: &'a [u8] }
    /// Between control addresses: consecutive [`Eviction`](crate::Eviction) values that the receiver may lack.
    Evictions = 130 { header: crate::EvictionHeader, entries: &'a [u8] }
    /// Gateway to inside endpoint, instead of an answer: send me the rows of your service table that have changed
    /// after `sequence`, ahead of each heartbeat.
    ServiceRequest = 140 { gateway: SocketAddr, sequence: u64 }
    /// Behind a [`Frame::Heartbeat`] that only names its sender: the rows whose last change is after the first
    /// sequence number of `range`, up to the second.
    ServicePage = 141 { range: (u64, u64), rows: &'a [u8] }
    /// Gateway to inside endpoint: list your flows from `cursor` on.
    FlowRequest = 180 { token: u64, gateway: SocketAddr, filter: crate::FlowFilter, cursor: crate::FlowCursor }
    /// Gateway to inside endpoint: end the flows of these consecutive [`FlowHandle`](crate::FlowHandle) values.
    FlowClose = 181 { token: u64, gateway: SocketAddr, handles: &'a [u8] }
    /// The answer to either, behind a [`Frame::Heartbeat`] that only names its sender: consecutive
    /// [`HeldFlow`](crate::HeldFlow) values.
    FlowPage = 182 { token: u64, next_cursor: Option<crate::FlowCursor>, entries: &'a [u8] }
    /// Between control addresses: a request for the decisions about an address if `token` is 0, or else a part of
    /// the answer. The body is opaque to the controller.
    PeerTrace = 183 { token: u64, body: &'a [u8] }
    /// Inside endpoint to gateway, for the flow log: a connection has ended. It has no `usage` if it has begun
    /// before a gateway asked for that.
    FlowEnded = 184 { cause: crate::EndCause, usage: Option<crate::FlowUsage>, flow: &'a [u8] }
    /// A part of a frame that exceeds a datagram.
    Part = 150 { header: crate::PartHeader, bytes: &'a [u8] }
    /// Between a gateway and an inside endpoint: a whole UDP or ICMP packet as its peer sends or receives it.
    DatagramForward = DATAGRAM_FORWARD_FRAME_TYPE { token: LinkToken, info: crate::PacketInfo, packet: &'a [u8] }
    /// Gateway to backend: such a packet of a client, which has been placed without a lookup.
    DatagramDirect = 152 { token: LinkToken, offer: crate::DirectOffer, info: crate::PacketInfo, packet: &'a [u8] }
    /// Between data addresses: a fragment to reassemble, or a packet whose receiver the sender cannot reach.
    DatagramRelay = 153 {
        /// The inner address of the packet's sender, if that is an inside endpoint.
        inside_ip: Option<core::net::IpAddr>,
        info: crate::PacketInfo,
        packet: &'a [u8],
    }
    /// Inside endpoint to gateway: from which public ports may I send this flow?
    MappingRequest = 154 { flow: crate::FlowKey }
    /// The answer to a [`Frame::MappingRequest`]. It has no grant if the flow is refused.
    MappingAnswer = 155 { flow: crate::FlowKey, grant: Option<crate::PortGrant> }
    /// Gateway to inside endpoint: this generation of the configuration forbids the public `flow`.
    MappingRevoked = 156 { flow: crate::FlowKey, generation: u64 }
    /// Gateway to backend: do you hold this UDP `tuple` for the service? With an offer it reserves the tuple, and
    /// without one it cancels its reservation.
    DatagramQuery = 157 {
        lookup_id: u64,
        tuple: crate::Tuple,
        service_id: crate::ServiceId,
        offer: Option<crate::FlowOffer>,
    }
    /// The answer. `reservation` is 0 without one, and the backend answers again once it can make one.
    DatagramAnswer = 158 { lookup_id: u64, tuple: crate::Tuple, state: crate::RecordState, reservation: u64 }
    /// Gateway to backend: no candidate has had a confirmed record since this reservation, so hold the flow.
    DatagramOpen = 159 {
        tuple: crate::Tuple,
        reservation: u64,
        /// Whether the gateway has asked every backend that could hold it.
        is_complete: bool,
    }
    /// Gateway to backend: another has the confirmed record, so end your provisional one.
    DatagramYield = 160 { tuple: crate::Tuple, reservation: u64 }
    /// Backend to gateway: run a lookup that confirms or ends my provisional record.
    DatagramRecheck = 161 { tuple: crate::Tuple, offer: crate::FlowOffer }
    /// Gateway to backend: a client's packet for a flow that the backend probably holds. One that does not sends
    /// the frame back.
    DatagramHeld = 162 {
        token: LinkToken,
        /// How often backends have sent the packet back before.
        return_count: u8,
        /// The service that has the packet's address now. A record of another one does not count.
        service_id: crate::ServiceId,
        info: crate::PacketInfo,
        packet: &'a [u8],
    }
    /// The same for a packet with a connection id, which the backend sends back unless that id is its own.
    DatagramIdentified = 163 {
        token: LinkToken,
        return_count: u8,
        offer: crate::ConnectionOffer,
        info: crate::PacketInfo,
        packet: &'a [u8],
    }
    /// Gateway to backend: would you take a packet with this `id` and `tuple`? A [`Frame::DatagramAnswer`] says
    /// *confirmed* if so, and *provisional* if the backend has only a flow of `tuple`. Its `reservation` is then
    /// the microseconds since that flow's client has sent. That of a *confirmed* one is 0, or the age in
    /// microseconds of a claim whose latest packet had another tuple.
    ConnectionQuery = 164 { lookup_id: u64, tuple: crate::Tuple, service_id: crate::ServiceId, id: crate::ConnectionId }
    /// Backend to gateway: does another backend have a claim of `id` that is older than `age_micros`? `tuple` is that
    /// of the id's latest packet.
    ConnectionRecheck = 203 { tuple: crate::Tuple, service_id: crate::ServiceId, id: crate::ConnectionId, age_micros: u64 }
    /// Gateway to backend: no other backend can have an older claim of `id`, or else one has.
    ConnectionVerdict = 204 { service_id: crate::ServiceId, id: crate::ConnectionId, is_owner: bool }
}

impl<'a> Frame<'a> {
    /// The inner packet, if the frame carries one between the two ends of a flow.
    #[inline]
    pub fn get_packet(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Packet { packet }
            | Self::Open { packet, .. }
            | Self::Syn { packet, .. }
            | Self::Plain { packet, .. }
            | Self::PlainSyn { packet, .. }
            | Self::Accept { packet, .. } => Some(packet),
            _ => None,
        }
    }

    /// The session that a segment, query, backup, denial or reset names. It is not verified.
    #[inline]
    pub fn peek_session_id(&self) -> Option<SessionId> {
        match *self {
            Self::Query { session_id }
            | Self::Deny { session_id, .. }
            | Self::TaggedDeny { session_id, .. }
            | Self::Reset { session_id, .. }
            | Self::AddressChallenge { session_id, .. }
            | Self::Queued { session_id, .. }
            | Self::Redirect { session_id, .. }
            | Self::Unreachable { session_id } => Some(session_id),
            Self::AddressProof { claim, .. } => Some(claim.session_id),
            Self::Backup { backup }
            | Self::Repair { backup, .. }
            | Self::PortChange { backup, .. } => backup.peek_session_id(),
            _ => {
                let packet = Packet::parse(self.get_packet()?).ok()?;
                Some(packet.get_session_option().ok()?.session_id)
            }
        }
    }

    /// Whether the frame counts only in an authenticated datagram, if no party is outside.
    /// The others are protected by the session id or by the token that they name.
    #[inline]
    pub fn requires_authentication(&self) -> bool {
        !matches!(
            self,
            Self::Packet { .. }
                | Self::Plain { .. }
                | Self::PlainDeadline { .. }
                | Self::PlainReturn { .. }
                | Self::DatagramForward { .. }
                | Self::DatagramDirect { .. }
                | Self::DatagramHeld { .. }
                | Self::DatagramIdentified { .. }
                | Self::Unreachable { .. }
                | Self::Queued { .. }
                | Self::Redirect { .. }
                | Self::Probe { .. }
                | Self::ProbeReply { .. }
                | Self::ListRequest { .. }
                | Self::List { .. }
                | Self::Enroll { .. }
                | Self::Enrolled { .. }
        )
    }
}
